//! Keeps independent gets of several keys from showing half of a transaction.
//!
//! A key is read again whenever another shows a different mark that had not been seen before the
//! key's get began. A rotation may drop a deleted key with its mark, so the same goes for a later
//! generation. Keys that no transaction has written need no second get.
//!
//! Expiry keeps a key's mark. So a key with a deadline is also read again after another is found absent.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::TryFutureExt;

use super::snapshot::{OPTIMISTIC_PASSES, back_off, get_all, read_locked};
use crate::client::Success;
use crate::composite::MAX_BYTES;
use crate::composite::executor::{Handle, all};
use crate::composite::resolve::{self, Seen};
use crate::envelope::{self, Content, Nonce};
use crate::error::Error;
use crate::record::Version;
use crate::rotation::FIRST_GENERATION;
use crate::time::Micros;

/// The most keys that it locks.
const MAX_LOCKED: usize = 8192;

/// What a read shows of a transaction's keys that may expire together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
enum Life {
    /// No transaction wrote the key, or it has no deadline.
    Unaffected,
    /// The key is absent, and may have expired.
    Ended,
    Until(Micros),
}

impl Life {
    fn new<B>(mark: Option<Nonce>, content: Option<&Content<B>>) -> Self {
        match (mark, content) {
            (None, _) => Self::Unaffected,
            (_, None) => Self::Ended,
            (_, Some(content)) => content.deadline.map_or(Self::Unaffected, Self::Until),
        }
    }

    fn may_end(self) -> bool {
        matches!(self, Self::Until(_))
    }
}

/// What a get's result shows of the transactions before it, and how much it read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct Provenance {
    mark: Option<Nonce>,
    generation: u32,
    life: Life,
    bytes_read: u32,
}

impl Provenance {
    /// That of a get's result.
    pub fn of(success: &Success) -> Self {
        let envelope = success.found.as_deref().and_then(envelope::unless_plain);
        let (mark, content) = envelope.map_or((None, None), |it| (it.mark, it.content));
        let bytes_read = success.bytes_read() as u32;
        Self { bytes_read, ..Self::new(mark, success.version, Life::new(mark, content.as_ref())) }
    }

    /// The length of the longest record that the get read. A key that has expired shows none of it.
    pub fn bytes_read(&self) -> usize {
        self.bytes_read as usize
    }

    fn of_seen(seen: &Seen) -> Self {
        Self::new(seen.mark, seen.version, Life::new(seen.mark, seen.content.as_ref()))
    }

    fn new(mark: Option<Nonce>, version: Option<Version>, life: Life) -> Self {
        let generation = version.unwrap_or_default().generation.max(FIRST_GENERATION);
        Self { mark, generation, life, bytes_read: 0 }
    }
}

/// Whether gets with these results need [mending](crate::composite::Spawner::mend_torn_reads).
pub fn may_be_torn(results: impl IntoIterator<Item = Provenance>) -> bool {
    let (mut first, mut has_ended, mut may_end) = (None, false, false);
    results.into_iter().any(|Provenance { mark, generation, life, .. }| {
        has_ended |= life == Life::Ended;
        may_end |= life.may_end();
        *first.get_or_insert((mark, generation)) != (mark, generation) || has_ended && may_end
    })
}

struct Key {
    name: Vec<u8>,
    provenance: Provenance,
    /// The latest result, once it has been read again.
    seen: Option<Seen>,
    is_stale: bool,
    /// Whether it has shown a new mark in a later pass. A writer reads all such keys under locks.
    is_hot: bool,
}

/// What a mend keeps of each value.
#[derive(Clone, Copy)]
pub(super) enum Keep<'a> {
    Value,
    /// It expects values of these lengths, reads [`MAX_BYTES`] of them at once, and drops each as it comes.
    Presence(&'a BTreeMap<Vec<u8>, usize>),
}

