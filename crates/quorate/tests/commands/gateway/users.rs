//! A user's rights in the commands that only a cluster can run: scripts, listings and writes at a home.

use std::fs;
use std::thread;

use super::{Gateway, Peer, patient_gateway};
use crate::harness::{Dev, eventually};

const USERS: &str = "user root on >pw ~* +@all\n\
    user hooks on >pw ~outbox/* %R~fees/* %W~drop/* +@all -append\n";
const NO_KEY: &str = "-NOPERM No permissions to access a key";

/// Its log is gateway.log if `name` is `gateway`.
fn start(dev: &Dev, name: &str) -> Gateway {
    dev.write_private("users", USERS);
    patient_gateway(dev, name, "--users-file users --allow-flush")
}

fn log_in(gateway: &Gateway, name: &str) -> Peer {
    let mut peer = Peer::connect(gateway.address);
    assert_eq!(peer.ask(&format!("AUTH {name} pw")), "+OK");
    peer
}

#[test]
fn a_script_that_goes_beyond_its_users_rights_changes_nothing() {
    let dev = Dev::start("--gateways 0");
    let gateway = start(&dev, "gateway");
    let (mut root, mut hooks) = (log_in(&gateway, "root"), log_in(&gateway, "hooks"));
    assert_eq!(root.ask("MSET balance 100 fees/a 3 drop/a hidden outbox/name balance"), "+OK");
    let script = |rest| format!("EVAL \"redis.call('incr', KEYS[1]) return {rest}\" 1 outbox/n");
    let beyond = [
        "redis.call('get', 'balance')",
        "redis.call('get', 'drop/a')",
        "redis.call('set', 'fees/a', 0)",
        "redis.call('set', redis.call('get', 'outbox/name'), 0)",
        "redis.call('copy', 'balance', 'outbox/copy')",
        "redis.pcall('del', 'balance')",
    ];
    for rest in beyond {
        assert_eq!(hooks.ask(&script(rest)), NO_KEY, "{rest}");
    }
    assert!(
        hooks.ask(&script("redis.call('append', KEYS[1], 0)")).starts_with("-NOPERM User hooks")
    );
    // The transaction has the key, but only to read it.
    hooks.send(&format!("MULTI\nGET fees/a\nINCR outbox/n\n{}\nEXEC", script(beyond[2])));
    assert_eq!([(); 5].map(|()| hooks.reply())[3..], ["+QUEUED", NO_KEY]);
    assert_eq!(root.ask("EXISTS outbox/n outbox/copy"), ":0");
    assert_eq!(["balance", "fees/a"].map(|key| root.ask(&format!("GET {key}"))), ["100", "3"]);

    assert_eq!(hooks.ask(&script("redis.call('get', 'fees/a')")), "3");
    assert_eq!(hooks.ask(&script("type(redis.pcall('get', 'balance'))")), "table");
    assert_eq!(root.ask("GET outbox/n"), "2");

    // Merged with others, it still fails alone.
    let append = "EVAL \"return ARGV[1] and redis.call('append', KEYS[1], 0) or 0\" 1 outbox/n";
    assert_eq!(hooks.ask(append), ":0");
    hooks
        .send(&format!("INCR outbox/a\nINCR outbox/b\n{append} yes\nINCR outbox/a\nINCR outbox/b"));
    let codes = [(); 5].map(|()| hooks.reply().split(' ').next().unwrap().to_owned());
    assert_eq!(codes, [":1", ":1", "-NOPERM", ":2", ":2"]);
    gateway.await_metric("user_refusals_total{user=\"hooks\"} 10\n");
    gateway.await_metric("user_commands_total{user=\"hooks\"} 20\n");
    gateway.await_metric("user_refusals_total{user=\"root\"} 0\n");
}

#[test]
fn a_listing_has_only_the_keys_that_its_user_may_read() {
    let dev = Dev::start("--gateways 0");
    let gateway = start(&dev, "gateway");
    let (mut root, mut hooks) = (log_in(&gateway, "root"), log_in(&gateway, "hooks"));
    assert_eq!(root.ask("MSET balance 100 fees/a 3 drop/a hidden"), "+OK");
    hooks.send("KEYS *\nSCAN 0\nDBSIZE\nFLUSHALL");
    let replies = [(); 8].map(|()| hooks.reply());
    assert_eq!(replies, ["*1", "fees/a", "*2", "0", "*1", "fees/a", ":1", NO_KEY]);
    assert_eq!(root.ask("DBSIZE"), ":3");
}

#[test]
fn each_script_keeps_its_own_rights_when_merged_and_at_a_home() {
    let dev = Dev::start("--gateways 0");
    let gateways = ["a", "b", "c"].map(|name| start(&dev, name));
    // Both keys are declared, so that it goes to a home. It counts whether it could append.
    let script = "EVAL \"redis.call('incr', KEYS[1]) return type(redis.pcall('append', KEYS[2], 'x'))\" \
        2 outbox/hot outbox/log";
    let hosted = || gateways.iter().map(|it| it.metric("hosted_total")).sum::<u64>();
    let pay = |at: usize| {
        let (mut peer, mut rounds) = (Peer::connect(gateways[at % 3].address), 0);
        eventually("a home has run many", || {
            peer.send(&format!("AUTH root pw\n{script}\nAUTH hooks pw\n{script}"));
            assert_eq!([(); 4].map(|()| peer.reply()), ["+OK", "number", "+OK", "table"]);
            peer.send(script);
            assert_eq!(peer.reply(), "table");
            rounds += 1;
            hosted() > 300
        });
        rounds
    };
    let rounds: u32 = thread::scope(|scope| {
        let callers = Vec::from_iter((0..12).map(|at| scope.spawn(move || pay(at))));
        callers.into_iter().map(|it| it.join().unwrap()).sum()
    });
    let mut root = log_in(&gateways[0], "root");
    assert_eq!(root.ask("STRLEN outbox/log"), format!(":{rounds}"));
    assert_eq!(root.ask("GET outbox/hot"), (3 * rounds).to_string());
}

#[test]
fn sighup_takes_a_good_file_and_ends_a_removed_users_connections() {
    let dev = Dev::start("--gateways 0");
    let gateway = start(&dev, "gateway");
    let (mut root, mut hooks) = (log_in(&gateway, "root"), log_in(&gateway, "hooks"));
    for (line, cause) in
        [("user new on -flushal", "users:2: rule 2"), ("user new on nopass", "nopass")]
    {
        fs::write(dev.path("users"), format!("user root on >pw ~* +@all\n{line}")).unwrap();
        gateway.reload(&dev, cause);
        assert_eq!(hooks.ask("SET outbox/a 1"), "+OK");
    }
    fs::write(dev.path("users"), "user root on >new %R~* +@all\nuser a\\b{ on >pw").unwrap();
    gateway.reload(&dev, "read the users again");
    assert_eq!(hooks.reply(), "");
    assert_eq!([root.ask("GET outbox/a"), root.ask("DEL outbox/a")], ["1", NO_KEY]);
    let metrics = gateway.get("/metrics");
    assert!(!metrics.contains("hooks") && metrics.contains(r#"{user="a\\b{"} 0"#), "{metrics}");

    fs::write(dev.path("users"), "\nuser root on db=1").unwrap();
    dev.run("gateway --listen 127.0.0.1:0 --users-file users").fails(2, "users:2: rule 2 of root");
}
