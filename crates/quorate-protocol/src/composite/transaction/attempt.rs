//! One attempt to commit: lock, run the members' functions, validate, commit and clean up.

mod members;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, btree_map};
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::task::Poll;

use futures_util::future::{Either, select, try_join};

use super::intent::{self, intent_of, is_under_intent, put_of};
use super::scheduler::{Claim, Cohort, Ending, Member, Retries, Turn};
use super::status::{self, Entry, Listed, Place, Status, Updated, Writes};
use super::{MAX_TRANSACTION_BYTES, recovery};
use crate::certificate::Certificate;
use crate::client::{Growth, Operation, Success, Times};
use crate::composite::executor::{Handle, all};
use crate::composite::expiry;
use crate::composite::held::{FIRST_WAVE, Held};
use crate::composite::resolve::{self, Seen};
use crate::envelope::{Annotated, Content, Envelope, Space, TransactionId};
use crate::error::{Error, ErrorKind, Reason};
use crate::map::GroupId;
use crate::record::{Id, MAX_VALUE};
use crate::rules::clock::CLOCK_AGREEMENT;
use crate::time::{Micros, Now};

/// How many rounds a transaction that holds a key waits for an older one, before it gives way.
const DEADLOCK_ROUNDS: u64 = 8;
/// After this many failures, a transaction also locks the keys that it only reads.
const OPTIMISTIC_ATTEMPTS: u32 = 2;
/// The most that an entry spends on a key, beside its value and its annotation.
const LISTING_BYTES: usize = 84;

/// Why an attempt has not committed, or has gone on without a member.
#[derive(Clone)]
enum Halt {
    /// Another write got in its way.
    Conflict,
    /// This key failed validation. No lock keeps a put away.
    Disturbed { key: Id, by_put: bool },
    /// It gave way to the transaction that holds this key.
    GaveWay(Id, TransactionId),
    /// Its entry or an intent is gone, most often because another client has aborted it.
    Aborted,
    /// A key lacks its required version.
    Changed,
    /// A key that is not locked has expired.
    Expired,
    /// A key's deadline is in doubt.
    Expiring,
    /// This group does not answer.
    Stalled(GroupId),
    /// A full namespace has refused a lock.
    NoRoom(Error),
    /// Its keys hold too much.
    TooLarge(Error),
    /// It will never commit.
    Failed(Error),
    /// It may have committed, or may yet.
    Unknown(Error),
}

impl From<Error> for Halt {
    fn from(error: Error) -> Self {
        if error.is_conflict() { Self::Conflict } else { Self::Failed(error.into_not_applied()) }
    }
}

struct Key {
    claim: Claim,
    /// Whether the attempt's intent may be there.
    may_hold: Cell<bool>,
    certificate: Option<Certificate>,
    /// Why no member that claims it can commit in this attempt.
    fault: RefCell<Option<Halt>>,
    /// Whether the members take it for absent, so that the commit must delete it.
    has_expired: bool,
}

impl Key {
    fn is_due(&self, times: Times) -> bool {
        self.deadline().is_some_and(|deadline| !times.is_before(deadline))
    }

    fn may_delete(&self, times: Times) -> bool {
        let mark = self.claim.seen.as_ref().and_then(|seen| seen.mark);
        self.deadline().is_some_and(|deadline| expiry::may_delete(deadline, mark, times))
    }

    fn deadline(&self) -> Option<Micros> {
        deadline_of(&self.claim.seen.as_ref()?.content)
    }
}

struct Attempt {
    handle: Handle,
    keys: BTreeMap<Id, Key>,
    groups: BTreeSet<GroupId>,
    /// How long a group may answer nothing before it counts as stalled.
    longest_silence: Micros,
    /// The members that it may yet commit, each with whether it has written.
    members: Vec<(Member, bool)>,
    /// The members that it has left for a later attempt.
    retries: Retries,
    writes: Writes,
    /// A renewal that is too large for the entry. Its attempt writes nothing else.
    oversized: Writes,
    place: Option<Place>,
    held: Held,
    /// Whether it began with several members.
    is_merged: bool,
    /// A key that puts keep changing. The attempt takes effect at the moment when it reads that key,
    /// since its other keys are read or locked before then, and validated afterwards.
    read_last: Option<Id>,
}

