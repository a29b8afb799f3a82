//! All of a process's clients of one namespace share what they know of its writes of unknown outcome.

use std::sync::{Arc, Mutex, Weak};

use quorate_engine::client::Doubts;
use quorate_protocol::crypto::Cluster;
use quorate_protocol::record::Namespace;

use crate::link::lock;

static ALL: Mutex<Vec<(Cluster, Namespace, Weak<Doubts>)>> = Mutex::new(Vec::new());

pub(crate) fn of(cluster: Cluster, namespace: Namespace) -> Arc<Doubts> {
    let mut all = lock(&ALL);
    all.retain(|(.., doubts)| doubts.strong_count() > 0);
    let mut same = all.iter().filter(|it| (it.0, it.1) == (cluster, namespace));
    same.find_map(|(.., doubts)| doubts.upgrade()).unwrap_or_else(|| {
        let doubts = Arc::default();
        all.push((cluster, namespace, Arc::downgrade(&doubts)));
        doubts
    })
}
