//! A connection's commands take effect in the order sent, whatever their keys and whatever fails.

use std::time::Duration;

use proptest::collection::vec;
use proptest::prelude::*;
use quorate_client::MAX_VALUE;
use tokio::time::{Instant, sleep};

use super::{Fate, Gateway, Peer, each, request};
use crate::budget::Budget;
use crate::limits::{DEFAULT_TIMEOUT, MAX_DEPTH};

const MOMENT: Duration = Duration::from_millis(2);

impl Peer {
    /// The first words of the replies to these commands, none of which may be an array.
    pub(super) async fn codes(&mut self, commands: &str) -> String {
        self.send(commands.replace('|', "\n") + "\n").await;
        let lines = self.first_lines(commands.split('|').count()).await;
        Vec::from_iter(lines.iter().filter_map(|line| line.split(' ').next())).join("|")
    }
}

#[tokio::test(start_paused = true)]
async fn an_unlock_does_not_overtake_a_slow_write() {
    let gateway = Gateway::patient();
    let (mut peer, mut other) = (gateway.connect(), gateway.connect());
    peer.ask("SET lock 1").await;
    gateway.script([Fate::After(2500)]);
    assert_eq!(peer.ask("MSET a 1 b 1").await + &peer.ask("DEL lock").await, "");
    assert_eq!(other.codes("EXISTS lock").await, ":1");
    assert_eq!(peer.replies().await, "+OK|:1|");
}

