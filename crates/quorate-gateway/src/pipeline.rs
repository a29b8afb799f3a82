//! A connection's unanswered commands, and their replies in order.

use std::collections::VecDeque;
use std::task::Context;
use std::time::Duration;

use tokio::time::Instant;

use crate::action::Action;
use crate::alarm::Alarm;
use crate::budget::Account;
use crate::call::Call;
use crate::command::{COMMANDS, Gather, Work};
use crate::deadlines::Arrival;
use crate::lanes::{Lanes, NO_ROOM};
use crate::limits::{ALLOWANCE, MAX_DEPTH};
use crate::mend::Mend;
use crate::metrics::Metrics;
use crate::output::Output;
use crate::resp::{Protocol, Reply};
use crate::session::Plan;
use crate::steps::{Outcome, Step, StepId};
use crate::store::{Failure, Store};
use crate::waves::{Request, Start, Task, Terms, Waves};

/// Roughly what the queues spend on a command, and on its first step.
const OVERHEAD: usize = 256;
/// The same for each step of a command that has several.
const STEP_BYTES: usize = size_of::<Step>() + 128;
/// The depth for which an idle connection keeps room.
const KEPT_DEPTH: usize = 16;
const TOO_LONG: &str = "the pipeline is too long to be sent before its replies are read";

pub(crate) struct Pipeline<S: Store> {
    pub(crate) lanes: Lanes<S>,
    /// Absent if commands on different keys may take effect in any order. Each then goes to the lanes at once.
    waves: Option<Waves>,
    /// Rings when the waves have waited long enough.
    alarm: Alarm,
    slots: VecDeque<Slot>,
    /// What the lanes have been given, in order.
    started: VecDeque<Shape>,
    /// The memory of the commands in `slots`.
    request_bytes: usize,
    /// While it refuses commands: how many refusals follow `slots`. A count takes no memory.
    refusals: Option<u64>,
    /// Whether a reply could not be given. All later ones are left out too, and the connection closes.
    is_cut: bool,
    pub(crate) last_try: Try,
}

/// What has become of a [try](crate::blocking) of a blocking pop, which is the pipeline's only command.
#[derive(Default, PartialEq, Eq)]
pub(crate) enum Try {
    #[default]
    None,
    /// It is running, or has been answered.
    Begun,
    /// Its reply has been left out.
    FoundNothing,
}

struct Slot {
    command: Option<usize>,
    /// Absent if it must come from the cluster.
    reply: Option<Reply>,
    /// For an `EXEC`, how many commands were queued.
    queued: Option<usize>,
    /// Whether its caller could mistake the error of an unknown outcome.
    must_resolve: bool,
    protocol: Protocol,
    bytes: usize,
    began: Instant,
}

/// A command has `all` steps. The first `own` of them make its reply, and the others hold lanes for a call.
#[derive(Clone, Copy)]
struct Shape {
    gather: Gather,
    own: usize,
    all: usize,
    /// Whether the steps serve no command, and end the writes of unknown outcome.
    is_remedy: bool,
}

