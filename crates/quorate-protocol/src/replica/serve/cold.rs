//! Requests that need a record which is not in memory wait here, so that the disk holds up no others.
//!
//! A request is set aside before any of it is acted on, and is later handled as if it had just come.
//! To the protocol that is only a slow network. The store fetches in the background and says nothing
//! when it is done, so each request is tried again, at growing intervals. Requests for one record
//! share one wait, so a crowd on one key holds up no others.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use crate::batch::MAX_ITEMS;
use crate::credential::Role;
use crate::limits::Limits;
use crate::proposal::Ballot;
use crate::record::{Id, Key};
use crate::replica::log::records::Need;
use crate::replica::session::budget::{Account, Budget, Level};
use crate::replica::session::round_robin::RoundRobin;
use crate::replica::{Outcome, Replica, SessionId};
use crate::storage::{Damaged, Storage};
use crate::time::{MILLISECOND, Micros};
use crate::wire::{Refusal, Request, RequestId, Want};

/// What a request counts as, beyond its length.
const REQUEST_BYTES: usize = 4096;
const FIRST_RETRY: Micros = 100;
/// After this long it waits for the disk, since only such a read reports an error. It is
/// well below any timeout, or a request that is sent again would wait anew for ever.
const PATIENCE: Micros = 100 * MILLISECOND;
/// How many more records repair has the disk start on, when it must wait for one.
pub(crate) const READ_AHEAD: usize = 32;

/// A wait for the disk to bring a record.
#[derive(Clone, Copy, Default)]
pub(crate) struct Stall {
    since: Option<Micros>,
    /// When to try again.
    pub(crate) until: Micros,
}

impl Stall {
    pub(crate) fn has_begun(&self) -> bool {
        self.since.is_some()
    }

    /// Notes a try that failed. Returns false once it is time for a read that waits.
    pub(crate) fn go_on(&mut self, now: Micros) -> bool {
        let age = now.saturating_sub(*self.since.get_or_insert(now));
        self.until = if age < PATIENCE { now + FIRST_RETRY.max(age / 2) } else { 0 };
        age < PATIENCE
    }

    /// Moves on to the next record of a series. Patience that has run out does not come back.
    pub(crate) fn advance(&mut self) {
        if std::mem::take(&mut self.until) > 0 {
            self.since = None;
        }
    }
}

struct Waiting {
    account: Account,
    request: Request,
    bytes: usize,
    stall: Stall,
}

impl Waiting {
    /// The record that it waits for, unless it is a batch.
    fn key(&self) -> Option<Key> {
        let id = match &self.request {
            Request::Read { id, .. } => *id,
            Request::Prepare { prepare, .. } => prepare.id,
            Request::WriteBack { record, .. } => record.key.id,
            _ => return None,
        };
        Some(Key { namespace: self.account.namespace, id })
    }
}

/// A round that starts over asks again under the same ballot.
type PrepareId = (SessionId, Id, Ballot, RequestId);

fn as_prepare(session: SessionId, request: &Request) -> Option<PrepareId> {
    let Request::Prepare { request, prepare } = request else { return None };
    Some((session, prepare.id, prepare.ballot, *request))
}

pub(crate) struct Cold {
    loading: Vec<Waiting>,
    /// The disk has not begun on these.
    queued: RoundRobin<Waiting>,
    /// For each record that a loading or queued request needs, the later requests that need it too.
    behind: BTreeMap<Key, VecDeque<Waiting>>,
    /// The waiting prepares that have not been released since. One that has would hold its key for
    /// a whole turn, which no proposer would end.
    prepares: BTreeSet<PrepareId>,
    bytes: usize,
    budget: Budget,
    max_loading: usize,
    max_bytes: usize,
}

impl Cold {
    pub(crate) fn new(limits: &Limits) -> Self {
        Self {
            loading: Vec::new(),
            queued: RoundRobin::default(),
            behind: BTreeMap::new(),
            prepares: BTreeSet::new(),
            bytes: 0,
            budget: Budget::default(),
            max_loading: limits.cold_reads,
            max_bytes: limits.cold_bytes,
        }
    }

    /// Whether a request that has just come may have the disk start on a record.
    pub(crate) fn may_load(&self) -> bool {
        self.may_load_after(0)
    }

    /// The same, after so many others that have yet to be set aside.
    pub(crate) fn may_load_after(&self, others: usize) -> bool {
        self.queued.is_empty() && self.loading.len() + others < self.max_loading
    }

    pub(crate) fn next_wake(&self) -> Micros {
        if !self.queued.is_empty() && self.loading.len() < self.max_loading {
            return 0;
        }
        self.loading.iter().map(|waiting| waiting.stall.until).min().unwrap_or(Micros::MAX)
    }

    fn add(&mut self, now: Micros, account: Account, request: Request) -> Result<(), Refusal> {
        let limit = self.max_bytes;
        let level = Level { total: self.bytes, limit, session_limit: limit / 4 };
        if !self.budget.has_room(account, level) {
            return Err(Refusal::Overloaded);
        }
        let bytes = REQUEST_BYTES + borsh::object_length(&request).unwrap_or(0);
        self.bytes += bytes;
        self.budget.charge(account, bytes);
        self.prepares.extend(as_prepare(account.session, &request));
        let mut waiting = Waiting { account, request, bytes, stall: Stall::default() };
        match waiting.key().map(|key| self.behind.entry(key)) {
            Some(Entry::Occupied(mut others)) => {
                others.get_mut().push_back(waiting);
                return Ok(());
            }
            Some(Entry::Vacant(first)) => drop(first.insert(VecDeque::new())),
            None => {}
        }
        if self.may_load() {
            waiting.stall.go_on(now);
            self.loading.push(waiting);
        } else {
            self.queued.push(account.namespace, waiting);
        }
        Ok(())
    }

