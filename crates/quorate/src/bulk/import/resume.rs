//! Decides what a resumed import may still put.
//!
//! An import replaces nothing that was written after it came to a key, even with `--overwrite`. So
//! before it puts a batch, it notes the versions of the batch's keys in its checkpoint.

use std::collections::HashMap;
use std::path::Path;

use anyhow::{Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use quorate_client::rotation::Era;
use quorate_client::spooled::Whole;
use quorate_client::{Client, Version};
use quorate_engine::client::CLOCK_TOLERANCE;
use quorate_protocol::record::Id;
use quorate_protocol::time::Now;

use super::batch::Batch;
use super::input::{Input, Prefix};
use super::reads::{Held, read_all};
use super::writer::{Step, Writer, show_keys};
use crate::bulk::checkpoint::{Checkpoint, Left};
use crate::bulk::digest;
use crate::output::note;

/// An import can't resume once this many of its keys have changed. It bounds memory.
const MAX_CHANGED: usize = 1 << 20;

const PUTS_ABSENT_KEYS: &str = "A new import puts every absent key";

/// An import's checkpoint. Lines after `begun` may be edited between runs.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct State {
    /// How many lines are saved.
    pub(super) saved: u64,
    /// Those lines, and one batch of which any may have been put.
    pub(super) begun: Prefix,
    /// The versions that the keys of that batch had before. An unreadable record has none.
    pub(super) before: Vec<Option<Version>>,
    /// The era of the last restore or salvage when the run began.
    pub(super) recovered: Option<Era>,
}

impl State {
    /// Those of releases before 0.3.0 have no versions, and count as damaged.
    pub(super) fn read(checkpoint: &Checkpoint) -> Result<Left<Self>> {
        let mut left = checkpoint.read()?;
        if let Left::Damaged = left {
            left = Self::read_released(checkpoint, |version| version)?;
        }
        if let Left::Damaged = left {
            // Release 0.3.0 also kept a fingerprint of each key's value.
            left = Self::read_released(checkpoint, |(version, _): (_, Option<Id>)| version)?;
        }
        Ok(left)
    }

    /// Reads a checkpoint of 0.3.0 or 0.4.0, which names no recovery.
    fn read_released<T: BorshDeserialize>(
        checkpoint: &Checkpoint,
        version: impl Fn(T) -> Option<Version>,
    ) -> Result<Left<Self>> {
        let Left::<(_, _, Vec<T>)>::State((saved, begun, before)) = checkpoint.read()? else {
            return Ok(Left::Damaged);
        };
        let before = before.into_iter().map(version).collect();
        Ok(Left::State(Self { saved, begun, before, recovered: None }))
    }
}

/// The keys that differ from their lines, and may have been written since the import came to them,
/// each with its line. The import leaves them alone.
#[derive(Default)]
pub(super) struct Changes(HashMap<Id, u64>);

impl Changes {
    pub(super) fn len(&self) -> usize {
        self.0.len()
    }

    pub(super) fn contains(&self, client: &Client, name: &[u8]) -> bool {
        !self.0.is_empty() && self.0.contains_key(&client.id(name))
    }
}

/// Where a resumed import goes on.
pub(super) struct Resumed {
    /// The file, after the lines that were begun.
    pub(super) input: Input,
    /// The batch that was begun, and what is left to do for each of its entries.
    pub(super) begun: (Batch, Vec<Step>),
    pub(super) changes: Changes,
}

