//! When a key's updates wait for the flow controller.
//!
//! They take one place between them, and keep it while more come. If values are large they give it up
//! after each instance, or a few busy keys could fill the client's link with writes that no limit counts.

use super::{Admission, BatchedUpdate, Function, Updates};
use crate::client::context::Context;
use crate::client::jobs::Completion;
use crate::client::policy::dispatch::{Waiting, Work};
use crate::client::{Cause, Cipher, Client, Growth};
use crate::map::GroupId;
use crate::record::Id;
use crate::time::Micros;

impl BatchedUpdate {
    /// Fails it if it is large, and has too little time left for so many `rounds`.
    fn goes_on(&self, cx: &mut Context<impl Cipher>, group: GroupId, rounds: Micros) -> bool {
        let (now, arrival) = (cx.now.steady, self.arrival.filter(|_| self.stranded.is_none()));
        let Some(((since, size), deadline)) = arrival.zip(cx.jobs.deadline(self.job)) else {
            return true;
        };
        let (waited, left) = (now - since, deadline.saturating_sub(now));
        let is_late = cx.queue(group).bandwidth.is_too_late(size, rounds, waited, left);
        if is_late {
            cx.jobs.report(self.job, Completion::Failed(Cause::Overloaded));
        }
        !is_late
    }
}

impl Updates {
    /// Gives the updates their place in `group`, unless it is too late for their three rounds.
    pub(crate) fn admit(&mut self, cx: &mut Context<impl Cipher>, group: GroupId) {
        self.admission = Admission::Begun(Some(group));
        self.queue.retain(|update| update.goes_on(cx, group, 3));
        let last = self.queue.iter().rev().find_map(|update| Some((update.job, update.arrival?.1)));
        last.into_iter().for_each(|(job, size)| cx.hold_load(job, group, size));
    }

    /// Call it after a prepare. It fails the updates that have no time for the batches ahead of theirs.
    pub(super) fn refuse_late(&mut self, cx: &mut Context<impl Cipher>) {
        let group = cx.group_of(&self.id);
        // With nothing else on its way, an update must try, or the usual time would never be corrected.
        if cx.outbox.on_wire(group) > 0 {
            let ahead = cx.outbox.bytes(group) / cx.queue(group).bandwidth.window();
            self.batched.retain(|update| update.goes_on(cx, group, 2 + ahead as Micros));
        }
    }

    /// Call it between instances.
    pub(super) fn must_be_readmitted(&self, cx: &mut Context<impl Cipher>) -> bool {
        let Some((_, size)) = self.queue.first().and_then(|first| first.arrival) else {
            return false;
        };
        self.has_run
            && cx.queue(cx.group_of(&self.id)).bandwidth.is_large(size)
            && self.queue.iter().all(|update| update.arrival.is_some())
    }
}

impl<C: Cipher> Client<C> {
    /// A key's updates keep their order.
    pub(crate) fn enqueue_update(
        &mut self,
        waiting: Waiting,
        (function, growth): (Function, Growth),
    ) {
        let Waiting { job, id, since, .. } = waiting;
        let arrival = Some((since, waiting.work.bytes()));
        let update = BatchedUpdate { growth, arrival, ..BatchedUpdate::new(job, function) };
        if !self.updates.contains_key(&id) {
            self.enqueue(waiting);
        }
        let updates = self.updates.entry(id);
        updates.or_insert_with(|| Updates::new(id, Admission::Waiting)).queue.push(update);
    }

    /// Gives up a key's place. Any updates that are left wait for another.
    pub(crate) fn end_updates(&mut self, id: Id) {
        let Some(Updates { admission, queue, .. }) = self.updates.remove(&id) else { return };
        if let Admission::Begun(place) = admission {
            self.cx.jobs.released.extend(place);
        }
        for BatchedUpdate { job, function, growth, arrival, .. } in queue {
            if let Some(((since, size), deadline)) = arrival.zip(self.cx.jobs.deadline(job)) {
                let waiting = Waiting { job, id, since, deadline, work: Work::Update(size) };
                self.enqueue_update(waiting, (function, growth));
            }
        }
    }
}
