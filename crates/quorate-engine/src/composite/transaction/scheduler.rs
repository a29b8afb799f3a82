//! Orders one client's transactions, and merges those that have waited.
//!
//! A transaction waits while an attempt of this client has a key that it would lock, or an earlier
//! transaction waits for one. Those that can go on at the same time, and are connected by their keys, become the
//! *members* of one attempt. So a hot key is locked once for hundreds of them, and a rival there holds up no others.
//!
//! While the client paces its batches, attempts begin together in *epochs*, just before a batch leaves. They then
//! share their lookups and the writes of one status record. Those with no key in common still fail apart.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::pin::pin;
use std::rc::Rc;
use std::task::{Context, Poll};

use futures_channel::oneshot;
use futures_util::future::{Either, select};
use smallvec::SmallVec;

use super::admission::{Places, Term};
use super::groups::{self, Need};
use super::{Commitment, Declared, attempt};
use crate::client::Cause;
use crate::composite::Name;
use crate::composite::executor::{Handle, Terms};
use crate::envelope::Space;
use crate::error::{Error, Reason};
use crate::transactions::seen::Seen;
use crate::transactions::status::LIMIT_AHEAD;
use crate::transactions::version::{Change, MAX_UNLOCKED, Premise, Stamp, Version};
use quorate_protocol::certificate::Certificate;
use quorate_protocol::map::GroupId;
use quorate_protocol::record::{self, Id};
use quorate_protocol::table::{Table, table};
use quorate_protocol::time::{Micros, SECOND};

/// An attempt takes no further member that would give it more keys than this.
pub(super) const MAX_MERGED_KEYS: usize = 4096;
/// So many members that wait for keys are a crowd.
const CROWD: usize = 512;
/// An epoch begins at once when so many keys have come for each group, since they fill a batch.
const FULL_EPOCH: usize = 256;
/// For how long attempts lock a key that they only read, after it has failed a validation.
const CONTENDED: Micros = SECOND;

/// What a function is shown of a key.
#[derive(Clone)]
pub(super) struct Shown {
    /// It has no content if that has expired.
    pub(super) version: Version,
    /// Absent if an earlier member of the attempt has written the key.
    pub(super) public: Option<record::Version>,
}

impl From<Seen> for Shown {
    fn from(seen: Seen) -> Self {
        Self { public: Some(seen.public()), version: seen.version.into_kept(seen.is_live) }
    }
}

/// What a member writes to each of its keys, or `None` if it withdraws.
pub(super) type Decision = Result<Option<Vec<Option<Change>>>, Reason>;

/// A member's function. While it is pending, it is shown the same keys.
pub(super) trait Function {
    fn poll(&mut self, context: &mut Context, shown: &[Shown]) -> Poll<Decision>;
}

impl<F: FnMut(&mut Context, &[Shown]) -> Poll<Decision>> Function for F {
    fn poll(&mut self, context: &mut Context, shown: &[Shown]) -> Poll<Decision> {
        self(context, shown)
    }
}

/// A key of a member.
#[derive(Clone)]
pub(super) struct Claim {
    pub(super) id: Id,
    pub(super) name: Name,
    pub(super) may_write: bool,
    /// A key that the member may write is locked, and one that it only reads may be.
    pub(super) locks: bool,
    pub(super) required: Option<record::Version>,
    /// What the member's first attempt found. A key that has changed since is *busy*.
    pub(super) first_found: Option<Stamp>,
}

impl Claim {
    pub(super) fn new(handle: &Handle, key: &Declared<impl Copy + Into<record::Version>>) -> Self {
        let (id, name) = (handle.id(Space::User, &key.name), Name::from_slice(&key.name));
        Self {
            id,
            name,
            may_write: key.may_write,
            locks: key.may_write || handle.terms.locks_reads,
            required: key.required.map(Into::into),
            first_found: None,
        }
    }

    /// Whether it requires a version that has only just been written, so that the next may be near.
    fn watches_a_busy_key(&self, wall: Micros) -> bool {
        let recent = wall.saturating_sub(CONTENDED)..wall + LIMIT_AHEAD;
        let stamp = self.required.map(|version| Premise::of_public(self.id, version).stamp);
        matches!(stamp, Some(Stamp::Written(ballot)) if recent.contains(&ballot.counter))
    }

    pub(super) fn need(&self, handle: &Handle) -> (GroupId, Need) {
        (handle.group_of(&self.id), if self.locks { Need::Writes } else { Need::Reads })
    }
}

