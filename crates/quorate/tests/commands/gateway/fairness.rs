//! One connection's slow commands keep no other's waiting.

use std::io::BufRead;
use std::thread;
use std::time::{Duration, Instant};

use super::{Gateway, Peer, patient_gateway};
use crate::harness::Dev;

#[test]
fn others_are_served_throughout_a_slow_pipeline_or_transaction() {
    let dev = Dev::start("--gateways 0");
    let gateway = patient_gateway(&dev, "gateway", "");
    let mut busy = Peer::connect(gateway.address);
    busy.send_words(&format!("HSET h {} 1", "a".repeat(1_000_000)));
    assert_eq!(busy.reply(), ":1");
    let scan = format!("HSCAN h 0 MATCH *{}b\n", "a".repeat(40));
    for commands in [
        scan.repeat(300),
        format!("HINCRBY h n 1\n{scan}").repeat(300),
        format!("MULTI\n{scan}EXEC\n").repeat(100),
        format!("MULTI\n{}EXEC\n", scan.repeat(200)),
    ] {
        assert_served_beside(&gateway, 1, &commands);
    }
}

/// Fails if one get waits for most of the time that the peers take to be answered up to their `PING`s.
fn assert_served_beside(gateway: &Gateway, peers: usize, commands: &str) {
    let mut other = Peer::connect(gateway.address);
    let mut busy = Vec::from_iter((0..peers).map(|_| Peer::connect(gateway.address)));
    let (began, mut longest) = (Instant::now(), Duration::ZERO);
    busy.iter_mut().for_each(|peer| peer.send(&format!("{commands}PING")));
    thread::scope(|scope| {
        let work = scope.spawn(|| {
            for peer in &mut busy {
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
        assert_served_beside(&gateway, 1, &commands);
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
    assert_served_beside(&gateway, 50, &scans);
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
    let mut busy = [(); 40].map(|()| Peer::connect(gateway.address));
    busy.iter_mut().zip(0..).for_each(|(peer, key)| peer.send(&script("1e15", key).repeat(100)));
    let mut other = Peer::connect(gateway.address);
    other.0.get_ref().set_read_timeout(Some(Duration::from_secs(2))).unwrap();
    let has_waited = (0..1000).any(|_| {
        other.send(&script("1e5", 1000));
        other.0.read_line(&mut String::new()).is_err()
    });
    gateway.process.0.kill().unwrap();
    drop((gateway, dev));
    assert!(!has_waited, "the script has waited");
}
