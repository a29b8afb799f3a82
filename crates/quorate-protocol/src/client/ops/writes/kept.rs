//! The promises that a client keeps, so that a key's next write needs no prepare.

use std::collections::BTreeMap;

use crate::formats::ballot::Ballot;
use crate::record::Id;
use crate::register::KeptPromise;
use crate::time::{Micros, SECOND};

/// How far the client's ballots may have moved past a promise's. Replicas' minimum ballots pass it later,
/// and a client that has missed a rotation must soon stop encrypting under the old key.
const LIFETIME: Micros = 4 * SECOND;
const MOST: usize = 512;

#[derive(Default)]
pub(crate) struct KeptPromises(BTreeMap<Id, KeptPromise>);

/// Whether a client whose ballots have reached `latest` may use a promise.
pub(super) fn is_fresh(promise: &KeptPromise, latest: Ballot) -> bool {
    let ballot = promise.write().header().ballot;
    ballot.era == latest.era && latest.counter.abs_diff(ballot.counter) < LIFETIME
}

impl KeptPromises {
    pub(super) fn keep(&mut self, id: Id, promise: KeptPromise, latest: Ballot) {
        if self.0.len() >= MOST {
            self.0.retain(|_, promise| is_fresh(promise, latest));
        }
        if self.0.len() < MOST {
            self.0.insert(id, promise);
        }
    }

    pub(super) fn has(&self, id: &Id) -> bool {
        self.0.contains_key(id)
    }

    pub(super) fn take(&mut self, id: &Id) -> Option<KeptPromise> {
        self.0.remove(id)
    }
}
