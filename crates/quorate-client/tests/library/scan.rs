//! Scans, with servers that are down, behind, or lying about what they hold.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use futures_util::{FutureExt, StreamExt};
use quorate_client::changes::{self, Cursor};
use quorate_client::keys::{Owner, Role};
use quorate_client::rotation::Rotator;
use quorate_client::{Cause, Client, Error, Options, Reason, Scan, ScanPosition};
use quorate_member::{Event, Machine, Output};
use quorate_protocol::map::{Map, SLOTS, slot};
use quorate_protocol::placement;
use quorate_protocol::record::{Fingerprint, Id};
use quorate_protocol::time::Now;
use quorate_protocol::wire::{Reply, Request, RequestId};
use quorate_replica::Replica;

use crate::support::{Meddled, Meddler, PATIENCE, Server, TestCluster};

type Contents = BTreeMap<Vec<u8>, Vec<u8>>;
type Lie = fn(&mut Vec<Id>, &mut bool);

/// A replica that alters the pages of its lists.
struct Liar(Lie);

impl Meddler for Liar {
    fn poll(&mut self, replica: &mut Replica, now: Now, outputs: &mut Vec<Output>) {
        replica.poll(now, outputs);
        for output in outputs {
            if let Output::Reply(_, Reply::Listed { ids, more, .. }) = output {
                self.0(ids, more);
            }
        }
    }
}

const HIDE: Lie = |ids, more| (*ids, *more) = (Vec::new(), false);
const INVENT: Lie = |ids, _| ids.extend((0..500).map(|_| Id(rand::random())));
const ENDLESS: Lie = |ids, more| (*ids, *more) = (vec![Id(rand::random())], true);

fn fill(client: &Client, keys: usize) -> Contents {
    let pair = |n| (format!("key-{n}").into_bytes(), format!("value-{n}").into_bytes());
    let contents: Contents = (0..keys).map(pair).collect();
    let puts: Vec<_> = contents.iter().map(|(name, value)| client.put(name, value)).collect();
    puts.into_iter().for_each(|put| _ = put.wait().unwrap());
    contents
}

fn take(scan: &mut Scan, limit: usize, found: &mut Contents) -> usize {
    let entries = std::iter::from_fn(|| scan.wait_next()).take(limit).map(Result::unwrap);
    entries.map(|entry| assert_eq!(found.insert(entry.name, entry.value), None, "twice")).count()
}

fn all(mut scan: Scan) -> Contents {
    let mut found = Contents::new();
    take(&mut scan, usize::MAX, &mut found);
    assert_eq!(scan.position().progress(), 1.0);
    found
}

#[test]
fn a_scan_gives_the_live_keys_of_its_own_namespace() {
    let cluster = TestCluster::start(2);
    let client = cluster.client();
    assert_eq!(all(client.scan()), Contents::new());
    let other = Owner::create(&cluster.map.cluster, &cluster.operator).unwrap();
    fill(&cluster.client_with(&other.issue(Role::Writer, None)), 1500);

    let mut contents = fill(&client, 1000);
    client.delete(contents.pop_first().unwrap().0).wait().unwrap();
    client.put("key-7", "").wait().unwrap();
    contents.insert("key-7".into(), Vec::new());
    let reader = cluster.client_with(&cluster.owner.issue(Role::Reader, None));
    assert_eq!(all(reader.scan()), contents);
    assert_eq!(all(reader.scan().max_ids(50)), contents, "through temporary files");
}

#[test]
fn a_scan_resumes_exactly_where_it_stopped() {
    let cluster = TestCluster::start(2);
    let client = cluster.client();
    // More keys than slots, so that it often stops inside one.
    let contents = fill(&client, 8000);
    let (mut found, mut position) = (Contents::new(), ScanPosition::default());
    loop {
        let mut scan = client.scan_from(position);
        if take(&mut scan, 701, &mut found) == 0 {
            break;
        }
        position = borsh::from_slice(&borsh::to_vec(&scan.position()).unwrap()).unwrap();
    }
    assert!(found == contents);
}

