//! The owner, who rotates the data key during the storm, and the thief that it leaves behind.
//!
//! The thief's records count as puts that may take effect, until the owner has finished and the
//! operations that were running then have ended. Later ones must never be seen, nor may any that it
//! signs in a later generation.

pub mod adopters;
mod ambush;
pub mod carries;
mod checkpoints;
mod left_behind;
pub mod leftovers;
pub mod restores;
pub mod revoked;

use quorate_protocol::batch::{Batch, Item};
use quorate_protocol::credential::{Credential, Role};
use quorate_protocol::crypto::{SecretKey, Signed, encode};
use quorate_protocol::fact::Fact;
use quorate_protocol::map::NodeId;
use quorate_protocol::proposal::{Ceiling, Proposal};
use quorate_protocol::record::{Proof, Record, Stamp, Version};
use quorate_protocol::replica::{Machine, logged_proposals};
use quorate_protocol::rotation::{
    Decree, Disks, Extension, FIRST_DATED_GENERATION, FIRST_GENERATION, Member, Rotation, Sweep,
    is_carried,
};
use quorate_protocol::storage::Storage;
use quorate_protocol::time::{Micros, SECOND};
use rand::{RngExt, SeedableRng};

use self::ambush::Ambushes;
use self::checkpoints::Reports;
use self::left_behind::Carries;
use super::env::{Host, Task};
use super::server::{Amnesia, Server};
use super::thief::{Accomplice, Forgeries};
use super::user::{CALLS, Kind};
use super::values::forged;
use super::world::World;
use crate::history::{Action, Entry, Outcome};

/// The user whose client the owner works through.
pub const OWNER: usize = 0;
/// How often the owner reports a carry before it lists the keys again.
const REPORTS: u32 = 8;

pub struct Rotator {
    /// How many rotations have yet to begin.
    left: usize,
    pub decree: Option<Decree>,
    stage: Stage,
    thief: SecretKey,
    credential: Credential,
    forgeries: Forgeries,
    /// When the first rotation was complete, on the history's clock.
    locked_out: Option<u64>,
    /// Whether the generations' numbers skip and rotations end with a sweep, unlike those that
    /// earlier releases stored.
    skips: bool,
    /// Whether the thief signs anything.
    forges: bool,
    /// The thief's, if the owner revokes it as well.
    revocation: Option<Fact>,
    pub reports: Reports,
    carries: Carries,
    ambushes: Ambushes,
    /// The servers that the owner never hears from.
    unreachable: Vec<usize>,
    /// Whether a restore has undone a carry that the owner has yet to repeat.
    pub is_undone: bool,
    /// Whether the owner has truthfully answered that no disk was restored, and has yet to reissue
    /// the checkpoint.
    reissues: bool,
    /// How many maps and harmed disks there had been at the first survey, unless a change or a
    /// recovery was then under way. It is absent before that survey.
    surveyed_after: Option<Option<(usize, usize)>>,
}

enum Stage {
    Idle,
    Surveying,
    Listing,
    /// These keys, by index.
    Carrying(Vec<usize>),
    /// With this many tries left.
    Reporting(u32),
    Announcing,
}

impl Rotator {
    pub fn is_done(&self) -> bool {
        self.left == 0 && matches!(self.stage, Stage::Idle)
    }

    fn begin(&mut self, stage: Stage) {
        (self.stage, self.reports) = (stage, Reports::default());
    }

    /// What a stored record stands for.
    pub fn worth(&self, stamp: Stamp) -> Stamp {
        let is_void = |decree: &Decree| decree.generations().is_void(&stamp.version);
        if !self.is_undone && self.decree.as_ref().is_some_and(is_void) {
            Stamp::ABSENT
        } else {
            stamp
        }
    }

    pub fn is_listing(&self) -> bool {
        matches!(self.stage, Stage::Listing)
    }

    fn sweep(&self) -> Sweep {
        self.decree.as_ref().map_or(Sweep::NotBegun, |decree| decree.generations().sweep())
    }

