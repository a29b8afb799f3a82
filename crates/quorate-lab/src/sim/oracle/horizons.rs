//! Checks that whatever lets an honest replica drop keys has been earned.

use std::collections::BTreeMap;

use quorate_member::stored_ledgers;
use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::formats::ledger::Ledger;
use quorate_protocol::formats::pass::Report;
use quorate_protocol::map::NodeId;
use quorate_protocol::storage::{Commit, Storage};
use quorate_protocol::time::Micros;

use super::Check;
use crate::sim::env::Host;
use crate::sim::world::{EPOCH, World};

#[derive(Default)]
pub struct Horizons {
    /// When each server's disk first had each watermark, lowest first.
    watermarks: BTreeMap<NodeId, Vec<(Ballot, Micros)>>,
    /// The latest time that a client has signed.
    pub signed_clock: Micros,
    /// No replica has ever been allowed to drop a write that is not below this.
    pub ripest: Ballot,
}

impl Horizons {
    pub fn has_ripened(&self) -> bool {
        self.ripest > Ballot::ZERO
    }

    fn reached_at(&self, node: &NodeId, ballot: Ballot) -> Option<Micros> {
        let all = self.watermarks.get(node)?;
        all.get(all.partition_point(|it| it.0 < ballot)).map(|(_, at)| *at)
    }
}

impl World {
    /// Sees the ledgers of the users' namespace in a commit that has become durable.
    pub fn observe_ledgers(&mut self, index: usize, commit: &Commit) {
        let (node, namespace) = (self.servers[&index].node, self.keys[0].namespace);
        let updates = commit.updates.iter().filter(|(of, _)| *of == namespace);
        for dead in updates.filter_map(|(_, update)| update.dead) {
            let stored = self.servers[&index].store.notes().and_then(stored_ledgers);
            let own = stored.into_iter().flatten().filter(|it| it.0 == namespace);
            if own.map(|it| it.2.watermark).max().is_some_and(|highest| highest < dead.below) {
                self.oracle.fail(Check::Horizon, format!("{node} drops above its watermark"));
            }
        }
        let notes = commit.notes.iter().filter(|(name, _)| name.ends_with(&namespace.0));
        for ledger in notes.filter_map(|(_, note)| borsh::from_slice::<Ledger>(note.as_ref()?).ok())
        {
            self.oracle.horizons.ripest = ledger.ripe.max(self.oracle.horizons.ripest);
            let reached = self.oracle.horizons.watermarks.entry(node).or_default();
            if reached.last().is_none_or(|last| last.0 < ledger.watermark) {
                reached.push((ledger.watermark, self.env.now));
            }
            if !self.servers[&index].liar
                && let Some(flaw) = self.judge_horizon(&ledger)
            {
                self.oracle.fail(Check::Horizon, format!("{node}'s horizon {flaw}: {ledger:?}"));
            }
        }
    }

    /// Sees what an honest replica reports to a follower.
    pub(super) fn observe_endorsements(&mut self, reports: &[Report]) {
        for Report { stance, evidence, .. } in reports {
            let most = stance.bounds.endorsed.min(stance.bounds.watermark);
            if evidence.endorsement.iter().any(|it| it.body.watermark > most) {
                self.oracle.fail(Check::Horizon, format!("an endorsement is above {stance:?}"));
            }
        }
    }

    fn judge_horizon(&mut self, Ledger { horizon, ripe, .. }: &Ledger) -> Option<&'static str> {
        if horizon.ballot == Ballot::ZERO {
            return None;
        }
        let mut ahead = 0;
        for index in Vec::from_iter(self.servers.keys().copied()) {
            ahead = self.process(Host::Server(index)).most_ahead.max(ahead);
        }
        let (known, now) = (&self.oracle.horizons, self.env.now);
        let grace = self.plan.replica.passes.grace;
        let backers = known.watermarks.keys().filter_map(|it| known.reached_at(it, horizon.ballot));
        let has_waited = |node: &NodeId| {
            self.servers[&(node.0 as usize)].liar
                || known.reached_at(node, *ripe).is_some_and(|at| at + grace <= now)
        };
        // No write is below this, and a namespace that has none claims it with nothing on its disks.
        let lowest =
            if self.plan.is_upgraded { Ballot::ZERO } else { Ballot::first_of(Era::FIRST) };
        let mut groups = self.operator.maps.iter().flat_map(|map| map.layout.groups.values());
        if backers.count() <= self.plan.faults.into() {
            Some("is backed by no f+1 watermarks")
        } else if *ripe > lowest && !groups.any(|members| members.iter().all(has_waited)) {
            Some("is ripe before all members have had it for a grace")
        } else if horizon.clock > known.signed_clock.min(EPOCH + now + ahead) {
            Some("is ahead of every writer's clock, or of every server's")
        } else {
            None
        }
    }
}
