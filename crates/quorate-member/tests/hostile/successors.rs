//! What a group's successors need for their merges to end: its former maps, ceilings, and every member's answer.

use std::sync::Arc;

use quorate_engine::client::Operation;
use quorate_member::Machine;
use quorate_protocol::crypto::Signed;
use quorate_protocol::fact::Fact;
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::formats::pass;
use quorate_protocol::map::{Epoch, Map, MapBody, NodeId, Phase, SignedMap, SlotSet};
use quorate_protocol::time::{MILLISECOND, SECOND};
use quorate_protocol::wire::{Cursor, Reply, Request};

use crate::gains::{beside_another, install};
use crate::group::{Group, OPERATOR, id, key, server};
use crate::passes::{held, page, put, request, write};
use crate::wired::Wired;
use crate::writes::{ballot, is_promise, prepare};

/// Member 3 sends this to member 0.
fn pass_on(group: &mut Group, request: Request) {
    let peer = group.call(0, group.key(3).public(), None);
    group.send(peer, request);
    group.run(SECOND);
}

fn former_maps(group: &mut Group, member: usize) -> Vec<Epoch> {
    let operator = group.call(member, key(OPERATOR).public(), None);
    group.send(operator, Request::Facts { request: 1, after: None, since: None });
    let Some(Reply::Facts { facts, .. }) = group.answers(operator).pop() else { panic!() };
    let epoch = |it| if let Fact::FormerMap(map) = it { Some(map.body.epoch()) } else { None };
    facts.into_iter().filter_map(epoch).collect()
}

#[test]
fn a_former_map_needs_the_operators_signature() {
    let mut group = Group::new();
    let (liar, mut body) = (group.key(3), group.map.signed().body.clone());
    for operator in [body.cluster.operator, liar.public()] {
        body.cluster.operator = operator;
        let forged: SignedMap = Arc::new(Signed::new(&body.cluster, &liar, body.clone()));
        pass_on(&mut group, Request::Learn(Fact::FormerMap(forged)));
        assert_eq!(former_maps(&mut group, 0), [0; 0]);
    }
}

#[test]
fn a_former_map_outlasts_restarts_and_lost_disks_for_64_epochs() {
    let mut group = Group::new();
    let offer = Request::Learn(Fact::FormerMap(group.map.signed().clone()));
    pass_on(&mut group, offer.clone());
    group.run(30 * SECOND);
    (0..4).for_each(|member| group.restart(member));
    group.wipe(0);
    group.run_until(10 * SECOND, |group| group.is_voting(0));
    for _ in 0..=64 {
        assert_eq!(former_maps(&mut group, 0), [1]);
        let next = group.map.draft_next();
        install(&mut group, next);
    }
    pass_on(&mut group, offer);
    group.restart(0);
    assert_eq!(former_maps(&mut group, 0), [0; 0]);
}

#[test]
fn a_peer_can_pass_on_only_a_ceiling_that_a_writer_has_signed() {
    let mut group = Group::new();
    let writer = group.writer(1);
    assert!(write(&mut group, &writer, 0, put(0, 1)));
    let counter =
        |group: &Group| group.replicas[0].answer(&writer.key_of(0)).unwrap().1.ceiling.counter;
    let higher = counter(&group) + 1;
    let genuine = writer.signed_ceiling(1, higher);
    let forged = Signed::new(&group.map.cluster, &group.key(3), genuine.body.clone());
    let strangers = writer.sibling(key(77)).signed_ceiling(1, higher);
    for (ceiling, is_taken) in [(forged, false), (strangers, false), (genuine, true)] {
        pass_on(&mut group, Request::Ceiling(ceiling.into()));
        assert_eq!(counter(&group) == higher, is_taken);
    }
}

/// A salvaged server merges leftovers from every member of their group, and so needs those that have none.
#[test]
fn a_member_with_no_leftovers_answers_an_heir_during_a_change() {
    let mut group = beside_another(Default::default());
    let layout = group.map.layout.clone();
    let heir = layout.members(1)[0];
    let slots = layout.slots_of(heir);
    let switch = Phase::Switching { previous: layout.clone(), since: group.map.epoch() + 2 };
    for phase in [Phase::Copying { next: layout }, switch] {
        let body = MapBody { phase, ..group.map.draft_next() };
        install(&mut group, body);
        let caller = group.call(0, group.map.nodes[&heir].key, None);
        let message = pass::Request::Open(slots.clone()).into();
        group.send(caller, Request::Pass { request: 1, slot: slots.first().unwrap(), message });
        assert!(matches!(group.answers(caller)[..], [Reply::Pass { .. }]));
    }
}

