//! Keeps one connection's commands on each key in order, while different keys go concurrently.
//!
//! A key's steps form a lane, which has one operation in flight at most. The steps that wait behind it have all been sent and
//! none has been answered, so they may take effect at one instant, and go as one operation.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use tokio::time::Instant;

use crate::action::{Action, Cell, Method};
use crate::alarm::Alarm;
use crate::batch::Batch;
use crate::budget::Account;
use crate::deadlines::Deadlines;
use crate::overdue::{OverduePut, OverduePuts};
use crate::steps::{Run, State, Step, StepId, Steps};
use crate::store::{Failure, Found, Operation, Queue, Store};
use crate::window::{Verdict, Window};

const FENCED: &str = "an earlier write to this key in the pipeline may yet take effect";
const UNFINISHED: &str = "an earlier write to this key is still running";
const EXPIRED: &str = "the timeout passed before the gateway could start the command";
const OVERDUE: &str = "the timeout passed before the replicas answered";
pub(crate) const NO_ROOM: &str = "the gateway has no memory left for the reply";
/// An operation's tag is its first step's id times this, plus its method.
const METHODS: u64 = Method::ALL.len() as u64;

pub(crate) struct Lanes<S: Store> {
    store: S,
    /// An idle connection has none.
    queue: Option<S::Queue>,
    ended: Vec<(u64, Found)>,
    pub(crate) steps: Steps,
    pub(crate) deadlines: Deadlines,
    window: Window,
    overdue: Arc<OverduePuts>,
    /// This connection's part of `overdue`, by tag.
    overdue_puts: HashMap<u64, OverduePut>,
    /// The first step of each lane that has nothing in flight, in order.
    idle: VecDeque<StepId>,
    /// The lanes with a write that may yet take effect, and the last step that failed for it. A later
    /// step could be overtaken by that write, so it is refused.
    fences: HashMap<u64, StepId>,
    /// The steps before this one belong to a command whose reply did not fit.
    no_room_before: StepId,
    alarm: Alarm,
}

impl<S: Store> Lanes<S> {
    pub(crate) fn new(
        store: S,
        deadlines: Deadlines,
        window: Window,
        overdue: Arc<OverduePuts>,
    ) -> Self {
        let (queue, ended, steps, overdue_puts, idle, fences, no_room_before, alarm) =
            Default::default();
        Self {
            store,
            queue,
            ended,
            steps,
            deadlines,
            window,
            overdue,
            overdue_puts,
            idle,
            fences,
            no_room_before,
            alarm,
        }
    }

    /// Adds a step, which is refused if its key is fenced.
    pub(crate) fn push(&mut self, key: &Bytes, action: Action, arrived: Instant) {
        let (id, lane) = (self.steps.ids().end, self.steps.lane_of(key));
        let state = if self.fences.contains_key(&lane) {
            State::Ended(Err(Failure::not_applied(FENCED)))
        } else {
            State::Waiting
        };
        if self.steps.push(Step { key: key.clone(), lane, action, arrived, next: None, state }) {
            self.idle.push_back(id);
        }
    }

    /// Whether a step could start if there were room for it.
    pub(crate) fn wants_room(&self) -> bool {
        !self.idle.is_empty()
    }

    /// Hands the new operations to the store, and ends the steps of those that it has finished.
    /// Returns whether there were any.
    pub(crate) fn exchange(&mut self, cx: &mut Context, account: &mut Account) -> bool {
        let Some(queue) = &mut self.queue else { return false };
        queue.poll(cx.waker(), &mut self.ended);
        if self.ended.is_empty() {
            return false;
        }
        let (now, mut ended) = (Instant::now(), std::mem::take(&mut self.ended));
        for (tag, found) in ended.drain(..) {
            let (id, method) = (tag / METHODS, Method::ALL[(tag % METHODS) as usize]);
            let run = self.steps.take_run(id, |_| true);
            self.window.ended(method, run.as_ref().map(|run| now - run.began));
            match (run, found) {
                (Some(run), Ok(found)) => self.succeed(id, run, found, account),
                (Some(run), Err(failure)) => self.fail(id, run, failure, now),
                (None, _) => drop(self.overdue_puts.remove(&tag)),
            }
        }
        self.ended = ended;
        true
    }

