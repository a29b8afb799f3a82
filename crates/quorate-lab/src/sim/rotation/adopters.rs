//! A directed schedule in which a rotation catches an adoption.

use quorate_protocol::rotation::FIRST_GENERATION;
use quorate_protocol::time::SECOND;

use super::Stage;
use crate::sim::env::Task;
use crate::sim::user::Kind::{Get, Update};
use crate::sim::world::World;

/// A proposal loses on a base that only D holds, and its update runs again on a lower one. C offers
/// the loser, which outranks the saved record, and then its generation closes.
pub fn adopted_loser_meets_a_rotation(world: &mut World) {
    let [a, b, c, d] = [0, 1, 2, 3];
    world.plan.generation = FIRST_GENERATION;
    world.enter_thief(0);
    world.rotator().forges = false;
    for user in 0..world.users.len() {
        world.stop_user(user);
        world.start_user(user);
    }
    world.set_stage();
    world.abandoners.offers_are_lost = true;
    world.part(d, &[a, b, c]);
    world.leave_old_put(1, 0, d);
    world.stop_user(1);

    let [loser, winner] = [2, 3];
    for (user, batches) in [(loser, 1), (winner, 2)] {
        world.begin(user, Update, 0);
        world.exchange_until_signed(user, batches, &[a, b, d]);
    }
    world.exchange(winner, &[d]);
    world.stop_user(winner);
    world.exchange(loser, &[c]);
    let lost = world.proposal_at(c, 0);
    world.exchange(loser, &[a, b, d]);
    world.exchange(loser, &[d]);
    world.talk(loser, &[a, b, c]);
    world.expect(world.users[loser].is_idle(), "the update did not run again");

    let adopter = world.offer(c, lost);
    world.exchange(adopter, &[]);
    world.rotator().stage = Stage::Listing;
    let decree = world.decree(false);
    world.users[adopter].client.as_mut().map(|client| client.learn_rotation(&decree));
    world.talk(adopter, &[a, b, c]);
    world.perform(loser, Get, 0, &[a, b, c]);
    [1, winner].into_iter().for_each(|user| world.start_user(user));
    world.env.after(SECOND, Task::Rotate);
}
