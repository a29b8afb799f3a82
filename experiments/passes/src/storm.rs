//! A random run: a storm of faults beside f liars, and then a calm in which the group must come to rest.

use std::collections::BTreeSet;

use crate::check::Violation;
use crate::formats::*;
use crate::liar::Conduct::*;
use crate::mutation::Mutation;
use crate::random::Random;
use crate::replica::Disk;
use crate::world::World;
use crate::writer::{Call, Change};

const STEPS: usize = 2000;
const CALM_ROUNDS: usize = 400;
const SEAL_DELAY_ROUNDS: usize = 4;

type Event = fn(&mut Storm, Member);

/// Each run scales these weights at random.
const EVENTS: [(usize, Event); 16] = [
    (6, Storm::begin_call),
    (10, Storm::continue_call),
    (30, Storm::pull),
    (10, Storm::continue_lookup),
    (4, |storm, member| storm.world.look_up(member)),
    (6, Storm::seal),
    (2, |storm, member| storm.world.serve_offers(member)),
    (3, Storm::drop_dead),
    (4, Storm::compact),
    (1, Storm::restart),
    (1, Storm::reboot),
    (1, |storm, member| storm.old_disks[member] = storm.world.replicas[member].disk.clone()),
    (1, Storm::damage),
    (1, Storm::end_session),
    (1, |storm, member| storm.world.is_away[member] = storm.world.random.percent(25)),
    (3, Storm::change_conduct),
];

pub struct Storm {
    pub world: World,
    pub violations: BTreeSet<Violation>,
    calls: Vec<Call>,
    old_disks: Vec<Disk>,
}

impl Storm {
    pub fn run(seed: u64, mutation: Option<Mutation>) -> Self {
        let mut random = Random::new(seed);
        let (f, keys) = (random.pick(&[1, 1, 1, 1, 2, 3]), random.pick(&[2, 4, 8, 24]));
        let (page_limit, hint_limit) = (random.pick(&[1, 2, 16]), random.pick(&[2, 32, 32]));
        let cx = Context {
            f,
            mutation,
            page_limit,
            hint_limit,
            open_limit: random.pick(&[4, 32]),
            ..Context::default()
        };
        let scaled = |(weight, event)| std::iter::repeat_n(event, weight * random.pick(&[1, 3, 9]));
        let events = Vec::from_iter(EVENTS.into_iter().flat_map(scaled));
        let (world, old_disks) =
            (World::new(cx, random, f, keys), vec![Disk::default(); MAX_MEMBERS]);
        let mut storm = Self { world, violations: BTreeSet::new(), calls: Vec::new(), old_disks };
        for step in 0..STEPS * f {
            let world = &mut storm.world;
            world.now += 1;
            let (event, member) =
                (world.random.pick(&events), world.random.below(world.replicas.len()));
            event(&mut storm, member);
            storm.check(step % keys);
        }
        storm.calm();
        storm.violations.extend(storm.world.check_chains().err());
        storm
    }

    fn check(&mut self, key: Key) {
        self.world.note_finals();
        self.violations.extend(self.world.check_gets(key).err());
        self.violations.extend(self.world.check_watermarks(key).err());
    }

    /// The liars are silent, except while a merge needs their answers to make 2f+1.
    fn calm(&mut self) {
        self.world.is_away.fill(false);
        self.world.cx.page_limit = 16;
        for round in 0..CALM_ROUNDS {
            self.world.now += 100;
            let are_voting = self.world.replicas.iter().all(|it| it.is_voting());
            self.world.conduct = if are_voting { Silent } else { Truthful };
            for member in 0..self.world.replicas.len() {
                let replica = &mut self.world.replicas[member];
                if round % SEAL_DELAY_ROUNDS == 0 {
                    replica.seal_at(replica.disk.ceiling);
                }
                (0..self.world.cx.members()).for_each(|peer| self.world.pull(member, peer));
                self.world.look_up(member);
                self.world.serve_offers(member);
                self.drop_dead(member);
            }
            (0..self.world.history.len()).for_each(|key| self.check(key));
            if self.world.is_at_rest() {
                return;
            }
        }
        self.violations.insert(Violation::Stall);
    }

