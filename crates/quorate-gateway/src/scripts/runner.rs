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
    /// For the values that a kept run was shown, and the client's copy of them.
    room: Reservation,
    kept: Option<Kept>,
}

/// The last run that did not end at once.
struct Kept {
    shown: Arc<Shown>,
    /// The version of the pages.
    pages: usize,
    run: MaybeDone<BoxFuture<'static, Ran>>,
}

impl Runner {
    pub(super) fn new(job: Job, clock: Option<Reading>, aim: Option<Aim>) -> Self {
        let room = Account::new(job.scope.resources.budget.clone()).reservation();
        Self { job: job.into(), clock, aim, room, kept: None }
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
        self.room.clear();
        if !self.room.grow(bytes.min(CONNECTION_BYTES), true) {
            return Some(Ran::overloaded(NO_MEMORY));
        }
        self.kept = Some(Kept { shown, pages, run: maybe_done(run) });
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

#[tokio::test]
async fn a_slow_script_does_not_run_on_its_callers_thread() {
    use std::time::Duration;

    use quorate_client::keys::Role;

    use super::run::Scope;
    use crate::budget::Budget;
    use crate::limits::SHARED_BYTES;
    use crate::resources::Resources;
    use crate::resp::Reply;
    use crate::transaction::Transaction;

    let (scripts, hour) = (super::Scripts::default(), Duration::from_secs(3600));
    let (clients, _servers) = crate::clients::tests::of_silent_servers(Role::Writer, 1);
    let room = Account::new(Budget::new(SHARED_BYTES)).reservation();
    let resources = Resources::new(tokio::sync::watch::channel(clients.into()).1, &room);
    for (source, is_quick) in [
        ("return 1", true),
        ("for i = 1, 1e6 do end return 1", false),
        ("return #string.rep('x', 2e6) / 2e6", false),
        ("return #string.rep('x', 2e7) / 2e7", false),
        ("return string.find(string.rep('x', 2e3), 'x*y') or 1", false),
    ] {
        let form = super::Form { by_digest: false, is_read_only: false };
        let eval = scripts.parse(form, &[source.into(), "0".into()], Default::default()).unwrap();
        let transaction = Transaction::of_script(eval).unwrap().into();
        let scope = Scope {
            transaction,
            keys: Vec::new(),
            declared: 0,
            pages: Default::default(),
            resources: resources.clone(),
        };
        let job = Job::new(scope, Instant::now() + hour);
        let mut runner = Runner::new(job, None, None);
        let shown = || Shown { values: Vec::new(), histories: Vec::new() };
        assert_eq!(runner.try_now(shown()).is_some(), is_quick, "{source}");
        let ran = std::future::poll_fn(|context| runner.poll(context, shown())).await;
        assert!(matches!(ran, Ran::Done(it, _) if *it == Reply::Integer(1)), "{source}");
    }
}
