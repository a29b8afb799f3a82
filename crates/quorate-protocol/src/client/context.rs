//! What every round needs: the client's identity, sessions, ballots and jobs.

use std::collections::{BTreeMap, VecDeque};

use rand::rngs::ChaCha12Rng;
use smallvec::SmallVec;

use super::jobs::{Completion, JobId, Jobs};
use super::links::{Group, Link, Links};
use super::ops::ballots::Ballots;
use super::ops::lookup::Leaver;
use super::ops::outbox::Outbox;
use super::policy::dispatch::{Queue, Waiting, Work};
use super::{Cause, Cipher, Counters, Obstacle, Output, Tuning};
use crate::credential::{Credential, Holder};
use crate::crypto::SecretKey;
use crate::fact::Fact;
use crate::map::{GroupId, NodeId};
use crate::proposal::Ballot;
use crate::record::{Id, Key, Stamp, Version};
use crate::rotation::{Disks, Generations};
use crate::time::{Micros, Now};
use crate::verifier::Verifier;
use crate::wire::{Refusal, Request};

/// Each operation gets its own copy of what it found. This bounds those of one read or instance.
pub(crate) const COPY_BYTES: usize = 32 << 20;

pub(crate) struct Context<C> {
    pub(crate) now: Now,
    pub(crate) key: SecretKey,
    pub(crate) credential: Credential,
    pub(crate) tuning: Tuning,
    pub(crate) cipher: C,
    pub(crate) rng: ChaCha12Rng,
    pub(crate) verifier: Verifier,
    /// From the rotation that the verifier knows.
    pub(crate) generations: Generations,
    /// See [`Client::assume`](super::Client::assume).
    pub(super) disks: Disks,
    /// When each key's updates stop waiting for a function, earliest first.
    pub(crate) alarms: VecDeque<(Micros, Id)>,
    /// Gets that can't end until their keys are carried over.
    pub(crate) uncarried: Vec<(JobId, Id)>,
    pub(crate) links: Links,
    pub(crate) jobs: Jobs,
    pub(crate) outbox: Outbox,
    /// They outlive maps, since places that were taken under one are given back under the next.
    pub(crate) queues: BTreeMap<GroupId, Queue>,
    /// The keys that have just left a lookup, to go on alone.
    pub(crate) leavers: Vec<Leaver>,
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
            self.queue(group).unload(bytes);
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

    /// Sends `request` now, after the credential or ceiling that the replica needs to take it. If the
    /// link's era has changed, the round will ask again anyway.
    fn transmit(&mut self, node: NodeId, era: u64, request: Request) {
        let Some((_, _, link)) = self.links.find(node).filter(|found| found.2.era == era) else {
            return;
        };
        let Some(session) = &mut link.session else { return };
        let mut needs_ceiling = false;
        let mut writer: Option<Holder> = None;
        match &request {
            Request::Lookup { request, lookup, .. } => {
                link.answers.asked(self.now.steady, *request);
                needs_ceiling = lookup.prepares.is_some();
            }
            Request::WriteBack { record, .. } => writer = Some(record.writer()),
            Request::Prepare { .. } => needs_ceiling = true,
            Request::Write { request, batch } => {
                link.votes.asked(self.now.steady, *request);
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
        if let Some(fact) = fact {
            self.links.outputs.push(Output::Send(node, Request::Learn(fact)));
        }
        self.links.outputs.push(Output::Send(node, request));
    }

    /// Whether a member has taken no old record since it learned of the rotation under way, if any.
    pub(crate) fn is_frozen(&mut self, group: GroupId, place: usize) -> bool {
        let generations = self.generations;
        !generations.is_under_way()
            || self.link(group, place).session.as_ref().and_then(|session| session.frozen_for)
                == Some(generations.origin().generation)
    }

    /// The plaintext of an authentic record, which is a version and a ciphertext, or of none.
    pub(crate) fn open(
        &mut self,
        key: &Key,
        record: Option<(Version, &[u8])>,
    ) -> Result<Option<Vec<u8>>, Cause> {
        let Some((version, ciphertext)) = record else {
            // A client that was left behind must not take its credential for a working one.
            return self.check_has_key().map(|()| None);
        };
        self.cipher.open(key, &version, ciphertext).map(Some).ok_or_else(|| {
            self.check_has_key().err().unwrap_or(Cause::Undecryptable(version.generation))
        })
    }

    /// What callers are told is the version of a record, or of a key's absence.
    pub(crate) fn version_of(&self, stamp: &Stamp) -> Version {
        if *stamp == Stamp::ABSENT { self.generations.origin() } else { stamp.version }
    }

    /// Gives the `readers` of a key what their read found. The gets whose copies don't fit read again.
    pub(crate) fn end_read(
        &mut self,
        readers: &[JobId],
        id: Id,
        opened: Result<Option<Vec<u8>>, Cause>,
        stamp: &Stamp,
    ) {
        let length = if let Ok(Some(plaintext)) = &opened { plaintext.len() } else { 0 };
        let (served, others) = readers.split_at(readers.len().min(COPY_BYTES / length.max(1)));
        let mut served = SmallVec::<[JobId; 4]>::from_slice(served);
        for &job in others {
            if self.jobs.is_operation(job) {
                let (since, deadline) = (self.now.steady, Micros::MAX);
                let waiting = Waiting { job, id, since, deadline, work: Work::Get };
                self.queue(self.group_of(&id)).repeats.push_back(waiting);
            } else if self.jobs.is_open(job) {
                served.push(job);
            }
        }
        let version = self.version_of(stamp);
        for (opened, job) in std::iter::repeat_n(opened, served.len()).zip(served) {
            let read = |plaintext| Completion::Read(plaintext, version);
            self.jobs.report(job, opened.map_or_else(Completion::Failed, read));
        }
    }

    /// Gives up a ballot's turn, or its place in line, at every member.
    pub(crate) fn release(&mut self, id: Id, ballot: Ballot) {
        self.tell_all(id, &Request::Release { id, ballot });
    }

    /// Sends a request that has no reply to every member that votes on `id`.
    pub(crate) fn tell_all(&mut self, id: Id, request: &Request) {
        self.send_to_all(self.group_of(&id), request);
    }

    pub(crate) fn send_to_all(&mut self, group: GroupId, request: &Request) {
        for place in self.group(group).ranking.places.clone() {
            self.send(group, place, request.clone());
        }
    }

    /// Fails if more than f members of a group, and so an honest one, have no room for a write.
    /// `refusal` gives what the member at a place has said.
    pub(crate) fn check_room(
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

    /// Gives `left_behind`, if there is one and a member's refusal may be due to it.
    pub(crate) fn unless_left_behind(self, left_behind: Option<Self>) -> Self {
        let is_refusal = |(_, it): &(String, _)| *it == Obstacle::Refused(Refusal::Inapplicable);
        let is_refused = matches!(&self, Self::Unavailable { obstacles, .. } if obstacles.iter().any(is_refusal));
        left_behind.filter(|_| is_refused).unwrap_or(self)
    }
}
