//! What goes into an acceptor and what comes out.

use std::sync::Arc;

use crate::SessionId;
use quorate_protocol::crypto::{Digest, Verified};
use quorate_protocol::formats::ballot::{Ballot, Rank};
use quorate_protocol::formats::batch::HashedBatch;
use quorate_protocol::formats::bounds::State;
use quorate_protocol::formats::messages::{Certified, Verdict};
use quorate_protocol::formats::votes::Bitmap;
use quorate_protocol::record::Id;
pub use quorate_protocol::storage::writes::Change;
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};

/// A batch whose signature has been checked, and whose signer may write.
pub type CheckedBatch = Arc<Verified<HashedBatch>>;

/// An acceptor's durations and bounds. No answer depends on one.
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// The minimum ballot is the ceiling of this long ago.
    pub minimum_lag: Micros,
    /// How long a turn lasts while others wait, unless its writer asks for longer.
    pub shortest_turn: Micros,
    /// The longest turn while nobody waits, and the longest that turns can hold the minimum ballot back.
    pub longest_turn: Micros,
    /// How long batches and replaced headers are kept.
    pub memory: Micros,
    /// The bytes of those batches.
    pub batch_bytes: usize,
    /// The number of those headers.
    pub headers: usize,
    /// With this many open writes, only urgent prepares are served, and with twice as many none.
    pub open_writes: usize,
    /// The keys with an unused promise, the waiting prepares and the watches, each by itself.
    pub waiters: usize,
    /// The bytes of the batches whose writes wait for a recalled promise.
    pub deferred_bytes: usize,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            minimum_lag: 10 * SECOND,
            shortest_turn: 250 * MILLISECOND,
            longest_turn: 70 * SECOND,
            memory: 10 * SECOND,
            batch_bytes: 64 << 20,
            headers: 1 << 17,
            open_writes: 500_000,
            waiters: 1 << 17,
            deferred_bytes: 32 << 20,
        }
    }
}

/// A key's top, as far as the acceptor's table knows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Top {
    /// Its ballot and fingerprint.
    pub rank: Rank,
    /// What is known of it. It is *open* unless it is final.
    pub state: State,
}

impl Top {
    /// Whether it is not known to have been chosen.
    pub fn is_open(&self) -> bool {
        self.state != State::Final
    }
}

/// What an acceptor has to say, apart from votes. Each session must get its notices in order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Notice {
    /// News of a prepare, or of a write that was not accepted.
    Verdict {
        /// The writer's session.
        session: SessionId,
        /// The key.
        id: Id,
        /// The ballot of the prepare or the write.
        ballot: Ballot,
        /// The news.
        verdict: Verdict,
        /// The highest ballot that the key has been asked for, or the minimum ballot.
        tail: Ballot,
    },
    /// Answers a watch.
    Certified(SessionId, Arc<Certified>),
    /// Asks the writer of the batch with this root to forward its votes.
    WantVotes(SessionId, Digest),
}

/// Writes of one batch for which the replica votes, and gives its peers a receipt.
#[derive(Clone, Debug)]
pub struct Acceptance {
    /// The writer's session, unless the batch came from a peer.
    pub session: Option<SessionId>,
    /// The batch.
    pub batch: CheckedBatch,
    /// Which of its writes. It is never empty.
    pub accepted: Bitmap,
    /// Those for whose keys a rival waits, each with the key's tail.
    pub tails: Vec<(usize, Ballot)>,
}

/// What one commit must make durable, together or not at all.
#[derive(Clone, Debug, Default)]
pub struct Changes {
    /// A higher ceiling.
    pub ceiling: Option<Ballot>,
    /// In order. A key may occur several times.
    pub keys: Vec<(Id, Change)>,
}
