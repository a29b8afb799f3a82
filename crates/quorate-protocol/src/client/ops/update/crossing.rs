//! The steps of a key's updates that cross into a new generation. See [`crate::client::ops::carry`].

use std::sync::Arc;

use super::{Next, Own, Updates};
use crate::client::context::Context;
use crate::client::jobs::Completion;
use crate::client::ops::carry::{Fate, Stranded};
use crate::client::{Cause, Cipher};
use crate::record::Stamp;
use crate::rotation::{Disks, Sweep};
use crate::rules::proposer::Base;

impl Updates {
    /// Gives up the step under way, now that its generation is closed.
    pub(crate) fn strand(&mut self, cx: &mut Context<impl Cipher>) {
        self.proposer.end_step(cx);
        (self.carried, self.held) = (None, None);
        // Updates that wrote nothing just begin again. Their proposal only carried a value, and may
        // have lost to a lower one, whose successors it would outrank.
        let own = self.own.take().filter(|_| self.batched.iter().any(|update| update.wrote));
        let Some(Own { successor: (version, ciphertext), is_chosen, .. }) = own else { return };
        match cx.strand(self.id, (version, &ciphertext), is_chosen).map(Arc::new) {
            Ok(own) => self.batched.iter_mut().for_each(|update| {
                update.stranded.get_or_insert_with(|| own.clone());
            }),
            Err(cause) => (self.batched.drain(..))
                .for_each(|update| cx.jobs.report(update.job, Completion::Failed(cause.clone()))),
        }
    }

    /// Prepares in the new generation.
    pub(crate) fn restart(&mut self, cx: &mut Context<impl Cipher>) -> Next {
        self.prepare(cx, 0)
    }

    /// Whether what it sends now may be a carried value, and is no update's write.
    ///
    /// Such a record outranks every old one, which is right only while the old generation stays
    /// closed. A restore opens it again, and no session outlives a restore.
    pub(super) fn only_carries(&self, cx: &Context<impl Cipher>) -> bool {
        (cx.generations.is_under_way() || cx.disks == Disks::Restored)
            && (self.own.is_none() || self.batched.iter().all(|update| !update.wrote))
    }

    /// Acts on the fates of the stranded updates. If any is covered, only those stay aboard.
    fn settle(&mut self, cx: &mut Context<impl Cipher>, fate: impl Fn(&Stranded) -> Fate) -> bool {
        for update in &mut self.batched {
            match update.stranded.as_deref().map(&fate) {
                None | Some(Fate::Covered) => {}
                Some(Fate::Unknown) if update.wrote => {
                    cx.jobs.report(update.job, Completion::Failed(Cause::Rotated));
                }
                Some(_) => {
                    cx.jobs.set_may_apply(update.job, false);
                    update.stranded = None;
                }
            }
        }
        self.batched.retain(|update| cx.jobs.is_open(update.job));
        let has_covered = self.batched.iter().any(|update| update.stranded.is_some());
        if has_covered {
            self.queue.splice(..0, self.batched.extract_if(.., |update| update.stranded.is_none()));
        }
        has_covered
    }

    /// Takes the step that a rotation calls for before the updates can build on `base`, if any.
    pub(super) fn cross(
        &mut self,
        cx: &mut Context<impl Cipher>,
        base: &mut Base,
        plaintext: Option<&Vec<u8>>,
    ) -> Option<Next> {
        let (generations, instance) = (cx.generations, base.instance);
        if !generations.is_old(&base.stamp.version) {
            // A get might find the key absent, and so leave a chosen carry beneath this record unsaved.
            self.is_unconfirmed |= cx.is_sweeping();
            self.settle(cx, |stranded| stranded.after(&base.stamp.version, generations));
            return None;
        }
        if let Some(unfinished) = base.unfinished.take() {
            return Some(self.send(cx, Some(instance), unfinished));
        }
        let has_covered = self.settle(cx, |stranded| match generations.sweep() {
            Sweep::NotBegun => stranded.beside(&base.stamp, generations),
            // Nothing was carried, and nothing will be.
            Sweep::Ended if base.stamp == Stamp::ABSENT => Fate::Lost,
            Sweep::Running(_) | Sweep::Ended => Fate::Unknown,
        });
        let stranded = self.batched.iter().filter_map(|update| update.stranded.as_deref());
        let (highest, plaintext) = (stranded.map(|own| (own.stamp, &own.plaintext)))
            .chain(plaintext.map(|plaintext| (base.stamp, plaintext)))
            .max_by_key(|(stamp, _)| *stamp)?;
        let version = generations.carried(&highest.version);
        let first = (version, cx.cipher.seal(&cx.key_of(self.id), &version, plaintext));
        let plaintext = plaintext.clone();
        // Updates that write nothing have read the value that is carried, once that is saved.
        if has_covered || self.only_read(cx, (Some(plaintext), version)) {
            self.stake(cx, instance, &first);
        }
        Some(self.send(cx, Some(instance), first))
    }
}
