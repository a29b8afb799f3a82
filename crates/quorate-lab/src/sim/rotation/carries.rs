//! Directed schedules in which a client is cut off while it carries a key.

use quorate_protocol::time::SECOND;

use super::leftovers::{close_generation, start_in_first_generation};
use super::{OWNER, Rotator, Stage};
use crate::history::Action;
use crate::sim::env::Task;
use crate::sim::user::Kind::{self, Carry, Get, Put, Update};
use crate::sim::world::World;

const ALL: &[usize] = &[0, 1, 2, 3];
/// The server that holds a put which the others lack.
const HOLDER: usize = 3;
const OTHERS: &[usize] = &[0, 1, 2];
const CARRIER: usize = 2;

/// Leaves the carrier's proposal to carry that put on its way to every server.
fn propose_an_unsaved_put(world: &mut World) {
    world.part(HOLDER, OTHERS);
    world.leave_old_put(1, 0, HOLDER);
    world.stop_user(1);
    close_generation(world);
    world.rotator().forges = false;
    world.begin(CARRIER, Carry, 0);
    world.exchange_until_signed(CARRIER, 1, &[0, 1, HOLDER]);
}

fn complete_without_the_holder(world: &mut World) {
    world.rotator().unreachable = vec![HOLDER];
    world.rotator().begin(Stage::Surveying);
    world.talk(OWNER, OTHERS);
    world.env.after(0, Task::Rotate);
    world.rotate_until(Rotator::is_done);
}

fn find_absent(world: &mut World, user: usize, kind: Kind, servers: &[usize]) {
    world.perform(user, kind, 0, servers);
    let found = world.oracle.history.last().map(|entry| entry.action);
    world.expect(found == Some(Action::Get { found: None }), "the key has appeared");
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
    world.rotator().begin(Stage::Surveying);
    world.start_user(1);
    world.env.after(SECOND, Task::Rotate);
}

/// The key is otherwise absent. The proposal reaches only the holder, which offers it after the end.
pub fn abandoned_until_after_the_end(world: &mut World) {
    start_in_first_generation(world);
    propose_an_unsaved_put(world);
    world.exchange(CARRIER, &[HOLDER]);
    world.stop_user(CARRIER);
    world.abandoners.offers_are_lost = true;
    complete_without_the_holder(world);

    world.rotator().unreachable.clear();
    let adopter = 3;
    world.offer_to(adopter, HOLDER, world.proposal_at(HOLDER, 0));
    world.pause();
    find_absent(world, adopter, Get, ALL);
    [1, CARRIER].into_iter().for_each(|user| world.start_user(user));
}

/// The put's own client finds the key absent after the end. Then two servers show the proposal, so
/// that an update could not pass over it.
pub fn unknown_put_outlives_its_rotation(world: &mut World) {
    start_in_first_generation(world);
    world.part(HOLDER, OTHERS);
    world.submit(1, 0, Put, SECOND / 10);
    world.exchange_until_signed(1, 2, ALL);
    world.exchange(1, &[HOLDER]);
    world.pause();
    close_generation(world);
    world.rotator().forges = false;
    world.abandoners.offers_are_lost = true;
    world.begin(CARRIER, Carry, 0);
    world.exchange_until_signed(CARRIER, 1, &[0, 1, HOLDER]);
    world.exchange(CARRIER, &[HOLDER]);
    world.stop_user(CARRIER);
    complete_without_the_holder(world);
    find_absent(world, 1, Carry, OTHERS);

    // A merge gives the proposal to a second server.
    world.rotator().unreachable.clear();
    world.join(HOLDER, OTHERS);
    world.reboot(0, 0);
    world.pause();
    world.perform(3, Update, 0, &[0, 1, HOLDER]);
    world.start_user(CARRIER);
}

/// Leaves a proposal to carry an absent key on the holder, and ends the rotation without it.
fn sweep_without_the_holder(world: &mut World) {
    start_in_first_generation(world);
    propose_an_unsaved_put(world);
    world.exchange(CARRIER, &[HOLDER]);
    world.stop_user(CARRIER);
    world.abandoners.offers_are_lost = true;
    world.rotator().skips = true;
    complete_without_the_holder(world);
    world.rotator().unreachable.clear();
}

/// A merge gives the proposal to a second server, so that f+1 show it.
pub fn spread_after_the_sweep(world: &mut World) {
    sweep_without_the_holder(world);
    world.join(HOLDER, OTHERS);
    world.reboot(0, 0);
    world.pause();
    find_absent(world, 3, Carry, &[0, 1, HOLDER]);
    find_absent(world, 3, Get, ALL);
    [1, CARRIER].into_iter().for_each(|user| world.start_user(user));
}

/// The holder is one of only three servers that answer.
pub fn shown_beside_a_silent_server(world: &mut World) {
    sweep_without_the_holder(world);
    world.perform(3, Update, 0, &[0, 1, HOLDER]);
    world.expect(!world.users[3].has_own_operations(), "the update waits for the silent server");
    [1, CARRIER].into_iter().for_each(|user| world.start_user(user));
}

/// The proposal is chosen after the owner has listed the keys, and nobody has stored it when the
/// rotation ends. Another client then updates the key, and only after that does the carrier go on.
pub fn chosen_before_the_sweep(world: &mut World) {
    start_in_first_generation(world);
    propose_an_unsaved_put(world);
    world.abandoners.offers_are_lost = true;
    (world.rotator().skips, world.rotator().unreachable) = (true, vec![HOLDER]);
    world.rotator().begin(Stage::Surveying);
    world.talk(OWNER, OTHERS);
    world.env.after(0, Task::Rotate);
    world.rotate_until(|rotator| matches!(rotator.stage, Stage::Reporting(_)));
    world.exchange(CARRIER, ALL);
    world.rotate_until(Rotator::is_done);
    world.rotator().unreachable.clear();

    world.perform(3, Update, 0, OTHERS);
    world.talk(CARRIER, ALL);
    world.perform(3, Get, 0, ALL);
    world.start_user(1);
}

/// The proposal reaches the servers only after the rotation has ended.
pub fn proposed_after_the_sweep(world: &mut World) {
    start_in_first_generation(world);
    propose_an_unsaved_put(world);
    world.abandoners.offers_are_lost = true;
    world.rotator().skips = true;
    complete_without_the_holder(world);
    world.rotator().unreachable.clear();
    world.talk(CARRIER, ALL);
    find_absent(world, 3, Get, ALL);
    world.start_user(1);
}
