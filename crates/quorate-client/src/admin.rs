//! Blocking calls for operators' tools. Each asks replicas one by one, and trusts no quorum: an
//! answer is only that replica's word.
//!
//! ```
//! # #[allow(dead_code)]
//! # mod fixture { include!(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/support/cluster.rs")); }
//! # let cluster = fixture::TestCluster::start(1);
//! # let (map, operator_key) = (cluster.map.clone(), cluster.operator.clone());
//! use quorate_client::admin::Admin;
//! use std::time::Duration;
//!
//! let mut admin = Admin::as_operator(map, &operator_key)?;
//! let statuses = admin.statuses(Duration::from_secs(30));
//! assert_eq!(statuses.values().filter(|status| status.is_ok()).count(), 4);
//! # anyhow::Ok(())
//! ```

mod checkup;
mod emergencies;
mod findings;
mod forks;
mod liars;
mod lock;
mod ordinary;
mod quorums;
mod recorded;
mod recovery;
mod sampler;
mod surveys;
mod tap;
mod tops;
mod unfinished;

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use quorate_net::{Endpoint, Event};
use quorate_protocol::audit::{Challenge, Testimony};
use quorate_protocol::credential::Credential;
use quorate_protocol::crypto::{SecretKey, Signed};
use quorate_protocol::fact::Fact;
use quorate_protocol::incarnation::Override;
use quorate_protocol::map::{Map, MapError, Node, NodeId};
use quorate_protocol::quota::{NamespaceUsage, Order, Terms};
use quorate_protocol::record::Namespace;
use quorate_protocol::status::Status;
use quorate_protocol::wire::{Denial, Refusal, Reply, Request, RequestId};

use crate::error::OpenError;
use crate::keys::Access;
pub use checkup::Checkup;
pub use findings::{Excuse, Fault, Finding};
pub use recorded::{record_namespace, record_namespaces, recorded_namespaces};
pub use recovery::Inventory;
pub(crate) use surveys::Surveys;
pub(crate) use tap::Tap;

/// The pause before asking a replica again.
const RETRY: Duration = Duration::from_millis(10);

/// Why a replica did not do as asked.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum Problem {
    #[error("{0}")]
    Unreachable(String),
    #[error("no answer in time")]
    Silent,
    #[error("{0}")]
    Denied(Denial),
    #[error("{0}")]
    Refused(Refusal),
    #[error("it follows a rival of this map, which was signed in another directory")]
    Forked,
}

/// What came of asking each replica.
pub type Answers<T> = BTreeMap<NodeId, Result<T, Problem>>;

/// How far a fact is known to have got. Either way, a revocation is on the replica's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Delivery {
    /// The replica lists it among its facts. Only the operator may ask for that list.
    Confirmed,
    /// The replica has read it, and answered a later request.
    Received,
}

/// What to do about a reply.
enum Step<T> {
    Finish(T),
    Ask(Request),
    Ignore,
}

struct Session {
    node: Node,
    open: bool,
}

/// Sessions with every replica of a cluster. It follows the newer maps that they show.
pub struct Admin {
    endpoint: Endpoint,
    map: Map,
    credential: Option<Box<Credential>>,
    sessions: BTreeMap<NodeId, Session>,
    last_request: RequestId,
    /// Whether new sessions claim to have no map, so that each server sends its own.
    asks_for_maps: bool,
}

impl Admin {
    /// Authenticates with the operator's key.
    pub fn as_operator(map: Map, key: &SecretKey) -> Result<Self, OpenError> {
        if key.public() != map.cluster.operator {
            return Err(OpenError::NotTheOperator(crate::keys::NotTheOperator));
        }
        Self::new(map, key, None)
    }

    /// Authenticates with a reader's or writer's credential.
    pub fn as_client(map: Map, access: &Access) -> Result<Self, OpenError> {
        access.check(&map.cluster)?;
        Self::new(map, &access.key, Some(Box::new(access.credential.clone())))
    }

    /// Authenticates as nobody, which is enough to bring an override.
    pub fn as_stranger(map: Map) -> Result<Self, OpenError> {
        Self::new(map, &SecretKey::from_seed(crate::keys::random_bytes()), None)
    }

    fn new(
        map: Map,
        key: &SecretKey,
        credential: Option<Box<Credential>>,
    ) -> Result<Self, OpenError> {
        let endpoint = Endpoint::new(key)?;
        Ok(Self {
            endpoint,
            map,
            credential,
            sessions: BTreeMap::new(),
            last_request: 0,
            asks_for_maps: false,
        })
    }

