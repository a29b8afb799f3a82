//! `quorate changes` across a rotation and a restore.

use crate::drops::{restore_all, with_disks};
use crate::harness::Dev;
use crate::rotation::OWNER;
use crate::rotation::restores::copy;

#[test]
fn a_cursor_outlasts_a_rotation_but_not_a_restore() {
    let mut dev = Dev::start("--gateways 0");
    let changes = |dev: &Dev, cursor| dev.run(&format!("changes --until-now --cursor {cursor}"));
    dev.run("put key 1").ok();
    changes(&dev, "cursor").ok();
    dev.run("put key 2").ok();
    dev.run(&format!("namespace rotate {OWNER} --keep cluster/client/dev.credential")).ok();
    assert_eq!(changes(&dev, "cursor").json()["value"], "2");

    with_disks(&mut dev, |_, node| copy(node));
    restore_all(&mut dev);
    let refused = changes(&dev, "cursor");
    assert!(refused.code != 0 && refused.stderr.contains("restored"), "{}", refused.stderr);
    changes(&dev, "new-cursor").ok();
}
