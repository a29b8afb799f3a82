//! What a liar can make a client spend with replies that nobody asked for.

use quorate_engine::client::Operation;
use quorate_protocol::crypto::Digest;
use quorate_protocol::formats::ballot::Rank;
use quorate_protocol::formats::bounds::{Bounds, Horizon, State};
use quorate_protocol::formats::era::EraCertificate;
use quorate_protocol::formats::messages::{Round, Shown, Tell, Verdict};
use quorate_protocol::record::Fingerprint;
use quorate_protocol::time::SECOND;
use quorate_protocol::wire::{MAX_OFFER, Refusal, Reply, Request};

use crate::eras;
use crate::group::id;
use crate::wired::Wired;
use crate::writes;

/// Begins an update. Returns its last request that was lost.
fn stall_update(wired: &mut Wired, is_lost: fn(usize, &Request) -> bool) -> Request {
    wired.is_lost = is_lost;
    wired.submit(1, Operation::update(|_| Some(vec![1])));
    wired.run(SECOND / 10);
    wired.last_lost.take().unwrap()
}

/// How often the client goes over a round that waits, as a liar sends a thousand of each reply in so many bursts.
fn reviews(mut wired: Wired, replies: &[Reply], bursts: usize) -> u64 {
    let before = wired.client.counters().reviews;
    for _ in 0..bursts {
        (0..1000 / bursts).flat_map(|_| replies).for_each(|reply| wired.hear(0, reply.clone()));
        wired.client.poll(wired.group.clock(), &mut Vec::new());
    }
    wired.client.counters().reviews - before
}

/// A rival has the turn, so the prepare leaves its column and waits alone.
fn reviews_of_a_prepare(bursts: usize) -> u64 {
    let mut wired = Wired::new();
    for member in 0..4 {
        let rival = wired.group.writer(1).call(&mut wired.group, member);
        wired.group.send(rival, writes::prepare(id(1), writes::ballot(1), SECOND));
    }
    let lost = stall_update(&mut wired, |member, it| member == 0 && writes::prepared(it).is_some());
    let ballot = writes::prepared(&lost).unwrap();
    let shown = Box::new(Shown { top: Rank::ABSENT, state: State::Final, body: None, proof: None });
    let tells = [
        Tell::Verdict {
            ballot,
            verdict: Verdict::Queued,
            tail: ballot,
            shown: Some(shown.clone()),
        },
        Tell::Shown(Round(0), shown),
        Tell::Headers(Vec::new()),
    ];
    reviews(wired, &tells.map(|tell| Reply::Tell { id: id(1), tell, clock: 0 }), bursts)
}

#[test]
fn a_burst_of_tells_makes_a_client_go_over_a_prepare_once() {
    assert_eq!(reviews_of_a_prepare(1), 1);
}

#[test]
fn repeated_tells_do_not_make_a_client_go_over_a_prepare_again() {
    assert_eq!(reviews_of_a_prepare(1000), 1);
}

#[test]
fn changing_refusals_do_not_make_a_client_go_over_a_write_again() {
    let mut wired = Wired::new();
    let lost = stall_update(&mut wired, |_, it| matches!(it, Request::Write { .. }));
    let Request::Write { batch, .. } = lost else { panic!("it has signed nothing") };
    let ballot = Some(batch.writes[0].1.header.ballot);
    let refusals = [Refusal::Overloaded, Refusal::Moved];
    let reviews =
        reviews(wired, &refusals.map(|why| Reply::Declined { id: id(1), ballot, why }), 1000);
    assert!((1..=8).contains(&reviews), "{reviews}");
}

#[test]
fn changing_tells_do_not_make_a_client_go_over_a_get_again() {
    let mut wired = Wired::new();
    wired.perform(1, Operation::put(vec![7]));
    wired.tamper = Box::new(|_, replies| {
        for reply in replies {
            if let Reply::Found { found, .. } = reply {
                found.cells.clear();
            }
        }
    });
    wired.is_lost = |_, request| matches!(request, Request::Ask(..));
    wired.submit(1, Operation::Get);
    wired.run(SECOND / 10);
    let ballot = writes::ballot(1);
    let tell = |verdict| Tell::Verdict { ballot, verdict, tail: ballot, shown: None };
    let tells = [Verdict::Queued, Verdict::Lapsed].map(|it| Reply::Tell {
        id: id(1),
        tell: tell(it),
        clock: 0,
    });
    let reviews = reviews(wired, &tells, 1000);
    assert!((1..=4).contains(&reviews), "{reviews}");
}

#[test]
fn stray_replies_do_not_make_a_client_go_over_a_batch_again() {
    let mut wired = Wired::new();
    let request =
        stall_update(&mut wired, |_, it| matches!(it, Request::Write { .. })).id().unwrap();
    let strays = [
        Reply::Refused { request, why: Refusal::Overloaded },
        Reply::Done { request },
        Reply::Deferred { request, number: 0, write: None },
        Reply::WantVotes(Digest([1; 24])),
    ];
    let reviews = reviews(wired, &strays, 1000);
    assert!((1..=4).contains(&reviews), "{reviews}");
}

#[test]
fn false_offers_cost_no_signature_and_no_prepare() {
    let mut wired = Wired::new();
    (0..100).for_each(|key| wired.submit(key, Operation::put(vec![7])));
    wired.run(SECOND);
    let before = wired.client.counters();
    for _ in 0..10 {
        wired.hear(0, Reply::Offer((0..200).map(id).collect()));
        wired.run(SECOND / 10);
    }
    let after = wired.client.counters();
    assert_eq!((after.signatures, after.prepares), (before.signatures, before.prepares));
}

