//! What callers are told while two of four replicas are stopped or dead.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use rustix::process::Signal;

use super::{Gateway, Peer, signal_two};
use crate::harness::{Dev, kill};

/// Longer than a gateway's timeout.
const STALL: Duration = Duration::from_millis(1900);

/// The callers with a name show when a stall has caught a transaction in its commit.
#[test]
fn a_caller_with_no_name_is_told_the_true_outcome_of_each_exec() {
    let dev = Dev::start("--gateways 0");
    let (gateway, has_caught) = (Gateway::start(&dev), AtomicBool::new(false));
    let pay = |caller: usize| {
        let (mut peer, mut paid, is_named) = (Peer::connect(gateway.address), 0, caller < 8);
        if is_named {
            assert_eq!(peer.ask("CLIENT SETINFO LIB-NAME test"), "+OK");
        }
        while !has_caught.load(Relaxed) {
            peer.send(&format!("multi\nincr {caller}\nexec"));
            match [(); 3].map(|()| peer.reply())[2].split(' ').next().unwrap() {
                "*1" => {
                    paid += 1;
                    assert!(peer.reply() == format!(":{paid}") || is_named);
                }
                "-UNKNOWN" if is_named => has_caught.store(true, Relaxed),
                code => assert_eq!(code, "-NOTAPPLIED"),
            }
        }
        let settle = std::iter::repeat_with(|| peer.ask(&format!("INCRBY {caller} 0")));
        let saved = settle.take(100).find(|reply| reply.starts_with(':'));
        assert!(saved == Some(format!(":{paid}")) || is_named, "{saved:?}, and not {paid}");
    };
    thread::scope(|scope| {
        let callers = Vec::from_iter((0..64).map(|caller| scope.spawn(move || pay(caller))));
        while !has_caught.load(Relaxed) && !callers.iter().any(|it| it.is_finished()) {
            thread::sleep(Duration::from_millis(300));
            signal_two(&dev, Signal::STOP);
            thread::sleep(STALL);
            signal_two(&dev, Signal::CONT);
        }
        has_caught.store(true, Relaxed);
    });
}

#[test]
fn a_pipeline_of_jedis_is_saved_after_a_stall_or_a_restart() {
    let dev = Dev::start("--gateways 0");
    let gateway = Gateway::start(&dev);
    for is_killed in [false, true] {
        let (mut peer, nodes) = (Peer::connect(gateway.address), dev.manifest().nodes);
        assert_eq!(peer.ask("CLIENT SETINFO LIB-NAME jedis"), "+OK");
        match is_killed {
            true => nodes[..2].iter().for_each(|node| kill(node.pid)),
            false => signal_two(&dev, Signal::STOP),
        }
        let shapes = |key| format!("SET a{key} 1\nSETEX b{key} 900 1\nMSET c{key} 1 d{key} 1\n");
        peer.send(&String::from_iter((0..100).map(shapes)));
        thread::sleep(STALL);
        let mut restarted = Vec::new();
        match is_killed {
            true => restarted.extend(nodes[..2].iter().map(|node| dev.restart(node))),
            false => signal_two(&dev, Signal::CONT),
        }
        assert_eq!([(); 300].map(|()| peer.reply()).iter().find(|it| *it != "+OK"), None);
    }
}