    /// Starts the idle lanes' operations, oldest first. The steps before `oldest_end` belong to the
    /// oldest command, and the peer is ready for its reply.
    pub(crate) fn start(&mut self, account: &Account, oldest_end: StepId) {
        self.window.synchronize();
        if self.idle.is_empty() {
            return;
        }
        let began = Instant::now();
        let hurried = began + self.deadlines.margin();
        let (room, mut wake) = (account.room(false), None::<Instant>);
        while let Some(id) = self.idle.pop_front() {
            if let Some(cause) = self.obstacle(id, hurried) {
                if cause == EXPIRED {
                    self.deadlines.timed_out(self.steps.ids().end);
                }
                let next = self.steps.end(id, Err(Failure::not_applied(cause)));
                self.resume(next);
                continue;
            }
            let step = &self.steps[id];
            let room =
                if step.action.returns_value() && id >= oldest_end { room } else { usize::MAX };
            let verdict = self.window.judge(step.action.method(), room);
            if verdict != Verdict::Open {
                if verdict == Verdict::Full || self.deadlines.may_take_long() {
                    self.deadlines.hold_back(self.steps.ids().end);
                }
                self.alarm.ring_by(self.deadlines.of(id, step) - self.deadlines.margin());
                self.idle.push_front(id);
                break;
            }
            let deadline = self.run(id, account, oldest_end, (began, hurried));
            wake = Some(wake.map_or(deadline, |earliest| earliest.min(deadline)));
        }
        wake.into_iter().for_each(|at| self.alarm.ring_by(at + self.deadlines.margin()));
        self.window.synchronize();
    }

