//! Directed schedules for writes whose outcome is unknown.

use quorate_protocol::time::{MILLISECOND, SECOND};

use super::{A, ALL, B, C, D};
use crate::history::Outcome;
use crate::sim::env::Host;
use crate::sim::user::Kind::{self, Get, Put, Settle, Update};
use crate::sim::world::World;

/// Only A accepts a dead client's write. A settle does not hear A, and the next update does.
pub fn proposal_outlives_its_client(world: &mut World, is_absent: bool) {
    if !is_absent {
        world.perform(0, Put, 0, ALL);
    }
    world.begin(0, Update, 0);
    world.exchange(0, ALL);
    world.exchange(0, &[A]);
    world.stop_user(0);
    world.perform(1, Settle, 0, &[B, C, D]);
    world.perform(2, Update, 0, &[A, B, C]);
}

/// Has a put's write reach only D, and the put end as unknown. The others' disks stay full.
pub fn put_in_doubt(world: &mut World, user: usize) {
    // A full disk gives no promise to a writer whose credential or ceiling it has yet to save.
    world.perform(user, Put, 1, ALL);
    [A, B, C].into_iter().for_each(|server| world.server(server).full_until = 100 * SECOND);
    world.submit(user, 0, Put, 100 * MILLISECOND);
    world.talk(user, ALL);
    let outcome = world.oracle.history.last().map(|entry| entry.outcome);
    world.expect(outcome == Some(Outcome::Unknown), "no put is in doubt");
}

/// The disks get room, some time after the client has given up.
fn make_room(world: &mut World) {
    world.run_for(7 * SECOND);
    [A, B, C].into_iter().for_each(|server| world.server(server).full_until = 0);
}

/// The client's next write of the key does not hear D, and comes after its clock has been set back.
pub fn write_after_unknown_put(world: &mut World, kind: Kind) {
    world.process(Host::User(0)).skew = 100 * SECOND as i64;
    put_in_doubt(world, 0);
    world.process(Host::User(0)).skew = 0;
    make_room(world);
    world.perform(0, kind, 0, &[A, B, C]);
    world.expect(world.users[0].is_idle(), "the write did not end");
    world.perform(1, Get, 0, &[A, B, D]);
}

/// A clock that was a day ahead has put the key. Another client then follows an unknown put, and does not hear D.
pub fn put_follows_anothers_unknown_put(world: &mut World) {
    world.process(Host::User(2)).skew = 86_400 * SECOND as i64;
    world.perform(2, Put, 0, ALL);
    world.process(Host::User(2)).skew = 0;
    world.perform(0, Put, 1, ALL);
    world.begin(0, Put, 0);
    let batches = world.batches_signed(0) + 1;
    world.exchange_until_signed(0, batches, ALL);
    world.exchange(0, &[D]);
    world.stop_user(0);
    world.perform(1, Put, 0, &[A, B, C]);
    world.expect(world.users[1].is_idle(), "the put did not end");
    world.perform(2, Settle, 0, &[A, B, D]);
}

/// The client never uses the key again, and the replicas must decide it.
pub fn put_is_finished(world: &mut World) {
    put_in_doubt(world, 0);
    make_room(world);
    world.with_passes(|world| world.run_for(10 * SECOND));
    world.expect(world.has_converged(&world.keys[0]), "the put is still in doubt");
}

/// An update is preempted. The minimum ballot passed each rival's write before the next replaced it.
pub fn update_outlives_its_rivals(world: &mut World) {
    world.shorten_grace(3600 * SECOND);
    world.perform(0, Update, 0, ALL);
    world.begin(0, Update, 0);
    world.exchange_until_signed(0, 2, ALL);
    for _ in 0..3 {
        world.perform(1, Update, 0, ALL);
        world.pause();
    }
    world.talk(0, ALL);
    world.expect_idle(0, "the update waits");
    world.expect_known_outcomes();
}
