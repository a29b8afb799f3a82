//! Four replicas in memory, on a network that takes a millisecond and loses nothing.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::task::Poll;

use bytes::Bytes;
use quorate_protocol::batch::{Batch, Item};
use quorate_protocol::client::{self, Cipher, Client, Operation};
use quorate_protocol::credential::{Admission, Credential, Grant, Role};
use quorate_protocol::crypto::{Cluster, Digest, PublicKey, SecretKey, Signed};
use quorate_protocol::fact::Fact;
use quorate_protocol::incarnation::Incarnation;
use quorate_protocol::map::{Map, MapBody, Node, NodeId, SlotSet, slot};
use quorate_protocol::placement::first_map;
use quorate_protocol::proposal::{Ballot, Bid, Ceiling, Proposal};
use quorate_protocol::record::{Fingerprint, Height, Id, Key, Namespace, Proof, Record, Version};
use quorate_protocol::replica::{
    self, Disk, Event, Machine, Marker, Output, Replica, SessionId, Tuning,
};
use quorate_protocol::storage::{
    self, Commit, Damaged, DiskFull, FeedPage, Note, Position, Retain, Space, Storage, Usage,
};
use quorate_protocol::time::{MILLISECOND, Micros, Now, SECOND};
use quorate_protocol::wire::{Reply, Request};

#[derive(Clone, Default)]
struct Contents {
    log: Vec<(Record, Fingerprint)>,
    /// Each key's last place in the log.
    places: BTreeMap<Key, usize>,
    notes: BTreeMap<Vec<u8>, Vec<u8>>,
    slots: Option<SlotSet>,
    rules: BTreeMap<Namespace, Retain>,
    space: Option<Space>,
    unreadable: BTreeMap<Key, Fingerprint>,
    /// Whether those records gave errors, and not bad checksums.
    has_read_errors: bool,
    is_stalled: bool,
    waits: usize,
    bytes_read: usize,
}

#[derive(Clone, Default)]
pub struct Memory(Rc<RefCell<Contents>>);

impl Memory {
    fn commit(&self, commit: Commit) {
        let mut contents = self.0.borrow_mut();
        let Contents { log, places, slots, rules, space, notes, unreadable, .. } = &mut *contents;
        if let Some(Space { reserve_left, .. }) = space {
            let records = commit.records.iter().map(|held| held.ciphertext().len() + 200);
            let is_new = |(name, _): &&(Vec<u8>, _)| !notes.contains_key(name);
            let added = commit.notes.iter().filter(is_new).flat_map(|(_, value)| value);
            let lasting = added.map(Vec::len);
            let left = reserve_left.checked_sub(records.chain(lasting).sum::<usize>() as u64);
            *reserve_left = left.expect("the reserve is used up");
        }
        for key in commit.discard.iter().filter(|key| unreadable.remove(key).is_some()) {
            places.remove(key);
        }
        for held in commit.records {
            unreadable.remove(&held.key());
            places.insert(held.key(), log.len());
            log.push((held.record(), held.fingerprint()));
        }
        *slots = commit.keep_only.or(slots.take());
        for (namespace, mut rule) in commit.retain {
            if let (Retain::From(new), Some(Retain::From(old))) = (rule, rules.get(&namespace)) {
                rule = Retain::From(new.max(*old));
            }
            rules.insert(namespace, rule);
        }
        places.retain(|key, place| {
            let generation = log[*place].0.version.generation;
            slots.as_ref().is_none_or(|slots| slots.contains(slot(&key.id)))
                && (rules.get(&key.namespace)).is_none_or(
                    |rule| matches!(rule, Retain::From(oldest) if generation >= *oldest),
                )
        });
        for (name, value) in commit.notes {
            match value {
                Some(value) => contents.notes.insert(name, value),
                None => contents.notes.remove(&name),
            };
        }
    }

    /// A second disk with the same contents.
    pub fn copy(&self) -> Self {
        Self(Rc::new(self.0.as_ref().clone()))
    }

