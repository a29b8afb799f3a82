//! Runs the bank alone, on registers that stand in for the client and its replicas.
//!
//! Most of the rules of transactions guard against a race of five or six steps, which runs of the whole
//! cluster meet too seldom. Here each step of an operation is one event with a delay of its own, so a
//! seed is a hundred times cheaper. The registers keep the cluster's quirks: an old put takes its version
//! before it lands, an update can succeed on a base that a put has replaced, and one whose outcome
//! is unknown may land later.

use std::collections::{BTreeMap, BTreeSet};
use std::task::Poll;

use quorate_protocol::certificate::Certificate;
use quorate_protocol::client::{Cause, Failure, Operation, Output, Success, Times, Token};
use quorate_protocol::composite::Executor;
use quorate_protocol::envelope::{Envelope, Space};
use quorate_protocol::record::{Id, Key, Namespace, Stamp, Version};
use quorate_protocol::time::{MILLISECOND, Micros, Now, SECOND};
use rand::RngExt;

use super::{Bank, Drift, Kind};
use crate::sim::env::{Env, Host};
use crate::sim::oracle::{Check, Finding};
use crate::sim::world::EPOCH;
use crate::sim::{Run, catching_panics};

/// The usual delay of a step.
const STEP: Micros = 100;
/// The same, in a run whose values have deadlines. A reader's wait past a deadline is then a few steps.
const SLOW_STEP: Micros = 20 * MILLISECOND;

type Record = (Version, Option<Vec<u8>>);

/// An operation, and the life of the client that waits for it, if any still does.
struct Running {
    waiter: Option<(usize, u64, Token)>,
    id: Id,
    operation: Operation,
    deadline: Micros,
}

enum Event {
    Call(usize),
    Crash(usize),
    Poll(usize),
    /// A get reads, a put takes its version, or an update prepares.
    Read(Running),
    /// An update runs its function on the base that it has prepared.
    Evaluate(Running, Record),
    /// A put lands, or an update does unless its base has another successor.
    Write(Running, Record, Record),
    End((usize, u64, Token), Result<Success, Failure>),
}

impl Event {
    /// The user whose client it belongs to, unless nobody waits for it any longer.
    fn user(&self) -> Option<usize> {
        match self {
            Self::Read(it) | Self::Evaluate(it, _) | Self::Write(it, ..) => {
                it.waiter.map(|it| it.0)
            }
            Self::Call(user) | Self::Crash(user) | Self::Poll(user) | Self::End((user, ..), _) => {
                Some(*user)
            }
        }
    }
}

struct Model {
    env: Env,
    bank: Bank,
    /// Each client's executor, and how often it has started.
    clients: Vec<(Executor, u64)>,
    records: BTreeMap<Id, Record>,
    /// The bases that have a successor.
    decided: BTreeSet<(Id, Version)>,
    agenda: BTreeMap<(Micros, u64), Event>,
    events: u64,
    polls: BTreeSet<(Micros, usize)>,
    /// The shares of slow steps and of updates whose outcome is unknown, and the longest delay.
    stragglers: f64,
    unknowns: f64,
    worst: Micros,
    /// The share of puts that are those of an earlier release, which take no turn and erase any lock.
    old_puts: f64,
    /// What is added to each step of the first client's operations.
    distance: Micros,
    step: Micros,
    /// How far each client's earlier time is behind its later one, and how far that is ahead.
    clocks: [(Micros, Micros); 4],
    /// Whether a client's updates of one key run in the order of their calls, as a real client's do.
    /// A sweep needs that to succeed, but no answer may rest on it.
    keeps_order: bool,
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
        let open = |user| (bank.open(user, user != 2, env.rng.random()), 0);
        let clients = (0..4).map(open).collect();
        let (stragglers, unknowns) = (env.one_of([0.03, 0.1, 0.2]), env.one_of([0.0, 0.03, 0.15]));
        let (worst, (records, decided, agenda, polls)) =
            (STEP * env.one_of([20, 60, 300]), Default::default());
        Self {
            old_puts: env.one_of([0.0, 0.0, 0.5, 1.0]),
            env,
            bank,
            clients,
            records,
            decided,
            agenda,
            events: 0,
            polls,
            stragglers,
            unknowns,
            worst,
            distance: 0,
            step: STEP,
            clocks: Default::default(),
            keeps_order: false,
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
        self.drain();
    }

