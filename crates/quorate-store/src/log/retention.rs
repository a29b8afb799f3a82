//! The rules for which records are dropped.
//!
//! A drop writes only its rule. The records stay in their segments until compaction, so every load
//! applies the rules again. A lifted rule therefore still covers the positions before it was lifted.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Release};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use quorate_protocol::map::{SlotSet, slot};
use quorate_protocol::record::{Key, Namespace};
use quorate_protocol::storage::{Position, Retain};

use super::segment::Segment;
use super::summary::{Entry, MAX_GENERATION};

/// The end of a rule that is still in force.
const FOR_EVER: Position = Position::MAX;

/// What one commit does to the rules.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Change {
    pub keep_only: Option<SlotSet>,
    pub retain: Vec<(Namespace, Retain)>,
}

#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct NamespaceRule {
    /// Records of lower generations are dropped.
    generation: u32,
    /// So are all those before this position.
    until: Position,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Retention {
    /// Records in these slots are dropped if they lie before the position. No slot occurs twice.
    slots: Vec<(SlotSet, Position)>,
    namespaces: BTreeMap<Namespace, NamespaceRule>,
}

/// Where a sweep must look.
#[derive(Default)]
pub struct Scope {
    slots: bool,
    namespaces: BTreeSet<Namespace>,
}

impl Scope {
    fn is_empty(&self) -> bool {
        !self.slots && self.namespaces.is_empty()
    }
}

impl Retention {
    /// Applies the change of the frame at `position`, and adds whatever that drops to `scope`.
    pub fn apply(&mut self, change: &Change, position: Position, scope: &mut Scope) {
        if let Some(kept) = &change.keep_only {
            let in_force = self.slots.iter().find(|(_, until)| *until == FOR_EVER);
            let dropped = SlotSet::from_fn(|slot| !kept.contains(slot));
            scope.slots |= in_force.map_or(dropped.count() > 0, |(old, _)| !old.covers(&dropped));
            for (slots, until) in &mut self.slots {
                (*slots, *until) = (slots.intersection(kept), position.min(*until));
            }
            self.slots.push((dropped, FOR_EVER));
            self.slots.retain(|(slots, _)| slots.count() > 0);
        }
        for &(namespace, retain) in &change.retain {
            let old = self.namespaces.get(&namespace).copied().unwrap_or_default();
            let new = match retain {
                Retain::Nothing => NamespaceRule { generation: 0, until: FOR_EVER },
                Retain::From(generation) => NamespaceRule {
                    generation: generation.max(old.generation),
                    until: position.min(old.until),
                },
            };
            if new.generation > old.generation || new.until > old.until {
                scope.namespaces.insert(namespace);
            }
            if new != old {
                self.namespaces.insert(namespace, new);
            }
        }
    }

    /// Forgets the rules that cover only positions before `start`, where the log now begins.
    fn trim(&mut self, start: Position) {
        self.slots.retain(|(_, until)| *until > start);
        self.namespaces.retain(|_, rule| rule.generation > 0 || rule.until > start);
    }

    /// Whether a record at `position` is dropped, whatever its generation.
    pub fn hides(&self, key: &Key, position: Position) -> bool {
        self.covers(key, u32::MAX, position)
    }

    /// Whether any rule covers the key at all. Other keys' reads pay little for a sweep.
    pub fn may_hide(&self, key: &Key) -> bool {
        self.hides(key, 0)
    }

    pub fn drops(&self, entry: &Entry, position: Position) -> bool {
        // An entry can't say how far past the limit its generation is.
        let generation =
            if entry.generation < MAX_GENERATION { entry.generation } else { u32::MAX };
        self.covers(&entry.key, generation, position)
    }

    fn covers(&self, key: &Key, generation: u32, position: Position) -> bool {
        let slot = slot(&key.id);
        self.slots.iter().any(|(slots, until)| position < *until && slots.contains(slot))
            || (self.namespaces.get(&key.namespace))
                .is_some_and(|rule| generation < rule.generation || position < rule.until)
    }

    /// Whether `segment` may hold a record that the changes in `scope` drop.
    pub fn touches(&self, scope: &Scope, segment: &Segment) -> bool {
        scope.slots || self.voids(segment, scope.namespaces.iter())
    }

    /// Whether it may hold a record that a namespace's rule drops.
    pub fn voids_some_of(&self, segment: &Segment) -> bool {
        self.voids(segment, self.namespaces.keys())
    }

    fn voids<'a>(&self, segment: &Segment, mut of: impl Iterator<Item = &'a Namespace>) -> bool {
        let totals = segment.totals.lock();
        of.any(|namespace| {
            let found = totals.bound(*namespace).zip(self.namespaces.get(namespace));
            found.is_some_and(|(bound, rule)| {
                bound.oldest_generation < rule.generation || segment.name.first < rule.until
            })
        })
    }
}

/// The rules of an open store, and how far its index is behind them.
pub struct Rules {
    retention: RwLock<Retention>,
    unswept: Mutex<Scope>,
    is_sweeping: AtomicBool,
}

impl Rules {
    pub fn new(retention: Retention) -> Self {
        Self { retention: retention.into(), unswept: Mutex::default(), is_sweeping: false.into() }
    }

    pub fn retention(&self) -> RwLockReadGuard<'_, Retention> {
        self.retention.read()
    }

    /// The rules for a checkpoint of a log that begins at `start`.
    pub fn checkpoint(&self, start: Position) -> Retention {
        let mut retention = self.retention.write();
        retention.trim(start);
        retention.clone()
    }

    pub fn apply(&self, change: &Change, position: Position) {
        if change.keep_only.is_some() || !change.retain.is_empty() {
            let mut unswept = self.unswept.lock();
            self.retention.write().apply(change, position, &mut unswept);
            self.is_sweeping.fetch_or(!unswept.is_empty(), Release);
        }
    }

    /// Whether the index may still hold records that are dropped.
    pub fn is_sweeping(&self) -> bool {
        self.is_sweeping.load(Acquire)
    }

    /// Runs `sweep` on what is unswept, if anything is. Changes made meanwhile wait for the next.
    /// If it fails, reads go on hiding dropped records, and the next open sweeps them.
    pub fn sweep<E>(&self, sweep: impl FnOnce(&Scope) -> Result<(), E>) -> Result<(), E> {
        if self.is_sweeping() {
            let scope = std::mem::take(&mut *self.unswept.lock());
            sweep(&scope)?;
            let unswept = self.unswept.lock();
            self.is_sweeping.store(!unswept.is_empty(), Release);
        }
        Ok(())
    }
}
