use std::io::ErrorKind;
use std::time::Duration;

use quorate_client::MAX_VALUE;
use tokio::time::{sleep, timeout};

use super::{Fate, Gateway, apply, each, request};
use crate::budget::Budget;
use crate::limits::{CONNECTION_BYTES, MAX_DEPTH, PATIENCE};
use crate::users::Users;

const SECOND: Duration = Duration::from_secs(1);

fn set(length: usize) -> Vec<u8> {
    request(&["SET", "k", &"v".repeat(length)])
}

#[apply(both_modes)]
async fn the_largest_value_passes_and_a_larger_one_is_refused_before_it_is_sent() {
    let gateway = Gateway::new();
    let mut peer = gateway.connect();
    peer.send(set(MAX_VALUE)).await;
    let larger = set(MAX_VALUE + 1);
    peer.send(&larger[..40]).await;
    let refusal = "-ERR an argument has 1048577 bytes, and the limit is 1048576|";
    assert_eq!(peer.replies().await, format!("+OK|{refusal}"));
    peer.send(&larger[40..]).await;
    assert!(peer.ask("GET k").await == format!("$1048576|{}|", "v".repeat(MAX_VALUE)));
    assert_eq!(gateway.0.budget.buffered(), 0);
}

#[apply(unordered)]
async fn a_pipeline_past_the_depth_waits_and_loses_nothing() {
    let gateway = Gateway::patient();
    let mut peer = gateway.connect();
    gateway.script([Fate::After(5000)]);
    peer.ask("INCR first").await;
    peer.send((0..MAX_DEPTH + 2000).map(|key| format!("INCR {key}\n")).collect::<String>()).await;
    sleep(SECOND).await;
    assert_eq!(gateway.started().len(), MAX_DEPTH);
    sleep(5 * SECOND).await;
    assert!(peer.replies().await == ":1|".repeat(1 + MAX_DEPTH + 2000));
}

#[apply(both_modes)]
async fn a_peer_may_send_a_long_pipeline_before_it_reads() {
    let mut peer = Gateway::new().connect();
    assert!(peer.ask(&"GET k|".repeat(100_000)).await == "$-1|".repeat(100_000));
}

#[apply(both_modes)]
async fn a_peer_that_never_reads_is_held_to_its_limit_and_then_dropped() {
    let gateway = Gateway::new();
    gateway.fill(4000, MAX_VALUE);
    for commands in [each("GET", 4000), "GET 0\n".repeat(4000), "SET 0 v NX GET\n".repeat(4000)] {
        let mut peer = gateway.connect();
        peer.send(commands).await;
        sleep(10 * SECOND).await;
        assert!((MAX_VALUE..CONNECTION_BYTES).contains(&gateway.0.budget.buffered()));
        assert!(gateway.started().len() < 64, "it read values that it had no room for");
        assert_eq!(peer.closed().await.unwrap_err().kind(), ErrorKind::TimedOut);
        assert_eq!(gateway.0.budget.buffered(), 0);
    }
}

#[apply(both_modes)]
async fn large_values_wait_for_a_slow_reader_and_keep_their_order() {
    let gateway = Gateway::new();
    gateway.fill(100, MAX_VALUE);
    let mut peer = gateway.connect();
    peer.send(each("GET", 100) + &each("GETDEL", 100) + &each("GET", 100)).await;
    sleep(10 * SECOND).await;
    assert_eq!(peer.first_lines(300).await, [&["$1048576"; 200][..], &["$-1"; 100]].concat());
}

#[apply(both_modes)]
async fn peers_that_never_read_leave_room_for_others_and_give_way() {
    const LIMIT: usize = 16 << 20;
    let gateway = Gateway::with(|shared| shared.budget = Budget::new(LIMIT));
    gateway.fill(100, MAX_VALUE);
    let [mut first, mut second, mut other] = [(); 3].map(|()| gateway.connect());
    first.send(each("GET", 100)).await;
    second.send(each("GET", 100)).await;
    sleep(SECOND / 2).await;
    assert!(gateway.0.budget.is_scarce() && gateway.0.budget.buffered() < LIMIT);
    other.send([set(MAX_VALUE), each("GET", 10).into()].concat()).await;
    assert_eq!(other.first_lines(11).await, [&["+OK"][..], &["$1048576"; 10]].concat());
    sleep(3 * SECOND).await;
    assert!(!gateway.0.budget.is_scarce());
}

#[apply(both_modes)]
async fn a_length_that_is_only_declared_takes_no_memory() {
    let gateway = Gateway::new();
    let mut peer = gateway.connect();
    peer.send(&set(MAX_VALUE)[..40]).await;
    assert_eq!((peer.replies().await, gateway.0.budget.buffered()), (String::new(), 0));
}

#[apply(both_modes)]
async fn requests_that_are_declared_together_cannot_overrun_the_budget() {
    const LIMIT: usize = 4 << 20;
    let gateway = Gateway::with(|shared| shared.budget = Budget::new(LIMIT));
    let (mut peers, request) = ([(); 20].map(|()| gateway.connect()), set(MAX_VALUE));
    for part in [&request[..40], &request[40..MAX_VALUE]] {
        for peer in &mut peers {
            peer.send(part).await;
        }
        sleep(SECOND / 10).await;
    }
    assert!((LIMIT / 2..=LIMIT).contains(&gateway.0.budget.buffered()));
    assert!(peers[19].replies().await.starts_with("-ERR the command has more than"));
    assert_eq!(gateway.connect().ask("SET k 1|GET k").await, "+OK|$1|1|");
    sleep(SECOND).await;
    assert!(!gateway.0.budget.is_scarce());
}

