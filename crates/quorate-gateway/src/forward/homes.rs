//! Chooses each hot key's home. Gateways that choose differently lose only speed.
//!
//! The roster's first gateway is the home of all transactions, since those of two homes would wait for each other
//! wherever they have a key in common. The keys that only updates use are dealt to the others, by their groups of
//! servers. The next gateways take the keys that a home does not [share](super::share), or all while it does not answer.
//! A gateway that has met no rival reads no roster, and dials nobody.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::select_all;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use quorate_client::{Client, Id, Map};
use smallvec::SmallVec;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use super::hot::HotKeys;
use super::link::{Link, Peer, Place};
use super::patience::Patience;
use super::resolver::Resolver;
use super::share::{Share, Sharer};
use super::uses::{self, Uses};
use super::{Settings, roster};

const REVIEW_EVERY: Duration = Duration::from_millis(500);
/// An update takes a round for each rival, and about two at a home. So with fewer gateways than this it
/// stays at its origin, unless transactions hold its key for longer.
const CROWD: usize = 4;
/// While so many of a gateway's last 64 transactions had hot keys, the others *follow* them to the homes. Run
/// here, they would make small batches, and hold up a home's large attempts on keys that are not yet hot.
const FOLLOWED: u32 = 8;
/// A gateway with more followers than this at one home batches well enough by itself, and keeps the rest.
const BATCH: usize = 256;
/// All gateways together send a home no more followers than this at a time.
const FOLLOWERS: usize = 2048;
/// A transaction of more keys than this counts as having a hot one. Large ones meet each other at other keys each
/// time, so the keys that are known to be hot don't foretell it.
const LARGE: usize = 64;

/// While so many of a gateway's last 64 transactions crossed, a busy home keeps its keys. Two homes would only take
/// turns at them.
const CROSSED: u32 = 8;
/// A transaction *crosses* if a key that has lately been used so often last went by another leader, and so perhaps to
/// another home. So does a [large](LARGE) one that has any hot key, since its keys are few enough to recur.
const OFTEN: u16 = 8;
/// For how long it then does.
const TIED_FOR: Duration = Duration::from_secs(5);
/// The groups are dealt from this place in the roster on.
const FOR_TRANSACTIONS: usize = 3;

/// What is to be routed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Kind {
    Update,
    Transaction,
}

pub(crate) struct Homes {
    pub(super) settings: Settings,
    state: Mutex<State>,
    /// How many other gateways are in the roster.
    others: AtomicUsize,
    met_rival: Notify,
    /// What it has last told its origins.
    pub(super) share: watch::Sender<Share>,
    pub(super) resolver: Resolver,
    links_up: Gauge,
    pub(super) sent: Counter,
    pub(super) hosted: Counter,
}

struct State {
    hot: HotKeys,
    uses: Uses,
    routes: Option<Routes>,
    /// A bit for each of the last 64 transactions, which is set if that had a hot key.
    recent: u64,
    /// The same for those that crossed.
    crossed: u64,
    crossed_until: Option<Instant>,
    sharer: Sharer,
}

/// The key by which a write finds its home.
#[derive(Clone, Copy)]
pub(super) struct Leader {
    pub(super) id: Id,
    is_transacted: bool,
}

pub(super) struct Route {
    pub(super) key: Leader,
    /// The key that it keeps hot, unless it only follows.
    pub(super) hot: Option<Id>,
    pub(super) link: Arc<Link>,
    pub(super) place: Option<Place>,
}

struct Routes {
    /// Only turns names into ids.
    namer: Client,
    map: Map,
    /// The nonce of each gateway in the roster's order, and its link unless it is this one.
    gateways: Vec<(u64, Option<Arc<Link>>)>,
}

/// The link to each other gateway, by its nonce.
pub(super) type Links = BTreeMap<u64, (Arc<Link>, AbortOnDropHandle<()>)>;

impl Routes {
    /// The roster's places in the order in which keys try them: those of transactions, or else those of a `group`. After
    /// the group's own come its part of the gateways that have no group.
    fn order(&self, group: Option<usize>) -> impl Iterator<Item = usize> {
        let (all, groups) = (self.gateways.len().max(1), self.map.layout.groups.len());
        let own = group.unwrap_or(0) % all;
        let spare = group.filter(|_| all > groups).map(|it| groups + it * (all - groups) / groups);
        let (next, first) = (spare.unwrap_or(own + 1), group.map_or(0, |_| FOR_TRANSACTIONS));
        let others = (next..next + all).map(move |place| place % all).filter(move |it| *it != own);
        let order = std::iter::once(own).chain(others).map(move |place| (first + place) % all);
        order.take(self.gateways.len())
    }

    fn group_of(&self, key: Id) -> usize {
        self.map.layout.groups.range(..self.map.layout.group_of(&key)).count()
    }

