//! Lets only so many of a client's transactions begin as the cluster can finish in time.
//!
//! Each takes a *place* for each of its keys until it ends, but at most half of all places. The others wait in order with no entry or
//! promise, and are refused once they could no longer finish.
//!
//! Those that find one of their keys taken have a *pool* of places to themselves. They wait for that key anyway, and then
//! share an attempt. In one queue with the others they would wait twice, and so be the first to fail.

use std::collections::VecDeque;

use futures_channel::oneshot;
use futures_util::future::{Either, select};

use super::Commitment;
use super::scheduler::{Claim, MAX_MERGED_KEYS};
use crate::client::Cause;
use crate::composite::executor::Handle;
use crate::error::Error;
use quorate_protocol::time::Micros;

/// How many places a pool has at least, at first, and at most.
const MIN_PLACES: usize = 512;
const FIRST_PLACES: usize = 2048;
const MAX_PLACES: usize = 1 << 15;

/// When a transaction was submitted, and when it must end.
#[derive(Clone, Copy)]
pub(super) struct Term {
    pub(super) began: Micros,
    pub(super) deadline: Micros,
}

struct Waiter {
    places: usize,
    is_divisible: bool,
    term: Term,
    commitment: Commitment,
    /// Dropping it refuses the transaction.
    admitted: oneshot::Sender<()>,
}

struct Pool {
    places: usize,
    taken: usize,
    queue: VecDeque<Waiter>,
}

impl Pool {
    /// Transactions that `are_divisible` may always fill one attempt, since their callers make them smaller while they are slow.
    fn limit(&self, are_divisible: bool) -> usize {
        self.places.max(if are_divisible { MAX_MERGED_KEYS } else { 0 })
    }

    fn is_full(&self, are_divisible: bool) -> bool {
        self.taken >= self.limit(are_divisible)
    }

    fn shrink(&mut self, places: usize) {
        self.places = self.places.saturating_sub(places.div_ceil(2)).max(MIN_PLACES);
    }
}

/// One for each pool: that of the transactions whose keys were free, and that of the others.
pub(super) type ByPool<T> = [T; 2];

pub(super) struct Admission {
    pools: ByPool<Pool>,
    /// The time from an attempt's intents to its commit, in which it waits for nothing but the cluster:
    /// with no load, and lately.
    unloaded: Micros,
    usual: Micros,
    /// When an attempt last ended, and when one last did after a stall, in which none had.
    ended: Micros,
    resumed: Micros,
    /// How much longer than twice the unloaded time that may take.
    slack: Micros,
}

impl Admission {
    pub(super) fn new(slack: Micros) -> Self {
        // The members of a hot key's next attempt wait beside those of the one that runs.
        let pools = [FIRST_PLACES, 2 * FIRST_PLACES].map(|places| Pool {
            places,
            taken: 0,
            queue: [].into(),
        });
        Self { pools, unloaded: Micros::MAX, usual: 0, ended: 0, resumed: 0, slack }
    }

    /// Whether a transaction has waited so long that it might be cut off in its commit.
    pub(super) fn is_too_late(&self, term: Term, now: Micros) -> bool {
        self.lacks(1, term, now)
    }

    /// Whether an attempt that sends its intents `now` is likely to end after the `deadline`.
    pub(super) fn would_end_after(&self, deadline: Micros, now: Micros) -> bool {
        now + self.usual > deadline
    }

    /// Whether it has less left than so many `times` what it needs.
    fn lacks(&self, times: u64, Term { began, deadline }: Term, now: Micros) -> bool {
        let timeout = deadline.saturating_sub(began);
        let most = if self.is_slow(self.usual) { timeout - timeout / 8 } else { timeout / 2 };
        deadline.saturating_sub(now) < (times * (timeout / 8 + 3 * self.usual)).min(most)
    }

    fn is_slow(&self, duration: Micros) -> bool {
        duration.saturating_sub(self.slack) / 2 > self.unloaded
    }

    /// Whether so little runs that it can't be what slows an attempt.
    pub(super) fn is_unloaded(&self) -> bool {
        self.pools.iter().map(|pool| pool.taken).sum::<usize>() <= MIN_PLACES / 8
    }

