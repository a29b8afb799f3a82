//! Faulty replicas, for testing that the honest ones and the clients outvote them.
//!
//! A [`Liar`] wraps a real replica and tampers with what it says. It does no I/O and draws all its
//! chances from a seed, so real processes and the simulator run the same liars. A [`Script`] says
//! which attack runs when, and against whom.

mod bounds;
mod catalog;
mod columns;
mod feeds;
mod garble;
mod liar;
mod memory;
mod outbox;
mod paxos;
mod reads;
mod scene;
mod script;
mod sessions;
mod tops;
mod votes;

pub use catalog::{AttackId, Lies};
pub use liar::{Liar, Plot};
pub use script::{Clients, Script, ScriptError, Step};
