//! Answers to an audit.

use super::{Outcome, Replica, SessionId};
use crate::audit::{Challenge, Testimony};
use crate::crypto::Signed;
use crate::record::{Height, Key, Namespace, Stamp};
use crate::storage::Storage;
use crate::wire::{Reply, RequestId};

impl<S: Storage> Replica<S> {
    /// It testifies only where it would vote, so an honest replica holds all that it voted for.
    pub(super) fn testify(
        &mut self,
        session: SessionId,
        request: RequestId,
        namespace: Namespace,
        challenges: &[Challenge],
    ) -> Outcome {
        let (map, incarnation) = (&self.state.map, self.state.identity.number());
        let mut testimonies = Vec::new();
        for &Challenge { id, vote } in challenges {
            let Some(node) = self.state.me.filter(|_| self.check_serves(&id).is_ok()) else {
                testimonies.push(None);
                continue;
            };
            let key = Key { namespace, id };
            let header = self.records.header_from(&key, Height::default())?;
            let holds = header.map_or(Stamp::ABSENT, |(stamp, _)| stamp);
            let testimony = Testimony { node, epoch: map.epoch(), incarnation, vote, key, holds };
            testimonies.push(Some(Signed::new(&map.cluster, &self.key, testimony)));
        }
        self.sessions.reply(session, Reply::Audited { request, testimonies });
        Ok(())
    }
}
