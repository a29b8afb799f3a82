//! A disk in memory: a log of tops in segments, and the ledgers.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::task::Poll;

use quorate_member::pass::{Host, Part};
use quorate_protocol::credential::Holder;
use quorate_protocol::crypto::PublicKey;
use quorate_protocol::formats::ballot::{Ballot, Era, Rank};
use quorate_protocol::formats::batch::{Held, SignedWrite};
use quorate_protocol::formats::bounds::State;
use quorate_protocol::formats::horizon::Certificates;
use quorate_protocol::formats::ledger::Ledger;
use quorate_protocol::formats::unsettled::Ending;
use quorate_protocol::formats::write::HashedWrite;
use quorate_protocol::map::NodeId;
use quorate_protocol::record::{Key, Namespace};
use quorate_protocol::storage::writes::{Change, Entry, Listing, WriteStore};
use quorate_protocol::storage::{Damaged, Position, Usage};
use quorate_protocol::time::Micros;

use crate::samples::writer;

#[derive(Clone, Default)]
pub struct Disk {
    pub ledgers: BTreeMap<Namespace, (Ledger, Certificates)>,
    pub incarnations: BTreeMap<NodeId, u32>,
    index: BTreeMap<Key, Position>,
    log: BTreeMap<Position, (Held, State)>,
    end: Position,
    /// The peers that vote in no namespace.
    pub merging_peers: Vec<NodeId>,
    /// A segment has two to this power of tops.
    pub segment_bits: u32,
    /// The highest ballot in each, which is all that an entry shows.
    bounds: BTreeMap<(Position, Namespace), Ballot>,
    pub unreadable: BTreeSet<Key>,
    /// Whether every third read has to wait.
    pub is_cold: bool,
    /// The time that reads have taken, at 1 µs for an entry and 4 µs for a write.
    pub busy: Cell<Micros>,
    /// The next read of a write takes this much longer.
    pub pause: Cell<Micros>,
    /// What passes before each reading of the stopwatch, so that every step takes time.
    pub reading_time: Cell<Micros>,
    reads: Cell<u64>,
    pub is_full: bool,
    /// How the writer's credential has ended, if it has.
    pub ending: Option<Ending>,
    pub drops: usize,
}

impl Disk {
    /// A formatted disk, in a cluster whose servers are all in their first incarnations.
    pub fn blank() -> Self {
        Self { incarnations: (0..20).map(|node| (NodeId(node), 1)).collect(), ..Self::default() }
    }

    pub fn top(&self, key: &Key) -> Option<&(Held, State)> {
        self.log.get(self.index.get(key)?)
    }

    pub fn tops(&self) -> impl Iterator<Item = &(Held, State)> {
        self.log.values()
    }

    pub fn erase(&mut self, key: &Key) -> Option<(Held, State)> {
        self.unreadable.remove(key);
        self.log.remove(&self.index.remove(key)?)
    }

    pub fn store(&mut self, write: Held, state: State) {
        let key = *write.key();
        self.erase(&key);
        let bound = self.bounds.entry((self.end >> self.segment_bits, key.namespace)).or_default();
        *bound = write.rank().ballot.max(*bound);
        self.index.insert(key, self.end);
        self.log.insert(self.end, (write, state));
        self.end += 1;
    }

    /// Moves a top to the log's end, as compaction does.
    pub fn relocate(&mut self, key: &Key) {
        if let Some((write, state)) = self.top(key).filter(|_| !self.unreadable.contains(key)) {
            self.store(write.clone(), *state);
        }
    }

