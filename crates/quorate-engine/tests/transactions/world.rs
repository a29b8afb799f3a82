//! Executors whose messages take one round, unless a test holds them back.

use std::sync::Arc;

use bytes::Bytes;
use futures_util::FutureExt;
use quorate_engine::client::{Cause, Operation, Output, Times, Token};
use quorate_engine::composite::{
    Answer, Call, Committed, Declared, Executor, PATIENCE, Provenance, Setup, Spawned, Spawner,
    Update,
};
use quorate_engine::envelope::{Content, Space};
use quorate_engine::error::Error;
use quorate_engine::transactions::seen::public;
use quorate_engine::transactions::status::{Entry, State, Status};
use quorate_engine::transactions::version::{Body, Version};
use quorate_protocol::crypto::{Cluster, SecretKey, Signed};
use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::formats::era::{EraCertificate, Recovery, Remedy};
use quorate_protocol::map::{Layout, SLOTS};
use quorate_protocol::record::{Id, Namespace};
use quorate_protocol::rules::eras::Eras;
use quorate_protocol::time::{MILLISECOND, Micros, Now, SECOND};

use crate::registers::{Progress, Registers, Running, Step, Top};

/// The client that makes the puts of [`World::put`], which no test holds back.
const PUTTER: usize = 99;

/// What a message asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ask {
    Get,
    Check,
    Clock,
    Prepare,
    /// To save an intent.
    Lock,
    /// To save a version, as tidying does.
    Write,
    /// To save a status record that adds an entry, commits one, or does neither.
    Open,
    Commit,
    Edit,
}

impl Ask {
    pub fn saves(self) -> bool {
        !matches!(self, Self::Get | Self::Check | Self::Clock | Self::Prepare)
    }
}

/// What becomes of a message in a round.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fate {
    Runs,
    Waits,
    /// It waits, and fails at its deadline.
    Stalls,
    /// It fails, and is kept for [`World::adopt`].
    Dangles,
    /// It is saved, but its client takes it for preempted.
    Repeats,
}

type Schedule = Box<dyn FnMut(Id, Ask) -> Fate>;

pub struct World {
    pub time: Micros,
    /// How long a round takes.
    pub round_trip: Micros,
    /// How far the earlier time is behind.
    pub lag: Micros,
    /// How far both times are behind.
    pub offset: Micros,
    /// How far the clients' own clocks have been set back.
    pub set_back: Micros,
    pub fate: Schedule,
    /// Whether the clients' clocks are too far off to give times.
    pub is_skewed: bool,
    /// Whether the clients' windows are full, so that an attempt's prepare begins only if it is admitted.
    pub is_jammed: bool,
    pub registers: Registers,
    /// Those of the clients that start from now on.
    pub layout: Layout,
    pub max_in_flight: usize,
    /// The gap between the clients' signed batches, if those are paced.
    pub gap: Option<Micros>,
    /// How many messages have been answered, and the most that were under way at once.
    pub messages: usize,
    pub peak: usize,
    clients: Vec<Option<Executor>>,
    putter: Executor,
    started: Vec<(Token, Box<Running>)>,
    dangling: Vec<Running>,
    /// How many calls have begun, and the results of those that [`World::start`] has started.
    calls: Token,
    results: Vec<Result<Answer, Error>>,
}

/// Only the first 15 bytes of a name count.
pub fn id(space: Space, name: &[u8]) -> Id {
    let mut id = [space as u8; 16];
    id[1..].iter_mut().zip(name).for_each(|(place, byte)| *place = *byte);
    if space == Space::Status {
        // The record's number decides its group.
        id[1..=name.len()].reverse();
    }
    Id(id)
}

/// A receipt's id begins like its status record's, and goes on with the zeros of its namespace.
pub fn is_status(id: Id) -> bool {
    id.0[0] == Space::Status as u8 && id.0[3] != 0
}

pub fn names(names: &str) -> Vec<Vec<u8>> {
    names.split(' ').map(Vec::from).collect()
}

pub fn declare(keys: &str) -> Vec<Declared> {
    names(keys).into_iter().map(|name| Declared { name, may_write: true, required: None }).collect()
}

fn executor(client: usize, may_write: bool, patience: Micros) -> (Spawner, Executor) {
    let ((spawner, jobs), seed) = (Spawner::new(), [client as u8; 32]);
    let (namer, notify) = (Arc::new(id), Box::new(|| {}));
    (spawner, Executor::new(Setup { namer, may_write, seed, patience, notify, jobs }))
}

pub fn put(name: &str, bytes: impl Into<Bytes>, deadline: Option<Micros>) -> Call {
    Update::put(name.as_bytes(), Some(Content { deadline, ..Content::string(bytes.into()) })).into()
}

