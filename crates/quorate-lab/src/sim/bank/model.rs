//! Runs the bank alone, on registers that stand in for the client and its replicas.
//!
//! Most of the rules of transactions guard against a race of five or six steps, which runs of the whole
//! cluster meet too seldom. Here each step of an operation is one event with a delay of its own, so a
//! seed is a hundred times cheaper. A write whose client has given up may land later, or stay undecided.

use std::collections::{BTreeMap, BTreeSet};

use quorate_engine::client::{Cause, Failure, Output, Success, Times, Token};
use quorate_engine::composite::Executor;
use quorate_engine::envelope::Space;
use quorate_engine::transactions::status::Status;
use quorate_protocol::record::Id;
use quorate_protocol::time::{MILLISECOND, Micros, Now, SECOND};
use rand::RngExt;

use super::registers::{self, Progress, Registers, Step, Writer};
use super::{Bank, Drift, Kind};
use crate::sim::env::{Env, Host};
use crate::sim::oracle::{Check, Finding};
use crate::sim::world::EPOCH;
use crate::sim::{Run, catching_panics};

/// The usual delay of a step.
const STEP: Micros = 100;
/// The same, in a run whose values have deadlines. A reader's wait past a deadline is then a few steps.
const SLOW_STEP: Micros = 20 * MILLISECOND;

/// A user, the life of its client, and that client's token.
type Waiter = (usize, u64, Token);

struct Running {
    waiter: Waiter,
    operation: registers::Running,
}

enum Event {
    Call(usize),
    Crash(usize),
    Poll(usize),
    Step(Box<Running>),
    /// The operations that wait on this key look again.
    Unpark(Id),
    /// A write that nobody waits for any longer is accepted, by a quorum or by too few.
    Land(Box<Running>, bool),
    Seal,
    End(Waiter, Box<Result<Success, Failure>>),
}

impl Event {
    /// The user whose client it belongs to.
    fn user(&self) -> Option<usize> {
        match self {
            Self::Step(running) => Some(running.waiter.0),
            Self::Call(user) | Self::Crash(user) | Self::Poll(user) | Self::End((user, ..), _) => {
                Some(*user)
            }
            Self::Unpark(_) | Self::Land(..) | Self::Seal => None,
        }
    }
}

struct Model {
    env: Env,
    bank: Bank,
    /// Each client's executor, and how often it has started.
    clients: Vec<(Executor, u64)>,
    registers: Registers,
    /// The operations that wait for others on their keys, each with the time at which it looks again.
    parked: Vec<(Box<Running>, (Micros, u64))>,
    agenda: BTreeMap<(Micros, u64), Event>,
    events: u64,
    polls: BTreeSet<(Micros, usize)>,
    /// The shares of slow steps and of updates whose outcome is unknown, and the longest delay.
    stragglers: f64,
    unknowns: f64,
    worst: Micros,
    /// What is added to each step of the first client's operations.
    distance: Micros,
    step: Micros,
    /// How far each client's earlier time is behind its later one, and how far that is ahead.
    clocks: [(Micros, Micros); 4],
}

/// Runs one seed.
pub fn run(seed: u64, trace: bool) -> Run {
    catching_panics(|| {
        let mut env = Env::new(seed, trace);
        let has_deadlines = env.chance(0.3);
        let mut model = Model::new(env, 10 * if has_deadlines { SLOW_STEP } else { STEP });
        if has_deadlines {
            model.enter_deadlines();
        }
        model.storm();
        let finding = model.calm().err().map(|(check, detail)| Finding { check, detail });
        Run { finding, digest: model.events, coverage: model.env.coverage }
    })
}

impl Model {
    fn new(mut env: Env, patience: Micros) -> Self {
        let mut bank = Bank::new(patience);
        bank.accounts = (0..env.one_of([2, 2, 2, 3])).map(|_| Id(env.rng.random())).collect();
        bank.mix = Kind::mix(&mut env);
        bank.mix.extend(env.chance(0.02).then_some(Kind::Sweep));
        bank.ledger.books().repeats = env.chance(0.3);
        bank.ledger.books().has_waves = bank.accounts[0].0[0].is_multiple_of(4);
        let open = |user| (bank.open(user, user != 2, env.rng.random()), 0);
        let clients = (0..4).map(open).collect();
        let (stragglers, unknowns) = (env.one_of([0.03, 0.1, 0.2]), env.one_of([0.0, 0.03, 0.15]));
        let (worst, (parked, agenda, polls)) =
            (STEP * env.one_of([20, 60, 300]), Default::default());
        Self {
            registers: Registers::with_turns_of(patience),
            env,
            bank,
            clients,
            parked,
            agenda,
            events: 0,
            polls,
            stragglers,
            unknowns,
            worst,
            distance: 0,
            step: STEP,
            clocks: Default::default(),
        }
    }

