//! What clients sent and got, and whether a correct store could have answered that way.
//!
//! A history is a list of [`Entry`], in any order. Every key starts absent. [`check`] judges each
//! key alone, from the entries only: it knows nothing of versions or certificates.
//!
//! Keys and values are numbers that the recorder chooses. Checking is fastest when no value is
//! written to a key twice.

mod command;
mod counter;
mod file;
mod search;
mod tamper;
#[cfg(test)]
mod tests;
mod transactions;
mod zones;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

pub use self::command::Args;
pub use self::file::{Writer, read, read_all};
pub use self::tamper::plant_faults;
pub use self::transactions::{Cells, Transaction, Unserializable, check_transactions};

/// Stands for a value. Different values must have different numbers.
pub type Value = u64;

/// One operation, as its client saw it.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    Serialize,
    Deserialize,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct Entry {
    /// Who asked. It is only for people who read a violation.
    pub client: u32,
    /// Which key.
    pub key: u64,
    /// What was asked, and what was learned.
    #[serde(flatten)]
    pub action: Action,
    /// A time no later than the call, in any unit, on a clock that all clients share.
    pub start: u64,
    /// A time no earlier than the return. It counts only if the outcome is [`Outcome::Done`]. One
    /// operation is before another only if its end is strictly less than the other's start.
    pub end: u64,
    /// How it ended.
    pub outcome: Outcome,
}

/// What an operation does to its key. `None` is an absent key.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    Serialize,
    Deserialize,
    BorshSerialize,
    BorshDeserialize,
)]
#[serde(tag = "op", rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum Action {
    /// A get, or an update or compare-and-swap that wrote nothing and said what it found.
    Get { found: Option<Value> },
    /// A put. Also use it for an unfinished update, if what that read is not known.
    Put { value: Value },
    /// A delete.
    Delete,
    /// A compare-and-swap or update, which writes directly after the value that it read.
    Update { read: Option<Value>, wrote: Option<Value> },
    /// A compare-and-swap that wrote nothing and did not say what it found.
    Mismatch { expected: Option<Value> },
    /// Adds one, counting an absent key as zero. `result` is the new value, if it came back.
    Increment { result: Option<Value> },
}

/// How an operation ended.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    Serialize,
    Deserialize,
    BorshSerialize,
    BorshDeserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// A write was saved, or a read was answered.
    Done,
    /// It failed, and will never take effect.
    NotApplied,
    /// It failed, and may take effect once, at any time after its start.
    Unknown,
    /// It never returned. This is judged like `Unknown`.
    Pending,
}

/// What is wrong with a key's history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    /// A value came from nowhere.
    #[error("a value was read that nobody wrote")]
    Unwritten,
    /// A failure's promise was broken.
    #[error("a write that was reported as not applied was read")]
    NotAppliedSeen,
    /// An update was lost.
    #[error("two updates both wrote directly after the same value")]
    Forked,
    /// A counter ran ahead.
    #[error("a counter is higher than its increments allow")]
    Overcounted,
    /// Such as a stale read, a lost write, or a write that took effect twice.
    #[error("no order of the operations fits both their times and their results")]
    Order,
}

/// A key whose history no correct store could give.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("key {key}: {fault}{}", file::indented(.witnesses))]
pub struct Violation {
    /// The key.
    pub key: u64,
    /// What is wrong.
    pub fault: Fault,
    /// A few of the operations involved.
    pub witnesses: Vec<Entry>,
}

/// What was checked in a history that passed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    /// All entries.
    pub operations: usize,
    /// Entries that are `Unknown` or `Pending`.
    pub unknown: usize,
    /// Distinct keys.
    pub keys: usize,
    /// Keys that needed a search, which ran out of steps. They passed only the quick tests.
    pub undecided: usize,
}

/// Checks that each key's history is linearizable.
pub fn check(history: &[Entry]) -> Result<Summary, Violation> {
    let mut sorted = history.to_vec();
    sorted.sort_unstable_by_key(|entry| (entry.key, entry.start));
    let mut summary = Summary { operations: history.len(), ..Summary::default() };
    for entries in sorted.chunk_by(|a, b| a.key == b.key) {
        summary.keys += 1;
        summary.unknown += entries.iter().filter(|entry| entry.is_open()).count();
        summary.undecided += usize::from(check_key(entries)? == Verdict::Undecided);
    }
    Ok(summary)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Verdict {
    Linearizable,
    Undecided,
}

/// Checks one key's entries, which are sorted by start.
fn check_key(entries: &[Entry]) -> Result<Verdict, Violation> {
    let matters = |entry: &&Entry| entry.is_done() || (entry.is_open() && entry.action.is_write());
    let mut live: Vec<Entry> = entries.iter().filter(matters).copied().collect();
    let increments = |entry: &Entry| matches!(entry.action, Action::Increment { .. });
    if live.iter().any(increments) {
        let counts = |entry: &Entry| match entry.action {
            Action::Increment { result } => result.is_some() == entry.is_done(),
            action => matches!(action, Action::Get { .. }),
        };
        if !live.iter().all(counts) {
            return search::check(&live);
        }
        live = counter::as_updates(&live)?;
    }
    match zones::check(&live) {
        Ok(Verdict::Undecided) => search::check(&live),
        Ok(verdict) => Ok(verdict),
        Err(violation) => Err(violation.blame_refused_write(entries)),
    }
}

impl Action {
    /// Whether it changes the key when it takes effect.
    pub fn is_write(self) -> bool {
        !matches!(self, Self::Get { .. } | Self::Mismatch { .. })
    }

    /// The state that it must directly follow, if it names one.
    fn reads(self) -> Option<Option<Value>> {
        match self {
            Self::Get { found: state } | Self::Update { read: state, .. } => Some(state),
            _ => None,
        }
    }

    /// The state that it leaves, if it names one.
    fn writes(self) -> Option<Option<Value>> {
        match self {
            Self::Put { value } => Some(Some(value)),
            Self::Delete => Some(None),
            Self::Update { wrote, .. } => Some(wrote),
            _ => None,
        }
    }
}

impl Entry {
    fn is_done(&self) -> bool {
        self.outcome == Outcome::Done
    }

    fn is_open(&self) -> bool {
        matches!(self.outcome, Outcome::Unknown | Outcome::Pending)
    }

    /// The latest time at which it can take effect.
    fn deadline(&self) -> u64 {
        if self.is_done() { self.end } else { u64::MAX }
    }
}

impl Violation {
    fn new<'a>(fault: Fault, witnesses: impl IntoIterator<Item = &'a Entry>) -> Self {
        let mut witnesses: Vec<Entry> = witnesses.into_iter().copied().collect();
        witnesses.sort_by_key(|entry| (entry.start, entry.end, entry.client));
        witnesses.dedup();
        Self { key: witnesses[0].key, fault, witnesses }
    }

    /// Names the failed write that an unwritten value came from, if there is one.
    fn blame_refused_write(self, entries: &[Entry]) -> Self {
        if self.fault != Fault::Unwritten {
            return self;
        }
        let reader = &self.witnesses[0];
        match entries.iter().find(|entry| entry.action.writes() == reader.action.reads()) {
            Some(writer) => Self::new(Fault::NotAppliedSeen, [writer, reader]),
            None => self,
        }
    }
}
