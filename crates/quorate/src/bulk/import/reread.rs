//! Finds out whether a Redis database was written while it was copied, by reading it again.

use anyhow::Result;
use quorate_client::Client;
use quorate_client::spooled::Whole;
use quorate_protocol::record::Id;
use quorate_protocol::time::{Micros, SECOND};

use super::redis::Source;
use crate::bulk::digest;

/// A key may have expired in the source this long before its deadline.
const SLACK: Micros = 2 * SECOND;

/// A fingerprint of each key that was read, and its deadline.
#[derive(Default)]
pub(super) struct FirstReading(Vec<(Id, Micros)>);

fn deadline_of(entry: &mut Whole) -> &mut Option<Micros> {
    match entry {
        Whole::InMemory(entry) => &mut entry.deadline,
        Whole::Spooled(list) => &mut list.deadline,
    }
}

/// A deadline that is worked out from a lifetime differs in each reading, so only its presence counts.
fn fingerprint(client: &Client, source: &Source, entry: &mut Whole) -> Result<Id> {
    let deadline = *deadline_of(entry);
    *deadline_of(entry) = deadline.map(|it| if source.tells_deadlines { it } else { 1 });
    let digest = digest::of_entry(entry);
    *deadline_of(entry) = deadline;
    Ok(client.id(digest?))
}

impl FirstReading {
    pub(super) fn note(
        &mut self,
        client: &Client,
        source: &Source,
        entry: &mut Whole,
    ) -> Result<()> {
        self.0.push((fingerprint(client, source, entry)?, entry.deadline().unwrap_or(Micros::MAX)));
        Ok(())
    }

    /// Whether the source holds just the same, but for the keys that have expired.
    pub(super) fn still_holds(self, client: &Client, source: &mut Source) -> Result<bool> {
        let Self(mut first) = self;
        first.sort_unstable();
        first.dedup_by_key(|(id, _)| *id);
        source.rewind();
        while let Some(page) = source.next(client)? {
            for mut entry in page.into_iter().flatten() {
                let id = fingerprint(client, source, &mut entry)?;
                let Ok(place) = first.binary_search_by_key(&id, |(id, _)| *id) else {
                    return Ok(false);
                };
                first[place].1 = 0;
            }
        }
        let last_lacking = first.iter().map(|(_, deadline)| *deadline).max().unwrap_or(0);
        Ok(last_lacking == 0 || last_lacking <= client.times([]).wait()?.later + SLACK)
    }
}
