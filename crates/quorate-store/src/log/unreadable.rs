//! Current records that fail their checksum, or that the disk can't read.
//!
//! The index holds [`Fingerprint::NO_ANSWER`] for such a key, so reads of other keys pay nothing.
//! Its true fingerprint is kept here, for the replica to fetch the record by.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Release};

use parking_lot::Mutex;
use quorate_protocol::record::{Fingerprint, Key};
use quorate_protocol::storage::Damaged;

use super::index::Location;
use super::namespaces::Changes;
use super::segment::Segment;
use super::state::State;

/// With more than this, the whole store counts as damaged.
const MAX_UNREADABLE: usize = 1 << 16;

#[derive(Default)]
pub struct Unreadable {
    has_any: AtomicBool,
    /// A key stays here until the next listing after its record is replaced or dropped.
    fingerprints: Mutex<BTreeMap<Key, Fingerprint>>,
}

impl State {
    /// Marks the record at `location` as unreadable, if it is still current. Fails with `cause` if
    /// the damage is more than that of some records.
    pub fn mark_unreadable(
        &self,
        segment: &Segment,
        (key, location): (&Key, Location),
        cause: Damaged,
    ) -> Result<(), Damaged> {
        let is_cut = !segment.file.metadata().is_ok_and(|file| file.len() >= segment.length());
        let mut fingerprints = self.unreadable.fingerprints.lock();
        if is_cut || fingerprints.len() >= MAX_UNREADABLE {
            return Err(cause);
        }
        self.unreadable.has_any.store(true, Release);
        if let Some(fingerprint) = self.index.hide_fingerprint(key, location) {
            fingerprints.insert(*key, fingerprint);
        }
        if !segment.has_bad_block.swap(true, Release) {
            tracing::error!(%cause, "a record is unreadable, and will be fetched from a peer");
        }
        Ok(())
    }

    /// The current records that are marked as unreadable, in the order of their keys.
    pub fn unreadable_records(&self) -> Vec<(Key, Fingerprint, Location)> {
        let mut records = Vec::new();
        if self.unreadable.has_any.load(Acquire) {
            let mut fingerprints = self.unreadable.fingerprints.lock();
            fingerprints.retain(|key, fingerprint| {
                let location = self.unreadable_location(key);
                records.extend(location.map(|location| (*key, *fingerprint, location)));
                location.is_some()
            });
            self.unreadable.has_any.store(!fingerprints.is_empty(), Release);
        }
        records
    }

    fn unreadable_location(&self, key: &Key) -> Option<Location> {
        let (fingerprint, location) = self.find(key)?;
        (fingerprint == Fingerprint::NO_ANSWER).then_some(location)
    }

    /// Takes those of `keys` that are unreadable out of the index. The caller must hold the appender.
    pub fn discard(&self, keys: &[Key]) {
        for key in keys {
            if let Some(location) = self.unreadable_location(key)
                && self.index.remove(key, location)
            {
                let mut changes = Changes::default();
                changes.of(key.namespace).remove(location.size());
                self.namespaces.adjust(&changes);
                self.release(vec![location]);
            }
        }
    }
}
