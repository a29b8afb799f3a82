use std::time::Duration;

use futures_util::future::join_all;
use tokio::io::AsyncWriteExt;
use tokio::task::JoinSet;
use tokio::time::{Instant, advance, sleep};

use super::{Fate, Gateway, Peer, apply, each};

/// How long Jedis waits, which is less than go-redis and redis-py do.
const STOCK_TIMEOUT: Duration = Duration::from_secs(2);
const EXPIRED: &str = "-NOTAPPLIED the timeout passed before the gateway could start the command|";

/// Sends `commands` at once, and checks that all are answered before a stock client gives up.
async fn answered_in_time(gateway: &Gateway, commands: String) -> Vec<String> {
    let (mut peer, began) = (gateway.connect(), Instant::now());
    peer.send(&commands).await;
    let replies = peer.first_lines(commands.lines().count()).await;
    assert!(began.elapsed() < STOCK_TIMEOUT, "{:?}", began.elapsed());
    replies
}

fn count(replies: &[String], code: &str) -> usize {
    replies.iter().filter(|reply| reply.starts_with(code)).count()
}

#[apply(both_modes)]
async fn waiting_in_a_keys_line_counts_toward_the_timeout() {
    let gateway = Gateway::new();
    gateway.script([Fate::After(1200), Fate::Stalled]);
    let replies = answered_in_time(&gateway, "GET k\nINCR k\n".into()).await;
    assert_eq!(count(&replies, "-UNKNOWN"), 1);

    let gateway = Gateway::new();
    gateway.script([Fate::After(1400)]);
    let replies = answered_in_time(&gateway, "GET k\nINCR k\n".into()).await;
    assert_eq!((count(&replies, "-NOTAPPLIED"), gateway.started()), (1, vec!["get"]));
}

#[apply(both_modes)]
async fn an_outage_answers_a_whole_pipeline_within_one_timeout() {
    for fate in [Fate::Stalled, Fate::Hung] {
        let gateway = Gateway::new();
        gateway.state().usual_fate = Some(fate);
        let replies = answered_in_time(&gateway, each("INCR", 20_000)).await;
        let started = gateway.state().keys_to_write;
        assert_eq!(count(&replies, "-UNKNOWN"), started);
        assert_eq!(count(&replies, "-NOTAPPLIED"), 20_000 - started);
    }
}

#[apply(both_modes)]
async fn a_slow_cluster_does_not_stretch_a_short_pipeline() {
    let gateway = Gateway::new();
    gateway.state().usual_fate = Some(Fate::After(1400));
    answered_in_time(&gateway, each("incr", 1000)).await;
}

#[apply(both_modes)]
async fn a_barrier_that_times_out_refuses_only_what_waited_behind_it() {
    for waiting in [0, 2] {
        let gateway = Gateway::new();
        let mut peer = gateway.connect();
        gateway.script([Fate::Stalled]);
        peer.send("EVAL return 1 k\n".to_owned() + &each("INCR", waiting)).await;
        let replies = peer.first_lines(1 + waiting).await;
        assert_eq!((count(&replies, "-UNKNOWN"), count(&replies, "-NOTAPPLIED")), (1, waiting));
        if waiting > 0 {
            gateway.renew(&mut peer);
        }
        assert_eq!(peer.ask("GET a|SET b 1|SETTLE k").await, "$-1|+OK|$-1|");
    }
}

#[apply(both_modes)]
async fn a_connection_works_again_after_a_timeout() {
    let gateway = Gateway::new();
    let mut peer = gateway.connect();
    gateway.script([Fate::Stalled]);
    peer.send("INCR k\n").await;
    assert_eq!(count(&peer.first_lines(1).await, "-UNKNOWN"), 1);
    sleep(10 * STOCK_TIMEOUT).await;
    assert_eq!(peer.ask("INCR k").await, ":1|");
}

