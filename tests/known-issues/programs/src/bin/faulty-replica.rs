//! A test double for a faulty server: `faulty-replica CONFIG MODE [NUMBER [OF]]`.
//!
//! It is a real replica, whose messages are changed as MODE says.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use quorate_protocol::batch::Batch;
use quorate_protocol::credential::Credential;
use quorate_protocol::crypto::{SecretKey, Signature, Signed};
use quorate_protocol::fact::Fact;
use quorate_protocol::incarnation::Incarnation;
use quorate_protocol::map::{Map, NodeId};
use quorate_protocol::proposal::{Ballot, Bid, Proposal};
use quorate_protocol::record::{Fingerprint, Id, Key, Namespace, Proof, Record, Version};
use quorate_protocol::replica::{Event, Machine, Output, SessionId};
use quorate_protocol::rotation::Decree;
use quorate_protocol::status::{Status, Wait};
use quorate_protocol::time::{MILLISECOND, Micros, Now, SECOND};
use quorate_protocol::wire::{Answer, Cell, Found, Notice, Reply, Request};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

const OWN: u64 = 0x11A2_11A2_11A2;

struct Faulty<M> {
    inner: M,
    key: SecretKey,
    mode: String,
    number: u64,
    of: u64,
    rng: Xoshiro256PlusPlus,
    extra: Vec<Output>,
    decrees: BTreeMap<Namespace, Decree>,
    /// The sessions of callers that are servers.
    followers: BTreeSet<SessionId>,
    dialled: BTreeSet<NodeId>,
    connected: BTreeSet<NodeId>,
    strangers: BTreeSet<NodeId>,
    voting_since: Option<Micros>,
    incarnation: Option<Signed<Incarnation>>,
    next_tick: Micros,
    last_slot: Option<u64>,
    credentials: BTreeMap<SessionId, Credential>,
    /// The large puts that it has kept from its replica, and so from its peers.
    hoard: BTreeMap<Id, (Record, Credential)>,
    replies: BTreeMap<u8, Vec<Reply>>,
    requests: BTreeMap<u8, Vec<Request>>,
}

fn bytes(message: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(message).unwrap()
}

/// A message that differs in a few bytes, and still decodes.
fn mutate<T: BorshSerialize + BorshDeserialize>(rng: &mut impl RngExt, message: &T) -> Option<T> {
    let original = bytes(message);
    (0..12).find_map(|_| {
        let mut changed = original.clone();
        for _ in 0..rng.random_range(1..=3) {
            let span = changed.len();
            let at = match rng.random_range(0..3) {
                0 => rng.random_range(0..span.min(64)),
                1 => span - 1 - rng.random_range(0..span.min(64)),
                _ => rng.random_range(0..span),
            };
            let end = span.min(at + [1, 1, 2, 4, 8, 24][rng.random_range(0..6)]);
            match rng.random_range(0..5) {
                0 => changed[at..end].fill(0),
                1 => changed[at..end].fill(0xff),
                2 => changed[at] = changed[at].wrapping_add(1),
                3 => changed[at] = changed[at].wrapping_sub(1),
                _ => changed[at..end].fill_with(|| rng.random()),
            }
        }
        borsh::from_slice(&changed).ok()
    })
}

fn keep<T: BorshSerialize + Clone>(
    rng: &mut impl RngExt,
    pool: &mut BTreeMap<u8, Vec<T>>,
    one: &T,
) {
    let encoded = bytes(one);
    let kept = pool.entry(encoded[0]).or_default();
    if encoded.len() > 64 << 10 {
    } else if kept.len() < 64 {
        kept.push(one.clone());
    } else if rng.random_range(0..8) == 0 {
        kept[rng.random_range(0..64)] = one.clone();
    }
}

fn pick<T: Clone>(
    rng: &mut impl RngExt,
    pool: &BTreeMap<u8, Vec<T>>,
    kind: Option<u8>,
) -> Option<T> {
    let any = pool.values().nth(rng.random_range(0..pool.len().max(1)));
    let kept = kind.and_then(|kind| pool.get(&kind)).or(any)?;
    kept.get(rng.random_range(0..kept.len().max(1))).cloned()
}

