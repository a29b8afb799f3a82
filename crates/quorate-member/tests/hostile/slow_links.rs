//! Peers whose large replies take long to arrive, and whose small ones don't.

use std::cell::Cell;
use std::rc::Rc;

use quorate_member::Event;
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};
use quorate_protocol::wire::Reply;

use crate::group::Group;
use crate::passes::{has_writes, held, page, put, write};

/// Rebuilds member 3, to which the replies that are `large` take `time`. Counts those replies.
fn rebuild(time: Micros, large: fn(&mut Reply) -> bool) -> (Group, Rc<Cell<usize>>) {
    let mut group = Group::with(|it| (it.page_records, it.passes.page) = (2, 2));
    let writer = group.writer(1);
    (0..3).for_each(|member| assert!(write(&mut group, &writer, member, put(0, 1))));
    let sent = Rc::new(Cell::new(0));
    let count = sent.clone();
    group.set_script(move |_, to, reply| {
        let is_slow = to == 3 && large(reply);
        count.update(|count| count + usize::from(is_slow));
        if is_slow { time } else { MILLISECOND }
    });
    group.wipe(3);
    (group, sent)
}

#[test]
fn small_replies_do_not_undo_the_patience_that_a_large_one_needs() {
    let kinds: [fn(&mut Reply) -> bool; 3] = [
        has_writes,
        |reply| page(reply).is_some(),
        |reply| matches!(reply, Reply::Facts { facts, more: false, .. } if !facts.is_empty()),
    ];
    for large in kinds {
        let (mut group, _) = rebuild(1500 * MILLISECOND, large);
        group.run(60 * SECOND);
        assert!(group.is_voting(3) && held(&group, 3, 0) == Some(1));
    }
}

#[test]
fn a_reply_that_is_arriving_is_not_asked_for_again() {
    let (mut group, sent) = rebuild(30 * SECOND, has_writes);
    for _ in 0..64 {
        group.run(SECOND / 2);
        (0..3).for_each(|peer| group.tell(3, Event::PeerReceiving(group.node(peer))));
    }
    assert_eq!(held(&group, 3, 0), Some(1));
    assert!(sent.get() <= 3, "{} fetches, from three peers", sent.get());
}
