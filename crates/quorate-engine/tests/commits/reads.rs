//! Gets, "unchanged", snapshots and backups.

use quorate_engine::client::Times;
use quorate_engine::transactions::reads::ReadStep::{Found, LookUp, Reread, Wait};
use quorate_engine::transactions::reads::{Reader, backed_up};
use quorate_engine::transactions::seen::{Seen, Source, is_unchanged};
use quorate_engine::transactions::snapshot::{Outset, Snapshot};
use quorate_engine::transactions::status::State::{Aborted, Committed, Open};
use quorate_engine::transactions::status::{AttemptId, Copies, Serial};
use quorate_engine::transactions::version::{Intent, MAX_UNLOCKED, Premises, Version};
use quorate_protocol::formats::ballot::Rank;
use quorate_protocol::formats::bounds::{self, Bounds};
use quorate_protocol::record::Fingerprint;
use quorate_protocol::rules::quorum::Faults;
use quorate_protocol::rules::tally::{Answer, Tally};

use crate::samples::*;

fn z(stamp: u64) -> Seen {
    seen(Z, value(stamp, "z", None))
}

fn expired(seen: Seen) -> Seen {
    Seen { is_live: false, ..seen }
}

fn missing(counter: u64, clock: u64) -> Seen {
    seen(Z, Version::missing(horizon(counter, clock)))
}

fn reading_z() -> Intent {
    Intent {
        premises: Premises { unlocked: vec![z(1).premise()], ..Premises::default() },
        ..intent()
    }
}

#[test]
fn a_value_is_expired_by_the_earlier_time_and_live_by_the_later() {
    for (earlier, later, expected) in [
        (8, 9, Some(true)),
        (9, 10, None),
        (100_009, 100_009, None),
        (100_010, 100_011, Some(false)),
    ] {
        assert_eq!(value(1, "v", Some(10)).is_live(Times { earlier, later }), expected);
    }
    assert_eq!(deleted(1).is_live(time(0)), Some(false));
    assert_eq!(expired(z(1)).content(), None);
}

#[test]
fn a_key_is_unchanged_if_it_keeps_its_stamp_and_no_horizon_hides_a_write() {
    let mortal = || seen(Z, value(1, "z", Some(10)));
    // Each first read has the watermark 50.
    for (first, later, expected) in [
        (z(1), z(1), true),
        (z(1), z(2), false),
        (z(1), seen(X, value(1, "z", None)), false),
        (mortal(), expired(mortal()), false),
        (mortal(), missing(50, 0), false),
        (expired(mortal()), seen(Z, deleted(1)), true),
        (expired(mortal()), missing(50, 0), true),
        (seen(Z, deleted(1)), missing(50, 0), true),
        (missing(0, 0), seen(Z, deleted(60)), false),
        (missing(0, 0), missing(50, 0), true),
        (missing(0, 0), missing(51, 0), true),
        (missing(0, 0), missing(50, 1), true),
        (missing(0, 0), missing(51, 1), false),
        (missing(51, 1), missing(51, 1), false),
    ] {
        assert_eq!(first.premise().is_confirmed_by(&later), expected, "{first:?} then {later:?}");
        if first.key == later.key && first != later {
            assert_eq!(
                is_unchanged(first.public(), later.public()),
                expected,
                "{first:?}, {later:?}"
            );
        }
    }
}

#[test]
fn a_summary_is_confirmed_only_if_each_of_its_premises_would_be() {
    let reads = [z(10), expired(z(10)), z(60), missing(50, 1), missing(51, 1), missing(51, 0)];
    // The other keys have a later watermark, which must not stand for this one's.
    let other = Seen { watermark: at(90), ..missing(1, 1) }.premise();
    let with_others = |it: &Seen| [vec![other; MAX_UNLOCKED], vec![it.premise()]].concat();
    for (number, first) in reads.iter().enumerate() {
        let premises = Premises { unlocked: with_others(first), ..Premises::default() };
        let summary = premises.as_stored().summary.unwrap();
        // A key that has been dropped since fails a summary, though a listed premise may hold.
        let is_dropped = |later: usize| number < 3 && later >= 3;
        for (place, later) in reads.iter().enumerate() {
            let holds = first.premise().is_confirmed_by(later) && !is_dropped(place);
            assert_eq!(summary.is_confirmed_by(&with_others(later)), holds, "{number} {place}");
        }
    }
}