    /// Notes that a scan has carried every key under `decree`.
    pub fn scanned(&mut self, decree: &Decree) {
        if self.is_listing() && self.decree.as_ref() == Some(decree) {
            self.stage = Stage::Carrying(Vec::new());
        }
    }

    pub fn carried(&mut self, key: usize) {
        if let Stage::Carrying(keys) = &mut self.stage {
            keys.retain(|other| *other != key);
        }
    }
}

impl World {
    /// Adds the owner's plans and the thief to a storm.
    pub fn storm_with_rotations(&mut self) {
        let rotations = self.env.one_of([1, 1, 2]);
        self.enter_thief(rotations);
        self.rotator().skips = self.env.chance(0.7);
        if self.env.chance(0.25) {
            let rotations = self.env.one_of([1, 2]);
            (self.rotator().left, self.rotator().ambushes) = (rotations, self.plan_ambushes());
        }
        self.storm();
    }

    /// In a run that rotates, one more rotation must end.
    pub fn rotate_again(&mut self) {
        let Some(rotator) = &mut self.rotator else { return };
        rotator.left += 1;
        self.demand_listing();
        self.env.after(0, Task::Rotate);
        self.demand("a last rotation ends", |w| w.rotator.as_ref().is_none_or(Rotator::is_done));
    }

    /// A call has found no checkpoint, though no disks were restored. The owner says so. Returns
    /// false unless something could have taken checkpoints away from a quorum: a harmed disk or a
    /// change of the map since the first survey, with liars or more than f harmed disks.
    pub fn reissue_checkpoint(&mut self) -> bool {
        let upheavals = (self.operator.maps.len(), self.nemesis.harms);
        let has_enough_faults = self.plan.reckless || self.servers.values().any(|it| it.liar);
        let may_be_lost =
            |it: &&mut Rotator| has_enough_faults && it.surveyed_after != Some(Some(upheavals));
        let Some(rotator) = self.rotator.as_mut().filter(may_be_lost) else { return false };
        if matches!(rotator.stage, Stage::Idle) && !self.nemesis.storming {
            self.env.after(0, Task::Rotate);
        }
        if !std::mem::replace(&mut rotator.reissues, true) {
            rotator.begin(Stage::Surveying);
        }
        true
    }

    fn enter_thief(&mut self, rotations: usize) {
        self.stop_user(OWNER);
        let key = self.operator.owner.clone();
        self.users[OWNER].credential = self.operator.grant(key.public(), Role::Writer);
        self.users[OWNER].key = key;
        self.start_user(OWNER);
        let thief = SecretKey::generate(&mut self.env.rng);
        let revocation = self.env.chance(0.5).then(|| self.operator.revoke(thief.public()));
        self.rotator = Some(Rotator {
            left: rotations,
            decree: None,
            stage: Stage::Idle,
            credential: self.operator.grant(thief.public(), Role::Writer),
            thief,
            forgeries: Forgeries::default(),
            locked_out: None,
            skips: false,
            forges: true,
            revocation,
            reports: Reports::default(),
            carries: Carries::default(),
            ambushes: Ambushes::default(),
            unreachable: Vec::new(),
            is_undone: false,
            reissues: false,
            surveyed_after: None,
        });
    }

    pub fn recruit_accomplice(&mut self, liar: Box<dyn Machine>) -> Box<dyn Machine> {
        let Some(rotator) = &self.rotator else { return liar };
        let loot = (rotator.credential.clone(), rotator.forgeries.clone());
        let rng = SeedableRng::from_rng(&mut self.env.rng);
        Box::new(Accomplice::new(liar, loot, self.nemesis.storming, rng))
    }

    fn rotator(&mut self) -> &mut Rotator {
        self.rotator.as_mut().expect("the run rotates")
    }

    fn generation_after(&self, last: u32) -> u32 {
        let skips = self.rotator.as_ref().is_some_and(|rotator| rotator.skips);
        if skips { last.max(FIRST_DATED_GENERATION) + 10 } else { last + 1 }
    }

