//! When a replica whose disk is a copy may answer clients again.
//!
//! If its whole group runs on copies, the writes that those lack are still validly signed, and may outrank new
//! ones. The copies' map may be outdated too. Only the operator's restore puts both right.
//! The same holds after a salvage that has closed no namespace, since that may have lost revocations.

use super::peers::{Follower, Listing};
use crate::pass::Host;
use crate::state::Name;
use crate::{Origin, Outcome, Output, Replica, SessionId};
use quorate_protocol::credential::Holder;
use quorate_protocol::formats::ballot::Era;
use quorate_protocol::incarnation::Condition;
use quorate_protocol::map::{Epoch, NodeId};
use quorate_protocol::storage::Storage;
use quorate_protocol::wire::{Refusal, Reply, RequestId};

impl<S: Storage> Replica<S> {
    /// Takes the operator's word that the restore's eras are on this disk, and that the current map has `epoch`.
    /// No incarnation that the restore erased has reached `number`.
    pub(crate) fn release(
        &mut self,
        session: SessionId,
        request: RequestId,
        epoch: Epoch,
        number: u32,
    ) -> Outcome {
        if self.state.map.epoch() < epoch {
            return Err(Refusal::Inapplicable.into());
        }
        self.sets.is_released = true;
        if number > self.peers.erased_below {
            self.peers.erased_below = number;
            self.staging.note(self.now.steady, Name::ErasedBelow.set(&number));
            self.staging.hurry();
        }
        self.admit_clients();
        self.sessions.reply(session, Reply::Done { request });
        Ok(())
    }

    /// Counts as a marked copy from now on. The note is in no later commit than that which lets it vote.
    pub(super) fn hold_clients(&mut self) {
        (self.sets.origin, self.sets.is_released) = (Origin::Restored, false);
        self.staging.note(self.now.steady, Name::Salvaged.set(&true));
        self.staging.hurry();
        self.announce();
    }

    /// An unmarked copy needs no operator once it has merged, if f+1 peers are no copies. One of those is honest,
    /// so the group was not restored as a whole, and the copy is only an old disk.
    ///
    /// An empty disk takes its facts from f+1 honest peers that are not lost. If all of those may be copies, it
    /// becomes one too, in no later commit than that which lets it vote.
    pub(super) fn review_origin(&mut self) {
        let has_witnesses = |members: &Vec<NodeId>| self.has_honest(members, Self::is_witness);
        match self.sets.origin {
            // It has the restore's eras, whatever its peers were when it last listed them.
            _ if self.sets.is_released => {}
            Origin::Own if self.is_being_filled() && self.has_listed_copies() => {
                self.sets.origin = Origin::Copied;
                self.staging.note(self.now.steady, Name::FromCopies.set(&true));
                self.announce();
            }
            Origin::Copied
                if self.next.is_voting()
                    && !self.is_being_filled()
                    && self.have_eras_landed()
                    && self.homes().iter().all(has_witnesses) =>
            {
                self.admit_clients();
            }
            _ => {}
        }
    }

    /// Whether a signature that a rotation before 0.4.0 has voided will count again in the restore's era.
    /// Marked copies merge before that era begins.
    pub(super) fn could_sign_on_copies(&self, writer: Holder, era: Era) -> bool {
        self.is_marked()
            && self.verifier.writer(&writer).is_some()
            && self.verifier.charter(&writer.namespace).is_some_and(|it| {
                era < it.records_from && (era <= Era::FIRST || it.allows(&writer.key, era))
            })
    }

    /// Whether it is lost, or is a new server that is taking over its first slots.
    fn is_being_filled(&self) -> bool {
        self.state.identity.condition == Condition::Lost
            || self.state.is_adopting() && self.state.established().count() == 0
    }

    fn has_listed_copies(&self) -> bool {
        let map = &self.state.map;
        let is_copy = |_: &Self, it: &Follower| it.listed.is_some_and(|it| it.is_of_copy);
        let group = map.layouts().find_map(|layout| layout.group_with(self.state.me?));
        group.is_some_and(|own| map.layouts().any(|it| self.has_honest(it.members(own), is_copy)))
    }

    /// Whether f+1 of these members pass `test`.
    fn has_honest(&self, members: &[NodeId], test: impl Fn(&Self, &Follower) -> bool) -> bool {
        let followers = members.iter().filter_map(|peer| self.peers.get(*peer));
        followers.filter(|it| test(self, it)).count() > self.state.map.faults()
    }

    /// A peer that the operator has released is one too. Its facts then bring the restore's eras, and it lists them
    /// only under the same map.
    fn is_witness(&self, follower: &Follower) -> bool {
        let is_of_own_disk = |it: Listing| it.condition == Condition::Voting && !it.is_of_copy;
        self.has_usable_standing(follower)
            && follower.standing.as_ref().is_some_and(|it| !it.is_restored)
            && follower.listed.is_some_and(is_of_own_disk)
    }

    fn admit_clients(&mut self) {
        if std::mem::take(&mut self.sets.origin) != Origin::Own {
            self.staging.note(self.now.steady, Name::FromCopies.delete());
            self.staging.note(self.now.steady, Name::Salvaged.delete());
            self.staging.hurry();
            self.sessions.outputs.push(Output::Released);
            self.announce();
        }
    }
}