    pub fn apply(&mut self, Part { namespace, update, ledger, certificates }: Part) {
        if let Some(dead) = update.dead {
            let is_dead =
                |it: &&Held| it.key().namespace == namespace && dead.includes(it.header());
            let keys = self.tops().map(|(write, _)| write).filter(is_dead).map(|it| *it.key());
            for key in Vec::from_iter(keys) {
                self.erase(&key);
                self.drops += 1;
            }
        }
        for (id, change) in update.keys {
            let key = Key { namespace, id };
            match change {
                Change::Top(Some(write), state) => self.store(write, state),
                Change::Top(None, _) => drop(self.erase(&key)),
                Change::State(fingerprint, state) => {
                    let top = self.log.get_mut(&self.index[&key]).unwrap();
                    assert_eq!(top.0.rank().fingerprint, fingerprint);
                    top.1 = state;
                }
            }
        }
        if let Some(ledger) = ledger {
            let kept = self.ledgers.remove(&namespace).map(|(_, kept)| kept);
            self.ledgers.insert(namespace, (ledger, certificates.or(kept).unwrap_or_default()));
        }
    }

    fn must_wait(&self) -> bool {
        self.is_cold && self.reads.replace(self.reads.get() + 1).is_multiple_of(3)
    }
}

impl WriteStore for Disk {
    fn entry(&self, key: &Key) -> Option<Entry> {
        self.busy.update(|it| it + 1);
        let position = *self.index.get(key)?;
        let fingerprint = self.log[&position].0.rank().fingerprint;
        let bound = self.bounds[&(position >> self.segment_bits, key.namespace)];
        Some(Entry { key: *key, fingerprint, bound, position })
    }

    fn try_write(&self, key: &Key) -> Result<Poll<Option<SignedWrite>>, Damaged> {
        if self.unreadable.contains(key) {
            return Err(Damaged::Record(*key));
        }
        self.busy.update(|it| it + 4 + self.pause.take());
        let write = || Poll::Ready(self.top(key).map(|(write, _)| write.signed()));
        Ok(if self.must_wait() { Poll::Pending } else { write() })
    }

    fn try_entries(
        &self,
        wanted: &BTreeMap<Namespace, Ballot>,
        from: Position,
        limit: usize,
    ) -> Result<Poll<Listing>, Damaged> {
        if self.must_wait() {
            return Ok(Poll::Pending);
        }
        let all = self.log.range(from..).filter_map(|(_, (write, _))| self.entry(write.key()));
        let mut due =
            all.filter(|it| wanted.get(&it.key.namespace).is_some_and(|least| it.bound >= *least));
        let entries = due.by_ref().take(limit).collect();
        let next = due.next().map(|entry| entry.position);
        Ok(Poll::Ready(Listing {
            entries,
            next: next.unwrap_or(self.end),
            is_last: next.is_none(),
        }))
    }

    fn is_empty(&self, namespace: &Namespace) -> bool {
        self.index.keys().all(|key| key.namespace != *namespace)
    }

    fn unreadable_tops(&self) -> Vec<Key> {
        self.unreadable.iter().copied().collect()
    }

    fn open_tops(&self) -> Result<Vec<(Key, Rank, State)>, Damaged> {
        let open = self.tops().filter(|(_, state)| *state != State::Final);
        Ok(open.map(|(write, state)| (*write.key(), write.rank(), *state)).collect())
    }
}

impl Host for Disk {
    fn is_voting(&self, peer: NodeId) -> bool {
        !self.merging_peers.contains(&peer)
    }

    fn feed_end(&self) -> Position {
        self.end
    }

    fn stopwatch(&self) -> Micros {
        self.busy.update(|it| it + self.reading_time.get());
        self.busy.get()
    }

    fn usage(&self) -> Usage {
        Usage { keys: self.index.len() as u64, bytes: 0 }
    }

    fn store(&self) -> &dyn WriteStore {
        self
    }

    fn may_sign(&self, _: &Namespace, signer: &PublicKey, _: Era) -> bool {
        static WRITER: std::sync::LazyLock<PublicKey> =
            std::sync::LazyLock::new(|| writer().public());
        *signer == *WRITER
    }

    fn ending(&self, _: &Holder) -> Option<Ending> {
        self.ending
    }

    fn is_within_quota(&self, _: &Namespace) -> bool {
        true
    }

    fn take_room(&self, _: &HashedWrite, _: bool) -> bool {
        !self.is_full
    }

    fn is_full(&self, _: &Namespace, _: usize) -> bool {
        self.is_full
    }
}
