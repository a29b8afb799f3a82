//! A *warrant* is an earlier charter that let a writer sign in an era in which the latest one does not.
//!
//! An honest member may hold the last copy of a write that was saved under it. To a merge, that member looks like
//! a liar with a thief's write, and only the warrant tells them apart. Quorate's tools void a signer only from a
//! new era on, so their namespaces have one only if an erased charter returns to unmarked copies.

use super::Replica;
use super::pass::Host;
use quorate_protocol::credential::Holder;
use quorate_protocol::fact::{Fact, Topic};
use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::formats::era::SignedCharter;
use quorate_protocol::storage::Storage;

/// A namespace has at most this many.
const MAX_WARRANTS: usize = 64;
/// Each but its first may take an equal share of this many bytes.
const WARRANT_BYTES: usize = 1 << 19;

/// How many warrants as long as this charter a namespace may have.
fn room_for(charter: &SignedCharter) -> usize {
    (WARRANT_BYTES / borsh::object_length(charter).unwrap_or(usize::MAX)).clamp(1, MAX_WARRANTS)
}

impl<S: Storage> Replica<S> {
    /// Whether `writer` could once sign in `era`. Until the first charter, every writer can.
    pub(crate) fn is_warranted(&self, writer: Holder, era: Era) -> bool {
        let warrant = self.facts.get(&Topic::Warrant(writer));
        let is_erased = |it: &&Fact| matches!(it, Fact::Warrant(_, former) if self.has_missed_recovery(former, era));
        era <= warrant.filter(|it| !is_erased(it)).and_then(Fact::warranted).unwrap_or(Era::FIRST)
            && self.verifier.writer(&writer).is_some()
            && (self.verifier.eras(&writer.namespace))
                .is_some_and(|eras| eras.admit(Ballot { era, ..Ballot::ZERO }))
    }

    /// Whether a recovery that `former` does not name came before `era`, so that it was not in force then.
    fn has_missed_recovery(&self, former: &SignedCharter, era: Era) -> bool {
        let charter = &former.1.body;
        self.is_erased(&charter.namespace, Ballot::first_of(era).after(charter.last_reopened()))
    }

    /// Whether a warrant shows more than the latest charter does, and is within the bounds.
    pub(super) fn wants_warrant(&self, writer: Holder, former: &SignedCharter) -> bool {
        let others =
            self.facts.holders(Topic::Warrant, writer.namespace).filter(|it| *it != writer);
        self.is_disowned(writer, former) && others.count() < room_for(former)
    }

    fn is_disowned(&self, writer: Holder, former: &SignedCharter) -> bool {
        let era = former.1.body.last_allowed(&writer.key);
        let both = self.verifier.charter(&writer.namespace).zip(era);
        self.verifier.writer(&writer).is_some()
            && both
                .is_some_and(|(latest, era)| era > Era::FIRST && !latest.allows(&writer.key, era))
    }

    /// Keeps a charter that has just been replaced, for each writer that the new one disowns.
    pub(super) fn keep_warrants(&mut self, former: &SignedCharter) {
        let writers = self.facts.holders(Topic::Writer, former.1.body.namespace);
        let disowned = writers.filter(|it| self.is_disowned(*it, former));
        let grants = disowned.filter_map(|it| Some(self.verifier.writer(&it)?.grant.clone()));
        for grant in Vec::from_iter(grants.take(room_for(former))) {
            let (writer, warrant) =
                (grant.body.holder(), Fact::Warrant(grant.into(), former.clone()));
            if self.facts.get(&warrant.topic()).is_none_or(|known| warrant.outranks(known))
                && self.wants_warrant(writer, former)
                && self.has_room_for_fact(&warrant)
            {
                self.keep(warrant);
            }
        }
    }
}
