//! Says what the writes of a namespace stand for, if they were all current at one instant.
//!
//! An intent is read by the copy's own status record. So an attempt that is open there is left out, as if
//! its owner had crashed. But an attempt takes effect while its premises hold, so one that has been
//! *overtaken* by a write or an expiry in the copy precedes the instant if it ever commits.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::io;

use bytes::Bytes;
use futures_util::future::join_all;

use super::call::{Answer, Name};
use super::executor::{Handle, Spawned, Spawner, all};
use crate::client::{Cause, Operation, Success, Times};
use crate::envelope::Space;
use crate::error::{Error, Reason};
use crate::transactions::plaintext::Plaintext;
use crate::transactions::reads::backed_up;
use crate::transactions::resolve::expiry;
use crate::transactions::status::{AttemptId, Entry, State, Status};
use crate::transactions::upgrade::OldStatus;
use crate::transactions::version::{Body, Intent, Stamp, Version};
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::formats::bounds::Horizon;
use quorate_protocol::record::Id;
use quorate_protocol::rules::clock::CLOCK_AGREEMENT;
use quorate_protocol::time::{MILLISECOND, Micros};

/// A write's plaintext, and the ballot at which that was encrypted.
pub type Copied = (Bytes, Ballot);

/// The status records of a copy of a namespace, and its instant.
#[derive(Default)]
pub struct Decisions {
    records: BTreeMap<u8, Status>,
    old_records: BTreeMap<u8, OldStatus>,
    /// The attempts whose intents it has seen, and those of them that are gone and have abort receipts.
    lockers: HashSet<AttemptId>,
    rolled_back: HashSet<AttemptId>,
    /// The open attempts that have been followed.
    followed: HashSet<AttemptId>,
    /// The times just before the last round began.
    times: Option<Times>,
    /// The copy's instant, as deadlines count. Whatever expiry a write of the copy has seen, its deadline
    /// is no later than this.
    instant: Micros,
    /// The earliest deadline of any write, among those that had not passed for all when it was noted.
    soonest: Option<Micros>,
}

/// An open attempt that has been overtaken.
pub struct Overtaken {
    /// Its id.
    pub id: AttemptId,
    /// Each key that it changes, with the old stamp and the new.
    changes: Vec<(Id, [Stamp; 2])>,
}

impl Decisions {
    /// Notes the times just before a round begins, which were read after the copy last changed.
    pub fn begin(&mut self, times: Times) {
        self.instant = times.later;
        self.followed.clear();
        self.go_on(times);
    }

    /// The same, after a round that has changed nothing. The instant stays.
    pub fn go_on(&mut self, times: Times) {
        self.times = Some(times);
    }

    /// For how much longer the copy must stay unchanged, from the start of the last round. Until
    /// then a right clock may find, and renew, a key that has expired by the instant.
    pub fn doubt(&self) -> Micros {
        let last = self.times.map_or(0, |last| last.earlier);
        let is_near = self.soonest.is_some_and(|soonest| self.has_passed(soonest));
        if is_near { (self.instant + CLOCK_AGREEMENT).saturating_sub(last) } else { 0 }
    }

    /// Whether `deadline` had passed at the copy's instant.
    pub fn has_passed(&self, deadline: Micros) -> bool {
        deadline <= self.instant
    }

    fn note_deadlines(&mut self, deadlines: impl IntoIterator<Item = Micros>) {
        let is_open = |it: &Micros| !self.times.is_some_and(|last| last.has_passed_for_all(*it));
        self.soonest = deadlines.into_iter().filter(is_open).chain(self.soonest).min();
    }

    /// Takes in the copy's newest write of any key, and gives it decoded.
    pub fn note(&mut self, (plaintext, origin): &Copied) -> Result<Body, Reason> {
        let Plaintext { space, name, body } =
            Plaintext::decode(plaintext, *origin).ok_or(Reason::Malformed)?;
        match (space, &*name, &body) {
            (Space::Status, &[0, record], _) => {
                self.records.insert(record, Status::decode(record, plaintext, *origin));
            }
            (Space::Status, &[record], _) => {
                self.old_records.insert(record, OldStatus::decode(record, plaintext));
            }
            (.., Body::Intent(it)) => {
                self.lockers.insert(it.id);
                self.note_deadlines(it.old.deadline().into_iter().chain(it.new.deadline()));
            }
            (.., Body::Plain(it) | Body::OldIntent(_, it)) => self.note_deadlines(it.deadline()),
        }
        Ok(body)
    }

