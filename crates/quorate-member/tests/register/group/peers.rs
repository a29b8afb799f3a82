//! The sessions on which members follow each other, and the faults that end them.

use std::collections::BTreeMap;

use quorate_member::pass::Output;
use quorate_protocol::crypto::encode;
use quorate_protocol::formats::pass::{Reply, Request};
use quorate_protocol::incarnation::Condition;
use quorate_protocol::map::NodeId;
use quorate_protocol::time::MILLISECOND;
use rand::RngExt;

use super::{Disk, Event, Group, Link, is_traced};

#[derive(Clone, Debug)]
pub enum Message {
    Connect,
    Request(Request),
    Reply(Reply),
}

/// A message on the session from a follower to its peer.
#[derive(Clone, Debug)]
pub struct Packet {
    pub follower: usize,
    pub peer: usize,
    resets: u64,
    /// Those on its sender's disk, which come ahead of it.
    incarnations: BTreeMap<NodeId, u32>,
    pub message: Message,
}

/// Sees every packet, and says which are held until a test lets them go.
pub type Trap = Box<dyn FnMut(&mut Packet) -> bool>;

fn id(node: usize) -> NodeId {
    NodeId(node as u32)
}

impl Group {
    /// Ends a follower's session. It connects again a little later.
    pub fn reset_peer(&mut self, follower: usize, peer: usize) {
        let link = self.peer_links.entry((follower, peer)).or_default();
        *link = Link { resets: link.resets + 1, ..Link::default() };
        self.member_mut(follower).passes.disconnected(id(peer));
        if let Some(peer) = self.members.iter_mut().find(|it| it.node == peer) {
            peer.passes.follower_left(id(follower));
        }
        self.send(follower, peer, Message::Connect);
    }

    /// Ends all of a member's sessions.
    pub fn reset_all(&mut self, node: usize) {
        (0..self.clients.len()).for_each(|client| self.reset(client, node));
        let honest = Vec::from_iter(self.members.iter().map(|member| member.node));
        let liars = Vec::from_iter(self.liars.iter().map(|liar| liar.node));
        for &other in honest.iter().chain(&liars).filter(|other| **other != node) {
            if honest.contains(&node) {
                self.reset_peer(node, other);
            }
            if honest.contains(&other) {
                self.reset_peer(other, node);
            }
        }
    }

    pub fn cut_off(&mut self, node: usize) {
        self.cut_off.insert(node);
        self.reset_all(node);
    }

    pub fn heal(&mut self) {
        std::mem::take(&mut self.cut_off).into_iter().for_each(|node| self.reset_all(node));
    }

    /// Cuts a member's power. It votes at once afterwards, unless it was merging.
    pub fn restart(&mut self, node: usize, keeps_commit: bool) {
        self.member_mut(node).cut_power(keeps_commit);
        self.start(node, self.member(node).merge);
    }

    /// The member starts a merge, on its own disk or on another.
    pub fn reboot(&mut self, node: usize, condition: Condition, disk: Option<Disk>) {
        let keeps_commit = self.rng.random();
        let member = self.member_mut(node);
        member.cut_power(keeps_commit);
        let is_lost = member.merge == Some(Condition::Lost) && disk.is_none();
        member.disk = disk.unwrap_or_else(|| std::mem::take(&mut member.disk));
        self.start(node, Some(if is_lost { Condition::Lost } else { condition }));
    }

    pub fn lose_disk(&mut self, node: usize) {
        self.reboot(node, Condition::Lost, Some(self.blank.clone()));
    }

    pub fn next_incarnation(&mut self) -> u32 {
        self.last_incarnation += 1;
        self.last_incarnation
    }

    pub fn start(&mut self, node: usize, merge: Option<Condition>) {
        let (now, orders) = (self.now, self.orders);
        let merge = merge.map(|condition| (condition, self.next_incarnation()));
        self.member_mut(node).start(now, orders, merge);
        self.reset_all(node);
        self.poll_member(node);
    }

