//! Status records, which hold the decisions of unfinished transactions.
//!
//! A namespace has 256, in a hidden space. Each has an abort count, and an entry for each unfinished
//! transaction that chose it. Only updates ever write one.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Poll, ready};

use borsh::{BorshDeserialize, BorshSerialize};

use super::recovery;
use super::sharing::share;
use crate::certificate::Certificate;
use crate::client::{Cause, Growth, Operation};
use crate::composite::calls::Need;
use crate::composite::executor::Handle;
use crate::crypto::encode;
use crate::envelope::{Annotated, Envelope, Nonce, Space, TransactionId};
use crate::error::Error;
use crate::map::GroupId;
use crate::record::{Id, MAX_VALUE, Version};
use crate::time::{MILLISECOND, Micros, Now, SECOND};

/// How many records one client spreads its transactions over. Past that they share updates.
const SPREAD: u8 = 16;
/// A transaction's patience, in rounds. It needs three from its last lock to its decision.
const PATIENCE_ROUNDS: u64 = 10;
/// No round counts for more than this. One that spans an outage says nothing of the next.
const LONGEST_ROUND: Micros = 500 * MILLISECOND;
/// The most that aborts raise a patience to, and so the longest that a crashed client holds a key.
const LONGEST_PATIENCE: Micros = 10 * SECOND;
/// How long a client passes over a record that was full or unreadable.
const SHUNNED: Micros = 10 * SECOND;
/// An entry whose transaction began this long ago is stale at first sight, if the clocks agree.
const ANCIENT: Micros = 60 * SECOND;

/// The new contents of the keys that a transaction changes.
pub(super) type Writes = BTreeMap<Id, Annotated>;

/// The value of a status record.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Status {
    pub(super) aborts: u32,
    pub(super) entries: Vec<Entry>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Entry {
    pub(super) id: TransactionId,
    pub(super) keys: Vec<Listed>,
    /// `None` while the entry is open. The commit sets it.
    pub(super) writes: Option<Writes>,
}

/// A key of a transaction, with the version at which it was read before the entry was added.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Listed {
    pub(super) id: Id,
    pub(super) is_locked: bool,
    pub(super) version: Option<Version>,
}

impl Entry {
    pub(super) fn locked(&self) -> impl Iterator<Item = Id> {
        self.keys.iter().filter(|key| key.is_locked).map(|key| key.id)
    }
}

impl Status {
    pub(super) fn decode(number: u8, found: Option<&[u8]>) -> Result<Self, Error> {
        let name = [number];
        let envelope = Envelope::of(Space::Status, &name, found).map_err(|_| Cause::BadStatus)?;
        let status = envelope.value().map_or(Ok(Self::default()), borsh::from_slice);
        Ok(status.map_err(|_| Cause::BadStatus)?)
    }

    pub(super) fn entry(&self, id: TransactionId) -> Option<&Entry> {
        self.entries.iter().find(|entry| entry.id == id)
    }

    /// Whether the transaction has no entry and can never get one. If any intent of it is still in
    /// place after that, it has aborted.
    pub(super) fn is_closed_to(&self, id: TransactionId) -> bool {
        self.entry(id).is_none() && self.aborts != id.aborts
    }

    /// This and the next three return whether they changed anything.
    pub(super) fn open(&mut self, entry: &Entry) -> bool {
        let may_open = self.aborts == entry.id.aborts;
        self.entries.extend(may_open.then(|| entry.clone()));
        may_open
    }

    pub(super) fn unlist(&mut self, id: TransactionId, keys: &BTreeSet<Id>) -> bool {
        let entry = self.entries.iter_mut().find(|entry| entry.id == id);
        entry.map(|entry| entry.keys.retain(|key| !keys.contains(&key.id))).is_some()
    }

    /// It also lists the version of the key that was `read_last`, by which a copy places the commit.
    pub(super) fn commit(
        &mut self,
        id: TransactionId,
        writes: &Writes,
        read_last: Option<(Id, Version)>,
    ) -> bool {
        let mut entry = self.entries.iter_mut().find(|entry| entry.id == id);
        for listed in entry.iter_mut().flat_map(|entry| &mut entry.keys) {
            let read = read_last.filter(|(key, _)| *key == listed.id);
            listed.version = read.map(|(_, version)| version).or(listed.version);
        }
        entry.map(|entry| entry.writes = Some(writes.clone())).is_some()
    }

