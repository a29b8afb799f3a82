//! One real member, which is number 0, beside three peers that say what a test has told them to.

use std::collections::{BTreeMap, VecDeque};
use std::mem::take;

use quorate_member::acceptor::CheckedBatch;
use quorate_member::pass::{Cause, Group, Output, Phase, Settings};
use quorate_protocol::crypto::Signed as Statement;
use quorate_protocol::formats::ballot::{Ballot, Rank};
use quorate_protocol::formats::batch::{Held, SignedWrite};
use quorate_protocol::formats::bounds::{Bounds, Horizon, State};
use quorate_protocol::formats::horizon::{Endorsement, HorizonCertificate};
use quorate_protocol::formats::pass::*;
use quorate_protocol::formats::votes::Bitmap;
use quorate_protocol::formats::write::HashedWrite;
use quorate_protocol::incarnation::Condition;
use quorate_protocol::map::NodeId;
use quorate_protocol::offence::Offence;
use quorate_protocol::record::{Id, Key};
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};
use quorate_protocol::wire::Cursor;

use super::quick;
use crate::group::{self, Disk, Member, Orders, Signed};
use crate::samples::{
    NAMESPACE, NAMESPACES, ballot, batch, ceiling, cluster, key, map, scope, server, write,
};

pub const PEERS: [usize; 3] = [1, 2, 3];

pub struct Puppet {
    pub stance: Stance,
    pub epoch: u64,
    pub incarnations: BTreeMap<NodeId, u32>,
    /// What it answers to lookups and fetches.
    pub tops: BTreeMap<Id, (Held, State)>,
    pub accepted_in: Vec<(NodeId, u32)>,
    /// What it sends next.
    pub receipts: Vec<Receipt>,
    pub evidence: Evidence,
    pub present: Micros,
    /// The batches that it can give.
    pub batches: Vec<CheckedBatch>,
    /// Whether its listings have its tops, and whether they end.
    pub lists: bool,
    pub ends_listings: bool,
    /// Whether every page of them has its tops again.
    pub repeats: bool,
    /// Whether each of its pages is full of its one report, and says that there is more.
    pub has_endless_reports: bool,
    /// Where they say that they have got to. One that begins there names nothing.
    pub cursor: Option<Cursor>,
    /// How far its pages say that their receipts reach.
    pub receipted: Option<(Cursor, u64)>,
    /// What it gives in place of a listing that asks for a replay.
    pub replay: Option<Vec<Receipt>>,
    /// They show no lower bound.
    pub least_bound: Ballot,
    /// Whether it has stayed through a switch, and knows none of its accepts to be older.
    pub has_new_accepts: bool,
    /// Whether it tells lookups that every key is absent, and the state that it gives "absent".
    pub answers_absent: bool,
    pub absent_state: State,
    /// Whether it confirms the runs that are as expected, in place of spelling them out.
    pub confirms: bool,
    /// Whether fetches get its tops, and what they get in their place.
    pub gives_writes: bool,
    pub forged: Option<SignedWrite>,
    /// How many of a fetch's keys it answers.
    pub most_writes: usize,
    /// How many requests it answers in a step.
    pub most_answers: usize,
    /// It leaves a request unanswered while this passes.
    pub ignores: fn(&Request) -> bool,
    pub requests: Vec<Request>,
    unanswered: VecDeque<Request>,
    listing: Option<(Ballot, bool)>,
}

