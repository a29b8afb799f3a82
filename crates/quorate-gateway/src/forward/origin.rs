//! Chooses between an agent and the gateway's own clients.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use quorate_client::Client;
use quorate_protocol::map::{GroupId, Layout, slot};
use slab::Slab;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::errand::Errand;
use super::link::{Link, Mailbox, Peer};
use super::{Ending, Homes};
use crate::clients::Current;
use crate::found::{Done, Ended, Found};
use crate::store::{ClientQueues, Operation, Queue, Store};

const REVIEW_EVERY: Duration = Duration::from_secs(1);
/// How long a group's gets are not forwarded after an agent has declined one.
const AVOID_FOR: Duration = Duration::from_secs(10);

/// The store that connections use.
#[derive(Clone)]
pub(crate) struct Origin {
    pub(crate) clients: Current,
    homes: Arc<Homes>,
    /// Absent without `--peers`.
    routes: Option<watch::Receiver<Arc<Routes>>>,
}

struct Routes {
    /// Only turns names into ids.
    namer: Client,
    /// The group of each slot, and its link unless the group is avoided.
    links: Vec<(GroupId, Option<Arc<Link>>)>,
    /// When an agent last declined a get of each group.
    declined: Arc<Mutex<BTreeMap<GroupId, Instant>>>,
    forwarded: Counter,
}

impl Origin {
    /// How many connections to replicas and homes it may need.
    pub(crate) fn links(&self) -> usize {
        self.clients.borrow().links() + self.homes.links()
    }

    /// Starts dialling the `peers`, and following the map.
    pub(crate) fn start(homes: Arc<Homes>, peers: &[String], registry: &mut Registry) -> Self {
        let (settings, clients) = (homes.settings.clone(), homes.settings.clients.clone());
        if peers.is_empty() {
            return Self { clients, homes, routes: None };
        }
        let (links_up, forwarded) = (Gauge::default(), Counter::default());
        registry.register("peers", "Other gateways that take this one's reads", links_up.clone());
        registry.register("forwarded", "Reads sent to other gateways", forwarded.clone());
        let links = Vec::from_iter(peers.iter().map(|address| {
            let peer = Peer { address: address.clone(), home: None };
            let (link, task) = Link::new(peer, settings.clone(), links_up.clone());
            tokio::spawn(task);
            link
        }));
        let declined = Arc::<Mutex<BTreeMap<GroupId, Instant>>>::default();
        let draw = move || {
            let clients = settings.clients.borrow();
            let (map, mut avoided) =
                (clients.newest_map(), declined.lock().expect("never poisoned"));
            avoided.retain(|_, at| at.elapsed() < AVOID_FOR);
            let route = |(&group, agent): (&GroupId, usize)| {
                (group, (!avoided.contains_key(&group)).then(|| links[agent].clone()))
            };
            Arc::new(Routes {
                namer: clients.all[0].clone(),
                links: map
                    .layout
                    .slots
                    .iter()
                    .zip(agents(&map.layout, links.len()))
                    .map(route)
                    .collect(),
                declined: declined.clone(),
                forwarded: forwarded.clone(),
            })
        };
        let (sender, routes) = watch::channel(draw());
        tokio::spawn(async move {
            while !sender.is_closed() {
                sleep(REVIEW_EVERY).await;
                sender.send_replace(draw());
            }
        });
        Self { clients, homes, routes: Some(routes) }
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

    fn reply_room(&self) -> usize {
        if self.homes.is_alone() { usize::MAX } else { super::MAX_FORWARDED }
    }

    fn queue(&self) -> OriginQueue {
        let routes = self.routes.as_ref().map(|routes| (routes.borrow().clone(), routes.clone()));
        let (errands, mailbox, forwarded, ended) = Default::default();
        let (direct, homes) = (self.clients.queue(), self.homes.clone());
        OriginQueue { direct, homes, errands, routes, mailbox, forwarded, ended }
    }
}

pub(crate) struct OriginQueue {
    direct: ClientQueues,
    homes: Arc<Homes>,
    errands: FuturesUnordered<BoxFuture<'static, (u64, Result<Found, Errand>)>>,
    routes: Option<(Arc<Routes>, watch::Receiver<Arc<Routes>>)>,
    mailbox: Arc<Mailbox>,
    forwarded: Slab<(u64, Bytes, GroupId, Instant)>,
    ended: Vec<(usize, Ending)>,
}

impl OriginQueue {
    fn run_here(&mut self, tag: u64, Errand { key, operation, deadline }: Errand) {
        if matches!(operation, Operation::Update(_) | Operation::Overwrite(_)) {
            let place = self.homes.place_of_update(self.direct.clients(), &key);
            self.direct.push_to((place, tag), &key, operation, deadline);
        } else {
            self.direct.push(tag, &key, operation, deadline);
        }
    }
}

impl Queue for OriginQueue {
    fn push(&mut self, tag: u64, key: &Bytes, operation: Operation, deadline: Instant) {
        if let (Some((routes, _)), Operation::Get) = (&self.routes, &operation)
            && let (group, Some(link)) = &routes.links[slot(&routes.namer.id(key))]
            && link.send(key.clone(), self.mailbox.clone(), self.forwarded.vacant_key())
        {
            routes.forwarded.inc();
            self.forwarded.insert((tag, key.clone(), *group, deadline));
        } else if matches!(operation, Operation::Get)
            || self.homes.is_alone() && !matches!(operation, Operation::Call(..))
        {
            self.direct.push(tag, key, operation, deadline);
        } else {
            match (Errand { key: key.clone(), operation, deadline }).send(&self.homes) {
                Ok(errand) => self.errands.push(errand.map(move |ended| (tag, ended)).boxed()),
                Err(errand) => self.run_here(tag, errand),
            }
        }
    }

    fn poll(&mut self, waker: &Waker, ended: &mut Ended) {
        if let Some((routes, newest)) = &mut self.routes {
            if newest.has_changed().unwrap_or(false) {
                *routes = newest.borrow_and_update().clone();
            }
            self.mailbox.take(waker, &mut self.ended);
            for (slot, ending) in self.ended.drain(..) {
                let (tag, key, group, deadline) = self.forwarded.remove(slot);
                if let Ending::Found(value, provenance) = ending {
                    ended.push((tag, Ok(Done::Value(value, provenance))));
                } else {
                    routes.declined.lock().expect("never poisoned").insert(group, Instant::now());
                    self.direct.push(tag, &key, Operation::Get, deadline);
                }
            }
        }
        while !self.errands.is_empty()
            && let Poll::Ready(Some((tag, errand))) =
                self.errands.poll_next_unpin(&mut Context::from_waker(waker))
        {
            match errand {
                Ok(found) => ended.push((tag, found)),
                Err(errand) => self.run_here(tag, errand),
            }
        }
        self.direct.poll(waker, ended);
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
