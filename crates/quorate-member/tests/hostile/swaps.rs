//! The short cuts of an uncontended write: prepares in a column, and accepts that are logged as a batch.

use std::sync::Arc;

use quorate_protocol::formats::bounds::State;
use quorate_protocol::formats::messages::{Ask, Prepare, Verdict};
use quorate_protocol::record::Fingerprint;
use quorate_protocol::time::{MILLISECOND, SECOND};
use quorate_protocol::wire::{Found, Lookup, OpenTop, Reply, Request};

use crate::group::{Caller, Group, id};
use crate::passes::{put, without_repair};
use crate::writes::{self, Writer, ballot};

fn scene() -> (Group, Writer, Caller) {
    let (mut group, writer) = without_repair();
    let caller = writer.call(&mut group, 0);
    group.run(SECOND);
    (group, writer, caller)
}

fn ask(group: &mut Group, caller: Caller, request: Request) -> Vec<Reply> {
    group.send(caller, request);
    group.run(10 * MILLISECOND);
    group.answers(caller)
}

/// Prepares keys 0 to 2 in a column. Returns that, and the verdicts on the keys that it does not promise.
fn column(group: &mut Group, caller: Caller, counter: u64) -> (Found, Vec<Verdict>) {
    let prepare = Some(Prepare { ballot: ballot(counter), turn: SECOND as u32, is_urgent: false });
    let lookup = Arc::new(Lookup { reads: (0..3).map(id).collect(), prepare, ..Lookup::default() });
    let answers = ask(group, caller, Request::Lookup { request: 1, lookup, values: (0, 0) });
    let [Reply::Found { found, .. }, rest @ ..] = &answers[..] else { panic!("{answers:?}") };
    let verdicts = rest.iter().filter_map(writes::verdict).filter(|it| it.0 == counter);
    ((**found).clone(), verdicts.map(|it| it.1).collect())
}

fn promised((found, verdicts): (Found, Vec<Verdict>)) -> Vec<usize> {
    let keys =
        Vec::from_iter((0..3).filter(|&key| found.fingerprints[key] != Fingerprint::NO_ANSWER));
    assert!(keys.len() + verdicts.len() == 3 && !verdicts.contains(&Verdict::Promised));
    keys
}

#[test]
fn a_column_is_promised_only_keys_that_are_free_and_shows_their_open_writes() {
    let (mut group, writer, caller) = scene();
    ask(&mut group, caller, writer.write(put(1, 10)));
    let first = column(&mut group, caller, 20);
    assert_eq!(first.0.open, [OpenTop { number: 1, ballot: ballot(10), state: State::Accepted }]);
    assert_eq!(promised(first), [0, 1, 2]);
    assert_eq!(promised(column(&mut group, caller, 30)), [], "the last ballot has its turn");
    assert_eq!(promised(column(&mut group, caller, 15)), [], "a lower ballot");
    for counter in [15, 30, 20] {
        group.send(caller, Request::Ask(id(2), Ask::Leave(ballot(counter))));
    }
    assert_eq!(promised(column(&mut group, caller, 31)), [2]);

    group.send(caller, writer.write(put(0, 19)));
    group.run(2 * SECOND);
    let answers = group.answers(caller);
    assert!(answers.iter().any(|it| writes::verdict(it) == Some((19, Verdict::Preempted))));
    assert!(!answers.iter().any(writes::is_vote));
}

#[test]
fn a_batch_of_accepts_survives_a_restart_with_its_proofs() {
    let (mut group, writer, caller) = scene();
    ask(&mut group, caller, writer.write_all(vec![put(5, 9), put(0, 10), put(1, 10)]));
    let read = |group: &mut Group| {
        let caller = writer.connect(group, 0);
        writes::shown(&ask(group, caller, writes::read(1, id(0)))[0]).unwrap().clone()
    };
    let before = read(&mut group);
    assert!(before.state == State::Accepted && before.proof.is_some());
    for _ in 0..2 {
        group.restart(0);
        group.run(10 * SECOND);
        assert_eq!(read(&mut group), before);
    }
}
