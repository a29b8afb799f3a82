//! The bounds on what replicas and clients hold in memory.
//!
//! They are values and not constants so that the simulator can shrink them until its runs reach
//! them. No answer may depend on one, and whatever fills one must drain once its cause has gone.

/// The product always runs with [`Limits::default`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// The bytes of records that clients' requests read or show in one turn of a replica's loop.
    pub turn_record_bytes: usize,
    /// The bytes of values that one burst of reads returns to one session.
    pub session_reply_bytes: usize,
    /// The writers' credentials that one namespace's clients can have a replica keep.
    pub writers: usize,
    /// The revocations at which a namespace is restricted to the members of its rotation.
    pub revocations: usize,
    /// The bytes of all namespaces' facts together. A store holds 1 GiB of notes, with their names.
    pub fact_bytes: u64,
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
            turn_record_bytes: 128 << 20,
            session_reply_bytes: 8 << 20,
            writers: 1 << 14,
            revocations: 1 << 15,
            fact_bytes: 768 << 20,
            quota_overdraft_bytes: 32 << 20,
            cold_reads: 128,
            cold_bytes: 64 << 20,
            batch_bytes_in_flight: 8 << 20,
            retained_reply_bytes: 128 << 20,
        }
    }
}
