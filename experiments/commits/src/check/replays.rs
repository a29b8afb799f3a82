//! Fixed schedules, for a known bug and for cases that seeds seldom reach.

use std::pin::pin;

use super::Violation;
use super::stage::Stage;
use crate::protocol::Key;
use crate::protocol::envelope::Content;
use crate::rule::Rule;
use crate::sim::{Sim, Time};

const DEADLINE: Time = 300;
/// The rounds after which a new client has saved its intents.
pub const LOCKING: u32 = 3;

type Schedule = fn(&Stage);

const SCHEDULES: [(&str, Schedule); 6] = [
    ("a paused renewal", paused_renewal),
    ("an update of an undecided lease", update_of_undecided_lease),
    ("a watch under an old intent", watch_under_old_intent),
    ("a watch beside a slow clock", watch_beside_slow_clock),
    ("a drop during a snapshot", drop_during_snapshot),
    ("a rollback behind the next owner", rollback_behind_next_owner),
];

/// Names the first schedule that fails. Each runs with several seeds, since chance picks a prepare's parent.
pub fn run(without: Option<Rule>, is_verbose: bool) -> Result<(), (&'static str, Violation)> {
    for (seed, (name, schedule)) in
        (0..8).flat_map(|seed| SCHEDULES.map(|schedule| (seed, schedule)))
    {
        let sim = Sim::new(seed, without);
        let stage = Stage::new(&sim);
        schedule(&stage);
        if is_verbose {
            println!("{name}, with seed {seed}:");
            stage.history.print();
        }
        stage.history.check().map_err(|violation| (name, violation))?;
    }
    Ok(())
}

fn set(key: Key, value: u32, deadline: Option<Time>) -> (Key, Option<Content>) {
    (key, Some(Content { value, deadline }))
}

/// A lease and a token share a deadline. A transaction renews the lease, sets a balance, and pauses before its commit.
/// A reader that sees the token expired must not then get the old balance, as it does in release 0.3.0.
fn paused_renewal(stage: &Stage) {
    let (sim, [lease, token, balance]) = (stage.sim, [0, 1, 2]);
    sim.alone(stage.exec(
        None,
        vec![set(lease, 1, Some(DEADLINE)), set(token, 1, Some(DEADLINE)), set(balance, 1, None)],
    ));
    let mut renewal =
        pin!(stage.exec(None, vec![set(lease, 1, Some(10 * DEADLINE)), set(balance, 2, None)]));
    sim.alone_for(LOCKING, renewal.as_mut());
    sim.pass(DEADLINE);
    sim.alone(stage.read(&[token]));
    sim.alone(stage.read(&[balance]));
    sim.alone(renewal);
}

/// An update builds on a preempted write of a lease, and pauses. After the deadline, a get finds the value from before.
fn update_of_undecided_lease(stage: &Stage) {
    let (sim, key) = (stage.sim, 0);
    sim.alone(stage.update(set(key, 1, None)));
    let mut lease = pin!(stage.update(set(key, 2, Some(DEADLINE))));
    sim.alone_for(1, lease.as_mut());
    sim.alone(stage.space.keys[key].prepare(sim, 0));
    sim.alone(lease);
    let mut increment = pin!(stage.update(set(key, 3, Some(DEADLINE))));
    sim.alone_for(1, increment.as_mut());
    sim.pass(DEADLINE);
    sim.alone(stage.read(&[key]));
    sim.alone(increment);
}

/// A watched key is created by an intent below the watermark that the watcher knew. It expires and is dropped.
fn watch_under_old_intent(stage: &Stage) {
    let (sim, key) = (stage.sim, 0);
    let mut creation = pin!(stage.exec(None, vec![set(key, 1, Some(DEADLINE))]));
    sim.alone_for(LOCKING, creation.as_mut());
    stage.space.keys[key].reclaim(sim, 0);
    let watch = sim.alone(stage.read(&[key])).and_then(|(watch, _)| watch);
    sim.alone(creation);
    sim.alone(stage.read(&[key]));
    sim.pass(DEADLINE);
    stage.space.keys[key].reclaim(sim, 0);
    sim.alone(stage.exec(watch, vec![set(key, 2, None)]));
}

/// A watched key is created, deleted and dropped, all at ballots below the time of the watch.
fn watch_beside_slow_clock(stage: &Stage) {
    let (sim, key) = (stage.sim, 0);
    sim.pass(500);
    let watch = sim.alone(stage.read(&[key])).and_then(|(watch, _)| watch);
    stage.skew.set(-400);
    sim.alone(stage.update(set(key, 1, None)));
    sim.alone(stage.update((key, None)));
    stage.skew.set(0);
    stage.space.keys[key].reclaim(sim, 200);
    sim.alone(stage.exec(watch, vec![set(key, 2, None)]));
}

/// A snapshot reads y. Then y is changed, and a paused delete of x commits, is tidied and is dropped.
fn drop_during_snapshot(stage: &Stage) {
    let (sim, keys @ [x, y]) = (stage.sim, [0, 1]);
    sim.alone(stage.exec(None, vec![set(x, 1, None), set(y, 1, None)]));
    sim.alone(stage.client().settle(y));
    let mut delete = pin!(stage.exec(None, vec![(x, None)]));
    sim.alone_for(LOCKING, delete.as_mut());
    stage.space.keys.iter().for_each(|register| register.reclaim(sim, 0));
    let mut snapshot = pin!(stage.read(&keys));
    stage.space.keys[x].is_stalled.set(true);
    sim.alone_for(1, snapshot.as_mut());
    stage.space.keys[x].is_stalled.set(false);
    sim.alone(stage.exec(None, vec![set(y, 2, None)]));
    sim.alone(stage.read(&[x]));
    sim.alone(delete);
    stage.space.keys[x].has_slow_clock.set(true);
    stage.space.keys[x].reclaim(sim, 0);
    sim.alone(snapshot);
}

/// An attempt fails validation, and its rollback waits behind the key's next owner, for which a stall stands in.
/// That owner keeps its turn while the entry is open, so the entry must not be.
fn rollback_behind_next_owner(stage: &Stage) {
    let (sim, [account, fee]) = (stage.sim, [0, 1]);
    let watch = sim.alone(stage.read(&[fee])).and_then(|(watch, _)| watch);
    let mut payment = pin!(stage.exec(watch, vec![set(account, 1, None)]));
    sim.alone_for(LOCKING, payment.as_mut());
    sim.alone(stage.exec(None, vec![set(fee, 2, None)]));
    stage.space.keys[account].is_stalled.set(true);
    sim.alone(payment);
    if stage.space.open_intent(sim, account).is_some() {
        stage.history.report(Violation::Stuck);
    }
}
