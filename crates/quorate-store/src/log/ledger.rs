//! What the newest checkpoint, and the frames after it, say of the whole log.

use std::collections::BTreeMap;

use quorate_protocol::storage::Position;

use super::frame::{Meta, Seal};
use super::marks::Marks;
use super::retention::{Retention, Scope};
use super::state::{self, Notes};
use crate::name::Name;

#[derive(Default)]
pub struct Ledger {
    pub notes: Notes,
    pub keys: u64,
    pub retention: Retention,
    pub marks: Marks,
    /// The sealed segments, by number.
    pub sealed: BTreeMap<u64, Seal>,
    /// The retired segments whose files may not be gone yet.
    retired: Vec<Seal>,
    /// It comes from the format `log-1`, whose seals have only a number and a length.
    pub is_log1: bool,
}

/// What a ledger makes of a file that is older than the newest segment.
#[derive(PartialEq, Eq)]
pub enum Verdict {
    Sealed,
    Retired(Seal),
    Unknown,
}

impl Ledger {
    pub fn replay(&mut self, metas: &[(Position, Meta)]) {
        for (position, meta) in metas {
            if let Some(checkpoint) = &meta.checkpoint {
                self.notes.clear();
                self.marks = Marks::default();
                self.keys = checkpoint.keys;
                self.retention = checkpoint.retention.clone();
                self.sealed = checkpoint.sealed.iter().map(|seal| (seal.number, *seal)).collect();
                let seal = |&(number, salt)| Seal { number, salt, ..Seal::default() };
                self.retired = checkpoint.retired.iter().map(seal).collect();
            }
            if let Some(seal) = meta.retired.and_then(|number| self.sealed.remove(&number)) {
                self.retired.push(seal);
            }
            self.retention.apply(&meta.rules, *position, &mut Scope::default());
            self.marks.apply(&meta.marks);
            state::apply(&mut self.notes, &meta.notes);
        }
    }

    pub fn judge(&self, name: Name) -> Verdict {
        let is_it =
            |seal: &&Seal| seal.number == name.number && (self.is_log1 || seal.salt == name.salt);
        match self.sealed.get(&name.number).filter(is_it) {
            Some(_) => Verdict::Sealed,
            None => {
                self.retired.iter().find(is_it).map_or(Verdict::Unknown, |s| Verdict::Retired(*s))
            }
        }
    }

    /// Whether a sealed segment's contents are those that the log went on from.
    pub fn confirms(&self, found: Seal) -> bool {
        let listed = self.sealed.get(&found.number);
        listed.is_some_and(|seal| *seal == found || (self.is_log1 && seal.length == found.length))
    }
}
