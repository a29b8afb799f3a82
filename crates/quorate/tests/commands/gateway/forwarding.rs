//! Gateways that forward their gets to each other.

use std::fs;

use rustix::process::Signal;

use super::{Gateway, Peer, logged_address, patient_gateway};
use crate::harness::{Dev, eventually, signal};

/// A gateway that takes others' gets, and one that forwards all of its own to it.
fn agent_and_origin(dev: &Dev) -> (Gateway, Gateway) {
    let agent = Gateway::with(dev, "agent.log", "--peer-listen 127.0.0.1:0");
    let peers = format!("--peers {}", logged_address(dev, "agent.log", "serving peers").unwrap());
    let origin = Gateway::with(dev, "origin.log", &peers);
    origin.await_metric("peers 1");
    (agent, origin)
}

/// The same, with timeouts so long that the agent declines no get for being slow.
fn patient_agent_and_origin(dev: &Dev) -> (Gateway, Gateway) {
    let agent = patient_gateway(dev, "agent", "--peer-listen 127.0.0.1:0");
    agent.await_status("/readyz", "200");
    let address = logged_address(dev, "agent.log", "serving peers").unwrap();
    let origin = patient_gateway(dev, "origin", &format!("--peers {address}"));
    origin.await_metric("peers 1");
    (agent, origin)
}

#[test]
fn an_agent_runs_gets_and_leaves_every_write_to_its_origin() {
    let dev = Dev::start("--gateways 0");
    let (agent, origin) = patient_agent_and_origin(&dev);
    let mut peer = Peer::connect(origin.address);
    let commands = ["SET a 1", "INCR a", "GETSET a 5", "SETTLE a", "GET a", "ERASE a", "GET a"];
    assert_eq!(commands.map(|it| peer.ask(it)), ["+OK", ":2", "2", "5", "5", "+OK", "$-1"]);
    assert_eq!(agent.metric("signed_items_total"), 0);
    // If the agent had declined the first get, the origin would have kept the second.
    assert_eq!(origin.metric("forwarded_total"), 2);
}

#[test]
fn an_agent_that_shuts_down_fails_no_command() {
    let dev = Dev::start("--gateways 0");
    let (mut agent, origin) = agent_and_origin(&dev);
    let mut peer = Peer::connect(origin.address);
    assert_eq!(peer.ask("GET n"), "$-1");
    signal(agent.process.0.id(), Signal::TERM);
    for count in 1.. {
        let has_ended = agent.process.0.try_wait().unwrap().is_some();
        let replies = [peer.ask("INCR n"), peer.ask("GET n")];
        assert_eq!(replies, [format!(":{count}"), count.to_string()], "a shutdown loses nothing");
        if has_ended {
            break;
        }
    }
}

#[test]
fn deadlines_and_transactions_work_beside_forwarded_commands() {
    let dev = Dev::start("--gateways 0");
    let (_agent, origin) = agent_and_origin(&dev);
    let mut peer = Peer::connect(origin.address);
    let commands = ["MSET a 1 b 2", "EXPIREAT a 4000000000", "INCR a", "EXPIRETIME a", "SET c 3"];
    assert_eq!(commands.map(|it| peer.ask(it)), ["+OK", ":1", ":2", ":4000000000", "+OK"]);
    // Only `c` has no mark, so the keys are read again, and that must come before the next command.
    assert_eq!(peer.ask("MGET b c\nSET c 4"), "*2");
    assert_eq!([(); 3].map(|()| peer.reply()), ["2", "3", "+OK"]);
    assert!(peer.ask("QUORATE.RESOLVE 12").starts_with("-ERR a transaction's id"));
    assert_eq!(peer.ask(&format!("QUORATE.RESOLVE {}", "0".repeat(46))), ":0");
}

#[test]
fn a_frozen_agent_fails_no_command() {
    let dev = Dev::start("--gateways 0");
    let (agent, origin) = agent_and_origin(&dev);
    let mut peer = Peer::connect(origin.address);
    assert_eq!(peer.ask("SET a first"), "+OK");
    agent.freeze();
    let replies = [peer.ask("GET a\nSET b older"), peer.reply(), peer.ask("SET b newer")];
    signal(agent.process.0.id(), Signal::CONT);
    assert_eq!(replies, ["first", "+OK", "+OK"]);
    origin.await_metric("peers 1");
    assert_eq!(peer.ask("GET b"), "newer");
}

#[test]
fn a_link_carries_nothing_once_either_end_has_a_new_credential() {
    for renewed in ["agent", "origin"] {
        let dev = Dev::start("--gateways 0");
        let (agent, origin) = patient_agent_and_origin(&dev);
        let mut peer = Peer::connect(origin.address);
        assert_eq!([peer.ask("SET k secret"), peer.ask("GET k")], ["+OK", "secret"]);

        dev.run("namespace issue new --owner cluster/client/dev.owner --role writer").ok();
        fs::rename(dev.path("new"), dev.path(&format!("{renewed}.credential"))).unwrap();
        signal(if renewed == "agent" { &agent } else { &origin }.process.0.id(), Signal::HUP);
        let log = || fs::read_to_string(dev.path(&format!("{renewed}.log"))).unwrap();
        eventually("it has the new credential", || log().contains("using the new credential"));
        assert_eq!(peer.ask("GET k"), "secret");
        assert_eq!(origin.metric("peers"), 0, "the {renewed} kept the link");
    }
}

#[test]
fn a_link_ends_when_its_credential_is_revoked() {
    let dev = Dev::start("--gateways 0");
    let (_agent, origin) = patient_agent_and_origin(&dev);
    dev.run("namespace revoke origin.credential --owner cluster/client/dev.owner").ok();
    let mut peer = Peer::connect(origin.address);
    eventually("the link ends", || {
        peer.ask("GET k").starts_with('-') && origin.metric("peers") == 0
    });
    let log = || fs::read_to_string(dev.path("origin.log")).unwrap();
    eventually("the origin is refused", || log().contains("not ready"));
}
