//! The faulty part of a history: random events, in a mix that each seed draws for itself.

use std::ops::Range;

use crate::context::trace;
use crate::history::Kind;
use crate::replica::{Disk, Request, Status};
use crate::scenario::{Plot, Scenario};
use crate::signed::NEVER;
use crate::world::{Asker, World};

#[derive(Clone, Copy)]
enum Event {
    ClientRound,
    /// A member recalls a promise, which its writer hands back.
    Recall,
    Receipts,
    Crash,
    Pass,
    Seal,
    Certify,
    Replay,
    Forget,
    Restart,
    Reboot,
    /// A replica reboots and merges at once, while others still hold its earlier answers.
    Recover,
    /// The reachable members seal, pass and endorse at once.
    Advance,
    Partition,
    Plot,
}

/// Each event, and the weights from which a seed draws its own.
const MIXES: [(Event, [usize; 3]); 15] = [
    (Event::ClientRound, [20, 30, 50]),
    (Event::Pass, [4, 15, 30]),
    (Event::Replay, [0, 2, 8]),
    (Event::Partition, [1, 3, 8]),
    (Event::Recall, [0, 3, 12]),
    (Event::Receipts, [0, 4, 15]),
    (Event::Seal, [0, 3, 8]),
    (Event::Certify, [1, 5, 10]),
    (Event::Crash, [0, 1, 4]),
    (Event::Forget, [0, 0, 1]),
    (Event::Restart, [0, 0, 2]),
    (Event::Reboot, [0, 1, 4]),
    (Event::Recover, [0, 0, 6]),
    (Event::Advance, [0, 2, 8]),
    (Event::Plot, [4, 6, 10]),
];
/// So many of those happen when there is only contention.
const MILD_EVENTS: usize = 6;
const MOST_CALLS: usize = 24;
const MOST_WRITES: usize = 60;

#[derive(Default)]
pub struct Storm {
    events: Vec<Event>,
    /// The chance that a request reaches a member that is not cut off.
    delivery: usize,
    deletes: usize,
    /// The chance that a call sets or keeps a near deadline.
    leases: usize,
    /// The chance that 2f+1 members may endorse every ballot so far, which stands for a rotation.
    hurries: usize,
    /// The members that requests rarely reach, as a set of bits.
    cut_off: u32,
    paused_client: usize,
    /// More than f members may be without a vote at once.
    has_blackouts: bool,
    /// Each hand-back that was sent and its replica, since it may arrive late or twice.
    hand_backs: Vec<(Request, usize)>,
    old_disks: Vec<(usize, Disk)>,
    /// The replicas that have yet to merge onto an old or empty disk.
    stale: Vec<usize>,
}

impl Storm {
    pub fn blow(world: &mut World, plot: &mut Plot) {
        let rng = &mut world.cx.rng;
        let mixes =
            &MIXES[..if plot.scenario == Scenario::Contention { MILD_EVENTS } else { MIXES.len() }];
        let events =
            mixes.iter().flat_map(|(event, weights)| vec![*event; rng.pick(weights)]).collect();
        let (delivery, deletes, has_blackouts) =
            (rng.pick(&[35, 60, 85, 100]), rng.pick(&[5, 20, 40]), rng.percent(25));
        let mut storm = Self {
            events,
            delivery,
            deletes,
            has_blackouts,
            paused_client: usize::MAX,
            ..Self::default()
        };
        (storm.leases, storm.hurries) =
            (rng.pick(&[0, 15, 70]), rng.pick(&[0, 0, 20, 100, 100, 100]));
        world.cx.takes_any_parent = plot.scenario != Scenario::Contention && rng.percent(30);
        for _ in 0..rng.pick(&[30, 80, 150, 250]) + rng.below(30) {
            world.cx.now += 1;
            storm.step(world, plot);
            plot.observe(world);
        }
        world.cx.takes_any_parent = false;
    }

