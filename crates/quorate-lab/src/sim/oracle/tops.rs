//! Checks what honest replicas would answer at every moment, with the liars behind any result.
//!
//! It shares none of the product's rules, so that a broken one can't excuse itself.

use quorate_protocol::formats::ballot::Rank;
use quorate_protocol::formats::bounds::{Bounds, Horizon, State};
use quorate_protocol::map::{Epoch, Map, NodeId};
use quorate_protocol::record::Key;
use quorate_protocol::time::Micros;

use super::Check;
use crate::sim::server::Server;
use crate::sim::world::World;

/// What an honest voter would say of a key, with its top's true ballot.
#[derive(Clone, Copy, Debug)]
struct Answer {
    node: NodeId,
    epoch: Epoch,
    top: Rank,
    state: State,
    bounds: Bounds,
}

fn owners<'a>(map: &'a Map, key: &Key) -> &'a [NodeId] {
    map.layout.members(map.layout.group_of(&key.id))
}

impl World {
    fn answers(&mut self, key: &Key) -> Vec<Answer> {
        let mut answers = Vec::new();
        for server in self.servers.values().filter(|server| !server.liar) {
            let (node, Some(machine)) = (server.node, &server.machine) else { continue };
            let Some((shown, bounds)) = machine.answer(key) else { continue };
            let signed = self.oracle.writes.get(&shown.rank.fingerprint);
            let top = signed.map_or(Rank::ABSENT, |signed| signed.write.rank());
            if top.fingerprint != shown.rank.fingerprint || top.ballot > shown.rank.ballot {
                self.oracle.fail(Check::Authentic, format!("{node} shows {top:?} as {shown:?}"));
            }
            let (epoch, state) = (machine.map().epoch(), shown.state);
            answers.push(Answer { node, epoch, top, state, bounds });
        }
        answers
    }

    /// How many of the key's owners in this epoch pass `test`.
    fn count_owners(&self, key: &Key, epoch: Epoch, test: fn(&Server) -> bool) -> usize {
        let owners = owners(&self.operator.maps[epoch as usize - 1], key);
        owners.iter().filter(|node| test(&self.servers[&(node.0 as usize)])).count()
    }

    pub fn check_all_tops(&mut self) {
        (0..self.keys.len()).for_each(|index| self.check_tops(self.keys[index]));
    }

    pub fn check_tops(&mut self, key: Key) {
        if self.trial.is_some() || self.oracle.restores.is_under_way() {
            return;
        }
        let (answers, quorum) = (self.answers(&key), self.operator.map().quorum());
        for answer in &answers {
            let agrees = |it: &&Answer| {
                (it.epoch, it.top) == (answer.epoch, answer.top) && it.state >= State::Accepted
            };
            let liars = self.count_owners(&key, answer.epoch, |server| server.liar);
            if answer.state == State::Final
                || answers.iter().filter(agrees).count() + liars >= quorum
            {
                self.decide(key, answer.top);
            }
        }
        let latest = self.oracle.writes.last_decided(&key, |_, _| true);
        for answer in answers.iter().filter(|it| it.top < latest) {
            if let Some((check, detail)) = self.judge_laggard(&key, answer, &answers) {
                let each = String::from_iter(answers.iter().map(|it| format!("\n  {it:?}")));
                self.oracle.fail(check, format!("{detail} of {:?}{each}", key.id));
            }
        }
    }

    /// Judges a voter whose top is below the latest decided write.
    fn judge_laggard(&self, key: &Key, own: &Answer, all: &[Answer]) -> Option<(Check, String)> {
        let (writes, Answer { node, epoch, bounds, .. }) = (&self.oracle.writes, *own);
        // A restore voids the horizons under which its copies had dropped keys.
        let ballot = self.oracle.restores.first_ballot.min(self.oracle.horizons.ripest);
        let restored = Horizon { ballot, clock: Micros::MAX };
        let lacks = |Answer { top, bounds, .. }: &Answer, write| {
            let shown =
                Horizon { ballot: bounds.ripe.min(bounds.horizon.ballot), ..bounds.horizon };
            ![shown, restored].into_iter().any(|it| writes.covers(key, (*top, it), write))
        };
        // With f+1 of these, f liars make a quorum that has never heard of the write.
        let latest = writes.last_decided(key, |_, _| true);
        let lacking = all.iter().filter(|it| it.epoch == epoch && lacks(it, latest));
        if lacking.count() > self.plan.faults.into() {
            return Some((
                Check::Durable,
                format!("f+1 answer in epoch {epoch} without {latest:?}"),
            ));
        }
        let passed = writes.last_decided(key, |rank, _| rank.ballot < bounds.watermark);
        if bounds.watermark >= self.oracle.restores.first_ballot && lacks(own, passed) {
            return Some((Check::Watermark, format!("{node} is past {passed:?}")));
        }
        let server = &self.servers[&(node.0 as usize)];
        let began = server.merge_began.max(self.gained_at(key, node, epoch));
        let owed = writes.last_decided(key, |_, at| at < began);
        (!server.vouched && lacks(own, owed))
            .then(|| (Check::Merged, format!("{node} has merged without {owed:?}")))
    }

    /// When the operator signed the map that gave this server the key, on the history's clock.
    fn gained_at(&self, key: &Key, node: NodeId, epoch: Epoch) -> u64 {
        let maps = &self.operator.maps[..epoch as usize];
        let last_without = maps.iter().rposition(|map| !owners(map, key).contains(&node));
        last_without.map_or(0, |index| self.operator.signed_at[index + 1])
    }

    /// Notes that a write has taken effect. It must have been chosen, and fit among the others that have.
    pub fn decide(&mut self, key: Key, write: Rank) {
        let (now, oracle) = (self.oracle.ticks, &mut self.oracle);
        let Some(signed) = oracle.writes.get(&write.fingerprint) else {
            if !write.is_absent() {
                oracle.fail(Check::Authentic, format!("nobody signed {write:?}"));
            }
            return;
        };
        let acceptors = signed.acceptors.len();
        let Some(neighbours) = oracle.writes.decide(key, write, now) else { return };
        let faulty = self.servers.values().filter(|server| server.is_faulty()).count();
        if acceptors + faulty.min(self.plan.faults.into()) < self.operator.map().quorum() {
            let detail = format!("{write:?} is decided, and only {acceptors} honest accepted it");
            oracle.fail(Check::Chosen, detail);
        }
        for (earlier, later) in neighbours {
            let may_fork = earlier.ballot < oracle.restores.first_ballot;
            if !may_fork
                && !oracle.writes.descends(&key, later, earlier, oracle.horizons.has_ripened())
            {
                oracle.fail(Check::Descent, format!("{later:?} forks from {earlier:?}"));
            }
        }
    }
}
