//! Transactions and batched updates in a namespace that is past its quota.

use quorate_client::collections::{Data, List};
use quorate_client::{Change, ErrorKind, Kind};

use super::{ask_gateway, open};
use crate::harness::{Dev, eventually};

#[test]
fn only_what_grows_a_key_is_refused() {
    let dev = Dev::start("");
    let client = open(&dev, "cluster/client/client.toml");
    for name in ["a", "b", "c"] {
        client.put(name, [1; 1000]).wait().unwrap();
    }
    let listed = dev.run("namespace usage --json").json();
    let namespace = listed["namespaces"][0]["namespace"].as_str().unwrap();
    dev.run(&format!("namespace quota {namespace} 100B")).ok();
    eventually("it is full", || ask_gateway(&dev, "MSET c 1 new 1").contains("quota"));

    // The client's thread is held until both updates wait, so that they share a batch.
    let (release, released) = std::sync::mpsc::channel::<()>();
    let blocker = client.update("c", move |_| {
        _ = released.recv();
        Change::Keep
    });
    let [same, larger] =
        [1000, 5000].map(|length| client.update("a", move |_| Change::Set(vec![2; length])));
    drop(release);
    blocker.wait().unwrap();
    same.wait().unwrap();
    assert_eq!(larger.wait().unwrap_err().kind(), ErrorKind::NoRoom);

    assert!(ask_gateway(&dev, &format!("MSET a 1 b {}", "x".repeat(5000))).contains("quota"));
    eventually("a transaction shrinks keys", || ask_gateway(&dev, "MSET a 1 b 2") == "+OK");
    client.settle("never written").wait().unwrap();
}

#[test]
fn lists_can_be_trimmed_and_their_pages_are_freed() {
    let dev = Dev::start("");
    let (client, elements) = (open(&dev, "cluster/client/client.toml"), vec![vec![1; 100]; 500]);
    client.execute(List::new("long").push_back(&elements)).wait().unwrap();
    // Its next write would spill it.
    client.put_content("due", Data::List(elements).encode().unwrap()).wait().unwrap();
    let listed = dev.run("namespace usage --json").json();
    let namespace = listed["namespaces"][0]["namespace"].as_str().unwrap();
    dev.run(&format!("namespace quota {namespace} 100B")).ok();
    let is_refused =
        || ask_gateway(&dev, &format!("SET {} 1", rand::random::<u64>())).contains("quota");
    eventually("it is full", is_refused);

    eventually("a list is trimmed", || ask_gateway(&dev, "LTRIM due 100 -1") == "+OK");
    eventually("a long list is deleted", || ask_gateway(&dev, "DEL long").starts_with(':'));
    eventually("only the number of slots is left", || {
        let mut scan = client.scan().with_hidden_keys();
        let entries = std::iter::from_fn(|| scan.wait_next()).flatten();
        entries.filter(|entry| entry.kind == Kind::Hidden).count() == 1
    });
}

#[test]
fn deletes_of_many_absent_keys_leave_no_records() {
    let dev = Dev::start("");
    dev.run(&format!("put present {}", "x".repeat(5000))).ok();
    let listed = dev.run("namespace usage --json").json();
    let namespace = listed["namespaces"][0]["namespace"].as_str().unwrap();
    dev.run(&format!("namespace quota {namespace} 100B")).ok();
    eventually("it is full", || ask_gateway(&dev, "MSET present 1 new 1").contains("quota"));

    let absent = |count| String::from_iter((0..count).map(|key| format!(" absent{key}")));
    let reply = ask_gateway(&dev, &format!("DEL{}", absent(200)));
    assert!(reply.starts_with('-'), "{reply}");
    eventually("a delete that frees more than it leaves is saved", || {
        ask_gateway(&dev, &format!("DEL present{}", absent(3))).starts_with(':')
    });
    assert!(super::usage(&dev, namespace)["keys"].as_u64().unwrap() < 32);
}
