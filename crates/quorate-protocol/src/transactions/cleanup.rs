//! How an owner or a sweep ends an attempt: it decides the entry, unlocks the keys, saves any abort
//! receipt, and removes the entry. Each step waits until the last one's writes are saved.

use std::collections::BTreeSet;

use super::status::{AttemptId, Entry, State, StatusCopy};
use super::version::{Body, Version};
use crate::formats::ballot::Ballot;
use crate::record::{Id, Namespace};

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
    /// The cleanups for a record's entries whose limits are below `now`, the sweeper's next ballot.
    pub fn sweep(namespace: Namespace, record: u8, copy: &StatusCopy, now: Ballot) -> Vec<Self> {
        let cleanup = |entry: &Entry| Self {
            id: AttemptId { namespace, record, serial: entry.serial },
            state: Some(entry.state),
            locked: entry.keys.iter().copied().collect(),
            limit: entry.limit,
            needs_receipt: true,
        };
        copy.status.entries().iter().filter(|entry| entry.limit < now).map(cleanup).collect()
    }

    /// The cleanup by an owner that sends no more intents, and has `sent` these. It must be told of the
    /// write of any commit. The id `is_exposed` if the owner has disclosed it or has sent a commit.
    pub fn by_owner(id: AttemptId, sent: &[(Id, Ballot)], is_exposed: bool) -> Self {
        Self {
            id,
            // With no intent to wait at and nobody to ask, removing the open entry is abort enough.
            state: Some(if sent.is_empty() && !is_exposed { State::Aborted } else { State::Open }),
            locked: sent.iter().map(|(key, _)| *key).collect(),
            limit: sent.iter().map(|(_, ballot)| *ballot).max().unwrap_or_default(),
            needs_receipt: is_exposed,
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

    /// What replaces a key's parent. `None` calls for an identity write, which shuts out an intent that
    /// this prepare has not seen. Both are housekeeping. A [missing](super::writes::missing) key gets a tombstone.
    pub fn replacement<'a>(&self, parent: &'a Body) -> Option<&'a Version> {
        let Body::Intent(intent) = parent else { return None };
        match self.state.filter(|_| intent.id == self.id)? {
            State::Committed => Some(&intent.new),
            State::Aborted => Some(&intent.old),
            State::Open => None,
        }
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
