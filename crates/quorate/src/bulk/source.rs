//! Reads a namespace for the bulk commands.

use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result};
use quorate_client::cut::{Cut, Settings};
use quorate_client::spooled::Whole;
use quorate_client::{Client, Error, Scan};
use serde_json::Value;

use super::Progress;
use crate::output::{count, note};

#[derive(Clone, Copy, Debug, clap::Args)]
pub(super) struct Reading {
    /// Leave out records that don't decrypt, such as a thief may have written, instead of stopping
    #[arg(long)]
    skip_unreadable: bool,
}

/// Temporary files go to `$TMPDIR`, or else to `scratch`.
pub(super) fn temp_dir(scratch: &Path) -> Result<PathBuf> {
    let Some(dir) = std::env::var_os("TMPDIR").filter(|dir| !dir.is_empty()) else {
        return Ok(scratch.into());
    };
    tempfile::tempfile_in(&dir).with_context(|| format!("can't write in TMPDIR, {dir:?}"))?;
    Ok(dir.into())
}

/// Names the option that would get past the error, if one does.
pub(super) fn explain(error: Error) -> anyhow::Error {
    let is_unreadable = error.reason().is_unreadable_record();
    let error = anyhow::Error::from(error);
    if is_unreadable {
        error.context("a record is unreadable; --skip-unreadable leaves out such records")
    } else {
        error
    }
}

/// Counts the records that a job has left out, and says so as it goes.
#[derive(Default)]
pub(super) struct Skipped(AtomicU64);

impl Skipped {
    fn say(records: u64) {
        if records > 0 {
            note(format_args!("Left out {}.", count(records as usize, "unreadable record")));
        }
    }

    pub(super) fn add(&self, records: u64) {
        Self::say(records);
        self.0.fetch_add(records, Relaxed);
    }

    /// The same, for records that may be the ones which it has counted.
    pub(super) fn add_again(&self, records: u64) {
        Self::say(records);
        self.0.fetch_max(records, Relaxed);
    }

    pub(super) fn add_to(&self, summary: &mut Value) {
        if let records @ 1.. = self.0.load(Relaxed) {
            summary["skipped"] = records.into();
        }
    }
}

impl Reading {
    /// Fails with the error, unless it is that of a record to leave out.
    pub(super) fn skip(self, error: Error) -> Result<()> {
        let is_skipped = self.skip_unreadable && error.reason().is_unreadable_record();
        if is_skipped { Ok(()) } else { Err(explain(error)) }
    }

    pub(super) fn tolerate(self, scan: Scan) -> Scan {
        if self.skip_unreadable { scan.skip_unreadable() } else { scan }
    }

    /// Reads each key at its own moment, and only the head of a long list.
    pub(super) fn scan(&self, client: &Client, scratch: &Path) -> Result<Source> {
        let scan = client.scan().heads_only().temp_dir(temp_dir(scratch)?);
        Ok(self.source(Reader::Scan(self.tolerate(scan))))
    }

    /// Reads every key as it was at one instant.
    pub(super) fn snapshot(&self, client: &Client, scratch: &Path) -> Result<Source> {
        let (settings, bar) = (Settings::new(temp_dir(scratch)?), Progress::new());
        let cut = Cut::take(client, &settings, |count, share| bar.show(count, share));
        let failed = "can't take a snapshot";
        Ok(self.source(Reader::Cut(Box::new(cut.context(failed)?.context(failed)?))))
    }

    fn source(&self, reader: Reader) -> Source {
        Source { reader, keys: 0, skipped: self.skip_unreadable.then_some(0) }
    }
}

enum Reader {
    Scan(Scan),
    Cut(Box<Cut>),
}

/// However the command ends, dropping this says how many records were left out.
pub(super) struct Source {
    reader: Reader,
    keys: u64,
    /// How many records it has left out itself, if it may.
    skipped: Option<u64>,
}

impl Source {
    pub(super) fn next(&mut self) -> Result<Option<Whole>> {
        let entry = self.read().map_err(explain)?;
        self.keys += u64::from(entry.is_some());
        Ok(entry)
    }

    fn read(&mut self) -> Result<Option<Whole>, Error> {
        loop {
            let next = match &mut self.reader {
                Reader::Scan(scan) => scan.wait_next().map(|entry| entry.map(Whole::InMemory)),
                Reader::Cut(cut) => cut.next(),
            };
            match (next.map(|entry| entry.and_then(Whole::check)).transpose(), &mut self.skipped) {
                (Err(error), Some(count)) if error.reason().is_unreadable_record() => *count += 1,
                (entry, _) => return entry,
            }
        }
    }

    pub(super) fn keys(&self) -> u64 {
        self.keys
    }

    pub(super) fn skipped(&self) -> u64 {
        let by_scan = if let Reader::Scan(scan) = &self.reader { scan.skipped() } else { 0 };
        by_scan + self.skipped.unwrap_or(0)
    }
}

impl Drop for Source {
    fn drop(&mut self) {
        Skipped::say(self.skipped());
    }
}
