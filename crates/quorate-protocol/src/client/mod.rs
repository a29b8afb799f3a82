//! The client's state machine.
#![allow(missing_docs, unused_variables)]

mod api;
mod operation;

use std::ops::RangeInclusive;
use std::sync::Arc;

pub use api::*;
pub use operation::*;

use crate::formats::era::EraCertificate;
use crate::map::{Map, NodeId};
use crate::record::Id;
use crate::rules::eras::Eras;
use crate::time::{Micros, Now};

pub struct Client<C>(C);

impl<C: Cipher> Client<C> {
    pub fn new(config: Config, cipher: C) -> Self {
        todo!()
    }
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
    pub fn submit_patiently(
        &mut self,
        now: Now,
        token: Token,
        id: Id,
        operation: Operation,
        deadlines: RangeInclusive<Micros>,
    ) {
        todo!()
    }
    pub fn handle(&mut self, now: Now, event: Event) {
        todo!()
    }
    pub fn receiving(&mut self, now: Now, node: NodeId) {
        todo!()
    }
    pub fn poll(&mut self, now: Now, outputs: &mut Vec<Output>) {
        todo!()
    }
    pub fn shut_until(&self) -> Option<Micros> {
        todo!()
    }
    pub fn next_wake(&self) -> Option<Micros> {
        todo!()
    }
    pub fn map(&self) -> &Map {
        todo!()
    }
    pub fn reputations(&self) -> Vec<(NodeId, Reputation)> {
        todo!()
    }
    pub fn counters(&self) -> Counters {
        todo!()
    }
    /// Takes in a certificate of its namespace, and passes it to every replica that it has a session to.
    /// Returns false if it does not prove itself.
    pub fn learn_era(&mut self, certificate: EraCertificate) -> bool {
        todo!()
    }
    /// The certificates that it knows.
    pub fn eras(&self) -> &Arc<Eras> {
        todo!()
    }
}
