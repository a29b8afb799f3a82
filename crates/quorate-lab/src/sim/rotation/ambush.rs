//! Seeds in which clients are cut off, or die, just as they propose to carry a key.

use quorate_protocol::crypto::Signature;
use quorate_protocol::rotation::is_carried;
use quorate_protocol::wire::Request;

use super::OWNER;
use crate::sim::env::Host;
use crate::sim::world::World;

#[derive(Default)]
pub struct Ambushes {
    left: usize,
    /// That of the last batch with such a proposal, which goes to each member in turn.
    seen: Option<Signature>,
}

impl World {
    /// Makes the storm a mild one that outlasts two rotations, on keys that are seldom put. The thief's
    /// records are then often the only ones, or the highest.
    pub(super) fn plan_ambushes(&mut self) -> Ambushes {
        while self.keys.len() < 6 {
            self.plan.keys = self.add_key() + 1;
        }
        let mix = self.env.one_of([[4, 1, 4], [1, 0, 1]]);
        let plan = &mut self.plan;
        (plan.storm, plan.bursts, plan.mix) = (1500 * plan.weather.latency, 24, mix);
        (plan.operations, plan.strikes, plan.map_changes) = (40, plan.strikes.min(2), 0);
        Ambushes { left: 6, seen: None }
    }

    /// Sees a request before it leaves its user.
    pub fn maybe_ambush(&mut self, user: usize, request: &Request) {
        let (Some(rotator), Request::Write { batch, .. }) = (&mut self.rotator, request) else {
            return;
        };
        let carries =
            batch.items.iter().any(|item| item.bid.is_some() && is_carried(&item.version));
        let Ambushes { left, seen } = &mut rotator.ambushes;
        if !carries || *left == 0 || !self.nemesis.storming || *seen == Some(batch.signature) {
            return;
        }
        *seen = Some(batch.signature);
        if !self.env.chance(if user == OWNER { 0.1 } else { 0.7 }) {
            return;
        }
        *left -= 1;
        if user == OWNER || self.env.chance(0.5) {
            let nodes = Vec::from_iter(self.operator.map().nodes.keys().copied());
            return self.abandoners.doom(user, Vec::from_iter(self.env.pick(&nodes)));
        }
        self.env.count("fault: client cut off in a carry");
        let until = self.env.now + self.env.between(self.plan.storm / 4, self.plan.storm);
        for server in self.servers.keys().map(|&index| Host::Server(index)) {
            self.network.stall(Host::User(user), server, until);
            self.network.stall(server, Host::User(user), until);
        }
    }
}
