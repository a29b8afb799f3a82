//! Rebuilds that need a liar's answers, since a group of four has no other third voter.

use quorate_protocol::time::{MILLISECOND, Micros, SECOND};
use rayon::prelude::*;

use super::{A, ALL, L};
use crate::attack::{AttackId, Script};
use crate::sim::plan::Plan;
use crate::sim::user::Kind::Put;
use crate::sim::world::World;

/// Whether A votes within `limit`, under a light load, if it loses its disk `delay` after the liar's start.
fn rebuilds(script: &Script, delay: Micros, limit: Micros) -> bool {
    let play = |world: &mut World| {
        world.plan.replica = Default::default();
        world.plan.holds_passes = false;
        world.lengthen_turns();
        world.set_stage();
        world.perform(0, Put, 0, ALL);
        world.nemesis.script = Some(script.clone());
        world.server(L).liar = true;
        world.kill(&[L]);
        world.run_for(delay);
        world.replace_disk(A, None);
        let deadline = world.env.now + limit;
        while world.servers[&A].serves().is_none() && world.env.now < deadline {
            if world.users[0].is_idle() {
                world.begin(0, Put, 1);
            }
            world.pause();
        }
        world.expect(world.servers[&A].serves().is_some(), "A does not vote");
        world.nemesis.script = Some(Script::default());
        world.strike_stage();
    };
    let run = crate::sim::simulate(0, false, |env| Plan::quiet(env, 1), play);
    run.finding.inspect(|finding| eprintln!("{finding:?}")).is_none()
}

#[test]
fn a_rebuild_ends_soon_after_any_lie_does() {
    let outlasts = |attack: &AttackId| {
        let mut script = Script::named(attack.name()).unwrap();
        script.steps[0].duration_ms = Some(3000);
        !rebuilds(&script, 300 * MILLISECOND, 12 * SECOND)
    };
    let lasting: Vec<_> =
        Vec::from_iter(AttackId::all()).into_par_iter().filter(outlasts).collect();
    assert_eq!(lasting, []);
}

/// The liar runs each attack for half a second. The rebuild begins during each in turn.
#[test]
fn a_rebuild_ends_within_one_round_of_all_attacks() {
    let (script, turns) = (Script::named("mixed").unwrap(), AttackId::all().count() as Micros);
    let turn = Micros::from(script.steps[0].turn_ms) * MILLISECOND;
    let stalls = |first: &Micros| !rebuilds(&script, first * turn, turns * turn);
    assert_eq!((0..turns).into_par_iter().filter(stalls).collect::<Vec<_>>(), [0; 0]);
}
