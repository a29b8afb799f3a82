//! A connection's unanswered commands, their memory, and their replies in order.

use std::task::Context;
use std::time::Duration;

use tokio::time::Instant;

use crate::action::Reads;
use crate::call::Call;
use crate::command::{COMMANDS, Gather, Plan, Work};
use crate::deadlines::{Arrival, Terms};
use crate::lanes::Lanes;
use crate::limits::{ALLOWANCE, MAX_DEPTH};
use crate::lost_read::LostRead;
use crate::metrics::Metrics;
use crate::order::Received;
use crate::outcome::{Failure, NO_ROOM};
use crate::output::Output;
use crate::resp::{Protocol, Reply};
use crate::steps::{Slot, Step};
use crate::store::Store;

/// Roughly what the queues spend on a command, and on each key of a call.
const STEP_BYTES: usize = size_of::<Step>() + 128;
const KEY_BYTES: usize = 384;
/// The depth for which an idle connection keeps room.
const KEPT_DEPTH: usize = 16;
const TOO_LONG: &str = "the pipeline is too long to be sent before its replies are read";

pub(crate) struct Pipeline<S: Store> {
    pub(crate) lanes: Lanes<S>,
    /// The memory of the unanswered requests, and how many keys they name.
    request_bytes: usize,
    keys: usize,
    /// While it refuses commands: how many refusals follow the steps. A count takes no memory.
    refusals: Option<u64>,
    /// Whether a reply could not be given. All later ones are left out too, and the connection closes.
    is_cut: bool,
    pub(crate) last_try: Try,
    /// Whether its last reply is [kept back](crate::retirement::Verdict::Hold).
    pub(crate) holds_last: bool,
    /// Whether it has had a write since it last began empty, with all replies delivered.
    pub(crate) has_written: bool,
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

/// How a request came.
pub(crate) struct Request {
    pub(crate) size: usize,
    /// How much more memory its place in the queues may take.
    pub(crate) room: usize,
    pub(crate) protocol: Protocol,
    pub(crate) arrival: Arrival,
    /// Whether its library would hide its error, if it is a write.
    pub(crate) is_patient: bool,
    pub(crate) insists: bool,
}

impl<S: Store> Pipeline<S> {
    pub(crate) fn new(lanes: Lanes<S>) -> Self {
        let (request_bytes, keys, refusals, is_cut, last_try, holds_last) = Default::default();
        Self {
            lanes,
            request_bytes,
            keys,
            refusals,
            is_cut,
            last_try,
            holds_last,
            has_written: false,
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.lanes.steps.len() == 0 && self.refusals.unwrap_or(0) == 0
    }

    /// Whether it should take no command, if it and `unsent` bytes of replies may hold `limit`.
    /// Requests take half of that at most, which leaves room for their replies.
    pub(crate) fn is_full(&self, limit: usize, unsent: usize) -> bool {
        !self.is_refusing()
            && (self.lanes.steps.len().max(self.keys) >= MAX_DEPTH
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
        self.is_cut || self.lanes.is_stuck()
    }

    /// Gives no more replies.
    pub(crate) fn cut(&mut self) {
        (self.is_cut, self.refusals) = (true, None);
    }

    pub(crate) fn is_refusing(&self) -> bool {
        self.refusals.is_some()
    }

    pub(crate) fn refuse(&mut self) {
        *self.refusals.get_or_insert(0) += 1;
    }

    /// Adds a request, and asks when that was `received` if it may write. Nothing starts before the next `start`, so that a
    /// burst of commands goes as one operation.
    pub(crate) fn push(
        &mut self,
        plan: Plan,
        request: Request,
        received: impl FnOnce() -> Received,
    ) {
        if self.is_refusing() {
            return self.refuse();
        }
        let (Plan { command, mut work }, Request { protocol, arrival, .. }) = (plan, &request);
        let (mut keys, mut more) = match &work {
            Ok(Work::Each { keys: [_], .. }) => (1, 0),
            Ok(Work::Each { keys, .. }) => (keys.len(), 2 * keys.len() * KEY_BYTES),
            Ok(Work::Call(call)) => (call.key_count(), call.bytes() + call.key_count() * KEY_BYTES),
            Err(reply) => (0, reply.size()),
        };
        if more > request.room {
            let reads = match &work {
                Ok(Work::Each { action, .. }) => action.reads(),
                Ok(Work::Call(call)) => call.reads() != Reads::Nothing,
                Err(_) => false,
            };
            if reads {
                self.lanes.note_lost_read(&LostRead::ANY_KEY);
            }
            (work, keys, more) = (Err(Failure::not_applied(NO_ROOM).into_reply()), 0, 0);
            self.note_shed();
        }
        let (queued, must_resolve) = match &work {
            Ok(Work::Call(Call::Transact(it))) => (it.queued(), it.must_resolve),
            _ => (None, false),
        };
        let (may_write, is_blind) = match &work {
            Ok(Work::Each { action, .. }) => (!action.is_read(), action.is_blind()),
            Ok(Work::Call(call)) => (call.may_write(), false),
            Err(_) => (false, false),
        };
        self.has_written |= may_write;
        let arrived = match work {
            Ok(_) => self.lanes.deadlines.arrived(*arrival, !may_write, is_blind),
            Err(_) => arrival.read,
        };
        // Every library shows that an `EXEC` has failed.
        let is_patient =
            request.is_patient && may_write && queued.is_none() && !keeps_its_timeout(&work);
        let bytes = request.size + more + STEP_BYTES;
        (self.request_bytes, self.keys) = (self.request_bytes + bytes, self.keys + keys);
        let slot = Slot {
            command: command.map(|it| it as u16),
            queued: queued.map(|it| it as u32),
            must_resolve,
            insists: request.insists,
            is_hidden: false,
            protocol: *protocol,
            gather: Gather::Only,
            keys: keys as u32,
            bytes: bytes as u32,
            began: arrival.read,
        };
        let received = if may_write { received() } else { Received::default() };
        let terms = Terms { arrived, may_write, is_patient, insists: request.insists };
        self.lanes.push(slot, work, (terms, received));
    }

    /// Ends the connection's write of unknown outcome, as its next command would.
    pub(crate) fn remedy(&mut self, arrival: Arrival) {
        let plan = Plan { command: None, work: Ok(Work::Call(Call::Settle(Vec::new()))) };
        let (protocol, id) = (Protocol::default(), self.lanes.steps.ids().end);
        let (size, room, is_patient, insists) = (0, usize::MAX, false, false);
        let request = Request { size, room, protocol, arrival, is_patient, insists };
        self.push(plan, request, Received::default);
        self.lanes.steps[id].slot.is_hidden = true;
    }

    /// Notes that the next command is refused for lack of memory. It may have been a write.
    pub(crate) fn note_shed(&mut self) {
        self.lanes.halt((!self.is_refusing()).into());
    }

    /// Whether the alarm has rung, which is also when the memory of a deep pipeline is given back.
    pub(crate) fn poll_alarm(&mut self, cx: &mut Context, now: Instant) -> bool {
        if self.lanes.steps.capacity() > KEPT_DEPTH {
            self.lanes.ring_soon(now);
        }
        let has_rung = self.lanes.poll_alarm(cx, now);
        if has_rung {
            self.shrink();
        }
        has_rung
    }

    fn kept_depth(&self) -> usize {
        KEPT_DEPTH.max(2 * self.lanes.steps.len())
    }

    /// Roughly the memory that [`Self::shrink`] would give back.
    pub(crate) fn spare_bytes(&self) -> usize {
        self.lanes.steps.capacity().saturating_sub(self.kept_depth()) * STEP_BYTES
    }

    pub(crate) fn shrink(&mut self) {
        self.lanes.shrink_to(self.kept_depth());
    }

    /// Whether a reply's turn has come.
    pub(crate) fn has_reply(&self) -> bool {
        self.lanes.steps.has_reply() && !(self.holds_last && self.lanes.steps.len() == 1)
    }

    /// Encodes the replies whose turn has come.
    pub(crate) fn answer(&mut self, output: &mut Output, metrics: &Metrics, now: Arrival) {
        let before = output.len();
        while self.has_reply()
            && let Some((slot, mut outcome)) = self.lanes.steps.pop()
        {
            self.request_bytes -= slot.bytes as usize;
            self.keys -= slot.keys as usize;
            if !matches!(slot.gather, Gather::Only) {
                outcome = outcome.map(|reply| slot.gather.combine(vec![reply]));
            }
            if slot.is_hidden {
                continue;
            } else if self.last_try == Try::Begun
                && matches!(outcome, Ok(Reply::Null | Reply::NullArray))
            {
                self.last_try = Try::FoundNothing;
                continue;
            }
            let command = slot.command.map(usize::from);
            metrics.record(command, &outcome, now.read - slot.began);
            // The connection ends with no reply, as it would in a crash.
            let is_unresolved =
                slot.must_resolve && outcome.as_ref().is_err_and(|it| it.outcome_unknown);
            let is_failure = outcome.is_err();
            let is_stopped =
                is_failure && slot.insists && self.lanes.sender.stopping.is_cancelled();
            let reply = match (outcome.unwrap_or_else(Failure::into_reply), slot.queued) {
                (reply, Some(it)) => self.lanes.deadlines.library.exec_reply(it as usize, reply),
                // redis-py takes this code for a lost connection, which django-redis does not work around.
                (Reply::Error(text), None) if is_failure && slot.must_resolve && !slot.insists => {
                    Reply::Error(format!("LOADING {text}"))
                }
                (reply, None) => reply,
            };
            if is_unresolved || is_stopped || self.is_failed_scan(command, slot.protocol, &reply) {
                self.cut();
            }
            if !self.is_cut {
                output.push(reply, slot.protocol);
            }
        }
        while let Some(refusals @ 1..) = &mut self.refusals
            && self.lanes.steps.len() == 0
            && output.len() < ALLOWANCE
        {
            *refusals -= 1;
            self.lanes.halt(0);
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
        if self.lanes.steps.len() == 0 && !mid_request {
            self.lanes.deadlines.end_burst();
        }
        if is_sent && !mid_request {
            self.lanes.caught_up();
        }
    }
}

/// Neither a settle nor a flush waits out a stall.
fn keeps_its_timeout(work: &Result<Work, Reply>) -> bool {
    matches!(work, Ok(Work::Each { action: crate::action::Action::Settle, .. }))
        || matches!(work, Ok(Work::Call(Call::List(_))))
}
