//! Lies with signatures and votes.

use quorate_protocol::credential::Holder;
use quorate_protocol::formats::batch::HashedBatch;
use quorate_protocol::formats::bounds::State;
use quorate_protocol::formats::messages::Tell;
use quorate_protocol::formats::pass::{self, Body, MAX_PAGE, Receipt};
use quorate_protocol::formats::votes::{Bitmap, acceptance};
use quorate_protocol::wire::{Reply, Request, Voted};
use rand::seq::IteratorRandom;

use super::catalog::{Attack, Diversion, Lie, Need};
use super::scene::{Question, Scene, spoil};
use super::tops::{Pose, Poses, Truth};

/// Spoils every signature that it sends: its votes and endorsements, and writers' proofs.
pub struct BadSignatures;

impl Attack for BadSignatures {
    fn tamper(&self, _: &mut Scene, honest: &Reply) -> Option<Lie> {
        let mut reply = honest.clone();
        match &mut reply {
            Reply::Voted(voted) => spoil(&mut voted.signature),
            Reply::Tell { tell: Tell::Shown(_, shown), .. }
            | Reply::Tell { tell: Tell::Verdict { shown: Some(shown), .. }, .. } => {
                spoil(&mut shown.proof.as_mut()?.signature)
            }
            Reply::Pass { message, .. } => {
                let endorsements =
                    message.reports.iter_mut().flat_map(|it| &mut it.evidence.endorsement);
                endorsements.for_each(|it| spoil(&mut it.signature));
                match &mut message.body {
                    Body::Writes(all) => {
                        all.iter_mut().flatten().for_each(|it| spoil(&mut it.proof.signature))
                    }
                    Body::Batches(all) => {
                        all.iter_mut().flatten().for_each(|it| spoil(&mut it.1.signature))
                    }
                    _ => {}
                }
            }
            _ => return None,
        }
        Some(Lie::instead(reply))
    }
}

/// Votes at once for every write of every batch, without storing any.
pub struct HollowVotes;

impl Attack for HollowVotes {
    fn divert(&self, scene: &mut Scene, asked: &Request) -> Option<Diversion> {
        let Request::Write { batch, .. } = asked else { return None };
        let writer = Holder { namespace: scene.session.namespace?, key: scene.session.key };
        let batch = HashedBatch::new(writer, (**batch).clone())?;
        let (root, accepted) = (batch.root(), Bitmap::all(batch.writes().len()));
        let vote = scene.vote(acceptance(&root))?;
        let voted =
            Voted { root, accepted, tails: Vec::new(), path: vote.path, signature: vote.signature };
        Some(Diversion::Answer(Reply::Voted(Box::new(voted))))
    }
}

/// Keeps its votes from writers. Later it shows their writes as accepted, though those may have lost, and
/// gives its peers receipts for their batches, and the batches.
pub struct HoardedAccepts;

fn any_hoarded(scene: &mut Scene, Truth { key, .. }: Truth) -> Option<Pose> {
    let (is_last, memory) = (scene.pick(&[true, false]), &scene.props.memory);
    let hoarded = if is_last { memory.last_sent.get(&key) } else { memory.old_sent(&key) };
    Some(hoarded?.in_state(State::Accepted).into())
}

impl Attack for HoardedAccepts {
    fn tamper(&self, scene: &mut Scene, honest: &Reply) -> Option<Lie> {
        let show = |scene| Poses(any_hoarded, None).tamper(scene, honest);
        let (request, mut message, asked) = match (honest, scene.question) {
            (Reply::Voted(_), _) => return Some(Lie::Withhold),
            (Reply::Pass { request, message }, Question::Pass(asked)) => {
                (*request, message.clone(), asked)
            }
            _ => return show(scene),
        };
        let memory = &scene.props.memory;
        match (&mut message.body, &**asked) {
            (Body::Page(page), _) => {
                let hoarded = memory.batches().sample(&mut scene.props.rng, 4).into_iter();
                page.receipts.extend(hoarded.map(|it| Receipt {
                    namespace: it.writer().namespace,
                    root: it.root(),
                    accepted: None,
                }));
                page.receipts.truncate(MAX_PAGE);
            }
            (Body::Batches(batches), pass::Request::Batches(roots)) => {
                // Two of them might not fit a frame.
                let hoarded = memory.batch(&roots.first()?.1)?;
                *batches = vec![Some((hoarded.writer().key, hoarded.batch()))];
            }
            _ => return show(scene),
        }
        Some(Lie::instead(Reply::Pass { request, message }))
    }

    fn needs(&self) -> Option<Need> {
        Some(Need::Batches)
    }
}
