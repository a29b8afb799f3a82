//! Disks that are restored from before the end of a rotation, as after a disaster.

use std::fs;
use std::process::Command;

use quorate::dev::NodeEntry;
use quorate_client::keys::Access;
use quorate_client::{Change, Client};
use rustix::process::Signal;

use super::{OWNER, issue, open, rotator};
use crate::harness::{Background, Dev, empty, eventually, kill, signal};

const KEEP: &str = "--keep kept cluster/client/dev.credential";
const CAUSE: &str = "restored from before";

fn fill(client: &Client, count: usize) -> Vec<String> {
    let names: Vec<String> = (0..count).map(|index| format!("key{index}")).collect();
    let puts: Vec<_> = names.iter().map(|name| client.put(name, name)).collect();
    puts.into_iter().for_each(|put| drop(put.wait().unwrap()));
    names
}

/// How many of the keys fail for the restore. Every other one must have its value.
#[track_caller]
fn unreadable(client: &Client, names: &[String]) -> usize {
    let fails = |(name, read): &(&String, Result<Option<Vec<u8>>, _>)| match read {
        Ok(value) => {
            assert_eq!(value.as_deref(), Some(name.as_bytes()));
            false
        }
        Err(error) => {
            assert!(quorate_client::Error::to_string(error).contains(CAUSE), "{error}");
            true
        }
    };
    names.iter().zip(client.multi_get(names).wait()).filter(fails).count()
}

/// Stops the cluster, does something to each server's disk, and starts it as after a reboot.
pub(super) fn with_each_disk(dev: &mut Dev, act: impl Fn(&NodeEntry)) {
    dev.stop();
    for node in dev.manifest().nodes {
        act(&node);
        empty(&node.runtime_dir);
    }
    dev.resume("");
}

pub(super) fn copy(node: &NodeEntry) {
    let copy = node.data_dir.with_added_extension("copy");
    assert!(Command::new("cp").arg("-a").arg(&node.data_dir).arg(copy).status().unwrap().success());
}

pub(super) fn restore(node: &NodeEntry) {
    fs::remove_dir_all(&node.data_dir).unwrap();
    fs::rename(node.data_dir.with_added_extension("copy"), &node.data_dir).unwrap();
}

/// Runs a write that the first three servers store, and takes it back by restoring every disk. The
/// disks that have it are set aside.
pub(super) fn take_back(dev: &mut Dev, write: &str) {
    with_each_disk(dev, copy);
    kill(dev.manifest().nodes[3].pid);
    dev.run(write).ok();
    with_each_disk(dev, |node| {
        fs::rename(&node.data_dir, node.data_dir.with_added_extension("later")).unwrap();
        fs::create_dir(&node.data_dir).unwrap();
        restore(node);
    });
    // Now no incarnation that those disks know is news.
    with_each_disk(dev, |_| {});
}

/// Reboots a server after `change`, and waits until it votes.
fn reboot(dev: &Dev, node: &NodeEntry, change: impl FnOnce()) -> Background {
    kill(node.pid);
    change();
    empty(&node.runtime_dir);
    let server = dev.restart(node);
    eventually("the server votes", || dev.status_of(&node.name)["state"] == "voting");
    server
}

/// Starts a server on the disk that [`take_back`] set aside.
pub(super) fn bring_back(dev: &Dev, node: &NodeEntry) -> Background {
    reboot(dev, node, || {
        fs::remove_dir_all(&node.data_dir).unwrap();
        fs::rename(node.data_dir.with_added_extension("later"), &node.data_dir).unwrap();
    })
}

