//! The votes of recent batches, for replicas that ask. They can't change an answer.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use smallvec::SmallVec;

use crate::client::Output;
use crate::client::links::Links;
use quorate_protocol::certificate::MAX_VOTES;
use quorate_protocol::crypto::Digest;
use quorate_protocol::formats::batch::MAX_ITEMS;
use quorate_protocol::formats::votes::{BatchVotes, Bitmap};
use quorate_protocol::map::{GroupId, NodeId};
use quorate_protocol::time::{Micros, SECOND};
use quorate_protocol::wire::{Request, RequestId, Voted};

/// How long, and how many, finished batches are remembered.
const MEMORY: Micros = 10 * SECOND;
const MOST_FINISHED: usize = 1 << 13;
/// By this long after a batch, replicas that need its votes have asked.
const ASKED_WITHIN: Micros = 2 * SECOND;

struct Sent {
    request: RequestId,
    /// Present once they have chosen a write.
    votes: Option<Arc<BatchVotes>>,
    askers: SmallVec<[NodeId; 2]>,
    group: GroupId,
    /// The members that say that they have voted, and the writes that they all name.
    voters: SmallVec<[NodeId; 10]>,
    common: Bitmap,
}

impl Sent {
    /// The votes, unless all `members` have accepted their writes. The honest ones' receipts are then enough.
    fn votes_to_leave(&self, members: usize) -> Option<&Arc<BatchVotes>> {
        let votes = self.votes.as_ref()?;
        let is_unanimous = self.voters.len() == members
            && votes.votes.iter().all(|(accepted, _)| (*accepted - self.common).is_empty());
        (!is_unanimous).then_some(votes)
    }
}

/// The batches that are under way or have lately finished, by their roots.
#[derive(Default)]
pub(crate) struct SentBatches {
    by_root: BTreeMap<Digest, Sent>,
    finished: VecDeque<(Micros, Digest, RequestId)>,
    /// How many of those have finished since it last left votes behind.
    unshared: usize,
}

impl SentBatches {
    /// Returns the request under which the same batch was last sent, if any.
    pub(crate) fn started(
        &mut self,
        root: Digest,
        request: RequestId,
        group: GroupId,
    ) -> Option<RequestId> {
        let (votes, askers, voters) = Default::default();
        let sent = Sent { request, votes, askers, group, voters, common: Bitmap::all(MAX_ITEMS) };
        self.by_root.insert(root, sent).map(|earlier| earlier.request)
    }

    fn request(&self, root: &Digest) -> Option<RequestId> {
        self.by_root.get(root).map(|sent| sent.request)
    }

    /// Notes a vote from a member of `group`, which may come after its batch has finished.
    pub(crate) fn voted(
        &mut self,
        (group, node): (GroupId, NodeId),
        voted: &Voted,
    ) -> Option<RequestId> {
        let sent = self.by_root.get_mut(&voted.root)?;
        if sent.group == group && !sent.voters.contains(&node) {
            sent.voters.push(node);
            sent.common = sent.common & voted.accepted;
        }
        Some(sent.request)
    }

    pub(crate) fn finished(&mut self, now: Micros, root: Digest, request: RequestId) {
        self.finished.push_back((now, root, request));
        self.unshared += 1;
        while let Some(&(at, root, request)) = self.finished.front()
            && (at + MEMORY < now || self.finished.len() > MOST_FINISHED)
        {
            self.finished.pop_front();
            if self.request(&root) == Some(request) {
                self.by_root.remove(&root);
            }
        }
    }

    /// The votes have chosen more writes.
    pub(crate) fn chose(&mut self, votes: &BatchVotes, outputs: &mut Vec<Output>) {
        let fits = votes.votes.len() <= MAX_VOTES;
        let Some(sent) = self.by_root.get_mut(&votes.root).filter(|_| fits) else { return };
        let votes = sent.votes.insert(Arc::new(votes.clone()));
        outputs
            .extend(sent.askers.iter().map(|it| Output::Send(*it, Request::Votes(votes.clone()))));
    }

    /// Gives the replicas the votes that they may yet want, since a client with no caller may be about to exit.
    /// Liars could otherwise deny their votes, and a saved write would need a writer before a reader saw it.
    ///
    /// Only the voters get them. Those include f+1 honest members, so every quorum has one.
    pub(crate) fn leave_behind(&mut self, now: Micros, links: &mut Links) {
        let unshared = self.finished.iter().rev().take(std::mem::take(&mut self.unshared));
        for (_, root, _) in unshared.take_while(|(at, ..)| now < at + ASKED_WITHIN) {
            let Some(sent) = self.by_root.get(root) else { continue };
            let members = links.of(sent.group);
            let Some(votes) = sent.votes_to_leave(members.len()) else { continue };
            let counted = members.iter().filter(|link| link.counts()).map(|link| link.node);
            let lacks = |node: &NodeId| sent.voters.contains(node) && !sent.askers.contains(node);
            for node in Vec::from_iter(counted.filter(lacks)) {
                links.outputs.push(Output::Send(node, Request::Votes(votes.clone())));
            }
        }
    }

    pub(crate) fn asked(&mut self, node: NodeId, root: &Digest, outputs: &mut Vec<Output>) {
        if let Some(sent) = self.by_root.get_mut(root).filter(|it| !it.askers.contains(&node)) {
            sent.askers.push(node);
            outputs
                .extend(sent.votes.clone().map(|votes| Output::Send(node, Request::Votes(votes))));
        }
    }
}
