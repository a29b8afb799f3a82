//! Has the connections of a thread take turns at reads that go through many bytes.
//!
//! Nothing can interrupt such a read, and hundreds of connections may each have one ready. Once they have used up
//! the thread's spare time, it serves all its other connections between two of them.

use std::sync::Arc;
use std::task::Context;

use futures_util::FutureExt;
use quorate_client::MAX_VALUE;
use tokio::sync::{Mutex, OwnedMutexGuard};
use tokio::task::{JoinHandle, yield_now};
use tokio::time::{Interval, interval};

use super::Lanes;
use crate::action::{Action, Cell, KeyAction};
use crate::effort::{BUCKET, Effort, has_spare_time};
use crate::found::{Done, Found};
use crate::steps::{Serves, StepId};
use crate::store::Store;

const WIDE: usize = 32 << 10;

thread_local! {
    static TURN: Arc<Mutex<()>> = Arc::default();
}

/// A connection's place in its thread's line, and the timer that has it look for spare time meanwhile.
#[derive(Default)]
pub(super) struct Turn(Option<(JoinHandle<OwnedMutexGuard<()>>, Interval)>);

impl Turn {
    /// Joins the line, unless it is there.
    pub(super) fn ask(&mut self, cx: &mut Context) {
        let (_, timer) = self.0.get_or_insert_with(|| {
            let turn = TURN.with(Arc::clone).lock_owned();
            cx.waker().wake_by_ref();
            (tokio::spawn(turn.then(|turn| yield_now().map(|()| turn))), interval(BUCKET))
        });
        while timer.poll_tick(cx).is_ready() {}
    }

    /// Whether its turn has come. That lasts until its task yields.
    pub(super) fn has_come(&mut self, cx: &mut Context) -> bool {
        self.0.take_if(|(turn, _)| turn.poll_unpin(cx).is_ready()).is_some()
    }
}

/// Whether a wide result may be handled now. A finished reply always needs a turn, since nothing times its encoding.
pub(super) fn may_go(found: &Found, has_turn: bool, effort: &Effort) -> bool {
    (has_turn || matches!(found, Ok(Done::Value(..))) && has_spare_time()) && effort.allows(0)
}

impl<S: Store> Lanes<S> {
    /// Whether it may take long to make or to encode the replies for what an operation has `found`.
    pub(super) fn is_wide(&self, first: StepId, found: &Found) -> bool {
        if let Ok(Done::Reply(reply)) = found {
            return reply.size() > MAX_VALUE;
        }
        let (Some(Serves::Key(last, None)), Ok(Done::Value(value, _))) =
            (self.steps[first].run.as_ref().map(|run| &run.serves), found)
        else {
            return false;
        };
        let reads = self.steps.lane(first).take_while(|it| it.0 <= *last);
        let reads = reads.filter(|it| matches!(it.1.action, Action::Apply(KeyAction::Invoke(_))));
        let costs = reads.map(|(_, step)| step.action.cost(&Cell::new(value.clone(), None)));
        costs.sum::<usize>() > WIDE
    }
}
