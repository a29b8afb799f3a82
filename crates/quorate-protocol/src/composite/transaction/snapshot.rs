//! Reads of several keys at one instant.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;

use futures_util::{FutureExt, future};

use super::Declared;
use super::scheduler::{self, Claim, Turn};
use crate::composite::executor::{Handle, all};
use crate::composite::resolve::{self, Seen};
use crate::error::Error;

/// After this many passes that differ from the one before, a writer locks the keys.
pub(super) const OPTIMISTIC_PASSES: u32 = 2;

pub(super) async fn get_all(handle: &Handle, names: &[Vec<u8>]) -> Result<Vec<Seen>, Error> {
    all(names.iter().map(|name| resolve::get(handle, name))).await
}

/// Whether no key changed between two passes, so that all held their contents at one instant. Equal
/// contents would not show that, since a transfer may have been made and reversed. A key that is
/// alive in the second pass has not expired with one that was absent in the first.
pub(super) fn agree<'a>(first: impl IntoIterator<Item = &'a Seen>, second: &[Seen]) -> bool {
    first.into_iter().zip(second).all(|(first, second)| first.version == second.version)
}

/// Waits a little longer before each pass, for a reader that can do nothing else about writers.
pub(super) async fn back_off(handle: &Handle, passes: u32) -> Result<(), Error> {
    let longest = handle.with(|it| it.statuses.patience()) >> 10u32.saturating_sub(passes).max(4);
    handle.pause(handle.random() % (longest + 1)).await
}

pub(super) async fn snapshot(handle: &Handle, names: &[Vec<u8>]) -> Result<Vec<Seen>, Error> {
    let (mut last, mut passes) = (get_all(handle, names).await?, 0);
    while names.len() > 1 {
        if passes >= OPTIMISTIC_PASSES {
            if handle.may_write() {
                return read_locked(handle, names).await;
            }
            back_off(handle, passes).await?;
            last = get_all(handle, names).await?;
        }
        let earlier = std::mem::replace(&mut last, get_all(handle, names).await?);
        if agree(&earlier, &last) {
            break;
        }
        passes += 1;
    }
    Ok(last)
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