    /// Finds the status records that were too corrupted to be noted. `copy` gives the plaintext of a name in
    /// [`Space::Status`] if the copy has a write of it, and an empty one if that is unreadable.
    pub fn find_spoiled(
        &mut self,
        mut copy: impl FnMut(&[u8]) -> io::Result<Option<Bytes>>,
    ) -> io::Result<()> {
        for record in BTreeSet::from_iter(self.lockers.iter().map(|id| id.record)) {
            let name = Status::name(record);
            let is_spoiled = |it| Plaintext::hidden_value((Space::Status, &name), &it).is_none();
            if copy(&name)?.is_some_and(is_spoiled) {
                self.records.insert(record, Status::corrupted(Ballot::MAX));
            }
        }
        Ok(())
    }

    /// Finds the intents that a restore has brought back after their rollback. `has_receipt` says whether the
    /// copy has either of an attempt's [`receipt_keys`](crate::transactions::resolve::receipt_keys).
    pub fn find_receipts(
        &mut self,
        mut has_receipt: impl FnMut(AttemptId) -> io::Result<bool>,
    ) -> io::Result<()> {
        for &id in &self.lockers {
            if self.is_gone(id) && has_receipt(id)? {
                self.rolled_back.insert(id);
            }
        }
        Ok(())
    }

    fn is_gone(&self, id: AttemptId) -> bool {
        self.records.get(&id.record).is_some_and(|it| it.state(id.serial).is_none())
    }

    /// A live status record could show a later commit, so only the copy's count. It gives nothing for a lost
    /// attempt's intent, or for one that may have outlived its abort receipt.
    fn version(&self, key: Id, body: Body) -> Option<Version> {
        Some(match body {
            Body::Plain(version) => version,
            Body::Intent(intent) if self.rolled_back.contains(&intent.id) => intent.old,
            Body::Intent(it) if self.is_gone(it.id) && self.has_passed(expiry(it.id)) => {
                return None;
            }
            Body::Intent(intent) => match self.records.get(&intent.id.record) {
                Some(status) => backed_up(&intent, status)?.clone(),
                None => intent.old,
            },
            Body::OldIntent(id, old) => {
                let status = self.old_records.get(&id.status);
                status.and_then(|status| status.version_under(key, id, &old)).unwrap_or(old)
            }
        })
    }

    /// What a key held at the instant. Its deadline is still to be [judged](Self::has_passed).
    pub fn resolve(&self, key: Id, (plaintext, origin): Copied) -> Result<Answer, Reason> {
        let decoded = Plaintext::decode(&plaintext, origin);
        let decoded = decoded.map(|it| ((it.space, Name::from_slice(&it.name)), it.body));
        let (name, body) = decoded.ok_or(Reason::Malformed)?;
        let content = self.version(key, body).ok_or(Reason::Protocol(Cause::BadStatus))?.content;
        drop(plaintext);
        Ok(Answer {
            name: Some(name),
            content: content.map(|it| it.map(Vec::from)),
            ..Answer::default()
        })
    }

    /// The overtaken attempts that have not been followed yet. `copy` gives a key's write, if it has one.
    pub fn overtaken(
        &self,
        mut copy: impl FnMut(Id) -> io::Result<Option<Copied>>,
    ) -> io::Result<Vec<Overtaken>> {
        let mut body = |key| {
            let decoded = copy(key)?.and_then(|(it, origin)| Plaintext::decode(&it, origin));
            Ok(decoded.map_or(Body::Plain(Version::missing(Horizon::default())), |it| it.body))
        };
        let entries = self
            .records
            .iter()
            .flat_map(|(&number, it)| it.entries().iter().map(move |entry| (number, entry)));
        let open = entries.filter(|(_, entry)| entry.state == State::Open);
        open.filter_map(|entry| self.examine(entry, &mut body).transpose()).collect()
    }

