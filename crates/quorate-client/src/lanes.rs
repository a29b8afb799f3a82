//! Spreads a long job over several clients, since one client's thread is slower than a group.

use std::num::NonZeroUsize;

use quorate_protocol::map::Map;
use quorate_protocol::record::Id;

use crate::Client;

/// A job this short stays on the caller's client.
const SHORT: usize = 4096;
const MAX_LANES: usize = 4;
/// So many operations in a row take one lane, so that they share packets and signatures.
pub(crate) const RUN: usize = 64;

pub(crate) struct Lanes {
    client: Client,
    /// Opened once the job has proved long. They also keep it out of the way of `client`'s work.
    own: Vec<Client>,
    /// Present if each group is to have one lane, so that there are no more sessions than servers.
    by_group: Option<Map>,
    operations: usize,
    /// How many jobs like it share the machine's cores.
    jobs: usize,
}

impl Lanes {
    /// For operations that go to one group.
    pub(crate) fn to_one_group(client: &Client, jobs: usize) -> Self {
        Self { client: client.clone(), own: Vec::new(), by_group: None, operations: 0, jobs }
    }

    pub(crate) fn to_all_groups(client: &Client) -> Self {
        let by_group = Some(client.map()).filter(|map| map.layout.groups.len() >= MAX_LANES);
        Self { by_group, ..Self::to_one_group(client, 1) }
    }

    /// The client for the next operation.
    pub(crate) fn next(&mut self, id: impl FnOnce() -> Id) -> &Client {
        self.operations += 1;
        if self.operations == SHORT {
            let cores = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
            let cores = cores.div_ceil(self.jobs);
            // Without them the job is only slower.
            let lanes = (0..cores.min(MAX_LANES)).map_while(|_| self.client.sibling().ok());
            self.own = lanes.collect();
        }
        let lane = match &self.by_group {
            Some(map) => map.layout.group_of(&id()).into(),
            None => self.operations / RUN,
        };
        lane.checked_rem(self.own.len()).map_or(&self.client, |lane| &self.own[lane])
    }
}
