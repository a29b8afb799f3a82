//! What a get or an update does when it meets a deadline.
//!
//! Expiry is a write. A writer that finds a deadline passed deletes that version, and only then takes
//! the key for absent. A reader can't, so three rules make its answer final:
//!
//! - A call finds a key alive only if even the later time is short of the deadline.
//! - A *renewal*, which is an update that makes a key outlive its deadline, locks the key before it
//!   reads the clocks.
//! - A reader reads the key after the deadline has passed by every right clock, and waits for any
//!   lock that it finds.

use super::executor::Handle;
use super::transaction::intent;
use crate::client::{Growth, Operation, Success, Times};
use crate::envelope::{self, Envelope, Nonce};
use crate::error::Error;
use crate::record::{Id, Version};
use crate::time::{MILLISECOND, Micros, Now};

/// A bit of a version's step. It tells a reader's "absent" from the record that has expired.
const EXPIRED: u64 = 1 << 61;
/// How long a call waits before it looks again at a deadline that is in doubt.
const CATCH_UP: Micros = 20 * MILLISECOND;

pub(super) fn deadline_of(found: Option<&[u8]>) -> Option<Micros> {
    envelope::unless_plain(found?)?.content?.deadline
}

/// Whether the key may have expired by `times`.
pub(super) fn is_due(found: Option<&[u8]>, times: Times) -> bool {
    deadline_of(found).is_some_and(|deadline| !times.is_before(deadline))
}

/// Whether `written` is present after the deadline of `found`.
pub(super) fn renews(found: Option<&[u8]>, written: Option<&[u8]>) -> bool {
    deadline_of(found).is_some_and(|old| {
        let content = written.and_then(Envelope::decode).and_then(|new| new.content);
        content.is_some_and(|new| new.deadline.is_none_or(|new| new > old))
    })
}

/// Whether a writer may delete a key with this deadline. One that has a mark may expire together with
/// keys of other groups, so every right clock must agree first.
pub(super) fn may_delete(deadline: Micros, mark: Option<Nonce>, times: Times) -> bool {
    if mark.is_some() { times.has_passed_for_all(deadline) } else { times.has_passed(deadline) }
}

fn has_expired(found: Option<&[u8]>, times: Times) -> bool {
    let mark = || envelope::unless_plain(found?)?.mark;
    deadline_of(found).is_some_and(|deadline| may_delete(deadline, mark(), times))
}

/// The delete that follows a record. It keeps the mark.
fn tombstone(found: &[u8]) -> Option<Vec<u8>> {
    Some(Envelope { content: None, ..Envelope::decode(found)? }.encode())
}

/// The times of the key's group, by clocks that were read at `since` or later.
pub(super) async fn times(handle: &Handle, key: Id, since: Now) -> Result<Times, Error> {
    let success = handle.start(key, Operation::Admitted(Box::new(Operation::Clock(since)))).await?;
    Ok(success.times.expect("that operation gives times"))
}

/// Deletes the key if it has expired by `times`, which were taken before this update's prepare.
async fn delete(handle: &Handle, key: Id, times: Times) -> Result<(), Error> {
    let update = || {
        let delete = Operation::Update(Box::new(move |found| {
            let is_locked = envelope::unless_plain(found?)?.intent.is_some();
            (!is_locked && has_expired(found, times)).then(|| tombstone(found?))?
        }));
        Operation::Overdraw(Growth::Enlarge, Box::new(delete))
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

/// Gives newer times, for a deadline that is in doubt.
async fn catch_up(handle: &Handle, key: Id) -> Result<Times, Error> {
    // After the call's deadline, asking for the times fails.
    handle.sleep_until(handle.deadline.min(handle.now().steady + CATCH_UP)).await;
    times(handle, key, handle.now()).await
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
    let mut times = times(handle, key, since).await?;
    let is_final = |read: &Success, times: Times| {
        let deadline = deadline_of(read.found.as_deref()).filter(|_| !handle.may_write());
        deadline.is_some_and(|deadline| times.has_passed_for_all(deadline))
    };
    while is_due(read.found.as_deref(), times) {
        if handle.may_write() && has_expired(read.found.as_deref(), times) {
            delete(handle, key, times).await?;
        } else if !is_final(&read, times) {
            times = catch_up(handle, key).await?;
        }
        // The last read came before the times, and a write may have renewed the key in between.
        read = handle.start(key, Operation::Get).await?;
        let may_be_renewed = is_final(&read, times);
        read = intent::read_or_wait(handle, key, read, may_be_renewed).await?;
        if is_final(&read, times) {
            read.found = read.found.as_deref().and_then(tombstone);
            read.version = read.version.map(|it| Version { step: it.step | EXPIRED, ..it });
        }
    }
    Ok(read)
}

/// Finishes an update that began at `since`, and has written nothing because `found` has a deadline.
/// `update` must write nothing over an intent, or over a key that is due by the times given.
pub(super) async fn write_through(
    handle: &Handle,
    (key, since): (Id, Now),
    mut found: Success,
    update: impl Fn(Times) -> Operation,
) -> Result<Success, Error> {
    if deadline_of(found.found.as_deref()).is_none() {
        return Ok(found);
    }
    let mut times = times(handle, key, since).await?;
    loop {
        if has_expired(found.found.as_deref(), times) {
            delete(handle, key, times).await?;
        } else if is_due(found.found.as_deref(), times) {
            times = catch_up(handle, key).await?;
        }
        found = handle.start(key, update(times)).await?;
        found = intent::write_through(handle, key, found, || update(times)).await?;
        if !is_due(found.found.as_deref(), times) {
            return Ok(found);
        }
    }
}
