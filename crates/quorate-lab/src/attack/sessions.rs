//! Lies that apply to any request: silence, delay, noise, and what a replica says of itself.

use std::sync::Arc;

use quorate_protocol::formats::batch::MAX_ITEMS;
use quorate_protocol::formats::messages::{Round, Tell};
use quorate_protocol::formats::pass::Body;
use quorate_protocol::incarnation::Condition;
use quorate_protocol::wire::{Denial, Refusal, Reply, Request};

use super::catalog::{Attack, Diversion, Lie, Need};
use super::scene::Scene;
use super::tops::Claim;

/// Opens sessions and says that it votes, then answers nothing.
pub struct Silent;

impl Attack for Silent {
    fn tamper(&self, _: &mut Scene, _: &Reply) -> Option<Lie> {
        Some(Lie::Shelve)
    }
}

/// Answers correctly, and late.
pub struct Slow;

impl Attack for Slow {
    fn tamper(&self, _: &mut Scene, _: &Reply) -> Option<Lie> {
        Some(Lie::Delay)
    }
}

/// Answers twice, in the hope of counting twice.
pub struct Duplicates;

impl Attack for Duplicates {
    fn tamper(&self, _: &mut Scene, honest: &Reply) -> Option<Lie> {
        Some(Lie::Before(honest.clone()))
    }
}

/// Answers with the wrong kind of reply, or answers a request that it was not sent.
pub struct Mismatched;

impl Attack for Mismatched {
    fn tamper(&self, scene: &mut Scene, honest: &Reply) -> Option<Lie> {
        let asked = honest.request().unwrap_or_default();
        let request = scene.pick(&[asked, asked.wrapping_add(1), asked.wrapping_sub(1)]);
        Some(Lie::Before(match (scene.pick(&[0, 1, 2, 3]), honest.clone()) {
            (0, _) => Reply::Done { request },
            (1, _) => Reply::Found { request, found: Box::default() },
            (2, Reply::Tell { id, .. }) => scene.tell(id, Tell::Headers(Vec::new())),
            (_, Reply::Tell { id, .. }) => {
                scene.tell(id, Tell::Shown(Round(u64::MAX), Claim::ABSENT.shown()))
            }
            (_, Reply::Voted(mut voted)) => {
                voted.accepted.insert(MAX_ITEMS - 1);
                Reply::Voted(voted)
            }
            (_, Reply::Pass { mut message, .. }) => {
                message.body = Body::Writes(Vec::new());
                Reply::Pass { request, message }
            }
            _ => Reply::Deferred { request, number: u16::MAX, write: None },
        }))
    }
}

/// Refuses every request, for any reason.
pub struct FalseRefusals;

fn any_refusal(scene: &mut Scene) -> Refusal {
    use Refusal::*;
    scene.pick(&[CatchingUp, Moved, Overloaded, DiskFull, Inapplicable])
}

impl Attack for FalseRefusals {
    /// A vote does not name its request, so a batch is refused as it comes.
    fn divert(&self, scene: &mut Scene, asked: &Request) -> Option<Diversion> {
        let Request::Write { request, .. } = *asked else { return None };
        Some(Diversion::Answer(Reply::Refused { request, why: any_refusal(scene) }))
    }

    fn tamper(&self, scene: &mut Scene, honest: &Reply) -> Option<Lie> {
        let why = any_refusal(scene);
        Some(Lie::instead(match *honest {
            Reply::Tell { id, tell: Tell::Verdict { ballot, .. }, .. } => {
                Reply::Declined { id, ballot: Some(ballot), why }
            }
            Reply::Tell { id, .. } => Reply::Declined { id, ballot: None, why },
            _ => Reply::Refused { request: honest.request()?, why },
        }))
    }
}

/// Says that a good credential is bad.
pub struct FalseDenials;

impl Attack for FalseDenials {
    fn tamper(&self, scene: &mut Scene, _: &Reply) -> Option<Lie> {
        use Denial::*;
        let denial = scene.pick(&[BadCredential, Expired, Revoked, Violation]);
        Some(Lie::instead(Reply::Denied(denial)))
    }
}

/// Claims a future epoch, a lost disk, or no knowledge of its peers, or frames them as superseded.
pub struct FalseStandings;

impl Attack for FalseStandings {
    fn tamper(&self, scene: &mut Scene, _: &Reply) -> Option<Lie> {
        let mut standing = scene.can_afford().then_some(scene.standing()?)?.clone();
        let me = scene.node();
        match scene.pick(&[0, 1, 2, 3, 4]) {
            0 => standing.epoch += 1,
            1 => standing.map.0[0] ^= 1,
            2 if standing.condition == Condition::Voting => standing.condition = Condition::Lost,
            2 => standing.condition = Condition::Voting,
            3 => standing.incarnations.retain(|known| Some(known.body.node) == me),
            _ => standing.incarnations.iter_mut().for_each(|known| known.body.number = u32::MAX),
        }
        Some(Lie::Before(Reply::Standing(Arc::new(standing))))
    }
}

/// Signs one new incarnation after another, fences its peers with each, and shows them to clients.
pub struct IncarnationChurn;

impl Attack for IncarnationChurn {
    fn tamper(&self, scene: &mut Scene, _: &Reply) -> Option<Lie> {
        let mut standing = scene.can_afford().then_some(scene.standing()?)?.clone();
        let latest = scene.props.incarnation.as_ref()?;
        let own = standing.incarnations.iter_mut().find(|own| own.body.node == latest.body.node)?;
        *own = latest.clone();
        Some(Lie::Before(Reply::Standing(Arc::new(standing))))
    }

    fn needs(&self) -> Option<Need> {
        Some(Need::Incarnations)
    }
}
