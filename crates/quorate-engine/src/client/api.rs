//! What goes into a client and what comes out.

use std::sync::Arc;

use bytes::Bytes;

use super::operation::Success;
use quorate_protocol::credential::Credential;
use quorate_protocol::crypto::SecretKey;
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::formats::era::Charter;
use quorate_protocol::limits::Limits;
use quorate_protocol::map::{GroupId, Map, Node, NodeId};
use quorate_protocol::offence::Offence;
use quorate_protocol::record::{Id, Key};
pub use quorate_protocol::rules::clock::{CLOCK_AGREEMENT, CLOCK_TOLERANCE, Times};
use quorate_protocol::rules::eras::Eras;
use quorate_protocol::status::WHY_CLOSED;
use quorate_protocol::time::{MILLISECOND, Micros};
use quorate_protocol::wire::{Denial, Refusal, Reply, Request};

/// Encrypts and decrypts. The protocol treats a plaintext as opaque: names, values and deletes are
/// the caller's business.
pub trait Cipher {
    /// Encrypts under a fresh random nonce and the current data key, bound to the key and `origin`.
    fn seal(&mut self, key: &Key, origin: Ballot, plaintext: &[u8]) -> Bytes;

    /// Says that the next `count` plaintexts to be sealed have been made, so that their nonces may be drawn together.
    fn expect(&mut self, _count: usize) {}

    /// How much longer a ciphertext is than its plaintext.
    fn overhead(&self) -> usize {
        0
    }

    /// Decrypts, or returns `None` if it can't.
    fn open(&mut self, key: &Key, origin: Ballot, ciphertext: &[u8]) -> Option<Vec<u8>>;

    /// A keyed hash that all of the namespace's clients share, in every era. It masks writes' flags, and
    /// offsets their discard times.
    fn keyed_hash(&self, block: &[u8; 16]) -> u32;

    /// Takes this client's data keys from a later charter. Returns whether it has the current one.
    fn rekey(&mut self, _charter: &Charter) -> bool {
        true
    }
}

/// The caller's name for an operation.
pub type Token = u64;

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
    #[error("the replicas no longer remember whether the write took effect")]
    Forgotten,
    #[error("the record is under key generation {0}, and this client's keys do not open it")]
    Undecryptable(u32),
    #[error("a writer has used up the namespace's ballots; its owner must revoke that credential")]
    VersionExhausted,
    #[error("the data key was rotated to generation {0}, and this credential was not given it")]
    LeftBehind(u32),
    #[error("a write of the key is unfinished, and only a writer's credential can finish it")]
    Unfinished,
    #[error("the deadline passed while other transactions held or kept changing the keys")]
    Locked,
    #[error("a record that holds the decisions of transactions can't be read")]
    BadStatus,
}

impl Cause {
    /// The credential's refusal if more than f members give the same one, and otherwise an outage.
    pub(crate) fn no_quorum(
        group: GroupId,
        faults: usize,
        obstacles: Vec<(String, Obstacle)>,
    ) -> Self {
        let is_agreed =
            |obstacle| obstacles.iter().filter(|(_, other)| other == obstacle).count() > faults;
        let denial = obstacles.iter().find_map(|(_, obstacle)| match obstacle {
            Obstacle::Denied(why) if is_agreed(obstacle) => Some(*why),
            _ => None,
        });
        denial.map_or(Self::Unavailable { group, obstacles }, Self::Denied)
    }

    /// Gives `left_behind`, if there is one and a member's refusal may be due to it.
    pub(crate) fn unless_left_behind(self, left_behind: Option<Self>) -> Self {
        let is_refusal = |(_, it): &(String, _)| *it == Obstacle::Refused(Refusal::Inapplicable);
        let is_refused = matches!(&self, Self::Unavailable { obstacles, .. } if obstacles.iter().any(is_refusal));
        left_behind.filter(|_| is_refused).unwrap_or(self)
    }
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
    let closed = obstacles.iter().filter(|(_, why)| *why == Obstacle::Refused(Refusal::Closed));
    if 2 * closed.count() > obstacles.len() {
        return format!("{}, because {WHY_CLOSED}", Refusal::Closed);
    }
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
    /// A client with this many operations under way paces its batches. A lookup of so many keys may ask only the best
    /// 2f+1 members, as may a paced one. Others ask them all, so that a member that stalls does not hold up the next.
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
            batch_items: quorate_protocol::formats::batch::MAX_ITEMS,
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
#[expect(clippy::large_enum_variant, reason = "a box would cost every call an allocation")]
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
    /// It has learned a certificate of its namespace.
    NewEras(Arc<Eras>),
    /// A group's members have stated another grace, of this many seconds.
    NewGrace(u32),
    /// A write of this key waits behind another client's, as f+1 members say.
    Rival(Id),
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
    /// Those of the last that took over three.
    pub long_reads: u64,
    /// Batches signed.
    pub batches: u64,
    /// The writes in them.
    pub items: u64,
    /// Prepare rounds begun.
    pub prepares: u64,
    /// Signatures checked, on votes and on records.
    pub signatures: u64,
    /// Times that it went over a round's answers to see whether they decide it.
    pub reviews: u64,
}

impl Counters {
    pub(crate) fn count_read(&mut self, rounds: usize) {
        self.read_rounds[rounds.min(3) - 1] += 1;
        self.long_reads += u64::from(rounds > 3);
    }
}
