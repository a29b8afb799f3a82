//! Scans the namespace again and again, with the real scan and the real listing.
//!
//! Each listing and each scan must find every key that was saved before it began.

mod runtime;

use std::collections::{BTreeMap, BTreeSet};
use std::task::{Context, Poll, Waker};

use quorate_engine::client::{Event, Failure, Success, Token};
use quorate_engine::composite::{Decisions, Listed, Purpose, Scan, ScanPosition};
use quorate_engine::error::Error;
use quorate_engine::error::Reason;
use quorate_engine::listing::{Census, Ending, Listing, Pass, Witnesses};
use quorate_protocol::credential::{Credential, Role};
use quorate_protocol::crypto::SecretKey;
use quorate_protocol::map::{Map, slot};
use quorate_protocol::record::{Id, Key};

use self::runtime::{Answer, Simulated};
use super::env::{Host, Task};
use super::network::{Arrival, Packet};
use super::oracle::Check;
use super::owner::OWNER;
use super::user::Kind;
use super::values::number;
use super::world::World;

pub struct Lister {
    pub key: SecretKey,
    credential: Credential,
    scanning: Option<Scanning>,
    /// Whether a scan must yet begin and end.
    pub is_owed: bool,
}

struct Scanning {
    scan: Scan<Simulated>,
    runtime: Simulated,
    map: Map,
    /// The listing that is under way. The scan's others wait for it.
    pass: Option<Running>,
    /// The scan's operations, which the owner's client runs.
    calls: BTreeMap<Token, (Id, Answer)>,
    saved: Saved,
    /// Whether each key had a value when it was last read, and the names of the entries given.
    read: BTreeMap<Id, bool>,
    given: BTreeSet<Vec<u8>>,
    /// Whether it waits for its next start, after a failure.
    is_paused: bool,
}

struct Running {
    listing: Listing,
    roll: BTreeMap<Id, Witnesses>,
    saved: Saved,
}

/// When something began, on the history's clock, and the keys that were saved by then.
type Saved = (u64, Vec<Key>);

fn scan_from(map: &Map, position: &ScanPosition) -> (Scan<Simulated>, Simulated) {
    let runtime = Simulated::default();
    (Scan::new(map, position, (Purpose::Read, 8), |_| runtime.clone()), runtime)
}

impl World {
    /// Adds the lister to a storm.
    pub fn enter_lister(&mut self) {
        let key = SecretKey::generate(&mut self.env.rng);
        let credential = self.operator.grant(key.public(), Role::Reader);
        self.lister = Some(Lister { key, credential, scanning: None, is_owed: false });
        let delay = self.env.up_to(self.plan.storm / 4);
        self.env.after(delay, Task::Start(Host::Lister));
    }

    /// Drops any scan under way, and begins one that must succeed.
    pub fn demand_listing(&mut self) {
        let Some(lister) = &mut self.lister else { return };
        (lister.scanning, lister.is_owed) = (None, true);
        self.halt(Host::Lister);
        self.start_lister();
        self.demand("a listing ends", |world| world.lister.as_ref().is_some_and(|l| !l.is_owed));
    }

    fn some_map(&mut self) -> Map {
        let maps = self.operator.maps.iter().filter(|map| self.leads_to_the_cluster(map));
        self.env.pick(&Vec::from_iter(maps.cloned())).unwrap_or(self.operator.map().clone())
    }

    /// Begins a scan, or goes on with one.
    pub fn start_lister(&mut self) {
        let (map, saved) = (self.some_map(), (self.oracle.tick(), self.saved_keys()));
        let Some(lister) = &mut self.lister else { return };
        if !(self.nemesis.storming || lister.is_owed) {
            return;
        }
        let scanning = lister.scanning.get_or_insert_with(|| {
            let (scan, runtime) = scan_from(&map, &ScanPosition::default());
            let (pass, calls, read, given, is_paused) = Default::default();
            Scanning { scan, runtime, map, pass, calls, saved, read, given, is_paused }
        });
        scanning.is_paused = false;
        self.poll_soon(Host::Lister);
    }

