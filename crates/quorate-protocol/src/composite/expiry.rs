//! What a get or an update does when it meets a deadline.
//!
//! Expiry is a write. A writer that finds a deadline passed deletes that version, and only then takes
//! the key for absent, so no slower clock can bring it back. A reader can't, and its answer is not final.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use super::executor::Handle;
use super::resolve::Seen;
use super::transaction::intent;
use crate::client::{Growth, Operation, Success, Times};
use crate::envelope::{self, Content, Envelope, Nonce, Space};
use crate::error::Error;
use crate::record::{Id, Version};
use crate::time::{MILLISECOND, Micros, Now};

/// A bit of a version's step. It tells a reader's "absent" from the record that has expired.
const EXPIRED: u64 = 1 << 61;
/// Past this many, a client forgets its [`Absences`].
const MAX_ABSENCES: usize = 1 << 16;
const CATCH_UP: Micros = 20 * MILLISECOND;

/// What a read shows of a transaction's keys that may expire together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum Life {
    /// No transaction wrote the key, or it has no deadline.
    Unaffected,
    /// The key is absent, and may have expired.
    Ended,
    Until(Micros),
}

impl Life {
    pub(super) fn new<B>(mark: Option<Nonce>, content: Option<&Content<B>>) -> Self {
        match (mark, content) {
            (None, _) => Self::Unaffected,
            (_, None) => Self::Ended,
            (_, Some(content)) => content.deadline.map_or(Self::Unaffected, Self::Until),
        }
    }

    pub(super) fn of(seen: &Seen) -> Self {
        Self::new(seen.mark, seen.content.as_ref())
    }

    pub(super) fn deadline(self) -> Option<Micros> {
        if let Self::Until(deadline) = self { Some(deadline) } else { None }
    }
}

/// For keys that a client has found absent with these marks, the later time soon after it first did.
pub(super) type Absences = BTreeMap<(Id, Option<Nonce>), Micros>;

/// Checks reads of several keys, each of which has judged its deadline by times of its own. If one key
/// is absent and another may have expired with it, this gives the latest deadline that can have.
///
/// Whoever found the first key expired did so before this client first found it absent, and its earlier
/// time was not ahead of the later time after that. No transaction has given the key another deadline
/// while it keeps its mark, so that time holds for later calls too.
pub(super) async fn partly_expired<'a>(
    handle: &Handle,
    keys: impl Iterator<Item = (&'a Vec<u8>, (Option<Nonce>, Life))> + Clone,
) -> Result<Option<Micros>, Error> {
    let soonest = keys.clone().filter_map(|(name, (_, life))| Some((life.deadline()?, name))).min();
    let Some((deadline, name)) = soonest else { return Ok(None) };
    let (mut horizon, mut new) = (0, Vec::new());
    for (name, (mark, _)) in keys.filter(|(_, (_, life))| *life == Life::Ended) {
        let absence = (handle.id(Space::User, name), mark);
        match handle.with(|it| it.absences.get(&absence).copied()) {
            Some(time) => horizon = horizon.max(time),
            None => new.push(absence),
        }
    }
    if !new.is_empty() {
        let later = times(handle, handle.id(Space::User, name), handle.now()).await?.later;
        horizon = horizon.max(later);
        handle.with(|it| {
            if it.absences.len() > MAX_ABSENCES {
                it.absences.clear();
            }
            it.absences.extend(new.into_iter().map(|absence| (absence, later)));
        });
    }
    Ok((deadline <= horizon).then_some(horizon))
}

/// Waits a little for such a key to expire by the earlier time too, or to get another deadline.
pub(super) async fn catch_up(handle: &Handle) -> Result<(), Error> {
    handle.pause(CATCH_UP).await
}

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
            read.version = read.version.map(|it| Version { step: it.step | EXPIRED, ..it });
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
