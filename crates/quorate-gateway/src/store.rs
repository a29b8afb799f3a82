//! The operations that commands come down to, and how they fail.

use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt, TryFutureExt};
use quorate_client::ErrorKind::{BadRecord, InvalidInput, NoRoom, WrongKind};
use quorate_client::{Cause, Error, ErrorKind, Pager, Provenance, Reason, Rewrite, TransactionId};
use smallvec::SmallVec;
use tokio::time::Instant;

use crate::action::{Method, Value};
use crate::batch::Batch;
use crate::budget::Reservation;
use crate::call::Call;
use crate::clients::Current;
use crate::hub::Port;
use crate::reading::Reading;
use crate::resp::Reply;
use crate::transaction::Transaction;
use crate::users::NOPERM;

const RESOLVE: &str = "; to learn the outcome, send QUORATE.RESOLVE";
pub(crate) const PARTLY_FLUSHED: &str = "only some keys may have been deleted, so send it again";

pub(crate) type Found = Result<Done, Failure>;

/// The results that have come, with their operations' tags.
pub(crate) type Ended = SmallVec<[(u64, Found); 1]>;

/// How many bits a tag may have.
pub(crate) const TAG_BITS: u32 = 40;

pub(crate) enum Done {
    /// The value that an operation found.
    Value(Option<Value>, Option<Provenance>),
    Reading(Reading),
    /// The reply to a call.
    Reply(Reply),
    /// A script has used a key that it did not declare. Nothing is applied, and it must run as a barrier.
    Strayed(Box<Transaction>),
}

pub(crate) enum Operation {
    Get,
    /// A get for a batch of reads of a list, which may need its pages too.
    Read(Arc<Batch>),
    /// Like an update, for a batch that changes no value. A full disk does not refuse it.
    Settle(Arc<Batch>),
    /// Like an update, for a batch that begins with a blind write. It is no put, since it must check
    /// and leave cutoffs, and no other write may absorb it.
    Overwrite(Arc<Batch>),
    /// Applies the batch atomically.
    Update(Arc<Batch>),
    Clock,
    Call(Call, Reservation),
}

impl Operation {
    pub(crate) fn method(&self) -> Method {
        match self {
            Self::Get | Self::Read(_) => Method::Get,
            Self::Settle(_) => Method::Settle,
            Self::Overwrite(_) => Method::Overwrite,
            Self::Update(_) => Method::Update,
            Self::Clock => Method::Clock,
            Self::Call(..) => Method::Call,
        }
    }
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
    fn poll(&mut self, waker: &Waker, ended: &mut Ended);
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Failure {
    pub(crate) outcome_unknown: bool,
    /// Whether too many replicas were down. A client then fails a call after a second, whatever its deadline.
    pub(crate) is_outage: bool,
    /// Whether the client refused it for having too much to do.
    pub(crate) is_overload: bool,
    /// Whether the client ran out of time, or had too little left to begin.
    pub(crate) is_timeout: bool,
    /// Whether the namespace is full.
    pub(crate) lacks_room: bool,
    /// Whether the writes behind it may go on, as when it has passed a limit or a quota, and so is at fault itself.
    pub(crate) is_isolated: bool,
    /// The transaction whose outcome is unknown, if it can be resolved.
    pub(crate) attempt: Option<TransactionId>,
    pub(crate) cause: Arc<str>,
}

impl Failure {
    pub(crate) fn not_applied(cause: &str) -> Self {
        let (outcome_unknown, is_outage, is_overload, is_timeout, lacks_room) = Default::default();
        Self {
            outcome_unknown,
            is_outage,
            is_overload,
            is_timeout,
            lacks_room,
            is_isolated: false,
            attempt: None,
            cause: cause.into(),
        }
    }

    pub(crate) fn own_fault(cause: &str) -> Self {
        Self { is_isolated: true, ..Self::not_applied(cause) }
    }

    pub(crate) fn unknown(cause: &str) -> Self {
        Self { outcome_unknown: true, ..Self::not_applied(cause) }
    }

    /// An unknown outcome that resolving this attempt will tell.
    pub(crate) fn undecided(cause: &str, attempt: TransactionId) -> Self {
        Self { attempt: Some(attempt), ..Self::unknown(&format!("{cause}{RESOLVE} {attempt}")) }
    }

    /// Whether a write that fails so refuses those behind it in an ordered pipeline, which may depend on it.
    pub(crate) fn halts(&self) -> bool {
        !self.is_isolated || self.outcome_unknown || self.is_transient()
    }

    /// Whether it is due to an outage, overload or the timeout.
    pub(crate) fn is_transient(&self) -> bool {
        self.is_outage || self.is_overload || self.is_timeout
    }

