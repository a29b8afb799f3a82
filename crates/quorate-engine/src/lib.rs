//! The client's state machine, and the calls that are made of its gets and writes. It does no I/O.

pub mod changes;
pub mod client;
pub mod composite;
pub mod envelope;
pub mod error;
pub mod listing;
pub mod transactions;
