//! One connection's slow commands keep no other's waiting.

use std::io::BufRead;
use std::slice::from_mut;
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};

use super::{Gateway, Peer, patient_gateway};
use crate::harness::{Dev, eventually};

#[test]
fn others_are_served_throughout_a_slow_pipeline_or_transaction() {
    let dev = Dev::start("--gateways 0");
    let gateway = patient_gateway(&dev, "gateway", "");
    let [mut busy, mut other] = connect(&gateway);
    busy.send_words(&format!("HSET h {} 1", "a".repeat(1_000_000)));
    assert_eq!(busy.reply(), ":1");
    let scan = format!("HSCAN h 0 MATCH *{}b\n", "a".repeat(40));
    for commands in [
        scan.repeat(300),
        format!("HINCRBY h n 1\n{scan}").repeat(300),
        format!("MULTI\n{scan}EXEC\n").repeat(100),
        format!("MULTI\n{}EXEC\n", scan.repeat(200)),
    ] {
        assert_served_beside(&mut other, from_mut(&mut busy), &commands);
    }
}

fn connect<const N: usize>(gateway: &Gateway) -> [Peer; N] {
    [(); N].map(|()| Peer::connect(gateway.address))
}

/// Fails if one get waits for most of the time that the peers take to be answered up to their `PING`s.
fn assert_served_beside(other: &mut Peer, busy: &mut [Peer], commands: &str) {
    let (began, mut longest) = (Instant::now(), Duration::ZERO);
    thread::scope(|scope| {
        let work = scope.spawn(|| {
            busy.iter_mut().for_each(|peer| peer.send(&format!("{commands}PING")));
            for peer in busy {
                let replies = std::iter::repeat_with(|| peer.reply());
                for reply in replies.take_while(|reply| reply != "+PONG") {
                    assert!(!reply.is_empty() && !reply.starts_with('-'), "{reply}");
                }
            }
        });
        while !work.is_finished() {
            let asked = Instant::now();
            assert_eq!(other.ask("GET other"), "$-1");
            longest = longest.max(asked.elapsed());
        }
    });
    assert!(longest < began.elapsed() * 3 / 4, "{longest:?} in {commands:.30}");
}

#[test]
fn others_are_served_throughout_commands_that_cost_more_than_their_keys_size() {
    let dev = Dev::start("--gateways 0");
    let gateway = patient_gateway(&dev, "gateway", "");
    let mut peer = Peer::connect(gateway.address);
    for part in 1..=5 {
        peer.send_words(&format!("RPUSH jobs{}", " job".repeat(10_000)));
        assert_eq!(peer.reply(), format!(":{part}0000"));
    }
    assert_eq!(peer.ask(&format!("SET text {}", "a".repeat(1000))), "+OK");
    for commands in [
        "LPOS jobs none\n".repeat(600),
        "LREM jobs 1 none\n".repeat(600),
        format!("MULTI\n{}EXEC\n", "LCS text text LEN\n".repeat(100)),
    ] {
        let [busy, mut other] = connect(&gateway);
        assert_served_beside(&mut other, &mut [busy], &commands);
    }
}

#[test]
fn others_are_served_throughout_the_slow_reads_of_many_connections() {
    let dev = Dev::start("--gateways 0");
    let gateway = patient_gateway(&dev, "gateway", "--threads 1");
    let mut peer = Peer::connect(gateway.address);
    peer.send_words(&format!("HSET h {} 1", "a".repeat(100_000)));
    assert_eq!(peer.reply(), ":1");
    let scans = format!("HSCAN h 0 MATCH *{}b\n", "a".repeat(300)).repeat(30);
    assert_served_beside(&mut peer, &mut connect::<50>(&gateway), &scans);
}

#[test]
fn cheap_reads_of_a_large_hash_keep_up_beside_pipelines() {
    let dev = Dev::start("--gateways 0");
    let gateway = patient_gateway(&dev, "gateway", "--threads 1");
    let mut readers = connect::<200>(&gateway);
    for (key, bytes) in [("narrow", 30_000), ("wide", 40_000)] {
        readers[0].send_words(&format!("HSET {key} n 1 text {}", "a".repeat(bytes)));
        assert_eq!(readers[0].reply(), ":2");
    }
    let busy = connect::<20>(&gateway);
    let reads = thread::spawn(move || {
        let mut read = |key| {
            let began = Instant::now();
            readers.iter_mut().for_each(|peer| peer.send(&format!("HGET {key} n")));
            readers.iter_mut().for_each(|peer| assert_eq!(peer.reply(), "1"));
            began.elapsed()
        };
        [(); 7].map(|()| (read("narrow"), read("wide")))
    });
    repeat_until(busy, ("GET other", 2000), || reads.is_finished());
    let times = reads.join().unwrap();
    let slow = times.iter().filter(|(narrow, wide)| *wide > 5 * *narrow);
    assert!(slow.count() < 5, "{times:?}");
}