#[test]
fn disks_from_before_a_rotation_lose_no_key() {
    let mut dev = Dev::start("");
    let ((_, gateway), (_, dropped)) =
        (issue(&dev, "kept", "writer"), issue(&dev, "old", "writer"));
    dev.run(&format!("namespace rotate {OWNER} {KEEP} old")).ok();
    let names = fill(&dropped, 50);
    drop(dropped);
    with_each_disk(&mut dev, copy);
    for _ in 0..2 {
        dev.run(&format!("namespace rotate {OWNER} {KEEP}")).ok();
    }
    assert_eq!(unreadable(&gateway, &names), 0);
    drop(gateway);

    with_each_disk(&mut dev, restore);
    dev.run("--config kept.toml put since saved").ok();
    dev.run(&format!("namespace share kept {OWNER}")).ok();
    let client = Client::open(dev.path("kept.toml")).unwrap();
    assert_eq!(unreadable(&client, &names), names.len());
    let update = client.update("key0", |_| Change::Set("from nothing".into())).wait();
    assert!(update.unwrap_err().to_string().contains(CAUSE));
    dev.run("--config kept.toml get since").fails(2, CAUSE);
    dev.run("--config kept.toml export all.jsonl").fails(2, CAUSE);
    dev.run("backup-key key").ok();
    dev.run("--config kept.toml backup copy --recipient key.pub --skip-unreadable").fails(2, CAUSE);
    assert_eq!(client.get("never written").wait(), Ok(None));
    client.put("later", "saved too").wait().unwrap();

    // A new member must get the old records, though it knows that the rotations were completed.
    for node in dev.manifest().nodes.iter().take(3) {
        dev.run(&format!("dev replace {} --dir cluster", node.name)).ok();
    }
    let rotate = |answer: &str| dev.run(&format!("namespace rotate {OWNER} {KEEP} {answer}"));
    rotate("").fails(2, "--disks-restored");
    rotate("--disks-restored --disks-not-restored").fails(2, "cannot be used with");
    assert_eq!(unreadable(&client, &names), names.len());
    rotate("--disks-restored").ok();
    assert_eq!(unreadable(&client, &names), 0);
    assert_eq!(dev.run("--config kept.toml get since").ok(), "saved");
    assert_eq!(dev.run("--config kept.toml get later").ok(), "saved too");
}

#[test]
fn a_group_that_is_restored_alone_loses_no_key_even_where_its_slots_move() {
    let mut dev = Dev::start("--groups 2");
    let (_, gateway) = issue(&dev, "kept", "writer");
    let names = fill(&gateway, 100);
    with_each_disk(&mut dev, copy);
    dev.run(&format!("namespace rotate {OWNER} {KEEP}")).ok();
    assert_eq!(unreadable(&gateway, &names), 0);

    with_each_disk(&mut dev, |node| {
        if node.group == 0 {
            restore(node);
        }
    });
    let affected = unreadable(&gateway, &names);
    assert!((20..80).contains(&affected), "{affected}");
    dev.run("dev grow --dir cluster").ok();
    assert_eq!(unreadable(&gateway, &names), affected);

    dev.run(&format!("namespace rotate {OWNER} --disks-restored")).ok();
    assert_eq!(unreadable(&gateway, &names), 0);
}

#[test]
fn a_rotation_does_not_resume_past_what_a_restore_undid() {
    let mut dev = Dev::start("");
    let ((_, gateway), (_, dropped)) =
        (issue(&dev, "kept", "writer"), issue(&dev, "old", "reader"));
    let names = fill(&gateway, 20_000);
    with_each_disk(&mut dev, copy);
    let line = format!("namespace rotate {OWNER} {KEEP}");
    let mut running = Background::start(&mut dev.command(&line), &dev.path("rotate.log"));
    // A credential that was left out can read only the keys that have not been carried.
    let carried = || dropped.multi_get(&names[..30]).wait().into_iter().filter(Result::is_err);
    eventually("a third of the keys are carried", || carried().count() >= 10);

    // The command lives through the outage, and is run again if it gives up.
    signal(running.0.id(), Signal::STOP);
    with_each_disk(&mut dev, restore);
    signal(running.0.id(), Signal::CONT);
    if !running.0.wait().unwrap().success() {
        dev.run(&line).ok();
    }
    assert_eq!(unreadable(&gateway, &names), 0);
}

