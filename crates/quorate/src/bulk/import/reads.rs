//! Reads the keys of many entries, within the limits of the client and the replicas.

use std::iter;

use anyhow::{Context, Result};
use quorate_client::{Client, Content, Entry, Pending, Versioned};
use quorate_protocol::composite::MAX_BYTES;

/// How many keys are read at once at first, and at most.
const FIRST_ROUND: usize = 16;
const MAX_ROUND: usize = 2048;

/// What a read of a key gives.
pub(super) trait Read: Sized {
    fn start(client: &Client, name: &[u8]) -> Pending<Self>;
    fn bytes(&self) -> usize;
}

impl Read for Option<Content> {
    fn start(client: &Client, name: &[u8]) -> Pending<Self> {
        client.get_content(name)
    }

    fn bytes(&self) -> usize {
        self.as_ref().map_or(0, |content| content.bytes.len())
    }
}

impl Read for Versioned {
    fn start(client: &Client, name: &[u8]) -> Pending<Self> {
        client.get_versioned(name)
    }

    fn bytes(&self) -> usize {
        self.value.as_ref().map_or(0, Vec::len)
    }
}

/// Each entry, in order, with what its key holds. That is `None` if its record is unreadable.
pub(super) fn read_each<'a, T: Read>(
    client: &Client,
    mut entries: &'a [Entry],
) -> impl Iterator<Item = Result<(&'a Entry, Option<T>)>> {
    let mut size = FIRST_ROUND;
    let rounds = iter::from_fn(move || {
        let round = entries.split_off(..size.min(entries.len())).filter(|r| !r.is_empty())?;
        let reads = Vec::from_iter(round.iter().map(|entry| T::start(client, &entry.name)));
        let reads = Vec::from_iter(reads.into_iter().map(Pending::wait));
        let largest = reads.iter().flatten().map(T::bytes).max().unwrap_or(0);
        let served = reads.iter().filter(|read| !is_refused(read)).count();
        size = if served < size { served } else { 2 * size };
        size = size.min(MAX_BYTES / largest.max(1)).clamp(1, MAX_ROUND);
        Some(round.iter().zip(reads))
    });
    rounds.flatten().map(|(entry, read)| {
        // The round may have been too large. Nothing else is in flight now.
        let read = if is_refused(&read) { T::start(client, &entry.name).wait() } else { read };
        match read {
            Err(error) if error.reason().is_unreadable_record() => Ok((entry, None)),
            read => Ok((entry, Some(read.context(READ_FAILED)?))),
        }
    })
}

const READ_FAILED: &str = "can't read what the namespace holds; run the command again to go on";

fn is_refused<T>(read: &Result<T, quorate_client::Error>) -> bool {
    read.as_ref().is_err_and(quorate_client::Error::is_retryable)
}
