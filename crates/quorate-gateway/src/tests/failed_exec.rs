//! How each library is told that its EXEC has failed.

use super::*;

const PAYMENT: &str = "MULTI|DECR a|INCR b|EXEC";
const QUEUED: &str = "+OK|+QUEUED|+QUEUED|";

/// What follows the replies to the queued commands, after `hello` has been answered.
async fn failed_exec(hello: &str, fate: Fate) -> (String, Peer) {
    let gateway = Gateway::new();
    let mut peer = gateway.connect();
    peer.ask(hello).await;
    gateway.script([fate]);
    let replies = peer.ask(&format!("{PAYMENT}|PING")).await;
    (replies.strip_prefix(QUEUED).unwrap().into(), peer)
}

/// The scripted store gives no id, so this is a transaction that the gateway has failed to resolve.
#[apply(both_modes)]
async fn a_caller_with_no_name_gets_no_reply_to_an_exec_that_stays_unknown() {
    for hello in ["PING", "CLIENT SETINFO LIB-NAME phpredis", "erase k"] {
        let (replies, peer) = failed_exec(hello, Fate::Unknown).await;
        assert_eq!(replies, "");
        peer.closed().await.unwrap();
        assert_eq!(failed_exec(hello, Fate::NotApplied).await.0, "-NOTAPPLIED no  quorum|+PONG|");
    }
    let gateway = Gateway::new();
    gateway.script([Fate::Unknown]);
    assert_eq!(gateway.connect().ask(&format!("{}|PING", PAYMENT.to_lowercase())).await, QUEUED);
}

#[apply(both_modes)]
async fn it_is_closed_only_once_its_later_commands_have_ended() {
    let gateway = Gateway::new();
    let mut peer = gateway.connect();
    gateway.script([Fate::Unknown, Fate::After(500)]);
    peer.send(format!("{PAYMENT}|INCR c|").replace('|', "\r\n")).await;
    let mut replies = Vec::new();
    timeout(Duration::from_secs(60), peer.stream.read_to_end(&mut replies)).await.unwrap().unwrap();
    assert_eq!(gateway.state().in_flight, 0);
}

#[apply(both_modes)]
async fn an_overdue_exec_is_answered_by_its_call_which_alone_has_its_id() {
    let gateway = Gateway::new();
    gateway.script([Fate::After(2000)]);
    let mut peer = gateway.connect();
    peer.ask(PAYMENT).await;
    sleep(Duration::from_secs(2)).await;
    let replies = peer.replies().await;
    assert!(replies.starts_with("*2|"), "{replies}");
}

#[apply(both_modes)]
async fn redis_rs_gets_the_error_for_each_command() {
    for (fate, code) in [(Fate::Unknown, "-UNKNOWN "), (Fate::NotApplied, "-NOTAPPLIED ")] {
        let (replies, _) = failed_exec("CLIENT SETINFO LIB-NAME redis-rs", fate).await;
        let lines = Vec::from_iter(replies.split_terminator('|'));
        assert!(
            matches!(lines[..], ["*2", a, b, "+PONG"] if a == b && a.starts_with(code)),
            "{replies}"
        );
    }
}

#[apply(both_modes)]
async fn other_callers_get_one_error() {
    for hello in ["CLIENT SETINFO LIB-NAME ioredis", "HELLO 3"] {
        let (replies, _) = failed_exec(hello, Fate::Unknown).await;
        assert!(replies.starts_with("-UNKNOWN ") && replies.ends_with("|+PONG|"), "{replies}");
    }
}

#[test]
fn a_long_error_fits_the_buffer_of_phpredis_and_keeps_its_code_and_advice() {
    let advice = format!("; to learn the outcome, send QUORATE.RESOLVE {}", "f".repeat(64));
    for length in 0..200 {
        let cause = format!("{}{advice}", "é".repeat(length));
        let mut line = Vec::new();
        Failure::unknown(&cause).into_reply().encode(Protocol::Resp2, &mut line);
        let line = String::from_utf8(line).unwrap();
        assert!(line.len() <= 253, "{} bytes", line.len());
        assert!(
            line.starts_with("-UNKNOWN ") && line.ends_with(&format!("{advice}\r\n")),
            "{line}"
        );
    }
}

/// A cause may be cut short, and part of an id can be another transaction's.
#[test]
fn an_error_gives_its_transactions_id_only_at_its_end() {
    use quorate_client::{Error, Reason};
    let id = "0".repeat(80);
    let reason = Reason::Undecided(Box::new((id.parse().unwrap(), Reason::TransactionTooLarge)));
    let cause = Failure::from(Error::OutcomeUnknown(reason)).cause;
    assert_eq!(cause.find(&id), Some(cause.len() - id.len()), "{cause}");
}

#[apply(both_modes)]
async fn redis_rs_gets_the_error_of_a_limit_for_each_command_too() {
    let gateway = Gateway::new();
    gateway.fill(1, 1 << 20);
    let mut peer = gateway.connect();
    peer.ask("CLIENT SETINFO LIB-NAME redis-rs").await;
    let replies = peer.ask("MULTI|INCR a|APPEND 0 more|EXEC").await;
    assert!(replies.starts_with(&format!("{QUEUED}*2|-NOTAPPLIED ")), "{replies}");
}
