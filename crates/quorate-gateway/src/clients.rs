//! The gateway's clients of the cluster.
//!
//! The first runs all transactions that may write, and for as long as its thread keeps up everything else. More cost more CPU for each
//! operation, since each has its own sessions and batches. So a *helper* takes over a share of the gets, and then of the
//! other commands on one key, only while a thread is fully busy. The home of
//! other gateways' transactions gives them all away sooner. See journal/threads-by-need.md.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use foldhash::fast::FixedState;
use futures_util::future::select_ok;
use quorate_client::keys::Access;
use quorate_client::{Client, Health, OpenError, Options, Reason, Reputation};
use quorate_protocol::map::Map;
use quorate_protocol::time::Micros;
use tokio::sync::{Notify, watch};

use crate::balance::{Balance, Move};
use crate::checkups::Checkups;

const WATCH_EVERY: Duration = Duration::from_millis(250);
pub(crate) const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
const PROBE_KEYS: usize = 8;
const HELPERS: usize = 3;
/// The keys are split in so many shares for reads, and likewise for writes.
const SHARES: usize = 12;
/// A helper that has no share makes one read in so many looks, by which it follows the map.
const LOOKS_PER_READ: u32 = 20;

/// The clients of one credential.
pub(crate) struct Clients {
    /// Those that are always open.
    pub(crate) all: Vec<Client>,
    helpers: [OnceLock<Client>; HELPERS],
    /// Notified when a helper has been opened.
    pub(crate) opened: Notify,
    /// The place of each share's client, with those of reads first.
    shares: [AtomicUsize; 2 * SHARES],
    options: Options,
    pub(crate) access: Access,
    pub(crate) checkups: Checkups,
}

impl Clients {
    pub(crate) fn open(
        map: &Map,
        access: &Access,
        options: &Options,
        count: usize,
    ) -> Result<Self, OpenError> {
        let all = (0..count).map(|_| Client::new(map.clone(), access, options.clone()));
        Ok(Self {
            all: all.collect::<Result<_, _>>()?,
            helpers: Default::default(),
            opened: Notify::new(),
            shares: Default::default(),
            options: options.clone(),
            access: access.clone(),
            checkups: Checkups::new(access),
        })
    }

    /// Those that have been opened, by their places.
    pub(crate) fn each(&self) -> impl Iterator<Item = &Client> {
        self.all.iter().chain(self.helpers.iter().map_while(OnceLock::get))
    }

    /// Those that have a share of the keys.
    pub(crate) fn in_use(&self) -> impl Iterator<Item = &Client> {
        let last = self.shares.iter().map(|it| it.load(Acquire)).max().unwrap_or(0);
        self.each().take(self.all.len().max(last + 1))
    }

    pub(crate) fn at(&self, place: usize) -> &Client {
        self.each().nth(place).expect("it was opened before it got a share")
    }

    /// The place of the client for an operation. A key's writes keep to one, which applies them together and in order.
    pub(crate) fn place(&self, key: &[u8], is_write: bool) -> usize {
        let share = FixedState::default().hash_one(key) as usize;
        match self.all.len() {
            1 => self.shares[share % SHARES + SHARES * usize::from(is_write)].load(Acquire),
            count => share % count,
        }
    }

    /// Gives one client's shares, or the first half of them, to another.
    async fn shift(&self, Move { from, to, is_whole }: Move) -> anyhow::Result<()> {
        let shares = Vec::from_iter(self.shares.iter().filter(|it| it.load(Acquire) == from));
        if let (Some(helper), [_, ..]) = (to.checked_sub(1), &shares[..]) {
            if self.helpers[helper].get().is_none() {
                _ = self.helpers[helper].set(Client::new(
                    self.newest_map(),
                    &self.access,
                    self.options.clone(),
                )?);
                self.opened.notify_one();
            }
            // No caller should wait for its sessions.
            probe(self.at(to)).await.map_err(|reason| anyhow::anyhow!("{reason}"))?;
        }
        let count = if is_whole { shares.len() } else { shares.len().div_ceil(2) };
        shares[..count].iter().for_each(|share| share.store(to, Release));
        tracing::debug!(from, to, count, "moved shares of the keys to another client");
        Ok(())
    }

    pub(crate) fn may_write(&self) -> bool {
        self.access.credential.grant.body.role == quorate_client::keys::Role::Writer
    }

    pub(crate) fn newest_map(&self) -> Map {
        self.each().map(Client::map).max_by_key(|map| map.epoch()).expect("there is a client")
    }

    /// How long the servers are sure to keep a dead key's cutoffs.
    pub(crate) fn annotation_life(&self) -> Micros {
        self.each().map(Client::annotation_life).min().unwrap_or_default().as_micros() as Micros
    }

    /// How many connections to replicas the clients may need.
    pub(crate) fn links(&self) -> usize {
        self.each().count() * self.newest_map().nodes.len()
    }

    /// How each replica answers the first client, by its name.
    pub(crate) fn health(&self) -> BTreeMap<String, Health> {
        let map = self.newest_map();
        let named = |(id, health)| Some((map.nodes.get(&id)?.name.clone(), health));
        self.all[0].health().into_iter().filter_map(named).collect()
    }

