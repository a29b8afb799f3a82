//! What a get or an update does when it meets an intent.

use std::rc::Rc;

use super::recovery;
use super::sharing::share;
use super::status::{self, Entry, Listed, Status, Writes};
use crate::client::{Growth, Operation, Success};
use crate::composite::executor::{Handle, all};
use crate::composite::expiry;
use crate::envelope::{self, Annotated, Envelope, Space, TransactionId};
use crate::error::Error;
use crate::record::{Id, Version};
use crate::time::Micros;

/// A get waits a little for the decision of a transaction with more keys, before it checks them all.
const FEW_KEYS: usize = 16;
/// Bits of a version's step. They tell the old content under an intent from the new one.
const UNDER_INTENT: u64 = 1 << 63;
const COMMITTED: u64 = 1 << 62;

pub(in crate::composite) fn intent_of(success: &Success) -> Option<TransactionId> {
    envelope::unless_plain(success.found.as_deref()?)?.intent
}

pub(super) fn is_under_intent(version: Version) -> bool {
    version.step & UNDER_INTENT != 0
}

/// The version of the put, or the absence, that this one follows by updates.
pub(super) fn put_of(version: Option<Version>) -> Option<Version> {
    version.map(|it| Version { step: 0, ..it })
}

/// The plaintext that replaces an intent, given the key's new content if it has one.
fn replacement(locked: Envelope, written: Option<&Annotated>) -> Vec<u8> {
    let old = Envelope { intent: None, ..locked };
    let Some(new) = written else { return old.encode() };
    let content = new.content.as_ref().map(|content| content.borrowed());
    Envelope { content, mark: locked.intent.map(|id| id.nonce), ..old }
        .annotated(&new.annotation)
        .encode()
}

/// A read's result without its intent, if it has one. `writes` are given if that has committed.
pub(super) fn unlocked(key: Id, read: Success, writes: Option<&Writes>) -> Success {
    let envelope = read.found.as_deref().and_then(envelope::unless_plain);
    let Some(locked) = envelope.filter(|envelope| envelope.intent.is_some()) else { return read };
    let written = writes.and_then(|writes| writes.get(&key));
    let bits = UNDER_INTENT | written.map_or(0, |_| COMMITTED);
    let version = read.version.map(|version| Version { step: version.step | bits, ..version });
    Success { found: Some(replacement(locked, written)), version, ..read }
}

/// Starts an update that replaces the intent of `id`, if the key has it. `writes` are given if the
/// transaction has committed, and otherwise it must never commit.
pub(super) fn clean(
    handle: &Handle,
    key: Id,
    id: TransactionId,
    writes: Option<&Writes>,
) -> impl Future<Output = Result<Success, Error>> + use<> {
    let written = writes.and_then(|writes| writes.get(&key)).cloned();
    let replace = move |found: Option<&[u8]>| {
        let locked = envelope::unless_plain(found?).filter(|found| found.intent == Some(id))?;
        Some(replacement(locked, written.as_ref()))
    };
    let cleanup = Operation::Update(Box::new(replace));
    handle.start(key, Operation::Overdraw(Growth::Enlarge, Box::new(cleanup)))
}

/// A wait for a transaction's decision.
struct Wait<'a> {
    handle: &'a Handle,
    id: TransactionId,
    began: Micros,
}

impl<'a> Wait<'a> {
    fn new(handle: &'a Handle, id: TransactionId) -> Self {
        Self { handle, id, began: handle.now().steady }
    }

    fn so_far(&self) -> Micros {
        self.handle.now().steady - self.began
    }

    fn has_outlasted(&self, has_entry: bool) -> bool {
        let (wait, now) = ((self.began, has_entry), self.handle.now());
        self.handle.with(|it| it.statuses.seems_abandoned(self.id, wait, now))
    }

