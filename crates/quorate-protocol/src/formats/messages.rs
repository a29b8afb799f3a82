//! What a client and a replica say about one key, apart from a batch and its votes.
//!
//! A session must deliver each side's messages about a key in the order in which they were made.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::bounded;
use crate::formats::ballot::{Ballot, Rank};
use crate::formats::bounds::State;
use crate::formats::certificate::Certificate;
use crate::formats::write::{Link, Write};
use crate::record::{Fingerprint, MAX_CIPHERTEXT, Proof};

/// The most headers in one answer.
pub const MAX_LINKS: usize = 64;

/// Numbers a client's reads. It tells which answers were asked for after some event.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Round(pub u64);

/// Numbers the times that a replica has asked a promise back. A hand-back names the very one, since a
/// late one could otherwise release the next promise of its ballot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Recall(pub u64);

/// Asks for a promise. A ceiling that covers the ballot must precede it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Prepare {
    /// The ballot to promise.
    pub ballot: Ballot,
    /// How many microseconds the writer needs its turn for.
    pub turn: u32,
    /// Whether it would decide a write that is open, and so may use the room that is kept for that.
    pub is_urgent: bool,
}

/// What a client asks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Ask {
    /// Asks for the top with its header and proof. Answered by [`Tell::Shown`].
    Read {
        /// The answer repeats this.
        round: Round,
        /// Whether to show the ciphertext too. A replica may show a small one unasked.
        wants_value: bool,
    },
    /// Answered by one [`Tell::Verdict`] at once, and by more while it waits.
    Prepare(Prepare),
    /// The writer has signed nothing, and no longer counts the promise that was recalled.
    HandBack(Recall),
    /// The writer will never sign anything at this ballot.
    Leave(Ballot),
    /// Asks for the first [`Tell::Certified`] at or above this ballot. It may get no answer.
    Watch(Ballot),
    /// Asks for the headers of a write that was replaced lately, and of its ancestors.
    Headers {
        /// The write.
        from: Fingerprint,
        /// The first header below this ballot is the last that is wanted.
        until: Ballot,
    },
}

/// What a replica says of a prepare, or of a write that it has not accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Verdict {
    /// The prepare waits for its turn.
    Queued,
    /// The prepare has its promise, and its turn.
    Promised,
    /// A lower ballot has come. A writer that has signed nothing hands the promise back.
    Recalled(Recall),
    /// A turn took too long, and the replica has emptied its queue. Its promises stand.
    Lapsed,
    /// The ballot is below a promise, the top, the minimum ballot, or one that has long waited.
    Preempted,
    /// The namespace has too many open writes or waiting prepares.
    Busy,
    /// No ceiling that the replica knows covers the ballot.
    Uncovered,
}

/// How much of its top a replica shows, beyond the fingerprint.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Body {
    /// The header, and the ciphertext's digest.
    Header(Link),
    /// The header and the ciphertext.
    Value(Write),
}

/// A replica's top.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Shown {
    /// Without a body, its ballot may be an upper bound.
    pub top: Rank,
    /// What the replica knows of it.
    pub state: State,
    /// Its contents.
    pub body: Option<Body>,
    /// Its writer's signature.
    pub proof: Option<Proof>,
}

/// A chosen write, with the votes that its writer forwarded. The replica has not verified them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Certified {
    /// It has no ancestors.
    pub certificate: Certificate,
    /// The write's ciphertext, if the replica still has it in memory.
    pub ciphertext: Option<Bytes>,
}

/// What a replica tells a client.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Tell {
    /// Answers a read.
    Shown(Round, Box<Shown>),
    /// News of a ballot.
    Verdict {
        /// The ballot of the prepare or the write.
        ballot: Ballot,
        /// The news.
        verdict: Verdict,
        /// The highest ballot that the key has been asked for, or the minimum ballot.
        tail: Ballot,
        /// The top, with [`Verdict::Queued`] and [`Verdict::Promised`]. With the former, the ballot
        /// shown is at least every promise that the replica has given.
        shown: Option<Box<Shown>>,
    },
    /// Answers a watch. One also precedes the answer to a read, if the replica has it.
    Certified(Arc<Certified>),
    /// Answers a request for headers, with at most [`MAX_LINKS`].
    Headers(#[borsh(deserialize_with = "bounded::list::<MAX_LINKS, _>")] Vec<Link>),
}

impl Tell {
    /// Whether it is within the limits that an honest replica keeps to.
    pub fn is_well_formed(&self) -> bool {
        match self {
            Self::Shown(_, shown) | Self::Verdict { shown: Some(shown), .. } => {
                !matches!(&shown.body, Some(Body::Value(write)) if !write.is_well_formed())
            }
            Self::Verdict { shown: None, .. } | Self::Headers(_) => true,
            Self::Certified(it) => {
                it.ciphertext.as_ref().is_none_or(|it| it.len() <= MAX_CIPHERTEXT)
            }
        }
    }
}
