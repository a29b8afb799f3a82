//! A fixed cluster, and one of everything that it signs or stores.

use std::sync::Arc;

use bytes::Bytes;
use quorate_protocol::audit::Testimony;
use quorate_protocol::certificate::{Certificate, RecordCertificate, Vote, VoteRoot, batch_leaf};
use quorate_protocol::credential::{Admission, Credential, Grant, Revocation, Role};
use quorate_protocol::crypto::{Cluster, Digest, SecretKey, Signed, Statement, Verified};
use quorate_protocol::fact::Fact;
use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::formats::batch::{BatchRoot, HashedBatch, Held};
use quorate_protocol::formats::bounds::Ceiling;
use quorate_protocol::formats::certificate::VoteSet;
use quorate_protocol::formats::era::{self, Charter, Loss, Recovery};
use quorate_protocol::formats::horizon::Endorsement;
use quorate_protocol::formats::votes::acceptance;
use quorate_protocol::formats::write::{DiscardTime, HashedWrite, Header, Write};
use quorate_protocol::incarnation::{Emergency, Incarnation, Override, Remedy};
use quorate_protocol::map::{Draft, Epoch, Layout, Map, MapBody, Node, NodeId, Phase, SLOTS};
use quorate_protocol::merkle::Tree;
use quorate_protocol::quota::{Order, Terms};
use quorate_protocol::record::{Id, Key, Namespace, Proof, Record, Stamp, Version};

pub const NAMESPACE: Namespace = Namespace([7; 8]);
/// In group 0.
pub const KEY: Key = Key { namespace: NAMESPACE, id: Id([1; 16]) };
const BASE: Version = Version { generation: 1, counter: 2, tag: 3, step: 4 };
const NEXT: Version = Version { step: 5, ..BASE };
pub const BALLOT: Ballot = Ballot { writer: 7, step: 8, ..Ballot::at(Era(2), 6) };

pub fn operator() -> SecretKey {
    SecretKey::from_seed([200; 32])
}

pub fn owner() -> SecretKey {
    SecretKey::from_seed([201; 32])
}

pub fn writer() -> SecretKey {
    SecretKey::from_seed([202; 32])
}

pub fn server(node: u32) -> SecretKey {
    SecretKey::from_seed([node as u8; 32])
}

pub fn cluster() -> Cluster {
    Cluster { operator: operator().public(), nonce: 9 }
}

pub fn signed<T: Statement>(key: &SecretKey, body: T) -> Signed<T> {
    Signed::new(&cluster(), key, body)
}

/// Two groups, with half of the slots each. Group 0 has the nodes from 0 to 3f.
pub fn map(faults: u8) -> Map {
    let size = 3 * u32::from(faults) + 1;
    let node = |id| Node {
        name: format!("s{id}"),
        provider: format!("p{}", id % 4),
        address: format!("s{id}.example:7400"),
        key: server(id).public(),
    };
    let members = |group: u32| (group * size..(group + 1) * size).map(NodeId).collect();
    let body = MapBody {
        cluster: cluster(),
        history: Vec::new(),
        faults,
        nodes: (0..2 * size).map(|id| (NodeId(id), node(id))).collect(),
        layout: Layout {
            groups: [(0, members(0)), (1, members(1))].into(),
            slots: (0..SLOTS).map(|slot| u16::from(slot >= SLOTS / 2)).collect(),
        },
        phase: Phase::Settled,
        next_node: 2 * size,
        next_group: 2,
    };
    Map::sign(body, &operator()).unwrap()
}

pub fn credential(role: Role) -> Credential {
    let secrets_check = Digest([8; 24]);
    let admission = Admission { namespace: NAMESPACE, owner: owner().public(), secrets_check };
    let grant = Grant { namespace: NAMESPACE, holder: writer().public(), role, expires: Some(10) };
    Credential { admission: signed(&operator(), admission), grant: signed(&owner(), grant) }
}

/// The tree of a batch of release 0.3.0, with a proposal between two records.
fn old_tree() -> Tree {
    let leaf = |id| Stamp::of(BASE, b"sealed").leaf(&Key { id, ..KEY });
    let proposal = "d379721ddb8f82cc644a50e48fd911bf31ab51c20d2983d3".parse().unwrap();
    Tree::new(vec![leaf(KEY.id), proposal, leaf(Id([2; 16]))])
}

/// A write of [`KEY`] that has every field, and one of another key that has none to spare.
pub fn batch() -> Arc<Verified<HashedBatch>> {
    let bare = Header { ballot: BALLOT, ..Header::default() };
    let (inherited_origin, discard) = (Some(BASE.into()), Some(DiscardTime(9)));
    let full = Header {
        inherited_origin,
        discard,
        trail: [record().fingerprint()].into_iter().collect(),
        ..bare
    };
    let hash = |(id, header)| {
        HashedWrite::new(Key { id, ..KEY }, Write { header, ciphertext: "sealed".into() })
    };
    Arc::new(HashedBatch::sign(
        &cluster(),
        &writer(),
        [(KEY.id, full), (Id([2; 16]), bare)].map(hash).into(),
    ))
}

pub fn write() -> Held {
    Held::Batched(batch(), 0)
}

fn proof(index: usize) -> Proof {
    let signature = writer().sign(&cluster(), &BatchRoot(old_tree().root()));
    Proof { signer: writer().public(), signature, path: old_tree().path(index) }
}

pub fn record() -> Record {
    Record { key: KEY, version: BASE, ciphertext: Bytes::from("sealed"), proof: proof(0) }
}

/// That proposal, passed off as a record.
pub fn proposal() -> Record {
    Record { version: NEXT, proof: proof(1), ..record() }
}

