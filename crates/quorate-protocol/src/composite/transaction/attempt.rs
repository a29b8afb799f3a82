//! One attempt to commit: lock, run the members' functions, validate, commit and clean up.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::task::Poll;

use futures_util::future::{Either, select, try_join};

use super::intent::{self, intent_of, is_under_intent};
use super::scheduler::{Claim, Ending, Member, Progress};
use super::status::{self, Entry, Listed, Place, Status, Updated, Writes};
use super::{MAX_TRANSACTION_BYTES, recovery};
use crate::certificate::Certificate;
use crate::client::{Cause, Operation, Success};
use crate::composite::executor::{Handle, all};
use crate::composite::expiry::{self, Life};
use crate::composite::resolve::{self, Seen};
use crate::envelope::{Content, Envelope, Space, TransactionId};
use crate::error::{Error, ErrorKind, Reason};
use crate::record::Id;
use crate::time::{Micros, Now};

/// How many rounds a transaction that holds a key waits for an older one, before it gives way.
const DEADLOCK_ROUNDS: u64 = 8;
/// After this many failures, a transaction also locks the keys that it only reads.
const OPTIMISTIC_ATTEMPTS: u32 = 2;

/// Why an attempt has not committed.
enum Halt {
    /// Another write got in its way.
    Conflict,
    /// It gave way to the transaction that holds this key.
    GaveWay(Id, TransactionId),
    /// Its entry or an intent is gone, most often because another client has aborted it.
    Aborted,
    /// A key lacks its required version.
    Changed,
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
}

struct Attempt {
    handle: Handle,
    keys: BTreeMap<Id, Key>,
    /// The members that it may yet commit, each with whether it has written.
    members: Vec<(Member, bool)>,
    /// The members that it has left for a later attempt.
    deferred: Vec<Member>,
    writes: Writes,
    place: Option<Place>,
    /// The names of the keys that it has found expired.
    expired: Vec<Vec<u8>>,
}

pub(super) async fn run(handle: Handle, members: Vec<Member>) {
    let taken = Vec::from_iter(members.iter().flat_map(Member::locked));
    let mut attempt = Attempt::new(&handle, members);
    let result = attempt.commit().await;
    let is_reported = attempt.report(&result);
    // The client's next attempt waits for the cleanup, so that other clients get the keys in between.
    attempt.clean_up(&result, is_reported).await;
    // These gets delete the keys. If one fails, the next attempt finds its key expired again.
    _ = all(attempt.expired.iter().map(|name| resolve::get(&handle, name))).await;
    if let Err(Halt::GaveWay(key, holder)) = result {
        // It holds nothing now, so it can wait long enough to abort a holder that has crashed.
        _ = intent::clear(&handle, key, holder).await;
    } else if !attempt.deferred.is_empty() {
        let round = handle.with(|it| it.statuses.round);
        handle.sleep_until(handle.now().steady + 1 + handle.random() % (round + 1)).await;
    }
    handle.with(|it| it.scheduler.release(&handle, &taken, attempt.deferred));
}

fn size(content: &Option<Content>) -> usize {
    content.as_ref().map_or(0, |content| content.bytes.len())
}

impl Attempt {
    fn new(handle: &Handle, mut members: Vec<Member>) -> Self {
        members.sort_by_key(|member| member.turn);
        let mut keys = BTreeMap::new();
        for claim in members.iter().flat_map(|member| &member.claims) {
            let new = || Key { claim: claim.clone(), may_hold: false.into(), certificate: None };
            keys.entry(claim.id).or_insert_with(new).claim.locks |= claim.locks;
        }
        let members = members.into_iter().map(|member| (member, false)).collect();
        let (deferred, writes, place, expired) = Default::default();
        Self { handle: handle.clone(), keys, members, deferred, writes, place, expired }
    }

    /// Gives the certificate of the decision, if there is anything to decide.
    async fn commit(&mut self) -> Result<Option<Certificate>, Halt> {
        let seniorities = || self.members.iter().map(|(member, _)| member.seniority);
        let birth = seniorities().map(|it| it.birth).min().unwrap_or(0);
        let aborts = seniorities().map(|it| it.aborts).max().unwrap_or(0);
        let (handle, began) = (self.handle.clone(), self.handle.now());
        let place = async { Ok(Place::take(&handle, birth, aborts).await?) };
        let (place, ()) = try_join(place, self.read()).await?;
        let id = self.place.insert(place).id;

        let locked = self.keys.values().filter(|key| key.claim.locks);
        let locks = all(locked.map(|key| self.lock(id, key)));
        let (locks, ()) = try_join(locks, self.open(id)).await?;
        for (key, lock) in self.keys.values_mut().filter(|key| key.claim.locks).zip(locks) {
            key.claim.seen = Some(Seen::new(&key.claim.name, &lock)?);
            key.certificate = lock.certificate;
        }

        self.check_deadlines(began).await?;
        self.run_functions(id).await;
        if self.writes.is_empty() {
            return self.validate(id).await.map(|()| None);
        }
        self.decide(id).await
    }

