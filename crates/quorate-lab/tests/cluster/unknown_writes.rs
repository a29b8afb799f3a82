//! A write that has ended as unknown must not replace what was saved after it was settled.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::time::Duration;

use quorate_client::{Client, Entry, Error, Loader};
use quorate_lab::cluster::Rig;
use quorate_lab::cluster::relay::Cut;

use crate::fixture::{Fixture, PATIENCE};

/// Far more than a write's first round sends.
const LARGE: usize = 200_000;

fn relayed(gateways: usize) -> Fixture {
    Fixture::start(1, |args| (args.rtt, args.dev.gateways) = (Some(0), Some(gateways as _)))
}

/// Keeps large values from the replicas, so that a write of one is signed and reaches none.
fn hold_large_values(cluster: &Fixture) {
    let cut = Cut { longest: Some(12_000), ..Cut::default() };
    cluster.nodes().iter().for_each(|node| cluster.relay(&node.name, |it| it.cut(cut)).unwrap());
}

fn lose_what_is_held(cluster: &Fixture) {
    for node in cluster.nodes() {
        cluster.relay(&node.name, |relay| relay.reset()).unwrap();
    }
}

fn heal(cluster: &Fixture) {
    for node in cluster.nodes() {
        cluster.relay(&node.name, |relay| relay.cut(Cut::default())).unwrap();
    }
}

/// Sends a command to a gateway until the answer is not `NOTAPPLIED`. Gives a string's first bytes,
/// or any other reply's line.
fn insist(cluster: &mut Fixture, gateway: usize, command: &[&str]) -> String {
    let (address, mut reply) = (cluster.manifest().gateways[gateway].address, String::new());
    let words = command.iter().map(|word| format!("${}\r\n{word}\r\n", word.len()));
    let request = format!("*{}\r\n{}", command.len(), String::from_iter(words));
    cluster.eventually("the gateway takes the command", |_| {
        let mut stream = TcpStream::connect(address).unwrap();
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        stream.write_all(request.as_bytes()).unwrap();
        let mut lines = BufReader::new(stream).lines().map(Result::unwrap);
        reply = lines.next().unwrap();
        if reply.starts_with('$') && reply != "$-1" {
            reply = lines.next().unwrap().chars().take(20).collect();
        }
        !reply.starts_with("-NOTAPPLIED")
    });
    reply
}

#[test]
fn an_unknown_set_does_not_replace_what_another_gateway_saved_after_a_settle() {
    let (mut cluster, large) = (relayed(2), "x".repeat(LARGE));
    while insist(&mut cluster, 0, &["SET", "k", "first"]) != "+OK" {}
    hold_large_values(&cluster);
    assert!(insist(&mut cluster, 0, &["SET", "k", &large]).starts_with("-UNKNOWN"));
    cluster.set_paused(&Rig::gateway_name(0), true).unwrap();
    lose_what_is_held(&cluster);
    heal(&cluster);

    let settled = insist(&mut cluster, 1, &["SETTLE", "k"]);
    while insist(&mut cluster, 1, &["SET", "k", "newer", "XX"]) != "+OK" {}
    cluster.set_paused(&Rig::gateway_name(0), false).unwrap();
    assert_eq!(insist(&mut cluster, 0, &["SETTLE", "k"]), "newer", "it was settled as {settled}");
}

#[test]
fn an_unknown_set_that_is_still_on_its_way_is_decided_by_a_settle_on_its_own_gateway() {
    let (mut cluster, large) = (relayed(1), "x".repeat(LARGE));
    while insist(&mut cluster, 0, &["SET", "k", "first"]) != "+OK" {}
    hold_large_values(&cluster);
    assert!(insist(&mut cluster, 0, &["SET", "k", &large]).starts_with("-UNKNOWN"));
    heal(&cluster);

    let settled = loop {
        match insist(&mut cluster, 0, &["SETTLE", "k"]) {
            unknown if unknown.starts_with("-UNKNOWN") => {}
            settled => break settled,
        }
    };
    // A settle of another client would finish any proposal that was left open.
    let found = cluster.client().settle("k").wait().unwrap().unwrap();
    assert!(found.starts_with(settled.as_bytes()), "it was settled as {settled}");
}

