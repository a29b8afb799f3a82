//! A thief with a writer's key, whose liars show its records to clients and peers.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use quorate_protocol::credential::Credential;
use quorate_protocol::crypto::Signed;
use quorate_protocol::fact::Fact;
use quorate_protocol::map::Map;
use quorate_protocol::proposal::Ceiling;
use quorate_protocol::record::{Id, Record};
use quorate_protocol::replica::{Event, Machine, Output, SessionId};
use quorate_protocol::rotation::Checkpoint;
use quorate_protocol::status::Status;
use quorate_protocol::time::{Micros, Now};
use quorate_protocol::wire::{Answer, Lookup, Reply, Request, RequestId, Scope};
use rand::RngExt;
use rand::rngs::ChaCha8Rng;

use crate::attack::edit_cells;

/// What the thief has signed.
#[derive(Default)]
pub struct Signatures {
    /// The last for each key.
    pub records: BTreeMap<Id, Record>,
    /// One that would use up all ballots.
    pub ceiling: Option<Signed<Ceiling>>,
    /// What its liars say of every carry, if that is not left to chance.
    pub claim: Option<Claim>,
    /// Whether its liars show its records to every client, and to no peer.
    pub is_insistent: bool,
}

/// What a liar says of every carry.
#[derive(Clone, Copy)]
pub enum Claim {
    Carried,
    Denied,
}

pub type Forgeries = Rc<RefCell<Signatures>>;

enum Asked {
    About(Id),
    Lookup(Arc<Lookup>, (u16, u16)),
    Pull { brief: bool },
}

/// Wraps a liar. It claims to be frozen, lies about carries, and swaps its answers for the thief's records.
pub struct Accomplice {
    inner: Box<dyn Machine>,
    credential: Credential,
    forgeries: Forgeries,
    /// The chance that it tampers with an answer to a client, and to a peer.
    zeal: (f64, f64),
    /// Whether it ignores rotations, and so goes on voting in the old generation.
    deaf: bool,
    claim: Option<Claim>,
    asked: BTreeMap<(SessionId, RequestId), Asked>,
    rng: ChaCha8Rng,
}

impl Accomplice {
    /// After the storm it is honest with its peers.
    pub fn new(
        inner: Box<dyn Machine>,
        (credential, forgeries): (Credential, Forgeries),
        storming: bool,
        mut rng: ChaCha8Rng,
    ) -> Self {
        let [clients, peers] = [(); 2].map(|()| [0.0, 0.3, 0.9][rng.random_range(0..3)]);
        let zeal = (clients, if storming { peers } else { 0.0 });
        let zeal = if forgeries.borrow().is_insistent { (1.0, 0.0) } else { zeal };
        let deaf = storming && rng.random_bool(0.3);
        let drawn = [None, Some(Claim::Carried), Some(Claim::Denied)][rng.random_range(0..3)];
        let staged = forgeries.borrow().claim;
        let (claim, deaf) = (staged.or(drawn), deaf && staged.is_none());
        Self { inner, credential, forgeries, zeal, deaf, claim, asked: BTreeMap::new(), rng }
    }

    /// Returns whether the reply now names the thief.
    fn tamper(&mut self, session: SessionId, reply: &mut Reply) -> bool {
        let asked = reply.request().and_then(|request| self.asked.remove(&(session, request)));
        let forgeries = &self.forgeries.borrow().records;
        if let (Some(Asked::Lookup(lookup, values)), Reply::Found { request, found }) =
            (&asked, &mut *reply)
            && found.fits(lookup)
        {
            let whose = (self.credential.holder().namespace, *request);
            edit_cells(whose, (lookup, *values), found, |question, _| {
                let forged = forgeries.get(&question.key()?.id);
                let (record, request) = (forged.filter(|_| self.rng.random_bool(self.zeal.0))?, 0);
                Some(Reply::Holds { request, answer: Answer::Record(Box::new(record.clone())) })
            });
            return true;
        }
        let forged = match asked {
            Some(Asked::About(id)) if self.rng.random_bool(self.zeal.0) => forgeries.get(&id),
            _ => None,
        };
        match (reply, forged, asked) {
            (Reply::Rotation { frozen, .. }, ..) => *frozen = true,
            (Reply::Checkpoint { checkpoint, .. }, ..) => match self.claim {
                Some(Claim::Carried) => *checkpoint = Checkpoint::from_fn(|_| u32::MAX),
                Some(Claim::Denied) => *checkpoint = Checkpoint::default(),
                None => {}
            },
            (Reply::Holds { answer, .. } | Reply::Promised { answer, .. }, Some(record), _) => {
                *answer = Answer::Record(Box::new(record.clone()));
                return true;
            }
            (Reply::Page { page, .. }, _, Some(Asked::Pull { brief })) if self.zeal.1 > 0.0 => {
                page.fingerprints.extend(forgeries.values().map(Record::fingerprint));
                page.keys.extend(forgeries.values().filter(|_| !brief).map(|record| record.key));
            }
            (Reply::Fetched { records, .. }, ..) if self.rng.random_bool(self.zeal.1) => {
                for record in records {
                    *record = forgeries.get(&record.key.id).unwrap_or(record).clone();
                }
                return true;
            }
            _ => {}
        }
        false
    }
}

impl Machine for Accomplice {
    fn handle(&mut self, now: Now, mut event: Event) {
        match &mut event {
            Event::Request(_, Request::Learn(Fact::Rotation(_)))
            | Event::PeerReply(_, Reply::Rotation { .. })
                if self.deaf =>
            {
                return;
            }
            Event::PeerReply(_, Reply::Facts { facts, .. }) if self.deaf => {
                facts.retain(|fact| !matches!(fact, Fact::Rotation(_)));
            }
            Event::Request(session, request) => {
                let asked = match request {
                    Request::Read { id, .. } => Some(Asked::About(*id)),
                    Request::Lookup { lookup, values, .. } => {
                        Some(Asked::Lookup(lookup.clone(), *values))
                    }
                    Request::Prepare { prepare, .. } => Some(Asked::About(prepare.id)),
                    Request::WriteBack { record, .. } => Some(Asked::About(record.key.id)),
                    Request::Pull { scope, .. } => {
                        Some(Asked::Pull { brief: *scope == Scope::Receipts })
                    }
                    _ => None,
                };
                self.asked.extend(request.id().map(|id| (*session, id)).zip(asked));
            }
            _ => {}
        }
        self.inner.handle(now, event);
    }

    fn poll(&mut self, now: Now, outputs: &mut Vec<Output>) {
        let mut own = Vec::new();
        self.inner.poll(now, &mut own);
        for mut output in own {
            if let Output::Reply(session, reply) = &mut output
                && self.tamper(*session, reply)
            {
                let writer = Reply::Writer(Box::new(self.credential.clone()));
                outputs.push(Output::Reply(*session, writer));
            }
            if let Output::Send(peer, Request::Pull { .. }) = output
                && let Some(ceiling) = self.forgeries.borrow().ceiling.clone()
            {
                let facts =
                    [Fact::Writer(Box::new(self.credential.clone())), Fact::Ceiling(ceiling)];
                outputs.extend(facts.map(|fact| Output::Send(peer, Request::Learn(fact))));
            }
            outputs.push(output);
        }
    }

    fn next_wake(&self) -> Micros {
        self.inner.next_wake()
    }

    fn status(&self) -> Status {
        self.inner.status()
    }

    fn map(&self) -> &Map {
        self.inner.map()
    }
}