    /// Lets go of the packets that the trap has held, and removes it.
    pub fn release(&mut self) {
        self.trap = None;
        let behind = std::mem::take(&mut self.behind).into_values().flatten();
        std::mem::take(&mut self.held).into_iter().chain(behind).for_each(|it| self.deliver(it));
    }

    fn send(&mut self, follower: usize, peer: usize, message: Message) {
        let sender = if matches!(message, Message::Reply(_)) { peer } else { follower };
        let honest = self.members.iter().find(|member| member.node == sender);
        let incarnations =
            honest.map(|member| member.disk.incarnations.clone()).unwrap_or_default();
        if let Some(bytes) = self.peer_bytes.get_mut(&follower) {
            *bytes += match &message {
                Message::Connect => 0,
                Message::Request(request) => encode(request).len(),
                Message::Reply(reply) => encode(reply).len(),
            };
        }
        let (due, link) = (self.delay(), self.peer_links.get_mut(&(follower, peer)).unwrap());
        let last = if sender == peer { &mut link.last_reply } else { &mut link.last_request };
        *last = due.max(*last);
        let (due, resets) = (*last, link.resets);
        self.at(
            due,
            Event::Peer(Box::new(Packet { follower, peer, resets, incarnations, message })),
        );
    }

    pub(super) fn deliver(&mut self, mut packet: Packet) {
        let (follower, peer) = (packet.follower, packet.peer);
        let is_cut = self.cut_off.contains(&follower) || self.cut_off.contains(&peer);
        if is_cut || packet.resets != self.peer_links[&(follower, peer)].resets {
            return;
        }
        if let Some(behind) = self.behind.get_mut(&(follower, peer, packet.resets)) {
            return behind.push(packet);
        }
        if self.trap.as_mut().is_some_and(|trap| trap(&mut packet)) {
            self.behind.insert((follower, peer, packet.resets), Vec::new());
            return self.held.push(packet);
        }
        if is_traced() {
            println!("{} {follower} follows {peer}: {:?}", self.now, packet.message);
        }
        let liar = self.liars.iter_mut().find(|liar| liar.node == peer);
        let receiver = if matches!(packet.message, Message::Request(_)) { peer } else { follower };
        match (packet.message, liar) {
            (Message::Connect, _) => self.member_mut(follower).passes.connected(id(peer)),
            (Message::Request(request), Some(liar)) => {
                let asker = self.members.iter().find(|member| member.node == follower).unwrap();
                let reply = liar.peer.answer(asker, request, &self.members, &self.signed, self.now);
                return reply
                    .into_iter()
                    .for_each(|it| self.send(follower, peer, Message::Reply(it)));
            }
            (Message::Request(request), None) => {
                self.member_mut(peer).learn(&packet.incarnations);
                self.member_mut(peer).passes.request(id(follower), request);
            }
            (Message::Reply(reply), _) => {
                self.member_mut(follower).learn(&packet.incarnations);
                self.member_mut(follower).passes.reply(id(peer), reply);
            }
        }
        self.poll_member(receiver);
    }

    pub(super) fn carry_out(&mut self, node: usize, output: Output) {
        match output {
            Output::Ask(peer, request) => {
                self.send(node, peer.0 as usize, Message::Request(request))
            }
            Output::Answer(follower, reply) => {
                self.send(follower.0 as usize, node, Message::Reply(reply))
            }
            Output::Check(check) => {
                let due = self.now + self.rng.random_range(0..MILLISECOND);
                self.at(due, Event::Checked(node, self.member(node).starts, check.run()));
            }
            Output::Offer(key) => self.offer(node, key),
            Output::TellCeiling(..) => {}
            Output::WantClock(namespace) => self.ask_clock(node, namespace),
            Output::Offence(peer, offence) => {
                assert!(
                    self.liars.iter().any(|it| id(it.node) == peer),
                    "{peer} is honest: {offence}"
                );
                self.offences.push(offence);
            }
            Output::Notice(..) => unreachable!("the member has acted on it"),
        }
    }
}
