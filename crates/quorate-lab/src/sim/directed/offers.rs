//! Directed schedules for abandoned writes, and for the writers to whom replicas offer their keys.
//!
//! In most, replicas' own offers get lost for a while, and the schedule makes them in their place.

use quorate_engine::client::Event;
use quorate_protocol::formats::bounds::State;
use quorate_protocol::map::NodeId;
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};
use quorate_protocol::wire::Reply;

use super::{A, ALL, B, C, D, L};
use crate::sim::env::Host;
use crate::sim::user::Kind::{Get, Put, Update};
use crate::sim::user::PATIENCE;
use crate::sim::world::World;

/// Each honest member, and the one that its offer reaches before the writer dies.
const RING: [(usize, usize); 3] = [(A, B), (B, C), (C, A)];

impl World {
    /// Gives each replica room for one open write. Keys are numbered in the order of their ids.
    fn shrink_room(&mut self, keys: usize) {
        self.plan.replica.passes.acceptor.open_writes = 1;
        (self.keys.len()..keys).for_each(|_| _ = self.add_key());
        self.keys.sort();
        (0..self.users.len()).for_each(|user| self.stop_user(user));
        self.kill(ALL);
        self.abandoners.offers_are_lost = true;
    }

    /// A new writer with a session to every server.
    pub(super) fn newcomer(&mut self) -> usize {
        self.add_user();
        let user = self.users.len() - 1;
        self.begin(user, Get, 0);
        self.run_for(10 * MILLISECOND);
        user
    }

    pub(super) fn doom(&mut self, user: usize, reached: &[usize]) {
        self.abandoners.doom(user, reached.iter().map(|&server| NodeId(server as u32)).collect());
    }

    /// For each key, a writer prepares, and then dies with an accept that only these servers get.
    fn abandon(&mut self, writes: &[(usize, &[usize])]) {
        let users: Vec<usize> = writes.iter().map(|_| self.newcomer()).collect();
        for (&user, &(key, reached)) in users.iter().zip(writes) {
            self.doom(user, reached);
            self.begin(user, Update, key);
        }
        self.run_for(20 * MILLISECOND);
    }

    /// Has `member` offer a key to a new writer, and returns that user.
    pub fn offer(&mut self, member: usize, key: usize) -> usize {
        let user = self.newcomer();
        self.offer_to(user, member, key);
        user
    }

    pub fn offer_to(&mut self, user: usize, member: usize, key: usize) {
        let now = self.clock(Host::User(user));
        let client = self.users[user].client.as_mut().expect("it has just started");
        client.handle(
            now,
            Event::Reply(NodeId(member as u32), Reply::Offer(vec![self.keys[key].id])),
        );
        self.poll_soon(Host::User(user));
    }

    /// Fills A, B and C with keys 0, 1 and 2, and their room for urgent writes with the liar's offers.
    fn fill_the_liars_reserve(&mut self) {
        self.shrink_room(6);
        // A liar keeps to no limit.
        let usual = std::mem::take(&mut self.plan.replica.passes.acceptor);
        self.kill(&[L]);
        self.plan.replica.passes.acceptor = usual;
        self.abandon(&[(0, &[A]), (1, &[B]), (2, &[C]), (3, &[L]), (4, &[L]), (5, &[L])]);
        for honest in [A, B, C] {
            let user = self.offer(L, 3 + honest);
            self.doom(user, &[honest]);
            self.run_for(20 * MILLISECOND);
        }
    }

    pub(super) fn has_open_writes(&self, servers: &[usize]) -> bool {
        let machines = servers.iter().filter_map(|server| self.servers[server].machine.as_ref());
        let mut answers = machines.flat_map(|it| self.keys.iter().filter_map(|key| it.answer(key)));
        answers.any(|(top, _)| top.state != State::Final)
    }

    /// With no help from the fourth server, an update of a fresh key succeeds and no write stays open.
    fn expect_no_jam(&mut self) {
        self.expect_no_jam_after(0);
    }