    fn examine(
        &self,
        (record, entry): (u8, &Entry),
        body: &mut impl FnMut(Id) -> io::Result<Body>,
    ) -> io::Result<Option<Overtaken>> {
        let (mut last, mut locks, mut changes) = (None, 0, Vec::new());
        for &key in &entry.keys {
            if let Body::Intent(intent) = body(key)?
                && (intent.id.record, intent.id.serial) == (record, entry.serial)
            {
                let Intent { id, old, new, premises } = *intent;
                changes.extend((old.stamp != new.stamp).then_some((key, [old.stamp, new.stamp])));
                (last, locks) = (Some((id, premises)), locks + 1);
            }
        }
        let Some((id, premises)) = last else { return Ok(None) };
        // It validates only once it has all of its locks, so one that lacks any comes after the instant.
        if locks < usize::from(premises.locks) || changes.is_empty() || self.followed.contains(&id)
        {
            return Ok(None);
        }
        let mut is_overtaken = premises.deadline.is_some_and(|it| self.has_passed(it));
        for premise in premises.unlocked {
            is_overtaken |= self.version(premise.key, body(premise.key)?).is_none_or(|now| {
                let has_expired = now.deadline().is_some_and(|it| self.has_passed(it));
                !premise.holds(&now, now.content.is_some() && !has_expired)
            });
        }
        Ok(is_overtaken.then_some(Overtaken { id, changes }))
    }

    /// Takes in what [`Spawner::follow`] has learned. An attempt that has committed may overtake others.
    pub fn place(&mut self, id: AttemptId, state: State) {
        self.followed.insert(id);
        if let (Some(status), State::Committed) = (self.records.get_mut(&id.record), state) {
            status.commit(id.serial);
        }
    }
}

impl Spawner {
    /// Reads a current write of each of `ids`, as it is stored. That needs no writer.
    pub fn read_records(
        &self,
        deadline: Micros,
        ids: Vec<Id>,
    ) -> Spawned<Vec<Result<Success, Error>>> {
        self.run((deadline, Error::NotApplied), async move |handle| {
            Ok(join_all(ids.into_iter().map(|id| handle.start(id, Operation::Peek))).await)
        })
    }

    /// The same, but each write is decided too. A reader may have to wait for a writer.
    pub fn read_decided_records(
        &self,
        deadline: Micros,
        ids: Vec<Id>,
    ) -> Spawned<Vec<Result<Success, Error>>> {
        self.run((deadline, Error::NotApplied), async move |handle| {
            Ok(join_all(ids.into_iter().map(|id| handle.start(id, Operation::Get))).await)
        })
    }

    /// Waits for each attempt's decision, and calls it open if it has none by half of the time. It fails if
    /// one has left no trace.
    pub fn follow(
        &self,
        deadline: Micros,
        overtaken: Vec<Overtaken>,
    ) -> Spawned<Vec<(AttemptId, State)>> {
        self.run((deadline, Error::NotApplied), async move |handle| {
            all(overtaken.iter().map(async |it| Ok((it.id, it.follow(&handle).await?)))).await
        })
    }
}

async fn get(handle: &Handle, key: Id) -> Result<Option<Copied>, Error> {
    let Success { found, source, .. } = handle.start(key, Operation::Get).await?;
    Ok(found.map(Bytes::from).zip(source.map(|source| source.origin)))
}

impl Overtaken {
    async fn follow(&self, handle: &Handle) -> Result<State, Error> {
        let (AttemptId { record, serial, .. }, began) = (self.id, handle.now().steady);
        let key = handle.id(Space::Status, &Status::name(record));
        while handle.now().steady < began.midpoint(handle.deadline) {
            let status = match get(handle, key).await {
                Err(error) if error == Cause::Unfinished.into() => break,
                read => read?.map(|(it, origin)| Status::decode(record, &it, origin)),
            };
            if status.as_ref().is_some_and(|status| status.is_lost(serial)) {
                return Err(Cause::Locked.into());
            }
            match status.and_then(|status| status.state(serial)) {
                Some(State::Open) => {}
                Some(decision) => return Ok(decision),
                None => return self.trace(handle).await,
            }
            handle.pause(((handle.now().steady - began) / 16).min(20 * MILLISECOND)).await?;
        }
        Ok(State::Open)
    }

    /// The decision of an attempt that is gone, by a key that nobody has written since.
    async fn trace(&self, handle: &Handle) -> Result<State, Error> {
        for &(key, [old, new]) in &self.changes {
            let found = get(handle, key).await?;
            let stamp = match found.and_then(|(it, origin)| Plaintext::decode(&it, origin)) {
                Some(Plaintext { body: Body::Plain(version), .. }) => version.stamp,
                Some(Plaintext { body: Body::Intent(it), .. }) if it.id == self.id => it.new.stamp,
                Some(Plaintext { body: Body::Intent(it), .. }) => it.old.stamp,
                _ => continue,
            };
            if stamp == new || stamp == old {
                return Ok(if stamp == new { State::Committed } else { State::Aborted });
            }
        }
        Err(Cause::Locked.into())
    }
}
