//! Scripted runs of a group of ten, which count what passes cost. Each must end at rest.

use std::collections::VecDeque;

use crate::formats::*;
use crate::liar::Conduct::{self, *};
use crate::mutation::Mutation::{self, *};
use crate::random::Random;
use crate::replica::Disk;
use crate::world::World;
use crate::writer::Change;

/// A replica that is away misses 7.2% as many writes as there are keys, like 36 million of 500 million.
const KEYS: usize = 71_000;
const WRITES_A_ROUND: usize = 128;
const ROUNDS_AWAY: usize = 40;
const SEAL_DELAY_ROUNDS: usize = 6;
const OPEN_LIMIT: usize = 512;
const PAGE_LIMIT: usize = 256;

#[derive(Clone, Copy, Debug)]
enum Return {
    Restart,
    RestartBeyondGrace,
    Reboot,
    EmptyDisk,
}

struct Bench {
    world: World,
    forwards_votes: bool,
    /// Each replica's ceilings in the last few rounds.
    ceilings: [VecDeque<Ballot>; MAX_MEMBERS],
}

impl Bench {
    fn loaded(liars: Option<Conduct>, mutation: Option<Mutation>) -> Self {
        let (page_limit, hint_limit, open_limit) = (PAGE_LIMIT, 4 * PAGE_LIMIT, OPEN_LIMIT);
        let cx =
            Context { f: 3, mutation, page_limit, hint_limit, open_limit, ..Context::default() };
        let world = World::new(cx, Random::new(0), liars.map_or(0, |_| 3), KEYS);
        let mut bench = Self { world, forwards_votes: true, ceilings: Default::default() };
        bench.world.conduct = liars.unwrap_or(Silent);
        for keys in Vec::from_iter(0..KEYS).chunks(OPEN_LIMIT) {
            bench.pass();
            for batch in keys.chunks(64) {
                bench.world.write(batch.iter().map(|&key| (key, Change::Put)));
            }
        }
        bench.rest();
        (bench.world.cx.meter, bench.world.saved_writes) = (Meter::default(), 0);
        bench
    }

    /// Every replica that is up seals, and reads a page from each peer.
    fn pass(&mut self) {
        let world = &mut self.world;
        for member in (0..world.replicas.len()).filter(|&it| !world.is_away[it]).collect::<Vec<_>>()
        {
            let ceilings = &mut self.ceilings[member];
            ceilings.push_front(world.replicas[member].disk.ceiling);
            world.replicas[member].seal_at(ceilings.remove(SEAL_DELAY_ROUNDS).unwrap_or(0));
            for peer in 0..world.cx.members() {
                world.pull(member, peer);
                if world.replicas[member]
                    .pass
                    .sessions
                    .get(&peer)
                    .is_some_and(|it| !it.hints.is_empty())
                {
                    world.look_up(member);
                }
            }
            world.look_up(member);
            world.serve_offers(member);
        }
    }

    /// One write in ten is a delete.
    fn load(&mut self, rounds: usize, batch: usize) {
        for _ in 0..rounds {
            let change =
                |key: Key| (key, if key.is_multiple_of(10) { Change::Delete } else { Change::Put });
            let mut calls = Vec::new();
            for _ in 0..WRITES_A_ROUND / batch {
                let keys = self.world.distinct_keys(batch);
                calls.push(self.world.write(keys.into_iter().map(change)));
            }
            self.pass();
            for call in calls.iter().filter(|_| self.forwards_votes) {
                (0..self.world.replicas.len())
                    .for_each(|member| self.world.forward_votes(call, member));
            }
        }
    }

    fn end_grace(&mut self) {
        let horizon = self.world.certify_horizon();
        for replica in self.world.replicas.iter_mut().filter(|it| !self.world.is_away[it.member]) {
            replica.learn_horizon(horizon);
            replica.drop_dead(&mut self.world.cx);
        }
    }

    /// Runs passes until every watermark has passed every write.
    fn catch_up(&mut self) {
        let conduct = self.world.conduct;
        for _ in 0..1000 {
            let last = self.world.cx.batches.iter().rposition(|it| !it.is_empty()).unwrap_or(0);
            let are_voting = self.world.replicas.iter().all(|it| it.is_voting());
            // No merge ends unless one liar answers.
            self.world.conduct = if are_voting { conduct } else { Denying };
            if are_voting && self.world.replicas.iter().all(|it| it.disk.watermark > last) {
                return;
            }
            self.pass();
        }
        panic!("the watermarks stalled");
    }

