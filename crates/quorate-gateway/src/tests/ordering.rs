use std::time::Duration;

use proptest::collection::vec;
use proptest::prelude::*;
use tokio::io::AsyncWriteExt;
use tokio::time::sleep;

use super::{Fate, Gateway, apply};

const UNKNOWN: &str = "-UNKNOWN deadline; to learn the outcome, send SETTLE with the key|";
const FENCED: &str =
    "-NOTAPPLIED an earlier write to this key in the pipeline may yet take effect|";

#[apply(both_modes)]
async fn a_burst_on_one_key_takes_the_fewest_and_cheapest_operations() {
    let gateway = Gateway::new();
    let mut peer = gateway.connect();
    let counts: String = (1..=1000).map(|count| format!(":{count}|")).collect();
    assert_eq!(peer.ask(&"INCR k|".repeat(1000)).await, counts);
    assert_eq!(gateway.started(), ["update"]);
    let replies = peer.ask("GET k|EXISTS k|SET k 1|INCR k|GET k|DEL k").await;
    assert_eq!(replies, "$4|1000|:1|+OK|:2|$1|2|:1|");
    assert_eq!(gateway.started(), ["get", "overwrite"]);
}

#[apply(both_modes)]
async fn a_settle_is_no_update_if_the_writes_behind_it_store_nothing() {
    let gateway = Gateway::new();
    assert_eq!(gateway.connect().ask("SETTLE k|SETNX k 1").await, "$-1|:1|");
    assert_eq!(gateway.started(), ["update"]);
    assert_eq!(gateway.connect().ask("SETTLE k|SETNX k 2|GET k").await, "$1|1|:0|$1|1|");
    assert_eq!(gateway.started(), ["update", "settle", "update"]);
}

#[apply(both_modes)]
async fn settling_and_erasing_never_ride_on_a_weaker_operation() {
    let gateway = Gateway::new();
    let replies = gateway.connect().ask("GET k|SETTLE k|INCR k|SETTLE k|DEL k|ERASE k|GET k").await;
    assert_eq!(replies, "$-1|$-1|:1|$1|1|:1|+OK|$-1|");
    assert_eq!(gateway.started(), ["get", "update"]);
    let replies = gateway.connect().ask("SETNX k 1|SETTLE k|GET k").await;
    assert_eq!((&replies[..], gateway.started()), (":1|$1|1|$1|1|", vec!["update", "settle"]));
    assert_eq!(gateway.connect().ask("DEL k|ERASE k").await, ":1|+OK|");
    assert_eq!(gateway.started(), ["update", "overwrite"]);
}

#[apply(unordered)]
async fn a_slow_key_delays_the_replies_of_others_but_not_their_effect() {
    let gateway = Gateway::patient();
    let mut peer = gateway.connect();
    gateway.script([Fate::After(3500)]);
    assert_eq!(peer.ask("INCR slow").await, "");
    assert_eq!(peer.ask("SET quick 1").await, "");
    assert_eq!(gateway.connect().ask("GET quick").await, "$1|1|");
    assert_eq!(peer.replies().await, ":1|+OK|");
}

#[apply(both_modes)]
async fn a_read_never_joins_a_round_that_began_before_it() {
    let gateway = Gateway::patient();
    let mut peer = gateway.connect();
    gateway.script([Fate::After(1500)]);
    assert_eq!(peer.ask("GET k").await, "");
    assert_eq!(peer.ask("GET k").await, "$-1|$-1|");
    assert_eq!(gateway.started(), ["get", "get"]);
}

#[apply(unordered)]
async fn an_unknown_outcome_fences_its_key_until_the_peer_has_been_told() {
    let gateway = Gateway::new();
    let mut peer = gateway.connect();
    // The slow read holds back the error, so the last INCR is surely sent in ignorance of it.
    gateway.script([Fate::After(500), Fate::Unknown]);
    for commands in ["GET slow\n", "INCR k\nGET k\n", "INCR k\nINCR other\n"] {
        peer.send(commands).await;
        sleep(Duration::from_millis(2)).await;
    }
    sleep(Duration::from_millis(100)).await;
    let read = "-NOTAPPLIED deadline|";
    assert_eq!(peer.ask("INCR k").await, format!("$-1|{UNKNOWN}{read}{FENCED}:1|{FENCED}"));
    assert_eq!(peer.ask("INCR k").await, ":2|");
}

#[apply(unordered)]
async fn a_transaction_of_unknown_outcome_fences_all_of_its_keys() {
    let gateway = Gateway::unmerged();
    gateway.script([Fate::Unknown]);
    let replies = gateway.connect().ask("MSET a 1 b 1|GET b|MSET c 1 a 2|INCR c").await;
    assert_eq!(replies, format!("{UNKNOWN}{FENCED}{FENCED}:1|"));
}

