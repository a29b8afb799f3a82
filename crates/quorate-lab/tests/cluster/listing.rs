//! SCAN, KEYS, DBSIZE, FLUSHDB and INFO, through a real gateway.

use std::collections::BTreeSet;

use redis::{Connection, InfoDict, cmd, pipe};

use crate::fixture::Fixture;
use crate::scripts::{connect, error, patient};

const KEYS: usize = 3500;

fn fill(connection: &mut Connection) -> BTreeSet<String> {
    let names = BTreeSet::from_iter((0..KEYS).map(|n| format!("key:{n}")));
    cmd("MSET").arg(Vec::from_iter(names.iter().map(|name| (name, 1)))).exec(connection).unwrap();
    names
}

fn page(connection: &mut Connection, cursor: u64) -> (u64, Vec<String>) {
    cmd("SCAN").arg(cursor).query(connection).unwrap()
}

#[test]
fn a_scan_gives_each_key_once_however_its_cursors_are_used() {
    let (_cluster, address) = patient();
    let names = fill(&mut connect(address).unwrap());
    for is_disturbed in [false, true] {
        let (mut cursor, mut found, mut pages) = (0, Vec::new(), 0);
        while cursor != 0 || pages == 0 {
            let mut connection = connect(address).unwrap();
            if is_disturbed {
                // A reply is lost, and other callers' abandoned scans push this one out.
                page(&mut connection, cursor);
                (0..5).for_each(|_| _ = page(&mut connection, 0));
            }
            let (next, keys) = page(&mut connection, cursor);
            assert!(next < 1 << 53);
            (cursor, pages) = (next, pages + 1);
            found.extend(keys);
        }
        assert!(pages >= 4 && found.len() == KEYS && BTreeSet::from_iter(found) == names);
    }
    assert!(
        error(&mut connect(address).unwrap(), cmd("SCAN").arg(12345)).contains("invalid cursor")
    );
}

#[test]
fn a_listing_keeps_its_place_in_a_pipeline() {
    let (cluster, address) = patient();
    let mut connection = connect(address).unwrap();
    fill(&mut connection);
    let mut all = pipe();
    all.sadd("set", 1).ignore().del("key:0").ignore().cmd("DBSIZE").keys("?e[t]*");
    all.cmd("FLUSHDB").ignore().set("later", 1).ignore().keys("*").exists("key:1");
    let expected = (KEYS, ["set".to_owned()], ["later".to_owned()], false);
    assert_eq!(all.query(&mut connection), Ok(expected));
    assert_eq!(cluster.client().get("key:1").wait(), Ok(None));
}

#[test]
fn info_counts_what_the_gateway_has_done() {
    let (_cluster, address) = patient();
    let mut connection = connect(address).unwrap();
    let mut read = || {
        let info: InfoDict = cmd("INFO").query(&mut connection).unwrap();
        assert!(info.get::<u64>("used_memory").unwrap() > 1 << 20 && !info.contains_key(&"db0"));
        assert!(info.get::<u64>("connected_clients").unwrap() >= 1);
        ["total_connections_received", "total_commands_processed", "total_error_replies"]
            .map(|field| info.get::<u64>(field).unwrap())
    };
    let before = read();
    error(&mut connect(address).unwrap(), &cmd("GET"));
    assert!(read().iter().zip(before).all(|(now, before)| *now > before));
}

#[test]
fn a_flush_deletes_no_key_that_was_settled_after_it_began() {
    let (_cluster, address) = patient();
    let [mut flusher, mut other] = [(); 2].map(|()| connect(address).unwrap());
    let names = Vec::from_iter(fill(&mut other));
    let mut rewrite = pipe();
    names.iter().for_each(|name| _ = rewrite.cmd("SETTLE").arg(name).set(name, 2));
    flusher.send_packed_command(&cmd("FLUSHDB").get_packed_command()).unwrap();
    while cmd("EXISTS").arg(&names[..50]).query(&mut other) == Ok(50) {}
    rewrite.exec(&mut other).unwrap();
    _ = flusher.recv_response();
    assert_eq!(cmd("EXISTS").arg(&names).query(&mut other), Ok(KEYS));
}

