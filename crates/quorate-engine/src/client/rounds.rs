//! Starts rounds, moves them on, and acts on what they report.

use std::sync::Arc;

use super::context::Context;
use super::jobs::JobId;
use super::ops::batch::Batch;
use super::ops::get::Get;
use super::ops::lookup::{Leaver, Readers};
use super::ops::round::Round;
use super::ops::task::{Phase, Task};
use super::ops::writes::{RowId, STRIDE};
use super::{Cause, Cipher, Client, Host, Progress, TIMER_GRAIN};
use quorate_protocol::formats::votes::Bitmap;
use quorate_protocol::formats::write::HashedWrite;
use quorate_protocol::map::GroupId;
use quorate_protocol::record::Id;
use quorate_protocol::time::Micros;
use quorate_protocol::wire::RequestId;

/// With this many gets of a key under way, further ones wait, since every answer goes to each of them.
const MOST_GETS: usize = 8;

impl<C: Cipher> Client<C> {
    pub(super) fn start(
        &mut self,
        group: GroupId,
        phase: impl FnOnce(&mut Context<C>, &mut Round) -> Phase,
    ) -> RequestId {
        self.last_request += 1;
        let request = self.last_request;
        let mut round = Round::new(&mut self.cx, request, group);
        let phase = phase(&mut self.cx, &mut round);
        match &phase {
            Phase::Get(get) => self.gets.entry(get.id).or_default().push(request),
            // Votes name a batch by its root, so those for the same one can only go to the last.
            Phase::Batch(batch) => {
                self.cx
                    .sent
                    .started(batch.root(), request, group)
                    .and_then(|same| self.remove(same));
            }
            _ => {}
        }
        self.tasks.insert(request, Task { round, phase });
        self.advance(request, false);
        request
    }

    fn remove(&mut self, request: RequestId) -> Option<Phase> {
        let Task { round, mut phase } = self.tasks.remove(&request)?;
        match &mut phase {
            Phase::Get(get) => {
                let others = self.gets.get_mut(&get.id).expect("a running get is listed");
                others.retain(|other| *other != request);
                if others.is_empty() {
                    self.gets.remove(&get.id);
                }
                if get.has_raced {
                    self.contended.insert(self.cx.now.steady, get.id);
                }
                get.followers.drain(..).for_each(|job| self.cx.repeat_get(job, get.id));
            }
            Phase::Batch(batch) => {
                batch.land(&mut self.cx, &round);
                self.cx.sent.finished(self.cx.now.steady, batch.root(), request);
            }
            _ => {}
        }
        Some(phase)
    }

    /// Gives a key a get of its own, which begins with any answers that it has from its lookup.
    pub(super) fn start_get(&mut self, id: Id, readers: Readers, leaver: Option<Leaver>) {
        let is_peek = self.cx.jobs.is_peek(readers[0]);
        let (readers, others): (Readers, Readers) =
            readers.into_iter().partition(|job| self.cx.jobs.is_peek(*job) == is_peek);
        if !others.is_empty() {
            self.start_get(id, others, None);
        }
        let crowd = self.gets.get(&id).filter(|running| running.len() >= MOST_GETS && !is_peek);
        if let Some(Task { phase: Phase::Get(first), .. }) =
            crowd.and_then(|it| self.tasks.get_mut(&it[0]))
        {
            return first.followers.extend(readers);
        }
        self.start(self.cx.group_of(&id), |cx, round| {
            Phase::Get(Get::new(cx, round, (id, readers), leaver, is_peek).into())
        });
    }

    pub(super) fn start_batch(
        &mut self,
        group: GroupId,
        writes: (Vec<JobId>, Vec<Arc<HashedWrite>>),
    ) {
        let mut contested = Bitmap::EMPTY;
        for (index, call) in writes.0.iter().enumerate() {
            if index % STRIDE == 0 {
                let rows =
                    writes.0[index..].iter().take(STRIDE).filter_map(|it| self.cx.jobs.row_of(*it));
                self.rows.prefetch(rows);
            }
            let owner = self.cx.jobs.row_of(*call).and_then(|row| self.rows.get_mut(row));
            let owner = owner.expect("a call takes its write back");
            owner.join_batch(&mut self.cx, self.last_request + 1, index);
            if owner.round().is_some() {
                contested.insert(index);
            }
        }
        self.start(group, |cx, round| {
            Phase::Batch(Batch::new(cx, round, writes, contested).into())
        });
    }