    /// Reads the keys that it does not lock or that have a required version, unless a member has.
    async fn read(&mut self) -> Result<(), Halt> {
        let handle = &self.handle;
        let read = async |claim: &mut Claim| {
            let is_known = claim.seen.as_ref().is_some_and(|seen| seen.version.is_some());
            if claim.required.is_some() || !claim.locks && !is_known {
                let found = handle.start(claim.id, Operation::Get).await?;
                claim.seen =
                    Some(Seen::new(&claim.name, &intent::unlocked(claim.id, found, None))?);
            }
            let version = claim.seen.as_ref().and_then(|seen| seen.version);
            // That intent could commit without changing the version, so only a lock will do.
            claim.locks |= version.is_some_and(is_under_intent);
            if claim.required.is_none_or(|it| Some(it) == version) {
                Ok(())
            } else {
                Err(Halt::Changed)
            }
        };
        all(self.keys.values_mut().map(|key| read(&mut key.claim))).await.map(drop)
    }

    /// Gives up if a key has expired, since that counts as absent only once its delete is saved. It
    /// also does if a key may have expired with another that is absent.
    async fn check_deadlines(&mut self, began: Now) -> Result<(), Halt> {
        let mut times = None;
        for Key { claim, .. } in self.keys.values() {
            let content = claim.seen.as_ref().and_then(|seen| seen.content.as_ref());
            let Some(deadline) = content.and_then(|content| content.deadline) else { continue };
            if times.is_none() {
                times = Some(expiry::times(&self.handle, claim.id, began).await?);
            }
            if times.is_some_and(|times| times.has_passed(deadline)) {
                self.expired.push(claim.name.clone());
            }
        }
        let claims = self.keys.values().map(|key| &key.claim);
        let lives = claims.filter_map(|claim| Some((&claim.name, Life::of(claim.seen.as_ref()?))));
        if self.expired.is_empty() && expiry::partly_expired(&self.handle, lives).await?.is_none() {
            return Ok(());
        }
        Err(Halt::Conflict)
    }

