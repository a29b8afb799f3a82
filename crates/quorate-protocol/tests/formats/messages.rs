//! One message of every kind.

use std::sync::Arc;

use quorate_protocol::audit::Challenge;
use quorate_protocol::certificate::Vote;
use quorate_protocol::credential::Role;
use quorate_protocol::fact::{Fact, Topic};
use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::formats::bounds::{Bounds, Horizon, State};
use quorate_protocol::formats::era::{EraCertificate, EraReport, EraSummary, Holdup};
use quorate_protocol::formats::head_start::HeadStart;
use quorate_protocol::formats::horizon::{Certificates, HorizonCertificate, Scope};
use quorate_protocol::formats::messages::{
    Ask, Body, Certified, Prepare, Recall, Round, Shown, Tell, Verdict,
};
use quorate_protocol::formats::pass::{self, Entries, Evidence, Page, Receipt, Report, Stance};
use quorate_protocol::formats::unsettled::Unsettled;
use quorate_protocol::formats::votes::{BatchVotes, Bitmap};
use quorate_protocol::incarnation::{Condition, Remedy, Standing};
use quorate_protocol::map::{NodeId, SlotSet};
use quorate_protocol::quota::NamespaceUsage;
use quorate_protocol::status::{Cause, Counters, FeedStatus, Need, Status, Stuck, Wait};
use quorate_protocol::wire::{
    Cell, Cursor, Denial, Found, Lookup, OpenTop, Refusal, Reply, Request, Voted,
};

use crate::samples::*;

const PREPARE: Prepare = Prepare { ballot: BALLOT, turn: 10, is_urgent: true };
const KNOWN: EraSummary = EraSummary {
    namespace: NAMESPACE,
    charter: (Era(1), (Era(2), 3)),
    chartered: Era(5),
    recovered: Some(Era(4)),
};

fn slots() -> SlotSet {
    SlotSet::from_fn(|slot| slot < 3)
}

fn lookup() -> Lookup {
    Lookup { reads: vec![KEY.id; 3], patience: 7, prepare: Some(PREPARE), blind: 2 }
}

fn found() -> Found {
    let cells = vec![(0, Cell::Value(write().write())), (2, Cell::Deferred)];
    let open = vec![OpenTop { number: 1, ballot: BALLOT, state: State::Copied }];
    Found { fingerprints: vec![write().rank().fingerprint; 3], open, cells, clock: 21 }
}

fn bounds() -> Bounds {
    let [ceiling, minimum, watermark, endorsed, ballot] =
        [5, 4, 3, 2, 1].map(|it| Ballot::at(Era(2), it));
    Bounds {
        ceiling,
        minimum,
        watermark,
        endorsed,
        horizon: Horizon { ballot, clock: 6 },
        ripe: ballot,
        unsettled: Unsettled::UNKNOWN,
    }
}

pub fn report() -> Report {
    let stance = Stance { condition: Condition::Voting, bounds: bounds(), restored: BALLOT };
    let scope = Scope { members: vec![(NodeId(1), ceiling().body.signer)], slots: slots() };
    let endorsements = vec![(0, endorsement())];
    let certificates = Certificates(vec![HorizonCertificate { scope, endorsements }]);
    let Bounds { watermark, horizon, ripe, .. } = bounds();
    let head_starts =
        Some([HeadStart { slots: slots(), watermark, horizon, ripe }].into_iter().collect());
    let evidence = Evidence {
        ceiling: Some(ceiling()),
        certificates,
        present: horizon.clock,
        endorsement: Some(endorsement()),
        head_starts,
    };
    Report { namespace: NAMESPACE, stance, evidence }
}

fn era() -> EraCertificate {
    EraCertificate::Charter(Box::new((credential(Role::Writer).admission, charter())))
}

