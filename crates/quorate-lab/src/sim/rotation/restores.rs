//! Directed schedules in which the liar denies a carry that stands, or affirms one that a restore of
//! every disk has undone.

use quorate_protocol::batch::{Batch, Item};
use quorate_protocol::crypto::encode;
use quorate_protocol::record::Record;
use quorate_protocol::rotation::{Checkpoint, Disks, FIRST_GENERATION};
use quorate_protocol::storage::Storage;
use quorate_protocol::time::{Micros, SECOND};
use quorate_protocol::wire::Request;

use super::leftovers::start_in_first_generation;
use super::{OWNER, Rotator, Stage};
use crate::sim::env::{Host, Task};
use crate::sim::thief::Claim;
use crate::sim::user::{Kind, PATIENCE};
use crate::sim::world::World;

const ALL: &[usize] = &[0, 1, 2, 3];
const LIAR: usize = 3;

impl World {
    /// Leaves the owner idle, and the last f servers as liars that make this claim of every carry.
    fn stage_rotation(&mut self, claim: Claim) {
        self.plan.generation = FIRST_GENERATION;
        self.plan.replica.pull_interval = SECOND / 10;
        self.enter_thief(0);
        self.rotator().forges = false;
        self.rotator().forgeries.borrow_mut().claim = Some(claim);
        let all = Vec::from_iter(self.servers.keys().copied());
        for &liar in all.iter().rev().take(self.plan.faults.into()) {
            self.turn_liar(liar, "stale");
        }
        self.kill(&all);
        for user in 0..self.users.len() {
            self.stop_user(user);
            self.start_user(user);
        }
        self.set_stage();
        self.env.after(0, Task::Rotate);
    }

    pub(super) fn rotate_until(&mut self, has_come: fn(&Rotator) -> bool) {
        self.demand("the rotation goes on", |world| world.rotator.as_ref().is_some_and(has_come));
    }

    /// Has the thief sign records until its last for `key` is an old one.
    fn forge_old(&mut self, key: usize) -> Record {
        let id = self.keys[key].id;
        loop {
            let last = self.rotator().forgeries.borrow().records.get(&id).cloned();
            match last.filter(|last| last.version.generation == FIRST_GENERATION) {
                Some(record) => return record,
                None => self.forge(),
            }
        }
    }

    /// Has the thief send one of its records to a server.
    pub(super) fn send_stolen(&mut self, server: usize, record: Record) {
        let Record { key, version, ciphertext, .. } = record;
        let (cluster, visitor) = (self.operator.map().cluster, self.oracle.tick());
        let Rotator { thief, credential, .. } = self.rotator();
        let item = Item { id: key.id, version, bid: None, ciphertext };
        let batch = Batch::sign(&cluster, thief, key.namespace, vec![item]).0.into();
        let (credential, write) = (credential.clone(), Request::Write { request: 1, batch });
        self.visit(server, (visitor, &credential), [write]);
    }

    /// The same, for a server that must store it.
    fn plant(&mut self, server: usize, record: Record) {
        let (key, version) = (record.key, record.version);
        self.send_stolen(server, record);
        self.pause();
        let held = self.servers[&server].store.image.borrow().stamp(&key);
        self.expect(held.version == version, "the server did not store the thief's record");
    }

    fn restore_all(&mut self, snapshots: [usize; 4]) {
        for (server, snapshot) in snapshots.into_iter().enumerate() {
            self.replace_disk(server, Some(snapshot));
        }
        self.rotator().is_undone = true;
        self.oracle.forget_stored_after(FIRST_GENERATION);
        self.run_for(SECOND);
    }
}

/// The disks go back to before a completed rotation, and then each is rebuilt in turn.
pub fn restored_after_the_end(world: &mut World) {
    world.stage_rotation(Claim::Carried);
    world.perform(1, Kind::Put, 0, ALL);
    let snapshots = [0, 1, 2, 3].map(|server| world.snapshot(server));
    world.rotator().left = 1;
    world.rotate_until(Rotator::is_done);

    world.restore_all(snapshots);
    for server in 0..LIAR {
        world.replace_disk(server, None);
        world.run_for(SECOND);
    }
    for kind in [Kind::Get, Kind::Update] {
        world.perform(1, kind, 0, ALL);
        world.run_for(SECOND);
    }
    let refusals = world.env.coverage.get("failure: restored").copied();
    world.expect(refusals == Some(2), "calls did not name the restore");
    world.perform(2, Kind::Put, 1, ALL);
    world.rotator().begin(Stage::Surveying);
    world.rotate_until(Rotator::is_done);
    world.rotator().is_undone = false;
}

