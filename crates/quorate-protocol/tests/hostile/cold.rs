//! A replica whose records are on the disk and not in memory.

use quorate_protocol::batch::{Hint, Item};
use quorate_protocol::map::SlotSet;
use quorate_protocol::proposal::{Ballot, Bid};
use quorate_protocol::record::{Key, Stamp, Version};
use quorate_protocol::storage::Storage;
use quorate_protocol::time::{MILLISECOND, SECOND};
use quorate_protocol::wire::{Answer, Prepare, Refusal, Reply, Request, Want};

use crate::group::{Caller, Group, Writer, id};
use crate::writes;

const BASE: Version = Version { generation: 1, counter: 5, tag: 0, step: 3 };

fn item(key: usize, version: Version, bid: Option<Bid>) -> Item {
    writes::item(id(key), version, bid, "value")
}

fn hinted(mut write: Request, hints: impl IntoIterator<Item = Hint>) -> Request {
    if let Request::Write { batch, .. } = &mut write {
        std::sync::Arc::make_mut(batch).hints = (0..).zip(hints).collect();
    }
    write
}

fn read(request: u64, key: usize, want: Want) -> Request {
    Request::Read { request, id: id(key), want }
}

/// Member 0 holds key 0 at `BASE`, and its disk has stalled.
fn stalled() -> (Group, Writer, Caller) {
    let mut group = Group::new();
    let writer = group.writer(1);
    let caller = writer.call(&mut group, 0);
    group.send(caller, writer.write(item(0, BASE, None)));
    group.run(3 * SECOND);
    group.replies(caller);
    group.disks[0].stall(true);
    (group, writer, caller)
}

fn answered(group: &mut Group, caller: Caller) -> Vec<u64> {
    group.replies(caller).iter().filter_map(Reply::request).collect()
}

#[test]
fn a_cold_read_holds_up_nothing_else() {
    let (mut group, writer, caller) = stalled();
    group.send(caller, read(10, 0, Want::Value));
    group.send(caller, read(11, 0, Want::Fingerprint));
    group.send(caller, read(12, 1, Want::Value));
    group.send(caller, writer.write(item(2, BASE, None)));
    assert_eq!(answered(&mut group, caller), [11, 12, 1]);
    assert_eq!(group.disks[0].waits(), 0);

    group.disks[0].stall(false);
    let answer = Answer::Value { version: BASE, ciphertext: item(0, BASE, None).ciphertext };
    assert_eq!(group.replies(caller), [Reply::Holds { request: 10, answer }]);
}

#[test]
fn a_record_that_never_comes_is_waited_for_in_the_end() {
    let (mut group, _, caller) = stalled();
    group.send(caller, read(10, 0, Want::Value));
    group.run(2 * SECOND);
    assert_eq!(answered(&mut group, caller), [10]);
}

/// Each request would otherwise take a place at the disk, and begin its patience anew.
#[test]
fn requests_for_one_record_share_one_wait() {
    let (mut group, _, caller) = stalled();
    (0..3000).for_each(|request| group.send(caller, read(request, 0, Want::Value)));
    group.run(200 * MILLISECOND);
    assert_eq!(answered(&mut group, caller), Vec::from_iter(0..3000));
}

#[test]
fn a_flood_of_cold_reads_is_shed_and_starves_no_other_session() {
    let (mut group, writer, flooder) = stalled();
    let other = writer.call(&mut group, 0);
    (0..5000).for_each(|request| group.send(flooder, read(request, 0, Want::Value)));
    group.send(other, read(10, 0, Want::Value));
    let is_shed = |reply: &&Reply| matches!(reply, Reply::Refused { why: Refusal::Overloaded, .. });
    let shed = group.replies(flooder).iter().filter(is_shed).count();
    assert!((900..1000).contains(&shed), "{shed}");

    group.disks[0].stall(false);
    group.run(100 * MILLISECOND);
    assert_eq!(answered(&mut group, flooder).len(), 5000 - shed);
    assert!(matches!(group.replies(other).last(), Some(Reply::Holds { request: 10, .. })));
}

#[test]
fn an_update_that_names_its_base_reads_no_record() {
    let (mut group, writer, caller) = stalled();
    let next = BASE.successor(1).unwrap();
    let bid = Bid { base: BASE, ballot: Ballot { time: 10, proposer: 0 } };
    let hint = Hint::Base(item(0, BASE, None).stamp().digest);
    for bid in [Some(bid), None] {
        group.send(caller, hinted(writer.write(item(0, next, bid)), bid.map(|_| hint)));
        assert_eq!(answered(&mut group, caller), [1]);
    }
    assert_eq!(group.disks[0].waits(), 0);
}

#[test]
fn a_false_base_does_not_let_a_lower_record_in() {
    let (mut group, writer, caller) = stalled();
    let [named, lower] = [1, 2].map(|step| Version { step, ..BASE });
    // Enough that some land where the true base would.
    let bid = Some(Bid { base: named, ballot: Ballot { time: 10, proposer: 0 } });
    for round in 0..80_u32 {
        let hint = |n: u32| Hint::Base(Stamp::of(named, &(round << 8 | n).to_le_bytes()).digest);
        let accepts = writer.write_all(vec![item(0, lower, bid); 256]);
        group.send(caller, hinted(accepts, (0..256).map(hint)));
    }
    group.send(caller, writer.write(item(0, lower, None)));
    group.disks[0].stall(false);
    group.run(SECOND);
    let votes = group.replies(caller).into_iter().filter(|r| matches!(r, Reply::Written { .. }));
    assert_eq!(votes.count(), 81);
    let key = Key { namespace: writer.namespace, id: id(0) };
    assert_eq!(group.disks[0].record(&key).unwrap().unwrap().version, BASE);
}

#[test]
fn a_cold_feed_holds_up_nothing_and_is_waited_for_in_the_end() {
    for comes in [true, false] {
        let (mut group, _, caller) = stalled();
        let slots = SlotSet::from_fn(|_| true);
        group.send(
            caller,
            Request::List {
                request: 10,
                slots,
                cursor: Default::default(),
                with_fingerprints: false,
            },
        );
        group.send(caller, read(11, 0, Want::Fingerprint));
        group.run(20 * MILLISECOND);
        assert_eq!(answered(&mut group, caller), [11]);
        assert_eq!(group.disks[0].waits(), 0);

        group.disks[0].stall(!comes);
        group.run(SECOND);
        let replies = group.replies(caller);
        let [Reply::Listed { request: 10, ids, more: false, .. }] = &replies[..] else {
            panic!("{replies:?}")
        };
        assert_eq!(*ids, [id(0)]);
        assert_eq!(group.disks[0].waits() == 0, comes);
    }
}

/// Each would otherwise hold the key for a whole turn, with no proposer left to end that.
#[test]
fn a_prepare_that_is_released_while_it_waits_for_the_disk_takes_no_turn() {
    let (mut group, _, caller) = stalled();
    let prepare = |request| {
        let (ballot, turn) = (Ballot { time: request, proposer: 0 }, 2 * SECOND as u32);
        let prepare = Prepare { id: id(0), ballot, want: Want::Record, turn, pursuit: None };
        (Request::Prepare { request, prepare }, Request::Release { id: id(0), ballot })
    };
    let (abandoned, release) = prepare(10);
    [abandoned, release, prepare(11).0].into_iter().for_each(|sent| group.send(caller, sent));
    group.disks[0].stall(false);
    assert_eq!(answered(&mut group, caller), [11]);
}
