//! One attempt at a transaction, as its owner runs it: open and read, lock, validate, commit.

use std::iter::zip;
use std::rc::Rc;

use super::envelope::{Content, Envelope, Intent, Premises, Stamp, Version};
use super::forwarding::Ticket;
use super::reads::AtPremises;
use super::seen::{Comparison, Seen};
use super::status::{Entry, Id, State, Status};
use super::{Client, Key, Outcome};
use crate::rule::Rule;
use crate::sim::Time;
use crate::sim::register::Promise;

/// The application's side of a transaction.
pub trait Caller {
    /// Is given the content of every declared key, and returns the writes.
    fn run(&self, found: Vec<(Key, Option<Content>)>) -> Vec<(Key, Option<Content>)>;
    /// The earliest deadline of the values that `run` wrote itself, and then read as live.
    fn own_deadline(&self) -> Option<Time> {
        None
    }
    /// From now on anyone may resolve this id.
    fn disclose(&self, id: Id);
    fn answer(&self, outcome: Outcome);
}

#[derive(Clone, Copy, Default)]
pub struct Request<'a> {
    /// The keys that it may write.
    pub locked: &'a [Key],
    /// The keys that it only reads.
    pub unlocked: &'a [Key],
    /// Earlier reads of keys of either kind.
    pub watches: &'a [Seen],
    /// One for each forwarded command that the attempt merges.
    pub tickets: &'a [&'a Ticket],
}

struct Lock {
    key: Key,
    ballot: Time,
    intent: Intent,
}

