//! Remembers how far a command got, so that running it again resumes it.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use quorate_client::Client;
use quorate_protocol::crypto::Cluster;
use quorate_protocol::record::Namespace;

const INTERVAL: Duration = Duration::from_secs(2);

/// A checkpoint file. It holds no name or value.
pub(super) struct Checkpoint {
    path: PathBuf,
    kind: &'static str,
    subject: (Cluster, Namespace),
    saved: Instant,
}

impl Checkpoint {
    pub(super) fn new(path: PathBuf, kind: &'static str, client: &Client) -> Self {
        let subject = (client.map().cluster, client.namespace());
        Self { path, kind, subject, saved: Instant::now() }
    }

    /// What an interrupted run saved, if there was one.
    pub(super) fn load<T: BorshDeserialize>(&self) -> Result<Option<T>> {
        let (subject, state) = match quorate_files::read_public(&self.path, self.kind) {
            Err(error) if error.is_not_found() => return Ok(None),
            read => read?,
        };
        let path = &self.path;
        ensure!(
            self.subject == subject,
            "{path:?} is for another namespace; delete it to start anew"
        );
        Ok(Some(state))
    }

    pub(super) fn is_due(&self) -> bool {
        self.saved.elapsed() >= INTERVAL
    }

    pub(super) fn save(&mut self, state: &impl BorshSerialize) -> Result<()> {
        quorate_files::write_public(&self.path, self.kind, &(self.subject, state))?;
        self.saved = Instant::now();
        Ok(())
    }

    /// Ends a finished run, which has saved at least once.
    pub(super) fn remove(self) -> Result<()> {
        quorate_files::remove(&self.path).with_context(|| format!("can't remove {:?}", self.path))
    }
}