fn status(id: Id, top: &Top) -> Status {
    let decode = |plaintext| Status::decode(id.0[1], plaintext, top.origin);
    top.plaintext.as_ref().map(decode).unwrap_or_default()
}

impl World {
    pub fn new() -> Self {
        let (clients, started, dangling) = Default::default();
        let fate = Box::new(|_, _| Fate::Runs);
        let layout = Layout { groups: [(0, Vec::new())].into(), slots: vec![0; SLOTS] };
        Self {
            time: 1000 * SECOND,
            round_trip: MILLISECOND,
            lag: 0,
            offset: 0,
            set_back: 0,
            is_skewed: false,
            is_jammed: false,
            registers: Registers::with_turns_of(PATIENCE),
            fate,
            layout,
            max_in_flight: 1 << 17,
            gap: None,
            messages: 0,
            peak: 0,
            putter: executor(PUTTER, true, PATIENCE).1,
            calls: 0,
            clients,
            started,
            dangling,
            results: Vec::new(),
        }
    }

    pub fn client(&mut self, may_write: bool, patience: Micros) -> Spawner {
        let ((spawner, jobs), seed) = (Spawner::new(), [self.clients.len() as u8; 32]);
        let (namer, notify) = (Arc::new(id), Box::new(|| {}));
        let setup = Setup { namer, may_write, seed, patience, notify, jobs };
        let mut executor = Executor::new(setup);
        executor.fit_to(&self.layout, self.max_in_flight);
        self.clients.push(Some(executor));
        spawner
    }

    /// Ends every client, with all that it has under way, and heals the rest.
    pub fn crash(&mut self) {
        self.clients.fill_with(|| None);
        self.started
            .drain(..)
            .for_each(|(_, running)| _ = self.registers.fail(&running, Cause::Locked));
        self.heal();
    }

    /// Tells the clients that are running of a salvage, which is as good as a restore to them.
    pub fn announce_recovery(&mut self) {
        let (operator, namespace) = (SecretKey::from_seed([1; 32]), Namespace([0; 8]));
        let cluster = Cluster { operator: operator.public(), nonce: 0 };
        let recovery =
            Recovery { namespace, era: Era(2), group: 0, remedy: Remedy::Salvage, closes: true };
        let signed = EraCertificate::Recovery(Signed::new(&cluster, &operator, recovery).into());
        let mut eras = Eras::new(namespace);
        eras.learn(signed.verify(&cluster).unwrap());
        for client in 0..self.clients.len() {
            self.deliver(client, vec![Output::NewEras(eras.clone().into())]);
        }
    }

    pub fn heal(&mut self) {
        self.fate = Box::new(|_, _| Fate::Runs);
    }

    /// Holds back the messages for which this is true.
    pub fn hold(&mut self, mut waits: impl FnMut(Id, Ask) -> bool + 'static) {
        self.fate = Box::new(move |id, ask| if waits(id, ask) { Fate::Waits } else { Fate::Runs });
    }

    /// A gateway's deadline for a call that begins now.
    pub fn deadline(&self) -> Micros {
        self.time + 1500 * MILLISECOND
    }

    /// Starts a transaction that gives each of `keys` this value and deadline.
    pub fn set(
        &self,
        client: &Spawner,
        keys: &str,
        (value, deadline): (u8, Option<Micros>),
    ) -> Spawned<Option<Committed<()>>> {
        let content = Some(Content { deadline, ..Content::string(vec![value]) });
        client
            .transact_declared(self.deadline(), declare(keys), move |all| all.fill(content.clone()))
    }

    /// Starts a call as the driver of the client with this number does.
    pub fn start(&mut self, client: usize, name: &str, call: impl Into<Call>) {
        let (id, deadline) = (id(Space::User, name.as_bytes()), self.time + 30 * SECOND);
        self.calls += 1;
        let (now, token) = (self.now(), self.calls);
        let executor = self.executor(client).unwrap();
        let operation = executor.begin(now, token, id, call.into(), &(deadline..=deadline));
        self.started.push((
            token,
            self.registers.start((client as u64, token), id, operation, deadline).into(),
        ));
    }

    /// Waits for the next such call to end.
    pub fn finish(&mut self) -> Result<Answer, Error> {
        let end = self.time + 60 * SECOND;
        while self.results.is_empty() {
            assert!(self.time < end, "the operation never ends");
            self.round();
        }
        self.results.remove(0)
    }

    /// The key's write as it is.
    pub fn top(&self, id: Id) -> Top {
        self.registers.top(id)
    }

    pub fn body(&self, name: &str) -> Body {
        let plaintext = self.top(id(Space::User, name.as_bytes())).decoded();
        plaintext.map_or(Body::Plain(Version::missing(Default::default())), |it| it.body)
    }

