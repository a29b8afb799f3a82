//! The tests of a candidate, and what trails tell a preempted call. Here f is 1.

use quorate_protocol::formats::ballot::Rank;
use quorate_protocol::formats::bounds::State::{self, Accepted, Copied, Final};
use quorate_protocol::formats::bounds::{Bounds, Horizon};
use quorate_protocol::formats::write::{Flags, HashedWrite};
use quorate_protocol::record::Fingerprint;
use quorate_protocol::rules::lineage::{Lineage, absorbs, lineage};
use quorate_protocol::rules::quorum::Faults;
use quorate_protocol::rules::tally::{Answer, Tally};

use crate::samples::{ballot, key, write};

/// The tens are the ballot's counter, and the units tell writes at one ballot apart. Zero is "absent".
fn rank(name: u8) -> Rank {
    let written = Rank { ballot: ballot((name / 10).into()), fingerprint: Fingerprint([name; 24]) };
    if name == 0 { Rank::ABSENT } else { written }
}

/// Takes each member's top, watermark and horizon.
fn tally(answers: &[(u8, u64, u64)]) -> Tally {
    let mut tally = Tally::new(Faults(1));
    for (member, &(top, watermark, horizon)) in answers.iter().enumerate() {
        let at = |counter| if counter == 0 { Rank::ABSENT.ballot } else { ballot(counter) };
        let horizon = Horizon { ballot: at(horizon), clock: 0 };
        let bounds = Bounds {
            watermark: at(watermark),
            endorsed: at(watermark),
            horizon,
            ..Bounds::default()
        };
        tally.add(Answer { member, top: rank(top), state: Accepted, bounds });
    }
    tally
}

#[test]
fn a_candidate_is_current_if_a_quorum_agrees() {
    for (why, candidate, answers, expected) in [
        ("all hold it", 50, &[(50, 0, 0); 3][..], true),
        ("too few answer", 50, &[(50, 0, 0); 2], false),
        ("the others are lower", 50, &[(50, 0, 0), (40, 0, 0), (0, 0, 0)], true),
        ("one is higher", 50, &[(50, 0, 0), (50, 0, 0), (60, 0, 0)], false),
        ("a twin is lower", 51, &[(51, 0, 0), (50, 0, 0), (50, 0, 0)], true),
        ("a twin is higher", 50, &[(50, 0, 0), (50, 0, 0), (51, 0, 0)], false),
        ("a higher write may have been dropped", 50, &[(50, 0, 0), (50, 0, 0), (0, 0, 7)], false),
        (
            "even where a late write has come since",
            50,
            &[(50, 0, 0), (50, 0, 0), (40, 0, 7)],
            false,
        ),
        ("the horizon is not above it", 50, &[(50, 0, 0), (50, 0, 0), (0, 0, 5)], true),
        (
            "watermarks show that a higher one is dead",
            50,
            &[(50, 7, 0), (50, 7, 0), (60, 0, 7)],
            true,
        ),
        ("one watermark may be a liar's", 50, &[(50, 7, 0), (50, 0, 0), (60, 0, 0)], false),
        ("only holders' watermarks count", 50, &[(50, 7, 0), (40, 7, 0), (60, 7, 0)], false),
        (
            "a top at the watermark is not below it",
            50,
            &[(50, 6, 0), (50, 6, 0), (60, 0, 0)],
            false,
        ),
        ("the key was dropped, and one member lags", 0, &[(0, 7, 7), (0, 7, 7), (50, 0, 0)], true),
        ("absence alone passes no write", 0, &[(0, 0, 0), (0, 0, 0), (50, 0, 0)], false),
    ] {
        assert_eq!(tally(answers).is_current(rank(candidate)), expected, "{why}");
    }
}

#[test]
fn a_candidate_is_decided_by_a_quorum_of_accepts_or_an_honest_final() {
    let is_decided = |states: &[(usize, State)]| {
        let mut tally = Tally::new(Faults(1));
        for &(member, state) in states {
            tally.add(Answer { member, top: rank(50), state, bounds: Bounds::default() });
        }
        tally.is_decided(rank(50).fingerprint)
    };
    assert!(is_decided(&[(0, Accepted), (1, Accepted), (2, Final)]));
    assert!(is_decided(&[(0, Final), (1, Final)]));
    assert!(!is_decided(&[(0, Accepted), (1, Final)]));
    assert!(!is_decided(&[(0, Accepted), (1, Accepted), (2, Copied), (3, Copied)]));
    assert!(!is_decided(&[(0, Accepted), (0, Final), (1, Accepted)]));
}

