//! The cursor that a client keeps in a replica's feed.

use quorate_protocol::map::SlotSet;
use quorate_protocol::record::Key;
use quorate_protocol::time::{MILLISECOND, SECOND};
use quorate_protocol::wire::{Cursor, Refusal, Reply, Request};

use crate::group::{Group, NEVER, id};
use crate::writes;
use crate::writes::Writer;

fn put(group: &mut Group, writer: &Writer, key: usize, counter: u64) {
    let ballot = writes::ballot(counter);
    let item = writes::item(id(key), ballot, "value");
    for member in 0..4 {
        let caller = writer.call(group, member);
        group.send(caller, writer.write(item.clone()));
    }
    group.run(SECOND);
}

/// Lists member 0 in a new session, and checks each fingerprint against its disk.
fn list(group: &mut Group, writer: &Writer, cursor: Cursor) -> (Vec<usize>, Cursor) {
    let (caller, slots) = (writer.call(group, 0), SlotSet::from_fn(|_| true));
    group.send(
        caller,
        Request::List {
            request: 1,
            slots,
            cursor,
            with_fingerprints: true,
            since: Default::default(),
        },
    );
    group.run(SECOND);
    let replies = group.replies(caller);
    let Some(Reply::Listed { ids, fingerprints, next, more: false, .. }) = replies.last() else {
        panic!("{replies:?}")
    };
    let stored = ids.iter().map(|&id| {
        let key = Key { namespace: writer.namespace, id };
        group.disks[0].top(&key).unwrap().rank().fingerprint
    });
    assert_eq!(*fingerprints, stored.collect::<Vec<_>>());
    ((0..3).filter(|&key| ids.contains(&id(key))).collect(), *next)
}

#[test]
fn a_cursor_lists_what_has_changed_and_holds_only_in_its_own_incarnation() {
    let mut group = Group::new();
    let writer = group.writer(1);
    (0..3).for_each(|key| put(&mut group, &writer, key, 1));
    let (all, cursor) = list(&mut group, &writer, Cursor::default());
    assert_eq!(all, [0, 1, 2]);
    assert_eq!(list(&mut group, &writer, cursor), (vec![], cursor));
    let beyond = Cursor { position: u64::MAX, ..cursor };
    assert_eq!(list(&mut group, &writer, beyond).0, all);

    put(&mut group, &writer, 1, 2);
    assert_eq!(list(&mut group, &writer, cursor).0, [1]);

    group.wipe(0);
    group.run(10 * SECOND);
    assert_eq!(list(&mut group, &writer, cursor).0, all);
}

#[test]
fn a_replica_lists_nothing_until_it_has_merged() {
    let mut group = Group::new();
    let writer = group.writer(1);
    put(&mut group, &writer, 0, 1);
    group.set_script(|_, to, _| if to == 0 { NEVER } else { MILLISECOND });
    group.wipe(0);
    group.run(SECOND);
    let (caller, slots, cursor) =
        (writer.connect(&mut group, 0), SlotSet::from_fn(|_| true), Cursor::default());
    group.send(
        caller,
        Request::List {
            request: 1,
            slots,
            cursor,
            with_fingerprints: false,
            since: Default::default(),
        },
    );
    group.run(SECOND);
    let refusals = Vec::from_iter(group.answers(caller).iter().map(writes::refused));
    assert_eq!(refusals, [Some(Refusal::CatchingUp)]);
}
