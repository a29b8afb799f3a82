//! A timer for a task that is polled far more often than the timer rings.

use std::pin::Pin;
use std::task::Context;

use tokio::time::{Instant, Sleep, sleep_until};

/// It is only ever moved earlier, so its owner must check what is really due when it rings. It serves one task.
#[derive(Default)]
pub(crate) struct Alarm(Option<Set>);

/// The timer itself is seldom in the cache, so it is left alone until it is due.
struct Set {
    at: Instant,
    /// Absent until the task has asked whether it has rung.
    timer: Option<Pin<Box<Sleep>>>,
}

impl Alarm {
    pub(crate) fn ring_by(&mut self, at: Instant) {
        if self.0.as_ref().is_none_or(|set| at < set.at) {
            self.0 = Some(Set { at, timer: None });
        }
    }

    /// Whether it has rung, which clears it. If not, the task is woken when it does. `now` must have been
    /// read in this turn of the task.
    pub(crate) fn has_rung(&mut self, cx: &mut Context, now: Instant) -> bool {
        let has_rung = |Set { at, timer }: &mut Set| {
            let is_news = timer.is_none() || *at <= now;
            let timer = timer.get_or_insert_with(|| Box::pin(sleep_until(*at)));
            is_news && timer.as_mut().poll(cx).is_ready()
        };
        self.0.take_if(has_rung).is_some()
    }
}