/// `reply`, as an answer to `request`.
fn readdress(reply: Reply, request: Option<u64>) -> Reply {
    let (Some(_), Some(request)) = (reply.request(), request) else { return reply };
    let mut encoded = bytes(&reply);
    encoded[1..9].copy_from_slice(&request.to_le_bytes());
    borsh::from_slice(&encoded).unwrap()
}

impl<M: Machine> Faulty<M> {
    fn me(&self) -> Option<NodeId> {
        self.inner.map().node_with_key(&self.key.public())
    }

    /// It behaves until it has voted for two seconds, so that a new group can start.
    fn has_begun(&mut self, now: Now) -> bool {
        if self.voting_since.is_none() && self.inner.status().standing.is_voting() {
            self.voting_since = Some(now.steady);
        }
        self.voting_since.is_some_and(|since| now.steady > since + 2 * SECOND)
    }

    fn next_incarnation(&mut self, me: NodeId) -> Signed<Incarnation> {
        let last = self.incarnation.as_ref().map_or(1000, |last| last.body.number);
        let body = Incarnation { node: me, number: last + 1, nonce: 1 };
        self.incarnation.insert(Signed::new(&self.inner.map().cluster, &self.key, body)).clone()
    }

    /// Sends 19 fences a second to each server of group 0. Faulty server NUMBER of OF takes its own
    /// place in each period. That of group 0 also tells its peers of new incarnations in between.
    fn fence(&mut self, now: Now, outputs: &mut Vec<Output>) {
        let (Some(me), map) = (self.me(), self.inner.map().clone()) else { return };
        let targets = map.layout.members(0);
        for &id in targets {
            if id != me && !self.dialled.contains(&id) && self.strangers.insert(id) {
                outputs.push(Output::Connect(id, map.nodes[&id].clone()));
            }
        }
        if now.steady < self.next_tick {
            return;
        }
        self.next_tick = now.steady + MILLISECOND;
        let (period, step) = (52 * MILLISECOND, 52 * MILLISECOND / (2 * self.of));
        let slot = now.wall / step;
        if self.last_slot.replace(slot) == Some(slot) {
            return;
        }
        let (place, incarnation) = (slot % (period / step), self.next_incarnation(me));
        if place == 2 * self.number + 1 {
            for &peer in self.connected.iter().filter(|peer| targets.contains(peer)) {
                let fence = Request::Fence { request: OWN, incarnation: incarnation.clone() };
                outputs.push(Output::Send(peer, fence));
            }
        } else if !targets.contains(&me) {
        } else if place % 4 == 0 {
            for &peer in self.connected.difference(&self.strangers) {
                let fact = Fact::Incarnation(incarnation.clone());
                outputs.push(Output::Send(peer, Request::Learn(fact)));
            }
        } else if place % 4 == 2 {
            let mut standing = self.inner.status().standing;
            standing.incarnations = vec![incarnation];
            let standing = Arc::new(standing);
            let tell = |&session| Output::Reply(session, Reply::Standing(standing.clone()));
            outputs.extend(self.followers.iter().map(tell));
        }
    }

