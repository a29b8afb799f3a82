//! What calls hold is counted, and bounded.

use quorate_client::Client;

use super::{Gateway, Peer, patient_gateway};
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
    let mut peer = Peer::connect(gateway.address);
    eventually("the gateway serves", || peer.ask("SET warm 1") == "+OK");
    let before = gateway.peak_mebibytes();
    for _ in 0..20 {
        eventually("the transaction is refused for its size", || {
            assert_eq!(peer.ask("MULTI"), "+OK");
            assert_eq!(peer.ask(&format!("DEL {}", keys.join(" "))), "+QUEUED");
            peer.ask("EXEC").contains("bytes together")
        });
    }
    let growth = gateway.peak_mebibytes() - before;
    println!("the gateway's peak memory grew by {growth} MiB");
    assert!(growth <= 80);
}

#[test]
fn one_del_takes_forty_large_values() {
    let dev = Dev::start("--gateways 0");
    let gateway = patient_gateway(&dev, "gateway", "");
    let (mut peer, keys) = (Peer::connect(gateway.address), (0..40).map(|n| format!("blob{n}")));
    keys.clone().for_each(|key| assert_eq!(peer.ask(&format!("SETBIT {key} 8000000 1")), ":0"));
    assert_eq!(peer.ask(&format!("DEL {}", Vec::from_iter(keys).join(" "))), ":40");
}

#[test]
fn a_transaction_is_refused_before_it_has_built_all_that_it_would_write() {
    let dev = Dev::start("--gateways 0");
    let gateway = patient_gateway(&dev, "gateway", "");
    let mut peer = Peer::connect(gateway.address);
    assert_eq!(peer.ask("MULTI"), "+OK");
    (0..1000).for_each(|key| assert_eq!(peer.ask(&format!("SETBIT {key} 8000000 1")), "+QUEUED"));
    assert!(peer.ask("EXEC").starts_with("-NOTAPPLIED"));
    assert!(gateway.peak_mebibytes() < 400);
}

#[test]
fn queued_scripts_count_toward_their_transaction_once_each() {
    let dev = Dev::start("--gateways 0");
    let gateway = Gateway::start(&dev);
    for are_distinct in [false, true] {
        let mut peer = Peer::connect(gateway.address);
        assert_eq!(peer.ask("MULTI"), "+OK");
        let is_refused = |number: u8| {
            let number = number * u8::from(are_distinct);
            peer.send_words(&format!("EVAL return'{number}{}' 0", "x".repeat(200_000)));
            peer.reply() != "+QUEUED"
        };
        assert_eq!((0..30).any(is_refused), are_distinct);
    }
}

#[test]
fn watches_of_many_keys_take_turns() {
    let dev = Dev::start("--gateways 0");
    let gateway = Gateway::start(&dev);
    let watch = format!("WATCH{}", String::from_iter((0..8000).map(|key| format!(" {key}"))));
    let mut peers = [(); 60].map(|()| Peer::connect(gateway.address));
    peers.iter_mut().for_each(|peer| peer.send_words(&watch));
    for reply in peers.iter_mut().map(Peer::reply) {
        assert!(reply == "+OK" || reply.starts_with("-NOTAPPLIED"), "{reply}");
    }
    let peak = gateway.peak_mebibytes();
    println!("the gateway's peak memory was {peak} MiB");
    assert!(peak < 1024);
}
