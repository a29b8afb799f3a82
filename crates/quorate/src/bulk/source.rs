//! Reads a namespace for `list`, `export` and `backup`.

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use quorate_client::cut::Cut;
use quorate_client::{Client, Entry, Error, Scan, ScanPosition};
use serde_json::json;

use super::Progress;
use super::checkpoint::now;
use super::stamp::Stamp;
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

/// Temporary files go to `$TMPDIR`, or else to `scratch`.
fn temp_dir(scratch: &Path) -> Result<PathBuf> {
    let Some(dir) = std::env::var_os("TMPDIR").filter(|dir| !dir.is_empty()) else {
        return Ok(scratch.into());
    };
    tempfile::tempfile_in(&dir).with_context(|| format!("can't write in TMPDIR, {dir:?}"))?;
    Ok(dir.into())
}

impl Reading {
    /// Reads each key at its own moment, and goes on from `earlier`.
    pub(super) fn start(&self, client: &Client, earlier: Tally, scratch: &Path) -> Result<Source> {
        let scan = client.scan_from(earlier.position.clone()).temp_dir(temp_dir(scratch)?);
        let scan = if self.skip_unreadable { scan.skip_unreadable() } else { scan };
        Ok(self.source(client, Reader::Scan(scan), earlier))
    }

    /// Takes a snapshot. If it can't, or the job has a `stamp` from an earlier run that could not,
    /// it reads each key at its own moment, and fails at the end if a transaction has committed.
    pub(super) fn start_copy(
        &self,
        client: &Client,
        (earlier, stamp): (Tally, Option<Stamp>),
        scratch: &Path,
    ) -> Result<Source> {
        let stamp = match stamp {
            Some(stamp) => stamp,
            None => {
                let bar = Progress::new();
                let cut = Cut::take(client, &temp_dir(scratch)?, |n, share| bar.show(n, share));
                drop(bar);
                match cut.context("can't take a snapshot")? {
                    Ok(cut) => return Ok(self.source(client, Reader::Cut(Box::new(cut)), earlier)),
                    Err(why) => note(format_args!("It can't take a snapshot, because {why}.")),
                }
                Stamp::take(client, &earlier)?
            }
        };
        let mut source = self.start(client, earlier, scratch)?;
        source.stamp = Some(stamp);
        Ok(source)
    }

    fn source(&self, client: &Client, reader: Reader, earlier: Tally) -> Source {
        let (client, skipped) = (client.clone(), self.skip_unreadable.then_some(0));
        Source { client, reader, stamp: None, keys: earlier.keys, skipped, earlier }
    }
}

enum Reader {
    Scan(Scan),
    Cut(Box<Cut>),
}

/// However the command ends, dropping this says how many records were left out.
pub(super) struct Source {
    client: Client,
    reader: Reader,
    /// Present if it is a copy, and no snapshot. Only such a job resumes.
    pub(super) stamp: Option<Stamp>,
    earlier: Tally,
    keys: u64,
    /// How many of a snapshot's records it has left out, if it may.
    skipped: Option<u64>,
}

impl Source {
    pub(super) fn next(&mut self) -> Result<Option<Entry>> {
        let entry = self.read().map_err(|error| {
            let is_unreadable = error.reason().is_unreadable_record();
            let error = anyhow::Error::from(error);
            if is_unreadable {
                error.context("a record is unreadable; --skip-unreadable leaves out such records")
            } else {
                error
            }
        })?;
        if let (None, Some(stamp)) = (&entry, self.stamp) {
            ensure!(
                stamp.holds(&self.client, &self.earlier)?,
                "transactions ran during a copy that is not a snapshot, so it may hold half of one; \
                 stop them first, or remove what prevents a snapshot"
            );
            note(format_args!(
                "This is not a snapshot: each key was read at its own moment. It splits no transaction."
            ));
        }
        self.keys += u64::from(entry.is_some());
        Ok(entry)
    }

    fn read(&mut self) -> Result<Option<Entry>, Error> {
        let cut = match &mut self.reader {
            Reader::Scan(scan) => return scan.wait_next().transpose(),
            Reader::Cut(cut) => cut,
        };
        loop {
            match (cut.next().transpose(), &mut self.skipped) {
                (Err(error), Some(count)) if error.reason().is_unreadable_record() => *count += 1,
                (entry, _) => return entry,
            }
        }
    }

    /// The share of the work that is done, from 0 to 1.
    pub(super) fn progress(&self) -> f64 {
        match &self.reader {
            Reader::Scan(scan) => scan.position().progress(),
            Reader::Cut(cut) => cut.progress(),
        }
    }

    pub(super) fn keys(&self) -> u64 {
        self.keys
    }

    fn skipped(&self) -> u64 {
        match &self.reader {
            Reader::Scan(scan) => self.earlier.skipped + scan.skipped(),
            Reader::Cut(_) => self.skipped.unwrap_or(0),
        }
    }

    pub(super) fn tally(&self) -> Tally {
        let position = match &self.reader {
            Reader::Scan(scan) => scan.position(),
            Reader::Cut(_) => ScanPosition::default(),
        };
        Tally { position, keys: self.keys, skipped: self.skipped(), began: self.earlier.began }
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
        if self.stamp.is_some() {
            summary["snapshot"] = false.into();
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