    /// Places an intent. It does so at most once, so a lock of unknown outcome ends the attempt.
    async fn lock(&self, id: TransactionId, key: &Key) -> Result<Success, Halt> {
        let operation = || {
            let name = key.claim.name.clone();
            let lock = Box::new(move |found: Option<&[u8]>| {
                let old = Envelope::of(Space::User, &name, found).ok()?;
                old.intent.is_none().then(|| Envelope { intent: Some(id), ..old }.encode())
            });
            key.may_hold.set(true);
            match key.claim.required {
                Some(version) => Operation::Swap(Box::new((version, lock))),
                None => Operation::Update(lock),
            }
        };
        let mut success = self.handle.start(key.claim.id, operation()).await?;
        while success.certificate.is_none() {
            key.may_hold.set(false);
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
        let Updated { found, certificate } =
            status::update(handle, (id.status, false), open).await?;
        handle.with(|it| it.statuses.time_round((handle.now().steady - began) / 3));
        if certificate.is_none() && !found.is_closed_to(id) {
            handle.with(|it| it.statuses.move_home());
        }
        certificate.map(drop).ok_or(Halt::Conflict)
    }

    /// Runs the functions in order, each on what the earlier ones have left. Together they get half of
    /// the transaction's patience, so that one whose caller is slow does not have them all aborted.
    async fn run_functions(&mut self, id: TransactionId) {
        let end = self.handle.deadline.min(self.handle.now().steady + id.patience() / 2);
        let mut room = MAX_TRANSACTION_BYTES;
        for (mut member, _) in std::mem::take(&mut self.members) {
            if member.caller.is_canceled() || self.handle.now().steady >= end {
                self.defer(member);
                continue;
            }
            let seen = |claim: &Claim| match (
                self.writes.get(&claim.id),
                &self.keys[&claim.id].claim.seen,
            ) {
                (Some(content), _) => {
                    Seen { content: content.clone(), mark: Some(id.nonce), version: None }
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
            let contents = match decision {
                Ok(Some(contents)) => contents,
                other => {
                    let withdrawn = other.map(|_| Ending::Withdrawn(member.seniority));
                    _ = member.caller.send(withdrawn.map_err(Error::NotApplied));
                    continue;
                }
            };
            let changes = member.claims.iter().zip(seen).zip(contents);
            let changes = changes.filter(|((_, seen), content)| seen.content != *content);
            let changes = Vec::from_iter(changes.map(|((claim, _), content)| (claim.id, content)));
            match changes.iter().map(|(_, content)| size(content)).sum::<usize>() {
                bytes if bytes > MAX_TRANSACTION_BYTES => {
                    _ = member.caller.send(Err(Error::NotApplied(Reason::TransactionTooLarge)));
                }
                bytes if bytes > room => self.defer(member),
                bytes => {
                    room -= bytes;
                    self.members.push((member, !changes.is_empty()));
                    self.writes.extend(changes);
                }
            }
        }
    }

    /// Checks that no put has erased an intent, and that the keys that were only read are unchanged.
    async fn validate(&self, id: TransactionId) -> Result<(), Halt> {
        let check = async |Key { claim, .. }: &Key| {
            let now =
                self.handle.start(claim.id, Operation::Admitted(Box::new(Operation::Get))).await?;
            let is_valid = match claim.locks {
                true => intent_of(&now) == Some(id),
                false => claim.seen.as_ref().is_some_and(|seen| seen.version == now.version),
            };
            let halt = if claim.locks { Halt::Aborted } else { Halt::Conflict };
            if is_valid { Ok(()) } else { Err(halt) }
        };
        all(self.keys.values().map(check)).await.map(drop)
    }

    /// Validates and commits. The commit's prepare overlaps the validation, and waits for its verdict.
    async fn decide(&self, id: TransactionId) -> Result<Option<Certificate>, Halt> {
        let (handle, verdict) = (&self.handle, Arc::new(OnceLock::<Option<Writes>>::new()));
        let commit = || {
            let verdict = verdict.clone();
            status::update(handle, (id.status, true), move |status| match verdict.get() {
                Some(writes) => {
                    Poll::Ready(writes.as_ref().is_some_and(|it| status.commit(id, it)))
                }
                None => Poll::Pending,
            })
        };
        let first = commit();
        let mut valid = self.validate(id).await;
        let writers = || self.members.iter().filter(|(_, has_written)| *has_written);
        // A caller that was answered at its deadline has been told that nothing was applied.
        if writers().any(|(member, _)| member.caller.is_canceled()) {
            valid = valid.and(Err(Halt::Conflict));
        }
        verdict.get_or_init(|| valid.is_ok().then(|| self.writes.clone()));
        drop(handle.start(
            status::id_of(handle, id.status),
            Operation::Admitted(Box::new(Operation::Wake)),
        ));
        valid?;
        for (Member { progress, .. }, _) in writers() {
            progress.set(Progress { committing: Some(id), ..progress.get() });
        }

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
                    handle.with(|it| it.statuses.move_home());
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

    /// Leaves a member for the next attempt, if it has time for one.
    fn defer(&mut self, mut member: Member) {
        member.progress.take();
        if self.handle.now().steady >= member.deadline {
            _ = member.caller.send(Err(Cause::Locked.into()));
            return;
        }
        for claim in &mut member.claims {
            claim.locks |= member.seniority.failures >= OPTIMISTIC_ATTEMPTS;
            claim.seen.take_if(|_| !claim.locks);
        }
        self.deferred.push(member);
    }

    /// Answers or defers each member. Returns whether every caller whose writes are in it has heard.
    fn report(&mut self, result: &Result<Option<Certificate>, Halt>) -> bool {
        let (is_merged, mut is_reported) = (self.members.len() > 1, true);
        if let Err(Halt::Failed(error)) = result
            && *error == Cause::BadStatus.into()
        {
            self.handle.with(|it| it.statuses.move_home());
        }
        for (mut member, has_written) in std::mem::take(&mut self.members) {
            let answer = match (result, &self.place) {
                (Ok(decision), _) => {
                    let intents = member.locked().map(|id| &self.keys[&id].certificate);
                    let certificates = intents.chain([decision]).flatten().filter(|_| has_written);
                    Some(Ok(Ending::Committed(certificates.cloned().collect())))
                }
                (Err(Halt::Changed), _) => Some(Ok(Ending::Changed)),
                (Err(Halt::Unknown(error)), Some(place)) if has_written => {
                    Some(Err(Error::undecided(place.id, error.clone())))
                }
                // One member's key may be to blame, so each tries again by itself.
                (Err(Halt::Failed(error)), _)
                    if is_merged
                        && matches!(error.kind(), ErrorKind::BadRecord | ErrorKind::Clock) =>
                {
                    member.is_alone = true;
                    None
                }
                (Err(Halt::Failed(error)), _) => Some(Err(error.clone())),
                (Err(halt), _) => {
                    member.seniority.failures += u32::from(!matches!(halt, Halt::GaveWay(..)));
                    member.seniority.aborts += u32::from(matches!(halt, Halt::Aborted));
                    None
                }
            };
            match answer {
                Some(answer) => is_reported &= member.caller.send(answer).is_ok() || !has_written,
                None => self.defer(member),
            }
        }
        is_reported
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
                let was_cut_short = matches!(result, Err(Halt::Failed(_)))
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