    /// A merge may store the thief's records of a void generation, to no effect.
    fn note_void_forgeries(&mut self) {
        let Some(Rotator { decree: Some(decree), forgeries, thief, .. }) = &self.rotator else {
            return;
        };
        for record in forgeries.borrow().records.values() {
            let generation = record.version.generation;
            if generation > FIRST_GENERATION && decree.permits(&thief.public(), generation) {
                self.oracle.note_stored(record.key, record.stamp(), Vec::new());
            }
        }
    }

    /// Signs the next decree, for every user.
    fn decree(&mut self, complete: bool) -> Decree {
        let sweeps = complete && self.rotator().skips;
        let sweep = if sweeps { Sweep::Running(self.env.rng.random()) } else { Sweep::NotBegun };
        self.decree_with(complete, sweep)
    }

    fn decree_with(&mut self, complete: bool, sweep: Sweep) -> Decree {
        let serial = self.rotator().decree.as_ref().map_or(0, |last| last.serial + 1);
        let last = self.rotator().decree.as_ref().map_or(FIRST_GENERATION, |d| d.generation);
        let generation = if complete { last } else { self.generation_after(last) };
        let previous = *self.rotator().carries.previous.entry(generation).or_insert(last);
        let member = |key: &SecretKey| Member { key: key.public(), generation, share: "".into() };
        let keys = self.users.iter().map(|user| &user.key);
        let mut members =
            Vec::from_iter(keys.chain(self.lister.iter().map(|it| &it.key)).map(member));
        members.sort_by_key(|member| member.key);
        let namespace = self.keys[0].namespace;
        let mut rotation = Rotation { namespace, generation, complete, serial, members };
        rotation.set_extension(Extension { previous, sweep });
        self.env.trace(Host::Operator, format_args!("decrees {:?}", rotation.rank()));
        let decree = self.operator.decree(rotation);
        self.rotator().decree = Some(decree.clone());
        self.note_void_forgeries();
        decree
    }

    /// As few honest members of the key's group as make a quorum with its liars, if that many vote
    /// with the decree on disk.
    fn closed_quorum(&mut self, key: usize, decree: &Decree) -> Option<Vec<usize>> {
        let (map, note) = (self.operator.map(), encode(&Fact::Rotation(decree.clone())));
        let members = map.layout.members(map.layout.group_of(&self.keys[key].id));
        let is_closed = |server: &Server| {
            server.serves() == Some(map.epoch())
                && server.store.notes().is_ok_and(|notes| notes.iter().any(|n| n.1 == note))
        };
        let (liars, mut honest): (Vec<usize>, Vec<usize>) =
            members.iter().map(|id| id.0 as usize).partition(|index| self.servers[index].liar);
        honest.retain(|index| is_closed(&self.servers[index]));
        honest.retain(|index| self.rotator.iter().all(|owner| !owner.unreachable.contains(index)));
        let needed = map.quorum().saturating_sub(liars.len());
        while honest.len() > needed {
            honest.swap_remove(self.env.below(honest.len()));
        }
        (honest.len() == needed).then_some(honest)
    }

    /// The keys that closed quorums hold, or have accepted a carry of. `Err` names a key whose group
    /// has no such quorum yet.
    fn list(&mut self, decree: &Decree) -> Result<Vec<usize>, usize> {
        let mut listed = Vec::new();
        for key in 0..self.keys.len() {
            let holds = |world: &Self, index: &usize| {
                let (store, key) = (&world.servers[index].store, world.keys[key]);
                let carries = |open: &Proposal| open.key == key && is_carried(&open.version);
                store.image.borrow().stamp(&key) > Stamp::ABSENT
                    || logged_proposals(store).is_ok_and(|open| open.iter().any(carries))
            };
            if self.closed_quorum(key, decree).ok_or(key)?.iter().any(|index| holds(self, index)) {
                listed.push(key);
            }
        }
        Ok(listed)
    }