/// What a transaction keeps from one attempt to the next.
#[derive(Clone, Copy, Default)]
pub(super) struct Seniority {
    /// How many of its attempts have failed. Of those, how many were too slow for others, and how many
    /// for a deadline.
    pub(super) failures: u32,
    pub(super) aborts: u32,
    pub(super) overdue: u32,
    /// How many attempts have gone on without it, since a rival had one of its keys, or one was expiring.
    pub(super) yields: u32,
    /// Whether its function has been too slow for an attempt.
    pub(super) is_slow: bool,
}

/// How a member's part in attempts has ended, unless it has failed.
pub(super) enum Ending {
    /// With the certificates that its caller wants, if it has written anything.
    Committed(Option<Vec<Certificate>>),
    /// A key lacks its required version.
    Changed,
    /// Its function needs other keys, or was too slow. Nothing of it is applied.
    Withdrawn(Seniority),
}

/// Only members of one cohort are merged, so that what keeps failing some does not fail the others.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Cohort {
    Open,
    /// Their attempt has failed in a way that newcomers could repeat for ever.
    Retry,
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
    pub(super) function: Rc<RefCell<dyn Function>>,
    pub(super) terms: Terms,
    pub(super) term: Term,
    /// The pool that its places come from.
    pub(super) pool: usize,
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

    /// Whether its caller has given it up, or has its answer from elsewhere.
    pub(super) fn is_unwanted(&self) -> bool {
        self.commitment.is_given_up() || self.caller.is_canceled()
    }

    /// Whether its attempts wait for a group however slow that is.
    pub(super) fn is_patient(&self) -> bool {
        matches!(self.cohort, Cohort::Slow(_))
    }

    pub(super) fn locked(&self) -> impl Iterator<Item = Id> {
        self.claims.iter().filter(|claim| claim.locks).map(|claim| claim.id)
    }
}

pub(in crate::composite) struct Scheduler {
    /// How many attempts have yet to end.
    running: usize,
    /// The keys that attempts have, each with whoever [waits for its intent](Self::heir). It is never iterated.
    taken: Table<Id, Option<oneshot::Sender<()>>>,
    /// The keys that members wait for. It is never iterated.
    wanted: Table<Id, ()>,
    waiting: VecDeque<Member>,
    /// Whether any of those may be able to go on.
    has_moved: bool,
    /// Those that have come since the last epoch, and how many keys they have.
    arrivals: (Vec<Member>, usize),
    /// Present while a task waits to begin the next epoch. Dropping what it holds ends the wait.
    next_epoch: Option<Option<oneshot::Sender<()>>>,
    pub(in crate::composite) next_boarding: Option<Micros>,
    /// The keys that are locked for those who read them, and until when.
    contended: BTreeMap<Id, Micros>,
}

impl Scheduler {
    pub(super) fn new(seed: u64) -> Self {
        let (waiting, has_moved, arrivals, next_epoch, next_boarding, contended) =
            Default::default();
        let (taken, wanted) = (table(seed), table(seed));
        Self {
            running: 0,
            taken,
            wanted,
            waiting,
            has_moved,
            arrivals,
            next_epoch,
            next_boarding,
            contended,
        }
    }

    /// One stale read fails every member of an attempt, so newcomers must not bring it again.
    pub(super) fn note_contention(&mut self, ids: impl IntoIterator<Item = Id>, now: Micros) {
        self.contended.retain(|_, until| now < *until);
        self.contended.extend(ids.into_iter().map(|id| (id, now + CONTENDED)));
    }

    pub(super) fn is_contended(&self, id: &Id, now: Micros) -> bool {
        self.contended.get(id).is_some_and(|&until| now < until)
    }

    /// Has a member lock the contended keys that it reads, or all if they are too many for an intent to list.
    /// So does a wave that meets another of this client, since merged waves can't fail each other's validations.
    fn lock_reads(&self, member: &mut Member, now: Micros, is_claimed: impl Fn(&Id) -> bool) {
        let reads = member.claims.iter().filter(|claim| !claim.locks).count();
        let is_busy = |it: &Claim| {
            !self.is_free(it.id) || is_claimed(&it.id) || self.is_contended(&it.id, now)
        };
        let locks_all = reads > MAX_UNLOCKED
            || reads > 0 && member.terms.is_divisible && member.claims.iter().any(is_busy);
        for claim in member.claims.iter_mut().filter(|claim| !claim.locks) {
            claim.locks = locks_all || self.is_contended(&claim.id, now);
        }
    }

    fn is_free(&self, id: Id) -> bool {
        !self.taken.contains_key(&id) && !self.wanted.contains_key(&id)
    }

    /// Whether a transaction with these claims would have to wait for a key.
    pub(super) fn must_wait(&self, claims: &[Claim]) -> bool {
        claims.iter().any(|claim| claim.locks && !self.is_free(claim.id))
    }

