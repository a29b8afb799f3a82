//! Counts the values that a transaction or snapshot holds, whose sizes are known only as they arrive.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use super::executor::Terms;
#[cfg(test)]
use super::executor::all;
use crate::client::Cause;
use crate::error::{Error, Reason};
use crate::transactions::version::Version;
use quorate_protocol::record::MAX_VALUE;
use quorate_protocol::time::Micros;

/// So many keys are read at once, whatever they hold.
const FEW_KEYS: usize = 16;
/// Of more keys, so many are read before any size is known. Each later wave aims at so many bytes, or at as many as are kept.
const FIRST_WAVE: usize = 8;
pub(super) const WAVE_BYTES: usize = 4 << 20;
/// Once large values have been dropped, a wave has at most so many times the keys of the last.
const GROWTH: usize = 8;

/// What all of a client's counts that have a limit may reach together. The second half is kept for those of up to
/// one value's size.
const MAX_TOTAL: usize = 256 << 20;

impl Terms {
    /// How many keys are read before any size is known, unless so many `keys` are read at once.
    pub(super) fn first_wave(&self, keys: usize) -> Option<usize> {
        let first = self.expected.map_or(0, |bytes| WAVE_BYTES / bytes.max(1)).max(FIRST_WAVE);
        (self.max_held != usize::MAX && keys > FEW_KEYS.max(first)).then_some(first)
    }
}

/// Its clones share one count.
#[derive(Clone)]
pub(super) struct Held {
    count: Arc<Count>,
    limit: usize,
}

struct Count {
    bytes: AtomicUsize,
    /// The part of those that is of expired values.
    expired: AtomicUsize,
    total: Total,
}

/// The live values of all of a client's counts that have a limit.
pub(super) type Total = Arc<AtomicUsize>;

impl Count {
    fn both(&self) -> [usize; 2] {
        [self.bytes.load(Relaxed), self.expired.load(Relaxed)]
    }

    fn live(&self) -> usize {
        self.bytes.load(Relaxed) - self.expired.load(Relaxed)
    }
}

impl Drop for Count {
    fn drop(&mut self) {
        self.total.fetch_sub(self.live(), Relaxed);
    }
}

impl Held {
    pub(super) fn new(limit: usize, total: &Total) -> Self {
        let total = if limit == usize::MAX { Total::default() } else { total.clone() };
        Self { count: Count { bytes: 0.into(), expired: 0.into(), total }.into(), limit }
    }

    fn has_limit(&self) -> bool {
        self.limit != usize::MAX
    }

    /// A value that has expired by `now` raises the limit by its size. Its caller sees an absent key,
    /// and would be refused on every try.
    pub(super) fn add(&self, version: &Version, now: Micros) -> Result<(), Error> {
        if let Some(content) = &version.content {
            let Count { bytes, expired, total } = &*self.count;
            let has_expired = content.deadline.is_some_and(|deadline| deadline <= now);
            if has_expired { expired } else { total }.fetch_add(content.bytes.len(), Relaxed);
            bytes.fetch_add(content.bytes.len(), Relaxed);
        }
        self.check()
    }

    /// Counts the `bytes` that a function adds to the values, if the client's total has room for them.
    pub(super) fn grow(&self, bytes: usize) -> Result<(), Error> {
        if bytes > 0 && self.is_crowded(bytes) {
            return Err(Cause::Overloaded.into());
        }
        self.count.total.fetch_add(bytes, Relaxed);
        self.count.bytes.fetch_add(bytes, Relaxed);
        Ok(())
    }

    /// Forgets all that it has counted.
    pub(super) fn clear(&mut self) {
        *self = Self::new(self.limit, &self.count.total);
    }

    /// Has `run` add the values of so many `keys`, a wave of numbers at a time. After the `first`, they go in waves that fit the sizes
    /// so far, since a value takes memory before it can be counted.
    ///
    /// While those sizes say that the keys hold over twice the limit, large values are only counted. If the keys
    /// fit after all, they run again.
    pub(super) async fn sample_and_run<T, E, F: Future<Output = Result<Vec<T>, E>>>(
        &self,
        (first, keys): (usize, usize),
        run: impl Fn(Vec<usize>) -> F,
    ) -> Result<Vec<T>, E> {
        let Count { bytes, expired, total } = &*self.count;
        let (mut unread, mut size) = (Vec::from_iter(0..keys), first);
        let (mut kept, mut dropped) = (Vec::with_capacity(keys), Vec::new());
        while !unread.is_empty() {
            let wave = Vec::from_iter(unread.drain(..size.min(unread.len())));
            let before = self.count.both();
            let outputs = run(wave.clone()).await?;
            let [added, of_expired] = [0, 1].map(|it| self.count.both()[it] - before[it]);
            let likely = self.count.live() + (added - of_expired) / size * unread.len();
            if likely / 2 <= self.limit || added < MAX_VALUE * 2 {
                kept.extend(wave.into_iter().zip(outputs));
            } else {
                dropped.push((wave, added, of_expired));
                // Neighbours tend to be alike, so Fibonacci hashing makes each later wave a fair sample.
                unread.sort_by_key(|key| (*key as u32).wrapping_mul(0x9e37_79b9));
            }
            // A small sample can miss the large values.
            let most = if dropped.is_empty() { usize::MAX } else { size * GROWTH };
            let held = if dropped.is_empty() { self.count.live() } else { 0 };
            size = (WAVE_BYTES.max(held) / (added / size).max(1)).clamp(1, most);
        }
        for (wave, added, of_expired) in dropped {
            bytes.fetch_sub(added, Relaxed);
            expired.fetch_sub(of_expired, Relaxed);
            total.fetch_sub(added - of_expired, Relaxed);
            let outputs = run(wave.clone()).await?;
            kept.extend(wave.into_iter().zip(outputs));
        }
        kept.sort_by_key(|(key, _)| *key);
        Ok(kept.into_iter().map(|(_, output)| output).collect())
    }

