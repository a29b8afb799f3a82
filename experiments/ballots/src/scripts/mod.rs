//! Counterexamples to the mutations that random histories rarely catch. Run them with `cargo test`.

mod disks;
mod thieves;

use crate::liar::{HIGHEST, echo};
use crate::replica::{Disk, Replica, Request};
use crate::signed::{Ballot, Horizon, Id, NEVER, Value, Write};
use crate::tally::{Answer, Claim, Move, Tally};
use crate::variant::Variant;
use crate::world::{Asker, World};

const A: usize = 0;
const B: usize = 1;
const C: usize = 2;
const LIAR: usize = 3;

/// Three honest replicas with right clocks, and a liar.
struct Script(World);

impl Script {
    fn new(variant: Variant) -> Self {
        let mut world = World::new(variant, 1, 0, false);
        (world.honest, world.running) = (LIAR, LIAR);
        world.replicas.iter_mut().for_each(|replica| replica.clock_error = 0);
        Self(world)
    }

    fn sign(&mut self, counter: u32) -> Id {
        let value = Some(Value { tag: counter, deadline: NEVER });
        self.0.cx.signed.sign(Write { ballot: ballot(counter), value, ..Write::default() })
    }

    fn send(&mut self, request: Request, members: &[usize]) {
        members
            .iter()
            .for_each(|&to| assert!(self.0.deliver(request, to).is_some_and(|it| it.is_granted)));
    }

    fn lie(&self, top: Id) -> Answer {
        let blank = echo(Replica::default().answer(&self.0.cx), Move::NotBegun);
        let horizon = self.0.cx.signed.horizons[0];
        Answer { member: LIAR, top, claim: Claim::Final, watermark: HIGHEST, horizon, ..blank }
    }

    fn reboot(&mut self, at: usize, disk: Disk) {
        self.0.last_incarnation += 1;
        self.0.replicas[at].reboot(disk, self.0.last_incarnation, &self.0.cx);
    }

    fn seal(&mut self, members: &[usize], counter: u32) {
        members.iter().for_each(|&at| self.0.replicas[at].seal_at(ballot(counter)));
    }

    fn pass(&mut self, at: usize, peers: &[usize], liars_top: Id) {
        peers.iter().for_each(|&peer| self.0.ask(Asker::Replica(at), peer));
        let lie = Answer { known: self.0.replicas[at].pass.known, ..self.lie(liars_top) };
        self.0.replicas[at].hear(lie, &self.0.cx);
        self.0.end_pass(at, false);
    }

    /// The members raise their watermarks to the counter, and endorse them in a hurry. Nobody learns the horizon yet.
    fn advance(&mut self, members: &[usize], counter: u32, liars_top: Id) -> Horizon {
        self.seal(members, counter);
        self.0.cx.hurried = ballot(counter);
        for &at in members {
            self.pass(at, members, liars_top);
            self.0.endorse(at);
        }
        self.0.certify(members, true).unwrap_or_default()
    }

    fn show(&mut self, horizon: Horizon, members: &[usize]) {
        for &at in members {
            self.0.replicas[at].learn_horizon(horizon, &self.0.cx);
            self.0.replicas[at].drop_if_dead(&mut self.0.cx);
        }
    }

    fn read(&self, members: &[usize], liars_top: Id) -> Tally {
        let (mut tally, cx) = (Tally::default(), &self.0.cx);
        members.iter().for_each(|&at| tally.add(self.0.replicas[at].answer(cx), cx));
        tally.add(self.lie(liars_top), cx);
        tally
    }

    /// A prepare of these members could take the write as its parent, if the liar showed it.
    fn could_be_parent(&self, id: Id, members: &[usize]) -> bool {
        self.read(members, id).is_current(id, &self.0.cx)
    }
}

fn ballot(counter: u32) -> Ballot {
    Ballot { counter, writer: 1, ..Ballot::start_of(1) }
}

fn assert_only_mutation_fails(mutation: Variant, fails: impl Fn(Script) -> bool) {
    assert!(!fails(Script::new(Variant::Design)), "the design fails");
    assert!(fails(Script::new(mutation)), "{mutation:?} survives");
}
