//! The time that scripts read.

use std::collections::BTreeMap;
use std::sync::mpsc;
use std::task::Waker;
use std::thread;
use std::time::{Duration, Instant};

use quorate_client::{Client, Content};
use quorate_protocol::time::{MILLISECOND, Micros, Now, SECOND};

use super::{Gateway, Peer, patient_gateway};
use crate::harness::{Dev, eventually};

/// Lua that reads the time into `micros`.
const TIME: &str = "local time = redis.call('time') local micros = time[1] * 1e6 + time[2]";

fn micros(reply: String) -> Micros {
    reply[1..].parse().expect(&reply)
}

/// Lua that reads the time, and then works for 300 ms.
const SLOW_TIME: &str = "local time, began = redis.call('time'), os.clock() \
                         local micros = time[1] * 1e6 + time[2] \
                         while os.clock() < began + 0.3 do end";

/// The first run takes 300 ms, and only finds that it lacks a key. What the next is shown may be newer than that run.
#[test]
fn a_script_that_runs_again_for_an_undeclared_key_gets_a_new_time() {
    let dev = Dev::start("--gateways 0");
    let gateway = patient_gateway(&dev, "gateway", "");
    let mut peer = Peer::connect(gateway.address);
    assert_eq!(peer.ask("SET present 1"), "+OK");
    for keys in ["'absent'", "'present', time[2]"] {
        let began = Now::read().wall;
        let reply =
            peer.ask(&format!("EVAL \"{SLOW_TIME} redis.call('mget', {keys}) return micros\" 0"));
        assert!(reply[1..].parse::<u64>().unwrap() > began + 200 * MILLISECOND, "{keys}");
    }
}

#[test]
fn a_scripts_time_is_between_its_call_and_its_reply() {
    let dev = Dev::start("--gateways 0");
    let gateway = patient_gateway(&dev, "gateway", "");
    let mut peer = Peer::connect(gateway.address);
    // The last two name their key by the time, so theirs is chosen ahead.
    for rest in
        ["", "redis.call('incr', 'k')", "redis.call('get', micros)", "redis.call('incr', micros)"]
    {
        for _ in 0..10 {
            let called = Now::read().wall;
            let time = micros(peer.ask(&format!("EVAL \"{TIME} {rest} return micros\" 0")));
            assert!((called..Now::read().wall).contains(&time), "{rest}");
        }
    }
}

