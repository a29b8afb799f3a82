//! A signed batch on its way: the certificate for its records, and the accepts for its proposals.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;

use super::outbox::weight;
use super::prepare::Preemption;
use super::round::Round;
use crate::batch::{Batch, BatchRoot, Hint, Item};
use crate::certificate::{AttachedMap, Certificate, Vote, VoteRoot, batch_leaf};
use crate::client::context::Context;
use crate::client::jobs::{Completion, JobId};
use crate::client::{Cipher, Output, Progress};
use crate::crypto::{Digest, Signature};
use crate::map::GroupId;
use crate::merkle::{Path, Tree};
use crate::proposal::Ballot;
use crate::record::Stamp;
use crate::rules::write as rules;
use crate::time::Micros;
use crate::verifier::SignedStatement;
use crate::wire::{COPY, Request};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Check {
    Pending,
    Passed,
    Failed,
}

/// One member's reply.
struct Written {
    vote: Vote,
    /// What its path leads to.
    root: Digest,
    check: Check,
    outbid: Vec<(u16, Ballot)>,
}

pub(crate) struct Write {
    batch: Arc<Batch>,
    /// The batch without the values that members have accepted. Each member is sent this first.
    brief: Option<Arc<Batch>>,
    /// How often each member has been sent either.
    sent: Vec<u32>,
    stamps: Vec<Stamp>,
    tree: Tree,
    /// Each item's job, until that is told how the item fared.
    jobs: Vec<Option<JobId>>,
    replies: Vec<Option<Written>>,
    /// When 2f+1 had first replied. Past a grace after that, it stops hoping for the others.
    quorate_at: Option<Micros>,
    impatient: bool,
    /// The latest era of a link that the batch may go to, and when it first passed over a later one.
    last_era: Option<u64>,
    withheld_at: Option<Micros>,
    /// A member that has refused the batch for some items' sake, and those items.
    unreadable: Option<(usize, Vec<u16>)>,
    /// The members on whose word its items have been split off from others. Each has that right once,
    /// so liars can't make the client sign every item alone.
    pub(crate) split_for: BTreeSet<usize>,
    /// The size of what each member is sent first, and that of all that was then on its way to one.
    pub(crate) first_bytes: usize,
    pub(crate) on_wire: usize,
}

/// The hints of the items whose jobs are still open.
fn hints(cx: &Context<impl Cipher>, jobs: &[Option<JobId>]) -> Vec<(u16, Hint)> {
    (0..).zip(jobs).filter_map(|(index, job)| Some((index, cx.jobs.hint((*job)?)?))).collect()
}

/// `batch` without the ciphertexts that replicas have accepted, if it has any.
fn abridge(batch: &Batch) -> Option<Batch> {
    let mut brief = None;
    for &(index, _) in batch.hints.iter().filter(|(_, hint)| matches!(hint, Hint::Accepted { .. }))
    {
        brief.get_or_insert_with(|| batch.clone()).items[usize::from(index)].ciphertext =
            Bytes::new();
    }
    brief
}

/// Sends `batch` to the members whose votes don't count now. Each would otherwise fetch its records from
/// its peers one by one, at several times the cost, and under full load might never catch up.
fn copy_to_recovering(cx: &mut Context<impl Cipher>, group: GroupId, batch: &Arc<Batch>) {
    let links = cx.group(group).links.iter();
    let recovering = links.filter(|link| !link.counts() && link.standing().is_some());
    for node in Vec::from_iter(recovering.map(|link| link.node)) {
        let copy = Request::Write { request: COPY, batch: batch.clone() };
        cx.links.outputs.push(Output::Send(node, copy));
    }
}

impl Write {
    pub(crate) fn new(
        cx: &mut Context<impl Cipher>,
        round: &mut Round,
        items: Vec<(JobId, Item)>,
    ) -> Self {
        cx.counters.batches += 1;
        cx.counters.items += items.len() as u64;
        let (jobs, items): (Vec<_>, Vec<Item>) =
            items.into_iter().map(|(job, item)| (Some(job), item)).unzip();
        let namespace = cx.credential.holder().namespace;
        let mut batch = Batch { items, signature: Signature([0; 64]), hints: hints(cx, &jobs) };
        let mut brief = abridge(&batch);
        let stamps = brief.as_ref().unwrap_or(&batch).stamps();
        let tree = Batch::tree(namespace, &batch.items, &stamps);
        batch.signature = cx.key.sign(&cx.links.map.cluster, &BatchRoot(tree.root()));
        brief.iter_mut().for_each(|brief| brief.signature = batch.signature);
        let (batch, brief, sent) =
            (Arc::new(batch), brief.map(Arc::new), vec![0; round.members.len()]);
        round.wake += Preemption::grace(cx, round.group);
        let replies = round.members.iter().map(|_| None).collect();
        let last_era = jobs.iter().flatten().filter_map(|&job| cx.jobs.last_era(job)).min();
        if last_era.is_none() && batch.items.iter().any(|item| item.bid.is_none()) {
            copy_to_recovering(cx, round.group, &batch);
        }
        let first_bytes = weight(brief.as_ref().unwrap_or(&batch).items.iter());
        let (quorate_at, withheld_at) = (None, None);
        Self {
            batch,
            brief,
            sent,
            stamps,
            tree,
            jobs,
            replies,
            quorate_at,
            impatient: false,
            last_era,
            withheld_at,
            unreadable: None,
            split_for: BTreeSet::new(),
            first_bytes,
            on_wire: 0,
        }
    }