    /// Takes the owner's next step, and lets the thief sign something.
    pub fn rotate(&mut self) {
        let latency = self.plan.weather.latency;
        if self.rotator().forges && self.env.chance(0.3) {
            self.forge();
        }
        if !self.rotator().is_done() || self.nemesis.storming {
            let pause = self.env.between(latency, 30 * latency) + self.env.now / 64;
            self.env.after(pause, Task::Rotate);
        }
        let rotator = self.rotator();
        if matches!(rotator.stage, Stage::Idle) && rotator.left > 0 {
            rotator.left -= 1;
            rotator.begin(Stage::Surveying);
            self.set_ambush();
            self.decree(false);
        }
        if !self.nemesis.storming {
            self.end_ambush();
        }
        let Some(decree) = self.rotator().decree.clone() else { return };
        let known = self.users[OWNER].client.as_ref().map(|client| client.map());
        if known.is_some_and(|map| !self.leads_to_the_cluster(map)) {
            // Every server that it knew has left, so the owner fetches a newer map.
            self.stop_user(OWNER);
            self.start_user(OWNER);
        }
        let rotator = self.rotator();
        let (repairs, reissues) = (rotator.is_undone && !rotator.is_done(), rotator.reissues);
        let Some(client) = &mut self.users[OWNER].client else { return };
        assert!(client.learn_rotation(&decree));
        if repairs {
            client.assume(Disks::Restored);
        }
        if let Sweep::Running(id) = decree.generations().sweep() {
            client.join_sweep(id);
        }
        self.poll_soon(Host::User(OWNER));
        // Scans that only read follow one another with hardly a pause, so the owner can't wait for them.
        if self.users[OWNER].has_own_operations() {
            return;
        }
        let patience = 4 * self.plan.storm + self.env.now / 8;
        let has_lister = self.lister.is_some();
        let is_sweeping = matches!(self.rotator().sweep(), Sweep::Running(_));
        match &self.rotator().stage {
            Stage::Idle => {}
            Stage::Listing if has_lister => {}
            Stage::Surveying => {
                let is_quiet = self.is_settled()
                    && self.servers.values().all(|it| it.liar || it.amnesia == Amnesia::None);
                let upheavals = (self.operator.maps.len(), self.nemesis.harms);
                self.rotator().surveyed_after.get_or_insert(is_quiet.then_some(upheavals));
                if self.survey(&decree) {
                    let next = if reissues { Stage::Reporting(REPORTS) } else { Stage::Listing };
                    self.rotator().stage = next;
                    self.spring_ambush();
                }
            }
            Stage::Carrying(keys) if keys.is_empty() && is_sweeping => {
                self.env.count("rotation: swept");
                self.decree_with(true, Sweep::Ended);
                self.rotator().stage = Stage::Announcing;
            }
            Stage::Carrying(keys) if keys.is_empty() => {
                self.rotator().stage = Stage::Reporting(REPORTS);
            }
            Stage::Reporting(0) => {
                self.env.count("rotation: listed again");
                self.rotator().begin(Stage::Surveying);
            }
            &Stage::Reporting(tries) => {
                self.rotator().stage = Stage::Reporting(tries - 1);
                let generation =
                    if reissues { decree.generations().oldest() } else { decree.generation };
                if !self.report_carried(&decree, generation) {
                    return;
                }
                self.rotator().reissues = false;
                if generation < decree.generation {
                    return self.rotator().begin(Stage::Surveying);
                }
                if !decree.complete || is_sweeping {
                    self.decree(true);
                }
                let sweeps = matches!(self.rotator().sweep(), Sweep::Running(_));
                self.rotator().stage = if sweeps { Stage::Listing } else { Stage::Announcing };
            }
            Stage::Carrying(keys) => {
                let key = keys[0];
                self.submit(OWNER, key, Kind::Carry, patience);
            }
            Stage::Listing | Stage::Announcing => match self.list(&decree) {
                Err(key) => self.submit(OWNER, key, Kind::Get, patience),
                Ok(keys) if matches!(self.rotator().stage, Stage::Listing) => {
                    self.rotator().stage = Stage::Carrying(keys);
                }
                Ok(_) => {
                    self.env.count("rotation: complete");
                    let now = self.oracle.tick();
                    let cluster = self.operator.map().cluster;
                    let rotator = self.rotator();
                    let (namespace, signer) = (decree.namespace, rotator.thief.public());
                    let ceiling = Ceiling {
                        namespace,
                        signer,
                        generation: decree.generation,
                        time: Micros::MAX,
                    };
                    let ceiling = Signed::new(&cluster, &rotator.thief, ceiling);
                    rotator.forgeries.borrow_mut().ceiling = Some(ceiling);
                    rotator.stage = Stage::Idle;
                    rotator.locked_out.get_or_insert(now);
                    rotator.carries.ended.entry(decree.generation).or_insert(now);
                }
            },
        }
    }