pub fn requests() -> Vec<(&'static str, Request)> {
    let (request, id) = (13, KEY.id);
    let credential = Some(Box::new(credential(Role::Reader)));
    let ask = |ask| Request::Ask(id, ask);
    let pass = |message| Request::Pass { request, slot: 14, message: Box::new(message) };
    let (root, vote) = (batch().root(), vote(0, 1, &[1; 4]));
    let challenges = vec![Challenge::new(&KEY, &vote)];
    let votes = BatchVotes { root, epoch: 1, votes: vec![(Bitmap::all(2), vote)] };
    let from = Some(Cursor { issuer: 18, position: 19 });
    let (again, list) = (
        vec![NAMESPACE],
        vec![pass::Wanted { namespace: NAMESPACE, least: BALLOT, from, receipts: Some(22) }],
    );
    let (namespace, expected) = (NAMESPACE, Some(vec![root]));
    let cursor = Cursor { issuer: 15, position: 16 };
    let after = Some(Topic::Charter(NAMESPACE));
    let order = order(Remedy::Declare(vec![NodeId(2)]));
    vec![
        ("hello", Request::Hello { credential, epoch: 1 }),
        ("map", Request::Map(map(1).signed().clone())),
        ("learn", Request::Learn(Fact::Order(quota()))),
        ("era", Request::Era(era())),
        ("ceiling", Request::Ceiling(Box::new(ceiling()))),
        ("read", ask(Ask::Read { round: Round(1), wants_value: true })),
        ("prepare", ask(Ask::Prepare(PREPARE))),
        ("hand-back", ask(Ask::HandBack(Recall(1)))),
        ("leave", ask(Ask::Leave(BALLOT))),
        ("watch", ask(Ask::Watch(BALLOT))),
        ("headers", ask(Ask::Headers { from: record().fingerprint(), until: BALLOT })),
        ("write", Request::Write { request, batch: Arc::new(batch().batch()) }),
        ("votes", Request::Votes(Arc::new(votes))),
        ("lookup", Request::Lookup { request: 1, lookup: lookup().into(), values: (0, 1) }),
        ("audit", Request::Audit { request, challenges }),
        ("usage", Request::Usage { request, only: Some(namespace) }),
        ("survey", Request::Survey { request, known: vec![KNOWN] }),
        ("fence", Request::Fence { request, incarnation: incarnation() }),
        (
            "facts",
            Request::Facts { request, after, since: Some(Cursor { issuer: 18, position: 19 }) },
        ),
        ("open", pass(pass::Request::Open(slots()))),
        ("pull", pass(pass::Request::Pull { again, list, entries: 20 })),
        (
            "tops",
            pass(pass::Request::Lookup {
                namespace,
                ids: vec![id],
                expected,
                is_for_old_group: false,
            }),
        ),
        ("fetch", pass(pass::Request::Fetch(namespace, vec![id]))),
        ("batches", pass(pass::Request::Batches(vec![(namespace, root)]))),
        ("status", Request::Status { request }),
        ("sync", Request::Sync),
        ("relay", Request::Relay((crate::samples::credential(Role::Writer), ceiling()).into())),
        ("hurry", Request::Hurry(bounds().watermark)),
        ("lock", Request::Lock { request }),
        (
            "reserve",
            Request::Reserve {
                request,
                draft: Box::new(draft().body.clone()),
                signature: Some(draft().signature),
            },
        ),
        ("hold", Request::Hold { request, time: 1 }),
        ("clock", Request::Clock { request }),
        ("ping", Request::Ping),
        ("release", Request::Release { request, epoch: 3, number: 9 }),
        ("revoked", Request::Revoked { request, keys: vec![writer().public()] }),
        ("override", Request::Override { request, order }),
        (
            "list",
            Request::List {
                request,
                slots: slots(),
                cursor,
                with_fingerprints: true,
                since: Default::default(),
            },
        ),
    ]
}