    pub(crate) fn jobs(&self) -> impl Iterator<Item = JobId> {
        self.jobs.iter().flatten().copied()
    }

    pub(crate) fn items(&self) -> &[Item] {
        &self.batch.items
    }

    /// The unfinished items, which keep their versions.
    pub(crate) fn into_items(self) -> impl Iterator<Item = (JobId, Item)> {
        let items = Arc::unwrap_or_clone(self.batch).items;
        self.jobs.into_iter().zip(items).filter_map(|(job, item)| Some((job?, item)))
    }

    /// Takes a member's word that it can vote for the batch only without `items`.
    pub(crate) fn note_unreadable(&mut self, place: usize, items: Vec<u16>) {
        if items.len() < self.jobs.len() && !self.split_for.contains(&place) {
            self.unreadable.get_or_insert((place, items));
        }
    }

    pub(crate) fn may_split(&self) -> bool {
        self.unreadable.is_some()
    }

    /// The unfinished items in two parts, and what becomes their [`Write::split_for`].
    pub(crate) fn split(mut self) -> ([Vec<(JobId, Item)>; 2], BTreeSet<usize>) {
        let (place, named) = self.unreadable.take().expect("it may split");
        self.split_for.insert(place);
        let mut parts = [Vec::new(), Vec::new()];
        for (index, (job, item)) in (0..).zip(self.jobs.into_iter().zip(&self.batch.items)) {
            parts[usize::from(named.contains(&index))].extend(job.map(|job| (job, item.clone())));
        }
        (parts, self.split_for)
    }

    /// Whether a member has been sent only the brief batch, and so may lack a value.
    pub(crate) fn was_briefed(&self, place: usize) -> bool {
        self.brief.is_some() && self.sent[place] == 1
    }

    pub(crate) fn forget(&mut self, place: usize) {
        self.replies[place] = None;
    }

    pub(crate) fn answer(
        &mut self,
        cx: &mut Context<impl Cipher>,
        round: &Round,
        place: usize,
        (path, signature): (Path, Signature),
        outbid: Vec<(u16, Ballot)>,
    ) -> bool {
        let link = cx.link(round.group, place);
        let root =
            path.root(batch_leaf(&self.tree.root())).filter(|_| outbid.len() <= self.jobs.len());
        if let Some((session, root)) = link.session.as_ref().zip(root) {
            let vote =
                Vote { node: link.node, incarnations: session.numbers.clone(), path, signature };
            self.replies[place].get_or_insert(Written {
                vote,
                root,
                check: Check::Pending,
                outbid,
            });
        }
        root.is_some()
    }

    fn replied(&self) -> impl Iterator<Item = (usize, &Written)> + Clone {
        self.replies.iter().enumerate().filter_map(|(place, reply)| Some((place, reply.as_ref()?)))
    }

    fn places(&self, check: Check) -> impl Iterator<Item = usize> {
        let is_so =
            move |place: &usize| self.replies[*place].as_ref().is_some_and(|r| r.check == check);
        (0..self.replies.len()).filter(is_so)
    }

    fn awaits_certificate(&self) -> bool {
        self.batch
            .items
            .iter()
            .zip(&self.jobs)
            .any(|(item, job)| item.bid.is_none() && job.is_some())
    }

    /// The votes worth checking now: just enough for a certificate, if there are that many. Those of
    /// members that lately gave a false one would spoil a batch verification, so they are a last resort.
    pub(crate) fn votes_to_check(
        &mut self,
        cx: &mut Context<impl Cipher>,
        round: &Round,
    ) -> Vec<(usize, SignedStatement)> {
        let (quorum, map) = (cx.quorum(), cx.links.map.clone());
        let needed = quorum.saturating_sub(self.places(Check::Passed).count());
        if self.places(Check::Pending).count() < needed || !self.awaits_certificate() {
            return Vec::new();
        }
        let now = cx.now.steady;
        let links = &cx.group(round.group).links;
        let is_suspect = |place: &usize| links[*place].score.is_banned(now);
        let (suspects, mut places): (Vec<usize>, Vec<usize>) =
            self.places(Check::Pending).partition(is_suspect);
        let hopeful = (0..links.len())
            .filter(|p| round.members[*p].outstanding > 0 && !is_suspect(p))
            .count();
        if self.impatient || places.len() + hopeful < needed {
            places.extend(suspects);
        }
        if places.len() < needed {
            return Vec::new();
        }
        let signed = |place: usize| {
            let Written { vote, root, .. } = self.replies[place].as_ref()?;
            let (epoch, incarnations) = (map.epoch(), &vote.incarnations);
            let statement = VoteRoot { epoch, incarnations, root: *root };
            let signer = map.nodes[&vote.node].key;
            Some((place, SignedStatement::new(&map.cluster, signer, &statement, vote.signature)))
        };
        places.into_iter().take(needed).filter_map(signed).collect()
    }

