//! Deleted and expired keys leave the servers, and stay gone.

use std::fs;
use std::time::Duration;

use quorate::dev::NodeEntry;
use quorate_client::Client;

use crate::harness::{Background, Dev, empty, eventually};
use crate::rotation::restores::{copy, restore};

pub const SHORT_GRACE: &str = "--replica-tuning grace_seconds=1";
const KEYS: usize = 40;

pub fn start() -> (Dev, Client) {
    let dev = Dev::start(&format!("--gateways 0 {SHORT_GRACE}"));
    let client = Client::open(dev.manifest().client_config).unwrap();
    (dev, client.with_timeout(Duration::from_secs(60)))
}

fn names() -> impl Iterator<Item = String> {
    (0..KEYS).map(|key| format!("key{key}"))
}

fn put_all(client: &Client) {
    names().for_each(|name| drop(client.put(name, "value").wait().unwrap()));
}

/// Waits until the servers hold four copies of so many records.
pub fn await_records(dev: &Dev, count: usize) {
    eventually("the dead keys are dropped", || {
        let report = dev.run("status --json").json();
        let each = report["nodes"].as_array().unwrap().iter().map(|it| it["records"].as_u64());
        each.sum::<Option<u64>>() == Some(4 * count as u64)
    });
}

fn drop_every_other(dev: &Dev, client: &Client) {
    names().step_by(2).for_each(|name| drop(client.delete(name).wait().unwrap()));
    await_records(dev, KEYS / 2);
}

#[track_caller]
fn assert_every_other_is_left(dev: &Dev) {
    let client = Client::open(dev.manifest().client_config).unwrap();
    let client = client.with_timeout(Duration::from_secs(60));
    let found = names().filter(|name| client.get(name).wait().unwrap().is_some());
    assert_eq!(Vec::from_iter(found), Vec::from_iter(names().skip(1).step_by(2)));
}

/// Does something to each disk while the cluster is stopped.
pub fn with_disks(dev: &mut Dev, act: impl Fn(usize, &NodeEntry)) {
    dev.stop();
    dev.manifest().nodes.iter().enumerate().for_each(|(place, node)| act(place, node));
    dev.resume(SHORT_GRACE);
}

pub fn restore_all(dev: &mut Dev) {
    with_disks(dev, |_, node| {
        restore(node);
        empty(&node.runtime_dir);
    });
    eventually("the restore ends", || dev.run("cluster restore --group 0").code == 0);
    dev.reopen();
}

#[test]
fn expired_values_that_nobody_reads_give_their_quota_back() {
    let (dev, client) = start();
    let namespace = dev.run("put kept 1 --json").json()["certificate"]["namespace"].clone();
    for name in names() {
        let put = client.put_expiring(name, vec![0; 4096], Duration::from_secs(1));
        futures_executor::block_on(put).unwrap();
    }
    dev.run(&format!("namespace quota {} 64KiB", namespace.as_str().unwrap())).ok();
    await_records(&dev, 1);
    eventually("there is room", || dev.run("put more 1").code == 0);
    assert_eq!(dev.run("list").ok().lines().count(), 2);
}

#[test]
fn an_audit_blames_nobody_for_a_dropped_key() {
    let (dev, writer) = start();
    writer.get("kept").wait().unwrap();
    let config = dev.manifest().client_config;
    let settings = fs::read_to_string(&config).unwrap();
    fs::write(&config, format!("certificate_log = 'certificates.log'\n{settings}")).unwrap();
    ["put kept 1", "put gone 1", "del gone"].iter().for_each(|it| drop(dev.run(it).ok()));
    await_records(&dev, 1);
    let audit = dev.run("audit --json");
    audit.ok();
    let rows = audit.json();
    assert!(rows.as_array().unwrap().iter().any(|row| row["kept"].as_u64() > Some(0)), "{rows}");
}

#[test]
fn a_shard_that_finds_the_others_copies_too_old_says_so() {
    let (dev, client) = start();
    put_all(&client);
    let shard = |number| dev.run(&format!("backup b --recipient key.pub --shard {number}/2"));
    dev.run("backup-key key").ok();
    shard(1).ok();
    drop_every_other(&dev, &client);
    shard(2).fails(2, "run each of them again");
}

