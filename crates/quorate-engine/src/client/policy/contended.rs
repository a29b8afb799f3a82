//! The keys on which reads have lately raced one write after another.
//!
//! A lookup's column shows only each member's top. A read of one key also brings the last certified write,
//! which is often current. So reads of these keys leave the columns out, and ask everyone for the value.

use quorate_protocol::record::Id;
use quorate_protocol::table::{Table, table};
use quorate_protocol::time::{MILLISECOND, Micros};

/// Longer ciphertexts are not worth having from every member.
pub(crate) const LONGEST_VALUE: usize = 4096;
const REMEMBERED_FOR: Micros = 250 * MILLISECOND;
const MAX_KEYS: usize = 256;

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
