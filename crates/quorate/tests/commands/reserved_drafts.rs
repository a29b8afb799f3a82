//! Drafts that were safe when a command made them, and are not by the time that they could be signed.

use std::fs;

use quorate::operator::{Home, Ledger, ServerList};
use quorate_protocol::map::{Node, Phase};
use quorate_protocol::placement;

use crate::changes::{copy_directory, edit};
use crate::forks::interrupt;
use crate::harness::{Background, Dev, eventually, run};
use crate::operator_slips::{configure, free_address, serve};
use crate::unstarted::node;

const KEYS: usize = 12;

/// Lists four new servers beside the cluster's first four.
fn list_group(dev: &Dev, prefix: &str) -> [Node; 4] {
    let group = [0, 1, 2, 3].map(|number| node(dev, format!("{prefix}-{number}"), free_address()));
    list(dev, &group);
    group
}

fn list(dev: &Dev, group: &[Node; 4]) {
    edit(dev, |servers| drop(servers.splice(4.., group.clone())));
}

fn start(dev: &Dev, group: &[Node; 4]) -> [Background; 4] {
    group.each_ref().map(|Node { name, address, .. }| {
        let dir = configure(dev, name, &dev.path(&format!("{name}.key")), address);
        run(&dir, "--config replica.toml format").ok();
        serve(&dir)
    })
}

/// Signs the first map of the listed change, and its second if it `switches`.
fn begin_change(dev: &Dev, switches: bool) {
    let home = Home::new(dev.path("cluster/operator"));
    let (mut ledger, key) = (Ledger::open(&home).unwrap(), home.read_key().unwrap());
    let list = ServerList::load(&home.servers_file()).unwrap();
    ledger.sign(list.revise(ledger.newest()).unwrap().unwrap(), &key).unwrap();
    if switches {
        ledger.sign(placement::proceed(ledger.newest()).unwrap(), &key).unwrap();
    }
}

/// Switches to a group that has not started, and lists another in its place. Returns the first.
fn switch_to_late_group(dev: &Dev) -> [Node; 4] {
    let late = list_group(dev, "late");
    begin_change(dev, true);
    list_group(dev, "spare");
    late
}

fn put_all(dev: &Dev) {
    (0..KEYS).for_each(|key| drop(dev.run(&format!("put k{key} v")).ok()));
}

fn get_all(dev: &Dev) {
    (0..KEYS).for_each(|key| assert_eq!(dev.run(&format!("get k{key}")).ok(), "v"));
}

#[test]
fn a_reserved_swap_does_not_drop_servers_that_have_started_since() {
    let dev = Dev::start("--gateways 0");
    let late = switch_to_late_group(&dev);
    interrupt(&dev, "cluster apply --never-started --assume-newest");
    list(&dev, &late);
    let _running = start(&dev, &late);
    eventually("all vote", || late.iter().all(|it| dev.status_of(&it.name)["state"] == "voting"));
    put_all(&dev);

    let ran = dev.run("cluster apply --timeout 20s");
    assert!(!dev.run("cluster show").ok().contains("spare"), "it signed the swap");
    ran.fails(2, "spare-0");
    dev.run("cluster apply --assume-newest --timeout 60s").ok();
    get_all(&dev);
}

#[test]
fn a_swap_that_waits_does_not_drop_servers_that_start_meanwhile() {
    let dev = Dev::start("--gateways 0");
    let late = switch_to_late_group(&dev);
    let log = dev.path("apply.log");
    let mut command = dev.command("cluster apply --never-started");
    let _apply = Background::start(&mut command, &log);
    let has_said = |text| fs::read_to_string(&log).unwrap().contains(text);
    eventually("it waits", || has_said("waiting for 2f+1"));
    let _running = start(&dev, &late);
    eventually("it decides", || has_said("has started") || has_said("epoch 4: "));
    assert!(!dev.run("cluster show").ok().contains("spare"), "it signed the swap");
}

#[test]
fn abandoning_does_not_sign_a_reserved_switch() {
    let dev = Dev::start("--gateways 0");
    put_all(&dev);
    let new = list_group(&dev, "new");
    begin_change(&dev, false);
    let running = start(&dev, &new);
    interrupt(&dev, "cluster apply");
    drop(running);

    let ran = dev.run("cluster abandon --timeout 20s");
    assert_eq!(dev.run("status --json").json()["epoch"], 2, "it signed the switch");
    ran.fails(2, "--assume-newest");
    dev.run("cluster abandon --assume-newest --timeout 60s").ok();
    get_all(&dev);
}

#[test]
fn abandoning_does_not_publish_a_switch_that_was_signed_offline() {
    let dev = Dev::start("--gateways 0");
    let (online, vault) = (dev.path("cluster/operator"), dev.path("vault"));
    fs::create_dir(&vault).unwrap();
    fs::rename(online.join("operator.key"), vault.join("operator.key")).unwrap();
    fs::copy(online.join("cluster.map"), vault.join("cluster.map")).unwrap();
    let _running = start(&dev, &list_group(&dev, "new"));
    for _ in ["copying", "switching"] {
        dev.run("cluster apply").fails(5, "quorate cluster sign");
        run(&vault, "cluster sign ../cluster/operator/next.draft").ok();
        let signed = fs::read(vault.join("cluster.map")).unwrap();
        quorate_files::replace(&online.join("cluster.map"), &signed).unwrap();
    }
    let ran = dev.run("cluster abandon");
    assert_eq!(dev.status_of("node-0")["epoch"], 2, "it published the switch");
    ran.fails(2, "has been signed");
}

/// The operator's word is true, since the first command died before it could keep its map.
#[test]
fn a_map_that_is_signed_past_a_reserved_switch_is_reserved_too() {
    let dev = Dev::start("--gateways 0");
    let new = list_group(&dev, "new");
    begin_change(&dev, false);
    let _running = start(&dev, &new);
    interrupt(&dev, "cluster apply");
    fs::remove_dir_all(dev.path("dying")).unwrap();
    interrupt(&dev, "cluster abandon --assume-newest");

    dev.run("cluster apply --timeout 20s");
    let third = quorate_files::read_map(&dev.path("cluster/operator/maps/000003.map"));
    let is_switch = third.is_ok_and(|map| matches!(map.phase, Phase::Switching { .. }));
    assert!(!is_switch, "it signed a rival of the map that abandons the change");
    dev.run("cluster abandon --assume-newest --timeout 60s").ok();
}

#[test]
#[should_panic(expected = "the map has forked")]
fn known_issue_two_directories_that_reach_no_server_both_assume_the_newest_map() {
    let mut dev = Dev::start("--gateways 0");
    dev.stop();
    let signed = ["first", "second"].map(|name| {
        edit(&dev, |servers| servers[0].provider = name.into());
        copy_directory(&dev.path("cluster/operator"), &dev.path(name));
        run(&dev.path(name), "cluster apply --assume-newest --timeout 1ms");
        fs::read(dev.path(name).join("maps/000002.map")).ok()
    });
    assert!(signed.contains(&None) || signed[0] == signed[1], "the map has forked");
}