    /// From now on, records and new notes come out of this reserve, and nothing refills it.
    pub fn set_space(&self, space: Space) {
        self.0.borrow_mut().space = Some(space);
    }

    /// While it is stalled, no record is in memory or comes there.
    pub fn stall(&self, is_stalled: bool) {
        self.0.borrow_mut().is_stalled = is_stalled;
    }

    /// How many reads have waited for it while it was stalled.
    pub fn waits(&self) -> usize {
        self.0.borrow().waits
    }

    /// The bytes of ciphertext that have been read from it.
    pub fn bytes_read(&self) -> usize {
        self.0.borrow().bytes_read
    }

    /// Only its first entry is ever too old to be in memory.
    fn is_feed_cold(&self, from: Position) -> bool {
        from == 0 && self.0.borrow().is_stalled
    }

    fn find(&self, key: &Key) -> Option<Record> {
        let mut contents = self.0.borrow_mut();
        let record = contents.log[*contents.places.get(key)?].0.clone();
        contents.bytes_read += record.ciphertext.len();
        Some(record)
    }

    /// Lengthens the feed with copies of its first record, in namespaces that alternate.
    pub fn pad(&self, count: usize) {
        let log = &mut self.0.borrow_mut().log;
        for serial in 0..count {
            let (mut record, fingerprint) = log[0].clone();
            record.key = Key { namespace: Namespace([serial as u8; 8]), id: id(serial) };
            log.push((record, fingerprint));
        }
    }

    /// Makes the record of `key` unreadable.
    pub fn damage(&self, key: Key) {
        let fingerprint = self.fingerprint(&key).unwrap().expect("it has a record");
        self.0.borrow_mut().unreadable.insert(key, fingerprint);
    }

    /// The same, but by an error of the disk, which lasts until [`Memory::recover`].
    pub fn fail_reads(&self, key: Key) {
        self.damage(key);
        self.0.borrow_mut().has_read_errors = true;
    }

    pub fn recover(&self) {
        self.0.borrow_mut().unreadable.clear();
    }

    fn check_readable(&self, key: &Key) -> Result<(), Damaged> {
        let is_unreadable = self.0.borrow().unreadable.contains_key(key);
        if is_unreadable { Err(Damaged::Record(*key)) } else { Ok(()) }
    }

    /// Loses a fact, as damage may.
    pub fn lose(&self, fact: &Fact) {
        let lost = borsh::to_vec(fact).unwrap();
        self.0.borrow_mut().notes.retain(|_, note| *note != lost);
    }

    pub fn note_bytes(&self) -> usize {
        self.0.borrow().notes.values().map(Vec::len).sum()
    }
}

impl Storage for Memory {
    fn fingerprint(&self, key: &Key) -> Result<Option<Fingerprint>, Damaged> {
        self.check_readable(key)?;
        let contents = self.0.borrow();
        Ok(contents.places.get(key).map(|&place| contents.log[place].1))
    }

    fn record(&self, key: &Key) -> Result<Option<Record>, Damaged> {
        self.check_readable(key)?;
        let (record, mut contents) = (self.find(key), self.0.borrow_mut());
        contents.waits += usize::from(contents.is_stalled && record.is_some());
        Ok(record)
    }

    fn try_record(&self, key: &Key) -> Result<Poll<Option<Record>>, Damaged> {
        self.check_readable(key)?;
        Ok(match self.find(key) {
            Some(_) if self.0.borrow().is_stalled => Poll::Pending,
            record => Poll::Ready(record),
        })
    }

    fn unreadable(&self) -> Vec<(Key, Fingerprint)> {
        self.0.borrow().unreadable.clone().into_iter().collect()
    }

    fn may_be_intact(&self, _: &Key) -> bool {
        self.0.borrow().has_read_errors
    }

    fn is_surely_below(&self, _: &Key, _: Height) -> bool {
        false
    }

