//! Who waits for each round, and until when.

use std::sync::Arc;

use super::ops::lookup::Leaver;
use super::ops::writes::RowId;
use super::{Cause, Failure, Output, Success, Token};
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::formats::write::HashedWrite;
use quorate_protocol::map::GroupId;
use quorate_protocol::record::{Fingerprint, Id};
use quorate_protocol::register::{Choice, Read, Witnesses};
use quorate_protocol::slab::Slab;
use quorate_protocol::time::Micros;

/// A serial number, and then a place in the slab. So a round whose job has ended reports to nobody.
pub(crate) type JobId = u64;

const PLACE_BITS: u32 = 26;

/// How an update's deadline moves while it advances in a line.
#[derive(Clone, Copy)]
pub(crate) struct Patience {
    /// What it is given anew, each time.
    pub(crate) timeout: Micros,
    pub(crate) latest: Micros,
}

/// An operation.
pub(crate) struct Job {
    /// Absent if no caller has asked for it.
    token: Option<Token>,
    id: Id,
    deadline: Micros,
    patience: Patience,
    /// Whether something has been signed that could make it take effect.
    may_apply: bool,
    /// Whether it is a read that takes an undecided write.
    pub(crate) is_peek: bool,
    /// Whether it is a read that a lookup has already failed to settle.
    has_looked: bool,
    /// The bytes that a write adds to a group's load, once it has begun.
    load: Option<(GroupId, u32)>,
}

impl Job {
    pub(crate) fn new(token: Token, id: Id, deadline: Micros, patience: Patience) -> Self {
        Self { token: Some(token), patience, ..Self::unasked(id, deadline) }
    }

    /// An operation of the client's own.
    pub(crate) fn unasked(id: Id, deadline: Micros) -> Self {
        let patience = Patience { timeout: 0, latest: deadline };
        let (token, may_apply, is_peek, has_looked, load) = Default::default();
        Self { token, id, deadline, patience, may_apply, is_peek, has_looked, load }
    }
}

/// What a round tells a key's call.
pub(crate) enum News {
    /// 2f+1 members of its column have promised, and hold this top. They are among these.
    Agreed(Fingerprint, Read<Arc<HashedWrite>>, Witnesses),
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
    Chosen(Fingerprint, Choice),
    /// The clocks have been read, or differ too much.
    Clocks(Result<(), Cause>),
    Failed(Cause),
}

/// The operations, and the calls that each make one write for a row's operations.
#[derive(Default)]
pub(crate) struct Jobs {
    open: Slab<(JobId, Job)>,
    /// Apart, since they are small and each piece of news looks at one.
    calls: Slab<(JobId, RowId)>,
    serial: u64,
    /// How many of the open jobs are callers' operations.
    operations: usize,
    /// No operation's deadline is earlier.
    pub(crate) next_deadline: Micros,
    /// For the keys' calls to act on, in order.
    pub(crate) news: std::collections::VecDeque<(RowId, JobId, News)>,
    /// The places of the keys whose updates have ended.
    pub(crate) released: Vec<GroupId>,
    /// The loads of writes that have ended.
    pub(crate) unloaded: Vec<(GroupId, u32)>,
    pub(crate) done: Vec<Output>,
}

fn place(job: JobId) -> usize {
    (job % (1 << PLACE_BITS)) as usize
}

impl Jobs {
    pub(crate) fn new() -> Self {
        Self { next_deadline: Micros::MAX, ..Self::default() }
    }

    pub(crate) fn count(&self) -> usize {
        self.open.len() + self.calls.len()
    }

    pub(crate) fn operations(&self) -> usize {
        self.operations
    }

    /// Those of the open operations.
    pub(crate) fn tokens(&self) -> impl Iterator<Item = Token> {
        self.open.iter().filter_map(|(_, job)| job.token).take(self.operations)
    }

    fn next_id(&mut self, place: usize) -> JobId {
        assert!(place < 1 << PLACE_BITS, "so many would not fit in memory");
        self.serial += 1;
        self.serial << PLACE_BITS | place as u64
    }

    pub(crate) fn open(&mut self, job: Job) -> JobId {
        self.operations += usize::from(job.token.is_some());
        self.next_deadline = self.next_deadline.min(job.deadline);
        let place = self.open.vacant();
        let id = self.next_id(place);
        self.open.insert((id, job));
        id
    }

    pub(crate) fn open_call(&mut self, row: RowId) -> JobId {
        let place = self.calls.vacant();
        let id = self.next_id(place);
        self.calls.insert((id, row));
        id
    }

    pub(crate) fn close_call(&mut self, call: JobId) {
        assert_eq!(self.calls.remove(place(call)).0, call, "a call ends once");
    }

    fn get(&self, job: JobId) -> Option<&Job> {
        self.open.get(place(job)).filter(|it| it.0 == job).map(|it| &it.1)
    }

