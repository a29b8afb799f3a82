//! Keys, maps, ballots and writes for these tests.

use std::sync::Arc;

use quorate_protocol::certificate::{Vote, VoteRoot, VoteTree};
use quorate_protocol::crypto::{Cluster, Digest, HashDomain, SecretKey};
use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::formats::batch::HashedBatch;
use quorate_protocol::formats::votes::{AcceptedTree, Bitmap};
use quorate_protocol::formats::write::{HashedWrite, Header, Mask, Write};
use quorate_protocol::incarnation::Incarnation;
use quorate_protocol::map::{Layout, Map, MapBody, Node, NodeId, Phase, SLOTS};
use quorate_protocol::record::{Fingerprint, Id, Key, Namespace};
use quorate_protocol::replica::acceptor::CheckedBatch;

pub const NAMESPACE: Namespace = Namespace([7; 8]);

pub fn key(number: u8) -> Key {
    Key { namespace: NAMESPACE, id: Id([number; 16]) }
}

pub fn server(member: usize) -> SecretKey {
    SecretKey::from_seed([member as u8; 32])
}

pub fn writer() -> SecretKey {
    SecretKey::from_seed([202; 32])
}

fn operator() -> SecretKey {
    SecretKey::from_seed([200; 32])
}

pub fn cluster() -> Cluster {
    static CLUSTER: std::sync::LazyLock<Cluster> =
        std::sync::LazyLock::new(|| Cluster { operator: operator().public(), nonce: 9 });
    *CLUSTER
}

/// One group.
pub fn map(faults: usize) -> Map {
    let size = 3 * faults as u32 + 1;
    let node = |id: u32| Node {
        name: format!("s{id}"),
        provider: format!("p{id}"),
        address: format!("s{id}.example:7400"),
        key: server(id as usize).public(),
    };
    let groups = [(0, (0..size).map(NodeId).collect())].into();
    let body = MapBody {
        cluster: cluster(),
        history: Vec::new(),
        faults: faults as u8,
        nodes: (0..size).map(|id| (NodeId(id), node(id))).collect(),
        layout: Layout { groups, slots: vec![0; SLOTS] },
        phase: Phase::Settled,
        next_node: size,
        next_group: 1,
    };
    Map::sign(body, &operator()).unwrap()
}

pub fn ballot(counter: u64) -> Ballot {
    Ballot::at(Era::FIRST, counter)
}

pub struct Pad(pub u8);

impl Mask for Pad {
    fn pad(&self, digest: &Digest) -> u8 {
        Digest::of(HashDomain::Secrets, &(self.0, digest)).0[0]
    }
}

pub fn write(key: Key, counter: u64, trail: &[Fingerprint], value: &[u8]) -> HashedWrite {
    let trail = trail.iter().copied().collect();
    let header = Header { ballot: ballot(counter), trail, ..Header::default() };
    HashedWrite::new(key, Write { header, ciphertext: value.to_vec().into() })
}

pub fn batch(writes: impl IntoIterator<Item = HashedWrite>) -> CheckedBatch {
    Arc::new(HashedBatch::sign(&cluster(), &writer(), Vec::from_iter(writes)))
}

/// A vote in epoch 1, by a member that knows these incarnations.
pub fn vote_knowing(secret: &SecretKey, member: usize, known: &[u32], subject: Digest) -> Vote {
    let node = NodeId(member as u32);
    let own = Incarnation { node, number: known[member], nonce: 0 };
    let tree = VoteTree::new([subject].into_iter(), &own);
    let signature =
        secret.sign(&cluster(), &VoteRoot { epoch: 1, incarnations: known, root: tree.root() });
    Vote { node, incarnations: known.into(), path: tree.path(0), signature }
}

pub fn vote(member: usize, batch: &HashedBatch, accepted: Bitmap) -> (Bitmap, Vote) {
    let subject = AcceptedTree::new(batch.tree(), accepted).unwrap().subject();
    (accepted, vote_knowing(&server(member), member, &[1; 4], subject))
}
