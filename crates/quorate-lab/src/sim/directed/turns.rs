//! Directed schedules for the hand-over between proposers, and for what replicas tell pursuers.

use quorate_protocol::time::{MILLISECOND, SECOND};

use super::{A, ALL, B, C, D, L};
use crate::sim::user::Kind::{Get, Put, Swap, Update};
use crate::sim::user::PATIENCE;
use crate::sim::world::World;

/// A and a liar say that they accepted a write, which then loses.
pub fn accepted_by_too_few(world: &mut World) {
    world.turn_liar(L, "replayed-proposals");
    world.begin(0, Update, 0);
    world.exchange(0, ALL);
    world.begin(2, Update, 0);
    world.exchange(2, &[B, C, L]);
    world.exchange(0, &[A, L]);
    world.perform(1, Update, 0, &[A, B, L]);
    world.talk(2, &[A, B, C]);
}

/// The next proposer is served while an accept is on its way to every disk, and never gets there.
pub fn accept_dies_with_its_commit(world: &mut World) {
    world.begin(0, Update, 0);
    world.exchange(0, ALL);
    let fsync = std::mem::replace(&mut world.plan.fsync, SECOND);
    world.exchange(0, ALL);
    world.begin(1, Update, 0);
    world.exchange(1, ALL);
    world.plan.fsync = fsync;
    ALL.iter().for_each(|&server| world.server(server).in_flight = None);
    world.kill(ALL);
    world.perform(2, Update, 0, ALL);
    world.talk(1, ALL);
}

/// Comparisons fail on a write that is chosen, and whose proposer dies before storing it.
pub fn chosen_and_never_stored(world: &mut World) {
    world.begin(0, Update, 0);
    world.exchange(0, ALL);
    world.exchange(0, ALL);
    world.stop_user(0);
    world.perform(1, Swap, 0, ALL);
}

/// A liar tells a proposer that lost that it won.
pub fn false_successor(world: &mut World) {
    world.turn_liar(L, "false-notices");
    world.begin(0, Update, 0);
    world.exchange(0, ALL);
    world.exchange(0, &[L]);
    world.perform(1, Update, 0, &[A, B, C]);
    world.exchange(0, &[A, B, C]);
    world.talk(0, &[L]);
}

/// A proposer that lost finds that A has forgotten and D is silent. B and C can still tell it.
pub fn pursuit_without_a_quorum(world: &mut World) {
    world.begin(0, Update, 0);
    world.exchange(0, ALL);
    (0..2).for_each(|_| world.perform(1, Update, 0, ALL));
    world.turn_liar(D, "silent");
    world.kill(&[A]);
    world.talk(0, ALL);
    world.run_for(3 * SECOND);
    world.expect(world.users[0].is_idle(), "the pursuit waited for the liar");
}

/// A `put` overtakes an update, A restarts, and D is silent.
fn overtake_a_pursuit(world: &mut World, put: fn(&mut World)) {
    world.submit(0, 0, Update, 5 * SECOND);
    world.exchange_until_signed(0, 1, ALL);
    put(world);
    world.pause();
    world.turn_liar(D, "silent");
    world.kill(&[A]);
    world.talk(0, ALL);
}

#[test]
fn an_overtaken_update_and_those_behind_it_do_not_wait_for_its_deadline() {
    let play = |world: &mut World| {
        world.set_stage();
        overtake_a_pursuit(world, |world| world.perform(1, Put, 0, ALL));
        world.submit(0, 0, Update, PATIENCE);
        world.run_for(3 * SECOND);
        world.expect(world.users[0].is_idle(), "the updates wait for the silent member");
    };
    let run = crate::sim::simulate(0, false, |env| crate::sim::plan::Plan::quiet(env, 1), play);
    assert_eq!(run.finding, None);
}

/// A thief's write names no parent, so the proposer may never learn its outcome. Nothing waits with it.
pub fn overtaken_pursuit_without_a_quorum(world: &mut World) {
    overtake_a_pursuit(world, |world| {
        world.enter_thief();
        let write = world.forge_old(0);
        world.send_stolen(&write, ALL);
    });
    for (user, kind, key) in [(1, Update, 0), (0, Get, 0), (0, Update, 1), (0, Update, 0)] {
        world.submit(user, key, kind, PATIENCE);
    }
    world.run_for(3 * SECOND);
    world.expect(world.is_idle(), "operations waited for the pursuit");
}

/// A proposer that lost comes back after the winner is forgotten, and the key's line with it.
pub fn pursuit_on_an_idle_key(world: &mut World) {
    world.plan.replica.passes.acceptor.memory = 300 * MILLISECOND;
    world.kill(ALL);
    world.pause();
    world.begin(0, Update, 0);
    world.exchange(0, ALL);
    (0..2).for_each(|_| world.perform(1, Update, 0, ALL));
    world.run_for(SECOND);
    world.talk(0, ALL);
}

/// A gives its turn to the newest of a crowd, so the others have no quorum past a silent liar. They
/// must all learn so at once, and not each in its own turn.
pub fn crowd_out_of_order(world: &mut World) {
    const CROWD: usize = 40;
    world.lengthen_turns();
    world.turn_liar(L, "silent");
    (world.users.len()..CROWD).for_each(|_| world.add_user());
    (0..CROWD).for_each(|user| world.begin(user, Get, 0));
    world.pause();
    for user in 0..CROWD {
        world.begin(user, Update, 0);
        world.exchange(user, &[]);
    }
    world.exchange(CROWD - 1, &[A]);
    world.network.release(&mut world.env, |_, _| true);
    world.run_for(300 * MILLISECOND);
    let waiting = world.users.iter().filter(|user| !user.is_idle()).count();
    world.expect(waiting == 0, &format!("{waiting} updates still wait"));
}

/// Each prepare waits for the disk at the member that is to give the value, and a rival's later one
/// passes it there. With D down, that leaves every ballot one promise short.
pub fn duel_on_a_cold_key(world: &mut World) {
    // The simulated cache never has such a key.
    world.keys[1].id.0[15] = 0;
    ALL.iter().for_each(|&server| world.server(server).store.cache = Some(Default::default()));
    world.lengthen_turns();
    world.restart_server(D, 20 * SECOND);
    world.perform(0, Put, 1, ALL);
    // The two proposers come to prefer different members.
    for (user, nearest) in [(0, A), (1, B)] {
        for _ in 0..20 {
            world.begin(user, Get, 0);
            world.exchange(user, &[nearest]);
            world.talk(user, ALL);
        }
    }
    for user in [0, 1] {
        world.begin(user, Update, 1);
        world.run_for(60 * MILLISECOND);
    }
    world.run_for(10 * SECOND);
    world.expect(world.users.iter().all(|user| user.is_idle()), "the proposers still duel");
}