impl Puppet {
    fn answer(&mut self, request: Request) -> Reply {
        let report = |it: &mut Self| {
            vec![Report {
                namespace: NAMESPACE,
                stance: it.stance,
                evidence: Evidence { present: it.present, ..take(&mut it.evidence) },
            }]
        };
        let is_page = matches!(request, Request::Open(_) | Request::Pull { .. });
        let (mut reports, body) = match request {
            Request::Open(_) => (report(self), Body::Page(Page::default())),
            Request::Pull { list, entries, .. } => {
                self.listing = list
                    .first()
                    .map(|it| {
                        (it.least, self.lists && it.namespace == NAMESPACE && it.from.is_none())
                    })
                    .or(self.listing);
                let mut page = Page { receipts: take(&mut self.receipts), ..Page::default() };
                page.receipted = self.receipted;
                if list.iter().any(|it| it.receipts.is_some())
                    && let Some(replay) = self.replay.take()
                {
                    (page.receipts, page.is_replay, page.ends_listing) = (replay, true, true);
                } else if let Some((least, is_due)) = self.listing.as_mut().filter(|_| entries > 0)
                {
                    let is_due = take(is_due) || self.repeats;
                    let tops = self.tops.iter().map(|(id, (write, _))| (*id, write.rank()));
                    for (id, Rank { ballot, fingerprint }) in
                        tops.filter(|it| is_due && it.1.ballot >= *least)
                    {
                        page.entries.push(Entries {
                            namespace: NAMESPACE,
                            bound: ballot.max(self.least_bound),
                            tops: vec![(id, fingerprint)],
                        });
                    }
                    (page.ends_listing, page.cursor) = (self.ends_listings, self.cursor);
                }
                page.has_more = self.has_endless_reports;
                let count = if self.has_endless_reports { MAX_REPORTS - 1 } else { 1 };
                ((0..count).flat_map(|_| report(self)).collect(), Body::Page(page))
            }
            Request::Lookup { ids, expected, is_for_old_group, .. } => {
                let show = |state| match state {
                    State::Accepted if is_for_old_group && self.has_new_accepts => State::Copied,
                    state => state,
                };
                let top = |id: &Id| {
                    self.tops
                        .get(id)
                        .filter(|_| !self.answers_absent)
                        .map_or((Rank::ABSENT, self.absent_state), |it| (it.0.rank(), show(it.1)))
                };
                let answer = |(number, ids): (usize, &[Id])| {
                    let run = Vec::from_iter(ids.iter().map(top));
                    let digest = run_digest(&Vec::from_iter(run.iter().map(|it| it.0.fingerprint)));
                    let is_expected = run.iter().all(|it| it.1 == State::Final)
                        && expected.as_ref().is_some_and(|it| it[number] == digest);
                    Some(run).filter(|_| !(self.confirms && is_expected))
                };
                let runs = ids.chunks(RUN).enumerate().map(answer).collect();
                (report(self), Body::Answers(runs, self.accepted_in.clone()))
            }
            Request::Fetch(_, ids) => {
                let writes = ids.iter().take(self.most_writes).map(|id| {
                    self.tops
                        .get(id)
                        .filter(|_| self.gives_writes)
                        .map(|it| self.forged.clone().unwrap_or(it.0.signed()))
                });
                (Vec::new(), Body::Writes(writes.collect()))
            }
            Request::Batches(roots) => {
                let find = |(_, root)| self.batches.iter().find(|batch| batch.root() == root);
                let batches =
                    roots.into_iter().map(find).map(|it| Some((it?.writer().key, it?.batch())));
                (Vec::new(), Body::Batches(batches.collect()))
            }
        };
        let idle = Stance { bounds: Bounds::default(), ..self.stance };
        reports.extend(is_page.then(|| Report {
            namespace: NAMESPACES[1],
            stance: idle,
            evidence: Evidence::default(),
        }));
        let incarnations = self.incarnations.clone().into_iter().collect();
        Reply { epoch: self.epoch, incarnations, reports, body }
    }

    pub fn give_receipt(&mut self, batch: &CheckedBatch, accepted: Option<Bitmap>) {
        self.receipts.push(Receipt { namespace: NAMESPACE, root: batch.root(), accepted });
    }

    pub fn hold(&mut self, batch: &CheckedBatch, state: State) {
        for (index, write) in batch.writes().iter().enumerate() {
            self.tops.insert(write.key().id, (Held::Batched(batch.clone(), index), state));
        }
    }
}

pub struct Bench {
    pub now: Micros,
    pub member: Member,
    pub peers: BTreeMap<usize, Puppet>,
    pub orders: Orders,
    /// Whether the member's commits land.
    pub has_disk: bool,
    pub offers: Vec<Key>,
    pub offences: Vec<Offence>,
    pub to_clients: Vec<group::Reply>,
    /// What it has answered its followers.
    pub answers: VecDeque<(NodeId, Reply)>,
    signed: Signed,
    is_committing: bool,
}

/// A batch with one write of key 1.
pub fn put(counter: u64) -> CheckedBatch {
    batch([write(key(1), counter, &[], b"a value!")])
}

pub fn rank(batch: &CheckedBatch) -> Rank {
    batch.writes()[0].rank()
}