/// A group with so many keys, whose map is about to give their slot to another. Returns the map of that switch.
fn before_a_split(keys: usize) -> (Group, MapBody) {
    let mut group = beside_another(Default::default());
    let writer = group.writer(1);
    for (member, key) in (0..4).flat_map(|member| (0..keys).map(move |key| (member, key))) {
        assert!(write(&mut group, &writer, member, put(key, 1)));
    }
    let (previous, mut next) = (group.map.layout.clone(), group.map.layout.clone());
    next.slots[0] = 1;
    let copying =
        MapBody { phase: Phase::Copying { next: next.clone() }, ..group.map.draft_next() };
    install(&mut group, copying);
    let phase = Phase::Switching { previous, since: group.map.epoch() + 1 };
    let switching = MapBody { phase, layout: next, ..group.map.draft_next() };
    (group, switching)
}

/// The first page of a newcomer's listing of member 0.
fn list_as_newcomer(group: &mut Group, from: Option<Cursor>, receipts: Option<u64>) -> pass::Page {
    let caller = group.call(0, key(4).public(), None);
    group.send(caller, request(pass::Request::Open(SlotSet::from_fn(|slot| slot == 0))));
    let namespace = group.writer(1).key_of(0).namespace;
    let list = vec![pass::Wanted { namespace, least: Ballot::ZERO, from, receipts }];
    group.send(caller, request(pass::Request::Pull { again: Vec::new(), list, entries: 100 }));
    group.run(10 * MILLISECOND);
    page(&mut group.answers(caller).pop().unwrap()).unwrap().clone()
}

fn tops(page: &pass::Page) -> usize {
    page.entries.iter().map(|it| it.tops.len()).sum()
}

/// Nobody serves the keys meanwhile, so that listing must not grow with the store.
#[test]
fn a_newcomer_lists_only_what_is_new_after_a_switch_has_split_the_old_groups_slots() {
    let (mut group, switching) = before_a_split(8);
    let copy = list_as_newcomer(&mut group, None, None);
    assert_eq!(tops(&copy), 8);
    let writer = group.writer(1);
    assert!(write(&mut group, &writer, 0, put(8, 1)));
    install(&mut group, switching);
    let rest = list_as_newcomer(&mut group, copy.cursor, None);
    assert_eq!((tops(&rest), rest.ends_listing), (1, true));
}

/// The sets share their cursors. If they shared numbers too, a replay of the new set's receipts would stand for the
/// listing, and the newcomer would never hear of the write. After the reboot, both sets' series are at their starts.
#[test]
fn a_newcomer_hears_of_a_write_whose_receipt_it_missed_just_before_a_split() {
    let (mut group, switching) = before_a_split(1);
    group.reboot(0);
    group.run(SECOND);
    let (cursor, number) = list_as_newcomer(&mut group, None, None).receipted.unwrap();
    let (writer, item) = (group.writer(1), put(1, group.now));
    assert!(write(&mut group, &writer, 0, item));
    let replay = list_as_newcomer(&mut group, Some(cursor), Some(number));
    assert_eq!((replay.is_replay, replay.receipts.len(), tops(&replay)), (true, 1, 0));
    install(&mut group, switching);
    let rest = list_as_newcomer(&mut group, Some(cursor), Some(number));
    assert_eq!((rest.is_replay, tops(&rest), rest.ends_listing), (false, 1, true));
}

#[test]
fn members_do_not_list_for_each_other_the_keys_that_they_have_given_away() {
    let (mut group, switching) = before_a_split(8);
    group.set_script(|_, _, reply| {
        assert!(page(reply).is_none_or(|it| it.entries.is_empty()));
        MILLISECOND
    });
    install(&mut group, switching);
    // They put off all whole listings for the first seconds.
    group.run(10 * SECOND);
}

#[test]
fn a_member_lets_a_writer_pass_its_own_turn_only_just_after_a_new_map() {
    for (age, waits) in [(100 * MILLISECOND, false), (2 * SECOND, true)] {
        let mut group = Group::new();
        let (writer, operator) = (group.writer(1), group.call(0, key(OPERATOR).public(), None));
        assert!(write(&mut group, &writer, 0, put(0, 1)));
        group.map = Map::sign(group.map.draft_next(), &key(OPERATOR)).unwrap();
        group.send(operator, Request::Map(group.map.signed().clone()));
        group.run(age);
        let caller = writer.call(&mut group, 0);
        // The lapse of a turn has its waiters ask again.
        let is_promised = [5, 6, 6].map(|counter| {
            group.send(caller, prepare(id(1), ballot(counter), 5 * SECOND));
            group.run(50 * MILLISECOND);
            group.replies(caller).iter().any(is_promise)
        });
        assert_eq!(is_promised, [true, false, !waits]);
    }
}

