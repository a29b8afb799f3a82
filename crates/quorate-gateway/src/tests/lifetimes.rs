//! Commands that take effect some time after the clocks were read. The store's later time is 1,001 seconds.

use std::time::Duration;

use tokio::time::sleep;

use super::{Fate, Gateway, apply};

#[apply(both_modes)]
async fn a_lifetime_counts_from_when_its_write_is_applied() {
    let gateway = Gateway::new();
    let mut peer = gateway.connect();
    for (command, reply) in [("SET k v PX 100", "+OK"), ("PEXPIRE k 100", ":1")] {
        gateway.script([Fate::After(700)]);
        let replies = peer.ask(&format!("{command}|PTTL k")).await;
        assert_eq!(replies, format!("{reply}|:100|"));
        assert_eq!(peer.ask("PEXPIRETIME k").await, ":1001800|");
    }
}

#[apply(both_modes)]
async fn the_time_left_counts_from_when_the_key_was_read() {
    let gateway = Gateway::new();
    let mut peer = gateway.connect();
    peer.ask("SET k v PXAT 1002000").await;
    gateway.script([Fate::After(1), Fate::After(700)]);
    assert_eq!(peer.ask("PTTL k").await, ":300|");
}

#[apply(unordered)]
async fn no_reading_of_the_clocks_serves_a_command_behind_a_call() {
    let gateway = Gateway::new();
    gateway.connect().ask("TTL k|SET k 1 EX 9|MSET k 2 j 2|TTL k").await;
    assert_eq!(gateway.started(), ["clock", "get", "overwrite", "call", "clock", "get"]);
}

#[apply(both_modes)]
async fn no_read_rides_on_a_deadline_that_was_judged_before_it_arrived() {
    let gateway = Gateway::new();
    let mut peer = gateway.connect();
    gateway.script([Fate::After(500)]);
    peer.send("SET k v PXAT 1000100\n").await;
    sleep(Duration::from_millis(400)).await;
    peer.ask("GET k").await;
    assert_eq!(gateway.started(), ["overwrite", "get"]);
}

#[apply(both_modes)]
async fn a_deadline_that_no_record_can_hold_is_refused() {
    let mut peer = Gateway::new().connect();
    let replies = peer.ask("SET k v EXAT 15000000000000|EXPIRETIME k").await;
    assert_eq!(replies, "+OK|:15000000000000|");
    for command in ["EXPIREAT k", "EXPIRE k", "SET k v EX", "GETEX k EXAT"] {
        let reply = peer.ask(&format!("{command} 1800000000000000")).await;
        assert!(reply.starts_with("-ERR invalid expire time"), "{command} gave {reply}");
    }
}

#[apply(both_modes)]
async fn only_the_ttl_of_a_key_with_a_deadline_needs_the_clocks() {
    let gateway = Gateway::new();
    let mut peer = gateway.connect();
    peer.ask("SET lasting 1|SET brief 1 EX 100").await;
    for (key, reply) in [("lasting", ":-1|"), ("absent", ":-2|"), ("brief", ":100|")] {
        gateway.script([Fate::NotApplied]);
        assert_eq!(peer.ask(&format!("TTL {key}")).await, reply);
    }
    gateway.script([Fate::NotApplied; 2]);
    assert!(peer.ask("TTL brief").await.starts_with("-NOTAPPLIED"));
}

#[apply(both_modes)]
async fn getex_takes_a_repeated_option() {
    let mut peer = Gateway::new().connect();
    let commands =
        "SET k v|GETEX k EX 5 ex 100|TTL k|GETEX k PERSIST PERSIST|TTL k|GETEX k EX 5 PX 5";
    assert_eq!(peer.ask(commands).await, "+OK|$1|v|:100|$1|v|:-1|-ERR syntax error|");
}

#[apply(both_modes)]
async fn the_ttls_of_one_key_go_without_the_clocks_together() {
    let gateway = Gateway::new();
    let mut peer = gateway.connect();
    peer.ask("SET lasting 1|SET brief 1 EX 100").await;
    for (key, ttl, started) in
        [("lasting", -1, &["clock", "get"][..]), ("brief", 100, &["clock", "get", "clock", "get"])]
    {
        gateway.started();
        gateway.script([Fate::NotApplied]);
        let replies = peer.ask(&format!("TTL {key}|GET {key}|TTL {key}")).await;
        assert_eq!(replies, format!(":{ttl}|$1|1|:{ttl}|"));
        assert_eq!(gateway.started(), started);
    }
}
