//! The owner's side of checkpoints. It takes the liars to agree with it, so that it goes on with
//! the fewest honest answers that a real owner might.

use std::collections::{BTreeMap, BTreeSet};

use quorate_protocol::fact::Fact;
use quorate_protocol::map::SlotSet;
use quorate_protocol::rotation::{Carried, Checkpoint, Decree, Ticket};
use quorate_protocol::wire::Request;

use super::OWNER;
use crate::sim::world::World;

/// What honest servers have told the owner, by index.
#[derive(Default)]
pub struct Reports {
    answers: BTreeMap<usize, (Ticket, Checkpoint)>,
    /// Those that it had before it listed the keys.
    tickets: Vec<Ticket>,
}

impl Reports {
    pub fn hear(&mut self, server: usize, ticket: Ticket, checkpoint: &Checkpoint) {
        self.answers.insert(server, (ticket, checkpoint.clone()));
    }
}

impl World {
    fn tell_servers(&mut self, decree: &Decree, carried: Option<Carried>) {
        let credential = self.users[OWNER].credential.clone();
        let visitor = self.oracle.tick();
        for index in Vec::from_iter(self.servers.keys().copied()) {
            let is_reached = self.plan.directed || self.env.chance(0.8);
            if is_reached && !self.rotator().unreachable.contains(&index) {
                let ask =
                    Request::Checkpoint { namespace: decree.namespace, carried: carried.clone() };
                let offer = Request::Learn(Fact::Rotation(decree.clone()));
                let revocation = self.rotator().revocation.clone().map(Request::Learn);
                self.visit(
                    index,
                    (visitor, &credential),
                    revocation.into_iter().chain([offer, ask]),
                );
            }
        }
    }

    /// Whether every group has a quorum of liars and of members whose answer `counts`.
    fn has_quorums(&mut self, counts: impl Fn(&Checkpoint, &SlotSet) -> bool) -> bool {
        let map = self.operator.map().clone();
        let liars = self.servers.iter().filter(|(_, server)| server.liar);
        let liars: BTreeSet<usize> = liars.map(|(&index, _)| index).collect();
        let answers = &self.rotator().reports.answers;
        map.layout.groups.values().all(|members| {
            let slots = map.layout.slots_of(members[0]);
            let agrees = |index: &usize| {
                liars.contains(index)
                    || answers.get(index).is_some_and(|(_, at)| counts(at, &slots))
            };
            members.iter().map(|node| node.0 as usize).filter(agrees).count() >= map.quorum()
        })
    }

    /// Asks for tickets. Returns whether it has enough.
    pub(super) fn survey(&mut self, decree: &Decree) -> bool {
        if !self.has_quorums(|_, _| true) {
            self.tell_servers(decree, None);
            return false;
        }
        let Reports { answers, tickets } = &mut self.rotator().reports;
        *tickets = std::mem::take(answers).into_values().map(|(ticket, _)| ticket).collect();
        true
    }

    /// Reports that every slot is carried into `generation`. Returns whether enough have recorded that.
    pub(super) fn report_carried(&mut self, decree: &Decree, generation: u32) -> bool {
        let tickets = self.rotator().reports.tickets.clone();
        let is_recorded =
            self.has_quorums(|checkpoint, slots| checkpoint.covers(slots, generation));
        if !is_recorded {
            let slots = SlotSet::from_fn(|_| true);
            self.tell_servers(decree, Some(Carried { generation, slots, tickets }));
        }
        is_recorded
    }
}
