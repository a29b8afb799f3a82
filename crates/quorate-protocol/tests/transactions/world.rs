//! Executors whose operations take effect at once, unless a test holds them back.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::Poll;

use futures_util::FutureExt;
use quorate_protocol::certificate::Certificate;
use quorate_protocol::client::{Cause, Failure, Growth, Operation, Output, Success, Times, Token};
use quorate_protocol::composite::{Committed, Declared, Executor, Setup, Spawned, Spawner};
use quorate_protocol::envelope::{Content, Envelope, Space};
use quorate_protocol::map::{Layout, SLOTS};
use quorate_protocol::record::{Id, Key, Namespace, Stamp, Version};
use quorate_protocol::time::{MILLISECOND, Micros, Now, SECOND};
use quorate_protocol::wire::Refusal;

/// What becomes of an operation in a round.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fate {
    Runs,
    Waits,
    /// It waits, and fails at its deadline.
    Stalls,
    /// It fails as unknown, and is kept for [`World::adopt`].
    Dangles,
    /// The client's clock is too far off to give times.
    Skewed,
}

type Schedule = Box<dyn FnMut(Id, &Operation) -> Fate>;

struct Started {
    client: usize,
    token: Token,
    id: Id,
    operation: Operation,
    growth: Growth,
    deadline: Micros,
}

pub struct World {
    pub time: Micros,
    /// How far the earlier time is behind.
    pub lag: Micros,
    /// How far both times are behind.
    pub offset: Micros,
    pub fate: Schedule,
    /// Whether the namespace is at its quota.
    pub is_full: bool,
    /// Those of the clients that start from now on.
    pub layout: Layout,
    pub max_in_flight: usize,
    /// How many operations have started, and the most that were under way at once.
    pub operations: usize,
    pub peak: usize,
    records: BTreeMap<Id, (Vec<u8>, Version)>,
    clients: Vec<Option<Executor>>,
    started: Vec<Started>,
    dangling: Vec<(Id, Operation)>,
    /// The results of the operations that [`World::start`] has started.
    results: Vec<Result<Success, Failure>>,
}

/// Only the first 15 bytes of a name count.
pub fn id(space: Space, name: &[u8]) -> Id {
    let mut id = [space as u8; 16];
    id[1..].iter_mut().zip(name).for_each(|(place, byte)| *place = *byte);
    Id(id)
}

pub fn is_status(id: Id) -> bool {
    id.0[0] == Space::Status as u8
}

pub fn names(names: &str) -> Vec<Vec<u8>> {
    names.split(' ').map(Vec::from).collect()
}

pub fn declare(keys: &str) -> Vec<Declared> {
    names(keys).into_iter().map(|name| Declared { name, may_write: true, required: None }).collect()
}

fn sift(
    executor: &mut Executor,
    mut outputs: Vec<Output>,
    results: &mut Vec<Result<Success, Failure>>,
) {
    executor.sift(&mut outputs, |_| {});
    for output in outputs {
        let Output::Done(_, result) = output else { unreachable!("only results go in") };
        results.push(result);
    }
}

