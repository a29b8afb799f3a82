//! The operator's slips: starting servers before their volumes are mounted, and listing a removed
//! server again. They may cost time, but no answer and no intact disk.

use quorate_protocol::map::{GroupId, NodeId};
use quorate_protocol::placement;
use quorate_protocol::time::Micros;

use super::disk::Image;
use super::env::Task;
use super::server::{Amnesia, Fate, Server, TWIN};
use super::world::World;

/// A server's real disk, while the server runs on an empty directory.
pub struct Unmounted {
    image: Image,
    amnesia: Amnesia,
    ever_harmed: bool,
}

impl World {
    /// Restarts most honest members of `group` on empty directories, for up to `duration`.
    pub fn unmount_group(&mut self, group: GroupId, duration: Micros) -> bool {
        if self.oracle.restores.is_under_way()
            || self.members(group).any(|server| server.amnesia == Amnesia::Hidden)
        {
            return false;
        }
        let is_candidate = |server: &&Server| {
            !server.liar && server.fate == Fate::Serving && server.unmounted.is_none()
        };
        let share = self.env.one_of([0.5, 1.0, 1.0]);
        for node in Vec::from_iter(self.members(group).filter(is_candidate).map(|s| s.node)) {
            if self.env.chance(share) {
                let (index, reboots) = (node.0 as usize, self.env.chance(0.5));
                self.unmount(index, reboots);
                let delay = self.env.up_to(duration);
                self.env.after(delay, Task::Mount(index));
            }
        }
        true
    }

    pub fn unmount(&mut self, index: usize, reboots: bool) {
        self.restart_server(index, 0);
        let server = self.server(index);
        server.marker.take_if(|_| reboots);
        let Server { amnesia, ever_harmed, .. } = *server;
        server.unmounted =
            Some(Unmounted { image: server.store.image.take(), amnesia, ever_harmed });
        (server.amnesia, server.ever_harmed) = (Amnesia::Evident, true);
    }

    /// Restarts a server on its real disk, unless it has rebuilt on the empty directory.
    pub fn mount(&mut self, index: usize, reboots: bool) {
        if self.servers[&index].unmounted.is_none() {
            return;
        }
        self.restart_server(index, 0);
        let server = self.server(index);
        let Some(Unmounted { image, amnesia, ever_harmed }) = server.unmounted.take() else {
            return;
        };
        server.store.image.replace(image);
        server.marker.take_if(|_| reboots);
        (server.amnesia, server.ever_harmed) = (amnesia, ever_harmed);
        server.has_gone_back = true;
        self.env.count("slip: real disk mounted again");
    }

    /// Lists a removed server that still has its key, in place of a member of its old group.
    pub fn relist(&mut self) {
        let map = self.operator.map().clone();
        let is_candidate = |server: &&Server| {
            !map.nodes.contains_key(&server.node)
                && !server.is_faulty()
                && server.fate == Fate::SwitchedOff
                && self.members(server.group).all(|member| member.amnesia == Amnesia::None)
        };
        let removed = self.servers.range(..TWIN).map(|(_, server)| server).filter(is_candidate);
        let removed: Vec<_> = removed.map(|server| (server.node, server.group)).collect();
        if self.nemesis.storming
            && !self.oracle.restores.is_under_way()
            && let Some((node, group)) = self.env.pick(&removed)
            && let Some(leaving) = self.env.pick(placement::target(&map).members(group))
        {
            self.relist_for(node, leaving);
        }
    }

    pub fn relist_for(&mut self, removed: NodeId, leaving: NodeId) -> bool {
        let map = self.operator.map().clone();
        let listing = self.operator.maps.iter().rev().find_map(|map| map.nodes.get(&removed));
        let mut servers = placement::servers(&map);
        servers.retain(|server| server.key != map.nodes[&leaving].key);
        servers.extend(listing.cloned());
        self.apply(&servers, "slip: removed server listed again")
    }

    /// Gives `newcomer` the disk and the marker of the removed server with the same key, if any.
    pub fn reuse_machine(&mut self, newcomer: &mut Server) {
        let has_key = |server: &Server| {
            server.key.public() == newcomer.key.public() && server.fate == Fate::SwitchedOff
        };
        let Some((&index, _)) = self.servers.iter().find(|(_, server)| has_key(server)) else {
            return;
        };
        let old = self.server(index);
        old.fate = Fate::Retired;
        newcomer.store.image.replace(old.store.image.borrow().clone());
        (newcomer.marker, newcomer.liar) = (old.marker, false);
        (newcomer.amnesia, newcomer.ever_harmed) = (Amnesia::Evident, true);
        newcomer.is_relisted = true;
    }

    /// Switches off some of the honest servers that the newest map drops, so that they keep their keys.
    pub fn switch_off_leavers(&mut self) {
        let [.., before, map] = &self.operator.maps[..] else { return };
        let left = before.nodes.keys().filter(|node| !map.nodes.contains_key(node));
        for index in Vec::from_iter(left.map(|node| node.0 as usize)) {
            let server = &self.servers[&index];
            if server.fate == Fate::Serving && !server.liar && self.env.chance(0.7) {
                self.switch_off(index);
            }
        }
        let delay = self.env.up_to(self.plan.storm / 8);
        self.env.after(delay, Task::Relist);
    }

    pub fn switch_off(&mut self, index: usize) {
        self.mount(index, false);
        self.stop_server(index);
        self.server(index).fate = Fate::SwitchedOff;
    }
}
