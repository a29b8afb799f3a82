//! One key's promises, and the prepares that wait for one.
//!
//! The writer that holds the promise has the *turn*. Others wait in a queue, lowest ballot first, so
//! that rivals take one round each where they would otherwise preempt each other for ever.

use std::collections::BTreeMap;

use super::api::CheckedBatch;
use crate::SessionId;
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::formats::messages::{Recall, Verdict};
use quorate_protocol::time::{Micros, SECOND};

/// A ballot that comes this long after another, and is still lower, shows that their clocks differ.
const MUCH_LATER: Micros = SECOND / 4;
/// How much longer a turn lasts for each waiter. Its write shares the replica with all their messages, and a
/// lapse would have them all ask again.
const PER_WAITER: Micros = 500;
/// So many waiters add nothing.
const FEW: usize = 64;
/// The most that they add.
const FOR_A_CROWD: Micros = SECOND;
/// For how long a crowd that a lapse has sent away still counts.
const RETURN_WITHIN: Micros = 3 * SECOND;
/// Of a longer turn, rivals wait only for this much. Its writer may be dead, or its write refused.
const LONGEST_WAIT: Micros = 2 * SECOND;
/// What is left of a turn once its own session prepares a higher ballot. A write that it sent first is being checked.
const ABANDONED: Micros = SECOND / 4;
/// The same just after a new map, which makes every call prepare again and loses most of their releases.
const ABANDONED_FOR_A_MAP: Micros = SECOND / 100;

/// A prepare.
#[derive(Clone, Copy, Debug)]
pub(super) struct Waiter {
    pub(super) session: SessionId,
    /// How long its turn lasts.
    pub(super) length: Micros,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Turn {
    pub(super) ballot: Ballot,
    waiter: Waiter,
    ends: Micros,
    /// Present once the promise has been asked back.
    recall: Option<Recall>,
}

impl Turn {
    pub(super) fn new(ballot: Ballot, waiter: Waiter, now: Micros) -> Self {
        Self { ballot, waiter, ends: now + waiter.length, recall: None }
    }

    #[inline]
    pub(super) fn is_of(&self, session: SessionId, ballot: Ballot) -> bool {
        (self.waiter.session, self.ballot) == (session, ballot)
    }
}

/// A write that waits, since a higher ballot has the turn and may yet hand it back.
#[derive(Clone, Debug)]
pub(super) struct Deferred {
    pub(super) session: SessionId,
    pub(super) batch: CheckedBatch,
    pub(super) index: usize,
}

impl Deferred {
    pub(super) fn ballot(&self) -> Ballot {
        self.batch.writes()[self.index].header().ballot
    }
}

/// What a queue says, and to whom.
pub(super) type Said = Vec<(SessionId, Ballot, Verdict)>;

/// What a queue must know of its key and namespace.
#[derive(Clone, Copy, Debug)]
pub(super) struct Scene {
    pub(super) now: Micros,
    pub(super) minimum: Ballot,
    /// The ceiling on disk.
    pub(super) ceiling: Ballot,
    /// The ballot of the key's latest top, if the table has it.
    pub(super) top: Ballot,
    /// Whether the store shows that top. A promise must not hide a write that is about to get a vote.
    pub(super) is_durable: bool,
    pub(super) is_map_new: bool,
}

impl Scene {
    #[inline]
    fn has_passed(&self, ballot: Ballot) -> bool {
        ballot < self.minimum || ballot <= self.top
    }

    #[inline]
    fn is_ready_for(&self, ballot: Ballot) -> bool {
        self.is_durable && ballot < self.ceiling
    }

    /// Whether an empty queue would promise `ballot` at once.
    #[inline]
    pub(super) fn grants(&self, ballot: Ballot) -> bool {
        !self.has_passed(ballot) && self.is_ready_for(ballot)
    }
}

/// Keeps newcomers from overtaking a ballot for ever, as they would one from a fast clock.
#[derive(Debug, Default)]
struct Seniority {
    /// What the tail was at least [`MUCH_LATER`] ago.
    old_tail: Ballot,
    /// A later tail, and its time.
    next: Option<(Micros, Ballot)>,
}

impl Seniority {
    /// Each of the `waiters` can delay the prepares behind it, which then seem late.
    fn note(&mut self, now: Micros, tail: Ballot, waiters: usize) {
        let later = MUCH_LATER + 2 * PER_WAITER * waiters.saturating_sub(FEW) as Micros;
        if let Some((_, old)) = self.next.take_if(|(at, _)| *at + later <= now) {
            self.old_tail = old;
        }
        self.next.get_or_insert((now, tail));
    }
}

#[derive(Debug, Default)]
pub(super) struct Queue {
    /// The highest promise that can no longer be released.
    binding: Ballot,
    turn: Option<Turn>,
    waiters: BTreeMap<Ballot, Waiter>,
    deferred: Option<Deferred>,
    tail: Ballot,
    /// Present once somebody has had to wait.
    seniority: Option<Box<Seniority>>,
    /// Until when a crowd that a lapse has sent away still counts.
    crowd_until: Micros,
}

impl Queue {
    /// What an empty queue becomes by granting this turn.
    pub(super) fn with(turn: Turn) -> Self {
        Self { turn: Some(turn), tail: turn.ballot, ..Self::default() }
    }