    fn feed(&self, from: Position, limit: usize) -> Result<FeedPage, Damaged> {
        let is_cold = self.is_feed_cold(from);
        self.0.borrow_mut().waits += usize::from(is_cold);
        let log = &self.0.borrow().log[from as usize..];
        let entries: Vec<_> = log.iter().take(limit).map(|(r, listed)| (r.key, *listed)).collect();
        Ok(FeedPage { next: from + entries.len() as Position, entries, end: self.feed_end() })
    }

    fn try_feed(&self, from: Position, limit: usize) -> Result<Poll<FeedPage>, Damaged> {
        if self.is_feed_cold(from) {
            Ok(Poll::Pending)
        } else {
            self.feed(from, limit).map(Poll::Ready)
        }
    }

    fn feed_end(&self) -> Position {
        self.0.borrow().log.len() as Position
    }

    fn size(&self, key: &Key) -> Option<u64> {
        let contents = self.0.borrow();
        Some(storage::size(contents.log[*contents.places.get(key)?].0.ciphertext.len()))
    }

    fn usage(&self, namespace: &Namespace) -> Usage {
        let found = self.usages().into_iter().find(|(other, _)| other == namespace);
        found.map_or_else(Usage::default, |(_, usage)| usage)
    }

    fn usages(&self) -> Vec<(Namespace, Usage)> {
        let mut usages = BTreeMap::<_, Usage>::new();
        for key in self.0.borrow().places.keys() {
            let usage = usages.entry(key.namespace).or_default();
            usage.keys += 1;
            usage.bytes += self.size(key).unwrap_or(0);
        }
        usages.into_iter().collect()
    }

    fn space(&self) -> Space {
        self.0.borrow().space.unwrap_or(Space::UNLIMITED)
    }

    fn notes(&self) -> Result<Vec<Note>, Damaged> {
        Ok(self.0.borrow().notes.clone().into_iter().collect())
    }
}

pub fn key(seed: u8) -> SecretKey {
    SecretKey::from_seed([seed; 32])
}

pub fn server(i: u8) -> Node {
    let (name, address) = (format!("s{i}"), format!("s{i}:1"));
    Node { provider: name.clone(), name, address, key: key(i).public() }
}

pub fn id(serial: usize) -> Id {
    Id((serial as u128).to_be_bytes())
}

pub const OPERATOR: u8 = 9;
/// Sessions below this are the replicas', each named after the member that dialled it.
const FIRST_CALLER: SessionId = 100;

/// Rewrites a reply from one member to another, and gives its delay.
pub type Script = Box<dyn FnMut(usize, usize, &mut Reply) -> Micros>;

/// Members are numbered in the order of their ids.
pub struct Group {
    pub map: Map,
    pub now: Micros,
    pub replicas: Vec<Replica<Memory>>,
    pub disks: Vec<Memory>,
    pub script: Script,
    /// How long a disk takes over a commit.
    pub commit_time: Micros,
    /// The most bytes of ciphertext that one commit has had.
    pub largest_commit: usize,
    /// The most notes that one commit has had.
    pub most_notes: usize,
    /// Whether member 0's disk is full.
    pub is_full: bool,
    /// For the members that start from now on.
    pub tuning: Tuning,
    markers: BTreeMap<usize, Marker>,
    in_flight: BTreeMap<(Micros, u64), (usize, Event)>,
    serial: u64,
    /// What callers have been sent.
    heard: BTreeMap<SessionId, Vec<Reply>>,
    pub closed: Vec<SessionId>,
    /// What members have sent to servers that don't run.
    pub outgoing: Vec<(usize, NodeId, Request)>,
}

/// A session to one member.
#[derive(Clone, Copy)]
pub struct Caller(pub usize, pub SessionId);

impl Group {
    /// A group in which all vote.
    pub fn new() -> Self {
        Self::tuned(Tuning::default())
    }

    pub fn tuned(tuning: Tuning) -> Self {
        Self::in_map(tuning, |_| {})
    }

