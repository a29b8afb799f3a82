//! Keeps a thread from waking for each request, while its client holds them for a later batch anyway.
//!
//! The thread then looks at its sockets only just before each millisecond of the wall clock, at which batches leave.
//! A result ends the nap at once. See journal/cost-of-a-command.md.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Wake, Waker};
use std::thread::{self, Thread};
use std::time::Duration;

use quorate_protocol::time::{MILLISECOND, Micros, Now};

const PERIOD: Micros = MILLISECOND;
/// What it needs to wake, and to hand over the requests of one period.
const LEAD: Micros = 300;
/// It naps only if it has started so many operations in the last so long. Fewer would seldom share a wake-up.
const BUSY: (u32, Micros) = (96, 32 * MILLISECOND);

thread_local! {
    static STARTED: Cell<u32> = const { Cell::new(0) };
    /// When it last counted those, and whether it was busy.
    static REVIEW: Cell<(Micros, bool)> = const { Cell::new((0, false)) };
    static OWN: Arc<Sleeper> = Arc::new(Sleeper { thread: thread::current(), is_napping: false.into() });
}

/// A thread that may nap.
pub(crate) struct Sleeper {
    thread: Thread,
    is_napping: AtomicBool,
}

impl Sleeper {
    pub(crate) fn current() -> Arc<Self> {
        OWN.with(Arc::clone)
    }

    /// Call it after waking one of the thread's tasks. If it has not quite begun its nap, it only sleeps that out.
    pub(crate) fn rouse(&self) {
        if self.is_napping.load(Relaxed) && self.is_napping.swap(false, Relaxed) {
            self.thread.unpark();
        }
    }
}

pub(crate) fn note_operation() {
    STARTED.set(STARTED.get().saturating_add(1));
}

/// Call it when the thread has nothing left to do, and its client is gathering.
pub(crate) fn take() {
    let (Now { steady, wall }, (reviewed, _)) = (Now::read(), REVIEW.get());
    if reviewed + BUSY.1 <= steady {
        let started = Micros::from(STARTED.take());
        REVIEW.set((steady, started * BUSY.1 >= Micros::from(BUSY.0) * (steady - reviewed)));
    }
    if REVIEW.get().1 {
        OWN.with(|own| {
            own.is_napping.store(true, Relaxed);
            thread::park_timeout(Duration::from_micros(PERIOD - (wall + LEAD) % PERIOD));
            own.is_napping.store(false, Relaxed);
        });
    }
}

/// A waker for a `task` of this thread, which also ends its nap.
pub(crate) fn rousing(task: &Waker) -> Waker {
    Arc::new(Rousing(task.clone(), Sleeper::current())).into()
}

struct Rousing(Waker, Arc<Sleeper>);

impl Wake for Rousing {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.0.wake_by_ref();
        self.1.rouse();
    }
}
