//! What the gateway adds to the commands on collections. tests/redis-clients compares their replies.

use std::time::Duration;

use quorate_client::MAX_VALUE;
use tokio::time::sleep;

use super::{Fate, Gateway, apply, request};
use crate::budget::Budget;

#[apply(both_modes)]
async fn a_burst_of_commands_on_a_collection_is_one_update() {
    let gateway = Gateway::new();
    let mut peer = gateway.connect();
    let replies = peer.ask("RPUSH k a b|LPOP k|LLEN k|GET k|LPOP k|SADD k c|TYPE k").await;
    assert!(replies.starts_with(":2|$1|a|:1|-WRONGTYPE ") && replies.ends_with("|$1|b|:1|+set|"));
    assert_eq!(gateway.started(), ["update"]);
    assert_eq!(peer.ask("SETTLE k|MGET k j|EXISTS k j").await, "*1|$1|c|*2|$-1|$-1|:1|");
}

#[apply(both_modes)]
async fn a_pop_whose_reply_does_not_fit_takes_nothing() {
    let gateway = Gateway::with(|shared| shared.budget = Budget::new(0));
    let mut peer = gateway.connect();
    for _ in 0..10 {
        peer.ask(&format!("RPUSH k {}", "x".repeat(10_000))).await;
    }
    let refusal = "-NOTAPPLIED the gateway has no memory left for the reply";
    assert_eq!(peer.ask("LPUSH k a|LPOP k 10|LLEN k").await, format!(":11|{refusal}|:11|"));
}

#[apply(both_modes)]
async fn a_transaction_in_which_a_collection_overflows_applies_nothing() {
    let gateway = Gateway::new();
    let (mut peer, half) = (gateway.connect(), "x".repeat(MAX_VALUE / 2));
    let [first, next] = ["a", "b"].map(|field| request(&["HSET", "cards", field, &half]));
    peer.send([&first[..], b"MULTI\nINCR balance\n", &next, b"EXEC\n", &next].concat()).await;
    let replies = peer.first_lines(6).await;
    assert!(replies[4].starts_with("-NOTAPPLIED the transaction would make a value longer"));
    assert!(replies[5].starts_with("-NOTAPPLIED the collection would be longer"));
    assert_eq!(peer.ask("GET balance|HLEN cards").await, "$-1|:1|");
}

#[apply(both_modes)]
async fn a_member_that_was_given_up_is_not_added_after_its_removal() {
    for removal in ["SETTLE k|SREM k a", "DEL k"] {
        let gateway = Gateway::new();
        gateway.script([Fate::Overtaken(1000)]);
        let mut closed = gateway.send_and_close("SADD k a").await;
        sleep(Duration::from_millis(100)).await;
        closed.task.abort();
        let mut peer = gateway.sibling(0).connect();
        assert!(peer.ask(removal).await.ends_with(":0|"));
        closed.replies().await;
        assert_eq!(peer.ask("SCARD k").await, ":0|", "{removal}");
    }
}

#[apply(both_modes)]
async fn a_family_that_is_left_out_is_named() {
    let mut peer = Gateway::new().connect();
    for (command, family) in [("XADD", "streams"), ("PUBLISH", "publishing")] {
        let reply = peer.ask(&format!("{command} k 0")).await;
        assert!(reply.contains(&format!("unknown command '{command}'")) && reply.contains(family));
    }
}

#[apply(both_modes)]
async fn a_gateway_flushes_only_if_it_is_allowed_to() {
    let gateway = Gateway::new();
    for command in ["FLUSHDB", "FLUSHALL ASYNC"] {
        assert!(gateway.connect().ask(command).await.contains("--allow-flush"));
    }
    assert!(gateway.started().is_empty());
}

#[apply(both_modes)]
async fn a_failed_scan_closes_an_unnamed_connection_with_no_reply() {
    let gateway = Gateway::new();
    for scan in ["HSCAN", "SSCAN", "ZSCAN"] {
        let (mut unnamed, mut named) = (gateway.connect(), gateway.connect());
        let mistakes = unnamed.ask(&format!("SET s 1|{scan} s 0|{scan} k x|{scan} k")).await;
        assert_eq!(mistakes.matches("|-").count(), 3, "Redis gives these too: {mistakes}");

        gateway.script([super::Fate::NotApplied; 2]);
        assert_eq!(unnamed.ask(&format!("PING|{scan} k 0|PING")).await, "+PONG|");
        unnamed.closed().await.unwrap();
        let replies = named.ask(&format!("CLIENT SETINFO LIB-NAME x|{scan} k 0|PING")).await;
        assert!(replies.starts_with("+OK|-NOTAPPLIED") && replies.ends_with("|+PONG|"));
    }
    let past_limit = format!("SCAN 0 MATCH {}", "*".repeat(2000));
    assert_eq!(gateway.connect().ask(&past_limit).await, "");
}
