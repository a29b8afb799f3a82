//! What a get or an update does when it meets a deadline.
//!
//! Expiry is a write. A writer that finds a deadline passed deletes that version, and only then takes
//! the key for absent, so no slower clock can bring it back. A reader can't, and its answer is not final.

use super::executor::Handle;
use super::transaction::intent;
use crate::client::{Operation, Success, Times};
use crate::envelope::{self, Envelope};
use crate::error::Error;
use crate::record::Id;
use crate::time::{Micros, Now};

pub(super) fn deadline_of(found: Option<&[u8]>) -> Option<Micros> {
    envelope::unless_plain(found?)?.content?.deadline
}

pub(super) fn has_expired(found: Option<&[u8]>, times: Times) -> bool {
    deadline_of(found).is_some_and(|deadline| times.has_passed(deadline))
}

/// The delete that follows a record. It keeps the mark.
fn tombstone(found: &[u8]) -> Option<Vec<u8>> {
    Some(Envelope { content: None, ..Envelope::decode(found)? }.encode())
}

/// The times of the key's group, by clocks that were read at `since` or later.
pub(super) async fn times(handle: &Handle, key: Id, since: Now) -> Result<Times, Error> {
    let success = handle.start(key, Operation::Admitted(Box::new(Operation::Clock(since)))).await?;
    Ok(*success.times.expect("that operation gives times"))
}

/// Deletes the key if it has expired by `times`, which were taken before this update's prepare.
async fn delete(handle: &Handle, key: Id, times: Times) -> Result<(), Error> {
    let update = || {
        Operation::Update(Box::new(move |found| {
            let is_locked = envelope::unless_plain(found?)?.intent.is_some();
            (!is_locked && has_expired(found, times)).then(|| tombstone(found?))?
        }))
    };
    let deleted = async {
        intent::write_through(handle, key, handle.start(key, update()).await?, update).await
    };
    // The caller reads the key again, so it need not know how a contested delete has ended.
    match deleted.await {
        Err(error) if !error.is_conflict() => Err(error.into_not_applied()),
        _ => Ok(()),
    }
}

/// Finishes a get that began at `since` and has found `read`, which has no intent.
pub(super) async fn read_through(
    handle: &Handle,
    (key, since): (Id, Now),
    mut read: Success,
) -> Result<Success, Error> {
    if deadline_of(read.found.as_deref()).is_none() {
        return Ok(read);
    }
    let times = times(handle, key, since).await?;
    while has_expired(read.found.as_deref(), times) {
        if handle.may_write() {
            delete(handle, key, times).await?;
        }
        // The first read came before the times, and a put may have renewed the key in between.
        read = intent::read_through(handle, key, handle.start(key, Operation::Get).await?).await?;
        if !handle.may_write() && has_expired(read.found.as_deref(), times) {
            read.found = read.found.as_deref().and_then(tombstone);
        }
    }
    Ok(read)
}

/// Finishes an update that began at `since`, and has written nothing because `found` has a deadline.
/// `update` must write nothing over an intent, or over a key that has expired by the times given.
pub(super) async fn write_through(
    handle: &Handle,
    (key, since): (Id, Now),
    mut found: Success,
    update: impl Fn(Times) -> Operation,
) -> Result<Success, Error> {
    if deadline_of(found.found.as_deref()).is_none() {
        return Ok(found);
    }
    let times = times(handle, key, since).await?;
    let mut is_expired = has_expired(found.found.as_deref(), times);
    loop {
        if is_expired {
            delete(handle, key, times).await?;
        }
        found = handle.start(key, update(times)).await?;
        found = intent::write_through(handle, key, found, || update(times)).await?;
        is_expired = has_expired(found.found.as_deref(), times);
        if !is_expired {
            return Ok(found);
        }
    }
}
