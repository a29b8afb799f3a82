//! Hands recent superseded proposals to a slot's new owners, so that a move ends no pursuit.
//!
//! An adopter picks a time, and asks each old owner for its superseded proposals with later ballots.
//! The owner also names its *gaps*: the namespaces in which it may have dropped one. Any 2f+1 owners
//! include an honest acceptor of each chosen proposal. So where 2f+1 name no gap, the adopter has
//! forgotten nothing after that time. Elsewhere it has forgotten everything under the ceiling.

use std::collections::BTreeSet;

use super::held::HeldProposal;
use super::requests::Merged;
use crate::fact::Topic;
use crate::incarnation::Condition;
use crate::map::{NodeId, slot};
use crate::proposal::Proposal;
use crate::record::{Key, Namespace, Version};
use crate::replica::sync::peers::{Follower, Step};
use crate::replica::{Outcome, Replica, SessionId};
use crate::storage::{Damaged, Storage};
use crate::time::{MILLISECOND, Micros, SECOND};
use crate::wire::{FRAME_BUDGET, Reply, Request, RequestId};

/// How far back an adopter asks. The listing is part of the pause.
const REACH: Micros = SECOND;
/// How long it goes on asking one owner for pages. Past that, the owner counts as having gaps everywhere.
const TIME_LIMIT: Micros = SECOND;
/// The most proposals in a page.
const MAX_RECALLED: usize = 2048;
/// An owner names a namespace as a gap at once if the proposals to list weigh more than this.
const MAX_RECALLED_BYTES: usize = 2 << 20;
/// How long a merge that has gaps waits for more owners, since liars may have named them.
const GRACE: Micros = 250 * MILLISECOND;

/// What an adopter knows of its new slots' past.
pub(crate) struct Recalled {
    pub(crate) since: Micros,
    pub(crate) gaps: BTreeSet<Namespace>,
}

/// The recall of the current wait.
#[derive(Default)]
pub(crate) struct Recall {
    since: Option<Micros>,
    /// When the merge could first have ended.
    quorate_at: Option<Micros>,
    /// Set while the end of the merge is on its way to the disk.
    pub(crate) outcome: Option<Recalled>,
}

impl<S: Storage> Replica<S> {
    pub(crate) fn list_superseded(
        &mut self,
        session: SessionId,
        request: RequestId,
        peer: NodeId,
        since: Micros,
        after: Option<(Key, Version)>,
    ) -> Outcome {
        self.check_incarnated()?;
        let slots = self.state.map.slots_kept_by(peer);
        let is_wanted =
            |p: &HeldProposal| p.bid().ballot.time > since && slots.contains(slot(&p.key().id));
        let Some(open) = self.sessions.get(session) else { return Ok(()) };
        if after.is_none() {
            open.unrecalled = self.acceptor.heavier_than(MAX_RECALLED_BYTES, is_wanted);
        }
        let heavy = open.unrecalled.clone();
        let is_wanted = |p: &HeldProposal| is_wanted(p) && !heavy.contains(&p.key().namespace);
        let (mut proposals, mut bytes) = (Vec::new(), 0);
        let limit = self.tuning.page_records.min(MAX_RECALLED);
        let mut rest = self.acceptor.superseded_after(after, limit + 1, is_wanted).peekable();
        while let Some(next) = rest.next_if(|_| proposals.len() < limit && bytes < FRAME_BUDGET) {
            bytes += next.ciphertext.len();
            self.sessions.introduce(session, next.writer(), &self.verifier);
            proposals.push(next);
        }
        let gaps = || heavy.iter().copied().chain(self.acceptor.gaps(since)).collect();
        let gaps = rest.peek().is_none().then(gaps);
        self.sessions.reply(session, Reply::Superseded { request, proposals, gaps });
        Ok(())
    }

    /// Whether to ask this peer, whose live proposals it has just listed. In that order, a proposal
    /// that is superseded meanwhile is in one list or the other.
    pub(crate) fn should_recall(&self, follower: &Follower) -> bool {
        self.state.is_voting()
            && follower.gaps.is_none()
            && follower
                .pass
                .is_some_and(|pass| pass.is_merge && pass.condition == Condition::Voting)
            && self.sources.iter().any(|members| members.contains(&follower.peer))
    }

    pub(crate) fn begin_recall(&mut self, follower: &mut Follower) {
        self.recall_from(follower, None, self.now.steady + TIME_LIMIT);
    }

    fn recall_from(
        &mut self,
        follower: &mut Follower,
        after: Option<(Key, Version)>,
        until: Micros,
    ) {
        let reach = self.now.wall.saturating_sub(REACH);
        let since = *self.followers.recall.since.get_or_insert(reach);
        let step = Step::Recalling { after, until };
        self.ask(follower, step, |request| Request::Superseded { request, since, after });
    }

    /// Takes a page of the list. Returns false if no honest peer would give it.
    pub(crate) fn recalled(
        &mut self,
        follower: &mut Follower,
        (mut after, until): (Option<(Key, Version)>, Micros),
        proposals: Vec<Proposal>,
        gaps: Option<Vec<Namespace>>,
    ) -> Result<bool, Damaged> {
        if (gaps.is_none() && proposals.is_empty()) || proposals.len() > MAX_RECALLED {
            return Ok(false);
        }
        let news = proposals.iter().filter(|proposal| !self.acceptor.has_superseded(proposal));
        self.verifier.expect_proposals(news, &mut self.rng);
        for proposal in proposals {
            let place = Some((proposal.key, proposal.bid.base));
            if place <= after {
                return Ok(false);
            }
            match self.merge_proposal(follower, Box::new(proposal))? {
                Merged::Taken => {}
                Merged::Forged => return Ok(false),
                Merged::NoRoom => return Ok(true),
            }
            after = place;
        }
        if gaps.is_none() && self.now.steady < until {
            self.recall_from(follower, after, until);
            return Ok(true);
        }
        // A namespace has no proposal without a ceiling, and the peer has listed its ceilings.
        let is_known = |namespace: &Namespace| self.facts.contains_key(&Topic::Ceiling(*namespace));
        follower.gaps = gaps.map(|gaps| gaps.into_iter().filter(is_known).collect());
        self.pull(follower);
        Ok(true)
    }

    /// Settles what it has recalled, once it has merged enough. Returns false to wait for more.
    pub(crate) fn finish_recall(&mut self) -> bool {
        let gaps_of = |peer: &NodeId| self.merged_from(*peer)?.0.gaps.as_ref();
        let (mut gaps, mut is_whole, mut may_improve) = (BTreeSet::new(), true, false);
        for members in &self.sources {
            let trusted = || members.iter().filter(|peer| !self.followers.declared.contains(peer));
            let needed = self.state.map.quorum() - (members.len() - trusted().count());
            let heard: Vec<&BTreeSet<Namespace>> = trusted().filter_map(gaps_of).collect();
            let is_gap = |namespace: &&Namespace| {
                heard.iter().filter(|named| !named.contains(namespace)).count() < needed
            };
            let open: Vec<_> = heard.iter().copied().flatten().filter(is_gap).collect();
            is_whole &= heard.len() >= needed;
            may_improve |= !open.is_empty() && heard.len() < trusted().count();
            gaps.extend(open);
        }
        let (now, recall) = (self.now.steady, &mut self.followers.recall);
        if may_improve && now < *recall.quorate_at.get_or_insert(now) + GRACE {
            return false;
        }
        recall.outcome = recall.since.filter(|_| is_whole).map(|since| Recalled { since, gaps });
        true
    }
}
