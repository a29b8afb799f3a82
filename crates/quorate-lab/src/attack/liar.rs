//! The wrapper that turns an honest replica into a liar.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use quorate_protocol::batch::MAX_ITEMS;
use quorate_protocol::credential::Holder;
use quorate_protocol::crypto::{PublicKey, SecretKey, Signed};
use quorate_protocol::fact::Fact;
use quorate_protocol::incarnation::{Condition, Incarnation, Standing};
use quorate_protocol::map::{Map, NodeId};
use quorate_protocol::record::{Key, Namespace};
use quorate_protocol::replica::{Event, Machine, Output, SessionId};
use quorate_protocol::status::Status;
use quorate_protocol::time::{MILLISECOND, Micros, Now};
use quorate_protocol::wire::{
    Answer, Cell, Found, Lookup, Reply, Request, RequestId, Want, follow_up,
};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::catalog::{AttackId, AttackSet, Diversion, Lie, Lies, Need};
use super::columns::edit_cells;
use super::memory::Memory;
use super::outbox::Outbox;
use super::scene::{COSTLY_LIE_GAP, Props, Question, Scene, request_of};
use super::script::{MAX_STEPS, Script, Step};

/// Marks the requests that the liar makes for itself. Their replies go no further.
const OWN_REQUEST: RequestId = 0x11A2_11A2_11A2_11A2;
/// A session's unanswered requests are forgotten, and so answered honestly, past this many.
const MAX_PENDING: usize = 1 << 16;

/// A liar's part in a conspiracy.
#[derive(Clone, Debug, Default)]
pub struct Plot {
    /// What it does.
    pub script: Script,
    /// Liars with one seed pick the same victims, and make up the same records.
    pub seed: u64,
    /// Which of the liars it is, from 0.
    pub rank: usize,
}

/// A request that is under attack.
#[derive(Clone)]
struct Pending {
    question: Question,
    /// If it is a lookup: what it asks, and whose values it wants.
    lookup: Option<(Arc<Lookup>, (u16, u16))>,
    attacks: AttackSet,
    delay: Micros,
}

struct Session {
    key: PublicKey,
    /// A client's. Peers and the operator have none.
    namespace: Option<Namespace>,
    is_peer: bool,
    standing: Option<Arc<Standing>>,
    /// The attacks under which it was last shown a false standing, until it is shown the true one.
    misled_by: Option<AttackSet>,
    next_costly_lie: Micros,
    writers_shown: HashSet<Holder>,
    pending: HashMap<RequestId, Pending>,
}

impl Session {
    fn scene<'a>(
        &'a mut self,
        now: Now,
        map: &'a Map,
        props: &'a mut Props,
        (request, question): (RequestId, Question),
    ) -> Scene<'a> {
        let (requester, namespace) = (self.key, self.namespace());
        let (standing, next_costly_lie) = (self.standing.as_deref(), &mut self.next_costly_lie);
        Scene {
            now,
            map,
            props,
            request,
            question,
            requester,
            namespace,
            standing,
            next_costly_lie,
        }
    }

    fn namespace(&self) -> Namespace {
        self.namespace.unwrap_or(Namespace([0; 8]))
    }
}

/// A replica that lies as its script says.
///
/// It is honest with its peers until it and they have all been seen voting, because a new group
/// needs one true answer from every member to start.
pub struct Liar<M> {
    inner: M,
    script: Script,
    rank: usize,
    born: Option<Micros>,
    /// The script's steps that run now, each with its attack, as of the millisecond `reviewed`.
    running: Vec<(usize, AttackId)>,
    running_set: AttackSet,
    reviewed: Option<Micros>,
    keeps_oldest: bool,
    churns: bool,
    attacks_peers: bool,
    /// What each connected peer last said of itself.
    peers: BTreeMap<NodeId, Condition>,
    next_churn: Micros,
    sessions: HashMap<SessionId, Session>,
    props: Props,
    honest_outputs: Vec<Output>,
    outbox: Outbox,
    lies: Lies,
}

