//! Clients that pause between a write's two rounds, while members reboot or are restored.

use quorate_engine::client::{Event, Operation};
use quorate_member::Origin;
use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::time::{MILLISECOND, SECOND};
use quorate_protocol::wire::Request;

use crate::group::{Group, id};
use crate::passes::write;
use crate::restores::{order, recovery, reopen};
use crate::wired::Wired;
use crate::writes::item;

fn append(suffix: &'static str) -> Operation {
    Operation::update(move |old| Some([old.unwrap_or_default(), suffix.as_bytes()].concat()))
}

/// Has the client sign an update that reaches nobody.
fn sign_update(wired: &mut Wired) {
    wired.is_lost = |_, request| matches!(request, Request::Write { .. });
    wired.submit(1, append(" paused"));
    wired.run(100 * MILLISECOND);
    assert!(wired.last_lost.is_some());
    wired.is_lost = |_, _| false;
}

/// The paused client's ballots are ahead of the copies' ceiling, and of the clock. Until the restore, it hears
/// nothing from the member `unheard`.
fn assert_no_later_write_is_replaced(origin: Origin, unheard: Option<usize>) {
    let group = Group::new();
    let writer = group.writer(1);
    let mut paused = Wired::connect(group, &writer, 0);
    paused.tamper = Box::new(move |member, replies| replies.retain(|_| Some(member) != unheard));
    paused.perform(1, append("copied"));
    paused.run(5 * SECOND);
    let copies = paused.group.disks.iter().map(|disk| disk.copy()).collect();
    let ceiling = writer.ceiling(1, paused.group.now + 31 * SECOND);
    paused.callers.iter().for_each(|caller| paused.group.send(*caller, ceiling.clone()));
    let ahead = item(id(1), Ballot::at(Era(1), paused.group.now + 30 * SECOND), "erased");
    (0..4).for_each(|member| assert!(write(&mut paused.group, &writer, member, ahead.clone())));
    paused.perform(1, Operation::settle());
    sign_update(&mut paused);

    let mut group = paused.group;
    group.restore(copies, origin);
    group.run(SECOND);
    if origin == Origin::Restored {
        let release = Request::Release { request: 1, epoch: group.map.epoch(), number: 0 };
        [recovery(&group, 0, 3), release].iter().for_each(|it| order(&mut group, it));
        reopen(&mut group, 3);
    }
    let mut other = Wired::join(group, &writer, 0);
    other.perform(1, append(" saved"));

    paused.group = other.group;
    paused.tamper = Box::new(|_, _| {});
    (0..4).for_each(|member| paused.reconnect(member));
    // That member would have the write before the client has heard from any other.
    paused.down.speeds = [0; 4];
    paused.down.speeds[unheard.unwrap_or(0)] = usize::MAX;
    paused.is_lost = |_, request| matches!(request, Request::Write { .. });
    paused.last_lost = None;
    if unheard.is_some() {
        paused.run(100 * MILLISECOND);
        assert!(paused.last_lost.is_none(), "it has sent the write");
    }
    paused.down.speeds = [usize::MAX; 4];
    paused.is_lost = |_, _| false;
    // A restore's era leaves the outcome unknown.
    let is_saved = paused.finish(1).is_ok();
    let value = String::from_utf8(paused.perform(1, Operation::Get).unwrap()).unwrap();
    assert_eq!(value, if is_saved { "copied saved paused" } else { "copied saved" });
    assert_eq!(is_saved, origin == Origin::Own);
}

#[test]
fn a_write_from_before_an_unmarked_restore_replaces_no_later_one() {
    assert_no_later_write_is_replaced(Origin::Own, None);
}

#[test]
fn a_write_from_before_a_marked_restore_replaces_no_later_one() {
    assert_no_later_write_is_replaced(Origin::Restored, None);
}

#[test]
fn a_write_from_before_a_restore_goes_to_no_member_that_was_silent_until_then() {
    assert_no_later_write_is_replaced(Origin::Own, Some(3));
}

#[test]
fn a_write_that_needs_a_rebooted_member_takes_effect_once() {
    let mut wired = Wired::new();
    wired.perform(1, append("first"));
    sign_update(&mut wired);
    wired.group.reboot(0);
    wired.group.run(SECOND);
    (0..3).for_each(|member| wired.reconnect(member));
    wired.client.handle(wired.group.clock(), Event::Connected(wired.group.node(3)));
    wired.is_lost = |member, _| member == 3;
    wired.finish(1).unwrap();
    assert_eq!(wired.perform(1, Operation::Get), Some("first paused".into()));
}
