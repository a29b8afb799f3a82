//! The records on disk, with the newest of them kept at hand.

use std::collections::VecDeque;

use super::staging::Held;
use crate::record::{Height, Key, Proof, Record, Stamp, Version};
use crate::storage::{Damaged, Storage};
use crate::table::{Table, table};
use crate::time::{MILLISECOND, Micros};
use crate::wire::{Answer, Want};

/// For this long after it lands, other replicas may still lack a record. So a read gets all of it,
/// and can write it back in its second round.
const FRESH_FOR: Micros = 10 * MILLISECOND;
/// Longer ciphertexts are not worth sending unasked.
const FRESH_BYTES: usize = 4096;

pub(super) struct Records<S> {
    pub(super) storage: S,
    fresh: Table<Key, Held>,
    landed: VecDeque<(Micros, Held)>,
}

impl<S: Storage> Records<S> {
    pub(super) fn new(storage: S, seed: u64) -> Self {
        Self { storage, fresh: table(seed), landed: VecDeque::new() }
    }

    /// Notes a record that has just become durable.
    pub(super) fn landed(&mut self, now: Micros, held: Held) {
        if held.record.ciphertext.len() <= FRESH_BYTES {
            self.fresh.insert(held.record.key, held.clone());
            self.landed.push_back((now, held));
        } else {
            self.fresh.remove(&held.record.key);
        }
    }

    pub(super) fn expire(&mut self, now: Micros) {
        while let Some((_, old)) = self.landed.pop_front_if(|(at, _)| *at + FRESH_FOR <= now) {
            if self.fresh.get(&old.record.key).is_some_and(|held| Held::ptr_eq(held, &old)) {
                self.fresh.remove(&old.record.key);
            }
        }
    }

    pub(super) fn version(&self, key: &Key) -> Result<Version, Damaged> {
        Ok(match self.fresh.get(key) {
            Some(held) => held.stamp.version,
            None => self.storage.record(key)?.map_or(Version::ABSENT, |record| record.version),
        })
    }

    pub(super) fn answer(&self, key: &Key, want: Want) -> Result<Answer, Damaged> {
        if let Some(held) = self.fresh.get(key) {
            return Ok(Answer::Record(Box::new(held.record.clone())));
        }
        let answer = match want {
            Want::Fingerprint => self.storage.fingerprint(key)?.map(Answer::Fingerprint),
            Want::Value => (self.storage.record(key)?)
                .map(|Record { version, ciphertext, .. }| Answer::Value { version, ciphertext }),
            Want::Record => self.storage.record(key)?.map(Box::new).map(Answer::Record),
        };
        Ok(answer.unwrap_or(Answer::Absent))
    }

    /// The signed header of the record of `key`, unless that is strictly lower than `height`.
    pub(super) fn header_from(
        &self,
        key: &Key,
        height: Height,
    ) -> Result<Option<(Stamp, Proof)>, Damaged> {
        let reaches = |version: &Version| version.height() >= height;
        Ok(match self.fresh.get(key) {
            Some(held) => {
                reaches(&held.stamp.version).then(|| (held.stamp, held.record.proof.clone()))
            }
            None if self.storage.is_surely_below(key, height) => None,
            None => (self.storage.record(key)?)
                .filter(|record| reaches(&record.version))
                .map(|record| (record.stamp(), record.proof)),
        })
    }

    /// Whether the record of `key` is lower than `stamp`.
    pub(super) fn is_below(&self, key: &Key, stamp: &Stamp) -> Result<bool, Damaged> {
        Ok(match self.fresh.get(key) {
            Some(held) => held.stamp < *stamp,
            None if self.storage.is_surely_below(key, stamp.version.height()) => true,
            None => self.storage.record(key)?.is_none_or(|record| {
                record.version.cmp(&stamp.version).then_with(|| record.stamp().cmp(stamp)).is_lt()
            }),
        })
    }
}
