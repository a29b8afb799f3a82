//! Chooses each hot key's home. Gateways that choose differently lose only speed.
//!
//! The roster's first gateway is the home of all transactions, since those of two homes would wait for each other
//! wherever they have a key in common. It also takes the updates of the keys that it [ties](super::hot). The other keys
//! are dealt to the other gateways, by their groups of servers. The next gateways take the followers that a home does not
//! [share](super::share), or everything while it does not answer.
//! A gateway that has met no rival reads no roster, and dials nobody.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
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

use super::hot::{HotKeys, Kind};
use super::link::{Link, Peer, Place};
use super::patience::Patience;
use super::resolver::Resolver;
use super::share::{Share, Sharer, Times};
use super::{Settings, roster};
use crate::clients::Clients;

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
/// A transaction of more keys than this is *large*. Those meet each other at other keys each time, so the keys that are
/// known to be hot don't foretell it. So they count as hot while one has lately had a hot key, and the small
/// ones do too while they would follow those.
const LARGE: usize = 64;
/// The groups are dealt from this place in the roster on.
const FOR_TRANSACTIONS: usize = 3;

pub(crate) struct Homes {
    pub(super) settings: Settings,
    state: Mutex<State>,
    /// How many other gateways are in the roster.
    others: AtomicUsize,
    /// Whether it looks for homes when it meets a rival.
    is_enabled: AtomicBool,
    met_rival: Notify,
    /// Tells the transactions that wait here that a link has come up.
    pub(super) linked: Notify,
    hosts_transactions: AtomicBool,
    /// What it has last told its origins.
    pub(super) share: watch::Sender<Share>,
    pub(super) resolver: Resolver,
    links_up: Gauge,
    pub(super) sent: Counter,
    pub(super) hosted: Counter,
}

struct State {
    hot: HotKeys,
    routes: Option<Routes>,
    /// A bit for each of the last 64 transactions, which is set if that had a hot key.
    recent: u64,
    /// The same for those that were large too. All are set at the first large one after the gateway has met a rival,
    /// since one that waited at its origin first would hold up the home's.
    recent_large: Option<u64>,
    sharer: Sharer,
}

/// Whose home a write goes to.
#[derive(Clone, Copy)]
pub(super) enum Target {
    Transactions,
    /// That of the updates of this key's group.
    GroupOf(Id),
}

pub(super) struct Route {
    pub(super) target: Target,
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

    /// The first gateway that takes a `follower` by this key, or with none the first that takes any write. It gives
    /// the link to that, unless it is this one.
    fn home(&self, target: Target, follower: Option<Id>, own: Share) -> Option<Arc<Link>> {
        let group = if let Target::GroupOf(key) = target { Some(self.group_of(key)) } else { None };
        let (mut order, mut silent) = (self.order(group), 0_usize);
        let taker = order.find_map(|place| {
            let (nonce, link) = &self.gateways[place];
            let share = link.as_ref().map_or(Some(own), |link| link.want());
            silent += usize::from(share.is_none());
            let share = share.filter(|it| *it != Share::NONE)?;
            follower.is_none_or(|key| share.takes(key, *nonce)).then_some(link)
        });
        // After many have died, each would otherwise be dialled only once the last had timed out.
        let next = order.take(4 * silent.saturating_sub(1));
        next.filter_map(|place| self.gateways[place].1.as_ref()).for_each(|link| _ = link.want());
        taker?.clone()
    }
}

impl State {
    /// It is `None` if the update should run here.
    fn aim_update(&self, id: Id, gateways: usize, now: Instant) -> Option<Target> {
        match self.hot.get_if_hot(id, now).filter(|key| !key.is_declined)?.is_tied(now) {
            true => Some(Target::Transactions),
            false => (gateways >= CROWD).then_some(Target::GroupOf(id)),
        }
    }

