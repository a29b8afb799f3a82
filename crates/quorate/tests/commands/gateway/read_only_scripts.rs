//! Scripts that only read.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use quorate_client::ClientConfig;

use super::{Gateway, Peer, patient_gateway};
use crate::harness::{Dev, command};

#[test]
fn a_script_adds_up_busy_keys_that_it_has_not_declared() {
    let dev = Dev::start("--gateways 0");
    let gateway = patient_gateway(&dev, "gateway", "");
    let (mut reader, is_over) = (Peer::connect(gateway.address), AtomicBool::new(false));
    assert_eq!(reader.ask("MSET a 1000 b 1000"), "+OK");
    let transfer = "EVAL \"redis.call('decr', KEYS[1]) return redis.call('incr', KEYS[2])\" 2 a b";
    let total = "EVAL_RO \"return redis.call('get', 'a') + redis.call('get', 'b')\" 0";
    std::thread::scope(|scope| {
        for _ in 0..8 {
            scope.spawn(|| {
                let mut writer = Peer::connect(gateway.address);
                while !is_over.load(Relaxed) {
                    assert!(writer.ask(transfer).starts_with(':'));
                }
            });
        }
        let wrong = (0..300).map(|_| reader.ask(total)).find(|sum| sum != ":2000");
        is_over.store(true, Relaxed);
        assert_eq!(wrong, None);
    });
}

/// A run that lacks a key or a page guesses, and so takes the branch that writes.
#[test]
fn a_readers_gateway_refuses_a_script_only_if_the_run_that_counts_writes() {
    let dev = Dev::start("--gateways 0");
    dev.run("namespace issue reader --owner cluster/client/dev.owner --role reader").ok();
    let map = ClientConfig::load(&dev.path("cluster/client/client.toml")).unwrap().map_file;
    let config = format!("map_file = {map:?}\ncredential_file = 'reader'\ntimeout_ms = 30000");
    fs::write(dev.path("reader.toml"), config).unwrap();
    let line = "--config reader.toml gateway --listen 127.0.0.1:0 --metrics 127.0.0.1:0";
    let readers = Gateway::run(&dev, "reader.log", &mut command(dev.dir(), line));
    let writers = patient_gateway(&dev, "writer", "");
    let [mut reader, mut writer] = [&readers, &writers].map(|it| Peer::connect(it.address));
    assert_eq!(writer.ask("SET fee 3"), "+OK");
    assert_eq!(writer.ask(&format!("RPUSH list{}", " 3".repeat(5000))), ":5000");
    let or_set = |read| {
        format!("EVAL \"if {read} ~= '3' then redis.call('set', KEYS[1] or 'k', 0) end return 3\"")
    };
    let declared = or_set("redis.call('get', KEYS[1])");
    assert!(reader.ask(&format!("{declared} 1 absent")).contains("reading only"));
    for call in [
        format!("{declared} 1 fee"),
        format!("{} 0", or_set("redis.call('get', 'fee')")),
        format!("{} 1 list", or_set("redis.call('lindex', KEYS[1], 2500)")),
    ] {
        (0..3).for_each(|_| assert_eq!(reader.ask(&call), ":3", "{call}"));
    }
}
