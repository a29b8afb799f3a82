//! Schedules that random runs do not reach. Members 0 to 2 are honest, and member 3 lies.

use crate::check::Violation;
use crate::formats::*;
use crate::liar::Conduct::{Denying, Flattering};
use crate::mutation::Mutation;
use crate::random::Random;
use crate::replica::Disk;
use crate::world::World;
use crate::writer::{Call, Change};

const LIAR: Member = 3;
const KEY: Key = 0;
const OTHER_KEY: Key = 1;

pub fn run(mutation: Option<Mutation>) -> Result<(), Violation> {
    [receipt_outlives_its_disk, tombstone_is_dropped_during_a_listing].into_iter().try_for_each(
        |script| {
            let cx = Context {
                f: 1,
                mutation,
                page_limit: 1,
                hint_limit: 8,
                open_limit: 8,
                ..Context::default()
            };
            let mut world = World::new(cx, Random::new(0), 1, 2);
            world.conduct = Denying;
            world.write([(KEY, Change::Put)]);
            settle(&mut world, &[0, 1, 2], &[0, 1, 2]);
            script(&mut world);
            world.note_finals();
            world.check_gets(KEY).and(world.check_watermarks(KEY)).and(world.check_chains())
        },
    )
}

fn settle(world: &mut World, followers: &[Member], peers: &[Member]) {
    for follower in followers.repeat(4) {
        let replica = &mut world.replicas[follower];
        replica.seal_at(replica.disk.ceiling);
        peers.iter().for_each(|&peer| world.pull(follower, peer));
        world.look_up(follower);
    }
}

fn signed_put(world: &mut World) -> Call {
    world.pass_seals();
    let mut call = world.begin_call([(KEY, Change::Put)]);
    [0, 2, LIAR].into_iter().for_each(|member| world.send(&mut call, member));
    world.sign(&mut call);
    call
}

fn receipt_outlives_its_disk(world: &mut World) {
    // Member 1 gets member 0's receipt, but can't fetch the write.
    let mut first = signed_put(world);
    world.send(&mut first, 0);
    world.replicas[0].disk.store.unreadable.insert(KEY);
    world.pull(1, 0);

    world.replicas[0].reboot(Disk::default(), &mut world.cx);
    settle(world, &[0], &[1, 2, LIAR]);
    let mut rival = signed_put(world);

    world.send(&mut first, 1);
    world.conduct = Flattering;
    world.pull(1, LIAR);
    world.broadcast(&mut rival, 100);
}

fn tombstone_is_dropped_during_a_listing(world: &mut World) {
    world.is_away[0] = true;
    world.write([(OTHER_KEY, Change::Put), (KEY, Change::Delete)]);
    world.conduct = Flattering;
    settle(world, &[1, 2], &[1, 2, LIAR]);

    // The first page lists only the other key.
    world.is_away[0] = false;
    world.replicas[0].restart(&mut world.cx);
    world.pull(0, 1);

    let horizon = world.certify_horizon();
    world.replicas[1].learn_horizon(horizon);
    world.replicas[1].drop_dead(&mut world.cx);
    settle(world, &[0], &[1, LIAR]);
}
