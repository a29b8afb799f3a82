//! No write of a pipeline follows a failed read of its key.

use std::time::Duration;

use tokio::time::sleep;

use super::{Fate, Gateway, apply, each, request};
use crate::budget::Budget;
use crate::limits::MAX_DEPTH;

const UNREAD: &str = "-NOTAPPLIED an earlier read of this key in the pipeline has failed|";

#[apply(both_modes)]
async fn a_delete_does_not_follow_its_failed_read() {
    for read in ["GET 0", "MGET 0 1"] {
        for delete in ["DEL 0", "DEL 0 1", "SET 0 new", "MULTI|DEL 0|EXEC"] {
            let gateway = Gateway::new();
            gateway.fill(2, 1);
            gateway.script([Fate::Shed(10)]);
            let replies = gateway.connect().ask(&format!("{read}|{delete}")).await;
            assert!(replies.ends_with(UNREAD), "{read}, {delete}: {replies}");
            assert_eq!(gateway.connect().ask("GET 0").await, "$1|v|");
        }
    }
}

/// The read goes alone, or rides on the update ahead of it. That often ends for its effort alone if the value is large.
#[apply(both_modes)]
async fn a_delete_does_not_follow_a_read_that_has_passed_a_limit() {
    for (bytes, times) in [(20_000, 900), (900_000, 20)] {
        for ahead in ["", "HSET h other 1|"] {
            let mut peer = Gateway::new().connect();
            peer.send(request(&["HSET", "h", "f", &"v".repeat(bytes)])).await;
            peer.replies().await;
            let replies = peer.ask(&format!("{ahead}HMGET h{}|DEL h", " f".repeat(times))).await;
            assert!(replies.ends_with(UNREAD), "{replies}");
            assert_eq!(peer.ask("EXISTS h").await, ":1|");
        }
    }
}

/// After the first refusal the others share an update, which leaves out those that don't fit.
#[apply(both_modes)]
async fn a_write_does_not_follow_a_read_that_a_quota_has_refused_in_its_update() {
    let (gateway, long) = (Gateway::new(), "v".repeat(30));
    gateway.fill(1, 1);
    gateway.state().usual_fate = Some(Fate::RoomFor(20));
    let pipeline = format!("APPEND 0 {long}|GETSET 0 {long}{long}|APPEND 0 x|APPEND 0 {long}");
    let replies = gateway.connect().ask(&pipeline).await;
    assert!(replies.contains(UNREAD), "{replies}");
    assert_eq!(gateway.connect().ask("GET 0").await, "$1|v|");
}

/// Each would have shown the key, and not only changed it.
#[apply(both_modes)]
async fn a_delete_does_not_follow_a_failed_write_that_reads() {
    for (write, reads) in [("GETSET 0 new", true), ("COPY 0 1", true), ("INCR 0", false)] {
        let gateway = Gateway::new();
        gateway.fill(1, 1);
        gateway.script([Fate::NotApplied]);
        let mut peer = gateway.connect();
        peer.send(format!("{write}\nPING\n")).await;
        assert!(peer.replies().await.starts_with("-NOTAPPLIED "));
        let is_held = reads && gateway.0.is_ordered;
        assert_eq!(peer.ask("DEL 0").await, if is_held { UNREAD } else { ":1|" }, "{write}");
    }
}

/// No operation starts for any of these.
#[apply(both_modes)]
async fn a_delete_does_not_follow_a_read_that_is_too_large_to_run() {
    let mget = |keys: &[&str]| request(&[&["MGET", "0"], keys].concat());
    let queued = |more| [request(&["MULTI"]), mget(&[]), more, request(&["EXEC"])].concat();
    let (key, value) = ("k".repeat(2000), "v".repeat(2 << 20));
    let many = Vec::from_iter((0..9000).map(|it| it.to_string()));
    let many = Vec::from_iter(many.iter().map(String::as_str));
    for (case, read) in [
        mget(&["1"; 20_000]),
        mget(&[&key]),
        request(&[&["SUNION"], &many[..]].concat()),
        queued(mget(&many)),
        queued(request(&["SET", "other", &value])),
    ]
    .into_iter()
    .enumerate()
    {
        let gateway = Gateway::new();
        gateway.fill(1, 1);
        let mut peer = gateway.connect();
        peer.send([request(&["INCR", "n"]), read, request(&["DEL", "0"])].concat()).await;
        let replies = peer.replies().await;
        assert!(replies.starts_with(":1|") && replies.ends_with(UNREAD), "{case}");
    }
}

