//! What a group's operator and its namespaces' owner do: eras, restores, overrides and moves.

use quorate_member::pass::{self, Phase};
use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::formats::batch::Held;
use quorate_protocol::formats::bounds::State;
use quorate_protocol::formats::ledger::Ledger;
use quorate_protocol::formats::write::HashedWrite;
use quorate_protocol::incarnation::Condition;
use quorate_protocol::map::Map;

use rand::RngExt;

use super::{Disk, Group, Member};
use crate::samples::{NAMESPACE, batch, next_map, scope};

/// A change of the group's members.
pub struct Move {
    /// The maps of its two epochs: the first copy, and the switch.
    pub maps: [Map; 2],
}

impl Group {
    pub fn nodes(&self) -> Vec<usize> {
        self.members.iter().map(|member| member.node).collect()
    }

    /// Tells everyone the latest orders.
    pub fn announce(&mut self) {
        let (now, orders) = (self.now, self.orders);
        self.clients.iter_mut().for_each(|client| client.obey(orders));
        for node in self.nodes() {
            if !self.cut_off.contains(&node) || orders.is_overridden {
                self.member_mut(node).obey(now, orders);
                self.poll_member(node);
            }
        }
    }

    /// Begins a hurried era, as a revocation does.
    pub fn hurry(&mut self) -> Ballot {
        let era = Era(self.orders.era.unwrap_or(Era::FIRST).0 + 1);
        self.orders.era = Some(era);
        self.announce();
        Ballot::first_of(era)
    }

    /// Starts every member on a copy of its disk. One counts as lost if another knows a later incarnation of it.
    pub fn restore(&mut self, copies: &[Disk], floor: Ballot) {
        // Incarnation numbers go back, so clients must forget theirs.
        self.clients
            .iter_mut()
            .for_each(|it| it.follow(self.now, self.map.clone(), &mut self.history));
        let era = Era(self.orders.era.unwrap_or(Era::FIRST).0 + 1);
        (self.orders.era, self.orders.restore) = (Some(era), Some((era, floor)));
        (self.oracle.restored, self.oracle.has_unbacked_endorsement) =
            (Ballot::first_of(era), false);
        for (member, copy) in self.members.iter_mut().zip(copies) {
            member.cut_power(false);
            (member.disk, member.merge) = (copy.clone(), None);
        }
        for node in self.nodes() {
            self.start(node, is_superseded(copies, node).then_some(Condition::Lost));
        }
        self.announce();
    }

    /// Gives some members a record that an earlier release stored.
    pub fn store_old(&mut self, record: HashedWrite, holders: &[usize]) {
        let (batch, ceiling) = (batch([record]), Ballot::first_of(Era::FIRST));
        self.signed.add(1, &batch);
        self.signed.batches.pop();
        let record = Held::Batched(batch, 0);

        for member in &mut self.members {
            member.cut_power(false);
            let ledger = Ledger::of_unproven_tops(Condition::Voting, ceiling);
            member.disk.ledgers.insert(NAMESPACE, (ledger, Default::default()));
            if holders.contains(&member.node) {
                member.disk.store(record.clone(), State::Final);
                member.accepted.insert(record.rank().fingerprint);
            }
        }
    }

    /// Starts servers that will replace the first `count` members.
    pub fn begin_move(&mut self, count: usize) -> Move {
        let old = Vec::from_iter(0..self.members.len() + self.liars.len());
        let newcomers = Vec::from_iter(old.len()..old.len() + count);
        let switched = next_map(&self.map, &[&newcomers[..], &old[count..]].concat());
        for &node in &newcomers {
            let followed = self.members[0].group.clone();
            self.members.push(Member::new(node, followed, self.settings, self.blank.clone()));
            self.start(node, None);
        }
        Move { maps: [self.map.clone(), switched] }
    }

    /// A member learns the map of an epoch. A newcomer that has merged since the switch joins the next group.
    pub fn learn_map(&mut self, change: &Move, node: usize, epoch: u64) {
        let (old, new) = (scope(&change.maps[0]), scope(&change.maps[1]));
        let voters = self.members.iter().filter(|it| it.group.scope == new && it.votes()).count();
        // A late one may merge from the next group instead, as a lost disk does.
        let is_late = voters + self.liars.len() >= self.map.quorum() && self.rng.random_bool(0.2);
        let member = self.member_mut(node);
        let is_in = |scope: &quorate_protocol::formats::horizon::Scope| {
            scope.members.iter().any(|it| it.0.0 as usize == node)
        };
        let has_merged = member.group.epoch == 2 && (is_late || member.passes.has_merged());
        let staying =
            old.members.iter().filter(|it| new.members.contains(it)).map(|it| it.0).collect();
        let (scope, phase) = match epoch {
            1 => return,
            _ if is_in(&new) && (is_in(&old) || has_merged) => (new.clone(), Phase::Serving),
            _ => (old.clone(), Phase::Switched { staying }),
        };
        let epoch = epoch as _;
        if (member.group.epoch, &member.group.phase) != (epoch, &phase) && member.group.scope != new
        {
            member.regroup(pass::Group {
                epoch,
                scope,
                other_scopes: vec![old, new],
                phase,
                swapped_in: Vec::new(),
            });
            self.poll_member(node);
        }
    }

    pub fn client_learns(&mut self, client: usize, map: &Map) {
        if self.clients[client].map().epoch() < map.epoch() {
            self.clients[client].follow(self.now, map.clone(), &mut self.history);
            let nodes = self.nodes().into_iter().chain(self.liars.iter().map(|liar| liar.node));
            Vec::from_iter(nodes).into_iter().for_each(|node| self.reset(client, node));
        }
    }
}

pub fn is_superseded(copies: &[Disk], node: usize) -> bool {
    let number = |copy: &Disk| copy.incarnations[&quorate_protocol::map::NodeId(node as u32)];
    copies.iter().any(|other| number(other) > number(&copies[node]))
}
