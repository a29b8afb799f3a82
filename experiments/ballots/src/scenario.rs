//! The one large event that a history may have: an override, a move, a restore, a theft or an upgrade.

use crate::context::trace;
use crate::legacy;
use crate::replica::{Disk, Request, Status};
use crate::signed::{Ballot, Horizon, Id, NEVER, Time, Value, Write};
use crate::tally::{Move, Tally};
use crate::variant::Variant::*;
use crate::world::World;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Scenario {
    /// Liars, lost messages and wrong clocks, for too short a time to seal or forget anything.
    Contention,
    /// Adds seals, horizons, crashes, restarts and lost disks. It may have an override that loses nothing.
    /// Each of the rest has its own event instead.
    Plain,
    Move,
    Restore,
    Theft,
    Upgrade,
}

pub const SCENARIOS: [Scenario; 6] = [
    Scenario::Contention,
    Scenario::Plain,
    Scenario::Move,
    Scenario::Restore,
    Scenario::Theft,
    Scenario::Upgrade,
];
const MOST_FORGERIES: usize = 12;

pub struct Plot {
    pub scenario: Scenario,
    /// The first ballot of the era that the restore, revocation or upgrade begins.
    pub new_era: Ballot,
    pub era_began: Option<Time>,
    /// When a quorum first had both watermarks and horizons in that era.
    pub era_completed: Option<Time>,
    /// How many writes had been signed by then.
    pub signed_by_then: usize,
    pub oldest_copy: Time,
    pub copies: Vec<Option<Disk>>,
    /// The floor of a restore that lowered a horizon below a dropped write, so that older values may return.
    pub lowered_floor: Option<Ballot>,
    /// An undetected old disk ended a merge from all members below what it had once endorsed.
    is_endorsement_unbacked: bool,
    /// The operator ended that stall. Only liveness is checked from then on.
    pub is_restored_in_place: bool,
}

impl Plot {
    pub fn new(scenario: Scenario, world: &mut World) -> Self {
        let is_upgrade = scenario == Scenario::Upgrade;
        let era = if is_upgrade { legacy::write_old_records(world) } else { 2 };
        world.running_in(1).for_each(|at| world.replicas[at].status = Status::Joining);
        Self {
            scenario,
            new_era: Ballot::start_of(era),
            era_began: is_upgrade.then(|| world.cx.instant()),
            era_completed: None,
            signed_by_then: 0,
            oldest_copy: NEVER,
            copies: vec![None; world.honest],
            lowered_floor: None,
            is_endorsement_unbacked: false,
            is_restored_in_place: false,
        }
    }

    pub fn advance(&mut self, world: &mut World, replica: usize) {
        match self.scenario {
            Scenario::Plain if world.cx.rng.percent(5) => world.cx.is_overridden ^= true,
            Scenario::Move if world.cx.now > 20 => advance_move(world, replica),
            Scenario::Restore if self.era_began.is_none() => self.copy_or_restore(world),
            Scenario::Theft if self.era_began.is_none() && world.cx.rng.percent(15) => {
                self.revoke(world)
            }
            Scenario::Theft => forge(world),
            _ => {}
        }
    }

    /// The operator and the owner finish what they have begun.
    pub fn conclude(&mut self, world: &mut World) {
        match self.scenario {
            Scenario::Plain => world.cx.is_overridden = false,
            Scenario::Move if world.map != Move::NotBegun => {
                world.running_in(0).for_each(|at| advance_move(world, at))
            }
            Scenario::Theft if self.era_began.is_none() => self.revoke(world),
            _ => {}
        }
    }

