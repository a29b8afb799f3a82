//! Floods the first group with new incarnations.

use std::collections::BTreeSet;
use std::sync::Arc;

use quorate_member::{Event, Output, SessionId};
use quorate_protocol::crypto::Signed;
use quorate_protocol::fact::Fact;
use quorate_protocol::formats::messages::Tell;
use quorate_protocol::incarnation::Incarnation;
use quorate_protocol::map::NodeId;
use quorate_protocol::time::{MILLISECOND, Micros};
use quorate_protocol::wire::{Reply, Request, RequestId};

use crate::{Fault, Scene, lied};

const OWN_REQUEST: RequestId = 0x11A2_11A2_11A2;
/// It makes up incarnations from this number on.
const FIRST_NUMBER: u32 = 1000;
/// This gives 19 fences a second, which is within a peer's allowance.
const PERIOD: Micros = 52 * MILLISECOND;

/// Answers no read, and fences each server of the first group once a period, at its own place among
/// the liars. The liar of that group also tells its peers of new incarnations in between.
#[derive(Default)]
pub struct Fences {
    place: u64,
    liars: u64,
    made_up: u32,
    /// The sessions of callers that are servers.
    followers: BTreeSet<SessionId>,
    dialled: BTreeSet<NodeId>,
    /// Those that it has dialled, although its replica has not.
    strangers: BTreeSet<NodeId>,
    connected: BTreeSet<NodeId>,
    last_step: Option<u64>,
    due: Option<Micros>,
}

impl Fences {
    pub fn new(place: u64, liars: u64) -> Self {
        Self { place, liars, ..Self::default() }
    }

    fn step(&mut self, scene: &mut Scene, place: u64, targets: &[NodeId]) {
        let (node, map) = (scene.node(), scene.replica.map());
        let body = Incarnation { node, number: FIRST_NUMBER + self.made_up, nonce: 1 };
        let incarnation = Signed::new(&map.cluster, scene.key, body);
        self.made_up += 1;
        if place == 2 * self.place + 1 {
            let fence = Request::Fence { request: OWN_REQUEST, incarnation };
            for &peer in self.connected.iter().filter(|peer| targets.contains(peer)) {
                scene.outputs.push(Output::Send(peer, fence.clone()));
                lied();
            }
        } else if targets.contains(&node) && place.is_multiple_of(4) {
            let news = Request::Learn(Fact::Incarnation(incarnation));
            let mates = self.connected.difference(&self.strangers);
            scene.outputs.extend(mates.map(|&peer| Output::Send(peer, news.clone())));
        } else if targets.contains(&node) && place % 4 == 2 {
            let mut standing = scene.replica.standing();
            standing.incarnations = vec![incarnation];
            let news = Reply::Standing(Arc::new(standing));
            let tell = |&session| Output::Reply(session, news.clone());
            scene.outputs.extend(self.followers.iter().map(tell));
        }
    }
}

fn is_made_up(fact: &Fact) -> bool {
    matches!(fact, Fact::Incarnation(it) if it.body.number >= FIRST_NUMBER)
}

impl Fault for Fences {
    fn admit(&mut self, scene: &mut Scene, event: &mut Event) -> bool {
        match event {
            Event::Opened(session, key) if scene.replica.map().node_with_key(key).is_some() => {
                self.followers.insert(*session);
            }
            Event::Closed(session) => _ = self.followers.remove(session),
            Event::PeerConnected(peer) => {
                self.connected.insert(*peer);
                if self.strangers.contains(peer) {
                    let hello = Request::Hello { credential: None, epoch: u64::MAX };
                    scene.outputs.push(Output::Send(*peer, hello));
                    return false;
                }
            }
            Event::PeerDisconnected(peer) => _ = self.connected.remove(peer),
            Event::PeerReply(_, reply) if reply.request() == Some(OWN_REQUEST) => return false,
            // Its replica must not hear of the incarnations that were signed in its name.
            Event::PeerReply(_, Reply::Standing(standing)) => {
                Arc::make_mut(standing).incarnations.retain(|it| it.body.number < FIRST_NUMBER);
            }
            Event::PeerReply(_, Reply::Facts { facts, .. }) => facts.retain(|it| !is_made_up(it)),
            Event::Request(_, Request::Learn(fact)) => return !is_made_up(fact),
            _ => {}
        }
        true
    }

    fn tamper(&mut self, scene: &mut Scene) {
        for output in scene.outputs.iter() {
            if let Output::Connect(peer, _) = output {
                self.dialled.insert(*peer);
            }
        }
        if !scene.has_begun {
            return;
        }
        scene.outputs.retain(|output| {
            !matches!(
                output,
                Output::Reply(_, Reply::Found { .. } | Reply::Tell { tell: Tell::Shown(..), .. })
            )
        });
        let (node, map) = (scene.node(), scene.replica.map());
        let targets = map.layout.members(0);
        for &peer in targets {
            if peer != node && !self.dialled.contains(&peer) && self.strangers.insert(peer) {
                scene.outputs.push(Output::Connect(peer, map.nodes[&peer].clone()));
            }
        }
        self.due = Some(scene.now.steady + MILLISECOND);
        let length = PERIOD / (2 * self.liars);
        let step = scene.now.wall / length;
        if self.last_step.replace(step) != Some(step) {
            self.step(scene, step % (PERIOD / length), targets);
        }
    }

    fn next_wake(&self) -> Option<Micros> {
        self.due
    }
}
