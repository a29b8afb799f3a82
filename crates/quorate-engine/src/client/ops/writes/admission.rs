//! When a key's writes wait for the flow controller, and the column in which they begin.
//!
//! They take one place between them, and keep it while more come. If values are large they give it up
//! after each call, or a few busy keys could fill the client's link with writes that no limit counts.

use super::Writes;
use super::merge::Entry;
use super::patience::first_turn;
use crate::client::context::Context;
use crate::client::jobs::JobId;
use crate::client::ops::lookup::{Lookup, Readers, Wanted};
use crate::client::ops::task::Phase;
use crate::client::policy::dispatch::{Waiting, Work};
use crate::client::{Cause, Cipher, Client, Growth, Write};
use quorate_protocol::formats::messages::Prepare;
use quorate_protocol::map::GroupId;
use quorate_protocol::record::Id;
use quorate_protocol::register::Goal;

/// Where a key's writes stand with the flow controller.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Admission {
    Waiting,
    /// With the group in whose limits they have a place, if they took one.
    Begun(Option<GroupId>),
}

impl Entry {
    /// Fails it if it is large, and has too little time left for its two rounds.
    fn goes_on(&self, cx: &mut Context<impl Cipher>, group: GroupId) -> bool {
        let Some(((since, size), deadline)) = self.arrival.zip(cx.jobs.deadline(self.job)) else {
            return true;
        };
        let (waited, left) = (cx.now.steady - since, deadline.saturating_sub(cx.now.steady));
        let is_late = cx.queue(group).bandwidth.is_too_late(size, 2, waited, left);
        if is_late {
            cx.jobs.fail(self.job, Cause::Overloaded);
        }
        !is_late
    }
}

impl Writes {
    pub(crate) fn is_waiting(&self) -> bool {
        self.admission == Admission::Waiting
    }

    /// Gives the writes their place in `group`, unless it is too late for them.
    pub(crate) fn admit(&mut self, cx: &mut Context<impl Cipher>, group: GroupId) {
        self.admission = Admission::Begun(Some(group));
        self.queue.retain(|entry| entry.goes_on(cx, group));
        let last = self.queue.iter().rev().find_map(|entry| Some((entry.job, entry.arrival?.1)));
        last.into_iter().for_each(|(job, size)| cx.hold_load(job, group, size));
    }

    /// Fails the writes that wait for a place.
    pub(crate) fn refuse_queued(&mut self, cx: &mut Context<impl Cipher>, cause: &Cause) {
        self.admission = Admission::Begun(None);
        self.queue.drain(..).for_each(|entry| cx.jobs.fail(entry.job, cause.clone()));
    }

    /// Call it between calls.
    pub(super) fn must_be_readmitted(&self, cx: &mut Context<impl Cipher>) -> bool {
        let Some((_, size)) = self.queue.first().and_then(|first| first.arrival) else {
            return false;
        };
        self.has_run
            && cx.queue(cx.group_of(&self.id)).bandwidth.is_large(size)
            && self.queue.iter().all(|entry| entry.arrival.is_some())
    }

    /// Tells the flow controller the size of a write whose operations gave none.
    pub(super) fn note_size(&self, cx: &mut Context<impl Cipher>, bytes: usize) {
        if self.merged.iter().all(|entry| entry.arrival.is_none_or(|(_, size)| size == 0)) {
            cx.queue(cx.group_of(&self.id)).bandwidth.proposed(bytes);
        }
    }

    pub(super) fn board(&mut self, cx: &mut Context<impl Cipher>) {
        self.is_boarding = true;
        cx.board(self.queue[0].job, self.id, Work::Update(0));
    }
}

impl<C: Cipher> Client<C> {
    /// Queues a write that may be held back for overload. A key's writes keep their order.
    pub(crate) fn enqueue_write(&mut self, waiting: Waiting, write: Write, growth: Growth) {
        let Waiting { job, id, since, .. } = waiting;
        let mut entry = Entry::new(job, Some(write), growth);
        entry.arrival = Some((since, waiting.work.bytes()));
        if !self.writes.contains_key(&id) {
            self.enqueue(waiting);
        }
        let queue =
            &mut self.writes.entry(id).or_insert_with(|| Writes::new(id, Admission::Waiting)).queue;
        // Most keys only ever have one.
        queue.reserve_exact(usize::from(queue.is_empty()));
        queue.push(entry);
    }

