//! Lists a namespace's ids for a client. The other side is [`crate::listing`].
//!
//! All listings together get one page of the feed a millisecond, so live traffic never waits for
//! more than a page. Namespaces take turns, so that none can crowd out another. A reply gathers
//! several pages, so that distance does not set the pace. Pages that hold nothing of the namespace
//! are skipped.

use std::collections::BTreeSet;
use std::task::Poll;

use super::cold::Stall;
use crate::map::{SlotSet, slot};
use crate::record::{Id, Namespace};
use crate::replica::session::round_robin::RoundRobin;
use crate::replica::{Outcome, Replica, SessionId};
use crate::storage::Storage;
use crate::time::{MILLISECOND, Micros};
use crate::wire::{FRAME_BUDGET, Refusal, Reply, RequestId};

const PAGE_INTERVAL: Micros = MILLISECOND;
/// The most pages in a reply. A namespace's listings that wait together share them.
const PAGES: usize = 16;
/// A reply ends once it has this many ids.
const REPLY_IDS: usize = FRAME_BUDGET / 2 / size_of::<Id>();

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
    ids: Vec<Id>,
    pages: usize,
    /// For the next page.
    stall: Stall,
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
        slots: &SlotSet,
        restart: bool,
    ) -> Outcome {
        if !self.lists.sessions.insert(session) {
            return Err(Refusal::Overloaded.into());
        }
        if let Some(open) = self.sessions.get(session).filter(|_| restart) {
            open.listed = 0;
        }
        let (slots, ids, stall) = (slots.clone(), Vec::new(), Stall::default());
        self.lists.waiting.push(namespace, Asked { session, request, slots, ids, pages: 0, stall });
        Ok(())
    }

    /// Reads a page for the next namespace's first request, if one is due.
    pub(crate) fn poll_lists(&mut self) {
        while self.lists.next_page <= self.now.steady
            && let Some((namespace, mut asked)) = self.lists.waiting.pop()
        {
            let others = self.lists.waiting.len_of(&namespace);
            let share = PAGES.min(self.tuning.page_records) / (others + 1);
            match self.list_page(namespace, &mut asked) {
                Ok(true) if asked.pages < share.max(1) && asked.ids.len() < REPLY_IDS => {
                    self.lists.waiting.put_back(namespace, asked);
                }
                outcome => {
                    let Asked { session, request, ids, .. } = asked;
                    self.lists.sessions.remove(&session);
                    let reply = |more| Reply::Listed { request, ids, more };
                    let outcome = outcome.map(|more| self.sessions.reply(session, reply(more)));
                    self.conclude(session, request, outcome);
                }
            }
        }
    }

    /// Says whether the feed goes on. A page counts only if it is read while the replica votes on
    /// all of the slots.
    fn list_page(&mut self, namespace: Namespace, asked: &mut Asked) -> Outcome<bool> {
        if !self.owned.covers(&asked.slots) {
            return Err(Refusal::Moved.into());
        }
        if !self.state.is_voting() || !self.state.identity.merged.covers(&asked.slots) {
            return Err(Refusal::CatchingUp.into());
        }
        let open = self.sessions.get(asked.session).ok_or(Refusal::Inapplicable)?;
        self.lists.next_page = self.now.steady + PAGE_INTERVAL;
        let (storage, limit) = (&self.records.storage, self.tuning.page_records);
        open.listed = storage.skip_to(&namespace, open.listed);
        let page = match storage.try_feed(open.listed, limit)? {
            Poll::Ready(page) => page,
            Poll::Pending if asked.stall.go_on(self.now.steady) => {
                self.lists.next_page = self.lists.next_page.min(asked.stall.until);
                return Ok(true);
            }
            Poll::Pending => storage.feed(open.listed, limit)?,
        };
        asked.stall.advance();
        open.listed = page.next;
        let keys = page.entries.iter().map(|(key, _)| key);
        let own = keys.filter(|key| key.namespace == namespace).map(|key| key.id);
        asked.ids.extend(own.filter(|id| asked.slots.contains(slot(id))));
        asked.pages += 1;
        Ok(page.next < page.end || self.mending.has_any_of(&namespace))
    }
}