    fn pause_lister(&mut self) {
        self.scanning().into_iter().for_each(|scanning| scanning.is_paused = true);
        let pause = self.env.between(self.plan.weather.latency, self.plan.storm / 4);
        self.env.after(pause, Task::Start(Host::Lister));
    }

    /// Begins the first of the listings that the scan has asked for.
    fn begin_pass(&mut self) {
        let now = self.clock(Host::Lister).steady;
        let saved = (self.oracle.tick(), self.saved_keys());
        let Some(Lister { credential, scanning: Some(scan), .. }) = &mut self.lister else {
            return;
        };
        let next = scan.runtime.next_listing().filter(|_| scan.pass.is_none());
        let Some((first, wanted)) = next else { return };
        let pass = Pass {
            credential: credential.clone(),
            first,
            wanted,
            slack: self.env.one_of([2, 100]),
            // In the calm it grows, or a short storm's would never cover a replica's wait for a cold page.
            timeout: self.plan.storm / self.env.one_of([1, 4])
                + if self.nemesis.storming { 0 } else { self.env.now / 8 },
        };
        let listing = Listing::new(now, scan.map.clone(), pass);
        for node in listing.members() {
            self.network.connect(&mut self.env, Host::Lister, node);
        }
        scan.pass = Some(Running { listing, roll: BTreeMap::new(), saved });
    }

    fn scanning(&mut self) -> Option<&mut Scanning> {
        self.lister.as_mut()?.scanning.as_mut()
    }

    pub fn lister_receives(&mut self, Arrival { node, packet, .. }: Arrival) {
        let event = match packet {
            Packet::Open => Event::Connected(node),
            Packet::Reply(reply) => Event::Reply(node, reply),
            Packet::Close | Packet::Request(_) => Event::Disconnected(node, "closed".into()),
        };
        let now = self.clock(Host::Lister).steady;
        let Some(pass) = self.scanning().and_then(|scan| scan.pass.as_mut()) else { return };
        let (witness, ids) = pass.listing.handle(now, event).unwrap_or_default();
        ids.into_iter().for_each(|id| *pass.roll.entry(id).or_default() |= witness);
        self.poll_soon(Host::Lister);
    }

    pub fn poll_lister(&mut self) {
        if self.scanning().is_some_and(|scanning| !scanning.is_paused) {
            self.poll_scan();
            self.start_calls();
            self.begin_pass();
        }
        self.poll_pass();
    }

    /// Takes what the scan gives. Now and then it is dropped, and another resumes from its position.
    fn poll_scan(&mut self) {
        let now = self.clock(Host::Lister).steady;
        while let Some(scanning) = self.scanning() {
            scanning.runtime.set_clock(now);
            let next = scanning.scan.poll_next(&mut Context::from_waker(Waker::noop()));
            let entry = match next {
                Poll::Pending => return,
                Poll::Ready(None) => return self.judge_scan(),
                Poll::Ready(Some(Err(_))) => return self.pause_lister(),
                Poll::Ready(Some(Ok(entry))) => entry,
            };
            if !scanning.given.insert(entry.name) {
                self.oracle.fail(Check::Listed, "a scan gave a key twice".into());
            }
            if self.env.chance(0.2) {
                self.env.count("scan: resumed");
                self.halt(Host::Lister);
                let Some(old) = self.scanning() else { return };
                (old.scan, old.runtime) = scan_from(&old.map, &old.scan.position());
                old.pass = None;
            }
        }
    }

    fn start_calls(&mut self) {
        let Some(Scanning { runtime, .. }) = self.scanning() else { return };
        for (id, answer) in runtime.take_calls() {
            let Some(key) = self.keys.iter().position(|key| key.id == id) else {
                // Only a liar lists such an id, and nobody has written it.
                _ = answer.send(Ok(Default::default()));
                self.poll_soon(Host::Lister);
                continue;
            };
            let patience = 4 * self.plan.storm + self.env.now / 8;
            let token = self.try_submit(OWNER, key, Kind::Get, patience);
            match (token, self.scanning()) {
                (Some(token), Some(scanning)) => _ = scanning.calls.insert(token, (id, answer)),
                _ => self.poll_soon(Host::Lister),
            }
        }
    }

