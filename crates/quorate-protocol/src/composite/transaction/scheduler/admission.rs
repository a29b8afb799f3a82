//! Bounds how many attempts a client runs at once.
//!
//! Past what the cluster can take, more attempts only slow each other, and their entries lengthen the
//! status records that all of them rewrite. They would then time out together, many in their commits.

use std::collections::VecDeque;

use futures_channel::oneshot;
use futures_util::future::{Either, select};

use crate::composite::executor::Handle;
use crate::composite::{PATIENCE, Window};
use crate::time::{MILLISECOND, Micros};

/// How much longer than the fastest an attempt may take, before fewer are run.
const DELAY: Micros = 100 * MILLISECOND;

pub(super) struct Admission {
    window: Window,
    running: usize,
    /// The smoothed time of an attempt that commits.
    duration: Micros,
    waiting: VecDeque<oneshot::Sender<()>>,
}

impl Default for Admission {
    fn default() -> Self {
        Self { window: Window::new(0, DELAY), running: 0, duration: 0, waiting: VecDeque::new() }
    }
}

/// A place among the attempts that run.
pub(in super::super) struct Running {
    handle: Handle,
    began: Micros,
}

fn with<T>(handle: &Handle, action: impl FnOnce(&mut Admission) -> T) -> T {
    handle.with(|it| action(&mut it.scheduler.admission))
}

impl Running {
    /// Waits for a place, in order. Gives none once too little time is left to use it.
    pub(in super::super) async fn begin(handle: &Handle) -> Option<Self> {
        if with(handle, |it| it.running < it.window.size()) {
            with(handle, |it| it.running += 1);
            return Some(Self { handle: handle.clone(), began: handle.now().steady });
        }
        let (sender, mut turn) = oneshot::channel();
        with(handle, |it| it.waiting.push_back(sender));
        loop {
            let patience = handle.with(|it| it.statuses.patience());
            let nap = handle.sleep_until(handle.deadline.min(handle.now().steady + PATIENCE / 2));
            if let Either::Left(_) = select(&mut turn, nap).await {
                break;
            } else if handle.now().steady >= handle.deadline {
                return None;
            } else if handle.has_silent_group(patience) {
                // That group's attempts may have every place.
                with(handle, |it| it.running += 1);
                break;
            }
        }
        let running = Self { handle: handle.clone(), began: handle.now().steady };
        if running.began + with(handle, |it| it.duration) < handle.deadline {
            return Some(running);
        }
        running.end(false);
        None
    }

    /// Passes the place on. Only an attempt that `has_committed` says how fast the cluster is.
    pub(in super::super) fn end(self, has_committed: bool) {
        with(&self.handle, |it| {
            if has_committed {
                let now = self.handle.now().steady;
                it.window.ended(self.began, now, 0);
                it.duration = (7 * it.duration + (now - self.began)) / 8;
            }
            it.running -= 1;
            while it.running < it.window.size()
                && let Some(next) = it.waiting.pop_front()
            {
                it.running += usize::from(next.send(()).is_ok());
            }
        });
    }
}
