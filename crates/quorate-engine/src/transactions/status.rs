//! Status records, which list a namespace's unfinished attempts. It has 256, in a hidden space.

use std::collections::BTreeMap;
use std::rc::Rc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use super::plaintext::Plaintext;
use crate::envelope::{Content, Space};
use quorate_protocol::crypto::encode;
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::record::{Id, MAX_VALUE, Namespace};
use quorate_protocol::time::{Micros, SECOND};

/// How far ahead an entry's limit is.
pub const LIMIT_AHEAD: Micros = 10 * SECOND;

/// For how many eras a record knows which entries were erased.
const RECENT_ERAS: usize = 8;

/// What a record stores for an entry beside its keys, and at most beside its entries.
const ENTRY_BYTES: usize = 73;
const REST_BYTES: usize = 512;

/// Orders the attempts of one status record.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct Serial {
    /// The ballot of the write that added the attempt's entry.
    pub ballot: Ballot,
    /// Its place among the entries that this write added.
    pub place: u16,
}

/// Names one attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct AttemptId {
    /// Its namespace. One that is restored from a backup is another, and knows nothing of it.
    pub namespace: Namespace,
    /// Its status record.
    pub record: u8,
    /// Its entry there.
    pub serial: Serial,
}

/// What an entry says. Only an open one ever changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum State {
    /// Its owner may commit it, and any writer may abort it.
    Open,
    /// Its intents stand for their new versions.
    Committed,
    /// Its intents stand for their old versions.
    Aborted,
}

/// An unfinished attempt.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Entry {
    /// Which attempt.
    pub serial: Serial,
    /// Its decision.
    pub state: State,
    /// The highest ballot that one of its intents may have.
    pub limit: Ballot,
    /// How long its owner asks others to wait at one of its intents, before they abort it.
    pub patience: Micros,
    /// The keys that it may lock.
    pub keys: Vec<Id>,
}

/// A status record has no room for another entry, so the attempt must choose another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Full;

/// The value of a status record. One that was never written has the default.
///
/// A change counts only once its write is saved, and so does a change that is refused.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Status {
    /// The highest serial whose entry was removed without a commit.
    last_abort: Serial,
    /// For each recent era in which an entry was added, the ballot of the last. An attempt that these
    /// don't reach had its entry *erased*, by a restore or a salvage.
    added: Vec<Ballot>,
    /// The last ballot that `added` has dropped. That says nothing of attempts up to here.
    forgotten: Ballot,
    /// The origin of its last corrupted write, which took the entries before it along. It is stored after the
    /// rest, if there is one.
    #[borsh(skip)]
    spoiled: Option<Ballot>,
    /// In the order of their serials.
    entries: Vec<Entry>,
}

impl Status {
    /// The name of a record in [`Space::Status`]. Those of 0.3.0 have one byte.
    pub fn name(record: u8) -> [u8; 2] {
        [0, record]
    }

    /// What a write counts as if it can't be decrypted or read. Any attempt before it is [lost](Self::is_lost).
    pub fn corrupted(origin: Ballot) -> Self {
        Self { forgotten: origin, spoiled: Some(origin), ..Self::default() }
    }

    /// Reads a record that was encrypted at `origin`.
    ///
    /// A sweep writes above an entry's limit. So a limit in a later era than the record's, which only a
    /// thief writes, would let the thief use up an era in which it can no longer sign.
    pub fn decode(record: u8, plaintext: &Bytes, origin: Ballot) -> Self {
        let is_honest = |entry: &Entry| {
            entry.serial.ballot <= origin && entry.limit.era == entry.serial.ballot.era
        };
        Plaintext::hidden_value((Space::Status, &Self::name(record)), plaintext)
            .and_then(|value| Self::from_value(&value))
            .filter(|status| status.entries.iter().all(is_honest))
            .filter(|status| status.entries.is_sorted_by(|a, b| a.serial < b.serial))
            .unwrap_or_else(|| Self::corrupted(origin))
    }

