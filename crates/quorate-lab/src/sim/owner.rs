//! The namespace's owner, who revokes the thief's credential, rotates the data key, and reopens the namespace.
//!
//! It takes the liars to agree with it, so that it goes on with the fewest honest answers that a real owner might.

use std::collections::{BTreeMap, VecDeque};

use quorate_protocol::crypto::{PublicKey, SecretKey};
use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::formats::bounds::{Bounds, Horizon};
use quorate_protocol::formats::era::{Charter, EraCertificate, EraReport};
use quorate_protocol::map::{Epoch, NodeId};
use quorate_protocol::record::Namespace;
use quorate_protocol::rules::eras::{Eras, is_complete};
use quorate_protocol::rules::quorum::Faults;
use quorate_protocol::wire::Request;

use super::env::{Host, Task};
use super::user::Kind;
use super::world::{EPOCH, World};

/// The user whose client the owner works through.
pub const OWNER: usize = 0;

/// Either one shuts the thief out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Deed {
    Revoke,
    Rotate,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Stage {
    Idle,
    /// It waits for its charter's era to be complete. A second era ends the writes that passed on a thief's.
    Completing {
        is_second: bool,
    },
    /// These keys, by index.
    Reencrypting(Vec<usize>),
}

pub struct Owner {
    /// Every certificate that it or the operator has signed.
    pub eras: Eras,
    pub agenda: VecDeque<Deed>,
    pub stage: Stage,
    /// The servers that it never reaches.
    pub unreachable: Vec<usize>,
    /// What honest servers have said since its last charter, and in which epoch.
    pub reports: BTreeMap<usize, (Epoch, EraReport)>,
    is_scheduled: bool,
    /// Whether too few servers have the charter that reopened the namespace.
    is_reopening: bool,
    /// The key that it last tried to re-encrypt.
    tried: Option<usize>,
}

impl Owner {
    pub fn new(namespace: Namespace) -> Self {
        let (agenda, unreachable, reports, is_scheduled, is_reopening) = Default::default();
        let (eras, stage) = (Eras::new(namespace), Stage::Idle);
        Self { eras, agenda, stage, unreachable, reports, is_scheduled, is_reopening, tried: None }
    }

    pub fn is_done(&self) -> bool {
        let is_open = !self.eras.is_closed() && !self.is_reopening;
        is_open && self.agenda.is_empty() && self.stage == Stage::Idle
    }

    pub fn reencrypted(&mut self, key: usize) {
        if let Stage::Reencrypting(keys) = &mut self.stage {
            keys.retain(|other| *other != key);
        }
    }
}

impl World {
    /// Has the owner do this after what it has yet to do.
    pub fn ask_owner(&mut self, deed: Deed) {
        self.owner.agenda.push_back(deed);
        self.wake_owner();
    }

    pub fn wake_owner(&mut self) {
        if !std::mem::replace(&mut self.owner.is_scheduled, true) {
            self.env.after(0, Task::Owner);
        }
    }

    pub fn next_era(&self) -> Era {
        self.owner.eras.next(EPOCH + self.env.now).expect("eras last until 2100")
    }

    /// Notes a certificate of the users' namespace that has been signed.
    pub fn note_certificate(&mut self, certificate: &EraCertificate) {
        let verified = certificate.clone().verify(&self.operator.map().cluster);
        self.owner.eras.learn(verified.expect("it is signed"));
    }

    fn sign_charter(&mut self, charter: Charter) {
        let charter = Charter { serial: charter.serial + 1, ..charter };
        self.env.trace(Host::Operator, format_args!("signs the charter {:?}", charter.edition()));
        self.note_certificate(&self.operator.charter(charter));
        self.owner.reports.clear();
    }

    /// Signs the charter that ends a closure. It has lost no record, so it lets in whom it did before.
    pub fn reopen(&mut self) {
        self.env.count("era: namespace reopened");
        if matches!(self.owner.stage, Stage::Completing { .. }) {
            self.env.count("era: overtaken by a recovery");
        }
        let (era, eras) = (self.next_era(), &self.owner.eras);
        let charter = eras.charter().clone().reopen(eras.unanswered().iter().map(|it| (*it, era)));
        self.sign_charter(Charter { era, ..charter });
        self.owner.is_reopening = true;
        self.wake_owner();
    }

    fn has_every_group_its_charter(&self) -> bool {
        let (map, own) = (self.operator.map(), self.owner.eras.summary());
        let has_it = |node: &&NodeId| {
            let (index, reports) = (node.0 as usize, &self.owner.reports);
            self.servers[&index].liar
                || reports.get(&index).is_some_and(|it| it.1.known.covers(&own))
        };
        map.layout
            .groups
            .values()
            .all(|members| members.iter().filter(has_it).count() >= map.quorum())
    }

    /// Gives a credential the data keys, if it needs them.
    pub fn share_keys(&mut self, member: PublicKey) {
        let charter = self.owner.eras.charter().clone();
        if charter.members_only_from.is_some() {
            self.sign_charter(charter.add_member(member, "".into()).expect("it is not revoked"));
            self.tell_charter();
            self.run_for(4 * self.plan.weather.worst + 8 * self.plan.fsync);
        }
    }

    /// Signs the charter of a new era.
    pub fn begin_deed(&mut self, deed: Deed) {
        self.set_ambush();
        let (era, charter) = (self.next_era(), self.owner.eras.charter().clone());
        let thief = Vec::from_iter(self.thief.as_mut().map(|thief| thief.void_from(era)));
        let kept = self.users.iter().map(|it| &it.key).chain(self.lister.iter().map(|it| &it.key));
        let charter = match deed {
            Deed::Revoke => charter.revoke(era, &thief),
            Deed::Rotate => {
                charter.rotate(era, kept.map(|key: &SecretKey| (key.public(), "".into())).collect())
            }
        };
        self.sign_charter(charter.expect("it has room"));
        self.owner.stage = Stage::Completing { is_second: false };
    }

