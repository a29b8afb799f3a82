//! Writes that nothing waits for, through one gateway or two. Only their keys' cutoffs stop them.

use std::sync::Arc;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures_util::future::join_all;
use quorate_protocol::time::SECOND;
use tokio::time::sleep;

use super::{Fate, Gateway, apply, each};
use crate::judge::Caller;
use crate::limits::DEFAULT_TIMEOUT;
use crate::order::{Arrivals, Cutoffs};

const MOMENT: Duration = Duration::from_millis(5);
const HOUR: i64 = 3_600_000;
const WRITES: [&str; 6] =
    ["SET k 1", "INCR k", "APPEND k 1", "GETSET k 1", "MSET j 1 k 1", "MULTI|SET j 1|INCR k|EXEC"];
/// Each command, and what `MGET k j` shows after it.
const REPLACEMENTS: [(&str, &str); 7] = [
    ("SET k 7", "*2|$1|7|$-1|"),
    ("GETSET k 7", "*2|$1|7|$-1|"),
    ("MSET k 7 i 7", "*2|$1|7|$-1|"),
    ("MSETEX 1 k 7 EX 100", "*2|$1|7|$-1|"),
    ("MULTI|SET k 7|EXEC", "*2|$1|7|$-1|"),
    ("ERASE k", "*2|$-1|$-1|"),
    ("SETTLE k", "*2|$-1|$-1|"),
];

#[apply(both_modes)]
async fn no_write_of_a_closed_connection_takes_effect_after_a_later_replacement() {
    for ahead in [None, Some(0), Some(-90), Some(1000), Some(HOUR)] {
        for (write, (replacement, left)) in
            WRITES.iter().flat_map(|it| REPLACEMENTS.map(|r| (it, r)))
        {
            let first = Gateway::new();
            let second = ahead.map(|ahead| first.sibling(ahead));
            first.script([Fate::Overtaken(1000)]);
            let mut closed = first.send_and_close(write).await;
            // A connection that fails holds no place in the line.
            sleep(20 * MOMENT).await;
            closed.task.abort();
            let mut peer = second.as_ref().unwrap_or(&first).connect();
            assert!(!peer.ask(replacement).await.starts_with('-'));
            closed.replies().await;
            assert_eq!(peer.ask("MGET k j").await, left, "{write}, {replacement}, {ahead:?}");
        }
    }
}

#[apply(both_modes)]
async fn a_settle_ends_the_write_of_another_gateways_open_connection() {
    for (write, remedy) in WRITES.iter().flat_map(|it| [(it, "SETTLE k"), (it, "ERASE k")]) {
        let first = Gateway::new();
        first.script([Fate::Overtaken(DEFAULT_TIMEOUT.as_millis() as u64 / 4 + 1)]);
        let (mut open, mut peer) = (first.connect(), first.sibling(0).connect());
        open.send(write.replace('|', "\n") + "\n").await;
        sleep(MOMENT).await;
        peer.ask(remedy).await;
        assert!(open.replies().await.contains("-NOTAPPLIED another connection"), "{write}");
        assert_eq!(peer.ask("MGET k j").await, "*2|$-1|$-1|");
    }
}

#[apply(both_modes)]
async fn a_set_ends_a_write_that_another_gateway_has_slowed_for_a_timeout() {
    let first = Gateway::unmerged();
    first.state().usual_fate = Some(Fate::After(20));
    let (mut slowed, mut peer) = (first.connect(), first.sibling(-500).connect());
    slowed.send("MSET hot 1 a 1\n".repeat(500) + "MSET hot 1 k 1\n").await;
    sleep(2 * DEFAULT_TIMEOUT).await;
    assert_eq!(peer.ask("SET k 2").await, "+OK|");
    assert!(slowed.first_lines(501).await[500].starts_with("-NOTAPPLIED"));
    assert_eq!(peer.ask("GET k").await, "$1|2|");
}

#[apply(both_modes)]
async fn a_set_in_a_long_pipeline_ends_a_closed_connections_write() {
    let gateway = Gateway::unmerged();
    gateway.state().usual_fate = Some(Fate::After(20));
    let mut closed = gateway.send_and_close(&("MSET a 1 b 1|".repeat(3000) + "SET k old")).await;
    let mut peer = gateway.connect();
    peer.send(each("GET", 5000) + "SET k new\n").await;
    assert_eq!(peer.first_lines(5001).await[5000], "+OK");
    assert!(closed.first_lines(3001).await[3000].starts_with("-NOTAPPLIED"));
    assert_eq!(peer.ask("GET k").await, "$3|new|");
}

#[apply(both_modes)]
async fn a_clock_that_is_ahead_fails_no_prompt_write_of_another_gateway() {
    // The second is far enough ahead to be ignored by a slow write too.
    for (ahead, round) in [(1500, 50), (HOUR, 1000)] {
        let right = Gateway::new();
        for write in WRITES {
            let (mut fast, mut peer) = (right.sibling(ahead).connect(), right.connect());
            fast.send("ERASE k\n").await;
            assert_eq!(fast.first_lines(1).await, ["+OK"]);
            right.script([Fate::After(round)]);
            let replies = peer.ask(write).await + &peer.replies().await;
            assert!(!replies.is_empty() && !replies.contains("NOTAPPLIED"), "{write}: {replies}");
            right.state().annotations.clear();
        }
    }
}

#[apply(both_modes)]
async fn a_crowd_that_half_closes_on_two_gateways_is_served() {
    let first = Gateway::new();
    let gateways = [first.sibling(80), first];
    gateways[0].state().usual_fate = Some(Fate::After(50));
    let mut crowd = Vec::new();
    for turn in 0..200 {
        crowd.push(gateways[turn % 2].send_and_close("SET k 1").await);
    }
    assert_eq!(join_all(crowd.iter_mut().map(|peer| peer.replies())).await, ["+OK|"; 200]);
}

