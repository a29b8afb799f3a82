//! Decides what a record that an operation has found stands for.
//!
//! A plain record stands for its content, and its operation ends at once. An operation that finds an
//! intent or a deadline goes on here, and ends with a plaintext that has no intent and has not expired.

use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex};
use std::task::Poll;

use super::executor::Handle;
use super::expiry;
use super::transaction::intent::{self, intent_of};
use crate::client::{Cause, Failure, Operation, Success, Times};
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
    let (id, began) = (handle.id(Space::User, name), handle.now());
    let found = intent::read_through(handle, id, handle.start(id, Operation::Get).await?).await?;
    Seen::new(name, &expiry::read_through(handle, (id, began), found).await?)
}

/// What it takes to go on with an operation, should that find a record which is not plain.
pub(super) struct Sequel {
    id: Id,
    began: Now,
    timeout: Micros,
    latest: Micros,
    rest: Rest,
}

enum Rest {
    Get,
    Settle,
    Update(Update),
    Overwrite(Update),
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
            Operation::Update(_)
            | Operation::Overwrite(..)
            | Operation::Swap(_)
            | Operation::Poll(_) => {
                let rest = if matches!(operation, Operation::Overwrite(..)) {
                    Rest::Overwrite
                } else {
                    Rest::Update
                };
                let update = Update(Arc::new(std::mem::replace(operation, Operation::Get).into()));
                *operation = update.guarded(None);
                (rest(update), latest)
            }
            _ => return None,
        };
        Some(Self { id, began: now, timeout: deadline.saturating_sub(now.steady), latest, rest })
    }

    pub(super) fn is_needed(success: &Success) -> bool {
        intent_of(success).is_some() || expiry::deadline_of(success.found.as_deref()).is_some()
    }

    pub(super) fn run(
        self,
        handle: &Handle,
        found: Success,
    ) -> impl Future<Output = Result<Success, Failure>> + use<> {
        let handle = handle.until(self.latest.min(handle.now().steady + self.timeout));
        let handle = handle.patient_until(self.latest);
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
        let call = (self.id, self.began);
        match self.rest {
            Rest::Get => {
                let read = intent::read_through(handle, self.id, found).await?;
                expiry::read_through(handle, call, read).await
            }
            // The transaction that holds the key is among the writes that a settle decides.
            Rest::Settle => {
                let success =
                    intent::write_through(handle, self.id, found.clone(), || Operation::Carry);
                let read = expiry::read_through(handle, call, success.await?).await?;
                Ok(Success { certificate: found.certificate, ..read })
            }
            Rest::Overwrite(update) => {
                intent::write_through(handle, self.id, found, || update.guarded(None)).await
            }
            Rest::Update(update) => {
                let found = intent::write_through(handle, self.id, found, || update.guarded(None));
                expiry::write_through(handle, call, found.await?, |times| {
                    update.guarded(Some(times))
                })
                .await
            }
        }
    }
}

/// A caller's update, which can be started again.
#[derive(Clone)]
struct Update(Arc<Mutex<Operation>>);

impl Update {
    /// An operation like it, which writes nothing over an intent and keeps the key's mark. Over a
    /// deadline it writes only if that has not passed by `times`, unless it is an overwrite.
    fn guarded(&self, times: Option<Times>) -> Operation {
        let update = self.clone();
        let at_once = |update: Self| {
            Box::new(move |found: Option<&[u8]>| match update.call(found, times) {
                Poll::Ready(written) => written,
                Poll::Pending => None,
            })
        };
        match &*self.0.lock().expect("its function catches panics") {
            Operation::Poll(_) => Operation::Poll(Box::new(move |found| update.call(found, times))),
            Operation::Swap(swap) => Operation::Swap(Box::new((swap.0, at_once(update)))),
            Operation::Overwrite(size, _) => Operation::Overwrite(*size, at_once(update)),
            _ => Operation::Update(at_once(update)),
        }
    }

    fn call(&self, found: Option<&[u8]>, times: Option<Times>) -> Poll<Option<Vec<u8>>> {
        let old = found.and_then(envelope::unless_plain);
        let mut operation = self.0.lock().expect("its function catches panics");
        let is_blind = matches!(*operation, Operation::Overwrite(..));
        let may_have_passed = |deadline| times.is_none_or(|times| times.has_passed(deadline));
        if old.is_some_and(|old| old.intent.is_some())
            || !is_blind && expiry::deadline_of(found).is_some_and(may_have_passed)
        {
            return Poll::Ready(None);
        }
        let written = match &mut *operation {
            Operation::Poll(function) => std::task::ready!(function(found)),
            Operation::Swap(swap) => swap.1(found),
            Operation::Update(function) | Operation::Overwrite(_, function) => function(found),
            _ => unreachable!("no other operation has a function"),
        };
        let Some(mark) = old.and_then(|old| old.mark) else { return Poll::Ready(written) };
        let new = written.as_deref().and_then(Envelope::decode);
        Poll::Ready(new.map(|new| Envelope { mark: Some(mark), ..new }.encode()))
    }
}
