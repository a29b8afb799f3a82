//! How a voter's writes become final, and its watermark rises.

use std::sync::Arc;

use quorate_member::pass::{Cause, Group, Settings};
use quorate_protocol::formats::ballot::{Ballot, Era, Rank};
use quorate_protocol::formats::batch::{HashedBatch, Held};
use quorate_protocol::formats::bounds::State::{self, Accepted, Copied, Final};
use quorate_protocol::formats::pass::Request;
use quorate_protocol::formats::votes::{BatchVotes, Bitmap, acceptance};
use quorate_protocol::map::NodeId;
use quorate_protocol::offence::Offence;
use quorate_protocol::time::{MILLISECOND, SECOND};

use super::bench::{Bench, PEERS, is_lookup, put, rank};
use super::quick;
use crate::group::Reply;
use crate::samples::*;

/// Its peers have listed all that they had, so they now send receipts.
fn following() -> Bench {
    let mut bench = Bench::new();
    bench.run();
    bench
}

#[test]
fn three_receipts_make_a_write_final_with_no_lookup() {
    let (mut bench, both) = (following(), batch([1, 2].map(|it| write(key(it), 10, &[], b"v"))));
    bench.send(&both);
    bench.peer(1).give_receipt(&both, None);
    bench.peer(2).give_receipt(&both, Some(Bitmap::from_iter([1])));
    bench.run_for(250 * MILLISECOND);
    assert_eq!([1, 2].map(|it| bench.member.top(&key(it)).state), [Accepted, Final]);
    bench.peer(3).give_receipt(&both, None);
    bench.seal(PEERS, 20);
    bench.run();
    assert_eq!((bench.top().1, bench.watermark()), (Final, ballot(20)));
}

#[test]
fn a_superseded_incarnations_receipt_is_void() {
    let mut bench = following();
    bench.each(PEERS, |peer| peer.ignores = is_lookup);
    bench.send(&put(10));
    bench.peer(1).give_receipt(&put(10), None);
    bench.run_for(120 * MILLISECOND);
    bench.peer(2).incarnations.insert(NodeId(1), 2);
    bench.peer(2).give_receipt(&put(10), None);
    bench.run_for(120 * MILLISECOND);
    bench.peer(1).give_receipt(&put(10), None);
    bench.peer(1).ignores = |_| false;
    bench.each([2, 3], |peer| peer.ignores = |_| true);
    bench.run();
    assert_eq!(bench.top().1, Accepted);
}

#[test]
fn forwarded_votes_count_as_receipts_if_they_are_genuine_and_current() {
    let (mut bench, all) = (following(), Bitmap::all(1));
    bench.send(&put(10));
    bench.run_for(250 * MILLISECOND);
    assert!(
        bench
            .to_clients
            .iter()
            .any(|it| matches!(it, Reply::WantVotes(root) if *root == put(10).root()))
    );
    let subject = acceptance(&put(10).root());
    let mut forward = |epoch, second| {
        let votes = vec![(all, vote_by(&server(1), 1, epoch, &[1; 4], subject)), (all, second)];
        bench
            .member
            .passes
            .learn_votes(&NAMESPACE, &BatchVotes { root: put(10).root(), epoch, votes });
        bench.run_for(5 * MILLISECOND);
        bench.top().1
    };
    assert_eq!(forward(2, vote_by(&server(2), 2, 2, &[1; 4], subject)), Accepted);
    assert_eq!(forward(1, vote_by(&server(1), 2, 1, &[1; 4], subject)), Accepted);
    assert_eq!(forward(1, vote_by(&server(2), 2, 1, &[1, 2, 1, 1], subject)), Accepted);
    assert_eq!(forward(1, vote_by(&server(2), 2, 1, &[1; 4], subject)), Final);
}

/// It accepts a write in epoch 1, and then node 4 replaces node 3.
fn accepted_just_before_a_switch() -> Bench {
    switched_after(|_| ())
}

