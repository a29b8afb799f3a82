//! Reads and probes wait for the end of their burst, so that the store can overlap their trips to
//! memory and disk.

use super::{Outcome, Replica, SessionId};
use crate::record::{Height, Key};
use crate::storage::Storage;
use crate::wire::{Refusal, RequestId, Want};

/// How many are prefetched together.
const CHUNK: usize = 64;
/// The most bytes of values that one burst returns to one session, and to all. A burst of small
/// requests for large values would otherwise fill memory before the network could push back.
const SESSION_BYTES: u64 = 8 << 20;
const BURST_BYTES: u64 = 128 << 20;

pub(super) enum Question {
    Read(Want),
    Probe(Height),
}

pub(super) struct Lookup {
    pub(super) session: SessionId,
    pub(super) request: RequestId,
    pub(super) key: Key,
    pub(super) question: Question,
}

impl Lookup {
    fn wants_value(&self) -> bool {
        matches!(self.question, Question::Read(Want::Value | Want::Record))
    }
}

impl<S: Storage> Replica<S> {
    pub(super) fn answer_lookups(&mut self) {
        self.answer_burst(Self::try_read);
        self.resume_cold();
        self.answer_burst(Self::read);
    }

    fn answer_burst(
        &mut self,
        read: impl Fn(&mut Self, SessionId, RequestId, Key, Want) -> Outcome,
    ) {
        let mut lookups = std::mem::take(&mut self.lookups);
        let (mut keys, burst_began) = (Vec::new(), self.value_bytes);
        let (mut last_session, mut session_began) = (None, burst_began);
        for chunk in lookups.chunks(CHUNK) {
            keys.clear();
            let reads = chunk.iter().filter(|lookup| matches!(lookup.question, Question::Read(_)));
            keys.extend(reads.map(|lookup| lookup.key));
            self.records.storage.prefetch(&keys);
            for lookup @ &Lookup { session, request, key, .. } in chunk {
                if last_session.replace(session) != Some(session) {
                    session_began = self.value_bytes;
                }
                let has_room = self.value_bytes - session_began < SESSION_BYTES
                    && self.value_bytes - burst_began < BURST_BYTES;
                let outcome = match lookup.question {
                    _ if lookup.wants_value() && !has_room => Err(Refusal::Overloaded.into()),
                    Question::Read(want) => read(self, session, request, key, want),
                    Question::Probe(height) => self.probe(session, request, key, height),
                };
                self.conclude(session, request, outcome);
            }
        }
        lookups.clear();
        self.lookups = lookups;
    }
}