    /// What an unlocked key holds, even if that has expired.
    pub fn stored(&self, name: &str) -> Option<Content> {
        let Body::Plain(version) = self.body(name) else { panic!("{name} is locked") };
        version.content.map(|content| content.owned())
    }

    /// That of a get which has found the key's old version, and no expiry.
    pub fn provenance(&self, name: &str) -> Provenance {
        let version = match self.body(name) {
            Body::Plain(version) | Body::OldIntent(_, version) => version,
            Body::Intent(intent) => intent.old,
        };
        let version = Some(public(&version, version.content.is_some(), Ballot::ZERO));
        Provenance::of(&Answer { version, ..Answer::default() })
    }

    /// The entries of all status records.
    pub fn entries(&self) -> Vec<Entry> {
        let records = self.registers.tops().filter(|(id, _)| is_status(*id));
        records.flat_map(|(id, top)| status(id, top).entries().to_vec()).collect()
    }

    /// A put that takes effect at once, or else as soon as it has its turn and no lock is in its way. It
    /// is left out if an earlier one still waits.
    pub fn put(&mut self, name: &str, value: Vec<u8>) {
        if !self.is_putting(name) {
            self.start(PUTTER, name, put(name, value, None));
            while self.step_all(|running| running.writer == PUTTER as u64) {}
        }
    }

    /// Whether such a put still waits.
    pub fn is_putting(&self, name: &str) -> bool {
        let key = id(Space::User, name.as_bytes());
        self.started.iter().any(|(_, it)| (it.writer, it.id) == (PUTTER as u64, key))
    }

    /// Gives a key a plaintext that no client writes.
    pub fn spoil(&mut self, id: Id) {
        self.registers.plant(id, self.top(id).ballot.next_step().unwrap(), vec![0].into());
    }

    pub fn is_locked(&self, name: &str) -> bool {
        !matches!(self.body(name), Body::Plain(_))
    }

    /// Lets the writes that dangle arrive.
    pub fn adopt(&mut self) {
        self.dangling.drain(..).for_each(|running| _ = self.registers.land(&running, true));
    }

    /// Lets too few members accept them, and has prepares find them.
    pub fn adopt_undecided(&mut self) {
        self.registers.shows_undecided = true;
        self.dangling.drain(..).for_each(|running| _ = self.registers.land(&running, false));
    }

    /// Waits for a call, and says how many rounds that took.
    pub fn count_rounds<T>(&mut self, call: impl Future<Output = T>) -> (T, u64) {
        let began = self.time;
        (self.wait(call), (self.time - began) / MILLISECOND)
    }

    pub fn wait<T>(&mut self, call: impl Future<Output = T>) -> T {
        let (mut call, end) = (Box::pin(call), self.time + 60 * SECOND);
        loop {
            if let Some(result) = call.as_mut().now_or_never() {
                return result;
            }
            assert!(self.time < end, "the call never ends");
            self.round();
        }
    }

    /// Has `begin` start calls in each of so many `rounds`, and gives in order how many rounds each took. One that
    /// failed comes last, as `u64::MAX`.
    pub fn load<T>(
        &mut self,
        rounds: u64,
        mut begin: impl FnMut(&mut Self, u64) -> Vec<Spawned<T>>,
    ) -> Vec<u64> {
        let (mut calls, mut waits) = (Vec::new(), Vec::new());
        for round in 0.. {
            if round < rounds {
                calls.extend(begin(self, round).into_iter().map(|call| (round, call)));
            } else if calls.is_empty() {
                break;
            }
            self.round();
            calls.retain_mut(|(began, call)| {
                let wait = |ended: Result<_, _>| ended.map_or(u64::MAX, |_| round + 1 - *began);
                call.now_or_never().map(|ended| waits.push(wait(ended))).is_none()
            });
        }
        waits.sort_unstable();
        waits
    }

    pub fn pass(&mut self, time: Micros) {
        (0..time / self.round_trip).for_each(|_| self.round());
    }

    fn now(&self) -> Now {
        Now { steady: self.time, wall: self.time - self.set_back }
    }

    fn executor(&mut self, client: usize) -> Option<&mut Executor> {
        if client == PUTTER { Some(&mut self.putter) } else { self.clients[client].as_mut() }
    }

    fn deliver(&mut self, client: usize, mut outputs: Vec<Output>) {
        let Some(executor) = self.executor(client) else { return };
        executor.sift(&mut outputs, |_| {});
        let answers = executor.answers().into_iter().filter(|_| client != PUTTER);
        self.results.extend(answers.map(|(_, result)| result));
    }

