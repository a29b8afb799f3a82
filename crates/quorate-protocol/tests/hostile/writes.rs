//! The writes that tests build by hand, so that a change of their format is mended here alone.

use bytes::Bytes;
use quorate_protocol::batch::Item;
use quorate_protocol::proposal::{Ballot, Bid};
use quorate_protocol::record::{Id, Version};
use quorate_protocol::wire::{Prepare, Request, RequestId, Want};

/// A version of the first generation. One with a higher `counter` outranks it.
pub const fn version(counter: u64) -> Version {
    Version { generation: 1, counter, tag: 0, step: 0 }
}

/// A proposal, or a record if it has no `bid`.
pub fn item(id: Id, version: Version, bid: Option<Bid>, ciphertext: impl Into<Bytes>) -> Item {
    Item { id, version, bid, ciphertext: ciphertext.into() }
}

/// A record that a replica stores if it holds no higher one.
pub fn record(id: Id, version: Version, ciphertext: impl Into<Bytes>) -> Item {
    item(id, version, None, ciphertext)
}

/// The first round of a write, under a low ballot of its own for each `request`.
pub fn prepare(request: RequestId, id: Id, want: Want) -> Request {
    let ballot = Ballot { time: 1, proposer: request };
    Request::Prepare { request, prepare: Prepare { id, ballot, want, turn: 0, pursuit: None } }
}
