//! Gateways that find each other, and send the writes of a hot key to its home.

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, Write};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread::{self, JoinHandle};

use quorate_client::keys::{Owner, Role};
use rustix::process::Signal;

use super::{Gateway, Peer, logged_address, patient_command, patient_gateway};
use crate::harness::{Dev, eventually, signal};

const PAY: &str = "redis.call('incr', KEYS[2]) return redis.call('incr', KEYS[1])";

/// Callers that each keep paying one unit to `shop`, by `MULTI` and by a script in turn.
struct Payments {
    is_over: Arc<AtomicBool>,
    /// How many have succeeded through each gateway.
    paid: Vec<Arc<AtomicU64>>,
    callers: Vec<JoinHandle<Vec<(String, String)>>>,
}

impl Payments {
    fn start(gateways: &[Gateway]) -> Self {
        let (is_over, paid) =
            (Arc::default(), Vec::from_iter(gateways.iter().map(|_| Arc::default())));
        let caller = |caller: usize| {
            let (address, paid) = (gateways[caller / 4].address, Arc::clone(&paid[caller / 4]));
            let is_over = Arc::clone(&is_over);
            thread::spawn(move || pay(caller, address, &paid, &is_over))
        };
        Self { callers: (0..4 * gateways.len()).map(caller).collect(), is_over, paid }
    }

    fn await_more_through(&self, gateway: usize) {
        let enough = self.paid[gateway].load(Relaxed) + 20;
        eventually("payments go on", || self.paid[gateway].load(Relaxed) >= enough);
    }

    /// Each payment must have taken effect as often as its reply says, and have had a balance of its own.
    fn check(self, survivor: &Gateway) {
        self.is_over.store(true, Relaxed);
        let payments = Vec::from_iter(self.callers.into_iter().flat_map(|it| it.join().unwrap()));
        let mut peer = Peer::connect(survivor.address);
        let mut count = |command: String| {
            let mut reply = String::new();
            eventually("it is answered", || {
                reply = peer.ask(&command);
                !reply.starts_with('-')
            });
            reply.parse::<u64>().unwrap_or(0)
        };
        let (mut total, mut balances) = (0, BTreeSet::new());
        for (key, reply) in payments {
            let (verb, allowed) = match reply.strip_prefix(':') {
                Some(balance) => {
                    assert!(balances.insert(balance.parse::<u64>().unwrap()), "{key}: {reply}");
                    ("GET", 1..=1)
                }
                None if reply.starts_with("-NOTAPPLIED") => ("GET", 0..=0),
                None => ("SETTLE", 0..=1),
            };
            let times = count(format!("{verb} {key}"));
            assert!(allowed.contains(&times), "{key} took effect {times} times after {reply:?}");
            total += times;
        }
        assert_eq!(count("GET shop".into()), total);
        assert!(balances.last() <= Some(&total));
    }
}

/// Gives each payment's own key, and its reply. That is empty if its connection has ended.
fn pay(
    caller: usize,
    at: SocketAddr,
    paid: &AtomicU64,
    is_over: &AtomicBool,
) -> Vec<(String, String)> {
    let (Peer(mut stream), mut payments) = (Peer::connect(at), Vec::new());
    let mut has_failed = false;
    while !is_over.load(Relaxed) {
        let key = format!("paid:{caller}:{}", payments.len());
        let commands = match payments.len() % 2 {
            0 => format!("MULTI\nINCR {key}\nINCR shop\nEXEC\nPING\n"),
            _ => format!("EVAL \"{PAY}\" 2 shop {key}\nPING\n"),
        };
        _ = stream.get_mut().write_all(commands.as_bytes());
        let (mut last, mut lines) = (String::new(), (&mut stream).lines().map_while(Result::ok));
        let is_whole = lines.any(|line| {
            has_failed |= line.starts_with("-NOTAPPLIED") || line.starts_with("-UNKNOWN");
            let is_end = line == "+PONG";
            last = if is_end { std::mem::take(&mut last) } else { line };
            is_end
        });
        paid.fetch_add((is_whole && last.starts_with(':')).into(), Relaxed);
        payments.push((key, if is_whole { last } else { String::new() }));
        // A gateway closes a connection whose pipeline has failed.
        if !is_whole {
            let Some(Ok(Peer(new))) = has_failed.then(|| Peer::try_connect(at)) else { break };
            (stream, has_failed) = (new, false);
        }
    }
    payments
}