    /// Why a step may never start, if it may not. One whose deadline is `hurried` has too little time.
    fn obstacle(&self, id: StepId, hurried: Instant) -> Option<&'static str> {
        let step = &self.steps[id];
        let builds_on_puts = matches!(step.action.method(), Method::Update | Method::Settle);
        if id < self.no_room_before {
            Some(NO_ROOM)
        } else if self.deadlines.of(id, step) <= hurried {
            Some(EXPIRED)
        } else {
            (builds_on_puts && self.overdue.contains(&step.key)).then_some(UNFINISHED)
        }
    }

    /// Starts the cheapest operation that serves a lane's first step, with all the steps that can ride
    /// on it. Returns its deadline.
    fn run(
        &mut self,
        id: StepId,
        account: &Account,
        oldest_end: StepId,
        (began, hurried): (Instant, Instant),
    ) -> Instant {
        let first = &self.steps[id];
        let method = first.action.method();
        let (mut last, mut deadline, mut size) =
            (id, self.deadlines.of(id, first), first.action.size());
        for (rider, step) in self.steps.lane(id).skip(1) {
            let can_ride = step.key == first.key && step.action.can_ride_on(method);
            if !can_ride || self.obstacle(rider, hurried).is_some() {
                break;
            }
            (last, size) = (rider, size.max(step.action.size()));
            deadline = deadline.min(self.deadlines.of(rider, step));
        }
        let mut batch = None;
        let mut make_batch = || {
            let served = self.steps.lane(id).take_while(|(served, _)| *served <= last);
            let actions = served.map(|(id, step)| (step.action.clone(), id < oldest_end));
            batch.insert(Arc::new(Batch::new(actions.collect(), account))).clone()
        };
        let operation = match (method, &first.action) {
            (Method::Get, _) => Operation::Get,
            (Method::Settle, _) => Operation::Settle,
            (Method::Put, Action::Write { value, .. }) if last == id => {
                Operation::Put(value.clone())
            }
            (Method::Put, _) => Operation::Put(make_batch().apply(None).value),
            (Method::Update, _) => Operation::Update(make_batch()),
        };
        let queue = self.queue.get_or_insert_with(|| self.store.queue());
        queue.push(id * METHODS + method as u64, &first.key, operation, deadline);
        self.window.started(method, size);
        self.steps[id].state = State::Running(Run { last, oldest_end, batch, began, deadline });
        deadline
    }

    /// Ends the steps whose replies fit. The others wait for another operation.
    fn succeed(&mut self, first: StepId, run: Run, found: Option<Bytes>, account: &mut Account) {
        self.window.saw(found.as_ref().map_or(0, Bytes::len));
        let mut applied = run.batch.map(|batch| 0..batch.conclude(account));
        let (mut cell, mut next) = (Cell::new(found), Some(first));
        while let Some(id) = next.filter(|id| *id <= run.last) {
            let (action, is_oldest) = (&self.steps[id].action, id < run.oldest_end);
            let fits = match &mut applied {
                Some(applied) => applied.next().is_some(),
                None => account.take(cell.reply_size(action), is_oldest),
            };
            if !fits {
                if is_oldest {
                    self.no_room_before = self.no_room_before.max(run.oldest_end);
                } else {
                    self.deadlines.hold_back(self.steps.ids().end);
                }
                break;
            }
            let reply = cell.apply(action);
            next = self.steps.end(id, Ok(reply));
        }
        self.resume(next);
    }

    fn fail(&mut self, first: StepId, run: Run, failure: Failure, now: Instant) {
        if run.deadline <= now + self.deadlines.margin() {
            self.deadlines.timed_out(self.steps.ids().end);
        }
        if failure.outcome_unknown {
            self.fences.insert(self.steps[first].lane, run.last);
        }
        let mut next = Some(first);
        while let Some(id) = next.filter(|id| *id <= run.last || failure.outcome_unknown) {
            let outcome_unknown = failure.outcome_unknown && !self.steps[id].action.is_read();
            let failure = if id <= run.last {
                Failure { outcome_unknown, ..failure.clone() }
            } else {
                Failure::not_applied(FENCED)
            };
            next = self.steps.end(id, Err(failure));
        }
        self.resume(next);
    }

    /// Puts a lane that has nothing in flight back in line, if it has a step left.
    fn resume(&mut self, first: Option<StepId>) {
        if let Some(first) = first {
            self.idle.insert(self.idle.partition_point(|id| *id < first), first);
        }
    }

    /// Whether the alarm has rung. If so, it gives up the operations that are overdue: a client's
    /// thread that is overloaded is late with its own timeouts, and the peer can't wait.
    pub(crate) fn poll_alarm(&mut self, cx: &mut Context) -> bool {
        if !self.alarm.has_rung(cx) {
            return false;
        }
        let (now, margin) = (Instant::now(), self.deadlines.margin());
        for id in self.steps.ids() {
            if let Some(run) = self.steps.take_run(id, |run| run.deadline + margin <= now) {
                let (key, method) = (&self.steps[id].key, self.steps[id].action.method());
                if method == Method::Put {
                    self.overdue_puts.insert(id * METHODS + method as u64, self.overdue.add(key));
                }
                let outcome_unknown = !method.is_repeatable();
                self.fail(id, run, Failure { outcome_unknown, cause: OVERDUE.into() }, now);
            } else if let State::Running(run) = &self.steps[id].state {
                self.alarm.ring_by(run.deadline + margin);
            }
        }
        true
    }

    /// Has the alarm ring within a second, even if no operation has started.
    pub(crate) fn ring_soon(&mut self, now: Instant) {
        self.alarm.ring_by(now + Duration::from_secs(1));
    }

    pub(crate) fn fences(&self) -> usize {
        self.fences.len()
    }

    /// Lifts the fences of the steps that have been answered.
    pub(crate) fn lift_fences(&mut self) {
        if !self.fences.is_empty() {
            self.fences.retain(|_, step| *step >= self.steps.ids().start);
        }
    }

    /// Gives back the memory that a deep pipeline left.
    pub(crate) fn shrink_to(&mut self, steps: usize) {
        self.steps.shrink_to(steps);
        self.idle.shrink_to(steps);
        self.ended.shrink_to(steps);
        self.fences.shrink_to(0);
        self.queue.take_if(|_| self.window.is_empty());
    }
}

impl<S: Store> Drop for Lanes<S> {
    /// An overdue put goes on after its connection has ended, and must be counted until it ends too.
    fn drop(&mut self) {
        let (mut puts, mut ended) = (std::mem::take(&mut self.overdue_puts), Vec::new());
        let Some(mut queue) = self.queue.take().filter(|_| !puts.is_empty()) else { return };
        tokio::spawn(std::future::poll_fn(move |cx| {
            queue.poll(cx.waker(), &mut ended);
            ended.drain(..).for_each(|(tag, _)| drop(puts.remove(&tag)));
            if puts.is_empty() { Poll::Ready(()) } else { Poll::Pending }
        }));
    }
}
