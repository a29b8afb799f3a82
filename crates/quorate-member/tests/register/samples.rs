//! Keys, maps, ballots and writes for these tests.

use std::sync::Arc;

use quorate_member::acceptor::CheckedBatch;
use quorate_protocol::certificate::{Vote, VoteRoot, VoteTree};
use quorate_protocol::crypto::{Cluster, Digest, HashDomain, SecretKey, Signed};
use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::formats::batch::HashedBatch;
use quorate_protocol::formats::bounds::Ceiling;
use quorate_protocol::formats::horizon::Scope;
use quorate_protocol::formats::votes::{AcceptedTree, Bitmap};
use quorate_protocol::formats::write::{DiscardTime, HashedWrite, Header, Mask, Write};
use quorate_protocol::incarnation::Incarnation;
use quorate_protocol::map::{Epoch, Layout, Map, MapBody, Node, NodeId, Phase, SLOTS, SlotSet};
use quorate_protocol::merkle::Tree;
use quorate_protocol::record::{Fingerprint, Id, Key, Namespace};
use quorate_protocol::time::{Micros, SECOND};

/// The one that clients use.
pub const NAMESPACE: Namespace = Namespace([7; 8]);
pub const NAMESPACES: [Namespace; 2] = [NAMESPACE, Namespace([8; 8])];

pub fn key(number: u8) -> Key {
    Key { namespace: NAMESPACE, id: Id([number; 16]) }
}

pub fn server(member: usize) -> SecretKey {
    SecretKey::from_seed([member as u8; 32])
}

pub fn writer() -> SecretKey {
    static WRITER: std::sync::LazyLock<SecretKey> =
        std::sync::LazyLock::new(|| SecretKey::from_seed([202; 32]));
    WRITER.clone()
}

fn operator() -> SecretKey {
    SecretKey::from_seed([200; 32])
}

pub fn cluster() -> Cluster {
    static CLUSTER: std::sync::LazyLock<Cluster> =
        std::sync::LazyLock::new(|| Cluster { operator: operator().public(), nonce: 9 });
    *CLUSTER
}

fn node(id: u32) -> Node {
    Node {
        name: format!("s{id}"),
        provider: format!("p{id}"),
        address: format!("s{id}.example:7400"),
        key: server(id as usize).public(),
    }
}

/// The next epoch's map, in which the group has these members.
pub fn next_map(map: &Map, members: &[usize]) -> Map {
    let (mut body, ids) = (map.draft_next(), members.iter().map(|it| NodeId(*it as u32)));
    body.nodes = ids.clone().map(|id| (id, node(id.0))).collect();
    (body.layout.groups, body.next_node) = ([(0, ids.collect())].into(), 100);
    Map::sign(body, &operator()).unwrap()
}

pub fn scope(map: &Map) -> Scope {
    let members = map.layout.members(0).iter().map(|id| (*id, map.nodes[id].key)).collect();
    Scope { members, slots: SlotSet::from_fn(|_| true) }
}

pub fn ceiling(namespace: Namespace, ballot: Ballot, clock: u64) -> Signed<Ceiling> {
    let (signer, Ballot { era, counter, .. }) = (writer().public(), ballot);
    Signed::new(&cluster(), &writer(), Ceiling { namespace, signer, era, counter, clock })
}

/// One group.
pub fn map(faults: usize) -> Map {
    let size = 3 * faults as u32 + 1;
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

/// A write whose discard time is the first second.
pub fn tombstone(key: Key, counter: u64) -> HashedWrite {
    dying(key, counter, SECOND)
}

/// A write that may be dropped from `time`.
pub fn dying(key: Key, counter: u64, time: Micros) -> HashedWrite {
    let discard = Some(DiscardTime((time / SECOND) as u32));
    let header = Header { ballot: ballot(counter), discard, ..Header::default() };
    HashedWrite::new(key, Write { header, ciphertext: vec![0; 8].into() })
}

pub fn batch(writes: impl IntoIterator<Item = HashedWrite>) -> CheckedBatch {
    Arc::new(HashedBatch::sign(&cluster(), &writer(), Vec::from_iter(writes)))
}

/// A vote in epoch 1, by a member that knows these incarnations.
pub fn vote_knowing(secret: &SecretKey, member: usize, known: &[u32], subject: Digest) -> Vote {
    vote_by(secret, member, 1, known, subject)
}

pub fn vote_by(
    secret: &SecretKey,
    node: usize,
    epoch: Epoch,
    known: &[u32],
    subject: Digest,
) -> Vote {
    let node = NodeId(node as u32);
    let own = Incarnation { node, number: 1, nonce: 0 };
    let tree = VoteTree::new([subject].into_iter(), &own);
    let signature =
        secret.sign(&cluster(), &VoteRoot { epoch, incarnations: known, root: tree.root() });
    Vote { node, incarnations: known.into(), path: tree.path(0), signature }
}

pub fn vote(member: usize, batch: &HashedBatch, accepted: Bitmap) -> (Bitmap, Vote) {
    let subject = AcceptedTree::new(batch.tree(), accepted).unwrap().subject();
    (accepted, vote_knowing(&server(member), member, &[1; 4], subject))
}

pub fn tree_of(batch: &HashedBatch) -> std::sync::Arc<Tree> {
    Tree::over(batch.writes().iter().map(HashedWrite::leaf)).into()
}
