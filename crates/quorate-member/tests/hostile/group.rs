//! Four replicas in memory, on a network that takes a millisecond and loses nothing.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use quorate_member::{Disk, Event, Machine, Marker, Origin, Output, Replica, SessionId, Tuning};
use quorate_protocol::credential::Credential;
use quorate_protocol::crypto::{Cluster, PublicKey, SecretKey, Signed};
use quorate_protocol::formats::pass;
use quorate_protocol::incarnation::Incarnation;
use quorate_protocol::map::{Map, MapBody, Node, NodeId};
use quorate_protocol::placement::first_map;
use quorate_protocol::record::Id;
use quorate_protocol::storage::DiskFull;
use quorate_protocol::time::{MILLISECOND, Micros, Now, SECOND};
use quorate_protocol::wire::{Reply, Request};

use crate::disk::{Memory, lengths};
use crate::writes::Writer;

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

/// The delay of a reply that is held back until another script lets it through, or its session ends.
pub const NEVER: Micros = 1000 * SECOND;
/// By then replicas have forgotten a batch, and their minimum ballots have passed it.
pub const LONG_AGO: Micros = 12 * SECOND;

type Script = Box<dyn FnMut(usize, usize, &mut Reply) -> Micros>;

/// Members are numbered in the order of their ids.
pub struct Group {
    pub map: Map,
    pub now: Micros,
    pub replicas: Vec<Replica<Memory>>,
    pub disks: Vec<Memory>,
    script: Script,
    /// The replies that it holds back, each after its sender and its receiver.
    withheld: Vec<(usize, usize, Reply)>,
    /// When the last reply from each member to each other arrives.
    arrivals: [[Micros; 4]; 4],
    /// Whether each member knows of its present session to each other. What it sends until then is dropped.
    is_connected: [[bool; 4]; 4],
    /// The request of each follower's pass that each member has last answered.
    pub asked: Rc<RefCell<BTreeMap<(usize, usize), pass::Request>>>,
    /// All the requests of each such session, by id.
    requests: BTreeMap<(usize, usize), BTreeMap<u64, pass::Request>>,
    /// How long a disk takes over a commit.
    pub commit_time: Micros,
    /// The most bytes of ciphertext that one commit has had.
    pub largest_commit: usize,
    /// The most notes that one commit has had.
    pub most_notes: usize,
    /// How often member 0 has allocated memory.
    pub allocations: u64,
    /// Whether member 0's disk is full.
    pub is_full: bool,
    /// For the members that start from now on.
    pub tuning: Tuning,
    pub markers: BTreeMap<usize, Marker>,
    in_flight: BTreeMap<(Micros, u64), (usize, Event)>,
    serial: u64,
    /// What callers have been sent.
    heard: BTreeMap<SessionId, Vec<Reply>>,
    pub closed: Vec<SessionId>,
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

    /// One whose tuning differs from the default by `edit`.
    pub fn with(edit: impl FnOnce(&mut Tuning)) -> Self {
        let mut tuning = Tuning::default();
        edit(&mut tuning);
        Self::tuned(tuning)
    }

