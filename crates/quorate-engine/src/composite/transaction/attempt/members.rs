//! What becomes of an attempt's members. A cause that belongs to one key ends only the part of those
//! that claim it.

use std::pin::pin;

use futures_util::future::{Either, select};

use super::{Halt, Owner, Part};
use crate::client::Cause;
use crate::composite::executor::Handle;
use crate::composite::transaction::scheduler::{Claim, Cohort, Ending, Member};
use crate::composite::transaction::{groups, status};
use crate::error::Error;
use crate::transactions::id::TransactionId;
use quorate_protocol::map::GroupId;
use quorate_protocol::record::Id;
use quorate_protocol::register;
use quorate_protocol::time::Micros;

/// After this many failures, a transaction also locks the keys that it only reads.
const OPTIMISTIC_ATTEMPTS: u32 = 2;

impl Owner {
    /// Returns whether any member had a fault.
    fn excuse(&mut self, fault: impl Fn(&Self, &Member) -> Option<Halt>) -> bool {
        if self.members.iter().all(|(member, _)| fault(self, member).is_none()) {
            return false;
        }
        for (member, part) in std::mem::take(&mut self.members) {
            match fault(self, &member) {
                Some(halt) => self.dismiss((member, part), &halt),
                None => self.members.push((member, part)),
            }
        }
        true
    }

    /// Takes out the members that have a key with a fault. The others go on without those keys.
    pub(super) fn excuse_faults(&mut self) {
        if self.keys().iter().any(|key| key.fault.is_some()) {
            self.excuse(|it, member| {
                member
                    .claims
                    .iter()
                    .find_map(|claim| it.keys()[&claim.id].fault.as_deref().cloned())
            });
        }
    }

    /// Takes out the members that have too little time left, or need a group which does not answer.
    pub(super) fn excuse_hopeless(&mut self) {
        let were_any = self.excuse(|owner, member| {
            if owner.handle.with(|it| it.admission.is_too_late(member.term, owner.began.steady)) {
                return Some(Halt::Failed(Cause::Locked.into()));
            }
            let mut claims = member.claims.iter().filter(|_| !member.is_patient());
            claims.find_map(|claim| owner.silent_group(claim)).map(Halt::Stalled)
        });
        if were_any {
            self.drop_unclaimed();
        }
    }

    /// Takes out the members whose time has gone in waiting for keys, unless no other has more. One that was given up
    /// once the intents had been sent would fail them all.
    pub(super) fn excuse_late(&mut self) {
        let now = self.handle.now().steady;
        self.excuse(|owner, member| {
            let deadline = member.term.deadline;
            let is_late = deadline < owner.handle.deadline
                && owner.handle.with(|it| it.admission.would_end_after(deadline, now));
            is_late.then(|| Halt::Failed(Cause::Locked.into()))
        });
    }

    /// The key's group, if that does not do what the claim needs.
    fn silent_group(&self, claim: &Claim) -> Option<GroupId> {
        let need = claim.need(&self.handle);
        groups::is_silent(&self.handle, need, self.longest_silence).then_some(need.0)
    }

    pub(super) async fn unless_stalled<T>(
        &self,
        step: impl Future<Output = Result<T, Halt>> + Unpin,
    ) -> Result<T, Halt> {
        match select(step, pin!(self.stall())).await {
            Either::Left((result, _)) => result,
            Either::Right((halt, _)) => Err(halt),
        }
    }

    /// How often any member that claims one of these `keys`, which are in order, has been left out at most. It is absent
    /// unless those members are the lesser part.
    pub(super) fn lesser_part(&self, keys: &[Id]) -> Option<u32> {
        let (mut leaving, mut staying, mut yields) = (0, 0, 0);
        for (Member { claims, seniority, .. }, _) in &self.members {
            if claims.iter().any(|claim| keys.binary_search(&claim.id).is_ok()) {
                leaving += claims.len();
                yields = seniority.yields.max(yields);
            } else {
                staying += claims.len();
            }
        }
        (leaving <= staying).then_some(yields)
    }

    /// Ends once one of the attempt's groups does not answer and others wait for its other keys, or once
    /// all of its members have been given up.
    pub(super) async fn stall(&self) -> Halt {
        let waits =
            self.groups.len() < 2 || self.members.iter().any(|(member, _)| member.is_patient());
        loop {
            self.handle.sleep_until(self.handle.now().steady + 1 + self.longest_silence / 4).await;
            if self.members.iter().all(|(member, _)| member.is_unwanted()) {
                return Halt::Conflict;
            } else if waits {
                continue;
            }
            let claims = || self.members.iter().flat_map(|(member, _)| &member.claims);
            let Some(group) = claims().find_map(|claim| self.silent_group(claim)) else { continue };
            let is_elsewhere = |claim: &Claim| self.silent_group(claim).is_none();
            let is_wanted =
                |claim: &Claim| self.handle.with(|it| it.scheduler.is_wanted(&claim.id));
            if self.members.iter().any(|(it, _)| it.claims.iter().all(is_elsewhere))
                || claims().any(|claim| is_wanted(claim) && is_elsewhere(claim))
            {
                return Halt::Stalled(group);
            }
        }
    }

