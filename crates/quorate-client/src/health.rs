//! Which replicas are dead or silent, judged by the traffic of a client's sessions.

use std::collections::BTreeMap;

use quorate_engine::client::Event;
use quorate_protocol::map::NodeId;
use quorate_protocol::time::{Micros, SECOND};
use quorate_protocol::wire::{Reply, Request};

const SILENCE: Micros = 2 * SECOND;

/// Whether a replica answers. A replica that answers may still lie, or be catching up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum Health {
    /// It owes no answer, or has given one lately.
    Answering,
    /// It is connected, but has owed an answer for two seconds and given none.
    Silent,
    /// Its session has ended, or none could be opened.
    Unreachable,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Unreachable,
    /// It has owed its first standing since this time.
    Greeted(Micros),
    /// It has owed an answer since this time.
    Asked(Micros),
    Answered,
}

#[derive(Default)]
pub(crate) struct Monitor(BTreeMap<NodeId, State>);

impl Monitor {
    /// Only lookups and writes count, since an honest replica may hold other requests for long.
    pub(crate) fn sent(&mut self, now: Micros, node: NodeId, request: &Request) {
        if matches!(request, Request::Lookup { .. } | Request::Write { request: 1.., .. })
            && let Some(state @ State::Answered) = self.0.get_mut(&node)
        {
            *state = State::Asked(now);
        }
    }

    pub(crate) fn saw(&mut self, now: Micros, event: &Event) {
        let (Event::Connected(node) | Event::Disconnected(node, _) | Event::Reply(node, _)) = event;
        let state = self.0.entry(*node).or_insert(State::Unreachable);
        *state = match (event, *state) {
            (Event::Connected(_), _) => State::Greeted(now),
            (Event::Disconnected(..), _) => State::Unreachable,
            (Event::Reply(_, Reply::Standing(_)), State::Greeted(_)) => State::Answered,
            (Event::Reply(_, reply), _) if reply.request().is_some() => State::Answered,
            (Event::Reply(..), unchanged) => unchanged,
        };
    }

    pub(crate) fn forget(&mut self, node: NodeId) {
        self.0.remove(&node);
    }

    pub(crate) fn report(&self, now: Micros) -> Vec<(NodeId, Health)> {
        let health = |state: &State| match *state {
            State::Unreachable => Health::Unreachable,
            State::Greeted(since) | State::Asked(since) if since + SILENCE <= now => Health::Silent,
            _ => Health::Answering,
        };
        self.0.iter().map(|(node, state)| (*node, health(state))).collect()
    }
}
