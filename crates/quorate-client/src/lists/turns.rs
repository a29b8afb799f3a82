//! Lets one call at a time spill a key, while the others go on appending to its head.
//!
//! Once the head is full they wait for that call, and the key has a *crowd*. Only so many calls of a crowd
//! run at once, since each that finds the head full has run for nothing.

use std::sync::{Arc, Weak};

use foldhash::HashMap;
use futures_channel::oneshot;
use quorate_commands::PageId;
use quorate_protocol::time::{Micros, Now, SECOND};
use tokio::sync::Semaphore;

use super::lock;
use crate::Client;

/// A spill holds up a hot key's updates. So an update makes the next only after this many times as long as it
/// took, unless the head grows past that size.
const REST: (Micros, usize) = (8, 32 << 10);
/// Callers pace their writes as updates, so only this many at once become transactions by choice. A transaction
/// spills only as many lists by choice, since its keys are limited.
pub(super) const MOST_TAKEN: usize = 64;
/// A list is busy for this long after a spill.
const BUSY: Micros = 2 * SECOND;
/// How many calls of a crowd run at once.
const SEATS: usize = 512;

/// Has a permit, or *seat*, for each call that may run.
pub(super) type Crowd = Arc<Semaphore>;

#[derive(Default)]
pub(super) struct Turns {
    keys: HashMap<Vec<u8>, Key>,
    taken: usize,
}

#[derive(Default)]
struct Key {
    state: State,
    crowd: Weak<Semaphore>,
    busy_until: Micros,
    /// The spill that the next call is to make.
    planned: Option<Intention>,
}

/// What a call means to do with one list.
#[derive(Default)]
pub(super) struct Intention {
    /// Absent until a free one has been found.
    pub(super) slot: Option<u32>,
    /// The pages to write, whatever slot they name.
    pub(super) pages: Vec<PageId>,
    pub(super) bytes: usize,
    pub(super) seed: u64,
    pub(super) tries: usize,
    /// Whether it is a copy that can't share its pages.
    pub(super) is_detached: bool,
}

#[derive(Default)]
enum State {
    /// It is due, and the calls that found so had no time to spill it.
    #[default]
    Wanted,
    /// It is being spilled. Dropping these wakes the calls that wait, if any may.
    Taken(Option<Vec<oneshot::Sender<()>>>),
    RestsUntil(Micros),
}

/// What a call that has found a head full waits for.
pub(super) struct Wait {
    pub(super) spill: oneshot::Receiver<()>,
    pub(super) crowd: Crowd,
}

impl Turns {
    /// Whether a call that writes so many `bytes` may spill a key. A transaction's spill only adds keys to an
    /// attempt, so it need not rest.
    pub(super) fn is_free(&self, name: &[u8], bytes: usize, is_update: bool) -> bool {
        let is_free = |key: &Key| match key.state {
            State::Wanted => true,
            State::Taken(_) => false,
            State::RestsUntil(until) => !is_update || bytes > REST.1 || until <= Now::read().steady,
        };
        (!is_update || self.taken < MOST_TAKEN) && self.keys.get(name).is_none_or(is_free)
    }

    /// Leaves a spill to the next call that begins. In a standing queue, only that one has time for it.
    pub(super) fn want(&mut self, name: &[u8]) {
        if let state @ State::RestsUntil(_) = &mut self.key(name).state {
            *state = State::Wanted;
        }
    }

    /// Leaves a busy list's spill to the next call, which then has its keys from the start. Returns false if the
    /// list is not busy, or `plan` gives nothing.
    pub(super) fn leave(&mut self, name: &[u8], plan: impl FnOnce() -> Option<Intention>) -> bool {
        let is_busy = |key: &&mut Key| Now::read().steady < key.busy_until;
        let Some(key) = self.keys.get_mut(name).filter(is_busy) else { return false };
        key.planned = key.planned.take().or_else(plan);
        key.planned.is_some()
    }

