//! A restored group, before the operator has begun the restore's era.

use std::ops::Range;

use quorate_protocol::client::Operation;
use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::rules::eras::Eras;
use quorate_protocol::time::{MILLISECOND, SECOND};
use quorate_protocol::wire::{Reply, Request};

use crate::eras::{self, second_era};
use crate::group::{Group, LONG_AGO, NEVER, OPERATOR, id, key};
use crate::passes::write;
use crate::wired::Wired;
use crate::writes;

const LIAR: usize = 3;

/// A restore erases a rotation and a write in its era. `savers` then save another write of that key. The liar
/// shows the rotation's charter and the erased write, while member 2 is slow. Returns what an update finds.
fn update_beside_an_erased_era(savers: Range<usize>) -> Option<Vec<u8>> {
    let mut group = Group::new();
    let writer = group.writer(1);
    let save = |group: &mut Group, members: Range<usize>, era, value: &'static str| {
        let item = writes::item(id(1), Ballot::at(Era(era), group.now), value);
        members.for_each(|member| assert!(write(group, &writer, member, item.clone())));
        item
    };
    save(&mut group, 0..4, 1, "copied");
    group.run(LONG_AGO);
    let copies = group.disks.iter().map(|disk| disk.copy()).collect();
    let charter = second_era(&group, 0, &[writer.key.public()]);
    eras::tell(&mut group, 0..4, &charter);
    let erased = save(&mut group, 0..4, 2, "erased");

    group.disks = copies;
    (0..4).for_each(|member| group.reboot(member));
    group.run(5 * SECOND);
    let reached = savers.clone();
    group.set_script(move |_, to, _| if reached.contains(&to) { MILLISECOND } else { NEVER });
    save(&mut group, savers, 1, "saved");
    group.run(SECOND);
    group.set_script(|_, _, _| NEVER);
    group.disks[LIAR].plant(writer.sign(erased.clone()));
    eras::tell(&mut group, 0..4, &charter);
    writer.call_in(&mut group, LIAR, 2);
    group.run(10 * MILLISECOND);
    group.restart(LIAR);

    let mut wired = Wired::join(group, &writer, 0);
    wired.up.speeds[2] = 0;
    wired.submit(1, Operation::update(|_| Some("updated".into())));
    wired.run(SECOND);
    wired.up.speeds[2] = usize::MAX;
    wired.finish(1).unwrap().found
}

#[test]
fn a_write_of_an_erased_era_replaces_no_later_one() {
    assert_eq!(update_beside_an_erased_era(0..4), Some("saved".into()));
}

/// The client can't tell this from a history with no restore, in which members 2 and 3 saved the other write,
/// member 1 holds one that was never chosen, and member 0 lies.
#[test]
#[should_panic(expected = "the erased write has returned")]
fn known_issue_a_write_of_an_erased_era_replaces_one_that_a_member_has_missed() {
    let found = update_beside_an_erased_era(1..4);
    assert_ne!(found, Some("erased".into()), "the erased write has returned");
}

/// With no restore, it could be a write of unknown outcome that took effect late.
#[test]
#[should_panic(expected = "the erased write has returned")]
fn known_issue_an_erased_write_returns_on_a_key_that_has_not_been_written_since() {
    let found = update_beside_an_erased_era(0..0);
    assert_ne!(found, Some("erased".into()), "the erased write has returned");
}

/// A floor that skipped its copy would be a horizon which its watermark does not back.
#[test]
fn a_copy_from_before_a_namespace_began_shows_the_lowest_watermark() {
    let mut group = Group::new();
    let known = vec![Eras::new(group.writer(1).namespace).summary()];
    let operator = group.call(0, key(OPERATOR).public(), None);
    group.send(operator, Request::Survey { request: 1, known });
    let Some(Reply::Survey { reports, .. }) = group.answers(operator).pop() else {
        panic!("it gives no report")
    };
    assert_eq!(reports[0].bounds.map(|it| it.watermark), Some(Ballot::ZERO));
}