/// Compares the lines that `state` covers with the namespace. It writes nothing.
pub(super) fn resume(
    client: &Client,
    path: &Path,
    state: State,
    recovered: Option<Era>,
    writer: &mut Writer,
) -> Result<Resumed> {
    let is_unchanged = Input::open(path)?.starts_with(client, &state.begun)?;
    ensure!(is_unchanged, "it has changed at or before line {}", state.begun.lines);
    let mut input = Input::open(path)?;
    let mut review = Review { client, changes: Changes::default(), is_clock_checked: false };
    while input.lines < state.saved {
        let (batch, goes_on) = Batch::read(&mut input, state.saved);
        for (index, held) in read_all(client, &batch.entries)?.into_iter().enumerate() {
            let entry = &batch.entries[index];
            if !writer.has_lapsed((&batch, index))? && !review.is_imported(entry, held, writer)? {
                review.note_change(entry, batch.numbers[index])?;
            }
        }
        if !goes_on? {
            break;
        }
    }

    let (batch, goes_on) = Batch::read(&mut input, state.begun.lines);
    goes_on?;
    let is_whole = input.prefix(client) == state.begun && batch.entries.len() == state.before.len();
    ensure!(is_whole, "it changed while it was being read");
    let (mut steps, mut doubtful) = (vec![Step::Leave; batch.entries.len()], Vec::new());
    for (index, held) in read_all(client, &batch.entries)?.into_iter().enumerate() {
        let entry = &batch.entries[index];
        if writer.has_lapsed((&batch, index))? || review.is_imported(entry, held, writer)? {
            continue;
        }
        let was_written = match (state.before[index], held.version()) {
            (Some(before), Some(now)) => before.was_written_before(now),
            (before, now) => Some(before.is_some() || now.is_some()),
        };
        if was_written == Some(true) || review.changes.contains(client, entry.name()) {
            review.note_change(entry, batch.numbers[index])?;
        } else if was_written.is_none() {
            doubtful.push(batch.numbers[index]);
        } else {
            steps[index] = match (writer.step((&batch, index), held)?, held.version()) {
                (Step::Always, Some(version)) => Step::UnlessWritten(version),
                (step, _) => step,
            };
        }
    }

    let Review { changes, .. } = review;
    let changed = || show_keys(changes.0.values().copied().collect());
    ensure!(
        changes.0.is_empty() || recovered == state.recovered,
        "a group has been restored or salvaged, so nothing shows whether {} changed or lost the \
         imported value. {PUTS_ABSENT_KEYS}",
        changed(),
    );
    ensure!(
        doubtful.is_empty(),
        "the servers have dropped dead keys since the last run, so nothing shows whether {} had \
         yet to be imported or got deleted afterwards. {PUTS_ABSENT_KEYS}",
        show_keys(doubtful),
    );
    ensure!(
        changes.0.is_empty() || writer.policy.keep_changes,
        "the namespace differs from the file in {} that an earlier run came to; pass \
         --keep-changes to leave such keys as they are",
        changed(),
    );
    note(format_args!("Resuming after line {}.", state.saved));
    Ok(Resumed { input, begun: (batch, steps), changes })
}

/// Goes through the lines that earlier runs came to, so that no import takes those on trust.
struct Review<'a> {
    client: &'a Client,
    changes: Changes,
    is_clock_checked: bool,
}

impl Review<'_> {
    /// Whether the key holds the entry, or nothing if the entry has expired. Only a key's last line
    /// says what it should hold, so this forgets any change that an earlier line showed.
    fn is_imported(&mut self, entry: &Whole, held: Held, writer: &mut Writer) -> Result<bool> {
        let digest = digest::of_entry(entry)?;
        let has_expired =
            entry.deadline().is_some_and(|at| at <= Now::read().wall + CLOCK_TOLERANCE);
        if has_expired && matches!(held, Held::Absent(_)) {
            // This fails if the machine's clock is far from the replicas'.
            if !std::mem::replace(&mut self.is_clock_checked, true) {
                self.client.times(entry.name()).wait()?;
            }
        } else if held.digest() != Some(digest) {
            return Ok(false);
        }
        self.changes.0.remove(&self.client.id(entry.name()));
        writer.note_own(digest);
        Ok(true)
    }

    fn note_change(&mut self, entry: &Whole, line: u64) -> Result<()> {
        self.changes.0.insert(self.client.id(entry.name()), line);
        let is_few = self.changes.len() <= MAX_CHANGED;
        ensure!(is_few, "over {MAX_CHANGED} imported keys have other values");
        Ok(())
    }
}
