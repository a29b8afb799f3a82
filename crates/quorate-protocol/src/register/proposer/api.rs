//! What goes into a proposer and what comes out.

use std::sync::Arc;

use bytes::Bytes;
use smallvec::SmallVec;

use super::super::{Saved, To};
use crate::formats::ballot::Ballot;
use crate::formats::bounds::Horizon;
use crate::formats::messages::Ask;
use crate::formats::write::{DiscardTime, Flags, HashedWrite};

/// What a call needs to know of the write that it replaces.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Goal {
    /// Nothing, unless that is an intent. It is a caller's unconditional put or delete, which a
    /// concurrent one may absorb.
    Overwrite,
    /// Its value.
    Update,
}

/// What a write is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// It gives the call its effect, which must happen at most once.
    Effect,
    /// It only makes sure of what the call has found, as does the tombstone of an expired value.
    Housekeeping,
}

/// What a proposer offers its caller to build on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Parent {
    /// The ballot of the write to come, to which its ciphertext must be bound.
    pub ballot: Ballot,
    /// The key's write. It is `None` if the key is absent, and for an overwrite unless it may be an intent
    /// or the call is in doubt.
    pub write: Option<Arc<HashedWrite>>,
    /// Whether it is known to be chosen. If not, it takes effect only if a child does.
    pub is_decided: bool,
    /// Whether the call may answer from it without writing: it is decided, it was current after the
    /// call began, and no earlier write of the call can still take effect.
    pub is_settled: bool,
    /// The watermark that f+1 of its holders had reached.
    pub watermark: Ballot,
    /// Present if the key is known to be absent. Any write that it had was dropped under this horizon.
    pub missing_under: Option<Horizon>,
}

/// The members on whose answers an offer may rest. All from the 64th on count as one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Witnesses(u64);

impl Witnesses {
    pub(super) fn include(self, member: usize) -> bool {
        self.0 & Self::from_iter([member]).0 != 0
    }
}

impl FromIterator<usize> for Witnesses {
    fn from_iter<I: IntoIterator<Item = usize>>(members: I) -> Self {
        Self(members.into_iter().fold(0, |bits, member| bits | 1 << member.min(63)))
    }
}

/// The contents of a new write.
#[derive(Clone, Debug)]
pub struct Draft {
    /// Encrypted under [`Parent::ballot`].
    pub ciphertext: Bytes,
    /// Present for a tombstone, or a value with a deadline.
    pub discard: Option<DiscardTime>,
    /// Only an overwrite's effect may be blind.
    pub flags: Flags,
}

/// A chosen write, whose accepts serve as promises for the very next step. It can be used once.
#[derive(Debug, PartialEq, Eq)]
pub struct KeptPromise(pub(super) Arc<HashedWrite>);

impl KeptPromise {
    /// The write.
    #[inline]
    pub fn write(&self) -> &Arc<HashedWrite> {
        &self.0
    }
}

/// How a call ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// One of its writes has taken effect, and no other ever will.
    Saved {
        /// Which, counting from 0 the writes of [`Purpose::Effect`] that it made.
        attempt: usize,
        /// The evidence.
        certificate: Saved,
    },
    /// It is an overwrite, and took effect just before the one that has this certificate.
    Absorbed(Saved),
    /// Its housekeeping is chosen. So the last parent that it offered has taken effect, and no write of
    /// [`Purpose::Effect`] has or ever will.
    Settled(Saved),
    /// No write of [`Purpose::Effect`] has taken effect, or ever will.
    NotApplied,
    /// One may have, or may still.
    Unknown,
}

/// The steps that a proposer has yet to have taken. An unopposed call has one at a time.
pub type Steps = SmallVec<[WriteStep; 1]>;

/// What a proposer asks of its driver.
#[derive(Debug, PartialEq, Eq)]
pub enum WriteStep {
    /// Send this.
    Send(To, Ask),
    /// Take a ballot that this client has never used for the key, give it to
    /// [`Proposer::prepared`](super::Proposer::prepared), and send its prepare to all.
    Prepare {
        /// The ballot must be above this. If it is of an earlier era, its counter may be a liar's.
        above: Ballot,
        /// Whether it must also pass the highest signed ceiling that a member has shown.
        passes_ceiling: bool,
    },
    /// Send the prepare again.
    Remind(To),
    /// The caller must now write, repeat the parent, or end the call.
    Offer(Parent),
    /// A promise has been handed back, so the last offer is void. Another will follow.
    Withdraw,
    /// Sign this in a batch, and send that to all. A retry may ask for the same write again.
    Propose(Arc<HashedWrite>),
    /// The call has ended. The client may keep the promise for a few seconds.
    Done(Outcome, Option<KeptPromise>),
}