#[test]
fn a_flush_ends_although_reading_the_deleted_keys_outlasts_the_timeout() {
    let mut cluster =
        Fixture::start(1, |args| (args.rtt, args.dev.gateways) = (Some(200), Some(1)));
    let client = cluster.client();
    let puts = Vec::from_iter((0..KEYS).map(|number| client.put(number.to_string(), "1")));
    puts.into_iter().for_each(|put| _ = put.wait().unwrap());
    let mut connection = connect(cluster.manifest().gateways[0].address).unwrap();
    cluster.eventually("a flush ends", |_| cmd("FLUSHDB").exec(&mut connection).is_ok());
    assert!(error(&mut connection, &cmd("DBSIZE")).starts_with("NOTAPPLIED"));
    assert!(client.scan().wait_next().is_none());
}

#[test]
fn a_flush_fences_the_keys_whose_deletes_may_yet_take_effect() {
    let mut cluster = Fixture::unordered(None);
    let (client, address) = (cluster.client(), cluster.manifest().gateways[0].address);
    let (names, mut all) = (Vec::from_iter((0..KEYS).map(|it| it.to_string())), pipe());
    all.cmd("FLUSHDB");
    names.iter().for_each(|name| _ = all.exists(name));
    // The pause may come when no delete has been proposed.
    cluster.eventually("a key is fenced", |cluster| {
        let puts = Vec::from_iter(names.iter().map(|name| client.put(name, "1")));
        puts.into_iter().for_each(|put| _ = put.wait());
        let (mut connection, nodes) = (connect(address).unwrap(), cluster.honest_nodes());
        connection.send_packed_command(&all.get_packed_pipeline()).unwrap();
        _ = names.iter().find(|name| client.get(name).wait() == Ok(None));
        nodes.iter().for_each(|node| cluster.set_paused(&node.name, true).unwrap());
        let replies = (0..=KEYS).map(|_| format!("{:?}", connection.recv_response()));
        let fenced = replies.filter(|reply| reply.contains("an earlier write to this key")).count();
        nodes.iter().for_each(|node| cluster.set_paused(&node.name, false).unwrap());
        fenced > 0
    });
}

#[test]
fn no_write_follows_a_flush_that_failed_and_no_delete_follows_the_next_command() {
    let mut cluster = Fixture::start(1, |args| args.dev.gateways = Some(1));
    let (client, address) = (cluster.client(), cluster.manifest().gateways[0].address);
    let names = Vec::from_iter((0..KEYS).map(|it| it.to_string()));
    let pipeline = pipe().cmd("FLUSHDB").set("after", 1).get_packed_pipeline();
    // The pause may come when the flush has ended.
    cluster.eventually("a flush ends as unknown", |cluster| {
        let puts = Vec::from_iter(names.iter().map(|name| client.put(name, "1")));
        puts.into_iter().for_each(|put| _ = put.wait());
        let (mut connection, nodes) = (connect(address).unwrap(), cluster.honest_nodes());
        connection.send_packed_command(&pipeline).unwrap();
        _ = names.iter().find(|name| client.get(name).wait() == Ok(None));
        nodes.iter().for_each(|node| cluster.set_paused(&node.name, true).unwrap());
        let flushed = format!("{:?}", connection.recv_response());
        nodes.iter().for_each(|node| cluster.set_paused(&node.name, false).unwrap());
        let set = format!("{:?}", connection.recv_response());
        if !flushed.contains("UNKNOWN") {
            return false;
        }
        assert!(set.contains("NOTAPPLIED"), "{set}");
        let mut left = 0;
        cluster.eventually("the connection goes on", |_| {
            cmd("EXISTS").arg(&names).query(&mut connection).map(|count| left = count).is_ok()
        });
        cluster.eventually("the keys are settled", |_| {
            let settles = Vec::from_iter(names.iter().map(|name| client.settle(name)));
            let found = Result::<Vec<_>, _>::from_iter(settles.into_iter().map(|it| it.wait()));
            found.map(|found| assert_eq!(found.iter().flatten().count(), left)).is_ok()
        });
        true
    });
}
