//! A connection's unanswered commands, in order, and which of them wait for which.
//!
//! Each is one *step*. A step follows the last earlier one in each of its *lanes*, and is *ready* once those have
//! ended. An ordered connection has one lane. Any other has one for each key.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::ops::{Index, IndexMut, Range};
use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use quorate_commands::Gather;
use smallvec::SmallVec;
use tokio::time::Instant;

use crate::action::{Action, Method, Reads};
use crate::batch::Batch;
use crate::call::Call;
use crate::deadlines::Terms;
use crate::order::{Reach, Received, Ticket};
use crate::outcome::{Outcome, size};
use crate::reading::Reading;
use crate::resp::Protocol;
use crate::shortage::Shortage;
use crate::transaction::Transaction;
use crate::window::Size;

/// Numbers a connection's steps from 0.
pub(crate) type StepId = u64;

pub(crate) struct Step {
    pub(crate) slot: Slot,
    pub(crate) terms: Terms,
    /// When the gateway received it, if it may write.
    pub(crate) received: Received,
    /// How many of the steps that it follows have yet to end.
    pub(crate) missing: u32,
    /// The operation that it has started.
    pub(crate) run: Option<Run>,
    pub(crate) task: Task,
}

/// What its reply needs.
pub(crate) struct Slot {
    /// Its place in the table of commands.
    pub(crate) command: Option<u16>,
    /// For an `EXEC`, how many commands were queued.
    pub(crate) queued: Option<u32>,
    /// Whether its caller could mistake the error of an unknown outcome.
    pub(crate) must_resolve: bool,
    /// Whether its caller survives a close, but not the error of a gateway that stops.
    pub(crate) insists: bool,
    /// Whether the gateway has made it up, so that it gets no reply.
    pub(crate) is_hidden: bool,
    pub(crate) protocol: Protocol,
    /// What makes its reply from its task's.
    pub(crate) gather: Gather,
    pub(crate) keys: u32,
    pub(crate) bytes: u32,
    pub(crate) began: Instant,
}

pub(crate) enum Task {
    Key(OnKey),
    Call(Box<Join>),
    Ended(Outcome),
}

/// An action on one key.
pub(crate) struct OnKey {
    pub(crate) key: Bytes,
    pub(crate) action: Action,
    /// The step that follows it.
    pub(crate) next: Option<StepId>,
    /// A write's place in the gateway's line.
    pub(crate) ticket: Option<Box<Ticket>>,
    /// Whether it reads the clocks first. An update need not, since it is given the times.
    pub(crate) needs_time: bool,
    /// The clocks, if they were read for it or for a step just before it, after both had arrived.
    pub(crate) reading: Option<Arc<Reading>>,
    /// Whether a full namespace has refused a write that it shared. The next one is its own.
    pub(crate) writes_alone: bool,
    /// Present if a write of its key has been refused by itself since it arrived.
    pub(crate) shortage: Option<Arc<Shortage>>,
}

/// A call, which may use several keys.
pub(crate) struct Join {
    /// Taken when it starts, unless it may have to run again.
    pub(crate) call: Option<Call>,
    pub(crate) parts: Vec<Part>,
    /// The steps that follow it.
    pub(crate) next: SmallVec<[StepId; 2]>,
    /// How many values it is sure to read.
    pub(crate) values: usize,
    pub(crate) reads: Reads,
    pub(crate) carried: Carried,
}

/// A call's use of one key.
pub(crate) struct Part {
    pub(crate) key: Bytes,
    /// Which earlier writes it ends.
    pub(crate) reach: Option<Reach>,
    /// Present if it may write the key.
    pub(crate) ticket: Option<Ticket>,
}

/// The earlier steps that a transaction runs ahead of its own commands.
#[derive(Default)]
pub(crate) struct Carried {
    /// Those of each lane are in order.
    pub(crate) steps: Vec<StepId>,
    /// Whether it has failed, so that the call must run alone.
    pub(crate) has_failed: bool,
    /// Whether the steps were given up while the call ran on.
    pub(crate) is_answered: bool,
}

/// An operation in flight.
pub(crate) struct Run {
    pub(crate) method: Method,
    pub(crate) serves: Serves,
    /// Whether its step was the oldest when it began, and the peer was ready for its reply.
    pub(crate) is_oldest: bool,
    /// Whether it may go on past its timeout.
    pub(crate) is_patient: bool,
    pub(crate) began: Instant,
    /// When its timeout ends.
    pub(crate) due: Instant,
}

pub(crate) enum Serves {
    /// The steps of one key up to this one. With a batch, the replies' room is reserved before any write.
    Key(StepId, Option<Arc<Batch>>),
    /// Its own call.
    Call(Size),
    Wave(Box<Wave>),
    /// No command. It ends an earlier write of unknown outcome.
    Remedy,
}

/// The steps that share one transaction, in order.
pub(crate) struct Wave {
    pub(crate) members: Vec<StepId>,
    pub(crate) size: Size,
}

