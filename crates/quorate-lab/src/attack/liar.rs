//! The wrapper that turns an honest replica into a liar.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use quorate_member::{Event, Machine, Output, SessionId};
use quorate_protocol::credential::Holder;
use quorate_protocol::crypto::{SecretKey, Signed};
use quorate_protocol::formats::batch::SignedWrite;
use quorate_protocol::formats::messages::{Ask, Body, Round, Shown, Tell};
use quorate_protocol::incarnation::{Condition, Incarnation, Standing};
use quorate_protocol::map::{Map, NodeId};
use quorate_protocol::record::Key;
use quorate_protocol::status::Status;
use quorate_protocol::time::{MILLISECOND, Micros, Now};
use quorate_protocol::wire::{Cell, Reply, Request, RequestId};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::catalog::{AttackId, AttackSet, Diversion, Lie, Lies, Need};
use super::memory::Memory;
use super::outbox::Outbox;
use super::scene::{COSTLY_LIE_GAP, Caller, Props, Question, Scene};
use super::script::{MAX_STEPS, Script, Step};

/// Marks the requests that the liar makes for itself. Their replies go no further.
const OWN_REQUEST: RequestId = 0x11A2_11A2_11A2_11A2;
/// A session's unanswered requests are forgotten, and so answered honestly, past this many.
const MAX_PENDING: usize = 1 << 16;
/// How often it reconsiders the replies that it has withheld from passes.
const SECOND_THOUGHTS: Micros = 250 * MILLISECOND;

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

struct Session {
    caller: Caller,
    is_operator: bool,
    /// The attacks under which it was last shown a false standing or false bounds, until it is shown the truth.
    misled_by: Option<AttackSet>,
    /// Whether it has been sent garbled replies, after which only a new session is sure to work.
    is_garbled: bool,
    writers_shown: HashSet<Holder>,
    /// Each with the number of replies that are still to come.
    pending: HashMap<RequestId, (Question, usize)>,
}

impl Session {
    /// What `reply` answers, if it is open to attack.
    fn question(&mut self, reply: &Reply) -> Option<Question> {
        if let Reply::Tell { .. } | Reply::Declined { .. } | Reply::Voted(_) = reply {
            return Some(Question::Other);
        }
        let request = reply.request()?;
        let (question, mut left) = self.pending.remove(&request)?;
        if let Reply::Found { found, .. } = reply {
            left += found.cells.iter().filter(|cell| cell.1 == Cell::Deferred).count();
        }
        if left > 1 {
            self.pending.insert(request, (question.clone(), left - 1));
        }
        Some(question)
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
    peers: BTreeMap<NodeId, Arc<Standing>>,
    /// A follower waits many seconds for a reply, so later lies need these to go out in the end.
    withheld: VecDeque<(Micros, SessionId, Question, Reply)>,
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
            withheld: VecDeque::new(),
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
        self.keeps_oldest = all.needing(Need::OldestWrites).is_some();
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
        let has_garbled = self.garbles();
        self.running_set = self.running.iter().map(|&(_, attack)| attack).collect();
        if has_garbled && !self.garbles() {
            let garbled = self.sessions.extract_if(|_, session| session.is_garbled);
            for id in BTreeSet::from_iter(garbled.map(|(id, _)| id)) {
                self.inner.handle(now, Event::Closed(id));
                self.outbox.send_in(id, None, Output::Close(id));
            }
        }
    }

    fn garbles(&self) -> bool {
        self.running_set.iter().any(AttackId::garbles)
    }

    /// Takes note of what a client is about to overwrite, and of what it sends.
    fn hoard(&mut self, now: Now, id: SessionId, request: &Request) {
        let Some(Session { caller, .. }) = self.sessions.get_mut(&id) else { return };
        let memory = &mut self.props.memory;
        match (request, caller.namespace) {
            (Request::Hello { credential: Some(credential), .. }, _) => {
                caller.namespace = Some(credential.holder().namespace);
                memory.keep_writer(credential);
            }
            (Request::Ceiling(ceiling), _) => memory.ceiling = Some(ceiling.clone()),
            (Request::Write { batch, .. }, Some(namespace)) => {
                if self.running_set.needing(Need::Batches).is_some() {
                    memory.keep_batch(Holder { namespace, key: caller.key }, batch);
                }
                let keeps_previous = self.running_set.needing(Need::PreviousWrites).is_some();
                for key in batch.writes.iter().map(|&(id, _)| Key { namespace, id }) {
                    if keeps_previous || self.keeps_oldest && memory.oldest.wants(&key) {
                        let peek = Ask::Read { round: Round(OWN_REQUEST), wants_value: true };
                        self.inner.handle(now, Event::Request(id, Request::Ask(key.id, peek)));
                    }
                }
            }
            _ => {}
        }
    }

