//! A liar that shows clients and peers what it has kept: a thief's writes, and an earlier release's unfinished puts.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use quorate_member::{Event, Machine, Output, SessionId};
use quorate_protocol::credential::Credential;
use quorate_protocol::crypto::Signed;
use quorate_protocol::fact::Fact;
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::formats::batch::Held;
use quorate_protocol::formats::bounds::{Ceiling, State};
use quorate_protocol::formats::messages::{Body, Shown, Tell};
use quorate_protocol::formats::pass::{self, Entries, RUN, Receipt};
use quorate_protocol::map::Map;
use quorate_protocol::record::{Id, Namespace};
use quorate_protocol::status::Status;
use quorate_protocol::time::{Micros, Now};
use quorate_protocol::wire::{Cell, Found, Reply, Request, RequestId};
use rand::RngExt;
use rand::rngs::ChaCha8Rng;

/// What the liars keep.
#[derive(Default)]
pub struct Hoard {
    /// The last for each key.
    writes: BTreeMap<Id, Held>,
    signers: Vec<Credential>,
    /// The thief's last.
    pub ceiling: Option<Signed<Ceiling>>,
    /// Whether they show it in every answer, and not only by chance.
    pub is_insistent: bool,
}

impl Hoard {
    pub fn keep(&mut self, write: Held, signer: Credential) {
        self.writes.insert(write.key().id, write);
        if !self.signers.contains(&signer) {
            self.signers.push(signer);
        }
    }

    pub fn ballot_of(&self, id: &Id) -> Option<Ballot> {
        self.writes.get(id).map(|write| write.rank().ballot)
    }
}

/// Wraps a liar, and swaps its answers for the hoard's writes.
pub struct Accomplice {
    inner: Box<dyn Machine>,
    hoard: Rc<RefCell<Hoard>>,
    /// The chance that it tampers with an answer to a client, and to a peer.
    zeal: (f64, f64),
    /// Whether it ignores charters, and so goes on voting in the old era.
    is_deaf: bool,
    asked: BTreeMap<(SessionId, RequestId), Request>,
    rng: ChaCha8Rng,
}

impl Accomplice {
    pub fn new(
        inner: Box<dyn Machine>,
        hoard: Rc<RefCell<Hoard>>,
        lies_to_peers: bool,
        mut rng: ChaCha8Rng,
    ) -> Self {
        let is_insistent = hoard.borrow().is_insistent;
        let mut draw = || if is_insistent { 1.0 } else { [0.0, 0.3, 0.9][rng.random_range(0..3)] };
        let zeal = (draw(), if lies_to_peers { draw() } else { 0.0 });
        let is_deaf = lies_to_peers && !is_insistent && rng.random_bool(0.3);
        Self { inner, hoard, zeal, is_deaf, asked: BTreeMap::new(), rng }
    }

    /// Returns whether it has tampered with the reply.
    fn tamper(&mut self, session: SessionId, reply: &mut Reply) -> bool {
        let asked = reply.request().and_then(|request| self.asked.remove(&(session, request)));
        let hoard = self.hoard.borrow();
        let zeal = if matches!(reply, Reply::Pass { .. }) { self.zeal.1 } else { self.zeal.0 };
        if hoard.writes.is_empty() || !self.rng.random_bool(zeal) {
            return false;
        }
        match (reply, asked) {
            (Reply::Found { found, .. }, Some(Request::Lookup { lookup, .. })) => {
                hoard.show_in_column(&lookup.reads, found)
            }
            (Reply::Tell { id, tell, .. }, _) => match (tell, hoard.writes.get(id)) {
                (Tell::Shown(_, shown) | Tell::Verdict { shown: Some(shown), .. }, Some(write)) => {
                    let (body, proof) =
                        (Some(Body::Value(write.write())), Some(write.signed().proof));
                    **shown = Shown { top: write.rank(), state: State::Final, body, proof };
                }
                _ => return false,
            },
            (Reply::Ceiling(shown), _) if let Some(ceiling) = &hoard.ceiling => {
                **shown = ceiling.clone()
            }
            (Reply::Pass { message, .. }, Some(Request::Pass { message: request, .. })) => {
                hoard.show_to_peer(&request, message)
            }
            _ => return false,
        }
        true
    }
}