    fn forge(&mut self) {
        let index = self.env.below(self.keys.len());
        if self.bank.owns(self.keys[index].id) {
            return;
        }
        let (key, value) = (self.keys[index], self.oracle.tick() * CALLS);
        let second = self.generation_after(FIRST_GENERATION);
        let generation =
            self.env.one_of([1, 1, 1, second, self.generation_after(second), u32::MAX]);
        let lead = self.env.one_of([0, 1 << 40]);
        let counter = self.clock(Host::Operator).wall + lead;
        let version = Version { generation, counter, tag: self.env.rng.random(), step: 0 };
        let ciphertext = forged(key.id, value);
        let item = Item { id: key.id, version, bid: None, ciphertext };
        let cluster = self.operator.map().cluster;
        let Rotator { thief, forgeries, locked_out, .. } = self.rotator();
        let (batch, tree) = Batch::sign(&cluster, thief, key.namespace, vec![item.clone()]);
        let proof =
            Proof { signer: thief.public(), signature: batch.signature, path: tree.path(0) };
        let record = Record { key, version, ciphertext: item.ciphertext.clone(), proof };
        forgeries.borrow_mut().records.insert(key.id, record);

        let locked_out = *locked_out;
        self.note_void_forgeries();
        let is_too_late = |tick| self.users.iter().all(|user| user.oldest_running() > tick);
        if generation == FIRST_GENERATION {
            // A replica that has not heard of the rotation may store it, to no effect.
            self.oracle.note_stored(key, item.stamp(), vec![value]);
        }
        if generation > FIRST_GENERATION || locked_out.is_some_and(is_too_late) {
            return self.env.count("thief: signed what must not count");
        }
        let (action, end, outcome) = (Action::Put { value }, self.oracle.tick(), Outcome::Pending);
        let entry = Entry { client: u32::MAX, key: index as u64, action, start: 0, end, outcome };
        self.oracle.history.push(entry);
    }
}

/// A directed schedule. Only D has a put when three others choose to carry the record before it.
/// Then they meet that put, in background repair or in a merge, and a get asks them.
pub fn old_record_resurfaces(world: &mut World, in_a_merge: bool) {
    let [a, b, c, d] = [0, 1, 2, 3];
    world.plan.generation = FIRST_GENERATION;
    for user in 0..world.users.len() {
        world.stop_user(user);
        world.start_user(user);
    }
    world.set_stage();
    world.perform(1, Kind::Put, 0, &[a, b, c, d]);
    world.leave_old_put(1, 0, d);
    world.stop_user(1);

    world.enter_thief(0);
    world.rotator().stage = Stage::Listing;
    let decree = world.decree(false);
    world.users[OWNER].client.as_mut().map(|client| client.learn_rotation(&decree));
    world.perform(OWNER, Kind::Get, 1, &[a, b, c, d]);
    world.begin(OWNER, Kind::Carry, 0);
    for _ in 0..20 {
        if !world.oracle.has_stored(decree.generation) {
            world.exchange(OWNER, &[a, b, c]);
        }
    }
    world.expect(world.oracle.has_stored(decree.generation), "no record was chosen");

    for server in [a, b] {
        if in_a_merge {
            world.reboot(server, 0);
        } else {
            // A new session begins a pass at once.
            world.network.connect(&mut world.env, Host::Server(server), NodeId(d as u32));
        }
        world.pause();
    }
    world.perform(2, Kind::Get, 0, &[a, b, d]);
    world.start_user(1);
    world.env.after(SECOND, Task::Rotate);
}
