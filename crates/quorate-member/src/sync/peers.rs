//! Which peers a replica keeps sessions to, and what it has heard from each apart from its passes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use super::merge::Merge;
use super::overrides::Overrides;
use super::report::Report;
use crate::pass::ration::Rations;
use crate::{Output, Replica, SessionId};
use quorate_protocol::allowance::Allowance;
use quorate_protocol::fact::Topic;
use quorate_protocol::incarnation::{Condition, Standing};
use quorate_protocol::map::{Node, NodeId};
use quorate_protocol::offence::Offence;
use quorate_protocol::storage::Storage;
use quorate_protocol::time::{Micros, SECOND};
use quorate_protocol::wire::{Cursor, RequestId};

/// How long a peer that has lied is asked for no facts.
pub(super) const PENALTY: Micros = SECOND;

/// One listing of a peer's facts.
#[derive(Clone, Copy)]
pub(super) struct Listing {
    /// When it began, by [`Peers::tick`].
    pub(super) began: u64,
    /// The peer's condition then.
    pub(super) condition: Condition,
    /// Whether its disk counted as a copy then.
    pub(super) is_of_copy: bool,
    /// The last topic that it has taken in.
    pub(super) after: Option<Topic>,
    /// What the peer's first page gave as its latest.
    pub(super) covers: Option<Cursor>,
}

pub(super) struct Follower {
    pub(super) peer: NodeId,
    pub(super) node: Node,
    pub(super) connected: bool,
    pub(super) standing: Option<Arc<Standing>>,
    pub(super) allowance: Allowance,
    /// A standing that came past the allowance. Nothing is asked until it is taken in.
    pub(super) postponed: Option<Arc<Standing>>,
    /// The peer's incarnation number, in which `fenced` and `listed` hold.
    pub(super) incarnation: u32,
    /// When it recorded this replica's incarnation, by [`Peers::tick`].
    pub(super) fenced: Option<u64>,
    pub(super) listing: Option<Listing>,
    /// The last listing that reached its end, in this epoch and incarnation.
    pub(super) listed: Option<Listing>,
    /// The request in flight, which is a fence unless it is listing, and when it was sent.
    pub(super) asked: Option<(RequestId, Micros)>,
    /// Since when it has owed passes a reply, in any session.
    pub(super) owes_since: Option<Micros>,
    /// When part of a long reply last came.
    pub(super) receiving_at: Micros,
    /// The requests that it has given up since the last late answer are among these.
    pub(super) given_up: Range<RequestId>,
    /// How often one was answered after all, in this session. Each time doubles its patience.
    pub(super) late_answers: u32,
    /// Since when the session has had no standing that lets the replica ask anything.
    pub(super) useless_since: Option<Micros>,
    /// How many sessions in a row it has ended for that. Each doubles its patience with the next.
    pub(super) useless_sessions: u32,
    pub(super) wake: Micros,
    not_before: Micros,
    /// When its passes may follow it again, after a refusal.
    pub(super) resumes_at: Option<Micros>,
    /// The facts that earlier listings have covered.
    pub(super) since: Option<Cursor>,
    /// Until when it relies on the peer to say that there are more.
    pub(super) quiet_until: Micros,
    /// Whether it has ever listed all of the peer's facts while the peer voted.
    pub(super) has_listed_voter: bool,
    /// Set if there was no room for one of those facts: how often the replica had retried by then.
    pub(super) skipped: Option<u64>,
    pub(super) lies: u64,
    pub(super) last_offence: Option<Offence>,
}

impl Follower {
    fn new(peer: NodeId, node: Node) -> Self {
        Self {
            peer,
            node,
            connected: false,
            standing: None,
            allowance: Allowance::default(),
            postponed: None,
            incarnation: 0,
            fenced: None,
            listing: None,
            listed: None,
            asked: None,
            owes_since: None,
            receiving_at: 0,
            given_up: 0..0,
            late_answers: 0,
            useless_since: None,
            useless_sessions: 0,
            wake: Micros::MAX,
            not_before: 0,
            resumes_at: None,
            since: None,
            quiet_until: 0,
            has_listed_voter: false,
            skipped: None,
            lies: 0,
            last_offence: None,
        }
    }

    /// Drops the request and the listing in hand, and goes on at `wake`.
    pub(super) fn abandon(&mut self, wake: Micros) {
        (self.listing, self.asked, self.wake) = (None, None, wake.max(self.not_before));
        self.quiet_until = 0;
    }

    pub(super) fn disconnect(&mut self) {
        (self.connected, self.standing, self.postponed) = (false, None, None);
        self.abandon(Micros::MAX);
    }

    fn accuse(&mut self, offence: Offence) {
        (self.lies, self.last_offence) = (self.lies + 1, Some(offence));
    }

    /// Rests, after something that no honest peer would send.
    pub(super) fn lied(&mut self, now: Micros, offence: Offence) {
        self.accuse(offence);
        self.not_before = now + PENALTY;
        self.abandon(0);
    }

