//! Remembers how many keys a long restore has put.
//!
//! That is only a claim, since the keys may have changed again. A restore that goes by it checks every key at its end,
//! like any other.

use std::path::PathBuf;

use quorate_client::{Client, Id};

use crate::bulk::checkpoint::{Checkpoint, Left};
use crate::output::note;

/// It is saved each time that this many keys or bytes have been put.
const KEYS: u64 = 1 << 17;
const BYTES: usize = 64 << 20;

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

    /// How many keys an earlier run of this job had put.
    pub(super) fn read(&self) -> anyhow::Result<u64> {
        Ok(
            match self
                .checkpoint
                .as_ref()
                .filter(|it| it.exists())
                .map(Checkpoint::read::<(Id, u64)>)
                .transpose()?
            {
                Some(Left::State((job, done))) if job == self.job => done,
                _ => 0,
            },
        )
    }

    /// Counts a key of this weight, and says whether it is time to save.
    pub(super) fn is_due_after(&mut self, bytes: usize) -> bool {
        let (keys, all_bytes) = &mut self.since;
        (*keys, *all_bytes) = (*keys + 1, *all_bytes + bytes);
        *keys >= KEYS || *all_bytes >= BYTES
    }

    /// A backup may be on a disk that can't be written, so a failure only costs a later run time.
    pub(super) fn save(&mut self, done: u64) {
        self.since = (0, 0);
        if let Some(Err(error)) = self.checkpoint.as_mut().map(|it| it.save(&(self.job, done))) {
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