/// The disks go back when the owner has carried every key, and has yet to say so.
pub fn restored_before_the_report(world: &mut World) {
    world.stage_rotation(Claim::Carried);
    world.perform(1, Kind::Put, 0, ALL);
    let snapshots = [0, 1, 2, 3].map(|server| world.snapshot(server));
    world.rotator().left = 1;
    world.rotate_until(|rotator| matches!(rotator.stage, Stage::Reporting(_)));
    world.restore_all(snapshots);
    world.rotate_until(Rotator::is_done);
    world.rotator().is_undone = false;
}

/// A put reaches one server only, and the rotation passes it by. That server never hears the owner's
/// report, and the two that do are then rebuilt. The key must read as absent in spite of the liar.
pub fn leftover_record(world: &mut World) {
    let [a, b, c] = [0, 1, 2];
    world.stage_rotation(Claim::Denied);
    world.part(c, &[a, b, LIAR]);
    world.leave_old_put(1, 0, c);
    world.stop_user(1);
    world.start_user(1);
    (world.rotator().left, world.rotator().unreachable) = (1, vec![c]);
    world.talk(OWNER, &[a, b, LIAR]);
    world.rotate_until(Rotator::is_done);

    world.join(c, &[a, b, LIAR]);
    for server in [a, b] {
        world.run_for(3 * SECOND);
        world.replace_disk(server, None);
    }
    world.run_for(SECOND);
    world.turn_liar(LIAR, "silent");
    world.submit(2, 0, Kind::Get, PATIENCE);
    world.demand("the get ends", |world| world.users[2].is_idle());
    world.turn_liar(LIAR, "stale");
}

/// No checkpoint is left, and only the liar shows a record that the thief signed after the rotation.
/// The owner must not carry it, even when told that the disks were restored.
pub fn forged_after_the_end(world: &mut World, over_saved_records: bool) {
    world.stage_rotation(Claim::Denied);
    for key in (0..world.keys.len()).filter(|_| over_saved_records) {
        world.perform(1, Kind::Put, key, ALL);
    }
    let snapshots = [0, 1, 2, 3].map(|server| world.snapshot(server));
    world.rotator().left = 1;
    world.rotate_until(Rotator::is_done);
    world.restore_all(snapshots);
    world.users[OWNER].client.iter_mut().for_each(|client| client.assume(Disks::Restored));
    for key in 0..world.keys.len() {
        world.forge_old(key);
        world.talk(OWNER, &[0, 1, LIAR]);
        world.submit(OWNER, key, Kind::Update, PATIENCE);
        world.run_for(SECOND / 2);
        world.talk(OWNER, ALL);
        world.demand("the update ends", |world| world.users[OWNER].is_idle());
    }
    world.rotator().begin(Stage::Surveying);
    world.rotate_until(Rotator::is_done);
    world.rotator().is_undone = false;
}

/// How an honest server comes to lend weight to a thief's record.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Witness {
    /// It stored that record before it heard of the rotation.
    HoldsIt,
    /// It holds an unsaved put above that record.
    HoldsAHigherOne,
}

/// Two servers of seven miss a whole rotation, and a third loses its checkpoint before they have copied
/// it. The two liars and one witness then show what looks like a saved record on restored disks.
pub fn checkpoint_lost(world: &mut World, witness: Witness) {
    let (quorum, all) = ([0, 1, 2, 5, 6], [0, 1, 2, 3, 4, 5, 6]);
    let (wiped, laggard, holder) = (2, 3, 4);
    world.stage_rotation(Claim::Denied);
    world.rotator().forgeries.borrow_mut().is_insistent = true;
    world.rotator().revocation = None;
    world.restart_liars();
    world.pause();
    let snapshot = world.snapshot(wiped);
    [laggard, holder].into_iter().for_each(|server| world.part(server, &all));
    (0..world.users.len()).for_each(|user| world.talk(user, &quorum));
    if witness == Witness::HoldsAHigherOne {
        world.process(Host::User(1)).skew = 1 << 50;
        world.leave_old_put(1, 0, holder);
        world.stop_user(1);
        world.process(Host::User(1)).skew = 0;
    }
    (world.rotator().left, world.rotator().unreachable) = (1, vec![laggard, holder]);
    world.rotate_until(Rotator::is_done);
    let forged = world.forge_old(0);
    if witness == Witness::HoldsIt {
        world.plant(holder, forged);
    }

    world.replace_disk(wiped, Some(snapshot));
    world.join(laggard, &quorum);
    world.run_for(SECOND);
    world.join(holder, &all);
    world.rotator().unreachable.clear();
    world.run_for(SECOND);
    world.perform(OWNER, Kind::Update, 0, &all);
    world.run_for(SECOND);
    world.oracle.judge_history(true);
    let refusals = world.env.coverage.get("failure: no checkpoint").copied();
    world.expect(refusals == Some(1), "the owner's update did not ask for the operator");
    world.rotate_until(Rotator::is_done);
    world.submit(2, 0, Kind::Get, PATIENCE);
    world.talk(2, &all);
    world.start_user(1);
}

