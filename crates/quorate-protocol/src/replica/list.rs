//! Lists a namespace's ids for a client. The other side is [`crate::listing`].
//!
//! All listings together get one page of the feed a millisecond, so live traffic never waits for
//! more than a page. A reply gathers several pages, so that distance does not set the pace.

use std::collections::VecDeque;

use super::{Outcome, Replica, SessionId};
use crate::map::{SlotSet, slot};
use crate::record::{Id, Namespace};
use crate::storage::Storage;
use crate::time::{MILLISECOND, Micros};
use crate::wire::{FRAME_BUDGET, Refusal, Reply, RequestId};

const PAGE_INTERVAL: Micros = MILLISECOND;
/// The most pages in a reply. Listings that wait together share them.
const PAGES: usize = 16;
/// A reply ends once it has this many ids.
const REPLY_IDS: usize = FRAME_BUDGET / 2 / size_of::<Id>();

/// The requests that wait, at most one of each session. Only the first holds any ids.
#[derive(Default)]
pub(super) struct Lists {
    waiting: VecDeque<Asked>,
    next_page: Micros,
}

struct Asked {
    session: SessionId,
    request: RequestId,
    namespace: Namespace,
    slots: SlotSet,
    ids: Vec<Id>,
    pages: usize,
}

impl Lists {
    pub(super) fn next_wake(&self) -> Micros {
        if self.waiting.is_empty() { Micros::MAX } else { self.next_page }
    }
}

impl<S: Storage> Replica<S> {
    pub(super) fn list_ids(
        &mut self,
        session: SessionId,
        request: RequestId,
        namespace: Namespace,
        slots: &SlotSet,
        restart: bool,
    ) -> Outcome {
        if self.lists.waiting.iter().any(|asked| asked.session == session) {
            return Err(Refusal::Overloaded.into());
        }
        if let Some(open) = self.sessions.get(session).filter(|_| restart) {
            open.listed = 0;
        }
        let (slots, ids) = (slots.clone(), Vec::new());
        self.lists.waiting.push_back(Asked { session, request, namespace, slots, ids, pages: 0 });
        Ok(())
    }

    /// Reads a page for the first request, if one is due.
    pub(super) fn poll_lists(&mut self) {
        while self.lists.next_page <= self.now.steady
            && let Some(asked) = self.lists.waiting.pop_front()
        {
            let (session, request) = (asked.session, asked.request);
            let outcome = self.list_page(asked);
            self.conclude(session, request, outcome);
        }
    }

    /// A page counts only if it is read while the replica votes on all of the slots.
    fn list_page(&mut self, mut asked: Asked) -> Outcome {
        if !self.owned.covers(&asked.slots) {
            return Err(Refusal::Moved.into());
        }
        if !self.state.is_voting() || !self.state.identity.merged.covers(&asked.slots) {
            return Err(Refusal::CatchingUp.into());
        }
        let Some(open) = self.sessions.get(asked.session) else { return Ok(()) };
        self.lists.next_page = self.now.steady + PAGE_INTERVAL;
        let page = self.records.storage.feed(open.listed, self.tuning.page_records)?;
        open.listed = page.next;
        let keys = page.entries.iter().map(|(key, _)| key);
        let own = keys.filter(|key| key.namespace == asked.namespace).map(|key| key.id);
        asked.ids.extend(own.filter(|id| asked.slots.contains(slot(id))));
        asked.pages += 1;

        let more = page.next < page.end;
        let share = PAGES.min(self.tuning.page_records) / (self.lists.waiting.len() + 1);
        if more && asked.pages < share && asked.ids.len() < REPLY_IDS {
            self.lists.waiting.push_front(asked);
        } else {
            let Asked { session, request, ids, .. } = asked;
            self.sessions.reply(session, Reply::Listed { request, ids, more });
        }
        Ok(())
    }
}
