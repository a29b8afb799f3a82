//! Compares entries with what a namespace holds now, so that no job takes its earlier runs on trust.

use std::iter;

use anyhow::{Context, Result};
use quorate_client::{Client, Entry, ErrorKind, Pending};

/// How many entries are read at a time, and about how many bytes.
const CHUNK: usize = 2048;
const CHUNK_BYTES: usize = 16 << 20;

/// What a namespace holds under an entry's name.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Found {
    Same,
    Different,
    Absent,
}

/// Each entry's name, in order, and what it holds.
pub(super) fn compare(
    client: &Client,
    mut entries: impl Iterator<Item = Result<Entry>>,
) -> impl Iterator<Item = Result<(Vec<u8>, Found)>> {
    let mut compared = Vec::new().into_iter();
    iter::from_fn(move || {
        if compared.len() == 0 {
            match compare_chunk(client, &mut entries) {
                Ok(chunk) => compared = chunk.into_iter(),
                Err(error) => return Some(Err(error)),
            }
        }
        compared.next().map(Ok)
    })
}

fn compare_chunk(
    client: &Client,
    entries: &mut impl Iterator<Item = Result<Entry>>,
) -> Result<Vec<(Vec<u8>, Found)>> {
    let (mut chunk, mut bytes) = (Vec::new(), 0);
    while chunk.len() < CHUNK
        && bytes < CHUNK_BYTES
        && let Some(entry) = entries.next().transpose()?
    {
        bytes += entry.value.len();
        chunk.push(entry);
    }
    let reads = Vec::from_iter(chunk.iter().map(|entry| client.get_content(&entry.name)));
    let judge = |(Entry { name, value, deadline }, read): (_, Pending<_>)| {
        // A client with small limits refuses a part of so many reads.
        let read = read.wait().or_else(|error| match error.kind() {
            ErrorKind::Overloaded => client.get_content(&name).wait(),
            _ => Err(error),
        });
        match read {
            Ok(None) => Ok((name, Found::Absent)),
            Ok(Some(held)) if held.bytes == value && held.deadline == deadline => {
                Ok((name, Found::Same))
            }
            Err(error) if !error.reason().is_unreadable_record() => Err(error),
            Ok(Some(_)) | Err(_) => Ok((name, Found::Different)),
        }
    };
    let compared = chunk.into_iter().zip(reads).map(judge).collect::<Result<_, _>>();
    compared.context("can't read what the namespace holds; run the command again to go on")
}
