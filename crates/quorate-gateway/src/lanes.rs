//! Keeps one connection's commands on each key in order, while different keys go concurrently.
//!
//! A key has one operation in flight at most. The steps that wait behind it have all been sent and
//! none has been answered, so they may take effect at one instant, and go as one operation.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::hash::BuildHasher;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use foldhash::HashMap;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::Instant;

use crate::action::{Cell, Method};
use crate::alarm::Alarm;
use crate::batch::{Batch, Step, StepId, Steps};
use crate::budget::Account;
use crate::deadlines::Deadlines;
use crate::overdue::{OverduePut, OverduePuts};
use crate::resp::Reply;
use crate::store::{Failure, Found, Operation, Store};
use crate::window::{Verdict, Window};

pub(crate) type Outcome = Result<Reply, Failure>;

const FENCED: &str = "an earlier write to this key in the pipeline may yet take effect";
const UNFINISHED: &str = "an earlier write to this key is still running";
const EXPIRED: &str = "the timeout passed before the gateway could start the command";
const OVERDUE: &str = "the timeout passed before the replicas answered";
pub(crate) const NO_ROOM: &str = "the gateway has no memory left for the reply";

pub(crate) struct Lanes<S: Store> {
    store: S,
    pub(crate) deadlines: Deadlines,
    window: Window,
    overdue: Arc<OverduePuts>,
    /// The waiting steps of each key that is in `idle` or `running`.
    waiting: HashMap<Bytes, Steps>,
    /// Keys with waiting steps and nothing in flight, in the order of their first steps.
    idle: VecDeque<(StepId, Bytes)>,
    running: FuturesUnordered<Run<S::Call>>,
    /// The hashes of keys with a write that may yet take effect, and the last step that failed for
    /// it. A later step could be overtaken by that write, so it is refused.
    fences: HashMap<u64, StepId>,
    next: StepId,
    /// The steps before this one belong to a command whose reply did not fit.
    no_room_before: StepId,
    alarm: Alarm,
}

/// What the lanes need from their pipeline for one call of [`Lanes::poll`].
pub(crate) struct Turn<'a> {
    pub(crate) account: &'a mut Account,
    /// The steps before this one belong to the oldest command, and the peer is ready for its reply.
    pub(crate) oldest_end: StepId,
    /// Takes each step that has ended.
    pub(crate) done: &'a mut dyn FnMut(StepId, Outcome),
}

impl<S: Store> Lanes<S> {
    pub(crate) fn new(
        store: S,
        deadlines: Deadlines,
        window: Window,
        overdue: Arc<OverduePuts>,
    ) -> Self {
        let (waiting, idle, running, fences, alarm) = Default::default();
        let (next, no_room_before) = (0, 0);
        Self {
            store,
            deadlines,
            window,
            overdue,
            waiting,
            idle,
            running,
            fences,
            next,
            no_room_before,
            alarm,
        }
    }

    /// Queues a step, unless its key is fenced.
    pub(crate) fn push(&mut self, key: &Bytes, step: Step) -> Result<(), Failure> {
        self.next = step.id + 1;
        if !self.fences.is_empty() && self.fences.contains_key(&self.fences.hasher().hash_one(key))
        {
            return Err(Failure::not_applied(FENCED));
        }
        match self.waiting.entry(key.clone()) {
            Entry::Occupied(lane) => lane.into_mut().push(step),
            Entry::Vacant(lane) => {
                self.idle.push_back((step.id, key.clone()));
                lane.insert(Steps::from_buf([step]));
            }
        }
        Ok(())
    }

    /// Whether a step could start if there were room for it.
    pub(crate) fn wants_room(&self) -> bool {
        !self.idle.is_empty()
    }

    /// Starts what can start, and reports each step that has ended.
    pub(crate) fn poll(&mut self, cx: &mut Context, turn: &mut Turn) {
        loop {
            let now = Instant::now();
            while let Poll::Ready(Some((work, found))) = self.running.poll_next_unpin(cx) {
                let is_quick = |work: &Work| now - work.began < self.deadlines.quick();
                self.window.operation_ended(work.as_ref().is_some_and(is_quick));
                if let Some(work) = work {
                    self.finish(work, found, now, turn);
                }
            }
            if self.start_idle(turn) {
                continue;
            }
            if !self.alarm.has_rung(cx) {
                return self.window.record(self.running.len());
            }
            self.give_up_overdue(turn);
        }
    }

