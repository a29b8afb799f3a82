//! Gateways that run on while their group's disks are restored. They get there before
//! `cluster restore` does.

use std::io::ErrorKind::{BrokenPipe, ConnectionReset};
use std::io::{BufRead, Write};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

use rustix::process::Signal;

use super::{Gateway, Peer, patient_gateway};
use crate::harness::{Dev, eventually, freeze, signal};
use crate::rotation::restores::{copy, end_restore, restore, restore_all, with_each_disk};

/// Repeats a command that is harmless to apply twice, until it succeeds.
fn insist(peer: &mut Peer, command: &str) -> String {
    let mut reply = String::new();
    eventually(command, || {
        reply = peer.ask(command);
        !reply.starts_with('-')
    });
    reply
}

/// `deposit` is erased by the restore, and `withdrawal` follows it.
fn assert_a_watch_notices(deposit: &str, withdrawal: &str) {
    let mut dev = Dev::start("--gateways 0");
    let gateways = ["first", "second"].map(|name| patient_gateway(&dev, name, ""));
    let [mut watcher, mut other] = gateways.each_ref().map(|it| Peer::connect(it.address));
    insist(&mut other, "SET balance 100");
    with_each_disk(&mut dev, copy);
    insist(&mut other, "GET balance");
    assert!(!other.ask(deposit).starts_with('-'));
    insist(&mut watcher, "GET balance");
    assert_eq!([watcher.ask("WATCH balance"), watcher.ask("GET balance")], ["+OK", "1000"]);

    with_each_disk(&mut dev, restore);
    assert_eq!(insist(&mut other, "GET balance"), "100");
    assert!(!other.ask(withdrawal).starts_with('-'));
    insist(&mut Peer::connect(gateways[0].address), "SET another 0");
    assert_eq!([watcher.ask("MULTI"), watcher.ask("SET balance 999")], ["+OK", "+QUEUED"]);
    assert_eq!(watcher.ask("EXEC"), "*-1");
    assert_eq!(insist(&mut other, "GET balance"), "0");
}

#[test]
fn a_watch_notices_a_write_that_follows_a_restore() {
    assert_a_watch_notices("SET balance 1000", "SET balance 0");
}

#[test]
fn a_watch_notices_an_update_that_follows_a_restore() {
    assert_a_watch_notices("INCRBY balance 900", "DECRBY balance 100");
}

/// Pauses `first` while it increments `keys`, restores the disks, and sets each key through `second`. Returns how
/// many of those writes are lost once `first` has gone on.
fn count_lost_writes(
    dev: &mut Dev,
    [first, second]: &[Gateway; 2],
    keys: Range<u32>,
    [while_counting, restore]: [fn(&mut Dev); 2],
) -> usize {
    const MILLION: u64 = 1_000_000;
    let (mut peer, stop) = (Peer::connect(second.address), AtomicBool::new(false));
    let value = |peer: &mut Peer, key| insist(peer, &format!("GET {key}")).parse().unwrap_or(0);
    thread::scope(|scope| {
        for key in keys.clone() {
            let (mut counter, stop) = (Peer::connect(first.address), &stop);
            scope.spawn(move || {
                let increments = (0..MILLION / 10).take_while(|_| !stop.load(Relaxed));
                increments.for_each(|_| drop(counter.ask(&format!("INCR {key}"))));
            });
        }
        let mut last = || value(&mut peer, keys.end - 1);
        eventually("the counters run", || last() > 0);
        while_counting(dev);
        let copied = last();
        eventually("the counters leave the copy behind", || last() > copied + 50);
        first.freeze();
        stop.store(true, Relaxed);
        restore(dev);
        for key in keys.clone() {
            insist(&mut peer, &format!("SETTLE {key}"));
            insist(&mut peer, &format!("SET {key} {MILLION}"));
        }
        signal(first.process.0.id(), Signal::CONT);
    });
    thread::sleep(std::time::Duration::from_secs(1));
    keys.filter(|key| value(&mut peer, *key) < MILLION).count()
}