    /// Queues a write of work that has begun, or with none a get that must decide its key. Any writes ahead
    /// of it stop waiting for a place.
    pub(crate) fn admit_write(&mut self, job: JobId, id: Id, write: Option<Write>, growth: Growth) {
        let writes = self.writes.entry(id).or_insert_with(|| Writes::new(id, Admission::Waiting));
        if writes.is_waiting() {
            writes.admission = Admission::Begun(None);
            self.stirred.push(id);
        }
        writes.queue.push(Entry::new(job, write, growth));
    }

    /// Queues an identity write that may use the replicas' room for deciding open writes.
    pub(crate) fn decide(&mut self, job: JobId, id: Id) {
        let is_due = |it: &Writes| it.queue.iter().chain(&it.merged).any(|entry| entry.must_write);
        if self.writes.get(&id).is_some_and(is_due) {
            self.cx.jobs.cancel(job);
            return;
        }
        self.admit_write(job, id, None, Growth::Create);
        let queued = self.writes.get_mut(&id).and_then(|writes| writes.queue.last_mut());
        queued.expect("it was just queued").must_write = true;
    }

    /// Gives up a key's place. Any writes that are left wait for another.
    pub(crate) fn end_writes(&mut self, id: Id) {
        let Some(Writes { admission, queue, .. }) = self.writes.remove(&id) else { return };
        self.cx.outbox.essential.remove(&id);
        if let Admission::Begun(place) = admission {
            self.cx.jobs.released.extend(place);
        }
        for Entry { job, write, growth, arrival, .. } in queue {
            if let (Some(write), Some((since, size)), Some(deadline)) =
                (write, arrival, self.cx.jobs.deadline(job))
            {
                let waiting = Waiting { job, id, since, deadline, work: Work::Update(size) };
                self.enqueue_write(waiting, write, growth);
            }
        }
    }

    /// Begins a call for each of these keys, and sends their prepares as one lookup under one ballot.
    pub(crate) fn prepare_in_column(&mut self, group: GroupId, ids: Vec<Id>) {
        if ids.is_empty() {
            return;
        }
        let (cx, mut reads) = (&mut self.cx, Vec::with_capacity(ids.len()));
        let (covered, turn) = (cx.covered_ballot(), first_turn(cx, group));
        let ballot = covered.or_else(|| cx.ballot(0)).filter(|_| cx.check_has_key().is_ok());
        let prepare = ballot.map(|ballot| Prepare { ballot, turn, is_urgent: false });
        for id in ids {
            let Some(writes) = self.writes.get_mut(&id).filter(|it| it.running.is_none()) else {
                continue;
            };
            writes.is_boarding = false;
            writes.queue.retain(|entry| cx.jobs.is_open(entry.job));
            if writes.queue.is_empty() || cx.kept.has(&id) {
                self.stirred.push(id);
                continue;
            }
            let call = writes.begin(cx, None);
            match prepare
                .filter(|_| call.turn.is_none())
                .filter(|it| !call.is_urgent && call.round().is_none() && it.ballot > call.above)
            {
                Some(prepare) => {
                    call.join_column(cx, prepare);
                    call.is_uncovered = covered.is_none();
                    let readers = Readers::from_slice(&[call.job]);
                    reads.push(Wanted { id, readers, needs_value: call.goal == Goal::Update });
                }
                None => self.stirred.push(id),
            }
        }
        if reads.is_empty() {
            return;
        }
        let request = self
            .start(group, |cx, round| Phase::Lookup(Lookup::new(cx, round, reads, prepare).into()));
        let Some(Phase::Lookup(lookup)) = self.tasks.get(&request).map(|task| &task.phase) else {
            unreachable!("a lookup waits for answers");
        };
        for (number, id) in lookup.numbers() {
            let call = self.writes.get_mut(&id).and_then(Writes::call).expect("it has just begun");
            call.column = Some((request, number));
        }
    }
}
