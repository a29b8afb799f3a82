//! Directed schedules in which a put waits in a queue while the value of one that has already ended is chosen.

use quorate_protocol::time::{MILLISECOND, SECOND};

use super::ALL;
use crate::history::Outcome;
use crate::sim::user::Kind::{Compare, Get, Put};
use crate::sim::world::World;

const EARLIER: usize = 0;
const LATER: usize = 1;
/// These take turns, and write nothing.
const IDLERS: [usize; 2] = [2, 3];

fn warm_up(world: &mut World) {
    world.lengthen_turns();
    world.pause();
    (0..world.users.len()).for_each(|user| world.perform(user, Put, 1, ALL));
}

/// Signs a put of key 0 that ends as unknown, in one batch with a put that goes on. No server has that yet.
fn give_up_put(world: &mut World, patient_key: usize) {
    let batches = world.batches_signed(EARLIER) + 1;
    world.begin(EARLIER, Put, patient_key);
    world.submit(EARLIER, 0, Put, 50 * MILLISECOND);
    world.exchange_until_signed(EARLIER, batches, ALL);
    world.run_for(50 * MILLISECOND);
    let outcome = world.oracle.history.last().map(|entry| entry.outcome);
    world.expect(outcome == Some(Outcome::Unknown), "no put is in doubt");
}

fn queue_later_put(world: &mut World) {
    world.begin(IDLERS[0], Compare, 0);
    world.ask(IDLERS[0], ALL);
    world.begin(LATER, Put, 0);
    world.exchange(LATER, ALL);
}

fn finish_and_read(world: &mut World) {
    [EARLIER, LATER, IDLERS[0]].into_iter().for_each(|user| world.talk(user, ALL));
    world.expect_idle(LATER, "the later put did not end");
    world.perform(LATER, Get, 0, ALL);
}

/// The earlier put has the turn.
pub fn behind_a_promise(world: &mut World) {
    warm_up(world);
    give_up_put(world, 1);
    queue_later_put(world);
    finish_and_read(world);
}

/// The earlier put has made no prepare, and the later one waits for its ceiling's commit.
pub fn behind_a_kept_promise(world: &mut World) {
    warm_up(world);
    world.begin(EARLIER, Put, 1);
    world.sign_put(EARLIER, 0);
    give_up_put(world, 1);
    world.run_for(2 * SECOND);
    let fsync = std::mem::replace(&mut world.plan.fsync, 50 * MILLISECOND);
    queue_later_put(world);
    world.plan.fsync = fsync;
    world.ask(EARLIER, ALL);
    world.run_for(100 * MILLISECOND);
    // It hands its turn back to the earlier put's write.
    world.exchange(IDLERS[0], ALL);
    world.ask(IDLERS[0], ALL);
    finish_and_read(world);
}

/// The earlier put shares its write with another. That is preempted, and its call prepares again.
pub fn behind_a_preempted_write(world: &mut World) {
    warm_up(world);
    give_up_put(world, 0);
    for _ in 0..2 {
        world.stop_user(IDLERS[1]);
        world.start_user(IDLERS[1]);
        world.perform(IDLERS[1], Get, 1, ALL);
        world.pause();
        world.begin(IDLERS[1], Compare, 0);
        world.ask(IDLERS[1], ALL);
    }
    (0..15).for_each(|_| world.exchange(EARLIER, ALL));
    queue_later_put(world);
    (0..2).for_each(|_| world.exchange(IDLERS[1], ALL));
    finish_and_read(world);
}
