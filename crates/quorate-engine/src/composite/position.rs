//! How far a scan has got.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use quorate_protocol::map::{SLOTS, SlotSet, slot};
use quorate_protocol::record::Id;

/// How far a scan has got. It stays valid in other processes, and after the map changes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ScanPosition {
    /// The slots not yet finished.
    remaining: SlotSet,
    /// The last id read in each of those that has been begun, in order.
    #[borsh(serialize_with = "write_ids", deserialize_with = "read_ids")]
    after: Vec<Id>,
}

/// With a count of one byte, the first release's `Option<Id>` reads as a list.
fn write_ids(ids: &[Id], writer: &mut impl io::Write) -> io::Result<()> {
    u8::try_from(ids.len()).map_err(io::Error::other)?.serialize(writer)?;
    ids.iter().try_for_each(|id| id.serialize(writer))
}

fn read_ids(reader: &mut impl io::Read) -> io::Result<Vec<Id>> {
    (0..u8::deserialize_reader(reader)?).map(|_| Id::deserialize_reader(reader)).collect()
}

impl Default for ScanPosition {
    /// The start.
    fn default() -> Self {
        Self { remaining: SlotSet::from_fn(|_| true), after: Vec::new() }
    }
}

impl ScanPosition {
    /// The share of the keyspace that lies behind it, from 0 to 1.
    pub fn progress(&self) -> f64 {
        1.0 - self.remaining.count() as f64 / SLOTS as f64
    }

    /// The slots that it has not finished.
    pub fn remaining(&self) -> &SlotSet {
        &self.remaining
    }

    /// What is left of the slots that `is_picked` picks.
    #[must_use]
    pub fn part(&self, is_picked: impl Fn(usize) -> bool) -> Self {
        let remaining = SlotSet::from_fn(|slot| self.remaining.contains(slot) && is_picked(slot));
        let after = self.after.iter().filter(|id| remaining.contains(slot(id))).copied().collect();
        Self { remaining, after }
    }

    /// What is left of either of two parts that share no slot.
    pub(super) fn join(mut self, other: Self) -> Self {
        self.after.extend(other.after);
        self.after.sort_unstable();
        Self { remaining: self.remaining.union(&other.remaining), ..self }
    }

    /// The position once the ids of `slots` have been read in order, as far as `last`.
    pub(super) fn past(&self, slots: &SlotSet, last: Id) -> Self {
        let mut next = self.part(|other| other >= slot(&last) || !slots.contains(other));
        next.after.retain(|id| slot(id) != slot(&last));
        next.after.insert(next.after.partition_point(|id| *id < last), last);
        next
    }

    /// Whether an id of a remaining slot has been read.
    pub(super) fn has_read(&self, id: &Id) -> bool {
        self.after.iter().any(|last| id <= last && slot(id) == slot(last))
    }
}

#[test]
fn a_position_of_the_first_release_is_read() {
    let (remaining, last) = (SlotSet::from_fn(|slot| slot > 0), Id([7; 16]));
    for after in [None, Some(last)] {
        let released = quorate_protocol::crypto::encode(&(&remaining, after));
        let position: ScanPosition = borsh::from_slice(&released).unwrap();
        assert_eq!((&position.remaining, position.has_read(&last)), (&remaining, after.is_some()));
        assert!(!position.has_read(&Id([6; 16])) && !position.has_read(&Id([8; 16])));
    }
}
