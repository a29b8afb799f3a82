//! When a replica whose disk is a copy may answer clients again.
//!
//! If its whole group runs on copies, the writes that those lack are still validly signed, and may outrank new
//! ones. The copies' map may be outdated too. Only the operator's restore puts both right.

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

    /// An unmarked copy needs no operator once it has merged, if 2f+1 peers run on their own disks. At most f
    /// honest members then have copies, so each saved write had an honest holder.
    pub(super) fn review_origin(&mut self) {
        let is_intact = |peer: &&NodeId| {
            let follower = self.peers.get(**peer).filter(|it| self.is_current(it));
            let standing = follower.and_then(|it| it.standing.as_ref());
            standing.is_some_and(|it| !it.is_restored)
                || self.peers.overrides.declared.contains(peer)
        };
        let has_quorum = |members: &Vec<NodeId>| {
            members.iter().filter(is_intact).count() >= self.state.map.quorum()
        };
        if self.sets.origin == Origin::Copied
            && self.next.is_voting()
            && self.homes().iter().all(has_quorum)
        {
            self.admit_clients();
        }
    }

    fn admit_clients(&mut self) {
        if std::mem::take(&mut self.sets.origin) != Origin::Own {
            self.sessions.outputs.push(Output::Released);
            self.announce();
        }
    }
}
