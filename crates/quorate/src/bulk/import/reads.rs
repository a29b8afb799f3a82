//! Reads the keys of many entries, within the limits of the client and the replicas.

use anyhow::{Context, Result};
use quorate_client::spooled::Whole;
use quorate_client::{Client, Error, Version};
use quorate_engine::composite::MAX_BYTES;

use crate::bulk::digest::{self, Digest};

/// How many keys are read at once at first, and at most.
const FIRST_ROUND: usize = 16;
const MAX_ROUND: usize = 2048;

const READ_FAILED: &str = "can't read what the namespace holds; run the command again to go on";

/// What a key held when it was read.
#[derive(Clone, Copy)]
pub(super) enum Held {
    Absent(Version),
    Value { version: Version, digest: Digest },
    Unreadable,
}

impl Held {
    pub(super) fn version(self) -> Option<Version> {
        match self {
            Self::Absent(version) | Self::Value { version, .. } => Some(version),
            Self::Unreadable => None,
        }
    }

    pub(super) fn digest(self) -> Option<Digest> {
        if let Self::Value { digest, .. } = self { Some(digest) } else { None }
    }

    fn of(read: Result<(Option<Whole>, Version), Error>) -> Result<Self> {
        let (entry, version) = match read {
            Err(error) if error.reason().is_unreadable_record() => return Ok(Self::Unreadable),
            read => read.context(READ_FAILED)?,
        };
        let Some(entry) = entry else { return Ok(Self::Absent(version)) };
        Ok(Self::Value { version, digest: digest::of_entry(&entry)? })
    }
}

/// What each entry's key holds now.
pub(super) fn read_all(client: &Client, entries: &[Whole]) -> Result<Vec<Held>> {
    read_keys(client, &Vec::from_iter(entries.iter().map(Whole::name)))
}

pub(super) fn read_keys(client: &Client, mut names: &[&[u8]]) -> Result<Vec<Held>> {
    let (mut size, mut all) = (FIRST_ROUND, Vec::with_capacity(names.len()));
    let get = |name: &&[u8]| client.get_versioned_content(name);
    while let Some(round @ [_, ..]) = names.split_off(..size.min(names.len())) {
        let reads = Vec::from_iter(round.iter().map(get));
        let reads = Vec::from_iter(reads.into_iter().map(|read| read.wait()));
        let values = reads.iter().flatten().filter_map(|(content, _)| content.as_ref());
        let largest = values.map(|content| content.bytes.len()).max().unwrap_or(0);
        let served = reads.iter().filter(|read| !is_refused(read)).count();
        size = if served < size { served } else { 2 * size };
        size = size.min(MAX_BYTES / largest.max(1)).clamp(1, MAX_ROUND);

        let (mut heads, mut places) = (Vec::new(), Vec::new());
        for (name, read) in round.iter().zip(reads) {
            // The round may have been too large. Nothing else is in flight now.
            let read = if is_refused(&read) { get(name).wait() } else { read };
            let read = read.map(|(content, version)| {
                let held = content.map(|it| Whole::of_content(name.to_vec(), it));
                let for_later = |head| {
                    heads.push(head);
                    places.push((all.len(), version));
                    None
                };
                (held.transpose().unwrap_or_else(for_later), version)
            });
            all.push(Held::of(read)?);
        }
        for (index, mut read) in client.read_lists(&heads).enumerate() {
            if is_refused(&read) {
                read = client.read_lists(&heads[index..=index]).next().expect("there is one");
            }
            let (place, version) = places[index];
            all[place] = Held::of(read.map(|list| (list, version)))?;
        }
    }
    Ok(all)
}

fn is_refused<T>(read: &Result<T, Error>) -> bool {
    read.as_ref().is_err_and(Error::is_retryable)
}