    /// Whether so many wait for keys that more would only wait longer, until they were too late.
    pub(super) fn is_backed_up(&self) -> bool {
        self.has_crowd() && self.wanted.len() >= MAX_MERGED_KEYS / 2
    }

    pub(super) fn has_crowd(&self) -> bool {
        self.waiting.len() >= CROWD
    }

    pub(super) fn is_wanted(&self, id: &Id) -> bool {
        self.wanted.contains_key(id)
    }

    /// Has the next epoch start an attempt for `member`, unless it must wait for its keys.
    pub(super) fn admit(&mut self, handle: &Handle, member: Member) {
        self.arrivals.1 += member.claims.len();
        self.arrivals.0.push(member);
        self.plan_epoch(handle);
    }

    /// An epoch begins once the tasks that are ready have run. It waits for the client's next batch only beside
    /// other attempts, so a lone caller never does.
    fn plan_epoch(&mut self, handle: &Handle) {
        let may_wait = self.running > 0 && self.arrivals.1 < FULL_EPOCH * handle.groups();
        let time = self.next_boarding.filter(|_| may_wait);
        match &mut self.next_epoch {
            Some(wait) => _ = wait.take_if(|_| time.is_none()),
            None => {
                let ((wait, ended), own) = (oneshot::channel(), handle.clone());
                self.next_epoch = Some(Some(wait));
                handle.spawn(async move {
                    select(own.sleep_until(time.unwrap_or(0)), ended).await;
                    own.with(|it| it.scheduler.begin_epoch(&own));
                });
            }
        }
    }

    /// An arrival that shares no key with another transaction gets an attempt of its own. The others are merged.
    fn begin_epoch(&mut self, handle: &Handle) {
        let (now, (mut arrivals, keys)) = (handle.now().steady, std::mem::take(&mut self.arrivals));
        self.next_epoch = None;
        let mut is_shared =
            Table::<Id, bool>::with_capacity_and_hasher(keys, self.taken.hasher().clone());
        for member in &mut arrivals {
            self.lock_reads(member, now, |id| is_shared.contains_key(id));
            member
                .locked()
                .for_each(|id| _ = is_shared.entry(id).and_modify(|it| *it = true).or_default());
        }
        for member in arrivals {
            if member.locked().all(|id| !is_shared[&id] && self.is_free(id)) {
                self.start(handle, vec![member]);
                continue;
            }
            let has_priority = member.terms.has_priority;
            self.has_moved |= !member.locked().any(|id| self.taken.contains_key(&id));
            self.enqueue(member);
            self.waiting.rotate_right(has_priority.into());
        }
        while self.has_moved {
            let attempts = self.next_attempts(now);
            self.has_moved = !attempts.is_empty();
            attempts.into_iter().for_each(|members| self.start(handle, members));
        }
    }

    fn enqueue(&mut self, member: Member) {
        self.wanted.extend(member.locked().map(|id| (id, ())));
        self.waiting.push_back(member);
    }

    fn start(&mut self, handle: &Handle, members: Vec<Member>) {
        self.running += 1;
        self.taken.extend(members.iter().flat_map(Member::locked).map(|id| (id, None)));
        let deadline = members.iter().map(|member| member.term.deadline).max().unwrap_or(0);
        members.iter().for_each(|member| member.running_until.set(Some(deadline)));
        handle.spawn(attempt::run(handle.until(deadline), members));
    }

    /// Takes the members that can go on together, and leaves the others in their order.
    fn next_attempts(&mut self, now: Micros) -> Vec<Vec<Member>> {
        let (mut members, mut read) = (Vec::<Member>::new(), BTreeSet::new());
        let mut locked = Table::<Id, usize>::with_hasher(self.taken.hasher().clone());
        self.wanted.clear();
        for mut member in std::mem::take(&mut self.waiting) {
            self.lock_reads(&mut member, now, |id| locked.contains_key(id));
            let fits = members.first().is_none_or(|first| {
                locked.len() + member.claims.len() <= MAX_MERGED_KEYS
                    && first.cohort == member.cohort
                    && member.cohort != Cohort::Alone
            });
            let is_new_read = |claim: &Claim| !claim.locks && !read.contains(&claim.id);
            let has_room = fits
                && read.len() + member.claims.iter().filter(|it| is_new_read(it)).count()
                    <= MAX_UNLOCKED;
            let must_lock = |claim: &Claim| claim.locks || !has_room && is_new_read(claim);
            let may_join = |claim: &Claim| {
                !must_lock(claim) || locked.contains_key(&claim.id) || self.is_free(claim.id)
            };
            if member.is_unwanted() {
                continue;
            } else if fits && member.claims.iter().all(may_join) {
                member.claims.iter_mut().for_each(|claim| claim.locks = must_lock(claim));
                for claim in &member.claims {
                    match claim.locks {
                        true => _ = locked.entry(claim.id).or_insert(members.len()),
                        false => _ = read.insert(claim.id),
                    }
                }
                members.push(member);
            } else {
                self.enqueue(member);
            }
        }
        connected(members, &locked)
    }

