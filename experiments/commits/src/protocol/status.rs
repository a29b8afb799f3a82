//! Status records, which list the unfinished attempts, and receipts, which outlast aborted ones.

use std::rc::Rc;

use super::Key;
use crate::rule::Rule;
use crate::sim::register::Body;
use crate::sim::{Sim, Time};

/// Names an attempt by its namespace, its status record, and the ballot of the write that added its entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Id {
    pub namespace: u8,
    pub record: usize,
    pub ballot: Time,
    /// How many restores precede that ballot.
    pub era: usize,
}

/// For how many eras a record knows which entries were erased.
const RECENT_ERAS: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum State {
    Open,
    Committed,
    Aborted,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Entry {
    pub id: Id,
    pub state: State,
    /// The keys that the attempt may lock or, once it has committed, those to tidy.
    pub keys: Rc<[Key]>,
    /// The highest ballot that an intent of the attempt may have.
    pub limit: Time,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Status {
    pub entries: Vec<Entry>,
    /// The ballot in the highest id whose entry was removed without a commit.
    pub last_abort: Time,
    /// The last attempt that was added in each recent era. One that these don't reach had its entry erased.
    added: Vec<Id>,
    /// They say nothing of attempts up to this ballot.
    forgotten: Time,
}

impl Status {
    /// What clients make of a corrupted record that has this ballot.
    pub fn from_rubbish(sim: &Sim, ballot: Time) -> Self {
        Self {
            entries: Vec::new(),
            last_abort: if sim.keeps(Rule::RubbishRaisesLastAbort) { ballot } else { 0 },
            added: Vec::new(),
            forgotten: if sim.keeps(Rule::RubbishForgetsEras) { ballot } else { 0 },
        }
    }

    /// Notes that this write adds an attempt's entry.
    pub fn note_added(&mut self, sim: &Sim, id: Id) {
        self.added.retain(|last| last.era != id.era);
        self.added.push(id);
        if self.added.len() > RECENT_ERAS {
            let oldest = self.added.remove(0);
            if sim.keeps(Rule::ForgottenErasSayNothing) {
                self.forgotten = oldest.ballot;
            }
        }
    }

    fn is_erased(&self, sim: &Sim, id: Id) -> bool {
        let reaches = |last: &Id| {
            last.ballot >= id.ballot && (last.era == id.era || !sim.keeps(Rule::LastAddedInEachEra))
        };
        id.ballot > self.forgotten && !self.added.iter().any(reaches)
    }

    pub fn entry(&self, id: Id) -> Option<&Entry> {
        self.entries.iter().find(|entry| entry.id == id)
    }

    /// `None` means that the attempt is gone: it has committed, or has been rolled back on every key.
    pub fn state(&self, sim: &Sim, id: Id) -> Option<State> {
        if self.is_erased(sim, id) && sim.keeps(Rule::ErasedEntryAborts) {
            return Some(State::Aborted);
        }
        self.entry(id)
            .map(|entry| entry.state)
            .or((id.ballot > self.last_abort).then_some(State::Committed))
    }

    /// The entry stays only if there are keys to tidy.
    pub fn commit(&mut self, sim: &Sim, id: Id, untidy: &[Key]) {
        let may_commit =
            |entry: &Entry| entry.state == State::Open || !sim.keeps(Rule::CommitOnlyOpen);
        let Some(entry) = self.entries.iter_mut().find(|entry| entry.id == id && may_commit(entry))
        else {
            return;
        };
        (entry.state, entry.keys) = (State::Committed, untidy.into());
        if untidy.is_empty() || !sim.keeps(Rule::EntryStaysUntilTidied) {
            self.remove(id);
        }
    }

    pub fn abort(&mut self, sim: &Sim, id: Id) {
        let may_abort =
            |entry: &Entry| entry.state == State::Open || !sim.keeps(Rule::AbortOnlyOpen);
        if let Some(entry) =
            self.entries.iter_mut().find(|entry| entry.id == id && may_abort(entry))
        {
            entry.state = State::Aborted;
        }
    }

    pub fn remove(&mut self, id: Id) {
        if self.entry(id).is_some_and(|entry| entry.state != State::Committed) {
            self.last_abort = self.last_abort.max(id.ballot);
        }
        self.entries.retain(|entry| entry.id != id);
    }
}

impl Body for Rc<Status> {
    fn discard_after(&self, _: &Sim) -> Option<Time> {
        None
    }

    fn dropped(_: Time) -> Self {
        Self::default()
    }
}

/// Says that an attempt aborted.
#[derive(Clone, Copy)]
pub struct Receipt {
    pub deadline: Time,
}

impl Body for Option<Receipt> {
    fn discard_after(&self, _: &Sim) -> Option<Time> {
        Some(self.map_or(0, |receipt| receipt.deadline))
    }

    fn dropped(_: Time) -> Self {
        None
    }
}
