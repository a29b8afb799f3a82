//! Group commit: one commit is on its way to the disk while the next one fills.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::gathering::{Extent, Gathering};
use crate::session::budget::Account;
use crate::state::{Commits, Identity, Name, State};
use crate::{Marker, Output, SessionId};
use quorate_protocol::formats::batch::Held;
use quorate_protocol::formats::votes::Bitmap;
use quorate_protocol::incarnation::Condition;
use quorate_protocol::map::SlotSet;
use quorate_protocol::record::Namespace;
use quorate_protocol::storage::writes::{Change, Update};
use quorate_protocol::storage::{Commit, Retain, size};
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};
use quorate_protocol::wire::RequestId;

/// How long a note that nobody waits for may stay in memory.
const LAZY: Micros = SECOND;
/// The least time from the start of one commit to that of one which only tests the disk.
const TEST_INTERVAL: Micros = 100 * MILLISECOND;
const FULL_DISK_RETRY: Micros = 200 * MILLISECOND;

pub(crate) type Note = (Vec<u8>, Option<Vec<u8>>);

/// A request that is answered once a commit is durable.
pub(crate) type Waiter = (SessionId, RequestId);

/// A client's batch, and the bytes that it is charged while it waits for the disk.
#[derive(Clone, Copy)]
pub(crate) struct Charge {
    pub(crate) account: Account,
    pub(crate) request: RequestId,
    pub(crate) bytes: usize,
}

/// One commit, and what waits for it.
pub(crate) struct Stage {
    /// Acceptors keep its updates until it begins. It then leaves the stage, to be shared with the disk.
    commit: Commit,
    pub(crate) batches: Vec<Charge>,
    pub(crate) waiters: Vec<Waiter>,
    /// The state that takes effect with it.
    pub(crate) state: Option<State>,
    /// Where the notes that a later one replaces are in the commit.
    replaceable: BTreeMap<Vec<u8>, usize>,
    bytes: usize,
    /// Those of them that are ledgers and their certificates.
    ledger_bytes: usize,
    /// The [`size`] of each namespace's writes. Those from peers count only once it begins.
    sizes: BTreeMap<Namespace, u64>,
    /// When it should go to the disk.
    due: Micros,
}

impl Stage {
    fn new() -> Self {
        Self {
            // Whatever is staged has been found room, if need be in the reserve.
            commit: Commit { is_essential: true, ..Commit::default() },
            batches: Vec::new(),
            waiters: Vec::new(),
            state: None,
            replaceable: BTreeMap::new(),
            bytes: 0,
            ledger_bytes: 0,
            sizes: BTreeMap::new(),
            due: Micros::MAX,
        }
    }

    fn take_in(&mut self, updates: Vec<(Namespace, Update)>) {
        let counted: u64 = std::mem::take(&mut self.sizes).into_values().sum();
        for (namespace, update) in &updates {
            *self.sizes.entry(*namespace).or_default() += size_of_writes(update);
        }
        self.bytes += self.sizes.values().sum::<u64>().saturating_sub(counted) as usize;
        self.commit.updates = updates;
    }
}

/// The [`size`] of an update's writes. It visits none that comes with the rest of its batch.
fn size_of_writes(update: &Update) -> u64 {
    let mut writes = update
        .keys
        .iter()
        .filter_map(|(_, change)| match change {
            Change::Top(write, _) => write.as_ref(),
            Change::State(..) => None,
        })
        .peekable();
    let mut sum = 0;
    while let Some(first) = writes.next() {
        let Held::Batched(batch, index) = first else {
            sum += size(first.ciphertext().len());
            continue;
        };
        let mut run = Bitmap::from_iter([*index]);
        while let Some(Held::Batched(next, index)) = writes.peek()
            && Arc::ptr_eq(batch, next)
            && !run.contains(*index)
        {
            run.insert(*index);
            writes.next();
        }
        sum += batch.size_of(run);
    }
    sum
}

pub(crate) struct Staging {
    open: Stage,
    gathering: Gathering,
    in_flight: Option<(Stage, (Arc<Commit>, Marker))>,
    commits: Commits,
    /// The commit that the marker names.
    marked: u64,
    started: Micros,
    /// Set while the disk is full: when to try the commit in flight again.
    retry: Option<Micros>,
}

impl Staging {
    /// A batch waits for others' for at most `longest_wait`.
    pub(crate) fn new(commits: Commits, marked: u64, longest_wait: Micros) -> Self {
        let (open, gathering) = (Stage::new(), Gathering::new(longest_wait));
        Self { open, gathering, in_flight: None, commits, marked, started: 0, retry: None }
    }

    fn stages(&self) -> impl Iterator<Item = &Stage> {
        std::iter::once(&self.open).chain(self.in_flight.as_ref().map(|(stage, _)| stage))
    }

