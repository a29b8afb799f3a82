//! The messages of a session. The side that dials sends requests, and the replica replies.
//!
//! A frame is a 32-bit little-endian length and a message in Borsh encoding. A session delivers
//! frames in order or ends; replies need not come in the order of their requests.
//!
//! Promises are the exception. A replica takes in a session's prepares, hand-backs and leaves of one key
//! in order, also if the prepare is in a column. It sends that key's promises and verdicts in order too.

mod lookup;

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
pub use lookup::{Cell, Found, Lookup, MANY_READS, MAX_LOOKUP, OpenTop};

use crate::audit::{Challenge, MAX_CHALLENGES, Testimony};
use crate::bounded;
use crate::credential::{Credential, Revocation};
use crate::crypto::{Digest, PublicKey, Signature, Signed, encode};
use crate::fact::{Fact, Topic};
use crate::formats::ballot::Ballot;
use crate::formats::batch::{Batch, MAX_ITEMS};
use crate::formats::bounds::{Bounds, Ceiling};
use crate::formats::era::{EraCertificate, EraReport, EraSummary, Loss, MAX_MEMBERS, MAX_SURVEYED};
use crate::formats::head_start::MAX_HEAD_STARTS;
use crate::formats::messages::{Ask, Tell, Verdict};
use crate::formats::pass;
use crate::formats::votes::{BatchVotes, Bitmap};
use crate::formats::write::Write;
use crate::incarnation::{Incarnation, Override, Standing};
use crate::map::{Draft, Epoch, MapBody, SLOTS, SignedMap, SlotSet};
use crate::merkle::Path;
use crate::quota::{MAX_USAGES, NamespaceUsage, Order};
use crate::record::{Fingerprint, Id, Namespace};
use crate::status::Status;
use crate::storage::Position;
use crate::time::Micros;

/// The one version of the wire that this release speaks, as an application protocol (RFC 7301). A
/// handshake with any other fails. CONTRIBUTING.md says which changes keep the number.
pub const VERSION: &str = "quorate/7";

/// The longest message, in bytes.
pub const MAX_FRAME: usize = 8 << 20;

/// Senders stop adding to a message once it is this long.
pub const FRAME_BUDGET: usize = 1 << 20;

/// The most keys in a [`Reply::Offer`].
pub const MAX_OFFER: usize = 256;

/// The most facts in a [`Reply::Facts`].
pub const MAX_FACTS: usize = 256;

/// The most ids in a [`Reply::Listed`]. One ends with the page that takes it past half of [`FRAME_BUDGET`].
pub const MAX_LISTED_IDS: usize = FRAME_BUDGET / 2 / size_of::<Id>() + MAX_PAGE_RECORDS;

/// How long a [`Request::Hold`] can last.
pub const LONGEST_HOLD: Micros = crate::time::SECOND;
/// After a hold, its credential has none for this many times as long. So any credential may ask, and
/// a thief can't use up a backup's holds.
pub const REST_AFTER_HOLD: Micros = 9;

/// The most keys that a page of a listing covers.
pub const MAX_PAGE_RECORDS: usize = 1 << 16;

/// The most sets of slots in a [`Reply::Bounds`].
const MAX_BOUNDS: usize = SLOTS + MAX_HEAD_STARTS;

/// A replica's name for an accepted session. Never reused.
pub type SessionId = u64;

/// Pairs a reply with its request. The requester never reuses one for another question.
pub type RequestId = u64;

