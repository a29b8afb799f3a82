//! Records whose writer's credential the replica has lost, as damage can bring about.
//!
//! Nobody can check such an *orphan*, so a peer's merge passes over it. It must therefore stand in for
//! no lower record and no proposal, or that merge would count this replica and get neither.
//!
//! A writer's credential is on 2f+1 disks before any of its records is saved, so a lost disk's first
//! merge brings back each one that a saved record needs. Later merges replace what is still an orphan
//! with the records beneath it. A replica that votes lets no record go down, and refuses such writes.

use super::peers::Follower;
use crate::record::Key;
use crate::replica::Replica;
use crate::storage::{Damaged, Storage};

impl<S: Storage> Replica<S> {
    /// Whether the record of `key` is an orphan, and nothing staged replaces it.
    pub(crate) fn holds_orphan(&self, key: &Key) -> Result<bool, Damaged> {
        if self.staging.stamp(key).is_some() || self.records.has_just_landed(key) {
            return Ok(false);
        }
        Ok(self.records.writer(key)?.is_some_and(|writer| self.verifier.writer(&writer).is_none()))
    }

    /// Call it before a vote that rests on the record of `key` in place of what was sent.
    pub(crate) fn check_no_orphan(&self, key: &Key) -> Result<(), Damaged> {
        if self.holds_orphan(key)? { Err(Damaged::Record(*key)) } else { Ok(()) }
    }

    /// Whether its merge may still bring back a credential that a saved record needs. Until then it hands
    /// over no orphan. Peers' facts are enough, since their records may wait for this replica's in turn.
    pub(super) fn may_regain_credentials(&self) -> bool {
        let is_heard = |follower: &Follower| {
            (follower.has_listed && !follower.lacks_facts)
                || self.followers.declared.contains(&follower.peer)
        };
        !self.state.is_voting() && !self.followers.iter().all(is_heard)
    }

    /// Whether a lower record from a peer may replace an orphan.
    pub(super) fn may_replace_orphans(&self) -> bool {
        [&self.state, &self.next].iter().all(|it| !it.is_voting() && !it.identity.is_provisional())
    }
}