    /// Lets later attempts have the keys of one that sends no more intents. It `has_locked` some of them.
    pub(super) fn release(
        &mut self,
        handle: &Handle,
        keys: &[Id],
        has_locked: impl Fn(Id) -> bool,
    ) {
        for &id in keys {
            let earlier = self.taken.remove(&id).flatten();
            earlier.filter(|_| has_locked(id)).into_iter().for_each(|it| _ = it.send(()));
            self.has_moved |= self.is_wanted(&id);
        }
        if self.has_moved {
            self.plan_epoch(handle);
        }
    }

    /// If a later attempt has a key that was released, this says whether that one's intent has been saved there.
    pub(super) fn heir(&mut self, id: &Id) -> Option<oneshot::Receiver<()>> {
        let earlier = self.taken.get_mut(id)?;
        let (sender, saved) = oneshot::channel();
        *earlier = Some(sender);
        Some(saved)
    }

    /// Notes the end of an attempt, which has released its keys.
    pub(super) fn end(&mut self, handle: &Handle, retries: Retries) {
        self.running -= 1;
        self.take_back(handle, retries);
    }

    /// Takes back the members that an attempt has left.
    pub(super) fn take_back(&mut self, handle: &Handle, retries: Retries) {
        self.has_moved |= !retries.is_empty();
        retries.last.into_iter().for_each(|member| self.enqueue(member));
        let first = retries.first.len();
        retries.first.into_iter().for_each(|member| self.enqueue(member));
        self.waiting.rotate_right(first);
        if self.has_moved || self.next_epoch.is_some() {
            self.plan_epoch(handle);
        }
    }
}

/// Splits members, in their order, into the most parts of which none claims a key that another locks. `lockers` has the
/// place of the first that locks each key.
fn connected(members: Vec<Member>, lockers: &Table<Id, usize>) -> Vec<Vec<Member>> {
    // Each place leads to an earlier one of its part, or to itself.
    let mut leads = Vec::from_iter(0..members.len());
    let first = |leads: &mut [usize], mut place: usize| {
        while leads[place] != place {
            (leads[place], place) = (leads[leads[place]], leads[place]);
        }
        place
    };
    for (place, member) in members.iter().enumerate() {
        for &locker in member.claims.iter().filter_map(|claim| lockers.get(&claim.id)) {
            let (one, other) = (first(&mut leads, place), first(&mut leads, locker));
            leads[one.max(other)] = one.min(other);
        }
    }
    let mut parts = BTreeMap::<_, Vec<_>>::new();
    for (place, member) in members.into_iter().enumerate() {
        parts.entry(first(&mut leads, place)).or_default().push(member);
    }
    parts.into_values().collect()
}

/// Makes attempts at a transaction until one ends it, or the deadline does.
pub(super) async fn submit(
    handle: &Handle,
    mut claims: Vec<Claim>,
    function: Rc<RefCell<dyn Function>>,
    (seniority, commitment): (Seniority, Commitment),
) -> Result<Ending, Error> {
    if !handle.may_write() {
        return Err(Cause::ReadOnly.into());
    }
    let term @ Term { began, deadline } =
        Term { began: handle.now().steady, deadline: handle.deadline };
    let places = Places::take(handle, &claims, term, &commitment).await?;
    // A change that only the validation finds would leave an abort receipt.
    claims.iter_mut().for_each(|claim| claim.locks |= claim.watches_a_busy_key(handle.now().wall));
    let mut needs = SmallVec::<[_; 8]>::from_iter(claims.iter().map(|claim| claim.need(handle)));
    needs.sort_unstable();
    needs.dedup();
    let ((caller, ending), running_until) = (oneshot::channel(), Rc::<Cell<_>>::default());
    let member = Member {
        claims,
        function,
        terms: handle.terms,
        term,
        pool: places.pool,
        seniority,
        cohort: Cohort::Open,
        running_until: running_until.clone(),
        commitment: commitment.clone(),
        caller,
    };
    handle.with(|it| it.scheduler.admit(handle, member));
    // Those that wait for a stalled group must not keep the places of the others.
    let give_way = pin!(async {
        let longest = handle.with(|it| it.pace.longest_silence(deadline.saturating_sub(began)));
        groups::until_silent(handle, &needs, longest).await;
        drop(places);
        std::future::pending::<()>().await;
    });
    let ended = match select(ending, select(handle.sleep_until(deadline), give_way)).await {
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