    /// How many prepares wait.
    pub(super) fn len(&self) -> usize {
        self.waiters.len()
    }

    /// The bytes that a waiting write keeps in memory.
    #[inline]
    pub(super) fn deferred_bytes(&self) -> usize {
        self.deferred.as_ref().map_or(0, |deferred| deferred.batch.weight())
    }

    /// The highest ballot that it has been asked for.
    pub(super) fn tail(&self) -> Ballot {
        self.tail
    }

    /// The ballot that has the turn.
    #[inline]
    pub(super) fn holder(&self) -> Option<Ballot> {
        self.turn.map(|turn| turn.ballot)
    }

    /// The highest ballot that has a promise.
    pub(super) fn promised(&self) -> Ballot {
        self.binding.max(self.holder().unwrap_or_default())
    }

    /// The lowest ballot from `least` on that waits for the turn, or has it and its time is not up.
    pub(super) fn lowest_held(&self, least: Ballot, now: Micros) -> Option<Ballot> {
        let turn = self.turn.filter(|turn| now < self.end_of(*turn).max(turn.ends));
        let holder = turn.map(|turn| turn.ballot).filter(|ballot| *ballot >= least);
        holder.into_iter().chain(self.waiters.range(least..).next().map(|it| *it.0)).min()
    }

    fn end_of(&self, turn: Turn) -> Micros {
        let excess = turn.waiter.length.saturating_sub(LONGEST_WAIT);
        // A crowd that is slow enough to let a turn lapse is also slow to ask again.
        let is_returning = turn.ends - excess < self.crowd_until;
        let for_waiters = PER_WAITER * self.waiters.len().saturating_sub(FEW) as Micros;
        turn.ends - excess + FOR_A_CROWD.min(if is_returning { Micros::MAX } else { for_waiters })
    }

    /// Whether a prepare or a write waits.
    pub(super) fn is_awaited(&self) -> bool {
        !self.waiters.is_empty() || self.deferred.is_some()
    }

    /// When the turn lapses. It does so only while somebody waits.
    #[inline]
    pub(super) fn lapses_at(&self) -> Option<Micros> {
        self.turn.filter(|_| self.is_awaited()).map(|turn| self.end_of(turn))
    }

    /// Whether nothing is lost if it is forgotten, since the minimum or the top stands in for it.
    #[inline]
    pub(super) fn is_idle(&self, scene: &Scene) -> bool {
        self.turn.is_none()
            && self.waiters.is_empty()
            && self.deferred.is_none()
            && self.binding <= scene.minimum.max(scene.top)
    }

    /// Whether a promise that binds forbids a write at `ballot`.
    #[inline]
    pub(super) fn forbids(&self, ballot: Ballot) -> bool {
        ballot < self.binding
    }

    /// Refuses everything below `ballot` from now on.
    pub(super) fn bind(&mut self, ballot: Ballot) {
        self.binding = self.binding.max(ballot);
    }

    #[inline]
    fn is_passed(&self, ballot: Ballot, scene: &Scene) -> bool {
        scene.has_passed(ballot) || ballot <= self.binding
    }

    /// Takes in a prepare. It gets a verdict now, and [`Queue::serve`] may give it more.
    #[inline]
    pub(super) fn prepare(
        &mut self,
        ballot: Ballot,
        waiter: Waiter,
        scene: &Scene,
        said: &mut Said,
    ) -> Verdict {
        if self.turn.is_some_and(|turn| turn.ballot != ballot && self.end_of(turn) <= scene.now) {
            self.lapse(scene.now, said);
        }
        if self.is_passed(ballot, scene) {
            return Verdict::Preempted;
        }
        self.tail = self.tail.max(ballot);
        if let Some(turn) = self.turn.as_mut().filter(|turn| turn.ballot == ballot) {
            // The writer will count this answer, so a hand-back that is still on its way must not apply.
            (turn.waiter.session, turn.recall) = (waiter.session, None);
            return Verdict::Promised;
        }
        let is_own = |it: &&mut Turn| it.waiter.session == waiter.session && it.ballot < ballot;
        if let Some(Turn { waiter, ends, .. }) = self.turn.as_mut().filter(is_own) {
            let excess = waiter.length.saturating_sub(LONGEST_WAIT);
            let left = if scene.is_map_new { ABANDONED_FOR_A_MAP } else { ABANDONED };
            (*ends, waiter.length) =
                ((*ends - excess).min(scene.now + left), waiter.length - excess);
        }
        let is_first = self.waiters.is_empty() && self.deferred.is_none();
        if is_first && self.may_begin(ballot, scene) {
            self.begin(ballot, waiter, scene);
            return Verdict::Promised;
        }
        if self.is_latecomer(ballot, scene.now) {
            return Verdict::Preempted;
        }
        self.waiters.insert(ballot, waiter);
        Verdict::Queued
    }

