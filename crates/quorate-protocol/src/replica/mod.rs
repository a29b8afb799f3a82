//! The replica's state machine.

mod api;

pub use api::*;

use crate::crypto::PublicKey;
use crate::map::Map;
use crate::status::Status;
use crate::storage::{Commit, Storage};
use crate::time::{Micros, Now};

/// Keeps records and votes on writes.
pub struct Replica<S>(S);

/// The first commit of a new server's store. Without it an empty store counts as a lost disk. It
/// proves nothing: the replica still merges before it votes.
#[allow(unused_variables, clippy::todo)]
pub fn format(key: &PublicKey) -> Commit {
    todo!()
}

#[allow(unused_variables, clippy::todo)]
impl<S: Storage> Replica<S> {
    /// Starts on a store whose contents are all durable. The driver must write the returned marker
    /// before it acts on any output.
    pub fn start(
        now: Now,
        config: Config,
        storage: S,
        disk: Disk,
    ) -> Result<(Self, Marker), StartError> {
        todo!()
    }
}

#[allow(unused_variables, clippy::todo)]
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
