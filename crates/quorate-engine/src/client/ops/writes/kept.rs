//! The promises that a client keeps, so that a key's next write needs no prepare.

use std::collections::BTreeMap;

use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::record::Id;
use quorate_protocol::register::KeptPromise;
use quorate_protocol::time::{Micros, SECOND};

/// How far the client's ballots may have moved past a promise's. Replicas' minimum ballots pass it later,
/// and a client that has missed a rotation must soon stop encrypting under the old key.
const LIFETIME: Micros = 4 * SECOND;
/// Enough for the intents of all the transactions that a client admits, so that tidying them takes no prepare.
const MAX_BYTES: usize = 32 << 20;

#[derive(Default)]
pub(crate) struct KeptPromises {
    promises: BTreeMap<Id, Box<KeptPromise>>,
    bytes: usize,
    /// The counter at which it last dropped the stale ones.
    pruned: Micros,
}

/// Whether a client whose ballots have reached `latest` may use a promise.
pub(super) fn is_fresh(promise: &KeptPromise, latest: Ballot) -> bool {
    let ballot = promise.write().header().ballot;
    ballot.era == latest.era && latest.counter.abs_diff(ballot.counter) < LIFETIME
}

fn size(promise: &KeptPromise) -> usize {
    size_of::<KeptPromise>() + promise.write().ciphertext().len()
}

impl KeptPromises {
    pub(super) fn keep(&mut self, id: Id, promise: KeptPromise, latest: Ballot) {
        if latest.counter.abs_diff(self.pruned) > LIFETIME / 4 {
            self.promises.retain(|_, promise| is_fresh(promise, latest));
            (self.bytes, self.pruned) =
                (self.promises.values().map(|it| size(it)).sum(), latest.counter);
        }
        self.take(&id);
        if self.bytes < MAX_BYTES {
            self.bytes += size(&promise);
            self.promises.insert(id, promise.into());
        }
    }

    pub(super) fn has(&self, id: &Id) -> bool {
        self.promises.contains_key(id)
    }

    pub(super) fn take(&mut self, id: &Id) -> Option<KeptPromise> {
        let promise = *self.promises.remove(id)?;
        self.bytes -= size(&promise);
        Some(promise)
    }
}
