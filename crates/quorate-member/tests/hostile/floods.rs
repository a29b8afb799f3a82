//! Messages that are cheap to send and dear to take in.

use std::sync::Arc;

use quorate_engine::client;
use quorate_member::{Event, Machine};
use quorate_protocol::crypto::{Signature, Signed};
use quorate_protocol::fact::Fact;
use quorate_protocol::formats::era::EraCertificate;
use quorate_protocol::formats::pass;
use quorate_protocol::incarnation::Standing;
use quorate_protocol::map::SlotSet;
use quorate_protocol::rules::eras::Eras;
use quorate_protocol::time::{MILLISECOND, SECOND};
use quorate_protocol::wire::{self, MAX_FRAME, Reply, Request};

use crate::clients::client;
use crate::eras::rotation;
use crate::group::{Group, NEVER, id, key};
use crate::passes;

const FLOOD: u32 = 1000;
const FORGED: Signature = Signature([0; 64]);

fn standing(group: &Group, number: u32) -> Standing {
    let incarnations = vec![group.incarnation(0, number)];
    Standing { incarnations, ..group.replicas[0].status().standing }
}

/// One of each unasked reply that costs a signature check.
fn forgeries(group: &Group) -> [Reply; 4] {
    let mut credential = group.writer(1).credential;
    let charter = Signed { body: rotation(group, 2, &[]), signature: FORGED };
    let charter = EraCertificate::Charter(Box::new((credential.admission.clone(), charter)));
    credential.grant.signature = FORGED;
    let mut standing = standing(group, 1000);
    standing.incarnations[0].signature = FORGED;
    [
        Reply::Writer(Box::new(credential)),
        Reply::Era(charter),
        Reply::Map(Arc::new(Signed { body: group.map.draft_next(), signature: FORGED })),
        Reply::Standing(standing.into()),
    ]
}

#[test]
fn a_client_checks_few_of_a_liars_forgeries() {
    let group = Group::new();
    let foreign = Reply::Writer(Box::new(group.writer(2).credential));
    for forgery in forgeries(&group).into_iter().chain([foreign]) {
        let mut client = client(&group);
        for _ in 0..FLOOD {
            client.handle(group.clock(), client::Event::Reply(group.node(0), forgery.clone()));
        }
        let lies: u64 = client.reputations().iter().map(|(_, reputation)| reputation.lies).sum();
        assert!((1..100).contains(&lies), "{lies} checks");
    }
}

#[test]
fn a_client_takes_in_the_last_of_a_burst_of_standings_later() {
    let mut group = Group::new();
    let mut client = client(&group);
    for number in 1..=FLOOD {
        let reply = Reply::Standing(standing(&group, number).into());
        client.handle(group.clock(), client::Event::Reply(group.node(0), reply));
    }
    let mut asks = |group: &Group| {
        let mut outputs = Vec::new();
        client.poll(group.clock(), &mut outputs);
        outputs
            .iter()
            .any(|output| matches!(output, client::Output::Send(_, Request::Lookup { .. })))
    };
    assert!(!asks(&group));
    group.now += SECOND / 10;
    assert!(asks(&group));
}

#[test]
fn a_replica_checks_few_of_a_liars_forgeries() {
    for forgery in forgeries(&Group::new()) {
        let mut group = Group::new();
        for _ in 0..FLOOD {
            group.tell(3, Event::PeerReply(group.node(0), forgery.clone()));
        }
        let lies = group.replicas[3].status().feeds[0].lies;
        assert!((1..100).contains(&lies), "{lies} checks");
    }
}

#[test]
fn a_stranger_that_offers_a_forged_map_is_dropped() {
    let mut group = Group::new();
    let caller = group.call(0, key(50).public(), None);
    let map = Arc::new(Signed { body: group.map.draft_next(), signature: FORGED });
    group.send(caller, Request::Map(map));
    group.replies(caller);
    assert_eq!(group.closed, [caller.1]);
}

/// The number of member 0 that member 3 announces once it has had time to.
fn announced(group: &mut Group) -> u32 {
    group.run(2 * SECOND);
    group.replicas[3].status().standing.number(group.node(0))
}

#[test]
fn a_liars_incarnations_cost_few_checks_and_no_standing_each() {
    let mut group = Group::new();
    // Member 0 would answer with incarnations of its own.
    group.set_script(|from, to, _| if from == 0 || to == 0 { NEVER } else { MILLISECOND });
    let liar = group.call(3, group.key(0).public(), None);
    let reader = group.writer(1).call(&mut group, 3);
    group.replies(reader);
    for number in 2..FLOOD {
        group.send(liar, Request::Learn(Fact::Incarnation(group.incarnation(0, number))));
        group.send(reader, Request::Status { request: 1 });
    }
    let replies = group.replies(reader);
    assert!(replies.iter().filter(|reply| matches!(reply, Reply::Standing(_))).count() <= 1);
    assert!((2..100).contains(&announced(&mut group)));
}

#[test]
fn a_replica_takes_in_the_last_of_a_burst_of_standings_later() {
    let mut group = Group::new();
    // The real member's next standing would be the last.
    group.set_script(|from, _, _| if from == 0 { NEVER } else { MILLISECOND });
    for number in 2..=FLOOD {
        let reply = Reply::Standing(standing(&group, number).into());
        group.tell(3, Event::PeerReply(group.node(0), reply));
    }
    assert!(group.replicas[3].status().standing.number(group.node(0)) < 100);
    assert!(announced(&mut group) >= FLOOD);
}

