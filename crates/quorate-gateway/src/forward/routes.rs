//! Which gateway, and which of its clients, prefers which keys. Gateways that disagree about it lose
//! only speed.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU16};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use prometheus_client::metrics::gauge::Gauge;
use quorate_protocol::map::{Layout, SLOTS, slot};
use quorate_protocol::record::Id;

use super::Mesh;
use crate::clients::{self, Roster, Totals};

const REVIEW_EVERY: Duration = Duration::from_millis(100);
/// The threads report their CPU time ten times a second, so their load is judged more seldom.
const ROSTER_EVERY: Duration = Duration::from_secs(1);
const NOBODY: u16 = u16::MAX;

pub(super) struct Route {
    /// The gateway to hand an operation to, unless this one should run it.
    pub(super) agent: Option<usize>,
    pub(super) client: usize,
}

struct Slot {
    /// For reads and puts, and for updates.
    agents: [AtomicU16; 2],
    client: AtomicU16,
}

pub(super) struct Routes {
    clients: usize,
    gateways: usize,
    /// This gateway's place among them, once it has dialled itself.
    pub(super) own: OnceLock<usize>,
    slots: Box<[Slot]>,
    /// Whether the first client is the only one at work.
    is_single: AtomicBool,
    /// Whether any slot has an agent.
    forwards: AtomicBool,
}

impl Routes {
    pub(super) fn new(clients: usize, gateways: usize) -> Self {
        let slot = |_| Slot { agents: [NOBODY.into(), NOBODY.into()], client: 0.into() };
        let slots = (0..SLOTS).map(slot).collect();
        Self {
            clients,
            gateways,
            own: OnceLock::new(),
            slots,
            is_single: true.into(),
            forwards: false.into(),
        }
    }

    /// An id costs a hash, so it is asked for only if there is a choice.
    pub(super) fn find(&self, id: impl FnOnce() -> Id, is_update: bool) -> Route {
        if !self.forwards.load(Relaxed) {
            return Route { agent: None, client: self.client(id) };
        }
        let Slot { agents, client } = &self.slots[slot(&id())];
        let agent = agents[usize::from(is_update)].load(Relaxed);
        Route {
            agent: (agent != NOBODY).then_some(agent.into()),
            client: client.load(Relaxed).into(),
        }
    }

    pub(super) fn client(&self, id: impl FnOnce() -> Id) -> usize {
        if self.is_single.load(Relaxed) {
            0
        } else {
            self.slots[slot(&id())].client.load(Relaxed).into()
        }
    }

    /// `stranger` stands in for the place of a gateway that is not among the peers.
    fn draw(&self, layout: &Layout, working: usize, stranger: usize) {
        let groups: Vec<_> = layout.groups.keys().collect();
        let own = self.own.get().copied();
        let (mut kept, mut others, mut forwards) = (Vec::new(), Vec::new(), false);
        for (index, (group, slot)) in layout.slots.iter().zip(&self.slots).enumerate() {
            let rank = groups.binary_search(&group).unwrap_or_default();
            let agents = match self.gateways {
                0 => [None; 2],
                gateways => prefer(gateways, groups.len(), rank, index, own.unwrap_or(stranger))
                    .map(|place| u16::try_from(place).ok().filter(|_| own != Some(place))),
            };
            for (stored, agent) in slot.agents.iter().zip(agents) {
                stored.store(agent.unwrap_or(NOBODY), Relaxed);
            }
            forwards |= agents != [None; 2];
            if agents[0].is_none() { &mut kept } else { &mut others }.push((rank, slot));
        }
        // Equal shares that split as few groups as can be. A client that has dialled several groups
        // paces itself for them, so other gateways' slots fall back on clients from the far end.
        for (mut slots, is_kept) in [(kept, true), (others, false)] {
            slots.sort_by_key(|(rank, _)| *rank);
            for (index, (_, slot)) in slots.iter().enumerate() {
                let share = index * working / slots.len();
                let client = if is_kept { share } else { self.clients - 1 - share };
                slot.client.store(client as u16, Relaxed);
            }
        }
        self.forwards.store(forwards, Relaxed);
        self.is_single.store(working == 1 && !forwards, Relaxed);
    }
}

/// Deals the groups to the gateways in turn, or the gateways to the groups if those are fewer.
///
/// Where several share a group, reads and puts stay at `origin` if that is one of them. A slot's
/// updates go to the same one from everywhere, unless there are just two gateways: two proposers
/// take turns at less cost than that of the hop.
fn prefer(gateways: usize, groups: usize, rank: usize, slot: usize, origin: usize) -> [usize; 2] {
    if gateways <= groups {
        return [rank % gateways; 2];
    }
    if gateways == 2 {
        return [origin % 2; 2];
    }
    let sharers = (gateways - rank).div_ceil(groups);
    // A group's slots may be evenly spaced, so they are scattered first.
    let scattered = (slot as u32).wrapping_mul(0x9e37_79b9) >> 16;
    [origin / groups, scattered as usize].map(|choice| rank + choice % sharers * groups)
}

/// Follows the map, and the clients' load.
pub(super) async fn keep_drawn(mesh: Arc<Mesh>, working: Gauge) {
    let (mut roster, mut reviewed, mut drawn) =
        (Roster::new(mesh.clients.len()), Instant::now(), None);
    loop {
        if reviewed.elapsed() >= ROSTER_EVERY {
            roster.review(Totals::of(&mesh.clients), reviewed.elapsed());
            reviewed = Instant::now();
        }
        let map = clients::newest_map(&mesh.clients);
        let basis = Some((map.epoch(), mesh.routes.own.get().copied(), roster.working()));
        if std::mem::replace(&mut drawn, basis) != basis {
            mesh.routes.draw(&map.layout, roster.working(), mesh.instance as usize);
            working.set(roster.working() as i64);
        }
        tokio::time::sleep(REVIEW_EVERY).await;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn the_first_clients_share_a_gateways_own_groups_and_no_others() {
        let groups = (0..4).map(|group| (group, Vec::new())).collect();
        let layout = Layout { groups, slots: (0..SLOTS).map(|slot| slot as u16 % 4).collect() };
        let routes = Routes::new(4, 2);
        routes.own.set(1).unwrap();
        routes.draw(&layout, 2, 0);
        for (slot, group) in routes.slots.iter().zip(layout.slots) {
            let expected = [(0, 3), (NOBODY, 0), (0, 2), (NOBODY, 1)][usize::from(group)];
            assert_eq!((slot.agents[0].load(Relaxed), slot.client.load(Relaxed)), expected);
        }
    }

    #[test]
    fn every_gateway_has_a_share_and_a_slot_has_one_proposer() {
        for (gateways, groups) in
            [(1, 1), (2, 2), (3, 1), (3, 4), (4, 4), (7, 3), (8, 4), (16, 100)]
        {
            let mut proposers = BTreeSet::new();
            for slot in 0..SLOTS {
                let rank = slot % groups;
                let each = (0..gateways).map(|origin| prefer(gateways, groups, rank, slot, origin));
                let each: Vec<[usize; 2]> = each.collect();
                let proposer = each[0][1];
                assert!(
                    each.iter().all(|[batcher, other]| *batcher < gateways && *other == proposer)
                );
                assert_eq!(each[proposer][0], proposer, "a gateway keeps its own group's reads");
                proposers.insert(proposer);
            }
            assert_eq!(proposers, (0..gateways).collect());
        }
    }
}
