//! Starts a connection's commands as their turns come, and ends them. See journal/one-ring.md.
//!
//! A lane has one operation in flight at most. The steps that wait behind it have all been sent and none has been
//! answered, so they may take effect at one instant. Those on one key go as one update, and others as one of the `waves`.

mod barriers;
mod carries;
mod fences;
mod keys;
mod quotas;
mod remedies;
mod restarts;
mod sequence;
mod unread;
mod waits;
mod waves;
mod wide;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::task::{Context, Waker};
use std::time::Duration;

use bytes::Bytes;
use quorate_commands::Effect;
use tokio::time::Instant;

use self::fences::Fences;
use self::sequence::Sequence;
use self::unread::UNREAD;
use self::waves::Waves;
use self::wide::Turn;
use crate::action::{Action, Method};
use crate::alarm::Alarm;
use crate::budget::{Account, NO_MEMORY};
use crate::call::Call;
use crate::command::Work;
use crate::deadlines::{Deadlines, Terms};
use crate::effort::Effort;
use crate::found::{Done, Ended, Found, TAG_BITS};
use crate::judge::{Caller, Judge};
use crate::limits::LONGEST_STALL;
use crate::order::{Blocker, Received, Sender, Ticket};
use crate::outcome::{Failure, NO_ROOM, OVERDUE, Outcome};
use crate::resp::Reply;
use crate::snapshot::Snapshot;
use crate::steps::{Join, OnKey, Part, Run, Serves, Slot, Step, StepId, Steps, Task};
use crate::store::{Operation, Queue, Store};
use crate::transaction::Transaction;
use crate::unsettled::Unsettled;
use crate::window::{Size, Window};

const FENCED: &str = "an earlier write to this key in the pipeline may yet take effect";
const HALTED: &str = "an earlier write in the pipeline has failed, and this must follow it";
const RETIRED: &str =
    "an earlier write in the pipeline has failed, so only a new connection can write again";
const IN_DOUBT: &str = "an earlier write of this connection may yet take effect";
const EXPIRED: &str = "the timeout passed before the gateway could start the command";
/// An operation's tag has the low bits of its step's id, and below them the method that the window counts it as.
const METHOD_BITS: u32 = 3;
const ID_MASK: u64 = (1 << (TAG_BITS - METHOD_BITS)) - 1;
/// A read of up to so many keys is a transaction. More might hold too much, so their sizes are read first.
const FEW_KEYS: usize = 16;

pub(crate) struct Lanes<S: Store> {
    store: S,
    /// An idle connection has none.
    queue: Option<S::Queue>,
    /// Between two exchanges, it has only the results that wait for the connection's turn.
    ended: Ended,
    turn: Turn,
    pub(crate) steps: Steps,
    pub(crate) deadlines: Deadlines,
    window: Window,
    pub(crate) sender: Arc<Sender>,
    /// Absent if commands on different keys may take effect in any order.
    sequence: Option<Sequence>,
    fences: Fences,
    /// The keys whose reads have failed.
    unread: Fences,
    waves: Waves,
    /// Whether any call has succeeded.
    has_timed_call: bool,
    /// Absent until a write may have an unknown outcome that the lanes can't remedy at once.
    unsettled: Option<Arc<Unsettled>>,
    /// Those of the updates that the store has yet to be handed.
    starting: smallvec::SmallVec<[Box<Ticket>; 1]>,
    /// The ready steps that wait for another connection's write, or for an earlier reply.
    waiting: Vec<StepId>,
    /// What each of them last waited for, once the peer has closed.
    blockers: BTreeMap<StepId, Blocker>,
    /// The calls that may use any key.
    barriers: BTreeSet<StepId>,
    alarm: Alarm,
}

/// What holds for all that start together.
#[derive(Clone, Copy)]
struct Start<'a> {
    account: &'a Account,
    waker: &'a Waker,
    now: Instant,
    /// A step that must end by then has too little time.
    hurried: Instant,
    /// The oldest step, if the peer is ready for its reply.
    oldest: Option<StepId>,
    lacks_memory: bool,
}

