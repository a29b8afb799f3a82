//! One group of real acceptors, passes and calls, on a virtual clock. Sessions keep their order or end.

mod client;
mod disk;
mod false_peer;
pub mod history;
mod liar;
mod member;
mod oracle;
pub mod peers;
pub mod plots;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

pub use client::Client;
pub use disk::Disk;
pub use false_peer::Manner;
use history::{Call, History};
pub use liar::Conduct;
use liar::Liar;
pub use member::{Member, Orders};
use oracle::Oracle;
use peers::{Packet, Trap};
use quorate_member::SessionId;
use quorate_member::acceptor::CheckedBatch;
use quorate_member::pass::{self, Checked, Settings};
use quorate_protocol::certificate::Vote;
use quorate_protocol::crypto::Digest;
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::formats::batch::Held;
use quorate_protocol::formats::bounds::{Bounds, Ceiling};
use quorate_protocol::formats::messages::{Ask, Tell};
use quorate_protocol::formats::votes::{BatchVotes, Bitmap};
use quorate_protocol::map::{Epoch, Map};
use quorate_protocol::offence::Offence;
use quorate_protocol::record::{Fingerprint, Id, Key, Namespace};
use quorate_protocol::rules::quorum::Faults;
use quorate_protocol::time::{MILLISECOND, Micros};
use rand::rngs::ChaCha12Rng;
use rand::{RngExt, SeedableRng};

use crate::samples;

#[derive(Clone, Debug)]
pub enum Request {
    Ask(Id, Ask),
    Ceiling(quorate_protocol::crypto::Signed<Ceiling>),
    Batch(CheckedBatch),
    Votes(BatchVotes),
}

#[derive(Clone, Debug)]
pub enum Reply {
    Tell(Id, Bounds, Tell),
    Vote { root: Digest, accepted: Bitmap, tails: Vec<(usize, Ballot)>, vote: Vote },
    WantVotes(Digest),
}

#[derive(Debug)]
enum Event {
    Request(usize, SessionId, Request),
    /// With the epoch and the incarnations of its member.
    Reply(usize, SessionId, Box<(Epoch, Vec<u32>, Reply)>),
    Peer(Box<Packet>),
    /// A member's store shows its commit, unless it has restarted since this start.
    Written(usize, u32),
    /// The member hears so.
    Landed(usize, u32),
    Checked(usize, u32, Checked),
    WakeMember(usize),
    WakeClient(usize),
}

/// Everything that has been signed, which liars can show at any time.
#[derive(Default)]
pub struct Signed {
    pub writes: BTreeMap<Fingerprint, Held>,

    pub batches: Vec<CheckedBatch>,
    pub votes: BTreeMap<Digest, BatchVotes>,
    pub ceiling: Ballot,
}

impl Signed {
    pub fn add(&mut self, epoch: Epoch, batch: &CheckedBatch) {
        for (index, write) in batch.writes().iter().enumerate() {
            self.writes.insert(write.rank().fingerprint, Held::Batched(batch.clone(), index));
        }
        let root = batch.root();
        self.votes.entry(root).or_insert(BatchVotes { root, epoch, votes: Vec::new() });
        self.batches.push(batch.clone());
    }
}

#[derive(Clone, Copy)]
pub struct Network {
    pub least_delay: Micros,
    pub jitter: Micros,
    /// The chance that a message is held for up to a second.
    pub stalls: f64,
    pub fsync: Micros,
}

impl Network {
    pub const CALM: Self = Self { least_delay: 1200, jitter: 600, stalls: 0.0, fsync: MILLISECOND };
}

/// A client's session to a member. A session's number names its client and how often it has been reset.
#[derive(Clone, Copy, Default)]
struct Link {
    resets: u64,
    last_request: Micros,
    last_reply: Micros,
}

