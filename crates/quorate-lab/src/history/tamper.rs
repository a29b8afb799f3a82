//! Checks the checker: plants faults in a real history that passed, and expects each to be found.

#![expect(clippy::ptr_arg, reason = "all plants have one type, and one adds an entry")]

use std::collections::BTreeMap;

use anyhow::ensure;

use super::{Action, Entry, Outcome, Value, check};

/// How many keys get each kind of fault.
const KEYS: usize = 100;
/// No recorder writes this.
const UNUSED: Value = Value::MAX - 1;

/// Makes one key's entries, sorted by start, certainly wrong, unless they offer no place for that.
type Plant = fn(&mut Vec<Entry>) -> Option<()>;

const PLANTS: [(&str, Plant); 5] = [
    ("stale reads", stale_read),
    ("lost writes", lost_write),
    ("doubled updates", doubled_update),
    ("refused writes seen", refused_write_seen),
    ("forged values", forged_value),
];

/// Returns how many faults of each kind were planted, one at a time, and found. No value may be
/// written to a key twice in `history`.
pub fn plant_faults(history: &[Entry]) -> anyhow::Result<BTreeMap<&'static str, usize>> {
    let mut sorted = history.to_vec();
    sorted.sort_unstable_by_key(|entry| (entry.key, entry.start));
    let mut found = BTreeMap::new();
    for (kind, plant) in PLANTS {
        let spoiled = sorted.chunk_by(|a, b| a.key == b.key).filter_map(|entries| {
            let mut entries = entries.to_vec();
            plant(&mut entries).map(|()| entries)
        });
        let count = found.entry(kind).or_default();
        for entries in spoiled.take(KEYS) {
            ensure!(
                check(&entries).is_err(),
                "the checker misses {kind} in key {}",
                entries[0].key
            );
            *count += 1;
        }
    }
    Ok(found)
}

/// The value that a finished write left.
fn saved(entry: &Entry) -> Option<Value> {
    entry.action.writes().flatten().filter(|_| entry.is_done())
}

/// The value that a finished get found.
fn seen(entry: &Entry) -> Option<Value> {
    let Action::Get { found } = entry.action else { return None };
    found.filter(|_| entry.is_done())
}

/// The place of a get, and of the finished write that it saw, which ended well before it began.
fn read_of_a_write(entries: &[Entry]) -> Option<(usize, usize)> {
    entries.iter().enumerate().find_map(|(at, get)| {
        let value = seen(get)?;
        let is_source = |write: &Entry| saved(write) == Some(value) && write.end + 1 < get.start;
        Some((at, entries.iter().position(is_source)?))
    })
}

/// The last get returns the latest value that was surely overwritten before it began.
fn stale_read(entries: &mut Vec<Entry>) -> Option<()> {
    let get = entries.iter().rposition(|entry| seen(entry).is_some())?;
    let before = |later: Entry| {
        entries.iter().rfind(|write| saved(write).is_some() && write.end < later.start).copied()
    };
    let old = before(before(entries[get])?)?;
    entries[get].action = Action::Get { found: saved(&old) };
    Some(())
}

/// A put is reported as saved between a write and a get that saw that write.
fn lost_write(entries: &mut Vec<Entry>) -> Option<()> {
    let (get, write) = read_of_a_write(entries)?;
    let (start, end) = (entries[write].end + 1, entries[get].start - 1);
    entries.push(Entry { action: Action::Put { value: UNUSED }, start, end, ..entries[get] });
    Some(())
}

/// One increment adds two. An increment of unknown outcome could explain that, so there is none.
fn doubled_update(entries: &mut Vec<Entry>) -> Option<()> {
    let increments = entries.iter().filter(|e| matches!(e.action, Action::Increment { .. }));
    let total = increments.clone().filter(|entry| entry.is_done()).count() as u64;
    if total == 0 || increments.clone().any(Entry::is_open) {
        return None;
    }
    for entry in entries {
        if let Action::Increment { result: Some(count) } | Action::Get { found: Some(count) } =
            &mut entry.action
        {
            *count += u64::from(*count > total / 2);
        }
    }
    Some(())
}

fn refused_write_seen(entries: &mut Vec<Entry>) -> Option<()> {
    let (_, write) = read_of_a_write(entries)?;
    entries[write].outcome = Outcome::NotApplied;
    Some(())
}

fn forged_value(entries: &mut Vec<Entry>) -> Option<()> {
    let (get, _) = read_of_a_write(entries)?;
    entries[get].action = Action::Get { found: Some(UNUSED) };
    Some(())
}
