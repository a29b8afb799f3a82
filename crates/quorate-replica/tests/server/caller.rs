//! One session to one server, with blocking calls.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quorate_net::{Endpoint, Event};
use quorate_protocol::batch::{Batch, Item};
use quorate_protocol::credential::{Admission, Credential, Grant, Role};
use quorate_protocol::crypto::{self, Digest, SecretKey, Signed};
use quorate_protocol::incarnation::Condition;
use quorate_protocol::map::NodeId;
use quorate_protocol::record::{Id, Namespace, Version};
use quorate_protocol::wire::{Answer, Refusal, Reply, Request, Want};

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
        std::iter::from_fn(|| self.reply())
            .find(|reply| !matches!(reply, Reply::Standing(_) | Reply::Map(_) | Reply::Writer(_)))
    }

    pub fn write(&mut self, records: Range<u8>) {
        let version = Version { counter: 1, ..Version::ABSENT };
        let item = |n| Item { id: Id([n; 16]), version, bid: None, ciphertext: value(n).into() };
        let items = records.map(item).collect();
        let batch = Arc::new(Batch::sign(&self.cluster, &key(WRITER), NAMESPACE, items).0);
        let mut reply = None;
        // A server that has just started refuses until its peers have listed their revocations.
        eventually("it takes writes", || {
            reply = self.ask(Request::Write { request: 1, batch: batch.clone() });
            reply != Some(Reply::Refused { request: 1, why: Refusal::CatchingUp })
        });
        assert!(matches!(reply, Some(Reply::Written { .. })), "{reply:?}");
    }

    pub fn read(&mut self, n: u8) -> Option<Reply> {
        self.ask(Request::Read { request: n.into(), id: Id([n; 16]), want: Want::Value })
    }

    /// Whether the server shows record `n`. It may refuse or hang up, but not show anything else.
    pub fn shows(&mut self, n: u8) -> bool {
        let shown = match self.read(n) {
            None | Some(Reply::Refused { .. }) => return false,
            Some(Reply::Holds { answer: Answer::Value { ciphertext, .. }, .. }) => ciphertext,
            Some(Reply::Holds { answer: Answer::Record(record), .. }) => record.ciphertext,
            other => panic!("record {n} was answered with {other:?}"),
        };
        assert!(shown == value(n), "record {n} has another value");
        true
    }
}
