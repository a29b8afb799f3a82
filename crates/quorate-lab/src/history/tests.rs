use std::io::Write;

use proptest::prelude::*;
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};

use super::Action::{Delete, Increment, Mismatch};
use super::Outcome::{Done, NotApplied, Pending, Unknown};
use super::*;

fn get(found: impl Into<Option<Value>>) -> Action {
    Action::Get { found: found.into() }
}

fn put(value: Value) -> Action {
    Action::Put { value }
}

fn update(read: impl Into<Option<Value>>, wrote: Value) -> Action {
    Action::Update { read: read.into(), wrote: Some(wrote) }
}

fn increment(result: impl Into<Option<Value>>) -> Action {
    Increment { result: result.into() }
}

/// Operations that run one after another.
fn serial(steps: &[(Action, Outcome)]) -> Vec<Entry> {
    let entry = |(&(action, outcome), start)| Entry {
        client: 0,
        key: 7,
        action,
        start,
        end: start + 1,
        outcome,
    };
    steps.iter().zip((0..).step_by(2)).map(entry).collect()
}

#[test]
fn rejects_known_bad_histories() {
    use Fault::*;
    let done =
        |actions: &[Action]| actions.iter().map(|&action| (action, Done)).collect::<Vec<_>>();
    let cases = [
        ("stale read", done(&[put(1), put(2), get(1)]), Order),
        ("lost write", done(&[put(1), get(None)]), Order),
        ("read from the future", done(&[get(1), put(1)]), Order),
        ("forged value", done(&[put(1), get(9)]), Unwritten),
        ("revived value", done(&[put(1), Delete, get(1)]), Order),
        ("old delete wins", done(&[Delete, put(1), get(None)]), Order),
        ("created twice", done(&[Delete, update(None, 1), update(None, 2)]), Order),
        ("lost update", done(&[put(1), update(1, 2), update(1, 3)]), Forked),
        ("update skips a put", done(&[put(1), put(2), update(1, 3)]), Order),
        ("update applied twice", done(&[update(None, 1), put(2), get(1)]), Order),
        ("ring of updates", done(&[update(2, 1), update(1, 2)]), Order),
        ("false mismatch", done(&[put(1), Mismatch { expected: Some(1) }]), Order),
        ("increment applied twice", done(&[increment(1), increment(3)]), Overcounted),
        ("increment lost", done(&[increment(1), increment(1)]), Forked),
        ("refused write seen", vec![(put(1), NotApplied), (get(1), Done)], NotAppliedSeen),
        ("read goes back", vec![(put(1), Unknown), (get(1), Done), (get(None), Done)], Order),
        (
            "retried put applied twice",
            vec![(put(1), Unknown), (get(1), Done), (put(2), Done), (get(1), Done)],
            Order,
        ),
        (
            "half-accepted update surfaces late",
            vec![(update(None, 1), Unknown), (put(2), Done), (get(1), Done)],
            Order,
        ),
    ];
    for (name, steps, fault) in cases {
        assert_eq!(check(&serial(&steps)).map_err(|bad| bad.fault), Err(fault), "{name}");
    }
}

#[test]
fn an_open_write_may_take_effect_late_or_never() {
    let late = [(put(1), Unknown), (put(2), Done), (get(2), Done), (get(1), Done)];
    let never = [(put(1), Done), (Delete, Pending), (get(1), Done)];
    let counted = [(increment(None), Unknown), (increment(1), Done), (increment(3), Done)];
    for steps in [&late[..], &never, &counted] {
        let summary = Summary { operations: steps.len(), unknown: 1, keys: 1, undecided: 0 };
        assert_eq!(check(&serial(steps)), Ok(summary));
    }
}

/// The definition of linearizability: tries every order.
fn brute_force(left: &[Entry], state: Option<Value>) -> bool {
    !left.iter().any(Entry::is_done)
        || left.iter().enumerate().any(|(index, entry)| {
            entry.outcome != NotApplied
                && left.iter().all(|other| other.deadline() >= entry.start)
                && search::apply(entry.action, state).is_some_and(|after| {
                    brute_force(&[&left[..index], &left[index + 1..]].concat(), after)
                })
        })
}

/// Which operations a generated history has, by number.
const UNIQUE: &[u8] = &[0, 0, 1, 2];
const DELETES: &[u8] = &[0, 0, 0, 1, 1, 2, 3];
const COUNTER: &[u8] = &[0, 4];
const MISMATCHES: &[u8] = &[0, 1, 2, 3, 5];
const EVERYTHING: &[u8] = &[0, 0, 1, 2, 3, 4, 5, 6, 7];

