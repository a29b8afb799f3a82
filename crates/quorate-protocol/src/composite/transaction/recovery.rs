//! Ends the transactions that their owners have not seen through.

use std::task::Poll;

use futures_channel::oneshot;
use futures_util::future::{join_all, select};

use super::intent::clean;
use super::status::{self, Entry, Writes};
use crate::client::{Cause, Growth, Operation};
use crate::composite::executor::Handle;
use crate::crypto::encode;
use crate::envelope::{Envelope, Space, TransactionId};
use crate::error::Error;
use crate::record::Id;

/// A handle for work that no caller waits for. What that leaves undone is left to a sweep.
pub(super) fn in_background(handle: &Handle) -> Handle {
    handle.until(handle.now().steady + 20 * handle.with(|it| it.statuses.patience()))
}

/// Replaces a transaction's intents. Returns whether each is known to be gone.
pub(super) async fn clean_all(
    handle: &Handle,
    id: TransactionId,
    keys: impl IntoIterator<Item = Id>,
    writes: Option<&Writes>,
) -> bool {
    let handle = in_background(handle);
    let cleanups = join_all(keys.into_iter().map(|key| clean(&handle, key, id, writes)));
    cleanups.await.iter().all(Result::is_ok)
}

/// Makes sure that a transaction is decided. Returns its entry if that says that it has committed.
pub(super) async fn abort(handle: &Handle, id: TransactionId) -> Result<Option<Entry>, Error> {
    let abort = move |status: &mut status::Status| Poll::Ready(status.abort(id));
    let found = status::update(handle, (id.status, true), abort).await?.found;
    match found.entries.into_iter().find(|entry| entry.id == id) {
        Some(open @ Entry { writes: None, .. }) => {
            let own = handle.clone();
            handle.spawn(async move { _ = clean_all(&own, id, open.locked(), None).await });
            Ok(None)
        }
        committed => Ok(committed),
    }
}

/// Aborts a transaction, or cleans up for it if it has committed.
pub(super) async fn recover(handle: Handle, id: TransactionId) {
    if let Ok(Some(entry)) = abort(&in_background(&handle), id).await {
        finish(&handle, &entry, false).await;
    }
}

/// Cleans up for a committed transaction, and drops its entry. That takes a receipt, unless every
/// caller has been told of the commit.
pub(super) async fn finish(handle: &Handle, entry: &Entry, is_reported: bool) {
    let is_clean = clean_all(handle, entry.id, entry.locked(), entry.writes.as_ref()).await;
    if is_clean && (is_reported || save_receipt(&in_background(handle), entry.id).await) {
        status::drop_entry(handle, entry.id);
    }
}

async fn save_receipt(handle: &Handle, id: TransactionId) -> bool {
    let name = encode(&id);
    let receipt = Envelope { space: Space::Receipt, ..Envelope::plain(&name, Some(b"")) }.encode();
    let create = Operation::Update(Box::new(move |found| found.is_none().then(|| receipt.clone())));
    let create = Operation::Overdraw(Growth::Create, Box::new(create));
    handle.start(handle.id(Space::Receipt, &name), create).await.is_ok()
}

pub(super) async fn has_receipt(handle: &Handle, id: TransactionId) -> Result<bool, Error> {
    let receipt = handle.start(handle.id(Space::Receipt, &encode(&id)), Operation::Get).await?;
    Ok(receipt.found.is_some())
}

pub(super) async fn resolve(handle: &Handle, id: TransactionId) -> Result<bool, Error> {
    Ok(abort(handle, id).await?.is_some() || has_receipt(handle, id).await?)
}

/// Recovers the stale entries of every record, and succeeds only once they are gone.
pub(super) async fn sweep(handle: &Handle) -> Result<(), Error> {
    let numbers = (0..=u8::MAX).filter(|_| handle.may_write());
    let sweeps = join_all(numbers.map(|number| sweep_record(handle, number)));
    sweeps.await.into_iter().collect::<Result<(), _>>().map_err(Error::into_not_applied)
}

async fn sweep_record(handle: &Handle, number: u8) -> Result<(), Error> {
    let stale = status::read_stale(handle, number).await?;
    if stale.is_empty() {
        return Ok(());
    }
    // They go on after the sweep's deadline.
    let recoveries = join_all(stale.iter().map(|&id| recover(handle.clone(), id)));
    let (sender, ended) = oneshot::channel();
    handle.spawn(async move { _ = sender.send(recoveries.await) });
    select(ended, handle.sleep_until(handle.deadline)).await;
    status::drop_finished(handle, number).await?;
    let status = status::read(handle, number).await?;
    if stale.iter().any(|&id| status.entry(id).is_some()) {
        Err(Cause::Locked.into())
    } else {
        Ok(())
    }
}
