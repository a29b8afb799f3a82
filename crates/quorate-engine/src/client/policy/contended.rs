//! The keys on which reads have lately raced one write after another.
//!
//! A lookup's column shows only each member's top. A read of one key also brings the last certified write,
//! which is often current. So an idle client's reads of these keys leave the columns out, and ask everyone for the
//! value. A busy client takes a second look instead, which costs a round and far less work.

use crate::client::Cipher;
use crate::client::context::Context;
use quorate_protocol::map::GroupId;
use quorate_protocol::record::Id;
use quorate_protocol::table::{Table, table};
use quorate_protocol::time::{MILLISECOND, Micros};
use quorate_protocol::wire::MANY_READS;

/// Longer ciphertexts are not worth having from every member.
pub(crate) const LONGEST_VALUE: usize = 4096;
const REMEMBERED_FOR: Micros = 250 * MILLISECOND;
const MAX_KEYS: usize = 256;

/// A lookup is busy if it has a key for each so much of the distance, and at least so many.
const BUSY: (Micros, usize) = (250, 8);

impl<C: Cipher> Context<C> {
    /// Whether a lookup of so many keys should save work where a smaller one would save a round.
    pub(crate) fn is_busy(&mut self, group: GroupId, keys: usize) -> bool {
        let least = (self.group(group).ranking.distance / BUSY.0) as usize;
        keys >= least.clamp(BUSY.1, MANY_READS).min(self.tuning.large_lookup)
    }
}

/// When each stops counting.
pub(crate) struct Contended(Table<Id, Micros>);

impl Contended {
    pub(crate) fn new(seed: u64) -> Self {
        Self(table(seed))
    }

    pub(crate) fn contains(&self, now: Micros, id: &Id) -> bool {
        self.0.get(id).is_some_and(|&until| now < until)
    }

    pub(crate) fn insert(&mut self, now: Micros, id: Id) {
        self.0.retain(|other, until| now < *until && *other != id);
        if self.0.len() < MAX_KEYS {
            self.0.insert(id, now + REMEMBERED_FOR);
        }
    }
}