pub struct Group {
    pub now: Micros,
    pub rng: ChaCha12Rng,
    pub map: Map,
    pub network: Network,
    /// The honest ones, whose ids come first. Those that join later come after the liars'.
    pub members: Vec<Member>,
    pub liars: Vec<Liar>,
    pub clients: Vec<Client>,
    pub history: History,
    pub signed: Signed,
    pub orders: Orders,
    pub oracle: Oracle,
    /// The keys that the oracle checks whenever a commit lands.
    pub watched: Vec<Key>,
    /// The client that decides the keys that members offer, and signs the time when they ask.
    pub janitor: Option<usize>,
    pub offers: BTreeSet<Key>,
    pub offences: Vec<Offence>,
    /// The bytes on the sessions of the followers that are listed here.
    pub peer_bytes: BTreeMap<usize, usize>,
    pub trap: Option<Trap>,
    pub held: Vec<Packet>,
    /// What waits behind those, by follower, peer and resets.
    behind: BTreeMap<(usize, usize, u64), Vec<Packet>>,
    /// What a formatted disk holds.
    pub blank: Disk,
    settings: Settings,
    last_incarnation: u32,
    cut_off: BTreeSet<usize>,
    /// Each follower's session to each peer.
    peer_links: BTreeMap<(usize, usize), Link>,
    links: BTreeMap<(usize, usize), Link>,
    agenda: BTreeMap<(Micros, u64), Event>,
    events: u64,
    wakes: BTreeMap<(bool, usize), Micros>,
}

pub fn is_traced() -> bool {
    static IS_TRACED: LazyLock<bool> =
        LazyLock::new(|| std::env::var_os("QUORATE_TRACE").is_some());
    *IS_TRACED
}

fn client_of(session: SessionId) -> usize {
    (session >> 32) as usize
}

impl Group {
    pub fn new(
        seed: u64,
        faults: usize,
        liars: &[Conduct],
        clients: usize,
        settings: Settings,
    ) -> Self {
        let (honest, map) = (3 * faults + 1 - liars.len(), samples::map(faults));
        let (faults, mut blank) = (Faults(faults), Disk::blank());
        blank.segment_bits = [0, 2, 8][seed as usize % 3];
        let (scope, phase) = (samples::scope(&map), pass::Phase::Serving);
        let followed = pass::Group {
            epoch: 1,
            scope,
            other_scopes: Vec::new(),
            phase,
            swapped_in: Vec::new(),
        };
        let member = |node| Member::new(node, followed.clone(), settings, blank.clone());
        let mut group = Self {
            now: 1000 * MILLISECOND,
            rng: ChaCha12Rng::seed_from_u64(seed),
            network: Network::CALM,
            members: (0..honest).map(member).collect(),
            liars: (honest..).zip(liars).map(|(at, it)| Liar::new(at, faults, *it, seed)).collect(),
            clients: (0..clients).map(|number| Client::new(number, map.clone())).collect(),
            map,
            history: History::default(),
            signed: Signed::default(),
            orders: Orders::default(),
            oracle: Oracle::default(),
            watched: Vec::new(),
            janitor: None,
            offers: BTreeSet::new(),
            offences: Vec::new(),
            peer_bytes: BTreeMap::new(),
            trap: None,
            held: Vec::new(),
            behind: BTreeMap::new(),
            blank,
            settings,
            last_incarnation: 1,
            cut_off: BTreeSet::new(),
            peer_links: BTreeMap::new(),
            links: BTreeMap::new(),
            agenda: BTreeMap::new(),
            events: 0,
            wakes: BTreeMap::new(),
        };
        (0..honest).for_each(|node| group.start(node, None));
        group
    }

    pub fn member(&self, node: usize) -> &Member {
        self.members.iter().find(|member| member.node == node).unwrap()
    }

    pub fn member_mut(&mut self, node: usize) -> &mut Member {
        self.members.iter_mut().find(|member| member.node == node).unwrap()
    }

    /// Changes how the liars treat their followers, who then have to ask again.
    pub fn set_manner(&mut self, manner: Manner) {
        for liar in 0..self.liars.len() {
            if std::mem::replace(&mut self.liars[liar].peer.manner, manner) != manner {
                self.reset_all(self.liars[liar].node);
            }
        }
    }

