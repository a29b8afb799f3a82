//! Checks that a value which a rotation has left behind stays behind.
//!
//! Linearizability can't see this, since it lets a write of unknown outcome, and so a thief's, take
//! effect at any later time.

use std::collections::{BTreeMap, BTreeSet};

use quorate_protocol::batch::Item;
use quorate_protocol::record::Stamp;
use quorate_protocol::rotation::{FIRST_GENERATION, is_carried};
use quorate_protocol::wire::Request;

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
}

impl World {
    /// Sees what a client sends in a run that rotates.
    pub fn judge_carries(&mut self, request: &Request) {
        let (Some(rotator), Request::Write { batch, .. }) = (&mut self.rotator, request) else {
            return;
        };
        let carries = &mut rotator.carries;
        for (Item { version, bid, ciphertext, .. }, stamp) in batch.items.iter().zip(batch.stamps())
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
        }
    }
}
