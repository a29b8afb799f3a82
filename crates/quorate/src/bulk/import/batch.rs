//! The lines that an import puts between two checkpoints.

use std::collections::HashSet;

use anyhow::Result;
use quorate_client::spooled::Whole;

use super::input::Input;

/// A batch ends once it has this many lines or bytes.
const LINES: usize = 1 << 15;
const BYTES: usize = 32 << 20;

/// Consecutive lines, without those that a later one of the batch replaces.
pub(super) struct Batch {
    pub(super) entries: Vec<Whole>,
    /// The number of each entry's line.
    pub(super) numbers: Vec<u64>,
    /// Whether each entry is an export's.
    pub(super) are_exported: Vec<bool>,
    /// How many entries there were, counting the replaced ones.
    pub(super) count: usize,
}

impl Batch {
    /// Reads a batch, but nothing after line `last`. The result is whether more may follow, or the
    /// mistake at which the batch ended.
    pub(super) fn read(input: &mut Input, last: u64) -> (Self, Result<bool>) {
        Self::collect(|| {
            Ok(input.next(last)?.map(|(entry, is_exported)| (entry, (input.lines, is_exported))))
        })
    }

    /// The same, from a function that gives each entry with its number, and whether it is an export's.
    pub(super) fn collect(
        mut next: impl FnMut() -> Result<Option<(Whole, (u64, bool))>>,
    ) -> (Self, Result<bool>) {
        let (mut lines, mut bytes) = (Vec::new(), 0);
        let goes_on = loop {
            match next() {
                Ok(Some((entry, origin))) => {
                    bytes += entry.weight();
                    lines.push((entry, origin));
                }
                ended => break ended.map(|_| false),
            }
            if lines.len() >= LINES || bytes >= BYTES {
                break Ok(true);
            }
        };
        let (count, mut later) = (lines.len(), HashSet::new());
        lines.reverse();
        lines.retain(|(entry, _)| later.insert(entry.name().to_vec()));
        let (entries, (numbers, are_exported)) = lines.into_iter().rev().unzip();
        (Self { entries, numbers, are_exported, count }, goes_on)
    }
}
