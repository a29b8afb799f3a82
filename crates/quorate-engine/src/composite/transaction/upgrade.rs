//! Reads and finishes the transactions that 0.3.0 left, by the rules of [`upgrade`].

use std::rc::Rc;

use futures_util::future::join_all;

use super::reading::Stored;
use super::recovery::{finishing, hidden_stamp, rewrite, save_hidden};
use super::sharing::share;
use crate::client::{Cause, Decision, Operation, Success, Write};
use crate::composite::executor::{Handle, all};
use crate::envelope::Space;
use crate::error::Error;
use crate::transactions::resolve::Resolution;
use crate::transactions::upgrade::{self, OldId, OldStatus};
use crate::transactions::version::{Stamp, Version};
use quorate_protocol::formats::ballot::Form;
use quorate_protocol::record::Id;

fn id_of(handle: &Handle, record: u8) -> Id {
    handle.id(Space::Status, &upgrade::status_name(record))
}

/// Reads an old record. If it `settles` that too, no commit can surface afterwards.
async fn read(handle: &Handle, record: u8, settles: bool) -> Result<Rc<OldStatus>, Error> {
    let key = id_of(handle, record);
    let read = async move |handle: &Handle| {
        let settle =
            || finishing(Write { takes_rubbish: true, ..Write::new(|_| Decision::Repeat) });
        let found = match handle.start(key, if settles { settle() } else { Operation::Get }).await {
            // It may be this client that lacks the data key, and then it can save no write.
            Err(error) if error.reason().is_unreadable_record() && handle.may_write() => {
                handle.start(key, settle()).await
            }
            Err(error) if error.reason().is_unreadable_record() => Err(Cause::BadStatus.into()),
            read => read,
        };
        let Success { found, source, .. } = found.map_err(Error::into_not_applied)?;
        let mut status = OldStatus::decode(record, &found.unwrap_or_default().into());
        status.is_settled = source.is_none_or(|get| get.rank.ballot.form == Form::Write);
        Ok(Rc::new(status))
    };
    share(handle, (|it| &mut it.old_reads, (record, settles)), key, read).await
}

/// The keys that an old record's entries have locked. It never writes, and an unreadable record lists none.
pub(super) async fn listed_keys(handle: &Handle, record: u8) -> Result<Vec<Id>, Error> {
    let found = match handle.start(id_of(handle, record), Operation::Peek).await {
        Err(error) if error.reason().is_unreadable_record() => None,
        read => read?.found,
    };
    let status = OldStatus::decode(record, &found.unwrap_or_default().into());
    Ok(status.unfinished().flat_map(|(_, keys, _)| keys).collect())
}

/// The record of an old transaction, once that has its lasting decision.
async fn decided(handle: &Handle, id: OldId) -> Result<Rc<OldStatus>, Error> {
    let status = read(handle, id.status, false).await?;
    if status.open_keys(id).is_some() { read(handle, id.status, true).await } else { Ok(status) }
}

/// The record by which a get reads an old intent. A reader gets none if it must wait for a writer.
pub(super) async fn look_up(handle: &Handle, id: OldId) -> Result<Option<Rc<OldStatus>>, Error> {
    let status = read(handle, id.status, false).await?;
    let (Some(keys), own) = (status.open_keys(id), status.clone()) else { return Ok(Some(status)) };
    let check = async move |handle: &Handle| {
        let is_disturbed = async |&key: &Id| {
            Stored::read(handle, key).await.map_or(true, |it| own.is_disturbed(id, key, &it.body))
        };
        Ok(join_all(keys.iter().map(is_disturbed)).await.contains(&true))
    };
    match share(handle, (|it| &mut it.old_checks, id), id_of(handle, id.status), check).await? {
        true if handle.may_write() => read(handle, id.status, true).await.map(Some),
        is_disturbed => Ok((!is_disturbed).then_some(status)),
    }
}

/// The version that a write builds on, if its parent is an old intent.
pub(super) async fn pass(
    handle: &Handle,
    key: Id,
    id: OldId,
    old: &Version,
) -> Result<Version, Error> {
    Ok(decided(handle, id).await?.version_under(key, id, old).unwrap_or_else(|| old.clone()))
}

pub(super) async fn resolve(handle: &Handle, id: OldId) -> Result<bool, Error> {
    let status = decided(handle, id).await?;
    let receipt =
        hidden_stamp(handle, handle.id(Space::Receipt, &upgrade::receipt_name(id))).await?;
    Ok(status.resolve(id, matches!(receipt, Stamp::Written(_))) == Resolution::Committed)
}

/// Finishes an old record's transactions. Nothing adds any, so a client does that once.
pub(super) async fn sweep(handle: &Handle, record: u8) -> Result<(), Error> {
    if !handle.with(|it| it.old_swept.contains(&record)) {
        if read(handle, record, false).await?.unfinished().next().is_some() {
            Box::pin(finish(handle, record)).await?;
        }
        handle.with(|it| it.old_swept.insert(record));
    }
    Ok(())
}

async fn finish(handle: &Handle, record: u8) -> Result<(), Error> {
    let status = std::sync::Arc::new(Rc::unwrap_or_clone(read(handle, record, true).await?));
    let unlock = |key: Id| {
        let status = status.clone();
        let write = rewrite(handle, move |body, _| status.replacement(key, body), Decision::Keep);
        handle.start(key, finishing(write))
    };
    let finish = async |(id, keys, has_committed): (OldId, Vec<Id>, bool)| {
        all(keys.into_iter().map(async |key| unlock(key).await.map(drop))).await?;
        if has_committed {
            save_hidden(handle, move |ballot| upgrade::receipt(id, ballot)).await?;
        }
        Ok::<_, Error>(())
    };
    all(status.unfinished().map(finish)).await?;
    save_hidden(handle, move |ballot| upgrade::deleted_status(record, ballot)).await
}
