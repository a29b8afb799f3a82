//! Clients whose map is from before a group was removed.

use std::fs;
use std::net::TcpListener;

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
