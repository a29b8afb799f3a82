//! Orders one client's transactions, and merges those that have waited.
//!
//! A transaction waits while an attempt of this client has a key that it would lock, or an earlier
//! transaction waits for one. Those that can go on at the same time become the *members* of one
//! attempt, so a hot key is locked once for hundreds of them.

use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

use futures_channel::oneshot;
use futures_util::future::{Either, LocalBoxFuture, select};

use super::{Commitment, Declared, attempt};
use crate::certificate::Certificate;
use crate::client::Cause;
use crate::composite::executor::Handle;
use crate::composite::resolve::Seen;
use crate::envelope::{Annotated, Space};
use crate::error::{Error, Reason};
use crate::map::GroupId;
use crate::record::{Id, Version};
use crate::table::{Table, table};
use crate::time::{Micros, SECOND};

/// Past this many waiting transactions, a client refuses more.
const MAX_WAITING: usize = 1 << 14;
/// An attempt takes no further member that would give it more keys than this.
const MAX_MERGED_KEYS: usize = 1024;
/// For how long attempts lock a key that they only read, after an update of it has failed one.
const CONTENDED: Micros = SECOND;

/// Maps what a member's keys hold to their new contents, or to `None` if it needs other keys.
pub(super) type Function<T = Annotated> =
    Box<dyn FnMut(Vec<Seen>) -> LocalBoxFuture<'static, Decision<T>>>;
pub(super) type Decision<T> = Result<Option<Vec<T>>, Reason>;

/// A key of a member.
#[derive(Clone)]
pub(super) struct Claim {
    pub(super) id: Id,
    pub(super) name: Vec<u8>,
    /// Whether the member may change it. A key that it only reads may be locked too.
    pub(super) may_write: bool,
    pub(super) locks: bool,
    pub(super) required: Option<Version>,
    /// What an earlier read has found, if there was one.
    pub(super) seen: Option<Seen>,
    /// Why it is not locked, although it may be written: a full namespace has no room for its record.
    pub(super) refusal: Option<Error>,
}

impl Claim {
    pub(super) fn new(handle: &Handle, key: Declared, seen: Option<Seen>) -> Self {
        let Declared { name, may_write, required } = key;
        Self {
            id: handle.id(Space::User, &name),
            name,
            may_write,
            locks: may_write,
            required,
            seen,
            refusal: None,
        }
    }
}

/// What a transaction keeps from one attempt to the next.
#[derive(Clone, Copy, Default)]
pub(super) struct Seniority {
    /// When it was first submitted, since the Unix epoch, or 0 before that.
    pub(super) birth: Micros,
    /// How many of its attempts have failed, and how many of those were too slow.
    pub(super) failures: u32,
    pub(super) aborts: u32,
}

/// How a member's part in attempts has ended, unless it has failed.
pub(super) enum Ending {
    Committed(Vec<Certificate>),
    /// A key lacks its required version.
    Changed,
    /// Its function needs other keys, or was too slow. Nothing of it is applied.
    Withdrawn(Seniority),
}

/// When a member's function runs, among those of its attempt.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Turn {
    /// Before any has written. All members share one mark, which must never stand for some of them.
    First,
    InOrder,
    /// Last. It has one key, and may write a value that is too large for an entry.
    Renewal,
}

/// Only members of one cohort are merged, so that what keeps failing some does not fail the others.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Cohort {
    Open,
    /// Their attempt has failed in a way that newcomers could repeat for ever.
    Retry,
    /// A put of this key, which they claim, has failed a validation.
    Overwritten(Id),
    /// The same, for a key that they only read. Their attempts read it last, and don't validate it.
    ReadsLast(Id),
    /// They have waited for this group, which has answered since.
    Slow(GroupId),
    /// It is merged with no other.
    Alone,
}

/// The members that an attempt has left, by whether they go before or behind those that wait.
#[derive(Default)]
pub(super) struct Retries {
    pub(super) first: Vec<Member>,
    pub(super) last: Vec<Member>,
}

impl Retries {
    pub(super) fn is_empty(&self) -> bool {
        self.first.is_empty() && self.last.is_empty()
    }
}

pub(super) struct Member {
    pub(super) claims: Vec<Claim>,
    pub(super) function: Function,
    pub(super) turn: Turn,
    pub(super) deadline: Micros,
    pub(super) max_held: usize,
    pub(super) seniority: Seniority,
    pub(super) cohort: Cohort,
    /// The deadline of the attempt that it is in, if any.
    pub(super) running_until: Rc<Cell<Option<Micros>>>,
    pub(super) commitment: Commitment,
    pub(super) caller: oneshot::Sender<Result<Ending, Error>>,
}

impl Member {
    pub(super) fn shut_out_newcomers(&mut self) {
        if self.cohort == Cohort::Open {
            self.cohort = Cohort::Retry;
        }
    }

    /// Whether its attempts wait for a group however slow that is.
    pub(super) fn is_patient(&self) -> bool {
        matches!(self.cohort, Cohort::Slow(_))
    }

    pub(super) fn locked(&self) -> impl Iterator<Item = Id> {
        self.claims.iter().filter(|claim| claim.locks).map(|claim| claim.id)
    }
}

pub(super) struct Scheduler {
    /// The keys that attempts have, and those that members wait for. Neither is ever iterated.
    taken: Table<Id, ()>,
    wanted: Table<Id, ()>,
    waiting: VecDeque<Member>,
    /// The keys that are locked for those who read them, and until when.
    contended: BTreeMap<Id, Micros>,
}

impl Scheduler {
    pub(super) fn new(seed: u64) -> Self {
        let (waiting, contended) = Default::default();
        Self { taken: table(seed), wanted: table(seed), waiting, contended }
    }

