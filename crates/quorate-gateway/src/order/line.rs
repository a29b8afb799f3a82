//! Lets a command wait for the earlier writes that its cutoff would refuse. No promise rests on this.
//!
//! A client runs a key's updates in the order in which it gets them, and likewise its transactions. So
//! an update leaves the line as it starts. A transaction stays until it ends, since an update would
//! overtake it, and holds up no other transaction. A script on one key may run as either, and holds up both.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::Waker;

use foldhash::fast::RandomState;
use quorate_protocol::time::Micros;

use super::{Reach, Received, Sender};

/// A key's hash, a time of receipt and a connection.
type Place = (u64, Micros, u64);

/// It is bounded by what the connections may hold.
#[derive(Default)]
pub(super) struct Line {
    /// Split by key, so that threads seldom wait for each other.
    shards: [Mutex<BTreeMap<Place, Writes>>; 32],
    hasher: RandomState,
}

/// The writes of one key that a connection has read together.
struct Writes {
    sender: Arc<Sender>,
    received: Received,
    waiting: usize,
    transacting: usize,
    /// Whether one waits for others in the line. Its connection may be about to close, so none passes it.
    is_held: bool,
    /// Of the connections that wait for them.
    wakers: Vec<Waker>,
}

/// Why a command should not start yet.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Blocker {
    /// A closed connection is about to read its last input. Nothing wakes the command once it has.
    Unread,
    Writes {
        /// When the first of them was received.
        first: Micros,
        /// Whether that is running, and so ends within its timeout.
        is_running: bool,
    },
}

/// A write's place in the line, which it leaves when this is dropped.
pub(crate) struct Ticket {
    sender: Arc<Sender>,
    place: Place,
    is_waiting: bool,
    is_transacting: bool,
}

impl Line {
    fn writes(&self, key: u64) -> MutexGuard<'_, BTreeMap<Place, Writes>> {
        self.shards[key as usize % self.shards.len()].lock().expect("never poisoned")
    }
}

impl Sender {
    pub(crate) fn enter(self: &Arc<Self>, key: &[u8], received: Received) -> Ticket {
        let line = &self.all.line;
        let place = (line.hasher.hash_one(key), received.at, self.id);
        let new = || {
            let (waiting, transacting, is_held, wakers) = Default::default();
            Writes { sender: self.clone(), received, waiting, transacting, is_held, wakers }
        };
        line.writes(place.0).entry(place).or_insert_with(new).waiting += 1;
        Ticket { sender: self.clone(), place, is_waiting: true, is_transacting: false }
    }

    /// What a command of this `reach` should wait for. `waker` is woken when the last of that moves.
    pub(crate) fn blocker(
        &self,
        (key, received, reach): (&[u8], Received, Reach),
        is_transaction: bool,
        waker: &Waker,
    ) -> Option<Blocker> {
        if self.follows_unread(received.at) {
            return Some(Blocker::Unread);
        }
        let (key, own) = (self.all.line.hasher.hash_one(key), self.write(received));
        let mut line = self.all.line.writes(key);
        let earlier = line.range_mut((key, 0, 0)..(key, received.at, 0)).map(|(_, writes)| writes);
        let mut blockers = earlier.filter(|it| {
            it.sender.id != self.id
                && (it.waiting > 0 || !is_transaction)
                && it.received.earliest
                    < own.ends_before(reach, it.is_held || it.sender.is_given_up(it.received))
        });
        let first = blockers.next()?;
        let blocker =
            Blocker::Writes { first: first.received.at, is_running: first.transacting > 0 };
        let last = blockers.next_back().unwrap_or(first);
        if !last.wakers.iter().any(|known| known.will_wake(waker)) {
            last.wakers.push(waker.clone());
        }
        Some(blocker)
    }
}

impl Ticket {
    /// Notes that its call has started. One that `may_update` counts as waiting too.
    pub(crate) fn transact(&mut self, may_update: bool) {
        if !std::mem::replace(&mut self.is_transacting, true) {
            self.is_waiting = may_update;
            self.change(|it| {
                it.waiting -= usize::from(!may_update);
                it.transacting += 1;
            });
        }
    }

    /// Notes that its call was not applied, and it must start again.
    pub(crate) fn wait_again(&mut self) {
        let (was_waiting, was_transacting) = (self.is_waiting, self.is_transacting);
        (self.is_waiting, self.is_transacting) = (true, false);
        self.change(|it| {
            it.waiting += usize::from(!was_waiting);
            it.transacting -= usize::from(was_transacting);
        });
    }

    pub(crate) fn hold(&self) {
        self.sender
            .all
            .line
            .writes(self.place.0)
            .entry(self.place)
            .and_modify(|writes| writes.is_held = true);
    }

    fn change(&self, change: impl FnOnce(&mut Writes)) {
        let mut line = self.sender.all.line.writes(self.place.0);
        let writes = line.get_mut(&self.place).expect("it stays while it has a ticket");
        change(writes);
        writes.is_held = false;
        let wakers = std::mem::take(&mut writes.wakers);
        if writes.waiting + writes.transacting == 0 {
            line.remove(&self.place);
        }
        drop(line);
        wakers.into_iter().for_each(Waker::wake);
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.change(|it| {
            it.waiting -= usize::from(self.is_waiting);
            it.transacting -= usize::from(self.is_transacting);
        });
    }
}
