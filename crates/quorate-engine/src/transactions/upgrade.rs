//! The unfinished transactions of 0.3.0, whose owners all stopped for the upgrade.
//!
//! Such a transaction has committed only if its old status record has a committed entry, which holds the
//! new contents. A commit that only some members hold may still surface, until a writer *settles* the record
//! by an identity write. A sweep does that, unlocks the entries' keys, saves the receipts of those that
//! committed, and deletes the record. Any old intent that remains stands for its old version.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use super::plaintext::Plaintext;
use super::resolve::Resolution;
use super::version::{Body, Change, Stamp, Version};
use crate::envelope::{Annotated, Content, Space};
use quorate_protocol::crypto::encode;
use quorate_protocol::formats::ballot::{Ballot, Form};
use quorate_protocol::record::{self, Id};

/// Names one attempt of 0.3.0.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct OldId {
    /// The status record that holds its decision.
    pub status: u8,
    /// What tells it from the record's other attempts.
    pub rest: [u8; 22],
}

type Writes = BTreeMap<Id, Annotated>;

#[derive(Clone, Debug, BorshDeserialize)]
struct OldEntry {
    id: OldId,
    /// Each key, whether it is locked, and the version at which it was read.
    keys: Vec<(Id, bool, Option<record::Version>)>,
    /// Present once it has committed.
    writes: Option<Writes>,
}

/// A status record of 0.3.0. One that is absent, deleted or corrupted has no entries.
#[derive(Clone, Debug, Default)]
pub struct OldStatus {
    entries: Vec<OldEntry>,
    /// Whether its write is known to be above all that 0.3.0 made, so that no commit can surface.
    pub is_settled: bool,
}

/// The name in [`Space::Status`] of an old record.
pub fn status_name(record: u8) -> [u8; 1] {
    [record]
}

/// The tombstone of an old record, to be written at `ballot`.
pub fn deleted_status(record: u8, ballot: Ballot) -> Plaintext {
    Plaintext::hidden(Space::Status, &status_name(record), ballot, None)
}

/// The name in [`Space::Receipt`] of the key which says that an old transaction committed.
pub fn receipt_name(id: OldId) -> Vec<u8> {
    encode(&id)
}

/// That receipt, to be written at `ballot`.
pub fn receipt(id: OldId, ballot: Ballot) -> Plaintext {
    Plaintext::hidden(
        Space::Receipt,
        &receipt_name(id),
        ballot,
        Some(Content::string(Bytes::new())),
    )
}

impl OldStatus {
    /// Reads the record of this number.
    pub fn decode(record: u8, plaintext: &Bytes) -> Self {
        let value = Plaintext::hidden_value((Space::Status, &[record]), plaintext);
        let stored = value.and_then(|it| borsh::from_slice::<(u32, Vec<OldEntry>)>(&it).ok());
        Self {
            entries: stored.map(|(_aborts, entries)| entries).unwrap_or_default(),
            is_settled: false,
        }
    }

    fn entry(&self, id: OldId) -> Option<&OldEntry> {
        self.entries.iter().find(|entry| entry.id == id)
    }

    /// The version under an old intent of `key`, by a record that was read after the key.
    ///
    /// With no entry, a writer may have applied a commit in between. A get then reads the key again, and
    /// takes the old version of an intent that is still there. A writer, whose record must be settled,
    /// takes the old version at once, since applying a commit preempts its prepare.
    pub fn version_under(&self, key: Id, id: OldId, old: &Version) -> Option<Version> {
        let written = self.entry(id)?.writes.as_ref().and_then(|writes| writes.get(&key));
        let (Some(Annotated { content, annotation }), Stamp::Written(locked)) =
            (written, old.stamp)
        else {
            return Some(old.clone());
        };
        // This is the version that the transaction's own cleanup would have had.
        let stamp = Ballot { step: locked.step.wrapping_add(1), ..locked };
        Some(old.changed(
            stamp,
            Change { annotation: annotation.clone().into(), ..content.clone().into() },
        ))
    }

    /// The keys of a transaction whose commit may yet surface.
    pub fn open_keys(&self, id: OldId) -> Option<Vec<Id>> {
        let entry = self.entry(id).filter(|entry| entry.writes.is_none() && !self.is_settled)?;
        Some(entry.keys.iter().map(|(key, ..)| *key).collect())
    }

    /// Whether one of those keys, which now holds `body`, may have changed or expired, so that the transaction would have
    /// to precede this read if its commit surfaced. A get then needs a settled record.
    pub fn is_disturbed(&self, id: OldId, key: Id, body: &Body) -> bool {
        let (Body::Plain(version) | Body::OldIntent(_, version)) = body else { return true };
        let Stamp::Written(stamp) = version.stamp else { return false };
        let mut keys = self.entry(id).into_iter().flat_map(|entry| &entry.keys);
        let read = keys.find(|(listed, is_locked, _)| *listed == key && !is_locked);
        stamp.form == Form::Write
            || version.deadline().is_some()
            || read.and_then(|it| it.2).is_some_and(|it| stamp != it.into())
    }

    /// The transactions of a settled record, each with its locked keys and whether it has committed. The
    /// record may be deleted once those keys are written, and then the commits' receipts.
    pub fn unfinished(&self) -> impl Iterator<Item = (OldId, Vec<Id>, bool)> {
        let locked = |entry: &OldEntry| {
            entry.keys.iter().filter_map(|&(key, is_locked, _)| is_locked.then_some(key)).collect()
        };
        self.entries.iter().map(move |entry| (entry.id, locked(entry), entry.writes.is_some()))
    }

    /// What replaces the parent of such a key. `None` leaves it as it is.
    pub fn replacement(&self, key: Id, parent: &Body) -> Option<Version> {
        let Body::OldIntent(id, old) = parent else { return None };
        self.version_under(key, *id, old)
    }

    /// How an old transaction ended, by its settled record and a later get of its receipt.
    pub fn resolve(&self, id: OldId, has_receipt: bool) -> Resolution {
        let has_committed = self.entry(id).is_some_and(|it| it.writes.is_some()) || has_receipt;
        if has_committed { Resolution::Committed } else { Resolution::Aborted }
    }
}
