//! Writes, batches, votes and certificates.

use std::collections::BTreeSet;
use std::num::NonZeroU32;

use proptest::prelude::*;
use quorate_member::acceptor::CheckedBatch;
use quorate_protocol::certificate::CertificateError;
use quorate_protocol::credential::Holder;
use quorate_protocol::crypto::encode;
use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::formats::batch::{Batch, HashedBatch, Held, SignedWrite};
use quorate_protocol::formats::bounds::{Bounds, Horizon};
use quorate_protocol::formats::certificate::{Certificate, VoteSet};
use quorate_protocol::formats::votes::{AcceptedTree, BatchVotes, Bitmap};
use quorate_protocol::formats::write::{DiscardTime, Flags, HashedWrite, Header, Trail, Write};
use quorate_protocol::map::NodeId;
use quorate_protocol::record::{Fingerprint, Proof, Record, Version};
use quorate_protocol::register::VoteCount;
use quorate_protocol::storage::writes::Dead;
use quorate_protocol::time::SECOND;

use crate::samples::*;

fn three() -> CheckedBatch {
    batch((0..3).map(|number| write(key(number), 5, &[Fingerprint::ABSENT], b"value")))
}

fn certificate(batch: &HashedBatch, index: usize, votes: Vec<VoteSet>) -> Certificate {
    let write = &batch.writes()[index];
    Certificate {
        map: Default::default(),
        epoch: 1,
        key: *write.key(),
        chosen: write.link().clone(),
        ancestors: Vec::new(),
        votes,
    }
}

/// Each member accepts the writes with these indexes.
fn certify(batch: &HashedBatch, index: usize, accepted: &[&[usize]]) -> Certificate {
    let cast = |(member, indexes): (usize, &&[usize])| {
        vote(member, batch, indexes.iter().copied().collect())
    };
    let votes = BatchVotes {
        root: batch.root(),
        epoch: 1,
        votes: accepted.iter().enumerate().map(cast).collect(),
    };
    certificate(batch, index, votes.by_write(batch.tree(), Bitmap::from_iter([index])).remove(0).1)
}

/// A record as release 0.3.0 signs it.
fn record(version: Version) -> Record {
    let ciphertext = bytes::Bytes::from("value");
    let write = Write { header: Header::of_record(version), ciphertext: ciphertext.clone() };
    let leaf = quorate_protocol::record::Stamp::of(version, &ciphertext).leaf(&key(1));
    let batch = HashedBatch::sign(&cluster(), &writer(), vec![HashedWrite::new(key(1), write)]);
    let signature = writer().sign(&cluster(), &quorate_protocol::formats::batch::BatchRoot(leaf));
    let proof = Proof { signer: writer().public(), signature, path: batch.tree().path(0) };
    Record { key: key(1), version, ciphertext, proof }
}

#[test]
fn a_stored_record_keeps_its_fingerprint_and_signature() {
    let record =
        record(Version { generation: 3, counter: u64::MAX, tag: u64::MAX, step: u64::MAX });
    let held = SignedWrite::from(record.clone()).verify(&cluster(), key(1)).unwrap();
    assert_eq!(held.rank().fingerprint, record.fingerprint());
    assert_eq!(held.header().origin().record_version(), Some(record.version));
    assert!(
        Ballot::first_of(Era(2)) < held.rank().ballot
            && held.rank().ballot < Ballot::first_of(Era(3))
    );
    assert_eq!(held.flags(&Pad(1)), Flags::default());
}

#[test]
fn a_liar_cannot_give_a_stored_record_a_discard_time_or_a_trail() {
    let record = record(Version { generation: 1, counter: 2, tag: 3, step: 4 });
    let plain = SignedWrite::from(record.clone());
    let discarded = Header { discard: Some(DiscardTime(1)), ..plain.write.header.clone() };
    let trailing =
        Header { trail: Trail::from_iter([Fingerprint::ABSENT]), ..plain.write.header.clone() };
    for header in [discarded, trailing] {
        assert_ne!(header.fingerprint(&key(1), &record.stamp().digest), record.fingerprint());
        let write = Write { header, ..plain.write.clone() };
        assert!(SignedWrite { write, ..plain.clone() }.verify(&cluster(), key(1)).is_none());
    }
}

#[test]
fn a_signature_covers_the_key_and_every_field() {
    let genuine = Held::Batched(three(), 1).signed();
    assert!(genuine.clone().verify(&cluster(), key(1)).is_some());
    assert!(genuine.clone().verify(&cluster(), key(2)).is_none());
    let edits: [fn(&mut Write); 6] = [
        |write| write.header.ballot.step += 1,
        |write| write.header.inherited_origin = Some(ballot(1)),
        |write| write.header.discard = Some(DiscardTime(1)),
        |write| write.header.trail = Trail::default(),
        |write| write.header.flags = borsh::from_slice(&[1]).unwrap(),
        |write| write.ciphertext = b"other".to_vec().into(),
    ];
    for edit in edits {
        let mut forged = genuine.clone();
        edit(&mut forged.write);
        assert!(forged.verify(&cluster(), key(1)).is_none());
    }
}

