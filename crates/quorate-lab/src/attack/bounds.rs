//! Lies about the ballots that a replica keeps for a whole namespace, to clients and to peers.

use quorate_protocol::crypto::Signed;
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::formats::bounds::{Bounds, Horizon};
use quorate_protocol::formats::horizon::{Endorsement, HorizonCertificate, Scope};
use quorate_protocol::formats::unsettled::Unsettled;
use quorate_protocol::wire::Reply;

use super::catalog::{Attack, Lie};
use super::scene::Scene;

/// A client's bounds apply to all later answers, so false ones precede an answer from time to time.
fn rewrite_bounds(
    scene: &mut Scene,
    honest: &Reply,
    rewrite: fn(&mut Scene, Bounds) -> Bounds,
) -> Option<Lie> {
    if let Reply::Pass { request, message } = honest {
        let mut message = message.clone();
        for report in &mut message.reports {
            report.stance.bounds = rewrite(scene, report.stance.bounds);
        }
        return Some(Lie::instead(Reply::Pass { request: *request, message }));
    }
    let all = scene.session.bounds.clone().filter(|_| scene.can_afford())?;
    let lie =
        Reply::Bounds(all.iter().map(|(slots, it)| (slots.clone(), rewrite(scene, *it))).collect());
    Some(Lie::Before(lie))
}

/// Claims no watermark, or one that it has not reached, and endorses its ceiling or more, with the latest clock.
pub struct FalseWatermarks;

impl Attack for FalseWatermarks {
    fn tamper(&self, scene: &mut Scene, honest: &Reply) -> Option<Lie> {
        let ballot = scene.pick(&[|_: &Bounds| Ballot::MAX, |bounds: &Bounds| bounds.ceiling]);
        let endorsed = endorse(scene, honest, ballot);
        rewrite_bounds(scene, endorsed.as_ref().unwrap_or(honest), |scene, bounds| {
            let watermark = scene.pick(&[Ballot::ZERO, bounds.ceiling, Ballot::MAX, Ballot::MAX]);
            Bounds { watermark, minimum: bounds.minimum.max(watermark), ..bounds }
        })
    }
}

/// Shows its own endorsement of its ceiling as a horizon's whole certificate.
pub struct ForgedHorizons;

impl Attack for ForgedHorizons {
    fn tamper(&self, scene: &mut Scene, honest: &Reply) -> Option<Lie> {
        let (mut lie, me) = (endorse(scene, honest, |bounds| bounds.ceiling)?, scene.node()?);
        let Reply::Pass { message, .. } = &mut lie else { return None };
        let (layout, group) = (&scene.map.layout, scene.map.layout.group_with(me)?);
        let members = layout.members(group);
        let scope = Scope::of(scene.map, layout, group, layout.slots_of(me));
        let place = members.iter().position(|it| *it == me)? as u16;
        for evidence in message.reports.iter_mut().map(|it| &mut it.evidence) {
            let own = (place, evidence.endorsement.clone()?);
            let (scope, endorsements) = (scope.clone(), vec![own; members.len()]);
            evidence.certificates.0 = vec![HorizonCertificate { scope, endorsements }];
        }
        (!message.reports.is_empty()).then_some(Lie::instead(lie))
    }
}

fn endorse(scene: &Scene, honest: &Reply, ballot: fn(&Bounds) -> Ballot) -> Option<Reply> {
    let Reply::Pass { request, message } = honest else { return None };
    let (map, me, mut message) = (scene.map, scene.node()?, message.clone());
    let members = map.layout.members(map.layout.group_with(me)?);
    let keys = members.iter().map(|node| (*node, map.nodes[node].key)).collect();
    let scope = Scope { members: keys, slots: map.layout.slots_of(me) }.digest();
    for report in &mut message.reports {
        let (namespace, incarnations) = (report.namespace, scene.standing()?.numbers(members));
        let body = Endorsement {
            scope,
            namespace,
            watermark: ballot(&report.stance.bounds),
            ripe: ballot(&report.stance.bounds),
            clock: u64::MAX,
            incarnations,
        };
        report.evidence.endorsement = Some(Signed::new(&map.cluster, &scene.props.key, body));
    }
    Some(Reply::Pass { request: *request, message })
}

/// Draws its ceiling, minimum ballot, watermark, endorsement and horizon at random.
pub struct FalseBounds;

impl Attack for FalseBounds {
    fn tamper(&self, scene: &mut Scene, honest: &Reply) -> Option<Lie> {
        rewrite_bounds(scene, honest, |scene, bounds| {
            let now = Ballot::at(bounds.ceiling.era, scene.now.wall);
            let options = [Ballot::ZERO, bounds.minimum, now, bounds.ceiling, Ballot::MAX];
            let [ceiling, minimum, watermark, endorsed, ballot] =
                [(); 5].map(|()| scene.pick(&options));
            let horizon = Horizon { ballot, clock: scene.pick(&[0, u64::MAX]) };
            let unsettled = Unsettled { since: horizon.clock, revoked_under: endorsed };
            Bounds { ceiling, minimum, watermark, endorsed, horizon, ripe: ballot, unsettled }
        })
    }
}
