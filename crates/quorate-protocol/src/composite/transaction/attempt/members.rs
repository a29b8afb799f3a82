//! What becomes of an attempt's members. A cause that belongs to one key ends only the part of those
//! that claim it.

use futures_util::future::pending;

use super::{Attempt, Halt, OPTIMISTIC_ATTEMPTS};
use crate::certificate::Certificate;
use crate::client::Cause;
use crate::composite::calls::Need;
use crate::composite::executor::Handle;
use crate::composite::transaction::scheduler::{Claim, Cohort, Ending, Member};
use crate::composite::transaction::status;
use crate::error::Error;
use crate::map::GroupId;

impl Attempt {
    /// Takes out the members that have a key with a fault. The others go on without those keys.
    pub(super) fn excuse(&mut self) -> Result<(), Halt> {
        for (mut member, has_written) in std::mem::take(&mut self.members) {
            let mut halt = None;
            for claim in &mut member.claims {
                let key = &self.keys[&claim.id];
                match key.fault.borrow().clone() {
                    None => {}
                    // The key has no record. The next attempt only reads it, which may be enough.
                    Some(Halt::NoRoom(error)) if key.claim.locks => {
                        (claim.locks, claim.refusal) = (false, Some(error));
                        halt.get_or_insert(Halt::Conflict);
                    }
                    fault => halt = fault,
                }
            }
            if matches!(halt, Some(Halt::Conflict)) {
                member.shut_out_newcomers();
            }
            match halt {
                Some(halt) => _ = self.dismiss((member, has_written), &halt),
                None => self.members.push((member, has_written)),
            }
        }
        if self.members.is_empty() { Err(Halt::Conflict) } else { Ok(()) }
    }

    /// Takes out the members that need a group which does not answer, before anything is locked.
    pub(super) fn excuse_stalled(&mut self) {
        for (member, has_written) in std::mem::take(&mut self.members) {
            let mut claims = member.claims.iter().filter(|_| !member.is_patient());
            let silent = claims.find_map(|claim| self.silent_group(claim));
            match silent {
                Some(group) => _ = self.dismiss((member, has_written), &Halt::Stalled(group)),
                None => self.members.push((member, has_written)),
            }
        }
    }

    /// The key's group, if that does not do what the claim needs.
    fn silent_group(&self, claim: &Claim) -> Option<GroupId> {
        let need = if claim.locks { Need::Writes } else { Need::Reads };
        let group = self.handle.group_of(&claim.id);
        self.handle.is_silent(group, need, self.longest_silence).then_some(group)
    }

    /// Ends once one of the attempt's groups does not answer, and others wait for its other keys.
    pub(super) async fn stall(&self) -> Halt {
        if self.groups.len() < 2 || self.members.iter().any(|(member, _)| member.is_patient()) {
            return pending().await;
        }
        loop {
            self.handle.sleep_until(self.handle.now().steady + 1 + self.longest_silence / 4).await;
            let claims = || self.keys.values().map(|key| &key.claim);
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
        if self.handle.now().steady >= member.deadline {
            _ = member.caller.send(Err(Cause::Locked.into()));
            return;
        }
        for claim in &mut member.claims {
            let is_pessimistic = member.seniority.failures >= OPTIMISTIC_ATTEMPTS;
            claim.locks |= is_pessimistic && claim.refusal.is_none();
            claim.locks &= member.cohort != Cohort::ReadsLast(claim.id);
            claim.seen.take_if(|_| !claim.locks);
        }
        if is_first { &mut self.retries.first } else { &mut self.retries.last }.push(member);
    }

    /// Answers or defers each member. Returns whether every caller whose writes are in it has heard.
    pub(super) fn report(&mut self, result: &Result<Option<Certificate>, Halt>) -> bool {
        let mut is_reported = true;
        for (member, has_written) in std::mem::take(&mut self.members) {
            let has_heard = match result {
                Ok(decision) => {
                    let intents = member.locked().map(|id| &self.keys[&id].certificate);
                    let certificates = intents.chain([decision]).flatten().filter(|_| has_written);
                    let ending = Ending::Committed(certificates.cloned().collect());
                    member.commitment.answer() && member.caller.send(Ok(ending)).is_ok()
                }
                Err(halt) => self.dismiss((member, has_written), halt),
            };
            is_reported &= has_heard || !has_written;
        }
        is_reported
    }

    /// Ends the part of a member that this attempt does not commit, or may not have. Returns whether
    /// its caller has been answered.
    pub(super) fn dismiss(
        &mut self,
        (mut member, has_written): (Member, bool),
        halt: &Halt,
    ) -> bool {
        let answer = match (halt, &self.place) {
            (Halt::Changed, _) => Ok(Ending::Changed),
            (Halt::Unknown(error), Some(place)) if has_written => {
                Err(Error::undecided(place.id, error.clone()))
            }
            (Halt::Failed(error) | Halt::NoRoom(error), _) => Err(error.clone()),
            (Halt::TooLarge(error), _) if !self.is_merged => Err(error.clone()),
            (Halt::TooLarge(_), _) => {
                member.cohort = Cohort::Alone;
                self.defer(member, false);
                return false;
            }
            (&Halt::Stalled(group), _) => {
                if member.claims.iter().any(|claim| self.silent_group(claim) == Some(group)) {
                    self.handle.spawn(await_group(self.handle.clone(), member, group));
                } else {
                    self.defer(member, true);
                }
                return false;
            }
            _ => {
                let is_first = Self::count_failure(&mut member, halt);
                self.defer(member, is_first);
                return false;
            }
        };
        member.caller.send(answer).is_ok()
    }

    /// Returns whether the member goes first. One whose own key may fail every attempt must not.
    fn count_failure(member: &mut Member, halt: &Halt) -> bool {
        let failures = &mut member.seniority.failures;
        *failures += u32::from(!matches!(halt, Halt::GaveWay(..)));
        member.seniority.aborts += u32::from(matches!(halt, Halt::Aborted));
        match *halt {
            Halt::Expired => *failures = OPTIMISTIC_ATTEMPTS.max(*failures),
            Halt::Expiring => return false,
            Halt::Disturbed { key, by_put: true }
                if let Some(claim) = member.claims.iter().find(|claim| claim.id == key) =>
            {
                let only_reads = !claim.may_write && claim.required.is_none();
                member.cohort =
                    if only_reads { Cohort::ReadsLast(key) } else { Cohort::Overwritten(key) };
                return false;
            }
            // Until they have failed with every key locked, their locks may cover the newcomers' reads.
            Halt::Disturbed { by_put, .. } if by_put || *failures > OPTIMISTIC_ATTEMPTS => {
                member.shut_out_newcomers()
            }
            _ => {}
        }
        true
    }
}

/// Keeps a member out of the scheduler until `group` saves writes.
fn await_group(handle: Handle, mut member: Member, group: GroupId) -> impl Future<Output = ()> {
    member.running_until.set(Some(member.deadline));
    member.cohort = Cohort::Slow(group);
    async move {
        match status::probe(&handle.until(member.deadline), group).await {
            Ok(()) if handle.now().steady < member.deadline => {
                member.running_until.take();
                member.claims.iter_mut().for_each(|claim| claim.seen = None);
                handle.with(|it| it.scheduler.admit(&handle, member));
            }
            ended => _ = member.caller.send(ended.and(Err(Cause::Locked.into()))),
        }
    }
}
