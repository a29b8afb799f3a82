//! Repair and merges: following peers, and being followed.

pub(super) mod check;
pub(super) mod effort;
pub(super) mod feed;
pub(super) mod follower;
pub(super) mod intake;
pub(crate) mod leftovers;
pub(super) mod mend;
pub(super) mod merge;
mod neighbour;
mod orphans;
pub(super) mod pacing;
pub(super) mod peers;
pub(super) mod receipts;
mod revocations;
pub(super) mod skipped;
pub(super) mod supply;
