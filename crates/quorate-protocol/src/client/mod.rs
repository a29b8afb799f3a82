//! The client's state machine.
//!
//! | File | Its job |
//! |---|---|
//! | `read`, `sightings`, `contended` | get |
//! | `probe` | The first round of a put |
//! | `in_doubt` | Finishing puts whose outcome was unknown |
//! | `update`, `prepare`, `proposer`, `ballots` | compare-and-swap and update |
//! | `adoption` | Finishing proposals that other clients abandoned |
//! | `carry`, `checkpoints` | Following a rotation of the data key |
//! | `outbox`, `write` | Signed batches, accepts and certificates |
//! | `round`, `task`, `jobs`, `retention` | Asking a group, and who waits for the answer |
//! | `links`, `repute`, `ranking` | Whose answers count, and whom to ask first |

mod adoption;
mod api;
mod ballots;
mod carry;
mod checkpoints;
mod contended;
mod context;
mod in_doubt;
mod jobs;
mod links;
mod outbox;
mod prepare;
mod probe;
mod proposer;
mod ranking;
mod read;
mod repute;
mod retention;
mod round;
mod sightings;
mod task;
mod update;
mod write;

use std::ops::RangeInclusive;

use rand::rngs::ChaCha12Rng;
use rand::{Rng, SeedableRng};

pub use api::*;

use crate::batch::Item;
use crate::credential::Role;
use crate::map::{GroupId, Map, MapError, NodeId, SignedMap};
use crate::record::Id;
use crate::table::{SerialTable, Table, table};
use crate::time::{Micros, Now};
use crate::verifier::Verifier;
use crate::wire::{Reply, Request, RequestId};
use adoption::Adoptions;
use ballots::Ballots;
use contended::Contended;
use context::Context;
use in_doubt::InDoubt;
use jobs::{Job, JobId, Jobs, News, Patience};
use links::{Links, Session};
use prepare::Prepare;
use probe::Probe;
use proposer::Attempt;
use read::Read;
use round::Round;
use task::{Question, Task, Warm};
use update::{Next, Updates};
use write::Write;

/// Timers are found by walking all rounds or operations, at most this often.
const TIMER_GRAIN: Micros = 500;

/// Where a round stands.
#[derive(PartialEq, Eq)]
enum Progress {
    Waiting,
    /// It may have enough votes, once their signatures are checked.
    HasVotes,
    Finished,
}

