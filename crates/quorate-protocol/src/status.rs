//! What a replica reports about itself. It is the replica's word, and decides no answer.

mod causes;

pub use self::causes::WHY_CLOSED;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::bounded;
use crate::incarnation::{Condition, Standing};
use crate::map::{MAX_GROUP, Map, NodeId};
use crate::offence::Offence;
use crate::record::{Id, Namespace};
use crate::time::{Micros, SECOND};

/// A disk counts as stalled once a commit has been in flight for this long.
pub const STALLED_COMMIT: Micros = 2 * SECOND;

/// The most namespaces in [`Status::stuck`].
pub const MAX_STUCK: usize = 16;

/// The most peers that a report names. A new server may follow every other.
const MAX_PEERS: usize = 1 << 16;

/// A replica's report.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Status {
    /// Its epoch, condition and incarnations.
    pub standing: Standing,
    /// Present while it merges.
    pub wait: Option<Wait>,
    /// The peers that it follows.
    #[borsh(deserialize_with = "bounded::list::<MAX_PEERS, _>")]
    pub feeds: Vec<FeedStatus>,
    /// The namespaces whose watermarks are stuck, longest first. A client sees only its own.
    #[borsh(deserialize_with = "bounded::list::<MAX_STUCK, _>")]
    pub stuck: Vec<Stuck>,
    /// For a client, how many keys of its namespace are in the index, dead ones included.
    pub records: Option<u64>,
    /// Whether it has, in this epoch, once caught up with each group that it copies slots from, and still has room to
    /// keep up.
    pub copied: bool,
    /// A guess at the seconds until it has caught up, if it is behind and making progress.
    pub seconds_left: Option<u64>,
    /// Whether its disk is too full for writes that grow a record.
    pub disk_full: bool,
    /// Whether it has no room for writes or credentials that its peers hold.
    pub lacks_room: bool,
    /// What is free on its disk, apart from the store's reserve.
    pub free_bytes: u64,
    /// Its keys, in percent of those that its memory has room for. From 100 on, it refuses writes that grow a record.
    pub index_percent: u8,
    /// How many damaged records it has yet to mend. It gives no answer for their keys.
    pub unreadable: u64,
    /// How long its commit in flight has taken so far, or zero if it has none.
    pub commit_age: Micros,
    /// How many other members of its group have a session to it.
    pub reached_by: u32,
    /// Its release's major, minor and patch numbers.
    pub release: [u16; 3],
    /// Open sessions.
    pub sessions: u64,
    /// Totals since it started.
    pub counters: Counters,
}

impl Status {
    /// The report of a replica that votes under `map`, and has had nothing to do.
    pub fn idle(map: &Map) -> Self {
        Self {
            standing: Standing::of(map, Condition::Voting),
            wait: None,
            feeds: Vec::new(),
            stuck: Vec::new(),
            records: None,
            copied: true,
            seconds_left: None,
            disk_full: false,
            lacks_room: false,
            free_bytes: 0,
            index_percent: 0,
            unreadable: 0,
            commit_age: 0,
            reached_by: 3 * map.faults() as u32,
            release: [0; 3],
            sessions: 0,
            counters: Counters::default(),
        }
    }

    /// Whether it refuses writes for lack of memory.
    pub fn is_memory_full(&self) -> bool {
        self.index_percent >= 100
    }

    /// Whether it soon will, or does.
    pub fn is_memory_short(&self) -> bool {
        self.index_percent >= 80
    }

    /// Whether writes are held up by a commit that its disk does not finish.
    pub fn is_stalled(&self) -> bool {
        self.commit_age >= STALLED_COMMIT
    }
}

/// The numbers of this release.
pub fn release() -> [u16; 3] {
    [
        env!("CARGO_PKG_VERSION_MAJOR"),
        env!("CARGO_PKG_VERSION_MINOR"),
        env!("CARGO_PKG_VERSION_PATCH"),
    ]
    .map(|part| part.parse().expect("Cargo gives numbers"))
}