    /// One stale read fails every member of an attempt, so newcomers must not bring it again.
    pub(super) fn note_contention(&mut self, id: Id, now: Micros) {
        self.contended.retain(|_, until| now < *until);
        self.contended.insert(id, now + CONTENDED);
    }

    fn lock_contended(&self, member: &mut Member, now: Micros) {
        for claim in member.claims.iter_mut().filter(|claim| !claim.locks) {
            claim.locks = self.contended.get(&claim.id).is_some_and(|&until| now < until)
                && claim.required.is_none()
                && claim.refusal.is_none()
                && member.cohort != Cohort::ReadsLast(claim.id);
        }
    }

    fn is_free(&self, id: Id) -> bool {
        !self.taken.contains_key(&id) && !self.wanted.contains_key(&id)
    }

    pub(super) fn is_wanted(&self, id: &Id) -> bool {
        self.wanted.contains_key(id)
    }

    /// Starts an attempt for `member`, or has it wait for its keys.
    pub(super) fn admit(&mut self, handle: &Handle, mut member: Member) {
        self.lock_contended(&mut member, handle.now().steady);
        if member.locked().all(|id| self.is_free(id)) {
            self.start(handle, vec![member]);
        } else {
            self.enqueue(member);
        }
    }

    fn enqueue(&mut self, mut member: Member) {
        // What it has only read would be stale by its turn, and fail the whole attempt.
        member.claims.iter_mut().filter(|claim| !claim.locks).for_each(|claim| claim.seen = None);
        self.wanted.extend(member.locked().map(|id| (id, ())));
        self.waiting.push_back(member);
    }

    fn start(&mut self, handle: &Handle, members: Vec<Member>) {
        self.taken.extend(members.iter().flat_map(Member::locked).map(|id| (id, ())));
        let deadline = members.iter().map(|member| member.deadline).max().unwrap_or(0);
        members.iter().for_each(|member| member.running_until.set(Some(deadline)));
        handle.spawn(attempt::run(handle.until(deadline), members));
    }

    /// Takes the members that can go on together, and leaves the others in their order.
    fn next_members(&mut self, now: Micros) -> Vec<Member> {
        // Each of their keys, with whether it is locked and the version that it must have.
        let (mut members, mut keys) = (Vec::<Member>::new(), BTreeMap::new());
        self.wanted.clear();
        for mut member in std::mem::take(&mut self.waiting) {
            self.lock_contended(&mut member, now);
            let fits = members.first().is_none_or(|first| {
                keys.len() + member.claims.len() <= MAX_MERGED_KEYS
                    && first.cohort == member.cohort
                    && member.cohort != Cohort::Alone
            });
            let may_join = |claim: &Claim| match keys.get(&claim.id) {
                // A version stands for the key before the attempt, so no other member may write it.
                Some(&(locks, required)) if claim.required.or(required).is_some() => {
                    claim.required == required && !claim.locks && !locks
                }
                Some((true, _)) => true,
                _ => !claim.locks || self.is_free(claim.id),
            };
            if member.commitment.is_given_up() {
                continue;
            } else if fits && member.claims.iter().all(may_join) {
                for claim in &member.claims {
                    keys.entry(claim.id).or_insert((false, claim.required)).0 |= claim.locks;
                }
                members.push(member);
            } else {
                self.enqueue(member);
            }
        }
        members
    }

    /// Frees the keys of an attempt that has ended.
    pub(super) fn release(&mut self, handle: &Handle, keys: &[Id], retries: Retries) {
        keys.iter().for_each(|id| _ = self.taken.remove(id));
        if retries.is_empty() && keys.iter().all(|&id| self.is_free(id)) {
            return;
        }
        self.waiting.extend(retries.last);
        retries.first.into_iter().rev().for_each(|member| self.waiting.push_front(member));
        while let members = self.next_members(handle.now().steady)
            && !members.is_empty()
        {
            self.start(handle, members);
        }
    }
}

/// Makes attempts at a transaction until one ends it, or the deadline does.
pub(super) async fn submit<T: Into<Annotated> + 'static>(
    handle: &Handle,
    claims: Vec<Claim>,
    (mut function, turn): (Function<T>, Turn),
    (mut seniority, commitment): (Seniority, Commitment),
) -> Result<Ending, Error> {
    let function: Function = Box::new(move |seen| {
        let decision = function(seen);
        Box::pin(async { Ok(decision.await?.map(|new| new.into_iter().map(T::into).collect())) })
    });
    if seniority.birth == 0 {
        seniority.birth = handle.now().wall;
    }
    let ((caller, ending), running_until) = (oneshot::channel(), Rc::<Cell<_>>::default());
    let deadline = handle.deadline;
    let member = Member {
        claims,
        function,
        turn,
        deadline,
        max_held: handle.max_held,
        seniority,
        cohort: Cohort::Open,
        running_until: running_until.clone(),
        commitment: commitment.clone(),
        caller,
    };
    handle.with(|it| match &mut it.scheduler {
        _ if !handle.may_write() => Err(Cause::ReadOnly),
        scheduler if scheduler.waiting.len() >= MAX_WAITING => Err(Cause::Overloaded),
        scheduler => {
            scheduler.admit(handle, member);
            Ok(())
        }
    })?;
    let ended = match select(ending, handle.sleep_until(deadline)).await {
        Either::Left((ended, _)) => ended,
        // The attempt is about to fail, and can say why.
        Either::Right((_, ending)) if running_until.get() == Some(deadline) => ending.await,
        Either::Right((_, ending)) => match commitment.give_up() {
            Some(error) => return Err(error),
            None => ending.await,
        },
    };
    // Only a member that was given up is dropped unanswered.
    ended.unwrap_or_else(|_| Err(Cause::Locked.into()))
}
