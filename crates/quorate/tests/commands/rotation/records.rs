//! `reopen` with a rotation record that is not the whole history.

use std::fs;
use std::os::unix::fs::symlink;
use std::time::Duration;

use quorate_client::keys::Access;
use quorate_client::rotation::Rotator;
use quorate_client::{Client, Options};
use quorate_protocol::credential::Holder;
use quorate_protocol::crypto::PublicKey;
use quorate_protocol::formats::era::MAX_LISTED;

use super::restores::{copy, mark, restore, with_each_disk};
use super::{OWNER, issue, latest};
use crate::harness::{Background, Dev, eventually, kill, run};

const FILE: &str = "cluster/client/dev.owner";

/// Starts a cluster with the credentials `kept` and `thief`, a `link` to the owner's file, and a `copy` of it.
fn start() -> Dev {
    let dev = Dev::start("--gateways 0");
    ["kept", "thief"].iter().for_each(|it| drop(issue(&dev, it, "writer")));
    dev.run("--config kept.toml put key saved").ok();
    symlink(FILE, dev.path("link")).unwrap();
    fs::copy(dev.path(FILE), dev.path("copy")).unwrap();
    dev
}

fn restore_copies(dev: &mut Dev) {
    with_each_disk(dev, |node| {
        restore(node);
        mark(node).ok();
        copy(node);
    });
    dev.run("cluster restore --group 0").ok();
}

/// Rotates with the file that `first` names, and has a restore erase a rotation with `second` that leaves out the thief.
fn erase_a_rotation([first, second]: [&str; 2]) -> Dev {
    let mut dev = start();
    dev.run(&format!("namespace rotate --owner {first} --keep kept thief")).ok();
    with_each_disk(&mut dev, copy);
    dev.run(&format!("namespace rotate --owner {second} --keep kept")).ok();
    restore_copies(&mut dev);
    dev
}

#[track_caller]
fn assert_left_out(dev: &Dev) {
    dev.run("--config thief.toml get key").fails(2, "was not given it");
    assert_eq!(dev.run("--config kept.toml get key").ok(), "saved");
}

#[test]
fn a_refused_command_writes_no_rotation_record() {
    let dev = erase_a_rotation([FILE, FILE]);
    for refused in ["rotate --keep kept", "share kept", "revoke cluster/client/dev.credential"] {
        dev.run(&format!("namespace {refused} --owner copy")).fails(3, "namespace reopen");
    }
    dev.run("namespace reopen --owner copy --keep cluster/client/dev.credential")
        .fails(2, "has been revoked");
    dev.run("namespace reopen --owner copy").fails(2, "Name the credentials to let in");
    dev.run("namespace reopen --owner copy --keep kept").ok();
    assert!(dev.path("copy.rotation").exists());
    assert_left_out(&dev);
}

#[test]
fn a_link_to_the_owners_file_shares_its_rotation_record() {
    let dev = erase_a_rotation([FILE, "link"]);
    dev.run(&format!("namespace reopen {OWNER}")).ok();
    assert_left_out(&dev);
}

/// Release 0.5.0 kept a record beside the name that it was given.
#[test]
fn a_rotation_record_beside_a_link_counts_and_is_kept_up_to_date() {
    let dev = erase_a_rotation([FILE, "copy"]);
    fs::rename(dev.path("copy.rotation"), dev.path("link.rotation")).unwrap();
    dev.run("namespace reopen --owner link").ok();
    assert_left_out(&dev);
    let records = ["link", FILE].map(|it| fs::read(dev.path(&format!("{it}.rotation"))).unwrap());
    assert_eq!(records[0], records[1]);
}

#[test]
fn a_link_that_is_pointed_at_another_copy_keeps_its_rotation_record() {
    let mut dev = start();
    with_each_disk(&mut dev, copy);
    dev.run("namespace revoke thief --owner link").ok();
    fs::remove_file(dev.path("link")).unwrap();
    symlink("copy", dev.path("link")).unwrap();
    restore_copies(&mut dev);
    dev.run("namespace reopen --owner link").ok();
    dev.run("--config thief.toml get key").fails(2, "revoked");
    assert_eq!(dev.run("--config kept.toml get key").ok(), "saved");
}

#[test]
fn a_revocation_that_is_killed_leaves_its_record_up_to_date() {
    let mut dev = start();
    dev.run(&format!("namespace rotate {OWNER} --keep kept thief")).ok();
    let (thief, silent) =
        (Access::load(&dev.path("thief")).unwrap().key.public(), dev.node("node-3"));
    kill(silent.pid);
    let mut revoke = dev.command(&format!("namespace revoke thief {OWNER}"));
    let revoke = Background::start(&mut revoke, &dev.path("revoke.log"));
    eventually("the servers have its charter", || latest(&dev).has_revoked(&thief));
    revoke.kill();
    with_each_disk(&mut dev, |_| {});
    dev.run("cluster restore --group 0").ok();
    dev.run(&format!("namespace reopen {OWNER}")).ok();
    dev.run("--config thief.toml get key").fails(2, "revoked");
    assert_eq!(dev.run("--config kept.toml get key").ok(), "saved");
}

