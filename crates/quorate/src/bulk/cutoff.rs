//! Decides which keys of a backup or an export have expired since. Those count as keys that it lacks.

use std::sync::OnceLock;

use anyhow::{Context, Result};
use quorate_client::{Cause, Client, Error, Reason};
use quorate_protocol::time::{MILLISECOND, Micros, Now};

/// One time for all readings of a backup, so that each gives the same keys.
///
/// It is the servers' time and not the backup's, since a wrong clock may have dated that. It is read at the first deadline,
/// so that a job with none needs no clock.
pub(super) struct Cutoff<'a> {
    client: &'a Client,
    time: OnceLock<Result<Reading, Error>>,
}

struct Reading {
    /// The servers' clocks have reached it.
    time: Micros,
    /// If this machine's clock is wrong, a time that theirs have not reached, and the error for a deadline before that.
    doubt: Option<(Micros, Error)>,
}

impl Reading {
    fn take(client: &Client) -> Result<Self, Error> {
        let asked = Now::read().wall;
        let error = match client.times([]).wait() {
            Ok(times) => return Ok(Self { time: times.earlier, doubt: None }),
            Err(error) => error,
        };
        let Reason::Protocol(Cause::ClockSkew { millis, .. }) = *error.reason() else {
            return Err(error);
        };
        let (skew, now) = ((millis + 1).saturating_mul(MILLISECOND), Now::read().wall);
        let doubt = Some((asked.max(now).saturating_add(skew), error));
        Ok(Self { time: asked.min(now).saturating_sub(skew), doubt })
    }
}

impl<'a> Cutoff<'a> {
    /// A run that resumes takes the time of the `earlier` one.
    pub(super) fn new(client: &'a Client, earlier: Option<Micros>) -> Self {
        let earlier = earlier.map(|time| Reading { time, doubt: None });
        Self { client, time: earlier.map_or_else(OnceLock::new, |it| Ok(it).into()) }
    }

    pub(super) fn has_passed(&self, deadline: Option<Micros>) -> Result<bool> {
        let Some(deadline) = deadline else { return Ok(false) };
        match self.time.get_or_init(|| Reading::take(self.client)) {
            Ok(Reading { time, .. }) if deadline <= *time => Ok(true),
            Ok(Reading { doubt: Some((end, error)), .. }) if deadline <= *end => Err(error.clone()),
            Ok(_) => Ok(false),
            Err(error) => Err(error.clone()),
        }
        .context("can't tell which keys have expired")
    }

    /// Its time, if a deadline has needed that.
    pub(super) fn time(&self) -> Option<Micros> {
        Some(self.time.get()?.as_ref().ok()?.time)
    }
}
