//! Directed schedules in which dead keys are dropped.

use quorate_protocol::time::{MILLISECOND, Micros, SECOND};

use super::{A, ALL, B, C, D, L};
use crate::sim::env::Host;
use crate::sim::owner::Deed;
use crate::sim::user::Kind::{Compare, Delete, Get, Put, Update};
use crate::sim::world::World;

const BRIEF: Micros = 300 * MILLISECOND;
const DAY: i64 = 86_400 * SECOND as i64;

impl World {
    /// Restarts the servers with this grace, and lets their passes run from now on.
    pub(super) fn shorten_grace(&mut self, grace: Micros) {
        let passes = &mut self.plan.replica.passes;
        (passes.grace, passes.acceptor.minimum_lag) = (grace, 100 * MILLISECOND);
        passes.hurried_wait = 0;
        self.plan.deletes = true;
        self.plan.holds_passes = false;
        self.kill(ALL);
        self.pause();
    }

    fn expect_drop(&mut self, servers: &[usize]) {
        let is_dropped = |world: &Self| servers.iter().all(|it| world.top(*it, 0).is_absent());
        let is_dropped = self.run_until(10 * SECOND, is_dropped);
        self.expect(is_dropped, "the dead key is not dropped");
    }
}

/// A's disk is from before the delete, which its peers have dropped.
pub fn old_disk_after_a_drop(world: &mut World) {
    world.shorten_grace(BRIEF);
    world.perform(0, Put, 0, ALL);
    world.run_for(SECOND);
    let disk = world.snapshot(A);
    world.perform(0, Delete, 0, ALL);
    world.expect_drop(ALL);
    world.replace_disk(A, Some(disk));
    world.run_for(2 * SECOND);
    world.perform(1, Get, 0, &[A, B, C]);
}

/// An update of an absent key is chosen, deleted and dropped, and its client never gets the votes.
pub fn update_is_dropped_unseen(world: &mut World) {
    world.shorten_grace(BRIEF);
    let batches = world.batches_signed(0) + 1;
    world.begin(0, Update, 0);
    world.exchange_until_signed(0, batches, ALL);
    world.ask(0, ALL);
    world.perform(1, Get, 0, ALL);
    world.perform(1, Delete, 0, ALL);
    world.expect_drop(ALL);
    world.kill(ALL);
    world.talk(0, ALL);
}

/// D is away during a delete. It then claims the watermark, and loses its disk within the grace.
pub fn member_is_away_for_graces(world: &mut World) {
    world.shorten_grace(SECOND);
    world.perform(0, Put, 0, ALL);
    world.part(D, &[A, B, C]);
    world.perform(0, Delete, 0, &[A, B, C]);
    world.run_for(4 * SECOND);
    world.join(D, &[A, B, C]);
    world.run_for(SECOND / 2);
    world.replace_disk(D, None);
    world.part(D, &[A, B]);
    world.run_for(4 * SECOND);
    world.expect(!world.top(A, 0).is_absent(), "a drop has passed a member");
}

/// The clocks of all servers, or of the writer, are a day ahead. A liar endorses everything.
pub fn clocks_run_ahead(world: &mut World, are_servers_ahead: bool) {
    world.shorten_grace(BRIEF);
    world.turn_liar(L, "false-watermarks");
    match are_servers_ahead {
        true => ALL.iter().for_each(|it| world.process(Host::Server(*it)).skew = DAY),
        false => world.process(Host::User(0)).skew = DAY,
    }
    world.perform(0, Delete, 0, ALL);
    world.run_for(3 * SECOND);
    world.perform(1, Get, 0, ALL);
    world.process(Host::User(0)).skew = 0;
    ALL.iter().for_each(|it| world.process(Host::Server(*it)).skew = 0);
}

/// A rotation follows a delete at once, beside a liar that wants a higher horizon.
pub fn era_follows_a_delete(world: &mut World, attack: &str) {
    world.shorten_grace(3 * SECOND);
    world.turn_liar(L, attack);
    world.perform(1, Delete, 0, ALL);
    world.ask_owner(Deed::Rotate);
    world.let_owner_finish(&[]);
}

/// Keys are written for many graces, beside such a liar.
pub fn liar_wants_a_higher_horizon(world: &mut World, attack: &str) {
    world.shorten_grace(BRIEF);
    world.turn_liar(L, attack);
    for _ in 0..4 {
        world.perform(0, Put, 0, ALL);
        world.run_for(2 * SECOND);
    }
}

/// The liar goes back to its disk from before a dropped delete, and is in every quorum.
pub fn liar_shows_a_dropped_value(world: &mut World) {
    world.shorten_grace(BRIEF);
    world.perform(0, Put, 0, ALL);
    // It shows its writer's signature only for a write that it does not call final.
    let mut disks = world.servers[&L].snapshots.iter();
    let disk =
        disks.position(|(it, _)| !it.rank(&world.keys[0]).is_absent()).expect("it has the put");
    world.perform(0, Delete, 0, ALL);
    world.expect_drop(ALL);
    world.plan.holds_passes = true;
    world.turn_liar(L, "false-bounds");
    world.restart_server(L, 0);
    world.roll_back(L, disk);
    world.server(L).marker = world.servers[&L].snapshots[disk].1;
    world.pause();
    for _ in 0..12 {
        world.perform(1, Compare, 0, &[A, B, L]);
    }
}