    fn any_member(&mut self) -> Member {
        self.world.random.below(self.world.cx.members())
    }

    fn begin_call(&mut self, _: Member) {
        let world = &mut self.world;
        let (count, expiry) = (1 + world.random.below(4), world.now + world.random.below(300));
        let kinds = [Change::Put, Change::Put, Change::Delete, Change::PutUntil(expiry)];
        let changes = Vec::from_iter(
            world.distinct_keys(count).into_iter().map(|key| (key, world.random.pick(&kinds))),
        );
        if world.random.percent(50) {
            world.pass_seals();
        }
        let mut call = world.begin_call(changes);
        let (prepares, accepts) =
            (world.random.pick(&[70, 100]), world.random.pick(&[0, 30, 70, 100]));
        world.broadcast(&mut call, prepares);
        if world.random.percent(80) {
            world.sign(&mut call);
            world.broadcast(&mut call, accepts);
        }
        self.calls.insert(0, call);
        self.calls.truncate(6);
    }

    fn continue_call(&mut self, member: Member) {
        let Some(call) = self.calls.get_mut(self.world.random.below(6)) else { return };
        self.world.send(call, member);
        if self.world.random.percent(30) {
            self.world.forward_votes(call, member);
        }
        if !call.is_signed {
            self.world.sign(call);
            self.world.broadcast(call, 0);
        }
    }

    fn pull(&mut self, member: Member) {
        let peer = self.any_member();
        self.world.pull(member, peer);
        self.world.replicas[member].advance(&mut self.world.cx);
    }

    fn continue_lookup(&mut self, member: Member) {
        let world = &mut self.world;
        if world.replicas[member].pass.lookup.is_empty() {
            world.replicas[member].begin_lookup(&world.cx);
        } else if world.random.percent(40) {
            return world.replicas[member].end_lookup(&mut world.cx);
        }
        for peer in 0..world.cx.members() {
            if world.random.percent(60) {
                world.ask(member, peer);
            }
        }
    }

    fn seal(&mut self, member: Member) {
        let replica = &mut self.world.replicas[member];
        replica.seal_at(replica.disk.ceiling.saturating_sub(self.world.random.below(10)));
    }

    fn drop_dead(&mut self, member: Member) {
        let horizon = self.world.certify_horizon();
        if !self.world.is_away[member] {
            self.world.replicas[member].learn_horizon(horizon);
        }
        self.world.replicas[member].drop_dead(&mut self.world.cx);
    }

    fn compact(&mut self, member: Member) {
        let store = &mut self.world.replicas[member].disk.store;
        store.compact(self.world.random.below(store.end + 1), &self.world.cx);
        if self.world.random.percent(10) {
            store.checkpoint();
        }
    }

    fn restart(&mut self, member: Member) {
        self.world.replicas[member].restart(&mut self.world.cx);
    }

    /// At most f members merge at once, since the model has no merge from all members.
    fn reboot(&mut self, member: Member) {
        let World { replicas, random, cx, .. } = &mut self.world;
        if replicas.iter().filter(|it| !it.is_voting() && it.member != member).count() < cx.f {
            let disk = random
                .pick(&[&Disk::default(), &self.old_disks[member], &replicas[member].disk])
                .clone();
            replicas[member].reboot(disk, cx);
        }
    }

    fn damage(&mut self, member: Member) {
        self.world.replicas[member].disk.store.unreadable = self.world.distinct_keys(1);
    }

    fn end_session(&mut self, member: Member) {
        let peer = self.any_member();
        if let Some(session) = self.world.replicas[member].pass.sessions.get_mut(&peer) {
            session.close(&self.world.cx);
        }
    }

    fn change_conduct(&mut self, _: Member) {
        self.world.conduct =
            self.world.random.pick(&[Silent, Hiding, Denying, Flattering, Flattering, Replaying]);
    }
}
