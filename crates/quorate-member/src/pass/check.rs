//! Checks the signatures in a peer's reply, and forwarded votes.
//!
//! In an old store few writes share a signature, and checking them takes longer than all the rest of a
//! rebuild. It needs none of the replica's state, so the driver may do it on other threads.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::SeedableRng;
use rand::rngs::ChaCha12Rng;

use crate::acceptor::CheckedBatch;
use quorate_protocol::credential::Holder;
use quorate_protocol::crypto::{Claim, Cluster, Digest, PublicKey, Verified};
use quorate_protocol::formats::batch::BatchRoot;
use quorate_protocol::formats::batch::{Batch, HashedBatch, Held, SignedWrite};
use quorate_protocol::formats::pass::{Body, Evidence, Reply, Report};
use quorate_protocol::formats::votes::Bitmap;
use quorate_protocol::formats::write::HashedWrite;
use quorate_protocol::map::{Epoch, NodeId};
use quorate_protocol::merkle::RootFinder;
use quorate_protocol::offence::Offence;
use quorate_protocol::record::{Key, Namespace};
use quorate_protocol::rules::quorum::Faults;

/// A reply whose signatures hold. Whether their signers may write is still to be seen.
pub(super) type CheckedReply = Reply<Held, CheckedBatch>;

/// A reply, with what it takes to check it.
#[derive(Debug)]
pub(super) struct Unchecked {
    pub(super) reply: Reply,
    /// Its sender's key.
    pub(super) sender: PublicKey,
    /// What its request asked for.
    pub(super) keys: Vec<Key>,
    pub(super) roots: Vec<(Namespace, Digest)>,
}

/// The epoch of some votes, and the namespace and root of their batch.
pub(super) type Voted = (Epoch, Namespace, Digest);

/// A forwarded vote, which is as good as its member's receipt.
#[derive(Clone, Debug)]
pub(super) struct Forwarded {
    pub(super) member: usize,
    /// The number that it knew of each member.
    pub(super) incarnations: Vec<u32>,
    pub(super) accepted: Bitmap,
}

impl Forwarded {
    /// The writes that 2f+1 of these votes accept, none of which knew a later incarnation of another's member.
    pub(super) fn certify(faults: Faults, votes: &[Self]) -> Bitmap {
        let mut accepted = BTreeMap::<usize, Bitmap>::new();
        for Self { member, incarnations, accepted: more } in votes {
            if votes.iter().all(|other| other.incarnations[*member] <= incarnations[*member]) {
                accepted.entry(*member).and_modify(|it| *it = *it | *more).or_insert(*more);
            }
        }
        faults.accepted_by_quorum(accepted.into_values())
    }
}

#[derive(Debug)]
pub(super) enum Job {
    Reply(NodeId, u64, Box<Unchecked>),
    Votes(Vec<(Voted, Vec<(Forwarded, Claim)>)>),
}

#[derive(Clone, Debug)]
pub(super) enum Outcome {
    Reply(NodeId, u64, Result<CheckedReply, Offence>),
    Votes(Vec<(Voted, Vec<Forwarded>)>),
}

/// Signatures that have yet to be checked.
#[derive(Debug)]
pub struct Check {
    pub(super) cluster: Cluster,
    /// Seeds the batch verification.
    pub(super) seed: [u8; 32],
    pub(super) job: Job,
}

/// The outcome of a [`Check`].
#[derive(Clone, Debug)]
pub struct Checked(pub(super) Outcome);

impl Check {
    /// Does the work, which may take some milliseconds.
    pub fn run(self) -> Checked {
        let mut rng = ChaCha12Rng::from_seed(self.seed);
        Checked(match self.job {
            Job::Reply(peer, serial, unchecked) => {
                let mut claims = Vec::new();
                let reply = unchecked.open(&self.cluster, &mut claims);
                let all_hold = !Claim::check_all(claims, &mut rng).contains(&false);
                let signed = |reply| all_hold.then_some(reply).ok_or(Offence::ForgedRecord);
                Outcome::Reply(peer, serial, reply.and_then(signed))
            }
            Job::Votes(batches) => {
                let mut claims = Vec::new();
                let split = |(batch, votes): (Voted, Vec<_>)| {
                    let (votes, own): (Vec<_>, Vec<_>) = votes.into_iter().unzip();
                    claims.extend(own);
                    (batch, votes)
                };
                let mut batches = Vec::from_iter(batches.into_iter().map(split));
                let mut holds = Claim::check_all(claims, &mut rng).into_iter();
                for (_, votes) in &mut batches {
                    votes.retain(|_| holds.next() == Some(true));
                }
                Outcome::Votes(batches)
            }
        })
    }
}