    /// The newest map that it knows.
    pub fn map(&self) -> &Map {
        &self.map
    }

    /// The report of every server in [`Admin::map`], as that stands afterwards. Each newer map
    /// that it meets may add one `timeout`.
    pub fn statuses(&mut self, timeout: Duration) -> Answers<Status> {
        self.in_newest_map(|admin| admin.statuses_of(admin.map.nodes.clone(), timeout))
    }

    /// The reports of these servers, whose addresses need not be those in the map.
    pub fn statuses_of(
        &mut self,
        nodes: BTreeMap<NodeId, Node>,
        timeout: Duration,
    ) -> Answers<Status> {
        let request = self.next_request();
        self.reports(nodes, Request::Status { request }, timeout)
    }

    /// Asks `question`, which has the latest request's id and is answered by a report.
    fn reports(
        &mut self,
        nodes: BTreeMap<NodeId, Node>,
        question: Request,
        timeout: Duration,
    ) -> Answers<Status> {
        let request = self.last_request;
        let mut answers = self.ask(nodes.clone(), &[question], timeout, |reply| {
            status_in(reply, request).map_or(Step::Ignore, Step::Finish)
        });
        self.mark_forks(nodes, &mut answers, timeout);
        answers
    }

    /// Offers `map` to its servers and to those that it drops. An `Ok` answer says that the server
    /// has that epoch, or a later one, on disk. Offering a map again is harmless.
    pub fn offer_map(&mut self, map: &Map, timeout: Duration) -> Result<Answers<()>, MapError> {
        let mut nodes = self.map.nodes.clone();
        if map.digest() != self.map.digest() {
            self.map = self.map.advance(map.signed().clone())?;
        }
        nodes.extend(map.nodes.clone());
        let request = self.next_request();
        let requests = [Request::Map(map.signed().clone()), Request::Status { request }];
        let mut answers = self.ask(nodes, &requests, timeout, |reply| {
            let epoch = match reply {
                Reply::Standing(standing) => Some(standing.epoch),
                other => status_in(other, request).map(|status| status.standing.epoch),
            };
            if epoch >= Some(map.epoch()) { Step::Finish(()) } else { Step::Ignore }
        });
        answers.retain(|node, _| map.nodes.contains_key(node));
        Ok(answers)
    }

    /// Delivers a fact, such as a revocation, to every server.
    pub fn deliver(&mut self, fact: &Fact, timeout: Duration) -> Answers<Delivery> {
        self.in_newest_map(|admin| admin.deliver_once(fact, timeout))
    }

    fn deliver_once(&mut self, fact: &Fact, timeout: Duration) -> Answers<Delivery> {
        let (request, nodes) = (self.next_request(), self.map.nodes.clone());
        let learn = Request::Learn(fact.clone());
        if self.credential.is_some() {
            return self.ask(nodes, &[learn, Request::Status { request }], timeout, |reply| {
                status_in(reply, request).map_or(Step::Ignore, |_| Step::Finish(Delivery::Received))
            });
        }
        let list = |after| Request::Facts { request, after, since: None };
        let covers = |held: &Fact| held.topic() == fact.topic() && !fact.outranks(held);
        self.ask(nodes, &[learn, list(None)], timeout, |reply| match reply {
            Reply::Facts { facts, .. } if facts.iter().any(covers) => {
                Step::Finish(Delivery::Confirmed)
            }
            // At the list's end it starts again.
            Reply::Facts { request: answered, facts, more, .. } if answered == request => {
                Step::Ask(list(facts.last().filter(|_| more).map(Fact::topic)))
            }
            _ => Step::Ignore,
        })
    }

    /// Each server's report on every namespace, or `only` on one. Only the operator may ask.
    pub fn usage(
        &mut self,
        only: Option<Namespace>,
        timeout: Duration,
    ) -> Answers<Vec<NamespaceUsage>> {
        self.usage_after(None, only, timeout, Some)
    }

    /// Delivers the operator's order to every server. An `Ok` answer is the order that the server has
    /// on disk: this one, a genuine one that outranks it, or an eviction, after which it takes no other.
    pub fn deliver_order(&mut self, order: &Signed<Order>, timeout: Duration) -> Answers<Order> {
        let (cluster, namespace) = (self.map.cluster, order.body.namespace);
        self.usage_after(
            Some(Fact::Order(order.clone())),
            Some(namespace),
            timeout,
            |mut usages| {
                let held = usages.pop()?.order?;
                let is_genuine =
                    held.body.namespace == namespace && held.is_by(&cluster, &cluster.operator);
                let is_enough =
                    held.body.terms == Terms::Evicted || held.body.rank() >= order.body.rank();
                (is_genuine && is_enough).then_some(held.body)
            },
        )
    }

