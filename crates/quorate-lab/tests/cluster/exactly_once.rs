//! Scripts and commands on collections take effect exactly once through two gateways, while a replica
//! lies, and gateways and replicas are killed or stalled.
//!
//! No call is idempotent or sent twice. Each appends a name of its own to a list, and is told its place.
//! The names are so long that the lists keep spilling into pages.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::thread;
use std::time::Duration;

use quorate_client::{Change, Kind};
use quorate_lab::cluster::Rig;
use redis::{Cmd, Connection, RedisResult, Value, cmd, pipe};

use crate::fixture::{Fixture, PATIENCE, names};
use crate::scripts::{connect, eval};

const CALLERS: usize = 12;
const PUSH: &str = "return redis.call('RPUSH', KEYS[1], ARGV[1])";
const PAY: &str = "redis.call('HINCRBY', KEYS[2], 'balance', -1) \
                   redis.call('ZINCRBY', KEYS[3], 1, 'balance')";
/// Each is the name of a list, and a way to append to it.
const KINDS: [&str; 6] = ["plain", "one-key", "payment", "undeclared", "slow", "multi"];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Outcome {
    At(usize),
    NotApplied,
    Unknown,
}

#[derive(Default)]
struct History {
    calls: Mutex<Vec<(usize, String, Outcome)>>,
    /// How many calls of each kind have succeeded through each gateway.
    successes: [[AtomicUsize; KINDS.len()]; 2],
    is_over: AtomicBool,
}

/// Ends the callers, also when the test panics.
struct Stop<'a>(&'a History);

impl Drop for Stop<'_> {
    fn drop(&mut self) {
        self.0.is_over.store(true, Ordering::Relaxed);
    }
}

fn append(kind: &str, name: &str, connection: &mut Connection) -> RedisResult<usize> {
    let mut command = match kind {
        "plain" => cmd("RPUSH").arg(kind).clone(),
        "multi" => {
            let mut all = pipe();
            all.atomic()
                .rpush(kind, name)
                .rename(kind, "away")
                .rename("away", kind)
                .ignore_errors();
            return all.query(connection).map(|(length, (), ())| length);
        }
        "one-key" => eval(PUSH, &[kind]),
        "payment" => eval(&format!("{PAY} {PUSH}"), &[kind, "payer", "merchant"]),
        "undeclared" => eval("return redis.call('RPUSH', 'undeclared', ARGV[1])", &[]),
        _ => eval(&format!("for i = 1, 3e4 do end {PUSH}"), &[kind]),
    };
    command.arg(name).query(connection)
}

fn call(history: &History, caller: usize, address: SocketAddr) {
    let mut connection = None::<Connection>;
    for number in (0..).take_while(|_| !history.is_over.load(Ordering::Relaxed)) {
        thread::sleep(Duration::from_millis(10));
        let Some(mut open) = connection.take().or_else(|| connect(address).ok()) else { continue };
        let (kind, name) = ((caller / 2 + number) % KINDS.len(), format!("{caller}.{number:<500}"));
        let reply = append(KINDS[kind], &name, &mut open);
        let outcome = match reply.as_ref().map_err(|error| (error.code(), error)) {
            Ok(&length) => Outcome::At(length),
            Err((Some("NOTAPPLIED"), _)) => Outcome::NotApplied,
            Err((Some("UNKNOWN") | None, _)) => Outcome::Unknown,
            Err((_, error)) => panic!("{error}"),
        };
        history.successes[caller % 2][kind].fetch_add(reply.is_ok().into(), Ordering::Relaxed);
        history.calls.lock().unwrap().push((kind, name, outcome));
        connection = Some(open).filter(|_| reply.err().is_none_or(|error| error.code().is_some()));
    }
}

/// Why a list can't be the result of these calls, if it can't.
fn check<'a>(
    list: &[String],
    calls: impl Iterator<Item = (&'a str, Outcome)>,
) -> Result<(), String> {
    let mut places = BTreeMap::new();
    for (name, place) in list.iter().zip(1..) {
        places.insert(name.as_str(), place).map_or(Ok(()), |_| Err(format!("{name} is twice")))?;
    }
    for (name, outcome) in calls {
        let found = places.remove(name).map_or(Outcome::NotApplied, Outcome::At);
        if outcome != Outcome::Unknown && outcome != found {
            return Err(format!("{name} was told {outcome:?}, and is {found:?}"));
        }
    }
    places.pop_first().map_or(Ok(()), |(name, _)| Err(format!("nobody sent {name}")))
}

#[test]
fn the_checker_rejects_each_bad_history() {
    let calls = [("a", Outcome::At(1)), ("b", Outcome::NotApplied), ("c", Outcome::Unknown)];
    let passes = |list: &str| {
        check(&Vec::from_iter(list.chars().map(String::from)), calls.into_iter()).is_ok()
    };
    assert!(passes("a") && passes("ac"));
    assert!(!["", "ca", "ab", "acc", "ad"].into_iter().any(passes));
}

