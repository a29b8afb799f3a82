//! The acceptor of one namespace: it promises ballots, accepts writes, and knows which tops are open.
//!
//! It reads no store. What it decides to keep leaves as [`Changes`], and nothing that depends on those
//! is said until their commit has [landed](Acceptor::landed). Its owner checks credentials, signatures,
//! slots and quotas first, and passes it prepares and writes only while the replica votes.
//!
//! | Part | Its state |
//! |---|---|
//! | `minimum` | The ceilings that the minimum ballot follows |
//! | `tops`, `open` | The tops that are open or recent, and which of them have landed |
//! | `id_map` | The hash table under `tops` and the active keys |
//! | `columns` | The promises that nobody contests, which keys share |
//! | `queue` | Any other key's promises and waiting prepares |
//! | `recent`, `headers` | Batches, replaced headers and certificates, for callers that race with writes |

mod api;
mod columns;
mod headers;
mod id_map;
mod minimum;
mod open;
mod queue;
mod recent;
mod tops;

use std::collections::BTreeSet;
use std::mem::take;
use std::sync::Arc;

use smallvec::SmallVec;

pub use api::*;
use columns::{ColumnId, Columns};
use id_map::{Hashed, IdMap};
use minimum::Ceilings;
use queue::{Deferred, Queue, Said, Scene, Turn, Waiter};
use recent::{Place, Recent, Run, Watcher, Watches};
use tops::Tops;

use crate::SessionId;
use quorate_protocol::crypto::Digest;
use quorate_protocol::formats::ballot::{Ballot, Era, Rank};
use quorate_protocol::formats::batch::Held;
use quorate_protocol::formats::bounds::State;
use quorate_protocol::formats::certificate::Certificate;
use quorate_protocol::formats::messages::{Certified, Prepare, Recall, Verdict};
use quorate_protocol::formats::votes::{BatchVotes, Bitmap};
use quorate_protocol::formats::write::Link;
use quorate_protocol::record::{Fingerprint, Id};
use quorate_protocol::rules::quorum::Faults;
use quorate_protocol::time::{MILLISECOND, Micros};
use quorate_protocol::wire::MAX_OFFER;

/// How often the minimum ballot moves and old batches are forgotten.
const TICK: Micros = 100 * MILLISECOND;
/// How long after a commit new states wait for one that is needed anyway. A restart forgets them until then.
const STATES_WAIT: Micros = 50 * MILLISECOND;
/// How many keys are worth [prefetching](Acceptor::prefetch) together.
pub const PREFETCHED: usize = 64;
/// So many queues of this length have room beyond the limit, so that a crowd on one key blocks no other.
const SHORT_QUEUES: usize = 256;
const SHORT_QUEUE: usize = 16;

/// A key that has a waiter, a watch, or a promise which is no column's.
#[derive(Debug, Default)]
struct Active {
    queue: Queue,
    watches: Option<Box<Watches>>,
}

impl Active {
    /// The session's put no longer waits, so it needs no other write's certificate.
    #[inline]
    fn end_put(&mut self, session: SessionId) {
        self.watches.take_if(|watches| {
            watches.end(Watcher { session, is_put: true });
            watches.len() == 0 && watches.ballot().is_none()
        });
    }
}

/// How much of each bounded thing the active keys hold.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Load {
    prepares: usize,
    watches: usize,
    deferred_bytes: usize,
}

impl Load {
    #[inline]
    fn of(active: &Active) -> Self {
        Self {
            prepares: active.queue.len(),
            watches: active.watches.as_ref().map_or(0, |watches| watches.len()),
            deferred_bytes: active.queue.deferred_bytes(),
        }
    }

    fn exchange(&mut self, before: Self, after: Self) {
        self.prepares = self.prepares + after.prepares - before.prepares;
        self.watches = self.watches + after.watches - before.watches;
        self.deferred_bytes = self.deferred_bytes + after.deferred_bytes - before.deferred_bytes;
    }
}

/// What waits for one commit.
#[derive(Debug, Default)]
struct Pending {
    ceiling: Option<Ballot>,
    /// The keys whose tops came without a vote.
    installed: Vec<Id>,
    acceptances: Vec<Acceptance>,
    /// The lowest ballot among those.
    lowest: Option<Ballot>,
}

/// A batch whose writes are being taken in.
#[derive(Clone, Copy)]
struct Arrival<'a> {
    /// The writer's session, unless the batch came from a peer.
    session: Option<SessionId>,
    batch: &'a CheckedBatch,
    /// Where it is among the recent ones, unless they had no room for it.
    place: Option<Place>,
}

/// Promises ballots and accepts writes, for one namespace.
pub struct Acceptor {
    settings: Settings,
    faults: Faults,
    now: Micros,
    ceilings: Ceilings,
    minimum: Ballot,
    /// The minimum with which the latest era began. It applies as far as the ceiling allows.
    opening: Ballot,
    tops: Tops,
    /// No key is in both of these.
    columns: Columns,
    active: IdMap<Active>,
    load: Load,
    /// When to look whether a key's turn has lapsed.
    lapses: BTreeSet<(Micros, Id)>,
    /// The keys with a prepare that waits for a ceiling to land.
    under_staged_ceiling: Vec<Id>,
    /// The lowest keys that the replica has offered to writers since its watermark last rose.
    offered: BTreeSet<Id>,
    last_recall: Recall,
    recent: Recent,
    changes: Changes,
    landed_at: Micros,
    staged: Pending,
    /// How many changes the last commit had. The next is likely to need as much room.
    last_size: usize,
    in_flight: Option<Pending>,
    notices: Vec<Notice>,
    next_tick: Micros,
    map_new_until: Micros,
}

