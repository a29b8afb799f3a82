//! The client's state machine.
//!
//! | Part | Its job |
//! |---|---|
//! | `ops` | The rounds of gets and updates, which apply the crate's `rules` |
//! | `policy` | Flow control, and the choice of replicas |
//! | `links` | Sessions, and whose answers count |
//! | `jobs`, `context` | Who waits for each round, and what all rounds share |

mod api;
mod context;
mod jobs;
mod links;
mod ops;
mod policy;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use rand::rngs::ChaCha12Rng;
use rand::{Rng, SeedableRng};

pub use api::*;

use crate::batch::Item;
use crate::credential::Role;
use crate::map::{GroupId, Map, MapError, NodeId, SignedMap};
use crate::offence::Offence;
use crate::record::Id;
use crate::table::{SerialTable, Table, table};
use crate::time::{Micros, Now};
use crate::verifier::Verifier;
use crate::wire::{Prepares, Reply, Request, RequestId, split_follow_up};
use context::Context;
use jobs::{Completion, Job, JobId, Jobs, Patience};
use links::{Links, Session};
use ops::adoption::Adoptions;
use ops::ballots::Ballots;
use ops::lookup::{Leaver, LeavingKey, Lookup, Readers};
use ops::prepare::Prepare;
use ops::proposer::{Attempt, turn};
use ops::read::Read;
use ops::round::Round;
use ops::task::{Phase, Task};
use ops::update::{Admission, Function, Next, Updates};
use ops::write::Write;
use policy::contended::Contended;
use policy::dispatch::{Waiting, Work};
use policy::flow::FULL_BYTES;

/// Timers are found by walking all rounds or operations, at most this often.
const TIMER_GRAIN: Micros = 500;

/// Where a round stands.
#[derive(PartialEq, Eq)]
pub(crate) enum Progress {
    Waiting,
    /// It may have enough votes, once their signatures are checked.
    HasVotes,
    /// Its answers may be from before its key was carried, so it must begin again.
    Overtaken,
    /// It is a batch that must be signed again in two parts.
    Split,
    Finished,
}

/// Runs operations against the replicas.
pub struct Client<C> {
    cx: Context<C>,
    tasks: SerialTable<Task>,
    last_request: RequestId,
    /// No task's time to wake is earlier.
    next_timeout: Micros,
    /// No batch that waits may leave earlier, unless an answer lets it.
    next_departure: Micros,
    /// Where each key is among the reads of the batch that is being put together.
    read_numbers: Table<Id, usize>,
    contended: Contended,
    updates: Table<Id, Updates>,
    adoptions: Adoptions,
    /// Keys whose updates may need to be started.
    stirred: Vec<Id>,
    with_votes: Vec<RequestId>,
    /// The operations that wait for a round that reads the clocks.
    clock_jobs: Vec<(JobId, Id)>,
}

impl<C: Cipher> Client<C> {
    /// A client with no session yet. It dials a group when it first needs it.
    pub fn new(config: Config, cipher: C) -> Self {
        let Config { map, credential, key, seed, tuning } = config;
        let mut rng = ChaCha12Rng::from_seed(seed);
        let seed = rng.next_u64();
        let cx = Context {
            now: Now::default(),
            key,
            credential,
            tuning,
            cipher,
            verifier: Verifier::new(map.cluster, seed),
            generations: Default::default(),
            disks: Default::default(),
            alarms: Default::default(),
            uncarried: Vec::new(),
            links: Links::new(map),
            jobs: Jobs::new(),
            outbox: ops::outbox::Outbox::default(),
            queues: BTreeMap::new(),
            leavers: Vec::new(),
            ballots: Ballots::new(rng.next_u64() >> 1),
            counters: Counters::default(),
            rng,
        };
        Self {
            cx,
            tasks: SerialTable::default(),
            last_request: 0,
            next_timeout: Micros::MAX,
            next_departure: Micros::MAX,
            read_numbers: table(seed),
            contended: Contended::new(seed),
            updates: table(seed),
            adoptions: Adoptions::default(),
            stirred: Vec::new(),
            with_votes: Vec::new(),
            clock_jobs: Vec::new(),
        }
    }

    /// Begins an operation, which ends by `deadline` on the steady clock.
    pub fn submit(
        &mut self,
        now: Now,
        token: Token,
        id: Id,
        operation: Operation,
        deadline: Micros,
    ) {
        self.submit_patiently(now, token, id, operation, deadline..=deadline);
    }

