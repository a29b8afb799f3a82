//! Charters, recoveries, and what they allow.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use proptest::prelude::*;
use quorate_member::acceptor::Acceptor;
use quorate_protocol::credential::Admission;
use quorate_protocol::crypto::{Digest, PublicKey, SecretKey, Signed};
use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::formats::bounds::{Bounds, Horizon};
use quorate_protocol::formats::era::{
    Charter, CharterError, EraCertificate, MAX_LISTED, Recovery, Remedy,
};
use quorate_protocol::formats::messages::{Prepare, Verdict};
use quorate_protocol::record::{Namespace, Version};
use quorate_protocol::rotation::{Decree, Member, Rotation};
use quorate_protocol::rules::eras::{Eras, era_after, is_complete};
use quorate_protocol::rules::quorum::Faults;
use quorate_protocol::time::SECOND;

use crate::samples::{NAMESPACE, cluster};

const THIEF: PublicKey = PublicKey([1; 32]);
const KEPT: PublicKey = PublicKey([2; 32]);
const STRANGER: PublicKey = PublicKey([3; 32]);

fn operator() -> SecretKey {
    SecretKey::from_seed([200; 32])
}

fn owner() -> SecretKey {
    SecretKey::from_seed([201; 32])
}

fn admission() -> Signed<Admission> {
    let body =
        Admission { namespace: NAMESPACE, owner: owner().public(), secrets_check: Digest([0; 24]) };
    Signed::new(&cluster(), &operator(), body)
}

fn signed_by(key: &SecretKey, charter: Charter) -> EraCertificate {
    EraCertificate::Charter(Box::new((admission(), Signed::new(&cluster(), key, charter))))
}

fn recovery(key: &SecretKey, era: u32, group: u16, remedy: Remedy) -> EraCertificate {
    let body = Recovery { namespace: NAMESPACE, era: Era(era), group, remedy, closes: false };
    EraCertificate::Recovery(Box::new(Signed::new(&cluster(), key, body)))
}

fn eras(certificates: impl IntoIterator<Item = EraCertificate>) -> Eras {
    let mut eras = Eras::new(NAMESPACE);
    certificates.into_iter().for_each(|it| _ = eras.learn(it.verify(&cluster()).unwrap()));
    eras
}

fn shares(members: &[PublicKey]) -> BTreeMap<PublicKey, Bytes> {
    members.iter().map(|member| (*member, Bytes::from_static(b"share"))).collect()
}

fn first(era: u32) -> Ballot {
    Ballot::first_of(Era(era))
}

fn record(generation: u32) -> Ballot {
    Version { generation, counter: 1, tag: 1, step: 0 }.into()
}

#[test]
fn nobody_signs_in_an_era_that_has_not_begun() {
    assert!(eras([]).may_sign(&KEPT, Ballot { counter: u64::MAX, ..first(1) }));
    assert!(!eras([]).may_sign(&KEPT, first(2)));
}

#[test]
fn only_the_owner_signs_a_charter_and_only_the_operator_a_recovery() {
    let charter = Charter::first(NAMESPACE).revoke(Era(5), &[THIEF]).unwrap();
    let foreign = Charter { namespace: Namespace([8; 8]), ..charter.clone() };
    for forged in [
        signed_by(&operator(), charter),
        signed_by(&owner(), foreign),
        recovery(&owner(), 5, 0, Remedy::Salvage),
    ] {
        assert!(forged.verify(&cluster()).is_none());
    }
}

#[test]
fn a_recovery_that_missed_a_revocation_does_not_undo_it() {
    let revoked = signed_by(&owner(), Charter::first(NAMESPACE).revoke(Era(5), &[THIEF]).unwrap());
    let restore = recovery(&operator(), 9, 0, Remedy::Restore { floor: first(1) });
    for eras in [eras([revoked.clone(), restore.clone()]), eras([restore.clone(), revoked.clone()])]
    {
        assert_eq!(eras.latest(), Era(9));
        assert_eq!([4, 5, 9].map(|era| eras.may_sign(&THIEF, first(era))), [true, false, false]);
        assert!(eras.may_sign(&KEPT, first(9)));
        assert_eq!([8, 9].map(|era| eras.believes_votes(first(era))), [false, true]);
        assert_eq!(Vec::from_iter(eras.certificates()), [&revoked, &restore]);
    }
}

fn closure(era: u32, group: u16) -> EraCertificate {
    let (namespace, remedy) = (NAMESPACE, Remedy::Salvage);
    let body = Recovery { namespace, era: Era(era), group, remedy, closes: true };
    EraCertificate::Recovery(Box::new(Signed::new(&cluster(), &operator(), body)))
}

