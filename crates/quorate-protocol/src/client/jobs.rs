//! Who waits for each round, and until when.

use super::ops::prepare::{Preemption, Prepared};
use super::{Cause, Failure, Output, Success, Token};
use crate::batch::Hint;
use crate::certificate::Certificate;
use crate::crypto::Digest;
use crate::map::{GroupId, NodeId};
use crate::proposal::Reserve;
use crate::record::{Id, Version};
use crate::table::SerialTable;
use crate::time::Micros;

/// Never reused, so a round whose job has ended reports to nobody.
pub(crate) type JobId = u64;

/// How an update's deadline moves while it advances in a line.
#[derive(Clone, Copy)]
pub(crate) struct Patience {
    /// What it is given anew, each time.
    pub(crate) timeout: Micros,
    pub(crate) latest: Micros,
}

pub(crate) enum Job {
    /// A caller's operation.
    Operation {
        token: Token,
        id: Id,
        deadline: Micros,
        patience: Patience,
        /// Whether something has been signed that could make it take effect.
        may_apply: bool,
        /// The bytes that a write adds to a group's load, once it has begun.
        load: Option<(GroupId, usize)>,
    },
    /// One step of a key's updates, or of an adoption.
    Step {
        id: Id,
        /// How often to double its wait for the last members.
        doublings: u32,
        /// Present in an adoption: whose offer it is.
        reserve: Option<Reserve>,
        /// What replicas are told about its item.
        hint: Option<Hint>,
        /// Present if its item may go only to links whose era is no later.
        last_era: Option<u64>,
    },
}

/// How a round ended.
pub(crate) enum Completion {
    Read(Option<Vec<u8>>, Version),
    /// A step's read found a record that must be carried over first.
    Uncarried,
    Saved(Certificate),
    Prepared(Prepared),
    /// With the digest of the proposal's ciphertext.
    Chosen(Digest),
    Outbid(Preemption),
    Failed(Cause),
}

pub(crate) struct Jobs {
    open: SerialTable<Job>,
    last: JobId,
    /// How many of the open jobs are operations.
    operations: usize,
    /// No operation's deadline is earlier.
    pub(crate) next_deadline: Micros,
    /// Ended steps, for the updates to act on.
    pub(crate) completions: Vec<(Id, Completion)>,
    /// Ended steps of adoptions, each with the member that made the offer.
    pub(crate) adoption_completions: Vec<(NodeId, Id, Completion)>,
    /// Keys whose updates are advancing in a line.
    pub(crate) advancing: Vec<Id>,
    /// The places of the keys whose updates have ended.
    pub(crate) released: Vec<GroupId>,
    /// The loads of writes that have ended.
    pub(crate) unloaded: Vec<(GroupId, usize)>,
    pub(crate) done: Vec<Output>,
}

impl Jobs {
    pub(crate) fn new() -> Self {
        let (completions, adoption_completions, advancing, done) = Default::default();
        Self {
            open: SerialTable::default(),
            last: 0,
            operations: 0,
            next_deadline: Micros::MAX,
            completions,
            adoption_completions,
            advancing,
            released: Vec::new(),
            unloaded: Vec::new(),
            done,
        }
    }

    pub(crate) fn count(&self) -> usize {
        self.open.len()
    }

    pub(crate) fn operations(&self) -> usize {
        self.operations
    }

    pub(crate) fn open(&mut self, job: Job) -> JobId {
        if let Job::Operation { deadline, .. } = job {
            self.operations += 1;
            self.next_deadline = self.next_deadline.min(deadline);
        }
        self.last += 1;
        self.open.insert(self.last, job);
        self.last
    }

    pub(crate) fn is_open(&self, job: JobId) -> bool {
        self.open.contains_key(&job)
    }

    pub(crate) fn is_operation(&self, job: JobId) -> bool {
        matches!(self.open.get(&job), Some(Job::Operation { .. }))
    }

    /// Whether it is an open operation whose deadline is still ahead.
    pub(crate) fn has_time(&self, job: JobId, now: Micros) -> bool {
        matches!(self.open.get(&job), Some(Job::Operation { deadline, .. }) if now < *deadline)
    }