    /// Begins an operation whose deadline is the start of `deadlines`. An update's moves toward
    /// their end for as long as f+1 replicas say that it is advancing in its key's line.
    pub fn submit_patiently(
        &mut self,
        now: Now,
        token: Token,
        id: Id,
        operation: Operation,
        deadlines: RangeInclusive<Micros>,
    ) {
        self.cx.now = now;
        let (deadline, latest) = deadlines.into_inner();
        let timeout = deadline.saturating_sub(now.steady);
        let patience = Patience { timeout, latest: latest.max(deadline) };
        let is_admitted = matches!(operation, Operation::Admitted(_));
        let (operation, growth) = operation.bare();
        // A settle ends an earlier write. A full disk must not keep a thief in by refusing a register.
        let is_exempt =
            matches!(operation, Operation::Settle(_)) || self.cx.credential.is_for_register();
        let growth = if is_exempt { Growth::Create } else { growth };
        let size = if let Operation::Overwrite(size, _) = operation { size } else { 0 };
        let job = self.cx.jobs.open(Job::Operation {
            token,
            id,
            deadline,
            patience,
            may_apply: false,
            load: None,
        });
        let may_write = self.cx.credential.grant.body.role == Role::Writer;
        let waiting = |work| Waiting { job, id, since: now.steady, deadline, work };
        let function = match operation {
            _ if !is_admitted && self.is_crowded(&id) => {
                return self.cx.jobs.report(job, Completion::Failed(Cause::Overloaded));
            }
            Operation::Sleep => return,
            Operation::Clock(since) => return self.read_clocks(job, id, since),
            Operation::Wake => {
                self.stirred.push(id);
                return self.cx.jobs.succeed(job, Success::default());
            }
            Operation::CheckRoom => {
                return match self.cx.check_known_room(self.cx.group_of(&id)) {
                    Ok(()) => self.cx.jobs.succeed(job, Success::default()),
                    Err(cause) => self.cx.jobs.report(job, Completion::Failed(cause)),
                };
            }
            Operation::Admitted(_) | Operation::Overdraw(..) => unreachable!("it is bare"),
            Operation::Get if is_admitted => return self.repeat_get(job, id),
            Operation::Get => return self.enqueue(waiting(Work::Get)),
            _ if !may_write => {
                return self.cx.jobs.report(job, Completion::Failed(Cause::ReadOnly));
            }
            Operation::Update(function) => Function::Call(function),
            Operation::Overwrite(_, function) => Function::Overwrite(function),
            Operation::Swap(swap) => Function::Swap(swap),
            // A record that does not decrypt must be saved like any other, or it hides an old one from the owner.
            Operation::Carry => Function::Overwrite(Box::new(|_| None)),
            Operation::Poll(function) => Function::Poll(function),
            Operation::Settle(absent) => {
                Function::Call(Box::new(move |found| Some(found.unwrap_or(&absent).to_vec())))
            }
        };
        match is_admitted {
            true => self.updates_of(id).push(job, (function, growth)),
            false => self.enqueue_update(waiting(Work::Update(size)), (function, growth)),
        }
    }

    /// Takes in an event.
    pub fn handle(&mut self, now: Now, event: Event) {
        self.cx.now = now;
        if let Event::Connected(node) | Event::Disconnected(node, _) = event {
            self.adoptions.lapse(&mut self.cx, node);
        }
        let links = &mut self.cx.links;
        match event {
            Event::Connected(node) => {
                // What was meant for the last session must not go before this one's hello.
                links
                    .outputs
                    .retain(|output| !matches!(output, Output::Send(to, _) if *to == node));
                links.reset(node, Some(Session::default()), None);
                let credential = Some(Box::new(self.cx.credential.clone()));
                let hello = Request::Hello { credential, epoch: links.map.epoch() };
                links.outputs.push(Output::Send(node, hello));
                self.cx.offer_rotation(node);
            }
            Event::Disconnected(node, why) => {
                links.reset(node, None, Some(Obstacle::Unreachable(why)))
            }
            Event::Reply(node, Reply::Denied(why)) => {
                links.reset(node, None, Some(Obstacle::Denied(why)))
            }
            Event::Reply(node, Reply::Standing(standing)) => {
                links.set_standing(now.steady, node, standing)
            }
            Event::Reply(node, Reply::Map(_) | Reply::Writer(_) | Reply::Rotation { .. })
                if links.session(node).is_none_or(|s| s.allowance.is_forging(now.steady)) => {}
            Event::Reply(node, Reply::Map(map)) => self.offer_map(node, map),
            Event::Reply(node, Reply::Writer(credential)) => {
                let is_own = credential.holder().namespace == self.cx.credential.holder().namespace;
                if !is_own || !self.cx.verifier.learn_writer(&credential) {
                    self.caught_lying(node, Offence::ForgedCredential);
                }
            }
            Event::Reply(node, Reply::Rotation { decree, frozen }) => {
                self.told_rotation(node, &decree, frozen)
            }
            Event::Reply(node, Reply::Abandoned(proposals)) => {
                self.adoptions.offered(&self.cx, node, proposals)
            }
            Event::Reply(node, Reply::Checkpoint { checkpoint, .. }) => {
                self.told_checkpoint(node, checkpoint)
            }
            Event::Reply(node, Reply::Shortage(why)) => {
                links.session(node).into_iter().for_each(|session| session.shortage = why)
            }
            Event::Reply(node, reply) => self.hear(node, reply),
        }
    }