/// Repeats a write, with ever more time, until it ends as unknown.
fn leave_in_doubt(client: &Client, write: impl Fn(&Client) -> Result<(), Error>) {
    let mut timeout = Duration::from_millis(500);
    while !write(&client.with_timeout(timeout)).unwrap_err().is_outcome_unknown() {
        timeout *= 2;
        assert!(timeout < PATIENCE, "the write was never signed");
    }
}

#[test]
fn a_client_settles_the_unknown_put_of_another() {
    let (cluster, large) = (relayed(0), vec![b'x'; LARGE]);
    let (first, second) = (cluster.client(), cluster.client());
    hold_large_values(&cluster);
    leave_in_doubt(&first, |client| client.put("k", &large).wait().map(drop));
    assert_eq!(second.settle("k").wait(), Ok(None));
    heal(&cluster);
    // This follows the put in its sessions.
    assert!(first.settle("k").wait() == Ok(None));
}

#[test]
fn the_unknown_put_of_a_loader_that_has_ended_replaces_no_later_update() {
    let (cluster, large) = (relayed(0), vec![b'x'; LARGE]);
    let (loading, heir) = (cluster.client(), cluster.client());
    hold_large_values(&cluster);
    leave_in_doubt(&loading, |client| {
        let mut loader = Loader::new(client);
        loader.put(Entry { name: "k".into(), value: large.clone(), ..Entry::default() })?;
        loader.drain()
    });
    assert!(heir.create("k", "later").wait().unwrap().wrote());
    heal(&cluster);
    assert!(loading.settle("k").wait() == Ok(Some("later".into())));
}

/// Only one replica takes the puts, and it is down while the commands run.
#[test]
fn an_unknown_put_undoes_no_later_command_even_one_that_changed_nothing() {
    let (mut cluster, large) = (relayed(1), vec![b'x'; LARGE]);
    let cases: [&[&str]; 8] = [
        &["SET", "set", "later"],
        &["ERASE", "erase"],
        &["DEL", "del"],
        &["UNLINK", "unlink"],
        &["DEL", "many", "more"],
        &["GETDEL", "getdel"],
        &["EXPIRE", "expire", "0"],
        &["PERSIST", "persist"],
    ];
    let [holder, other, ..] = &cluster.nodes()[..] else { unreachable!() };
    cluster.client().put("persist", "kept").wait().unwrap();
    hold_large_values(&cluster);
    cluster.relay(&holder.name, |relay| relay.cut(Cut::default())).unwrap();
    std::thread::scope(|scope| {
        for command in cases {
            // Each has sessions of its own, which a held value blocks.
            let (writer, large) = (cluster.client(), &large);
            scope.spawn(move || {
                leave_in_doubt(&writer, |it| it.put(command[1], large).wait().map(drop))
            });
        }
    });
    cluster.kill(&[&holder.name]).unwrap();
    lose_what_is_held(&cluster);
    heal(&cluster);
    let left = cases.map(|command| {
        let mut replies = std::iter::repeat_with(|| insist(&mut cluster, 0, command));
        let reply = replies.find(|reply| !reply.starts_with("-UNKNOWN")).unwrap();
        assert!(!reply.starts_with('-'), "{command:?}: {reply}");
        cluster.client().get(command[1]).wait().unwrap()
    });

    cluster.revive(&holder.name).unwrap();
    cluster.wait_until_voting(PATIENCE).unwrap();
    cluster.kill(&[&other.name]).unwrap();
    let settled = |name| cluster.client().settle(name).wait().unwrap();
    let undone = cases.iter().zip(left).filter(|(command, left)| settled(command[1]) != *left);
    let undone = Vec::from_iter(undone.map(|(command, _)| command[0]));
    assert!(undone.is_empty(), "{undone:?} were undone");
}