pub(super) async fn run(handle: Handle, members: Vec<Member>) {
    let taken = Vec::from_iter(members.iter().flat_map(Member::locked));
    let mut attempt = Attempt::new(&handle, members);
    let result = attempt.commit().await;
    let is_reported = attempt.report(&result);
    let (retries, groups) = (std::mem::take(&mut attempt.retries), attempt.groups.clone());
    // The client's next attempt waits for the cleanup, so that other clients get the keys in between.
    // But a group that has stalled must not keep the keys of the others.
    let stall = pin!(handle.until_silent(&groups, attempt.longest_silence));
    let cleanup = pin!(attempt.clean_up(&result, is_reported));
    let rest = match select(cleanup, stall).await {
        Either::Left(_) => None,
        Either::Right((_, cleanup)) => Some(cleanup),
    };
    if let Err(Halt::GaveWay(key, holder)) = result {
        // It holds nothing now, so it can wait long enough to abort a holder that has crashed.
        _ = intent::clear(&handle, key, holder).await;
    } else if !retries.is_empty() {
        let round = handle.with(|it| it.statuses.round);
        handle.sleep_until(handle.now().steady + 1 + handle.random() % (round + 1)).await;
    }
    handle.with(|it| it.scheduler.release(&handle, &taken, retries));
    if let Some(cleanup) = rest {
        cleanup.await;
    }
}

fn size(content: &Option<Content>) -> usize {
    content.as_ref().map_or(0, |content| content.bytes.len())
}

fn deadline_of(content: &Option<Content>) -> Option<Micros> {
    content.as_ref()?.deadline
}

/// The deadlines that a member gives to more than one key.
fn shared_deadlines(claims: &[Claim], contents: &[Annotated]) -> BTreeSet<Micros> {
    let (written, mut all) = (claims.iter().zip(contents), BTreeSet::new());
    let deadlines =
        written.filter(|(claim, _)| claim.may_write).filter_map(|it| deadline_of(&it.1.content));
    deadlines.filter(|&deadline| !all.insert(deadline)).collect()
}

/// Whether `new` takes a longer record than `old`, once both have a mark.
fn grows(name: &[u8], old: &Option<Content>, new: &Option<Content>) -> bool {
    let length = |content: &Option<Content>| {
        let content = content.as_ref().map(Content::borrowed);
        Envelope { content, mark: Some(0), ..Envelope::plain(name, None) }.encode().len()
    };
    length(new) > length(old)
}

impl Attempt {
    fn new(handle: &Handle, mut members: Vec<Member>) -> Self {
        members.sort_by_key(|member| member.turn);
        let held = Held::new(members.iter().map(|it| it.max_held).min().unwrap_or(usize::MAX));
        let is_merged = members.len() > 1;
        let cohort = members.first().map(|member| member.cohort);
        let read_last = if let Some(Cohort::ReadsLast(key)) = cohort { Some(key) } else { None };
        let members = members.into_iter().map(|member| (member, false)).collect();
        let third = handle.deadline.saturating_sub(handle.now().steady) / 3;
        let longest_silence = handle.with(|it| it.statuses.patience_up_to(third));
        let (keys, groups, retries, writes, oversized, place) = Default::default();
        let handle = handle.clone();
        let mut attempt = Self {
            handle,
            keys,
            groups,
            longest_silence,
            members,
            retries,
            writes,
            oversized,
            place,
            held,
            is_merged,
            read_last,
        };
        attempt.excuse_stalled();
        for claim in attempt.members.iter().flat_map(|(member, _)| &member.claims) {
            let (may_hold, certificate, fault, has_expired) = Default::default();
            let new = || Key { claim: claim.clone(), may_hold, certificate, fault, has_expired };
            attempt.keys.entry(claim.id).or_insert_with(new).claim.locks |= claim.locks;
            attempt.groups.insert(attempt.handle.group_of(&claim.id));
        }
        attempt
    }

    /// The keys of the members that are left. What becomes of any other key is nothing to them.
    fn claimed(&self) -> BTreeSet<Id> {
        self.members.iter().flat_map(|(member, _)| &member.claims).map(|claim| claim.id).collect()
    }

