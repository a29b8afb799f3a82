//! Which updates may grow a record in a full namespace.
//!
//! A proposal that found no room would leave its outcome unknown, so the client refuses it unsigned.

use std::borrow::Cow;

use super::{Function, Updates};
use crate::client::context::Context;
use crate::client::jobs::Completion;
use crate::client::{Cause, Cipher, Growth};
use crate::envelope::Envelope;
use crate::map::GroupId;
use crate::storage::{grows, size};

impl<C: Cipher> Context<C> {
    /// Fails if more than f members of `group` have last said that the namespace is full.
    pub(crate) fn check_known_room(&mut self, group: GroupId) -> Result<(), Cause> {
        self.check_room(group, |_, link| link.session.as_ref()?.shortage)
    }
}

/// An annotation counts as no growth, or a write of the same size could be refused. It has a limit, so
/// the overdraft bears it.
fn unannotated(plaintext: &[u8]) -> Cow<'_, [u8]> {
    let annotated = Envelope::decode(plaintext).filter(|it| !it.annotation.is_empty());
    annotated.map_or(plaintext.into(), |it| Envelope { annotation: &[], ..it }.encode().into())
}

impl Updates {
    /// If `plaintext` in place of `ciphertext` grows a full namespace, this fails the updates that may
    /// not cause that. If there are any, it gives the plaintext on which the others must run again.
    pub(super) fn refuse_growth(
        &mut self,
        cx: &mut Context<impl Cipher>,
        ciphertext: &[u8],
        plaintext: &[u8],
    ) -> Option<Option<Vec<u8>>> {
        let overhead = cx.cipher.overhead();
        // The delete of an unpadded record can be the longer of the two, but only by a size class, and once.
        let is_delete = |new: &[u8]| {
            Envelope::decode(new)
                .is_some_and(|it| it == Envelope::plain(it.name, None).annotated(it.annotation))
        };
        let needed = |old: Option<usize>, new: &[u8]| match old {
            None => Growth::Create,
            Some(old) if grows(size(old), size(new.len() + overhead)) && !is_delete(new) => {
                Growth::Enlarge
            }
            Some(_) => Growth::None,
        };
        if needed(Some(ciphertext.len()).filter(|&old| old > 0), plaintext) == Growth::None {
            return None;
        }
        let cause = cx.check_known_room(cx.group_of(&self.id)).err()?;
        // Each update has written what the next one found.
        let (mut next, mut refused, mut first) = (plaintext, Vec::new(), None);
        for update in self.batched.iter().rev().filter(|it| !matches!(it.function, Function::Read))
        {
            let found = update.found.as_deref().map(|it| unannotated(it).len() + overhead);
            if update.wrote && needed(found, &unannotated(next)) > update.growth {
                refused.push(update.job);
            }
            (next, first) = (update.found.as_deref().unwrap_or_default(), Some(&update.found));
        }
        let found = first.filter(|_| !refused.is_empty())?.clone();
        refused.into_iter().for_each(|job| cx.jobs.report(job, Completion::Failed(cause.clone())));
        self.batched.retain(|update| cx.jobs.is_open(update.job));
        Some(found)
    }
}
