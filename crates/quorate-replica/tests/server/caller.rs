//! One session to one server, with blocking calls.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quorate_net::{Endpoint, Event};
use quorate_protocol::credential::{Admission, Credential, Grant, Role};
use quorate_protocol::crypto::{self, Digest, SecretKey, Signed};
use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::formats::batch::HashedBatch;
use quorate_protocol::formats::bounds::{Ceiling, State};
use quorate_protocol::formats::messages::{Ask, Body, Round, Shown, Tell};
use quorate_protocol::formats::write::{HashedWrite, Header, Write};
use quorate_protocol::incarnation::Condition;
use quorate_protocol::map::NodeId;
use quorate_protocol::record::{Id, Key, Namespace};
use quorate_protocol::wire::{Refusal, Reply, Request};

use crate::cluster::{Cluster, PATIENCE, Server, eventually, key, operator};

const SERVER: NodeId = NodeId(0);
const NAMESPACE: Namespace = Namespace([5; 8]);
const WRITER: u8 = 102;

/// The ciphertext of record `n`. It does not compress, so it can be found in a store's files.
pub fn value(n: u8) -> Vec<u8> {
    use rand::{RngExt, SeedableRng};
    rand::rngs::StdRng::seed_from_u64(n.into()).random_iter().take(2000).collect()
}

pub struct Caller {
    endpoint: Endpoint,
    events: VecDeque<Event>,
    cluster: crypto::Cluster,
    /// From the last standing received.
    pub condition: Option<Condition>,
}

impl Caller {
    /// A session that has sent nothing.
    pub fn silent(cluster: &Cluster, server: &Server, key: &SecretKey) -> Self {
        let mut endpoint = Endpoint::new(key).unwrap();
        endpoint.connect(SERVER, &server.node);
        let cluster = cluster.map.cluster;
        let mut caller = Self { endpoint, events: VecDeque::new(), cluster, condition: None };
        let deadline = Instant::now() + PATIENCE;
        while !matches!(caller.event(), Event::Connected(_)) {
            assert!(Instant::now() < deadline, "can't connect");
        }
        caller
    }

    /// A writer's session that has received its first standing.
    pub fn writer(cluster: &Cluster, server: usize) -> Self {
        let mut caller = Self::silent(cluster, &cluster.servers[server], &key(WRITER));
        let credential = Some(Box::new(caller.credential()));
        caller.send(Request::Hello { credential, epoch: 1 });
        while caller.condition.is_none() {
            caller.reply().expect("a standing");
        }
        caller
    }

    pub fn credential(&self) -> Credential {
        let (owner, namespace) = (key(101), NAMESPACE);
        let admission =
            Admission { namespace, owner: owner.public(), secrets_check: Digest([0; 24]) };
        let grant =
            Grant { namespace, holder: key(WRITER).public(), role: Role::Writer, expires: None };
        Credential {
            admission: Signed::new(&self.cluster, &operator(), admission),
            grant: Signed::new(&self.cluster, &owner, grant),
        }
    }

    fn event(&mut self) -> Event {
        let deadline = Instant::now() + PATIENCE;
        loop {
            if let Some(event) = self.events.pop_front() {
                return event;
            }
            assert!(Instant::now() < deadline, "the server said nothing");
            let timeout = Some(Duration::from_millis(100));
            self.endpoint.poll(timeout, |event| self.events.push_back(event)).unwrap();
            self.events.retain(|event| !matches!(event, Event::Receiving(_)));
        }
    }

    pub fn send(&mut self, request: Request) {
        self.endpoint.send(SERVER, &request);
        self.endpoint.flush();
    }

    /// The next reply, or `None` once the session has ended.
    pub fn reply(&mut self) -> Option<Reply> {
        let Event::Reply(_, reply) = self.event() else { return None };
        if let Reply::Standing(standing) = &reply {
            self.condition = Some(standing.condition);
        }
        Some(reply)
    }

    pub fn ask(&mut self, request: Request) -> Option<Reply> {
        self.send(request);
        let is_unasked = |reply: &Reply| {
            use Reply::{Bounds, Map, Offer, Standing, WantClock, WantVotes, Writer};
            matches!(
                reply,
                Standing(_) | Map(_) | Writer(_) | Bounds(_) | Offer(_) | WantClock | WantVotes(_)
            )
        };
        std::iter::from_fn(|| self.reply()).find(|reply| !is_unasked(reply))
    }

    pub fn write(&mut self, records: Range<u8>) {
        let (namespace, writer, era) = (NAMESPACE, key(WRITER), Era::FIRST);
        let header = Header { ballot: Ballot::at(era, 1), ..Header::default() };
        let write = |n| {
            let write = Write { header: header.clone(), ciphertext: value(n).into() };
            HashedWrite::new(Key { namespace, id: Id([n; 16]) }, write)
        };
        let batch = HashedBatch::sign(&self.cluster, &writer, records.map(write).collect());
        let ceiling = Ceiling { namespace, signer: writer.public(), era, counter: 2, clock: 0 };
        let ceiling = Box::new(Signed::new(&self.cluster, &writer, ceiling));
        let mut reply = None;
        // A server that has just started refuses until its peers have listed their revocations.
        eventually("it takes writes", || {
            self.send(Request::Ceiling(ceiling.clone()));
            reply = self.ask(Request::Write { request: 1, batch: Arc::new(batch.batch()) });
            reply != Some(Reply::Refused { request: 1, why: Refusal::CatchingUp })
        });
        let is_whole =
            matches!(&reply, Some(Reply::Voted(it)) if it.accepted.len() == batch.writes().len());
        assert!(is_whole, "{reply:?}");
    }

    pub fn read(&mut self, n: u8) -> Option<Reply> {
        self.ask(Request::Ask(Id([n; 16]), Ask::Read { round: Round(1), wants_value: true }))
    }

    /// The state in which the server shows record `n`. It may refuse or hang up, but not show anything else.
    pub fn state(&mut self, n: u8) -> Option<State> {
        let Shown { state, body, .. } = match self.read(n)? {
            Reply::Declined { .. } => return None,
            Reply::Tell { tell: Tell::Shown(_, shown), .. } => *shown,
            other => panic!("record {n} was answered with {other:?}"),
        };
        let is_right = matches!(body, Some(Body::Value(write)) if write.ciphertext == value(n));
        assert!(is_right, "record {n} has another value");
        Some(state)
    }

    pub fn shows(&mut self, n: u8) -> bool {
        self.state(n).is_some()
    }
}
