//! The operations that an executor's tasks have started, and the window through which they reach the client.
//!
//! Each group has an equal share of the window, so one that stalls holds up no other. Calls wait for
//! it in order.

use std::collections::{BTreeMap, VecDeque};
use std::rc::{Rc, Weak};
use std::task::{Context, Poll, Waker};

use super::column::Column;
use crate::client::{Cause, Decision, Failure, Operation, Success, Turn};
use quorate_protocol::formats::write::Link;
use quorate_protocol::map::{GroupId, Layout};
use quorate_protocol::record::Id;
use quorate_protocol::slab::Slab;
use quorate_protocol::time::Micros;

/// The calls in flight aim at this many bytes, judging by the values that recent ones found.
const BYTES: usize = 16 << 20;
/// What a value counts as until one has been found.
const FIRST_GUESS: usize = 64 << 10;

pub(super) type Ended = Result<Success, Failure>;

/// A write's function that stays on the executor's thread.
pub(super) trait Decide {
    fn decide(self: Rc<Self>, turn: &Turn) -> Decision;

    /// See [`Host::consent`](crate::client::Host::consent).
    fn consent(self: Rc<Self>, _: &Link) -> Poll<bool> {
        Poll::Ready(false)
    }
}

/// Who decides what a hosted write writes.
#[derive(Clone)]
pub(super) enum Decider {
    None,
    Function(Rc<dyn Decide>),
    /// It is also told when this key's write ends.
    Column(Rc<dyn Column>, Id),
    /// It is the read with this number among [several](super::column::read_all), and this takes its result.
    Reader(Weak<dyn Fn(usize, Ended)>, usize),
    /// Its column has given up the turn.
    Left,
}

/// An operation, from its start until it has ended and its task has left it.
pub(super) struct Slot {
    pub(super) decider: Decider,
    pub(super) waker: Option<Waker>,
    pub(super) is_left: bool,
    /// The length of the plaintext that its function was last shown.
    pub(super) bytes_shown: usize,
    has_ended: bool,
    permit: Option<Permit>,
    result: Option<Box<Ended>>,
}

impl Slot {
    /// Whether its operation is a read for which nobody waits.
    fn is_unwanted(&self, operation: &Operation) -> bool {
        matches!(operation, Operation::Get) && self.is_left
            || matches!(&self.decider, Decider::Reader(it, _) if it.strong_count() == 0)
    }

    /// Gives its result, once.
    pub(super) fn poll(&mut self, context: &Context) -> Poll<Ended> {
        if self.result.is_none()
            && !self.waker.as_ref().is_some_and(|it| it.will_wake(context.waker()))
        {
            self.waker = Some(context.waker().clone());
        }
        self.result.take().map_or(Poll::Pending, |result| Poll::Ready(*result))
    }
}

/// An operation that has yet to reach the client.
pub(super) struct Call {
    pub(super) slot: usize,
    pub(super) id: Id,
    pub(super) operation: Operation,
    pub(super) deadline: Micros,
    /// How far a line that moves may put off the deadline of an update.
    pub(super) latest: Micros,
}

/// A call's place in the window.
#[derive(Clone, Copy)]
struct Permit {
    group: GroupId,
    /// Whether the size of what it finds says anything of applications' values.
    is_sample: bool,
}

/// What the window knows of one group.
#[derive(Default)]
struct Lane {
    /// The later steps of work that has begun, such as validation and tidying, which go first.
    urgent: VecDeque<Call>,
    held: VecDeque<Call>,
    running: usize,
}

pub(super) struct Calls {
    pub(super) slots: Slab<Slot>,
    /// The keys whose pending writes have an answer.
    pub(super) woken: Vec<Id>,
    /// Without one, all keys count as being in one group.
    layout: Option<Layout>,
    operations: usize,
    value_bytes: Option<usize>,
    lanes: BTreeMap<GroupId, Lane>,
    /// Calls that take no place, such as the writes of status records.
    passing: Vec<Call>,
    /// No held call's deadline is earlier.
    next_deadline: Micros,
}

impl Calls {
    pub(super) fn new() -> Self {
        let (slots, woken, layout, value_bytes, lanes, passing) = Default::default();
        let (operations, next_deadline) = (usize::MAX, Micros::MAX);
        Self { slots, woken, layout, operations, value_bytes, lanes, passing, next_deadline }
    }

    pub(super) fn set_layout(&mut self, layout: &Layout) {
        self.layout = Some(layout.clone());
    }

    /// It takes a quarter of the client's limit, since a scan or a multi-get may take half.
    pub(super) fn set_limit(&mut self, max_in_flight: usize) {
        self.operations = max_in_flight / 4;
    }

    pub(super) fn group_of(&self, id: &Id) -> GroupId {
        self.layout.as_ref().map_or(0, |layout| layout.group_of(id))
    }

    pub(super) fn groups(&self) -> usize {
        self.layout.as_ref().map_or(1, |layout| layout.groups.len())
    }

    /// Whether the key's group, with so many `more` calls, has so few places left that none should keep one
    /// while it waits for another.
    pub(super) fn is_congested(&self, id: &Id, more: usize) -> bool {
        let wanted = |lane: &Lane| lane.running + lane.urgent.len() + lane.held.len();
        let wanted = self.lanes.get(&self.group_of(id)).map_or(0, wanted);
        wanted + more >= self.share() - self.share() / 4 || self.room() == 0
    }

    /// How many calls each group may have in flight.
    fn share(&self) -> usize {
        let by_bytes = BYTES / self.value_bytes.unwrap_or(FIRST_GUESS).max(1);
        (self.operations.min(by_bytes) / self.groups()).max(1)
    }