/// Their requests fit, and their places in the queues don't.
#[apply(both_modes)]
async fn a_delete_does_not_follow_a_read_that_the_gateway_has_no_memory_for() {
    let keys = String::from_iter((0..2000).map(|it| format!(" {it}")));
    for (command, reads) in [("MGET", true), ("SUNION", true), ("UNLINK", false)] {
        let gateway = Gateway::with(|shared| shared.budget = Budget::new(1 << 19));
        gateway.fill(1, 1);
        let replies = gateway.connect().ask(&format!("{command}{keys}|DEL 0")).await;
        assert!(replies.starts_with("-NOTAPPLIED the gateway has no memory"), "{replies}");
        assert_eq!(
            replies.ends_with(":1|"),
            !reads && !gateway.0.is_ordered,
            "{command}: {replies}"
        );
    }
}

/// Nor for these, of which only some would have shown or copied the key.
#[apply(both_modes)]
async fn a_delete_does_not_follow_a_copy_or_a_script_that_is_too_large_to_run() {
    let (key, value) = (&*"k".repeat(2000), &*"v".repeat(2 << 20));
    let source = format!("return redis.call('GET', KEYS[1]) --{}", " ".repeat(300_000));
    let queued = |all: &[&[&str]]| {
        let all = [&[&["MULTI"][..]], all, &[&["EXEC"]]].concat();
        Vec::from_iter(all.into_iter().map(request)).concat()
    };
    let mut wrong = Vec::new();
    for (case, (command, reads)) in [
        (request(&["COPY", "0", key]), true),
        (request(&["RENAME", "0", key]), true),
        (request(&["LMOVE", "0", key, "LEFT", "LEFT"]), true),
        (request(&["BLMOVE", "0", key, "LEFT", "LEFT", "1"]), true),
        (request(&[&["BLPOP"], &["0"; 2000][..], &["1"]].concat()), true),
        (request(&["SUNIONSTORE", key, "0"]), true),
        (request(&["SET", "0", value, "EX", "100", "get"]), true),
        (request(&["SET", "0", "new", "GET", "IFEQ", value]), true),
        (request(&[&["SET", "0", "new"], &["GET"; 20_000][..]].concat()), true),
        (queued(&[&["SET", "0", "new", "GET", "IFEQ", value]]), true),
        (request(&["EVAL", &source, "1", "0"]), true),
        (queued(&[&["COPY", "0", key]]), true),
        (queued(&[&["SET", "0", value, "GET"]]), true),
        (queued(&[&["SET", "0", "new", "GET"], &["SET", "other", value]]), true),
        (queued(&[&["SET", "0", "GET"], &["SET", "other", value]]), false),
        (request(&["SET", "0", value, "EX", "100"]), false),
        (request(&["MSET", "0", value, "get", "1"]), false),
        (request(&["MSET", "0", "new", key, "1"]), false),
        (request(&["DEL", "0", key]), false),
        (request(&["EVAL", "no script", "1", "0"]), false),
    ]
    .into_iter()
    .enumerate()
    {
        let gateway = Gateway::new();
        gateway.fill(1, 1);
        let mut peer = gateway.connect();
        peer.send([request(&["INCR", "n"]), command, request(&["DEL", "0"])].concat()).await;
        let replies = peer.replies().await;
        let last = if reads { UNREAD } else { ":1|" };
        wrong.extend((!replies.starts_with(":1|") || !replies.ends_with(last)).then_some(case));
    }
    assert_eq!(wrong, [0; 0]);
}

#[apply(both_modes)]
async fn a_delete_does_not_follow_a_read_that_fails_for_what_the_gateway_lacks() {
    let (unknown, watched) = ("0".repeat(40), [&["WATCH"], &["w"; 20_000][..]].concat());
    let pipelines: [&[&[&str]]; 5] = [
        &[&["MULTI"], &["GET", "0"], &["EVALSHA", &unknown, "0"], &["EXEC"]],
        &[&["MULTI"], &["EVALSHA", &unknown, "1", "0"], &["EXEC"]],
        &[&["MULTI"], &["GET", "0"], &["PUBLISH", "other", "x"], &["EXEC"]],
        &[&watched, &["MULTI"], &["GET", "0"], &["EXEC"]],
        &[&["DUMP", "0"]],
    ];
    for (case, commands) in pipelines.into_iter().enumerate() {
        let gateway = Gateway::new();
        gateway.fill(1, 1);
        let mut peer = gateway.connect();
        let all = [&[&["INCR", "n"][..]], commands, &[&["INCRBY", "other", "7"], &["DEL", "0"]]];
        peer.send(Vec::from_iter(all.concat().into_iter().map(request)).concat()).await;
        let replies = peer.replies().await;
        assert!(replies.contains("|:7|") && replies.ends_with(UNREAD), "{case}: {replies}");
    }
}

