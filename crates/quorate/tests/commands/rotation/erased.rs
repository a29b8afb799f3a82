//! Repeating the revocations and rotations that a restore has erased.

use std::fs;

use super::restores::{copy, restore_all, with_each_disk};
use super::{OWNER, generation, issue, latest, open};
use crate::harness::Dev;

const SECOND: &str = "--owner second.owner";

/// Copies the owner's file and the disks after the commands `before`, and has a restore undo the command `erased`.
fn erase(before: &[&str], erased: &str) -> Dev {
    let mut dev = Dev::start("--gateways 0");
    ["kept", "thief"].iter().for_each(|it| drop(issue(&dev, it, "writer")));
    dev.run("--config kept.toml put key saved").ok();
    before.iter().for_each(|line| drop(dev.run(&format!("namespace {line} {OWNER}")).ok()));
    fs::copy(dev.path("cluster/client/dev.owner"), dev.path("second.owner")).unwrap();
    with_each_disk(&mut dev, copy);
    dev.run(&format!("namespace {erased} {OWNER}")).ok();
    restore_all(&mut dev);
    dev
}

fn mend(dev: &Dev) {
    dev.run(&format!("namespace reopen {OWNER}")).ok();
}

#[test]
fn no_command_voids_what_was_signed_since_the_restore() {
    for (erased, repeat) in [("revoke thief", "reopen"), ("rotate --keep kept", "share kept")] {
        let dev = erase(&[], erased);
        dev.run("--config thief.toml put key between").ok();
        let era = open(&dev, "kept").last_recovery().unwrap().unwrap();
        let thief = quorate_client::keys::Access::load(&dev.path("thief")).unwrap().key.public();
        dev.run(&format!("namespace {repeat} {OWNER}")).ok();
        let charter = latest(&dev);
        assert!(charter.allows(&thief, era), "{repeat} voided the thief after the fact");
        assert!(!charter.allows(&thief, charter.era));
        assert_eq!(dev.run("--config kept.toml get key").ok(), "between");
    }
}

#[test]
fn a_revocation_is_repeated_though_another_copy_has_left_the_thief_out() {
    let dev = erase(&[], "revoke thief");
    dev.run(&format!("namespace rotate {SECOND} --keep kept")).ok();
    mend(&dev);
    dev.run(&format!("namespace rotate {SECOND} --keep kept thief")).fails(2, "has been revoked");
}

#[test]
fn an_erased_rotation_is_repeated_though_a_copy_with_no_record_has_reopened_and_rotated() {
    let dev = erase(&["rotate --keep kept thief"], "rotate --keep kept");
    dev.run("--config thief.toml get key").ok();
    mend(&dev);
    dev.run("--config thief.toml get key").fails(2, "was not given it");
    assert_eq!(dev.run("--config kept.toml get key").ok(), "saved");
}

#[test]
fn a_data_key_that_another_copy_shared_with_the_thief_is_replaced() {
    let dev = erase(&["rotate --keep kept"], "revoke thief");
    dev.run(&format!("namespace share thief {SECOND}")).ok();
    let stolen = generation(&dev);
    mend(&dev);
    assert!(generation(&dev) > stolen, "the thief has the current data key");
    dev.run("--config thief.toml get key").fails(2, "revoked");
    assert_eq!(dev.run("--config kept.toml get key").ok(), "saved");
}

#[test]
fn the_list_of_credentials_repeats_a_revocation_whose_record_is_lost() {
    let dev = erase(&[], "revoke thief");
    fs::remove_file(dev.path("cluster/client/dev.owner.rotation")).unwrap();
    let line = format!("namespace reopen {OWNER} --keep kept");
    dev.run(&format!("{line} thief")).fails(2, "has been revoked");
    dev.run(&line).ok();
    dev.run(&format!("namespace share thief {SECOND}")).fails(2, "has been revoked");
}
