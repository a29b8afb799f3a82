//! A rotation that a restore has erased from the disks and from the owner's record.

use std::time::Duration;
use std::{fs, thread};

use super::carries::begin_rotation;
use super::restores::{copy, restore, with_each_disk};
use super::{OWNER, issue, left_behind, open, rotator};
use crate::harness::Dev;

/// Erases a rotation, makes another, and offers the first again. Each function rotates, and keeps
/// the key that it is given. Returns the generations of both.
fn rotate_after_a_restore(first: fn(&Dev, &str), second: fn(&Dev, &str)) -> [u32; 2] {
    let mut dev = Dev::start("");
    let [old, _, new] = ["old", "reports", "new"].map(|name| issue(&dev, name, "writer").0);
    dev.run("--config old.toml put balance 100").ok();
    with_each_disk(&mut dev, copy);
    first(&dev, &old);
    dev.run(&format!("namespace share reports {OWNER}")).ok();
    let forgotten = rotator(&dev).1.sync().unwrap().unwrap();

    // Its serial may lead the clock by two quarters of a second.
    thread::sleep(Duration::from_secs(1));
    with_each_disk(&mut dev, restore);
    fs::remove_file(dev.path("cluster/client/dev.owner.rotation")).unwrap();
    second(&dev, &new);
    assert_eq!(dev.run("--config new.toml get balance").ok(), "100");
    dev.run("--config new.toml put balance 250").ok();

    // This offers it to the servers, as a client that slept through the restore would.
    let latest = rotator(&dev).1.deliver(&forgotten).unwrap();
    assert_eq!(open(&dev, "old").get("balance").wait(), Err(left_behind(&dev)));
    assert_eq!(dev.run("--config new.toml get balance").ok(), "250");
    dev.run("--config new.toml put balance 300").ok();
    [forgotten.generation, latest.generation]
}

fn rotate(dev: &Dev, key: &str) {
    dev.run(&format!("namespace rotate {OWNER} --keep {key}")).ok();
}

fn rotate_with_a_fast_clock(dev: &Dev, key: &str) {
    dev.run_an_hour_ahead(&format!("namespace rotate {OWNER} --keep {key}")).ok();
}

/// As earlier releases did.
fn rotate_by_one(dev: &Dev, key: &str) {
    begin_rotation(dev, key);
    dev.run(&format!("namespace rotate {OWNER}")).ok();
}

#[test]
fn a_forgotten_decree_does_not_undo_a_rotation_of_the_same_number() {
    assert_eq!(rotate_after_a_restore(rotate_by_one, rotate_by_one), [2, 2]);
}

#[test]
fn a_forgotten_decree_lacks_the_key_of_the_next_rotation() {
    let [forgotten, latest] = rotate_after_a_restore(rotate, rotate);
    assert!(latest > forgotten, "a generation's number gives its key");
}

#[test]
fn a_forgotten_decree_lacks_the_key_of_a_rotation_that_knows_of_the_restore() {
    let [forgotten, latest] = rotate_after_a_restore(rotate, |dev, key| {
        dev.run(&format!("namespace rotate {OWNER} --keep {key} --disks-restored")).ok();
    });
    assert!(latest > forgotten);
}

#[test]
fn a_forgotten_decree_from_a_fast_clock_does_not_undo_the_next_rotation() {
    let [forgotten, latest] = rotate_after_a_restore(rotate_with_a_fast_clock, rotate);
    assert!(latest > forgotten);
}

#[test]
fn a_restored_rotation_that_is_under_way_does_not_pass_for_the_new_one() {
    let dev = Dev::start("");
    let (kept, _) = issue(&dev, "kept", "writer");
    begin_rotation(&dev, &kept);
    dev.run(&format!("namespace rotate {OWNER} --keep kept --disks-restored")).ok();
    let latest = rotator(&dev).1.sync().unwrap().unwrap();
    assert_eq!((latest.previous(), latest.complete), (2, true));
}

#[test]
fn an_agreed_decree_is_dropped_if_it_skips_a_generation_that_has_come_back() {
    let dev = Dev::start("");
    let (kept, client) = issue(&dev, "kept", "writer");
    let keep = [kept.parse().unwrap()];
    let (owner, mut killed) = rotator(&dev);
    killed.agree(None, &killed.begin(None, &keep).unwrap()).unwrap();

    let forgotten = owner.complete_rotation(&owner.begin_rotation(None, &keep).unwrap()).unwrap();
    killed.deliver(&forgotten).unwrap();
    client.put("balance", "250").wait().unwrap();

    rotate(&dev, &kept);
    assert_eq!(rotator(&dev).1.sync().unwrap().unwrap().previous(), forgotten.generation);
    assert_eq!(client.get("balance").wait().unwrap().unwrap(), b"250");
}
