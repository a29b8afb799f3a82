//! The operator's recoveries: it restores a whole group from copies of its disks, or salvages one.
//!
//! Each copy is of another moment. A copy starts as after a reboot. If the operator has forgotten to mark the copies,
//! they may serve before they hear of the restore.

use std::collections::BTreeMap;

use quorate_member::Origin;
use quorate_protocol::crypto::{Signed, encode};
use quorate_protocol::fact::Fact;
use quorate_protocol::formats::ballot::{Ballot, Era, Rank};
use quorate_protocol::formats::era::{Charter, EraCertificate, EraReport, Recovery, Remedy};
use quorate_protocol::map::{Epoch, GroupId, Phase};
use quorate_protocol::record::{Key, Namespace};
use quorate_protocol::rules::eras::Eras;
use quorate_protocol::wire::{Request, RequestId};

use super::disk::Image;
use super::env::{Host, Task};
use super::owner::Deed;
use super::server::{Amnesia, Fate};
use super::world::World;

/// The request id by which the answers to its surveys are known.
pub const SURVEY: RequestId = 1;

#[derive(Default)]
enum Stage {
    #[default]
    Copying,
    /// What each honest member has said.
    Surveying(BTreeMap<usize, Vec<EraReport>>),
    Announcing(Vec<EraCertificate>),
    /// The owner reopens the namespace. The restore may have erased a charter that fast clocks numbered.
    Reopening(Option<EraCertificate>),
}

#[derive(Default)]
pub struct Restorer {
    /// How many restores have yet to end.
    pub left: usize,
    /// The group, and the epoch of its copies.
    target: (GroupId, Epoch),
    /// Each with its time on the history's clock.
    copies: BTreeMap<usize, (Image, u64)>,
    stage: Stage,
    /// Whether the floor is below a copy's horizon, so that deleted keys may return.
    is_floor_low: bool,
}

impl Restorer {
    pub fn hear(&mut self, server: usize, reports: &[EraReport]) {
        if let Stage::Surveying(heard) = &mut self.stage {
            heard.entry(server).or_insert_with(|| reports.to_vec());
        }
    }
}

impl World {
    fn restored_members(&self) -> Vec<usize> {
        let members = self.operator.map().layout.members(self.restorer.target.0).iter();
        let indices = members.map(|node| node.0 as usize);
        indices.filter(|index| self.servers[index].fate == Fate::Serving).collect()
    }

    /// Takes the next step of a restore.
    pub fn poll_restorer(&mut self) {
        match &self.restorer.stage {
            Stage::Copying if !self.nemesis.storming => self.restorer.left = 0,
            Stage::Copying => self.copy_or_restore(),
            Stage::Surveying(heard) => self.survey_copies(heard.clone()),
            Stage::Announcing(certificates) => self.announce_restore(certificates.clone()),
            Stage::Reopening(erased) => self.await_owner(erased.clone()),
        }
        if self.restorer.left > 0 {
            let latency = self.plan.weather.latency;
            let pause = self.env.between(latency, 60 * latency) + self.env.now / 64;
            self.env.after(pause, Task::Restore);
            self.call_bank_before(pause);
        }
    }

    fn copy_or_restore(&mut self) {
        let map = self.operator.map();
        if self.restorer.target.1 != map.epoch() {
            let groups = Vec::from_iter(map.layout.groups.keys().copied());
            self.restorer.target = (self.env.pick(&groups).unwrap_or_default(), map.epoch());
            self.restorer.copies.clear();
        }
        let (members, is_settled) = (self.restored_members(), map.phase == Phase::Settled);
        let uncopied = members.iter().filter(|index| !self.restorer.copies.contains_key(index));
        match self.env.pick(&Vec::from_iter(uncopied.copied())) {
            _ if !is_settled => {}
            Some(index) => self.copy_disk(index),
            None if self.env.chance(0.2) => self.restore_copies(),
            None => {}
        }
    }

    /// Copies a server's disk, if that is sound.
    pub fn copy_disk(&mut self, index: usize) {
        let (server, epoch) = (&self.servers[&index], self.operator.map().epoch());
        if server.liar || server.serves() == Some(epoch) && server.amnesia == Amnesia::None {
            let image = server.store.image.borrow().undamaged();
            self.restorer.target = (server.group, epoch);
            self.restorer.copies.insert(index, (image, self.oracle.tick()));
        }
    }

