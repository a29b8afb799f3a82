//! When a key's writes wait for the flow controller, and the column in which they begin.
//!
//! They take one place between them, and keep it while more come. If values are large they give it up
//! after each call, or a few busy keys could fill the client's link with writes that no limit counts.

use smallvec::SmallVec;

use super::merge::Entry;
use super::patience::first_turn;
use super::{Next, RowId, STRIDE, Writes};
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
use quorate_protocol::time::Micros;
use quorate_protocol::wire::RequestId;

/// Where a key's writes stand with the flow controller.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Admission {
    Waiting,
    /// With the group in whose limits they have a place, if they took one.
    Begun(Option<GroupId>),
}

/// The prepares that share a ballot.
struct Column {
    prepare: Prepare,
    is_covered: bool,
    reads: Vec<Wanted>,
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
        self.entries.retain(|entry| entry.goes_on(cx, group));
        let last = self
            .entries
            .queued()
            .iter()
            .rev()
            .find_map(|entry| Some((entry.job, entry.arrival?.1)));
        last.into_iter().for_each(|(job, size)| cx.hold_load(job, group, size));
    }

    /// Fails the writes that wait for a place.
    pub(crate) fn refuse_queued(&mut self, cx: &mut Context<impl Cipher>, cause: &Cause) {
        self.admission = Admission::Begun(None);
        self.entries.take_queued().for_each(|entry| cx.jobs.fail(entry.job, cause.clone()));
        self.stir(cx);
    }

    /// Call it between calls.
    pub(super) fn must_be_readmitted(&self, cx: &mut Context<impl Cipher>) -> bool {
        let Some((_, size)) = self.entries.queued().first().and_then(|first| first.arrival) else {
            return false;
        };
        self.has_run
            && cx.queue(cx.group_of(&self.id)).bandwidth.is_large(size)
            && self.entries.queued().iter().all(|entry| entry.arrival.is_some())
    }

    /// Tells the flow controller the size of a write whose operations gave none.
    pub(super) fn note_size(&self, cx: &mut Context<impl Cipher>, bytes: usize) {
        if self.entries.merged().iter().all(|entry| entry.arrival.is_none_or(|(_, size)| size == 0))
        {
            cx.queue(cx.group_of(&self.id)).bandwidth.proposed(bytes);
        }
    }

    pub(super) fn board(&mut self, cx: &mut Context<impl Cipher>) {
        self.next = Next::Column;
        cx.board(self.entries.queued()[0].job, self.id, Work::Update(self.row, 0));
    }
}

impl<C: Cipher> Client<C> {
    /// Queues a write that may be held back for overload. A key's writes keep their order.
    pub(crate) fn enqueue_write(
        &mut self,
        (job, id): (JobId, Id),
        (since, deadline): (Micros, Micros),
        write: Write,
        growth: Growth,
    ) {
        let (size, (writes, is_new)) = (write.bytes, self.rows.open(id));
        let mut entry = Entry::new(job, Some(write), growth);
        entry.arrival = Some((since, size));
        writes.push(&self.cx, entry);
        if is_new {
            let work = Work::Update(writes.row, size);
            self.enqueue(Waiting { job, id, since, deadline, work });
        }
    }

    /// Queues a write of work that has begun, or with none a get that must decide its key. Any writes ahead
    /// of it stop waiting for a place.
    pub(crate) fn admit_write(&mut self, job: JobId, id: Id, write: Option<Write>, growth: Growth) {
        self.admit_entry(id, Entry::new(job, write, growth));
    }

    fn admit_entry(&mut self, id: Id, entry: Entry) {
        let (writes, _) = self.rows.open(id);
        if writes.is_waiting() {
            writes.admission = Admission::Begun(None);
            writes.stir(&mut self.cx);
        }
        writes.push(&self.cx, entry);
    }

    /// Queues an identity write that may use the replicas' room for deciding open writes. So may the calls ahead of it.
    pub(crate) fn decide(&mut self, job: JobId, id: Id) {
        if self.rows.of(&id).is_some_and(|it| it.entries.all().iter().any(|entry| entry.must_write))
        {
            return self.cx.jobs.cancel(job);
        }
        let mut entry = Entry::new(job, None, Growth::Create);
        entry.must_write = true;
        if let Some(call) = self.rows.of(&id).and_then(Writes::call) {
            call.is_urgent = true;
        }
        self.admit_entry(id, entry);
    }

