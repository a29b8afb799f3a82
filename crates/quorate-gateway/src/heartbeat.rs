//! Measures how long input may have waited for its thread, which was stopped, swapped out or busy.
//!
//! The sender may have given up meanwhile, and written a newer value through another gateway. The
//! wait has two parts. A [`Heartbeat`] bounds the time until the runtime saw the input, and a
//! [`Watch`] keeps that bound until the task's turn comes. [`Waits`] applies it to a connection.

use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Wake, Waker};
use std::time::Duration;

use futures_util::task::AtomicWaker;
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep};

use crate::deadlines::Arrival;

const BEAT: Duration = Duration::from_millis(25);
/// A longer wait is a pause.
const LONGEST_WAIT: Duration = Duration::from_millis(250);

/// The time from `since` to `now` if that is a pause, and otherwise zero.
pub(crate) fn pause_between(since: Instant, now: Instant) -> Duration {
    Some(now - since).filter(|wait| *wait > LONGEST_WAIT).unwrap_or_default()
}

pub(crate) struct Heartbeat(Mutex<Beats>);

struct Beats {
    last: Instant,
    /// The beat before the last. The runtime has polled its sockets between the two, so it has woken
    /// the readers of all earlier input.
    previous: Instant,
    /// All pauses before the last beat.
    paused: Duration,
}

impl Heartbeat {
    /// Starts on the one thread of `runtime`, which must take the events of all its sockets at each poll.
    pub(crate) fn start(runtime: &Handle) -> Arc<Self> {
        let now = Instant::now();
        let beats = Beats { last: now, previous: now, paused: Duration::ZERO };
        let heartbeat = Arc::new(Self(Mutex::new(beats)));
        runtime.spawn(heartbeat.clone().beat());
        heartbeat
    }

    /// For one task whose sockets belong to this thread.
    pub(crate) fn watch(self: &Arc<Self>) -> Arc<Watch> {
        let turns = Mutex::new(Turns { current: self.beats().previous, next: None });
        Arc::new(Watch { heartbeat: self.clone(), task: AtomicWaker::new(), turns })
    }

    /// How long the thread has been paused in all.
    fn paused(&self, now: Instant) -> Duration {
        let beats = self.beats();
        beats.paused + pause_between(beats.last, now)
    }

    async fn beat(self: Arc<Self>) {
        loop {
            sleep(BEAT).await;
            let (now, mut beats) = (Instant::now(), self.beats());
            let paused = beats.paused + pause_between(beats.last, now);
            *beats = Beats { last: now, previous: beats.last, paused };
        }
    }

    fn beats(&self) -> MutexGuard<'_, Beats> {
        self.0.lock().expect("never poisoned")
    }
}

/// A task's waker, which notes how old the cause of each wake-up may be.
pub(crate) struct Watch {
    heartbeat: Arc<Heartbeat>,
    task: AtomicWaker,
    turns: Mutex<Turns>,
}

/// The earliest time of what a turn of the task was woken for.
struct Turns {
    current: Instant,
    next: Option<Instant>,
}

impl Watch {
    /// Runs the task.
    pub(crate) fn run<F: Future + Unpin>(
        self: Arc<Self>,
        mut task: F,
    ) -> impl Future<Output = F::Output> {
        let waker = Waker::from(self.clone());
        std::future::poll_fn(move |cx| {
            self.task.register(cx.waker());
            let mut turns = self.turns();
            turns.current = turns.next.take().unwrap_or_else(|| self.heartbeat.beats().previous);
            drop(turns);
            Pin::new(&mut task).poll(&mut Context::from_waker(&waker))
        })
    }

    /// The input that this turn finds came no earlier, unless the last turn left some unread.
    pub(crate) fn since(&self) -> Instant {
        self.turns().current
    }

    fn turns(&self) -> MutexGuard<'_, Turns> {
        self.turns.lock().expect("never poisoned")
    }
}

impl Wake for Watch {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.turns().next.get_or_insert_with(|| self.heartbeat.beats().previous);
        self.task.wake();
    }
}

/// The pauses that one connection's input may have waited through.
pub(crate) struct Waits {
    watch: Arc<Watch>,
    /// The longest that the next request is known to have waited through.
    delay: Duration,
    /// How long the thread had been paused in all at the last turn, if that left work undone.
    paused_before: Option<Duration>,
    backlog: Option<Backlog>,
}

/// The input that has piled up in a pause.
struct Backlog {
    since: Instant,
    /// When the connection had taken all that it could. What comes just after that may have waited in
    /// the sender's buffer.
    taken: Option<Instant>,
}

/// One turn of a connection.
#[derive(Clone, Copy)]
pub(crate) struct Turn {
    /// Timeouts count from this.
    pub(crate) arrival: Arrival,
    /// What it reads came no earlier than this.
    pub(crate) earliest: Instant,
    pause: Duration,
    paused: Duration,
}

/// What a turn has left for the next.
pub(crate) struct Left {
    /// Input that it could have taken, had it gone on.
    pub(crate) input: bool,
    pub(crate) part_of_request: bool,
    /// Any input, or unanswered commands.
    pub(crate) work: bool,
}

impl Waits {
    /// `delay` is the pause that the input which is there already may have waited through.
    pub(crate) fn new(watch: Arc<Watch>, delay: Duration) -> Self {
        let backlog = Backlog { since: Instant::now() - delay, taken: None };
        Self { watch, delay, paused_before: None, backlog: (!delay.is_zero()).then_some(backlog) }
    }

    pub(crate) fn begin_turn(&mut self, now: Instant) -> Turn {
        let (woken, paused) = (self.watch.since(), self.watch.heartbeat.paused(now));
        let missed = paused.saturating_sub(self.paused_before.unwrap_or(paused));
        let pause = pause_between(woken, now).max(missed);
        let arrival = Arrival { read: now, earliest: now - pause.max(self.delay) };
        let since = woken.min(arrival.earliest);

        self.backlog.take_if(|backlog| backlog.taken.is_some_and(|taken| taken < woken));
        let earliest = self.backlog.as_ref().map_or(since, |backlog| backlog.since.min(since));
        if !pause.is_zero() && self.backlog.as_ref().is_none_or(|it| it.taken.is_some()) {
            self.backlog = Some(Backlog { since, taken: None });
        }
        Turn { arrival, earliest, pause, paused }
    }

    pub(crate) fn took_request(&mut self) {
        self.delay = Duration::ZERO;
    }

    pub(crate) fn end_turn(&mut self, turn: Turn, left: Left) {
        if left.part_of_request {
            self.delay = self.delay.max(turn.pause);
        }
        self.paused_before = left.work.then_some(turn.paused);
        if let Some(backlog) = self.backlog.as_mut().filter(|_| !left.input) {
            backlog.taken.get_or_insert_with(Instant::now);
        }
    }
}
