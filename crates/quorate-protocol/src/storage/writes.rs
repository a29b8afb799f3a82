//! What passes need of a store in which every write is a ballot.
//!
//! A store keeps one *top* for each key: the write that was stored last, which may be lower than the one
//! that it replaced. As with [`Storage`](super::Storage), reads show a commit only once it is durable, and
//! may show it before the replica has heard so.

use std::collections::BTreeMap;
use std::task::Poll;

use super::{Damaged, Position};
use crate::formats::ballot::{Ballot, Rank};
use crate::formats::batch::{Held, SignedWrite};
use crate::formats::bounds::{Bounds, Horizon, State};
use crate::formats::write::{HashedWrite, Header};
use crate::record::{Fingerprint, Id, Key, Namespace};
use crate::time::Micros;

/// What a store knows of a top without reading it. An unreadable top has one too.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry {
    /// Its key.
    pub key: Key,
    /// Its fingerprint.
    pub fingerprint: Fingerprint,
    /// Its ballot or a higher one, such as the highest of its namespace in its segment. A loose bound
    /// costs reads and listings, and never an answer.
    pub bound: Ballot,
    /// Its place in the feed, which no other write ever has. Neighbours should have adjacent numbers.
    pub position: Position,
}

impl Entry {
    /// The bound and the fingerprint of a top, which may be absent.
    pub fn rank(entry: Option<Self>) -> Rank {
        entry.map_or(Rank::ABSENT, |it| Rank { ballot: it.bound, fingerprint: it.fingerprint })
    }
}

/// A stretch of the feed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Listing {
    /// Every wanted top in the stretch, in order. It has no write that had been replaced before the call.
    pub entries: Vec<Entry>,
    /// Where the next stretch starts.
    pub next: Position,
    /// Whether, at some moment during the call, every top lay before `next`.
    pub is_last: bool,
}

/// Reads of tops. Storing or moving a top puts it at the feed's end.
///
/// A call that returns [`Poll::Pending`] starts a read in the background, and is ready if it is repeated
/// for long enough.
pub trait WriteStore {
    /// The key's top. It needs no read.
    fn entry(&self, key: &Key) -> Option<Entry>;

    /// The same for many keys, which are mostly in the feed's order.
    fn entries(&self, keys: &[Key]) -> Vec<Option<Entry>> {
        keys.iter().map(|key| self.entry(key)).collect()
    }

    /// A hint that these keys are about to be looked up.
    fn prefetch(&self, _keys: &[Key]) {}

    /// The key's top with its proof. It fails with [`Damaged::Record`] if that is unreadable.
    fn try_write(&self, key: &Key) -> Result<Poll<Option<SignedWrite>>, Damaged>;

    /// The exact rank of that top. It fails in the same way.
    fn try_rank(&self, key: &Key) -> Result<Poll<Option<Rank>>, Damaged> {
        let rank = |it: SignedWrite| HashedWrite::new(*key, it.write).rank();
        Ok(self.try_write(key)?.map(|found| found.map(rank)))
    }

    /// A hint that these keys' tops are about to be read. They are mostly in the feed's order.
    ///
    /// It returns those that it finds side by side in memory, in reads of so many `bytes` in all. The others need
    /// [`WriteStore::try_write`].
    fn read_ahead(&self, keys: &[Key], _bytes: u64) -> Vec<Option<SignedWrite>> {
        vec![None; keys.len()]
    }

    /// Lists the tops of the `wanted` namespaces whose ballots are at or above the ones given, and perhaps
    /// lower ones. It looks at about `limit` tops, passes over segments that have none that is wanted,
    /// and always makes progress.
    fn try_entries(
        &self,
        wanted: &BTreeMap<Namespace, Ballot>,
        from: Position,
        limit: usize,
    ) -> Result<Poll<Listing>, Damaged>;

    /// Whether it is sure that the namespace has no top.
    fn is_empty(&self, namespace: &Namespace) -> bool;

    /// The keys whose tops have been found unreadable, until a commit replaces them. It is cheap while
    /// there are none.
    fn unreadable_tops(&self) -> Vec<Key>;

    /// The tops that are not final, with their exact ballots. Read once, at start-up. A record that a
    /// release before 0.4.0 stored is among them only if an [`Update`] has since given it such a state.
    /// If one is unreadable its ballot is unknown, so this fails as if more than a record were damaged.
    fn open_tops(&self) -> Result<Vec<(Key, Rank, State)>, Damaged>;
}

/// A change to one key.
#[derive(Clone, Debug)]
pub enum Change {
    /// It has this top, which may be lower than the one that it replaces, or the same. `None` erases the key.
    Top(Option<Held>, State),
    /// Its top, which has this fingerprint, is in a new state.
    State(Fingerprint, State),
}

/// Names the tops of a namespace that are dead.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Dead {
    /// Their ballots are below this.
    pub below: Ballot,
    /// Their discard times are at or before this.
    pub clock: Micros,
}

impl Dead {
    /// The most that a replica with these bounds drops.
    pub fn under(bounds: &Bounds) -> Self {
        let Horizon { ballot, clock } = bounds.ripe_horizon();
        Self { below: bounds.watermark.min(ballot), clock }
    }

    /// Whether a top with this header is one of them.
    pub fn includes(&self, header: &Header) -> bool {
        header.ballot < self.below && header.discard.is_some_and(|it| it.time() <= self.clock)
    }
}

/// One namespace's part of a commit. All parts, and the commit's notes, become durable together or not at all.
#[derive(Clone, Debug, Default)]
pub struct Update {
    /// In order. A key may occur several times.
    pub keys: Vec<(Id, Change)>,
    /// Drops the tops that it names, of those stored before this commit, and perhaps later ones too. The
    /// store may do that in the background, but must begin at once and leave none out, or members
    /// disagree. It replaces the namespace's last one, and is given again after each start.
    ///
    /// **Once a read has shown a key as dropped or erased, no earlier write of it may return,** whatever
    /// is compacted and wherever the power is cut.
    pub dead: Option<Dead>,
}