/// The disks go back to before the rotation while the owner's `batches`-th batch, the accept or the
/// store of a carried record, is on its way. A client that knows nothing of the rotation then writes.
pub fn restored_under_a_carry(world: &mut World, batches: u64) {
    world.stage_rotation(Claim::Denied);
    world.perform(1, Kind::Put, 0, ALL);
    let snapshots = [0, 1, 2, 3].map(|server| world.snapshot(server));
    let decree = world.decree(false);
    world.users[OWNER].client.as_mut().map(|client| client.learn_rotation(&decree));
    world.perform(OWNER, Kind::Get, 1, ALL);
    world.begin(OWNER, Kind::Carry, 0);
    world.exchange_until_signed(OWNER, batches, ALL);

    (1..world.users.len()).for_each(|user| world.stop_user(user));
    world.restore_all(snapshots);
    world.rotator().is_undone = false;
    (1..world.users.len()).for_each(|user| world.start_user(user));
    world.perform(1, Kind::Put, 0, ALL);
    world.expect(world.users[1].is_idle(), "the put was not saved");
    world.talk(OWNER, ALL);
    world.demand("the carry ends", |world| world.users[OWNER].is_idle());
    world.perform(2, Kind::Get, 0, ALL);
    world.rotator().begin(Stage::Surveying);
    world.env.after(0, Task::Rotate);
    world.rotate_until(Rotator::is_done);
}

/// Each server in turn goes back to before a rotation, as soon as the last has the checkpoint again.
pub fn restored_in_turn(world: &mut World) {
    world.plan.replica.page_records = 1;
    world.kill(ALL);
    start_in_first_generation(world);
    (0..16).for_each(|_| _ = world.add_key());
    (0..world.keys.len()).for_each(|key| world.perform(1, Kind::Put, key, ALL));
    let snapshots = [0, 1, 2, 3].map(|server| world.snapshot(server));
    world.enter_thief(1);
    world.rotator().forges = false;
    world.env.after(0, Task::Rotate);
    world.rotate_until(Rotator::is_done);
    world.pause();

    let checkpoint = encode(&Checkpoint::from_fn(|_| FIRST_GENERATION + 1));
    for (server, snapshot) in snapshots.into_iter().enumerate() {
        world.replace_disk(server, Some(snapshot));
        world.run_until(SECOND, |world| {
            let notes = world.servers[&server].store.notes().unwrap_or_default();
            notes.iter().any(|(_, note)| *note == checkpoint)
        });
    }
}

/// After a restore, a call is answered with the old record. The answers wait while the owner carries
/// the key again, and each then arrives with a checkpoint behind it.
pub fn answered_before_the_repair(world: &mut World, kind: Kind) {
    world.stage_rotation(Claim::Carried);
    world.perform(1, Kind::Put, 0, ALL);
    let snapshots = [0, 1, 2, 3].map(|server| world.snapshot(server));
    world.rotator().left = 1;
    world.rotate_until(Rotator::is_done);
    world.restore_all(snapshots);
    world.perform(1, Kind::Get, 1, ALL);
    world.run_for(SECOND);

    world.talk(1, ALL);
    for &server in ALL {
        world.network.stall(Host::Server(server), Host::User(1), Micros::MAX);
    }
    world.begin(1, kind, 0);
    world.pause();
    world.rotator().begin(Stage::Surveying);
    world.rotate_until(Rotator::is_done);
    for servers in [&[0][..], &[0, 1], &[0, 1, 2], ALL] {
        world.talk(1, servers);
    }
    world.rotator().is_undone = false;
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sim::plan::Plan;
    use crate::sim::simulate;

    /// A put reaches only the member that misses a rotation. Another member goes back to an earlier
    /// disk and merges that put, and the fourth stops. One checkpoint is left, against two denials.
    #[test]
    #[should_panic(expected = "the deadline passed")]
    fn known_issue_a_lost_checkpoint_makes_a_get_wait_for_a_member_that_is_down() {
        let [a, b, c] = [0, 1, 2];
        let play = |world: &mut World| {
            world.set_stage();
            world.stage_rotation(Claim::Denied);
            let snapshot = world.snapshot(b);
            world.part(c, &[a, b, LIAR]);
            world.leave_old_put(1, 0, c);
            world.stop_user(1);
            world.start_user(1);
            (world.rotator().left, world.rotator().unreachable) = (1, vec![c]);
            world.talk(OWNER, &[a, b, LIAR]);
            world.rotate_until(Rotator::is_done);

            world.replace_disk(b, Some(snapshot));
            world.join(c, &[a, b, LIAR]);
            world.run_for(SECOND);
            world.stop_server(LIAR);
            world.pause();
            world.submit(2, 0, Kind::Get, PATIENCE);
            world.demand("the get ends", |world| world.users[2].is_idle());
        };
        if let Some(finding) = simulate(0, false, |env| Plan::quiet(env, 1), play).finding {
            panic!("{finding}");
        }
    }
}