#[apply(both_modes)]
async fn the_commands_behind_a_refused_overwrite_see_the_later_value() {
    let gateway = Gateway::new();
    gateway.script([Fate::Overtaken(100)]);
    let mut closed = gateway.send_and_close("SET k 1|INCR k|GET k").await;
    assert_eq!(gateway.connect().ask("SET k 7").await, "+OK|");
    let replies = closed.replies().await;
    assert!(
        replies.matches("-NOTAPPLIED").count() == 2 && replies.ends_with("|$1|7|"),
        "{replies}"
    );
}

#[apply(both_modes)]
async fn a_comparison_that_fails_ends_no_write() {
    let gateway = Gateway::new();
    for failed in ["SET k 2 XX", "MULTI|SET k 2 XX|EXEC"] {
        gateway.script([Fate::Overtaken(100)]);
        let mut closed = gateway.send_and_close("SET k 1").await;
        gateway.connect().ask(failed).await;
        assert_eq!(closed.replies().await, "+OK|");
        gateway.connect().ask("DEL k").await;
    }
}

#[apply(both_modes)]
async fn a_write_of_a_part_of_a_key_ends_no_other() {
    for (earlier, later) in [
        ("RPUSH k a", "RPUSH k b"),
        ("SADD k a", "SADD k b"),
        ("HSET k a 1", "HSET k b 1"),
        ("HSET k a 1", "MULTI|HSET k b 1|EXEC"),
        ("INCR k", "INCR k"),
        ("RPUSH k a", "RPUSH j b|LMOVE j k LEFT LEFT"),
    ] {
        let gateway = Gateway::new();
        gateway.script([Fate::Overtaken(100)]);
        let mut closed = gateway.send_and_close(earlier).await;
        gateway.connect().ask(later).await;
        assert!(closed.replies().await.starts_with(':'), "{earlier} after {later}");
    }
}

#[apply(both_modes)]
async fn no_write_is_applied_once_the_servers_may_have_dropped_its_keys_cutoffs() {
    let arrivals = Arrivals::new(DEFAULT_TIMEOUT, || 0, || 100 * SECOND).unwrap();
    let sender = arrivals.sender(1, &Default::default());
    let received = sender.receive(tokio::time::Instant::now());
    let judge = Caller { sender, due: tokio::time::Instant::now() };
    for (seconds, is_admitted) in [(49, true), (2, false)] {
        sleep(Duration::from_secs(seconds)).await;
        assert_eq!(judge.admits(received, &Cutoffs::default()), is_admitted);
    }
}

/// A gateway whose clock was so far ahead when it started, and is right now.
fn corrected(right: &Gateway, ahead: i64) -> Gateway {
    let ahead = Arc::new(AtomicI64::new(ahead));
    let gateway = right.sibling_with(ahead.clone());
    ahead.store(0, SeqCst);
    gateway
}

#[apply(both_modes)]
async fn a_clock_that_was_put_right_saves_no_write_from_a_later_replacement() {
    for ahead in [1500, HOUR, 480 * HOUR] {
        for (slow, replacing) in [(1, &[0][..]), (0, &[1]), (1, &[1, 0]), (0, &[0, 1])] {
            let right = Gateway::new();
            let gateways = [right.sibling(0), corrected(&right, ahead)];
            right.script([Fate::Overtaken(1000)]);
            let mut open = gateways[slow].connect();
            open.send("SET k old\n").await;
            sleep(20 * MOMENT).await;
            // Only the first of these ends the write, and the second must keep its cutoff.
            for (gateway, command) in replacing.iter().zip(["ERASE k", "SET k new"]) {
                assert_eq!(gateways[*gateway].connect().ask(command).await, "+OK|");
            }
            let reply = open.replies().await;
            assert!(reply.starts_with("-NOTAPPLIED"), "{ahead}, {slow}, {replacing:?}: {reply}");
        }
    }
}

#[apply(both_modes)]
async fn a_clock_that_steps_back_keeps_the_order_of_its_own_gateways_commands() {
    let ahead = Arc::new(AtomicI64::new(HOUR));
    let gateway = Gateway::new().sibling_with(ahead.clone());
    gateway.script([Fate::Overtaken(100)]);
    let mut closed = gateway.send_and_close("SET k 1").await;
    sleep(MOMENT).await;
    ahead.store(0, SeqCst);
    assert_eq!(gateway.connect().ask("SET k 7").await, "+OK|");
    assert!(closed.replies().await.starts_with("-NOTAPPLIED"));
    assert_eq!(gateway.send_and_close("INCR k").await.replies().await, ":8|");
}

#[apply(both_modes)]
async fn no_write_of_a_closed_connection_brings_back_a_key_that_any_command_has_deleted() {
    for (command, left) in [
        ("EXPIRE k 0", "$-1|"),
        ("PEXPIREAT k 1", "$-1|"),
        ("GETEX k EXAT 1", "$-1|"),
        ("RENAME k j", "$-1|"),
        ("MULTI|EXPIRE k 0|APPEND k 7|EXEC", "$1|7|"),
        ("EXPIRE k 100", "$3|old|"),
    ] {
        let first = Gateway::new();
        let mut peer = first.sibling(0).connect();
        peer.ask("APPEND k 1").await;
        first.script([Fate::Overtaken(1000)]);
        let mut closed = first.send_and_close("SET k old").await;
        sleep(20 * MOMENT).await;
        assert!(!peer.ask(command).await.starts_with('-'));
        closed.replies().await;
        assert_eq!(peer.ask("GET k").await, left, "{command}");
    }
}
