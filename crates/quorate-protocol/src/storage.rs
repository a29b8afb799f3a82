//! What a replica needs of its disk.

use std::sync::Arc;
use std::task::Poll;

use crate::crypto::Verified;
use crate::map::SlotSet;
use crate::record::{Fingerprint, Hashed, Height, Key, Record};

/// A place in a store's change feed. The feed starts at 0.
pub type Position = u64;

/// A note's name and value.
pub type Note = (Vec<u8>, Vec<u8>);

/// A read failed its checksum, or the disk failed. It never stands for "absent".
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the store is damaged: {0}")]
pub struct Damaged(pub String);

/// A commit found no room, and changed nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the disk is full")]
pub struct DiskFull;

/// A stretch of the change feed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FeedPage {
    /// Every record in the stretch that is still its key's current one. Superseded ones may be
    /// listed too, but each costs a follower that missed it a needless fetch.
    pub entries: Vec<(Key, Fingerprint)>,
    /// Where the next page starts.
    pub next: Position,
    /// The feed's end. `next` equals it only if, at some moment during the call, every current
    /// record lay before `next`.
    pub end: Position,
}

/// Reads of a store. They show a commit only once it is durable and the marker covers it.
///
/// The feed lists records in the order written. Overwriting or moving a record puts it at the end
/// again. Positions only grow, and survive restarts.
pub trait Storage {
    /// The fingerprint of the current record. Most reads need no more.
    fn fingerprint(&self, key: &Key) -> Result<Option<Fingerprint>, Damaged>;

    /// The current record.
    fn record(&self, key: &Key) -> Result<Option<Record>, Damaged>;

    /// The same, unless that would wait for the disk. The store then fetches it in the background,
    /// and a later call may find it. Nothing says when, and only [`Storage::record`] is sure to.
    fn try_record(&self, key: &Key) -> Result<Poll<Option<Record>>, Damaged> {
        self.record(key).map(Poll::Ready)
    }

    /// A shortcut past [`Storage::record`]: true only if the key is absent or its record is
    /// strictly lower than `height`. False is always allowed.
    fn is_surely_below(&self, key: &Key, height: Height) -> bool;

    /// A hint that these keys are about to be looked up.
    fn prefetch(&self, _keys: &[Key]) {}

    /// Lists the feed from `from`, looking at about `limit` records. It always makes progress.
    fn feed(&self, from: Position, limit: usize) -> Result<FeedPage, Damaged>;

    /// The feed's end.
    fn feed_end(&self) -> Position;

    /// Every note, as a name and a value. Read once, at start-up.
    fn notes(&self) -> Result<Vec<Note>, Damaged>;
}

/// Changes that become durable together or not at all.
#[derive(Clone, Debug, Default)]
pub struct Commit {
    /// Each is higher than its key's current record, and replaces it. No key occurs twice.
    /// Records of one writer's batch are mostly adjacent.
    pub records: Vec<Arc<Verified<Hashed>>>,
    /// Small named values, to set or to delete, in order. Few are live at once, but they change
    /// often, and one may be as long as a record.
    pub notes: Vec<(Vec<u8>, Option<Vec<u8>>)>,
    /// If present, records outside these slots are no longer needed, and the store may drop them
    /// at leisure, until a later commit names other slots. It need not survive a restart.
    pub keep_only: Option<SlotSet>,
}
