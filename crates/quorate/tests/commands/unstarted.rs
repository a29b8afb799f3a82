//! A change that release 0.2.0 switched to a group whose servers never existed.

use std::net::TcpListener;
use std::thread;

use quorate::operator::{Home, Ledger, ServerList};
use quorate_protocol::map::Node;
use quorate_protocol::placement;

use crate::changes::edit;
use crate::harness::{Dev, eventually, run};
use crate::operator_slips::{configure, free_address, serve};

const KEYS: usize = 12;

pub fn node(dev: &Dev, name: String, address: String) -> Node {
    let key = dev.run(&format!("keygen {name}.key")).ok().parse().unwrap();
    Node { provider: name.clone(), name, key, address }
}

/// Adds four servers that hang up on everyone, and signs the maps that `apply --skip-copy` did in 0.2.0.
fn switch_to_ghosts(dev: &Dev) {
    for number in 0..4 {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let ghost =
            node(dev, format!("ghost-{number}"), listener.local_addr().unwrap().to_string());
        thread::spawn(move || listener.incoming().for_each(drop));
        edit(dev, |servers| servers.push(ghost));
    }
    let home = Home::new(dev.path("cluster/operator"));
    let (mut ledger, key) = (Ledger::open(&home).unwrap(), home.read_key().unwrap());
    let list = ServerList::load(&home.servers_file()).unwrap();
    ledger.sign(list.revise(ledger.newest()).unwrap().unwrap(), &key).unwrap();
    ledger.sign(placement::proceed(ledger.newest()).unwrap(), &key).unwrap();
    drop(ledger);
    dev.run("cluster apply --timeout 1ms").fails(3, "ghost-0 does not answer");
}

#[test]
fn servers_that_never_started_can_all_be_replaced_during_a_switch() {
    let dev = Dev::start("--gateways 0");
    (0..KEYS).for_each(|key| drop(dev.run(&format!("put k{key} v")).ok()));
    switch_to_ghosts(&dev);

    edit(&dev, |servers| servers.truncate(4));
    let start = |number| {
        let new = node(&dev, format!("new-{number}"), free_address());
        let dir = configure(&dev, &new.name, &dev.path(&format!("{}.key", new.name)), &new.address);
        run(&dir, "--config replica.toml format").ok();
        edit(&dev, |servers| servers.push(new));
        serve(&dir)
    };
    let _running: Vec<_> = (0..4).map(start).collect();
    dev.run("cluster apply --assume-newest").fails(2, "--never-started");
    dev.run("cluster apply --assume-newest --never-started").ok();
    (0..KEYS).for_each(|key| assert_eq!(dev.run(&format!("get k{key}")).ok(), "v"));
}

#[test]
fn no_server_that_answers_or_held_keys_passes_for_one_that_never_started() {
    let dev = Dev::start("--gateways 0");
    let apply = "cluster apply --assume-newest --never-started --timeout 1ms";
    let running = node(&dev, "running".into(), free_address());
    let dir = configure(&dev, "running", &dev.path("running.key"), &running.address);
    let _running = serve(&dir);
    switch_to_ghosts(&dev);
    edit(&dev, |servers| servers[4] = running);
    eventually("it has joined", || {
        dev.run(apply);
        dev.status_of("running")["epoch"] == 4
    });

    let signed = dev.run("cluster show").ok();
    for (place, cause) in [(4, "running has started"), (0, "only servers that the change")] {
        let other = node(&dev, format!("other-{place}"), free_address());
        edit(&dev, |servers| servers[place] = other);
        dev.run(apply).fails(2, cause);
        assert_eq!(dev.run("cluster show").ok(), signed);
    }
}
