//! Forwards each operation to the gateway that serves its key's group.
//!
//! A gateway that talks to many groups has little to batch for each, and the replicas then spend their
//! time on packets. Forwarding gives each group few clients. It is off unless `--peers` is given,
//! because with few groups the extra hop only adds latency, and because gateways must take each
//! other's answers on trust. Turn it on with tens of groups. See journal/routing.md.
//!
//! The gateway that took the command is its `origin`, and the one that runs it is its `agent`. The
//! protocol knows nothing of this: a write runs on one client, and is never taken back.

mod agent;
mod link;
mod origin;
mod pipe;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use quorate_client::Provenance;
use quorate_protocol::time::Micros;

pub(crate) use self::agent::Agent;
pub(crate) use self::origin::Origin;
use crate::action::{Action, Value};

/// Gateways of different releases don't link, and each then talks to the replicas itself.
const PROTOCOL: &str = concat!("quorate-forward/", env!("CARGO_PKG_VERSION"));

#[derive(BorshSerialize, BorshDeserialize)]
struct Request {
    id: u32,
    key: Bytes,
    call: Call,
    /// On the wall clock, so that an agent that was paused does not run a write long afterwards.
    deadline: Micros,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Call {
    Get,
    Settle,
    Put(Option<Value>),
    Update(Vec<Action>),
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Response {
    /// Opens a link, with a random number by which a gateway knows itself.
    Hello(u64),
    Ended(u32, Ending),
    /// The agent is still at work.
    Alive,
    /// The agent wants no more requests, and answers those that still come.
    Closing,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Ending {
    Found(Option<Value>, Option<Provenance>),
    Failed {
        outcome_unknown: bool,
        cause: String,
    },
    /// It has changed nothing, and the origin should run it itself.
    Declined,
}
