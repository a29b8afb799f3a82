//! The machine's monotonic clock, which all its processes share, in nanoseconds.

use std::io;
use std::time::Duration;

use rustix::time::{
    ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, clock_gettime,
    timerfd_create, timerfd_settime,
};
use tokio::io::AsyncReadExt;
use tokio::net::unix::pipe::Receiver;

pub const MILLISECOND: u64 = 1_000_000;
pub const SECOND: u64 = 1_000_000_000;

pub fn now() -> u64 {
    let time = clock_gettime(ClockId::Monotonic);
    time.tv_sec as u64 * SECOND + time.tv_nsec as u64
}

pub fn nanos(duration: Duration) -> u64 {
    duration.as_nanos() as u64
}

pub fn sleep_until(time: u64) {
    std::thread::sleep(Duration::from_nanos(time.saturating_sub(now())));
}

/// A periodic timer. Tokio's own rounds up to a millisecond, which would count as latency.
pub struct Ticker(Receiver);

impl Ticker {
    pub fn new(first: u64, period: u64) -> io::Result<Self> {
        let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::NONBLOCK)?;
        // A timer reads like a pipe.
        let ticker = Self(Receiver::from_owned_fd_unchecked(timer)?);
        ticker.set(first, period)?;
        Ok(ticker)
    }

    /// Replaces its times. With a period of 0 it ticks once, and with both 0 never.
    pub fn set(&self, first: u64, period: u64) -> io::Result<()> {
        let spec = |time| Timespec { tv_sec: (time / SECOND) as _, tv_nsec: (time % SECOND) as _ };
        let times = Itimerspec { it_interval: spec(period), it_value: spec(first) };
        timerfd_settime(&self.0, TimerfdTimerFlags::ABSTIME, &times)?;
        Ok(())
    }

    /// Waits for the next tick. Missed ticks count as one.
    pub async fn tick(&mut self) -> io::Result<()> {
        // A short read tells Tokio that nothing more is waiting, which saves a system call.
        self.0.read(&mut [0; 16]).await.map(drop)
    }
}
