//! Tables for a group of four, in which f is 1.
//!
//! A record is written as its counter, and 0 is an absent key. Only records below 7 are signed.

use bytes::Bytes;

use super::proposer::{Promises, Pursued};
use super::quorum::Faults;
use super::responses::Responses;
use super::void::Verdict;
use super::{Evidence, read, void};
use crate::crypto::{PublicKey, Signature};
use crate::merkle::Path;
use crate::proposal::{Ballot, Bid, Proposal};
use crate::record::{Id, Key, Namespace, Proof, Record, Stamp, Version};
use crate::rotation::Generations;
use crate::wire::{Answer, Pursuit};

const KEY: Key = Key { namespace: Namespace([1; 8]), id: Id([2; 16]) };
const FORGED: u64 = 7;

struct Group;

impl Evidence for Group {
    fn faults(&self) -> Faults {
        Faults(1)
    }

    fn is_signed(&mut self, _: usize, _: &Key, stamp: &Stamp, _: &Proof) -> bool {
        stamp.version.counter < FORGED
    }

    fn is_proposed(&mut self, _: usize, proposal: &Proposal) -> bool {
        proposal.bid.ballot.time < FORGED
    }

    fn verdict(&mut self, _: &Id, _: &Version) -> Verdict {
        Verdict::Open
    }
}

fn version(counter: u64) -> Version {
    Version { generation: 1, counter, tag: 0, step: 0 }
}

fn proof() -> Proof {
    Proof { signer: PublicKey([0; 32]), signature: Signature([0; 64]), path: Path::default() }
}

fn answer(counter: u64) -> Answer {
    let (version, ciphertext) = (version(counter), Bytes::new());
    let record = Box::new(Record { key: KEY, version, ciphertext, proof: proof() });
    if counter == 0 { Answer::Absent } else { Answer::Record(record) }
}

/// A proposal on record 1, whose value is its ballot.
fn proposal(time: u64) -> Proposal {
    let bid = Bid { base: version(1), ballot: Ballot { time, proposer: 0 } };
    let version = Version { step: 1, ..bid.base };
    Proposal { key: KEY, bid, version, ciphertext: vec![time as u8].into(), proof: proof() }
}

fn digits(text: &str) -> impl Iterator<Item = u64> {
    text.chars().filter_map(|digit| digit.to_digit(10)).map(u64::from)
}

/// Each word is a member's record, and then the ballot of its proposal if it has one. With `!` it says
/// that it has voted for that, and with `?` that it may have forgotten one.
fn promises(words: &str) -> Promises {
    let mut promises = Promises::new(Responses::new(KEY, Generations::default()));
    for (member, word) in words.split(' ').enumerate() {
        let mut digits = digits(word);
        let record = answer(digits.next().unwrap());
        let proposals: Vec<_> = digits.map(proposal).collect();
        let accepted = proposals.first().filter(|_| word.contains('!')).map(|first| first.bid);
        assert!(promises.add(member, (record, proposals, accepted), word.contains('?')));
    }
    promises
}

#[test]
fn nobody_counts_twice() {
    for (members, is_quorum, include_honest) in [
        (&[][..], false, false),
        (&[0, 0, 0], false, false),
        (&[0, 1, 1], false, true),
        (&[3, 0, 1], true, true),
        (&[0, 64, 765], true, true),
    ] {
        assert_eq!(Faults(1).is_quorum(members.iter().copied()), is_quorum, "{members:?}");
        assert_eq!(Faults(1).include_honest(members.iter().copied()), include_honest);
    }
}

