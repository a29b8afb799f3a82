//! What a client's handles share with its thread: submissions one way, and results and a
//! report the other.

mod budget;

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task;
use std::time::Duration;

use futures_channel::oneshot;
use quorate_engine::client::{Cause, Counters, Reputation};
use quorate_engine::composite::{self, Answer, Call};
use quorate_engine::envelope::Space;
use quorate_net::{Traffic, Waker};
use quorate_protocol::map::{Epoch, Map, NodeId};
use quorate_protocol::record::Id;
use quorate_protocol::rules::eras::Eras;
use quorate_protocol::time::{Micros, Now};
use slab::Slab;

use self::budget::Budget;
pub(crate) use self::budget::Charge;
use crate::admin::Tap;
use crate::error::{Error, Reason};
use crate::health::Health;
use crate::seal::Namer;

/// Counted for each operation beyond its name and values, so that reads fill the budget too.
pub(crate) const OVERHEAD: usize = 256;
/// How many maps are kept for the certificates that were made under them.
const MAPS_KEPT: usize = 64;

pub(crate) struct Submission {
    pub(crate) id: Id,
    pub(crate) call: Call,
    /// From its deadline to the latest that a moving line may make that. They count from the call,
    /// so that a process that is paused with a write queued does not send it long afterwards.
    pub(crate) deadlines: RangeInclusive<Micros>,
    /// The size of its arguments.
    pub(crate) bytes: usize,
    pub(crate) completion: Completion,
}

/// Where an operation's result goes.
pub(crate) enum Completion {
    Pending(oneshot::Sender<Result<Answer, Error>>),
    Queue { mailbox: usize, slot: usize },
}

/// A [`Queue`](crate::Queue)'s slot for an operation, and its result.
pub(crate) type Ended = (usize, Result<Answer, Error>);

/// The results that wait for one [`Queue`](crate::Queue).
#[derive(Default)]
struct Mailbox {
    ended: Vec<Ended>,
    waker: Option<task::Waker>,
    /// A closed mailbox keeps its number until this is zero.
    running: usize,
    is_closed: bool,
}

pub(crate) struct Report {
    pub(crate) map: Map,
    /// What `map` has been, oldest first.
    maps: VecDeque<Map>,
    /// Present once the namespace has a certificate.
    pub(crate) eras: Option<Arc<Eras>>,
    /// The shortest that a group has ever stated, in seconds.
    pub(crate) shortest_grace: u32,
    pub(crate) reputations: Vec<(NodeId, Reputation)>,
    pub(crate) health: Vec<(NodeId, Health)>,
    pub(crate) counters: Counters,
    pub(crate) traffic: Traffic,
    pub(crate) cpu_time: Duration,
    pub(crate) time_awake: Duration,
    pub(crate) tap: Arc<Tap>,
}

impl Report {
    pub(crate) fn map_of(&self, epoch: Epoch) -> Option<&Map> {
        std::iter::once(&self.map).chain(&self.maps).find(|map| map.epoch() == epoch)
    }

    fn keep_map(&mut self) {
        if self.maps.back().is_none_or(|last| last.epoch() != self.map.epoch()) {
            if self.maps.len() == MAPS_KEPT {
                self.maps.pop_front();
            }
            self.maps.push_back(self.map.clone());
        }
    }
}

/// Callers' functions and wakers may call the client as they are dropped, so none is dropped while
/// this is locked.
struct Queue {
    submissions: Vec<(Submission, Charge)>,
    /// Present if the thread may be blocked: how many submissions it is to be woken for.
    wake_at: Option<usize>,
    /// When the first and the last of those came.
    called: Option<(Micros, Micros)>,
    /// One side has gone.
    closed: bool,
    mailboxes: Slab<Mailbox>,
    budget: Budget,
}

impl Queue {
    fn note_call(&mut self) {
        let now = Now::read().steady;
        self.called = Some((self.called.map_or(now, |(first, _)| first), now));
    }

