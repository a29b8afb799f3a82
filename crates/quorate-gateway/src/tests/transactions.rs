//! A transaction is applied whole, and read whole.

use std::time::Duration;

use quorate_client::{Kind, MAX_VALUE};
use quorate_protocol::record::MAX_NAME;
use tokio::time::{Instant, sleep};

use super::{Fate, Gateway, IS_ORDERED, Peer, Value, apply};
use crate::limits::DEFAULT_TIMEOUT;

#[apply(both_modes)]
async fn a_command_that_passes_a_limit_of_quorates_own_fails_its_whole_transaction() {
    let (gateway, long) = (Gateway::new(), "k".repeat(MAX_NAME + 1));
    let mut peer = gateway.connect();
    gateway.fill(1, MAX_VALUE);
    for (credit, code) in [
        (format!("INCR {long}"), "-EXECABORT"),
        (format!("DEL k {long}"), "-EXECABORT"),
        (format!("MSET k 1 {long} 1"), "-EXECABORT"),
        ("SET k 1 EXAT 1800000000000000".into(), "-EXECABORT"),
        ("APPEND 0 paid".into(), "-NOTAPPLIED"),
        ("COPY 0 k DB 1".into(), "-NOTAPPLIED"),
        ("SCRIPT LOAD (".into(), "-EXECABORT"),
    ] {
        let replies = peer.ask(&format!("MULTI|DECR payer|{credit}|EXEC")).await;
        assert!(replies.split('|').nth(3).unwrap().starts_with(code), "{replies}");
        assert_eq!(peer.ask("GET payer").await, "$-1|");
    }
    // What fails in Redis too fails alone.
    let replies = peer.ask(&format!("MULTI|DECR payer|SET k {long} EX 0|EXEC")).await;
    assert!(replies.contains("*2|:-1|-ERR invalid expire time"), "{replies}");
}

#[apply(both_modes)]
async fn a_damaged_collection_fails_its_whole_transaction() {
    let gateway = Gateway::new();
    let rubbish = Value { kind: Kind::List, deadline: None, bytes: "rubbish".into() };
    gateway.state().values.insert("jobs".into(), Some(rubbish));
    let replies = gateway.connect().ask("MULTI|LRANGE jobs 0 -1|DEL jobs|EXEC|EXISTS jobs").await;
    assert!(replies.contains("|-NOTAPPLIED ") && replies.ends_with("|:1|"), "{replies}");
}

#[apply(both_modes)]
async fn an_unknown_script_fails_its_whole_transaction() {
    let request = format!("MULTI|DECR payer|EVALSHA {:040} 1 payee|EXEC|GET payer", 0);
    for (hello, ending) in [
        ("CLIENT SETINFO LIB-NAME x", "+QUEUED|-NOSCRIPT "),
        ("CLIENT SETINFO LIB-NAME redis-rs", "+QUEUED|*2|-NOSCRIPT "),
        ("PING", "-UNSUPPORTED "),
    ] {
        let replies = Gateway::new().connect().ask(&format!("{hello}|{request}")).await;
        assert!(replies.contains(&format!("|+OK|+QUEUED|{ending}")), "{replies}");
        assert!(replies.ends_with("|$-1|"), "{replies}");
        // ioredis sends a script again, outside its transaction, if its own reply has that word.
        let own = replies.split('|').nth(3).unwrap();
        assert!(!own.contains("NOSCRIPT"), "{replies}");
        assert_eq!(own != "+QUEUED", replies.contains("|-EXECABORT "), "{replies}");
    }
}

#[apply(both_modes)]
async fn exists_of_several_keys_is_a_snapshot_like_mget() {
    let gateway = Gateway::new();
    let mut peer = gateway.connect();
    peer.ask("MSET a 1 b ''").await;
    gateway.started();
    assert_eq!(peer.ask("EXISTS a b a z|EXISTS a z").await, ":3|:1|");
    assert!(gateway.started().contains(&"call"));
}

#[apply(unordered)]
async fn a_pipelines_transactions_on_one_key_run_together_and_each_gets_its_own_reply() {
    let pay = |payer| {
        format!("MULTI|DECR {payer}|PING|INCR shop|SET last {payer} EX 9|EXEC|COPY shop x{payer}|")
    };
    let pipeline = format!(
        "CLIENT SETINFO LIB-NAME x|{}MGET shop last x7",
        String::from_iter((0..200).map(pay))
    );
    let (merged, alone) = (Gateway::new(), Gateway::unmerged());
    let replies = merged.connect().ask(&pipeline).await;
    assert!(replies.ends_with("*4|:-1|+PONG|:200|+OK|:1|*3|$3|200|$3|199|$1|8|"), "{replies}");
    assert_eq!(replies, alone.connect().ask(&pipeline).await);
    assert!(merged.started().len() <= 5);
}