    /// Tells the scan how an operation ended, if it is one of its own. A crash gives no result.
    pub fn end_scan_call(&mut self, token: Token, result: Option<&Result<Success, Failure>>) {
        let Some(scanning) = self.scanning() else { return };
        let Some((id, answer)) = scanning.calls.remove(&token) else { return };
        if let Some(result) = result {
            if let Ok(success) = result {
                scanning.read.insert(id, number(success.found.as_deref()).is_some());
            }
            let read = |Success { found, source, .. }| match found.zip(source) {
                Some((found, source)) => {
                    Decisions::default().resolve(id, (found.into(), source.origin))
                }
                None => Ok(Default::default()),
            };
            let result = result.clone().map_err(Error::from);
            _ = answer.send(result.and_then(|success| read(success).map_err(Error::NotApplied)));
        }
        self.poll_soon(Host::Lister);
    }

    fn poll_pass(&mut self) {
        let (now, mut requests) = (self.clock(Host::Lister).steady, Vec::new());
        let Some(pass) = self.scanning().and_then(|scan| scan.pass.as_mut()) else { return };
        let Some(ending) = pass.listing.poll(now, &mut requests) else {
            for (node, request) in requests {
                self.network.send(&mut self.env, Host::Lister, node, request);
            }
            return self.wake_at(Host::Lister, now + self.plan.storm / 16);
        };
        self.halt(Host::Lister);
        self.env.trace(Host::Lister, format_args!("ends a pass"));
        let map = self.some_map();
        let scan = self.scanning().expect("a pass is part of a scan");
        let pass = scan.pass.take().expect("it has just been polled");
        match ending {
            Ending::Listed(census) => {
                let runtime = scan.runtime.clone();
                let ids = self.judge_pass(pass, &census);
                let slots = Listed::Slots(Box::new(census.slots));
                runtime.end_listing([slots, Listed::Ids(ids), Listed::End]);
            }
            Ending::Moved(map) => {
                scan.map = map;
                self.env.count("listing: met a newer map");
            }
            Ending::Failed(cause) => {
                scan.map = map;
                scan.runtime.end_listing([Listed::Failed(Reason::Protocol(cause))]);
                self.env.count("listing: failed");
            }
        }
        self.pause_lister();
    }

    fn judge_pass(&mut self, Running { mut roll, saved, .. }: Running, census: &Census) -> Vec<Id> {
        let listed = roll.len();
        roll.retain(|_, witnesses| census.includes(*witnesses));
        self.env.add("listing: ids that a quorum lacked", (listed - roll.len()) as u64);
        self.env.count("listing: complete");
        let is_missed =
            |key: &&Key| census.slots.contains(slot(&key.id)) && !roll.contains_key(&key.id);
        if let Some(key) =
            saved.1.iter().filter(is_missed).find(|key| !self.may_have_vanished(key, saved.0))
        {
            self.oracle.fail(Check::Listed, format!("a listing lacks {key:?}"));
        }
        roll.into_keys().collect()
    }

    fn judge_scan(&mut self) {
        let Some(lister) = &mut self.lister else { return };
        let Some(Scanning { saved, read, given, .. }) = lister.scanning.take() else {
            return;
        };
        lister.is_owed = false;
        let is_missed = |key: &&Key| match read.get(&key.id) {
            Some(true) => !given.contains(&key.id.0[..]),
            has_value => has_value.is_none(),
        };
        if let Some(key) =
            saved.1.iter().filter(is_missed).find(|key| !self.may_have_vanished(key, saved.0))
        {
            self.oracle.fail(Check::Listed, format!("a scan lacks {key:?}"));
        }
        self.env.count("scan: complete");
        self.pause_lister();
    }
}
