//! A client's sessions, and which replicas' answers count.
//!
//! An answer counts only from a voting replica, in the client's epoch, in the latest incarnation of
//! it that the client has heard of. Whenever that stops being so, the link's `era` changes, and
//! rounds drop what they had from it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::policy::fanout::Fanout;
use super::policy::flow::Delay;
use super::policy::ranking::Ranking;
use super::policy::route::Probe;
use super::policy::score::PeerScore;
use super::{Obstacle, Output, Reputation, Tuning};
use quorate_protocol::allowance::Allowance;
use quorate_protocol::crypto::Signed;
use quorate_protocol::fact::Fact;
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::formats::bounds::{Bounds, Ceiling};
use quorate_protocol::incarnation::{Incarnation, Incarnations, Standing};
use quorate_protocol::map::{Epoch, GroupId, Map, NodeId, Phase, SlotSet, slot};
use quorate_protocol::offence::Offence;
use quorate_protocol::record::Id;
use quorate_protocol::rules::endorse::stated_grace;
use quorate_protocol::rules::quorum::Faults;
use quorate_protocol::time::{MILLISECOND, Micros};
use quorate_protocol::wire::{Refusal, Request, Shortage};

const RANK_EVERY: Micros = 2 * MILLISECOND;

pub(crate) struct Link {
    pub(crate) node: NodeId,
    pub(crate) score: PeerScore,
    /// How long its answers to lookups, its votes and its deferred values take, in this session.
    pub(crate) answers: Delay,
    pub(crate) votes: Delay,
    pub(crate) deferrals: Delay,
    pub(crate) probe: Probe,
    pub(crate) session: Option<Session>,
    /// Why the last session ended or was denied, until another works.
    pub(crate) trouble: Option<Obstacle>,
    /// The incarnation number in which its answers count, if they do.
    incarnation: Option<u32>,
    pub(crate) era: u64,
    /// The incarnation that it last gave as its own.
    life: Option<Incarnation>,
    /// The client's lower ballots are from before that incarnation, and it is sent no write at one of them.
    ///
    /// After a reboot it would refuse the write, which is under its ceiling. But a restore sets the ceiling back
    /// and erases the promises, so the write could replace one that has been saved since.
    pub(crate) first_ballot: Ballot,
    /// The last switch in which the client has passed its minimum ballot.
    pub(crate) passed_in: Epoch,
    /// At least the bytes of its replies that rounds keep. See [`super::policy::retention`].
    pub(crate) retained: usize,
    /// When it last gave a large value that proved true.
    pub(crate) gave_large_at: Option<Micros>,
    /// How long those have taken.
    pub(crate) large_values: Delay,
}

/// A replica's bounds, in each set of slots that it votes on.
#[derive(Clone, Default)]
pub(crate) struct ShownBounds(pub(crate) Arc<[(SlotSet, Bounds)]>);

impl ShownBounds {
    pub(crate) fn of(&self, id: &Id) -> Option<&Bounds> {
        Some(&self.0[self.place_of(id)?].1)
    }

    /// Which of its sets has the key.
    pub(crate) fn place_of(&self, id: &Id) -> Option<usize> {
        self.0.iter().position(|(slots, _)| slots.contains(slot(id)))
    }

    pub(crate) fn lowest_watermark(&self) -> Ballot {
        self.0.iter().map(|(_, bounds)| bounds.watermark).min().unwrap_or_default()
    }
}

/// What has passed in one session.
#[derive(Default)]
pub(crate) struct Session {
    pub(crate) standing: Option<Arc<Standing>>,
    /// The incarnation numbers that its votes sign.
    pub(crate) numbers: Arc<[u32]>,
    pub(crate) bounds: ShownBounds,
    /// The client's own highest ceiling that the session has carried.
    pub(crate) ceiling: Ballot,
    /// The last that the replica has shown, until it is checked.
    pub(crate) shown_ceiling: Option<Box<Signed<Ceiling>>>,
    /// What the replica last said of the namespace's room.
    pub(crate) shortage: Option<Shortage>,
    pub(crate) clock: Option<super::ops::clock::Reading>,
    /// When it last gave a read a value or a record.
    pub(crate) served_at: Option<Micros>,
    pub(crate) allowance: Allowance,
    /// A standing that came past the allowance. No answer counts until it is taken in.
    postponed: Option<Arc<Standing>>,
    offered_epoch: u64,
    offered_incarnation: u32,
}

