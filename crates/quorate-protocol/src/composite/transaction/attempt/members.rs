//! What becomes of an attempt's members. A cause that belongs to one key ends only the part of those
//! that claim it.

use futures_util::future::pending;

use super::{Attempt, Halt, OPTIMISTIC_ATTEMPTS};
use crate::certificate::Certificate;
use crate::client::{Cause, Operation};
use crate::composite::executor::Handle;
use crate::composite::transaction::scheduler::{Cohort, Ending, Member};
use crate::error::Error;
use crate::map::GroupId;
use crate::record::Id;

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
            let groups = member.claims.iter().map(|claim| self.handle.group_of(&claim.id));
            let silent = groups.filter(|_| !member.is_patient()).find(|&it| self.is_silent(it));
            match silent {
                Some(group) => _ = self.dismiss((member, has_written), &Halt::Stalled(group)),
                None => self.members.push((member, has_written)),
            }
        }
    }

    fn is_silent(&self, group: GroupId) -> bool {
        self.handle.is_silent(group, self.longest_silence)
    }

    /// Ends once one of the attempt's groups does not answer, and others wait for its other keys.
    pub(super) async fn stall(&self) -> Halt {
        let group_of = |id: &Id| self.handle.group_of(id);
        if self.groups.len() < 2 || self.members.iter().any(|(member, _)| member.is_patient()) {
            return pending().await;
        }
        loop {
            self.handle.sleep_until(self.handle.now().steady + 1 + self.longest_silence / 4).await;
            let Some(&group) = self.groups.iter().find(|&&it| self.is_silent(it)) else { continue };
            let is_elsewhere = |id: &Id| !self.is_silent(group_of(id));
            let is_wanted = |id: &Id| self.handle.with(|it| it.scheduler.is_wanted(id));
            if self.members.iter().any(|(it, _)| it.claims.iter().all(|it| is_elsewhere(&it.id)))
                || self.keys.keys().any(|id| is_wanted(id) && is_elsewhere(id))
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
            (&Halt::Stalled(group), _) => {
                let mut ids = member.claims.iter().map(|claim| claim.id);
                match ids.find(|id| self.handle.group_of(id) == group) {
                    Some(key) => self.handle.spawn(await_group(self.handle.clone(), member, key)),
                    None => self.defer(member, true),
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
                if member.claims.iter().any(|claim| claim.id == key) =>
            {
                member.cohort = Cohort::Overwritten(key);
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

/// Keeps a member out of the scheduler until the group of its `key` answers.
fn await_group(handle: Handle, mut member: Member, key: Id) -> impl Future<Output = ()> {
    member.running_until.set(Some(member.deadline));
    member.cohort = Cohort::Slow(handle.group_of(&key));
    async move {
        match handle.until(member.deadline).start(key, Operation::Get).await {
            Ok(_) if handle.now().steady < member.deadline => {
                member.running_until.take();
                member.claims.iter_mut().for_each(|claim| claim.seen = None);
                handle.with(|it| it.scheduler.admit(&handle, member));
            }
            ended => _ = member.caller.send(ended.and(Err(Cause::Locked.into()))),
        }
    }
}