pub fn endorsement(
    member: usize,
    watermark: Ballot,
    clock: Micros,
    known: [u32; 4],
) -> Statement<Endorsement> {
    let (scope, incarnations) = (scope(&map(1)).digest(), known.to_vec());
    let body = Endorsement {
        scope,
        namespace: NAMESPACE,
        watermark,
        ripe: watermark,
        clock,
        incarnations,
    };
    Statement::new(&cluster(), &server(member), body)
}

pub fn certificate(watermark: Ballot, clock: Micros) -> HorizonCertificate {
    let each = PEERS.map(|it| (it as u16, endorsement(it, watermark, clock, [1; 4])));
    HorizonCertificate { scope: scope(&map(1)), endorsements: each.to_vec() }
}

impl Bench {
    pub fn new() -> Self {
        Self::with(0, quick())
    }

    /// A member with another number than 0 is outside the group, whose fourth member is then silent.
    pub fn with(node: usize, settings: Settings) -> Self {
        let group = Group {
            epoch: 1,
            scope: scope(&map(1)),
            other_scopes: Vec::new(),
            phase: Phase::Serving,
            swapped_in: Vec::new(),
        };
        let puppet = |peer| Puppet {
            stance: Stance {
                condition: Condition::Voting,
                bounds: Bounds::default(),
                restored: Ballot::ZERO,
            },
            epoch: 1,
            incarnations: Disk::blank().incarnations,
            tops: BTreeMap::new(),
            accepted_in: Vec::new(),
            receipts: Vec::new(),
            evidence: Evidence::default(),
            // Two peers confirm any time, so the member's own clock decides what is dropped.
            present: if peer <= 2 { Micros::MAX } else { 0 },
            batches: Vec::new(),
            lists: true,
            ends_listings: true,
            repeats: false,
            has_endless_reports: false,
            cursor: None,
            receipted: None,
            replay: None,
            least_bound: Ballot::ZERO,
            has_new_accepts: false,
            answers_absent: false,
            absent_state: State::Final,
            confirms: false,
            gives_writes: true,
            forged: None,
            most_writes: usize::MAX,
            most_answers: 1,
            ignores: |_| false,
            requests: Vec::new(),
            unanswered: VecDeque::new(),
            listing: None,
        };
        let mut bench = Self {
            now: 10 * SECOND,
            member: Member::new(node, group, settings, Disk::blank()),
            peers: PEERS.map(|peer| (peer, puppet(peer))).into(),
            orders: Orders::default(),
            has_disk: true,
            offers: Vec::new(),
            offences: Vec::new(),
            to_clients: Vec::new(),
            answers: VecDeque::new(),
            signed: Signed::default(),
            is_committing: false,
        };
        bench.start(None);
        bench
    }

    /// Starts the member again. Its peers hear of its new incarnation, if it takes one.
    pub fn start(&mut self, merge: Option<Condition>) {
        let number = self.member.disk.incarnations[&NodeId(0)] + 1;
        self.member.cut_power(true);
        self.member.start(self.now, self.orders, merge.map(|condition| (condition, number)));
        self.is_committing = false;
        if merge.is_some() {
            self.each(PEERS, |peer| peer.incarnations.extend([(NodeId(0), number)]));
        }
        PEERS.into_iter().for_each(|peer| self.reconnect(peer));
    }

    pub fn reconnect(&mut self, peer: usize) {
        self.peer(peer).unanswered.clear();
        self.member.passes.connected(NodeId(peer as u32));
    }

    pub fn peer(&mut self, peer: usize) -> &mut Puppet {
        self.peers.get_mut(&peer).unwrap()
    }

    pub fn each<const N: usize>(&mut self, peers: [usize; N], mut edit: impl FnMut(&mut Puppet)) {
        peers.into_iter().for_each(|peer| edit(self.peer(peer)));
    }

    pub fn silence(&mut self, peer: usize) {
        self.peer(peer).ignores = |_| true;
    }

    /// A writer signs a ceiling, to which the member's own minimum soon rises.
    pub fn raise_ceiling(&mut self, to: Ballot) {
        self.member.passes.raise_ceiling(self.now, ceiling(NAMESPACE, to, self.now));
    }

