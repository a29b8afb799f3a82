//! A write that waited for its thread is read after the remedy that came later.

use std::time::Duration;

use futures_util::FutureExt;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{advance, sleep};

use super::{Fate, Gateway, apply};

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

#[apply(both_modes)]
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

#[apply(both_modes)]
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
#[apply(both_modes)]
async fn a_long_pipeline_that_waited_through_a_pause_hides_neither_its_close_nor_its_write() {
    let (write, reads) = ("SET k old EX 100\n", crate::tests::each("GET", 6000));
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

/// The thread is stopped, and then busy with other connections. Returns what the key holds in the end.
async fn after_a_late_turn(input: &str, stopped: u64, busy: u64) -> String {
    let gateway = Gateway::new();
    let (mut stream, theirs) = tokio::io::duplex(1 << 20);
    let mut connection = gateway.serve(theirs, gateway.sender());
    assert!((&mut connection).now_or_never().is_none());
    stream.write_all(input.as_bytes()).await.unwrap();
    stream.shutdown().await.unwrap();

    let mut other = gateway.sibling(0).connect();
    advance(Duration::from_millis(stopped)).await;
    // Both gateways share the test's thread, so the other must get over the pause first.
    sleep(Duration::from_millis(60)).await;
    other.send("SETTLE k\nSET k new\n").await;
    sleep(Duration::from_millis(busy)).await;
    // Other connections also come between its turns.
    let turns = async {
        while (&mut connection).now_or_never().is_none() {
            sleep(Duration::from_millis(100)).await;
        }
        drop(connection);
    };
    let mut replies = Vec::new();
    tokio::join!(turns, stream.read_to_end(&mut replies)).1.unwrap();
    other.replies().await;
    other.ask("GET k").await
}

#[tokio::test(start_paused = true)]
async fn a_write_is_as_old_as_its_pause_however_late_its_connection_is_served() {
    let ping = format!("PING {}\n", "x".repeat(1000));
    for input in ["SET k old\n".into(), ping.repeat(400) + "SET k old\n"] {
        for (stopped, busy) in [(3000, 200), (600, 200), (400, 600), (100, 600)] {
            let found = after_a_late_turn(&input, stopped, busy).await;
            assert_eq!(found, "$3|new|", "{} bytes, {stopped} and {busy} ms", input.len());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_pause_does_not_count_against_what_is_sent_after_it() {
    let gateway = Gateway::new();
    let [mut idle, mut busy] = [(); 2].map(|()| gateway.connect());
    idle.ask("PING").await;
    advance(Duration::from_secs(3)).await;
    busy.send("PING\n").await;
    sleep(Duration::from_millis(100)).await;
    gateway.connect().send("ERASE k\nERASE j\n").await;
    sleep(Duration::from_millis(10)).await;
    idle.send("SET k 1\n").await;
    assert_eq!([busy.ask("SET j 1").await, idle.replies().await], ["+PONG|+OK|", "+OK|"]);
}
