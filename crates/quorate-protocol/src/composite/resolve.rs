//! Decides what a record that an operation has found stands for.
//!
//! A plain record stands for its content, and its operation ends at once. An operation that finds an
//! intent or a deadline goes on here, and ends with a plaintext that has no intent and has not expired.

use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::Poll;

use super::calls::Ended;
use super::executor::Handle;
use super::expiry;
use super::transaction::intent::{self, intent_of};
use super::transaction::renewal;
use crate::client::{Cause, Failure, Growth, Operation, Success, Times};
use crate::envelope::{Annotated, Content, Envelope, Nonce, Space, TransactionId};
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
    /// See [`Annotated::annotation`].
    pub annotation: Vec<u8>,
}

impl Seen {
    /// Ignores any intent.
    pub(super) fn new(name: &[u8], success: &Success) -> Result<Self, Error> {
        let envelope = Envelope::of(Space::User, name, success.found.as_deref());
        let Envelope { content, mark, annotation, .. } = envelope.map_err(Error::NotApplied)?;
        let content = content.map(|content| content.owned());
        Ok(Self { content, mark, version: success.version, annotation: annotation.into() })
    }

    pub(super) fn holds(&self, new: &Annotated) -> bool {
        self.content == new.content && self.annotation == new.annotation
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
            Operation::Overdraw(growth, operation) => {
                let sequel = Self::of(now, id, operation, deadlines)?;
                if let Rest::Update(update) | Rest::Overwrite(update) = &sequel.rest {
                    update.lock().growth = *growth;
                }
                return Some(sequel);
            }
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
                let update = Update::new(std::mem::replace(operation, Operation::Get));
                *operation = update.guarded(None);
                (rest(update), latest)
            }
            _ => return None,
        };
        Some(Self { id, began: now, timeout: deadline.saturating_sub(now.steady), latest, rest })
    }

    pub(super) fn is_needed(&self, ended: &Ended) -> bool {
        ended.as_ref().is_ok_and(|success| {
            intent_of(success).is_some() || expiry::deadline_of(success.found.as_deref()).is_some()
        })
    }

    pub(super) fn run(self, handle: &Handle, ended: Ended) -> impl Future<Output = Ended> + use<> {
        let handle = handle.until(self.latest.min(handle.now().steady + self.timeout));
        let handle = handle.patient_until(self.latest);
        async move {
            let replaced_bytes = ended.as_ref().map_or(0, Success::bytes_read) as u32;
            let finished = self.finish(&handle, ended.map_err(Error::from)).await;
            finished.map(|last| Success { replaced_bytes, ..last }).map_err(|error| Failure {
                outcome_unknown: error.is_outcome_unknown(),
                cause: cause_of(error.reason()),
            })
        }
    }

    async fn finish(
        self,
        handle: &Handle,
        found: Result<Success, Error>,
    ) -> Result<Success, Error> {
        let call = (self.id, self.began);
        match self.rest {
            Rest::Get => {
                let read = intent::read_through(handle, self.id, found?).await?;
                expiry::read_through(handle, call, read).await
            }
            // The transaction that holds the key is among the writes that a settle decides.
            Rest::Settle => {
                let found = found?;
                let success =
                    intent::write_through(handle, self.id, found.clone(), || Operation::Carry);
                let read = expiry::read_through(handle, call, success.await?).await?;
                Ok(Success { certificate: found.certificate, ..read })
            }
            Rest::Overwrite(update) => {
                intent::overwrite_through(handle, self.id, found?, |lost| update.over(lost, None))
                    .await
            }
            Rest::Update(update) => {
                let found = intent::write_through(handle, self.id, found?, || update.guarded(None));
                let guarded = |times| update.guarded(Some(times));
                let found = expiry::write_through(handle, call, found.await?, guarded).await?;
                if !update.lock().is_renewal {
                    return Ok(found);
                }
                renewal::renew(handle, found, move |found| at_once(update.lock().call(found))).await
            }
        }
    }
}

fn cause_of(reason: &Reason) -> Cause {
    match reason {
        Reason::Protocol(cause) => cause.clone(),
        Reason::Undecided(undecided) => cause_of(&undecided.1),
        _ => Cause::BadStatus,
    }
}