    /// Gives the certificate of the decision, if there is anything to decide.
    async fn commit(&mut self) -> Result<Option<Certificate>, Halt> {
        let seniorities = || self.members.iter().map(|(member, _)| member.seniority);
        let birth = seniorities().map(|it| it.birth).min().ok_or(Halt::Conflict)?;
        let aborts = seniorities().map(|it| it.aborts).max().unwrap_or(0);
        let began = self.handle.now();
        let place = async { Ok(Place::take(&self.handle, &self.groups, birth, aborts).await?) };
        let reads = self.for_keys(self.keys.values().map(|key| self.for_key(key, self.read(key))));
        let (place, reads) = self.unless_stalled(try_join(place, reads)).await?;
        let id = self.place.insert(place.ok_or(Halt::Conflict)?).id;
        for (Key { claim, .. }, seen) in self.keys.values_mut().zip(reads) {
            claim.seen = seen.flatten();
            let version = claim.seen.as_ref().and_then(|seen| seen.version);
            // That intent could commit without changing the version, so only a lock will do.
            claim.locks |= version.is_some_and(is_under_intent);
        }
        self.excuse()?;
        let claimed = self.claimed();
        self.keys.retain(|id, _| claimed.contains(id));

        let locks = {
            let locked = self.keys.values().filter(|key| key.claim.locks);
            let locks = self.for_keys(locked.map(|key| self.for_key(key, self.take(id, key))));
            let both = try_join(locks, self.open(id));
            self.unless_stalled(both).await?.0
        };
        for (key, lock) in self.keys.values_mut().filter(|key| key.claim.locks).zip(locks) {
            let Some((seen, certificate)) = lock else { continue };
            (key.claim.seen, key.certificate) = (Some(seen), certificate);
        }
        self.excuse()?;
        self.unlist_refused_locks(id).await?;

        self.check_deadlines().await?;
        self.read_last_key().await?;
        self.run_functions(id, began).await;
        let claimed = self.claimed();
        for (&id, _) in self.keys.iter().filter(|(id, key)| key.has_expired && claimed.contains(id))
        {
            self.writes.entry(id).or_default();
        }
        if !self.oversized.is_empty() {
            return self.write_oversized(id).await;
        } else if self.writes.is_empty() {
            return self.validate(id).await.map(|()| None);
        }
        self.decide(id).await
    }

    async fn unless_stalled<T>(
        &self,
        step: impl Future<Output = Result<T, Halt>>,
    ) -> Result<T, Halt> {
        match select(pin!(step), pin!(self.stall())).await {
            Either::Left((result, _)) => result,
            Either::Right((halt, _)) => Err(halt),
        }
    }

    /// Runs a step for each key. Many small members go at once, as they would by themselves.
    async fn for_keys<T>(
        &self,
        steps: impl Iterator<Item = impl Future<Output = Result<T, Halt>>>,
    ) -> Result<Vec<T>, Halt> {
        if self.members.iter().any(|(member, _)| member.claims.len() > FIRST_WAVE) {
            self.held.in_waves(steps).await
        } else {
            all(steps).await
        }
    }

    /// Runs a step on one key. If that key is to blame for its failure, the attempt goes on.
    async fn for_key<T>(
        &self,
        key: &Key,
        step: impl Future<Output = Result<T, Halt>>,
    ) -> Result<Option<T>, Halt> {
        let fault = match step.await {
            Ok(output) => return Ok(Some(output)),
            Err(Halt::Failed(error)) if error.kind() == ErrorKind::NoRoom => Halt::NoRoom(error),
            Err(Halt::Failed(error))
                if error.kind() == ErrorKind::Unavailable && self.groups.len() > 1 =>
            {
                Halt::Failed(error)
            }
            Err(Halt::Failed(error)) if error.kind() == ErrorKind::BadRecord => Halt::Failed(error),
            Err(Halt::Changed) => Halt::Changed,
            Err(halt) => return Err(halt),
        };
        if self.members.len() == 1 && !matches!(fault, Halt::NoRoom(_)) {
            return Err(fault);
        }
        key.fault.replace(Some(fault));
        Ok(None)
    }