    /// Takes out the requests to try now: those that are due, and as many more as the disk has room for.
    fn take_due(&mut self, now: Micros) -> VecDeque<Waiting> {
        let room = self.max_loading.saturating_sub(self.loading.len());
        let due = self.loading.extract_if(.., |waiting| waiting.stall.until <= now);
        due.chain(std::iter::from_fn(|| Some(self.queued.pop()?.1)).take(room)).collect()
    }

    /// The next request for a record, which takes over the wait of one that has left.
    fn next_for(&mut self, key: Key, stall: Stall) -> Option<Waiting> {
        let next = self.behind.get_mut(&key)?.pop_front();
        if next.is_none() {
            self.behind.remove(&key);
        }
        next.map(|waiting| Waiting { stall, ..waiting })
    }
}

impl<S: Storage> Replica<S> {
    /// Handles a request now, or once the records that it needs are in memory.
    pub(crate) fn receive(&mut self, session: SessionId, request: Request) -> Outcome {
        use Request::{Prepare, Write, WriteBack};
        if let Request::Release { id, ballot } = request {
            let released = (session, id, ballot, 0)..=(session, id, ballot, RequestId::MAX);
            self.cold.prepares.extract_if(released, |_| true).for_each(drop);
        }
        // A read is set aside when it is answered, so that it reads its record once.
        let may_be_cold = matches!(request, Prepare { .. } | Write { .. } | WriteBack { .. });
        let Some(account) = may_be_cold.then(|| self.sessions.account(session)).flatten() else {
            return self.request(session, request);
        };
        self.metered(account, |replica| {
            if replica.is_warm(session, &request, replica.cold.may_load())? {
                replica.request(session, request)
            } else {
                replica.set_aside(account, request)
            }
        })
    }

    pub(crate) fn set_aside(&mut self, account: Account, request: Request) -> Outcome {
        self.cold.add(self.now.steady, account, request)?;
        self.counters.cold_reads += 1;
        Ok(())
    }

    /// Handles the requests whose records have come, and has the disk start on others.
    pub(crate) fn resume_cold(&mut self) {
        let now = self.now.steady;
        let mut due = self.cold.take_due(now);
        while let Some(waiting) = due.pop_front() {
            let (key, Waiting { account, request, bytes, mut stall }) = (waiting.key(), waiting);
            let (session, id) = (account.session, request.id().unwrap_or(0));
            // Finding a read's record is not charged, since showing it is.
            let is_read = matches!(request, Request::Read { .. });
            let prepare = as_prepare(session, &request);
            let resume = |replica: &mut Self| {
                if prepare.is_some_and(|prepare| !replica.cold.prepares.contains(&prepare)) {
                    return Ok(None);
                }
                if !replica.is_warm(session, &request, true)? && stall.go_on(now) {
                    return Ok(Some(Waiting { account, request, bytes, stall }));
                }
                replica.request(session, request).map(|()| None)
            };
            let outcome = if is_read { resume(self) } else { self.metered(account, resume) };
            match outcome {
                Ok(Some(waiting)) => self.cold.loading.push(waiting),
                outcome => {
                    prepare.inspect(|prepare| _ = self.cold.prepares.remove(prepare));
                    self.cold.bytes -= bytes;
                    self.cold.budget.release(account, bytes);
                    self.conclude(session, id, outcome.map(drop));
                    due.extend(key.and_then(|key| self.cold.next_for(key, stall)));
                }
            }
        }
    }

    /// Whether `request` can be handled without waiting for the disk. If it `may_load`, the disk
    /// starts on all that it lacks. A wrong answer here costs only time.
    fn is_warm(
        &mut self,
        session: SessionId,
        request: &Request,
        may_load: bool,
    ) -> Result<bool, Damaged> {
        let Some(grant) = self.sessions.get(session).and_then(|open| open.grant.as_ref()) else {
            return Ok(true);
        };
        let (namespace, writes) = (grant.namespace, grant.role == Role::Writer);
        let (id, need) = match request {
            Request::Read { id, want: Want::Value, .. } => (*id, Need::Value),
            Request::Read { id, .. } => (*id, Need::Record),
            Request::WriteBack { record, .. } => {
                (record.key.id, Need::Outrank(record.version.height()))
            }
            Request::Prepare { prepare, .. } if writes && prepare.want != Want::Fingerprint => {
                (prepare.id, Need::Record)
            }
            Request::Write { batch, .. } if writes => {
                let mut needs = Vec::with_capacity(batch.items.len().min(MAX_ITEMS));
                let holds_base = self.records.holds_bases(namespace, batch)?;
                for (index, item) in (0..).zip(batch.items.iter().take(MAX_ITEMS)) {
                    let key = Key { namespace, id: item.id };
                    let outrank = Need::Outrank(item.version.height());
                    // A successor is compared with its own proposal's base, and needs no record.
                    let follows_proposal = item.bid.is_none()
                        && item.version.step > 0
                        && (batch.omitted(index).is_some()
                            || self
                                .acceptor
                                .open
                                .bound(&key)
                                .is_some_and(|base| base < item.version));
                    if !follows_proposal && !holds_base[usize::from(index)] {
                        needs.push((key, item.bid.map_or(outrank, |_| Need::Version)));
                    }
                }
                // The write itself names the items whose records are unreadable.
                let has_all = self.records.has_all(needs.into_iter(), may_load);
                return Ok(Damaged::tolerate(has_all)? != Some(false));
            }
            _ => return Ok(true),
        };
        self.records.has(&Key { namespace, id }, need, may_load)
    }
}
