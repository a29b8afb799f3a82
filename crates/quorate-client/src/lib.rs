//! The library that applications use.
//!
//! A [`Client`] encrypts and signs, and talks to the replicas directly. It runs on its own thread,
//! so its futures work under any async runtime, or with none.
//!
//! ```
//! # #[allow(dead_code)]
//! # mod fixture { include!(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/support/cluster.rs")); }
//! # #[tokio::main]
//! # async fn main() -> anyhow::Result<()> {
//! # let cluster = fixture::TestCluster::start(1);
//! # let config_file = cluster.config();
//! use quorate_client::{Change, Client};
//!
//! let client = Client::open(config_file)?;
//!
//! // A write is saved once 2f+1 replicas have signed for it. Anyone with the map can check that.
//! let certificate = client.put("greeting", "hello").await?;
//! let map = certificate.map().expect("a new certificate has its map");
//! certificate.verify(map)?;
//!
//! // Both reads are under way before either is awaited.
//! let (greeting, missing) = (client.get("greeting"), client.get("missing"));
//! assert_eq!(greeting.await?, Some(b"hello".to_vec()));
//! assert_eq!(missing.await?, None);
//!
//! let exclaim = |value: Option<&[u8]>| match value {
//!     Some(text) => Change::Set([text, b"!"].concat()),
//!     None => Change::Keep,
//! };
//! match client.update("greeting", exclaim).await {
//!     Ok(updated) => assert!(updated.wrote()),
//!     Err(error) if error.is_outcome_unknown() => println!("it may have been applied: {error}"),
//!     Err(error) => println!("it is safe to try again: {error}"),
//! }
//!
//! let swapped = client.compare_and_swap("greeting", Some(b"hello"), None).await?;
//! assert!(!swapped.wrote());
//! assert_eq!(swapped.previous, Some(b"hello!".to_vec()));
//! # Ok(())
//! # }
//! ```

pub mod admin;
pub mod changes;
pub mod collections;
#[doc(hidden)]
pub mod cut;
pub mod keys;
pub mod rotation;
#[doc(hidden)]
pub mod sorted;
#[doc(hidden)]
pub mod spooled;

mod certificate_log;
mod client;
mod config;
mod doubts;
mod driver;
mod error;
mod expiry;
mod former_addresses;
mod health;
mod known;
mod lanes;
mod link;
mod lister;
mod lists;
mod loader;
mod multi_get;
mod pending;
mod queue;
mod restored_locks;
mod roll;
mod room;
mod scan;
mod seal;
mod share;
mod spool;
mod transaction;
mod version;

pub use certificate_log::{Logged, read_certificate_log};
pub use client::{Change, Client};
pub use config::{ClientConfig, Options, Tuning};
pub use error::{Error, ErrorKind, OpenError, Reason};
pub use health::Health;
#[doc(hidden)]
pub use lists::Pager;
pub use loader::Loader;
pub use multi_get::MultiGet;
pub use pending::{Pending, Updated};
pub use queue::{Queue, Rewrite};
pub use quorate_engine::client::{Cause, Counters, Obstacle, Reputation, Times};
pub use quorate_engine::composite::{
    Committed, MAX_TRANSACTION_BYTES, MAX_TRANSACTION_KEYS, Provenance, Transaction,
};
pub use quorate_engine::envelope::{Annotated, Content, Kind, MAX_ANNOTATION};
pub use quorate_engine::transactions::id::TransactionId;
#[doc(hidden)]
pub use quorate_engine::transactions::version::History;
pub use quorate_files::{Cause as FileCause, Error as FileError};
pub use quorate_net::{Traffic, raise_file_limit};
/// The formats behind maps, credentials and certificates.
pub use quorate_protocol as protocol;
pub use quorate_protocol::certificate::{Certificate, CertificateError};
pub use quorate_protocol::map::{Epoch, GroupId, Map, NodeId};
pub use quorate_protocol::record::{Id, MAX_NAME, MAX_VALUE, Namespace};
pub use quorate_protocol::wire::{Denial, Refusal};
pub use scan::{Entry, Scan, ScanPosition};
pub use transaction::{Declared, Running};
pub use version::{Version, Versioned};

/// Compiles the manual's transfer.
#[cfg(doctest)]
#[doc = include_str!("../../../docs/transactions.md")]
struct Manual;
