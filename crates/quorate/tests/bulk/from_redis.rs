//! `import --from`, against the valkey-server on the PATH.

#[path = "from_redis/servers.rs"]
mod servers;

use std::net::TcpListener;
use std::process::{Child, Stdio};
use std::sync::{Arc, Mutex};
use std::thread::sleep;
use std::time::Duration;

use quorate_client::collections::Data;
use quorate_member::{Event, Machine};
use quorate_protocol::time::Now;
use quorate_protocol::wire::Request;
use quorate_replica::Replica;
use redis::{Connection, cmd, pipe};

use super::cluster::{Meddled, Meddler};
use super::*;

const PASSWORD: &str = "hunter2";
const AS_BEFORE_REDIS_7: &str = "--rename-command PEXPIRETIME other";

struct Valkey {
    process: Child,
    url: String,
    connection: Connection,
}

impl Valkey {
    fn start(here: &Path, options: &str) -> Self {
        Self::start_with_clock(here, options, None)
    }

    fn start_with_clock(here: &Path, options: &str, shift: Option<&str>) -> Self {
        let here = &tempfile::tempdir_in(here).unwrap().keep();
        let socket = here.join("valkey");
        let mut command = Command::new("valkey-server");
        command.args(["--port", "0", "--save", "", "--requirepass", PASSWORD, "--unixsocket"]);
        command.arg(&socket).args(options.split_terminator(' ')).current_dir(here);
        if let Some(shift) = shift {
            shift_clock(&mut command, shift);
        }
        let mut process = command.stdout(Stdio::null()).spawn().expect("it needs valkey-server");
        let url = format!("redis+unix://{}?db=0", socket.display());
        let client = redis::Client::open(format!("{url}&pass={PASSWORD}")).unwrap();
        loop {
            assert_eq!(process.try_wait().unwrap(), None);
            match client.get_connection() {
                Ok(connection) => return Self { process, url, connection },
                Err(_) => sleep(Duration::from_millis(10)),
            }
        }
    }

    /// Runs commands, which `|` separates.
    fn run(&mut self, commands: &str) {
        for words in commands.split('|').map(|command| Vec::from_iter(command.split(' '))) {
            cmd(words[0]).arg(&words[1..]).exec(&mut self.connection).unwrap();
        }
    }

    fn field(&mut self, name: &str) -> String {
        let info: redis::InfoDict = cmd("INFO").query(&mut self.connection).unwrap();
        info.get(name).unwrap_or_default()
    }

    fn import(&self, cluster: &TestCluster, options: &str) -> Output {
        let arguments = format!("import --from {}{options}", self.url);
        let mut command = command(cluster, cluster.dir.path(), &arguments);
        command.env("REDISCLI_AUTH", PASSWORD).output().unwrap()
    }
}

impl Drop for Valkey {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}

fn free_port() -> u16 {
    TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port()
}

fn held(cluster: &TestCluster, name: impl AsRef<[u8]>) -> Option<(Data, Option<u64>)> {
    let content = cluster.client().get_whole(name).wait().unwrap().0?;
    Some((Data::decode(content.kind, content.bytes).unwrap(), content.deadline))
}

