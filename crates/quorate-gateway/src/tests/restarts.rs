//! How connections end while new callers wait for a restart.

use std::time::Duration;

use tokio::io::AsyncReadExt;
use tokio::time::{Instant, sleep};

use super::{Fate, Gateway, Peer, apply, each};
use crate::limits::DEFAULT_TIMEOUT;

const MOMENT: Duration = Duration::from_millis(5);

/// A peer that has yet to read the replies to a `first` command and to two megabytes of reads when the gateway stops.
async fn behind(first: &str, is_restart: bool) -> (Gateway, Peer) {
    let gateway = Gateway::new();
    gateway.fill(4, 500_000);
    let mut peer = gateway.connect();
    peer.ask("INCR earlier").await;
    peer.send(format!("{first}\n{}", each("GET", 4))).await;
    sleep(MOMENT).await;
    if is_restart {
        gateway.0.restart.get_or_init(Instant::now);
    }
    gateway.0.stopping.cancel();
    (gateway, peer)
}

#[apply(both_modes)]
async fn unread_replies_of_reads_hold_up_a_stop_but_no_restart() {
    for (first, is_restart) in [("GET n", true), ("GET n", false)] {
        let (_gateway, peer) = behind(first, is_restart).await;
        sleep(DEFAULT_TIMEOUT / 2 + MOMENT).await;
        assert_eq!(peer.task.is_finished(), is_restart, "{first}");
    }
}

#[apply(both_modes)]
async fn a_restart_cuts_no_reply_of_a_write_however_its_reader_pauses() {
    let (_gateway, mut peer) = behind("INCR n", true).await;
    sleep(3 * DEFAULT_TIMEOUT).await;
    let mut replies = Vec::new();
    peer.stream.read_to_end(&mut replies).await.unwrap();
    peer.closed().await.expect("it is not cut");
}

/// Returns for how long its connection has lasted in a restart, and whether it has had all replies.
async fn read_slowly(first: &str) -> (Duration, bool) {
    let (_gateway, mut peer) = behind(first, true).await;
    let (began, mut part, mut total) = (Instant::now(), [0; 1 << 16], 0);
    while let read @ 1.. = peer.stream.read(&mut part).await.unwrap() {
        total += read;
        sleep(20 * MOMENT).await;
    }
    (began.elapsed(), total > 2_000_000)
}

#[apply(both_modes)]
async fn a_restart_waits_for_a_slow_peer_only_if_its_pipeline_has_a_write() {
    assert!(read_slowly("GET n").await.0 < DEFAULT_TIMEOUT * 2 / 3);
    assert!(read_slowly("INCR n").await.1);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the waiting writes are refused")]
async fn known_issue_a_writer_that_reads_slowly_holds_up_a_restart() {
    assert!(read_slowly("INCR n").await.0 < DEFAULT_TIMEOUT, "the waiting writes are refused");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the waiting writes are refused")]
async fn known_issue_a_slow_command_holds_up_a_restart() {
    let gateway = Gateway::new();
    let (mut peer, began) = (gateway.connect(), Instant::now());
    gateway.script([Fate::After(1400)]);
    peer.send("INCR n\n").await;
    sleep(MOMENT).await;
    gateway.0.restart.get_or_init(Instant::now);
    gateway.0.stopping.cancel();
    peer.replies_until_closed().await;
    assert!(began.elapsed() < DEFAULT_TIMEOUT * 7 / 8, "the waiting writes are refused");
}

/// Its asyncio pool looks only at what it has read with the reply. From older releases a byte would hide the close.
#[apply(both_modes)]
async fn only_a_recent_redis_py_gets_a_sign_of_the_close_with_its_last_reply() {
    for (library, version, sign) in [
        ("redis-py", Some("8.2.0"), "-"),
        ("redis-py(django-redis_v7.0.0)", Some("8.10.1"), "-"),
        ("redis-py", Some("8.1.0"), ""),
        ("redis-py", Some("6.4.0"), ""),
        ("redis-py", Some("99.99.99"), ""),
        ("redis-py", Some("unknown"), ""),
        ("redis-py", None, ""),
        ("valkey-py", Some("8.2.0"), ""),
        ("go-redis", Some("9.7.0"), ""),
        ("ioredis", Some("8.2.0"), ""),
    ] {
        for is_late in [false, true] {
            let gateway = Gateway::new();
            let mut peer = gateway.connect();
            peer.ask(&format!("CLIENT SETINFO LIB-NAME {library}")).await;
            if let Some(version) = version {
                peer.ask(&format!("CLIENT SETINFO LIB-VER {version}")).await;
            }
            gateway.script([Fate::After(50)]);
            peer.send("INCR n\n").await;
            sleep(MOMENT).await;
            if is_late { &gateway.0.stopping } else { &gateway.0.draining }.cancel();
            let mut read = Vec::new();
            peer.stream.read_buf(&mut read).await.unwrap();
            assert_eq!(read, format!(":1\r\n{sign}").as_bytes(), "{library} {version:?}");
            assert_eq!(peer.replies_until_closed().await, "");
        }
    }
}
