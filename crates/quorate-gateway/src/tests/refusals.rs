//! A refusal that Redis would not give must not pass for an answer.

use super::{Fate, Gateway, apply, request};
use crate::limits::DEFAULT_TIMEOUT;

const INCREMENT: &str = "\n  return redis.call('INCRBY', KEYS[1], ARGV[1])\n";
const INCREMENT_IF_PRESENT: &str = "
    local exists = redis.call('EXISTS', KEYS[1])
    if (exists == 1) then
        return redis.call('INCRBY', KEYS[1], ARGV[1])
    else return false end
    ";

#[apply(both_modes)]
async fn a_caller_with_no_name_gets_a_code_that_phpredis_raises() {
    let gateway = Gateway::new();
    for (hello, code) in [
        ("PING", "-UNSUPPORTED"),
        ("erase k", "-UNSUPPORTED"),
        ("HELLO 3", "-ERR"),
        ("CLIENT SETINFO LIB-NAME redis-py", "-ERR"),
    ] {
        let mut peer = gateway.connect();
        peer.ask(hello).await;
        for name in ["SORT", "sort"] {
            assert_eq!(peer.ask(name).await, format!("{code} unknown command '{name}'|"));
        }
        peer.ask("SELECT 1").await;
        assert!(peer.ask("INCR k").await.starts_with(&format!("{code} not executed")));
    }
}

#[apply(both_modes)]
async fn a_failed_increment_of_django_redis_gets_no_error_that_it_falls_back_from() {
    for (script, fate, expected) in [
        (INCREMENT, Fate::NotApplied, "-LOADING NOTAPPLIED "),
        (&INCREMENT.replace("redis", "server"), Fate::NotApplied, "-LOADING NOTAPPLIED "),
        (INCREMENT, Fate::Stalled, ""),
        (INCREMENT.trim(), Fate::Stalled, "-UNKNOWN "),
        (&format!("\n  redis.call('DEL', KEYS[1]){INCREMENT}"), Fate::Stalled, "-UNKNOWN "),
        (INCREMENT_IF_PRESENT, Fate::NotApplied, "-LOADING NOTAPPLIED "),
        ("return 1", Fate::NotApplied, "-NOTAPPLIED "),
        ("return 1", Fate::Stalled, "-UNKNOWN "),
    ] {
        let gateway = Gateway::new();
        let mut peer = gateway.connect();
        gateway.script([fate]);
        peer.send(request(&["EVAL", script, "1", "k", "1"])).await;
        tokio::time::sleep(2 * DEFAULT_TIMEOUT).await;
        let reply = peer.replies().await;
        assert!(reply.starts_with(expected) && reply.is_empty() == expected.is_empty(), "{reply}");
        assert_eq!(gateway.started(), ["call"]);
    }
}

#[apply(both_modes)]
async fn a_script_that_is_too_long_aborts_its_transaction() {
    let mut peer = Gateway::new().connect();
    peer.ask("MULTI|SET k 1").await;
    peer.send(request(&["EVAL", &" ".repeat(300_000), "0"])).await;
    assert!(peer.ask("EXEC").await.contains("-EXECABORT"));
}

#[apply(both_modes)]
async fn a_refused_watch_aborts_the_next_transaction() {
    let long = "k".repeat(2 << 20);
    let many = |name| request(&[&[name][..], &["k"; 20_000]].concat());
    for (refused, is_watch) in [
        (many("WATCH"), true),
        (request(&["watch", "k", &long]), true),
        (b"SELECT 1\nWATCH k\nSELECT 0\n".to_vec(), true),
        (many("MGET"), false),
        (request(&["SET", "k", &long]), false),
    ] {
        let mut peer = Gateway::new().connect();
        peer.send(refused).await;
        let replies = peer.ask("MULTI|INCR k|EXEC").await;
        assert_eq!(replies.contains("-EXECABORT"), is_watch, "{replies}");
        assert!(peer.ask("MULTI|INCR j|EXEC").await.ends_with("|*1|:1|"));
    }
}

#[apply(both_modes)]
async fn a_caller_that_a_refusal_has_left_inside_multi_gets_no_command_confirmed() {
    let mut peer = Gateway::new().connect();
    for (end, reply) in [("DISCARD", "+OK|"), ("EXEC", "-EXECABORT")] {
        assert!(peer.ask("MULTI|SET a 1|XLEN h").await.starts_with("+OK|+QUEUED|-UNSUPPORTED"));
        for command in ["SET b 1", "GET b"] {
            assert!(peer.ask(command).await.starts_with("-UNSUPPORTED not executed"));
        }
        assert!(peer.ask(end).await.starts_with(reply));
        assert_eq!(peer.ask("MULTI|GET b|EXEC").await, "+OK|+QUEUED|*1|$-1|");
    }
}
