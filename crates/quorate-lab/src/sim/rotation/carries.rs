//! Directed schedules in which a client is cut off while it carries a key.

use quorate_protocol::time::SECOND;

use super::leftovers::{close_generation, start_in_first_generation};
use super::{OWNER, Rotator};
use crate::sim::env::Task;
use crate::sim::user::Kind::{Carry, Get, Put, Update};
use crate::sim::world::World;

const ALL: &[usize] = &[0, 1, 2, 3];
/// The server that holds a put which the others lack.
const HOLDER: usize = 3;
const OTHERS: &[usize] = &[0, 1, 2];
const CARRIER: usize = 2;

/// Leaves the carrier's proposal to carry that put on its way to every server.
fn propose_an_unsaved_put(world: &mut World) {
    world.part(HOLDER, OTHERS);
    world.sign_put(1, 0);
    world.exchange(1, &[HOLDER]);
    world.stop_user(1);
    close_generation(world);
    world.rotator().forges = false;
    world.begin(CARRIER, Carry, 0);
    world.exchange_until_signed(CARRIER, 1, &[0, 1, HOLDER]);
}

fn complete_without_the_holder(world: &mut World) {
    world.rotator().unreachable = vec![HOLDER];
    world.rotator().begin(super::Stage::Surveying);
    world.talk(OWNER, OTHERS);
    world.env.after(0, Task::Rotate);
    world.rotate_until(Rotator::is_done);
}

/// The proposal loses, the key is updated, and the carrier is next heard in another rotation.
pub fn loser_meets_the_next_rotation(world: &mut World) {
    start_in_first_generation(world);
    world.perform(3, Put, 0, ALL);
    propose_an_unsaved_put(world);
    complete_without_the_holder(world);
    world.perform(3, Update, 0, OTHERS);

    let decree = world.decree(false);
    world.users[OWNER].client.as_mut().map(|client| client.learn_rotation(&decree));
    world.perform(OWNER, Get, 1, OTHERS);
    world.talk(CARRIER, OTHERS);
    world.perform(3, Get, 0, OTHERS);
    world.rotator().unreachable.clear();
    world.rotator().begin(super::Stage::Surveying);
    world.start_user(1);
    world.env.after(SECOND, Task::Rotate);
}