/// What a client, a peer or the operator sends.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub enum Request {
    /// Opens every session. Peers and the operator are known by their keys, and show no credential.
    /// The replica sends its map if that is newer than `epoch`, then its standing. A client also gets its
    /// namespace's era certificates and bounds, ahead of any answer.
    Hello { credential: Option<Box<Credential>>, epoch: Epoch },
    /// Offers a newer map. The replica's standing changes once that is on disk.
    Map(SignedMap),
    /// Offers a fact. It has no reply.
    Learn(Fact),
    /// Offers an era's certificate, ahead of any ballot of that era. It has no reply, but a client is
    /// sent it as a [`Reply::Era`] once it is on disk, if it was news.
    Era(EraCertificate),
    /// From a writer: its own ceiling, ahead of any ballot under it. It has no reply.
    Ceiling(Box<Signed<Ceiling>>),
    /// From a client, about one key. Answered by [`Reply::Tell`] or [`Reply::Declined`].
    Ask(Id, Ask),
    /// From a writer: asks for votes. Each write is answered by [`Reply::Voted`], a verdict or
    /// [`Reply::Declined`], unless the whole batch is refused. A member that is catching up refuses it, but
    /// keeps it for its merge.
    Write { request: RequestId, batch: Arc<Batch> },
    /// From a writer: answers [`Reply::WantVotes`], or comes unasked as the writer falls idle. It has no reply.
    Votes(Arc<BatchVotes>),
    /// From a peer: records its new incarnation. Answered by [`Reply::Done`], after the standing
    /// that shows whether it was taken.
    Fence { request: RequestId, incarnation: Signed<Incarnation> },
    /// From a peer: lists facts after a topic. It may leave out those that it had when it gave `since`
    /// as its `latest`.
    Facts { request: RequestId, after: Option<Topic>, since: Option<Cursor> },
    /// From a peer: a request of its pass over the set of slots that has `slot`. Answered by [`Reply::Pass`].
    Pass { request: RequestId, slot: u16, message: Box<pass::Request> },
    /// Asks for a report.
    Status { request: RequestId },
    /// Delivers the operator's override. Answered by [`Reply::Done`] if it applies.
    Override { request: RequestId, order: Signed<Override> },
    /// From a client: lists its namespace's ids in these slots, a page of the feed at a time. It
    /// starts at `cursor` if the replica's present incarnation issued that, and else at the start.
    /// It may leave out the tops below `since`.
    List {
        request: RequestId,
        slots: SlotSet,
        cursor: Cursor,
        with_fingerprints: bool,
        since: Ballot,
    },
    /// Has the replica sign what it holds, for keys that it voted on.
    Audit {
        request: RequestId,
        #[borsh(deserialize_with = "bounded::list::<MAX_CHALLENGES, _>")]
        challenges: Vec<Challenge>,
    },
    /// The first round of many gets or writes. It also asks for the values of the reads numbered from
    /// `values.0` up to `values.1`. Answered by [`Reply::Found`].
    Lookup { request: RequestId, lookup: Arc<Lookup>, values: (u16, u16) },
    /// From a client: asks for the revocations that its namespace's charter does not list. Answered by
    /// [`Reply::Revoked`], with those of `keys` first, and then those whose signatures still count.
    Revoked {
        request: RequestId,
        #[borsh(deserialize_with = "bounded::list::<MAX_MEMBERS, _>")]
        keys: Vec<PublicKey>,
    },
    /// Asks how far the eras of these namespaces have got. A client may name only its own. The answer
    /// follows any certificates that are later than those named.
    Survey {
        request: RequestId,
        #[borsh(deserialize_with = "bounded::list::<MAX_SURVEYED, _>")]
        known: Vec<EraSummary>,
    },
    /// From a client: asks for a commit soon, even an empty one, so that later reports show whether
    /// the disk works. It has no reply.
    Sync,
    /// From the operator: reports on every namespace, or `only` on one.
    Usage { request: RequestId, only: Option<Namespace> },
    /// From the operator: takes the replica's lock on signing maps, for as long as the session lasts.
    /// Answered by [`Reply::Status`], or refused as inapplicable while another session has it.
    Lock { request: RequestId },
    /// From a client: puts off its namespace's writes for this `time`, up to [`LONGEST_HOLD`], or with none ends
    /// the hold that this session began. Answered by [`Reply::Done`], or refused as inapplicable soon after another.
    Hold { request: RequestId, time: Micros },
    /// From a client: asks for the replica's [`Reply::Clock`].
    Clock { request: RequestId },
    /// From the operator: reserves the epoch after the replica's for this draft. Answered by
    /// [`Reply::Done`] once that is on disk, or by [`Reply::Reserved`]. A trial only asks, and has no
    /// signature, so that a liar can't pass its draft off as a reserved one.
    Reserve { request: RequestId, draft: Box<Draft>, signature: Option<Signature> },
    /// Asks for a [`Reply::Pong`]. The transport sends and answers it, and reports neither.
    Ping,
    /// From the operator: lets a replica on a restored disk answer clients, since it has that restore's eras on disk.
    /// Only a live session shows that those are not an earlier restore's. Answered by [`Reply::Done`], unless the
    /// replica's map is older than `epoch`. Every incarnation that the restore erased is below `number`.
    Release { request: RequestId, epoch: Epoch, number: u32 },
    /// From a writer: asks for a horizon at this ballot with no grace, which ends the unfinished writes below it.
    /// It has no reply, and is ignored until the replica's watermark has got there.
    Hurry(Ballot),
    /// From a client: passes on a writer's ceiling from another group, so that an idle group's watermark keeps up. It has
    /// no reply.
    Relay(Box<(Credential, Signed<Ceiling>)>),
    /// Stands for a kind that a later release has added, and is refused as [`Refusal::Unsupported`]. It stays last.
    /// A new kind goes just before it, and begins with its id, so that earlier releases can refuse it.
    Unknown { request: RequestId },
}

