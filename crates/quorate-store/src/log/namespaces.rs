//! The usage of each namespace that has a record.

use std::collections::BTreeMap;

use parking_lot::RwLock;
use quorate_protocol::record::Namespace;
use quorate_protocol::storage::Usage;
use smallvec::SmallVec;

use super::index::Size;
use super::summary::{Bound, Entry};

/// A change in one namespace's usage.
#[derive(Clone, Copy, Default)]
pub struct Delta {
    keys: i64,
    bytes: i64,
}

impl Delta {
    pub fn add(&mut self, size: Size) {
        self.keys += 1;
        self.bytes += size.bytes() as i64;
    }

    pub fn remove(&mut self, size: Size) {
        self.keys -= 1;
        self.bytes -= size.bytes() as i64;
    }
}

/// Deltas in order. Adjacent ones of a namespace are merged.
#[derive(Default)]
pub struct Changes(SmallVec<[(Namespace, Delta); 4]>);

impl Changes {
    pub fn of(&mut self, namespace: Namespace) -> &mut Delta {
        if self.0.last().is_none_or(|(last, _)| *last != namespace) {
            self.0.push((namespace, Delta::default()));
        }
        &mut self.0.last_mut().expect("one was just pushed").1
    }
}

/// Loading threads report out of order, so usage may pass below zero until they finish.
fn add(usage: &mut Usage, delta: Delta) {
    usage.keys = usage.keys.wrapping_add_signed(delta.keys);
    usage.bytes = usage.bytes.wrapping_add_signed(delta.bytes);
}

#[derive(Default)]
pub struct Namespaces(RwLock<BTreeMap<Namespace, Usage>>);

impl Namespaces {
    /// Takes in a segment at start-up. Call [`Namespaces::settle`] after the last.
    pub fn load(&self, bounds: &[Bound], deltas: &[Delta]) {
        let mut accounts = self.0.write();
        for (bound, &delta) in bounds.iter().zip(deltas) {
            add(accounts.entry(bound.namespace).or_default(), delta);
        }
    }

    pub fn settle(&self) {
        self.0.write().retain(|_, usage| usage.keys > 0);
    }

    /// Opens accounts. It must come before readers can see the `entries`.
    pub fn cover(&self, entries: &[Entry]) {
        let mut accounts = self.0.write();
        for run in entries.chunk_by(|a, b| a.key.namespace == b.key.namespace) {
            accounts.entry(run[0].key.namespace).or_default();
        }
    }

    /// Each namespace must have a record, or have just been covered.
    pub fn adjust(&self, changes: &Changes) {
        if changes.0.is_empty() {
            return;
        }
        let mut accounts = self.0.write();
        for (namespace, delta) in &changes.0 {
            let usage = accounts.get_mut(namespace).expect("a record's namespace has an account");
            add(usage, *delta);
            if usage.keys == 0 {
                accounts.remove(namespace);
            }
        }
    }

    /// A namespace has an account from before its first record can be seen.
    pub fn has_account(&self, namespace: &Namespace) -> bool {
        self.0.read().contains_key(namespace)
    }

    pub fn usage(&self, namespace: &Namespace) -> Usage {
        self.0.read().get(namespace).copied().unwrap_or_default()
    }

    pub fn usages(&self) -> Vec<(Namespace, Usage)> {
        let accounts = self.0.read();
        let all = accounts.iter().map(|(namespace, usage)| (*namespace, *usage));
        all.filter(|(_, usage)| usage.keys > 0).collect()
    }
}
