//! Checking the signatures of fetched records away from the event loop.
//!
//! In an old store few records share a signature, and checking them takes longer than all the rest of a
//! rebuild. It needs none of the replica's state, so the driver may do it on other threads.

use rand::SeedableRng;
use rand::rngs::ChaCha12Rng;

use crate::certificate::batch_leaf;
use crate::crypto::{Cluster, Verified};
use crate::map::NodeId;
use crate::record::{Fingerprint, Hashed, Height, Key, Record};
use crate::verifier::check_signatures;

/// A peer's records, whose signatures have yet to be checked.
#[derive(Debug)]
pub struct Check {
    pub(super) peer: NodeId,
    pub(super) serial: u64,
    pub(super) cluster: Cluster,
    pub(super) records: Vec<Record>,
    /// Seeds the batch verification.
    pub(super) seed: [u8; 32],
}

/// The outcome of a [`Check`].
#[derive(Clone, Debug)]
pub struct Checked {
    pub(super) peer: NodeId,
    pub(super) serial: u64,
    /// Absent if any was forged. Whether their signers may write them is still to be seen.
    pub(super) records: Option<Vec<Fetched>>,
}

/// A record that its signer did sign.
#[derive(Clone, Debug)]
pub(super) struct Fetched {
    pub(super) hashed: Verified<Hashed>,
    /// The receipt of its writer's batch.
    pub(super) receipt: Fingerprint,
}

impl Fetched {
    pub(super) fn height(&self) -> (Key, Height) {
        (self.hashed.record.key, self.hashed.stamp.version.height())
    }
}

impl Check {
    /// Does the work, which may take some milliseconds.
    pub fn run(self) -> Checked {
        let Self { peer, serial, cluster, records, seed } = self;
        let records = check_signatures(&cluster, records, &mut ChaCha12Rng::from_seed(seed));
        let fetched =
            |(hashed, root)| Fetched { hashed, receipt: Fingerprint::of(&batch_leaf(&root)) };
        Checked { peer, serial, records: records.map(|all| all.into_iter().map(fetched).collect()) }
    }
}