    fn ask(&self, running: &Running) -> Option<Ask> {
        let top = match running.next() {
            _ if running.writer == PUTTER as u64 => return None,
            Step::Local => return None,
            Step::Get if running.is_check() => return Some(Ask::Check),
            Step::Get => return Some(Ask::Get),
            Step::Clock => return Some(Ask::Clock),
            Step::Prepare => return Some(Ask::Prepare),
            Step::Accept(top) => top,
        };
        if !is_status(running.id) {
            return Some(if top.is_intent { Ask::Lock } else { Ask::Write });
        }
        let (old, new) = (status(running.id, &self.top(running.id)), status(running.id, top));
        let gains = |state| {
            new.entries().iter().any(|it| it.state == state && old.entry(it.serial) != Some(it))
        };
        let asks = [(State::Committed, Ask::Commit), (State::Open, Ask::Open)];
        Some(asks.into_iter().find(|(state, _)| gains(*state)).map_or(Ask::Edit, |(_, ask)| ask))
    }

    /// Takes one step of an operation. Returns whether it was free to.
    fn step(&mut self, token: Token, mut running: Box<Running>) -> bool {
        // A real client may answer with any clocks from the moment that the operation names.
        let later = running.clocks_since().unwrap_or(self.now()).wall.saturating_sub(self.offset);
        let times =
            (!self.is_skewed).then(|| Times { earlier: later.saturating_sub(self.lag), later });
        let (now, client) = (self.now(), self.clients.get_mut(running.writer as usize));
        let executor = client.and_then(Option::as_mut).unwrap_or(&mut self.putter);
        let progress = self.registers.step(&mut running, now, times, executor);
        let is_blocked = matches!(progress, Progress::Blocked(_));
        if running.is_behind_rival(&progress) {
            self.deliver(running.writer as usize, vec![Output::Rival(running.id)]);
        }
        match progress {
            Progress::Ended(result) => {
                self.deliver(running.writer as usize, vec![Output::Done(token, *result)])
            }
            _ => self.started.push((token, running)),
        }
        !is_blocked
    }

    fn step_all(&mut self, goes: impl Fn(&Running) -> bool) -> bool {
        let mut has_moved = false;
        for (token, running) in std::mem::take(&mut self.started) {
            match goes(&running) {
                true => has_moved |= self.step(token, running),
                false => self.started.push((token, running)),
            }
        }
        has_moved
    }

    /// Runs the clients until they all wait for messages.
    fn run_clients(&mut self) {
        let (now, mut has_moved) = (self.now(), true);
        while has_moved {
            for client in (0..self.clients.len()).chain([PUTTER]) {
                let mut new = Vec::new();
                let boarding = self.gap.map(|gap| (now.steady + 1).next_multiple_of(gap));
                let Some(executor) = self.executor(client) else { continue };
                executor.board_at(boarding);
                executor.run(now, |token, id, operation, by| {
                    new.push((token, id, operation, *by.start()))
                });
                let mut woken = Vec::new();
                executor.woken(|id| woken.push(id));
                woken.into_iter().for_each(|id| self.registers.wake(client as u64, id));
                for (token, id, operation, by) in new {
                    let waits = self.is_jammed && matches!(operation, Operation::Overdraw(..));
                    let operation = if waits { Operation::Sleep } else { operation };
                    self.started.push((
                        token,
                        self.registers.start((client as u64, token), id, operation, by).into(),
                    ));
                }
                self.deliver(client, Vec::new());
            }
            // Every answer since the moment that an operation names has brought the clocks.
            has_moved = self.step_all(|it| {
                matches!(it.next(), Step::Local)
                    || it.writer == PUTTER as u64
                    || it.clocks_since().is_some_and(|since| since.steady < now.steady)
            });
            has_moved |= self.clients.iter().flatten().any(|it| it.next_wake() == Some(0));
        }
    }

    fn round(&mut self) {
        self.run_clients();
        self.time += self.round_trip;
        let sent = self.started.iter().filter(|(_, it)| !matches!(it.next(), Step::Local));
        self.peak = self.peak.max(sent.count());
        for (token, mut running) in std::mem::take(&mut self.started) {
            match self.ask(&running).map_or(Fate::Waits, |ask| (self.fate)(running.id, ask)) {
                Fate::Runs => self.messages += usize::from(self.step(token, running)),
                Fate::Stalls if running.deadline > self.time => self.started.push((token, running)),
                Fate::Repeats => {
                    self.registers.repeat(&mut running);
                    self.started.push((token, running));
                }
                Fate::Waits => self.started.push((token, running)),
                fate => {
                    let cause = Cause::Deadline { group: 1, unanswered: Vec::new() };
                    let failure = self.registers.fail(&running, cause);
                    self.deliver(running.writer as usize, vec![Output::Done(token, Err(failure))]);
                    self.dangling.extend((fate == Fate::Dangles).then_some(*running));
                }
            }
        }
        self.run_clients();
    }
}
