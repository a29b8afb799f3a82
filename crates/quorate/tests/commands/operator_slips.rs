//! An operator's mistakes with servers, disks and the operator's directory.

use std::fs;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::time::Duration;

use quorate::dev::NodeEntry;
use quorate_protocol::map::{Node, NodeId};

use crate::changes::{copy_directory, edit, list_a_dead_newcomer};
use crate::harness::{Background, Dev, command, empty, eventually, kill, run};

/// A cluster that has saved `k`, and whose servers have then been killed.
fn stopped() -> (Dev, Vec<NodeEntry>) {
    let dev = Dev::start("--gateways 0");
    dev.run("put k v").ok();
    let nodes = dev.manifest().nodes;
    nodes.iter().for_each(|node| kill(node.pid));
    (dev, nodes)
}

#[track_caller]
fn wait_for_state(dev: &Dev, name: &str, state: &str) {
    eventually(&format!("{name} is {state}"), || dev.status_of(name)["state"] == state);
}

#[track_caller]
fn wait_until_healthy(dev: &Dev) {
    eventually("it is healthy", || dev.run("status --strict").code == 0);
}

#[track_caller]
fn wait_for_advice(dev: &Dev, advice: &str) {
    let shown = || String::from_utf8(dev.run("cluster status").stdout).unwrap();
    eventually(advice, || shown().contains(advice));
}

pub fn free_address() -> String {
    TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().to_string()
}

/// Writes the configuration of a server whose files are all in `dir`.
pub fn configure(dev: &Dev, dir: &str, key_file: &Path, address: &str) -> PathBuf {
    let (map_file, path) = (dev.path("cluster/operator/cluster.map"), dev.path(dir));
    let config = format!(
        "key_file = {key_file:?}\nmap_file = {map_file:?}\ndata_dir = \"data\"\n\
         runtime_dir = \"run\"\nlisten = \"{address}\"\n"
    );
    fs::create_dir_all(&path).unwrap();
    fs::write(path.join("replica.toml"), config).unwrap();
    let memory = dev.manifest().nodes[0].runtime_dir.with_file_name(format!("own-{dir}"));
    if fs::create_dir(&memory).is_ok() {
        std::os::unix::fs::symlink(memory, path.join("run")).unwrap();
    }
    path
}

pub fn serve(dir: &Path) -> Background {
    Background::start(&mut command(dir, "--config replica.toml serve"), &dir.join("log"))
}

/// Copies a stopped server's key and store to `dir`, as to another machine.
fn copy_server(dev: &Dev, node: &NodeEntry, dir: &str, address: &str) -> PathBuf {
    let config = quorate_replica::Config::load(Path::new(node.command.last().unwrap())).unwrap();
    let path = configure(dev, dir, Path::new("node.key"), address);
    fs::copy(config.key_file, path.join("node.key")).unwrap();
    copy_directory(&node.data_dir, &path.join("data"));
    path
}

fn started_on_empty_directories_comes_back(reboots: bool) {
    let (dev, nodes) = stopped();
    let volume = |node: &NodeEntry| dev.path(&node.name);
    let restart = |node: &NodeEntry| {
        if reboots {
            empty(&node.runtime_dir);
        }
        dev.restart(node)
    };
    nodes.iter().for_each(|node| fs::rename(&node.data_dir, volume(node)).unwrap());
    let mut running: Vec<Background> = nodes.iter().map(restart).collect();
    nodes.iter().for_each(|node| wait_for_state(&dev, &node.name, "lost"));
    dev.run("get k").exits(3);

    for node in &nodes[..2] {
        running.remove(0).kill();
        fs::remove_dir_all(&node.data_dir).unwrap();
        fs::rename(volume(node), &node.data_dir).unwrap();
        running.push(restart(node));
        eventually("it has merged from the others, and they from it", || {
            let waits_for = dev.status_of(&node.name)["waits_for"].to_string();
            waits_for.contains("lost disks") && waits_for.ends_with("node-2, node-3\"")
        });
    }
    running.drain(..2).for_each(Background::kill);
    for node in &nodes[2..] {
        fs::remove_dir_all(&node.data_dir).unwrap();
        fs::rename(volume(node), &node.data_dir).unwrap();
        running.push(restart(node));
    }
    wait_until_healthy(&dev);
    assert_eq!(dev.run("get k").ok(), "v");
}