/// The slow script finds its key absent both before and after the other has pushed to it and deleted it.
#[test]
fn a_slow_script_does_not_commit_at_a_time_before_its_keys_last_write() {
    let dev = Dev::start("--gateways 0");
    let gateway = patient_gateway(&dev, "gateway", "");
    let [mut slow, mut quick] = [(); 2].map(|()| Peer::connect(gateway.address));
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

/// Each run names another window's list. For three seconds, each list is taken and deleted once its window has
/// ended, and so after the run that named it. No such run's time may serve again.
#[test]
fn a_script_does_not_take_a_deleted_key_for_one_that_was_never_written() {
    const WINDOW: Micros = 200 * MILLISECOND;
    let dev = Dev::start("--gateways 0");
    let gateway = patient_gateway(&dev, "gateway", "");
    let [mut pusher, mut taker] = [(); 2].map(|()| Peer::connect(gateway.address));
    assert_eq!(pusher.ask("SET warm 1"), "+OK");
    for _ in 0..3 {
        let first = Now::read().wall / WINDOW + 1;
        let await_window = |window: Micros| {
            thread::sleep(Duration::from_micros(
                (window * WINDOW).saturating_sub(Now::read().wall),
            ));
        };
        await_window(first);
        pusher.send(&format!(
            "EVAL \"{SLOW_TIME} local window = math.floor(micros / {WINDOW}) \
             redis.call('rpush', window, 1) return window\" 0"
        ));
        let take =
            "EVAL \"local n = redis.call('llen', KEYS[1]) redis.call('del', KEYS[1]) return n\" 1";
        let mut missed = Vec::from_iter(first..first + 15);
        missed.retain(|window| {
            await_window(window + 1);
            taker.ask(&format!("{take} {window}")) == ":0"
        });
        assert!(!missed.contains(&micros(pusher.reply())), "it has kept an old time");
    }
}

/// Has four callers of each gateway send `count` pipelines of four copies of `command`. Gives all the replies.
fn crowd(gateways: &[Gateway], count: usize, command: &str) -> Vec<Micros> {
    let call = |gateway: &Gateway| {
        let mut peer = Peer::connect(gateway.address);
        let pipeline = |_| {
            peer.send(&[command; 4].join("\n"));
            [(); 4].map(|()| micros(peer.reply()))
        };
        Vec::from_iter((0..count).flat_map(pipeline))
    };
    thread::scope(|scope| {
        let callers = gateways.iter().flat_map(|it| [it; 4]).map(|it| scope.spawn(|| call(it)));
        Vec::from_iter(callers).into_iter().flat_map(|it| it.join().unwrap()).collect()
    })
}

fn three_gateways(dev: &Dev) -> [Gateway; 3] {
    [("right", "+0"), ("ahead", "+0.08"), ("behind", "-0.08")]
        .map(|(name, offset)| Gateway::skewed(dev, name, offset))
}

#[test]
fn a_crowds_limiter_whose_key_expires_with_its_window_admits_no_more_than_its_limit() {
    let dev = Dev::start("--gateways 0");
    let gateways = three_gateways(&dev);
    for (key, declared, limit) in [("'limit' .. window", "0", 3), ("KEYS[1]", "1 limit", 30)] {
        let limiter = format!(
            "EVAL \"{TIME} local window = math.floor(micros / 1e5) local key = {key} \
             if tonumber(redis.call('get', key) or 0) >= {limit} then return 0 end \
             if redis.call('incr', key) == 1 then redis.call('pexpireat', key, (window + 1) * 100) end \
             return window\" {declared}"
        );
        let mut admitted = BTreeMap::<_, usize>::new();
        for window in crowd(&gateways, 20, &limiter).into_iter().filter(|window| *window > 0) {
            *admitted.entry(window).or_default() += 1;
        }
        assert!(admitted.values().max().unwrap() <= &limit, "{key}: {admitted:?}");
    }
}

#[test]
fn each_script_of_a_connection_reads_a_later_time() {
    let dev = Dev::start("--gateways 0");
    for flags in ["", "--unordered-pipelines"] {
        let gateway = patient_gateway(&dev, &format!("gateway{flags}"), flags);
        let mut peer = Peer::connect(gateway.address);
        let script = format!("EVAL \"{TIME} redis.call('incr', KEYS[1]) return micros\"");
        let mut times = vec![micros(peer.ask(&format!("{script} 1 a")))];
        for keys in ["1 a", "2 a b"] {
            let scripts = format!("{script} {keys}\n").repeat(100);
            peer.send(&format!("{scripts}MULTI\n{scripts}EXEC"));
            times.extend((0..100).map(|_| micros(peer.reply())));
            while peer.reply() != "*100" {}
            times.extend((0..100).map(|_| micros(peer.reply())));
        }
        assert!(times.is_sorted_by(|a, b| a < b), "{flags}: {times:?}");
    }
}

#[test]
fn the_time_never_goes_back_on_a_key_in_a_crowd() {
    let dev = Dev::start("--gateways 0");
    let gateways = three_gateways(&dev);
    for keys in ["1 a", "2 b c"] {
        let step = format!(
            "EVAL \"{TIME} return micros > tonumber(redis.call('getset', KEYS[1], micros) or 0) and 1 or 0\" {keys}"
        );
        assert!(!crowd(&gateways, 20, &step).contains(&0), "{keys}");
    }
}

/// Writes a key as a script with this time would, and gives the time that the key had.
fn swap_time(client: &Client, key: &str, time: Micros) -> Option<Micros> {
    let (mut queue, (found, times)) = (client.queue(), mpsc::channel());
    let deadline = Instant::now() + Duration::from_secs(60);
    queue.rewrite_with_history(0, deadline, key.as_bytes(), move |key, history| {
        key.content = Some(Content::string("0".into()));
        found.send(history.script_time.replace(time)).is_ok()
    });
    eventually("the key is written", || {
        queue.poll(Waker::noop(), |_, result| _ = result.unwrap());
        queue.is_empty()
    });
    times.try_iter().last().unwrap()
}

/// A gateway's time is ahead if a liar backs its fast clock, and far ahead only if it is a thief's.
#[test]
fn a_script_waits_for_the_time_of_its_keys_last_script_unless_that_is_far_ahead() {
    let dev = Dev::start("--gateways 0");
    let gateway = patient_gateway(&dev, "gateway", "");
    let client = Client::open(dev.path("gateway.toml")).unwrap();
    let mut peer = Peer::connect(gateway.address);
    for (keys, lead) in [("1 a", SECOND), ("2 a b", SECOND), ("1 a", 3600 * SECOND)] {
        let stored = Now::read().wall + lead;
        swap_time(&client, "a", stored);
        assert_eq!(peer.ask("INCR a"), ":1");
        let script = format!("EVAL \"{TIME} redis.call('incr', KEYS[1]) return micros\" {keys}");
        let time = micros(peer.ask(&script));
        assert!(time < Now::read().wall && (time > stored) == (lead == SECOND), "{keys}");
        assert_eq!(swap_time(&client, "a", 0), Some(time));
    }
    assert_eq!(peer.ask("EVAL redis.call([[set]],KEYS[1],1,[[ex]],999) 1 untimed"), "$-1");
    assert_eq!(swap_time(&client, "untimed", 0), None);
}

#[test]
fn time_and_wait_work_alone_and_in_a_transaction() {
    let dev = Dev::start("--gateways 0");
    let gateway = patient_gateway(&dev, "gateway", "");
    let (mut peer, called) = (Peer::connect(gateway.address), Now::read().wall);
    peer.send("SET k 1\nTIME\nWAIT 1 0\nWAITAOF 1 1 0\nMULTI\nTIME\nWAIT 9 0\nEXEC");
    let mut times = vec![called];
    for expected in "+OK TIME :3 *2 :1 :3 +OK +QUEUED +QUEUED *2 TIME :3".split(' ') {
        assert_eq!(peer.reply(), expected.replace("TIME", "*2"));
        if expected == "TIME" {
            times.push(
                [SECOND, 1].map(|unit| unit * peer.reply().parse::<Micros>().unwrap()).iter().sum(),
            );
        }
    }
    times.push(Now::read().wall);
    assert!(times.is_sorted_by(|a, b| a < b), "{times:?}");
    assert_eq!(peer.ask("WAIT 1 -1"), "-ERR timeout is negative");
}
