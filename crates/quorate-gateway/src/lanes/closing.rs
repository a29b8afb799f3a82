//! Orders the writes of a connection that has ended before other connections' later commands.

use std::future::poll_fn;
use std::task::Poll;
use std::time::Duration;

use tokio::time::{Instant, timeout_at};

use super::Lanes;
use crate::action::Action;
use crate::steps::{State, StepId};
use crate::store::{Queue, Store};

/// How often a step that waits for an abandoned write looks again.
const LOOK_EVERY: Duration = Duration::from_millis(2);

impl<S: Store> Lanes<S> {
    /// Call it once the connection takes no more requests.
    pub(crate) fn abandon(&mut self) {
        let mut place = None;
        for id in self.steps.ids() {
            let step = &mut self.steps[id];
            if step.may_write && step.abandoned.is_none() && !matches!(step.state, State::Ended(_))
            {
                let place = *place.get_or_insert_with(|| self.abandoned.next_place());
                step.abandoned = Some(self.abandoned.add(&step.key, place, id));
            }
        }
    }

    /// Whether a lane's first step promises to end earlier writes of its key, and one of those is
    /// abandoned. If so, the alarm is set.
    pub(super) fn must_wait(&mut self, id: StepId, now: Instant, hurried: Instant) -> bool {
        let step = &self.steps[id];
        let must_wait = (step.action.is_blind() || step.action == Action::Settle)
            && self.abandoned.precede(&step.key, step.abandoned.as_ref())
            && self.obstacle(id, hurried).is_none();
        if must_wait {
            self.alarm.ring_by(now + LOOK_EVERY);
        }
        must_wait
    }
}

impl<S: Store> Drop for Lanes<S> {
    /// The operations of a connection that fails run on, and their writes count until they end.
    fn drop(&mut self) {
        self.abandon();
        let (mut writes, mut ended, mut latest) = (Vec::new(), Vec::new(), None);
        for id in self.steps.ids() {
            if let State::Running(run) = &self.steps[id].state {
                latest = latest.max(Some(run.deadline + self.deadlines.margin()));
            }
            writes.extend(self.steps[id].abandoned.take());
        }
        let queue = self.queue.take().filter(|_| !writes.is_empty());
        let (Some(mut queue), Some(latest), running) = (queue, latest, self.window.running())
        else {
            return;
        };
        tokio::spawn(async move {
            let all_end = poll_fn(|cx| {
                queue.poll(cx.waker(), &mut ended);
                if ended.len() < running { Poll::Pending } else { Poll::Ready(()) }
            });
            _ = timeout_at(latest, all_end).await;
            drop(writes);
        });
    }
}