impl Acceptor {
    /// Starts from what the disk holds. It has forgotten its promises, so it refuses everything below
    /// `ceiling`. `seed` keys its hash tables, and must be secret.
    pub fn new(
        settings: Settings,
        faults: Faults,
        seed: u64,
        ceiling: Ballot,
        open: impl IntoIterator<Item = (Id, Top)>,
    ) -> Self {
        assert!(ceiling >= Ballot::first_of(Era::FIRST), "the ceiling is above all stored records");
        Self {
            settings,
            faults,
            now: 0,
            ceilings: Ceilings::new(ceiling),
            minimum: ceiling,
            opening: Ballot::ZERO,
            tops: Tops::new(seed, ceiling, open),
            columns: Columns::default(),
            active: IdMap::new(seed),
            load: Load::default(),
            lapses: BTreeSet::new(),
            under_staged_ceiling: Vec::new(),
            offered: BTreeSet::new(),
            last_recall: Recall(0),
            recent: Recent::new(seed),
            changes: Changes::default(),
            landed_at: 0,
            staged: Pending::default(),
            last_size: 0,
            in_flight: None,
            notices: Vec::new(),
            next_tick: 0,
            map_new_until: 0,
        }
    }

    /// Notes that its writers are about to prepare again.
    pub fn note_new_map(&mut self) {
        self.map_new_until = self.now + quorate_protocol::time::SECOND;
    }

    /// The ceiling on disk.
    pub fn ceiling(&self) -> Ballot {
        self.ceilings.durable()
    }

    /// The ceiling once everything staged is on disk.
    pub fn staged_ceiling(&self) -> Ballot {
        self.ceilings.staged()
    }

    /// The minimum ballot that it may show. Every write below that which it will ever vote for has
    /// landed, and a restart keeps it.
    pub fn minimum(&self) -> Ballot {
        let pending = self.in_flight.iter().chain([&self.staged]).filter_map(|it| it.lowest);
        pending.fold(self.minimum.min(self.ceilings.durable()), Ballot::min)
    }

    /// A ballot above every top that is not in its table. It may exceed the minimum that it shows.
    pub fn unlisted_bound(&self) -> Ballot {
        self.minimum
    }

    /// The top that the store shows. If there is none here, that is final and below the
    /// [bound](Acceptor::unlisted_bound).
    #[inline]
    pub fn durable_top(&self, id: &Id) -> Option<Top> {
        self.tops.durable(self.hashed(id))
    }

    /// Leaves out most of the keys that are *at rest*: the store shows the latest top, and that is final. It
    /// takes up to [`MAX_ITEMS`](quorate_protocol::formats::batch::MAX_ITEMS), and needs no trip to memory.
    pub fn restless(&self, ids: &[Id]) -> Bitmap {
        let length = if self.tops.are_at_rest() { 0 } else { ids.len() };
        Bitmap::from_fn(length, |at| self.tops.may_be_restless(self.hashed(&ids[at])))
    }

    /// Whether that leaves out this key.
    #[inline]
    pub fn is_surely_at_rest(&self, id: &Id) -> bool {
        !self.tops.may_be_restless(self.hashed(id))
    }

    /// A hint that these keys' tops are about to be used.
    pub fn prefetch(&self, ids: impl Iterator<Item = Id>) {
        if !self.tops.is_empty() {
            self.tops.prefetch(&self.hash_all(ids));
        }
    }

    /// How many of the key's tops have yet to land. The store may already show one of them.
    pub fn staged_tops(&self, id: &Id) -> usize {
        self.tops.staged(self.hashed(id))
    }

    /// The top that the store will show once everything staged is on disk.
    #[inline]
    pub fn latest_top(&self, id: &Id) -> Option<Top> {
        self.tops.get(self.hashed(id))
    }

    /// The top that the store shows, if it was accepted so lately that it is still in memory. Sending
    /// it with a promise saves the next writer in a queue a round.
    pub fn durable_write(&self, id: &Id) -> Option<Held> {
        self.fresh_write(id, 0)
    }

    /// The same, if its batch came at `since` or later.
    pub fn fresh_write(&self, id: &Id, since: Micros) -> Option<Held> {
        let (place, is_durable) = self.tops.place(self.hashed(id))?;
        is_durable.then(|| self.recent.write(place, since))?
    }

    /// What a prepare that must wait is shown of `top`. Any higher ballot is above every promise given.
    ///
    /// So a write that absorbs a put was made after that began, and ends the writes that were signed before.
    pub fn bound_for_queued(&self, id: &Id, top: Rank) -> Rank {
        let promised = self.queue(self.hashed(id), Queue::promised);
        let accepted = self.latest_top(id).map(|latest| latest.rank.ballot);
        let highest = promised.into_iter().chain(accepted).fold(self.minimum, Ballot::max);
        Rank { ballot: top.ballot.max(highest), ..top }
    }