/// The same, with something more just before the new map.
fn switched_after(last: impl FnOnce(&mut Bench)) -> Bench {
    let mut bench = following();
    bench.send(&put(10));
    bench.run_for(5 * MILLISECOND);
    bench.peer(1).give_receipt(&put(10), None);
    bench.run_for(60 * MILLISECOND);
    (1..4).for_each(|peer| bench.silence(peer));
    let mut group = Group { epoch: 2, ..bench.member.group.clone() };
    group.scope.members[3] = (NodeId(4), server(4).public());
    bench.to_clients.clear();
    last(&mut bench);
    bench.member.regroup(group);
    bench.run_for(MILLISECOND);
    bench
}

/// These nodes' votes for that write.
fn votes_of(epoch: u64, nodes: &[u8]) -> BatchVotes {
    let root = put(10).root();
    let vote =
        |&node: &u8| vote_by(&server(node as _), node as _, epoch, &[1; 4], acceptance(&root));
    let votes = nodes.iter().map(|node| (Bitmap::all(1), vote(node))).collect();
    BatchVotes { root, epoch, votes }
}

/// Forwards votes for that write, and gives its state.
fn forward_votes(bench: &mut Bench, votes: BatchVotes) -> State {
    bench.member.passes.hear_votes(&NAMESPACE, &Arc::new(votes));
    bench.run_for(60 * MILLISECOND);
    bench.top().1
}

fn forward(bench: &mut Bench, epoch: u64, nodes: &[u8]) -> State {
    forward_votes(bench, votes_of(epoch, nodes))
}

#[test]
fn votes_that_a_writer_left_behind_count_after_a_new_map() {
    let votes = Arc::new(votes_of(1, &[0, 1, 3]));
    let mut bench = switched_after(|bench| bench.member.passes.keep_votes(&NAMESPACE, &votes));
    bench.run_for(60 * MILLISECOND);
    assert_eq!(bench.top().1, Final);
}

#[test]
fn a_writer_forges_no_certificate_of_an_earlier_epoch() {
    let (mut bench, subject) = (accepted_just_before_a_switch(), acceptance(&put(10).root()));
    // A repeated vote, the heir's in its forerunner's name, one of the next epoch, and one that supersedes another.
    for third in [
        vote_by(&server(1), 1, 1, &[1; 4], subject),
        vote_by(&server(4), 3, 1, &[1; 4], subject),
        vote_by(&server(2), 2, 2, &[1; 4], subject),
        vote_by(&server(2), 2, 1, &[1, 2, 1, 1], subject),
    ] {
        let mut votes = votes_of(1, &[0, 1]);
        votes.votes.push((Bitmap::all(1), third));
        assert_eq!(forward_votes(&mut bench, votes), Accepted);
    }
    assert_eq!(forward(&mut bench, 1, &[0, 1, 2]), Final);
}

#[test]
fn a_certificate_from_before_a_new_map_does_not_outlast_a_restore() {
    let mut bench = accepted_just_before_a_switch();
    bench.member.passes.restore(&NAMESPACE, Era(2), Ballot::ZERO);
    assert_ne!(forward(&mut bench, 1, &[0, 1, 3]), Final);
}

#[test]
fn a_write_that_was_saved_just_before_a_new_map_becomes_final_by_its_writers_votes() {
    let mut bench = accepted_just_before_a_switch();
    let is_wanted = |it: &Reply| matches!(it, Reply::WantVotes(root) if *root == put(10).root());
    assert!(bench.to_clients.iter().any(is_wanted));
    assert_eq!(forward(&mut bench, 1, &[0, 1, 3]), Final);
}

#[test]
fn votes_and_receipts_of_two_epochs_make_no_quorum() {
    let mut bench = accepted_just_before_a_switch();
    // Nodes 0 and 1 gave receipts in the first.
    assert_eq!(forward(&mut bench, 2, &[2, 4]), Accepted);
    assert_eq!(forward(&mut bench, 1, &[0, 1]), Accepted);
    assert_eq!(forward(&mut bench, 1, &[0, 1, 4]), Accepted, "node 4 was no member then");
    assert_eq!(forward(&mut bench, 2, &[1]), Final);
}