impl<S: Store> Pipeline<S> {
    pub(crate) fn new(mut lanes: Lanes<S>, is_ordered: bool) -> Self {
        let waves = is_ordered.then(|| Waves::new(lanes.sender.clone()));
        if is_ordered {
            lanes.keep_order();
        }
        let (alarm, slots, started) = Default::default();
        Self {
            lanes,
            waves,
            alarm,
            slots,
            started,
            request_bytes: 0,
            refusals: None,
            is_cut: false,
            last_try: Try::None,
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.slots.is_empty() && self.refusals.unwrap_or(0) == 0
    }

    /// Whether it should take no command, if it and `unsent` bytes of replies may hold `limit`.
    /// Requests take half of that at most, which leaves room for their replies.
    pub(crate) fn is_full(&self, limit: usize, unsent: usize) -> bool {
        let waiting = self.waves.as_ref().map_or(0, Waves::keys);
        !self.is_refusing()
            && (self.slots.len().max(self.lanes.steps.len()).max(waiting) >= MAX_DEPTH
                || self.lanes.has_barrier()
                || self.request_bytes >= limit / 2
                || self.bytes() + unsent >= limit)
    }

    /// Whether it would get further if replies were sent.
    pub(crate) fn wants_room(&self) -> bool {
        self.lanes.wants_room() || self.refusals.unwrap_or(0) > 0
    }

    /// The memory that its requests and replies take.
    pub(crate) fn bytes(&self) -> usize {
        self.request_bytes + self.lanes.steps.reply_bytes()
    }

    /// Refuses each command from now on, until the peer has been sent every reply.
    pub(crate) fn start_refusing(&mut self) {
        self.refusals.get_or_insert(0);
    }

    /// Call when it is empty, and every reply has been sent.
    pub(crate) fn stop_refusing(&mut self) {
        self.refusals = None;
    }

    /// Whether the connection must take no more commands, and close.
    pub(crate) fn is_cut(&self) -> bool {
        self.is_cut || self.waves.as_ref().is_some_and(Waves::is_stuck)
    }

    pub(crate) fn is_refusing(&self) -> bool {
        self.refusals.is_some()
    }

    pub(crate) fn refuse(&mut self) {
        *self.refusals.get_or_insert(0) += 1;
    }

    /// Adds a request of `size` bytes, whose place in the queues may take `room` more. Nothing starts
    /// before the next `start`, so that a burst of commands on one key goes as one operation.
    pub(crate) fn push(
        &mut self,
        plan: Plan,
        size: usize,
        room: usize,
        protocol: Protocol,
        arrival: Arrival,
    ) {
        if self.is_refusing() {
            return self.refuse();
        }
        let Plan { command, mut work } = plan;
        let mut more = match &work {
            Ok(Work::Each { keys, .. }) if keys.len() > 1 => 2 * keys.len() * STEP_BYTES,
            Ok(Work::Each { keys, .. }) => keys.len() * OVERHEAD,
            Ok(Work::Call(call)) => call.bytes() + call.key_count() * STEP_BYTES,
            Err(reply) => reply.size(),
        };
        if more > room {
            (work, more) = (Err(Failure::not_applied(NO_ROOM).into_reply()), 0);
            self.note_shed(arrival);
        }
        let (queued, must_resolve) = match &work {
            Ok(Work::Call(Call::Transact(it))) => (it.queued(), it.must_resolve),
            _ => (None, false),
        };
        // Every library shows that an `EXEC` has failed.
        self.lanes.is_patient &= queued.is_none();
        let reply = work.map(|work| self.admit(work, arrival)).err();
        let bytes = size + more + OVERHEAD;
        self.request_bytes += bytes;
        let began = arrival.read;
        self.slots.push_back(Slot { command, reply, queued, must_resolve, protocol, bytes, began });
    }

    fn admit(&mut self, work: Work, arrival: Arrival) {
        let (is_read, is_blind) = match &work {
            Work::Each { action, .. } => (action.is_read(), action.is_blind()),
            Work::Call(call) => (!call.may_write(), false),
        };
        let Lanes { deadlines, received, is_patient, .. } = &mut self.lanes;
        let arrived = deadlines.arrived(arrival, is_read, is_blind);
        let terms = Terms { arrived, received: *received, is_patient: *is_patient };
        match &mut self.waves {
            Some(waves) => waves.push(work.into(), terms),
            None => self.hand_to_lanes(work, terms),
        }
    }

    /// Notes that a command has been refused for lack of memory. It may have been a write.
    pub(crate) fn note_shed(&mut self, arrival: Arrival) {
        let terms =
            Terms { arrived: arrival.read, received: self.lanes.received, is_patient: false };
        self.waves.iter_mut().for_each(|waves| waves.push(Task::Shed, terms));
    }

    fn hand_to_lanes(&mut self, work: Work, Terms { arrived, received, is_patient }: Terms) {
        (self.lanes.received, self.lanes.is_patient) = (received, is_patient);
        let (gather, own, all) = match work {
            Work::Each { keys, action, gather } => {
                keys.iter().for_each(|key| self.lanes.push(key, action.clone(), arrived));
                let mend = match action {
                    Action::Apply(action) if keys.len() > 1 => {
                        let mend = Mend { keys: keys.into(), action, found: Vec::new() };
                        self.lanes.push_call(Call::Mend(vec![mend]), arrived)
                    }
                    _ => 0,
                };
                (gather, keys.len(), keys.len() + mend)
            }
            Work::Call(call) => (Gather::Only, 1, self.lanes.push_call(call, arrived)),
        };
        self.started.push_back(Shape { gather, own, all, is_remedy: false });
    }

    /// Starts what can start. The oldest command gets more room than the others only if the peer
    /// `is_reading`. Returns whether a wave has ended at once, so that the next may start.
    pub(crate) fn start(&mut self, account: &Account, is_reading: bool) -> bool {
        self.start_wave(account);
        let oldest = self.started.front().map(|shape| shape.all);
        let steps = oldest.filter(|_| is_reading).unwrap_or(0);
        self.lanes.start(account, self.lanes.steps.ids().start + steps as StepId);
        self.waves.as_ref().is_some_and(|waves| {
            waves.has_outcome() || oldest.is_some_and(|steps| self.lanes.steps.have_ended(steps))
        })
    }

    fn start_wave(&mut self, account: &Account) {
        while let Some(waves) = &mut self.waves {
            let Lanes { deadlines, window, .. } = &mut self.lanes;
            let room = || window.room_for_wave(account.room(false), deadlines.is_long());
            let next = waves.next(deadlines, room);
            window.is_cramped = waves.is_cramped();
            match next {
                Some(Start::Alone(mut request)) => {
                    // It keeps its places in the gateway's line until the lanes have taken theirs.
                    let Request { task, terms, .. } = &mut request;
                    match std::mem::replace(task, Task::Shed) {
                        Task::Each { keys, action, gather } => {
                            self.hand_to_lanes(Work::Each { keys: &keys, action, gather }, *terms)
                        }
                        Task::Call(call) => self.hand_to_lanes(Work::Call(call), *terms),
                        Task::Shed => unreachable!("it is never started"),
                    }
                }
                Some(Start::Together(transaction, terms, size)) => {
                    window.wave_started(size);
                    self.hand_to_lanes(Work::Call(Call::Transact(transaction)), terms);
                }
                Some(Start::Remedy(attempt, arrived)) => {
                    let all = self.lanes.push_remedy(attempt, arrived);
                    let (gather, is_remedy) = (Gather::Count, true);
                    self.started.push_back(Shape { gather, own: all, all, is_remedy });
                }
                Some(Start::At(time)) => return self.alarm.ring_by(time),
                None => return,
            }
        }
    }

    /// The outcome of the oldest command that needs the cluster.
    fn take_outcome(&mut self, now: Instant) -> Option<Outcome> {
        loop {
            if let Some(outcome) = self.waves.as_mut().and_then(Waves::take_outcome) {
                return Some(outcome);
            }
            let shape = self.started.pop_front_if(|it| self.lanes.steps.have_ended(it.all))?;
            let outcome = self.gather(shape);
            let Some(waves) = &mut self.waves else { return Some(outcome) };
            if shape.is_remedy && outcome.is_ok() {
                self.lanes.forget_doubts();
            }
            self.lanes.window.wave_ended(&outcome);
            waves.ended(outcome, &self.lanes.deadlines, now);
        }
    }

    /// Whether an alarm has rung. The lanes' one is also when the memory of a deep pipeline is given back.
    pub(crate) fn poll_alarm(&mut self, cx: &mut Context, now: Instant) -> bool {
        if self.slots.capacity().max(self.lanes.steps.capacity()) > KEPT_DEPTH {
            self.lanes.ring_soon(now);
        }
        let has_rung = self.lanes.poll_alarm(cx);
        if has_rung {
            self.shrink();
        }
        self.alarm.has_rung(cx) || has_rung
    }

    /// Roughly the memory that [`Self::shrink`] would give back.
    pub(crate) fn spare_bytes(&self) -> usize {
        let kept = KEPT_DEPTH.max(2 * self.lanes.steps.len());
        self.lanes.steps.capacity().saturating_sub(kept) * STEP_BYTES
            + self.waves.as_ref().map_or(0, |waves| waves.spare_bytes(KEPT_DEPTH))
    }

    pub(crate) fn shrink(&mut self) {
        let kept = KEPT_DEPTH.max(2 * self.slots.len());
        self.slots.shrink_to(kept);
        self.started.shrink_to(kept);
        self.waves.iter_mut().for_each(|waves| waves.shrink_to(kept));
        self.lanes.shrink_to(KEPT_DEPTH.max(2 * self.lanes.steps.len()));
    }

    /// Encodes the replies whose turn has come.
    pub(crate) fn answer(&mut self, output: &mut Output, metrics: &Metrics, now: Arrival) {
        let before = output.len();
        while let Some(slot) = self.slots.front_mut()
            && let Some(outcome) = slot.reply.take().map(Ok).or_else(|| self.take_outcome(now.read))
        {
            let slot = self.slots.pop_front().expect("it is the first");
            self.request_bytes -= slot.bytes;
            if self.last_try == Try::Begun && matches!(outcome, Ok(Reply::Null | Reply::NullArray))
            {
                self.last_try = Try::FoundNothing;
                continue;
            }
            metrics.record(slot.command, &outcome, now.read - slot.began);
            // The connection ends with no reply, as it would in a crash.
            let is_unresolved =
                slot.must_resolve && outcome.as_ref().is_err_and(|it| it.outcome_unknown);
            let is_failure = outcome.is_err();
            let reply = match (outcome.unwrap_or_else(Failure::into_reply), slot.queued) {
                (reply, Some(commands)) => self.lanes.deadlines.library.exec_reply(commands, reply),
                // redis-py takes this code for a lost connection, which django-redis does not work around.
                (Reply::Error(text), None) if is_failure && slot.must_resolve => {
                    Reply::Error(format!("LOADING {text}"))
                }
                (reply, None) => reply,
            };
            if is_unresolved || self.is_failed_scan(slot.command, slot.protocol, &reply) {
                (self.is_cut, self.refusals) = (true, None);
            }
            if !self.is_cut {
                output.push(reply, slot.protocol);
            }
        }
        while let Some(refusals @ 1..) = &mut self.refusals
            && self.slots.is_empty()
            && output.len() < ALLOWANCE
        {
            *refusals -= 1;
            self.waves.iter_mut().for_each(Waves::halt);
            let refusal = Failure::not_applied(TOO_LONG);
            metrics.record(None, &Err(refusal.clone()), Duration::ZERO);
            output.push(refusal.into_reply(), Protocol::Resp2);
        }
        if output.len() > before {
            self.lanes.deadlines.replied(now.earliest);
        }
    }

    /// Whether a reply must not be sent, since its caller would take the scan for finished. It is then logged.
    fn is_failed_scan(&self, command: Option<usize>, protocol: Protocol, reply: &Reply) -> bool {
        let (Some(command), Reply::Error(error)) = (command, reply) else { return false };
        let library = self.lanes.deadlines.library;
        let is_failed = library.may_end_scan(protocol, COMMANDS[command].name, error);
        if is_failed && !self.is_cut {
            let connection = self.lanes.sender.id;
            tracing::warn!(connection, error, "closing an unnamed connection whose scan failed");
        }
        is_failed
    }

    /// Call when all that the peer has sent has been read. `is_sent` tells whether the peer has
    /// been sent every encoded reply.
    pub(crate) fn drained(&mut self, at: Arrival, is_sent: bool, mid_request: bool) {
        self.lanes.deadlines.drained(at, mid_request);
        if self.slots.is_empty() && !mid_request {
            self.lanes.deadlines.end_burst();
        }
        if is_sent && !mid_request {
            self.lanes.lift_fences();
            self.waves.iter_mut().for_each(Waves::caught_up);
        }
    }

    fn gather(&mut self, Shape { gather, own, all: steps, .. }: Shape) -> Outcome {
        if let (Gather::Only, 1) = (gather, steps) {
            return self.lanes.steps.pop();
        }
        let (mut replies, mut worst) = (Vec::with_capacity(steps), None::<Failure>);
        for _ in 0..steps {
            match self.lanes.steps.pop() {
                Ok(reply) => replies.push(reply),
                Err(failure) if failure.outcome_unknown || worst.is_none() => worst = Some(failure),
                Err(_) => {}
            }
        }
        // A mend's replies replace those of its gets.
        match (worst, replies.get_mut(own)) {
            (Some(failure), _) => Err(failure),
            (None, Some(Reply::Array(mended))) => Ok(gather.combine(std::mem::take(mended))),
            (None, _) => Ok(gather.combine(replies)),
        }
    }
}