    /// With no faults, sweeps must empty the status records, and what was unknown must be resolved.
    fn calm(&mut self) -> Result<(), (Check, String)> {
        (self.stragglers, self.unknowns, self.keeps_order) = (0.0, 0.0, true);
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
        let records = self.records.values().filter_map(|(_, it)| Envelope::decode(it.as_deref()?));
        let mut statuses = records.filter(|record| sweeps > 0 && record.space == Space::Status);
        if statuses.any(|status| {
            status.value().is_some_and(|value| !value.ends_with(&[0; 4]) || value.len() > 8)
        }) {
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
                Event::Read(running) => self.read(running),
                Event::Evaluate(running, base) => self.evaluate(running, base),
                Event::Write(running, base, record) => self.write(running, base, record),
                Event::End((user, life, token), result) if life == self.clients[user].1 => {
                    self.poll(user, vec![Output::Done(token, result)]);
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

    fn poll(&mut self, user: usize, mut outputs: Vec<Output>) {
        let (now, mut started) = (Now { steady: self.env.now, wall: self.env.now + 1 }, Vec::new());
        let (executor, life) = &mut self.clients[user];
        self.bank.run(user, now, executor, |token, id, operation, deadline| {
            let (operation, _) = operation.bare();
            started.push(Running { waiter: Some((user, *life, token)), id, operation, deadline });
        });
        executor.sift(&mut outputs, |_| ());
        self.bank.sift(&mut self.env, user, now, &mut outputs);
        let wake = [executor.next_wake(), self.bank.next_wake(user)].into_iter().flatten().min();
        if let Some(wake) = wake.map(|wake| wake.max(now.steady))
            && self.polls.insert((wake, user))
        {
            self.after(wake - now.steady, Event::Poll(user));
        }
        started.into_iter().for_each(|running| self.next(Event::Read(running)));
    }

    fn end(&mut self, running: &mut Running, result: Result<Success, Failure>) {
        if let Some(waiter) = running.waiter.take() {
            self.next(Event::End(waiter, result));
        }
    }

    fn succeed(&mut self, mut running: Running, (version, found): Record, wrote: Option<Version>) {
        let certificate = wrote.map(|version| {
            let header = quorate_protocol::formats::write::Header::of_record(version);
            let link =
                quorate_protocol::formats::write::Link { header, digest: Stamp::ABSENT.digest };
            Certificate::new(
                0,
                Key { namespace: Namespace([0; 8]), id: running.id },
                link,
                Vec::new(),
            )
        });
        self.end(
            &mut running,
            Ok(Success { found, version: Some(version), certificate, ..Success::default() }),
        );
    }

    /// Whether the operation's client is alive and has time. Otherwise it ends as not applied.
    fn may_go_on(&mut self, running: &mut Running) -> bool {
        if self.env.now >= running.deadline {
            let cause = Cause::Deadline { group: 0, unanswered: Vec::new() };
            self.end(running, Err(Failure { outcome_unknown: false, cause }));
        }
        running.waiter.is_some_and(|(user, life, _)| life == self.clients[user].1)
    }

    /// Whether the operation's client has an earlier update of its key under way.
    fn is_behind_an_update(&self, running: &Running) -> bool {
        let Some((user, life, token)) = running.waiter else { return false };
        self.agenda.values().any(|event| {
            matches!(event, Event::Read(it) | Event::Evaluate(it, _) | Event::Write(it, ..)
                if it.id == running.id
                    && matches!(it.operation, Operation::Update(_) | Operation::Poll(_))
                    && it.waiter.is_some_and(|it| (it.0, it.1) == (user, life) && it.2 < token))
        })
    }

    fn read(&mut self, mut running: Running) {
        if !self.may_go_on(&mut running) {
            return;
        }
        let record = self.records.get(&running.id).cloned().unwrap_or_default();
        match &mut running.operation {
            Operation::Get | Operation::Wake | Operation::CheckRoom => {
                self.succeed(running, record, None)
            }
            // Any lookup since then may have brought the clocks.
            Operation::Clock(since) => {
                let read_at = [since.steady, self.env.now];
                let (lag, ahead) = running.waiter.map_or((0, 0), |(user, ..)| self.clocks[user]);
                let later = EPOCH + self.env.one_of(read_at) + ahead;
                let times = Some(Times { earlier: later - lag, later });
                self.end(&mut running, Ok(Success { times, ..Success::default() }));
            }
            Operation::Overwrite(_, function) if self.env.chance(self.old_puts) => {
                let (counter, tag) = (record.0.counter + 1, self.env.rng.random());
                let put = (Version { counter, tag, ..Version::ABSENT }, function(None));
                self.next(Event::Write(running, Record::default(), put));
            }
            _ => match self.keeps_order && self.is_behind_an_update(&running) {
                true => self.next(Event::Read(running)),
                false => self.next(Event::Evaluate(running, record)),
            },
        }
    }

    fn evaluate(&mut self, mut running: Running, base: Record) {
        if !self.may_go_on(&mut running) {
            return;
        }
        let found = base.1.as_deref();
        let written = match &mut running.operation {
            Operation::Update(function) | Operation::Overwrite(_, function) => function(found),
            Operation::Swap(swap) if swap.0 == base.0 => swap.1(found),
            Operation::Settle(absent) => Some(found.unwrap_or(absent).to_vec()),
            Operation::Poll(function) => match function(found) {
                Poll::Ready(written) => written,
                Poll::Pending if self.env.chance(0.9) => {
                    return self.next(Event::Evaluate(running, base));
                }
                Poll::Pending => None,
            },
            _ => None,
        };
        if written.is_none() {
            return self.succeed(running, base, None);
        }
        let successor = (Version { step: base.0.step + 1, ..base.0 }, written);
        if self.env.chance(self.unknowns) {
            let deadline = Cause::Deadline { group: 0, unanswered: Vec::new() };
            let cause = if self.env.chance(0.5) { Cause::Forgotten } else { deadline };
            self.end(&mut running, Err(Failure { outcome_unknown: true, cause }));
            let delay = self.env.between(1, 2 * self.worst);
            if self.env.chance(0.7) {
                self.after(delay, Event::Write(running, base, successor));
            }
        } else {
            self.next(Event::Write(running, base, successor));
        }
    }

    fn write(&mut self, running: Running, base: Record, record: Record) {
        let version = record.0;
        if version.step > 0 && !self.decided.insert((running.id, base.0)) {
            return self.next(Event::Read(running));
        }
        let line = format_args!(
            "{:?} gets {version:?}: {:?}",
            running.id,
            record.1.as_deref().map(Envelope::decode)
        );
        self.env.trace(Host::Server(0), line);
        let current = self.records.entry(running.id).or_default();
        if version > current.0 {
            *current = record;
        }
        self.succeed(running, base, Some(version));
    }
}

#[cfg(test)]
mod tests {
    use quorate_protocol::composite::PATIENCE;

    use super::*;

    impl Model {
        fn envelopes(&self) -> impl Iterator<Item = Envelope<'_>> {
            self.records.values().filter_map(|(_, it)| Envelope::decode(it.as_deref()?))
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
        model.run_until(|it| {
            it.envelopes().filter(|it| it.intent.is_some()).count() == it.bank.accounts.len()
        });
        model
    }

    /// The transaction commits, a put erases its intent, and its entry goes, all while the update waits.
    #[test]
    fn an_update_that_has_waited_does_not_build_on_what_an_intent_covered() {
        for seed in 0..100 {
            let mut model = Model { old_puts: 1.0, ..locked(seed, 0) };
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
            let statuses = Vec::from_iter(model.envelopes().filter(|it| it.space == Space::Status));
            // One status record, with no abort and no entry.
            assert_eq!(Vec::from_iter(statuses.iter().flat_map(Envelope::value)), [[0; 8]]);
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