impl Client<'_> {
    /// Work goes on after the caller has been answered.
    pub async fn transact(&self, request: Request<'_>, caller: &impl Caller) {
        let (sim, Request { locked, unlocked, watches, tickets }) = (self.sim, request);
        let opening = async {
            let entry = self.open(locked).await;
            let asks_early = !sim.keeps(Rule::ConsentAfterPrepares);
            let has_consent = asks_early && self.ask_consent(tickets, entry.id).await;
            (entry, has_consent)
        };
        let preparing = sim.all(locked.iter().map(|&key| self.prepare(key)));
        let reading = sim.all(unlocked.iter().map(|&key| self.first_read(key, watches)));
        let ((entry, has_consent), (promises, reads)) =
            sim.both(opening, sim.both(preparing, reading)).await;

        let reads: Option<Vec<Seen>> = reads.into_iter().collect();
        let Some(locks) =
            reads.and_then(|reads| self.plan(entry.id, request, &promises, reads, caller))
        else {
            caller.answer(Outcome::NotApplied);
            return self.withdraw(entry.id, &[], false).await;
        };
        let is_forwarded = !tickets.is_empty();
        if is_forwarded {
            caller.disclose(entry.id);
        }
        let consenting = async { has_consent || self.ask_consent(tickets, entry.id).await };
        if sim.both(self.lock_and_validate(&entry, &locks, is_forwarded), consenting).await
            != (true, true)
        {
            caller.answer(Outcome::NotApplied);
            let telling = self.tell(tickets, entry.id, Outcome::NotApplied);
            sim.both(telling, self.withdraw(entry.id, locked, is_forwarded)).await;
            return;
        }
        if !is_forwarded {
            caller.disclose(entry.id);
        }
        self.commit(entry.id, &locks, tickets, caller).await;
    }

    async fn first_read(&self, key: Key, watches: &[Seen]) -> Option<Seen> {
        match watches.iter().find(|seen| seen.key == key) {
            Some(&seen) => Some(seen),
            None => self.get(key).await,
        }
    }

    /// Runs the function, unless a watched key that is to be locked has changed.
    fn plan(
        &self,
        id: Id,
        request: Request,
        promises: &[Promise<Version>],
        reads: Vec<Seen>,
        caller: &impl Caller,
    ) -> Option<Vec<Lock>> {
        let now = self.sim.now();
        let found = || zip(request.locked, promises).map(|(&key, promise)| (key, promise.parent));
        let has_changed = |seen: &Seen| {
            found().any(|(key, old)| key == seen.key && !seen.still_holds(self.sim, &old, now))
        };
        if request.watches.iter().any(has_changed) {
            return None;
        }
        let contents = found().map(|(key, old)| (key, old.content_at(now)));
        let writes = caller
            .run(contents.chain(reads.iter().map(|seen| (seen.key, seen.content()))).collect());
        let own = caller.own_deadline().filter(|_| self.sim.keeps(Rule::MergedDeadlinesCount));
        let until = found()
            .filter_map(|(_, old)| old.content_at(now)?.deadline)
            .chain(own)
            .min()
            .unwrap_or(Time::MAX);
        let premises = Rc::new(Premises { reads, until });
        let lock = |(&key, &Promise { ballot, parent: old, .. }): (&Key, &Promise<Version>)| {
            let written = writes.iter().find(|write| write.0 == key);
            let new = written.map_or(old.kept_at(now), |&(_, content)| Version {
                content,
                stamp: Stamp::Written(ballot),
            });
            Lock {
                key,
                ballot,
                intent: Intent { id, old, new, premises: premises.clone(), is_flagged: true },
            }
        };
        Some(zip(request.locked, promises).map(lock).collect())
    }

    /// Adds the entry. A preempted try may have added one too, so the next try removes that.
    async fn open(&self, keys: &[Key]) -> Entry {
        let id = Id { namespace: self.space.name, record: self.record, ballot: 0, era: 0 };
        let mut entry = Entry {
            id,
            state: State::Open,
            keys: keys.into(),
            limit: self.ballot() + self.patience,
        };
        self.update_status(self.record, |status, ballot| {
            status.entries.retain(|other| other.id != entry.id);
            (entry.id.ballot, entry.id.era) = (ballot, self.space.era_of(ballot));
            status.note_added(self.sim, entry.id);
            status.entries.extend(self.sim.keeps(Rule::EntryFirst).then(|| entry.clone()));
        })
        .await;
        entry
    }

    async fn lock_and_validate(&self, entry: &Entry, locks: &[Lock], is_forwarded: bool) -> bool {
        let (sim, premises) = (self.sim, &locks[0].intent.premises);
        let locking = async {
            self.lock_all(entry, locks, is_forwarded).await
                && (sim.now() < premises.until || !sim.keeps(Rule::DeadlinesAfterLocking))
        };
        let at_premises = if sim.keeps(Rule::ValidationChecksPremises) {
            AtPremises::Check
        } else {
            AtPremises::Ignore
        };
        let validating = async {
            !sim.keeps(Rule::ValidateReads)
                || self.are_unchanged(&premises.reads, Comparison::VALIDATION, at_premises).await
        };
        if sim.keeps(Rule::ValidateAfterLocking) {
            locking.await && validating.await
        } else {
            sim.both(locking, validating).await == (true, true)
        }
    }

    async fn lock_all(&self, entry: &Entry, locks: &[Lock], is_forwarded: bool) -> bool {
        let sim = self.sim;
        let locking = sim.all(locks.iter().map(|lock| self.lock(lock, entry.limit, is_forwarded)));
        let results = if sim.keeps(Rule::EntryFirst) {
            locking.await
        } else {
            let add = |status: &mut Status, _| {
                status.entries.extend(status.entry(entry.id).is_none().then(|| entry.clone()))
            };
            sim.both(locking, self.update_status(self.record, add)).await.0
        };
        !results.contains(&false) || !sim.keeps(Rule::AllIntentsSaved)
    }

    /// An attempt with no forwarded command tries again if it is preempted and the key has not changed.
    /// It never waits for another attempt.
    async fn lock(&self, lock: &Lock, limit: Time, is_forwarded: bool) -> bool {
        let (register, mut ballot, intent) =
            (&self.space.keys[lock.key], lock.ballot, &lock.intent);
        while ballot <= limit || !self.sim.keeps(Rule::IntentsWithinLimit) {
            if register.accept(self.sim, ballot, Envelope::Intent(intent.clone())).await.is_some() {
                return true;
            }
            if is_forwarded && self.sim.keeps(Rule::NoPrepareAfterAsking) {
                break;
            }
            let promise = register.prepare(self.sim, self.ballot()).await;
            let found = match promise.parent {
                Envelope::Intent(other) if other.id != intent.id => {
                    match self.copies().decision(self.sim, other.id) {
                        Some(State::Committed) => other.new,
                        Some(State::Aborted) => other.old,
                        Some(State::Open) | None => break,
                    }
                }
                parent => parent.old(),
            };
            if found != intent.old {
                break;
            }
            ballot = promise.ballot;
        }
        false
    }

    async fn commit(&self, id: Id, locks: &[Lock], tickets: &[&Ticket], caller: &impl Caller) {
        let sim = self.sim;
        let untidy: Vec<Key> =
            locks.iter().filter(|lock| self.tidies(&lock.intent)).map(|lock| lock.key).collect();
        let tidy = || sim.all(untidy.iter().map(|&key| self.unlock(key, id, State::Committed, 0)));
        if !sim.keeps(Rule::TidyAfterCommit) {
            tidy().await;
        }
        let mut was_open = false;
        let change = |status: &mut Status, _| {
            was_open = status.state(sim, id) == Some(State::Open);
            status.commit(sim, id, &untidy);
        };
        let status = self.update_status(id.record, change).await;
        let presumes = status.entry(id).is_none() && !sim.keeps(Rule::OwnerResolves);
        let outcome =
            if was_open || presumes { Outcome::Applied } else { self.outcome(id, &status).await };
        caller.answer(outcome);
        if outcome == Outcome::Applied && locks.iter().any(|lock| lock.intent.is_renewal()) {
            sim.count("commits that renewed a value");
        }
        self.tell(tickets, id, outcome).await;
        match status.entry(id) {
            Some(decided) => self.finish(decided).await,
            None if was_open && !sim.keeps(Rule::EntryStaysUntilTidied) => _ = tidy().await,
            None => {}
        }
    }

    /// An owner may also tidy to free a large old value. Chance stands in for size.
    fn tidies(&self, intent: &Intent) -> bool {
        let is_large = !self.sim.is_lockstep.get() && self.sim.random.one_in(10);
        self.tidies_all
            || is_large
            || intent.new.discard_after().is_some() && self.sim.keeps(Rule::TidyDyingKeys)
    }
}
