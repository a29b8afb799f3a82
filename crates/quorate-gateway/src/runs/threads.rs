//! Chooses the thread for a run.
//!
//! The client calls an update's or a transaction's function on its own thread, which serves every
//! connection. Most scripts take microseconds, less than a handover would. So a run begins there, under
//! tight limits, and one that passes them begins again on a worker.

use std::sync::Arc;
use std::time::Duration;

use quorate_engine::client::Times;
use quorate_scripts::{Limits, Stop};
use tokio::runtime::Handle;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use super::run::{Ran, Scope, Shown};
use super::workers;
use crate::effort::Effort;

/// For each script of a run, up to so many.
const QUICK_CPU: Duration = Duration::from_micros(500);
const QUICK_SCRIPTS: usize = 8;
const QUICK_MEMORY: usize = 1 << 20;

/// A scope, and what its runs need on any thread.
pub(super) struct Job {
    pub(super) scope: Arc<Scope>,
    pub(super) deadline: Instant,
    runtime: Handle,
}

impl Job {
    pub(super) fn new(scope: Scope, deadline: Instant) -> Self {
        Self { scope: scope.into(), deadline, runtime: Handle::current() }
    }

    /// Runs once, at the `times` of the moment when it begins.
    pub(super) async fn run(
        &self,
        shown: &Arc<Shown>,
        times: impl Fn() -> Option<Times> + Send + Sync + 'static,
    ) -> Ran {
        if let Some(ran) = self.run_quickly(shown, &times) {
            return ran;
        }
        // An update polls only once, and may then find other contents. That must start no thread.
        tokio::task::yield_now().await;
        let run = workers::run((self.scope.clone(), shown.clone()), (times, self.deadline.into()));
        let Ok((ran, took)) = self.spawn(run).await else { return workers::failed() };
        if let Some(is_slow) = took.map(|cpu| cpu > self.quick_cpu()) {
            self.scope.transaction.scripts().for_each(|eval| eval.habits.is_slow.set(is_slow));
        }
        ran
    }

    /// Hands a task to the gateway's runtime, since the client's thread has no timers.
    pub(super) fn spawn<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> AbortOnDropHandle<T> {
        AbortOnDropHandle::new(self.runtime.spawn(task))
    }

    /// `None` if it is too slow for this thread.
    pub(super) fn run_quickly(
        &self,
        shown: &Shown,
        times: impl Fn() -> Option<Times>,
    ) -> Option<Ran> {
        let transaction = &self.scope.transaction;
        // A transaction with no script has had its quick run.
        if transaction.scripts().next().is_none()
            || transaction.scripts().any(|eval| eval.habits.is_slow.get())
        {
            return None;
        }
        let limits =
            Limits { deadline: self.deadline.into(), cpu: self.quick_cpu(), memory: QUICK_MEMORY };
        let effort = Effort::at_least(limits.cpu);
        // An update goes through its one value on this thread anyway, so that size makes no script slow.
        let own = match &shown.values[..] {
            [Some(value)] if transaction.may_update() => value.bytes.len(),
            _ => 0,
        };
        let allows = |bytes: usize| effort.allows(bytes.saturating_sub(own));
        Some(self.scope.run(shown, times(), (limits, &allows)))
            .filter(|ran| !matches!(ran, Ran::Stopped(Stop::Time | Stop::Memory)))
    }

    fn quick_cpu(&self) -> Duration {
        QUICK_CPU * self.scope.transaction.scripts().take(QUICK_SCRIPTS).count() as u32
    }
}