    /// Reads a key that it does not lock or that has a required version, unless a member has.
    async fn read(&self, Key { claim, .. }: &Key) -> Result<Option<Seen>, Halt> {
        if self.read_last == Some(claim.id) {
            // Its entry then lists no version, so gets of its other keys wait for its decision.
            return Ok(None);
        }
        let is_known = claim.seen.as_ref().is_some_and(|seen| seen.version.is_some());
        if claim.required.is_none() && (claim.locks || is_known) {
            return Ok(claim.seen.clone());
        }
        let found = self.handle.start(claim.id, Operation::Get).await?;
        let seen = Seen::new(&claim.name, &intent::unlocked(claim.id, found, None))?;
        let has_changed = claim.required.is_some() && claim.required != seen.version;
        if has_changed {
            return Err(Halt::Changed);
        }
        self.held.add(&seen, self.handle.now().wall).map_err(Halt::TooLarge)?;
        Ok(Some(seen))
    }

    /// Reads the key at whose read the attempt takes effect. The keys that it takes for alive must
    /// still be so afterwards.
    async fn read_last_key(&mut self) -> Result<(), Halt> {
        let Some(last) = self.read_last else { return Ok(()) };
        let seen = resolve::get(&self.handle, &self.keys[&last].claim.name).await?;
        if let Some(timed) = self.timed_key() {
            let now = self.handle.now();
            let times = expiry::times(&self.handle, timed, now).await?;
            for key in self.keys.values().filter(|key| key.is_due(times)) {
                key.fault.borrow_mut().get_or_insert(Halt::Expiring);
            }
        }
        self.keys.entry(last).and_modify(|key| key.claim.seen = Some(seen));
        self.excuse()
    }

    /// One of the members' keys that has a deadline.
    fn timed_key(&self) -> Option<Id> {
        self.claimed().into_iter().find(|id| self.keys[id].deadline().is_some())
    }

    /// Gives newer times, after a short wait, if that ends the doubt about keys that are due by `times`.
    /// Trying again instead would starve a transaction whose many keys keep expiring.
    async fn outwait(&self, timed: Id, times: Times) -> Times {
        let doubtful = self.keys.values().filter(|key| key.is_due(times) && !key.may_delete(times));
        let Some(latest) = doubtful.filter_map(Key::deadline).max() else { return times };
        let wait = latest + CLOCK_AGREEMENT - times.earlier;
        if wait > CLOCK_AGREEMENT * 3 / 2 {
            return times;
        }
        self.handle.sleep_until(self.handle.deadline.min(self.handle.now().steady + wait)).await;
        let now = self.handle.now();
        expiry::times(&self.handle, timed, now).await.unwrap_or(times)
    }

    /// Takes the locked keys that have expired for absent. That is right once the commit has deleted
    /// them, since validation comes after these times. It excuses the members of other keys that may
    /// have expired.
    ///
    /// The times come after the locks and the entry, so a reader that has found neither has either
    /// found the key alive, or has read earlier clocks.
    async fn check_deadlines(&mut self) -> Result<(), Halt> {
        let Some(timed) = self.timed_key() else { return Ok(()) };
        let times = expiry::times(&self.handle, timed, self.handle.now()).await;
        let times = match times {
            Ok(first) => Ok((first, self.outwait(timed, first).await)),
            Err(error) => Err(error),
        };
        for key in self.keys.values_mut().filter(|key| key.fault.borrow().is_none()) {
            if key.deadline().is_none() {
                continue;
            }
            *key.fault.get_mut() = match &times {
                Err(error) => Some(error.clone().into()),
                Ok((first, _)) if !key.is_due(*first) => None,
                Ok((_, last)) if !key.may_delete(*last) => Some(Halt::Expiring),
                Ok(_) if key.claim.required.is_some() => Some(Halt::Changed),
                Ok(_) if !key.claim.locks => Some(Halt::Expired),
                Ok(_) => {
                    let absent = |seen| Seen { content: None, version: None, ..seen };
                    (key.claim.seen, key.has_expired) = (key.claim.seen.take().map(absent), true);
                    None
                }
            };
        }
        self.excuse()
    }

