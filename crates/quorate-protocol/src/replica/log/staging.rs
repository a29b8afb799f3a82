//! Group commit: one commit is on its way to the disk while the next one fills.

use std::collections::BTreeMap;

use ahash::RandomState;

use super::memtable::{HashedKey, Memtable};
use crate::incarnation::Condition;
use crate::map::SlotSet;
use crate::record::{Fingerprint, Hashed, Key, Namespace, Stamp};
use crate::replica::paxos::line::QueuedPrepare;
use crate::replica::serve::writes::OwedVote;
use crate::replica::session::budget::Account;
use crate::replica::state::{Commits, Identity, Name, State};
use crate::replica::{Marker, Output, SessionId};
use crate::rotation::{Checkpoint, Rank};
use crate::storage::{Commit, Held, Retain, size};
use crate::table::hasher;
use crate::time::{MILLISECOND, Micros, SECOND};
use crate::wire::RequestId;

/// How long a note that nobody waits for may stay in memory.
const LAZY: Micros = SECOND;
/// How long records from peers wait for others to share a commit with, and how many bytes suffice.
const REPAIR_LINGER: Micros = 25 * MILLISECOND;
const REPAIR_BYTES: usize = 512 << 10;
/// The least time from the start of one commit to that of one which only tests the disk.
const TEST_INTERVAL: Micros = 100 * MILLISECOND;
const FULL_DISK_RETRY: Micros = 200 * MILLISECOND;
/// After a commit of this many batches, the next waits for so many commit intervals.
const BUSY_INTERVALS: Micros = 3;
const BUSY_BATCHES: usize = 6;

pub(crate) type Note = (Vec<u8>, Option<Vec<u8>>);

/// Something to do once a commit is durable.
pub(crate) enum Waiter {
    Vote(OwedVote),
    WriteBack {
        session: SessionId,
        request: RequestId,
        key: Key,
        stamp: Stamp,
        bytes: usize,
    },
    Promise(QueuedPrepare),
    Done {
        session: SessionId,
        request: RequestId,
    },
    Ceiling(Namespace, Micros),
    /// The namespace's ballots start afresh in this generation.
    Generation(Namespace, u32),
    Rotation(Namespace, Rank),
    Checkpoint(Namespace, Checkpoint),
}

impl Waiter {
    /// The bytes that are charged to a client while it waits.
    pub(crate) fn charge(&self) -> Option<(Account, usize)> {
        match *self {
            Self::Vote(OwedVote { account, bytes, .. }) => Some((account, bytes)),
            Self::WriteBack { session, key: Key { namespace, .. }, bytes, .. } => {
                Some((Account { session, namespace }, bytes))
            }
            _ => None,
        }
    }

    /// The request that waits, if one does.
    pub(crate) fn request(&self) -> Option<(SessionId, RequestId)> {
        match *self {
            Self::Vote(OwedVote { account: Account { session, .. }, request, .. })
            | Self::WriteBack { session, request, .. }
            | Self::Promise(QueuedPrepare { session, request, .. })
            | Self::Done { session, request } => Some((session, request)),
            Self::Ceiling(..)
            | Self::Generation(..)
            | Self::Rotation(..)
            | Self::Checkpoint(..) => None,
        }
    }
}

/// One commit, and what waits for it.
pub(crate) struct Stage {
    /// All of the commit but its records.
    pub(crate) commit: Commit,
    pub(crate) records: Memtable,
    pub(crate) waiters: Vec<Waiter>,
    /// The state that takes effect with it.
    pub(crate) state: Option<State>,
    /// The receipts that cover its records.
    pub(crate) receipts: Vec<Fingerprint>,
    /// Where the notes that a later one replaces are in the commit.
    replaceable: BTreeMap<Vec<u8>, usize>,
    bytes: usize,
    /// The part of `bytes` that clients' writes and write-backs brought.
    client_bytes: usize,
    /// The [`size`] of each namespace's records.
    sizes: BTreeMap<Namespace, u64>,
    /// When it should go to the disk.
    due: Micros,
}

impl Stage {
    fn new(records: usize) -> Self {
        // Whatever is staged has been found room, if need be in the reserve.
        let commit = Commit { is_essential: true, ..Commit::default() };
        Self {
            commit,
            waiters: Vec::new(),
            state: None,
            receipts: Vec::new(),
            records: Memtable::with_capacity(records),
            replaceable: BTreeMap::new(),
            bytes: 0,
            client_bytes: 0,
            sizes: BTreeMap::new(),
            due: Micros::MAX,
        }
    }
}

pub(crate) struct Staging {
    open: Stage,
    in_flight: Option<(Stage, Marker)>,
    commits: Commits,
    /// The commit that the marker names.
    marked: u64,
    /// No commit starts before this.
    hold_until: Micros,
    started: Micros,
    /// Set while the disk is full: when to try the commit in flight again.
    retry: Option<Micros>,
    /// Hashes the keys of every stage's records.
    pub(crate) hasher: RandomState,
}

