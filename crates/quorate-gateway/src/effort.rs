//! Bounds how long one run of commands keeps a thread that other connections need.

use std::time::{Duration, Instant};

/// So many bytes take a few milliseconds. The clock is read only past them.
const FREE_BYTES: usize = 4 << 20;
const QUICK: Duration = Duration::from_millis(5);

/// What a run has spent.
pub(crate) struct Effort {
    time: Duration,
    /// The most bytes for one command, since nothing can interrupt that.
    widest: usize,
    bytes: usize,
    began: Option<Instant>,
}

impl Effort {
    pub(crate) fn new(time: Duration, widest: usize) -> Self {
        Self { time: time.max(QUICK), widest: widest.max(FREE_BYTES), bytes: 0, began: None }
    }

    /// For a client's thread, or a connection's.
    pub(crate) fn quick() -> Self {
        Self::new(QUICK, FREE_BYTES)
    }

    /// Whether the run may go on to a command that goes through so many `bytes`.
    pub(crate) fn allows(&mut self, bytes: usize) -> bool {
        self.bytes += bytes;
        self.bytes <= FREE_BYTES
            || bytes <= self.widest
                && self.began.get_or_insert_with(Instant::now).elapsed() < self.time
    }
}