impl Request {
    /// What stands for a frame's `body` that does not decode, if its kind is a later release's.
    pub fn stand_in(body: &[u8]) -> Option<Self> {
        let (kind, request) = kind_and_id(body)?;
        let unknown = Self::Unknown { request };
        (kind >= encode(&unknown)[0]).then_some(unknown)
    }

    /// Its id, if it is of a kind that gets a reply.
    pub fn id(&self) -> Option<RequestId> {
        match *self {
            Self::Hello { .. }
            | Self::Map(_)
            | Self::Learn(_)
            | Self::Era(_)
            | Self::Ceiling(_)
            | Self::Ask(..)
            | Self::Votes(_)
            | Self::Ping
            | Self::Hurry(_)
            | Self::Relay(_)
            | Self::Sync => None,
            Self::Lookup { request, .. }
            | Self::Write { request, .. }
            | Self::Fence { request, .. }
            | Self::Audit { request, .. }
            | Self::Facts { request, .. }
            | Self::Pass { request, .. }
            | Self::Revoked { request, .. }
            | Self::Survey { request, .. }
            | Self::Status { request }
            | Self::Usage { request, .. }
            | Self::Lock { request }
            | Self::Release { request, .. }
            | Self::Reserve { request, .. }
            | Self::Hold { request, .. }
            | Self::Clock { request }
            | Self::List { request, .. }
            | Self::Unknown { request }
            | Self::Override { request, .. } => Some(request),
        }
    }
}

/// A place in a replica's feed, or in the order in which it learned its facts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cursor {
    /// The nonce of the incarnation that issued it, since the feed may have been rolled back.
    pub issuer: u64,
    /// The first position not yet seen.
    pub position: Position,
}

