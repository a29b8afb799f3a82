//! What goes into a client and what comes out.

use std::task::Poll;

use bytes::Bytes;

use crate::certificate::Certificate;
use crate::credential::Credential;
use crate::crypto::SecretKey;
use crate::limits::Limits;
use crate::map::{GroupId, Map, Node, NodeId};
use crate::offence::Offence;
use crate::record::{Key, Version};
pub use crate::rules::clock::{CLOCK_TOLERANCE, Times};
use crate::time::{MILLISECOND, Micros, Now};
use crate::wire::{Denial, Refusal, Reply, Request};

/// Encrypts and decrypts. The protocol treats a plaintext as opaque: names, values and deletes are
/// the caller's business.
pub trait Cipher {
    /// The key generation that new records use.
    fn generation(&self) -> u32;

    /// Encrypts under a fresh random nonce and the version's generation, bound to the key and
    /// version.
    fn seal(&mut self, key: &Key, version: &Version, plaintext: &[u8]) -> Bytes;

    /// How much longer a ciphertext is than its plaintext.
    fn overhead(&self) -> usize {
        0
    }

    /// Decrypts, or returns `None` if it can't.
    fn open(&mut self, key: &Key, version: &Version, ciphertext: &[u8]) -> Option<Vec<u8>>;

    /// Takes this client's share of a rotation. If the share opens, it has the keys of the previous
    /// and the current generation, and new records use the current one.
    fn rekey(&mut self, _generations: [u32; 2], _share: &[u8]) {}
}

/// Maps the current plaintext, if any, to a new one, or to `None` to write nothing. It may be
/// called many times, and only the last call counts.
pub type UpdateFn = Box<dyn FnMut(Option<&[u8]>) -> Option<Vec<u8>> + Send>;

/// Like [`UpdateFn`], but it may have no answer yet. The update then keeps its turn for a moment, and
/// calls it again at each [`Operation::Wake`]. After that moment, no answer means to write nothing.
pub type PollFn = Box<dyn FnMut(Option<&[u8]>) -> Poll<Option<Vec<u8>>> + Send>;

/// Something to do to one key.
pub enum Operation {
    /// Read the plaintext.
    Get,
    /// Read, and write directly after the value read, at most once.
    Update(UpdateFn),
    /// An update whose result does not depend on the value before it. So it also replaces a record
    /// that does not decrypt, which its function is given as an empty plaintext. The number is about
    /// how many bytes it writes.
    Overwrite(usize, UpdateFn),
    /// Read, and write the same plaintext directly after it, so that no earlier proposal can be
    /// chosen there. If the key has no record, write this plaintext, which stands for an absent key.
    Settle(Vec<u8>),
    /// An update that calls its function only if it finds this [version](Success::version).
    Swap(Box<(Version, UpdateFn)>),
    /// An update that writes nothing. Like any other, it carries its key into the current generation.
    Carry,
    /// An update whose function may take time.
    Poll(PollFn),
    /// Call again the function for which the key's updates wait, if any. It ends at once.
    Wake,
    /// Give the [times](Success::times), by clocks that were read at this moment or later.
    Clock(Now),
    /// Do nothing, and fail at the deadline.
    Sleep,
    /// A later step of work that has begun. It is neither refused nor held back for overload.
    Admitted(Box<Operation>),
    /// An update that finishes or frees earlier work, and so may use a full namespace's overdraft.
    Overdraw(Growth, Box<Operation>),
    /// Fail with [`Cause::NoRoom`] if the key's group was full at the last prepare. It ends at once.
    CheckRoom,
}

impl Operation {
    /// An [overwrite](Self::Overwrite) with this plaintext.
    pub fn put(plaintext: Vec<u8>) -> Self {
        Self::Overwrite(plaintext.len(), Box::new(move |_| Some(plaintext.clone())))
    }

    /// The operation inside, without what it is allowed, and how far that lets it grow its record.
    pub fn bare(self) -> (Self, Growth) {
        match self {
            Self::Admitted(operation) => operation.bare(),
            Self::Overdraw(growth, operation) => (*operation, growth),
            operation => (operation, Growth::None),
        }
    }
}

/// What an update may do to a record in a full namespace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Growth {
    /// It may only replace the record.
    None,
    /// It may make the record larger.
    Enlarge,
    /// It may also give a key its first record.
    Create,
}

/// The caller's name for an operation.
pub type Token = u64;

/// How an operation succeeded.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Success {
    /// What a get read, or what an update's function was last given. `None` for an absent key.
    pub found: Option<Vec<u8>>,
    /// The version of that, which no other value of the key ever has. An absent key's names the
    /// generation, since a rotation may drop the delete of a value that came meanwhile. `None` for
    /// an update that was applied on another's result before that was saved.
    pub version: Option<Version>,
    /// The result of [`Operation::Clock`].
    pub times: Option<Box<Times>>,
    /// Present if it wrote. Updates that were applied together share the certificate of their
    /// combined result.
    pub certificate: Option<Certificate>,
    /// The length of a plaintext that it read first, and that `found` has replaced, as when a key has expired.
    pub replaced_bytes: u32,
}

impl Success {
    /// The length of the longest plaintext that it read. Whoever paces reads by their size needs this.
    pub fn bytes_read(&self) -> usize {
        self.found.as_ref().map_or(0, Vec::len).max(self.replaced_bytes as usize)
    }
}

