//! Checks followers by the messages that they get. A record that one pass misses nearly always comes
//! from another peer, and a merge from too few peers nearly always has everything, so the disks
//! seldom show either.

use std::collections::{BTreeMap, BTreeSet};

use quorate_protocol::incarnation::Standing;
use quorate_protocol::map::{Epoch, NodeId, Phase, SLOTS, slot};
use quorate_protocol::record::{Key, Version};
use quorate_protocol::replica::Event;
use quorate_protocol::storage::Storage;
use quorate_protocol::wire::{Cursor, Reply, Request, RequestId};

use super::Check;
use crate::sim::env::Host;
use crate::sim::network::Wire;
use crate::sim::world::World;

#[derive(Default)]
pub struct Passes {
    /// The highest version of each key that has reached each server, from anybody.
    given: BTreeMap<(usize, Key), Version>,
    /// The last cursor that was sent in each session.
    cursors: BTreeMap<Wire, Cursor>,
    /// The epoch in which each server sent each of its pulls. One may arrive several maps later.
    pulled_in: BTreeMap<(usize, RequestId), Epoch>,
    /// The ends of the pages that each server was given while it recovered in a copy, by issuer and
    /// position. Before those it may leave out the slots that it is gaining.
    put_off: BTreeSet<(usize, u64, u64)>,
    /// The peers whose feeds each server has read to the end, in each epoch.
    ended: BTreeMap<(usize, Epoch), BTreeSet<NodeId>>,
    /// The peers that have been declared faulty to each server, in each epoch.
    declared: BTreeMap<(usize, Epoch), BTreeSet<NodeId>>,
}

impl Passes {
    /// A server that starts on another's disk has been given whatever that one was.
    pub fn hand_over(&mut self, from: usize, to: usize) {
        let given = self.given.iter().filter(|((server, _), _)| *server == from);
        let given = Vec::from_iter(given.map(|(&(_, key), &version)| ((to, key), version)));
        self.given.extend(given);
    }
}

impl World {
    fn epoch_of(&self, index: usize) -> Epoch {
        self.servers[&index].standing.as_ref().map_or(0, |standing| standing.epoch)
    }

    fn is_recovering_in_copy(&self, index: usize) -> bool {
        let server = &self.servers[&index];
        let map = self.operator.maps.iter().find(|map| map.epoch() == self.epoch_of(index));
        server.standing.as_ref().is_some_and(|standing| !standing.is_voting())
            && map.is_some_and(|map| {
                matches!(map.phase, Phase::Copying { .. })
                    && map.layout.group_with(server.node).is_some()
            })
    }

    /// Sees what a server asks of a peer.
    pub fn observe_peer_request(&mut self, index: usize, request: &Request) {
        if let Request::Pull { request, .. } = request {
            let epoch = self.epoch_of(index);
            self.oracle.passes.pulled_in.insert((index, *request), epoch);
        }
    }

    /// Sees what reaches a server.
    pub fn observe_event(&mut self, index: usize, event: &Event) {
        let (namespace, epoch) = (self.keys[0].namespace, self.epoch_of(index));
        let may_put_off = self.is_recovering_in_copy(index);
        let Passes { given, put_off, ended, .. } = &mut self.oracle.passes;
        let mut give = |key, version: Version| {
            let highest = given.entry((index, key)).or_insert(version);
            *highest = version.max(*highest);
        };
        match event {
            Event::Request(_, Request::Write { batch, .. }) => {
                let records = batch.items.iter().filter(|item| item.bid.is_none());
                records.for_each(|item| give(Key { namespace, id: item.id }, item.version));
            }
            Event::Request(_, Request::WriteBack { record, .. }) => {
                give(record.key, record.version)
            }
            Event::PeerReply(_, Reply::Fetched { records, .. }) => {
                records.iter().for_each(|record| give(record.key, record.version));
            }
            Event::PeerReply(_, Reply::Page { page, .. }) if may_put_off => {
                put_off.insert((index, page.next.issuer, page.next.position));
            }
            Event::PeerReply(peer, Reply::Page { page, .. }) if page.remaining == 0 => {
                ended.entry((index, epoch)).or_default().insert(*peer);
            }
            Event::Request(wire, Request::Pull { request, cursor, .. }) => {
                self.check_cursor(index, (*wire, *request), *cursor);
            }
            _ => {}
        }
    }

