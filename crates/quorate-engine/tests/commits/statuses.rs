//! Status records, and copies of them.

use std::collections::BTreeSet;

use bytes::Bytes;
use quorate_engine::envelope::Space;
use quorate_engine::transactions::status::State::{Aborted, Committed, Open};
use quorate_engine::transactions::status::{Entry, Full, LIMIT_AHEAD, Serial, Status};
use quorate_protocol::crypto::encode;
use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::record::MAX_VALUE;
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};

use crate::samples::*;

#[test]
fn only_an_open_entry_is_decided() {
    for (before, committed, aborted) in
        [(Open, Committed, Aborted), (Committed, Committed, Committed), (Aborted, Aborted, Aborted)]
    {
        let mut statuses = [(); 2].map(|()| Status::clone(&listed(before).status));
        assert_eq!([statuses[0].commit(SERIAL), statuses[1].abort(SERIAL)], [before == Open; 2]);
        assert_eq!(statuses.map(|it| it.state(SERIAL)), [Some(committed), Some(aborted)]);
    }
    let mut status = Status::clone(&gone(Aborted).status);
    assert!(!status.commit(SERIAL) && status.entries().is_empty());
}

#[test]
fn a_removed_entry_reads_as_committed_only_above_the_last_abort() {
    for (state, expected) in [(Committed, Some(Committed)), (Aborted, None), (Open, None)] {
        let mut status = Status::clone(&listed(state).status);
        status.remove(SERIAL);
        assert_eq!(status.state(SERIAL), expected);
    }
    let mut status = Status::default();
    let serials = [(); 3].map(|()| status.open(at(1), (0, 0), vec![]).unwrap().serial);
    assert_eq!(serials.map(|it| it.place), [0, 1, 2]);
    status.commit(serials[2]);
    [1, 0, 2].into_iter().for_each(|index| status.remove(serials[index]));
    assert_eq!(serials.map(|it| status.state(it)), [None, None, Some(Committed)]);
}

#[test]
fn an_entry_that_was_never_added_reads_as_aborted_for_eight_eras() {
    let mut status = Status::default();
    let mut commit = |ballot| {
        let serial = status.open(ballot, (0, 0), vec![]).unwrap().serial;
        status.commit(serial);
        status.remove(serial);
        [1, 2].map(|counter| status.state(Serial { ballot: Ballot::at(Era(1), counter), place: 0 }))
    };
    assert_eq!(commit(Ballot::at(Era(1), 1)), [Some(Committed), Some(Aborted)]);
    // A restore begins the second era, and has erased the attempt at counter 2.
    let restored = |era| Ballot::at(Era(era), 1).after(Era(2));
    for era in 3..=10 {
        assert_eq!(commit(restored(era)), [Some(Committed), Some(Aborted)]);
    }
    assert_eq!(commit(restored(11)), [None; 2]);
    for counter in [1, 2] {
        let serial = Serial { ballot: Ballot::at(Era(1), counter), place: 0 };
        assert!(status.is_lost(serial) && !status.is_spoiled(serial));
    }
}

/// Runs one record through random transactions, revocations, copies and restores, and keeps the truth beside it.
#[test]
fn only_a_restore_between_an_attempt_and_the_forgotten_eras_loses_track_of_it() {
    let (mut lost, mut kept_for_long) = (0, 0);
    for seed in 0..500 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let (mut era, mut recovery) = (1, Era(0));
        // A history is the record, and the attempts that it has committed.
        let mut history = (Status::default(), Vec::new());
        let (mut copies, mut attempts) = (vec![history.clone()], Vec::new());
        for counter in 1..120 {
            match rng.random_range(0..40) {
                0 => {
                    (recovery, era) = (Era(era + 1), era + 2);
                    history = copies[rng.random_range(0..copies.len())].clone();
                }
                1..4 => copies.push(history.clone()),
                4..20 => era += 1,
                _ => {
                    let ballot = Ballot::at(Era(era), counter).after(recovery);
                    let serial = history.0.open(ballot, (0, 0), vec![]).unwrap().serial;
                    history.0.commit(serial);
                    history.0.remove(serial);
                    history.1.push(serial);
                    attempts.push(serial);
                }
            }
            let (status, committed) = &history;
            let eras = BTreeSet::from_iter(committed.iter().map(|it| it.ballot.era));
            for &attempt in &attempts {
                let later = eras.iter().filter(|it| **it > attempt.ballot.era);
                if status.is_lost(attempt) {
                    let after_restore = committed
                        .iter()
                        .filter(|it| it.ballot.recovery() > attempt.ballot.recovery())
                        .map(|it| it.ballot.era);
                    assert!(BTreeSet::from_iter(after_restore).len() > 8, "seed {seed}");
                    lost += 1;
                } else {
                    let truth = if committed.contains(&attempt) { Committed } else { Aborted };
                    assert_eq!(status.state(attempt), Some(truth), "seed {seed}");
                    kept_for_long += usize::from(later.count() > 8);
                }
            }
        }
    }
    assert!(lost > 0 && kept_for_long > 0);
}