pub fn replies() -> Vec<(&'static str, Reply)> {
    let request = 13;
    let standing = Standing {
        is_restored: false,
        epoch: 1,
        map: map(1).digest(),
        condition: Condition::Unproven,
        adopting: true,
        behind: false,
        leftovers: None,
        is_overridden: false,
        grace: 600,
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
            need: Need::Verdict(vec![NodeId(2)]),
        }),
        feeds: vec![FeedStatus {
            peer: NodeId(3),
            connected: true,
            lag: 4,
            lies: 5,
            last_offence: Some(quorate_protocol::offence::Offence::ForgedRecord),
        }],
        stuck: vec![Stuck {
            namespace: NAMESPACE,
            age: 14,
            cause: Cause::Unclaimed(vec![NodeId(3)]),
            keys: 16,
        }],
        records: Some(15),
        copied: true,
        seconds_left: Some(6),
        disk_full: false,
        lacks_room: false,
        free_bytes: 13,
        index_percent: 21,
        unreadable: 9,
        commit_age: 8,
        reached_by: 9,
        release: [10, 11, 12],
        sessions: 7,
        counters: Counters::default(),
    };
    let (id, root, top) = (KEY.id, batch().root(), write().rank());
    let page = Page {
        cursor: Some(Cursor { issuer: 18, position: 19 }),
        receipted: Some((Cursor { issuer: 18, position: 20 }, 21)),
        is_replay: false,
        receipts: vec![Receipt { namespace: NAMESPACE, root, accepted: Some(Bitmap::all(1)) }],
        entries: vec![Entries {
            namespace: NAMESPACE,
            bound: BALLOT,
            tops: vec![(id, top.fingerprint)],
        }],
        ends_listing: true,
        has_more: false,
        remaining: 17,
    };
    let pass = |reports, body| {
        let message = pass::Reply { epoch: 1, incarnations: vec![(NodeId(1), 2)], reports, body };
        Reply::Pass { request, message: Box::new(message) }
    };
    let batches = vec![Some((writer().public(), batch().batch())), None];
    let tell = |tell| Reply::Tell { id, tell, clock: 20 };
    let shown =
        |body, proof| Box::new(Shown { top, state: State::Accepted, body: Some(body), proof });
    let value = shown(Body::Value(write().write()), Some(write().signed().proof));
    let header = Some(shown(Body::Header(write().link().clone()), None));
    let verdict =
        |verdict, shown| tell(Tell::Verdict { ballot: BALLOT, verdict, tail: Ballot::MAX, shown });
    let certified =
        Certified { certificate: write_certificate(), ciphertext: Some("sealed".into()) };
    let Vote { path, signature, .. } = vote(0, 1, &[1; 4]);
    let voted = Voted { root, accepted: Bitmap::all(2), tails: vec![(1, BALLOT)], path, signature };
    let reports = vec![EraReport {
        known: KNOWN,
        is_voting: true,
        has_merged: true,
        bounds: Some(bounds()),
        holdup: Holdup::Writer(id),
    }];
    let usage = NamespaceUsage {
        namespace: NAMESPACE,
        bytes: 1,
        keys: 2,
        writers: 3,
        revocations: 4,
        order: Some(quota()),
        serves: None,
    };
    let latest = Cursor { issuer: 18, position: 19 };
    vec![
        ("standing", Reply::Standing(Arc::new(standing))),
        ("map", Reply::Map(map(1).signed().clone())),
        ("writer", Reply::Writer(Box::new(credential(Role::Writer)))),
        ("found", Reply::Found { request: 1, found: Box::new(found()) }),
        (
            "shortage",
            Reply::Shortage(Some(quorate_protocol::wire::Shortage {
                why: Refusal::DiskFull,
                left: 0,
            })),
        ),
        ("denied", Reply::Denied(Denial::Revoked)),
        ("era", Reply::Era(era())),
        ("bounds", Reply::Bounds(Arc::new([(slots(), bounds())]))),
        ("ceiling", Reply::Ceiling(Box::new(ceiling()))),
        ("shown", tell(Tell::Shown(Round(1), value))),
        ("promised", verdict(Verdict::Promised, header)),
        ("recalled", verdict(Verdict::Recalled(Recall(1)), None)),
        ("certified", tell(Tell::Certified(Arc::new(certified)))),
        ("headers", tell(Tell::Headers(vec![write().link().clone()]))),
        ("declined", Reply::Declined { id, ballot: Some(BALLOT), why: Refusal::OverQuota }),
        ("voted", Reply::Voted(Box::new(voted))),
        ("want-votes", Reply::WantVotes(root)),
        ("offer", Reply::Offer(vec![id])),
        ("want-clock", Reply::WantClock),
        ("deferred", Reply::Deferred { request, number: 2, write: Some(write().write().into()) }),
        ("audited", Reply::Audited { request, testimonies: vec![Some(testimony()), None] }),
        ("evicted", Reply::Evicted(quota())),
        ("usage", Reply::Usage { request, namespaces: vec![usage] }),
        ("revoked", Reply::Revoked { request, revocations: vec![revocation()] }),
        ("survey", Reply::Survey { request, clock: 20, reports }),
        ("clock", Reply::Clock { request, time: 20, queue: 21 }),
        ("revocations", Reply::Revocations(vec![revocation()])),
        ("pong", Reply::Pong),
        ("new-facts", Reply::NewFacts),
        ("loss", Reply::Loss(loss())),
        ("reserved", Reply::Reserved { request, rival: draft() }),
        ("draft", Reply::Draft(draft())),
        ("facts", Reply::Facts { request, facts: facts(), more: true, latest }),
        ("closed", pass(Vec::new(), pass::Body::Closed)),
        ("page", pass(vec![report()], pass::Body::Page(page))),
        (
            "tops",
            pass(
                Vec::new(),
                pass::Body::Answers(
                    vec![Some(vec![(top, State::Final)]), None],
                    vec![(NodeId(1), 2)],
                ),
            ),
        ),
        ("writes", pass(Vec::new(), pass::Body::Writes(vec![Some(write().signed()), None]))),
        ("batches", pass(Vec::new(), pass::Body::Batches(batches))),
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
    ]
}
