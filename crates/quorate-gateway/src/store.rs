//! The operations that commands come down to, and how they fail.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::task::Waker;

use bytes::Bytes;
use foldhash::fast::FixedState;
use quorate_client::{Change, Client, Error};
use tokio::time::Instant;

use crate::action::Cell;
use crate::batch::Batch;
use crate::clients::Current;
use crate::resp::Reply;

/// The value that an operation found. A put finds nothing.
pub(crate) type Found = Result<Option<Bytes>, Failure>;

pub(crate) enum Operation {
    Get,
    Settle,
    /// Stores a value, or deletes the key.
    Put(Option<Bytes>),
    /// Applies the batch atomically.
    Update(Arc<Batch>),
}

/// The cluster, or in tests a map whose operations end when and how the test chooses.
pub(crate) trait Store: Clone {
    type Queue: Queue;

    fn queue(&self) -> Self::Queue;
}

/// One connection's operations.
pub(crate) trait Queue: Send + 'static {
    /// The operation begins by the next `poll`.
    fn push(&mut self, tag: u64, key: &Bytes, operation: Operation, deadline: Instant);

    /// Appends the results that have come. `waker` is woken when there are more.
    fn poll(&mut self, waker: &Waker, ended: &mut Vec<(u64, Found)>);
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Failure {
    pub(crate) outcome_unknown: bool,
    pub(crate) cause: Arc<str>,
}

impl Failure {
    pub(crate) fn not_applied(cause: &str) -> Self {
        Self { outcome_unknown: false, cause: cause.into() }
    }

    /// Redis has neither code, so no stock client retries on them, as some do on TRYAGAIN, LOADING
    /// and CLUSTERDOWN.
    pub(crate) fn into_reply(self) -> Reply {
        Reply::Error(if self.outcome_unknown {
            format!("UNKNOWN {}; to learn the outcome, send SETTLE with the key", self.cause)
        } else {
            format!("NOTAPPLIED {}", self.cause)
        })
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        let cause = error.reason().to_string().into();
        Self { outcome_unknown: error.is_outcome_unknown(), cause }
    }
}

impl Store for Current {
    type Queue = ClientQueues;

    fn queue(&self) -> ClientQueues {
        let mut current = self.clone();
        let queues = current.borrow_and_update().all.iter().map(Client::queue).collect();
        ClientQueues { current, queues, retired: Vec::new() }
    }
}

/// A queue of each client.
pub(crate) struct ClientQueues {
    current: Current,
    queues: Vec<quorate_client::Queue>,
    /// Those of an earlier credential that still have operations in flight.
    retired: Vec<quorate_client::Queue>,
}

impl Queue for ClientQueues {
    fn push(&mut self, tag: u64, key: &Bytes, operation: Operation, deadline: Instant) {
        // A key keeps to one client, since only that one orders its writes after an unknown put.
        let queue = match &mut self.queues[..] {
            [only] => only,
            all => &mut all[FixedState::default().hash_one(key) as usize % all.len()],
        };
        let deadline = deadline.into_std();
        match operation {
            Operation::Get => queue.get(tag, deadline, key),
            Operation::Settle => queue.settle(tag, deadline, key),
            Operation::Put(value) => queue.put(tag, deadline, key, value.as_deref()),
            Operation::Update(batch) => queue.update(tag, deadline, key, function(batch)),
        }
    }

    fn poll(&mut self, waker: &Waker, ended: &mut Vec<(u64, Found)>) {
        if self.current.has_changed().unwrap_or(false) {
            self.retired.append(&mut self.queues);
            self.queues.extend(self.current.borrow_and_update().all.iter().map(Client::queue));
        }
        for queue in self.queues.iter_mut().chain(&mut self.retired) {
            queue.poll(waker, |tag, found| {
                ended.push((tag, found.map(|value| value.map(Bytes::from)).map_err(Failure::from)));
            });
        }
        self.retired.retain(|queue| !queue.is_empty());
    }
}

/// The update that applies `batch`.
fn function(batch: Arc<Batch>) -> impl FnMut(Option<&[u8]>) -> Change + Send {
    move |found| match batch.apply(found.map(Bytes::copy_from_slice)) {
        Cell { written: false, .. } => Change::Keep,
        Cell { value: Some(value), .. } => Change::Set(value.into()),
        Cell { value: None, .. } => Change::Delete,
    }
}
