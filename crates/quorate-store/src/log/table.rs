//! One of the index's hash tables.
//!
//! It uses linear probing, with the cells kept in hash order. Searches stay short when it is nearly
//! full, and resizing is one sequential pass, so it can afford to grow by a twentieth at a time. The
//! first 32 bits of each hash, its *tag*, lie apart from the cells. A search therefore reads a line
//! or two of tags and one cell, however far that is from its home.

use bytemuck::{Pod, Zeroable};
use prefetch_index::prefetch_index;

use super::index::Location;
use super::words::Words;

/// The tag of an empty cell. It sorts after every key's, so it ends a search.
const EMPTY: u32 = u32::MAX;
/// How many tags a search compares at once, with no branch.
const WINDOW: usize = 8;
/// How many searches overlap their waits for memory.
pub const OVERLAP: usize = 64;
pub const SLOT_BYTES: usize = size_of::<u32>() + size_of::<Cell>();

/// A key, as the index knows it.
#[derive(Clone, Copy, Default)]
pub struct Hash {
    tag: u32,
    rest: u64,
}

impl Hash {
    pub fn new(tag: u32, rest: u64) -> Self {
        Self { tag: tag.min(EMPTY - 1), rest }
    }

    /// The bits that pick a key's table. They are independent of its tag.
    pub fn route(self) -> usize {
        self.rest as usize
    }
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Cell {
    rest: u64,
    pub fingerprint: [u8; 24],
    pub location: Location,
}

const _: () = assert!(SLOT_BYTES == 44);

#[derive(Default)]
pub struct Table {
    /// The tags and then the cells: of the homes, and of whatever spilled past the last home.
    words: Words,
    homes: u32,
    keys: u32,
}

impl Table {
    fn new(homes: u32, slots: usize) -> Self {
        let words = Words::zeroed(slots.next_multiple_of(2) * SLOT_BYTES / size_of::<u64>());
        let mut table = Self { words, homes, keys: 0 };
        table.columns_mut().0.fill(EMPTY);
        table
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.words)
    }

    pub fn keys(&self) -> usize {
        self.keys as usize
    }

    #[inline]
    fn columns(&self) -> (&[u32], &[Cell]) {
        let (tags, cells) = self.words.split_at(self.bytes() / SLOT_BYTES / 2);
        (bytemuck::cast_slice(tags), bytemuck::cast_slice(cells))
    }

    #[inline]
    fn columns_mut(&mut self) -> (&mut [u32], &mut [Cell]) {
        let tag_words = self.bytes() / SLOT_BYTES / 2;
        let (tags, cells) = self.words.split_at_mut(tag_words);
        (bytemuck::cast_slice_mut(tags), bytemuck::cast_slice_mut(cells))
    }

    /// The first slot whose tag is not below `tag`. From the home on, lower tags are all adjacent.
    #[inline]
    fn first_slot(&self, tags: &[u32], tag: u32) -> usize {
        let mut at = home(tag, self.homes);
        while let Some(window) = tags.get(at..at + WINDOW) {
            let lower = window.iter().map(|&other| u32::from(other < tag)).sum::<u32>() as usize;
            at += lower;
            if lower < WINDOW {
                return at;
            }
        }
        at + tags[at..].iter().take_while(|&&other| other < tag).count()
    }

    /// Where the key is, or where it belongs.
    #[inline]
    fn search(&self, hash: Hash) -> Result<usize, usize> {
        let (tags, cells) = self.columns();
        let mut at = self.first_slot(tags, hash.tag);
        while tags.get(at) == Some(&hash.tag) {
            if cells[at].rest == hash.rest {
                return Ok(at);
            }
            at += 1;
        }
        Err(at)
    }

    #[inline]
    pub fn get(&self, hash: Hash) -> Option<&Cell> {
        self.search(hash).ok().map(|at| &self.columns().1[at])
    }

    pub fn get_mut(&mut self, hash: Hash) -> Option<&mut Cell> {
        self.search(hash).ok().map(|at| &mut self.columns_mut().1[at])
    }