#[test]
fn a_liar_hides_nothing_and_blocks_nothing() {
    let mut cluster = TestCluster::start(1);
    // This one stands for an honest server that missed every write, and has not caught up.
    cluster.servers[1].stop();
    let contents = fill(&cluster.client(), 1000);
    cluster.servers[1].start(|replica| Meddled(replica, Liar(HIDE)));
    for lie in [HIDE, INVENT, ENDLESS] {
        cluster.servers[0].start(move |replica| Meddled(replica, Liar(lie)));
        cluster.wait_until_voting();
        assert_eq!(all(cluster.client().scan()), contents);
    }
}

#[test]
fn a_liar_that_the_quorum_needs_adds_no_key_and_no_endless_wait() {
    let mut cluster = TestCluster::start(1);
    let contents = fill(&cluster.client(), 300);
    cluster.servers[0]
        .start(|replica| Meddled(replica, Liar(|ids, _| ids.push(Id(rand::random())))));
    cluster.wait_until_voting();
    cluster.servers[1].stop();
    assert_eq!(all(cluster.client().scan()), contents);

    cluster.servers[0].start(|replica| Meddled(replica, Liar(ENDLESS)));
    let mut scan = cluster.client().with_timeout(Duration::from_millis(300)).scan();
    let error = scan.wait_next().unwrap().unwrap_err();
    assert!(matches!(error, Error::NotApplied(Reason::Protocol(Cause::Unavailable { .. }))));
    assert!(error.to_string().contains("server-0"), "{error}");
    assert_eq!(scan.position(), ScanPosition::default());
}

/// A replica that answers no list of the last slot, while it is told to.
struct Unlisted(Arc<AtomicBool>, Vec<Event>);

impl Meddler for Unlisted {
    fn handle(&mut self, replica: &mut Replica, now: Now, event: Event) {
        match &event {
            Event::Request(_, Request::List { slots, .. }) if slots.contains(SLOTS - 1) => {
                self.1.push(event);
            }
            _ => replica.handle(now, event),
        }
    }

    fn poll(&mut self, replica: &mut Replica, now: Now, outputs: &mut Vec<Output>) {
        if !self.0.load(Relaxed) {
            self.1.drain(..).for_each(|event| replica.handle(now, event));
        }
        replica.poll(now, outputs);
    }
}

#[test]
fn a_scan_gives_its_first_slots_before_it_has_listed_the_last() {
    let (mut cluster, is_stuck) = (TestCluster::start(1), Arc::new(AtomicBool::new(true)));
    let client = cluster.client();
    let mut contents = fill(&client, 1000);
    // These make the namespace look large.
    for name in (0..).map(|n: u32| n.to_string()).filter(|it| slot(&client.id(it)) == 0).take(60) {
        client.put(&name, "").wait().unwrap();
        contents.insert(name.into(), Vec::new());
    }
    cluster.servers[0].start(|replica| Meddled(replica, Liar(HIDE)));
    for server in &mut cluster.servers[1..] {
        let is_stuck = is_stuck.clone();
        server.start(move |replica| Meddled(replica, Unlisted(is_stuck.clone(), Vec::new())));
    }
    cluster.wait_until_voting();
    let (mut scan, mut found) = (client.scan(), Contents::new());
    assert_eq!(take(&mut scan, 160, &mut found), 160);
    is_stuck.store(false, Relaxed);
    take(&mut scan, usize::MAX, &mut found);
    assert!(found == contents);
}

/// Applies a stream's events to `copy` until it has caught up, or gives a cursor after `most` keys. Returns the last
/// cursor, and how many keys came.
fn follow(
    client: &Client,
    mut cursor: Option<Cursor>,
    most: usize,
    copy: &mut Contents,
) -> (Option<Cursor>, usize) {
    let (mut stream, mut count) = (client.changes(cursor.clone()), 0);
    loop {
        match stream.wait_next().unwrap().unwrap() {
            changes::Event::Written(entry) => {
                copy.insert(entry.name, entry.value);
                count += 1;
                if count == most / 2 {
                    // A cursor is due by the time that it goes on.
                    std::thread::sleep(Duration::from_secs(1));
                }
            }
            changes::Event::Deleted(name) => _ = copy.remove(&name),
            changes::Event::Cursor(next) if count >= most / 2 => return (Some(next), count),
            changes::Event::Cursor(next) => cursor = Some(next),
            changes::Event::CaughtUp => return (cursor, count),
        }
    }
}