    /// Gives the key by which it goes, and whether that counts as hot. It is `None` if the transaction should run here.
    fn lead_transaction(&mut self, ids: &[Id], now: Instant) -> Option<(Id, bool)> {
        let hot = ids.iter().find(|id| self.hot.get_if_hot(**id, now).is_some());
        let is_large = ids.len() > LARGE;
        self.recent = self.recent << 1 | u64::from(hot.is_some());
        let large = self.recent_large.or(is_large.then_some(u64::MAX));
        self.recent_large = large.map(|bits| bits << 1 | u64::from(is_large && hot.is_some()));
        let least = if is_large { 1 } else { FOLLOWED };
        let is_hot = hot.is_some() || self.recent_large.is_some_and(|it| it.count_ones() >= least);
        let goes = is_hot || !is_large && self.recent.count_ones() >= FOLLOWED;
        Some((*hot.or(ids.iter().max()).filter(|_| goes)?, is_hot))
    }

    fn home(&self, target: Target, follower: Option<Id>, now: Instant) -> Option<Arc<Link>> {
        self.routes.as_ref()?.home(target, follower, self.sharer.share(now))
    }

    /// Notes that this gateway runs a call as its home. It comes from `user`, where the key `hot` is hot.
    fn host(&mut self, (ids, kind): (&[Id], Kind), (user, hot): (u64, Option<Id>), now: Instant) {
        let (routes, own) = (self.routes.as_ref(), self.sharer.share(now));
        // The home of the transactions ties what it announces, so updates alone must not renew that.
        let may_announce = |id, routes: &Routes| {
            let is_home = |target| routes.home(target, None, own).is_none();
            kind != Kind::Update
                || !is_home(Target::Transactions)
                || routes.gateways.len() >= CROWD && is_home(Target::GroupOf(id))
        };
        hot.filter(|_| kind != Kind::Read).into_iter().for_each(|id| _ = self.hot.add(id, now));
        for &id in ids {
            let may_announce = || routes.is_none_or(|routes| may_announce(id, routes));
            self.hot.host((id, user), (kind, ids.len() > LARGE), may_announce, now);
        }
    }
}

