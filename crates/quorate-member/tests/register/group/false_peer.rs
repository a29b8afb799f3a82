//! What a liar tells its followers. It sees every honest member and all that anyone has signed.

use std::collections::BTreeMap;

use quorate_protocol::crypto::{Digest, SecretKey, Signed as Statement};
use quorate_protocol::formats::ballot::{Ballot, Rank};
use quorate_protocol::formats::batch::Held;
use quorate_protocol::formats::bounds::{Bounds, Horizon, State};
use quorate_protocol::formats::horizon::Endorsement;
use quorate_protocol::formats::pass::*;
use quorate_protocol::formats::unsettled::Unsettled;
use quorate_protocol::incarnation::Condition;
use quorate_protocol::record::{Fingerprint, Id, Key, Namespace};
use quorate_protocol::time::{Micros, SECOND};
use rand::rngs::ChaCha12Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};

use super::{Member, Signed};
use crate::samples::{NAMESPACES, cluster, server};

/// It always claims and endorses the highest watermark and clock, unless it is silent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Manner {
    Silent,
    /// It calls the tops of some honest member final, and gives no receipts.
    Helpful,
    /// It gives a receipt for every batch, lists nothing, and calls the follower's own tops final.
    Flattering,
    /// It gives no receipts, lists nothing, and says that every key is absent.
    Hiding,
    /// It draws each part of each reply afresh, and forges some.
    Inventing,
    /// Its listing never ends, and its receipts name no batch.
    Flooding,
}

pub struct FalsePeer {
    secret: SecretKey,
    pub manner: Manner,
    rng: ChaCha12Rng,
    /// The honest member that all helpful liars copy at present.
    model: usize,
    followers: BTreeMap<usize, Told>,
}

/// How many batches a follower has had receipts for, and the scope and incarnations in its endorsements.
type Told = (usize, Option<(Digest, Vec<u32>)>);

impl FalsePeer {
    pub fn new(node: usize, manner: Manner, seed: u64) -> Self {
        let rng = ChaCha12Rng::seed_from_u64(seed ^ node as u64);
        Self { secret: server(node), manner, rng, model: 0, followers: BTreeMap::new() }
    }

    fn invents(&mut self, chance: f64) -> bool {
        self.manner == Manner::Inventing && self.rng.random_bool(chance)
    }

    fn report(&mut self, follower: &Member, namespace: Namespace, signed: &Signed) -> Report {
        let (ceiling, highest) = (Ballot::ZERO, Ballot::MAX);
        let mut bounds =
            Bounds { ceiling, minimum: highest, watermark: highest, ..Bounds::default() };
        if self.invents(0.3) {
            let any =
                signed.writes.values().choose(&mut self.rng).map_or(highest, |it| it.rank().ballot);
            let mut draw =
                || *[Ballot::ZERO, Ballot::ZERO, any, highest].choose(&mut self.rng).unwrap();
            let horizon = Horizon { ballot: draw(), clock: u64::MAX };
            bounds = Bounds {
                ceiling: draw(),
                minimum: draw(),
                watermark: draw(),
                endorsed: draw(),
                horizon,
                ripe: horizon.ballot,
                unsettled: Unsettled::UNKNOWN,
            };
        }
        let condition = if self.invents(0.05) { Condition::Unproven } else { Condition::Voting };
        let restored =
            follower.disk.ledgers.get(&namespace).map_or(Ballot::ZERO, |it| it.0.restored);
        Report {
            namespace,
            stance: Stance { condition, bounds, restored },
            evidence: Evidence::default(),
        }
    }