/// A charter of this era that names some recoveries, each of which was reopened two eras later.
fn naming(recoveries: &[u32], era: u32) -> EraCertificate {
    let charter =
        Charter::first(NAMESPACE).reopen(recoveries.iter().map(|it| (Era(*it), Era(it + 2))));
    signed_by(&owner(), Charter { era: Era(era), ..charter })
}

#[test]
fn erased_charters_and_recoveries_leave_the_same_eras_in_any_order() {
    let all =
        [naming(&[], 90), closure(10, 0), naming(&[10], 80), closure(20, 0), naming(&[20], 22)];
    let expected = eras(all.clone());
    assert_eq!(Vec::from_iter(expected.certificates()), [&all[4], &all[0], &all[3]]);
    assert!(expected.is_closed() && expected.latest() == Era(90));
    for mut order in 0..120 {
        let mut left = all.to_vec();
        let mut take = |count: usize| {
            let at = order % count;
            order /= count;
            left.remove(at)
        };
        let mut eras = eras((1..=5).rev().map(&mut take));
        assert!(eras.certificates().eq(expected.certificates()) && eras.is_closed());
        eras.learn(naming(&[20], 91).verify(&cluster()).unwrap());
        assert!(!eras.is_closed() && eras.certificates().count() == 2);
    }
}

#[test]
fn neither_signatures_nor_votes_count_for_a_ballot_that_has_missed_a_recovery() {
    let eras = eras([closure(10, 0), closure(20, 1), naming(&[10, 20], 30)]);
    let at = |era, recovery| first(era).after(Era(recovery));
    assert_eq!(eras.ballot(0), at(30, 20));
    for (ballot, counts) in [
        (at(9, 0), true),
        (at(11, 10), false),
        (at(12, 10), true),
        (at(15, 0), false),
        (at(25, 10), false),
        (at(25, 20), true),
        (at(30, 0), false),
    ] {
        assert_eq!(eras.counts(&KEPT, ballot), counts, "{ballot:?}");
        assert_eq!(eras.believes_votes(ballot), counts && ballot.era >= Era(20), "{ballot:?}");
    }
    let kept = at(30, 20).next_step().unwrap();
    assert!(at(30, 20).is_prepared() && !kept.is_prepared() && kept.recovery() == Era(20));
}

#[test]
fn a_recovery_is_overtaken_by_a_charter_that_has_reached_its_era_without_naming_it() {
    let after = |charter| eras([closure(10, 0), charter]).is_overtaken();
    assert_eq!([9, 10, 11].map(|era| after(naming(&[], era))), [false, true, true]);
    assert!(!after(naming(&[10], 12)));
}

#[test]
fn certificates_that_close_and_reopen_are_read_as_they_were_written() {
    for certificate in [closure(10, 3), naming(&[], 0), naming(&[], 5), naming(&[10, 20], 30)] {
        let bytes = borsh::to_vec(&certificate).unwrap();
        assert_eq!(borsh::from_slice::<EraCertificate>(&bytes).unwrap(), certificate);
    }
}

#[test]
fn a_later_salvage_leaves_a_groups_restore_known() {
    let restore = |era| recovery(&operator(), era, 3, Remedy::Restore { floor: first(era - 1) });
    let eras = eras([restore(7), recovery(&operator(), 9, 3, Remedy::Salvage), restore(5)]);
    assert_eq!((eras.last_restore(3), eras.last_restore(0)), (Some((Era(7), first(6))), None));
    assert_eq!(eras.last_recovery(), Some(Era(9)));
    assert_eq!([0, 50 * SECOND].map(|clock| eras.next(clock)), [Some(Era(10)), Some(Era(50))]);
}