#[test]
fn scripts_and_collections_take_effect_exactly_once() {
    let mut cluster = Fixture::start(2, |args| {
        (args.dev.gateways, args.dev.groups) = (Some(2), Some(2));
        (args.liars, args.attack) = (1, Some("mixed".into()));
    });
    let addresses = Vec::from_iter(cluster.manifest().gateways.iter().map(|it| it.address));
    let history = &History::default();
    let await_successes = |cluster: &mut Fixture, gateways: &[usize]| {
        let counts = || gateways.iter().flat_map(|&it| &history.successes[it]);
        counts().for_each(|count| count.store(0, Ordering::Relaxed));
        let has_five = |count: &AtomicUsize| count.load(Ordering::Relaxed) >= 5;
        cluster.eventually("every kind of call succeeds", |_| counts().all(has_five));
    };
    thread::scope(|scope| {
        let _stop = Stop(history);
        for (caller, &address) in addresses.iter().cycle().take(CALLERS).enumerate() {
            scope.spawn(move || call(history, caller, address));
        }
        for round in 0..4 {
            await_successes(&mut cluster, &[0, 1]);
            let honest = names(&cluster.honest_nodes());
            let victims = [Rig::gateway_name(round % 2), honest[5 * round % honest.len()].clone()];
            cluster.kill(&victims).unwrap();
            await_successes(&mut cluster, &[1 - round % 2]);
            victims.iter().for_each(|name| cluster.revive(name).unwrap());
            cluster.wait_until_voting(PATIENCE).unwrap();
            await_successes(&mut cluster, &[0, 1]);

            // Writes that are under way end as unknown, and can still take effect afterwards.
            honest.iter().for_each(|name| cluster.set_paused(name, true).unwrap());
            thread::sleep(Duration::from_secs(2));
            honest.iter().for_each(|name| cluster.set_paused(name, false).unwrap());
        }
        await_successes(&mut cluster, &[0, 1]);
    });

    let mut read = pipe();
    read.atomic().hget("payer", "balance").zscore("merchant", "balance");
    KINDS.iter().for_each(|kind| _ = read.lrange(kind, 0, -1));
    let mut found = None::<(i64, i64, Vec<String>, _, _, _, _, _)>;
    cluster.eventually("the result is read", |_| {
        found = connect(addresses[0]).and_then(|mut it| read.query(&mut it)).ok();
        found.is_some()
    });
    let (payer, merchant, plain, one_key, payments, undeclared, slow, multi) = found.unwrap();
    let (lists, calls) =
        ([plain, one_key, payments, undeclared, slow, multi], history.calls.lock().unwrap());
    assert_eq!([-payer, merchant], [lists[2].len() as i64; 2]);
    for (at, list) in lists.iter().enumerate() {
        let own = calls.iter().filter(|(kind, ..)| *kind == at);
        check(list, own.map(|(_, name, outcome)| (name.as_str(), *outcome))).expect(KINDS[at]);
    }
    let unknown = calls.iter().filter(|(.., outcome)| *outcome == Outcome::Unknown).count();
    println!("{} calls, of which {unknown} had an unknown outcome", calls.len());
    assert!(unknown > 0 && cluster.lies().values().any(|lies| *lies > 0));

    let hidden_keys = |cluster: &Fixture| {
        let mut scan = cluster.client().scan().with_hidden_keys();
        let entries = std::iter::from_fn(|| scan.wait_next()).flatten();
        entries.filter(|entry| entry.kind == Kind::Hidden).count()
    };
    assert!(hidden_keys(&cluster) > 5 * KINDS.len());
    let ask = |command: &Cmd| connect(addresses[1]).and_then(|mut it| command.query(&mut it));
    cluster
        .eventually("only the users' keys count", |_| ask(&cmd("DBSIZE")) == Ok(KINDS.len() + 2));
    cluster.eventually("the lists are deleted", |_| ask(cmd("DEL").arg(&KINDS)).is_ok());
    cluster.eventually("the gateways free every page and anchor", |it| hidden_keys(it) == 1);
}

/// Sends a command for each of many new keys, and stalls the replicas meanwhile. Gives each key with the
/// code of its error.
fn stall_under_way(
    cluster: &Fixture,
    connection: &mut Connection,
    command: impl Fn(&str) -> Cmd,
) -> Vec<(String, Option<String>)> {
    let batch: u64 = rand::random();
    let keys = Vec::from_iter((0..200).map(|number| format!("{batch}.{number}")));
    let replicas = names(&cluster.nodes());
    for key in &keys {
        connection.send_packed_command(&command(key).get_packed_command()).unwrap();
        thread::sleep(Duration::from_micros(100));
    }
    replicas.iter().for_each(|name| cluster.set_paused(name, true).unwrap());
    let codes = keys.into_iter().map(|key| (key, next_code(connection))).collect();
    replicas.iter().for_each(|name| cluster.set_paused(name, false).unwrap());
    codes
}

