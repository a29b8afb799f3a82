//! One namespace's writer, against the memory that all share.

use quorate_member::{Event, Tuning};
use quorate_protocol::fact::Fact;
use quorate_protocol::formats::messages::{Ask, Round, Tell, Verdict};
use quorate_protocol::map::SlotSet;
use quorate_protocol::record::MAX_VALUE;
use quorate_protocol::time::{MILLISECOND, SECOND};
use quorate_protocol::wire::{Reply, Request};

use crate::group;
use crate::group::{Caller, Group, NEVER, id};
use crate::passes::put;
use crate::writes;
use crate::writes::{Item, Writer};

fn prepare(key: usize, counter: u64) -> Request {
    writes::prepare(id(key), writes::ballot(counter), 60 * SECOND)
}

/// Whether the item was accepted.
pub fn offer(group: &mut Group, writer: &Writer, caller: Caller, item: Item) -> bool {
    group.send(caller, writer.write(item));
    group.replies(caller).iter().any(writes::is_vote)
}

#[test]
fn writes_that_are_never_decided_are_bounded() {
    let mut group = Group::with(|it| it.passes.acceptor.open_writes = 64);
    let [hoarder, other] = [1, 2].map(|namespace| group.writer(namespace));
    let caller = hoarder.call(&mut group, 0);
    group.run(SECOND);
    group.set_script(|_, _, _| NEVER);
    assert_eq!(
        (0..100).filter(|&key| offer(&mut group, &hoarder, caller, put(key, 10))).count(),
        64
    );

    let neighbour = other.call(&mut group, 0);
    assert!(offer(&mut group, &other, neighbour, put(0, 10)));
    // A key can still be decided, and that makes room.
    assert!(offer(&mut group, &hoarder, caller, put(0, 11)));
    assert!(!offer(&mut group, &hoarder, caller, put(100, 10)));
    group.set_script(|_, _, _| MILLISECOND);
    group.run(2 * SECOND);
    assert!(offer(&mut group, &hoarder, caller, put(100, 10)));
}

#[test]
fn one_namespace_cannot_make_a_replica_forget_the_headers_of_another() {
    let mut group = Group::with(|it| it.passes.acceptor.headers = 64);
    let [flooder, victim] = [1, 2].map(|namespace| group.writer(namespace));
    let (flood, caller) = (flooder.call(&mut group, 0), victim.call(&mut group, 0));
    assert!((10..12).all(|counter| offer(&mut group, &victim, caller, put(0, counter))));
    for key in 0..70 {
        let large = writes::item(id(key), writes::ballot(11), vec![0; MAX_VALUE]);
        assert!([put(key, 10), large].into_iter().all(|it| offer(&mut group, &flooder, flood, it)));
    }
    let replaced = victim.hash(put(0, 10));
    let ask = Ask::Headers { from: replaced.rank().fingerprint, until: writes::ballot(1) };
    group.send(caller, Request::Ask(id(0), ask));
    let Some(Reply::Tell { tell, .. }) = group.answers(caller).pop() else { panic!("no answer") };
    assert_eq!(tell, Tell::Headers(vec![replaced.link().clone()]));
}

#[test]
fn places_in_line_are_bounded_over_all_of_a_namespaces_sessions() {
    let mut group = Group::new();
    let [flooder, other] = [1, 2].map(|namespace| group.writer(namespace));
    let mut refused = false;
    for session in 0..40 {
        let caller = flooder.call(&mut group, 0);
        (1..=4000).for_each(|n| group.send(caller, prepare(0, 4000 * session + n)));
        refused |= group
            .replies(caller)
            .iter()
            .any(|reply| matches!(writes::verdict(reply), Some((_, Verdict::Busy))));
        if session > 0 {
            group.tell(0, Event::Closed(caller.1));
        }
    }
    assert!(refused);

    let caller = other.call(&mut group, 0);
    group.send(caller, prepare(0, 1));
    assert!(group.replies(caller).iter().any(writes::is_promise));
}

#[test]
fn notes_that_nobody_waits_for_keep_no_writer_out() {
    let mut group = Group::tuned(Tuning { max_staged_bytes: 128, ..Tuning::default() });
    let writer = group.writer(1);
    let callers = [0, 1, 2, 3].map(|member| writer.call(&mut group, member));
    let mut refusals = 0;
    for key in 0..10 {
        for caller in callers {
            if !offer(&mut group, &writer, caller, put(key, 1)) {
                refusals += 1;
                assert!(offer(&mut group, &writer, caller, put(key, 1)), "key {key}");
            }
        }
        group.run(500 * MILLISECOND);
        // The notes of two credentials are larger than the room, and are in no hurry.
        for seed in [50, 70] {
            let fact = Fact::Writer(writer.sibling(group::key(seed + key as u8)).credential.into());
            callers.iter().for_each(|&caller| group.send(caller, Request::Learn(fact.clone())));
        }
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
        since: Default::default(),
    };
    callers.iter().for_each(|&caller| group.send(caller, list.clone()));
    let mut is_served =
        |caller| group.replies(caller).iter().any(|reply| matches!(reply, Reply::Listed { .. }));
    assert!(is_served(callers[100]) && !is_served(callers[99]));
}

/// A writer that follows a trail sends both requests together. The budget is far below the default.
#[test]
fn a_search_for_headers_takes_no_room_from_an_earlier_read() {
    let mut group = Group::with(|it| it.limits.turn_record_bytes = 5600);
    let writer = group.writer(1);
    let caller = writer.call(&mut group, 0);
    assert!((10..12).all(|counter| offer(&mut group, &writer, caller, put(0, counter))));
    let mut is_shown = |asks: Vec<Ask>| {
        asks.into_iter().for_each(|ask| group.send(caller, Request::Ask(id(0), ask)));
        let replies = group.answers(caller);
        replies.iter().any(|it| matches!(it, Reply::Tell { tell: Tell::Shown(..), .. }))
    };
    let read = || Ask::Read { round: Round(1), wants_value: false };
    assert!(is_shown(vec![read()]));
    let (from, until) = (writer.hash(put(0, 10)).rank().fingerprint, writes::ballot(1));
    assert!(is_shown(vec![read(), Ask::Headers { from, until }]), "the earlier read is refused");
}
