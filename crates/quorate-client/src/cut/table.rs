//! Keeps the row of every id on disk, in sorted runs of which the newest counts.
//!
//! A round reads only the rows whose ids were listed in it, and those that its lists may not uphold.
//! To find the latter, each run notes in memory which blocks have rows with which support.

use std::io;
use std::path::{Path, PathBuf};
use std::rc::Rc;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::{HashMap, HashSet};
use quorate_protocol::map::{GroupId, Map};
use quorate_protocol::record::Id;

use super::views::{Copy, Lists, Mentions, Row, Support};
use crate::roll::{Merge, Sorted};
use crate::spool::{Place, Spool};

/// A lookup reads a whole block, and each block takes memory. So a block has this share of the bytes before it in its
/// run, within these limits.
const BLOCK_SHARE: u64 = 1 << 16;
const LEAST_BLOCK: u64 = 2 << 10;
const LARGEST_BLOCK: u64 = 32 << 10;
/// A run is merged once the newer ones have half its rows, or twice its rows if it is long. Rounds that halve then
/// rewrite no long run.
const HALVES_FOR_SHORT: u64 = 1;
const HALVES_FOR_LONG: u64 = 4;

/// The rows of each group, by their support.
type Classes = HashMap<GroupId, HashMap<Support, Members>>;
/// The lists of every group.
pub(super) type AllLists = HashMap<GroupId, Lists>;

fn upholds(lists: &AllLists, group: GroupId, support: Support) -> bool {
    lists.get(&group).is_some_and(|lists| lists.upholds(support))
}

/// Rows in the order of their ids. A block has each row's id, length and bytes.
struct Blocks {
    spool: Spool,
    /// The last id of each block, and where the block is.
    index: Vec<(Id, Place)>,
}

/// Takes the next id, and its row's bytes, from a block.
fn split<'a>(block: &mut &'a [u8]) -> io::Result<(Id, &'a [u8])> {
    let (id, length) = <(Id, u16)>::deserialize(block)?;
    Ok((id, block.split_off(..length.into()).ok_or(io::ErrorKind::UnexpectedEof)?))
}

impl Blocks {
    /// What `pick` makes of the rows in some blocks, given the id and the bytes of each.
    fn select<F: 'static>(
        self: Rc<Self>,
        mut numbers: impl Iterator<Item = usize> + 'static,
        pick: impl Fn(&Id, &[u8]) -> io::Result<Option<F>> + 'static,
    ) -> Sorted<F> {
        let (mut block, mut offset) = (Vec::new(), 0);
        let mut next = move || loop {
            if offset == block.len() {
                let Some(number) = numbers.next() else { return Ok(None) };
                (block, offset) = (self.spool.read(self.index[number].1)?, 0);
            }
            let mut rest = &block[offset..];
            let (id, row) = split(&mut rest)?;
            offset = block.len() - rest.len();
            if let Some(picked) = pick(&id, row)? {
                return Ok(Some((id, picked)));
            }
        };
        Box::new(std::iter::from_fn(move || next().transpose()))
    }
}

/// Where the rows of one class are in a run.
#[derive(Default)]
struct Members {
    count: u64,
    blocks: Vec<u32>,
}

struct Run {
    blocks: Rc<Blocks>,
    /// It lacks the classes whose rows have all been given to a later run.
    classes: Classes,
    length: u64,
}

impl Run {
    fn rows(self) -> Sorted<Row> {
        let numbers = 0..self.blocks.index.len();
        self.blocks.select(numbers, |_, row| borsh::from_slice(row).map(Some))
    }
}

/// Writes a run.
pub(super) struct Writer {
    map: Map,
    blocks: Blocks,
    classes: Classes,
    length: u64,
    block: Vec<u8>,
    last: Id,
}

impl Writer {
    pub(super) fn group_of(&self, id: &Id) -> GroupId {
        self.map.layout.group_of(id)
    }

    /// Takes the ids in order.
    pub(super) fn push(&mut self, id: Id, row: &Row) -> io::Result<()> {
        (id, borsh::object_length(row)? as u16, row).serialize(&mut self.block)?;
        let classes = self.classes.entry(self.group_of(&id)).or_default();
        let members = classes.entry(row.support).or_default();
        let number = self.blocks.index.len() as u32;
        members.blocks.extend((members.blocks.last() != Some(&number)).then_some(number));
        (members.count, self.length, self.last) = (members.count + 1, self.length + 1, id);
        let full = (self.blocks.spool.end() / BLOCK_SHARE).clamp(LEAST_BLOCK, LARGEST_BLOCK);
        if self.block.len() as u64 >= full { self.end_block() } else { Ok(()) }
    }

