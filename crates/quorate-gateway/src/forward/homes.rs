//! Chooses each hot key's home. Gateways that choose differently lose only speed.
//!
//! The groups of servers are dealt to the roster's gateways in turn. Each is the home of its groups' hot keys,
//! and the next stands in while it does not answer. A wave ties unrelated keys together, so while waves have hot keys
//! of several groups, the first gateway is the home of all. A gateway that has met no rival reads no roster, and dials nobody.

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
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use super::Settings;
use super::hot::HotKeys;
use super::link::{Link, Peer};
use super::roster;

const REVIEW_EVERY: Duration = Duration::from_millis(500);
/// An update takes a round for each rival, and about seven at a home. So with fewer gateways than this it
/// stays at its origin, unless transactions hold its key for longer.
const CROWD: usize = 8;
/// While so many of a gateway's last 64 transactions had hot keys, the others *follow* them to the homes. Run
/// here, they would make small batches, and hold up a home's large attempts on keys that are not yet hot.
const FOLLOWED: u32 = 8;
/// A gateway with more jobs than this at one home batches well enough by itself, and keeps the rest.
const BATCH: usize = 256;
/// All gateways together send a home no more followers than this at a time.
const FOLLOWERS: usize = 2048;

/// How long all hot keys share one home, after a wave has had some of several groups.
const TIED_FOR: Duration = Duration::from_secs(5);

/// What is to be routed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Kind {
    Update,
    Transaction,
    /// The transaction of several commands that only their connection's order ties together.
    Wave,
}

pub(crate) struct Homes {
    pub(super) settings: Settings,
    state: Mutex<State>,
    /// How many other gateways are in the roster.
    others: AtomicUsize,
    met_rival: Notify,
    links_up: Gauge,
    pub(super) sent: Counter,
    pub(super) hosted: Counter,
}

#[derive(Default)]
struct State {
    hot: HotKeys,
    routes: Option<Routes>,
    /// A bit for each of the last 64 transactions, which is set if that had a hot key.
    recent: u64,
    tied_until: Option<Instant>,
}

pub(super) struct Route {
    /// The write's hottest key, or if none is hot its first.
    pub(super) key: Id,
    pub(super) is_hot: bool,
    pub(super) link: Arc<Link>,
}

struct Routes {
    /// Only turns names into ids.
    namer: Client,
    map: Map,
    /// The link to each gateway in the roster's order, or `None` for this one.
    gateways: Vec<Option<Arc<Link>>>,
}

/// The link to each other gateway, by its nonce.
pub(super) type Links = BTreeMap<u64, (Arc<Link>, AbortOnDropHandle<()>)>;

impl Routes {
    fn home_of(&self, key: Id) -> Option<Arc<Link>> {
        let layout = &self.map.layout;
        self.first_from(layout.groups.range(..layout.group_of(&key)).count())
    }

    /// The first gateway from this place on that takes jobs, unless that is this one.
    fn first_from(&self, place: usize) -> Option<Arc<Link>> {
        let ranked = self.gateways.iter().cycle().skip(place).take(self.gateways.len());
        let mut links = ranked.map_while(Option::as_ref).enumerate();
        let (passed, home) = links.find(|(_, link)| link.want())?;
        // After many have died, each would otherwise be dialled only once the last had timed out.
        links.take(4 * passed.saturating_sub(1)).for_each(|(_, link)| _ = link.want());
        Some(home.clone())
    }
}

impl Homes {
    pub(crate) fn new(settings: Settings, registry: &mut Registry) -> Arc<Self> {
        let (state, others, met_rival, links_up, sent, hosted) = Default::default();
        let homes = Self { settings, state, others, met_rival, links_up, sent, hosted };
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
        let (State { hot, routes, recent, tied_until }, now) = (&mut *self.state(), Instant::now());
        let routes = routes.as_ref()?;
        let ids = SmallVec::<[Id; 8]>::from_iter(names.map(|name| routes.namer.id(name)));
        let (first, is_transaction) = (*ids.first()?, kind != Kind::Update);
        let hottest = hot.hottest(ids.iter().copied(), now);
        if let (Kind::Wave, Some(hottest)) = (kind, hottest) {
            let group = |id| routes.map.layout.group_of(id);
            if ids.iter().any(|id| group(id) != group(&hottest) && hot.get(*id).is_some()) {
                *tied_until = Some(now + TIED_FOR);
            }
        }
        let is_tied = tied_until.is_some_and(|until| now < until);
        let home_of = |id| if is_tied { routes.first_from(0) } else { routes.home_of(id) };
        if is_transaction {
            *recent = *recent << 1 | u64::from(hottest.is_some());
        }
        let Some(id) = hottest else {
            let follows = is_transaction && recent.count_ones() >= FOLLOWED;
            let link = follows.then(|| home_of(first))??;
            let room = (FOLLOWERS / gateways).min(BATCH);
            return (link.jobs() < room).then_some(Route { key: first, is_hot: false, link });
        };
        let key = hot.get(id)?;
        key.is_transacted |= is_transaction;
        if !is_transaction && (key.is_declined || !key.is_transacted && gateways < CROWD) {
            return None;
        }
        let home = home_of(id);
        if home.is_none() {
            hot.host(id, self.settings.nonce, now);
        }
        Some(Route { key: id, is_hot: true, link: home? })
    }

    /// Whether it has a link to a gateway that is listed before it, and so does the work that only one need do.
    pub(crate) fn has_senior(&self) -> bool {
        let senior = self.state().routes.as_ref().and_then(|routes| routes.first_from(0));
        senior.is_some_and(|link| link.is_answering())
    }

    /// The link to a key's home, unless that is this gateway.
    pub(super) fn home_of(&self, key: Id) -> Option<Arc<Link>> {
        self.state().routes.as_ref()?.home_of(key)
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
        tokio::join!(self.note_rivals(), self.take_part(address));
    }

    async fn note_rivals(&self) {
        let mut clients = self.settings.clients.clone();
        loop {
            let rivals = select_all(clients.borrow_and_update().all.iter().map(Client::rivals));
            let mark = async |id| self.with_hot(|hot| hot.mark(id, Instant::now()));
            let rivals = rivals.chain(futures_util::stream::pending()).for_each(mark);
            tokio::select! {
                changed = clients.changed() => if changed.is_err() { return },
                () = rivals => {}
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
        let gateways = entries.iter().map(|(nonce, _)| links.get(nonce).map(|it| it.0.clone()));
        let (namer, map) = (self.settings.client(), self.settings.clients.borrow().newest_map());
        let routes = Routes { namer, map, gateways: gateways.collect() };
        self.state().routes = Some(routes);
        self.others.store(links.len(), Relaxed);
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("never poisoned")
    }
}
