//! Writes whose senders may have given up, and must not take effect after what those did next.

use std::time::Duration;

use tokio::io::AsyncWriteExt;
use tokio::time::{Instant, advance, sleep};

use super::{Fate, Gateway, apply, each};
use crate::limits::DEFAULT_TIMEOUT;

#[apply(both_modes)]
async fn a_write_that_waited_through_a_pause_is_refused_behind_any_number_of_reads() {
    for reads in [1000, 6000] {
        let gateway = Gateway::new();
        let mut peer = gateway.connect();
        peer.ask("PING").await;
        gateway.state().usual_fate = Some(Fate::After(65));
        // Nothing yields to the gateway before the clock jumps.
        peer.send(each("GET", reads) + "SET k old\n").await;
        advance(Duration::from_secs(4)).await;
        let replies = peer.first_lines(reads + 1).await;
        assert!(replies[reads].starts_with("-NOTAPPLIED"), "{} behind {reads}", replies[reads]);
        sleep(DEFAULT_TIMEOUT).await;
        gateway.renew(&mut peer);
        assert_eq!(peer.ask("GET k|SET k new").await, "$-1|+OK|");
    }
}

#[apply(both_modes)]
async fn a_write_on_a_shared_connection_that_falls_behind_has_one_timeout() {
    let gateway = Gateway::new();
    gateway.state().usual_fate = Some(Fate::After(50));
    let mut peer = gateway.connect();
    for _ in 0..100 {
        peer.send("MSET k 1 j 1\n").await;
        sleep(Duration::from_millis(10)).await;
    }
    peer.send("SET k old\n").await;
    sleep(DEFAULT_TIMEOUT * 9 / 8).await;
    let mut other = gateway.connect();
    assert_eq!(other.ask("SET k new").await, "+OK|");
    sleep(Duration::from_secs(60)).await;
    assert_eq!(other.ask("GET k").await, "$3|new|");
}

#[apply(both_modes)]
async fn a_write_of_a_closed_connection_comes_before_a_later_settle_or_overwrite() {
    for (remedy, replies) in
        [("SETTLE k", "$3|old|$3|old|"), ("ERASE k", "+OK|$-1|"), ("SET k new", "+OK|$3|new|")]
    {
        let gateway = Gateway::new();
        gateway.script([Fate::After(100), Fate::After(100)]);
        let (mut closed, mut peer) = (gateway.connect(), gateway.connect());
        closed.send("SET k old EX 100\n").await;
        closed.stream.shutdown().await.unwrap();
        sleep(Duration::from_millis(1)).await;
        assert_eq!(peer.ask(remedy).await + &peer.ask("GET k").await, replies);
    }
}

#[apply(both_modes)]
async fn a_write_before_quit_comes_before_a_later_erase() {
    let gateway = Gateway::new();
    gateway.script([Fate::After(100), Fate::After(100)]);
    let (mut leaving, mut peer) = (gateway.connect(), gateway.connect());
    leaving.send("SET k old EX 100\nQUIT\n").await;
    sleep(Duration::from_millis(1)).await;
    assert_eq!(peer.ask("ERASE k").await + &peer.ask("GET k").await, "+OK|$-1|");
}

#[apply(both_modes)]
async fn a_write_of_a_failed_connection_comes_before_a_later_settle() {
    let gateway = Gateway::new();
    gateway.script([Fate::After(100)]);
    let mut failed = gateway.connect();
    failed.send("SET k old\n").await;
    sleep(Duration::from_millis(1)).await;
    failed.task.abort();
    assert_eq!(gateway.connect().ask("SETTLE k").await, "$3|old|");
}

/// A client proposes no update after its deadline, so a later `SETTLE` decides this one.
#[apply(both_modes)]
async fn a_write_that_is_still_running_is_answered_only_after_its_deadline() {
    let answered_after = async |fate| {
        let gateway = Gateway::new();
        gateway.script([fate]);
        let (mut setter, began) = (gateway.connect(), Instant::now());
        setter.send("SET k late\n").await;
        assert!(setter.first_lines(1).await[0].starts_with("-UNKNOWN"));
        let waited = began.elapsed();
        assert_eq!(gateway.connect().ask("SETTLE k").await, "$-1|");
        assert_eq!(gateway.started(), ["overwrite", "settle"]);
        waited
    };
    assert!(answered_after(Fate::Hung).await >= answered_after(Fate::Stalled).await);
}

#[apply(unordered)]
async fn the_update_after_an_unknown_write_of_its_key_always_writes() {
    let gateway = Gateway::new();
    let mut peer = gateway.connect();
    gateway.script([Fate::Stalled]);
    peer.send("SETNX lock held\n").await;
    assert!(peer.first_lines(1).await[0].starts_with("-UNKNOWN"));
    sleep(DEFAULT_TIMEOUT).await;
    assert_eq!(peer.ask("DEL lock").await + &peer.ask("DEL lock").await, ":0|:0|");
    assert_eq!(gateway.started(), ["update", "rewrite", "update"]);
}

#[apply(unordered)]
async fn a_transaction_that_fails_leaves_fewer_keys_for_the_next_to_settle() {
    let gateway = Gateway::new();
    let mut peer = gateway.connect();
    gateway.script([Fate::Unknown, Fate::NotApplied, Fate::NotApplied]);
    for _ in 0..5 {
        peer.ask("MSETNX a 1 b 1 c 1 d 1 e 1").await;
        sleep(DEFAULT_TIMEOUT).await;
    }
    assert_eq!(gateway.state().unsettled, [0, 5, 3, 1, 0]);
}

