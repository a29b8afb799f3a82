//! Pipelines in a full namespace.

use super::{Fate, Gateway, apply};

const FULL: &str = "-NOTAPPLIED full|";

#[apply(both_modes)]
async fn a_settle_goes_on_without_the_write_that_was_refused_with_it() {
    for (write, operation) in [("SET k v", "overwrite"), ("APPEND k v", "update")] {
        let gateway = Gateway::new();
        gateway.script([Fate::NoRoom, Fate::After(1), Fate::NoRoom]);
        let replies = gateway.connect().ask(&format!("SETTLE k|{write}|STRLEN k")).await;
        assert_eq!(replies, format!("$-1|{FULL}:0|"));
        assert_eq!(gateway.started(), ["update", "settle", operation, "get"]);
    }
}

/// How many operations it takes to refuse all of these writes.
async fn rounds_to_refuse(write: fn(usize) -> String) -> usize {
    let gateway = Gateway::new();
    gateway.state().usual_fate = Some(Fate::NoRoom);
    let writes = Vec::from_iter((0..100).map(write));
    assert_eq!(gateway.connect().ask(&writes.join("|")).await, FULL.repeat(100));
    gateway.started().len()
}

#[apply(both_modes)]
async fn the_repeats_of_a_refused_write_are_refused_with_it() {
    assert_eq!(rounds_to_refuse(|_| "INCR k".into()).await, 2);
    assert_eq!(rounds_to_refuse(|_| "SET k v".into()).await, 2);
    assert_eq!(rounds_to_refuse(|_| "HINCRBY k f 1".into()).await, 2);
}

#[apply(both_modes)]
async fn a_refused_write_is_tried_again_behind_one_that_may_have_made_room() {
    let gateway = Gateway::new();
    gateway.script([Fate::NoRoom; 2]);
    let replies = gateway.connect().ask("INCR k|INCR k|DECR k|INCR k").await;
    assert_eq!(replies, format!("{FULL}{FULL}:-1|:0|"));
}

/// The replies and the number of operations, where values may have 20 bytes.
async fn run_when_nearly_full(pipelines: &[String]) -> (String, usize) {
    let (gateway, mut replies) = (Gateway::new(), String::new());
    gateway.state().usual_fate = Some(Fate::RoomFor(20));
    for pipeline in pipelines {
        replies += &gateway.connect().ask(pipeline).await;
    }
    (replies, gateway.started().len())
}

#[apply(both_modes)]
async fn refused_writes_that_differ_share_their_rounds_and_get_the_replies_that_they_would_alone() {
    for shape in [
        "SET k #",
        "SET k #|GET k",
        "RPUSH k #|LTRIM k -5 -1",
        "HSET k # 1|EXPIRE k 100",
        "APPEND k #|INCR k|APPEND k #|GET k",
        "SADD k a|SADD k #|SMEMBERS k|SREM k a",
    ] {
        let value = |turn: usize| format!("{turn:x<0$}", 25 + turn * 7 % 10);
        let pipeline = Vec::from_iter((1..=100).map(|it| shape.replace('#', &value(it)))).join("|");
        let alone = Vec::from_iter(pipeline.split('|').map(String::from));
        let (replies, rounds) = run_when_nearly_full(&[pipeline]).await;
        assert_eq!(replies, run_when_nearly_full(&alone).await.0, "{shape}");
        assert!(replies.matches(FULL).count() >= 100, "{shape}: {replies}");
        assert!(rounds <= 50, "{shape} took {rounds} rounds");
    }
}

/// A pipeline that gives `command` a value of each of these lengths.
fn writes(command: &str, lengths: impl IntoIterator<Item = usize>) -> String {
    Vec::from_iter(lengths.into_iter().map(|it| format!("{command} {}", "v".repeat(it)))).join("|")
}

#[apply(both_modes)]
async fn refused_writes_that_keep_shrinking_share_their_rounds() {
    for (command, reply) in [("SET k", "+OK|"), ("APPEND k", ":1|"), ("RPUSH k", ":1|")] {
        let pipeline = writes(command, (101..=200).rev().chain([1, 100]));
        let (replies, rounds) = run_when_nearly_full(&[pipeline]).await;
        assert!(rounds < 12, "{command} took {rounds} rounds");
        assert_eq!(replies, FULL.repeat(100) + reply + FULL);
    }
}

#[apply(both_modes)]
async fn a_write_that_needs_no_room_is_not_refused_with_slightly_larger_ones() {
    let pipelines = [writes("SET k", [19]), writes("SET k", [30, 29, 19, 28])];
    assert_eq!(run_when_nearly_full(&pipelines).await.0, format!("+OK|{FULL}{FULL}+OK|{FULL}"));
}