/// Runs operations against the replicas.
pub struct Client<C> {
    cx: Context<C>,
    tasks: SerialTable<Task>,
    warm: Warm,
    last_request: RequestId,
    /// No task's time to wake is earlier.
    next_timeout: Micros,
    /// Reads that have not left yet, which later gets may join.
    unsent_reads: Table<Id, RequestId>,
    contended: Contended,
    updates: Table<Id, Updates>,
    adoptions: Adoptions,
    /// Keys whose updates may need to be started.
    stirred: Vec<Id>,
    with_votes: Vec<RequestId>,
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
            uncarried: Vec::new(),
            lost_puts: Vec::new(),
            in_doubt: InDoubt::new(seed),
            links: Links::new(map),
            jobs: Jobs::new(),
            outbox: outbox::Outbox::default(),
            ballots: Ballots::new(rng.next_u64() >> 1),
            counters: Counters::default(),
            rng,
        };
        Self {
            cx,
            tasks: SerialTable::default(),
            warm: Warm::default(),
            last_request: 0,
            next_timeout: Micros::MAX,
            unsent_reads: table(seed),
            contended: Contended::new(seed),
            updates: table(seed),
            adoptions: Adoptions::default(),
            stirred: Vec::new(),
            with_votes: Vec::new(),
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
        let is_delete = matches!(operation, Operation::Delete(_));
        let (may_apply, signed) = (false, None);
        let job = self.cx.jobs.open(Job::Operation {
            token,
            id,
            deadline,
            patience,
            may_apply,
            is_delete,
            signed,
        });
        let may_write = self.cx.credential.grant.body.role == Role::Writer;
        match operation {
            _ if self.cx.jobs.operations() > self.cx.tuning.max_in_flight => {
                self.cx.jobs.report(job, News::Failed(Cause::Overloaded));
            }
            Operation::Get => self.read(job, id),
            _ if !may_write => self.cx.jobs.report(job, News::Failed(Cause::ReadOnly)),
            Operation::Put(plaintext) | Operation::Delete(plaintext) => {
                self.start_probe(job, id, plaintext)
            }
            Operation::Update(function) => self.updates_of(id).push(job, function),
            Operation::Settle(absent) => {
                let rewrite = move |found: Option<&[u8]>| Some(found.unwrap_or(&absent).to_vec());
                self.updates_of(id).push(job, Box::new(rewrite));
            }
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
                    self.caught_lying(node);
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
        self.run_updates();
        if self.cx.jobs.next_deadline <= now.steady {
            self.end_overdue();
            self.run_updates();
            self.cx.outbox.retain(|job| self.cx.jobs.is_open(job));
        }
        self.run_adoptions();
        self.cx.keep_failed_puts();
        while let Some((group, mut items)) = self.cx.outbox.take(now.steady, &self.cx.tuning) {
            self.cx.refuse_excess_puts(group, &mut items);
            if !items.is_empty() {
                self.start_write(group, items);
            }
        }
        self.resend_puts();
        self.unsent_reads.clear();
        self.take_outputs(outputs);
    }

    /// Appends the outputs so far, ahead of [`Client::poll`]. A get that is submitted before the
    /// next poll may share a request among them, so none may leave until then.
    pub fn take_outputs(&mut self, outputs: &mut Vec<Output>) {
        self.cx.keep_failed_puts();
        outputs.append(&mut self.cx.links.outputs);
        outputs.append(&mut self.cx.jobs.done);
    }

    /// When to poll if nothing else happens, on the steady clock.
    pub fn next_wake(&self) -> Option<Micros> {
        let outbox = self.cx.outbox.next_wake(&self.cx.tuning).min(self.cx.in_doubt.next_wake());
        let outbox = outbox.min(self.adoptions.next_wake());
        let timers = self.next_timeout.min(self.cx.jobs.next_deadline);
        let is_busy = self.cx.jobs.count() > 0 || !self.tasks.is_empty();
        Some(if is_busy { outbox.min(timers) } else { outbox }).filter(|&wake| wake < Micros::MAX)
    }

    /// The newest map that it knows.
    pub fn map(&self) -> &Map {
        &self.cx.links.map
    }

    /// How many groups it has sessions with.
    pub fn groups_dialled(&self) -> usize {
        self.cx.links.groups_dialled()
    }

    /// How long a quorum's answers wait in queues, in the busiest quarter of the groups in use.
    pub fn queueing(&self) -> Micros {
        self.cx.links.queueing(self.cx.now.steady)
    }

    /// What it thinks of each replica that it has dialled.
    pub fn reputations(&self) -> Vec<(NodeId, Reputation)> {
        self.cx.links.reputations()
    }

    /// Its totals.
    pub fn counters(&self) -> Counters {
        Counters { signatures: self.cx.verifier.signatures, ..self.cx.counters }
    }

    fn caught_lying(&mut self, node: NodeId) {
        if let Some(session) = self.cx.links.session(node) {
            session.allowance.forged(self.cx.now.steady);
        }
        if let Some((_, _, link)) = self.cx.links.find(node) {
            link.repute.lied();
        }
    }

    fn start(
        &mut self,
        group: GroupId,
        question: impl FnOnce(&mut Context<C>, &mut Round) -> Question,
    ) -> RequestId {
        self.last_request += 1;
        let mut round = Round::new(&mut self.cx, self.last_request, group);
        let question = question(&mut self.cx, &mut round);
        self.tasks.insert(self.last_request, Task { round, question });
        self.advance(self.last_request, false);
        self.last_request
    }

    fn read(&mut self, job: JobId, id: Id) {
        let unsent = self.unsent_reads.get(&id).and_then(|request| self.tasks.get_mut(request));
        if let Some(Task { question: Question::Read(read), .. }) = unsent {
            return read.jobs.push(job);
        }
        let request = self.start_read(vec![job], id);
        self.unsent_reads.insert(id, request);
    }

    fn start_read(&mut self, jobs: Vec<JobId>, id: Id) -> RequestId {
        let is_contended = self.contended.contains(self.cx.now.steady, &id);
        self.last_request += 1;
        self.cx.time_reserves(self.last_request, id);
        self.start(self.cx.group_of(&id), |cx, round| {
            Question::Read(Read::new(cx, jobs, id, is_contended, round))
        })
    }

    fn start_probe(&mut self, job: JobId, id: Id, plaintext: Vec<u8>) {
        if let Err(cause) = self.cx.check_has_key() {
            return self.cx.jobs.report(job, News::Failed(cause));
        }
        let probe = Probe::new(&self.cx, job, self.cx.key_of(id), plaintext);
        self.start(self.cx.group_of(&id), |_, _| Question::Probe(probe));
    }

    fn start_prepare(&mut self, Attempt { job, request, retreat }: Attempt) {
        self.start(self.cx.group_of(&request.id), |cx, round| {
            Question::Prepare(Box::new(Prepare::new(cx, job, request, retreat, round)))
        });
    }

    fn start_write(&mut self, group: GroupId, items: Vec<(JobId, Item)>) {
        self.cx.outbox.started(group, &items);
        self.start(group, |cx, round| Question::Write(Box::new(Write::new(cx, round, items))));
    }

    fn hear(&mut self, node: NodeId, reply: Reply) {
        let Some((request, (group, place, link))) = reply.request().zip(self.cx.links.find(node))
        else {
            return;
        };
        link.repute.answered(self.cx.now.steady, request);
        self.warm.fetch(&self.tasks, request);
        if link.counts()
            && let Some(task) =
                self.tasks.get_mut(&request).filter(|task| task.round.group == group)
        {
            let is_refusal = matches!(reply, Reply::Refused { .. });
            link.retained += retention::weight(&reply);
            let may_be_over = link.retained > self.cx.tuning.limits.retained_reply_bytes;
            task.hear(&mut self.cx, place, reply);
            if is_refusal || !task.round.is_early(self.cx.faults()) {
                self.advance(request, false);
            }
            if may_be_over {
                self.shed_replies(group, place);
            }
        }
    }

    fn advance(&mut self, request: RequestId, late: bool) {
        let Some(task) = self.tasks.get_mut(&request) else { return };
        let progress = task.advance(&mut self.cx, late);
        if progress == Progress::Finished {
            if let Question::Write(write) = &task.question {
                self.cx.outbox.finished(task.round.group, write.items());
            }
            if let Question::Read(read) = &task.question
                && let Some(id) = read.raced()
            {
                self.contended.insert(self.cx.now.steady, id);
            }
            self.tasks.remove(&request);
            return;
        }
        self.next_timeout = self.next_timeout.min(task.round.wake);
        if progress == Progress::HasVotes {
            self.with_votes.push(request);
        }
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
                let Question::Write(write) = &mut task.question else { continue };
                for (place, statement) in write.votes_to_check(&mut self.cx, &task.round) {
                    owners.push((request, place));
                    statements.push(statement);
                }
            }
            let verdicts = self.cx.verifier.check(&statements, &mut self.cx.rng);
            for (&(request, place), valid) in owners.iter().zip(verdicts) {
                if let Some(Task { round, question: Question::Write(write) }) =
                    self.tasks.get_mut(&request)
                {
                    write.checked(place, valid);
                    if !valid {
                        let now = self.cx.now.steady;
                        self.cx.link(round.group, place).repute.voted_falsely(now);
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
                self.updates_of(id).push(job, Box::new(|_| None));
            }
            while let Some((job, id, plaintext)) = self.cx.lost_puts.pop() {
                self.start_probe(job, id, plaintext);
            }
            // News comes first: a step that has ended must not be taken for one that is under way.
            let (id, news) = match self.cx.jobs.news.pop() {
                Some((id, news)) => (id, Some(news)),
                None => match self.stirred.pop() {
                    Some(id) => (id, None),
                    None => return,
                },
            };
            let Some(updates) = self.updates.get_mut(&id) else { continue };
            let next = match news {
                Some(news) => updates.hear(&mut self.cx, news),
                None => updates.resume(&mut self.cx),
            };
            self.take_step(id, next);
        }
    }

    fn take_step(&mut self, id: Id, next: Next) {
        match next {
            Next::Wait => {}
            Next::Prepare(attempt) => self.start_prepare(attempt),
            Next::Read(job) => self.read(job, id),
            Next::Idle => drop(self.updates.remove(&id)),
        }
    }

    fn end_overdue(&mut self) {
        let now = self.cx.now.steady;
        for (job, id) in self.cx.jobs.overdue(now) {
            let group = self.cx.group_of(&id);
            let cause = self.cx.blockage(group, |_| None).unwrap_or(Cause::Deadline { group });
            self.cx.jobs.report(job, News::Failed(cause));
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
            Err(_) => return self.caught_lying(node),
        }
        self.restart_rounds();
    }

    /// Asks every question again under a new id, so that no earlier answer counts.
    fn restart_rounds(&mut self) {
        self.cx.regroup_doubts();
        let mut items = self.cx.outbox.drain();
        for (_, task) in self.tasks.drain().collect::<Vec<_>>() {
            match task.question {
                Question::Read(read) => {
                    self.start_read(read.jobs, read.sightings.key.id);
                }
                Question::Probe(probe) => {
                    self.start_probe(probe.job, probe.key.id, probe.plaintext)
                }
                Question::Prepare(prepare) if !self.cx.jobs.is_open(prepare.job) => {}
                Question::Prepare(prepare) => {
                    let Prepare { job, request, retreat, .. } = *prepare;
                    self.start_prepare(Attempt { job, request, retreat })
                }
                Question::Write(write) => items.extend(write.into_items()),
            }
        }
        items.retain(|(job, _)| self.cx.jobs.is_open(*job));
        items.into_iter().for_each(|(job, item)| self.repost(job, item));
    }
}