    /// These peers' minimum ballots rise, and the member's too.
    pub fn seal<const N: usize>(&mut self, peers: [usize; N], counter: u64) {
        self.raise_ceiling(ballot(counter));
        self.each(peers, |it| {
            (it.stance.bounds.ceiling, it.stance.bounds.minimum) =
                (ballot(counter), ballot(counter))
        });
    }

    /// These peers show a horizon, with its certificate.
    pub fn show_horizon<const N: usize>(
        &mut self,
        peers: [usize; N],
        ballot: Ballot,
        clock: Micros,
    ) {
        self.each(peers, |peer| {
            (peer.stance.bounds.horizon, peer.stance.bounds.watermark) =
                (Horizon { ballot, clock }, ballot);
            peer.stance.bounds.ripe = ballot;
            peer.evidence.certificates.0 = vec![certificate(ballot, clock)];
        });
    }

    /// A writer sends the member a batch, under a ceiling just above it.
    pub fn send(&mut self, batch: &CheckedBatch) {
        let highest = batch.writes().iter().map(HashedWrite::rank).max().unwrap().ballot;
        self.raise_ceiling(Ballot { counter: highest.counter + 1, ..highest });
        self.signed.add(1, batch);
        self.member.handle(self.now, 0, group::Request::Batch(batch.clone()));
    }

    /// Everyone accepts a batch, and the member's watermark passes it.
    pub fn save(&mut self, batch: &CheckedBatch) {
        self.send(batch);
        self.each(PEERS, |peer| peer.hold(batch, State::Final));
        self.seal(PEERS, rank(batch).ballot.counter + 1);
        self.run();
        assert_eq!(self.top(), (rank(batch), State::Final));
    }

    /// Runs until anything that can happen has.
    pub fn run(&mut self) {
        self.run_for(1500 * MILLISECOND);
    }

    pub fn run_for(&mut self, duration: Micros) {
        let end = self.now + duration;
        while self.now < end {
            self.step();
        }
    }

    /// A millisecond, in which each peer answers one request and one commit lands.
    pub fn step(&mut self) {
        self.now += MILLISECOND;
        if self.has_disk && take(&mut self.is_committing) {
            self.member.write_commit();
            self.member.landed(self.now, &mut self.signed);
        }
        for (node, peer) in &mut self.peers {
            for _ in 0..peer.most_answers {
                let next = peer.unanswered.pop_front_if(|request| !(peer.ignores)(request));
                let Some(request) = next else { break };
                self.member.learn(&peer.incarnations);
                self.member.passes.reply(NodeId(*node as u32), peer.answer(request));
            }
        }
        let (replies, outputs) = self.member.poll(self.now);
        self.to_clients.extend(replies.into_iter().map(|(_, reply)| reply));
        for output in outputs {
            match output {
                Output::Ask(peer, request) => {
                    let peer = self.peer(peer.0 as usize);
                    peer.requests.push(request.clone());
                    peer.unanswered.push_back(request);
                    assert!(peer.unanswered.len() <= MAX_IN_FLIGHT);
                }
                Output::Answer(follower, reply) => self.answers.push_back((follower, reply)),
                Output::Check(check) => {
                    self.member.passes.checked(self.now, &self.member.disk, check.run())
                }
                Output::Offer(key) => self.offers.push(key),
                Output::Offence(_, offence) => self.offences.push(offence),
                Output::WantClock(_) | Output::TellCeiling(..) | Output::Notice(..) => {}
            }
        }
        self.is_committing |= self.member.begin_commit(self.now);
    }

    /// What the member answers peer 1, as its follower.
    pub fn ask(&mut self, request: Request) -> Reply {
        self.member.passes.request(NodeId(1), request);
        for _ in 0..100 {
            self.step();
            if let Some((_, reply)) = self.answers.pop_front() {
                return reply;
            }
        }
        panic!("the member does not answer");
    }

    /// Its top of key 1, with the true ballot.
    pub fn top(&self) -> (Rank, State) {
        let stored = self.member.disk.top(&key(1));
        (stored.map_or(Rank::ABSENT, |(write, _)| write.rank()), self.member.top(&key(1)).state)
    }

    pub fn watermark(&self) -> Ballot {
        self.member.bounds().watermark
    }

    pub fn cause(&self) -> Option<Cause> {
        self.member.progress(self.now, NAMESPACE).cause
    }
}

pub fn is_lookup(request: &Request) -> bool {
    matches!(request, Request::Lookup { .. })
}
