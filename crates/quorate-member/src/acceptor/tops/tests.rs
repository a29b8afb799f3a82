use std::collections::BTreeMap;

use rand::rngs::ChaCha12Rng;
use rand::{RngExt, SeedableRng};

use super::*;
use quorate_protocol::formats::ballot::Era;

fn ballot(counter: u64) -> Ballot {
    Ballot::at(Era::FIRST, counter)
}

fn id(number: usize) -> Id {
    Id((number as u128).to_le_bytes())
}

fn top(counter: u64, state: State) -> Top {
    let mut fingerprint = Fingerprint([1; 24]);
    fingerprint.0[..8].copy_from_slice(&counter.to_le_bytes());
    Top { rank: Rank { ballot: ballot(counter), fingerprint }, state }
}

/// Every top that each key has had, with the number of its commit. It forgets nothing.
#[derive(Default)]
struct Model {
    keys: BTreeMap<Id, Vec<(Top, u64)>>,
    begun: u64,
    landed: u64,
}

impl Model {
    fn open(&self) -> impl Iterator<Item = (Ballot, Id)> {
        let latest = self.keys.iter().filter_map(|(id, tops)| Some((tops.last()?.0, *id)));
        latest.filter(|(top, _)| top.is_open()).map(|(top, id)| (top.rank.ballot, id))
    }

    fn check(&self, tops: &Tops, id: Id) {
        let (key, all) = (tops.hashed(id), self.keys.get(&id).map_or(&[][..], Vec::as_slice));
        let (landed, staged) = all.split_at(all.partition_point(|it| it.1 <= self.landed));
        let may_have_left = |top: Top| !top.is_open() && top.rank.ballot < tops.minimum;
        let shows = |shown: Option<Top>, held: Option<&(Top, u64)>| {
            shown == held.map(|it| it.0) || shown.is_none() && may_have_left(held.unwrap().0)
        };
        assert!(shows(tops.durable(key), landed.last()));
        assert!(shows(tops.get(key), all.last()) && (staged.is_empty() || tops.get(key).is_some()));
        assert_eq!(tops.staged(key), staged.len());
        let is_restless = !staged.is_empty() || all.last().is_some_and(|it| it.0.is_open());
        assert!(!is_restless || tops.may_be_restless(key) && !tops.are_at_rest());
    }
}

#[test]
fn it_shows_what_a_table_that_forgets_nothing_would() {
    for (seed, keys) in [1, 3, 40, 3 * SLICE].into_iter().enumerate() {
        let mut rng = ChaCha12Rng::seed_from_u64(seed as u64);
        let (mut tops, mut model) = (Tops::new(1, ballot(0), []), Model::default());
        let (lag, mut minimum) = (2 * keys as u64 + 20, 0);
        for step in 0..60_000 {
            let key = tops.hashed(id(rng.random_range(0..keys)));
            let held = model.keys.entry(key.id).or_default();
            match rng.random_range(0..100) {
                ..50 => {
                    let state = [State::Accepted, State::Copied, State::Final][step as usize % 3];
                    let new = top(step + rng.random_range(0..2 * lag), state);
                    tops.stage(key, new, None);
                    held.push((new, model.begun + 1));
                }
                50..88 if let Some((latest, _)) = held.last_mut() => {
                    let state = if step % 8 == 0 { State::Copied } else { State::Final };
                    assert!(!tops.restate(key, Fingerprint::ABSENT, state));
                    assert_eq!(tops.restate(key, latest.rank.fingerprint, state), latest.is_open());
                    latest.state = if latest.is_open() { state } else { State::Final };
                }
                88..99 if model.begun == model.landed => {
                    tops.begin_commit();
                    model.begun += 1;
                }
                88..99 => {
                    tops.landed();
                    model.landed += 1;
                }
                99 if step + lag / 2 > minimum => {
                    minimum = step + lag / 2;
                    tops.raise_minimum(ballot(minimum));
                    let overdue = model.open().filter(|it| it.0 < ballot(minimum));
                    assert!(tops.overdue().eq(BTreeSet::from_iter(overdue)));
                    assert_eq!(tops.open(), model.open().count());
                }
                _ => {}
            }
            tops.sweep(step * 1000, Place::first_of(0));
            tops.tidy();
            model.check(&tops, key.id);
            model.check(&tops, id(rng.random_range(0..keys)));
        }
    }
}

#[test]
fn a_large_table_empties_in_slices_and_gives_its_memory_back() {
    let (mut tops, keys) = (Tops::new(1, ballot(0), []), 10 * SLICE);
    for number in 0..keys {
        let (key, new) = (tops.hashed(id(number)), top(1 + number as u64 % 2, State::Accepted));
        tops.stage(key, new, None);
        assert!(tops.restate(key, new.rank.fingerprint, State::Final));
    }
    tops.begin_commit();
    tops.landed();
    tops.raise_minimum(ballot(2));
    (0..3).for_each(|_| tops.sweep(0, Place::first_of(0)));
    assert_eq!(tops.cells.len(), keys - SLICE / 2);
    // The sweep has already passed some of the tops that this frees.
    tops.raise_minimum(ballot(3));
    let mut now = 0;
    while let Some(due) = tops.sweep_due() {
        now = now.max(due);
        tops.sweep(now, Place::first_of(0));
    }
    assert!(now <= 2 * SWEEP, "{now}");
    tops.tidy();
    assert_eq!((tops.backlog(), tops.cells.places()), (0, 0));
    assert!(tops.restless.room() <= 4 * STALE);
}

#[test]
fn a_large_table_keeps_a_top_until_its_batch_is_forgotten() {
    let (mut tops, keys) = (Tops::new(1, ballot(0), []), 2 * SLICE);
    for number in 0..keys {
        let place = Place::first_of(number as u64 % 2);
        tops.stage(tops.hashed(id(number)), top(1, State::Final), Some(place));
    }
    tops.begin_commit();
    tops.landed();
    tops.tidy();
    tops.raise_minimum(ballot(2));
    for (forgotten, left) in [(0, keys), (1, keys / 2), (2, 0)] {
        (0..2).for_each(|_| tops.sweep(tops.sweep_due().unwrap(), Place::first_of(forgotten)));
        assert_eq!(tops.backlog(), left);
    }
}
