//! The acceptor of one namespace: it promises ballots, accepts writes, and knows which tops are open.
//!
//! It reads no store. What it decides to keep leaves as [`Changes`], and nothing that depends on those
//! is said until their commit has [landed](Acceptor::landed). Its owner checks credentials, signatures,
//! slots and quotas first, and passes it prepares and writes only while the replica votes.
//!
//! | Part | Its state |
//! |---|---|
//! | `minimum` | The ceilings that the minimum ballot follows |
//! | `tops` | The tops that are open or recent |
//! | `id_map` | The hash table under `tops` and the active keys |
//! | `queue` | One key's promises and waiting prepares |
//! | `recent`, `headers` | Batches, replaced headers and certificates, for callers that race with writes |

mod api;
mod headers;
mod id_map;
mod minimum;
mod queue;
mod recent;
mod tops;

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::sync::Arc;

pub use api::*;
use id_map::IdMap;
use minimum::Ceilings;
use queue::{Deferred, Queue, Said, Scene, Waiter};
use recent::{Place, Recent, Watches};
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
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};
use quorate_protocol::wire::MAX_OFFER;

/// How often the minimum ballot moves and old batches are forgotten.
const TICK: Micros = 100 * MILLISECOND;
/// How long after a commit new states wait for one that is needed anyway. A restart forgets them until then.
const STATES_WAIT: Micros = 50 * MILLISECOND;
/// How many keys are worth [prefetching](Acceptor::prefetch) together.
pub const PREFETCHED: usize = 64;
/// How many final tops leave the table in one poll.
const FORGOTTEN_AT_ONCE: usize = 1024;
/// So many queues of this length have room beyond the limit, so that a crowd on one key blocks no other.
const SHORT_QUEUES: usize = 256;
const SHORT_QUEUE: usize = 16;

/// A key that has a promise, a waiter or a top that is not yet durable.
#[derive(Debug, Default)]
struct Active {
    queue: Queue,
    /// How many of its tops are on their way to the disk.
    staged: usize,
    /// Meanwhile, the top that the store shows, if the table had it.
    durable: Option<Top>,
    watches: Option<Box<Watches>>,
}

/// How much of each bounded thing the active keys hold.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Load {
    prepares: usize,
    watches: usize,
    deferred_bytes: usize,
}

