//! Compares entries with what a namespace holds now, so that no import takes its earlier runs on trust.

use anyhow::Result;
use quorate_client::{Client, Content, Entry};
use quorate_protocol::client::CLOCK_TOLERANCE;
use quorate_protocol::time::Now;

use super::reads::read_each;

/// What a namespace holds under an entry's name.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Found {
    /// The entry, or nothing if the entry has expired.
    Same,
    Different,
    Absent,
}

/// Each entry, in order, and what its key holds.
pub(super) fn compare<'a>(
    client: &Client,
    entries: &'a [Entry],
) -> impl Iterator<Item = Result<(&'a Entry, Found)>> {
    let mut is_clock_checked = false;
    read_each::<Option<Content>>(client, entries).map(move |read| {
        let (entry, held) = read?;
        let has_expired =
            || entry.deadline.is_some_and(|at| at <= Now::read().wall + CLOCK_TOLERANCE);
        let found = match held {
            Some(None) if has_expired() => {
                // This fails if the machine's clock is far from the replicas'.
                if !std::mem::replace(&mut is_clock_checked, true) {
                    client.times(&entry.name).wait()?;
                }
                Found::Same
            }
            Some(None) => Found::Absent,
            Some(Some(held)) if held.bytes == entry.value && held.deadline == entry.deadline => {
                Found::Same
            }
            _ => Found::Different,
        };
        Ok((entry, found))
    })
}
