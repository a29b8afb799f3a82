//! Gives each liar its script, every time that it starts.

use quorate_protocol::replica::{Machine, Replica};
use quorate_protocol::time::MILLISECOND;
use rand::{RngExt, SeedableRng};

use super::accomplice::Accomplice;
use super::disk::Store;
use super::env::Host;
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
    script.steps.iter_mut().for_each(|step| step.peers = !nemesis.liars_help);
    let names: Vec<_> = script.steps.iter().map(|step| &step.attacks).collect();
    env.trace(Host::Server(index), format_args!("lies: {names:?}"));
    let seed = *nemesis.conspiracy.get_or_insert_with(|| env.rng.random());
    let mut liar =
        Liar::new(replica, servers[&index].key.clone(), Plot { script, seed, rank: index });
    liar.attack_peers_now();
    if thief.is_none() && !plan.is_upgraded {
        return Box::new(liar);
    }
    let lies_to_peers = (nemesis.storming || nemesis.over) && !nemesis.liars_help;
    let rng = SeedableRng::from_rng(&mut env.rng);
    Box::new(Accomplice::new(Box::new(liar), nemesis.hoard.clone(), lies_to_peers, rng))
}
