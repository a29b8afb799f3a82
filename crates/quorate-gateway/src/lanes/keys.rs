//! The operations on one key, each of which serves all the steps behind its own that can ride on it.

use std::sync::Arc;

use quorate_client::Provenance;

use super::{Lanes, Start, quotas};
use crate::action::{Action, Cell, Method, Value};
use crate::batch::{Batch, Item};
use crate::budget::Account;
use crate::effort::Effort;
use crate::outcome::{Failure, NO_ROOM};
use crate::reading::Reading;
use crate::steps::{OnKey, Serves, StepId};
use crate::store::{Operation, Store};

/// The first and the last of the steps that an operation serves.
type Span = (StepId, StepId);

impl<S: Store> Lanes<S> {
    /// The actions of a lane that follow each other on the key of the `first`.
    pub(super) fn on_same_key(&self, first: StepId) -> impl Iterator<Item = (StepId, &OnKey)> {
        let key = self.steps[first].on_key().map(|it| &it.key);
        self.steps.lane(first).take_while(move |(id, it)| *id == first || Some(&it.key) == key)
    }

    /// Whether the operation of a ready step may be a renewal, which the client runs as a transaction.
    pub(super) fn may_renew(&self, first: StepId) -> bool {
        let mut updates =
            self.on_same_key(first).take_while(|(_, it)| it.method().can_ride_on(Method::Update));
        self.steps[first].method() == Method::Update
            && updates.any(|(_, step)| step.action.may_renew())
    }

    /// Starts the cheapest operation that serves a ready step, with all that can ride on it. Returns how many that serves.
    pub(super) fn run_key(&mut self, id: StepId, may_renew: bool, start: Start) -> usize {
        let first = self.steps.on_key(id);
        let (method, mut due, is_patient) = (first.method(), self.due(id), self.is_patient(id));
        let (mut last, mut size, mut writes) = (id, first.action.size(), !method.is_repeatable());
        let (mut is_timed, mut count) = (writes && first.action.needs_time(), 1);
        for (rider, step) in self.on_same_key(id).skip(1) {
            let terms = self.steps[rider].terms;
            // A step that came after the reading could find a key whose deadline has passed since.
            let shares_reading = step.reading.is_some() == first.reading.is_some();
            // An update is given the times with its key, and they serve the reads behind it too.
            let needed = if is_timed && !terms.may_write { Method::Get } else { step.method() };
            // Only an update serves commands on lists together with others.
            let is_alike = step.action.is_for_lists() == first.action.is_for_lists();
            let can_ride = shares_reading && needed.can_ride_on(method);
            if !can_ride
                || !quotas::may_share(method, first, step)
                || !is_alike && !matches!(method, Method::Update | Method::Clock)
                || self.obstacle(rider, start).is_some()
                || is_patient && terms.may_write && !self.is_patient(rider)
                || method != Method::Clock && self.must_stay_behind(last, rider, start)
            {
                break;
            }
            (last, size, count) = (rider, size.max(step.action.size()), count + 1);
            writes |= !step.method().is_repeatable();
            is_timed |= terms.may_write && step.action.needs_time();
            if terms.may_write || !is_patient {
                due = due.min(self.due(rider));
            }
        }
        let method = if method == Method::Settle && writes { Method::Update } else { method };
        let mut batch = None;
        let mut make_batch = || {
            let items = self.steps.lane(id).take(count).map(|(id, step)| Item {
                action: step.action.clone(),
                is_oldest: start.oldest == Some(id),
                received: self.steps[id].received,
                reach: self.reach(step.action.reach()),
            });
            let must_write = self.unsettled.as_ref().is_some_and(|it| it.has(&first.key));
            let (reading, room) = (first.reading.as_deref().copied(), start.account.reservation());
            let mut new = Batch::new(items.collect(), self.judge(due), must_write, reading, room);
            (new.writes_once, new.shortage) = (first.writes_alone, first.shortage.clone());
            batch.insert(Arc::new(new)).clone()
        };
        let operation = match method {
            Method::Get if first.action.is_for_lists() => Operation::Read(make_batch()),
            Method::Get => Operation::Get,
            Method::Clock => Operation::Clock,
            Method::Settle => Operation::Settle(make_batch()),
            Method::Overwrite => match make_batch() {
                batch if batch.is_blind() => Operation::Overwrite(batch),
                batch => Operation::Update(batch),
            },
            Method::Update => Operation::Update(make_batch()),
            Method::Call => unreachable!("an action is no call"),
        };
        let counts = if may_renew { Method::Call } else { method };
        let serves = Serves::Key(last, batch);
        self.launch(id, (operation, counts, size), serves, (due, is_patient), start);
        if !method.is_repeatable() {
            // An update leaves the gateway's line as it starts.
            self.each((id, last), |lanes, id| {
                let ticket = lanes.steps.on_key_mut(id).ticket.take();
                lanes.starting.extend(ticket);
                true
            });
        }
        if method == Method::Clock { 0 } else { count }
    }