    /// Offers the certificates to the servers that it reaches, and asks how far they have got.
    pub fn tell_charter(&mut self) {
        let credential = self.users[OWNER].credential.clone();
        let revocation = self.thief.as_ref().and_then(|thief| thief.revocation.clone());
        let mut requests = Vec::from_iter(revocation.map(Request::Learn));
        requests.extend(self.owner.eras.certificates().cloned().map(Request::Era));
        requests.push(Request::Survey { request: 0, known: vec![self.owner.eras.summary()] });
        for index in Vec::from_iter(self.servers.keys().copied()) {
            let is_reached = self.plan.directed || self.nemesis.over || self.env.chance(0.8);
            if is_reached && !self.owner.unreachable.contains(&index) {
                self.visit(index, &credential, requests.clone());
            }
        }
    }

    fn is_era_complete(&self) -> bool {
        let (map, era) = (self.operator.map(), self.owner.eras.charter().era);
        let first = Ballot::first_of(era);
        let report = |(member, node): (usize, &NodeId)| {
            if self.servers[&(node.0 as usize)].liar {
                let horizon = Horizon { ballot: first, clock: 0 };
                let bounds =
                    Bounds { ceiling: first, watermark: first, horizon, ..Bounds::default() };
                return Some((member, era, bounds));
            }
            let (epoch, report) = self.owner.reports.get(&(node.0 as usize))?;
            let counts = *epoch == map.epoch() && report.is_voting;
            Some((member, report.known.charter_era(), report.bounds.filter(|_| counts)?))
        };
        map.layout.groups.values().all(|members| {
            let reports = Vec::from_iter(members.iter().enumerate().filter_map(report));
            is_complete(Faults(map.faults()), era, &reports)
        })
    }

    /// Takes the owner's next step.
    pub fn poll_owner(&mut self) {
        self.owner.is_scheduled = !self.owner.is_done();
        if self.owner.is_scheduled {
            let latency = self.plan.weather.latency;
            // After the faults it backs off only to wait or retry. A real rotation does not sleep between keys.
            let has_next = matches!(&self.owner.stage, Stage::Reencrypting(keys) if keys.first() != self.owner.tried.as_ref());
            let is_working =
                self.nemesis.over && (has_next || self.users[OWNER].runs(Kind::Reencrypt));
            let back_off = if is_working { 0 } else { self.env.now / 64 };
            let pause = self.env.between(latency, 30 * latency) + back_off;
            self.env.after(pause, Task::Owner);
        }
        let (charter, patience) =
            (self.owner.eras.charter().clone(), 4 * self.plan.storm + self.env.now / 8);
        match &self.owner.stage {
            // The operator says when a restore has ended.
            _ if self.owner.eras.is_closed() && self.oracle.restores.is_under_way() => {}
            _ if self.owner.eras.is_closed() => self.reopen(),
            _ if self.owner.is_reopening && !self.has_every_group_its_charter() => {
                self.tell_charter();
            }
            _ if self.owner.is_reopening => self.owner.is_reopening = false,
            Stage::Idle => {
                self.owner.agenda.pop_front().into_iter().for_each(|it| self.begin_deed(it))
            }
            Stage::Completing { .. }
                if !self.is_era_complete() || self.oracle.restores.is_under_way() =>
            {
                self.tell_charter();
                self.keep_writer_connected(patience);
            }
            Stage::Completing { is_second: false } => {
                self.begin_deed(Deed::Revoke);
                self.owner.stage = Stage::Completing { is_second: true };
            }
            Stage::Completing { is_second: true } => {
                self.env.count("era: complete");
                self.lock_out_thief();
                self.owner.stage = match charter.keyring.is_rotating {
                    true => Stage::Reencrypting((0..self.keys.len()).collect()),
                    false => Stage::Idle,
                };
            }
            // Half of the rotations that are due overtake the last.
            Stage::Reencrypting(keys)
                if self.owner.agenda.front() == Some(&Deed::Rotate)
                    && charter.keyring.current.0.is_multiple_of(2)
                    && keys.len() <= self.keys.len() / 2
                    && !self.users[OWNER].runs(Kind::Reencrypt) =>
            {
                self.env.count("era: rotation overtaken");
                self.owner.agenda.pop_front();
                self.begin_deed(Deed::Rotate);
            }
            Stage::Reencrypting(keys) if keys.is_empty() => {
                self.env.count("era: rotation finished");
                self.sign_charter(charter.finish_rotation());
                self.tell_charter();
                self.owner.stage = Stage::Idle;
            }
            Stage::Reencrypting(keys) => {
                let key = keys[0];
                self.renew_client(OWNER);
                if !self.users[OWNER].runs(Kind::Reencrypt) {
                    self.owner.tried = Some(key);
                    self.submit(OWNER, key, Kind::Reencrypt, patience);
                }
            }
        }
    }

    /// Has the owner's client dial every group, so that replicas can offer it their undecided keys.
    pub fn keep_writer_connected(&mut self, patience: u64) {
        self.renew_client(OWNER);
        let map = self.operator.map().clone();
        for (&group, members) in &map.layout.groups {
            let is_dialled = |node: &NodeId| self.network.is_linked(Host::User(OWNER), *node);
            if !members.iter().all(is_dialled) && !self.users[OWNER].runs(Kind::Dial) {
                let key = self.untouched_key_in(group);
                self.submit(OWNER, key, Kind::Dial, patience);
            }
        }
    }
}