    /// Has most values expire, while one client's clock is slow and the others differ a little.
    fn enter_deadlines(&mut self) {
        (self.step, self.worst) = (SLOW_STEP, SLOW_STEP * self.env.one_of([10, 30]));
        self.bank.ledger.books().repeats = false;
        self.bank.enter_deadlines(&mut self.env, (5 * SLOW_STEP, 60 * SLOW_STEP));
        let ahead = self.env.one_of([0, 100 * MILLISECOND]);
        self.clocks = self.clocks.map(|_| (0, self.env.one_of([0, ahead])));
        self.clocks[self.env.below(4)].0 = self.env.one_of([0, 5, 30]) * SLOW_STEP;
    }

    fn after(&mut self, delay: Micros, event: Event) {
        self.events += 1;
        self.agenda.insert((self.env.now + delay, self.events), event);
    }

    fn next(&mut self, event: Event) {
        let longest = if self.env.chance(self.stragglers) { self.worst } else { self.step };
        let delay =
            self.env.up_to(longest) + if event.user() == Some(0) { self.distance } else { 0 };
        self.after(delay, event);
    }

    fn storm(&mut self) {
        let length = self.env.one_of([self.worst, 3 * self.worst, 40 * self.step]);
        let (calls, crashes) = (self.env.one_of([8, 16, 28]), self.env.one_of([0, 0, 1, 3]));
        for index in 0..calls + crashes {
            let (delay, user) = (self.env.up_to(length), self.env.below(self.clients.len()));
            self.after(delay, if index < calls { Event::Call(user) } else { Event::Crash(user) });
        }
        for _ in 0..self.env.one_of([0, 0, 2, 10]) {
            let delay = self.env.up_to(2 * length);
            self.after(delay, Event::Seal);
        }
        self.drain();
    }

    fn statuses(&self) -> impl Iterator<Item = Status> {
        self.registers.tops().filter_map(|(_, top)| {
            let record = top.decoded().filter(|it| it.space == Space::Status)?.name[1];
            Some(Status::decode(record, top.plaintext.as_ref()?, top.origin))
        })
    }

    /// With no faults, sweeps must empty the status records, and what was unknown must be resolved.
    fn calm(&mut self) -> Result<(), (Check, String)> {
        (self.stragglers, self.unknowns) = (0.0, 0.0);
        let sweeps = if self.env.chance(0.03) { 2 } else { 0 };
        for kind in vec![Kind::Sweep; sweeps].into_iter().chain([Kind::Resolve, Kind::Audit]) {
            let failures = self.bank.failures.len();
            self.env.now += 30 * SECOND;
            self.begin(0, kind, 60 * SECOND);
            self.drain();
            if self.bank.failures.len() > failures || !self.bank.calls.is_empty() {
                return Err((Check::Liveness, format!("the last {kind:?} failed")));
            }
        }
        if sweeps > 0 && self.statuses().any(|status| !status.entries().is_empty()) {
            return Err((Check::Drained, "a status record keeps an entry".into()));
        }
        let ahead = self.clocks.iter().map(|(_, ahead)| *ahead).max().unwrap_or(0);
        self.bank.judge(Drift { ahead, ..Drift::default() })
    }

    fn drain(&mut self) {
        self.run_until(|_| false);
    }

    fn run_until(&mut self, is_done: impl Fn(&Self) -> bool) {
        while !is_done(self)
            && let Some(((time, _), event)) = self.agenda.pop_first()
        {
            self.env.now = time;
            match event {
                Event::Call(user) => {
                    let kind = self.env.pick(&self.bank.mix).unwrap_or(Kind::Get);
                    let hasty = self.env.between(10 * self.step, 2 * self.worst);
                    let timeout =
                        self.env.one_of([hasty, 20 * self.worst, 20 * self.worst, 20 * self.worst]);
                    self.begin(user, kind, timeout);
                    for delay in std::mem::take(&mut self.bank.revisits) {
                        let user = self.env.below(self.clients.len());
                        self.after(delay, Event::Call(user));
                    }
                }
                Event::Crash(user) => {
                    self.env.trace(Host::User(user), format_args!("crashes"));
                    self.bank.close(&self.env, user);
                    let executor = self.bank.open(user, user != 2, self.env.rng.random());
                    self.clients[user] = (executor, self.clients[user].1 + 1);
                }
                Event::Poll(user) => {
                    self.polls.remove(&(time, user));
                    self.poll(user, Vec::new());
                }
                Event::Step(running) => self.step(running),
                Event::Unpark(id) => self.unpark(id),
                Event::Land(running, is_chosen) => {
                    self.registers.land(&running.operation, is_chosen);
                    self.unpark(running.operation.id);
                }
                Event::Seal => {
                    let (wall, lag) = (self.now().wall, self.env.up_to(self.worst));
                    self.registers.seal(wall - lag, self.env.chance(0.5).then_some(wall));
                }
                Event::End((user, life, token), result) if life == self.clients[user].1 => {
                    self.poll(user, vec![Output::Done(token, *result)]);
                }
                Event::End(..) => {}
            }
        }
    }

