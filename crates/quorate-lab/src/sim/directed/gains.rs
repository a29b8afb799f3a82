//! Schedules in which the keys that a group gains do not fit.

use quorate_protocol::map::NodeId;
use quorate_protocol::storage::Storage;
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};

use super::{A, ALL, B, C, D, NEWCOMERS, passes};
use crate::sim::disk::Shortage;
use crate::sim::user::Kind::{Delete, Put};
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

    /// The same, for a key that it adds.
    fn put_new_key_in(&mut self, group: u16) -> usize {
        let key = self.add_key_of(group);
        self.begin(1, Put, key);
        self.expect_idle(1, "the put waits");
        key
    }

    /// Begins to remove the second group, and lets the first catch up with it.
    fn begin_drain(&mut self) {
        let leaving = Vec::from_iter(self.group(1).into_iter().map(|it| NodeId(it as u32)));
        self.revise(&leaving, 0, "change: drain");
        self.pause();
        self.demand("the copies end", |world| ALL.iter().all(|it| world.has_copied(*it)));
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
    world.begin_drain();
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

/// D's new disk has room for its own group's keys, but not for the gained ones too. Those can be had first.
#[test]
fn a_copy_leaves_a_member_that_rebuilds_the_disk_for_its_own_keys() {
    passes(|world| {
        world.plan.holds_passes = false;
        world.kill(ALL);
        world.change(&[], 4, "change: grow");
        [0, 1].repeat(12).into_iter().for_each(|group| _ = world.put_new_key_in(group));
        world.pause();
        let own = world.servers[&D].store.usage(&world.keys[0].namespace).bytes;
        world.begin_drain();
        world.part(D, &[A, B, C]);
        world.replace_disk(D, None);
        let store = &world.servers[&D].store;
        store.shortage.set(Some(Shortage::new(store, Micros::MAX, own + own / 4, own / 4)));
        world.run_for(2 * SECOND);
        world.join(D, &[A, B, C]);
        let votes = world.run_until(20 * SECOND, |world| world.servers[&D].serves().is_some());
        world.expect(votes, "the copy has filled the disk");
        world.make_room();
        world.demand("the copy ends", |world| world.has_copied(D));
    });
}

/// The first group's index fills during a drain, and one more key is written in the other. An older key of `group` is
/// then deleted.
fn delete_for_room(world: &mut World, group: u16) {
    world.plan.holds_passes = false;
    world.shorten_grace(300 * MILLISECOND);
    world.change(&[], 4, "change: grow");
    let keys = [0, 1].map(|group| world.put_new_key_in(group));
    let late = world.add_key_of(1);
    world.plan.replica.max_keys = Some(2);
    world.kill(ALL);
    world.plan.replica.max_keys = None;
    world.begin_drain();
    world.begin(1, Put, late);
    world.run_for(SECOND);
    world.expect(!ALL.iter().any(|it| world.has_copied(*it)), "the key has found room");
    world.begin(1, Delete, keys[usize::from(group)]);
    world.expect_idle(1, "the delete waits");
    let ends = world.run_until(10 * SECOND, |world| ALL.iter().all(|it| world.has_copied(*it)));
    world.expect(ends, "the deleted key keeps its room");
}

#[test]
fn a_copy_that_waits_for_room_forgets_the_keys_that_the_old_group_has_dropped() {
    passes(|world| delete_for_room(world, 1));
}

/// The store drops a namespace's keys only below the watermarks of all sets.
#[test]
#[should_panic(expected = "the deleted key keeps its room")]
fn known_issue_a_group_drops_none_of_its_own_keys_while_a_copy_waits_for_room() {
    passes(|world| delete_for_room(world, 0));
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