#[test]
fn an_update_that_was_in_flight_at_a_restore_replaces_no_later_write() {
    let mut dev = Dev::start("--gateways 0");
    let gateways = ["first.log", "second.log"].map(|log| Gateway::with(&dev, log, ""));
    with_each_disk(&mut dev, copy);
    let steps = [|_: &mut _| {}, |dev: &mut _| with_each_disk(dev, restore)];
    assert_eq!(count_lost_writes(&mut dev, &gateways, 0..48, steps), 0);
}

/// The copies are taken under load. The pause must meet an update between its two phases, which nearly every round
/// does.
fn assert_repeated_restores_lose_no_later_write(restore: fn(&mut Dev)) {
    let mut dev = Dev::start("--gateways 0");
    let gateways = [patient_gateway(&dev, "first", ""), Gateway::with(&dev, "second.log", "")];
    for round in 0..8 {
        let (keys, steps) =
            (24 * round..24 * (round + 1), [|dev: &mut _| with_each_disk(dev, copy), restore]);
        assert_eq!(count_lost_writes(&mut dev, &gateways, keys, steps), 0, "in round {round}");
    }
}

#[test]
fn updates_that_were_in_flight_at_repeated_restores_replace_no_later_write() {
    assert_repeated_restores_lose_no_later_write(restore_all);
}

#[test]
fn updates_that_were_in_flight_at_repeated_unmarked_restores_replace_no_later_write() {
    assert_repeated_restores_lose_no_later_write(|dev| with_each_disk(dev, restore));
}

/// The gateway saw these transactions end, in the history that the restore erased.
#[test]
fn a_gateway_splits_no_transaction_that_was_open_in_a_restored_copy() {
    const PAIRS: usize = 32;
    let mut dev = Dev::start("--gateways 0");
    let old = Gateway::with(&dev, "old.log", "");
    let (mut peer, stop) = (Peer::connect(old.address), AtomicBool::new(false));
    let value = |peer: &mut Peer, key: String| -> u64 {
        insist(peer, &format!("INCRBY {key} 0"))[1..].parse().unwrap()
    };
    let address = old.address;
    let connect = move || {
        let mut payer = Peer::connect(address);
        payer.ask("CLIENT SETINFO LIB-NAME test");
        payer
    };
    let is_answered = |Peer(stream): &mut Peer, command: &str| {
        let sent = stream.get_mut().write_all(format!("{command}\r\n").as_bytes());
        match sent.and_then(|()| stream.read_line(&mut String::new())) {
            Err(error) if matches!(error.kind(), BrokenPipe | ConnectionReset) => false,
            length => length.expect("a payer is answered or closed") > 0,
        }
    };
    thread::scope(|scope| {
        for pair in 0..PAIRS {
            let (mut payer, stop) = (connect(), &stop);
            let commands = ["MULTI", &format!("INCR a{pair}"), &format!("INCR b{pair}"), "EXEC"]
                .map(String::from);
            scope.spawn(move || {
                for _ in (0..100_000).take_while(|_| !stop.load(Relaxed)) {
                    // It reads one line for each command, and so pipelines. A write that times out retires it.
                    if !commands.iter().all(|command| is_answered(&mut payer, command)) {
                        payer = connect();
                    }
                    // Otherwise they would all share one attempt, which may be between its locks.
                    thread::sleep(std::time::Duration::from_micros(300 * pair as u64));
                }
            });
        }
        let mut go_on = || {
            let before = value(&mut peer, "a0".into());
            eventually("they go on", || value(&mut peer, "a0".into()) > before + 100);
        };
        go_on();
        dev.pids().into_iter().for_each(freeze);
        dev.manifest().nodes.iter().for_each(copy);
        dev.pids().into_iter().for_each(|pid| signal(pid, Signal::CONT));
        go_on();
        stop.store(true, Relaxed);
    });

    // No cleanup may be under way.
    for key in (0..PAIRS).flat_map(|pair| [format!("a{pair}"), format!("b{pair}")]) {
        insist(&mut peer, &format!("SETTLE {key}"));
    }
    thread::sleep(std::time::Duration::from_secs(1));
    with_each_disk(&mut dev, restore);
    let firsts = Vec::from_iter((0..PAIRS).map(|pair| value(&mut peer, format!("a{pair}"))));
    end_restore(&dev, 0);
    assert_eq!(firsts, Vec::from_iter((0..PAIRS).map(|pair| value(&mut peer, format!("b{pair}")))));
}