#[test]
fn it_copies_every_kind_with_its_deadline_and_can_be_run_again() {
    let cluster = TestCluster::start(1);
    let mut source = Valkey::start(cluster.dir.path(), "");
    source.run(
        "HSET h a 1|RPUSH l 2 1 2|SADD s x|ZADD z 0.1 m -inf n|PEXPIREAT l 9000000000000|\
         SELECT 3|SET elsewhere 1|SELECT 0",
    );
    let mut fill = pipe();
    (0..2500).for_each(|number| _ = fill.set(number, number));
    fill.set(b"\xff\0", b"\xfe").set("", "").exec(&mut source.connection).unwrap();

    for _ in 0..2 {
        let said = succeeds(source.import(&cluster, ""));
        assert!(said.contains("Imported 2506 keys") && said.contains("not copied: 3."), "{said}");
    }
    let expected: [(&[u8], _, _); 7] = [
        (b"h", Data::Hash(vec![("a".into(), "1".into())]), None),
        (b"l", Data::List(vec!["2".into(), "1".into(), "2".into()]), Some(9_000_000_000_000_000)),
        (b"s", Data::Set(vec!["x".into()]), None),
        (b"z", Data::SortedSet(vec![("n".into(), f64::NEG_INFINITY), ("m".into(), 0.1)]), None),
        (b"\xff\0", Data::String(vec![0xfe]), None),
        (b"", Data::String(vec![]), None),
        (b"2499", Data::String("2499".into()), None),
    ];
    for (name, data, deadline) in expected {
        assert_eq!(held(&cluster, name), Some((data, deadline)));
    }
    assert_eq!(succeeds(quorate(&cluster, cluster.dir.path(), "list")).lines().count(), 2506);

    source.run("SET 7 newer");
    fails(source.import(&cluster, ""), "other values for 1 key; pass --overwrite");
    succeeds(source.import(&cluster, " --overwrite"));
    assert_eq!(held(&cluster, "7"), Some((Data::String("newer".into()), None)));
}

#[test]
fn it_copies_a_list_that_fits_no_record() {
    let cluster = TestCluster::start(1);
    let mut source = Valkey::start(cluster.dir.path(), "");
    let elements = Vec::from_iter((0..100_000).map(|number| format!("{number:020}").into_bytes()));
    cmd("RPUSH").arg("long").arg(&elements).exec(&mut source.connection).unwrap();
    succeeds(source.import(&cluster, ""));
    assert!(held(&cluster, "long") == Some((Data::List(elements), None)));
}

