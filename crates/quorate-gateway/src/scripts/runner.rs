//! Chooses the thread for a run.
//!
//! The client calls an update's or a transaction's function on its own thread, which serves every
//! connection. Most scripts take microseconds, less than a handover would. So a run begins there, under
//! tight limits, and one that passes them begins again on a worker.

use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, MaybeDone, maybe_done};
use quorate_commands::Value;
use quorate_scripts::{Limits, Stop};
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;

use super::run::{Ran, Scope};
use super::workers;
use crate::budget::{Account, NO_MEMORY, Reservation};
use crate::effort::Effort;
use crate::limits::CONNECTION_BYTES;
use crate::reading::Reading;
use crate::resources::Resources;

/// For each script of a run, up to so many.
const QUICK_CPU: Duration = Duration::from_micros(500);
const QUICK_SCRIPTS: usize = 8;
const QUICK_MEMORY: usize = 1 << 20;
const QUICK_SEARCH: u64 = 1 << 20;

/// Runs one scope, as often as the client asks.
pub(super) struct Runner {
    scope: Arc<Scope>,
    /// Where each run gets its one time.
    pub(super) clock: Option<Reading>,
    deadline: Instant,
    runtime: Handle,
    resources: Resources,
    /// For the values that a slow run is given, and the client's copy of them.
    room: Reservation,
    /// The last run that was too slow, after what it was given.
    slow: Option<(Given, SlowRun)>,
}

/// What the keys held, and the version of the pages.
type Given = (Vec<Option<Value>>, usize);

/// It begins when it is first polled.
type SlowRun = MaybeDone<BoxFuture<'static, Ran>>;

impl Runner {
    pub(super) fn new(
        scope: Arc<Scope>,
        clock: Option<Reading>,
        deadline: Instant,
        resources: Resources,
    ) -> Self {
        Self {
            scope,
            clock,
            deadline,
            runtime: Handle::current(),
            room: Account::new(resources.budget.clone()).reservation(),
            resources,
            slow: None,
        }
    }

    /// The result for `values`, if it is quick or known. Otherwise [`Self::poll_slow`] makes it known.
    pub(super) fn try_now(&mut self, values: &[Option<Value>]) -> Option<Ran> {
        let version = self.scope.pages.version();
        if let Some((_, run)) =
            self.slow.as_mut().filter(|(it, _)| (&*it.0, it.1) == (values, version))
        {
            return std::pin::Pin::new(run).output_mut().cloned();
        }
        let (scope, deadline) = (self.scope.clone(), self.deadline);
        // A transaction with no script has had its quick run.
        if scope.transaction.scripts().next().is_some()
            && !scope.transaction.scripts().any(|eval| eval.habits.is_slow.get())
        {
            let limits = Limits {
                deadline,
                cpu: quick_cpu(&scope),
                memory: QUICK_MEMORY,
                search: QUICK_SEARCH,
            };
            let effort = Effort::at_least(limits.cpu);
            // An update goes through its one value on this thread anyway, so that size makes no script slow.
            let own = match values {
                [Some(value)] if scope.transaction.may_update() => value.bytes.len(),
                _ => 0,
            };
            let allows = |bytes: usize| effort.allows(bytes.saturating_sub(own));
            match scope.run(values, self.clock.as_ref().map(Reading::now), (limits, &allows)) {
                Ran::Stopped(Stop::Time | Stop::Memory | Stop::Search) => {}
                ran => return Some(ran),
            }
        }
        let bytes: usize = values.iter().flatten().map(|value| 2 * value.bytes.len()).sum();
        self.room.clear();
        if !self.room.grow(bytes.min(CONNECTION_BYTES), true) {
            return Some(Ran::Refused(NO_MEMORY.into()));
        }
        let (clock, runtime) = (self.clock, self.runtime.clone());
        let work = (scope.clone(), values.into());
        let run = workers::run(
            work,
            (move || clock.as_ref().map(Reading::now), deadline),
            self.resources.clone(),
        );
        let run = async move {
            let run = AbortOnDropHandle::new(runtime.spawn(run));
            let Ok((ran, took)) = run.await else { return workers::failed() };
            if let Some(is_slow) = took.map(|cpu| cpu > quick_cpu(&scope)) {
                scope.transaction.scripts().for_each(|eval| eval.habits.is_slow.set(is_slow));
            }
            ran
        };
        self.slow = Some(((values.into(), version), maybe_done(run.boxed())));
        None
    }

    /// Drops its copy of the last result.
    pub(super) fn forget(&mut self) {
        self.slow = None;
    }

    pub(super) fn poll_slow(&mut self, context: &mut Context) -> Poll<()> {
        self.slow.as_mut().map_or(Poll::Ready(()), |(_, run)| run.poll_unpin(context))
    }

    /// Whether the deadline has passed while a run was on a worker, or waited for one.
    pub(super) fn is_too_slow(&self) -> bool {
        let is_late = |run: &_| {
            matches!(run, MaybeDone::Future(_) | MaybeDone::Done(Ran::Stopped(Stop::Time)))
        };
        self.deadline <= Instant::now() && self.slow.as_ref().is_some_and(|(_, run)| is_late(run))
    }

    /// The result for `values`, from whichever thread it needs.
    pub(super) fn poll(&mut self, context: &mut Context, values: &[Option<Value>]) -> Poll<Ran> {
        loop {
            match self.try_now(values) {
                Some(ran) => return Poll::Ready(ran),
                None => ready!(self.poll_slow(context)),
            }
        }
    }
}

fn quick_cpu(scope: &Scope) -> Duration {
    QUICK_CPU * scope.transaction.scripts().take(QUICK_SCRIPTS).count() as u32
}

#[tokio::test]
async fn a_slow_script_does_not_run_on_its_callers_thread() {
    use quorate_client::keys::Role;

    use crate::budget::Budget;
    use crate::limits::SHARED_BYTES;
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
        ("return string.find(string.rep('x', 2e3), string.rep('x', 1e3), 1, true)", false),
    ] {
        let form = super::Form { by_digest: false, is_read_only: false };
        let eval = scripts.parse(form, &[source.into(), "0".into()], Default::default()).unwrap();
        let transaction = Transaction::of_script(eval).unwrap().into();
        let scope = Scope {
            transaction,
            keys: Vec::new(),
            declared: 0,
            pages: Default::default(),
            earlier: None,
        };
        let mut runner = Runner::new(scope.into(), None, Instant::now() + hour, resources.clone());
        assert_eq!(runner.try_now(&[]).is_some(), is_quick, "{source}");
        let ran = std::future::poll_fn(|context| runner.poll(context, &[])).await;
        assert!(matches!(ran, Ran::Done(it, _) if *it == Reply::Integer(1)), "{source}");
    }
}