    /// The first gateway that takes a group's key, or else the first that takes any. It gives the link to that, unless
    /// it is this one.
    fn home(&self, group: Option<usize>, key: Option<Id>, own: Share) -> Option<Arc<Link>> {
        let (mut order, mut silent, mut first) = (self.order(group), 0_usize, None);
        let taker = order.find_map(|place| {
            let (nonce, link) = &self.gateways[place];
            let share = link.as_ref().map_or(Some(own), |link| link.want());
            silent += usize::from(share.is_none());
            let share = share.filter(|it| *it != Share::NONE)?;
            first.get_or_insert(link);
            key.is_none_or(|key| share.takes(key, *nonce)).then_some(link)
        });
        // After many have died, each would otherwise be dialled only once the last had timed out.
        let next = order.take(4 * silent.saturating_sub(1));
        next.filter_map(|place| self.gateways[place].1.as_ref()).for_each(|link| _ = link.want());
        taker.or(first)?.clone()
    }
}

impl State {
    /// It is `None` if the update should run here.
    fn lead_update(&mut self, id: Id, gateways: usize, now: Instant) -> Option<Leader> {
        let key = self.hot.get_if_hot(id, now).filter(|key| !key.is_declined)?;
        let own = (gateways >= CROWD).then_some(Leader { id, is_transacted: false });
        key.leader.map(|id| Leader { id, is_transacted: true }).or(own)
    }

    /// Also gives whether it counts as having a hot key. It is `None` if the transaction should run here.
    fn lead_transaction(&mut self, ids: &[Id], now: Instant) -> Option<(Leader, bool)> {
        let uses = self.uses.count(ids);
        let (leader, mut is_hot, mut crosses) = (uses::leader(ids, &uses)?, false, false);
        for (id, uses) in ids.iter().zip(uses) {
            let Some(key) = self.hot.get_if_hot(*id, now) else { continue };
            is_hot = true;
            crosses |= key.leader.replace(leader).is_some_and(|it| it != leader) && uses >= OFTEN;
        }
        let is_large = ids.len() > LARGE;
        crosses |= is_large && is_hot;
        self.recent = self.recent << 1 | u64::from(is_hot);
        self.crossed = self.crossed << 1 | u64::from(crosses);
        if self.crossed.count_ones() >= CROSSED {
            self.crossed_until = Some(now + TIED_FOR);
        }
        is_hot |= is_large;
        let goes = is_hot || self.recent.count_ones() >= FOLLOWED;
        goes.then_some((Leader { id: leader, is_transacted: true }, is_hot))
    }

    fn home_of(&self, leader: Leader, now: Instant) -> Option<Option<Arc<Link>>> {
        let routes = self.routes.as_ref()?;
        let group = (!leader.is_transacted).then(|| routes.group_of(leader.id));
        let may_leave = group.is_some() || Some(now) >= self.crossed_until;
        Some(routes.home(group, may_leave.then_some(leader.id), self.sharer.share(now)))
    }
}

impl Homes {
    pub(crate) fn new(settings: Settings, registry: &mut Registry) -> Arc<Self> {
        let (hot, uses, routes, recent, crossed, crossed_until) = Default::default();
        let sharer = Sharer::new(settings.tick() * Patience::FOR_HOME.least());
        let state = State { hot, uses, routes, recent, crossed, crossed_until, sharer }.into();
        let (others, met_rival, share, resolver, links_up, sent, hosted) = Default::default();
        let homes =
            Self { settings, state, others, met_rival, share, resolver, links_up, sent, hosted };
        registry.register(
            "homes",
            "Gateways that take this one's hot writes",
            homes.links_up.clone(),
        );
        registry.register("sent_home", "Writes sent to their keys' homes", homes.sent.clone());
        registry.register("hosted", "Writes taken from other gateways", homes.hosted.clone());
        Arc::new(homes)
    }

    /// How many descriptors its links may need.
    pub(crate) fn links(&self) -> usize {
        2 * self.others.load(Relaxed)
    }

    /// Whether it knows of no other gateway, so that every write runs here.
    pub(super) fn is_alone(&self) -> bool {
        self.others.load(Relaxed) == 0
    }