#[test]
fn flags_are_read_from_the_fingerprint_and_hidden_from_servers() {
    for (is_blind, is_intent) in [(false, false), (false, true), (true, false), (true, true)] {
        let (flags, mut seen) = (Flags { is_blind, is_intent }, BTreeSet::new());
        for counter in 1..60 {
            let flagged = write(key(1), counter, &[], b"value").with_flags(flags, &Pad(1));
            assert_eq!(Flags::of(flagged.rank().fingerprint, &Pad(1)), flags);
            assert_eq!(HashedWrite::new(key(1), flagged.write()), flagged);
            seen.insert(encode(&flagged.header().flags));
        }
        assert_eq!(seen.len(), 4);
    }
}

#[test]
fn an_identity_write_keeps_the_origin_discard_time_and_lock_and_is_never_blind() {
    let header = Header { ballot: ballot(5), discard: Some(DiscardTime(9)), ..Header::default() };
    let first = HashedWrite::new(key(1), Write { header, ciphertext: b"value".to_vec().into() });
    let first = first.with_flags(Flags { is_blind: true, is_intent: true }, &Pad(1));
    let third = first.identity(ballot(6), Trail::default(), &Pad(1)).identity(
        ballot(7),
        Trail::default(),
        &Pad(1),
    );
    assert_eq!(
        (third.header().origin(), third.header().discard),
        (ballot(5), Some(DiscardTime(9)))
    );
    assert_eq!(third.flags(&Pad(1)), Flags { is_blind: false, is_intent: true });
    assert_eq!(HashedWrite::new(key(1), third.write()), third);
    assert_eq!(third.ciphertext(), first.ciphertext());
}

#[test]
fn a_top_is_dropped_only_below_the_watermark_and_the_horizon_once_its_time_has_come() {
    let drops = |discard: Option<u32>, watermark, horizon, clock| {
        let horizon = Horizon { ballot: ballot(horizon), clock };
        let header =
            Header { ballot: ballot(5), discard: discard.map(DiscardTime), ..Header::default() };
        let bounds = Bounds {
            watermark: ballot(watermark),
            horizon,
            ripe: horizon.ballot,
            ..Bounds::default()
        };
        Dead::under(&bounds).includes(&header)
    };
    assert!(drops(Some(9), 6, 6, 9 * SECOND));
    assert!(!drops(None, 6, 6, u64::MAX));
    assert!(!drops(Some(9), 5, 6, 9 * SECOND));
    assert!(!drops(Some(9), 6, 5, 9 * SECOND));
    assert!(!drops(Some(9), 6, 6, 9 * SECOND - 1));
}

#[test]
fn a_batch_survives_the_wire_and_a_malformed_one_is_refused() {
    let (signed, holder) = (three(), Holder { namespace: NAMESPACE, key: writer().public() });
    let sent: Batch = borsh::from_slice(&encode(&signed.batch())).unwrap();
    let hashed = HashedBatch::new(holder, sent.clone()).unwrap();
    assert_eq!(hashed.verify(&cluster()).unwrap().writes(), signed.writes());
    let other = Holder { key: server(0).public(), ..holder };
    assert!(HashedBatch::new(other, sent.clone()).unwrap().verify(&cluster()).is_none());
    let edits: [fn(&mut Batch); 5] = [
        |batch| batch.writes.clear(),
        |batch| batch.writes[2].0 = batch.writes[0].0,
        |batch| {
            batch.writes[0].1.header =
                Header::of_record(Version { generation: 9, ..Version::ABSENT })
        },
        |batch| batch.writes[0].1.header.inherited_origin = Some(ballot(6)),
        |batch| {
            batch.writes[0].1.ciphertext =
                vec![0; quorate_protocol::record::MAX_CIPHERTEXT + 1].into()
        },
    ];
    for edit in edits {
        let mut malformed = sent.clone();
        edit(&mut malformed);
        assert!(HashedBatch::new(holder, malformed).is_none());
    }
}

#[test]
fn a_refused_write_has_no_certificate() {
    let (batch, map) = (three(), map(1));
    let accepted: [&[usize]; 3] = [&[0, 1, 2], &[0, 2], &[0, 1]];
    assert_eq!(certify(&batch, 0, &accepted).verify(&map), Ok(()));
    let too_few = Err(CertificateError::TooFew { found: 2, needed: 3 });
    assert_eq!(certify(&batch, 1, &accepted).verify(&map), too_few);
    // Nor does any path lead from it to the vote of the member that refused it.
    let (refusal, vote) = vote(1, &batch, Bitmap::from_iter([0, 2]));
    let tree = AcceptedTree::new(batch.tree(), refusal).unwrap();
    for path in [batch.tree().path(1), tree.path(0).unwrap(), tree.path(2).unwrap()] {
        let mut forged = certify(&batch, 1, &accepted);
        forged.votes.push(VoteSet { path, votes: [vote.clone()].into() });
        assert_eq!(forged.verify(&map), Err(CertificateError::BadVote(NodeId(1))));
    }
}

