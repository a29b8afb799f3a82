//! Hands commands to other gateways.
//!
//! The gateway that took a command is its `origin`, and the one that runs it is its `agent`. A `link` joins
//! the two while they have the same writer's credential, and a `lease` on it.
//!
//! A write of a `hot` key goes as an `errand` to that key's *home*, where its `host` merges it with the other
//! gateways'. `homes` chooses that among the gateways in the `roster` that pass its `checks`, by their `share`s. See journal/homes.md.
//!
//! With `--peers`, each get also goes to the gateway that serves its key's group, so that each group has few
//! clients, with much to batch. That is off by default, because with few groups the extra hop only adds
//! latency. Turn it on with tens of groups. See journal/routing.md.

mod agent;
mod checks;
mod errand;
mod homes;
mod host;
mod hot;
mod link;
mod origin;
mod patience;
mod pipe;
mod resolver;
mod roster;
mod share;
#[cfg(test)]
mod tests;

use std::io;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use quorate_client::{Client, Id, Provenance};
use quorate_engine::composite::Effect;
use quorate_protocol::crypto::encode;
use quorate_protocol::time::Micros;
use quorate_protocol::wire::kind_and_id;
use tokio::time::{Interval, MissedTickBehavior, interval};

pub(crate) use self::agent::Agent;
pub(crate) use self::homes::Homes;
pub(crate) use self::origin::Origin;
use self::pipe::Message;
use self::share::Share;
use crate::action::Value;
use crate::batch::Item;
use crate::clients::Current;
use crate::guest::Question;
use crate::lease::Lease;
use crate::order::Write;
use crate::outcome::{Failure, Outcome};
use crate::reading::Reading;
use crate::transaction::Packed;

/// Links are part of the [wire](quorate_protocol::wire::VERSION), and have its version.
const PROTOCOL: &str = "quorate/7/forward";
/// A write runs at its origin if its request or its replies have more bytes than this. The largest wave just fits.
const MAX_FORWARDED: usize = quorate_client::MAX_VALUE;
/// An update runs at its origin if it stores a larger value than this, since consents would queue behind those. So it
/// does if it finds one, since each update at a home copies and decodes its key. A list that is larger soon spills.
const MAX_UPDATED: usize = 16 << 10;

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
    fn tick(&self) -> Duration {
        self.timeout / 32
    }

    /// A pause of this process counts as one tick, so that it is not taken for the peer's silence.
    fn ticks(&self) -> Interval {
        let mut ticks = interval(self.tick());
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        ticks
    }

    fn client(&self) -> Client {
        self.clients.borrow().all[0].clone()
    }

    /// Fails once a link that was made with the `clients` last seen must end.
    fn check_link(&self) -> io::Result<()> {
        // The peer has proved only the old credential, which may be revoked next.
        if self.clients.has_changed().unwrap_or(true) {
            return Err(io::Error::other("this gateway's credential or map file has changed"));
        }
        self.lease.check()
    }
}

/// What an origin sends.
#[derive(BorshSerialize, BorshDeserialize)]
enum Request {
    Get(u32, Bytes),
    /// A job with its number, and the microseconds that it has left.
    Run(u64, Micros, Job),
    /// Answers the oldest question that has no answer.
    Consent(bool),
    Ping,
    /// Stands for a request or a job that a later release has added, and ends as [`Finish::Unsupported`]. It stays
    /// last. A new kind goes just before it, and begins with a job's number.
    Unknown(u64),
}

impl Message for Request {
    /// A job may be new in any part, such as in the name of a command.
    fn stand_in(body: &[u8]) -> Option<Self> {
        const RUN: u8 = 1;
        let (kind, number) = kind_and_id(body)?;
        let unknown = Self::Unknown(number);
        (kind == RUN || kind >= encode(&unknown)[0]).then_some(unknown)
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Job {
    Write {
        /// The hot key by which it was sent, if any.
        hot: Option<Id>,
        caller: Write,
        work: Work,
    },
    Resolve(Effect),
    /// Reads the clocks of these keys' groups.
    Check(Vec<Bytes>),
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Work {
    Update { key: Bytes, items: Vec<Item>, must_write: bool, reading: Option<Reading> },
    Transact(Packed),
}

/// What an agent sends.
#[derive(BorshSerialize, BorshDeserialize)]
enum Response {
    /// Opens a link, with the agent's nonce.
    Hello(u64),
    Ended(u32, Ending),
    Question(Question),
    Finished(u64, Finish),
    /// Several gateways write these keys.
    Hot(Vec<Id>),
    Pong,
    /// The agent takes these keys from now on, and before this all.
    Share(Share),
}

impl Message for Response {}

/// How a get has ended.
#[derive(BorshSerialize, BorshDeserialize)]
enum Ending {
    Found(Option<Value>, Option<Provenance>),
    /// The origin should run the get itself.
    Declined,
}

/// How a job has ended.
#[derive(BorshSerialize, BorshDeserialize)]
enum Finish {
    /// The effect has succeeded that the origin last consented to, or asked about.
    Committed,
    /// It has these replies, and has written nothing.
    Read(Vec<Outcome>),
    /// It is not applied, and never will be.
    Failed(Failure),
    /// The same, for a cause that need not stop the origin from running it.
    Declined,
    /// Only resolving can tell whether an effect that had consent has succeeded.
    Unknown,
    /// The agent's release does not know the job, and so has run none of it.
    Unsupported,
    /// It is not applied, since its origin was late with some consent. It may be sent again.
    Dismissed,
}