    /// The open tops below the minimum ballot, lowest first. A watermark may not pass one.
    pub fn overdue(&self) -> impl Iterator<Item = (Ballot, Id)> {
        self.tops.overdue()
    }

    /// Whether it has no room for another open write.
    pub fn is_full(&self) -> bool {
        self.tops.open() >= self.settings.open_writes
    }

    /// The keys whose tops are open and not yet overdue, about lowest first.
    pub fn open_above_minimum(&self) -> impl Iterator<Item = Id> {
        self.tops.open_below(Ballot::MAX).map(|key| key.id)
    }

    /// How many tops are open.
    pub fn open_writes(&self) -> usize {
        self.tops.open()
    }

    /// A batch that it was sent lately.
    pub fn batch(&self, root: &Digest) -> Option<&CheckedBatch> {
        self.recent.batch(root)
    }

    /// The key's highest write for which a writer has forwarded votes lately, unless the store shows a later one.
    pub fn certified(&self, id: &Id) -> Option<Arc<Certified>> {
        let watches = self.active(id)?.watches.as_ref()?;
        let top = self.durable_top(id).map(|top| top.rank.ballot);
        (watches.ballot() >= top).then(|| watches.certified(&self.recent))?
    }

    /// The header of a top that was replaced lately, and those of its ancestors down to the first that
    /// is below `until`.
    pub fn headers(&self, from: &Fingerprint, until: Ballot) -> Vec<Link> {
        self.recent.replaced.trail(from, until)
    }

    /// How many entries it holds in memory. They all go once writers are idle and no top is open.
    pub fn backlog(&self) -> usize {
        let Load { prepares, watches, deferred_bytes } = self.load;
        let tables =
            self.tops.backlog() + self.columns.holders() + self.active.len() + self.recent.len();
        tables + self.lapses.len() + prepares + watches + deferred_bytes
    }

    /// The bytes of the batches and headers that it could do without.
    pub fn kept_bytes(&self) -> usize {
        self.recent.bytes() + self.load.deferred_bytes
    }

    /// Gives up at least half of those. Writes that wait for a recalled promise are preempted.
    pub fn shed_half(&mut self, now: Micros) {
        self.now = now;
        self.recent.shed_half(now, &self.settings);
        let is_deferring =
            |id: &Id| self.active(id).is_some_and(|it| it.queue.deferred_bytes() > 0);
        for id in Vec::from_iter(self.lapses.iter().map(|(_, id)| *id).filter(is_deferring)) {
            self.change(self.hashed(&id), |active, _, said| active.queue.refuse_deferred(said));
        }
    }

    /// Takes in a ceiling that a writer or an era's certificate has signed. Its owner keeps that
    /// evidence in the same commit, to show to peers and clients.
    pub fn raise_ceiling(&mut self, ceiling: Ballot) {
        if self.ceilings.stage(ceiling) {
            (self.changes.ceiling, self.staged.ceiling) = (Some(ceiling), Some(ceiling));
            self.raise_minimum(self.opening);
        }
    }

    /// Has a new era's counters begin where the last one's had got to, unless that is past the `wall` clock.
    ///
    /// The era may be one that a restore had erased. Its writes that are still in flight would otherwise
    /// outrank all that has been saved since.
    pub fn carry_counter(&mut self, era: Era, wall: Micros) {
        let last = self.ceilings.staged().max(self.opening);
        if era > last.era {
            self.opening = Ballot::at(era, last.counter.min(wall));
        }
    }

    /// Carries the last era's counter no further, if an honest peer admits a ballot of the new one that it refuses.
    ///
    /// Its clock may be fast, and no writer believes one member's word that far ahead.
    pub fn stop_carrying(&mut self, admitted: Ballot) {
        if admitted.era == self.opening.era && admitted <= self.minimum {
            self.opening = self.opening.min(self.minimum);
        }
    }

    /// Refuses everything below `minimum` from now on, as far as the staged ceiling allows.
    pub fn raise_minimum(&mut self, minimum: Ballot) {
        let minimum = self.minimum.max(minimum.min(self.ceilings.staged()));
        self.ceilings.forget_up_to(minimum);
        if std::mem::replace(&mut self.minimum, minimum) == minimum {
            return;
        }
        self.tops.raise_minimum(minimum);
        let is_unmoved = |queue: &Queue| queue.holder() >= Some(minimum) && !queue.is_awaited();
        let moved = self.active.iter().filter(|(_, active)| !is_unmoved(&active.queue));
        let mut moved = self.hash_all(moved.map(|(id, _)| id));
        let passed = self.columns.iter().filter(|(turn, _)| turn.ballot < minimum);
        let keys = passed.flat_map(|it| it.1).flat_map(|hash| self.tops.in_columns(*hash));
        moved.extend(keys.filter(|it| self.columns.turn(it.1).ballot < minimum).map(|it| it.0));
        for keys in moved.chunks(PREFETCHED) {
            self.tops.prefetch(keys);
            keys.iter().for_each(|key| self.review(*key));
        }
        self.active.shrink();
        self.sweep();
    }

    fn sweep(&mut self) {
        self.tops.sweep(self.now, self.recent.first_place());
        self.tidy();
    }

