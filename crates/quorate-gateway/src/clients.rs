//! The gateway's clients of the cluster.
//!
//! There is one unless `--client-threads` asks for more. Each has its own thread, sessions and
//! batches, so more cost more CPU for each operation, and help only once one thread is the limit.
//! See journal/gateway-batches.md.

use std::collections::BTreeMap;
use std::sync::Arc;

use quorate_client::keys::Access;
use quorate_client::{Client, Health, OpenError, Options, Reputation};
use quorate_protocol::map::Map;
use quorate_protocol::time::Micros;
use tokio::sync::watch;

use crate::probe::checkups::Checkups;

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
