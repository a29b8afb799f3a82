//! The rules of scripts, through a real gateway. tests/redis-clients compares their replies with Valkey's.

use std::fs;
use std::net::SocketAddr;
use std::thread;
use std::time::Duration;

use quorate_lab::cluster::Rig;
use redis::{Cmd, Connection, Value, cmd, pipe};

use crate::fixture::{Fixture, PATIENCE};

const BUSY: &str = "for i = 1, 1e5 do end";

pub fn connect(address: SocketAddr) -> redis::RedisResult<Connection> {
    let connection = redis::Client::open(format!("redis://{address}"))?.get_connection()?;
    connection.set_read_timeout(Some(2 * PATIENCE)).map(|()| connection)
}

pub fn eval(source: &str, keys: &[&str]) -> Cmd {
    cmd("EVAL").arg(source).arg(keys.len()).arg(keys).clone()
}

/// A cluster whose gateway has so long a timeout that a busy machine fails no command.
pub fn patient() -> (Fixture, SocketAddr) {
    patient_gateway_of(Fixture::start(1, |args| args.dev.gateways = Some(1)))
}

/// The same, with ordered pipelines and then with unordered ones.
fn patient_in_both_modes(test: impl Fn(Connection)) {
    for start in [patient, || patient_gateway_of(Fixture::unordered(None))] {
        let (_cluster, address) = start();
        test(connect(address).unwrap());
    }
}

fn patient_gateway_of(mut cluster: Fixture) -> (Fixture, SocketAddr) {
    make_patient(&mut cluster);
    let address = cluster.manifest().gateways[0].address;
    (cluster, address)
}

pub fn make_patient(cluster: &mut Fixture) {
    let config = cluster.manifest().client_config;
    let settings = fs::read_to_string(&config).unwrap();
    fs::write(config, format!("timeout_ms = {}\n{settings}", PATIENCE.as_millis())).unwrap();
    for (index, gateway) in cluster.manifest().gateways.iter().enumerate() {
        cluster.kill(&[Rig::gateway_name(index)]).unwrap();
        cluster.revive(&Rig::gateway_name(index)).unwrap();
        cluster.eventually("the gateway listens", |_| connect(gateway.address).is_ok());
    }
}

fn get(connection: &mut Connection, key: &str) -> Option<String> {
    cmd("GET").arg(key).query(connection).unwrap()
}

pub fn error(connection: &mut Connection, command: &Cmd) -> String {
    let error = command.exec(connection).unwrap_err();
    format!("{} {}", error.code().unwrap(), error.detail().unwrap())
}

/// Has `callers` connections each send a script 20 times, and gives all the replies in order.
fn crowd(address: SocketAddr, callers: usize, command: &Cmd) -> Vec<usize> {
    let call = || {
        let mut connection = connect(address).unwrap();
        Vec::from_iter((0..20).map(|_| command.query::<usize>(&mut connection).unwrap()))
    };
    thread::scope(|scope| {
        let threads = Vec::from_iter((0..callers).map(|_| scope.spawn(call)));
        let mut replies = Vec::from_iter(threads.into_iter().flat_map(|it| it.join().unwrap()));
        replies.sort();
        replies
    })
}

#[test]
fn only_the_run_that_counts_replies() {
    let (_cluster, address) = patient();
    let name_from_data = "local n = redis.call('INCR', KEYS[1]) \
                          assert(redis.call('SETNX', KEYS[1] .. n, 1) == 1) return n";
    for (source, keys) in [
        ("return redis.call('INCR', KEYS[1])", &["one"][..]),
        ("redis.call('INCR', KEYS[2]) return redis.call('INCR', KEYS[1])", &["two", "other"]),
        ("redis.call('EXPIRE', KEYS[1], 999) return redis.call('INCR', KEYS[1])", &["renewed"]),
        (&format!("{BUSY} return redis.call('INCR', KEYS[1])"), &["slow"]),
        (name_from_data, &["sequence"]),
    ] {
        assert_eq!(crowd(address, 5, &eval(source, keys)), Vec::from_iter(1..=100), "{source}");
        assert_eq!(get(&mut connect(address).unwrap(), keys[0]).unwrap(), "100");
    }
}

#[test]
fn a_script_that_outlasts_the_wait_of_its_locks_still_counts_once() {
    let (_cluster, address) = patient();
    let source = "local began = os.clock() while os.clock() < began + 0.6 do end \
                  return {redis.call('INCR', KEYS[1]), redis.call('INCR', KEYS[2])}";
    let mut connection = connect(address).unwrap();
    for count in [1, 2] {
        assert_eq!(eval(source, &["a", "b"]).query(&mut connection), Ok((count, count)));
    }
}

