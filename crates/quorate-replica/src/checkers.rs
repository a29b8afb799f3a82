//! The threads that check the signatures of records from peers.

use std::io;
use std::num::NonZero;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Mutex};
use std::thread::{self, Scope};

use quorate_member::{Check, Checked};
use quorate_net::Waker;

/// More could check records faster than the event loop stages them.
const MAX_THREADS: usize = 3;

/// The replica has one check under way for each peer at most, which bounds both queues. The threads
/// end when this is dropped.
pub(crate) struct Checkers {
    checks: Sender<Check>,
    outcomes: Receiver<Checked>,
}

impl Checkers {
    pub(crate) fn spawn<'scope>(
        scope: &'scope Scope<'scope, '_>,
        waker: &Waker,
    ) -> io::Result<Self> {
        let ((checks, queue), (report, outcomes)) = (channel::<Check>(), channel());
        let queue = Arc::new(Mutex::new(queue));
        let cores = thread::available_parallelism().map_or(1, NonZero::get);
        for _ in 0..(cores - 1).clamp(1, MAX_THREADS) {
            let (queue, report, waker) = (queue.clone(), report.clone(), waker.clone());
            let next = move || queue.lock().ok()?.recv().ok();
            thread::Builder::new().name("checker".into()).spawn_scoped(scope, move || {
                while let Some(check) = next() {
                    _ = report.send(check.run());
                    waker.wake();
                }
            })?;
        }
        Ok(Self { checks, outcomes })
    }

    pub(crate) fn begin(&self, check: Check) {
        self.checks.send(check).expect("a check does not panic");
    }

    /// The checks that have ended since the last call.
    pub(crate) fn outcomes(&self) -> impl Iterator<Item = Checked> {
        self.outcomes.try_iter()
    }
}