#[test]
fn a_missed_batch_is_fetched_once_and_accepted() {
    let mut bench = following();
    bench.raise_ceiling(ballot(11));
    bench.each([1, 2], |peer| {
        peer.batches.push(put(10));
        peer.give_receipt(&put(10), None);
    });
    bench.run();
    assert_eq!(bench.top(), (rank(&put(10)), Final));
    let requests = bench.peers.values().flat_map(|peer| &peer.requests);
    assert_eq!(
        requests.filter(|it| !matches!(it, Request::Open(_) | Request::Pull { .. })).count(),
        1
    );
}

#[test]
fn a_batch_of_a_stranger_is_not_accepted() {
    let mut bench = following();
    let stranger =
        Arc::new(HashedBatch::sign(&cluster(), &server(3), vec![write(key(1), 10, &[], b"v")]));
    bench.raise_ceiling(ballot(11));
    bench.peer(3).batches.push(stranger.clone());
    bench.peer(3).give_receipt(&stranger, None);
    bench.run();
    assert_eq!(bench.top().0, Rank::ABSENT);
}

#[test]
fn a_watermark_takes_three_members() {
    let mut bench = following();
    bench.seal([1], 20);
    bench.run();
    assert!(bench.watermark() < ballot(20));
    assert_eq!(bench.cause(), Some(Cause::Following(vec![NodeId(2), NodeId(3)])));
    bench.seal([2], 20);
    bench.run();
    assert_eq!(bench.watermark(), ballot(20));
}

#[test]
fn a_watermark_stops_at_an_undecided_write_which_is_offered() {
    let mut bench = following();
    bench.silence(3);
    bench.send(&put(10));
    bench.peer(1).hold(&put(10), Accepted);
    bench.seal(PEERS, 20);
    bench.run();
    assert_eq!((bench.watermark(), bench.cause()), (ballot(10), Some(Cause::Undecided(key(1).id))));
    bench.run_for(10 * SECOND);
    assert!((5..20).contains(&bench.offers.len()), "offers back off");
}

/// The liar is peer 3, which hides what it voted for.
#[test]
fn a_watermark_waits_for_a_receipts_batch_and_for_its_lookup() {
    for has_batch in [true, false] {
        let mut bench = following();
        bench.silence(2);
        bench.seal([3], 20);
        bench.run();
        bench.peer(1).ignores = |it| matches!(it, Request::Batches(_));
        bench.peer(1).hold(&put(10), Accepted);
        bench.peer(1).give_receipt(&put(10), None);
        bench.peer(1).batches.extend(has_batch.then(|| put(10)));
        bench.seal([1], 20);
        bench.run();
        assert!(bench.watermark() <= ballot(10));
        bench.peer(1).ignores = is_lookup;
        bench.run();
        assert!(bench.watermark() <= ballot(10), "{has_batch}");
    }
}

#[test]
fn a_listed_write_may_hide_a_saved_one_below_it() {
    let mut bench = Bench::new();
    bench.silence(2);
    bench.peer(1).hold(&put(30), Accepted);
    bench.seal(PEERS, 20);
    bench.raise_ceiling(ballot(40));
    bench.run();
    assert!(bench.watermark() < ballot(10));
}

#[test]
fn answers_are_hints_while_a_listing_lasts() {
    let mut bench = Bench::new();
    bench.silence(2);
    (bench.peer(1).lists, bench.peer(1).ends_listings) = (false, false);
    bench.peer(1).hold(&put(10), Accepted);
    bench.peer(3).hold(&put(5), Accepted);
    bench.seal(PEERS, 20);
    bench.run();
    // The lookup that the liar's listing caused has failed. The liar then takes that back, in a new incarnation.
    bench.peer(3).tops.clear();
    bench.peer(3).incarnations.insert(NodeId(3), 2);
    bench.reconnect(3);
    bench.peer(1).ends_listings = true;
    bench.run();
    assert!(bench.watermark() <= ballot(10));
}

