//! After a start, a replica takes no write from a client until it has heard of the revocations that it
//! missed. Repair would spread a revoked writer's batch from it to the whole group.
//!
//! A revocation is on 2f+1 members, so f+1 honest ones have it. If this replica is not among them, any 2f
//! of its peers include one. That many vote whenever its own vote is of use. A replica that does not vote
//! may have lost its own copy, or may never have been a member, and so needs 2f+1.

use crate::Replica;
use quorate_protocol::storage::Storage;
use quorate_protocol::wire::Refusal;

impl<S: Storage> Replica<S> {
    /// Whether it has listed the facts of enough voting peers.
    fn has_listed(&self) -> bool {
        let map = &self.state.map;
        let own = self.state.me.and_then(|me| map.layout.group_with(me));
        let members = own.into_iter().flat_map(|group| map.layout.members(group));
        let listed =
            members.filter(|peer| self.peers.get(**peer).is_some_and(|it| it.has_listed_voter));
        let needed = map.quorum() - usize::from(self.state.is_voting());
        own.is_some() && listed.count() >= needed
    }

    /// Whether it has heard from enough peers since it started.
    pub(crate) fn is_informed(&self) -> bool {
        self.peers.is_informed || self.has_listed()
    }

    /// Refuses a client's batch unless it is informed.
    pub(crate) fn check_informed(&mut self) -> Result<(), Refusal> {
        self.peers.is_informed = self.is_informed();
        if self.peers.is_informed { Ok(()) } else { Err(Refusal::CatchingUp) }
    }
}
