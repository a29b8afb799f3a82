//! Remembers how far a command got, so that running it again resumes it.
//!
//! A checkpoint is only a claim. Each command checks it against the work that it describes, and
//! starts anew if that work is gone.

use std::io::ErrorKind;
use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use quorate_client::Client;
use quorate_files::Cause;
use quorate_protocol::crypto::Cluster;
use quorate_protocol::record::{Id, Namespace};
use sha2::{Digest, Sha256};

use crate::output::note;

const INTERVAL: Duration = Duration::from_secs(2);
/// A job that has stood still for longer starts anew, so that tomorrow's run holds none of today's.
const LIFETIME: Duration = Duration::from_secs(3600);

/// A time, in whole seconds since 1970.
pub(super) fn now() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

/// Stands for plaintext in a checkpoint. It is keyed, so its reader can't test guesses against it.
pub(super) fn fingerprint(client: &Client, plaintext: &Sha256) -> Id {
    client.id([b"quorate checkpoint ", &plaintext.clone().finalize()[..]].concat())
}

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

    pub(super) fn exists(&self) -> bool {
        self.path.symlink_metadata().is_ok()
    }

    /// What an interrupted run saved, unless that is missing, damaged or old. It fails if the file
    /// is another job's, or no checkpoint.
    pub(super) fn load<T: BorshDeserialize>(&self) -> Result<Option<T>> {
        let path = &self.path;
        let (subject, saved, state): (_, u64, T) = match quorate_files::read_public(path, self.kind)
        {
            Err(error) if error.is_not_found() => return Ok(None),
            Err(error) if matches!(error.cause, Cause::Damaged) => {
                note(format_args!("{path:?} can't be read, so the job starts anew."));
                return Ok(None);
            }
            read => read?,
        };
        ensure!(
            self.subject == subject,
            "{path:?} is for another namespace; delete it to start anew"
        );
        if now().abs_diff(saved) > LIFETIME.as_secs() {
            note(format_args!("{path:?} is over an hour old, so the job starts anew."));
            return Ok(None);
        }
        Ok(Some(state))
    }

    pub(super) fn is_due(&self) -> bool {
        self.saved.elapsed() >= INTERVAL
    }

    pub(super) fn save(&mut self, state: &impl BorshSerialize) -> Result<()> {
        quorate_files::write_unshared(&self.path, self.kind, &(self.subject, now(), state))?;
        self.saved = Instant::now();
        Ok(())
    }

    /// Ends a finished run. Another copy of the job may have removed the file already.
    pub(super) fn remove(self) -> Result<()> {
        match quorate_files::remove(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            removed => removed.with_context(|| format!("can't remove {:?}", self.path)),
        }
    }
}
