//! Schedules in which a disk damages one record.

use quorate_protocol::status::Need;
use quorate_protocol::time::SECOND;

use super::{A, ALL, B, C, D, L, NEWCOMERS, catch_up, save_on_a_and_b};
use crate::sim::env::Host;
use crate::sim::server::Amnesia;
use crate::sim::user::Kind::{Get, Put, Update};
use crate::sim::world::World;

impl World {
    /// Damages a server's record of a key. Nothing has read it yet.
    fn damage(&mut self, index: usize, key: usize) {
        let (key, server) = (self.keys[key], self.server(index));
        (server.amnesia, server.ever_harmed) = (Amnesia::Evident, true);
        server.store.image.borrow_mut().damage_block(key, 0);
    }

    /// The same, and the scrub finds it.
    fn damage_in_sight(&mut self, index: usize, key: usize) {
        self.damage(index, key);
        self.servers[&index].store.image.borrow().scrub();
        self.poll_soon(Host::Server(index));
        self.pause();
    }

    fn has_damage(&self, index: usize) -> bool {
        self.servers[&index].store.image.borrow().is_damaged()
    }

    fn incarnation(&self, index: usize) -> Option<u32> {
        let server = &self.servers[&index];
        server.serves().and(server.standing.as_ref()).map(|standing| standing.number(server.node))
    }

    /// Lets a replica give up a write that nobody has, which takes until the minimum ballot has passed it.
    fn wait_for_giving_up(&mut self) {
        self.with_passes(|world| world.run_for(14 * SECOND));
    }

    /// Has A alone store a new record of a key, and vote for it.
    fn write_only_on_a(&mut self, key: usize) {
        self.sign_put(0, key);
        self.exchange(0, &[A]);
    }
}

/// C answers first, with an older record. Meanwhile a get asks A, C and a liar.
pub fn mended_from_the_last_copy(world: &mut World) {
    world.turn_liar(L, "amnesiac");
    world.perform(0, Put, 1, ALL);
    save_on_a_and_b(world);
    let before = world.incarnation(A);
    world.part(A, &[B, L]);
    world.damage_in_sight(A, 1);
    world.perform(2, Update, 0, &[A, C, L]);
    world.expect(world.users[2].is_idle(), "A did not vote on another key");
    world.perform(1, Get, 1, &[A, C, L]);
    world.join(A, &[B]);
    world.pause();
    world.expect(!world.has_damage(A), "A did not mend its record");
    world.expect(world.incarnation(A) == before, "A merged for a record that B had");
}

/// The only record that C lacks is unreadable on A, and a get asks A, C and a liar.
pub fn unreadable_is_not_absent(world: &mut World) {
    world.turn_liar(L, "amnesiac");
    save_on_a_and_b(world);
    world.part(A, &[B, L]);
    world.damage_in_sight(A, 1);
    world.perform(1, Get, 1, &[A, C, L]);
}

/// A's vote is on its way when its record, the only copy, is damaged.
pub fn vote_outlives_its_record(world: &mut World) {
    world.write_only_on_a(0);
    world.damage_in_sight(A, 0);
    world.wait_for_giving_up();
    world.expect(!world.has_damage(A) && world.incarnation(A).is_some(), "A did not recover");
    world.talk(0, &[B, C]);
}

/// A's watermark is past a saved record, which a record that only A holds has replaced there.
pub fn saved_record_under_a_lost_one(world: &mut World, is_killed: bool) {
    world.perform(0, Put, 0, ALL);
    catch_up(world, ALL);
    world.write_only_on_a(0);
    world.stop_user(0);
    world.damage_in_sight(A, 0);
    if is_killed {
        world.part(A, &[B, C, D]);
        world.wait_for_giving_up();
        world.kill(&[A]);
        world.join(A, &[B, C, D]);
    }
    world.wait_for_giving_up();
    world.expect(world.top(A, 0) == world.top(B, 0), "A did not get the saved record back");
}

/// A loses a chosen write whose writer has died. The other honest acceptor is slow.
pub fn successor_is_lost(world: &mut World) {
    world.turn_liar(L, "hidden-proposals");
    (1..3).for_each(|user| world.talk(user, &[]));
    world.begin(0, Update, 0);
    world.exchange_until_signed(0, 1, &[A, B, L]);
    world.ask(0, &[A, B, L]);
    world.stop_user(0);
    world.expect(world.top(A, 0) != world.top(C, 0), "C has the write too");
    world.damage_in_sight(A, 0);
    world.wait_for_giving_up();
    world.perform(1, Update, 0, &[A, C, L]);
}

/// A merges after a reboot, and can't compare the saved record with its own.
pub fn merge_meets_damage(world: &mut World) {
    world.perform(0, Update, 0, ALL);
    world.perform(0, Update, 0, &[B, C, D]);
    world.stop_user(0);
    world.damage(A, 0);
    world.reboot(A, 0);
    world.wait_for_giving_up();
}

/// Nobody has A's record, and D is down. A must go on voting, or the group would stop.
pub fn nobody_has_it_while_one_is_down(world: &mut World) {
    world.write_only_on_a(0);
    world.stop_user(0);
    world.stop_server(D);
    world.damage_in_sight(A, 0);
    world.wait_for_giving_up();
    world.perform(1, Put, 1, &[A, B, C]);
    world.expect(world.users[1].is_idle(), "one damaged record stopped the group");
}

