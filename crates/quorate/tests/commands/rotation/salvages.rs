//! Salvages that have lost a revocation, and every other trace of its namespace.

use std::fs;

use super::{OWNER, issue};
use crate::harness::{Background, Dev, empty, eventually};

const SALVAGE: &str = "salvage --group 0 --accept-loss";
const CLOSED: &str = "`quorate namespace reopen`";

/// Starts a cluster that has revoked `thief`.
fn start() -> Dev {
    let dev = Dev::start("--gateways 0");
    issue(&dev, "thief", "writer");
    dev.run(&format!("namespace revoke thief {OWNER}")).ok();
    dev
}

/// Leaves the operator's directory as a release before 0.5.0 did.
fn forget_namespaces(dev: &Dev) {
    for name in ["recoveries", "recoveries.complete"] {
        _ = fs::remove_file(dev.path("cluster/operator").join(name));
    }
}

/// Empties the disks of the first `count` servers, and waits until those ask for a salvage.
fn lose_disks(dev: &mut Dev, count: usize) -> Vec<Background> {
    dev.stop();
    let nodes = dev.manifest().nodes;
    nodes[..count].iter().for_each(|node| empty(&node.data_dir));
    let running = Vec::from_iter(nodes.iter().map(|node| dev.restart(node)));
    for node in &nodes[..count] {
        let asks = || dev.status_of(&node.name)["advice"].to_string().contains("salvage");
        eventually("it asks for a salvage", asks);
    }
    running
}

fn assert_closed_and_then_revoked(dev: &Dev) {
    let put = || dev.run("--config thief.toml put key stolen");
    eventually("it is closed", || {
        let ran = put();
        assert_ne!(ran.code, 0, "the thief got in");
        ran.stderr.contains(CLOSED) || ran.stderr.contains("revoked")
    });
    eventually("it is open", || dev.run(&format!("namespace reopen {OWNER}")).code == 0);
    put().fails(2, "revoked");
    dev.run("put key own").ok();
}

#[test]
fn a_salvage_closes_a_namespace_that_only_the_status_has_seen() {
    let mut dev = start();
    forget_namespaces(&dev);
    eventually("it is healthy", || dev.run("cluster status --strict").code == 0);
    let _running = lose_disks(&mut dev, 4);
    dev.run(SALVAGE).ok();
    assert_closed_and_then_revoked(&dev);
}

#[test]
fn a_salvage_that_knows_of_no_namespace_asks_for_them() {
    let mut dev = start();
    forget_namespaces(&dev);
    let _running = lose_disks(&mut dev, 4);
    dev.run("cluster status");
    dev.run(SALVAGE).fails(2, "--namespace");
    let listed = dev.run(&format!("namespace credentials {OWNER} --json")).json();
    dev.run(&format!("{SALVAGE} --namespace {}", listed["namespace"].as_str().unwrap())).ok();
    assert_closed_and_then_revoked(&dev);
}

/// Signs a salvage offline for the first `told` of `lost` servers. The others merge from those.
fn salvage_offline(lost: usize, told: usize) {
    let mut dev = start();
    let mut running = lose_disks(&mut dev, lost);
    let nodes = dev.manifest().nodes;
    for name in nodes[..told].iter().map(|node| &node.name) {
        let ticket = dev.status_of(name)["ticket"].to_string();
        let ticket = ticket.trim_matches('"');
        dev.run(&format!("salvage {name} --accept-loss --ticket {ticket} --out {name}.order")).ok();
        dev.run(&format!("cluster deliver {name}.order")).ok();
    }
    let have_merged = || {
        let each = || nodes[..lost].iter().map(|node| dev.status_of(&node.name));
        assert!(each().all(|it| it["state"] != "voting"), "a salvaged member serves");
        each().all(|it| it["state"] == "restored" && it["waits_for"].is_null())
    };
    eventually("they have merged", have_merged);
    drop(running.remove(0));
    running.push(dev.restart(&nodes[0]));
    eventually("it still holds its clients", have_merged);
    assert_ne!(dev.run("--config thief.toml put key stolen").code, 0);
    eventually("the restore ends", || dev.run("cluster restore --group 0").code == 0);
    assert_closed_and_then_revoked(&dev);
}

#[test]
fn a_salvage_that_is_signed_offline_serves_nobody_until_the_namespaces_are_closed() {
    salvage_offline(4, 3);
}

#[test]
fn a_member_that_merges_from_one_that_was_salvaged_offline_serves_nobody_either() {
    salvage_offline(2, 1);
}
