//! What every part of a run shares: virtual time, chance, the trace and the coverage counts.

use std::collections::BTreeMap;
use std::fmt;
use std::hash::{DefaultHasher, Hash, Hasher};

use quorate_protocol::map::NodeId;
use quorate_protocol::time::{Micros, SECOND};
use rand::rngs::ChaCha8Rng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::network::{End, Wire};

/// How often each notable thing happened.
pub type Coverage = BTreeMap<&'static str, u64>;

/// A machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Host {
    Server(usize),
    User(usize),
    Operator,
    Lister,
}

impl fmt::Display for Host {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Server(index) => write!(f, "s{index}"),
            Self::User(index) => write!(f, "c{index}"),
            Self::Operator => f.write_str("op"),
            Self::Lister => f.write_str("ls"),
        }
    }
}

/// Something that will happen.
#[derive(Clone, Copy, Debug, Hash)]
pub enum Task {
    /// The next packet of a session reaches this end.
    Deliver(Wire, End),
    Dial(Host, NodeId),
    Poll(Host),
    /// A host that is down starts.
    Start(Host),
    /// The commit with this number, of this server, takes its next step.
    Commit(usize, u64),
    /// One of the checks that this server has asked for ends.
    Check(usize),
    /// This user begins a random operation.
    Submit(usize),
    /// This user begins a random call on the bank's accounts.
    Bank(usize),
    /// A random user is doomed to die in the middle of its updates.
    Abandon,
    /// A random fault strikes.
    Strike,
    OldPut,
    Rewire,
    /// This server, which runs on an empty directory, restarts on its real disk.
    Mount(usize),
    /// The operator lists a removed server again.
    Relist,
    /// The owner sets out to revoke or rotate.
    Deed,
    /// It takes its next step.
    Owner,
    /// The operator takes the next step of a restore.
    Restore,
    /// A visitor's session at this server ends.
    Leave(usize, Wire),
    /// The thief writes.
    Thief,
    /// The hostile namespace makes a call.
    Tenant,
}

pub struct Env {
    pub now: Micros,
    pub rng: ChaCha8Rng,
    pub coverage: Coverage,
    agenda: BTreeMap<(Micros, u64), Task>,
    scheduled: u64,
    digest: DefaultHasher,
    tracing: bool,
}

impl Env {
    pub fn new(seed: u64, tracing: bool) -> Self {
        Self {
            now: 0,
            rng: ChaCha8Rng::seed_from_u64(seed),
            coverage: Coverage::new(),
            agenda: BTreeMap::new(),
            scheduled: 0,
            digest: DefaultHasher::new(),
            tracing,
        }
    }

    pub fn at(&mut self, time: Micros, task: Task) {
        self.scheduled += 1;
        self.agenda.insert((time.max(self.now), self.scheduled), task);
    }

    pub fn after(&mut self, delay: Micros, task: Task) {
        self.at(self.now + delay, task);
    }

    /// Moves on to the next task, or to `limit` if that comes first.
    pub fn advance(&mut self, limit: Micros) -> Option<Task> {
        let Some(next) = self.agenda.first_entry().filter(|next| next.key().0 <= limit) else {
            self.now = limit;
            return None;
        };
        let ((time, _), task) = next.remove_entry();
        (time, task).hash(&mut self.digest);
        self.now = time;
        Some(task)
    }

    /// A hash of every task so far, and its time.
    pub fn digest(&self) -> u64 {
        self.digest.finish()
    }

    pub fn count(&mut self, what: &'static str) {
        self.add(what, 1);
    }

    pub fn add(&mut self, what: &'static str, times: u64) {
        if times > 0 {
            *self.coverage.entry(what).or_default() += times;
        }
    }

    pub fn trace(&self, host: Host, line: fmt::Arguments<'_>) {
        if self.tracing {
            println!("{:>3}.{:06} {host} {line}", self.now / SECOND, self.now % SECOND);
        }
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        self.rng.random_bool(probability)
    }

    /// From 0 to `bound - 1`.
    pub fn below(&mut self, bound: usize) -> usize {
        self.rng.random_range(0..bound)
    }

    pub fn up_to(&mut self, most: Micros) -> Micros {
        self.rng.random_range(0..=most)
    }

    /// A duration whose order of magnitude is uniform.
    pub fn between(&mut self, least: Micros, most: Micros) -> Micros {
        let bits = self.rng.random_range(least.max(1).ilog2()..=most.max(least).max(1).ilog2());
        ((1 << bits) + self.up_to(1 << bits)).min(most).max(least)
    }

    pub fn exponential(&mut self, mean: Micros) -> Micros {
        (-(1.0 - self.rng.random::<f64>()).ln() * mean as f64) as Micros
    }

    pub fn pick<T: Clone>(&mut self, choices: &[T]) -> Option<T> {
        choices.choose(&mut self.rng).cloned()
    }

    pub fn one_of<T: Copy, const N: usize>(&mut self, choices: [T; N]) -> T {
        choices[self.below(N)]
    }
}
