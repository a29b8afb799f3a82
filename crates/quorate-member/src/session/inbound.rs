//! Requests that wait a moment for a commit. Holding one changes no answer's meaning: to its client,
//! it was only slow to arrive.
//!
//! A lookup may ask to wait for the writes that came before it. Its reply then shares a packet with
//! their votes. And since replicas get a write at nearly one time, but commit it at different ones, a
//! read that does not wait may find them split, and need a second round.
//!
//! A new writer's prepares wait too, until its credential is on disk. So 2f+1 replicas have
//! a credential before its holder signs a write, and no one damaged disk can take the only copy.

use std::collections::BTreeMap;

use super::holds::Holds;
use crate::serve::columns::Asked;
use crate::{Outcome, Replica, SessionId};
use quorate_protocol::credential::Holder;
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::storage::Storage;
use quorate_protocol::time::{MILLISECOND, Micros};
use quorate_protocol::wire::{Refusal, Request};

/// A slow disk holds up a lookup for no longer than this, whatever it asks for.
const LONGEST_HOLD: Micros = 25 * MILLISECOND;
/// Lookups beyond this many are answered at once, and a new writer's requests are refused.
const MAX_HELD: usize = 1 << 10;

struct Held {
    asked: Asked,
    /// The count of commits that it waits for, and the time at which it stops waiting.
    commits: u64,
    until: Micros,
}

#[derive(Default)]
struct NewWriter {
    /// The count of commits at which its credential is on disk.
    saved_at: u64,
    requests: Vec<(SessionId, Request)>,
}

#[derive(Default)]
pub(crate) struct Inbound {
    lookups: Vec<Held>,
    new_writers: BTreeMap<Holder, NewWriter>,
    pub(super) holds: Holds,
}

impl Inbound {
    /// Whether the writer's credential has yet to reach the disk.
    pub(crate) fn is_new(&self, writer: &Holder) -> bool {
        self.new_writers.contains_key(writer)
    }

    pub(crate) fn next_wake(&self) -> Micros {
        self.lookups.iter().map(|held| held.until).fold(self.holds.next_wake(), Micros::min)
    }
}

impl<S: Storage> Replica<S> {
    /// Notes that a writer's credential has just been staged.
    pub(crate) fn await_credential(&mut self, writer: Holder) {
        self.serving.inbound.new_writers.entry(writer).or_default().saved_at =
            self.counters.commits + self.staging.commits_owed();
    }

    /// Gives a request about promises back, unless it must wait for its writer's credential to reach the disk.
    pub(super) fn unless_new_writer(
        &mut self,
        session: SessionId,
        writer: Holder,
        request: Request,
    ) -> Result<Option<Request>, Refusal> {
        // If that fails, each prepare is told why.
        _ = self.admit_writer(session);
        match self.serving.inbound.new_writers.get_mut(&writer) {
            Some(new) if new.requests.len() >= MAX_HELD => Err(Refusal::Overloaded),
            Some(new) if !self.staging.is_disk_full() => {
                new.requests.push((session, request));
                self.staging.hurry();
                Ok(None)
            }
            _ => Ok(Some(request)),
        }
    }

    /// Takes up those requests again, as if they had just come. Call it when a commit has ended.
    pub(crate) fn release_new_writers(&mut self) {
        let writers = &mut self.serving.inbound.new_writers;
        let requests = Vec::from_iter(writers.values_mut().flat_map(|new| new.requests.drain(..)));
        writers.retain(|_, new| self.counters.commits < new.saved_at);
        requests.into_iter().for_each(|(session, request)| self.receive(session, request));
    }

    /// Answers a lookup, or holds it. A session's lookups are answered in order.
    pub(super) fn take_lookup(&mut self, asked: Asked) -> Outcome {
        let patience = LONGEST_HOLD.min(asked.lookup.patience.into());
        let owed = self.staging.urgent_commits(self.now.steady + patience);
        let held = &mut self.serving.inbound.lookups;
        if owed > 0 && patience > 0 && held.len() < MAX_HELD {
            let (commits, until) = (self.counters.commits + owed, self.now.steady + patience);
            let earlier = held.iter_mut().filter(|other| other.asked.session == asked.session);
            earlier.for_each(|other| other.until = other.until.min(until));
            held.push(Held { asked, commits, until });
            return Ok(());
        }
        self.release_lookups(|held| held.asked.session == asked.session);
        self.answer_columns(&asked)
    }

    /// Answers a session's lookups now, if one prepares `ballot` or a lower one. What follows a prepare
    /// must not overtake it.
    pub(crate) fn answer_held_prepares(&mut self, session: SessionId, ballot: Ballot) {
        let is_ahead = |Held { asked, .. }: &Held| {
            asked.session == session && asked.lookup.prepare.is_some_and(|it| it.ballot <= ballot)
        };
        if self.serving.inbound.lookups.iter().any(is_ahead) {
            self.release_lookups(|held| held.asked.session == session);
        }
    }

    fn release_lookups(&mut self, is_due: impl FnMut(&mut Held) -> bool) {
        let due = Vec::from_iter(self.serving.inbound.lookups.extract_if(.., is_due));
        for Held { asked, .. } in due {
            let outcome = self.answer_columns(&asked);
            self.conclude(asked.session, asked.request, outcome);
        }
    }

    /// Answers the lookups that have waited enough.
    pub(crate) fn release_due_lookups(&mut self) {
        let (commits, now) = (self.counters.commits, self.now.steady);
        self.release_lookups(|held| held.commits <= commits || held.until <= now);
    }
}