/// Waits until one of the gateways takes the others' writes.
fn home(gateways: &[Gateway]) -> usize {
    let hosted = || gateways.iter().map(|gateway| gateway.metric("hosted_total"));
    let (before, mut home) = (Vec::from_iter(hosted()), None);
    eventually("there is a home", || {
        home = hosted().zip(&before).position(|(now, before)| now > before + 40);
        home.is_some()
    });
    home.unwrap()
}

fn three_gateways(dev: &Dev) -> [Gateway; 3] {
    ["a.log", "b.log", "c.log"].map(|log| Gateway::with(dev, log, ""))
}

/// Each reply to an increment must be a number of its own, and the total must count each that succeeded once.
#[test]
fn no_increment_is_lost_or_doubled_while_its_homes_are_frozen_and_killed() {
    let dev = Dev::start("--gateways 0");
    let gateways =
        ["a", "b", "c", "d", "e"].map(|log| Gateway::with(&dev, &format!("{log}.log"), ""));
    let (is_over, counts) = (AtomicBool::new(false), [const { AtomicU64::new(0) }; 5]);
    let increment = |gateway: usize| {
        let (Peer(mut stream), mut replies) =
            (Peer::connect(gateways[gateway].address), Vec::new());
        while !is_over.load(Relaxed) && replies.last().is_none_or(|it: &String| !it.is_empty()) {
            let mut reply = String::new();
            _ = stream.get_mut().write_all(b"INCR n\n").and_then(|()| stream.read_line(&mut reply));
            counts[gateway].fetch_add(reply.starts_with(':').into(), Relaxed);
            replies.push(reply);
        }
        replies
    };
    let (replies, killed) = thread::scope(|scope| {
        let callers =
            [0, 1, 2, 3, 4].repeat(3).into_iter().map(|it| scope.spawn(move || increment(it)));
        let (callers, _ends) = (Vec::from_iter(callers), Ends(&is_over));
        let others_go_on = |stopped: usize| {
            for count in (1..5).map(|other| &counts[(stopped + other) % 5]) {
                let enough = count.load(Relaxed) + 20;
                eventually("increments go on", || count.load(Relaxed) >= enough);
            }
        };
        for distance in [0, 0, 1, 0] {
            let frozen = (home(&gateways) + distance) % 5;
            gateways[frozen].freeze();
            others_go_on(frozen);
            signal(gateways[frozen].process.0.id(), Signal::CONT);
        }
        let killed = home(&gateways);
        signal(gateways[killed].process.0.id(), Signal::KILL);
        others_go_on(killed);
        is_over.store(true, Relaxed);
        (Vec::from_iter(callers.into_iter().flat_map(|it| it.join().unwrap())), killed)
    });
    let numbers = Vec::from_iter(
        replies.iter().filter_map(|it| it.strip_prefix(':')?.trim().parse::<usize>().ok()),
    );
    let refused = replies.iter().filter(|it| it.starts_with("-NOTAPPLIED")).count();
    let (mut survivor, mut total) = (Peer::connect(gateways[(killed + 1) % 5].address), None);
    eventually("it is settled", || {
        total = survivor.ask("SETTLE n").parse::<usize>().ok();
        total.is_some()
    });
    assert_eq!(BTreeSet::from_iter(&numbers).len(), numbers.len());
    assert!((numbers.len()..=replies.len() - refused).contains(&total.unwrap()), "{total:?}");
    assert!(numbers.iter().max() <= total.as_ref());
}

/// Stops the callers of a test that has failed.
struct Ends<'a>(&'a AtomicBool);

impl Drop for Ends<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

#[test]
fn no_payment_is_lost_or_doubled_when_its_home_is_killed() {
    let dev = Dev::start("--gateways 0");
    let gateways = three_gateways(&dev);
    let (payments, home) = (Payments::start(&gateways), home(&gateways));
    signal(gateways[home].process.0.id(), Signal::KILL);
    (1..3).for_each(|other| payments.await_more_through((home + other) % 3));
    payments.check(&gateways[(home + 1) % 3]);
}

