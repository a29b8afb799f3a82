//! Counts the values that a transaction or snapshot holds, whose sizes are known only as they arrive.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use super::executor::all;
use crate::error::{Error, Reason};
use crate::time::Micros;
use crate::transactions::version::Version;

/// So many keys are read at once, whatever they hold.
pub(super) const FEW_KEYS: usize = 16;
/// Of more keys, so many are read before any size is known. Each later wave aims at so many bytes.
const FIRST_WAVE: usize = 8;
const WAVE_BYTES: usize = 4 << 20;

/// Its clones share one count.
#[derive(Clone)]
pub(super) struct Held {
    bytes: Arc<AtomicUsize>,
    /// The part of those that is of expired values.
    expired: Arc<AtomicUsize>,
    limit: usize,
}

impl Held {
    pub(super) fn new(limit: usize) -> Self {
        Self { bytes: Arc::default(), expired: Arc::default(), limit }
    }

    pub(super) fn has_limit(&self) -> bool {
        self.limit != usize::MAX
    }

    /// A value that has expired by `now` raises the limit by its size. Its caller sees an absent key,
    /// and would be refused on every try.
    pub(super) fn add(&self, version: &Version, now: Micros) -> Result<(), Error> {
        if let Some(content) = &version.content {
            if content.deadline.is_some_and(|deadline| deadline <= now) {
                self.expired.fetch_add(content.bytes.len(), Relaxed);
            }
            self.bytes.fetch_add(content.bytes.len(), Relaxed);
        }
        self.check()
    }

    /// Runs steps that each add a key's value. If there is a limit, they go in waves that fit the sizes
    /// so far, since a value takes memory before it can be counted.
    pub(super) async fn in_waves<T, E>(
        &self,
        steps: impl ExactSizeIterator<Item = impl Future<Output = Result<T, E>>>,
    ) -> Result<Vec<T>, E> {
        let (mut steps, mut outputs) = (steps.peekable(), Vec::new());
        let mut wave =
            if self.has_limit() && steps.len() > FEW_KEYS { FIRST_WAVE } else { usize::MAX };
        while steps.peek().is_some() {
            let before = self.bytes.load(Relaxed);
            outputs.extend(all(steps.by_ref().take(wave)).await?);
            wave = (WAVE_BYTES / ((self.bytes.load(Relaxed) - before) / wave).max(1)).max(1);
        }
        Ok(outputs)
    }

    fn check(&self) -> Result<(), Error> {
        let fits =
            self.bytes.load(Relaxed) <= self.limit.saturating_add(self.expired.load(Relaxed));
        fits.then_some(()).ok_or(Error::NotApplied(Reason::KeysTooLarge(self.limit)))
    }
}
