//! An index that has filled its memory.

use quorate_client::{Client, ErrorKind};

use super::{ask_gateway, open, tenant};
use crate::harness::{Dev, eventually};
use crate::rotation::OWNER;

/// That allows some thousands of keys.
const SMALL: &str = "--replica-tuning memory_bytes=500000";

/// Adds keys until there is no room, and then settles absent ones until that fails too.
fn use_up_the_overdraft(client: &Client) {
    let put = |round: usize| {
        let puts = Vec::from_iter((0..20).map(|key| client.put(format!("{round}-{key}"), "1")));
        puts.into_iter().filter_map(|put| put.wait().err()).last()
    };
    assert!((0..1000).filter_map(put).any(|error| error.kind() == ErrorKind::NoRoom));
    let refusals = (0..10_000).filter_map(|key| client.settle(format!("absent{key}")).wait().err());
    assert_eq!(refusals.take(10).count(), 10);
}

#[test]
fn a_neighbour_that_fills_the_index_stops_no_delete_of_several_keys() {
    let dev = Dev::start(SMALL);
    let own = open(&dev, "cluster/client/client.toml");
    ["a", "b"].iter().for_each(|key| drop(own.put(key, "value").wait().unwrap()));
    use_up_the_overdraft(&tenant(&dev).1);
    assert!(dev.status_of("node-0")["index_percent"].as_u64() >= Some(106));
    assert_eq!(ask_gateway(&dev, "DEL a b").trim(), ":2");
}

/// So it is after an upgrade from a release that had no limit, or on a smaller machine.
#[test]
fn an_index_that_is_far_past_its_limit_stops_no_revocation_rotation_or_reopening() {
    let mut dev = Dev::start("--gateways 0");
    let client = open(&dev, "cluster/client/client.toml");
    let puts = Vec::from_iter((0..200).map(|key| client.put(format!("k{key}"), "1")));
    puts.into_iter().for_each(|put| drop(put.wait().unwrap()));
    dev.run(&format!("namespace issue thief {OWNER} --role writer")).ok();
    dev.stop();
    dev.resume("--replica-tuning memory_bytes=10000");
    eventually("the index is full", || dev.run("put new 1").stderr.contains("no room"));
    dev.run(&format!("namespace revoke thief {OWNER}")).ok();
    dev.run(&format!("namespace rotate {OWNER} --keep cluster/client/dev.credential")).ok();
    dev.run("cluster restore --group 0").ok();
    dev.run(&format!("namespace reopen {OWNER}")).ok();
    assert_eq!(dev.run("get k1").ok(), "1");
}
