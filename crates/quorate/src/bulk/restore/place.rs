//! Remembers how many keys a long restore has put.
//!
//! That is only a claim, since the keys may have changed again. A restore that goes by it checks every key at its end,
//! like any other.

use std::path::PathBuf;

use borsh::{BorshDeserialize, BorshSerialize};
use quorate_client::{Client, Id};
use quorate_protocol::time::Micros;

use crate::bulk::checkpoint::{Checkpoint, Left};
use crate::output::note;

/// It is saved each time that this many keys or bytes have been put.
const KEYS: u64 = 1 << 17;
const BYTES: usize = 64 << 20;

/// How far a run has come.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Reached {
    /// How many keys it has put.
    pub(super) done: u64,
    /// Its [cutoff](crate::bulk::cutoff), on which the numbers of the keys depend.
    pub(super) cutoff: Option<Micros>,
}

pub(super) struct Place {
    /// Absent if the restore can't go by one.
    checkpoint: Option<Checkpoint>,
    /// Stands for the restore point and the options.
    job: Id,
    /// What has been put since it was last saved.
    since: (u64, usize),
}

impl Place {
    pub(super) fn new(path: Option<PathBuf>, client: &Client, job: Id) -> Self {
        let checkpoint = path.map(|path| Checkpoint::new(path, "restore-checkpoint", client));
        Self { checkpoint, job, since: (0, 0) }
    }

    /// How far an earlier run of this job had come. One of release 0.5.0 numbered the keys otherwise, and does not count.
    pub(super) fn read(&self) -> anyhow::Result<Reached> {
        let checkpoint = self.checkpoint.as_ref().filter(|it| it.exists());
        let Some(Left::State(bytes)) = checkpoint.map(Checkpoint::read_any).transpose()? else {
            return Ok(Reached::default());
        };
        let own = borsh::from_slice::<(Id, Reached)>(&bytes).ok().filter(|it| it.0 == self.job);
        Ok(own.map(|it| it.1).unwrap_or_default())
    }

    /// Counts a key of this weight, and says whether it is time to save.
    pub(super) fn is_due_after(&mut self, bytes: usize) -> bool {
        let (keys, all_bytes) = &mut self.since;
        (*keys, *all_bytes) = (*keys + 1, *all_bytes + bytes);
        *keys >= KEYS || *all_bytes >= BYTES
    }

    /// A backup may be on a disk that can't be written, so a failure only costs a later run time.
    pub(super) fn save(&mut self, reached: Reached) {
        self.since = (0, 0);
        if let Some(Err(error)) = self.checkpoint.as_mut().map(|it| it.save(&(self.job, reached))) {
            note(format_args!(
                "A second run would read every key again; see --checkpoint: {error:#}"
            ));
            self.checkpoint = None;
        }
    }

    pub(super) fn remove(self) -> anyhow::Result<()> {
        self.checkpoint.filter(Checkpoint::exists).map_or(Ok(()), Checkpoint::remove)
    }
}
