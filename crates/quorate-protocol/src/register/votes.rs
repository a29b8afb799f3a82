//! Counts the votes for one batch. Each write may have different voters.

use std::collections::BTreeMap;

use crate::certificate::Vote;
use crate::formats::batch::HashedBatch;
use crate::formats::certificate::VoteSet;
use crate::formats::votes::{BatchVotes, Bitmap};
use crate::map::Epoch;
use crate::rules::quorum::Faults;

/// The votes for a batch, in one epoch. Its owner verifies each vote, or all before it uses them.
#[derive(Debug)]
pub struct VoteCount {
    faults: Faults,
    votes: BatchVotes,
    /// The member that cast each of `votes`.
    voters: Vec<usize>,
    accepted: BTreeMap<usize, Bitmap>,
    reported: Bitmap,
}

impl VoteCount {
    /// A count with no vote.
    pub fn new(faults: Faults, epoch: Epoch, batch: &HashedBatch) -> Self {
        let votes = BatchVotes { root: batch.root(), epoch, votes: Vec::new() };
        Self {
            faults,
            votes,
            voters: Vec::new(),
            accepted: BTreeMap::new(),
            reported: Bitmap::EMPTY,
        }
    }

    /// Takes in a vote, unless it adds nothing to the member's earlier ones.
    pub fn add(&mut self, member: usize, accepted: Bitmap, vote: Vote) {
        let earlier = self.accepted.entry(member).or_default();
        if !(accepted - *earlier).is_empty() {
            *earlier = *earlier | accepted;
            self.votes.votes.push((accepted, vote));
            self.voters.push(member);
        }
    }

    /// Drops the votes of a member whose incarnation has been superseded.
    pub fn forget(&mut self, member: usize) {
        let mut voters = self.voters.iter();
        self.votes.votes.retain(|_| voters.next() != Some(&member));
        self.voters.retain(|voter| *voter != member);
        self.accepted.remove(&member);
    }

    /// The writes that a member has voted for.
    pub fn accepted_by(&self, member: usize) -> Bitmap {
        self.accepted.get(&member).copied().unwrap_or_default()
    }

    /// The writes that have reached 2f+1 votes since the last call, each with its votes.
    pub fn take_chosen(&mut self, batch: &HashedBatch) -> Vec<(usize, Vec<VoteSet>)> {
        let chosen = self.faults.accepted_by_quorum(self.accepted.values().copied());
        let news = (chosen & Bitmap::all(batch.writes().len())) - self.reported;
        self.reported = self.reported | news;
        self.votes.by_write(batch.tree(), news)
    }

    /// The votes, for a replica that asks.
    pub fn votes(&self) -> &BatchVotes {
        &self.votes
    }
}
