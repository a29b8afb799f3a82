//! A connection that pipelines runs no write after one has failed, however late that comes.

use std::time::Duration;

use futures_util::future::try_join;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, sleep, timeout};

use super::{Fate, Gateway, Peer, each};
use crate::limits::{DEFAULT_TIMEOUT, PATIENCE};

const LIBRARIES: [&str; 5] = ["phpredis", "redis-py", "go-redis", "node-redis", "ioredis"];
const REFUSED: &str = "-NOTAPPLIED an earlier write in the pipeline has failed, so only a new \
                       connection can write again|";

/// A peer that has read the errors of a pipeline whose first write has met this `fate`.
async fn failed(library: &str, fate: Fate) -> (Gateway, Peer) {
    let gateway = Gateway::new();
    let mut peer = gateway.connect();
    peer.ask(&format!("CLIENT SETINFO LIB-NAME {library}")).await;
    gateway.script([fate]);
    let codes = peer.codes("DECR payer|INCR payer").await;
    assert!(codes.split('|').all(|code| code.starts_with('-')), "{codes}");
    (gateway, peer)
}

#[tokio::test(start_paused = true)]
async fn the_rest_of_a_pipeline_never_runs_however_late_it_comes() {
    for library in LIBRARIES {
        for delay in [0, 50, 1000, 9000, 100_000].map(Duration::from_millis) {
            let (gateway, mut peer) = failed(library, Fate::Shed(10)).await;
            for write in ["INCR payee\n", "ERASE lock\n", "MULTI\nINCR payee\nEXEC\n"] {
                sleep(delay).await;
                _ = peer.stream.write_all(write.as_bytes()).await;
            }
            peer.closed().await.unwrap();
            assert_eq!(gateway.state().values.len(), 0, "{library} {delay:?}");
        }
    }
}

