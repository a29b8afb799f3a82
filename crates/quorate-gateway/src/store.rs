//! The operations that commands come down to, and how they fail.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use quorate_client::{Certificate, Change, Client, Error, Pending, Updated};
use tokio::time::Instant;

use crate::action::Cell;
use crate::batch::Batch;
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
    type Call: Future<Output = Found> + Unpin + Send + 'static;

    fn start(&self, key: &Bytes, operation: Operation, deadline: Instant) -> Self::Call;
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

impl Operation {
    pub(crate) fn start(self, client: &Client, key: &[u8]) -> Call {
        match self {
            Self::Get => Call::Get(client.get(key)),
            Self::Settle => Call::Get(client.settle(key)),
            Self::Put(Some(value)) => Call::Put(client.put(key, value)),
            Self::Put(None) => Call::Put(client.delete(key)),
            Self::Update(batch) => Call::Update(client.update(key, function(batch))),
        }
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

pub(crate) enum Call {
    Get(Pending<Option<Vec<u8>>>),
    Put(Pending<Certificate>),
    Update(Pending<Updated>),
}

impl Future for Call {
    type Output = Found;

    fn poll(self: Pin<&mut Self>, cx: &mut Context) -> Poll<Self::Output> {
        let found = match self.get_mut() {
            Self::Get(pending) => Pin::new(pending).poll(cx),
            Self::Put(pending) => Pin::new(pending).poll(cx).map_ok(|_| None),
            Self::Update(pending) => Pin::new(pending).poll(cx).map_ok(|updated| updated.previous),
        };
        found.map_ok(|value| value.map(Bytes::from)).map_err(Failure::from)
    }
}