#[test]
fn a_group_that_started_before_its_volumes_were_mounted_comes_back() {
    started_on_empty_directories_comes_back(false);
}

#[test]
fn a_group_that_booted_without_its_volumes_comes_back_at_the_next_boot() {
    started_on_empty_directories_comes_back(true);
}

#[test]
fn salvaging_brings_back_what_one_disk_has_left() {
    let dev = Dev::start("--gateways 0");
    dev.run("salvage --group 0 --accept-loss").fails(2, "not waiting");
    dev.run("put k v").ok();
    let nodes = dev.manifest().nodes;
    nodes.iter().for_each(|node| kill(node.pid));
    // A saved write is on three of the four disks.
    nodes[..2].iter().for_each(|node| empty(&node.data_dir));
    let _running: Vec<_> = nodes.iter().map(|node| dev.restart(node)).collect();
    wait_for_advice(&dev, "`quorate salvage --group 0`");
    dev.run("get k").exits(3);

    dev.run("salvage --group 0").fails(2, "gone for good");
    dev.run("salvage --group 0 --accept-loss").ok();
    dev.reopen();
    wait_until_healthy(&dev);
    assert_eq!(dev.run("get k").ok(), "v");
}

#[test]
fn one_declaration_brings_back_a_group_that_rebooted_without_a_member() {
    let (dev, nodes) = stopped();
    nodes.iter().for_each(|node| empty(&node.runtime_dir));
    let _running: Vec<_> = nodes[1..].iter().map(|node| dev.restart(node)).collect();
    nodes[1..].iter().for_each(|node| wait_for_state(&dev, &node.name, "unproven"));
    dev.run("salvage --group 0 --accept-loss").fails(2, "does not wait because of lost disks");
    dev.run("declare --group 0 --faulty node-0").ok();
    nodes[1..].iter().for_each(|node| wait_for_state(&dev, &node.name, "voting"));
    assert_eq!(dev.run("get k").ok(), "v");
}

#[test]
fn the_advice_works_when_a_wiped_member_and_a_swapped_newcomer_wait_for_each_other() {
    let dev = Dev::start("--gateways 0");
    dev.run("put k v").ok();
    list_a_dead_newcomer(&dev, "ghost", 0);
    dev.run("cluster apply --skip-copy --timeout 1ms").exits(3);
    let wiped = dev.node("node-1");
    kill(wiped.pid);
    empty(&wiped.data_dir);
    let _wiped = dev.restart(&wiped);

    let (key, address) = (dev.run("keygen new.key").ok().parse().unwrap(), free_address());
    let dir = configure(&dev, "new", &dev.path("new.key"), &address);
    run(&dir, "--config replica.toml format").ok();
    let _newcomer = serve(&dir);
    edit(&dev, |servers| {
        servers[0] = Node { name: "new".into(), key, address, ..servers[0].clone() }
    });
    eventually("apply advises salvaging", || {
        let ran = dev.run("cluster apply --assume-newest --timeout 1ms");
        assert!(ran.code == 3 && !ran.stderr.contains("quorate vouch"), "{ran:?}");
        ran.stderr.contains("`quorate salvage --group 0`")
    });
    dev.run("salvage --group 0 --accept-loss").ok();
    dev.run("cluster apply").ok();
    dev.reopen();
    assert_eq!(dev.run("get k").ok(), "v");
}

