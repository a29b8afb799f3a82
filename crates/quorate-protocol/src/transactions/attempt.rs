//! One attempt, as its owner runs it: open and read, lock, validate, commit.
//!
//! The driver does what [`Attempt::step`] says and reports the results. Once an intent may have been sent
//! the attempt waits for no other, so locks can't deadlock.

use std::collections::{BTreeMap, BTreeSet};

use super::cleanup::Cleanup;
use super::resolve::{Resolution, ResolveStep, Resolver};
use super::seen::{Seen, are_unchanged};
use super::status::{AttemptId, Copies, State, StatusCopy};
use super::version::{Body, Change, Intent, MAX_UNLOCKED, Premise, Premises, Stamp, Version};
use super::writes::version_under;
use crate::formats::ballot::Ballot;
use crate::record::Id;
use crate::rules::clock::Times;
use crate::time::Micros;

/// What an attempt's caller is told.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// A watched key has changed, so the commands have not run.
    WatchFailed,
    /// It has this outcome. After an abort the transaction may make another attempt.
    Resolved(Resolution),
}

/// What an attempt needs next. It stays the same until that is reported.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AttemptStep<'a> {
    /// All at once, save an open entry, prepare the keys to lock, and get the others.
    Gather,
    /// Run the commands on what was [found](Attempt::found), and give their changes to [`Attempt::run`].
    Run,
    /// Save the [intents](Attempt::intent) of these keys.
    Lock(&'a BTreeSet<Id>),
    /// Get these keys again without waiting, and then take the time. With none this costs no round.
    Validate(&'a [Premise]),
    /// [Commit](super::status::Status::commit) the entry of [`Attempt::id`].
    Commit,
    /// Get the attempt's abort receipt.
    ReadReceipt,
    /// Answer the caller, and run the [cleanup](Attempt::cleanup).
    Answer(Ending),
}

/// A key that is prepared, past any other attempt's intent.
#[derive(Clone, Debug)]
pub struct Prepared {
    /// The ballot.
    pub ballot: Ballot,
    /// The version that its write will follow.
    pub version: Version,
    /// What [`Version::is_live`] said.
    pub is_live: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    Gathering,
    Locking,
    Committing,
    Resolving,
    Ended(Ending),
}

const ABORTED: Phase = Phase::Ended(Ending::Resolved(Resolution::Aborted));

/// The owner's state.
#[derive(Clone, Debug)]
pub struct Attempt {
    phase: Phase,
    /// Its id and its limit, once its entry is saved.
    entry: Option<(AttemptId, Ballot)>,
    locked: BTreeMap<Id, Option<Prepared>>,
    unlocked: BTreeMap<Id, Option<Seen>>,
    /// The keys that are still to be found or, once the commands have run, to be locked.
    pending: BTreeSet<Id>,
    watches: BTreeMap<Id, Vec<Premise>>,
    premises: Premises,
    /// Each key's latest ballot and its new version, once the commands have run.
    intents: BTreeMap<Id, (Ballot, Version)>,
    has_sent_commit: bool,
    /// The record that its commit saved.
    decided: Option<StatusCopy>,
}

impl Attempt {
    /// An attempt that may write the keys `written`, which are some, and only reads those in `read` and
    /// `watches`. It locks those too if they are more than [`MAX_UNLOCKED`].
    pub fn new(written: &[Id], read: &[Id], watches: &[Premise]) -> Self {
        assert!(!written.is_empty(), "a transaction that only reads is a snapshot");
        let mut locked = BTreeSet::from_iter(written.iter().copied());
        let others = read.iter().copied().chain(watches.iter().map(|watch| watch.key));
        let mut unlocked = BTreeSet::from_iter(others.filter(|key| !locked.contains(key)));
        if unlocked.len() > MAX_UNLOCKED {
            locked.append(&mut unlocked);
        }
        let mut by_key = BTreeMap::<Id, Vec<Premise>>::new();
        watches.iter().for_each(|watch| by_key.entry(watch.key).or_default().push(*watch));
        Self {
            phase: Phase::Gathering,
            entry: None,
            pending: &locked | &unlocked,
            locked: locked.into_iter().map(|key| (key, None)).collect(),
            unlocked: unlocked.into_iter().map(|key| (key, None)).collect(),
            watches: by_key,
            premises: Premises::default(),
            intents: BTreeMap::new(),
            has_sent_commit: false,
            decided: None,
        }
    }

    /// The keys to prepare, which its entry lists.
    pub fn locked(&self) -> impl Iterator<Item = Id> {
        self.locked.keys().copied()
    }

    /// The keys to get.
    pub fn unlocked(&self) -> impl Iterator<Item = Id> {
        self.unlocked.keys().copied()
    }

    /// What it needs next.
    pub fn step(&self) -> AttemptStep<'_> {
        match self.phase {
            Phase::Gathering if self.entry.is_none() || !self.pending.is_empty() => {
                AttemptStep::Gather
            }
            Phase::Gathering => AttemptStep::Run,
            Phase::Locking if !self.pending.is_empty() => AttemptStep::Lock(&self.pending),
            Phase::Locking => AttemptStep::Validate(&self.premises.unlocked),
            Phase::Committing => AttemptStep::Commit,
            Phase::Resolving => AttemptStep::ReadReceipt,
            Phase::Ended(ending) => AttemptStep::Answer(ending),
        }
    }

    /// The write that added its entry is saved.
    pub fn opened(&mut self, id: AttemptId, saved: &StatusCopy) {
        let entry = saved.status.entry(id.serial).expect("the write added it");
        assert!(entry.keys.iter().copied().eq(self.locked()), "a sweep must find every intent");
        self.entry = Some((id, entry.limit));
    }

    /// A key to lock is prepared. Its ballot may be reported again until the commands run.
    pub fn prepared(&mut self, key: Id, prepared: Prepared) {
        if self.gathers(key, &prepared.version, prepared.is_live) {
            *self.locked.get_mut(&key).expect("it locks the key") = Some(prepared);
        }
    }

    /// A key that it only reads has been read.
    pub fn read(&mut self, seen: Seen) {
        if self.gathers(seen.key, &seen.version, seen.is_live) {
            let slot = self.unlocked.get_mut(&seen.key).expect("it only reads the key");
            *slot = Some(seen);
        }
    }

    fn gathers(&mut self, key: Id, version: &Version, is_live: bool) -> bool {
        if self.phase != Phase::Gathering {
            return false;
        }
        self.pending.remove(&key);
        if !self.watches.get(&key).into_iter().flatten().all(|it| it.holds(version, is_live)) {
            self.phase = Phase::Ended(Ending::WatchFailed);
        }
        true
    }

    /// A key's version as the commands see it, with an expired value deleted.
    pub fn found(&self, key: Id) -> Option<Version> {
        match self.locked.get(&key) {
            Some(prepared) => prepared.as_ref().map(|it| it.version.kept(it.is_live)),
            None => self.unlocked.get(&key)?.as_ref().map(|it| it.version.kept(it.is_live)),
        }
    }

    /// The commands have run. `own_deadline` is the earliest among the values that one of them wrote and
    /// a later one read as live.
    pub fn run(&mut self, mut changes: BTreeMap<Id, Change>, own_deadline: Option<Micros>) {
        assert_eq!(self.step(), AttemptStep::Run);
        let prepared = || self.locked.iter().filter_map(|(key, it)| Some((*key, it.as_ref()?)));
        let live = prepared().filter(|(_, it)| it.is_live);
        let deadline = live.filter_map(|(_, it)| it.version.deadline()).chain(own_deadline).min();
        let intent = |(key, Prepared { ballot, version, is_live }): (Id, &Prepared)| {
            let changed = changes.remove(&key).map(|change| version.changed(*ballot, change));
            (key, (*ballot, changed.unwrap_or_else(|| version.kept(*is_live))))
        };
        let intents = BTreeMap::from_iter(prepared().map(intent));
        assert!(changes.is_empty(), "commands write only keys that they declared");
        if !intents.values().all(|(ballot, _)| self.may_lock_at(*ballot)) {
            self.phase = ABORTED;
            return;
        }
        let unlocked = self.unlocked.values().flatten().map(Seen::premise).collect();
        (self.premises, self.intents) = (Premises { unlocked, deadline }, intents);
        (self.phase, self.pending) = (Phase::Locking, self.locked().collect());
    }

    fn may_lock_at(&self, ballot: Ballot) -> bool {
        self.entry.is_some_and(|(_, limit)| ballot <= limit)
    }

    /// A key's intent and its ballot, while the attempt is locking.
    pub fn intent(&self, key: Id) -> Option<(Ballot, Intent)> {
        let (id, _) = self.entry.filter(|_| self.phase == Phase::Locking)?;
        let (ballot, new) = self.intents.get(&key)?.clone();
        let old = self.locked.get(&key)?.as_ref()?.version.clone();
        Some((ballot, Intent { id, old, new, premises: self.premises.clone() }))
    }

    /// A key's intent was preempted, and the key is prepared again. The intent takes the new ballot if the
    /// key has certainly not changed, and otherwise the attempt aborts.
    pub fn prepared_again(&mut self, key: Id, ballot: Ballot, parent: &Body, copies: &Copies) {
        let Some((_, own)) = self.intent(key) else { return };
        let found = match parent {
            Body::Plain(version) => Some(version),
            Body::Intent(intent) if intent.id == own.id => Some(&intent.old),
            Body::Intent(other) => {
                version_under(other, copies.decision(other.id).or(Some(State::Open)))
            }
            Body::OldIntent(..) => None,
        };
        if found == Some(&own.old) && self.may_lock_at(ballot) {
            self.intents.insert(key, (ballot, own.new));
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
        self.has_sent_commit = self.premises.are_in_time(times) && are_unchanged(premises, later);
        self.phase = if self.has_sent_commit { Phase::Committing } else { ABORTED };
    }

    /// A write that tried to commit the entry is saved.
    pub fn saved_commit(&mut self, saved: StatusCopy, resolver: &Resolver) {
        let (Phase::Committing, Some((id, _))) = (self.phase, self.entry) else { return };
        self.phase = match resolver.by_status(id, &saved) {
            ResolveStep::Abort => panic!("a commit leaves no open entry"),
            ResolveStep::ReadReceipt => Phase::Resolving,
            ResolveStep::Done(resolution) => Phase::Ended(Ending::Resolved(resolution)),
        };
        self.decided = Some(saved);
    }

    /// The abort receipt's key has this stamp.
    pub fn read_receipt(&mut self, stamp: Stamp, resolver: &Resolver) {
        if let (Phase::Resolving, Some((id, _))) = (self.phase, self.entry) {
            self.phase = Phase::Ended(Ending::Resolved(resolver.by_receipt(id, stamp)));
        }
    }

    /// The caller's time is up, or a step has failed.
    pub fn give_up(&mut self) {
        self.phase = match self.phase {
            Phase::Ended(_) => self.phase,
            _ if self.has_sent_commit => Phase::Ended(Ending::Resolved(Resolution::Unknown)),
            _ => ABORTED,
        };
    }

    /// Its id, from the time that it may commit. Only from then on does an abort leave a receipt.
    pub fn id(&self) -> Option<AttemptId> {
        self.entry.filter(|_| self.has_sent_commit).map(|(id, _)| id)
    }

    /// What is left to do once it has ended. An entry of which it has not been told is left to a sweep.
    pub fn cleanup(&self) -> Option<Cleanup> {
        let (id, _) = self.entry.filter(|_| matches!(self.phase, Phase::Ended(_)))?;
        let sent = Vec::from_iter(self.intents.iter().map(|(key, (ballot, _))| (*key, *ballot)));
        let mut cleanup = Cleanup::by_owner(id, &sent, self.has_sent_commit);
        self.decided.iter().for_each(|saved| cleanup.saved_status(saved));
        Some(cleanup)
    }
}
