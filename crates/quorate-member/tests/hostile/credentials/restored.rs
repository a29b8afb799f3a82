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

#[test]
fn restored_members_keep_the_credentials_that_their_unfinished_writes_need() {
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
    group.restore(copies, Origin::Restored);
    group.set_script(|_, _, _| MILLISECOND);
    group.run(5 * SECOND);

    let erased = eras::rotation(&group, 2, &[kept.key.public()]).finish_rotation();
    let reopening = reopening(&group, erased.clone(), 3);
    let (erased, restore) = (Request::Era(eras::sign(&group, erased)), recovery(&group, 0, 3));
    let release = Request::Release { request: 1, epoch: group.map.epoch(), number: 0 };
    [erased, restore, release, reopening].iter().for_each(|it| order(&mut group, it));
    group.run(2 * SECOND);
    let found = Wired::join(group, &kept, 0).perform(1, Operation::Get);
    assert_eq!(found, Some("value".into()));
}
