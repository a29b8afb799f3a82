//! The unfinished transactions of 0.3.0, whose owners all stopped for the upgrade.
//!
//! Such a transaction has committed only if its old status record has a committed entry, which holds the
//! new contents. A writer first *settles* every old status record by an identity write, so that no commit
//! can surface later. For each it then applies the committed entries, saves their receipts, and deletes
//! the record. Any old intent that remains stands for its old version.

use std::collections::BTreeMap;

use borsh::BorshDeserialize;
use bytes::Bytes;

use super::plaintext::Plaintext;
use super::resolve::Resolution;
use super::version::{Body, Change, Stamp, Version};
use crate::crypto::encode;
use crate::envelope::{Annotated, Content, Space, TransactionId};
use crate::formats::ballot::Ballot;
use crate::record::{self, Id};

type Writes = BTreeMap<Id, Annotated>;

#[derive(Clone, Debug, BorshDeserialize)]
struct OldEntry {
    id: TransactionId,
    /// Each key, whether it is locked, and the version at which it was read.
    keys: Vec<(Id, bool, Option<record::Version>)>,
    /// Present once it has committed.
    writes: Option<Writes>,
}

/// A status record of 0.3.0. One that is absent, deleted or corrupted has no entries.
#[derive(Clone, Debug, Default)]
pub struct OldStatus(Vec<OldEntry>);

/// The name in [`Space::Status`] of an old transaction's record.
pub fn status_name(id: TransactionId) -> [u8; 1] {
    [id.status]
}

/// The name in [`Space::Receipt`] of the key which says that an old transaction committed.
pub fn receipt_name(id: TransactionId) -> Vec<u8> {
    encode(&id)
}

/// That receipt, to be written at `ballot`.
pub fn receipt(id: TransactionId, ballot: Ballot) -> Plaintext {
    Plaintext::hidden(Space::Receipt, &receipt_name(id), ballot, Content::string(Bytes::new()))
}

impl OldStatus {
    /// Reads the record of this number.
    pub fn decode(record: u8, plaintext: &Bytes) -> Self {
        let value = Plaintext::hidden_value((Space::Status, &[record]), plaintext);
        let stored = value.and_then(|it| borsh::from_slice::<(u32, Vec<OldEntry>)>(&it).ok());
        Self(stored.map(|(_aborts, entries)| entries).unwrap_or_default())
    }

    fn entry(&self, id: TransactionId) -> Option<&OldEntry> {
        self.0.iter().find(|entry| entry.id == id)
    }

    /// The version under an old intent of `key`, by a record that was read after the key.
    ///
    /// With no entry, a writer may have applied a commit in between. A get then reads the key again, and
    /// takes the old version of an intent that is still there. A writer, whose record must be settled,
    /// takes the old version at once, since applying a commit preempts its prepare.
    pub fn version_under(&self, key: Id, id: TransactionId, old: &Version) -> Option<Version> {
        let written = self.entry(id)?.writes.as_ref().and_then(|writes| writes.get(&key));
        let (Some(Annotated { content, annotation }), Stamp::Written(locked)) =
            (written, old.stamp)
        else {
            return Some(old.clone());
        };
        let content = content.clone().map(|Content { kind, deadline, bytes }| Content {
            kind,
            deadline,
            bytes: bytes.into(),
        });
        // This is the version that the transaction's own cleanup would have had.
        let stamp = Ballot { step: locked.step.wrapping_add(1), ..locked };
        Some(old.changed(stamp, Change { content, annotation: annotation.clone().into() }))
    }

    /// The committed transactions of a settled record, each with the keys to write. The record may be
    /// deleted once those writes, and then the transactions' receipts, are saved.
    pub fn committed(&self) -> impl Iterator<Item = (TransactionId, Vec<Id>)> {
        let locked = |entry: &OldEntry| {
            entry.keys.iter().filter_map(|&(key, is_locked, _)| is_locked.then_some(key)).collect()
        };
        self.0.iter().filter(|it| it.writes.is_some()).map(move |entry| (entry.id, locked(entry)))
    }

    /// What replaces the parent of such a key. `None` calls for an identity write.
    pub fn replacement(&self, key: Id, parent: &Body) -> Option<Version> {
        let Body::OldIntent(id, old) = parent else { return None };
        self.version_under(key, *id, old)
    }

    /// How an old transaction ended, by its settled record and a later get of its receipt.
    pub fn resolve(&self, id: TransactionId, has_receipt: bool) -> Resolution {
        let has_committed = self.entry(id).is_some_and(|it| it.writes.is_some()) || has_receipt;
        if has_committed { Resolution::Committed } else { Resolution::Aborted }
    }
}