#[tokio::test(start_paused = true)]
async fn a_wave_takes_the_cheapest_operations_that_keep_the_order() {
    for (commands, started) in [
        ("SET a 1", &["overwrite"][..]),
        ("INCR a|GET a|INCR a", &["update"]),
        ("GET a|GET b|MGET a c", &["call"]),
        ("GET a|GET b|SET c 1|GET d", &["call", "overwrite", "get"]),
        ("GET a|SET b 1|PING|MSET c 1 d 1|ERASE e|TTL a", &["call"]),
        ("SET a 1|SET b 1|SETTLE c|SET d 1", &["call", "settle", "overwrite"]),
        // The caller has no name, so only its `EXEC` may outlast its timeout.
        ("SET a 1|MULTI|INCR b|EXEC|SET c 1", &["overwrite", "call"]),
    ] {
        let gateway = Gateway::new();
        gateway.connect().ask(commands).await;
        assert_eq!(gateway.started(), started, "{commands}");
        assert_eq!(gateway.state().most_in_flight, 1, "{commands}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_caller_that_does_not_pipeline_never_waits() {
    let gateway = Gateway::new();
    let (mut peer, began) = (gateway.connect(), Instant::now());
    for _ in 0..100 {
        assert_eq!(peer.codes("SET k 1").await, "+OK");
    }
    assert_eq!(began.elapsed(), Duration::from_millis(100));
}

#[tokio::test(start_paused = true)]
async fn the_callers_of_a_shared_connection_come_to_share_one_wave() {
    let gateway = Gateway::new();
    gateway.state().usual_fate = Some(Fate::After(20));
    let mut peer = gateway.connect();
    peer.send("INCR a\nINCR b\n").await;
    sleep(MOMENT).await;
    peer.send("INCR c\nINCR d\n").await;
    peer.first_lines(2).await;
    peer.send("INCR e\nINCR f\n").await;
    peer.replies().await;
    assert_eq!(gateway.started(), ["call"; 2]);
}

#[tokio::test(start_paused = true)]
async fn hundreds_of_callers_get_longer_to_come_back_but_only_after_a_slow_wave() {
    for (round, waves) in [(100, 2), (8, 3)] {
        let gateway = Gateway::new();
        gateway.state().usual_fate = Some(Fate::After(round));
        let mut peer = gateway.connect();
        peer.send(each("INCR", 500)).await;
        peer.first_lines(500).await;
        for _ in 0..2 {
            peer.send(each("INCR", 250)).await;
            sleep(2 * MOMENT).await;
        }
        peer.first_lines(500).await;
        assert_eq!(gateway.started().len(), waves, "after {round} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn a_wave_counts_a_key_once_however_many_commands_use_it() {
    let gateway = Gateway::new();
    let mut peer = gateway.connect();
    peer.send(each("INCR", 100).repeat(40)).await;
    assert_eq!(peer.first_lines(4000).await[3999], ":40");
    assert_eq!(gateway.started(), ["call"]);
}

#[tokio::test(start_paused = true)]
async fn a_wave_keeps_its_replies_within_what_a_home_can_give() {
    for (room, most_keys) in [(None, 200..=200), (Some(64 << 10), 32..=64)] {
        let gateway = Gateway::new();
        let mut peer = gateway.connect();
        for key in 0..200 {
            peer.send(format!("SET {key} {}\n", "v".repeat(1000))).await;
            peer.first_lines(1).await;
        }
        gateway.state().reply_room = room;
        peer.send(each("GET", 200)).await;
        peer.first_lines(200).await;
        assert!(most_keys.contains(&gateway.state().most_keys), "{room:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_of_unknown_outcome_is_ended_before_the_next_command() {
    for (write, fate, started) in [
        ("SET a 1", Fate::Stalled, &["settle", "get"][..]),
        ("MSET a 1 b 1", Fate::Undecided, &["resolve", "get"]),
        ("MSET a 1 b 1", Fate::Stalled, &["settle", "get"]),
        ("SET a 1|SET b 1", Fate::Undecided, &["resolve", "settle", "get"]),
    ] {
        let gateway = Gateway::new();
        let mut peer = gateway.connect();
        gateway.script([fate]);
        assert!(peer.codes(write).await.split('|').all(|code| code == "-UNKNOWN"));
        // A retired connection ends its doubt without waiting for a command, ahead of a settle of no key.
        let is_retired = write.contains('|');
        let mut seen = if is_retired { gateway.started().split_off(1) } else { Vec::new() };
        sleep(DEFAULT_TIMEOUT).await;
        seen.extend(gateway.started().into_iter().filter(|_| is_retired));
        assert_eq!(peer.codes("GET other").await, "$-1");
        seen.extend(gateway.started());
        assert_eq!(seen, started, "{write}");
        if is_retired {
            assert_eq!(peer.codes("INCR a").await, "-NOTAPPLIED");
            peer = gateway.connect();
        }
        assert!(
            write != "MSET a 1 b 1"
                || gateway.state().settled.len() == 2 * usize::from(started[0] == "settle")
        );
        assert_eq!(peer.codes("INCR a").await, ":1");
        assert_eq!(gateway.started(), ["update"]);
    }
}

#[tokio::test(start_paused = true)]
async fn nothing_runs_while_a_write_stays_in_doubt() {
    let gateway = Gateway::new();
    let mut peer = gateway.connect();
    gateway.state().usual_fate = Some(Fate::Stalled);
    assert_eq!(peer.codes("SET a 1").await, "-UNKNOWN");
    for fate in [Fate::Stalled, Fate::Hung, Fate::Outage, Fate::Shed(0)] {
        sleep(DEFAULT_TIMEOUT).await;
        gateway.started();
        gateway.state().usual_fate = Some(fate);
        for command in ["DEL lock", "GET b"] {
            assert_eq!(peer.codes(command).await, "-NOTAPPLIED");
        }
        assert!(gateway.started().iter().all(|kind| *kind == "settle"), "{fate:?}");
    }
    gateway.state().usual_fate = None;
    assert_eq!(peer.codes("DEL lock").await, ":0");
}

#[tokio::test(start_paused = true)]
async fn a_doubt_that_nothing_can_end_closes_the_connection() {
    let gateway = Gateway::new();
    let mut peer = gateway.connect();
    gateway.script([Fate::Undecided, Fate::NotApplied]);
    assert_eq!(peer.codes("MSET a 1 b 1").await, "-UNKNOWN");
    assert_eq!(peer.codes("SET c 1|GET c").await, "-NOTAPPLIED|-NOTAPPLIED");
    peer.closed().await.unwrap();
    assert_eq!(gateway.started(), ["call", "resolve"]);
}

#[tokio::test(start_paused = true)]
async fn the_settle_that_ends_a_doubt_ends_no_write_of_another_connection() {
    let gateway = Gateway::new();
    let (mut peer, mut other) = (gateway.connect(), gateway.connect());
    gateway.script([Fate::Unknown, Fate::Overtaken(500)]);
    assert_eq!(peer.codes("INCR a").await, "-UNKNOWN");
    other.send("INCR a\n").await;
    sleep(MOMENT).await;
    assert_eq!(peer.codes("GET b").await, "$-1");
    assert_eq!(other.replies().await, ":2|");
}

#[tokio::test(start_paused = true)]
async fn a_command_that_is_at_fault_fails_alone_and_in_its_place() {
    let gateway = Gateway::new();
    gateway.state().usual_fate = Some(Fate::RoomFor(20));
    let (long, mut peer) = ("v".repeat(21), gateway.connect());
    let commands = format!("INCR a|INCR b|INCR a|SET c {long}|INCR b|EXISTS c|INCR a");
    assert_eq!(peer.codes(&commands).await, ":1|:1|:2|-NOTAPPLIED|:2|:0|:3");

    gateway.state().usual_fate = None;
    gateway.fill(1, MAX_VALUE);
    assert_eq!(peer.codes("INCR a|APPEND 0 x|INCR b").await, ":4|-NOTAPPLIED|:3");
    gateway.started();
    peer.send(each("INCR", 1000)).await;
    peer.first_lines(1000).await;
    assert!(gateway.started().len() < 30, "the waves have stayed small");
}

#[tokio::test(start_paused = true)]
async fn no_part_of_a_pipeline_runs_while_a_write_stays_in_doubt() {
    for fate in [Fate::Stalled, Fate::Hung, Fate::Outage, Fate::Shed(0)] {
        let gateway = Gateway::new();
        let mut peer = gateway.connect();
        gateway.state().usual_fate = Some(Fate::Stalled);
        assert_eq!(peer.codes("SET a 1").await, "-UNKNOWN");
        sleep(DEFAULT_TIMEOUT).await;
        gateway.started();
        gateway.state().usual_fate = Some(fate);
        assert_eq!(peer.codes("DEL lock|GET b").await, "-NOTAPPLIED|-NOTAPPLIED");
        assert!(gateway.started().iter().all(|kind| *kind == "settle"), "{fate:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn no_write_follows_one_that_failed_through_no_fault_of_its_own() {
    for fate in [Fate::Shed(0), Fate::Outage, Fate::Needs(2000), Fate::Unknown, Fate::WrongClock] {
        // The first two of the last are served by one lane, in two operations.
        for first in
            ["MSET a 1 b 1|SETTLE z", "SET a 1|SETTLE z", "INCR lock|SET lock 2|SETTLE lock"]
        {
            let gateway = Gateway::new();
            let mut peer = gateway.connect();
            peer.ask("SET lock 1").await;
            gateway.script([fate]);
            let commands = format!("{first}|PING|DEL lock|SET c 1");
            let codes = peer.codes(&commands).await;
            for (command, code) in commands.split('|').zip(codes.split('|')).skip(1) {
                let allowed: &[_] = match command {
                    "PING" => &["+PONG"],
                    "SETTLE z" => &["$-1", "-NOTAPPLIED"],
                    "SETTLE lock" => &["$1", "-NOTAPPLIED"],
                    _ => &["-NOTAPPLIED"],
                };
                assert!(allowed.contains(&code), "{command} of {first} {fate:?}: {codes}");
            }
            assert_eq!(gateway.connect().codes("DEL lock").await, ":1", "{first} {fate:?}");
        }
    }
}

/// The write is an update, an overwrite or a transaction. What follows it comes before the settle, or after.
#[tokio::test(start_paused = true)]
async fn no_write_follows_one_that_another_connection_has_ended() {
    for write in ["DECR a", "SET a 1", "MSET a 1 c 1"] {
        for (early, late) in [("INCR b\n", ""), ("", "INCR b\n"), ("", "INCR a\n")] {
            let gateway = Gateway::new();
            let (mut peer, mut other) = (gateway.connect(), gateway.sibling(0).connect());
            gateway.script([Fate::After(500)]);
            peer.send("SETTLE slow\n").await;
            sleep(MOMENT).await;
            peer.send(format!("{write}\n{early}")).await;
            sleep(MOMENT).await;
            assert_eq!(other.codes("SETTLE a").await, "$-1");
            peer.send(late).await;
            let replies = peer.first_lines(3).await;
            assert!(replies[1].starts_with("-NOTAPPLIED another connection"), "{replies:?}");
            assert_eq!(other.codes("EXISTS a b c").await, ":0", "{write} {early} {late}");
            assert_eq!(gateway.connect().codes("INCR b").await, ":1");
        }
    }
}

/// Whether a pipeline's later write runs, once another connection's `enders` have ended its `write` of the key `a`.
async fn goes_on_behind(write: &str, enders: &str, is_same_gateway: bool) -> bool {
    let gateway = Gateway::new();
    let mut other = if is_same_gateway { gateway.connect() } else { gateway.sibling(0).connect() };
    other.ask("INCR a").await;
    gateway.script([Fate::After(1000)]);
    let mut closed =
        gateway.send_and_close(&format!("SETTLE slow|{write}|SETTLE next|DECR b")).await;
    // An ender first waits half a timeout for its own gateway's write.
    sleep(Duration::from_millis(if is_same_gateway { 100 } else { 500 })).await;
    for command in enders.split('|') {
        assert!(!other.ask(command).await.starts_with('-'));
        sleep(MOMENT).await;
    }
    let replies = closed.first_lines(4).await;
    assert!(replies[1].starts_with("-NOTAPPLIED another connection"), "{replies:?}");
    other.codes("EXISTS b").await == ":1"
}

#[tokio::test(start_paused = true)]
async fn no_debit_follows_a_credit_that_a_drain_of_its_key_has_ended() {
    for credit in ["INCR a", "SET a 2", "ERASE a"] {
        for drain in [
            "GETDEL a",
            "GETSET a 0",
            "DEL a",
            "RENAME a drained",
            "MULTI\nGET a\nSET a 0\nEXEC",
            "SETTLE a|GETDEL a",
            "SETTLE a|SET a 0",
            "GETDEL a|SET a 0",
            "ERASE a",
        ] {
            for is_same_gateway in [false, true] {
                assert!(!goes_on_behind(credit, drain, is_same_gateway).await, "{credit}, {drain}");
            }
        }
        for overwrite in ["SET a 0", "MSET a 0 c 0", "MULTI\nINCR c\nSET a 0\nEXEC"] {
            assert!(goes_on_behind(credit, overwrite, true).await, "{credit}, {overwrite}");
            assert!(!goes_on_behind(credit, overwrite, false).await, "{credit}, {overwrite}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn no_write_follows_one_that_an_earlier_overwrite_with_a_fast_clock_has_ended() {
    // The first clock is ahead by less than the write waits.
    for (ahead, write) in [(500, "INCR a"), (500, "SET a 1"), (60_000, "INCR a")] {
        let gateway = Gateway::new();
        assert_eq!(gateway.sibling(ahead).connect().codes("SET a 0").await, "+OK");
        gateway.script([Fate::After(1000)]);
        let pipeline = format!("SETTLE slow|{write}|SETTLE next|DECR b");
        let mut closed = gateway.send_and_close(&pipeline).await;
        assert!(closed.first_lines(4).await[1].starts_with("-NOTAPPLIED another connection"));
        assert_eq!(gateway.connect().codes("EXISTS b").await, ":0", "{ahead} {write}");
    }
}

#[tokio::test(start_paused = true)]
async fn no_write_follows_one_that_was_refused_for_its_pipelines_length() {
    let mut peer = Gateway::new().connect();
    let echoes = request(&["ECHO", &"x".repeat(10_000)]).repeat(10_000);
    peer.send([&echoes[..], b"SET a 1\nDEL lo"].concat()).await;
    let replies = peer.first_lines(10_001).await;
    assert!(replies[10_000].starts_with("-NOTAPPLIED the pipeline is too long"));
    assert_eq!(peer.codes("ck").await, "-NOTAPPLIED");
    assert_eq!(peer.codes("DEL lock").await, "-NOTAPPLIED");
}

#[tokio::test(start_paused = true)]
async fn later_writes_are_refused_and_reads_go_on() {
    let gateway = Gateway::new();
    let mut peer = gateway.connect();
    gateway.script([Fate::Shed(10)]);
    peer.send("SET a 1\nGET b\nSET c").await;
    assert_eq!(peer.replies().await, "-NOTAPPLIED busy|$-1|");
    assert_eq!(peer.codes(" 1").await, "-NOTAPPLIED");
    assert_eq!(peer.codes("GET c|SET c 1").await, "$-1|-NOTAPPLIED");
}

#[tokio::test(start_paused = true)]
async fn no_refused_write_joins_a_wave_of_reads() {
    let gateway = Gateway::new();
    gateway.script([Fate::Shed(10)]);
    let codes = gateway.connect().codes("SETTLE a|GET b|SET c 1|SET d 1|GET c").await;
    assert_eq!(codes, "-NOTAPPLIED|$-1|-NOTAPPLIED|-NOTAPPLIED|$-1");
}

#[tokio::test(start_paused = true)]
async fn no_write_follows_one_that_found_no_memory() {
    let gateway = Gateway::with(|shared| shared.budget = Budget::new(1 << 19));
    let mut peer = gateway.connect();
    peer.send([request(&["SET", "a", &"v".repeat(MAX_VALUE)]), "SET b 1\n".into()].concat()).await;
    let replies = peer.first_lines(2).await;
    assert!(replies[1].starts_with("-NOTAPPLIED an earlier write"), "{replies:?}");
    assert_eq!(gateway.connect().codes("SET b 1").await, "+OK");
}

#[tokio::test(start_paused = true)]
async fn a_pipeline_past_the_depth_waits_and_loses_nothing() {
    let gateway = Gateway::patient();
    let mut peer = gateway.connect();
    gateway.script([Fate::After(5000)]);
    peer.ask("INCR first").await;
    peer.send(each("INCR", MAX_DEPTH + 2000)).await;
    sleep(Duration::from_secs(6)).await;
    assert!(peer.replies().await == ":1|".repeat(1 + MAX_DEPTH + 2000));
}

#[tokio::test(start_paused = true)]
async fn a_pipeline_on_large_values_does_not_time_out_while_its_waves_are_halved() {
    for round in [100, 300, 600] {
        let gateway = Gateway::new();
        gateway.fill(200, 300_000);
        gateway.state().usual_fate = Some(Fate::After(round));
        let mut peer = gateway.connect();
        peer.send(String::from_iter((0..200).map(|key| format!("EXPIRE {key} 3600\n")))).await;
        assert_eq!(peer.first_lines(200).await, [":1"; 200], "{round} ms");
        assert!(gateway.started().len() > 200 / 13, "a wave has rewritten over 4 MiB");
    }
}

#[tokio::test(start_paused = true)]
async fn a_pipeline_that_has_one_timeout_in_all_is_not_split_for_a_few_megabytes() {
    let gateway = Gateway::new();
    gateway.fill(60, 150_000);
    gateway.state().usual_fate = Some(Fate::After(400));
    let mut peer = gateway.connect();
    peer.ask("CLIENT SETINFO LIB-NAME go-redis").await;
    peer.send(String::from_iter((0..60).map(|key| format!("EXPIRE {key} 3600\n")))).await;
    assert_eq!(peer.first_lines(60).await, [":1"; 60]);
}

#[tokio::test(start_paused = true)]
async fn no_command_is_told_of_a_limit_that_its_wave_has_passed() {
    let gateway = Gateway::new();
    gateway.fill(60, 150_000);
    gateway.script([Fate::After(DEFAULT_TIMEOUT.as_millis() as u64 - 10)]);
    let mut peer = gateway.connect();
    peer.send(each("DEL", 60)).await;
    sleep(2 * DEFAULT_TIMEOUT).await;
    let replies = peer.replies().await;
    assert_eq!(replies.matches("-NOTAPPLIED the timeout passed").count(), 60, "{replies}");
}

#[tokio::test(start_paused = true)]
async fn only_a_patient_wave_outlasts_its_timeout() {
    for (library, is_patient) in [("redis-py", false), ("ioredis", true)] {
        let gateway = Gateway::new();
        let mut peer = gateway.connect();
        peer.ask(&format!("CLIENT SETINFO LIB-NAME {library}")).await;
        gateway.script([Fate::Needs(1900)]);
        let expected =
            if is_patient { "+OK|$-1|+OK" } else { "-NOTAPPLIED|-NOTAPPLIED|-NOTAPPLIED" };
        assert_eq!(peer.codes("SET a 1|GET c|SET b 1").await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_set_or_an_erase_in_a_wave_ends_what_it_would_have_alone() {
    for (commands, delay) in
        [("ERASE k|SET j 1", MOMENT), ("SET k new|SET j 1", 2 * DEFAULT_TIMEOUT)]
    {
        let gateway = Gateway::unmerged();
        gateway.state().usual_fate = Some(Fate::After(20));
        let mut slowed = gateway.connect();
        slowed.send("MSET hot 1 a 1\n".repeat(300) + "MSET hot 1 k old\n").await;
        sleep(delay + Duration::from_millis(100)).await;
        gateway.state().refuses_merges = false;
        gateway.state().usual_fate = Some(Fate::After(300));
        gateway.script([Fate::After(1)]);
        assert_eq!(gateway.sibling(0).connect().codes(commands).await, "+OK|+OK");
        assert!(slowed.first_lines(301).await[300].starts_with("-NOTAPPLIED"), "{commands}");
    }
}

fn any_fate() -> impl Strategy<Value = Fate> {
    prop_oneof![
        20 => (0..9u64).prop_map(Fate::Overtaken),
        1 => Just(Fate::Shed(3)),
        1 => Just(Fate::Unknown),
        1 => Just(Fate::Outage),
    ]
}

proptest! {
    /// Each write raises one of four keys to its own number. What the store holds is then always a prefix of them.
    #[test]
    fn the_store_never_shows_a_write_without_the_earlier_ones(
        writes in vec((0..4usize, 0..3u8), 1..40),
        fates in vec(any_fate(), 60),
    ) {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        runtime.enable_time().start_paused(true).build().unwrap().block_on(async {
            let gateway = Gateway::new();
            gateway.script(fates);
            let commands = writes.iter().enumerate().map(|(number, (key, form))| match form {
                0 => format!("SET {key} {number}\n"),
                1 => format!("MSET {key} {number} other 1\nGET {key}\n"),
                _ => format!("SET {key} {number}\nSETTLE other\n"),
            });
            let mut peer = gateway.connect();
            peer.send(String::from_iter(commands)).await;
            for _ in 0..400 {
                sleep(Duration::from_millis(1)).await;
                let shown = [0, 1, 2, 3].map(|key: usize| {
                    let value = gateway.state().values.get(key.to_string().as_bytes()).cloned();
                    Some(str::from_utf8(&value??.bytes).unwrap().parse::<usize>().unwrap())
                });
                let count = shown.iter().flatten().max().map_or(0, |last| last + 1);
                let prefix = [0, 1, 2, 3].map(|key| writes[..count].iter().rposition(|it| it.0 == key));
                assert_eq!(shown, prefix);
            }
        });
    }
}