    fn end_block(&mut self) -> io::Result<()> {
        if !self.block.is_empty() {
            let next = Vec::with_capacity(self.block.len() + LEAST_BLOCK as usize);
            let place = self.blocks.spool.push(std::mem::replace(&mut self.block, next))?;
            self.blocks.index.push((self.last, place));
        }
        Ok(())
    }

    fn finish(mut self) -> io::Result<Run> {
        self.end_block()?;
        self.blocks.spool.flush()?;
        Ok(Run { blocks: Rc::new(self.blocks), classes: self.classes, length: self.length })
    }
}

/// Looks up ids in one run, in their order.
struct Finder {
    blocks: Rc<Blocks>,
    /// Whether this run and the newer ones have more rows than a short one.
    is_deep: bool,
    /// The block that it has read, its last id, and how far it has come in it.
    block: Vec<u8>,
    last: Option<Id>,
    offset: usize,
}

impl Finder {
    fn find(&mut self, wanted: Id) -> io::Result<Option<Row>> {
        if self.last < Some(wanted) {
            let index = &self.blocks.index;
            let next = index.get(index.partition_point(|(last, _)| *last < wanted));
            let Some(&(last, place)) = next else { return Ok(None) };
            (self.block, self.last, self.offset) = (self.blocks.spool.read(place)?, Some(last), 0);
        }
        loop {
            let mut rest = &self.block[self.offset..];
            let (id, row) = split(&mut rest)?;
            if id >= wanted {
                return (id == wanted).then(|| borsh::from_slice(row)).transpose();
            }
            self.offset = self.block.len() - rest.len();
        }
    }
}

pub(super) struct Table {
    directory: PathBuf,
    /// The oldest is first.
    runs: Vec<Run>,
    /// A run with more rows than this is long. No more rows are searched for an id that has changed.
    long_run: u64,
}

/// One round's pass over the table. It gives the rows whose copies need a get, in order.
pub(super) struct Review<'a> {
    pub(super) lists: &'a AllLists,
    mentions: Merge<Mentions>,
    finders: Vec<Finder>,
    wanted: Vec<Id>,
    pub(super) confirmed: Writer,
}

impl Table {
    pub(super) fn new(directory: &Path, long_run: u64) -> Self {
        Self { directory: directory.into(), runs: Vec::new(), long_run }
    }

    pub(super) fn writer(&self, map: &Map) -> io::Result<Writer> {
        Ok(Writer {
            map: map.clone(),
            blocks: Blocks { spool: Spool::new(&self.directory)?, index: Vec::new() },
            classes: Classes::default(),
            length: 0,
            block: Vec::new(),
            last: Id([0; _]),
        })
    }

    /// At least as many rows as `lists` leave unconfirmed, of those that nobody has listed anew.
    pub(super) fn at_risk(&self, group: GroupId, lists: &Lists) -> u64 {
        let classes = self.runs.iter().filter_map(|run| run.classes.get(&group)).flatten();
        let at_risk = classes.filter(|(support, _)| !lists.upholds(**support));
        at_risk.map(|(_, members)| members.count).sum()
    }