    /// Takes the spill that has been left.
    pub(super) fn take_planned(&mut self, name: &[u8]) -> Option<Intention> {
        self.keys.get_mut(name)?.planned.take()
    }

    pub(super) fn is_wanted(&self, name: &[u8]) -> bool {
        self.taken < MOST_TAKEN
            && self.keys.get(name).is_some_and(|key| matches!(key.state, State::Wanted))
    }

    pub(super) fn crowd(&self, name: &[u8]) -> Option<Crowd> {
        self.keys.get(name)?.crowd.upgrade()
    }

    /// `None` unless a spill is under way that can be waited for.
    pub(super) fn wait(&mut self, name: &[u8]) -> Option<Wait> {
        let Key { state: State::Taken(Some(waiters)), crowd: kept, .. } =
            self.keys.get_mut(name)?
        else {
            return None;
        };
        let ((waiter, spill), new) = (oneshot::channel(), || Semaphore::new(SEATS).into());
        let crowd = kept.upgrade().unwrap_or_else(new);
        *kept = Arc::downgrade(&crowd);
        waiters.push(waiter);
        Some(Wait { spill, crowd })
    }

    /// Gives whether the turn has priority, if it was free.
    fn take(&mut self, name: &[u8], (is_prompt, is_admitted): (bool, bool)) -> Option<bool> {
        match &mut self.key(name).state {
            State::Taken(_) => return None,
            state => *state = State::Taken(is_prompt.then(Vec::new)),
        }
        self.taken += usize::from(!is_admitted);
        Some(is_admitted || self.taken <= MOST_TAKEN)
    }

    fn key(&mut self, name: &[u8]) -> &mut Key {
        if self.keys.len() == self.keys.capacity() {
            let now = Now::read().steady;
            self.keys.retain(|_, key| match key.state {
                State::Taken(_) => true,
                State::RestsUntil(until) if now < until => true,
                _ => key.crowd.strong_count() > 0 || now < key.busy_until,
            });
            self.keys.reserve(self.keys.len());
        }
        self.keys.entry(name.into()).or_default()
    }
}

/// Says that a call is about to spill a key.
pub(super) struct Turn {
    client: Client,
    pub(super) name: Vec<u8>,
    began: Micros,
    /// Whether its call has waited in line already, and so is not counted.
    is_admitted: bool,
    /// Whether it passes the calls that wait. Of those that are counted, only a few do.
    pub(super) has_priority: bool,
}

impl Turn {
    /// `None` if another call has it. Others wait only for a call that `is_prompt`.
    pub(super) fn take(
        client: &Client,
        name: &[u8],
        (is_prompt, is_admitted): (bool, bool),
    ) -> Option<Self> {
        let has_priority = lock(&client.lists().turns).take(name, (is_prompt, is_admitted))?;
        let (client, began) = (client.clone(), Now::read().steady);
        Some(Self { client, name: name.into(), began, is_admitted, has_priority })
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let (now, mut turns) = (Now::read().steady, lock(&self.client.lists().turns));
        turns.taken -= usize::from(!self.is_admitted);
        let key = turns.key(&self.name);
        (key.state, key.busy_until) =
            (State::RestsUntil(now + REST.0 * (now - self.began)), now + BUSY);
    }
}

#[test]
fn the_spills_of_many_transactions_wait_in_no_line_and_leave_room_for_those_of_updates() {
    let mut turns = Turns::default();
    assert!((0..999u32).all(|key| turns.take(&key.to_le_bytes(), (true, true)) == Some(true)));
    assert!(turns.is_free(b"k", 0, true) && !turns.is_free(&[0; 4], 0, false));
    let passing = (0..99).filter(|key| turns.take(&[*key], (true, false)) == Some(true)).count();
    assert!(passing == MOST_TAKEN && !turns.is_free(b"key", 0, true));
}
