//! Tells clients of the revocations that no charter lists, so that no liar can pass off those writers' signatures.

use crate::{Replica, SessionId};
use quorate_protocol::credential::Holder;
use quorate_protocol::crypto::PublicKey;
use quorate_protocol::fact::{Fact, Topic};
use quorate_protocol::formats::era::MAX_MEMBERS;
use quorate_protocol::record::Namespace;
use quorate_protocol::storage::Storage;
use quorate_protocol::wire::Reply;

impl<S: Storage> Replica<S> {
    fn unlisted(
        &self,
        namespace: Namespace,
        keys: impl Iterator<Item = PublicKey>,
    ) -> Option<Reply> {
        let charter = self.verifier.charter(&namespace);
        let unlisted = keys.filter(|key| charter.is_none_or(|it| it.allows(key, it.era)));
        let signed = |key| match self.facts.get(&Topic::Revoked(Holder { namespace, key }))? {
            Fact::Revoked(signed) => Some(signed.1.clone()),
            _ => None,
        };
        let revocations = Vec::from_iter(unlisted.filter_map(signed).take(MAX_MEMBERS));
        (!revocations.is_empty()).then_some(Reply::Revocations(revocations))
    }

    /// For a session that has just begun.
    pub(super) fn tell_revocations(&mut self, session: SessionId, namespace: Namespace) {
        let keys = self.facts.holders(Topic::Revoked, namespace).map(|it| it.key);
        if let Some(reply) = self.unlisted(namespace, keys) {
            self.sessions.reply(session, reply);
        }
    }

    /// Call it after each commit, so that a burst of them takes few replies.
    pub(crate) fn tell_new_revocations(&mut self) {
        for (namespace, keys) in std::mem::take(&mut self.upkeep.untold) {
            let Some(reply) = self.unlisted(namespace, keys.into_iter()) else { continue };
            for session in self.sessions.clients_of(namespace) {
                self.sessions.reply(session, reply.clone());
            }
        }
    }
}