    /// Charges for a submission, unless it must be refused.
    fn admit(&mut self, submission: &Submission) -> Result<Charge, Reason> {
        if self.closed {
            return Err(Reason::Stopped);
        }
        let has_begun = submission.call.is_admitted();
        let charge = self.budget.charge(&submission.id, submission.bytes + OVERHEAD, has_begun);
        charge.ok_or(Reason::Protocol(Cause::Overloaded))
    }
}

struct Shared {
    queue: Mutex<Queue>,
    report: Mutex<Report>,
    /// Whether the thread last waited for more than one submission.
    is_gathering: AtomicBool,
}

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Makes both ends.
pub(crate) fn new(map: Map, waker: Waker, budget: usize) -> (Link, Inbox) {
    let (counters, traffic, cpu_time, time_awake) = Default::default();
    let queue = Mutex::new(Queue {
        submissions: Vec::new(),
        wake_at: None,
        called: None,
        closed: false,
        mailboxes: Slab::new(),
        budget: Budget::new(map.clone(), budget),
    });
    let report = Mutex::new(Report {
        map,
        maps: VecDeque::new(),
        eras: None,
        shortest_grace: u32::MAX,
        reputations: Vec::new(),
        health: Vec::new(),
        counters,
        traffic,
        cpu_time,
        time_awake,
        tap: Arc::default(),
    });
    let shared = Arc::new(Shared { queue, report, is_gathering: false.into() });
    (Link { shared: shared.clone(), waker }, Inbox(shared))
}

/// A charge that is refunded when it is dropped.
struct Loan(Arc<Shared>, Charge);

impl Drop for Loan {
    fn drop(&mut self) {
        lock(&self.0.queue).budget.refund(self.1);
    }
}

/// The handles' end.
pub(crate) struct Link {
    shared: Arc<Shared>,
    waker: Waker,
}

impl Link {
    pub(crate) fn submit(&self, submission: Submission) -> Result<(), Reason> {
        let mut queue = lock(&self.shared.queue);
        let charge = queue.admit(&submission)?;
        queue.submissions.push((submission, charge));
        queue.note_call();
        self.wake_if_wanted(queue);
        Ok(())
    }

    /// Wakes the thread for a call that reaches it in another way, as a transaction does.
    pub(crate) fn caller(&self) -> impl Fn() + Send + Sync + use<> {
        let (shared, waker) = (self.shared.clone(), self.waker.clone());
        move || {
            lock(&shared.queue).note_call();
            waker.wake();
        }
    }

    pub(crate) fn is_gathering(&self) -> bool {
        self.shared.is_gathering.load(Relaxed)
    }

    pub(crate) fn is_closed(&self) -> bool {
        lock(&self.shared.queue).closed
    }

    /// The budget for transactions, which reach the thread in another way.
    pub(crate) fn budget(&self, namer: Namer) -> composite::Budget {
        let shared = self.shared.clone();
        Arc::new(move |name, bytes| {
            let id = namer.id(Space::User, name);
            let charge = lock(&shared.queue).budget.charge(&id, bytes + OVERHEAD, false)?;
            Some(Box::new(Loan(shared.clone(), charge)))
        })
    }

    pub(crate) fn open_mailbox(&self) -> usize {
        lock(&self.shared.queue).mailboxes.insert(Mailbox::default())
    }

    pub(crate) fn close_mailbox(&self, number: usize) {
        let mut queue = lock(&self.shared.queue);
        let running = queue.mailboxes[number].running;
        let closed = Mailbox { running, is_closed: true, ..Mailbox::default() };
        let _open = std::mem::replace(&mut queue.mailboxes[number], closed);
        if running == 0 {
            queue.mailboxes.remove(number);
        }
        drop(queue);
    }

