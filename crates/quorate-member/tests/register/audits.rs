//! What a testimony proves, now that an honest top can fall or vanish.

use quorate_protocol::audit::{Challenge, Finding, Testimony, weigh};
use quorate_protocol::crypto::Signed;
use quorate_protocol::formats::ballot::{Ballot, Era, Rank};
use quorate_protocol::formats::certificate::{Certificate, VoteSet};
use quorate_protocol::formats::votes::Bitmap;
use quorate_protocol::formats::write::HashedWrite;
use quorate_protocol::incarnation::Incarnation;

use crate::samples::{ballot, batch, cluster, key, map, server, tombstone, vote, write};

fn value(counter: u64) -> HashedWrite {
    write(key(0), counter, &[], b"value")
}

fn certify(write: HashedWrite, voters: usize) -> Certificate {
    let batch = batch([write.clone()]);
    let votes = (0..voters).map(|member| vote(member, &batch, Bitmap::all(1)).1).collect();
    let votes = vec![VoteSet { path: batch.tree().path(0), votes }];
    Certificate::new(1, key(0), write.link().clone(), votes)
}

type Edit = fn(&mut Testimony);

/// What a voter that holds the write would sign, after `edit`.
fn testify(certificate: &Certificate, member: usize, edit: Edit) -> Signed<Testimony> {
    let (vote, key) = (certificate.all_votes().nth(member).unwrap(), certificate.key);
    let mut testimony = Testimony {
        node: vote.node,
        epoch: 1,
        incarnation: Incarnation { node: vote.node, number: 1, nonce: 0 }.tag(),
        vote: Challenge::new(&key, vote).vote,
        key,
        holds: certificate.rank(),
        watermark: ballot(20),
        horizon: Ballot::ZERO,
        recovered: Era(0),
    };
    edit(&mut testimony);
    Signed::new(&cluster(), &server(member), testimony)
}

const DENY: Edit = |it| it.holds = Rank::ABSENT;
const DROP: Edit = |it| (it.holds, it.horizon) = (Rank::ABSENT, ballot(20));

#[test]
fn a_voter_that_holds_less_is_convicted_unless_an_honest_one_could() {
    let cases: [(Edit, Finding); 12] = [
        (|_| {}, Finding::Kept),
        (|it| it.holds = value(11).rank(), Finding::Kept),
        (DENY, Finding::Perjured),
        (DROP, Finding::Dropped),
        (|it| (it.holds, it.horizon) = (Rank::ABSENT, ballot(10)), Finding::Perjured),
        (|it| (it.holds, it.horizon) = (value(9).rank(), ballot(20)), Finding::Perjured),
        (|it| (it.holds, it.recovered) = (Rank::ABSENT, Era::FIRST), Finding::Perjured),
        (|it| (it.holds, it.recovered) = (Rank::ABSENT, Era(2)), Finding::Excused),
        (|it| (it.holds, it.epoch) = (Rank::ABSENT, 2), Finding::Excused),
        (|it| (it.holds, it.incarnation) = (Rank::ABSENT, 1), Finding::Excused),
        (|it| it.key = key(1), Finding::Invalid),
        (|it| it.vote.0[0] ^= 1, Finding::Invalid),
    ];
    let certificate = certify(value(10), 3);
    for (case, (edit, finding)) in cases.into_iter().enumerate() {
        let testimony = testify(&certificate, 0, edit);
        assert_eq!(weigh(&map(1), &certificate, &testimony, &[]), finding, "case {case}");
    }
    let forged = Signed::new(&cluster(), &server(1), testify(&certificate, 0, DENY).body);
    assert_eq!(weigh(&map(1), &certificate, &forged, &[]), Finding::Invalid);
}

#[test]
fn a_vote_for_a_write_that_was_not_chosen_frames_nobody() {
    let unchosen = certify(value(11), 2);
    let honest = testify(&unchosen, 0, |it| it.holds = value(9).rank());
    assert_eq!(weigh(&map(1), &unchosen, &honest, &[]), Finding::Excused);

    // A voter's second vote in a certificate is not verified, so an older one can be slipped in.
    let mut later = certify(value(12), 3);
    later.votes.extend(unchosen.votes);
    assert_eq!(later.verify(&map(1)), Ok(()));
    assert_eq!(weigh(&map(1), &later, &honest, &[]), Finding::Excused);
}

#[test]
fn f_plus_1_witnesses_refute_a_drop() {
    let finding = |write, witnesses: &[(usize, Edit)]| {
        let certificate = certify(write, 3);
        let witnesses =
            Vec::from_iter(witnesses.iter().map(|it| testify(&certificate, it.0, it.1)));
        weigh(&map(1), &certificate, &testify(&certificate, 0, DROP), &witnesses)
    };
    let holds: Edit = |_| {};
    assert_eq!(finding(value(10), &[(1, holds), (2, holds)]), Finding::Perjured);
    assert_eq!(finding(value(10), &[(1, holds), (1, holds)]), Finding::Dropped);
    assert_eq!(finding(tombstone(key(0), 10), &[(1, holds), (2, holds)]), Finding::Dropped);
    let doubts: [Edit; 4] = [
        |it| it.watermark = ballot(19),
        |it| it.holds = tombstone(key(0), 15).rank(),
        |it| it.recovered = Era(2),
        |it| it.incarnation = 1,
    ];
    for doubt in doubts {
        assert_eq!(finding(value(10), &[(1, holds), (2, doubt)]), Finding::Dropped);
    }
}
