//! Tells a server that invents a map from one that follows a rival map, which the operator signed
//! in another directory.

use std::collections::BTreeMap;
use std::time::Duration;

use quorate_protocol::map::{Map, Node, NodeId};
use quorate_protocol::status::Status;
use quorate_protocol::wire::{Reply, Request};

use super::{Admin, Answers, Problem, Step, status_in};

impl Admin {
    /// Puts [`Problem::Forked`] in place of each report whose server can show a rival map.
    pub(super) fn mark_forks(
        &mut self,
        mut nodes: BTreeMap<NodeId, Node>,
        answers: &mut Answers<Status>,
        timeout: Duration,
    ) {
        let ours = self.map.clone();
        let has_unknown_map =
            |Status { standing, .. }: &Status| !ours.is_or_follows(standing.epoch, standing.map);
        nodes.retain(|id, _| answers[id].as_ref().is_ok_and(has_unknown_map));
        if nodes.is_empty() {
            return;
        }
        self.sessions.retain(|id, _| !nodes.contains_key(id));
        let request = self.next_request();
        self.asks_for_maps = true;
        let rivals =
            self.ask(nodes, &[Request::Status { request }], timeout, |reply| match reply {
                Reply::Map(signed) => Step::Finish(Map::verify(signed).is_ok_and(|theirs| {
                    theirs.cluster == ours.cluster
                        && !ours.is_or_follows(theirs.epoch(), theirs.digest())
                        && !theirs.is_or_follows(ours.epoch(), ours.digest())
                })),
                other => status_in(other, request).map_or(Step::Ignore, |_| Step::Finish(false)),
            });
        self.asks_for_maps = false;
        let forked = rivals.into_iter().filter(|(_, is_rival)| *is_rival == Ok(true));
        answers.extend(forked.map(|(id, _)| (id, Err(Problem::Forked))));
    }
}
