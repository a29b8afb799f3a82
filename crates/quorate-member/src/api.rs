//! What goes into a replica and what comes out.

use std::cell::Cell;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::acceptor::Top;
use super::pass;
pub use super::sync::check::{Check, Checked};
use quorate_protocol::credential::Caller;
use quorate_protocol::crypto::{PublicKey, SecretKey};
use quorate_protocol::formats::bounds::Bounds;
use quorate_protocol::incarnation::Condition;
use quorate_protocol::incarnation::Standing;
use quorate_protocol::limits::Limits;
use quorate_protocol::map::{Map, MapError, Node, NodeId};
use quorate_protocol::record::{Key, Namespace};
use quorate_protocol::status::Status;
use quorate_protocol::storage::{Commit, Damaged, DiskFull};
use quorate_protocol::time::{MILLISECOND, Micros, Now};
pub use quorate_protocol::wire::SessionId;
use quorate_protocol::wire::{Reply, Request};

/// Proves a disk. It is kept in memory-backed storage, so that it outlives the process but not a
/// reboot, and can't be rolled back with the disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Marker {
    /// The nonce of the replica's incarnation.
    pub incarnation: u64,
    /// Whether that incarnation's merge has finished.
    pub condition: Condition,
    /// The random name of the last durable commit, or zero if none is known. Commits to a lost disk
    /// leave it as it was, so that the real disk is still recognised if it returns.
    pub commit: u64,
}

/// What the driver found at start-up.
#[derive(Clone, Copy, Debug, Default)]
pub struct Disk {
    /// The marker, unless there is none or it is unreadable.
    pub marker: Option<Marker>,
    /// Whether the store dropped anything that was damaged.
    pub damaged: bool,
    /// Whether it is a copy.
    pub origin: Origin,
}

/// Where a disk came from. On a copy, a replica answers no client until it is [released](Output::Released).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Origin {
    /// Nothing shows that it is a copy.
    #[default]
    Own,
    /// Its files have been copied, or it was filled from copies. The operator releases it, or a merge from peers
    /// that are no copies does.
    Copied,
    /// The operator has marked it as a copy from which its whole group is being restored, and must release it.
    Restored,
}

/// Who a replica is.
#[derive(Clone, Debug)]
pub struct Config {
    /// Its key.
    pub key: SecretKey,
    /// A map of its cluster. It uses the one on its disk if that is newer. Until a map names its
    /// key, it only waits to be offered one.
    pub map: Map,
    /// Seeds nonces and batch verification. It must be secret and never reused.
    pub seed: [u8; 32],
    /// Choices that affect speed only.
    pub tuning: Tuning,
}

/// Choices that affect speed only.
#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// The longest that a batch waits for other writers' batches to share its commit.
    pub commit_interval: Micros,
    /// How many keys a page of a client's listing covers, and at most how many facts a page has.
    pub page_records: usize,
    /// Those of its passes and acceptors.
    pub passes: pass::Settings,
    /// Writes are refused while this many bytes wait for the disk. One session gets a quarter.
    pub max_staged_bytes: usize,
    /// The memory for small values that were lately read.
    pub value_cache_bytes: usize,
    /// How many keys its memory has room for, apart from an overdraft of an eighth.
    pub max_keys: Option<u64>,
    /// Its other bounds.
    pub limits: Limits,
    /// Times the steps of repair. Only the difference of two readings in one event matters.
    pub stopwatch: fn() -> Micros,
    /// Those of the calling thread, if the system tells them.
    pub thread_times: fn() -> Option<ThreadTimes>,
}

/// How long a thread has run, and how long it has waited for a core.
#[derive(Clone, Copy, Debug, Default)]
#[expect(missing_docs)]
pub struct ThreadTimes {
    pub running: Micros,
    pub waiting: Micros,
}

/// A stopwatch under which runs replay: each reading is 10 µs after the last.
fn count_readings() -> Micros {
    thread_local!(static READING: Cell<Micros> = const { Cell::new(0) });
    READING.replace(READING.get() + 10)
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            commit_interval: 4 * MILLISECOND,
            page_records: 2048,
            passes: pass::Settings::default(),
            max_staged_bytes: 128 << 20,
            value_cache_bytes: 64 << 20,
            max_keys: None,
            limits: Limits::default(),
            stopwatch: count_readings,
            thread_times: || None,
        }
    }
}