    fn usage_after<T>(
        &mut self,
        fact: Option<Fact>,
        only: Option<Namespace>,
        timeout: Duration,
        judge: impl Fn(Vec<NamespaceUsage>) -> Option<T>,
    ) -> Answers<T> {
        self.in_newest_map(|admin| {
            let request = admin.next_request();
            let learn = fact.clone().map(Request::Learn);
            let requests =
                Vec::from_iter(learn.into_iter().chain([Request::Usage { request, only }]));
            admin.ask(admin.map.nodes.clone(), &requests, timeout, |reply| match reply {
                Reply::Usage { request: answered, namespaces } if answered == request => {
                    judge(namespaces).map_or(Step::Ignore, Step::Finish)
                }
                _ => Step::Ignore,
            })
        })
    }

    /// Asks again for as long as asking brings a newer map.
    fn in_newest_map<T>(&mut self, mut ask: impl FnMut(&mut Self) -> T) -> T {
        loop {
            let epoch = self.map.epoch();
            let answers = ask(self);
            // Only the operator can make an epoch, so this ends.
            if self.map.epoch() == epoch {
                return answers;
            }
        }
    }

    /// Delivers the operator's override to the replica that it names.
    pub fn deliver_override(
        &mut self,
        order: Signed<Override>,
        timeout: Duration,
    ) -> Result<(), Problem> {
        self.deliver_override_after(&[], order, timeout)
    }

    /// The same, after offering that replica some facts.
    pub fn deliver_override_after(
        &mut self,
        facts: &[Fact],
        order: Signed<Override>,
        timeout: Duration,
    ) -> Result<(), Problem> {
        self.offer_override(order.body.node, (facts, order), timeout)
    }

    /// The same for any replica. One that the override is not for refuses it, but may take note of a mate's salvage.
    pub fn offer_override(
        &mut self,
        target: NodeId,
        (facts, order): (&[Fact], Signed<Override>),
        timeout: Duration,
    ) -> Result<(), Problem> {
        let request = self.next_request();
        let offers = facts.iter().cloned().map(Request::Learn);
        let requests = Vec::from_iter(offers.chain([Request::Override { request, order }]));
        self.ask_one(target, &requests, timeout, |reply| match reply {
            Reply::Done { request: answered } if answered == request => Step::Finish(()),
            _ => Step::Ignore,
        })
    }

    /// Challenges one replica with its votes. Its testimonies come unchecked, in the same order.
    pub fn audit(
        &mut self,
        target: NodeId,
        challenges: Vec<Challenge>,
        timeout: Duration,
    ) -> Result<Vec<Option<Signed<Testimony>>>, Problem> {
        let request = self.next_request();
        self.ask_one(
            target,
            &[Request::Audit { request, challenges }],
            timeout,
            |reply| match reply {
                Reply::Audited { request: answered, testimonies } if answered == request => {
                    Step::Finish(testimonies)
                }
                _ => Step::Ignore,
            },
        )
    }

    fn ask_one<T>(
        &mut self,
        target: NodeId,
        requests: &[Request],
        timeout: Duration,
        judge: impl FnMut(Reply) -> Step<T>,
    ) -> Result<T, Problem> {
        let nodes = self.map.nodes.clone().into_iter().filter(|(id, _)| *id == target).collect();
        let mut answers = self.ask(nodes, requests, timeout, judge);
        let unknown = || Problem::Unreachable(format!("the map has no server {target}"));
        answers.remove(&target).unwrap_or_else(|| Err(unknown()))
    }

    fn next_request(&mut self) -> RequestId {
        self.last_request += 1;
        self.last_request
    }

    /// Sends `requests` to each of `nodes`, and lets `judge` say when a node has answered. A node
    /// that is overloaded is sent the last request again.
    fn ask<T>(
        &mut self,
        nodes: BTreeMap<NodeId, Node>,
        requests: &[Request],
        timeout: Duration,
        mut judge: impl FnMut(Reply) -> Step<T>,
    ) -> Answers<T> {
        self.ask_until(nodes, requests, timeout, |_, reply| judge(reply), |_| false)
    }