    /// The [`size`] of the records of `namespace` that are on their way to the disk.
    pub(crate) fn size_of(&self, namespace: &Namespace) -> u64 {
        self.stages().filter_map(|stage| stage.sizes.get(namespace)).sum()
    }

    pub(crate) fn bytes(&self) -> usize {
        self.stages().map(|stage| stage.bytes).sum()
    }

    /// Those of its bytes that no refusal of a request would lessen.
    pub(crate) fn ledger_bytes(&self) -> usize {
        self.stages().map(|stage| stage.ledger_bytes).sum()
    }

    pub(crate) fn is_disk_full(&self) -> bool {
        self.retry.is_some()
    }

    /// How many more commits must land before all that is staged now is durable.
    pub(crate) fn commits_owed(&self) -> u64 {
        u64::from(self.in_flight.is_some()) + u64::from(self.open.due < Micros::MAX)
    }

    /// The same, but for a commit that nobody is waiting for, or that may not begin before `deadline`.
    pub(crate) fn urgent_commits(&self, deadline: Micros) -> u64 {
        let is_awaited = |(stage, _): &(Stage, _)| !stage.batches.is_empty();
        match self.open.due {
            _ if self.is_disk_full() => 0,
            due if due < deadline => self.commits_owed(),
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

    /// Asks for a commit for a batch that has just come, once other writers' are no longer worth waiting for.
    pub(crate) fn gather(&mut self, now: Micros, session: SessionId, batch: Extent) {
        self.open.due = self.open.due.min(self.gathering.add(now, session, batch));
    }

    /// Call it when something is turned away for lack of room. What fills the room may be notes,
    /// which nothing else would hurry to the disk.
    pub(crate) fn make_room(&mut self) {
        if self.bytes() > 0 {
            self.hurry();
        }
    }

    /// Counts a client's batch, whose accepted writes have this [`size`].
    pub(crate) fn batch(&mut self, charge: Charge, size: u64) {
        *self.open.sizes.entry(charge.account.namespace).or_default() += size;
        self.open.bytes += charge.bytes.max(size as usize);
        self.open.batches.push(charge);
        self.hurry();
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

    /// Adds a ledger, or its certificates, to a commit that is about to begin.
    pub(crate) fn ledger(&mut self, now: Micros, note: Note) {
        self.open.ledger_bytes += note.1.as_ref().map_or(0, Vec::len);
        self.replace_note(now, note);
    }

    /// Has the store drop every record of `namespace`, staged ones too.
    pub(crate) fn evict(&mut self, namespace: Namespace) {
        self.open.commit.retain.push((namespace, Retain::Nothing));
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
    pub(crate) fn wait(&mut self, session: SessionId, request: RequestId) {
        self.open.waiters.push((session, request));
        self.hurry();
    }

    /// When the next commit should begin, if the acceptors want one by `wanted`, or the last be tried again.
    pub(crate) fn next_wake(&self, wanted: Micros) -> Micros {
        match self.in_flight {
            Some(_) => self.retry.unwrap_or(Micros::MAX),
            None => self.open.due.min(wanted),
        }
    }

    /// Closes the open commit under the random `name`, with the acceptors' `updates`.
    pub(crate) fn begin(
        &mut self,
        now: Micros,
        name: u64,
        identity: &Identity,
        updates: Vec<(Namespace, Update)>,
    ) {
        assert!(self.in_flight.is_none(), "one commit is in flight at a time");
        let mut stage = std::mem::replace(&mut self.open, Stage::new());
        stage.take_in(updates);
        self.gathering.begin(now);
        self.commits = Commits { last: name, previous: self.commits.last };
        stage.commit.notes.push(Name::Commits.set(&self.commits));
        self.started = now;
        if identity.condition != Condition::Lost {
            self.marked = name;
        }
        let commit = Arc::new(std::mem::take(&mut stage.commit));
        self.in_flight = Some((stage, (commit, identity.marker(self.marked))));
    }

    /// Sends that commit to the disk, again if it found the disk full.
    pub(crate) fn launch(&mut self) -> Output {
        self.retry = self.retry.and(Some(Micros::MAX));
        let (_, (commit, marker)) = self.in_flight.as_ref().expect("a commit has begun");
        Output::Commit(commit.clone(), *marker)
    }

    /// Takes the commit that is now durable.
    pub(crate) fn land(&mut self) -> Option<Stage> {
        self.retry = None;
        self.in_flight.take().map(|(stage, _)| stage)
    }

    /// Keeps everything staged for a later try, and returns what waited for it.
    pub(crate) fn stall(&mut self, now: Micros) -> (Vec<Charge>, Vec<Waiter>) {
        self.retry = Some(now + FULL_DISK_RETRY);
        let (mut batches, mut waiters) = (Vec::new(), Vec::new());
        for stage in self.in_flight.iter_mut().map(|(stage, _)| stage).chain([&mut self.open]) {
            batches.append(&mut stage.batches);
            waiters.append(&mut stage.waiters);
        }
        (batches, waiters)
    }
}
