//! Measures how long input may have waited for its thread, which was stopped, swapped out or busy.
//!
//! The sender may have given up meanwhile, and written a newer value through another gateway. The
//! wait has two parts. A [`Heartbeat`] bounds the time until the runtime saw the input, and a
//! [`Watch`] keeps that bound until the task's turn comes. [`Waits`] applies it to a connection.

use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use tokio::runtime::Handle;
use tokio::time::{Instant, sleep};

use crate::deadlines::Arrival;
use crate::effort::thread_cpu;
use crate::naps::Sleeper;

const BEAT: Duration = Duration::from_millis(25);
/// A longer wait is a pause.
const LONGEST_WAIT: Duration = Duration::from_millis(250);

/// The time from `since` to `now` if that is a pause, and otherwise zero.
pub(crate) fn pause_between(since: Instant, now: Instant) -> Duration {
    Some(now - since).filter(|wait| *wait > LONGEST_WAIT).unwrap_or_default()
}

pub(crate) struct Heartbeat(Mutex<Beats>, OnceLock<Arc<Sleeper>>);

struct Beats {
    last: Instant,
    /// The beat before the last. The runtime has polled its sockets between the two, so it has woken
    /// the readers of all earlier input.
    previous: Instant,
    /// All pauses before the last beat.
    paused: Duration,
    /// The thread's, at the last beat.
    cpu_time: Duration,
}

impl Heartbeat {
    /// Starts on the one thread of `runtime`, which must take the events of all its sockets at each poll.
    pub(crate) fn start(runtime: &Handle) -> Arc<Self> {
        let now = Instant::now();
        let beats =
            Beats { last: now, previous: now, paused: Duration::ZERO, cpu_time: Duration::ZERO };
        let heartbeat = Arc::new(Self(Mutex::new(beats), OnceLock::new()));
        runtime.spawn(heartbeat.clone().beat());
        heartbeat
    }

    /// For one task whose sockets belong to this thread.
    pub(crate) fn watch(self: &Arc<Self>) -> Arc<Watch> {
        Arc::new(Watch(Mutex::new(Turns {
            heartbeat: self.clone(),
            task: Waker::noop().clone(),
            current: self.beats().previous,
            next: None,
            moved: None,
            is_evicted: false,
        })))
    }

    pub(crate) fn cpu_time(&self) -> Duration {
        self.beats().cpu_time
    }

    /// How long the thread has been paused in all.
    fn paused(&self, now: Instant) -> Duration {
        let beats = self.beats();
        beats.paused + pause_between(beats.last, now)
    }

    async fn beat(self: Arc<Self>) {
        self.1.get_or_init(Sleeper::current);
        loop {
            sleep(BEAT).await;
            let (cpu_time, now, mut beats) = (thread_cpu(), Instant::now(), self.beats());
            let paused = beats.paused + pause_between(beats.last, now);
            *beats = Beats { last: now, previous: beats.last, paused, cpu_time };
        }
    }

    fn beats(&self) -> MutexGuard<'_, Beats> {
        self.0.lock().expect("never poisoned")
    }
}

/// A task's waker, which notes how old the cause of each wake-up may be.
pub(crate) struct Watch(Mutex<Turns>);

struct Turns {
    heartbeat: Arc<Heartbeat>,
    task: Waker,
    /// The earliest time of what this turn of the task was woken for, and of what the next was.
    current: Instant,
    next: Option<Instant>,
    /// Present if it has come from another thread.
    moved: Option<Box<Moved>>,
    is_evicted: bool,
}

struct Moved {
    /// Its last thread had woken it for all input before this.
    seen: Instant,
    /// When its first turn here ended. This thread has watched its sockets since.
    arrived: Option<Instant>,
    /// How long it had been paused in all by then, and how long this thread had.
    paused: (Duration, Duration),
}

