//! Reads a namespace for `list`, `export` and `backup`.

use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use quorate_client::{Client, Entry, Scan, ScanPosition};
use serde_json::json;

use super::checkpoint::now;
use crate::output::{count, note, say};

#[derive(Debug, clap::Args)]
pub(super) struct Reading {
    /// Leave out records that don't decrypt, such as a thief may have written, instead of stopping
    #[arg(long)]
    skip_unreadable: bool,
}

/// What a job has read, in all of its runs.
#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct Tally {
    pub(super) position: ScanPosition,
    pub(super) keys: u64,
    skipped: u64,
    /// When its first run began.
    pub(super) began: u64,
}

impl Default for Tally {
    fn default() -> Self {
        Self { position: ScanPosition::default(), keys: 0, skipped: 0, began: now() }
    }
}

pub(super) fn date(seconds: u64) -> String {
    humantime::format_rfc3339_seconds(SystemTime::UNIX_EPOCH + Duration::from_secs(seconds))
        .to_string()
}

impl Reading {
    /// Goes on from `earlier`. A large group's ids are sorted in `$TMPDIR`, or else in `scratch`.
    pub(super) fn start(&self, client: &Client, earlier: Tally, scratch: &Path) -> Result<Source> {
        let chosen = std::env::var_os("TMPDIR").filter(|dir| !dir.is_empty());
        if let Some(dir) = &chosen {
            tempfile::tempfile_in(dir)
                .with_context(|| format!("can't write in TMPDIR, {dir:?}"))?;
        }
        let scratch = chosen.map_or(scratch.into(), Into::into);
        let scan = client.scan_from(earlier.position.clone()).temp_dir(scratch);
        let scan = if self.skip_unreadable { scan.skip_unreadable() } else { scan };
        Ok(Source { scan, keys: earlier.keys, earlier })
    }
}

/// However the command ends, dropping this says how many records were left out.
pub(super) struct Source {
    scan: Scan,
    earlier: Tally,
    keys: u64,
}

impl Source {
    pub(super) fn next(&mut self) -> Result<Option<Entry>> {
        let entry = self.scan.wait_next().transpose().map_err(|error| {
            let is_unreadable = error.reason().is_unreadable_record();
            let error = anyhow::Error::from(error);
            if is_unreadable {
                error.context("a record is unreadable; --skip-unreadable leaves out such records")
            } else {
                error
            }
        })?;
        self.keys += u64::from(entry.is_some());
        Ok(entry)
    }

    pub(super) fn keys(&self) -> u64 {
        self.keys
    }

    fn skipped(&self) -> u64 {
        self.earlier.skipped + self.scan.skipped()
    }

    pub(super) fn tally(&self) -> Tally {
        let (position, began) = (self.scan.position(), self.earlier.began);
        Tally { position, keys: self.keys, skipped: self.skipped(), began }
    }

    /// Says that the job has finished, and whether a part of it is from earlier runs.
    pub(super) fn report(&self, json: bool, verb: &str, path: &Path) -> Result<()> {
        let mut summary = json!({ "keys": self.keys });
        if self.earlier.position != ScanPosition::default() {
            let (keys, began) =
                (count(self.earlier.keys as usize, "key"), date(self.earlier.began));
            note(format_args!(
                "This is not a current copy: an earlier run, which began at {began}, read {keys}. \
                 It lacks later changes to those, and may lack keys that were created since."
            ));
            summary["resumed_from"] = began.into();
        }
        if self.skipped() > 0 {
            summary["skipped"] = self.skipped().into();
        }
        let keys = count(self.keys as usize, "key");
        if json {
            say(summary)?
        } else {
            note(format_args!("{verb} {keys} to {path:?}."))
        }
        Ok(())
    }
}

impl Drop for Source {
    fn drop(&mut self) {
        if let skipped @ 1.. = self.skipped() {
            note(format_args!("Left out {}.", count(skipped as usize, "unreadable record")));
        }
    }
}
