//! A change whose keys stop fitting in the group that gains them.

use quorate_client::ClientConfig;
use quorate_client::admin::Admin;
use rustix::process::Signal;

use super::*;
use crate::changes::{Vault, edit};
use crate::harness::{empty, freeze, kill, signal};

const CONFIG: &str = "cluster/client/client.toml";
/// Each has room for 848 keys.
const SMALL_GROUPS: &str = "--groups 2 --gateways 0 --replica-tuning memory_bytes=100000";

/// Returns its servers' processes.
fn unlist_second_group(dev: &Dev) -> Vec<u32> {
    let second = Vec::from_iter(dev.manifest().nodes.into_iter().filter(|node| node.group == 1));
    edit(dev, |servers| servers.retain(|server| second.iter().all(|old| old.name != server.name)));
    second.iter().map(|node| node.pid).collect()
}

/// Begins to remove the second of two groups, whose keys fit in the first.
fn begin_removal() -> (Dev, Client, Vault) {
    let dev = Dev::start(SMALL_GROUPS);
    let client = open(&dev, CONFIG);
    put(&client, 0..100);
    let vault = Vault::take_key(&dev);
    unlist_second_group(&dev);
    dev.run("cluster apply").exits(5);
    vault.sign();
    dev.run("cluster apply").exits(5);
    (dev, client, vault)
}

/// Those that are refused are left out.
fn put(client: &Client, keys: Range<usize>) {
    for some in Vec::from_iter(keys).chunks(50) {
        let puts = Vec::from_iter(some.iter().map(|key| client.put(key.to_string(), "1")));
        puts.into_iter().for_each(|put| _ = put.wait());
    }
}

fn outgrow(dev: &Dev, client: &Client) {
    put(client, 100..1400);
    await_lack_of_room(dev, client);
}

fn await_lack_of_room(dev: &Dev, client: &Client) {
    let access = ClientConfig::load(&dev.path(CONFIG)).unwrap().access().unwrap();
    let mut admin = Admin::as_client(client.map(), &access).unwrap();
    eventually("the first group lacks room", || {
        let statuses = admin.statuses(Duration::from_secs(30)).into_values().flatten();
        statuses.filter(|it| it.lacks_room && !it.copied).count() == 4
    });
}

fn expect_no_switch(dev: &Dev, client: &Client) {
    for flags in ["", "--skip-copy"] {
        let ran = dev.run(&format!("cluster apply --timeout 1ms {flags}"));
        ran.fails(3, "has no room for the keys that it gains; give it more");
    }
    assert_eq!(dev.status_of("node-0")["epoch"], 2);
    (0..100).for_each(|key| assert!(client.get(key.to_string()).wait().unwrap().is_some()));
}

#[test]
fn a_change_whose_copy_has_stopped_fitting_waits_and_can_be_abandoned() {
    let (dev, client, vault) = begin_removal();
    vault.return_key();
    outgrow(&dev, &client);
    expect_no_switch(&dev, &client);
    dev.run("cluster abandon").ok();
}

#[test]
fn a_switch_that_was_signed_offline_is_not_delivered_once_the_copy_has_stopped_fitting() {
    let (dev, client, vault) = begin_removal();
    vault.sign();
    outgrow(&dev, &client);
    expect_no_switch(&dev, &client);
}

#[test]
fn a_member_that_loses_its_disk_while_a_copy_waits_for_room_rebuilds() {
    let (dev, client, _vault) = begin_removal();
    outgrow(&dev, &client);
    let node = dev.manifest().nodes.into_iter().find(|node| node.group == 0).unwrap();
    kill(node.pid);
    empty(&node.data_dir);
    fs::write(&node.log, "").unwrap();
    let _replica = dev.restart(&node);
    eventually("it votes", || fs::read_to_string(&node.log).unwrap().contains("condition=Voting"));
}

#[test]
#[should_panic(expected = "the switch has been signed")]
fn known_issue_a_change_that_no_longer_fits_cannot_be_abandoned_once_its_switch_is_signed() {
    let (dev, client, vault) = begin_removal();
    vault.sign();
    outgrow(&dev, &client);
    dev.run("cluster abandon").exits(5);
}

#[test]
#[should_panic(expected = "a moved key can't be read")]
fn known_issue_a_skipped_copy_that_does_not_fit_stops_the_moved_keys() {
    let dev = Dev::start(SMALL_GROUPS);
    let client = open(&dev, CONFIG);
    put(&client, 0..1400);
    // Nothing is copied before the switch.
    let leavers = unlist_second_group(&dev);
    leavers.iter().copied().for_each(freeze);
    eventually("it switches", || {
        dev.run("cluster apply --skip-copy --assume-newest --timeout 1ms");
        dev.path("cluster/operator/maps/000003.map").exists()
    });
    leavers.iter().for_each(|pid| signal(*pid, Signal::CONT));
    await_lack_of_room(&dev, &client);
    let client = client.with_timeout(Duration::from_secs(2));
    (0..100)
        .for_each(|key| _ = client.get(key.to_string()).wait().expect("a moved key can't be read"));
}
