//! Reserves the next epoch for one draft of a map, so that a command which dies after it has signed that
//! map leaves no room for a rival.

use std::sync::Arc;

use super::log::staging::Waiter;
use super::state::Name;
use super::{Outcome, Replica, SessionId};
use crate::crypto::Signed;
use crate::map::Draft;
use crate::storage::Storage;
use crate::wire::{Refusal, Reply, RequestId};

impl<S: Storage> Replica<S> {
    /// The first draft wins. Only the operator may ask, so its signature needs no check here.
    pub(crate) fn reserve(
        &mut self,
        (session, request): (SessionId, RequestId),
        draft: Arc<Signed<Draft>>,
        is_trial: bool,
    ) -> Outcome {
        let is_next = |draft: &Draft| draft.0.history.last() == Some(&self.next.map.digest());
        if !is_next(&draft.body) {
            return Err(Refusal::Inapplicable.into());
        }
        match self.reserved.clone().filter(|held| is_next(&held.body)) {
            Some(rival) if rival.body != draft.body => {
                self.sessions.reply(session, Reply::Reserved { request, rival });
            }
            _ if is_trial => self.sessions.reply(session, Reply::Done { request }),
            _ => {
                self.check_room()?;
                self.staging.replace_note(self.now.steady, Name::Reserved.set(&draft));
                self.staging.wait(Waiter::Done { session, request });
                self.reserved = Some(draft);
            }
        }
        Ok(())
    }

    /// Call it when a newer map is staged.
    pub(crate) fn end_reservation(&mut self) {
        if self.reserved.take().is_some() {
            self.staging.replace_note(self.now.steady, Name::Reserved.delete());
        }
    }
}