impl Link {
    fn new(node: NodeId) -> Self {
        Self {
            node,
            score: PeerScore::default(),
            answers: Delay::default(),
            votes: Delay::default(),
            deferrals: Delay::default(),
            probe: Probe::default(),
            session: None,
            trouble: None,
            incarnation: None,
            era: 0,
            life: None,
            first_ballot: Ballot::ZERO,
            passed_in: 0,
            retained: 0,
            gave_large_at: None,
            large_values: Delay::default(),
        }
    }

    pub(crate) fn counts(&self) -> bool {
        self.incarnation.is_some()
    }

    pub(crate) fn standing(&self) -> Option<&Standing> {
        self.session.as_ref()?.standing.as_deref()
    }

    pub(crate) fn obstacle(&self) -> Option<Obstacle> {
        let catching_up = self.standing().filter(|it| !it.is_voting() || it.is_restored);
        self.trouble.clone().or(catching_up.map(|_| Obstacle::Refused(Refusal::CatchingUp)))
    }

    /// Works out whether its answers count, and sends it the map or incarnation that it lacks.
    fn counted_incarnation(
        &mut self,
        map: &Map,
        known: &Incarnations,
        outputs: &mut Vec<Output>,
    ) -> Option<u32> {
        let session = self.session.as_mut()?;
        let standing = session.standing.as_deref()?;
        if standing.epoch < map.epoch() && session.offered_epoch < map.epoch() {
            session.offered_epoch = map.epoch();
            outputs.push(Output::Send(self.node, Request::Map(map.signed().clone())));
        }
        if standing.map != map.digest() || !standing.is_voting() {
            return None;
        }
        let latest = known.get(self.node)?;
        let own = standing.number(self.node);
        if own < latest.body.number && session.offered_incarnation < latest.body.number {
            session.offered_incarnation = latest.body.number;
            outputs
                .push(Output::Send(self.node, Request::Learn(Fact::Incarnation(latest.clone()))));
        }
        // An unproven number in one vote would spoil the whole certificate.
        let proven =
            standing.incarnations.iter().all(|i| i.body.number <= known.number(i.body.node));
        (proven && own == latest.body.number).then_some(own)
    }
}

pub(crate) struct Group {
    /// In the map's order.
    pub(crate) links: Vec<Link>,
    pub(crate) ranking: Ranking,
    pub(crate) fanout: Fanout,
    /// Changes whenever a link's standing or era does.
    pub(crate) serial: u64,
    /// How many seconds its members let a dead key stay, once enough have said.
    pub(crate) grace: Option<u32>,
    ranked: Option<Micros>,
}

/// The groups that have been dialled.
pub(crate) struct Links {
    pub(crate) map: Map,
    /// Where the client runs.
    pub(crate) provider: Option<String>,
    groups: BTreeMap<GroupId, Group>,
    places: BTreeMap<NodeId, (GroupId, usize)>,
    incarnations: Incarnations,
    /// Those that may have a postponed standing.
    postponed: BTreeSet<NodeId>,
    serial: u64,
    /// Whether some group's serial has changed since rounds were last told.
    pub(crate) changed: bool,
    pub(crate) outputs: Vec<Output>,
}

impl Links {
    pub(crate) fn new(map: Map) -> Self {
        Self {
            map,
            provider: None,
            groups: BTreeMap::new(),
            places: BTreeMap::new(),
            incarnations: Incarnations::default(),
            postponed: BTreeSet::new(),
            serial: 0,
            changed: false,
            outputs: Vec::new(),
        }
    }

