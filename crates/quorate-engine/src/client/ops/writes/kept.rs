//! The promises that a client keeps, so that a key's next write needs no prepare.

use std::sync::Arc;

use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::formats::write::HashedWrite;
use quorate_protocol::record::Id;
use quorate_protocol::register::KeptPromise;
use quorate_protocol::table::{Table, table};
use quorate_protocol::time::{Micros, SECOND};

/// How far the client's ballots may have moved past a promise's. Replicas' minimum ballots pass it later,
/// and a client that has missed a rotation must soon stop encrypting under the old key.
const LIFETIME: Micros = 4 * SECOND;
/// Enough for the intents of all the transactions that a client admits, so that tidying them takes no prepare.
const MAX_BYTES: usize = 32 << 20;

/// A promise, with what pruning must know of its write.
struct Kept {
    promise: KeptPromise,
    ballot: Ballot,
    bytes: usize,
}

pub(crate) struct KeptPromises {
    promises: Table<Id, Kept>,
    bytes: usize,
    /// The counter at which it last dropped the stale ones.
    pruned: Micros,
}

/// Whether a client whose ballots have reached `latest` may use the promise of a write at `ballot`.
pub(super) fn is_fresh(ballot: Ballot, latest: Ballot) -> bool {
    ballot.era == latest.era && latest.counter.abs_diff(ballot.counter) < LIFETIME
}

impl KeptPromises {
    pub(crate) fn new(seed: u64) -> Self {
        Self { promises: table(seed), bytes: 0, pruned: 0 }
    }

    pub(crate) fn clear(&mut self) {
        self.promises.clear();
        self.bytes = 0;
    }

    pub(super) fn keep(&mut self, id: Id, promise: KeptPromise, latest: Ballot) {
        if latest.counter.abs_diff(self.pruned) > LIFETIME / 4 {
            self.promises.retain(|_, kept| is_fresh(kept.ballot, latest));
            (self.bytes, self.pruned) =
                (self.promises.values().map(|it| it.bytes).sum(), latest.counter);
        }
        self.take(&id);
        if self.bytes < MAX_BYTES {
            let (ballot, length) =
                (promise.write().header().ballot, promise.write().ciphertext().len());
            let bytes = size_of::<Kept>() + length;
            self.bytes += bytes;
            self.promises.insert(id, Kept { promise, ballot, bytes });
        }
    }

    pub(super) fn write_of(&self, id: &Id) -> Option<&Arc<HashedWrite>> {
        self.promises.get(id).map(|kept| kept.promise.write())
    }

    pub(super) fn has(&self, id: &Id) -> bool {
        self.promises.contains_key(id)
    }

    pub(super) fn take(&mut self, id: &Id) -> Option<KeptPromise> {
        let Kept { promise, bytes, .. } = self.promises.remove(id)?;
        self.bytes -= bytes;
        Some(promise)
    }
}
