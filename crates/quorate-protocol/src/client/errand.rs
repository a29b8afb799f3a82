//! Errands: writes that one client, the *agent*, runs for another, their *origin*.
//!
//! The agent signs nothing that could make the write take effect until the origin has its
//! [`Draft`] and has said to go ahead. So an origin that gives up on its agent either has let
//! nothing go ahead, and starts afresh, or holds all that it needs to finish that very write.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use super::context::Context;
use super::jobs::{JobId, News};
use super::{Cause, Cipher, Client, Success, UpdateFn};
use crate::batch::Item;
use crate::record::{Id, Version};
use crate::wire::Pursuit;

/// A part of a write that two clients of one namespace share.
pub enum Errand {
    /// At the agent: a put's first round. It ends with a draft.
    Put(Vec<u8>),
    /// At the agent: an update. It ends with a draft if it would write.
    Update(UpdateFn),
    /// At the agent: the origin holds this draft. If an update's draft loses to a rival, this ends
    /// with another.
    Proceed(Draft),
    /// At the origin: finishes a put from the draft that it let go ahead.
    FinishPut(Draft),
    /// At the origin: finds out whether the last draft that it let go ahead was chosen, and runs
    /// the update itself if that never can be.
    FinishUpdate {
        /// That draft.
        draft: Draft,
        /// The update.
        function: UpdateFn,
        /// A plaintext that means the same as [`Draft::before`].
        unchanged: Vec<u8>,
    },
}

impl Errand {
    /// Whether another client may have made it take effect already.
    pub(super) fn is_under_way(&self) -> bool {
        matches!(self, Self::FinishPut(_) | Self::FinishUpdate { .. })
    }
}

/// The one record by which an errand may take effect. An update's draft holds plaintext.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Draft {
    pub(super) version: Version,
    pub(super) ciphertext: Bytes,
    pub(super) stake: Option<Stake>,
}

/// What an update's draft adds.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Stake {
    /// The job that waits at the agent.
    pub(super) job: JobId,
    pub(super) pursuit: Pursuit,
    /// The base's plaintext, and what the update's function was given.
    pub(super) before: Option<Bytes>,
    pub(super) found: Option<Vec<u8>>,
}

impl Draft {
    /// Its key generation. Only a client that is in the same one can finish an update.
    pub fn generation(&self) -> u32 {
        self.version.generation
    }

    /// The plaintext of the record that an update's draft would follow, if there is one.
    pub fn before(&self) -> Option<&[u8]> {
        self.stake.as_ref()?.before.as_deref()
    }

    /// Roughly how many bytes it holds.
    pub fn size(&self) -> usize {
        self.ciphertext.len() + 2 * self.before().map_or(0, <[u8]>::len)
    }

    fn into_item(self, id: Id) -> Item {
        Item { id, version: self.version, bid: None, ciphertext: self.ciphertext }
    }
}

impl<C: Cipher> Context<C> {
    /// Sends a put's new record to be stored, or to its origin.
    pub(super) fn post_put(&mut self, job: JobId, item: Item) {
        if !self.jobs.is_errand(job) {
            return self.post(job, item);
        }
        let draft = Draft { version: item.version, ciphertext: item.ciphertext, stake: None };
        self.jobs.succeed(job, Success { draft: Some(Box::new(draft)), ..Success::default() });
    }
}

impl<C: Cipher> Client<C> {
    pub(super) fn start_errand(&mut self, job: JobId, id: Id, errand: Errand) {
        if !errand.is_under_way() {
            self.cx.jobs.mark_errand(job);
        }
        match errand {
            Errand::Put(plaintext) => self.start_probe(job, id, plaintext),
            Errand::Update(function) => self.updates_of(id).push(job, function),
            Errand::Proceed(Draft { stake: Some(stake), .. }) => {
                self.cx.jobs.unpark(stake.job, job);
                if self.stirred.last() != Some(&id) {
                    self.stirred.push(id);
                }
            }
            Errand::Proceed(draft) | Errand::FinishPut(draft) if draft.stake.is_none() => {
                self.cx.jobs.set_may_apply(job, true);
                self.repost(job, draft.into_item(id));
            }
            Errand::FinishUpdate {
                draft: Draft { version, ciphertext, stake: Some(stake) },
                function,
                unchanged,
            } => self.updates_of(id).adopt(job, function, stake, (version, ciphertext), unchanged),
            _ => self.cx.jobs.report(job, News::Failed(Cause::HandedBack)),
        }
    }
}
