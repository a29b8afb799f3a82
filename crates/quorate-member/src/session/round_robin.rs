//! A queue in which namespaces take turns, so that a long one delays only itself.

use std::collections::{BTreeMap, VecDeque};

use quorate_protocol::record::Namespace;

pub(crate) struct RoundRobin<T> {
    /// None of these is empty.
    queues: BTreeMap<Namespace, VecDeque<T>>,
    /// The same namespaces, in the order in which they are served.
    order: VecDeque<Namespace>,
}

impl<T> Default for RoundRobin<T> {
    fn default() -> Self {
        Self { queues: BTreeMap::new(), order: VecDeque::new() }
    }
}

impl<T> RoundRobin<T> {
    pub(crate) fn is_empty(&self) -> bool {
        self.order.is_empty()
    }

    /// How many items of `namespace` wait.
    pub(crate) fn len_of(&self, namespace: &Namespace) -> usize {
        self.queues.get(namespace).map_or(0, VecDeque::len)
    }

    fn queue(&mut self, namespace: Namespace) -> &mut VecDeque<T> {
        self.queues.entry(namespace).or_insert_with(|| {
            self.order.push_back(namespace);
            VecDeque::new()
        })
    }

    pub(crate) fn push(&mut self, namespace: Namespace, item: T) {
        self.queue(namespace).push_back(item);
    }

    /// Returns an unfinished item, which goes on in its namespace's next turn.
    pub(crate) fn put_back(&mut self, namespace: Namespace, item: T) {
        self.queue(namespace).push_front(item);
    }

    /// Takes the oldest item of the namespace whose turn it is.
    pub(crate) fn pop(&mut self) -> Option<(Namespace, T)> {
        let namespace = self.order.pop_front()?;
        let queue = self.queues.get_mut(&namespace)?;
        let item = queue.pop_front()?;
        if queue.is_empty() {
            self.queues.remove(&namespace);
        } else {
            self.order.push_back(namespace);
        }
        Some((namespace, item))
    }
}
