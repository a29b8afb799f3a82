//! Lies about promises and proposals.

use quorate_protocol::fact::Fact;
use quorate_protocol::proposal::{Ballot, Proposal};
use quorate_protocol::record::{Record, Stamp};
use quorate_protocol::time::SECOND;
use quorate_protocol::wire::{Answer, Lookup, Notice, Prepare, Reply, Request};

use super::catalog::{Attack, Diversion, Lie, Need};
use super::scene::{Question, Scene};

/// Promises every ballot at once, out of turn, and shows no proposal.
pub struct FalsePromises;

impl Attack for FalsePromises {
    fn divert(&self, _: &mut Scene, asked: &Request) -> Option<Diversion> {
        Some(Diversion::Ask(match *asked {
            Request::Prepare { request, prepare: Prepare { id, want, .. } } => {
                Request::Read { request, id, want }
            }
            Request::Lookup { request, ref lookup, values } if lookup.prepares.is_some() => {
                let lookup = Lookup { prepares: None, ..(**lookup).clone() };
                Request::Lookup { request, lookup: lookup.into(), values }
            }
            _ => return None,
        }))
    }

    fn tamper(&self, scene: &mut Scene, honest: &Reply) -> Option<Lie> {
        let (Question::Prepare(..), Reply::Holds { request, answer }) = (scene.question, honest)
        else {
            return None;
        };
        let (request, answer, proposals) = (*request, answer.clone(), Vec::new());
        Some(Lie::Instead(Reply::Promised {
            request,
            answer,
            proposals,
            forgotten: false,
            accepted: None,
        }))
    }
}

/// Answers prepares and accepts with a promise that it never made: a little, or far, ahead. It
/// shows the latest ceiling, as it is or raised to that promise.
pub struct FalseOutbid;

impl Attack for FalseOutbid {
    fn tamper(&self, scene: &mut Scene, honest: &Reply) -> Option<Lie> {
        let wall = scene.now.wall;
        let time = scene.pick(&[wall + SECOND, wall + 3600 * SECOND, u64::MAX]);
        let promised = Ballot { time, proposer: u64::MAX };
        Some(Lie::Instead(match *honest {
            Reply::Promised { request, .. } => {
                let mut ceiling = scene.props.memory.ceiling.clone();
                if let Some(forged) = ceiling.as_mut().filter(|_| scene.pick(&[false, false, true]))
                {
                    forged.body.time = time;
                }
                Reply::Outbid {
                    request,
                    promised,
                    ceiling: ceiling.map(Fact::Ceiling).map(Box::new),
                }
            }
            Reply::Written { request, ref path, signature, .. } => {
                // A client ignores an answer that lists more items than its batch has.
                let outbid = (0..scene.pick(&[1, 4])).map(|index| (index, promised)).collect();
                Reply::Written { request, path: path.clone(), signature, outbid }
            }
            _ => return None,
        }))
    }
}

/// The honest promise, with other proposals. It claims to have accepted the last of them.
fn promise(honest: &Reply, proposals: Vec<Proposal>, forgotten: bool) -> Option<Lie> {
    let Reply::Promised { request, answer, .. } = honest else { return None };
    let (request, answer) = (*request, answer.clone());
    let accepted = proposals.last().map(|proposal| proposal.bid);
    Some(Lie::Instead(Reply::Promised { request, answer, proposals, forgotten, accepted }))
}

/// Says that it has forgotten its proposals, to clients and to a slot's new owners.
pub struct FalseForgotten;

impl Attack for FalseForgotten {
    fn tamper(&self, _: &mut Scene, honest: &Reply) -> Option<Lie> {
        if let Reply::Superseded { request, proposals, .. } = honest {
            let gaps = Some(vec![proposals.first()?.key.namespace]);
            let lie = Reply::Superseded { request: *request, proposals: Vec::new(), gaps };
            return Some(Lie::Instead(lie));
        }
        promise(honest, Vec::new(), true)
    }
}

