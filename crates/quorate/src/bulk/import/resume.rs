//! Decides what a resumed import may still put.
//!
//! An import replaces what a key held before it, and nothing that was written after its own put.
//! So before it puts a batch, it notes in its checkpoint what the batch's keys hold.

use std::collections::HashMap;
use std::path::Path;

use anyhow::{Result, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use quorate_client::{Client, Entry};
use quorate_protocol::record::Id;

use super::batch::{Batch, Held};
use super::compare::{Found, compare};
use super::input::{Input, Prefix};
use crate::output::{count, note};

/// An import can't resume once this many of its keys have changed. It bounds memory.
const MAX_CHANGED: usize = 1 << 20;
/// How many lines an error names.
const SHOWN: usize = 10;

/// An import's checkpoint. Lines after `begun` may be edited between runs.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct State {
    /// How many lines are saved.
    pub(super) saved: u64,
    /// Those lines, and one batch of which any may have been put.
    pub(super) begun: Prefix,
    /// What the keys of that batch held before.
    pub(super) before: Vec<Held>,
}

/// A key that does not hold what its line says, and was written after the import came to it.
struct Change {
    line: u64,
    /// The key is absent, or holds what it held before. An application may have done that, or
    /// somebody may have undone the import, or the line may never have been put.
    is_unexplained: bool,
}

/// The keys that the import leaves alone.
#[derive(Default)]
pub(super) struct Changes(HashMap<Id, Change>);

/// Where a resumed import goes on.
pub(super) struct Resumed {
    /// The file, after the lines that were begun.
    pub(super) input: Input,
    /// The begun lines that were not put.
    pub(super) unput: Vec<Entry>,
    pub(super) changes: Changes,
}

impl Resumed {
    pub(super) fn at_start(input: Input) -> Self {
        Self { input, unput: Vec::new(), changes: Changes::default() }
    }
}

impl Changes {
    pub(super) fn len(&self) -> usize {
        self.0.len()
    }

    pub(super) fn contains(&self, client: &Client, name: &[u8]) -> bool {
        !self.0.is_empty() && self.0.contains_key(&client.id(name))
    }

    /// Notes a key's line. Only its last line says what it should hold.
    fn set(&mut self, id: Id, change: Option<Change>) -> Result<()> {
        match change {
            Some(change) => _ = self.0.insert(id, change),
            None => _ = self.0.remove(&id),
        }
        ensure!(self.len() <= MAX_CHANGED, "over {MAX_CHANGED} imported keys have other values");
        Ok(())
    }

    fn ensure_explained(&self) -> Result<()> {
        let unexplained = self.0.values().filter(|change| change.is_unexplained);
        let mut lines = Vec::from_iter(unexplained.map(|change| change.line));
        lines.sort_unstable();
        if !lines.is_empty() {
            let shown = Vec::from_iter(lines.iter().take(SHOWN).map(u64::to_string)).join(", ");
            bail!(
                "{} that an earlier run came to may have been deleted or put back since, or never \
                 put if the data key has been rotated twice (line {shown}{}); pass --keep-changes \
                 to leave such keys as they are",
                count(lines.len(), "key"),
                if lines.len() > SHOWN { " and more" } else { "" },
            );
        }
        Ok(())
    }
}

/// Compares the lines that `state` covers with the namespace. It writes nothing.
pub(super) fn resume(
    client: &Client,
    path: &Path,
    state: State,
    keep_changes: bool,
) -> Result<Resumed> {
    let is_unchanged = Input::open(path)?.starts_with(client, &state.begun)?;
    ensure!(is_unchanged, "it has changed at or before line {}", state.begun.lines);
    let (mut input, mut changes) = (Input::open(path)?, Changes::default());
    while input.lines < state.saved {
        let (batch, goes_on) = Batch::read(&mut input, state.saved);
        for (compared, &line) in compare(client, &batch.entries).zip(&batch.numbers) {
            let (entry, found) = compared?;
            let change = Change { line, is_unexplained: found == Found::Absent };
            changes.set(client.id(&entry.name), (found != Found::Same).then_some(change))?;
        }
        if !goes_on? {
            break;
        }
    }

    let (batch, goes_on) = Batch::read(&mut input, state.begun.lines);
    goes_on?;
    let is_whole = input.prefix(client) == state.begun && batch.entries.len() == state.before.len();
    ensure!(is_whole, "it changed while it was being read");
    let (now, mut unput) = (batch.held(client)?, Vec::new());
    for (index, compared) in compare(client, &batch.entries).enumerate() {
        let (entry, found) = compared?;
        let (id, before, now) = (client.id(&entry.name), &state.before[index], &now[index]);
        let is_unexplained = found == Found::Absent || now.value == before.value;
        // An expiry, a settle and a rotation change a version too, but none of them is a put.
        let versions = now.version.zip(before.version);
        let is_unput =
            is_unexplained && versions.is_some_and(|(now, was)| now.has_no_put_since(&was, client));
        if found == Found::Same {
            changes.set(id, None)?;
        } else if now != before && !is_unput {
            changes.set(id, Some(Change { line: batch.numbers[index], is_unexplained }))?;
        } else if !changes.contains(client, &entry.name) {
            unput.push(entry.clone());
        }
    }
    if !keep_changes {
        changes.ensure_explained()?;
    }
    note(format_args!("Resuming after line {}.", state.saved));
    Ok(Resumed { input, unput, changes })
}