    /// Answers a prepare at once, with its verdict and the key's tail. If it must wait, notices follow.
    ///
    /// A promise must be sent with the top that the store shows now, and ahead of later notices.
    pub fn prepare(
        &mut self,
        now: Micros,
        session: SessionId,
        id: Id,
        prepare: Prepare,
    ) -> (Verdict, Ballot) {
        let mut verdict = Verdict::Promised;
        self.prepare_all(now, (session, &prepare), (&[id], Bitmap::all(1)), |_, answer| {
            verdict = answer.map_or_else(|it| it.0, |_| Verdict::Promised);
        });
        (verdict, self.tail(self.hashed(&id)))
    }

    /// The same for the `wanted` keys of a column. It answers each by its index, and a promise with
    /// the fingerprint that the store shows, if it knows that.
    pub fn prepare_all(
        &mut self,
        now: Micros,
        (session, prepare): (SessionId, &Prepare),
        (ids, wanted): (&[Id], Bitmap),
        mut answer: impl FnMut(usize, Result<Option<Fingerprint>, (Verdict, Ballot)>),
    ) {
        self.now = now;
        let keys = self.hash_all(wanted.iter().map(|at| ids[at]));
        self.active.prefetch_buckets(&keys);
        self.tops.prefetch(&keys);
        let Settings { shortest_turn, longest_turn, .. } = self.settings;
        let length = Micros::from(prepare.turn).clamp(shortest_turn, longest_turn);
        let waiter = Waiter { session, length };
        let column = self.columns.begin(Turn::new(prepare.ballot, waiter, now), keys.len());
        for (at, key) in wanted.iter().zip(keys) {
            match self.promise(key, (prepare, waiter), column) {
                Verdict::Promised => answer(at, Ok(self.tops.lasting(key))),
                verdict => answer(at, Err((verdict, self.tail(key)))),
            }
        }
        self.columns.release(column);
    }

    #[inline]
    fn promise(
        &mut self,
        key: Hashed,
        (&Prepare { ballot, is_urgent, .. }, waiter): (&Prepare, Waiter),
        column: ColumnId,
    ) -> Verdict {
        let waiters = self.settings.waiters;
        if ballot >= self.ceilings.staged() {
            return Verdict::Uncovered;
        }
        let waiting = self.active.get(key).map(|active| active.queue.len());
        let is_crowded = match waiting {
            // The column that is being filled counts for one.
            None if self.active.len() + self.columns.holders() <= waiters => false,
            None if self.tops.cell(key).column().is_none() => true,
            None | Some(..SHORT_QUEUE) => {
                self.load.prepares >= waiters + SHORT_QUEUE * SHORT_QUEUES
            }
            Some(_) => self.load.prepares >= waiters,
        };
        if is_crowded || !self.has_room(key, is_urgent) {
            return Verdict::Busy;
        }
        let scene = self.scene();
        if waiting.is_none() && self.tops.join(key, column, |top| scene(top).grants(ballot)) {
            self.columns.join(column, key.hash);
            return Verdict::Promised;
        }
        let verdict = self
            .change(key, |active, scene, said| active.queue.prepare(ballot, waiter, scene, said));
        if verdict == Verdict::Queued && ballot >= self.ceilings.durable() {
            self.under_staged_ceiling.push(key.id);
        }
        verdict
    }

    /// Takes back the promise that `recall` asked for.
    pub fn hand_back(&mut self, now: Micros, session: SessionId, id: Id, recall: Recall) {
        self.now = now;
        self.change(self.hashed(&id), |active, _, _| active.queue.hand_back(session, recall));
    }

    /// Releases a ballot's promise or place. A session's end releases nothing, since its writer may
    /// have signed.
    pub fn leave(&mut self, now: Micros, session: SessionId, id: Id, ballot: Ballot) {
        self.now = now;
        let key = self.hashed(&id);
        if self.shared_turn(key).is_some_and(|turn| turn.is_of(session, ballot)) {
            self.end_shared_turn(key);
        } else if self.active.get(key).is_some() {
            self.change(key, |active, _, _| {
                active.queue.leave(session, ballot);
                active.end_put(session);
            });
        }
    }

    /// Takes in the `wanted` writes of a batch, from its writer's session or from a peer. Returns those
    /// that it accepts at once. A writer hears of each other one by a notice or a later vote.
    pub fn accept(
        &mut self,
        now: Micros,
        session: Option<SessionId>,
        batch: &CheckedBatch,
        wanted: Bitmap,
    ) -> Bitmap {
        self.now = now;
        self.recent.keep_batch(now, batch, session);
        self.recent.expire(now, &self.settings);
        let wanted = wanted & Bitmap::all(batch.writes().len());
        let mut accepted = Bitmap::EMPTY;
        self.changes.keys.reserve(take(&mut self.last_size).max(wanted.len()));
        let arrival = Arrival { session, batch, place: self.recent.place(&batch.root()) };
        let mut run = Run::new(self.tops.next_serial());
        for part in wanted.chunks() {
            let keys = self.hash_all(part.iter().map(|index| batch.names()[index].0));
            self.active.prefetch_buckets(&keys);
            self.tops.prefetch(&keys);
            for (index, key) in part.iter().zip(keys) {
                if self.admit(arrival, (index, key), &mut run) {
                    accepted.insert(index);
                }
            }
        }
        arrival.place.inspect(|place| self.recent.note_run(*place, run));
        self.tidy();
        self.vote(session, batch, accepted);
        accepted
    }