#[test]
fn a_rotation_keeps_only_its_members_and_retires_older_keys() {
    let revoked = Charter::first(NAMESPACE).revoke(Era(3), &[THIEF]).unwrap();
    assert_eq!(revoked.clone().rotate(Era(5), shares(&[THIEF])), Err(CharterError::Revoked(THIEF)));
    let rotating = revoked.rotate(Era(5), shares(&[KEPT])).unwrap();
    assert_eq!(rotating.clone().add_member(THIEF, Bytes::new()), Err(CharterError::Revoked(THIEF)));
    assert!(rotating.clone().add_member(STRANGER, Bytes::new()).unwrap().allows(&STRANGER, Era(5)));
    let allowed =
        |charter: &Charter, era| [THIEF, KEPT, STRANGER].map(|it| charter.allows(&it, Era(era)));
    assert_eq!(
        [allowed(&rotating, 4), allowed(&rotating, 5)],
        [[false, true, true], [false, true, false]]
    );
    let finished = rotating.finish_rotation();
    assert_eq!(finished.clone().add_member(THIEF, Bytes::new()), Err(CharterError::Revoked(THIEF)));
    let again = finished.rotate(Era(8), shares(&[STRANGER])).unwrap();
    assert_eq!(
        [allowed(&again, 7), allowed(&again, 8)],
        [[false, true, true], [false, false, true]]
    );
    let third = again.finish_rotation().rotate(Era(9), shares(&[KEPT])).unwrap();
    assert_eq!(
        (third.keyring.previous, Vec::from_iter(third.retired.into_keys())),
        (Era(8), vec![Era(5)])
    );
}

#[test]
fn rotations_overtake_each_other_only_while_no_key_in_use_can_be_forgotten() {
    let rotate = |last: &Charter| last.clone().rotate(Era(last.era.0 + 1), shares(&[KEPT]));
    let mut charter = Charter::first(NAMESPACE);
    for _ in 0..3 {
        let finished = charter.keyring.current;
        let mut in_use = Vec::from_iter(Some(finished).filter(|it| *it > Era::FIRST));
        while let Ok(next) = rotate(&charter) {
            in_use.push(next.keyring.current);
            assert!(in_use.iter().rev().skip(2).all(|key| next.retired.contains_key(key)));
            charter = next;
        }
        assert!(in_use.len() > 100 && rotate(&charter) == Err(CharterError::Rotating));
        charter = charter.finish_rotation();
    }
}

#[test]
fn a_rotation_makes_room_for_more_revocations() {
    let many = Vec::from_iter((0..MAX_LISTED as u32).map(|number| {
        let mut key = [9; 32];
        key[..4].copy_from_slice(&number.to_le_bytes());
        PublicKey(key)
    }));
    let full = Charter::first(NAMESPACE).revoke(Era(2), &many).unwrap();
    assert_eq!(full.clone().revoke(Era(3), &[THIEF]), Err(CharterError::TooMany));
    let rotated = full.rotate(Era(3), shares(&[KEPT])).unwrap().finish_rotation();
    assert!(!rotated.allows(&many[0], Era(3)) && rotated.listed.len() == 1);
}

#[test]
fn an_earlier_releases_decree_allows_what_it_did() {
    for (previous, complete) in [(1, false), (1, true), (4, false), (4, true)] {
        let member =
            |key, generation| Member { key, generation, share: Bytes::from_static(b"share") };
        let mut extension = [0; 32];
        extension[25] = 9;
        let members =
            vec![member(PublicKey(extension), previous), member(THIEF, previous), member(KEPT, 9)];
        let rotation =
            Rotation { namespace: NAMESPACE, generation: 9, complete, serial: u32::MAX, members };
        let decree = Decree(Arc::new((admission(), Signed::new(&cluster(), &owner(), rotation))));
        let mut eras = eras([EraCertificate::Decree(decree.clone())]);
        for (signer, generation) in
            [THIEF, KEPT, STRANGER].into_iter().flat_map(|it| [1, previous, 9].map(|at| (it, at)))
        {
            let is_member = signer == KEPT || (signer == THIEF && generation <= previous);
            let expected =
                (generation == 1 || is_member) && generation >= if complete { 9 } else { previous };
            assert_eq!(
                eras.may_sign(&signer, record(generation)),
                expected,
                "{signer:?} in {generation} after {previous}"
            );
        }
        assert_eq!(
            (eras.charter().share(&KEPT).is_some(), eras.charter().share(&THIEF)),
            (true, None)
        );
        let finished =
            Charter { serial: 1_800_000_000 * SECOND, ..eras.charter().clone().finish_rotation() };
        assert!(eras.learn(signed_by(&owner(), finished).verify(&cluster()).unwrap()));
        assert!(!eras.learn(EraCertificate::Decree(decree).verify(&cluster()).unwrap()));
    }
}

#[test]
fn a_restore_makes_the_records_count_that_an_earlier_rotation_had_voided() {
    let rotated =
        Charter::first(NAMESPACE).rotate(Era(5), shares(&[KEPT])).unwrap().finish_rotation();
    let charter = signed_by(&owner(), Charter { records_from: Era(5), ..rotated });
    assert!(!eras([charter.clone()]).may_sign(&KEPT, record(1)));
    let restore = recovery(&operator(), 9, 0, Remedy::Restore { floor: first(1) });
    assert!(eras([charter, restore]).may_sign(&KEPT, record(1)));
}

