//! The messages of a session. The side that dials sends requests, and the replica replies.
//!
//! A frame is a 32-bit little-endian length and a message in Borsh encoding. A session delivers
//! frames in order or ends; replies need not come in the order of their requests.

mod lookup;
mod packed;

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
pub use lookup::{
    Cell, Found, Lookup, MANY_READS, MAX_LOOKUP, Prepares, follow_up, split_follow_up,
};

use crate::audit::{Challenge, MAX_CHALLENGES, Testimony};
use crate::batch::Batch;
use crate::credential::Credential;
use crate::crypto::{PublicKey, Signature, Signed};
use crate::fact::{Fact, Topic};
use crate::incarnation::{Incarnation, Override, Standing};
use crate::map::{Draft, Epoch, SignedMap, SlotSet};
use crate::merkle::Path;
use crate::proposal::{Ballot, Bid, Proposal};
use crate::quota::{NamespaceUsage, Order};
use crate::record::{Fingerprint, Id, Key, Namespace, Record, Stamp, Version};
use crate::rotation::{Carried, Checkpoint, Decree, Ticket};
use crate::status::Status;
use crate::storage::Position;
use crate::time::Micros;

/// The one version of the wire that this release speaks, as an application protocol (RFC 7301). A
/// handshake with any other fails. A release that changes a message raises the number.
pub const VERSION: &str = "quorate/5";

/// The longest message, in bytes.
pub const MAX_FRAME: usize = 8 << 20;

/// Senders stop adding to a message once it is this long.
pub const FRAME_BUDGET: usize = 1 << 20;

/// The most keys in a fetch, and the most receipts in [`Scope::Missed`].
pub const MAX_FETCH: usize = 1024;

/// The most pages' worth in [`Scope::Records`].
pub const MAX_SPAN: u8 = 8;

/// Pairs a reply with its request. The requester never reuses one for another question.
pub type RequestId = u64;

/// The id of a [`Request::Write`] that asks for no vote, and is sent to a member that is catching up.
/// The member stores the records as it would from a peer, and ignores the proposals.
pub const COPY: RequestId = 0;

