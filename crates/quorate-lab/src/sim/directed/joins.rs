//! Schedules in which slots with a high horizon join others whose watermark waits for a writer.

use quorate_protocol::map::{GroupId, NodeId};
use quorate_protocol::time::{MILLISECOND, SECOND};

use super::ALL;
use crate::sim::user::Kind::{Delete, Get, Put};
use crate::sim::world::World;

impl World {
    pub(super) fn group(&self, group: GroupId) -> Vec<usize> {
        self.operator.map().layout.members(group).iter().map(|node| node.0 as usize).collect()
    }

    fn expect_service(&mut self, complaint: &str) {
        let serves = self.run_until(10 * SECOND, |world| {
            let map = world.operator.map();
            let mut members = map.layout.groups.values().flatten();
            members.all(|it| world.servers[&(it.0 as usize)].serves() == Some(map.epoch()))
        });
        self.expect(serves, complaint);
    }

    /// Makes a whole change, in which no writer is offered a key.
    pub(super) fn change(&mut self, leaving: &[usize], joining: usize, name: &'static str) {
        let leaving = Vec::from_iter(leaving.iter().map(|&index| NodeId(index as u32)));
        self.revise(&leaving, joining, name);
        self.run_for(SECOND);
        for _ in 0..2 {
            self.switch();
            self.expect_service(name);
        }
    }
}

/// A write in one group is left on two members, and the other group drops a later delete. The groups are joined,
/// a disk is lost, and all servers are replaced. Only then does a writer hear of the key.
pub fn drain_beside_an_undecided_key(world: &mut World, stuck: GroupId) {
    let passes = &mut world.plan.replica.passes;
    (passes.grace, passes.acceptor.minimum_lag) = (200 * MILLISECOND, 200 * MILLISECOND);
    (world.plan.holds_passes, world.abandoners.offers_are_lost) = (false, true);
    world.kill(ALL);
    world.change(&[], 4, "change: grow");

    let [undecided, deleted] = [stuck, 1 - stuck].map(|group| world.untouched_key_in(group));
    let user = world.newcomer();
    world.begin(user, Get, undecided);
    world.pause();
    world.doom(user, &world.group(stuck)[..2]);
    // The others would fetch the batch, until its holders have forgotten that.
    world.plan.holds_passes = true;
    world.begin(user, Put, undecided);
    world.pause();
    world.kill(&world.group(stuck));
    world.plan.holds_passes = false;
    for kind in [Put, Delete] {
        world.pause();
        world.begin(1, kind, deleted);
    }
    let witness = world.group(1 - stuck)[0];
    let is_dropped = world.run_until(20 * SECOND, |it| it.top(witness, deleted).is_absent());
    world.expect(is_dropped, "the delete was not dropped");

    world.change(&world.group(1), 0, "change: drain");
    world.replace_disk(world.group(0)[3], None);
    world.pause();
    world.expect_service("the rebuild waits");
    world.change(&world.group(0), 4, "change: replace");
    world.expect(world.has_open_writes(&world.group(2)), "the key was decided");
    world.abandoners.spare_all();
}
