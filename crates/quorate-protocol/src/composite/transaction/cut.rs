//! Reads records as they are stored, and says what those of one instant stand for.

mod follow;

use std::collections::{BTreeMap, BTreeSet};

use futures_util::future::join_all;

use self::follow::{Overtaken, Preceding};
use super::intent;
use super::status::{Entry, Listed, Status, Writes};
use crate::client::{Operation, Success, Times};
use crate::composite::executor::{Spawned, Spawner};
use crate::composite::expiry;
use crate::envelope::{self, Envelope, Nonce, Space, TransactionId};
use crate::error::{Error, Reason};
use crate::record::{Id, Version};
use crate::rules::clock::CLOCK_AGREEMENT;
use crate::time::Micros;

impl Spawner {
    /// Gets each of `ids`, and leaves intents and deadlines as they are.
    pub fn read_records(
        &self,
        deadline: Micros,
        ids: Vec<Id>,
    ) -> Spawned<Vec<Result<Success, Error>>> {
        self.run((deadline, Error::NotApplied), async move |handle| {
            Ok(join_all(ids.into_iter().map(|id| handle.start(id, Operation::Get))).await)
        })
    }
}

/// Numbers the rounds of a copy. Each brings all of the copy up to date before the next begins.
pub type Round = u64;

/// A key as a copy has it.
#[derive(Clone, Copy)]
pub struct Copied {
    version: Version,
    locker: Option<TransactionId>,
    last_put: Round,
    deadline: Option<Micros>,
}

impl Copied {
    /// A key that was never written.
    pub const ABSENT: Self =
        Self { version: Version::ABSENT, locker: None, last_put: 0, deadline: None };

    /// A get of round `last_put` found the put that `version` follows, or a later update of it.
    pub fn new(version: Version, plaintext: &[u8], last_put: Round) -> Self {
        let deadline = expiry::deadline_of(Some(plaintext));
        Self { version, locker: locker(plaintext), last_put, deadline }
    }
}

fn locker(plaintext: &[u8]) -> Option<TransactionId> {
    envelope::unless_plain(plaintext)?.intent
}

/// A get gives a key that was never written the current generation.
fn plain_if_absent(version: Version) -> Version {
    let plain = Version { generation: 0, ..version };
    if plain == Version::ABSENT { plain } else { version }
}

/// Whether only updates lie between two versions of a key.
pub fn has_same_put(one: Version, other: Version) -> bool {
    Version { step: 0, ..one } == Version { step: 0, ..other }
}

/// The status records of a copy of a namespace, each with the round that first found each entry.
#[derive(Default)]
pub struct Decisions {
    records: BTreeMap<Id, (Status, BTreeMap<Nonce, Round>)>,
    /// The times just before each round began.
    times: BTreeMap<Round, Times>,
    /// The copy's instant, as deadlines count. Whatever expiry a write of the copy has seen, its deadline
    /// is no later than this.
    instant: Micros,
    /// The earliest deadline of any record, among those that had not passed for all when it was noted.
    soonest: Option<Micros>,
}

impl Decisions {
    /// Notes the times just before `round` begins, which were read after the copy last changed.
    pub fn begin(&mut self, round: Round, times: Times) {
        self.instant = times.later;
        self.go_on(round, times);
    }

    /// The same, after a round that has changed nothing. The instant stays.
    pub fn go_on(&mut self, round: Round, times: Times) {
        self.times.insert(round, times);
    }

    /// For how much longer the copy must stay unchanged, from the start of the last round. Until
    /// then a right clock may find, and renew, a key that has expired by the instant.
    pub fn doubt(&self) -> Micros {
        let last = self.times.values().next_back().map_or(0, |last| last.earlier);
        let is_near = self.soonest.is_some_and(|soonest| self.has_passed(soonest));
        if is_near { (self.instant + CLOCK_AGREEMENT).saturating_sub(last) } else { 0 }
    }

    /// Whether `deadline` had passed at the copy's instant.
    pub fn has_passed(&self, deadline: Micros) -> bool {
        deadline <= self.instant
    }

    fn note_deadlines(&mut self, deadlines: impl IntoIterator<Item = Micros>) {
        let last = self.times.values().next_back();
        let is_open = |it: &Micros| !last.is_some_and(|last| last.has_passed_for_all(*it));
        self.soonest = deadlines.into_iter().filter(is_open).chain(self.soonest).min();
    }

    /// Whether a transaction whose entry was `found_in` that round may have found a key alive that had
    /// expired by the copy's instant. It reads the clocks after that entry is saved.
    fn has_expired_under(&self, found_in: Round, deadline: Micros) -> bool {
        let before = found_in.checked_sub(1).and_then(|round| self.times.get(&round));
        self.has_passed(deadline)
            && !before.is_some_and(|before| before.has_passed_for_all(deadline))
    }

