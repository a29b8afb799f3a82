//! Has the connections of a thread take turns at reads that go through many bytes.
//!
//! Nothing can interrupt such a read, and hundreds of connections may each have one ready. The thread serves all
//! its other connections between two turns.

use std::sync::Arc;
use std::task::Context;

use futures_util::FutureExt;
use quorate_client::MAX_VALUE;
use tokio::sync::{Mutex, OwnedMutexGuard};
use tokio::task::{JoinHandle, yield_now};

use super::Lanes;
use crate::action::{Action, Cell, KeyAction};
use crate::steps::{State, StepId};
use crate::store::{Done, Found, Store};

const WIDE: usize = 32 << 10;

thread_local! {
    static TURN: Arc<Mutex<()>> = Arc::default();
}

/// A connection's place in its thread's line.
#[derive(Default)]
pub(super) struct Turn(Option<JoinHandle<OwnedMutexGuard<()>>>);

impl Turn {
    /// Joins the line, unless it is there.
    pub(super) fn ask(&mut self, cx: &mut Context) {
        if self.0.is_none() {
            let turn = TURN.with(Arc::clone).lock_owned();
            self.0 = Some(tokio::spawn(turn.then(|turn| yield_now().map(|()| turn))));
            cx.waker().wake_by_ref();
        }
    }

    /// Whether its turn has come. That lasts until its task yields.
    pub(super) fn has_come(&mut self, cx: &mut Context) -> bool {
        self.0.take_if(|turn| turn.poll_unpin(cx).is_ready()).is_some()
    }
}

impl<S: Store> Lanes<S> {
    /// Whether the connection needs a turn to make or to encode the replies for what an operation has `found`.
    pub(super) fn is_wide(&self, first: StepId, found: &Found) -> bool {
        if let Ok(Done::Reply(reply)) = found {
            return reply.size() > MAX_VALUE;
        }
        let (true, Ok(Done::Value(value, _))) = (self.steps.ids().contains(&first), found) else {
            return false;
        };
        let State::Running(run) = &self.steps[first].state else { return false };
        let reads = self.steps.lane(first).take_while(|it| it.0 <= run.last && run.batch.is_none());
        let reads = reads.filter(|it| matches!(it.1.action, Action::Apply(KeyAction::Invoke(_))));
        let costs = reads.map(|(_, step)| step.action.cost(&Cell::new(value.clone(), None)));
        costs.sum::<usize>() > WIDE
    }
}
