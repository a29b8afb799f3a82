//! A rotation that a restore has erased from the disks and from the owner's record.

use std::fs;
use std::time::Duration;

use quorate_client::Client;
use quorate_client::admin::Admin;
use quorate_client::rotation::{Charter, Era, EraCertificate};
use quorate_protocol::crypto::Signed;
use quorate_protocol::time::{Now, SECOND};

use super::restores::{copy, mark, restore, restore_all, with_each_disk};
use super::{OWNER, begin_rotation, issue, latest, left_behind, open, rotator};
use crate::harness::Dev;

/// Offers a charter to the servers, as a client that slept through the restore would.
pub(super) fn offer(dev: &Dev, forgotten: &EraCertificate) {
    let (owner, map) = (rotator(dev).0, Client::open(dev.manifest().client_config).unwrap().map());
    let mut admin = Admin::as_client(map, &owner.own_access()).unwrap();
    let answers = admin.deliver(&forgotten.clone().into(), Duration::from_secs(60));
    assert!(answers.values().all(Result::is_ok));
}

/// Erases a rotation, makes another, and offers the first again. Each function rotates, and keeps
/// the key that it is given. Returns the generations of both.
fn rotate_after_a_restore(first: fn(&Dev, &str), second: fn(&Dev, &str)) -> [u32; 2] {
    let mut dev = Dev::start("");
    let [old, _, new] = ["old", "reports", "new"].map(|name| issue(&dev, name, "writer").0);
    dev.run("--config old.toml put balance 100").ok();
    with_each_disk(&mut dev, copy);
    first(&dev, &old);
    dev.run(&format!("namespace share reports {OWNER}")).ok();
    let forgotten = rotator(&dev).1.certificate().unwrap().clone();

    restore_all(&mut dev);
    fs::remove_file(dev.path("cluster/client/dev.owner.rotation")).unwrap();
    second(&dev, &new);
    assert_eq!(dev.run("--config new.toml get balance").ok(), "100");
    dev.run("--config new.toml put balance 250").ok();

    offer(&dev, &forgotten);
    assert_eq!(open(&dev, "old").get("balance").wait(), Err(left_behind(&dev)));
    assert_eq!(dev.run("--config new.toml get balance").ok(), "250");
    dev.run("--config new.toml put balance 300").ok();
    [forgotten.charter().unwrap(), latest(&dev)].map(|it| it.keyring.current.0)
}

fn rotate(dev: &Dev, key: &str) {
    dev.run(&format!("namespace rotate {OWNER} --keep {key}")).ok();
}

fn rotate_with_a_fast_clock(dev: &Dev, key: &str) {
    dev.run_an_hour_ahead(&format!("namespace rotate {OWNER} --keep {key}")).ok();
}

#[test]
fn a_forgotten_charter_lacks_the_key_of_the_next_rotation() {
    let [forgotten, latest] = rotate_after_a_restore(rotate, rotate);
    assert!(latest > forgotten, "a generation's number gives its key");
}

/// The restore's own era passes one forgotten era, so only the clock passes these.
#[test]
fn a_forgotten_charter_of_a_second_rotation_lacks_the_key_of_the_next() {
    let twice = |dev: &Dev, key: &str| (0..2).for_each(|_| rotate(dev, key));
    let [forgotten, latest] = rotate_after_a_restore(twice, rotate);
    assert!(latest > forgotten);
}

#[test]
fn a_forgotten_charter_lacks_the_key_of_a_rotation_that_knows_of_the_restore() {
    let [forgotten, latest] = rotate_after_a_restore(rotate, |dev, key| {
        dev.run(&format!("namespace rotate {OWNER} --keep {key} --disks-restored")).ok();
    });
    assert!(latest > forgotten);
}

#[test]
fn a_forgotten_charter_from_a_fast_clock_does_not_undo_the_next_rotation() {
    let [forgotten, latest] = rotate_after_a_restore(rotate_with_a_fast_clock, rotate);
    assert!(latest > forgotten);
}