    fn from_value(mut value: &[u8]) -> Option<Self> {
        let mut status = Self::deserialize(&mut value).ok()?;
        if !value.is_empty() {
            status.spoiled = Some(borsh::from_slice(value).ok()?);
        } else if status.forgotten > Ballot::ZERO && status.added.len() < RECENT_ERAS {
            // Release 0.4.0 left no other trace of a corrupted write.
            status.spoiled = Some(status.forgotten);
        }
        Some(status)
    }

    /// The plaintext of its write at `ballot`.
    pub fn plaintext(&self, record: u8, ballot: Ballot) -> Plaintext {
        let mut value = encode(self);
        value.extend(self.spoiled.iter().flat_map(encode));
        let content = Content::string(value.into());
        Plaintext::hidden(Space::Status, &Self::name(record), ballot, Some(content))
    }

    /// Its entries.
    pub fn entries(&self) -> &[Entry] {
        &self.entries
    }

    fn position(&self, serial: Serial) -> Option<usize> {
        self.entries.binary_search_by_key(&serial, |entry| entry.serial).ok()
    }

    /// An attempt's entry.
    pub fn entry(&self, serial: Serial) -> Option<&Entry> {
        Some(&self.entries[self.position(serial)?])
    }

    /// Whether this record's history never had the attempt's entry.
    pub fn is_erased(&self, Serial { ballot, .. }: Serial) -> bool {
        ballot > self.forgotten
            && !self.added.iter().any(|it| it.era == ballot.era && *it >= ballot)
    }

    /// Whether a corrupted write may have removed the attempt's entry, so that no abort left a receipt.
    pub fn is_spoiled(&self, serial: Serial) -> bool {
        Some(serial.ballot) <= self.spoiled
    }

    /// Whether it can't tell if the attempt's entry was removed in due course. An intent that such an attempt
    /// has left may stand for either version.
    ///
    /// Only a recovery erases entries. So a record that had an entry at `forgotten` also had every earlier one whose
    /// ballot names the same recovery, however many revocations and rotations lie between.
    pub fn is_lost(&self, serial: Serial) -> bool {
        let may_be_erased = serial.ballot.era < self.forgotten.era
            && serial.ballot.recovery() != self.forgotten.recovery();
        (self.is_spoiled(serial) || may_be_erased) && self.entry(serial).is_none()
    }

    /// An attempt's state. `None` means that it is *gone*: it has committed, has been rolled back on every key,
    /// or [is lost](Self::is_lost). One whose entry was erased may have locked only some keys, so it counts as aborted.
    pub fn state(&self, serial: Serial) -> Option<State> {
        if self.is_erased(serial) {
            return Some(State::Aborted);
        }
        let is_recent = serial > self.last_abort && !self.is_lost(serial);
        let unlisted = is_recent.then_some(State::Committed);
        self.entry(serial).map(|entry| entry.state).or(unlisted)
    }

    /// Adds an open entry to the write at `ballot`, which is above this record's. `latest` is the highest
    /// counter that the owner has reason to use.
    pub fn open(
        &mut self,
        ballot: Ballot,
        (latest, patience): (Micros, Micros),
        keys: Vec<Id>,
    ) -> Result<&Entry, Full> {
        let place = match self.entries.last().map(|entry| entry.serial) {
            Some(last) if last.ballot == ballot => last.place.checked_add(1).ok_or(Full)?,
            last => {
                assert!(last.is_none_or(|last| last.ballot < ballot), "a write follows its parent");
                0
            }
        };
        let limit = Ballot::at(ballot.era, ballot.counter.max(latest).saturating_add(LIMIT_AHEAD));
        let entry =
            Entry { serial: Serial { ballot, place }, state: State::Open, limit, patience, keys };
        let keys: usize = self.entries.iter().chain([&entry]).map(|it| it.keys.len()).sum();
        if (self.entries.len() + 1) * ENTRY_BYTES + keys * size_of::<Id>() + REST_BYTES > MAX_VALUE
        {
            return Err(Full);
        }
        self.added.pop_if(|last| last.era == ballot.era);
        self.added.push(ballot);
        if self.added.len() > RECENT_ERAS {
            self.forgotten = self.added.remove(0);
        }
        self.entries.push(entry);
        Ok(&self.entries[self.entries.len() - 1])
    }

