//! Decides what a record that an operation has found stands for.
//!
//! A plain record stands for its content, and its operation ends at once. An operation that finds an
//! intent goes on here, and ends with a plaintext that has none.

use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex};
use std::task::Poll;

use super::executor::Handle;
use super::transaction::intent::{self, intent_of};
use crate::client::{Cause, Failure, Operation, Success};
use crate::envelope::{self, Content, Envelope, Nonce, Space};
use crate::error::{Error, Reason};
use crate::record::{Id, Version};
use crate::time::{Micros, Now};

/// What a key was found to hold.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Seen {
    /// `None` for an absent key.
    pub content: Option<Content>,
    /// The nonce of the last transaction that wrote the key.
    pub mark: Option<Nonce>,
    /// No other content of the key ever has this version. A content that is not saved yet has none.
    pub version: Option<Version>,
}

impl Seen {
    /// Ignores any intent.
    pub(super) fn new(name: &[u8], success: &Success) -> Result<Self, Error> {
        let envelope = Envelope::of(Space::User, name, success.found.as_deref());
        let Envelope { content, mark, .. } = envelope.map_err(Error::NotApplied)?;
        Ok(Self { content: content.map(|content| content.owned()), mark, version: success.version })
    }
}

/// A linearizable read.
pub(super) async fn get(handle: &Handle, name: &[u8]) -> Result<Seen, Error> {
    let id = handle.id(Space::User, name);
    let found = handle.start(id, Operation::Get).await?;
    Seen::new(name, &intent::read_through(handle, id, found).await?)
}

/// What it takes to go on with an operation, should that find a record which is not plain.
pub(super) struct Sequel {
    id: Id,
    timeout: Micros,
    latest: Micros,
    rest: Rest,
}

enum Rest {
    Get,
    Settle,
    Update(Update),
}

impl Sequel {
    /// Guards the function of an update. Returns `None` if the operation takes any record as it is.
    pub(super) fn of(
        now: Now,
        id: Id,
        operation: &mut Operation,
        deadlines: &RangeInclusive<Micros>,
    ) -> Option<Self> {
        let (deadline, latest) = (*deadlines.start(), *deadlines.end());
        let (rest, latest) = match operation {
            Operation::Admitted(operation) => return Self::of(now, id, operation, deadlines),
            Operation::Get => (Rest::Get, deadline),
            Operation::Settle(_) => (Rest::Settle, latest),
            Operation::Update(_) | Operation::Swap(_) | Operation::Poll(_) => {
                let update = Update(Arc::new(std::mem::replace(operation, Operation::Get).into()));
                *operation = update.guarded();
                (Rest::Update(update), latest)
            }
            _ => return None,
        };
        Some(Self { id, timeout: deadline.saturating_sub(now.steady), latest, rest })
    }

    pub(super) fn is_needed(success: &Success) -> bool {
        intent_of(success).is_some()
    }

    pub(super) fn run(
        self,
        handle: &Handle,
        found: Success,
    ) -> impl Future<Output = Result<Success, Failure>> + use<> {
        let handle = handle.until(self.latest.min(handle.now().steady + self.timeout));
        async move {
            self.finish(&handle, found).await.map_err(|error| Failure {
                outcome_unknown: error.is_outcome_unknown(),
                cause: match error.reason() {
                    Reason::Protocol(cause) => cause.clone(),
                    _ => Cause::BadStatus,
                },
            })
        }
    }

    async fn finish(self, handle: &Handle, found: Success) -> Result<Success, Error> {
        match self.rest {
            Rest::Get => intent::read_through(handle, self.id, found).await,
            // The transaction that holds the key is among the writes that a settle decides.
            Rest::Settle => {
                let success =
                    intent::write_through(handle, self.id, found.clone(), || Operation::Carry);
                Ok(Success { certificate: found.certificate, ..success.await? })
            }
            Rest::Update(update) => {
                intent::write_through(handle, self.id, found, || update.guarded()).await
            }
        }
    }
}

/// A caller's update, which can be started again.
#[derive(Clone)]
struct Update(Arc<Mutex<Operation>>);

impl Update {
    /// An operation like it, which writes nothing over an intent and keeps the key's mark.
    fn guarded(&self) -> Operation {
        let update = self.clone();
        let at_once = |update: Self| {
            Box::new(move |found: Option<&[u8]>| match update.call(found) {
                Poll::Ready(written) => written,
                Poll::Pending => None,
            })
        };
        match &*self.0.lock().expect("its function catches panics") {
            Operation::Poll(_) => Operation::Poll(Box::new(move |found| update.call(found))),
            Operation::Swap(swap) => Operation::Swap(Box::new((swap.0, at_once(update)))),
            _ => Operation::Update(at_once(update)),
        }
    }

    fn call(&self, found: Option<&[u8]>) -> Poll<Option<Vec<u8>>> {
        let old = found.and_then(envelope::unless_plain);
        if old.is_some_and(|old| old.intent.is_some()) {
            return Poll::Ready(None);
        }
        let written = match &mut *self.0.lock().expect("its function catches panics") {
            Operation::Poll(function) => std::task::ready!(function(found)),
            Operation::Swap(swap) => swap.1(found),
            Operation::Update(function) => function(found),
            _ => unreachable!("no other operation has a function"),
        };
        let Some(mark) = old.and_then(|old| old.mark) else { return Poll::Ready(written) };
        let new = written.as_deref().and_then(Envelope::decode);
        Poll::Ready(new.map(|new| Envelope { mark: Some(mark), ..new }.encode()))
    }
}