impl<M: Machine> Liar<M> {
    /// Wraps `inner`, whose key is `key`. The script's clock starts at the first event or poll.
    pub fn new(inner: M, key: SecretKey, plot: Plot) -> Self {
        let Plot { script, seed, rank } = plot;
        let rng = Xoshiro256PlusPlus::seed_from_u64(seed.wrapping_add(rank as u64));
        let memory = Memory::default();
        let mut liar = Self {
            inner,
            script: Script::default(),
            rank,
            born: None,
            running: Vec::new(),
            running_set: AttackSet::default(),
            reviewed: None,
            keeps_oldest: false,
            churns: false,
            attacks_peers: false,
            peers: BTreeMap::new(),
            next_churn: 0,
            sessions: HashMap::default(),
            props: Props { key, shared_seed: seed, rng, memory, incarnation: None },
            honest_outputs: Vec::new(),
            outbox: Outbox::default(),
            lies: Lies::default(),
        };
        liar.set_script(script);
        liar
    }

    fn set_script(&mut self, mut script: Script) {
        script.steps.truncate(MAX_STEPS);
        let all: AttackSet = script.steps.iter().flat_map(|step| step.attacks.clone()).collect();
        self.keeps_oldest = all.needing(Need::OldestRecords).is_some();
        self.churns |= all.needing(Need::Incarnations).is_some();
        self.script = script;
        self.reviewed = None;
    }

    /// Lets it attack its peers without waiting to see them all voting.
    pub fn attack_peers_now(&mut self) {
        self.attacks_peers = true;
    }

    /// The lies that it has delivered.
    pub fn lies(&self) -> &Lies {
        &self.lies
    }

    /// The replica that it wraps.
    pub fn inner(&self) -> &M {
        &self.inner
    }

    fn review(&mut self, now: Now) {
        let millisecond = now.steady / MILLISECOND;
        if self.reviewed.replace(millisecond) == Some(millisecond) {
            return;
        }
        let age = now.steady.saturating_sub(*self.born.get_or_insert(now.steady));
        let runs = |(at, step): (usize, &Step)| Some((at, step.running(self.rank, age, now.wall)?));
        self.running.clear();
        self.running.extend(self.script.steps.iter().enumerate().filter_map(runs));
        self.running_set = self.running.iter().map(|&(_, attack)| attack).collect();
    }

    /// Takes note of what a client is about to overwrite, and of what it proposes.
    fn hoard(&mut self, now: Now, id: SessionId, request: &Request) {
        let Some(session) = self.sessions.get_mut(&id) else { return };
        let memory = &mut self.props.memory;
        match (request, session.namespace) {
            (Request::Hello { credential: Some(credential), .. }, _) => {
                session.namespace = Some(credential.holder().namespace);
                memory.keep_writer(credential);
            }
            (Request::Learn(Fact::Ceiling(ceiling)), _) => memory.ceiling = Some(ceiling.clone()),
            (Request::Write { batch, .. }, Some(namespace)) if batch.items.len() <= MAX_ITEMS => {
                if self.running_set.needing(Need::Proposals).is_some() {
                    memory.keep_proposals(Holder { namespace, key: session.key }, batch);
                }
                let keeps_previous = self.running_set.needing(Need::PreviousRecords).is_some();
                for item in batch.items.iter().filter(|item| item.bid.is_none()) {
                    memory.generation = item.version.generation;
                    let key = Key { namespace, id: item.id };
                    if keeps_previous || self.keeps_oldest && memory.oldest.wants(&key) {
                        let (request, want) = (OWN_REQUEST, Want::Record);
                        let peek = Request::Read { request, id: item.id, want };
                        self.inner.handle(now, Event::Request(id, peek));
                    }
                }
            }
            _ => {}
        }
    }

