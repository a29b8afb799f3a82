//! A timer for a task that is polled far more often than the timer rings.

use std::pin::Pin;
use std::task::Context;

use tokio::time::{Instant, Sleep, sleep_until};

/// It is only ever moved earlier, so its owner must check what is really due when it rings.
#[derive(Default)]
pub(crate) struct Alarm(Option<Pin<Box<Sleep>>>);

impl Alarm {
    pub(crate) fn ring_by(&mut self, at: Instant) {
        match &mut self.0 {
            Some(sleep) if at < sleep.deadline() => sleep.as_mut().reset(at),
            Some(_) => {}
            None => self.0 = Some(Box::pin(sleep_until(at))),
        }
    }

    /// Whether it has rung, which clears it. If not, the task is woken when it does.
    pub(crate) fn has_rung(&mut self, cx: &mut Context) -> bool {
        self.0.take_if(|sleep| sleep.as_mut().poll(cx).is_ready()).is_some()
    }
}
