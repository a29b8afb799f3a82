//! Lets one call at a time spill a key, while the others go on appending to its head.

use std::collections::HashMap;

use quorate_protocol::time::{Micros, Now};

use super::lock;
use crate::Client;

/// A spill holds up a hot key's other writes. So the next waits for this many times as long as it took, unless
/// the head grows past that size.
const REST: (Micros, usize) = (8, 32 << 10);
/// Callers pace their writes as updates, so only this many at once become transactions by choice.
const MOST_TAKEN: usize = 64;

#[derive(Default)]
pub(super) struct Turns {
    /// Until when each key rests, or `None` while it is being spilled.
    keys: HashMap<Vec<u8>, Option<Micros>>,
    taken: usize,
}

impl Turns {
    pub(super) fn is_free(&self, name: &[u8], bytes: usize) -> bool {
        let is_over = |until| bytes > REST.1 || until <= Now::read().steady;
        self.taken < MOST_TAKEN && self.keys.get(name).is_none_or(|rest| rest.is_some_and(is_over))
    }
}

/// Says that a call is about to spill a key.
pub(super) struct Turn {
    client: Client,
    name: Vec<u8>,
    began: Micros,
}

impl Turn {
    /// `None` if another call has it.
    pub(super) fn take(client: &Client, name: &[u8]) -> Option<Self> {
        let (Turns { keys, taken }, began) =
            (&mut *lock(&client.lists().turns), Now::read().steady);
        if keys.len() == keys.capacity() {
            keys.retain(|_, rest| rest.is_none_or(|until| began < until));
            keys.reserve(keys.len());
        }
        let is_first = keys.insert(name.into(), None) != Some(None);
        *taken += usize::from(is_first);
        is_first.then(|| Self { client: client.clone(), name: name.into(), began })
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let (now, name) = (Now::read().steady, std::mem::take(&mut self.name));
        let mut turns = lock(&self.client.lists().turns);
        turns.taken -= 1;
        turns.keys.insert(name, Some(now + REST.0 * (now - self.began)));
    }
}
