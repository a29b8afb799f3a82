//! Pops that wait for an element.

use std::time::Duration;

use tokio::io::AsyncWriteExt;
use tokio::time::{Instant, sleep};

use super::{Fate, Gateway, Peer, apply};
use crate::users::{Users, parse};

async fn waiter(gateway: &Gateway, commands: &str) -> Peer {
    let mut peer = gateway.connect();
    assert_eq!(peer.ask(commands).await, "", "{commands}");
    peer
}

#[apply(both_modes)]
async fn each_pop_waits_for_a_write_through_another_gateway() {
    let gateway = Gateway::new();
    let mut writer = gateway.sibling(0).connect();
    for (pop, push, reply) in [
        ("BLPOP a 0", "RPUSH a x y", "*2|$1|a|$1|x|"),
        ("BRPOP a b 0", "RPUSH b x y", "*2|$1|b|$1|y|"),
        ("BRPOP a b 9e15", "RPUSH a x y", "*2|$1|a|$1|y|"),
        ("BLMOVE a b RIGHT LEFT 0|LLEN b", "RPUSH a x y", "$1|y|:1|"),
        ("BRPOPLPUSH a a 0|LINDEX a 0", "RPUSH a x y", "$1|y|$1|y|"),
        ("BLMPOP 0 2 a b LEFT COUNT 2", "RPUSH b x y z", "*2|$1|b|*2|$1|x|$1|y|"),
        ("BZPOPMIN a 0", "ZADD a 1 x 2 y", "*3|$1|a|$1|x|$1|1|"),
        ("BZPOPMAX a b 0", "ZADD b 1 x 2 y", "*3|$1|b|$1|y|$1|2|"),
        ("BZMPOP 0 1 a MAX", "ZADD a 1 x", "*2|$1|a|*1|*2|$1|x|$1|1|"),
    ] {
        let mut peer = waiter(&gateway, pop).await;
        writer.ask(push).await;
        assert_eq!(peer.replies().await, reply, "{pop}");
        writer.ask("DEL a b").await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_waiter_wakes_within_a_tenth_of_a_second() {
    let gateway = Gateway::new();
    let mut writer = gateway.connect();
    for delay in (0..100).step_by(7) {
        let mut peer = waiter(&gateway, "BLMOVE a b LEFT LEFT 0").await;
        sleep(Duration::from_millis(delay)).await;
        writer.send("RPUSH a x\n").await;
        let began = Instant::now();
        assert_eq!(peer.first_lines(1).await, ["$1"]);
        assert!(began.elapsed() < Duration::from_millis(100));
    }
}

#[tokio::test(start_paused = true)]
async fn elements_go_to_those_who_have_waited_longest_and_the_others_only_read() {
    let (gateway, mut peers) = (Gateway::new(), Vec::new());
    for _ in 0..5 {
        peers.push(waiter(&gateway, "BLPOP a 0").await);
    }
    gateway.started();
    sleep(Duration::from_millis(800)).await;
    assert_eq!(gateway.started(), ["get"; 10]);
    gateway.connect().ask("RPUSH a x y").await;
    assert_eq!(gateway.started().iter().filter(|it| **it != "get").count(), 3);
    for (peer, reply) in peers.iter_mut().zip(["*2|$1|a|$1|x|", "*2|$1|a|$1|y|", "", "", ""]) {
        assert_eq!(peer.replies().await, reply);
    }
    drop(peers);
    sleep(Duration::from_secs(1)).await;
    gateway.started();
    sleep(Duration::from_secs(1)).await;
    assert_eq!(gateway.started(), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_pop_of_many_does_not_take_the_element_of_an_earlier_waiter() {
    let gateway = Gateway::new();
    let mut one = waiter(&gateway, "BLMPOP 0 1 a LEFT").await;
    let mut many = waiter(&gateway, "BLMPOP 0 1 a LEFT COUNT 9").await;
    let mut writer = gateway.connect();
    writer.send("RPUSH a x y\n").await;
    while gateway.started().last() != Some(&"get") {
        sleep(Duration::from_micros(100)).await;
    }
    gateway.script([Fate::Overtaken(30)]);
    assert_eq!(one.replies().await, "*2|$1|a|*1|$1|x|");
    assert_eq!(many.replies().await, "*2|$1|a|*1|$1|y|");
}

#[tokio::test(start_paused = true)]
async fn a_new_pop_passes_nobody_while_the_line_moves() {
    let (gateway, mut earlier) = (Gateway::new(), Vec::new());
    for _ in 0..5 {
        earlier.push(waiter(&gateway, "BLMPOP 0 5 a b c d e LEFT COUNT 2").await);
    }
    let pushes = String::from_iter("abcde".chars().map(|key| format!("RPUSH {key} x|")));
    assert_eq!(gateway.connect().ask(&(pushes + "BLPOP e 0")).await, ":1|".repeat(5));
    assert_eq!(earlier[4].replies().await, "*2|$1|e|*1|$1|x|");
}

#[tokio::test(start_paused = true)]
async fn a_new_pop_lets_earlier_waiters_go_first_and_still_tries() {
    let gateway = Gateway::new();
    let (mut early, mut late) = (waiter(&gateway, "BLPOP a 0").await, gateway.connect());
    assert_eq!(late.ask("RPUSH a x|BLPOP a 0.5").await, ":1|*-1|");
    assert_eq!(early.replies().await, "*2|$1|a|$1|x|");

    early.send("BLPOP a 0\n").await;
    assert!(late.ask("SET s 1|BLPOP a s 0").await.contains("-WRONGTYPE"));
    assert_eq!(late.ask("RPUSH b y|BLPOP a b 0.001").await, ":1|*2|$1|b|$1|y|");
}

#[apply(both_modes)]
async fn a_pop_keeps_its_place_in_a_pipeline_however_long_it_waits() {
    for library in ["other", "go-redis", "redis-py", "jedis"] {
        let gateway = Gateway::new();
        let mut peer = gateway.connect();
        let commands =
            format!("CLIENT SETINFO LIB-NAME {library}|INCR n|BLPOP a 100|INCR n|BLPOP a 0|INCR n");
        assert_eq!(peer.ask(&commands).await, "+OK|:1|");
        sleep(Duration::from_secs(98)).await;
        assert_eq!(gateway.connect().ask("GET n").await, "$1|1|");
        assert_eq!(peer.replies().await, "*-1|:2|", "{library}");
        sleep(Duration::from_secs(100)).await;
        gateway.connect().ask("RPUSH a x").await;
        assert_eq!(peer.replies().await, "*2|$1|a|$1|x|:3|", "{library}");
    }
}

#[apply(both_modes)]
async fn a_caller_that_has_left_takes_nothing() {
    let gateway = Gateway::new();
    let mut peer = waiter(&gateway, "BLPOP a 0|SET later 1").await;
    peer.stream.shutdown().await.unwrap();
    assert!(peer.replies().await.starts_with("-NOTAPPLIED "));
    peer.closed().await.unwrap();
    assert_eq!(gateway.connect().ask("RPUSH a x|GET later").await, ":1|$-1|");

    // It leaves while its try is on the way.
    for pop in ["BLPOP a 0\n", "BLMOVE a b LEFT LEFT 0\n"] {
        let mut peer = gateway.connect();
        gateway.script([Fate::After(500)]);
        peer.send(pop).await;
        sleep(Duration::from_millis(100)).await;
        peer.stream.shutdown().await.unwrap();
        assert!(peer.replies().await.starts_with("-NOTAPPLIED "));
        assert_eq!(gateway.connect().ask("LLEN a").await, ":1|");
    }
}

#[tokio::test(start_paused = true)]
async fn a_waiter_outlasts_an_outage_but_not_a_lasting_fault_or_its_gateway() {
    let gateway = Gateway::new();
    let mut peer = waiter(&gateway, "BLPOP a 0").await;
    gateway.state().usual_fate = Some(Fate::Outage);
    sleep(Duration::from_secs(10)).await;
    assert_eq!(peer.replies().await, "");
    gateway.state().usual_fate = Some(Fate::NotApplied);
    sleep(Duration::from_secs(2)).await;
    assert!(peer.replies().await.starts_with("-NOTAPPLIED "));

    gateway.state().usual_fate = None;
    let mut peer = waiter(&gateway, "BLPOP a 0").await;
    gateway.0.stopping.cancel();
    assert_eq!(peer.replies_until_closed().await, "");
}

#[apply(both_modes)]
async fn a_try_of_unknown_outcome_is_the_last() {
    let gateway = Gateway::new();
    let mut peer = gateway.connect();
    peer.ask("RPUSH a x y").await;
    gateway.script([Fate::Unknown]);
    assert!(peer.ask("BLPOP a 0").await.starts_with("-UNKNOWN "));
    assert_eq!(peer.ask("LLEN a").await, ":1|");
}

#[tokio::test(start_paused = true)]
async fn a_pop_does_not_wait_in_a_transaction_or_after_a_mistake() {
    let mut peer = Gateway::new().connect();
    let replies = peer.ask("MULTI|BLPOP a 0|BLMOVE a b LEFT LEFT 0|BZPOPMIN a b 0|EXEC").await;
    assert!(replies.ends_with("*3|*-1|$-1|*-1|"), "{replies}");
    peer.ask("SET s 1").await;
    for pop in ["BLPOP a -1", "BLPOP a x", "BLPOP a 1e300", "BLPOP a s 0", "BLMOVE a b UP LEFT 0"] {
        assert!(peer.ask(pop).await.starts_with('-'), "{pop}");
    }
    let many = format!("BLPOP {}0", "k ".repeat(1025));
    assert_eq!(peer.ask(&many).await, "-UNSUPPORTED a pop may wait for 1024 keys|");
}

#[tokio::test(start_paused = true)]
async fn a_waiter_whose_rights_have_gone_takes_nothing() {
    let users = |keys| {
        parse(&format!("user default on nopass {keys} +@all"), "users".as_ref(), true).unwrap()
    };
    let gateway = Gateway::with(|shared| shared.users = Users::new(users("~*")));
    let mut peer = waiter(&gateway, "BLPOP a 0").await;
    gateway.0.users.replace(users("%W~*"));
    assert_eq!(gateway.connect().ask("RPUSH a x").await, ":1|");
    assert!(peer.replies().await.starts_with("-NOPERM "));
}

#[tokio::test(start_paused = true)]
async fn a_pop_does_not_follow_a_write_of_its_pipeline_that_timed_out() {
    let gateway = Gateway::new();
    let mut peer = gateway.connect();
    peer.ask("RPUSH a x").await;
    gateway.script([Fate::Outage, Fate::After(100)]);
    peer.send("SET k 1\nGET other\nBLPOP a 0\n").await;
    let replies = peer.first_lines(3).await;
    assert!(replies[0].starts_with("-NOTAPPLIED") && replies[1] == "$-1", "{replies:?}");
    assert!(replies[2].starts_with("-NOTAPPLIED"), "{replies:?}");
    assert_eq!(gateway.connect().ask("BLPOP a 0").await, "*2|$1|a|$1|x|");
}

/// Its library may give up just after that timeout, and the element would go with the reply.
#[tokio::test(start_paused = true)]
async fn an_element_goes_last_to_a_waiter_whose_timeout_may_pass_before_its_reply() {
    let gateway = Gateway::new();
    gateway.state().usual_fate = Some(Fate::After(100));
    let began = Instant::now();
    let [mut first, mut second] = [gateway.connect(), gateway.connect()];
    first.send("BLPOP a b 2\n").await;
    sleep(Duration::from_secs(1)).await;
    second.send("BLPOP a b 2\n").await;
    sleep(Duration::from_millis(750)).await;
    gateway.connect().send("RPUSH b x\n").await;
    assert_eq!(first.first_lines(1).await, ["*-1"]);
    assert!(began.elapsed() <= Duration::from_millis(2010), "{:?}", began.elapsed());
    assert_eq!(second.first_lines(1).await, ["*2"]);
}

#[tokio::test(start_paused = true)]
async fn a_lone_waiter_gets_an_element_that_comes_late_in_its_wait() {
    let gateway = Gateway::new();
    gateway.state().usual_fate = Some(Fate::After(100));
    let mut peer = gateway.connect();
    peer.send("BLPOP a 1\n").await;
    sleep(Duration::from_millis(450)).await;
    gateway.connect().send("RPUSH a x\n").await;
    assert_eq!(peer.first_lines(1).await, ["*2"]);
}
