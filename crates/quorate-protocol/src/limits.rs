//! The bounds on what replicas and clients hold in memory.
//!
//! They are values and not constants so that the simulator can shrink them until its runs reach
//! them. No answer may depend on one, and whatever fills one must drain once its cause has gone.

use crate::time::{Micros, SECOND};

/// The product always runs with [`Limits::default`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// The bytes of one namespace's open proposals, past which a replica starts no new update.
    pub open_proposal_bytes: usize,
    /// The bytes of open proposals that a replica accepts, over all namespaces.
    pub total_proposal_bytes: usize,
    /// The bytes of open proposals that it holds, with those from merges. The store can't commit
    /// with 1 GiB of them.
    pub max_proposal_bytes: usize,
    /// How long a proposal stays open before a replica offers it to a writer, and then to another.
    pub abandoned_after: Micros,
    /// The bytes of abandoned proposals that a replica offers to a writer at once.
    pub offer_bytes: usize,
    /// The bytes of one key's open proposals, past which no proposer builds on them.
    pub chain_bytes: usize,
    /// The bytes of one namespace's proposals on superseded bases.
    pub superseded_proposal_bytes: usize,
    /// The bytes of the batches in which a replica's latest accepted proposals stay.
    pub logged_batch_bytes: usize,
    /// The prepares of one session that wait for their turn.
    pub session_prepares: usize,
    /// The prepares of one namespace that wait for their turn.
    pub namespace_prepares: usize,
    /// Past this many keys with a promise in memory, idle ones are dropped sooner.
    pub idle_promises: usize,
    /// The bytes of records that clients' requests read or show in one turn of a replica's loop.
    pub turn_record_bytes: usize,
    /// The bytes of values that one burst of reads returns to one session.
    pub session_reply_bytes: usize,
    /// The writers' credentials that one namespace's clients can have a replica keep.
    pub writers: usize,
    /// The revocations at which a namespace is restricted to the members of its rotation.
    pub revocations: usize,
    /// The least that a namespace may store past its quota, so that writes in flight can finish.
    pub quota_overdraft_bytes: u64,
    /// The requests for which the disk reads at once. With its queue full, even starting a read waits.
    pub cold_reads: usize,
    /// The bytes of requests that wait for a record to be read. One session gets a quarter.
    pub cold_bytes: usize,
    /// The bytes of a client's unfinished batches for one group. Each is queued once for every member.
    pub batch_bytes_in_flight: usize,
    /// The bytes of one replica's replies that a client's unfinished rounds keep.
    pub retained_reply_bytes: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            open_proposal_bytes: 64 << 20,
            total_proposal_bytes: 384 << 20,
            max_proposal_bytes: 960 << 20,
            abandoned_after: 2 * SECOND,
            offer_bytes: 1 << 20,
            chain_bytes: 256 << 10,
            superseded_proposal_bytes: 64 << 20,
            logged_batch_bytes: 32 << 20,
            session_prepares: 4096,
            namespace_prepares: 1 << 17,
            idle_promises: 1 << 16,
            turn_record_bytes: 128 << 20,
            session_reply_bytes: 8 << 20,
            writers: 1 << 14,
            revocations: 1 << 15,
            quota_overdraft_bytes: 32 << 20,
            cold_reads: 128,
            cold_bytes: 64 << 20,
            batch_bytes_in_flight: 8 << 20,
            retained_reply_bytes: 128 << 20,
        }
    }
}