    /// Sends `session` the key's first certified write at or above `least`, if one comes soon.
    pub fn watch(&mut self, now: Micros, session: SessionId, id: Id, least: Ballot) {
        self.add_watch(now, Watcher { session, is_put: false }, id, least);
    }

    /// The same for a put that waits for its turn, and that such a write would absorb. It ends with that turn.
    pub fn watch_for_put(&mut self, now: Micros, session: SessionId, id: Id, least: Ballot) {
        self.add_watch(now, Watcher { session, is_put: true }, id, least);
    }

    fn add_watch(&mut self, now: Micros, watcher: Watcher, id: Id, least: Ballot) {
        self.now = now;
        if self.load.watches >= self.settings.waiters {
            return;
        }
        let key = self.hashed(&id);
        let answer = self.change_with_recent(key, |active, _, _, recent| {
            active.watches.get_or_insert_default().watch(recent, watcher, least)
        });
        let top = self.tops.place(key).and_then(|(place, _)| self.recent.write(place, 0));
        let top = || match top.filter(|top| top.header().ballot >= least)? {
            Held::Batched(batch, _) => self.recent.want_votes(batch.root()),
            Held::Loose(_) => None,
        };
        self.notices.extend(answer.or_else(top));
    }

    /// Takes in votes that a writer has forwarded, for the keys that somebody watches.
    pub fn learn_votes(&mut self, votes: &BatchVotes) {
        let Some(batch) = self.recent.batch(&votes.root).cloned() else { return };
        let is_watched = |index: &usize| {
            self.active(&batch.writes()[*index].key().id).is_some_and(|it| it.watches.is_some())
        };
        let watched = (0..batch.writes().len()).filter(is_watched).collect();
        for (index, sets) in votes.by_write(batch.tree(), watched) {
            let voters: BTreeSet<_> =
                sets.iter().flat_map(|set| &*set.votes).map(|it| it.node).collect();
            if !self.faults.is_quorum(0..voters.len().min(3 * self.faults.0 + 1)) {
                continue;
            }
            let write = Held::Batched(batch.clone(), index);
            let (key, chosen) = (*write.key(), write.link().clone());
            let certificate = Certificate::new(votes.epoch, key, chosen, sets);
            let mut served = Vec::new();
            let place = self.recent.place(&votes.root).expect("its batch is kept").at(index);
            self.change_with_recent(self.hashed(&key.id), |active, _, _, recent| {
                active.watches.get_or_insert_default().certify(
                    certificate,
                    (recent, place),
                    &mut served,
                );
            });
            self.notices.append(&mut served);
        }
    }

    /// Makes `write`, or "absent", the key's top without a vote. It may be lower than the present one, so
    /// the caller must know that it is current. Returns `false` if the ceiling does not cover it.
    #[must_use]
    pub fn install(&mut self, id: Id, write: Option<Held>, state: State) -> bool {
        assert!(state != State::Accepted, "only an accept earns a vote");
        let rank = write.as_ref().map_or(Rank::ABSENT, |write| write.rank());
        let is_covered = rank.ballot < self.ceilings.staged();
        if is_covered {
            let place = match &write {
                Some(Held::Batched(batch, at)) => {
                    self.recent.place(&batch.root()).map(|it| it.at(*at))
                }
                _ => None,
            };
            let key = self.hashed(&id);
            self.stage_top(key, Top { rank, state }, write, place);
            self.staged.installed.push(id);
            self.review(key);
            self.tidy();
        }
        is_covered
    }

    /// Notes that a write was chosen. Returns whether it is the key's latest top, and was open.
    pub fn make_final(&mut self, id: Id, fingerprint: Fingerprint) -> bool {
        let was_open = self.set_state(self.hashed(&id), fingerprint, State::Final);
        self.tidy();
        was_open
    }

    /// The same for the `chosen` writes of a batch. Returns those that may be above their keys' tops.
    pub fn make_all_final(
        &mut self,
        (root, writes): (&Digest, &[(Id, Rank)]),
        mut chosen: Bitmap,
    ) -> Bitmap {
        let run = self.recent.run(root).filter(|it| self.tops.knows_run(it.first, it.lowest));
        if let Some(run) = run.filter(|run| !(run.writes & chosen).is_empty()) {
            self.changes.keys.reserve(chosen.len());
            for (index, serial) in run.writes.iter().zip(run.first..) {
                if chosen.contains(index) && self.tops.make_final(serial) {
                    let (id, Rank { fingerprint, .. }) = writes[index];
                    self.changes.keys.push((id, Change::State(fingerprint, State::Final)));
                }
            }
            chosen = chosen - run.writes;
        }
        let mut others = Bitmap::EMPTY;
        for part in chosen.chunks() {
            let keys = self.hash_all(part.iter().map(|index| writes[index].0));
            self.tops.prefetch(&keys);
            for (index, key) in part.iter().zip(keys) {
                if !self.set_state(key, writes[index].1.fingerprint, State::Final) {
                    others.insert(index);
                }
            }
        }
        self.tidy();
        others
    }

