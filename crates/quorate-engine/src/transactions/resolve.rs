//! How an attempt ended. An aborted one leaves an *abort receipt*, a hidden key that outlasts its entry.

use bytes::Bytes;

use super::plaintext::Plaintext;
use super::status::{AttemptId, State, Status, StatusCopy};
use super::version::Stamp;
use crate::envelope::{Content, Space};
use quorate_protocol::crypto::encode;
use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::record::{Id, Namespace};
use quorate_protocol::time::{Micros, SECOND};

/// How long after an attempt began its abort receipt expires.
pub const RECEIPT_LIFETIME: Micros = 30 * 24 * 3600 * SECOND;

/// How an attempt ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resolution {
    /// It took effect.
    Committed,
    /// It has not taken effect, and never will.
    Aborted,
    /// The evidence may have been dropped or lost, or was never here.
    Unknown,
}

/// What `resolve` does next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ResolveStep {
    /// [Abort](super::status::Status::abort) the entry, and ask again with the saved record.
    Abort,
    /// Now get the abort receipt, for [`Resolver::by_receipt`].
    ReadReceipt,
    /// The answer.
    Done(Resolution),
}

/// The name of an attempt's abort receipt in [`Space::Receipt`]. Receipts of 0.3.0 have shorter names.
pub fn receipt_name(id: AttemptId) -> Vec<u8> {
    encode(&id)
}

/// The key of an attempt's abort receipt, and the one that releases up to 0.4.1 gave it.
///
/// The first shares the slot of the status record, so no restore erases the receipt and keeps the entry's removal.
pub fn receipt_keys(id: AttemptId, id_of: impl Fn(Space, &[u8]) -> Id) -> [Id; 2] {
    let hashed = id_of(Space::Receipt, &receipt_name(id));
    let mut beside = hashed;
    beside.0[..2].copy_from_slice(&id_of(Space::Status, &Status::name(id.record)).0[..2]);
    [beside, hashed]
}

/// An attempt's abort receipt, to be written at `ballot`.
pub fn receipt(id: AttemptId, ballot: Ballot) -> Plaintext {
    let content = Content { deadline: Some(expiry(id)), ..Content::string(Bytes::new()) };
    Plaintext::hidden(Space::Receipt, &receipt_name(id), ballot, Some(content))
}

/// The time from which an attempt's abort receipt may be dropped.
pub fn expiry(id: AttemptId) -> Micros {
    id.serial.ballot.counter.saturating_add(RECEIPT_LIFETIME)
}

impl Resolution {
    /// That of an attempt which is gone, by the stamp of its abort receipt. An expired one that is still there counts.
    pub fn by_receipt(id: AttemptId, stamp: Stamp) -> Self {
        match stamp {
            Stamp::Written(_) => Self::Aborted,
            Stamp::Missing(horizon) if horizon.clock >= expiry(id) => Self::Unknown,
            Stamp::Missing(_) => Self::Committed,
        }
    }
}

/// What a client knows of its namespace, from no earlier than the read that it judges.
#[derive(Clone, Copy, Debug)]
pub struct Resolver {
    /// The namespace.
    pub namespace: Namespace,
    /// The era that the last restore or salvage began, or zero. Either may have lost entries and receipts.
    pub recovered: Era,
}

impl Resolver {
    fn has_lost_track(&self, id: AttemptId) -> bool {
        id.namespace != self.namespace || id.serial.ballot.era < self.recovered
    }

    /// Judges by a copy of the attempt's status record from after the call began. An owner whose commit
    /// found no open entry asks this too, since an earlier try of that commit may have been saved.
    pub fn by_status(&self, id: AttemptId, copy: &StatusCopy) -> ResolveStep {
        if self.has_lost_track(id) || !copy.covers(id.serial) || copy.status.is_erased(id.serial) {
            return ResolveStep::Done(Resolution::Unknown);
        }
        match copy.status.state(id.serial) {
            Some(State::Open) => ResolveStep::Abort,
            Some(State::Committed) => ResolveStep::Done(Resolution::Committed),
            Some(State::Aborted) => ResolveStep::Done(Resolution::Aborted),
            None if copy.status.is_spoiled(id.serial) => ResolveStep::Done(Resolution::Unknown),
            None => ResolveStep::ReadReceipt,
        }
    }

    /// Judges [by the abort receipt](Resolution::by_receipt).
    pub fn by_receipt(&self, id: AttemptId, stamp: Stamp) -> Resolution {
        if self.has_lost_track(id) {
            Resolution::Unknown
        } else {
            Resolution::by_receipt(id, stamp)
        }
    }
}