#[apply(both_modes)]
async fn long_pipelines_see_no_error_while_they_advance() {
    for fate in [Fate::After(200), Fate::Queued(200)] {
        let gateway = Gateway::new();
        gateway.state().usual_fate = Some(fate);
        let (began, mut loaders) = (Instant::now(), JoinSet::new());
        for _ in 0..12 {
            let mut peer = gateway.connect();
            loaders.spawn(async move {
                peer.send(each("INCR", 15_000)).await;
                count(&peer.first_lines(15_000).await, ":")
            });
        }
        assert_eq!(loaders.join_all().await, [15_000; 12]);
        assert!(began.elapsed() > STOCK_TIMEOUT);
        assert!(gateway.state().most_in_flight < 25_000);
    }
}

/// The cluster ends 10,000 operations a second, and is sent two, ten and forty timeouts' worth at once.
#[apply(both_modes)]
async fn short_pipelines_see_no_error_under_overload() {
    for (connections, depth) in [(10, 3000), (50, 3000), (3000, 200)] {
        let gateway = Gateway::new();
        gateway.state().usual_fate = Some(Fate::Queued(100));
        let (began, mut loaders) = (Instant::now(), JoinSet::new());
        for name in ["INCR", "incr"].into_iter().cycle().take(connections) {
            let mut peer = gateway.connect();
            loaders.spawn(async move {
                peer.send(each(name, depth)).await;
                count(&peer.first_lines(depth).await, ":")
            });
        }
        assert_eq!(loaders.join_all().await, vec![depth; connections]);
        let at_capacity = Duration::from_micros(100) * (connections * depth) as u32;
        assert!(began.elapsed() < at_capacity * 5 / 4, "{:?}", began.elapsed());
    }
}

#[apply(both_modes)]
async fn a_long_pipeline_starts_gently_on_a_cluster_that_used_to_be_quick() {
    let gateway = Gateway::new();
    for fate in [Fate::After(1), Fate::Queued(2000)] {
        gateway.state().usual_fate = Some(fate);
        let mut peer = gateway.connect();
        peer.send(each("INCR", 20_000)).await;
        assert_eq!(count(&peer.first_lines(20_000).await, ":"), 20_000, "{fate:?}");
    }
}

/// Connects as `library`, to a cluster that ends each operation in 200 ms.
async fn slow_cluster_and(library: &str) -> (Gateway, Peer) {
    let gateway = Gateway::new();
    gateway.state().usual_fate = Some(Fate::After(200));
    let mut peer = gateway.connect();
    assert_eq!(peer.ask(&format!("client setinfo LIB-NAME {library}")).await, "+OK|");
    (gateway, peer)
}

const GO_REDIS: &str = "go-redis(,go1.24.1)";

#[apply(both_modes)]
async fn go_redis_gets_every_reply_to_its_writes_before_it_sends_them_again() {
    let large_reads = each("GET", 1000) + "incr last\n";
    for commands in [each("incr", 100_000), each("GET", 100_000) + "incr last\n", large_reads] {
        let (gateway, mut peer) = slow_cluster_and(GO_REDIS).await;
        gateway.fill(1000, if commands.len() < 10_000 { 1 << 20 } else { 0 });
        let began = Instant::now();
        peer.send(&commands).await;
        let replies = peer.first_lines(commands.lines().count()).await;
        let updates = gateway.state().keys_to_write;
        assert!(updates == 0 || began.elapsed() < STOCK_TIMEOUT, "{:?}", began.elapsed());
        assert_eq!(count(&replies, ":") + count(&replies, "-ERR"), updates);
        sleep(STOCK_TIMEOUT / 8).await;
        gateway.renew(&mut peer);
        assert_eq!(peer.ask("incr next").await, ":1|");
    }
}

#[apply(both_modes)]
async fn go_redis_may_take_long_over_reads() {
    let (_, mut peer) = slow_cluster_and(GO_REDIS).await;
    peer.send(each("get", 50_000)).await;
    assert_eq!(count(&peer.first_lines(50_000).await, "$-1"), 50_000);
}

