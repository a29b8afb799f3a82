//! A fixed cluster, and one message of every kind.

use std::sync::Arc;

use bytes::Bytes;
use quorate_protocol::batch::{Batch, BatchRoot, Hint, Item};
use quorate_protocol::certificate::{Certificate, Vote, VoteRoot, batch_leaf};
use quorate_protocol::credential::{Admission, Credential, Grant, Revocation, Role};
use quorate_protocol::crypto::{Cluster, Digest, SecretKey, Signed, Statement};
use quorate_protocol::fact::{Fact, Topic};
use quorate_protocol::incarnation::{Condition, Incarnation, Override, Remedy, Standing};
use quorate_protocol::map::{
    Draft, Epoch, Layout, Map, MapBody, Node, NodeId, Phase, SLOTS, SlotSet,
};
use quorate_protocol::merkle::Tree;
use quorate_protocol::proposal::{Ballot, Bid, Ceiling, OldCeiling, Proposal, Reserve};
use quorate_protocol::record::{Id, Key, Namespace, Proof, Record, Version};
use quorate_protocol::rotation::{Carried, Checkpoint};
use quorate_protocol::status::{Counters, FeedStatus, Status, Wait};
use quorate_protocol::wire::{
    Answer, Cell, Cursor, Denial, Found, Lookup, Notice, Page, Prepare, Prepares, Pursuit, Refusal,
    Reply, Request, Scope, Want,
};

pub const NAMESPACE: Namespace = Namespace([7; 8]);
/// In group 0.
pub const KEY: Key = Key { namespace: NAMESPACE, id: Id([1; 16]) };
const BASE: Version = Version { generation: 1, counter: 2, tag: 3, step: 4 };
const NEXT: Version = Version { step: 5, ..BASE };
const BALLOT: Ballot = Ballot { time: 6, proposer: 7 };
const BID: Bid = Bid { base: BASE, ballot: BALLOT };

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

/// Two records and a proposal.
pub fn batch() -> (Batch, Tree) {
    let item = |id, version, bid| Item { id, version, bid, ciphertext: Bytes::from("sealed") };
    let items = vec![
        item(KEY.id, BASE, None),
        item(KEY.id, NEXT, Some(BID)),
        item(Id([2; 16]), BASE, None),
    ];
    Batch::sign(&cluster(), &writer(), NAMESPACE, items)
}

/// The same, with the record's ciphertext left out and the proposal's base named.
fn brief() -> Batch {
    let (mut batch, digest) = (batch().0, record().stamp().digest);
    batch.items[0].ciphertext.clear();
    batch.hints = vec![(0, Hint::Accepted { base: BASE, digest }), (1, Hint::Base(digest))];
    batch
}

/// The same, by a writer that has adopted the proposal.
fn adoption() -> Batch {
    Batch {
        hints: vec![(1, Hint::Adopted(Reserve { member: NodeId(2), is_oldest: true }))],
        ..batch().0
    }
}

fn proof(index: usize) -> Proof {
    let (batch, tree) = batch();
    Proof { signer: writer().public(), signature: batch.signature, path: tree.path(index) }
}

pub fn record() -> Record {
    Record { key: KEY, version: BASE, ciphertext: Bytes::from("sealed"), proof: proof(0) }
}

pub fn proposal() -> Proposal {
    let ciphertext = Bytes::from("sealed");
    Proposal { key: KEY, bid: BID, version: NEXT, ciphertext, proof: proof(1) }
}

/// A vote for [`batch`], among two others.
pub fn vote(node: u32, epoch: Epoch, incarnations: &[u32]) -> Vote {
    let tree = Tree::new(vec![Digest([1; 24]), batch_leaf(&batch().1.root()), Digest([2; 24])]);
    let statement = VoteRoot { epoch, incarnations, root: tree.root() };
    let signature = server(node).sign(&cluster(), &statement);
    Vote { node: NodeId(node), incarnations: incarnations.into(), path: tree.path(1), signature }
}

/// For [`record`], in epoch 1.
pub fn certificate(votes: Vec<Vote>) -> Certificate {
    let Record { key, proof, .. } = record();
    Certificate {
        epoch: 1,
        key,
        stamp: record().stamp(),
        path: proof.path,
        votes: votes.into(),
        map: Default::default(),
    }
}

fn incarnation() -> Signed<Incarnation> {
    signed(&server(1), Incarnation { node: NodeId(1), number: 2, nonce: 3 })
}

fn old_ceiling() -> Signed<OldCeiling> {
    signed(&writer(), OldCeiling { namespace: NAMESPACE, signer: writer().public(), time: 11 })
}

