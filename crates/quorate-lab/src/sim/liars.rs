//! Gives each liar its script, every time that it starts, and says which must help their peers.

use std::collections::BTreeSet;

use quorate_member::{Machine, Replica};
use quorate_protocol::map::NodeId;
use quorate_protocol::time::MILLISECOND;
use rand::{RngExt, SeedableRng};

use super::accomplice::Accomplice;
use super::disk::Store;
use super::env::Host;
use super::server::Server;
use super::world::World;
use crate::attack::{AttackId, Clients, Liar, Plot, Script, Step};

/// Liars are honest before the storm, and honest with their peers while a merge needs them.
pub fn corrupt(world: &mut World, index: usize, replica: Replica<Store>) -> Box<dyn Machine> {
    let World { env, plan, nemesis, servers, thief, .. } = world;
    let millis = |micros| u32::try_from(micros / MILLISECOND).unwrap_or(u32::MAX).max(1);
    let every: Vec<AttackId> = AttackId::all().collect();
    let mut script = match plan.amnesiac_liars {
        true => Script::named("amnesiac").expect("the script is built in"),
        false => Script::default(),
    };
    for _ in 0..if plan.amnesiac_liars { env.one_of([0, 0, 1]) } else { env.below(4) } {
        let attacks = (0..env.one_of([1, 1, 4])).filter_map(|_| env.pick(&every)).collect();
        script.steps.push(Step {
            attacks,
            turn_ms: millis(plan.storm / 8),
            chance: env.one_of([0.3, 1.0]),
            delay_ms: millis(env.between(plan.weather.latency, plan.storm / 2)),
            clients: Clients::Fraction(env.one_of([0.5, 1.0, 1.0])),
            status: nemesis.storming && env.chance(0.3),
            ..Step::default()
        });
    }
    let mut script = nemesis.script.clone().unwrap_or(script);
    script.steps.retain(|_| nemesis.storming || nemesis.over);
    let helps = nemesis.helpers.contains(&index);
    script.steps.iter_mut().for_each(|step| step.peers = !helps);
    let names: Vec<_> = script.steps.iter().map(|step| &step.attacks).collect();
    env.trace(Host::Server(index), format_args!("lies: {names:?}"));
    let seed = *nemesis.conspiracy.get_or_insert_with(|| env.rng.random());
    let mut liar =
        Liar::new(replica, servers[&index].key.clone(), Plot { script, seed, rank: index });
    liar.attack_peers_now();
    if thief.is_none() && !plan.is_upgraded {
        return Box::new(liar);
    }
    let lies_to_peers = (nemesis.storming || nemesis.over) && !helps;
    let rng = SeedableRng::from_rng(&mut env.rng);
    Box::new(Accomplice::new(Box::new(liar), nemesis.hoard.clone(), lies_to_peers, rng))
}

impl World {
    /// The liars of each group that has no quorum of sound members without them, and those that a change waits for.
    /// A change needs every server that gains keys, so a real operator would list another.
    pub fn needed_liars(&self) -> BTreeSet<usize> {
        let (map, server) = (self.operator.map(), |it: &NodeId| &self.servers[&(it.0 as usize)]);
        let counts =
            |it: &&Server| !it.is_faulty() && it.votes() && (it.is_sound() || self.can_mend(it));
        let groups = map.layouts().flat_map(|layout| layout.groups.values());
        let short = groups.filter(|it| it.iter().map(server).filter(counts).count() < map.quorum());
        let needed = short.flatten().chain(&self.operator.gainers);
        needed.filter(|it| server(it).liar).map(|it| it.0 as usize).collect()
    }

    /// Has just these liars help their peers from now on.
    pub fn let_help(&mut self, liars: BTreeSet<usize>) {
        let before = std::mem::replace(&mut self.nemesis.helpers, liars.clone());
        self.env.add("calm: a merge needed the liars", (!liars.is_subset(&before)).into());
        liars.symmetric_difference(&before).for_each(|&liar| self.restart_server(liar, 0));
    }
}
