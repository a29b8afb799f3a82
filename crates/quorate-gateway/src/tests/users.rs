//! What a user's rules let its connections do. Scripts and listings need a cluster, and have their tests beside one.

use std::path::Path;

use super::{Gateway, Peer};
use crate::command::COMMANDS;
use crate::users::{CATEGORIES, Definition, Users, members, parse};

const KEY: &str = "-NOPERM No permissions to access a key|";
/// That of `pw`.
const HASH: &str = "30c952fab122c3f9759f02a6d95c3758b246b4fee239957b2d4fee46e26170c4";

fn read(text: &str) -> anyhow::Result<Vec<Definition>> {
    parse(text, Path::new("users"), true)
}

fn gateway(text: &str) -> Gateway {
    Gateway::with(|shared| shared.users = Users::new(read(text).unwrap()))
}

async fn log_in(gateway: &Gateway, name: &str) -> Peer {
    let mut peer = gateway.connect();
    assert_eq!(peer.ask(&format!("AUTH {name} pw")).await, "+OK|");
    peer
}

fn reload(gateway: &Gateway, text: &str) {
    let ended = gateway.0.users.replace(read(text).unwrap());
    ended.into_iter().for_each(|id| assert!(gateway.0.arrivals.kill(id)));
}

#[test]
fn every_command_has_its_categories() {
    let known = Vec::from_iter(CATEGORIES.split(' ').flat_map(|it| members(it).unwrap()));
    COMMANDS.iter().for_each(|it| assert!(known.contains(&it.name), "{}", it.name));
}

#[tokio::test(start_paused = true)]
async fn a_refused_command_reaches_no_key() {
    let gateway = gateway("user u on >pw ~b* %R~r* %W~w* %R~both %W~both +@all");
    let mut peer = log_in(&gateway, "u").await;
    let refused = "GET w|GET x|EXISTS x|SET r 1|SET w 1 GET|SET w 1 IFEQ 1|DELIFEQ w 1|INCR w|\
        ZADD w CH INCR 0 m|SISMEMBER w m|SETTLE w|SETTLE r|ERASE r|MGET b w|MSET b 1 r 1|DEL b r|\
        COPY w b|COPY b r|RENAME r b|RENAME w b|LMOVE w b LEFT LEFT|LMOVE b r LEFT LEFT|\
        SUNIONSTORE b r w|BITOP OR r b|LMPOP 2 b w LEFT|MEMORY USAGE x|EVAL 1 1 r|EVAL_RO 1 1 w|\
        WATCH x|FLUSHDB";
    for command in refused.split('|') {
        assert_eq!(peer.ask(command).await, KEY, "{command}");
    }
    assert_eq!(gateway.started(), [""; 0]);
    let allowed = "SET w 1|EXISTS w|GET r|COPY r w|INCR both|ZADD w2 1 incr|ERASE w";
    assert_eq!(peer.ask(allowed).await, "+OK|:1|$-1|:0|:1|:1|+OK|");
}

#[tokio::test(start_paused = true)]
async fn rules_apply_in_order_and_one_selector_must_allow_all_of_a_command() {
    let gateway = gateway(
        "user u on >pw ~a* +@all -@write +set -client +client|id (+incr +copy ~b*) ( +copy ~c* )\n\
         user v on >pw allkeys allcommands resetkeys ~k[0-9] (+@all ~*) clearselectors",
    );
    let mut peer = log_in(&gateway, "u").await;
    let no = |name| format!("-NOPERM User u has no permissions to run the '{name}' command|");
    assert_eq!(peer.ask("SET a 1|INCR b|COPY b b2|CLIENT ID").await, "+OK|:1|:1|:7|");
    assert_eq!(peer.ask("INCR a|GET b|COPY b c").await, KEY.repeat(3));
    assert_eq!(peer.ask("DEL a|client KILL ID 8").await, no("del") + &no("client|kill"));
    assert_eq!(peer.ask("AUTH v pw|GET k1|GET k12").await, format!("+OK|$-1|{KEY}"));
}

#[tokio::test(start_paused = true)]
async fn a_refusal_stops_its_whole_transaction() {
    let gateway = gateway("user u on >pw ~a +@all\nuser v on >pw ~a +@all -exec");
    let mut peer = log_in(&gateway, "u").await;
    let aborted = "-EXECABORT Transaction discarded because of previous errors.|$-1|";
    let replies = peer.ask("MULTI|SET a 1|SET b 1|EXEC|GET a").await;
    assert_eq!(replies, format!("+OK|+QUEUED|{KEY}{aborted}"));
    let replies = peer.ask("WATCH b|MULTI|SET a 1|EXEC|GET a").await;
    assert_eq!(replies, format!("{KEY}+OK|+QUEUED|{aborted}"));
    let replies = peer.ask("AUTH v pw|MULTI|SET a 1|EXEC|GET a").await;
    assert!(replies.contains("because of: NOPERM") && replies.ends_with("|$-1|"), "{replies}");
}