    /// Where a write of these keys goes, unless it should run here.
    pub(super) fn route<'a>(
        &self,
        names: impl Iterator<Item = &'a Bytes>,
        kind: Kind,
    ) -> Option<Route> {
        let gateways = self.others.load(Relaxed) + 1;
        let (state, now) = (&mut *self.state(), Instant::now());
        let namer = &state.routes.as_ref()?.namer;
        let ids = SmallVec::<[Id; 8]>::from_iter(names.map(|name| namer.id(name)));
        let (key, is_hot) = match kind {
            Kind::Update => (state.lead_update(*ids.first()?, gateways, now)?, true),
            Kind::Transaction => state.lead_transaction(&ids, now)?,
        };
        let link = state.home_of(key, now)?;
        if !is_hot {
            let place = link.as_ref()?.take_follower((FOLLOWERS / gateways).min(BATCH))?;
            return Some(Route { key, hot: None, link: link?, place: Some(place) });
        }
        let hot = if kind == Kind::Update { ids[0] } else { key.id };
        if link.is_none() {
            state.hot.host(hot, self.settings.nonce, now);
        }
        Some(Route { key, hot: Some(hot), link: link?, place: None })
    }

    /// Notes how long it has taken over another gateway's write of so many `keys`. Large ones wait for each other's
    /// keys, so their time says nothing of its thread.
    pub(super) fn time_write(&self, keys: usize, took: Duration) {
        if keys <= LARGE {
            self.state().sharer.note_write(took > self.settings.timeout / 4);
        }
    }

    /// Has the hot keys go to other gateways from now on.
    pub(crate) fn stop(&self) {
        self.state().sharer.stop();
        self.share.send_replace(Share::NONE);
    }

    /// Whether it has a link to a gateway that is listed before it, and so does the work that only one need do.
    pub(crate) fn has_senior(&self) -> bool {
        let senior =
            self.state().routes.as_ref().and_then(|routes| routes.home(None, None, Share::ALL));
        senior.is_some_and(|link| link.is_answering())
    }

    /// The link to a key's home, unless that is this gateway.
    pub(super) fn home_of(&self, key: Leader) -> Option<Arc<Link>> {
        self.state().home_of(key, Instant::now())?
    }

    pub(super) fn with_hot<T>(&self, action: impl FnOnce(&mut HotKeys) -> T) -> T {
        let hot = &mut self.state().hot;
        let (was_empty, result) = (hot.is_empty(), action(hot));
        if was_empty && !hot.is_empty() {
            self.met_rival.notify_one();
        }
        result
    }

    /// Runs for ever, for a gateway that takes links at `address`.
    pub(crate) async fn keep_up(self: Arc<Self>, address: SocketAddr) {
        tokio::join!(self.note_rivals(), self.take_part(address), self.review_share());
    }

    async fn review_share(&self) {
        let mut ticks = self.settings.ticks();
        loop {
            ticks.tick().await;
            let cpu_time = self.settings.client().cpu_time();
            let map = self.settings.clients.borrow().newest_map();
            let (State { hot, sharer, routes, .. }, now) = (&mut *self.state(), Instant::now());
            // Gateways that went by different maps would contend for the keys that have moved.
            routes.iter_mut().for_each(|routes| routes.map = map.clone());
            self.resolver.review(now);
            sharer.beat(now);
            if sharer.is_review_due(now) {
                sharer.review(now, cpu_time, hot.busiest());
            }
            let share = sharer.share(now);
            self.share.send_if_modified(|told| std::mem::replace(told, share) != share);
        }
    }

    async fn note_rivals(&self) {
        let mut clients = self.settings.clients.clone();
        loop {
            let own = clients.borrow_and_update().clone();
            let rivals = select_all(own.each().map(Client::rivals));
            let mark = async |id| self.with_hot(|hot| hot.mark(id, Instant::now()));
            let rivals = rivals.chain(futures_util::stream::pending()).for_each(mark);
            tokio::select! {
                changed = clients.changed() => if changed.is_err() { return },
                () = rivals => {}
                () = own.opened.notified() => {}
            }
        }
    }

    /// A crowd takes turns to enter the roster, so each reads it meanwhile.
    async fn take_part(self: &Arc<Self>, address: SocketAddr) {
        loop {
            self.met_rival.notified().await;
            tokio::select! {
                () = self.follow_roster() => {}
                () = roster::attend(&self.settings, address) => {}
            }
            self.others.store(0, Relaxed);
            self.state().routes = None;
        }
    }

    /// Ends once no key is hot.
    async fn follow_roster(self: &Arc<Self>) {
        let (mut links, began) = (Links::new(), Instant::now());
        while !self.state().hot.is_empty() {
            if let Ok(entries) = roster::read(&self.settings).await {
                self.draw_routes(&entries, &mut links);
            }
            // Rivals meet each other at about the same time, so the roster changes most at first.
            sleep((began.elapsed() / 8).clamp(REVIEW_EVERY / 10, REVIEW_EVERY)).await;
            self.state().hot.review(Instant::now());
        }
    }

    pub(super) fn draw_routes(self: &Arc<Self>, entries: &[(u64, SocketAddr)], links: &mut Links) {
        let (own, mut old) = (self.settings.nonce, std::mem::take(links));
        for &(nonce, address) in entries.iter().filter(|(nonce, _)| *nonce != own) {
            let dial = || {
                let peer = Peer { address: address.to_string(), home: Some((nonce, self.clone())) };
                let (link, task) = Link::new(peer, self.settings.clone(), self.links_up.clone());
                (link, AbortOnDropHandle::new(tokio::spawn(task)))
            };
            links.insert(nonce, old.remove(&nonce).unwrap_or_else(dial));
        }
        let gateways =
            entries.iter().map(|(nonce, _)| (*nonce, links.get(nonce).map(|it| it.0.clone())));
        let (namer, map) = (self.settings.client(), self.settings.clients.borrow().newest_map());
        let routes = Routes { namer, map, gateways: gateways.collect() };
        self.state().routes = Some(routes);
        self.others.store(links.len(), Relaxed);
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("never poisoned")
    }
}