    /// Whether a new `ballot` would overtake one that came much earlier. Its writer must then pass the tail.
    fn is_latecomer(&mut self, ballot: Ballot, now: Micros) -> bool {
        let seniority = self.seniority.get_or_insert_default();
        seniority.note(now, self.tail, self.waiters.len());
        let senior = seniority.old_tail;
        let is_unserved = |it| self.waiters.contains_key(&it) || self.holder() == Some(it);
        ballot < senior && is_unserved(senior) && !is_unserved(ballot)
    }

    pub(super) fn refuse_deferred(&mut self, said: &mut Said) {
        said.extend(self.deferred.take().map(|it| (it.session, it.ballot(), Verdict::Preempted)));
    }

    fn may_begin(&self, ballot: Ballot, scene: &Scene) -> bool {
        self.turn.is_none() && scene.is_ready_for(ballot)
    }

    fn begin(&mut self, ballot: Ballot, waiter: Waiter, scene: &Scene) {
        assert!(!self.is_passed(ballot, scene), "a promise is above the top and earlier promises");
        self.turn = Some(Turn::new(ballot, waiter, scene.now));
    }

    /// The writer has signed nothing, and no longer counts the promise that `recall` asked for. It keeps
    /// its place.
    pub(super) fn hand_back(&mut self, session: SessionId, recall: Recall) {
        let is_named =
            |turn: &mut Turn| turn.waiter.session == session && turn.recall == Some(recall);
        if let Some(turn) = self.turn.take_if(is_named) {
            self.waiters.insert(turn.ballot, turn.waiter);
        }
    }

    /// The writer will never sign anything at `ballot`.
    pub(super) fn leave(&mut self, session: SessionId, ballot: Ballot) {
        self.turn.take_if(|turn| turn.is_of(session, ballot));
        if self.waiters.get(&ballot).is_some_and(|waiter| waiter.session == session) {
            self.waiters.remove(&ballot);
        }
    }

    /// Keeps a write for when the turn ends, if it is the highest that waits.
    pub(super) fn defer(&mut self, write: Deferred, said: &mut Said) {
        self.waiters.remove(&write.ballot());
        let (winner, loser) = match self.deferred.take() {
            Some(rival) if rival.ballot() > write.ballot() => (rival, Some(write)),
            Some(rival) if rival.ballot() < write.ballot() => (write, Some(rival)),
            _ => (write, None),
        };
        self.deferred = Some(winner);
        said.extend(loser.map(|loser| (loser.session, loser.ballot(), Verdict::Preempted)));
    }

    /// A write at `ballot` has been accepted, which uses up its writer's promise or place.
    #[inline]
    pub(super) fn accepted(&mut self, ballot: Ballot) {
        assert!(self.binding <= ballot && self.holder() <= Some(ballot), "a promise is kept");
        self.turn.take_if(|turn| turn.ballot == ballot);
        self.waiters.remove(&ballot);
    }

    /// Ends a turn that has been passed or has lapsed. Returns a write that no longer has to wait.
    #[inline]
    pub(super) fn end_turn(&mut self, scene: &Scene, said: &mut Said) -> Option<Deferred> {
        if let Some(turn) = self.turn.filter(|turn| self.is_passed(turn.ballot, scene)) {
            self.turn = None;
            said.push((turn.waiter.session, turn.ballot, Verdict::Preempted));
        }
        if self.lapses_at().is_some_and(|at| at <= scene.now) {
            self.lapse(scene.now, said);
        }
        self.deferred.take_if(|_| self.turn.is_none())
    }

    /// The turn's writer may have signed, so its promise stays. The waiters may be as dead as that
    /// writer, so live ones must ask again.
    #[cold]
    fn lapse(&mut self, now: Micros, said: &mut Said) {
        let Some(turn) = self.turn.take() else { return };
        self.bind(turn.ballot);
        if self.waiters.len() > FEW {
            self.crowd_until = now + RETURN_WITHIN;
        }
        let lapsed =
            [(turn.ballot, turn.waiter)].into_iter().chain(std::mem::take(&mut self.waiters));
        said.extend(lapsed.map(|(ballot, waiter)| (waiter.session, ballot, Verdict::Lapsed)));
    }

    /// Refuses the prepares that have been passed, and then begins a turn or recalls one.
    #[inline]
    pub(super) fn serve(&mut self, scene: &Scene, recalls: &mut Recall, said: &mut Said) {
        while let Some((&ballot, &waiter)) = self.waiters.first_key_value() {
            let verdict = if self.is_passed(ballot, scene) {
                Verdict::Preempted
            } else if self.may_begin(ballot, scene) {
                self.begin(ballot, waiter, scene);
                Verdict::Promised
            } else {
                break;
            };
            self.waiters.remove(&ballot);
            said.push((waiter.session, ballot, verdict));
        }
        let lowest = self.waiters.first_key_value().map(|(ballot, _)| *ballot);
        if let Some(turn) = &mut self.turn
            && turn.recall.is_none()
            && (self.deferred.is_some() || lowest.is_some_and(|lowest| lowest < turn.ballot))
        {
            recalls.0 += 1;
            turn.recall = Some(*recalls);
            said.push((turn.waiter.session, turn.ballot, Verdict::Recalled(*recalls)));
        }
    }
}