/// What follows the write is a command that needs no cluster, a part of one, a pop, or nothing yet.
#[tokio::test(start_paused = true)]
async fn any_command_that_was_sent_ahead_of_a_reply_shows_a_pipeline() {
    for (earlier, failing, rest) in [
        ("PING", "DECR payer\nPING\n", "INCR payee"),
        ("PING", "DECR payer\nINCR pay", "ee"),
        ("PING", "DECR payer\nBLPOP none 0.1\n", "INCR payee"),
        ("GET a|GET b", "DECR payer\n", "INCR payee"),
    ] {
        let gateway = Gateway::new();
        let mut peer = gateway.connect();
        peer.ask(earlier).await;
        gateway.script([Fate::Shed(10)]);
        peer.send(failing).await;
        assert!(peer.replies().await.starts_with("-NOTAPPLIED busy"));
        assert_eq!(peer.ask(rest).await, REFUSED, "{failing}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_handshake_or_a_transaction_is_no_pipeline() {
    for commands in ["HELLO 3|CLIENT SETINFO LIB-NAME redis-py|INCR a", "MULTI|INCR a|INCR b|EXEC"]
    {
        let gateway = Gateway::new();
        let mut peer = gateway.connect();
        gateway.script([Fate::Shed(10)]);
        assert!(peer.ask(commands).await.ends_with("-NOTAPPLIED busy|"));
        sleep(2 * PATIENCE).await;
        assert_eq!(peer.ask("INCR a").await, ":1|");
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_quota_retires_no_connection() {
    let gateway = Gateway::new();
    let mut peer = gateway.connect();
    gateway.state().usual_fate = Some(Fate::RoomFor(2));
    assert_eq!(peer.codes("SET a 1|SET b long|DEL a").await, "+OK|-NOTAPPLIED|:1");
    sleep(2 * PATIENCE).await;
    assert_eq!(peer.codes("DEL a").await, ":0");
}

#[tokio::test(start_paused = true)]
async fn reads_and_remedies_go_on() {
    for library in LIBRARIES {
        let (_gateway, mut peer) = failed(library, Fate::Unknown).await;
        let resolve = format!("QUORATE.RESOLVE {}", "0".repeat(80));
        for (command, code) in [("SETTLE payer", "$1"), ("GET payer", "$1"), (&resolve, ":0")] {
            assert_eq!(peer.codes(command).await, code, "{library}");
        }
    }
}

/// Its caller sends each write as soon as it has the last one's error.
#[tokio::test(start_paused = true)]
async fn the_next_write_is_refused_in_time_and_the_close_follows_at_once() {
    for library in LIBRARIES {
        let (_gateway, mut peer) = failed(library, Fate::Shed(10)).await;
        let began = Instant::now();
        assert_eq!(peer.codes("INCR a").await, "-NOTAPPLIED");
        assert_eq!(peer.replies_until_closed().await, "", "{library}");
        assert!(began.elapsed() <= DEFAULT_TIMEOUT / 2, "{library}");
    }
}

#[tokio::test(start_paused = true)]
async fn all_of_a_long_pipeline_that_comes_next_is_answered_before_the_close() {
    for library in LIBRARIES {
        let (_gateway, peer) = failed(library, Fate::Shed(10)).await;
        let (mut reader, mut writer) = tokio::io::split(peer.stream);
        let (commands, mut replies) = (each("INCR", 6000), String::new());
        let sent = writer.write_all(commands.as_bytes());
        let both = try_join(sent, reader.read_to_string(&mut replies));
        timeout(PATIENCE, both).await.expect("it closes").unwrap();
        assert_eq!(replies.matches("-NOTAPPLIED").count(), 6000, "{library}");
    }
}

/// It would send the whole pipeline again, with the writes that have succeeded.
#[tokio::test(start_paused = true)]
async fn redis_py_is_not_cut_off_while_it_sends() {
    let (_gateway, mut peer) = failed("redis-py", Fate::Shed(10)).await;
    sleep(Duration::from_secs(5)).await;
    for _ in 0..100 {
        peer.send("INCR payee\n").await;
        sleep(DEFAULT_TIMEOUT / 3).await;
    }
    assert_eq!(peer.replies_until_closed().await, REFUSED.repeat(100));
}

#[tokio::test(start_paused = true)]
async fn no_close_drops_a_watch_or_a_transaction() {
    let (_gateway, mut peer) = failed("ioredis", Fate::Shed(10)).await;
    assert_eq!(peer.codes("MULTI|INCR a").await, "+OK|+QUEUED");
    sleep(2 * PATIENCE).await;
    assert_eq!(peer.codes("EXEC").await, "-NOTAPPLIED");
    peer.closed().await.unwrap();
}

/// Its library would send the next command on a new connection, which knows of no doubt.
#[tokio::test(start_paused = true)]
async fn a_write_of_unknown_outcome_is_ended_before_the_close() {
    for (fate, remedy) in [(Fate::Unknown, "settle"), (Fate::Undecided, "resolve")] {
        let gateway = Gateway::new();
        let mut peer = gateway.connect();
        gateway.script([fate]);
        gateway.state().usual_fate = Some(Fate::Outage);
        assert_eq!(peer.codes("SET a 1|SET b 1").await, "-UNKNOWN|-UNKNOWN");
        assert_eq!(peer.codes("DEL lock").await, "-NOTAPPLIED");
        sleep(PATIENCE / 2).await;
        assert!(!peer.task.is_finished());
        assert!(gateway.started()[1..].iter().all(|it| *it == remedy));
        gateway.state().usual_fate = None;
        assert_eq!(peer.replies_until_closed().await, "");
        assert_eq!(gateway.started()[0], remedy);
    }
}

/// The gateway gets the same bytes at the same times from a caller that has read the error.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the credit has run")]
async fn known_issue_a_connections_first_pipeline_goes_on_if_only_its_failed_write_had_come() {
    let gateway = Gateway::new();
    let mut peer = gateway.connect();
    gateway.script([Fate::Outage]);
    peer.send("DECR payer\n").await;
    sleep(2 * DEFAULT_TIMEOUT).await;
    assert!(peer.ask("INCR payee").await.ends_with(REFUSED), "the credit has run");
}
