//! The operations that one client of a trial submits.

use quorate_engine::client::{Client, Operation, Token};
use quorate_protocol::crypto::{Digest, HashDomain};
use quorate_protocol::record::Id;
use quorate_protocol::time::{Micros, Now, SECOND};

use crate::bench::workload::{Step, Steps};
use crate::sim::values::Transparent;

const DEADLINE: Micros = 5 * SECOND;
/// What sealing and the key's name add to a value.
const OVERHEAD: usize = 60;

/// An operation that has been submitted.
pub struct Flight {
    pub kind: &'static str,
    pub key: u32,
    pub due: Micros,
    /// How long it took, if it has succeeded.
    pub took: Option<Micros>,
    then_swap: bool,
}

pub struct Load {
    /// By token.
    pub flights: Vec<Flight>,
    pub in_flight: usize,
    steps: Steps,
    value: Vec<u8>,
}

impl Load {
    pub fn new(steps: Steps, value_bytes: usize) -> Self {
        let value = vec![0; value_bytes + OVERHEAD];
        Self { flights: Vec::new(), in_flight: 0, steps, value }
    }

    fn submit(&mut self, client: &mut Client<Transparent>, now: Now, flight: Flight) {
        let value = self.value.clone();
        let operation = match flight.kind {
            "get" => Operation::Get,
            "put" => Operation::put(value),
            _ => Operation::update(move |_| Some(value.clone())),
        };
        let digest = Digest::of(HashDomain::Checked, &flight.key);
        let id = Id(*digest.0.first_chunk().expect("a digest is longer than an id"));
        client.submit(now, self.flights.len() as Token, id, operation, now.steady + DEADLINE);
        self.flights.push(flight);
        self.in_flight += 1;
    }

    pub fn preload(&mut self, client: &mut Client<Transparent>, now: Now, key: u32) {
        self.submit(client, now, Flight { kind: "put", key, due: 0, took: None, then_swap: false });
    }

    /// Submits the workload's next step, and says how many operations that stands for.
    pub fn draw(&mut self, client: &mut Client<Transparent>, now: Now, due: Micros) -> u64 {
        let (key, step) = (self.steps.index(), self.steps.step());
        let kind = if step == Step::Put { "put" } else { "get" };
        let then_swap = step == Step::GetThenSwap;
        self.submit(client, now, Flight { kind, key, due, took: None, then_swap });
        1 + u64::from(then_swap)
    }

    pub fn land(
        &mut self,
        client: &mut Client<Transparent>,
        now: Now,
        token: Token,
        succeeded: bool,
    ) {
        self.in_flight -= 1;
        let flight = &mut self.flights[token as usize];
        flight.took = succeeded.then_some(now.steady - flight.due);
        if flight.then_swap {
            let (key, due) = (flight.key, now.steady);
            self.submit(
                client,
                now,
                Flight { kind: "swap", key, due, took: None, then_swap: false },
            );
        }
    }
}
