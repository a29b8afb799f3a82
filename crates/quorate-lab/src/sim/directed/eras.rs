//! Directed schedules for what a revocation or a rotation leaves behind: unfinished writes, high ballots and
//! a thief's signatures.

use quorate_protocol::credential::Role;
use quorate_protocol::crypto::SecretKey;
use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::formats::batch::Held;
use quorate_protocol::time::SECOND;
use quorate_protocol::wire::Request;

use super::unknown::put_in_doubt;
use super::{A, ALL, B, C, L};
use crate::history::Action;
use crate::sim::env::Host;
use crate::sim::owner::{Deed, OWNER};
use crate::sim::user::Kind::{self, Compare, Get, Put, Reencrypt, Update};
use crate::sim::user::PATIENCE;
use crate::sim::world::World;

/// The server that holds a put which the others lack.
const HOLDER: usize = 3;
const OTHERS: &[usize] = &[A, B, C];
/// The user that repeats that put in an identity write.
const REPEATER: usize = 2;

impl World {
    /// Has every server enter a rotation's first era, and leaves the rest for later.
    fn begin_rotation(&mut self) {
        self.begin_deed(Deed::Rotate);
        self.tell_charter();
        self.pause();
    }

    /// Lets the owner finish all that it has begun or been asked to do, without hearing from some servers.
    pub(super) fn let_owner_finish(&mut self, unreachable: &[usize]) {
        let mut reached = Vec::from_iter(self.servers.keys().copied());
        reached.retain(|server| !unreachable.contains(server));
        self.owner.unreachable = unreachable.to_vec();
        self.talk(OWNER, &reached);
        self.wake_owner();
        self.with_passes(|world| world.demand("the owner finishes", |it| it.owner.is_done()));
        self.owner.unreachable.clear();
    }

    /// Restarts the cluster as from an earlier release, in which one server alone has the first key's last put.
    pub(super) fn leave_old_put(&mut self, holder: usize, is_over_a_saved_one: bool) {
        self.begin_upgrade();
        if is_over_a_saved_one {
            self.save_old(0, &Vec::from_iter(self.servers.keys().copied()));
        }
        let put = self.sign_old_put(0, 1 << 50);
        self.store_old(&put, &[holder]);
        self.end_upgrade();
        (0..self.users.len()).for_each(|user| self.begin(user, Get, 1));
        self.pause();
    }

    /// Has the thief sign a write of the first era that is above all honest ones.
    pub(super) fn forge_old(&mut self, key: usize) -> Held {
        let counter = self.clock(Host::Operator).wall + 100 * SECOND;
        self.forge(key, Ballot::at(Era::FIRST, counter))
    }

    fn find_absent(&mut self, user: usize, kind: Kind, servers: &[usize]) {
        self.perform(user, kind, 0, servers);
        self.expect_idle(user, "a read of the key waits");
        let found = self.oracle.history.last().map(|entry| (entry.client, entry.action));
        let is_absent = found == Some((user as u32, Action::Get { found: None }));
        self.expect(is_absent, "the key does not read as absent");
    }
}

/// Only the holder has a put when three others choose to write the record before it again. Then they meet
/// that put, in a pass or in a merge, and a get asks them.
pub fn old_record_resurfaces(world: &mut World, in_a_merge: bool) {
    world.leave_old_put(HOLDER, true);
    world.begin_rotation();
    world.begin(OWNER, Reencrypt, 0);
    world.exchange_until_signed(OWNER, 1, OTHERS);
    world.exchange(OWNER, OTHERS);
    for server in [A, B] {
        match in_a_merge {
            true => world.reboot(server, 0),
            false => world.with_passes(World::pause),
        }
        world.pause();
    }
    world.perform(2, Get, 0, &[A, B, HOLDER]);
}

/// A write loses on a parent that only the holder has, and its update runs again. C offers the loser's key,
/// and then its era ends.
pub fn offered_loser_meets_a_rotation(world: &mut World) {
    world.abandoners.offers_are_lost = true;
    world.leave_old_put(HOLDER, false);
    world.part(HOLDER, OTHERS);
    let [loser, winner] = [2, 3];
    for user in [loser, winner] {
        world.begin(user, Update, 0);
        world.exchange_until_signed(user, 1, &[A, B, HOLDER]);
    }
    world.exchange(winner, &[HOLDER]);
    world.stop_user(winner);
    world.exchange(loser, &[C]);
    world.exchange(loser, &[A, B, HOLDER]);
    world.exchange(loser, &[HOLDER]);
    world.talk(loser, OTHERS);
    world.expect_idle(loser, "the update did not run again");

    let writer = world.offer(C, 0);
    world.exchange(writer, &[]);
    world.begin_rotation();
    world.talk(writer, OTHERS);
    world.perform(loser, Get, 0, OTHERS);
}

