//! A lying member. It sees everything that anyone has signed, and keeps no promise.

use std::sync::Arc;

use quorate_protocol::crypto::SecretKey;
use quorate_protocol::formats::ballot::{Ballot, Rank};
use quorate_protocol::formats::batch::Held;
use quorate_protocol::formats::bounds::{Bounds, State};
use quorate_protocol::formats::certificate::Certificate;
use quorate_protocol::formats::messages::{Ask, Body, Certified, Recall, Shown, Tell, Verdict};
use quorate_protocol::formats::votes::{AcceptedTree, Bitmap};
use quorate_protocol::formats::write::HashedWrite;
use quorate_protocol::map::Epoch;
use quorate_protocol::record::Id;
use quorate_protocol::rules::quorum::Faults;
use rand::rngs::ChaCha12Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};

use super::false_peer::{FalsePeer, Manner};
use super::{Reply, Request, Signed};
use crate::samples::{ballot, server, vote_by};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Conduct {
    Silent,
    /// It promises and accepts everything, and shows any write that was ever signed.
    Agreeable,
    /// It also refuses, recalls, and invents writes, tails and certificates.
    Mixed,
}

pub struct Liar {
    pub node: usize,
    pub peer: FalsePeer,
    /// That of the client which it is answering.
    epoch: Epoch,
    secret: SecretKey,
    faults: Faults,
    pub conduct: Conduct,
    rng: ChaCha12Rng,
}

impl Liar {
    pub fn new(index: usize, faults: Faults, conduct: Conduct, seed: u64) -> Self {
        let manner = match conduct {
            Conduct::Silent => Manner::Silent,
            Conduct::Agreeable => Manner::Flattering,
            Conduct::Mixed => Manner::Inventing,
        };
        Self {
            node: index,
            peer: FalsePeer::new(index, manner, seed),
            epoch: 1,
            secret: server(index),
            faults,
            conduct,
            rng: ChaCha12Rng::seed_from_u64(seed),
        }
    }

    fn is_spiteful(&mut self) -> bool {
        self.conduct == Conduct::Mixed && self.rng.random_bool(0.3)
    }

    fn pick<'a>(&mut self, id: &Id, signed: &'a Signed) -> Option<&'a Held> {
        let mut writes =
            Vec::from_iter(signed.writes.values().filter(|write| write.key().id == *id));
        writes.sort_by_key(|write| std::cmp::Reverse(write.rank()));
        writes.get(self.rng.random_range(0..=writes.len().min(4))).copied()
    }

    fn show(&mut self, id: &Id, signed: &Signed) -> Box<Shown> {
        let state = *[State::Copied, State::Accepted, State::Final, State::Final]
            .choose(&mut self.rng)
            .unwrap();
        let Some(held) = self.pick(id, signed) else {
            return Box::new(Shown { top: Rank::ABSENT, state, body: None, proof: None });
        };
        let mut write = held.write();
        if self.is_spiteful() {
            (write.header.ballot.counter, write.ciphertext) =
                (write.header.ballot.counter + 1, vec![9; 8].into());
        }
        let mut top = HashedWrite::new(*held.key(), write.clone()).rank();
        top.ballot = *[top.ballot, top.ballot, Ballot::ZERO].choose(&mut self.rng).unwrap();
        Box::new(Shown {
            top,
            state,
            body: Some(Body::Value(write)),
            proof: Some(held.signed().proof),
        })
    }

    /// The honest votes for some write, with its own. They may be too few.
    fn certify(&mut self, id: &Id, signed: &Signed) -> Option<Tell> {
        let held @ Held::Batched(batch, index) = self.pick(id, signed)? else { return None };
        let mut votes = signed.votes[&batch.root()].clone();
        votes.votes.extend([self.vote(batch.tree()), self.vote(batch.tree())]);
        let (_, votes) = votes.by_write(batch.tree(), Bitmap::from_iter([*index])).pop()?;
        let (key, chosen) = (*held.key(), held.link().clone());
        let certificate = Certificate {
            map: Default::default(),
            epoch: self.epoch,
            key,
            chosen,
            ancestors: Vec::new(),
            votes,
        };
        let ciphertext =
            Some(if self.is_spiteful() { vec![9; 8].into() } else { held.ciphertext().clone() });
        Some(Tell::Certified(Arc::new(Certified { certificate, ciphertext })))
    }

    fn vote(
        &self,
        batch: &quorate_protocol::merkle::Tree,
    ) -> (Bitmap, quorate_protocol::certificate::Vote) {
        let all = Bitmap::all(batch.width());
        let subject = AcceptedTree::new(batch, all).unwrap().subject();
        (
            all,
            vote_by(&self.secret, self.node, self.epoch, &vec![1; 3 * self.faults.0 + 1], subject),
        )
    }

    fn refusal(&mut self, about: Ballot) -> Tell {
        let verdicts =
            [Verdict::Preempted, Verdict::Queued, Verdict::Busy, Verdict::Recalled(Recall(1))];
        let verdict = *verdicts.choose(&mut self.rng).unwrap();
        Tell::Verdict { ballot: about, verdict, tail: ballot(u64::MAX), shown: None }
    }

    pub fn answer(&mut self, epoch: Epoch, request: Request, signed: &Signed) -> Vec<Reply> {
        self.epoch = epoch;
        let watermark = *[Ballot::ZERO, Ballot::MAX].choose(&mut self.rng).unwrap();
        let bounds =
            Bounds { ceiling: signed.ceiling, minimum: watermark, watermark, ..Bounds::default() };
        let (id, tells) = match request {
            _ if self.conduct == Conduct::Silent => return Vec::new(),
            Request::Batch(batch) if self.is_spiteful() => {
                let write = &batch.writes()[0];
                (write.key().id, vec![self.refusal(write.header().ballot)])
            }
            Request::Batch(batch) => {
                let (accepted, vote) = self.vote(batch.tree());
                return vec![Reply::Vote { root: batch.root(), accepted, tails: Vec::new(), vote }];
            }
            Request::Ask(id, Ask::Prepare(prepare)) if self.is_spiteful() => {
                (id, vec![self.refusal(prepare.ballot)])
            }
            Request::Ask(id, Ask::Prepare(prepare)) => {
                let (ballot, shown) = (prepare.ballot, Some(self.show(&id, signed)));
                (
                    id,
                    vec![Tell::Verdict { ballot, verdict: Verdict::Promised, tail: ballot, shown }],
                )
            }
            Request::Ask(id, Ask::Read { round, .. }) => {
                let certified = self.certify(&id, signed);
                (
                    id,
                    certified
                        .into_iter()
                        .chain([Tell::Shown(round, self.show(&id, signed))])
                        .collect(),
                )
            }
            Request::Ask(id, Ask::Watch(_)) => (id, Vec::from_iter(self.certify(&id, signed))),
            Request::Ask(id, Ask::Headers { .. }) => {
                let links = signed
                    .writes
                    .values()
                    .map(|write| write.link().clone())
                    .sample(&mut self.rng, 3);
                (id, vec![Tell::Headers(links)])
            }
            _ => return Vec::new(),
        };
        tells.into_iter().map(|tell| Reply::Tell(id, bounds, tell)).collect()
    }
}