    /// The tops on its disk that it has accepted, and does not know to be final.
    pub fn durable_accepts(&self) -> impl Iterator<Item = (Id, Fingerprint)> {
        let landed = self
            .tops
            .in_state(State::Accepted)
            .into_iter()
            .filter_map(|id| Some((id, self.durable_top(&id)?)));
        landed
            .filter(|it| it.1.state == State::Accepted)
            .map(|(id, top)| (id, top.rank.fingerprint))
    }

    /// Turns every accepted top into a copy, for a merge. The disk may be old, so a promise that
    /// followed an accept may be lost, and a new vote could complete a quorum behind that promise's back.
    pub fn disown_accepts(&mut self) {
        for id in self.tops.in_state(State::Accepted) {
            let top = self.latest_top(&id).expect("it was just listed");
            self.set_state(self.hashed(&id), top.rank.fingerprint, State::Copied);
        }
    }

    /// When new states need a commit.
    pub fn states_due(&self) -> Option<Micros> {
        (!self.changes.keys.is_empty()).then_some(self.landed_at + STATES_WAIT)
    }

    /// Whether a commit is needed at once.
    pub fn wants_commit(&self) -> bool {
        let Pending { ceiling, acceptances, .. } = &self.staged;
        ceiling.is_some() || self.tops.has_uncommitted() || !acceptances.is_empty()
    }

    /// Hands over what the next commit must hold. One is in flight at a time, and is retried until it lands.
    pub fn take_changes(&mut self) -> Changes {
        assert!(self.in_flight.is_none(), "one commit is in flight at a time");
        let (staged, changes) = (take(&mut self.staged), take(&mut self.changes));
        self.last_size = changes.keys.len();
        self.tops.begin_commit();
        self.in_flight = Some(staged);
        changes
    }

    /// The commit is durable, and the store shows it. Returns the votes and receipts that are now due.
    /// Peers must get those receipts before a [minimum](Acceptor::minimum) that is read after this.
    pub fn landed(&mut self, now: Micros) -> Vec<Acceptance> {
        (self.now, self.landed_at) = (now, now);
        let Pending { ceiling, installed: mut awaited, mut acceptances, .. } =
            self.in_flight.take().expect("a commit is in flight");
        if let Some(ceiling) = ceiling {
            self.ceilings.landed(now, ceiling);
            let waiting = take(&mut self.under_staged_ceiling);
            waiting.iter().for_each(|id| self.review(self.hashed(id)));
            if self.staged.ceiling.is_some() {
                self.under_staged_ceiling = waiting;
            }
        }
        for acceptance in &mut acceptances {
            self.note_rivals(acceptance, &mut awaited);
        }
        self.tops.landed();
        awaited.iter().for_each(|id| self.review(self.hashed(id)));
        self.tidy();
        acceptances
    }

    /// Does what is due, and appends what it has to say to `out`.
    pub fn poll(&mut self, now: Micros, out: &mut Vec<Notice>) {
        self.now = now;
        while let Some(&(at, id)) = self.lapses.first().filter(|(at, _)| *at <= now) {
            self.lapses.remove(&(at, id));
            self.review(self.hashed(&id));
        }
        self.sweep();
        if self.next_tick <= now {
            self.next_tick = now + TICK;
            self.follow_ceiling();
            self.recent.expire(now, &self.settings);
        }
        out.append(&mut self.notices);
    }

    /// Hands over what it has to say so far, without a poll.
    pub fn take_notices(&mut self) -> Vec<Notice> {
        take(&mut self.notices)
    }

    /// When to poll if nothing else happens.
    pub fn next_wake(&self) -> Micros {
        let ceiling = self.ceilings.oldest().map(|landed| landed + self.settings.minimum_lag);
        let memory = self.recent.oldest().map(|kept| kept + self.settings.memory);
        let tick = ceiling.into_iter().chain(memory).min().map(|due| due.max(self.next_tick));
        let said = (!self.notices.is_empty()).then_some(0);
        let lapse = self.lapses.first().map(|(at, _)| *at);
        [tick, said, lapse, self.tops.sweep_due()]
            .into_iter()
            .flatten()
            .min()
            .unwrap_or(Micros::MAX)
    }

    /// Raises the minimum to an old ceiling. It waits a while for a writer that still has its turn.
    fn follow_ceiling(&mut self) {
        let Settings { minimum_lag, longest_turn, .. } = self.settings;
        let Some(due) = self.ceilings.before(self.now, minimum_lag) else { return };
        let forced = self.ceilings.before(self.now, minimum_lag + longest_turn).unwrap_or_default();
        let held = self.active.iter().filter_map(|(_, it)| it.queue.lowest_held(forced, self.now));
        let shared =
            self.columns.iter().filter_map(|it| Queue::with(*it.0).lowest_held(forced, self.now));
        self.raise_minimum(held.chain(shared).fold(due, Ballot::min));
    }

    /// Whether a write of the key may become an open one. One that replaces an open top adds none.
    #[inline]
    fn has_room(&self, key: Hashed, is_urgent: bool) -> bool {
        self.tops.open() < self.settings.open_writes << usize::from(is_urgent)
            || self.tops.get(key).is_some_and(|top| top.is_open())
            || is_urgent && self.offered.contains(&key.id)
    }

