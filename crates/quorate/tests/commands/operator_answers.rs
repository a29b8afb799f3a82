//! What the operator's and the owner's commands may sign, deliver and report.

use std::fs;

use crate::changes::{copy_directory, edit};
use crate::harness::{Dev, empty, eventually, kill, run};

const OWNER: &str = "--owner cluster/client/dev.owner";

#[test]
fn an_override_is_delivered_without_the_operators_key() {
    let dev = Dev::start("--gateways 0");
    dev.run("put k v").ok();
    let rebooted = dev.node("node-1");
    kill(dev.node("node-0").pid);
    kill(rebooted.pid);
    empty(&rebooted.runtime_dir);
    let _back = dev.restart(&rebooted);
    eventually("it waits", || dev.status_of("node-1")["ticket"].is_string());
    let ticket: u64 = dev.status_of("node-1")["ticket"].as_str().unwrap().parse().unwrap();
    dev.run(&format!("vouch node-1 --only-copy --ticket {} --out stale", ticket ^ 1)).ok();
    dev.run(&format!("vouch node-1 --only-copy --ticket {ticket} --out fresh")).ok();

    fs::remove_file(dev.path("cluster/operator/operator.key")).unwrap();
    dev.run("cluster deliver stale").fails(2, "refused");
    dev.run("cluster deliver fresh").ok();
    eventually("it votes", || dev.status_of("node-1")["state"] == "voting");
    assert_eq!(dev.run("get k").ok(), "v");
}

#[test]
fn a_restored_directory_signs_nothing_on_the_word_of_a_group_that_missed_a_map() {
    let dev = Dev::start("--gateways 0 --groups 2");
    let backup = dev.path("backup");
    copy_directory(&dev.path("cluster/operator"), &backup);
    let list = fs::read_to_string(backup.join("servers.toml")).unwrap();
    fs::write(backup.join("servers.toml"), list.replace("east", "elsewhere")).unwrap();
    let nodes = dev.manifest().nodes;
    let (first, second) = nodes.split_at(4);

    second.iter().for_each(|node| kill(node.pid));
    edit(&dev, |servers| servers[0].provider = "moved".into());
    dev.run("cluster apply --assume-newest --timeout 1ms").fails(3, "epoch 2");
    first.iter().for_each(|node| kill(node.pid));
    // A server reads this file when it starts.
    fs::copy(backup.join("cluster.map"), dev.path("cluster/operator/cluster.map")).unwrap();
    let _back: Vec<_> = second.iter().map(|node| dev.restart(node)).collect();
    eventually("the second group votes", || {
        let report = run(&backup, "cluster status --json").json();
        report["groups"][1]["voting"] == 4
    });

    let map = fs::read(backup.join("cluster.map")).unwrap();
    run(&backup, "cluster apply --timeout 1ms").exits(3);
    assert!(fs::read(backup.join("cluster.map")).unwrap() == map, "it signed a rival map");
}

#[test]
fn a_credential_that_a_later_rotation_dropped_is_not_listed_as_active() {
    let dev = Dev::start("--gateways 0");
    for name in ["kept", "dropped"] {
        dev.run(&format!("namespace issue {name} {OWNER} --role writer")).ok();
    }
    dev.run(&format!("namespace rotate {OWNER} --keep kept dropped")).ok();
    dev.run(&format!("namespace rotate {OWNER} --keep kept")).ok();
    let list = dev.run(&format!("namespace credentials {OWNER} --json")).json();
    for (label, state) in [("kept", "active"), ("dropped", "lacks_data_key")] {
        let mut rows = list["credentials"].as_array().unwrap().iter();
        assert_eq!(rows.find(|row| row["label"] == label).unwrap()["state"], state);
    }
}

#[test]
fn every_command_on_a_key_takes_a_long_hexadecimal_one() {
    let dev = Dev::start("--gateways 0");
    let key = format!("session:{}", "0f".repeat(64));
    dev.run(&format!("put {key} v")).ok();
    assert_eq!(dev.run(&format!("settle {key}")).ok(), "v");
    dev.run(&format!("expire {key} 1h")).ok();
    dev.run(&format!("ttl {key}")).ok();
}
