//! Schedules in which a server is replaced just after it has voted.

use quorate_protocol::time::{MILLISECOND, SECOND};

use super::{A, B, C, D};
use crate::sim::env::Host;
use crate::sim::user::Kind::{Get, Put};
use crate::sim::user::PATIENCE;
use crate::sim::world::World;

const NEWCOMER: usize = 4;

/// What else happens at the switch.
#[derive(Clone, Copy)]
pub enum Hitch {
    None,
    /// The members that stay take another put before the newcomer merges.
    SlowNewcomer,
    /// The member that leaves enters the epoch after the others.
    LateLeaver,
    /// The voters restart before the newcomer merges.
    Restart,
    /// The newcomer loses its disk once it has merged, and the member that left has gone.
    #[cfg(test)]
    LostHeir,
}

/// A, B and D save a put, and D is replaced before they have each other's receipts. A reader needs no writer.
pub fn last_put(world: &mut World, hitch: Hitch) {
    world.abandoners.offers_are_lost = true;
    world.begin_change(&[D]);
    world.sign_put(0, 0);
    world.part(NEWCOMER, &[A, B, D]);
    world.exchange(0, &[A, B, D]);
    world.expect(world.is_idle(), "the put was not saved");
    world.stop_user(0);
    match hitch {
        Hitch::None => {}
        #[cfg(test)]
        Hitch::LostHeir => {}
        Hitch::LateLeaver => {
            world.process(Host::Server(D)).paused_until =
                world.env.now + world.plan.replica.passes.period
        }
        Hitch::SlowNewcomer | Hitch::Restart => world.restart_server(NEWCOMER, SECOND),
    }
    world.switch();
    world.run_for(10 * MILLISECOND);
    world.join(NEWCOMER, &[A, B, D]);
    world.pause();
    match hitch {
        Hitch::SlowNewcomer => {
            world.perform(1, Put, 1, &[A, B, C]);
            world.expect(world.is_idle(), "the second put was not saved");
        }
        Hitch::Restart => world.kill(&[A, B, D]),
        #[cfg(test)]
        Hitch::LostHeir => {
            world.demand("the newcomer votes", |it| it.servers[&NEWCOMER].serves().is_some());
            world.stop_server(D);
            world.replace_disk(NEWCOMER, None);
        }
        Hitch::None | Hitch::LateLeaver => {}
    }
    (0..world.users.len()).for_each(|user| world.stop_user(user));
    world.with_passes(|world| {
        world.run_for(2 * SECOND);
        let reader = world.add_reader();
        world.submit(reader, 0, Get, PATIENCE);
        world.expect_idle(reader, "a reader waits for a writer");
    });
}

/// A put is unfinished at the switch, so the newcomer would like every old member's answer.
#[test]
fn a_switch_does_not_wait_for_a_member_that_has_long_been_silent() {
    super::passes(|world| {
        world.abandoners.offers_are_lost = true;
        world.begin_change(&[D]);
        world.process(Host::Server(D)).paused_until = world.env.now + 60 * SECOND;
        world.with_passes(|world| world.run_for(2 * SECOND));
        world.sign_put(0, 0);
        world.part(NEWCOMER, &[A]);
        world.exchange(0, &[A, B]);
        world.stop_user(0);
        world.switch();
        world.join(NEWCOMER, &[A]);
        world.with_passes(|world| world.run_for(world.plan.replica.passes.period));
        world.expect(world.servers[&NEWCOMER].serves().is_some(), "the newcomer still waits");
    });
}

#[test]
#[should_panic(expected = "a reader waits for a writer")]
fn known_issue_a_saved_write_needs_a_writer_if_its_voters_heir_loses_its_disk() {
    super::passes(|world| last_put(world, Hitch::LostHeir));
}