impl<S: Store> Lanes<S> {
    pub(crate) fn new(
        store: S,
        (deadlines, window): (Deadlines, Window),
        sender: Arc<Sender>,
        is_ordered: bool,
    ) -> Self {
        let (queue, ended, turn, fences, waves, unsettled) = Default::default();
        let (starting, waiting, blockers, barriers, alarm) = Default::default();
        Self {
            store,
            queue,
            ended,
            turn,
            steps: Steps::new(is_ordered),
            deadlines,
            window,
            sender,
            sequence: is_ordered.then(Sequence::default),
            fences,
            unread: Fences::default(),
            waves,
            has_timed_call: false,
            unsettled,
            starting,
            waiting,
            blockers,
            barriers,
            alarm,
        }
    }

    /// Adds a command that needs the cluster, or else has its reply.
    pub(crate) fn push(
        &mut self,
        mut slot: Slot,
        work: Result<Work, Reply>,
        (terms, received): (Terms, Received),
    ) {
        let task = match work {
            Err(reply) => Task::Ended(Ok(reply)),
            Ok(Work::Each { keys: [key], action, gather }) => {
                slot.gather = gather;
                let is_write = terms.may_write && action != Action::Settle;
                Task::Key(OnKey {
                    key: key.clone(),
                    next: None,
                    ticket: is_write.then(|| self.sender.enter(key, received).into()),
                    needs_time: !terms.may_write && action.needs_time(),
                    action,
                    reading: None,
                    writes_alone: false,
                    shortage: None,
                })
            }
            Ok(Work::Each { keys, action, gather }) => {
                let Action::Apply(action) = action else { unreachable!("a settle has one key") };
                let call = match keys.len() {
                    ..=FEW_KEYS => Transaction::bare(keys, Effect::Each(action, gather))
                        .map(|it| Call::Transact(it.into()))
                        .expect("a few keys are within any limit"),
                    _ => Call::Snapshot(Snapshot::new(keys, action, gather).into()),
                };
                self.join(call, keys.len(), received)
            }
            Ok(Work::Call(call)) => self.join(call, 0, received),
        };
        if terms.is_patient {
            self.make_reads_patient();
        }
        let step = Step { slot, terms, received, missing: 0, run: None, task };
        if let Some(sequence) = self.sequence.as_mut().filter(|_| !step.has_ended()) {
            sequence.note_arrival();
            if step.may_change() {
                sequence.note_write();
            }
        }
        self.steps.push(step);
    }

    /// Notes that the peer has sent more. It `is_waiting` if it is owed a reply that has no step.
    pub(crate) fn note_input(&mut self, is_waiting: bool) {
        let (first, running) = (self.steps.ids().start, is_waiting || self.steps.live() > 0);
        self.sequence.iter_mut().for_each(|it| it.note_input(first, running));
    }

    fn join(&mut self, call: Call, values: usize, received: Received) -> Task {
        let part = |(key, may_write, reach): (&Bytes, bool, _)| {
            let ticket = may_write.then(|| self.sender.enter(key, received));
            Part { key: key.clone(), reach, ticket }
        };
        let parts = match &call {
            Call::Transact(it) => it.parts().map(part).collect(),
            _ => call.keys().iter().map(|key| part((key, false, None))).collect(),
        };
        self.barriers.extend(call.is_likely_to_stray().then_some(self.steps.ids().end));
        let (reads, call, (next, carried)) = (call.reads(), Some(call), Default::default());
        Task::Call(Join { call, parts, next, values, reads, carried }.into())
    }

    /// Call it once the peer has closed.
    pub(crate) fn abandon(&mut self, cx: &Context) {
        if !self.sender.leaving.is_cancelled() {
            self.stop_waiting(cx);
        }
        self.sender.end();
    }

    /// Has the patient steps look whether they should go on.
    pub(crate) fn stop_waiting(&mut self, cx: &Context) {
        if self.steps.len() > 0 {
            self.alarm.ring_by(Instant::now());
            cx.waker().wake_by_ref();
        }
    }

    /// When a step's timeout ends.
    fn due(&self, id: StepId) -> Instant {
        self.deadlines.of(id, self.steps[id].terms)
    }

    /// Whether a step may go on past its timeout.
    fn is_patient(&self, id: StepId) -> bool {
        self.deadlines.is_patient(self.steps[id].terms) && !self.sender.leaving.is_cancelled()
    }

