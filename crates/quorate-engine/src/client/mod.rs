//! The client's state machine.
//!
//! | Part | Its job |
//! |---|---|
//! | `ops` | The rounds of gets and writes, which apply the crate's `register` |
//! | `routing`, `rounds` | Passing replies to those, and moving them on |
//! | `policy` | Flow control, and the choice of replicas |
//! | `links` | Sessions, and whose answers count |
//! | `jobs`, `context` | Who waits for each round, and what all rounds share |

mod api;
mod context;
mod jobs;
mod links;
mod operation;
mod ops;
mod policy;
mod rounds;
mod routing;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use rand::rngs::ChaCha12Rng;
use rand::{Rng, SeedableRng};

use smallvec::SmallVec;

pub use api::*;
pub use operation::*;
pub use ops::writes::Doubts;

use context::Context;
use jobs::{Job, Jobs, Patience};
use links::Links;
use ops::ballots::Ballots;
use ops::task::Task;
use ops::writes::{KeptPromises, Rows};
use policy::contended::Contended;
use policy::dispatch::{Waiting, Work};
use quorate_protocol::map::{Map, MapError, NodeId, SignedMap};
use quorate_protocol::offence::Offence;
use quorate_protocol::record::Id;
use quorate_protocol::rules::eras::Eras;
use quorate_protocol::table::{SerialTable, Table, table};
use quorate_protocol::time::{Micros, Now};
use quorate_protocol::verifier::Verifier;
use quorate_protocol::wire::{MAX_LOOKUP, RequestId};

/// Timers are found by walking all rounds or operations, at most this often.
const TIMER_GRAIN: Micros = 500;

/// Where a round stands.
#[derive(PartialEq, Eq)]
pub(crate) enum Progress {
    Waiting,
    /// It may have enough votes, once their signatures are checked.
    HasVotes,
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
    is_for_register: bool,
    /// The tasks that get each key alone.
    gets: Table<Id, SmallVec<[RequestId; 2]>>,
    rows: Rows,
    /// The tasks that have heard something.
    stirred_tasks: BTreeSet<RequestId>,
    with_votes: BTreeSet<RequestId>,
    offers: ops::offers::Offers,
}

impl<C: Cipher> Client<C> {
    /// A client with no session yet. It dials a group when it first needs it.
    pub fn new(config: Config, cipher: C) -> Self {
        let Config { map, credential, key, seed, tuning } = config;
        let mut rng = ChaCha12Rng::from_seed(seed);
        let seed = rng.next_u64();
        let is_for_register = credential.is_for_register();
        let cx = Context {
            now: Now::default(),
            key,
            eras: Arc::new(Eras::new(credential.holder().namespace)),
            credential,
            tuning,
            cipher,
            verifier: Verifier::new(map.cluster, seed),
            has_key: true,
            round: Default::default(),
            alarms: BTreeSet::new(),
            holds: Default::default(),
            stirred: Vec::new(),
            outlook: None,
            undecided: Vec::new(),
            clock_jobs: Vec::new(),
            given_up: Vec::new(),
            watched: Vec::new(),
            sent: Default::default(),
            kept: KeptPromises::new(seed),
            doubts: Arc::default(),
            revoked: Default::default(),
            links: Links::new(map),
            jobs: Jobs::new(),
            outbox: ops::outbox::Outbox::default(),
            queues: BTreeMap::new(),
            pacing: Default::default(),
            gate: Default::default(),
            leavers: Vec::new(),
            ballots: Ballots::new(rng.next_u64() >> 1),
            counters: Counters::default(),
            rng,
        };
        Self {
            cx,
            is_for_register,
            tasks: SerialTable::default(),
            last_request: 0,
            next_timeout: Micros::MAX,
            next_departure: Micros::MAX,
            read_numbers: table(seed),
            contended: Contended::new(seed),
            gets: table(seed),
            rows: Rows::new(seed),
            stirred_tasks: BTreeSet::new(),
            with_votes: BTreeSet::new(),
            offers: Default::default(),
        }
    }

    /// Names the provider at which it runs. It takes values from the servers there, while they serve it well.
    pub fn set_provider(&mut self, provider: Option<String>) {
        self.cx.links.provider = provider;
    }

    /// Has its updates end the unknown writes of every client that is given the same `doubts`, and not only its own.
    pub fn share_doubts(&mut self, doubts: Arc<Doubts>) {
        self.cx.doubts = doubts;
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

    /// Begins an operation whose deadline is the start of `deadlines`. A write's moves toward
    /// their end for as long as f+1 replicas show that its key's queue advances.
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
        // A full disk must not keep a thief in by refusing a register.
        let growth = if self.is_for_register { Growth::Create } else { growth };
        if let Operation::Get | Operation::Peek | Operation::Check | Operation::Write(_) = operation
        {
            self.cx.pacing.begin(now.steady, self.cx.jobs.operations());
        }
        let mut job = Job::new(token, id, deadline, patience);
        job.is_peek = matches!(operation, Operation::Peek);
        let job = self.cx.jobs.open(job);
        let of_ballot = |ballot| Success { ballot: Some(ballot), ..Success::default() };
        match operation {
            _ if !is_admitted && self.is_crowded(&id) => self.cx.jobs.fail(job, Cause::Overloaded),
            Operation::Sleep => {}
            Operation::Clock(since) => self.read_clocks(job, id, since),
            Operation::NextBallot => self.cx.jobs.succeed(job, of_ballot(self.cx.last_ballot())),
            Operation::Watermark(ids) => {
                let watermark = self.cx.shown_watermark(&ids);
                self.cx.jobs.succeed(job, of_ballot(watermark));
            }
            Operation::Wake => {
                self.wake(id);
                self.cx.jobs.succeed(job, Success::default());
            }
            Operation::CheckRoom => match self.cx.check_room(self.cx.group_of(&id)) {
                Ok(()) => self.cx.jobs.succeed(job, Success::default()),
                Err(cause) => self.cx.jobs.fail(job, cause),
            },
            Operation::Get | Operation::Peek | Operation::Check => {
                let work = Work::Get { needs_value: !matches!(operation, Operation::Check) };
                match is_admitted {
                    true => self.cx.board(job, id, work),
                    false => self.enqueue(Waiting { job, id, since: now.steady, deadline, work }),
                }
            }
            Operation::CheckAll(keys) => self.check_all(job, id, keys),
            Operation::Write(_) if !self.cx.may_write() => self.cx.jobs.fail(job, Cause::ReadOnly),
            Operation::Write(write) if is_admitted => {
                self.admit_write(job, id, Some(write), growth)
            }
            Operation::Write(write) => {
                self.enqueue_write((job, id), (now.steady, deadline), write, growth)
            }
            _ => unreachable!("it is bare"),
        }
    }