    fn add_group(&mut self, group: GroupId, mut link_to: impl FnMut(NodeId) -> Option<Link>) {
        let mut links = Vec::new();
        let members = self.map.layouts().find_map(|layout| layout.groups.get(&group));
        for (place, &node) in members.into_iter().flatten().enumerate() {
            self.places.insert(node, (group, place));
            links.push(link_to(node).unwrap_or_else(|| {
                self.outputs.push(Output::Connect(node, self.map.nodes[&node].clone()));
                Link::new(node)
            }));
        }
        let (ranking, fanout) = Default::default();
        self.groups
            .insert(group, Group { links, ranking, fanout, serial: 0, grace: None, ranked: None });
        self.review(group);
    }

    /// A group of the layout in force, which is dialled if need be, with its ranking up to date.
    pub(crate) fn group(&mut self, now: Micros, id: GroupId, tuning: &Tuning) -> &mut Group {
        if !self.groups.contains_key(&id) {
            self.add_group(id, |_| None);
        }
        let group = self.groups.get_mut(&id).expect("just added");
        if group.ranked.is_none_or(|ranked| ranked + RANK_EVERY <= now) {
            group.links.iter_mut().for_each(|link| link.score.age(now));
            group.ranking =
                Ranking::new(now, &group.links, &self.map, tuning, self.provider.as_deref());
            group.ranked = Some(now);
        }
        group
    }

    /// The links to a group that has been dialled.
    pub(crate) fn of(&self, group: GroupId) -> &[Link] {
        self.groups.get(&group).map_or(&[], |group| &group.links)
    }

    /// Learns the incarnations anew from the present standings, since a restore sets their numbers back.
    pub(crate) fn forget_incarnations(&mut self) {
        self.incarnations = Incarnations::default();
        self.connected().into_iter().for_each(|node| self.take_in(node));
        Vec::from_iter(self.groups.keys().copied())
            .into_iter()
            .for_each(|group| self.review(group));
    }

    /// Dials every other group, since its members may know a map in which the dead ones are gone.
    pub(crate) fn explore(&mut self) {
        let groups = self.map.layout.groups.keys().copied();
        for group in Vec::from_iter(groups.filter(|id| !self.groups.contains_key(id))) {
            self.add_group(group, |_| None);
        }
    }

    /// The replicas that it has a session with.
    pub(crate) fn connected(&self) -> Vec<NodeId> {
        let links = self.groups.values().flat_map(|group| &group.links);
        links.filter(|link| link.session.is_some()).map(|link| link.node).collect()
    }

    pub(crate) fn find(&mut self, node: NodeId) -> Option<(GroupId, usize, &mut Link)> {
        let &(group, place) = self.places.get(&node)?;
        Some((group, place, &mut self.groups.get_mut(&group)?.links[place]))
    }

    /// Starts or ends a session. Nothing from the last one counts any longer.
    pub(crate) fn reset(
        &mut self,
        node: NodeId,
        session: Option<Session>,
        trouble: Option<Obstacle>,
    ) {
        let Some((group, _, link)) = self.find(node) else { return };
        let was_denied = matches!(link.trouble, Some(Obstacle::Denied(_)));
        if trouble.is_some() && !was_denied {
            link.trouble = trouble;
        }
        (link.answers, link.votes, link.deferrals, link.large_values) = Default::default();
        if std::mem::replace(&mut link.session, session).is_some() {
            self.review(group);
        }
    }

    /// Notes whether a replica has changed its incarnation, before the client's ballots reached `unused`.
    pub(crate) fn note_life(&mut self, node: NodeId, standing: &Standing, unused: Ballot) {
        let reported = self.incarnations.get(node).map(|it| it.body);
        let Some((.., link)) = self.find(node) else { return };
        let Some(&own) = standing.incarnation(node) else { return };
        if link.life.replace(own).or(reported).is_some_and(|last| last != own) {
            link.first_ballot = unused;
        }
    }

    pub(crate) fn set_standing(&mut self, now: Micros, node: NodeId, standing: Arc<Standing>) {
        let map = self.map.clone();
        let Some((group, _, link)) = self.find(node) else { return };
        let Some(session) = &mut link.session else { return };
        if session.allowance.take(now, &map) {
            (session.standing, session.postponed, link.trouble) = (Some(standing), None, None);
            self.take_in(node);
        } else {
            session.postponed = Some(standing);
            if session.standing.take().is_none() && self.postponed.contains(&node) {
                return;
            }
            self.postponed.insert(node);
        }
        self.review(group);
    }

