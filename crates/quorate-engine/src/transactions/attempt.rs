//! One attempt, as its owner runs it: lock, validate, commit.
//!
//! It begins once its entry is saved, its keys are prepared or read, and its commands have run on them.
//!
//! The driver does what [`Attempt::step`] says and reports the results. Once an intent may have been sent
//! the attempt waits for no other, so locks can't deadlock.

use std::collections::BTreeSet;

use super::cleanup::Cleanup;
use super::resolve::{Resolution, ResolveStep, Resolver};
use super::seen::{Seen, are_unchanged};
use super::sorted_ids::SortedIds;
use super::status::{AttemptId, Copies, State, StatusCopy};
use super::version::{Body, Change, Intent, Premise, Premises, Stamp, Version};
use super::writes::version_under;
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::prefetch::{AHEAD, prefetch};
use quorate_protocol::record::Id;
use quorate_protocol::rules::clock::Times;
use quorate_protocol::time::Micros;

/// What an attempt needs next. It stays the same until that is reported.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AttemptStep<'a> {
    /// Save the [intents](Attempt::intent) of these keys.
    Lock(&'a BTreeSet<Id>),
    /// Take the time, and get the unlocked keys again without waiting. With none this costs no round.
    Validate(&'a Premises),
    /// [Commit](super::status::Status::commit) its entry. From now on an abort leaves a receipt.
    Commit,
    /// Get the attempt's abort receipt.
    ReadReceipt,
    /// Answer the caller, and run the [cleanup](Attempt::cleanup).
    Answer(Resolution),
}

/// A key that is prepared, past any other attempt's intent.
#[derive(Clone, Debug)]
pub struct Prepared {
    /// The ballot.
    pub ballot: Ballot,
    /// The version that its write will follow.
    pub version: Version,
    /// Whether the commands were shown its value. One that they were not shown is deleted.
    pub is_live: bool,
    /// What they wrote.
    pub change: Option<Change>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    Locking,
    Committing,
    Resolving,
    Ended(Resolution),
}

const ABORTED: Phase = Phase::Ended(Resolution::Aborted);

/// What a key's intent holds, and its latest ballot.
#[derive(Clone, Debug)]
struct Lock {
    key: Id,
    ballot: Ballot,
    old: Version,
    new: Version,
}

/// The owner's state.
#[derive(Clone, Debug)]
pub struct Attempt {
    phase: Phase,
    id: AttemptId,
    limit: Ballot,
    /// The keys that are still to be locked.
    pending: BTreeSet<Id>,
    premises: Premises,
    /// The same, as its intents have them.
    stored: Premises,
    /// In the order of their `keys`.
    locks: Vec<Lock>,
    keys: SortedIds,
    has_sent_commit: bool,
    is_disclosed: bool,
    /// Whether a key has been prepared again since the last disclosure.
    is_disclosure_stale: bool,
    /// The record that its commit saved.
    decided: Option<StatusCopy>,
}

impl Attempt {
    /// An attempt whose entry is in the record `opened`. The keys that are `locked` are in order, and
    /// it only reads those that are `unlocked`.
    /// `own_deadline` is the earliest among the values that one command wrote and a later one read as live.
    /// Its keys need not expire together if they `are_separate`.
    pub fn new(
        (id, opened): (AttemptId, &StatusCopy),
        locked: Vec<(Id, Prepared)>,
        unlocked: Vec<Premise>,
        (own_deadline, are_separate): (Option<Micros>, bool),
    ) -> Self {
        let entry = opened.status.entry(id.serial).expect("its entry is saved");
        let is_listed = |(key, _): &(Id, _)| entry.keys.binary_search(key).is_ok();
        assert!(locked.iter().all(is_listed), "a sweep must find every intent");
        assert!(locked.is_sorted_by(|a, b| a.0 < b.0), "they are searched");
        let live = locked.iter().filter(|(_, it)| it.is_live);
        let deadline = live.filter_map(|(_, it)| it.version.deadline()).chain(own_deadline).min();
        let (is_within_limit, has_several) = (
            locked.iter().all(|(_, it)| it.ballot <= entry.limit),
            locked.len() > 1 && !are_separate,
        );
        let lock = |(key, Prepared { ballot, version, is_live, change }): (Id, Prepared)| {
            let changed = change.map(|change| version.changed(ballot, change));
            let mut new = changed.unwrap_or_else(|| version.kept(is_live));
            new.is_deadline_shared |= has_several && new.deadline().is_some();
            Lock { key, ballot, old: version, new }
        };
        let locks: Vec<_> =
            if is_within_limit { locked.into_iter().map(lock).collect() } else { Vec::new() };
        let count = locks.len().try_into().expect("keys are limited");
        let premises = Premises { unlocked, deadline, locks: count, summary: None };
        Self {
            phase: if is_within_limit { Phase::Locking } else { ABORTED },
            id,
            limit: entry.limit,
            pending: locks.iter().map(|lock| lock.key).collect(),
            keys: locks.iter().map(|lock| lock.key).collect(),
            stored: premises.as_stored(),
            premises,
            locks,
            has_sent_commit: false,
            is_disclosed: false,
            is_disclosure_stale: false,
            decided: None,
        }
    }

    /// What it needs next.
    pub fn step(&self) -> AttemptStep<'_> {
        match self.phase {
            Phase::Locking if !self.pending.is_empty() => AttemptStep::Lock(&self.pending),
            Phase::Locking => AttemptStep::Validate(&self.premises),
            Phase::Committing => AttemptStep::Commit,
            Phase::Resolving => AttemptStep::ReadReceipt,
            Phase::Ended(resolution) => AttemptStep::Answer(resolution),
        }
    }

    /// A key's intent and its ballot, while the attempt is locking.
    pub fn intent(&self, key: Id) -> Option<(Ballot, Intent)> {
        let place = self.place(key).filter(|_| self.phase == Phase::Locking)?;
        // Intents are asked for in order.
        self.locks.get(place + 2 * AHEAD).into_iter().for_each(prefetch);
        self.locks
            .get(place + AHEAD)
            .into_iter()
            .flat_map(|it| [&it.old, &it.new])
            .for_each(Version::prefetch);
        let Lock { ballot, old, new, .. } = self.locks[place].clone();
        Some((ballot, Intent { id: self.id, old, new, premises: self.stored.clone() }))
    }

    /// Whether it has an intent for the key.
    pub fn locks(&self, key: Id) -> bool {
        self.place(key).is_some()
    }

    /// Whether that has been saved.
    pub fn has_locked(&self, key: Id) -> bool {
        self.locks(key) && !self.pending.contains(&key)
    }

    fn place(&self, key: Id) -> Option<usize> {
        self.keys.place(&key)
    }

    /// The owner has told others the id, to ask for their consent. They may resolve it, so an abort leaves a receipt.
    pub fn disclosed(&mut self) {
        (self.is_disclosed, self.is_disclosure_stale) = (true, false);
    }

    /// Whether it must ask for consent again. Whoever gave that may since have died, and the key that it
    /// prepared again may have been settled to end that one's writes.
    pub fn must_ask_again(&self) -> bool {
        self.is_disclosure_stale
    }

    /// A key's intent was preempted, and the key is prepared again. The intent takes the new ballot if the
    /// key has certainly not changed, and otherwise the attempt aborts.
    pub fn prepared_again(&mut self, key: Id, ballot: Ballot, parent: &Body, copies: &Copies) {
        let Some((_, own)) = self.intent(key) else { return };
        self.is_disclosure_stale = self.is_disclosed;
        let found = match parent {
            Body::Plain(version) => Some(version),
            Body::Intent(intent) if intent.id == own.id => Some(&intent.old),
            Body::Intent(other) => {
                version_under(other, copies.decision(other.id).or(Some(State::Open)))
            }
            Body::OldIntent(..) => None,
        };
        let is_missing = |it: &Version| matches!(it.stamp, Stamp::Missing(_));
        let is_same = |it: &Version| {
            *it == own.old
                || is_missing(it) && is_missing(&own.old) && it.annotation == own.old.annotation
        };
        if let Some(old) = found.filter(|it| is_same(it) && ballot <= self.limit) {
            let place = self.place(key).expect("it has an intent");
            self.locks[place] = Lock { key, ballot, old: old.clone(), new: own.new };
        } else {
            self.phase = ABORTED;
        }
    }

    /// A key's intent is saved.
    pub fn saved_intent(&mut self, key: Id) {
        if self.phase == Phase::Locking {
            self.pending.remove(&key);
        }
    }

    /// Takes the gets of [`AttemptStep::Validate`], and times from after every intent was saved.
    pub fn validated(&mut self, later: &[Option<Seen>], times: Times) {
        let AttemptStep::Validate(premises) = self.step() else { return };
        self.has_sent_commit =
            premises.are_in_time(times) && are_unchanged(&premises.unlocked, later);
        self.phase = if self.has_sent_commit { Phase::Committing } else { ABORTED };
    }

    /// A write that tried to commit the entry is saved.
    pub fn saved_commit(&mut self, saved: StatusCopy, resolver: &Resolver) {
        assert_eq!(self.phase, Phase::Committing);
        self.phase = match resolver.by_status(self.id, &saved) {
            ResolveStep::Abort => panic!("a commit leaves no open entry"),
            ResolveStep::ReadReceipt => Phase::Resolving,
            ResolveStep::Done(resolution) => Phase::Ended(resolution),
        };
        self.decided = Some(saved);
    }

    /// The abort receipt's key has this stamp.
    pub fn read_receipt(&mut self, stamp: Stamp, resolver: &Resolver) {
        if self.phase == Phase::Resolving {
            self.phase = Phase::Ended(resolver.by_receipt(self.id, stamp));
        }
    }

    /// The caller's time is up, or a step has failed.
    pub fn give_up(&mut self) {
        self.phase = match self.phase {
            Phase::Ended(_) => self.phase,
            _ if self.has_sent_commit => Phase::Ended(Resolution::Unknown),
            _ => ABORTED,
        };
    }

    /// What is left to do once it has ended.
    pub fn cleanup(&self) -> Option<Cleanup> {
        let sent = Vec::from_iter(self.locks.iter().map(|lock| (lock.key, lock.ballot)));
        let is_exposed = self.has_sent_commit || self.is_disclosed;
        let mut cleanup = Cleanup::by_owner(self.id, &sent, is_exposed);
        self.decided.iter().for_each(|saved| cleanup.saved_status(saved));
        matches!(self.phase, Phase::Ended(_)).then_some(cleanup)
    }
}