/// Has each peer send pipelines of one command, whose reply is one line.
fn repeat_until<const N: usize>(
    peers: [Peer; N],
    (command, depth): (&str, usize),
    is_over: impl Fn() -> bool + Sync,
) {
    let (pipeline, is_over) = (&vec![command; depth].join("\n"), &is_over);
    thread::scope(|scope| {
        for mut peer in peers {
            scope.spawn(move || {
                while !is_over() {
                    peer.send(pipeline);
                    (0..depth).for_each(|_| assert_ne!(peer.reply(), ""));
                }
            });
        }
    });
}

#[test]
fn a_cheap_script_on_a_large_hash_stays_an_update_beside_slow_commands() {
    let dev = Dev::start("--gateways 0");
    let gateway = patient_gateway(&dev, "gateway", "--threads 1");
    let mut callers = connect::<20>(&gateway);
    let members = String::from_iter((0..15_000).map(|member| format!(" {member}")));
    let hash = format!("HSET h text {}", "a".repeat(400_000));
    for command in [hash, format!("SADD a{members}"), format!("SADD b{members}")] {
        callers[0].send_words(&command);
        assert!(callers[0].reply().starts_with(":1"));
    }
    let busy = connect::<30>(&gateway);
    let calls = thread::spawn(move || {
        let script = r#"EVAL 'return redis.call("HINCRBY", KEYS[1], "n", 1)' 1 h"#;
        for _ in 0..20 {
            callers.iter_mut().for_each(|peer| peer.send(script));
            for reply in callers.iter_mut().map(Peer::reply) {
                assert!(reply.starts_with(':'), "{reply}");
            }
        }
    });
    repeat_until(busy, ("SINTERCARD 2 a b", 1), || calls.is_finished());
    calls.join().unwrap();
}

#[test]
fn slow_scripts_that_race_on_a_large_hash_each_count_once() {
    let dev = Dev::start("--gateways 0");
    let gateway = patient_gateway(&dev, "gateway", "");
    let mut callers = connect::<8>(&gateway);
    callers[0].send_words(&format!("HSET h text {}", "a".repeat(400_000)));
    assert_eq!(callers[0].reply(), ":1");
    let script =
        r#"EVAL 'for i = 1, 1e6 do end return redis.call("HINCRBY", KEYS[1], "n", 1)' 1 h"#;
    callers.iter_mut().for_each(|peer| peer.send(script));
    let mut replies = callers.each_mut().map(Peer::reply);
    replies.sort();
    assert_eq!(replies.concat(), ":1:2:3:4:5:6:7:8");
}

/// A gateway with one core, and 32 connections that it has taken.
fn crowd_on_one_core(dev: &Dev) -> (Gateway, [Peer; 32]) {
    let (all, mut one) = (sched_getaffinity(None).unwrap(), CpuSet::new());
    one.set(sched_getcpu());
    sched_setaffinity(None, &one).unwrap();
    let gateway = patient_gateway(dev, "gateway", "");
    sched_setaffinity(None, &all).unwrap();
    let mut peers = connect(&gateway);
    peers.iter_mut().for_each(|peer| assert_eq!(peer.ask("PING"), "+PONG"));
    (gateway, peers)
}

fn threads(gateway: &Gateway) -> usize {
    std::fs::read_dir(format!("/proc/{}/task", gateway.process.0.id())).unwrap().count()
}