    /// Locks a key, and gives what that holds.
    async fn take(
        &self,
        id: TransactionId,
        key: &Key,
    ) -> Result<(Seen, Option<Certificate>), Halt> {
        let lock = self.lock(id, key).await?;
        let seen = Seen::new(&key.claim.name, &lock)?;
        // A key that was read first is counted already.
        if key.claim.seen.is_none() {
            self.held.add(&seen, self.handle.now().wall).map_err(Halt::TooLarge)?;
        }
        Ok((seen, lock.certificate))
    }

    /// Places an intent. It does so at most once, so a lock of unknown outcome ends the attempt.
    async fn lock(&self, id: TransactionId, key: &Key) -> Result<Success, Halt> {
        let operation = || {
            let (name, held) = (key.claim.name.clone(), self.held.clone());
            let lock = Box::new(move |found: Option<&[u8]>| {
                let old = Envelope::of(Space::User, &name, found).ok()?;
                (old.intent.is_none() && held.check().is_ok())
                    .then(|| Envelope { intent: Some(id), ..old }.encode())
            });
            key.may_hold.set(true);
            let lock = match key.claim.required {
                Some(version) => Operation::Swap(Box::new((version, lock))),
                None => Operation::Update(lock),
            };
            Operation::Overdraw(Growth::Enlarge, Box::new(lock))
        };
        let mut success = self.handle.start(key.claim.id, operation()).await?;
        while success.certificate.is_none() {
            key.may_hold.set(false);
            self.held.check().map_err(Halt::TooLarge)?;
            let holder = match intent_of(&success) {
                _ if key.claim.required.is_some() => return Err(Halt::Changed),
                None => return Err(Halt::Failed(Error::NotApplied(Reason::Malformed))),
                Some(holder) => holder,
            };
            let keep_waiting =
                |entry: Option<&Entry>, waited| match self.gives_way(id, holder, entry, waited) {
                    true => Err(Halt::GaveWay(key.claim.id, holder)),
                    false => Ok(()),
                };
            let intent = (key.claim.id, holder);
            success = intent::after_decision(&self.handle, intent, keep_waiting, operation).await?;
        }
        Ok(success)
    }

    /// Wait-die, delayed: the younger gives way only once it is or seems to be in a deadlock.
    fn gives_way(
        &self,
        id: TransactionId,
        holder: TransactionId,
        entry: Option<&Entry>,
        waited: Micros,
    ) -> bool {
        let holds = |id: Id| self.keys.get(&id).is_some_and(|key| key.may_hold.get());
        let is_long = waited > DEADLOCK_ROUNDS * self.handle.with(|it| it.statuses.round);
        (id.birth, id.nonce) > (holder.birth, holder.nonce)
            && (entry.is_some_and(|entry| entry.locked().any(holds))
                || is_long && self.keys.keys().copied().any(holds))
    }

    fn entry(&self, id: TransactionId) -> Entry {
        let listed = |Key { claim, .. }: &Key| {
            let version = claim.seen.as_ref().and_then(|seen| seen.version);
            Listed { id: claim.id, is_locked: claim.locks, version }
        };
        Entry { id, keys: self.keys.values().map(listed).collect(), writes: None }
    }

    async fn open(&self, id: TransactionId) -> Result<(), Halt> {
        let (handle, entry, began) = (&self.handle, self.entry(id), self.handle.now().steady);
        let open = move |status: &mut Status| Poll::Ready(status.open(&entry));
        let opened = status::update(handle, (id.status, false), open).await;
        let Updated { found, certificate } =
            status::unless_unreadable(handle, id.status, opened)?.ok_or(Halt::Conflict)?;
        handle.with(|it| it.statuses.time_round((handle.now().steady - began) / 3));
        if certificate.is_none() && !found.is_closed_to(id) {
            status::shun(handle, id.status);
        }
        certificate.map(drop).ok_or(Halt::Conflict)
    }

