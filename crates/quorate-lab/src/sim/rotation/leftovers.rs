//! Directed schedules for what a closed generation leaves behind: high ballots, and unknown puts.

use quorate_protocol::rotation::FIRST_GENERATION;
use quorate_protocol::time::SECOND;

use super::{OWNER, Stage};
use crate::sim::directed::put_in_doubt;
use crate::sim::env::{Host, Task};
use crate::sim::user::Kind::{Carry, Get, Put, Update};
use crate::sim::user::PATIENCE;
use crate::sim::world::World;

const ALL: &[usize] = &[0, 1, 2, 3];

pub(super) fn start_in_first_generation(world: &mut World) {
    world.plan.generation = FIRST_GENERATION;
    for user in 0..world.users.len() {
        world.stop_user(user);
        world.start_user(user);
    }
    world.set_stage();
}

/// Has every replica close the generation, and leaves the carry for later.
pub(super) fn close_generation(world: &mut World) {
    world.enter_thief(0);
    world.rotator().stage = Stage::Listing;
    let decree = world.decree(false);
    world.users[OWNER].client.as_mut().map(|client| client.learn_rotation(&decree));
    world.perform(OWNER, Get, 1, ALL);
}

/// A writer takes the ballots and a counter a hundred thousand years ahead, and an honest client follows it.
pub fn ballots_run_ahead(world: &mut World) {
    start_in_first_generation(world);
    world.process(Host::User(3)).skew = 1 << 62;
    world.perform(3, Put, 0, ALL);
    world.perform(3, Update, 0, ALL);
    world.perform(1, Update, 0, ALL);
    world.process(Host::User(3)).skew = 0;
    world.perform(3, Get, 0, ALL);

    close_generation(world);
    world.perform(1, Update, 0, ALL);
    world.perform(1, Put, 0, ALL);
    let counter = world.oracle.certificates.last().map(|last| last.stamp.version.counter);
    world.expect(counter < Some(1 << 62), "the counter outlived its generation");

    // Once the old proposals are forgotten, a proposer that lost must still learn so.
    world.run_for(12 * SECOND);
    world.submit(1, 1, Update, PATIENCE);
    world.exchange(1, ALL);
    world.perform(2, Put, 1, ALL);
    world.perform(2, Update, 1, ALL);
    world.talk(1, ALL);
    world.kill(ALL);
    world.perform(2, Update, 0, ALL);
    world.env.after(SECOND, Task::Rotate);
}

/// A client finds a key absent after the generation of its unknown put has closed. Then the owner
/// meets that put, and carries it.
pub fn unknown_put_is_carried(world: &mut World) {
    start_in_first_generation(world);
    put_in_doubt(world, 1);
    world.talk(1, &[]);
    world.talk(1, &[3]);
    ALL.iter().for_each(|&server| world.server(server).full_until = 0);
    close_generation(world);
    world.perform(1, Carry, 0, &[0, 1, 2]);
    world.perform(OWNER, Carry, 0, &[0, 1, 3]);
    world.perform(2, Get, 0, ALL);
    world.env.after(SECOND, Task::Rotate);
}