#[test]
fn no_payment_is_lost_or_doubled_while_homes_and_origins_are_frozen() {
    let dev = Dev::start("--gateways 0");
    let gateways = three_gateways(&dev);
    let payments = Payments::start(&gateways);
    for distance in [0, 0, 1, 0, 0, 2, 0, 0] {
        let frozen = (home(&gateways) + distance) % 3;
        gateways[frozen].freeze();
        (1..3).for_each(|other| payments.await_more_through((frozen + other) % 3));
        signal(gateways[frozen].process.0.id(), Signal::CONT);
        payments.await_more_through(frozen);
    }
    payments.check(&gateways[0]);
}

/// Every line of the replies.
fn converse(peer: &mut Peer, commands: &str) -> Vec<String> {
    peer.send(&format!("{}\nPING", commands.replace('|', "\n")));
    std::iter::repeat_with(|| peer.reply()).take_while(|line| line != "+PONG").take(999).collect()
}

#[test]
fn a_command_has_the_same_reply_at_its_keys_home() {
    let dev = Dev::start("--gateways 0");
    let gateways = ["a", "b"].map(|name| patient_gateway(&dev, name, ""));
    // Each pipeline, and how many of its operations at least go to the home.
    let pipelines = [
        ("SET @ 5|INCR @|GET @|APPEND @ x|INCR @|SET @ 1 NX|GETDEL @", 1),
        ("SET @ 1 EX 1000|PEXPIREAT @ 4000000000000|PEXPIRETIME @", 1),
        ("SET @ 2 IFEQ 7", 1),
        ("MULTI|INCR @|LPUSH @ x|SET @2 y|ECHO e|COPY @ @3|EXEC|MGET @ @2 @3", 1),
        ("WATCH @|MULTI|INCR @|EXEC", 1),
        ("WATCH @|INCR @|MULTI|INCR @|EXEC|GET @", 2),
        ("EVAL \"return {redis.call('incr', KEYS[1]), ARGV[1], {double = 0/0}}\" 1 @ a", 0),
        ("EVAL \"return {redis.call('incr', KEYS[1]), ARGV[1], {double = 0/0}}\" 1 @ b", 1),
        ("EVAL \"redis.call('incr', KEYS[1]) return redis.call('incr', ARGV[1])\" 1 @ @", 0),
        ("EVAL \"redis.call('incr', KEYS[1]) return redis.call('incr', ARGV[1])\" 1 @ @4|GET @", 1),
        ("SETRANGE @2 300000 y|MULTI|INCR @|GET @2|EXEC|GET @", 1),
        ("DEL @|ZADD @ 1.5 a 2 b|ZRANGE @ 0 -1 WITHSCORES|ZPOPMIN @", 1),
        ("ERASE @|SETRANGE @ 20000 x", 1),
        ("APPEND @ y|STRLEN @", 1),
        ("DEL @ @2 @3 @4", 1),
    ];
    let mut round = 0;
    eventually("the key stays hot throughout", || {
        round += 1;
        let hot = format!("hot{round}:");
        let sent = |gateway: &Gateway| gateway.metric("sent_home_total");
        let before = gateways.each_ref().map(sent);
        let mut peers = gateways.each_ref().map(|gateway| Peer::connect(gateway.address));
        let mut origin = None;
        eventually("the key is hot", || {
            let writes = format!("MSET {hot} 1 {hot}0 1\n").repeat(20);
            peers.iter_mut().for_each(|peer| peer.send(&writes));
            peers.iter_mut().for_each(|peer| assert_eq!(converse(peer, ""), ["+OK"; 20]));
            origin = (0..2).find(|&at| sent(&gateways[at]) > before[at] + 40);
            origin.is_some()
        });
        let (peer, origin) = (&mut peers[origin.unwrap()], &gateways[origin.unwrap()]);
        pipelines.iter().all(|(commands, least)| {
            let before = sent(origin);
            let [there, here] = [hot.clone(), format!("cold{round}:")]
                .map(|key| converse(peer, &commands.replace('@', &key)));
            assert_eq!(there, here, "{commands}");
            sent(origin) >= before + least
        })
    });
}

