//! How far rotations have got, as the replicas remember it.
//!
//! A decree says that every key was carried, and anybody can offer it again to disks that were
//! restored from before the carry. A checkpoint is kept beside the records instead, so a restore
//! takes it back with them. It is never signed, so nobody can replay it.

use borsh::{BorshDeserialize, BorshSerialize};

use super::FIRST_GENERATION;
use crate::map::{SLOTS, SlotSet};

/// For each slot, the last generation into which all of a namespace's keys were carried.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Checkpoint([(u32, SlotSet); 2]);

impl Default for Checkpoint {
    /// Nothing has been carried.
    fn default() -> Self {
        let none = || (FIRST_GENERATION, SlotSet::from_fn(|_| false));
        Self([none(), none()])
    }
}

impl Checkpoint {
    /// Gives each slot the generation that `of` names. Only the two latest generations are kept,
    /// since a rotation begins only after the last has ended. Other slots count as never carried.
    pub fn from_fn(of: impl Fn(usize) -> u32) -> Self {
        let each: Vec<u32> = (0..SLOTS).map(of).collect();
        let level = |generation: Option<u32>| {
            let generation = generation.unwrap_or(0).max(FIRST_GENERATION);
            let is_in = |slot: usize| generation > FIRST_GENERATION && each[slot] == generation;
            (generation, SlotSet::from_fn(is_in))
        };
        let latest = each.iter().copied().max();
        let previous = each.iter().copied().filter(|&other| Some(other) < latest).max();
        Self([level(latest), level(previous)])
    }

    /// The generation of `slot`.
    pub fn generation(&self, slot: usize) -> u32 {
        let levels = self.0.iter().filter(|(_, slots)| slots.contains(slot));
        levels.fold(FIRST_GENERATION, |latest, (generation, _)| latest.max(*generation))
    }

    /// Whether all of `slots` have reached `generation`.
    pub fn covers(&self, slots: &SlotSet, generation: u32) -> bool {
        let levels = self.0.iter().filter(|(reached, _)| *reached >= generation);
        let reached = levels.map(|(_, slots)| slots.clone()).reduce(|a, b| a.union(&b));
        slots.count() == 0 || reached.is_some_and(|reached| reached.covers(slots))
    }
}

/// The latest generation that at least `count` of `checkpoints` give `slot`.
pub fn reached_by<'a>(
    count: usize,
    checkpoints: impl Iterator<Item = &'a Checkpoint>,
    slot: usize,
) -> u32 {
    let mut each: smallvec::SmallVec<[u32; 16]> = checkpoints.map(|c| c.generation(slot)).collect();
    each.sort_unstable();
    each.len().checked_sub(count).and_then(|at| each.get(at).copied()).unwrap_or(FIRST_GENERATION)
}

/// What the operator says of the disks, where the replicas can't tell.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Disks {
    /// Nothing has been said, so the checkpoints decide.
    #[default]
    Unknown,
    /// Some were restored or salvaged from before the last completed rotation. The records that this
    /// brought back are carried again.
    Restored,
    /// None were. A void record counts as absent, unless 2f+1 members hold one. Then the call fails.
    NotRestored,
}

/// Names a stretch of a replica's life in which neither its disk nor its slots were exchanged.
pub type Ticket = u64;

/// The owner's word that it has carried some slots.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Carried {
    /// The generation that their keys are now in.
    pub generation: u32,
    /// The slots.
    pub slots: SlotSet,
    /// What replicas gave the owner before it listed those keys. A replica whose ticket is not among
    /// them may have been restored since, and ignores the report.
    pub tickets: Vec<Ticket>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_checkpoint_never_overstates_a_slot() {
        let checkpoint = Checkpoint::from_fn(|slot| [5, 4, 3, 1][slot % 4]);
        assert_eq!([0, 1, 2, 3].map(|slot| checkpoint.generation(slot)), [5, 4, 1, 1]);
        let first = |count: usize| SlotSet::from_fn(|slot| slot < count);
        assert!(checkpoint.covers(&first(2), 4) && checkpoint.covers(&first(0), 9));
        assert!(!checkpoint.covers(&first(2), 5) && !checkpoint.covers(&first(3), 3));
        assert_eq!(Checkpoint::from_fn(|_| FIRST_GENERATION), Checkpoint::default());
    }

    #[test]
    fn one_claim_does_not_make_two() {
        let claims = [u32::MAX, 2, 1].map(|generation| Checkpoint::from_fn(|_| generation));
        let reached = [1, 2, 3, 4].map(|count| reached_by(count, claims.iter(), 0));
        assert_eq!(reached, [u32::MAX, 2, 1, 1]);
    }
}