impl Turns {
    /// A time before which all input has woken the task.
    fn seen(&self) -> Instant {
        let seen = self.heartbeat.beats().previous;
        let moved = self.moved.as_ref().filter(|it| it.arrived.is_none_or(|at| seen <= at));
        moved.map_or(seen, |moved| moved.seen.min(seen))
    }

    /// How long its threads have been paused in all.
    fn paused(&self, now: Instant) -> Duration {
        let (own, others) = self.moved.as_ref().map(|it| it.paused).unwrap_or_default();
        (own + self.heartbeat.paused(now)).saturating_sub(others)
    }
}

impl Watch {
    /// Runs the task, unless it is evicted.
    pub(crate) fn run<F: Future + Unpin>(
        self: Arc<Self>,
        mut task: F,
    ) -> impl Future<Output = Option<F::Output>> {
        let waker = Waker::from(self.clone());
        std::future::poll_fn(move |cx| {
            let mut turns = self.turns();
            if turns.is_evicted {
                return Poll::Ready(None);
            }
            turns.task.clone_from(cx.waker());
            turns.current = turns.next.take().unwrap_or_else(|| turns.seen());
            let is_arriving = turns.moved.as_ref().is_some_and(|it| it.arrived.is_none());
            drop(turns);
            let polled = Pin::new(&mut task).poll(&mut Context::from_waker(&waker));
            if is_arriving {
                self.turns().moved.iter_mut().for_each(|it| it.arrived = Some(Instant::now()));
            }
            polled.map(Some)
        })
    }

    /// Notes that the task's later turns are on the thread that has this heartbeat.
    pub(crate) fn move_to(&self, heartbeat: &Arc<Heartbeat>) {
        let (now, mut turns) = (Instant::now(), self.turns());
        let (seen, paused) = (turns.seen(), (turns.paused(now), heartbeat.paused(now)));
        // Input that has woken it here will do so again only once the other thread watches its socket.
        let seen = turns.next.map_or(seen, |next| next.min(seen)).min(turns.current);
        turns.moved = Some(Moved { seen, arrived: None, paused }.into());
        turns.heartbeat = heartbeat.clone();
    }

    pub(crate) fn evict(&self) {
        let mut turns = self.turns();
        turns.is_evicted = true;
        turns.task.wake_by_ref();
    }

    /// The input that this turn finds came no earlier, unless the last turn left some unread.
    pub(crate) fn since(&self) -> Instant {
        self.turns().current
    }

    fn turns(&self) -> MutexGuard<'_, Turns> {
        self.0.lock().expect("never poisoned")
    }
}

impl Wake for Watch {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        let mut turns = self.turns();
        if turns.next.is_none() {
            turns.next = Some(turns.seen());
        }
        turns.task.wake_by_ref();
        turns.heartbeat.1.get().into_iter().for_each(|it| it.rouse());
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
        let (woken, paused) = {
            let turns = self.watch.turns();
            (turns.current, turns.paused(now))
        };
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

/// The second thread has not been paused, and can't know of input until the task has had a turn there.
#[tokio::test(start_paused = true)]
async fn input_is_no_younger_for_a_move_to_another_thread() {
    let (began, watch) = (Instant::now(), Heartbeat::start(&Handle::current()).watch());
    let mut task = watch.clone().run(std::future::pending::<()>());
    tokio::time::advance(4 * LONGEST_WAIT).await;
    watch.move_to(&Heartbeat::start(&Handle::current()));
    for is_old in [true, true, false] {
        sleep(4 * BEAT).await;
        assert!(futures_util::FutureExt::now_or_never(&mut task).is_none());
        assert_eq!(watch.since() == began, is_old);
        assert_eq!(watch.turns().paused(Instant::now()), 4 * LONGEST_WAIT);
        if watch.turns().moved.as_ref().is_some_and(|it| it.arrived == Some(Instant::now())) {
            // The socket's first event there.
            watch.wake_by_ref();
        }
    }
}