#[test]
fn an_answer_stays_a_hint_after_its_lookup_has_settled_the_key() {
    for is_held in [true, false] {
        let mut bench = Bench::new();
        (bench.peer(1).lists, bench.peer(1).ends_listings) = (false, false);
        bench.each(PEERS, |peer| peer.hold(&put(5), Final));
        if is_held {
            bench.peer(1).hold(&put(30), Accepted);
        }
        bench.seal(PEERS, 20);
        bench.raise_ceiling(ballot(40));
        bench.run();
        assert_eq!(bench.watermark(), ballot(20));
        // Peer 2 and the liar may now accept it too. Peer 1's listing leaves out the key that it was asked about.
        bench.silence(2);
        bench.peer(1).ends_listings = true;
        bench.seal([1, 3], 40);
        bench.run();
        assert_eq!(bench.watermark() <= ballot(30), is_held);
    }
}

#[test]
fn a_higher_write_is_given_up_only_below_three_minimums() {
    for is_own in [true, false] {
        let mut bench = following();
        bench.save(&put(5));
        bench.peer(3).ignores = is_lookup;
        match is_own {
            true => bench.send(&put(30)),
            false => bench.peer(3).hold(&put(30), Accepted),
        }
        bench.peer(3).ignores = |_| false;
        bench.reconnect(3);
        bench.seal(PEERS, 20);
        bench.raise_ceiling(ballot(40));
        bench.run();
        assert_eq!(bench.top().0, rank(&put(if is_own { 30 } else { 5 })));
        // Peer 1 now accepts it too, and tells nobody who is listening. The liar is peer 2.
        bench.silence(1);
        bench.peer(3).hold(&put(30), Accepted);
        bench.seal([2, 3], 40);
        bench.run();
        assert!(bench.watermark() <= ballot(30), "{is_own}");
    }
}

#[test]
fn a_dead_write_gives_way_to_the_chosen_one_that_it_replaced() {
    let mut bench = following();
    bench.save(&put(5));
    bench.send(&put(10));
    bench.seal(PEERS, 20);
    bench.run();
    assert_eq!((bench.top(), bench.watermark()), ((rank(&put(5)), Final), ballot(20)));
}

#[test]
fn a_lookup_is_void_for_a_key_that_has_changed() {
    let mut bench = Bench::new();
    bench.each(PEERS, |peer| peer.hold(&put(5), Final));
    bench.each(PEERS, |peer| peer.ignores = |it| matches!(it, Request::Fetch(..)));
    bench.seal(PEERS, 6);
    bench.run_for(60 * MILLISECOND);
    bench.send(&put(10));
    bench.run_for(5 * MILLISECOND);
    let votes = [1, 2].map(|member| vote(member, &put(10), Bitmap::all(1))).to_vec();
    bench
        .member
        .passes
        .learn_votes(&NAMESPACE, &BatchVotes { root: put(10).root(), epoch: 1, votes });
    bench.run_for(5 * MILLISECOND);
    assert_eq!(bench.top(), (rank(&put(10)), Final));
    bench.each(PEERS, |peer| peer.ignores = is_lookup);
    bench.run();
    assert_eq!(bench.top(), (rank(&put(10)), Final));
}

#[test]
fn a_session_that_sheds_a_hint_counts_for_nothing() {
    let mut bench = Bench::with(0, Settings { hints: 2, ..quick() });
    let saved = batch([1, 2, 3, 4, 5].map(|it| write(key(it), 10, &[], b"v")));
    bench.each(PEERS, |peer| peer.hold(&saved, Final));
    bench.seal(PEERS, 20);
    while bench.watermark() < ballot(20) {
        assert!(bench.now < 20 * SECOND && bench.member.passes.backlog() <= 3 * 2 + 5);
        bench.step();
    }
    assert_eq!(bench.member.disk.tops().count(), 5);
}

#[test]
fn a_listing_waits_for_lookups_rather_than_begin_again() {
    let mut bench = Bench::with(0, Settings { hints: 1, ..quick() });
    bench.seal(PEERS, 20);
    bench.each(PEERS, |peer| peer.ends_listings = false);
    bench.each([2, 3], |peer| peer.ignores = is_lookup);
    bench.peer(1).hold(&put(10), Final);
    bench.run();
    let is_listing = |it: &&Request| matches!(it, Request::Pull { entries: 1.., .. });
    assert!((5..10).contains(&bench.peer(1).requests.iter().filter(is_listing).count()));
}