    /// Notes when callers made the first and the last of the calls that are about to be submitted. A client that is
    /// not told can't know that they come regardless of its results, and paces its batches less.
    pub fn called(&mut self, first: Micros, last: Micros) {
        self.cx.pacing.called(first, last);
    }

    /// Has the next poll call again the function for which the key's writes [wait](Decision::Pending).
    pub fn wake(&mut self, id: Id) {
        self.rows.of(&id).into_iter().for_each(|writes| writes.stir(&mut self.cx));
    }

    /// Does the work that is batched or due, and appends what the driver must do to `outputs`.
    /// Call it after each burst of calls to the others, and at [`Client::next_wake`].
    pub fn poll(&mut self, now: Now, outputs: &mut Vec<Output>) {
        self.poll_with(now, outputs, &mut ());
    }

    /// The same, for a client that is given [hosted](Write::hosted) writes.
    pub fn poll_with(&mut self, now: Now, outputs: &mut Vec<Output>, host: &mut dyn Host) {
        (self.cx.now, self.cx.outlook) = (now, None);
        self.cx.links.catch_up(now.steady);
        self.run_timers();
        self.check_votes();
        self.run_writes(host);
        if self.cx.jobs.next_deadline <= now.steady {
            self.end_overdue();
            self.run_writes(host);
        }
        self.start_offers();
        self.run_writes(host);
        self.dispatch(host);
        self.ask_for_clocks();
        if !host.has_callers(&mut self.cx.jobs.tokens()) {
            self.cx.sent.leave_behind(now.steady, &mut self.cx.links);
        }
        outputs.append(&mut self.cx.links.outputs);
        outputs.append(&mut self.cx.jobs.done);
    }

    /// A driver need not be woken for new operations before this time, until there are so many. They could
    /// only wait, since every group's window is shut or batches are being paced.
    pub fn gathering(&self) -> Option<(Micros, usize)> {
        let opening = |group| self.cx.queues.get(group).map_or(0, |queue| queue.flow.opening());
        let (now, earliest) =
            (self.cx.now.steady, self.map().layout.groups.keys().map(opening).min());
        let shut = earliest.filter(|&opening| opening > now).map(|opening| (opening, MAX_LOOKUP));
        let slack = self.cx.pacing.slack(self.cx.now);
        shut.or(slack)
    }

    /// A driver may sleep through all replies and new operations until this time, and take them in together.
    pub fn rests_until(&self) -> Micros {
        self.cx.now.steady + self.cx.pacing.rest()
    }

    /// While batches are paced: the last good time to begin operations for the next signed one.
    pub fn next_boarding(&self, now: Now) -> Option<Micros> {
        self.cx.pacing.next_boarding(now)
    }

    /// When to poll if nothing else happens, on the steady clock.
    pub fn next_wake(&self) -> Option<Micros> {
        let outbox = self.next_departure;
        let timers = self.next_timeout.min(self.cx.jobs.next_deadline);
        let timers = self.cx.alarms.first().map_or(timers, |(due, _)| timers.min(*due));
        let timers = self.cx.holds.first_key_value().map_or(timers, |(due, _)| timers.min(*due));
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

    fn enqueue(&mut self, waiting: Waiting) {
        let queue = self.cx.queue(self.cx.links.map.layout.group_of(&waiting.id));
        let timeout = waiting.deadline.saturating_sub(waiting.since);
        queue.flow.allow_for(timeout);
        queue.bandwidth.allow_for(timeout);
        queue.push(waiting);
    }

    fn offer_map(&mut self, node: NodeId, signed: SignedMap) {
        match self.map().advance(signed) {
            Ok(map) => self.enter(map),
            Err(MapError::Old(_)) => {}
            Err(_) => self.cx.caught_lying(node, Offence::ForgedMap),
        }
    }

    /// Moves to a map that came outside its sessions, if that descends from its own.
    pub fn learn_map(&mut self, now: Now, map: &Map) {
        self.cx.now = now;
        if let Ok(map) = self.map().advance(map.signed().clone()) {
            self.enter(map);
        }
    }

    /// Moves to a newer map. Every round starts over in the new epoch.
    fn enter(&mut self, map: Map) {
        let last = self.map().clone();
        self.cx.links.install(map);
        // Keys may have left and come back in the maps between.
        let is_next = self.map().epoch() == last.epoch() + 1;
        self.restart_rounds(is_next && self.map().layout == last.layout);
        self.cx.reset_gate();
    }
}
