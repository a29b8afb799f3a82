//! The puts in doubt of all of a process's clients of one namespace.
//!
//! A client orders its writes only after the unknown puts that it knows. So each client lists its own
//! here, and adopts another's before it writes that key. One that ends leaves its own to the others.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::{Arc, Mutex, MutexGuard, Weak};

use quorate_net::Waker;
use quorate_protocol::client::{Client as Machine, Operation, Put};
use quorate_protocol::crypto::Cluster;
use quorate_protocol::record::{Id, Namespace, Version};
use quorate_protocol::rotation::Decree;
use quorate_protocol::time::Now;
use slab::Slab;

use crate::link::lock;
use crate::seal::Sealer;

static ALL: Mutex<Vec<(Cluster, Namespace, Weak<Doubts>)>> = Mutex::new(Vec::new());

#[derive(Default)]
pub(crate) struct Doubts {
    table: Mutex<Table>,
    /// Whether the table has any put, and any orphan. They spare most operations the lock.
    has_puts: AtomicBool,
    has_orphans: AtomicBool,
}

#[derive(Default)]
struct Table {
    /// The highest of each key.
    puts: BTreeMap<Id, Put>,
    /// The keys among those whose clients have ended.
    orphans: BTreeSet<Id>,
    /// The latest that a put's client knew. An adopter needs the key of the put's generation.
    rotation: Option<Decree>,
    /// Of the clients' threads.
    wakers: Slab<Waker>,
}

impl Doubts {
    pub(crate) fn of(cluster: Cluster, namespace: Namespace) -> Arc<Self> {
        let mut all = lock(&ALL);
        all.retain(|(.., doubts)| doubts.strong_count() > 0);
        let mut same = all.iter().filter(|it| (it.0, it.1) == (cluster, namespace));
        same.find_map(|(.., doubts)| doubts.upgrade()).unwrap_or_else(|| {
            let doubts = Arc::default();
            all.push((cluster, namespace, Arc::downgrade(&doubts)));
            doubts
        })
    }

    pub(crate) fn contains(&self, id: impl FnOnce() -> Id) -> bool {
        self.has_puts.load(Acquire) && lock(&self.table).puts.contains_key(&id())
    }

    fn publish(&self, mut table: MutexGuard<'_, Table>) {
        if table.puts.is_empty() {
            table.rotation = None;
        }
        self.has_puts.store(!table.puts.is_empty(), Release);
        self.has_orphans.store(!table.orphans.is_empty(), Release);
    }
}

/// One client's part in its namespace's [`Doubts`].
pub(crate) struct Sharer {
    doubts: Arc<Doubts>,
    waker: usize,
    /// The puts that this client is finishing.
    own: BTreeMap<Id, Version>,
    /// Whether it has been unable to adopt an orphan, as a reader is.
    is_unable: bool,
}

impl Sharer {
    pub(crate) fn new(doubts: Arc<Doubts>, waker: Waker) -> Self {
        let waker = lock(&doubts.table).wakers.insert(waker);
        Self { doubts, waker, own: BTreeMap::new(), is_unable: false }
    }

    /// Call it before `machine` is given `operation`.
    pub(crate) fn precede(&mut self, machine: &mut Machine<Sealer>, id: Id, operation: &Operation) {
        if self.doubts.has_puts.load(Acquire) && !matches!(operation, Operation::Get) {
            self.adopt(machine, id);
        }
    }

    pub(crate) fn adopt_orphans(&mut self, machine: &mut Machine<Sealer>) {
        while !self.is_unable && self.doubts.has_orphans.load(Acquire) {
            let Some(id) = lock(&self.doubts.table).orphans.first().copied() else { return };
            self.is_unable = !self.adopt(machine, id);
        }
    }

    /// Returns false if the key has a put in doubt that `machine` can't finish.
    fn adopt(&mut self, machine: &mut Machine<Sealer>, id: Id) -> bool {
        let table = lock(&self.doubts.table);
        let Some(put) = table.puts.get(&id).cloned() else { return true };
        let rotation = table.rotation.clone();
        // A client that learns of a rotation may call its updates' functions.
        drop(table);
        rotation.iter().for_each(|decree| _ = machine.learn_rotation(decree));
        let is_adopted = machine.adopt_put(Now::read(), &put);
        if is_adopted {
            self.own.insert(id, put.version());
            let mut table = lock(&self.doubts.table);
            table.orphans.remove(&id);
            self.doubts.publish(table);
        }
        is_adopted
    }

    /// Call it when `machine` says that its put in doubt of `id` has changed, and before any caller
    /// learns of that.
    pub(crate) fn review(&mut self, machine: &Machine<Sealer>, id: Id) {
        let mut table = lock(&self.doubts.table);
        let listed = table.puts.get(&id).map(Put::version);
        if let Some(put) = machine.put_in_doubt(&id) {
            self.own.insert(id, put.version());
            if listed < Some(put.version()) {
                table.puts.insert(id, put.clone());
            }
            let rank = |decree: &Decree| decree.rank();
            if table.rotation.as_ref().map(rank) < machine.rotation().map(rank) {
                table.rotation = machine.rotation().cloned();
            }
        } else if self.own.remove(&id) >= listed {
            table.puts.remove(&id);
            table.orphans.remove(&id);
        }
        self.doubts.publish(table);
    }
}

impl Drop for Sharer {
    fn drop(&mut self) {
        let mut table = lock(&self.doubts.table);
        let Table { puts, orphans, wakers, .. } = &mut *table;
        orphans.extend(self.own.keys().filter(|id| puts.contains_key(id)));
        wakers.remove(self.waker);
        let heirs =
            Vec::from_iter(wakers.iter().filter(|_| !orphans.is_empty()).map(|it| it.1.clone()));
        self.doubts.publish(table);
        heirs.iter().for_each(Waker::wake);
    }
}
