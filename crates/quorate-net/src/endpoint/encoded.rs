//! Encodes a batch once for all the replicas that it is sent to.

use std::io::{Result, Write};
use std::sync::Arc;

use borsh::BorshSerialize;
use quorate_protocol::formats::batch::Batch;
use quorate_protocol::wire::{Request, RequestId};

use crate::tls::RECORD;

/// A write, and its encoding.
pub(super) struct EncodedWrite {
    request: RequestId,
    /// Holding the batch keeps it unchanged, and its address from being used again.
    batch: Arc<Batch>,
    bytes: Vec<u8>,
}

impl EncodedWrite {
    /// The encoding of `message` if it is a write of short values, which is `last` if that is the same
    /// one. For a long value, encoding would only add a copy.
    pub(super) fn of(message: &Request, last: &mut Option<Self>) -> Option<Self> {
        let Request::Write { request, batch } = message else { return None };
        let same = last.take_if(|last| last.request == *request && Arc::ptr_eq(&last.batch, batch));
        same.or_else(|| {
            batch.writes.iter().all(|(_, write)| write.ciphertext.len() < RECORD).then_some(())?;
            let mut bytes = Vec::with_capacity(borsh::object_length(message).ok()?);
            message.serialize(&mut bytes).ok()?;
            Some(Self { request: *request, batch: batch.clone(), bytes })
        })
    }
}

impl BorshSerialize for EncodedWrite {
    fn serialize<W: Write>(&self, writer: &mut W) -> Result<()> {
        writer.write_all(&self.bytes)
    }
}
