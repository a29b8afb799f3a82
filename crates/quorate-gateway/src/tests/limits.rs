use std::io::ErrorKind;
use std::time::Duration;

use quorate_client::MAX_VALUE;
use tokio::io::AsyncWriteExt;
use tokio::time::{sleep, timeout};

use super::{Fate, Gateway, request};
use crate::limits::{Budget, MAX_DEPTH, PATIENCE};
use crate::security::Password;

const SECOND: Duration = Duration::from_secs(1);

fn set(length: usize) -> Vec<u8> {
    request(&["SET", "k", &"v".repeat(length)])
}

#[tokio::test(start_paused = true)]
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
    assert_eq!(gateway.0.budget.used(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_pipeline_past_the_depth_waits_and_loses_nothing() {
    let gateway = Gateway::new();
    let mut peer = gateway.connect();
    gateway.script([Fate::After(5000)]);
    peer.ask("INCR first").await;
    peer.send((0..MAX_DEPTH + 2000).map(|key| format!("INCR {key}\n")).collect::<String>()).await;
    sleep(SECOND).await;
    assert_eq!(gateway.started().len(), MAX_DEPTH);
    sleep(5 * SECOND).await;
    assert!(peer.replies().await == ":1|".repeat(1 + MAX_DEPTH + 2000));
}

#[tokio::test(start_paused = true)]
async fn a_peer_may_send_a_long_pipeline_before_it_reads() {
    let mut peer = Gateway::new().connect();
    assert!(peer.ask(&"GET k|".repeat(100_000)).await == "$-1|".repeat(100_000));
}

#[tokio::test(start_paused = true)]
async fn a_peer_that_never_reads_is_held_to_the_budget_and_then_dropped() {
    let gateway = Gateway::with(|shared| shared.budget = Budget::new(1 << 20));
    let mut peer = gateway.connect();
    let flood = request(&["ECHO", &"x".repeat(1000)]).repeat(10_000);
    assert!(timeout(SECOND, peer.stream.write_all(&flood)).await.is_err());
    assert!((1 << 19..(1 << 20) + 4096).contains(&gateway.0.budget.used()));

    let mut other = gateway.connect();
    other.send(set(100_000)).await;
    assert!(other.replies().await.starts_with("-ERR the command has more than"));
    assert_eq!(other.ask("SET k 1|GET k").await, "+OK|$1|1|");

    assert_eq!(peer.closed().await.unwrap_err().kind(), ErrorKind::TimedOut);
    assert_eq!(gateway.0.budget.used(), 0);
    other.send(set(100_000)).await;
    assert_eq!(other.replies().await, "+OK|");
}

#[tokio::test(start_paused = true)]
async fn values_read_past_the_budget_are_dropped_for_an_error() {
    let gateway = Gateway::with(|shared| shared.budget = Budget::new(1 << 20));
    let mut peer = gateway.connect();
    peer.send(set(600_000)).await;
    peer.replies().await;
    let replies = peer.ask("MGET k k").await;
    assert_eq!(replies, "-NOTAPPLIED not applied: the gateway has no memory left for the reply|");
    assert_eq!(gateway.0.budget.used(), 0);
}

#[tokio::test(start_paused = true)]
async fn only_an_idle_peer_that_has_logged_in_may_stay_silent() {
    let gateway = Gateway::with(|shared| shared.password = Some(Password::new("secret")));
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