#[test]
fn a_returning_era_refuses_the_counters_that_the_last_one_has_passed() {
    // A thief has used up the second case's counters.
    for (reached, wall, least) in [(500, 900, 500), (u64::MAX, 900, 900)] {
        let mut acceptor =
            Acceptor::new(Default::default(), Faults(1), 0, Ballot::at(Era(1), reached), []);
        acceptor.carry_counter(Era(5), wall);
        acceptor.raise_ceiling(Ballot::at(Era(5), 1000));
        assert_eq!(acceptor.unlisted_bound(), Ballot::at(Era(5), least));
    }
}

#[test]
fn a_writer_with_a_slow_clock_learns_at_once_where_an_eras_counters_begin() {
    let mut acceptor = Acceptor::new(Default::default(), Faults(1), 0, Ballot::at(Era(1), 500), []);
    acceptor.carry_counter(Era(5), 900);
    acceptor.raise_ceiling(Ballot::at(Era(5), 20));
    let prepare = Prepare { ballot: Ballot::at(Era(5), 10), turn: 0, is_urgent: false };
    let answer = acceptor.prepare(0, 0, crate::samples::key(1).id, prepare);
    assert_eq!(answer, (Verdict::Preempted, Ballot::at(Era(5), 500)));
}

#[test]
fn an_era_is_complete_once_a_quorum_has_its_watermark_and_its_horizon() {
    let is_complete = |third: (u32, u32, u32)| {
        let member = |(member, (watermark, horizon, ceiling))| {
            let horizon = Horizon { ballot: first(horizon), clock: 0 };
            (
                member,
                Era(5),
                Bounds {
                    watermark: first(watermark),
                    horizon,
                    ceiling: first(ceiling),
                    ..Bounds::default()
                },
            )
        };
        is_complete(
            Faults(1),
            Era(5),
            &Vec::from_iter([(5, 5, 5), (5, 5, 5), third].into_iter().enumerate().map(member)),
        )
    };
    assert!(is_complete((5, 5, 5)));
    assert!(!is_complete((4, 5, 5)) && !is_complete((5, 4, 5)));
    assert!(!is_complete((6, 6, 6)), "a recovery came between");
}

proptest! {
    /// Each step revokes a key, begins a rotation that keeps some, or finishes one.
    #[test]
    fn a_void_signature_stays_void_above_the_last_finished_rotation(steps in prop::collection::vec((0..3u8, 0..8u8), 1..12)) {
        let keys = [THIEF, KEPT, STRANGER];
        let (mut charter, mut finished) = (Charter::first(NAMESPACE), 1);
        for (era, (kind, picks)) in (2..).zip(steps) {
            let picked = Vec::from_iter((0..3).filter(|at| picks >> at & 1 == 1).map(|at| keys[at]));
            let next = match kind {
                0 => charter.clone().revoke(Era(era), &picked).unwrap(),
                1 if let Ok(next) = charter.clone().rotate(Era(era), shares(&picked)) => next,
                _ if charter.keyring.is_rotating => charter.clone().finish_rotation(),
                _ => continue,
            };
            finished = if next.keyring.is_rotating { finished } else { next.keyring.current.0 };
            for (key, at) in keys.into_iter().flat_map(|key| (finished..=era).map(move |at| (key, Era(at)))) {
                let is_readmitted = next.share(&key).is_some() && charter.share(&key).is_none();
                prop_assert!(charter.allows(&key, at) || !next.allows(&key, at) || is_readmitted);
            }
            prop_assert!(kind != 0 || picked.iter().all(|key| !next.allows(key, Era(era))));
            charter = next;
        }
    }
}

/// A restore may have erased any era that was begun before that time.
#[test]
fn a_new_era_is_above_the_latest_and_no_lower_than_its_second() {
    assert_eq!(eras([]).next(1000 * SECOND), Some(Era(1000)));
    assert_eq!(era_after(Era(2000), 1000 * SECOND), Some(Era(2001)));
}

#[test]
fn no_clock_uses_up_the_eras() {
    let seconds = (0..=u64::from(u32::MAX)).rev().step_by(100_000);
    let highest = seconds.filter_map(|second| eras([]).next(second * SECOND)).max().unwrap();
    assert!(u32::MAX - highest.0 > 100_000_000, "{highest:?}");
}