/// A vote, but for the incarnations, which are those of the session's last [`Reply::Standing`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Voted {
    /// The root of the writer's batch.
    pub root: Digest,
    /// The writes that are accepted and durable. Others may get a later vote.
    pub accepted: Bitmap,
    /// Those of them for whose keys a rival waits, each with the key's tail.
    #[borsh(deserialize_with = "bounded::list::<MAX_ITEMS, _>")]
    pub tails: Vec<(u16, Ballot)>,
    /// From the [subject](crate::formats::votes::AcceptedTree::subject) to the root that is signed.
    pub path: Path,
    /// Over the [`VoteRoot`](crate::certificate::VoteRoot).
    pub signature: Signature,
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
    /// To a client: a certificate of its namespace that is on disk. All of them come, the charter first,
    /// ahead of any bounds or ballot of a new era.
    Era(EraCertificate),
    /// To a client: its namespace's bounds in each set of slots that the replica votes on. They apply to
    /// every later answer, so changed ones precede the next answer, even that to an empty lookup.
    Bounds(
        #[borsh(deserialize_with = "bounded::shared::<MAX_BOUNDS, _>")] Arc<[(SlotSet, Bounds)]>,
    ),
    /// To a writer: the highest signed ceiling, after its signer's credential. It precedes a verdict of
    /// preemption, unless the session has carried it.
    Ceiling(Box<Signed<Ceiling>>),
    /// About one key, with the replica's time of day. A proof follows its signer's credential.
    Tell {
        id: Id,
        tell: Tell,
        clock: Micros,
    },
    /// Refuses a read of one key, or its prepare or write at `ballot`.
    Declined {
        id: Id,
        ballot: Option<Ballot>,
        why: Refusal,
    },
    Voted(Box<Voted>),
    /// Asks the writer of the batch with this root to forward its votes.
    WantVotes(Digest),
    /// Asks a writer to decide these keys, which are at most [`MAX_OFFER`].
    Offer(#[borsh(deserialize_with = "bounded::list::<MAX_OFFER, _>")] Vec<Id>),
    /// Asks a writer to sign its clock, in a ceiling.
    WantClock,
    /// The value of the lookup's key with this number, or `None` if the replica can't give it.
    Deferred {
        request: RequestId,
        number: u16,
        write: Option<Box<Write>>,
    },
    Pass {
        request: RequestId,
        message: Box<pass::Reply>,
    },
    Facts {
        request: RequestId,
        #[borsh(deserialize_with = "bounded::list::<MAX_FACTS, _>")]
        facts: Vec<Fact>,
        more: bool,
        /// Covers every fact that it holds now.
        latest: Cursor,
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
        #[borsh(deserialize_with = "bounded::list::<MAX_LISTED_IDS, _>")]
        ids: Vec<Id>,
        /// Of those ids' records, if they were asked for.
        #[borsh(deserialize_with = "bounded::list::<MAX_LISTED_IDS, _>")]
        fingerprints: Vec<Fingerprint>,
        /// Where to go on. After the last page, it lists what has changed since.
        next: Cursor,
        more: bool,
    },
    /// One for each challenge, or `None` for a key that it does not vote on now.
    Audited {
        request: RequestId,
        #[borsh(deserialize_with = "bounded::list::<MAX_CHALLENGES, _>")]
        testimonies: Vec<Option<Signed<Testimony>>>,
    },
    Revoked {
        request: RequestId,
        #[borsh(deserialize_with = "bounded::list::<MAX_MEMBERS, _>")]
        revocations: Vec<Signed<Revocation>>,
    },
    /// With the replica's time of day.
    Survey {
        request: RequestId,
        clock: Micros,
        #[borsh(deserialize_with = "bounded::list::<MAX_SURVEYED, _>")]
        reports: Vec<EraReport>,
    },
    /// To a peer, before any reply that lacks the evicted namespace's records.
    Evicted(Signed<Order>),
    /// Whether the namespace is short of room, if that has changed. A writer gets it with its greeting, and
    /// ahead of a promise or a refusal for lack of room.
    Shortage(Option<Shortage>),
    Usage {
        request: RequestId,
        #[borsh(deserialize_with = "bounded::list::<MAX_USAGES, _>")]
        namespaces: Vec<NamespaceUsage>,
    },
    /// Answers a lookup. Deferred values follow it, each as a [`Reply::Deferred`].
    Found {
        request: RequestId,
        found: Box<Found>,
    },
    /// The replica's time of day, and for how long it has had work waiting. The request has queued there for no longer.
    Clock {
        request: RequestId,
        time: Micros,
        queue: Micros,
    },
    /// It has reserved the epoch for another draft.
    Reserved {
        request: RequestId,
        rival: Arc<Signed<Draft>>,
    },
    /// Precedes the first page of facts for a merge. It has reserved the next epoch for this draft.
    Draft(Arc<Signed<Draft>>),
    /// Shows that the session is alive. It also comes unasked, while a long request is arriving.
    Pong,
    /// It has learned a fact since the peer last asked for some.
    NewFacts,
    /// Precedes each page of a list, and each survey.
    Loss(Signed<Loss>),
    /// To a client, as its session begins and when there are more: the revocations that no charter lists.
    Revocations(
        #[borsh(deserialize_with = "bounded::list::<MAX_MEMBERS, _>")] Vec<Signed<Revocation>>,
    ),
}

