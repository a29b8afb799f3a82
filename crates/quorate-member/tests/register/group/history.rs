//! What callers asked and were told, and a check that one order of the calls explains it.

use std::collections::{BTreeSet, HashSet};

use quorate_protocol::time::Micros;

/// Each is written once. Zero stands for "absent".
pub type Value = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Call {
    /// A get that never writes.
    Read,
    /// A get that makes an identity write if it waits too long.
    Get,
    Put(Value),
    /// Returns the value that it replaces.
    Exchange(Value),
    /// Writes the second value if it finds the first, and returns what it found.
    Swap(Value, Value),
    Settle,
    /// Settles a key that a member has offered. Nobody reads its result.
    Tidy,
}

impl Call {
    /// What it writes if it finds this.
    pub fn effect(self, found: Value) -> Option<Value> {
        match self {
            Self::Put(new) | Self::Exchange(new) => Some(new),
            Self::Swap(old, new) if old == found => Some(new),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// With what it found, unless it is a put.
    Done(Option<Value>),
    Absorbed,
    NotApplied,
    Unknown,
}

#[derive(Clone, Copy, Debug)]
pub struct Entry {
    pub key: u8,
    pub call: Call,
    pub began_at: Micros,
    /// Events at one instant are numbered too.
    began: u64,
    ended: u64,
    pub end: Option<(Micros, Ending)>,
    /// The rounds of a get, or the ballots of a write.
    pub rounds: usize,
}

#[derive(Default)]
pub struct History {
    pub entries: Vec<Entry>,
    events: u64,
    finished: usize,
}

impl History {
    pub fn begin(&mut self, now: Micros, key: u8, call: Call) -> usize {
        self.events += 1;
        self.entries.push(Entry {
            key,
            call,
            began_at: now,
            began: self.events,
            ended: u64::MAX,
            end: None,
            rounds: 0,
        });
        self.entries.len() - 1
    }

    pub fn end(&mut self, now: Micros, call: usize, ending: Ending, rounds: usize) {
        (self.events, self.finished) = (self.events + 1, self.finished + 1);
        let entry = &mut self.entries[call];
        (entry.end, entry.rounds) = (Some((now, ending)), rounds);
        entry.ended = if ending == Ending::Unknown { u64::MAX } else { self.events };
    }

    pub fn unfinished(&self) -> usize {
        self.entries.len() - self.finished
    }

    pub fn count(&self, ending: Ending) -> usize {
        self.entries.iter().filter(|entry| entry.end.is_some_and(|(_, it)| it == ending)).count()
    }

    /// The first key whose calls are not linearizable.
    pub fn broken_key(&self) -> Option<u8> {
        let keys = BTreeSet::from_iter(self.entries.iter().map(|entry| entry.key));
        keys.into_iter().find(|&key| {
            let counts = |it: &&Entry| {
                it.key == key
                    && it.call != Call::Tidy
                    && !matches!(it.end, Some((_, Ending::NotApplied)))
            };
            let calls = Vec::from_iter(self.entries.iter().filter(counts).copied());
            assert!(calls.len() <= 128);
            !explains(&calls, 0, 0, &mut HashSet::new())
        })
    }
}

/// Wing and Gong's search. A call of unknown outcome may take effect at any later time, or never.
fn explains(
    calls: &[Entry],
    placed: u128,
    value: Value,
    tried: &mut HashSet<(u128, Value)>,
) -> bool {
    let rest = || calls.iter().enumerate().filter(|(at, _)| placed >> at & 1 == 0);
    let Some(deadline) = rest().map(|(_, it)| it.ended).min().filter(|it| *it < u64::MAX) else {
        return true;
    };
    tried.insert((placed, value))
        && rest().filter(|(_, it)| it.began < deadline).any(|(at, entry)| {
            let effect = entry.call.effect(value);
            let fits = match entry.end {
                Some((_, Ending::Done(found))) => found.is_none_or(|found| found == value),
                _ => effect.is_some(),
            };
            fits && explains(calls, placed | 1 << at, effect.unwrap_or(value), tried)
        })
}

#[test]
fn the_check_rejects_a_stale_read_a_lost_write_and_a_repeated_one() {
    let check = |calls: &[(Call, Ending)]| {
        let mut history = History::default();
        for (call, ending) in calls {
            let call = history.begin(0, 0, *call);
            history.end(0, call, *ending, 1);
        }
        history.broken_key().is_none()
    };
    let (put, read) =
        (|it| (Call::Put(it), Ending::Done(None)), |it| (Call::Read, Ending::Done(Some(it))));
    let unknown = (Call::Put(9), Ending::Unknown);
    assert!(check(&[put(1), read(1), unknown, put(2), read(9)]));
    assert!(!check(&[put(1), put(2), read(1)]));
    assert!(!check(&[(Call::Put(1), Ending::Absorbed), read(0)]));
    assert!(!check(&[(Call::Put(1), Ending::NotApplied), read(1)]));
    assert!(!check(&[unknown, read(9), put(2), read(9)]));
}