#[apply(both_modes)]
async fn a_pipeline_that_was_cut_short_is_not_resumed_while_it_is_still_coming() {
    let (gateway, mut peer) = slow_cluster_and(GO_REDIS).await;
    peer.send(each("incr", 50_000) + "incr ").await;
    peer.first_lines(50_000).await;
    gateway.started();
    for _ in 0..20 {
        sleep(STOCK_TIMEOUT / 40).await;
        peer.send("more\nincr ").await;
    }
    assert_eq!((peer.replies().await, gateway.started().len()), (EXPIRED.repeat(20), 0));
}

#[apply(both_modes)]
async fn redis_py_is_never_kept_from_sending_updates() {
    for (keys, fits) in [(30_000, true), (100_000, false)] {
        let (gateway, mut peer) = slow_cluster_and("redis-py").await;
        let (began, commands) = (Instant::now(), each("INCR", keys));
        peer.send(commands.replace('\n', &format!("{:.>1000}", "\n"))).await;
        assert!(began.elapsed() < STOCK_TIMEOUT, "{:?}", began.elapsed());
        let replies = peer.first_lines(keys).await;
        let refused = count(&replies, "-NOTAPPLIED");
        assert_eq!((refused == 0, gateway.state().keys_to_write), (fits, keys - refused));
    }
}

#[apply(both_modes)]
async fn redis_py_may_load_any_amount_with_plain_sets() {
    let (_, mut peer) = slow_cluster_and("redis-py").await;
    peer.send(each("SET", 10_000).replace('\n', &format!(" {:.>10000}", "\n"))).await;
    assert_eq!(count(&peer.first_lines(10_000).await, "+OK"), 10_000);
}

#[apply(both_modes)]
async fn short_pipelines_of_go_redis_are_answered_in_time_under_overload() {
    let gateway = Gateway::new();
    gateway.state().usual_fate = Some(Fate::Queued(50));
    let commands = format!("client setinfo LIB-NAME {GO_REDIS}\n{}", each("incr", 3000));
    join_all((0..40).map(|_| answered_in_time(&gateway, commands.clone()))).await;
}

#[apply(both_modes)]
async fn writes_that_lay_in_the_socket_of_a_paused_gateway_are_not_applied() {
    let gateway = Gateway::new();
    let (mut gone, mut waiting) = (gateway.connect(), gateway.connect());
    gone.ask("SET k 1").await;
    gateway.started();
    // Nothing yields to the gateway before the clock jumps.
    gone.send(each("INCR", 5000)).await;
    gone.stream.shutdown().await.unwrap();
    waiting.send("GET k\nSET k 2\n").await;
    advance(Duration::from_secs(20)).await;
    assert_eq!(waiting.replies().await, format!("$1|1|{EXPIRED}"));
    assert!(gone.replies().await == EXPIRED.repeat(5000));
    assert_eq!(gateway.started(), ["get"]);
    gateway.renew(&mut waiting);
    assert_eq!(waiting.ask("SET k 3|QUIT").await, "+OK|+OK|");
}

#[apply(both_modes)]
async fn a_write_that_was_half_read_when_the_gateway_woke_is_not_applied() {
    let gateway = Gateway::new();
    let mut peer = gateway.connect();
    peer.ask("PING").await;
    peer.send("SET k").await;
    advance(Duration::from_secs(20)).await;
    assert_eq!(peer.replies().await, "");
    assert_eq!(peer.ask(" 1").await, EXPIRED);
}

#[apply(both_modes)]
async fn a_short_pause_refuses_nothing() {
    let gateway = Gateway::new();
    let mut peer = gateway.connect();
    peer.ask("PING").await;
    peer.send("SET k 1\nQUIT\n").await;
    advance(Duration::from_secs(1)).await;
    assert_eq!(peer.replies().await, "+OK|+OK|");
}