    /// Takes the locks that were not placed out of the entry. A snapshot takes a listed lock that is
    /// missing for proof that the transaction has yet to validate.
    async fn unlist_refused_locks(&self, id: TransactionId) -> Result<(), Halt> {
        let is_refused = |key: &&Key| key.claim.locks && key.certificate.is_none();
        let refused =
            BTreeSet::from_iter(self.keys.values().filter(is_refused).map(|key| key.claim.id));
        if refused.is_empty() {
            return Ok(());
        }
        let unlist = move |status: &mut Status| Poll::Ready(status.unlist(id, &refused));
        let updated = status::update(&self.handle, (id.status, true), unlist).await?;
        updated.certificate.map(drop).ok_or(Halt::Aborted)
    }

    /// Runs the functions in order, each on what the earlier ones have left. Together they get half of
    /// the transaction's patience, so that one whose caller is slow does not have them all aborted.
    async fn run_functions(&mut self, id: TransactionId, began: Now) {
        let end = self.handle.deadline.min(self.handle.now().steady + id.patience() / 2);
        let (mut room, mut shortages, mut times) = (MAX_TRANSACTION_BYTES, BTreeMap::new(), None);
        for (mut member, _) in std::mem::take(&mut self.members) {
            let is_closed = self.handle.now().steady >= end || !self.oversized.is_empty();
            if member.commitment.is_given_up()
                || is_closed
                || self.would_find_expired(&member, began, &mut times).await
            {
                self.defer(member, true);
                continue;
            }
            let seen = |claim: &Claim| match (
                self.writes.get(&claim.id),
                &self.keys[&claim.id].claim.seen,
            ) {
                (Some(written), _) => {
                    let Annotated { content, annotation } = written.clone();
                    Seen { content, mark: Some(id.nonce), version: None, annotation }
                }
                (None, seen) => seen.clone().expect("every key has been read or locked"),
            };
            let seen = Vec::from_iter(member.claims.iter().map(seen));
            let function = (member.function)(seen.clone());
            let decision = match select(function, self.handle.sleep_until(end)).await {
                Either::Left((decision, _)) => decision,
                Either::Right(_) => {
                    member.seniority.aborts += 1;
                    Ok(None)
                }
            };
            let mut contents = match decision {
                Ok(Some(contents)) => contents,
                other => {
                    let withdrawn = other.map(|_| Ending::Withdrawn(member.seniority));
                    _ = member.caller.send(withdrawn.map_err(Error::NotApplied));
                    continue;
                }
            };
            for (new, seen) in contents.iter_mut().zip(&seen) {
                if new.annotation.is_empty() {
                    new.annotation.clone_from(&seen.annotation);
                }
            }
            let shared = shared_deadlines(&member.claims, &contents);
            let changes = member.claims.iter().zip(seen).zip(contents);
            // Only marks tell a multi-get of keys that expire together.
            let changes = changes.filter(|((claim, seen), new)| {
                let is_shared = deadline_of(&new.content).is_some_and(|it| shared.contains(&it));
                !seen.holds(new)
                    || is_shared && claim.may_write && claim.locks && seen.mark.is_none()
            });
            let changes = Vec::from_iter(changes);
            // Marks alone are nothing to the caller, who may go on to another run.
            let has_written = changes.iter().any(|((_, seen), new)| !seen.holds(new));
            let mut refusal = None;
            for ((claim, seen), new) in &changes {
                refusal = refusal.or(self
                    .check_room(claim, (&seen.content, &new.content), &mut shortages)
                    .await
                    .err());
            }
            if let Some(error) = refusal {
                _ = member.caller.send(Err(error));
                continue;
            }
            let changes =
                Vec::from_iter(changes.into_iter().map(|((claim, _), new)| (claim.id, new)));
            let listing = member.claims.len() * LISTING_BYTES
                + changes.iter().map(|(_, new)| new.annotation.len()).sum::<usize>();
            match changes.iter().map(|(_, new)| size(&new.content)).sum::<usize>() {
                bytes if bytes > MAX_TRANSACTION_BYTES && member.turn == Turn::Renewal => {
                    if self.members.is_empty() && self.keys.len() == 1 {
                        self.members.push((member, true));
                        self.oversized.extend(changes);
                    } else {
                        member.cohort = Cohort::Alone;
                        self.defer(member, true);
                    }
                }
                bytes if bytes > MAX_TRANSACTION_BYTES || bytes + listing > MAX_VALUE => {
                    _ = member.caller.send(Err(Error::NotApplied(Reason::TransactionTooLarge)));
                }
                bytes if bytes > room => self.defer(member, true),
                bytes => {
                    room -= bytes;
                    self.members.push((member, has_written));
                    self.writes.extend(changes);
                }
            }
        }
    }