#[test]
fn a_removed_key_is_refused_and_its_disk_counts_for_nothing() {
    let dev = Dev::start("--gateways 0");
    let old = dev.node("node-0");
    kill(old.pid);
    let (mut listing, address) = (None, free_address());
    edit(&dev, |servers| listing = Some(servers[0].clone()));
    let dir = copy_server(&dev, &old, "old", &address);
    copy_directory(&old.runtime_dir, &dir.join("run"));
    dev.run("dev replace node-0 --dir cluster").ok();
    dev.run("put k v").ok();

    let again = Node { name: "again".into(), address, ..listing.unwrap() };
    edit(&dev, |servers| {
        servers.retain(|server| server.name != "node-4");
        servers.push(again);
    });
    dev.run("cluster preview").fails(2, "has the key of \"node-0\", which was removed");
    dev.run("cluster apply").fails(2, "has the key of \"node-0\", which was removed");

    // A directory that lacks the earlier maps can't know.
    (1..=3).for_each(|epoch| {
        fs::remove_file(dev.path(&format!("cluster/operator/maps/{epoch:06}.map"))).unwrap();
    });
    dev.run("cluster apply --timeout 1ms").fails(3, "again does not answer");
    let _again = serve(&dir);
    dev.run("cluster apply").ok();
    kill(dev.node("node-1").pid);
    assert_eq!(dev.run("get k").ok(), "v");
}

#[test]
fn a_copy_of_a_running_server_exits_and_leaves_the_original_alone() {
    let (dev, nodes) = stopped();
    let copy = copy_server(&dev, &nodes[0], "copy", &free_address());
    let _running: Vec<_> = nodes.iter().map(|node| dev.restart(node)).collect();
    wait_until_healthy(&dev);
    let logged = fs::read_to_string(&nodes[0].log).unwrap().len();
    let mut process = serve(&copy);
    eventually("the copy exits", || process.0.try_wait().unwrap().is_some());
    let log = fs::read_to_string(copy.join("log")).unwrap();
    assert!(log.contains("another process is running with this server's key"), "{log}");
    dev.run("status --strict").ok();
    assert!(!fs::read_to_string(&nodes[0].log).unwrap()[logged..].contains("Lost"));
}

#[test]
fn a_copy_exits_when_the_original_comes_back() {
    let (dev, nodes) = stopped();
    let copy = copy_server(&dev, &nodes[0], "copy", &free_address());
    let _others: Vec<_> = nodes[1..].iter().map(|node| dev.restart(node)).collect();
    let mut process = serve(&copy);
    eventually("the copy votes", || {
        fs::read_to_string(copy.join("log")).unwrap().contains("Voting")
    });
    let _original = dev.restart(&nodes[0]);
    eventually("the copy exits", || process.0.try_wait().unwrap().is_some());
    wait_until_healthy(&dev);
}

#[test]
fn a_directory_that_lost_a_race_says_so_and_blames_no_server() {
    let dev = Dev::start("--gateways 0");
    let (operator, loser) = (dev.path("cluster/operator"), dev.path("loser"));
    copy_directory(&operator, &loser);
    let map = quorate_files::read_map(&loser.join("cluster.map")).unwrap();
    let mut rival = map.draft_next();
    rival.nodes.values_mut().for_each(|node| node.provider.push('2'));
    // As after a wrong `--assume-newest`.
    let home = quorate::operator::Home::new(&loser);
    quorate::operator::Ledger::open(&home).unwrap().sign(rival, &home.read_key().unwrap()).unwrap();
    fs::write(loser.join("servers.toml"), run(&loser, "cluster show").ok()).unwrap();

    for provider in ["moved", "moved-again"] {
        edit(&dev, |servers| servers[0].provider = provider.into());
        dev.run("cluster apply").ok();
        eventually("every server has the map", || dev.run("status --strict").code == 0);
        let report = run(&loser, "cluster status --json").json();
        for node in report["nodes"].as_array().unwrap() {
            assert!(node["problem"].to_string().contains("another directory"), "{node}");
            assert_eq!(node["misbehaving"], false);
        }
        run(&loser, "cluster apply --timeout 10s").fails(2, "another directory");
    }
}