#[test]
fn a_stream_that_is_stopped_in_its_first_reading_goes_on_from_there() {
    const KEYS: usize = 6000;
    let cluster = TestCluster::start(2);
    let (client, began) = (cluster.client(), Instant::now());
    let (mut contents, mut copy) = (fill(&client, KEYS), Contents::new());
    // A stream repeats the writes that the watermark has yet to pass.
    while follow(&client, None, usize::MAX, &mut Contents::new()).1 > KEYS {
        assert!(began.elapsed() < 4 * PATIENCE);
        std::thread::sleep(Duration::from_secs(1));
    }
    let (cursor, first) = follow(&client, None, KEYS / 2, &mut copy);
    assert!(first < KEYS, "no cursor came among the keys");
    let given = Vec::from_iter(copy.keys().take(2).cloned());
    client.delete(&given[0]).wait().and(client.put(&given[1], "new").wait()).unwrap();
    contents.remove(&given[0]);
    contents.insert(given[1].clone(), "new".into());

    let stored = borsh::to_vec(&cursor).unwrap();
    let (_, rest) = follow(&client, borsh::from_slice(&stored).unwrap(), usize::MAX, &mut copy);
    assert!(copy == contents && first + rest < KEYS + 10, "{first} and {rest}");
}

/// A replica that leaves the prepares of one key unanswered, while it is told to.
struct Busy {
    key: Id,
    is_busy: Arc<AtomicBool>,
    held: Vec<Event>,
    /// The lookups that asked for it, and its number in each.
    spoiled: Vec<(RequestId, usize)>,
    /// The other keys that any replica has been asked to prepare.
    others: Arc<Mutex<BTreeSet<Id>>>,
}

impl Meddler for Busy {
    fn handle(&mut self, replica: &mut Replica, now: Now, mut event: Event) {
        // The busy key gets no answer in a column, so that it is prepared alone.
        if let Event::Request(_, Request::Lookup { request, lookup, .. }) = &mut event
            && lookup.prepare.is_some()
        {
            self.others.lock().unwrap().extend(lookup.reads.iter().filter(|id| **id != self.key));
            if let Some(number) = lookup.reads.iter().position(|id| *id == self.key) {
                Arc::make_mut(lookup).reads[number] = Id([0; 16]);
                self.spoiled.push((*request, number));
            }
        }
        if let Event::Request(
            _,
            Request::Ask(id, quorate_protocol::formats::messages::Ask::Prepare(_)),
        ) = &event
        {
            if *id == self.key {
                return self.held.push(event);
            }
            self.others.lock().unwrap().insert(*id);
        }
        replica.handle(now, event);
    }

    fn poll(&mut self, replica: &mut Replica, now: Now, outputs: &mut Vec<Output>) {
        if !self.is_busy.load(Relaxed) {
            self.held.drain(..).for_each(|event| replica.handle(now, event));
        }
        replica.poll(now, outputs);
        for output in outputs {
            if let Output::Reply(_, Reply::Found { request, found }) = output {
                for (_, number) in self.spoiled.extract_if(.., |(spoiled, _)| spoiled == request) {
                    found.fingerprints[number] = Fingerprint::NO_ANSWER;
                }
            }
        }
    }
}

