//! Keeps a run that is slow, or that waits, for as long as its keys are unchanged.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, MaybeDone, maybe_done};
use quorate_scripts::Stop;
use tokio::time::Instant;

use super::run::{Ran, Shown};
use super::threads::Job;
use super::time::{self, Aim};
use crate::budget::{Account, NO_MEMORY, Reservation};
use crate::limits::CONNECTION_BYTES;
use crate::reading::Reading;

/// Runs one job, as often as the client asks.
pub(super) struct Runner {
    job: Arc<Job>,
    /// Where each run gets its time.
    pub(super) clock: Option<Reading>,
    aim: Option<Aim>,
    kept: Option<Kept>,
}

/// The last run that did not end at once.
struct Kept {
    shown: Arc<Shown>,
    /// The version of the pages.
    pages: usize,
    run: MaybeDone<BoxFuture<'static, Ran>>,
    /// For the values that it was shown, and the client's copy of them.
    _room: Reservation,
}

impl Runner {
    pub(super) fn new(job: Job, clock: Option<Reading>, aim: Option<Aim>) -> Self {
        Self { job: job.into(), clock, aim, kept: None }
    }

    /// The result for keys that are as `shown`, if it is quick or known. Otherwise [`Self::poll_pending`] makes
    /// it known.
    pub(super) fn try_now(&mut self, shown: Shown) -> Option<Ran> {
        let pages = self.job.scope.pages.version();
        // A run with no time depends on the values alone. One with a time must not pass a write that left them equal.
        let is_unchanged = |kept: &&mut Kept| {
            (&kept.shown.values, kept.pages) == (&shown.values, pages)
                && (self.clock.is_none() || kept.shown.histories == shown.histories)
        };
        if let Some(kept) = self.kept.as_mut().filter(is_unchanged) {
            return Pin::new(&mut kept.run).output_mut().cloned();
        }
        let shown = Arc::new(shown);
        let mut run = time::run(self.job.clone(), shown.clone(), self.clock, self.aim).boxed();
        if let Poll::Ready(ran) = run.poll_unpin(&mut Context::from_waker(Waker::noop())) {
            return Some(ran);
        }
        let bytes: usize = shown.values.iter().flatten().map(|value| 2 * value.bytes.len()).sum();
        self.kept = None;
        let mut room = Account::new(self.job.scope.resources.budget.clone()).reservation();
        if !room.grow(bytes.min(CONNECTION_BYTES), true) {
            return Some(Ran::overloaded(NO_MEMORY));
        }
        self.kept = Some(Kept { shown, pages, run: maybe_done(run), _room: room });
        None
    }

    /// Drops its copy of the last result.
    pub(super) fn forget(&mut self) {
        self.kept = None;
    }

    pub(super) fn poll_pending(&mut self, context: &mut Context) -> Poll<()> {
        self.kept.as_mut().map_or(Poll::Ready(()), |kept| kept.run.poll_unpin(context))
    }

    /// Whether the deadline has passed while a run was on a worker, or waited.
    pub(super) fn is_too_slow(&self) -> bool {
        let is_late = |kept: &Kept| {
            matches!(kept.run, MaybeDone::Future(_) | MaybeDone::Done(Ran::Stopped(Stop::Time)))
        };
        self.job.deadline <= Instant::now() && self.kept.as_ref().is_some_and(is_late)
    }

    /// The result for keys that are as `shown`, however long that takes.
    pub(super) fn poll(&mut self, context: &mut Context, shown: Shown) -> Poll<Ran> {
        if let Some(ran) = self.try_now(shown) {
            return Poll::Ready(ran);
        }
        ready!(self.poll_pending(context));
        let ran = self.kept.as_mut().and_then(|kept| Pin::new(&mut kept.run).output_mut());
        Poll::Ready(ran.expect("it has ended").clone())
    }
}
