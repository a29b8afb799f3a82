use super::{Gateway, apply};
use crate::users::Users;

/// Checks each exchange, in order, on one connection.
async fn check(gateway: &Gateway, exchanges: &[(&str, &str)]) {
    let mut peer = gateway.connect();
    for (commands, replies) in exchanges {
        assert_eq!(peer.ask(commands).await, *replies, "{commands}");
    }
}

#[apply(both_modes)]
async fn set_honours_its_options() {
    let exchanges = [
        ("SET k a XX|SET k a IFEQ ''|GET k", "$-1|$-1|$-1|"),
        ("set k a nx get|SET k b NX GET|SET k b NX|GET k", "$-1|$1|a|$-1|$1|a|"),
        ("SET k b IFEQ x|SET k b IFEQ x GET|SET k b IFEQ a|GET k", "$-1|$1|a|+OK|$1|b|"),
        ("SET k '' XX GET KEEPTTL|GET k|EXISTS k", "$1|b|$0||:1|"),
        ("SET k c NX XX|SET k c XX IFEQ b|SET k c IFEQ|SET k c Z", &"-ERR syntax error|".repeat(4)),
        ("SET k c PX 0", "-ERR invalid expire time in 'set' command|"),
        ("GETSET k d|SETNX k e|GETDEL k|SETNX k e", "$0||:0|$1|d|:1|"),
        ("SET k", "-ERR wrong number of arguments for 'set' command|"),
    ];
    check(&Gateway::new(), &exchanges).await;
}

#[apply(both_modes)]
async fn counters_check_their_range() {
    let not_integer = "-ERR value is not an integer or out of range|";
    let exchanges = [
        ("INCR n|DECRBY n 5|DECR n|INCRBY n -1|GET n", ":1|:-4|:-5|:-6|$2|-6|"),
        ("INCRBY n -9223372036854775803", "-ERR increment or decrement would overflow|"),
        ("DECRBY n -9223372036854775808", "-ERR decrement would overflow|"),
        ("INCRBY n +1", not_integer),
        ("INCRBY n -9223372036854775802", ":-9223372036854775808|"),
        ("SET n 01|INCR n|GET n", &format!("+OK|{not_integer}$2|01|")),
    ];
    check(&Gateway::new(), &exchanges).await;
}

#[apply(both_modes)]
async fn repeated_keys_count_as_in_redis() {
    let long_key = format!("DEL a {}|EXISTS a", "k".repeat(1025));
    let exchanges = [
        ("SET a 1|SET b 1", "+OK|+OK|"),
        ("EXISTS a a c|MGET a c a", ":2|*3|$1|1|$-1|$1|1|"),
        (&long_key, "-ERR the key has 1025 bytes, and the limit is 1024|:1|"),
        ("DEL a a b c", ":2|"),
        ("DEL a", ":0|"),
    ];
    check(&Gateway::new(), &exchanges).await;
}

#[apply(both_modes)]
async fn each_reply_uses_the_protocol_of_its_own_turn() {
    let replies = Gateway::new().connect().ask("GET k|HELLO 3|GET k|HELLO 4|RESET|GET k").await;
    assert!(replies.starts_with("$-1|%7|$6|server|$7|quorate|"), "{replies}");
    assert!(replies.ends_with("|_|-NOPROTO unsupported protocol version|+RESET|$-1|"), "{replies}");
}