/// A function that has no answer yet writes nothing.
fn at_once(answer: Poll<Option<Vec<u8>>>) -> Option<Vec<u8>> {
    if let Poll::Ready(written) = answer { written } else { None }
}

/// A caller's update, which can be started again.
#[derive(Clone)]
struct Update(Arc<Mutex<Function>>);

struct Function {
    operation: Operation,
    growth: Growth,
    /// Whether its last result was not written because that would have renewed the key.
    is_renewal: bool,
}

impl Function {
    fn call(&mut self, found: Option<&[u8]>) -> Poll<Option<Vec<u8>>> {
        match &mut self.operation {
            Operation::Poll(function) => function(found),
            Operation::Swap(swap) => Poll::Ready(swap.1(found)),
            Operation::Update(function) | Operation::Overwrite(_, function) => {
                Poll::Ready(function(found))
            }
            _ => unreachable!("no other operation has a function"),
        }
    }
}

impl Update {
    fn new(operation: Operation) -> Self {
        Self(Arc::new(Mutex::new(Function { operation, growth: Growth::None, is_renewal: false })))
    }

    fn lock(&self) -> MutexGuard<'_, Function> {
        self.0.lock().expect("its function catches panics")
    }

    /// An operation like it, which writes nothing over an intent and keeps the key's mark and annotation. Unless it is
    /// an overwrite, it writes over a deadline only if `times` are before that, and never renews a key.
    fn guarded(&self, times: Option<Times>) -> Operation {
        self.over(None, times)
    }

    /// The same, but it does write over the intent of a transaction whose decision is `lost`.
    fn over(&self, lost: Option<TransactionId>, times: Option<Times>) -> Operation {
        let update = self.clone();
        let quick = |update: Self| {
            Box::new(move |found: Option<&[u8]>| at_once(update.call(found, lost, times)))
        };
        let function = self.lock();
        let operation = match &function.operation {
            Operation::Poll(_) => {
                Operation::Poll(Box::new(move |found| update.call(found, lost, times)))
            }
            Operation::Swap(swap) => Operation::Swap(Box::new((swap.0, quick(update)))),
            Operation::Overwrite(size, _) => Operation::Overwrite(*size, quick(update)),
            _ => Operation::Update(quick(update)),
        };
        match function.growth {
            Growth::None => operation,
            growth => Operation::Overdraw(growth, operation.into()),
        }
    }

    fn call(
        &self,
        found: Option<&[u8]>,
        lost: Option<TransactionId>,
        times: Option<Times>,
    ) -> Poll<Option<Vec<u8>>> {
        let old = found.and_then(Envelope::decode);
        let mut function = self.lock();
        function.is_renewal = false;
        let is_blind = matches!(function.operation, Operation::Overwrite(..));
        let may_have_passed = |deadline| times.is_none_or(|times| !times.is_before(deadline));
        if old.is_some_and(|old| old.intent.is_some() && old.intent != lost)
            || !is_blind && expiry::deadline_of(found).is_some_and(may_have_passed)
        {
            return Poll::Ready(None);
        }
        let written = std::task::ready!(function.call(found));
        function.is_renewal = !is_blind && expiry::renews(found, written.as_deref());
        if function.is_renewal {
            return Poll::Ready(None);
        }
        let written = written.map(|new| with_annotation(old, new));
        let Some(mark) = old.and_then(|old| old.mark) else { return Poll::Ready(written) };
        let new = written.as_deref().and_then(Envelope::decode);
        Poll::Ready(new.map(|new| Envelope { mark: Some(mark), ..new }.encode()))
    }
}

/// A write that gives no annotation keeps that of the record before it.
fn with_annotation(old: Option<Envelope>, written: Vec<u8>) -> Vec<u8> {
    let kept = old.map(|old| old.annotation).filter(|it| !it.is_empty());
    match kept.and_then(|kept| Some((kept, Envelope::decode(&written)?))) {
        Some((kept, new)) if new.annotation.is_empty() => new.annotated(kept).encode(),
        _ => written,
    }
}
