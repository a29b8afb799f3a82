//! Follows the transactions that were open at a copy's instant, to learn whether each precedes it.
//!
//! A decision leaves no lasting trace, so each is watched from just after that instant.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use futures_util::future::{OptionFuture, try_join3};

use super::{has_same_put, plain_if_absent};
use crate::client::{Cause, Operation};
use crate::composite::executor::{Handle, Spawned, Spawner, all};
use crate::composite::expiry;
use crate::composite::transaction::intent::intent_of;
use crate::composite::transaction::status::{self, Entry, Status, Writes};
use crate::envelope::{self, Nonce, TransactionId};
use crate::error::Error;
use crate::record::{Id, Version};
use crate::time::{MILLISECOND, Micros};

/// An open transaction, as a copy has it.
pub struct Overtaken {
    pub(super) id: TransactionId,
    /// A key that has its intent, with that key's version.
    pub(super) held: (Id, Version),
    /// The keys that it locks and that lack its intent, each with whether it is known never to have
    /// had it.
    pub(super) missing: Vec<(Id, bool)>,
    /// Whether a key that it only reads has changed.
    pub(super) has_changed_read: bool,
    /// Whether it has all of its locks, and one of its keys has expired.
    pub(super) has_expired: bool,
    /// The earliest deadline of its keys that had not passed at the instant.
    pub(super) next_deadline: Option<Micros>,
    /// A key that it reads after its entry is added, with the copy's version.
    pub(super) read_last: Option<(Id, Version)>,
    /// Whether the copy can't tell that of some other key.
    pub(super) is_unsure: bool,
}

/// The writes of the open transactions that a copy must have.
pub struct Preceding(pub(super) BTreeMap<Nonce, Writes>);

impl Spawner {
    /// Fails unless it learns of each transaction whether it precedes the copy's instant.
    pub fn follow(&self, deadline: Micros, overtaken: Vec<Overtaken>) -> Spawned<Preceding> {
        self.run((deadline, Error::NotApplied), async move |handle| {
            let writes = all(overtaken.iter().map(|it| it.follow(&handle))).await?;
            let both = overtaken.iter().zip(writes);
            Ok(Preceding(both.filter_map(|(it, writes)| Some((it.id.nonce, writes?))).collect()))
        })
    }
}

impl Overtaken {
    /// Whether it has locked one of its missing keys since the instant. It then validates later.
    async fn has_locked(&self, handle: &Handle, key: Option<Id>) -> Result<bool, Error> {
        let read = OptionFuture::from(key.map(|key| handle.start(key, Operation::Get))).await;
        let found = read.transpose()?.and_then(|read| read.found);
        let envelope = found.as_deref().and_then(envelope::unless_plain);
        Ok(envelope.is_some_and(|it| it.intent == Some(self.id) || it.mark == Some(self.id.nonce)))
    }

    /// Gives its writes if it precedes the instant, and nothing if it comes later or never commits.
    async fn follow(&self, handle: &Handle) -> Result<Option<Writes>, Error> {
        let get = async |key| Ok::<_, Error>(handle.start(key, Operation::Get).await?);
        let (record, began) = (status::id_of(handle, self.id.status), handle.now().steady);
        let (mut open_at, mut was_cleaned) = (None::<Version>, false);
        loop {
            let locked = self.has_locked(handle, self.missing.first().map(|(key, _)| *key));
            let (read, held, has_locked) = try_join3(get(record), get(self.held.0), locked).await?;
            let status = Status::decode(self.id.status, read.found.as_deref())?;
            let is_next = open_at < read.version;
            match status.entry(self.id).map(|entry| (entry, &entry.writes)) {
                _ if has_locked => return Ok(None),
                // Only a later round can find a renewal that is too large for its entry.
                Some((_, Some(writes))) if writes.is_empty() => return Err(Cause::Locked.into()),
                Some((entry, Some(writes))) => return self.place(handle, entry, writes).await,
                // A transaction that will commit cleans up only once its entry says that it has.
                Some((_, None)) if was_cleaned => return Ok(None),
                Some((_, None)) => open_at = read.version,
                // A commit takes a step of its own, and its entry outlasts its intents.
                None if is_next || intent_of(&get(self.held.0).await?) == Some(self.id) => {
                    return Ok(None);
                }
                None => return Err(Cause::Locked.into()),
            }
            was_cleaned = intent_of(&held) != Some(self.id)
                && held.version.is_some_and(|now| has_same_put(now, self.held.1));
            handle.pause(((handle.now().steady - began) / 256).min(MILLISECOND)).await?;
        }
    }

    /// Whether the keys that were alive at the instant still are, so that it has found them so too.
    async fn has_kept_keys(&self, handle: &Handle) -> Result<bool, Error> {
        let Some(deadline) = self.next_deadline else { return Ok(true) };
        Ok(expiry::times(handle, self.held.0, handle.now()).await?.is_before(deadline))
    }

    /// Gives what [`Overtaken::follow`] does, once it has committed.
    async fn place(
        &self,
        handle: &Handle,
        entry: &Entry,
        writes: &Writes,
    ) -> Result<Option<Writes>, Error> {
        let order = self.read_last.and_then(|(key, copied)| {
            let read = entry.keys.iter().find(|listed| listed.id == key)?.version?;
            Some(plain_if_absent(read).cmp(&copied))
        });
        let has_changed_read = self.has_changed_read || order == Some(Ordering::Less);
        let is_unchanged =
            self.missing.is_empty() && !has_changed_read && !self.has_expired && !self.is_unsure;
        if order == Some(Ordering::Greater) || order == Some(Ordering::Equal) && is_unchanged {
            return Ok(None);
        }
        // Since that key changed, every read of its own keys has waited for this decision. So it can
        // take its place at the instant, if it did not take it before.
        if self.missing.is_empty() && has_changed_read {
            return Ok(Some(writes.clone()));
        }
        // So it is with an expiry. But that does not show that its reads came before the instant.
        let has_read = !self.is_unsure && (self.read_last.is_none() || order.is_some());
        if self.has_expired && has_read && self.has_kept_keys(handle).await? {
            return Ok(Some(writes.clone()));
        }
        let written = || self.missing.iter().filter(|(key, _)| writes.contains_key(key));
        let is_later = written().any(|(_, is_unlocked)| *is_unlocked)
            || self.has_locked(handle, written().next().map(|(key, _)| *key)).await?;
        if is_later { Ok(None) } else { Err(Cause::Locked.into()) }
    }
}
