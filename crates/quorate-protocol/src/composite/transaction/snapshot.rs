//! Reads of several keys at one instant.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use futures_util::{FutureExt, future};

use super::Declared;
use super::scheduler::{self, Claim, Turn};
use crate::composite::executor::Handle;
use crate::composite::held::Held;
use crate::composite::resolve::{self, Seen};
use crate::error::Error;

/// After this many passes that differ from the one before, a writer locks the keys.
pub(super) const OPTIMISTIC_PASSES: u32 = 2;

pub(super) async fn get_all(handle: &Handle, names: &[Vec<u8>]) -> Result<Vec<Seen>, Error> {
    let held = Held::new(handle.max_held);
    let get = async |name: &Vec<u8>| {
        let seen = resolve::get(handle, name).await?;
        held.add(&seen, handle.now().wall).map(|()| seen)
    };
    held.in_waves(names.iter().map(get)).await
}

/// The keys that changed between two passes. If none did, all held their contents at one instant. Equal
/// contents would not show that, since a transfer may have been made and reversed. A key that is
/// alive in the second pass has not expired with one that was absent in the first.
pub(super) fn changed<'a, 'b>(
    names: &'a [Vec<u8>],
    first: impl IntoIterator<Item = &'b Seen>,
    second: &[Seen],
) -> BTreeSet<&'a Vec<u8>> {
    let passes = names.iter().zip(first.into_iter().zip(second));
    passes.filter(|(_, (first, second))| first.version != second.version).map(|it| it.0).collect()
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
    let mut passes = 0;
    loop {
        let first = get_all(handle, names).await?;
        if names.len() <= 1 {
            return Ok(first);
        }
        let second = get_all(handle, names).await?;
        let before = changed(names, &first, &second);
        if before.is_empty() {
            return Ok(second);
        }
        drop(first);
        let third = get_all(handle, names).await?;
        let after = changed(names, &second, &third);
        if after.is_empty() || is_between(&before, &after) {
            return Ok(second);
        }
        drop((second, third));
        if handle.may_write() {
            return read_locked(handle, names).await;
        }
        passes += OPTIMISTIC_PASSES;
        back_off(handle, passes).await?;
    }
}

/// Reads the keys in a transaction that locks them and changes nothing.
pub(super) async fn read_locked(handle: &Handle, names: &[Vec<u8>]) -> Result<Vec<Seen>, Error> {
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