#[test]
fn a_reopening_is_recorded_before_it_takes_effect() {
    let mut dev = start();
    let owner = super::rotator(&dev).0;
    with_each_disk(&mut dev, copy);
    restore_copies(&mut dev);
    let map = Client::open(dev.manifest().client_config).unwrap().map();
    let options = Options { timeout: Duration::from_secs(60), ..Options::default() };
    let mut rotator = Rotator::open(&owner, map, options, None).unwrap();
    let (dir, (told, codes)) = (dev.dir().to_owned(), std::sync::mpsc::channel());
    rotator.record_with(move |_| _ = told.send(run(&dir, "--config kept.toml get key").code));
    rotator.reopen(None).unwrap();
    assert_ne!(codes.recv().unwrap(), 0, "the namespace was open before the first record");
    assert_eq!(dev.run("--config kept.toml get key").ok(), "saved");
}

#[test]
#[should_panic(expected = "the revocation is forgotten")]
fn known_issue_an_unfinished_revocation_is_forgotten_if_the_link_moves_without_the_list() {
    let mut dev = start();
    with_each_disk(&mut dev, copy);
    restore_copies(&mut dev);
    dev.run("namespace revoke thief --owner link").fails(3, "namespace reopen");
    fs::remove_file(dev.path("link")).unwrap();
    symlink("copy", dev.path("link")).unwrap();
    restore_copies(&mut dev);
    dev.run("namespace reopen --owner link --keep-all").ok();
    assert_ne!(dev.run("--config thief.toml get key").code, 0, "the revocation is forgotten");
}

#[test]
fn reopening_with_no_record_advises_keeping_all_only_if_nobody_was_revoked() {
    let dev = start();
    dev.run("cluster restore --group 0").ok();
    dev.run("namespace reopen --owner copy").fails(2, "never revoked, rotated or reopened");
}

#[test]
fn a_rotation_record_that_the_servers_show_to_be_out_of_date_lets_nobody_in() {
    let mut dev = start();
    dev.run("namespace rotate --owner copy --keep kept thief").ok();
    dev.run(&format!("namespace rotate {OWNER} --keep kept thief")).ok();
    with_each_disk(&mut dev, copy);
    dev.run(&format!("namespace rotate {OWNER} --keep kept")).ok();
    restore_copies(&mut dev);
    for _ in 0..2 {
        dev.run("namespace reopen --owner copy").fails(2, "out of date");
    }
    dev.run(&format!("namespace reopen {OWNER}")).ok();
    dev.run("namespace reopen --owner copy").ok();
    assert_left_out(&dev);
}

#[test]
fn reopening_lists_a_revocation_that_only_the_servers_have() {
    let mut dev = start();
    with_each_disk(&mut dev, copy);
    restore_copies(&mut dev);
    dev.run("namespace revoke thief --owner copy").fails(3, "namespace reopen");
    dev.run(&format!("namespace reopen {OWNER} --keep-all")).ok();
    restore_copies(&mut dev);
    dev.run(&format!("namespace reopen {OWNER}")).ok();
    dev.run("--config thief.toml get key").fails(2, "revoked");
}

#[test]
fn reopening_lists_a_failed_revocation_that_a_second_restore_has_erased() {
    let mut dev = start();
    with_each_disk(&mut dev, copy);
    restore_copies(&mut dev);
    dev.run(&format!("namespace revoke thief {OWNER}")).fails(3, "namespace reopen");
    restore_copies(&mut dev);
    dev.run(&format!("namespace reopen {OWNER} --keep-all")).ok();
    dev.run("--config thief.toml get key").fails(2, "revoked");
}

#[test]
fn more_revocations_than_a_charter_lists_do_not_keep_a_namespace_closed() {
    let dev = start();
    let namespace = latest(&dev).namespace;
    let line = |number: usize| {
        let mut key = PublicKey([9; 32]);
        key.0[..size_of::<usize>()].copy_from_slice(&number.to_le_bytes());
        quorate_files::public_line("revoked", &Holder { namespace, key })
    };
    fs::write(dev.path("copy.issued"), String::from_iter((0..=MAX_LISTED).map(line))).unwrap();
    dev.run("cluster restore --group 0").ok();
    dev.run("namespace reopen --owner copy --keep-all").fails(2, "again with --keep");
    dev.run("namespace reopen --owner copy --keep kept").ok();
    assert_left_out(&dev);
}

#[test]
#[should_panic(expected = "the thief is still in")]
fn known_issue_another_command_forgets_an_erased_rotation_once_an_outdated_copy_has_reopened() {
    let dev = erase_a_rotation(["copy", FILE]);
    dev.run("namespace reopen --owner copy").ok();
    dev.run(&format!("namespace share kept {OWNER}")).ok();
    dev.run(&format!("namespace reopen {OWNER}")).ok();
    assert_ne!(dev.run("--config thief.toml get key").code, 0, "the thief is still in");
}