    /// The same, in a first map to which `add` may add servers. Those don't run.
    pub fn in_map(tuning: Tuning, add: impl FnOnce(&mut MapBody)) -> Self {
        let cluster = Cluster { operator: key(OPERATOR).public(), nonce: 0 };
        let mut body = first_map(cluster, 1, &[0, 1, 2, 3].map(server)).unwrap();
        add(&mut body);
        let mut group = Self {
            map: Map::sign(body, &key(OPERATOR)).unwrap(),
            now: 0,
            replicas: Vec::new(),
            disks: (0..4).map(|_| Memory::default()).collect(),
            script: Box::new(|_, _, _| MILLISECOND),
            commit_time: 0,
            largest_commit: 0,
            most_notes: 0,
            is_full: false,
            tuning,
            markers: BTreeMap::new(),
            in_flight: BTreeMap::new(),
            serial: FIRST_CALLER,
            heard: BTreeMap::new(),
            closed: Vec::new(),
            outgoing: Vec::new(),
        };
        for member in 0..4 {
            group.disks[member].commit(replica::format(&group.key(member).public(), None));
            group.replicas.push(group.start(member, Disk::default()));
        }
        group.run(SECOND);
        assert!((0..4).all(|member| group.is_voting(member)));
        group
    }

    fn start(&self, member: usize, disk: Disk) -> Replica<Memory> {
        let seed = [self.now.to_le_bytes(), member.to_le_bytes(), [0; 8], [0; 8]];
        let config = replica::Config {
            key: self.key(member),
            map: self.map.clone(),
            seed: seed.as_flattened().try_into().unwrap(),
            tuning: self.tuning,
        };
        Replica::start(self.clock(), config, self.disks[member].clone(), disk).unwrap().0
    }

    /// Restarts a member on an empty disk.
    pub fn wipe(&mut self, member: usize) {
        self.disks[member] = Memory::default();
        self.reboot(member);
    }

    /// Restarts a member without its marker, so that it must merge.
    pub fn reboot(&mut self, member: usize) {
        self.start_again(member, Disk::default());
    }

    /// The same, on a store that has found damage of unknown extent.
    pub fn reboot_damaged(&mut self, member: usize) {
        self.start_again(member, Disk { marker: None, damaged: true });
    }

    /// Restarts a member with its marker, so that it votes at once.
    pub fn restart(&mut self, member: usize) {
        self.start_again(member, Disk { marker: Some(self.markers[&member]), damaged: false });
    }

    fn start_again(&mut self, member: usize, disk: Disk) {
        self.replicas[member] = self.start(member, disk);
        self.in_flight.retain(|_, (to, _)| *to != member);
        for peer in (0..4).filter(|&peer| peer != member) {
            self.dial(peer, member);
        }
    }

    pub fn clock(&self) -> Now {
        Now { steady: self.now, wall: self.now }
    }

    pub fn node(&self, member: usize) -> NodeId {
        *self.map.nodes.keys().nth(member).unwrap()
    }

    fn member(&self, node: NodeId) -> usize {
        self.map.nodes.keys().position(|other| *other == node).unwrap()
    }

    pub fn key(&self, member: usize) -> SecretKey {
        (0..4).map(key).find(|key| key.public() == self.map.nodes[&self.node(member)].key).unwrap()
    }

    pub fn is_voting(&self, member: usize) -> bool {
        self.replicas[member].status().standing.is_voting()
    }

    /// How many lies the members have seen from each other since each started.
    pub fn lies(&self) -> u64 {
        self.replicas.iter().flat_map(|replica| replica.status().feeds).map(|feed| feed.lies).sum()
    }

    pub fn incarnation(&self, member: usize, number: u32) -> Signed<Incarnation> {
        let body = Incarnation { node: self.node(member), number, nonce: 0 };
        Signed::new(&self.map.cluster, &self.key(member), body)
    }

    pub fn tell(&mut self, member: usize, event: Event) {
        let now = self.clock();
        self.replicas[member].handle(now, event);
    }

    fn post(&mut self, delay: Micros, to: usize, event: Event) {
        self.serial += 1;
        self.in_flight.insert((self.now + delay, self.serial), (to, event));
    }