    pub fn note_declared(&mut self, index: usize, ticket: u64, faulty: &[NodeId]) {
        if self.ticket(index) == ticket {
            let epoch = self.epoch_of(index);
            self.oracle.passes.declared.entry((index, epoch)).or_default().extend(faulty);
        }
    }

    /// A server that has merged new slots has read, in this epoch, 2f+1 feeds of each group that held
    /// some of them, less those declared in it.
    pub fn check_adoption(&mut self, index: usize, now: &Standing) {
        let server = &self.servers[&index];
        let was_adopting = (server.standing.as_ref())
            .is_some_and(|was| was.adopting && was.is_voting() && was.epoch == now.epoch);
        let map = self.operator.maps.iter().find(|map| map.epoch() == now.epoch);
        let Some(map) = map.filter(|_| was_adopting && !now.adopting && !server.liar) else {
            return;
        };
        let Phase::Switching { previous, .. } = &map.phase else { return };
        let (owned, held) = (map.layout.slots_of(server.node), previous.slots_of(server.node));
        let gained = (0..SLOTS).filter(|&slot| owned.contains(slot) && !held.contains(slot));
        let Passes { ended, declared, .. } = &self.oracle.passes;
        let is_heard = |peer: &&NodeId| {
            let peers = [ended, declared].map(|peers| peers.get(&(index, now.epoch)));
            peers.into_iter().flatten().any(|peers| peers.contains(peer))
        };
        let sources = BTreeSet::from_iter(gained.map(|slot| previous.slots[slot]));
        let counts = sources.iter().map(|&it| previous.members(it).iter().filter(is_heard).count());
        if let Some(heard) = counts.min().filter(|&heard| heard < map.quorum()) {
            self.oracle.fail(Check::Merged, format!("s{index} adopts slots from {heard} peers"));
        }
    }

    /// A follower that moves its cursor has been given each saved record before it, or a higher one. A
    /// rotation lets a store drop records that a rollback brings back, so it is left out.
    fn check_cursor(&mut self, index: usize, (wire, request): (Wire, RequestId), cursor: Cursor) {
        let has_moved =
            self.oracle.passes.cursors.insert(wire, cursor).is_some_and(|c| c != cursor);
        let Some(Host::Server(follower)) = self.network.dialer(wire) else { return };
        let (server, Some(other)) = (&self.servers[&index], self.servers.get(&follower)) else {
            return;
        };
        let pulled_in = self.oracle.passes.pulled_in.remove(&(follower, request));
        let is_own = server.marker.is_some_and(|marker| marker.incarnation == cursor.issuer);
        if !has_moved || !is_own || server.liar || other.liar || self.rotator.is_some() {
            return;
        }
        let Ok(rest) = server.store.feed(cursor.position, usize::MAX) else { return };
        let epoch = pulled_in.unwrap_or_else(|| self.epoch_of(follower));
        let Some(map) = self.operator.maps.iter().find(|map| map.epoch() == epoch) else { return };
        let is_put_off =
            self.oracle.passes.put_off.contains(&(follower, cursor.issuer, cursor.position));
        let owed = match &map.phase {
            Phase::Copying { .. } if is_put_off => map.layout.slots_of(other.node),
            // The page may have come before the switch.
            Phase::Switching { previous, .. } if is_put_off => previous.slots_of(other.node),
            _ => map.slots_kept_by(other.node),
        };
        let is_skipped = |key: &&Key| {
            let stamp = server.store.image.borrow().stamp(key);
            let given = self.oracle.passes.given.get(&(follower, **key));
            given.unwrap_or(&Version::ABSENT) < &stamp.version
                && other.store.image.borrow().stamp(key) < stamp
                && self.oracle.saved.get(key).is_some_and(|saved| stamp <= *saved)
                && !self.oracle.is_planted(&stamp)
                && !rest.entries.iter().any(|(later, _)| later == *key)
                && owed.contains(slot(&key.id))
        };
        if let Some(key) = self.keys.iter().find(is_skipped) {
            self.oracle.fail(Check::Repaired, format!("s{follower} is past s{index}'s {key:?}"));
        }
    }
}
