//! A connection's unanswered commands, and their replies in order.

use std::collections::VecDeque;
use std::task::Context;
use std::time::Instant;

use crate::command::Gather;
use crate::lanes::{Lanes, Outcome, StepId};
use crate::limits::MAX_DEPTH;
use crate::metrics::Metrics;
use crate::resp::{Protocol, Reply};
use crate::session::Plan;
use crate::store::{Failure, Store};

/// Roughly what the queues spend on a command, and on each of its keys.
const OVERHEAD: usize = 256;
/// The depth for which an idle connection keeps room.
const KEPT_DEPTH: usize = 256;

pub(crate) struct Pipeline<S: Store> {
    pub(crate) lanes: Lanes<S>,
    slots: VecDeque<Slot>,
    /// One for each step of the commands in `slots`, from step `answered` on.
    outcomes: VecDeque<Option<Outcome>>,
    answered: StepId,
    /// How many outcomes at the front are known to be present.
    known: usize,
    bytes: usize,
}

struct Slot {
    command: Option<usize>,
    /// The reply, or how to make it and from how many steps.
    reply: Result<(Gather, usize), Reply>,
    protocol: Protocol,
    bytes: usize,
    began: Instant,
}

impl<S: Store> Pipeline<S> {
    pub(crate) fn new(store: S) -> Self {
        let (slots, outcomes) = Default::default();
        Self { lanes: Lanes::new(store), slots, outcomes, answered: 0, known: 0, bytes: 0 }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.slots.is_empty()
    }

    pub(crate) fn is_full(&self) -> bool {
        self.slots.len().max(self.outcomes.len()) >= MAX_DEPTH
    }

    /// The memory that its requests and replies take.
    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    /// Adds a request of `size` bytes. Nothing starts before the next `poll`, so that a burst of
    /// commands on one key goes as one operation.
    pub(crate) fn push(&mut self, plan: Plan, size: usize, protocol: Protocol, now: Instant) {
        let Plan { command, work } = plan;
        let more = work.as_ref().map_or_else(Reply::size, |work| work.keys.len() * OVERHEAD);
        let reply = work.map(|work| {
            for key in work.keys {
                let id = self.answered + self.outcomes.len() as StepId;
                let refusal = self.lanes.push(key, id, work.action.clone()).err();
                self.outcomes.push_back(refusal.map(Err));
            }
            (work.gather, work.keys.len())
        });
        let bytes = size + more + OVERHEAD;
        self.bytes += bytes;
        self.slots.push_back(Slot { command, reply, protocol, bytes, began: now });
    }

    /// Drives the steps. A value's size is known only once it has been read, so one that would
    /// take the pipeline past `room` bytes is dropped for an error.
    pub(crate) fn poll(&mut self, cx: &mut Context, room: usize) {
        self.lanes.poll(cx, |id, could_write, mut outcome| {
            if matches!(&outcome, Ok(Reply::Bulk(value)) if self.bytes + value.len() > room) {
                let cause = "the gateway has no memory left for the reply".into();
                outcome = Err(Failure { outcome_unknown: could_write, cause });
            }
            self.bytes += size(&outcome);
            self.outcomes[(id - self.answered) as usize] = Some(outcome);
        });
    }

    /// Encodes the replies whose turn has come.
    pub(crate) fn answer(&mut self, output: &mut Vec<u8>, metrics: &Metrics, now: Instant) {
        self.known += self.outcomes.range(self.known..).take_while(|step| step.is_some()).count();
        while let Some(slot) = self.slots.pop_front_if(|slot| {
            slot.reply.as_ref().map_or(true, |(_, steps)| *steps <= self.known)
        }) {
            self.bytes -= slot.bytes;
            let outcome = match slot.reply {
                Ok((gather, steps)) => self.gather(gather, steps),
                Err(reply) => Ok(reply),
            };
            metrics.record(slot.command, &outcome, now - slot.began);
            outcome.unwrap_or_else(Failure::into_reply).encode(slot.protocol, output);
        }
        if self.slots.is_empty() && self.outcomes.capacity().max(self.slots.capacity()) > KEPT_DEPTH
        {
            self.slots.shrink_to(KEPT_DEPTH);
            self.outcomes.shrink_to(KEPT_DEPTH);
            self.lanes.shrink_to(KEPT_DEPTH);
        }
    }

    /// Call when the peer has been sent every encoded reply, and all that it sent has been read.
    pub(crate) fn caught_up(&mut self) {
        self.lanes.lift_fences(self.answered);
    }

    fn gather(&mut self, gather: Gather, steps: usize) -> Outcome {
        self.known -= steps;
        self.answered += steps as StepId;
        let mut outcomes = (0..steps).filter_map(|_| {
            self.outcomes.pop_front().flatten().inspect(|outcome| self.bytes -= size(outcome))
        });
        if let Gather::Only = gather {
            return outcomes.next().expect("the command's step is known");
        }
        let (mut replies, mut worst) = (Vec::with_capacity(steps), None::<Failure>);
        for outcome in outcomes {
            match outcome {
                Ok(reply) => replies.push(reply),
                Err(failure) if failure.outcome_unknown || worst.is_none() => worst = Some(failure),
                Err(_) => {}
            }
        }
        let count = replies.iter().filter(|reply| **reply == Reply::Integer(1)).count();
        match (worst, gather) {
            (None, Gather::List) => Ok(Reply::Array(replies)),
            (None, _) => Ok(Reply::Integer(count as i64)),
            (Some(Failure { cause, .. }), Gather::Deleted) if count > 0 => Err(Failure {
                outcome_unknown: true,
                cause: format!("{count} of {steps} keys were deleted, and for another {cause}")
                    .into(),
            }),
            (Some(failure), _) => Err(failure),
        }
    }
}

/// A failure's cause is shared by the steps of one operation, and is not counted.
fn size(outcome: &Outcome) -> usize {
    outcome.as_ref().map_or(0, Reply::size)
}
