//! What every round needs: the client's identity, sessions, ballots and jobs.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rand::rngs::ChaCha12Rng;

use super::jobs::{JobId, Jobs};
use super::links::{Group, Link, Links};
use super::ops::ballots::Ballots;
use super::ops::forwarding::SentBatches;
use super::ops::lookup::{Leaver, Readers};
use super::ops::outbox::Outbox;
use super::ops::writes::{Doubts, KeptPromises, Outlook, RowId};
use super::policy::dispatch::{Queue, Waiting, Work};
use super::policy::pacing::Pacing;
use super::{Cause, Cipher, Counters, Obstacle, Output, Tuning};
use quorate_protocol::credential::{Credential, Role};
use quorate_protocol::crypto::{PublicKey, SecretKey};
use quorate_protocol::formats::messages::{Ask, Round};
use quorate_protocol::map::{GroupId, NodeId};
use quorate_protocol::offence::Offence;
use quorate_protocol::record::{Id, Key};
use quorate_protocol::rules::eras::Eras;
use quorate_protocol::time::{MILLISECOND, Micros, Now};
use quorate_protocol::verifier::Verifier;
use quorate_protocol::wire::{Refusal, Request, RequestId, Shortage};

/// Each operation gets its own copy of what it found. This bounds those of one read or write.
pub(crate) const COPY_BYTES: usize = 32 << 20;

pub(crate) struct Context<C> {
    pub(crate) now: Now,
    pub(crate) key: SecretKey,
    pub(crate) credential: Credential,
    pub(crate) tuning: Tuning,
    pub(crate) cipher: C,
    pub(crate) rng: ChaCha12Rng,
    pub(crate) verifier: Verifier,
    pub(crate) eras: Arc<Eras>,
    /// The revoked credentials of which replicas have told it.
    pub(crate) revoked: BTreeSet<PublicKey>,
    /// Whether its cipher has the current data key.
    pub(crate) has_key: bool,
    /// The number of its latest read.
    pub(crate) round: Round,
    /// When to look at keys' writes again. Some may no longer need it.
    pub(crate) alarms: BTreeSet<(Micros, RowId)>,
    /// The same for pending functions and dissent, which are many and are never taken out early.
    pub(crate) holds: BTreeMap<Micros, Vec<RowId>>,
    /// The rows whose writes have heard something.
    pub(crate) stirred: Vec<RowId>,
    /// What the calls that have begun together are told of their group, within one poll.
    pub(crate) outlook: Option<Outlook>,
    /// Gets that can't end until a write decides their keys.
    pub(crate) undecided: Vec<(JobId, Id)>,
    /// The jobs that wait for a round that reads the clocks.
    pub(crate) clock_jobs: Vec<(JobId, Id)>,
    /// The writes whose calls have gone on without them, by batch and index.
    pub(crate) given_up: Vec<(RequestId, usize)>,
    /// Those whose calls want to hear of each vote.
    pub(crate) watched: Vec<(RequestId, usize)>,
    pub(crate) sent: SentBatches,
    pub(crate) kept: KeptPromises,
    pub(crate) doubts: Arc<Doubts>,
    pub(crate) links: Links,
    pub(crate) jobs: Jobs,
    pub(crate) outbox: Outbox,
    /// They outlive maps, since places that were taken under one are given back under the next.
    pub(crate) queues: BTreeMap<GroupId, Queue>,
    pub(crate) pacing: Pacing,
    pub(crate) gate: super::policy::gate::Gate,
    /// The gets that have just left a lookup, to go on alone.
    pub(crate) leavers: Vec<(Id, Readers, Leaver)>,
    pub(crate) ballots: Ballots,
    pub(crate) counters: Counters,
}

impl<C: Cipher> Context<C> {
    pub(crate) fn key_of(&self, id: Id) -> Key {
        Key { namespace: self.credential.holder().namespace, id }
    }

    pub(crate) fn group_of(&self, id: &Id) -> GroupId {
        self.links.map.layout.group_of(id)
    }

    pub(crate) fn faults(&self) -> usize {
        self.links.map.faults()
    }

    pub(crate) fn quorum(&self) -> usize {
        self.links.map.quorum()
    }

    pub(crate) fn group(&mut self, group: GroupId) -> &mut Group {
        self.links.group(self.now.steady, group, &self.tuning)
    }

    pub(crate) fn link(&mut self, group: GroupId, place: usize) -> &mut Link {
        &mut self.group(group).links[place]
    }

    /// How long to wait for a group before asking more of its members.
    pub(crate) fn hedge(&mut self, group: GroupId) -> Micros {
        self.group(group).ranking.hedge()
    }

    /// How long to hope for the remaining members once 2f+1 have replied without agreeing.
    pub(crate) fn grace(&mut self, group: GroupId) -> Micros {
        20 * MILLISECOND + 2 * self.hedge(group)
    }

    pub(crate) fn may_write(&self) -> bool {
        self.credential.grant.body.role == Role::Writer
    }

    pub(crate) fn caught_lying(&mut self, node: NodeId, offence: Offence) {
        if let Some((_, _, link)) = self.links.find(node) {
            link.session.iter_mut().for_each(|session| session.allowance.forged(self.now.steady));
            link.score.lied(offence);
        }
    }

    /// Puts a get that has begun in the next lookup, unless it has ended.
    pub(crate) fn repeat_get(&mut self, job: JobId, id: Id) {
        if self.jobs.is_open(job) {
            self.board(job, id, Work::Get { needs_value: self.jobs.has_caller(job) });
        }
    }

    /// Puts work that has begun in its group's next batch.
    pub(crate) fn board(&mut self, job: JobId, id: Id, work: Work) {
        let waiting = Waiting { job, id, since: self.now.steady, deadline: Micros::MAX, work };
        self.queue(self.group_of(&id)).repeats.push_back(waiting);
    }