    /// Pauses before the next look. A writer aborts the transaction once that seems abandoned.
    async fn go_on(&self, has_entry: bool) -> Result<(), Error> {
        let patience = self.id.patience();
        self.handle.pause((self.so_far() / 8).clamp(patience / 2048, patience / 8)).await?;
        if self.handle.may_write() && self.has_outlasted(has_entry) {
            let (id, record) = (self.id, status::id_of(self.handle, self.id.status));
            let abort = async move |handle: &Handle| recovery::abort(handle, id).await.map(drop);
            match share(self.handle, (|it| &mut it.aborts, id.nonce), record, abort).await {
                Err(error) if !error.is_conflict() => return Err(error.into_not_applied()),
                _ => {}
            }
        }
        Ok(())
    }
}

/// Finishes a get that has found `read`. It writes nothing unless it has to abort the transaction.
pub(in crate::composite) async fn read_through(
    handle: &Handle,
    key: Id,
    read: Success,
) -> Result<Success, Error> {
    read_or_wait(handle, key, read, false).await
}

/// The same. If the old content `may_be_renewed`, it gives that only once the transaction has ended.
pub(in crate::composite) async fn read_or_wait(
    handle: &Handle,
    key: Id,
    read: Success,
    may_be_renewed: bool,
) -> Result<Success, Error> {
    let Some(id) = intent_of(&read) else { return Ok(read) };
    let wait = Wait::new(handle, id);
    loop {
        let status = status::read(handle, id.status).await?;
        let Some(entry) = status.entry(id) else {
            // It may have committed and cleaned up since the first read. If its intent or a later one
            // is there now, the content under that was the key's at some time since.
            return Ok(unlocked(key, handle.start(key, Operation::Get).await?, None));
        };
        let is_worth_checking = entry.keys.len() <= FEW_KEYS || wait.so_far() > id.patience() / 4;
        let is_known = match &entry.writes {
            Some(writes) => writes.contains_key(&key) || !may_be_renewed,
            None if may_be_renewed => false,
            None => is_worth_checking && is_undisturbed(handle, (key, id), &status).await?,
        };
        if is_known {
            return Ok(unlocked(key, read, entry.writes.as_ref()));
        }
        wait.go_on(true).await?;
    }
}

/// Whether the other keys of an open entry are as its transaction would have validated them. If one
/// has changed since, the transaction may yet commit, and would be serialized before that change.
async fn is_undisturbed(
    handle: &Handle,
    (key, id): (Id, TransactionId),
    status: &Rc<Status>,
) -> Result<bool, Error> {
    let mut keys = status.entry(id).into_iter().flat_map(|entry| &entry.keys);
    let Some(other) = keys.find(|listed| listed.id != key) else { return Ok(true) };
    let status = status.clone();
    let check = async move |handle: &Handle| {
        changed_keys(handle, status.entry(id).expect("it has a key")).await
    };
    let changed = share(handle, (|it| &mut it.checks, id.nonce), other.id, check).await?;
    Ok(changed.iter().all(|&changed| changed == key))
}

async fn changed_keys(handle: &Handle, entry: &Entry) -> Result<Rc<[Id]>, Error> {
    let began = handle.now();
    // A reader may have seen a key expire, which leaves its version as it is.
    let is_alive = async |key: Id, found: Option<&[u8]>| match expiry::deadline_of(found) {
        None => true,
        Some(deadline) => {
            expiry::times(handle, key, began).await.is_ok_and(|times| times.is_before(deadline))
        }
    };
    // A key with no intent has yet to be locked, unless the transaction has been decided meanwhile. Its
    // cleanup may then have replaced the deadline that the transaction found.
    let is_open = async || {
        let status = status::read(handle, entry.id.status).await?;
        Ok::<_, Error>(status.entry(entry.id).is_some_and(|entry| entry.writes.is_none()))
    };
    let check = async |listed: &Listed| {
        let now = handle.start(listed.id, Operation::Get).await?;
        let is_as_read = match listed.is_locked {
            _ if now.version == listed.version => true,
            true if intent_of(&now) == Some(entry.id) => true,
            true => put_of(now.version) == put_of(listed.version) && is_open().await?,
            false => false,
        };
        let is_same = is_as_read && is_alive(listed.id, now.found.as_deref()).await;
        Ok::<_, Error>((!is_same).then_some(listed.id))
    };
    Ok(all(entry.keys.iter().map(check)).await?.into_iter().flatten().collect())
}