/// What a merging replica waits for.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Wait {
    /// Names this wait in an override.
    pub ticket: u64,
    /// How many more voting peers it must merge from.
    pub needed: u32,
    /// The peers that it has not merged from as voters.
    #[borsh(deserialize_with = "bounded::list::<MAX_PEERS, _>")]
    pub missing: Vec<NodeId>,
    /// The members with lost disks, itself included.
    #[borsh(deserialize_with = "bounded::list::<MAX_PEERS, _>")]
    pub lost: Vec<NodeId>,
    /// Whether it would accept the operator's word that its disk is intact.
    pub may_vouch: bool,
    /// What would end it.
    pub need: Need,
}

/// What would end a [`Wait`].
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Need {
    /// More voting peers.
    #[default]
    Peers,
    /// More than f members are lost, or swapped in and not yet merged, so it refuses to merge from every member.
    Salvage,
    /// Its salvage has found keys that these members say they have dropped.
    Verdict(#[borsh(deserialize_with = "bounded::list::<MAX_GROUP, _>")] Vec<NodeId>),
    /// Room for the writes that it lacks.
    Room,
}

/// A namespace whose merge, watermark or horizon has not moved for much longer than is usual.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Stuck {
    /// The namespace.
    pub namespace: Namespace,
    /// How long it has been held back.
    pub age: Micros,
    /// By what.
    pub cause: Cause,
    /// How many of its keys are known to wait for a lookup or a writer.
    pub keys: u64,
}

/// Why a namespace's merge, watermark or horizon does not move.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Cause {
    /// This key has a write that only a writer can decide.
    Undecided(Id),
    /// The disk has no room for the writes that it lacks.
    Full,
    /// It is comparing every key with its peers.
    Comparing,
    /// It is fetching what it missed, or too few of these members answer and vote.
    Following(#[borsh(deserialize_with = "bounded::list::<MAX_GROUP, _>")] Vec<NodeId>),
    /// These members have lost their disks. That is too many, unless the operator salvages the group.
    Lost(#[borsh(deserialize_with = "bounded::list::<MAX_GROUP, _>")] Vec<NodeId>),
    /// These members have not claimed the watermark, so nobody endorses it.
    Unclaimed(#[borsh(deserialize_with = "bounded::list::<MAX_GROUP, _>")] Vec<NodeId>),
    /// An override, a salvage or a move forbids endorsements.
    Suspended,
    /// It needs these members, and can't verify the horizon, the ceiling or the restore that they show.
    Unverified(#[borsh(deserialize_with = "bounded::list::<MAX_GROUP, _>")] Vec<NodeId>),
    /// Too few members vote, and they don't all agree with any write of this key, or with its absence. The
    /// others could agree without some of these.
    Disputed(Id, #[borsh(deserialize_with = "bounded::list::<MAX_GROUP, _>")] Vec<NodeId>),
    /// The namespace is closed until its owner reopens it. That matters more than any watermark.
    Closed,
    /// A salvage has found keys that some members hold, and that these say were deleted and dropped.
    Doubted(#[borsh(deserialize_with = "bounded::list::<MAX_GROUP, _>")] Vec<NodeId>),
}

/// How far a replica has followed one peer.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FeedStatus {
    /// The peer.
    pub peer: NodeId,
    /// Whether they have a session.
    pub connected: bool,
    /// About how many of the peer's keys it has yet to list or look up, by the peer's word.
    pub lag: u64,
    /// How many invalid things the peer has sent.
    pub lies: u64,
    /// The last of those.
    pub last_offence: Option<Offence>,
}

/// A replica's totals.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Counters {
    /// Reads and prepares answered.
    pub lookups: u64,
    /// Records and proposals received from clients.
    pub writes: u64,
    /// Commits made durable.
    pub commits: u64,
    /// Records fetched from peers.
    pub repaired: u64,
    /// Records found damaged on its disk.
    pub damaged: u64,
    /// Requests that waited for a record to be read from the disk.
    pub cold_reads: u64,
    /// Requests refused.
    pub refused: u64,
}