    pub(crate) fn session(&mut self, node: NodeId) -> Option<&mut Session> {
        self.find(node)?.2.session.as_mut()
    }

    /// Takes in the postponed standings that there is now room for.
    pub(crate) fn catch_up(&mut self, now: Micros) {
        for node in std::mem::take(&mut self.postponed) {
            let Some(session) = self.session(node) else { continue };
            if !session.allowance.has_room(now) {
                self.postponed.insert(node);
            } else if let Some(standing) = session.postponed.take() {
                self.set_standing(now, node, standing);
            }
        }
    }

    /// Learns the incarnations in a standing of this epoch.
    fn take_in(&mut self, node: NodeId) {
        let Some(&(group, place)) = self.places.get(&node) else { return };
        let Some(link) = self.groups.get_mut(&group).map(|group| &mut group.links[place]) else {
            return;
        };
        let Some(session) = &mut link.session else { return };
        let Some(standing) = session.standing.clone().filter(|s| s.map == self.map.digest()) else {
            return;
        };
        session.numbers = standing.numbers(self.map.layout.members(group)).into();
        let is_valid = standing.incarnations.iter().all(|claimed| {
            claimed.body.number <= self.incarnations.number(claimed.body.node)
                || self.incarnations.learn(&self.map, claimed)
        });
        if !is_valid {
            link.score.lied(Offence::ForgedIncarnation);
            session.standing = None;
        }
    }

    fn review(&mut self, id: GroupId) {
        let Some(group) = self.groups.get_mut(&id) else { return };
        self.serial += 1;
        (group.serial, group.ranked, self.changed) = (self.serial, None, true);
        for link in &mut group.links {
            let incarnation =
                link.counted_incarnation(&self.map, &self.incarnations, &mut self.outputs);
            if std::mem::replace(&mut link.incarnation, incarnation) != incarnation {
                link.era = self.serial;
            }
        }
        let links = group.links.iter().enumerate();
        let stated = Vec::from_iter(links.filter_map(|(at, it)| Some((at, it.standing()?.grace))));
        if let Some(grace) = stated_grace(Faults(self.map.faults()), &stated)
            && group.grace.replace(grace) != Some(grace)
        {
            self.outputs.push(Output::NewGrace(grace));
        }
    }

    /// Moves to a newer map, keeping the sessions that it still has a use for.
    pub(crate) fn install(&mut self, map: Map) {
        let old_map = std::mem::replace(&mut self.map, map.clone());
        let groups = std::mem::take(&mut self.groups);
        let mut dialled: BTreeSet<GroupId> = groups.keys().copied().collect();
        dialled.retain(|group| map.layout.groups.contains_key(group));
        if let Phase::Copying { next } = &map.phase {
            // Sessions to the groups that will take over its keys are ready by the switch.
            let moves = map.layout.slots.iter().zip(&next.slots);
            let heirs = moves.filter(|(from, _)| dialled.contains(from)).map(|(_, &to)| to);
            dialled.extend(heirs.collect::<Vec<_>>());
        }
        let links = groups.into_values().flat_map(|group| group.links);
        let mut old: BTreeMap<NodeId, Link> = links.map(|link| (link.node, link)).collect();
        self.places.clear();
        for group in dialled {
            self.add_group(group, |node| {
                let link = old.remove(&node)?;
                old_map.nodes[&node].is_reached_like(&map.nodes[&node]).then_some(link)
            });
            map.layout.members(group).iter().for_each(|&node| self.take_in(node));
            self.review(group);
        }
        self.outputs.extend(old.into_keys().map(Output::Disconnect));
        self.outputs.push(Output::NewMap(map));
    }

    pub(crate) fn reputations(&self) -> Vec<(NodeId, Reputation)> {
        let links = self.groups.values().flat_map(|group| &group.links);
        let of = |link: &Link| Reputation { latency: link.answers.smoothed(), ..link.score.totals };
        links.map(|link| (link.node, of(link))).collect()
    }
}