    /// Does the work that is batched or due, and appends what the driver must do to `outputs`.
    /// Call it after each burst of calls to the others, and at [`Client::next_wake`].
    pub fn poll(&mut self, now: Now, outputs: &mut Vec<Output>) {
        self.cx.now = now;
        self.cx.links.catch_up(now.steady);
        self.run_timers();
        self.check_votes();
        while let Some((_, id)) = self.cx.alarms.pop_front_if(|(due, _)| *due <= now.steady) {
            self.stirred.push(id);
        }
        self.run_updates();
        if self.cx.jobs.next_deadline <= now.steady {
            self.end_overdue();
            self.run_updates();
            self.cx.outbox.retain(|job| self.cx.jobs.is_open(job));
        }
        self.ask_for_clocks();
        self.run_adoptions();
        self.dispatch();
        outputs.append(&mut self.cx.links.outputs);
        outputs.append(&mut self.cx.jobs.done);
    }

    /// If every group's window is shut: the time before which a new operation could only wait, unless
    /// a reply comes or it fills a batch. A driver need not be woken for one until then.
    pub fn shut_until(&self) -> Option<Micros> {
        let opening = |group| self.cx.queues.get(group).map_or(0, |queue| queue.flow.opening());
        let earliest = self.map().layout.groups.keys().map(opening).min();
        earliest.filter(|&opening| opening > self.cx.now.steady)
    }

    /// When to poll if nothing else happens, on the steady clock.
    pub fn next_wake(&self) -> Option<Micros> {
        let outbox = self.next_departure.min(self.adoptions.next_wake());
        let timers = self.next_timeout.min(self.cx.jobs.next_deadline);
        let timers = self.cx.alarms.front().map_or(timers, |(due, _)| timers.min(*due));
        let is_busy = self.cx.jobs.count() > 0 || !self.tasks.is_empty();
        Some(if is_busy { outbox.min(timers) } else { outbox }).filter(|&wake| wake < Micros::MAX)
    }

    /// The newest map that it knows.
    pub fn map(&self) -> &Map {
        &self.cx.links.map
    }

    /// What it thinks of each replica that it has dialled.
    pub fn reputations(&self) -> Vec<(NodeId, Reputation)> {
        self.cx.links.reputations()
    }

    /// Its totals.
    pub fn counters(&self) -> Counters {
        Counters { signatures: self.cx.verifier.signatures, ..self.cx.counters }
    }

    fn caught_lying(&mut self, node: NodeId, offence: Offence) {
        if let Some(session) = self.cx.links.session(node) {
            session.allowance.forged(self.cx.now.steady);
        }
        if let Some((_, _, link)) = self.cx.links.find(node) {
            link.score.lied(offence);
        }
    }

    fn start(
        &mut self,
        group: GroupId,
        phase: impl FnOnce(&mut Context<C>, &mut Round) -> Phase,
    ) -> RequestId {
        self.last_request += 1;
        let mut round = Round::new(&mut self.cx, self.last_request, group);
        let phase = phase(&mut self.cx, &mut round);
        self.tasks.insert(self.last_request, Task { round, phase });
        self.advance(self.last_request, false);
        self.last_request
    }

