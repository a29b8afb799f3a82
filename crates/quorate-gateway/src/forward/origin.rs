//! Chooses between an agent and the gateway's own clients.

use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use bytes::Bytes;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use quorate_client::Client;
use quorate_protocol::map::{Layout, slot};
use quorate_protocol::time::{Micros, Now};
use slab::Slab;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::link::{Link, Mailbox, Settings};
use super::{Call, Ending};
use crate::clients::Current;
use crate::store::{ClientQueues, Done, Failure, Found, Operation, Queue, Store};

/// A larger write fills packets by itself, and is not forwarded.
const LARGEST_WRITE: usize = 16 << 10;
const REVIEW_EVERY: Duration = Duration::from_secs(1);

/// The store that connections use.
#[derive(Clone)]
pub(crate) struct Origin {
    pub(crate) clients: Current,
    /// Absent without `--peers`.
    routes: Option<watch::Receiver<Arc<Routes>>>,
}

struct Routes {
    /// Only turns names into ids.
    namer: Client,
    /// The link of each slot.
    links: Vec<Arc<Link>>,
    forwarded: Counter,
}

impl Origin {
    /// Starts dialling the `peers`, and following the map.
    pub(crate) fn start(
        clients: Current,
        peers: &[String],
        timeout: Duration,
        nonce: u64,
        registry: &mut Registry,
    ) -> Self {
        if peers.is_empty() {
            return Self { clients, routes: None };
        }
        let (links_up, forwarded) = (Gauge::default(), Counter::default());
        registry.register(
            "peers",
            "Other gateways that take this one's operations",
            links_up.clone(),
        );
        registry.register("forwarded", "Operations sent to other gateways", forwarded.clone());
        let settings = Settings { clients: clients.clone(), timeout, nonce, links_up };
        let links: Vec<Arc<Link>> = peers.iter().map(|_| Arc::default()).collect();
        for (link, peer) in links.iter().zip(peers) {
            tokio::spawn(link.clone().keep_up(peer.clone(), settings.clone()));
        }
        let draw = move || {
            let clients = settings.clients.borrow();
            let agents = agents(&clients.newest_map().layout, links.len());
            let links = agents.into_iter().map(|agent| links[agent].clone()).collect();
            Arc::new(Routes { namer: clients.all[0].clone(), links, forwarded: forwarded.clone() })
        };
        let (sender, routes) = watch::channel(draw());
        tokio::spawn(async move {
            while !sender.is_closed() {
                sleep(REVIEW_EVERY).await;
                sender.send_replace(draw());
            }
        });
        Self { clients, routes: Some(routes) }
    }
}

/// Each slot's agent. The groups are dealt to the gateways in turn, or the gateways to the groups if
/// those are fewer. Gateways that disagree about it lose only speed.
fn agents(layout: &Layout, gateways: usize) -> Vec<usize> {
    let groups: Vec<_> = layout.groups.keys().collect();
    let mut dealt = vec![0; groups.len()];
    let agent = |group| {
        let rank = groups.binary_search(&group).unwrap_or_default();
        let sharers = gateways.saturating_sub(rank).div_ceil(groups.len()).max(1);
        dealt[rank] += 1;
        (rank + dealt[rank] % sharers * groups.len()) % gateways
    };
    layout.slots.iter().map(agent).collect()
}

impl Store for Origin {
    type Queue = OriginQueue;

    fn queue(&self) -> OriginQueue {
        let routes = self.routes.as_ref().map(|routes| (routes.borrow().clone(), routes.clone()));
        let (mailbox, forwarded, ended, clock) = Default::default();
        OriginQueue { direct: self.clients.queue(), routes, mailbox, forwarded, ended, clock }
    }
}

pub(crate) struct OriginQueue {
    direct: ClientQueues,
    routes: Option<(Arc<Routes>, watch::Receiver<Arc<Routes>>)>,
    mailbox: Arc<Mailbox>,
    forwarded: Slab<(u64, Bytes, Operation, Instant)>,
    ended: Vec<(usize, Ending)>,
    /// The last deadline, and what that is on the wall clock.
    clock: Option<(Instant, Micros)>,
}

impl Queue for OriginQueue {
    fn push(&mut self, tag: u64, key: &Bytes, operation: Operation, deadline: Instant) {
        if let Some((routes, _)) = &self.routes
            && let Some(call) = call(&operation)
        {
            let known = self.clock.filter(|known| known.0 == deadline);
            let convert =
                || (deadline, Now::read().wall + (deadline - Instant::now()).as_micros() as Micros);
            let (_, wall) = *self.clock.insert(known.unwrap_or_else(convert));
            let link = &routes.links[slot(&routes.namer.id(key))];
            if link.send(key.clone(), call, wall, self.mailbox.clone(), self.forwarded.vacant_key())
            {
                routes.forwarded.inc();
                self.forwarded.insert((tag, key.clone(), operation, deadline));
                return;
            }
        }
        self.direct.push(tag, key, operation, deadline);
    }

    fn poll(&mut self, waker: &Waker, ended: &mut Vec<(u64, Found)>) {
        if let Some((routes, newest)) = &mut self.routes {
            if newest.has_changed().unwrap_or(false) {
                *routes = newest.borrow_and_update().clone();
            }
            self.mailbox.take(waker, &mut self.ended);
        }
        for (slot, ending) in self.ended.drain(..) {
            let (tag, key, operation, deadline) = self.forwarded.remove(slot);
            match ending {
                Ending::Declined => self.direct.push(tag, &key, operation, deadline),
                Ending::Failed { outcome_unknown, cause } => {
                    ended.push((tag, Err(Failure { outcome_unknown, cause: cause.into() })));
                }
                Ending::Found(value, provenance) => {
                    if let Operation::Update(batch) = &operation {
                        batch.applied_elsewhere();
                    }
                    ended.push((tag, Ok(Done::Value(value, provenance))));
                }
            }
        }
        self.direct.poll(waker, ended);
    }
}

fn call(operation: &Operation) -> Option<Call> {
    match operation {
        Operation::Clock | Operation::Call(..) => None,
        Operation::Get => Some(Call::Get),
        Operation::Settle => Some(Call::Settle),
        Operation::Put(value) => (value.as_ref().map_or(0, |value| value.bytes.len())
            <= LARGEST_WRITE)
            .then(|| Call::Put(value.clone())),
        Operation::Update(batch) => {
            let bytes: usize = batch.actions().flat_map(borsh::object_length).sum();
            (bytes <= LARGEST_WRITE).then(|| Call::Update(batch.actions().cloned().collect()))
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use quorate_protocol::map::SLOTS;

    use super::*;

    #[test]
    fn every_gateway_serves_as_few_groups_as_it_can() {
        let groups = (0..4).map(|group| (group, Vec::new())).collect();
        let layout = Layout { groups, slots: (0..SLOTS).map(|slot| slot as u16 % 4).collect() };
        for (gateways, pairs) in [(1, 4), (2, 4), (4, 4), (6, 6), (8, 8)] {
            let agents = agents(&layout, gateways);
            assert_eq!(BTreeSet::from_iter(&agents).len(), gateways);
            assert_eq!(BTreeSet::from_iter(agents.iter().zip(&layout.slots)).len(), pairs);
        }
    }
}