    /// Redis has neither code, so no stock client retries on them, as some do on TRYAGAIN, LOADING
    /// and CLUSTERDOWN.
    pub(crate) fn into_reply(self) -> Reply {
        Reply::Error(match (self.outcome_unknown, self.cause) {
            (true, cause) if cause.contains(RESOLVE) || cause.starts_with(PARTLY_FLUSHED) => {
                format!("UNKNOWN {cause}")
            }
            (true, cause) => {
                format!("UNKNOWN {cause}; to learn the outcome, send SETTLE with the key")
            }
            // A wave that has run out of time gives its one failure to all of its commands.
            (false, cause) if cause.starts_with(NOPERM) && !self.is_timeout => cause.to_string(),
            (false, cause) => format!("NOTAPPLIED {cause}"),
        })
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        let advice = error.transaction().map(|id| format!("{RESOLVE} {id}")).unwrap_or_default();
        // A long cause is cut short, and part of an id can be another transaction's.
        let reason = match error.reason() {
            Reason::Undecided(undecided) => &undecided.1,
            reason => reason,
        };
        let cause = format!("{reason}{advice}").into();
        let is_outage = error.kind() == ErrorKind::Unavailable;
        let is_overload = error.kind() == ErrorKind::Overloaded;
        let is_timeout = error.kind() == ErrorKind::Timeout;
        let is_isolated = *reason == Reason::Protocol(Cause::ReadOnly)
            || matches!(error.kind(), InvalidInput | WrongKind | BadRecord | NoRoom);
        Self {
            outcome_unknown: error.is_outcome_unknown(),
            is_outage,
            is_overload,
            is_timeout,
            lacks_room: error.kind() == NoRoom,
            is_isolated,
            attempt: error.transaction(),
            cause,
        }
    }
}

impl Store for Current {
    type Queue = ClientQueues;

    fn queue(&self) -> ClientQueues {
        let mut current = self.clone();
        let port = Port::new(&current.borrow_and_update());
        ClientQueues { current, port, retired: Vec::new(), calls: FuturesUnordered::new() }
    }
}

/// One connection's way to the gateway's clients.
pub(crate) struct ClientQueues {
    current: Current,
    port: Port,
    /// Those of an earlier credential or thread that still have operations in flight.
    retired: Vec<Port>,
    calls: FuturesUnordered<BoxFuture<'static, (u64, Found)>>,
}

impl Queue for ClientQueues {
    fn push(&mut self, tag: u64, key: &Bytes, operation: Operation, deadline: Instant) {
        let is_write = operation.method() != Method::Get;
        let (place, by) = (self.port.clients().place(key, is_write), deadline.into());
        let own = || self.port.clients().at(place).with_timeout(deadline - Instant::now());
        let write = |port: &mut Port, kind, batch: Arc<Batch>| {
            port.push((place, true), tag, |queue, tag| match batch.needs_time() {
                true => queue.rewrite_timed(tag, by, key, kind, move |found, times| {
                    batch.apply(found, Some(times))
                }),
                false => queue.rewrite(tag, by, key, kind, move |it| batch.apply(it, None)),
            })
        };
        let call = match operation {
            Operation::Get => {
                return self.port.push((place, false), tag, |it, tag| it.get(tag, by, key));
            }
            Operation::Settle(batch) => return write(&mut self.port, Rewrite::Settle, batch),
            Operation::Overwrite(batch) => {
                return write(&mut self.port, Rewrite::Overwrite(batch.size()), batch);
            }
            Operation::Read(batch) => {
                let read =
                    Pager::new(&own()).read(key, move |it| batch.apply_to(it, &mut Vec::new()));
                read.map_ok(|(_, found)| Done::Value(found, None)).err_into().boxed()
            }
            Operation::Update(batch) if batch.can_share() || batch.is_for_lists() => {
                let (needs, is_for_lists) =
                    ((batch.bytes(), batch.needs_time()), batch.is_for_lists());
                let apply =
                    move |cell: &mut _, annotation: &mut _| batch.apply_to(cell, annotation);
                let update = match is_for_lists {
                    true => Pager::new(&own()).update(key, needs, apply),
                    false => own().update_cell(key, needs.0, apply),
                };
                update.map_ok(|found| Done::Value(found, None)).err_into().boxed()
            }
            Operation::Update(batch) => return write(&mut self.port, Rewrite::Update, batch),
            Operation::Clock => {
                let client = self.current.borrow().all[0].with_timeout(deadline - Instant::now());
                Reading::take(client, key.clone()).map_ok(Done::Reading).err_into().boxed()
            }
            Operation::Call(call, room) => call.run(self.current.clone(), deadline, room).boxed(),
        };
        self.calls.push(call.map(move |found| (tag, found)).boxed());
    }

    fn poll(&mut self, waker: &Waker, ended: &mut Ended) {
        if self.current.has_changed().unwrap_or(false) || !self.port.is_here() {
            let port = Port::new(&self.current.borrow_and_update());
            self.retired.push(std::mem::replace(&mut self.port, port));
        }
        self.retired.iter_mut().chain([&mut self.port]).for_each(|port| port.poll(waker, ended));
        while !self.calls.is_empty()
            && let Poll::Ready(Some(call)) =
                self.calls.poll_next_unpin(&mut Context::from_waker(waker))
        {
            ended.push(call);
        }
        self.retired.retain(|port| !port.is_empty());
    }
}
