//! Servers come and go while callers use two gateways, and three of ten replicas lie.

use std::net::SocketAddr;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::thread;

use redis::{Commands, cmd};

use crate::fixture::{Fixture, PROGRAMS, put_all};
use crate::scripts::{connect, eval, make_patient};

const CALLERS: usize = 8;
const PAY: &str = "redis.call('INCR', KEYS[2]) return redis.call('INCR', KEYS[1])";

#[derive(Default)]
struct Load {
    rounds: [AtomicUsize; CALLERS],
    is_over: AtomicBool,
}

/// It panics at the first error or wrong reply.
fn call(load: &Load, caller: usize, address: SocketAddr) {
    let mut connection = connect(address).unwrap();
    let [own, history] = ["own", "history"].map(|kind| format!("{kind}/{caller}"));
    for round in (1..).take_while(|_| !load.is_over.load(Relaxed)) {
        let note = format!("note/{caller}/{}", round % 16);
        assert_eq!(eval(PAY, &[&own, "shop"]).query(&mut connection), Ok(round));
        assert_eq!(connection.rpush(&history, round), Ok(round));
        assert_eq!(connection.set(&note, round), Ok(()));
        assert_eq!(cmd("MGET").arg(&own).arg(&note).query(&mut connection), Ok((round, round)));
        load.rounds[caller].store(round, Relaxed);
    }
}

fn fails_no_call(change: &[&str]) {
    let mut cluster = Fixture::start(3, |args| {
        (args.liars, args.attack, args.dev.gateways) = (3, Some("mixed".into()), Some(2));
    });
    make_patient(&mut cluster);
    put_all(&cluster.client(), 0..1000, 0);
    let (load, gateways) = (Arc::<Load>::default(), cluster.manifest().gateways);
    let callers = Vec::from_iter((0..CALLERS).map(|caller| {
        let (load, address) = (load.clone(), gateways[caller % 2].address);
        thread::spawn(move || call(&load, caller, address))
    }));
    let serve_all = |cluster: &mut Fixture| {
        for (rounds, caller) in load.rounds.iter().zip(&callers) {
            let goal = rounds.load(Relaxed) + 2;
            cluster.eventually("a caller is served", |_| {
                rounds.load(Relaxed) >= goal || caller.is_finished()
            });
        }
    };
    serve_all(&mut cluster);
    let mut command = Command::new(&PROGRAMS.quorate);
    let mut running =
        command.arg("dev").args(change).arg("--dir").arg(cluster.dir.path()).spawn().unwrap();
    cluster.eventually("the change ends", |_| running.try_wait().unwrap().is_some());
    assert!(running.wait().unwrap().success());
    serve_all(&mut cluster);
    load.is_over.store(true, Relaxed);
    callers.into_iter().for_each(|caller| caller.join().unwrap());
    let payments: usize = load.rounds.iter().map(|it| it.load(Relaxed)).sum();
    assert_eq!(connect(gateways[0].address).unwrap().get("shop"), Ok(payments));
}

#[test]
fn replacing_a_server_fails_no_call() {
    fails_no_call(&["replace", "node-9"]);
}

#[test]
fn adding_a_group_fails_no_call() {
    fails_no_call(&["grow"]);
}
