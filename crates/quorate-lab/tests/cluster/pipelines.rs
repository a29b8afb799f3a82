//! Each connection's commands take effect in the order sent, while gateways and replicas fail.
//!
//! A connection numbers its writes, and stores each number in one of its own keys. So a value that anyone reads
//! shows how far that connection has got: past this write, and not yet at the key's next. No reader may see it
//! go back.

use std::collections::{HashMap, HashSet};
use std::net::SocketAddr;
use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::thread;
use std::time::Duration;

use quorate_lab::cluster::Rig;
use rand::RngExt;
use redis::{Value, cmd};

use crate::fixture::{Fixture, PATIENCE};

const CALLERS: usize = 6;
const KEYS: usize = 4;
const SCRIPT: &str = "return redis.call('SET', KEYS[1], ARGV[1])";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Outcome {
    Saved,
    NotApplied,
    Unknown,
}

#[derive(Debug)]
enum Event {
    /// Its value is its place among the connection's events, from 1.
    Write { key: usize, outcome: Outcome, pipeline: usize },
    /// What some keys of a connection held at one instant. An absent one holds 0.
    Read { owner: usize, found: Vec<(usize, usize)> },
}

#[derive(Default)]
struct Load {
    /// Each connection's events, in the order sent.
    record: Mutex<Vec<Vec<Event>>>,
    /// The connection that each caller has, and how many of its pipelines have met no error.
    callers: [(AtomicUsize, AtomicUsize); CALLERS],
    is_over: AtomicBool,
}

/// Ends the load, also when the test panics.
struct Stop<'a>(&'a Load);

impl Drop for Stop<'_> {
    fn drop(&mut self) {
        self.0.is_over.store(true, Relaxed);
    }
}

impl Load {
    fn call(&self, caller: usize, gateway: SocketAddr) {
        let client = redis::Client::open(format!("redis://{gateway}")).unwrap();
        while !self.is_over.load(Relaxed) {
            let Ok(mut connection) = client.get_connection() else {
                thread::sleep(Duration::from_millis(20));
                continue;
            };
            connection.set_read_timeout(Some(PATIENCE)).unwrap();
            let own = {
                let mut record = self.record.lock().unwrap();
                record.push(Vec::new());
                record.len() - 1
            };
            self.callers[caller].0.store(own, Relaxed);
            while self.send_pipeline(&mut connection, caller, own) {}
        }
    }

    /// Returns whether the connection is still open, and the load goes on.
    fn send_pipeline(&self, connection: &mut redis::Connection, caller: usize, own: usize) -> bool {
        let (mut rng, pipeline) = (rand::rng(), self.record.lock().unwrap()[own].len());
        let (length, writes) = (1 << rng.random_range(0..7), [0.0, 0.1, 0.5, 1.0]);
        let (writes, other) = (writes[rng.random_range(0..4)], rng.random_range(0..CALLERS));
        let (mut request, mut events) = (Vec::new(), Vec::new());
        for number in (pipeline + 1..).take(length) {
            let (key, mut command) = (rng.random_range(0..KEYS), redis::Cmd::new());
            if rng.random_bool(writes) {
                let name = format!("{own}:{key}");
                match rng.random_range(0..8) {
                    0 => command.arg("MSET").arg((name, number, format!("{own}:other"), 1)),
                    1 => command.arg("EVAL").arg((SCRIPT, 1, name, number)),
                    2 => command.arg("SET").arg((name, number, "EX", 100_000)),
                    _ => command.arg("SET").arg((name, number)),
                };
                events.push(Event::Write { key, outcome: Outcome::Unknown, pipeline });
            } else {
                let owner = self.callers[other].0.load(Relaxed);
                let keys = if rng.random_bool(0.2) { 0..KEYS } else { key..key + 1 };
                command = cmd(if keys.len() > 1 { "MGET" } else { "GET" });
                command.arg(Vec::from_iter(keys.clone().map(|key| format!("{owner}:{key}"))));
                events.push(Event::Read { owner, found: keys.map(|key| (key, 0)).collect() });
            }
            request.extend(command.get_packed_command());
        }
        let (mut is_open, mut is_clean) = (connection.send_packed_command(&request).is_ok(), true);
        for event in &mut events {
            let reply = is_open.then(|| connection.recv_response().ok()).flatten();
            is_open = reply.is_some();
            is_clean &= !matches!(reply, None | Some(Value::ServerError(_)));
            event.note(reply);
        }
        self.callers[caller].1.fetch_add(is_clean.into(), Relaxed);
        self.record.lock().unwrap()[own].extend(events);
        is_open && !self.is_over.load(Relaxed)
    }

    /// Waits until every caller has had so many more pipelines served.
    fn advance(&self, cluster: &mut Fixture, pipelines: usize) {
        let counts = || self.callers.each_ref().map(|(_, count)| count.load(Relaxed));
        let before = counts();
        // Each ten have a limit of their own, which only a hang can reach.
        for served in (10..pipelines).step_by(10).chain([pipelines]) {
            cluster.eventually("every caller is served", |_| {
                counts().iter().zip(before).all(|(now, before)| *now >= before + served)
            });
        }
    }
}

impl Event {
    fn note(&mut self, reply: Option<Value>) {
        let failure = match &reply {
            None => Some(Outcome::Unknown),
            Some(Value::ServerError(error)) => Some(match error.code() {
                "NOTAPPLIED" => Outcome::NotApplied,
                "UNKNOWN" => Outcome::Unknown,
                _ => panic!("{error:?}"),
            }),
            _ => None,
        };
        match (self, reply) {
            (Self::Write { outcome, .. }, _) => *outcome = failure.unwrap_or(Outcome::Saved),
            (Self::Read { found, .. }, Some(reply)) if failure.is_none() => {
                let values = if let Value::Array(values) = reply { values } else { vec![reply] };
                for ((_, found), value) in found.iter_mut().zip(values) {
                    *found = redis::from_redis_value::<Option<usize>>(value).unwrap().unwrap_or(0);
                }
            }
            (Self::Read { found, .. }, _) => found.clear(),
        }
    }
}

