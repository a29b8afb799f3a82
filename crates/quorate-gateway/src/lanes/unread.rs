//! Keeps a write from destroying what a failed read of its pipeline has not shown, as in `LRANGE` and then `LTRIM`.
//!
//! In Redis that read can't fail. So a failed command holds every key that it could have read, whatever else it does
//! and however far it came. Writes of other keys go on, so that one caller's failed read does not retire the connection
//! that it shares.

use super::Lanes;
use super::sequence::Sequence;
use crate::action::Reads;
use crate::limits::MAX_DEPTH;
use crate::lost_read::LostRead;
use crate::outcome::Outcome;
use crate::steps::StepId;
use crate::store::Store;
use crate::users::NOPERM;

pub(super) const UNREAD: &str = "an earlier read of this key in the pipeline has failed";

impl<S: Store> Lanes<S> {
    /// Holds the keys of a command that has failed where Redis's would not have.
    pub(super) fn note_read(&mut self, id: StepId, outcome: &Outcome) {
        let is_past_quota = match outcome {
            Ok(reply) if reply.is_past_limit() => false,
            Err(it) if it.halts() || !it.cause.starts_with(NOPERM) => it.lacks_room,
            _ => return,
        };
        // A quota refuses only a run that has ended, and that would have become a barrier for any other key.
        // Unordered pipelines keep no other script's order beyond its keys.
        let may_stray = self.barriers.contains(&id) || self.sequence.is_some() && !is_past_quota;
        match self.steps[id].reads() {
            Reads::Nothing => {}
            Reads::AnyKey if may_stray => self.unread.raise_all(id),
            _ => self.steps[id].keys().for_each(|(key, _)| self.unread.raise(key, id)),
        }
        self.unread.widen_past(MAX_DEPTH);
    }

    /// The same for the last request, which a limit has refused at once. The steps before it may have yet to run.
    pub(crate) fn note_lost_read(&mut self, LostRead { reads, keys }: &LostRead) {
        let id = self.steps.ids().end.saturating_sub(1);
        match reads {
            Reads::Nothing => {}
            Reads::NamedKeys if self.unread.len() + keys.len() <= MAX_DEPTH => {
                keys.iter().for_each(|key| self.unread.raise_behind(key, id));
            }
            _ => self.unread.raise_all(id),
        }
    }

    /// Whether some key can be written only on a new connection.
    pub(crate) fn has_unread_keys(&self) -> bool {
        !self.unread.is_empty() && self.sequence.as_ref().is_some_and(Sequence::pipelines)
    }

    pub(super) fn follows_failed_read(&self, id: StepId) -> bool {
        if self.unread.is_empty() || !self.steps[id].may_change() {
            return false;
        }
        self.barriers.contains(&id) && self.unread.hold_any(id)
            || self.steps[id].keys().any(|(key, _)| self.unread.hold(key, id))
    }

    /// Lets the reads just ahead of the next step wait out a stall, which that write could not do without them.
    pub(super) fn make_reads_patient(&mut self) {
        for id in self.steps.ids().rev() {
            let step = &mut self.steps[id];
            if step.terms.may_write || step.terms.is_patient || step.run.is_some() {
                return;
            }
            // No other call can run again.
            step.terms.is_patient = step.on_key().is_some() || step.transaction().is_some();
        }
    }
}