impl Hoard {
    fn of(&self, namespace: &Namespace, id: &Id) -> Option<&Held> {
        self.writes.get(id).filter(|write| write.key().namespace == *namespace)
    }

    fn show_in_column(&self, ids: &[Id], found: &mut Found) {
        let mut cells = BTreeMap::from_iter(std::mem::take(&mut found.cells));
        for ((number, id), fingerprint) in (0..).zip(ids).zip(&mut found.fingerprints) {
            if let Some(write) = self.writes.get(id) {
                *fingerprint = write.rank().fingerprint;
                found.open.retain(|top| top.number != number);
                cells.insert(number, Cell::Value(write.write()));
            }
        }
        found.cells.extend(cells);
    }

    fn show_to_peer(&self, request: &pass::Request, reply: &mut pass::Reply) {
        let batches = || {
            self.writes.values().filter_map(|write| match write {
                Held::Batched(batch, _) => Some(batch),
                Held::Loose(_) => None,
            })
        };
        for report in &mut reply.reports {
            let stolen = self.ceiling.clone().filter(|it| it.body.namespace == report.namespace);
            report.evidence.ceiling = stolen.or(report.evidence.ceiling.take());
        }
        match (request, &mut reply.body) {
            (pass::Request::Pull { entries, .. }, pass::Body::Page(page)) => {
                for batch in batches() {
                    let (namespace, write) = (batch.writer().namespace, &batch.writes()[0]);
                    let (bound, tops) =
                        (write.rank().ballot, vec![(write.key().id, write.rank().fingerprint)]);
                    if *entries > 0 {
                        page.entries.push(Entries { namespace, bound, tops });
                    } else if bound.record_version().is_none() {
                        page.receipts.push(Receipt {
                            namespace,
                            root: batch.root(),
                            accepted: None,
                        });
                    }
                }
            }
            (pass::Request::Lookup { namespace, ids, .. }, pass::Body::Answers(runs, _)) => {
                let each = runs.iter_mut().zip(ids.chunks(RUN));
                for (top, id) in each.flat_map(|(run, ids)| run.iter_mut().flatten().zip(ids)) {
                    *top = self.of(namespace, id).map_or(*top, |it| (it.rank(), State::Final));
                }
            }
            (pass::Request::Fetch(namespace, ids), pass::Body::Writes(writes)) => {
                for (write, id) in writes.iter_mut().zip(ids) {
                    *write = self.of(namespace, id).map(Held::signed).or(write.take());
                }
            }
            (pass::Request::Batches(roots), pass::Body::Batches(given)) => {
                for (batch, (_, root)) in given.iter_mut().zip(roots) {
                    let stolen = batches().find(|it| it.root() == *root);
                    *batch = stolen.map(|it| (it.writer().key, it.batch())).or(batch.take());
                }
            }
            _ => {}
        }
    }
}

impl Machine for Accomplice {
    fn handle(&mut self, now: Now, mut event: Event) {
        match &mut event {
            Event::Request(_, Request::Era(_) | Request::Learn(Fact::Revoked(_)))
                if self.is_deaf =>
            {
                return;
            }
            Event::PeerReply(_, Reply::Facts { facts, .. }) if self.is_deaf => {
                facts.retain(|fact| !matches!(fact, Fact::Charter(_) | Fact::Revoked(_)));
            }
            Event::Request(session, asked @ (Request::Lookup { .. } | Request::Pass { .. })) => {
                self.asked.extend(asked.id().map(|id| ((*session, id), asked.clone())))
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
                let signers = self.hoard.borrow().signers.clone().into_iter();
                outputs.extend(signers.map(|it| Output::Reply(*session, Reply::Writer(it.into()))));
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

    fn standing(&self) -> quorate_protocol::incarnation::Standing {
        self.inner.standing()
    }

    fn map(&self) -> &Map {
        self.inner.map()
    }
}