#[apply(unordered)]
async fn merged_transactions_share_an_unknown_outcome_but_no_refusal() {
    let gateway = Gateway::new();
    gateway.script([Fate::Unknown]);
    let mut peer = gateway.connect();
    peer.send("MSET a 1 b 1\nMSET a 2 c 2\nINCR c\n").await;
    let codes = peer.first_lines(3).await.into_iter().map(|it| it[..8].to_owned());
    assert_eq!(Vec::from_iter(codes), ["-UNKNOWN", "-UNKNOWN", "-NOTAPPL"]);

    gateway.fill(1, MAX_VALUE);
    let replies = peer.ask("MSET a 3 b 3|MULTI|INCR a|APPEND 0 x|EXEC|COPY a d|GET d").await;
    assert!(replies.starts_with("+OK|+OK|+QUEUED|+QUEUED|-NOTAPPLIED"), "{replies}");
    assert!(replies.ends_with("|:1|$1|3|"), "{replies}");
}

#[apply(both_modes)]
async fn a_cutoff_ends_no_transaction_for_being_merged_with_its_own() {
    let gateway = Gateway::new();
    gateway.script([Fate::Overtaken(500)]);
    let mut closed = gateway.send_and_close("MSET h 1 a 1|MSET h 2 k old|MSET h 3 b 1").await;
    let mut other = gateway.sibling(0).connect();
    assert_eq!(other.ask("SET k new").await, "+OK|");
    let codes = closed.first_lines(3).await.into_iter().map(|it| it[..3].to_owned());
    // In an ordered pipeline, no write follows the one that it ends.
    let (last, left) = if IS_ORDERED.get() { ("-NO", 1) } else { ("+OK", 3) };
    assert_eq!(Vec::from_iter(codes), ["+OK", "-NO", last]);
    assert_eq!(other.ask("GET k|GET h").await, format!("$3|new|$1|{left}|"));
}

/// Sends transactions that merge, and still take several timeouts. The last one writes `k`.
async fn send_a_slow_pipeline(gateway: &Gateway) -> Peer {
    gateway.state().usual_fate = Some(Fate::After(400));
    let mut peer = gateway.connect();
    peer.send("MSET hot 1 a 1\n".repeat(3000) + "MSET hot 1 k 1\n").await;
    peer
}

#[apply(both_modes)]
async fn a_write_far_behind_merged_ones_is_refused_once_its_key_has_been_settled_or_overwritten() {
    let (absent, set) = ("$-1|", "$1|2|");
    for (remedy, value) in
        [("SETTLE k", absent), ("ERASE k", absent), ("SET k 2", set), ("MGET k j|SET k 2", set)]
    {
        for is_elsewhere in [false, true] {
            let gateway = Gateway::new();
            let sibling = gateway.sibling(-500);
            let mut other = if is_elsewhere { sibling.connect() } else { gateway.connect() };
            let mut slowed = send_a_slow_pipeline(&gateway).await;
            sleep(2 * DEFAULT_TIMEOUT).await;
            let answers = other.ask(remedy).await + &other.replies().await;
            assert!(!answers.split('|').any(|line| line.starts_with('-')), "{answers}");
            let replies = slowed.first_lines(3001).await;
            assert!(replies[..3000].iter().all(|reply| reply == "+OK"));
            assert!(replies[3000].starts_with("-NOTAPPLIED"), "{remedy}: {}", replies[3000]);
            assert_eq!(other.ask("GET k").await, value);
            assert!(gateway.started().len() < 300, "they did not merge");
        }
    }
}

#[apply(both_modes)]
async fn a_shutdown_answers_a_merged_pipeline_within_one_timeout() {
    let gateway = Gateway::new();
    let mut peer = send_a_slow_pipeline(&gateway).await;
    sleep(Duration::from_secs(3)).await;
    gateway.0.stopping.cancel();
    let (stopped, replies) = (Instant::now(), peer.first_lines(3001).await);
    assert!(stopped.elapsed() <= DEFAULT_TIMEOUT * 9 / 8, "{:?}", stopped.elapsed());
    let saved = replies.iter().take_while(|reply| *reply == "+OK").count();
    assert!((gateway.started().len() + 1..3000).contains(&saved), "{saved} were saved");
    // It closes the connection without taking the rest.
    let refused = replies[saved..].iter().take_while(|it| it.starts_with("-NOTAPPLIED")).count();
    assert!(refused > 0 && replies[saved + refused..].iter().all(String::is_empty));
}
