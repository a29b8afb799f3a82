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

fn fingerprint(client: &Client, entry: &Whole) -> Result<Id> {
    Ok(client.id(digest::of_entry(entry)?))
}

impl FirstReading {
    pub(super) fn note(&mut self, client: &Client, entry: &Whole) -> Result<()> {
        self.0.push((fingerprint(client, entry)?, entry.deadline().unwrap_or(Micros::MAX)));
        Ok(())
    }

    /// Whether the source holds just the same, but for the keys that have expired. A key that can't be imported is new,
    /// unless the first reading `has_skipped` any.
    pub(super) fn still_holds(
        self,
        client: &Client,
        source: &mut Source,
        has_skipped: bool,
    ) -> Result<bool> {
        let Self(mut first) = self;
        first.sort_unstable();
        first.dedup_by_key(|(id, _)| *id);
        source.rewind();
        while let Some(page) = source.next(client)? {
            if !has_skipped && page.iter().any(Result::is_err) {
                return Ok(false);
            }
            for entry in page.into_iter().flatten() {
                let id = fingerprint(client, &entry)?;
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