#[test]
fn a_rotation_runs_ahead_of_a_busy_key_but_its_position_does_not() {
    // More than a scan has in flight.
    const KEYS: usize = 10_000;
    let mut cluster = TestCluster::start(1);
    let client = cluster.client();
    let key = fill(&client, KEYS).keys().map(|name| client.id(name)).min().unwrap();
    let (is_busy, others) = (Arc::new(AtomicBool::new(true)), Arc::<Mutex<_>>::default());
    for server in &mut cluster.servers {
        let (is_busy, others) = (is_busy.clone(), others.clone());
        server.start(move |replica| {
            let (is_busy, others) = (is_busy.clone(), others.clone());
            Meddled(replica, Busy { key, is_busy, held: Vec::new(), spoiled: Vec::new(), others })
        });
    }
    cluster.wait_until_voting();

    let options = Options { timeout: 2 * PATIENCE, ..Options::default() };
    let mut rotator = Rotator::open(&cluster.owner, cluster.map.clone(), options, None).unwrap();
    rotator.begin(&[]).unwrap();
    others.lock().unwrap().clear();
    let (mut scan, started) = (rotator.reencryption(&ScanPosition::default()), Instant::now());
    while others.lock().unwrap().len() < KEYS - 1 {
        assert!(scan.next().now_or_never().is_none(), "it passed the busy key");
        assert!(started.elapsed() < PATIENCE, "it waits for the busy key");
        std::thread::sleep(Duration::from_millis(1));
    }
    assert_eq!(scan.position(), ScanPosition::default());
    is_busy.store(false, Relaxed);
    assert_eq!(std::iter::from_fn(|| scan.wait_next()).map(Result::unwrap).count(), KEYS);
}

#[test]
fn a_rotation_of_several_groups_resumes_and_loses_nothing() {
    let cluster = TestCluster::start(5);
    let contents = fill(&cluster.client(), 3000);
    let reader = cluster.owner.issue(Role::Reader, None);
    let open = || {
        let options = Options { timeout: PATIENCE, ..Options::default() };
        let mut rotator =
            Rotator::open(&cluster.owner, cluster.map.clone(), options, None).unwrap();
        rotator.latest().unwrap();
        rotator
    };
    open().begin(&[reader.key.public()]).unwrap();
    let mut carry = open().reencryption(&ScanPosition::default());
    (0..1000).for_each(|_| drop(carry.wait_next().unwrap().unwrap()));
    let position = carry.position();
    drop(carry);
    assert!((0.2..0.5).contains(&position.progress()), "{}", position.progress());

    let mut carry = open().reencryption(&position);
    let carried = std::iter::from_fn(|| carry.wait_next()).map(Result::unwrap).count();
    assert!((2000..2100).contains(&carried) && carry.position().progress() == 1.0, "{carried}");
    open().finish(None, |_, _| {}).unwrap();
    assert!(all(cluster.client_with(&reader).scan()) == contents);
}

/// Adds a group, and sees the change through.
fn grow(cluster: &mut TestCluster) {
    for index in 4..8 {
        let mut server = Server::new(&cluster.dir, index);
        quorate_replica::format(&server.config).unwrap();
        server.start(|replica| replica);
        cluster.servers.push(server);
    }
    let nodes: Vec<_> = cluster.servers.iter().map(|server| server.node.clone()).collect();
    let (mut admin, started) = (cluster.admin(), Instant::now());
    let mut next = placement::revise(&cluster.map, &nodes).unwrap();
    while let Some(body) = next {
        let map = Map::sign(body, &cluster.operator).unwrap();
        loop {
            let offered = admin.offer_map(&map, PATIENCE).unwrap().values().all(Result::is_ok);
            let reports = admin.statuses(PATIENCE).into_iter();
            let reports = reports.filter_map(|(node, status)| Some((node, status.ok()?))).collect();
            if offered && placement::progress(&map, &reports).may_go_on() {
                break;
            }
            assert!(started.elapsed() < 2 * PATIENCE, "epoch {} is stuck", map.epoch());
            std::thread::sleep(Duration::from_millis(20));
        }
        next = placement::proceed(&map);
    }
}

#[test]
fn a_scan_spans_a_change_of_map() {
    let mut cluster = TestCluster::start(1);
    let contents = fill(&cluster.client(), 2000);
    let (mut scan, mut found) = (cluster.client().scan().max_ids(300), Contents::new());
    take(&mut scan, 100, &mut found);
    // This client has dialled nobody, so only its listing can learn the new map.
    let (resumed, mut found_too) = (cluster.client().scan_from(scan.position()), found.clone());
    grow(&mut cluster);
    take(&mut scan, usize::MAX, &mut found);
    found_too.extend(all(resumed));
    assert!(found == contents && found_too == contents);
}
