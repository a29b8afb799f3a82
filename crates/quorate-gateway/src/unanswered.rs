//! The writes that have reached the gateway and have not ended, of all connections.
//!
//! A sender may give up on one, and send a *remedy* on another connection: a settle, an erase or a
//! plain `SET` of its key. The older write must not take effect after that. So the remedy waits for
//! it, or *supersedes* it, which has it refused. A command waits only for those that were received
//! before it, so no two wait for each other.

mod closes;
mod marks;
mod way;

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;
use std::io;
use std::os::fd::BorrowedFd;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use foldhash::fast::RandomState;
use tokio::time::Instant;

use self::closes::Closes;
use self::marks::Marks;
use self::way::Offer;
pub(crate) use self::way::Way;
use crate::steps::StepId;

/// Each ends the writes that those before it end.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Remedy {
    /// A `SET` in a long pipeline. Loads that share keys must not fail each other, so it only
    /// waits for abandoned writes.
    BulkSet,
    /// Most are no remedies, and those of one key must not take turns. So it ends only the writes
    /// that are abandoned or a timeout old.
    Set,
    Erase,
    Settle,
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
    /// By key and connection.
    offers: BTreeMap<(u64, u64), Offer>,
    /// The key, connection and step of each settle or erase that has had to wait.
    waiters: BTreeSet<(u64, u64, StepId)>,
    /// The connections with unparsed input: whether each is abandoned, since when it has that, and its id.
    backlogs: BTreeSet<(bool, Duration, u64)>,
    /// For the writes in that input.
    marks: Marks,
    /// The latest remedies, for the writes that lay in the sockets of a paused thread.
    recent: Marks,
    /// The writes of these connections count as abandoned, although they are not yet listed so.
    closes: Closes,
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
        let oldest = oldest.filter(|it| it.0 == is_abandoned).map_or(Duration::MAX, |it| it.1);
        if is_abandoned { oldest.min(self.closes.oldest()) } else { oldest }
    }

    fn forget_marks(&mut self) {
        self.marks.forget_up_to(self.oldest_backlog(false).min(self.oldest_backlog(true)));
    }
}

/// One connection's part in the table.
pub(crate) struct Sender {
    all: Arc<UnansweredWrites>,
    id: u64,
    is_abandoned: bool,
    /// When its oldest unparsed input was received, if it has any.
    backlog: Option<Duration>,
    /// When the input that is being parsed was read.
    read: Duration,
    /// The same, or when the last write was received if that is later.
    received: Duration,
    /// When that input may have come, if it waited through a pause of the thread.
    earliest: Option<Duration>,
}

impl Sender {
    pub(crate) fn new(all: Arc<UnansweredWrites>) -> Self {
        let (is_abandoned, backlog, read, received, earliest) = Default::default();
        Self {
            id: all.senders.fetch_add(1, Relaxed),
            all,
            is_abandoned,
            backlog,
            read,
            received,
            earliest,
        }
    }

    /// Lets other connections learn from the kernel that the peer of `socket` has closed.
    pub(crate) fn watch(&self, socket: BorrowedFd) -> io::Result<()> {
        self.all.state().closes.watch(self.id, socket)
    }

    fn stop_watching(&self) {
        let mut state = self.all.state();
        state.closes.forget(self.id);
        state.forget_marks();
    }

    /// The time for input that has just been read. A remedy in a backlog keeps that time, so there it must
    /// follow every close so far.
    pub(crate) fn stamp(&self, is_ahead: bool) -> Instant {
        if !is_ahead && self.backlog.is_none() {
            return Instant::now();
        }
        let closes = &mut self.all.state().closes;
        closes.learn_up_to(self.all.origin.elapsed(), self.all.origin);
        // The clock may not have moved since the last close.
        Instant::now() + Duration::from_nanos((!closes.is_empty()).into())
    }

    /// Notes when the next command was read, and how long a `pause` it may have waited through.
    pub(crate) fn receive(&mut self, read: Instant, pause: Duration) {
        let read = read - self.all.origin;
        (self.read, self.received) = (read, self.received.max(read));
        self.earliest = (!pause.is_zero()).then(|| read.saturating_sub(pause));
    }

