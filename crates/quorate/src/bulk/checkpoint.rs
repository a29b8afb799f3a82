//! Remembers how far a command got, so that running it again resumes it.
//!
//! A checkpoint is only a claim, which a job checks against the work that it describes.

use std::io::{self, ErrorKind, Read};
use std::path::PathBuf;
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use quorate_client::Client;
use quorate_files::Cause;
use quorate_protocol::crypto::Cluster;
use quorate_protocol::record::{Id, Namespace};
use sha2::{Digest, Sha256};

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
}

/// What an interrupted run left.
pub(super) enum Left<T> {
    Nothing,
    Damaged,
    State(T),
}

/// All the bytes that are left.
struct Rest(Vec<u8>);

impl BorshDeserialize for Rest {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let mut bytes = Vec::new();
        reader.read_to_end(&mut bytes).map(|_| Self(bytes))
    }
}

impl Checkpoint {
    pub(super) fn new(path: PathBuf, kind: &'static str, client: &Client) -> Self {
        let subject = (client.map().cluster, client.namespace());
        Self { path, kind, subject }
    }

    pub(super) fn exists(&self) -> bool {
        self.path.symlink_metadata().is_ok()
    }

    /// It fails if the file is another job's, or no checkpoint.
    pub(super) fn read<T: BorshDeserialize>(&self) -> Result<Left<T>> {
        let path = &self.path;
        let read = quorate_files::read_public(path, self.kind);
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

    /// The same, for a state that may be any release's.
    pub(super) fn read_any(&self) -> Result<Left<Vec<u8>>> {
        Ok(match self.read()? {
            Left::State(Rest(bytes)) => Left::State(bytes),
            Left::Nothing => Left::Nothing,
            Left::Damaged => Left::Damaged,
        })
    }

    pub(super) fn save(&mut self, state: &impl BorshSerialize) -> Result<()> {
        Ok(quorate_files::write_unshared(&self.path, self.kind, &(self.subject, now(), state))?)
    }

    /// Ends a finished run. Another copy of the job may have removed the file already.
    pub(super) fn remove(self) -> Result<()> {
        match quorate_files::remove(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            removed => removed.with_context(|| format!("can't remove {:?}", self.path)),
        }
    }
}