    fn offer(&mut self, node: usize, key: Key) {
        self.offers.insert(key);
        let is_heard = key == samples::key(key.id.0[0]) && !self.cut_off.contains(&node);
        if let Some(janitor) = self.janitor.filter(|_| is_heard) {
            self.call(janitor, key.id.0[0], Call::Tidy);
        }
    }

    fn ask_clock(&mut self, node: usize, namespace: Namespace) {
        if let Some(janitor) = self.janitor {
            let ceiling = samples::ceiling(namespace, samples::ballot(0), self.now);
            let (due, session) = (self.delay(), self.session(janitor, node));
            self.at(due, Event::Request(node, session, Request::Ceiling(ceiling)));
        }
    }

    fn at(&mut self, time: Micros, event: Event) {
        self.events += 1;
        self.agenda.insert((time, self.events), event);
    }

    fn delay(&mut self) -> Micros {
        let Network { least_delay, jitter, stalls, .. } = self.network;
        let most = if self.rng.random_bool(stalls) { 1000 * MILLISECOND } else { jitter };
        self.now + least_delay + self.rng.random_range(0..=most)
    }

    fn session(&mut self, client: usize, member: usize) -> SessionId {
        (client as u64) << 32 | self.links.entry((client, member)).or_default().resets
    }

    /// Ends a session, and loses what was on its way.
    pub fn reset(&mut self, client: usize, member: usize) {
        let link = self.links.entry((client, member)).or_default();
        *link = Link { resets: link.resets + 1, ..Link::default() };
        if let Some(index) = self.index_for(client, member) {
            self.clients[client].reconnected(index);
        }
    }

    /// A server's place in the group that a client knows.
    fn index_for(&self, client: usize, node: usize) -> Option<usize> {
        self.clients[client].map().layout.members(0).iter().position(|it| it.0 as usize == node)
    }

    /// Begins a call, unless the client has one of that key. Returns whether it did.
    pub fn call(&mut self, client: usize, key: u8, call: Call) -> bool {
        let has_begun = self.clients[client].begin(self.now, key, call, &mut self.history);
        self.poll_client(client);
        has_begun
    }

    /// The client ends its calls, and says nothing more about them.
    pub fn crash(&mut self, client: usize) {
        self.clients[client].crash(self.now, &mut self.history);
    }

    pub fn is_idle(&self) -> bool {
        self.clients.iter().all(Client::is_idle)
    }

    pub fn run_for(&mut self, duration: Micros) {
        let end = self.now + duration;
        while self.step(end) {}
        self.now = end;
    }

    /// Returns whether it came true in time.
    pub fn run_until(&mut self, limit: Micros, mut is_done: impl FnMut(&Self) -> bool) -> bool {
        let end = self.now + limit;
        while !is_done(self) && self.now < end {
            self.run_for(20 * MILLISECOND);
        }
        is_done(self)
    }

    /// Returns whether every call ended in time.
    pub fn run_until_idle(&mut self, limit: Micros) -> bool {
        let end = self.now + limit;
        while self.history.unfinished() > 0 && self.step(end) {}
        self.is_idle()
    }

