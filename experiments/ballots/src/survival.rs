//! The bound of 2f: any f+1 intact honest members must be enough to tell what was saved.

use crate::replica::Status;
use crate::safety::decided_write;
use crate::signed::{ABSENT, Ballot};
use crate::tally::{Move, Tally};
use crate::world::World;

/// Applies only to one group with no thief, whose horizons have all waited for every member.
pub fn check(world: &mut World) -> Result<(), &'static str> {
    if world.cx.hurried != Ballot::ZERO || world.map != Move::NotBegun {
        return Ok(());
    }
    world.cx.count("checks of the bound of 2f");
    let cx = &mut world.cx.clone();
    let saved = cx
        .history
        .calls
        .iter()
        .filter_map(|call| decided_write(call, cx))
        .map(|it| it.ballot)
        .max();
    let mut intact = Tally::default();
    for mut replica in world.replicas[..world.honest].iter().cloned() {
        // An old disk counts as old until it has reached the endorsements that its merge saw.
        if replica.status == Status::Voting && replica.disk.watermark >= replica.disk.endorsed {
            replica.learn_horizon(cx.signed.horizons[0], cx);
            replica.drop_if_dead(cx);
            intact.answers.push(replica.answer(cx));
        }
    }
    let ballot = |id| {
        if id == ABSENT { cx.history.highest_dropped.unwrap_or_default() } else { cx.ballot(id) }
    };
    let survives = |set: u32| {
        let left = intact.only(|it| set >> it.member & 1 == 1);
        let agreed = left.candidates(cx).into_iter().filter(|&id| left.agreeing(id, cx) > cx.f);
        let held = agreed.filter(|&id| left.members(|it| it.top == id) > 0);
        left.answers.len() <= cx.f
            || held.map(ballot).min().is_some_and(|lowest| Some(lowest) >= saved)
    };
    let mut sets = (0..1u32 << world.honest).filter(|set| set.count_ones() as usize == cx.f + 1);
    sets.all(survives)
        .then_some(())
        .ok_or("WRONG: f+1 intact members can't agree on the saved write")
}
