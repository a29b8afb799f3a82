//! Writes that wait behind reads, while their senders give up and save newer values.

use std::thread;
use std::time::Duration;

use rustix::process::Signal;

use super::{Gateway, Peer};
use crate::harness::{Dev, signal};

#[test]
fn a_write_behind_reads_that_waited_out_a_frozen_gateway_does_not_replace_a_newer_one() {
    let dev = Dev::start("");
    let frozen = Gateway::start(&dev);
    let mut old = Peer::connect(frozen.address);
    assert_eq!(old.ask("PING"), "+PONG");

    frozen.freeze();
    // The first command fills the pipeline, so the write is not parsed until that has been answered.
    let keys = String::from_iter((0..5000).map(|key| format!(" {key}")));
    old.send(&format!("EXISTS{keys}\r\nSET k older"));
    thread::sleep(Duration::from_secs(2));
    let saved = dev.run("put k newer");
    // Two stopped replicas keep the reads waiting until the pause is long past.
    super::signal_two(&dev, Signal::STOP);
    signal(frozen.process.0.id(), Signal::CONT);
    thread::sleep(Duration::from_millis(400));
    super::signal_two(&dev, Signal::CONT);

    saved.ok();
    let [_, reply] = [old.reply(), old.reply()];
    assert_eq!(dev.run("get k").ok(), "newer");
    assert!(reply.starts_with("-NOTAPPLIED "), "{reply}");
}

/// Reads that took turns would each need a round of their own, and keep the write waiting for all.
#[test]
fn a_write_does_not_wait_for_a_round_for_each_mget_of_its_key() {
    let dev = Dev::start("--gateways 0");
    let gateway = super::patient_gateway(&dev, "gateway", "");
    let mut peer = Peer::connect(gateway.address);
    assert_eq!(peer.ask("MSET settings first other first"), "+OK");
    let reads = || {
        let page = gateway.get("/metrics");
        let counts = page.lines().filter(|line| line.starts_with("quorate_gateway_reads_total"));
        counts.map(|line| line.rsplit(' ').next().unwrap().parse::<u64>().unwrap()).sum::<u64>()
    };
    let before = reads();
    peer.send(&("MGET settings other\n".repeat(4000) + "SET settings new"));
    for _ in 0..4000 {
        assert_eq!([(); 3].map(|()| peer.reply()), ["*2", "first", "first"]);
    }
    assert_eq!(peer.reply(), "+OK");
    // The gateway also makes a few reads of its own each second.
    assert!(reads() - before < 4000, "{} reads", reads() - before);
}