#[test]
fn a_run_has_one_time() {
    let (_cluster, address) = patient();
    let source = "redis.call('SET', KEYS[1], 1, 'PX', 1) local time = redis.call('TIME') \
                  local began = os.clock() while os.clock() < began + 0.02 do end \
                  return {redis.call('INCR', KEYS[1]), redis.call('PTTL', KEYS[1]), \
                          time[2] - redis.call('TIME')[2]}";
    let mut connection = connect(address).unwrap();
    assert_eq!(eval(source, &["counter"]).query(&mut connection), Ok((2, 1, 0)));
    let by_time = "local key = redis.call('TIME')[2] .. math.random(1e9) redis.call('SET', key, 1) \
                   return key";
    let key: String = eval(by_time, &[]).query(&mut connection).unwrap();
    assert_eq!(get(&mut connection, &key).unwrap(), "1");
}

#[test]
fn a_limit_applies_nothing_and_a_scripts_own_error_keeps_its_writes() {
    let (_cluster, address) = patient();
    let mut connection = connect(address).unwrap();
    for (rest, cause) in [
        ("pcall(string.rep, 'x', 1e9)", "more than 64 MiB"),
        ("redis.pcall('SET', KEYS[1], string.rep('x', 2e6))", "bytes"),
        ("for i = 1, 900 do redis.call('SETRANGE', i, 1e6, 'x') end", "more than 64 MiB"),
        ("for i = 1, 2000 do redis.call('GET', i) end", "1024 keys"),
        ("redis.call('PUBLISH', 'paid', 1)", "Unknown command called from script: 'PUBLISH'"),
        ("redis.call('GET', string.rep('k', 2000))", "1024"),
        ("loadstring('return 1')", "loadstring"),
    ] {
        for keys in [&["a"][..], &["a", "b"]] {
            let source = format!("redis.call('SET', KEYS[1], 'half') {rest}");
            let error = error(&mut connection, &eval(&source, keys));
            assert!(error.starts_with("NOTAPPLIED") && error.contains(cause), "{rest}: {error}");
            assert_eq!(get(&mut connection, "a"), None, "{rest}");
        }
    }
    let own = eval("redis.call('SET', KEYS[1], 'kept') error('mine')", &["a"]);
    assert!(error(&mut connection, &own).starts_with("ERR user_script:1: mine"));
    assert_eq!(get(&mut connection, "a").unwrap(), "kept");
}

#[test]
fn an_endless_script_applies_nothing_and_frees_its_keys() {
    let mut cluster = Fixture::start(1, |args| args.dev.gateways = Some(1));
    let mut connection = connect(cluster.manifest().gateways[0].address).unwrap();
    for keys in [&[][..], &["a"], &["a", "b"]] {
        let endless = eval("redis.call('SET', KEYS[1] or 'a', 1) while true do end", keys);
        let endless = if keys.is_empty() { eval("while true do end", keys) } else { endless };
        cluster.eventually("the script reaches its timeout", |_| {
            error(&mut connection, &endless).contains("NOTAPPLIED the script was still running")
        });
    }
    assert_eq!(cluster.client().snapshot(["a", "b"]).wait().unwrap(), [None, None]);
}

#[test]
fn undeclared_keys_keep_their_order_in_a_pipeline() {
    patient_in_both_modes(|mut connection| {
        let mut all = pipe();
        for _ in 0..30 {
            all.incr("n", 1).add_command(eval("return redis.call('INCR', 'n')", &[])).incr("n", 1);
        }
        assert_eq!(all.query(&mut connection), Ok(Vec::from_iter(1..=90)));

        // These transactions take turns, so a script that did not wait would pass most of them.
        let mut all = pipe();
        for turn in 1..=20 {
            all.mset(&[("n", turn), ("other", turn)]).ignore().incr("n", 0).ignore();
        }
        all.add_command(eval("return redis.call('INCR', 'n')", &[]));
        assert_eq!(all.query(&mut connection), Ok((21,)));
    });
}

#[test]
fn a_script_that_first_strays_in_a_pipeline_keeps_the_order_or_is_refused() {
    let (_cluster, address) = patient_gateway_of(Fixture::unordered(None));
    let mut connection = connect(address).unwrap();
    for (after, expected) in [("m", Some(2)), ("n", None)] {
        let source = format!("if ARGV[1] then return redis.call('INCR', 'n') end -- {after}");
        eval(&source, &["k"]).exec(&mut connection).unwrap();
        let mut all = pipe();
        all.ignore_errors().mset(&[("n", 1), ("other", 1)]);
        all.add_command(eval(&source, &["k"])).arg(1).get(after);
        let replies: Vec<Value> = all.query(&mut connection).unwrap();
        match (expected, &replies[1]) {
            (Some(sum), reply) => assert_eq!(*reply, Value::Int(sum)),
            (None, Value::ServerError(error)) => assert_eq!(error.code(), "NOTAPPLIED"),
            (None, _) => panic!("a later GET overtook the script: {replies:?}"),
        }
        assert_eq!(get(&mut connection, "n").unwrap(), expected.unwrap_or(1).to_string());
    }
}