    fn dial(&mut self, from: usize, to: usize) {
        self.post(0, to, Event::Closed(from as SessionId));
        self.post(0, to, Event::Opened(from as SessionId, self.key(from).public()));
        self.post(0, from, Event::PeerConnected(self.node(to)));
    }

    pub fn run(&mut self, time: Micros) {
        for _ in 0..time / MILLISECOND {
            while let Some(due) = self.in_flight.first_entry().filter(|e| e.key().0 <= self.now) {
                let (to, event) = due.remove();
                self.tell(to, event);
            }
            for member in 0..4 {
                let (now, mut outputs) = (self.clock(), Vec::new());
                self.replicas[member].poll(now, &mut outputs);
                outputs.into_iter().for_each(|output| self.act(member, output));
            }
            self.now += MILLISECOND;
        }
    }

    fn act(&mut self, from: usize, output: Output) {
        match output {
            Output::Reply(session @ FIRST_CALLER.., reply) => {
                self.heard.entry(session).or_default().push(reply);
            }
            Output::Reply(to, mut reply) => {
                let delay = (self.script)(from, to as usize, &mut reply);
                self.post(delay, to as usize, Event::PeerReply(self.node(from), reply));
            }
            Output::Send(to, request) if self.member(to) > 3 => {
                self.outgoing.push((from, to, request));
            }
            Output::Connect(to, _) | Output::Disconnect(to) if self.member(to) > 3 => {}
            Output::Send(to, request) => {
                self.post(MILLISECOND, self.member(to), Event::Request(from as SessionId, request));
            }
            Output::Connect(to, _) => self.dial(from, self.member(to)),
            Output::Check(check) => self.tell(from, Event::Checked(check.run())),
            Output::Admit(..) => {}
            Output::Close(session) => self.closed.push(session),
            Output::Commit(..) if self.is_full && from == 0 => {
                self.tell(from, Event::Committed(Err(DiskFull)));
            }
            Output::Commit(commit, marker) => {
                self.markers.insert(from, marker);
                self.most_notes = self.most_notes.max(commit.notes.len());
                let bytes = commit.records.iter().map(|held| held.ciphertext().len()).sum();
                self.largest_commit = self.largest_commit.max(bytes);
                self.disks[from].commit(commit);
                match self.commit_time {
                    0 => self.tell(from, Event::Committed(Ok(()))),
                    time => self.post(time, from, Event::Committed(Ok(()))),
                }
            }
            other => panic!("{other:?}"),
        }
    }

    pub fn call(&mut self, member: usize, key: PublicKey, shown: Option<Credential>) -> Caller {
        self.serial += 1;
        let caller = Caller(member, self.serial);
        self.tell(member, Event::Opened(caller.1, key));
        self.send(caller, Request::Hello { credential: shown.map(Box::new), epoch: 1 });
        caller
    }

    pub fn send(&mut self, Caller(member, session): Caller, request: Request) {
        self.tell(member, Event::Request(session, request));
    }

    /// What has come since the last call.
    pub fn replies(&mut self, caller: Caller) -> Vec<Reply> {
        self.run(3 * MILLISECOND);
        self.heard(caller)
    }

    /// The replies that have come, with no wait.
    pub fn heard(&mut self, caller: Caller) -> Vec<Reply> {
        self.heard.remove(&caller.1).unwrap_or_default()
    }

    /// Makes the one writer of a namespace.
    pub fn writer(&self, namespace: u8) -> Writer {
        let (cluster, owner) = (self.map.cluster, key(100 + namespace));
        let (key, namespace) = (key(200 + namespace), Namespace([namespace; 8]));
        let secrets_check = Digest([0; 24]);
        let admission = Admission { namespace, owner: owner.public(), secrets_check };
        let grant = Grant { namespace, holder: key.public(), role: Role::Writer, expires: None };
        let credential = Credential {
            admission: Signed::new(&cluster, &self::key(OPERATOR), admission),
            grant: Signed::new(&cluster, &owner, grant),
        };
        Writer { cluster, namespace, key, credential }
    }
}

