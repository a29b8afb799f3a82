//! Word of the rivals with which a client shares a contended key.

use futures_channel::mpsc;

use crate::composite::executor::Spawner;
use crate::error::Error;
use quorate_protocol::record::Id;
use quorate_protocol::table::{Table, table};
use quorate_protocol::time::{Micros, SECOND};

/// How many reports may wait for the listener. Later ones are dropped.
const BACKLOG: usize = 1024;

/// How long it remembers a meeting at least.
const REMEMBERED: Micros = 2 * SECOND;

/// The keys on which the client has met a rival, and who is told of them.
pub(in crate::composite) struct Rivals {
    listener: Option<mpsc::Sender<Id>>,
    /// Its order decides nothing.
    met: Table<Id, Meetings>,
    pruned: Micros,
}

#[derive(Default)]
struct Meetings {
    last: Micros,
    /// Until when it expects another client to write the key.
    expected_until: Micros,
}

impl Rivals {
    pub(super) fn new(seed: u64) -> Self {
        Self { listener: None, met: table(seed), pruned: 0 }
    }

    /// A write of the key waits behind another client's.
    pub(in crate::composite) fn report(&mut self, key: Id, now: Micros) {
        self.meet(key, now);
        self.listener.iter_mut().for_each(|listener| _ = listener.try_send(key));
    }

    /// An attempt has found another client's write of the key. Each adds to the time for which more are expected, up
    /// to the `longest`, so a client that only passes by is soon forgotten.
    pub(super) fn note(&mut self, key: Id, now: Micros, (more, longest): (Micros, Micros)) {
        let until = &mut self.meet(key, now).expected_until;
        *until = ((*until).max(now) + more).min(now + longest);
    }

    fn meet(&mut self, key: Id, now: Micros) -> &mut Meetings {
        if now > self.pruned + REMEMBERED {
            self.met.retain(|_, it| now < it.expected_until.max(it.last + REMEMBERED));
            self.pruned = now;
        }
        let meetings = self.met.entry(key).or_default();
        meetings.last = now;
        meetings
    }

    pub(super) fn has_met(&self, key: &Id, since: Micros) -> bool {
        self.met.get(key).is_some_and(|it| it.last >= since)
    }

    pub(super) fn are_remembered(&self, key: &Id, now: Micros) -> bool {
        self.has_met(key, now.saturating_sub(REMEMBERED))
    }

    pub(super) fn are_expected(&self, key: &Id, now: Micros) -> bool {
        self.met.get(key).is_some_and(|it| now < it.expected_until)
    }
}

impl Spawner {
    /// Gives a key whenever a write of it has to wait for another client's. Any earlier such stream ends.
    pub fn rivals(&self) -> mpsc::Receiver<Id> {
        let (listener, keys) = mpsc::channel(BACKLOG);
        drop(self.run((0, Error::NotApplied), async move |handle| {
            handle.with(|it| it.rivals.listener = Some(listener));
            Ok(())
        }));
        keys
    }
}