    /// Picks the attacks on one request or reply, and how late a slow one is.
    fn draw(&mut self, id: SessionId, question: &Question) -> (AttackSet, Micros) {
        let (session, mut attacks, mut delay) = (&self.sessions[&id], AttackSet::default(), 0);
        for &(step, attack) in &self.running {
            let step = &self.script.steps[step];
            let is_victim = match (question, session.caller.namespace) {
                (Question::Status, _) => step.status,
                (_, Some(_)) => step.clients.include(&session.caller.key, self.props.shared_seed),
                _ if session.is_operator => step.status,
                _ => step.peers && self.attacks_peers,
            };
            let is_seen = !matches!(question, Question::Unseen) || attack.garbles();
            if is_victim
                && is_seen
                && (step.chance >= 1.0 || self.props.rng.random::<f64>() < step.chance)
            {
                attacks.insert(attack);
                delay = delay.max(Micros::from(step.delay_ms) * MILLISECOND);
            }
        }
        (attacks, delay)
    }

    fn scene<'a>(&'a mut self, now: Now, id: SessionId, question: &'a Question) -> Scene<'a> {
        let session = &mut self.sessions.get_mut(&id).expect("the session is open").caller;
        let map = self.inner.map();
        let peer = session.namespace.is_none().then(|| map.node_with_key(&session.key)).flatten();
        // A peer that has just started may call before it can be called.
        let votes = |peer| self.peers.get(&peer).is_some_and(|it| it.is_voting() && !it.adopting);
        let is_merging = peer.is_some_and(|peer| !votes(peer));
        Scene { now, map, props: &mut self.props, question, session, is_merging }
    }

    fn send(&mut self, id: SessionId, due: Option<Micros>, reply: Reply) {
        self.outbox.send_in(id, due, Output::Reply(id, reply));
    }

    /// Returns what the replica is to be asked in place of `request`, if anything.
    fn intercept(&mut self, now: Now, id: SessionId, request: Request) -> Option<Request> {
        let Some((session, question)) = self.sessions.get_mut(&id).zip(Question::of(&request))
        else {
            return Some(request);
        };
        if session.pending.len() == MAX_PENDING {
            session.pending.clear();
        }
        // A vote does not name its request.
        if let Some(number) = request.id().filter(|_| !matches!(request, Request::Write { .. })) {
            session.pending.insert(number, (question.clone(), 1));
        }
        let ((attacks, _), mut scene) = (self.draw(id, &question), self.scene(now, id, &question));
        let divert =
            |attack: AttackId| Some((attack, attack.attack().divert(&mut scene, &request)?));
        match attacks.iter().find_map(divert) {
            None => Some(request),
            Some((_, Diversion::Ask(other))) => Some(other),
            Some((attack, Diversion::Shirk(less))) => {
                self.lies.count(attack);
                Some(less)
            }
            Some((attack, Diversion::Answer(reply))) => {
                self.lies.count(attack);
                self.send(id, None, reply);
                None
            }
        }
    }

    /// Takes note of what the replica says, and passes it on.
    fn overhear(&mut self, now: Now, id: SessionId, mut honest: Reply) {
        let Some(session) = self.sessions.get_mut(&id) else { return self.send(id, None, honest) };
        match honest {
            Reply::Tell { id, tell: Tell::Shown(Round(OWN_REQUEST), shown), .. } => {
                if let Shown { body: Some(Body::Value(write)), proof: Some(proof), .. } = *shown
                    && let Some(namespace) = session.caller.namespace
                {
                    let as_previous = self.running_set.needing(Need::PreviousWrites).is_some();
                    let (key, signed) = (Key { namespace, id }, SignedWrite { write, proof });
                    self.props.memory.keep_top(key, signed, as_previous);
                }
                return;
            }
            // Its true offers would help the honest replicas to drain.
            Reply::Offer(_) if !self.running_set.is_empty() => return,
            Reply::Standing(ref mut standing) => {
                // The replica takes its made-up incarnations for signs of a lost disk.
                if self.churns && standing.condition == Condition::Lost {
                    Arc::make_mut(standing).condition = Condition::Unproven;
                }
                session.caller.standing = Some(standing.clone());
            }
            Reply::Pass { ref mut message, .. } if self.churns => {
                let conditions = message.reports.iter_mut().map(|it| &mut it.stance.condition);
                conditions
                    .filter(|it| **it == Condition::Lost)
                    .for_each(|it| *it = Condition::Unproven);
            }
            Reply::Bounds(ref bounds) => session.caller.bounds = Some(bounds.clone()),
            Reply::Writer(ref credential) => {
                session.writers_shown.insert(credential.holder());
                self.props.memory.keep_writer(credential);
            }
            _ => {}
        }
        match session.question(&honest) {
            Some(question) => self.answer(now, id, question, honest),
            None if self.garbles() => self.answer(now, id, Question::Unseen, honest),
            None => self.send(id, None, honest),
        }
    }