impl OnKey {
    /// The operation that it needs next.
    pub(crate) fn method(&self) -> Method {
        let lacks_time = self.needs_time && self.reading.is_none();
        if lacks_time { Method::Clock } else { self.action.method() }
    }
}

impl Step {
    pub(crate) fn on_key(&self) -> Option<&OnKey> {
        if let Task::Key(it) = &self.task { Some(it) } else { None }
    }

    pub(crate) fn join(&self) -> Option<&Join> {
        if let Task::Call(it) = &self.task { Some(it) } else { None }
    }

    pub(crate) fn transaction(&self) -> Option<&Transaction> {
        if let Call::Transact(it) = self.join()?.call.as_ref()? { Some(it) } else { None }
    }

    /// Whether it may change a value, which a settle does not.
    pub(crate) fn may_change(&self) -> bool {
        self.terms.may_write && self.on_key().is_none_or(|it| it.action != Action::Settle)
    }

    pub(crate) fn reads(&self) -> Reads {
        match &self.task {
            Task::Key(it) => it.action.reads().into(),
            Task::Call(it) => it.reads,
            Task::Ended(_) => Reads::Nothing,
        }
    }

    pub(crate) fn has_ended(&self) -> bool {
        matches!(self.task, Task::Ended(_))
    }

    pub(crate) fn method(&self) -> Method {
        self.on_key().map_or(Method::Call, OnKey::method)
    }

    /// The steps that follow it.
    pub(crate) fn next(&self) -> &[StepId] {
        match &self.task {
            Task::Key(it) => it.next.as_slice(),
            Task::Call(it) => &it.next,
            Task::Ended(_) => &[],
        }
    }

    /// Its keys, and which earlier writes it ends by writing each.
    pub(crate) fn keys(&self) -> impl Iterator<Item = (&Bytes, Option<Reach>)> {
        let parts = self.join().into_iter().flat_map(|it| &it.parts).map(|it| (&it.key, it.reach));
        self.on_key().map(|it| (&it.key, it.action.reach())).into_iter().chain(parts)
    }

    pub(crate) fn tickets(&mut self) -> impl Iterator<Item = &mut Ticket> {
        let (own, parts) = match &mut self.task {
            Task::Key(it) => (it.ticket.as_deref_mut(), &mut [][..]),
            Task::Call(it) => (None, &mut it.parts[..]),
            Task::Ended(_) => (None, &mut [][..]),
        };
        own.into_iter().chain(parts.iter_mut().flat_map(|it| &mut it.ticket))
    }
}

#[derive(Default)]
pub(crate) struct Steps {
    all: VecDeque<Step>,
    /// The id of the first in `all`.
    first: StepId,
    /// How many have not ended.
    live: usize,
    /// The steps from this one on have not been offered as ready.
    unseen: StepId,
    /// The earlier ones that have become ready since, in order. Some may have ended again.
    ready: VecDeque<StepId>,
    is_one_lane: bool,
    /// The last step of each lane. Those that have ended are swept out together, which misses the cache less than
    /// removing each.
    tails: HashMap<u64, StepId>,
    /// A step that came when all others had ended. It is left out of `tails` until another comes.
    lone: Option<StepId>,
    reply_bytes: usize,
}

impl Steps {
    pub(crate) fn new(is_one_lane: bool) -> Self {
        Self { is_one_lane, all: VecDeque::with_capacity(1), ..Self::default() }
    }

    pub(crate) fn ids(&self) -> Range<StepId> {
        self.first..self.first + self.all.len() as StepId
    }

    pub(crate) fn len(&self) -> usize {
        self.all.len()
    }

    pub(crate) fn live(&self) -> usize {
        self.live
    }

    pub(crate) fn prefetch(&self) {
        crate::cache::prefetch_bytes(self.all.as_slices().0, size_of::<Step>());
    }

    pub(crate) fn capacity(&self) -> usize {
        self.all.capacity()
    }

    /// The memory that the replies of the ended steps take.
    pub(crate) fn reply_bytes(&self) -> usize {
        self.reply_bytes
    }

    /// Keys that share a hash share a lane, which only makes them take turns.
    pub(crate) fn hasher(&self) -> &foldhash::fast::RandomState {
        self.tails.hasher()
    }

    /// A step that has not been answered.
    pub(crate) fn get(&self, id: StepId) -> Option<&Step> {
        self.all.get(id.checked_sub(self.first)? as usize)
    }

    pub(crate) fn push(&mut self, step: Step) {
        let (id, ended) =
            (self.ids().end, if let Task::Ended(it) = &step.task { Some(size(it)) } else { None });
        self.all.push_back(step);
        if let Some(bytes) = ended {
            self.reply_bytes += bytes;
            return;
        }
        self.live += 1;
        if self.live == 1 {
            self.lone = Some(id);
            return;
        }
        if self.tails.len() > 2 * self.all.len() + 16 {
            self.sweep();
        }
        self.lone.take().into_iter().chain([id]).for_each(|id| self.link(id));
    }

