//! A transaction's values count against what its connection may hold.

use quorate_client::Client;

use super::{Gateway, Peer};
use crate::harness::{Dev, eventually};

/// `docs/limits.md` lets a connection hold about 64 MiB.
#[test]
fn a_transaction_that_deletes_large_values_keeps_to_its_connections_memory() {
    let dev = Dev::start("--gateways 0");
    let config = dev.path("cluster/client/client.toml");
    let (client, keys) =
        (Client::open(&config).unwrap(), Vec::from_iter((0..200).map(|n| format!("blob{n}"))));
    for key in &keys {
        eventually("the value is put", || client.put(key, vec![1; 1_000_000]).wait().is_ok());
    }
    let gateway = Gateway::start(&dev);
    let peak_mebibytes = || {
        let status =
            std::fs::read_to_string(format!("/proc/{}/status", gateway.process.0.id())).unwrap();
        let peak = status.split_whitespace().skip_while(|word| *word != "VmHWM:").nth(1);
        peak.unwrap().parse::<usize>().unwrap() >> 10
    };
    let mut peer = Peer::connect(gateway.address);
    eventually("the gateway serves", || peer.ask("SET warm 1") == "+OK");
    let before = peak_mebibytes();
    for _ in 0..20 {
        eventually("the transaction is refused for its size", || {
            assert_eq!(peer.ask("MULTI"), "+OK");
            assert_eq!(peer.ask(&format!("DEL {}", keys.join(" "))), "+QUEUED");
            peer.ask("EXEC").contains("bytes together")
        });
    }
    let growth = peak_mebibytes() - before;
    println!("the gateway's peak memory grew by {growth} MiB");
    assert!(growth <= 80);
}