    fn begin(&mut self, user: usize, kind: Kind, timeout: Micros) {
        let deadline = self.env.now + timeout;
        self.bank.begin(&mut self.env, user, kind, deadline);
        self.poll(user, Vec::new());
    }

    fn now(&self) -> Now {
        Now { steady: self.env.now, wall: EPOCH + self.env.now }
    }

    fn poll(&mut self, user: usize, mut outputs: Vec<Output>) {
        let (now, mut started) = (self.now(), Vec::new());
        let (executor, life) = &mut self.clients[user];
        let (writer, mut woken) = (*life << 8 | user as Writer, Vec::new());
        self.bank.run(user, now, executor, |token, id, operation, deadline| {
            let operation = self.registers.start((writer, token), id, operation, deadline);
            started.push(Box::new(Running { waiter: (user, *life, token), operation }));
        });
        executor.woken(|id| woken.push(id));
        executor.sift(&mut outputs, |_| ());
        self.bank.sift(&mut self.env, user, now, executor);
        let wake = [executor.next_wake(), self.bank.next_wake(user)].into_iter().flatten().min();
        if let Some(wake) = wake.map(|wake| wake.max(now.steady))
            && self.polls.insert((wake, user))
        {
            self.after(wake - now.steady, Event::Poll(user));
        }
        for id in woken {
            self.registers.wake(writer, id);
            self.unpark(id);
        }
        started.into_iter().for_each(|running| self.schedule(running));
    }

    fn schedule(&mut self, running: Box<Running>) {
        match running.operation.next() {
            Step::Local => self.after(0, Event::Step(running)),
            _ => self.next(Event::Step(running)),
        }
    }

    fn unpark(&mut self, id: Id) {
        for (running, timer) in
            Vec::from_iter(self.parked.extract_if(.., |it| it.0.operation.id == id))
        {
            self.agenda.remove(&timer);
            self.schedule(running);
        }
    }

    /// Ends an operation whose client is dead or out of time, or by chance one that has sent a write.
    fn unless_cut_off(&mut self, running: Box<Running>) -> Option<Box<Running>> {
        let Running { waiter: (user, life, _), ref operation } = *running;
        let is_sent = matches!(operation.next(), Step::Accept(_));
        let is_lost = is_sent && self.env.chance(self.unknowns);
        if life == self.clients[user].1 && self.env.now < operation.deadline && !is_lost {
            return Some(running);
        }
        let late = Cause::Deadline { group: 0, unanswered: Vec::new() };
        let mut failure = self.registers.fail(operation, late);
        if is_lost && failure.outcome_unknown && self.env.chance(0.5) {
            failure.cause = Cause::Forgotten;
        }
        self.next(Event::End(running.waiter, Err(failure).into()));
        self.unpark(operation.id);
        if is_sent && self.env.chance(0.8) {
            let (delay, is_chosen) =
                (self.env.one_of([self.step, 2 * self.worst]), self.env.chance(0.6));
            let delay = self.env.up_to(delay);
            self.after(delay, Event::Land(running, is_chosen));
        }
        None
    }

    fn step(&mut self, running: Box<Running>) {
        let Some(mut running) = self.unless_cut_off(running) else { return };
        let (now, Running { waiter, operation }) = (self.now(), &mut *running);
        // Any lookup since the moment that it names may have brought the clocks.
        let read_at = self.env.one_of([now, operation.clocks_since().unwrap_or(now)]).wall;
        let (lag, ahead) = self.clocks[waiter.0];
        let times = Times { earlier: read_at + ahead - lag, later: read_at + ahead };
        let (id, is_local) = (operation.id, matches!(operation.next(), Step::Local));
        let has_times = !matches!(operation.next(), Step::Get) || self.env.chance(0.8);
        if let Step::Accept(top) = operation.next() {
            let line = format_args!("sends {id:?} at {:?}: {:?}", top.ballot, top.decoded());
            self.env.trace(Host::User(waiter.0), line);
        }
        if self.env.chance(self.unknowns / 2.0) {
            self.registers.repeat(operation);
        }
        self.registers.shows_undecided = self.env.chance(0.5);
        let executor = &mut self.clients[waiter.0].0;
        let progress = self.registers.step(operation, now, has_times.then_some(times), executor);
        if operation.is_behind_rival(&progress) {
            executor.sift(&mut vec![Output::Rival(id)], |_| {});
        }
        let next = match progress {
            Progress::Ended(result) => Event::End(*waiter, result),
            Progress::Moved => Event::Step(running),
            Progress::Blocked(until) => {
                // Its function may have woken a task.
                if is_local {
                    self.after(0, Event::Poll(waiter.0));
                }
                let until = until.min(operation.deadline);
                self.after(until - now.steady, Event::Unpark(id));
                return self.parked.push((running, (until, self.events)));
            }
        };
        match next {
            Event::Step(running) if is_local => self.schedule(running),
            next if is_local => self.after(0, next),
            next => self.next(next),
        }
        self.unpark(id);
    }
}

