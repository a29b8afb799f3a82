//! A thread that was paused for less than a timeout reads a remedy before the write that came earlier.

use std::time::Duration;

use tokio::io::AsyncWriteExt;
use tokio::time::{advance, sleep};

use super::{Fate, Gateway};

/// Has the gateway read `remedy` and then `write` after a pause. Returns the write's replies, and the key.
async fn after_a_pause(remedy: &str, write: &str, is_closed: bool) -> (String, String) {
    let gateway = Gateway::new();
    let (mut first, mut second) = (gateway.connect(), gateway.connect());
    first.ask("PING").await;
    gateway.state().usual_fate = Some(Fate::After(20));
    second.send(format!("{remedy}\n")).await;
    advance(Duration::from_millis(600)).await;
    sleep(Duration::from_millis(2)).await;
    first.send(write.replace('|', "\n") + "\n").await;
    if is_closed {
        first.stream.shutdown().await.unwrap();
    }
    assert!(!second.replies().await.contains("NOTAPPLIED"));
    let replies = first.replies().await;
    let codes = replies.split_terminator('|').map(|reply| reply.split(' ').next().unwrap());
    (Vec::from_iter(codes).join("|"), second.ask("GET k").await)
}

#[tokio::test(start_paused = true)]
async fn a_write_that_waited_through_a_pause_is_refused_if_its_remedy_was_read_first() {
    for (remedy, is_closed, value) in [
        ("ERASE k", false, "$-1|"),
        ("ERASE k", true, "$-1|"),
        ("SETTLE k", false, "$-1|"),
        ("SET k new", true, "$3|new|"),
    ] {
        for write in ["SET k old", "INCR k", "MSET j 1 k old", "ERASE k|SET k old|SET k old"] {
            let refusals = vec!["-NOTAPPLIED"; write.split('|').count()].join("|");
            let found = after_a_pause(remedy, write, is_closed).await;
            assert_eq!(found, (refusals, value.into()), "{write} after {remedy}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_pause_refuses_no_write_that_nothing_may_have_overtaken() {
    for (remedy, write, replies) in [
        ("ERASE j", "ERASE k|SET k 1", "+OK|+OK"),
        ("SET k 2", "SET k 1", "+OK"),
        ("INCR k", "SET k 1", "+OK"),
    ] {
        assert_eq!(after_a_pause(remedy, write, false).await, (replies.into(), "$1|1|".into()));
    }
}

/// The close lies behind more than the connection takes at once, and so may the write.
#[tokio::test(start_paused = true)]
async fn a_long_pipeline_that_waited_through_a_pause_hides_neither_its_close_nor_its_write() {
    let (write, reads) = ("SET k old EX 100\n", super::each("GET", 6000));
    for commands in [["SET k old\n", &reads], [write, &reads], [&reads, write]] {
        for (round, is_close_seen) in [(30, true), (400, true), (30, false), (400, false)] {
            let gateway = Gateway::new();
            let (mut closed, mut other) = (gateway.connect(), gateway.connect());
            closed.ask("PING").await;
            gateway.state().usual_fate = Some(Fate::After(round));
            other.send("SET k new\n").await;
            advance(Duration::from_millis(400)).await;
            sleep(Duration::from_millis(2)).await;
            closed.send(commands.concat()).await;
            if is_close_seen {
                closed.stream.shutdown().await.unwrap();
            }
            assert_eq!(other.replies().await, "+OK|");
            // Later commands don't make the gateway forget the `SET`.
            sleep(Duration::from_secs(1)).await;
            other.ask("SET j 1").await;
            closed.replies().await;
            assert_eq!(other.ask("GET k").await, "$3|new|", "rounds of {round} ms");
        }
    }
}
