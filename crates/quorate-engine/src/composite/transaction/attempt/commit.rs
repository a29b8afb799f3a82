//! An attempt's later rounds: it locks, validates and commits. It waits for no other attempt in them.

use std::collections::BTreeSet;
use std::pin::pin;

use futures_util::future::{Either, join_all, select};

use super::keys::Key;
use super::{Halt, Owner, Part, has_rivals};
use crate::client::Cause;
use crate::composite::executor::all;
use crate::composite::transaction::admission::ByPool;
use crate::composite::transaction::reading::{UNKNOWN_TIMES, wait_out};
use crate::composite::transaction::recovery::{receipt_stamp, resolver};
use crate::composite::transaction::status::{self, Edit};
use crate::error::ErrorKind;
use crate::transactions::attempt::{Attempt, AttemptStep, Prepared};
use crate::transactions::id::TransactionId;
use crate::transactions::resolve::Resolution;
use crate::transactions::status::{AttemptId, StatusCopy};
use crate::transactions::version::{MAX_UNLOCKED, Premise, Premises};
use quorate_protocol::record::Id;
use quorate_protocol::register;

impl Owner {
    /// Whether what the members were shown has held at one instant. Every key must [be idle](Key::is_idle).
    pub(super) async fn is_confirmed_without_locks(&self) -> bool {
        if matches!(&self.keys().all[..], [only] if only.found().is_certain()) {
            return true;
        }
        let premises = Vec::from_iter(self.keys().iter().map(|key| key.found().premise(key.id)));
        let holds = async |premise: &Premise| {
            let later = self.turns.validate(premise.key).await.ok().flatten();
            later.is_some_and(|later| premise.is_confirmed_by(&later))
        };
        let all_hold = async { Ok(!join_all(premises.iter().map(holds)).await.contains(&false)) };
        matches!(self.unless_stalled(pin!(all_hold)).await, Ok(true))
    }

    /// Gives the certificate of the decision.
    pub(super) async fn commit(
        &mut self,
        id: AttemptId,
        opened: &StatusCopy,
    ) -> Result<register::Saved, Halt> {
        let (mut attempt, began) = (self.plan(id, opened), self.handle.now().steady);
        let was_unloaded = self.handle.with(|it| it.admission.is_unloaded());
        let mut answers = self.ask(id, &mut attempt);
        let mut result = Err(Halt::Aborted);
        if !matches!(attempt.step(), AttemptStep::Answer(_)) {
            self.turns.keys_mut().attempt = Some(attempt);
            let locked = self.unless_stalled(self.turns.lock());
            result = match select(pin!(locked), pin!(self.standoff())).await {
                Either::Left((locked, _)) => locked,
                Either::Right((halt, _)) => Err(halt),
            };
            attempt = self.turns.keys_mut().attempt.take().expect("it was locking");
        }
        let attempt = &mut attempt;
        if result.is_ok() {
            if attempt.must_ask_again() {
                answers = self.ask(id, attempt);
            }
            result = answers.await;
        }
        if result.is_ok() {
            result = self.validate(attempt).await;
        }
        self.turns.leave_all();
        if result.is_ok() {
            self.pass_on(attempt);
        }
        let result = match result {
            Ok(()) => self.decide(id, attempt).await,
            Err(halt) => Err(halt),
        };
        attempt.give_up();
        self.cleanup = attempt.cleanup();
        let duration = self.handle.now().steady - began;
        let mut places = ByPool::default();
        self.members.iter().for_each(|(member, _)| places[member.pool] += member.claims.len());
        self.handle.with(|it| match &result {
            Ok(_) if self.deadlines.awaited.is_none() => it.admission.time(
                places,
                (began, duration),
                (was_unloaded, !it.scheduler.is_backed_up()),
            ),
            Err(Halt::KeyFailed(_, error) | Halt::Unknown(_, error))
                if matches!(error.kind(), ErrorKind::Timeout | ErrorKind::Overloaded) =>
            {
                it.admission.shrink(places);
            }
            _ => {}
        });
        result
    }

