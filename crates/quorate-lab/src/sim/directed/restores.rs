//! Directed schedules in which disks go back to before a rotation or a write.

use quorate_protocol::time::{MILLISECOND, SECOND};

use super::{A, ALL, B, C, L};
use crate::sim::env::{Host, Task};
use crate::sim::owner::{Deed, OWNER, Stage};
use crate::sim::user::Kind::{self, Get, Put, Reencrypt, Update};
use crate::sim::user::PATIENCE;
use crate::sim::world::World;

impl World {
    /// Makes the last f servers liars that show a thief's writes to every client, and are true to their peers.
    fn stage_theft(&mut self) {
        self.enter_thief();
        self.nemesis.hoard.borrow_mut().is_insistent = true;
        self.nemesis.helpers =
            self.servers.keys().rev().take(self.plan.faults.into()).copied().collect();
        self.nemesis.helpers.clone().into_iter().rev().for_each(|it| self.turn_liar(it, "stale"));
    }

    fn copy_disks(&mut self) {
        ALL.iter().for_each(|&server| self.copy_disk(server));
    }

    fn rotate(&mut self) {
        self.ask_owner(Deed::Rotate);
        self.let_owner_finish(&[]);
    }

    /// The operator runs the command that follows a change of disks.
    fn announce_the_restore(&mut self) {
        self.restorer.left = 1;
        self.env.after(0, Task::Restore);
        self.demand("the restore ends", |world| world.restorer.left == 0);
        self.run_for(SECOND);
    }

    fn restore(&mut self) {
        self.restore_copies();
        self.announce_the_restore();
    }

    fn insist(&mut self, user: usize, kind: Kind, key: usize) {
        self.submit(user, key, kind, PATIENCE);
        self.demand("the call ends", |world| world.users[user].is_idle());
    }
}

/// The disks go back to before a finished rotation, and then each is rebuilt in turn.
pub fn restored_after_the_end(world: &mut World) {
    world.stage_theft();
    world.perform(1, Put, 0, ALL);
    world.copy_disks();
    world.rotate();
    world.restore();
    for server in [A, B, C] {
        world.replace_disk(server, None);
        world.with_passes(|world| world.run_for(SECOND));
    }
    [(Get, 0), (Update, 0), (Put, 1)]
        .into_iter()
        .for_each(|(kind, key)| world.insist(1, kind, key));
}

/// The disks go back when the owner has encrypted every key again, and has yet to say so.
pub fn restored_before_the_end(world: &mut World) {
    world.stage_theft();
    world.perform(1, Put, 0, ALL);
    world.copy_disks();
    world.ask_owner(Deed::Rotate);
    let has_come = |world: &World| world.owner.stage == Stage::Reencrypting(Vec::new());
    world.with_passes(|world| world.demand("the rotation goes on", has_come));
    world.restore();
    world.let_owner_finish(&[]);
}

/// The restore erases the rotation, and only the liar shows writes that the thief signed after that.
pub fn forged_after_the_end(world: &mut World, is_over_saved_writes: bool) {
    world.stage_theft();
    (0..2).filter(|_| is_over_saved_writes).for_each(|key| world.perform(1, Put, key, ALL));
    world.copy_disks();
    world.rotate();
    world.restore();
    world.let_owner_finish(&[]);
    for key in 0..2 {
        world.forge_old(key);
        world.talk(OWNER, &[A, B, L]);
        world.submit(OWNER, key, Update, PATIENCE);
        world.run_for(SECOND / 2);
        world.talk(OWNER, ALL);
        world.demand("the update ends", |world| world.users[OWNER].is_idle());
    }
}

/// How an honest server comes to lend weight to a thief's write.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Witness {
    /// It accepted that write before it heard of the rotation.
    HoldsIt,
    /// It holds an unsaved put.
    HoldsAnother,
}