impl World {
    pub fn new() -> Self {
        let (records, clients, started, dangling) = Default::default();
        let fate = Box::new(|_, _: &Operation| Fate::Runs);
        let layout = Layout { groups: [(0, Vec::new())].into(), slots: vec![0; SLOTS] };
        Self {
            time: 1000 * SECOND,
            lag: 0,
            offset: 0,
            is_full: false,
            fate,
            layout,
            max_in_flight: 1 << 17,
            operations: 0,
            peak: 0,
            records,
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
        self.started.clear();
        self.heal();
    }

    pub fn heal(&mut self) {
        self.fate = Box::new(|_, _| Fate::Runs);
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

    /// Starts an operation as the driver of the client with this number does. One may be under way.
    pub fn start(&mut self, client: usize, name: &str, mut operation: Operation) {
        let (id, deadline) = (id(Space::User, name.as_bytes()), self.time + 30 * SECOND);
        let (now, growth) = (Now { steady: self.time, wall: self.time }, Growth::None);
        let executor = self.clients[client].as_mut().unwrap();
        executor.follow(now, 0, (id, &mut operation), &(deadline..=deadline));
        self.started.push(Started { client, token: 0, id, operation, growth, deadline });
    }

    /// Waits for that operation.
    pub fn finish(&mut self) -> Result<Success, Failure> {
        let end = self.time + 60 * SECOND;
        while self.results.is_empty() {
            assert!(self.time < end, "the operation never ends");
            self.round();
        }
        self.results.remove(0)
    }

    /// The key's record as it is.
    pub fn read(&self, id: Id) -> Success {
        let record = self.records.get(&id);
        let version = record.map(|it| it.1).unwrap_or_default();
        Success {
            found: record.map(|it| it.0.clone()),
            version: Some(version),
            ..Success::default()
        }
    }

    /// A put that takes effect at once, unless it would have to wait for a lock.
    pub fn put(&mut self, name: &str, value: Vec<u8>) {
        let plaintext = Envelope::plain(name.as_bytes(), Some(&value)).encode();
        if !self.is_locked(name) {
            let id = id(Space::User, name.as_bytes());
            _ = self.apply(id, &mut Operation::put(plaintext), Growth::Create);
        }
    }

    /// A put of release 0.3.0 that surfaces late. It erases any lock.
    pub fn old_put(&mut self, name: &str, value: Vec<u8>) {
        let plaintext = Envelope::plain(name.as_bytes(), Some(&value)).encode();
        let record = self.records.entry(id(Space::User, name.as_bytes())).or_default();
        *record = (plaintext, Version { counter: record.1.counter + 1, step: 0, ..record.1 });
    }

    /// Gives a key a record that no client writes.
    pub fn spoil(&mut self, id: Id) {
        _ = self.apply(id, &mut Operation::put(vec![0]), Growth::Create);
    }

    pub fn is_locked(&self, name: &str) -> bool {
        let found = self.read(id(Space::User, name.as_bytes())).found;
        found.is_some_and(|found| Envelope::decode(&found).unwrap().intent.is_some())
    }

    /// Lets the operations that dangle take effect.
    pub fn adopt(&mut self) {
        for (id, mut operation) in std::mem::take(&mut self.dangling) {
            _ = self.apply(id, &mut operation, Growth::Create);
        }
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

    pub fn pass(&mut self, time: Micros) {
        (0..time / MILLISECOND).for_each(|_| self.round());
    }

    fn round(&mut self) {
        self.time += MILLISECOND;
        let now = Now { steady: self.time, wall: self.time };
        let earlier = self.started.len();
        for (client, executor) in self.clients.iter_mut().enumerate() {
            let Some(executor) = executor else { continue };
            executor.run(now, |token, id, operation, deadlines| {
                let deadline = *deadlines.start();
                let (operation, growth) = operation.bare();
                self.started.push(Started { client, token, id, operation, growth, deadline });
            });
            sift(executor, Vec::new(), &mut self.results);
        }
        self.operations += self.started.len() - earlier;
        self.peak = self.peak.max(self.started.len());
        for Started { client, token, id, mut operation, growth, deadline } in
            std::mem::take(&mut self.started)
        {
            let result = match (self.fate)(id, &operation) {
                Fate::Runs if let Poll::Ready(ended) = self.apply(id, &mut operation, growth) => {
                    ended
                }
                Fate::Stalls if deadline <= self.time => {
                    let cause = Cause::Deadline { group: 1, unanswered: Vec::new() };
                    Err(Failure { outcome_unknown: false, cause })
                }
                Fate::Runs | Fate::Waits | Fate::Stalls => {
                    self.started.push(Started { client, token, id, operation, growth, deadline });
                    continue;
                }
                Fate::Dangles => {
                    self.dangling.push((id, operation));
                    let cause = Cause::Deadline { group: 0, unanswered: Vec::new() };
                    Err(Failure { outcome_unknown: true, cause })
                }
                Fate::Skewed => {
                    let cause = Cause::ClockSkew { group: 0, millis: 10_000 };
                    Err(Failure { outcome_unknown: false, cause })
                }
            };
            let executor = self.clients[client].as_mut().unwrap();
            sift(executor, vec![Output::Done(token, result)], &mut self.results);
        }
    }

    fn apply(
        &mut self,
        id: Id,
        operation: &mut Operation,
        growth: Growth,
    ) -> Poll<Result<Success, Failure>> {
        let cause = Cause::NoRoom { group: 0, why: Refusal::OverQuota };
        let no_room = Poll::Ready(Err(Failure { outcome_unknown: false, cause }));
        let mut success = self.read(id);
        let found = success.found.as_deref();
        let written = match operation {
            Operation::Update(function) | Operation::Overwrite(_, function) => function(found),
            Operation::Poll(function) => std::task::ready!(function(found)),
            // A real client may answer with any clocks from that moment on.
            Operation::Clock(since) => {
                let later = since.wall.saturating_sub(self.offset);
                let times = Times { earlier: later.saturating_sub(self.lag), later };
                success.times = Some(Box::new(times));
                None
            }
            Operation::Swap(swap) => {
                (success.version == Some(swap.0)).then(|| swap.1(found)).flatten()
            }
            Operation::CheckRoom if self.is_full => return no_room,
            Operation::Get | Operation::Carry | Operation::Wake | Operation::CheckRoom => None,
            _ => unimplemented!("no test needs it"),
        };
        if let Some(plaintext) = written {
            let needed = match found {
                None => Growth::Create,
                Some(old) if plaintext.len() > old.len() => Growth::Enlarge,
                Some(_) => Growth::None,
            };
            if self.is_full && needed > growth {
                return no_room;
            }
            let old = success.version.unwrap();
            let version = Version { step: old.step + 1, ..old };
            self.records.insert(id, (plaintext, version));
            let (epoch, path, votes, map) = Default::default();
            let (key, stamp) =
                (Key { namespace: Namespace([0; _]), id }, Stamp { version, ..Stamp::ABSENT });
            success.certificate = Some(Certificate { epoch, key, stamp, path, votes, map });
        }
        Poll::Ready(Ok(success))
    }
}
