//! An intent's new value, as runs that are copied from its old value and the literal bytes between them.

use borsh::{BorshDeserialize, BorshSerialize};
use memchr::memmem;

/// No shorter run is copied. So an intent's size says nothing of how two short values differ.
const SHORTEST_RUN: usize = 128;
/// A run that has moved is looked for in at most so many places.
const CANDIDATES: usize = 4;
/// How often the search is repeated on both sides of a run that has moved.
const DEPTH: u32 = 3;

/// Bytes that both values have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Run {
    in_old: u32,
    in_new: u32,
    length: u32,
}

/// The runs, in the order that they have in both values.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Delta(Vec<Run>);

fn common_prefix(a: &[u8], b: &[u8]) -> usize {
    let blocks = a.as_chunks::<32>().0.iter().zip(b.as_chunks::<32>().0);
    let same = 32 * blocks.take_while(|(a, b)| a == b).count();
    same + a[same..].iter().zip(&b[same..]).take_while(|(a, b)| a == b).count()
}

fn common_suffix(a: &[u8], b: &[u8]) -> usize {
    let blocks = a.as_rchunks::<32>().1.iter().rev().zip(b.as_rchunks::<32>().1.iter().rev());
    let same = 32 * blocks.take_while(|(a, b)| a == b).count();
    let rest = a[..a.len() - same].iter().rev().zip(b[..b.len() - same].iter().rev());
    same + rest.take_while(|(a, b)| a == b).count()
}

impl Delta {
    /// It takes time in proportion to the values' lengths.
    pub(super) fn between(old: &[u8], new: &[u8]) -> Self {
        let mut delta = Self::default();
        delta.search((0, old), (0, new), DEPTH);
        delta
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn push(&mut self, in_old: usize, in_new: usize, length: usize) {
        if length > 0 {
            let [in_old, in_new, length] = [in_old, in_new, length].map(|it| it as u32);
            self.0.push(Run { in_old, in_new, length });
        }
    }

    /// Adds the runs of two parts, each of which comes with its offset.
    fn search(&mut self, (from, old): (usize, &[u8]), (to, new): (usize, &[u8]), depth: u32) {
        if old.len().min(new.len()) < SHORTEST_RUN {
            return;
        }
        let if_long = |length| if length < SHORTEST_RUN { 0 } else { length };
        let prefix = if_long(common_prefix(old, new));
        self.push(from, to, prefix);
        let (from, old, to, new) = (from + prefix, &old[prefix..], to + prefix, &new[prefix..]);
        let suffix = if_long(common_suffix(old, new));
        let (old, new) = (&old[..old.len() - suffix], &new[..new.len() - suffix]);
        if let Some((in_old, in_new, length)) = (depth > 0).then(|| middle_run(old, new)).flatten()
        {
            self.search((from, &old[..in_old]), (to, &new[..in_new]), depth - 1);
            self.push(from + in_old, to + in_new, length);
            let (old_end, new_end) = (in_old + length, in_new + length);
            self.search(
                (from + old_end, &old[old_end..]),
                (to + new_end, &new[new_end..]),
                depth - 1,
            );
        }
        self.push(from + old.len(), to + new.len(), suffix);
    }

    /// The parts of `new` that no run covers.
    pub(super) fn literals<'a>(&self, new: &'a [u8]) -> impl Iterator<Item = &'a [u8]> + Clone {
        let starts = [0].into_iter().chain(self.0.iter().map(|run| run.in_new + run.length));
        let ends = self.0.iter().map(|run| run.in_new as usize).chain([new.len()]);
        starts.zip(ends).map(|(start, end)| &new[start as usize..end])
    }

    /// Makes the new value of this `length`, and takes its literals from the front of `literals`. It gives
    /// nothing if they don't fit together, or if that value would be longer than its sources.
    pub(super) fn apply(&self, old: &[u8], literals: &mut &[u8], length: usize) -> Option<Vec<u8>> {
        let mut new =
            Vec::with_capacity(Some(length).filter(|it| *it <= old.len() + literals.len())?);
        for &Run { in_old, in_new, length: copied } in &self.0 {
            new.extend_from_slice(literals.split_off(..(in_new as usize).checked_sub(new.len())?)?);
            let run = old.get(in_old as usize..)?.get(..copied as usize)?;
            new.extend_from_slice(Some(run).filter(|run| new.len() + run.len() <= length)?);
        }
        new.extend_from_slice(literals.split_off(..length.checked_sub(new.len())?)?);
        Some(new)
    }
}

/// The longest run that it finds through the middle of `old`: its offsets in both, and its length.
fn middle_run(old: &[u8], new: &[u8]) -> Option<(usize, usize, usize)> {
    let middle = old.len().checked_sub(SHORTEST_RUN)? / 2;
    let anchor = &old[middle..middle + SHORTEST_RUN];
    // In a value that repeats itself, the first places that match are seldom the right one.
    let unmoved = [Some(middle), (middle + new.len()).checked_sub(old.len())];
    let unmoved = unmoved.into_iter().flatten().filter(|&at| at < new.len());
    let run = |at: usize| {
        let before = common_suffix(&old[..middle], &new[..at]);
        (middle - before, at - before, before + common_prefix(&old[middle..], &new[at..]))
    };
    let mut best = unmoved.map(run).max_by_key(|run| run.2);
    // A search costs more than all the rest, and could gain little on most of the value.
    // Most values share nothing, and a search for the anchor's start needs no preparation.
    let may_have_moved = || memmem::find(new, &anchor[..8]).is_some();
    if best.is_none_or(|run| run.2 < old.len() - old.len() / 4) && may_have_moved() {
        let moved = memmem::find_iter(new, anchor).take(CANDIDATES).map(run);
        best = best.into_iter().chain(moved).max_by_key(|run| run.2);
    }
    best.filter(|run| run.2 >= SHORTEST_RUN)
}
