//! A connection's unanswered steps, in order. A step is one command's action on one key.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::ops::{Index, IndexMut};
use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use quorate_client::Provenance;
use tokio::time::Instant;

use crate::action::{Action, Method};
use crate::batch::Batch;
use crate::order::{Blocker, Reach, Received, Ticket};
use crate::reading::Reading;
use crate::resp::Reply;
use crate::shortage::Shortage;
use crate::store::Failure;

/// Numbers a connection's steps from 0.
pub(crate) type StepId = u64;

pub(crate) type Outcome = Result<Reply, Failure>;

pub(crate) struct Step {
    pub(crate) key: Bytes,
    /// The key's hash. Keys that share one share a lane, which only makes them take turns.
    pub(crate) lane: u64,
    pub(crate) action: Action,
    pub(crate) arrived: Instant,
    /// Whether its action or its call may change the key.
    pub(crate) may_write: bool,
    /// When the gateway received it, if it may write.
    pub(crate) received: Received,
    /// Which earlier writes its action or its call ends.
    pub(crate) reach: Option<Reach>,
    /// What it last waited for.
    pub(crate) blocker: Option<Blocker>,
    /// Whether it is a write that may wait out a stall of the cluster.
    pub(crate) is_patient: bool,
    /// Whether it reads the clocks first. An update need not, unless a transaction is to carry it.
    pub(crate) needs_time: bool,
    /// The clocks, if they were read for it or for a step just before it, after both had arrived.
    pub(crate) reading: Option<Arc<Reading>>,
    /// The step behind it in its lane.
    pub(crate) next: Option<StepId>,
    pub(crate) state: State,
    /// Whether it was sent before its sender could know that a write of its key had an unknown outcome.
    pub(crate) is_fenced: bool,
    /// Whether a full namespace has refused a write that it shared. The next one is its own.
    pub(crate) writes_alone: bool,
    /// Present if a write of its key has been refused by itself since it arrived.
    pub(crate) shortage: Option<Arc<Shortage>>,
    /// That of the value that it read.
    pub(crate) provenance: Option<Provenance>,
    /// The length of that value.
    pub(crate) found_bytes: usize,
    /// A write's place in the gateway's line.
    pub(crate) ticket: Option<Box<Ticket>>,
}

impl Step {
    /// The operation that it needs next.
    pub(crate) fn method(&self) -> Method {
        let lacks_time = self.needs_time && self.reading.is_none();
        if lacks_time { Method::Clock } else { self.action.method() }
    }
}

pub(crate) enum State {
    /// It has not started, or it rides on the operation of a step ahead of it.
    Waiting,
    Running(Run),
    Ended(Outcome),
}

/// An operation in flight.
pub(crate) struct Run {
    /// The last step of the lane that it serves.
    pub(crate) last: StepId,
    pub(crate) method: Method,
    /// The steps before this one belonged to the oldest command when it began.
    pub(crate) oldest_end: StepId,
    /// Present if the replies' room had to be reserved before a write.
    pub(crate) batch: Option<Arc<Batch>>,
    pub(crate) began: Instant,
    /// When its timeout ends.
    pub(crate) due: Instant,
    /// The same, unless it is patient.
    pub(crate) deadline: Instant,
}

#[derive(Default)]
pub(crate) struct Steps {
    all: VecDeque<Step>,
    /// The id of the first in `all`.
    first: StepId,
    /// How many at the front are known to have ended.
    ended: usize,
    /// The last step of each lane. Those that have been answered are swept out together, which
    /// misses the cache less than removing each.
    tails: HashMap<u64, StepId>,
    reply_bytes: usize,
    /// Whether a write has failed through no fault of its own, since it last had no steps.
    has_lost_write: bool,
}

impl Steps {
    pub(crate) fn ids(&self) -> std::ops::Range<StepId> {
        self.first..self.first + self.all.len() as StepId
    }

    pub(crate) fn len(&self) -> usize {
        self.all.len()
    }

    pub(crate) fn capacity(&self) -> usize {
        self.all.capacity()
    }

    /// The memory that the replies of the ended steps take.
    pub(crate) fn reply_bytes(&self) -> usize {
        self.reply_bytes
    }