/// The first sign in a record that a connection's commands took effect out of order.
fn disorder(record: &[Vec<Event>]) -> Option<String> {
    let (of_writes, of_reads) = signs(record);
    of_writes.or(of_reads)
}

/// The first such sign among its writes, and the first among its reads.
fn signs(record: &[Vec<Event>]) -> (Option<String>, Option<String>) {
    let mut of_writes = None;
    let mut seen = HashSet::new();
    for event in record.iter().flatten() {
        if let Event::Read { owner, found } = event {
            seen.extend(found.iter().map(|(_, value)| (*owner, *value)));
        }
    }
    // The writes of each key that surely took effect.
    let mut applied = HashMap::<_, Vec<usize>>::new();
    for (own, events) in record.iter().enumerate() {
        let mut failed = None;
        for (event, number) in events.iter().zip(1..) {
            let &Event::Write { key, outcome, pipeline } = event else { continue };
            if outcome == Outcome::Saved || seen.contains(&(own, number)) {
                if outcome == Outcome::NotApplied || failed == Some(pipeline) {
                    of_writes.get_or_insert(format!(
                        "write {number} of {own} took effect after a refusal"
                    ));
                }
                applied.entry((own, key)).or_default().push(number);
            }
            failed = if outcome == Outcome::NotApplied { Some(pipeline) } else { failed };
        }
    }
    for (own, events) in record.iter().enumerate() {
        // How far it knows each connection to have got.
        let mut reached = HashMap::new();
        for (event, number) in events.iter().zip(1..) {
            let Event::Read { owner, found } = event else { continue };
            let latest = found.iter().map(|(_, value)| *value).max().unwrap_or(0);
            if *owner == own && latest > number {
                return (
                    of_writes,
                    Some(format!("read {number} of {own} saw its later write {latest}")),
                );
            }
            let reached = reached.entry(owner).or_insert(0);
            *reached = if *owner == own { number } else { latest.max(*reached) };
            for (key, value) in found {
                let writes = applied.get(&(*owner, *key)).map_or(&[][..], Vec::as_slice);
                let next = writes.get(writes.partition_point(|write| write <= value));
                if let Some(missed) = next.filter(|next| *next <= reached) {
                    let sign = format!(
                        "read {number} of {own} missed write {missed} of {owner}, which had got to {reached}"
                    );
                    return (of_writes, Some(sign));
                }
            }
        }
    }
    (of_writes, None)
}

/// Records the callers' pipelines for as long as `meanwhile` runs.
fn record(cluster: &mut Fixture, meanwhile: impl FnOnce(&mut Fixture, &Load)) -> Vec<Vec<Event>> {
    let (load, gateways) = (Load::default(), cluster.manifest().gateways);
    thread::scope(|scope| {
        let (load, _stop) = (&load, Stop(&load));
        for (caller, gateway) in (0..CALLERS).zip(gateways.iter().cycle()) {
            scope.spawn(move || load.call(caller, gateway.address));
        }
        meanwhile(cluster, load);
    });
    load.record.into_inner().unwrap()
}

fn start(unordered_pipelines: bool) -> Fixture {
    let cluster = Fixture::start(1, |args| {
        (args.dev.gateways, args.dev.groups) = (Some(3), Some(2));
        (args.liars, args.attack) = (1, Some("stale".into()));
        args.dev.unordered_pipelines = unordered_pipelines;
    });
    cluster.once_liars_vote()
}

#[test]
fn each_connection_keeps_its_order_under_faults() {
    let record = record(&mut start(false), |cluster, load| {
        let honest = cluster.honest_nodes();
        for round in 0..3 {
            let group = Vec::from_iter(honest.iter().filter(|node| node.group == round % 2));
            let replicas = [&group[0].name, &group[1].name];
            let gateway = Rig::gateway_name(round.into());
            // Each pause is longer than a command's timeout.
            for paused in [&replicas[..], &[&gateway]] {
                load.advance(cluster, 10);
                paused.iter().for_each(|name| cluster.set_paused(name, true).unwrap());
                thread::sleep(Duration::from_secs(2));
                paused.iter().for_each(|name| cluster.set_paused(name, false).unwrap());
            }
            load.advance(cluster, 10);
            let victims = [&gateway, &group[2].name];
            cluster.kill(&victims).unwrap();
            victims.iter().for_each(|name| cluster.revive(name).unwrap());
            cluster.wait_until_voting(PATIENCE).unwrap();
        }
        load.advance(cluster, 10);
    });
    assert_eq!(disorder(&record), None);
    let has_failed =
        |it: &Event| matches!(it, Event::Write { outcome, .. } if *outcome != Outcome::Saved);
    assert!(record.iter().flatten().any(has_failed), "the faults have failed no write");
}

#[test]
fn the_check_rejects_unordered_pipelines() {
    // A later record on the same cluster would find an earlier one's values.
    let record = || record(&mut start(true), |cluster, load| load.advance(cluster, 100));
    // On a busy machine a write can time out too, and be followed by another.
    let found = (0..10).map(|_| signs(&record())).find(|it| *it != (None, None));
    assert!(found.is_some_and(|(_, of_reads)| of_reads.is_some()));
}