    /// Keeps room for the write that decides a key. Without it, members that are each full of other open
    /// writes could decide none.
    pub fn note_offer(&mut self, id: Id) {
        self.offered.insert(id);
        if self.offered.len() > MAX_OFFER {
            self.offered.pop_last();
        }
    }

    /// Ends what [`Self::note_offer`] allowed. A key that still needs a writer is offered again.
    pub fn forget_offers(&mut self) {
        self.offered.clear();
    }

    #[inline]
    fn hashed(&self, id: &Id) -> Hashed {
        self.tops.hashed(*id)
    }

    #[inline]
    fn hash_all(&self, ids: impl Iterator<Item = Id>) -> SmallVec<[Hashed; PREFETCHED]> {
        ids.map(|id| self.hashed(&id)).collect()
    }

    #[inline]
    fn active(&self, id: &Id) -> Option<&Active> {
        self.active.get(self.hashed(id))
    }

    #[inline]
    fn shared_turn(&self, key: Hashed) -> Option<&Turn> {
        self.tops.cell(key).column().map(|column| self.columns.turn(column))
    }

    #[inline]
    fn end_shared_turn(&mut self, key: Hashed) {
        self.tops.take_column(key).inspect(|column| self.columns.release(*column));
    }

    /// Looks at the key's queue, or at the one for which its column stands.
    fn queue<T>(&self, key: Hashed, look: impl Fn(&Queue) -> T) -> Option<T> {
        let own = self.active.get(key).map(|active| look(&active.queue));
        own.or_else(|| self.shared_turn(key).map(|turn| look(&Queue::with(*turn))))
    }

    /// Gives the key a queue of its own, with its column's turn, unless it has one.
    fn activate(&mut self, key: Hashed) {
        if self.active.get(key).is_none() {
            let queue = self.shared_turn(key).map_or_else(Queue::default, |it| Queue::with(*it));
            self.end_shared_turn(key);
            self.active.insert(key, Active { queue, watches: None });
        }
    }

    /// What a key's queue must know, given its [latest](Tops::latest) top.
    #[inline]
    fn scene(&self) -> impl Fn((Ballot, bool)) -> Scene + use<> {
        let (now, minimum, ceiling) = (self.now, self.minimum, self.ceilings.durable());
        let is_map_new = now < self.map_new_until;
        move |(top, is_durable)| Scene { now, minimum, ceiling, top, is_durable, is_map_new }
    }

    fn tail(&self, key: Hashed) -> Ballot {
        let asked = self.queue(key, Queue::tail);
        let top = self.tops.get(key).map(|top| top.rank.ballot);
        asked.into_iter().chain(top).fold(self.minimum.max(self.opening), Ballot::max)
    }

    /// Accepts one write if it may. Otherwise it defers the write, or tells the writer why not.
    #[inline]
    fn admit(&mut self, arrival: Arrival, (index, key): (usize, Hashed), run: &mut Run) -> bool {
        let Arrival { session, batch, place } = arrival;
        let (rank, cell) = (batch.names()[index].1, self.tops.cell(key));
        let (top, shared) = (cell.rank(), cell.column().map(|it| self.columns.turn(it).ballot));
        let queue = if shared.is_none() { self.active.get(key).map(|it| &it.queue) } else { None };
        let holder = shared.or_else(|| queue.and_then(Queue::holder));
        let is_preempted = rank.ballot < self.minimum
            || queue.is_some_and(|queue| queue.forbids(rank.ballot))
            || top.is_some_and(|top| rank < *top);
        let refusal = if is_preempted {
            Verdict::Preempted
        } else if rank.ballot >= self.ceilings.staged() {
            Verdict::Uncovered
        } else if holder > Some(rank.ballot) {
            let has_room =
                self.load.deferred_bytes + batch.weight() <= self.settings.deferred_bytes;
            if let Some(session) = session.filter(|_| has_room) {
                let deferred = Deferred { session, batch: batch.clone(), index };
                self.change(key, |active, _, said| active.queue.defer(deferred, said));
                return false;
            }
            Verdict::Preempted
        } else if holder == Some(rank.ballot) || self.has_room(key, false) {
            let is_held = top == Some(&rank)
                && self.tops.get(key).is_some_and(|top| top.state >= State::Accepted);
            let (is_active, lowest) = (queue.is_some(), &mut self.staged.lowest);
            if lowest.is_none_or(|lowest| rank.ballot < lowest) {
                *lowest = Some(rank.ballot);
            }
            if !is_held {
                let (write, state) = (Held::Batched(batch.clone(), index), State::Accepted);
                run.extend(index, self.tops.next_serial(), rank.ballot);
                self.stage_top(key, Top { rank, state }, Some(write), place.map(|it| it.at(index)));
            }
            if shared == Some(rank.ballot) {
                self.end_shared_turn(key);
            } else if is_active || shared.is_some() {
                self.change(key, |active, _, _| {
                    active.queue.accepted(rank.ballot);
                    session.inspect(|it| active.end_put(*it));
                });
            }
            return true;
        } else {
            Verdict::Busy
        };
        self.say(key, session.map(|session| (session, rank.ballot, refusal)));
        false
    }

