//! A signed batch on its way, and the votes that choose each of its writes.

use std::sync::Arc;

use smallvec::{SmallVec, smallvec};

use super::outbox::weight;
use super::round::Round;
use crate::client::context::Context;
use crate::client::jobs::{JobId, News};
use crate::client::{Cipher, Output, Progress};
use quorate_protocol::certificate::{Vote, VoteRoot, batch_leaf};
use quorate_protocol::crypto::Digest;
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::formats::batch;
use quorate_protocol::formats::votes::{AcceptedTree, Bitmap};
use quorate_protocol::formats::write::HashedWrite;
use quorate_protocol::map::Map;
use quorate_protocol::merkle::Tree;
use quorate_protocol::record::Fingerprint;
use quorate_protocol::register::{Choice, VoteCount};
use quorate_protocol::time::Micros;
use quorate_protocol::verifier::SignedStatement;
use quorate_protocol::wire::{Request, Voted};

/// A member's further votes for one batch are a last resort, or a liar could cast one for each write.
const EAGER_VOTES: u16 = 4;

/// A vote whose signature has yet to be checked.
struct Unchecked {
    place: usize,
    accepted: Bitmap,
    vote: Vote,
    is_extra: bool,
}

/// What one member says that it has accepted, and in how many votes.
#[derive(Clone, Default)]
struct Claim {
    accepted: Bitmap,
    votes: u16,
    /// The tails that it has given and that no call has been told of, and the writes of all that it has given.
    untold: Vec<(u16, Ballot)>,
    tailed: Bitmap,
}

pub(crate) struct Batch {
    tree: Arc<Tree>,
    sent: Arc<batch::Batch>,
    /// The lowest ballot of its writes.
    lowest: Ballot,
    /// The job of each write's call.
    jobs: Vec<JobId>,
    /// The writes that have not been chosen.
    open: Bitmap,
    /// Those whose calls have gone on without them. Late votes may still choose them.
    given_up: Bitmap,
    /// Those whose calls hear of each vote, since some member has refused them.
    watched: Bitmap,
    /// Those whose calls hear of each tail: they have met a rival, or f+1 members say that one waits. A liar could
    /// otherwise give every call work.
    contested: Bitmap,
    claims: SmallVec<[Claim; 10]>,
    unchecked: Vec<Unchecked>,
    checking: Vec<Unchecked>,
    count: VoteCount,
    /// When 2f+1 had first voted. Past a grace after that, it stops hoping for the others.
    quorate_at: Option<Micros>,
    /// Its size, and that of all that was on its way to a member once it was sent, while it counts as in flight.
    pub(crate) load: Option<(usize, usize)>,
}

impl Batch {
    pub(crate) fn new(
        cx: &mut Context<impl Cipher>,
        round: &mut Round,
        (jobs, writes): (Vec<JobId>, Vec<Arc<HashedWrite>>),
        contested: Bitmap,
    ) -> Self {
        cx.counters.batches += 1;
        cx.counters.items += writes.len() as u64;
        let (sent, tree) = batch::Batch::sign(&cx.links.map.cluster, &cx.key, &writes);
        let is_essential = |at: &usize| cx.outbox.essential.contains(&sent.writes[*at].0);
        let essential = (0..jobs.len()).filter(is_essential).collect();
        let (sent, tree) = (Arc::new(batch::Batch { essential, ..sent }), Arc::new(tree));
        let bytes = writes.iter().map(|write| weight(write)).sum();
        let lowest = writes.iter().map(|it| it.header().ballot).fold(Ballot::MAX, Ord::min);
        round.wake += cx.grace(round.group);
        // A member that is catching up would otherwise fetch the writes from its peers at several times the
        // cost, and under full load might never finish.
        let links = cx.group(round.group).links.iter().filter(|link| link.first_ballot <= lowest);
        let recovering = links.filter(|link| !link.counts() && link.standing().is_some());
        for node in Vec::from_iter(recovering.map(|link| link.node)) {
            cx.send_ceiling(node);
            let copy = Request::Write { request: round.request, batch: sent.clone() };
            cx.links.outputs.push(Output::Send(node, copy));
        }
        Self {
            open: Bitmap::all(jobs.len()),
            count: VoteCount::new(cx.links.map.clone(), tree.clone()),
            load: Some((bytes, cx.outbox.started(round.group, bytes))),
            tree,
            sent,
            lowest,
            jobs,
            given_up: Bitmap::EMPTY,
            watched: Bitmap::EMPTY,
            contested,
            claims: smallvec![Claim::default(); round.members.len()],
            unchecked: Vec::new(),
            checking: Vec::new(),
            quorate_at: None,
        }
    }

    pub(crate) fn root(&self) -> Digest {
        self.tree.root()
    }

    /// The jobs that wait for it.
    pub(crate) fn jobs(&self) -> impl Iterator<Item = JobId> {
        (self.open - self.given_up).iter().map(|index| self.jobs[index])
    }

