//! The library that applications use.
//!
//! A [`Client`] encrypts and signs, and talks to the replicas directly. It runs on its own thread,
//! so its futures work under any async runtime, or with none.

pub mod admin;
pub mod keys;

mod client;
mod config;
mod driver;
mod envelope;
mod error;
mod link;
mod multi_get;
mod pending;
mod seal;

pub use client::{Change, Client};
pub use config::{ClientConfig, Options, Tuning};
pub use error::{Error, OpenError, Reason};
pub use multi_get::MultiGet;
pub use pending::{Pending, Updated};
pub use quorate_net::Traffic;
pub use quorate_protocol::certificate::Certificate;
pub use quorate_protocol::client::{Cause, Counters, Obstacle, Reputation};
pub use quorate_protocol::record::{MAX_NAME, MAX_VALUE};
pub use quorate_protocol::wire::{Denial, Refusal};
