//! The records on disk, with the newest of them kept at hand.

use std::cell::Cell;
use std::collections::VecDeque;
use std::task::Poll;

use ahash::RandomState;
use bytes::Bytes;

use super::memtable::{HashedKey, Memtable};
use crate::batch::{Batch, MAX_ITEMS};
use crate::credential::Holder;
use crate::record::{Fingerprint, Height, Key, Namespace, Record, Stamp, Version};
use crate::storage::{Damaged, Held, Storage};
use crate::time::{MILLISECOND, Micros};
use crate::wire::{Answer, Want};

/// For this long after it lands, other replicas may still lack a record. So a read gets all of it,
/// and can write it back in its second round.
const FRESH_FOR: Micros = 10 * MILLISECOND;
/// About the most tables that a search of fresh records visits. Commits that come closer share one.
const FRESH_TABLES: Micros = 4;
/// Longer ciphertexts are not worth sending unasked.
const FRESH_BYTES: usize = 4096;
/// Far more than the writes that are between the read of their records and their commit.
const KNOWN_VERSIONS: usize = 1 << 12;

/// What a message needs of a key's record.
#[derive(Clone, Copy)]
pub(crate) enum Need {
    Record,
    /// Its version and ciphertext. The proof may lie in another page of the disk.
    Value,
    Version,
    /// Its version, unless it is lower than this.
    Outrank(Height),
}

impl Need {
    /// The height below which a record need not be read.
    fn height(self) -> Option<Height> {
        match self {
            Self::Outrank(height) => Some(height),
            Self::Record | Self::Value | Self::Version => None,
        }
    }
}

fn answer_with(record: Option<Record>, want: Want) -> Answer {
    match record {
        None => Answer::Absent,
        Some(record) if want == Want::Record => Answer::Record(Box::new(record)),
        Some(Record { version, ciphertext, .. }) => Answer::Value { version, ciphertext },
    }
}

fn value_answer(value: Option<(Version, Bytes)>) -> Answer {
    value.map_or(Answer::Absent, |(version, ciphertext)| Answer::Value { version, ciphertext })
}

fn place(fingerprint: &Fingerprint) -> usize {
    usize::from(u16::from_le_bytes([fingerprint.0[0], fingerprint.0[1]])) % KNOWN_VERSIONS
}

/// The records of one commit or more. They are dropped together, so none costs anything to expire.
struct Fresh {
    records: Memtable,
    first_landed: Micros,
    last_landed: Micros,
}

pub(crate) struct Records<S> {
    pub(crate) storage: S,
    /// Oldest first.
    fresh: VecDeque<Fresh>,
    /// The same as staging's, which made the tables.
    hasher: RandomState,
    /// The versions that some fingerprints stand for. A fingerprint covers its key and version, so
    /// these never go out of date, and the index says which of them is current. The key is kept too,
    /// or a writer could search for a fingerprint that any record of another namespace has.
    versions: Vec<Option<(Fingerprint, Key, Version)>>,
    bytes_read: Cell<usize>,
    /// The key and writer of the last record that it has read since a commit landed.
    last_read: Cell<Option<(Key, Holder)>>,
}

impl<S: Storage> Records<S> {
    pub(crate) fn new(storage: S, hasher: RandomState) -> Self {
        Self {
            storage,
            fresh: VecDeque::new(),
            hasher,
            versions: vec![None; KNOWN_VERSIONS],
            bytes_read: Cell::new(0),
            last_read: Cell::new(None),
        }
    }

    /// The bytes of ciphertext that it has read from the store so far.
    pub(crate) fn bytes_read(&self) -> usize {
        self.bytes_read.get()
    }

    fn counted(&self, record: Option<Record>) -> Option<Record> {
        self.last_read.set(record.as_ref().map(|record| (record.key, record.writer())));
        self.bytes_read.update(|sum| sum + record.as_ref().map_or(0, |r| r.ciphertext.len()));
        record
    }

    fn read(&self, key: &Key) -> Result<Option<Record>, Damaged> {
        Ok(self.counted(self.storage.record(key)?))
    }

    /// Notes the records of a commit that has just become durable.
    pub(crate) fn landed(&mut self, now: Micros, records: Memtable) {
        self.last_read.set(None);
        match self.fresh.back_mut() {
            _ if records.records().is_empty() => {}
            Some(newest) if now < newest.first_landed + FRESH_FOR / FRESH_TABLES => {
                for held in records.records() {
                    newest.records.offer(&HashedKey::new(&self.hasher, held.key()), held.clone());
                }
                newest.last_landed = now;
            }
            _ => self.fresh.push_back(Fresh { records, first_landed: now, last_landed: now }),
        }
    }

