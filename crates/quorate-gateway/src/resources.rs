//! What a call needs of its gateway.

use std::sync::Arc;

use quorate_client::Client;
use tokio::sync::Semaphore;
use tokio::time::Instant;

use crate::budget::{Budget, Reservation};
use crate::clients::Current;

#[derive(Clone)]
pub(crate) struct Resources {
    pub(crate) clients: Current,
    pub(crate) budget: Arc<Budget>,
    /// Those of its connection.
    pub(crate) workers: Arc<Semaphore>,
    /// An empty one of its connection.
    pub(crate) room: Arc<Reservation>,
}

impl Resources {
    /// For the connection that `room` belongs to.
    pub(crate) fn new(clients: Current, room: &Reservation) -> Self {
        let (budget, workers) = (room.budget().clone(), room.workers().clone());
        Self { clients, budget, workers, room: room.another().into() }
    }

    /// The client for one step of a call. A later step must ask again, since the credential may have been
    /// replaced. All calls that may write go to one client, which merges the transactions that wait for a hot key.
    pub(crate) fn client(&self) -> Client {
        self.clients.borrow().all[0].clone()
    }

    /// The same for a call that only reads, which any client can serve. It goes where a get of `key` would.
    pub(crate) fn reader_until(&self, key: &[u8], deadline: Instant) -> Client {
        let clients = self.clients.borrow();
        clients.at(clients.place(key, false)).with_timeout(deadline - Instant::now()).uncertified()
    }

    pub(crate) fn client_until(&self, deadline: Instant) -> Client {
        self.clients.borrow().all[0].with_timeout(deadline - Instant::now()).uncertified()
    }
}