    pub(super) fn abort(&mut self, id: TransactionId) -> bool {
        let is_undecided = self.entry(id).map_or(!self.is_closed_to(id), |it| it.writes.is_none());
        if is_undecided {
            self.entries.retain(|entry| entry.id != id);
            self.aborts = self.aborts.wrapping_add(1);
        }
        is_undecided
    }
}

/// What one client knows of the status records.
pub(super) struct Statuses {
    /// Where its search for a record begins.
    home: u8,
    records: BTreeMap<u8, Known>,
    /// When it began to wait for each transaction that has kept it long, and when it last forgot some.
    waits: BTreeMap<Nonce, Micros>,
    pruned: Micros,
    least_patience: Micros,
    /// The smoothed time of one round.
    pub(super) round: Micros,
}

#[derive(Default)]
struct Known {
    id: Option<Id>,
    shunned_until: Micros,
    aborts: Option<u32>,
    /// The client's attempts that are under way there.
    running: Vec<Nonce>,
    /// The entries that the client's next update of the record drops.
    finished: Vec<Nonce>,
    /// When it first saw each of the other entries.
    sightings: BTreeMap<Nonce, Micros>,
}

impl Statuses {
    pub(super) fn new(home: u8, least_patience: Micros) -> Self {
        let (records, waits, pruned, round) = Default::default();
        Self { home, records, waits, pruned, least_patience, round }
    }

    fn of(&mut self, number: u8) -> &mut Known {
        self.records.entry(number).or_default()
    }

    pub(super) fn patience(&self) -> Micros {
        self.least_patience.max(PATIENCE_ROUNDS * self.round)
    }

    /// The patience, but no more than `most` unless that is less than the least.
    pub(super) fn patience_up_to(&self, most: Micros) -> Micros {
        self.patience().min(most).max(self.least_patience)
    }

    pub(super) fn time_round(&mut self, sample: Micros) {
        let sample = sample.min(LONGEST_ROUND);
        self.round = if self.round == 0 { sample } else { (3 * self.round + sample) / 4 };
    }

    /// Whether to abort a transaction for which a call has waited since `began`.
    ///
    /// Its patience may be longer than a call's timeout, so it counts from the client's first wait. No
    /// sweep finds a transaction that has no entry, and a client may live for one call. So such a
    /// transaction gets only the least patience, once its age has passed the longest.
    pub(super) fn seems_abandoned(
        &mut self,
        id: TransactionId,
        (began, has_entry): (Micros, bool),
        now: Now,
    ) -> bool {
        if now.steady - self.pruned > ANCIENT {
            self.waits.retain(|_, since| *since > self.pruned);
            self.pruned = now.steady;
        }
        if now.steady - began >= self.least_patience / 16 {
            self.waits.entry(id.nonce).or_insert(began);
        }
        let waited = now.steady - self.waits.get(&id.nonce).map_or(began, |it| began.min(*it));
        let is_old = !has_entry && now.wall.abs_diff(id.birth) > LONGEST_PATIENCE;
        waited >= id.patience() || is_old && waited >= self.least_patience
    }

    /// The record for an attempt on keys of `groups`. It lies in one of those if it can, so that the
    /// attempt needs no other group.
    fn choose(&mut self, handle: &Handle, groups: &BTreeSet<GroupId>) -> u8 {
        let (home, now, patience) = (self.home, handle.now().steady, self.patience());
        let mut least_busy = |is_suited: &dyn Fn(GroupId) -> bool| {
            let suited = (0..=u8::MAX).filter_map(|offset| {
                let number = home.wrapping_add(offset);
                let known = self.of(number);
                let group = handle.group_of(known.id.get_or_insert_with(|| id_of(handle, number)));
                (known.shunned_until <= now && is_suited(group))
                    .then_some((number, known.running.len()))
            });
            suited.take(SPREAD.into()).min_by_key(|(_, running)| *running).map(|(number, _)| number)
        };
        let saves = |group| !handle.is_silent(group, Need::Writes, patience);
        let near = least_busy(&|it| groups.contains(&it) && (groups.len() == 1 || saves(it)));
        near.or_else(|| least_busy(&saves)).unwrap_or(home)
    }
}

impl TransactionId {
    pub(super) fn patience(self) -> Micros {
        Micros::from(self.patience) * MILLISECOND
    }
}

/// A place in a status record, for one attempt. While it is held, the client does not take the
/// attempt's entry for an abandoned one.
pub(super) struct Place {
    handle: Handle,
    pub(super) id: TransactionId,
}