#[test]
fn a_flood_of_offers_costs_a_bounded_number_of_reads() {
    let mut wired = Wired::new();
    for first in (0..1_000_000).step_by(MAX_OFFER) {
        wired.hear(0, Reply::Offer((first..first + MAX_OFFER).map(id).collect()));
        wired.run(u64::from(first % (50 * MAX_OFFER) == 0));
    }
    let reads: u64 = wired.client.counters().read_rounds.iter().sum();
    assert!((2..20_000).contains(&reads), "{reads} in a second");
    assert_eq!(wired.perform(1, Operation::Get), None);
}

#[test]
fn a_flood_of_requests_for_votes_and_clocks_gets_few_answers() {
    let mut wired = Wired::new();
    wired.tamper = Box::new(|member, replies| {
        let voted = replies
            .iter()
            .find_map(|it| if let Reply::Voted(it) = it { Some(it.root) } else { None });
        for root in voted.filter(|_| member == 0).into_iter().cycle().take(1000) {
            replies.extend([Reply::WantVotes(root), Reply::WantClock]);
        }
    });
    wired.perform(1, Operation::put(vec![7]));
    wired.run(SECOND);
    assert!(wired.up.carried < 20_000, "{} bytes", wired.up.carried);
}

#[test]
fn true_offers_of_many_keys_run_a_few_at_a_time() {
    let mut wired = Wired::new();
    wired.perform(1, Operation::Get);
    wired.tamper = Box::new(|_, replies| replies.clear());
    for first in (0..3000).step_by(MAX_OFFER) {
        (0..4).for_each(|member| {
            wired.hear(member, Reply::Offer((first..first + MAX_OFFER).map(id).collect()))
        });
    }
    wired.run(5 * SECOND);
    let prepares = wired.client.counters().prepares;
    assert!((1..=4 * 32).contains(&prepares), "{prepares} at once");
}

/// The horizon may be a liar's, or the first sight of a true one. Only the others' later answers can tell.
#[test]
fn an_absent_key_waits_until_its_horizon_is_backed_and_asks_the_others_meanwhile() {
    let mut wired = Wired::new();
    assert_eq!(wired.perform(1, Operation::Get), None);
    let (map, horizon) = (wired.client.map(), Horizon { clock: 7, ..Horizon::default() });
    let slots = map.layout.slots_of(*map.nodes.keys().next().unwrap());
    let risen = Reply::Bounds([(slots, Bounds { horizon, ..Bounds::default() })].into());
    wired.hear(0, risen.clone());
    wired.is_lost = |member, _| member == 3;
    wired.submit(1, Operation::Peek);
    wired.run(SECOND / 2);
    assert!(wired.ended.is_empty(), "it believed one member's horizon");

    wired.last_lost = None;
    wired.is_lost = |member, _| member == 1;
    wired.run(SECOND / 2);
    assert!(wired.last_lost.is_some(), "the others were not asked again");

    wired.hear(2, risen);
    assert_eq!(wired.finish(1).unwrap().source.unwrap().missing_under, Some(horizon));
}

#[test]
fn repeated_offers_of_a_key_share_one_get() {
    let mut wired = Wired::new_at(SECOND / 2);
    let reads = |wired: &Wired| wired.client.counters().read_rounds.iter().sum::<u64>();
    let before = reads(&wired);
    for _ in 0..8 {
        wired.hear(0, Reply::Offer(vec![id(1)]));
        wired.run(SECOND / 10);
    }
    wired.run(5 * SECOND);
    assert_eq!(reads(&wired) - before, 1);
}

/// Its signature is false, so a client that checked it would notice.
#[test]
fn a_superseded_charter_costs_no_check() {
    let mut wired = Wired::new();
    let members = [wired.group.writer(1).key.public()];
    let [mut old, new] =
        [2, 3].map(|era| eras::sign(&wired.group, eras::rotation(&wired.group, era, &members)));
    let EraCertificate::Charter(signed) = &mut old else { panic!("it is a charter") };
    signed.1.signature.0[0] ^= 1;
    wired.hear(1, Reply::Era(old.clone()));
    wired.hear(0, Reply::Era(new));
    wired.hear(0, Reply::Era(old));
    assert_eq!([0, 1].map(|member| wired.client.reputations()[member].1.lies), [0, 1]);
}

/// The key leaves its lookup if two members don't answer that.
#[test]
fn an_offer_of_a_decided_key_fetches_no_value() {
    for unanswered in [0, 2] {
        let mut wired = Wired::new();
        wired.perform(1, Operation::put(vec![7; 500_000]));
        wired.run(2 * SECOND);
        wired.tamper = Box::new(move |member, replies| {
            for reply in replies.iter_mut().filter(|_| member < unanswered) {
                if let Reply::Found { found, .. } = reply {
                    found.fingerprints.fill(Fingerprint::NO_ANSWER);
                }
            }
        });
        let reads = |wired: &Wired| wired.client.counters().read_rounds.iter().sum::<u64>();
        let (before, carried) = (reads(&wired), wired.down.carried);
        wired.hear(0, Reply::Offer(vec![id(1)]));
        wired.run(SECOND);
        assert_eq!(reads(&wired), before + 1);
        assert!(wired.down.carried - carried < 20_000, "with {unanswered} unanswered");
    }
}
