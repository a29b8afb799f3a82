//! Reads of several keys at one instant.
//!
//! Keys whose versions are the same in two passes all held their contents between the passes. Keys that
//! have changed are read at one instant by themselves, and the next pass shows that the rest held still
//! around it. So a few hot keys among many cost a few more reads, and only they are ever locked.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::{FutureExt, TryFutureExt, future};

use super::scheduler::{self, Claim, Turn};
use super::{Declared, MAX_TRANSACTION_KEYS};
use crate::client::Success;
use crate::composite::MAX_BYTES;
use crate::composite::executor::{Handle, all};
use crate::composite::held::Held;
use crate::composite::resolve::{self, Seen};
use crate::error::Error;
use crate::record::Version;

/// After this many passes that differ from the one before, a writer locks the keys.
pub(super) const OPTIMISTIC_PASSES: u32 = 2;
/// Keys that have changed are read by themselves if they are at most one in this many.
const FEW: usize = 16;

/// Which record a get has found, and how much it read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Provenance {
    version: Option<Version>,
    bytes_read: u32,
}

impl Provenance {
    /// That of a get's result.
    pub fn of(success: &Success) -> Self {
        Self { version: success.version, bytes_read: success.bytes_read() as u32 }
    }

    /// The length of the longest record that the get read. A key that has expired shows none of it.
    pub fn bytes_read(&self) -> usize {
        self.bytes_read as usize
    }
}

/// What a snapshot gives of each value.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Keep {
    /// All of it.
    Value,
    /// No byte. It reads [`MAX_BYTES`] at once, by the sizes that the first gets found.
    Presence,
}

pub(super) async fn get_all(handle: &Handle, names: &[Vec<u8>]) -> Result<Vec<Seen>, Error> {
    let held = Held::new(handle.max_held);
    let get = async |name: &Vec<u8>| {
        let seen = resolve::get(handle, name).await?;
        held.add(&seen, handle.now().wall).map(|()| seen)
    };
    held.in_waves(names.iter().map(get)).await
}

/// The keys that changed between two passes. If none did, all held their contents at one instant.
pub(super) fn changed<'a, 'b>(
    names: &'a [Vec<u8>],
    first: impl IntoIterator<Item = &'b Seen>,
    second: &[Seen],
) -> BTreeSet<&'a Vec<u8>> {
    let passes = names.iter().zip(first.into_iter().zip(second));
    passes.filter(|(_, (first, second))| has_changed(first, second)).map(|it| it.0).collect()
}

/// Equal contents would not show that a key has held still, since a transfer may have been made and
/// reversed. Expiry changes the version too.
fn has_changed(first: &Seen, second: &Seen) -> bool {
    first.version != second.version
}

/// Whether the second of three passes is a snapshot, given the keys that changed `before` and `after`
/// it. One key may have, since the others held their contents when it was read.
pub(super) fn is_between<T: Ord>(before: &BTreeSet<T>, after: &BTreeSet<T>) -> bool {
    before.union(after).count() <= 1
}

/// Waits a little longer before each pass, for a reader that can do nothing else about writers.
pub(super) async fn back_off(handle: &Handle, passes: u32) -> Result<(), Error> {
    let longest = handle.with(|it| it.statuses.patience()) >> 10u32.saturating_sub(passes).max(4);
    handle.pause(handle.random() % (longest + 1)).await
}

pub(super) async fn snapshot(handle: &Handle, names: &[Vec<u8>]) -> Result<Vec<Seen>, Error> {
    let seen = get_all(handle, names).await?;
    if names.len() <= 1 {
        return Ok(seen);
    }
    Passes { handle, names, keep: Keep::Value, sizes: Vec::new(), seen }.finish().await
}

/// A snapshot whose first pass has been made, by gets that have all ended.
pub(super) async fn after_gets(
    handle: &Handle,
    gets: Vec<(Vec<u8>, Provenance)>,
    keep: Keep,
) -> Result<Vec<Seen>, Error> {
    let first = |(name, it): (_, Provenance)| {
        (name, it.bytes_read(), Seen { version: it.version, ..Seen::default() })
    };
    let (names, sizes, seen): (Vec<_>, _, _) = gets.into_iter().map(first).collect();
    Passes { handle, names: &names, keep, sizes, seen }.finish().await
}

/// The passes after the first. They name each key by its place.
struct Passes<'a> {
    handle: &'a Handle,
    names: &'a [Vec<u8>],
    keep: Keep,
    /// Needed for [`Keep::Presence`].
    sizes: Vec<usize>,
    /// Each key's last read.
    seen: Vec<Seen>,
}

