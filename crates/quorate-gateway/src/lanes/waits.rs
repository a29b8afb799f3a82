//! Has a command wait for the earlier writes that its cutoff would refuse.

use std::time::Duration;

use super::{Lanes, Start};
use crate::order::{Blocker, Reach};
use crate::steps::StepId;
use crate::store::Store;

/// How often a command that waits for a closed connection's input looks again.
const LOOK_EVERY: Duration = Duration::from_millis(1);

impl<S: Store> Lanes<S> {
    pub(super) fn reach(&self, reach: Option<Reach>) -> Option<Reach> {
        reach.map(|reach| reach.in_pipeline(self.deadlines.is_long()))
    }

    /// What a step should wait for, if it is to run as an update or in a transaction.
    pub(super) fn blocker(
        &self,
        id: StepId,
        is_transaction: bool,
        start: Start,
    ) -> Option<Blocker> {
        let step = Some(&self.steps[id]).filter(|it| it.terms.may_write)?;
        step.keys().find_map(|(key, reach)| {
            let write = (&key[..], step.received, self.reach(reach)?);
            self.sender.blocker(write, is_transaction, start.waker)
        })
    }

    /// Whether an action should stay off the operation of the one `ahead` of it.
    pub(super) fn must_stay_behind(&self, ahead: StepId, id: StepId, start: Start) -> bool {
        let reach = |id| self.steps.on_key(id).action.reach();
        let is_covered =
            self.steps[id].received == self.steps[ahead].received && reach(id) <= reach(ahead);
        !is_covered && self.blocker(id, false, start).is_some()
    }

    /// Whether a ready step waits. It does so for half of its timeout, or for as long as a transaction is running. A peer
    /// that has closed can't send again, so its timeout begins anew whenever the line moves.
    pub(super) fn waits(&mut self, id: StepId, is_transaction: bool, start: Start) -> bool {
        let Some(blocker) = self.blocker(id, is_transaction, start) else { return false };
        if !is_transaction && self.hand_to_call(id, start) {
            return true;
        }
        if self.sender.has_ended() && self.blockers.insert(id, blocker) != Some(blocker) {
            self.deadlines.hold_back(self.steps.ids().end);
            self.deadlines.replied(start.now);
        }
        let latest = self.due(id) - self.deadlines.timeout() / 2;
        self.alarm.ring_by(match blocker {
            Blocker::Writes { is_running: true, .. } => start.hurried,
            _ if latest <= start.now => return false,
            Blocker::Writes { .. } => start.hurried.min(latest),
            Blocker::Unread => start.now + LOOK_EVERY,
        });
        self.steps[id].tickets().for_each(|ticket| ticket.hold());
        self.waiting.push(id);
        true
    }
}