#[apply(both_modes)]
async fn handshakes_are_answered() {
    let exchanges = [
        ("HELLO 3 z|GET k", "-ERR Syntax error in HELLO option|$-1|"),
        (
            "PING|PING a|ECHO b|SELECT 0|SELECT 1",
            "+PONG|$1|a|$1|b|+OK|-ERR DB index is out of range|",
        ),
        ("CLIENT GETNAME|CLIENT SETNAME me|CLIENT GETNAME|CLIENT ID", "$-1|+OK|$2|me|:7|"),
        ("CLIENT SETINFO LIB-NAME x|COMMAND DOCS|CONFIG GET s?v*", "+OK|*0|*2|$4|save|$0||"),
        ("COMMAND INFO mget z", "*2|*10|$4|mget|:-2|*1|+readonly|:1|:-1|:1|*0|*0|*0|*0|$-1|"),
        ("COMMAND INFO decrby", "*1|*10|$6|decrby|:3|*1|+write|:1|:1|:1|*0|*0|*0|*0|"),
        ("COMMAND COUNT z", "-ERR wrong number of arguments for 'command|count' command|"),
        ("INFO persistence", "$26|# Persistence|loading:0||"),
        ("QUIT|PING", "+OK|"),
    ];
    check(&Gateway::new(), &exchanges).await;
}

#[apply(both_modes)]
async fn questions_about_commands_and_settings_get_the_replies_of_redis() {
    let gateway = Gateway::new();
    let exchanges = [
        (
            "CLIENT SETINFO lib-ver '1 2'",
            "-ERR lib-ver cannot contain spaces, newlines or special characters.|",
        ),
        ("CONFIG GET SAVE|CONFIG GET SAV?", "*2|$4|SAVE|$0||*2|$4|save|$0||"),
        ("COMMAND LIST FILTERBY PATTERN GETD*", "*1|$6|getdel|"),
        ("COMMAND LIST FILTERBY MODULE z|COMMAND LIST z", "*0|-ERR syntax error|"),
        ("COMMAND GETKEYS SET a b|COMMAND GETKEYS DEL a b", "*1|$1|a|*2|$1|a|$1|b|"),
        ("COMMAND GETKEYS GET", "-ERR Invalid number of arguments specified for command|"),
        ("COMMAND GETKEYS PING a", "-ERR The command has no key arguments|"),
        ("COMMAND GETKEYS z a", "-ERR Invalid command specified|"),
        (
            "EXEC a",
            "-EXECABORT Transaction discarded because of: wrong number of arguments for 'exec' \
             command|",
        ),
    ];
    check(&gateway, &exchanges).await;
    let replies = gateway.connect().ask("HELLO 3|COMMAND INFO get").await;
    assert!(replies.ends_with("|$3|get|:2|~1|+readonly|:1|:1|:1|~0|~0|~0|~0|"), "{replies}");
}

#[apply(both_modes)]
async fn nothing_inside_a_refused_transaction_runs() {
    let gateway = Gateway::new();
    let mut peer = gateway.connect();
    let too_many = format!("DEL{}", crate::tests::each("", 8193).replace('\n', ""));
    let too_long = format!("*2|$3|GET|$1048577|{}", "k".repeat(1_048_577));
    for refused in
        ["MULTI", "WATCH k", "SETTLE k", "ERASE k", "XLEN a", "GET", &too_many, &too_long]
    {
        let replies = peer.ask(&format!("MULTI|SET k 1|{refused}|EXEC|MULTI|DEL k|DISCARD")).await;
        let codes: Vec<_> =
            replies.split_terminator('|').filter_map(|r| r.split(' ').next()).collect();
        let code = if refused == "XLEN a" { "-UNSUPPORTED" } else { "-ERR" };
        assert_eq!(codes.join(" "), format!("+OK +QUEUED {code} -EXECABORT +OK +QUEUED +OK"));
    }
    assert!(gateway.started().is_empty());
    assert_eq!(peer.ask("EXEC|INCR k").await, "-ERR EXEC without MULTI|:1|");
}