#[apply(unordered)]
async fn an_unknown_outcome_fences_a_flush_in_its_pipeline() {
    for (before, after) in [("SET k 1\nFLUSHDB\n", "PING"), ("SET k 1\n", "FLUSHDB|PING")] {
        let gateway = Gateway::with(|it| it.listings = crate::listing::Listings::new(true).into());
        let mut peer = gateway.connect();
        gateway.script([Fate::After(500), Fate::Unknown]);
        for commands in ["GET slow\n", before] {
            peer.send(commands).await;
            sleep(Duration::from_millis(100)).await;
        }
        assert_eq!(peer.ask(after).await, format!("$-1|{UNKNOWN}{FENCED}+PONG|"));
    }
}

#[apply(both_modes)]
async fn a_long_pipeline_of_transactions_on_one_key_sees_no_error() {
    let gateway = Gateway::new();
    gateway.state().usual_fate = Some(Fate::After(100));
    assert_eq!(gateway.connect().ask(&"MSET a 1 b 1|".repeat(100)).await, "+OK|".repeat(100));
}

#[apply(unordered)]
async fn a_fence_outlasts_a_request_that_was_already_arriving() {
    let gateway = Gateway::new();
    let mut peer = gateway.connect();
    gateway.script([Fate::Unknown]);
    peer.send("SET k 1\nSET k").await;
    assert_eq!(peer.replies().await, UNKNOWN);
    assert_eq!(peer.ask(" 2").await, FENCED);
}

#[apply(both_modes)]
async fn a_write_that_was_not_applied_stops_nothing() {
    let gateway = Gateway::new();
    let mut peer = gateway.connect();
    gateway.script([Fate::NotApplied]);
    peer.send("INCR k\n").await;
    sleep(Duration::from_millis(2)).await;
    assert_eq!(peer.ask("INCR k").await, "-NOTAPPLIED no  quorum|:1|");
}

#[apply(both_modes)]
async fn a_delete_that_fails_has_deleted_no_key() {
    let gateway = Gateway::new();
    let mut peer = gateway.connect();
    peer.ask("SET a 1|SET b 1").await;
    gateway.script([Fate::NotApplied]);
    assert!(peer.ask("DEL a b").await.starts_with("-NOTAPPLIED "));
    assert_eq!(peer.ask("DEL a b").await, ":2|");
}

#[apply(both_modes)]
async fn commands_in_flight_outlast_a_half_close_and_a_shutdown() {
    let gateway = Gateway::patient();
    let (mut closing, mut peer) = (gateway.connect(), gateway.connect());
    closing.send("INCR k\nINCR k\nINCR").await;
    closing.stream.shutdown().await.unwrap();
    assert_eq!(closing.replies().await, ":1|:2|");

    gateway.script([Fate::After(1500)]);
    assert_eq!(peer.ask("GET k|INCR k").await, "");
    gateway.0.stopping.cancel();
    assert_eq!(peer.ask("INCR k").await, "$1|2|:3|");
    peer.closed().await.unwrap();
}

proptest! {
    #[test]
    fn a_pipeline_answers_as_one_command_at_a_time_does(
        commands in vec(
            ("(GET|INCR|DECR|GETDEL|SETTLE|ERASE) [abc]|(MGET|EXISTS|DEL)( [abc]){1,3}|PING|\
              MSET(NX)?( [abc] [12]){1,3}|(TTL|PERSIST|STRLEN) [abc]|(EXPIRE|APPEND) [abc] [012]|\
              MULTI\n((INCR|GET|DEL) [abc]\n){0,3}EXEC|\
              SET [abc] [12x]( NX| XX| IFEQ [12])?( GET)?", 0..3u64),
            0..60,
        ),
        delays in vec(0..9u64, 200),
        is_ordered: bool,
    ) {
        super::IS_ORDERED.set(is_ordered);
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        runtime.enable_time().start_paused(true).build().unwrap().block_on(async {
            let gateway = Gateway::new();
            gateway.script(delays.into_iter().map(Fate::After));
            let (mut pipelined, mut patient) = (gateway.connect(), Gateway::new().connect());
            for (command, pause) in &commands {
                pipelined.send(format!("{command}\n")).await;
                if *pause == 0 {
                    sleep(Duration::from_millis(1)).await;
                }
            }
            let replies = pipelined.replies().await;
            let mut expected = String::new();
            for (command, _) in &commands {
                expected += &patient.ask(command).await;
            }
            assert_eq!(replies, expected);
            assert_eq!(pipelined.ask("MGET a b c").await, patient.ask("MGET a b c").await);
        });
    }
}

/// An update would write nothing if it left the value as it was.
#[apply(both_modes)]
async fn a_plain_set_is_an_overwrite_even_behind_an_update() {
    let gateway = Gateway::new();
    assert_eq!(gateway.connect().ask("DEL k|SET k 1|INCR k").await, ":0|+OK|:2|");
    assert_eq!(gateway.started(), ["update", "overwrite"]);
}

#[apply(both_modes)]
async fn a_script_that_may_use_any_key_runs_between_the_commands_around_it() {
    let gateway = Gateway::new();
    let mut peer = gateway.connect();
    gateway.script([Fate::After(100), Fate::Stalled]);
    peer.send("INCR a\nEVAL return 0\nGET b\n").await;
    for expected in [["update"], ["call"]] {
        tokio::time::sleep(std::time::Duration::from_millis(70)).await;
        assert_eq!(gateway.started(), expected);
    }
}