    /// Keeps large puts to itself, and shows them only to prepares. Returns whether it took the request.
    fn hoard(&mut self, now: Now, session: SessionId, request: &Request) -> bool {
        let reply = match request {
            Request::Write { batch, .. } if batch.items[0].ciphertext.len() > 8000 => {
                let (credential, item) =
                    (self.credentials[&session].clone(), batch.items[0].clone());
                let holder = credential.holder();
                let path = Batch::hash(holder.namespace, &batch.items).1.path(0);
                let proof = Proof { signer: holder.key, signature: batch.signature, path };
                let key = Key { namespace: holder.namespace, id: item.id };
                let record =
                    Record { key, version: item.version, ciphertext: item.ciphertext, proof };
                self.hoard.insert(item.id, (record, credential));
                return true;
            }
            _ if self.mode != "shows-hoard-to-prepares" => return false,
            &Request::Prepare { request, prepare } if self.hoard.contains_key(&prepare.id) => {
                let answer = Answer::Record(Box::new(self.hoard[&prepare.id].0.clone()));
                Reply::Promised {
                    request,
                    answer,
                    proposals: vec![],
                    forgotten: false,
                    accepted: None,
                }
            }
            Request::Lookup { request, lookup, .. } if lookup.prepares.is_some() => {
                let kept = |(at, id)| Some((at, &self.hoard.get(id)?.0));
                let Some((at, record)) = lookup.reads.iter().enumerate().find_map(kept) else {
                    return false;
                };
                let mut fingerprints = vec![Fingerprint::NO_ANSWER; lookup.reads.len()];
                fingerprints[at] = record.fingerprint();
                let cells = vec![(at as u16, Cell::Record(Box::new(record.clone())))];
                let found = Found { fingerprints, cells, clock: now.wall };
                Reply::Found { request: *request, found: Box::new(found) }
            }
            _ => return false,
        };
        let writers =
            self.hoard.values().map(|(_, writer)| Reply::Writer(Box::new(writer.clone())));
        self.extra.extend(writers.chain([reply]).map(|reply| Output::Reply(session, reply)));
        true
    }

    /// Answers a prepare with NUMBER made-up proposals, and then OF notices. It gives no answer in a
    /// column of prepares. Returns whether it took the request.
    fn pad(&mut self, now: Now, session: SessionId, request: &Request) -> bool {
        match request {
            &Request::Prepare { request, prepare } => {
                let holder = self.credentials[&session].holder();
                let bid = Bid { base: Version::ABSENT, ballot: Ballot::default() };
                let proposal = Proposal {
                    key: Key { namespace: holder.namespace, id: prepare.id },
                    bid: Bid { base: Version { tag: 1, ..Version::ABSENT }, ..bid },
                    version: Version::ABSENT,
                    ciphertext: Default::default(),
                    proof: Proof {
                        signer: holder.key,
                        signature: Signature([0; 64]),
                        path: Default::default(),
                    },
                };
                let (proposals, accepted) = (vec![proposal; self.number as usize], Some(bid));
                let answer = Answer::Fingerprint(Fingerprint([7; 24]));
                let promise =
                    Reply::Promised { request, answer, proposals, forgotten: false, accepted };
                let notices =
                    (0..self.of).map(|_| Reply::Notice { request, notice: Notice::Moving });
                let replies = [promise].into_iter().chain(notices);
                self.extra.extend(replies.map(|reply| Output::Reply(session, reply)));
            }
            Request::Lookup { request, lookup, .. } if lookup.prepares.is_some() => {
                let fingerprints = vec![Fingerprint::NO_ANSWER; lookup.reads.len()];
                let found = Box::new(Found { fingerprints, cells: Vec::new(), clock: now.wall });
                self.extra.push(Output::Reply(session, Reply::Found { request: *request, found }));
            }
            _ => return false,
        }
        true
    }

    /// Once a second, offers each client 2,000 proposals whose signatures are wrong.
    fn offer(&mut self, now: Now, outputs: &mut Vec<Output>) {
        if now.steady < self.next_tick {
            return;
        }
        self.next_tick = now.steady + SECOND;
        let map = self.inner.map().clone();
        let Some(node) = self.me() else { return };
        let signature = self.key.sign(&map.cluster, &Incarnation { node, number: 0, nonce: 0 });
        let is_own = |id: &Id| map.layout.members(map.layout.group_of(id)).contains(&node);
        for (&session, credential) in &self.credentials {
            let holder = credential.holder();
            let proposal = |id| Proposal {
                key: Key { namespace: holder.namespace, id },
                bid: Bid { base: Version::ABSENT, ballot: Ballot::default() },
                version: Version { generation: 1, step: 1, ..Version::ABSENT },
                ciphertext: Default::default(),
                proof: Proof { signer: holder.key, signature, path: Default::default() },
            };
            let ids = std::iter::repeat_with(|| Id(self.rng.random())).filter(is_own);
            let offer = Reply::Abandoned(ids.take(2000).map(proposal).collect());
            outputs.push(Output::Reply(session, Reply::Writer(Box::new(credential.clone()))));
            outputs.push(Output::Reply(session, offer));
        }
    }

