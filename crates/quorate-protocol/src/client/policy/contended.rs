//! The keys on which reads have lately raced one write after another.
//!
//! A read ends in two rounds if its first brings 2f+1 answers that it can order. Asking
//! for fingerprints does not ensure that: one liar or laggard leaves it short, and by the
//! second round the others have moved on. So reads of these keys ask everyone for the whole record.

use crate::record::Id;
use crate::table::{Table, table};
use crate::time::{MILLISECOND, Micros};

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