#[cfg(test)]
mod tests {
    use quorate_engine::transactions::status::{Serial, State};

    use quorate_engine::composite::PATIENCE;
    use quorate_engine::transactions::version::Body;

    use super::*;

    impl Model {
        fn intents(&self) -> usize {
            let bodies = self.registers.tops().filter_map(|(_, top)| Some(top.decoded()?.body));
            bodies.filter(|body| matches!(body, Body::Intent(_))).count()
        }

        /// Takes a client's next steps off the agenda.
        fn pause(&mut self, user: usize) -> Vec<Event> {
            self.agenda.extract_if(.., |_, it| it.user() == Some(user)).map(|it| it.1).collect()
        }

        fn resume(&mut self, events: Vec<Event>) {
            events.into_iter().for_each(|event| self.after(0, event));
        }
    }

    /// The first client, which has this round trip, has just locked every account.
    fn locked(seed: u64, round_trip: Micros) -> Model {
        let model = Model::new(Env::new(seed, false), PATIENCE);
        let mut model = Model { stragglers: 0.0, unknowns: 0.0, distance: round_trip / 2, ..model };
        model.begin(0, Kind::Audit, 60 * SECOND);
        model.run_until(|it| it.intents() == it.bank.accounts.len());
        model
    }

    /// The transaction commits, a put replaces its intent, and its entry goes, all while the update waits.
    #[test]
    fn an_update_that_has_waited_does_not_build_on_what_an_intent_covered() {
        for seed in 0..100 {
            let mut model = locked(seed, 0);
            let owner = model.pause(0);
            model.bank.accounts.truncate(1);
            model.begin(1, Kind::Update, 60 * SECOND);
            let end = model.env.now + 10 * STEP;
            model.run_until(|it| it.env.now > end);
            let waiter = model.pause(1);
            model.resume(owner);
            model.run_until(|it| !it.bank.history.is_empty());
            let owner = model.pause(0);
            model.begin(3, Kind::Put, 60 * SECOND);
            for events in [Vec::new(), owner, waiter] {
                model.resume(events);
                model.drain();
            }
            assert_eq!(model.bank.history.len(), 3);
            assert_eq!(
                (model.bank.failures.len(), model.bank.judge(Drift::default())),
                (0, Ok(()))
            );
        }
    }

    #[test]
    fn a_far_client_is_not_aborted_by_a_near_one() {
        for seed in 0..20 {
            let mut model = locked(seed, 600 * MILLISECOND);
            model.begin(1, Kind::Update, 60 * SECOND);
            model.drain();
            // One status record, with no abort and no entry.
            let first = Serial { place: 1, ..Serial::default() };
            let found = model.statuses().map(|it| (it.state(first), it.entries().len()));
            assert_eq!(Vec::from_iter(found), [(Some(State::Committed), 0)]);
            assert_eq!(
                (model.bank.failures.len(), model.bank.judge(Drift::default())),
                (0, Ok(()))
            );
        }
    }

    #[test]
    fn a_crashed_client_holds_no_writer_up_for_a_second() {
        for (seed, kind) in (0..40).zip([Kind::Update, Kind::Audit].into_iter().cycle()) {
            let mut model = locked(seed, 65 * MILLISECOND);
            model.after(0, Event::Crash(0));
            model.begin(1, kind, SECOND);
            model.drain();
            assert_eq!(
                (model.bank.failures.len(), model.bank.judge(Drift::default())),
                (0, Ok(()))
            );
        }
    }

    #[test]
    fn a_client_that_crashes_after_an_outage_holds_no_writer_up_for_long() {
        for (seed, kind) in (0..40).zip([Kind::Update, Kind::Audit].into_iter().cycle()) {
            let mut model = locked(seed, 6 * SECOND);
            model.after(0, Event::Crash(0));
            model.begin(1, kind, 7 * SECOND);
            model.drain();
            assert_eq!(
                (model.bank.failures.len(), model.bank.judge(Drift::default())),
                (0, Ok(()))
            );
        }
    }
}
