//! A worker's pop, and its record of the job, get no error from a stall or a stop.

use std::time::Duration;

use tokio::io::AsyncWriteExt;
use tokio::time::{advance, sleep};

use super::{Fate, Gateway, Peer, apply};
use crate::limits::{DEFAULT_TIMEOUT, LONGEST_STALL};

const QUEUED: &str = "+OK|+QUEUED|+QUEUED|";
/// What a worker sends, what it gets at once, and what it gets in the end.
const CALLS: [(&str, &str, &str); 4] = [
    ("BRPOP jobs 1\n", "", "*2|$4|jobs|$1|y|"),
    ("BRPOP jobs others 1\n", "", "*2|$4|jobs|$1|y|"),
    ("MULTI\nZADD index 1 tag\nHSET unacked tag job\nEXEC\n", QUEUED, "*2|:1|:1|"),
    ("MULTI\nZREM index tag\nHDEL unacked tag\nEXEC\n", QUEUED, "*2|:0|:0|"),
];

async fn worker(fate: Option<Fate>) -> (Gateway, Peer) {
    let gateway = Gateway::new();
    let mut peer = gateway.connect();
    peer.ask("CLIENT SETINFO LIB-NAME redis-py|RPUSH jobs x y").await;
    gateway.state().usual_fate = fate;
    (gateway, peer)
}

#[apply(both_modes)]
async fn they_wait_out_an_outage_or_overload() {
    for (commands, queued, reply) in CALLS {
        for fate in [Fate::Outage, Fate::Shed(0)] {
            let (gateway, mut peer) = worker(Some(fate)).await;
            peer.send(commands).await;
            sleep(2 * LONGEST_STALL).await;
            assert_eq!(peer.replies().await, queued, "{commands} {fate:?}");
            assert!(gateway.started().len() < 1300, "it tries at most ten times a second");
            gateway.state().usual_fate = None;
            sleep(DEFAULT_TIMEOUT).await;
            assert_eq!(peer.replies().await, reply, "{commands} {fate:?}");
        }
    }
}

#[apply(both_modes)]
async fn they_wait_out_a_pause_of_the_gateway() {
    for (commands, queued, reply) in CALLS {
        let (_gateway, mut peer) = worker(None).await;
        // Nothing yields to the gateway before the clock jumps.
        peer.send(commands).await;
        advance(Duration::from_secs(3)).await;
        assert_eq!(peer.replies().await, [queued, reply].concat());
    }
}

#[apply(both_modes)]
async fn a_stop_ends_their_wait_with_no_error() {
    for (commands, queued, _) in CALLS {
        let (gateway, mut peer) = worker(Some(Fate::Outage)).await;
        peer.send(commands).await;
        sleep(2 * DEFAULT_TIMEOUT).await;
        gateway.0.stopping.cancel();
        assert_eq!(peer.replies_until_closed().await, queued);
    }
}

#[apply(both_modes)]
async fn a_gateway_that_has_begun_to_stop_hands_out_no_job() {
    let (gateway, mut peer) = worker(None).await;
    peer.send("BRPOP jobs 1\n").await;
    gateway.0.draining.cancel();
    assert_eq!(peer.replies_until_closed().await, "");
    assert_eq!(gateway.sibling(0).connect().ask("LLEN jobs").await, ":2|");
}

#[apply(both_modes)]
async fn their_wait_ends_with_their_caller() {
    for (commands, ..) in CALLS {
        let (gateway, mut peer) = worker(Some(Fate::Outage)).await;
        peer.send(commands).await;
        sleep(2 * DEFAULT_TIMEOUT).await;
        peer.stream.shutdown().await.unwrap();
        assert!(peer.replies_until_closed().await.contains("-NOTAPPLIED"));
        gateway.state().usual_fate = None;
        assert_eq!(gateway.connect().ask("LLEN jobs|EXISTS unacked").await, ":2|:0|");
    }
}

#[apply(both_modes)]
async fn other_transactions_keep_their_timeout() {
    for commands in ["ZADD index 1 tag|HSET unacked other job", "ZADD a 1 t|HSET b t 1|INCR c"] {
        let (_gateway, mut peer) = worker(Some(Fate::Shed(0))).await;
        assert!(peer.ask(&format!("MULTI|{commands}|EXEC")).await.ends_with("-NOTAPPLIED busy|"));
    }
}

#[apply(both_modes)]
async fn a_pop_that_may_have_run_is_not_started_again() {
    let (gateway, mut peer) = worker(None).await;
    gateway.script([Fate::Stalled]);
    peer.send("BRPOP jobs 1\n").await;
    sleep(2 * LONGEST_STALL).await;
    assert!(peer.replies().await.starts_with("-UNKNOWN"));
}
