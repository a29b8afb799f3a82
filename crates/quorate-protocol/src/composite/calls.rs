//! The operations that an executor's tasks have started, and the window through which they reach the client.
//!
//! Each group has an equal share of the window, so one that stalls holds up no other. Calls wait for
//! it in order.

use std::collections::{BTreeMap, VecDeque};

use futures_channel::oneshot;

use crate::client::{Cause, Failure, Operation, Success};
use crate::envelope::{Envelope, Space};
use crate::map::{GroupId, Layout};
use crate::record::Id;
use crate::time::Micros;

/// The calls in flight aim at this many bytes, judging by the values that recent ones found.
const BYTES: usize = 16 << 20;
/// What a value counts as until one has been found.
const FIRST_GUESS: usize = 64 << 10;

pub(super) type Ended = Result<Success, Failure>;

pub(super) struct Call {
    pub(super) id: Id,
    pub(super) operation: Operation,
    pub(super) deadline: Micros,
    /// How far a line that moves may put off the deadline of an update.
    pub(super) latest: Micros,
    pub(super) caller: oneshot::Sender<Ended>,
}

/// A call's place in the window.
#[derive(Clone, Copy)]
pub(super) struct Permit {
    group: GroupId,
    may_write: bool,
}

/// What a task needs of a group. One whose disks hang still serves reads.
#[derive(Clone, Copy)]
pub(super) enum Need {
    Reads,
    Writes,
}

/// What the window knows of one group.
#[derive(Default)]
struct Lane {
    /// Validations go first, since their commits wait for them with a key's turn.
    urgent: VecDeque<Call>,
    held: VecDeque<Call>,
    running: usize,
    /// Since when calls have waited for the group with no answer.
    unanswered_since: Option<Micros>,
    /// How many of the running calls may write, and since when such calls have waited with none saved.
    writing: usize,
    unsaved_since: Option<Micros>,
    /// Whether one has gone unanswered since the last was saved.
    has_failed_write: bool,
}

pub(super) struct Calls {
    /// Without one, all keys count as being in one group.
    layout: Option<Layout>,
    operations: usize,
    value_bytes: Option<usize>,
    lanes: BTreeMap<GroupId, Lane>,
    /// Calls that take no place, such as commits.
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

    pub(super) fn unanswered_since(&self, group: GroupId, need: Need) -> Option<Micros> {
        let lane = self.lanes.get(&group)?;
        let unsaved = lane.unsaved_since.filter(|_| matches!(need, Need::Writes));
        lane.unanswered_since.into_iter().chain(unsaved).min()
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

    pub(super) fn push(&mut self, call: Call) {
        let lane = self.lanes.entry(self.group_of(&call.id)).or_default();
        let queue = match &call.operation {
            Operation::Admitted(inner) if matches!(**inner, Operation::Get) => &mut lane.urgent,
            Operation::Admitted(_) => return self.passing.push(call),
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
                && let Some(call) = lane.urgent.pop_front().or_else(|| lane.held.pop_front())
            {
                if !matches!(call.operation, Operation::Get) || !call.caller.is_canceled() {
                    (lane.running, room) = (lane.running + 1, room - 1);
                    lane.unanswered_since.get_or_insert(now);
                    let may_write = matches!(call.operation, Operation::Overdraw(..));
                    if may_write {
                        lane.writing += 1;
                        lane.unsaved_since.get_or_insert(now);
                    }
                    calls.push((call, Some(Permit { group, may_write })));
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
    pub(super) fn ended(&mut self, now: Micros, permit: Permit, result: &Ended) {
        let lane = self.lanes.entry(permit.group).or_default();
        lane.running -= 1;
        lane.writing -= usize::from(permit.may_write);
        let cause = result.as_ref().err().map(|failure| &failure.cause);
        let is_answered = !matches!(
            cause,
            Some(Cause::Deadline { .. } | Cause::Unavailable { .. } | Cause::Overloaded)
        );
        if is_answered {
            lane.unanswered_since = (lane.running > 0).then_some(now);
        }
        // An update that writes nothing needs no disk, and so says nothing of the others.
        let is_saved = result.as_ref().is_ok_and(|success| success.certificate.is_some());
        lane.has_failed_write =
            !is_saved && (lane.has_failed_write || permit.may_write && !is_answered);
        if is_saved || lane.writing == 0 && !lane.has_failed_write {
            lane.unsaved_since = (lane.writing > 0).then_some(now);
        }
        let Ok(Success { found, .. }) = result else { return };
        let found = found.as_deref().unwrap_or_default();
        if Envelope::decode(found).is_none_or(|it| it.space == Space::User) {
            let mean = self.value_bytes.map(|mean| (7 * mean + found.len()) / 8);
            self.value_bytes = mean.or(Some(found.len()));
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
