//! What fails a `WATCH`.

use rustix::process::Signal;

use super::{Gateway, Peer};
use crate::harness::{Dev, eventually};

#[test]
fn a_watch_that_timed_out_takes_no_later_version() {
    let dev = Dev::start("--gateways 0");
    let gateway = Gateway::start(&dev);
    let mut peer = Peer::connect(gateway.address);

    super::signal_two(&dev, Signal::STOP);
    let watched = peer.ask("WATCH k");
    super::signal_two(&dev, Signal::CONT);
    assert!(watched.starts_with("-NOTAPPLIED "), "{watched}");

    eventually("the replicas answer", || peer.ask("GET k") == "$-1");
    assert_eq!([peer.ask("MULTI"), peer.ask("SET k 1")], ["+OK", "+QUEUED"]);
    assert!(peer.ask("EXEC").starts_with("-EXECABORT "));
}

#[test]
fn no_write_follows_an_exec_whose_watch_has_failed() {
    let dev = Dev::start("--gateways 0");
    let gateway = Gateway::start(&dev);
    let mut peer = Peer::connect(gateway.address);

    super::signal_two(&dev, Signal::STOP);
    let watched = peer.ask("WATCH payer");
    super::signal_two(&dev, Signal::CONT);
    assert!(watched.starts_with("-NOTAPPLIED "), "{watched}");

    eventually("the replicas answer", || peer.ask("GET payer") == "$-1");
    assert_eq!([peer.ask("MULTI"), peer.ask("DECR payer")], ["+OK", "+QUEUED"]);
    assert!(peer.ask("EXEC\r\nINCR payee").starts_with("-EXECABORT "));
    assert!(peer.reply().starts_with("-NOTAPPLIED an earlier write"));
}

#[test]
fn every_write_of_the_same_value_fails_a_watch_and_nothing_else_does() {
    let dev = Dev::start("--gateways 0");
    let gateway = Gateway::start(&dev);
    let [mut peer, mut other] = [(); 2].map(|()| Peer::connect(gateway.address));
    assert_eq!(other.ask("SET k 1"), "+OK");
    for (commands, fails) in [
        ("INCRBY k 0", true),
        ("MSET k 1 j 1", true),
        ("EVAL redis.call([[incrby]],KEYS[1],0) 2 k j", true),
        ("EVAL redis.call([[incrby]],KEYS[2],0) 2 k j", false),
        ("MSETNX k 2 j 2", false),
        ("SETTLE k", false),
    ] {
        assert_eq!(peer.ask("WATCH k"), "+OK");
        let reply = Peer::connect(gateway.address).ask(commands);
        assert!(!reply.starts_with('-'), "{reply}");
        assert_eq!(peer.ask("MULTI"), "+OK");
        assert_eq!(peer.ask("EXEC"), if fails { "*-1" } else { "*0" }, "{commands}");
    }
}

#[test]
fn a_settle_fails_no_watch_if_the_write_behind_it_stores_nothing() {
    let dev = Dev::start("--gateways 0");
    let gateway = super::patient_gateway(&dev, "gateway", "");
    let [mut peer, mut other] = [(); 2].map(|()| Peer::connect(gateway.address));
    assert_eq!(other.ask("SET k 1"), "+OK");
    for (write, exec) in [("SETNX k 2", "*0"), ("LPOP k", "*0"), ("INCRBY k 0", "*-1")] {
        assert_eq!(peer.ask("WATCH k"), "+OK");
        assert_eq!(other.ask(&format!("SETTLE k\n{write}")), "1");
        other.reply();
        assert_eq!([peer.ask("MULTI"), peer.ask("EXEC")], ["+OK", exec], "{write}");
    }
}

/// In a crowd each settle would wait for another caller's transaction, so its own caller's takes it along.
#[test]
fn a_settle_that_a_transaction_carries_fails_no_watch() {
    let dev = Dev::start("--gateways 0");
    let gateway = super::patient_gateway(&dev, "gateway", "--unordered-pipelines");
    let [mut peer, mut crowd @ ..] = [(); 9].map(|()| Peer::connect(gateway.address));
    assert_eq!(peer.ask("SET k 1"), "+OK");
    for carrier in ["MSETNX k 2 j 2", "EVAL redis.call([[incr]],KEYS[2]) 2 k j"].repeat(5) {
        assert_eq!(peer.ask("WATCH k"), "+OK");
        crowd.iter_mut().for_each(|other| other.send(&format!("SETTLE k\n{carrier}")));
        for other in &mut crowd {
            assert_eq!(other.reply(), "1");
            assert!(!other.reply().starts_with('-'));
        }
        assert_eq!([peer.ask("MULTI"), peer.ask("EXEC")], ["+OK", "*0"], "{carrier}");
    }
}