#[test]
fn slow_scripts_get_their_head_starts_on_a_core_that_others_use() {
    let dev = Dev::start("--gateways 0");
    let (mut gateway, mut peers) = crowd_on_one_core(&dev);
    let (before, mut running) = (threads(&gateway), Instant::now());
    peers.iter_mut().for_each(|peer| peer.send("EVAL 'while true do end' 0"));
    let mut has_run = Duration::ZERO;
    for _ in 0..12 {
        thread::sleep(Duration::from_millis(20));
        kill_process(Pid::from_child(&gateway.process.0), Signal::STOP).unwrap();
        has_run += running.elapsed();
        thread::sleep(Duration::from_millis(250));
        running = Instant::now();
        kill_process(Pid::from_child(&gateway.process.0), Signal::CONT).unwrap();
    }
    let started = threads(&gateway).saturating_sub(before) as u128;
    has_run += running.elapsed();
    gateway.process.0.kill().unwrap();
    // Two start at once, and two in each quarter of a second. Trial runs may take a few threads too.
    assert!(started <= 8 + has_run.as_millis() / 125, "{started} in {has_run:?}");
}

#[test]
fn a_crowd_of_slow_scripts_on_one_core_starts_a_few_at_a_time() {
    let dev = Dev::start("--gateways 0");
    let (mut gateway, mut peers) = crowd_on_one_core(&dev);
    let (before, began) = (threads(&gateway), Instant::now());
    peers.iter_mut().zip(0..).for_each(|(peer, key)| peer.send(&script("1e15", key)));
    while threads(&gateway) < before + 12 {
        assert!(began.elapsed() < Duration::from_secs(60));
        thread::sleep(Duration::from_millis(10));
    }
    let took = began.elapsed();
    gateway.process.0.kill().unwrap();
    // Two start in each quarter of a second.
    assert!(took > Duration::from_millis(750), "{took:?}");
}

fn script(rounds: &str, key: usize) -> String {
    format!("EVAL 'for i = 1, ARGV[1] do end return 1' 1 {key} {rounds}\n")
}

/// A script that has never run goes alone, and a connection's first commands go a few at a time.
fn warm_peer(gateway: &Gateway) -> Peer {
    let mut peer = Peer::connect(gateway.address);
    (0..50).for_each(|key| assert_eq!(peer.ask(&script("1", key)), ":1"));
    peer
}

#[test]
fn a_slow_command_waits_for_no_endless_script() {
    let dev = Dev::start("--gateways 0");
    let mut gateway = patient_gateway(&dev, "gateway", "");
    let (mut busy, mut other) = (warm_peer(&gateway), Peer::connect(gateway.address));
    // In one line, these would keep eight workers for ten minutes.
    busy.send(&String::from_iter((0..1000).map(|key| script("1e15", key))));
    assert_eq!(other.ask("SETBIT bits 8000000 1"), ":0");
    for _ in 0..5 {
        assert_eq!(other.ask(&script("1e5", 1000)), ":1");
        other.send(&format!("MULTI\nBITOP OR out{}\nDEL out\nEXEC", " bits".repeat(5)));
        assert_eq!([(); 6].map(|()| other.reply())[5], ":1");
    }
    gateway.process.0.kill().unwrap();
}

#[test]
#[should_panic(expected = "the script has waited")]
fn known_issue_many_endless_scripts_keep_a_slow_one_waiting() {
    let dev = Dev::start("--gateways 0");
    let mut gateway = patient_gateway(&dev, "gateway", "");
    let mut busy = connect::<40>(&gateway);
    busy.iter_mut().zip(0..).for_each(|(peer, key)| peer.send(&script("1e15", key).repeat(100)));
    let mut other = Peer::connect(gateway.address);
    other.0.get_ref().set_read_timeout(Some(Duration::from_secs(2))).unwrap();
    let has_waited = (0..1000).any(|_| {
        other.send(&script("2e6", 1000));
        other.0.read_line(&mut String::new()).is_err()
    });
    gateway.process.0.kill().unwrap();
    drop((gateway, dev));
    assert!(!has_waited, "the script has waited");
}

#[test]
fn a_script_of_a_few_milliseconds_waits_for_none_of_many_endless_ones() {
    let dev = Dev::start("--gateways 0");
    let mut gateway = patient_gateway(&dev, "gateway", "");
    let (mut busy, [mut other]) = (connect::<40>(&gateway), connect(&gateway));
    busy.iter_mut().zip(0..).for_each(|(peer, key)| peer.send(&script("1e15", key)));
    (0..8).for_each(|_| assert_eq!(other.ask(&script("2e4", 1000)), ":1"));
    for peer in &busy {
        peer.0.get_ref().set_nonblocking(true).unwrap();
        assert!(peer.0.get_ref().peek(&mut [0]).is_err(), "an endless script was stopped first");
    }
    gateway.process.0.kill().unwrap();
}

