//! The pipelines of libraries that raise none of their errors, while the cluster stalls.

use std::time::Duration;

use tokio::io::AsyncWriteExt;
use tokio::time::{Instant, sleep};

use super::{Fate, Gateway, Peer, apply, each, request};
use crate::limits::{DEFAULT_TIMEOUT, LONGEST_STALL};
use crate::users::{Users, parse};

const STALL: Duration = Duration::from_secs(5);

/// Sends `commands` as `library`. The operations that start at once take as long as the stall.
async fn stalled(library: &str, commands: &str) -> (Gateway, Peer) {
    let gateway = Gateway::new();
    let mut peer = gateway.connect();
    peer.ask(&format!("CLIENT SETINFO LIB-NAME {library}")).await;
    gateway.state().usual_fate = Some(Fate::Overtaken(STALL.as_millis() as u64));
    peer.send(commands).await;
    sleep(Duration::from_millis(5)).await;
    gateway.state().usual_fate = None;
    (gateway, peer)
}

#[apply(both_modes)]
async fn a_pipeline_whose_errors_would_be_hidden_waits_out_a_stall() {
    for library in ["jedis", "ioredis"] {
        for shape in ["SET # 1\n", "INCR #\nGET #\n", "SET # 1 EX 100\n", "MSET # 1 j 1\n"] {
            let commands =
                String::from_iter((0..3000).map(|it| shape.replace('#', &it.to_string())));
            let (gateway, mut peer) = stalled(library, &commands).await;
            sleep(STALL).await;
            let replies = peer.first_lines(commands.lines().count()).await;
            let mut writes = replies.iter().step_by(shape.lines().count());
            assert_eq!(writes.find(|reply| reply.starts_with('-')), None, "{shape}");
            assert!(gateway.state().values.values().flatten().count() >= 3000);
        }
    }
}

#[apply(both_modes)]
async fn a_write_that_has_waited_out_a_stall_replaces_no_later_one() {
    let (gateway, mut peer) = stalled("ioredis", "SET k old\nSET j old\n").await;
    assert_eq!(gateway.sibling(0).connect().ask("MSET k new i 1").await, "+OK|");
    sleep(STALL).await;
    let replies = peer.replies().await + &gateway.connect().ask("MGET k j").await;
    // Nothing shows that another gateway's overwrite came later, so in order no write may follow the ended one.
    let (second, j) =
        if crate::tests::IS_ORDERED.get() { ("-NOTAPPLIED", "$-1") } else { ("+OK", "$3|old") };
    let replies: Vec<_> = replies.splitn(3, '|').collect();
    assert!(replies[0].starts_with("-NOTAPPLIED") && replies[1].starts_with(second), "{replies:?}");
    assert_eq!(replies[2], format!("*2|$3|new|{j}|"));
}

#[apply(both_modes)]
async fn a_pipeline_of_large_values_waits_too() {
    for length in [20_000, 30_000, 50_000, 200_000] {
        let (gateway, mut peer) = stalled("ioredis", "").await;
        gateway.state().usual_fate = Some(Fate::Outage);
        for key in ["a", "b", "c"] {
            peer.send(request(&["SET", key, &"v".repeat(length)])).await;
        }
        peer.send("SET d 1\n").await;
        sleep(STALL).await;
        gateway.state().usual_fate = None;
        assert_eq!(peer.first_lines(4).await, ["+OK"; 4], "{length}");
    }
}

#[apply(both_modes)]
async fn the_reads_ahead_of_a_write_wait_with_it() {
    let (gateway, mut peer) = stalled("ioredis", "").await;
    gateway.fill(2, 1);
    gateway.state().usual_fate = Some(Fate::Outage);
    peer.send("GET 0\nEXISTS 0 1\nDEL 0\nSTRLEN 1\nDEL 1\n").await;
    sleep(STALL).await;
    gateway.state().usual_fate = None;
    assert_eq!(peer.first_lines(5).await, ["$1", ":2", ":1", ":1", ":1"]);
}

/// Its library raises nothing.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the write of another key was dropped")]
async fn known_issue_another_gateways_overwrite_ends_a_pipeline_that_waits_out_a_stall() {
    let (gateway, _peer) = stalled("ioredis", "SET k old\nSET j old\n").await;
    let mut other = gateway.sibling(0).connect();
    other.ask("SET k new").await;
    sleep(STALL).await;
    assert!(other.ask("EXISTS j").await == ":1|", "the write of another key was dropped");
}

#[apply(both_modes)]
async fn a_pipeline_waits_out_a_stall_although_its_user_may_not_give_a_name() {
    let users = parse("user default on nopass ~* +@read +@write", "users".as_ref(), true).unwrap();
    let gateway = Gateway::with(|shared| shared.users = Users::new(users));
    let mut peer = gateway.connect();
    assert!(peer.ask("CLIENT SETINFO LIB-NAME ioredis").await.starts_with("-NOPERM"));
    gateway.state().usual_fate = Some(Fate::Needs(STALL.as_millis() as u64));
    peer.send("SET a 1\nSET b 1\n").await;
    sleep(STALL).await;
    assert_eq!(peer.first_lines(2).await, ["+OK"; 2]);
}

#[apply(both_modes)]
async fn a_lone_write_and_other_libraries_keep_their_timeout() {
    for (library, commands) in [("jedis", "SET k 1\n"), ("redis-py", "SET k 1\nSET j 1\n")] {
        let (_gateway, mut peer) = stalled(library, commands).await;
        assert!(peer.first_lines(1).await[0].starts_with("-UNKNOWN"));
    }
}

#[apply(unordered)]
async fn the_wait_ends_with_its_connection_or_its_gateway_and_nothing_lands_afterwards() {
    for is_stopping in [false, true] {
        let (gateway, mut peer) = stalled("jedis", &each("INCR", 1000)).await;
        sleep(2 * DEFAULT_TIMEOUT).await;
        match is_stopping {
            true => gateway.0.stopping.cancel(),
            false => peer.stream.shutdown().await.unwrap(),
        }
        let left = Instant::now();
        assert!(peer.first_lines(1000).await.iter().all(|reply| reply.starts_with('-')));
        assert!(left.elapsed() < DEFAULT_TIMEOUT);
        sleep(STALL).await;
        assert!(gateway.state().values.is_empty());
    }
}

#[apply(both_modes)]
async fn a_pipeline_whose_errors_would_be_hidden_waits_for_replicas_to_restart() {
    let (gateway, mut peer) = stalled("jedis", "").await;
    gateway.state().usual_fate = Some(Fate::Outage);
    peer.send("INCR a\nSET b 1 EX 100\nMSET c 1 d 1\n").await;
    sleep(STALL).await;
    gateway.state().usual_fate = None;
    assert_eq!(peer.first_lines(3).await, [":1", "+OK", "+OK"]);
    gateway.state().usual_fate = Some(Fate::Outage);
    peer.send("INCR a\nINCR b\n").await;
    sleep(LONGEST_STALL + DEFAULT_TIMEOUT).await;
    assert!(peer.first_lines(2).await.iter().all(|reply| reply.starts_with("-NOTAPPLIED")));
}