#[test]
fn a_member_counts_once_and_keeps_its_first_answer() {
    let mut tally = tally(&[(50, 7, 0), (50, 0, 0), (60, 0, 0)]);
    for watermark in 8..30 {
        let bounds = Bounds { watermark: ballot(watermark), ..Bounds::default() };
        tally.add(Answer { member: 0, top: rank(50), state: Accepted, bounds });
    }
    assert!(!tally.is_current(rank(50)) && tally.answers().len() <= 6);
    assert_eq!(tally.answers()[0].bounds.watermark, ballot(7));
    assert!(tally.is_current(rank(60)));
    tally.forget(0);
    assert!(!tally.is_current(rank(60)));
}

#[test]
fn trails_tell_whether_a_call_has_taken_effect() {
    let child = |counter, trail: &[&HashedWrite]| {
        write(key(0), counter, &Vec::from_iter(trail.iter().map(|it| it.rank().fingerprint)), b"")
    };
    let oldest = child(1, &[]);
    let old = child(2, &[&oldest]);
    let own = [child(3, &[&old]), child(6, &[&old])];
    let (heir, rival, stranger) = (child(4, &[&own[0]]), child(4, &[&old]), child(5, &[&oldest]));
    let (grandchild, blind) = (child(5, &[&heir]), child(7, &[]));
    let fresh = write(key(0), 8, &[Fingerprint::ABSENT], b"");
    let follow = |start: &HashedWrite, known: &[&HashedWrite], later: &Tally| {
        let link = |of: &Fingerprint| {
            known.iter().find(|it| it.rank().fingerprint == *of).map(|it| it.link())
        };
        lineage(start.rank().fingerprint, &own.clone().map(Into::into), link, later)
    };
    let includes = |attempt, links: &[&HashedWrite]| Lineage::Includes {
        attempt,
        links: links.iter().map(|it| it.link().clone()).collect(),
    };
    let (none, recent, passed) =
        (tally(&[]), tally(&[(0, 3, 0); 3]), tally(&[(0, 3, 0), (0, 3, 0), (0, 4, 0)]));
    assert_eq!(follow(&own[1], &[], &none), includes(1, &[]));
    assert_eq!(follow(&heir, &[&heir], &none), includes(0, &[&own[0]]));
    assert_eq!(follow(&grandchild, &[&grandchild, &heir], &none), includes(0, &[&heir, &own[0]]));
    assert_eq!(follow(&grandchild, &[&grandchild], &none), Lineage::Lacks(heir.rank().fingerprint));
    assert_eq!(follow(&rival, &[&rival], &none), Lineage::Excludes);
    assert_eq!(follow(&stranger, &[&stranger, &oldest], &none), Lineage::Excludes);
    assert_eq!(follow(&blind, &[&blind], &recent), Lineage::Unclear);
    assert_eq!(follow(&fresh, &[&fresh], &recent), Lineage::Excludes);
    assert_eq!(follow(&fresh, &[&fresh], &passed), Lineage::Unclear);
}

#[test]
fn only_a_later_blind_write_absorbs_a_put() {
    let (blind, own) = (Flags { is_blind: true, is_intent: false }, [write(key(0), 6, &[], b"")]);
    let below = tally(&[(40, 0, 0); 3]);
    assert!(absorbs(rank(50), blind, &[], &below));
    assert!(absorbs(rank(70), blind, &own.clone().map(Into::into), &below));
    assert!(!absorbs(rank(50), Flags::default(), &[], &below));
    assert!(!absorbs(rank(50), blind, &own.clone().map(Into::into), &below));
    assert!(!absorbs(rank(50), blind, &[], &tally(&[(40, 0, 0), (40, 0, 0), (50, 0, 0)])));
    assert!(!absorbs(rank(50), blind, &[], &tally(&[(40, 0, 0), (40, 0, 0), (0, 0, 6)])));
}