impl Staging {
    pub(crate) fn new(commits: Commits, marked: u64, seed: u64) -> Self {
        let (open, hasher) = (Stage::new(0), hasher(seed));
        Self {
            open,
            in_flight: None,
            commits,
            marked,
            hold_until: 0,
            started: 0,
            retry: None,
            hasher,
        }
    }

    fn stages(&self) -> impl Iterator<Item = &Stage> {
        std::iter::once(&self.open).chain(self.in_flight.as_ref().map(|(stage, _)| stage))
    }

    /// The highest record of `key` that is on its way to the disk.
    pub(crate) fn held(&self, key: &Key) -> Option<&Held> {
        let key = HashedKey::new(&self.hasher, *key);
        self.stages().find_map(|stage| stage.records.get(&key))
    }

    /// The [`size`] of the records of `namespace` that are on their way to the disk.
    pub(crate) fn size_of(&self, namespace: &Namespace) -> u64 {
        self.stages().filter_map(|stage| stage.sizes.get(namespace)).sum()
    }

    pub(crate) fn stamp(&self, key: &Key) -> Option<&Stamp> {
        self.held(key).map(Held::stamp)
    }

    pub(crate) fn bytes(&self) -> usize {
        self.stages().map(|stage| stage.bytes).sum()
    }

    /// The bytes that came from peers, or from the replica itself.
    pub(crate) fn own_bytes(&self) -> usize {
        self.stages().map(|stage| stage.bytes.saturating_sub(stage.client_bytes)).sum()
    }

    /// Notes that a client brought all that was staged since [`Staging::bytes`] was `before`.
    pub(crate) fn attribute_to_client(&mut self, before: usize) {
        self.open.client_bytes += self.bytes().saturating_sub(before);
    }

    pub(crate) fn is_disk_full(&self) -> bool {
        self.retry.is_some()
    }

    /// How many more commits must land before all that is staged now is durable.
    pub(crate) fn commits_owed(&self) -> u64 {
        u64::from(self.in_flight.is_some()) + u64::from(self.open.due < Micros::MAX)
    }

    /// The same, but for a commit that nobody is waiting for.
    pub(crate) fn urgent_commits(&self) -> u64 {
        let is_awaited = |(stage, _): &(Stage, _)| !stage.waiters.is_empty();
        match self.open.due {
            _ if self.is_disk_full() => 0,
            0 => self.commits_owed(),
            _ => self.in_flight.as_ref().is_some_and(is_awaited).into(),
        }
    }

    /// Whether a change of state has yet to take effect.
    pub(crate) fn is_changing_state(&self) -> bool {
        self.stages().any(|stage| stage.state.is_some())
    }

    /// How long the disk has had the commit in flight. One that found it full is not with the disk.
    pub(crate) fn commit_age(&self, now: Micros) -> Micros {
        let is_with_disk = self.in_flight.is_some() && self.retry.is_none();
        if is_with_disk { now.saturating_sub(self.started) } else { 0 }
    }

    /// Asks for a commit soon, even an empty one.
    pub(crate) fn test_disk(&mut self) {
        self.open.due = self.open.due.min(self.started + TEST_INTERVAL);
    }

    /// Asks for a commit as soon as may be.
    pub(crate) fn hurry(&mut self) {
        self.open.due = 0;
    }

    /// Call it when something is turned away for lack of room. What fills the room may be notes,
    /// which nothing else would hurry to the disk.
    pub(crate) fn make_room(&mut self) {
        if self.bytes() > 0 {
            self.hurry();
        }
    }

    /// Adds those of a namespace's `records` that outrank what is staged of their keys. They must
    /// outrank what is on the disk. Whoever needs one soon must wait for it.
    pub(crate) fn records(
        &mut self,
        now: Micros,
        namespace: Namespace,
        records: impl IntoIterator<Item = Held>,
    ) {
        let (open, mut added) = (&mut self.open, 0);
        for record in records {
            let (key, length) =
                (HashedKey::new(&self.hasher, record.key()), record.ciphertext().len());
            let in_flight = self.in_flight.as_ref().and_then(|(stage, _)| stage.records.get(&key));
            if in_flight.is_none_or(|in_flight| in_flight.stamp() < record.stamp())
                && open.records.offer(&key, record)
            {
                added += size(length);
                open.bytes += length + size_of::<Hashed>();
            }
        }
        if added > 0 {
            *open.sizes.entry(namespace).or_default() += added;
            open.due =
                if open.bytes < REPAIR_BYTES { open.due.min(now + REPAIR_LINGER) } else { 0 };
        }
    }