/// As in etcd's issue 18089, the deletes that the second backup must show have left no trace.
#[test]
fn an_incremental_backup_lacks_the_keys_that_were_dropped_since_its_base() {
    let (dev, client) = start();
    put_all(&client);
    dev.run("backup-key key").ok();
    dev.run("backup first --recipient key.pub").ok();
    drop_every_other(&dev, &client);
    let second = dev.run("backup second --base first --recipient key.pub");
    assert!(second.stderr.contains("Comparing every key"), "{}", second.stderr);
    second.ok();
    put_all(&client);
    dev.run("restore second --identity key --overwrite").ok();
    assert_every_other_is_left(&dev);
}

#[test]
fn disks_from_before_a_drop_bring_their_keys_back_and_drop_again() {
    let (mut dev, client) = start();
    put_all(&client);
    with_disks(&mut dev, |_, node| copy(node));
    drop_every_other(&dev, &client);
    restore_all(&mut dev);
    assert!(names().all(|name| client.get(name).wait().unwrap().is_some()));
    drop_every_other(&dev, &client);
    assert_every_other_is_left(&dev);
}

#[test]
fn copies_from_both_sides_of_a_drop_bring_no_key_back() {
    let (mut dev, client) = start();
    put_all(&client);
    with_disks(&mut dev, |place, node| {
        if place < 2 {
            copy(node)
        }
    });
    drop_every_other(&dev, &client);
    with_disks(&mut dev, |place, node| {
        if place >= 2 {
            copy(node)
        }
    });
    restore_all(&mut dev);
    assert_every_other_is_left(&dev);
}

/// Repeats a salvage until the servers wait for a verdict on the word of `witness`.
fn assert_awaits_verdict(dev: &Dev, salvage: &str, witness: &NodeEntry) {
    eventually("it asks", || {
        dev.run(salvage);
        let status = dev.run("cluster status --strict");
        assert_ne!(status.code, 0, "it did not ask");
        String::from_utf8_lossy(&status.stdout).contains(&format!("--trust {}`", witness.name))
    });
}

fn salvage_until_healthy(dev: &Dev, salvage: &str) {
    eventually("it is salvaged", || {
        dev.run(salvage);
        dev.run("cluster status --strict").code == 0
    });
    dev.reopen();
}

/// Node 0 is on a copy from before every other key was dropped, node 3 is intact, and the rest are empty.
fn salvage_beside_an_old_copy() -> (Dev, Vec<NodeEntry>, Vec<Background>) {
    let (mut dev, client) = start();
    put_all(&client);
    with_disks(&mut dev, |_, node| copy(node));
    drop_every_other(&dev, &client);
    dev.stop();
    let nodes = dev.manifest().nodes;
    restore(&nodes[0]);
    nodes[1..3].iter().for_each(|node| empty(&node.data_dir));
    let running = Vec::from_iter(nodes.iter().map(|node| dev.restart(node)));
    dev.run("salvage --group 0").fails(2, "deleted");
    assert_awaits_verdict(&dev, "salvage --group 0 --accept-loss", &nodes[3]);
    (dev, nodes, running)
}

#[test]
fn a_salvage_asks_before_it_takes_dropped_keys_from_an_old_copy() {
    let (dev, nodes, mut running) = salvage_beside_an_old_copy();
    drop(running.remove(0));
    empty(&nodes[0].data_dir);
    running.push(dev.restart(&nodes[0]));
    salvage_until_healthy(&dev, "salvage --group 0 --accept-loss");
    assert_every_other_is_left(&dev);
}

#[test]
fn a_salvage_forgets_the_keys_that_a_trusted_server_has_dropped() {
    let (dev, nodes, _running) = salvage_beside_an_old_copy();
    let salvage = format!("salvage --group 0 --accept-loss --trust {}", nodes[3].name);
    salvage_until_healthy(&dev, &salvage);
    assert_every_other_is_left(&dev);
}

#[test]
fn a_salvage_asks_again_once_its_witness_is_down_and_declared() {
    let (dev, nodes, mut running) = salvage_beside_an_old_copy();
    drop(running.pop());
    dev.run(&format!("declare --group 0 --faulty {}", nodes[3].name)).ok();
    let have_merged = || nodes[..3].iter().all(|it| dev.status_of(&it.name)["state"] == "voting");
    eventually("it asks", || {
        assert!(!have_merged(), "it did not ask");
        let advice = dev.status_of(&nodes[1].name)["advice"].to_string();
        advice.contains(&format!("only {} may know", nodes[3].name))
    });
    dev.run("salvage --group 0 --accept-loss --accept-deleted-keys").ok();
    eventually("they have merged", have_merged);
}

