//! Notices when a thread has not run, as when its process was stopped or swapped out.
//!
//! What such a thread then reads may have lain in its socket all the while. The sender may have given
//! up, and written a newer value through another gateway.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::runtime::Handle;
use tokio::time::{Instant, sleep};

const BEAT: Duration = Duration::from_millis(50);
/// A longer gap between two beats is a pause.
const LONGEST_GAP: Duration = Duration::from_millis(250);
/// A pause counts for two more beats, in which the thread reads the sockets that became ready. While
/// tasks still queue for the thread, it counts for up to 40.
const CATCH_UP_BEATS: std::ops::RangeInclusive<u32> = 2..=40;

pub(crate) struct Heartbeat(Mutex<State>);

struct State {
    last_beat: Instant,
    /// The pause that the thread is catching up on, if any.
    pause: Duration,
    beats_since_pause: u32,
    /// All pauses before the last beat.
    total: Duration,
}

impl Heartbeat {
    /// Starts watching the one thread of `runtime`.
    pub(crate) fn start(runtime: &Handle) -> Arc<Self> {
        let state = State {
            last_beat: Instant::now(),
            pause: Duration::ZERO,
            beats_since_pause: 0,
            total: Duration::ZERO,
        };
        let heartbeat = Arc::new(Self(Mutex::new(state)));
        runtime.spawn(heartbeat.clone().beat());
        heartbeat
    }

    /// How long input that is read now may have waited for the thread.
    pub(crate) fn delay(&self, now: Instant) -> Duration {
        self.delay_and_total(now).0
    }

    /// The same, and how long the thread has been paused in all.
    pub(crate) fn delay_and_total(&self, now: Instant) -> (Duration, Duration) {
        let state = self.state();
        (state.pause.max(state.gap(now)), state.total + state.gap(now))
    }

    async fn beat(self: Arc<Self>) {
        loop {
            sleep(BEAT).await;
            let (now, mut state) = (Instant::now(), self.state());
            let is_behind = Handle::current().metrics().global_queue_depth() > 0;
            let beats = if is_behind { CATCH_UP_BEATS.end() } else { CATCH_UP_BEATS.start() };
            state.beats_since_pause += 1;
            let gap = state.gap(now);
            state.total += gap;
            if gap > state.pause || state.beats_since_pause >= *beats {
                (state.pause, state.beats_since_pause) = (gap, 0);
            }
            state.last_beat = now;
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("never poisoned")
    }
}

impl State {
    /// The time since the last beat, if that is a pause.
    fn gap(&self, now: Instant) -> Duration {
        Some(now - self.last_beat).filter(|gap| *gap > LONGEST_GAP).unwrap_or_default()
    }
}
