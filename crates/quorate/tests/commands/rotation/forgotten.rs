//! A rotation that a restore has erased from the disks and from the owner's record.

use std::time::Duration;
use std::{fs, thread};

use super::restores::{copy, restore, with_each_disk};
use super::{OWNER, issue, left_behind, open, rotator};
use crate::harness::Dev;

/// Erases a rotation, makes another with these options, and offers the first again. Returns the
/// generations of both.
fn rotate_after_a_restore(options: &str) -> [u32; 2] {
    let mut dev = Dev::start("");
    for name in ["old", "reports", "new"] {
        issue(&dev, name, "writer");
    }
    dev.run("--config old.toml put balance 100").ok();
    with_each_disk(&mut dev, copy);
    dev.run(&format!("namespace rotate {OWNER} --keep old")).ok();
    dev.run(&format!("namespace share reports {OWNER}")).ok();
    let forgotten = rotator(&dev).1.sync().unwrap().unwrap();

    // Its serial may lead the clock by two quarters of a second.
    thread::sleep(Duration::from_secs(1));
    with_each_disk(&mut dev, restore);
    fs::remove_file(dev.path("cluster/client/dev.owner.rotation")).unwrap();
    dev.run(&format!("namespace rotate {OWNER} --keep new {options}")).ok();
    assert_eq!(dev.run("--config new.toml get balance").ok(), "100");
    dev.run("--config new.toml put balance 250").ok();

    // This offers it to the servers, as a client that slept through the restore would.
    let latest = rotator(&dev).1.deliver(&forgotten).unwrap();
    assert_eq!(open(&dev, "old").get("balance").wait(), Err(left_behind(&dev)));
    assert_eq!(dev.run("--config new.toml get balance").ok(), "250");
    dev.run("--config new.toml put balance 300").ok();
    [forgotten.generation, latest.generation]
}

/// Release 0.2.0 can follow only consecutive generations.
#[test]
fn a_forgotten_decree_does_not_undo_the_next_rotation() {
    assert_eq!(rotate_after_a_restore(""), [2, 2]);
}

#[test]
fn a_forgotten_decree_lacks_the_key_of_a_rotation_that_knows_of_the_restore() {
    let [forgotten, latest] = rotate_after_a_restore("--disks-restored");
    assert!(latest > forgotten, "a generation's number gives its key");
}
