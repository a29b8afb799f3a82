//! Makes the calls of a fixed schedule, and records them in a history.

use std::cell::Cell;

use super::history::{History, Pairs};
use crate::protocol::envelope::Content;
use crate::protocol::seen::Seen;
use crate::protocol::status::Id;
use crate::protocol::transaction::{Caller, Request};
use crate::protocol::{Client, Key, Namespace, Outcome};
use crate::sim::Sim;

pub struct Stage<'a> {
    pub sim: &'a Sim,
    pub space: Namespace,
    pub history: History,
    /// How far new clients' ballots are from the true time.
    pub skew: Cell<i32>,
}

impl<'a> Stage<'a> {
    pub fn new(sim: &'a Sim) -> Self {
        Self {
            sim,
            space: Namespace::new(3, 1_000),
            history: History::default(),
            skew: Cell::new(0),
        }
    }

    pub fn client(&self) -> Client<'_> {
        let mut client = Client::new(self.sim, &self.space);
        client.skew = self.skew.get();
        client
    }

    /// Returns the first key's answer and the call's index, unless the read would wait.
    pub async fn read(&self, keys: &[Key]) -> Option<(Seen, usize)> {
        let start = self.sim.now();
        let found = self.client().snapshot(keys).await?;
        let reads = found.iter().map(|seen| (seen.key, seen.content())).collect();
        Some((found[0], self.history.add_read(start..self.sim.now(), reads)))
    }

    pub async fn update(&self, write: (Key, Option<Content>)) {
        let call = self.history.add(self.sim.now(), Vec::new(), vec![write]);
        self.client().update(write.0, &Exec { stage: self, call }).await;
    }

    /// A watched key that it does not write is left unlocked.
    pub async fn exec(&self, watch: Option<(Seen, usize)>, writes: Pairs) {
        let locked: Vec<Key> = writes.iter().map(|write| write.0).collect();
        let call = self.history.add(self.sim.now(), Vec::new(), writes);
        if let Some((_, read)) = watch {
            self.history.call(read).is_watch = true;
            self.history.call(call).watches = 1 << read;
        }
        let watches = Vec::from_iter(watch.map(|watch| watch.0));
        let unlocked: Vec<Key> =
            watches.iter().map(|seen| seen.key).filter(|key| !locked.contains(key)).collect();
        let request =
            Request { locked: &locked, unlocked: &unlocked, watches: &watches, tickets: &[] };
        self.client().transact(request, &Exec { stage: self, call }).await;
    }
}

struct Exec<'a> {
    stage: &'a Stage<'a>,
    call: usize,
}

impl Caller for Exec<'_> {
    fn run(&self, found: Pairs) -> Pairs {
        let mut call = self.stage.history.call(self.call);
        call.reads = found;
        call.writes.clone()
    }

    fn disclose(&self, _: Id) {}

    fn answer(&self, outcome: Outcome) {
        self.stage.history.answer(self.call, outcome, self.stage.sim.now());
    }
}