    pub(super) fn advance(&mut self, request: RequestId, late: bool) {
        let Some(task) = self.tasks.get_mut(&request) else { return };
        self.cx.counters.reviews += 1;
        let progress = task.advance(&mut self.cx, late);
        if progress == Progress::Finished {
            self.remove(request);
        } else {
            self.next_timeout = self.next_timeout.min(task.round.wake);
            self.with_votes.extend((progress == Progress::HasVotes).then_some(request));
        }
        for (id, readers, leaver) in std::mem::take(&mut self.cx.leavers) {
            self.start_get(id, readers, Some(leaver));
        }
        self.deliver_news();
    }

    /// It must follow a lookup's step at once. A call would otherwise hear of a recall before the promise.
    fn deliver_news(&mut self) {
        while !self.cx.jobs.news.is_empty() {
            self.rows.prefetch(self.cx.jobs.news.iter().take(STRIDE).map(|(row, ..)| *row));
            for _ in 0..STRIDE {
                let Some((row, job, news)) = self.cx.jobs.news.pop_front() else { return };
                if let Some(writes) = self.rows.get_mut(row) {
                    writes.hear_news(&mut self.cx, job, news);
                }
            }
        }
    }

    fn stir(&mut self, row: RowId) {
        self.rows.get_mut(row).into_iter().for_each(|writes| writes.stir(&mut self.cx));
    }

    /// Moves the rounds that have heard something or waited long enough, and all of them if a link has changed.
    pub(super) fn run_timers(&mut self) {
        let now = self.cx.now.steady;
        while let Some(request) = self.stirred_tasks.pop_first() {
            self.advance(request, false);
        }
        while let Some(&(_, row)) = self.cx.alarms.first().filter(|(due, _)| *due <= now) {
            self.cx.alarms.pop_first();
            self.stir(row);
        }
        while let Some(due) = self.cx.holds.first_entry().filter(|it| *it.key() <= now) {
            due.remove().into_iter().for_each(|row| self.stir(row));
        }
        let changed = std::mem::take(&mut self.cx.links.changed);
        if changed {
            let alone = self.rows.iter_mut().filter(|writes| writes.round().is_some());
            alone.for_each(|writes| writes.stir(&mut self.cx));
        } else if now < self.next_timeout {
            return;
        }
        let mut due = Vec::new();
        self.next_timeout = Micros::MAX;
        for (&request, task) in &self.tasks {
            if changed || task.round.wake <= now {
                due.push((request, task.round.wake <= now));
            } else {
                self.next_timeout = self.next_timeout.min(task.round.wake);
            }
        }
        due.into_iter().for_each(|(request, late)| self.advance(request, late));
        self.next_timeout = self.next_timeout.max(now + TIMER_GRAIN);
    }

    /// Checks the votes of all batches together.
    pub(super) fn check_votes(&mut self) {
        while !self.with_votes.is_empty() {
            let (mut owners, mut statements) = (Vec::new(), Vec::new());
            for request in std::mem::take(&mut self.with_votes) {
                let Some(task) = self.tasks.get_mut(&request) else { continue };
                task.sync(&mut self.cx);
                let Phase::Batch(batch) = &mut task.phase else { continue };
                let first = statements.len();
                statements.extend(batch.votes_to_check(&mut self.cx, &task.round));
                owners.extend(
                    (statements.len() > first).then_some((request, first..statements.len())),
                );
            }
            let verdicts = self.cx.verifier.check(&statements, &mut self.cx.rng);
            for (request, own) in owners {
                if let Some(Task { round, phase: Phase::Batch(batch) }) =
                    self.tasks.get_mut(&request)
                {
                    batch.checked(&mut self.cx, round, verdicts[own].iter().copied());
                }
                self.advance(request, false);
            }
        }
    }