    /// Lets the next attempt's first round go beside this one's last. A key that has rivals stays until it is tidied.
    fn pass_on(&mut self, attempt: &Attempt) {
        let (handle, retries) = (&self.handle, std::mem::take(&mut self.retries));
        let mut freed = std::mem::take(&mut self.taken);
        freed.retain(|key| {
            let stays = has_rivals(handle, key) && attempt.locks(*key);
            self.taken.extend(stays.then_some(*key));
            !stays
        });
        handle.with(|it| {
            it.scheduler.release(handle, &freed, |key| attempt.has_locked(key));
            it.scheduler.take_back(handle, retries);
        });
    }

    /// Asks for the consent that its members need, and ends once all have answered.
    fn ask(
        &self,
        id: AttemptId,
        attempt: &mut Attempt,
    ) -> impl Future<Output = Result<(), Halt>> + use<> {
        let ask = |member: &super::Member| member.commitment.ask(TransactionId::Attempt(id));
        let (answers, handle) =
            (Vec::from_iter(self.writers().filter_map(ask)), self.handle.clone());
        if !answers.is_empty() {
            attempt.disclosed();
        }
        async move {
            match select(pin!(join_all(answers)), handle.sleep_until(handle.deadline)).await {
                Either::Left(_) => Ok(()),
                Either::Right(_) => Err(Halt::Aborted),
            }
        }
    }

    /// The prepared keys that are missing and only read. A lock would leave a tombstone on each.
    fn left_missing(&self) -> Vec<Id> {
        // A delete must be saved even there, or it would end no unknown write.
        let stays_missing = |key: &&Key| key.locks && key.is_missing() && key.change.is_none();
        let mut missing = Vec::from_iter(self.keys().iter().filter(stays_missing).map(|it| it.id));
        if !missing.is_empty() {
            // A settle of any key that a writer may write must wait for that writer.
            let claims = self.writers().flat_map(|member| &member.claims);
            let writable = BTreeSet::from_iter(claims.filter(|it| it.may_write).map(|it| it.id));
            // One that fails validations although it stays missing can only be held still by a lock.
            let now = self.handle.now().steady;
            let is_contended = |id| self.handle.with(|it| it.scheduler.is_contended(&id, now));
            missing.retain(|id| {
                self.why_unlockable(id).is_some() || !writable.contains(id) && !is_contended(*id)
            });
        }
        missing
    }

    /// The prepared keys that it validates in place of locking them.
    fn spared(&self) -> Vec<Id> {
        let (keys, mut spared) = (self.keys(), self.left_missing());
        // Their turns keep writers out until the validation, which a member that keeps failing does not rely on.
        let members =
            self.members.iter().filter(|it| !matches!(it.1, Part::Changed(_))).map(|it| &it.0);
        let has_failed = self.most(|it| it.failures) > 0;
        let merged = members.filter(|it| it.terms.is_divisible && !has_failed);
        let claimed = merged.flat_map(|member| &member.claims).map(|claim| &keys[&claim.id]);
        // A value that expired before its validation would fail that.
        let awaited = self.deadlines.awaited.map(|it| it.0);
        let validated = self.deadlines.cutoff.max(awaited).unwrap_or(0) + 3 * self.round();
        let lasts = |key: &Key| key.found().version.deadline().is_none_or(|it| it > validated);
        let may_spare = |key: &&Key| key.is_idle() && key.has_turn() == Some(true) && lasts(key);
        let idle = Vec::from_iter(claimed.filter(may_spare));
        if idle.len() > MAX_UNLOCKED {
            spared.extend(idle.iter().map(|key| key.id));
            spared.sort_unstable();
        }
        spared
    }