    /// Whether a vote could still end some call.
    pub(crate) fn is_of_use(&self, cx: &Context<impl Cipher>) -> bool {
        self.open.iter().any(|index| cx.jobs.is_open(self.jobs[index]))
    }

    pub(crate) fn give_up(&mut self, cx: &mut Context<impl Cipher>, round: &Round, index: usize) {
        self.given_up.insert(index);
        if (self.open - self.given_up).is_empty() {
            self.land(cx, round);
        }
    }

    /// Has the call of the write at `index` hear of every vote for it.
    pub(crate) fn watch(&mut self, cx: &mut Context<impl Cipher>, index: usize) {
        if !self.watched.contains(index) {
            self.watched.insert(index);
            let voters =
                (0..self.claims.len()).filter(|it| self.claims[*it].accepted.contains(index));
            voters.for_each(|place| self.tell_vote(cx, index, place, None));
        }
    }

    fn tell_vote(
        &self,
        cx: &mut Context<impl Cipher>,
        index: usize,
        place: usize,
        tail: Option<Ballot>,
    ) {
        let ballot = self.sent.writes[index].1.header.ballot;
        cx.jobs.tell(self.jobs[index], News::Voted { place, ballot, tail });
    }

    /// From now on only the votes of this map's epoch count.
    pub(crate) fn count_by(&mut self, map: &Map) {
        (self.count, self.quorate_at) = (VoteCount::new(map.clone(), self.tree.clone()), None);
    }

    pub(crate) fn forget(&mut self, place: usize) {
        self.claims[place] = Claim::default();
        self.unchecked.retain(|vote| vote.place != place);
        self.count.forget(place);
    }

    /// Takes in a vote. Returns whether it adds anything, or `None` if it can't be an honest member's.
    pub(crate) fn answer(
        &mut self,
        cx: &mut Context<impl Cipher>,
        round: &Round,
        place: usize,
        Voted { accepted, mut tails, path, signature, .. }: Voted,
    ) -> Option<bool> {
        let fits = (accepted - Bitmap::all(self.jobs.len())).is_empty()
            && tails.len() <= accepted.len()
            && path.root(self.root()).is_some();
        let claim = fits.then_some(&mut self.claims[place])?;
        let news = accepted - claim.accepted;
        if news.is_empty() {
            return Some(false);
        }
        (claim.accepted, claim.votes) = (claim.accepted | accepted, claim.votes + 1);
        let link = cx.link(round.group, place);
        let incarnations = link.session.as_ref()?.numbers.clone();
        let vote = Vote { node: link.node, incarnations, path, signature };
        self.unchecked.push(Unchecked {
            place,
            accepted,
            vote,
            is_extra: claim.votes > EAGER_VOTES,
        });
        (news & self.open & self.watched).iter().for_each(|it| self.tell_vote(cx, it, place, None));
        tails.retain(|(index, _)| (news & self.open).contains((*index).into()));
        tails.truncate(news.len());
        if !tails.is_empty() {
            self.take_tails(cx, place, tails);
        }
        Some(true)
    }

    fn take_tails(
        &mut self,
        cx: &mut Context<impl Cipher>,
        place: usize,
        tails: Vec<(u16, Ballot)>,
    ) {
        let claim = &mut self.claims[place];
        claim.tailed = claim.tailed | tails.iter().map(|(index, _)| usize::from(*index)).collect();
        claim.untold.extend(tails);
        let tailed = self.claims.iter().map(|claim| claim.tailed);
        self.contested = self.contested | self.watched | cx.threshold().named_by_honest(tailed);
        for place in 0..self.claims.len() {
            let is_due = |(index, _): &mut (u16, Ballot)| self.contested.contains((*index).into());
            for (index, tail) in Vec::from_iter(self.claims[place].untold.extract_if(.., is_due)) {
                self.tell_vote(cx, index.into(), place, Some(tail));
            }
        }
    }

    /// The open writes that the checked votes and these would choose.
    fn chosen_with(&self, cx: &Context<impl Cipher>, votes: &[Unchecked]) -> Bitmap {
        let checked = (0..self.claims.len()).map(|place| self.count.accepted_by(place));
        let mut accepted: SmallVec<[Bitmap; 10]> = checked.collect();
        votes.iter().for_each(|it| accepted[it.place] = accepted[it.place] | it.accepted);
        cx.threshold().accepted_by_quorum(accepted) & self.open
    }