    /// Moves on the writes of every key that has heard something.
    pub(super) fn run_writes(&mut self, host: &mut dyn Host) {
        loop {
            for (job, id) in std::mem::take(&mut self.cx.undecided) {
                self.admit_write(job, id, None, super::Growth::Create);
            }
            while let Some((request, index)) = self.cx.watched.pop() {
                if let Some(Task { phase: Phase::Batch(batch), .. }) = self.tasks.get_mut(&request)
                {
                    batch.watch(&mut self.cx, index);
                }
            }
            while let Some((request, index)) = self.cx.given_up.pop() {
                if let Some(Task { round, phase: Phase::Batch(batch) }) =
                    self.tasks.get_mut(&request)
                {
                    batch.give_up(&mut self.cx, round, index);
                }
            }
            self.deliver_news();
            let stirred = std::mem::take(&mut self.cx.stirred);
            if stirred.is_empty() {
                return;
            }
            stirred.chunks(STRIDE).for_each(|rows| self.advance_rows(rows, host));
        }
    }

    pub(super) fn end_overdue(&mut self) {
        let now = self.cx.now.steady;
        let mut causes = std::collections::BTreeMap::new();
        for (job, id) in self.cx.jobs.overdue(now) {
            let group = self.cx.group_of(&id);
            let of_calls = self.rows.iter().filter_map(|writes| writes.round());
            let rounds = self.tasks.values().map(|task| &task.round).chain(of_calls);
            let cause =
                causes.entry(group).or_insert_with(|| Round::why_late(&mut self.cx, group, rounds));
            let is_undecided =
                |it| matches!(&self.tasks[it].phase, Phase::Get(get) if get.is_undecided());
            let needs_writer = matches!(cause, Cause::Deadline { .. })
                && !self.cx.may_write()
                && self.gets.get(&id).into_iter().flatten().any(is_undecided);
            if let Some(writes) = self.rows.of(&id) {
                writes.note_doubt(&self.cx);
                writes.stir(&mut self.cx);
            }
            self.cx.jobs.fail(job, if needs_writer { Cause::Unfinished } else { cause.clone() });
        }
        self.cx.jobs.next_deadline = self.cx.jobs.next_deadline.max(now + TIMER_GRAIN);
    }

    /// Has every call drop its promises, and take a new ballot unless it `may_keep` its own.
    pub(super) fn prepare_again(&mut self, may_keep: bool) {
        self.cx.kept.clear();
        self.rows.iter_mut().for_each(|writes| writes.restart(&mut self.cx, may_keep));
    }

    /// Asks every question again, so that no earlier answer counts.
    ///
    /// If every key `has_same_voters`, columns and batches are only sent again, as after new sessions. Their calls would
    /// otherwise each go on alone, at many times the cost.
    pub(super) fn restart_rounds(&mut self, has_same_voters: bool) {
        let mut waiting = Vec::new();
        for queue in self.cx.queues.values_mut() {
            queue.flow.expire(Micros::MAX);
            queue.requests.retain(|(.., request)| request.id().is_none());
            waiting.extend(queue.drain());
        }
        for (waiting, has_begun) in waiting {
            let queue = self.cx.queue(self.cx.group_of(&waiting.id));
            if has_begun { queue.repeats.push_back(waiting) } else { queue.push(waiting) }
        }
        for request in Vec::from_iter(self.tasks.keys().copied()) {
            let task = self.tasks.get_mut(&request).filter(|_| has_same_voters);
            if task.is_some_and(|task| task.ask_again(&self.cx)) {
                continue;
            }
            let gets = match self.remove(request) {
                Some(Phase::Lookup(lookup)) if !lookup.is_of_prepares() => {
                    lookup.into_keys().collect()
                }
                Some(Phase::Get(get)) => vec![(get.id, get.readers)],
                Some(Phase::Clock(clock)) => {
                    self.cx.clock_jobs.extend(clock.jobs);
                    continue;
                }
                _ => continue,
            };
            for (id, readers) in gets {
                readers.into_iter().for_each(|job| self.cx.repeat_get(job, id));
            }
        }
        self.prepare_again(has_same_voters);
    }
}
