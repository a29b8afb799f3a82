//! The O(n log n) test.
//!
//! When each value is written once, every read names its write. A put, the updates chained after
//! it, and all their reads then form a *block*: they must be adjacent in any linearization, in a
//! known order. One block must precede another if any of its operations ends before one of the
//! other's starts, and the history is linearizable unless two blocks must each precede the other.
//! This is Gibbons and Korach's zone test, with blocks in place of single writes.
//!
//! A state written more than once, such as "absent" after a delete, is *ambiguous*. The test ignores
//! that it was read, so a failure is still real, but a pass is not final.

use foldhash::{HashMap, HashSet};

use super::{Action, Entry, Fault, Value, Verdict, Violation};

type State = Option<Value>;

/// The operations that involve one state.
#[derive(Default)]
struct Uses<'a> {
    writer: Option<&'a Entry>,
    ambiguous: bool,
    gets: Vec<&'a Entry>,
    update: Option<&'a Entry>,
}

/// The two operations of a block that constrain other blocks.
#[derive(Clone, Copy)]
struct Zone<'a> {
    first_end: &'a Entry,
    last_start: &'a Entry,
}

pub(super) fn check(entries: &[Entry]) -> Result<Verdict, Violation> {
    let mut states: HashMap<State, Uses> = HashMap::default();
    states.entry(None).or_default();
    for entry in entries {
        if let Some(state) = entry.action.writes() {
            let uses = states.entry(state).or_default();
            uses.ambiguous |= uses.writer.replace(entry).is_some() || state.is_none();
        }
    }
    let exact = !states.values().any(|uses| uses.ambiguous)
        && !entries.iter().any(|entry| matches!(entry.action, Action::Mismatch { .. }));

    let (heads, mut unplaced) = link(entries, &mut states)?;
    let mut zones = Vec::with_capacity(heads.len());
    for head in heads {
        zones.extend(walk(Some(head), &states, &mut unplaced)?);
    }
    let initial = walk(None, &states, &mut unplaced)?;
    if !unplaced.is_empty() {
        // Updates that follow each other in a ring.
        let ring = entries.iter().filter(|&entry| unplaced.contains(&std::ptr::from_ref(entry)));
        return Err(Violation::new(Fault::Order, ring.take(4)));
    }
    order(initial, zones)?;
    Ok(if exact { Verdict::Linearizable } else { Verdict::Undecided })
}

type Unplaced = HashSet<*const Entry>;

/// Attaches each operation that took effect to the state that it read. Returns the writes that
/// start blocks, and the updates that continue them. An open write counts only if it was seen.
fn link<'a>(
    entries: &'a [Entry],
    states: &mut HashMap<State, Uses<'a>>,
) -> Result<(Vec<&'a Entry>, Unplaced), Violation> {
    let mut effective: Vec<&Entry> = entries.iter().filter(|entry| entry.is_done()).collect();
    let (mut heads, mut updates) = (Vec::new(), Unplaced::default());
    while let Some(entry) = effective.pop() {
        let source = match entry.action.reads().map(|state| states.get_mut(&state)) {
            Some(None) => return Err(Violation::new(Fault::Unwritten, [entry])),
            source => source.flatten().filter(|uses| !uses.ambiguous),
        };
        let Some(source) = source else {
            heads.extend(entry.action.is_write().then_some(entry));
            continue;
        };
        if source.gets.is_empty() && source.update.is_none() {
            effective.extend(source.writer.filter(|writer| writer.is_open()));
        }
        if !entry.action.is_write() {
            source.gets.push(entry);
        } else if let Some(rival) = source.update.replace(entry) {
            return Err(Violation::new(Fault::Forked, [rival, entry]));
        } else {
            updates.insert(entry);
        }
    }
    Ok((heads, updates))
}

/// Checks the order inside the block that starts at `write`, or at the initial state.
fn walk<'a>(
    mut write: Option<&'a Entry>,
    states: &HashMap<State, Uses<'a>>,
    unplaced: &mut Unplaced,
) -> Result<Option<Zone<'a>>, Violation> {
    let mut zone = None;
    loop {
        append(&mut zone, write.as_slice())?;
        let uses = &states[&write.and_then(|write| write.action.writes()).flatten()];
        append(&mut zone, &uses.gets)?;
        let Some(update) = uses.update else { return Ok(zone) };
        unplaced.remove(&std::ptr::from_ref(update));
        write = Some(update);
    }
}

/// Adds operations that follow all of a block so far, in any order among themselves.
fn append<'a>(zone: &mut Option<Zone<'a>>, stage: &[&'a Entry]) -> Result<(), Violation> {
    let before = zone.map(|zone| zone.last_start);
    for &entry in stage {
        if let Some(before) = before.filter(|before| entry.deadline() < before.start) {
            return Err(Violation::new(Fault::Order, [before, entry]));
        }
        let zone = zone.get_or_insert(Zone { first_end: entry, last_start: entry });
        if entry.deadline() < zone.first_end.deadline() {
            zone.first_end = entry;
        }
        if entry.start > zone.last_start.start {
            zone.last_start = entry;
        }
    }
    Ok(())
}

/// Looks for two blocks that must each precede the other.
fn order(initial: Option<Zone>, mut zones: Vec<Zone>) -> Result<(), Violation> {
    let precedes = |a: &Zone, b: &Zone| a.first_end.deadline() < b.last_start.start;
    zones.sort_unstable_by_key(|zone| zone.first_end.deadline());
    if let (Some(first), Some(initial)) = (zones.first(), initial)
        && precedes(first, &initial)
    {
        return Err(Violation::new(Fault::Order, [first.first_end, initial.last_start]));
    }
    // `latest[i]` is the zone among `zones[..=i]` with the latest start.
    let mut latest: Vec<Zone> = Vec::with_capacity(zones.len());
    for (index, zone) in zones.iter().enumerate() {
        let earlier = zones[..index].partition_point(|other| precedes(other, zone));
        if let Some(other) = latest[..earlier].last().filter(|other| precedes(zone, other)) {
            let witnesses = [other.first_end, other.last_start, zone.first_end, zone.last_start];
            return Err(Violation::new(Fault::Order, witnesses));
        }
        let later = latest.last().filter(|other| other.last_start.start > zone.last_start.start);
        latest.push(*later.unwrap_or(zone));
    }
    Ok(())
}