    /// Picks the attacks on `request`, and returns what the replica is to be asked, if anything.
    fn intercept(&mut self, now: Now, id: SessionId, request: Request) -> Option<Request> {
        let Some(session) = self.sessions.get_mut(&id) else { return Some(request) };
        let (mut attacks, mut delay) = (AttackSet::default(), 0);
        for &(step, attack) in &self.running {
            let step = &self.script.steps[step];
            let is_victim = match (&request, session.namespace) {
                (Request::Status { .. }, _) => step.status,
                (_, Some(_)) => step.clients.include(&session.key, self.props.shared_seed),
                _ if session.is_peer => step.peers && self.attacks_peers,
                _ => step.status,
            };
            if is_victim && (step.chance >= 1.0 || self.props.rng.random::<f64>() < step.chance) {
                attacks.insert(attack);
                delay = delay.max(Micros::from(step.delay_ms) * MILLISECOND);
            }
        }
        if session.misled_by.take_if(|misled_by| *misled_by != attacks).is_some()
            && let Some(standing) = session.standing.clone()
        {
            self.outbox.send_in(id, None, Output::Reply(id, Reply::Standing(standing)));
        }
        let is_oversized =
            matches!(&request, Request::Write { batch, .. } if batch.items.len() > MAX_ITEMS);
        if attacks.is_empty() || is_oversized {
            return Some(request);
        }
        let Some(asked) = Question::of(session.namespace(), &request) else { return Some(request) };
        let mut scene = session.scene(now, self.inner.map(), &mut self.props, asked);
        let divert =
            |attack: AttackId| Some((attack, attack.attack().divert(&mut scene, &request)?));
        let request = match attacks.iter().find_map(divert) {
            None => request,
            Some((_, Diversion::Ask(other))) => other,
            Some((attack, Diversion::Answer(reply))) => {
                self.lies.count(attack);
                self.outbox.send_in(id, None, Output::Reply(id, reply));
                return None;
            }
        };
        if session.pending.len() == MAX_PENDING {
            session.pending.clear();
        }
        let lookup = match &request {
            Request::Lookup { lookup, values, .. } => Some((lookup.clone(), *values)),
            _ => None,
        };
        session.pending.insert(asked.0, Pending { question: asked.1, lookup, attacks, delay });
        Some(request)
    }

