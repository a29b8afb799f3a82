//! What a connection takes before it holds any of the shared budget.

use std::fs;

use super::Peer;
use crate::harness::Dev;

#[test]
fn an_idle_connection_takes_about_its_allowance_of_memory() {
    const CONNECTIONS: usize = 800;
    let dev = Dev::start("--gateways 0");
    let gateway = super::patient_gateway(&dev, "gateway", "--threads 1");
    let resident_kib = || -> usize {
        let status =
            fs::read_to_string(format!("/proc/{}/status", gateway.process.0.id())).unwrap();
        let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
        line.trim_end_matches("kB").trim().parse().unwrap()
    };
    let connect = || {
        let mut peer = Peer::connect(gateway.address);
        assert_eq!(peer.ask("PING"), "+PONG");
        peer
    };
    assert_eq!(connect().ask("GET k"), "$-1");

    let before = resident_kib();
    let _idle = [(); CONNECTIONS].map(|()| connect());
    // The allocator takes memory in steps of some MiB, so this leaves half as much again.
    let each = resident_kib().saturating_sub(before) / CONNECTIONS;
    assert!(each <= 48, "{each} KiB a connection");
}
