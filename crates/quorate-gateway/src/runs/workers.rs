//! Runs what is too slow for the client's thread.
//!
//! Each run gets a thread, so that a short one waits for no long one. What limits them is the memory that is set
//! aside first, for their scripts and for each wide command. Runs start in order, a few at a time, since a crowd
//! that shared the cores would all end late, and would leave little for the other threads.
//!
//! A script that has waited for a while gets a short *trial* on one more thread, so that endless scripts, which may
//! hold all the memory, delay only those that need more than that.

use std::cell::Cell;
use std::pin::pin;
use std::sync::{Arc, LazyLock};
use std::thread::available_parallelism;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use quorate_engine::client::Times;
use quorate_scripts::{Limits, Stop};
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout_at};

use super::run::{Ran, Scope, Shown};
use crate::budget::{Budget, NO_MEMORY, Purpose};
use crate::effort::thread_cpu;
use crate::limits::{LARGE_HEAP, SMALL_HEAP, WORKERS};

const MAX_CPU: Duration = Duration::from_secs(5);
/// A run's own charge covers a command that goes through so many bytes.
const NARROW: usize = 256 << 10;

/// A run that has started keeps the next one waiting until the gateway has had each core for so long.
const HEAD_START: Duration = Duration::from_millis(250);
/// How long a script waits before its trial, and the CPU time that it then gets.
const TRIAL_AFTER: Duration = Duration::from_millis(100);
const TRIAL_CPU: Duration = Duration::from_millis(10);

static CORES: LazyLock<usize> = LazyLock::new(|| available_parallelism().map_or(1, usize::from));
static TRIALS: Semaphore = Semaphore::const_new(1);

/// The permits for head starts, of runs without scripts and with them.
static STARTS: LazyLock<[Semaphore; 2]> = LazyLock::new(|| [CORES.max(2); 2].map(Semaphore::new));

/// The most memory of a command that goes through so many `bytes`. The reply for a collection of tiny members is
/// 16 times its size, and the union of the most members that may be combined takes about 640 MiB.
fn memory_for(bytes: usize) -> usize {
    (16 * bytes).min(16 << 20) + (3 * bytes).min(640 << 20)
}

pub(super) fn failed() -> Ran {
    Ran::refused("the script's interpreter failed")
}

/// Gives the result of a run, and its CPU time if it began.
pub(super) async fn run(
    (scope, shown): (Arc<Scope>, Arc<Shown>),
    (times, deadline): (impl Fn() -> Option<Times>, Instant),
) -> (Ran, Option<Duration>) {
    let resources = &scope.resources;
    let habits = || scope.transaction.scripts().map(|eval| &eval.habits);
    let has_script = habits().next().is_some();
    let mut is_large = habits().any(|it| it.is_large.get());
    // In a standing queue every run would otherwise start too late to end, and keep the queue standing.
    let needed = habits().map(|it| 2 * *it.last_duration()).max().unwrap_or_default();
    let last_start = (deadline - needed.min((deadline - Instant::now()) / 2)).into();
    let spawn = |limits, budget: Option<Arc<Budget>>, held: Box<dyn Send>| {
        let (scope, shown, times) = (scope.clone(), shown.clone(), times());
        spawn_blocking(move || {
            // It runs on if its result is no longer wanted.
            let _held = held;
            run_here(&scope, (&shown, times), limits, budget.as_ref())
        })
    };
    loop {
        // A script may encode as much as its heap holds.
        let (memory, workers, purpose, bytes) = match (has_script, is_large) {
            (false, _) => (LARGE_HEAP, 1, Purpose::Transaction, 2 * SMALL_HEAP),
            (true, false) => (SMALL_HEAP, 1, Purpose::Script, 2 * SMALL_HEAP),
            (true, true) => (LARGE_HEAP, WORKERS / 2, Purpose::Script, 2 * LARGE_HEAP),
        };
        let limits = Limits { deadline, cpu: MAX_CPU, memory };
        let workers = resources.workers.clone().acquire_many_owned(workers as u32);
        let Ok(workers) = timeout_at(last_start, workers).await else { return too_late() };
        let mut admission = pin!(timeout_at(last_start, async {
            let charge = resources.budget.charge(purpose, bytes).await?;
            Some((charge, STARTS[usize::from(has_script)].acquire().await))
        }));
        let admitted = tokio::select! {
            biased;
            admitted = &mut admission => admitted,
            permit = sleep(TRIAL_AFTER).then(|()| TRIALS.acquire()), if has_script => {
                let trial = Limits { deadline, cpu: TRIAL_CPU, memory: SMALL_HEAP };
                match spawn(trial, None, Box::new(permit)).await {
                    Ok((Ran::Stopped(Stop::Time | Stop::Memory), _)) => admission.await,
                    ended => return ended.unwrap_or_else(|_| (failed(), None)),
                }
            }
        };
        let (charge, start) = match admitted {
            Ok(Some(admitted)) => admitted,
            Ok(None) => return (Ran::overloaded(NO_MEMORY), None),
            Err(_) => return too_late(),
        };
        let began = Instant::now();
        let mut run = spawn(limits, Some(resources.budget.clone()), Box::new((workers, charge)));
        let ended = tokio::select! {
            ended = &mut run => ended,
            () = head_start().map(move |()| drop(start)) => run.await,
        };
        habits().for_each(|it| *it.last_duration() = began.elapsed());
        match ended {
            Ok((Ran::Stopped(Stop::Memory), _)) if memory < LARGE_HEAP => is_large = true,
            ended => return ended.unwrap_or_else(|_| (failed(), None)),
        }
        habits().for_each(|it| it.is_large.set(true));
    }
}

fn too_late() -> (Ran, Option<Duration>) {
    (Ran::overloaded("the gateway has too many slow commands to start this one in time"), None)
}

/// The time that other programs have the cores does not count, or the runs would overlap there.
async fn head_start() {
    let cpu = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
    let (began, mut had) = (cpu(), Duration::ZERO);
    while had < HEAD_START {
        sleep((HEAD_START - had).max(HEAD_START / 16)).await;
        had = (cpu() - began) / *CORES as u32;
    }
}

/// Without a `budget`, it stops at a wide command.
fn run_here(
    scope: &Scope,
    (shown, times): (&Shown, Option<Times>),
    limits: Limits,
    budget: Option<&Arc<Budget>>,
) -> (Ran, Option<Duration>) {
    let (began, charge, lacks_memory) = (thread_cpu(), Cell::new(None), Cell::new(false));
    let allows = |bytes| {
        charge.set(None);
        if bytes > NARROW {
            let Some(budget) = budget else { return false };
            let room = budget.charge(Purpose::Command, memory_for(bytes));
            let room = Handle::current().block_on(timeout_at(limits.deadline.into(), room));
            let Ok(room) = room else { return false };
            lacks_memory.set(room.is_none());
            charge.set(room);
        }
        !lacks_memory.get() && Instant::now() < limits.deadline && thread_cpu() < began + MAX_CPU
    };
    let ran = scope.run(shown, times, (limits, &allows));
    (if lacks_memory.get() { Ran::overloaded(NO_MEMORY) } else { ran }, Some(thread_cpu() - began))
}
