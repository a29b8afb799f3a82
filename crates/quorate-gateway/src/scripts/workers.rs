//! Runs what is too slow for the client's thread.
//!
//! Each run gets a thread, so that a short one waits for no long one. What limits them is the memory that is set
//! aside first, for their scripts and for each wide command. Runs start in order, a few at a time, since a crowd
//! that shared the cores would all end late, and would leave little for the other threads.

use std::cell::Cell;
use std::sync::{Arc, LazyLock};
use std::thread::available_parallelism;
use std::time::{Duration, Instant};

use quorate_commands::Value;
use quorate_protocol::client::Times;
use quorate_scripts::{Limits, Stop};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::{timeout, timeout_at};

use super::run::{Ran, Scope};
use crate::budget::{Budget, NO_MEMORY, Purpose};
use crate::effort::thread_cpu;
use crate::limits::{LARGE_HEAP, SMALL_HEAP, WORKERS};
use crate::resources::Resources;

const MAX_CPU: Duration = Duration::from_secs(5);
pub(super) const MAX_SEARCH: u64 = 1 << 32;
/// A run's own charge covers a command that goes through so many bytes.
const NARROW: usize = 256 << 10;

/// For so long, a run that has started keeps the next one waiting.
const HEAD_START: Duration = Duration::from_millis(250);

/// The permits for head starts, of runs without scripts and with them.
static STARTS: LazyLock<[Semaphore; 2]> = LazyLock::new(|| {
    [available_parallelism().map_or(1, usize::from).max(2); 2].map(Semaphore::new)
});

/// The most memory of a command that goes through so many `bytes`. The reply for a collection of tiny members is
/// 16 times its size, and the union of the most members that may be combined takes about 640 MiB.
fn memory_for(bytes: usize) -> usize {
    (16 * bytes).min(16 << 20) + (3 * bytes).min(640 << 20)
}

pub(super) fn failed() -> Ran {
    Ran::Refused("the script's interpreter failed".into())
}

/// Gives the result of a run, and its CPU time if it began.
pub(super) async fn run(
    (scope, values): (Arc<Scope>, Arc<[Option<Value>]>),
    (times, deadline): (impl Fn() -> Option<Times>, Instant),
    resources: Resources,
) -> (Ran, Option<Duration>) {
    let habits = || scope.transaction.scripts().map(|eval| &eval.habits);
    let has_script = habits().next().is_some();
    let mut is_large = habits().any(|it| it.is_large.get());
    loop {
        // A script may encode as much as its heap holds.
        let (memory, workers, purpose, bytes) = match (has_script, is_large) {
            (false, _) => (LARGE_HEAP, 1, Purpose::Transaction, 2 * SMALL_HEAP),
            (true, false) => (SMALL_HEAP, 1, Purpose::Script, 2 * SMALL_HEAP),
            (true, true) => (LARGE_HEAP, WORKERS / 2, Purpose::Script, 2 * LARGE_HEAP),
        };
        let admitted = timeout_at(deadline.into(), async {
            let workers = resources.workers.clone().acquire_many_owned(workers as u32).await;
            let admitted = (workers, resources.budget.charge(purpose, bytes).await?);
            Some((admitted, STARTS[usize::from(has_script)].acquire().await))
        });
        let (admitted, start) = match admitted.await {
            Ok(Some(admitted)) => admitted,
            Ok(None) => return (Ran::Refused(NO_MEMORY.into()), None),
            Err(_) => return (Ran::Stopped(Stop::Time), None),
        };
        let limits = Limits { deadline, cpu: MAX_CPU, memory, search: MAX_SEARCH };
        let (scope, values, times) = (scope.clone(), values.clone(), times());
        let budget = resources.budget.clone();
        let mut run = spawn_blocking(move || {
            // It runs on if its result is no longer wanted.
            let _admitted = admitted;
            run_here(&scope, (&values, times), limits, &budget)
        });
        let early = timeout(HEAD_START, &mut run).await;
        drop(start);
        let ended = if let Ok(ended) = early { ended } else { run.await };
        match ended {
            Ok((Ran::Stopped(Stop::Memory), _)) if memory < LARGE_HEAP => is_large = true,
            ended => return ended.unwrap_or_else(|_| (failed(), None)),
        }
        habits().for_each(|it| it.is_large.set(true));
    }
}

fn run_here(
    scope: &Scope,
    (values, times): (&[Option<Value>], Option<Times>),
    limits: Limits,
    budget: &Arc<Budget>,
) -> (Ran, Option<Duration>) {
    let (began, charge, lacks_memory) = (Instant::now(), Cell::new(None), Cell::new(false));
    let allows = |bytes| {
        charge.set(None);
        if bytes > NARROW {
            let room = budget.charge(Purpose::Command, memory_for(bytes));
            let room = Handle::current().block_on(timeout_at(limits.deadline.into(), room));
            let Ok(room) = room else { return false };
            lacks_memory.set(room.is_none());
            charge.set(room);
        }
        !lacks_memory.get() && Instant::now() < limits.deadline.min(began + MAX_CPU)
    };
    let cpu = thread_cpu();
    let ran = scope.run(values, times, (limits, &allows));
    (
        if lacks_memory.get() { Ran::Refused(NO_MEMORY.into()) } else { ran },
        Some(thread_cpu() - cpu),
    )
}
