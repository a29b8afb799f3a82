//! Bounds what all acceptors together keep of recent batches. Each has a bound of its own, but there may
//! be any number of namespaces.

use std::collections::BTreeMap;

use crate::Replica;
use quorate_protocol::record::Namespace;
use quorate_protocol::storage::Storage;

/// All namespaces together may keep as much as this many may each.
const FULL_NAMESPACES: usize = 4;

/// The bytes that each namespace's acceptors kept when they were last measured.
#[derive(Default)]
pub(super) struct Kept {
    each: BTreeMap<Namespace, usize>,
    total: usize,
}

impl<S: Storage> Replica<S> {
    fn measure(&mut self, namespace: Namespace) {
        let acceptors = self.sets.ids().filter_map(|set| self.sets[set].acceptor(&namespace));
        let bytes = acceptors.map(|acceptor| acceptor.kept_bytes()).sum();
        let Kept { each, total } = &mut self.serving.kept;
        let old = if bytes == 0 { each.remove(&namespace) } else { each.insert(namespace, bytes) };
        *total = *total + bytes - old.unwrap_or(0);
    }

    /// Call it once `namespace` has taken in a batch. Past the bound, whichever keeps the most gives up half.
    pub(super) fn bound_kept_bytes(&mut self, namespace: Namespace) {
        self.measure(namespace);
        let settings = self.tuning.passes.acceptor;
        let limit = FULL_NAMESPACES * (settings.batch_bytes + settings.deferred_bytes);
        while self.serving.kept.total > limit
            && let Some((&most, _)) = self.serving.kept.each.iter().max_by_key(|(_, it)| **it)
        {
            for set in self.sets.ids() {
                let acceptor = self.sets[set].acceptor_mut(&most);
                acceptor.into_iter().for_each(|acceptor| acceptor.shed_half(self.now.steady));
            }
            self.measure(most);
        }
    }

    /// Notices what has expired, or has left the store.
    pub(crate) fn review_kept_bytes(&mut self) {
        let namespaces = Vec::from_iter(self.serving.kept.each.keys().copied());
        namespaces.into_iter().for_each(|namespace| self.measure(namespace));
        let stored = || self.store.usages().iter().map(|(_, usage)| usage.bytes).sum();
        self.serving.value_cache.fit(stored);
    }
}
