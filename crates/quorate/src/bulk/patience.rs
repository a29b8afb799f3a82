//! Decides how long a copy waits for the cluster.

use std::time::{Duration, Instant};

use quorate_client::{Error, ErrorKind};

use crate::output::note;

const PAUSE: Duration = Duration::from_millis(500);

/// A backup that follows waits for ever. Another copy waits out a fault for as long as it had worked.
#[derive(Clone, Copy)]
pub(super) struct Patience {
    is_endless: bool,
    began: Instant,
    /// When it last got on, and when the present fault first showed.
    worked_at: Instant,
    failed_at: Option<Instant>,
}

impl Patience {
    pub(super) fn new(is_endless: bool) -> Self {
        let began = Instant::now();
        Self { is_endless, began, worked_at: began, failed_at: None }
    }

    pub(super) fn has_worked(&mut self) {
        (self.worked_at, self.failed_at) = (Instant::now(), None);
    }

    /// Gives the error back, unless the call is to be made again.
    pub(super) fn bear(&mut self, error: Error) -> Result<(), Error> {
        let waited = self.failed_at.get_or_insert_with(Instant::now).elapsed();
        let may_pass = error.is_retryable() || self.is_endless && error.kind() == ErrorKind::Clock;
        if !may_pass || !self.is_endless && waited >= self.worked_at - self.began {
            return Err(error);
        }
        note(format_args!("Trying again: {error}"));
        std::thread::sleep(PAUSE);
        Ok(())
    }
}
