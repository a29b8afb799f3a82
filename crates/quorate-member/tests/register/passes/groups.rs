//! Whole groups: hiding and flooding liars, stuck namespaces, and faults that other systems have had.

use std::cell::Cell;
use std::rc::Rc;

use quorate_member::pass::{Cause, Settings};
use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::formats::bounds::State;
use quorate_protocol::formats::pass::Request as Asked;
use quorate_protocol::formats::write::HashedWrite;
use quorate_protocol::incarnation::Condition;
use quorate_protocol::record::Key;
use quorate_protocol::time::{MILLISECOND, SECOND};

use super::quick;
use crate::group::history::{Call, Ending};
use crate::group::peers::Message;
use crate::group::{Conduct, Group, Manner, Request};
use crate::samples::*;

/// Three honest members, and a liar that votes for everything. Client 0 is the janitor.
fn group(manner: Manner, settings: Settings) -> Group {
    let mut group = Group::new(1, 1, &[Conduct::Agreeable], 3, settings);
    group.set_manner(manner);
    (group.janitor, group.watched) = (Some(0), vec![key(1)]);
    group.run_for(SECOND);
    group
}

fn call(group: &mut Group, name: u8, call: Call) -> Ending {
    assert!(group.call(1, name, call) && group.run_until_idle(10 * SECOND));
    group.history.entries.iter().rfind(|it| it.call == call).unwrap().end.unwrap().1
}

/// Sends a write to some members, and its ceiling to all.
fn plant(group: &mut Group, write: HashedWrite, nodes: &[usize]) {
    let (namespace, above) = (write.key().namespace, ballot(write.rank().ballot.counter + 1));
    let (batch, now) = (batch([write]), group.now);
    group.signed.add(1, &batch);
    for node in group.nodes() {
        group.member_mut(node).handle(
            now,
            u64::MAX,
            Request::Ceiling(ceiling(namespace, above, now)),
        );
        if nodes.contains(&node) {
            group.member_mut(node).handle(now, u64::MAX, Request::Batch(batch.clone()));
        }
        group.poll_member(node);
    }
}

fn is_dropped(group: &Group) -> bool {
    group.members.iter().all(|member| member.disk.top(&key(1)).is_none())
}

/// Not even a hurried era lets a drop pass a member.
fn assert_drops_nothing(group: &mut Group) {
    group.run_for(10 * SECOND);
    assert!(group.member(0).bounds().horizon.ballot.era > Era::FIRST);
    assert!(group.members.iter().all(|member| member.disk.drops == 0));
}

fn assert_stays_absent(group: &mut Group) {
    assert!(group.run_until(30 * SECOND, is_dropped));
    group.run_for(5 * SECOND);
    assert!(is_dropped(group));
    assert_eq!(call(group, 1, Call::Read), Ending::Done(Some(0)));
}

#[test]
fn steady_writes_need_no_lookup_and_no_offer_beside_a_hiding_liar_with_a_member_down() {
    let (mut group, lookups) = (group(Manner::Hiding, Settings::default()), Rc::new(Cell::new(0)));
    group.cut_off(2);
    let counted = lookups.clone();
    group.trap = Some(Box::new(move |packet| {
        let is_lookup = matches!(packet.message, Message::Request(Asked::Lookup { .. }));
        counted.set(counted.get() + usize::from(is_lookup));
        false
    }));
    (1..20).for_each(|name| assert_eq!(call(&mut group, name, Call::Put(7)), Ending::Done(None)));
    group.run_for(15 * SECOND);
    for member in &group.members[..2] {
        assert_eq!(
            (member.acceptor().open_writes(), member.bounds().watermark),
            (0, member.bounds().ceiling)
        );
    }
    assert_eq!((lookups.get(), group.offers.len()), (0, 0));
}

#[test]
fn a_flooding_liar_fills_no_memory_and_holds_up_no_repair() {
    let settings = Settings { hints: 600, ..quick() };
    let mut group = group(Manner::Flooding, settings);
    group.cut_off(2);
    (1..20).for_each(|name| assert_eq!(call(&mut group, name, Call::Put(7)), Ending::Done(None)));
    group.heal();
    let is_repaired = |group: &Group| {
        assert!(group.members.iter().all(|member| member.passes.backlog() < 3000));
        group
            .members
            .iter()
            .all(|it| it.bounds().watermark == it.bounds().ceiling && it.disk.tops().count() == 19)
    };
    assert!(group.run_until(10 * SECOND, is_repaired));
}

#[test]
fn a_namespace_without_a_writer_holds_up_no_other() {
    let mut group = group(Manner::Silent, Settings { hints: 4, ..quick() });
    let stuck = |name| Key { namespace: NAMESPACES[1], ..key(name) };
    group.cut_off(2);
    (1..30).for_each(|name| plant(&mut group, write(stuck(name), 10, &[], b"v"), &[0, 1]));
    assert_eq!(call(&mut group, 1, Call::Put(7)), Ending::Done(None));
    group.run_for(3 * SECOND);
    group.heal();
    let has_caught_up =
        |group: &Group| group.members.iter().all(|it| it.bounds().watermark == it.bounds().ceiling);
    assert!(group.run_until(10 * SECOND, has_caught_up));
    for member in &group.members {
        let progress = member.progress(group.now, NAMESPACES[1]);
        assert!(
            progress.watermark <= ballot(10) && matches!(progress.cause, Some(Cause::Undecided(_)))
        );
    }
    // A merge copies its writes, and ends for each namespace by itself.
    group.set_manner(Manner::Hiding);
    group.lose_disk(2);
    assert!(group.run_until(20 * SECOND, |group| group.member(2).merge.is_none()));
    assert_eq!(
        group.member(2).disk.tops().filter(|(_, state)| *state == State::Copied).count(),
        29
    );
}

