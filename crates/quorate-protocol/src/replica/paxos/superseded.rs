//! One namespace's proposals on superseded bases, which are remembered for a while so that their
//! proposers can learn how their instances ended.

use std::collections::VecDeque;

use ahash::RandomState;
use hashbrown::HashTable;

use super::held::HeldProposal;
use crate::proposal::Instance;
use crate::record::{Key, Stamp};
use crate::time::Micros;

pub(crate) struct Kept {
    pub(crate) instance: Instance,
    pub(crate) proposal: HeldProposal,
    /// The record that superseded the base, if that was its successor.
    pub(crate) successor: Option<Stamp>,
    pub(crate) since: Micros,
}

/// A queue, oldest first, with an index that is small enough to stay in the processor's cache.
pub(crate) struct Superseded {
    queue: VecDeque<Kept>,
    /// How many have left the queue. An entry's *number* is that plus its place in the queue.
    left: u32,
    numbers: HashTable<u32>,
    hasher: RandomState,
    bytes: usize,
}

impl Superseded {
    pub(crate) fn new(hasher: RandomState) -> Self {
        Self { queue: VecDeque::new(), left: 0, numbers: HashTable::new(), hasher, bytes: 0 }
    }

    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &Kept> {
        self.queue.iter()
    }

    fn place(&self, instance: &Instance) -> Option<usize> {
        let place = |number: &u32| number.wrapping_sub(self.left) as usize;
        let is_it = |number: &u32| self.queue[place(number)].instance == *instance;
        self.numbers.find(self.hasher.hash_one(instance), is_it).map(place)
    }

    pub(crate) fn get(&self, instance: &Instance) -> Option<&Kept> {
        self.place(instance).map(|place| &self.queue[place])
    }

    /// Keeps the proposal, unless its instance has one whose ballot is as high.
    pub(crate) fn keep(&mut self, new: Kept) {
        let Some(place) = self.place(&new.instance) else {
            let Self { queue, left, numbers, hasher, bytes } = self;
            let hash =
                |number: &u32| hasher.hash_one(queue[number.wrapping_sub(*left) as usize].instance);
            let number = left.wrapping_add(queue.len() as u32);
            numbers.insert_unique(hasher.hash_one(new.instance), number, hash);
            *bytes += new.proposal.weight();
            return queue.push_back(new);
        };
        let known = &mut self.queue[place].proposal;
        if known.bid().ballot < new.proposal.bid().ballot {
            self.bytes = self.bytes + new.proposal.weight() - known.weight();
            *known = new.proposal;
        }
    }

    /// The key of a proposal that will soon be the oldest.
    pub(crate) fn upcoming(&self) -> Option<&Key> {
        self.queue.get(8).map(|kept| &kept.instance.0)
    }

    /// Takes out the oldest, if it passes `test`.
    pub(crate) fn pop_if(&mut self, test: impl FnOnce(&mut Kept) -> bool) -> Option<Kept> {
        let oldest = self.queue.pop_front_if(test)?;
        let entry =
            self.numbers.find_entry(self.hasher.hash_one(oldest.instance), |n| *n == self.left);
        entry.expect("every proposal has its number").remove();
        self.left = self.left.wrapping_add(1);
        self.bytes -= oldest.proposal.weight();
        Some(oldest)
    }
}
