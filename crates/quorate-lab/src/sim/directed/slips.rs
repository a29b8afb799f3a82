//! Schedules in which the operator makes a mistake.

use quorate_protocol::map::NodeId;

use super::{A, ALL, B, C, L, save_on_a_and_b};
use crate::sim::server::Amnesia;
use crate::sim::user::Kind::Put;
use crate::sim::world::World;

/// A newcomer merges, is swapped out, misses a write, and is swapped in again under a new id.
pub fn newcomer_listed_again(world: &mut World) {
    let (first, second) = (4, 5);
    world.turn_liar(L, "amnesiac");
    world.begin_change(&[C]);
    world.switch();
    world.pause();
    world.switch_off(first);
    world.begin_change(&[first]);
    world.pause();
    world.part(B, &[A, second, L, 6]);
    world.part(A, &[6]);
    world.perform(0, Put, 0, &[A, second, L]);
    let is_listed = world.relist_for(NodeId(first as u32), NodeId(second as u32));
    world.expect(is_listed, "the first newcomer was not listed again");
    world.server(6).map = world.operator.map().clone();
}

/// Every server starts on an empty directory, and then each in turn on its real one.
pub fn volumes_unmounted(world: &mut World, reboots: bool) {
    world.perform(0, Put, 0, ALL);
    ALL.iter().for_each(|&server| world.unmount(server, reboots));
    for &server in ALL {
        world.pause();
        world.mount(server, reboots);
    }
}

/// A server rebuilds on an empty directory and votes there. After a reboot its real disk is back,
/// and the operator believes that it is intact.
pub fn volume_mounted_too_late(world: &mut World) {
    world.turn_liar(L, "amnesiac");
    let real = world.snapshot(A);
    world.replace_disk(A, None);
    world.pause();
    world.pause();
    save_on_a_and_b(world);
    world.part(A, &[B]);
    world.replace_disk(A, Some(real));
    world.pause();
    world.vouch(A, world.ticket(A));
}

/// A goes back to its last disk from before the old records, and keeps its marker.
pub fn rollback_just_after_the_upgrade(world: &mut World) {
    world.begin_upgrade();
    world.save_old(0, &[A, B, C]);
    world.end_upgrade();
    world.restart_server(A, 0);
    world.may_forget(A, Amnesia::Hidden);
    world.roll_back(A, world.snapshot(A) - 1);
}