#[test]
fn a_merge_ends_while_writers_keep_changing_a_key() {
    let mut group = group(Manner::Hiding, Settings::default());
    for tick in 1..3000 {
        (0..3).for_each(|client| {
            _ = group.call(client, 1 + (tick % 2) as u8 * (tick % 200) as u8, Call::Exchange(tick))
        });
        group.run_for(MILLISECOND);
        if tick == 500 {
            group.lose_disk(2);
        }
        if tick > 500 && group.member(2).merge.is_none() {
            return;
        }
    }
    panic!("{:?}", group.member(2).progress(group.now, NAMESPACE));
}

#[test]
fn dead_keys_stay_while_a_member_is_silent() {
    let mut group = group(Manner::Hiding, quick());
    group.cut_off(2);
    call(&mut group, 1, Call::Put(0));
    group.run_for(20 * SECOND);
    assert_eq!(group.members[..2].iter().filter_map(|member| member.disk.top(&key(1))).count(), 2);
    assert!(matches!(
        group.member(0).progress(group.now, NAMESPACE).cause,
        Some(Cause::Unclaimed(_))
    ));
    group.heal();
    assert_stays_absent(&mut group);
}

#[test]
fn servers_clocks_alone_drop_nothing() {
    let mut group = group(Manner::Hiding, quick());
    group.members.iter_mut().for_each(|member| member.lead = 1 << 50);
    let mut expiring = tombstone(key(1), 10).write();
    expiring.header.discard.as_mut().unwrap().0 = 1000;
    plant(&mut group, HashedWrite::new(key(1), expiring), &[0, 1, 2]);
    group.run_for(20 * SECOND);
    assert!(
        group
            .members
            .iter()
            .all(|it| it.bounds().horizon.ballot > ballot(10) && it.disk.drops == 0)
    );
}

/// Scylla 24415.
#[test]
fn an_accept_that_one_member_holds_does_not_return_after_its_key_is_dropped() {
    let mut group = group(Manner::Inventing, quick());
    group.cut_off(2);
    plant(&mut group, write(key(1), 10, &[], &9u64.to_le_bytes()), &[2]);
    call(&mut group, 1, Call::Put(0));
    group.set_manner(Manner::Hiding);
    group.hurry();
    assert_drops_nothing(&mut group);
    let with_the_accept = group.member(2).disk.clone();
    group.set_manner(Manner::Flattering);
    group.heal();
    group.announce();
    assert_stays_absent(&mut group);
    group.reboot(2, Condition::Unproven, Some(with_the_accept));
    group.announce();
    assert_stays_absent(&mut group);
}

/// Scylla 21090. Moves have the same in their random histories.
#[test]
fn an_old_value_that_comes_late_to_a_rebuild_does_not_return() {
    let mut group = group(Manner::Helpful, quick());
    call(&mut group, 1, Call::Put(9));
    group.run_for(SECOND);
    group.lose_disk(2);
    group.trap = Some(Box::new(
        |it| matches!(&it.message, Message::Reply(reply) if matches!(reply.body, quorate_protocol::formats::pass::Body::Writes(_))),
    ));
    assert!(group.run_until(5 * SECOND, |group| !group.held.is_empty()));
    let (late, first) = (std::mem::take(&mut group.held), group.signed.batches[0].clone());
    group.trap = None;
    call(&mut group, 1, Call::Put(0));
    group.hurry();
    assert_drops_nothing(&mut group);
    group.held = late;
    group.release();
    assert!(group.run_until(20 * SECOND, |group| group.member(2).merge.is_none()));
    group.restart(2, true);
    plant(&mut group, first.writes()[0].clone(), &[2]);
    assert_stays_absent(&mut group);
}

/// etcd 17780 and Scylla 14870.
#[test]
fn no_bound_goes_back_when_the_power_is_cut_at_any_commit_of_a_drop() {
    for cut in 0.. {
        let mut group = group(Manner::Hiding, quick());
        call(&mut group, 1, Call::Put(9));
        call(&mut group, 1, Call::Put(0));
        let (mut seen, mut changes) = (group.member(0).disk.ledgers.clone(), 0);
        while changes < cut && !is_dropped(&group) {
            group.step(u64::MAX);
            let ledgers = group.member(0).disk.ledgers.clone();
            changes +=
                usize::from(std::mem::replace(&mut seen, ledgers)[&NAMESPACE] != seen[&NAMESPACE]);
        }
        let was_dropped = is_dropped(&group);
        for node in 0..3 {
            let before = group.member(node).bounds();
            group.restart(node, (node + cut) % 2 == 0);
            let after = group.member(node).bounds();
            assert!(after.minimum >= before.minimum && after.watermark >= before.watermark);
            assert!(
                after.endorsed >= before.endorsed
                    && after.horizon.join(before.horizon) == after.horizon
            );
        }
        assert_stays_absent(&mut group);
        if was_dropped {
            return assert!(cut > 4);
        }
    }
}

/// Scylla 6154 and 6149.
#[test]
fn a_losing_accept_that_comes_after_the_drop_is_refused() {
    for restarts in [false, true] {
        let mut group = group(Manner::Flattering, quick());
        let loser = write(key(1), group.now + 100 * MILLISECOND, &[], &9u64.to_le_bytes());
        group.clients[1].lead = 3600 * SECOND as i64;
        call(&mut group, 1, Call::Put(0));
        assert!(group.run_until(30 * SECOND, is_dropped));
        (0..3).filter(|_| restarts).for_each(|node| group.restart(node, false));
        plant(&mut group, loser, &[0, 1, 2]);
        assert_stays_absent(&mut group);
        assert!(group.members.iter().all(|member| member.bounds().horizon.ballot > Ballot::ZERO));
    }
}