/// Salvages a group that has dropped every other key and `lost` some disks, beside its restored old owners.
fn salvage_beside_leftovers(lost: usize, is_kept: fn(usize) -> bool) {
    let (mut dev, client) = start();
    put_all(&client);
    with_disks(&mut dev, |_, node| copy(node));
    dev.run("dev grow --dir cluster").ok();
    drop_every_other(&dev, &client);
    let map = client.map();
    let has_moved = |name: &String| map.layout.group_of(&client.id(name)) == 1;
    dev.stop();
    let (old, new): (Vec<_>, Vec<_>) =
        dev.manifest().nodes.into_iter().partition(|node| node.group == 0);
    for node in &old {
        restore(node);
        empty(&node.runtime_dir);
    }
    new[..lost].iter().for_each(|node| empty(&node.data_dir));
    let _running = Vec::from_iter(old.iter().chain(&new).map(|node| dev.restart(node)));
    let mut salvage = "salvage --group 1 --accept-loss".to_owned();
    if is_kept(0) {
        assert_awaits_verdict(&dev, &salvage, &new[3]);
        salvage += " --accept-deleted-keys";
    }
    salvage_until_healthy(&dev, &salvage);
    for (place, name) in names().enumerate().filter(|(_, name)| has_moved(name)) {
        assert_eq!(client.get(&name).wait().unwrap().is_some(), is_kept(place), "{name}");
    }
}

#[test]
fn a_salvage_takes_no_dropped_key_from_restored_old_owners() {
    salvage_beside_leftovers(2, |place| place % 2 == 1);
}

#[test]
fn a_salvage_beside_two_intact_members_waits_for_no_silent_old_owner() {
    let (mut dev, client) = start();
    put_all(&client);
    dev.run("dev grow --dir cluster").ok();
    // While a quorum of the old owners has leftovers, nobody would wait for the last.
    await_records(&dev, KEYS);
    dev.stop();
    let (old, new): (Vec<_>, Vec<_>) =
        dev.manifest().nodes.into_iter().partition(|node| node.group == 0);
    new[..2].iter().for_each(|node| empty(&node.data_dir));
    let _running = Vec::from_iter(old[1..].iter().chain(&new).map(|node| dev.restart(node)));
    eventually("it is salvaged", || {
        dev.run("salvage --group 1 --accept-loss");
        new.iter().all(|node| dev.status_of(&node.name)["state"] == "voting")
    });
}

/// A lone survivor that has dropped a key answers just as a liar that hides it.
#[test]
fn a_salvage_gives_up_no_leftovers_on_one_members_word() {
    salvage_beside_leftovers(3, |_| true);
}

#[test]
fn a_backup_that_follows_copies_every_key_again_after_a_restore_of_the_disks() {
    let mut dev = Dev::start("--gateways 0");
    let run = |dev: &Dev, line: &str| dev.run(line).ok();
    ["backup-key key", "put kept 1"].iter().for_each(|line| _ = run(&dev, line));
    dev.stop();
    dev.manifest().nodes.iter().for_each(copy);
    dev.resume("");
    ["put erased 1", "backup b --recipient key.pub"].iter().for_each(|line| _ = run(&dev, line));
    let check = |dev: &Dev| dev.run("check-backup b --identity key --json").json();
    let before = check(&dev)["points"][0]["time"].as_str().unwrap().to_owned();
    // The grace stays long, so that only the restore can end the chain.
    dev.stop();
    for node in dev.manifest().nodes {
        restore(&node);
        empty(&node.runtime_dir);
    }
    dev.resume("");
    eventually("the restore ends", || dev.run("cluster restore --group 0").code == 0);
    let mut follow = dev.command("backup b --recipient key.pub --follow --every 1s");
    let _backup = Background::start(&mut follow, &dev.path("log"));
    eventually("it waits for the owner", || {
        fs::read_to_string(dev.path("log")).unwrap().contains("reopen")
    });
    dev.reopen();

    eventually("it has another point", || check(&dev)["points"][1].is_object());
    assert_eq!(check(&dev)["keys"], 1);
    assert_eq!(
        dev.run(&format!("check-backup b --identity key --json --at {before}")).json()["keys"],
        2
    );
}