    /// Sends changed, replayed and misaddressed messages, beside or in place of NUMBER in 100.
    fn garble(&mut self, output: Output, outputs: &mut Vec<Output>) {
        let rng = &mut self.rng;
        let is_hit = rng.random_range(0..100) < self.number;
        match &output {
            Output::Reply(session, reply) => {
                keep(rng, &mut self.replies, reply);
                for _ in 0..if is_hit { rng.random_range(1..=3) } else { 0 } {
                    let (kind, request) = (bytes(reply)[0], reply.request());
                    let other = match rng.random_range(0..5) {
                        0 | 1 => mutate(rng, reply),
                        2 => pick(rng, &self.replies, Some(kind)),
                        3 => pick(rng, &self.replies, None),
                        _ => pick(rng, &self.replies, None).and_then(|old| mutate(rng, &old)),
                    };
                    let mutes = matches!(other, Some(Reply::Denied(_) | Reply::Standing(_)));
                    let other = other.filter(|_| !mutes || rng.random_range(0..50) == 0);
                    let is_denial = matches!(other, Some(Reply::Denied(_)));
                    outputs.extend(other.map(|it| Output::Reply(*session, readdress(it, request))));
                    if is_denial {
                        outputs.push(Output::Close(*session));
                    } else if mutes {
                        let standing = Reply::Standing(self.inner.status().standing.into());
                        outputs.push(Output::Reply(*session, standing));
                    }
                }
                if is_hit && reply.request().is_some() && rng.random_range(0..2) == 0 {
                    return;
                }
            }
            Output::Send(peer, request) if !matches!(request, Request::Hello { .. }) => {
                keep(rng, &mut self.requests, request);
                for _ in 0..if is_hit { 8 } else { 0 } {
                    let other = match rng.random_range(0..3) {
                        0 => mutate(rng, request),
                        1 => pick(rng, &self.requests, None),
                        _ => pick(rng, &self.requests, None).and_then(|old| mutate(rng, &old)),
                    };
                    outputs.extend(other.map(|other| Output::Send(*peer, other)));
                }
            }
            _ => {}
        }
        outputs.push(output);
    }
}

impl<M: Machine> Machine for Faulty<M> {
    fn handle(&mut self, now: Now, mut event: Event) {
        if let Event::Request(session, Request::Hello { credential: Some(shown), .. }) = &event {
            self.credentials.insert(*session, (**shown).clone());
        }
        if let Event::Request(session, request) = &event
            && (self.mode.contains("hoard") && self.hoard(now, *session, request)
                || self.mode == "padded-promises" && self.pad(now, *session, request))
        {
            return;
        }
        match &mut event {
            Event::Opened(session, key) if self.inner.map().node_with_key(key).is_some() => {
                self.followers.insert(*session);
            }
            Event::Closed(session) => {
                self.followers.remove(session);
                self.credentials.remove(session);
            }
            Event::Request(_, Request::Learn(Fact::Rotation(decree)))
            | Event::PeerReply(_, Reply::Rotation { decree, .. }) => {
                self.decrees.insert(decree.namespace, decree.clone());
            }
            // The owner's session for the register is shown the true decree of the namespace itself.
            Event::Request(session, Request::Hello { credential: Some(credential), .. })
                if self.mode == "decree-to-register" && credential.is_for_register() =>
            {
                let decree = self.decrees.get(&credential.admission.body.namespace).cloned();
                let reply = decree.map(|decree| Reply::Rotation { decree, frozen: true });
                self.extra.extend(reply.map(|reply| Output::Reply(*session, reply)));
            }
            Event::PeerConnected(peer) => {
                self.connected.insert(*peer);
                if self.strangers.contains(peer) {
                    let hello = Request::Hello { credential: None, epoch: u64::MAX };
                    return self.extra.push(Output::Send(*peer, hello));
                }
            }
            Event::PeerDisconnected(peer) => _ = self.connected.remove(peer),
            Event::PeerReply(_, reply) if reply.request() == Some(OWN) => return,
            // Its replica must not hear of the incarnations that were signed in its name.
            Event::PeerReply(_, Reply::Standing(standing)) => {
                Arc::make_mut(standing).incarnations.retain(|known| known.body.number < 1000);
            }
            Event::PeerReply(_, Reply::Facts { facts, .. }) => {
                facts.retain(|f| !matches!(f, Fact::Incarnation(i) if i.body.number >= 1000));
            }
            Event::Request(_, Request::Learn(Fact::Incarnation(i))) if i.body.number >= 1000 => {
                return;
            }
            _ => {}
        }
        if self.mode == "noise" {
            let rng = &mut self.rng;
            match &event {
                Event::PeerReply(_, reply) => {
                    keep(rng, &mut self.replies, reply);
                    if let Reply::Facts { facts, .. } = reply {
                        for fact in facts {
                            keep(rng, &mut self.requests, &Request::Learn(fact.clone()));
                        }
                    }
                }
                Event::Request(session, request)
                    if (self.followers.contains(session) || request.id().is_none())
                        && !matches!(request, Request::Hello { .. } | Request::Release { .. }) =>
                {
                    keep(rng, &mut self.requests, request);
                }
                _ => {}
            }
        }
        self.inner.handle(now, event);
    }

