//! Quotas, eviction, and disks that fill.

mod full_disks;
mod full_index;
mod gains;
mod orders;
mod restores;
mod tenants;
mod transactions;

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::ops::Range;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use quorate_client::{Cause, Client, Error, Reason};
use quorate_protocol::wire::Refusal;
use serde_json::Value;

use crate::harness::{Dev, empty, eventually};

const VALUE: usize = 100_000;

/// Creates a namespace, and returns its id and a writer whose configuration is `tenant.toml`.
fn tenant(dev: &Dev) -> (String, Client) {
    let namespace = dev.run("namespace create tenant.owner").ok();
    dev.run("namespace issue tenant.cred --owner tenant.owner --role writer").ok();
    let text = "map_file = 'cluster/operator/cluster.map'\ncredential_file = 'tenant.cred'";
    fs::write(dev.path("tenant.toml"), text).unwrap();
    (namespace, open(dev, "tenant.toml"))
}

fn open(dev: &Dev, config: &str) -> Client {
    Client::open(dev.path(config)).unwrap().with_timeout(Duration::from_secs(30))
}

fn put_all(client: &Client, keys: Range<usize>) -> Result<(), Error> {
    let puts: Vec<_> = keys.map(|key| client.put(format!("k{key}"), vec![7; VALUE])).collect();
    let outcomes: Vec<_> = puts.into_iter().map(|put| put.wait().map(drop)).collect();
    outcomes.into_iter().collect()
}

/// Puts `step` keys at a time until one is refused before it is signed. Returns how many came before
/// the first failure, or nothing if a put has waited for its whole timeout in place of a refusal.
fn try_fill(client: &Client, step: usize, why: Refusal) -> Option<usize> {
    let refused = Error::NotApplied(Reason::Protocol(Cause::NoRoom { group: 0, why }));
    let mut first_failure = None;
    for start in (0..5000).step_by(step) {
        let Err(error) = put_all(client, start..start + step) else { continue };
        let saved = *first_failure.get_or_insert(start);
        if error == refused {
            return Some(saved);
        } else if matches!(error, Error::NotApplied(Reason::Protocol(Cause::Deadline { .. }))) {
            return None;
        }
    }
    panic!("no put was refused");
}

fn fill(client: &Client, step: usize, why: Refusal) -> usize {
    try_fill(client, step, why).expect("the disks are jammed")
}

fn usage(dev: &Dev, namespace: &str) -> Value {
    dev.run(&format!("namespace usage {namespace} --json")).json()["namespaces"][0].clone()
}

fn ask_gateway(dev: &Dev, command: &str) -> String {
    let mut stream = TcpStream::connect(dev.manifest().gateways[0].address).unwrap();
    stream.write_all(format!("{command}\r\n").as_bytes()).unwrap();
    BufReader::new(stream).lines().next().unwrap().unwrap()
}

fn log_bytes(dev: &Dev) -> u64 {
    let files = fs::read_dir(dev.node("node-0").data_dir).unwrap().flatten();
    let segments = files.filter(|file| file.path().extension().is_some_and(|end| end == "log"));
    segments.filter_map(|file| Some(file.metadata().ok()?.len())).sum()
}

#[test]
fn an_index_that_fills_its_memory_warns_and_then_refuses_new_keys_until_some_are_dropped() {
    // That is room for 848 keys.
    let dev = Dev::start("--replica-tuning memory_bytes=100000 --replica-tuning grace_seconds=1");
    let client = open(&dev, "cluster/client/client.toml");
    let put = |key: usize| client.put(key.to_string(), "1").wait().map(drop);
    let put_at_once = |keys: Range<usize>| {
        let puts = Vec::from_iter(keys.map(|key| client.put(key.to_string(), "1")));
        puts.into_iter().for_each(|put| _ = put.wait().unwrap());
    };
    put_at_once(0..600);
    assert!(!dev.run("status").ok().contains("memory"));
    put_at_once(600..700);
    eventually("it warns", || dev.run("status").ok().contains("82% on node-0, 82% on node-1"));

    let (saved, error) = (700..900).find_map(|key| Some((key, put(key).err()?))).unwrap();
    let cause = Cause::NoRoom { group: 0, why: Refusal::MemoryFull };
    assert_eq!(error, Error::NotApplied(Reason::Protocol(cause)));
    assert!(ask_gateway(&dev, "SET new 1").contains("no room for more keys"));
    assert_eq!(ask_gateway(&dev, "INCR 0"), ":2");
    assert_eq!(client.get((saved - 1).to_string()).wait().unwrap(), Some("1".into()));
    eventually("status says so", || {
        dev.run("status --json").json()["nodes"][0]["state"] == "memory_full"
    });

    (0..50).for_each(|key| _ = client.delete(key.to_string()).wait().unwrap());
    eventually("there is room again", || put(saved).is_ok());
}

