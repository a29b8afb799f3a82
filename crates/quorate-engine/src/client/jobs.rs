//! Who waits for each round, and until when.

use std::sync::Arc;

use super::ops::lookup::Leaver;
use super::{Cause, Failure, Output, Success, Token};
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::formats::certificate::VoteSet;
use quorate_protocol::formats::write::HashedWrite;
use quorate_protocol::map::GroupId;
use quorate_protocol::record::{Fingerprint, Id};
use quorate_protocol::register::Read;
use quorate_protocol::table::SerialTable;
use quorate_protocol::time::Micros;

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
    /// An operation.
    Operation {
        /// Absent if no caller has asked for it.
        token: Option<Token>,
        id: Id,
        deadline: Micros,
        patience: Patience,
        /// Whether something has been signed that could make it take effect.
        may_apply: bool,
        /// Whether it is a read that takes an undecided write.
        is_peek: bool,
        /// Whether it is a read that a lookup has already failed to settle.
        has_looked: bool,
        /// The bytes that a write adds to a group's load, once it has begun.
        load: Option<(GroupId, usize)>,
    },
    /// The call that makes one write for a key's operations.
    Call(Id),
}

impl Job {
    /// An operation of the client's own.
    pub(crate) fn unasked(id: Id, deadline: Micros) -> Self {
        let patience = Patience { timeout: 0, latest: deadline };
        Self::Operation {
            token: None,
            id,
            deadline,
            patience,
            may_apply: false,
            is_peek: false,
            has_looked: false,
            load: None,
        }
    }
}

/// What a round tells a key's call.
pub(crate) enum News {
    /// 2f+1 members of its column have promised, and hold this top.
    Agreed(Fingerprint, Read<Arc<HashedWrite>>),
    /// It has left its column.
    Left(Box<Leaver>),
    /// A member says that it has accepted the write at `ballot`.
    Voted {
        place: usize,
        ballot: Ballot,
        tail: Option<Ballot>,
    },
    /// The write at `ballot` is not sent to a member, which may have forgotten its promise.
    Withheld {
        place: usize,
        ballot: Ballot,
    },
    /// These checked votes have chosen one of its writes.
    Chosen(Fingerprint, Vec<VoteSet>),
    /// The clocks have been read, or differ too much.
    Clocks(Result<(), Cause>),
    Failed(Cause),
}

pub(crate) struct Jobs {
    open: SerialTable<Job>,
    last: JobId,
    /// How many of the open jobs are callers' operations.
    operations: usize,
    /// No operation's deadline is earlier.
    pub(crate) next_deadline: Micros,
    /// For the keys' calls to act on, in order.
    pub(crate) news: std::collections::VecDeque<(Id, JobId, News)>,
    /// The places of the keys whose updates have ended.
    pub(crate) released: Vec<GroupId>,
    /// The loads of writes that have ended.
    pub(crate) unloaded: Vec<(GroupId, usize)>,
    pub(crate) done: Vec<Output>,
}

impl Jobs {
    pub(crate) fn new() -> Self {
        let (news, done) = Default::default();
        Self {
            open: SerialTable::default(),
            last: 0,
            operations: 0,
            next_deadline: Micros::MAX,
            news,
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
        if let Job::Operation { deadline, token, .. } = job {
            self.operations += usize::from(token.is_some());
            self.next_deadline = self.next_deadline.min(deadline);
        }
        self.last += 1;
        self.open.insert(self.last, job);
        self.last
    }

    pub(crate) fn is_open(&self, job: JobId) -> bool {
        self.open.contains_key(&job)
    }

    /// Whether it is an open operation whose deadline is still ahead.
    pub(crate) fn has_time(&self, job: JobId, now: Micros) -> bool {
        matches!(self.open.get(&job), Some(Job::Operation { deadline, .. }) if now < *deadline)
    }

    /// Whether it is an open operation with over a third of its time left.
    pub(crate) fn can_wait(&self, job: JobId, now: Micros) -> bool {
        matches!(self.open.get(&job), Some(Job::Operation { deadline, patience, .. })
            if now + patience.timeout / 3 < *deadline)
    }

    /// The deadline of an open operation.
    pub(crate) fn deadline(&self, job: JobId) -> Option<Micros> {
        match self.open.get(&job)? {
            Job::Operation { deadline, .. } => Some(*deadline),
            _ => None,
        }
    }

    fn close(&mut self, job: JobId) -> Option<Job> {
        let closed = self.open.remove(&job);
        if let Some(Job::Operation { load, token, .. }) = closed {
            self.unloaded.extend(load);
            self.operations -= usize::from(token.is_some());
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
            *deadline = now.saturating_add(patience.timeout).min(patience.latest).max(*deadline);
        }
    }

    pub(crate) fn succeed(&mut self, job: JobId, success: Success) {
        if let Some(Job::Operation { token: Some(token), .. }) = self.close(job) {
            self.done.push(Output::Done(token, Ok(success)));
        }
    }

    pub(crate) fn fail(&mut self, job: JobId, cause: Cause) {
        if let Some(Job::Call(_)) = self.open.get(&job) {
            self.tell(job, News::Failed(cause));
        } else if let Some(Job::Operation { token: Some(token), may_apply, .. }) = self.close(job) {
            self.done.push(Output::Done(token, Err(Failure { outcome_unknown: may_apply, cause })));
        }
    }

    /// Passes news to a call, unless that has ended.
    pub(crate) fn tell(&mut self, job: JobId, news: News) {
        if let Some(Job::Call(id)) = self.open.get(&job) {
            self.news.push_back((*id, job, news));
        }
    }

    pub(crate) fn is_peek(&self, job: JobId) -> bool {
        matches!(self.open.get(&job), Some(Job::Operation { is_peek: true, .. }))
    }

    /// Whether any of these reads is taking its second look.
    pub(crate) fn has_looked(&self, readers: &[JobId]) -> bool {
        readers
            .iter()
            .any(|job| matches!(self.open.get(job), Some(Job::Operation { has_looked: true, .. })))
    }

    pub(crate) fn note_look(&mut self, job: JobId) {
        if let Some(Job::Operation { has_looked, .. }) = self.open.get_mut(&job) {
            *has_looked = true;
        }
    }

    /// Whether a caller waits for it. Any other get only makes sure that its key is decided, and needs no value.
    pub(crate) fn has_caller(&self, job: JobId) -> bool {
        matches!(self.open.get(&job), Some(Job::Operation { token: Some(_), .. }))
    }

    /// The token of a caller's open operation.
    pub(crate) fn token(&self, job: JobId) -> Token {
        let Some(Job::Operation { token: Some(token), .. }) = self.open.get(&job) else {
            unreachable!("a caller waits for it");
        };
        *token
    }

    pub(crate) fn is_call(&self, job: JobId) -> bool {
        matches!(self.open.get(&job), Some(Job::Call(_)))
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