#[apply(unordered)]
async fn a_reply_that_cannot_fit_is_refused_before_its_write() {
    let gateway = Gateway::with(|shared| shared.budget = Budget::new(1 << 19));
    gateway.fill(1000, MAX_VALUE);
    let mut peer = gateway.connect();
    let refusal = "-NOTAPPLIED the gateway has no memory left for the reply|";
    assert_eq!(peer.ask("GETDEL 0").await, refusal);
    assert_eq!(peer.ask("GETSET 0 new|MGET 0 0|EXISTS 0").await, refusal.repeat(2) + ":1|");
    assert!(
        gateway.state().values[&b"0"[..]].as_ref().is_some_and(|old| old.bytes.len() == MAX_VALUE)
    );
    gateway.started();
    assert_eq!(peer.ask(&format!("MGET{}", each("", 1000).replace('\n', ""))).await, refusal);
    assert!(gateway.started().len() < 64);
    assert_eq!(gateway.0.budget.buffered(), 0);
}

#[apply(both_modes)]
async fn a_pipeline_is_answered_though_its_replies_would_not_fit_at_once() {
    let gateway = Gateway::new();
    gateway.fill(200_000, 1000);
    let mut peer = gateway.connect();
    timeout(SECOND, peer.send(each("GET", 200_000))).await.expect("the gateway reads on");
    sleep(5 * SECOND).await;
    assert!(gateway.0.budget.buffered() < CONNECTION_BYTES);
    assert!(peer.first_lines(200_000).await.iter().all(|reply| reply == "$1000"));
}

#[apply(both_modes)]
async fn each_command_past_the_backlog_is_refused_and_the_connection_lives() {
    let gateway = Gateway::new();
    let mut peer = gateway.connect();
    let echoes = request(&["ECHO", &"x".repeat(10_000)]).repeat(10_000);
    let sending = peer.send([&echoes[..], b"INCR n\nMULTI\n"].concat());
    timeout(2 * SECOND, sending).await.expect("the gateway reads on");
    assert!(gateway.0.budget.buffered() < CONNECTION_BYTES);
    let mut replies = peer.first_lines(10_002).await;
    replies.dedup();
    let refusal = "-NOTAPPLIED the pipeline is too long to be sent before its replies are read";
    assert_eq!(replies, ["$10000", refusal]);
    assert!(peer.ask("INCR n|EXEC").await.starts_with("+QUEUED|-EXECABORT"));
    assert_eq!(peer.ask("GET n").await, "$-1|");
    gateway.renew(&mut peer);
    assert_eq!(peer.ask("INCR n").await, ":1|");
}

#[apply(both_modes)]
async fn a_long_command_before_the_password_is_not_waited_for() {
    let gateway = Gateway::with(|shared| shared.users = Users::sole(Some("secret")));
    let mut peer = gateway.connect();
    assert_eq!(peer.ask("*100").await, "-ERR Protocol error: unauthenticated multibulk length|");
    peer.closed().await.unwrap();
    assert_eq!(gateway.connect().ask("AUTH secret|*100").await, "+OK|");
}

#[apply(both_modes)]
async fn only_an_idle_peer_that_has_logged_in_may_stay_silent() {
    let gateway = Gateway::with(|shared| shared.users = Users::sole(Some("secret")));
    let [mut idle, mut halfway, mut anonymous] = [(); 3].map(|()| gateway.connect());
    idle.ask("AUTH secret").await;
    halfway.ask("AUTH secret|*2").await;
    anonymous.send(set(20_000)).await;
    assert!(anonymous.replies().await.starts_with("-ERR the command has more than the 16384"));
    sleep(2 * PATIENCE).await;
    assert_eq!(idle.ask("PING").await, "+PONG|");
    for peer in [halfway, anonymous] {
        assert_eq!(peer.closed().await.unwrap_err().kind(), ErrorKind::TimedOut);
    }
}

/// phpredis returns `false` for an `ERR`, which reads as a count of none.
#[apply(both_modes)]
async fn a_count_past_a_limit_is_no_error_that_phpredis_would_hide() {
    let gateway = Gateway::new();
    let words = |count| String::from_iter((0..count).map(|word| format!("$5\r\n{word:05}\r\n")));
    for (request, named) in [
        (format!("*9001\r\n$3\r\nDEL\r\n{}", words(9000)), "-ERR "),
        (format!("*17001\r\n$5\r\nRPUSH\r\n{}", words(17000)), "-ERR "),
        ("SETBIT seen 20000000 1\r\n".into(), "-NOTAPPLIED "),
    ] {
        let mut peer = gateway.connect();
        peer.send(&request).await;
        let reply = peer.replies().await;
        assert!(reply.starts_with("-UNSUPPORTED ") || reply.starts_with("-NOTAPPLIED "), "{reply}");
        peer.ask("CLIENT SETINFO LIB-NAME x").await;
        peer.send(&request).await;
        assert!(peer.replies().await.starts_with(named));
    }
}