impl Homes {
    pub(crate) fn new(settings: Settings, registry: &mut Registry) -> Arc<Self> {
        let (hot, routes, recent, recent_large) = Default::default();
        let sharer = Sharer::new(settings.tick() * Patience::FOR_HOME.least());
        let state = State { hot, routes, recent, recent_large, sharer }.into();
        let (others, met_rival, hosts_transactions, share, resolver, links_up, sent, hosted) =
            Default::default();
        let homes = Self {
            settings,
            state,
            others,
            is_enabled: false.into(),
            met_rival,
            linked: Notify::new(),
            hosts_transactions,
            share,
            resolver,
            links_up,
            sent,
            hosted,
        };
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

    pub(super) fn is_enabled(&self) -> bool {
        self.is_enabled.load(Relaxed)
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
        let (target, (leader, is_hot)) = match kind {
            Kind::Update => (state.aim_update(*ids.first()?, gateways, now)?, (ids[0], true)),
            _ => (Target::Transactions, state.lead_transaction(&ids, now)?),
        };
        let hot = is_hot.then_some(leader);
        let Some(link) = state.home(target, (!is_hot).then_some(leader), now) else {
            state.host((&ids, kind), (self.settings.nonce, hot), now);
            return None;
        };
        let place = match is_hot {
            true => None,
            false => Some(link.take_follower((FOLLOWERS / gateways).min(BATCH))?),
        };
        Some(Route { target, hot, link, place })
    }

    /// Notes that it runs a call on these keys for another gateway, `user`, where the key `hot` is hot.
    pub(super) fn host<'a>(
        &self,
        (names, kind): (impl Iterator<Item = &'a Bytes>, Kind),
        (user, hot): (u64, Option<Id>),
    ) {
        let namer = self.settings.client();
        let ids = match (kind, hot) {
            (Kind::Update, Some(id)) => SmallVec::from_slice(&[id]),
            _ => SmallVec::<[Id; 8]>::from_iter(names.map(|name| namer.id(name))),
        };
        self.hosts_transactions.fetch_or(kind == Kind::Transaction && hot.is_some(), Relaxed);
        self.with_state(|state| {
            state.sharer.has_followers |= hot.is_none() && kind == Kind::Transaction;
            state.host((&ids, kind), (user, hot), Instant::now());
        });
    }

    /// Notes that it has lacked the time for another gateway's write of a hot key.
    pub(super) fn note_failure(&self) {
        self.state().sharer.has_failed = true;
    }

    #[cfg(test)]
    pub(super) fn has_failed(&self) -> bool {
        self.state().sharer.has_failed
    }

    /// Takes in the keys that the gateway at the end of a `link` has announced.
    pub(super) fn take_news(&self, link: &Arc<Link>, keys: &[Id]) {
        let now = Instant::now();
        self.with_state(|state| {
            let home = state.home(Target::Transactions, None, now);
            let ties = home.is_some_and(|home| Arc::ptr_eq(&home, link));
            let note = if ties { HotKeys::tie } else { HotKeys::mark };
            keys.iter().for_each(|id| note(&mut state.hot, *id, now));
        });
    }

    /// The place of the client for an update. That of a tied key joins the transactions, which would be its rivals.
    pub(super) fn place_of_update(&self, clients: &Clients, name: &[u8]) -> usize {
        let (place, now) = (clients.place(name, true), Instant::now());
        let is_tied = |id| self.state().hot.get_if_hot(id, now).is_some_and(|key| key.is_tied(now));
        if place > 0 && is_tied(clients.all[0].id(name)) { 0 } else { place }
    }

    /// Whether it has run another gateway's transaction on a hot key since the last call.
    pub(crate) fn has_hosted_transactions(&self) -> bool {
        self.hosts_transactions.swap(false, Relaxed)
    }

    /// Has the hot keys go to other gateways from now on.
    pub(crate) fn stop(&self) {
        self.state().sharer.stop();
        self.share.send_replace(Share::NONE);
    }

    /// Whether it has a link to a gateway that is listed before it, and so does the work that only one need do.
    pub(crate) fn has_senior(&self) -> bool {
        let home = |routes: &Routes| routes.home(Target::Transactions, None, Share::ALL);
        let senior = self.state().routes.as_ref().and_then(home);
        senior.is_some_and(|link| link.is_answering())
    }

    /// The link to a home, unless that is this gateway.
    pub(super) fn home_of(&self, target: Target) -> Option<Arc<Link>> {
        self.state().home(target, None, Instant::now())
    }

    pub(super) fn with_hot<T>(&self, action: impl FnOnce(&mut HotKeys) -> T) -> T {
        self.with_state(|state| action(&mut state.hot))
    }

    fn with_state<T>(&self, action: impl FnOnce(&mut State) -> T) -> T {
        let state = &mut *self.state();
        let (was_empty, result) = (state.hot.is_empty(), action(state));
        if was_empty && !state.hot.is_empty() {
            self.met_rival.notify_one();
        }
        result
    }

    /// Runs for ever, for a gateway that takes links at `address`.
    pub(crate) async fn keep_up(self: Arc<Self>, address: SocketAddr) {
        self.is_enabled.store(true, Relaxed);
        tokio::join!(self.note_rivals(), self.take_part(address), self.review_share());
    }

    async fn review_share(&self) {
        let mut ticks = self.settings.ticks();
        loop {
            ticks.tick().await;
            let client = self.settings.client();
            let times = Times { awake: client.time_awake(), cpu: client.cpu_time() };
            let map = self.settings.clients.borrow().newest_map();
            let (State { sharer, routes, .. }, now) = (&mut *self.state(), Instant::now());
            // Gateways that went by different maps would contend for the keys that have moved.
            routes.iter_mut().for_each(|routes| routes.map = map.clone());
            self.resolver.review(now);
            sharer.beat(now);
            if sharer.is_review_due(now) {
                let heir = || routes.as_ref()?.home(Target::Transactions, None, Share::NONE);
                sharer.review(now, times, || heir().filter(|link| link.is_answering())?.want());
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
            self.with_state(|state| (state.routes, state.recent_large) = (None, None));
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
        // This dials the home of the transactions, which may have keys to tie.
        self.home_of(Target::Transactions);
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("never poisoned")
    }
}