/// How many signatures these reports hold.
pub(super) fn signatures_in(reports: &[Report]) -> usize {
    let count = |Evidence { ceiling, certificates, endorsement, .. }: &Evidence| {
        let endorsements: usize = certificates.0.iter().map(|it| it.endorsements.len()).sum();
        endorsements + ceiling.iter().count() + endorsement.iter().count()
    };
    reports.iter().map(|report| count(&report.evidence)).sum()
}

impl Unchecked {
    pub(super) fn has_signatures(&self) -> bool {
        signatures_in(&self.reply.reports) > 0
            || matches!(self.reply.body, Body::Writes(_) | Body::Batches(_))
    }

    /// Hashes the reply, which holds only if all that it adds to `claims` do.
    fn open(mut self, cluster: &Cluster, claims: &mut Vec<Claim>) -> Result<CheckedReply, Offence> {
        for report in &self.reply.reports {
            self.open_report(cluster, report, claims).ok_or(Offence::UnfitReply)?;
        }
        let body = match std::mem::replace(&mut self.reply.body, Body::Closed) {
            Body::Closed => Some(Body::Closed),
            Body::Page(page) => Some(Body::Page(page)),
            Body::Answers(runs, accepted_in) => Some(Body::Answers(runs, accepted_in)),
            Body::Writes(writes) => self.open_writes(cluster, writes, claims).map(Body::Writes),
            Body::Batches(batches) => self.open_batches(cluster, batches).map(Body::Batches),
        };
        let Reply { epoch, incarnations, reports, .. } = self.reply;
        Ok(Reply { epoch, incarnations, reports, body: body.ok_or(Offence::ForgedRecord)? })
    }

    fn open_report(
        &self,
        cluster: &Cluster,
        report: &Report,
        claims: &mut Vec<Claim>,
    ) -> Option<()> {
        let Evidence { ceiling, certificates, endorsement, .. } = &report.evidence;
        if let Some(ceiling) = ceiling {
            (ceiling.body.namespace == report.namespace).then_some(())?;
            claims.push(Claim::new(
                cluster,
                &ceiling.body.signer,
                &ceiling.body,
                &ceiling.signature,
            ));
        }
        if let Some(own) = endorsement {
            (own.body.namespace == report.namespace).then_some(())?;
            claims.push(Claim::new(cluster, &self.sender, &own.body, &own.signature));
        }
        for certificate in &certificates.0 {
            claims.extend(certificate.claims(cluster, report.namespace)?);
        }
        Some(())
    }

    fn open_writes(
        &self,
        cluster: &Cluster,
        writes: Vec<Option<SignedWrite>>,
        claims: &mut Vec<Claim>,
    ) -> Option<Vec<Option<Held>>> {
        let (mut last, mut roots) = (None, RootFinder::default());
        let given =
            writes.iter().zip(&self.keys).filter_map(|(it, key)| Some((*key, &it.as_ref()?.write)));
        given.clone().all(|(_, write)| write.is_well_formed()).then_some(())?;
        let mut hashed =
            HashedWrite::all(given.map(|(key, write)| (key, write.clone()))).into_iter();
        let mut open = |SignedWrite { proof, .. }| {
            let write = hashed.next()?;
            let signed = (proof.signer, proof.signature, roots.root(&proof.path, write.leaf())?);
            if last.replace(signed) != Some(signed) {
                claims.push(Claim::new(cluster, &signed.0, &BatchRoot(signed.2), &signed.1));
            }
            Some(Held::Loose(Arc::new(Verified::assume((write, proof)))))
        };
        let each = |write: Option<_>| write.map_or(Some(None), |it| open(it).map(Some));
        writes.into_iter().take(self.keys.len()).map(each).collect()
    }

    fn open_batches(
        &self,
        cluster: &Cluster,
        batches: Vec<Option<(PublicKey, Batch)>>,
    ) -> Option<Vec<Option<CheckedBatch>>> {
        let open = |(namespace, root): (Namespace, Digest), (key, batch)| {
            let batch = HashedBatch::new(Holder { namespace, key }, batch)?;
            (batch.root() == root).then(|| batch.verify(cluster))?.map(Arc::new)
        };
        let each = |(batch, asked): (Option<_>, &_)| {
            batch.map_or(Some(None), |it| open(*asked, it).map(Some))
        };
        batches.into_iter().zip(&self.roots).map(each).collect()
    }
}
