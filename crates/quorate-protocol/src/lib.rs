//! Quorate's formats and state machines.
//!
//! Nothing here touches a socket, a disk or a clock. Events go in and actions come out, so the same
//! code runs in production and under the simulator's virtual time.

mod allowance;
pub mod audit;
mod bounded;
pub mod certificate;
pub mod changes;
pub mod client;
pub mod composite;
pub mod credential;
pub mod crypto;
pub mod envelope;
pub mod error;
pub mod fact;
pub mod formats;
pub mod incarnation;
pub mod limits;
pub mod listing;
pub mod map;
pub mod merkle;
pub mod offence;
pub mod placement;
pub mod quota;
pub mod record;
pub mod register;
pub mod replica;
pub mod rotation;
pub mod rules;
pub mod status;
pub mod storage;
pub mod time;
pub mod transactions;
pub mod verifier;
pub mod wire;

mod table;