/// What a client, a peer or the operator sends.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub enum Request {
    /// Opens every session. Peers and the operator are known by their keys, and show no credential.
    /// The replica sends its map if that is newer than `epoch`, then its standing.
    Hello { credential: Option<Box<Credential>>, epoch: Epoch },
    /// Offers a newer map. The replica's standing changes once that is on disk.
    Map(SignedMap),
    /// Offers a fact. It has no reply.
    Learn(Fact),
    /// Asks what the replica holds. Answered by [`Reply::Holds`].
    Read { request: RequestId, id: Id, want: Want },
    /// Stores records and accepts proposals.
    Write { request: RequestId, batch: Arc<Batch> },
    /// Stores a record that a read found. Answered by [`Reply::Holds`] once durable: with the
    /// fingerprint if it holds this record, else with the higher one.
    WriteBack { request: RequestId, record: Box<Record> },
    /// Asks for a promise. Replicas serve one proposer of a key at a time, oldest ballot first.
    Prepare { request: RequestId, prepare: Prepare },
    /// Gives up the turn, or the place in line, that a prepare took. It has no reply.
    Release { id: Id, ballot: Ballot },
    /// From a peer: records its new incarnation. Answered by [`Reply::Done`], after the standing
    /// that shows whether it was taken.
    Fence { request: RequestId, incarnation: Signed<Incarnation> },
    /// From a peer: lists facts after a topic. With `lasting`, it leaves out ceilings and
    /// proposals, which only a merge needs. It may leave out the lasting facts that it had when it
    /// gave `since` in [`Page::facts`].
    Facts { request: RequestId, after: Option<Topic>, lasting: bool, since: Option<Cursor> },
    /// From a peer: lists the change feed, for the slots that both keep.
    Pull { request: RequestId, cursor: Cursor, scope: Scope },
    /// From a peer: fetches records. Each key comes with the fingerprint of the peer's own record.
    Fetch { request: RequestId, keys: Vec<(Key, Option<Fingerprint>)> },
    /// Asks for a report.
    Status { request: RequestId },
    /// Delivers the operator's override. Answered by [`Reply::Done`] if it applies.
    Override { request: RequestId, order: Signed<Override> },
    /// From a client: lists its namespace's ids in these slots, a page of the feed at a time. It
    /// starts at `cursor` if the replica's present incarnation issued that, and else at the start.
    List { request: RequestId, slots: SlotSet, cursor: Cursor, with_fingerprints: bool },
    /// Has the replica sign what it holds, for keys that it voted on.
    Audit { request: RequestId, challenges: Vec<Challenge> },
    /// From a peer that adopts slots: lists the proposals on their superseded bases with ballots
    /// later than `since`, after a key and base.
    Superseded { request: RequestId, since: Micros, after: Option<(Key, Version)> },
    /// The first round of many gets and puts. It also asks for the values of the reads numbered from
    /// `values.0` up to `values.1`. Answered by [`Reply::Found`].
    Lookup { request: RequestId, lookup: Arc<Lookup>, values: (u16, u16) },
    /// Asks for its [`Reply::Checkpoint`] of a namespace. The owner may report progress with it.
    Checkpoint { namespace: Namespace, carried: Option<Carried> },
    /// From a client: asks whether any of these keys of its namespace has been revoked. Answered by
    /// [`Reply::Facts`], with one such revocation or none.
    Revoked { request: RequestId, keys: Vec<PublicKey> },
    /// From a client: asks for a commit soon, even an empty one, so that later reports show whether
    /// the disk works. It has no reply.
    Sync,
    /// From the operator: reports on every namespace, or `only` on one.
    Usage { request: RequestId, only: Option<Namespace> },
    /// From the operator: takes the replica's lock on signing maps, for as long as the session lasts.
    /// Answered by [`Reply::Status`], or refused as inapplicable while another session has it.
    Lock { request: RequestId },
    /// From a client: puts off its namespace's writes for up to a second, or ends the hold that this
    /// session began. Answered by [`Reply::Done`], or refused as inapplicable soon after another.
    Hold { request: RequestId, is_on: bool },
    /// From a client: asks for the replica's [`Reply::Clock`].
    Clock { request: RequestId },
    /// From a writer: answers a [`Notice::Moving`], so that the ballot keeps its place in line. It has
    /// no reply.
    Waiting { id: Id, ballot: Ballot },
    /// From the operator: reserves the epoch after the replica's for this draft. Answered by
    /// [`Reply::Done`] once that is on disk, or by [`Reply::Reserved`]. A trial only asks, and has no
    /// signature, so that a liar can't pass its draft off as a reserved one.
    Reserve { request: RequestId, draft: Box<Draft>, signature: Option<Signature> },
    /// Asks for a [`Reply::Pong`]. The transport sends and answers it, and reports neither.
    Ping,
}

impl Request {
    /// Its id, if it is of a kind that gets a reply.
    pub fn id(&self) -> Option<RequestId> {
        match *self {
            Self::Hello { .. }
            | Self::Map(_)
            | Self::Learn(_)
            | Self::Release { .. }
            | Self::Waiting { .. }
            | Self::Checkpoint { .. }
            | Self::Ping
            | Self::Sync => None,
            Self::Read { request, .. }
            | Self::Lookup { request, .. }
            | Self::Write { request, .. }
            | Self::WriteBack { request, .. }
            | Self::Prepare { request, .. }
            | Self::Fence { request, .. }
            | Self::Audit { request, .. }
            | Self::Superseded { request, .. }
            | Self::Facts { request, .. }
            | Self::Pull { request, .. }
            | Self::Fetch { request, .. }
            | Self::Revoked { request, .. }
            | Self::Status { request }
            | Self::Usage { request, .. }
            | Self::Lock { request }
            | Self::Reserve { request, .. }
            | Self::Hold { request, .. }
            | Self::Clock { request }
            | Self::List { request, .. }
            | Self::Override { request, .. } => Some(request),
        }
    }
}

