//! What a client process remembers of each operation. It only appends while it is being measured;
//! checking and counting come afterwards.

use std::collections::BTreeMap;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use super::ledger::Audit;
use crate::history::Entry;

const CHUNK_BYTES: usize = 1 << 20;
const MAX_SAMPLE_BYTES: usize = 128;
const MAX_CAUSES: usize = 16;

/// The row of the report that an operation belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Kind {
    Get,
    MultiGet,
    Put,
    Swap,
    Delete,
    Increment,
    Transfer,
    Payment,
    /// Checked, but in no row: a preload, a final read, or a multi-get's later keys.
    Untimed,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Sample {
    pub kind: Kind,
    /// When it should have been sent. Latency counts from here.
    pub due: u64,
    pub entry: Entry,
}

#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Log {
    /// Encoded samples, in chunks so that growing never copies.
    chunks: Vec<Vec<u8>>,
    /// How often each of the first few error messages came.
    pub causes: BTreeMap<String, u64>,
    pub read_rounds: [u64; 3],
    pub audits: Vec<Audit>,
}

impl Log {
    pub fn push(&mut self, sample: &Sample) {
        if self.chunks.last().is_none_or(|chunk| chunk.len() + MAX_SAMPLE_BYTES > CHUNK_BYTES) {
            self.chunks.push(Vec::with_capacity(CHUNK_BYTES));
        }
        let chunk = self.chunks.last_mut().expect("just ensured");
        sample.serialize(chunk).expect("a vector takes any write");
    }

    pub fn note_cause(&mut self, message: String) {
        if self.causes.len() < MAX_CAUSES || self.causes.contains_key(&message) {
            *self.causes.entry(message).or_default() += 1;
        }
    }

    /// Visits the samples, and frees them as it goes.
    pub fn drain(&mut self, mut visit: impl FnMut(Sample)) -> io::Result<()> {
        for chunk in self.chunks.drain(..) {
            let mut bytes = &chunk[..];
            while !bytes.is_empty() {
                visit(Sample::deserialize(&mut bytes)?);
            }
        }
        Ok(())
    }
}
