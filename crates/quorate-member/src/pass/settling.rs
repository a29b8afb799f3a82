//! Keeps a namespace's [`Unsettled`] up to date, as its ceiling and its group's watermarks rise.

use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::formats::ledger::Ledger;
use quorate_protocol::formats::unsettled::Unsettled;
use quorate_protocol::time::Micros;

pub(super) struct Settling {
    /// 2f+1 watermarks have reached this.
    settled: Ballot,
    /// A ceiling above that, and a time until which the replica had no higher one.
    sample: Option<(Ballot, Micros)>,
}

impl Settling {
    pub(super) fn new(ledger: &Ledger) -> Self {
        let settled =
            if ledger.unsettled == Unsettled::NONE { ledger.ceiling } else { Ballot::ZERO };
        Self { settled, sample: None }
    }

    /// Takes in a ballot that 2f+1 watermarks have reached.
    pub(super) fn settle(&mut self, reached: Ballot) {
        self.settled = self.settled.max(reached);
    }

    pub(super) fn has_passed(&self, ceiling: Ballot) -> bool {
        ceiling <= self.settled
    }

    /// Adds others' account to `own`. Their ballots may be above its sample.
    pub(super) fn join(&mut self, own: Unsettled, more: Unsettled) -> Unsettled {
        self.sample.take_if(|_| more.since < own.since);
        own.join(more)
    }

    /// What is left of `old` under this ceiling, at this time.
    pub(super) fn review(&mut self, old: Unsettled, ceiling: Ballot, wall: Micros) -> Unsettled {
        let passed = self.sample.take_if(|(sampled, _)| *sampled <= self.settled);
        if self.has_passed(ceiling) {
            return Unsettled::NONE;
        }
        // The clock may have been set back.
        let (_, sampled_at) = self.sample.get_or_insert((ceiling, wall));
        *sampled_at = wall.min(*sampled_at);
        let is_settled = self.has_passed(old.revoked_under);
        Unsettled {
            since: passed.map_or(old.since, |(_, at)| at).min(wall),
            revoked_under: if is_settled { Ballot::ZERO } else { old.revoked_under.min(ceiling) },
        }
    }
}
