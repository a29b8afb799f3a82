//! Forwards random commands, merges them at homes, and records each attempt at a command as a call of its own.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::iter::zip;
use std::rc::Rc;

use super::history::Pairs;
use super::workload::Workload;
use crate::protocol::envelope::Content;
use crate::protocol::forwarding::Ticket;
use crate::protocol::status::Id;
use crate::protocol::transaction::{Caller, Request};
use crate::protocol::{Client, Key, Outcome};
use crate::sim::Time;

struct Command {
    start: Time,
    keys: Vec<Key>,
    /// How many of the keys it only reads.
    unlocked: usize,
    ticket: Ticket,
    /// A call that does nothing, and holds the sender's answer.
    answer: usize,
    calls: RefCell<Vec<usize>>,
}

impl Command {
    fn locked(&self) -> &[Key] {
        &self.keys[self.unlocked..]
    }
}

/// The commands that are on their way to a home.
#[derive(Default)]
pub struct Inbox {
    commands: RefCell<Vec<Rc<Command>>>,
    has_arrival: Cell<bool>,
}

impl Inbox {
    pub fn take_arrival(&self) -> bool {
        self.has_arrival.take()
    }

    fn send(&self, command: &Rc<Command>) {
        let mut commands = self.commands.borrow_mut();
        commands.retain(|other| !Rc::ptr_eq(other, command));
        commands.push(command.clone());
        self.has_arrival.set(true);
    }
}

impl Workload<'_> {
    pub async fn forward(&self, sender: &Client<'_>, keys: Vec<Key>) {
        let in_flight = self.history.begin(self.sim);
        let (start, unlocked) = (in_flight.start, self.some_unlocked(&keys));
        let answer = self.history.add(start, Vec::new(), Vec::new());
        let command = Rc::new(Command {
            start,
            keys,
            unlocked,
            ticket: Ticket::default(),
            answer,
            calls: RefCell::default(),
        });
        let outcome = sender.forward(&command.ticket, || self.inbox.send(&command)).await;
        self.history.answer(answer, outcome, self.sim.now());
        for &call in command.calls.borrow().iter() {
            let is_reply = command
                .ticket
                .consent()
                .is_some_and(|id| self.attempts.borrow().contains(&(id, call)));
            if is_reply || outcome == Outcome::NotApplied {
                self.history.answer(call, outcome, self.sim.now());
            }
        }
        drop(in_flight);
        if outcome == Outcome::Unknown && self.sim.random.one_in(2) {
            self.sim.count("settles just after a forwarded command ended as unknown");
            self.settle(sender, self.sim.random.pick(command.locked())).await;
        }
    }

    /// Runs all waiting commands as one attempt. After an abort it may retry some of them.
    pub async fn serve(&self, home: &Client<'_>) {
        let mut commands = self.inbox.commands.take();
        while !commands.is_empty() && self.merge(home, &commands).await == Outcome::NotApplied {
            commands.retain(|_| self.sim.random.one_in(3));
        }
    }

    async fn merge(&self, home: &Client<'_>, commands: &[Rc<Command>]) -> Outcome {
        let keys: BTreeSet<Key> =
            commands.iter().flat_map(|command| &command.keys).copied().collect();
        let is_locked = |key: &Key| commands.iter().any(|command| command.locked().contains(key));
        let (locked, unlocked): (Vec<Key>, Vec<Key>) = keys.into_iter().partition(is_locked);
        let tickets: Vec<&Ticket> = commands.iter().map(|command| &command.ticket).collect();
        let merged = Merged {
            workload: self,
            commands,
            calls: RefCell::default(),
            own_deadline: Cell::new(None),
            outcome: Cell::new(Outcome::Unknown),
        };
        home.transact(
            Request { locked: &locked, unlocked: &unlocked, watches: &[], tickets: &tickets },
            &merged,
        )
        .await;
        merged.outcome.get()
    }
}

struct Merged<'a> {
    workload: &'a Workload<'a>,
    commands: &'a [Rc<Command>],
    calls: RefCell<Vec<usize>>,
    own_deadline: Cell<Option<Time>>,
    outcome: Cell<Outcome>,
}

impl Merged<'_> {
    fn read_own(&self, content: Option<Content>, now: Time) -> Option<Content> {
        let live =
            content.filter(|content| content.deadline.is_none_or(|deadline| now < deadline))?;
        self.own_deadline.set(self.own_deadline.get().into_iter().chain(live.deadline).min());
        Some(live)
    }
}

impl Caller for Merged<'_> {
    fn run(&self, found: Pairs) -> Pairs {
        let (history, now) = (&self.workload.history, self.workload.sim.now());
        let mut written = Pairs::new();
        for command in self.commands {
            let read = |&key: &Key| match written.iter().find(|pair| pair.0 == key) {
                Some(&(_, content)) => Some((key, self.read_own(content, now))),
                None => found.iter().find(|pair| pair.0 == key).copied(),
            };
            let writes = self.workload.some_writes(command.locked());
            let call = history.add(
                command.start,
                command.keys.iter().filter_map(read).collect(),
                writes.clone(),
            );
            if history.call(command.answer).outcome == Outcome::NotApplied {
                history.call(call).outcome = Outcome::NotApplied;
            }
            command.calls.borrow_mut().push(call);
            self.calls.borrow_mut().push(call);
            written.retain(|old| writes.iter().all(|new| new.0 != old.0));
            written.extend(writes);
        }
        written
    }

    fn own_deadline(&self) -> Option<Time> {
        self.own_deadline.get()
    }

    fn disclose(&self, id: Id) {
        self.workload
            .attempts
            .borrow_mut()
            .extend(self.calls.borrow().iter().map(|&call| (id, call)));
    }

    fn answer(&self, outcome: Outcome) {
        let Workload { sim, history, .. } = self.workload;
        self.outcome.set(outcome);
        for (command, &call) in zip(self.commands, self.calls.borrow().iter()) {
            history.answer(call, outcome, sim.now());
            if outcome == Outcome::Applied {
                sim.count("forwarded commands committed");
                if history.call(command.answer).left != Time::MAX {
                    sim.count("forwarded commands confirmed after the sender had answered or died");
                }
                if self.commands.len() > 1 {
                    sim.count("forwarded commands committed in a merged attempt");
                }
            }
        }
    }
}