/// How much of a record to show. A replica may show more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Want {
    /// [`Answer::Fingerprint`].
    Fingerprint,
    /// [`Answer::Value`].
    Value,
    /// [`Answer::Record`].
    Record,
}

/// Paxos's first phase, which is also an update's read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Prepare {
    /// The key.
    pub id: Id,
    /// The ballot to promise. A ceiling that covers it must precede it.
    pub ballot: Ballot,
    /// How much of the record to show.
    pub want: Want,
    /// How long the proposer needs its turn, in microseconds.
    pub turn: u32,
    /// Present if the proposer must learn how an earlier instance ended.
    pub pursuit: Option<Pursuit>,
}

/// An instance in which a proposer's own proposal may have been accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pursuit {
    /// The instance.
    pub base: Version,
    /// The ballot of the proposer's first accept in it. Only later proposals matter.
    pub since: Ballot,
}

/// A place in a replica's feed, or in the order in which it learned its facts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cursor {
    /// The nonce of the incarnation that issued it, since the feed may have been rolled back.
    pub issuer: u64,
    /// The first position not yet seen.
    pub position: Position,
}

/// What to list of a feed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Scope {
    /// Its records, this many pages' worth at once.
    Records(u8),
    /// A receipt for each writer's batch of which it has committed records. If it no longer has
    /// those, it lists records.
    Receipts,
    /// The records that it committed under these of those receipts. It may list more, or refuse.
    Missed(Vec<Fingerprint>),
}

/// What a replica holds for a key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub enum Answer {
    Absent,
    Fingerprint(Fingerprint),
    Value { version: Version, ciphertext: Bytes },
    Record(Box<Record>),
}

/// What a replica sends.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub enum Reply {
    /// Applies to every later reply.
    Standing(Arc<Standing>),
    /// Precedes the first standing of an epoch that the requester lacks.
    Map(SignedMap),
    /// A writer's credential, before the first thing in this session that the writer signed.
    Writer(Box<Credential>),
    /// The session is not allowed, and ends.
    Denied(Denial),
    Holds {
        request: RequestId,
        answer: Answer,
    },
    /// The batch is durable, and this is the vote for its records. Its proposals are accepted,
    /// except those listed by index with the higher ballot that was promised.
    Written {
        request: RequestId,
        path: Path,
        signature: Signature,
        outbid: Vec<(u16, Ballot)>,
    },
    /// The promise. `proposals` are those accepted on the record shown or later bases, and on the
    /// base pursued. `forgotten` says that it may have dropped one that the pursuit needs.
    /// `accepted` names one that it has voted for, on a base that its record does not exceed.
    Promised {
        request: RequestId,
        answer: Answer,
        proposals: Vec<Proposal>,
        forgotten: bool,
        accepted: Option<Bid>,
    },
    /// It has promised this higher ballot. Its ceiling shows that the ballot is not made up.
    Outbid {
        request: RequestId,
        promised: Ballot,
        ceiling: Option<Box<Fact>>,
    },
    Facts {
        request: RequestId,
        facts: Vec<Fact>,
        more: bool,
    },
    Page {
        request: RequestId,
        page: Box<Page>,
    },
    /// The records that it holds among the first `covered` keys asked for, unless the peer has
    /// the same.
    Fetched {
        request: RequestId,
        #[borsh(
            serialize_with = "packed::write_records",
            deserialize_with = "packed::read_records"
        )]
        records: Vec<Record>,
        covered: u32,
    },
    Status {
        request: RequestId,
        status: Box<Status>,
    },
    Done {
        request: RequestId,
    },
    Refused {
        request: RequestId,
        why: Refusal,
    },
    /// Without `more`, it has listed every id that it holds.
    Listed {
        request: RequestId,
        ids: Vec<Id>,
        /// Of those ids' records, if they were asked for.
        fingerprints: Vec<Fingerprint>,
        /// Where to go on. After the last page, it lists what has changed since.
        next: Cursor,
        more: bool,
    },
    /// One for each challenge, or `None` for a key that it does not vote on now.
    Audited {
        request: RequestId,
        #[borsh(deserialize_with = "read_testimonies")]
        testimonies: Vec<Option<Signed<Testimony>>>,
    },
    /// The namespace's latest rotation, before any reply that is given under it. With `frozen`, the
    /// replica has taken no record of an older generation since it learned of this one.
    Rotation {
        decree: Decree,
        frozen: bool,
    },
    /// Only the last page has `gaps`: the namespaces in which it may have dropped such a proposal.
    Superseded {
        request: RequestId,
        proposals: Vec<Proposal>,
        gaps: Option<Vec<Namespace>>,
    },
    /// News for a prepare, whose answer is still to come.
    Notice {
        request: RequestId,
        notice: Notice,
    },
    /// Asks a writer to finish these proposals, which have long been open. The oldest is first. It
    /// replaces the replica's last offer.
    Abandoned(Vec<Proposal>),
    /// How far the namespace's rotations have got on its disk. A client gets it after each
    /// [`Reply::Rotation`], and whenever it changes.
    Checkpoint {
        namespace: Namespace,
        ticket: Ticket,
        checkpoint: Checkpoint,
    },
    /// To a peer, before any reply that lacks the evicted namespace's records.
    Evicted(Signed<Order>),
    /// To a proposer, when it changes: why the namespace's records can't grow, if they can't.
    Shortage(Option<Refusal>),
    Usage {
        request: RequestId,
        namespaces: Vec<NamespaceUsage>,
    },
    /// Answers a lookup. Deferred values follow it, each as a [`Reply::Holds`] or a refusal.
    Found {
        request: RequestId,
        found: Box<Found>,
    },
    /// The replica's time of day.
    Clock {
        request: RequestId,
        time: Micros,
    },
    /// Precedes the refusal of a batch. It names the items whose keys' records it can't use, or that it has no room for.
    Unreadable {
        request: RequestId,
        items: Vec<u16>,
    },
    /// Precedes the answer to a fence. In this incarnation it counts as lost, but has lost only the
    /// records of these keys.
    Discarded(Vec<Key>),
    /// It has reserved the epoch for another draft.
    Reserved {
        request: RequestId,
        rival: Arc<Signed<Draft>>,
    },
    /// Precedes the first page of facts for a merge. It has reserved the next epoch for this draft.
    Draft(Arc<Signed<Draft>>),
    /// Shows that the session is alive. It also comes unasked, while a long request is arriving.
    Pong,
}

