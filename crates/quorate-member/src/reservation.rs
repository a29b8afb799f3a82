//! Reserves the next epoch for one draft of a map, so that a command which dies after it has signed that
//! map leaves no room for a rival.
//!
//! A merge brings back a reservation that a lost or old disk lacks. A replica that knows of several
//! drafts agrees to none, since any of them may have been signed.

use std::sync::Arc;

use super::state::Name;
use super::{Outcome, Replica, SessionId};
use quorate_protocol::crypto::{Signature, Signed};
use quorate_protocol::map::Draft;
use quorate_protocol::storage::Storage;
use quorate_protocol::wire::{Denial, Refusal, Reply, RequestId};

/// With two drafts, a replica has a rival to show for any.
const MAX_DRAFTS: usize = 2;

impl<S: Storage> Replica<S> {
    fn is_for_next_epoch(&self, draft: &Draft) -> bool {
        draft.0.history.last() == Some(&self.next.map.digest())
    }

    fn has_room_for_draft(&self, draft: &Draft) -> bool {
        self.reserved.len() < MAX_DRAFTS && self.reserved.iter().all(|held| held.body != *draft)
    }

    fn keep_draft(&mut self, draft: Arc<Signed<Draft>>) {
        if self.has_room_for_draft(&draft.body) {
            self.reserved.push(draft);
            self.staging.replace_note(self.now.steady, Name::Reserved.set(&self.reserved));
            self.staging.hurry();
        }
    }

    /// Takes up the drafts on its disk. Damage can bring back those of an earlier epoch.
    pub(crate) fn restore_reservation(&mut self, mut drafts: Vec<Arc<Signed<Draft>>>) {
        drafts.retain(|draft| self.is_for_next_epoch(&draft.body));
        self.reserved = drafts;
    }

    /// Agrees only to the first draft. It keeps a second too, which the operator may sign without a quorum.
    pub(crate) fn reserve(
        &mut self,
        (session, request): (SessionId, RequestId),
        draft: Draft,
        signature: Option<Signature>,
    ) -> Outcome {
        if !self.is_for_next_epoch(&draft) {
            // Its standing shows a map only once that is on disk, and a bare refusal could be a lie.
            if self.next.map.epoch() >= draft.0.epoch() {
                self.sessions.reply(session, Reply::Map(self.next.map.signed().clone()));
            }
            return Err(Refusal::Inapplicable.into());
        }
        let rival = self.reserved.iter().find(|rival| rival.body != draft).cloned();
        if let Some(signature) = signature {
            let (draft, cluster) = (Signed { body: draft, signature }, &self.next.map.cluster);
            if !draft.is_by(cluster, &cluster.operator) {
                return Err(Denial::Violation.into());
            }
            self.check_room()?;
            self.keep_draft(Arc::new(draft));
        }
        match (rival, signature) {
            (None, None) => self.sessions.reply(session, Reply::Done { request }),
            (None, Some(_)) => self.staging.wait(session, request),
            (Some(rival), _) => {
                self.owe_receipt(session);
                self.sessions.reply(session, Reply::Reserved { request, rival });
            }
        }
        Ok(())
    }

    /// Shows its drafts to a peer that merges.
    pub(crate) fn tell_drafts(&mut self, session: SessionId) {
        for draft in &self.reserved {
            self.sessions.reply(session, Reply::Draft(draft.clone()));
        }
    }

    /// Takes in a peer's draft, unless it votes. Returns false if that is news and forged.
    pub(crate) fn merge_draft(&mut self, draft: Arc<Signed<Draft>>) -> bool {
        let is_news = self.is_for_next_epoch(&draft.body) && self.has_room_for_draft(&draft.body);
        if self.next.is_voting() || !is_news {
            return true;
        }
        let cluster = &self.next.map.cluster;
        let is_genuine = draft.is_by(cluster, &cluster.operator);
        if is_genuine {
            self.keep_draft(draft);
        }
        is_genuine
    }

    /// Call it when a newer map is staged.
    pub(crate) fn end_reservation(&mut self) {
        if !std::mem::take(&mut self.reserved).is_empty() {
            self.staging.replace_note(self.now.steady, Name::Reserved.delete());
        }
    }
}