/// Leaves an identity write of the holder's put on its way to every server, in a rotation's first era.
fn repeat_an_unsaved_put(world: &mut World, is_over_a_saved_one: bool) {
    world.leave_old_put(HOLDER, is_over_a_saved_one);
    world.part(HOLDER, OTHERS);
    repeat_what_the_holder_has(world);
}

fn repeat_what_the_holder_has(world: &mut World) {
    world.begin_rotation();
    world.begin(REPEATER, Compare, 0);
    world.exchange_until_signed(REPEATER, 1, &[A, B, HOLDER]);
}

/// The identity write reaches only the holder, and the rotation ends without that.
fn finish_without_the_holder(world: &mut World) {
    world.exchange(REPEATER, &[HOLDER]);
    world.stop_user(REPEATER);
    world.let_owner_finish(&[HOLDER]);
}

/// The identity write loses, the key is updated, and its writer is next heard in another rotation.
pub fn loser_meets_the_next_rotation(world: &mut World) {
    repeat_an_unsaved_put(world, true);
    world.let_owner_finish(&[HOLDER]);
    world.perform(3, Update, 0, OTHERS);
    world.begin_rotation();
    world.talk(REPEATER, OTHERS);
    world.perform(3, Get, 0, OTHERS);
}

/// The key is otherwise absent, and the holder offers it after the end.
pub fn offered_after_the_end(world: &mut World) {
    repeat_an_unsaved_put(world, false);
    finish_without_the_holder(world);
    world.offer_to(3, HOLDER, 0);
    world.pause();
    world.find_absent(3, Get, ALL);
}

/// The put's own client finds the key absent after the end. Then a second server merges from the holder.
pub fn unknown_put_outlives_its_rotation(world: &mut World) {
    world.part(HOLDER, OTHERS);
    world.submit(1, 0, Put, SECOND / 10);
    world.exchange_until_signed(1, 1, ALL);
    world.exchange(1, &[HOLDER]);
    world.pause();
    repeat_what_the_holder_has(world);
    finish_without_the_holder(world);
    world.find_absent(1, Compare, OTHERS);
    merge_from_the_holder(world);
}

fn merge_from_the_holder(world: &mut World) {
    world.join(HOLDER, OTHERS);
    world.reboot(A, 0);
    world.run_for(SECOND);
    world.find_absent(3, Compare, &[A, B, HOLDER]);
    world.find_absent(3, Get, ALL);
}

pub fn spread_after_the_end(world: &mut World) {
    repeat_an_unsaved_put(world, false);
    finish_without_the_holder(world);
    merge_from_the_holder(world);
}

/// The holder is one of only three servers that answer.
pub fn shown_beside_a_silent_server(world: &mut World) {
    repeat_an_unsaved_put(world, false);
    finish_without_the_holder(world);
    world.find_absent(3, Compare, &[A, B, HOLDER]);
    world.perform(3, Update, 0, &[A, B, HOLDER]);
    world.expect(world.users[3].is_idle(), "the update waits for the silent server");
}

/// The identity write is chosen, and its writer has not heard so when the rotation ends. Another client then
/// updates the key, and only after that does the first go on.
pub fn chosen_before_the_end(world: &mut World) {
    repeat_an_unsaved_put(world, false);
    world.ask(REPEATER, ALL);
    world.let_owner_finish(&[HOLDER]);
    world.perform(3, Update, 0, OTHERS);
    world.talk(REPEATER, ALL);
    world.perform(3, Get, 0, ALL);
}

/// The identity write reaches the servers only after the rotation has ended.
pub fn sent_after_the_end(world: &mut World) {
    repeat_an_unsaved_put(world, false);
    world.let_owner_finish(&[HOLDER]);
    world.talk(REPEATER, ALL);
    world.find_absent(3, Get, ALL);
}

/// A writer takes the ballots a hundred thousand years ahead, and an honest client follows it.
pub fn ballots_run_ahead(world: &mut World) {
    world.process(Host::User(3)).skew = 1 << 62;
    world.perform(3, Put, 0, ALL);
    world.perform(3, Update, 0, ALL);
    world.perform(1, Update, 0, ALL);
    world.process(Host::User(3)).skew = 0;
    world.perform(3, Get, 0, ALL);

    world.begin_rotation();
    world.perform(1, Update, 0, ALL);
    world.perform(1, Put, 0, ALL);
    let counter = world.oracle.certificates.last().map(|last| last.rank().ballot.counter);
    world.expect(counter < Some(1 << 62), "the counter outlived its era");

    // Once the old headers are forgotten, a proposer that lost must still learn so.
    world.run_for(12 * SECOND);
    world.submit(1, 1, Update, PATIENCE);
    world.exchange(1, ALL);
    world.perform(2, Put, 1, ALL);
    world.perform(2, Update, 1, ALL);
    world.talk(1, ALL);
    world.kill(ALL);
    world.perform(2, Update, 0, ALL);
}

