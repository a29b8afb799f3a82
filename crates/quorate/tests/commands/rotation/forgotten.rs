//! A rotation that a restore has erased from the disks and from the owner's record.

use std::fs;

use super::restores::{copy, restore, with_each_disk};
use super::{OWNER, issue, left_behind, open, rotator};
use crate::harness::Dev;

#[test]
fn a_forgotten_decree_neither_undoes_the_next_rotation_nor_has_its_key() {
    let mut dev = Dev::start("");
    for name in ["old", "reports", "new"] {
        issue(&dev, name, "writer");
    }
    dev.run("--config old.toml put balance 100").ok();
    with_each_disk(&mut dev, copy);
    dev.run(&format!("namespace rotate {OWNER} --keep old")).ok();
    dev.run(&format!("namespace share reports {OWNER}")).ok();
    let forgotten = rotator(&dev).1.sync().unwrap().unwrap();

    with_each_disk(&mut dev, restore);
    fs::remove_file(dev.path("cluster/client/dev.owner.rotation")).unwrap();
    dev.run(&format!("namespace rotate {OWNER} --keep new")).ok();
    assert_eq!(dev.run("--config new.toml get balance").ok(), "100");
    dev.run("--config new.toml put balance 250").ok();

    // This offers it to the servers, as a client that slept through the restore would.
    let latest = rotator(&dev).1.deliver(&forgotten).unwrap();
    assert_eq!(open(&dev, "old").get("balance").wait(), Err(left_behind(&dev)));
    assert!(latest.generation > forgotten.generation, "a generation's number gives its key");
    assert_eq!(dev.run("--config new.toml get balance").ok(), "250");
    dev.run("--config new.toml put balance 300").ok();
}