    /// When a step must have ended.
    fn limit(&self, id: StepId) -> Instant {
        limit(self.due(id), self.is_patient(id))
    }

    /// Whether any operation is in flight.
    pub(crate) fn is_running(&self) -> bool {
        !self.window.is_empty()
    }

    /// Whether a step could start if there were room for it.
    pub(crate) fn wants_room(&self) -> bool {
        self.steps.may_have_ready()
    }

    /// Starts the ready steps' operations, oldest first. The oldest gets more room than the others only if the peer
    /// `is_reading`.
    pub(crate) fn start(&mut self, cx: &mut Context, account: &Account, is_reading: bool) {
        std::mem::take(&mut self.waiting).into_iter().for_each(|id| self.steps.resume(id));
        let is_lone = self.steps.len() <= 1;
        self.window.synchronize(is_lone);
        if !self.steps.may_have_ready() {
            return;
        }
        let (now, waker) = (Instant::now(), cx.waker());
        let start = Start {
            account,
            waker,
            now,
            hurried: now + self.deadlines.margin(),
            oldest: is_reading.then_some(self.steps.ids().start),
            lacks_memory: account.budget().is_exhausted(),
        };
        let (next_reply, mut room) = (self.next_reply(start), None);
        while let Some(id) = self.steps.take_ready() {
            let is_oldest = start.oldest == Some(id);
            if self.pauses(id, now) || !is_oldest && self.waits_for_renewal(id, next_reply, now) {
                continue;
            }
            let hurried = start.hurried + self.extra_margin(id);
            if let Some(cause) = self.obstacle(id, Start { hurried, ..start }) {
                self.refuse(id, cause);
                continue;
            } else if self.starts_remedy(id, start) {
                continue;
            } else if self.sequence.as_mut().is_some_and(|it| it.is_in_lull(waker, now)) {
                self.steps.resume(id);
                break;
            }
            let step = &self.steps[id];
            let values = step.join().map_or(0, |it| it.values);
            let needs_room =
                values > 0 || step.on_key().is_some_and(|it| it.action.returns_value());
            let room = match needs_room && !is_oldest {
                true => *room.get_or_insert_with(|| account.room(false)),
                false => usize::MAX,
            };
            let (method, may_renew) = (step.method(), self.may_renew(id));
            if !self.window.admits((method, values), may_renew, room, self.deadlines.is_long()) {
                self.deadlines.hold_back(self.steps.ids().end);
                self.alarm.ring_by(self.limit(id) - self.deadlines.margin());
                self.steps.resume(id);
                break;
            } else if self.waits_as_barrier(id) {
                continue;
            }
            let wave = self.wave(id, start);
            if self.waits(id, method == Method::Call || wave.is_some(), start) {
                continue;
            }
            let live = self.steps.live();
            let served = match wave.and_then(|wave| self.run_wave(wave, start)) {
                Some(members) => members,
                None if method == Method::Call => self.run_call(id, start),
                None => self.run_key(id, may_renew, start),
            };
            self.sequence.iter_mut().for_each(|it| it.note_start(served, live));
        }
        self.window.synchronize(is_lone);
    }

    /// When the oldest command is due, if it is running and has used half of its timeout.
    fn next_reply(&self, start: Start) -> Option<Instant> {
        let oldest = start.oldest.filter(|_| self.deadlines.has_been_silent(start.now))?;
        Some(self.steps[oldest].run.as_ref()?.due).filter(|due| start.now < *due)
    }

    /// Whether a step has little time left, and would get more from the `next_reply`. If so, it is put aside. To
    /// hurry or refuse it would end the whole pipeline, although no command has timed out.
    fn waits_for_renewal(&mut self, id: StepId, next_reply: Option<Instant>, now: Instant) -> bool {
        let Some(due) = next_reply else { return false };
        let waits = self.deadlines.is_renewed(id, self.steps[id].terms)
            && self.limit(id) <= now + self.deadlines.timeout() / 2;
        if waits {
            self.alarm.ring_by(due);
            self.waiting.push(id);
        }
        waits
    }