    /// Starts the idle keys' operations, oldest first, and returns whether it started any.
    fn start_idle(&mut self, turn: &mut Turn) -> bool {
        let (now, running) = (Instant::now(), self.running.len());
        while let Some((_, key)) = self.idle.pop_front() {
            let mut steps = std::mem::take(self.waiting.get_mut(&key).expect("it is idle"));
            self.refuse_hopeless(&key, &mut steps, now, turn);
            if steps.is_empty() {
                self.waiting.remove(&key);
            } else if self.may_start(&steps[0], turn) {
                self.start(key, steps, now, turn);
            } else {
                self.alarm.ring_by(self.deadlines.of(&steps[0]) - self.deadlines.margin());
                self.resume(key, steps);
                break;
            }
        }
        self.running.len() > running
    }

    fn refuse_hopeless(&mut self, key: &Bytes, steps: &mut Steps, now: Instant, turn: &mut Turn) {
        let has_overdue_put = self.overdue.contains(key);
        steps.retain(|step| {
            let cause = if step.id < self.no_room_before {
                NO_ROOM
            } else if self.deadlines.of(step) <= now + self.deadlines.margin() {
                self.deadlines.timed_out(self.next);
                EXPIRED
            } else if has_overdue_put
                && matches!(step.action.method(), Method::Update | Method::Settle)
            {
                UNFINISHED
            } else {
                return true;
            };
            (turn.done)(step.id, Err(Failure::not_applied(cause)));
            false
        });
    }

    fn may_start(&mut self, first: &Step, turn: &Turn) -> bool {
        let needs_room = first.action.returns_value() && first.id >= turn.oldest_end;
        let room = if needs_room { turn.account.room(false) } else { usize::MAX };
        let verdict = self.window.judge(self.running.len(), room, self.deadlines.is_long());
        if verdict == Verdict::Full
            || (verdict == Verdict::Crowded && self.deadlines.may_take_long())
        {
            self.deadlines.hold_back(self.next);
        }
        verdict == Verdict::Open
    }

    /// Starts the cheapest operation that serves the first step, with all the steps that can ride
    /// on it.
    fn start(&mut self, key: Bytes, mut steps: Steps, began: Instant, turn: &mut Turn) {
        let method = steps[0].action.method();
        let riders = steps[1..].iter().take_while(|step| step.action.can_ride_on(method)).count();
        if 1 + riders < steps.len() {
            self.waiting.insert(key.clone(), steps.drain(1 + riders..).collect());
        }
        let deadline = steps.iter().map(|step| self.deadlines.of(step)).min().expect("not empty");
        steps.iter().for_each(|step| self.window.saw(step.action.size()));
        let batch = Arc::new(Batch::new(steps, turn.oldest_end, turn.account));
        let operation = match method {
            Method::Get => Operation::Get,
            Method::Settle => Operation::Settle,
            Method::Put => Operation::Put(batch.apply(None).value),
            Method::Update => Operation::Update(batch.clone()),
        };
        let call = self.store.start(&key, operation, deadline);
        self.alarm.ring_by(deadline + self.deadlines.margin());
        let work = Some(Work { key, method, batch, began, deadline });
        self.running.push(Run { work, overdue: None, call });
    }