#[test]
fn a_gateway_takes_links_only_where_it_takes_callers_unless_it_is_told_to() {
    let dev = Dev::start("--gateways 0");
    let _gateways = [("a.log", ""), ("b.log", "--no-homes")]
        .map(|(log, flags)| Gateway::with(&dev, log, flags));
    assert!(logged_address(&dev, "a.log", "serving peers").unwrap().ip().is_loopback());
    assert_eq!(logged_address(&dev, "b.log", "serving peers"), None);
}

#[test]
fn a_home_whose_clock_is_wrong_fails_no_write_and_is_avoided() {
    let dev = Dev::start("--gateways 0");
    // The first to enter the roster is the home of the only group.
    let skewed = ["a", "b"].map(|name| Gateway::skewed(&dev, name, "-5.0s"));
    let first_payments = Payments::start(&skewed);
    home(&skewed);
    let right = [patient_gateway(&dev, "right", "")];
    let (payments, mut peer) = (Payments::start(&right), Peer::connect(right[0].address));
    eventually("it avoids the home", || {
        peer.send("MULTI\nINCRBY shop 0\nSET order 1 EX 100\nEXEC");
        assert_eq!([(); 4].map(|()| peer.reply()), ["+OK", "+QUEUED", "+QUEUED", "*2"]);
        assert!(peer.reply().starts_with(':') && peer.reply() == "+OK");
        std::fs::read_to_string(dev.path("right.log")).unwrap().contains("avoiding a home")
    });
    for Payments { is_over, callers, .. } in [payments, first_payments] {
        is_over.store(true, Relaxed);
        callers.into_iter().for_each(|caller| _ = caller.join().unwrap());
    }
}

/// A gateway that locked the keys for itself would hold up their home, and one with a reader's credential can't.
#[test]
fn pipelined_reads_of_keys_that_keep_changing_go_to_their_home_or_one_by_one() {
    let dev = Dev::start("--gateways 0");
    let writers = ["a", "b", "c"].map(|name| patient_gateway(&dev, name, ""));
    let mut command = patient_command(&dev, "reader", "");
    let owner = Owner::load(&dev.path("cluster/client/dev.owner")).unwrap();
    fs::remove_file(dev.path("reader.credential")).unwrap();
    owner.issue(Role::Reader, None).save(&dev.path("reader.credential")).unwrap();
    let reader = Gateway::run(&dev, "reader.log", &mut command);
    let read = |gateway: &Gateway| {
        let commands = ["GET x|GET u|GET y|GET v|GET w"; 4].join("|");
        let replies = converse(&mut Peer::connect(gateway.address), &commands);
        let counts = replies.iter().map(|it| if it == "$-1" { 0 } else { it.parse().unwrap() });
        let counts = Vec::<u64>::from_iter(counts);
        assert!(counts.chunks(5).flat_map(|it| [it[0], it[2]]).is_sorted(), "{replies:?}");
    };
    let both = "MULTI\nINCR x\nINCR y\nEXEC\n";
    for (request, lines) in [(both, 6), ("INCR u\n", 1), ("INCR v\n", 1), ("INCR w\n", 1)] {
        repeat(&writers[0], request, lines);
    }
    eventually("reads go to the home", || {
        writers[1..].iter().for_each(read);
        writers[1..].iter().any(|gateway| gateway.metric("sent_home_total") > 0)
    });
    (0..10).for_each(|_| read(&reader));
}

/// Sends a request again and again, until its gateway ends. Its replies have so many `lines`.
fn repeat(gateway: &Gateway, request: &'static str, lines: usize) {
    let mut stream = Peer::connect(gateway.address).0;
    thread::spawn(move || {
        while stream.get_mut().write_all(request.as_bytes()).is_ok() {
            (&mut stream).lines().take(lines).for_each(drop);
        }
    });
}