    /// How many more calls may begin. It binds only if the limit is less than one for each group.
    fn room(&self) -> usize {
        let running = self.lanes.values().map(|lane| lane.running).sum();
        self.operations.max(1).saturating_sub(running)
    }

    /// Gives the slot for a call that is about to be [pushed](Self::push).
    pub(super) fn open(&mut self, decider: Decider) -> usize {
        let (waker, is_left, bytes_shown, has_ended, permit, result) = Default::default();
        self.slots.insert(Slot { decider, waker, is_left, bytes_shown, has_ended, permit, result })
    }

    /// Nobody waits for the slot's result any longer.
    pub(super) fn leave(&mut self, slot: usize) -> Option<Slot> {
        let own = &mut self.slots[slot];
        (own.is_left, own.waker) = (true, None);
        own.has_ended.then(|| self.slots.remove(slot))
    }

    /// Has a column's write give up its turn once its key is woken. That column is given back.
    pub(super) fn leave_column(&mut self, slot: usize) -> Decider {
        let own = &mut self.slots[slot];
        own.is_left = true;
        std::mem::replace(&mut own.decider, Decider::Left)
    }

    pub(super) fn push(&mut self, mut call: Call) {
        let lane = self.lanes.entry(self.group_of(&call.id)).or_default();
        let queue = match &call.operation {
            Operation::Admitted(inner) if matches!(**inner, Operation::Get | Operation::Check) => {
                &mut lane.urgent
            }
            Operation::Admitted(_) => return self.passing.push(call),
            Operation::Overdraw(_, inner) if matches!(&**inner, Operation::Write(it) if it.longest_hold == 0) =>
            {
                call.operation = Operation::Admitted(Box::new(call.operation));
                &mut lane.urgent
            }
            _ => &mut lane.held,
        };
        self.next_deadline = self.next_deadline.min(call.deadline);
        queue.push_back(call);
    }

    /// Passes on the calls that may begin.
    pub(super) fn take(&mut self, mut submit: impl FnMut(Call)) {
        self.passing.drain(..).for_each(&mut submit);
        let (share, mut room) = (self.share(), self.room());
        for (&group, lane) in &mut self.lanes {
            while lane.running < share
                && room > 0
                && let Some(mut call) = lane.urgent.pop_front().or_else(|| lane.held.pop_front())
            {
                if self.slots[call.slot].is_unwanted(&call.operation) {
                    self.slots.remove(call.slot);
                    continue;
                }
                (lane.running, room) = (lane.running + 1, room - 1);
                let is_sample =
                    !matches!(call.operation, Operation::Admitted(_) | Operation::Check);
                // A column's first keys keep their share of the client's limits until its last is prepared. If the
                // last waited for those limits, the column would wait for itself.
                let decider = &self.slots[call.slot].decider;
                if is_sample && matches!(decider, Decider::Column(..) | Decider::Left) {
                    call.operation = Operation::Admitted(Box::new(call.operation));
                }
                self.slots[call.slot].permit = Some(Permit { group, is_sample });
                submit(call);
            }
        }
        if self.is_empty() {
            self.next_deadline = Micros::MAX;
        }
    }

    /// Takes out the calls that are still held at their deadlines, and gives each one's slot and failure.
    pub(super) fn overdue(&mut self, now: Micros) -> Vec<(usize, Failure)> {
        let mut overdue = Vec::new();
        if now < self.next_deadline {
            return overdue;
        }
        self.next_deadline = Micros::MAX;
        for (&group, lane) in &mut self.lanes {
            for queue in [&mut lane.urgent, &mut lane.held] {
                queue.retain(|call| {
                    if now < call.deadline {
                        self.next_deadline = self.next_deadline.min(call.deadline);
                    } else {
                        let cause = Cause::Deadline { group, unanswered: Vec::new() };
                        overdue.push((call.slot, Failure { outcome_unknown: false, cause }));
                    }
                    now < call.deadline
                });
            }
        }
        overdue
    }

    /// Frees the place of a call that has ended, and wakes its task. If no task waits for the slot, its decider and
    /// the result are given back, since whatever becomes of those may start or leave other calls.
    pub(super) fn end(&mut self, slot: usize, result: Ended) -> Option<(Decider, Ended)> {
        let own = &mut self.slots[slot];
        if let Some(permit) = own.permit {
            self.lanes.entry(permit.group).or_default().running -= 1;
            if let (Ok(success), true) = (&result, permit.is_sample) {
                let bytes = success.bytes_read().max(own.bytes_shown);
                self.value_bytes =
                    Some(self.value_bytes.map_or(bytes, |mean| (7 * mean + bytes) / 8));
            }
        }
        if own.is_left || matches!(own.decider, Decider::Column(..) | Decider::Reader(..)) {
            return Some((self.slots.remove(slot).decider, result));
        }
        (own.has_ended, own.result) = (true, Some(result.into()));
        own.waker.iter().for_each(Waker::wake_by_ref);
        None
    }

    /// When [`Calls::take`] has something to do.
    pub(super) fn next_wake(&self) -> Option<Micros> {
        if !self.woken.is_empty() || !self.passing.is_empty() {
            return Some(0);
        }
        let (share, mut waiting) = (self.share(), self.waiting().peekable());
        waiting.peek()?;
        let may_begin = self.room() > 0 && waiting.any(|lane| lane.running < share);
        Some(if may_begin { 0 } else { self.next_deadline })
    }

    /// Whether no call is held.
    pub(super) fn is_empty(&self) -> bool {
        self.waiting().next().is_none()
    }

    fn waiting(&self) -> impl Iterator<Item = &Lane> {
        self.lanes.values().filter(|lane| !lane.urgent.is_empty() || !lane.held.is_empty())
    }
}
