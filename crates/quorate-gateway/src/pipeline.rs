//! A connection's unanswered commands, and their replies in order.

use std::collections::VecDeque;
use std::task::Context;
use std::time::Duration;

use tokio::time::Instant;

use crate::action::Action;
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

/// Roughly what the queues spend on a command, and on its first step.
const OVERHEAD: usize = 256;
/// The same for each step of a command that has several.
const STEP_BYTES: usize = size_of::<Step>() + 128;
/// The depth for which an idle connection keeps room.
const KEPT_DEPTH: usize = 16;
const TOO_LONG: &str = "the pipeline is too long to be sent before its replies are read";

pub(crate) struct Pipeline<S: Store> {
    pub(crate) lanes: Lanes<S>,
    slots: VecDeque<Slot>,
    /// The memory of the commands in `slots`.
    request_bytes: usize,
    /// While it refuses commands: how many refusals follow `slots`. A count takes no memory.
    refusals: Option<u64>,
    /// Whether a reply could not be given. All later ones are left out too, and the connection closes.
    is_cut: bool,
}

struct Slot {
    command: Option<usize>,
    /// The reply, or how to make it.
    reply: Result<Shape, Reply>,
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
}

impl<S: Store> Pipeline<S> {
    pub(crate) fn new(lanes: Lanes<S>) -> Self {
        Self { lanes, slots: VecDeque::new(), request_bytes: 0, refusals: None, is_cut: false }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.slots.is_empty() && self.refusals.unwrap_or(0) == 0
    }

    /// Whether it should take no command, if it and `unsent` bytes of replies may hold `limit`.
    /// Requests take half of that at most, which leaves room for their replies.
    pub(crate) fn is_full(&self, limit: usize, unsent: usize) -> bool {
        !self.is_refusing()
            && (self.slots.len().max(self.lanes.steps.len()) >= MAX_DEPTH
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

    pub(crate) fn is_cut(&self) -> bool {
        self.is_cut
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
        }
        let (queued, must_resolve) = match &work {
            Ok(Work::Call(Call::Transact(it))) => (it.queued(), it.must_resolve),
            _ => (None, false),
        };
        // Every library shows that an `EXEC` has failed.
        self.lanes.is_patient &= queued.is_none();
        let reply = work.map(|work| match work {
            Work::Each { keys, action, gather } => {
                let arrived =
                    self.lanes.deadlines.arrived(arrival, action.is_read(), action.is_blind());
                keys.iter().for_each(|key| self.lanes.push(key, action.clone(), arrived));
                let mend = match action {
                    Action::Apply(action) if keys.len() > 1 => {
                        let mend = Mend { keys: keys.into(), action, found: Vec::new() };
                        self.lanes.push_call(Call::Mend(vec![mend]), arrived)
                    }
                    _ => 0,
                };
                Shape { gather, own: keys.len(), all: keys.len() + mend }
            }
            Work::Call(call) => {
                let arrived = self.lanes.deadlines.arrived(arrival, !call.may_write(), false);
                Shape { gather: Gather::Only, own: 1, all: self.lanes.push_call(call, arrived) }
            }
        });
        let bytes = size + more + OVERHEAD;
        self.request_bytes += bytes;
        let began = arrival.read;
        self.slots.push_back(Slot { command, reply, queued, must_resolve, protocol, bytes, began });
    }

    /// Starts what can start. The oldest command gets more room than the others only if the peer
    /// `is_reading`.
    pub(crate) fn start(&mut self, account: &Account, is_reading: bool) {
        let oldest = self.slots.front().and_then(|slot| slot.reply.as_ref().ok());
        let steps = oldest.filter(|_| is_reading).map_or(0, |shape| shape.all);
        self.lanes.start(account, self.lanes.steps.ids().start + steps as StepId);
    }

    /// Whether the lanes' alarm has rung. That is also when the memory of a deep pipeline is given back.
    pub(crate) fn poll_alarm(&mut self, cx: &mut Context, now: Instant) -> bool {
        if self.slots.capacity().max(self.lanes.steps.capacity()) > KEPT_DEPTH {
            self.lanes.ring_soon(now);
        }
        let has_rung = self.lanes.poll_alarm(cx);
        if has_rung {
            self.shrink();
        }
        has_rung
    }

    /// Roughly the memory that [`Self::shrink`] would give back.
    pub(crate) fn spare_bytes(&self) -> usize {
        let kept = KEPT_DEPTH.max(2 * self.lanes.steps.len());
        self.lanes.steps.capacity().saturating_sub(kept) * STEP_BYTES
    }

    pub(crate) fn shrink(&mut self) {
        self.slots.shrink_to(KEPT_DEPTH.max(2 * self.slots.len()));
        self.lanes.shrink_to(KEPT_DEPTH.max(2 * self.lanes.steps.len()));
    }

    /// Encodes the replies whose turn has come.
    pub(crate) fn answer(&mut self, output: &mut Output, metrics: &Metrics, now: Arrival) {
        let before = output.len();
        while let Some(slot) = self.slots.pop_front_if(|slot| {
            slot.reply.as_ref().map_or(true, |shape| self.lanes.steps.have_ended(shape.all))
        }) {
            self.request_bytes -= slot.bytes;
            let outcome = match slot.reply {
                Ok(shape) => self.gather(shape),
                Err(reply) => Ok(reply),
            };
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
        }
    }

    fn gather(&mut self, Shape { gather, own, all: steps }: Shape) -> Outcome {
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