    /// Why a step may never start, if it may not.
    fn obstacle(&self, id: StepId, start: Start) -> Option<&'static str> {
        if self.is_fenced(id) {
            Some(FENCED)
        } else if self.is_stuck() {
            Some(IN_DOUBT)
        } else if start.lacks_memory {
            Some(NO_MEMORY)
        } else if self.limit(id) <= start.hurried {
            Some(EXPIRED)
        } else if self.is_halted(id) {
            Some(if self.is_retired() { RETIRED } else { HALTED })
        } else {
            self.follows_failed_read(id).then_some(UNREAD)
        }
    }

    fn is_halted(&self, id: StepId) -> bool {
        self.steps[id].may_change() && self.sequence.as_ref().is_some_and(|it| it.refuses(id))
    }

    fn is_fenced(&self, id: StepId) -> bool {
        if self.fences.is_empty() {
            return false;
        }
        match self.steps[id].join().and_then(|it| it.call.as_ref()) {
            // A flush would delete only the keys that it finds.
            Some(Call::List(listing)) if listing.may_write() => self.fences.hold_any(id),
            _ => self.steps[id].keys().any(|(key, _)| self.fences.hold(key, id)),
        }
    }

    /// Ends a step that has met an obstacle.
    fn refuse(&mut self, id: StepId, cause: &'static str) {
        if self.put_down(id) {
            return;
        }
        let (is_timeout, is_overload) = (cause == EXPIRED, [NO_MEMORY, NO_ROOM].contains(&cause));
        if is_timeout {
            self.deadlines.timed_out(self.steps.ids().end);
        }
        self.end(id, Err(Failure { is_timeout, is_overload, ..Failure::not_applied(cause) }));
    }

    fn judge(&self, due: Instant) -> Judge {
        Judge::Own(Caller { sender: self.sender.clone(), due })
    }

    /// Starts a step's own call. Returns how many steps that serves.
    fn run_call(&mut self, id: StepId, start: Start) -> usize {
        let (due, is_patient, received) =
            (self.due(id), self.is_patient(id), self.steps[id].received);
        let may_restart = is_patient || self.steps[id].terms.insists;
        let Join { call: kept, carried, values, .. } = self.steps.join_mut(id);
        let (mut call, carried) =
            (kept.take().expect("it runs once at a time"), carried.steps.len());
        let mut size = Size { values: *values, ..Size::default() };
        match &mut call {
            Call::Transact(transaction) => {
                if may_restart || carried > 0 {
                    *kept = Some(Call::Transact(transaction.clone()));
                }
                self.load(id, transaction);
                let is_barrier = self.barriers.contains(&id);
                transaction.taken = is_barrier.then(|| self.taken(id));
                if is_barrier {
                    self.unsettled();
                }
                self.prepare(transaction, due, received);
                let may_update = transaction.may_update();
                self.steps[id].tickets().for_each(|ticket| ticket.transact(may_update));
            }
            Call::List(listing) => {
                listing.order = Some((self.judge(due), received, self.unsettled().clone()));
            }
            Call::Snapshot(snapshot) => {
                snapshot.window = self.window.bytes_and_size();
                snapshot.order = Some((self.judge(due), received));
                size.values = size.values.min(snapshot.first_gets());
            }
            _ => {}
        }
        let operation = Operation::Call(call, start.account.reservation());
        self.launch(id, (operation, Method::Call, 0), Serves::Call(size), (due, is_patient), start);
        1 + carried
    }

    fn prepare(&self, transaction: &mut Transaction, due: Instant, received: Received) {
        transaction.order = Some((self.judge(due), received));
        self.unsettled.iter().for_each(|it| transaction.settle_first(it.clone()));
    }

    fn unsettled(&mut self) -> &Arc<Unsettled> {
        self.unsettled.get_or_insert_with(|| Unsettled::new(Default::default()).into())
    }

    /// Hands the store a step's operation, which the window `counts` as that method, and whose largest argument has so
    /// many `bytes`.
    fn launch(
        &mut self,
        id: StepId,
        (operation, counts, bytes): (Operation, Method, usize),
        serves: Serves,
        (due, is_patient): (Instant, bool),
        start: Start,
    ) {
        let (method, is_oldest) = (operation.method(), start.oldest == Some(id));
        let (step, tag) = (&mut self.steps[id], (id & ID_MASK) << METHOD_BITS | counts as u64);
        let queue = self.queue.get_or_insert_with(|| self.store.queue());
        let none = Bytes::new();
        queue.push(
            tag,
            step.keys().next().map_or(&none, |it| it.0),
            operation,
            limit(due, is_patient),
        );
        self.window.started((counts, size_of_run(&serves)), bytes);
        self.alarm.ring_by(due + self.deadlines.margin());
        step.run = Some(Run { method, serves, is_oldest, is_patient, began: start.now, due });
    }

    /// Hands the new operations to the store, and ends the steps of those that it has finished.
    /// Returns whether there were any.
    pub(crate) fn exchange(&mut self, cx: &mut Context, account: &mut Account) -> bool {
        let Some(queue) = self.queue.as_mut().filter(|_| !self.window.is_empty()) else {
            return false;
        };
        queue.poll(cx.waker(), &mut self.ended);
        self.starting.clear();
        if self.ended.is_empty() {
            return false;
        }
        let (now, mut ended) = (Instant::now(), std::mem::take(&mut self.ended));
        let (effort, has_turn) = (Effort::default(), self.turn.has_come(cx));
        let (count, first) = (ended.len(), self.steps.ids().start);
        for (tag, found) in ended.drain(..) {
            let id = first + ((tag >> METHOD_BITS).wrapping_sub(first) & ID_MASK);
            let counted = Method::ALL[(tag % (1 << METHOD_BITS)) as usize];
            if self.steps.get(id).is_none_or(|step| step.run.is_none()) {
                // It has been given up.
                self.window.ended((counted, Size::default()), None);
            } else if self.is_wide(id, &found) && !wide::may_go(&found, has_turn, &effort) {
                self.turn.ask(cx);
                self.ended.push((tag, found));
            } else {
                self.conclude((id, counted), found, (account, &effort), now);
            }
        }
        if self.ended.is_empty() {
            // Its reads may have been given up, and others wait behind it.
            (self.ended, self.turn) = (ended, Turn::default());
        }
        self.ended.len() < count
    }

    /// Takes the result of a step's operation, which the window has `counted` as that method.
    fn conclude(
        &mut self,
        (id, counted): (StepId, Method),
        mut found: Found,
        means: (&mut Account, &Effort),
        now: Instant,
    ) {
        let run = self.steps[id].run.take().expect("it is running");
        let (took, size) = (now - run.began, size_of_run(&run.serves));
        let is_shed = found.as_ref().is_err_and(|it| it.is_overload && !it.outcome_unknown);
        // It has only waited in the client's queue, until that shed it. The window was then too wide, so it narrows,
        // and a long pipeline's operation starts again. One that was refused at once would only be refused again.
        let is_put_off = is_shed
            && counted != Method::Call
            && self.deadlines.is_long()
            && took >= self.deadlines.margin();
        let is_too_much = is_put_off || is_shed && matches!(run.serves, Serves::Wave(_));
        self.window.ended((counted, size), (!is_too_much).then_some(took));
        if let Ok(Done::Reply(reply)) = &found {
            if !std::mem::replace(&mut self.has_timed_call, true) {
                // It may replace a connection whose calls ran out of time, so the first sets the estimate.
                self.waves.ran_out(self.deadlines.margin());
            }
            self.waves.sufficed(took + took / 4);
            self.window.saw(means.0.take_largest());
            // A call that has run at a home shows only its reply.
            if let (Reply::Array(replies), 1..) = (reply, size.values) {
                self.window.saw(replies.iter().map(Reply::size).max().unwrap_or(0));
            }
        }
        if found.is_ok() && (run.method == Method::Call || self.sequence.is_some()) {
            self.waves.grow();
        }
        let is_stalled = |it: &Failure| it.is_outage && !it.outcome_unknown && run.is_patient;
        if is_put_off || found.as_ref().is_err_and(is_stalled) {
            return self.steps.resume(id);
        } else if let Err(failure) = &mut found {
            self.note_lateness(&run, failure, now);
        }
        match (run.serves, found) {
            (Serves::Remedy, found) => self.end_remedy(id, found.err(), now),
            (Serves::Wave(wave), found) => self.end_wave(*wave, found, (run.began, now)),
            (Serves::Call(_), Ok(Done::Reply(reply))) => self.end_call(id, Ok(reply)),
            (Serves::Call(_), Ok(Done::Strayed(transaction))) => self.make_barrier(id, transaction),
            (Serves::Call(_), Err(failure)) => self.end_call(id, Err(failure)),
            (Serves::Key(last, batch), Ok(Done::Value(value, provenance))) => self.succeed(
                (id, last),
                (run.method, run.is_oldest, batch),
                (value, provenance),
                means,
            ),
            (Serves::Key(last, _), Ok(Done::Reading(reading))) => {
                self.set_time((id, last), reading)
            }
            (Serves::Key(last, batch), Err(failure)) => {
                let is_overdue = self.is_overdue(run.due, now);
                self.fail((id, last), (run.method, is_overdue, batch), failure)
            }
            (Serves::Call(_) | Serves::Key(..), Ok(_)) => unreachable!("it is another's result"),
        }
        if let Some(sequence) = &mut self.sequence {
            sequence.note_end(now, took);
            // Those that came with it have run out of time meanwhile. Only a long pipeline outlives that.
            if self.is_overdue(run.due, now) && !self.deadlines.is_long() {
                self.deadlines.stop_holding_back(self.steps.ids().end);
            }
        }
    }

    fn is_overdue(&self, due: Instant, now: Instant) -> bool {
        due <= now + self.deadlines.margin()
    }

    /// Makes the failure of an operation a timeout, if it has come too late for another try.
    fn note_lateness(&mut self, run: &Run, failure: &mut Failure, now: Instant) {
        if self.is_overdue(run.due, now) {
            failure.is_timeout = true;
            self.deadlines.timed_out(self.steps.ids().end);
            if run.method == Method::Call {
                self.waves.ran_out(self.deadlines.margin());
            }
        }
    }

    fn end_call(&mut self, id: StepId, outcome: Outcome) {
        let Some(outcome) = self.unload(id, outcome) else { return };
        self.end(id, outcome);
    }

    /// Ends a step, and draws what follows from its outcome for the later ones.
    fn end(&mut self, id: StepId, mut outcome: Outcome) {
        if outcome.as_ref().is_err_and(|failure| self.restarts(id, failure)) {
            return;
        }
        self.note_read(id, &outcome);
        let (step, end) = (&self.steps[id], self.steps.ids().end);
        let next = step.next().first().map(|next| &self.steps[*next]);
        // Calls take turns, and so do the keys of an ordered pipeline. It may then need more than one timeout.
        if next.is_some_and(|next| match (step.on_key(), next.on_key()) {
            (Some(own), Some(next)) => own.key != next.key,
            (own, _) => own.is_none() || self.sequence.is_some(),
        }) {
            self.deadlines.hold_back(end);
        }
        match &mut outcome {
            Err(failure) => {
                failure.outcome_unknown &= step.terms.may_write;
                self.note_failure(id, failure);
            }
            Ok(Reply::Error(_)) => {}
            Ok(_) => {
                if let (Some(unsettled), Some(join)) = (&self.unsettled, step.join()) {
                    let written = join.parts.iter().filter(|part| part.ticket.is_some());
                    written.for_each(|part| unsettled.remove(&part.key));
                }
            }
        }
        if !self.barriers.is_empty() || !self.blockers.is_empty() {
            self.barriers.remove(&id);
            self.blockers.remove(&id);
        }
        self.steps.end(id, outcome);
    }

    /// Keeps the later steps from passing a write that has failed, or that may yet take effect.
    fn note_failure(&mut self, id: StepId, failure: &Failure) {
        let (step, mut doubted) = (&self.steps[id], Vec::new());
        if failure.outcome_unknown {
            // Copies, since a doubt may last long, and should keep no input in memory.
            doubted.extend(step.keys().map(|(key, _)| Bytes::copy_from_slice(key)));
        }
        if let Some(unsettled) = self.unsettled.as_ref().filter(|_| self.barriers.contains(&id)) {
            // No step has begun on these, since a barrier keeps off the keys of those behind it.
            doubted.extend(unsettled.take_strays().into_iter().map(Bytes::from));
        }
        let halts = step.terms.may_write && failure.halts() && !self.is_halted(id);
        let Some(sequence) = &mut self.sequence else {
            for key in doubted {
                self.unsettled().add(&key);
                self.fences.raise(&key, id);
            }
            return;
        };
        if halts {
            sequence.halt(id + 1, id + 1, self.steps.ids().start);
        }
        if failure.outcome_unknown {
            sequence.doubt(failure.attempt, doubted);
        }
        if failure.outcome_unknown || failure.is_transient() {
            self.deadlines.stop_holding_back(self.steps.ids().end);
        }
    }

    /// Refuses the ordered writes that have yet to come, until the peer has been told of `more` commands than it has sent.
    pub(crate) fn halt(&mut self, more: u64) {
        let ids = self.steps.ids();
        self.sequence.iter_mut().for_each(|it| it.halt(ids.end, ids.end + more, ids.start));
    }

    /// Notes that the peer has been sent every reply so far, and that all of its input has been read.
    pub(crate) fn caught_up(&mut self) {
        self.fences.lift(self.steps.ids());
        if !self.sequence.as_ref().is_some_and(Sequence::pipelines) {
            self.unread.lift(self.steps.ids());
        }
        self.sequence.iter_mut().for_each(|it| it.caught_up(self.steps.ids()));
    }

    /// Whether it will run no more writes.
    pub(crate) fn is_retired(&self) -> bool {
        self.sequence.as_ref().is_some_and(Sequence::is_retired)
    }

    /// Whether the peer has tried to write since it was told why it can't.
    pub(crate) fn is_wanted(&self) -> bool {
        self.sequence.as_ref().is_some_and(Sequence::is_wanted)
    }

    /// Whether it can't keep the order of any more commands.
    pub(crate) fn is_stuck(&self) -> bool {
        self.sequence.as_ref().is_some_and(Sequence::is_stuck)
    }

    /// Whether the alarm has rung. If so, it gives up the operations that are overdue: a client's
    /// thread that is overloaded is late with its own timeouts, and the peer can't wait. A call does
    /// that itself, since only it can name its transaction.
    pub(crate) fn poll_alarm(&mut self, cx: &mut Context, now: Instant) -> bool {
        if !self.alarm.has_rung(cx, now) {
            return false;
        }
        let (now, margin) = (Instant::now(), self.deadlines.margin());
        let is_leaving = self.sender.leaving.is_cancelled();
        for id in self.steps.ids() {
            let Some(run) = &self.steps[id].run else { continue };
            let end = limit(run.due, run.is_patient && !is_leaving) + margin;
            if run.method == Method::Call && !self.may_keep_carried(id) {
                continue;
            } else if now < end {
                self.alarm.ring_by(end);
            } else if run.method == Method::Call {
                self.give_up_carried(id);
            } else if let Some(Run { method, serves: Serves::Key(last, batch), .. }) =
                self.steps[id].run.take()
            {
                self.deadlines.timed_out(self.steps.ids().end);
                let failure = Failure { is_timeout: true, ..Failure::unknown(OVERDUE) };
                self.fail((id, last), (method, true, batch), failure);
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

    /// Gives back the memory that a deep pipeline left.
    pub(crate) fn shrink_to(&mut self, steps: usize) {
        self.steps.shrink_to(steps);
        if self.ended.capacity() > steps {
            self.ended.shrink_to_fit();
            self.starting.shrink_to_fit();
        }
        self.queue.take_if(|_| self.window.is_empty());
    }
}

/// When an operation must have ended.
fn limit(due: Instant, is_patient: bool) -> Instant {
    if is_patient { due + LONGEST_STALL } else { due }
}

/// What the window counts an operation as, besides its method.
fn size_of_run(serves: &Serves) -> Size {
    match serves {
        Serves::Call(size) => *size,
        Serves::Wave(wave) => wave.size,
        Serves::Key(..) | Serves::Remedy => Size::default(),
    }
}

impl<S: Store> Drop for Lanes<S> {
    /// The operations of a connection that fails run on.
    fn drop(&mut self) {
        self.sender.end();
    }
}