#[test]
fn a_voter_takes_no_undecided_write() {
    let mut bench = Bench::new();
    bench.peer(1).hold(&put(10), Final);
    bench.each([2, 3], |peer| peer.hold(&put(10), Copied));
    bench.seal(PEERS, 20);
    bench.run();
    assert_eq!((bench.top().0, bench.offers[0]), (Rank::ABSENT, key(1)));
}

#[test]
fn a_forged_write_is_an_offence_and_another_peer_gives_the_real_one() {
    let mut bench = Bench::new();
    let mut forged = Held::Batched(put(10), 0).signed();
    forged.proof.signature = Held::Batched(put(11), 0).signed().proof.signature;
    bench.each(PEERS, |peer| peer.hold(&put(10), Final));
    bench.each([2, 3], |peer| peer.ignores = |it| matches!(it, Request::Fetch(..)));
    bench.peer(1).forged = Some(forged);
    bench.seal(PEERS, 20);
    bench.run();
    assert_eq!((bench.top().0, &bench.offences[..]), (Rank::ABSENT, &[Offence::ForgedRecord][..]));
    bench.each([2, 3], |peer| peer.ignores = |_| false);
    bench.run_for(3 * SECOND);
    assert_eq!(
        bench.member.disk.top(&key(1)).unwrap().0.signed(),
        Held::Batched(put(10), 0).signed()
    );
}

#[test]
fn only_a_writers_ceiling_raises_the_members() {
    let mut bench = following();
    let mut stranger = ceiling(NAMESPACE, ballot(90), 0).body;
    stranger.signer = server(3).public();
    bench.peer(3).evidence.ceiling =
        Some(quorate_protocol::crypto::Signed::new(&cluster(), &server(3), stranger));
    let mut forged = ceiling(NAMESPACE, ballot(10), 0);
    forged.body.counter = 80;

    bench.peer(1).evidence.ceiling = Some(ceiling(NAMESPACE, ballot(20), 0));
    bench.each(PEERS, |peer| peer.stance.bounds.minimum = Ballot::MAX);
    bench.run();
    assert_eq!((bench.member.bounds().ceiling, bench.watermark()), (ballot(20), ballot(20)));
    bench.peer(2).evidence.ceiling = Some(forged);
    bench.run();
    assert_eq!(bench.member.bounds().ceiling, ballot(20));
}

#[test]
fn a_peer_in_another_epoch_does_not_count() {
    let mut bench = Bench::new();
    bench.each([2, 3], |peer| peer.epoch = 2);
    bench.seal(PEERS, 20);
    bench.run();
    assert_eq!(bench.watermark(), Ballot::ZERO);
}

#[test]
fn an_unreadable_top_is_fetched_again() {
    let mut bench = following();
    bench.save(&put(5));
    bench.member.disk.unreadable.insert(key(1));
    bench.run();
    assert_eq!((bench.top(), bench.member.disk.unreadable.len()), ((rank(&put(5)), Final), 0));
}

#[test]
fn a_full_disk_holds_the_watermark_until_it_has_room() {
    let mut bench = Bench::new();
    bench.member.disk.is_full = true;
    bench.each(PEERS, |peer| peer.hold(&put(10), Final));
    bench.seal(PEERS, 20);
    bench.run();
    assert_eq!((bench.watermark(), bench.cause()), (Ballot::ZERO, Some(Cause::Full)));
    bench.member.disk.is_full = false;
    bench.run();
    assert_eq!((bench.watermark(), bench.top().0), (ballot(20), rank(&put(10))));
}

#[test]
fn a_top_that_the_store_shows_early_is_not_called_final() {
    let mut bench = following();
    bench.send(&put(10));
    bench.step();
    bench.member.write_commit();
    assert_eq!(bench.top(), (rank(&put(10)), Copied));
}