    /// Reboots every member onto its copy.
    pub fn restore_copies(&mut self) {
        self.env.trace(Host::Operator, format_args!("restores {:?}", self.restorer.target));
        let is_marked = !self.plan.directed && self.env.chance(0.5);
        let groups = self.keys.iter().map(|key| self.operator.map().layout.group_of(&key.id));
        let spared = (0..).zip(groups).filter(|it| it.1 != self.restorer.target.0);
        self.oracle.begin_restore(self.running(), spared.map(|it| it.0).collect(), is_marked);
        self.bank.begin_restore(&self.env);
        self.nemesis.restored.insert(self.restorer.target.0);
        for index in self.restored_members() {
            let downtime = self.env.up_to(self.network.weather.worst);
            self.reboot(index, downtime);
            let image = self.restorer.copies[&index].0.clone();
            let server = self.server(index);
            server.store.image.replace(image);
            server.has_gone_back = true;
            (server.amnesia, server.ever_harmed, server.unmounted) = (Amnesia::Hidden, true, None);
            server.origin = if is_marked && !server.liar { Origin::Restored } else { Origin::Own };
        }
        // The restore may have erased the thief's revocation.
        self.thief.iter_mut().for_each(|thief| thief.is_locked_out = false);
        self.owner.reports.clear();
        self.restorer.stage = Stage::Surveying(BTreeMap::new());
    }

    fn namespaces(&self) -> Vec<Namespace> {
        let others = self.tenant.iter().flat_map(|it| [it.namespace(), it.namespace().register()]);
        [self.keys[0].namespace].into_iter().chain(others).collect()
    }

    fn survey_copies(&mut self, heard: BTreeMap<usize, Vec<EraReport>>) {
        let (members, namespaces) = (self.restored_members(), self.namespaces());
        if members.iter().any(|index| !self.servers[index].liar && !heard.contains_key(index)) {
            let known = namespaces.into_iter().map(|it| Eras::new(it).summary()).collect();
            let survey = Request::Survey { request: SURVEY, known };
            return members.iter().for_each(|&index| self.visit_as_operator(index, survey.clone()));
        }
        let mut certificates = Vec::new();
        for namespace in namespaces {
            let reports = || heard.values().flatten().filter(|it| it.known.namespace == namespace);
            let bounds = || reports().filter_map(|report| report.bounds);
            let is_lowered = members.len() > heard.len() && self.env.chance(0.3);
            // Where so many are lost, the real command has the group salvaged first, and then counts them too.
            let is_kept = |it: &EraReport| it.known.namespace == namespace && it.bounds.is_some();
            let honest = heard.iter().filter(|(index, _)| !self.servers[index].liar);
            let kept = honest.filter(|(_, reports)| reports.iter().any(is_kept));
            let is_lowered = is_lowered || kept.count() <= self.plan.faults.into();
            let floor = bounds().map(|it| it.watermark).min().filter(|_| !is_lowered);
            let floor = floor.unwrap_or_default();
            if certificates.is_empty() {
                self.restorer.is_floor_low = bounds().any(|it| it.horizon.ballot > floor);
            }
            let shown =
                reports().map(|it| it.known.chartered.max(it.known.recovered.unwrap_or_default()));
            let era = self.next_era().max(Era(shown.max().unwrap_or_default().0.saturating_add(1)));
            let (group, remedy) = (self.restorer.target.0, Remedy::Restore { floor });
            // The hostile tenant would never reopen its own, so it is restored as release 0.4.1 did.
            let closes = namespace == self.keys[0].namespace;
            let recovery = Recovery { namespace, era, group, remedy, closes };
            certificates.push(self.sign_recovery(recovery));
        }
        self.restorer.stage = Stage::Announcing(certificates);
    }

    fn sign_recovery(&mut self, recovery: Recovery) -> EraCertificate {
        self.env.trace(Host::Operator, format_args!("signs {recovery:?}"));
        let signed = Signed::new(&self.operator.map().cluster, &self.operator.key, recovery);
        let certificate = EraCertificate::Recovery(signed.into());
        if recovery.namespace == self.keys[0].namespace {
            self.note_certificate(&certificate);
            self.wake_owner();
            self.bank.recovered = self.bank.recovered.max(recovery.era);
        }
        certificate
    }