    pub(crate) fn expire(&mut self, now: Micros) {
        while self.fresh.pop_front_if(|oldest| oldest.last_landed + FRESH_FOR <= now).is_some() {}
    }

    fn last_landed(&self, key: &Key) -> Option<&Held> {
        self.fresh.front()?;
        let key = HashedKey::new(&self.hasher, *key);
        self.fresh.iter().rev().find_map(|fresh| fresh.records.get(&key))
    }

    pub(crate) fn has_just_landed(&self, key: &Key) -> bool {
        self.last_landed(key).is_some()
    }

    /// The record of `key`, if it has just landed and is still the store's. The store shows a commit
    /// before it is reported, and once any answer has shown the new record, none may show the old.
    fn recent(&self, key: &Key) -> Option<&Held> {
        let held = self.last_landed(key)?;
        (self.storage.fingerprint(key).ok()? == Some(held.fingerprint())).then_some(held)
    }

    /// For each item of `batch`, whether it is a proposal that names the record on disk as its base.
    pub(crate) fn holds_bases(
        &self,
        namespace: Namespace,
        batch: &Batch,
    ) -> Result<Vec<bool>, Damaged> {
        let named = Vec::from_iter(batch.bases().take(MAX_ITEMS));
        let key = |index: usize| Key { namespace, id: batch.items[index].id };
        let (keys, mut held) =
            (Vec::from_iter(named.iter().map(|(index, _)| key(*index))), Vec::new());
        self.storage.fingerprints(&keys, &mut held)?;
        let mut holds = vec![false; batch.items.len()];
        for ((index, base), held) in named.into_iter().zip(held) {
            holds[index] = held == Some(Fingerprint::of(&base.leaf(&key(index))));
        }
        Ok(holds)
    }

    /// The version of the record on disk, if the index is enough to tell.
    fn known_version(&self, key: &Key) -> Result<Option<Version>, Damaged> {
        let Some(current) = self.storage.fingerprint(key)? else {
            return Ok(Some(Version::ABSENT));
        };
        let known = self.versions[place(&current)];
        Ok(known.filter(|known| (known.0, known.1) == (current, *key)).map(|(.., version)| version))
    }

    /// The record of `key`, if it is so new that other replicas may lack it.
    pub(crate) fn fresh(&self, key: &Key) -> Option<&Held> {
        self.recent(key).filter(|held| held.ciphertext().len() <= FRESH_BYTES)
    }

    pub(crate) fn try_record(
        &self,
        key: &Key,
        may_load: bool,
    ) -> Result<Poll<Option<Record>>, Damaged> {
        if may_load || self.storage.fingerprint(key)?.is_none() {
            Ok(self.storage.try_record(key)?.map(|record| self.counted(record)))
        } else {
            Ok(Poll::Pending)
        }
    }

    /// The version and ciphertext of a key that the caller has found to have a record.
    pub(crate) fn try_value(
        &self,
        key: &Key,
        may_load: bool,
    ) -> Result<Poll<Option<(Version, Bytes)>>, Damaged> {
        let value = if may_load { self.storage.try_value(key)? } else { Poll::Pending };
        if let Poll::Ready(Some((_, ciphertext))) = &value {
            self.bytes_read.update(|sum| sum + ciphertext.len());
        }
        Ok(value)
    }

    /// Whether `need` can be met without waiting for the disk. If not, and it `may_load`, the disk
    /// starts on the record.
    pub(crate) fn has(&mut self, key: &Key, need: Need, may_load: bool) -> Result<bool, Damaged> {
        let is_met = match need {
            _ if need.height().is_some_and(|at| self.storage.is_surely_below(key, at)) => true,
            Need::Record => self.fresh(key).is_some(),
            Need::Value => return Ok(self.try_answer(key, Want::Value, may_load)?.is_ready()),
            _ if self.recent(key).is_some() => true,
            Need::Version | Need::Outrank(_) => self.known_version(key)?.is_some(),
        };
        if is_met {
            return Ok(true);
        }
        let before = self.storage.fingerprint(key)?;
        let Poll::Ready(record) = self.try_record(key, may_load)? else { return Ok(false) };
        // A commit may have replaced the record meanwhile.
        if let Some((fingerprint, record)) = before.zip(record)
            && self.storage.fingerprint(key)? == before
        {
            self.versions[place(&fingerprint)] = Some((fingerprint, *key, record.version));
        }
        Ok(true)
    }

