//! Time as the state machines see it. It serves speed only: no right answer depends on it.

use std::sync::LazyLock;
use std::time::{Instant, SystemTime, UNIX_EPOCH};

/// A duration, or a point on the monotonic clock, in microseconds.
pub type Micros = u64;

/// One millisecond.
pub const MILLISECOND: Micros = 1_000;
/// One second.
pub const SECOND: Micros = 1_000_000;

/// One reading of both clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    /// Never goes back. Timers and deadlines use it.
    pub steady: Micros,
    /// Since the Unix epoch. It may jump. Versions, ballots and expiry use it.
    pub wall: Micros,
}

impl Now {
    /// Reads this machine's clocks. Only drivers call this; state machines are handed the result.
    pub fn read() -> Self {
        static START: LazyLock<Instant> = LazyLock::new(Instant::now);
        let wall = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        Self { steady: START.elapsed().as_micros() as Micros, wall: wall.as_micros() as Micros }
    }
}