impl Passes<'_> {
    async fn finish(mut self) -> Result<Vec<Seen>, Error> {
        self.align(&Vec::from_iter(0..self.names.len())).await?;
        Ok(self.seen)
    }

    /// Reads `keys` until their last reads show one instant, which comes after every earlier read.
    async fn align(&mut self, keys: &[usize]) -> Result<(), Error> {
        let (mut still, mut moving) = (keys.to_vec(), Vec::new());
        for pass in 0.. {
            let again = self.read(&still).await?;
            let changed = self.replace(&still, again);
            if changed.is_empty() {
                break;
            }
            if pass >= OPTIMISTIC_PASSES && self.may_lock(keys) {
                let locked = read_locked(self.handle, &self.names_of(keys)).await?;
                self.replace(keys, locked);
                break;
            }
            moving.extend(still.extract_if(.., |key| changed.contains(key)));
            if moving.len() <= 1 {
                // Its last read lies between two passes over the others.
            } else if moving.len() * FEW <= keys.len() {
                Box::pin(self.align(&moving)).await?;
            } else {
                still.append(&mut moving);
                back_off(self.handle, pass).await?;
            }
        }
        Ok(())
    }

    fn names_of(&self, keys: &[usize]) -> Vec<Vec<u8>> {
        keys.iter().map(|&key| self.names[key].clone()).collect()
    }

    /// How many of the first `keys` it may hold at once.
    fn fitting(&self, keys: &[usize]) -> usize {
        let mut bytes = 0;
        let fits = |&&key: &&usize| {
            bytes += self.sizes[key];
            bytes <= MAX_BYTES
        };
        if self.keep == Keep::Value { keys.len() } else { keys.iter().take_while(fits).count() }
    }

    fn may_lock(&self, keys: &[usize]) -> bool {
        self.handle.may_write() && keys.len() <= MAX_TRANSACTION_KEYS.min(self.fitting(keys))
    }

    async fn read(&self, mut keys: &[usize]) -> Result<Vec<Seen>, Error> {
        if self.keep == Keep::Value {
            return get_all(self.handle, &self.names_of(keys)).await;
        }
        let mut seen = Vec::with_capacity(keys.len());
        while !keys.is_empty() {
            let batch;
            (batch, keys) = keys.split_at(self.fitting(keys).max(1));
            let get = |&key: &usize| {
                resolve::get(self.handle, &self.names[key]).map_ok(|seen| self.kept(seen))
            };
            seen.extend(all(batch.iter().map(get)).await?);
        }
        Ok(seen)
    }

    fn kept(&self, mut seen: Seen) -> Seen {
        if let (Keep::Presence, Some(content)) = (self.keep, &mut seen.content) {
            content.bytes = Vec::new();
        }
        seen
    }

    /// Takes in later reads, and gives the keys that have changed.
    fn replace(&mut self, keys: &[usize], reads: Vec<Seen>) -> BTreeSet<usize> {
        let replace = |(&key, read): (&usize, Seen)| {
            let read = self.kept(read);
            let last = std::mem::replace(&mut self.seen[key], read);
            has_changed(&last, &self.seen[key]).then_some(key)
        };
        keys.iter().zip(reads).filter_map(replace).collect()
    }
}

/// Reads the keys in a transaction that locks them and changes nothing.
async fn read_locked(handle: &Handle, names: &[Vec<u8>]) -> Result<Vec<Seen>, Error> {
    let mut distinct = BTreeMap::from_iter(names.iter().map(|name| (name, Seen::default())));
    let declared =
        |name: &Vec<u8>| Declared { name: name.clone(), may_write: false, required: None };
    let claim = |name| Claim { locks: true, ..Claim::new(handle, declared(name), None) };
    let claims = distinct.keys().copied().map(claim).collect();
    let last = Rc::new(Cell::new(Vec::new()));
    let own = last.clone();
    let function = move |seen: Vec<Seen>| {
        let contents = seen.iter().map(|seen| seen.content.clone()).collect();
        own.set(seen);
        future::ready(Ok(Some(contents))).boxed_local()
    };
    scheduler::submit(handle, claims, (Box::new(function), Turn::First), Default::default())
        .await?;
    distinct.values_mut().zip(last.take()).for_each(|(place, seen)| *place = seen);
    Ok(names.iter().map(|name| distinct[name].clone()).collect())
}