    /// The same, once a writer has been connected for this long.
    fn expect_no_jam_after(&mut self, delay: Micros) {
        self.restart_server(L, delay + 30 * SECOND);
        self.abandoners.spare_all();
        self.plan.holds_passes = false;
        let (user, key) = (self.newcomer(), self.add_key());
        self.run_for(delay);
        let signed = self.users[user].client.as_ref().map_or(0, |client| client.counters().batches);
        let most = self.keys.len() as u64 + 10 * delay / SECOND;
        self.expect(signed <= most, &format!("the writer signed {signed} batches"));
        self.submit(user, key, Update, PATIENCE);
        self.run_for(20 * SECOND);
        self.expect(!self.has_open_writes(&[A, B, C]), "writes are still open");
        self.expect(self.users[user].is_idle(), "an update of a fresh key still waits");
    }
}

/// Each honest replica is full, with a write that no other has.
pub fn full_of_different_proposals(world: &mut World) {
    world.shrink_room(3);
    world.abandon(&[(0, &[A]), (1, &[B]), (2, &[C])]);
    world.expect_no_jam();
}

/// Many more writes are sent than the replicas have room for, and each reaches only one.
pub fn accepts_past_the_room(world: &mut World) {
    world.shrink_room(15);
    let each: Vec<(usize, &[usize])> = (0..15).map(|key| (key, &ALL[key % 3..][..1])).collect();
    world.abandon(&each);
    world.expect_no_jam();
}

/// Each one's offer is taken by a writer that dies, and leaves it in the next one's reserve.
pub fn adopters_die(world: &mut World) {
    world.shrink_room(3);
    world.abandon(&[(A, &[A]), (B, &[B]), (C, &[C])]);
    for (member, next) in RING {
        let user = world.offer(member, member);
        world.doom(user, &[next]);
        world.run_for(20 * MILLISECOND);
    }
    world.expect_no_jam();
}

/// A liar's offers leave a different write in the reserve of each honest replica.
pub fn liar_fills_the_reserve(world: &mut World) {
    world.fill_the_liars_reserve();
    world.expect_no_jam();
}

/// Every member offers one write to the same writer, which must not bid against itself.
pub fn offered_by_all(world: &mut World) {
    world.shrink_room(1);
    let user = world.newcomer();
    world.abandon(&[(0, &[A, D])]);
    world.talk(user, &[]);
    ALL.iter().for_each(|&member| world.offer_to(user, member, 0));
    world.talk(user, &[A, B, C]);
    world.run_for(2 * SECOND);
    let prepares = world.users[user].client.as_ref().map_or(0, |client| client.counters().prepares);
    world.expect(prepares == 1, &format!("the writer took {prepares} ballots for one key"));
    world.with_passes(World::pause);
    world.expect(!world.has_open_writes(ALL), "the write is still open");
}

/// A and B are full with one key's write, and C and D with another's. The only writer has an update of each running,
/// which two members refuse, and the writes that the offers ask for wait behind those.
#[test]
fn an_update_that_holds_up_an_offered_key_may_use_the_room_for_deciding_it() {
    super::passes(|world| {
        world.shrink_room(2);
        let user = world.newcomer();
        world.abandon(&[(0, &[A, B]), (1, &[C, D])]);
        (0..2).for_each(|key| world.begin(user, Update, key));
        world.pause();
        world.expect(!world.users[user].is_idle(), "the members have room");
        ALL.iter().for_each(|&member| world.offer_to(user, member, member / 2));
        world.expect_idle(user, "the updates hold up the writes that would make room for them");
    });
}

/// A liar whose reserve is full is the first to offer A's write, and A's own offer comes second.
pub fn liar_offers_first(world: &mut World) {
    world.fill_the_liars_reserve();
    let user = world.offer(L, 0);
    world.talk(user, &[A, B, C]);
    world.offer_to(user, A, 0);
    world.run_for(5 * SECOND);
    world.expect(world.top(A, 0) == world.top(B, 0), "the liar's offer still holds up A's");
}

