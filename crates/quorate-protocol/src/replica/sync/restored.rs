//! When a replica whose disk is a copy may answer clients again.
//!
//! If its whole group runs on copies, the writes that those lack are still validly signed, and may outrank new
//! ones. The copies' map may be outdated too. Only the operator's restore puts both right.

use super::peers::Follower;
use crate::incarnation::Condition;
use crate::map::{Epoch, NodeId};
use crate::replica::{Origin, Outcome, Output, Replica, SessionId};
use crate::storage::Storage;
use crate::wire::{Refusal, Reply, RequestId};

impl<S: Storage> Replica<S> {
    /// Takes the operator's word that the restore's eras are on this disk, and that the current map has `epoch`.
    pub(crate) fn release(
        &mut self,
        session: SessionId,
        request: RequestId,
        epoch: Epoch,
    ) -> Outcome {
        if self.state.map.epoch() < epoch {
            return Err(Refusal::Inapplicable.into());
        }
        self.admit_clients();
        self.sessions.reply(session, Reply::Done { request });
        Ok(())
    }

    /// An unmarked copy needs no operator once it has merged, if f+1 peers have kept their disks. One of those is
    /// honest, so the group was not restored as a whole, and the copy is only an old disk.
    pub(super) fn review_origin(&mut self) {
        let has_witnesses = |members: &Vec<NodeId>| {
            let followers = members.iter().filter_map(|peer| self.peers.get(*peer));
            followers.filter(|it| self.is_witness(it)).count() > self.state.map.faults()
        };
        if self.sets.origin == Origin::Copied
            && self.next.is_voting()
            && self.have_eras_landed()
            && self.homes().iter().all(has_witnesses)
        {
            self.admit_clients();
        }
    }

    /// A peer that the operator released before this replica started looks as if it had kept its disk. Its facts
    /// then bring the restore's eras, and it lists them only under the same map.
    fn is_witness(&self, follower: &Follower) -> bool {
        self.has_usable_standing(follower)
            && !follower.has_lacked_its_disk
            && follower.listed.is_some_and(|listing| listing.condition == Condition::Voting)
    }

    fn admit_clients(&mut self) {
        if std::mem::take(&mut self.sets.origin) != Origin::Own {
            self.sessions.outputs.push(Output::Released);
            self.announce();
        }
    }
}
