//! Directed schedules for stalls that only one seed in many thousands reaches.

use quorate_member::stored_ledgers;
use quorate_protocol::fact::Fact;
use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::formats::era::Charter;
use quorate_protocol::map::GroupId;
use quorate_protocol::placement;
use quorate_protocol::storage::Storage;
use quorate_protocol::time::{MILLISECOND, SECOND};
use quorate_protocol::wire::Request;

use super::{A, ALL, B, C, D};
use crate::sim::env::Host;
use crate::sim::server::Amnesia;
use crate::sim::user::Kind::{Delete, Put};
use crate::sim::world::World;

/// The servers that the first change adds.
const NEW: &[usize] = &[4, 5, 6, 7];

impl World {
    /// Adds a key that the change under way gives to this group.
    pub(super) fn add_key_of(&mut self, group: GroupId) -> usize {
        loop {
            let key = self.add_key();
            if placement::target(self.operator.map()).group_of(&self.keys[key].id) == group {
                return key;
            }
        }
    }

    pub(super) fn begin_growing(&mut self) {
        self.revise(&[], NEW.len(), "change: grow");
        self.pause();
    }

    /// Signs the change's next map.
    pub(super) fn proceed(&mut self) {
        self.switch();
        self.run_for(SECOND / 2);
    }

    fn has_horizon(&self, server: usize) -> bool {
        let ledgers = self.servers[&server].store.notes().and_then(stored_ledgers);
        ledgers.iter().flatten().any(|(.., it)| it.horizon.ballot > Ballot::ZERO)
    }

    fn expect_to_serve(&mut self, server: usize) {
        let serves = |it: &Self| it.servers[&server].serves() == Some(it.operator.map().epoch());
        let serves = self.run_until(10 * SECOND, serves);
        self.expect(serves, "the merge does not end");
    }
}

/// A whole group is replaced. One newcomer alone hears its endorsements, and another then loses its disk.
pub fn horizon_of_a_group_that_has_left(world: &mut World) {
    world.shorten_grace(2 * SECOND);
    world.perform(0, Put, 0, ALL);
    world.begin_change(ALL);
    world.run_for(SECOND / 2);
    let (holder, others) = (NEW[0], &NEW[1..]);
    world.part(holder, others);
    for &old in ALL {
        world.part(old, &[ALL, others].concat());
    }
    world.run_for(3 * SECOND);
    world.proceed();
    world.kill(ALL);
    ALL.iter().for_each(|&old| world.join(old, &[ALL, others].concat()));
    world.run_for(2 * SECOND);
    world.proceed();
    let holders = Vec::from_iter(NEW.iter().copied().filter(|it| world.has_horizon(*it)));
    world.expect(holders == [holder], "the horizon has not just one holder");
    world.replace_disk(others[0], None);
    world.join(holder, others);
    world.expect_to_serve(others[0]);
}

/// A newcomer's disk is damaged after it has heard of an era that the old group has not.
pub fn newcomer_is_an_era_ahead(world: &mut World) {
    world.begin_growing();
    let keys = [(); 2].map(|()| world.add_key_of(1));
    keys.iter().for_each(|&key| world.perform(0, Put, key, ALL));
    world.run_for(SECOND);
    (0..world.users.len()).for_each(|user| world.stop_user(user));
    let charter = Charter { era: Era(2), ..Charter::first(world.keys[0].namespace) };
    let certificate = world.operator.charter(charter);
    world.visit_as_operator(NEW[0], Request::Era(certificate));
    world.pause();
    world.may_forget(NEW[0], Amnesia::Hidden);
    world.server(NEW[0]).store.image.borrow_mut().rotten = Some(world.keys[keys[0]]);
    world.kill(&NEW[..1]);
    world.proceed();
    world.expect_to_serve(NEW[0]);
    (0..world.users.len()).for_each(|user| world.start_user(user));
}

/// A key dies while its group still holds the slots that it has given away. D then stops, so no horizon follows.
pub fn key_dies_beside_leftovers(world: &mut World) {
    world.shorten_grace(300 * MILLISECOND);
    world.begin_growing();
    let key = world.add_key_of(0);
    world.proceed();
    world.perform(0, Put, key, ALL);
    world.perform(0, Delete, key, ALL);
    world.run_for(4 * SECOND);
    world.expect(!world.top(A, key).is_absent(), "the slots that leave hold no drop back");
    world.stop_server(D);
    world.proceed();
    let is_dropped = |it: &World| [A, B, C].iter().all(|server| it.top(*server, key).is_absent());
    let is_dropped = world.run_until(10 * SECOND, is_dropped);
    world.expect(is_dropped, "the dead key is not dropped");
}