/// Two servers of seven miss a whole rotation, and a third goes back to before it. The two liars and one witness
/// then show what looks like a saved write.
pub fn thief_reaches_a_laggard(world: &mut World, witness: Witness) {
    let (quorum, all) = ([0, 1, 2, 5, 6], [0, 1, 2, 3, 4, 5, 6]);
    let (rolled_back, laggard, holder) = (2, 3, 4);
    if witness == Witness::HoldsAnother {
        world.leave_old_put(holder, false);
    }
    world.stage_theft();
    let snapshot = world.snapshot(rolled_back);
    [laggard, holder].into_iter().for_each(|server| world.part(server, &all));
    (0..world.users.len()).for_each(|user| world.talk(user, &quorum));
    world.ask_owner(Deed::Rotate);
    world.let_owner_finish(&[laggard, holder]);
    let forged = world.forge_old(0);
    if witness == Witness::HoldsIt {
        world.send_stolen(&forged, &[holder]);
        world.pause();
        world.expect(world.top(holder, 0) == forged.rank(), "the thief's write was not accepted");
    }

    world.replace_disk(rolled_back, Some(snapshot));
    world.join(laggard, &quorum);
    world.run_for(SECOND);
    world.join(holder, &all);
    world.run_for(SECOND);
    for (user, kind) in [(OWNER, Update), (2, Get)] {
        world.talk(user, &all);
        world.insist(user, kind, 0);
    }
}

/// The disks go back to before the rotation while the owner's write, or else the votes for it, are on their way.
/// A client that knows nothing of the rotation then writes.
pub fn restored_under_a_write(world: &mut World, is_accepted: bool) {
    world.stage_theft();
    world.perform(1, Put, 0, ALL);
    world.copy_disks();
    world.begin_deed(Deed::Rotate);
    world.tell_charter();
    world.pause();
    world.begin(OWNER, Reencrypt, 0);
    world.exchange_until_signed(OWNER, 1, ALL);
    world.ask(OWNER, if is_accepted { ALL } else { &[] });

    (1..world.users.len()).for_each(|user| world.stop_user(user));
    world.owner.unreachable = ALL.to_vec();
    world.restore();
    world.start_user(1);
    world.perform(1, Put, 0, ALL);
    world.expect(world.users[1].is_idle(), "the put was not saved");
    world.talk(OWNER, ALL);
    world.demand("the owner's write ends", |world| world.users[OWNER].is_idle());
    world.insist(1, Get, 0);
}

/// An update's write is on its way when a restore erases its parent. Another client's update is saved first.
pub fn update_outlives_a_restore(world: &mut World) {
    world.perform(1, Put, 0, ALL);
    world.copy_disks();
    world.process(Host::User(1)).skew = 30 * SECOND as i64;
    world.perform(1, Update, 0, ALL);
    world.begin(1, Update, 0);
    world.exchange_until_signed(1, 3, ALL);
    world.restore();
    world.insist(2, Update, 0);
    world.talk(1, ALL);
    world.insist(3, Get, 0);
}

/// After a restore, a call is answered with an old write. The answers wait while the owner rotates again.
pub fn answered_before_the_next_rotation(world: &mut World, kind: Kind) {
    world.stage_theft();
    world.perform(1, Put, 0, ALL);
    world.copy_disks();
    world.rotate();
    world.restore();
    world.insist(1, Get, 1);
    world.submit(1, 0, kind, PATIENCE);
    world.ask(1, ALL);
    world.rotate();
    for servers in [&[A][..], &[A, B], &[A, B, C], ALL] {
        world.talk(1, servers);
    }
}

/// Each server in turn goes back to before a rotation, as soon as the last votes again.
pub fn restored_in_turn(world: &mut World) {
    world.plan.replica.passes.page = 1;
    world.kill(ALL);
    (0..16).for_each(|_| _ = world.add_key());
    (0..world.keys.len()).for_each(|key| world.perform(1, Put, key, ALL));
    let snapshots = [A, B, C, L].map(|server| world.snapshot(server));
    world.rotate();
    for (server, snapshot) in snapshots.into_iter().enumerate() {
        world.replace_disk(server, Some(snapshot));
        world.demand("the merge ends", |world| world.servers[&server].serves().is_some());
    }
}

/// Only A's copy is from after the grace, and A hears of the restore before it reaches its peers. Two slow clocks
/// keep later horizons from passing that of A's copy.
fn restore_one_ripe_copy(world: &mut World) {
    world.shorten_grace(8 * SECOND);
    world.perform(1, Put, 0, ALL);
    world.run_for(SECOND);
    world.copy_disks();
    world.run_for(9 * SECOND);
    world.copy_disk(A);
    [B, L].into_iter().for_each(|it| world.process(Host::Server(it)).skew = -20 * SECOND as i64);
    world.part(A, &[B, C, L]);
    world.restore_copies();
    world.restorer.left = 1;
    world.env.after(0, Task::Restore);
    world.run_for(SECOND);
    world.join(A, &[B, C, L]);
    world.demand("the restore ends", |world| world.restorer.left == 0);
    world.run_for(SECOND);
}

