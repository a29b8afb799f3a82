//! The commands that move a whole namespace: list, export, import, backup and restore.

mod backup;
mod checkpoint;
mod export;
mod import;
mod lines;
mod restore;
mod source;

use std::fmt::Display;
use std::time::Duration;

use indicatif::{ProgressBar, ProgressStyle};
use quorate_client::Client;

use crate::cli::Global;
use crate::output::{note, say};

const WRITE_FAILED: &str = "a write failed; run the command again to go on";

#[derive(Debug, clap::Subcommand)]
pub(crate) enum Command {
    List(export::List),
    Export(export::Export),
    Import(import::Import),
    BackupKey(backup::BackupKey),
    Backup(backup::Backup),
    Restore(restore::Restore),
}

impl Command {
    pub(crate) fn run(self, global: &Global) -> anyhow::Result<()> {
        let client = || anyhow::Ok(Client::open(global.config()?)?);
        match self {
            Self::List(list) => list.run(&client()?, global.json),
            Self::Export(export) => export.run(&client()?, global.json),
            Self::Import(import) => import.run(&client()?, global.json),
            Self::BackupKey(key) => key.run(),
            Self::Backup(backup) => backup.run(&client()?, global.json),
            Self::Restore(restore) => restore.run(&client()?, global.json),
        }
    }
}

/// Says that a command has finished, and how many keys it moved.
fn report(json: bool, keys: u64, text: impl Display) -> anyhow::Result<()> {
    if json {
        return Ok(say(serde_json::json!({ "keys": keys }))?);
    }
    note(text);
    Ok(())
}

/// A progress bar on standard error, if that is a terminal.
pub(crate) struct Progress(ProgressBar);

impl Progress {
    const STEPS: u64 = 4096;

    pub(crate) fn new() -> Self {
        let style = ProgressStyle::with_template("{wide_bar} {percent}%, {msg}, {eta} left");
        let bar = ProgressBar::new(Self::STEPS).with_style(style.expect("the template is valid"));
        bar.enable_steady_tick(Duration::from_millis(200));
        Self(bar)
    }

    /// Shows the count of keys, and the share done, for one count in many.
    pub(crate) fn update(&self, keys: u64, share: impl FnOnce() -> f64) {
        if keys.is_multiple_of(256) {
            self.0.set_position((share() * Self::STEPS as f64) as u64);
            self.0.set_message(format!("{keys} keys"));
        }
    }
}
