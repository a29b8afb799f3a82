//! Checks that promises are kept, through restarts, merges and changes of map.
//!
//! A client sends an accept once 2f+1 have promised its ballot. From then on, at most f honest
//! members may take a lower ballot of that key. One more, and f liars would make it a quorum.

use std::collections::{BTreeMap, BTreeSet};

use quorate_protocol::fact::Fact;
use quorate_protocol::map::{Epoch, NodeId};
use quorate_protocol::proposal::Ballot;
use quorate_protocol::record::{Fingerprint, Id};
use quorate_protocol::wire::{Reply, Request, RequestId};

use super::network::Wire;

/// An item's index in its request, its key, and a ballot.
type Item = (u16, Id, Ballot);

#[derive(Default)]
pub struct Promises {
    /// The highest ballot of each key that 2f+1 have promised.
    prepared: BTreeMap<Id, Ballot>,
    /// The latest generation that a client has offered. Each starts its ballots afresh.
    generation: u32,
    /// For requests that came too late: each late item, with the ballot that it undercuts.
    late: BTreeMap<(Wire, RequestId), Vec<Item>>,
    /// Who has taken a ballot below a prepared one.
    undercutters: BTreeMap<(Id, Ballot, Epoch), BTreeSet<NodeId>>,
}

fn ballots(request: &Request) -> Vec<Item> {
    match request {
        Request::Prepare { prepare, .. } => vec![(0, prepare.id, prepare.ballot)],
        Request::Lookup { lookup, .. } => {
            let each = (0..).zip(&lookup.reads);
            each.filter_map(|(index, id)| Some((index, *id, lookup.prepares?.ballot))).collect()
        }
        Request::Write { batch, .. } => {
            let items = (0..).zip(&batch.items);
            items.filter_map(|(index, item)| Some((index, item.id, item.bid?.ballot))).collect()
        }
        _ => Vec::new(),
    }
}

impl Promises {
    /// A client sends `request`.
    pub fn sent(&mut self, request: &Request) {
        match request {
            Request::Learn(Fact::Rotation(decree)) if decree.generation > self.generation => {
                *self = Self { generation: decree.generation, ..Self::default() };
            }
            Request::Write { batch, .. } => {
                for item in batch.items.iter().filter(|i| i.version.generation >= self.generation) {
                    let Some(bid) = item.bid else { continue };
                    let prepared = self.prepared.entry(item.id).or_default();
                    *prepared = bid.ballot.max(*prepared);
                }
            }
            _ => {}
        }
    }

    /// `request` reaches a replica.
    pub fn arrived(&mut self, wire: Wire, request: &Request) {
        let undercuts = |(index, id, ballot)| {
            let prepared = *self.prepared.get(&id)?;
            (ballot < prepared).then_some((index, id, prepared))
        };
        let late: Vec<_> = ballots(request).into_iter().filter_map(undercuts).collect();
        if let Some(request) = request.id().filter(|_| !late.is_empty()) {
            self.late.entry((wire, request)).or_insert(late);
        }
    }

    /// An honest replica answers. Returns how many have now broken the same promise.
    pub fn answered(&mut self, (node, epoch): (NodeId, Epoch), wire: Wire, reply: &Reply) -> usize {
        let late = reply.request().and_then(|request| self.late.remove(&(wire, request)));
        let is_taken = |(index, ..): &Item| match reply {
            Reply::Written { outbid, .. } => outbid.iter().all(|(refused, _)| refused != index),
            Reply::Found { found, .. } => {
                found.fingerprints[usize::from(*index)] != Fingerprint::NO_ANSWER
            }
            reply => matches!(reply, Reply::Promised { .. }),
        };
        let count = |(_, id, prepared)| {
            let nodes = self.undercutters.entry((id, prepared, epoch)).or_default();
            nodes.insert(node);
            nodes.len()
        };
        late.into_iter().flatten().filter(is_taken).map(count).max().unwrap_or(0)
    }
}