#[test]
fn it_never_holds_all_of_a_long_list() {
    let cluster = TestCluster::start(1);
    let mut source = Valkey::start(cluster.dir.path(), "");
    let mut push = cmd("EVAL");
    push.arg("for n = 1, 10000 do redis.call('RPUSH', 'k', n, unpack(ARGV)) end").arg(0);
    push.arg(&["a"; 999][..]).exec(&mut source.connection).unwrap();
    let (here, import) =
        (cluster.dir.path(), format!("import --from {}&pass={PASSWORD}", source.url));
    long_lists::succeeds_in_little_memory(&cluster, here, &import);
    let runs = Vec::from_iter((1..=10_000).map(|n| format!(r#""{n}"{}"#, r#","a""#.repeat(999))));
    let expected = format!("{{\"found\":true,\"list\":[{}]}}\n", runs.join(","));
    assert!(succeeds(quorate(&cluster, here, "get k --json")) == expected);
}

#[test]
fn it_reads_a_source_that_is_full() {
    let cluster = TestCluster::start(1);
    let mut source = Valkey::start(cluster.dir.path(), "");
    source.run("SET k v PXAT 9000000000000|CONFIG SET maxmemory 1");
    succeeds(source.import(&cluster, ""));
    assert!(matches!(held(&cluster, "k"), Some((Data::String(value), Some(_))) if value == b"v"));
}

#[test]
fn it_never_makes_the_source_evict_a_key() {
    let cases = [
        ("volatile-lru", "CONFIG SET maxmemory-policy noeviction"),
        ("allkeys-random", "CONFIG SET maxmemory 0"),
    ];
    for (policy, remedy) in cases {
        let cluster = TestCluster::start(1);
        let mut source = Valkey::start(cluster.dir.path(), &format!("--maxmemory-policy {policy}"));
        let value = "v".repeat(10_000);
        (0..1000).for_each(|key| source.run(&format!("SET {key} {value} EX 9000")));
        let info: redis::InfoDict = cmd("INFO").query(&mut source.connection).unwrap();
        let limit = info.get::<usize>("used_memory").unwrap() + (2 << 20);
        source.run(&format!("CONFIG SET maxmemory {limit}"));
        let size = |it: &mut Valkey| cmd("DBSIZE").query::<usize>(&mut it.connection).unwrap();

        let output = source.import(&cluster, "");
        assert_eq!(size(&mut source), 1000);
        fails(output, remedy);
        source.run(remedy);
        succeeds(source.import(&cluster, ""));
        assert_eq!(size(&mut source), 1000);
        assert!((0..1000).all(|key| held(&cluster, key.to_string()).is_some()));
    }
}

/// Has the source run commands when the first lookup comes, and so after the import has read from it.
struct Disturbs(Arc<Mutex<(Valkey, Option<&'static str>)>>);

impl Meddler for Disturbs {
    fn handle(&mut self, replica: &mut Replica, now: Now, event: Event) {
        if matches!(event, Event::Request(_, Request::Lookup { .. })) {
            let (source, commands) = &mut *self.0.lock().unwrap();
            commands.take().into_iter().for_each(|it| source.run(it));
        }
        replica.handle(now, event);
    }

    fn poll(&mut self, replica: &mut Replica, now: Now, outputs: &mut Vec<quorate_member::Output>) {
        replica.poll(now, outputs);
    }
}

fn import_around(cluster: &mut TestCluster, source: Valkey, commands: &'static str) -> Output {
    let import = format!("import --from {}&pass={PASSWORD}", source.url);
    let shared = Arc::new(Mutex::new((source, Some(commands))));
    for server in &mut cluster.servers {
        let shared = shared.clone();
        server.start(move |replica| Meddled(replica, Disturbs(shared.clone())));
    }
    quorate(cluster, cluster.dir.path(), &import)
}

#[test]
fn it_fails_if_the_source_is_written_meanwhile() {
    let changes = ["DEL a", "DEL later", "INCR a", "SET new 1", "XADD new * a 1", "PERSIST later"]
        .map(|it| (it, true));
    let others = ["SELECT 1|SET a 2", "DEBUG SLEEP 2"].map(|it| (it, false));
    for (commands, is_torn) in changes.into_iter().chain(others) {
        let mut cluster = TestCluster::start(1);
        let mut source = Valkey::start(cluster.dir.path(), "--enable-debug-command yes");
        source.run("SET a 1|SET later 1 EX 9000|SET soon 1 EX 2");
        let output = import_around(&mut cluster, source, commands);
        if is_torn { fails(output, "was written meanwhile") } else { drop(succeeds(output)) }
    }
}

#[test]
fn it_fails_if_a_source_that_tells_no_deadlines_changes_one_meanwhile() {
    for (commands, is_torn) in [("PEXPIREAT later 9000000000001", true), ("DEBUG SLEEP 3", false)] {
        let mut cluster = TestCluster::start(1);
        let options = format!("--enable-debug-command yes {AS_BEFORE_REDIS_7}");
        let mut source = Valkey::start(cluster.dir.path(), &options);
        source.run("SET later 1 PXAT 9000000000000");
        let output = import_around(&mut cluster, source, commands);
        if is_torn { fails(output, "was written meanwhile") } else { drop(succeeds(output)) }
    }
}

#[test]
fn it_fails_if_a_hashs_field_gets_a_deadline_meanwhile() {
    let mut cluster = TestCluster::start(1);
    let mut source = Valkey::start(cluster.dir.path(), "");
    source.run("HSET h a 1 b 2");
    let output = import_around(&mut cluster, source, "HEXPIRE h 999 FIELDS 1 b");
    fails(output, "was written meanwhile");
}

#[test]
fn it_stops_if_the_source_is_set_to_evict_meanwhile() {
    let mut cluster = TestCluster::start(1);
    let mut source = Valkey::start(cluster.dir.path(), "--maxmemory-policy allkeys-lru");
    source.run("SET a 1");
    fails(import_around(&mut cluster, source, "CONFIG SET maxmemory 1gb"), "it evicts keys");
}

#[test]
fn it_names_each_key_that_it_skips_copies_the_rest_and_fails() {
    let cluster = TestCluster::start(1);
    let mut source = Valkey::start(cluster.dir.path(), "");
    let long = "k".repeat(MAX_NAME + 1);
    source.run(&format!(
        "XADD stream * a 1|HSET fields a 1 b 2|HEXPIRE fields 999 FIELDS 1 b|HSET fine a 1|\
         SETRANGE large {MAX_VALUE} x|SETRANGE huge 200000000 x|SET {long} 1|\
         SET distant 1 PXAT 9000000000000000000"
    ));
    let output = source.import(&cluster, "");
    let listed = String::from_utf8(output.stdout.clone()).unwrap();
    let mut names = Vec::from_iter(listed.lines().map(|line| line.split_once('\t').unwrap().0));
    names.sort();
    assert_eq!(names, ["fields", "huge", &long, "large", "stream"]);
    fails(output, "skipped 5 keys");
    assert!(held(&cluster, "fine").is_some() && held(&cluster, "distant").is_some());
}

#[test]
fn a_source_that_tells_no_deadlines_gives_them_exactly() {
    let cluster = TestCluster::start(1);
    let mut source = Valkey::start(cluster.dir.path(), AS_BEFORE_REDIS_7);
    source.run("SET lasting 1");
    (0..3000).for_each(|key| source.run(&format!("SET {key} 1 PXAT 9000000000000")));
    (0..2).for_each(|_| drop(succeeds(source.import(&cluster, ""))));
    assert_eq!(held(&cluster, "lasting").unwrap().1, None);
    assert_eq!(held(&cluster, "7").unwrap().1, Some(9_000_000_000_000_000));
}

#[test]
fn a_source_whose_clock_is_wrong_gives_lifetimes() {
    for (shift, options) in [("-1d", ""), ("+1d", AS_BEFORE_REDIS_7)] {
        let cluster = TestCluster::start(1);
        let mut source = Valkey::start_with_clock(cluster.dir.path(), options, Some(shift));
        let earliest = Now::read().wall + 9_000_000_000 - 1000;
        source.run("SET session 1 EX 9000");
        succeeds(source.import(&cluster, ""));
        let deadline = held(&cluster, "session").unwrap().1.unwrap();
        assert!((earliest..Now::read().wall + 9_002_000_000).contains(&deadline), "{shift}");
    }
}

#[test]
fn it_copies_a_collection_whose_size_the_source_overrates() {
    let cluster = TestCluster::start(1);
    let mut source = Valkey::start(cluster.dir.path(), "");
    let jobs = Vec::from_iter((1..8000).map(|number| format!("{number} job{number}")));
    source.run(&format!("ZADD due 0 {} {}", "x".repeat(100_000), jobs.join(" ")));
    let usage: usize = cmd("MEMORY").arg("USAGE").arg("due").query(&mut source.connection).unwrap();
    assert!(usage > 128 << 20, "its estimate is too good for this test");
    succeeds(source.import(&cluster, ""));
    assert!(matches!(held(&cluster, "due"), Some((Data::SortedSet(all), _)) if all.len() == 8000));
}

#[test]
fn a_part_of_a_cluster_is_refused_and_no_error_shows_a_password() {
    let cluster = TestCluster::start(1);
    let here = cluster.dir.path();
    let port = free_port();
    let options = format!("--cluster-enabled yes --bind 127.0.0.1 --cluster-port {port}");
    let source = Valkey::start(here, &options);
    fails(source.import(&cluster, ""), "part of a Redis Cluster");
    for url in [format!("{}&pass=secret", source.url), "http://:secret@localhost".into()] {
        let output = quorate(&cluster, here, &format!("import --from {url}"));
        assert!(!String::from_utf8_lossy(&output.stderr).contains("secret"));
        fails(output, "can't read from Redis");
    }
}

#[test]
fn it_counts_no_lifetime_from_a_wrong_clock() {
    let cluster = TestCluster::start(1);
    let mut source = Valkey::start(cluster.dir.path(), "");
    source.run("SET session v EX 500");
    let slow = format!(
        "REDISCLI_AUTH={PASSWORD} LD_PRELOAD='/usr/$LIB/faketime/libfaketimeMT.so.1' \
         FAKETIME=-600 DONT_FAKE_MONOTONIC=1"
    );
    let script = format!(r#"{slow} "$0" import --from '{}'"#, source.url);
    fails(pipes::shell(&cluster, &script), "clock");
}