#[test]
fn a_vote_of_an_earlier_release_accepts_nothing() {
    let batch = three();
    let votes =
        (0..3).map(|member| vote_knowing(&server(member), member, &[1; 4], batch.root())).collect();
    let old = certificate(&batch, 0, vec![VoteSet { path: batch.tree().path(0), votes }]);
    assert_eq!(old.verify(&map(1)), Err(CertificateError::BadVote(NodeId(0))));
}

#[test]
fn a_voter_counts_once_and_not_in_a_superseded_incarnation() {
    let batch = three();
    let twice = [
        vote(0, &batch, Bitmap::all(3)),
        vote(0, &batch, Bitmap::all(1)),
        vote(1, &batch, Bitmap::all(3)),
    ];
    let mut votes = BatchVotes { root: batch.root(), epoch: 1, votes: twice.into() };
    let verify = |votes: &BatchVotes| {
        certificate(&batch, 0, votes.by_write(batch.tree(), Bitmap::all(1)).remove(0).1)
            .verify(&map(1))
    };
    assert_eq!(verify(&votes), Err(CertificateError::TooFew { found: 2, needed: 3 }));
    let subject = AcceptedTree::new(batch.tree(), Bitmap::all(2)).unwrap().subject();
    votes.votes.push((Bitmap::all(2), vote_knowing(&server(2), 2, &[1, 2, 1, 1], subject)));
    assert_eq!(verify(&votes), Err(CertificateError::Superseded(NodeId(1))));
}

#[test]
fn a_certificate_reaches_an_ancestor_only_through_trails() {
    let first = write(key(0), 3, &[Fingerprint::ABSENT], b"first");
    let second = write(key(0), 4, &[first.rank().fingerprint], b"second");
    let third = batch([write(key(0), 5, &[second.rank().fingerprint], b"third")]);
    let through = |ancestors: &[&HashedWrite]| {
        let ancestors = ancestors.iter().map(|write| write.link().clone()).collect();
        Certificate { ancestors, ..certify(&third, 0, &[&[0], &[0], &[0]]) }
    };
    assert_eq!(through(&[&second, &first]).verify(&map(1)), Ok(()));
    assert_eq!(through(&[&second, &first]).subject(), first.link());
    assert_eq!(through(&[&first]).verify(&map(1)), Err(CertificateError::Malformed));
    assert_eq!(through(&[&second, &second]).verify(&map(1)), Err(CertificateError::Malformed));
}

#[test]
fn each_write_of_a_batch_is_chosen_by_its_own_voters() {
    let batch = three();
    let mut count = VoteCount::new(map(1), crate::samples::tree_of(&batch));
    let add = |count: &mut VoteCount, member, indexes: &[usize]| {
        let (accepted, vote) = vote(member, &batch, indexes.iter().copied().collect());
        count.add(member, accepted, vote);
        let chosen = count.take_chosen().into_iter().map(|choice| {
            let (index, votes) = (choice.index(), choice.votes());
            assert_eq!(certificate(&batch, index, votes).verify(&map(1)), Ok(()));
            index
        });
        Vec::from_iter(chosen)
    };
    assert_eq!(add(&mut count, 0, &[0, 1, 2]), [0; 0]);
    assert_eq!(add(&mut count, 1, &[0, 2]), [0; 0]);
    assert_eq!(add(&mut count, 1, &[0, 1]), [0; 0]);
    assert_eq!(add(&mut count, 2, &[0]), [0]);
    count.forget(0);
    assert_eq!(add(&mut count, 3, &[0, 1, 2]), [0; 0]);
    assert_eq!(add(&mut count, 2, &[1, 2]), [1, 2]);
}

proptest! {
    #[test]
    fn a_bitmap_is_a_set(members in prop::collection::btree_set(0..256usize, 0..80), length in 0..=256usize) {
        let bitmap = Bitmap::from_iter(members.iter().copied());
        prop_assert_eq!(BTreeSet::from_iter(bitmap.iter()), members.clone());
        prop_assert_eq!((bitmap & Bitmap::all(length)).len(), members.range(..length).count());
        prop_assert!(!bitmap.contains(256));
    }

    #[test]
    fn a_discard_time_is_never_early_and_at_most_a_grace_late(time in 0..1u64 << 51, grace in 1..200_000u32, offset: u32) {
        let discard = DiscardTime::rounded_up(time, NonZeroU32::new(grace).unwrap(), offset).unwrap();
        prop_assert!((time..time + u64::from(grace) * SECOND).contains(&discard.time()));
        prop_assert_eq!(discard.0 % grace, offset % grace);
        prop_assert_eq!(DiscardTime::rounded_up(u64::MAX, NonZeroU32::new(grace).unwrap(), offset), None);
    }

    #[test]
    fn an_edited_batch_is_refused_or_encodes_as_it_came(at: prop::sample::Index, byte: u8) {
        let mut bytes = encode(&three().batch());
        *at.get_mut(&mut bytes) = byte;
        if let Ok(batch) = borsh::from_slice::<Batch>(&bytes) {
            prop_assert_eq!(encode(&batch), bytes);
        }
    }
}
