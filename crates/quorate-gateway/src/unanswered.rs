//! The writes that have reached the gateway and have not ended, of all connections.
//!
//! A sender may give up on one, and send a *remedy* on another connection: a settle, an erase or a
//! plain `SET` of its key. The older write must not take effect after that. So the remedy waits for
//! it, or *supersedes* it, which has it refused. A command waits only for those that were received
//! before it, so no two wait for each other.

mod marks;

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use foldhash::fast::RandomState;
use tokio::time::Instant;

use self::marks::Marks;
use crate::steps::StepId;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Remedy {
    Settle,
    Erase,
    /// Most are no remedies, and those of one key must not take turns. So it ends only the writes
    /// that are abandoned or a timeout old.
    Set,
    /// A `SET` in a slowed pipeline. Loads that share keys must not fail each other, so it only
    /// waits for abandoned writes.
    SlowedSet,
}

/// It is bounded by what the connections may hold.
pub(crate) struct UnansweredWrites {
    state: Mutex<State>,
    hasher: RandomState,
    origin: Instant,
    senders: AtomicU64,
}

#[derive(Default)]
struct State {
    /// A write that is missing has been superseded.
    writes: BTreeMap<Place, Write>,
    /// The key, connection and step of each settle or erase that has had to wait.
    waiters: BTreeSet<(u64, u64, StepId)>,
    /// The connections with unparsed input: whether each is abandoned, since when it has that, and its id.
    backlogs: BTreeSet<(bool, Duration, u64)>,
    marks: Marks,
}

/// Times count from the table's origin.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Place {
    key: u64,
    /// Whether its connection has ended.
    is_abandoned: bool,
    received: Duration,
    sender: u64,
    step: StepId,
}

#[derive(Default)]
struct Write {
    is_running: bool,
}

impl Default for UnansweredWrites {
    fn default() -> Self {
        let (state, hasher, senders) = Default::default();
        Self { state, hasher, origin: Instant::now(), senders }
    }
}

impl UnansweredWrites {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("never poisoned")
    }
}

impl State {
    /// When the oldest unparsed input of the abandoned connections, or of the others, was received.
    fn oldest_backlog(&self, is_abandoned: bool) -> Duration {
        let oldest = self.backlogs.range((is_abandoned, Duration::ZERO, 0)..).next();
        oldest.filter(|oldest| oldest.0 == is_abandoned).map_or(Duration::MAX, |oldest| oldest.1)
    }
}

/// One connection's part in the table.
pub(crate) struct Sender {
    all: Arc<UnansweredWrites>,
    id: u64,
    is_abandoned: bool,
    /// When its oldest unparsed input was received, if it has any.
    backlog: Option<Duration>,
}

impl Sender {
    pub(crate) fn new(all: Arc<UnansweredWrites>) -> Self {
        Self { id: all.senders.fetch_add(1, Relaxed), all, is_abandoned: false, backlog: None }
    }

    /// Enters a write, or a settle if it `changes_nothing`.
    pub(crate) fn add(
        &self,
        key: &[u8],
        received: Instant,
        step: StepId,
        changes_nothing: bool,
    ) -> Ticket {
        let Self { all, id: sender, is_abandoned, backlog } = self;
        let (key, received) = (all.hasher.hash_one(key), received - all.origin);
        let place = Place { key, is_abandoned: *is_abandoned, received, sender: *sender, step };
        let mut state = all.state();
        let is_superseded = backlog.is_some() && state.marks.supersede(place);
        if !changes_nothing && !is_superseded {
            state.writes.insert(place, Write::default());
        }
        Ticket { all: all.clone(), place }
    }

    pub(crate) fn set_backlog(&mut self, received: Option<Instant>) {
        self.change(self.is_abandoned, received.map(|received| received - self.all.origin));
    }

    /// Notes that the connection has ended. Returns whether that is news.
    pub(crate) fn abandon(&mut self) -> bool {
        self.change(true, self.backlog)
    }

    fn change(&mut self, is_abandoned: bool, backlog: Option<Duration>) -> bool {
        if (is_abandoned, backlog) == (self.is_abandoned, self.backlog) {
            return false;
        }
        let mut state = self.all.state();
        self.backlog.map(|since| state.backlogs.remove(&(self.is_abandoned, since, self.id)));
        state.backlogs.extend(backlog.map(|since| (is_abandoned, since, self.id)));
        let oldest = state.oldest_backlog(false).min(state.oldest_backlog(true));
        state.marks.forget_up_to(oldest);
        (self.is_abandoned, self.backlog) = (is_abandoned, backlog);
        true
    }
}

impl Drop for Sender {
    fn drop(&mut self) {
        self.set_backlog(None);
    }
}

/// A write's entry. Keep it until the write has ended.
pub(crate) struct Ticket {
    all: Arc<UnansweredWrites>,
    place: Place,
}

impl Ticket {
    pub(crate) fn abandon(&mut self) {
        let mut state = self.all.state();
        let write = state.writes.remove(&self.place);
        self.place.is_abandoned = true;
        state.writes.extend(write.map(|write| (self.place, write)));
    }

    /// Notes whether an operation serves the write. Returns false if it has been superseded.
    pub(crate) fn set_running(&self, is_running: bool) -> bool {
        let mut state = self.all.state();
        state.writes.get_mut(&self.place).map(|write| write.is_running = is_running).is_some()
    }

    /// Ends the writes that this `remedy` must follow. Returns false if it has to wait for one.
    ///
    /// It supersedes those that have not started within half a timeout, so a peer that stops
    /// reading its replies holds no key.
    pub(crate) fn clear_way(&self, remedy: Remedy, now: Instant, timeout: Duration) -> bool {
        let (own, now, mut state) = (self.place, now - self.all.origin, self.all.state());
        let until = |is_abandoned: bool| match remedy {
            Remedy::Set if !is_abandoned => own.received.saturating_sub(timeout),
            Remedy::SlowedSet if !is_abandoned => Duration::ZERO,
            _ => own.received,
        };
        let earlier = [false, true].into_iter().flat_map(|is_abandoned| {
            let first = Place { key: own.key, is_abandoned, ..Place::default() };
            state.writes.range(first..Place { received: until(is_abandoned), ..first })
        });
        let mut superseded = Vec::new();
        let mut others = earlier.filter(|(place, _)| place.sender != own.sender);
        let is_clear = others.all(|(place, write)| {
            let is_young = now < place.received + timeout / 2;
            if !is_young && !write.is_running && remedy != Remedy::SlowedSet {
                superseded.push(*place);
                return true;
            }
            // Pipelines that wait go together, or a crowd of them would take a round each.
            let ahead = (place.key, place.sender, 0)..=(place.key, place.sender, place.step);
            is_young && !place.is_abandoned && state.waiters.range(ahead).next().is_some()
        });
        superseded.iter().for_each(|place| _ = state.writes.remove(place));
        if !is_clear {
            if matches!(remedy, Remedy::Settle | Remedy::Erase) {
                state.waiters.insert((own.key, own.sender, own.step));
            }
        } else if remedy != Remedy::SlowedSet {
            for is_abandoned in [false, true] {
                if state.oldest_backlog(is_abandoned) < until(is_abandoned) {
                    let is_required = remedy != Remedy::Set;
                    state.marks.add((own.key, is_abandoned), until(is_abandoned), is_required);
                }
            }
        }
        is_clear
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        let (Place { key, sender, step, .. }, mut state) = (self.place, self.all.state());
        state.writes.remove(&self.place);
        state.waiters.remove(&(key, sender, step));
    }
}