/// Writers take offers, and then every replica restarts and finds another write to be its oldest.
pub fn offers_from_before_a_restart(world: &mut World) {
    restart_under_offers(world, true);
}

/// The same, and each writer goes on as if its offer still stood.
pub fn offers_outlive_a_restart(world: &mut World) {
    restart_under_offers(world, false);
}

fn restart_under_offers(world: &mut World, is_noticed: bool) {
    world.shrink_room(6);
    let shrunk = std::mem::take(&mut world.plan.replica.passes.acceptor);
    world.kill(ALL);
    world.abandon(&[(3 + A, &[A]), (3 + B, &[B]), (3 + C, &[C])]);
    world.abandon(&[(A, &[A]), (B, &[B]), (C, &[C])]);
    // A restart keeps the writes' order until they have left their batches, and a commit says so.
    world.run_for(4 * SECOND);
    let (user, key) = (world.newcomer(), world.add_key());
    world.perform(user, Put, key, ALL);
    world.stop_user(user);
    world.plan.replica.passes.acceptor = shrunk;
    let mut takers = Vec::new();
    for (member, next) in RING {
        let user = world.offer(member, 3 + member);
        world.exchange(user, &[]);
        world.doom(user, &[next]);
        takers.push(user);
    }
    world.kill(ALL);
    for (user, (member, _)) in takers.into_iter().zip(RING) {
        let heard = ALL.iter().copied().filter(|&server| is_noticed || server != member);
        world.talk(user, &Vec::from_iter(heard));
    }
    world.expect_no_jam_after(if is_noticed { 0 } else { 120 * SECOND });
}

/// The write's parent is a put that only a liar has, so an update of the key would build below it.
pub fn base_that_nobody_holds(world: &mut World) {
    world.leave_old_put(L, false);
    world.part(L, &[A, B, C]);
    world.doom(1, &[A]);
    world.perform(1, Update, 0, &[A, B, L]);
    world.replace_disk(L, None);
    world.join(L, &[A, B, C]);
    world.expect_no_jam();
}

/// A chosen write waits long for its votes to be passed on, and no other writer finishes it.
pub fn chosen_long_ago(world: &mut World) {
    world.abandoners.offers_are_lost = true;
    world.begin(0, Update, 0);
    world.exchange(0, ALL);
    world.exchange(0, ALL);
    world.run_for(6 * SECOND);
    world.perform(1, Update, 0, ALL);
}

/// A liar offers a key that needs no writer.
pub fn invented_offer(world: &mut World) {
    world.server(L).liar = true;
    world.abandon(&[(0, &[L])]);
    let user = world.offer(L, 0);
    world.run_for(2 * SECOND);
    world.expect(world.batches_signed(user) == 0, "a false offer cost a write");
}

/// A offers a write that has lost to one which is chosen, though no replica knows that.
pub fn offer_that_has_lost(world: &mut World) {
    world.abandon(&[(0, &[A])]);
    world.begin(0, Update, 0);
    world.exchange_until_signed(0, 1, &[B, C, D]);
    world.ask(0, &[B, C, D]);
    world.offer(A, 0);
    world.pause();
}

/// A liar offers a write that lost, once the replicas have forgotten the winner.
pub fn offer_that_lost_long_ago(world: &mut World) {
    world.abandon(&[(0, &[L])]);
    world.plan.replica.passes.acceptor.memory = 300 * MILLISECOND;
    world.abandoners.offers_are_lost = true;
    world.kill(ALL);
    (0..2).for_each(|_| world.perform(1, Update, 0, &[A, B, C]));
    world.run_for(3 * SECOND);
    world.offer(L, 0);
    world.pause();
}

/// A liar shows its peers a write far above an abandoned one, which still needs a writer.
pub fn liar_shows_a_newer_write(world: &mut World) {
    world.turn_liar(L, "inflated-versions");
    world.abandon(&[(0, &[A])]);
    world.with_passes(|world| world.run_for(20 * SECOND));
    world.expect(!world.has_open_writes(&[A, B, C]), "the write is still open");
}