    fn step(&mut self, world: &mut World, plot: &mut Plot) {
        let active = world.active();
        let (replica, client) =
            (world.cx.rng.pick(&active), world.cx.rng.below(world.clients.len()));
        let group = world.running_in(replica / world.cx.members());
        match world.cx.rng.pick(&self.events) {
            Event::ClientRound if client == self.paused_client => {}
            Event::ClientRound => {
                for _ in 0..world.cx.rng.pick(&[1, 1, 2, 3]) {
                    self.client_round(world, client);
                }
            }
            Event::Recall => self.recall(world, client),
            Event::Receipts => world.send_receipts(replica, 90),
            Event::Crash => world.clients[client].give_up(&mut world.cx),
            Event::Pass => self.pass(world, replica),
            Event::Seal => self.seal(world, group),
            Event::Advance => {
                self.seal(world, group.clone());
                for at in group {
                    if self.reaches(world, at) {
                        self.pass(world, at);
                    }
                }
                self.certify(world, replica);
            }
            Event::Recover => {
                self.reboot(world, replica);
                (0..world.honest).for_each(|member| world.ask(Asker::Replica(replica), member));
                self.pass(world, replica);
            }
            Event::Certify => self.certify(world, replica),
            Event::Replay => replay(world, replica),
            Event::Forget => {
                (world.replicas[replica].headers, world.replicas[replica].marked) = (vec![], None)
            }
            Event::Restart => {
                trace!(world.cx, "replica {replica} restarts");
                world.replicas[replica].restart(&world.cx);
            }
            Event::Reboot => self.reboot(world, replica),
            Event::Partition => {
                let (rng, f) = (&mut world.cx.rng, world.cx.f);
                self.cut_off = (0..rng.pick(&[0, f, f, f]))
                    .fold(0, |set, _| set | 1 << rng.below(world.honest));
                if rng.percent(30) {
                    self.paused_client = client;
                }
                self.old_disks.push((replica, world.replicas[replica].disk));
            }
            Event::Plot => plot.advance(world, replica),
        }
    }

    fn reaches(&self, world: &mut World, replica: usize) -> bool {
        let is_cut_off = self.cut_off >> (replica % world.cx.members()) & 1 == 1;
        world.cx.rng.percent(if is_cut_off { 4 } else { self.delivery })
    }

    fn ask_some(&self, world: &mut World, asker: Asker) {
        let only = world.cx.rng.percent(15).then(|| world.cx.rng.below(world.honest));
        for member in 0..world.honest {
            if only.map_or_else(|| self.reaches(world, member), |it| it == member) {
                world.ask(asker, member);
            }
        }
        for _ in 0..world.cx.rng.pick(&[0, 1, 1, 1, 2]) {
            world.ask_liars(asker);
        }
    }

    fn recall(&mut self, world: &mut World, client: usize) {
        for (member, to) in world.running_in(world.clients[client].group).enumerate() {
            if !world.cx.rng.percent(50) {
                continue;
            }
            if let Some(request) = world.clients[client].hand_back(member, &world.cx) {
                world.cx.count("promises handed back");
                self.hand_backs.push((request, to));
                if self.reaches(world, to) {
                    world.deliver(request, to);
                }
            } else if !self.hand_backs.is_empty() {
                let (request, to) = self.hand_backs[world.cx.rng.recent(self.hand_backs.len())];
                world.deliver(request, to);
            }
        }
    }

    fn pass(&self, world: &mut World, at: usize) {
        self.ask_some(world, Asker::Replica(at));
        if world.cx.rng.percent(85) {
            world.end_pass(at, true);
        }
    }

    fn seal(&self, world: &mut World, group: Range<usize>) {
        for at in group {
            if self.reaches(world, at) {
                let any = world.cx.rng.recent(world.cx.signed.writes.len());
                let ceiling = world.replicas[at].disk.ceiling;
                let earlier = ceiling.min(world.cx.ballot(any).ceiling());
                // A watermark, and so a seal, can stop at the very ballot of another key's write in the same batch.
                let exact =
                    ceiling.min(world.cx.signed.prepares.last().copied().unwrap_or(ceiling));
                let seal = world.cx.rng.pick(&[ceiling, ceiling, ceiling, earlier, exact]);
                world.replicas[at].seal_at(seal);
            }
        }
    }

    fn client_round(&self, world: &mut World, at: usize) {
        if world.cx.signed.writes.len() >= MOST_WRITES {
            return;
        }
        if world.clients[at].group != world.owners() && world.cx.rng.percent(40) {
            world.clients[at].change_group(1);
        }
        if world.clients[at].is_idle() {
            if world.cx.history.calls.len() >= MOST_CALLS.min(4 + world.cx.now as usize / 8) {
                return;
            }
            let (kind, may_skip_prepare) = (self.draw_call(world, at), world.cx.rng.percent(40));
            world.clients[at].begin(kind, may_skip_prepare, &mut world.cx);
        }
        self.ask_some(world, Asker::Client(at));
        if world.cx.rng.percent(10) {
            return;
        }
        let (marks, left) = (world.cx.signed.marks.len(), world.cx.signed.left.len());
        world.clients[at].act(&mut world.cx);
        let round = &world.clients[at].round;
        let is_refused = round.members(|it| !it.is_granted) > 0;
        if !round.answers.is_empty() && world.cx.rng.percent(if is_refused { 60 } else { 10 }) {
            world.clients[at].time_out(&mut world.cx);
        }
        let mark = world.cx.signed.marks.get(marks).copied().map(Request::Mark);
        let leave = world.cx.signed.left.get(left).copied().map(Request::Leave);
        for request in mark.into_iter().chain(leave) {
            for to in world.running_in(world.clients[at].group) {
                if self.reaches(world, to) {
                    world.deliver(request, to);
                }
            }
        }
    }

