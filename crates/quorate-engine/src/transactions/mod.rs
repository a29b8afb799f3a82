//! The formats and rules of strictly serializable transactions, which run in clients on the
//! [register](quorate_protocol::register). Nothing here sends a message or reads a clock.
//!
//! An *attempt* is one try at a transaction, and its *owner* is the client that runs it. The owner saves
//! an open *entry* in a *status record*, saves an *intent* on each key that it may write, and commits by
//! marking the entry. It then *tidies* each key, which leaves the new version, and removes the entry.
//!
//! | Module | Its job |
//! |---|---|
//! | [`version`] | What a key holds: a version, or an intent with two |
//! | [`plaintext`], `delta` | How that is stored, and how earlier releases stored it |
//! | [`status`] | Attempts' ids, status records, and a client's copies of them |
//! | [`seen`] | What a get found, and whether a key is unchanged since |
//! | [`reads`] | How a get and a backup read an intent |
//! | [`writes`] | How an update or a put passes an intent and a deadline |
//! | [`snapshot`] | When gets of several keys are atomic |
//! | [`attempt`] | The owner's steps from opening to answering |
//! | [`cleanup`] | How an owner or a sweep ends an attempt |
//! | [`resolve`] | How an attempt ended, and the receipts that outlast aborts |
//! | [`id`] | The id that a caller resolves |
//! | [`upgrade`] | The unfinished transactions of 0.3.0 |

pub mod attempt;
pub mod cleanup;
mod delta;
pub mod id;
pub mod plaintext;
pub mod reads;
pub mod reencrypt;
pub mod resolve;
pub mod seen;
pub mod snapshot;
pub(crate) mod sorted_ids;
pub mod status;
pub mod upgrade;
pub mod version;
pub mod writes;
