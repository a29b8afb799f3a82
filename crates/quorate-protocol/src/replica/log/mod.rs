//! The records on disk, and group commit.

pub(super) mod memtable;
pub(super) mod records;
pub(super) mod staging;
