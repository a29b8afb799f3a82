//! Reads a namespace for `list`, `export` and `backup`.

use anyhow::Result;
use quorate_client::{Client, Entry, Scan, ScanPosition};

use crate::output::{count, note};

#[derive(Debug, clap::Args)]
pub(super) struct Reading {
    /// Leave out records that don't decrypt, such as a thief may have written, instead of stopping
    #[arg(long)]
    skip_unreadable: bool,
}

impl Reading {
    pub(super) fn start(&self, client: &Client, position: ScanPosition) -> Source {
        let scan = client.scan_from(position);
        Source(if self.skip_unreadable { scan.skip_unreadable() } else { scan })
    }
}

/// However the command ends, dropping this says how many records were left out.
pub(super) struct Source(Scan);

impl Source {
    pub(super) fn next(&mut self) -> Result<Option<Entry>> {
        self.0.wait_next().transpose().map_err(|error| {
            let is_unreadable = error.reason().is_unreadable_record();
            let error = anyhow::Error::from(error);
            if is_unreadable {
                error.context("a record is unreadable; --skip-unreadable leaves out such records")
            } else {
                error
            }
        })
    }

    pub(super) fn position(&self) -> ScanPosition {
        self.0.position()
    }
}

impl Drop for Source {
    fn drop(&mut self) {
        if let skipped @ 1.. = self.0.skipped() {
            note(format_args!("Left out {}.", count(skipped as usize, "unreadable record")));
        }
    }
}
