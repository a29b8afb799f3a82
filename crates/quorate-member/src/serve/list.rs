//! Lists a namespace's ids for a client. The other side is `quorate_engine::listing`.
//!
//! All listings together get one page of the feed a millisecond, so live traffic never waits for
//! more than a page. Namespaces take turns, so that none can crowd out another. A reply gathers
//! several pages, so that distance does not set the pace. A page skips what the store knows to be of
//! other namespaces or slots.

use std::collections::BTreeSet;
use std::task::Poll;

use super::cold::Stall;
use crate::session::budget::Account;
use crate::session::round_robin::RoundRobin;
use crate::{Outcome, Replica, SessionId};
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::map::{SlotSet, slot};
use quorate_protocol::record::{Fingerprint, Id, Key, Namespace};
use quorate_protocol::storage::Storage;
use quorate_protocol::storage::writes::Entry;
use quorate_protocol::time::{MILLISECOND, Micros};
use quorate_protocol::wire::{Cursor, FRAME_BUDGET, Refusal, Reply, RequestId};

const PAGE_INTERVAL: Micros = MILLISECOND;
/// The most pages in a reply. A namespace's listings that wait together share them.
const PAGES: usize = 16;
/// A reply ends once its ids and fingerprints take this many bytes.
const REPLY_BYTES: usize = FRAME_BUDGET / 2;

#[derive(Default)]
pub(crate) struct Lists {
    /// The requests that wait. Only a namespace's first holds any ids.
    waiting: RoundRobin<Asked>,
    /// Those that have a request waiting.
    sessions: BTreeSet<SessionId>,
    next_page: Micros,
}

struct Asked {
    session: SessionId,
    request: RequestId,
    slots: SlotSet,
    since: Ballot,
    cursor: Cursor,
    ids: Vec<Id>,
    /// Present if the client wants them.
    fingerprints: Option<Vec<Fingerprint>>,
    pages: usize,
    /// For the next page.
    stall: Stall,
}

impl Asked {
    fn bytes(&self) -> usize {
        size_of_val(&self.ids[..]) + self.fingerprints.as_deref().map_or(0, size_of_val)
    }
}

impl Lists {
    pub(crate) fn next_wake(&self) -> Micros {
        if self.waiting.is_empty() { Micros::MAX } else { self.next_page }
    }
}

impl<S: Storage> Replica<S> {
    pub(crate) fn list_ids(
        &mut self,
        session: SessionId,
        request: RequestId,
        namespace: Namespace,
        (slots, since): (SlotSet, Ballot),
        cursor: Cursor,
        with_fingerprints: bool,
    ) -> Outcome {
        if !self.serving.lists.sessions.insert(session) {
            return Err(Refusal::Overloaded.into());
        }
        let (ids, fingerprints) = (Vec::new(), with_fingerprints.then(Vec::new));
        let stall = Stall::default();
        let asked =
            Asked { session, request, slots, since, cursor, ids, fingerprints, pages: 0, stall };
        self.serving.lists.waiting.push(namespace, asked);
        Ok(())
    }

    /// Reads a page for the next namespace's first request, if one is due.
    pub(crate) fn poll_lists(&mut self) {
        while self.serving.lists.next_page <= self.now.steady
            && let Some((namespace, mut asked)) = self.serving.lists.waiting.pop()
        {
            let others = self.serving.lists.waiting.len_of(&namespace);
            let share = PAGES.min(self.tuning.page_records) / (others + 1);
            match self.list_page(namespace, &mut asked) {
                Ok(true) if asked.pages < share.max(1) && asked.bytes() < REPLY_BYTES => {
                    self.serving.lists.waiting.put_back(namespace, asked);
                }
                outcome => {
                    let Asked { session, request, cursor: next, ids, fingerprints, .. } = asked;
                    for set in self.sets.ids().filter(|_| fingerprints.is_some()) {
                        self.tell_ceiling(session, set, namespace);
                    }
                    let fingerprints = fingerprints.unwrap_or_default();
                    self.serving.lists.sessions.remove(&session);
                    self.tell_bounds(Account { session, namespace });
                    self.tell_loss(session);
                    let reply = |more| Reply::Listed { request, ids, fingerprints, next, more };
                    let outcome = outcome.map(|more| self.sessions.reply(session, reply(more)));
                    self.conclude(session, request, outcome);
                }
            }
        }
    }

    /// Says whether the feed goes on. A page counts only if it is read while the replica votes on
    /// all of the slots.
    fn list_page(&mut self, namespace: Namespace, asked: &mut Asked) -> Outcome<bool> {
        self.sets.check_lists(&namespace, &asked.slots)?;
        self.sessions.get(asked.session).ok_or(Refusal::Inapplicable)?;
        self.serving.lists.next_page = self.now.steady + PAGE_INTERVAL;
        let (storage, limit) = (&self.store, self.tuning.page_records);
        // Another incarnation's feed may have had other records at the same positions.
        let issuer = self.state.identity.nonce();
        let is_own = asked.cursor.issuer == issuer && asked.cursor.position <= storage.feed_end();
        let from = if is_own { asked.cursor.position } else { 0 };
        asked.cursor = Cursor { issuer, position: from };
        let page = match asked.since {
            Ballot::ZERO => storage.try_slots((namespace, &asked.slots), from, limit)?,
            since => storage.try_entries(&[(namespace, since)].into(), from, limit)?,
        };
        let Poll::Ready(page) = page else {
            if asked.stall.go_on(self.now.steady) {
                self.serving.lists.next_page = self.serving.lists.next_page.min(asked.stall.until);
            }
            return Ok(true);
        };
        (asked.stall, asked.cursor.position) = (Stall::default(), page.next);
        for Entry { key: Key { id, .. }, fingerprint, .. } in page.entries {
            if asked.slots.contains(slot(&id)) {
                asked.ids.push(id);
                asked.fingerprints.iter_mut().for_each(|column| column.push(fingerprint));
            }
        }
        asked.pages += 1;
        Ok(!page.is_last)
    }
}