    pub(crate) fn has_all(
        &mut self,
        needs: impl Iterator<Item = (Key, Need)>,
        may_load: bool,
    ) -> Result<bool, Damaged> {
        let mut needs = Vec::from_iter(needs);
        let heights = needs.iter().filter_map(|(key, need)| Some((*key, need.height()?)));
        let mut is_met = self.are_surely_below(heights);
        needs.retain(|(_, need)| need.height().is_none() || is_met.next() != Some(true));
        let has = |so_far, (key, need)| Ok(self.has(&key, need, may_load)? && so_far);
        needs.into_iter().try_fold(true, has)
    }

    /// [`Storage::is_surely_below`] of each key and height, in order.
    pub(crate) fn are_surely_below(
        &self,
        heights: impl Iterator<Item = (Key, Height)>,
    ) -> std::vec::IntoIter<bool> {
        let mut column = Vec::with_capacity(heights.size_hint().1.unwrap_or(0));
        column.extend(heights);
        let mut answers = Vec::with_capacity(column.len());
        self.storage.are_surely_below(&column, &mut answers);
        answers.into_iter()
    }

    pub(crate) fn version(&self, key: &Key) -> Result<Version, Damaged> {
        if let Some(held) = self.recent(key) {
            return Ok(held.stamp().version);
        }
        Ok(match self.known_version(key)? {
            Some(version) => version,
            None => self.read(key)?.map_or(Version::ABSENT, |record| record.version),
        })
    }

    pub(crate) fn answer(&self, key: &Key, want: Want) -> Result<Answer, Damaged> {
        if let Some(held) = self.fresh(key) {
            return Ok(Answer::Record(Box::new(held.record())));
        }
        Ok(match want {
            Want::Fingerprint => {
                self.storage.fingerprint(key)?.map_or(Answer::Absent, Answer::Fingerprint)
            }
            Want::Value if let Poll::Ready(value) = self.try_value(key, true)? => {
                value_answer(value)
            }
            _ => answer_with(self.read(key)?, want),
        })
    }

    /// The same, unless that would wait for the disk.
    pub(crate) fn try_answer(
        &self,
        key: &Key,
        want: Want,
        may_load: bool,
    ) -> Result<Poll<Answer>, Damaged> {
        if want == Want::Fingerprint || self.fresh(key).is_some() {
            return self.answer(key, want).map(Poll::Ready);
        }
        if want == Want::Value && may_load {
            return Ok(self.try_value(key, may_load)?.map(value_answer));
        }
        Ok(self.try_record(key, may_load)?.map(|record| answer_with(record, want)))
    }

    pub(crate) fn stamp(&self, key: &Key) -> Result<Stamp, Damaged> {
        Ok(match self.recent(key) {
            Some(held) => *held.stamp(),
            None => self.read(key)?.map_or(Stamp::ABSENT, |record| record.stamp()),
        })
    }

    /// Who signed the record of `key`, which must not be on its way to the disk.
    pub(crate) fn writer(&self, key: &Key) -> Result<Option<Holder>, Damaged> {
        match self.last_read.get() {
            Some((read, writer)) if read == *key => Ok(Some(writer)),
            _ => Ok(self.read(key)?.map(|record| record.writer())),
        }
    }

    /// Whether the record of `key` is lower than `stamp`.
    pub(crate) fn is_below(&self, key: &Key, stamp: &Stamp) -> Result<bool, Damaged> {
        if let Some(held) = self.recent(key) {
            return Ok(held.stamp() < stamp);
        }
        if self.storage.is_surely_below(key, stamp.version.height()) {
            return Ok(true);
        }
        if let Some(version) = self.known_version(key)?.filter(|known| *known != stamp.version) {
            return Ok(version < stamp.version);
        }
        if self.storage.fingerprint(key)? == Some(Fingerprint::of(&stamp.leaf(key))) {
            return Ok(false);
        }
        Ok(self.read(key)?.is_none_or(|record| {
            record.version.cmp(&stamp.version).then_with(|| record.stamp().cmp(stamp)).is_lt()
        }))
    }
}
