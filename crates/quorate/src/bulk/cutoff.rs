//! Decides which keys of a backup or an export have expired since. Those count as keys that it lacks.

use std::sync::OnceLock;

use anyhow::{Context, Result};
use quorate_client::{Client, Error};
use quorate_protocol::time::Micros;

/// One time for all readings of a backup, so that each gives the same keys.
///
/// It is the servers' time and not the backup's, since a wrong clock may have dated that. It is read at the first deadline,
/// so that a job with none needs no clock.
pub(super) struct Cutoff<'a> {
    client: &'a Client,
    time: OnceLock<Result<Micros, Error>>,
}

impl<'a> Cutoff<'a> {
    /// A run that resumes takes the time of the `earlier` one.
    pub(super) fn new(client: &'a Client, earlier: Option<Micros>) -> Self {
        Self { client, time: earlier.map_or_else(OnceLock::new, |time| Ok(time).into()) }
    }

    pub(super) fn has_passed(&self, deadline: Option<Micros>) -> Result<bool> {
        let Some(deadline) = deadline else { return Ok(false) };
        let time = self.time.get_or_init(|| Ok(self.client.times([]).wait()?.earlier));
        Ok(deadline <= time.clone().context("can't tell which keys have expired")?)
    }

    /// Its time, if a deadline has needed that.
    pub(super) fn time(&self) -> Option<Micros> {
        self.time.get().cloned()?.ok()
    }
}