#[test]
fn a_rotation_that_outlives_a_restore_overwrites_no_later_write() {
    let mut dev = Dev::start("");
    let ((_, gateway), (_, dropped)) =
        (issue(&dev, "kept", "writer"), issue(&dev, "old", "reader"));
    let names = fill(&gateway, 10_000);
    drop(gateway);
    with_each_disk(&mut dev, copy);
    let line = format!("namespace rotate {OWNER} {KEEP}");
    let mut running = Background::start(&mut dev.command(&line), &dev.path("rotate.log"));
    let carried = || dropped.multi_get(&names[..30]).wait().into_iter().filter(Result::is_err);
    eventually("a third of the keys are carried", || carried().count() >= 10);
    signal(running.0.id(), Signal::STOP);
    drop(dropped);

    // No running client knows of the rotation, so these writes are in the old generation.
    with_each_disk(&mut dev, restore);
    let client = Client::open(dev.path("kept.toml")).unwrap();
    let puts: Vec<_> = names.iter().map(|name| client.put(name, "later")).collect();
    puts.into_iter().for_each(|put| drop(put.wait().unwrap()));

    signal(running.0.id(), Signal::CONT);
    if !running.0.wait().unwrap().success() {
        dev.run(&line).ok();
    }
    let values = client.multi_get(&names).wait().into_iter().map(Result::unwrap);
    assert_eq!(values.filter(|value| value.as_deref() != Some(b"later")).count(), 0);
}

/// Each server in turn gets a checkpoint from peers that never had the key.
#[test]
fn the_owner_repairs_a_restore_that_the_checkpoints_deny() {
    let mut dev = Dev::start("");
    issue(&dev, "kept", "writer");
    take_back(&mut dev, "--config kept.toml put key saved");
    dev.run(&format!("namespace rotate {OWNER} {KEEP}")).ok();
    let nodes = dev.manifest().nodes;
    let _servers = Vec::from_iter(nodes.iter().map(|node| bring_back(&dev, node)));

    dev.run(&format!("namespace rotate {OWNER} --disks-restored")).ok();
    assert_eq!(dev.run("--config kept.toml get key").ok(), "saved");
}

#[test]
fn the_owners_word_discards_no_record_that_a_quorum_holds() {
    let mut dev = Dev::start("");
    let (_, gateway) = issue(&dev, "kept", "writer");
    let names = fill(&gateway, 10);
    with_each_disk(&mut dev, copy);
    dev.run(&format!("namespace rotate {OWNER} {KEEP}")).ok();
    with_each_disk(&mut dev, restore);

    dev.run(&format!("namespace rotate {OWNER} --disks-not-restored")).fails(2, "last copy");
    dev.run(&format!("namespace rotate {OWNER} --disks-restored")).ok();
    assert_eq!(unreadable(&gateway, &names), 0);
}

/// No server has the checkpoint, and two have a record that was never saved.
#[test]
fn the_owner_can_say_that_no_disks_were_restored() {
    let mut dev = Dev::start("");
    let [(key, _), _] = ["kept", "old"].map(|name| issue(&dev, name, "writer"));
    take_back(&mut dev, "--config old.toml put stolen stolen");
    let (owner, mut rotator) = rotator(&dev);
    let monitor = Access::load(&dev.path("cluster/client/dev.credential")).unwrap().key.public();
    let begun = owner.begin_rotation(None, &[key.parse().unwrap(), monitor]).unwrap();
    rotator.deliver(&owner.complete_rotation(&begun).unwrap()).unwrap();
    let nodes = dev.manifest().nodes;
    // A server takes a closed generation's records only while it merges.
    let _holders = [bring_back(&dev, &nodes[0]), reboot(&dev, &nodes[1], || {})];

    let gateway = open(&dev, "kept");
    dev.run(&format!("namespace rotate {OWNER}")).fails(2, "--disks-not-restored");
    assert_eq!(unreadable(&gateway, &["stolen".into()]), 1);
    let names = fill(&gateway, 10);
    assert!(
        dev.run(&format!("namespace rotate {OWNER} --disks-not-restored")).ok().contains("stands")
    );
    assert_eq!(gateway.get("stolen").wait(), Ok(None));
    assert_eq!(unreadable(&gateway, &names), 0);
    dev.run(&format!("namespace rotate {OWNER}")).fails(2, "no rotation is under way");
}