    fn enqueue(&mut self, waiting: Waiting) {
        let queue = self.cx.queue(self.cx.links.map.layout.group_of(&waiting.id));
        let timeout = waiting.deadline.saturating_sub(waiting.since);
        queue.flow.allow_for(timeout);
        queue.bandwidth.allow_for(timeout);
        queue.push(waiting);
    }

    /// Puts a get that has begun in the next lookup.
    fn repeat_get(&mut self, job: JobId, id: Id) {
        let (since, deadline) = (self.cx.now.steady, Micros::MAX);
        let waiting = Waiting { job, id, since, deadline, work: Work::Get };
        self.cx.queue(self.cx.group_of(&id)).repeats.push_back(waiting);
    }

    fn start_contended_read(&mut self, id: Id, readers: Readers) {
        self.start(self.cx.group_of(&id), |cx, round| {
            Phase::Read(Box::new(Read::new(cx, readers.into_vec(), id, true, round)))
        });
    }

    /// Gives a key that has left its lookup a round of its own, which begins with the answers so far.
    fn go_on_alone(&mut self, Leaver { key, replies }: Leaver) {
        let id = match &key {
            LeavingKey::Read(id, ..) => *id,
            LeavingKey::Prepare(attempt) => attempt.request.id,
        };
        self.last_request += 1;
        let group = self.cx.group_of(&id);
        let round = Round::new(&mut self.cx, self.last_request, group);
        let phase = match key {
            LeavingKey::Read(_, readers, source) => {
                let mut read = Read::new(&self.cx, readers.into_vec(), id, false, &round);
                source.into_iter().for_each(|place| read.was_source(place));
                Phase::Read(Box::new(read))
            }
            LeavingKey::Prepare(Attempt { job, request, back_off }) => {
                Phase::Prepare(Box::new(Prepare::new(&self.cx, job, request, back_off)))
            }
        };
        let mut task = Task { round, phase };
        task.round.asked_since = 0;
        for (place, reply) in replies {
            task.round.members[place].asked = true;
            task.hear(&mut self.cx, place, reply);
        }
        self.tasks.insert(self.last_request, task);
        self.advance(self.last_request, false);
    }

    fn start_prepare(&mut self, Attempt { job, request, back_off }: Attempt) {
        self.start(self.cx.group_of(&request.id), |cx, _| {
            Phase::Prepare(Box::new(Prepare::new(cx, job, request, back_off)))
        });
    }

    /// Sends the first prepares of these keys' updates as one lookup. Those that can't go in it are left
    /// for [`Client::run_updates`].
    fn prepare_in_column(&mut self, group: GroupId, mut ids: Vec<Id>) {
        // Members that said they were full are waited for by a prepare of its own.
        let has_room = self.cx.check_known_room(group).is_ok();
        let may_prepare = !ids.is_empty() && has_room && self.cx.check_has_key().is_ok();
        let Some(ballot) = may_prepare.then(|| self.cx.covered_ballot()).flatten() else {
            return self.stirred.append(&mut ids);
        };
        let mut reads = Vec::with_capacity(ids.len());
        for id in ids {
            match self
                .updates
                .get_mut(&id)
                .and_then(|own| own.begin_in_column(&mut self.cx, ballot))
            {
                Some(job) => reads.push((id, Readers::from_slice(&[job]))),
                None => self.stirred.push(id),
            }
        }
        if !reads.is_empty() {
            let prepares = Some(Prepares { ballot, turn: turn(&mut self.cx, group, 0) });
            self.start(group, |cx, round| {
                Phase::Lookup(Box::new(Lookup::new(cx, round, reads, prepares)))
            });
        }
    }

    fn start_write(&mut self, group: GroupId, items: Vec<(JobId, Item)>) {
        self.start_part(group, items, BTreeSet::new());
    }

    fn start_part(
        &mut self,
        group: GroupId,
        items: Vec<(JobId, Item)>,
        split_for: BTreeSet<usize>,
    ) {
        self.start(group, |cx, round| {
            let mut write = Write::new(cx, round, items);
            (write.split_for, write.on_wire) = (split_for, cx.outbox.started(group, &write));
            Phase::Write(Box::new(write))
        });
    }

    /// Gives the items that a member can't vote for a batch of their own.
    fn split_write(&mut self, request: RequestId) {
        let Some(Task { round, phase: Phase::Write(write) }) = self.tasks.remove(&request) else {
            return;
        };
        self.cx.outbox.finished(round.group, &write);
        let (parts, split_for) = write.split();
        for mut items in parts {
            items.retain(|(job, _)| self.cx.jobs.is_open(*job));
            if !items.is_empty() {
                self.start_part(round.group, items, split_for.clone());
            }
        }
    }