    /// What the clients think of each replica, by its name. Counts are added up, and a latency is
    /// that of the first client.
    pub(crate) fn reputations(&self) -> BTreeMap<String, Reputation> {
        let (map, mut all) = (self.newest_map(), BTreeMap::new());
        for (id, more) in self.each().flat_map(Client::reputations) {
            let Some(node) = map.nodes.get(&id) else { continue };
            let add = |total: &mut Reputation| {
                total.lies += more.lies;
                total.dissents += more.dissents;
                total.delays += more.delays;
            };
            all.entry(node.name.clone()).and_modify(add).or_insert(more);
        }
        all
    }
}

/// The clients of the newest credential.
pub(crate) type Current = watch::Receiver<Arc<Clients>>;

/// Reads a few keys. One answer makes the gateway ready: if a single stalled group made it unready,
/// a load balancer would drop every gateway, and the healthy groups with them.
pub(crate) async fn probe(client: &Client) -> Result<(), Reason> {
    let client = client.with_timeout(PROBE_TIMEOUT);
    let reads = (0..PROBE_KEYS).map(|key| client.get(format!("quorate:probe:{key}")));
    select_ok(reads).await.map(drop).map_err(|error| error.reason().clone())
}

/// Spreads the work of a gateway that has one client over helpers, while it needs them. `is_home` tells whether it has run
/// other gateways' transactions since the last call.
pub(crate) async fn balance(mut current: Current, is_home: impl Fn() -> bool) {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let most = (1 + HELPERS).min(cores / 2).max(1);
    let mut balance = Balance::new(most);
    for look in 0u32.. {
        // A client tells its CPU time only ten times a second.
        tokio::time::sleep(2 * WATCH_EVERY).await;
        if current.has_changed().unwrap_or(false) {
            balance = Balance::new(most);
        }
        let clients = current.borrow_and_update().clone();
        let is_home = is_home();
        balance.spare_first(is_home);
        // All gateways' transactions wait for a home's thread, also while that waits for a core.
        let time = if is_home { Client::time_awake } else { Client::cpu_time };
        if let Some(change) = balance.look(tokio::time::Instant::now(), clients.each().map(time))
            && let Err(error) = clients.shift(change).await
        {
            tracing::warn!(%error, "can't move work to another client");
        }
        let idle = clients.each().skip(1).filter(|_| look % LOOKS_PER_READ == 0);
        idle.for_each(|helper| drop(helper.get("quorate:probe:0")));
    }
}

/// Returns once the thread of any of them has died.
pub(crate) async fn until_one_stops(current: &Current) {
    while !current.borrow().each().any(Client::has_stopped) {
        tokio::time::sleep(WATCH_EVERY).await;
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use futures_util::FutureExt;
    use quorate_client::Change;
    use quorate_client::keys::{Owner, Role};
    use quorate_protocol::crypto::{Cluster, SecretKey};
    use quorate_protocol::map::Node;
    use quorate_protocol::placement::first_map;

    use super::*;

    /// Clients of a cluster whose servers never answer, and those servers.
    pub(crate) fn of_silent_servers(role: Role, count: usize) -> (Clients, impl Sized) {
        of_silent_groups(role, count, 1)
    }

    pub(crate) fn of_silent_groups(role: Role, count: usize, groups: u8) -> (Clients, impl Sized) {
        let bind = |_| std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let silent = Vec::from_iter((0..4 * groups).map(bind));
        let node = |at: u8| Node {
            name: format!("s{at}"),
            provider: format!("p{}", at % 4),
            address: silent[usize::from(at)].local_addr().unwrap().to_string(),
            key: SecretKey::from_seed([at; 32]).public(),
        };
        let operator = SecretKey::from_seed([9; 32]);
        let cluster = Cluster { operator: operator.public(), nonce: 0 };
        let nodes = Vec::from_iter((0..4 * groups).map(node));
        let map = Map::sign(first_map(cluster, 1, &nodes).unwrap(), &operator);
        let access = Owner::create(&cluster, &operator).unwrap().issue(role, None);
        let clients = Clients::open(&map.unwrap(), &access, &Options::default(), count).unwrap();
        (clients, silent)
    }

    /// It is dropped with its update's function, on the client's thread.
    struct PanicsOnDrop;

    impl Drop for PanicsOnDrop {
        fn drop(&mut self) {
            panic!("the client's thread dies");
        }
    }

    #[tokio::test]
    async fn the_death_of_any_client_is_noticed() {
        let (clients, _servers) = of_silent_servers(Role::Writer, 2);
        let (last, fatal) = (clients.all[1].with_timeout(Duration::ZERO), PanicsOnDrop);
        let (_renewals, current) = watch::channel(Arc::new(clients));
        assert_eq!(until_one_stops(&current).now_or_never(), None);
        drop(last.update("k", move |_| {
            let _captured = &fatal;
            Change::Keep
        }));
        tokio::time::timeout(Duration::from_secs(60), until_one_stops(&current)).await.unwrap();
    }
}
