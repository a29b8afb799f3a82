//! Requests that need a record which is not in memory wait here, so that the disk holds up no others.
//!
//! A request is set aside before any of it is acted on, and is later handled as if it had just come.
//! To the protocol that is only a slow network. The store fetches in the background and says nothing
//! when it is done, so each request is tried again, at growing intervals.

use std::collections::{BTreeMap, VecDeque};

use super::records::Need;
use super::{Outcome, Replica, SessionId};
use crate::batch::MAX_ITEMS;
use crate::credential::Role;
use crate::record::Key;
use crate::storage::{Damaged, Storage};
use crate::time::{MILLISECOND, Micros};
use crate::wire::{Refusal, Request, Want};

/// How many requests the disk works for at once. With its queue full, even starting a read waits.
const MAX_LOADING: usize = 128;
/// The most bytes that wait. One session gets a quarter.
const MAX_BYTES: usize = 64 << 20;
/// What a request counts as, beyond its length.
const REQUEST_BYTES: usize = 4096;
const FIRST_RETRY: Micros = 100;
/// After this long it waits for the disk, since only such a read reports an error. It is
/// well below any timeout, or a request that is sent again would wait anew for ever.
const PATIENCE: Micros = 100 * MILLISECOND;
/// How many more records repair has the disk start on, when it must wait for one.
pub(super) const READ_AHEAD: usize = 32;

/// A wait for the disk to bring a record.
#[derive(Clone, Copy, Default)]
pub(super) struct Stall {
    since: Option<Micros>,
    /// When to try again.
    pub(super) until: Micros,
}

impl Stall {
    pub(super) fn has_begun(&self) -> bool {
        self.since.is_some()
    }

    /// Notes a try that failed. Returns false once it is time for a read that waits.
    pub(super) fn go_on(&mut self, now: Micros) -> bool {
        let age = now.saturating_sub(*self.since.get_or_insert(now));
        self.until = if age < PATIENCE { now + FIRST_RETRY.max(age / 2) } else { 0 };
        age < PATIENCE
    }

    /// Moves on to the next record of a series. Patience that has run out does not come back.
    pub(super) fn advance(&mut self) {
        if std::mem::take(&mut self.until) > 0 {
            self.since = None;
        }
    }
}

struct Waiting {
    session: SessionId,
    request: Request,
    bytes: usize,
    stall: Stall,
}

#[derive(Default)]
pub(super) struct Cold {
    loading: Vec<Waiting>,
    /// The disk has not begun on these.
    queued: VecDeque<Waiting>,
    bytes: usize,
    bytes_of: BTreeMap<SessionId, usize>,
}

impl Cold {
    /// Whether a request that has just come may have the disk start on a record.
    pub(super) fn may_load(&self) -> bool {
        self.queued.is_empty() && self.loading.len() < MAX_LOADING
    }

    pub(super) fn next_wake(&self) -> Micros {
        if !self.queued.is_empty() && self.loading.len() < MAX_LOADING {
            return 0;
        }
        self.loading.iter().map(|waiting| waiting.stall.until).min().unwrap_or(Micros::MAX)
    }

    fn add(&mut self, now: Micros, session: SessionId, request: Request) -> Result<(), Refusal> {
        // A session with nothing waiting gets some more room, so a flood starves nobody else.
        let has_room = match self.bytes_of.get(&session) {
            Some(&own) => own < MAX_BYTES / 4 && self.bytes < MAX_BYTES,
            None => self.bytes < 2 * MAX_BYTES,
        };
        if !has_room {
            return Err(Refusal::Overloaded);
        }
        let bytes = REQUEST_BYTES + borsh::object_length(&request).unwrap_or(0);
        self.bytes += bytes;
        *self.bytes_of.entry(session).or_default() += bytes;
        let mut waiting = Waiting { session, request, bytes, stall: Stall::default() };
        if self.may_load() {
            waiting.stall.go_on(now);
            self.loading.push(waiting);
        } else {
            self.queued.push_back(waiting);
        }
        Ok(())
    }

    fn credit(&mut self, session: SessionId, bytes: usize) {
        self.bytes -= bytes;
        if let Some(left @ 1..) = self.bytes_of.remove(&session).map(|own| own - bytes) {
            self.bytes_of.insert(session, left);
        }
    }
}

impl<S: Storage> Replica<S> {
    /// Handles a request now, or once the records that it needs are in memory.
    pub(super) fn receive(&mut self, session: SessionId, request: Request) -> Outcome {
        // A read is set aside when it is answered, so that it reads its record once.
        let is_read = matches!(request, Request::Read { .. });
        if is_read || self.is_warm(session, &request, self.cold.may_load())? {
            self.request(session, request)
        } else {
            self.set_aside(session, request)
        }
    }

    pub(super) fn set_aside(&mut self, session: SessionId, request: Request) -> Outcome {
        self.cold.add(self.now.steady, session, request)?;
        self.counters.cold_reads += 1;
        Ok(())
    }

    /// Handles the requests whose records have come, and has the disk start on others.
    pub(super) fn resume_cold(&mut self) {
        let (now, Cold { loading, queued, .. }) = (self.now.steady, &mut self.cold);
        let room = MAX_LOADING.saturating_sub(loading.len()).min(queued.len());
        let due = loading.extract_if(.., |waiting| waiting.stall.until <= now);
        for mut waiting in due.chain(queued.drain(..room)).collect::<Vec<_>>() {
            let is_warm = self.is_warm(waiting.session, &waiting.request, true);
            if is_warm == Ok(false) && waiting.stall.go_on(now) {
                self.cold.loading.push(waiting);
                continue;
            }
            let Waiting { session, request, bytes, .. } = waiting;
            self.cold.credit(session, bytes);
            let id = request.id().unwrap_or(0);
            let outcome = is_warm.map_err(Into::into).and_then(|_| self.request(session, request));
            self.conclude(session, id, outcome);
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
            Request::Read { id, .. } => (*id, Need::Record),
            Request::WriteBack { record, .. } => {
                (record.key.id, Need::Outrank(record.version.height()))
            }
            Request::Probe { id, height, .. } if writes => (*id, Need::Header(*height)),
            Request::Prepare { prepare, .. } if writes && prepare.want != Want::Fingerprint => {
                (prepare.id, Need::Record)
            }
            Request::Write { batch, .. } if writes => {
                let needs = batch.items.iter().take(MAX_ITEMS).map(|item| {
                    let outrank = Need::Outrank(item.version.height());
                    (Key { namespace, id: item.id }, item.bid.map_or(outrank, |_| Need::Version))
                });
                return self.records.has_all(needs, may_load);
            }
            _ => return Ok(true),
        };
        self.records.has(&Key { namespace, id }, need, may_load)
    }
}
