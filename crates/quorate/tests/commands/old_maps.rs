//! Clients whose map is from before a group was removed, or before its addresses were corrected.

use std::fs;
use std::net::TcpListener;

use quorate::operator::{Home, Ledger};

use crate::changes::edit;
use crate::harness::{Dev, eventually, is_alive};

#[test]
fn every_command_learns_the_new_map_though_the_removed_servers_are_silent() {
    let dev = Dev::start("--groups 2 --gateways 0");
    let keys = Vec::from_iter((0..12).map(|number| format!("k{number}")));
    keys.iter().for_each(|key| _ = dev.run(&format!("put {key} saved")).ok());
    fs::copy(dev.path("cluster/operator/cluster.map"), dev.path("old.map")).unwrap();
    let config = "map_file = 'old.map'\nmap_cache_file = '/dev/null'\n\
                  credential_file = 'cluster/client/dev.credential'\n";
    fs::write(dev.path("old.toml"), config).unwrap();

    let mut leaving = dev.manifest().nodes;
    leaving.retain(|node| node.group == 1);
    edit(&dev, |servers| servers.retain(|it| leaving.iter().all(|node| node.name != it.name)));
    dev.run("cluster apply").ok();
    eventually("the removed servers exit", || !leaving.iter().any(|node| is_alive(node.pid)));
    // If another test has taken a port, that is as silent or as wrong.
    let _silent = Vec::from_iter(leaving.iter().map(|node| TcpListener::bind(node.address)));

    let run = |line: &str| dev.run(&format!("--config old.toml {line}")).ok();
    std::thread::scope(|scope| {
        for key in &keys {
            scope.spawn(move || assert_eq!(run(&format!("get {key}")).trim(), "saved"));
        }
        for line in ["list", "export -"] {
            let count = keys.len();
            scope.spawn(move || assert_eq!(run(line).lines().count(), count));
        }
    });
}

/// Makes `old.toml`, whose cache has a map with wrong addresses that the next one has corrected.
fn cache_wrong_addresses() -> Dev {
    let dev = Dev::start("--gateways 0");
    dev.run("put k saved").ok();
    let home = Home::new(dev.path("cluster/operator"));
    let (mut ledger, key) = (Ledger::open(&home).unwrap(), home.read_key().unwrap());
    let mut wrong = ledger.newest().draft_next();
    for node in wrong.nodes.values_mut() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        node.address = listener.local_addr().unwrap().to_string();
        std::thread::spawn(move || listener.incoming().for_each(drop));
    }
    ledger.sign(wrong, &key).unwrap();
    quorate_files::write_map(&dev.path("old.toml.map-cache"), ledger.newest()).unwrap();
    drop(ledger);
    dev.run("cluster apply").ok();
    let config = "map_file = 'cluster/operator/maps/000001.map'\n\
                  credential_file = 'cluster/client/dev.credential'\n";
    fs::write(dev.path("old.toml"), config).unwrap();
    dev
}

#[test]
fn a_command_mends_a_cached_map_whose_addresses_are_wrong() {
    let dev = cache_wrong_addresses();
    eventually("a get succeeds", || {
        dev.run("--config old.toml get k").stdout.starts_with(b"saved")
    });
    assert_eq!(quorate_files::read_map(&dev.path("old.toml.map-cache")).unwrap().epoch(), 3);
}

#[test]
#[should_panic(expected = "it keeps the wrong addresses")]
fn known_issue_status_keeps_a_cached_map_whose_addresses_are_wrong() {
    let status = cache_wrong_addresses().run("--config old.toml status --json").json();
    assert_eq!(status["epoch"], 3, "it keeps the wrong addresses");
}
