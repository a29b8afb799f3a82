//! Decrees and generations that a restore has erased, and that come back. A server that is new must
//! still get every saved record.

use std::fs;

use quorate_client::rotation::{Decree, Rotator};

use super::restores::{copy, restore, with_each_disk};
use super::{OWNER, issue, rotator};
use crate::harness::Dev;

fn publish(rotator: &mut Rotator, last: Option<&Decree>, next: &Decree) {
    rotator.agree(last, next).unwrap();
    rotator.deliver(next).unwrap();
}

#[test]
fn a_forgotten_complete_decree_undoes_no_later_share() {
    let mut dev = Dev::start("");
    let [(kept, _), (late, _)] = ["kept", "late"].map(|name| issue(&dev, name, "writer"));
    let (owner, mut first) = rotator(&dev);
    let begun = first.begin(None, &[kept.parse().unwrap()]).unwrap();
    publish(&mut first, None, &begun);
    drop(first);
    with_each_disk(&mut dev, copy);
    dev.run(&format!("namespace rotate {OWNER}")).ok();
    with_each_disk(&mut dev, restore);

    // A copy of the owner's file that lacks the rotation record shares the key.
    let shared = owner.share(&begun, &[late.parse().unwrap()]).unwrap();
    publish(&mut rotator(&dev).1, Some(&begun), &shared);
    dev.run("--config late.toml put key saved").ok();

    dev.run(&format!("namespace rotate {OWNER} --disks-restored")).ok();
    replace_three_servers(&dev);
    assert_eq!(dev.run("--config kept.toml get key").ok(), "saved");
    dev.run("--config late.toml put key again").ok();
}

fn replace_three_servers(dev: &Dev) {
    for node in dev.manifest().nodes.iter().take(3) {
        dev.run(&format!("dev replace {} --dir cluster", node.name)).ok();
    }
}

#[test]
fn a_restored_generation_that_the_decree_skips_loses_no_key() {
    let mut dev = Dev::start("");
    issue(&dev, "kept", "writer");
    issue(&dev, "old", "writer");
    with_each_disk(&mut dev, copy);
    dev.run(&format!("namespace rotate {OWNER} --keep kept old")).ok();
    dev.run("--config old.toml put key saved").ok();

    // The first restore erases that rotation, and the second brings it back.
    fs::remove_file(dev.path("cluster/client/dev.owner.rotation")).unwrap();
    with_each_disk(&mut dev, |node| {
        fs::rename(&node.data_dir, node.data_dir.with_added_extension("later")).unwrap();
        fs::create_dir(&node.data_dir).unwrap();
        restore(node);
    });
    dev.run(&format!("namespace rotate {OWNER} --keep kept --disks-restored")).ok();
    with_each_disk(&mut dev, |node| {
        fs::remove_dir_all(&node.data_dir).unwrap();
        fs::rename(node.data_dir.with_added_extension("later"), &node.data_dir).unwrap();
    });

    dev.run(&format!("namespace share kept {OWNER}")).ok();
    replace_three_servers(&dev);
    dev.run(&format!("namespace rotate {OWNER} --disks-restored")).ok();
    assert_eq!(dev.run("--config kept.toml get key").ok(), "saved");
}