    /// Leaves a member for another attempt, if it has time for one. Unless it `is_first`, it goes
    /// behind those that wait.
    pub(super) fn defer(&mut self, mut member: Member, is_first: bool) {
        member.running_until.take();
        member.commitment.reopen();
        if self.handle.now().steady >= member.term.deadline {
            _ = member.caller.send(Err(Cause::Locked.into()));
            return;
        }
        if member.seniority.failures >= OPTIMISTIC_ATTEMPTS {
            member.claims.iter_mut().for_each(|claim| claim.locks = true);
        }
        if is_first { &mut self.retries.first } else { &mut self.retries.last }.push(member);
    }

    /// Answers or defers each member.
    pub(super) fn report(&mut self, result: &Result<Option<register::Saved>, Halt>) {
        if let &Err(Halt::Disturbed(key)) = result {
            self.handle.with(|it| it.scheduler.note_contention([key], self.handle.now().steady));
        }
        for (member, part) in std::mem::take(&mut self.members) {
            let ending = match (result, part) {
                (Ok(decision), Part::Writes) => {
                    let keys = self.keys();
                    let intents = member.locked().filter_map(|id| keys[&id].certificate.as_deref());
                    let all =
                        || intents.chain(decision).map(|it| it.clone().certificate()).collect();
                    Ending::Committed(Some(
                        member.terms.wants_certificates.then(all).unwrap_or_default(),
                    ))
                }
                (Ok(_), Part::Reads) => Ending::Committed(None),
                (Ok(_), Part::Changed(_)) => Ending::Changed,
                (Err(halt), _) => {
                    self.dismiss((member, part), halt);
                    continue;
                }
            };
            member.commitment.answer();
            _ = member.caller.send(Ok(ending));
        }
    }

    /// Ends the part of a member that this attempt does not commit, or may not have.
    pub(super) fn dismiss(&mut self, (mut member, part): (Member, Part), halt: &Halt) {
        let error = match halt {
            Halt::Unknown(id, error) if part == Part::Writes => {
                Error::undecided(TransactionId::Attempt(*id), error.clone())
            }
            Halt::Failed(error) => error.clone(),
            Halt::KeyFailed(key, error) if member.claims.iter().any(|it| it.id == *key) => {
                error.clone()
            }
            Halt::KeyFailed(_, error) | Halt::Unknown(_, error)
                if self.handle.now().steady >= member.term.deadline =>
            {
                error.clone()
            }
            Halt::TooLarge(error) if !self.turns.terms.is_merged => error.clone(),
            Halt::TooLarge(_) => {
                member.cohort = Cohort::Alone;
                return self.defer(member, false);
            }
            &Halt::Stalled(group) => {
                return match member.claims.iter().any(|it| self.silent_group(it) == Some(group)) {
                    true => self.handle.spawn(await_group(self.handle.clone(), member, group)),
                    false => self.defer(member, true),
                };
            }
            Halt::Blocked => {
                member.seniority.yields += 1;
                return self.defer(member, true);
            }
            &Halt::Expiring(until) => {
                member.seniority.yields += 1;
                return self.handle.spawn(await_expiry(self.handle.clone(), member, until));
            }
            _ => {
                let seniority = &mut member.seniority;
                seniority.failures += 1;
                seniority.aborts += u32::from(matches!(halt, Halt::Aborted));
                seniority.overdue += u32::from(matches!(halt, Halt::Overdue));
                // Until they have failed with every key locked, their locks may cover the newcomers' reads.
                // A newcomer that may renew a value also cuts their lead short.
                let is_starved = seniority.failures > OPTIMISTIC_ATTEMPTS;
                if matches!(
                    (halt, is_starved),
                    (Halt::KeyFailed(..) | Halt::GivenUp, _)
                        | (Halt::Disturbed(_) | Halt::Overdue, true)
                ) {
                    member.shut_out_newcomers();
                }
                return self.defer(member, true);
            }
        };
        _ = member.caller.send(Err(error));
    }
}

/// Keeps a member out of the scheduler `until` its key has expired, so that it holds up nobody at its other keys.
fn await_expiry(handle: Handle, member: Member, until: Micros) -> impl Future<Output = ()> {
    member.running_until.take();
    async move {
        handle.sleep_until(until.min(member.term.deadline)).await;
        handle.with(|it| it.scheduler.admit(&handle, member));
    }
}

/// Keeps a member out of the scheduler until `group` saves writes.
fn await_group(handle: Handle, mut member: Member, group: GroupId) -> impl Future<Output = ()> {
    member.running_until.set(Some(member.term.deadline));
    member.cohort = Cohort::Slow(group);
    async move {
        match status::probe(&handle.until(member.term.deadline), group).await {
            Ok(()) if handle.now().steady < member.term.deadline => {
                member.running_until.take();
                handle.with(|it| it.scheduler.admit(&handle, member));
            }
            ended => _ = member.caller.send(ended.and(Err(Cause::Locked.into()))),
        }
    }
}