impl Reply {
    /// Whether an honest replica could send it under `map`. Its decoder has checked the limits that hold under all.
    pub fn fits(&self, map: &MapBody) -> bool {
        match self {
            Self::Standing(standing) => standing.incarnations.len() <= map.most_mates(),
            Self::Bounds(sets) => {
                let groups: usize = map.layouts().map(|layout| layout.groups.len()).sum();
                sets.len() <= groups + MAX_HEAD_STARTS
            }
            Self::Tell { tell, .. } => tell.is_well_formed(),
            _ => true,
        }
    }

    /// Whether a key's other callers may be waiting for what its receiver does next.
    pub fn is_awaited_by_others(&self) -> bool {
        match self {
            Self::Tell { tell: Tell::Verdict { verdict, .. }, .. } => {
                matches!(verdict, Verdict::Promised | Verdict::Recalled(_))
            }
            reply => matches!(reply, Self::WantVotes(_)),
        }
    }

    /// The request that it answers, if any.
    pub fn request(&self) -> Option<RequestId> {
        match *self {
            Self::Standing(_)
            | Self::Map(_)
            | Self::Writer(_)
            | Self::Denied(_)
            | Self::Evicted(_)
            | Self::Shortage(_)
            | Self::Era(_)
            | Self::Bounds(_)
            | Self::Ceiling(_)
            | Self::Tell { .. }
            | Self::Declined { .. }
            | Self::Voted(_)
            | Self::WantVotes(_)
            | Self::Offer(_)
            | Self::WantClock
            | Self::Revocations(_)
            | Self::Draft(_)
            | Self::NewFacts
            | Self::Loss(_)
            | Self::Pong => None,
            Self::Deferred { request, .. }
            | Self::Found { request, .. }
            | Self::Facts { request, .. }
            | Self::Pass { request, .. }
            | Self::Audited { request, .. }
            | Self::Status { request, .. }
            | Self::Listed { request, .. }
            | Self::Revoked { request, .. }
            | Self::Survey { request, .. }
            | Self::Usage { request, .. }
            | Self::Clock { request, .. }
            | Self::Reserved { request, .. }
            | Self::Done { request }
            | Self::Refused { request, .. } => Some(request),
        }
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
    #[error("the rest of the disk is kept for other namespaces, since this one has no quota")]
    OverShare,
    #[error("the namespace is closed")]
    Closed,
    #[error("its release does not know the request")]
    Unsupported,
    #[error("its memory has no room for more keys")]
    MemoryFull,
}

impl Refusal {
    /// Whether it lasts until somebody frees some room.
    pub fn is_for_lack_of_room(self) -> bool {
        matches!(
            self,
            Self::DiskFull
                | Self::TooManyWriters
                | Self::OverQuota
                | Self::OverShare
                | Self::MemoryFull
        )
    }
}

/// A namespace has too little room left for some writes, or for any that grows a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Shortage {
    /// What limits it.
    pub why: Refusal,
    /// By how many bytes its records may still grow. It is zero if the namespace is full.
    pub left: u64,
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
    read_frame_or(bytes, limit, |_| None)
}

/// The same, but a body that does not decode gives way to its `stand_in`, if it has one.
pub fn read_frame_or<T: BorshDeserialize>(
    bytes: &[u8],
    limit: usize,
    stand_in: fn(&[u8]) -> Option<T>,
) -> Result<Option<(T, usize)>, FrameError> {
    let Some((length, rest)) = bytes.split_first_chunk() else { return Ok(None) };
    let length = u32::from_le_bytes(*length) as usize;
    if length > limit {
        return Err(FrameError::TooLong { length, limit });
    }
    let Some(body) = rest.get(..length) else { return Ok(None) };
    match borsh::from_slice(body) {
        Ok(message) => Ok(Some((message, 4 + length))),
        Err(error) => Ok(Some((stand_in(body).ok_or(error)?, 4 + length))),
    }
}

/// The kind and the id with which a frame's `body` begins, if it is a request of a kind that has an id.
pub fn kind_and_id(mut body: &[u8]) -> Option<(u8, RequestId)> {
    BorshDeserialize::deserialize(&mut body).ok()
}
