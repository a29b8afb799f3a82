//! The lock and the reservation, which keep two copies of the operator's directory from signing rival maps.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use quorate_protocol::crypto::Signed;
use quorate_protocol::map::{Draft, Map, Node, NodeId};
use quorate_protocol::status::Status;
use quorate_protocol::wire::{Reply, Request};

use super::{Admin, Answers, Step};

impl Admin {
    /// [`Admin::statuses_of`], but each server first gives its lock to this session, or refuses if
    /// another has it. The lock lasts until the session ends. Only the operator may ask.
    pub fn lock(&mut self, nodes: BTreeMap<NodeId, Node>, timeout: Duration) -> Answers<Status> {
        let request = self.next_request();
        self.reports(nodes, Request::Lock { request }, timeout)
    }

    /// Offers `map` to `nodes`, and has them reserve the next epoch for `draft`. An answer of `None` says
    /// that the server has done so on its disk, or in a trial that it would. Otherwise it is the rival draft
    /// that the server holds, unchecked.
    pub fn reserve(
        &mut self,
        nodes: &BTreeMap<NodeId, Node>,
        map: &Map,
        draft: &Arc<Signed<Draft>>,
        is_trial: bool,
        timeout: Duration,
    ) -> Answers<Option<Arc<Signed<Draft>>>> {
        let request = self.next_request();
        let signature = (!is_trial).then_some(draft.signature);
        let reserve = Request::Reserve { request, draft: Box::new(draft.body.clone()), signature };
        let requests = [Request::Map(map.signed().clone()), reserve];
        self.ask(nodes.clone(), &requests, timeout, |reply| match reply {
            _ if reply.request() != Some(request) => Step::Ignore,
            Reply::Done { .. } => Step::Finish(None),
            Reply::Reserved { rival, .. } => Step::Finish(Some(rival)),
            _ => Step::Ignore,
        })
    }

    /// Ends every session, which gives back their locks.
    pub fn unlock(&mut self) {
        std::mem::take(&mut self.sessions).into_keys().for_each(|id| self.endpoint.disconnect(id));
    }
}