    pub(crate) fn has_lost_write(&self) -> bool {
        self.has_lost_write
    }

    pub(crate) fn lane_of(&self, key: &[u8]) -> u64 {
        self.hasher().hash_one(key)
    }

    /// What gives each key its lane.
    pub(crate) fn hasher(&self) -> &foldhash::fast::RandomState {
        self.tails.hasher()
    }

    /// Adds a step. Returns whether it is the first of its lane.
    pub(crate) fn push(&mut self, step: Step) -> bool {
        let (id, lane) = (self.ids().end, step.lane);
        self.has_lost_write &= !self.all.is_empty();
        self.all.push_back(step);
        if self.tails.len() > 2 * self.all.len() + 16 {
            self.sweep();
        }
        let ahead = self.tails.insert(lane, id).filter(|ahead| *ahead >= self.first);
        let ahead = ahead.map(|ahead| &mut self[ahead]);
        let ahead = ahead.filter(|ahead| !matches!(ahead.state, State::Ended(_)));
        ahead.map(|ahead| ahead.next = Some(id)).is_none()
    }

    fn sweep(&mut self) {
        self.tails.retain(|_, tail| *tail >= self.first);
    }

    /// The steps of a lane, from `id` on.
    pub(crate) fn lane(&self, id: StepId) -> impl Iterator<Item = (StepId, &Step)> {
        std::iter::successors(Some(id), |&id| self[id].next).map(|id| (id, &self[id]))
    }

    /// Takes the step's operation, if the step is still here and has one that `is_wanted`.
    pub(crate) fn take_run(&mut self, id: StepId, is_wanted: impl Fn(&Run) -> bool) -> Option<Run> {
        let state = &mut self.all.get_mut(id.checked_sub(self.first)? as usize)?.state;
        if !matches!(state, State::Running(run) if is_wanted(run)) {
            return None;
        }
        let State::Running(run) = std::mem::replace(state, State::Waiting) else { return None };
        Some(run)
    }

    /// Ends the first step of a lane, and returns the next.
    pub(crate) fn end(&mut self, id: StepId, outcome: Outcome) -> Option<StepId> {
        self.reply_bytes += size(&outcome);
        if let Err(failure) = &outcome {
            self.has_lost_write |= failure.halts() && self[id].may_write;
        }
        let step = &mut self[id];
        (step.state, step.ticket) = (State::Ended(outcome), None);
        step.next
    }

    /// Frees the reply of a step that has one.
    pub(crate) fn drop_reply(&mut self, id: StepId) {
        if let State::Ended(Ok(reply)) = &mut self[id].state {
            let freed = std::mem::replace(reply, Reply::Null).size();
            self.reply_bytes = self.reply_bytes + Reply::Null.size() - freed;
        }
    }

    /// Whether the first `count` steps have all ended.
    pub(crate) fn have_ended(&mut self, count: usize) -> bool {
        while self.ended < count && matches!(self.all[self.ended].state, State::Ended(_)) {
            self.ended += 1;
        }
        self.ended >= count
    }

    /// Takes the first step's outcome, once [`Self::have_ended`] has covered it.
    pub(crate) fn pop(&mut self) -> Outcome {
        let Some(State::Ended(outcome)) = self.all.pop_front().map(|step| step.state) else {
            panic!("the first step has not ended")
        };
        (self.first, self.ended) = (self.first + 1, self.ended - 1);
        self.reply_bytes -= size(&outcome);
        outcome
    }

    pub(crate) fn shrink_to(&mut self, steps: usize) {
        self.all.shrink_to(steps);
        self.sweep();
        self.tails.shrink_to(steps);
    }
}

/// A failure's cause is shared by the steps of one operation, and is not counted.
pub(crate) fn size(outcome: &Outcome) -> usize {
    outcome.as_ref().map_or(0, Reply::size)
}

impl Index<StepId> for Steps {
    type Output = Step;

    fn index(&self, id: StepId) -> &Step {
        &self.all[(id - self.first) as usize]
    }
}

impl IndexMut<StepId> for Steps {
    fn index_mut(&mut self, id: StepId) -> &mut Step {
        &mut self.all[(id - self.first) as usize]
    }
}