    /// One in a first map to which `add` may add servers. Those don't run.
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
            withheld: Vec::new(),
            arrivals: Default::default(),
            is_connected: Default::default(),
            asked: Rc::default(),
            requests: BTreeMap::new(),
            commit_time: 0,
            largest_commit: 0,
            most_notes: 0,
            allocations: 0,
            is_full: false,
            tuning,
            markers: BTreeMap::new(),
            in_flight: BTreeMap::new(),
            serial: FIRST_CALLER,
            heard: BTreeMap::new(),
            closed: Vec::new(),
        };
        for member in 0..4 {
            group.disks[member].commit(&quorate_member::format(&group.key(member).public(), None));
            group.replicas.push(group.start(member, Disk::default()).0);
        }
        group.run(SECOND);
        assert!((0..4).all(|member| group.is_voting(member)));
        group
    }

    pub fn start(&self, member: usize, disk: Disk) -> (Replica<Memory>, Marker) {
        let seed = [self.now.to_le_bytes(), member.to_le_bytes(), [0; 8], [0; 8]];
        let config = quorate_member::Config {
            key: self.key(member),
            map: self.map.clone(),
            seed: seed.as_flattened().try_into().unwrap(),
            tuning: self.tuning,
        };
        Replica::start(self.clock(), config, self.disks[member].clone(), disk).unwrap()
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
        self.start_again(member, Disk { damaged: true, ..Disk::default() });
    }

    /// Restarts every member on a copy.
    pub fn restore(&mut self, copies: Vec<Memory>, origin: Origin) {
        self.disks = copies;
        (0..4).for_each(|it| self.reboot_on(it, origin));
    }

    pub fn reboot_on(&mut self, member: usize, origin: Origin) {
        self.start_again(member, Disk { origin, ..Disk::default() });
    }

    /// Restarts a member with its marker, so that it votes at once.
    pub fn restart(&mut self, member: usize) {
        self.restart_on(member, Origin::Own);
    }

    pub fn restart_on(&mut self, member: usize, origin: Origin) {
        let marker = Some(self.markers[&member]);
        self.start_again(member, Disk { marker, origin, ..Disk::default() });
    }

    fn start_again(&mut self, member: usize, disk: Disk) {
        self.replicas[member] = self.start(member, disk).0;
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

    pub fn member(&self, node: NodeId) -> usize {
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
        if let Event::PeerConnected(peer) = event {
            self.is_connected[member][self.member(peer)] = true;
        }
        let now = self.clock();
        self.count(member, |replica| replica.handle(now, event));
    }

    /// Does some of a member's work, and counts member 0's allocations.
    pub fn count(&mut self, member: usize, work: impl FnOnce(&mut Replica<Memory>)) {
        let counts = allocation_counter::measure(|| work(&mut self.replicas[member]));
        self.allocations += if member == 0 { counts.count_total } else { 0 };
    }

    fn post(&mut self, delay: Micros, to: usize, event: Event) {
        self.serial += 1;
        self.in_flight.insert((self.now + delay, self.serial), (to, event));
    }

    /// From now on, `script` rewrites each reply from one member to another, and gives its delay.
    pub fn set_script(&mut self, script: impl FnMut(usize, usize, &mut Reply) -> Micros + 'static) {
        self.script = Box::new(script);
        for (from, to, reply) in std::mem::take(&mut self.withheld) {
            self.pass_on(from, to, reply);
        }
    }

    /// A session keeps its order, so a slow reply holds up those behind it.
    fn pass_on(&mut self, from: usize, to: usize, mut reply: Reply) {
        if let Reply::Pass { request, .. } = reply {
            let session = self.requests.entry((from, to)).or_default();
            let is_ahead = |it: &(_, _, Reply)| {
                (it.0, it.1) == (from, to)
                    && it.2.request().is_some_and(|it| session.contains_key(&it))
            };
            if self.withheld.iter().any(is_ahead) {
                return self.withheld.push((from, to, reply));
            }
            let asked = session.get(&request);
            self.asked.borrow_mut().extend(asked.map(|it| ((from, to), it.clone())));
        }
        let delay = (self.script)(from, to, &mut reply);
        if delay >= NEVER {
            return self.withheld.push((from, to, reply));
        }
        let arrival = self.arrivals[from][to].max(self.now + delay);
        self.arrivals[from][to] = arrival;
        self.post(arrival - self.now, to, Event::PeerReply(self.node(from), reply));
    }

    fn dial(&mut self, from: usize, to: usize) {
        let node = self.node(to);
        self.in_flight.retain(|_, (at, event)| match event {
            Event::PeerReply(peer, _) => (*at, *peer) != (from, node),
            Event::Request(session, _) => (*at, *session) != (to, from as SessionId),
            _ => true,
        });
        self.is_connected[from][to] = false;
        let is_unread =
            |event: &Event| matches!(event, Event::Request(it, _) if *it == from as SessionId);
        self.in_flight.retain(|_, (at, event)| *at != to || !is_unread(event));
        self.withheld.retain(|(sender, receiver, _)| (*sender, *receiver) != (to, from));
        self.arrivals[to][from] = 0;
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
                self.count(member, |replica| replica.poll(now, &mut outputs));
                outputs.into_iter().for_each(|output| self.act(member, output));
            }
            self.now += MILLISECOND;
        }
    }

    /// Runs until `is_done`, which must hold within `limit`.
    #[track_caller]
    pub fn run_until(&mut self, limit: Micros, is_done: impl Fn(&Self) -> bool) {
        let deadline = self.now + limit;
        while !is_done(self) {
            assert!(self.now < deadline, "it did not happen in time");
            self.run(MILLISECOND);
        }
    }

    fn act(&mut self, from: usize, output: Output) {
        match output {
            Output::Reply(session @ FIRST_CALLER.., reply) => {
                self.heard.entry(session).or_default().push(reply);
            }
            Output::Reply(to, reply) => self.pass_on(from, to as usize, reply),
            Output::Send(to, _) | Output::Connect(to, _) | Output::Disconnect(to)
                if self.member(to) > 3 => {}
            Output::Send(to, _) if !self.is_connected[from][self.member(to)] => {}
            Output::Send(to, request) => {
                if let Request::Pass { request, message, .. } = &request {
                    let session = self.requests.entry((self.member(to), from)).or_default();
                    if let pass::Request::Open(_) = **message {
                        session.clear();
                    }
                    session.insert(*request, (**message).clone());
                }
                self.post(MILLISECOND, self.member(to), Event::Request(from as SessionId, request));
            }
            Output::Disconnect(to) => self.is_connected[from][self.member(to)] = false,
            Output::Connect(to, _) => self.dial(from, self.member(to)),
            Output::Check(check) => self.tell(from, Event::Checked(check.run())),
            Output::Admit(..) | Output::Released => {}
            Output::Close(session) => self.closed.push(session),
            Output::Commit(..) if self.is_full && from == 0 => {
                self.tell(from, Event::Committed(Err(DiskFull)));
            }
            Output::Commit(commit, marker) => {
                self.markers.insert(from, marker);
                self.most_notes = self.most_notes.max(commit.notes.len());
                self.largest_commit = self.largest_commit.max(lengths(&commit).sum());
                self.disks[from].commit(&commit);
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

    pub fn hang_up(&mut self, Caller(member, session): Caller) {
        self.tell(member, Event::Closed(session));
    }

    /// What has come since the last call.
    pub fn replies(&mut self, caller: Caller) -> Vec<Reply> {
        self.run(3 * MILLISECOND);
        self.heard(caller)
    }

    /// The same, without what a replica says unasked.
    pub fn answers(&mut self, caller: Caller) -> Vec<Reply> {
        use Reply::{Declined, Denied, Tell, Voted};
        let mut replies = self.replies(caller);
        replies.retain(|it| {
            it.request().is_some()
                || matches!(it, Tell { .. } | Declined { .. } | Voted(_) | Denied(_))
        });
        replies
    }

    /// The replies that have come, with no wait.
    pub fn heard(&mut self, caller: Caller) -> Vec<Reply> {
        self.heard.remove(&caller.1).unwrap_or_default()
    }

    /// The first writer of a namespace.
    pub fn writer(&self, namespace: u8) -> Writer {
        Writer::new(self.map.cluster, namespace)
    }
}
