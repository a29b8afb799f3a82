//! Lies to clients about single keys.

use std::collections::BTreeMap;
use std::iter::{repeat_n, repeat_with};

use quorate_member::{Event, Output, SessionId};
use quorate_protocol::credential::Credential;
use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::formats::batch::HashedBatch;
use quorate_protocol::formats::bounds::State;
use quorate_protocol::formats::messages::{Ask, Body, MAX_LINKS, Shown, Tell, Verdict};
use quorate_protocol::formats::write::{HashedWrite, Header, Write};
use quorate_protocol::incarnation::Incarnation;
use quorate_protocol::record::{Fingerprint, Id, Key, Proof};
use quorate_protocol::time::{Micros, SECOND};
use quorate_protocol::wire::{Cell, Found, MAX_OFFER, OpenTop, Reply, Request};

use crate::{Fault, Scene, lied};

/// A write that only the liar claims to hold.
#[derive(Clone)]
struct Claim {
    write: HashedWrite,
    proof: Proof,
    writer: Credential,
}

/// A write in the name of the session's client, with a signature that only the full check rejects.
fn forge(scene: &Scene, session: SessionId, id: Id) -> Claim {
    let writer = scene.clients[&session].clone();
    let header = Header {
        ballot: Ballot::at(Era::FIRST, scene.now.wall / SECOND * SECOND),
        inherited_origin: None,
        discard: None,
        trail: [Fingerprint::ABSENT].into_iter().collect(),
        flags: Default::default(),
    };
    let key = Key { namespace: writer.holder().namespace, id };
    let write = HashedWrite::new(key, Write { header, ciphertext: vec![0; 168].into() });
    let other = Incarnation { node: scene.node(), number: 0, nonce: 0 };
    let signature = scene.key.sign(&scene.replica.map().cluster, &other);
    let proof = Proof { signer: writer.holder().key, signature, path: Default::default() };
    Claim { write, proof, writer }
}

/// The keys that `request` reads or prepares, and the ballot of a prepare.
fn asked(request: &Request) -> (&[Id], Option<Ballot>) {
    match request {
        Request::Ask(id, Ask::Read { .. }) => (std::slice::from_ref(id), None),
        Request::Ask(id, Ask::Prepare(prepare)) => (std::slice::from_ref(id), Some(prepare.ballot)),
        Request::Lookup { lookup, .. } => (&lookup.reads, lookup.prepare.map(|it| it.ballot)),
        _ => (&[], None),
    }
}

/// Answers a read or a prepare with `claim` as its accepted write, and says nothing of other keys.
fn show(scene: &mut Scene, session: SessionId, request: &Request, claim: Claim) {
    let Claim { write, proof, writer } = claim;
    let (id, top, state, clock) = (write.key().id, write.rank(), State::Accepted, scene.now.wall);
    let body = Some(Body::Value(write.write()));
    let shown = Box::new(Shown { top, state, body, proof: Some(proof) });
    let reply = match *request {
        Request::Ask(_, Ask::Read { round, .. }) => {
            Reply::Tell { id, tell: Tell::Shown(round, shown), clock }
        }
        Request::Ask(_, Ask::Prepare(prepare)) => {
            let (ballot, verdict, shown) = (prepare.ballot, Verdict::Promised, Some(shown));
            Reply::Tell { id, tell: Tell::Verdict { ballot, verdict, tail: ballot, shown }, clock }
        }
        Request::Lookup { request, ref lookup, .. } => {
            let at = lookup.reads.iter().position(|read| *read == id).expect("it was asked for");
            let mut fingerprints = vec![Fingerprint::NO_ANSWER; lookup.reads.len()];
            fingerprints[at] = top.fingerprint;
            let open = vec![OpenTop { number: at as u16, ballot: top.ballot, state }];
            let cells = vec![(at as u16, Cell::Value(write.write()))];
            Reply::Found { request, found: Box::new(Found { fingerprints, open, cells, clock }) }
        }
        _ => unreachable!("it asks for no key"),
    };
    let replies = [Reply::Writer(Box::new(writer)), reply];
    scene.outputs.extend(replies.map(|reply| Output::Reply(session, reply)));
    lied();
}