    /// The deadline of an open operation.
    pub(crate) fn deadline(&self, job: JobId) -> Option<Micros> {
        match self.open.get(&job)? {
            Job::Operation { deadline, .. } => Some(*deadline),
            _ => None,
        }
    }

    /// How long a step waits for the last members, where `grace` is the usual.
    pub(crate) fn stretch(&self, job: JobId, grace: Micros) -> Micros {
        match self.open.get(&job) {
            Some(Job::Step { doublings, .. }) => grace << doublings,
            _ => grace,
        }
    }

    /// The hint for a step's item. An adoption's names its reserve.
    pub(crate) fn hint(&self, job: JobId) -> Option<Hint> {
        match self.open.get(&job)? {
            Job::Step { reserve, hint, .. } => reserve.map(Hint::Adopted).or(*hint),
            _ => None,
        }
    }

    /// Keeps a step's item from the sessions that began after `era`.
    pub(super) fn confine(&mut self, job: JobId, era: u64) {
        if let Some(Job::Step { last_era, .. }) = self.open.get_mut(&job) {
            *last_era = Some(era);
        }
    }

    /// The era that [`Jobs::confine`] was given.
    pub(super) fn last_era(&self, job: JobId) -> Option<u64> {
        match self.open.get(&job)? {
            Job::Step { last_era, .. } => *last_era,
            _ => None,
        }
    }

    fn close(&mut self, job: JobId) -> Option<Job> {
        let closed = self.open.remove(&job);
        if let Some(Job::Operation { load, .. }) = closed {
            self.unloaded.extend(load);
            self.operations -= 1;
        }
        closed
    }

    /// Has a write's bytes count against a group until it ends.
    pub(crate) fn hold_load(&mut self, job: JobId, group: GroupId, bytes: usize) {
        match self.open.get_mut(&job) {
            Some(Job::Operation { load, .. }) => *load = Some((group, bytes)),
            _ => self.unloaded.push((group, bytes)),
        }
    }

    pub(crate) fn cancel(&mut self, job: JobId) {
        self.close(job);
    }

    /// Records whether an operation may take effect.
    pub(crate) fn set_may_apply(&mut self, job: JobId, may: bool) {
        if let Some(Job::Operation { may_apply, .. }) = self.open.get_mut(&job) {
            *may_apply = may;
        }
    }

    /// Gives an operation its timeout anew, as far as its caller allows.
    pub(crate) fn renew(&mut self, job: JobId, now: Micros) {
        if let Some(Job::Operation { deadline, patience, .. }) = self.open.get_mut(&job) {
            *deadline = now.saturating_add(patience.timeout).min(patience.latest);
        }
    }

    pub(crate) fn succeed(&mut self, job: JobId, success: Success) {
        if let Some(Job::Operation { token, .. }) = self.close(job) {
            self.done.push(Output::Done(token, Ok(success)));
        }
    }

    pub(crate) fn report(&mut self, job: JobId, completion: Completion) {
        let (token, outcome_unknown) = match self.close(job) {
            Some(Job::Operation { token, may_apply, .. }) => (token, may_apply),
            Some(Job::Step { id, reserve: Some(Reserve { member, .. }), .. }) => {
                return self.adoption_completions.push((member, id, completion));
            }
            Some(Job::Step { id, .. }) => return self.completions.push((id, completion)),
            None => return,
        };
        let result = match completion {
            Completion::Read(found, version) => {
                Ok(Success { found, version: Some(version), ..Success::default() })
            }
            Completion::Failed(cause) => Err(Failure { outcome_unknown, cause }),
            _ => unreachable!("only steps write"),
        };
        self.done.push(Output::Done(token, result));
    }

    /// The operations whose deadlines have passed.
    pub(crate) fn overdue(&mut self, now: Micros) -> Vec<(JobId, Id)> {
        let mut overdue = Vec::new();
        self.next_deadline = Micros::MAX;
        for (&job, open) in &self.open {
            match *open {
                Job::Operation { id, deadline, .. } if deadline <= now => overdue.push((job, id)),
                Job::Operation { deadline, .. } => {
                    self.next_deadline = self.next_deadline.min(deadline)
                }
                _ => {}
            }
        }
        overdue
    }
}
