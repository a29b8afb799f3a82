//! Lets a caller on any thread stop waiting for a transaction, and know whether that may have committed.

use std::sync::{Arc, Mutex, MutexGuard};
use std::task::Context;

use futures_util::task::AtomicWaker;

use crate::client::Cause;
use crate::composite::{Consent, Effect};
use crate::error::Error;
use crate::transactions::id::TransactionId;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Stage {
    #[default]
    Open,
    /// It waits to be admitted.
    Queued,
    /// This attempt may commit its writes.
    Committing(TransactionId),
    /// It has committed, and its result is on the way.
    Answered,
    GivenUp,
}

/// How far a transaction has come, as its caller and its attempts agree.
#[derive(Clone, Default)]
pub struct Commitment {
    /// With the attempt that is told if it is given up.
    stage: Arc<(Mutex<Stage>, AtomicWaker)>,
    consent: Option<Consent>,
}

impl Commitment {
    pub(super) fn new(consent: Option<Consent>) -> Self {
        Self { stage: Arc::default(), consent }
    }

    /// Asks at once for any consent that the attempt `id` needs. A refusal gives the transaction up.
    pub(super) fn ask(&self, id: TransactionId) -> Option<impl Future<Output = ()> + use<>> {
        let (answer, own) = (self.consent.as_ref()?(Effect::Attempt(id)), self.clone());
        Some(async move {
            if !answer.await {
                own.give_up();
            }
        })
    }

    /// Gives the error with which the transaction ends now, and keeps any later attempt from
    /// committing it. It gives `None` if the result is on the way, or it was given up before.
    pub fn give_up(&self) -> Option<Error> {
        let mut stage = self.stage();
        let error = match *stage {
            Stage::Open => Cause::Locked.into(),
            Stage::Queued => Cause::Overloaded.into(),
            Stage::Committing(id) => Error::undecided(id, Cause::Locked.into()),
            Stage::Answered | Stage::GivenUp => return None,
        };
        *stage = Stage::GivenUp;
        drop(stage);
        self.stage.1.wake();
        Some(error)
    }

    pub(super) fn is_given_up(&self) -> bool {
        *self.stage() == Stage::GivenUp
    }

    /// Whether it is not given up. The task is woken once it is.
    pub(super) fn is_awaited(&self, context: &Context) -> bool {
        self.stage.1.register(context.waker());
        !self.is_given_up()
    }

    pub(super) fn queue(&self) {
        self.advance(Stage::Queued);
    }

    /// Returns whether the attempt `id` may commit it.
    pub(super) fn begin(&self, id: TransactionId) -> bool {
        self.advance(Stage::Committing(id))
    }

    /// Notes that no attempt so far can commit it.
    pub(super) fn reopen(&self) {
        self.advance(Stage::Open);
    }

    /// Notes that its result is on the way.
    pub(super) fn answer(&self) {
        self.advance(Stage::Answered);
    }

    fn advance(&self, next: Stage) -> bool {
        let mut stage = self.stage();
        let is_awaited = *stage != Stage::GivenUp;
        if is_awaited {
            *stage = next;
        }
        is_awaited
    }

    fn stage(&self) -> MutexGuard<'_, Stage> {
        self.stage.0.lock().expect("nothing panics while it is held")
    }
}