/// A client finds a key absent after the era of its unknown put has ended. Then the owner meets that put.
pub fn unknown_put_meets_the_owner(world: &mut World) {
    put_in_doubt(world, 1);
    world.talk(1, &[]);
    world.talk(1, &[HOLDER]);
    ALL.iter().for_each(|&server| world.server(server).full_until = 0);
    world.begin_rotation();
    world.perform(1, Compare, 0, OTHERS);
    world.perform(OWNER, Reencrypt, 0, &[A, B, HOLDER]);
    world.perform(2, Get, 0, ALL);
}

/// A put reaches C only, which misses a whole rotation. Then one of the honest servers that saw it through
/// goes back to an earlier disk, or both are rebuilt, and the liar falls silent. A get must still end.
pub fn leftover_record(world: &mut World, is_rolled_back: bool) {
    world.leave_old_put(C, false);
    world.turn_liar(L, "stale");
    let snapshot = world.snapshot(B);
    world.part(C, &[A, B, L]);
    world.let_help([L].into());
    world.ask_owner(Deed::Rotate);
    world.let_owner_finish(&[C]);

    world.join(C, &[A, B, L]);
    let harms = if is_rolled_back { &[(B, Some(snapshot))][..] } else { &[(A, None), (B, None)] };
    for &(server, disk) in harms {
        world.replace_disk(server, disk);
        world.run_for(3 * SECOND);
    }
    world.stop_server(L);
    world.submit(2, 0, Get, PATIENCE);
    world.demand("the get ends", |world| world.users[2].is_idle());
    world.find_absent(2, Get, ALL);
}

/// Two honest servers hold a write, and the liar that voted for it denies it. A get needs the third, though
/// the write's signer has been revoked.
pub fn saved_then_revoked(world: &mut World) {
    let key = SecretKey::generate(&mut world.env.rng);
    let (credential, revocation) =
        (world.operator.grant(key.public(), Role::Writer), world.operator.revoke(key.public()));
    world.turn_liar(L, "amnesiac");
    let (writer, reader) = (world.add_user_with(key.clone(), credential), 2);
    world.perform(writer, Put, 0, &[A, B, L]);
    world.expect(world.users[writer].is_idle(), "the put was not saved");
    world.stop_user(writer);
    world.talk(writer, &[A, B, L]);
    world.pause();
    (world.users[writer].key, world.users[writer].credential) =
        (world.users[reader].key.clone(), world.users[reader].credential.clone());

    world.steal(key);
    let own = world.users[reader].credential.clone();
    OTHERS.iter().for_each(|&it| world.visit(it, &own, [Request::Learn(revocation.clone())]));
    world.begin_deed(Deed::Revoke);
    world.tell_charter();
    world.pause();
    world.expect(world.top(C, 0).is_absent(), "the third server has the write already");
    world.begin(reader, Get, 0);
    world.exchange(reader, ALL);
    world.talk(reader, OTHERS);
    world.run_for(SECOND);
    world.expect(world.users[reader].is_idle(), "the get did not end");
}

/// Only the liar was sent a put of an earlier release, whose version is far ahead. It shows that to everybody
/// after the key has been written again.
pub fn liar_keeps_an_old_put(world: &mut World) {
    (world.plan.is_upgraded, world.nemesis.hoard.borrow_mut().is_insistent) = (true, true);
    world.begin_upgrade();
    world.save_old(0, ALL);
    world.end_upgrade();
    world.turn_liar(L, "stale");
    world.perform(1, Update, 0, &[A, B, L]);
    let put = world.sign_old_put(0, 1 << 50);
    world.nemesis.hoard.borrow_mut().keep(put, world.users[0].credential.clone());
    world.replace_disk(B, None);
    world.perform(2, Update, 0, &[A, C, L]);
    world.with_passes(World::pause);
    world.perform(3, Get, 0, &[A, C, L]);
}

/// A reader's second round is answered after a rotation, so the first answer has a horizon that no other
/// member has shown yet. One server is silent.
pub fn horizon_rises_under_a_get(world: &mut World) {
    world.leave_old_put(HOLDER, false);
    world.part(HOLDER, OTHERS);
    let reader = world.add_reader();
    world.perform(reader, Get, 1, ALL);
    world.submit(reader, 0, Get, PATIENCE);
    world.exchange(reader, &[A, B, HOLDER]);
    world.begin_rotation();
    world.let_owner_finish(&[HOLDER]);
    world.talk(reader, &[A, B, HOLDER]);
    world.expect_idle(reader, "the get waits for an answer that it dropped");
}