/// A vote for the batch of [`record`].
pub fn vote(node: u32, epoch: Epoch, incarnations: &[u32]) -> Vote {
    vote_for(&old_tree().root(), node, epoch, incarnations)
}

/// A vote for `subject`, among two others.
fn vote_for(subject: &Digest, node: u32, epoch: Epoch, incarnations: &[u32]) -> Vote {
    let tree = Tree::new(vec![Digest([1; 24]), batch_leaf(subject), Digest([2; 24])]);
    let statement = VoteRoot { epoch, incarnations, root: tree.root() };
    let signature = server(node).sign(&cluster(), &statement);
    Vote { node: NodeId(node), incarnations: incarnations.into(), path: tree.path(1), signature }
}

/// For [`record`], in epoch 1.
pub fn certificate(votes: Vec<Vote>) -> RecordCertificate {
    let Record { key, proof, .. } = record();
    RecordCertificate {
        epoch: 1,
        key,
        stamp: record().stamp(),
        path: proof.path,
        votes: votes.into(),
    }
}

pub fn incarnation() -> Signed<Incarnation> {
    signed(&server(1), Incarnation { node: NodeId(1), number: 2, nonce: 3 })
}

/// For [`write`], in epoch 1.
pub fn write_certificate() -> Certificate {
    let votes =
        (0..3).map(|node| vote_for(&acceptance(&batch().root()), node, 1, &[1; 4])).collect();
    let votes = vec![VoteSet { path: batch().tree().path(0), votes }];
    Certificate::new(1, KEY, write().link().clone(), votes)
}

pub fn charter() -> Signed<Charter> {
    let shares = [(writer().public(), "share".into())].into();
    let rotated = Charter::first(NAMESPACE).rotate(Era(2), shares).unwrap();
    signed(&owner(), rotated.revoke(Era(3), &[server(9).public()]).unwrap())
}

pub fn recovery() -> Signed<Recovery> {
    let remedy = era::Remedy::Restore { floor: BALLOT };
    signed(
        &operator(),
        Recovery { namespace: NAMESPACE, era: Era(4), group: 1, remedy, closes: false },
    )
}

pub fn loss() -> Signed<Loss> {
    signed(&operator(), Loss(Era(4)))
}

fn emergency() -> Signed<Emergency> {
    signed(&operator(), Emergency { group: 0, serial: 5, absent: vec![NodeId(2)] })
}

pub fn quota() -> Signed<Order> {
    signed(&operator(), Order { namespace: NAMESPACE, serial: 5, terms: Terms::Quota(6) })
}

pub fn endorsement() -> Signed<Endorsement> {
    let (scope, incarnations) = (Digest([4; 24]), vec![1, 2, 3, 4]);
    signed(
        &server(1),
        Endorsement {
            scope,
            namespace: NAMESPACE,
            watermark: BALLOT,
            ripe: BALLOT,
            clock: 5,
            incarnations,
        },
    )
}

pub fn testimony() -> Signed<Testimony> {
    let testimony = Testimony {
        node: NodeId(1),
        epoch: 2,
        incarnation: 3,
        vote: Digest([4; 24]),
        key: KEY,
        holds: write().rank(),
        watermark: BALLOT,
        horizon: BASE.into(),
        recovered: Era(5),
    };
    signed(&server(1), testimony)
}

pub fn ceiling() -> Signed<Ceiling> {
    signed(
        &writer(),
        Ceiling {
            namespace: NAMESPACE,
            signer: writer().public(),
            era: Era(2),
            counter: 11,
            clock: 12,
        },
    )
}

pub fn revocation() -> Signed<Revocation> {
    signed(&owner(), Revocation(credential(Role::Writer).holder()))
}

pub fn order(remedy: Remedy) -> Signed<Override> {
    signed(&operator(), Override { node: NodeId(1), ticket: 12, remedy })
}

pub fn facts() -> Vec<Fact> {
    vec![
        Fact::Incarnation(incarnation()),
        Fact::Writer(Box::new(credential(Role::Writer))),
        Fact::Revoked(Box::new((credential(Role::Writer).admission, revocation()))),
        Fact::Order(quota()),
        Fact::Charter(Box::new((credential(Role::Writer).admission, charter()))),
        Fact::Recovery(Box::new(recovery())),
        Fact::Emergency(emergency()),
        Fact::Warrant(
            credential(Role::Writer).grant.into(),
            Box::new((credential(Role::Writer).admission, charter())),
        ),
        Fact::Loss(loss()),
        Fact::FormerMap(map(1).signed().clone()),
    ]
}

/// The domain and the signed bytes of each kind of statement.
pub fn statements() -> Vec<(&'static str, Vec<u8>)> {
    fn entry<T: Statement>(statement: &T) -> (&'static str, Vec<u8>) {
        (T::DOMAIN, statement.message(&cluster()))
    }
    vec![
        entry(&map(1).signed().body),
        entry(&credential(Role::Reader).admission.body),
        entry(&credential(Role::Reader).grant.body),
        entry(&revocation().body),
        entry(&BatchRoot(old_tree().root())),
        entry(&VoteRoot { epoch: 1, incarnations: &[1, 2, 3, 4], root: Digest([5; 24]) }),
        entry(&incarnation().body),
        entry(&order(Remedy::Vouch).body),
        entry(&draft().body),
        entry(&quota().body),
        entry(&ceiling().body),
        entry(&charter().body),
        entry(&recovery().body),
        entry(&emergency().body),
        entry(&endorsement().body),
        entry(&testimony().body),
        entry(&loss().body),
    ]
}

pub fn draft() -> Arc<Signed<Draft>> {
    Arc::new(signed(&operator(), Draft(map(1).draft_next())))
}
