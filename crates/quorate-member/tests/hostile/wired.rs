//! A client whose link to a [`Group`] has a delay and a speed that a test can change.

use std::collections::{BTreeMap, VecDeque};

use quorate_engine::client::{Client, Event, Failure, Operation, Output, Success, Token};
use quorate_engine::composite::Executor;
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};
use quorate_protocol::wire::{Reply, Request};

use crate::clients::{Plain, client_of};
use crate::group::{Caller, Group, id};
use crate::writes::Writer;

/// One direction. The sessions that have something to send share its speed.
pub struct Way<T> {
    /// Bytes in a step of [`STEP`].
    pub speed: usize,
    /// The same for each member's own link.
    pub speeds: [usize; 4],
    pub carried: usize,
    /// For each member: when a message may arrive, how much of it is left, and the message.
    queues: [VecDeque<(Micros, usize, T)>; 4],
}

/// Collecting each of the four sessions' replies takes three milliseconds.
pub const STEP: Micros = 12 * MILLISECOND;

impl<T: borsh::BorshSerialize> Way<T> {
    fn new() -> Self {
        Self { speed: usize::MAX, speeds: [usize::MAX; 4], carried: 0, queues: Default::default() }
    }

    fn push(&mut self, member: usize, due: Micros, message: T) {
        self.queues[member].push_back((due, borsh::object_length(&message).unwrap(), message));
    }

    /// What arrives in one step. `None` is part of a message.
    fn step(&mut self, now: Micros) -> Vec<(usize, Option<T>)> {
        let busy = self.queues.iter().filter(|queue| !queue.is_empty()).count();
        let mut arrived = Vec::new();
        for (member, queue) in self.queues.iter_mut().enumerate() {
            let mut share = self.speeds[member].min(self.speed / busy.max(1));
            while let Some((_, left, _)) = queue.front_mut().filter(|m| m.0 <= now && share > 0) {
                let sent = share.min(*left);
                (share, *left, self.carried) = (share - sent, *left - sent, self.carried + sent);
                arrived.push((member, queue.pop_front_if(|m| m.1 == 0).map(|m| m.2)));
            }
        }
        arrived
    }
}

/// A key that no test writes.
const UNUSED: usize = 1 << 40;

type Tamper = Box<dyn FnMut(usize, &mut Vec<Reply>)>;

pub struct Wired {
    pub group: Group,
    pub client: Client<Plain>,
    /// Runs transactions on the client, if a test has any.
    pub executor: Option<Executor>,
    pub callers: Vec<Caller>,
    /// Each way.
    pub delay: Micros,
    /// Whether the members say that the delay is a queue of theirs.
    pub are_members_busy: bool,
    pub up: Way<Request>,
    pub down: Way<Reply>,
    /// Which requests are lost, given their member.
    pub is_lost: fn(usize, &Request) -> bool,
    /// The last request that was lost.
    pub last_lost: Option<Request>,
    /// Rewrites the replies that a member gives in one step.
    pub tamper: Tamper,
    pub ended: BTreeMap<Token, Result<Success, Failure>>,
}

impl Wired {
    pub fn new() -> Self {
        Self::new_at(0)
    }

    /// One that has had this delay from the start.
    pub fn new_at(delay: Micros) -> Self {
        let group = Group::new();
        let writer = group.writer(1);
        Self::join(group, &writer, delay)
    }

    /// A client with the credential of `holder`, whose first get has opened its sessions.
    pub fn join(group: Group, holder: &Writer, delay: Micros) -> Self {
        let mut this = Self::connect(group, holder, delay);
        assert!(this.finish(UNUSED).is_ok());
        this
    }

    /// The same, with that get under way.
    pub fn connect(mut group: Group, holder: &Writer, delay: Micros) -> Self {
        let callers = (0..4).map(|member| holder.connect(&mut group, member)).collect();
        let mut this = Self {
            client: client_of(&group, holder, 0),
            executor: None,
            group,
            callers,
            delay,
            are_members_busy: false,
            up: Way::new(),
            down: Way::new(),
            is_lost: |_, _| false,
            last_lost: None,
            tamper: Box::new(|_, _| {}),
            ended: BTreeMap::new(),
        };
        this.submit(UNUSED, Operation::Get);
        for member in 0..4 {
            this.client.handle(this.group.clock(), Event::Connected(this.group.node(member)));
        }

        this
    }

    /// Begins an operation with a timeout of five seconds. Its key's number is also its token.
    pub fn submit(&mut self, key: usize, operation: Operation) {
        let now = self.group.clock();
        self.client.submit(now, key as Token, id(key), operation, now.steady + 5 * SECOND);
    }

    pub fn finish(&mut self, key: usize) -> Result<Success, Failure> {
        loop {
            match self.ended.remove(&(key as Token)) {
                Some(result) => return result,
                None => self.run(STEP),
            }
        }
    }

    /// Runs an operation that must succeed, and returns what it found.
    #[track_caller]
    pub fn perform(&mut self, key: usize, operation: Operation) -> Option<Vec<u8>> {
        self.submit(key, operation);
        self.finish(key).unwrap().found
    }

    pub fn restart(&mut self, member: usize) {
        self.group.restart(member);
        self.reconnect(member);
    }

    /// Gives the client, which must be the first writer's, a new session to a member.
    pub fn reconnect(&mut self, member: usize) {
        self.callers[member] = self.group.writer(1).connect(&mut self.group, member);
        self.client.handle(self.group.clock(), Event::Connected(self.group.node(member)));
    }

    /// Gives the client a reply at once.
    pub fn hear(&mut self, member: usize, reply: Reply) {
        self.client.handle(self.group.clock(), Event::Reply(self.group.node(member), reply));
    }

    pub fn run(&mut self, time: Micros) {
        for _ in 0..time.div_ceil(STEP) {
            let (now, mut outputs) = (self.group.clock(), Vec::new());
            if let Self { client, executor: Some(executor), .. } = self {
                executor
                    .run(now, |token, id, it, by| client.submit_patiently(now, token, id, it, by));
                executor.woken(|id| client.wake(id));
                client.poll_with(now, &mut outputs, executor);
                executor.sift(&mut outputs, |_| {});
            } else {
                self.client.poll(now, &mut outputs);
            }
            for output in outputs {
                match output {
                    Output::Send(_, Request::Hello { .. }) => {}
                    Output::Send(node, request) => {
                        let member = (0..4).position(|at| self.group.node(at) == node).unwrap();
                        match (self.is_lost)(member, &request) {
                            true => self.last_lost = Some(request),
                            false => self.up.push(member, now.steady + self.delay, request),
                        }
                    }
                    Output::Done(token, result) => _ = self.ended.insert(token, result),
                    _ => {}
                }
            }
            (0..4)
                .filter(|_| !self.are_members_busy)
                .for_each(|at| self.group.tell(at, quorate_member::Event::Idle));
            for (member, request) in self.up.step(now.steady) {
                request.into_iter().for_each(|it| self.group.send(self.callers[member], it));
            }
            for member in 0..4 {
                let mut replies = self.group.replies(self.callers[member]);
                (self.tamper)(member, &mut replies);
                for reply in replies {
                    self.down.push(member, now.steady + self.delay, reply);
                }
            }
            for (member, reply) in self.down.step(self.group.now) {
                match reply {
                    Some(reply) => self.hear(member, reply),
                    None => self.client.receiving(self.group.clock(), self.group.node(member)),
                }
            }
        }
    }
}