/// Any visitor can choose a name, and must not fail the other callers of a shared connection with it.
#[apply(both_modes)]
async fn a_name_that_is_too_long_holds_only_the_keys_that_its_command_could_have_read() {
    let key = &*"k".repeat(2000);
    let (limiter, getter) =
        ("return redis.call('INCR', KEYS[1])", "return redis.call('GET', KEYS[1])");
    let queued = |all: &[&[&str]]| {
        let all = [&[&["MULTI"][..]], all, &[&["EXEC"]]].concat();
        Vec::from_iter(all.into_iter().map(request)).concat()
    };
    for (case, (command, holds)) in [
        (request(&["EVAL", limiter, "1", key]), false),
        (request(&["EVAL", limiter, "2", key, "0"]), false),
        (request(&["EVAL", getter, "1", key]), false),
        (request(&["EVAL", getter, "2", "0", key]), true),
        (request(&["MGET", key, "0"]), true),
        (request(&["BLPOP", key, "0", "1"]), true),
        (queued(&[&["GET", key], &["INCR", key]]), false),
        (queued(&[&["GET", "0"], &["INCR", key]]), true),
        (queued(&[&["INCR", key], &["GET", "0"]]), true),
    ]
    .into_iter()
    .enumerate()
    {
        let gateway = Gateway::new();
        let mut peer = gateway.connect();
        let [before, other, own] = ["0", "other", "0"].map(|name| request(&["INCR", name]));
        peer.send([before, command, other, own].concat()).await;
        let replies = peer.replies().await;
        let last = if holds { UNREAD } else { ":2|" };
        assert!(replies.starts_with(":1|") && replies.ends_with(last), "{case}: {replies}");
        assert_eq!(replies.split('|').filter(|it| *it == ":1").count(), 2, "{case}: {replies}");
    }
}

#[tokio::test(start_paused = true)]
async fn it_does_not_however_late_it_comes_and_however_many_reads_have_failed() {
    for reads in [2, 2 * MAX_DEPTH] {
        let gateway = Gateway::new();
        let mut peer = gateway.connect();
        peer.ask("CLIENT SETINFO LIB-NAME node-redis").await;
        gateway.state().usual_fate = Some(Fate::Outage);
        peer.send(each("GET", reads)).await;
        peer.first_lines(reads).await;
        gateway.state().usual_fate = None;
        sleep(Duration::from_secs(100)).await;
        assert_eq!(peer.ask("DEL 0").await, UNREAD);
    }
}

#[apply(both_modes)]
async fn other_keys_and_callers_that_wait_for_each_reply_go_on() {
    let gateway = Gateway::new();
    gateway.script([Fate::Shed(10)]);
    assert_eq!(gateway.connect().ask("GET a|INCR b").await, "-NOTAPPLIED busy|:1|");
    let mut peer = gateway.connect();
    gateway.script([Fate::Shed(10)]);
    assert_eq!(peer.ask("GET a").await + &peer.ask("INCR a").await, "-NOTAPPLIED busy|:1|");
    assert!(peer.ask(&format!("MGET a {}", "k".repeat(2000))).await.starts_with("-ERR "));
    assert_eq!(peer.ask("INCR a").await, ":2|");
}

/// Its next write of the key would be refused, however much later that came.
#[tokio::test(start_paused = true)]
async fn a_library_that_hides_refusals_gets_a_new_connection_once_it_is_idle() {
    let gateway = Gateway::new();
    let mut peer = gateway.connect();
    gateway.script([Fate::Shed(10)]);
    peer.send("CLIENT SETINFO LIB-NAME ioredis\nGET a\nPING\n").await;
    assert_eq!(peer.replies_until_closed().await, "+OK|-NOTAPPLIED busy|+PONG|");
}

#[tokio::test(start_paused = true)]
async fn a_pool_gets_a_new_connection_once_it_has_long_been_idle() {
    let gateway = Gateway::new();
    let mut peer = gateway.connect();
    gateway.script([Fate::Shed(10)]);
    peer.send("CLIENT SETINFO LIB-NAME redis-py\nGET a\nPING\n").await;
    assert_eq!(peer.replies_until_closed().await, "+OK|-NOTAPPLIED busy|+PONG|");
}