#[test]
fn a_horizon_has_not_passed_only_if_a_quorum_of_agreeing_answers_say_so() {
    let absent = |counter, clock| (Rank::ABSENT, horizon(counter, clock));
    let holding = (Rank { ballot: at(70), fingerprint: Fingerprint([1; 24]) }, horizon(0, 0));
    for (answers, expected) in [
        (vec![absent(5, 5), absent(5, 5)], None),
        (vec![absent(0, 0), absent(5, 9), absent(9, 5)], Some(horizon(9, 9))),
        (vec![absent(5, 5), absent(5, 5), absent(5, 5), absent(99, 99)], Some(horizon(5, 5))),
        // Only the third has dropped the write that the fourth still holds.
        (vec![absent(0, 0), absent(5, 5), absent(80, 80), holding], Some(horizon(80, 80))),
    ] {
        let mut tally = Tally::new(Faults(1));
        for (member, &(top, horizon)) in answers.iter().enumerate() {
            let bounds = Bounds { horizon, ripe: horizon.ballot, ..Bounds::default() };
            tally.add(Answer { member, top, state: bounds::State::Final, bounds });
        }
        assert_eq!(tally.missing_under(Rank::ABSENT), expected, "{answers:?}");
        assert_eq!(tally.missing_under(holding.0), None);
    }
}

#[test]
fn a_get_follows_the_entry_and_an_open_ones_premises() {
    let intent = reading_z();
    for (copy, later, expected) in [
        (listed(Committed), None, Found(&intent.new)),
        (listed(Aborted), None, Found(&intent.old)),
        (listed(Open), Some(z(1)), Found(&intent.old)),
        // The attempt may have validated Z before this put, and may yet commit.
        (listed(Open), Some(z(2)), Wait),
        (listed(Open), None, Wait),
        (gone(Committed), Some(z(1)), Reread),
    ] {
        let mut reader = Reader::new(&Copies::default());
        assert_eq!(reader.found(&intent, time(0)), LookUp(&intent.premises.unlocked));
        assert_eq!(reader.looked_up(&intent, &copy, &[later], time(0)), expected, "{copy:?}");
    }
}

#[test]
fn a_premises_check_fails_at_an_open_intent_with_premises_of_its_own() {
    for (intent, passes) in [(intent(), true), (reading_z(), false)] {
        let mut reader = Reader::nested(&Copies::default());
        assert_eq!(reader.found(&intent, time(0)), LookUp(&[]));
        let expected = if passes { Found(&intent.old) } else { Wait };
        assert_eq!(reader.looked_up(&intent, &listed(Open), &[], time(0)), expected);
    }
}

#[test]
fn the_attempts_deadline_and_the_old_values_guard_an_open_intent() {
    let guarded =
        Intent { premises: Premises { deadline: Some(10), ..Premises::default() }, ..intent() };
    for intent in [guarded, Intent { old: value(1, "old", Some(10)), ..intent() }] {
        let read = |state, later| {
            let times = Times { earlier: 8, later };
            Reader::new(&Copies::default()).looked_up(&intent, &listed(state), &[], times)
        };
        assert_eq!(read(Open, 9), Found(&intent.old));
        assert_eq!(read(Open, 10), Wait);
        assert_eq!(read(Aborted, 10), Found(&intent.old));
    }
}

#[test]
fn a_get_uses_only_a_copy_from_before_it_read_the_key() {
    let (intent, mut own) = (intent(), Copies::default());
    let mut reader = Reader::new(&own);
    // The attempt is rolled back and forgotten while the key's answer travels.
    own.learn(RECORD, &gone(Aborted));
    assert_eq!(reader.found(&intent, time(0)), LookUp(&[]));
    assert_eq!(reader.looked_up(&intent, &gone(Aborted), &[], time(0)), Reread);
    assert_eq!(Reader::recall(&intent, &own), None);
    assert_eq!(Reader::recall(&intent, &copies(&listed(Committed))), Some(Found(&intent.new)));
    let earlier = Reader::new(&copies(&listed(Aborted)));
    assert_eq!(earlier.found(&intent, time(0)), Found(&intent.old));
}

