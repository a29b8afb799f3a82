//! Checks that a value which a rotation has left behind stays behind.
//!
//! Linearizability can't see this, since it lets a write of unknown outcome, and so a thief's, take
//! effect at any later time.

use std::collections::{BTreeMap, BTreeSet};

use quorate_protocol::batch::Item;
use quorate_protocol::client::Client;
use quorate_protocol::map::NodeId;
use quorate_protocol::proposal::Ballot;
use quorate_protocol::record::{Id, Stamp};
use quorate_protocol::rotation::{FIRST_GENERATION, Sweep, is_carried};
use quorate_protocol::wire::{Reply, Request};

use crate::history::Value;
use crate::sim::oracle::Check;
use crate::sim::values::{exposed, lineage};
use crate::sim::world::World;

#[derive(Default)]
pub struct Carries {
    /// The generation that each later one follows.
    pub previous: BTreeMap<u32, u32>,
    /// The generation in which each value was written.
    born: BTreeMap<Value, u32>,
    /// The generations in which each value was more than a proposal to carry it.
    present: BTreeSet<(Value, u32)>,
    /// The value of each ciphertext that was proposed, for a store that leaves it out.
    proposed: BTreeMap<Stamp, Value>,
    /// When the rotation into each generation ended, on the history's clock.
    pub ended: BTreeMap<u32, u64>,
    /// The ballots under which each value was proposed.
    ballots: BTreeSet<(Value, Ballot)>,
    /// The servers that have shown each user a proposal to carry each key into each generation.
    shown: BTreeMap<(usize, Id, u32), BTreeSet<NodeId>>,
}

impl World {
    /// Sees what a client is sent.
    pub fn note_shown_carries(&mut self, user: usize, node: NodeId, reply: &Reply) {
        if let (Some(rotator), Reply::Promised { proposals, .. }) = (&mut self.rotator, reply) {
            for proposal in proposals.iter().filter(|proposal| is_carried(&proposal.version)) {
                let carry = (user, proposal.key.id, proposal.version.generation);
                rotator.carries.shown.entry(carry).or_default().insert(node);
            }
        }
    }

    /// Sees what a client sends. No value may skip a generation. And once a rotation has ended, only
    /// an operation that was running may propose a carry, unless it had no sweep and f+1 servers have shown its client one.
    pub fn judge_carries(&mut self, user: usize, request: &Request) {
        let (Some(rotator), Request::Write { batch, .. }) = (&mut self.rotator, request) else {
            return;
        };
        let carries = &mut rotator.carries;
        for (Item { id, version, bid, ciphertext }, stamp) in batch.items.iter().zip(batch.stamps())
        {
            let sent = (!ciphertext.is_empty()).then(|| lineage(exposed(ciphertext)).pop());
            let Some(value) = sent.flatten().or(carries.proposed.get(&stamp).copied()) else {
                continue;
            };
            carries.proposed.insert(stamp, value);
            let generation = version.generation.max(FIRST_GENERATION);
            let carried_from = carries.previous.get(&generation).filter(|_| is_carried(version));
            let born = *carries.born.entry(value).or_insert(*carried_from.unwrap_or(&generation));
            if bid.is_none() || carried_from.is_none() {
                carries.present.insert((value, generation));
            }
            let has_skipped =
                |&from: &u32| born < from && !carries.present.contains(&(value, from));
            if carried_from.is_some_and(has_skipped) && !rotator.is_undone {
                let detail =
                    format!("value {value} was left behind, and is carried as {version:?}");
                self.oracle.fail(Check::Settled, detail);
            }

            let shown = carries.shown.get(&(user, *id, generation)).map_or(0, BTreeSet::len);
            let user = &self.users[user];
            let known = user.client.as_ref().and_then(Client::rotation);
            let is_late = carried_from.is_some()
                && known.is_some_and(|known| known.complete)
                && carries.ended.get(&generation).is_some_and(|&at| at < user.oldest_running());
            let is_new = bid.is_some_and(|bid| carries.ballots.insert((value, bid.ballot)));
            let is_swept = known.is_some_and(|known| known.generations().sweep() == Sweep::Ended);
            let may_be_chosen = !is_swept && shown > self.plan.faults.into();
            if is_late && is_new && !may_be_chosen && !rotator.is_undone {
                let detail = format!("value {value} is carried after its rotation has ended");
                self.oracle.fail(Check::Settled, detail);
            }
        }
    }
}
