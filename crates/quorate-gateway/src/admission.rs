//! How many connections may be open, and who gives way when that many are.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use tokio::sync::oneshot;

use crate::heartbeat::Watch;
use crate::limits::MAX_CONNECTIONS;

/// Descriptors for the threads' pollers, the metrics server's 64 connections, files and look-ups.
const OTHER_DESCRIPTORS: usize = 160;

/// The most connections that leave enough of `descriptors` for `links` to replicas. A link that is
/// being dialled can take two. If there are too few for both, an eighth go to connections.
pub(crate) fn max_connections(descriptors: usize, links: usize) -> usize {
    let spare = descriptors.saturating_sub(OTHER_DESCRIPTORS + 2 * links);
    spare.max(descriptors / 8).min(MAX_CONNECTIONS)
}

/// The connections that have not logged in, by id.
#[derive(Default)]
pub(crate) struct Strangers(Mutex<BTreeMap<i64, Stranger>>);

struct Stranger {
    watch: Arc<Watch>,
    closed: oneshot::Receiver<()>,
}

impl Strangers {
    /// Lists a connection, whose task runs under this watch. It must drop the result when it has closed.
    pub(crate) fn admit(&self, id: i64, watch: Arc<Watch>) -> oneshot::Sender<()> {
        let (closing, closed) = oneshot::channel();
        self.all().insert(id, Stranger { watch, closed });
        closing
    }

    /// Call once a connection has logged in, or has ended.
    pub(crate) fn forget(&self, id: i64) {
        self.all().remove(&id);
    }

    /// Closes the oldest, or returns false if there is none.
    pub(crate) async fn evict(&self) -> bool {
        let Some((_, oldest)) = self.all().pop_first() else { return false };
        oldest.watch.evict();
        _ = oldest.closed.await;
        true
    }

    fn all(&self) -> MutexGuard<'_, BTreeMap<i64, Stranger>> {
        self.0.lock().expect("never poisoned")
    }
}