#[test]
fn a_reread_ends_the_get() {
    let (first, mut reader) = (intent(), Reader::new(&Copies::default()));
    assert_eq!(reader.looked_up(&first, &gone(Committed), &[], time(0)), Reread);
    assert_eq!(reader.found(&first, time(0)), Found(&first.new));
    let id = AttemptId { serial: Serial { ballot: at(500), place: 0 }, ..ID };
    let mut newer = Intent { id, ..reading_z() };
    newer.premises.deadline = Some(10);
    assert_eq!(reader.found(&newer, time(9)), Found(&newer.old));
    assert_eq!(reader.found(&newer, time(10)), Wait);
}

#[test]
fn a_backup_takes_the_old_version_of_an_open_or_aborted_entry() {
    let intent = reading_z();
    for (copy, expected) in [
        (listed(Open), &intent.old),
        (listed(Aborted), &intent.old),
        (listed(Committed), &intent.new),
        (gone(Committed), &intent.new),
    ] {
        assert_eq!(backed_up(&intent, &copy.status), Some(expected));
    }
}

/// A read pass that began at time 20, after watermarks of 50.
fn outset(copies: Copies) -> Outset {
    Outset { watermarks: vec![at(50); 3], copies, time: 20 }
}

#[test]
fn an_answer_is_steady_only_if_it_held_before_its_read_pass() {
    let locked = |ballot| Seen { source: Source::Intent(at(ballot), ID), ..z(1) };
    let (none, decided) = (Copies::default, || copies(&listed(Committed)));
    for (answer, copies, is_steady) in [
        (z(49), none(), true),
        (z(50), none(), false),
        (Seen { source: Source::Plain(at(60)), ..z(1) }, none(), false),
        (locked(49), decided(), true),
        (locked(50), decided(), false),
        (locked(49), none(), false),
        (seen(Z, value(1, "z", Some(99))), none(), true),
        (expired(seen(Z, value(1, "z", Some(20)))), none(), true),
        (expired(seen(Z, value(1, "z", Some(21)))), none(), false),
        (missing(50, 20), none(), true),
        (missing(51, 20), none(), false),
        (missing(50, 21), none(), false),
    ] {
        let pass = vec![seen(X, deleted(1)), answer.clone()];
        let snapshot = Snapshot::default().add(&outset(copies), pass);
        assert_eq!(snapshot.is_some(), is_steady, "{answer:?}");
    }
}

#[test]
fn a_snapshot_outlasts_one_changing_key_but_not_two() {
    let pass = |stamps: &[u64]| {
        Vec::from_iter([X, Y].into_iter().zip(stamps).map(|(key, it)| seen(key, deleted(*it))))
    };
    // Each row has the stamps of each read pass, and the one that the last makes the snapshot.
    for (passes, expected) in [
        (&[&[60][..]][..], Some(0)),
        (&[&[1, 2]], Some(0)),
        (&[&[60, 60], &[60, 60]], Some(1)),
        (&[&[1, 60], &[1, 61]], Some(0)),
        (&[&[60, 60], &[60, 61], &[60, 62]], Some(1)),
        (&[&[1, 60], &[61, 60], &[61, 62], &[63, 62]], None),
        (&[&[60, 60], &[61, 60]], None),
        (&[&[60, 60], &[61, 61], &[62, 62]], None),
    ] {
        let (mut snapshot, mut result) = (Snapshot::default(), None);
        for stamps in passes {
            assert_eq!(result, None, "{passes:?}");
            result = snapshot.add(&outset(Copies::default()), pass(stamps));
        }
        assert_eq!(result, expected.map(|index: usize| pass(passes[index])), "{passes:?}");
    }
}
