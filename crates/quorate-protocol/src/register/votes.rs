//! Counts the votes for one batch. Each write may have different voters.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::saved::{Choice, Quorum};
use crate::certificate::Vote;
use crate::formats::votes::{BatchVotes, Bitmap};
use crate::map::Map;
use crate::merkle::Tree;
use crate::rules::quorum::Faults;

/// The votes for a batch, in one epoch. Its owner verifies each vote, or all before it uses them.
#[derive(Debug)]
pub struct VoteCount {
    map: Map,
    tree: Arc<Tree>,
    votes: BatchVotes,
    /// The member that cast each of `votes`.
    voters: Vec<usize>,
    accepted: BTreeMap<usize, Bitmap>,
    reported: Bitmap,
}

impl VoteCount {
    /// A count with no vote, for the batch with this tree.
    pub fn new(map: Map, tree: Arc<Tree>) -> Self {
        let votes = BatchVotes { root: tree.root(), epoch: map.epoch(), votes: Vec::new() };
        Self {
            map,
            tree,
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
    pub fn take_chosen(&mut self) -> Vec<Choice> {
        let chosen = Faults(self.map.faults()).accepted_by_quorum(self.accepted.values().copied());
        let news = (chosen & Bitmap::all(self.tree.width())) - self.reported;
        self.reported = self.reported | news;
        let (sets, mut choices) =
            (self.votes.sets(self.tree.clone(), news), Vec::with_capacity(news.len()));
        let quorum = Arc::new(Quorum { map: self.map.clone(), sets });
        choices.extend(news.iter().map(|index| Choice { quorum: quorum.clone(), index }));
        choices
    }

    /// The votes, for a replica that asks.
    pub fn votes(&self) -> &BatchVotes {
        &self.votes
    }
}
