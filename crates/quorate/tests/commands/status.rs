//! What `status`, `can-stop` and the health checks say when something is wrong.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::process::{Command, Stdio};

use quorate::dev::NodeEntry;
use serde_json::Value;

use crate::harness::{Background, Dev, eventually, kill};

fn config_of(node: &NodeEntry) -> quorate_replica::Config {
    quorate_replica::Config::load(node.command.last().unwrap().as_ref()).unwrap()
}

fn reconfigure(node: &NodeEntry, change: impl FnOnce(&mut quorate_replica::Config)) {
    let mut config = config_of(node);
    change(&mut config);
    fs::write(node.command.last().unwrap(), toml::to_string(&config).unwrap()).unwrap();
}

/// Kills a replica, and gives its next run a port for health checks.
fn stop_and_add_metrics(node: &NodeEntry) {
    kill(node.pid);
    reconfigure(node, |config| config.metrics = Some(free_address()));
}

/// On a loopback host that only this process uses, so that nothing else takes the port.
fn free_address() -> SocketAddr {
    let [.., high, low] = std::process::id().to_be_bytes();
    TcpListener::bind((Ipv4Addr::new(127, 64, high, low), 0)).unwrap().local_addr().unwrap()
}

fn http(node: &NodeEntry, path: &str) -> String {
    let mut response = String::new();
    if let Ok(mut stream) = TcpStream::connect(config_of(node).metrics.unwrap()) {
        write!(stream, "GET {path} HTTP/1.1\r\nHost: test\r\n\r\n").unwrap();
        stream.read_to_string(&mut response).unwrap();
    }
    response
}

fn logged(node: &NodeEntry, text: &str) -> bool {
    fs::read_to_string(&node.log).unwrap().contains(text)
}