    /// Gives up a key's place. Any writes that are left wait for another.
    pub(super) fn end_writes(&mut self, row: RowId) {
        let Writes { id, admission, mut entries, .. } = self.rows.close(row);
        self.cx.outbox.essential.remove(&id);
        if let Admission::Begun(place) = admission {
            self.cx.jobs.released.extend(place);
        }
        for Entry { job, write, growth, arrival, .. } in entries.take_queued() {
            if let (Some(write), Some((since, _)), Some(deadline)) =
                (write, arrival, self.cx.jobs.deadline(job))
            {
                self.enqueue_write((job, id), (since, deadline), write, growth);
            }
        }
    }

    /// Begins a call for each of these keys, and sends their prepares as one lookup for each ballot, of which there is
    /// seldom a second. Returns such a lookup, if members need no commit to answer it.
    pub(crate) fn prepare_in_column(
        &mut self,
        group: GroupId,
        rows: Vec<RowId>,
    ) -> Option<RequestId> {
        if rows.is_empty() {
            return None;
        }
        let (cx, mut columns) = (&mut self.cx, SmallVec::<[Column; 2]>::new());
        let (has_key, turn) = (cx.check_has_key().is_ok(), first_turn(cx, group));
        for (at, &row) in rows.iter().enumerate() {
            if at % STRIDE == 0 {
                self.rows.prefetch(rows[at..].iter().take(STRIDE).copied());
            }
            let Some(writes) = self.rows.get_mut(row).filter(|it| it.running.is_none()) else {
                continue;
            };
            let (id, floor) = (writes.id, writes.floor);
            writes.next = Next::Unplanned;
            writes.entries.retain(|entry| cx.jobs.is_open(entry.job));
            if writes.entries.all().is_empty() || cx.kept.has(&id) {
                writes.stir(cx);
                continue;
            }
            let is_joint = writes.entries.all()[0].write.as_ref().is_some_and(|it| it.is_joint);
            let call = writes.begin(cx, None);
            let may_join =
                has_key && call.turn.is_none() && !call.is_urgent && call.round().is_none();
            let ballot = may_join.then(|| cx.column_ballot(floor, is_joint)).flatten();
            let Some((ballot, is_covered)) = ballot.filter(|it| it.0 > call.above) else {
                writes.stir(cx);
                continue;
            };
            let prepare = Prepare { ballot, turn, is_urgent: false };
            call.join_column(cx, prepare);
            call.is_uncovered = !is_covered;
            let place = columns.iter().position(|it| it.prepare.ballot == ballot);
            let column = &mut match place {
                Some(place) => &mut columns[place],
                None => {
                    let reads = Vec::with_capacity(rows.len() - at);
                    columns.push(Column { prepare, is_covered, reads });
                    columns.last_mut().expect("it was just added")
                }
            }
            .reads;
            let readers = Readers::from_slice(&[call.job]);
            column.push(Wanted { id, readers, needs_value: call.goal == Goal::Update });
        }
        columns.into_iter().filter_map(|column| self.start_column(group, column)).last()
    }

    fn start_column(
        &mut self,
        group: GroupId,
        Column { prepare, is_covered, reads }: Column,
    ) -> Option<RequestId> {
        let request = self.start(group, |cx, round| {
            Phase::Lookup(Lookup::new(cx, round, reads, Some(prepare)).into())
        });
        let Some(Phase::Lookup(lookup)) = self.tasks.get(&request).map(|task| &task.phase) else {
            unreachable!("a lookup waits for answers");
        };
        for (number, job) in lookup.jobs().enumerate() {
            let writes = self.cx.jobs.row_of(job).and_then(|row| self.rows.get_mut(row));
            let call = writes.and_then(Writes::call).expect("it has just begun");
            call.column = Some((request, number));
        }
        is_covered.then_some(request)
    }
}
