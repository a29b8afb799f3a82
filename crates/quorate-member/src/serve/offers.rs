//! Asks writers for what only they can sign: a write that decides a key, or their clock.

use std::collections::BTreeMap;

use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::{Replica, SessionId};
use quorate_protocol::record::{Id, Key, Namespace};
use quorate_protocol::storage::Storage;
use quorate_protocol::wire::{MAX_OFFER, Reply};

/// The keys to offer at the end of this turn. A pass offers a key again until it is decided.
#[derive(Default)]
pub(super) struct Offers(BTreeMap<Namespace, Vec<Id>>);

impl<S: Storage> Replica<S> {
    pub(crate) fn offer(&mut self, Key { namespace, id }: Key) {
        self.serving.offers.0.entry(namespace).or_default().push(id);
    }

    pub(crate) fn send_offers(&mut self) {
        while let Some((namespace, ids)) = self.serving.offers.0.pop_first() {
            let Some(session) = self.choose_writer(namespace) else { continue };
            for ids in ids.chunks(MAX_OFFER) {
                self.sessions.reply(session, Reply::Offer(ids.to_vec()));
            }
        }
    }

    pub(crate) fn want_clock(&mut self, namespace: Namespace) {
        if let Some(session) = self.choose_writer(namespace) {
            self.sessions.reply(session, Reply::WantClock);
        }
    }

    /// The one that was heard last is the likeliest to be awake. But it may ignore the request, so
    /// half the time any other does.
    fn choose_writer(&mut self, namespace: Namespace) -> Option<SessionId> {
        let charter = self.verifier.charter(&namespace);
        let writers = self.sessions.writers_of(namespace).filter(|(_, open)| !open.is_tool);
        let able =
            writers.filter(|(_, open)| charter.is_none_or(|it| it.allows(&open.key, it.era)));
        let able = Vec::from_iter(able.map(|(session, open)| (open.heard, session)));
        let chosen = if self.rng.random() { able.iter().max() } else { able.choose(&mut self.rng) };
        chosen.map(|(_, session)| *session)
    }
}