impl Place {
    /// Each of the transaction's `aborts` so far doubles its patience, up to a point. Gives `None` if
    /// the record that it chose is unreadable.
    pub(super) async fn take(
        handle: &Handle,
        groups: &BTreeSet<GroupId>,
        birth: Micros,
        aborts: u32,
    ) -> Result<Option<Self>, Error> {
        let nonce = handle.random();
        let (status, known) = handle.with(|it| {
            let statuses = &mut it.statuses;
            let number = statuses.choose(handle, groups);
            statuses.of(number).running.push(nonce);
            (number, statuses.of(number).aborts)
        });
        let id = TransactionId { status, aborts: known.unwrap_or(0), nonce, birth, patience: 0 };
        let mut place = Self { handle: handle.clone(), id };
        if known.is_none() {
            let began = handle.now().steady;
            let found = unless_unreadable(handle, status, read(handle, status).await)?;
            let Some(found) = found else { return Ok(None) };
            place.id.aborts = found.aborts;
            handle.with(|it| it.statuses.time_round(handle.now().steady - began));
        }
        let patience =
            (handle.with(|it| it.statuses.patience()) << aborts.min(3)).min(LONGEST_PATIENCE);
        place.id.patience = patience.div_ceil(MILLISECOND).try_into().unwrap_or(u16::MAX);
        Ok(Some(place))
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let TransactionId { status, nonce, .. } = self.id;
        self.handle.with(|it| it.statuses.of(status).running.retain(|other| *other != nonce));
    }
}

pub(super) fn id_of(handle: &Handle, number: u8) -> Id {
    handle.id(Space::Status, &[number])
}

/// Ends once `group` has saved a write, for which this writes one of its records as it is.
pub(super) async fn probe(handle: &Handle, group: GroupId) -> Result<(), Error> {
    let number = handle.with(|it| it.statuses.choose(handle, &BTreeSet::from([group])));
    let rewritten = update(handle, (number, false), |_| Poll::Ready(true)).await;
    match unless_unreadable(handle, number, rewritten) {
        Err(error) if !error.is_conflict() => Err(error.into_not_applied()),
        _ => Ok(()),
    }
}

/// Has the client's attempts pass over a record for a while.
pub(super) fn shun(handle: &Handle, number: u8) {
    handle.with(|it| it.statuses.of(number).shunned_until = handle.now().steady + SHUNNED);
}

/// Takes the result of an operation on a record. If that is unreadable, this shuns it and gives `None`.
pub(super) fn unless_unreadable<T>(
    handle: &Handle,
    number: u8,
    result: Result<T, Error>,
) -> Result<Option<T>, Error> {
    match result {
        Err(error) if error.reason().is_unreadable_record() || error == Cause::BadStatus.into() => {
            shun(handle, number);
            Ok(None)
        }
        result => result.map(Some),
    }
}

pub(super) async fn read(handle: &Handle, number: u8) -> Result<Rc<Status>, Error> {
    let record = id_of(handle, number);
    let read = async move |handle: &Handle| {
        let success = handle.start(record, Operation::Get).await?;
        observe(handle, number, success.found.as_deref()).map(Rc::new)
    };
    share(handle, (|it| &mut it.reads, number), record, read).await
}

/// Reads a record, and leaves its stale entries for the caller to recover.
pub(super) async fn read_stale(handle: &Handle, number: u8) -> Result<Vec<TransactionId>, Error> {
    let success = handle.start(id_of(handle, number), Operation::Get).await?;
    Ok(note(handle, number, success.found.as_deref())?.1)
}

/// Notes a record, and starts to recover its stale entries.
fn observe(handle: &Handle, number: u8, found: Option<&[u8]>) -> Result<Status, Error> {
    let (status, stale) = note(handle, number, found)?;
    stale.into_iter().for_each(|id| handle.spawn(recovery::recover(handle.clone(), id)));
    Ok(status)
}

