//! Forwards each get to the gateway that serves its key's group.
//!
//! A gateway that talks to many groups has little to batch for each, and the replicas then spend their
//! time on packets. Forwarding gives each group few clients. It is off unless `--peers` is given,
//! because with few groups the extra hop only adds latency, and because gateways must take each
//! other's answers on trust. Turn it on with tens of groups. See journal/routing.md.
//!
//! The gateway that took the command is its `origin`, and the one that runs it is its `agent`. The
//! origin repeats any get that the agent does not finish. A write is never forwarded, since it could
//! then begin after its origin had answered or died.

mod agent;
mod lease;
mod link;
mod origin;
mod pipe;
#[cfg(test)]
mod tests;

use std::io;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use quorate_client::Provenance;

pub(crate) use self::agent::Agent;
pub(crate) use self::lease::Lease;
pub(crate) use self::origin::Origin;
use crate::action::Value;
use crate::clients::Current;

/// Gateways of different releases don't link, and each then talks to the replicas itself.
const PROTOCOL: &str = concat!("quorate-forward-gets/", env!("CARGO_PKG_VERSION"));

/// What both ends of a link need.
#[derive(Clone)]
pub(crate) struct Settings {
    pub(crate) clients: Current,
    pub(crate) lease: Lease,
    pub(crate) timeout: Duration,
    /// A random number by which a gateway knows itself.
    pub(crate) nonce: u64,
}

impl Settings {
    /// Fails once a link that was made with the `clients` last seen must end.
    fn check_link(&self) -> io::Result<()> {
        // The peer has proved only the old credential, which may be revoked next.
        if self.clients.has_changed().unwrap_or(true) {
            return Err(io::Error::other("this gateway's credential or map file has changed"));
        }
        self.lease.check()
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Request {
    id: u32,
    key: Bytes,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Response {
    /// Opens a link, with the agent's nonce.
    Hello(u64),
    Ended(u32, Ending),
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Ending {
    Found(Option<Value>, Option<Provenance>),
    /// The origin should run the get itself.
    Declined,
}