/// The members only say that they are still merging, so the calls that go ahead succeed.
#[test]
fn few_writes_prepare_until_a_switch_is_over_or_half_a_second_has_passed() {
    for ends in [true, false] {
        let mut wired = Wired::new();
        let (layout, epoch) = (wired.group.map.layout.clone(), wired.group.map.epoch());
        let switch = Phase::Switching { previous: layout.clone(), since: epoch + 2 };
        for phase in [Phase::Copying { next: layout }, switch] {
            let body = MapBody { phase, ..wired.group.map.draft_next() };
            install(&mut wired.group, body);
        }
        wired.tamper = Box::new(|_, replies| {
            for reply in replies {
                if let Reply::Standing(standing) = reply {
                    Arc::make_mut(standing).adopting = true;
                }
            }
        });
        wired.run(10 * MILLISECOND);
        (0..100).for_each(|key| wired.submit(key, Operation::put(vec![1])));
        let mut saved_after = |time| {
            wired.run(time * MILLISECOND);
            for member in (0..4).filter(|_| ends) {
                wired.hear(member, Reply::Standing(wired.group.replicas[member].standing().into()));
            }
            wired.ended.values().filter(|it| it.is_ok()).count()
        };
        assert_eq!([100, 100, 400].map(&mut saved_after), [8, if ends { 100 } else { 8 }, 100]);
    }
}

/// The map comes while the puts are in their column, or in their batch with the votes of two members.
#[test]
fn writes_keep_their_ballots_only_through_the_next_map_with_the_same_voters() {
    let losses: [fn(usize, &Request) -> bool; 2] = [
        |member, request| member > 1 && matches!(request, Request::Lookup { .. }),
        |member, request| member > 1 && matches!(request, Request::Write { .. }),
    ];
    for (is_lost, maps) in losses.into_iter().flat_map(|it| [(it, 1), (it, 2)]) {
        let mut wired = Wired::new();
        wired.perform(100, Operation::put(vec![1]));
        wired.is_lost = is_lost;
        (0..100).for_each(|key| wired.submit(key, Operation::put(vec![1])));
        wired.run(100 * MILLISECOND);
        assert!(wired.ended.is_empty());
        for _ in 0..maps {
            let next = wired.group.map.draft_next();
            install(&mut wired.group, next);
        }
        wired.is_lost = |_, _| false;
        wired.hear(0, Reply::Map(wired.group.map.signed().clone()));
        for key in 0..100 {
            let saved = wired.finish(key).unwrap().certificate.unwrap();
            assert!(saved.certificate().verify(&wired.group.map).is_ok());
        }
        assert_eq!(wired.client.counters().prepares, 1 + 100 * maps);
    }
}

/// Member 3 has replaced a fifth server. One member keeps showing a minimum far ahead, and quorums need none of its votes.
#[test]
fn a_client_passes_the_minimum_ballot_of_a_newcomer_once() {
    for (shower, leads) in [(3, SECOND / 2..2 * SECOND), (2, 0..1)] {
        let mut wired = Wired::new();
        let mut body = wired.group.map.draft_next();
        let mut previous = body.layout.clone();
        previous.groups.insert(0, [0, 1, 2, 4].map(NodeId).into());
        body.nodes.insert(NodeId(4), server(4));
        (body.next_node, body.phase) = (5, Phase::Switching { previous, since: body.epoch() });
        install(&mut wired.group, body);
        wired.tamper = Box::new(move |member, replies| {
            for reply in replies.iter_mut().filter(|_| member == shower) {
                if let Reply::Bounds(sets) = reply {
                    Arc::make_mut(sets)[0].1.minimum.counter += 1000 * SECOND;
                }
            }
        });
        for key in 0..10 {
            wired.perform(key, Operation::put(vec![1]));
            wired.run(SECOND / 2);
        }
        wired.perform(10, Operation::put(vec![1]));
        let lead = held(&wired.group, 0, 10).unwrap().saturating_sub(wired.group.now);
        assert!(leads.contains(&lead), "{shower}: {lead}");
    }
}