    /// Submits a mailbox's operations, and adds its results to `ended`. Returns false if the thread has
    /// stopped, so that no more will come.
    pub(crate) fn exchange(
        &self,
        mailbox: usize,
        submissions: &mut Vec<Submission>,
        ended: &mut Vec<Ended>,
        waker: &task::Waker,
    ) -> bool {
        let (mut refused, waker) = (Vec::new(), waker.clone());
        let (mut queue, mut started) = (lock(&self.shared.queue), 0);
        for submission in submissions.drain(..) {
            let Completion::Queue { slot, .. } = submission.completion else { unreachable!() };
            match queue.admit(&submission) {
                Ok(charge) => {
                    queue.submissions.push((submission, charge));
                    started += 1;
                }
                Err(reason) => {
                    ended.push((slot, Err(Error::NotApplied(reason))));
                    refused.push(submission);
                }
            }
        }
        if started > 0 {
            queue.note_call();
        }
        let (is_running, mailbox) = (!queue.closed, &mut queue.mailboxes[mailbox]);
        mailbox.running += started;
        let _last_waker = mailbox.waker.replace(waker);
        std::mem::swap(ended, &mut mailbox.ended);
        ended.append(&mut mailbox.ended);
        self.wake_if_wanted(queue);
        is_running
    }

    fn wake_if_wanted(&self, mut queue: MutexGuard<'_, Queue>) {
        let waiting = queue.submissions.len();
        let asleep = queue.wake_at.take_if(|count| waiting >= *count).is_some();
        drop(queue);
        if asleep {
            self.waker.wake();
        }
    }

    pub(crate) fn report(&self) -> MutexGuard<'_, Report> {
        lock(&self.shared.report)
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        lock(&self.shared.queue).closed = true;
        self.waker.wake();
    }
}

/// The thread's end. Dropping it, as a panic does, fails what is queued and what comes later.
pub(crate) struct Inbox(Arc<Shared>);

impl Inbox {
    /// Whether fewer than `count` submissions are queued. If so, reaching that many wakes the thread.
    pub(crate) fn may_sleep(&self, count: usize) -> bool {
        self.0.is_gathering.store(count > 1, Relaxed);
        let mut queue = lock(&self.0.queue);
        queue.wake_at = (queue.submissions.len() < count).then_some(count);
        queue.wake_at.is_some()
    }

    /// Swaps the queue for `empty`. Returns when its first and last came, and whether every handle has been dropped.
    pub(crate) fn take(
        &self,
        empty: &mut Vec<(Submission, Charge)>,
    ) -> (Option<(Micros, Micros)>, bool) {
        let mut queue = lock(&self.0.queue);
        queue.wake_at = None;
        std::mem::swap(&mut queue.submissions, empty);
        (queue.called.take(), queue.closed)
    }

    /// Hands over the results of operations, and gives back their budget. Each queue is woken once.
    pub(crate) fn deliver(&self, ended: &mut Vec<(Completion, Charge, Result<Answer, Error>)>) {
        if ended.is_empty() {
            return;
        }
        let (mut queue, mut wakers) = (lock(&self.0.queue), Vec::new());
        for (completion, charge, result) in ended.iter_mut() {
            queue.budget.refund(*charge);
            let Completion::Queue { mailbox: number, slot } = *completion else { continue };
            let mailbox = &mut queue.mailboxes[number];
            mailbox.running -= 1;
            if !mailbox.is_closed {
                mailbox.ended.push((slot, std::mem::replace(result, Ok(Answer::default()))));
                wakers.extend(mailbox.waker.take());
            } else if mailbox.running == 0 {
                queue.mailboxes.remove(number);
            }
        }
        drop(queue);
        wakers.into_iter().for_each(task::Waker::wake);
        for (completion, _, result) in ended.drain(..) {
            if let Completion::Pending(sender) = completion {
                _ = sender.send(result);
            }
        }
    }

    /// Has the handles go by a newer map.
    pub(crate) fn set_map(&self, map: Map) {
        lock(&self.0.queue).budget.map = map.clone();
        self.report().map = map;
    }

    /// The report, to change. A map that the thread replaces stays in [`Report::map_of`].
    pub(crate) fn report(&self) -> MutexGuard<'_, Report> {
        let mut report = lock(&self.0.report);
        report.keep_map();
        report
    }
}

impl Drop for Inbox {
    fn drop(&mut self) {
        lock(&self.0.queue).closed = true;
        self.take(&mut Vec::new());
        let wakers: Vec<_> = lock(&self.0.queue)
            .mailboxes
            .iter_mut()
            .filter_map(|(_, it)| it.waker.take())
            .collect();
        wakers.into_iter().for_each(task::Waker::wake);
    }
}