/// Keeps large writes from its replica, and so from gets and peers. It may show them to prepares.
pub struct Hoards {
    shows: bool,
    hoard: BTreeMap<Id, Claim>,
}

impl Hoards {
    pub fn new(shows: bool) -> Self {
        Self { shows, hoard: BTreeMap::new() }
    }
}

impl Fault for Hoards {
    fn admit(&mut self, scene: &mut Scene, event: &mut Event) -> bool {
        let Event::Request(session, request) = &*event else { return true };
        if let Request::Write { batch, .. } = request
            && batch.writes[0].1.ciphertext.len() > 8000
        {
            let writer = scene.clients[session].clone();
            let hashed =
                HashedBatch::new(writer.holder(), (**batch).clone()).expect("it is honest");
            let (signer, path) = (writer.holder().key, hashed.tree().path(0));
            let proof = Proof { signer, signature: batch.signature, path };
            let write = hashed.writes()[0].clone();
            self.hoard.insert(write.key().id, Claim { write, proof, writer });
            return false;
        }
        let (ids, ballot) = asked(request);
        let claim = ids.iter().find_map(|id| self.hoard.get(id));
        let Some(claim) = claim.filter(|_| self.shows && ballot.is_some()) else { return true };
        show(scene, *session, request, claim.clone());
        false
    }
}

/// Answers a prepare with a forged write, so many made-up headers, and so many notices.
pub struct Pads {
    pub headers: u64,
    pub notices: u64,
}

impl Fault for Pads {
    fn admit(&mut self, scene: &mut Scene, event: &mut Event) -> bool {
        let Event::Request(session, request) = &*event else { return true };
        let (&[id, ..], Some(ballot)) = asked(request) else { return true };
        let (claim, clock) = (forge(scene, *session, id), scene.now.wall);
        // A longer list would only end the session.
        let headers = Tell::Headers(vec![claim.write.link().clone(); MAX_LINKS]);
        let notice = Tell::Verdict { ballot, verdict: Verdict::Queued, tail: ballot, shown: None };
        show(scene, *session, request, claim);
        let tells = repeat_n(headers, self.headers as usize / MAX_LINKS)
            .chain(repeat_n(notice, self.notices as usize));
        let reply = |tell| Output::Reply(*session, Reply::Tell { id, tell, clock });
        scene.outputs.extend(tells.map(reply));
        false
    }
}

/// Once a second, asks each client to decide 2,000 keys, for each of which it shows a forged write.
#[derive(Default)]
pub struct ForgesOffers {
    due: Option<Micros>,
}

/// How the ids that it makes up end.
const MADE_UP: [u8; 8] = *b"made up.";

impl Fault for ForgesOffers {
    fn admit(&mut self, scene: &mut Scene, event: &mut Event) -> bool {
        let Event::Request(session, request) = &*event else { return true };
        let Some(&id) = asked(request).0.iter().find(|id| id.0.ends_with(&MADE_UP)) else {
            return true;
        };
        let claim = forge(scene, *session, id);
        show(scene, *session, request, claim);
        false
    }

    fn tamper(&mut self, scene: &mut Scene) {
        if !scene.has_begun || self.due.is_some_and(|due| scene.now.steady < due) {
            return;
        }
        self.due = Some(scene.now.steady + SECOND);
        let (node, layout) = (scene.node(), &scene.replica.map().layout);
        let make_up = || {
            let mut id = Id(rand::random());
            id.0[8..].copy_from_slice(&MADE_UP);
            id
        };
        let is_own = |id: &Id| layout.members(layout.group_of(id)).contains(&node);
        for &session in scene.clients.keys() {
            let ids = Vec::from_iter(repeat_with(make_up).filter(is_own).take(2000));
            let offer = |ids: &[Id]| Output::Reply(session, Reply::Offer(ids.to_vec()));
            scene.outputs.extend(ids.chunks(MAX_OFFER).map(offer));
        }
    }

    fn next_wake(&self) -> Option<Micros> {
        self.due
    }
}
