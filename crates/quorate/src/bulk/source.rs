//! Reads a namespace for `list`, `export` and `backup`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use quorate_client::cut::{Cut, Settings};
use quorate_client::spooled::Whole;
use quorate_client::{Client, Error, Scan};
use serde_json::Value;

use super::Progress;
use crate::output::{count, note, say};

#[derive(Debug, clap::Args)]
pub(super) struct Reading {
    /// Leave out records that don't decrypt, such as a thief may have written, instead of stopping
    #[arg(long)]
    skip_unreadable: bool,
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
    /// Reads each key at its own moment, and only the head of a long list.
    pub(super) fn scan(&self, client: &Client, scratch: &Path) -> Result<Source> {
        let scan = client.scan().heads_only().temp_dir(temp_dir(scratch)?);
        Ok(self.source(Reader::Scan(if self.skip_unreadable {
            scan.skip_unreadable()
        } else {
            scan
        })))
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
        let entry = self.read().map_err(|error| {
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

    pub(super) fn skipped(&self) -> u64 {
        let by_scan = if let Reader::Scan(scan) = &self.reader { scan.skipped() } else { 0 };
        by_scan + self.skipped.unwrap_or(0)
    }

    /// Says that the job has finished. With `json`, it prints that with its own fields added.
    pub(super) fn report(&self, json: Option<Value>, verb: &str, path: &Path) -> Result<()> {
        let is_json = json.is_some();
        let mut summary = json.unwrap_or_default();
        summary["keys"] = self.keys.into();
        if self.skipped() > 0 {
            summary["skipped"] = self.skipped().into();
        }
        let keys = count(self.keys as usize, "key");
        if is_json {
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