    fn page(
        &mut self,
        follower: &Member,
        signed: &Signed,
        wants_entries: bool,
    ) -> (Vec<Report>, Body) {
        let mut reports = Vec::from(NAMESPACES.map(|it| self.report(follower, it, signed)));
        let mut page = Page { ends_listing: wants_entries, ..Page::default() };
        let gives_receipts = self.manner == Manner::Flattering || self.invents(0.5);
        let (given, endorsed) = self.followers.entry(follower.node).or_default();
        let latest = (follower.group.scope.digest(), follower.numbers());
        if endorsed.replace(latest.clone()).as_ref() != Some(&latest) {
            for Report { namespace, evidence, .. } in &mut reports {
                let (scope, incarnations) = latest.clone();
                let (namespace, watermark, clock) = (*namespace, Ballot::MAX, u64::MAX);
                let body = Endorsement {
                    scope,
                    namespace,
                    watermark,
                    ripe: watermark,
                    clock,
                    incarnations,
                };
                evidence.endorsement = Some(Statement::new(&cluster(), &self.secret, body));
            }
        }
        let batches = signed.batches[std::mem::replace(given, signed.batches.len())..].iter();
        let receipt = |(namespace, root)| Receipt { namespace, root, accepted: None };
        let named = batches.filter(|_| gives_receipts).map(|it| (it.writer().namespace, it.root()));
        page.receipts.extend(named.take(MAX_PAGE).map(receipt));
        let namespace = *NAMESPACES.choose(&mut self.rng).unwrap();
        let mut tops = Vec::new();
        if self.manner == Manner::Flooding {
            page.receipts.extend((0..16).map(|_| receipt((namespace, Digest(self.rng.random())))));
            tops.extend((0..1000).map(|_| (Id(self.rng.random()), Fingerprint(self.rng.random()))));
            (page.ends_listing, page.has_more) = (false, true);
        } else if self.invents(0.5) {
            let writes = signed.writes.values().sample(&mut self.rng, 3).into_iter();
            tops.extend(writes.map(|write| (write.key().id, write.rank().fingerprint)));
        }
        let bound = follower.passes.bounds(&namespace).unwrap().ceiling.previous();
        page.entries.extend(wants_entries.then_some(Entries { namespace, bound, tops }));
        (reports, Body::Page(page))
    }

    fn pick<'a>(
        &mut self,
        key: Key,
        follower: &'a Member,
        honest: &'a [Member],
        signed: &'a Signed,
    ) -> Option<&'a Held> {
        let held = |member: &'a Member| member.disk.top(&key).map(|(write, _)| write);
        match self.manner {
            Manner::Helpful => held(&honest[self.model]),
            Manner::Flattering => held(follower),
            Manner::Inventing => match self.rng.random_range(0..6) {
                0 => None,
                1 => held(follower),
                2 => honest.iter().map(held).min_by_key(|write| write.map(|it| it.rank()))?,
                3 => held(honest.choose(&mut self.rng)?),
                _ => signed.writes.values().filter(|it| *it.key() == key).choose(&mut self.rng),
            },
            _ => None,
        }
    }

    pub fn answer(
        &mut self,
        follower: &Member,
        request: Request,
        honest: &[Member],
        signed: &Signed,
        now: Micros,
    ) -> Option<Reply> {
        self.model = ChaCha12Rng::seed_from_u64(now / SECOND).random_range(0..honest.len());
        let (reports, body) = match request {
            _ if self.manner == Manner::Silent => return None,
            Request::Open(_) => {
                self.followers.entry(follower.node).or_default().1 = None;
                self.page(follower, signed, false)
            }
            Request::Pull { entries, .. } => self.page(follower, signed, entries > 0),
            Request::Lookup { namespace, ids, .. } => {
                let mut answer = |&id: &Id| {
                    let write = self.pick(Key { namespace, id }, follower, honest, signed);
                    let mut top = write.map_or(Rank::ABSENT, |write| write.rank());
                    if self.invents(0.1) {
                        top = Rank {
                            ballot: follower.bounds().ceiling.previous(),
                            fingerprint: Fingerprint(self.rng.random()),
                        };
                    }
                    (top, if self.invents(0.25) { State::Copied } else { State::Final })
                };
                let runs = ids.chunks(RUN).map(|run| Some(run.iter().map(&mut answer).collect()));
                let body = Body::Answers(runs.collect(), Vec::new());
                (vec![self.report(follower, namespace, signed)], body)
            }
            Request::Fetch(namespace, ids) => {
                let write = |id| {
                    let mut write =
                        self.pick(Key { namespace, id }, follower, honest, signed)?.signed();
                    write.write.header.ballot.counter += u64::from(self.invents(0.02));
                    Some(write)
                };
                (Vec::new(), Body::Writes(ids.into_iter().map(write).collect()))
            }
            Request::Batches(roots) => {
                let batch = |(_, root)| signed.batches.iter().rfind(|batch| batch.root() == root);
                let batches =
                    roots.into_iter().map(batch).map(|it| Some((it?.writer().key, it?.batch())));
                (Vec::new(), Body::Batches(batches.collect()))
            }
        };
        let incarnations = follower.disk.incarnations.clone().into_iter().collect();
        Some(Reply { epoch: follower.group.epoch, incarnations, reports, body })
    }
}