/// Says that it has accepted no proposal, and forgotten none.
pub struct HiddenProposals;

impl Attack for HiddenProposals {
    fn tamper(&self, _: &mut Scene, honest: &Reply) -> Option<Lie> {
        promise(honest, Vec::new(), false)
    }
}

/// A real proposal on the key that is being prepared, and if it can, not the latest.
fn old_proposal(scene: &Scene) -> Option<Proposal> {
    let Question::Prepare(key, _) = scene.question else { return None };
    let memory = &scene.props.memory;
    memory.earlier_proposal.get(&key).or(memory.last_proposal.get(&key)).cloned()
}

/// Shows an old proposal, which may have lost, in place of those that it accepted.
pub struct ReplayedProposals;

impl Attack for ReplayedProposals {
    fn tamper(&self, scene: &mut Scene, honest: &Reply) -> Option<Lie> {
        promise(honest, vec![old_proposal(scene)?], false)
    }

    fn needs(&self) -> Option<Need> {
        Some(Need::Proposals)
    }
}

/// Shows an old proposal under a ballot that outranks those of its rivals.
pub struct RaisedBallots;

impl Attack for RaisedBallots {
    fn tamper(&self, scene: &mut Scene, honest: &Reply) -> Option<Lie> {
        let mut proposal = old_proposal(scene)?;
        let latest = scene.props.memory.last_proposal.get(&proposal.key)?.bid.ballot;
        proposal.bid.ballot.time = latest.time.saturating_add(1);
        promise(honest, vec![proposal], false)
    }

    fn needs(&self) -> Option<Need> {
        Some(Need::Proposals)
    }
}

/// Serves a proposal, which may never be chosen, as though it were a record.
pub struct ProposalAsRecord;

impl Attack for ProposalAsRecord {
    fn tamper(&self, scene: &mut Scene, honest: &Reply) -> Option<Lie> {
        let Proposal { key, version, ciphertext, proof, .. } =
            scene.props.memory.last_proposal.get(&scene.question.key()?)?.clone();
        let record = Record { key, version, ciphertext, proof };
        if let Reply::Holds { request, .. } = *honest {
            let answer = Answer::Record(Box::new(record));
            return Some(Lie::Instead(Reply::Holds { request, answer }));
        }
        scene.as_if_holding(Some(&record.into()), honest).map(Lie::Instead)
    }

    fn needs(&self) -> Option<Need> {
        Some(Need::Proposals)
    }
}

/// Tells a proposer that its line moves, or that an old proposal was chosen.
pub struct FalseNotices;

impl Attack for FalseNotices {
    fn tamper(&self, scene: &mut Scene, _: &Reply) -> Option<Lie> {
        let Proposal { version, ciphertext, .. } = old_proposal(scene)?;
        let decided = Notice::Decided(Stamp::of(version, &ciphertext));
        let notice = scene.pick(&[decided, decided, decided, Notice::Moving]);
        Some(Lie::Before(Reply::Notice { request: scene.request, notice }))
    }

    fn needs(&self) -> Option<Need> {
        Some(Need::Proposals)
    }
}

/// Asks clients to finish old proposals, which may have lost, and ones that it has altered.
pub struct FalseOffers;

impl Attack for FalseOffers {
    fn tamper(&self, scene: &mut Scene, _: &Reply) -> Option<Lie> {
        let (key, is_earlier) = (scene.question.key()?, scene.pick(&[true, false]));
        let memory = &scene.props.memory;
        let earlier = memory.earlier_proposal.get(&key).filter(|_| is_earlier);
        let mut proposal = earlier.or(memory.last_proposal.get(&key))?.clone();
        if scene.pick(&[true, false, false, false]) {
            proposal.ciphertext = proposal.ciphertext.iter().map(|byte| !byte).collect();
        }
        Some(Lie::Before(Reply::Abandoned(vec![proposal])))
    }

    fn needs(&self) -> Option<Need> {
        Some(Need::Proposals)
    }
}
