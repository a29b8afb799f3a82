//! Passes the map on to the next group.
//!
//! A group whose disks are all restored from before a change can't tell by itself that it has given
//! slots away. So each replica keeps a session to its *neighbour*, the member in its own place of the
//! next group, and offers its map. A group that has wholly rebooted gives those offers time to arrive.

use crate::{Output, Replica};
use quorate_protocol::map::{Node, NodeId};
use quorate_protocol::storage::Storage;
use quorate_protocol::time::{Micros, SECOND};
use quorate_protocol::wire::Request;

/// Twice the longest pause between a replica's attempts to dial its neighbour.
const OFFER_TIME: Micros = SECOND;

impl<S: Storage> Replica<S> {
    fn find_neighbour(&self) -> Option<(NodeId, Node)> {
        let (map, me) = (&self.state.map, self.state.me?);
        let own = map.layout.group_with(me)?;
        let place = map.layout.members(own).iter().position(|member| *member == me)?;
        let groups = &map.layout.groups;
        let (_, members) = groups.range(own..).skip(1).chain(groups.range(..own)).next()?;
        Some((members[place], map.nodes[&members[place]].clone()))
    }

    /// Whether it has voted before, and started so lately that another group may not have reached it yet.
    pub(super) fn awaits_newer_map(&self) -> bool {
        self.state.identity.merged.count() > 0 && self.now.steady < self.peers.started + OFFER_TIME
    }

    /// Chooses whom to follow, and its neighbour. A follower passes maps on by itself, so a peer that it
    /// follows needs no second session.
    pub(super) fn choose_sessions(&mut self) {
        if let Some(old) = self.peers.neighbour.take() {
            self.sessions.outputs.push(Output::Disconnect(old));
        }
        self.choose_peers();
        let neighbour = self.find_neighbour().filter(|(id, _)| self.peers.get(*id).is_none());
        if let Some((id, node)) = neighbour {
            self.peers.neighbour = Some(id);
            self.sessions.outputs.push(Output::Connect(id, node));
        }
    }

    /// Offers its map once in each session. A restart of the neighbour or a new map begins another.
    pub(super) fn neighbour_connected(&mut self, peer: NodeId) {
        self.greet(peer);
        let offer = Request::Map(self.state.map.signed().clone());
        self.sessions.outputs.push(Output::Send(peer, offer));
    }
}