#[test]
fn a_limit_is_ahead_of_the_ballot_and_the_owners_clock() {
    let limit = |ballot, now| Status::default().open(at(ballot), (now, 0), vec![]).unwrap().limit;
    assert_eq!([limit(5, 9), limit(9, 5)], [at(9 + LIMIT_AHEAD); 2]);
    assert_eq!(limit(5, u64::MAX), at(u64::MAX));
}

#[test]
fn a_full_record_refuses_an_entry_and_still_encodes() {
    let mut status = Status::default();
    while status.open(at(1), (0, 0), vec![X; 8192]).is_ok() {}
    assert_eq!(status.entries().len(), 7);
    assert_eq!(status.open(at(2), (0, 0), vec![X; MAX_VALUE / 16]), Err(Full));
    assert!(
        Status::decode(RECORD, &status.plaintext(RECORD, at(2)).encode(at(2)).into(), at(2))
            == status
    );
}

#[test]
fn the_format_is_pinned() {
    let ballot =
        |counter: u64| format!("0100000001{}{:032}", hex::encode(counter.to_le_bytes()), 0);
    let keys = format!("{:016}02000000{X}{Y}", 0);
    let added = format!("01000000{}{:058}", ballot(100), 0);
    let pinned = format!("{:062}{added}01000000{}000002{}{keys}", 0, ballot(100), ballot(LIMIT));
    assert_eq!(hex::encode(encode(&*listed(Aborted).status)), pinned);
}

/// No sweep may obey a thief's limit, which would have it use up the era after the revocation.
#[test]
fn a_corrupted_record_is_empty_and_any_earlier_attempt_is_lost() {
    let stored =
        |value: &[u8]| old_envelope((Space::Status, &Status::name(RECORD)), value, (0, &[]));
    let with = |entries: &[Entry]| {
        stored(&encode(&(Serial::default(), vec![at(100)], Ballot::ZERO, entries)))
    };
    let honest = listed(Open).status.entries()[0].clone();
    assert_eq!(
        Status::decode(RECORD, &with(listed(Open).status.entries()), at(100)),
        *listed(Open).status
    );

    let (late, last) = (Ballot::first_of(Era(2)), Ballot::at(Era(2), u64::MAX));
    for plaintext in [
        Bytes::new(),
        stored(b"rubbish"),
        listed(Open).status.plaintext(RECORD + 1, at(100)).encode(at(100)).into(),
        with(&[honest.clone(), honest.clone()]),
        with(&[Entry { limit: last, ..honest.clone() }]),
        with(&[Entry { limit: last, serial: Serial { ballot: late, place: 0 }, ..honest.clone() }]),
    ] {
        let mut status = Status::decode(RECORD, &plaintext, at(100));
        assert!(status.entries().is_empty());
        assert_eq!(status.state(Serial { place: 9, ..SERIAL }), None);
        let later = status.open(at(101), (0, 0), vec![]).unwrap().serial;
        status.commit(later);
        status.remove(later);
        assert_eq!(status.state(later), Some(Committed));
        assert!(status.is_lost(SERIAL) && !status.is_lost(later));
    }
}

#[test]
fn a_mended_record_remembers_its_corruption_in_any_number_of_eras() {
    let mut status = Status::corrupted(at(200));
    for era in 2..20 {
        let ballot = Ballot::at(Era(era), 1);
        status.open(ballot, (0, 0), Vec::new()).unwrap();
        let stored = status.plaintext(RECORD, ballot).encode(ballot);
        status = Status::decode(RECORD, &stored.into(), ballot);
        assert_eq!(status.entries().len() as u32, era - 1);
        assert!(status.is_spoiled(SERIAL) && !status.is_spoiled(status.entries()[0].serial));
    }
}

#[test]
fn a_record_that_the_fourth_release_mended_has_lost_its_earlier_attempts() {
    let last_abort = Serial { ballot: at(200), place: u16::MAX };
    let value = encode(&(last_abort, vec![at(300)], at(200), Vec::<Entry>::new()));
    let stored = old_envelope((Space::Status, &Status::name(RECORD)), &value, (0, &[]));
    let (status, later) = (Status::decode(RECORD, &stored, at(400)), at(300));
    assert!(status.is_lost(SERIAL) && status.is_spoiled(SERIAL));
    assert_eq!(status.state(Serial { ballot: later, place: 0 }), Some(Committed));
}

#[test]
fn a_copy_decides_only_what_it_covers_and_does_not_show_open() {
    for (copy, expected) in [
        (saved(99, Status::default()), None),
        (listed(Open), None),
        (listed(Committed), Some(Committed)),
        (listed(Aborted), Some(Aborted)),
        (gone(Committed), Some(Committed)),
    ] {
        assert_eq!(copies(&copy).decision(ID), expected, "{copy:?}");
    }
    let mut newest = copies(&listed(Aborted));
    newest.learn(RECORD, &listed(Open));
    assert_eq!(newest.decision(ID), Some(Aborted));
}