    /// Puts a step at the end of its lanes. A call that names no key has the empty key's.
    fn link(&mut self, id: StepId) {
        let lane = |key: &[u8]| self.hasher().hash_one(key);
        match &self[id].task {
            _ if self.is_one_lane => self.append(0, id),
            Task::Key(it) => self.append(lane(&it.key), id),
            Task::Call(it) if !it.parts.is_empty() => {
                let lanes = Vec::from_iter(it.parts.iter().map(|it| lane(&it.key)));
                lanes.into_iter().for_each(|lane| self.append(lane, id));
            }
            _ => self.append(lane(b""), id),
        }
    }

    fn append(&mut self, lane: u64, id: StepId) {
        let Some(ahead) = self.tails.insert(lane, id).filter(|it| (self.first..id).contains(it))
        else {
            return;
        };
        match &mut self[ahead].task {
            Task::Key(it) => it.next = Some(id),
            Task::Call(it) if it.next.last() != Some(&id) => it.next.push(id),
            _ => return,
        }
        self[id].missing += 1;
    }

    fn sweep(&mut self) {
        self.tails.retain(|_, tail| *tail >= self.first);
    }

    /// Whether [`Self::take_ready`] may give a step.
    pub(crate) fn may_have_ready(&self) -> bool {
        self.live > 0 && (!self.ready.is_empty() || self.unseen < self.ids().end)
    }

    /// The oldest step that is ready and has nothing in flight. It is given once, unless it is [resumed](Self::resume).
    pub(crate) fn take_ready(&mut self) -> Option<StepId> {
        let is_ready = |it: &Step| it.missing == 0 && !it.has_ended() && it.run.is_none();
        while let Some(id) = self.ready.pop_front() {
            if self.get(id).is_some_and(is_ready) {
                return Some(id);
            }
        }
        let found = (self.unseen.max(self.first)..self.ids().end).find(|id| is_ready(&self[*id]));
        self.unseen = found.map_or(self.ids().end, |id| id + 1);
        found
    }

    pub(crate) fn resume(&mut self, id: StepId) {
        if id < self.unseen {
            self.ready.insert(self.ready.partition_point(|it| *it < id), id);
        }
    }

    /// Notes that a step waits for one step fewer.
    pub(crate) fn release(&mut self, id: StepId) {
        self[id].missing -= 1;
        if self[id].missing == 0 {
            self.resume(id);
        }
    }

    /// The actions that follow each other in a lane, from `id` to the next call.
    pub(crate) fn lane(&self, id: StepId) -> impl Iterator<Item = (StepId, &OnKey)> {
        let at = |id| Some((id, self[id].on_key()?));
        std::iter::successors(at(id), move |(_, step)| at(step.next?))
    }

    pub(crate) fn on_key(&self, id: StepId) -> &OnKey {
        self[id].on_key().expect("it is an action")
    }

    pub(crate) fn on_key_mut(&mut self, id: StepId) -> &mut OnKey {
        let Task::Key(it) = &mut self[id].task else { panic!("it is an action") };
        it
    }

    pub(crate) fn join_mut(&mut self, id: StepId) -> &mut Join {
        let Task::Call(it) = &mut self[id].task else { panic!("it is a call") };
        it
    }

    /// Ends a step, all of whose earlier ones in its lanes have ended.
    pub(crate) fn end(&mut self, id: StepId, outcome: Outcome) {
        (self.reply_bytes, self.live) = (self.reply_bytes + size(&outcome), self.live - 1);
        match std::mem::replace(&mut self[id].task, Task::Ended(outcome)) {
            Task::Key(it) => it.next.into_iter().for_each(|next| self.release(next)),
            Task::Call(it) => it.next.iter().for_each(|next| self.release(*next)),
            Task::Ended(_) => panic!("a step ends once"),
        }
    }

    /// Whether all the steps before this one have ended.
    pub(crate) fn have_ended_before(&self, id: StepId) -> bool {
        (self.first..id).all(|id| self[id].has_ended())
    }

    pub(crate) fn has_reply(&self) -> bool {
        self.all.front().is_some_and(Step::has_ended)
    }

    /// Takes the first step, if it has ended.
    pub(crate) fn pop(&mut self) -> Option<(Slot, Outcome)> {
        let Step { slot, task: Task::Ended(outcome), .. } =
            self.all.pop_front_if(|it| it.has_ended())?
        else {
            unreachable!("it has ended")
        };
        if self.all.is_empty() {
            // A caller that does not pipeline then always uses the ring's first place.
            self.all.clear();
            self.ready.clear();
        }
        (self.first, self.reply_bytes) = (self.first + 1, self.reply_bytes - size(&outcome));
        Some((slot, outcome))
    }

    pub(crate) fn shrink_to(&mut self, steps: usize) {
        self.all.shrink_to(steps);
        self.ready.shrink_to(steps);
        self.sweep();
        self.tails.shrink_to(steps);
    }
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