#[test]
fn an_apply_that_stopped_between_its_two_map_files_takes_the_next_edit() {
    let dev = Dev::start("--gateways 0");
    let (operator, kept) = (dev.path("cluster/operator"), dev.path("cluster.map"));
    // No file that Quorate writes replaces a link, so the second write fails.
    let signed = {
        let home = quorate::operator::Home::new(&operator);
        let mut ledger = quorate::operator::Ledger::open(&home).unwrap();
        fs::rename(operator.join("cluster.map"), &kept).unwrap();
        std::os::unix::fs::symlink(&kept, operator.join("cluster.map")).unwrap();
        let mut body = ledger.newest().draft_next();
        body.nodes.values_mut().for_each(|node| node.provider.push('2'));
        ledger.sign(body, &home.read_key().unwrap())
    };
    assert!(signed.is_err() && operator.join("maps/000002.map").exists());
    fs::rename(&kept, operator.join("cluster.map")).unwrap();

    edit(&dev, |servers| servers[0].provider = "moved".into());
    dev.run("cluster apply").ok();
    assert!(dev.run("cluster show").ok().contains("moved"));
}

#[test]
fn a_second_directory_signs_nothing_while_the_first_may_be_about_to() {
    let dev = Dev::start("--gateways 0 --groups 2");
    let home = quorate::operator::Home::new(dev.path("cluster/operator"));
    let map = home.newest_map().unwrap();
    edit(&dev, |servers| servers[0].provider = "moved".into());
    let lock = |members: &[NodeId]| {
        let (mut other, mut nodes) = (home.admin().unwrap(), map.nodes.clone());
        nodes.retain(|id, _| members.contains(id));
        let mut has_locks = || other.lock(nodes.clone(), Duration::from_secs(60));
        eventually("it has the locks", || has_locks().values().all(Result::is_ok));
        other
    };

    // The other group is free, and has a quorum of its own.
    let other = lock(&map.layout.members(1)[..3]);
    dev.run("cluster apply --timeout 1ms").fails(3, "a command in another directory");
    assert_eq!(home.newest_map().unwrap().epoch(), map.epoch());
    drop(other);

    // One server's refusal, which may be a lie, blocks nothing.
    let _other = lock(&map.layout.members(0)[..1]);
    dev.run("cluster apply").ok();
    assert!(dev.run("cluster show").ok().contains("moved"));
}

#[test]
fn assuming_the_newest_map_does_not_skip_the_locks() {
    let dev = Dev::start("--gateways 0");
    let home = quorate::operator::Home::new(dev.path("cluster/operator"));
    let (mut other, mut nodes) = (home.admin().unwrap(), home.newest_map().unwrap().nodes.clone());
    ["node-2", "node-3"].into_iter().for_each(|name| kill(dev.node(name).pid));
    edit(&dev, |servers| servers[0].provider = "moved".into());
    let epoch = || home.newest_map().unwrap().epoch();

    // Each of two commands would have half of the servers that are left.
    nodes.retain(|_, node| node.name == "node-0");
    assert!(other.lock(nodes, Duration::from_secs(60)).values().all(Result::is_ok));
    dev.run("cluster apply --assume-newest --timeout 1s")
        .fails(3, "a command in another directory");
    assert_eq!(epoch(), 1);

    // A liar may refuse its lock for ever, and must not keep the operator from replacing it.
    let mut apply = dev.command("cluster apply --assume-newest");
    let _apply = Background::start(&mut apply, &dev.path("apply.log"));
    eventually("it signs", || epoch() == 2);
}

#[test]
fn each_command_that_status_gives_a_rebooted_group_brings_it_back() {
    for verb in ["vouch", "declare"] {
        let (dev, nodes) = stopped();
        nodes.iter().for_each(|node| empty(&node.runtime_dir));
        let _running: Vec<_> = nodes[1..].iter().map(|node| dev.restart(node)).collect();
        nodes[1..].iter().for_each(|node| wait_for_state(&dev, &node.name, "unproven"));
        let mut shown = String::new();
        eventually("status gives the command", || {
            shown = dev.run("status").exits(3);
            shown.contains("Group 0 waits for node-0.")
        });
        let mut lines = shown.lines().skip_while(|l| !l.starts_with(&format!("  quorate {verb} ")));
        let (command, risk) = (lines.next().unwrap(), lines.next().unwrap());
        assert!(risk.contains("If that is wrong"), "{shown}");
        dev.run(command.strip_prefix("  quorate ").unwrap()).ok();
        nodes[1..].iter().for_each(|node| wait_for_state(&dev, &node.name, "voting"));
        assert_eq!(dev.run("get k").ok(), "v");
    }
}
