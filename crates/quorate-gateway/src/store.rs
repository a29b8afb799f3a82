//! The three operations that commands come down to, and how they fail.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use quorate_client::{Certificate, Change, Client, Error, Pending, Updated};

use crate::action::{Action, Cell, fold};
use crate::resp::Reply;

/// The cluster, or in tests a map whose operations end when and how the test chooses.
pub(crate) trait Store: Clone {
    /// Gives the value that the operation found. A put finds nothing.
    type Call: Future<Output = Result<Option<Bytes>, Failure>> + Unpin;

    fn get(&self, key: &[u8]) -> Self::Call;

    /// Stores a value, or deletes the key.
    fn put(&self, key: &[u8], value: Option<Bytes>) -> Self::Call;

    /// Applies the actions atomically.
    fn update(&self, key: &[u8], actions: Vec<Action>) -> Self::Call;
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

    /// The same failure, for a step that changes nothing.
    pub(crate) fn for_read(&self) -> Self {
        Self { outcome_unknown: false, ..self.clone() }
    }

    /// Redis has neither code, so no stock client retries on them, as some do on TRYAGAIN, LOADING
    /// and CLUSTERDOWN.
    pub(crate) fn into_reply(self) -> Reply {
        Reply::Error(if self.outcome_unknown {
            format!("UNKNOWN outcome unknown: {}", self.cause)
        } else {
            format!("NOTAPPLIED not applied: {}", self.cause)
        })
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        let cause = error.reason().to_string().into();
        Self { outcome_unknown: error.is_outcome_unknown(), cause }
    }
}

impl Store for Client {
    type Call = Call;

    fn get(&self, key: &[u8]) -> Call {
        Call::Get(Client::get(self, key))
    }

    fn put(&self, key: &[u8], value: Option<Bytes>) -> Call {
        Call::Put(match value {
            Some(value) => Client::put(self, key, value),
            None => self.delete(key),
        })
    }

    fn update(&self, key: &[u8], actions: Vec<Action>) -> Call {
        Call::Update(Client::update(self, key, move |found| {
            match fold(found.map(Bytes::copy_from_slice), actions.iter()) {
                Cell { written: false, .. } => Change::Keep,
                Cell { value: Some(value), .. } => Change::Set(value.into()),
                Cell { value: None, .. } => Change::Delete,
            }
        }))
    }
}

pub(crate) enum Call {
    Get(Pending<Option<Vec<u8>>>),
    Put(Pending<Certificate>),
    Update(Pending<Updated>),
}

impl Future for Call {
    type Output = Result<Option<Bytes>, Failure>;

    fn poll(self: Pin<&mut Self>, cx: &mut Context) -> Poll<Self::Output> {
        let found = match self.get_mut() {
            Self::Get(pending) => Pin::new(pending).poll(cx),
            Self::Put(pending) => Pin::new(pending).poll(cx).map_ok(|_| None),
            Self::Update(pending) => Pin::new(pending).poll(cx).map_ok(|updated| updated.previous),
        };
        found.map_ok(|value| value.map(Bytes::from)).map_err(Failure::from)
    }
}