    /// Sends `honest`, or the first lie that the attacks on its request have to tell.
    fn answer(&mut self, now: Now, id: SessionId, mut honest: Reply) {
        let Some(session) = self.sessions.get_mut(&id) else {
            return self.outbox.send_in(id, None, Output::Reply(id, honest));
        };
        let request = request_of(&honest);
        match honest {
            Reply::Holds { request: OWN_REQUEST, answer: Answer::Record(record) } => {
                let as_previous = self.running_set.needing(Need::PreviousRecords).is_some();
                return self.props.memory.keep_record(*record, as_previous);
            }
            _ if request == Some(OWN_REQUEST) => return,
            // Its true offers would help the honest replicas to drain.
            Reply::Abandoned(_) if !self.running_set.is_empty() => return,
            Reply::Standing(ref mut standing) => {
                // The replica takes its made-up incarnations for signs of a lost disk.
                if self.churns && standing.condition == Condition::Lost {
                    Arc::make_mut(standing).condition = Condition::Unproven;
                }
                session.standing = Some(standing.clone());
            }
            Reply::Writer(ref credential) => {
                session.writers_shown.insert(credential.holder());
                self.props.memory.keep_writer(credential);
            }
            _ => {}
        }
        let pending = |request| match honest {
            Reply::Notice { .. } => Some((request, session.pending.get(&request)?.clone())),
            _ => session.pending.remove_entry(&request),
        };
        let Some((request, Pending { question, lookup, attacks, delay })) =
            request.and_then(pending)
        else {
            return self.outbox.send_in(id, None, Output::Reply(id, honest));
        };
        let mut scene = session.scene(now, self.inner.map(), &mut self.props, (request, question));
        let mut told = first_lie(attacks, &mut scene, &honest);
        let mut deferred = Vec::new();
        if let (Some((lookup, values)), Reply::Found { found, .. }) = (lookup, &honest) {
            let is_deferred = |cell: &&(u16, Cell)| cell.1 == Cell::Deferred;
            deferred.extend(found.cells.iter().filter(is_deferred).filter_map(|&(number, _)| {
                let key =
                    Key { namespace: scene.namespace, id: *lookup.reads.get(number as usize)? };
                let question = Question::Read(key, Want::Value);
                Some((
                    follow_up(request, number),
                    Pending { question, lookup: None, attacks, delay },
                ))
            }));
            told = told.or_else(|| lie_in_cells(attacks, &mut scene, (&lookup, values), found));
        }
        session.pending.extend(deferred);
        let lie = told.map(|(attack, lie)| {
            self.lies.count(attack);
            lie
        });
        let (made_up, honest, due) = match lie {
            None => (None, Some(honest), None),
            Some(Lie::Withhold) => (None, None, None),
            Some(Lie::Delay) => (None, Some(honest), Some(now.steady + delay)),
            Some(Lie::Instead(reply)) => (Some(reply), None, None),
            Some(Lie::Before(reply)) => (Some(reply), Some(honest), None),
        };
        if let Some(Reply::Standing(_)) = made_up {
            session.misled_by = Some(attacks);
        }
        // An old record is convincing only after its writer's credential.
        for writer in made_up.iter().flat_map(signers) {
            if let Some(credential) = self.props.memory.writer(&writer)
                && session.writers_shown.insert(writer)
            {
                let reply = Reply::Writer(Box::new(credential.clone()));
                self.outbox.send_in(id, None, Output::Reply(id, reply));
            }
        }
        let is_denial = matches!(made_up, Some(Reply::Denied(_)));
        for reply in made_up.into_iter().chain(honest) {
            self.outbox.send_in(id, due, Output::Reply(id, reply));
        }
        // A denied client listens again only in a new session, and later lies must reach it.
        if is_denial {
            self.sessions.remove(&id);
            self.outbox.send_in(id, due, Output::Close(id));
        }
    }

    fn watch_peers(&mut self) {
        self.attacks_peers = self.attacks_peers
            || self.peers.len() >= 2 * self.inner.map().faults()
                && self.peers.values().all(|&condition| condition == Condition::Voting)
                && self.inner.status().standing.condition == Condition::Voting;
    }

    /// Signs a new incarnation, if one is due, and fences the peers with it.
    fn churn(&mut self, now: Now) {
        let due = |_: &AttackId| now.steady >= self.next_churn;
        let Some(attack) = self.running_set.needing(Need::Incarnations).filter(due) else { return };
        self.next_churn = now.steady + 2 * COSTLY_LIE_GAP;
        let Props { key, rng, incarnation: latest, .. } = &mut self.props;
        let map = self.inner.map();
        let Some(node) = map.node_with_key(&key.public()) else { return };
        let made_up = latest.as_ref().map_or(0, |latest| latest.body.number);
        let number = self.inner.status().standing.number(node).max(made_up).saturating_add(1);
        let body = Incarnation { node, number, nonce: rng.random() };
        let signed = latest.insert(Signed::new(&map.cluster, key, body));
        let at_peers = |&(step, id): &(usize, _)| id == attack && self.script.steps[step].peers;
        if self.attacks_peers && self.running.iter().any(at_peers) {
            for &peer in self.peers.keys() {
                self.lies.count(attack);
                let fence = Request::Fence { request: OWN_REQUEST, incarnation: signed.clone() };
                self.outbox.send(Output::Send(peer, fence));
            }
        }
    }
}

fn first_lie(attacks: AttackSet, scene: &mut Scene, honest: &Reply) -> Option<(AttackId, Lie)> {
    attacks.iter().find_map(|attack| {
        let lie = attack.attack().tamper(scene, honest)?;
        let is_true = matches!(&lie, Lie::Instead(reply) if reply == honest);
        (!is_true).then_some((attack, lie))
    })
}

