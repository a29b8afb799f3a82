//! What the fuzz targets share: edits of valid bytes, and a small cluster to make those bytes.

mod asides;
pub mod cluster;
#[path = "../../crates/quorate-lab/src/sim/disk.rs"]
pub mod disk;
pub mod keys;

/// A change to one of many byte strings. Random bytes would seldom get past a signature or a
/// checksum, so the deep targets start from valid ones.
#[derive(Debug, arbitrary::Arbitrary)]
pub struct Edit {
    /// Which string.
    pub target: u8,
    offset: u16,
    change: Change,
}

#[derive(Debug, arbitrary::Arbitrary)]
enum Change {
    Add(u8),
    Overwrite(Vec<u8>),
    Insert(Vec<u8>),
    Remove(u8),
    ReplaceRest(Vec<u8>),
}

impl Edit {
    pub fn apply(&self, bytes: &mut Vec<u8>) {
        let start = usize::from(self.offset) % bytes.len().max(1);
        let sum;
        let (removed, added) = match &self.change {
            Change::Add(step) => {
                sum = [bytes.get(start).unwrap_or(&0).wrapping_add(*step)];
                (1, &sum[..])
            }
            Change::Overwrite(new) => (new.len(), &new[..]),
            Change::Insert(new) => (0, &new[..]),
            Change::Remove(count) => (usize::from(*count), &[][..]),
            Change::ReplaceRest(new) => (bytes.len(), &new[..]),
        };
        bytes.splice(start..bytes.len().min(start + removed), added.iter().copied());
    }
}
