//! Gathers the ids that a group's members list, with who listed each, and gives them back in order.
//!
//! It holds a bounded number in memory, and writes the rest to unnamed temporary files as sorted
//! runs. Members list mostly the same ids at about the same time, so most repeats never reach a file.

use std::cmp::Reverse;
use std::collections::binary_heap::PeekMut;
use std::collections::{BinaryHeap, HashMap};
use std::fs::File;
use std::io::{self, BufReader, BufWriter, Read, Seek, Write};
use std::path::{Path, PathBuf};

use ahash::RandomState;
use quorate_protocol::listing::Witnesses;
use quorate_protocol::record::Id;

/// How many runs of one rank are merged into one of the next. It bounds open files, and repeats.
const FAN_IN: usize = 32;
const BUFFER: usize = 64 << 10;

type Mention = (Id, Witnesses);
type Sorted = Box<dyn Iterator<Item = io::Result<Mention>>>;

pub(crate) struct Roll {
    recent: HashMap<Id, Witnesses, RandomState>,
    capacity: usize,
    directory: PathBuf,
    /// Their ranks never rise.
    runs: Vec<Run>,
}

struct Run {
    file: File,
    length: u64,
    /// How many merges made it.
    rank: u32,
}

impl Run {
    fn write(
        directory: &Path,
        mentions: impl Iterator<Item = io::Result<Mention>>,
        rank: u32,
    ) -> io::Result<Self> {
        let file = tempfile::tempfile_in(directory)?;
        let (mut output, mut length) = (BufWriter::with_capacity(BUFFER, file), 0);
        for mention in mentions {
            let (id, witnesses) = mention?;
            output.write_all(&id.0)?;
            output.write_all(&witnesses.to_le_bytes())?;
            length += 1;
        }
        let mut file = output.into_inner()?;
        file.rewind()?;
        Ok(Self { file, length, rank })
    }

    fn read(self) -> Sorted {
        let mut input = BufReader::with_capacity(BUFFER, self.file);
        Box::new((0..self.length).map(move |_| {
            let (mut id, mut witnesses) = ([0; size_of::<Id>()], [0; size_of::<Witnesses>()]);
            input.read_exact(&mut id)?;
            input.read_exact(&mut witnesses)?;
            Ok((Id(id), Witnesses::from_le_bytes(witnesses)))
        }))
    }
}

impl Roll {
    pub(crate) fn new(capacity: usize, directory: PathBuf) -> Self {
        // Liars pick ids, so the hasher's keys are secret.
        let [a, b, c, d] = rand::random();
        Self {
            recent: HashMap::with_hasher(RandomState::with_seeds(a, b, c, d)),
            capacity,
            directory,
            runs: Vec::new(),
        }
    }

    pub(crate) fn add(&mut self, witness: Witnesses, ids: &[Id]) -> io::Result<()> {
        for id in ids {
            *self.recent.entry(*id).or_default() |= witness;
            if self.recent.len() >= self.capacity {
                self.spill()?;
            }
        }
        Ok(())
    }

    /// Each id once, in order.
    pub(crate) fn finish(mut self) -> io::Result<Merge> {
        let recent = self.take_recent();
        Merge::new(self.runs.into_iter().map(Run::read).chain([recent]).collect())
    }

    fn take_recent(&mut self) -> Sorted {
        let mut mentions: Vec<Mention> = self.recent.drain().collect();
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
            let inputs = self.runs.drain(first..).chain([run]).map(Run::read).collect();
            run = Run::write(&self.directory, Merge::new(inputs)?, rank)?;
        }
        self.runs.push(run);
        Ok(())
    }
}

/// Merges sorted inputs, and joins the witnesses of each id. It must not be used after an error.
pub(crate) struct Merge {
    inputs: Vec<Sorted>,
    /// Each input's next mention, and its index.
    heads: BinaryHeap<Reverse<(u128, Witnesses, usize)>>,
}

impl Merge {
    fn new(mut inputs: Vec<Sorted>) -> io::Result<Self> {
        let mut heads = BinaryHeap::new();
        for (index, input) in inputs.iter_mut().enumerate() {
            heads.extend(input.next().transpose()?.map(|mention| head(mention, index)));
        }
        Ok(Self { inputs, heads })
    }

    fn pop(&mut self) -> io::Result<Option<Mention>> {
        let Some(&Reverse((id, ..))) = self.heads.peek() else { return Ok(None) };
        let mut all = 0;
        while let Some(mut lowest) = self.heads.peek_mut().filter(|lowest| lowest.0.0 == id) {
            let Reverse((_, witnesses, index)) = *lowest;
            all |= witnesses;
            match self.inputs[index].next().transpose()? {
                Some(mention) => *lowest = head(mention, index),
                None => _ = PeekMut::pop(lowest),
            }
        }
        Ok(Some((Id(id.to_be_bytes()), all)))
    }
}

fn head((id, witnesses): Mention, index: usize) -> Reverse<(u128, Witnesses, usize)> {
    Reverse((u128::from_be_bytes(id.0), witnesses, index))
}

impl Iterator for Merge {
    type Item = io::Result<Mention>;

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
                roll.add(witness, &ids).unwrap();
                assert!(roll.recent.len() <= capacity && roll.runs.len() < 3 * FAN_IN);
            }
            let found: Vec<Mention> = roll.finish().unwrap().map(Result::unwrap).collect();
            assert_eq!(found, Vec::from_iter(model));
        }
    }
}