    fn get_mut(&mut self, job: JobId) -> Option<&mut Job> {
        self.open.get_mut(place(job)).filter(|it| it.0 == job).map(|it| &mut it.1)
    }

    /// The row of a call that is running.
    pub(crate) fn row_of(&self, call: JobId) -> Option<RowId> {
        self.calls.get(place(call)).filter(|it| it.0 == call).map(|it| it.1)
    }

    /// A hint that an operation is about to be used.
    pub(crate) fn prefetch(&self, job: JobId) {
        self.open.prefetch(place(job));
    }

    pub(crate) fn is_open(&self, job: JobId) -> bool {
        self.get(job).is_some() || self.row_of(job).is_some()
    }

    /// Whether it is an open operation whose deadline is still ahead.
    pub(crate) fn has_time(&self, job: JobId, now: Micros) -> bool {
        self.get(job).is_some_and(|it| now < it.deadline)
    }

    /// Whether it is an open operation with over a third of its time left.
    pub(crate) fn can_wait(&self, job: JobId, now: Micros) -> bool {
        self.get(job).is_some_and(|it| now + it.patience.timeout / 3 < it.deadline)
    }

    /// The deadline of an open operation.
    pub(crate) fn deadline(&self, job: JobId) -> Option<Micros> {
        self.get(job).map(|it| it.deadline)
    }

    /// Ends an operation. Returns its caller's token, and whether it may take effect.
    fn close(&mut self, job: JobId) -> Option<(Token, bool)> {
        let &Job { token, may_apply, load, .. } = self.get(job)?;
        self.open.remove(place(job));
        self.unloaded.extend(load);
        self.operations -= usize::from(token.is_some());
        Some((token?, may_apply))
    }

    /// Has a write's bytes count against a group until it ends.
    pub(crate) fn hold_load(&mut self, job: JobId, group: GroupId, bytes: u32) {
        match self.get_mut(job) {
            Some(job) => job.load = Some((group, bytes)),
            None => self.unloaded.push((group, bytes)),
        }
    }

    pub(crate) fn cancel(&mut self, job: JobId) {
        self.close(job);
    }

    /// Records whether an operation may take effect.
    pub(crate) fn set_may_apply(&mut self, job: JobId, may: bool) {
        self.get_mut(job).into_iter().for_each(|it| it.may_apply = may);
    }

    /// Gives an operation its timeout anew, as far as its caller allows.
    pub(crate) fn renew(&mut self, job: JobId, now: Micros) {
        if let Some(Job { deadline, patience, .. }) = self.get_mut(job) {
            *deadline = now.saturating_add(patience.timeout).min(patience.latest).max(*deadline);
        }
    }

    pub(crate) fn succeed(&mut self, job: JobId, success: Success) {
        if let Some((token, _)) = self.close(job) {
            self.done.push(Output::Done(token, Ok(success)));
        }
    }

    pub(crate) fn fail(&mut self, job: JobId, cause: Cause) {
        match self.close(job) {
            Some((token, outcome_unknown)) => {
                self.done.push(Output::Done(token, Err(Failure { outcome_unknown, cause })))
            }
            None => self.tell(job, News::Failed(cause)),
        }
    }

    /// Passes news to a call, unless that has ended.
    pub(crate) fn tell(&mut self, call: JobId, news: News) {
        if let Some(row) = self.row_of(call) {
            self.news.push_back((row, call, news));
        }
    }

    pub(crate) fn is_peek(&self, job: JobId) -> bool {
        self.get(job).is_some_and(|it| it.is_peek)
    }

    /// Whether any of these reads is taking its second look.
    pub(crate) fn has_looked(&self, readers: &[JobId]) -> bool {
        readers.iter().any(|job| self.get(*job).is_some_and(|it| it.has_looked))
    }

    pub(crate) fn note_look(&mut self, job: JobId) {
        if let Some(Job { has_looked, .. }) = self.get_mut(job) {
            *has_looked = true;
        }
    }

    /// Whether a caller waits for it. Any other get only makes sure that its key is decided, and needs no value.
    pub(crate) fn has_caller(&self, job: JobId) -> bool {
        self.token(job).is_some()
    }

    /// The token of a caller's open operation.
    pub(crate) fn token(&self, job: JobId) -> Option<Token> {
        self.get(job)?.token
    }

    /// The operations whose deadlines have passed, oldest first.
    pub(crate) fn overdue(&mut self, now: Micros) -> Vec<(JobId, Id)> {
        let mut overdue = Vec::new();
        self.next_deadline = Micros::MAX;
        for (job, Job { id, deadline, .. }) in self.open.iter() {
            match *deadline <= now {
                true => overdue.push((*job, *id)),
                false => self.next_deadline = self.next_deadline.min(*deadline),
            }
        }
        overdue.sort_unstable();
        overdue
    }
}
