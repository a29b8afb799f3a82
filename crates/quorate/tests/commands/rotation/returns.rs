//! Charters and generations that a restore has erased, and that come back. A server that is new must
//! still get every saved record.

use std::fs;

use super::restores::{copy, end_restore, restore, restore_all, with_each_disk};
use super::{OWNER, begin_rotation, issue, rotator};
use crate::harness::Dev;

#[test]
fn a_forgotten_complete_charter_undoes_no_later_share() {
    let mut dev = Dev::start("");
    let [(kept, _), (late, _)] = ["kept", "late"].map(|name| issue(&dev, name, "writer"));
    begin_rotation(&dev, &kept);
    with_each_disk(&mut dev, copy);
    dev.run(&format!("namespace rotate {OWNER}")).ok();
    restore_all(&mut dev);

    // A copy of the owner's file that lacks the rotation record shares the key.
    rotator(&dev).1.share(&[late.parse().unwrap()]).unwrap();
    dev.run("--config late.toml put key saved").ok();

    dev.run(&format!("namespace reopen {OWNER}")).ok();
    replace_three_servers(&dev);
    assert_eq!(dev.run("--config kept.toml get key").ok(), "saved");
    dev.run("--config late.toml put key again").ok();
}

fn replace_three_servers(dev: &Dev) {
    for node in dev.manifest().nodes.iter().take(3) {
        dev.run(&format!("dev replace {} --dir cluster", node.name)).ok();
    }
}

/// The first restore erases a rotation, `rotate` makes or begins another, and the second restore brings the first back.
fn restore_twice(rotate: fn(&Dev, &str)) {
    let mut dev = Dev::start("");
    let (kept, _) = issue(&dev, "kept", "writer");
    issue(&dev, "old", "writer");
    dev.run("--config old.toml put key first").ok();
    with_each_disk(&mut dev, copy);
    dev.run(&format!("namespace rotate {OWNER} --keep kept old")).ok();
    dev.run("--config old.toml put key saved").ok();

    fs::remove_file(dev.path("cluster/client/dev.owner.rotation")).unwrap();
    with_each_disk(&mut dev, |node| {
        fs::rename(&node.data_dir, node.data_dir.with_added_extension("later")).unwrap();
        fs::create_dir(&node.data_dir).unwrap();
        restore(node);
    });
    end_restore(&dev, 0);
    rotate(&dev, &kept);
    with_each_disk(&mut dev, |node| {
        fs::remove_dir_all(&node.data_dir).unwrap();
        fs::rename(node.data_dir.with_added_extension("later"), &node.data_dir).unwrap();
    });
    end_restore(&dev, 0);

    dev.run(&format!("namespace share kept {OWNER}")).ok();
    replace_three_servers(&dev);
    assert_eq!(dev.run("--config kept.toml get key").ok(), "saved");
    dev.run(&format!("namespace reopen {OWNER}")).ok();
    assert_eq!(dev.run("--config kept.toml get key").ok(), "saved");
}

#[test]
fn a_restored_generation_that_the_charter_skips_loses_no_key() {
    restore_twice(|dev, _| drop(dev.run(&format!("namespace rotate {OWNER} --keep kept")).ok()));
}

#[test]
fn a_restored_generation_that_an_unfinished_rotation_skips_loses_no_key() {
    restore_twice(|dev, kept| {
        begin_rotation(dev, kept);
        // This puts its charter in the rotation record.
        dev.run(&format!("namespace share kept {OWNER}")).ok();
    });
}