    /// Whether the client's total would be too large if this counted so many `more` bytes.
    fn is_crowded(&self, more: usize) -> bool {
        let shared = if self.count.live() + more > MAX_VALUE { MAX_TOTAL / 2 } else { MAX_TOTAL };
        self.has_limit() && self.count.total.load(Relaxed) + more > shared
    }

    fn check(&self) -> Result<(), Error> {
        if self.count.live() > self.limit {
            Err(Error::NotApplied(Reason::KeysTooLarge(self.limit)))
        } else if self.is_crowded(0) {
            Err(Cause::Overloaded.into())
        } else {
            Ok(())
        }
    }
}

#[test]
fn counts_share_a_total_of_which_large_ones_leave_half() {
    let content = Some(crate::envelope::Content::string(vec![0; MAX_VALUE].into()));
    let (value, total) =
        (Version { content, ..Version::missing(Default::default()) }, Total::default());
    let hold = |values| {
        let held = Held::new(32 << 20, &total);
        (0..values).try_for_each(|_| held.add(&value, 0)).ok().map(|()| held)
    };
    let [large, small] = [32, 1].map(|values| Vec::from_iter((0..999).map_while(|_| hold(values))));
    assert_eq!((large.len(), small.len()), (4, 128));
    drop((large, small));
    assert_eq!(total.load(Relaxed), 0);
}

#[test]
fn what_functions_add_counts_toward_the_total() {
    let total = Total::default();
    let held = Held::new(32 << 20, &total);
    assert_eq!((0..999).take_while(|_| held.grow(4 << 20).is_ok()).count(), 32);
    assert!(held.grow(0).is_ok());
    drop(held);
    assert_eq!(total.load(Relaxed), 0);
}

#[test]
fn keys_that_will_pass_the_limit_are_counted_and_not_kept() {
    use futures_util::FutureExt;

    let content = Some(crate::envelope::Content::string(vec![0; MAX_VALUE].into()));
    let value = Version { content, ..Version::missing(Default::default()) };
    for (large, fits, most_kept) in [(200, false, FIRST_WAVE), (32, true, 32)] {
        let (total, kept, most) = (Total::default(), Arc::new(()), AtomicUsize::new(0));
        let held = Held::new(32 << 20, &total);
        let read = async |key: usize| {
            if key >= large {
                return Ok((key, None));
            }
            most.fetch_max(Arc::strong_count(&kept), Relaxed);
            held.add(&value, 0).map(|()| (key, Some(kept.clone())))
        };
        let outputs = held
            .sample_and_run((FIRST_WAVE, 200), |it| all(it.into_iter().map(&read)))
            .now_or_never()
            .unwrap();
        assert_eq!(outputs.is_ok_and(|all| all.iter().map(|it| it.0).eq(0..200)), fits);
        assert_eq!(most.load(Relaxed), most_kept);
        drop(held);
        assert_eq!(total.load(Relaxed), 0);
    }
}

#[test]
fn large_values_that_fit_take_few_waves_and_none_brings_more_than_is_held() {
    use futures_util::FutureExt;

    let content = Some(crate::envelope::Content::string(vec![0; MAX_VALUE].into()));
    let value = Version { content, ..Version::missing(Default::default()) };
    let (held, sizes) =
        (Held::new(128 << 20, &Total::default()), std::cell::RefCell::new(Vec::new()));
    let wave = async |keys: Vec<usize>| {
        sizes.borrow_mut().push(keys.len());
        keys.iter().map(|_| held.add(&value, 0)).collect()
    };
    held.sample_and_run((FIRST_WAVE, 120), wave).now_or_never().unwrap().unwrap();
    assert_eq!(sizes.into_inner(), [8, 8, 16, 32, 56]);
}

#[test]
fn keys_that_fit_are_seldom_read_twice_though_the_large_ones_come_first() {
    use futures_util::FutureExt;

    let content = Some(crate::envelope::Content::string(vec![0; 1_000_000].into()));
    let value = Version { content, ..Version::missing(Default::default()) };
    for (keys, most_again) in [(60, 0), (100, 12), (200, 12), (1000, 12), (8192, 12)] {
        let (held, reads) = (Held::new(32 << 20, &Total::default()), AtomicUsize::new(0));
        let read = async |key: usize| {
            if key < 30 {
                reads.fetch_add(1, Relaxed);
                held.add(&value, 0)?;
            }
            Ok::<_, Error>(key)
        };
        let outputs = held
            .sample_and_run((FIRST_WAVE, keys), |it| all(it.into_iter().map(&read)))
            .now_or_never()
            .unwrap();
        assert!(outputs.unwrap().into_iter().eq(0..keys));
        assert!(reads.load(Relaxed) <= 30 + most_again, "{reads:?} reads among {keys} keys");
        assert_eq!(held.count.live(), 30_000_000);
    }
}
