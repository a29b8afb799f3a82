//! Waiting for sockets, for another thread, or for a time finer than epoll's milliseconds.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use mio::event::{Event, Source};
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};

const WAKER: Token = Token(usize::MAX);
const TIMER: Token = Token(usize::MAX - 1);
/// How many events one system call fetches, and how many such calls one wait makes.
const EVENTS: usize = 1024;
const MOST_FETCHES: usize = 32;
/// The timer is left alone if it would be no later than this.
const SLACK: Duration = Duration::from_micros(20);
/// It is also left alone if it would be early, until it is this near. A needless wake-up costs more than setting it.
const NEAR: Duration = Duration::from_millis(20);

/// Ends a wait in [`Endpoint::poll`](crate::Endpoint::poll) from another thread. Push to your
/// queue before waking, and drain it after each poll.
#[derive(Clone, Debug)]
pub struct Waker(Arc<(mio::Waker, AtomicBool)>);

impl Waker {
    /// Makes the current or next poll return. Repeats before it does cost no system call.
    pub fn wake(&self) {
        let (waker, pending) = &*self.0;
        if !pending.swap(true, Ordering::AcqRel) {
            waker.wake().expect("writing to an open eventfd can't fail");
        }
    }
}

pub(crate) struct Poller {
    poll: Poll,
    events: Events,
    waker: Waker,
    timer: OwnedFd,
    armed: Option<Instant>,
}

impl Poller {
    pub(crate) fn new() -> io::Result<Self> {
        let poll = Poll::new()?;
        let waker = mio::Waker::new(poll.registry(), WAKER)?;
        let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        poll.registry().register(&mut SourceFd(&timer.as_raw_fd()), TIMER, Interest::READABLE)?;
        let waker = Waker(Arc::new((waker, AtomicBool::new(false))));
        Ok(Self { poll, events: Events::with_capacity(EVENTS), waker, timer, armed: None })
    }

    pub(crate) fn waker(&self) -> &Waker {
        &self.waker
    }

    /// Watches `source`, edge-triggered, until it is closed.
    pub(crate) fn watch(&self, source: &mut impl Source, id: u64) -> io::Result<()> {
        let both = Interest::READABLE | Interest::WRITABLE;
        self.poll.registry().register(source, Token(id as usize), both)
    }

    /// Setting the timer is a system call, and a busy loop's deadline moves on every turn.
    fn must_set_timer(&self, now: Instant, deadline: Instant) -> bool {
        self.armed.is_none_or(|armed| {
            armed > deadline + SLACK || armed + SLACK < deadline && armed < now + NEAR
        })
    }

    /// Waits until `deadline` at the latest.
    pub(crate) fn wait(
        &mut self,
        now: Instant,
        deadline: Option<Instant>,
        mut ready: impl FnMut(u64, &Event),
    ) -> io::Result<()> {
        let mut timeout = None;
        match deadline {
            Some(deadline) if deadline <= now => timeout = Some(Duration::ZERO),
            Some(deadline) if self.must_set_timer(now, deadline) => {
                let once = Itimerspec {
                    it_interval: Timespec::default(),
                    it_value: (deadline - now).try_into().map_err(io::Error::other)?,
                };
                timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once)?;
                self.armed = Some(deadline);
            }
            _ => {}
        }
        // It takes all that are ready, so that the endpoint picks who goes first.
        for _ in 0..MOST_FETCHES {
            match self.poll.poll(&mut self.events, timeout) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => break,
                result => result?,
            }
            for event in &self.events {
                match event.token() {
                    // A swap, so that this thread sees what was queued before a skipped wake.
                    WAKER => _ = self.waker.0.1.swap(false, Ordering::AcqRel),
                    TIMER => self.armed = None,
                    Token(id) => ready(id as u64, event),
                }
            }
            if self.events.iter().count() < EVENTS {
                break;
            }
            timeout = Some(Duration::ZERO);
        }
        Ok(())
    }
}

#[test]
fn a_deadline_that_has_been_put_off_wakes_nobody() {
    let mut poller = Poller::new().unwrap();
    let mut wait = |time, is_woken| {
        let now = Instant::now();
        if is_woken {
            poller.waker().wake();
        }
        poller.wait(now, Some(now + time), |_, _| {}).unwrap();
        now.elapsed()
    };
    wait(NEAR / 2, true);
    assert!(wait(5 * NEAR, false) >= 5 * NEAR);
}
