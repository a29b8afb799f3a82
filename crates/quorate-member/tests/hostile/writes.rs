//! A writer whose messages tests build and read by hand, so that a change of their format is mended here alone.

use std::sync::Arc;

use bytes::Bytes;
use quorate_member::acceptor::CheckedBatch;
use quorate_protocol::credential::{Admission, Credential, Grant, Role};
use quorate_protocol::crypto::{Cluster, Digest, SecretKey, Signed};
use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::formats::batch::{HashedBatch, Held};
use quorate_protocol::formats::bounds::Ceiling;
use quorate_protocol::formats::messages::{Ask, Body, Prepare, Round, Shown, Tell, Verdict};
use quorate_protocol::formats::write::{HashedWrite, Header, Write};
use quorate_protocol::record::{Id, Key, Namespace};
use quorate_protocol::time::{Micros, SECOND};
use quorate_protocol::wire::{Lookup, Refusal, Reply, Request, RequestId};

use crate::group::{Caller, Group, OPERATOR, id, key};

/// A write of a batch.
pub type Item = (Id, Write);

/// A ballot of the first era. Replicas refuse a low `counter` once they have restarted, or ten seconds
/// after their first ceiling. The group's time is a counter that they take after that.
pub const fn ballot(counter: u64) -> Ballot {
    Ballot::at(Era::FIRST, counter)
}

pub fn item(id: Id, ballot: Ballot, ciphertext: impl Into<Bytes>) -> Item {
    (id, Write { header: Header { ballot, ..Header::default() }, ciphertext: ciphertext.into() })
}

/// The identity write of an item.
pub fn repeat((id, mut write): Item, ballot: Ballot) -> Item {
    (write.header.inherited_origin, write.header.ballot) = (Some(write.header.origin()), ballot);
    (id, write)
}

pub fn prepare(id: Id, ballot: Ballot, turn: Micros) -> Request {
    Request::Ask(id, Ask::Prepare(Prepare { ballot, turn: turn as u32, is_urgent: false }))
}

/// Asks for a top with its value.
pub fn read(round: u64, id: Id) -> Request {
    Request::Ask(id, Ask::Read { round: Round(round), wants_value: true })
}

/// Asks for the fingerprints of `reads`, and the values of the first so many.
pub fn lookup(request: RequestId, reads: Vec<Id>, values: u16) -> Request {
    let lookup = Arc::new(Lookup { reads, ..Lookup::default() });
    Request::Lookup { request, lookup, values: (0, values) }
}

/// The ballot that a request prepares, alone or in a column.
pub fn prepared(request: &Request) -> Option<Ballot> {
    match request {
        Request::Ask(_, Ask::Prepare(prepare)) => Some(prepare.ballot),
        Request::Lookup { lookup, .. } => Some(lookup.prepare?.ballot),
        _ => None,
    }
}

/// How a replica would refuse a request, if that is of a kind that gets an answer.
pub fn refusal(request: &Request, why: Refusal) -> Option<Reply> {
    match *request {
        Request::Ask(id, Ask::Read { .. } | Ask::Prepare(_)) => {
            Some(Reply::Declined { id, ballot: prepared(request), why })
        }
        _ => Some(Reply::Refused { request: request.id()?, why }),
    }
}

/// Why a reply refuses its request, if it does.
pub fn refused(reply: &Reply) -> Option<Refusal> {
    match *reply {
        Reply::Refused { why, .. } | Reply::Declined { why, .. } => Some(why),
        _ => None,
    }
}

/// A verdict, with the counter of its ballot.
pub fn verdict(reply: &Reply) -> Option<(u64, Verdict)> {
    let Reply::Tell { tell: Tell::Verdict { ballot, verdict, .. }, .. } = reply else {
        return None;
    };
    Some((ballot.counter, *verdict))
}

pub fn is_promise(reply: &Reply) -> bool {
    matches!(verdict(reply), Some((_, Verdict::Promised)))
}

pub fn is_vote(reply: &Reply) -> bool {
    matches!(reply, Reply::Voted(_))
}

