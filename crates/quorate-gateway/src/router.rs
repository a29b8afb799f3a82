//! Chooses which of the gateway's clients runs a key's operations.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU16, AtomicUsize};
use std::time::Duration;

use bytes::Bytes;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use quorate_client::Client;
use quorate_protocol::map::{Layout, SLOTS, slot};
use tokio::time::Instant;

use crate::clients::{Current, Roster, Totals};
use crate::store::{Call, Operation, Store};

/// The threads report their CPU time ten times a second, so their load is judged more seldom.
const REVIEW_EVERY: Duration = Duration::from_secs(1);

/// The store that connections use.
#[derive(Clone)]
pub(crate) struct Router(Arc<Routes>);

struct Routes {
    clients: Current,
    /// Each slot's client.
    slots: Box<[AtomicU16]>,
    /// Whether the first client is the only one at work.
    is_single: AtomicBool,
    /// How many replicas the newest map has.
    replicas: AtomicUsize,
}

impl Router {
    /// Starts following the map and the clients' load.
    pub(crate) fn start(clients: Current, registry: &mut Registry) -> Self {
        let slots = (0..SLOTS).map(|_| 0.into()).collect();
        let replicas = clients.borrow().newest_map().nodes.len().into();
        let routes = Arc::new(Routes { clients, slots, is_single: true.into(), replicas });
        let working = Gauge::default();
        registry.register("client_threads", "Threads at work with the replicas", working.clone());
        tokio::spawn(routes.clone().keep_current(working));
        Self(routes)
    }

    /// How many connections to replicas the clients may need.
    pub(crate) fn links(&self) -> usize {
        self.0.clients.borrow().all.len() * self.0.replicas.load(Relaxed)
    }
}

impl Store for Router {
    type Call = Call;

    fn start(&self, key: &Bytes, operation: Operation, deadline: Instant) -> Call {
        let clients = self.0.clients.borrow();
        let client = match operation {
            Operation::Get => self.0.client(&clients.all, key),
            _ => self.0.writer(&clients.all, key),
        };
        operation.start(&client.with_timeout(deadline - Instant::now()), key)
    }
}

impl Routes {
    fn client<'a>(&self, clients: &'a [Client], key: &[u8]) -> &'a Client {
        let first = &clients[0];
        // An id costs a hash, so it is computed only if there is a choice.
        if self.is_single.load(Relaxed) {
            return first;
        }
        &clients[usize::from(self.slots[slot(&first.id(key))].load(Relaxed))]
    }

    /// Only the client whose put ended as unknown orders later writes after it, and the key's slot
    /// may have moved to another since.
    fn writer<'a>(&self, clients: &'a [Client], key: &[u8]) -> &'a Client {
        let in_doubt = clients.iter().find(|client| client.has_put_in_doubt(key));
        in_doubt.unwrap_or_else(|| self.client(clients, key))
    }

    async fn keep_current(self: Arc<Self>, working: Gauge) {
        let (mut roster, mut basis) = (Roster::new(self.clients.borrow().all.len()), None);
        loop {
            let map = self.clients.borrow().newest_map();
            let now = Some((map.epoch(), roster.working()));
            if std::mem::replace(&mut basis, now) != now {
                for (slot, client) in shares(&map.layout, roster.working()) {
                    self.slots[slot].store(client, Relaxed);
                }
                self.is_single.store(roster.working() == 1, Relaxed);
                self.replicas.store(map.nodes.len(), Relaxed);
                working.set(roster.working() as i64);
            }
            let began = Instant::now();
            tokio::time::sleep(REVIEW_EVERY).await;
            roster.review(Totals::of(&self.clients.borrow().all), began.elapsed());
        }
    }
}

/// Gives each slot to a client. The shares are equal and split as few groups as they can, because a
/// client that talks to fewer groups has more to batch for each.
fn shares(layout: &Layout, clients: usize) -> impl Iterator<Item = (usize, u16)> {
    let mut slots: Vec<usize> = (0..SLOTS).collect();
    slots.sort_by_key(|&slot| layout.slots[slot]);
    slots.into_iter().enumerate().map(move |(rank, slot)| (slot, (rank * clients / SLOTS) as u16))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clients_share_the_slots_by_whole_groups() {
        let groups = (0..4).map(|group| (group, Vec::new())).collect();
        let layout = Layout { groups, slots: (0..SLOTS).map(|slot| slot as u16 % 4).collect() };
        assert_eq!(shares(&layout, 2).count(), SLOTS);
        assert!(shares(&layout, 2).all(|(slot, client)| client == layout.slots[slot] / 2));
    }
}