    /// The same, but it ends as soon as the answers are `enough`.
    fn ask_until<T>(
        &mut self,
        nodes: BTreeMap<NodeId, Node>,
        requests: &[Request],
        timeout: Duration,
        mut judge: impl FnMut(NodeId, Reply) -> Step<T>,
        mut enough: impl FnMut(&Answers<T>) -> bool,
    ) -> Answers<T> {
        let started = Instant::now();
        let mut answers: Answers<T> = nodes.keys().map(|&id| (id, Err(Problem::Silent))).collect();
        let mut waiting: BTreeSet<NodeId> = nodes.keys().copied().collect();
        let mut follow_ups: BTreeMap<NodeId, (Instant, Request)> = BTreeMap::new();
        // Learns of sessions that ended since the last call, so that they are dialled afresh.
        self.exchange(Duration::ZERO, |_, _| {});
        nodes.into_iter().for_each(|(id, node)| self.begin(id, node, requests));

        while !waiting.is_empty() && started.elapsed() < timeout && !enough(&answers) {
            let (current, mut connected) = (self.last_request, Vec::new());
            self.exchange(RETRY, |id, heard| {
                if !waiting.contains(&id) {
                    return;
                }
                let answer = match heard {
                    Heard::Connected => return connected.push(id),
                    Heard::Ended(problem) => Err(problem),
                    Heard::Reply(Reply::Refused { request, why }) if request == current => {
                        if let (Refusal::Overloaded, Some(again)) = (why, requests.last()) {
                            answers.insert(id, Err(Problem::Refused(why)));
                            follow_ups.insert(id, (Instant::now(), again.clone()));
                            return;
                        }
                        Err(Problem::Refused(why))
                    }
                    Heard::Reply(reply) => match judge(id, reply) {
                        Step::Finish(answer) => Ok(answer),
                        Step::Ask(next) => {
                            follow_ups.insert(id, (Instant::now(), next));
                            return;
                        }
                        Step::Ignore => return,
                    },
                };
                waiting.remove(&id);
                answers.insert(id, answer);
            });
            for id in connected {
                requests.iter().for_each(|request| self.endpoint.send(id, request));
            }
            for (id, (_, request)) in follow_ups.extract_if(.., |_, (at, _)| at.elapsed() >= RETRY)
            {
                self.endpoint.send(id, &request);
            }
        }
        answers
    }

    /// Sends `requests` if there is a session, and otherwise dials at once.
    fn begin(&mut self, id: NodeId, node: Node, requests: &[Request]) {
        // A new name or provider must not cost a session, which may hold a lock.
        let leads_there = |old: &Node| old.address == node.address && old.key == node.key;
        if self.sessions.get(&id).is_some_and(|session| session.open && leads_there(&session.node))
        {
            requests.iter().for_each(|request| self.endpoint.send(id, request));
        } else {
            self.endpoint.disconnect(id);
            self.endpoint.connect(id, &node);
            self.sessions.insert(id, Session { node, open: false });
        }
    }

    /// Sends what is queued, and waits for news. It keeps the sessions and the map up to date.
    fn exchange(&mut self, timeout: Duration, mut hear: impl FnMut(NodeId, Heard)) {
        self.endpoint.flush();
        let mut events = Vec::new();
        if let Err(error) = self.endpoint.poll(Some(timeout), |event| events.push(event)) {
            events
                .extend(self.sessions.keys().map(|&id| Event::Disconnected(id, error.to_string())));
        }
        for event in events {
            let (id, heard) = match event {
                Event::Connected(id) => {
                    let epoch = if self.asks_for_maps { 0 } else { self.map.epoch() };
                    let credential = self.credential.clone();
                    self.endpoint.send(id, &Request::Hello { credential, epoch });
                    (id, Heard::Connected)
                }
                Event::Disconnected(id, why) => (id, Heard::Ended(Problem::Unreachable(why))),
                Event::Reply(id, Reply::Denied(why)) => (id, Heard::Ended(Problem::Denied(why))),
                Event::Reply(_, Reply::Map(newer)) if !self.asks_for_maps => {
                    self.map = self.map.advance(newer).unwrap_or_else(|_| self.map.clone());
                    continue;
                }
                Event::Reply(id, reply) => (id, Heard::Reply(reply)),
                _ => continue,
            };
            if let Some(session) = self.sessions.get_mut(&id) {
                session.open = !matches!(heard, Heard::Ended(_));
            }
            hear(id, heard);
        }
    }
}

enum Heard {
    Connected,
    Ended(Problem),
    Reply(Reply),
}

fn status_in(reply: Reply, asked: RequestId) -> Option<Status> {
    match reply {
        Reply::Status { request, status } if request == asked => Some(*status),
        _ => None,
    }
}