/// Finishes an update that has found `found`. `update` must write nothing over an intent.
pub(in crate::composite) async fn write_through(
    handle: &Handle,
    key: Id,
    mut found: Success,
    update: impl Fn() -> Operation,
) -> Result<Success, Error> {
    while let Some(id) = intent_of(&found) {
        found = after_decision(handle, (key, id), |_, _| Ok::<_, Error>(()), &update).await?;
    }
    Ok(found)
}

/// Finishes an overwrite that has found `found`. `update` must write over no intent but the one that
/// it is given, whose status record is unreadable. Nothing else could ever free that key.
pub(in crate::composite) async fn overwrite_through(
    handle: &Handle,
    key: Id,
    mut found: Success,
    update: impl Fn(Option<TransactionId>) -> Operation,
) -> Result<Success, Error> {
    while let Some(id) = intent_of(&found).filter(|_| found.certificate.is_none()) {
        let after = after_decision(handle, (key, id), |_, _| Ok(()), || update(None)).await;
        if after.as_ref().is_err_and(Error::is_outcome_unknown) {
            return after;
        }
        found = match status::unless_unreadable(handle, id.status, after)? {
            Some(found) => found,
            None => handle.start(key, update(Some(id))).await?,
        };
    }
    Ok(found)
}

/// Waits until the intent of `id` is decided or gone, and then runs `update`. That follows the cleanup
/// in one instance, whose prepare comes after the decision is known.
///
/// `keep_waiting` is shown the transaction's entry and the time so far, and may end the wait.
pub(super) async fn after_decision<E: From<Error>>(
    handle: &Handle,
    (key, id): (Id, TransactionId),
    keep_waiting: impl Fn(Option<&Entry>, Micros) -> Result<(), E>,
    update: impl FnOnce() -> Operation,
) -> Result<Success, E> {
    let wait = Wait::new(handle, id);
    let cleanup = loop {
        let status = status::read(handle, id.status).await?;
        let entry = status.entry(id);
        let writes = entry.and_then(|entry| entry.writes.as_ref());
        // A commit with no writes leaves a large value for its owner's cleanup to write.
        let is_owners_turn = writes.is_some_and(Writes::is_empty) && !wait.has_outlasted(true);
        if !is_owners_turn && (writes.is_some() || status.is_closed_to(id)) {
            break Some(clean(handle, key, id, writes));
        }
        if (entry.is_none() || is_owners_turn)
            && intent_of(&handle.start(key, Operation::Get).await?) != Some(id)
        {
            break None;
        }
        keep_waiting(entry, wait.so_far())?;
        wait.go_on(entry.is_some()).await?;
    };
    let success = handle.start(key, update()).await?;
    if let Some(cleanup) = cleanup.filter(|_| intent_of(&success) == Some(id))
        && let Err(error) = cleanup.await
        && !error.is_conflict()
    {
        return Err(error.into_not_applied().into());
    }
    Ok(success)
}

/// Waits until the intent of `id` is decided, and replaces it.
pub(super) async fn clear(handle: &Handle, key: Id, id: TransactionId) -> Result<(), Error> {
    after_decision(handle, (key, id), |_, _| Ok(()), || Operation::Carry).await.map(drop)
}

/// The key's version, once an intent that it has now is cleaned up.
pub(super) async fn lasting_version(handle: &Handle, name: &[u8]) -> Result<Version, Error> {
    let (key, began) = (handle.id(Space::User, name), handle.now());
    let mut read = handle.start(key, Operation::Get).await?;
    if let Some(id) = intent_of(&read).filter(|_| handle.may_write()) {
        clear(handle, key, id).await?;
        read = handle.start(key, Operation::Get).await?;
    }
    let read = read_through(handle, key, read).await?;
    Ok(expiry::read_through(handle, (key, began), read)
        .await?
        .version
        .expect("a get has a version"))
}