/// L then goes down, so every call needs A.
pub fn one_copy_has_a_ripe_horizon(world: &mut World) {
    let ripe = |world: &World, server: usize| {
        Some(world.servers[&server].machine.as_ref()?.answer(&world.keys[1])?.1.ripe)
    };
    restore_one_ripe_copy(world);
    world.stop_server(L);
    world.run_for(500 * MILLISECOND);
    world.expect(ripe(world, A) > ripe(world, B).max(ripe(world, C)), "A is not alone");
    for kind in [Get, Update] {
        world.perform(1, kind, 1, ALL);
        world.expect_idle(1, "a call on an absent key waits");
    }
}

#[test]
fn a_clock_behind_a_restored_copys_holds_no_watermark_back() {
    super::passes(|world| {
        restore_one_ripe_copy(world);
        world.perform(1, Put, 0, ALL);
        world.run_for(10 * SECOND);
        world.stop_server(L);
        world.kill(&[B]);
        world.perform(1, Put, 0, ALL);
        world.run_for(2 * SECOND);
        let answer = world.servers[&B].machine.as_ref().and_then(|it| it.answer(&world.keys[0]));
        let has_passed = answer.is_some_and(|it| it.1.watermark > world.top(B, 0).ballot);
        world.expect(has_passed, "B's watermark waits for its clock");
    });
}

/// A put's first write dies between two restores, and its second is saved after them.
pub fn put_outlives_two_restores(world: &mut World) {
    world.perform(1, Put, 0, ALL);
    world.sign_put(0, 0);
    world.copy_disks();
    world.restore();
    world.insist(1, Update, 0);
    world.pause();
    world.copy_disks();
    world.restore();
    world.talk(0, ALL);
    world.expect_idle(0, "the put waits");
    world.expect_known_outcomes();
}

/// Only A's copy has a write that two updates share. It stays open until another group has been restored too.
#[test]
fn a_merged_write_that_a_restore_left_open_may_take_effect_after_another_groups_restore() {
    super::passes(|world| {
        world.shorten_grace(3600 * SECOND);
        world.begin_growing();
        let key = world.add_key_of(0);
        (0..2).for_each(|_| world.proceed());
        world.copy_disks();
        (0..2).for_each(|_| world.begin(0, Update, key));
        world.talk(0, ALL);
        let shared = world.top(A, key);
        let values = world.oracle.writes.get(&shared.fingerprint).map(|it| it.values.len());
        world.expect(values == Some(2), "the updates share no write");
        world.copy_disk(A);
        (0..world.users.len()).for_each(|user| world.talk(user, &[]));
        world.restore();
        (4..8).for_each(|server| world.copy_disk(server));
        world.restore();
        let decided =
            |world: &World| world.oracle.writes.last_decided(&world.keys[key], |_, _| true);
        world.expect(decided(world).is_absent(), "the write did not stay open");
        world.perform(1, Get, key, &[A, B, C]);
        world.expect_idle(1, "the get waits");
        let values = world.oracle.writes.get(&decided(world).fingerprint).map(|it| it.values.len());
        world.expect(values == Some(2), "the write has died");
    });
}

/// A's copy is from after its peers' reboots, so they count as lost. Nothing backs its watermark as a floor.
pub fn floor_of_the_only_copy(world: &mut World) {
    world.shorten_grace(3600 * SECOND);
    world.perform(1, Put, 0, ALL);
    world.copy_disks();
    for server in [B, C, L] {
        world.reboot(server, 0);
        world.run_for(SECOND);
    }
    [A, B, C, L].into_iter().for_each(|server| world.deafen(&[B, C, L], server));
    world.perform(1, Put, 0, ALL);
    world.run_for(3 * SECOND);
    world.copy_disk(A);
    world.restore_copies();
    world.run_for(SECOND);
    world.announce_the_restore();
}
