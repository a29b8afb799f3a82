//! Keys that are only read and incremented.

use foldhash::HashSet;

use super::{Action, Entry, Fault, Violation};

/// Rewrites increments, sorted by start, as updates from one count to the next.
///
/// Each count up to the highest seen that no increment returned must come from one whose result was
/// lost. Those have no deadline, so it is never wrong to give the lowest count to the earliest.
pub(super) fn as_updates(entries: &[Entry]) -> Result<Vec<Entry>, Violation> {
    let count = |entry: &Entry| match entry.action {
        Action::Get { found: count } | Action::Increment { result: count } if entry.is_done() => {
            count
        }
        _ => None,
    };
    let Some(highest) = entries.iter().max_by_key(|entry| count(entry)) else { return Ok(vec![]) };
    let returned: HashSet<u64> =
        entries.iter().filter(|entry| entry.action.is_write()).filter_map(count).collect();
    let mut gaps = (1..=count(highest).unwrap_or(0)).filter(|count| !returned.contains(count));

    let mut updates = Vec::with_capacity(entries.len());
    for entry in entries {
        if !entry.action.is_write() {
            updates.push(*entry);
        } else if let Some(count) = count(entry).or_else(|| gaps.next()) {
            let before =
                count.checked_sub(1).ok_or_else(|| Violation::new(Fault::Order, [entry]))?;
            let read = Some(before).filter(|&before| before > 0);
            updates.push(Entry { action: Action::Update { read, wrote: Some(count) }, ..*entry });
        }
    }
    match gaps.next() {
        Some(_) => Err(Violation::new(Fault::Overcounted, [highest])),
        None => Ok(updates),
    }
}
