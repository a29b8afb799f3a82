//! `quorate dev` itself.

use std::fs;
use std::net::{SocketAddr, TcpListener};
use std::path::Path;

use quorate::dev::{Args, Cluster, Hooks, Launch, NodeInfo};
use rustix::process::Signal;

use crate::harness::{Dev, QUORATE, eventually, is_alive, kill, run, signal};

#[test]
fn a_cluster_outlives_its_processes() {
    let mut dev = Dev::start("--groups 2 --gateways 2 --replica-tuning page_records=77");
    let manifest = dev.manifest();
    let groups: Vec<u16> = manifest.nodes.iter().map(|node| node.group).collect();
    assert_eq!((groups, manifest.gateways.len()), (vec![0, 0, 0, 0, 1, 1, 1, 1], 2));
    let config = fs::read_to_string(manifest.nodes[0].command.last().unwrap()).unwrap();
    assert!(config.contains("page_records = 77"), "{config}");
    assert_eq!(dev.run("status --strict --json").json()["health"], "healthy");
    (0..8).for_each(|key| drop(dev.run(&format!("put {key} v{key}")).ok()));
    dev.run("dev --dir cluster").fails(2, "already running");

    assert!(dev.pids().into_iter().all(|pid| dev.runs(pid)) && !dev.runs(std::process::id()));
    dev.pids().into_iter().for_each(kill);
    dev.run("get 0").fails(3, "not applied");
    dev.stop();
    dev.run("dev --dir cluster --faults 2").fails(2, "has --faults 1");
    dev.run("dev grow --dir cluster").fails(2, "no `quorate dev` is running");

    dev.resume("--faults 1 --groups 2");
    assert_eq!(dev.manifest().gateways[1].address, manifest.gateways[1].address);
    (0..8).for_each(|key| assert_eq!(dev.run(&format!("get {key}")).ok(), format!("v{key}")));
    signal(dev.node("node-0").pid, Signal::STOP);
    dev.stop();
}

#[test]
fn a_killed_cluster_leaves_no_process_and_can_be_cleaned() {
    let mut dev = Dev::start("");
    let node = dev.node("node-0");
    dev.run("dev clean --dir cluster").fails(2, "stop it first");
    signal(node.pid, Signal::STOP);
    dev.kill();
    // An orphan's id stays in use until init collects it, but its port does not.
    let addresses = [node.address, dev.node("node-1").address, dev.manifest().gateways[0].address];
    eventually("its processes end", || addresses.iter().all(|at| TcpListener::bind(at).is_ok()));
    assert!(node.runtime_dir.exists());
    dev.run("dev clean --dir cluster").ok();
    assert!(!node.runtime_dir.parent().unwrap().exists());
}

#[test]
fn bad_flags_and_busy_ports_are_named() {
    let scratch = tempfile::tempdir().unwrap();
    let dev = |flags: &str| run(scratch.path(), &format!("dev --dir c {flags}"));
    let busy = TcpListener::bind("127.0.0.1:0").unwrap();
    let port = busy.local_addr().unwrap().port();
    dev(&format!("--base-port {port}")).fails(2, &format!("can't use port {port}"));
    dev("--base-port 0 --faults 0").fails(2, "--faults");
    dev("--base-port 65534").fails(2, "not enough ports");
    dev("--base-port 0 --replica-tuning speed=1").fails(2, "unknown field `speed`");
    fs::create_dir_all(scratch.path().join("c/nodes/mine")).unwrap();
    dev("--base-port 0").fails(2, "is in the way");
    assert!(scratch.path().join("c/nodes/mine").exists());
}

/// Calls the first member a liar, and advertises addresses as IPv4-mapped ones if asked.
struct Meddler {
    remap: bool,
}

impl Hooks for Meddler {
    fn launch(&mut self, node: &NodeInfo, honest: Launch) -> anyhow::Result<Launch> {
        Ok(Launch { liar: node.founder && node.place == 0, ..honest })
    }

    fn advertise(&mut self, name: &str, listen: SocketAddr) -> anyhow::Result<SocketAddr> {
        let other = format!("[::ffff:127.0.0.1]:{}", listen.port());
        Ok(if self.remap && name == "node-0" { other.parse()? } else { listen })
    }
}

#[test]
fn hooks_choose_commands_and_addresses_in_each_run() {
    let scratch = tempfile::tempdir().unwrap();
    let dir = scratch.path().to_owned();
    let args = Args { dir, faults: Some(1), base_port: Some(0), ..Args::default() };
    for (remap, epoch) in [(false, 1), (true, 2)] {
        let mut cluster = Cluster::start(&args, Path::new(QUORATE), Meddler { remap }).unwrap();
        assert!(cluster.wait_until_ready(|| false).unwrap());
        let manifest = cluster.manifest();
        let liars: Vec<bool> = manifest.nodes.iter().map(|node| node.liar).collect();
        assert_eq!((liars, manifest.epoch), (vec![true, false, false, false], epoch));
        assert_eq!(run(&manifest.operator_dir, "cluster show").ok().contains("::ffff"), remap);
        if !remap {
            // The cluster does not wait for a liar, and this one may be unreachable next time.
            eventually("all vote", || {
                run(&manifest.operator_dir, "cluster status --strict").code == 0
            });
        }
        drop(cluster);
        assert!(!manifest.nodes.iter().any(|node| is_alive(node.pid)));
    }
    quorate::dev::remove_runtime_dirs(&args.dir).unwrap();
}