/// A linearizable history: operation `n` takes effect at time `n + spread`, if at all.
fn correct(rng: &mut ChaCha8Rng, kinds: &[u8], length: u64, spread: u64) -> Vec<Entry> {
    let mut state = None;
    let entry = |n: u64| {
        let outcome = [Unknown, NotApplied].get(rng.random_range(0..8)).copied().unwrap_or(Done);
        let action = match kinds[rng.random_range(0..kinds.len())] {
            0 => get(state),
            1 => put(n + 1),
            2 => update(state, n + 1),
            3 => Delete,
            4 => increment((outcome == Done).then(|| state.unwrap_or(0) + 1)),
            5 => Mismatch { expected: Some(n).filter(|&n| Some(n) != state) },
            6 => put(rng.random_range(1..3)),
            _ => Action::Update { read: state, wrote: None },
        };
        if outcome == Done || outcome == Unknown && rng.random() {
            state = search::apply(action, state).unwrap();
        }
        let (start, end) = (n + rng.random_range(0..=spread), n + rng.random_range(0..=spread));
        Entry { client: 0, key: 0, action, start, end: end + spread, outcome }
    };
    (0..length).map(entry).collect()
}

fn corrupt(rng: &mut ChaCha8Rng, history: &mut [Entry]) {
    let length = history.len() as u64;
    let entry = &mut history[rng.random_range(0..length) as usize];
    let other = Some(rng.random_range(0..=length)).filter(|&value| value > 0);
    match (rng.random_range(0..4), &mut entry.action) {
        (0, _) => entry.outcome = [Done, NotApplied, Pending][rng.random_range(0..3)],
        (1, _) | (_, Action::Put { .. } | Delete) => {
            entry.start = rng.random_range(0..2 * length);
            entry.end = entry.start + rng.random_range(0..3);
        }
        (_, Action::Get { found: state } | Action::Update { read: state, .. }) => *state = other,
        (_, Mismatch { expected: state } | Increment { result: state }) => *state = other,
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(100_000))]

    #[test]
    fn agrees_with_brute_force(
        seed: u64,
        kinds in prop::sample::select(&[UNIQUE, DELETES, COUNTER, MISMATCHES, EVERYTHING][..]),
        length in 1..10u64,
        spread in 0..5u64,
        corruptions in 0..4,
    ) {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut history = correct(&mut rng, kinds, length, spread);
        (0..corruptions).for_each(|_| corrupt(&mut rng, &mut history));
        let verdict = check(&history).ok().map(|summary| summary.undecided);
        prop_assert_eq!(verdict, brute_force(&history, None).then_some(0), "{:#?}", history);
    }
}

#[test]
fn decides_long_histories_of_one_hot_key() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for (kinds, length, spread) in
        [(UNIQUE, 200_000, 1000), (COUNTER, 200_000, 1000), (DELETES, 20_000, 50)]
    {
        let mut history = correct(&mut rng, kinds, length, spread);
        assert_eq!(check(&history).unwrap().undecided, 0, "{kinds:?}");

        let is_read = |entry: &Entry| {
            entry.is_done() && matches!(entry.action, Action::Get { found: Some(_) })
        };
        let early = history.iter().position(is_read).unwrap();
        let late = history.iter().rposition(is_read).unwrap();
        history[late].action = history[early].action;
        assert_eq!(check(&history).unwrap_err().fault, Fault::Order, "{kinds:?}");
    }
}

#[test]
fn a_killed_recorder_leaves_its_pending_writes() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("history");
    let entries = serial(&[(put(u64::MAX), Done), (get(None), Done), (update(1, 2), Pending)]);
    let mut writer = Writer::create(&path).unwrap();
    writer.record(0, &Entry { outcome: Pending, ..entries[0] }).unwrap();
    for (entry, id) in entries.iter().zip(0..) {
        writer.record(id, entry).unwrap();
    }
    writer.flush().unwrap();
    let mut file = std::fs::File::options().append(true).open(&path).unwrap();
    file.write_all(br#"{"id":2,"cli"#).unwrap();
    assert_eq!(read(&path).unwrap(), entries);

    file.write_all(b"\n").unwrap();
    assert!(read(&path).unwrap_err().to_string().ends_with("history:6"));
}