    /// Enters a write or a settle.
    ///
    /// A thread that was paused reads its sockets in any order. So a write that waited through the pause
    /// is superseded by a remedy that has been read since it began, which may have come later.
    pub(crate) fn add(
        &mut self,
        key: &[u8],
        step: StepId,
        remedy: Option<Remedy>,
        timeout: Duration,
    ) -> Ticket {
        let (key, mut state) = (self.all.hasher.hash_one(key), self.all.state());
        if remedy.is_some() {
            state.closes.learn_up_to(self.read, self.all.origin);
        }
        if self.backlog.is_none() {
            // Under the lock, so that a remedy on another thread either finds this write or has left its mark.
            self.received = self.all.origin.elapsed();
        }
        let (sender, closed) = (self.id, state.closes.time_of(self.id));
        let received = closed.map_or(self.received, |closed| closed.min(self.received));
        let is_abandoned = self.is_abandoned || closed.is_some();
        let place = Place { key, is_abandoned, received, sender, step };
        // In the first case any remedy ends it, and in the second a `SET` does.
        let [is_overtaken, is_overtaken_if_abandoned] = [false, true].map(|is_abandoned| {
            let held = |received| Place { is_abandoned, received, ..place };
            self.earliest.is_some_and(|earliest| state.recent.supersede(held(earliest)))
        });
        let is_superseded = is_overtaken
            || is_abandoned && is_overtaken_if_abandoned
            || (self.backlog.is_some() || closed.is_some()) && state.marks.supersede(place);
        if remedy != Some(Remedy::Settle) && !is_superseded {
            state.writes.insert(place, Write::default());
        }
        if let Some(remedy) = remedy {
            let is_set = remedy <= Remedy::Set;
            let oldest = received.min(state.oldest_backlog(false)).min(state.oldest_backlog(true));
            state.recent.forget_up_to(oldest.saturating_sub(timeout));
            // The other connection's mark must stay, for this one's next write of the key.
            if !(is_overtaken || is_set && is_overtaken_if_abandoned) {
                state.recent.add((key, is_set), (received, sender), !is_set);
            }
        }
        Ticket {
            all: self.all.clone(),
            place,
            is_held: self.earliest.is_some(),
            is_overtaken_if_abandoned,
            has_taken: Cell::new(false),
        }
    }

    /// Call it after each turn of the connection.
    pub(crate) fn set_backlog(&mut self, received: Option<Instant>) {
        if self.backlog.is_none() && received.is_some() {
            // The rest of this turn's last read has become a backlog.
            self.received = self.stamp(true) - self.all.origin;
        }
        self.change(self.is_abandoned, received.map(|received| received - self.all.origin));
        if self.is_abandoned && received.is_none() {
            self.stop_watching();
        }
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
        state.closes.set_busy(self.id, backlog.is_some());
        state.forget_marks();
        (self.is_abandoned, self.backlog) = (is_abandoned, backlog);
        true
    }
}

impl Drop for Sender {
    fn drop(&mut self) {
        self.set_backlog(None);
        self.stop_watching();
    }
}

/// A write's entry. Keep it until the write has ended.
pub(crate) struct Ticket {
    all: Arc<UnansweredWrites>,
    place: Place,
    /// Whether it may have waited through a pause.
    pub(crate) is_held: bool,
    /// Whether it did, and another connection's `SET` was read before it.
    is_overtaken_if_abandoned: bool,
    /// Whether it runs in place of other connections' offers.
    has_taken: Cell<bool>,
}

impl Ticket {
    pub(crate) fn abandon(&mut self) {
        let mut state = self.all.state();
        let write = state.writes.remove(&self.place);
        let write = write.filter(|write| write.is_running || !self.is_overtaken_if_abandoned);
        self.place.is_abandoned = true;
        state.writes.extend(write.map(|write| (self.place, write)));
    }

    /// Notes whether an operation serves the write. Returns false if it has been superseded.
    pub(crate) fn set_running(&self, is_running: bool) -> bool {
        let mut state = self.all.state();
        if !is_running {
            state.end_offers(self.place, self.has_taken.get());
        }
        state.writes.get_mut(&self.place).map(|write| write.is_running = is_running).is_some()
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        let (Place { key, sender, step, .. }, mut state) = (self.place, self.all.state());
        state.writes.remove(&self.place);
        state.waiters.remove(&(key, sender, step));
        state.end_offers(self.place, self.has_taken.get());
    }
}