#[test]
fn a_slow_script_that_writes_a_large_value_ends_although_its_key_keeps_changing() {
    let dev = Dev::start("--gateways 0");
    let gateway = patient_gateway(&dev, "gateway", "");
    let [mut slow, mut quick] = connect(&gateway);
    assert_eq!(slow.ask("SETRANGE k 300000 x"), ":300001");
    let script = "for i = 1, 1e6 do end return redis.call([[APPEND]], KEYS[1], 1)";
    let appended = thread::scope(|scope| {
        let slow = scope.spawn(|| slow.ask(&format!("EVAL '{script}' 1 k")));
        let appends = std::iter::repeat_with(|| assert!(quick.ask("APPEND k x").starts_with(':')));
        let appended = appends.take_while(|()| !slow.is_finished()).count() + 2;
        let reply = slow.join().unwrap();
        assert!(reply.starts_with(':'), "{reply}");
        appended
    });
    assert_eq!(quick.ask("STRLEN k"), format!(":{}", 300_001 + appended));
}

/// There are more callers than workers, so some wait until they have less time than the script's last run took.
#[test]
fn a_slow_script_that_could_not_end_in_time_is_not_started() {
    let dev = Dev::start("--gateways 0");
    let gateway = Gateway::start(&dev);
    let mut peers = connect::<40>(&gateway);
    eventually("a script is refused before it starts", || {
        peers.iter_mut().for_each(|peer| peer.send("EVAL 'while true do end' 0"));
        let began = Instant::now();
        thread::scope(|scope| {
            let replies = peers.each_mut().map(|it| scope.spawn(|| (it.reply(), began.elapsed())));
            replies.map(|it| it.join().unwrap()).iter().any(|(reply, took)| {
                reply.contains("too many slow commands") && *took < Duration::from_millis(1200)
            })
        })
    });
}

#[test]
fn scripts_that_are_slow_to_compile_are_compiled_on_threads_of_their_own() {
    let dev = Dev::start("--gateways 0");
    let gateway = super::patient_gateway(&dev, "gateway", "--threads 1");
    let source = |tail| format!("local\ta\treturn\t{}{tail}", "a\tor\t".repeat(8190));
    let mut peer = Peer::connect(gateway.address);
    let process = std::path::PathBuf::from(format!("/proc/{}", gateway.process.0.id()));
    let threads = std::fs::read_dir(process.join("task")).unwrap();
    let old_threads = Vec::from_iter(threads.map(|it| it.unwrap().path()));
    for number in 0..8 {
        peer.send_words(&format!("EVAL {} 0", source(number.to_string())));
    }
    for command in ["EVAL {} 0", "SCRIPT LOAD {}"] {
        peer.send_words(&command.replace("{}", &source(")".into())));
    }
    peer.send_words(&format!("SCRIPT LOAD {}", source("8".into())));
    peer.send("PING");
    (0..8).for_each(|number| assert_eq!(peer.reply(), format!(":{number}")));
    (0..2).for_each(|_| assert!(peer.reply().starts_with("-ERR Error compiling")));
    let digest = peer.reply();
    assert_eq!([peer.reply(), peer.ask(&format!("EVALSHA {digest} 0"))], ["+PONG", ":8"]);

    // A share of CPU time does not depend on how busy the machine is.
    let ticks = |path: std::path::PathBuf| -> u64 {
        let Ok(stat) = std::fs::read_to_string(path.join("stat")) else { return 0 };
        let fields = stat.rsplit_once(") ").unwrap().1.split(' ');
        fields.skip(11).take(2).map(|it| it.parse::<u64>().unwrap()).sum()
    };
    let (old, all) = (old_threads.into_iter().map(ticks).sum::<u64>(), ticks(process.clone()));
    assert!(old < all / 2, "{old} of {all}");

    // A crowd that sends one new script has it compiled a few times, and not once for each.
    let mut crowd = Vec::from_iter((0..200).map(|_| Peer::connect(gateway.address)));
    crowd.iter_mut().for_each(|it| it.send_words(&format!("EVAL {} 0", source("9".into()))));
    crowd.iter_mut().for_each(|it| assert_eq!(it.reply(), ":9"));
    let more = ticks(process) - all;
    assert!(more < 8 * all, "{more} after {all}");
}