/// C alone stays in its group. It loses its disk in the switch, and B is behind and reboots, so the newcomers need C's answers.
pub fn staying_member_is_lost_in_a_switch(world: &mut World) {
    let new = &NEW[..3];
    world.shorten_grace(300 * MILLISECOND);
    world.perform(0, Put, 0, ALL);
    world.begin_change(&[A, B, D]);
    world.run_for(SECOND);
    new.iter().for_each(|&it| world.part(it, ALL));
    world.part(B, ALL);
    world.perform(0, Put, 1, &[A, C, D]);
    (0..world.users.len()).for_each(|user| world.stop_user(user));
    world.proceed();
    world.replace_disk(C, None);
    world.reboot(B, 0);
    world.pause();
    new.iter().chain([&B]).for_each(|&it| world.join(it, ALL));
    world.expect_to_serve(C);
    (0..world.users.len()).for_each(|user| world.start_user(user));
}

/// A writer's clock is an hour ahead and is then set right. Two servers' clocks are still ahead when an era begins.
pub fn fast_servers_carry_a_lead(world: &mut World) {
    for host in [Host::User(0), Host::Server(A), Host::Server(B)] {
        world.process(host).skew = 3600 * SECOND as i64;
    }
    world.perform(0, Put, 0, ALL);
    world.process(Host::User(0)).skew = 0;
    world.perform(0, Put, 0, ALL);
    let charter = Charter { era: Era(2), ..Charter::first(world.keys[0].namespace) };
    let certificate = world.operator.charter(charter);
    ALL.iter().for_each(|&it| world.visit_as_operator(it, Request::Era(certificate.clone())));
    world.pause();
    world.perform(1, Put, 0, ALL);
    world.expect_idle(1, "the put waits");
}

/// Only A hears of a charter, or of a new writer's ceiling. Damage then takes its facts, and leaves its ledger.
/// B reboots meanwhile, so each needs the other.
pub fn ceiling_outlives_its_proof(world: &mut World, is_of_charter: bool) {
    world.perform(0, Put, 0, ALL);
    (0..world.users.len()).for_each(|user| world.stop_user(user));
    world.deafen(&[B, C, D], A);
    world.run_for(3 * SECOND);
    if is_of_charter {
        let charter = Charter { era: Era(2), ..Charter::first(world.keys[0].namespace) };
        world.visit_as_operator(A, Request::Era(world.operator.charter(charter)));
        world.pause();
    } else {
        world.add_user();
        let user = world.users.len() - 1;
        world.perform(user, Put, 1, &[A]);
        world.stop_user(user);
    }
    world.may_forget(A, Amnesia::Hidden);
    world.stop_server(A);
    let mut image = world.servers[&A].store.image.borrow_mut();
    let is_proof =
        |note: &[u8]| matches!(borsh::from_slice(note), Ok(Fact::Charter(_) | Fact::Writer(_)));
    image.contents.notes.retain(|_, note| !is_proof(note));
    image.rotten = Some(world.keys[1]);
    drop(image);
    world.reboot(B, 0);
    world.kill(&[A, C, D]);
    [A, B].into_iter().for_each(|server| world.expect_to_serve(server));
    (0..world.users.len()).for_each(|user| world.start_user(user));
    world.perform(0, Put, 0, &[A, B, C]);
    world.expect_idle(0, "A takes no write");
}

/// A takes slots from a group that it can't reach, while D is down. Its status must name that group.
pub fn merge_waits_beside_an_unclaimed_watermark(world: &mut World) {
    world.shorten_grace(3600 * SECOND);
    world.begin_growing();
    let key = world.add_key_of(0);
    (0..2).for_each(|_| world.proceed());
    world.stop_server(D);
    world.perform(0, Put, key, ALL);
    world.part(A, NEW);
    let leaving = Vec::from_iter(NEW.iter().map(|it| world.servers[it].node));
    world.revise(&leaving, 0, "change: drain");
    world.run_for(3 * SECOND);
    let stuck = world.servers[&A].machine.iter().flat_map(|it| it.status().stuck);
    let causes = Vec::from_iter(stuck.map(|it| it.cause));
    let is_named = |node| causes.iter().any(|it| it.names(node));
    world.expect(leaving.into_iter().all(is_named), &format!("the status gives {causes:?}"));
}

/// A liar takes new incarnations faster than the disks commit, so something is staged at every moment.
pub fn liar_churns_under_slow_commits(world: &mut World) {
    world.turn_liar(D, "incarnation-churn");
    world.plan.fsync = 120 * MILLISECOND;
}

/// Each member has room for one prepare, and D is down. A and B hold different ones, and each call needs both.
#[test]
#[should_panic(expected = "the calls wait for each other")]
fn known_issue_calls_that_fill_different_members_queues_wait_for_each_other() {
    super::passes(|world| {
        world.plan.replica.passes.acceptor.waiters = 1;
        world.lengthen_turns();
        world.pause();
        world.stop_server(D);
        for (user, first) in [(0, A), (1, B)] {
            world.talk(user, &[]);
            world.begin(user, crate::sim::user::Kind::Update, user);
            world.ask(user, &[first]);
        }
        (0..2).for_each(|user| world.talk(user, ALL));
        (0..2).for_each(|user| world.expect_idle(user, "the calls wait for each other"));
    });
}
