//! Chooses the time of a run. See journal/script-time.md.
//!
//! There is one rule. A run counts only if each key's version was read before the run's time, and is still
//! there at the write. So a run never goes back to an earlier time. If the present does not serve, it waits
//! for a later time, and a transaction keeps its keys' turns meanwhile so that no rival spoils that. That is the
//! last resort, so a run that names keys by the time takes those of the times just ahead too.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use quorate_client::{Declared, Error};
use quorate_engine::client::{CLOCK_TOLERANCE, Times};
use quorate_engine::composite::PATIENCE;
use quorate_protocol::time::Micros;
use tokio::time::{Instant, sleep};

use super::call::first_name;
use super::run::{Ran, Shown};
use super::threads::Job;
use crate::reading::{Reading, last_expiry, no_earlier};
use crate::resources::Resources;

/// The longest that a run waits for the time of its [`Aim`]. After that its attempt would go on without it.
const LONGEST_WAIT: Micros = PATIENCE / 2;
/// For how many times before its [`Aim`] a run also finds the keys, and the most keys that this may add.
const SAMPLES: Micros = 12;
const MOST_ADDED: usize = 64;

/// The time for which a transaction's undeclared keys were found. A script may name keys by the time.
#[derive(Clone, Copy)]
pub(super) struct Aim {
    time: Micros,
    /// When the run began that found them.
    chosen_at: Micros,
}

impl Aim {
    /// That of a run at the present time.
    pub(super) fn at(time: Micros) -> Self {
        Self { time, chosen_at: time }
    }

    /// What to try `now`, if a run at this `present` time has lacked a key. That is this aim if it is near, and
    /// otherwise one by which the next attempt should have its keys.
    fn after_miss(self, present: Micros, now: Micros) -> Self {
        let attempt = present.saturating_sub(self.chosen_at);
        let time = match self.time.checked_sub(present) {
            Some(..=LONGEST_WAIT) => self.time,
            _ => now + attempt + attempt.min(LONGEST_WAIT / 2),
        };
        Self { time, chosen_at: now }
    }
}

/// Sets so many microseconds aside, from the present on. Two readings differ a little, so this follows the last
/// that were set aside, unless the clocks have been set back.
fn reserve(clock: Reading, micros: Micros) -> Times {
    static NEXT: AtomicU64 = AtomicU64::new(0);
    let now = clock.now();
    let first = |next: Micros| match next.saturating_sub(now.later) {
        lead @ ..CLOCK_TOLERANCE => now.later + lead,
        _ => now.later,
    };
    let next = NEXT.update(Ordering::Relaxed, Ordering::Relaxed, |next| first(next) + micros);
    Times { later: first(next), ..now }
}

/// Runs until the result is for a time that has come, or says what else the run needs.
pub(super) async fn run(
    job: Arc<Job>,
    shown: Arc<Shown>,
    clock: Option<Reading>,
    aim: Option<Aim>,
) -> Ran {
    let Some(clock) = clock else { return job.run(&shown, || None).await };
    let scripts = job.scope.transaction.scripts().count() as Micros;
    let expiry = last_expiry(&shown.histories);
    let pass = async |time: Micros| {
        if let Some(left) = time.checked_sub(clock.now().later) {
            _ = job.spawn(async move { sleep(Duration::from_micros(left + 1)).await }).await;
        }
    };
    // The times that the next run must have, if not the present.
    let (mut chosen, mut aimed) = (None::<Times>, None);
    loop {
        let times = move || chosen.or_else(|| Some(no_earlier(reserve(clock, scripts), expiry)));
        chosen = match job.run(&shown, times).await {
            Ran::TooEarly(stored) => {
                pass(stored).await;
                None
            }
            Ran::InDoubt(doubted, Some(told)) => {
                let (call, key) =
                    ((job.scope.resources.clone(), job.deadline), first_name(&job.scope.keys));
                match job.spawn(await_deadline(call, key, doubted)).await {
                    Ok(Ok(now)) => Some(Times {
                        earlier: now.times.earlier.min(told.later).max(doubted),
                        ..told
                    }),
                    Ok(Err(error)) => return Ran::Refused(error.into()),
                    Err(_) => return super::workers::failed(),
                }
            }
            Ran::NeedsKeys(_, Some(present)) if let (Some(aim), None) = (aim, aimed) => {
                let now = reserve(clock, 0);
                Some(Times {
                    later: aimed.insert(aim.after_miss(present.time, now.later)).time,
                    ..now
                })
            }
            Ran::NeedsKeys(mut keys, present) => {
                if let Some(aim) = aimed {
                    cover(&mut keys, (&job, &shown), reserve(clock, 0), aim);
                }
                return Ran::NeedsKeys(keys, aimed.or(present));
            }
            ran => {
                if let Some(times) = chosen.filter(|_| aimed.is_some()) {
                    pass(times.later + scripts).await;
                    reserve(clock, 0);
                }
                return ran;
            }
        };
    }
}

/// Adds the keys that a run would use between `now` and its aim, if they change seldom enough for a few runs to
/// find them all. The next attempt can then run at once. One that waits holds up its rivals, whose aims then miss.
fn cover(keys: &mut Vec<Declared>, (job, shown): (&Job, &Shown), now: Times, aim: Aim) {
    let (own, mut changes) = (keys.len(), 0);
    for sample in 0..SAMPLES {
        let later = now.later + aim.time.saturating_sub(now.later) * sample / SAMPLES;
        let used = match job.run_quickly(shown, || Some(Times { later, ..now })) {
            Some(Ran::NeedsKeys(used, _)) => used,
            Some(_) => job.scope.keys.to_vec(),
            None => return keys.truncate(own),
        };
        let known = keys.len();
        for key in used {
            match keys.iter_mut().find(|it| it.name == key.name) {
                Some(same) => same.may_write |= key.may_write,
                None => keys.push(key),
            }
        }
        changes += Micros::from(keys.len() > known);
        if changes == SAMPLES || keys.len() > own + MOST_ADDED {
            return keys.truncate(own);
        }
    }
}

/// Reads the clocks of a key's group until a deadline has surely passed.
pub(super) async fn await_deadline(
    (resources, until): (Resources, Instant),
    key: Bytes,
    doubted: Micros,
) -> Result<Reading, Error> {
    loop {
        let now = Reading::take(resources.client_until(until), key.clone()).await?;
        if now.times.has_passed(doubted) {
            return Ok(now);
        }
        sleep(Duration::from_micros(doubted - now.times.earlier)).await;
    }
}