    fn poll(&mut self, now: Now, outputs: &mut Vec<Output>) {
        let (mut honest, has_begun) = (Vec::new(), self.has_begun(now));
        self.inner.poll(now, &mut honest);
        for mut output in honest {
            match &mut output {
                Output::Connect(peer, _) => _ = self.dialled.insert(*peer),
                Output::Reply(_, Reply::Status { status, .. })
                    if self.mode == "asks-for-salvage" =>
                {
                    let all = Vec::from_iter(self.inner.map().nodes.keys().copied());
                    let (missing, lost) = (all[1..].to_vec(), all[1..3].to_vec());
                    let (may_vouch, needs_salvage) = (false, true);
                    status.seconds_left = None;
                    status.wait = Some(Wait {
                        ticket: 7,
                        needed: 3,
                        missing,
                        lost,
                        may_vouch,
                        needs_salvage,
                    });
                }
                Output::Reply(_, Reply::Found { .. }) if self.mode == "fences" && has_begun => {
                    continue;
                }
                _ => {}
            }
            if self.mode == "noise" && has_begun {
                self.garble(output, outputs);
            } else {
                outputs.push(output);
            }
        }
        outputs.append(&mut self.extra);
        if self.mode == "forged-offers" && has_begun {
            self.offer(now, outputs);
        }
        if self.mode == "fences" && has_begun {
            self.fence(now, outputs);
        }
    }

    fn next_wake(&self) -> Micros {
        let own = if self.next_tick > 0 { self.next_tick } else { Micros::MAX };
        if self.extra.is_empty() { self.inner.next_wake().min(own) } else { 0 }
    }

    fn status(&self) -> Status {
        self.inner.status()
    }

    fn map(&self) -> &Map {
        self.inner.map()
    }
}

fn main() -> anyhow::Result<()> {
    tracing_subscriber::fmt().with_writer(std::io::stderr).with_ansi(false).init();
    let words: Vec<String> = std::env::args().collect();
    let config = quorate_replica::Config::load(words[1].as_ref())?;
    let key = quorate_files::read_key(&config.key_file, quorate_files::NODE_KEY)?;
    let number = |at: usize| words.get(at).map_or(1, |word| word.parse().unwrap());
    quorate_replica::serve_with(&config, |inner| Faulty {
        inner,
        key: key.clone(),
        mode: words[2].clone(),
        number: number(3),
        of: number(4),
        rng: Xoshiro256PlusPlus::seed_from_u64(Now::read().wall),
        extra: Vec::new(),
        decrees: BTreeMap::new(),
        followers: BTreeSet::new(),
        dialled: BTreeSet::new(),
        connected: BTreeSet::new(),
        strangers: BTreeSet::new(),
        voting_since: None,
        incarnation: None,
        next_tick: 0,
        last_slot: None,
        credentials: BTreeMap::new(),
        hoard: BTreeMap::new(),
        replies: BTreeMap::new(),
        requests: BTreeMap::new(),
    })
}
