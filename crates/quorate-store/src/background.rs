//! A background thread that ends when its handle is dropped.

use std::cell::Cell;
use std::io;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

/// Waking costs as much as checking a tenth of a megabyte.
const SHORTEST_PAUSE: Duration = Duration::from_millis(250);

pub struct Background(Option<(SyncSender<()>, JoinHandle<()>)>);

/// The handle was dropped.
pub struct Stopped;

/// How a background thread waits.
pub struct Pacer {
    wakes: Receiver<()>,
    /// The sleep that has been put off.
    owed: Cell<Duration>,
}

impl Background {
    pub fn spawn(
        name: &str,
        work: impl FnOnce(&Pacer) -> Result<(), Stopped> + Send + 'static,
    ) -> io::Result<Self> {
        let (alive, watch) = mpsc::sync_channel(1);
        let thread = thread::Builder::new().name(name.into()).spawn(move || {
            let _ = work(&Pacer { wakes: watch, owed: Cell::default() });
        })?;
        Ok(Self(Some((alive, thread))))
    }

    /// Cuts the thread's current or next sleep short.
    pub fn wake(&self) {
        if let Some((alive, _)) = &self.0 {
            _ = alive.try_send(());
        }
    }
}

impl Drop for Background {
    fn drop(&mut self) {
        if let Some((alive, thread)) = self.0.take() {
            drop(alive);
            let _ = thread.join();
        }
    }
}

impl Pacer {
    pub fn sleep(&self, time: Duration) -> Result<(), Stopped> {
        match self.wakes.recv_timeout(time) {
            Err(RecvTimeoutError::Disconnected) => Err(Stopped),
            _ => Ok(()),
        }
    }

    /// Keeps the scrub of a small store from spinning.
    pub fn rest_between_scrubs(&self, bytes_per_second: u64) -> Result<(), Stopped> {
        self.spend(64 << 20, bytes_per_second)
    }

    /// Waits as long as `bytes` take at `bytes_per_second`, which must not be zero. Short waits are added up.
    pub fn spend(&self, bytes: u64, bytes_per_second: u64) -> Result<(), Stopped> {
        let time = Duration::from_secs_f64(bytes as f64 / bytes_per_second as f64);
        self.owed.update(|owed| owed + time);
        self.sleep(if self.owed.get() < SHORTEST_PAUSE { Duration::ZERO } else { self.owed.take() })
    }
}