    /// Takes in the copy's newest record of `id`, of whatever kind.
    pub fn note(&mut self, round: Round, id: Id, found: Option<&[u8]>) -> Result<(), Reason> {
        self.note_deadlines(expiry::deadline_of(found));
        let (_, known) = self.records.remove(&id).unwrap_or_default();
        if let Some(Envelope { space: Space::Status, name, .. }) = found.and_then(Envelope::decode)
        {
            let &[number] = name else { return Err(Reason::Malformed) };
            let status = Status::decode(number, found).map_err(|_| Reason::Malformed)?;
            let writes = status.entries.iter().flat_map(|entry| entry.writes.iter().flatten());
            self.note_deadlines(writes.filter_map(|(_, new)| new.content.as_ref()?.deadline));
            let nonces = status.entries.iter().map(|entry| entry.id.nonce);
            let rounds =
                nonces.map(|nonce| (nonce, *known.get(&nonce).unwrap_or(&round))).collect();
            self.records.insert(id, (status, rounds));
        }
        Ok(())
    }

    fn open(&self) -> impl Iterator<Item = (&Entry, Round)> {
        let entries = self.records.values().flat_map(|(status, rounds)| {
            status.entries.iter().map(|entry| (entry, rounds[&entry.id.nonce]))
        });
        // A commit with no writes leaves a large renewal for its owner's cleanup to write.
        entries.filter(|(entry, _)| entry.writes.as_ref().is_none_or(Writes::is_empty))
    }

    /// The keys of the transactions that are undecided in the copy.
    pub fn open_keys(&self) -> BTreeSet<Id> {
        self.open().flat_map(|(entry, _)| &entry.keys).map(|key| key.id).collect()
    }

    /// The undecided transactions that may have to precede a write of the copy, or a key's expiry. Such a
    /// one has validated its keys and may yet commit, so the copy can't simply lack it.
    ///
    /// `keys` has each of [`Decisions::open_keys`] that is readable.
    pub fn overtaken(&self, keys: &BTreeMap<Id, Copied>) -> Vec<Overtaken> {
        let examine = |(entry, found_in): (&Entry, Round)| {
            // Only a put erases an intent. A transaction validates after its entry is saved, and
            // that was not yet so when the round before `found_in` began.
            let is_unlocked = |listed: &Listed, key: &Copied| {
                (key.version.counter, key.version.tag) == (0, 0)
                    || listed.version.is_some_and(|it| has_same_put(it, key.version))
                    || key.last_put + 1 < found_in
            };
            let (mut held, mut missing, mut has_changed_read, mut is_unsure) =
                (None, Vec::new(), false, false);
            let mut read_last = None;
            for listed in &entry.keys {
                match (keys.get(&listed.id), listed.is_locked) {
                    (Some(key), true) if key.locker == Some(entry.id) => {
                        held = Some((listed.id, key.version))
                    }
                    (key, true) => {
                        missing.push((listed.id, key.is_some_and(|key| is_unlocked(listed, key))))
                    }
                    (Some(key), false) if let Some(read) = listed.version => {
                        has_changed_read |= key.version != plain_if_absent(read);
                    }
                    (Some(key), false) if read_last.is_none() => {
                        read_last = Some((listed.id, key.version));
                    }
                    (_, false) => is_unsure = true,
                }
            }
            // With all of its locks, it may have found a key alive that has expired since.
            let is_expired = |listed: &Listed| {
                let deadline = keys.get(&listed.id).and_then(|key| key.deadline);
                deadline.is_some_and(|deadline| self.has_expired_under(found_in, deadline))
            };
            let has_expired = missing.is_empty() && entry.keys.iter().any(is_expired);
            let deadlines = entry.keys.iter().filter_map(|listed| keys.get(&listed.id)?.deadline);
            let next_deadline = deadlines.filter(|&deadline| !self.has_passed(deadline)).min();
            let may_be_erased = missing.iter().any(|(_, is_unlocked)| !is_unlocked);
            let overtaken = Overtaken {
                id: entry.id,
                held: held?,
                missing,
                has_changed_read,
                has_expired,
                next_deadline,
                read_last,
                is_unsure,
            };
            (has_changed_read || has_expired || is_unsure || read_last.is_some() || may_be_erased)
                .then_some(overtaken)
        };
        self.open().filter_map(examine).collect()
    }

    /// Makes the copy have the transactions that [`Spawner::follow`] has found to precede it.
    pub fn include(&mut self, Preceding(mut committed): Preceding) {
        for entry in self.records.values_mut().flat_map(|(status, _)| &mut status.entries) {
            if let Some(writes) = committed.remove(&entry.id.nonce) {
                entry.writes = Some(writes);
            }
        }
    }

    /// Replaces an intent by its key's new content if the copy has its transaction's commit, and
    /// otherwise by the old content. A live status record could show a later commit.
    pub fn resolve(&self, id: Id, plaintext: Vec<u8>) -> Option<Vec<u8>> {
        let entry =
            locker(&plaintext).and_then(|it| self.records.values().find_map(|(s, _)| s.entry(it)));
        let read = Success { found: Some(plaintext), ..Success::default() };
        intent::unlocked(id, read, entry.and_then(|entry| entry.writes.as_ref())).found
    }
}
