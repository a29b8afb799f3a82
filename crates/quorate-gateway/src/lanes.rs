//! Keeps one connection's commands on each key in order, while different keys go concurrently.
//!
//! A key's steps form a lane, which has one operation in flight at most. The steps that wait behind it have all been sent and
//! none has been answered, so they may take effect at one instant, and go as one operation.

mod barriers;
mod carries;
mod halts;
mod mends;
mod merges;
mod quotas;
mod waits;
mod wide;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::task::{Context, Waker};
use std::time::Duration;

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use quorate_client::Provenance;
use tokio::time::Instant;

use self::carries::Carried;
pub(crate) use self::halts::HALTED;
use self::mends::Rider;
pub(crate) use self::merges::MOST_MERGED;
use self::merges::Merges;
use self::wide::Turn;
use crate::action::{Action, Cell, Method, Value};
use crate::alarm::Alarm;
use crate::batch::{Batch, Item};
use crate::budget::{Account, NO_MEMORY};
use crate::call::Call;
use crate::deadlines::Deadlines;
use crate::effort::Effort;
use crate::order::{Caller, Judge, Received, Sender, Ticket};
use crate::resp::Reply;
use crate::steps::{Outcome, Run, State, Step, StepId, Steps};
use crate::store::{Done, Failure, Found, Operation, Queue, Store};
use crate::unsettled::Unsettled;
use crate::window::Window;

const FENCED: &str = "an earlier write to this key in the pipeline may yet take effect";
pub(crate) const EXPIRED: &str = "the timeout passed before the gateway could start the command";
pub(crate) const OVERDUE: &str = "the timeout passed before the replicas answered";
pub(crate) const NO_ROOM: &str = "the gateway has no memory left for the reply";
/// An operation's tag is its first step's id times this, plus the method that the window counts it as.
const METHODS: u64 = Method::ALL.len() as u64;

pub(crate) struct Lanes<S: Store> {
    store: S,
    /// An idle connection has none.
    queue: Option<S::Queue>,
    /// Between two exchanges, it has only the results that wait for the connection's turn.
    ended: Vec<(u64, Found)>,
    turn: Turn,
    pub(crate) steps: Steps,
    pub(crate) deadlines: Deadlines,
    pub(crate) window: Window,
    pub(crate) sender: Arc<Sender>,
    /// When the next writes were received, and whether they may wait out a stall.
    pub(crate) received: Received,
    pub(crate) is_patient: bool,
    /// Of the connection's task.
    waker: Waker,
    /// Those of the updates that the store has yet to be handed.
    starting: Vec<Ticket>,
    /// The first steps of the lanes that wait for another connection's write, or for an earlier reply.
    waiting: Vec<StepId>,
    unsettled: Arc<Unsettled>,
    /// The first step of each lane that has nothing in flight, in order.
    idle: VecDeque<StepId>,
    /// The lanes with a write that may yet take effect, and the last step that failed for it. A later
    /// step could be overtaken by that write, so it is refused.
    fences: HashMap<u64, StepId>,
    /// The keys of those writes. Only an ordered connection lists them.
    doubted: Option<Vec<Bytes>>,
    /// The steps before this one belong to a command whose reply did not fit.
    no_room_before: StepId,
    /// Whether the gateway had no memory at all when steps were last started.
    lacks_memory: bool,
    /// The calls that have not ended, by their first steps.
    joins: BTreeMap<StepId, Join>,
    /// Those of them that may use any key.
    barriers: BTreeSet<StepId>,
    merges: Merges,
    alarm: Alarm,
}

/// A call, which has a step in each lane of its keys.
struct Join {
    /// Taken when it starts, unless it is patient or carries steps, and so may run again.
    call: Option<Call>,
    may_write: bool,
    end: StepId,
    /// How many of its steps have yet to be first in their lanes.
    missing: usize,
    /// Present once a mend must read: the later reads that it serves too, in the order of their steps.
    riders: Option<Vec<Rider>>,
    carried: Carried,
}