    /// Visits the steps of an operation until `visit` returns false. It may end them.
    pub(super) fn each(
        &mut self,
        (first, last): Span,
        mut visit: impl FnMut(&mut Self, StepId) -> bool,
    ) {
        let mut next = Some(first);
        while let Some(id) = next.filter(|id| *id <= last) {
            next = self.steps.on_key(id).next;
            if !visit(self, id) {
                return;
            }
        }
    }

    pub(super) fn set_time(&mut self, span: Span, reading: Reading) {
        let reading = Arc::new(reading);
        self.each(span, |lanes, id| {
            lanes.steps.on_key_mut(id).reading = Some(reading.clone());
            true
        });
        self.steps.resume(span.0);
    }

    /// Ends the steps whose replies fit. The others wait for another operation.
    pub(super) fn succeed(
        &mut self,
        span @ (first, last): Span,
        (method, is_oldest, batch): (Method, bool, Option<Arc<Batch>>),
        (found, provenance): (Option<Value>, Option<Provenance>),
        (account, effort): (&mut Account, &Effort),
    ) {
        let found_bytes = found.as_ref().map_or(0, |value| value.bytes.len());
        self.window.saw(provenance.map_or(found_bytes, |it| it.bytes_read().max(found_bytes)));
        let has_deadline = found.as_ref().is_some_and(|value| value.deadline.is_some());
        let lacks_time =
            |(_, step): (_, &OnKey)| step.action.needs_time() && step.reading.is_none();
        if has_deadline
            && batch.is_none()
            && self.steps.lane(first).take_while(|(id, _)| *id <= last).any(lacks_time)
        {
            // A `TTL` went without the time, and needs that after all.
            return self.resume_reads(first, true);
        }
        let applied = batch.map(|batch| batch.conclude(account));
        if (method, &self.steps.on_key(first).action) == (Method::Update, &Action::Settle)
            && applied.as_ref().is_some_and(|replies| replies.is_empty())
        {
            // The writes that rode on it have stored nothing.
            self.steps.on_key_mut(first).writes_alone = true;
            return self.steps.resume(first);
        }
        if let Some(unsettled) = &self.unsettled
            && method != Method::Get
            && applied.iter().flatten().any(Result::is_ok)
        {
            unsettled.remove(&self.steps.on_key(first).key);
        }
        let mut applied = applied.map(IntoIterator::into_iter);
        let times = self.steps.on_key(first).reading.as_ref().map(|reading| reading.now());
        let mut cell = Cell::new(found, times);
        self.each(span, |lanes, id| {
            let (action, is_oldest) = (&lanes.steps.on_key(id).action, is_oldest && id == first);
            let reply = match &mut applied {
                Some(replies) => replies.next(),
                None if id > first && !effort.allows(action.cost(&cell)) => None,
                None => Some(action.apply(&mut cell))
                    .filter(|reply| {
                        let bytes = action.room_for(reply);
                        let fits = account.take(bytes, is_oldest);
                        // A reply can be far larger than its value, and should not be built again in vain.
                        lanes.window.saw(if fits { 0 } else { bytes });
                        fits
                    })
                    .map(Ok),
            };
            let has_reply = reply.is_some();
            match reply {
                Some(reply) => lanes.end(id, reply),
                None if is_oldest => lanes.refuse(id, NO_ROOM),
                None => {
                    lanes.deadlines.hold_back(lanes.steps.ids().end);
                    // A later one became ready as the one before it ended.
                    (id == first).then(|| lanes.steps.resume(id));
                }
            }
            has_reply
        });
    }

    pub(super) fn fail(
        &mut self,
        (first, mut last): Span,
        (method, is_overdue, batch): (Method, bool, Option<Arc<Batch>>),
        mut failure: Failure,
    ) {
        failure.outcome_unknown &= !method.is_repeatable();
        if failure.lacks_room && !failure.outcome_unknown && !is_overdue {
            let Some(refused) = self.last_refused((first, last), batch.as_deref(), &failure) else {
                return self.steps.resume(first);
            };
            last = refused;
        }
        let action = &self.steps.on_key(first).action;
        if method == Method::Clock && !is_overdue {
            // `TTL` needs no time if the key has no deadline, and otherwise its get fails as this did.
            return self.resume_reads(first, false);
        }
        // The steps that only shared a reading of the time may still run, and so may an overwrite whose
        // settle could not read the key.
        let is_own =
            method == Method::Clock || *action == Action::Settle && !failure.outcome_unknown;
        self.each((first, if is_own { first } else { last }), |lanes, id| {
            let is_write = !lanes.steps.on_key(id).action.method().is_repeatable();
            let outcome_unknown = failure.outcome_unknown && is_write;
            lanes.end(id, Err(Failure { outcome_unknown, ..failure.clone() }));
            true
        });
    }

    /// Resumes a step, and says whether the `TTL`s among the reads of its key are to read the time first.
    fn resume_reads(&mut self, first: StepId, with_time: bool) {
        let reads = self.on_same_key(first).take_while(|(_, it)| it.action.is_read());
        let last = reads.last().map_or(first, |(id, _)| id);
        self.each((first, last), |lanes, id| {
            let step = lanes.steps.on_key_mut(id);
            step.needs_time = with_time && step.action.needs_time();
            true
        });
        self.steps.resume(first);
    }
}
