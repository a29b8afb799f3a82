//! Searches for a serial order of a history that respects real time. It knows nothing of the protocol.
//!
//! All keys share one clock. Each call takes effect at one time, which never falls along the order, and finds exactly
//! the values whose deadlines are later. A call that a saved write has settled comes before that write, or nowhere.

use std::collections::BTreeSet;

use super::history::Call;
use crate::protocol::envelope::Content;
use crate::protocol::{MAX_KEYS, Outcome};
use crate::sim::Time;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Slot {
    content: Option<Content>,
    /// A bit for each `WATCH` since the key last changed.
    watches: u128,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Store {
    clock: Time,
    slots: [Slot; MAX_KEYS],
}

pub fn has_order(calls: &[Call]) -> bool {
    let matters = |call: &Call| {
        call.outcome == Outcome::Applied
            || call.outcome == Outcome::Unknown && !call.writes.is_empty()
    };
    let possible = calls.iter().enumerate().filter(|(_, call)| matters(call));
    search(
        calls,
        possible.map(|(index, _)| 1 << index).sum(),
        &Store::default(),
        &mut BTreeSet::new(),
    )
}

fn search(
    calls: &[Call],
    unplaced: u128,
    store: &Store,
    failed: &mut BTreeSet<(u128, Store)>,
) -> bool {
    let left = || calls.iter().enumerate().filter(|(index, _)| unplaced >> index & 1 == 1);
    let latest = left().map(|(_, call)| call.end).min().unwrap_or(Time::MAX);
    if latest == Time::MAX {
        return true;
    }
    if failed.contains(&(unplaced, *store)) {
        return false;
    }
    let is_found = left().filter(|(_, call)| call.start < latest).any(|(index, call)| {
        let Some(next) = apply(*store, index, call, latest) else { return false };
        let fenced = || left().filter(|(_, earlier)| call.fences(earlier));
        let ended = fenced().fold(1u128 << index, |ended, (index, _)| ended | 1 << index);
        fenced().all(|(_, earlier)| earlier.outcome != Outcome::Applied)
            && search(calls, unplaced & !ended, &next, failed)
    });
    if !is_found {
        failed.insert((unplaced, *store));
    }
    is_found
}

/// The store after a call that takes effect by `latest`, if it could have given that call's answers.
fn apply(mut store: Store, index: usize, call: &Call, latest: Time) -> Option<Store> {
    let Store { clock, slots } = &mut store;
    let mut before = latest;
    *clock = call.start.max(*clock);
    for &(key, found) in &call.reads {
        let deadline = slots[key].content.and_then(|content| content.deadline).unwrap_or(Time::MAX);
        if found == slots[key].content {
            before = before.min(deadline);
        } else if found.is_none() {
            *clock = deadline.max(*clock);
            slots[key] = Slot::default();
        } else {
            return None;
        }
        slots[key].watches |= u128::from(call.is_watch) << index;
    }
    if *clock >= before
        || slots.iter().fold(call.watches, |broken, slot| broken & !slot.watches) != 0
    {
        return None;
    }
    for &(key, content) in &call.writes {
        slots[key] = Slot { content, watches: 0 };
    }
    Some(store)
}