    pub(crate) fn receipt(&mut self, receipt: Fingerprint) {
        self.open.receipts.push(receipt);
    }

    pub(crate) fn note(&mut self, now: Micros, note: Note) {
        self.open.bytes += note.1.as_ref().map_or(0, Vec::len);
        self.open.commit.notes.push(note);
        self.open.due = self.open.due.min(now + LAZY);
    }

    /// The same, in place of any note of that name that was staged this way. A fact can be replaced
    /// faster than the disk commits.
    pub(crate) fn replace_note(&mut self, now: Micros, note: Note) {
        let Stage { commit, replaceable, bytes, .. } = &mut self.open;
        let place = *replaceable.entry(note.0.clone()).or_insert(commit.notes.len());
        let Some(earlier) = commit.notes.get_mut(place) else { return self.note(now, note) };
        let length = |note: &Note| note.1.as_ref().map_or(0, Vec::len);
        *bytes = *bytes + length(&note) - length(earlier);
        *earlier = note;
    }

    /// Has the store drop every record of `namespace`, staged ones too.
    pub(crate) fn evict(&mut self, namespace: Namespace) {
        self.open.commit.retain.push((namespace, Retain::Nothing));
    }

    /// Has the store drop the records of those `keys` that are still unreadable.
    pub(crate) fn discard(&mut self, keys: Vec<Key>) {
        if !keys.is_empty() {
            self.open.commit.discard.extend(keys);
            self.hurry();
        }
    }

    pub(crate) fn keep_only(&mut self, slots: SlotSet) {
        self.open.commit.keep_only = Some(slots);
    }

    pub(crate) fn state(&mut self, state: &State) {
        self.open.commit.notes.push(Name::Identity.set(&state.identity));
        self.open.state = Some(state.clone());
        self.hurry();
    }

    /// Waits until everything staged so far is durable.
    pub(crate) fn wait(&mut self, waiter: Waiter) {
        self.open.waiters.push(waiter);
        self.hurry();
    }

    /// Waits until the first staged record of `key` that reaches `stamp` is durable.
    pub(crate) fn wait_for(&mut self, key: &Key, stamp: &Stamp, waiter: Waiter) {
        let key = HashedKey::new(&self.hasher, *key);
        match &mut self.in_flight {
            Some((stage, _)) if stage.records.get(&key).map(Held::stamp) >= Some(stamp) => {
                stage.waiters.push(waiter)
            }
            _ => self.wait(waiter),
        }
    }

    /// When the next commit should start, or the last be tried again.
    pub(crate) fn next_wake(&self) -> Micros {
        match self.in_flight {
            Some(_) => self.retry.unwrap_or(Micros::MAX),
            None => self.open.due.max(self.hold_until),
        }
    }

    /// Sends the open commit to the disk under the random `name`, or the one that found the disk
    /// full again. Call it at [`Staging::next_wake`].
    pub(crate) fn launch(&mut self, now: Micros, name: u64, identity: &Identity) -> Output {
        self.retry = self.retry.and(Some(Micros::MAX));
        let (stage, marker) = self.in_flight.get_or_insert_with(|| {
            let next = Stage::new(self.open.records.records().len());
            let mut stage = std::mem::replace(&mut self.open, next);
            self.commits = Commits { last: name, previous: self.commits.last };
            stage.commit.notes.push(Name::Commits.set(&self.commits));
            self.started = now;
            if identity.condition != Condition::Lost {
                self.marked = name;
            }
            (stage, identity.marker(self.marked))
        });
        Output::Commit(
            Commit { records: stage.records.records().to_vec(), ..stage.commit.clone() },
            *marker,
        )
    }

    /// Takes the commit that is now durable. If several requests shared it, the next one is held
    /// for up to three times `interval` from its start; a lone writer never waits.
    pub(crate) fn land(&mut self, interval: Micros) -> Option<Stage> {
        let (stage, _) = self.in_flight.take()?;
        self.retry = None;
        let batches =
            stage.waiters.iter().filter(|waiter| matches!(waiter, Waiter::Vote(_))).count();
        let intervals = match stage.waiters.len() {
            0 | 1 => 0,
            _ if batches < BUSY_BATCHES => 1,
            _ => BUSY_INTERVALS,
        };
        self.hold_until = self.started + intervals * interval;
        Some(stage)
    }

    /// Keeps everything staged for a later try, and returns the requests that waited for it.
    pub(crate) fn stall(&mut self, now: Micros) -> Vec<Waiter> {
        self.retry = Some(now + FULL_DISK_RETRY);
        let stages = self.in_flight.iter_mut().map(|(stage, _)| stage).chain([&mut self.open]);
        stages.flat_map(|stage| stage.waiters.extract_if(.., |w| w.request().is_some())).collect()
    }
}
