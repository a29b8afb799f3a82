//! The replica's state machine.
#![allow(missing_docs, unused_variables)]

pub mod acceptor;
mod api;
pub mod pass;

pub use api::*;

use crate::crypto::PublicKey;
use crate::map::Map;
use crate::status::Status;
use crate::storage::{Commit, Storage};
use crate::time::{Micros, Now};

pub struct Replica<S>(S);

pub fn format(key: &PublicKey, map: Option<&Map>) -> Commit {
    todo!()
}

impl<S: Storage> Replica<S> {
    pub fn start(
        now: Now,
        config: Config,
        storage: S,
        disk: Disk,
    ) -> Result<(Self, Marker), StartError> {
        todo!()
    }
}

impl<S: Storage> Machine for Replica<S> {
    fn handle(&mut self, now: Now, event: Event) {
        todo!()
    }
    fn poll(&mut self, now: Now, outputs: &mut Vec<Output>) {
        todo!()
    }
    fn next_wake(&self) -> Micros {
        todo!()
    }
    fn status(&self) -> Status {
        todo!()
    }
    fn map(&self) -> &Map {
        todo!()
    }
}

pub struct IdentityNote;
impl IdentityNote {
    pub fn decode(value: &[u8]) -> Option<Self> {
        todo!()
    }
    pub fn descends_from(&self, earlier: &Self, position: u64) -> bool {
        todo!()
    }
    pub fn into_unproven(self) -> Vec<u8> {
        todo!()
    }
}
