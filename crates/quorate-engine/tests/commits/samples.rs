//! Values that the tests share.

use bytes::Bytes;
use quorate_engine::client::Times;
use quorate_engine::envelope::{Content, Space};
use quorate_engine::transactions::resolve::Resolver;
use quorate_engine::transactions::seen::{Seen, Source};
use quorate_engine::transactions::status::{
    AttemptId, Copies, LIMIT_AHEAD, Serial, State, Status, StatusCopy,
};
use quorate_engine::transactions::version::{Change, Intent, Premises, Stamp, Version};
use quorate_protocol::crypto::encode;
use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::formats::bounds::Horizon;
use quorate_protocol::record::{Id, Namespace};

pub const X: Id = Id([1; 16]);
pub const Y: Id = Id([2; 16]);
pub const Z: Id = Id([3; 16]);
pub const NAMESPACE: Namespace = Namespace([9; 8]);
pub const RECORD: u8 = 7;
pub const SERIAL: Serial = Serial { ballot: at(100), place: 0 };
pub const ID: AttemptId = AttemptId { namespace: NAMESPACE, record: RECORD, serial: SERIAL };
pub const LIMIT: u64 = 100 + LIMIT_AHEAD;
pub const RESOLVER: Resolver = Resolver { namespace: NAMESPACE, recovered: Era(0) };

pub const fn at(counter: u64) -> Ballot {
    Ballot::at(Era::FIRST, counter)
}

pub fn time(now: u64) -> Times {
    Times { earlier: now, later: now }
}

pub fn change(value: &'static str, deadline: Option<u64>) -> Change {
    let content = Content { deadline, ..Content::string(Bytes::from(value)) };
    Change { content: Some(content), ..Change::default() }
}

pub fn value(stamp: u64, value: &'static str, deadline: Option<u64>) -> Version {
    deleted(0).changed(at(stamp), change(value, deadline))
}

pub fn deleted(stamp: u64) -> Version {
    Version { stamp: Stamp::Written(at(stamp)), ..Version::missing(Horizon::default()) }
}

pub fn horizon(counter: u64, clock: u64) -> Horizon {
    Horizon { ballot: at(counter), clock }
}

/// A get at time 0 and watermark 50, of a plain write.
pub fn seen(key: Id, version: Version) -> Seen {
    let source = match version.stamp {
        Stamp::Written(ballot) => Source::Plain(ballot),
        Stamp::Missing(horizon) => Source::Missing(horizon),
    };
    Seen { key, is_live: version.content.is_some(), version, watermark: at(50), source }
}

pub fn intent() -> Intent {
    let (old, new) = (value(10, "old", None), value(110, "new", None));
    Intent { id: ID, old, new, premises: Premises::default() }
}

/// A string in version 2 of the envelope, with the optional fields that `flags` announce.
pub fn old_envelope(
    (space, name): (Space, &[u8]),
    value: &[u8],
    (flags, fields): (u8, &[u8]),
) -> Bytes {
    let trailer = encode(&(value.len() as u32, name.len() as u16, [space as u8, 1, flags, 2]));
    [value, name, fields, &trailer].concat().into()
}

pub fn saved(counter: u64, status: Status) -> StatusCopy {
    StatusCopy { origin: at(counter), status: status.into() }
}

/// The record with the attempt's entry in this state.
pub fn listed(state: State) -> StatusCopy {
    let mut status = Status::default();
    assert_eq!(status.open(at(100), (0, 0), vec![X, Y]).unwrap().serial, SERIAL);
    match state {
        State::Open => return saved(100, status),
        State::Committed => assert!(status.commit(SERIAL)),
        State::Aborted => assert!(status.abort(SERIAL)),
    }
    saved(200, status)
}

/// The record after that entry was committed and removed.
pub fn tidied() -> StatusCopy {
    let mut status = Status::clone(&listed(State::Committed).status);
    status.remove(SERIAL);
    saved(400, status)
}

/// The record after that entry was removed, and then a later attempt's aborted one.
pub fn gone(state: State) -> StatusCopy {
    let mut status = Status::clone(&listed(state).status);
    status.remove(SERIAL);
    let later = status.open(at(300), (0, 0), vec![]).unwrap().serial;
    status.remove(later);
    saved(400, status)
}

pub fn copies(copy: &StatusCopy) -> Copies {
    let mut copies = Copies::default();
    copies.learn(RECORD, copy);
    copies
}