    /// Sends `honest`, or the first lie that the attacks on it have to tell.
    fn answer(&mut self, now: Now, id: SessionId, question: Question, honest: Reply) {
        let (attacks, delay) = self.draw(id, &question);
        let session = self.sessions.get_mut(&id).expect("the session is open");
        if session.misled_by.take_if(|misled_by| *misled_by != attacks).is_some() {
            let Caller { standing, bounds, .. } = &session.caller;
            let truths = [standing.clone().map(Reply::Standing), bounds.clone().map(Reply::Bounds)];
            truths.into_iter().flatten().for_each(|truth| self.send(id, None, truth));
        }
        let Some((attack, lie)) = first_lie(attacks, &mut self.scene(now, id, &question), &honest)
        else {
            return self.send(id, None, honest);
        };
        self.lies.count(attack);
        self.sessions.entry(id).and_modify(|session| session.is_garbled |= attack.garbles());
        match lie {
            Lie::Shelve
                if matches!(honest, Reply::Pass { .. }) && self.withheld.len() < MAX_PENDING =>
            {
                self.withheld.push_back((now.steady + SECOND_THOUGHTS, id, question, honest));
            }
            Lie::Withhold | Lie::Shelve => {}
            Lie::Delay => self.send(id, Some(now.steady + delay), honest),
            Lie::Instead(all) => all.into_iter().for_each(|it| self.send_made_up(id, attacks, it)),
            Lie::Before(made_up) => {
                self.send_made_up(id, attacks, made_up);
                self.send(id, None, honest);
            }
        }
    }

    fn send_made_up(&mut self, id: SessionId, attacks: AttackSet, reply: Reply) {
        let Some(session) = self.sessions.get_mut(&id) else { return };
        match &reply {
            Reply::Standing(_) | Reply::Bounds(_) => session.misled_by = Some(attacks),
            // An old write is convincing only after its writer's credential.
            Reply::Tell {
                tell: Tell::Shown(_, shown) | Tell::Verdict { shown: Some(shown), .. },
                ..
            } => {
                if let Some((namespace, proof)) = session.caller.namespace.zip(shown.proof.as_ref())
                    && let Some(credential) =
                        self.props.memory.writer(&Holder { namespace, key: proof.signer })
                    && session.writers_shown.insert(credential.holder())
                {
                    self.send(id, None, Reply::Writer(Box::new(credential.clone())));
                }
            }
            // A denied client listens again only in a new session, and later lies must reach it.
            Reply::Denied(_) => {
                self.sessions.remove(&id);
                self.send(id, None, reply);
                return self.outbox.send_in(id, None, Output::Close(id));
            }
            _ => {}
        }
        self.send(id, None, reply);
    }

    fn watch_peers(&mut self) {
        self.attacks_peers = self.attacks_peers
            || self.peers.len() >= 2 * self.inner.map().faults()
                && self.peers.values().all(|peer| peer.condition == Condition::Voting)
                && self.inner.standing().condition == Condition::Voting;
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
        let number = self.inner.standing().number(node).max(made_up).saturating_add(1);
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
        let is_true = matches!(&lie, Lie::Instead(all) if all == std::slice::from_ref(honest));
        (!is_true).then_some((attack, lie))
    })
}

impl<M: Machine> Machine for Liar<M> {
    fn handle(&mut self, now: Now, event: Event) {
        self.review(now);
        match event {
            Event::Opened(id, key) => {
                let session = Session {
                    caller: Caller::new(key),
                    is_operator: key == self.inner.map().cluster.operator,
                    misled_by: None,
                    is_garbled: false,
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
                self.peers.insert(peer, standing.clone());
            }
            Event::PeerReply(_, ref reply) if reply.request() == Some(OWN_REQUEST) => return,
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
                Output::Reply(id, reply) => self.overhear(now, id, reply),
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
        while let Some((_, id, question, reply)) =
            self.withheld.pop_front_if(|it| it.0 <= now.steady)
        {
            if self.sessions.contains_key(&id) {
                self.answer(now, id, question, reply);
            }
        }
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

    fn standing(&self) -> quorate_protocol::incarnation::Standing {
        self.inner.standing()
    }

    fn map(&self) -> &Map {
        self.inner.map()
    }
}
