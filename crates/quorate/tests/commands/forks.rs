//! A command that ends between signing a map and handing it out, beside a copy of its directory.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::PathBuf;

use crate::changes::{copy_directory, edit};
use crate::harness::{Dev, empty, eventually, kill, run};

/// Runs `line` in a copy of the cluster's directory, until it has reserved and signed its first map.
pub fn interrupt(dev: &Dev, line: &str) {
    let dying = dev.path("dying");
    copy_directory(&dev.path("cluster/operator"), &dying);
    // No file that Quorate writes replaces a link, so the command fails once it has signed.
    symlink("nowhere", dying.join(".signing")).unwrap();
    run(&dying, line).fails(2, ".signing");
}

/// Has the cluster's directory sign a map that no server gets. Returns a copy from before that, whose list
/// has another edit.
fn sign_and_die(dev: &Dev) -> PathBuf {
    let (operator, copy) = (dev.path("cluster/operator"), dev.path("copy"));
    edit(dev, |servers| servers[0].provider = "second".into());
    copy_directory(&operator, &copy);
    edit(dev, |servers| servers[0].provider = "first".into());
    interrupt(dev, "cluster apply");
    assert_eq!(dev.run("status --json").json()["epoch"], 1);
    copy
}

fn finishes_the_first_map(flags: &str) {
    let mut dev = Dev::start("--gateways 0");
    let copy = sign_and_die(&dev);
    dev.stop();
    dev.resume("");
    let apply = format!("cluster apply {flags}");
    let ran = run(&copy, &apply);
    let shown = run(&copy, "cluster show").ok();
    assert!(shown.contains("first"), "it signed a rival: {shown}");
    ran.fails(2, "a command that was interrupted");

    // Both directories are usable, and the second edit goes on top of the first.
    fs::write(copy.join("servers.toml"), shown.replace("first", "second")).unwrap();
    run(&copy, &apply).ok();
    eventually("all have it", || run(&copy, "cluster status --strict").code == 0);
    assert_eq!(dev.run("status --json").json()["epoch"], 3);
}

#[test]
fn a_second_directory_signs_no_rival_of_a_map_that_was_never_handed_out() {
    finishes_the_first_map("");
}

#[test]
fn assuming_the_newest_map_does_not_skip_the_reservations() {
    finishes_the_first_map("--assume-newest");
}

#[test]
fn a_command_that_died_after_its_reservation_is_resumed() {
    let dev = Dev::start("--gateways 0");
    sign_and_die(&dev);
    dev.run("cluster apply").ok();
    assert!(dev.run("cluster show").ok().contains("first"));
}

#[test]
fn rebuilt_servers_keep_a_reservation() {
    let dev = Dev::start("--gateways 0");
    let copy = sign_and_die(&dev);
    let rebuild = |name| {
        let node = dev.node(name);
        kill(node.pid);
        empty(&node.data_dir);
        let process = dev.restart(&node);
        eventually("it votes", || dev.run("cluster status --strict").code == 0);
        process
    };
    let _rebuilt = ["node-0", "node-1", "node-2"].map(rebuild);
    let ran = run(&copy, "cluster apply");
    assert!(run(&copy, "cluster show").ok().contains("first"), "it signed a rival");
    ran.fails(2, "a command that was interrupted");
}
