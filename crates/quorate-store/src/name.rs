//! The names of the log's files.

use std::fmt;

use quorate_protocol::storage::Position;

/// A new segment, until its first frame is durable.
pub const DRAFT: &str = "segment.draft";
/// A retired segment's file. Overwriting it takes no new pages or extents, and a sync then updates
/// no metadata. What it held has another salt, so it is never read as part of the new segment.
pub const SPARE: &str = "segment.spare";
pub const MOST_SPARES: usize = 17;
/// Holds space for a full disk. Nothing is ever written to it or read from it.
pub const RESERVE: &str = "reserve";
/// An empty file, which says that a store has not had a whole reserve since its upgrade from `log-1`.
pub const SHORT_RESERVE: &str = "reserve.short";
/// Which records were current at some time. The log names one of these files, and the next goes in the other.
pub const BITMAPS: [&str; 2] = ["bitmap.0", "bitmap.1"];

/// A segment's file name. It stands in for a header, which could be damaged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Name {
    /// Counts segments from 0.
    pub number: u64,
    /// The position of its first record.
    pub first: Position,
    /// Random.
    pub salt: u64,
    /// The identity of the store that wrote it. A segment of the format `log-1` has none.
    pub store: Option<u64>,
}

impl Name {
    pub fn parse(name: &str) -> Option<Self> {
        let mut fields = name.split('.').next()?.split('-');
        let mut field = || u64::from_str_radix(fields.next()?, 16).ok();
        let parsed = Self { number: field()?, first: field()?, salt: field()?, store: field() };
        (parsed.to_string() == name).then_some(parsed)
    }

    pub fn is_log1(&self) -> bool {
        self.store.is_none()
    }

    /// Starts the checksum of whatever is at `offset`, so that misplaced bytes fail it.
    pub fn seed(&self, offset: u64) -> u64 {
        (self.salt ^ self.store.unwrap_or(0)).wrapping_add(offset)
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:010x}-{:012x}-{:016x}", self.number, self.first, self.salt)?;
        match self.store {
            Some(store) => write!(f, "-{store:016x}.v2.log"),
            None => write!(f, ".log"),
        }
    }
}

/// The name of the spare that lies on this many others.
pub fn spare(others: usize) -> String {
    if others == 0 { SPARE.into() } else { format!("{SPARE}.{others}") }
}

/// Every name that a spare can have.
pub fn spares() -> impl Iterator<Item = String> {
    (0..MOST_SPARES).map(spare)
}