    /// The certificate that begins a salvage's era.
    pub fn sign_salvage(&mut self, group: GroupId) -> EraCertificate {
        let (namespace, era) = (self.keys[0].namespace, self.next_era());
        self.sign_recovery(Recovery {
            namespace,
            era,
            group,
            remedy: Remedy::Salvage,
            closes: true,
        })
    }

    fn announce_restore(&mut self, certificates: Vec<EraCertificate>) {
        let note = encode(&Fact::from(certificates[0].clone()));
        if self.honest_members().all(|server| server.store.image.borrow().has_note(&note)) {
            let marked = self
                .restored_members()
                .into_iter()
                .filter(|it| self.servers[it].origin != Origin::Own);
            let marked = Vec::from_iter(marked);
            if marked.is_empty() {
                self.restorer.stage = Stage::Reopening(self.sign_fast_charter());
                return;
            }
            let Era(number) = self.owner.eras.last_recovery().unwrap_or_default();
            marked.into_iter().for_each(|it| {
                self.visit_as_operator(it, Request::Release { request: 0, epoch: 0, number })
            });
        }
        self.spread(&certificates);
    }

    /// Sometimes gives a charter from before the restore whose era is ahead, and which the owner has forgotten.
    fn sign_fast_charter(&mut self) -> Option<EraCertificate> {
        (!self.plan.directed && self.env.chance(0.3)).then(|| {
            let era = Era(self.next_era().0 + self.env.below(4) as u32);
            self.operator.charter(Charter { era, ..self.owner.eras.charter().clone() })
        })
    }

    fn await_owner(&mut self, erased: Option<EraCertificate>) {
        if self.owner.eras.is_closed() {
            self.reopen();
        } else if let Some(erased) = erased {
            self.env.count("era: erased charter returned");
            self.note_certificate(&erased);
            self.restorer.stage = Stage::Reopening(None);
        }
        let certificates = Vec::from_iter(self.owner.eras.certificates().cloned());
        let note = encode(&Fact::from(certificates[0].clone()));
        if !self.owner.eras.is_closed()
            && self.honest_members().all(|server| server.store.image.borrow().has_note(&note))
        {
            return self.end_restore();
        }
        self.spread(&certificates);
    }

    fn spread(&mut self, certificates: &[EraCertificate]) {
        for index in Vec::from_iter(self.servers.keys().copied()) {
            if self.plan.directed || self.env.chance(0.7) {
                for certificate in certificates.iter().cloned() {
                    self.visit_as_operator(index, Request::Era(certificate));
                }
            }
        }
    }

    fn end_restore(&mut self) {
        self.env.count("era: group restored");
        self.env.trace(Host::Operator, format_args!("has restored the group"));
        let Restorer { left, target: (group, _), copies, is_floor_low, .. } =
            std::mem::take(&mut self.restorer);
        self.restorer.left = left.saturating_sub(1);
        let honest = copies.iter().filter(|(index, _)| !self.servers[index].liar);
        let oldest = honest.map(|(_, (_, at))| *at).min().unwrap_or(0);
        let copied_at = |key: &Key| {
            let mut signed = self.oracle.writes.signed_from(key, Rank::ABSENT);
            let may_return = is_floor_low
                && self.oracle.horizons.has_ripened()
                && signed.any(|it| it.write.header().discard.is_some());
            match self.operator.map().layout.group_of(&key.id) == group {
                true => (*key, if may_return { 0 } else { oldest }),
                false => (*key, u64::MAX),
            }
        };
        let keys = Vec::from_iter(self.keys.iter().map(copied_at));
        let (era, _) = self.owner.eras.last_restore(group).expect("it has been signed");
        self.oracle.end_restore(Ballot::first_of(era), &self.running(), keys.into_iter());
        self.bank.end_restore(&mut self.env, &self.oracle.writes, self.keys[0].namespace);
        if self.thief.as_ref().is_some_and(|thief| thief.is_void()) {
            self.ask_owner(Deed::Revoke);
        }
    }
}