    fn vote(&mut self, session: Option<SessionId>, batch: &CheckedBatch, accepted: Bitmap) {
        if !accepted.is_empty() {
            let (batch, tails) = (batch.clone(), Vec::new());
            self.staged.acceptances.push(Acceptance { session, batch, accepted, tails });
        }
    }

    /// Tells a writer which of its keys others want, and asks for its votes if they wait for those. It adds
    /// the active keys to `awaited`.
    fn note_rivals(&mut self, acceptance: &mut Acceptance, awaited: &mut Vec<Id>) {
        let Acceptance { batch, accepted, tails, .. } = acceptance;
        for part in accepted.chunks().filter(|_| self.active.len() > 0) {
            let keys = self.hash_all(part.iter().map(|index| batch.names()[index].0));
            self.active.prefetch_buckets(&keys);
            for (index, key) in part.iter().zip(keys) {
                let Some(Active { queue, watches }) = self.active.get(key) else { continue };
                awaited.push(key.id);
                let ballot = batch.writes()[index].header().ballot;
                if queue.tail() > ballot {
                    tails.push((index, queue.tail()));
                }
                if watches.as_ref().is_some_and(|it| it.await_votes(ballot)) {
                    self.notices.extend(self.recent.want_votes(batch.root()));
                }
            }
        }
    }

    #[inline]
    fn stage_top(&mut self, key: Hashed, top: Top, write: Option<Held>, place: Option<Place>) {
        // The old top stood in for the promises up to its ballot, and a lower one does not.
        if let Some(old) = self.tops.stage(key, top, place).filter(|old| *old > top.rank.ballot) {
            self.activate(key);
            self.active.get_mut(key).expect("it is active").queue.bind(old);
        }
        self.changes.keys.push((key.id, Change::Top(write, top.state)));
    }

    /// Returns whether the key's latest top was open, and has this fingerprint.
    #[inline]
    fn set_state(&mut self, key: Hashed, fingerprint: Fingerprint, state: State) -> bool {
        let was_open = self.tops.restate(key, fingerprint, state);
        if was_open {
            self.changes.keys.push((key.id, Change::State(fingerprint, state)));
        }
        was_open
    }

    /// Follows any change to tops, and keeps the headers of those that have been replaced. The write that replaces a top can't find its
    /// header once that has left the table, so it is kept then.
    fn tidy(&mut self) {
        self.tops.tidy();
        if !self.tops.gone.is_empty() {
            self.recent.keep_headers(self.now, &mut self.tops.gone, self.settings.headers);
        }
    }

    fn review(&mut self, key: Hashed) {
        if self.active.get(key).is_some() || self.shared_turn(key).is_some() {
            self.change(key, |_, _, _| ());
        }
    }

    /// Edits a key, serves its queue, and forgets what the minimum or its top now stands in for.
    #[inline]
    fn change<T>(
        &mut self,
        key: Hashed,
        edit: impl FnOnce(&mut Active, &Scene, &mut Said) -> T,
    ) -> T {
        self.change_with_recent(key, |active, scene, said, _| edit(active, scene, said))
    }

    #[inline(never)]
    fn change_with_recent<T>(
        &mut self,
        key: Hashed,
        edit: impl FnOnce(&mut Active, &Scene, &mut Said, &Recent) -> T,
    ) -> T {
        self.activate(key);
        let scene @ Scene { top, is_durable, minimum, .. } = self.scene()(self.tops.latest(key));
        let (active, mut said) = (self.active.get_mut(key).expect("it is active"), Said::new());
        let before = Load::of(active);
        let result = edit(active, &scene, &mut said, &self.recent);
        let freed = active.queue.end_turn(&scene, &mut said);
        if freed.is_none() {
            active.queue.serve(&scene, &mut self.last_recall, &mut said);
        }
        if let Some(at) = active.queue.lapses_at() {
            self.lapses.insert((at, key.id));
        }
        let is_watched = active.watches.is_some() && top >= minimum;
        // The vote for the top will name that rival.
        let has_had_rival = !is_durable && active.queue.tail() > top;
        if active.queue.is_idle(&scene) && !is_watched && !has_had_rival {
            self.load.exchange(before, Load::default());
            self.active.remove(key);
        } else {
            self.load.exchange(before, Load::of(active));
        }
        if !said.is_empty() {
            self.say(key, said);
        }
        if let Some(deferred) = freed {
            self.admit_deferred(key, deferred);
        }
        result
    }

    #[cold]
    fn admit_deferred(&mut self, key: Hashed, Deferred { session, batch, index }: Deferred) {
        let (session, place) = (Some(session), self.recent.place(&batch.root()));
        let accepted =
            self.admit(Arrival { session, batch: &batch, place }, (index, key), &mut Run::new(0));
        self.vote(session, &batch, accepted.then_some(index).into_iter().collect());
        self.review(key);
        self.tidy();
    }

    #[cold]
    fn say(&mut self, key: Hashed, said: impl IntoIterator<Item = (SessionId, Ballot, Verdict)>) {
        let (id, tail) = (key.id, self.tail(key));
        let notice =
            |(session, ballot, verdict)| Notice::Verdict { session, id, ballot, verdict, tail };
        self.notices.extend(said.into_iter().map(notice));
    }
}
