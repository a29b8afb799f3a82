//! Reads that fail on every server at once, as on storage that they share.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use quorate::dev::NodeEntry;

use crate::harness::{Background, Dev, eventually, kill};

/// A cluster with one saved key, whose servers have all been killed.
fn stopped_cluster() -> (Dev, Vec<NodeEntry>) {
    let dev = Dev::start("--gateways 0");
    dev.run("put saved value").ok();
    let nodes = dev.manifest().nodes;
    nodes.iter().for_each(|node| kill(node.pid));
    (dev, nodes)
}

/// Starts a server. Reads of its store's files fail while those are in the directory `failing`.
fn start(node: &NodeEntry, failing: &Path) -> Background {
    let mut strace = Command::new("strace");
    strace.args(["-D", "-f", "-e", "trace=pread64,preadv2"]);
    strace.args(["-e", "inject=pread64,preadv2:error=EIO"]);
    for file in fs::read_dir(&node.data_dir).unwrap() {
        strace.arg("-P").arg(failing.join(file.unwrap().file_name()));
    }
    fs::write(&node.log, "").unwrap();
    Background::start(strace.args(&node.command), &node.log)
}

fn has_logged(node: &NodeEntry, text: &str) -> bool {
    fs::read_to_string(&node.log).unwrap().contains(text)
}

fn check_recovers(dev: &Dev, nodes: &[NodeEntry]) {
    eventually("the key is read", || dev.run("get saved").stdout.starts_with(b"value"));
    assert!(nodes.iter().all(|node| !has_logged(node, "condition=Lost")));
}

#[test]
#[ignore = "needs strace; tests/run runs it"]
fn read_errors_at_the_start_cost_no_server_its_disk() {
    let (dev, nodes) = stopped_cluster();
    let failing = Vec::from_iter(nodes.iter().map(|node| start(node, &node.data_dir)));
    let has_tried = |node| has_logged(node, "waiting for the disk") || has_logged(node, "opened");
    eventually("each has tried its disk", || nodes.iter().all(has_tried));
    drop(failing);
    let _replicas = Vec::from_iter(nodes.iter().map(|node| dev.restart(node)));
    check_recovers(&dev, &nodes);
}

#[test]
#[ignore = "needs strace; tests/run runs it"]
fn read_errors_that_pass_cost_no_record() {
    let (dev, nodes) = stopped_cluster();
    let failing = |node: &NodeEntry| -> PathBuf { node.data_dir.with_extension("failing") };
    let _replicas = Vec::from_iter(nodes.iter().map(|node| start(node, &failing(node))));
    eventually("each has started", || nodes.iter().all(|node| has_logged(node, "opened")));
    nodes.iter().for_each(|node| fs::rename(&node.data_dir, failing(node)).unwrap());
    eventually("each server that has the record has failed to read it", || {
        let failed = nodes.iter().filter(|node| has_logged(node, "a record is unreadable")).count();
        dev.run("get saved").code != 0 && failed >= 3
    });
    nodes.iter().for_each(|node| fs::rename(failing(node), &node.data_dir).unwrap());
    check_recovers(&dev, &nodes);
}