#[apply(both_modes)]
async fn nothing_runs_on_a_connection_that_was_refused_its_database_or_tracking() {
    let gateway = Gateway::new();
    for (refused, undo) in [
        ("SELECT 1", "SELECT 0"),
        ("SELECT x", "RESET"),
        ("MULTI|SELECT 1|EXEC", "SELECT 0"),
        ("CLIENT TRACKING ON", "CLIENT TRACKING OFF"),
    ] {
        let mut peer = gateway.connect();
        let code = if refused.starts_with("MULTI") { "+OK|-UNSUPPORTED " } else { "-ERR " };
        assert!(peer.ask(refused).await.starts_with(code));
        let replies = peer.ask("GET k|SET k 1|DEL k").await;
        assert_eq!(replies.matches("-UNSUPPORTED not executed").count(), 3, "{refused}: {replies}");
        assert!(gateway.started().is_empty());
        assert!(peer.ask(&format!("{undo}|GET k")).await.ends_with("|$-1|"));
        gateway.started();
    }
}

#[apply(both_modes)]
async fn a_peer_that_asks_for_fewer_replies_is_told_and_closed() {
    let gateway = Gateway::new();
    for mode in ["SKIP", "off"] {
        let mut peer = gateway.connect();
        let replies = peer.ask(&format!("CLIENT REPLY ON|CLIENT REPLY {mode}|SET k 1|GET k")).await;
        assert_eq!(replies, "+OK|-ERR CLIENT REPLY is not supported: every command gets a reply|");
        peer.closed().await.unwrap();
    }
    assert!(gateway.started().is_empty());
}

#[apply(both_modes)]
async fn the_password_guards_every_command() {
    let gateway = Gateway::with(|shared| shared.users = Users::sole(Some("secret")));
    let no_auth = "-NOAUTH Authentication required.|";
    let wrong = "-WRONGPASS invalid username-password pair or user is disabled.|";
    let exchanges = [
        ("SET k 1|PING|INFO|MULTI", &no_auth.repeat(4)[..]),
        ("AUTH guess|AUTH other secret|HELLO 3 AUTH default guess", &wrong.repeat(3)),
        ("AUTH secret|GET k|RESET|GET k", &format!("+OK|$-1|+RESET|{no_auth}")),
    ];
    check(&gateway, &exchanges).await;
    assert_eq!(gateway.started(), ["get"]);
    assert!(gateway.connect().ask("HELLO 3").await.starts_with("-NOAUTH"));
    assert!(gateway.connect().ask("HELLO 3 AUTH default secret|GET k").await.ends_with("|_|"));
}

#[apply(both_modes)]
async fn http_closes_the_connection_before_its_body() {
    let gateway = Gateway::new();
    for start in ["POST / HTTP/1.1", "PUT / HTTP/1.1|Host: example"] {
        let mut peer = gateway.connect();
        peer.ask(&format!("{start}||SET k 1")).await;
        peer.closed().await.unwrap();
    }
    assert!(gateway.started().is_empty());
}

#[apply(both_modes)]
async fn errors_escape_what_they_quote_and_quote_no_value() {
    let replies = Gateway::new().connect().ask(r#""a\r\n+OK\x1b\xff" secret"#).await;
    assert_eq!(replies, r"-UNSUPPORTED unknown command 'a\r\n+OK\x1b\xff'|");
}

#[apply(both_modes)]
async fn a_protocol_error_follows_the_earlier_replies_and_closes() {
    let mut peer = Gateway::new().connect();
    let replies = peer.ask("INCR k|*1|$x|INCR k").await;
    assert_eq!(replies, ":1|-ERR Protocol error: invalid bulk length|");
    peer.closed().await.unwrap();
}

/// The store's two times are 1,000 and 1,001 seconds.
#[apply(both_modes)]
async fn a_deadline_counts_from_the_later_time_and_has_passed_only_by_the_earlier() {
    let gateway = Gateway::new();
    check(&gateway, &[("SET k 1 EX 10|INCR k|EXPIRETIME k|PTTL k", "+OK|:2|:1011|:10000|")]).await;
    assert_eq!(gateway.started(), ["overwrite"]);
    let exchanges = [("PEXPIREAT k 1000001|TTL k", ":1|:0|"), ("EXPIREAT k 1000|TTL k", ":1|:-2|")];
    check(&gateway, &exchanges).await;
}