    /// Notes the time from an attempt's intents to its end. Its members had so many `places`, so there are
    /// twice or half as many once all have been used.
    pub(super) fn time(
        &mut self,
        places: ByPool<usize>,
        (began, duration): (Micros, Micros),
        (was_unloaded, may_grow): (bool, bool),
    ) {
        // An attempt that spans a stall, or a pause of this process, says little of the next. The others that span
        // the same one add nothing to that.
        if began >= self.resumed {
            let sample = duration.min(2 * self.usual + 4 * self.slack);
            self.usual = if self.usual == 0 { duration } else { (7 * self.usual + sample) / 8 };
        }
        let quiet_since = std::mem::replace(&mut self.ended, began + duration).max(began);
        if self.ended > quiet_since + self.slack {
            self.resumed = self.ended;
        }
        let is_unloaded = was_unloaded && self.is_unloaded();
        self.unloaded = if is_unloaded { duration } else { self.unloaded.min(duration) };
        let (is_slow, all) = (self.is_slow(duration), places.iter().sum::<usize>());
        for (pool, places) in self.pools.iter_mut().zip(places) {
            // A hot key takes one attempt at a time, so fewer places would lower its rate and shorten no queue.
            let is_bound_by_key = 4 * all >= pool.places && duration < 3 * self.slack;
            if is_slow && !is_bound_by_key {
                pool.shrink(places);
            } else if may_grow && !pool.queue.is_empty() {
                pool.places = (pool.places + places).min(MAX_PLACES);
            }
        }
    }

    /// Notes that an attempt with so many `places` was too slow.
    pub(super) fn shrink(&mut self, places: ByPool<usize>) {
        self.pools.iter_mut().zip(places).for_each(|(pool, places)| pool.shrink(places));
    }

    /// If a crowd `waits_for_keys`, whoever is let in may first wait for another attempt.
    fn advance(&mut self, pool: usize, now: Micros, waits_for_keys: bool) {
        // In a standing queue every place would go to one with no time to spare, and a hiccup cut them all off.
        let has_fresh =
            self.pools[pool].queue.back().is_some_and(|last| !self.lacks(2, last.term, now));
        while let Some(next) = self.pools[pool].queue.front() {
            let is_refused = self.lacks(1 + u64::from(has_fresh || waits_for_keys), next.term, now)
                || next.commitment.is_given_up();
            if !is_refused && self.pools[pool].is_full(next.is_divisible) {
                return;
            }
            let next = self.pools[pool].queue.pop_front().expect("it has a front");
            if !is_refused && next.admitted.send(()).is_ok() {
                self.pools[pool].taken += next.places;
            }
        }
    }
}

/// A transaction's places.
pub(super) struct Places {
    handle: Handle,
    pub(super) pool: usize,
    count: usize,
}

impl Places {
    pub(super) async fn take(
        handle: &Handle,
        claims: &[Claim],
        term: Term,
        commitment: &Commitment,
    ) -> Result<Self, Error> {
        let is_divisible = handle.terms.is_divisible;
        // Waves meet at other keys each time, so they would fill both pools.
        let pool = usize::from(!is_divisible && handle.with(|it| it.scheduler.must_wait(claims)));
        // A wide transaction leaves room for others beside it.
        let count =
            claims.len().min(handle.with(|it| it.admission.pools[pool].limit(is_divisible)) / 2);
        let has_room = |it: &Pool| it.queue.is_empty() && !it.is_full(is_divisible);
        if handle.terms.has_priority || handle.with(|it| has_room(&it.admission.pools[pool])) {
            handle.with(|it| it.admission.pools[pool].taken += count);
            return Ok(Self { handle: handle.clone(), pool, count });
        }
        let (admitted, admission) = oneshot::channel();
        commitment.queue();
        handle.with(|it| {
            let commitment = commitment.clone();
            it.admission.pools[pool].queue.push_back(Waiter {
                places: count,
                is_divisible,
                term,
                commitment,
                admitted,
            });
            it.admission.advance(pool, handle.now().steady, it.scheduler.has_crowd());
        });
        let Either::Left((Ok(()), _)) = select(admission, handle.sleep_until(term.deadline)).await
        else {
            // Callers that try again at once would otherwise take the CPU from those that are served.
            if !is_divisible {
                let eighth = term.deadline.saturating_sub(term.began) / 8;
                handle.sleep_until(term.deadline - eighth).await;
            }
            return Err(Cause::Overloaded.into());
        };
        commitment.reopen();
        Ok(Self { handle: handle.clone(), pool, count })
    }
}

impl Drop for Places {
    fn drop(&mut self) {
        self.handle.with(|it| {
            it.admission.pools[self.pool].taken -= self.count;
            it.admission.advance(self.pool, self.handle.now().steady, it.scheduler.has_crowd());
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use quorate_protocol::time::MILLISECOND as MS;

    #[test]
    fn one_stall_gets_no_transaction_refused_but_lasting_slowness_does() {
        let (mut admission, mut now) = (Admission::new(125 * MS), 0);
        let mut refuses_after = |duration: Micros| {
            (0..50).for_each(|_| admission.time([5, 0], (now, duration), (false, true)));
            now += duration;
            admission.is_too_late(Term { began: now, deadline: now + 1500 * MS }, now + 800 * MS)
        };
        let verdicts = [60, 60, 500, 60, 500, 500, 500].map(|it| refuses_after(it * MS));
        assert_eq!(verdicts, [false, false, false, false, false, false, true]);
    }
}