    /// The votes worth checking now: just enough to choose what can be chosen. Those of members that
    /// lately gave a false one would spoil a batch verification, so they are a last resort.
    pub(crate) fn votes_to_check(
        &mut self,
        cx: &mut Context<impl Cipher>,
        round: &Round,
    ) -> Vec<SignedStatement> {
        let (now, map, grace) = (cx.now.steady, cx.links.map.clone(), cx.grace(round.group));
        let links = cx.links.of(round.group);
        let is_banned = |place: usize| links[place].score.is_banned(now);
        let is_suspect = |vote: &Unchecked| vote.is_extra || is_banned(vote.place);
        self.unchecked
            .sort_by_key(|it| (is_suspect(it), std::cmp::Reverse((it.accepted & self.open).len())));
        let is_hopeful = self.quorate_at.is_none_or(|since| now < since + grace)
            && (0..links.len()).any(|it| round.members[it].outstanding > 0 && !is_banned(it));
        let usable = self.unchecked.partition_point(|it| !is_hopeful || !is_suspect(it));
        let most = self.chosen_with(cx, &self.unchecked[..usable]);
        let suffices = |count: &usize| self.chosen_with(cx, &self.unchecked[..*count]) == most;
        let needed = (0..=usable).rev().take_while(suffices).last().filter(|_| !most.is_empty());
        self.checking = self.unchecked.drain(..needed.unwrap_or(0)).collect();
        let signed = |Unchecked { accepted, vote, .. }: &Unchecked| {
            let tree = AcceptedTree::new(&*self.tree, *accepted).expect("the vote fits");
            let root =
                vote.path.root(batch_leaf(&tree.subject())).expect("the path is well formed");
            let statement = VoteRoot { epoch: map.epoch(), incarnations: &vote.incarnations, root };
            SignedStatement::new(
                &map.cluster,
                map.nodes[&vote.node].key,
                &statement,
                vote.signature,
            )
        };
        self.checking.iter().map(signed).collect()
    }

    /// Takes the verdict on each of the [votes to check](Self::votes_to_check).
    pub(crate) fn checked(
        &mut self,
        cx: &mut Context<impl Cipher>,
        round: &Round,
        verdicts: impl Iterator<Item = bool>,
    ) {
        let now = cx.now.steady;
        for (Unchecked { place, accepted, vote, .. }, is_valid) in
            self.checking.drain(..).zip(verdicts)
        {
            match is_valid {
                true => self.count.add(place, accepted, vote),
                false => cx.link(round.group, place).score.voted_falsely(now),
            }
        }
        let chosen = self.count.take_chosen();
        if !chosen.is_empty() {
            cx.sent.chose(self.count.votes(), &mut cx.links.outputs);
        }
        self.open = self.open - chosen.iter().map(Choice::index).collect();
        for choice in chosen {
            let (call, write) = (self.jobs[choice.index()], self.tree.leaf(choice.index()));
            cx.jobs.tell(call, News::Chosen(Fingerprint(write.0), choice));
        }
    }

    pub(crate) fn advance(&mut self, cx: &mut Context<impl Cipher>, round: &mut Round) -> Progress {
        if (self.open - self.given_up).is_empty() {
            self.land(cx, round);
        } else {
            for place in round.recruits(cx) {
                self.send(cx, round, place);
            }
        }
        if self.open.is_empty() {
            return Progress::Finished;
        }
        if self.claims.iter().filter(|claim| claim.votes > 0).count() < cx.quorum() {
            return Progress::Waiting;
        }
        let until = *self.quorate_at.get_or_insert(cx.now.steady) + cx.grace(round.group);
        if cx.now.steady < until {
            round.wake = round.wake.min(until);
        }
        if self.unchecked.is_empty() { Progress::Waiting } else { Progress::HasVotes }
    }

    fn send(&self, cx: &mut Context<impl Cipher>, round: &mut Round, place: usize) {
        if cx.link(round.group, place).first_ballot <= self.lowest {
            let (request, batch) = (round.request, self.sent.clone());
            return round.ask(cx, place, Request::Write { request, batch });
        }
        round.members[place].asked = true;
        for index in (self.open - self.given_up).iter() {
            let ballot = self.sent.writes[index].1.header.ballot;
            cx.jobs.tell(self.jobs[index], News::Withheld { place, ballot });
        }
    }

    /// Notes that a member has just refused it for overload. A liar alone can't have it sent again any sooner.
    pub(crate) fn overloaded(&self, cx: &mut Context<impl Cipher>, round: &mut Round) {
        let Some((_, on_wire)) = self.load else { return };
        let links = cx.group(round.group).links.iter().enumerate();
        let lacking = links.filter(|(place, link)| !link.counts() || round.has_refused(*place));
        let (is_stuck, now) = (lacking.count() > cx.faults(), cx.now.steady);
        if is_stuck {
            round.stop_waiting(now);
        }
        cx.queue(round.group).bandwidth.refused(on_wire, is_stuck, now - round.began);
    }

    /// Stops counting it as in flight.
    pub(crate) fn land(&mut self, cx: &mut Context<impl Cipher>, round: &Round) {
        let Some((bytes, on_wire)) = self.load.take() else { return };
        cx.outbox.finished(round.group, bytes);
        // A member that has refused every write owes no vote, and must not seem slow for that.
        if self.watched.len() == self.jobs.len() {
            cx.group(round.group).links.iter_mut().for_each(|it| it.votes.refused(round.request));
        }
        let (time, distance) =
            (cx.now.steady - round.began, cx.group(round.group).ranking.distance);
        cx.queue(round.group).bandwidth.finished((bytes, on_wire), time, distance);
    }
}
