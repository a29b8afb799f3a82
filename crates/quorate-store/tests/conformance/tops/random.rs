//! Random updates and restarts, against the model.

use std::time::Duration;

use proptest::collection::{btree_map, vec};
use proptest::prelude::*;
use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::formats::bounds::State;
use quorate_protocol::map::SlotSet;
use quorate_protocol::record::{Fingerprint, Key, Namespace};
use quorate_protocol::storage::Commit;
use quorate_protocol::storage::writes::{Change, Dead, Update};
use quorate_protocol::time::SECOND;

use super::model::Tops;
use super::{commit_of, reopen};
use crate::author::{Author, NAMESPACE, OTHER, finals, key};
use crate::harness::open;

const KEYS: u64 = 120;
/// Ballots and discard times are drawn from this many seconds after the horizon, so many fall near one.
const SPREAD: u64 = 6;

/// A write's counter and discard time, both after the horizon, and its length.
type Draft = (u64, Option<u32>, usize);

#[derive(Clone, Debug)]
enum Edit {
    Batch(Vec<(u64, Draft)>, State),
    /// A record of an earlier release, from a peer.
    Record(u64, State),
    Erase(Vec<u64>),
    /// Gives keys' tops a state. Those that the commit has changed may have another fingerprint by then.
    Restate(Vec<u64>, State),
    /// The same, for the writes of the commit's last batch.
    RestateBatch(State),
}

#[derive(Clone, Debug)]
enum Step {
    Commit(Vec<Edit>),
    /// A commit of the old core's records.
    Records(u64),
    /// Raises the horizon's ballot and clock by this much, and perhaps restarts at once.
    Drop(u64, u64, bool),
    Keep(u8),
    Switch,
    Reopen,
    Pause,
}

fn edit() -> impl Strategy<Value = Edit> {
    let state = || prop::sample::select(&[State::Copied, State::Accepted, State::Final]);
    let length = prop_oneof![30 => 0..300_usize, 1 => 3500..9000_usize];
    let counter = prop_oneof![200 => 0..SPREAD * SECOND, 1 => Just(u64::MAX)];
    let write = (counter, proptest::option::weighted(0.7, 0..SPREAD as u32), length);
    prop_oneof![
        8 => (btree_map(0..KEYS, write, 1..30), state())
            .prop_map(|(writes, state)| Edit::Batch(Vec::from_iter(writes), state)),
        1 => (0..KEYS, state()).prop_map(|(number, state)| Edit::Record(number, state)),
        2 => vec(0..KEYS, 0..20).prop_map(Edit::Erase),
        3 => (vec(0..KEYS, 0..60), state()).prop_map(|(keys, state)| Edit::Restate(keys, state)),
        1 => state().prop_map(Edit::RestateBatch),
    ]
}

fn step() -> impl Strategy<Value = Step> {
    let rise = || 0..SPREAD * SECOND / 2;
    prop_oneof![
        30 => vec(edit(), 0..4).prop_map(Step::Commit),
        2 => (0..KEYS - 10).prop_map(Step::Records),
        6 => (rise(), rise(), any::<bool>()).prop_map(|(a, b, c)| Step::Drop(a, b, c)),
        1 => prop_oneof![Just(u8::MAX), any::<u8>()].prop_map(Step::Keep),
        3 => Just(Step::Switch),
        5 => Just(Step::Reopen),
        1 => Just(Step::Pause),
    ]
}

#[test]
fn the_store_acts_as_a_map_of_tops() {
    let cases = std::env::var("PROPTEST_CASES").map_or(16, |cases| cases.parse().unwrap());
    let config = ProptestConfig {
        cases,
        max_shrink_iters: 0,
        failure_persistence: None,
        ..Default::default()
    };
    proptest!(config, |(steps in vec(step(), 0..100))| run(steps));
}

/// One namespace's writer and horizon.
struct Tenant {
    author: Author,
    dead: Dead,
}

impl Tenant {
    fn new(namespace: Namespace) -> Self {
        let dead = Dead { below: Ballot::first_of(Era::FIRST), clock: 0 };
        Self { author: Author::new(namespace), dead }
    }

    fn key(&self, number: u64) -> Key {
        Key { namespace: self.author.namespace, ..key(number) }
    }

    fn commit(&mut self, model: &Tops, edits: Vec<Edit>) -> Commit {
        let (mut changes, mut batch) = (Vec::new(), Vec::new());
        for edit in edits {
            match edit {
                Edit::Batch(writes, state) => {
                    let write = |(number, (counter, discard, length)): (_, Draft)| {
                        let counter = counter.saturating_add(self.dead.below.counter);
                        let discard = discard.map(|it| it + (self.dead.clock / SECOND) as u32);
                        (number, self.author.header(counter, discard), length)
                    };
                    batch = self.author.writes(writes.into_iter().map(write));
                    let stored =
                        batch.iter().map(|it| (*it.key(), Change::Top(Some(it.clone()), state)));
                    changes.extend(stored);
                }
                Edit::Record(number, state) => {
                    let record = self.author.batch([(number, 100)])[0].signed();
                    let write = self
                        .author
                        .loose(Key { namespace: self.author.namespace, ..key(number) }, record);
                    changes.push((self.key(number), Change::Top(Some(write), state)));
                }
                Edit::Erase(keys) => {
                    let erase = |number| (self.key(number), Change::Top(None, State::Final));
                    changes.extend(keys.into_iter().map(erase));
                }
                Edit::Restate(keys, state) => changes.extend(keys.into_iter().map(|number| {
                    let top = model.tops.get(&self.key(number));
                    let fingerprint = top.map_or(Fingerprint::ABSENT, |it| it.rank.fingerprint);
                    (self.key(number), Change::State(fingerprint, state))
                })),
                Edit::RestateBatch(state) => changes.extend(
                    batch.iter().map(|it| (*it.key(), Change::State(it.rank().fingerprint, state))),
                ),
            }
        }
        commit_of(changes)
    }
}

fn run(steps: Vec<Step>) {
    let dir = tempfile::tempdir().unwrap();
    let (mut store, mut model) = (open(dir.path()), Tops::default());
    let [mut tenant, mut other] = [NAMESPACE, OTHER].map(Tenant::new);
    for step in steps {
        match step {
            Step::Commit(edits) => {
                let commit = tenant.commit(&model, edits);
                model.commit(&mut store, &commit);
            }
            Step::Records(first) => {
                let records = tenant.author.batch((first..first + 10).map(|number| (number, 150)));
                model.commit(&mut store, &Commit { updates: finals(records), ..Commit::default() });
            }
            Step::Drop(counter, clock, restarts) => {
                tenant.dead.below.counter += counter;
                tenant.dead.clock += clock;
                let update = Update { keys: Vec::new(), dead: Some(tenant.dead) };
                let updates = vec![(tenant.author.namespace, update)];
                let commit = Commit { updates, ..Commit::default() };
                model.commit(&mut store, &commit);
                if restarts {
                    drop(store);
                    store = open(dir.path());
                    model.commit(&mut store, &commit);
                }
            }
            Step::Keep(bits) => {
                let keep_only = Some(SlotSet::from_fn(|slot| bits >> (slot % 8) & 1 == 1));
                model.commit(&mut store, &Commit { keep_only, ..Commit::default() });
            }
            Step::Switch => std::mem::swap(&mut tenant, &mut other),
            Step::Reopen => store = reopen(store, dir.path(), &model),
            Step::Pause => std::thread::sleep(Duration::from_millis(120)),
        }
        model.settle(&store.reader);
    }
    reopen(store, dir.path(), &model);
}