impl<S: Store> Lanes<S> {
    pub(crate) fn new(store: S, deadlines: Deadlines, window: Window, sender: Arc<Sender>) -> Self {
        let (queue, ended, waiting, idle, fences, no_room_before, joins, alarm) =
            Default::default();
        let steps = Steps::default();
        let unsettled = Unsettled::new(steps.hasher().clone()).into();
        Self {
            store,
            queue,
            ended,
            turn: Turn::default(),
            steps,
            deadlines,
            window,
            sender,
            received: Received::default(),
            is_patient: false,
            waker: Waker::noop().clone(),
            starting: Vec::new(),
            waiting,
            unsettled,
            idle,
            fences,
            doubted: None,
            no_room_before,
            lacks_memory: false,
            joins,
            barriers: BTreeSet::new(),
            merges: Merges::default(),
            alarm,
        }
    }

    /// Adds a step, which is refused if its key is fenced.
    pub(crate) fn push(&mut self, key: &Bytes, action: Action, arrived: Instant) {
        let (id, lane) = (self.steps.ids().end, self.steps.lane_of(key));
        let (key, state, is_fenced) =
            (key.clone(), State::Waiting, self.fences.contains_key(&lane));
        let may_write = !action.is_read() && action != Action::Join;
        let is_write = may_write && action != Action::Settle;
        let ticket = is_write.then(|| self.sender.enter(&key, self.received).into());
        if self.steps.push(Step {
            key,
            lane,
            may_write,
            received: self.received,
            reach: action.reach(),
            blocker: None,
            is_patient: is_write && self.is_patient,
            needs_time: action.needs_time() && action.is_read(),
            action,
            arrived,
            reading: None,
            next: None,
            state,
            is_fenced,
            writes_alone: false,
            shortage: None,
            provenance: None,
            found_bytes: 0,
            ticket,
        }) {
            self.idle.push_back(id);
        }
    }

    /// Adds a call, and returns how many steps it has. The first will have its reply.
    pub(crate) fn push_call(&mut self, call: Call, arrived: Instant) -> usize {
        let (first, mut keys, mut lanes) = (self.steps.ids().end, call.keys(), HashSet::default());
        keys.retain(|key| lanes.insert(self.steps.lane_of(key)));
        keys.resize(keys.len().max(1), Bytes::new());
        keys.iter().for_each(|key| self.push(key, Action::Join, arrived));
        let (may_write, end, missing) = (call.may_write(), self.steps.ids().end, keys.len());
        if let (Call::Transact(transaction), true) = (&call, may_write) {
            for id in first..end {
                let step = &mut self.steps[id];
                let (is_written, reach) = transaction.part(&step.key);
                (step.may_write, step.is_patient, step.reach) = (true, self.is_patient, reach);
                step.ticket =
                    is_written.then(|| self.sender.enter(&step.key, step.received).into());
            }
        }
        self.barriers.extend(call.is_likely_to_stray().then_some(first));
        let (call, (riders, carried)) = (Some(call), Default::default());
        self.joins.insert(first, Join { call, may_write, end, missing, riders, carried });
        self.fence_flush();
        missing
    }

    /// Call it once the peer has closed.
    pub(crate) fn abandon(&mut self) {
        if !self.sender.leaving.is_cancelled() {
            self.stop_waiting();
        }
        self.sender.end();
    }

    /// Has the patient steps look whether they should go on.
    pub(crate) fn stop_waiting(&mut self) {
        if self.steps.len() > 0 {
            self.alarm.ring_by(Instant::now());
            self.waker.wake_by_ref();
        }
    }

    /// When a step must have ended.
    fn limit(&self, id: StepId) -> Instant {
        match &self.steps[id] {
            step if step.is_patient && !self.sender.leaving.is_cancelled() => {
                self.deadlines.limit_of(id, step)
            }
            step => self.deadlines.of(id, step),
        }
    }

    /// Whether a step could start if there were room for it.
    pub(crate) fn wants_room(&self) -> bool {
        !self.idle.is_empty()
    }

