//! The client's state machine.

mod api;

pub use api::*;

use crate::map::{Map, NodeId};
use crate::record::Id;
use crate::time::{Micros, Now};

/// Runs operations against the replicas.
pub struct Client<C>(C, Map);

#[allow(unused_variables, clippy::todo)]
impl<C: Cipher> Client<C> {
    /// A client with no session yet. It dials a group when it first needs it.
    pub fn new(config: Config, cipher: C) -> Self {
        Self(cipher, config.map)
    }

    /// Begins an operation, which ends by `deadline` on the steady clock.
    pub fn submit(
        &mut self,
        now: Now,
        token: Token,
        id: Id,
        operation: Operation,
        deadline: Micros,
    ) {
        todo!()
    }

    /// Takes in an event.
    pub fn handle(&mut self, now: Now, event: Event) {
        todo!()
    }

    /// Does the work that is batched or due, and appends what the driver must do to `outputs`.
    /// Call it after each burst of calls to the others, and at [`Client::next_wake`].
    pub fn poll(&mut self, now: Now, outputs: &mut Vec<Output>) {
        todo!()
    }

    /// When to poll if nothing else happens, on the steady clock.
    pub fn next_wake(&self) -> Option<Micros> {
        todo!()
    }

    /// The newest map that it knows.
    pub fn map(&self) -> &Map {
        &self.1
    }

    /// What it thinks of each replica that it has dialled.
    pub fn reputations(&self) -> Vec<(NodeId, Reputation)> {
        todo!()
    }

    /// Its totals.
    pub fn counters(&self) -> Counters {
        todo!()
    }
}
