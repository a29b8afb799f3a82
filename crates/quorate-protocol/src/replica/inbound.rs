//! Reads that arrive just behind a write of their key wait a moment for its commit, in sessions
//! that have asked for that.
//!
//! Replicas get a write at nearly one time, but commit it at different ones. Answered at once, such
//! a read would find them split, and need a second round that waits for the same commits. Holding it
//! changes no answer's meaning: to its client, the request was only slow to arrive.
//!
//! A new writer's probes wait in the same way, until its credential is on disk. So 2f+1 replicas have
//! a credential before its holder signs a record, and no one damaged disk can take the only copy.

use std::collections::BTreeMap;

use super::lookups::Lookup;
use super::{Outcome, Replica};
use crate::credential::Holder;
use crate::record::Key;
use crate::storage::Storage;
use crate::table::{Table, table};
use crate::time::{MILLISECOND, Micros};
use crate::wire::Refusal;

/// A slow disk holds up reads for no longer than this.
const LONGEST_HOLD: Micros = 5 * MILLISECOND;
/// Reads beyond this many for one commit are answered at once.
const MAX_HELD: usize = 1 << 14;

/// The keys that clients have written in one commit, and the reads that wait for it.
struct Load {
    keys: Table<Key, ()>,
    reads: Vec<Lookup>,
    /// When its first read has waited long enough.
    until: Option<Micros>,
}

impl Load {
    /// No more reads wait for what it has now.
    fn release(&mut self, ready: &mut Vec<Lookup>) {
        self.keys.clear();
        self.until = None;
        ready.append(&mut self.reads);
    }
}

pub(super) struct Inbound {
    open: Load,
    flying: Load,
    ready: Vec<Lookup>,
    /// The credentials that are on their way to the disk, each with the count of commits at which it
    /// is there.
    unsaved: BTreeMap<Holder, u64>,
    probes: Vec<(Holder, Lookup)>,
}

impl Inbound {
    pub(super) fn new(seed: u64) -> Self {
        let load = || Load { keys: table(seed), reads: Vec::new(), until: None };
        Self {
            open: load(),
            flying: load(),
            ready: Vec::new(),
            unsaved: BTreeMap::new(),
            probes: Vec::new(),
        }
    }

    /// Notes a record that will be in the next commit.
    pub(super) fn expect(&mut self, key: Key) {
        self.open.keys.insert(key, ());
    }

    /// Keeps a read, or gives it back if it need not wait.
    pub(super) fn hold(&mut self, now: Micros, read: Lookup) -> Option<Lookup> {
        let loads = [&mut self.open, &mut self.flying];
        match loads.into_iter().find(|load| load.keys.contains_key(&read.key)) {
            Some(load) if load.reads.len() < MAX_HELD => {
                load.until.get_or_insert(now + LONGEST_HOLD);
                load.reads.push(read);
                None
            }
            _ => Some(read),
        }
    }

    /// The open commit has gone to the disk.
    pub(super) fn launched(&mut self) {
        std::mem::swap(&mut self.open, &mut self.flying);
    }

    pub(super) fn landed(&mut self) {
        self.flying.release(&mut self.ready);
    }

    fn expire(&mut self, now: Micros) {
        for load in [&mut self.open, &mut self.flying] {
            if load.until.is_some_and(|until| until <= now) {
                load.release(&mut self.ready);
            }
        }
    }

    pub(super) fn next_wake(&self) -> Micros {
        self.open.until.into_iter().chain(self.flying.until).min().unwrap_or(Micros::MAX)
    }
}

impl<S: Storage> Replica<S> {
    /// Notes that a writer's credential has just been staged.
    pub(super) fn await_credential(&mut self, writer: Holder) {
        self.inbound.unsaved.insert(writer, self.counters.commits + self.staging.commits_owed());
    }

    /// Whether `writer` must wait for its credential to reach the disk, which this hurries. With a
    /// full disk nobody does, or a new credential could not delete.
    pub(super) fn waits_for_credential(&mut self, writer: &Holder) -> bool {
        let is_unsaved =
            self.inbound.unsaved.get(writer).is_some_and(|&at| self.counters.commits < at);
        let waits = is_unsaved && !self.staging.is_disk_full();
        if waits {
            self.staging.make_room();
        }
        waits
    }

    pub(super) fn queue_probe(&mut self, writer: Holder, probe: Lookup) -> Outcome {
        if !self.waits_for_credential(&writer) {
            self.lookups.push(probe);
        } else if self.inbound.probes.len() < MAX_HELD {
            self.inbound.probes.push((writer, probe));
        } else {
            return Err(Refusal::Overloaded.into());
        }
        Ok(())
    }

    /// Makes lookups of the reads that have waited enough. They are checked as if they had just come.
    pub(super) fn release_reads(&mut self) {
        self.inbound.expire(self.now.steady);
        let Inbound { unsaved, probes, ready, .. } = &mut self.inbound;
        unsaved.retain(|_, at| self.counters.commits < *at);
        let is_due = |(writer, _): &mut (Holder, _)| {
            self.staging.is_disk_full() || !unsaved.contains_key(writer)
        };
        ready.extend(probes.extract_if(.., is_due).map(|(_, probe)| probe));
        for read in std::mem::take(&mut self.inbound.ready) {
            match self.check_closed(&read.key.namespace) {
                Ok(()) => self.lookups.push(read),
                Err(why) => self.sessions.refuse(read.session, read.request, why),
            }
        }
    }
}
