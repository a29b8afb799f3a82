//! What an ordered connection's next command must wait for, and which of its writes must not run.
//!
//! | After | What happens |
//! |---|---|
//! | A write of unknown outcome | It is resolved or settled before the next command starts |
//! | A write that failed through no fault of its own | Later writes are refused. If the connection has ever pipelined, that lasts, and it is [retired](crate::retirement). Otherwise it ends once the peer has been told |
//! | A wave | The next waits a moment for the callers that it has answered |

use std::ops::Range;
use std::task::{Context, Waker};
use std::time::Duration;

use bytes::Bytes;
use quorate_client::TransactionId;
use tokio::time::Instant;

use crate::alarm::Alarm;
use crate::call::Call;
use crate::steps::StepId;

/// Without this wait, the callers of a shared connection would form two groups that wait for each other.
const LULL: Duration = Duration::from_millis(1);
/// Hundreds of callers need longer to come back. They get this much each, within an eighth of their last wave's time.
const LULL_A_CALLER: Duration = Duration::from_micros(16);

#[derive(Default)]
pub(super) struct Sequence {
    /// The writes among these steps are refused.
    halted: Range<StepId>,
    /// The peer knows why once the steps before this one have been answered.
    told: StepId,
    /// Whether the peer has ever sent anything while it was owed the outcome of a command.
    pipelines: bool,
    /// Whether it is retired, and has sent the peer why.
    is_told: bool,
    /// Whether a write has come since then.
    is_wanted: bool,
    doubt: Option<Box<Doubt>>,
    /// The size of the last wave if it left nothing waiting, and otherwise 0.
    callers: usize,
    /// The next wave waits for so many more commands, until this time.
    awaited: Option<(usize, Instant)>,
    alarm: Alarm,
}

/// An earlier write that may yet take effect.
enum Doubt {
    /// Until this transaction is resolved.
    Attempt(TransactionId),
    /// Until these keys are settled.
    Keys(Vec<Bytes>),
    /// Nothing can end it, so the connection must.
    Lasting,
}

impl Sequence {
    /// Refuses the writes `from` a step on, until the peer has been `told` of those before another. The steps before the
    /// `first` have been answered.
    pub(super) fn halt(&mut self, from: StepId, told: StepId, first: StepId) {
        let from = if self.halted.end <= first { from } else { from.min(self.halted.start) };
        (self.halted, self.told) = (from..StepId::MAX, self.told.max(told));
    }

    pub(super) fn refuses(&self, write: StepId) -> bool {
        self.halted.contains(&write)
    }

    /// Notes that the peer has been sent the replies to all but these steps, and that all of its input has been read.
    pub(super) fn caught_up(&mut self, unanswered: Range<StepId>) {
        if unanswered.start < self.told {
            return;
        }
        // The rest of a pipeline may be on its way for any length of time, and looks like what follows the error.
        match self.is_retired() {
            true => self.is_told = true,
            false => self.halted.end = self.halted.end.min(unanswered.end),
        }
    }

    /// Notes that input has come while the steps from the `first` on had no reply, of which some may be `running`.
    pub(super) fn note_input(&mut self, first: StepId, running: bool) {
        self.pipelines |= running || first < self.told;
    }

    pub(super) fn pipelines(&self) -> bool {
        self.pipelines
    }

    pub(super) fn note_write(&mut self) {
        self.is_wanted |= self.is_told;
    }

    /// Whether it will run no more writes.
    pub(super) fn is_retired(&self) -> bool {
        self.pipelines && self.halted.end == StepId::MAX
    }

    /// Whether the peer has tried to write since it was told why it can't.
    pub(super) fn is_wanted(&self) -> bool {
        self.is_wanted
    }

    /// Notes a write of unknown outcome.
    pub(super) fn doubt(&mut self, attempt: Option<TransactionId>, mut keys: Vec<Bytes>) {
        if let Some(Doubt::Keys(earlier)) = self.doubt.as_deref_mut().filter(|_| attempt.is_none())
        {
            return earlier.append(&mut keys);
        }
        self.doubt = Some(attempt.map_or(Doubt::Keys(keys), Doubt::Attempt).into());
    }

    /// The call that must succeed before any command starts.
    pub(super) fn remedy(&mut self) -> Option<Call> {
        match self.doubt.as_deref_mut()? {
            Doubt::Attempt(id) => Some(Call::Resolve(*id)),
            Doubt::Keys(keys) => {
                keys.sort_unstable();
                keys.dedup();
                Some(Call::Settle(keys.clone()))
            }
            Doubt::Lasting => None,
        }
    }

    pub(super) fn is_in_doubt(&self) -> bool {
        self.doubt.is_some()
    }

    pub(super) fn end_doubt(&mut self) {
        self.doubt = None;
    }

    pub(super) fn give_up(&mut self) {
        self.doubt = Some(Doubt::Lasting.into());
    }

    pub(super) fn is_stuck(&self) -> bool {
        matches!(self.doubt.as_deref(), Some(Doubt::Lasting))
    }

    pub(super) fn note_arrival(&mut self) {
        self.awaited = self.awaited.map(|(count, until)| (count - 1, until)).filter(|it| it.0 > 0);
    }

    /// Notes that an operation serves so many of the commands that are `waiting`.
    pub(super) fn note_start(&mut self, served: usize, waiting: usize) {
        (self.callers, self.alarm) = (if served == waiting { served } else { 0 }, Alarm::default());
    }

    pub(super) fn note_end(&mut self, now: Instant, took: Duration) {
        let callers = std::mem::take(&mut self.callers);
        let lull = || LULL.max((LULL_A_CALLER * callers as u32).min(took / 8));
        self.awaited = (callers > 0).then(|| (callers, now + lull()));
    }

    /// Whether the next wave should wait. If so, `waker` is woken when it should no longer.
    pub(super) fn is_in_lull(&mut self, waker: &Waker, now: Instant) -> bool {
        let Some((_, until)) = self.awaited.filter(|(_, until)| now < *until) else {
            return false;
        };
        self.alarm.ring_by(until);
        !self.alarm.has_rung(&mut Context::from_waker(waker), now)
    }
}
