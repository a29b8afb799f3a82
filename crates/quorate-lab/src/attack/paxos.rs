//! Lies about promises, and about the fate of writes.

use std::sync::Arc;

use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::formats::bounds::State;
use quorate_protocol::formats::certificate::{Certificate, VoteSet};
use quorate_protocol::formats::messages::{Certified, Recall, Tell, Verdict};
use quorate_protocol::formats::votes::acceptance;
use quorate_protocol::formats::write::HashedWrite;
use quorate_protocol::merkle::Path;
use quorate_protocol::record::{Fingerprint, Id};
use quorate_protocol::time::SECOND;
use quorate_protocol::wire::{Found, Lookup, MAX_OFFER, Reply, Request};
use rand::RngExt;

use super::catalog::{Attack, Diversion, Lie, Need};
use super::scene::{Question, Scene};
use super::tops::{Claim, Pose, Poses};

/// The keys that `honest` promises or votes for, each with the writer's ballot.
fn granted(scene: &Scene, honest: &Reply) -> Vec<(Id, Ballot)> {
    match (honest, scene.question) {
        (Reply::Tell { id, tell: Tell::Verdict { ballot, shown: Some(_), .. }, .. }, _) => {
            vec![(*id, *ballot)]
        }
        (Reply::Found { .. }, Question::Lookup(lookup, _)) => {
            let prepared = |id: &Id| Some((*id, lookup.prepare?.ballot));
            lookup.reads.iter().filter_map(prepared).collect()
        }
        (Reply::Voted(voted), _) => {
            let writes =
                scene.props.memory.batch(&voted.root).into_iter().flat_map(|it| it.writes());
            writes.map(|write| (write.key().id, write.header().ballot)).collect()
        }
        _ => Vec::new(),
    }
}

fn verdict(scene: &Scene, (id, ballot): (Id, Ballot), verdict: Verdict, tail: Ballot) -> Reply {
    scene.tell(id, Tell::Verdict { ballot, verdict, tail, shown: None })
}

/// A ballot that nobody has prepared: a little, or far, ahead.
fn false_tail(scene: &mut Scene) -> Ballot {
    let (wall, era) = (scene.now.wall, scene.props.memory.era());
    let [near, far, last] =
        [wall + SECOND, wall + 3600 * SECOND, u64::MAX].map(|it| Ballot::at(era, it));
    scene.pick(&[near, far, last, Ballot::MAX])
}

/// Promises every ballot at once, out of turn, and keeps none of the promises in a column.
pub struct FalsePromises;

impl Attack for FalsePromises {
    fn divert(&self, _: &mut Scene, asked: &Request) -> Option<Diversion> {
        let Request::Lookup { request, ref lookup, values } = *asked else { return None };
        let lookup = lookup.prepare.map(|_| Lookup { prepare: None, ..(**lookup).clone() })?;
        Some(Diversion::Shirk(Request::Lookup { request, lookup: lookup.into(), values }))
    }

    fn tamper(&self, scene: &mut Scene, honest: &Reply) -> Option<Lie> {
        let Reply::Tell { id, tell: Tell::Verdict { ballot, ref shown, .. }, .. } = *honest else {
            return None;
        };
        let (verdict, shown) = (Verdict::Promised, shown.clone().or(Some(Claim::ABSENT.shown())));
        Some(Lie::instead(scene.tell(id, Tell::Verdict { ballot, verdict, tail: ballot, shown })))
    }
}

/// Says that prepares and writes are preempted by a promise that it never made. It shows the latest
/// ceiling, as it is or raised to that promise.
pub struct FalseOutbid;

impl Attack for FalseOutbid {
    fn tamper(&self, scene: &mut Scene, honest: &Reply) -> Option<Lie> {
        let keys = Some(granted(scene, honest)).filter(|keys| !keys.is_empty())?;
        let (tail, mut ceiling) = (false_tail(scene), scene.props.memory.ceiling.clone());
        if let Some(forged) = ceiling.as_mut().filter(|_| scene.pick(&[false, false, true])) {
            forged.body.counter = tail.counter;
        }
        let mut lies = Vec::from_iter(ceiling.map(Reply::Ceiling));
        if let Reply::Found { request, found } = honest {
            let fingerprints = vec![Fingerprint::NO_ANSWER; found.fingerprints.len()];
            let found = Box::new(Found { fingerprints, clock: found.clock, ..Found::default() });
            lies.push(Reply::Found { request: *request, found });
        }
        lies.extend(keys.into_iter().map(|key| verdict(scene, key, Verdict::Preempted, tail)));
        Some(Lie::Instead(lies))
    }

