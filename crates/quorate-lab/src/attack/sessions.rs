//! Lies that apply to any request: silence, delay, noise, and what a replica says of itself.

use std::sync::Arc;

use quorate_protocol::incarnation::Condition;
use quorate_protocol::wire::{Answer, Denial, Refusal, Reply};

use super::catalog::{Attack, Lie, Need};
use super::scene::Scene;

/// Opens sessions and says that it votes, then answers nothing.
pub struct Silent;

impl Attack for Silent {
    fn tamper(&self, _: &mut Scene, _: &Reply) -> Option<Lie> {
        Some(Lie::Withhold)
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
    fn tamper(&self, scene: &mut Scene, _: &Reply) -> Option<Lie> {
        let asked = scene.request;
        let request = scene.pick(&[asked, asked.wrapping_add(1), asked.wrapping_sub(1)]);
        Some(Lie::Before(match scene.pick(&[0, 1, 2, 3]) {
            0 => Reply::Done { request },
            1 => Reply::Found { request, found: Box::default() },
            2 => Reply::Holds { request, answer: Answer::Absent },
            _ => Reply::Fetched { request, records: Vec::new(), covered: u32::MAX },
        }))
    }
}

/// Refuses every request, for any reason.
pub struct FalseRefusals;

impl Attack for FalseRefusals {
    fn tamper(&self, scene: &mut Scene, _: &Reply) -> Option<Lie> {
        use Refusal::*;
        let why = scene.pick(&[CatchingUp, Moved, Overloaded, DiskFull, Inapplicable]);
        Some(Lie::Instead(Reply::Refused { request: scene.request, why }))
    }
}

/// Says that a good credential is bad.
pub struct FalseDenials;

impl Attack for FalseDenials {
    fn tamper(&self, scene: &mut Scene, _: &Reply) -> Option<Lie> {
        use Denial::*;
        let denial = scene.pick(&[BadCredential, Expired, Revoked, Violation]);
        Some(Lie::Instead(Reply::Denied(denial)))
    }
}

/// Claims a future epoch, a lost disk, or no knowledge of its peers, or frames them as superseded.
pub struct FalseStandings;

impl Attack for FalseStandings {
    fn tamper(&self, scene: &mut Scene, _: &Reply) -> Option<Lie> {
        let mut standing = scene.standing.filter(|_| scene.can_afford())?.clone();
        let me = scene.map.node_with_key(&scene.props.key.public());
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
        let mut standing = scene.standing.filter(|_| scene.can_afford())?.clone();
        let latest = scene.props.incarnation.as_ref()?;
        let own = standing.incarnations.iter_mut().find(|own| own.body.node == latest.body.node)?;
        *own = latest.clone();
        Some(Lie::Before(Reply::Standing(Arc::new(standing))))
    }

    fn needs(&self) -> Option<Need> {
        Some(Need::Incarnations)
    }
}