    pub(super) fn next_wake(&self) -> Micros {
        self.wake.min(self.resumes_at.unwrap_or(Micros::MAX))
    }
}

pub(crate) struct Peers {
    /// A follower is taken out while it acts.
    pub(super) each: BTreeMap<NodeId, Option<Follower>>,
    /// The other members of its own group, in any layout.
    mates: BTreeSet<NodeId>,
    /// The member of the next group to which it offers its map.
    pub(super) neighbour: Option<NodeId>,
    /// When each peer may next fence.
    pub(super) fence_allowed: BTreeMap<NodeId, Micros>,
    /// What each may take of its facts. Revocations must not wait behind repair, so these are not the passes' rations.
    pub(super) fact_rations: Rations,
    /// The followers to tell of its next fact, each with its session and the latest that it has been shown.
    pub(super) listeners: BTreeMap<NodeId, (SessionId, Cursor)>,
    clock: u64,
    /// When the replica started.
    pub(super) started: Micros,
    /// Whether it has heard of the [revocations](super::revocations) from before it started.
    pub(super) is_informed: bool,
    /// Its own incarnations below this number that its disk does not know were erased by a restore. Each new one
    /// is above it.
    pub(crate) erased_below: u32,
    pub(super) merge: Merge,
    /// The nonce of the provisional incarnation that it has taken after its first merge of a lost disk.
    pub(super) leapt_to: Option<u64>,
    pub(super) overrides: Overrides,
    pub(super) report: Report,
    /// When to look again how far its merges and its repair have got.
    pub(super) review_at: Micros,
}

impl Peers {
    pub(crate) fn new(now: Micros, ticket: u64, least_ration: u64) -> Self {
        Self {
            each: BTreeMap::new(),
            mates: BTreeSet::new(),
            neighbour: None,
            fence_allowed: BTreeMap::new(),
            fact_rations: Rations::new(least_ration),
            listeners: BTreeMap::new(),
            clock: 0,
            started: now,
            is_informed: false,
            erased_below: 0,
            merge: Merge::default(),
            leapt_to: None,
            overrides: Overrides::new(ticket),
            report: Report::default(),
            review_at: now,
        }
    }

    /// Numbers requests, and orders fences and listings.
    pub(super) fn tick(&mut self) -> u64 {
        self.clock += 1;
        self.clock
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &Follower> {
        self.each.values().flatten()
    }

    pub(super) fn get(&self, peer: NodeId) -> Option<&Follower> {
        self.each.get(&peer)?.as_ref()
    }

    pub(super) fn standing(&self, peer: NodeId) -> Option<&Standing> {
        self.get(peer)?.standing.as_deref()
    }

    pub(super) fn mates(&self) -> impl Iterator<Item = NodeId> {
        self.mates.iter().copied()
    }

    pub(super) fn is_mate(&self, peer: NodeId) -> bool {
        self.mates.contains(&peer)
    }

    pub(super) fn accuse(&mut self, peer: NodeId, offence: Offence) {
        if let Some(Some(follower)) = self.each.get_mut(&peer) {
            follower.accuse(offence);
        }
    }

    /// Begins to merge in a new epoch or incarnation. No fence or listing so far counts toward it.
    pub(super) fn restart(&mut self) {
        self.merge = Merge::default();
        for follower in self.each.values_mut().flatten() {
            (follower.fenced, follower.listed, follower.resumes_at) = (None, None, None);
            follower.abandon(0);
        }
    }

    pub(super) fn next_wake(&self) -> Micros {
        self.iter().map(Follower::next_wake).fold(self.review_at, Micros::min)
    }
}

impl<S: Storage> Replica<S> {
    /// Whether the peer speaks in the latest incarnation of it that is known.
    pub(super) fn is_current(&self, follower: &Follower) -> bool {
        self.incarnation_of(follower.peer).is_some_and(|it| it.body.number == follower.incarnation)
    }

    /// Follows its own group, the groups that it takes slots from, and those that leftovers concern.
    pub(super) fn choose_peers(&mut self) {
        let (map, Some(me)) = (self.state.map.clone(), self.state.me) else { return };
        self.peers.mates = map.mates(me).filter(|&peer| peer != me).collect();
        let mut wanted = self.peers.mates.clone();
        wanted.extend(self.sets.outside().flat_map(|set| set.duty.members()));
        wanted.extend(self.leftover_peers().filter(|&peer| peer != me));

        for (peer, _) in self.peers.each.extract_if(.., |peer, _| !wanted.contains(peer)) {
            self.sessions.outputs.push(Output::Disconnect(peer));
        }
        for (&peer, node) in map.nodes.iter().filter(|(peer, _)| wanted.contains(peer)) {
            let place = self.peers.each.entry(peer).or_default();
            if place.as_ref().is_none_or(|follower| !follower.node.is_reached_like(node)) {
                *place = Some(Follower::new(peer, node.clone()));
                self.sessions.outputs.push(Output::Connect(peer, node.clone()));
            }
            self.with_follower(peer, |_, _| ());
        }
    }
}
