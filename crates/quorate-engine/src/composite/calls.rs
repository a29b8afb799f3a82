//! The operations that an executor's tasks have started, and the window through which they reach the client.
//!
//! Each group has an equal share of the window, so one that stalls holds up no other. Calls wait for
//! it in order.

use std::collections::{BTreeMap, VecDeque};

use futures_channel::oneshot;

use crate::client::{Cause, Failure, Operation, Success};
use quorate_protocol::map::{GroupId, Layout};
use quorate_protocol::record::Id;
use quorate_protocol::time::Micros;

/// The calls in flight aim at this many bytes, judging by the values that recent ones found.
pub(super) const BYTES: usize = 16 << 20;
/// What a value counts as until one has been found.
const FIRST_GUESS: usize = 64 << 10;

pub(super) type Ended = Result<Success, Failure>;

pub(super) struct Call {
    pub(super) id: Id,
    pub(super) operation: Operation,
    pub(super) deadline: Micros,
    /// How far a line that moves may put off the deadline of an update.
    pub(super) latest: Micros,
    /// Whether it is [admitted](Operation::Admitted) once it has a place here.
    pub(super) is_admitted: bool,
    pub(super) caller: oneshot::Sender<Ended>,
}

/// A call's place in the window.
#[derive(Clone, Copy)]
pub(super) struct Permit {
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
        let (layout, value_bytes, lanes, passing) = Default::default();
        let (operations, next_deadline) = (usize::MAX, Micros::MAX);
        Self { layout, operations, value_bytes, lanes, passing, next_deadline }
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

    pub(super) fn push(&mut self, mut call: Call) {
        let lane = self.lanes.entry(self.group_of(&call.id)).or_default();
        let queue = match &call.operation {
            Operation::Admitted(inner) if matches!(**inner, Operation::Get) => &mut lane.urgent,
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

    /// Gives the calls that may begin, each with its place if it takes one. It fails those that are
    /// still held at their deadlines.
    pub(super) fn take(&mut self, now: Micros) -> Vec<(Call, Option<Permit>)> {
        let mut calls = Vec::from_iter(self.passing.drain(..).map(|call| (call, None)));
        let (share, mut room) = (self.share(), self.room());
        for (&group, lane) in &mut self.lanes {
            while lane.running < share
                && room > 0
                && let Some(mut call) = lane.urgent.pop_front().or_else(|| lane.held.pop_front())
            {
                if !matches!(call.operation, Operation::Get) || !call.caller.is_canceled() {
                    (lane.running, room) = (lane.running + 1, room - 1);
                    let is_sample = !matches!(call.operation, Operation::Admitted(_));
                    if call.is_admitted && is_sample {
                        call.operation = Operation::Admitted(Box::new(call.operation));
                    }
                    calls.push((call, Some(Permit { group, is_sample })));
                }
            }
        }
        if self.next_deadline <= now || self.is_empty() {
            self.fail_overdue(now);
        }
        calls
    }

    fn fail_overdue(&mut self, now: Micros) {
        self.next_deadline = Micros::MAX;
        for (&group, lane) in &mut self.lanes {
            for queue in [&mut lane.urgent, &mut lane.held] {
                for call in std::mem::take(queue) {
                    if now < call.deadline {
                        self.next_deadline = self.next_deadline.min(call.deadline);
                        queue.push_back(call);
                    } else {
                        let cause = Cause::Deadline { group, unanswered: Vec::new() };
                        _ = call.caller.send(Err(Failure { outcome_unknown: false, cause }));
                    }
                }
            }
        }
    }

    /// Frees the place of a call that has ended.
    pub(super) fn ended(&mut self, permit: Permit, result: &Ended) {
        self.lanes.entry(permit.group).or_default().running -= 1;
        if let (Ok(success), true) = (result, permit.is_sample) {
            let mean = self.value_bytes.map(|mean| (7 * mean + success.bytes_read()) / 8);
            self.value_bytes = mean.or(Some(success.bytes_read()));
        }
    }

    /// When [`Calls::take`] has something to do.
    pub(super) fn next_wake(&self) -> Option<Micros> {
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
