//! Passes the ceilings of busy groups on to idle ones.
//!
//! A group's watermark, and so its cursor, stops at its last ceiling. If its slots then joined a busy group's, that
//! group's horizon would make the cursor too old.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use quorate_engine::client::Event;
use quorate_net::Endpoint;
use quorate_protocol::credential::{Credential, Holder};
use quorate_protocol::crypto::Signed;
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::formats::bounds::Ceiling;
use quorate_protocol::map::{Map, NodeId};
use quorate_protocol::record::Namespace;
use quorate_protocol::rules::quorum::Faults;
use quorate_protocol::time::{Micros, Now, SECOND};
use quorate_protocol::verifier::Verifier;
use quorate_protocol::wire::{Reply, Request};

use super::group::Group;

/// How far a server's ceiling may lag, until the highest is that old.
const LAG: Micros = 5 * SECOND;
/// How far a group's cursor may lag when the stream has caught up, unless half of the grace is less.
const CURSOR_LAG: Micros = 3600 * SECOND;
/// How long the stream waits for that. A watermark follows a ceiling in about half of this.
const PATIENCE: Micros = 30 * SECOND;

pub(super) struct Ceilings {
    map: Map,
    namespace: Namespace,
    verifier: Verifier,
    /// The latest that each server has shown. None has been checked.
    shown: BTreeMap<NodeId, Signed<Ceiling>>,
    /// The servers that have answered in their present sessions, and those that have sent a forged credential.
    open: BTreeSet<NodeId>,
    forgers: BTreeSet<NodeId>,
    next_round: Micros,
    awaited_since: Option<Micros>,
}

impl Ceilings {
    pub(super) fn new(map: &Map, namespace: Namespace) -> Self {
        let verifier = Verifier::new(map.cluster, rand::random());
        let (shown, open, forgers, next_round, awaited_since) = Default::default();
        Self {
            map: map.clone(),
            namespace,
            verifier,
            shown,
            open,
            forgers,
            next_round,
            awaited_since,
        }
    }

    pub(super) fn hear(&mut self, event: &Event) {
        match event {
            Event::Connected(node) | Event::Disconnected(node, _) => _ = self.open.remove(node),
            Event::Reply(node, Reply::Listed { .. }) => _ = self.open.insert(*node),
            Event::Reply(node, Reply::Ceiling(it)) => _ = self.shown.insert(*node, (**it).clone()),
            Event::Reply(node, Reply::Writer(credential)) if !self.forgers.contains(node) => {
                self.forgers.extend((!self.verifier.learn_writer(credential)).then_some(*node));
            }
            Event::Reply(..) => {}
        }
    }

    /// The highest valid one that an honest server has reached.
    fn highest(&self, wall: Micros) -> Option<(Credential, Signed<Ceiling>)> {
        let mut shown = Vec::from_iter(self.shown.values());
        shown.sort_by_key(|it| Reverse(it.body.ballot()));
        shown.into_iter().skip(self.map.faults()).find_map(|signed| {
            let Ceiling { namespace, signer: key, clock, .. } = signed.body;
            let credential = self.verifier.writer(&Holder { namespace, key })?;
            (namespace == self.namespace && clock <= wall && signed.is_by(&self.map.cluster, &key))
                .then(|| (credential.clone(), signed.clone()))
        })
    }

    /// Whether a stream that may end once it has caught up should first let an idle group's cursor follow.
    pub(super) fn are_awaited(&mut self, now: Now, groups: &[Group]) -> bool {
        let Some((_, highest)) = self.highest(now.wall) else { return false };
        let cursors = || groups.iter().map(|it| it.tracker.cursor().counter);
        let lead = cursors().fold(0, Micros::max).min(highest.body.counter);
        let horizons = groups.iter().filter_map(|it| it.ripe_horizon(Faults(self.map.faults())));
        let grace = lead.saturating_sub(horizons.fold(0, Micros::max));
        let least = lead.saturating_sub(CURSOR_LAG.min(grace / 2));
        cursors().any(|it| it < least)
            && now.steady < *self.awaited_since.get_or_insert(now.steady) + PATIENCE
    }

    /// Does so once a second, and at once if the stream `may_end`.
    pub(super) fn pass_on(&mut self, now: Now, endpoint: &mut Endpoint, may_end: bool) {
        if now.steady < self.next_round && !may_end || self.map.layout.groups.len() == 1 {
            return;
        }
        self.next_round = now.steady + SECOND;
        let Some(highest) = self.highest(now.wall) else { return };
        let Ceiling { era, counter, .. } = highest.1.body;
        let least = Ballot::at(era, counter.min(counter.max(now.wall).saturating_sub(LAG)));
        let request = Request::Relay(highest.into());
        for node in &self.open {
            if self.shown.get(node).is_none_or(|it| it.body.ballot() < least) {
                endpoint.send(*node, &request);
            }
        }
        endpoint.flush();
    }
}