    /// Sets the key's record, unless `keep` prefers its old location. Returns the location that lost.
    /// The caller must resize the table if it [is crowded](Table::is_crowded).
    #[inline]
    pub fn offer(
        &mut self,
        hash: Hash,
        (fingerprint, location): ([u8; 24], Location),
        keep: impl Fn(Location) -> bool,
    ) -> Option<Location> {
        let cell = Cell { rest: hash.rest, fingerprint, location };
        match self.search(hash).map(|at| &mut self.columns_mut().1[at]) {
            Ok(old) if keep(old.location) => Some(location),
            Ok(old) => Some(std::mem::replace(old, cell).location),
            Err(at) => {
                self.insert_at(at, hash.tag, cell);
                None
            }
        }
    }

    fn insert_at(&mut self, at: usize, tag: u32, cell: Cell) {
        let tags = self.columns().0;
        let gap = at + tags[at..].iter().take_while(|&&tag| tag != EMPTY).count();
        if gap == tags.len() {
            self.spill();
        }
        let (tags, cells) = self.columns_mut();
        tags.copy_within(at..gap, at + 1);
        cells.copy_within(at..gap, at + 1);
        (tags[at], cells[at]) = (tag, cell);
        self.keys += 1;
    }

    /// Removes the key if its record is at `location`, and says whether it was.
    pub fn remove(&mut self, hash: Hash, location: Location) -> bool {
        let (tags, cells) = self.columns();
        let Some(at) = self.search(hash).ok().filter(|&at| cells[at].location == location) else {
            return false;
        };
        let is_displaced =
            |&slot: &usize| tags[slot] != EMPTY && home(tags[slot], self.homes) < slot;
        let last = at + (at + 1..tags.len()).take_while(is_displaced).count();
        let (tags, cells) = self.columns_mut();
        tags.copy_within(at + 1..=last, at);
        cells.copy_within(at + 1..=last, at);
        tags[last] = EMPTY;
        self.keys -= 1;
        true
    }

    /// Brings into the processor's cache the tags at the key's home.
    #[inline]
    pub fn prefetch_tags(&self, hash: Hash) {
        let (tags, at) = (self.columns().0, home(hash.tag, self.homes));
        prefetch_index(tags, at);
        prefetch_index(tags, at + 2 * WINDOW - 1);
    }

    /// The same for its cell, or for the first of those that inserting it would shift. It reads the tags.
    #[inline]
    pub fn prefetch_cells(&self, hash: Hash) {
        let (tags, cells) = self.columns();
        let at = self.first_slot(tags, hash.tag);
        let later = tags[at..].iter().take(2 * WINDOW);
        let shifted = later.take_while(|&&tag| tag != EMPTY && tags[at] != hash.tag).count();
        (at..=at + shifted + 1).for_each(|at| prefetch_index(cells, at));
    }

    /// Adds room after the last home.
    fn spill(&mut self) {
        let (tags, cells) = self.columns();
        let mut longer = Self::new(self.homes, tags.len() + self.homes as usize / 256 + 1);
        let (new_tags, new_cells) = longer.columns_mut();
        new_tags[..tags.len()].copy_from_slice(tags);
        new_cells[..cells.len()].copy_from_slice(cells);
        self.words = longer.words;
    }

    pub fn is_crowded(&self) -> bool {
        self.keys() * 100 > self.homes as usize * 93
    }

    /// Whether it is larger than room for so many `keys` needs.
    pub fn is_sparse(&self, keys: usize) -> bool {
        (keys + 1) * 100 < self.homes as usize * 86
    }

    /// A copy with room for `keys`, which must be no fewer than it has.
    pub fn resized(&self, keys: usize) -> Self {
        self.subset(keys, |_| true)
    }

    /// The keys whose [route](Hash::route) lacks `bit`, and those whose route has it. Each gets the `room` for its count.
    pub fn split(&self, bit: usize, room: impl Fn(usize) -> usize) -> [Self; 2] {
        [0, bit].map(|side| {
            let is_taken = |hash: Hash| hash.route() & bit == side;
            self.subset(room(self.slots().filter(|(hash, _)| is_taken(*hash)).count()), is_taken)
        })
    }

