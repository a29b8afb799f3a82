//! The votes of recent batches, for replicas that ask. They can't change an answer.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use smallvec::SmallVec;

use crate::client::Output;
use crate::crypto::Digest;
use crate::formats::votes::BatchVotes;
use crate::map::NodeId;
use crate::time::{Micros, SECOND};
use crate::wire::{Request, RequestId};

/// How long, and how many, finished batches are remembered.
const MEMORY: Micros = 10 * SECOND;
const MOST_FINISHED: usize = 1 << 13;

struct Sent {
    request: RequestId,
    /// Present once they have chosen a write.
    votes: Option<Arc<BatchVotes>>,
    askers: SmallVec<[NodeId; 2]>,
}

/// The batches that are under way or have lately finished, by their roots.
#[derive(Default)]
pub(crate) struct SentBatches {
    by_root: BTreeMap<Digest, Sent>,
    finished: VecDeque<(Micros, Digest, RequestId)>,
}

impl SentBatches {
    /// Returns the request under which the same batch was last sent, if any.
    pub(crate) fn started(&mut self, root: Digest, request: RequestId) -> Option<RequestId> {
        let sent = Sent { request, votes: None, askers: SmallVec::new() };
        self.by_root.insert(root, sent).map(|earlier| earlier.request)
    }

    pub(crate) fn request(&self, root: &Digest) -> Option<RequestId> {
        self.by_root.get(root).map(|sent| sent.request)
    }

    pub(crate) fn finished(&mut self, now: Micros, root: Digest, request: RequestId) {
        self.finished.push_back((now, root, request));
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
        let Some(sent) = self.by_root.get_mut(&votes.root) else { return };
        let votes = sent.votes.insert(Arc::new(votes.clone()));
        outputs
            .extend(sent.askers.iter().map(|it| Output::Send(*it, Request::Votes(votes.clone()))));
    }

    pub(crate) fn asked(&mut self, node: NodeId, root: &Digest, outputs: &mut Vec<Output>) {
        if let Some(sent) = self.by_root.get_mut(root).filter(|it| !it.askers.contains(&node)) {
            sent.askers.push(node);
            outputs
                .extend(sent.votes.clone().map(|votes| Output::Send(node, Request::Votes(votes))));
        }
    }
}
