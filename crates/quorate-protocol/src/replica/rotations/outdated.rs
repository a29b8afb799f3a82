//! Clients of release 0.2.0, which take the previous generation to be the number before.
//!
//! While a rotation skips numbers, they would take every key that it has not reached for void.

use crate::crypto::PublicKey;
use crate::record::Namespace;
use crate::replica::{Outcome, Replica, SessionId};
use crate::rotation::{MAX_MEMBERS, SKIPS_SINCE};
use crate::storage::Storage;
use crate::wire::{Denial, Refusal, Reply, RequestId};

impl<S: Storage> Replica<S> {
    /// The key of `session`, if it is such a client's.
    fn outdated_key(&mut self, session: SessionId) -> Option<PublicKey> {
        self.sessions.get(session).filter(|open| open.version < SKIPS_SINCE).map(|open| open.key)
    }

    /// A client offers its decree before it asks anything under it, so one that would misread the
    /// decree gets no answer from an honest replica of this release.
    pub(crate) fn check_can_follow(
        &mut self,
        session: SessionId,
        namespace: &Namespace,
    ) -> Result<(), Refusal> {
        let misreads = self.outdated_key(session).is_some()
            && self.verifier.generations(namespace).is_skipping();
        if misreads { Err(Refusal::Unsupported) } else { Ok(()) }
    }

    /// Tells the owner whether a rotation that skips would stop one of `keys`.
    pub(crate) fn show_outdated(
        &mut self,
        session: SessionId,
        request: RequestId,
        namespace: Namespace,
        mut keys: Vec<PublicKey>,
    ) -> Outcome {
        if keys.len() > MAX_MEMBERS {
            return Err(Denial::Violation.into());
        }
        keys.sort_unstable();
        let is_open = (self.sessions.clients_of(namespace).into_iter())
            .filter_map(|client| self.outdated_key(client))
            .any(|key| keys.binary_search(&key).is_ok());
        self.sessions.reply(session, Reply::Outdated { request, is_open, clock: self.now.wall });
        Ok(())
    }
}