    pub fn observe(&mut self, world: &mut World) {
        self.is_endorsement_unbacked |=
            world.replicas.iter().zip(&world.cx.signed.endorsements).any(|(replica, own)| {
                let Disk { watermark, endorsed, .. } = replica.disk;
                watermark < endorsed
                    && own
                        .iter()
                        .any(|it| watermark < it.watermark && it.watermark >= world.cx.restored_at)
            });
        let has_horizon = |&at: &usize| {
            let Disk { watermark, horizon, .. } = world.replicas[at].disk;
            let has_watermark = watermark >= self.new_era || world.cx.is(CompleteOnHorizonAlone);
            world.replicas[at].status == Status::Voting
                && horizon.ballot >= self.new_era
                && has_watermark
        };
        let is_waiting = self.era_began.is_some() && self.era_completed.is_none();
        if is_waiting && world.running_in(0).filter(has_horizon).count() >= world.honest_quorum() {
            trace!(world.cx, "the new era is complete");
            (self.era_completed, self.signed_by_then) =
                (Some(world.cx.instant()), world.cx.signed.writes.len());
        }
    }

    /// The one case in which the design lets a key stall until the operator acts.
    pub fn excuse(&self) -> Option<&'static str> {
        self.is_endorsement_unbacked
            .then_some("allowed stalls: an undetected old disk lost an endorsement")
    }

    /// The operator gives the restore command, but leaves every disk as it is.
    pub fn restore_in_place(&mut self, world: &mut World) {
        self.is_restored_in_place = true;
        world.clients.iter_mut().for_each(|client| client.give_up(&mut world.cx));
        let disks = world.active().into_iter().map(|at| world.replicas[at].disk);
        let floor = disks.filter(|it| !it.is_lost).map(|it| it.watermark).min().unwrap_or_default();
        let era = Ballot::start_of(3);
        (world.cx.floor, world.cx.restored_at, world.cx.signed.ceiling) = (floor, era, era);
        world.cx.hurried = era;
        for replica in &mut world.replicas {
            replica.enter_restored_era(&world.cx);
            replica.restart(&world.cx);
        }
    }

    fn revoke(&mut self, world: &mut World) {
        trace!(world.cx, "the owner revokes the thief");
        world.cx.count("revocations");
        self.era_began = Some(world.cx.instant());
        if !world.cx.is(RevokeKeepsEra) {
            (world.cx.signed.ceiling, world.cx.hurried) = (self.new_era, self.new_era);
            world.clients.iter_mut().for_each(|client| client.ceiling = self.new_era);
            world.replicas[0].seal_at(self.new_era);
        }
    }

    fn copy_or_restore(&mut self, world: &mut World) {
        let Some(copies) = self.copies.iter().copied().collect::<Option<Vec<Disk>>>() else {
            return self.copy(world);
        };
        // As today, a member counts as lost if its peers know a later incarnation of it.
        let is_lost = |at: usize| copies.iter().any(|other| other.known[at] > copies[at].known[at]);
        if (0..world.honest).filter(|&at| is_lost(at)).count() > world.cx.f
            || world.cx.rng.percent(50)
        {
            return;
        }
        world.cx.count("restores");
        world.clients.iter_mut().for_each(|client| client.give_up(&mut world.cx));
        self.era_began = Some(world.cx.instant());
        if !world.cx.is(RestoreKeepsEra) {
            (world.cx.restored_at, world.cx.signed.ceiling) = (self.new_era, self.new_era);
            world.cx.hurried = self.new_era;
        }
        // A liar may report a lower watermark than any honest copy has.
        let lowest = copies.iter().map(|it| it.watermark).min().unwrap_or_default();
        let any = world.cx.rng.below(world.cx.signed.writes.len());
        let floor =
            if world.cx.rng.percent(25) { lowest.min(world.cx.ballot(any)) } else { lowest };
        trace!(world.cx, "the operator signs the floor {floor:?}");
        if copies.iter().any(|it| it.horizon.ballot > floor) {
            world.cx.count("restores that lowered a horizon");
            self.lowered_floor =
                Some(floor).filter(|&it| Some(it) <= world.cx.history.highest_dropped);
        }
        (world.cx.floor, self.is_endorsement_unbacked) = (floor, false);
        for (at, &disk) in copies.iter().enumerate() {
            trace!(world.cx, "replica {at} is restored to {disk:?}");
            let replica = &mut world.replicas[at];
            replica.restore(disk, &world.cx);
            if is_lost(at) {
                world.last_incarnation += 1;
                replica.reboot(replica.disk, world.last_incarnation, &world.cx);
            }
        }
    }

    fn copy(&mut self, world: &mut World) {
        for at in 0..world.honest {
            if self.copies[at].is_some()
                || world.replicas[at].status != Status::Voting
                || world.cx.rng.percent(40)
            {
                continue;
            }
            trace!(world.cx, "the disk of replica {at} is copied");
            self.copies[at] = Some(world.replicas[at].disk);
            if self.oldest_copy == NEVER {
                self.oldest_copy = world.cx.instant();
            }
        }
    }
}

