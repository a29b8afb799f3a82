//! The commands that move a whole namespace: list, export, import, backup, check-backup and restore.

mod backup;
mod changes;
mod checkpoint;
mod cutoff;
mod digest;
mod expired;
mod export;
mod import;
mod lines;
mod list;
mod output;
mod patience;
mod restore;
mod shard;
mod source;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use indicatif::{ProgressBar, ProgressStyle};
use quorate_client::keys::Access;
use quorate_client::{Client, ClientConfig};
use signal_hook::consts::{SIGINT, SIGTERM};

pub(crate) use self::lines::{value_as_json, write_found_list};
pub(crate) use self::restore::Stuck;
use crate::cli::Global;

const WRITE_FAILED: &str = "a write failed; run the command again to go on";

#[derive(Debug, clap::Subcommand)]
pub(crate) enum Command {
    List(list::List),
    Export(export::Export),
    Changes(changes::Changes),
    Import(import::Import),
    BackupKey(backup::BackupKey),
    Backup(backup::Backup),
    CheckBackup(backup::CheckBackup),
    Restore(restore::Restore),
}

impl Command {
    pub(crate) fn run(self, global: &Global) -> anyhow::Result<()> {
        // A stream of changes first ends its line.
        if !matches!(self, Self::Changes(_)) {
            stop_on_signals()?;
        }
        let client = || open(global).map(|(client, _)| client);
        match self {
            Self::List(list) => list.run(&client()?, global.json),
            Self::Export(export) => export.run(client, global.json),
            Self::Changes(changes) => changes.run(client),
            Self::Import(import) => import.run(&client()?, global.json),
            Self::BackupKey(key) => key.run(),
            Self::Backup(backup) => backup.run(&open(global)?, global.json),
            Self::CheckBackup(check) => check.run(global),
            Self::Restore(restore) => restore.run(&open(global)?, global),
        }
    }
}

/// A client and its credential. That may come through a pipe, so it is read once.
fn open(global: &Global) -> anyhow::Result<(Client, Access)> {
    let config = ClientConfig::load(global.config()?)?;
    let (map, access) = (config.newest_map()?, config.access()?);
    Ok((Client::new(map, &access, config.options())?, access))
}

/// The credential in `--config`.
fn own_access(global: &Global) -> anyhow::Result<Access> {
    Ok(ClientConfig::load(global.config()?)?.access()?)
}

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, std::num::NonZeroUsize::get)
}

/// A container's first process gets no signal that it has no handler for.
fn stop_on_signals() -> std::io::Result<()> {
    if rustix::process::getpid().is_init() {
        for signal in [SIGINT, SIGTERM] {
            let always = Arc::new(AtomicBool::new(true));
            signal_hook::flag::register_conditional_shutdown(signal, 128 + signal, always)?;
        }
    }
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
            self.show(keys, share());
        }
    }

    /// Hides the bar while `print` runs.
    fn aside<T>(&self, print: impl FnOnce() -> T) -> T {
        self.0.suspend(print)
    }

    fn show_slots(&self, done: usize, all: usize) {
        self.0.set_position((done * Self::STEPS as usize / all) as u64);
        self.0.set_message(format!("{done} slots"));
    }

    fn show(&self, keys: u64, share: f64) {
        self.0.set_position((share * Self::STEPS as f64) as u64);
        self.0.set_message(format!("{keys} keys"));
    }
}