#[test]
fn a_get_returns_only_what_a_quorum_bounds_on_both_sides() {
    // Each word is what one member has answered, in order.
    for (words, returned, written_back) in [
        ("1 1", None, None),
        ("1 1 1", Some(1), Some(1)),
        ("0 0 0", Some(0), None),
        ("1 1 2", None, Some(2)),
        ("12 12 2", Some(2), Some(2)),
        ("2 2 12", Some(2), Some(2)),
        ("1 1 2 1", Some(1), Some(1)),
        ("1 2 2 3", Some(2), Some(2)),
        ("0 0 1", None, Some(1)),
        ("1 1 8", None, None),
        ("1 1 8 1", Some(1), Some(1)),
    ] {
        let mut responses = Responses::new(KEY, Generations::default());
        for (member, word) in words.split(' ').enumerate() {
            digits(word).for_each(|counter| assert!(responses.add(member, answer(counter))));
        }
        let decided = read::decide(&mut responses, &mut Group);
        let decided = decided.map(|index| responses.stamp(index).unwrap().version.counter);
        let target = read::write_back(&mut responses, &mut Group, false);
        let target = target.map(|(record, _)| record.version.counter);
        assert_eq!((decided, target), (returned, written_back), "{words}");
    }
}

#[test]
fn an_update_builds_on_the_highest_record_and_first_finishes_its_highest_proposal() {
    // The base's counter and step, whether it is saved, and the proposal to finish.
    for (words, expected) in [
        ("1 1", None),
        ("1 1 1", Some(((1, 0), true, None))),
        ("1 1 2", Some(((2, 0), false, None))),
        ("1 1 8", None),
        ("1 13 15", Some(((1, 0), true, Some(5)))),
        ("1 13 18", None),
        ("1 13 18 1", Some(((1, 0), true, Some(3)))),
        ("13! 13! 13", Some(((1, 0), true, Some(3)))),
        ("13! 13! 13!", Some(((1, 1), false, None))),
    ] {
        let mut promises = promises(words);
        let candidate = promises.find_base(&mut Group);
        let found = candidate.and_then(|found| promises.confirm(&mut Group, found)).map(|base| {
            let Version { counter, step, .. } = base.stamp.version;
            ((counter, step), base.is_saved, base.unfinished.map(|(_, value)| value[0]))
        });
        assert_eq!(found, expected, "{words}");
    }
}

#[test]
fn a_pursuit_ends_only_on_an_honest_members_word() {
    let Proposal { bid, version, ciphertext, .. } = proposal(3);
    let (pursuit, successor) =
        (Pursuit { base: bid.base, since: bid.ballot }, Stamp::of(version, &ciphertext));
    let later = Some((version, proposal(5).ciphertext));
    for (words, tellers, expected) in [
        ("2 2", 1, None),
        ("2 2", 2, Some(Pursued::Decided(successor))),
        ("2 2 2", 0, Some(Pursued::Open(None))),
        ("2 22 2", 0, Some(Pursued::Open(None))),
        ("2 25 24", 0, Some(Pursued::Open(later))),
        ("2 2 2?", 0, None),
        ("2 2? 2?", 0, Some(Pursued::Forgotten)),
    ] {
        let mut promises = promises(words);
        (0..tellers).for_each(|member| _ = promises.add_decision(member, successor));
        assert_eq!(promises.pursue(&mut Group, pursuit), expected, "{words}");
    }
}

#[test]
fn a_carried_record_is_no_successor_to_a_pursuer_of_the_generation_before() {
    let pursuit = Pursuit { base: Version::ABSENT, since: Ballot::default() };
    for (generation, is_successor) in [(1, true), (2, false)] {
        let (version, ciphertext) = (Version { generation, step: 1, ..pursuit.base }, Bytes::new());
        let record = Box::new(Record { key: KEY, version, ciphertext, proof: proof() });
        let mut promises = promises("0");
        promises.add(1, (Answer::Record(record), Vec::new(), None), false);
        assert_eq!(promises.pursue(&mut Group, pursuit).is_some(), is_successor, "{generation}");
    }
}

#[test]
fn a_void_record_is_absent_only_on_an_honest_members_word() {
    for (generations, verdict) in [
        ("2", Verdict::Open),
        ("23", Verdict::Carried),
        ("211", Verdict::Open),
        ("2111", Verdict::Undone),
        ("2211", Verdict::Carried),
    ] {
        let claims: Vec<_> = digits(generations).map(|into| into as u32).enumerate().collect();
        assert_eq!(void::verdict(Faults(1), &claims, 1), verdict, "{generations}");
    }
}
