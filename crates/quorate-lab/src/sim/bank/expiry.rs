//! The deadlines of the bank's values, and the check that those expire as promised.
//!
//! A value's expiry enters the history as a delete of that value which may take effect at any time
//! after the deadline, or never. So the search for an order also shows that no key expires early, and
//! that none comes back.

use std::collections::{BTreeMap, BTreeSet};

use quorate_protocol::time::Micros;

use crate::history::{Outcome, Transaction, Value};

/// The deadline of each value that has one, by its account and its number.
pub type Deadlines = BTreeMap<(u64, Value), Micros>;

/// How far the time by which a client judges a deadline may have been from the true time.
#[derive(Clone, Copy, Debug, Default)]
pub struct Drift {
    pub ahead: Micros,
    pub behind: Micros,
    /// Whether the clocks were too wrong for a reader's "expired" to be final.
    pub misleads_readers: bool,
}

/// A history, with what it takes to judge the deadlines in it.
pub struct Timed<'a> {
    pub history: &'a [Transaction],
    pub deadlines: &'a Deadlines,
    /// The true time at each start and end in the history.
    pub times: &'a BTreeMap<u64, Micros>,
    /// The clients that may not write.
    pub readers: &'a BTreeSet<u32>,
    pub drift: Drift,
}

impl Timed<'_> {
    fn writers(&self) -> impl Iterator<Item = &Transaction> {
        self.history.iter().filter(|operation| operation.outcome != Outcome::NotApplied)
    }

    fn deadline(&self, &(account, value): &(u64, Option<Value>)) -> Option<Micros> {
        self.deadlines.get(&(account, value?)).copied()
    }

    fn expiries(&self) -> impl Iterator<Item = Transaction> {
        self.writers().flat_map(|operation| &operation.writes).filter_map(|cell| {
            let deadline = self.deadline(cell)?;
            let (&start, _) = self.times.iter().find(|it| it.1 + self.drift.ahead >= deadline)?;
            let (reads, writes) = (vec![*cell], vec![(cell.0, None)]);
            let (client, end, outcome) = (u32::MAX, start, Outcome::Unknown);
            Some(Transaction { client, reads, writes, start, end, outcome })
        })
    }

    /// The history with its expiries. If a reader's "absent" need not be final, it is left out once a
    /// value of that key may have expired.
    pub fn with_expiries(&self) -> Vec<Transaction> {
        let (mut history, expiries) = (self.history.to_vec(), Vec::from_iter(self.expiries()));
        let readers = history.iter_mut().filter(|it| self.readers.contains(&it.client));
        for read in readers.filter(|_| self.drift.misleads_readers) {
            let may_have_expired =
                |cell: &_| expiries.iter().any(|it| it.writes == [*cell] && it.start <= read.end);
            read.reads.retain(|cell| !may_have_expired(cell));
        }
        [history, expiries].concat()
    }

    /// Describes a call that found a value although it began after that value's deadline.
    pub fn late_find(&self) -> Option<String> {
        let is_late = |read: &&Transaction| {
            let mut deadlines = read.reads.iter().filter_map(|cell| self.deadline(cell));
            read.outcome == Outcome::Done
                && deadlines.any(|deadline| deadline + self.drift.behind <= self.times[&read.start])
        };
        self.history.iter().find(is_late).map(|read| format!("{read:?} found an expired value"))
    }

    /// Describes a call that found one of two values to which a transaction gave one deadline, and not
    /// the other, although nothing else can have replaced that.
    pub fn partial_expiry(&self) -> Option<String> {
        let mut calls = BTreeMap::<u64, BTreeSet<_>>::new();
        for read in self.history.iter().filter(|it| it.outcome == Outcome::Done) {
            calls.entry(read.start).or_default().extend(read.reads.iter().copied());
        }
        let is_alone = |write: &Transaction, account: u64| {
            let is_earlier = |it: &Transaction| it.outcome == Outcome::Done && it.end < write.start;
            let rivals = self.writers().filter(|it| it.start != write.start && !is_earlier(it));
            rivals.flat_map(|it| &it.writes).all(|cell| cell.0 != account)
        };
        self.writers().find_map(|write| {
            let timed = || write.writes.iter().filter(|cell| self.deadline(cell).is_some());
            let is_partial = |found: &BTreeSet<_>| {
                timed().filter(|kept| found.contains(*kept)).any(|kept| {
                    timed().any(|gone| {
                        self.deadline(gone) == self.deadline(kept)
                            && found.contains(&(gone.0, None))
                            && is_alone(write, gone.0)
                    })
                })
            };
            let (call, found) = calls.iter().find(|(_, found)| is_partial(found))?;
            Some(format!("call {call} found only a part of {write:?} expired: {found:?}"))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::{Cells, check_transactions};

    type Found<'a> = &'a [(u64, Option<Value>)];

    const READER: u32 = 1;

    /// Accounts 0 and 1 get the value 7 until time 50. Each read is a client, a time and what it found.
    fn passes(drift: Drift, reads: &[(u32, u64, Found)]) -> bool {
        let done = |client, start, reads: Cells, writes: Cells| Transaction {
            client,
            reads,
            writes,
            start,
            end: start,
            outcome: Outcome::Done,
        };
        let mut history = vec![done(0, 1, Vec::new(), vec![(0, Some(7)), (1, Some(7))])];
        history.extend(reads.iter().map(|&(who, at, it)| done(who, at, it.to_vec(), Vec::new())));
        let times = &history.iter().map(|operation| (operation.start, operation.start)).collect();
        let (deadlines, readers) = (&[((0, 7), 50), ((1, 7), 50)].into(), &[READER].into());
        let timed = Timed { history: &history, deadlines, times, readers, drift };
        timed.late_find().or(timed.partial_expiry()).is_none()
            && check_transactions(&timed.with_expiries()).is_ok()
    }

    #[test]
    fn each_broken_promise_is_noticed() {
        let (exact, loose) =
            (Drift::default(), Drift { ahead: 5, behind: 5, misleads_readers: true });
        let (there, gone) = (&[(0, Some(7))][..], &[(0, None)][..]);
        assert!(passes(exact, &[(0, 49, there), (0, 50, gone)]));
        for client in [0, READER] {
            assert!(!passes(exact, &[(client, 49, gone)]) && passes(loose, &[(client, 49, gone)]));
            assert!(!passes(exact, &[(client, 50, there)]));
            assert!(!passes(loose, &[(client, 50, &[(0, None), (1, Some(7))])]));
        }
        assert!(!passes(loose, &[(0, 50, gone), (0, 51, there)]));
        let comes_back = [(READER, 50, gone), (0, 51, there)];
        assert!(passes(loose, &comes_back));
        assert!(!passes(Drift { misleads_readers: false, ..loose }, &comes_back));
    }
}
