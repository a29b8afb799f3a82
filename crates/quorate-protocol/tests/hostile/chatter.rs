//! What a liar can make a client spend with replies that nobody asked for.

use quorate_protocol::client::Operation;
use quorate_protocol::offence::Offence;
use quorate_protocol::record::Stamp;
use quorate_protocol::time::SECOND;
use quorate_protocol::wire::{Notice, Reply, Request, follow_up};

use crate::group::id;
use crate::wired::Wired;

/// How often the client goes over a round that waits, as a liar sends a thousand of each reply.
fn reviews(is_lost: fn(usize, &Request) -> bool, replies: fn(u64) -> Vec<Reply>) -> u64 {
    let mut wired = Wired::new();
    wired.is_lost = is_lost;
    wired.submit(1, Operation::Update(Box::new(|_| Some(vec![1]))));
    wired.run(SECOND);
    let (before, request) = (wired.client.counters().reviews, wired.last_lost.unwrap());
    (0..1000).flat_map(|_| replies(request)).for_each(|reply| wired.hear(0, reply));
    wired.client.counters().reviews - before
}

#[test]
fn notices_do_not_make_a_client_go_over_a_prepare_again() {
    let notices = |request| {
        let notices = [Notice::Moving, Notice::Decided(Stamp::ABSENT)];
        notices.map(|notice| Reply::Notice { request, notice }).into()
    };
    assert_eq!(reviews(|_, request| matches!(request, Request::Prepare { .. }), notices), 1);
}

#[test]
fn stray_replies_do_not_make_a_client_go_over_a_batch_again() {
    let strays = |request| {
        let unreadable = Reply::Unreadable { request, items: Vec::new() };
        vec![Reply::Done { request }, Reply::Done { request: follow_up(request, 0) }, unreadable]
    };
    let reviews = reviews(|_, request| matches!(request, Request::Write { .. }), strays);
    assert!((1..=4).contains(&reviews), "{reviews}");
}

#[test]
fn a_forged_offer_is_dropped_early_and_its_sender_is_blamed() {
    let mut wired = Wired::new();
    let writer = wired.group.writer(1);
    let mut offer = Vec::from_iter((0..200).map(|n| writer.proposal(id(n), vec![7].into())));
    offer.iter_mut().skip(1).for_each(|proposal| proposal.ciphertext = vec![8].into());
    wired.hear(0, Reply::Writer(Box::new(writer.credential)));
    for _ in 0..10 {
        wired.hear(0, Reply::Abandoned(offer.clone()));
        wired.run(SECOND / 10);
    }
    let counters = wired.client.counters();
    assert!(counters.signatures < 100 && counters.prepares == 0, "{counters:?}");
    assert_eq!(wired.client.reputations()[0].1.last_offence, Some(Offence::ForgedProposal));
}
