//! A command that ends between signing a map and handing it out, beside a copy of its directory.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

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

/// A machine with the key and no network, and its partner. Both have a map that renames a provider `name`.
fn sign_offline(dev: &Dev, name: &str) -> [PathBuf; 2] {
    let [vault, online] = ["vault", "online"].map(|it| dev.path(&format!("{name}-{it}")));
    edit(dev, |servers| servers[0].provider = name.into());
    for dir in [&vault, &online] {
        copy_directory(&dev.path("cluster/operator"), dir);
    }
    fs::remove_file(online.join("operator.key")).unwrap();
    run(&online, KEYLESS_APPLY).exits(5);
    sign_for(&vault, &online);
    [vault, online]
}

const KEYLESS_APPLY: &str = "--config ../cluster/client/client.toml cluster apply";

fn sign_for(vault: &Path, online: &Path) {
    fs::copy(online.join("next.draft"), vault.join("draft")).unwrap();
    run(vault, "cluster sign draft --only-signer").ok();
    fs::copy(vault.join("cluster.map"), online.join("cluster.map")).unwrap();
}

#[test]
fn of_two_maps_that_were_signed_offline_only_the_reserved_one_counts() {
    let dev = Dev::start("--gateways 0");
    let [[_, first], [vault, second]] = ["first", "second"].map(|name| sign_offline(&dev, name));

    // One server is started on the second map's file, and the first's command dies as it records its map.
    let node = dev.node("node-0");
    kill(node.pid);
    fs::copy(second.join("cluster.map"), dev.path("cluster/operator/cluster.map")).unwrap();
    let _back = dev.restart(&node);
    eventually("it votes", || dev.status_of("node-0")["state"] == "voting");
    symlink("nowhere", first.join(".signing")).unwrap();
    run(&first, KEYLESS_APPLY).fails(2, ".signing");
    run(&second, KEYLESS_APPLY).fails(2, "reserved epoch 2 for another map");
    assert_eq!(dev.run("status --json").json()["epoch"], 1);

    fs::remove_file(first.join(".signing")).unwrap();
    run(&first, KEYLESS_APPLY).ok();
    eventually("all have it", || dev.run("status --strict").code == 0);

    // The losers take up the first map, and their edit goes on top of it.
    run(&second, KEYLESS_APPLY).fails(2, "quorate cluster show");
    let shown = run(&second, "cluster show").ok();
    fs::write(second.join("servers.toml"), shown.replace("first", "second")).unwrap();
    run(&second, KEYLESS_APPLY).exits(5);
    fs::copy(second.join("cluster.map"), vault.join("cluster.map")).unwrap();
    sign_for(&vault, &second);
    run(&second, KEYLESS_APPLY).ok();
    eventually("all have it", || dev.run("status --strict").code == 0);
    assert_eq!(dev.run("status --json").json()["epoch"], 3);
}
