//! Reads the keys of many entries, within the limits of the client and the replicas.

use std::iter;

use anyhow::{Context, Result};
use quorate_client::{Client, Content, Entry, Error, Running, Version};
use quorate_protocol::composite::MAX_BYTES;

use crate::bulk::digest::{self, Digest};

/// How many keys are read at once at first, and at most.
const FIRST_ROUND: usize = 16;
const MAX_ROUND: usize = 2048;

const READ_FAILED: &str = "can't read what the namespace holds; run the command again to go on";

/// What a key held when it was read.
#[derive(Clone, Copy)]
pub(super) enum Held {
    Absent(Version),
    Value(Version, Digest),
    Unreadable,
}

impl Held {
    pub(super) fn version(self) -> Option<Version> {
        match self {
            Self::Absent(version) | Self::Value(version, _) => Some(version),
            Self::Unreadable => None,
        }
    }

    pub(super) fn digest(self) -> Option<Digest> {
        if let Self::Value(_, digest) = self { Some(digest) } else { None }
    }

    fn of(name: &[u8], read: Result<(Option<Content>, Version), Error>) -> Result<Self> {
        let (content, version) = match read {
            Err(error) if error.reason().is_unreadable_record() => return Ok(Self::Unreadable),
            read => read.context(READ_FAILED)?,
        };
        let Some(content) = content else { return Ok(Self::Absent(version)) };
        Ok(Self::Value(version, digest::of(name, content.borrowed())))
    }
}

/// What each entry's key holds now.
pub(super) fn read_all(client: &Client, mut entries: &[Entry]) -> Result<Vec<Held>> {
    let mut size = FIRST_ROUND;
    let rounds = iter::from_fn(move || {
        let round = entries.split_off(..size.min(entries.len())).filter(|r| !r.is_empty())?;
        let reads = Vec::from_iter(round.iter().map(|entry| client.get_whole(&entry.name)));
        let reads = Vec::from_iter(reads.into_iter().map(Running::wait));
        let values = reads.iter().flatten().filter_map(|(content, _)| content.as_ref());
        let largest = values.map(|content| content.bytes.len()).max().unwrap_or(0);
        let served = reads.iter().filter(|read| !is_refused(read)).count();
        size = if served < size { served } else { 2 * size };
        size = size.min(MAX_BYTES / largest.max(1)).clamp(1, MAX_ROUND);
        Some(round.iter().zip(reads))
    });
    let describe = |(Entry { name, .. }, read): (&Entry, _)| {
        // The round may have been too large. Nothing else is in flight now.
        Held::of(name, if is_refused(&read) { client.get_whole(name).wait() } else { read })
    };
    rounds.flatten().map(describe).collect()
}

fn is_refused(read: &Result<(Option<Content>, Version), Error>) -> bool {
    read.as_ref().is_err_and(Error::is_retryable)
}
