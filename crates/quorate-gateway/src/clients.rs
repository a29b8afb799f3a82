//! The gateway's clients of the cluster.
//!
//! There is one unless `--client-threads` asks for more. Each has its own thread, sessions and
//! batches, so more cost more CPU for each operation, and help only once one thread is the limit.
//! See journal/gateway-batches.md.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use quorate_client::keys::Access;
use quorate_client::{Client, Health, OpenError, Options, Reputation};
use quorate_protocol::map::Map;
use quorate_protocol::time::Micros;
use tokio::sync::watch;

use crate::probe::checkups::Checkups;

const WATCH_EVERY: Duration = Duration::from_millis(250);

/// The clients of one credential.
pub(crate) struct Clients {
    pub(crate) all: Vec<Client>,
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
            access: access.clone(),
            checkups: Checkups::new(access),
        })
    }

    pub(crate) fn newest_map(&self) -> Map {
        self.all.iter().map(Client::map).max_by_key(|map| map.epoch()).expect("there is a client")
    }

    /// How long the servers are sure to keep a dead key's cutoffs.
    pub(crate) fn annotation_life(&self) -> Micros {
        self.all.iter().map(Client::annotation_life).min().unwrap_or_default().as_micros() as Micros
    }

    /// How many connections to replicas the clients may need.
    pub(crate) fn links(&self) -> usize {
        self.all.len() * self.newest_map().nodes.len()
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
        for (id, more) in self.all.iter().flat_map(Client::reputations) {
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

/// Returns once the thread of any of them has died.
pub(crate) async fn until_one_stops(current: &Current) {
    while !current.borrow().all.iter().any(Client::has_stopped) {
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