/// Tells, of each key of a lookup, the lie that it would have told of that key alone.
fn lie_in_cells(
    attacks: AttackSet,
    scene: &mut Scene,
    asked: (&Lookup, (u16, u16)),
    honest: &Found,
) -> Option<(AttackId, Lie)> {
    let (request, mut found, mut teller) = (scene.request, Box::new(honest.clone()), None);
    edit_cells((scene.namespace, request), asked, &mut found, |question, alone| {
        scene.question = question;
        let (attack, Lie::Instead(reply)) = first_lie(attacks, scene, alone)? else { return None };
        teller = Some(attack);
        Some(reply)
    });
    Some((teller?, Lie::Instead(Reply::Found { request, found })))
}

/// The writers whose signatures `reply` shows.
fn signers(reply: &Reply) -> Vec<Holder> {
    let holder = |key: &Key, signer| Holder { namespace: key.namespace, key: signer };
    let (answer, proposals) = match reply {
        Reply::Holds { answer, .. } => (answer, &[][..]),
        Reply::Promised { answer, proposals, .. } => (answer, &proposals[..]),
        Reply::Abandoned(proposals) => (&Answer::Absent, &proposals[..]),
        Reply::Found { found, .. } => {
            let signer = |(_, cell): &(u16, Cell)| match cell {
                Cell::Record(record) => Some(record.writer()),
                _ => None,
            };
            return found.cells.iter().filter_map(signer).collect();
        }
        Reply::Fetched { records, .. } => {
            return records.iter().map(|record| holder(&record.key, record.proof.signer)).collect();
        }
        _ => return Vec::new(),
    };
    let record = match answer {
        Answer::Record(record) => Some(holder(&record.key, record.proof.signer)),
        _ => None,
    };
    proposals.iter().map(|shown| holder(&shown.key, shown.proof.signer)).chain(record).collect()
}

impl<M: Machine> Machine for Liar<M> {
    fn handle(&mut self, now: Now, event: Event) {
        self.review(now);
        match event {
            Event::Opened(id, key) => {
                let session = Session {
                    key,
                    namespace: None,
                    is_peer: key != self.inner.map().cluster.operator,
                    standing: None,
                    misled_by: None,
                    next_costly_lie: 0,
                    writers_shown: HashSet::default(),
                    pending: HashMap::default(),
                };
                self.sessions.insert(id, session);
            }
            Event::Closed(id) => drop(self.sessions.remove(&id)),
            Event::Request(id, request) => {
                self.hoard(now, id, &request);
                if let Some(request) = self.intercept(now, id, request) {
                    self.inner.handle(now, Event::Request(id, request));
                }
                return;
            }
            Event::PeerDisconnected(peer) => drop(self.peers.remove(&peer)),
            Event::PeerReply(peer, Reply::Standing(ref standing)) => {
                self.peers.insert(peer, standing.condition);
            }
            Event::PeerReply(_, ref reply) if request_of(reply) == Some(OWN_REQUEST) => return,
            _ => {}
        }
        self.inner.handle(now, event);
    }

    fn poll(&mut self, now: Now, outputs: &mut Vec<Output>) {
        self.review(now);
        let mut honest = std::mem::take(&mut self.honest_outputs);
        self.inner.poll(now, &mut honest);
        for output in honest.drain(..) {
            match output {
                Output::Reply(id, reply) => self.answer(now, id, reply),
                Output::Close(id) => {
                    self.sessions.remove(&id);
                    self.outbox.send_in(id, None, output);
                }
                Output::Disconnect(peer) => {
                    self.peers.remove(&peer);
                    self.outbox.send(output);
                }
                other => self.outbox.send(other),
            }
        }
        self.honest_outputs = honest;
        self.watch_peers();
        self.churn(now);
        self.outbox.drain(now.steady, outputs);
    }

    fn next_wake(&self) -> Micros {
        self.inner.next_wake().min(self.outbox.next_due())
    }

    fn status(&self) -> Status {
        self.inner.status()
    }

    fn map(&self) -> &Map {
        self.inner.map()
    }
}
