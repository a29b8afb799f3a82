//! The formats and rules that Quorate's clients and replicas share.
//!
//! `quorate-member` builds the replica's state machine on them, and `quorate-engine` the client's.
//! None of the three touches a socket, a disk or a clock. Events go in and actions come out, so the
//! same code runs in production and under the simulator's virtual time.

pub mod allowance;
pub mod audit;
mod bounded;
pub mod certificate;
pub mod credential;
pub mod crypto;
pub mod fact;
pub mod formats;
pub mod incarnation;
pub mod limits;
pub mod map;
pub mod merkle;
pub mod offence;
pub mod padding;
pub mod placement;
pub mod prefetch;
pub mod quota;
pub mod record;
pub mod register;
pub mod rotation;
pub mod rules;
pub mod slab;
pub mod status;
pub mod storage;
pub mod table;
pub mod time;
pub mod verifier;
pub mod wire;
