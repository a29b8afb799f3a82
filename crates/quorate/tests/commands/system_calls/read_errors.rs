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
    let files = fs::read_dir(&node.data_dir).unwrap();
    start_failing(node, files.map(|file| failing.join(file.unwrap().file_name())))
}

fn start_failing(node: &NodeEntry, paths: impl IntoIterator<Item = PathBuf>) -> Background {
    let mut strace = Command::new("strace");
    strace.args(["-D", "-f", "-e", "trace=pread64,preadv2"]);
    strace.args(["-e", "inject=pread64,preadv2:error=EIO"]);
    for path in paths {
        strace.arg("-P").arg(path);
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

fn files_ending(node: &NodeEntry, extension: &str) -> Vec<PathBuf> {
    let paths = fs::read_dir(&node.data_dir).unwrap().map(|file| file.unwrap().path());
    paths.filter(|path| path.extension().is_some_and(|it| it == extension)).collect()
}

/// Starts a server whose only segment can't be read under any name, until the returned call. A copy of it can be.
fn start_on_bad_segment(node: &NodeEntry) -> (Background, impl FnOnce() + use<>) {
    let [failing, well] = ["failing", "well"].map(|it| node.data_dir.with_extension(it));
    let segment = files_ending(node, "log").pop().unwrap();
    fs::rename(&segment, &failing).unwrap();
    std::os::unix::fs::symlink(&failing, segment).unwrap();
    let replica = start_failing(node, [failing.clone()]);
    (replica, move || {
        // Both an open file and its old path must lead to the new name.
        let link = failing.with_extension("link");
        std::os::unix::fs::symlink(&well, &link).unwrap();
        fs::rename(&failing, well).and_then(|()| fs::rename(link, failing)).unwrap();
    })
}

#[test]
#[ignore = "needs strace; tests/run runs it"]
fn a_group_that_took_read_errors_for_bad_sectors_recovers_once_they_pass() {
    let (dev, nodes) = stopped_cluster();
    let (_replicas, repairs): (Vec<_>, Vec<_>) = nodes.iter().map(start_on_bad_segment).unzip();
    let is_lost = |node: &NodeEntry| dev.status_of(&node.name)["state"] == "lost";
    eventually("each has given its segment up", || nodes.iter().all(is_lost));
    repairs.into_iter().for_each(|repair| repair());
    eventually("the key is read", || dev.run("get saved").stdout.starts_with(b"value"));
}

#[test]
#[ignore = "needs strace; tests/run runs it"]
fn a_server_that_has_voted_since_never_returns_to_the_files_that_it_gave_up() {
    let (dev, nodes) = stopped_cluster();
    let (_rescued, _) = start_on_bad_segment(&nodes[0]);
    eventually("it has given its segment up", || has_logged(&nodes[0], "condition=Lost"));
    assert!(!files_ending(&nodes[0], "undo").is_empty());
    let _peers = Vec::from_iter(nodes[1..].iter().map(|node| dev.restart(node)));
    eventually("it votes", || has_logged(&nodes[0], "condition=Voting"));
    assert_eq!(files_ending(&nodes[0], "undo"), [""; 0].map(PathBuf::from));
}
