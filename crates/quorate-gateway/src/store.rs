//! The operations that commands come down to.

use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt, TryFutureExt};
use quorate_client::{Pager, Rewrite};
use tokio::time::Instant;

use crate::action::Method;
use crate::batch::Batch;
use crate::budget::Reservation;
use crate::call::Call;
use crate::clients::{Clients, Current};
use crate::found::{Done, Ended, Found};
use crate::hub::Port;
use crate::reading::Reading;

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

    /// The bytes of replies up to which a transaction can go where its rivals run.
    fn reply_room(&self) -> usize {
        usize::MAX
    }
}

/// One connection's operations.
pub(crate) trait Queue: Send + 'static {
    /// The operation begins by the next `poll`.
    fn push(&mut self, tag: u64, key: &Bytes, operation: Operation, deadline: Instant);

    /// Appends the results that have come. `waker` is woken when there are more.
    fn poll(&mut self, waker: &Waker, ended: &mut Ended);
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

impl ClientQueues {
    pub(crate) fn clients(&self) -> &Clients {
        self.port.clients()
    }

    /// Gives an operation on one key to the client at `place`.
    pub(crate) fn push_to(
        &mut self,
        (place, tag): (usize, u64),
        key: &Bytes,
        operation: Operation,
        deadline: Instant,
    ) {
        crate::naps::note_operation();
        let by = deadline.into();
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
}

impl Queue for ClientQueues {
    fn push(&mut self, tag: u64, key: &Bytes, operation: Operation, deadline: Instant) {
        let place = self.clients().place(key, operation.method() != Method::Get);
        self.push_to((place, tag), key, operation, deadline);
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
