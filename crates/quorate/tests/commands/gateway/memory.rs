//! What calls hold is counted, and bounded.

use std::io::{BufRead, Write};

use quorate_client::Client;
use rustix::process::{Pid, Resource, Rlimit, prlimit};

use super::{Gateway, Peer, patient_gateway};
use crate::harness::{Dev, eventually};

/// The gateway's README lets a connection hold about 64 MiB.
#[test]
fn a_transaction_that_deletes_large_values_keeps_to_its_connections_memory() {
    let dev = Dev::start("--gateways 0");
    let config = dev.path("cluster/client/client.toml");
    let (client, keys) =
        (Client::open(&config).unwrap(), Vec::from_iter((0..200).map(|n| format!("blob{n}"))));
    for key in &keys {
        eventually("the value is put", || client.put(key, vec![1; 1_000_000]).wait().is_ok());
    }
    let gateway = patient_gateway(&dev, "gateway", "");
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

#[test]
fn a_gateway_that_is_capped_at_4_gib_survives_a_mix_of_the_largest_requests() {
    let dev = Dev::start("--gateways 0");
    let gateway = patient_gateway(&dev, "gateway", "");
    let cap = Rlimit { current: Some(4 << 30), maximum: Some(4 << 30) };
    prlimit(Some(Pid::from_child(&gateway.process.0)), Resource::Data, cap).unwrap();
    let mut peer = Peer::connect(gateway.address);
    let words = |prefix: &str, numbers: std::ops::Range<u32>| {
        String::from_iter(numbers.map(|number| format!(" {prefix}{number:x}")))
    };
    for part in 0..320 {
        let mut request =
            format!("*12502\r\n$4\r\nSADD\r\n$4\r\nset{:x}\r\n", part / 20).into_bytes();
        for member in part * 12_500..(part + 1) * 12_500 {
            request.extend([b"$3\r\n", &u32::to_be_bytes(member)[1..], b"\r\n"].concat());
        }
        peer.0.get_mut().write_all(&request).unwrap();
        assert_eq!(peer.reply(), ":12500");
    }
    (0..30).for_each(|key| assert_eq!(peer.ask(&format!("SETBIT blob{key:x} 8000000 1")), ":0"));
    let large_heap = "local\tt={}for\ti=1,55\tdo\tt[i]=('x'):rep(1e6+i)end\treturn(t)";
    let mut peers = Vec::new();
    for (count, command) in [
        (8, format!("ZUNION 16{} WITHSCORES", words("set", 0..16))),
        (16, format!("EVAL {large_heap} 0")),
        (16, format!("MGET{}", words("blob", 0..30))),
        (8, format!("WATCH{}", words("", 0..8000))),
        (40, "SRANDMEMBER set0 -300000".into()),
    ] {
        for _ in 0..count {
            peers.push_mut(Peer::connect(gateway.address)).send_words(&command);
        }
    }
    // Each reads only the start of its reply. A connection that holds scarce memory may be closed.
    peers.iter_mut().for_each(|peer| _ = peer.0.fill_buf());
    assert_eq!(peer.ask("PING"), "+PONG");
    println!("the gateway's peak memory was {} MiB", gateway.peak_mebibytes());
    drop(peers);
    eventually("the memory is free again", || gateway.metric("allocated_bytes") < 256 << 20);
    assert_eq!(peer.ask("STRLEN blob0"), ":1000001");
}

#[test]
#[should_panic(expected = "bytes together")]
fn known_issue_a_del_of_over_128_mib_is_refused() {
    let dev = Dev::start("--gateways 0");
    let gateway = patient_gateway(&dev, "gateway", "");
    let (mut peer, keys) = (Peer::connect(gateway.address), (0..140).map(|n| format!("blob{n}")));
    keys.clone().for_each(|key| assert_eq!(peer.ask(&format!("SETBIT {key} 8000000 1")), ":0"));
    let reply = peer.ask(&format!("DEL {}", Vec::from_iter(keys).join(" ")));
    // A panic would keep the cluster's files.
    drop((gateway, dev));
    assert_eq!(reply, ":140");
}
