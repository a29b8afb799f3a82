//! A client's configuration file.

use std::num::{NonZeroU64, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::time::Duration;

use quorate_engine::client as machine;
use quorate_protocol::formats::batch::MAX_ITEMS;
use quorate_protocol::map::Map;
use serde::{Deserialize, Serialize};

use crate::keys::Access;

/// Five seconds. The odd nanosecond tells it from five seconds that a caller has set, which are exact.
const DEFAULT_TIMEOUT: Duration = Duration::new(5, 1);
/// The longest that an update waits in a line that keeps moving.
const LONGEST_IN_LINE: Duration = Duration::from_secs(600);
const DEFAULT_BYTES_IN_FLIGHT: usize = 256 << 20;
/// The `map_cache_file` that turns the cache off.
const NO_CACHE: &str = "/dev/null";

/// A client's configuration file.
///
/// ```toml
/// map_file = "cluster.map"
/// credential_file = "app.credential"
/// timeout_ms = 5000   # optional
/// ```
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientConfig {
    /// Any map of the cluster. The client learns newer ones from the replicas.
    pub map_file: PathBuf,
    /// Holds the client's key, its credential and the namespace's secrets.
    #[serde(default)]
    pub credential_file: PathBuf,
    /// A program that prints the contents of that file, and its arguments. It stands in place of the file.
    #[serde(
        default,
        deserialize_with = "quorate_files::command_words",
        skip_serializing_if = "Vec::is_empty"
    )]
    pub credential_command: Vec<String>,
    /// How long an operation may take. Left out, it is 5,000, but an update
    /// [may wait in line](Options::waits_in_line) for longer.
    pub timeout_ms: Option<NonZeroU64>,
    /// Choices that affect speed only.
    #[serde(default, skip_serializing_if = "Tuning::is_default")]
    pub tuning: Tuning,
    /// Where to keep the newest map learned. [`ClientConfig::load`] defaults it to the
    /// configuration file's path with `.map-cache` appended.
    pub map_cache_file: Option<PathBuf>,
    /// Where to keep a bounded log of certificates for `quorate audit`, if anywhere.
    pub certificate_log: Option<PathBuf>,
    /// The provider at which the client runs, as the map names it. Values come from the servers there.
    pub provider: Option<String>,
}

impl ClientConfig {
    /// A configuration with every default.
    pub fn new(map_file: impl Into<PathBuf>, credential_file: impl Into<PathBuf>) -> Self {
        Self {
            map_file: map_file.into(),
            credential_file: credential_file.into(),
            credential_command: Vec::new(),
            timeout_ms: None,
            tuning: Tuning::default(),
            map_cache_file: None,
            certificate_log: None,
            provider: None,
        }
    }

    /// Reads a configuration file, and resolves its paths against its directory.
    pub fn load(path: &Path) -> Result<Self, quorate_files::Error> {
        let mut config: Self = quorate_files::load_toml(path)?;
        let credential = (&mut config.credential_file, &mut config.credential_command[..]);
        quorate_files::resolve_secret(path, "credential", credential)?;
        let resolve = |named: &Path| quorate_files::relative_to(path, named);
        let cache = config.map_cache_file.as_deref().map(resolve);
        Ok(Self {
            map_file: resolve(&config.map_file),
            map_cache_file: Some(cache.unwrap_or_else(|| path.with_added_extension("map-cache"))),
            certificate_log: config.certificate_log.as_deref().map(resolve),
            ..config
        })
    }

    /// Reads the credential's file, or runs its command.
    pub fn access(&self) -> Result<Access, quorate_files::Error> {
        Access::configured((&self.credential_file, &self.credential_command))
    }

    /// Reads the map file, and returns the cached map instead if that descends from it.
    pub fn newest_map(&self) -> Result<Map, quorate_files::Error> {
        let map = quorate_files::read_map(&self.map_file)?;
        let cached = self.map_cache_file.as_deref().and_then(|path| {
            map.advance(quorate_files::read_public(path, quorate_files::MAP).ok()?).ok()
        });
        Ok(cached.unwrap_or(map))
    }

    /// The settings that are not files to read.
    pub fn options(&self) -> Options {
        Options {
            timeout: self.timeout_ms.map_or(DEFAULT_TIMEOUT, |ms| Duration::from_millis(ms.get())),
            waits_in_line: self.timeout_ms.is_none(),
            tuning: self.tuning,
            map_file: Some(self.map_file.clone()),
            map_cache_file: self.map_cache_file.clone().filter(|path| path != Path::new(NO_CACHE)),
            certificate_log: self.certificate_log.clone(),
            provider: self.provider.clone(),
        }
    }
}

/// A client's settings.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Options {
    /// How long an operation may take.
    pub timeout: Duration,
    /// Whether an update gets its timeout anew, for up to ten minutes, while it advances in a line
    /// of other clients' updates. It applies only while `timeout` is left unset.
    pub waits_in_line: bool,
    /// Choices that affect speed only.
    pub tuning: Tuning,
    /// A map at whose addresses it asks for a newer one, while those of its newest map lead nowhere.
    pub map_file: Option<PathBuf>,
    /// Where to write each newer map that it learns.
    pub map_cache_file: Option<PathBuf>,
    /// Where to log certificates.
    pub certificate_log: Option<PathBuf>,
    /// The provider at which the client runs, as the map names it. Values come from the servers there.
    pub provider: Option<String>,
}

impl Options {
    /// How long an update that advances in a line may take.
    pub(crate) fn longest(&self) -> Duration {
        let is_default = self.waits_in_line && self.timeout == DEFAULT_TIMEOUT;
        if is_default { LONGEST_IN_LINE } else { self.timeout }
    }
}

impl Default for Options {
    fn default() -> Self {
        Self {
            timeout: DEFAULT_TIMEOUT,
            waits_in_line: true,
            tuning: Tuning::default(),
            map_file: None,
            map_cache_file: None,
            certificate_log: None,
            provider: None,
        }
    }
}

/// The `[tuning]` table. What is left out keeps its default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tuning {
    /// The least wait for the last replicas of a group, before it does without them.
    pub min_hedge_us: Option<u32>,
    /// The most writes under one signature. It is capped at what replicas accept.
    pub batch_items: Option<NonZeroUsize>,
    /// Operations beyond this many in flight are refused.
    pub max_in_flight: Option<NonZeroUsize>,
    /// Operations are refused while those in flight hold this many bytes.
    pub max_bytes_in_flight: Option<NonZeroUsize>,
}

impl Tuning {
    fn is_default(&self) -> bool {
        *self == Self::default()
    }

    pub(crate) fn bytes_in_flight(&self) -> usize {
        self.max_bytes_in_flight.map_or(DEFAULT_BYTES_IN_FLIGHT, Into::into)
    }

    pub(crate) fn machine(&self) -> machine::Tuning {
        let mut tuning = machine::Tuning::default();
        tuning.min_hedge = self.min_hedge_us.map_or(tuning.min_hedge, Into::into);
        tuning.batch_items = self.batch_items.map_or(tuning.batch_items, Into::into).min(MAX_ITEMS);
        tuning.max_in_flight = self.max_in_flight.map_or(tuning.max_in_flight, Into::into);
        tuning
    }
}

#[test]
fn only_an_unset_timeout_is_extended() {
    assert_eq!(Options::default().longest(), LONGEST_IN_LINE);
    let timeout = Duration::from_secs(5);
    assert_eq!(Options { timeout, ..Options::default() }.longest(), timeout);
}