fn ceiling() -> Signed<Ceiling> {
    signed(
        &writer(),
        Ceiling { namespace: NAMESPACE, signer: writer().public(), generation: 1, time: 11 },
    )
}

fn revocation() -> Signed<Revocation> {
    signed(&owner(), Revocation(credential(Role::Writer).holder()))
}

fn order(remedy: Remedy) -> Signed<Override> {
    signed(&operator(), Override { node: NodeId(1), ticket: 12, remedy })
}

pub fn facts() -> Vec<Fact> {
    vec![
        Fact::Incarnation(incarnation()),
        Fact::Writer(Box::new(credential(Role::Writer))),
        Fact::Revoked(Box::new((credential(Role::Writer).admission, revocation()))),
        Fact::OldCeiling(old_ceiling()),
        Fact::Ceiling(ceiling()),
        Fact::Proposal(Box::new(proposal())),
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
        entry(&BatchRoot(batch().1.root())),
        entry(&VoteRoot { epoch: 1, incarnations: &[1, 2, 3, 4], root: Digest([5; 24]) }),
        entry(&incarnation().body),
        entry(&old_ceiling().body),
        entry(&ceiling().body),
        entry(&order(Remedy::Vouch).body),
        entry(&draft().body),
    ]
}

fn draft() -> Arc<Signed<Draft>> {
    Arc::new(signed(&operator(), Draft(map(1).draft_next())))
}

fn lookup() -> Lookup {
    Lookup {
        reads: vec![KEY.id; 3],
        patience: 7,
        prepares: Some(Prepares { ballot: Ballot { time: 8, proposer: 9 }, turn: 10 }),
    }
}

fn found() -> Found {
    let Record { version, ciphertext, .. } = record();
    let cells = vec![
        (0, Cell::Value { version, ciphertext }),
        (1, Cell::Record(Box::new(record()))),
        (2, Cell::Deferred),
    ];
    Found { fingerprints: vec![record().fingerprint(); 3], cells, clock: 21 }
}

pub fn requests() -> Vec<(&'static str, Request)> {
    let (request, id) = (13, KEY.id);
    let credential = Some(Box::new(credential(Role::Reader)));
    let pursuit = Some(Pursuit { base: BASE, since: BALLOT });
    let prepare = Prepare { id, ballot: BALLOT, want: Want::Record, turn: 14, pursuit };
    let cursor = Cursor { issuer: 15, position: 16 };
    let after = Some(Topic::Proposal(KEY, BASE));
    let order = order(Remedy::Declare(vec![NodeId(2)]));
    vec![
        ("hello", Request::Hello { credential, epoch: 1 }),
        ("map", Request::Map(map(1).signed().clone())),
        ("learn", Request::Learn(Fact::Ceiling(ceiling()))),
        ("read", Request::Read { request, id, want: Want::Value }),
        ("write", Request::Write { request, batch: Arc::new(batch().0) }),
        ("write-adopted", Request::Write { request, batch: Arc::new(adoption()) }),
        ("write-back", Request::WriteBack { request, record: Box::new(record()) }),
        ("prepare", Request::Prepare { request, prepare }),
        ("lookup", Request::Lookup { request: 1, lookup: lookup().into(), values: (0, 1) }),
        ("write-brief", Request::Write { request, batch: Arc::new(brief()) }),
        ("release", Request::Release { id, ballot: BALLOT }),
        ("fence", Request::Fence { request, incarnation: incarnation() }),
        (
            "facts",
            Request::Facts {
                request,
                after,
                lasting: true,
                since: Some(Cursor { issuer: 18, position: 19 }),
            },
        ),
        ("pull", Request::Pull { request, cursor, scope: Scope::Records(1) }),
        ("fetch", Request::Fetch { request, keys: vec![(KEY, None)] }),
        ("status", Request::Status { request }),
        ("sync", Request::Sync),
        ("lock", Request::Lock { request }),
        (
            "reserve",
            Request::Reserve {
                request,
                draft: Box::new(draft().body.clone()),
                signature: Some(draft().signature),
            },
        ),
        ("hold", Request::Hold { request, is_on: true }),
        ("waiting", Request::Waiting { id: KEY.id, ballot: BALLOT }),
        ("clock", Request::Clock { request }),
        ("ping", Request::Ping),
        (
            "checkpoint",
            Request::Checkpoint {
                namespace: KEY.namespace,
                carried: Some(Carried {
                    generation: 2,
                    slots: SlotSet::from_fn(|slot| slot < 3),
                    tickets: vec![4],
                }),
            },
        ),
        ("revoked", Request::Revoked { request, keys: vec![proof(0).signer] }),
        ("override", Request::Override { request, order }),
        (
            "list",
            Request::List {
                request,
                slots: SlotSet::from_fn(|slot| slot < 3),
                cursor,
                with_fingerprints: true,
            },
        ),
        ("superseded", Request::Superseded { request, since: 19, after: Some((KEY, BASE)) }),
    ]
}