    fn rest(&mut self) {
        self.catch_up();
        self.end_grace();
        self.world.note_finals();
        assert!(self.world.is_at_rest() && self.world.check_chains().is_ok());
    }

    fn bring_back(&mut self, member: Member, how: Return) {
        if matches!(how, Return::RestartBeyondGrace) {
            self.end_grace();
        }
        let (replica, cx) = (&mut self.world.replicas[member], &mut self.world.cx);
        match how {
            Return::Restart | Return::RestartBeyondGrace => replica.restart(cx),
            Return::Reboot => replica.reboot(replica.disk.clone(), cx),
            Return::EmptyDisk => replica.reboot(Disk::default(), cx),
        }
        self.ceilings[member].clear();
        self.world.is_away[member] = false;
    }
}

fn steady(batch: usize) {
    let mut bench = Bench::loaded(None, None);
    bench.load(ROUNDS_AWAY, batch);
    let Meter { bytes, probes, .. } = bench.world.cx.meter;
    let each = bytes as f64 / (bench.world.saved_writes * MAX_MEMBERS) as f64;
    println!(
        "Batches of {batch}: each replica reads {each:.1} B a write, and compares {probes} keys"
    );
    bench.rest();
}

fn absence(how: Return, liars: Option<Conduct>, forwards_votes: bool, mutation: Option<Mutation>) {
    let mut bench = Bench { forwards_votes, ..Bench::loaded(liars, mutation) };
    bench.world.is_away[0] = true;
    bench.load(ROUNDS_AWAY, 16);
    bench.bring_back(0, how);
    let world = &mut bench.world;
    let missed =
        (0..KEYS).filter(|&key| world.replicas[0].top(key) != world.replicas[1].top(key)).count();
    let (saved, table) = (world.saved_writes, world.replicas[1].table.len());
    (world.cx.meter.bytes, world.conduct) = (0, Hiding);
    bench.rest();
    let Meter { bytes, identity_writes, most_hints, .. } = bench.world.cx.meter;
    let ratio = bytes as f64 / (missed * size::RECORD) as f64;
    println!("{how:?}, liars {liars:?}, forwarded votes {forwards_votes}, mutation {mutation:?}");
    println!(
        "    While away: {saved} writes saved, {missed} keys missed, {table} keys in a peer's table"
    );
    println!(
        "    On return: {ratio:.2}x the missed bytes, {identity_writes} identity writes, {most_hints} hints"
    );
}

fn rolling(how: Return, liars: Option<Conduct>, forwards_votes: bool) {
    let mut bench = Bench { forwards_votes, ..Bench::loaded(liars, None) };
    let (members, rounds) = (bench.world.replicas.len(), 2 * SEAL_DELAY_ROUNDS);
    for member in 0..members {
        bench.world.is_away[member] = true;
        bench.load(rounds, 16);
        bench.bring_back(member, how);
        bench.load(rounds, 16);
    }
    bench.rest();
    let (saved, tried) = (bench.world.saved_writes, 2 * members * rounds * WRITES_A_ROUND);
    println!("Rolling {how:?}, liars {liars:?}, forwarded votes {forwards_votes}");
    println!(
        "    {saved} of {tried} writes saved, {} identity writes",
        bench.world.cx.meter.identity_writes
    );
}

pub fn print() {
    [1, 16, 64].into_iter().for_each(steady);
    for how in [Return::Restart, Return::Reboot, Return::RestartBeyondGrace, Return::EmptyDisk] {
        [None, Some(Flattering)].into_iter().for_each(|liars| absence(how, liars, true, None));
    }
    for (how, mutation) in [(Return::Restart, NoOpeningReceipts), (Return::Reboot, NoOpenLimit)] {
        absence(how, Some(Hiding), true, None);
        [None, Some(mutation)]
            .into_iter()
            .for_each(|mutation| absence(how, Some(Hiding), false, mutation));
    }
    for how in [Return::Restart, Return::Reboot] {
        rolling(how, None, false);
        [true, false]
            .into_iter()
            .for_each(|forwards_votes| rolling(how, Some(Denying), forwards_votes));
    }
}
