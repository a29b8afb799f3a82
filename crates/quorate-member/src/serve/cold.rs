//! Reads whose tops are not in memory wait here, so that the disk holds up no other requests.
//!
//! The store fetches in the background and says nothing when it is done, so each read is tried again, at
//! growing intervals. Reads of one key share one wait, so a crowd on one key holds up no others.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};

use super::reads::{Load, Query};
use crate::session::budget::{Budget, Level};
use crate::session::round_robin::RoundRobin;
use quorate_protocol::limits::Limits;
use quorate_protocol::record::Key;
use quorate_protocol::time::{MILLISECOND, Micros};
use quorate_protocol::wire::Refusal;

/// What a read counts as.
const READ_BYTES: usize = 4096;
const FIRST_RETRY: Micros = 100;
/// After this long it waits for the disk, since only such a read reports an error. It is
/// well below any timeout, or a request that is sent again would wait anew for ever.
const PATIENCE: Micros = 100 * MILLISECOND;

/// A wait for the disk to bring a record.
#[derive(Clone, Copy, Default)]
pub(crate) struct Stall {
    since: Option<Micros>,
    /// When to try again.
    pub(crate) until: Micros,
}

impl Stall {
    /// Notes a try that failed. Returns false once it is time for a read that waits.
    pub(crate) fn go_on(&mut self, now: Micros) -> bool {
        let age = now.saturating_sub(*self.since.get_or_insert(now));
        self.until = if age < PATIENCE { now + FIRST_RETRY.max(age / 2) } else { 0 };
        age < PATIENCE
    }
}

#[derive(Clone, Copy)]
pub(super) struct Waiting {
    pub(super) query: Query,
    pub(super) stall: Stall,
}

pub(super) struct Cold {
    loading: Vec<Waiting>,
    /// The disk has not begun on these.
    queued: RoundRobin<Waiting>,
    /// For each key of a loading or queued read, the later reads of it.
    behind: BTreeMap<Key, VecDeque<Query>>,
    bytes: usize,
    budget: Budget,
    max_loading: usize,
    max_bytes: usize,
}

impl Cold {
    pub(super) fn new(limits: &Limits) -> Self {
        Self {
            loading: Vec::new(),
            queued: RoundRobin::default(),
            behind: BTreeMap::new(),
            bytes: 0,
            budget: Budget::default(),
            max_loading: limits.cold_reads,
            max_bytes: limits.cold_bytes,
        }
    }

    /// What a new read may ask of the disk, after so many others that have yet to be set aside.
    pub(super) fn load_after(&self, others: usize) -> Load {
        let has_room = self.queued.is_empty() && self.loading.len() + others < self.max_loading;
        if has_room { Load::InBackground } else { Load::Never }
    }

    pub(super) fn next_wake(&self) -> Micros {
        if !self.queued.is_empty() && self.loading.len() < self.max_loading {
            return 0;
        }
        self.loading.iter().map(|waiting| waiting.stall.until).min().unwrap_or(Micros::MAX)
    }

    pub(super) fn add(&mut self, now: Micros, query: Query) -> Result<(), Refusal> {
        let (account, limit) = (query.account(), self.max_bytes);
        let level = Level { total: self.bytes, limit, session_limit: limit / 4 };
        if !self.budget.has_room(account, level) {
            return Err(Refusal::Overloaded);
        }
        self.bytes += READ_BYTES;
        self.budget.charge(account, READ_BYTES);
        match self.behind.entry(query.key) {
            Entry::Occupied(mut others) => {
                others.get_mut().push_back(query);
                return Ok(());
            }
            Entry::Vacant(first) => drop(first.insert(VecDeque::new())),
        }
        let mut waiting = Waiting { query, stall: Stall::default() };
        if self.load_after(0) == Load::Never {
            self.queued.push(account.namespace, waiting);
        } else {
            waiting.stall.go_on(now);
            self.loading.push(waiting);
        }
        Ok(())
    }

    /// Takes out the reads to try now: those that are due, and as many more as the disk has room for.
    pub(super) fn take_due(&mut self, now: Micros) -> VecDeque<Waiting> {
        let room = self.max_loading.saturating_sub(self.loading.len());
        let due = self.loading.extract_if(.., |waiting| waiting.stall.until <= now);
        due.chain(std::iter::from_fn(|| Some(self.queued.pop()?.1)).take(room)).collect()
    }

    /// Returns one of those, whose top has yet to come.
    pub(super) fn put_back(&mut self, waiting: Waiting) {
        self.loading.push(waiting);
    }

    /// Forgets one that has ended. Returns the next read of its key, which takes over its wait.
    pub(super) fn finish(&mut self, Waiting { query, stall }: Waiting) -> Option<Waiting> {
        self.bytes -= READ_BYTES;
        self.budget.release(query.account(), READ_BYTES);
        let next = self.behind.get_mut(&query.key)?.pop_front();
        if next.is_none() {
            self.behind.remove(&query.key);
        }
        next.map(|query| Waiting { query, stall })
    }
}