    fn plan(&mut self, id: AttemptId, opened: &StatusCopy) -> Attempt {
        let (spared, mut unlocked) = (self.spared(), Vec::new());
        let keys = &mut self.turns.keys_mut().all;
        let mut locked = Vec::with_capacity(keys.len());
        for Key { id, found, change, .. } in keys {
            let found = found.as_ref().expect("each key of a member has been found");
            let Some(prepare) =
                found.prepare.as_ref().filter(|_| spared.binary_search(id).is_err())
            else {
                unlocked.push(found.premise(*id));
                continue;
            };
            let (ballot, version) = (prepare.ballot, found.version.clone());
            locked.push((
                *id,
                Prepared { ballot, version, is_live: found.is_live, change: change.take() },
            ));
        }
        let are_separate = self.members.iter().all(|(member, _)| member.terms.has_separate_keys);
        Attempt::new((id, opened), locked, unlocked, (self.deadlines.own, are_separate))
    }

    /// Checks the attempt's premises, now that every intent is saved.
    async fn validate(&mut self, attempt: &mut Attempt) -> Result<(), Halt> {
        let AttemptStep::Validate(Premises { unlocked, deadline, .. }) = attempt.step() else {
            return Err(Halt::Conflict);
        };
        let first = self.keys().all.first().map(|key| key.id);
        let (handle, turns, clock) = (&self.handle, &self.turns, &mut self.deadlines.clock);
        let mut times = UNKNOWN_TIMES;
        if let Some((deadline, key)) = deadline.zip(first) {
            times = Box::pin(clock.against(handle, key, deadline)).await.unwrap_or(times);
            if !times.is_before(deadline) {
                return Err(Halt::Overdue);
            }
        }
        if let Some(awaited) = self.deadlines.awaited {
            let then = (self.deadlines.earlier, self.began);
            wait_out(handle, awaited, then).await.map_err(Halt::blaming(awaited.1))?;
        }
        let check = async |premise: &Premise| {
            let later = turns.validate(premise.key).await;
            let later = later.map_err(Halt::blaming(premise.key))?;
            match later.as_ref().is_some_and(|later| premise.is_confirmed_by(later)) {
                true => Ok(later),
                false => Err(Halt::Disturbed(premise.key)),
            }
        };
        let mut later = Vec::new();
        if !unlocked.is_empty() {
            later = self.unless_stalled(Box::pin(all(unlocked.iter().map(check)))).await?;
        }
        // An attempt that has disclosed no id leaves no receipt.
        if self.writers().any(|member| member.commitment.is_given_up()) {
            return Err(Halt::GivenUp);
        }
        attempt.validated(&later, times);
        if attempt.step() == AttemptStep::Commit { Ok(()) } else { Err(Halt::Conflict) }
    }

    pub(super) fn writers(&self) -> impl Iterator<Item = &super::Member> {
        self.members.iter().filter(|(_, part)| *part == Part::Writes).map(|(member, _)| member)
    }

    async fn decide(&self, id: AttemptId, attempt: &mut Attempt) -> Result<register::Saved, Halt> {
        // A caller that has given up has been told that nothing was applied.
        if self.writers().any(|member| !member.commitment.begin(TransactionId::Attempt(id))) {
            return Err(Halt::GivenUp);
        }
        let (handle, unknown) = (&self.handle, |error| Halt::Unknown(id, error));
        let saved =
            status::edit(handle, id.record, Edit::Commit(id.serial)).await.map_err(unknown)?;
        attempt.saved_commit(saved.copy.clone(), &resolver(handle, &saved));
        if attempt.step() == AttemptStep::ReadReceipt {
            let stamp = Box::pin(receipt_stamp(handle, id)).await.map_err(unknown)?;
            attempt.read_receipt(stamp, &resolver(handle, &saved));
        }
        match attempt.step() {
            AttemptStep::Answer(Resolution::Committed) => Ok(saved.certificate),
            AttemptStep::Answer(Resolution::Aborted) => Err(Halt::Aborted),
            _ => Err(unknown(Cause::Forgotten.into())),
        }
    }
}