    fn hear(&mut self, node: NodeId, reply: Reply) {
        let Some((id, (group, place, link))) = reply.request().zip(self.cx.links.find(node)) else {
            return;
        };
        let (now, (request, number)) = (self.cx.now.steady, split_follow_up(id));
        let is_first_answer = matches!(reply, Reply::Found { .. }) && link.answers.replied(now, id);
        match reply {
            Reply::Written { .. } => _ = link.votes.replied(now, id),
            Reply::Refused { .. } => {
                link.answers.refused(id);
                link.votes.refused(id);
            }
            _ => {}
        }
        link.answers.received();
        let counts = link.counts();
        let bytes = policy::retention::weight(&reply);
        link.retained += bytes;
        let may_be_over = link.retained > self.cx.tuning.limits.retained_reply_bytes;
        if bytes >= FULL_BYTES / 2 {
            // The queue behind large values is the client's own, and waiting would not shorten it.
            self.cx.queue(group).flow.stop_pacing();
        }
        if is_first_answer {
            let signal = self.cx.group(group).ranking.signal;
            self.cx.queue(group).flow.replied(now, request, signal);
        }
        let task = self.tasks.get_mut(&request).filter(|task| counts && task.round.group == group);
        if let Some(task) = task {
            let is_news = match number {
                Some(number) => task.hear_follow_up(&mut self.cx, (place, number), reply),
                None => task.hear(&mut self.cx, place, reply),
            };
            // Going over a round costs far more than a small frame costs a liar.
            if is_news {
                self.advance(request, false);
            }
            if may_be_over {
                self.shed_replies(group, place);
            }
        }
    }

    fn advance(&mut self, request: RequestId, late: bool) {
        let Some(task) = self.tasks.get_mut(&request) else { return };
        self.cx.counters.reviews += 1;
        let progress = task.advance(&mut self.cx, late);
        let leavers = std::mem::take(&mut self.cx.leavers);
        if progress == Progress::Finished {
            if let Phase::Write(write) = &task.phase {
                let (group, time) = (task.round.group, self.cx.now.steady - task.round.began);
                self.cx.outbox.finished(group, write);
                let distance = self.cx.group(group).ranking.distance;
                self.cx.queue(group).bandwidth.finished(write.on_wire, time, distance);
            }
            if let Phase::Read(read) = &task.phase
                && let Some(id) = read.raced()
            {
                self.contended.insert(self.cx.now.steady, id);
            }
            self.tasks.remove(&request);
        } else if progress == Progress::Split {
            self.split_write(request);
        } else if progress == Progress::Overtaken {
            match self.tasks.remove(&request).map(|task| task.phase) {
                Some(Phase::Read(read)) => {
                    self.start_contended_read(read.responses.key.id, read.jobs.into());
                }
                Some(Phase::Prepare(prepare)) => {
                    let Prepare { job, request, back_off, .. } = *prepare;
                    self.start_prepare(Attempt { job, request, back_off });
                }
                _ => {}
            }
        } else {
            self.next_timeout = self.next_timeout.min(task.round.wake);
        }
        if progress == Progress::HasVotes {
            self.with_votes.push(request);
        }
        leavers.into_iter().for_each(|leaver| self.go_on_alone(leaver));
    }