    /// Whether an earlier member has given one of its keys a deadline that may have passed. `known`
    /// keeps the times.
    async fn would_find_expired(
        &self,
        member: &Member,
        began: Now,
        known: &mut Option<Option<Times>>,
    ) -> bool {
        let deadline = |claim: &Claim| deadline_of(&self.writes.get(&claim.id)?.content);
        let deadlines = member.claims.iter().filter_map(|claim| Some((deadline(claim)?, claim.id)));
        let Some((soonest, key)) = deadlines.min() else { return false };
        if known.is_none() {
            *known = Some(expiry::times(&self.handle, key, began).await.ok());
        }
        !known.flatten().is_some_and(|times| times.is_before(soonest))
    }

    /// Refuses a change that would grow a full namespace. What the attempt itself writes is refused
    /// for that by no client, since it is given back. `known` has the answers so far.
    async fn check_room(
        &self,
        claim: &Claim,
        (old, new): (&Option<Content>, &Option<Content>),
        known: &mut BTreeMap<GroupId, Result<(), Error>>,
    ) -> Result<(), Error> {
        if let Some(refusal) = claim.refusal.clone().filter(|_| !self.keys[&claim.id].claim.locks) {
            return Err(refusal);
        }
        let group = self.handle.group_of(&claim.id);
        if known.get(&group) == Some(&Ok(())) || !grows(&claim.name, old, new) {
            return Ok(());
        }
        if let btree_map::Entry::Vacant(unknown) = known.entry(group) {
            let check = Operation::Admitted(Box::new(Operation::CheckRoom));
            unknown.insert(self.handle.start(claim.id, check).await.map(drop));
        }
        known[&group].clone()
    }

    /// Checks that no put has erased an intent, and that the keys that were only read are unchanged.
    async fn validate(&self, id: TransactionId) -> Result<(), Halt> {
        let check = async |Key { claim, certificate, .. }: &Key| {
            let now =
                self.handle.start(claim.id, Operation::Admitted(Box::new(Operation::Get))).await?;
            let is_valid = match claim.locks {
                true => intent_of(&now) == Some(id),
                false => claim.seen.as_ref().is_some_and(|seen| seen.version == now.version),
            };
            let locked = certificate.as_ref().map(|it| it.subject().header.ballot.as_version());
            let before = locked.or_else(|| claim.seen.as_ref()?.version);
            match put_of(now.version) != put_of(before) {
                _ if is_valid => Ok(()),
                false if claim.locks => Err(Halt::Aborted),
                by_put => {
                    // Another's lock changes the version too, and locking for that would never end.
                    let content = Seen::new(&claim.name, &now).ok().map(|now| now.content);
                    if !by_put && content.as_ref() != claim.seen.as_ref().map(|it| &it.content) {
                        let now = self.handle.now().steady;
                        self.handle.with(|it| it.scheduler.note_contention(claim.id, now));
                    }
                    Err(Halt::Disturbed { key: claim.id, by_put })
                }
            }
        };
        let claimed = self.claimed().into_iter().filter(|&id| self.read_last != Some(id));
        all(claimed.map(|id| check(&self.keys[&id]))).await.map(drop)
    }