/// What a replica tells a proposer that waits in line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Notice {
    /// An older ballot has just been given its turn.
    Moving,
    /// It has stored this successor of the base pursued.
    Decided(Stamp),
}

/// A `None` takes one byte here and about 200 in memory, so the frame's limit is not enough.
fn read_testimonies<T: BorshDeserialize>(reader: &mut impl io::Read) -> io::Result<Vec<T>> {
    let count = u32::deserialize_reader(reader)?;
    if count as usize > MAX_CHALLENGES {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "too many testimonies"));
    }
    (0..count).map(|_| T::deserialize_reader(reader)).collect()
}

impl Reply {
    /// The request that it answers, if any.
    pub fn request(&self) -> Option<RequestId> {
        match *self {
            Self::Standing(_)
            | Self::Map(_)
            | Self::Writer(_)
            | Self::Denied(_)
            | Self::Evicted(_)
            | Self::Shortage(_)
            | Self::Checkpoint { .. }
            | Self::Abandoned(_)
            | Self::Discarded(_)
            | Self::Draft(_)
            | Self::Pong
            | Self::Rotation { .. } => None,
            Self::Holds { request, .. }
            | Self::Found { request, .. }
            | Self::Written { request, .. }
            | Self::Promised { request, .. }
            | Self::Outbid { request, .. }
            | Self::Notice { request, .. }
            | Self::Facts { request, .. }
            | Self::Page { request, .. }
            | Self::Audited { request, .. }
            | Self::Superseded { request, .. }
            | Self::Fetched { request, .. }
            | Self::Status { request, .. }
            | Self::Listed { request, .. }
            | Self::Usage { request, .. }
            | Self::Clock { request, .. }
            | Self::Unreadable { request, .. }
            | Self::Reserved { request, .. }
            | Self::Done { request }
            | Self::Refused { request, .. } => Some(request),
        }
    }
}

