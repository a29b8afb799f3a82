//! The one queue that all connections of a thread share to each client. See journal/cost-of-a-command.md.
//!
//! Among hundreds of connections, none is still in the cache at its next turn. A queue for each would be read from
//! memory twice for every command, take the client's lock each time, and be woken from the client's thread.

use std::cell::RefCell;
use std::future::poll_fn;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::task::{Poll, Waker};

use quorate_client::{Client, Queue};
use slab::Slab;

use crate::action::convert;
use crate::clients::Clients;
use crate::found::{Done, Ended, TAG_BITS};
use crate::naps;

thread_local! {
    /// The one for the newest clients that this thread has used.
    static HUB: RefCell<Weak<Hub>> = const { RefCell::new(Weak::new()) };
}

struct Hub {
    clients: Arc<Clients>,
    state: Mutex<State>,
}

struct State {
    /// By their clients' places.
    queues: Vec<Queue>,
    seats: Slab<Seat>,
    task: Waker,
    duty: Duty,
}

/// What the hub's task has yet to do.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Duty {
    Nothing,
    /// It has been woken for new reads, and must first let the thread's other tasks add theirs.
    Yield,
    Exchange,
    /// It has ended with its last port.
    Over,
}

struct Seat {
    ended: Ended,
    running: usize,
    /// Absent once its port has been dropped.
    waker: Option<Waker>,
}

/// One connection's place at a hub.
pub(crate) struct Port {
    hub: Arc<Hub>,
    seat: usize,
    running: usize,
    has_new_write: bool,
}

/// Whether each client that this thread uses holds new operations for a later batch.
pub(crate) fn are_clients_gathering() -> bool {
    let hub = HUB.with_borrow(Weak::upgrade);
    hub.is_some_and(|hub| hub.clients.in_use().all(Client::is_gathering))
}

impl Port {
    pub(crate) fn new(clients: &Arc<Clients>) -> Self {
        let known = HUB.with_borrow(Weak::upgrade).filter(|it| Arc::ptr_eq(&it.clients, clients));
        let seated = known.and_then(|hub| Some((hub.state().seat()?, hub.clone())));
        let (seat, hub) = seated.unwrap_or_else(|| {
            let (queues, seats, task) = (Vec::new(), Slab::new(), Waker::noop().clone());
            let mut state = State { queues, seats, task, duty: Duty::Nothing };
            let seat = state.seat().expect("it is new");
            let hub = Arc::new(Hub { clients: clients.clone(), state: state.into() });
            HUB.set(Arc::downgrade(&hub));
            let own = hub.clone();
            tokio::spawn(async move {
                let task = poll_fn(|cx| Poll::Ready(naps::rousing(cx.waker()))).await;
                own.state().task = task;
                poll_fn(|_| own.state().turn()).await
            });
            (seat, hub)
        });
        Self { hub, seat, running: 0, has_new_write: false }
    }

    pub(crate) fn clients(&self) -> &Clients {
        &self.hub.clients
    }

    /// Whether its hub is the one that this thread would choose.
    pub(crate) fn is_here(&self) -> bool {
        HUB.with_borrow(|own| own.as_ptr() == Arc::as_ptr(&self.hub))
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.running == 0
    }

    /// Lets `note` give an operation and its tag to the queue of the client at `place`.
    pub(crate) fn push(
        &mut self,
        (place, is_write): (usize, bool),
        tag: u64,
        note: impl FnOnce(&mut Queue, u64),
    ) {
        let mut state = self.hub.state();
        while state.queues.len() <= place {
            let client = self.hub.clients.at(state.queues.len());
            state.queues.push(client.queue());
        }
        note(&mut state.queues[place], (self.seat as u64) << TAG_BITS | tag);
        (state.seats[self.seat].running, self.running) =
            (state.seats[self.seat].running + 1, self.running + 1);
        self.has_new_write |= is_write;
        if state.duty == Duty::Nothing && !is_write {
            state.duty = Duty::Yield;
            state.task.wake_by_ref();
        }
    }

    /// Appends the results that have come. New writes reach their clients now, since other threads' must follow them.
    pub(crate) fn poll(&mut self, waker: &Waker, ended: &mut Ended) {
        if self.is_empty() {
            return;
        }
        let mut state = self.hub.state();
        if let Some(known) = &mut state.seats[self.seat].waker {
            known.clone_from(waker);
        }
        if std::mem::take(&mut self.has_new_write) {
            state.exchange();
        }
        let own = &mut state.seats[self.seat].ended;
        self.running -= own.len();
        if ended.is_empty() && !own.is_empty() {
            std::mem::swap(own, ended);
        } else if !own.is_empty() {
            ended.append(own);
        }
    }
}

impl Drop for Port {
    /// Its operations run on.
    fn drop(&mut self) {
        let mut state = self.hub.state();
        let seat = &mut state.seats[self.seat];
        (seat.waker, seat.ended) = (None, Ended::new());
        if seat.running == 0 {
            state.seats.remove(self.seat);
        }
        if state.seats.is_empty() || self.has_new_write {
            state.task.wake_by_ref();
        }
    }
}

impl Hub {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("never poisoned")
    }
}

impl State {
    fn seat(&mut self) -> Option<usize> {
        let seat = Seat { ended: Ended::new(), running: 0, waker: Some(Waker::noop().clone()) };
        (self.duty != Duty::Over).then(|| self.seats.insert(seat))
    }

    fn turn(&mut self) -> Poll<()> {
        if self.duty == Duty::Yield {
            self.duty = Duty::Exchange;
            self.task.wake_by_ref();
            return Poll::Pending;
        }
        self.exchange();
        let is_over = self.seats.is_empty();
        self.duty = if is_over { Duty::Over } else { Duty::Nothing };
        if is_over { Poll::Ready(()) } else { Poll::Pending }
    }

    /// Hands the clients all new operations, and wakes the ports that have results.
    fn exchange(&mut self) {
        let Self { queues, seats, task, .. } = self;
        for queue in queues {
            queue.poll_with_provenance(task, |tag, found, provenance| {
                let place = (tag >> TAG_BITS) as usize;
                let seat = &mut seats[place];
                seat.running -= 1;
                let Some(waker) = &seat.waker else {
                    if seat.running == 0 {
                        seats.remove(place);
                        task.wake_by_ref();
                    }
                    return;
                };
                if seat.ended.is_empty() {
                    waker.wake_by_ref();
                }
                let done = found.map(|value| Done::Value(value.map(convert), provenance));
                seat.ended.push((tag % (1 << TAG_BITS), done.map_err(Into::into)));
            });
        }
    }
}