    /// Validates and commits. The commit's prepare overlaps the validation, and waits for its verdict.
    async fn decide(&self, id: TransactionId) -> Result<Option<Certificate>, Halt> {
        let (handle, verdict) = (&self.handle, Arc::new(OnceLock::<Option<Writes>>::new()));
        let version = |key: Id| self.keys[&key].claim.seen.as_ref()?.version;
        let read = self.read_last.and_then(|key| Some((key, version(key)?)));
        let read = read.filter(|(_, version)| !is_under_intent(*version));
        let commit = || {
            let verdict = verdict.clone();
            status::update(handle, (id.status, true), move |status| match verdict.get() {
                Some(writes) => {
                    Poll::Ready(writes.as_ref().is_some_and(|it| status.commit(id, it, read)))
                }
                None => Poll::Pending,
            })
        };
        let first = commit();
        let mut valid = self.validate(id).await;
        let mut writers = self.members.iter().filter(|(_, has_written)| *has_written);
        // A caller that has given up has been told that nothing was applied.
        if valid.is_ok() && writers.any(|(member, _)| !member.commitment.begin(id)) {
            valid = Err(Halt::Conflict);
        }
        verdict.get_or_init(|| valid.is_ok().then(|| self.writes.clone()));
        drop(handle.start(
            status::id_of(handle, id.status),
            Operation::Admitted(Box::new(Operation::Wake)),
        ));
        valid?;

        let (mut result, mut is_first, mut doubt) = (first.await, true, None);
        loop {
            let halt = match result {
                Ok(Updated { certificate: Some(certificate), .. }) => return Ok(Some(certificate)),
                Ok(Updated { found, .. }) if found.entry(id).is_none() => {
                    let Some(doubt) = doubt else { return Err(Halt::Aborted) };
                    let receipt = recovery::has_receipt(handle, id).await;
                    let has_committed = receipt.map_err(|_| Halt::Unknown(doubt))?;
                    return if has_committed { Ok(None) } else { Err(Halt::Aborted) };
                }
                // The first update may have given up its turn before the verdict came.
                Ok(_) if is_first => None,
                Ok(_) => {
                    status::shun(handle, id.status);
                    Some(Halt::Conflict)
                }
                Err(error) => {
                    doubt = error.is_outcome_unknown().then(|| error.clone()).or(doubt);
                    (!error.is_conflict()).then(|| error.into())
                }
            };
            if let Some(halt) = halt {
                return Err(doubt.map_or(halt, Halt::Unknown));
            }
            (result, is_first) = (commit().await, false);
        }
    }

    /// Commits an entry with no writes, and has the cleanup write the value. Once its patience has passed,
    /// another client's cleanup may come first, and keeps the old one. The entry stays until either has, and so readers wait.
    async fn write_oversized(&self, id: TransactionId) -> Result<Option<Certificate>, Halt> {
        self.decide(id).await?;
        let &key = self.oversized.keys().next().expect("it has a renewal");
        match intent::clean(&self.handle, key, id, Some(&self.oversized)).await {
            Ok(cleaned) => cleaned.certificate.ok_or(Halt::Conflict).map(Some),
            Err(error) if error.is_outcome_unknown() => Err(Halt::Unknown(error)),
            Err(error) => Err(error.into()),
        }
    }

    async fn clean_up(&mut self, result: &Result<Option<Certificate>, Halt>, is_reported: bool) {
        let Some(place) = self.place.take() else { return };
        let (handle, id) = (&self.handle, place.id);
        match result {
            Ok(_) if !self.writes.is_empty() => {
                let entry =
                    Entry { writes: Some(std::mem::take(&mut self.writes)), ..self.entry(id) };
                recovery::finish(handle, &entry, is_reported).await;
            }
            Err(Halt::Unknown(_)) => handle.spawn(recovery::recover(handle.clone(), id)),
            _ => {
                let held = || self.keys.values().filter(|key| key.may_hold.get());
                let is_clean =
                    recovery::clean_all(handle, id, held().map(|key| key.claim.id), None).await;
                // A lock that was cut short may be an open proposal. A cleanup that finds no intent
                // writes nothing, and so does not end it.
                let was_cut_short =
                    matches!(result, Err(Halt::Failed(_) | Halt::Stalled(_) | Halt::TooLarge(_)))
                        || held().any(|key| matches!(*key.fault.borrow(), Some(Halt::Failed(_))))
                        || handle.now().steady >= handle.deadline;
                if !is_clean || was_cut_short && held().any(|key| key.certificate.is_none()) {
                    _ = recovery::abort(&recovery::in_background(handle), id).await;
                } else {
                    // Only its owner could commit it, so it needs no abort.
                    status::drop_entry(handle, id);
                }
            }
        }
    }
}