#[test]
fn a_script_of_unknown_outcome_is_called_so_and_never_run_again() {
    let mut cluster = Fixture::start(1, |args| (args.rtt, args.dev.gateways) = (Some(4), Some(1)));
    let increment = |key: &str| eval("return redis.call('INCR', KEYS[1])", &[key]);
    // One wave is in flight, and only about one stall in four meets it as it commits.
    let has_happened = (0..60).any(|_| {
        cluster.tend().unwrap();
        let (client, mut is_seen) = (cluster.client(), false);
        // The last one's pipeline has failed, so it takes no more writes.
        let mut connection = connect(cluster.manifest().gateways[0].address).unwrap();
        _ = increment("first").exec(&mut connection);
        let codes = stall_under_way(&cluster, &mut connection, increment);
        let settles = Vec::from_iter(codes.iter().map(|(key, _)| client.settle(key)));
        for ((_, code), settle) in codes.iter().zip(settles) {
            match (code.as_deref(), settle.wait().unwrap().as_deref()) {
                (None, Some(b"1")) | (Some("NOTAPPLIED" | "UNKNOWN"), None) => {}
                (Some("UNKNOWN"), Some(b"1")) => is_seen = true,
                other => panic!("{other:?}"),
            }
        }
        is_seen
    });
    assert!(has_happened, "no script took effect after its reply");
}

#[test]
fn a_script_that_changes_nothing_still_ends_its_connections_unknown_write() {
    settles_once(|key, it| eval("return redis.call('GET', KEYS[1])", &[key]).exec(it));
}

#[test]
fn an_exec_that_changes_nothing_still_ends_its_connections_unknown_write() {
    settles_once(|key, it| pipe().atomic().cmd("COPY").arg("absent").arg(key).exec(it));
}

#[test]
fn a_script_ends_an_unknown_write_of_a_key_that_it_has_not_declared() {
    let source = "return redis.call('GET', ARGV[1])";
    settles_once(|key, it| eval(source, &[]).arg(key).exec(it));
}

#[test]
fn a_scripts_unknown_write_of_an_undeclared_key_fences_its_pipeline() {
    let mut cluster = Fixture::unordered(Some(4));
    let address = cluster.manifest().gateways[0].address;
    cluster.eventually("a script ends as unknown", |cluster| {
        let replicas = names(&cluster.nodes());
        let send = |_| {
            let (mut connection, key) = (connect(address).unwrap(), rand::random::<u64>());
            let script = eval("return redis.call('INCR', ARGV[1])", &[]).arg(key).clone();
            let both = pipe().add_command(script).get(key).get_packed_pipeline();
            connection.send_packed_command(&both).unwrap();
            connection
        };
        let connections = Vec::from_iter((0..200).map(send));
        replicas.iter().for_each(|name| cluster.set_paused(name, true).unwrap());
        let codes = connections.into_iter().map(|mut it| [next_code(&mut it), next_code(&mut it)]);
        let unknown = Vec::from_iter(codes.filter(|[it, _]| it.as_deref() == Some("UNKNOWN")));
        replicas.iter().for_each(|name| cluster.set_paused(name, false).unwrap());
        assert!(unknown.iter().all(|[_, get]| get.as_deref() == Some("FENCED")), "{unknown:?}");
        !unknown.is_empty()
    });
}

/// The code of the next reply, if that is an error. A refusal behind an unknown write has one of its own.
fn next_code(connection: &mut Connection) -> Option<String> {
    let Value::ServerError(error) = connection.recv_response().unwrap() else { return None };
    let is_fenced =
        error.details().is_some_and(|it| it.starts_with("an earlier write to this key"));
    Some(if is_fenced { "FENCED" } else { error.code() }.to_owned())
}

fn increment(key: &str) -> Cmd {
    cmd("INCR").arg(key).clone()
}

/// After an unknown write in an unordered pipeline, the first such `request` settles its key, and no other writes it.
fn settles_once(request: impl Fn(&str, &mut Connection) -> RedisResult<()>) {
    let mut cluster = Fixture::unordered(Some(4));
    let mut connection = connect(cluster.manifest().gateways[0].address).unwrap();
    cluster.eventually("the request follows an unknown write", |cluster| {
        let (client, mut is_seen) = (cluster.client(), false);
        let codes = stall_under_way(cluster, &mut connection, increment);
        for (key, _) in codes.iter().filter(|(_, code)| code.as_deref() == Some("UNKNOWN")) {
            let version = || client.get_versioned(key).wait().unwrap().version;
            let write = || {
                let set = |_: Option<&[u8]>| Change::Set(rand::random::<u32>().to_string().into());
                client.update(key, set).wait().unwrap().certificate.unwrap()
            };
            // A write names its parent, which shows whether another came in between.
            let mut writes = || {
                let (first, before) = (write(), version());
                request(key, &mut connection).ok()?;
                assert_eq!(version(), before, "a WATCH would fail");
                Some(
                    write().subject().header.trail[0]
                        != first.subject().rank(&first.key).fingerprint,
                )
            };
            if let Some(has_settled) = writes() {
                assert!(has_settled);
                // A get too may write a key, if it finds the replicas apart.
                is_seen |= writes() == Some(false);
            }
        }
        is_seen
    });
}
