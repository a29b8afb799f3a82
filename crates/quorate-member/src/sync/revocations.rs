//! After a start, a replica takes no write from a client until it has heard of the revocations that it
//! missed. Repair would spread a revoked writer's batch from it to the whole group.
//!
//! A revocation is on 2f+1 members, so f+1 honest ones have it. If this replica is not among them, any 2f
//! of its peers include one. That many vote whenever its own vote is of use. A replica that does not vote
//! may have lost its own copy, or may never have been a member, and so needs 2f+1.
//!
//! It does the same for one namespace when anybody but the operator shows it a recovery. That may have come without the
//! charter, and clients believe a void signer whose writes of a recovery's era an honest member has taken.

use crate::Replica;
use quorate_protocol::record::Namespace;
use quorate_protocol::storage::Storage;
use quorate_protocol::wire::Refusal;

impl<S: Storage> Replica<S> {
    /// Whether it has listed the facts of enough voting peers, each from after the tick `since`.
    fn has_listed(&self, since: u64) -> bool {
        let map = &self.state.map;
        let own = self.state.me.and_then(|me| map.layout.group_with(me));
        let members = own.into_iter().flat_map(|group| map.layout.members(group));
        let listed = members.filter_map(|peer| self.peers.get(*peer)?.listed_voter);
        let needed = map.quorum() - usize::from(self.state.is_voting());
        own.is_some() && listed.filter(|began| since < *began).count() >= needed
    }

    /// Whether it has heard from enough peers since it started.
    pub(crate) fn is_informed(&self) -> bool {
        self.peers.is_informed || self.has_listed(0)
    }

    /// Asks its peers for the charter from before a recovery that is news.
    pub(crate) fn seek_charter(&mut self, namespace: Namespace) {
        let heard = self.peers.tick();
        self.peers.recovered.insert(namespace, heard);
        self.peers.each.values_mut().flatten().for_each(|follower| follower.list_again());
    }

    /// Stops asking for it.
    pub(crate) fn trust_charter(&mut self, namespace: &Namespace) {
        self.peers.recovered.remove(namespace);
    }

    /// Whether it may be in a recovery's era without a charter that its group had by then.
    pub(crate) fn may_lack_charter(&self, namespace: &Namespace) -> bool {
        self.verifier.eras(namespace).is_some_and(|eras| eras.is_in_recovery())
            && !(self.peers.recovered.get(namespace))
                .map_or(self.is_informed(), |heard| self.has_listed(*heard))
    }

    /// Refuses a client's batch unless it is informed.
    pub(crate) fn check_informed(&mut self, namespace: &Namespace) -> Result<(), Refusal> {
        if self.may_lack_charter(namespace) {
            return Err(Refusal::CatchingUp);
        }
        self.trust_charter(namespace);
        self.peers.is_informed = self.is_informed();
        if self.peers.is_informed { Ok(()) } else { Err(Refusal::CatchingUp) }
    }
}
