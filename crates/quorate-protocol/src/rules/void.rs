//! What a record from before a completed rotation stands for. Such a record is *void*.
//!
//! No void record is ever served. But whether its key is absent depends on whether the group's disks
//! have been restored from before the rotation, and one replica can't tell that from having lagged.
//! So a client counts the members' checkpoints.

use super::quorum::Faults;
use crate::rotation::Disks;

/// What became of the keys that were in some void generation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    /// f+1 members, and so an honest one, say that they were carried. The record counts as absent.
    Carried,
    /// 2f+1 deny it.
    Undone,
    /// More members must be heard.
    Open,
    /// The checkpoints or the operator say that they were carried, and either may be wrong. The key is
    /// absent if f+1 members hold nothing. If 2f+1 hold a void record, it was probably saved.
    Disputed,
}

impl Verdict {
    /// What the owner's client makes of it. Earlier releases left false checkpoints on restored disks,
    /// and an operator may not know what a salvage has undone.
    pub(crate) fn given(self, disks: Disks) -> Self {
        match (self, disks) {
            (Self::Carried, Disks::Restored) | (_, Disks::NotRestored) => Self::Disputed,
            _ => self,
        }
    }
}

/// Judges a record of `generation`. Each claim is a member, and the generation into which its
/// checkpoint says that the record's slot has been carried.
pub(crate) fn verdict(faults: Faults, claims: &[(usize, u32)], generation: u32) -> Verdict {
    let say = |is_carried: bool| {
        let agree = claims.iter().filter(move |(_, into)| (*into > generation) == is_carried);
        agree.map(|(member, _)| *member)
    };
    if faults.include_honest(say(true)) {
        Verdict::Carried
    } else if faults.is_quorum(say(false)) {
        Verdict::Undone
    } else {
        Verdict::Open
    }
}