#[test]
fn a_script_that_first_strays_in_an_ordered_pipeline_goes_in_its_turn() {
    let (_cluster, address) = patient();
    let mut connection = connect(address).unwrap();
    let source = "if ARGV[1] then return redis.call('INCR', 'n') end";
    eval(source, &["k"]).exec(&mut connection).unwrap();
    let mut all = pipe();
    all.mset(&[("n", 1), ("other", 1)]).ignore().add_command(eval(source, &["k"])).arg(1);
    assert_eq!(all.incr("n", 10).get("n").query(&mut connection), Ok((2, 12, 12)));
}

#[test]
fn a_merged_script_does_not_take_its_neighbours_key_for_its_own() {
    patient_in_both_modes(|mut connection| {
        let both = "redis.call('INCR', KEYS[1]) redis.call('APPEND', KEYS[2], '1')";
        eval(both, &["a", "warm"]).exec(&mut connection).unwrap();
        for round in 0..5 {
            let strays = format!(
                "redis.call('INCR', KEYS[1]) if ARGV[1] then redis.call('APPEND', ARGV[1], '3') end -- {round}"
            );
            eval(&strays, &["a"]).exec(&mut connection).unwrap();
            let (mut all, log) = (pipe(), format!("log{round}"));
            all.add_command(eval(both, &["a", &log])).append(&log, "2");
            all.add_command(eval(&strays, &["a"])).arg(&log).exec(&mut connection).unwrap();
            assert_eq!(get(&mut connection, &log).unwrap(), "123");
        }
    });
}

#[test]
fn a_script_in_a_transaction_sees_its_writes_and_obeys_its_watch() {
    let (_cluster, address) = patient();
    let [mut connection, mut other] = [(); 2].map(|()| connect(address).unwrap());
    let follow = eval("return redis.call('INCR', redis.call('GET', KEYS[1]))", &["name"]);
    for (is_disturbed, expected) in [(false, Some((1,))), (true, None)] {
        cmd("WATCH").arg("name").exec(&mut connection).unwrap();
        if is_disturbed {
            eval("redis.call('SET', KEYS[1], '')", &["name"]).exec(&mut other).unwrap();
        }
        let mut all = pipe();
        all.atomic().set("name", "target").ignore().add_command(follow.clone());
        assert_eq!(all.query(&mut connection), Ok(expected));
        assert_eq!(get(&mut connection, "target").unwrap(), "1");
    }
}

#[test]
fn a_script_that_only_reads_disturbs_no_watch() {
    let (cluster, address) = patient();
    let (client, mut connection) = (cluster.client(), connect(address).unwrap());
    let versions = || ["a", "b"].map(|key| client.watch(key).wait().unwrap());
    let before = versions();
    for _ in 0..2 {
        eval("return redis.call('MGET', unpack(KEYS))", &["a", "b"]).exec(&mut connection).unwrap();
        thread::sleep(Duration::from_millis(20));
    }
    assert_eq!(versions(), before);
}

#[test]
fn a_pipelines_scripts_on_one_key_share_their_writes_and_not_their_failures() {
    let (mut cluster, address) = patient();
    let mut connection = connect(address).unwrap();
    let source = "local n = redis.call('INCR', KEYS[1]) for i = 2, #KEYS do redis.call('INCR', KEYS[i]) end \
                  if ARGV[1] == '1' then redis.call('PUBLISH', 'news', n) end return n";
    eval(source, &["first"]).exec(&mut connection).unwrap();
    let mut received = || {
        let statuses = cluster.statuses(PATIENCE).into_values();
        statuses.map(|(_, status)| status.counters.writes).max().unwrap()
    };
    for (hot, width) in [("alone", 1), ("merchant", 2)] {
        let before = received();
        let mut all = pipe();
        for number in 0..400 {
            let keys = [hot, &format!("payer{}", number % 7)];
            all.add_command(eval(source, &keys[..width])).arg(u8::from(number == 200));
        }
        let mut replies: Vec<Value> = all.ignore_errors().query(&mut connection).unwrap();
        assert!(matches!(replies.remove(200), Value::ServerError(it) if it.code() == "NOTAPPLIED"));
        assert_eq!(replies, Vec::from_iter((1..400).map(Value::Int)));
        let writes = received() - before;
        assert!(writes < 200 * width as u64, "the scripts on {hot} made {writes} writes");
    }
}

#[test]
fn a_settle_through_another_gateway_ends_a_script_that_is_running() {
    let mut cluster = Fixture::start(1, |args| args.dev.gateways = Some(2));
    let [mut open, mut other] =
        [0, 1].map(|index| connect(cluster.manifest().gateways[index].address).unwrap());
    let slow = "local began = os.clock() while os.clock() < began + 0.6 do end \
                for _, key in ipairs(KEYS) do redis.call('INCR', key) end";
    for keys in [&["a"][..], &["b", "c"]] {
        cluster.eventually("the settle overtakes the script", |_| {
            let both = pipe().ping().add_command(eval(slow, keys)).get_packed_pipeline();
            open.send_packed_command(&both).unwrap();
            open.recv_response().unwrap();
            thread::sleep(Duration::from_millis(200));
            _ = cmd("SETTLE").arg(keys[0]).exec(&mut other);
            format!("{:?}", open.recv_response()).contains("another connection has settled")
        });
    }
}
