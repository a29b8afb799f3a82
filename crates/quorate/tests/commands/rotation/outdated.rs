//! Rotations beside a client of release 0.2.0, which can't follow one that skips numbers.

use std::time::{Duration, Instant};

use quorate_client::Client;
use quorate_client::keys::Access;
use quorate_net::{Endpoint, Event, Limits};
use quorate_protocol::record::Id;
use quorate_protocol::rotation::FIRST_DATED_GENERATION;
use quorate_protocol::wire::{Refusal, Reply, Request, Versions, Want};

use super::{OWNER, generation, issue, rotator};
use crate::harness::{Dev, eventually};

/// Sessions with every replica, under that release's version of the wire.
struct Outdated {
    endpoint: Endpoint,
    replicas: usize,
}

impl Outdated {
    fn connect(dev: &Dev, name: &str) -> Self {
        let access = Access::load(&dev.path(name)).unwrap();
        let map = Client::open(dev.manifest().client_config).unwrap().map();
        let limits = Limits { versions: Versions { oldest: 3, newest: 3 }, ..Limits::default() };
        let mut endpoint = Endpoint::with_limits(&access.key, limits).unwrap();
        map.nodes.iter().for_each(|(&id, node)| endpoint.connect(id, node));
        let mut this = Self { endpoint, replicas: map.nodes.len() };
        this.gather(|event| matches!(event, Event::Connected(_)).then_some(()));
        let credential = Some(Box::new(access.credential));
        for &id in map.nodes.keys() {
            let hello = Request::Hello { credential: credential.clone(), epoch: map.epoch() };
            this.endpoint.send(id, &hello);
        }
        eventually("every replica serves it", || this.read(dev).iter().all(Option::is_none));
        this
    }

    /// Waits until `pick` has taken one event for each replica.
    fn gather<T>(&mut self, pick: impl Fn(Event) -> Option<T>) -> Vec<T> {
        let (mut picked, began) = (Vec::new(), Instant::now());
        while picked.len() < self.replicas {
            assert!(began.elapsed() < Duration::from_secs(60), "a replica is silent");
            self.endpoint.flush();
            let wait = Some(Duration::from_secs(1));
            self.endpoint.poll(wait, |event| picked.extend(pick(event))).unwrap();
        }
        picked
    }

    /// Asks each replica for a key, and gives its refusal.
    fn read(&mut self, dev: &Dev) -> Vec<Option<Refusal>> {
        let read = Request::Read { request: 1, id: Id([1; 16]), want: Want::Fingerprint };
        let map = Client::open(dev.manifest().client_config).unwrap().map();
        map.nodes.keys().for_each(|&id| self.endpoint.send(id, &read));
        self.gather(|event| match event {
            Event::Reply(_, Reply::Holds { .. }) => Some(None),
            Event::Reply(_, Reply::Refused { why, .. }) => Some(Some(why)),
            _ => None,
        })
    }
}

#[test]
fn a_rotation_skips_no_number_while_it_keeps_an_outdated_client() {
    let dev = Dev::start("");
    issue(&dev, "old", "writer");
    issue(&dev, "new", "writer");
    let _sessions = Outdated::connect(&dev, "old");
    dev.run(&format!("namespace rotate {OWNER} --keep old new")).ok();
    assert_eq!(generation(&dev), 2);
    dev.run(&format!("namespace rotate {OWNER} --keep new")).ok();
    assert!(generation(&dev) > FIRST_DATED_GENERATION, "a dropped credential has no say");
}

#[test]
fn an_outdated_client_is_refused_until_a_rotation_that_skips_is_complete() {
    let dev = Dev::start("");
    let (key, client) = issue(&dev, "kept", "writer");
    let mut rotator = rotator(&dev).1;
    let next = rotator.begin(None, &[key.parse().unwrap()]).unwrap();
    let mut outdated = Outdated::connect(&dev, "kept");
    rotator.agree(None, &next).unwrap();
    rotator.deliver(&next).unwrap();
    eventually("every replica refuses it", || {
        outdated.read(&dev).iter().all(|why| *why == Some(Refusal::Unsupported))
    });
    client.put("balance", "100").wait().unwrap();
    dev.run(&format!("namespace rotate {OWNER}")).ok();
    eventually("it is served again", || outdated.read(&dev).iter().all(Option::is_none));
}
