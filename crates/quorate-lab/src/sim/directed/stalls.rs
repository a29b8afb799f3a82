//! Directed schedules for stalls that only one seed in many thousands reaches.

use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::formats::era::Charter;
use quorate_protocol::map::GroupId;
use quorate_protocol::placement;
use quorate_protocol::replica::stored_ledgers;
use quorate_protocol::storage::Storage;
use quorate_protocol::time::{MILLISECOND, SECOND};
use quorate_protocol::wire::Request;

use super::{A, ALL, B, C, D};
use crate::sim::server::Amnesia;
use crate::sim::user::Kind::{Delete, Put};
use crate::sim::world::World;

/// The servers that the first change adds.
const NEW: &[usize] = &[4, 5, 6, 7];

impl World {
    /// Adds a key that the change under way gives to this group.
    fn add_key_of(&mut self, group: GroupId) -> usize {
        loop {
            let key = self.add_key();
            if placement::target(self.operator.map()).group_of(&self.keys[key].id) == group {
                return key;
            }
        }
    }

    fn begin_growing(&mut self) {
        self.revise(&[], NEW.len(), "change: grow");
        self.pause();
    }

    /// Signs the change's next map.
    fn proceed(&mut self) {
        self.switch();
        self.run_for(SECOND / 2);
    }

    fn has_horizon(&self, server: usize) -> bool {
        let ledgers = self.servers[&server].store.notes().and_then(stored_ledgers);
        ledgers.iter().flatten().any(|(.., it)| it.horizon.ballot > Ballot::ZERO)
    }

    fn expect_to_serve(&mut self, server: usize) {
        let serves = |it: &Self| it.servers[&server].serves() == Some(it.operator.map().epoch());
        let serves = self.run_until(10 * SECOND, serves);
        self.expect(serves, "the merge does not end");
    }
}

/// A whole group is replaced. One newcomer alone hears its endorsements, and another then loses its disk.
pub fn horizon_of_a_group_that_has_left(world: &mut World) {
    world.shorten_grace(2 * SECOND);
    world.perform(0, Put, 0, ALL);
    world.begin_change(ALL);
    world.run_for(SECOND / 2);
    let (holder, others) = (NEW[0], &NEW[1..]);
    world.part(holder, others);
    for &old in ALL {
        world.part(old, &[ALL, others].concat());
    }
    world.run_for(3 * SECOND);
    world.proceed();
    world.kill(ALL);
    ALL.iter().for_each(|&old| world.join(old, &[ALL, others].concat()));
    world.run_for(2 * SECOND);
    world.proceed();
    let holders = Vec::from_iter(NEW.iter().copied().filter(|it| world.has_horizon(*it)));
    world.expect(holders == [holder], "the horizon has not just one holder");
    world.replace_disk(others[0], None);
    world.join(holder, others);
    world.expect_to_serve(others[0]);
}

/// A newcomer's disk is damaged after it has heard of an era that the old group has not.
pub fn newcomer_is_an_era_ahead(world: &mut World) {
    world.begin_growing();
    let keys = [(); 2].map(|()| world.add_key_of(1));
    keys.iter().for_each(|&key| world.perform(0, Put, key, ALL));
    world.run_for(SECOND);
    (0..world.users.len()).for_each(|user| world.stop_user(user));
    let charter = Charter { era: Era(2), ..Charter::first(world.keys[0].namespace) };
    let certificate = world.operator.charter(charter);
    world.visit_as_operator(NEW[0], Request::Era(certificate));
    world.pause();
    world.may_forget(NEW[0], Amnesia::Hidden);
    world.server(NEW[0]).store.image.borrow_mut().rotten = Some(world.keys[keys[0]]);
    world.kill(&NEW[..1]);
    world.proceed();
    world.expect_to_serve(NEW[0]);
    (0..world.users.len()).for_each(|user| world.start_user(user));
}

/// A key dies while its group still holds the slots that it has given away. D then stops, so no horizon follows.
pub fn key_dies_beside_leftovers(world: &mut World) {
    world.shorten_grace(300 * MILLISECOND);
    world.begin_growing();
    let key = world.add_key_of(0);
    world.proceed();
    world.perform(0, Put, key, ALL);
    world.perform(0, Delete, key, ALL);
    world.run_for(4 * SECOND);
    world.expect(!world.top(A, key).is_absent(), "the slots that leave hold no drop back");
    world.stop_server(D);
    world.proceed();
    let is_dropped = |it: &World| [A, B, C].iter().all(|server| it.top(*server, key).is_absent());
    let is_dropped = world.run_until(10 * SECOND, is_dropped);
    world.expect(is_dropped, "the dead key is not dropped");
}

/// C alone stays in its group. It loses its disk in the switch, and B is behind and reboots, so the newcomers need C's answers.
pub fn staying_member_is_lost_in_a_switch(world: &mut World) {
    let new = &NEW[..3];
    world.shorten_grace(300 * MILLISECOND);
    world.perform(0, Put, 0, ALL);
    world.begin_change(&[A, B, D]);
    world.run_for(SECOND);
    new.iter().for_each(|&it| world.part(it, ALL));
    world.part(B, ALL);
    world.perform(0, Put, 1, &[A, C, D]);
    (0..world.users.len()).for_each(|user| world.stop_user(user));
    world.proceed();
    world.replace_disk(C, None);
    world.reboot(B, 0);
    world.pause();
    new.iter().chain([&B]).for_each(|&it| world.join(it, ALL));
    world.expect_to_serve(C);
    (0..world.users.len()).for_each(|user| world.start_user(user));
}
