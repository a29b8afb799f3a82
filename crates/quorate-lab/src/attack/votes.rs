//! Lies with signatures.

use quorate_protocol::batch::Batch;
use quorate_protocol::certificate::{VoteRoot, VoteTree};
use quorate_protocol::wire::{Answer, Reply, Request};

use super::catalog::{Attack, Diversion, Lie};
use super::scene::{Scene, spoil};

/// Spoils every signature that it sends: its votes, and writers' proofs.
pub struct BadSignatures;

impl Attack for BadSignatures {
    fn tamper(&self, _: &mut Scene, honest: &Reply) -> Option<Lie> {
        let mut reply = honest.clone();
        match &mut reply {
            Reply::Written { signature, .. } => spoil(signature),
            Reply::Holds { answer: Answer::Record(record), .. }
            | Reply::Promised { answer: Answer::Record(record), .. } => {
                spoil(&mut record.proof.signature)
            }
            Reply::Promised { proposals, .. } => {
                proposals.iter_mut().for_each(|proposal| spoil(&mut proposal.proof.signature))
            }
            Reply::Fetched { records, .. } => {
                records.iter_mut().for_each(|record| spoil(&mut record.proof.signature))
            }
            _ => return None,
        }
        Some(Lie::Instead(reply))
    }
}

/// Votes at once for every batch, and accepts every proposal, without storing any.
pub struct HollowVotes;

impl Attack for HollowVotes {
    fn divert(&self, scene: &mut Scene, asked: &Request) -> Option<Diversion> {
        let (request, batch) = match asked {
            Request::Write { request, batch } => (*request, batch),
            Request::WriteBack { request, record } => {
                let answer = Answer::Fingerprint(record.fingerprint());
                return Some(Diversion::Answer(Reply::Holds { request: *request, answer }));
            }
            _ => return None,
        };
        let (standing, layout) = (scene.standing?, &scene.map.layout);
        let members = layout.members(layout.group_of(&batch.items.first()?.id));
        let incarnations: Vec<u32> = members.iter().map(|&node| standing.number(node)).collect();
        let root = Batch::tree(scene.namespace, &batch.items, &batch.stamps()).root();
        let own = standing.incarnation(scene.map.node_with_key(&scene.props.key.public())?)?;
        let tree = VoteTree::new([root].into_iter(), own);
        let vote =
            VoteRoot { epoch: standing.epoch, incarnations: &incarnations, root: tree.root() };
        let signature = scene.props.key.sign(&scene.map.cluster, &vote);
        let (path, outbid) = (tree.path(0), Vec::new());
        Some(Diversion::Answer(Reply::Written { request, path, signature, outbid }))
    }
}