/// Notes a record's abort count. Gives the record, and the entries that have stayed in it too long.
fn note(
    handle: &Handle,
    number: u8,
    found: Option<&[u8]>,
) -> Result<(Status, Vec<TransactionId>), Error> {
    let mut stale = Vec::new();
    let (status, now) = (Status::decode(number, found)?, handle.now());
    handle.with(|it| {
        let known = it.statuses.of(number);
        known.aborts = Some(status.aborts);
        let earlier = std::mem::take(&mut known.sightings);
        for &Entry { id, .. } in status.entries.iter().filter(|_| handle.may_write()) {
            let (mut since, limit) = (earlier.get(&id.nonce).copied(), 4 * id.patience());
            let is_ancient = now.wall.saturating_sub(id.birth) > ANCIENT + limit;
            let is_stale = since.map_or(is_ancient, |since| now.steady - since >= limit);
            if is_stale && !known.running.contains(&id.nonce) {
                stale.push(id);
                since = None;
            }
            known.sightings.insert(id.nonce, since.unwrap_or(now.steady));
        }
    });
    Ok((status, stale))
}

/// How an update of a status record ended.
pub(super) struct Updated {
    /// What its change was last given.
    pub(super) found: Status,
    /// Present if that change is saved.
    pub(super) certificate: Option<Certificate>,
}

/// Starts an update, which also drops the client's finished entries. `change` says whether it has
/// changed anything. A change that would make the record too long is left out.
pub(super) fn update<F: Fn(&mut Status) -> Poll<bool> + Send + 'static>(
    handle: &Handle,
    (number, is_admitted): (u8, bool),
    change: F,
) -> impl Future<Output = Result<Updated, Error>> + use<F> {
    let finished = handle.with(|it| std::mem::take(&mut it.statuses.of(number).finished));
    let has_changed = Arc::new(AtomicBool::new(false));
    let own = has_changed.clone();
    let operation = Operation::Poll(Box::new(move |found| {
        own.store(false, Relaxed);
        let Ok(mut status) = Status::decode(number, found) else { return Poll::Ready(None) };
        let count = status.entries.len();
        status.entries.retain(|entry| !finished.contains(&entry.id.nonce));
        let has_dropped = status.entries.len() < count;
        let has_changed = ready!(change(&mut status));
        let value = (has_changed || has_dropped).then(|| encode(&status));
        Poll::Ready(value.filter(|value| value.len() <= MAX_VALUE).map(|value| {
            own.store(has_changed, Relaxed);
            Envelope { space: Space::Status, ..Envelope::plain(&[number], Some(&value)) }.encode()
        }))
    }));
    let operation = Operation::Overdraw(Growth::Create, Box::new(operation));
    let operation = if is_admitted { Operation::Admitted(Box::new(operation)) } else { operation };
    let (call, handle) = (handle.start(id_of(handle, number), operation), handle.clone());
    async move {
        let success = call.await?;
        let found = observe(&handle, number, success.found.as_deref())?;
        Ok(Updated {
            found,
            certificate: success.certificate.filter(|_| has_changed.load(Relaxed)),
        })
    }
}

/// Has the client's next update of the record drop the entry, and makes one if none comes soon.
pub(super) fn drop_entry(handle: &Handle, id: TransactionId) {
    let (is_first, delay) = handle.with(|it| {
        let finished = &mut it.statuses.of(id.status).finished;
        finished.push(id.nonce);
        (finished.len() == 1, it.statuses.least_patience / 4)
    });
    if is_first {
        let handle = handle.clone();
        handle.clone().spawn(async move {
            handle.sleep_until(handle.now().steady + delay).await;
            if handle.with(|it| it.statuses.of(id.status).finished.contains(&id.nonce)) {
                _ = drop_finished(&recovery::in_background(&handle), id.status).await;
            }
        });
    }
}

/// Drops the client's finished entries of a record now.
pub(super) async fn drop_finished(handle: &Handle, number: u8) -> Result<(), Error> {
    update(handle, (number, false), |_| Poll::Ready(false)).await.map(drop)
}

#[test]
fn the_format_is_pinned() {
    let id = TransactionId { status: 1, aborts: 2, nonce: 3, birth: 4, patience: 5 };
    let version = Some(Version { generation: 6, counter: 7, tag: 8, step: 9 });
    let keys = vec![Listed { id: Id([10; 16]), is_locked: true, version }];
    let writes = Some(Writes::from([(
        Id([10; 16]),
        Some(crate::envelope::Content::string(vec![11])).into(),
    )]));
    let status = Status { aborts: 2, entries: vec![Entry { id, keys, writes }] };
    let key = "0a".repeat(16);
    let version = "06000000070000000000000008000000000000000900000000000000";
    let pinned =
        format!("0200000001000000{id}01000000{key}0101{version}0101000000{key}010100010000000b");
    assert_eq!(hex::encode(encode(&status)), pinned);
}
