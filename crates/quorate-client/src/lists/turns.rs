//! Lets one call at a time spill a key, while the others go on appending to its head.

use std::collections::HashMap;

use quorate_protocol::time::{Micros, Now};

use super::lock;
use crate::Client;

/// A spill holds up a hot key's other writes. So the next waits for this many times as long as it took, unless
/// the head grows past that size.
const REST: (Micros, usize) = (8, 32 << 10);

/// Until when each key rests, or `None` while it is being spilled.
#[derive(Default)]
pub(super) struct Turns(HashMap<Vec<u8>, Option<Micros>>);

impl Turns {
    pub(super) fn is_free(&self, name: &[u8], bytes: usize) -> bool {
        let is_over = |until| bytes > REST.1 || until <= Now::read().steady;
        self.0.get(name).is_none_or(|rest| rest.is_some_and(is_over))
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
        let (Turns(turns), began) = (&mut *lock(&client.lists().turns), Now::read().steady);
        if turns.len() == turns.capacity() {
            turns.retain(|_, rest| rest.is_none_or(|until| began < until));
        }
        let is_first = turns.insert(name.into(), None) != Some(None);
        is_first.then(|| Self { client: client.clone(), name: name.into(), began })
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let (now, name) = (Now::read().steady, std::mem::take(&mut self.name));
        lock(&self.client.lists().turns).0.insert(name, Some(now + REST.0 * (now - self.began)));
    }
}