    fn decide(&mut self, serial: Serial, decision: State) -> bool {
        let entry = self.position(serial).map(|index| &mut self.entries[index]);
        entry.filter(|it| it.state == State::Open).map(|it| it.state = decision).is_some()
    }

    /// Commits an open entry, and returns whether there was one. Only its owner may.
    pub fn commit(&mut self, serial: Serial) -> bool {
        self.decide(serial, State::Committed)
    }

    /// Aborts an open entry, and returns whether there was one.
    pub fn abort(&mut self, serial: Serial) -> bool {
        self.decide(serial, State::Aborted)
    }

    /// Removes an entry, once its [cleanup](super::cleanup) says so. An open one counts as aborted.
    pub fn remove(&mut self, serial: Serial) {
        let removed = self.position(serial).map(|index| self.entries.remove(index));
        if removed.is_some_and(|entry| entry.state != State::Committed) {
            self.last_abort = self.last_abort.max(serial);
        }
    }
}

/// A status record as a get returned it or a write saved it. A parent that may be undecided is none.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StatusCopy {
    /// The origin of its write, or zero if it has none.
    pub origin: Ballot,
    /// Its value.
    pub status: Rc<Status>,
}

impl StatusCopy {
    /// Whether it is no older than the write that added an attempt's entry.
    pub fn covers(&self, serial: Serial) -> bool {
        serial.ballot <= self.origin
    }
}

/// A client's newest copy of each status record. A clone is cheap, and learns nothing later.
#[derive(Clone, Debug, Default)]
pub struct Copies(Rc<BTreeMap<u8, StatusCopy>>);

impl Copies {
    /// Keeps a copy, unless it has a newer one.
    pub fn learn(&mut self, record: u8, copy: &StatusCopy) {
        if self.0.get(&record).is_none_or(|known| known.origin < copy.origin) {
            Rc::make_mut(&mut self.0).insert(record, copy.clone());
        }
    }

    /// An attempt's entry, if its record's copy has that.
    pub fn entry(&self, id: AttemptId) -> Option<&Entry> {
        self.0.get(&id.record)?.status.entry(id.serial)
    }

    /// Whether they show that an attempt is [gone](Status::state).
    pub fn is_gone(&self, id: AttemptId) -> bool {
        self.0.get(&id.record).is_some_and(|copy| copy.status.state(id.serial).is_none())
    }

    /// Whether they show that an attempt [is lost](Status::is_lost).
    pub fn is_lost(&self, id: AttemptId) -> bool {
        self.0.get(&id.record).is_some_and(|copy| copy.status.is_lost(id.serial))
    }

    /// The decision of an attempt that is not gone, if they show it. That holds for any of its intents.
    pub fn lasting_decision(&self, id: AttemptId) -> Option<State> {
        let copy = self.0.get(&id.record).filter(|copy| copy.covers(id.serial))?;
        copy.status.state(id.serial).filter(|state| *state != State::Open)
    }

    /// The decision for an intent that was read after these copies, if they show it. An attempt that was
    /// gone by then has committed, since a rollback would have left no intent to read. Only a restore can
    /// bring one back, which the attempt's abort receipt then shows.
    pub fn decision(&self, id: AttemptId) -> Option<State> {
        let copy = self.0.get(&id.record).filter(|copy| copy.covers(id.serial))?;
        let state = copy.status.state(id.serial).unwrap_or(State::Committed);
        (state != State::Open && !self.is_lost(id)).then_some(state)
    }
}