#[test]
fn a_server_can_stop_only_while_a_quorum_of_others_is_sound() {
    let dev = Dev::start("--gateways 0 --groups 2");
    (0..8).for_each(|key| drop(dev.run(&format!("put {key} v")).ok()));
    assert!(dev.run("can-stop node-0 node-4").ok().contains("8 stored keys"));
    dev.run("can-stop node-0 node-1").exits(1);
    dev.run("can-stop nobody").fails(2, "no server called");
    kill(dev.node("node-1").pid);
    assert!(dev.run("can-stop node-0").exits(1).contains("node-1 is unreachable"));
    dev.run("can-stop node-1 node-4").ok();
    let peer = dev.node("node-0");
    eventually("the log names the peer", || logged(&peer, r#"no session to a peer peer="node-1""#));
}

#[test]
fn a_server_that_its_peers_cannot_reach_is_not_ready() {
    let dev = Dev::start("--gateways 0");
    let node = dev.node("node-1");
    stop_and_add_metrics(&node);
    reconfigure(&node, |config| config.listen = free_address());
    let moved = dev.restart(&node);
    eventually("it votes", || http(&node, "/metrics").contains("quorate_replica_voting 1"));
    let response = http(&node, "/readyz");
    assert!(response.contains(" 503 ") && response.contains("reached by 0 peers"), "{response}");

    drop(moved);
    reconfigure(&node, |config| config.listen = node.address);
    let _back = dev.restart(&node);
    eventually("it is ready", || http(&node, "/readyz").contains(" 200 "));
}

#[test]
#[ignore = "needs strace; tests/run runs it"]
fn a_blocked_disk_shows_though_nobody_writes() {
    let dev = Dev::start("--gateways 0");
    dev.run("put k v").ok();
    let node = dev.node("node-1");
    stop_and_add_metrics(&node);
    let replica = dev.restart(&node);
    eventually("all is well", || dev.run("status --strict").code == 0);
    let mut strace = Command::new("strace");
    strace.args(["-f", "-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_enter=600s"]);
    let trace = dev.path("trace");
    let blocker = Background::start(strace.args(["-p", &replica.0.id().to_string()]), &trace);
    eventually("strace attaches", || fs::read_to_string(&trace).unwrap().contains("attached"));

    let report = dev.run("status --strict").exits(1);
    assert!(report.contains("disk_stalled"), "{report}");
    assert!(dev.run("can-stop node-0").exits(1).contains("node-1 is disk_stalled"));
    assert!(dev.run("cluster status").ok().contains("a commit has been in flight for"));
    assert!(http(&node, "/readyz").contains("a commit has been in flight for"));
    assert!(!http(&node, "/metrics").contains("quorate_replica_commit_age_seconds 0"));
    eventually("it logs", || logged(&node, "the disk has not finished a commit"));

    blocker.kill();
    eventually("it recovers", || dev.run("status --strict").code == 0);
    eventually("it is ready", || http(&node, "/readyz").contains(" 200 "));
}

#[test]
fn a_revoked_credential_is_not_taken_for_an_outage() {
    let dev = Dev::start("--gateways 0");
    let owner = "--owner cluster/client/dev.owner";
    let credential = quorate_client::ClientConfig::load(&dev.path("cluster/client/client.toml"));
    let credential = credential.unwrap().credential_file;
    dev.run(&format!("namespace revoke {} {owner}", credential.display())).ok();
    dev.run("status").fails(2, "has been revoked");
    dev.run("can-stop node-0").fails(2, "has been revoked");
    dev.run("cluster status --strict").ok();
}

/// With its peers down, only its marker could let a server vote.
#[test]
fn a_marker_counts_only_in_memory() {
    const WARNING: &str = "runtime_dir is not in memory";
    let dev = Dev::start("--gateways 0");
    eventually("all vote", || dev.run("cluster status --strict").code == 0);
    let nodes = dev.manifest().nodes;
    nodes.iter().for_each(|node| kill(node.pid));
    let disk = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    crate::changes::copy_directory(&nodes[0].runtime_dir, disk.path());
    reconfigure(&nodes[0], |config| config.runtime_dir = disk.path().into());
    let _running = [0, 1].map(|at| dev.restart(&nodes[at]));
    let state = |at: usize| dev.status_of(&nodes[at].name)["state"].clone();
    eventually("both answer", || [0, 1].iter().all(|at| state(*at) != "unreachable"));

    let kind = |dir| rustix::fs::statfs(dir).unwrap().f_type;
    let is_on_disk = kind(disk.path()) != kind(&nodes[1].runtime_dir);
    assert_eq!([0, 1].map(|at| state(at) == "unproven"), [is_on_disk, false]);
    assert_eq!([0, 1].map(|at| logged(&nodes[at], WARNING)), [is_on_disk, false]);
}

#[test]
fn watching_follows_a_failure() {
    let dev = Dev::start("--gateways 0");
    let mut watch = dev.command("status --watch --json");
    let mut watch = Background(watch.stdout(Stdio::piped()).spawn().unwrap());
    let lines = BufReader::new(watch.0.stdout.take().unwrap()).lines();
    let mut reports = lines.map(|line| serde_json::from_str::<Value>(&line.unwrap()).unwrap());
    let first = reports.next().unwrap();
    assert_eq!(first["nodes"][0]["release"], env!("CARGO_PKG_VERSION"));
    for figure in ["read_us", "free_bytes"] {
        assert!(first["nodes"][0][figure].as_u64() > Some(0), "{first}");
    }
    kill(dev.node("node-0").pid);
    assert!(reports.take(10).any(|report| report["nodes"][0]["state"] == "unreachable"));
}

#[test]
fn the_operators_status_has_each_namespaces_usage_even_with_no_quorum() {
    let dev = Dev::start("--gateways 0");
    let saved = dev.run("put k v --json").json();
    let namespace = saved["certificate"]["namespace"].as_str().unwrap();
    ["node-0", "node-1"].into_iter().for_each(|name| kill(dev.node(name).pid));
    let report = dev.run("cluster status --json").json();
    let [usage] = &report["namespaces"].as_array().unwrap()[..] else { panic!("{report}") };
    assert!(usage["namespace"] == namespace && usage["keys"] == 1, "{usage}");
    assert!(dev.run("cluster status").exits(3).contains(namespace));
    assert!(dev.run("status --json").json().get("namespaces").is_none());
}

#[test]
fn the_operator_is_shown_every_closed_namespace() {
    let dev = Dev::start("--gateways 0");
    let created = Vec::from_iter((0..20).map(|n| dev.run(&format!("namespace create n{n}")).ok()));
    dev.run("cluster restore --group 0").ok();
    let report = dev.run("cluster status --json").json();
    let stuck = report["stuck_watermarks"].as_array().unwrap();
    for namespace in created {
        assert!(stuck.iter().any(|it| it["namespace"] == namespace && it["cause"] == "closed"));
    }
}
