//! Remembers how far a command got, so that running it again resumes it.
//!
//! A checkpoint is only a claim, which an import checks against the work that it describes. That of an
//! export or backup holds nothing, and only marks unfinished files as the command's own.

use std::io::ErrorKind;
use std::path::PathBuf;
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use quorate_client::Client;
use quorate_files::Cause;
use quorate_protocol::crypto::Cluster;
use quorate_protocol::record::{Id, Namespace};
use sha2::{Digest, Sha256};

use super::folder::Folder;

const IN_BACKUP: &str = "checkpoint";

/// A time, in whole seconds since 1970.
pub(super) fn now() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

/// Stands for plaintext in a checkpoint. It is keyed, so its reader can't test guesses against it.
pub(super) fn fingerprint(client: &Client, plaintext: &Sha256) -> Id {
    client.id([b"quorate checkpoint ", &plaintext.clone().finalize()[..]].concat())
}

/// A checkpoint file. It holds no name or value.
pub(super) struct Checkpoint<'a> {
    path: PathBuf,
    /// Present if it is a backup's.
    folder: Option<&'a Folder>,
    kind: &'static str,
    subject: (Cluster, Namespace),
}

/// What an interrupted run left.
pub(super) enum Left<T> {
    Nothing,
    Damaged,
    State(T),
}

impl<'a> Checkpoint<'a> {
    pub(super) fn new(path: PathBuf, kind: &'static str, client: &Client) -> Self {
        let subject = (client.map().cluster, client.namespace());
        Self { path, folder: None, kind, subject }
    }

    pub(super) fn of_backup(folder: &'a Folder, client: &Client) -> Self {
        let plain = Self::new(folder.path.join(IN_BACKUP), "backup-checkpoint", client);
        Self { folder: Some(folder), ..plain }
    }

    pub(super) fn exists(&self) -> bool {
        self.folder.map_or_else(|| self.path.symlink_metadata().is_ok(), |f| f.has(IN_BACKUP))
    }

    /// It fails if the file is another job's, or no checkpoint.
    pub(super) fn read<T: BorshDeserialize>(&self) -> Result<Left<T>> {
        let path = &self.path;
        let read = match self.folder {
            Some(_) if !self.exists() => return Ok(Left::Nothing),
            Some(folder) => folder.read_line(IN_BACKUP, self.kind)?,
            None => quorate_files::read_public(path, self.kind),
        };
        let (subject, _saved, state): (_, u64, T) = match read {
            Err(error) if error.is_not_found() => return Ok(Left::Nothing),
            Err(error) if matches!(error.cause, Cause::Damaged) => return Ok(Left::Damaged),
            read => read?,
        };
        ensure!(
            self.subject == subject,
            "{path:?} is for another namespace; delete it to start anew"
        );
        Ok(Left::State(state))
    }

    pub(super) fn save(&mut self, state: &impl BorshSerialize) -> Result<()> {
        let payload = (self.subject, now(), state);
        match self.folder {
            Some(folder) => {
                let line = quorate_files::public_line(self.kind, &payload);
                folder.write(IN_BACKUP, line.as_bytes(), 0o600)?;
            }
            None => quorate_files::write_unshared(&self.path, self.kind, &payload)?,
        }
        Ok(())
    }

    /// Ends a finished run. Another copy of the job may have removed the file already.
    pub(super) fn remove(self) -> Result<()> {
        if let Some(folder) = self.folder {
            return folder.remove(IN_BACKUP);
        }
        match quorate_files::remove(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            removed => removed.with_context(|| format!("can't remove {:?}", self.path)),
        }
    }
}
