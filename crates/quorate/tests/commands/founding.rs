//! Servers that first start some time after they were formatted.

use std::fs;
use std::path::{Path, PathBuf};

use quorate::dev::NodeEntry;
use quorate::operator::{Home, Ledger};

use crate::harness::{Dev, Ran, empty, eventually, finish};

fn format(dev: &Dev, node: &NodeEntry) -> Ran {
    finish(dev.command("format --config").arg(node.command.last().unwrap()), b"")
}

fn format_record(node: &NodeEntry) -> PathBuf {
    Path::new(node.command.last().unwrap()).with_file_name("node.key.formatted")
}

/// Formats a server on whose machine nothing shows that it has ever had a store.
pub(crate) fn format_as_new(dev: &Dev, node: &NodeEntry) {
    [&node.data_dir, &node.runtime_dir].into_iter().for_each(|dir| empty(dir));
    _ = fs::remove_file(format_record(node));
    format(dev, node).ok();
}

/// Gives every server a newly formatted store.
fn format_anew(dev: &Dev) {
    for node in dev.manifest().nodes {
        format_as_new(dev, &node);
    }
}

fn starts_by_itself(dev: &Dev) {
    let nodes = dev.manifest().nodes;
    let _running: Vec<_> = nodes.iter().map(|node| dev.restart(node)).collect();
    eventually("all vote", || {
        let ran = dev.run("cluster status --strict --json");
        assert!(ran.json()["nodes"].as_array().unwrap().iter().all(|it| it["state"] != "lost"));
        ran.code == 0
    });
}

fn await_all_lost(dev: &Dev) {
    let nodes = dev.manifest().nodes;
    eventually("all are lost", || {
        let states =
            Vec::from_iter(nodes.iter().map(|it| dev.status_of(&it.name)["state"].clone()));
        assert!(states.iter().all(|state| state != "voting"), "{states:?}");
        states.iter().all(|state| state == "lost")
    });
}

#[test]
fn a_cluster_whose_map_was_corrected_three_times_starts_by_itself() {
    let mut dev = Dev::start("--gateways 0");
    dev.stop();
    format_anew(&dev);
    let home = Home::new(dev.path("cluster/operator"));
    let (mut ledger, key) = (Ledger::open(&home).unwrap(), home.read_key().unwrap());
    for _ in 0..3 {
        let mut body = ledger.newest().draft_next();
        body.nodes.values_mut().for_each(|node| node.provider.push('2'));
        ledger.sign(body, &key).unwrap();
    }
    starts_by_itself(&dev);

    // They may have had keys by now, so their empty stores must not pass for whole ones.
    format_anew(&dev);
    let nodes = dev.manifest().nodes;
    let _running: Vec<_> = nodes.iter().map(|node| dev.restart(node)).collect();
    await_all_lost(&dev);
}

#[test]
fn a_cluster_that_was_created_again_before_its_first_start_needs_no_new_format() {
    let mut dev = Dev::start("--gateways 0");
    dev.stop();
    format_anew(&dev);
    fs::remove_dir_all(dev.path("cluster/operator/maps")).unwrap();
    fs::remove_file(dev.path("cluster/operator/cluster.map")).unwrap();
    dev.run("cluster create").ok();
    starts_by_itself(&dev);
}

/// A start-up script formats each server, and the machines boot before their volumes are mounted.
#[test]
fn servers_that_are_formatted_again_count_as_lost() {
    let mut dev = Dev::start("--gateways 0");
    dev.run("put key saved").ok();
    dev.stop();
    let nodes = dev.manifest().nodes;
    // An earlier release left no record, and the script has run once since the upgrade.
    for node in &nodes[..2] {
        _ = fs::remove_file(format_record(node));
        format(&dev, node).fails(2, "is not empty");
    }
    for node in &nodes {
        fs::rename(&node.data_dir, node.data_dir.with_added_extension("volume")).unwrap();
        empty(&node.runtime_dir);
        format(&dev, node).ok();
    }
    let running: Vec<_> = nodes.iter().map(|node| dev.restart(node)).collect();
    await_all_lost(&dev);

    drop(running);
    for node in &nodes {
        fs::remove_dir_all(&node.data_dir).unwrap();
        fs::rename(node.data_dir.with_added_extension("volume"), &node.data_dir).unwrap();
    }
    dev.resume("");
    assert_eq!(dev.run("get key").ok(), "saved");
}
