//! Schedules in which the keys that a group gains do not fit.

use quorate_protocol::map::NodeId;
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};

use super::{A, ALL, B, C, D, NEWCOMERS, passes};
use crate::sim::user::Kind::Put;
use crate::sim::world::World;

impl World {
    fn has_copied(&self, server: usize) -> bool {
        self.servers[&server].machine.as_ref().is_some_and(|it| it.status().copied)
    }

    /// Saves a write of a key in `group`, and returns the key.
    fn put_in(&mut self, group: u16) -> usize {
        let key = self.untouched_key_in(group);
        self.begin(1, Put, key);
        self.expect_idle(1, "the put waits");
        key
    }

    fn fill(&self, servers: &[usize]) {
        servers.iter().for_each(|it| self.servers[it].fill_disk(Micros::MAX, 20_000));
    }

    fn make_room(&self) {
        self.servers.values().for_each(|it| it.store.shortage.set(None));
    }
}

/// Adds a group, and begins to remove it. The first group has caught up with that when its disks fill.
fn fill_during_a_drain(world: &mut World) {
    world.plan.holds_passes = false;
    world.kill(ALL);
    world.change(&[], 4, "change: grow");
    let leaving = Vec::from_iter(world.group(1).into_iter().map(|it| NodeId(it as u32)));
    world.revise(&leaving, 0, "change: drain");
    world.pause();
    world.demand("the copies end", |world| ALL.iter().all(|it| world.has_copied(*it)));
    world.fill(ALL);
    world.put_in(1);
    world.run_for(SECOND);
}

/// It outlasts several of the pauses in which a member fetches nothing.
#[test]
fn a_copy_that_has_stopped_fitting_is_unfinished_until_there_is_room() {
    passes(|world| {
        fill_during_a_drain(world);
        for _ in 0..600 {
            world.run_for(20 * MILLISECOND);
            let is_ready = ALL.iter().any(|it| world.has_copied(*it));
            world.expect(!is_ready, "a member that lacks a key is ready to switch");
        }
        world.make_room();
        world.demand("the copies end again", |world| ALL.iter().all(|it| world.has_copied(*it)));
    });
}

#[test]
fn a_copy_that_waits_for_room_keeps_no_rebooted_member_from_voting() {
    passes(|world| {
        fill_during_a_drain(world);
        world.make_room();
        world.fill(&[D]);
        world.reboot(D, SECOND);
        world.part(D, &[A, B, C]);
        let key = world.put_in(0);
        // The copy is refused before the merge can begin.
        world.run_for(3 * SECOND);
        world.join(D, &[A, B, C]);
        world.run_for(500 * MILLISECOND);
        let has_merged = world.servers[&D].serves().is_some() && !world.top(D, key).is_absent();
        world.expect(has_merged, "the merge waits for the copy");
        world.make_room();
    });
}

/// Its merge at the switch needs the reserve.
#[test]
fn a_new_group_copies_nothing_into_its_reserve() {
    passes(|world| {
        world.plan.holds_passes = false;
        world.kill(ALL);
        world.revise(&[], 4, "change: grow");
        world.pause();
        world.demand("the copies end", |world| NEWCOMERS.iter().all(|it| world.has_copied(*it)));
        world.fill(NEWCOMERS);
        // The last slots are the ones that move.
        let key = world.put_in(0);
        world.run_for(2 * SECOND);
        let waits = |it: &usize| world.top(*it, key).is_absent() && !world.has_copied(*it);
        world.expect(NEWCOMERS.iter().all(waits), "the copy has taken the reserve");
        world.make_room();
    });
}
