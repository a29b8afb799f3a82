//! A finished rotation's charter reaches copies from before that rotation.

use quorate_engine::client::Operation;
use quorate_member::Origin;
use quorate_protocol::time::{MILLISECOND, SECOND};
use quorate_protocol::wire::Request;

use super::{WRITERS, put, with_small_limits, writer};
use crate::group::NEVER;
use crate::restores::{order, recovery, reopening};
use crate::wired::Wired;
use crate::{eras, writes};

/// Whether a get finds a key of which one copy has an unfinished write, by a writer that the rotation left out.
fn finds_the_unfinished_write(origin: Origin) -> bool {
    let mut group = with_small_limits();
    let (kept, dropped) = (group.writer(1), writer(&group, 0));
    for serial in 0..WRITERS / 2 {
        let writer = writer(&group, serial);
        assert!(writes::is_vote(&put(&mut group, &writer, 0, (2 + serial, 1))));
    }
    group.run(2 * SECOND);
    group.set_script(|_, _, _| NEVER);
    assert!(writes::is_vote(&put(&mut group, &dropped, 0, (1, 1))));
    let copies = group.disks.iter().map(|disk| disk.copy()).collect();
    group.restore(copies, origin);
    group.set_script(|_, _, _| MILLISECOND);
    group.run(5 * SECOND);

    let erased = eras::rotation(&group, 2, &[kept.key.public()]).finish_rotation();
    let reopening = reopening(&group, erased.clone(), 3);
    let (erased, restore) = (Request::Era(eras::sign(&group, erased)), recovery(&group, 0, 3));
    let release = Request::Release { request: 1, epoch: group.map.epoch(), number: 0 };
    [erased, restore, release, reopening].iter().for_each(|it| order(&mut group, it));
    group.run(2 * SECOND);
    let mut wired = Wired::join(group, &kept, 0);
    wired.submit(1, Operation::Get);
    wired.finish(1).is_ok_and(|it| it.found == Some("value".into()))
}

#[test]
fn restored_members_keep_the_credentials_that_their_unfinished_writes_need() {
    assert!(finds_the_unfinished_write(Origin::Restored));
}

#[test]
#[should_panic(expected = "the key is blocked")]
fn known_issue_unmarked_copies_drop_the_credentials_that_their_unfinished_writes_need() {
    assert!(finds_the_unfinished_write(Origin::Own), "the key is blocked");
}
