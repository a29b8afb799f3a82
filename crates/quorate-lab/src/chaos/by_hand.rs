//! The checks that end a run of `chaos`, for a run that was put together by hand.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use anyhow::{anyhow, ensure};
use quorate_client::Client;
use rayon::prelude::*;

use super::door::{Door, Operation};
use super::inquest;
use super::load::Recorder;
use crate::history;

/// Check what a run with chaos-client left.
#[derive(Clone, Debug, clap::Subcommand)]
pub enum Command {
    /// Read every key in chaos-client's histories, and record that in a new one.
    ReadBack {
        /// The client configuration.
        #[arg(long)]
        config: PathBuf,
        /// The clients' --origin.
        #[arg(long)]
        origin: u64,
        /// Where to record the reads.
        #[arg(long)]
        history: PathBuf,
        /// The clients' histories.
        #[arg(required = true)]
        files: Vec<PathBuf>,
    },
    /// Verify the certificates that chaos-client logged, offline.
    Certificates {
        /// The directory of the clients' histories.
        #[arg(long, value_name = "DIR")]
        clients: PathBuf,
        /// The directory that holds the operator's, as operator/.
        #[arg(long, value_name = "DIR")]
        cluster: PathBuf,
    },
    /// Search a stopped replica's files for chaos-client's names and values.
    Search {
        /// The id of a key that it stores, from `quorate --json put`. The search must find that.
        #[arg(long, value_parser = |hex: &str| u128::from_str_radix(hex, 16))]
        id: u128,
        /// Its data, its runtime directory and its logs.
        #[arg(required = true)]
        dirs: Vec<PathBuf>,
    },
}

impl Command {
    /// Runs one check, and prints what it covered.
    pub fn run(&self) -> anyhow::Result<()> {
        match self {
            Self::ReadBack { config, origin, history, files } => {
                println!("read {} keys", read_back(config, *origin, history, files)?);
            }
            Self::Certificates { clients, cluster } => {
                let count = inquest::verify_certificates(clients, cluster)?;
                ensure!(count > 0, "there is no certificate in {}", clients.display());
                println!("verified {count} certificates offline");
            }
            Self::Search { id, dirs } => {
                for dir in dirs {
                    ensure!(dir.exists(), "{} does not exist", dir.display());
                }
                let bytes = inquest::search_for_plaintext(dirs, &id.to_be_bytes())?;
                println!("searched {} MB: no name, no value", bytes / 1_000_000);
            }
        }
        Ok(())
    }
}

/// Returns the number of keys. No read may fail.
fn read_back(config: &Path, origin: u64, to: &Path, files: &[PathBuf]) -> anyhow::Result<usize> {
    ensure!(!to.exists(), "{} exists", to.display());
    let keys = BTreeSet::from_iter(history::read_all(files)?.iter().map(|entry| entry.key));
    read_keys(&Client::open(config)?, origin, to, &keys).map(|()| keys.len())
}

/// Reads each key, and records that in the history `to`. No read may fail.
pub(super) fn read_keys(
    client: &Client,
    origin: u64,
    to: &Path,
    keys: &BTreeSet<u64>,
) -> anyhow::Result<()> {
    let history = Mutex::new(history::Writer::create(to)?);
    let recorder = || Recorder::new(Door::Library(client.clone()), 0, origin, &history);
    keys.par_iter().try_for_each_init(recorder, |recorder, &key| {
        let read = recorder.perform(key, Operation::Get)?;
        read.map(drop).map_err(|failed| anyhow!("key {key}: {}", failed.why))
    })
}