/// The top in the answer to a read or a prepare.
pub fn shown(reply: &Reply) -> Option<&Shown> {
    match reply {
        Reply::Tell { tell: Tell::Shown(_, shown), .. } => Some(shown),
        Reply::Tell { tell: Tell::Verdict { shown, .. }, .. } => shown.as_deref(),
        _ => None,
    }
}

/// The ciphertext in such an answer.
pub fn value(reply: &Reply) -> Option<&[u8]> {
    let Some(Body::Value(write)) = &shown(reply)?.body else { return None };
    Some(&write.ciphertext)
}

pub struct Writer {
    cluster: Cluster,
    pub namespace: Namespace,
    pub key: SecretKey,
    pub credential: Credential,
}

impl Writer {
    /// The first writer of a namespace.
    pub fn new(cluster: Cluster, number: u8) -> Self {
        let (owner, own) = (key(100 + number), key(200 + number));
        let (namespace, secrets_check) = (Namespace([number; 8]), Digest([0; 24]));
        let admission = Admission { namespace, owner: owner.public(), secrets_check };
        let grant = Grant { namespace, holder: own.public(), role: Role::Writer, expires: None };
        let credential = Credential {
            admission: Signed::new(&cluster, &key(OPERATOR), admission),
            grant: Signed::new(&cluster, &owner, grant),
        };
        Self { cluster, namespace, key: own, credential }
    }

    /// Another writer of its namespace.
    pub fn sibling(&self, key: SecretKey) -> Self {
        self.issue(key, Role::Writer)
    }

    /// Another credential of its namespace.
    pub fn issue(&self, key: SecretKey, role: Role) -> Self {
        let grant = Grant { holder: key.public(), role, ..self.credential.grant.body };
        let grant = Signed::new(&self.cluster, &self::key(100 + self.namespace.0[0]), grant);
        Self { key, credential: Credential { grant, ..self.credential.clone() }, ..*self }
    }

    /// The key of this number in its namespace.
    pub fn key_of(&self, serial: usize) -> Key {
        Key { namespace: self.namespace, id: id(serial) }
    }

    /// Opens a session.
    pub fn connect(&self, group: &mut Group, member: usize) -> Caller {
        group.call(member, self.key.public(), Some(self.credential.clone()))
    }

    /// The same, under a ceiling that allows the first era's counters up to the next whole second.
    pub fn call(&self, group: &mut Group, member: usize) -> Caller {
        self.call_in(group, member, 1)
    }

    pub fn call_in(&self, group: &mut Group, member: usize, era: u32) -> Caller {
        let caller = self.connect(group, member);
        group.send(caller, self.ceiling(era, (group.now + 1).next_multiple_of(SECOND)));
        caller
    }

    pub fn signed_ceiling(&self, era: u32, counter: Micros) -> Signed<Ceiling> {
        let (namespace, signer) = (self.namespace, self.key.public());
        let ceiling = Ceiling { namespace, signer, era: Era(era), counter, clock: 0 };
        Signed::new(&self.cluster, &self.key, ceiling)
    }

    pub fn ceiling(&self, era: u32, counter: Micros) -> Request {
        Request::Ceiling(Box::new(self.signed_ceiling(era, counter)))
    }

    pub fn hash(&self, (id, write): Item) -> HashedWrite {
        HashedWrite::new(Key { namespace: self.namespace, id }, write)
    }

    pub fn sign_all(&self, items: Vec<Item>) -> CheckedBatch {
        let writes = items.into_iter().map(|item| self.hash(item)).collect();
        Arc::new(HashedBatch::sign(&self.cluster, &self.key, writes))
    }

    pub fn sign(&self, item: Item) -> Held {
        Held::Batched(self.sign_all(vec![item]), 0)
    }

    pub fn write(&self, item: Item) -> Request {
        self.write_all(vec![item])
    }

    pub fn write_all(&self, items: Vec<Item>) -> Request {
        Request::Write { request: 1, batch: Arc::new(self.sign_all(items).batch()) }
    }
}
