//! The stores that the generator can load, behind one interface.

mod etcd;
mod gateway;
mod library;

use std::net::SocketAddr;
use std::path::PathBuf;

use futures_util::future::LocalBoxFuture;
use quorate_protocol::map::Map;
use quorate_protocol::record::Id;
use serde::{Deserialize, Serialize};

use super::data::Data;
use crate::history::{Action, Outcome, Value};

/// How to reach a store.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Address {
    Library {
        config: PathBuf,
        clients: u32,
    },
    /// `pipelines` is the connections to each gateway, or `None` for one to each slot.
    Gateway {
        gateways: Vec<SocketAddr>,
        /// Whether each process uses only one of them.
        dealt: bool,
        pipelines: Option<u32>,
    },
    Etcd {
        members: Vec<SocketAddr>,
        connections: u32,
    },
}

/// Something to do to one key.
#[derive(Clone, Copy, Debug)]
pub enum Request {
    Get,
    Put(Value),
    Delete,
    Swap {
        expected: Option<Value>,
        new: Value,
    },
    Increment,
    /// A transaction on five keys, which moves one unit to the account `to`. A ledger checks it, and no history.
    Transfer {
        to: u64,
        id: Value,
    },
    /// The wallet's script, which pays the key from the account `from`. A ledger checks it too.
    Payment {
        from: u64,
        id: Value,
    },
}

impl Request {
    /// The most that a history can say of it while it has no answer.
    pub fn unanswered(self) -> Action {
        match self {
            Self::Get | Self::Transfer { .. } | Self::Payment { .. } => Action::Get { found: None },
            Self::Put(value) | Self::Swap { new: value, .. } => Action::Put { value },
            Self::Delete => Action::Delete,
            Self::Increment => Action::Increment { result: None },
        }
    }
}

/// An error, and what it promises.
#[derive(Clone, Debug)]
pub struct Failure {
    pub outcome: Outcome,
    pub message: String,
}

impl Failure {
    fn unknown(message: impl ToString) -> Self {
        Self { outcome: Outcome::Unknown, message: message.to_string() }
    }

    pub fn not_applied(message: impl ToString) -> Self {
        Self { outcome: Outcome::NotApplied, message: message.to_string() }
    }
}

/// The answer to come. The operation may be under way before this is polled.
pub type Call<T> = LocalBoxFuture<'static, Result<T, Failure>>;

/// A Redis command, or a reply that is a list of strings.
pub type Words = Vec<Vec<u8>>;

/// A store. A *slot* is a place for one operation in flight.
pub trait Target {
    /// Returns what the operation turned out to do.
    fn call(&self, slot: usize, key: u64, request: Request) -> Call<Action>;

    fn multi_get(&self, slot: usize, keys: Vec<u64>) -> Call<Vec<Option<Value>>>;

    /// Reads a key by its name. If it `settles`, no earlier write of the key can take effect afterwards.
    fn inspect(&self, slot: usize, name: Vec<u8>, settles: bool) -> Call<Option<Vec<u8>>>;

    /// Sends a Redis command whose reply is a list of strings.
    fn command(&self, _slot: usize, _words: Words) -> Call<Words> {
        Box::pin(std::future::ready(Err(Failure::not_applied("only a gateway takes commands"))))
    }

    /// Quorum reads so far that took one round, two, and more, if the store says.
    fn read_rounds(&self) -> [u64; 3] {
        [0; 3]
    }

    /// The cluster's map, if the store shows it.
    fn map(&self) -> Option<Map> {
        None
    }

    /// What the map places a key by, if the store shows it.
    fn id(&self, _key: u64) -> Option<Id> {
        None
    }
}

impl Address {
    pub fn name(&self) -> &'static str {
        match self {
            Self::Library { .. } => "library",
            Self::Gateway { .. } => "gateway",
            Self::Etcd { .. } => "etcd",
        }
    }

    /// Each connection to a gateway begins by loading `script`.
    pub async fn connect(
        &self,
        data: Data,
        script: Option<&'static str>,
        process: u32,
        slots: usize,
    ) -> anyhow::Result<Box<dyn Target>> {
        Ok(match self {
            Self::Library { config, clients } => {
                Box::new(library::Library::connect(config, *clients, data).await?)
            }
            Self::Gateway { gateways, dealt, pipelines } => {
                let own = process as usize % gateways.len();
                let gateways = if *dealt { &gateways[own..=own] } else { gateways };
                Box::new(
                    gateway::Gateways::connect(gateways, *pipelines, slots, data, script).await?,
                )
            }
            Self::Etcd { members, connections } => {
                Box::new(etcd::Etcd::connect(members, *connections, data).await?)
            }
        })
    }
}