/// The first new owner to adopt a record loses it, and can then reach only the other new owners.
pub fn adopted_record_is_lost(world: &mut World) {
    let (first, others) = (NEWCOMERS[0], &NEWCOMERS[1..]);
    world.begin_change(ALL);
    others.iter().for_each(|&other| world.part(other, ALL));
    world.deafen(others, first);
    world.perform(0, Put, 0, ALL);
    world.switch();
    world.run_for(SECOND);
    world.expect(world.top(first, 0) == world.top(A, 0), "the record was not adopted");
    world.part(first, ALL);
    world.damage_in_sight(first, 0);
    world.wait_for_giving_up();
}

/// Of the two honest holders of a write from after the switch, one is swapped out and one can't read it.
pub fn swapped_beside_damage(world: &mut World) {
    let (first, second) = (4, 5);
    world.turn_liar(L, "amnesiac");
    world.begin_change(&[B]);
    world.switch();
    world.pause();
    world.part(first, &[A, B, C, L, second]);
    world.perform(0, Put, 0, &[A, first, L]);
    world.stop_user(0);
    world.kill(&[A, L]);
    world.damage_in_sight(A, 0);
    world.begin_change(&[first]);
    world.wait_for_giving_up();
    let wait = world.servers[&second].machine.as_ref().and_then(|it| it.status().wait);
    world.expect(
        wait.is_some_and(|it| it.need == Need::Salvage),
        "the newcomer asks for no salvage",
    );
    let standing = world.servers[&second].standing.as_ref();
    let holds_up_change = standing.is_some_and(|it| it.is_voting() && it.adopting);
    world.expect(holds_up_change, "the change could settle, or no other namespace is served");
    world.perform(1, Get, 0, &[C, second, L]);
}

#[test]
fn a_swap_beside_an_unreadable_last_copy_asks_for_a_salvage() {
    super::passes(swapped_beside_damage);
}

/// A gets an orphan over a key that it is copying from a group that leaves. Its merge ends before that
/// group answers. Calls on the key give right answers without A.
#[test]
fn an_orphan_leaves_a_slot_that_its_replica_was_gaining() {
    let play = |world: &mut World| {
        world.set_stage();
        world.plan.holds_passes = false;
        world.revise(&[], NEWCOMERS.len(), "change: grow");
        for _ in 0..2 {
            world.run_for(SECOND);
            world.switch();
        }
        while world.operator.map().layout.group_of(&world.keys[0].id) == 0 {
            world.add_key();
            world.keys.swap_remove(0);
        }
        let all = [ALL, NEWCOMERS].concat();
        world.perform(0, Put, 0, &all);
        let leaving = world.operator.map().layout.members(1).to_vec();
        world.revise(&leaving, 0, "change: drain");
        world.run_for(SECOND);
        world.part(A, NEWCOMERS);
        assert!(world.plant_orphan(A, 0, 0), "the key was not copied");
        world.run_for(SECOND);
        world.join(A, NEWCOMERS);
        for _ in 0..2 {
            world.run_for(5 * SECOND);
            world.switch();
        }
        for (user, kind) in [(1, Get), (2, Update), (0, Get)] {
            world.perform(user, kind, 0, &all);
            world.expect(world.users[user].is_idle(), "a call on the key waits");
        }
        world.strike_stage();
    };
    let run = crate::sim::simulate(0, false, |env| crate::sim::plan::Plan::quiet(env, 1), play);
    assert_eq!(run.finding, None);
}

/// A can't read a saved write, B missed it, C has replaced it with an unfinished one, and D is down. A knows its
/// top's ballot only roughly, so only the trail of C's write shows that to be the later one.
#[test]
fn an_unreadable_top_under_an_unfinished_write_blocks_no_key() {
    super::passes(|world| {
        world.part(B, ALL);
        world.perform(0, Put, 0, &[A, C, D]);
        world.sign_put(1, 0);
        world.ask(1, &[C]);
        world.perform(3, Update, 1, &[A, C, D]);
        [0, 1, 3].into_iter().for_each(|user| world.stop_user(user));
        world.run_for(2 * SECOND);
        world.stop_server(D);
        world.kill(&[A, C]);
        world.damage_in_sight(A, 0);
        world.kill(&[B]);
        world.join(B, ALL);
        world.with_passes(|world| {
            world.perform(2, Get, 0, ALL);
            world.run_for(10 * SECOND);
            world.expect_idle(2, "the key waits for D");
        });
    });
}

/// A can't read an unfinished write that no other member has, and D is down. A writer is connected.
#[test]
#[should_panic(expected = "the key waits for D")]
fn known_issue_an_unreadable_top_that_no_peer_has_blocks_its_key_while_a_member_is_down() {
    super::passes(|world| {
        world.part(A, ALL);
        world.sign_put(0, 0);
        world.ask(0, &[A]);
        world.perform(3, Update, 1, ALL);
        [0, 1, 3].into_iter().for_each(|user| world.stop_user(user));
        world.run_for(2 * SECOND);
        world.stop_server(D);
        world.kill(&[A]);
        world.damage_in_sight(A, 0);
        world.join(A, ALL);
        world.with_passes(|world| {
            world.perform(2, Get, 0, ALL);
            world.run_for(10 * SECOND);
            world.expect_idle(2, "the key waits for D");
        });
    });
}
