//! Seeds in which clients are cut off, or die, just as they propose to carry a key.
//!
//! The thief writes to one server as the first rotation begins, and the owner does not hear from that
//! server until the second. So other clients may propose to carry what the owner leaves behind.

use quorate_protocol::crypto::Signature;
use quorate_protocol::map::NodeId;
use quorate_protocol::rotation::{FIRST_GENERATION, is_carried};
use quorate_protocol::wire::Request;

use super::OWNER;
use crate::sim::env::{Host, Task};
use crate::sim::user::Kind;
use crate::sim::world::World;

#[derive(Default)]
pub struct Ambushes {
    left: usize,
    /// The server that the thief wrote to.
    holder: Option<usize>,
    /// That of the last batch with such a proposal, which goes to each member in turn.
    seen: Option<Signature>,
}

impl World {
    /// Makes the storm a mild one that outlasts two rotations. The first begins while keys are absent.
    pub(super) fn plan_ambushes(&mut self) -> Ambushes {
        while self.keys.len() < 6 {
            self.plan.keys = self.add_key() + 1;
        }
        (self.users.len()..4).for_each(|_| self.add_user());
        self.env.after(0, Task::Rotate);
        let mix = self.env.one_of([[4, 1, 4], [1, 0, 1]]);
        let plan = &mut self.plan;
        (plan.storm, plan.bursts, plan.mix) = (1500 * plan.weather.latency, 24, mix);
        (plan.operations, plan.strikes, plan.map_changes) = (40, plan.strikes.min(2), 0);
        Ambushes { left: 6, holder: None, seen: None }
    }

    /// Call it just before a rotation begins.
    pub(super) fn set_ambush(&mut self) {
        let rotator = self.rotator();
        if rotator.ambushes.left == 0 || rotator.decree.is_some() || !self.nemesis.storming {
            return;
        }
        let holder = self.env.below(self.operator.map().nodes.len());
        (0..2 * self.keys.len()).for_each(|_| self.forge());
        let forged = self.rotator().forgeries.borrow().records.clone().into_values();
        for record in forged.filter(|record| record.version.generation == FIRST_GENERATION) {
            self.send_stolen(holder, record);
        }
        (self.rotator().ambushes.holder, self.rotator().unreachable) = (Some(holder), vec![holder]);
        let until = self.env.now + self.plan.storm;
        self.network.stall(Host::User(OWNER), Host::Server(holder), until);
    }

    /// Call it once a generation is closed. In the first rotation, other clients compare keys before
    /// the owner reaches them. In the second, those that were cut off come back.
    pub(super) fn spring_ambush(&mut self) {
        if self.rotator().ambushes.holder.is_none() || !self.nemesis.storming {
            return;
        }
        if self.rotator().locked_out.is_some() {
            return self.end_ambush();
        }
        for user in (0..self.users.len()).filter(|&user| user != OWNER) {
            for _ in 0..3 {
                let key = self.env.below(self.plan.keys);
                self.submit(user, key, Kind::Carry, 4 * self.plan.storm);
            }
        }
    }

    pub(super) fn end_ambush(&mut self) {
        if self.rotator().ambushes.holder.take().is_some() {
            self.rotator().unreachable.clear();
            let is_user = |host| matches!(host, Host::User(_));
            self.network.release(&mut self.env, |from, to| is_user(from) || is_user(to));
        }
    }

    /// Sees a request before it leaves its user.
    pub fn maybe_ambush(&mut self, user: usize, request: &Request) {
        let (Some(rotator), Request::Write { batch, .. }) = (&mut self.rotator, request) else {
            return;
        };
        let carries =
            batch.items.iter().any(|item| item.bid.is_some() && is_carried(&item.version));
        let Ambushes { left, holder, seen } = &mut rotator.ambushes;
        if !carries || *left == 0 || !self.nemesis.storming || *seen == Some(batch.signature) {
            return;
        }
        *seen = Some(batch.signature);
        if !self.env.chance(if user == OWNER { 0.1 } else { 0.7 }) {
            return;
        }
        *left -= 1;
        if user == OWNER || self.env.chance(0.5) {
            let any = self.env.below(self.operator.maps[0].nodes.len());
            let reached = holder.filter(|_| self.env.chance(0.7)).unwrap_or(any);
            return self.abandoners.doom(user, vec![NodeId(reached as u32)]);
        }
        self.env.count("fault: client cut off in a carry");
        let until = self.env.now + self.env.between(self.plan.storm / 4, self.plan.storm);
        for server in self.servers.keys().map(|&index| Host::Server(index)) {
            self.network.stall(Host::User(user), server, until);
            self.network.stall(server, Host::User(user), until);
        }
    }
}