    pub(crate) fn checked(&mut self, place: usize, valid: bool) {
        if let Some(reply) = &mut self.replies[place] {
            reply.check = if valid { Check::Passed } else { Check::Failed };
        }
    }

    fn certify(&mut self, cx: &mut Context<impl Cipher>) {
        let verified = self.replied().filter(|(_, reply)| reply.check == Check::Passed);
        let verified = verified.map(|(place, reply)| (place, &reply.vote));
        let Some(votes) = rules::certify(cx.threshold(), verified) else { return };
        for (index, item) in
            self.batch.items.iter().enumerate().filter(|(_, item)| item.bid.is_none())
        {
            let Some(job) = self.jobs[index].take() else { continue };
            let certificate = Certificate {
                epoch: cx.links.map.epoch(),
                key: cx.key_of(item.id),
                stamp: self.stamps[index],
                path: self.tree.path(index),
                votes: votes.clone(),
                map: AttachedMap(Some(cx.links.map.clone())),
            };
            cx.jobs.report(job, Completion::Saved(certificate));
        }
    }

    fn count_accepts(&mut self, cx: &mut Context<impl Cipher>, round: &Round, replied: usize) {
        for (index, _) in self.batch.items.iter().enumerate().filter(|(_, item)| item.bid.is_some())
        {
            let Some(job) = self.jobs[index] else { continue };
            let outbid = |reply: &Written| {
                reply.outbid.iter().find(|(item, _)| usize::from(*item) == index).map(|at| at.1)
            };
            let acceptors = self.replied().filter(|(_, reply)| outbid(reply).is_none());
            let completion = if rules::is_chosen(cx.threshold(), acceptors.map(|(place, _)| place))
            {
                Completion::Chosen(self.stamps[index].digest)
            } else {
                let outbid: Vec<_> =
                    self.replied().filter_map(|(_, reply)| outbid(reply)).collect();
                let grace = Preemption::grace(cx, round.group);
                let until = self.quorate_at.map(|since| since + cx.jobs.stretch(job, grace));
                let impatient =
                    until.is_some_and(|until| until <= cx.now.steady) || !round.is_waiting();
                match Preemption::weigh(cx, replied - outbid.len(), outbid, impatient) {
                    Some(preemption) => Completion::Outbid(preemption),
                    None => continue,
                }
            };
            self.jobs[index] = None;
            cx.jobs.report(job, completion);
        }
    }

    /// Once the members that it may ask have had their time, the confined items prepare again, and
    /// the others wait for another batch.
    fn give_up_if_withheld(&mut self, cx: &mut Context<impl Cipher>, round: &mut Round) {
        let Some(since) = self.withheld_at else { return };
        let grace = Preemption::grace(cx, round.group);
        let until = since + self.jobs().map(|job| cx.jobs.stretch(job, grace)).max().unwrap_or(0);
        if cx.now.steady < until {
            round.wake = round.wake.min(until);
            return;
        }
        for (item, job) in self.batch.items.iter().zip(&mut self.jobs) {
            match job.take().filter(|&job| cx.jobs.is_open(job)) {
                Some(job) if cx.jobs.last_era(job).is_some() => {
                    cx.jobs.report(job, Completion::Outbid(Preemption::default()));
                }
                Some(job) => cx.post(job, item.clone()),
                None => {}
            }
        }
    }

    pub(crate) fn advance(&mut self, cx: &mut Context<impl Cipher>, round: &mut Round) -> Progress {
        for place in round.recruits(cx) {
            if self.last_era.is_some_and(|last| cx.link(round.group, place).era > last) {
                self.withheld_at.get_or_insert(cx.now.steady);
                continue;
            }
            // An offer may have lapsed since the batch was first sent.
            let is_stale = |&(index, hint): &(u16, Hint)| {
                matches!(hint, Hint::Adopted(_))
                    && self.jobs[usize::from(index)].and_then(|job| cx.jobs.hint(job)) != Some(hint)
            };
            if self.batch.hints.iter().any(is_stale) {
                Arc::make_mut(&mut self.batch).hints = hints(cx, &self.jobs);
                self.brief = None;
            }
            self.sent[place] += 1;
            let batch = self
                .brief
                .as_ref()
                .filter(|_| self.sent[place] == 1)
                .unwrap_or(&self.batch)
                .clone();
            round.ask(cx, place, Request::Write { request: round.request, batch });
        }
        let replied = self.replies.iter().flatten().count();
        if replied >= cx.quorum() {
            let until =
                *self.quorate_at.get_or_insert(cx.now.steady) + Preemption::grace(cx, round.group);
            self.impatient = until <= cx.now.steady;
            round.wake = if self.impatient { round.wake } else { round.wake.min(until) };
            self.count_accepts(cx, round, replied);
            self.certify(cx);
        }
        self.give_up_if_withheld(cx, round);
        match self.jobs().next() {
            None => Progress::Finished,
            Some(_) if replied >= cx.quorum() => Progress::HasVotes,
            Some(_) => Progress::Waiting,
        }
    }
}