/// Why a replica can't start.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum StartError {
    #[error(transparent)]
    Damaged(#[from] Damaged),
    #[error("the store belongs to another server, whose key is {0}")]
    WrongKey(PublicKey),
    #[error("the store's map and the configured one disagree: {0}")]
    Map(#[from] MapError),
}

/// What the driver tells a replica.
#[derive(Clone, Debug)]
pub enum Event {
    /// Somebody opened a session, and proved this key.
    Opened(SessionId, PublicKey),
    /// That session ended.
    Closed(SessionId),
    /// A request came, in its session's order.
    Request(SessionId, Request),
    /// A session to a peer is open, and the peer has proved its key.
    PeerConnected(NodeId),
    /// That session ended, or an attempt to open one failed.
    PeerDisconnected(NodeId),
    /// Part of a peer's reply came, and the rest is still on its way.
    PeerReceiving(NodeId),
    /// A peer has sent something that can't be decoded.
    PeerGarbled(NodeId),
    /// A peer's reply came, in its session's order.
    PeerReply(NodeId, Reply),
    /// The commit in flight is durable, marked and visible, or changed nothing.
    Committed(Result<(), DiskFull>),
    /// An [`Output::Check`] has been run.
    Checked(Checked),
    /// No request was waiting just now.
    Idle,
}

/// What a replica asks of its driver.
#[derive(Debug)]
pub enum Output {
    /// Send this, or drop it if the session has ended.
    Reply(SessionId, Reply),
    /// The session's caller has proved who it is. Until then, treat it as a stranger.
    Admit(SessionId, Caller),
    /// End this session, after sending what came before.
    Close(SessionId),
    /// Keep a session open to this peer, dialling again whenever it ends. It is asked again only
    /// for a new address or key, and then ends the old session first.
    Connect(NodeId, Node),
    /// Stop doing so.
    Disconnect(NodeId),
    /// Send this in the open session, or drop it if there is none.
    Send(NodeId, Request),
    /// Make the commit durable, then write the marker, then let reads see the commit, then report
    /// [`Event::Committed`]. One is in flight at a time.
    Commit(Arc<Commit>, Marker),
    /// Run this, on any thread, and report [`Event::Checked`]. Checks may end in any order.
    Check(Check),
    /// A read found damage, and the replica has stopped. Reopen the store, and start a new replica
    /// with [`Disk::damaged`] set.
    Damaged(Damaged),
    /// The disk is [its own](Origin::Own) from now on.
    Released,
    /// The map has dropped this server for good. Erase its key and exit.
    Retired,
}

/// A replica as its driver sees it. The lab's liars wrap one in another.
pub trait Machine {
    /// Takes in an event.
    fn handle(&mut self, now: Now, event: Event);

    /// Does the work that is batched or due, and appends what the driver must do to `outputs`.
    /// Call it after start-up, after each burst of events, and at [`Machine::next_wake`].
    fn poll(&mut self, now: Now, outputs: &mut Vec<Output>);

    /// When to poll if nothing else happens, on the steady clock.
    fn next_wake(&self) -> Micros;

    /// Its report.
    fn status(&self) -> Status;

    /// The standing that it shows to sessions. That costs much less than a report.
    fn standing(&self) -> Standing {
        self.status().standing
    }

    /// The map that it has on disk.
    fn map(&self) -> &Map;

    /// What a client's read of `key` would be shown now, if it votes on that key. The simulator's oracle asks.
    fn answer(&self, _key: &Key) -> Option<(Top, Bounds)> {
        None
    }

    /// The name and size of each bounded thing that empties once clients are idle. The simulator
    /// checks that each does. Open writes need a writer, so only one namespace's are counted.
    fn backlog(&self, _namespace: &Namespace) -> Vec<(&'static str, usize)> {
        Vec::new()
    }
}