    fn slots(&self) -> impl Iterator<Item = (Hash, &Cell)> {
        let (tags, cells) = self.columns();
        let full = tags.iter().zip(cells).filter(|(tag, _)| **tag != EMPTY);
        full.map(|(&tag, cell)| (Hash { tag, rest: cell.rest }, cell))
    }

    fn subset(&self, room: usize, is_taken: impl Fn(Hash) -> bool) -> Self {
        let homes = (room * 100).div_ceil(88) as u32;
        let mut table = Self::new(homes, (homes + (homes / 128).min(256)) as usize);
        let mut slots = self.slots().filter(|(hash, _)| is_taken(*hash)).peekable();
        let (mut free, mut keys) = (0, 0);
        loop {
            let (tags, cells) = table.columns_mut();
            while let Some(&(Hash { tag, .. }, cell)) = slots.peek()
                && let at = home(tag, homes).max(free)
                && at < tags.len()
            {
                (tags[at], cells[at], free, keys) = (tag, *cell, at + 1, keys + 1);
                slots.next();
            }
            if slots.peek().is_none() {
                return Self { keys, ..table };
            }
            table.spill();
        }
    }
}

#[inline]
fn home(tag: u32, homes: u32) -> usize {
    ((u64::from(tag) * u64::from(homes)) >> 32) as usize
}

/// Brings the tags and then the cells of up to [`OVERLAP`] searches into the processor's cache. A
/// search is mostly a wait for memory, and this overlaps those waits.
///
/// A prefetch holds up later instructions until its page is translated. So the addresses are worked
/// out first, and the prefetches have loops of their own.
#[inline]
pub fn prefetch<'a>(searches: impl Iterator<Item = (&'a Table, Hash)> + Clone) {
    let mut runs: [&[u32]; OVERLAP] = [&[]; OVERLAP];
    let mut count = 0;
    for (run, (table, hash)) in runs.iter_mut().zip(searches.clone()) {
        (*run, count) = (&table.columns().0[home(hash.tag, table.homes)..], count + 1);
    }
    prefetch_ends(&runs[..count], 2 * WINDOW);
    for (run, (table, hash)) in runs.iter_mut().zip(searches) {
        let (tags, cells) = table.columns();
        *run = bytemuck::cast_slice(&cells[table.first_slot(tags, hash.tag)..]);
    }
    prefetch_ends(&runs[..count], size_of::<Cell>() / size_of::<u32>());
}

fn prefetch_ends(runs: &[&[u32]], length: usize) {
    for run in runs {
        prefetch_index(run, 0);
        prefetch_index(run, length - 1);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use proptest::prelude::*;

    use super::super::index::Size;
    use super::*;

    proptest! {
        #[test]
        fn a_table_acts_as_a_map(
            steps in prop::collection::vec((any::<u8>(), 0..3_u64, any::<bool>()), 0..2000),
            crowded: bool,
        ) {
            let (mut table, mut model) = (Table::default(), HashMap::new());
            for (step, (high, rest, add)) in (0..).zip(steps) {
                let tag = if crowded { u32::MAX - u32::from(high) } else { u32::from(high) << 24 };
                let hash = Hash::new(tag, rest);
                let (key, new) = ((hash.tag, rest), Location::new(0, step, 0, Size::of(0)));
                let old = model.get(&key).copied();
                prop_assert_eq!(table.get(hash).map(|cell| cell.location), old);
                prop_assert!(!table.remove(hash, new));
                if add {
                    let replaced = table.offer(hash, ([0; 24], new), |_| false);
                    prop_assert_eq!(replaced, model.insert(key, new));
                } else if let Some(old) = model.remove(&key) {
                    prop_assert!(table.remove(hash, old));
                }
                if step == 1000 {
                    let [even, _] = table.split(1, |keys| keys);
                    table = even;
                    model.retain(|(_, rest), _| rest % 2 == 0);
                }
                if table.is_crowded() || table.is_sparse(table.keys()) {
                    table = table.resized(table.keys());
                }
            }
            prop_assert_eq!(table.keys(), model.len());
        }
    }
}