    /// Moves the rounds that have waited long enough, and all of them if a link has changed.
    fn run_timers(&mut self) {
        let now = self.cx.now.steady;
        let changed = std::mem::take(&mut self.cx.links.changed);
        if !changed && now < self.next_timeout {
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
    fn check_votes(&mut self) {
        while !self.with_votes.is_empty() {
            let mut requests = std::mem::take(&mut self.with_votes);
            requests.sort_unstable();
            requests.dedup();
            let (mut owners, mut statements) = (Vec::new(), Vec::new());
            for request in requests {
                let Some(task) = self.tasks.get_mut(&request) else { continue };
                task.sync(&mut self.cx);
                let Phase::Write(write) = &mut task.phase else { continue };
                for (place, statement) in write.votes_to_check(&mut self.cx, &task.round) {
                    owners.push((request, place));
                    statements.push(statement);
                }
            }
            let verdicts = self.cx.verifier.check(&statements, &mut self.cx.rng);
            for (&(request, place), valid) in owners.iter().zip(verdicts) {
                if let Some(Task { round, phase: Phase::Write(write) }) =
                    self.tasks.get_mut(&request)
                {
                    write.checked(place, valid);
                    if !valid {
                        let now = self.cx.now.steady;
                        self.cx.link(round.group, place).score.voted_falsely(now);
                    }
                }
            }
            owners.dedup_by_key(|(request, _)| *request);
            owners.into_iter().for_each(|(request, _)| self.advance(request, false));
        }
    }

    fn run_updates(&mut self) {
        while let Some(id) = self.cx.jobs.advancing.pop() {
            self.updates.get(&id).inspect(|updates| updates.renew(&mut self.cx));
        }
        loop {
            while let Some((job, id)) = self.cx.uncarried.pop() {
                self.updates_of(id).push(job, (Function::Read, Growth::None));
            }
            // News comes first: a step that has ended must not be taken for one that is under way.
            let (id, completion) = match self.cx.jobs.completions.pop() {
                Some((id, completion)) => (id, Some(completion)),
                None => match self.stirred.pop() {
                    Some(id) => (id, None),
                    None => return,
                },
            };
            let Some(updates) = self.updates.get_mut(&id) else { continue };
            let next = match completion {
                Some(completion) => updates.hear(&mut self.cx, completion),
                None if updates.admission == Admission::Waiting => continue,
                None => updates.resume(&mut self.cx),
            };
            self.take_step(id, next);
        }
    }

    fn take_step(&mut self, id: Id, next: Next) {
        match next {
            Next::Wait => {}
            Next::Prepare(attempt) => self.start_prepare(attempt),
            Next::Read(job) => self.repeat_get(job, id),
            Next::Readmit | Next::Idle => self.end_updates(id),
        }
    }

    fn end_overdue(&mut self) {
        let now = self.cx.now.steady;
        let mut causes = BTreeMap::new();
        for (job, id) in self.cx.jobs.overdue(now) {
            let group = self.cx.group_of(&id);
            let rounds = self.tasks.values().map(|task| &task.round);
            let cause =
                causes.entry(group).or_insert_with(|| Round::why_late(&mut self.cx, group, rounds));
            self.cx.jobs.report(job, Completion::Failed(cause.clone()));
            self.stirred.push(id);
        }
        self.stirred.sort_unstable();
        self.stirred.dedup();
        self.cx.jobs.next_deadline = self.cx.jobs.next_deadline.max(now + TIMER_GRAIN);
    }

    /// Moves to a newer map. Every round starts over in the new epoch, and writes keep their versions.
    fn offer_map(&mut self, node: NodeId, signed: SignedMap) {
        match self.map().advance(signed) {
            Ok(map) => self.cx.links.install(map),
            Err(MapError::Old(_)) => return,
            Err(_) => return self.caught_lying(node, Offence::ForgedMap),
        }
        self.restart_rounds();
    }

    /// Asks every question again under a new id, so that no earlier answer counts.
    fn restart_rounds(&mut self) {
        let mut items = self.cx.outbox.drain();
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
        for (_, task) in self.tasks.drain().collect::<Vec<_>>() {
            match task.phase {
                Phase::Lookup(lookup) => {
                    for key in lookup.into_keys() {
                        match key {
                            LeavingKey::Read(id, readers, _) => {
                                readers.into_iter().for_each(|job| self.repeat_get(job, id))
                            }
                            LeavingKey::Prepare(attempt) if !self.cx.jobs.is_open(attempt.job) => {}
                            LeavingKey::Prepare(attempt) => self.start_prepare(attempt),
                        }
                    }
                }
                Phase::Read(read) => {
                    let id = read.responses.key.id;
                    read.jobs.into_iter().for_each(|job| self.repeat_get(job, id));
                }
                Phase::Prepare(prepare) if !self.cx.jobs.is_open(prepare.job) => {}
                Phase::Prepare(prepare) => {
                    let Prepare { job, request, back_off, .. } = *prepare;
                    self.start_prepare(Attempt { job, request, back_off })
                }
                Phase::Write(write) => items.extend(write.into_items()),
                Phase::Clock(clock) => self.clock_jobs.extend(clock.jobs),
            }
        }
        for (job, item) in items {
            if self.cx.jobs.is_open(job) && !self.cx.generations.is_old(&item.version) {
                self.cx.post(job, item);
            }
        }
    }
}