    /// Begins a pass over the ids of `fresh`, those that are `wanted`, and the rows that `lists` do not uphold.
    /// Every row of the pass must come back through [`Table::add`].
    pub(super) fn review<'a>(
        &mut self,
        map: &Map,
        lists: &'a AllLists,
        (mut fresh, mut wanted): (Vec<Sorted<Mentions>>, Vec<Id>),
    ) -> io::Result<Review<'a>> {
        wanted.sort_unstable();
        wanted.dedup();
        fresh.push(Box::new(wanted.clone().into_iter().map(|id| Ok((id, Mentions::default())))));
        let shared = Rc::new(lists.clone());
        for run in &mut self.runs {
            let (mut supports, mut numbers) = (HashSet::default(), Vec::new());
            for (&group, classes) in &mut run.classes {
                for (support, members) in classes.extract_if(|it, _| !upholds(lists, group, *it)) {
                    supports.insert(support);
                    numbers.extend(members.blocks);
                }
            }
            numbers.sort_unstable();
            numbers.dedup();
            let (lists, map) = (shared.clone(), map.clone());
            let at_risk = move |id: &Id, mut row: &[u8]| {
                let support = Support::deserialize(&mut row)?;
                let is_at_risk = supports.contains(&support)
                    && !upholds(&lists, map.layout.group_of(id), support);
                Ok(is_at_risk.then(Mentions::default))
            };
            let numbers = numbers.into_iter().map(|number| number as usize);
            fresh.push(run.blocks.clone().select(numbers, at_risk));
        }
        let (finders, confirmed) = (self.finders(), self.writer(map)?);
        Ok(Review { lists, mentions: Merge::new(fresh)?, finders, wanted, confirmed })
    }

    /// The newest is first.
    fn finders(&self) -> Vec<Finder> {
        let mut depth = 0;
        let finder = |run: &Run| {
            depth += run.length;
            let (blocks, is_deep) = (run.blocks.clone(), depth > self.long_run);
            Finder { blocks, is_deep, block: Vec::new(), last: None, offset: 0 }
        };
        self.runs.iter().rev().map(finder).collect()
    }

    /// Gives what looks up rows. It must be given their ids in order.
    pub(super) fn lookup(&self) -> impl FnMut(Id) -> io::Result<Row> + use<> {
        let mut finders = self.finders();
        move |id| {
            let row = finders.iter_mut().find_map(|finder| finder.find(id).transpose());
            row.transpose().map(Option::unwrap_or_default)
        }
    }

    /// Adds runs that share no id.
    pub(super) fn add(&mut self, writers: impl IntoIterator<Item = Writer>) -> io::Result<()> {
        let mut runs = writers.into_iter().map(Writer::finish).collect::<io::Result<Vec<_>>>()?;
        runs.sort_by_key(|run| std::cmp::Reverse(run.length));
        self.runs.extend(runs.into_iter().filter(|run| run.length > 0));
        Ok(())
    }

    /// Merges the newest runs, so that few are left, if more than `tolerated` would go.
    pub(super) fn compact(&mut self, map: &Map, tolerated: usize) -> io::Result<()> {
        let (mut first, mut newer) = (self.runs.len(), 0);
        for (index, run) in self.runs.iter().enumerate().rev() {
            let halves =
                if run.length > self.long_run { HALVES_FOR_LONG } else { HALVES_FOR_SHORT };
            first = if halves * run.length <= 2 * newer { index } else { first };
            newer += run.length;
        }
        if self.runs.len() - first > tolerated {
            let mut merged = self.writer(map)?;
            for row in Merge::new(self.runs.drain(first..).map(Run::rows).collect())? {
                row.and_then(|(id, row)| merged.push(id, &row))?;
            }
            self.runs.push(merged.finish()?);
        }
        Ok(())
    }

    /// Every row, in order.
    pub(super) fn into_rows(self) -> io::Result<Merge<Row>> {
        Merge::new(self.runs.into_iter().map(Run::rows).collect())
    }
}

impl Review<'_> {
    /// Most ids of a round have changed. To spare those a read from the disk keeps a round quick.
    fn find(&mut self, id: Id, lists: &Lists, fresh: &Mentions) -> io::Result<Row> {
        for finder in &mut self.finders {
            if finder.is_deep && lists.shows_change(fresh) {
                return Ok(Row::forgotten(lists.age));
            }
            if let Some(row) = finder.find(id)? {
                return Ok(row);
            }
        }
        Ok(Row::default())
    }

    pub(super) fn next(&mut self) -> io::Result<Option<(Id, Row)>> {
        while let Some((id, fresh)) = self.mentions.next().transpose()? {
            let lists = &self.lists[&self.confirmed.map.layout.group_of(&id)];
            let mut row = self.find(id, lists, &fresh)?;
            if matches!(row.copy, Copy::Unchanged) && self.wanted.binary_search(&id).is_ok() {
                row.copy = Copy::Wanted;
            }
            if !lists.judge(&mut row, fresh) || matches!(row.copy, Copy::Wanted) {
                return Ok(Some((id, row)));
            }
            self.confirmed.push(id, &row)?;
        }
        Ok(None)
    }
}

#[cfg(test)]
mod tests;
