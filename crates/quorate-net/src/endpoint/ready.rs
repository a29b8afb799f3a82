//! The order in which connections are read and written.
//!
//! Thousands of sessions may each send one request at the same moment. In one queue, a gateway that
//! carries thousands of requests a second would wait behind all of them for each of its turns. So
//! the *regulars* have a queue of their own, and each turn serves only a slice of the *crowd*.
//! Within each queue, namespaces take turns, so that one gains nothing by opening more sessions.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use quorate_protocol::record::Namespace;

use super::shares::Party;

/// A caller is a regular once its requests, at this much each, have run a second ahead of the clock.
const PER_REQUEST: Duration = Duration::from_millis(50);
const AHEAD: Duration = Duration::from_secs(1);
/// How long it stays one after its last request, at most.
const LINGER: Duration = Duration::from_secs(10);
/// A new caller is one for this long, or each step of its handshake would wait for the crowd.
const WELCOME: Duration = Duration::from_millis(100);

/// How much a caller has asked lately.
pub(super) struct Usage(Instant);

impl Usage {
    pub(super) fn new(now: Instant) -> Self {
        Self(now + AHEAD + WELCOME)
    }

    pub(super) fn add(&mut self, now: Instant, requests: usize) {
        self.0 = (self.0.max(now) + PER_REQUEST * requests as u32).min(now + AHEAD + LINGER);
    }

    pub(super) fn is_regular(&self, now: Instant) -> bool {
        self.0 > now + AHEAD
    }
}

/// One queue for the regulars and one for the crowd.
#[derive(Default)]
pub(super) struct Queues<Q> {
    pub(super) regulars: Q,
    pub(super) crowd: Q,
}

impl<Q> Queues<Q> {
    pub(super) fn of(&mut self, is_regular: bool) -> &mut Q {
        if is_regular { &mut self.regulars } else { &mut self.crowd }
    }
}

/// The connections that share one turn in a [`RoundRobin`].
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Flow {
    Strangers,
    Namespace(Namespace),
    /// Peers and the operator. The map bounds their number.
    Cluster,
}

/// A queue in which flows take turns, and each flow's connections take turns.
#[derive(Default)]
pub(super) struct RoundRobin {
    /// These wait for the next poll, so that none is served twice in one.
    arrivals: Vec<(Flow, u64)>,
    turns: VecDeque<Flow>,
    /// Has no empty queue.
    flows: HashMap<Flow, VecDeque<u64>>,
    /// The last queue that was emptied, for the next flow.
    spare: VecDeque<u64>,
}

impl RoundRobin {
    pub(super) fn push(&mut self, party: Party, id: u64) {
        let flow = match party {
            Party::Strangers(_) => Flow::Strangers,
            Party::Namespace(namespace) => Flow::Namespace(namespace),
            Party::Server(_) | Party::Operator => Flow::Cluster,
        };
        self.arrivals.push((flow, id));
    }

    /// Lets [`RoundRobin::pop`] return those that have been pushed so far.
    pub(super) fn take_arrivals(&mut self) {
        for (flow, id) in self.arrivals.drain(..) {
            let queue = self.flows.entry(flow).or_insert_with(|| std::mem::take(&mut self.spare));
            self.turns.extend(queue.is_empty().then_some(flow));
            queue.push_back(id);
        }
    }

    pub(super) fn pop(&mut self) -> Option<u64> {
        let flow = self.turns.pop_front()?;
        let queue = self.flows.get_mut(&flow)?;
        let id = queue.pop_front();
        if queue.is_empty() {
            self.spare = self.flows.remove(&flow)?;
        } else {
            self.turns.push_back(flow);
        }
        id
    }

    pub(super) fn is_empty(&self) -> bool {
        self.arrivals.is_empty() && self.turns.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_new_and_busy_callers_are_regulars() {
        let start = Instant::now();
        let (mut usage, at) = (Usage::new(start), |ms| start + Duration::from_millis(ms));
        assert!(usage.is_regular(at(50)) && !usage.is_regular(at(200)));
        for ms in (2000..4000).step_by(100) {
            usage.add(at(ms), 1);
            assert!(!usage.is_regular(at(ms)), "ten requests a second");
        }
        usage.add(at(4000), 1000);
        assert!(usage.is_regular(at(13_000)) && !usage.is_regular(at(14_000)));
    }
}