    fn finish(&mut self, work: Work, found: Found, now: Instant, turn: &mut Turn) {
        let Work { key, method, batch, deadline, .. } = work;
        let mut waiting = std::mem::take(self.waiting.get_mut(&key).expect("it is running"));
        match found {
            Ok(found) => {
                if method.is_repeatable() {
                    batch.apply(found.clone());
                }
                waiting.insert_many(0, self.answer(&batch, found, turn).iter().cloned());
            }
            Err(failure) => {
                if deadline <= now + self.deadlines.margin() {
                    self.deadlines.timed_out(self.next);
                }
                for Step { id, action, .. } in &batch.steps {
                    let outcome_unknown = failure.outcome_unknown && !action.is_read();
                    (turn.done)(*id, Err(Failure { outcome_unknown, ..failure.clone() }));
                }
                if failure.outcome_unknown {
                    for step in waiting.drain(..) {
                        (turn.done)(step.id, Err(Failure::not_applied(FENCED)));
                    }
                    let last = batch.steps.last().expect("not empty").id;
                    self.fences.insert(self.fences.hasher().hash_one(&key), last);
                }
            }
        }
        self.resume(key, waiting);
    }

    /// Reports the steps that were applied, and returns those whose replies did not fit.
    fn answer<'a>(
        &mut self,
        batch: &'a Batch,
        found: Option<Bytes>,
        turn: &mut Turn,
    ) -> &'a [Step] {
        self.window.saw(found.as_ref().map_or(0, Bytes::len));
        let ((applied, rest), mut cell) = (batch.split(turn.account), Cell::new(found));
        for step in applied {
            (turn.done)(step.id, Ok(cell.apply(&step.action)));
        }
        match rest.first() {
            Some(step) if step.id < batch.oldest_end => {
                self.no_room_before = self.no_room_before.max(batch.oldest_end);
            }
            Some(_) => self.deadlines.hold_back(self.next),
            None => {}
        }
        rest
    }

    /// Puts a key that has nothing in flight back in line, if any of its steps wait.
    fn resume(&mut self, key: Bytes, steps: Steps) {
        let Some(first) = steps.first().map(|step| step.id) else {
            self.waiting.remove(&key);
            return;
        };
        self.idle.insert(self.idle.partition_point(|(id, _)| *id < first), (first, key.clone()));
        self.waiting.insert(key, steps);
    }

    /// A client's thread that is overloaded is late with its own timeouts, and the peer can't wait.
    fn give_up_overdue(&mut self, turn: &mut Turn) {
        let (now, margin, mut overdue) = (Instant::now(), self.deadlines.margin(), Vec::new());
        for run in &mut self.running {
            if let Some(work) = run.work.take_if(|work| work.deadline + margin <= now) {
                run.overdue = (work.method == Method::Put).then(|| self.overdue.add(&work.key));
                overdue.push(work);
            } else if let Some(work) = &run.work {
                self.alarm.ring_by(work.deadline + margin);
            }
        }
        for work in overdue {
            let failure =
                Failure { outcome_unknown: !work.method.is_repeatable(), cause: OVERDUE.into() };
            self.finish(work, Err(failure), now, turn);
        }
    }

    pub(crate) fn fences(&self) -> usize {
        self.fences.len()
    }

    /// Lifts the fences of the steps before `answered`.
    pub(crate) fn lift_fences(&mut self, answered: StepId) {
        if !self.fences.is_empty() {
            self.fences.retain(|_, step| *step >= answered);
        }
    }

    /// Gives back the memory that a deep pipeline left.
    pub(crate) fn shrink_to(&mut self, keys: usize) {
        self.waiting.shrink_to(keys);
        self.idle.shrink_to(keys);
        self.fences.shrink_to(0);
    }
}

impl<S: Store> Drop for Lanes<S> {
    /// An overdue put goes on after its connection has ended, and must be counted until it ends too.
    fn drop(&mut self) {
        let running = std::mem::take(&mut self.running).into_iter();
        running.filter(|run| run.overdue.is_some()).for_each(|run| drop(tokio::spawn(run)));
    }
}

/// What an operation is for.
struct Work {
    key: Bytes,
    method: Method,
    batch: Arc<Batch>,
    began: Instant,
    deadline: Instant,
}

/// An operation in flight. Once given up it has no work, but keeps its place in the window.
struct Run<C> {
    work: Option<Work>,
    overdue: Option<OverduePut>,
    call: C,
}

impl<C: Future + Unpin> Future for Run<C> {
    type Output = (Option<Work>, C::Output);

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<Self::Output> {
        let result = ready!(Pin::new(&mut self.call).poll(cx));
        Poll::Ready((self.work.take(), result))
    }
}
