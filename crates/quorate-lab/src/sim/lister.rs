//! A reader that lists the namespace again and again, with the real listing.
//!
//! Each pass must find every key that was saved before it began. In a run that rotates, the owner
//! carries the keys that a scan found, so one that it missed is lost.

use std::collections::BTreeMap;

use quorate_protocol::client::Event;
use quorate_protocol::credential::{Credential, Role};
use quorate_protocol::crypto::SecretKey;
use quorate_protocol::listing::{Census, Ending, Listing, Pass, Witnesses};
use quorate_protocol::map::{Map, SLOTS, SlotSet, slot};
use quorate_protocol::record::{Id, Key};
use quorate_protocol::rotation::Decree;

use super::env::{Host, Task};
use super::network::{Arrival, Packet};
use super::oracle::Check;
use super::world::World;

pub struct Lister {
    pub key: SecretKey,
    credential: Credential,
    scan: Option<Scan>,
    /// Whether a scan must yet begin and end.
    pub is_owed: bool,
}

struct Scan {
    map: Map,
    decree: Option<Decree>,
    remaining: SlotSet,
    /// The keys found, by index.
    found: Vec<usize>,
    pass: Option<Running>,
}

struct Running {
    listing: Listing,
    roll: BTreeMap<Id, Witnesses>,
    saved: Vec<Key>,
}

impl World {
    /// Adds the lister to a storm.
    pub fn enter_lister(&mut self) {
        let key = SecretKey::generate(&mut self.env.rng);
        let credential = self.operator.grant(key.public(), Role::Reader);
        self.lister = Some(Lister { key, credential, scan: None, is_owed: false });
        let delay = self.env.up_to(self.plan.storm / 4);
        self.env.after(delay, Task::Start(Host::Lister));
    }

    /// Drops any scan under way, and begins one that must succeed.
    pub fn demand_listing(&mut self) {
        let Some(lister) = &mut self.lister else { return };
        (lister.scan, lister.is_owed) = (None, true);
        self.halt(Host::Lister);
        self.start_lister();
        self.demand("a listing ends", |world| world.lister.as_ref().is_some_and(|l| !l.is_owed));
    }

    fn some_map(&mut self) -> Map {
        let maps = self.operator.maps.iter().filter(|map| self.leads_to_the_cluster(map));
        self.env.pick(&Vec::from_iter(maps.cloned())).unwrap_or(self.operator.map().clone())
    }

    /// Begins a scan, or its next pass.
    pub fn start_lister(&mut self) {
        let (map, now) = (self.some_map(), self.clock(Host::Lister).steady);
        let is_rotating = self.rotator.as_ref().is_some_and(|rotator| !rotator.is_done());
        let decree = self.rotator.as_ref().and_then(|rotator| rotator.decree.clone());
        let Some(lister) = &mut self.lister else { return };
        if !(self.nemesis.storming || is_rotating || lister.is_owed) {
            return;
        }
        let remaining = SlotSet::from_fn(|_| true);
        let scan = Scan { map, decree, remaining, found: Vec::new(), pass: None };
        let scan = lister.scan.get_or_insert(scan);
        if scan.pass.is_some() {
            return;
        }
        let pass = Pass {
            credential: lister.credential.clone(),
            rotation: scan.decree.clone(),
            first: (0..SLOTS).find(|&s| scan.remaining.contains(s)).expect("the scan is not over"),
            wanted: scan.remaining.clone(),
            slack: self.env.one_of([2, 100]),
            // In the calm it grows, or a short storm's would never cover a replica's wait for a cold page.
            timeout: self.plan.storm / self.env.one_of([1, 4])
                + if self.nemesis.storming { 0 } else { self.env.now / 8 },
        };
        let listing = Listing::new(now, scan.map.clone(), pass);
        for node in listing.members() {
            self.network.connect(&mut self.env, Host::Lister, node);
        }
        let saved = self.oracle.saved_keys();
        scan.pass = Some(Running { listing, roll: BTreeMap::new(), saved });
        self.poll_soon(Host::Lister);
    }

    fn scan(&mut self) -> Option<&mut Scan> {
        self.lister.as_mut()?.scan.as_mut()
    }

    pub fn lister_receives(&mut self, Arrival { node, packet, .. }: Arrival) {
        let event = match packet {
            Packet::Open => Event::Connected(node),
            Packet::Reply(reply) => Event::Reply(node, reply),
            Packet::Close | Packet::Request(_) => Event::Disconnected(node, "closed".into()),
        };
        let now = self.clock(Host::Lister).steady;
        let Some(pass) = self.scan().and_then(|scan| scan.pass.as_mut()) else { return };
        let (witness, ids) = pass.listing.handle(now, event).unwrap_or_default();
        ids.into_iter().for_each(|id| *pass.roll.entry(id).or_default() |= witness);
        self.poll_soon(Host::Lister);
    }

    pub fn poll_lister(&mut self) {
        let (now, mut requests) = (self.clock(Host::Lister).steady, Vec::new());
        let Some(pass) = self.scan().and_then(|scan| scan.pass.as_mut()) else { return };
        let Some(ending) = pass.listing.poll(now, &mut requests) else {
            for (node, request) in requests {
                self.network.send(&mut self.env, Host::Lister, node, request);
            }
            return self.wake_at(Host::Lister, now + self.plan.storm / 16);
        };
        self.halt(Host::Lister);
        self.env.trace(Host::Lister, format_args!("ends a pass"));
        let map = self.some_map();
        let scan = self.scan().expect("a pass is part of a scan");
        let pass = scan.pass.take().expect("it has just been polled");
        match ending {
            Ending::Listed(census) => self.judge_pass(pass, &census),
            Ending::Moved(map) => {
                scan.map = map;
                self.env.count("listing: met a newer map");
            }
            Ending::Failed(_) => {
                scan.map = map;
                self.env.count("listing: failed");
            }
        }
        let pause = self.env.between(self.plan.weather.latency, self.plan.storm / 4);
        self.env.after(pause, Task::Start(Host::Lister));
    }

    fn judge_pass(&mut self, Running { mut roll, saved, .. }: Running, census: &Census) {
        let listed = roll.len();
        roll.retain(|_, witnesses| census.includes(*witnesses));
        self.env.add("listing: ids that a quorum lacked", (listed - roll.len()) as u64);
        self.env.count("listing: complete");
        let is_missed =
            |key: &&Key| census.slots.contains(slot(&key.id)) && !roll.contains_key(&key.id);
        if let Some(key) = saved.iter().find(is_missed) {
            self.oracle.fail(Check::Listed, format!("a listing lacks {key:?}"));
        }
        let found =
            Vec::from_iter((0..self.keys.len()).filter(|&k| roll.contains_key(&self.keys[k].id)));
        let Some(Lister { scan: Some(scan), is_owed, .. }) = &mut self.lister else { return };
        scan.found.extend(found);
        scan.remaining =
            SlotSet::from_fn(|s| scan.remaining.contains(s) && !census.slots.contains(s));
        if scan.remaining.count() == 0 {
            *is_owed = false;
            if let (Some(rotator), Some(decree)) = (&mut self.rotator, &scan.decree) {
                rotator.listed(decree, &scan.found);
            }
            self.lister.iter_mut().for_each(|lister| lister.scan = None);
        }
    }
}