pub fn replies() -> Vec<(&'static str, Reply)> {
    let request = 13;
    let standing = Standing {
        epoch: 1,
        map: map(1).digest(),
        condition: Condition::Unproven,
        adopting: true,
        behind: false,
        leftovers: None,
        is_overridden: false,
        incarnations: vec![incarnation()],
    };
    let status = Status {
        standing: standing.clone(),
        wait: Some(Wait {
            ticket: 1,
            needed: 2,
            missing: vec![NodeId(3)],
            lost: vec![NodeId(0)],
            may_vouch: true,
            needs_salvage: false,
        }),
        feeds: vec![FeedStatus {
            peer: NodeId(3),
            connected: true,
            lag: 4,
            lies: 5,
            last_offence: Some(quorate_protocol::offence::Offence::ForgedRecord),
        }],
        copied: true,
        seconds_left: Some(6),
        disk_full: false,
        lacks_room: false,
        free_bytes: 13,
        unreadable: 9,
        commit_age: 8,
        reached_by: 9,
        release: [10, 11, 12],
        sessions: 7,
        counters: Counters::default(),
    };
    let page = Page {
        fingerprints: vec![record().fingerprint()],
        keys: vec![KEY],
        next: Cursor { issuer: 15, position: 16 },
        remaining: 17,
        facts: Cursor { issuer: 18, position: 19 },
    };
    let holds = |answer| Reply::Holds { request, answer };
    let Vote { path, signature, .. } = vote(0, 1, &[1; 4]);
    let proposals = vec![proposal()];
    vec![
        ("standing", Reply::Standing(Arc::new(standing))),
        ("map", Reply::Map(map(1).signed().clone())),
        ("writer", Reply::Writer(Box::new(credential(Role::Writer)))),
        ("found", Reply::Found { request: 1, found: Box::new(found()) }),
        ("shortage", Reply::Shortage(Some(Refusal::DiskFull))),
        ("denied", Reply::Denied(Denial::Revoked)),
        ("holds-fingerprint", holds(Answer::Fingerprint(record().fingerprint()))),
        ("holds-value", holds(Answer::Value { version: BASE, ciphertext: record().ciphertext })),
        ("holds-record", holds(Answer::Record(Box::new(record())))),
        ("written", Reply::Written { request, path, signature, outbid: vec![(1, BALLOT)] }),
        (
            "promised",
            Reply::Promised {
                request,
                answer: Answer::Absent,
                proposals,
                forgotten: true,
                accepted: Some(proposal().bid),
            },
        ),
        (
            "checkpoint",
            Reply::Checkpoint {
                namespace: KEY.namespace,
                ticket: 4,
                checkpoint: Checkpoint::from_fn(|slot| 3 - slot.min(2) as u32),
            },
        ),
        ("notice", Reply::Notice { request, notice: Notice::Decided(record().stamp()) }),
        ("clock", Reply::Clock { request, time: 20 }),
        ("pong", Reply::Pong),
        ("unreadable", Reply::Unreadable { request, items: vec![0, 2] }),
        ("reserved", Reply::Reserved { request, rival: draft() }),
        ("draft", Reply::Draft(draft())),
        ("discarded", Reply::Discarded(vec![KEY])),
        ("abandoned", Reply::Abandoned(vec![proposal()])),
        (
            "outbid",
            Reply::Outbid {
                request,
                promised: BALLOT,
                ceiling: Some(Box::new(Fact::Ceiling(ceiling()))),
            },
        ),
        ("facts", Reply::Facts { request, facts: facts(), more: true }),
        ("page", Reply::Page { request, page: Box::new(page) }),
        ("fetched", Reply::Fetched { request, records: vec![record(), record()], covered: 2 }),
        ("status", Reply::Status { request, status: Box::new(status) }),
        ("done", Reply::Done { request }),
        ("refused", Reply::Refused { request, why: Refusal::DiskFull }),
        (
            "listed",
            Reply::Listed {
                request,
                ids: vec![KEY.id],
                fingerprints: vec![record().fingerprint()],
                next: Cursor { issuer: 15, position: 16 },
                more: true,
            },
        ),
        (
            "superseded",
            Reply::Superseded {
                request,
                proposals: vec![proposal()],
                gaps: Some(vec![KEY.namespace]),
            },
        ),
    ]
}
