//! The end of a history, which checks liveness. Honest messages all arrive, and f members lie or are silent for ever.

use crate::client::Phase;
use crate::context::trace;
use crate::history::{Kind, Outcome};
use crate::liar::HIGHEST;
use crate::replica::{Request, Status};
use crate::safety;
use crate::scenario::Plot;
use crate::signed::{ABSENT, NEVER};
use crate::tally::{Move, Tally};
use crate::world::{Asker, Conduct, World};

const READER: usize = 0;
const WRITER: usize = 1;
const PATIENCE: usize = 25;

pub struct Calm<'a> {
    pub world: &'a mut World,
    pub plot: &'a mut Plot,
}

impl Calm<'_> {
    pub fn check(&mut self) -> Result<(), &'static str> {
        trace!(self.world.cx, "the faults stop");
        self.plot.conclude(self.world);
        // A client with a wrong clock is refused at a deadline, as today.
        self.world.clients.iter_mut().for_each(|client| client.clock_error = 0);
        let do_writers_crash = self.world.cx.rng.percent(50);
        if do_writers_crash {
            self.world.clients[WRITER..]
                .iter_mut()
                .for_each(|client| client.give_up(&mut self.world.cx));
        }
        if let Err(stall) = self.recover(do_writers_crash) {
            self.world.cx.count(self.plot.excuse().ok_or(stall)?);
            safety::check(self.plot, &self.world.cx)?;
            self.plot.restore_in_place(self.world);
            self.recover(true)?;
        }
        self.reclaim()
    }

    fn recover(&mut self, did_writers_crash: bool) -> Result<(), &'static str> {
        self.finish_merges()?;
        self.world.running = self.world.cx.quorum();
        self.world.conduct =
            self.world.cx.rng.pick(&[Conduct::Silent, Conduct::Silent, Conduct::Lying]);
        trace!(self.world.cx, "the liars are {:?} from now on", self.world.conduct);
        self.read_without_overwriting(did_writers_crash)
    }

    /// A merge needs 2f+1 other voters, so liars must answer until there are that many without them.
    fn finish_merges(&mut self) -> Result<(), &'static str> {
        for _ in 0..PATIENCE {
            let world = &mut *self.world;
            let voters = |group| {
                world
                    .running_in(group)
                    .filter(|&at| world.replicas[at].status == Status::Voting)
                    .count()
            };
            if world.map != Move::Copying && voters(world.owners()) == world.running {
                return Ok(());
            }
            let is_merging =
                world.running_in(1).any(|at| world.replicas[at].status == Status::Merging);
            let needs_liars =
                voters(0) < world.cx.quorum() || is_merging && voters(1) < world.cx.quorum();
            world.conduct = if needs_liars { Conduct::Helpful } else { Conduct::Silent };
            self.plot.conclude(self.world);
            self.repair(true);
        }
        Err("STALL: a merge never ends")
    }

    fn read_without_overwriting(&mut self, did_writers_crash: bool) -> Result<(), &'static str> {
        if !(WRITER..self.world.clients.len()).all(|at| self.finish_with_repair(at)) {
            return Err("STALL: a writer's call never ends");
        }
        self.world.clients[READER].give_up(&mut self.world.cx);
        self.world.clients[READER].begin(Kind::Get, false, &mut self.world.cx);
        let has_ended = self.finish_with_repair(READER);
        self.world.cx.count(match (did_writers_crash, has_ended) {
            (true, true) => "read-only gets after all writers crashed: ended",
            (true, false) => "read-only gets after all writers crashed: waited for a writer",
            (false, true) => "read-only gets after the writers finished: ended",
            (false, false) => "read-only gets after the writers finished: waited for a writer",
        });
        let owners = self.world.running_in(self.world.owners());
        let ceiling =
            owners.clone().map(|at| self.world.replicas[at].disk.ceiling).max().unwrap_or_default();
        if !self.repair_until(|world| {
            owners.clone().all(|at| world.replicas[at].disk.watermark >= ceiling)
        }) {
            return Err("STALL: the watermark stops");
        }
        let hurried = self.world.cx.hurried.min(ceiling);
        if !self.repair_until(|world| {
            owners.clone().all(|at| world.replicas[at].disk.horizon.ballot >= hurried)
        }) {
            return Err("STALL: a hurried era never completes");
        }
        if !self.finish_with_repair(READER) {
            return Err("STALL: a get waits although a writer is connected");
        }
        Ok(())
    }

    fn reclaim(&mut self) -> Result<(), &'static str> {
        let expiring = Kind::Put { deadline: self.world.cx.now + 20 };
        let last = self.world.cx.rng.pick(&[Kind::Delete, Kind::Delete, expiring]);
        if !self.call(WRITER, last) {
            return Err("STALL: the key can't be overwritten");
        }
        self.world.cx.now += 400;
        let owners = self.world.running_in(self.world.owners());
        // A drop is due only once the faulty members claim the watermark. They need give no other help.
        for replica in &mut self.world.replicas[owners.clone()] {
            (self.world.running..self.world.cx.members())
                .for_each(|it| replica.note_watermark(it, u8::MAX, HIGHEST));
        }
        if !self
            .repair_until(|world| owners.clone().all(|at| world.replicas[at].disk.top == ABSENT))
        {
            return Err("STALL: a dead key is never dropped");
        }
        let write = self.world.cx.rng.pick(&[Kind::Update, Kind::Put { deadline: NEVER }]);
        let is_usable = self.call(WRITER, write) && self.call(READER, Kind::Get);
        is_usable.then_some(()).ok_or("STALL: a dropped key can't be used again")
    }

    fn call(&mut self, at: usize, kind: Kind) -> bool {
        self.world.clients[at].give_up(&mut self.world.cx);
        self.world.clients[at].begin(kind, false, &mut self.world.cx);
        self.finish_with_repair(at);
        !matches!(
            self.world.cx.history.calls[self.world.clients[at].call].outcome,
            Outcome::Unknown | Outcome::NotApplied
        )
    }

    /// A writer's get that finds nothing decided goes on as a settle. No other writer helps.
    fn finish_with_repair(&mut self, at: usize) -> bool {
        (0..5).any(|_| {
            if self.finish(at) {
                return true;
            }
            self.repair(false);
            if at != READER && matches!(self.world.clients[at].phase, Phase::Read) {
                self.world.clients[at].give_up(&mut self.world.cx);
                self.world.clients[at].begin(Kind::Settle, false, &mut self.world.cx);
            }
            false
        })
    }

    /// Gives the client a turn of several rounds. The liars answer first.
    fn finish(&mut self, at: usize) -> bool {
        let world = &mut *self.world;
        let owners = world.owners();
        if world.clients[at].group != owners {
            world.clients[at].change_group(owners);
        }
        for _ in 0..if at == READER { 1 } else { 6 } {
            let Some(request) = world.clients[at].request() else { break };
            let marks = world.cx.signed.marks.len();
            world.ask_liars(Asker::Client(at));
            for (member, to) in world.running_in(owners).enumerate() {
                if world.clients[at].request() == Some(request) {
                    world.ask(Asker::Client(at), member);
                    world.clients[at].act(&mut world.cx);
                } else {
                    world.deliver(request, to);
                }
            }
            if let Some(&id) = world.cx.signed.marks.get(marks) {
                world.running_in(owners).for_each(|to| _ = world.deliver(Request::Mark(id), to));
            }
            if world.clients[at].request() == Some(request) {
                world.clients[at].time_out(&mut world.cx);
            }
        }
        world.clients[at].is_idle()
    }

    fn repair_until(&mut self, is_done: impl Fn(&World) -> bool) -> bool {
        (0..PATIENCE).any(|_| {
            self.repair(true);
            is_done(self.world)
        })
    }

    /// Every replica relays its top, seals, makes a pass and endorses. One whose pass fell short offers the key.
    fn repair(&mut self, is_writer_connected: bool) {
        let world = &mut *self.world;
        world.cx.now += 1;
        let (active, owners) = (world.active(), Vec::from_iter(world.running_in(world.owners())));
        for &from in &owners {
            let top = world.replicas[from].disk.top;
            for &to in &owners {
                if world.replicas[to].disk.top != top {
                    world.deliver(Request::Accept(top), to);
                }
            }
        }
        for &at in &active {
            let ceiling = world.replicas[at].disk.ceiling;
            world.replicas[at].seal_at(ceiling);
            world.send_receipts(at, 100);
        }
        let lowest_seal = owners.iter().map(|&at| world.replicas[at].seal).min();
        let mut offer = None;
        for &at in &active {
            world.replicas[at].pass = Tally::default();
            world.ask_liars(Asker::Replica(at));
            (0..world.running).for_each(|member| world.ask(Asker::Replica(at), member));
            if world.end_pass(at, false) < lowest_seal
                && (world.owners() == 0 || owners.contains(&at))
            {
                offer = offer.max(Some(world.replicas[at].disk.ceiling));
            }
            world.endorse(at);
        }
        if let Some(horizon) = world.certify(&owners[..world.cx.quorum()], true) {
            owners.iter().for_each(|&at| world.replicas[at].learn_horizon(horizon, &world.cx));
        }
        self.plot.observe(world);
        if let Some(ceiling) = offer.filter(|_| is_writer_connected) {
            let writer = &mut world.clients[WRITER];
            writer.ceiling = writer.ceiling.max(ceiling);
            if writer.is_idle() || matches!(writer.phase, Phase::Read) {
                writer.give_up(&mut world.cx);
                writer.begin(Kind::Settle, false, &mut world.cx);
            }
            self.finish(WRITER);
        }
    }
}
