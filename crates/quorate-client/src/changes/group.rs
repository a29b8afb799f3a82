//! Keeps one group's lists coming, and gives them to its tracker.

use std::collections::{BTreeMap, BTreeSet};

use quorate_engine::changes::Tracker;
use quorate_engine::client::Event;
use quorate_engine::listing::{Ending, Listing, Page, Pass};
use quorate_net::Endpoint;
use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::formats::bounds::Horizon;
use quorate_protocol::map::{GroupId, Map, NodeId, SLOTS, SlotSet, slot};
use quorate_protocol::record::Id;
use quorate_protocol::rules::quorum::Faults;
use quorate_protocol::time::{MILLISECOND, Micros};
use quorate_protocol::wire::Reply;

use crate::Client;
use crate::scan::SLACK;

/// How often the members are asked what is new.
const ROUND_INTERVAL: Micros = 100 * MILLISECOND;

pub(super) struct Group {
    pub(super) slots: SlotSet,
    pub(super) tracker: Tracker,
    /// The slots that came from other groups with cursors above the tracker's.
    head_starts: Vec<(SlotSet, Ballot)>,
    listing: Listing,
    /// Each with any page for which the tracker has had no room.
    members: Vec<(NodeId, Option<Reply>)>,
    quorum: usize,
    /// The places of the members that have sent a page.
    heard: BTreeSet<usize>,
    /// The counter of each member's highest ripe horizon, by its place.
    horizons: BTreeMap<usize, Micros>,
    next_round: Micros,
}

impl Group {
    /// Begins at the lowest of the `ballots` of its slots. A group with no slots is not followed.
    pub(super) fn new(
        now: Micros,
        client: &Client,
        (map, group): (&Map, GroupId),
        ballots: &[(SlotSet, Ballot)],
    ) -> Option<Self> {
        let slots = SlotSet::from_fn(|slot| map.layout.slots[slot] == group);
        let own = || (0..SLOTS).filter(|slot| slots.contains(*slot));
        let ballot = |slot| ballots.iter().find(|it| it.0.contains(slot)).map(|it| it.1);
        let cursor = own().map(ballot).min()?.unwrap_or_default();
        let pass = Pass {
            credential: client.access().credential.clone(),
            first: own().next()?,
            wanted: slots.clone(),
            slack: SLACK,
            timeout: client.timeout_micros(),
        };
        let higher = BTreeSet::from_iter(own().filter_map(ballot).filter(|it| *it > cursor));
        let with = |it| SlotSet::from_fn(|slot| slots.contains(slot) && ballot(slot) == Some(it));
        Some(Self {
            head_starts: higher.into_iter().map(|it| (with(it), it)).collect(),
            slots,
            tracker: Tracker::new(Faults(map.faults()), cursor, rand::random()),
            listing: Listing::new(now, map.clone(), pass).with_fingerprints(),
            members: map.layout.members(group).iter().map(|node| (*node, None)).collect(),
            quorum: map.quorum(),
            heard: BTreeSet::new(),
            horizons: BTreeMap::new(),
            next_round: now + ROUND_INTERVAL,
        })
    }

    /// Its slots' cursors. A slot has the first that names it.
    pub(super) fn ballots(&self) -> impl Iterator<Item = (SlotSet, Ballot)> {
        self.head_starts.iter().cloned().chain([(self.slots.clone(), self.tracker.cursor())])
    }

    pub(super) fn members(&self) -> impl Iterator<Item = NodeId> {
        self.listing.members()
    }

    pub(super) fn last_recovery(&self) -> Option<Era> {
        self.listing.last_recovery()
    }

    /// Whether members have vouched for its cursor, and a quorum has shown its last recovery.
    pub(super) fn has_a_cursor(&self) -> bool {
        self.tracker.is_vouched_for() && self.heard.len() >= self.quorum
    }

    /// The counter below which an honest member may have dropped keys.
    pub(super) fn ripe_horizon(&self, faults: Faults) -> Option<Micros> {
        faults.reached_by_honest(self.horizons.clone())
    }

    /// Gives its tracker those of the suspects that are its own.
    pub(super) fn suspect(&mut self, ids: &[Id]) {
        let own = ids.iter().filter(|id| self.slots.contains(slot(id)));
        own.for_each(|id| self.tracker.suspect(*id));
    }

    pub(super) fn hear(&mut self, now: Micros, event: Event) {
        match event {
            Event::Reply(node, page @ Reply::Listed { .. }) => {
                if let Some(member) = self.members.iter_mut().find(|it| it.0 == node) {
                    member.1 = Some(page);
                }
            }
            event => _ = self.listing.handle_page(now, event),
        }
    }

    pub(super) fn receiving(&mut self, now: Micros, node: NodeId) {
        self.listing.receiving(now, node);
    }

    /// Takes in pages and asks for more. It gives only an ending that is a newer map or a failure.
    pub(super) fn poll(&mut self, now: Micros, endpoint: &mut Endpoint) -> Option<Ending> {
        for (place, (node, page)) in self.members.iter_mut().enumerate() {
            let page = page.take_if(|_| self.tracker.has_room(place));
            let page = page.and_then(|it| self.listing.handle_page(now, Event::Reply(*node, it)));
            let Some(Page { ids, fingerprints, ended_under, .. }) = page else { continue };
            self.heard.insert(place);
            ids.into_iter()
                .zip(fingerprints)
                .for_each(|(id, it)| self.tracker.listed(place, id, it));
            let sets = || ended_under.iter().flat_map(|sets| sets.iter());
            if let Some(watermark) = sets().map(|it| it.1.watermark).min() {
                let is_past = |(slots, horizon): &(&SlotSet, Horizon)| {
                    let ahead = || self.head_starts.iter().filter(|it| it.1 >= horizon.ballot);
                    let mut own =
                        (0..SLOTS).filter(|it| slots.contains(*it) && self.slots.contains(*it));
                    own.all(|slot| ahead().any(|it| it.0.contains(slot)))
                };
                let horizons = sets().map(|(slots, it)| (slots, it.ripe_horizon()));
                let dropped = horizons.filter(|it| !is_past(it)).map(|it| it.1);
                let dropped = dropped.fold(Horizon::default(), Horizon::join);
                self.tracker.reached(place, watermark, dropped);
                let highest = sets().map(|it| it.1.ripe_horizon().ballot.counter).max();
                self.horizons.extend(highest.map(|it| (place, it)));
            }
        }
        let mut requests = Vec::new();
        let ending = self.listing.poll(now, &mut requests);
        requests.into_iter().for_each(|(node, request)| endpoint.send(node, &request));
        let has_failed = matches!(ending, Some(Ending::Failed(_)));
        let is_quorate = self.listing.finished().count_ones() as usize >= self.quorum;
        if has_failed || (is_quorate || ending.is_some()) && self.next_round <= now {
            self.listing.go_on(now);
            self.next_round = now + ROUND_INTERVAL;
        }
        // A slow consumer is no failure of the members.
        let free = self.members.iter().filter(|it| it.1.is_none()).count();
        ending.filter(|it| matches!(it, Ending::Moved(_)) || has_failed && free >= self.quorum)
    }

    pub(super) fn review(&mut self, now: Micros) {
        for place in self.tracker.review() {
            self.listing.begin_again(now, self.members[place].0);
        }
        self.head_starts.retain(|it| it.1 > self.tracker.cursor());
        self.listing.leave_out_below(self.tracker.cursor());
    }
}