#[test]
fn a_quota_refuses_growth_as_not_applied_until_keys_are_deleted() {
    let dev = Dev::start("");
    let client = open(&dev, "cluster/client/client.toml");
    dev.run("put small 1").ok();
    let listed = dev.run("namespace usage --json").json();
    let namespace = listed["namespaces"][0]["namespace"].as_str().unwrap();
    assert_eq!(usage(&dev, namespace)["quota"], Value::Null);
    dev.run(&format!("namespace quota {namespace} lots")).fails(2, "500MB");
    let set = dev.run(&format!("namespace quota {namespace} 1MB")).ok();
    assert!(set.ends_with("set at 4 of 4 servers"), "{set}");

    assert_eq!(fill(&client, 1, Refusal::OverQuota), 9);
    let used = usage(&dev, namespace);
    assert_eq!((&used["keys"], &used["quota"]), (&10.into(), &1_000_000.into()));
    dev.run(&format!("namespace quota {namespace} 850KB")).ok();
    dev.run("put new v").fails(3, "reached its quota");
    for growing in ["SET new v", "SETNX new v", "INCR new"] {
        let reply = ask_gateway(&dev, growing);
        assert!(reply.starts_with("-NOTAPPLIED") && reply.contains("quota"), "{reply}");
    }
    dev.run("get new").exits(1);
    assert_eq!(ask_gateway(&dev, "INCR small"), ":2");
    put_all(&client, 0..1).unwrap();
    put_all(&tenant(&dev).1, 0..20).unwrap();

    assert_eq!(ask_gateway(&dev, "DEL k0"), ":1");
    dev.run("del k1").ok();
    eventually("an update may grow a key", || ask_gateway(&dev, "SETNX new v") == ":1");
    dev.run(&format!("namespace quota {namespace} none")).ok();
    put_all(&client, 0..20).unwrap();
}

#[test]
fn a_put_that_would_pass_the_quota_is_refused_and_a_smaller_one_is_not() {
    let dev = Dev::start("--gateways 0");
    let (namespace, client) = tenant(&dev);
    dev.run(&format!("namespace quota {namespace} 1MB")).ok();
    assert_eq!(fill(&client, 1, Refusal::OverQuota), 9, "it has passed the quota");
    client.put("small", vec![7; VALUE / 100]).wait().unwrap();
    let error = client.put("small", vec![7; VALUE]).wait().unwrap_err();
    assert!(!error.is_outcome_unknown() && error.to_string().contains("quota"), "{error}");
    put_all(&client, 0..9).unwrap();
}

#[test]
fn an_eviction_needs_confirming_and_gives_the_disk_back_for_good() {
    let mut dev = Dev::start("--gateways 0");
    dev.run("put mine v").ok();
    let (namespace, client) = tenant(&dev);
    put_all(&client, 0..300).unwrap();
    dev.run(&format!("namespace evict {namespace}")).fails(2, "destroys its 300 keys");
    dev.run("--config tenant.toml get k0").ok();

    dev.run(&format!("namespace evict {namespace} --destroy-data")).ok();
    let error = client.get("k0").wait().unwrap_err().to_string();
    assert!(error.contains("evicted"), "{error}");
    eventually("its space is back", || log_bytes(&dev) < 8 << 20);
    dev.stop();
    empty(&dev.node("node-0").data_dir);
    dev.resume("");
    eventually("all vote", || dev.run("status --strict").code == 0);
    dev.run("--config tenant.toml get k0").fails(2, "evicted");
    dev.run(&format!("namespace quota {namespace} none")).fails(2, "has been evicted");
    let used = usage(&dev, &namespace);
    assert_eq!((&used["most_bytes"], &used["evicted"]), (&0.into(), &true.into()));
    assert_eq!(dev.run("get mine").ok(), "v");
}

/// Runs `test` in a child that may mount file systems, which needs user namespaces.
fn with_own_mounts(test: impl FnOnce()) {
    const IS_CHILD: &str = "QUORATE_TEST_HAS_OWN_MOUNTS";
    if std::env::var_os(IS_CHILD).is_some() {
        return test();
    }
    let (name, scratch) = (std::thread::current().name().unwrap().to_owned(), tempfile::tempdir());
    let mut command = Command::new("unshare");
    command.arg("-Urm").arg(std::env::current_exe().unwrap()).args(["--exact", &name]);
    let output = command.env(IS_CHILD, "").env("TMPDIR", scratch.as_ref().unwrap().path()).output();
    let stdout = String::from_utf8(output.unwrap().stdout).unwrap();
    // The child has said where a failed cluster's files are.
    scratch.unwrap().disable_cleanup(!stdout.contains("1 passed"));
    assert!(stdout.contains("1 passed"), "{stdout}");
}

fn mount_small_disk(dir: &Path, mebibytes: usize) {
    let mut mount = Command::new("mount");
    mount.args(["-t", "tmpfs", "-o", &format!("size={mebibytes}m"), "tmpfs"]).arg(dir);
    assert!(mount.status().unwrap().success());
}

/// A cluster in which the first `count` servers each have a small disk of their own.
fn with_small_disks(count: usize, mebibytes: usize) -> Dev {
    shrink_disks(Dev::start(""), count, mebibytes)
}