#[test]
fn a_session_gets_few_costly_answers_in_a_turn() {
    let mut group = Group::new();
    let (peer, reader) = (passes::follow(&mut group, 0, 3), group.writer(1).call(&mut group, 3));
    let (request, slots) = (1, SlotSet::from_fn(|_| true));
    for (caller, costly) in [
        (peer, passes::request(pass::Request::Open(slots.clone()))),
        (peer, passes::request(pass::Request::Fetch(group.writer(1).namespace, vec![id(0)]))),
        (peer, Request::Facts { request, after: None, since: None }),
        (
            reader,
            Request::Survey {
                request,
                known: vec![Eras::new(group.writer(1).namespace).summary()],
            },
        ),
        (
            reader,
            Request::List {
                request,
                slots,
                cursor: Default::default(),
                with_fingerprints: false,
                since: Default::default(),
            },
        ),
        (reader, Request::Audit { request, challenges: Vec::new() }),
    ] {
        (0..128).for_each(|_| group.send(caller, costly.clone()));
        let is_served = |r: &&Reply| r.request().is_some() && !matches!(r, Reply::Refused { .. });
        let served = group.replies(caller).iter().filter(is_served).count();
        assert!((1..=4).contains(&served), "{served} of {costly:?}");
        // Requests that are in flight get their answers in later turns.
        group.run(SECOND / 10);
        let room = if matches!(costly, Request::Pass { .. }) { pass::MAX_IN_FLIGHT } else { 1 };
        assert!(group.replies(caller).iter().filter(is_served).count() < room, "{costly:?}");
    }
}

#[test]
fn a_peer_that_lists_the_facts_without_end_gets_only_its_ration() {
    let mut group = Group::with(|tuning| tuning.passes.least_ration = 1000);
    for namespace in 1..=40 {
        let credential = group.writer(namespace).credential;
        group.tell(3, Event::PeerReply(group.node(1), Reply::Writer(Box::new(credential))));
    }
    let (peer, mut facts) = (group.call(3, group.key(0).public(), None), 0);
    for request in 0..1000 {
        group.send(peer, Request::Facts { request, after: None, since: None });
        for reply in group.replies(peer) {
            facts += if let Reply::Facts { facts, .. } = reply { facts.len() } else { 0 };
        }
    }
    // Three seconds refill 15,000 facts, and it asks for over 40,000.
    assert!((10_000..20_000).contains(&facts), "{facts} facts");
}

#[test]
#[should_panic(expected = "answers every request")]
fn known_issue_a_peers_requests_outside_repair_keep_to_no_pace() {
    let mut group = Group::with(|tuning| tuning.passes.least_ration = 1);
    let peer = group.call(3, group.key(0).public(), None);
    let mut answers = 0;
    for _ in 0..100 {
        (0..128).for_each(|request| group.send(peer, Request::Status { request }));
        answers +=
            group.answers(peer).iter().filter(|it| matches!(it, Reply::Status { .. })).count();
    }
    assert!(answers < 100 * 128, "it answers every request of 40,000 a second");
}

#[test]
fn a_peer_keeps_only_its_newest_sessions() {
    let mut group = Group::new();
    let callers: Vec<_> = (0..100).map(|_| group.call(3, group.key(0).public(), None)).collect();
    assert!(!group.replies(callers[99]).is_empty());
    assert!(group.replicas[3].status().sessions < 10);
    assert!(!group.closed.contains(&callers[99].1));
}

/// An absent testimony takes one byte on the wire, and about 200 in memory.
#[test]
fn a_frame_cannot_swell_when_it_is_decoded() {
    let decode = |count| {
        let mut frame = Vec::new();
        let reply = Reply::Audited { request: 1, testimonies: vec![None; count] };
        wire::write_frame(&mut frame, &reply);
        wire::read_frame::<Reply>(&frame, MAX_FRAME).is_ok()
    };
    assert!(decode(64));
    assert!(!decode(65));
}

#[test]
fn one_refusal_does_not_end_a_round_whose_first_timeout_comes_late() {
    let mut group = Group::new();
    let mut client = client(&group);
    for member in 0..4 {
        let (node, standing) = (group.node(member), group.replicas[member].status().standing);
        client.handle(group.clock(), client::Event::Connected(node));
        client.handle(group.clock(), client::Event::Reply(node, Reply::Standing(standing.into())));
    }
    let mut refuse_all = |group: &Group| {
        let mut outputs = Vec::new();
        client.poll(group.clock(), &mut outputs);
        for output in &outputs {
            if let client::Output::Send(node, Request::Lookup { request, .. }) = *output {
                let refusal = Reply::Refused { request, why: wire::Refusal::Overloaded };
                client.handle(group.clock(), client::Event::Reply(node, refusal));
            }
        }
        outputs.iter().any(|output| matches!(output, client::Output::Done(..)))
    };
    assert!(!refuse_all(&group));
    group.now += 2 * SECOND;
    assert!(!refuse_all(&group), "it gave up without asking again");
    group.now += 2 * SECOND;
    assert!(refuse_all(&group), "a lasting overload is still reported");
}
