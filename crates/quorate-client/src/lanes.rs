//! Spreads a long job over several clients, since one client's thread is slower than a group.

mod calls;

use std::num::NonZeroUsize;

use quorate_protocol::map::Map;
use quorate_protocol::record::Id;

pub(crate) use self::calls::Calls;
use crate::Client;

/// A job this short stays on the caller's client.
const SHORT: usize = 4096;
const MAX_LANES: usize = 4;
/// So many operations in a row take one lane, so that they share packets and signatures.
pub(crate) const RUN: usize = 256;
/// A job uses one lane for each so many operations that it has in flight. More would only split its batches.
const LANE: usize = 2 * RUN;

pub(crate) struct Lanes {
    client: Client,
    /// Opened as the job needs them, once it has proved long. They also keep it out of the way of `client`'s work.
    own: Vec<Client>,
    most: usize,
    /// Present if each group is to have one lane, so that there are no more sessions than servers.
    by_group: Option<Map>,
    operations: usize,
}

impl Lanes {
    /// For operations that go to one group. So many `jobs` like it share the machine's cores.
    pub(crate) fn to_one_group(client: &Client, jobs: usize) -> Self {
        let cores = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
        Self { most: cores.div_ceil(jobs).min(MAX_LANES), ..Self::none(client) }
    }

    /// For a job that has the client to itself, and needs no other.
    pub(crate) fn none(client: &Client) -> Self {
        Self { client: client.clone(), own: Vec::new(), most: 0, by_group: None, operations: 0 }
    }

    pub(crate) fn to_all_groups(client: &Client) -> Self {
        let by_group = Some(client.map()).filter(|map| map.layout.groups.len() >= MAX_LANES);
        Self { by_group, ..Self::to_one_group(client, 1) }
    }

    /// The client for the next operations, of a job that has so many in flight.
    pub(crate) fn next(
        &mut self,
        (count, in_flight): (usize, usize),
        id: impl FnOnce() -> Id,
    ) -> &Client {
        self.operations += count;
        let wanted = if self.by_group.is_some() { MAX_LANES } else { in_flight / LANE + 1 };
        while self.operations >= SHORT && self.own.len() < wanted.min(self.most) {
            match self.client.sibling() {
                Ok(lane) => self.own.push(lane),
                // Without it the job is only slower.
                Err(_) => self.most = self.own.len(),
            }
        }
        let lane = match &self.by_group {
            Some(map) => map.layout.group_of(&id()).into(),
            None => self.operations / RUN,
        };
        lane.checked_rem(self.own.len().min(wanted)).map_or(&self.client, |lane| &self.own[lane])
    }
}