#[tokio::test(start_paused = true)]
async fn any_of_a_users_passwords_logs_in_and_nobody_is_the_default() {
    let gateway = gateway(&format!(
        "user u on #{HASH} >second >third <third +acl\nuser asleep off >pw\nuser bare on"
    ));
    let mut peer = gateway.connect();
    for login in ["u third", "asleep pw", "bare pw", "nobody pw", "pw", "default pw"] {
        assert!(peer.ask(&format!("AUTH {login}")).await.starts_with("-WRONGPASS"), "{login}");
    }
    assert!(peer.ask("ACL WHOAMI").await.starts_with("-NOAUTH"));
    assert_eq!(peer.ask("AUTH u pw|AUTH u second|ACL WHOAMI").await, "+OK|+OK|$1|u|");
    assert!(peer.ask("AUTH asleep pw|ACL WHOAMI").await.ends_with("|u|"));
    assert!(peer.ask("RESET|ACL WHOAMI").await.starts_with("+RESET|-NOAUTH"));
    assert!(peer.ask("HELLO 3 AUTH u pw|ACL WHOAMI").await.ends_with("|u|"));
}

#[tokio::test(start_paused = true)]
async fn a_guesser_learns_no_name_and_shuts_out_no_long_password() {
    let long = "0123456789abcdef".repeat(2);
    let gateway = gateway(&format!("user short on #{HASH}\nuser long on >{long}"));
    let mut peer = gateway.connect();
    peer.send(String::from_iter((0..10).map(|it| format!("AUTH nobody {it}\n")))).await;
    peer.send(format!("AUTH nobody pw\nAUTH short pw\nAUTH long {long}\n")).await;
    let lines = peer.first_lines(13).await;
    assert!(lines[10].starts_with("-ERR too many") && lines[11] == lines[10], "{lines:?}");
    assert_eq!(lines[12], "+OK");
}

#[tokio::test(start_paused = true)]
async fn a_reload_reaches_the_connections_that_are_open() {
    let gateway =
        gateway("user a on >pw ~* +@all\nuser b on >pw ~* +@all\nuser c on >pw\nuser d on >pw");
    let (mut same, mut narrowed) = (log_in(&gateway, "a").await, log_in(&gateway, "b").await);
    let (removed, off) = (log_in(&gateway, "c").await, log_in(&gateway, "d").await);
    let mut moved = log_in(&gateway, "c").await;
    assert_eq!(moved.ask("AUTH a pw").await, "+OK|");
    for peer in [&mut same, &mut narrowed] {
        assert_eq!(peer.ask("MULTI|INCR k").await, "+OK|+QUEUED|");
    }
    reload(&gateway, "user a on >new ~* +@all\nuser b on >pw %R~* +@all\nuser d off >pw");
    assert!(narrowed.ask("EXEC").await.starts_with("-NOPERM "));
    assert_eq!(narrowed.ask("INCR k|GET k").await, format!("{KEY}$-1|"));
    assert_eq!(same.ask("EXEC").await, "*1|:1|");
    assert_eq!(moved.ask("PING").await, "+PONG|");
    assert!(removed.closed().await.is_err() && off.closed().await.is_err());
}

#[test]
fn a_rule_that_is_not_understood_names_its_line_and_no_password() {
    let rules = "-flushal,+@nothing,-client|kil,+get|key,+,%X~a,%R,(+get ~a,(on),(+get (~a)),#12,\
        <hunter2,>my hunter2,db=1,resetdbs,~a\u{a0}-set,# why,>";
    for rule in rules.split(',') {
        let error =
            format!("{:#}", read(&format!("# Users\n\nuser u on {rule}")).err().expect(rule));
        assert!(error.starts_with("users:3: ") && !error.contains("hunter2"), "{error}");
    }
    for text in ["", "# None\n", "user a\nuser a", "user a on\n  ~* +@all", "user", "user \"a\" on"]
    {
        assert!(read(text).is_err(), "{text}");
    }
    assert!(parse("user u on nopass", Path::new("users"), false).is_err());
}

#[test]
fn what_valkey_saves_is_read_however_its_lines_end() {
    let lines = [
        "# Saved by ACL SAVE".to_owned(),
        "user default off nopass sanitize-payload ~* &* alldbs +@all".into(),
        format!(
            "USER u\ton  #{} resetchannels -@all +@PubSub +xadd -debug -config|set ",
            HASH.to_uppercase()
        ),
    ];
    for end in ["\n", "\r\n", "\r"] {
        assert_eq!(read(&lines.join(end)).unwrap().len(), 1);
    }
}
