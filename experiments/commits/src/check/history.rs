//! Records what callers asked and were told.

use std::cell::{Cell, RefCell, RefMut};
use std::ops::Range;

use super::{Violation, serial};
use crate::protocol::envelope::Content;
use crate::protocol::{Key, Outcome};
use crate::sim::{Sim, Time};

pub type Pairs = Vec<(Key, Option<Content>)>;

#[derive(Clone, Debug)]
pub struct Call {
    /// The attempts at one forwarded command share this, and no other calls do.
    pub start: Time,
    /// When its gateway answered it, perhaps with "unknown", or died.
    pub left: Time,
    /// When it was first said to be applied. Until then it may take effect at any time, or never.
    pub end: Time,
    pub outcome: Outcome,
    pub reads: Pairs,
    pub writes: Pairs,
    /// The key of a `SETTLE`.
    pub settles: Option<Key>,
    /// An absorbed put settles nothing.
    pub is_absorbed: bool,
    /// Whether it is a `WATCH` of the key that it reads.
    pub is_watch: bool,
    /// A bit for each `WATCH` whose key must not have changed before this call.
    pub watches: u128,
}

impl Call {
    /// Whether `earlier` must take effect before this call, or never.
    pub fn fences(&self, earlier: &Self) -> bool {
        let is_saved =
            |key| self.settles == Some(key) || self.writes.iter().any(|write| write.0 == key);
        earlier.left < self.start
            && self.outcome == Outcome::Applied
            && !self.is_absorbed
            && earlier.writes.iter().any(|write| is_saved(write.0))
    }
}

/// A command that a gateway is working on. It is dropped when the gateway answers or dies.
pub struct InFlight<'a> {
    pub start: Time,
    sim: &'a Sim,
    history: &'a History,
}

impl Drop for InFlight<'_> {
    fn drop(&mut self) {
        let now = self.sim.now();
        self.history
            .calls
            .borrow_mut()
            .iter_mut()
            .filter(|call| call.start == self.start)
            .for_each(|call| call.left = now);
    }
}

#[derive(Clone, Default)]
pub struct History {
    pub calls: RefCell<Vec<Call>>,
    violation: Cell<Option<Violation>>,
}

impl History {
    pub fn begin<'a>(&'a self, sim: &'a Sim) -> InFlight<'a> {
        InFlight { start: sim.now(), sim, history: self }
    }

    pub fn add(&self, start: Time, reads: Pairs, writes: Pairs) -> usize {
        let mut calls = self.calls.borrow_mut();
        let left =
            calls.iter().find(|call| call.start == start).map_or(Time::MAX, |call| call.left);
        calls.push(Call {
            start,
            left,
            end: Time::MAX,
            outcome: Outcome::Unknown,
            reads,
            writes,
            settles: None,
            is_absorbed: false,
            is_watch: false,
            watches: 0,
        });
        assert!(calls.len() <= 128, "a set of calls must fit in a u128");
        calls.len() - 1
    }

    pub fn add_read(&self, during: Range<Time>, reads: Pairs) -> usize {
        let index = self.add(during.start, reads, Vec::new());
        self.answer(index, Outcome::Applied, during.end);
        index
    }

    pub fn call(&self, index: usize) -> RefMut<'_, Call> {
        RefMut::map(self.calls.borrow_mut(), |calls| &mut calls[index])
    }

    pub fn answer(&self, index: usize, outcome: Outcome, now: Time) {
        let mut call = self.call(index);
        if call.outcome == Outcome::Unknown {
            call.outcome = outcome;
            call.end = if outcome == Outcome::Applied { now } else { Time::MAX };
        } else if outcome != Outcome::Unknown && outcome != call.outcome {
            self.report(Violation::TwoOutcomes);
        }
    }

    pub fn report(&self, violation: Violation) {
        self.violation.set(Some(violation));
    }

    pub fn print(&self) {
        self.calls.borrow().iter().for_each(|call| println!("{call:?}"));
    }

    pub fn has_order(&self) -> bool {
        serial::has_order(&self.calls.borrow())
    }

    pub fn check(&self) -> Result<(), Violation> {
        let calls = self.calls.borrow();
        let applied = || {
            calls.iter().filter(|call| call.outcome == Outcome::Applied && !call.writes.is_empty())
        };
        if applied().any(|call| applied().filter(|other| other.start == call.start).count() > 1) {
            return Err(Violation::AppliedTwice);
        }
        if !self.has_order() {
            let unfenced: Vec<Call> =
                calls.iter().map(|call| Call { left: Time::MAX, ..call.clone() }).collect();
            return Err(if serial::has_order(&unfenced) {
                Violation::AppliedAfterSettle
            } else {
                Violation::NotSerializable
            });
        }
        self.violation.get().map_or(Ok(()), Err)
    }
}