/// A stretch of a replica's change feed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Page {
    /// Of the records listed.
    pub fingerprints: Vec<Fingerprint>,
    /// Their keys, in the same order. Empty if it lists receipts.
    #[borsh(serialize_with = "packed::write_keys", deserialize_with = "packed::read_keys")]
    pub keys: Vec<Key>,
    /// Where the next page starts.
    pub next: Cursor,
    /// How much of the feed lies after that. At 0, everything that it holds has been listed.
    pub remaining: u64,
    /// Counts its lasting facts, so that a follower lists only the new ones.
    pub facts: Cursor,
}

impl Page {
    /// Whether it has a key for each fingerprint.
    pub fn lists_records(&self) -> bool {
        self.keys.len() == self.fingerprints.len()
    }
}

/// Why a session is not allowed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
#[allow(missing_docs)]
pub enum Denial {
    #[error("the credential is not valid for this cluster and key")]
    BadCredential,
    #[error("the credential has expired")]
    Expired,
    #[error("the credential has been revoked")]
    Revoked,
    #[error("the session broke the protocol, or asked for what its credential does not allow")]
    Violation,
    #[error(
        "the namespace has revoked so many credentials that only those of its last rotation may \
         connect"
    )]
    Restricted,
    #[error("the namespace has no room for more revocations; rotate its data key to make room")]
    TooManyRevocations,
    #[error("the operator has evicted the namespace")]
    Evicted,
    #[error(
        "its disk is too full for more of the namespace's credentials, revocations or rotations"
    )]
    DiskFull,
}

/// Why a request was not served. A refused write may still have been stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
#[allow(missing_docs)]
pub enum Refusal {
    #[error("catching up")]
    CatchingUp,
    #[error("the key is not its own in this epoch")]
    Moved,
    #[error("overloaded")]
    Overloaded,
    #[error("its disk is full")]
    DiskFull,
    #[error("the request does not apply")]
    Inapplicable,
    #[error("too many of the namespace's updates are unfinished")]
    Unfinished,
    #[error("the namespace has no room for more writers; rotate its data key to make room")]
    TooManyWriters,
    #[error("the namespace has reached its quota")]
    OverQuota,
    #[error("it has not accepted a value that the batch leaves out")]
    LacksValue,
}

impl Refusal {
    /// Whether it lasts until somebody frees some room.
    pub fn is_for_lack_of_room(self) -> bool {
        matches!(self, Self::DiskFull | Self::TooManyWriters | Self::OverQuota)
    }
}

/// Appends the frame of `message` to `buffer`.
pub fn write_frame(buffer: &mut Vec<u8>, message: &impl BorshSerialize) {
    let start = buffer.len();
    buffer.extend_from_slice(&[0; 4]);
    message.serialize(buffer).expect("writing to memory can't fail");
    let length = (buffer.len() - start - 4) as u32;
    buffer[start..start + 4].copy_from_slice(&length.to_le_bytes());
}

/// Why bytes from a peer are not a frame.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum FrameError {
    #[error("a frame of {length} bytes is over the limit of {limit}")]
    TooLong { length: usize, limit: usize },
    #[error("malformed frame: {0}")]
    Malformed(#[from] io::Error),
}

/// Decodes the frame at the start of `bytes`, and says how many bytes it took. Returns `None` if
/// the frame is not whole yet. `limit` is at most [`MAX_FRAME`].
pub fn read_frame<T: BorshDeserialize>(
    bytes: &[u8],
    limit: usize,
) -> Result<Option<(T, usize)>, FrameError> {
    let Some((length, rest)) = bytes.split_first_chunk() else { return Ok(None) };
    let length = u32::from_le_bytes(*length) as usize;
    if length > limit {
        return Err(FrameError::TooLong { length, limit });
    }
    let Some(body) = rest.get(..length) else { return Ok(None) };
    Ok(Some((borsh::from_slice(body)?, 4 + length)))
}