#[apply(unordered)]
async fn a_connection_with_many_unknown_keys_still_knows_which_they_are() {
    let gateway = Gateway::new();
    let mut peer = gateway.connect();
    gateway.script([Fate::Unknown; 20]);
    for batch in 0..20 {
        let pairs = String::from_iter((0..1000).map(|key| format!(" {batch}.{key} 1")));
        peer.ask(&format!("MSET{pairs}")).await;
        sleep(DEFAULT_TIMEOUT).await;
    }
    for _ in 0..2 {
        peer.ask("MSETNX 0.0 1 19.999 1 other 1").await;
    }
    assert_eq!(gateway.state().unsettled[20..], [2, 0]);
}

#[apply(unordered)]
async fn a_transaction_does_not_settle_the_keys_that_it_is_sure_to_write() {
    for (fate, left) in [(Fate::After(1), 1), (Fate::NotApplied, 3)] {
        let gateway = Gateway::new();
        let mut peer = gateway.connect();
        gateway.script([Fate::Unknown, fate]);
        for request in ["MSET a 1 b 1 c 1", "MSET a 2 b 2", "MSETNX a 3 b 3 c 3"] {
            peer.ask(request).await;
            sleep(DEFAULT_TIMEOUT).await;
        }
        assert_eq!(gateway.state().unsettled, [0, 0, left]);
    }
}

#[apply(unordered)]
async fn a_read_of_a_list_does_not_pass_for_the_end_of_an_unknown_write() {
    let gateway = Gateway::new();
    let mut peer = gateway.connect();
    gateway.script([Fate::Stalled]);
    peer.send("RPUSH jobs a\n").await;
    assert!(peer.first_lines(1).await[0].starts_with("-UNKNOWN"));
    sleep(DEFAULT_TIMEOUT).await;
    assert_eq!(peer.ask("LLEN jobs").await + &peer.ask("LPOP jobs").await, ":0|$-1|");
    assert_eq!(gateway.started(), ["update", "get", "rewrite"]);
}

#[apply(both_modes)]
async fn a_shutdown_answers_a_slowed_pipeline_within_one_timeout() {
    let gateway = Gateway::unmerged();
    gateway.state().usual_fate = Some(Fate::After(100));
    let mut peer = gateway.connect();
    peer.send("MSET a 1 b 1\n".repeat(400)).await;
    sleep(Duration::from_secs(3)).await;
    gateway.0.stopping.cancel();
    let (stopped, replies) = (Instant::now(), peer.first_lines(400).await);
    assert!(stopped.elapsed() <= DEFAULT_TIMEOUT * 9 / 8, "{:?}", stopped.elapsed());
    let saved = replies.iter().take_while(|reply| *reply == "+OK").count();
    assert_eq!(gateway.started().len(), saved);
    assert!(replies[saved..].iter().all(|reply| reply.starts_with("-NOTAPPLIED")));
}

#[apply(unordered)]
async fn a_connection_with_thousands_of_unknown_writes_settles_the_last_of_them() {
    let gateway = Gateway::new();
    let mut peer = gateway.connect();
    gateway.state().usual_fate = Some(Fate::Unknown);
    peer.send(each("INCR", 4097)).await;
    assert!(peer.first_lines(4097).await.iter().all(|reply| reply.starts_with("-UNKNOWN")));
    sleep(DEFAULT_TIMEOUT).await;
    gateway.state().usual_fate = None;
    gateway.started();
    assert_eq!(peer.ask("SETNX 4096 other|DEL absent").await, ":0|:0|");
    assert_eq!(gateway.started(), ["rewrite", "update"]);
    assert_eq!(peer.ask("GET 4096|GET absent").await, "$1|1|$-1|");
}

/// Nothing in its bytes tells the write from one that was sent after the erase. The threat model says so.
#[apply(both_modes)]
async fn a_write_that_a_proxy_holds_counts_from_when_it_reaches_the_gateway() {
    let gateway = Gateway::new();
    let (mut caller, mut proxy) = tokio::io::duplex(64);
    let (mut upstream, mut other) = (gateway.connect(), gateway.connect());
    caller.write_all(b"SET session old\n").await.unwrap();
    drop(caller);
    assert_eq!(other.ask("ERASE session").await, "+OK|");
    tokio::io::copy(&mut proxy, &mut upstream.stream).await.unwrap();
    upstream.replies().await;
    assert_eq!(other.ask("GET session").await, "$3|old|");
}

#[apply(both_modes)]
async fn a_killed_connection_writes_nothing_more_whatever_holds_its_commands() {
    let gateway = Gateway::new();
    gateway.script([Fate::After(100), Fate::After(100)]);
    let (mut killed, mut other) = (gateway.connect(), gateway.connect());
    killed.send("CLIENT ID\nINCR a\nMSET b 1 c 1\nMSET b 2 d 1\n").await;
    assert_eq!(killed.first_lines(1).await, [":7"]);
    let kills = "CLIENT KILL ID 7|CLIENT KILL ID 7|CLIENT KILL ID 8|CLIENT KILL ID 9";
    assert_eq!(other.ask(kills).await, ":1|:0|:0|:0|");
    assert!(killed.stream.write_all(b"SET e held\n").await.is_err());
    assert_eq!(killed.replies().await, "");
    assert_eq!(other.ask("EXISTS a b c d e").await, ":0|");
    assert!(other.ask("CLIENT KILL ID 0").await.starts_with("-ERR client-id"));
    assert!(other.ask("CLIENT KILL TYPE normal").await.starts_with("-UNSUPPORTED"));
}