    /// What waits for a group, which is dialled when it first has work.
    pub(crate) fn queue(&mut self, group: GroupId) -> &mut Queue {
        self.queues.entry(group).or_insert_with(|| {
            self.links.group(self.now.steady, group, &self.tuning);
            Queue::default()
        })
    }

    /// Gives back the places of the writes that have ended.
    pub(crate) fn release_places(&mut self) {
        while let Some(group) = self.jobs.released.pop() {
            self.queue(group).flow.end_write();
        }
        while let Some((group, bytes)) = self.jobs.unloaded.pop() {
            self.queue(group).unload(bytes as usize);
        }
    }

    /// Sends `request` with the group's next batch. A lookup is that batch's last part, so it waits
    /// for nothing.
    pub(crate) fn send(&mut self, group: GroupId, place: usize, request: Request) {
        let &mut Link { node, era, .. } = self.link(group, place);
        match request {
            Request::Lookup { .. } => self.transmit(node, era, request),
            _ => self.queue(group).requests.push((node, era, request)),
        }
    }

    /// Sends the requests that have waited for a group's batch.
    pub(crate) fn send_queued(&mut self, group: GroupId) {
        let mut requests = std::mem::take(&mut self.queue(group).requests);
        requests.drain(..).for_each(|(node, era, request)| self.transmit(node, era, request));
        self.queue(group).requests = requests;
    }

    /// Sends `request` now, after the ceiling that the replica needs to take it. If the
    /// link's era has changed, the round will ask again anyway.
    fn transmit(&mut self, node: NodeId, era: u64, request: Request) {
        let Some((_, _, link)) = self.links.find(node).filter(|found| found.2.era == era) else {
            return;
        };
        if link.session.is_none() {
            return;
        }
        let needs_ceiling = match &request {
            Request::Lookup { request, lookup, .. } => {
                link.answers.asked(self.now.steady, *request);
                lookup.prepare.is_some()
            }
            Request::Write { request, .. } => {
                link.votes.asked(self.now.steady, *request);
                true
            }
            request => matches!(request, Request::Ask(_, Ask::Prepare(_))),
        };
        if needs_ceiling {
            self.send_ceiling(node);
        }
        self.links.outputs.push(Output::Send(node, request));
    }

    /// Sends its ceiling, unless the session has carried that.
    pub(crate) fn send_ceiling(&mut self, node: NodeId) {
        if let Some((session, ceiling)) =
            self.links.session(node).zip(self.ballots.ceiling.as_ref())
            && session.ceiling < ceiling.body.ballot()
        {
            session.ceiling = ceiling.body.ballot();
            self.links.outputs.push(Output::Send(node, Request::Ceiling(ceiling.clone().into())));
        }
    }

    pub(crate) fn send_to_all(&mut self, group: GroupId, request: &Request) {
        for place in self.group(group).ranking.places.clone() {
            self.send(group, place, request.clone());
        }
    }

    /// Fails if more than f members of a group, and so an honest one, have last said that the namespace is full.
    pub(crate) fn check_room(&self, group: GroupId) -> Result<(), Cause> {
        let full = self.shortage(group, 0).filter(|it| it.left == 0);
        full.map_or(Ok(()), |Shortage { why, .. }| Err(Cause::NoRoom { group, why }))
    }

    /// The least room to which more than f members say that the namespace is down. Only those count that have
    /// answered a question which was sent at `since` or later.
    pub(crate) fn shortage(&self, group: GroupId, since: Micros) -> Option<Shortage> {
        let sessions = self.links.of(group).iter().flat_map(|link| &link.session);
        let fresh = sessions.filter(|it| it.clock.map_or(0, |reading| reading.asked) >= since);
        let said = fresh.filter_map(|session| session.shortage);
        let mut said = Vec::from_iter(said.filter(|it| it.why.is_for_lack_of_room()));
        said.sort_by_key(|it| it.left);
        let left = said.get(self.faults())?.left;
        let reasons = said.iter().take_while(|it| it.left <= left).map(|it| it.why);
        let why =
            reasons.clone().max_by_key(|why| reasons.clone().filter(|it| it == why).count())?;
        Some(Shortage { why, left })
    }

    /// Whether some members are short of room, and more than f may be, counting those that have yet to greet it.
    /// Liars alone can't bring that about.
    pub(crate) fn suspects_shortage(&self, group: GroupId) -> bool {
        let links = self.links.of(group).iter();
        let short = links.clone().flat_map(|it| &it.session).filter(|it| it.shortage.is_some());
        let unheard = links.filter(|it| it.standing().is_none() && it.trouble.is_none());
        let short = short.filter(|it| it.standing.is_some()).count();
        short > 0 && short + unheard.count() > self.faults()
    }

    /// Why a group has no quorum, if more than f of its members are known to be no help.
    /// `refusal` gives what the member at a place last said to the round in question.
    pub(crate) fn blockage(
        &mut self,
        group: GroupId,
        refusal: impl Fn(usize) -> Option<Refusal>,
    ) -> Option<Cause> {
        let (map, faults) = (self.links.map.clone(), self.faults());
        let found = self.group(group).links.iter().enumerate().filter_map(|(place, link)| {
            let obstacle = link.obstacle().or(refusal(place).map(Obstacle::Refused))?;
            Some((map.nodes[&link.node].name.clone(), obstacle))
        });
        let obstacles: Vec<(String, Obstacle)> = found.collect();
        (obstacles.len() > faults).then(|| {
            Cause::no_quorum(group, faults, obstacles)
                .unless_left_behind(self.check_has_key().err())
        })
    }
}
