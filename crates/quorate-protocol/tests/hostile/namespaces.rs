//! One namespace's writer, against the memory that all share.

use quorate_protocol::batch::Item;
use quorate_protocol::map::SlotSet;
use quorate_protocol::proposal::{Ballot, Bid};
use quorate_protocol::record::{MAX_VALUE, Version};
use quorate_protocol::replica::{Event, Tuning};
use quorate_protocol::time::MILLISECOND;
use quorate_protocol::wire::{Prepare, Pursuit, Reply, Request, Want};

use crate::group::{Caller, Group, Writer, id};
use crate::writes;

const FIRST: Version = Version { generation: 1, counter: 0, tag: 0, step: 1 };
const BID: Option<Bid> = Some(Bid { base: Version::ABSENT, ballot: ballot(10) });

const fn ballot(time: u64) -> Ballot {
    Ballot { time, proposer: 0 }
}

fn prepare(key: usize, time: u64, pursuit: Option<Pursuit>) -> Request {
    let (id, ballot, want) = (id(key), ballot(time), Want::Fingerprint);
    Request::Prepare { request: 1, prepare: Prepare { id, ballot, want, turn: u32::MAX, pursuit } }
}

/// Whether the item was stored, or accepted if it has a bid.
fn offer(group: &mut Group, writer: &Writer, caller: Caller, item: Item) -> bool {
    group.send(caller, writer.write(item));
    let is_taken = |r: &Reply| matches!(r, Reply::Written { outbid, .. } if outbid.is_empty());
    group.replies(caller).iter().any(is_taken)
}

fn item(key: usize, bid: Option<Bid>, length: usize) -> Item {
    writes::item(id(key), FIRST, bid, vec![0; length])
}

#[test]
fn proposals_that_are_never_stored_are_bounded() {
    let mut group = Group::new();
    let [hoarder, other] = [1, 2].map(|namespace| group.writer(namespace));
    let caller = hoarder.call(&mut group, 0);
    for key in 0..100 {
        offer(&mut group, &hoarder, caller, item(key, BID, MAX_VALUE));
    }
    assert!(group.disks[0].note_bytes() < 70 << 20);

    let neighbour = other.call(&mut group, 0);
    assert!(offer(&mut group, &other, neighbour, item(0, BID, MAX_VALUE)));
    // An instance can still be finished, and that makes room.
    let again = BID.map(|bid| Bid { ballot: ballot(11), ..bid });
    assert!(offer(&mut group, &hoarder, caller, item(0, again, MAX_VALUE)));
    assert!(!offer(&mut group, &hoarder, caller, item(100, BID, MAX_VALUE)));
    assert!(offer(&mut group, &hoarder, caller, item(0, None, MAX_VALUE)));
    assert!(offer(&mut group, &hoarder, caller, item(100, BID, MAX_VALUE)));
}

#[test]
fn one_namespace_cannot_make_a_replica_forget_the_proposals_of_another() {
    let mut group = Group::new();
    let [flooder, victim] = [1, 2].map(|namespace| group.writer(namespace));
    let (flood, caller) = (flooder.call(&mut group, 0), victim.call(&mut group, 0));
    assert!(offer(&mut group, &victim, caller, item(0, BID, 10)));
    assert!(offer(&mut group, &victim, caller, item(0, None, 10)));
    for key in 0..70 {
        offer(&mut group, &flooder, flood, item(key, None, 10));
        offer(&mut group, &flooder, flood, item(key, BID, MAX_VALUE));
    }
    let pursuit = Pursuit { base: Version::ABSENT, since: ballot(10) };
    group.send(caller, prepare(0, 20, Some(pursuit)));
    let remembers = |reply: &Reply| matches!(reply, Reply::Promised { forgotten: false, .. });
    assert!(group.replies(caller).iter().any(remembers));
}

#[test]
fn places_in_line_are_bounded_over_all_of_a_namespaces_sessions() {
    let mut group = Group::new();
    let [flooder, other] = [1, 2].map(|namespace| group.writer(namespace));
    let mut refused = false;
    for session in 0..40 {
        let caller = flooder.call(&mut group, 0);
        (1..=4000).for_each(|n| group.send(caller, prepare(0, 4000 * session + n, None)));
        refused |= group.replies(caller).iter().any(|reply| matches!(reply, Reply::Refused { .. }));
        if session > 0 {
            group.tell(0, Event::Closed(caller.1));
        }
    }
    assert!(refused);

    let caller = other.call(&mut group, 0);
    group.send(caller, prepare(0, 1, None));
    assert!(group.replies(caller).iter().any(|reply| matches!(reply, Reply::Promised { .. })));
}

#[test]
fn notes_that_nobody_waits_for_keep_no_writer_out() {
    let mut group = Group::tuned(Tuning { max_staged_bytes: 128, ..Tuning::default() });
    let writer = group.writer(1);
    let callers = [0, 1, 2, 3].map(|member| writer.call(&mut group, member));
    let mut refusals = 0;
    for key in 0..10 {
        for caller in callers {
            if !offer(&mut group, &writer, caller, item(key, None, 10)) {
                refusals += 1;
                assert!(offer(&mut group, &writer, caller, item(key, None, 10)), "key {key}");
            }
        }
        // Long enough for each to move a cursor, whose note is larger than the room.
        group.run(500 * MILLISECOND);
    }
    assert!(refusals > 0);
}

#[test]
fn a_crowd_of_listings_holds_up_no_other_namespace() {
    let mut group = Group::new();
    let [crowd, other] = [1, 2].map(|namespace| group.writer(namespace));
    let mut callers: Vec<Caller> = (0..100).map(|_| crowd.call(&mut group, 0)).collect();
    callers.push(other.call(&mut group, 0));
    let list = Request::List {
        request: 1,
        slots: SlotSet::from_fn(|_| true),
        cursor: Default::default(),
        with_fingerprints: false,
    };
    callers.iter().for_each(|&caller| group.send(caller, list.clone()));
    let mut is_served =
        |caller| group.replies(caller).iter().any(|reply| matches!(reply, Reply::Listed { .. }));
    assert!(is_served(callers[100]) && !is_served(callers[99]));
}
