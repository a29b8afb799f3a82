//! What clients and replicas act on: links that keep their order, timers and the ledger.

use super::ledger::Ledger;
use super::message::{Ballot, Reply, Request};
use super::scenario::{Liars, MESSAGE_COST, Scenario};
use crate::agenda::{Agenda, Time};
use crate::network::{MEMBERS, QUORUM};
use crate::rng::Rng;

const LAGGARD: usize = 3;

pub enum Event {
    Request { client: usize, member: usize, request: Request },
    Reply { client: usize, member: usize, reply: Reply },
    Synced { member: usize, ballot: Ballot },
    LeaseEnded { member: usize, turn: u64 },
    Call { client: usize },
    Alarm { client: usize, alarm: u64 },
    Mishap,
}

pub struct Context {
    pub scenario: Scenario,
    pub agenda: Agenda<Event>,
    pub rng: Rng,
    pub ledger: Ledger,
    busy_until: [Time; MEMBERS],
    last_request: Vec<[Time; MEMBERS]>,
    last_reply: Vec<[Time; MEMBERS]>,
}

impl Context {
    pub fn new(scenario: Scenario) -> Self {
        let links = vec![[0; MEMBERS]; scenario.writers + scenario.readers];
        Self {
            scenario,
            agenda: Agenda::new(),
            rng: Rng::new(scenario.seed),
            ledger: Ledger::default(),
            busy_until: [0; MEMBERS],
            last_request: links.clone(),
            last_reply: links,
        }
    }

    pub fn ask(&mut self, client: usize, member: usize, request: Request) {
        let arrival =
            (self.agenda.now + self.delay(client, member)).max(self.last_request[client][member]);
        self.last_request[client][member] = arrival;
        self.agenda.at(arrival, Event::Request { client, member, request });
    }

    pub fn ask_all(&mut self, client: usize, request: Request) {
        (0..MEMBERS).for_each(|member| self.ask(client, member, request));
    }

    pub fn reply(&mut self, member: usize, client: usize, reply: Reply) {
        let arrival =
            (self.charge(member) + self.delay(client, member)).max(self.last_reply[client][member]);
        self.last_reply[client][member] = arrival;
        self.agenda.at(arrival, Event::Reply { client, member, reply });
    }

    /// Adds one message to a member's work, and returns when it will have done all of that.
    pub fn charge(&mut self, member: usize) -> Time {
        self.busy_until[member] = self.idle_at(member) + MESSAGE_COST;
        self.busy_until[member]
    }

    pub fn idle_at(&self, member: usize) -> Time {
        self.busy_until[member].max(self.agenda.now)
    }

    fn delay(&mut self, client: usize, member: usize) -> Time {
        let Scenario { network, liars, lag, .. } = self.scenario;
        let round_trips_late = match member {
            LAGGARD => lag,
            QUORUM.. if liars == Liars::Late => 3,
            _ => 0,
        };
        network.one_way(client, member, &mut self.rng) + round_trips_late * network.round_trip / 2
    }
}