pub struct Writer {
    cluster: Cluster,
    pub namespace: Namespace,
    pub key: SecretKey,
    pub credential: Credential,
}

impl Writer {
    /// Another writer of its namespace.
    pub fn sibling(&self, key: SecretKey) -> Self {
        let grant = Grant { holder: key.public(), ..self.credential.grant.body };
        let grant = Signed::new(&self.cluster, &self::key(100 + self.namespace.0[0]), grant);
        Self { key, credential: Credential { grant, ..self.credential.clone() }, ..*self }
    }

    /// Opens a session, under a ceiling that allows any ballot.
    pub fn call(&self, group: &mut Group, member: usize) -> Caller {
        let caller = group.call(member, self.key.public(), Some(self.credential.clone()));
        group.send(caller, self.ceiling(1, Micros::MAX));
        caller
    }

    pub fn ceiling(&self, generation: u32, time: Micros) -> Request {
        let ceiling =
            Ceiling { namespace: self.namespace, signer: self.key.public(), generation, time };
        Request::Learn(Fact::Ceiling(Signed::new(&self.cluster, &self.key, ceiling)))
    }

    /// A proposal on an absent key.
    pub fn proposal(&self, id: Id, ciphertext: Bytes) -> Proposal {
        let bid = Bid { base: Version::ABSENT, ballot: Ballot { time: 1, proposer: 0 } };
        let version = Version::ABSENT.successor(1).unwrap();
        let item = writes::item(id, version, Some(bid), ciphertext.clone());
        let (batch, tree) = Batch::sign(&self.cluster, &self.key, self.namespace, vec![item]);
        let (signer, signature) = (self.key.public(), batch.signature);
        let proof = Proof { signer, signature, path: tree.path(0) };
        Proposal { key: Key { namespace: self.namespace, id }, bid, version, ciphertext, proof }
    }

    pub fn write(&self, item: Item) -> Request {
        self.write_all(vec![item])
    }

    pub fn write_all(&self, items: Vec<Item>) -> Request {
        let (batch, _) = Batch::sign(&self.cluster, &self.key, self.namespace, items);
        Request::Write { request: 1, batch: Arc::new(batch) }
    }
}

pub struct Plain;

impl Cipher for Plain {
    fn generation(&self) -> u32 {
        1
    }

    fn seal(&mut self, _: &Key, _: &Version, plaintext: &[u8]) -> Bytes {
        Bytes::copy_from_slice(plaintext)
    }

    fn open(&mut self, _: &Key, _: &Version, ciphertext: &[u8]) -> Option<Vec<u8>> {
        Some(ciphertext.to_vec())
    }
}

/// A client with a get under way, and a session to member 0.
pub fn client(group: &Group) -> Client<Plain> {
    let writer = group.writer(1);
    let config = client::Config {
        map: group.map.clone(),
        credential: writer.credential,
        key: writer.key,
        seed: [0; 32],
        tuning: client::Tuning::default(),
    };
    let mut client = Client::new(config, Plain);
    client.submit(group.clock(), 0, id(0), Operation::Get, 100 * SECOND);
    client.handle(group.clock(), client::Event::Connected(group.node(0)));
    client
}

/// The same client with a session at every member, and those sessions in the members' order.
pub fn connected_client(group: &mut Group) -> (Client<Plain>, Vec<Caller>) {
    let (writer, mut client, mut callers) = (group.writer(1), client(group), Vec::new());
    for member in 0..4 {
        client.handle(group.clock(), client::Event::Connected(group.node(member)));
        callers.push(group.call(member, writer.key.public(), Some(writer.credential.clone())));
    }
    (client, callers)
}

/// Gives `client` the replies that its sessions have got.
pub fn deliver_replies(group: &mut Group, client: &mut Client<impl Cipher>, callers: &[Caller]) {
    for &caller in callers {
        for reply in group.replies(caller) {
            client.handle(group.clock(), client::Event::Reply(group.node(caller.0), reply));
        }
    }
}
use crate::writes;
