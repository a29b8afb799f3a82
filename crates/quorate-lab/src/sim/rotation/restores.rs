//! Directed schedules in which the liar denies a carry that stands, or affirms one that a restore of
//! every disk has undone.

use quorate_protocol::rotation::FIRST_GENERATION;
use quorate_protocol::time::SECOND;

use super::{Rotator, Stage};
use crate::sim::env::Task;
use crate::sim::thief::Claim;
use crate::sim::user::{Kind, PATIENCE};
use crate::sim::world::World;

const ALL: &[usize] = &[0, 1, 2, 3];
const LIAR: usize = 3;

impl World {
    /// Leaves the owner idle, and a liar that makes this claim of every carry.
    fn stage_rotation(&mut self, claim: Claim) {
        self.plan.generation = FIRST_GENERATION;
        self.plan.replica.pull_interval = SECOND / 10;
        self.enter_thief(0);
        self.rotator().forges = false;
        self.rotator().forgeries.borrow_mut().claim = Some(claim);
        self.turn_liar(LIAR, "stale");
        self.kill(ALL);
        for user in 0..self.users.len() {
            self.stop_user(user);
            self.start_user(user);
        }
        self.set_stage();
        self.env.after(0, Task::Rotate);
    }

    fn rotate_until(&mut self, has_come: fn(&Rotator) -> bool) {
        self.demand("the rotation goes on", |world| world.rotator.as_ref().is_some_and(has_come));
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
    world.sign_put(1, 0);
    world.exchange(1, &[c]);
    world.stop_user(1);
    world.start_user(1);
    (world.rotator().left, world.rotator().unreachable) = (1, vec![c]);
    world.talk(super::OWNER, &[a, b, LIAR]);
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
/// The owner must not carry it.
pub fn forged_after_the_end(world: &mut World, over_saved_records: bool) {
    world.stage_rotation(Claim::Denied);
    for key in (0..world.keys.len()).filter(|_| over_saved_records) {
        world.perform(1, Kind::Put, key, ALL);
    }
    let snapshots = [0, 1, 2, 3].map(|server| world.snapshot(server));
    world.rotator().left = 1;
    world.rotate_until(Rotator::is_done);
    world.restore_all(snapshots);
    for key in 0..world.keys.len() {
        let id = world.keys[key].id;
        let is_forged = |rotator: &Rotator| {
            let forgeries = rotator.forgeries.borrow();
            forgeries.records.get(&id).is_some_and(|r| r.version.generation == FIRST_GENERATION)
        };
        while !is_forged(world.rotator()) {
            world.forge();
        }
        world.talk(super::OWNER, &[0, 1, LIAR]);
        world.submit(super::OWNER, key, Kind::Update, PATIENCE);
        world.run_for(SECOND / 2);
        world.talk(super::OWNER, ALL);
        world.demand("the update ends", |world| world.users[super::OWNER].is_idle());
    }
    world.rotator().begin(Stage::Surveying);
    world.rotate_until(Rotator::is_done);
    world.rotator().is_undone = false;
}
