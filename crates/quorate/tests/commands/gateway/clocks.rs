//! A gateway whose clock is wrong.

use std::time::Duration;

use quorate_protocol::time::{MILLISECOND, Now};

use super::{Gateway, Peer};
use crate::harness::Dev;

#[test]
fn a_deadline_in_the_recent_past_deletes_its_key_for_the_commands_behind_it() {
    let dev = Dev::start("--gateways 0");
    let gateway = Gateway::skewed(&dev, "gateway", "-1.0s");
    let mut peer = Peer::connect(gateway.address);
    let script = |deadline| {
        let push = "return redis.call('rpush', KEYS[1], 'new')";
        format!("EVAL \"redis.call('pexpireat', KEYS[1], {deadline}) {push}\" 1 cart")
    };
    let own_time = "redis.call('time')[1] * 1000 + math.floor(redis.call('time')[2] / 1000)";
    for (commands, replies) in [
        ("PEXPIREAT cart PAST\nRPUSH cart new".into(), ":1 :1"),
        ("MULTI\nPEXPIREAT cart PAST\nRPUSH cart new\nEXEC".into(), "+OK +QUEUED +QUEUED *2 :1 :1"),
        (script("PAST"), ":1"),
        (script(own_time), ":1"),
    ] {
        assert_eq!(peer.ask("RPUSH cart old"), ":1");
        peer.send(&commands.replace("PAST", &(Now::read().wall / MILLISECOND - 200).to_string()));
        replies.split(' ').for_each(|reply| assert_eq!(peer.reply(), reply, "{commands}"));
        assert_eq!(peer.ask("LPOP cart"), "new");
    }
}

/// Lua that reads the time, and then works for 300 ms.
const SLOW_TIME: &str = "local time, began = redis.call('time'), os.clock() \
                         local micros = time[1] * 1e6 + time[2] \
                         while os.clock() < began + 0.3 do end";

/// The first run takes 300 ms, and only finds that it lacks a key. What the next is shown may be newer than that run.
#[test]
fn a_script_that_runs_again_for_an_undeclared_key_gets_a_new_time() {
    let dev = Dev::start("--gateways 0");
    let gateway = super::patient_gateway(&dev, "gateway", "");
    let mut peer = Peer::connect(gateway.address);
    assert_eq!(peer.ask("SET present 1"), "+OK");
    for keys in ["'absent'", "'present', time[2]"] {
        let began = Now::read().wall;
        let reply =
            peer.ask(&format!("EVAL \"{SLOW_TIME} redis.call('mget', {keys}) return micros\" 0"));
        assert!(reply[1..].parse::<u64>().unwrap() > began + 200 * MILLISECOND, "{keys}");
    }
}

/// A script's keys are locked against reads only once it has run.
#[test]
#[should_panic(expected = "a later read has missed the write")]
fn known_issue_a_read_after_a_scripts_time_misses_its_write() {
    let dev = Dev::start("--gateways 0");
    let gateway = super::patient_gateway(&dev, "gateway", "");
    let [mut writer, mut reader] = [(); 2].map(|()| Peer::connect(gateway.address));
    let has_missed = (0..50).any(|key| {
        writer.send(&format!(
            "EVAL \"{SLOW_TIME} redis.call('set', KEYS[1], 1) return micros\" 1 {key}"
        ));
        let times = std::iter::repeat_with(|| Now::read().wall);
        let missed = times.take_while(|_| reader.ask(&format!("GET {key}")) == "$-1").last();
        missed > Some(writer.reply()[1..].parse().unwrap())
    });
    drop((gateway, dev));
    assert!(!has_missed, "a later read has missed the write");
}

/// The slow script finds its key absent both before and after the other has pushed to it and deleted it.
#[test]
#[should_panic(expected = "it has kept an old time")]
fn known_issue_a_slow_script_commits_at_a_time_before_its_keys_last_write() {
    let dev = Dev::start("--gateways 0");
    let gateway = super::patient_gateway(&dev, "gateway", "");
    let [mut slow, mut quick] = [(); 2].map(|()| Peer::connect(gateway.address));
    let micros = |reply: String| reply[1..].parse::<u64>().expect(&reply);
    for (key, also) in
        ["", "", "redis.call('get', time[2])"].into_iter().cycle().take(30).enumerate()
    {
        slow.send(&format!(
            "EVAL \"{SLOW_TIME} {also} redis.call('set', KEYS[1], 1) return micros\" 1 k{key}"
        ));
        let empty = format!(
            "EVAL \"if redis.call('exists', KEYS[1]) == 1 then return 0 end \
             redis.call('rpush', KEYS[1], 1) redis.call('del', KEYS[1]) \
             local time = redis.call('time') return time[1] * 1e6 + time[2]\" 1 k{key}"
        );
        std::thread::sleep(Duration::from_millis(100));
        let emptied = micros(quick.ask(&empty));
        assert!(emptied < micros(slow.reply()), "it has kept an old time");
    }
}

/// Each run names another key, for three seconds. All those keys have been deleted, and for all that the gateway
/// knows after the run that named them. So no such run's time may serve again.
#[test]
#[should_panic(expected = "it has kept an old time")]
fn known_issue_a_script_takes_a_deleted_key_for_one_that_was_never_written() {
    let dev = Dev::start("--gateways 0");
    let gateway = super::patient_gateway(&dev, "gateway", "");
    let mut peer = Peer::connect(gateway.address);
    assert_eq!(peer.ask("SET warm 1"), "+OK");
    for _ in 0..20 {
        let first = Now::read().wall / (200 * MILLISECOND);
        let deleted = first..first + 15;
        let each = |rest| String::from_iter(deleted.clone().map(|it| format!(" {it}{rest}")));
        assert_eq!(peer.ask(&format!("MSET{}", each(" 1"))), "+OK");
        assert_eq!(peer.ask(&format!("DEL{}", each(""))), ":15");
        let reply = peer.ask(&format!(
            "EVAL \"{SLOW_TIME} local window = math.floor(micros / 2e5) \
         redis.call('rpush', window, 1) return window\" 0"
        ));
        assert!(reply[1..].parse::<u64>().expect(&reply) >= deleted.end, "it has kept an old time");
    }
}
