//! When repair goes back for what it had no room for.
//!
//! Repair skips the records and facts that a namespace has no room for, so that they hold up no other
//! namespace's. A follower's bookmark stays before the first skipped record, and so a merge finds it.

use std::collections::{BTreeMap, BTreeSet};

use crate::credential::Holder;
use crate::crypto::PublicKey;
use crate::record::Namespace;
use crate::time::Micros;

#[derive(Default)]
pub(crate) struct Skipped {
    /// The namespaces whose records were skipped for lack of disk space.
    pub(crate) for_space: BTreeSet<Namespace>,
    /// Whether a peer's facts were skipped because the disk is full.
    pub(crate) lacks_facts: bool,
    /// Set when a fact is skipped, and cleared by the code that was offered the fact.
    pub(crate) has_just_skipped_fact: bool,
    /// The holders whose revocations were skipped. They are shut out all the same.
    revoked: BTreeMap<Namespace, BTreeSet<PublicKey>>,
    is_due: bool,
    last_retry: Option<Micros>,
    /// How often it has gone back. A follower that has seen a lower count starts over.
    retries: u64,
}

impl Skipped {
    /// Remembers a skipped revocation, unless its namespace has the `most` that an honest peer holds.
    pub(crate) fn revoke(&mut self, holder: Holder, most: usize) {
        let keys = self.revoked.entry(holder.namespace).or_default();
        keys.extend((keys.len() < most).then_some(holder.key));
    }

    pub(crate) fn is_revoked(&self, holder: &Holder) -> bool {
        self.revoked.get(&holder.namespace).is_some_and(|keys| keys.contains(&holder.key))
    }

    /// Notes that there may be room now.
    pub(crate) fn retry(&mut self) {
        self.is_due = true;
    }

    /// Has every follower start over with its next pass.
    pub(crate) fn retry_now(&mut self) {
        self.for_space.clear();
        self.lacks_facts = false;
        (self.is_due, self.retries) = (false, self.retries + 1);
    }

    /// Goes back if that is due, and it last did so at least `gap` ago.
    pub(crate) fn poll(&mut self, now: Micros, gap: Micros) {
        if self.is_due && self.last_retry.is_none_or(|last| now >= last + gap) {
            self.last_retry = Some(now);
            self.retry_now();
        }
    }

    /// Whether a follower that has `seen` so many retries has one to come.
    pub(crate) fn is_owed_to(&self, seen: u64) -> bool {
        self.is_due || seen != self.retries
    }

    pub(crate) fn retries(&self) -> u64 {
        self.retries
    }
}