fn shrink_disks(mut dev: Dev, count: usize, mebibytes: usize) -> Dev {
    dev.stop();
    for node in &dev.manifest().nodes[..count] {
        crate::rotation::restores::hide_copy(node);
        let aside = node.data_dir.with_extension("aside");
        fs::rename(&node.data_dir, &aside).unwrap();
        fs::create_dir(&node.data_dir).unwrap();
        mount_small_disk(&node.data_dir, mebibytes);
        for file in fs::read_dir(aside).unwrap().flatten() {
            fs::copy(file.path(), node.data_dir.join(file.file_name())).unwrap();
        }
    }
    dev.resume("");
    dev
}

fn reboot(dev: &mut Dev) {
    dev.stop();
    dev.manifest().nodes.iter().for_each(|node| empty(&node.runtime_dir));
    dev.resume("");
}

#[test]
fn a_namespace_that_fills_one_shared_disk_deletes_its_way_out() {
    with_own_mounts(|| {
        mount_small_disk(&std::env::temp_dir(), 160);
        let dev = Dev::start("");
        let client = open(&dev, "cluster/client/client.toml");
        let saved = fill(&client, 50, Refusal::DiskFull);
        for key in 0..saved {
            match key % 2 {
                0 => drop(dev.run(&format!("del k{key}")).ok()),
                _ => assert_eq!(ask_gateway(&dev, &format!("DEL k{key}")), ":1"),
            }
        }
        eventually("there is room again", || put_all(&client, 10_000..10_050).is_ok());
    });
}

/// Has a tenant fill all disks, `step` puts at a time, and evicts it. Returns whether it had jammed them.
fn fill_and_evict(step: usize) -> bool {
    let dev = with_small_disks(4, 32);
    dev.run("put mine v").ok();
    let (namespace, client) = tenant(&dev);
    // Without this it would have to leave the others a part of the disks.
    dev.run(&format!("namespace quota {namespace} 1TB")).ok();
    let is_jammed = try_fill(&client, step, Refusal::DiskFull).is_none();
    let own = open(&dev, "cluster/client/client.toml");
    assert!(put_all(&own, 0..50).is_err());
    dev.run(&format!("namespace evict {namespace} --destroy-data")).ok();
    eventually("there is room again", || put_all(&own, 0..100).is_ok());
    assert_eq!(dev.run("get mine").ok(), "v");
    is_jammed
}

#[test]
fn the_operator_evicts_a_namespace_that_has_filled_the_disks() {
    with_own_mounts(|| assert!(!fill_and_evict(1), "the disks were jammed"));
}

#[test]
fn bursts_of_puts_do_not_jam_small_disks_as_those_fill() {
    with_own_mounts(|| assert!(![10, 50].into_iter().any(fill_and_evict), "the disks were jammed"));
}

#[test]
fn deletes_go_on_after_bursts_of_large_overwrites_on_small_full_disks() {
    with_own_mounts(|| {
        let dev = with_small_disks(4, 32);
        let client = open(&dev, "cluster/client/client.toml");
        let keys = Vec::from_iter((0..20).map(|key| format!("k{key}")));
        keys.iter().for_each(|key| drop(client.put(key, vec![0; 1_000_000]).wait().unwrap()));
        dev.manifest().nodes.iter().for_each(|node| fill_disk(&node.data_dir));
        let hasty = client.clone().with_timeout(Duration::from_millis(1500));
        for burst in 1..=6 {
            let puts = Vec::from_iter(keys.iter().map(|it| hasty.put(it, vec![burst; 1_000_000])));
            puts.into_iter().for_each(|put| drop(put.wait()));
        }
        for key in &keys {
            eventually("the key is deleted", || client.delete(key).wait().is_ok());
        }
    });
}

/// Another program takes the free space.
fn fill_disk(dir: &Path) {
    let mut ballast = File::options().create(true).append(true).open(dir.join("ballast")).unwrap();
    while ballast.write_all(&[0; 4096]).is_ok() {}
}

#[test]
fn reads_go_on_with_most_disks_full_and_after_a_reboot() {
    with_own_mounts(|| {
        let mut dev = with_small_disks(2, 32);
        dev.run("put saved old").ok();
        let client = open(&dev, "cluster/client/client.toml");
        let saved = fill(&client, 20, Refusal::DiskFull);
        // Another program takes whatever is left, and whatever compaction frees.
        let expect_full = |dev: &Dev| {
            eventually("status says so", || {
                dev.manifest().nodes[..2].iter().for_each(|node| fill_disk(&node.data_dir));
                let status = dev.run("status");
                status.code == 3 && status.exits(3).contains("The disk is full on node-0, node-1")
            });
        };
        expect_full(&dev);
        let put = client.put("saved", vec![7; VALUE]).wait();
        let expected = if put.is_ok() { VALUE } else { 3 };
        for _ in 0..2 {
            let client = open(&dev, "cluster/client/client.toml");
            let found = client.get("saved").wait().unwrap().unwrap();
            assert!(found.len() == expected || put.as_ref().is_err_and(Error::is_outcome_unknown));
            for key in 0..saved + 60 {
                let found = client.get(format!("k{key}")).wait().unwrap();
                assert!(found.is_some() || key >= saved);
            }
            expect_full(&dev);
            reboot(&mut dev);
        }
    });
}
