//! Lists a namespace's ids for a client. The other side is [`crate::listing`].

use super::{Outcome, Replica, SessionId};
use crate::map::{SlotSet, slot};
use crate::record::Namespace;
use crate::storage::Storage;
use crate::wire::{Refusal, Reply, RequestId};

impl<S: Storage> Replica<S> {
    /// Answers with the next page of the feed, if it votes on all of `slots`.
    pub(super) fn list_ids(
        &mut self,
        session: SessionId,
        request: RequestId,
        namespace: Namespace,
        slots: &SlotSet,
        restart: bool,
    ) -> Outcome {
        if !self.owned.covers(slots) {
            return Err(Refusal::Moved.into());
        }
        if !self.state.is_voting() || !self.state.identity.merged.covers(slots) {
            return Err(Refusal::CatchingUp.into());
        }
        let Some(open) = self.sessions.get(session) else { return Ok(()) };
        let from = if restart { 0 } else { open.listed };
        let page = self.records.storage.feed(from, self.tuning.page_records)?;
        open.listed = page.next;
        let ids = (page.entries.iter())
            .filter(|(key, _)| key.namespace == namespace && slots.contains(slot(&key.id)))
            .map(|(key, _)| key.id)
            .collect();
        self.sessions.reply(session, Reply::Listed { request, ids, more: page.next < page.end });
        Ok(())
    }
}
