//! One group of real acceptors and real calls, on a virtual clock. Sessions keep their order or end.

mod client;
pub mod history;
mod liar;
mod member;

use std::collections::BTreeMap;
use std::sync::LazyLock;

pub use client::Client;
use history::{Call, History};
pub use liar::Conduct;
use liar::Liar;
pub use member::{Disk, Member};
use quorate_protocol::certificate::Vote;
use quorate_protocol::crypto::Digest;
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::formats::batch::Held;
use quorate_protocol::formats::bounds::Bounds;
use quorate_protocol::formats::messages::{Ask, Tell};
use quorate_protocol::formats::votes::{BatchVotes, Bitmap};
use quorate_protocol::map::Map;
use quorate_protocol::record::{Fingerprint, Id};
use quorate_protocol::replica::SessionId;
use quorate_protocol::replica::acceptor::{CheckedBatch, Settings};
use quorate_protocol::rules::quorum::Faults;
use quorate_protocol::time::{MILLISECOND, Micros};
use rand::rngs::ChaCha12Rng;
use rand::{RngExt, SeedableRng};

use crate::samples;

#[derive(Clone, Debug)]
pub enum Request {
    Ask(Id, Ask),
    Ceiling(Ballot),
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
    Reply(usize, SessionId, Reply),
    /// A member's commit ends, unless it has restarted since this start.
    Synced(usize, u32),
    Receipts(usize, Id, Fingerprint),
    WakeMember(usize),
    WakeClient(usize),
}

/// Everything that has been signed, which liars can show at any time.
#[derive(Default)]
pub struct Signed {
    pub writes: BTreeMap<Fingerprint, Held>,
    /// The honest members that have voted for each write.
    pub voters: BTreeMap<Fingerprint, Vec<usize>>,
    pub votes: BTreeMap<Digest, BatchVotes>,
    pub ceiling: Ballot,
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
    /// The honest ones come first.
    pub members: Vec<Member>,
    pub liars: Vec<Liar>,
    pub clients: Vec<Client>,
    pub history: History,
    pub signed: Signed,
    /// Whether members learn that their tops are final.
    pub has_receipts: bool,
    links: BTreeMap<(usize, usize), Link>,
    agenda: BTreeMap<(Micros, u64), Event>,
    events: u64,
    wakes: BTreeMap<(bool, usize), Micros>,
}

static IS_TRACED: LazyLock<bool> = LazyLock::new(|| std::env::var_os("QUORATE_TRACE").is_some());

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
        let faults = Faults(faults);
        Self {
            now: 1000 * MILLISECOND,
            rng: ChaCha12Rng::seed_from_u64(seed),
            network: Network::CALM,
            members: (0..honest).map(|member| Member::new(member, faults, settings)).collect(),
            liars: (honest..).zip(liars).map(|(at, it)| Liar::new(at, faults, *it, seed)).collect(),
            clients: (0..clients).map(|number| Client::new(number, map.clone())).collect(),
            map,
            history: History::default(),
            signed: Signed::default(),
            has_receipts: true,
            links: BTreeMap::new(),
            agenda: BTreeMap::new(),
            events: 0,
            wakes: BTreeMap::new(),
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
        self.clients[client].reconnected(member);
    }

    pub fn restart(&mut self, member: usize, keeps_commit: bool) {
        self.members[member].restart(keeps_commit);
        (0..self.clients.len()).for_each(|client| self.reset(client, member));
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
        if *IS_TRACED && matches!(event, Event::Request(..) | Event::Reply(..)) {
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
                self.clients[client_of(session)].hear(member, reply);
                self.poll_client(client_of(session));
            }
            Event::Synced(member, starts) if starts == self.members[member].starts => {
                for write in self.members[member].synced(self.now, &mut self.signed) {
                    self.count_receipt(member, write);
                }
                self.poll_member(member);
            }
            Event::Receipts(member, id, write) => {
                self.members[member].acceptor.make_final(id, write);
                self.poll_member(member);
            }
            Event::WakeMember(member) if self.wakes.remove(&(true, member)).is_some() => {
                self.poll_member(member)
            }
            Event::WakeClient(client) if self.wakes.remove(&(false, client)).is_some() => {
                self.poll_client(client)
            }
            _ => {}
        }
        true
    }

    fn serve(&mut self, member: usize, session: SessionId, request: Request) {
        if let Some(liar) = member.checked_sub(self.members.len()) {
            let replies = self.liars[liar].answer(request, &self.signed);
            replies.into_iter().for_each(|reply| self.reply(member, session, reply));
        } else {
            self.members[member].handle(self.now, session, request);
            self.poll_member(member);
        }
    }

    /// Liars give a receipt for everything, so a write is final once enough honest members have it.
    fn count_receipt(&mut self, member: usize, write: Held) {
        let (id, fingerprint) = (write.key().id, write.rank().fingerprint);
        let voters = self.signed.voters.entry(fingerprint).or_default();
        voters.extend((!voters.contains(&member)).then_some(member));
        if self.has_receipts && voters.len() + self.liars.len() >= self.map.quorum() {
            for member in voters.clone() {
                let due = self.delay() + self.rng.random_range(0..100 * MILLISECOND);
                self.at(due, Event::Receipts(member, id, fingerprint));
            }
        }
    }

    fn reply(&mut self, member: usize, session: SessionId, reply: Reply) {
        let due = self.delay();
        let link = self.links.entry((client_of(session), member)).or_default();
        link.last_reply = link.last_reply.max(due);
        let due = link.last_reply;
        self.at(due, Event::Reply(member, session, reply));
    }

    fn wake(&mut self, who: (bool, usize), time: Micros, event: Event) {
        if time < self.wakes.get(&who).copied().unwrap_or(Micros::MAX) {
            self.wakes.insert(who, time);
            self.at(time, event);
        }
    }

    fn poll_member(&mut self, member: usize) {
        for (session, reply) in self.members[member].poll(self.now) {
            self.reply(member, session, reply);
        }
        if self.members[member].begin_commit() {
            let due = self.now + self.rng.random_range(self.network.fsync / 2..=self.network.fsync);
            self.at(due, Event::Synced(member, self.members[member].starts));
        }
        self.wake(
            (true, member),
            self.members[member].acceptor.next_wake(),
            Event::WakeMember(member),
        );
    }

    fn poll_client(&mut self, client: usize) {
        for (member, request) in
            self.clients[client].poll(self.now, &mut self.history, &mut self.signed)
        {
            let (due, session) = (self.delay(), self.session(client, member));
            let link = self.links.entry((client, member)).or_default();
            link.last_request = link.last_request.max(due);
            let due = link.last_request;
            self.at(due, Event::Request(member, session, request));
        }
        self.wake((false, client), self.clients[client].next_wake(), Event::WakeClient(client));
    }
}
