//! A replica's configuration file.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use quorate_member::{acceptor, pass};
use quorate_protocol::crypto::{PublicKey, SecretKey};
use quorate_protocol::formats::pass::MAX_ASKED;
use quorate_protocol::limits::Limits;
use quorate_protocol::time::SECOND;
use quorate_protocol::wire::MAX_FRAME;
use quorate_protocol::wire::MAX_PAGE_RECORDS;
use serde::{Deserialize, Deserializer, Serialize};

use crate::memory::{self, Shares};

/// A replica takes in writes until twice this waits, and one commit may have them all.
const MAX_STAGED_BYTES: usize = quorate_store::MAX_COMMIT_BYTES / 2 - 2 * MAX_FRAME;

/// Where a replica keeps things, and where it listens.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Its key. Keep it outside `data_dir`.
    #[serde(default)]
    pub key_file: PathBuf,
    /// A program that prints the contents of that file, and its arguments. It stands in place of the file.
    #[serde(
        default,
        deserialize_with = "quorate_files::command_words",
        skip_serializing_if = "Vec::is_empty"
    )]
    pub key_command: Vec<String>,
    /// Where `format` notes that it has run. The default is beside `key_file`, or else beside the configuration.
    pub format_record: Option<PathBuf>,
    /// Any map of its cluster.
    pub map_file: PathBuf,
    /// The store.
    pub data_dir: PathBuf,
    /// The marker. It counts only in memory, as on a tmpfs, and must never be restored from a copy.
    pub runtime_dir: PathBuf,
    /// Where clients and peers connect.
    #[serde(deserialize_with = "address")]
    pub listen: SocketAddr,
    /// Where to serve `/metrics`, `/livez` and `/readyz`, if anywhere.
    #[serde(default, deserialize_with = "optional_address")]
    pub metrics: Option<SocketAddr>,
    /// Choices that affect speed only.
    #[serde(default, skip_serializing_if = "Tuning::is_default")]
    pub tuning: Tuning,
}

/// Choices that affect speed only. See [`quorate_member::Tuning`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    /// The longest that a batch waits for other writers' batches to share its commit.
    pub commit_interval_us: u64,
    /// How often it asks each peer what that has accepted.
    pub pull_interval_us: u64,
    /// While it serves clients, the most of its time that it gives to peers which are behind. It takes up to three
    /// times as much to catch up itself.
    pub repair_percent: u32,
    /// How many keys a page of a listing covers. A page for a peer covers a quarter as many, up to 1,024.
    pub page_records: usize,
    /// How long it keeps batches, and the headers of replaced writes.
    pub proposal_memory_us: u64,
    /// How long every member must have had a dead key before it is dropped.
    pub grace_seconds: u64,
    /// Writes are refused while this many bytes wait for the disk. More than 240 MiB counts as that.
    pub max_staged_bytes: usize,
    /// The memory for small values that were lately read.
    pub value_cache_bytes: usize,
    /// The memory that it may use, which limits its keys and its budgets. Zero stands for all that the machine or its cgroup has.
    pub memory_bytes: u64,
    /// How fast the store checks its own files. Zero turns that off.
    pub scrub_bytes_per_second: u64,
    /// See [`quorate_store::Options::slack_percent`].
    pub log_slack_percent: u32,
}

impl Config {
    /// Reads a TOML file. Its paths are relative to its own directory.
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let mut config: Self = quorate_files::load_toml(path)?;
        let Self { key_file, key_command, format_record, map_file, data_dir, runtime_dir, .. } =
            &mut config;
        quorate_files::resolve_secret(path, "key", (key_file, key_command))?;
        for named in [map_file, data_dir, runtime_dir].into_iter().chain(format_record.as_mut()) {
            *named = quorate_files::relative_to(path, named);
        }
        if !key_command.is_empty() {
            format_record.get_or_insert_with(|| path.with_added_extension("formatted"));
        }
        config.check().with_context(|| path.display().to_string())?;
        Ok(config)
    }

    /// Reads the key's file, or runs its command.
    pub fn key(&self) -> Result<SecretKey, quorate_files::Error> {
        quorate_files::read_configured_key(
            (&self.key_file, &self.key_command),
            quorate_files::NODE_KEY,
        )
    }

    pub(crate) fn store_options(&self, key: &PublicKey) -> quorate_store::Options {
        let shares = self.tuning.shares();
        let scrub_bytes_per_second = self.tuning.scrub_bytes_per_second;
        let owner = key.0.first_chunk().map(|start| u32::from_be_bytes(*start));
        // Each member may hold another open proposal of the largest value, and each is written twice. New
        // ones stop at half of this part, so the rest is enough to finish them.
        let essential_bytes = 16 * quorate_protocol::record::MAX_VALUE as u64;
        quorate_store::Options {
            scrub_bytes_per_second,
            essential_bytes,
            slack_percent: self.tuning.log_slack_percent,
            least_slack_bytes: if self.tuning.log_slack_percent > 0 { 128 << 20 } else { 0 },
            index_headroom_bytes: shares.scale(48 << 20),
            loading_bytes: shares.scale(1536 << 20),
            owner,
            ..Default::default()
        }
    }

    pub(crate) fn network_limits(&self) -> quorate_net::Limits {
        let full = quorate_net::Limits::default();
        quorate_net::Limits { max_buffered: self.tuning.shares().scale(full.max_buffered), ..full }
    }

    pub(crate) fn check(&self) -> anyhow::Result<()> {
        ensure!(
            !resolve(&self.runtime_dir).starts_with(resolve(&self.data_dir)),
            "runtime_dir must be outside data_dir, or the marker could be rolled back with the store"
        );
        let tuning = &self.tuning;
        for (name, value, range) in [
            ("commit_interval_us", tuning.commit_interval_us, 0..=1_000_000),
            ("pull_interval_us", tuning.pull_interval_us, 1_000..=3_600_000_000),
            ("page_records", tuning.page_records as u64, 1..=MAX_PAGE_RECORDS as u64),
            ("proposal_memory_us", tuning.proposal_memory_us, 1_000..=3_600_000_000),
            ("grace_seconds", tuning.grace_seconds, 1..=365 * 24 * 3600),
            ("max_staged_bytes", tuning.max_staged_bytes as u64, 16 << 20..=64 << 30),
            ("value_cache_bytes", tuning.value_cache_bytes as u64, 0..=64 << 30),
        ] {
            let (least, most) = (range.start(), range.end());
            ensure!(range.contains(&value), "tuning.{name} is {value}, not {least} to {most}");
        }
        Ok(())
    }
}