/// It locks only the two that keep changing, and must still show the others.
#[test]
fn a_wide_read_locks_the_keys_that_keep_changing_at_their_home() {
    let dev = Dev::start("--gateways 0");
    let gateways = ["a", "b", "c"].map(|name| patient_gateway(&dev, name, ""));
    let mut peers = gateways.each_ref().map(|gateway| Peer::connect(gateway.address));
    assert_eq!(converse(&mut peers[0], "MSET x 0 y 0 s text|RPUSH list a"), ["+OK", ":1"]);
    (0..4).for_each(|_| repeat(&gateways[0], "MULTI\nINCR x\nINCR y\nEXEC\n", 6));
    let sent = || gateways[1..].iter().map(|it| it.metric("sent_home_total")).sum::<u64>();
    for (command, more) in [("MGET", 200), ("EXISTS", 20)] {
        let absent = String::from_iter((0..more).map(|key| format!(" {key}")));
        let (request, enough, mut last) =
            (format!("{command} x s list y x{absent}"), sent() + 5, 0);
        eventually("the locked reads go to the home", || {
            for peer in &mut peers[1..] {
                let first = peer.ask(&request);
                if command == "EXISTS" {
                    assert_eq!(first, ":5");
                    continue;
                }
                assert_eq!(first, format!("*{}", 5 + more));
                let values = Vec::from_iter((0..5 + more).map(|_| peer.reply()));
                assert_eq!(values[1..5], ["text", "$-1", &values[0], &values[0]]);
                assert!(values[5..].iter().all(|it| it == "$-1"));
                let count: u64 = values[0].parse().unwrap();
                assert!(std::mem::replace(&mut last, count) <= count);
            }
            sent() >= enough
        });
    }
}

#[test]
fn large_sets_and_slow_followers_run_at_their_own_gateway() {
    const WORK: &str = "for i = 1, ARGV[1] do end redis.call('incr', KEYS[1]) return 7";
    let dev = Dev::start("--gateways 0");
    let gateways = ["a", "b"].map(|name| patient_gateway(&dev, name, ""));
    let mut peers = gateways.each_ref().map(|gateway| Peer::connect(gateway.address));
    let (pay, set) =
        ("MSET shop 1 other 1\n".repeat(20), format!("SET shop {}", "x".repeat(20_000)));
    let sent = |at: usize| gateways[at].metric("sent_home_total");
    let mut origin = None;
    eventually("only the small write goes to the home", || {
        peers.iter_mut().for_each(|peer| peer.send(&pay));
        peers.iter_mut().for_each(|peer| assert_eq!(converse(peer, ""), ["+OK"; 20]));
        origin = (0..2).find(|&at| {
            let before = sent(at);
            assert_eq!(peers[at].ask(&set), "+OK");
            assert_eq!(sent(at), before);
            assert_eq!(peers[at].ask("SET shop 1"), "+OK");
            sent(at) > before
        });
        origin.is_some()
    });
    let at = origin.unwrap();
    eventually("the origin runs the slow script", || {
        (0..16).for_each(|_| assert_eq!(peers[at].ask("MSET shop 1 other 1"), "+OK"));
        // Each try has a script of its own, which neither gateway knows to be slow.
        let script = format!("{WORK} --{}", sent(at));
        let mut run =
            |rounds| assert_eq!(peers[at].ask(&format!("EVAL \"{script}\" 2 a b {rounds}")), ":7");
        run(1);
        let before = sent(at);
        (0..4).for_each(|_| run(5_000_000));
        // It stops sending the script once it has run that itself.
        sent(at) == before + 2
    });
}

/// Three of the gateways only update the key, and so must be told where its transactions run.
#[test]
fn the_updates_and_the_transactions_of_a_key_have_one_home() {
    let dev = Dev::start("--gateways 0");
    let gateways = ["a", "b", "c", "d", "e"].map(|name| patient_gateway(&dev, name, ""));
    gateways.iter().cycle().take(10).for_each(|gateway| repeat(gateway, "INCR x\n", 1));
    home(&gateways);
    gateways[..2].iter().for_each(|it| repeat(it, "MULTI\nINCR x\nINCR y\nEXEC\n", 6));
    let hosted = || gateways.each_ref().map(|gateway| gateway.metric("hosted_total"));
    let mut before = hosted();
    eventually("one gateway takes all of 500 writes", || {
        let now = hosted();
        let taken =
            Vec::from_iter(now.iter().zip(before).map(|(now, it)| now - it).filter(|it| *it > 0));
        before = if taken.len() > 1 { now } else { before };
        matches!(taken[..], [(500..)])
    });
}