#[test]
fn a_restored_rotation_that_is_under_way_does_not_pass_for_the_new_one() {
    let dev = Dev::start("");
    let (kept, _) = issue(&dev, "kept", "writer");
    begin_rotation(&dev, &kept);
    let begun = latest(&dev).keyring.current;
    dev.run(&format!("namespace rotate {OWNER} --keep kept --disks-restored")).ok();
    let keyring = latest(&dev).keyring;
    assert_eq!((keyring.previous, keyring.is_rotating), (begun, false));
}

#[test]
fn what_was_written_while_a_restore_had_erased_the_charter_stays_readable() {
    let mut dev = Dev::start("--gateways 0");
    let (old, _) = issue(&dev, "old", "writer");
    dev.run("--config old.toml put balance 100").ok();
    with_each_disk(&mut dev, copy);
    rotate(&dev, &old);
    let forgotten = rotator(&dev).1.certificate().unwrap().clone();
    restore_all(&mut dev);
    // This is in a later era than the rotation, and under the first data key.
    dev.run("--config old.toml put balance 250").ok();
    offer(&dev, &forgotten);
    assert_eq!(dev.run("--config old.toml get balance").ok(), "250");
}

#[test]
fn a_reopening_repeats_no_erased_data_key_though_the_eras_are_ahead_of_the_clocks() {
    let mut dev = Dev::start("--gateways 0");
    let [_, (thief, _)] = ["kept", "thief"].map(|name| issue(&dev, name, "writer"));
    let owner = rotator(&dev).0;
    let ahead = Era((Now::read().wall / SECOND) as u32 + 3600);
    let charter = Charter { era: ahead, ..Charter::first(owner.namespace()) };
    let access = owner.own_access();
    let charter = Signed::new(owner.cluster(), &access.key, charter);
    offer(&dev, &EraCertificate::Charter(Box::new((access.credential.admission, charter))));
    with_each_disk(&mut dev, copy);
    let erased = [(); 3].map(|()| {
        begin_rotation(&dev, &thief);
        latest(&dev).keyring.current
    });
    with_each_disk(&mut dev, |node| {
        restore(node);
        mark(node).ok();
    });
    dev.run("cluster restore --group 0").ok();
    dev.run(&format!("namespace reopen {OWNER} --keep kept")).ok();
    let key = latest(&dev).keyring.current;
    assert!(erased.iter().all(|it| *it < key), "{key:?} is no later than {erased:?}");
}

/// A charter that is ahead stands for fast clocks the first time, and for an hour's passing the second.
#[test]
#[should_panic(expected = "an erased data key is used again")]
fn known_issue_a_rotation_in_the_second_of_an_erased_one_repeats_its_data_key() {
    let mut dev = Dev::start("--gateways 0");
    let [(kept, _), (thief, _)] = ["kept", "thief"].map(|name| issue(&dev, name, "writer"));
    let (owner, ahead) = (rotator(&dev).0, Era((Now::read().wall / SECOND) as u32 + 3600));
    let rotate_then = |dev: &Dev, member| {
        let (access, last) = (owner.own_access(), latest(dev));
        let charter = Signed::new(owner.cluster(), &access.key, Charter { era: ahead, ..last });
        offer(dev, &EraCertificate::Charter(Box::new((access.credential.admission, charter))));
        begin_rotation(dev, member);
        latest(dev).keyring.current
    };
    with_each_disk(&mut dev, copy);
    let erased = rotate_then(&dev, &thief);
    with_each_disk(&mut dev, |node| {
        restore(node);
        mark(node).ok();
    });
    dev.run("cluster restore --group 0").ok();
    dev.run(&format!("namespace reopen {OWNER} --keep kept")).ok();
    assert_ne!(rotate_then(&dev, &kept), erased, "an erased data key is used again");
}
