//! How an owner or a sweep ends an attempt: it decides the entry, unlocks the keys, saves any abort
//! receipt, and removes the entry. Each step waits until the last one's writes are saved.

use std::collections::BTreeSet;

use super::status::{AttemptId, Entry, State, StatusCopy};
use super::version::{Body, Version};
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::record::{Id, Namespace};

/// What a cleanup must save next. It stays the same until that is reported.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CleanupStep<'a> {
    /// [Abort](super::status::Status::abort) the entry.
    Abort,
    /// Write each of these keys above this ballot, as [`Cleanup::replacement`] says.
    Unlock(&'a BTreeSet<Id>, Ballot),
    /// Save the attempt's [abort receipt](super::resolve::receipt).
    SaveReceipt,
    /// [Remove](super::status::Status::remove) the entry.
    Remove,
    /// The entry is gone.
    Done,
}

/// How the keys of a decided attempt are unlocked.
#[derive(Clone, Copy, Debug)]
pub struct Unlocking {
    /// The attempt.
    pub id: AttemptId,
    /// If not, a key that lacks the intent needs an identity write, which shuts out one that its prepare
    /// has not seen.
    pub has_committed: bool,
}

impl Unlocking {
    /// What replaces a key's parent, as housekeeping, if that is the attempt's intent.
    pub fn replacement<'a>(&self, parent: &'a Body) -> Option<&'a Version> {
        let Body::Intent(intent) = parent else { return None };
        (intent.id == self.id).then_some(if self.has_committed { &intent.new } else { &intent.old })
    }
}

/// The end of one attempt.
#[derive(Clone, Debug)]
pub struct Cleanup {
    id: AttemptId,
    /// The entry's state, while it has one.
    state: Option<State>,
    locked: BTreeSet<Id>,
    /// No intent of the attempt has or ever will have a higher ballot.
    limit: Ballot,
    needs_receipt: bool,
}

impl Cleanup {
    /// The cleanups for a record's entries that have committed, or whose limits are below `now`, the
    /// sweeper's next ballot.
    pub fn sweep(namespace: Namespace, record: u8, copy: &StatusCopy, now: Ballot) -> Vec<Self> {
        let cleanup = |entry: &Entry| Self {
            id: AttemptId { namespace, record, serial: entry.serial },
            state: Some(entry.state),
            locked: entry.keys.iter().copied().collect(),
            limit: entry.limit,
            needs_receipt: true,
        };
        let is_due = |entry: &&Entry| entry.state == State::Committed || entry.limit < now;
        copy.status.entries().iter().filter(is_due).map(cleanup).collect()
    }

    /// The cleanup by an owner that sends no more intents, and has `sent` these. It must be told of the
    /// write of any commit. The id `is_exposed` if the owner has disclosed it or has sent a commit.
    pub fn by_owner(id: AttemptId, sent: &[(Id, Ballot)], is_exposed: bool) -> Self {
        let has_left_trace = is_exposed || !sent.is_empty();
        Self {
            id,
            // With no intent to wait at and nobody to ask, removing the open entry is abort enough.
            state: Some(if has_left_trace { State::Open } else { State::Aborted }),
            locked: sent.iter().map(|(key, _)| *key).collect(),
            limit: sent.iter().map(|(_, ballot)| *ballot).max().unwrap_or_default(),
            needs_receipt: has_left_trace,
        }
    }

    /// The attempt.
    pub fn id(&self) -> AttemptId {
        self.id
    }

    /// What must be saved next.
    pub fn step(&self) -> CleanupStep<'_> {
        match self.state {
            None => CleanupStep::Done,
            Some(State::Open) => CleanupStep::Abort,
            Some(_) if !self.locked.is_empty() => CleanupStep::Unlock(&self.locked, self.floor()),
            Some(State::Aborted) if self.needs_receipt => CleanupStep::SaveReceipt,
            Some(_) => CleanupStep::Remove,
        }
    }

    /// An aborted attempt's intent may still be on its way. A committed one's were all saved.
    fn floor(&self) -> Ballot {
        if self.state == Some(State::Aborted) { self.limit } else { Ballot::ZERO }
    }

    /// What must be written on each key, once the attempt is decided.
    pub fn unlocking(&self) -> Option<Unlocking> {
        let state = self.state.filter(|state| *state != State::Open)?;
        Some(Unlocking { id: self.id, has_committed: state == State::Committed })
    }

    /// A write of the status record is saved. Its decision counts, whatever the cleanup had asked for.
    pub fn saved_status(&mut self, copy: &StatusCopy) {
        let state = copy.status.entry(self.id.serial).map(|entry| entry.state);
        if copy.covers(self.id.serial) && state != Some(State::Open) {
            self.state = self.state.and(state);
        }
    }

    /// A write that [`CleanupStep::Unlock`] asked for is saved at `ballot`.
    pub fn saved_key(&mut self, key: Id, ballot: Ballot) {
        if self.state != Some(State::Open) && ballot > self.floor() {
            self.locked.remove(&key);
        }
    }

    /// The abort receipt is saved.
    pub fn saved_receipt(&mut self) {
        self.needs_receipt = false;
    }
}
