//! Gathers the ids that a group's members list, with what they said of each, and gives them back in order.
//!
//! It holds a bounded number in memory, and writes the rest to unnamed temporary files as sorted
//! runs. Members list mostly the same ids at about the same time, so most repeats never reach a file.

use std::cmp::Reverse;
use std::collections::binary_heap::PeekMut;
use std::collections::{BinaryHeap, HashMap};
use std::fs::File;
use std::io::{self, BufReader, BufWriter, Seek};
use std::path::{Path, PathBuf};

use ahash::RandomState;
use borsh::{BorshDeserialize, BorshSerialize};
use quorate_engine::listing::Witnesses;
use quorate_protocol::record::Id;

/// How many runs of one rank are merged into one of the next. It bounds open files, and repeats.
const FAN_IN: usize = 32;
const BUFFER: usize = 64 << 10;

/// What is known of one id.
pub(crate) trait Facts: Default + BorshSerialize + BorshDeserialize + 'static {
    /// Takes in what became known later.
    fn absorb(&mut self, later: Self);
}

impl Facts for Witnesses {
    fn absorb(&mut self, later: Self) {
        *self |= later;
    }
}

/// Ids in order, each once.
pub(crate) type Sorted<F> = Box<dyn Iterator<Item = io::Result<(Id, F)>>>;

/// Liars pick ids, so its keys are secret.
pub(crate) fn secret_hasher() -> RandomState {
    let [a, b, c, d] = rand::random();
    RandomState::with_seeds(a, b, c, d)
}

pub(crate) struct Roll<F> {
    recent: HashMap<Id, F, RandomState>,
    capacity: usize,
    directory: PathBuf,
    /// The oldest is first, and their ranks never rise.
    runs: Vec<Run>,
}

struct Run {
    file: File,
    length: u64,
    /// How many merges made it.
    rank: u32,
}

impl Run {
    fn write<F: Facts>(
        directory: &Path,
        mentions: impl Iterator<Item = io::Result<(Id, F)>>,
        rank: u32,
    ) -> io::Result<Self> {
        let file = tempfile::tempfile_in(directory)?;
        let (mut output, mut length) = (BufWriter::with_capacity(BUFFER, file), 0);
        for mention in mentions {
            mention?.serialize(&mut output)?;
            length += 1;
        }
        let mut file = output.into_inner()?;
        file.rewind()?;
        Ok(Self { file, length, rank })
    }

    fn read<F: Facts>(self) -> Sorted<F> {
        let mut input = BufReader::with_capacity(BUFFER, self.file);
        Box::new((0..self.length).map(move |_| BorshDeserialize::deserialize_reader(&mut input)))
    }
}

impl<F: Facts> Roll<F> {
    pub(crate) fn new(capacity: usize, directory: PathBuf) -> Self {
        Self {
            recent: HashMap::with_hasher(secret_hasher()),
            capacity,
            directory,
            runs: Vec::new(),
        }
    }

    pub(crate) fn add(&mut self, mentions: impl IntoIterator<Item = (Id, F)>) -> io::Result<()> {
        for (id, facts) in mentions {
            self.recent.entry(id).or_default().absorb(facts);
            if self.recent.len() >= self.capacity {
                self.spill()?;
            }
        }
        Ok(())
    }

    /// Each id once, in order.
    pub(crate) fn finish(mut self) -> io::Result<Merge<F>> {
        let recent = self.take_recent();
        Merge::new(self.runs.into_iter().map(Run::read).chain([recent]).collect())
    }

    fn take_recent(&mut self) -> Sorted<F> {
        let mut mentions = Vec::from_iter(self.recent.drain());
        mentions.sort_unstable_by_key(|(id, _)| u128::from_be_bytes(id.0));
        Box::new(mentions.into_iter().map(Ok))
    }

    fn spill(&mut self) -> io::Result<()> {
        let recent = self.take_recent();
        let mut run = Run::write(&self.directory, recent, 0)?;
        while let Some(first) = self.runs.len().checked_sub(FAN_IN - 1)
            && self.runs[first].rank == run.rank
        {
            let rank = run.rank + 1;
            let inputs = self.runs.drain(first..).chain([run]).map(Run::read::<F>).collect();
            run = Run::write(&self.directory, Merge::new(inputs)?, rank)?;
        }
        self.runs.push(run);
        Ok(())
    }
}

/// Merges sorted inputs, and joins the facts of each id. It must not be used after an error.
pub(crate) struct Merge<F> {
    /// Each input, with the facts of its next id.
    inputs: Vec<(Sorted<F>, F)>,
    /// Each input's next id, and its index.
    heads: BinaryHeap<Reverse<(u128, usize)>>,
}

impl<F: Facts> Merge<F> {
    /// Takes the oldest input first.
    pub(crate) fn new(sorted: Vec<Sorted<F>>) -> io::Result<Self> {
        let (mut inputs, mut heads) = (Vec::new(), BinaryHeap::new());
        for mut input in sorted {
            if let Some((id, facts)) = input.next().transpose()? {
                heads.push(Reverse((u128::from_be_bytes(id.0), inputs.len())));
                inputs.push((input, facts));
            }
        }
        Ok(Self { inputs, heads })
    }

    fn pop(&mut self) -> io::Result<Option<(Id, F)>> {
        let Some(&Reverse((id, _))) = self.heads.peek() else { return Ok(None) };
        let mut all = F::default();
        while let Some(mut lowest) = self.heads.peek_mut().filter(|lowest| lowest.0.0 == id) {
            let (input, facts) = &mut self.inputs[lowest.0.1];
            all.absorb(std::mem::take(facts));
            match input.next().transpose()? {
                Some((next, its)) => (lowest.0.0, *facts) = (u128::from_be_bytes(next.0), its),
                None => _ = PeekMut::pop(lowest),
            }
        }
        Ok(Some((Id(id.to_be_bytes()), all)))
    }
}

impl<F: Facts> Iterator for Merge<F> {
    type Item = io::Result<(Id, F)>;

    fn next(&mut self) -> Option<Self::Item> {
        self.pop().transpose()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn it_acts_as_a_sorted_map_with_few_ids_in_memory_and_few_files() {
        for capacity in [0, 1, 7, 300, 100_000] {
            let (mut roll, mut model) =
                (Roll::new(capacity, std::env::temp_dir()), BTreeMap::new());
            for _ in 0..1500 {
                let witness = 1 << rand::random_range(0..10);
                let draw = |_| Id((rand::random_range(0..2000_u128) << 100).to_be_bytes());
                let ids: Vec<Id> = (0..rand::random_range(0..8)).map(draw).collect();
                ids.iter().for_each(|id| *model.entry(*id).or_default() |= witness);
                roll.add(ids.iter().map(|&id| (id, witness))).unwrap();
                assert!(roll.recent.len() <= capacity && roll.runs.len() < 3 * FAN_IN);
            }
            let found: Vec<(Id, Witnesses)> = roll.finish().unwrap().map(Result::unwrap).collect();
            assert_eq!(found, Vec::from_iter(model));
        }
    }
}