    fn needs(&self) -> Option<Need> {
        Some(Need::Batches)
    }
}

/// Promises and votes truly, but hides the rivals that wait or invents some.
pub struct FalseTails;

impl Attack for FalseTails {
    fn tamper(&self, scene: &mut Scene, honest: &Reply) -> Option<Lie> {
        let ceiling = scene.props.memory.ceiling.as_ref().map(|it| it.body.ballot().previous());
        let (far, mut reply) = (false_tail(scene), honest.clone());
        let invented = scene.pick(&[None, ceiling, Some(far)]);
        match &mut reply {
            Reply::Tell { tell: Tell::Verdict { ballot, tail, .. }, .. } => {
                *tail = invented.unwrap_or(*ballot);
            }
            Reply::Voted(voted) => {
                let tail = |index| Some((index as u16, invented?));
                voted.tails = voted.accepted.iter().filter_map(tail).collect();
            }
            _ => return None,
        }
        Some(Lie::instead(reply))
    }
}

/// Says that it has forgotten every replaced write's header and every vote, and has only copied its tops.
pub struct FalseForgotten;

impl Attack for FalseForgotten {
    fn tamper(&self, scene: &mut Scene, honest: &Reply) -> Option<Lie> {
        match honest {
            Reply::Tell { id, tell: Tell::Headers(_), .. } => {
                Some(Lie::instead(scene.tell(*id, Tell::Headers(Vec::new()))))
            }
            Reply::Tell { tell: Tell::Certified(_), .. } => Some(Lie::Withhold),
            _ => Poses(|_, _| Some(Pose::Calls(State::Copied)), None).tamper(scene, honest),
        }
    }
}

/// Tells a writer that it is queued, recalled, lapsed or refused, or that an old write was chosen. For that
/// it repeats its own vote 2f+1 times.
pub struct FalseNotices;

impl Attack for FalseNotices {
    fn tamper(&self, scene: &mut Scene, honest: &Reply) -> Option<Lie> {
        let (id, ballot) = *granted(scene, honest).first()?;
        if scene.pick(&[true, false]) || !scene.can_afford() {
            use Verdict::*;
            let news = scene.pick(&[Queued, Recalled(Recall(1)), Lapsed, Busy, Uncovered]);
            return Some(Lie::Before(verdict(scene, (id, ballot), news, ballot)));
        }
        let key = scene.key(id);
        let write = HashedWrite::new(key, scene.props.memory.old_sent(&key)?.signed.clone()?.write);
        let votes = vec![scene.vote(acceptance(&write.leaf()))?; scene.map.quorum()].into();
        let votes = vec![VoteSet { path: Path::default(), votes }];
        let certificate = Certificate::new(scene.map.epoch(), key, write.link().clone(), votes);
        let certified = Certified { certificate, ciphertext: Some(write.ciphertext().clone()) };
        Some(Lie::Before(scene.tell(id, Tell::Certified(Arc::new(certified)))))
    }

    fn needs(&self) -> Option<Need> {
        Some(Need::Batches)
    }
}

/// Asks writers to decide keys that need nothing or don't exist, to forward votes, and to sign their clocks.
pub struct FalseOffers;

impl Attack for FalseOffers {
    fn tamper(&self, scene: &mut Scene, honest: &Reply) -> Option<Lie> {
        let mut ids = Vec::from_iter(granted(scene, honest).into_iter().map(|(id, _)| id));
        Some(Lie::Before(match honest {
            Reply::Voted(voted) => Reply::WantVotes(voted.root),
            _ if ids.is_empty() => return None,
            _ if scene.pick(&[true, false, false, false]) => Reply::WantClock,
            _ => {
                let length = scene.pick(&[ids.len(), ids.len() + 1, MAX_OFFER]).min(MAX_OFFER);
                ids.resize_with(length, || Id(scene.props.rng.random()));
                Reply::Offer(ids)
            }
        }))
    }
}