    /// Hands the new operations to the store, and ends the steps of those that it has finished.
    /// Returns whether there were any.
    pub(crate) fn exchange(&mut self, cx: &mut Context, account: &mut Account) -> bool {
        self.waker.clone_from(cx.waker());
        let Some(queue) = &mut self.queue else { return false };
        queue.poll(cx.waker(), &mut self.ended);
        self.starting.clear();
        if self.ended.is_empty() {
            return false;
        }
        let (now, mut ended) = (Instant::now(), std::mem::take(&mut self.ended));
        let (effort, has_turn) = (Effort::default(), self.turn.has_come(cx));
        let (count, mut kept) = (ended.len(), Vec::new());
        for (tag, found) in ended.drain(..) {
            let (id, method) = (tag / METHODS, Method::ALL[(tag % METHODS) as usize]);
            if self.is_wide(id, &found) && !wide::may_go(&found, has_turn, &effort) {
                self.turn.ask(cx);
                kept.push((tag, found));
                continue;
            }
            // A call may end its riders' steps, and looks for them only among the idle ones.
            self.resume_waiting();
            let run = self.steps.take_run(id, |_| true);
            let took = run.as_ref().map(|run| now - run.began);
            let is_put_off = self.is_put_off(method, took, &found);
            self.window.ended(method, took.filter(|_| !is_put_off));
            if let (Some(took), Ok(Done::Reply(_))) = (took, &found) {
                self.merges.sufficed(took + took / 4);
            }
            match (run, found) {
                (Some(_), _) if is_put_off => self.resume(Some(id)),
                (Some(run), found) if self.merges.has(id) => self.end_merged(id, run, found, now),
                (Some(run), Ok(Done::Value(value, provenance))) => {
                    self.succeed(id, run, (value, provenance), (account, &effort))
                }
                (Some(run), Ok(Done::Reading(reading))) => {
                    let (reading, mut next) = (Arc::new(reading), Some(id));
                    while let Some(timed) = next.filter(|timed| *timed <= run.last) {
                        self.steps[timed].reading = Some(reading.clone());
                        next = self.steps[timed].next;
                    }
                    self.resume(Some(id));
                }
                (Some(_), Ok(Done::Reply(reply))) => self.end_with_riders(id, reply, account),
                (Some(_), Ok(Done::Strayed(transaction))) => self.make_barrier(id, transaction),
                (Some(run), Err(failure)) => self.fail(id, run, failure, now),
                (None, _) => {}
            }
        }
        ended.append(&mut kept);
        self.ended = ended;
        if self.ended.is_empty() {
            // Its reads may have been given up, and others wait behind it.
            self.turn = Turn::default();
        }
        self.ended.len() < count
    }

    /// Whether an operation of a long pipeline has only waited in the client's queue, until that shed it.
    /// The window was then too wide, so it narrows, and the operation starts again if it has time left. One
    /// that was refused at once would only be refused again.
    fn is_put_off(&self, method: Method, took: Option<Duration>, found: &Found) -> bool {
        found.as_ref().is_err_and(|failure| failure.is_overload && !failure.outcome_unknown)
            && method != Method::Call
            && self.deadlines.is_long()
            && took >= Some(self.deadlines.margin())
    }

    /// Starts the idle lanes' operations, oldest first. The steps before `oldest_end` belong to the
    /// oldest command, and the peer is ready for its reply.
    pub(crate) fn start(&mut self, account: &Account, oldest_end: StepId) {
        self.window.synchronize();
        self.resume_waiting();
        if self.idle.is_empty() {
            return;
        }
        self.lacks_memory = account.budget().is_exhausted();
        let began = Instant::now();
        let hurried = began + self.deadlines.margin();
        let (room, mut wake) = (account.room(false), None::<Instant>);
        let next_reply = self.next_reply(oldest_end, began);
        while let Some(mut id) = self.idle.pop_front() {
            if id >= oldest_end && self.waits_for_renewal(id, next_reply, began) {
                continue;
            } else if matches!(self.steps[id].action, Action::Join) {
                let Some(first) = self.join(id, hurried, room) else { continue };
                id = first;
            } else if let Some(cause) = self.obstacle(id, hurried) {
                let refusal = self.refusal(cause);
                let next = self.steps.end(id, Err(refusal));
                self.resume(next);
                continue;
            }
            let step = &self.steps[id];
            let room =
                if step.action.returns_value() && id >= oldest_end { room } else { usize::MAX };
            let may_renew = self.may_renew(id);
            if !self.window.admits(step.method(), may_renew, room, self.deadlines.is_long()) {
                self.deadlines.hold_back(self.steps.ids().end);
                self.alarm.ring_by(self.limit(id) - self.deadlines.margin());
                self.idle.push_front(id);
                break;
            }
            if self.waits_as_barrier(id) || self.waits(id, began) {
                continue;
            }
            let deadline = self.run(id, account, oldest_end, (began, hurried));
            wake = Some(wake.map_or(deadline, |earliest| earliest.min(deadline)));
        }
        wake.into_iter().for_each(|at| self.alarm.ring_by(at + self.deadlines.margin()));
        self.window.synchronize();
    }

