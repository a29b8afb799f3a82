//! Transactions and batched updates in a namespace that is past its quota.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;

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
fn pops_empty_long_lists_although_they_move_pages_into_their_heads() {
    let dev = Dev::start("");
    let client = open(&dev, "cluster/client/client.toml");
    let elements = Vec::from_iter((0..150).map(|number| format!("{number:060}").into_bytes()));
    for name in ["library", "gateway", "script"] {
        client.execute(List::new(name).push_back(&elements)).wait().unwrap();
    }
    client.put("other", "v").wait().unwrap();
    let listed = dev.run("namespace usage --json").json();
    let namespace = listed["namespaces"][0]["namespace"].as_str().unwrap();
    dev.run(&format!("namespace quota {namespace} 100B")).ok();
    eventually("both know that it is full", || {
        let new = || rand::random::<u64>().to_string();
        client.put(new(), "v").wait().is_err_and(|it| it.kind() == ErrorKind::NoRoom)
            && ask_gateway(&dev, &format!("SET {} v", new())).contains("quota")
    });

    let push = client.execute(List::new("library").push_back([vec![1; 900]])).wait();
    assert_eq!(push.unwrap_err().kind(), ErrorKind::NoRoom);
    // Its second key makes it a transaction.
    let script = "\"redis.call('SET', KEYS[2], 'w') return tonumber(redis.call('RPOP', KEYS[1]))\"";
    for (number, element) in elements.iter().enumerate() {
        let popped = client.execute(List::new("library").pop_front()).wait();
        assert_eq!(popped.unwrap().as_ref(), Some(element));
        let pop = ["LPOP", "RPOP"][number % 2];
        assert_eq!(ask_gateway(&dev, &format!("{pop} gateway")), "$60");
        let reply = ask_gateway(&dev, &format!("EVAL {script} 2 script other"));
        assert_eq!(reply, format!(":{}", elements.len() - 1 - number));
    }
    assert_eq!(ask_gateway(&dev, "EXISTS library gateway script"), ":0");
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

/// A namespace that is past its quota, with a list of 100 elements and a string.
fn full_with_a_list() -> (Dev, quorate_client::Client) {
    let dev = Dev::start("");
    let client = open(&dev, "cluster/client/client.toml");
    client.execute(List::new("list").push_back(vec![vec![1; 20]; 100])).wait().unwrap();
    client.put("string", "v").wait().unwrap();
    let listed = dev.run("namespace usage --json").json();
    let namespace = listed["namespaces"][0]["namespace"].as_str().unwrap();
    dev.run(&format!("namespace quota {namespace} 100B")).ok();
    eventually("both know that it is full", || {
        let new = || rand::random::<u64>().to_string();
        client.put(new(), "v").wait().is_err_and(|it| it.kind() == ErrorKind::NoRoom)
            && ask_gateway(&dev, &format!("SET {} v", new())).contains("quota")
    });
    (dev, client)
}

#[test]
fn a_refused_command_fails_none_that_waited_with_it() {
    let (_dev, client) = full_with_a_list();
    let ((entered, has_entered), (release, released)) =
        (std::sync::mpsc::channel(), std::sync::mpsc::channel::<()>());
    let _blocker = client.update("string", move |_| {
        _ = (entered.send(()), released.recv());
        Change::Keep
    });
    has_entered.recv().unwrap();
    let push = || client.execute(List::new("list").push_back([vec![2; 1000]]));
    let trim = quorate_client::collections::Command::raw(["LTRIM", "list", "1", "-1"]);
    let (leading, before, trim, after) = (push(), push(), client.execute(trim), push());
    drop(release);
    trim.wait().unwrap();
    for push in [leading, before, after] {
        assert_eq!(push.wait().unwrap_err().kind(), ErrorKind::NoRoom);
    }
}

#[test]
fn a_refused_command_fails_no_other_of_its_pipeline() {
    let (dev, _) = full_with_a_list();
    let long = "x".repeat(2000);
    let pipeline = [
        (format!("RPUSH list {long}"), "quota"),
        ("LTRIM list -90 -1".into(), "+OK"),
        ("LLEN list".into(), ":90"),
        ("SET string w".into(), "+OK"),
        (format!("APPEND string {long}"), "quota"),
        ("STRLEN string".into(), ":1"),
    ];
    // On a busy machine a command may run out of time.
    eventually("each has its own outcome", || {
        let mut stream = TcpStream::connect(dev.manifest().gateways[0].address).unwrap();
        let lines = String::from_iter(pipeline.iter().map(|(line, _)| format!("{line}\r\n")));
        stream.write_all(lines.as_bytes()).unwrap();
        let replies = pipeline.iter().zip(BufReader::new(stream).lines());
        let replies = Vec::from_iter(replies.map(|((_, expected), it)| (*expected, it.unwrap())));
        let is_own = |it: &(&str, String)| it.0 == "quota" || !it.1.contains("quota");
        assert!(replies.iter().all(is_own), "{replies:?}");
        replies.iter().all(|(expected, reply)| reply.contains(expected))
    });
}
