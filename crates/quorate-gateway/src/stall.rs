//! Measures how long a peer has kept its connection waiting.

use std::task::Context;
use std::time::Duration;

use tokio::time::Instant;

use crate::alarm::Alarm;

/// A peer that has sent or taken this much has moved. A trickle does not hold memory for ever.
const PROGRESS_BYTES: usize = 16 << 10;

#[derive(Default)]
pub(crate) struct Stall {
    began: Option<Instant>,
    bytes: usize,
    alarm: Alarm,
}

impl Stall {
    pub(crate) fn end(&mut self) {
        (self.began, self.bytes) = (None, 0);
    }

    /// Counts bytes that the peer sent or took.
    pub(crate) fn moved(&mut self, bytes: usize) {
        self.bytes += bytes;
        if self.bytes >= PROGRESS_BYTES {
            self.end();
        }
    }

    /// How long it has lasted. The task is woken to ask again within `period`.
    pub(crate) fn poll(&mut self, cx: &mut Context, now: Instant, period: Duration) -> Duration {
        self.alarm.ring_by(now + period);
        if self.alarm.has_rung(cx, now) {
            cx.waker().wake_by_ref();
        }
        now - *self.began.get_or_insert(now)
    }
}