async fn read(handle: &Handle, mut names: &[Vec<u8>], keep: Keep<'_>) -> Result<Vec<Seen>, Error> {
    let Keep::Presence(sizes) = keep else { return get_all(handle, names).await };
    let emptied = |mut seen: Seen| {
        seen.content.iter_mut().for_each(|content| content.bytes = Vec::new());
        seen
    };
    let mut seen = Vec::with_capacity(names.len());
    while !names.is_empty() {
        let mut bytes = 0;
        let fitting = names.iter().take_while(|name| {
            bytes += sizes.get(*name).unwrap_or(&0);
            bytes <= MAX_BYTES
        });
        let batch;
        (batch, names) = names.split_at(fitting.count().max(1));
        seen.extend(
            all(batch.iter().map(|name| resolve::get(handle, name).map_ok(emptied))).await?,
        );
    }
    Ok(seen)
}

/// Whether each key is present.
pub(super) async fn presence(
    handle: Handle,
    names: Vec<Vec<u8>>,
    sizes: BTreeMap<Vec<u8>, usize>,
) -> Result<Vec<bool>, Error> {
    let keep = Keep::Presence(&sizes);
    let first = read(&handle, &names, keep).await?;
    let reads = names.into_iter().zip(first.iter().map(Provenance::of_seen)).collect();
    let later = mend(handle, reads, keep).await?;
    let last = first.into_iter().zip(later).map(|(first, later)| later.unwrap_or(first));
    Ok(last.map(|seen| seen.content.is_some()).collect())
}

/// Gives each key's later result, or `None` if its first one stands.
pub(super) async fn mend(
    handle: Handle,
    reads: Vec<(Vec<u8>, Provenance)>,
    keep: Keep<'_>,
) -> Result<Vec<Option<Seen>>, Error> {
    let key =
        |(name, provenance)| Key { name, provenance, seen: None, is_stale: false, is_hot: false };
    let mut keys = Vec::from_iter(reads.into_iter().map(key));
    let (mut marks, mut generation, mut were_locked) = (BTreeSet::new(), 0, false);
    let mut absences = BTreeSet::new();
    for pass in 0.. {
        let shown = keys.iter().filter_map(|key| key.provenance.mark);
        let new_marks = BTreeSet::from_iter(shown.filter(|&mark| marks.insert(mark)));
        let latest = keys.iter().map(|key| key.provenance.generation).max().unwrap_or(0);
        let absent = keys.iter().enumerate().filter(|(_, key)| key.provenance.life == Life::Ended);
        let known = absences.len();
        absences.extend(absent.map(|(index, key)| (index, key.provenance.mark)));
        for key in keys.iter_mut().filter(|key| !(were_locked && key.is_hot)) {
            let own = key.provenance.mark.filter(|mark| new_marks.contains(mark));
            key.is_stale |= new_marks.len() > usize::from(own.is_some());
            key.is_stale |= latest > generation && latest > key.provenance.generation;
            key.is_stale |= absences.len() > known && key.provenance.life.may_end();
            key.is_hot |= pass > 0 && own.is_some();
        }
        generation = generation.max(latest);
        if !keys.iter().any(|key| key.is_stale) {
            break;
        }

        let hot = || keys.iter().filter(|key| key.is_hot);
        let is_starving = pass >= OPTIMISTIC_PASSES && hot().any(|key| key.is_stale);
        were_locked =
            is_starving && handle.may_write() && (2..=MAX_LOCKED).contains(&hot().count());
        if is_starving && !were_locked {
            back_off(&handle, pass).await?;
        }
        let is_next = |key: &&mut Key| if were_locked { key.is_hot } else { key.is_stale };
        let mut next = Vec::from_iter(keys.iter_mut().filter(is_next));
        let names = Vec::from_iter(next.iter().map(|key| key.name.clone()));
        let results = match were_locked {
            true => read_locked(&handle, &names).await?,
            false => read(&handle, &names, keep).await?,
        };
        for (key, seen) in next.iter_mut().zip(results) {
            key.provenance = Provenance::of_seen(&seen);
            (key.seen, key.is_stale) = (Some(seen), false);
        }
    }
    Ok(keys.into_iter().map(|key| key.seen).collect())
}