    /// Handles the next event, if it is due by `end`.
    pub fn step(&mut self, end: Micros) -> bool {
        let Some(next) = self.agenda.first_entry().filter(|next| next.key().0 <= end) else {
            return false;
        };
        let ((time, _), event) = next.remove_entry();
        self.now = self.now.max(time);
        if is_traced() && matches!(event, Event::Request(..) | Event::Reply(..)) {
            println!("{time} {event:?}");
        }
        match event {
            Event::Request(member, session, request)
                if session == self.session(client_of(session), member) =>
            {
                self.serve(member, session, request);
            }
            Event::Reply(member, session, reply)
                if session == self.session(client_of(session), member) =>
            {
                let ((epoch, incarnations, reply), number) = (*reply, client_of(session));
                let (index, client) = (self.index_for(number, member), &mut self.clients[number]);
                if let Some(index) = index.filter(|_| epoch == client.map().epoch()) {
                    if incarnations.is_empty() || client.learn(index, &incarnations) {
                        client.hear(index, reply);
                    }
                    self.poll_client(number);
                }
            }
            Event::Peer(packet) => self.deliver(*packet),
            Event::Written(member, starts) if starts == self.member(member).starts => {
                self.member_mut(member).write_commit();
                let due = self.now + self.rng.random_range(0..=self.network.fsync / 4);
                self.at(due, Event::Landed(member, starts));
                self.watched.clone().into_iter().for_each(|key| self.check(key));
            }
            Event::Landed(node, starts) if starts == self.member(node).starts => {
                let member = self.members.iter_mut().find(|it| it.node == node).unwrap();
                member.landed(self.now, &mut self.signed);
                self.poll_member(node);
                self.watched.clone().into_iter().for_each(|key| self.check(key));
            }
            Event::Checked(node, starts, checked) if starts == self.member(node).starts => {
                let (now, member) = (self.now, self.member_mut(node));
                member.passes.checked(now, &member.disk, checked);
                self.poll_member(node);
            }
            Event::WakeMember(member) if self.wakes.get(&(true, member)) == Some(&time) => {
                self.wakes.remove(&(true, member));
                self.poll_member(member)
            }
            Event::WakeClient(client) if self.wakes.remove(&(false, client)).is_some() => {
                self.poll_client(client)
            }
            _ => {}
        }
        true
    }

    fn serve(&mut self, node: usize, session: SessionId, request: Request) {
        let (now, epoch) = (self.now, self.clients[client_of(session)].map().epoch());
        if let Some(liar) = self.liars.iter_mut().find(|liar| liar.node == node) {
            let replies = liar.answer(epoch, request, &self.signed);
            replies.into_iter().for_each(|it| self.reply(node, session, (epoch, Vec::new(), it)));
        } else if !self.cut_off.contains(&node) && self.member(node).group.epoch == epoch {
            self.member_mut(node).handle(now, session, request);
            self.poll_member(node);
        }
    }

    fn reply(&mut self, member: usize, session: SessionId, reply: (Epoch, Vec<u32>, Reply)) {
        let due = self.delay();
        let link = self.links.entry((client_of(session), member)).or_default();
        link.last_reply = link.last_reply.max(due);
        let due = link.last_reply;
        self.at(due, Event::Reply(member, session, Box::new(reply)));
    }

    fn wake(&mut self, who: (bool, usize), time: Micros, event: Event) {
        if time < self.wakes.get(&who).copied().unwrap_or(Micros::MAX) {
            self.wakes.insert(who, time);
            self.at(time, event);
        }
    }

    pub fn poll_member(&mut self, node: usize) {
        let (now, member) = (self.now, self.member_mut(node));
        let ((replies, outputs), has_begun) = (member.poll(now), member.begin_commit(now));
        let (epoch, starts, wake) = (member.group.epoch, member.starts, member.next_wake());
        for (session, reply) in replies {
            if client_of(session) < self.clients.len() && !self.cut_off.contains(&node) {
                self.reply(node, session, (epoch, self.member(node).numbers(), reply));
            }
        }
        outputs.into_iter().for_each(|output| self.carry_out(node, output));
        if has_begun {
            let due = now + self.rng.random_range(self.network.fsync / 2..=self.network.fsync);
            self.at(due, Event::Written(node, starts));
        }
        self.wake((true, node), wake.max(now + 1), Event::WakeMember(node));
    }

    fn poll_client(&mut self, client: usize) {
        for (member, request) in
            self.clients[client].poll(self.now, &mut self.history, &mut self.signed)
        {
            let member = self.clients[client].map().layout.members(0)[member].0 as usize;
            let (due, session) = (self.delay(), self.session(client, member));
            let link = self.links.entry((client, member)).or_default();
            link.last_request = link.last_request.max(due);
            let due = link.last_request;
            self.at(due, Event::Request(member, session, request));
        }
        self.wake((false, client), self.clients[client].next_wake(), Event::WakeClient(client));
    }
}
