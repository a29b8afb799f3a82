//! What every round needs: the client's identity, sessions, ballots and jobs.

use rand::rngs::ChaCha12Rng;

use super::ballots::Ballots;
use super::in_doubt::InDoubt;
use super::jobs::{JobId, Jobs};
use super::links::{Group, Link, Links};
use super::outbox::Outbox;
use super::{Cause, Cipher, Counters, Obstacle, Output, Tuning};
use crate::credential::{Credential, Holder};
use crate::crypto::SecretKey;
use crate::fact::Fact;
use crate::map::GroupId;
use crate::proposal::Ballot;
use crate::record::{Id, Key};
use crate::rotation::Generations;
use crate::time::{Micros, Now};
use crate::verifier::Verifier;
use crate::wire::{Refusal, Request, RequestId, Want};

pub(super) struct Context<C> {
    pub(super) now: Now,
    pub(super) key: SecretKey,
    pub(super) credential: Credential,
    pub(super) tuning: Tuning,
    pub(super) cipher: C,
    pub(super) rng: ChaCha12Rng,
    pub(super) verifier: Verifier,
    /// From the rotation that the verifier knows.
    pub(super) generations: Generations,
    /// Gets that can't end until their keys are carried over.
    pub(super) uncarried: Vec<(JobId, Id)>,
    /// Puts that a rotation left behind for good, with their plaintexts. They begin again.
    pub(super) lost_puts: Vec<(JobId, Id, Vec<u8>)>,
    pub(super) in_doubt: InDoubt,
    pub(super) links: Links,
    pub(super) jobs: Jobs,
    pub(super) outbox: Outbox,
    pub(super) ballots: Ballots,
    pub(super) counters: Counters,
}

impl<C: Cipher> Context<C> {
    pub(super) fn key_of(&self, id: Id) -> Key {
        Key { namespace: self.credential.holder().namespace, id }
    }

    pub(super) fn group_of(&self, id: &Id) -> GroupId {
        self.links.map.layout.group_of(id)
    }

    pub(super) fn faults(&self) -> usize {
        self.links.map.faults()
    }

    pub(super) fn quorum(&self) -> usize {
        self.links.map.quorum()
    }

    pub(super) fn group(&mut self, group: GroupId) -> &mut Group {
        self.links.group(self.now.steady, group, &self.tuning)
    }

    pub(super) fn link(&mut self, group: GroupId, place: usize) -> &mut Link {
        &mut self.group(group).links[place]
    }

    /// How long to wait for a group before asking more of its members.
    pub(super) fn hedge(&mut self, group: GroupId) -> Micros {
        self.group(group).ranking.hedge
    }

    /// Times the members that are passed over, with a read whose answer is not used. Or one hiccup
    /// would leave a slow liar in an honest one's place.
    pub(super) fn time_reserves(&mut self, request: RequestId, id: Id) {
        // So that a client with few reads does not send each of them to every member.
        if !request.is_multiple_of(5) {
            return;
        }
        let (now, group) = (self.now.steady, self.group_of(&id));
        let Group { links, ranking, .. } = &*self.group(group);
        let is_due = |place: &usize| {
            links[*place].counts() && links[*place].repute.is_stale(now, ranking.retime_gap)
        };
        let due: Vec<usize> = ranking.doubtful.iter().copied().filter(is_due).collect();
        for place in due {
            self.send(group, place, Request::Read { request, id, want: Want::Fingerprint });
        }
    }

    /// Sends `request`, after the credential or ceiling that the replica needs to take it.
    pub(super) fn send(&mut self, group: GroupId, place: usize, request: Request) {
        let now = self.now.steady;
        let Group { links, ranking, .. } = self.links.group(now, group, &self.tuning);
        let (link, is_far) = (&mut links[place], ranking.is_far);
        let (node, Some(session)) = (link.node, &mut link.session) else { return };
        let is_news = std::mem::replace(&mut session.holds_reads, is_far) != is_far;
        let mut needs_ceiling = false;
        let mut writer: Option<Holder> = None;
        match &request {
            Request::Read { request, .. } | Request::Probe { request, .. } => {
                link.repute.asked(now, *request);
            }
            Request::WriteBack { record, .. } => writer = Some(record.writer()),
            Request::Prepare { .. } => needs_ceiling = true,
            Request::Write { batch, .. } => {
                needs_ceiling = batch.items.iter().any(|item| item.bid.is_some());
            }
            _ => {}
        }
        let ceiling = self.ballots.ceiling.as_ref().filter(|_| needs_ceiling);
        let fact = if let Some(ceiling) = ceiling.filter(|c| c.body.time > session.ceiling) {
            session.ceiling = ceiling.body.time;
            Some(Fact::Ceiling(ceiling.clone()))
        } else {
            let writer = writer.filter(|&writer| session.introduced.insert(writer));
            let credential = writer.and_then(|writer| self.verifier.writer(&writer));
            credential.map(|credential| Fact::Writer(Box::new(credential.clone())))
        };
        if is_news {
            self.links.outputs.push(Output::Send(node, Request::HoldReads(is_far)));
        }
        if let Some(fact) = fact {
            self.links.outputs.push(Output::Send(node, Request::Learn(fact)));
        }
        self.links.outputs.push(Output::Send(node, request));
    }

    /// Gives up a ballot's turn, or its place in line, at every member.
    pub(super) fn release(&mut self, id: Id, ballot: Ballot) {
        self.tell_all(id, &Request::Release { id, ballot });
    }

    /// Sends a request that has no reply to every member that votes on `id`.
    pub(super) fn tell_all(&mut self, id: Id, request: &Request) {
        let group = self.group_of(&id);
        for place in self.group(group).ranking.places.clone() {
            self.send(group, place, request.clone());
        }
    }

    /// Fails if more than f members of a group, and so an honest one, have no room for a write.
    /// `refusal` gives what the member at a place has said.
    pub(super) fn check_room(
        &mut self,
        group: GroupId,
        refusal: impl Fn(usize, &Link) -> Option<Refusal>,
    ) -> Result<(), Cause> {
        let faults = self.faults();
        let said = self.group(group).links.iter().enumerate().filter_map(|(at, l)| refusal(at, l));
        let said: Vec<Refusal> = said.filter(|why| why.is_for_lack_of_room()).collect();
        let commonest = said.iter().max_by_key(|why| said.iter().filter(|w| w == why).count());
        commonest
            .filter(|_| said.len() > faults)
            .map_or(Ok(()), |&why| Err(Cause::NoRoom { group, why }))
    }

    /// Why a group has no quorum, if more than f of its members are known to be no help.
    /// `refusal` gives what the member at a place last said to the round in question.
    pub(super) fn blockage(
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
        (obstacles.len() > faults).then(|| Cause::no_quorum(group, faults, obstacles))
    }
}

impl Cause {
    /// The credential's refusal if more than f members give the same one, and otherwise an outage.
    pub(crate) fn no_quorum(
        group: GroupId,
        faults: usize,
        obstacles: Vec<(String, Obstacle)>,
    ) -> Self {
        let is_agreed =
            |obstacle| obstacles.iter().filter(|(_, other)| other == obstacle).count() > faults;
        let denial = obstacles.iter().find_map(|(_, obstacle)| match obstacle {
            Obstacle::Denied(why) if is_agreed(obstacle) => Some(*why),
            _ => None,
        });
        denial.map_or(Self::Unavailable { group, obstacles }, Self::Denied)
    }
}