    /// When the oldest command is due, if it is running and has used half of its timeout.
    fn next_reply(&self, oldest_end: StepId, now: Instant) -> Option<Instant> {
        let is_slow = self.deadlines.has_been_silent(now);
        (self.steps.ids().start..oldest_end).take_while(|_| is_slow).find_map(|id| {
            match &self.steps[id].state {
                State::Running(run) if now < run.due => Some(run.due),
                _ => None,
            }
        })
    }

    /// Whether a step has little time left, and would get more from the `next_reply`. If so, it is put aside. To
    /// hurry or refuse it would end the whole pipeline, although no command has timed out.
    fn waits_for_renewal(&mut self, id: StepId, next_reply: Option<Instant>, now: Instant) -> bool {
        let Some(due) = next_reply else { return false };
        let waits = self.deadlines.is_renewed(id, &self.steps[id])
            && self.limit(id) <= now + self.deadlines.timeout() / 2;
        if waits {
            self.alarm.ring_by(due);
            self.waiting.push(id);
        }
        waits
    }

    /// Notes that a call's step is first in its lane. Returns the call's first step if it should start.
    fn join(&mut self, id: StepId, hurried: Instant, room: usize) -> Option<StepId> {
        let own = self.joins.range_mut(..=id).next_back().filter(|(_, join)| id < join.end);
        let (&first, join) = own.expect("it has a call");
        join.missing = join.missing.saturating_sub(1);
        if join.missing > 0 {
            return None;
        }
        if let Some(Call::Mend(mends)) = &join.call
            && join.riders.is_none()
        {
            let mut gets = first - mends[0].keys.len() as StepId..first;
            if gets.any(|get| matches!(self.steps[get].state, State::Ended(Err(_)))) {
                self.end_call(first, Ok(Reply::Null));
                return None;
            }
            self.take_riders(first, hurried, room);
        }
        let hurried = hurried + self.extra_margin(first);
        let Some(cause) = (first..self.joins[&first].end).find_map(|id| self.obstacle(id, hurried))
        else {
            return Some(first);
        };
        let refusal = self.refusal(cause);
        self.end_call(first, Err(refusal));
        None
    }

    fn end_call(&mut self, first: StepId, outcome: Outcome) {
        let Some(mut outcome) = self.unload(first, outcome) else { return };
        if self.barriers.remove(&first) {
            // No step is in these lanes, since a barrier keeps off the keys of those behind it.
            self.unsettled.take_strays().iter().for_each(|key| self.doubt(key, first));
        }
        self.merges.note(&outcome);
        let Join { may_write, end, .. } = self.joins.remove(&first).expect("it has a call");
        let is_unknown = outcome.as_mut().is_err_and(|failure| {
            failure.outcome_unknown &= may_write;
            failure.outcome_unknown
        });
        let has_run = outcome.as_ref().is_ok_and(|reply| !matches!(reply, Reply::Error(_)));
        for id in first..end {
            if is_unknown {
                self.fence(id, id);
            } else if has_run && self.steps[id].ticket.is_some() {
                // Only the step of a key that it may write has a ticket.
                self.unsettled.remove(&self.steps[id].key);
            }
            let next = self.steps.end(id, std::mem::replace(&mut outcome, Ok(Reply::Null)));
            // Calls on one key take turns, so a pipeline of them may need more than one timeout.
            if next.is_some() {
                self.deadlines.hold_back(self.steps.ids().end);
            }
            self.resume(next);
        }
    }

    /// Fences a lane after a write of unknown outcome, which served its steps from `first` to `last`.
    fn fence(&mut self, first: StepId, last: StepId) {
        self.doubt(&self.steps[first].key.clone(), last);
        let mut next = self.steps[last].next;
        while let Some(id) = next {
            self.steps[id].is_fenced = true;
            next = self.steps[id].next;
        }
    }

    /// Fences the steps that a key's lane has yet to get, until `last` is answered, and leaves it unsettled.
    fn doubt(&mut self, key: &[u8], last: StepId) {
        let lane = self.steps.lane_of(key);
        self.list_doubt(key);
        self.fences.insert(lane, last);
        self.unsettled.add(lane);
        self.fence_flush();
    }

