//! The lying server of tests/liars and tests/known-issues:
//! `faulty-replica CONFIG MODE [NUMBER [NUMBER]]`.
//!
//! It is a real replica, whose messages are changed as MODE says. Unlike the lab's attacks, each mode
//! follows the plan of one script. It prints `lied` when it first departs from the truth.

mod costs;
mod fences;
mod keys;
mod reports;

use std::collections::BTreeMap;
use std::sync::Once;

use anyhow::{Context, ensure};
use quorate_member::{Event, Machine, Output, SessionId};
use quorate_protocol::credential::Credential;
use quorate_protocol::crypto::SecretKey;
use quorate_protocol::map::{Map, NodeId};
use quorate_protocol::status::Status;
use quorate_protocol::time::{MILLISECOND, Micros, Now, SECOND};
use quorate_protocol::wire::Request;

/// What a fault can see and use.
struct Scene<'a> {
    now: Now,
    replica: &'a dyn Machine,
    key: &'a SecretKey,
    clients: &'a BTreeMap<SessionId, Credential>,
    /// Whether it has voted for two seconds, so that its group has started.
    has_begun: bool,
    outputs: &'a mut Vec<Output>,
}

impl Scene<'_> {
    fn node(&self) -> NodeId {
        self.replica.map().node_with_key(&self.key.public()).expect("the map lists it")
    }
}

trait Fault {
    /// Sees an event first, and returns whether the replica is to get it.
    fn admit(&mut self, _: &mut Scene, _: &mut Event) -> bool {
        true
    }

    /// Changes what the replica is about to send.
    fn tamper(&mut self, _: &mut Scene) {}

    fn next_wake(&self) -> Option<Micros> {
        None
    }
}

struct Honest;

impl Fault for Honest {}

fn lied() {
    static FIRST: Once = Once::new();
    FIRST.call_once(|| eprintln!("lied"));
}

struct Faulty<M> {
    replica: M,
    fault: Box<dyn Fault>,
    key: SecretKey,
    clients: BTreeMap<SessionId, Credential>,
    voting_since: Option<Micros>,
    outputs: Vec<Output>,
}

impl<M: Machine> Faulty<M> {
    fn act<T>(&mut self, now: Now, act: impl FnOnce(&mut dyn Fault, &mut Scene) -> T) -> T {
        let Self { replica, fault, key, clients, voting_since, outputs } = self;
        let has_begun = voting_since.is_some_and(|since| now.steady > since + 2 * SECOND);
        act(&mut **fault, &mut Scene { now, replica, key, clients, has_begun, outputs })
    }
}

impl<M: Machine> Machine for Faulty<M> {
    fn handle(&mut self, now: Now, mut event: Event) {
        match &event {
            Event::Request(session, Request::Hello { credential: Some(credential), .. }) => {
                self.clients.insert(*session, (**credential).clone());
            }
            Event::Closed(session) => drop(self.clients.remove(session)),
            _ => {}
        }
        if self.act(now, |fault, scene| fault.admit(scene, &mut event)) {
            self.replica.handle(now, event);
        }
    }

    fn poll(&mut self, now: Now, outputs: &mut Vec<Output>) {
        if self.voting_since.is_none() && self.replica.standing().is_voting() {
            self.voting_since = Some(now.steady);
        }
        self.replica.poll(now, &mut self.outputs);
        self.act(now, |fault, scene| fault.tamper(scene));
        outputs.append(&mut self.outputs);
    }

    fn next_wake(&self) -> Micros {
        let own = if self.outputs.is_empty() { self.fault.next_wake() } else { Some(0) };
        self.replica.next_wake().min(own.unwrap_or(Micros::MAX))
    }

    fn status(&self) -> Status {
        self.replica.status()
    }

    fn map(&self) -> &Map {
        self.replica.map()
    }
}

fn fault(mode: &str, numbers: &[u64]) -> Option<Box<dyn Fault>> {
    Some(match (mode, numbers) {
        ("honest", []) => Box::new(Honest),
        ("asks-for-salvage", []) => Box::new(reports::AsksForSalvage),
        ("decree-to-register", []) => Box::<reports::ErasToRegister>::default(),
        ("hoards", []) => Box::new(keys::Hoards::new(false)),
        ("shows-hoard-to-prepares", []) => Box::new(keys::Hoards::new(true)),
        ("padded-promises", &[headers, notices]) => Box::new(keys::Pads { headers, notices }),
        ("forged-offers", []) => Box::<keys::ForgesOffers>::default(),
        ("fences", &[place, liars]) => Box::new(fences::Fences::new(place, liars)),
        ("head-starts", &[count]) => Box::new(costs::InventsHeadStarts::new(count as usize)),
        ("false-tops", []) => Box::<costs::ListsFalseTops>::default(),
        ("late-values", &[millis]) => Box::new(costs::DefersValues::new(millis * MILLISECOND)),
        ("short-pulls", &[namespaces]) => Box::new(costs::PullsReports::new(namespaces as usize)),
        _ => return None,
    })
}

fn main() -> anyhow::Result<()> {
    const USAGE: &str = "usage: faulty-replica CONFIG MODE [NUMBER [NUMBER]]";
    tracing_subscriber::fmt().with_writer(std::io::stderr).with_ansi(false).init();
    let mut words = std::env::args().skip(1);
    let (config, mode) = words.next().zip(words.next()).context(USAGE)?;
    let numbers: Vec<u64> = words.map(|word| word.parse()).collect::<Result<_, _>>()?;
    ensure!(fault(&mode, &numbers).is_some(), USAGE);
    let config = quorate_replica::Config::load(config.as_ref())?;
    let key = config.key()?;
    quorate_replica::serve_with(&config, |replica| Faulty {
        replica,
        fault: fault(&mode, &numbers).expect("it was checked"),
        key: key.clone(),
        clients: BTreeMap::new(),
        voting_since: None,
        outputs: Vec::new(),
    })
}
