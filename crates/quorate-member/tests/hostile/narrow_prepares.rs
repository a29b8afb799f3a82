//! Prepares whose lookup goes to only 2f+1 members.

use std::cell::RefCell;
use std::rc::Rc;

use quorate_engine::client::{Event, Operation, Tuning};
use quorate_protocol::formats::messages::Ask;
use quorate_protocol::time::{MILLISECOND, SECOND};
use quorate_protocol::wire::{Refusal, Reply, Request, Shortage};

use crate::clients::tuned_client;
use crate::group::{Group, id};
use crate::wired::Wired;
use crate::writes::{Writer, ballot, prepare};

/// A writer for which every lookup is large, and which has made its first put.
fn narrow_writer() -> (Wired, Writer) {
    let group = Group::new();
    let writer = group.writer(1);
    let mut wired = Wired::connect(group, &writer, 0);
    let tuning = Tuning { large_lookup: 1, ..Tuning::default() };
    wired.client = tuned_client(&wired.group, &writer, 0, tuning);
    wired.submit(2, Operation::put("warm".into()));
    for member in 0..4 {
        wired.client.handle(wired.group.clock(), Event::Connected(wired.group.node(member)));
    }
    wired.finish(2).unwrap();
    wired.run(SECOND);
    (wired, writer)
}

/// A liar says that the namespace is full. So did an honest member, which has room again.
#[test]
fn a_member_that_has_warned_of_a_shortage_is_asked_before_a_write_is_refused() {
    for (liar, honest) in (0..4).map(|honest| ((honest + 1) % 4, honest)) {
        let (mut wired, _) = narrow_writer();
        let full = Shortage { why: Refusal::OverQuota, left: 0 };
        [liar, honest].into_iter().for_each(|it| wired.hear(it, Reply::Shortage(Some(full))));
        wired.tamper = Box::new(move |member, replies| {
            if member == honest && replies.iter().any(|it| matches!(it, Reply::Found { .. })) {
                replies.insert(0, Reply::Shortage(None));
            }
        });
        wired.perform(1, Operation::put("value".into()));
    }
}

/// The liar's column agrees with the others, which have queued the prepare. It says nothing more.
#[test]
fn a_prepare_that_waits_among_rivals_reaches_the_member_that_its_lookup_left_out() {
    let (mut wired, writer) = narrow_writer();
    let rivals = Vec::from_iter((0..4).map(|member| writer.call(&mut wired.group, member)));
    let [ahead, behind] = [0, 500 * MILLISECOND].map(|lead| ballot(wired.group.now + lead));
    for ballot in [ahead, behind] {
        rivals.iter().for_each(|it| wired.group.send(*it, prepare(id(1), ballot, 2 * SECOND)));
    }
    let columns = Rc::new(RefCell::new(Vec::new()));
    let seen = columns.clone();
    wired.tamper = Box::new(move |member, replies| {
        let (mut seen, is_column) =
            (seen.borrow_mut(), |it: &Reply| matches!(it, Reply::Found { .. }));
        seen.extend(replies.iter().any(is_column).then_some(member));
        if seen.first() == Some(&member) {
            replies.retain(|it| is_column(it) || matches!(it, Reply::Bounds(_)));
        }
    });
    wired.submit(1, Operation::put("value".into()));
    wired.run(200 * MILLISECOND);
    assert_eq!(columns.borrow().len(), 3, "the lookup was narrow");
    assert!(wired.ended.is_empty(), "the put waits for its turn");
    for ballot in [ahead, behind] {
        rivals.iter().for_each(|it| wired.group.send(*it, Request::Ask(id(1), Ask::Leave(ballot))));
    }
    wired.finish(1).unwrap();
}