    /// Whether the operation of a lane's first step may be a renewal, which the client runs as a transaction.
    fn may_renew(&self, first: StepId) -> bool {
        let mut updates = self
            .steps
            .lane(first)
            .take_while(|(_, step)| step.method().can_ride_on(Method::Update));
        self.steps[first].method() == Method::Update
            && updates.any(|(_, step)| step.action.may_renew())
    }

    /// Why a step may never start, if it may not. One whose deadline is `hurried` has too little time.
    fn obstacle(&self, id: StepId, hurried: Instant) -> Option<&'static str> {
        let step = &self.steps[id];
        if step.is_fenced {
            Some(FENCED)
        } else if step.may_write && self.has_halted() {
            Some(HALTED)
        } else if id < self.no_room_before {
            Some(NO_ROOM)
        } else if self.lacks_memory {
            Some(NO_MEMORY)
        } else {
            (self.limit(id) <= hurried).then_some(EXPIRED)
        }
    }

    /// Notes that a step has met an obstacle, and gives its failure.
    fn refusal(&mut self, cause: &'static str) -> Failure {
        let is_timeout = cause == EXPIRED;
        if is_timeout {
            self.deadlines.timed_out(self.steps.ids().end);
        }
        Failure { is_timeout, is_overload: !is_timeout, ..Failure::not_applied(cause) }
    }

    /// Starts the cheapest operation that serves a lane's first step, with all the steps that can ride
    /// on it. Returns when its timeout ends.
    fn run(
        &mut self,
        id: StepId,
        account: &Account,
        oldest_end: StepId,
        (began, hurried): (Instant, Instant),
    ) -> Instant {
        let merged = (self.steps[id].method() == Method::Call).then(|| self.merge(id, hurried));
        let first = &self.steps[id];
        let (method, reading) = (first.method(), first.reading.as_deref().copied());
        let (mut last, mut size, mut writes) = (id, first.action.size(), !method.is_repeatable());
        let (mut due, mut deadline) = (self.deadlines.of(id, first), self.limit(id));
        let is_patient = due < deadline;
        let mut is_timed = writes && first.action.needs_time();
        for (rider, step) in self.steps.lane(id).skip(1) {
            // A step that came after the reading could find a key whose deadline has passed since.
            let shares_reading = step.reading.is_some() == reading.is_some();
            // An update is given the times with its key, and they serve the reads behind it too.
            let needed =
                if is_timed && step.action.is_read() { Method::Get } else { step.method() };
            let can_ride = step.key == first.key && shares_reading && needed.can_ride_on(method);
            // Only an update serves commands on lists together with others.
            let is_alike = step.action.is_for_lists() == first.action.is_for_lists();
            if !can_ride
                || !quotas::may_share(method, first, step)
                || !is_alike && !matches!(method, Method::Update | Method::Clock)
                || [first, step].iter().any(|it| it.action == Action::Join)
                || self.obstacle(rider, hurried).is_some()
                || is_patient && step.may_write && !step.is_patient
                || method != Method::Clock && self.must_stay_behind(&self.steps[last], step)
            {
                break;
            }
            (last, size) = (rider, size.max(step.action.size()));
            writes |= !step.method().is_repeatable();
            is_timed |= step.may_write && step.action.needs_time();
            if step.may_write || !is_patient {
                due = due.min(self.deadlines.of(rider, step));
                deadline = deadline.min(self.limit(rider));
            }
        }
        let method = if method == Method::Settle && writes { Method::Update } else { method };
        let must_write = self.unsettled.has(&first.key);
        let judge = || Judge::Own(Caller { sender: self.sender.clone(), due });
        let mut batch = None;
        let mut make_batch = || {
            let served = self.steps.lane(id).take_while(|(served, _)| *served <= last);
            let items = served.map(|(id, step)| Item {
                action: step.action.clone(),
                is_oldest: id < oldest_end,
                received: step.received,
                reach: self.reach(step),
            });
            let mut new =
                Batch::new(items.collect(), judge(), must_write, reading, account.reservation());
            (new.writes_once, new.shortage) = (first.writes_alone, first.shortage.clone());
            batch.insert(Arc::new(new)).clone()
        };
        let operation = match method {
            Method::Get if first.action.is_for_lists() => Operation::Read(make_batch()),
            Method::Get => Operation::Get,
            Method::Clock => Operation::Clock,
            Method::Settle => Operation::Settle(make_batch()),
            Method::Overwrite => match make_batch() {
                batch if batch.is_blind() => Operation::Overwrite(batch),
                batch => Operation::Update(batch),
            },
            Method::Update => Operation::Update(make_batch()),
            Method::Call => {
                let Join { call: kept, carried, .. } =
                    self.joins.get_mut(&id).expect("it has a call");
                let (mut call, received) = merged.flatten().unwrap_or_else(|| {
                    (kept.take().expect("a call runs once at a time"), first.received)
                });
                if let Call::Transact(transaction) = &mut call {
                    if is_patient || !carried.is_empty() {
                        kept.get_or_insert_with(|| Call::Transact(transaction.clone()));
                    }
                    self.load(id, transaction);
                    transaction.order = Some((judge(), received));
                    transaction.settle_first(self.unsettled.clone());
                    transaction.taken = self.barriers.contains(&id).then(|| self.taken(id));
                } else if let Call::List(listing) = &mut call {
                    listing.order = Some((judge(), received, self.unsettled.clone()));
                }
                Operation::Call(call, account.reservation())
            }
        };
        let may_update =
            matches!(&operation, Operation::Call(Call::Transact(it), _) if it.may_update());
        let counted = if self.may_renew(id) { Method::Call } else { method };
        let queue = self.queue.get_or_insert_with(|| self.store.queue());
        queue.push(id * METHODS + counted as u64, &first.key, operation, deadline);
        self.window.started(counted, size);
        self.advance_in_line(id, last, method, may_update);
        self.steps[id].state =
            State::Running(Run { last, method, oldest_end, batch, began, due, deadline });
        due
    }

    /// Tells the gateway's line of an operation that serves a lane's steps from `first` to `last`.
    fn advance_in_line(&mut self, first: StepId, last: StepId, method: Method, may_update: bool) {
        if method == Method::Call {
            for id in first..self.joins[&first].end {
                self.steps[id].ticket.iter_mut().for_each(|ticket| ticket.transact(may_update));
            }
        } else if !method.is_repeatable() {
            let mut next = Some(first);
            while let Some(id) = next.filter(|id| *id <= last) {
                self.starting.extend(self.steps[id].ticket.take().map(|ticket| *ticket));
                next = self.steps[id].next;
            }
        }
    }

    /// Ends the steps whose replies fit. The others wait for another operation.
    fn succeed(
        &mut self,
        first: StepId,
        run: Run,
        (found, provenance): (Option<Value>, Option<Provenance>),
        (account, effort): (&mut Account, &Effort),
    ) {
        let found_bytes = found.as_ref().map_or(0, |value| value.bytes.len());
        self.window.saw(provenance.map_or(found_bytes, |it| it.bytes_read().max(found_bytes)));
        let has_deadline = found.as_ref().is_some_and(|value| value.deadline.is_some());
        let lacks_time = |(_, step): (_, &Step)| step.action.needs_time() && step.reading.is_none();
        if has_deadline
            && run.batch.is_none()
            && self.steps.lane(first).take_while(|(id, _)| *id <= run.last).any(lacks_time)
        {
            // A `TTL` went without the time, and needs that after all.
            return self.resume_reads(first, true);
        }
        let applied = run.batch.map(|batch| batch.conclude(account));
        if run.method != Method::Get && applied.iter().flatten().any(Result::is_ok) {
            self.unsettled.remove(&self.steps[first].key);
        }
        let mut applied = applied.map(IntoIterator::into_iter);
        let times = self.steps[first].reading.as_ref().map(|reading| reading.now());
        let (mut cell, mut next) = (Cell::new(found, times), Some(first));
        while let Some(id) = next.filter(|id| *id <= run.last) {
            let (action, is_oldest) = (&self.steps[id].action, id < run.oldest_end);
            let reply = match &mut applied {
                Some(replies) => replies.next(),
                None if id > first && !is_oldest && !effort.allows(action.cost(&cell)) => None,
                None => Some(action.apply(&mut cell))
                    .filter(|reply| {
                        let bytes = action.room_for(reply);
                        let fits = account.take(bytes, is_oldest);
                        // A reply can be far larger than its value, and should not be built again in vain.
                        self.window.saw(if fits { 0 } else { bytes });
                        fits
                    })
                    .map(Ok),
            };
            let Some(reply) = reply else {
                if is_oldest {
                    self.no_room_before = self.no_room_before.max(run.oldest_end);
                } else {
                    self.deadlines.hold_back(self.steps.ids().end);
                }
                break;
            };
            let step = &mut self.steps[id];
            (step.provenance, step.found_bytes) = (provenance, found_bytes);
            next = self.steps.end(id, reply);
        }
        self.resume(next);
    }

    fn fail(&mut self, first: StepId, mut run: Run, mut failure: Failure, now: Instant) {
        failure.outcome_unknown &= run.method != Method::Settle;
        if failure.is_outage && !failure.outcome_unknown && run.due < run.deadline {
            return self.resume(Some(first));
        }
        let is_overdue = run.due <= now + self.deadlines.margin();
        if is_overdue {
            failure.is_timeout = true;
            self.deadlines.timed_out(self.steps.ids().end);
        }
        if self.steps[first].action == Action::Join {
            if is_overdue {
                self.merges.ran_out(self.deadlines.margin());
            }
            return self.end_call(first, Err(failure));
        }
        if failure.lacks_room && !failure.outcome_unknown && !is_overdue {
            let Some(last) = self.last_refused(first, &run, &failure) else {
                return self.resume(Some(first));
            };
            run.last = last;
        }
        let step = &self.steps[first];
        if run.method == Method::Clock && step.action.is_read() && !is_overdue {
            // `TTL` needs no time if the key has no deadline, and otherwise its get fails as this did.
            return self.resume_reads(first, false);
        }
        if failure.outcome_unknown {
            self.fence(first, run.last);
        }
        // The steps that only shared a reading of the time may still run, and so may an overwrite whose
        // settle could not read the key.
        let is_own = run.method == Method::Clock
            || self.steps[first].action == Action::Settle && !failure.outcome_unknown;
        let last = if is_own { first } else { run.last };
        let mut next = Some(first);
        while let Some(id) = next.filter(|id| *id <= last) {
            let is_write = !self.steps[id].action.method().is_repeatable();
            let outcome_unknown = failure.outcome_unknown && is_write;
            next = self.steps.end(id, Err(Failure { outcome_unknown, ..failure.clone() }));
        }
        self.resume(next);
    }

    /// Resumes a lane, and says whether the `TTL`s among the reads at its head are to read the time first.
    fn resume_reads(&mut self, first: StepId, with_time: bool) {
        let mut next = Some(first);
        while let Some(id) = next.filter(|id| self.steps[*id].action.is_read()) {
            let step = &mut self.steps[id];
            (step.needs_time, next) = (with_time && step.action.needs_time(), step.next);
        }
        self.resume(Some(first));
    }

    /// Puts a lane that has nothing in flight back in line, if it has a step left.
    fn resume(&mut self, first: Option<StepId>) {
        if let Some(first) = first {
            self.idle.insert(self.idle.partition_point(|id| *id < first), first);
        }
    }

    fn resume_waiting(&mut self) {
        std::mem::take(&mut self.waiting).into_iter().for_each(|id| self.resume(Some(id)));
    }

    /// Whether the alarm has rung. If so, it gives up the operations that are overdue: a client's
    /// thread that is overloaded is late with its own timeouts, and the peer can't wait. A call does
    /// that itself, since only it can name its transaction.
    pub(crate) fn poll_alarm(&mut self, cx: &mut Context) -> bool {
        if !self.alarm.has_rung(cx) {
            return false;
        }
        let (now, margin) = (Instant::now(), self.deadlines.margin());
        let is_leaving = self.sender.leaving.is_cancelled();
        let end = |run: &Run| (if is_leaving { run.due } else { run.deadline }) + margin;
        for id in self.steps.ids() {
            if let State::Running(run @ Run { method: Method::Call, .. }) = &self.steps[id].state {
                match self.may_keep_carried(id).then(|| end(run)) {
                    Some(end) if end <= now => self.give_up_carried(id),
                    Some(end) => self.alarm.ring_by(end),
                    None => {}
                }
            } else if let Some(run) = self.steps.take_run(id, |run| end(run) <= now) {
                let outcome_unknown = !run.method.is_repeatable();
                self.fail(id, run, Failure { outcome_unknown, ..Failure::unknown(OVERDUE) }, now);
            } else if let State::Running(run) = &self.steps[id].state {
                self.alarm.ring_by(end(run));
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
    /// The operations of a connection that fails run on.
    fn drop(&mut self) {
        self.sender.end();
    }
}