impl Load {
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
    tops: Vec<(Id, Top)>,
    acceptances: Vec<Acceptance>,
    /// The lowest ballot among those.
    lowest: Option<Ballot>,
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
    active: IdMap<Active>,
    load: Load,
    /// The keys to look at again once the minimum passes each ballot.
    by_ballot: BTreeMap<Ballot, Vec<Id>>,
    /// Those that it has passed while they were at rest. Their tops have yet to leave the table.
    passed: Vec<Id>,
    /// When to look whether a key's turn has lapsed.
    lapses: BTreeSet<(Micros, Id)>,
    /// The keys with a prepare that waits for a ceiling to land.
    under_staged_ceiling: Vec<Id>,
    /// The lowest keys that the replica has offered to writers since its watermark last rose.
    offered: BTreeSet<Id>,
    last_recall: Recall,
    recent: Recent,
    /// The tops that a batch is replacing. Their headers are fetched together.
    replacing: Option<Vec<Place>>,
    changes: Changes,
    landed_at: Micros,
    staged: Pending,
    /// How many tops and changes the last commit had. The next is likely to need as much room.
    last_sizes: (usize, usize),
    in_flight: Option<Pending>,
    notices: Vec<Notice>,
    next_tick: Micros,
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
        let mut tops = Tops::new(seed);
        for (id, top) in open {
            assert!(top.rank.ballot < ceiling, "every top is below the ceiling");
            tops.replace(id, top, None);
            tops.review(id, ceiling, true);
        }
        Self {
            settings,
            faults,
            now: 0,
            ceilings: Ceilings::new(ceiling),
            minimum: ceiling,
            opening: Ballot::ZERO,
            tops,
            active: IdMap::new(seed),
            load: Load::default(),
            by_ballot: BTreeMap::new(),
            passed: Vec::new(),
            lapses: BTreeSet::new(),
            under_staged_ceiling: Vec::new(),
            offered: BTreeSet::new(),
            last_recall: Recall(0),
            recent: Recent::new(seed),
            replacing: None,
            changes: Changes::default(),
            landed_at: 0,
            staged: Pending::default(),
            last_sizes: (0, 0),
            in_flight: None,
            notices: Vec::new(),
            next_tick: 0,
        }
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
        match self.active.get(id) {
            Some(active) if active.staged > 0 => active.durable,
            _ => self.tops.get(id),
        }
    }

    /// If so, the store shows the key's latest top, and that is final. It is so for most keys that are at rest,
    /// and needs no trip to memory.
    #[inline]
    pub fn is_surely_at_rest(&self, id: &Id) -> bool {
        let is_idle = self.in_flight.iter().chain([&self.staged]).all(|it| it.tops.is_empty());
        !self.tops.may_be_open(id) && (is_idle || self.staged_tops(id) == 0)
    }

    /// A hint that these keys' tops are about to be used.
    pub fn prefetch_tops(&self, ids: impl Iterator<Item = Id> + Clone) {
        ids.clone().for_each(|id| self.tops.prefetch_bucket(&id));
        ids.for_each(|id| self.tops.entries.prefetch_entry(&id));
    }

    /// The same for their promises too.
    pub fn prefetch(&self, ids: impl Iterator<Item = Id> + Clone) {
        if self.tops.len() + self.active.len() == 0 {
            return;
        }
        for id in ids.clone() {
            self.tops.prefetch_bucket(&id);
            self.active.prefetch_bucket(&id);
        }
        for id in ids {
            self.tops.entries.prefetch_entry(&id);
            self.active.prefetch_entry(&id);
        }
    }

    /// How many of the key's tops have yet to land. The store may already show one of them.
    pub fn staged_tops(&self, id: &Id) -> usize {
        self.active.get(id).map_or(0, |active| active.staged)
    }

    /// The top that the store will show once everything staged is on disk.
    #[inline]
    pub fn latest_top(&self, id: &Id) -> Option<Top> {
        self.tops.get(id)
    }

    /// The top that the store shows, if it was accepted so lately that it is still in memory. Sending
    /// it with a promise saves the next writer in a queue a round.
    pub fn durable_write(&self, id: &Id) -> Option<Held> {
        self.fresh_write(id, 0)
    }

    /// The same, if its batch came at `since` or later.
    pub fn fresh_write(&self, id: &Id, since: Micros) -> Option<Held> {
        let write = self.recent.write(self.tops.place(id)?, since)?;
        (self.staged_tops(id) == 0).then_some(write)
    }

    /// What a prepare that must wait is shown of `top`. Any higher ballot is above every promise given.
    ///
    /// So a write that absorbs a put was made after that began, and ends the writes that were signed before.
    pub fn bound_for_queued(&self, id: &Id, top: Rank) -> Rank {
        let promised = self.active.get(id).map(|active| active.queue.promised());
        let accepted = self.tops.get(id).map(|latest| latest.rank.ballot);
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
        let is_open = |id: &Id| self.tops.get(id).is_some_and(|top| top.state != State::Final);
        self.by_ballot.values().flatten().copied().filter(is_open)
    }

    /// How many tops are open.
    pub fn open_writes(&self) -> usize {
        self.tops.open()
    }

    /// A batch that it was sent lately.
    pub fn batch(&self, root: &Digest) -> Option<&CheckedBatch> {
        self.recent.batch(root)
    }

    /// The key's highest write for which a writer has forwarded votes lately.
    pub fn certified(&self, id: &Id) -> Option<Arc<Certified>> {
        self.active.get(id)?.watches.as_ref()?.certified(&self.recent)
    }

    /// The header of a top that was replaced lately, and those of its ancestors down to the first that
    /// is below `until`.
    pub fn headers(&self, from: &Fingerprint, until: Ballot) -> Vec<Link> {
        self.recent.replaced.trail(from, until)
    }

    /// How many entries it holds in memory. They all go once writers are idle and no top is open.
    pub fn backlog(&self) -> usize {
        let Load { prepares, watches, deferred_bytes } = self.load;
        let tables = self.tops.len() + self.active.len() + self.by_ballot.len() + self.recent.len();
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
            |id: &Id| self.active.get(id).is_some_and(|it| it.queue.deferred_bytes() > 0);
        for id in Vec::from_iter(self.lapses.iter().map(|(_, id)| *id).filter(is_deferring)) {
            self.change(id, |active, _, said| active.queue.refuse_deferred(said));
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
        self.minimum = self.minimum.max(minimum.min(self.ceilings.staged()));
        self.ceilings.forget_up_to(self.minimum);
        while let Some(passed) = self.by_ballot.first_entry().filter(|it| *it.key() < self.minimum)
        {
            let mut ids = passed.remove();
            let may_be_busy =
                |id: &mut Id| self.tops.may_be_open(id) || self.active.get(id).is_some();
            for ids in Vec::from_iter(ids.extract_if(.., may_be_busy)).chunks(PREFETCHED) {
                self.prefetch(ids.iter().copied());
                ids.iter().for_each(|id| self.review(*id));
            }
            self.passed.append(&mut ids);
        }
        self.forget_passed();
    }

    /// Takes some final tops out of the table. A second's writes at once would hold up requests.
    fn forget_passed(&mut self) {
        let due = self.passed.split_off(self.passed.len().saturating_sub(FORGOTTEN_AT_ONCE));
        for ids in due.chunks(PREFETCHED) {
            self.prefetch_tops(ids.iter().copied());
            ids.iter().for_each(|id| self.review(*id));
        }
        if self.passed.is_empty() {
            self.passed.shrink_to_fit();
        }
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
        self.now = now;
        let Prepare { ballot, turn, is_urgent } = prepare;
        let Settings { shortest_turn, longest_turn, waiters, .. } = self.settings;
        if ballot >= self.ceilings.staged() {
            return (Verdict::Uncovered, self.tail(&id));
        }
        let is_crowded = match self.active.get(&id) {
            None => self.active.len() >= waiters,
            Some(active) if active.queue.len() < SHORT_QUEUE => {
                self.load.prepares >= waiters + SHORT_QUEUE * SHORT_QUEUES
            }
            Some(_) => self.load.prepares >= waiters,
        };
        if is_crowded || !self.has_room(&id, is_urgent) {
            return (Verdict::Busy, self.tail(&id));
        }
        let waiter =
            Waiter { session, length: Micros::from(turn).clamp(shortest_turn, longest_turn) };
        let verdict = self
            .change(id, |active, scene, said| active.queue.prepare(ballot, waiter, scene, said));
        if verdict != Verdict::Preempted {
            self.review_after(ballot, id);
        }
        if verdict == Verdict::Queued && ballot >= self.ceilings.durable() {
            self.under_staged_ceiling.push(id);
        }
        (verdict, self.tail(&id))
    }

    /// Takes back the promise that `recall` asked for.
    pub fn hand_back(&mut self, now: Micros, session: SessionId, id: Id, recall: Recall) {
        self.now = now;
        self.change(id, |active, _, _| active.queue.hand_back(session, recall));
    }

    /// Releases a ballot's promise or place. A session's end releases nothing, since its writer may
    /// have signed.
    pub fn leave(&mut self, now: Micros, session: SessionId, id: Id, ballot: Ballot) {
        self.now = now;
        self.change(id, |active, _, _| active.queue.leave(session, ballot));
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
        let (tops, changes) = take(&mut self.last_sizes);
        self.staged.tops.reserve(tops.max(wanted.len()));
        self.changes.keys.reserve(changes.max(wanted.len()));
        for indexes in Vec::from_iter(wanted.iter()).chunks(PREFETCHED) {
            self.prefetch(indexes.iter().map(|index| batch.writes()[*index].key().id));
            self.replacing = Some(Vec::with_capacity(indexes.len()));
            let admitted = indexes.iter().filter(|index| self.admit(session, batch, **index));
            admitted.for_each(|index| accepted.insert(*index));
            self.recent.keep_headers(now, &self.replacing.take().unwrap_or_default());
        }
        self.vote(session, batch, accepted);
        accepted
    }

    /// Sends `session` the key's first certified write at or above `least`, if one comes soon.
    pub fn watch(&mut self, now: Micros, session: SessionId, id: Id, least: Ballot) {
        self.now = now;
        if self.load.watches >= self.settings.waiters {
            return;
        }
        let answer = self.change_with_recent(id, |active, scene, _, recent| {
            let watches = active.watches.get_or_insert_default();
            watches.wanted_until = scene.now + SECOND;
            watches.watch(recent, session, least)
        });
        let top = self.tops.place(&id).and_then(|place| self.recent.write(place, 0));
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
            self.active.get(&batch.writes()[*index].key().id).is_some_and(|it| it.watches.is_some())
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
            let place = self.recent.place(&write).expect("its batch is kept");
            self.change_with_recent(key.id, |active, _, _, recent| {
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
            self.stage_top(id, write, state);
            if rank.ballot >= self.minimum {
                self.review_after(rank.ballot, id);
            }
            self.review(id);
        }
        is_covered
    }

    /// Notes that a write was chosen. Returns whether it is the key's latest top, and was open.
    pub fn make_final(&mut self, id: Id, fingerprint: Fingerprint) -> bool {
        let is_open = |top: &Top| top.rank.fingerprint == fingerprint && top.state != State::Final;
        let open = self.tops.get(&id).filter(is_open);
        open.inspect(|top| self.set_state(id, top.rank, State::Final)).is_some()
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
            let top = self.tops.get(&id).expect("it was just listed");
            self.set_state(id, top.rank, State::Copied);
        }
    }

    /// When new states need a commit.
    pub fn states_due(&self) -> Option<Micros> {
        (!self.changes.keys.is_empty()).then_some(self.landed_at + STATES_WAIT)
    }

    /// Whether a commit is needed at once.
    pub fn wants_commit(&self) -> bool {
        let Pending { ceiling, tops, acceptances, .. } = &self.staged;
        ceiling.is_some() || !tops.is_empty() || !acceptances.is_empty()
    }

    /// Hands over what the next commit must hold. One is in flight at a time, and is retried until it lands.
    pub fn take_changes(&mut self) -> Changes {
        assert!(self.in_flight.is_none(), "one commit is in flight at a time");
        let (staged, changes) = (take(&mut self.staged), take(&mut self.changes));
        self.last_sizes = (staged.tops.len(), changes.keys.len());
        self.in_flight = Some(staged);
        changes
    }

    /// The commit is durable, and the store shows it. Returns the votes and receipts that are now due.
    /// Peers must get those receipts before a [minimum](Acceptor::minimum) that is read after this.
    pub fn landed(&mut self, now: Micros) -> Vec<Acceptance> {
        (self.now, self.landed_at) = (now, now);
        let Pending { ceiling, tops, mut acceptances, .. } =
            self.in_flight.take().expect("a commit is in flight");
        if let Some(ceiling) = ceiling {
            self.ceilings.landed(now, ceiling);
            let waiting = take(&mut self.under_staged_ceiling);
            waiting.iter().for_each(|id| self.review(*id));
            if self.staged.ceiling.is_some() {
                self.under_staged_ceiling = waiting;
            }
        }
        for acceptance in &mut acceptances {
            self.note_rivals(acceptance);
        }
        for tops in tops.chunks(PREFETCHED) {
            self.prefetch(tops.iter().map(|(id, _)| *id));
            for &(id, top) in tops {
                self.change(id, |active, _, _| {
                    (active.staged, active.durable) = (active.staged - 1, Some(top))
                });
            }
        }
        acceptances
    }

    /// Does what is due, and appends what it has to say to `out`.
    pub fn poll(&mut self, now: Micros, out: &mut Vec<Notice>) {
        self.now = now;
        while let Some(&(at, id)) = self.lapses.first().filter(|(at, _)| *at <= now) {
            self.lapses.remove(&(at, id));
            self.review(id);
        }
        self.forget_passed();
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
        let passed = (!self.passed.is_empty()).then_some(self.now + MILLISECOND);
        [tick, said, lapse, passed].into_iter().flatten().min().unwrap_or(Micros::MAX)
    }

    /// Raises the minimum to an old ceiling. It waits a while for a writer that still has its turn.
    fn follow_ceiling(&mut self) {
        let Settings { minimum_lag, longest_turn, .. } = self.settings;
        let Some(due) = self.ceilings.before(self.now, minimum_lag) else { return };
        let forced = self.ceilings.before(self.now, minimum_lag + longest_turn).unwrap_or_default();
        let is_held = |ballot: Ballot, id: &Id| {
            self.active.get(id).is_some_and(|active| active.queue.is_held_by(ballot, self.now))
        };
        let mut passed = self.by_ballot.range(forced..due);
        let held = passed.find(|(ballot, ids)| ids.iter().any(|id| is_held(**ballot, id)));
        self.raise_minimum(held.map_or(due, |(ballot, _)| *ballot));
        self.tops.shrink();
        if self.by_ballot.is_empty() {
            self.active.shrink();
        }
    }

    /// Whether a write of the key may become an open one. One that replaces an open top adds none.
    fn has_room(&self, id: &Id, is_urgent: bool) -> bool {
        self.tops.open() < self.settings.open_writes << usize::from(is_urgent)
            || self.tops.get(id).is_some_and(|top| top.state != State::Final)
            || is_urgent && self.offered.contains(id)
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

    /// Has the key looked at again once the minimum passes `ballot`.
    fn review_after(&mut self, ballot: Ballot, id: Id) {
        match self.by_ballot.last_entry().filter(|last| *last.key() == ballot) {
            Some(last) => last.into_mut().push(id),
            None => self.by_ballot.entry(ballot).or_default().push(id),
        }
    }

    fn tail(&self, id: &Id) -> Ballot {
        let asked = self.active.get(id).map(|active| active.queue.tail());
        let top = self.tops.get(id).map(|top| top.rank.ballot);
        asked.into_iter().chain(top).fold(self.minimum.max(self.opening), Ballot::max)
    }

    /// Accepts one write if it may. Otherwise it defers the write, or tells the writer why not.
    fn admit(&mut self, session: Option<SessionId>, batch: &CheckedBatch, index: usize) -> bool {
        let write = Held::Batched(batch.clone(), index);
        let (id, rank) = (write.key().id, write.rank());
        let (top, queue) = (self.tops.get(&id), self.active.get(&id).map(|active| &active.queue));
        let holder = queue.and_then(Queue::holder);
        let is_preempted = rank.ballot < self.minimum
            || queue.is_some_and(|queue| queue.forbids(rank.ballot))
            || top.is_some_and(|top| rank < top.rank);
        let refusal = if is_preempted {
            Verdict::Preempted
        } else if rank.ballot >= self.ceilings.staged() {
            Verdict::Uncovered
        } else if holder > Some(rank.ballot) {
            let has_room =
                self.load.deferred_bytes + batch.weight() <= self.settings.deferred_bytes;
            if let Some(session) = session.filter(|_| has_room) {
                let deferred = Deferred { session, batch: batch.clone(), index };
                self.change(id, |active, _, said| active.queue.defer(deferred, said));
                return false;
            }
            Verdict::Preempted
        } else if holder == Some(rank.ballot) || self.has_room(&id, false) {
            self.hold(write, top, holder);
            return true;
        } else {
            Verdict::Busy
        };
        self.say(id, session.map(|session| (session, rank.ballot, refusal)));
        false
    }

    fn hold(&mut self, write: Held, top: Option<Top>, holder: Option<Ballot>) {
        let (id, rank) = (write.key().id, write.rank());
        if holder != Some(rank.ballot) {
            self.review_after(rank.ballot, id);
        }
        self.staged.lowest = Some(self.staged.lowest.map_or(rank.ballot, |it| it.min(rank.ballot)));
        if !top.is_some_and(|top| top.rank == rank && top.state >= State::Accepted) {
            self.stage_top(id, Some(write), State::Accepted);
        }
        self.change(id, |active, _, _| active.queue.accepted(rank.ballot));
    }

    fn vote(&mut self, session: Option<SessionId>, batch: &CheckedBatch, accepted: Bitmap) {
        if !accepted.is_empty() {
            let (batch, tails) = (batch.clone(), Vec::new());
            self.staged.acceptances.push(Acceptance { session, batch, accepted, tails });
        }
    }

    /// Tells a writer which of its keys others want, and asks for its votes if they wait for those.
    fn note_rivals(&mut self, acceptance: &mut Acceptance) {
        self.prefetch(acceptance.batch.writes().iter().map(|write| write.key().id));
        for index in acceptance.accepted.iter() {
            let write = &acceptance.batch.writes()[index];
            let Some(Active { queue, watches, .. }) = self.active.get(&write.key().id) else {
                continue;
            };
            if queue.tail() > write.header().ballot {
                acceptance.tails.push((index, queue.tail()));
            }
            if watches.as_ref().is_some_and(|it| it.len() > 0 || self.now < it.wanted_until) {
                self.notices.extend(self.recent.want_votes(acceptance.batch.root()));
            }
        }
    }

    fn stage_top(&mut self, id: Id, write: Option<Held>, state: State) {
        let top = Top { rank: write.as_ref().map_or(Rank::ABSENT, |write| write.rank()), state };
        let place = write.as_ref().and_then(|write| self.recent.place(write));
        let (old, replaced) = self.tops.replace(id, top, place).unzip();
        let active = self.active.get_or_insert_with(id, Active::default);
        if active.staged == 0 {
            active.durable = old;
        }
        active.staged += 1;
        // The old top stood in for the promises up to its ballot, and the new one may be lower.
        active.queue.bind(old.map_or(Ballot::ZERO, |old| old.rank.ballot));
        match &mut self.replacing {
            Some(places) => places.extend(replaced.flatten()),
            None => self.recent.keep_headers(self.now, replaced.flatten().as_slice()),
        }
        self.staged.tops.push((id, top));
        self.changes.keys.push((id, Change::Top(write, state)));
    }

    fn set_state(&mut self, id: Id, Rank { ballot, fingerprint }: Rank, state: State) {
        self.tops.set_state(id, state);
        self.changes.keys.push((id, Change::State(fingerprint, state)));
        if ballot < self.minimum {
            self.review_top(id, self.staged_tops(&id) == 0);
        }
    }

    fn review(&mut self, id: Id) {
        match self.active.get(&id).is_some() {
            true => self.change(id, |_, _, _| ()),
            false => self.review_top(id, true),
        }
    }

    /// The write that replaces a top can't find its header once that has left the table, so it is kept then.
    fn review_top(&mut self, id: Id, is_durable: bool) {
        let left = self.tops.review(id, self.minimum, is_durable);
        self.recent.keep_headers(self.now, left.as_slice());
    }

    /// Edits a key, serves its queue, and forgets what the minimum or its top now stands in for.
    fn change<T>(&mut self, id: Id, edit: impl FnOnce(&mut Active, &Scene, &mut Said) -> T) -> T {
        self.change_with_recent(id, |active, scene, said, _| edit(active, scene, said))
    }

    fn change_with_recent<T>(
        &mut self,
        id: Id,
        edit: impl FnOnce(&mut Active, &Scene, &mut Said, &Recent) -> T,
    ) -> T {
        let top = self.tops.get(&id).map_or(Ballot::ZERO, |top| top.rank.ballot);
        let (active, mut said) = (self.active.get_or_insert_with(id, Active::default), Said::new());
        let (now, minimum, ceiling) = (self.now, self.minimum, self.ceilings.durable());
        let mut scene = Scene { now, minimum, ceiling, top, is_durable: active.staged == 0 };
        let before = Load::of(active);
        let result = edit(active, &scene, &mut said, &self.recent);
        scene.is_durable = active.staged == 0;
        let freed = active.queue.end_turn(&scene, &mut said);
        if freed.is_none() {
            active.queue.serve(&scene, &mut self.last_recall, &mut said);
        }
        self.lapses.extend(active.queue.lapses_at().map(|at| (at, id)));
        let is_watched = active.watches.is_some() && scene.top >= scene.minimum;
        if scene.is_durable && active.queue.is_idle(&scene) && !is_watched {
            self.load.exchange(before, Load::default());
            self.active.remove(&id);
        } else {
            self.load.exchange(before, Load::of(active));
        }
        if top < minimum {
            self.review_top(id, scene.is_durable);
        }
        self.say(id, said);
        if let Some(Deferred { session, batch, index }) = freed {
            let accepted = self.admit(Some(session), &batch, index).then_some(index);
            self.vote(Some(session), &batch, accepted.into_iter().collect());
            self.review(id);
        }
        result
    }

    fn say(&mut self, id: Id, said: impl IntoIterator<Item = (SessionId, Ballot, Verdict)>) {
        let mut tail = None;
        for (session, ballot, verdict) in said {
            let tail = *tail.get_or_insert_with(|| self.tail(&id));
            self.notices.push(Notice::Verdict { session, id, ballot, verdict, tail });
        }
    }
}