/// The operator signs the next map if it may, and an old owner learns the latest.
fn advance_move(world: &mut World, replica: usize) {
    let ready =
        world.running_in(1).filter(|&at| world.replicas[at].status == Status::Ready).count();
    match world.map {
        Move::NotBegun => world.map = Move::Copying,
        Move::Copying if ready >= world.honest_quorum() || world.cx.is(SwitchEarly) => {
            world.map = Move::Switched;
            world.cx.count("moves");
            for at in world.running_in(1) {
                (world.replicas[at].status, world.replicas[at].pass) =
                    (Status::Ready, Tally::default());
                // The new group's other slots have kept up with the namespace's ballots.
                let (replica, ballot) = (&mut world.replicas[at], world.cx.signed.ceiling);
                match world.cx.variant {
                    MoveSharesWatermark => replica.disk.watermark = ballot,
                    MoveSharesHorizon => {
                        replica.learn_horizon(Horizon { ballot, time: 0 }, &world.cx)
                    }
                    _ => {}
                }
            }
        }
        _ => {}
    }
    for at in world.running_in(0) {
        if (at == replica || world.cx.rng.percent(50)) && world.replicas[at].disk.map != world.map {
            trace!(world.cx, "replica {at} learns that the map is {:?}", world.map);
            world.replicas[at].disk.map = world.map;
        }
    }
}

/// The thief signs one or two writes at any ballot of its era, which may be that of another write.
fn forge(world: &mut World) {
    let (rng, signed) = (&mut world.cx.rng, &mut world.cx.signed);
    if signed.writes.iter().filter(|it| it.call.is_none()).count() > MOST_FORGERIES {
        return;
    }
    let other = rng.recent(signed.writes.len());
    let near = signed.writes[other].ballot;
    let usual = rng.pick(&[near.counter, near.counter + 3, world.cx.now, world.cx.now + 20_000]);
    let counter = if rng.percent(10) { Ballot::LAST_COUNTER } else { usual };
    let fresh = Ballot {
        counter,
        writer: near.writer,
        step: rng.pick(&[0, 1, 1000]),
        ..Ballot::start_of(1)
    };
    let ballot = if near.era == 1 && rng.percent(20) { near } else { fresh };
    for _ in 0..rng.pick(&[1, 1, 2]) {
        plant(world, ballot, other);
    }
}

/// The thief signs a write and its commit mark, and sends the write to some members.
fn plant(world: &mut World, ballot: Ballot, parent: Id) {
    let cx = &mut world.cx;
    if cx.signed.writes.iter().any(|it| it.ballot == ballot) {
        cx.count("forged writes that share a ballot");
    }
    let value = Value {
        tag: 1000 + cx.signed.writes.len() as u32,
        deadline: cx.rng.pick(&[NEVER, NEVER, cx.now + 30]),
    };
    let (value, is_blind) = (cx.rng.percent(75).then_some(value), cx.rng.percent(50));
    let (discard_time, trail) =
        (cx.discard_time(value, 0).filter(|_| cx.rng.percent(90)), vec![parent]);
    let id = cx.signed.sign(Write {
        ballot,
        origin: ballot,
        value,
        discard_time,
        is_blind,
        trail,
        call: None,
    });
    cx.signed.marks.extend((!cx.variant.forwards_votes()).then_some(id));
    cx.signed.prepares.push(ballot);
    trace!(world.cx, "the thief signs {id}: {:?}", world.cx.write(id));
    for to in world.running_in(0) {
        if world.cx.rng.percent(35) {
            world.deliver(Request::Accept(id), to);
        }
    }
}