fn address<'de, D: Deserializer<'de>>(from: D) -> Result<SocketAddr, D::Error> {
    quorate_net::listen_address(&String::deserialize(from)?).map_err(serde::de::Error::custom)
}

fn optional_address<'de, D: Deserializer<'de>>(from: D) -> Result<Option<SocketAddr>, D::Error> {
    address(from).map(Some)
}

/// The absolute form of `path`, with the links followed in the part of it that exists.
fn resolve(path: &Path) -> PathBuf {
    let path = std::path::absolute(path).unwrap_or_else(|_| path.into());
    let through = |dir: &Path| Some(dir.canonicalize().ok()?.join(path.strip_prefix(dir).ok()?));
    path.ancestors().find_map(through).unwrap_or_else(|| path.clone())
}

impl Tuning {
    /// The bytes of memory that the replica may use.
    pub fn memory(&self) -> u64 {
        Some(self.memory_bytes).filter(|it| *it > 0).or_else(memory::available).unwrap_or(1 << 48)
    }

    /// The resident bytes past which its allocator should keep no freed memory.
    pub fn purge_mark(&self) -> u64 {
        let memory = self.memory().max(memory::LEAST);
        memory - (memory / 3).min(1 << 30)
    }

    fn shares(&self) -> Shares {
        Shares::of(self.memory(), self.value_cache_bytes as u64)
    }

    fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

impl Default for Tuning {
    fn default() -> Self {
        let machine = quorate_member::Tuning::default();
        Self {
            commit_interval_us: machine.commit_interval,
            pull_interval_us: machine.passes.period,
            repair_percent: machine.passes.repair_percent,
            page_records: machine.page_records,
            proposal_memory_us: machine.passes.acceptor.memory,
            grace_seconds: machine.passes.grace / SECOND,
            max_staged_bytes: machine.max_staged_bytes,
            value_cache_bytes: machine.value_cache_bytes,
            memory_bytes: 0,
            scrub_bytes_per_second: quorate_store::Options::default().scrub_bytes_per_second,
            log_slack_percent: quorate_store::Options::default().slack_percent,
        }
    }
}

impl From<Tuning> for quorate_member::Tuning {
    fn from(tuning: Tuning) -> Self {
        let (shares, Self { passes, limits, .. }) = (tuning.shares(), Self::default());
        let (scale, acceptor) = (|full| shares.scale(full), passes.acceptor);
        Self {
            commit_interval: tuning.commit_interval_us,
            page_records: tuning.page_records,
            passes: pass::Settings {
                acceptor: acceptor::Settings {
                    memory: tuning.proposal_memory_us,
                    batch_bytes: scale(acceptor.batch_bytes),
                    headers: scale(acceptor.headers),
                    deferred_bytes: scale(acceptor.deferred_bytes),
                    ..acceptor
                },
                period: tuning.pull_interval_us,
                page: tuning.page_records.div_ceil(4).min(MAX_ASKED),
                repair_percent: tuning.repair_percent,
                grace: tuning.grace_seconds * SECOND,
                tallied_writes: scale(passes.tallied_writes),
                unlanded_bytes: scale(passes.unlanded_bytes),
                ..passes
            },
            max_staged_bytes: scale(tuning.max_staged_bytes.min(MAX_STAGED_BYTES)),
            value_cache_bytes: shares.cache as usize,
            limits: Limits { turn_record_bytes: scale(limits.turn_record_bytes), ..limits },
            stopwatch: || quorate_protocol::time::Now::read().steady,
            thread_times,
            max_keys: Some(shares.max_keys),
        }
    }
}

fn thread_times() -> Option<quorate_member::ThreadTimes> {
    let text = std::fs::read_to_string("/proc/thread-self/schedstat").ok()?;
    let mut micros = text.split(' ').map(|nanos| Some(nanos.parse::<u64>().ok()? / 1000));
    Some(quorate_member::ThreadTimes { running: micros.next()??, waiting: micros.next()?? })
}