/// How an operation failed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Failure {
    /// True if the write may have taken effect, or may yet. False if it never will.
    pub outcome_unknown: bool,
    /// Why.
    pub cause: Cause,
}

/// Why an operation failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
#[non_exhaustive]
pub enum Cause {
    #[error("the deadline passed before a quorum of group {group} answered{}", blame(.unanswered))]
    Deadline { group: GroupId, unanswered: Vec<String> },
    #[error("group {group} has no quorum: {}", describe(.obstacles))]
    Unavailable { group: GroupId, obstacles: Vec<(String, Obstacle)> },
    #[error("{0}")]
    Denied(Denial),
    #[error("group {group} has no room for the write: {why}")]
    NoRoom { group: GroupId, why: Refusal },
    #[error(
        "this machine's clock and those of group {group} differ by {millis} ms, so no deadline can \
         be judged; set the wrong one"
    )]
    ClockSkew { group: GroupId, millis: u64 },
    #[error("the credential allows reading only")]
    ReadOnly,
    #[error("too many operations are in flight")]
    Overloaded,
    #[error("the replicas no longer remember which proposal was chosen")]
    Forgotten,
    #[error("the record is under key generation {0}, and this client's keys do not open it")]
    Undecryptable(u32),
    #[error("the key's version can't be raised any further")]
    VersionExhausted,
    #[error("the data key was rotated to generation {0}, and this credential was not given it")]
    LeftBehind(u32),
    #[error(
        "the servers do not show the rotation to generation {0} as carried out, as when their disks \
         are restored from before it, so the key can't be read until the owner runs `quorate \
         namespace rotate` again"
    )]
    Restored(u32),
    #[error("a rotation of the data key caught the write, and another client moved the key first")]
    Rotated,
    #[error("the deadline passed while other transactions held or kept changing the keys")]
    Locked,
    #[error("a record that holds the decisions of transactions can't be read")]
    BadStatus,
}

/// Why a named replica is no help.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
#[non_exhaustive]
pub enum Obstacle {
    #[error("{0}")]
    Unreachable(String),
    #[error("{0}")]
    Refused(Refusal),
    #[error("{0}")]
    Denied(Denial),
}

fn blame(unanswered: &[String]) -> String {
    match unanswered {
        [] => String::new(),
        names => format!(" (no answer from {})", names.join(", ")),
    }
}

fn describe(obstacles: &[(String, Obstacle)]) -> String {
    let each: Vec<String> = obstacles.iter().map(|(name, why)| format!("{name}: {why}")).collect();
    each.join("; ")
}

/// Who a client is.
#[derive(Clone, Debug)]
pub struct Config {
    /// The newest map that it knows.
    pub map: Map,
    /// Its credential.
    pub credential: Credential,
    /// The key that the credential names.
    pub key: SecretKey,
    /// Seeds ballots and batch verification. It must be secret and never reused.
    pub seed: [u8; 32],
    /// Choices that affect speed only.
    pub tuning: Tuning,
}

/// Choices that affect speed only.
#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// The least wait for the last members, before it does without them.
    pub min_hedge: Micros,
    /// The most items under one signature. Each doubling adds 24 bytes to a record's proof.
    pub batch_items: usize,
    /// A lookup of this many keys may ask only the best 2f+1 members. A smaller one asks them all, so
    /// that a member that stalls does not hold up the next.
    pub large_lookup: usize,
    /// Operations beyond this many in flight are refused.
    pub max_in_flight: usize,
    /// The bounds on what it holds.
    pub limits: Limits,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            min_hedge: 3 * MILLISECOND,
            batch_items: crate::batch::MAX_ITEMS,
            large_lookup: 256,
            max_in_flight: 1 << 17,
            limits: Limits::default(),
        }
    }
}

/// What the network tells a client.
#[derive(Clone, Debug)]
pub enum Event {
    /// A session is open, and the replica has proved its key.
    Connected(NodeId),
    /// The session ended, or an attempt to open one failed, for this reason.
    Disconnected(NodeId, String),
    /// A reply came, in the session's order.
    Reply(NodeId, Reply),
}

/// What a client asks of its driver.
#[derive(Debug)]
pub enum Output {
    /// Keep a session open to this replica, dialling again whenever it ends. It is asked again only
    /// for a new address or key, and then ends the old session first.
    Connect(NodeId, Node),
    /// Stop doing so.
    Disconnect(NodeId),
    /// Send this in the open session, or drop it if there is none.
    Send(NodeId, Request),
    /// An operation ended. Each ends exactly once.
    Done(Token, Result<Success, Failure>),
    /// It has moved to a newer map.
    NewMap(Map),
}

/// What a client thinks of a replica.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct Reputation {
    /// Answers that no honest replica gives, such as a bad signature.
    pub lies: u64,
    /// The last of those.
    pub last_offence: Option<Offence>,
    /// Reads on which it was outvoted. An honest replica that lags has some.
    pub dissents: u64,
    /// Times that it did not give values in time, and others had to be asked.
    pub delays: u64,
    /// Its smoothed time to answer a read.
    pub latency: Micros,
}

/// A client's totals.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct Counters {
    /// Quorum reads that took one round, two, and more.
    pub read_rounds: [u64; 3],
    /// Batches signed.
    pub batches: u64,
    /// Records and proposals in them.
    pub items: u64,
    /// Prepare rounds begun.
    pub prepares: u64,
    /// Signatures checked, on votes and on records.
    pub signatures: u64,
    /// Times that it went over a round's answers to see whether they decide it.
    pub reviews: u64,
}