    /// The first client is read-only.
    fn draw_call(&self, world: &mut World, at: usize) -> Kind {
        let rng = &mut world.cx.rng;
        let soon = world.cx.now + 5 + rng.below(80) as u32;
        let put = Kind::Put { deadline: rng.pick(&[NEVER, NEVER, soon]) };
        let swap = Kind::Swap { expected: world.clients[at].last_found };
        let lease = Kind::Put { deadline: world.cx.now + 5 + rng.below(40) as u32 };
        match at {
            0 => Kind::Get,
            _ if rng.percent(self.leases) => rng.pick(&[lease, lease, Kind::Update, swap]),
            _ if rng.percent(self.deletes) => Kind::Delete,
            _ => rng.pick(&[
                Kind::Get,
                put,
                put,
                put,
                swap,
                swap,
                Kind::Update,
                Kind::UpdateOnce,
                Kind::Settle,
            ]),
        }
    }

    fn certify(&self, world: &mut World, replica: usize) {
        if world.cx.rng.percent(self.hurries) {
            world.cx.hurried = world.cx.hurried.max(world.cx.signed.ceiling);
        }
        let mut signers = Vec::from_iter(world.running_in(replica / world.cx.members()));
        for &at in &signers {
            if self.reaches(world, at) {
                world.endorse(at);
            }
        }
        signers.sort_by_key(|&at| {
            world.cx.signed.endorsements[at].iter().map(|it| it.watermark).max()
        });
        let takes_latest = world.cx.rng.percent(70);
        if let Some(horizon) = world.certify(&signers[world.cx.f..], takes_latest) {
            trace!(world.cx, "replica {replica} is shown that horizon");
            world.replicas[replica].learn_horizon(horizon, &world.cx);
            world.replicas[replica].drop_if_dead(&mut world.cx);
        }
    }

    /// Any number of members may reboot, but at most f of a group are without their latest disks at once.
    fn reboot(&mut self, world: &mut World, at: usize) {
        let status = |replica: usize| world.replicas[replica].status;
        self.stale.retain(|&replica| status(replica) == Status::Merging);
        let others = world.running_in(at / world.cx.members()).filter(|&other| other != at);
        let away = others.clone().filter(|&other| status(other) != Status::Voting).count();
        let stale = others.clone().filter(|other| self.stale.contains(other)).count();
        let is_new = |replica| matches!(status(replica), Status::Joining | Status::Ready);
        if is_new(at) || away >= world.cx.f && (!self.has_blackouts || others.clone().any(is_new)) {
            return;
        }
        let old = self.old_disks.iter().filter(|(owner, _)| *owner == at).map(|(_, disk)| *disk);
        let disks = Vec::from_iter(old.chain([Disk { is_lost: true, ..Disk::default() }; 2]));
        let mut disk = world.replicas[at].disk;
        if stale < world.cx.f && world.cx.rng.percent(75) {
            self.old_disks.push((at, disk));
            self.stale.push(at);
            disk = world.cx.rng.pick(&disks);
        }
        trace!(world.cx, "replica {at} reboots with {disk:?}");
        world.last_incarnation += 1;
        world.replicas[at].reboot(disk, world.last_incarnation, &world.cx);
    }
}

/// A late message arrives, or somebody relays a signed one.
fn replay(world: &mut World, to: usize) {
    let (rng, signed) = (&mut world.cx.rng, &world.cx.signed);
    let request = match rng.below(5) {
        0 if !signed.prepares.is_empty() => {
            Request::Prepare(signed.prepares[rng.recent(signed.prepares.len())])
        }
        1 if !signed.marks.is_empty() => {
            Request::Mark(signed.marks[rng.recent(signed.marks.len())])
        }
        2 if !signed.left.is_empty() => Request::Leave(signed.left[rng.recent(signed.left.len())]),
        _ => Request::Accept(rng.recent(signed.writes.len())),
    };
    world.deliver(request, to);
}
