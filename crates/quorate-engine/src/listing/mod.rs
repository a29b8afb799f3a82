//! Lists a namespace's ids in one group, so that no liar can hide a saved key.
//!
//! A saved record is on 2f+1 members, so any 2f+1 members that list all they hold include an honest
//! one that has it. An id is therefore left out only if 2f+1 finished lists lack it. What is left
//! may still hold ids that liars made up; reading each id weeds those out.
//!
//! A driver may list a few slots at a time, over the same sessions. It keeps the ids, and what it must keep is bounded: no
//! member may run far ahead of the f+1 longest lists, one of which is honest.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::client::{Cause, Event, Obstacle};
use quorate_protocol::allowance::Allowance;
use quorate_protocol::credential::Credential;
use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::formats::bounds::Bounds;
use quorate_protocol::incarnation::{Condition, Incarnations, Standing};
use quorate_protocol::map::{GroupId, Map, MapError, NodeId, SlotSet, slot};
use quorate_protocol::record::{Fingerprint, Id};
use quorate_protocol::rules::eras::Eras;
use quorate_protocol::time::{MILLISECOND, Micros};
use quorate_protocol::wire::{Cursor, Refusal, Reply, Request, RequestId};

/// The pause before asking a member that refused.
const RETRY: Micros = 50 * MILLISECOND;
/// The last f members get this many times as long as the others took, since only time tells a slow
/// list from an endless one.
const PATIENCE: u64 = 8;

/// A set of members, as bits. Past 64 they share bits, which can only keep a needless id.
pub type Witnesses = u64;

/// What one pass lists.
#[derive(Clone, Debug)]
pub struct Pass {
    /// The caller's.
    pub credential: Credential,
    /// The pass covers this slot, and the later ones of `wanted` that are in the same group.
    pub first: usize,
    /// It includes `first`.
    pub wanted: SlotSet,
    /// An honest list rarely exceeds the median by more than an eighth and this many ids.
    pub slack: u64,
    /// How long a member that owes a page may be silent.
    pub timeout: Micros,
}

/// Which of the ids that a pass gathered must be read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Census {
    /// The slots covered.
    pub slots: SlotSet,
    finished: Vec<Witnesses>,
    quorum: usize,
}

impl Census {
    /// Takes all the members that listed an id. It is true of each that was saved before the pass
    /// began. Once every honest list has finished, it is false of those that only liars gave.
    pub fn includes(&self, witnesses: Witnesses) -> bool {
        let lacking = self.finished.iter().filter(|&member| member & witnesses == 0).count();
        lacking < self.quorum
    }

    /// Takes the members that listed an id with one fingerprint alone. If it is true, no other write of that id was
    /// saved after that one, and before the pass began.
    pub fn confirms(&self, witnesses: Witnesses) -> bool {
        let finished = self.finished.iter().fold(0, |all, member| all | member);
        (finished & witnesses).count_ones() as usize >= self.quorum
    }
}

/// The next part of one member's list.
#[derive(Clone, Debug)]
pub struct Page {
    /// Who sent it.
    pub member: Witnesses,
    /// The ids.
    pub ids: Vec<Id>,
    /// One for each id, if the listing is [`Listing::with_fingerprints`].
    pub fingerprints: Vec<Fingerprint>,
    /// Whether the list begins here, so that the member's earlier pages no longer count.
    pub is_first: bool,
    /// If the list has reached the end of its feed, the member's bounds at that moment.
    pub ended_under: Option<AllBounds>,
}

/// How a pass ended.
#[derive(Clone, Debug)]
pub enum Ending {
    /// 2f+1 members finished their lists.
    Listed(Box<Census>),
    /// Begin again under this newer map.
    Moved(Map),
    /// Fewer finished.
    Failed(Cause),
}

/// One member's list.
struct Member {
    bit: Witnesses,
    standing: Option<Arc<Standing>>,
    allowance: Allowance,
    /// A standing that came past the allowance. No list counts until it is taken in.
    postponed: Option<Arc<Standing>>,
    /// How many ids it has sent, in abandoned lists too.
    sent: u64,
    state: State,
    /// Whether the last request was for the start of its list.
    is_at_start: bool,
    /// Whether the last request was made before the last [`Listing::go_on`].
    is_outdated: bool,
    /// Whether it was for the slots before the last [`Listing::turn_to`].
    is_void: bool,
    /// Since when it has owed a page.
    heard: Micros,
    obstacle: Option<Obstacle>,
    /// Its latest bounds, and those from when its list began or last reached the end of its feed.
    bounds: Option<AllBounds>,
    listed_under: Option<AllBounds>,
}

/// A member's bounds. A slot has the first that name it.
pub type AllBounds = Arc<[(SlotSet, Bounds)]>;

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    /// To be asked for its first page at this time, if it is voting in the pass's epoch.
    Start(Micros),
    /// To be asked for its next page.
    Continue(Cursor),
    Asked(RequestId),
    /// Its feed ended here.
    Finished(Cursor),
}

impl Member {
    fn new(now: Micros, bit: Witnesses) -> Self {
        let (standing, allowance, postponed, obstacle) = Default::default();
        let state = State::Start(now);
        Self {
            bit,
            standing,
            allowance,
            postponed,
            sent: 0,
            state,
            is_at_start: true,
            is_outdated: false,
            is_void: false,
            heard: now,
            obstacle,
            bounds: None,
            listed_under: None,
        }
    }

    /// Whether a key that it has listed may since have been deleted and dropped, which no feed shows.
    fn may_have_dropped(&self) -> bool {
        let (Some(now), Some(then)) = (&self.bounds, &self.listed_under) else { return false };
        let has_passed = |(now, then): (&(SlotSet, Bounds), &(SlotSet, Bounds))| {
            let (watermark, horizon) = (now.1.watermark, now.1.ripe_horizon());
            now.0 != then.0 || horizon.clock > 0 && watermark.min(horizon.ballot) > then.1.watermark
        };
        now.iter().zip(then.iter()).any(has_passed)
    }

    fn is_finished(&self) -> bool {
        matches!(self.state, State::Finished(_))
    }

    /// Whether it would be asked for a page, had it not sent so many ids.
    fn is_held(&self, limit: u64) -> bool {
        self.sent > limit && matches!(self.state, State::Start(_) | State::Continue(_))
    }
}

/// One pass, in one epoch. Its driver opens a session to each of [`Listing::members`].
pub struct Listing {
    map: Map,
    newer: Option<Map>,
    /// What members have shown, which may say why they refuse.
    eras: Eras,
    last_loss: Option<Era>,
    pass: Pass,
    group: GroupId,
    slots: SlotSet,
    members: BTreeMap<NodeId, Member>,
    incarnations: Incarnations,
    requests: Vec<(NodeId, Request)>,
    began: Micros,
    /// When 2f+1 lists had first finished.
    quorate_at: Option<Micros>,
    /// When the members that were sending first came to f or fewer.
    last_few_at: Option<Micros>,
    /// When an honest member was last sure to be at work.
    progressed_at: Micros,
    /// The length of the shortest of the f+1 longest lists. An honest list is at least as long.
    attested: u64,
    last_request: RequestId,
    with_fingerprints: bool,
    since: Ballot,
}

impl Listing {
    /// Begins a pass. All times are on the steady clock.
    pub fn new(now: Micros, map: Map, pass: Pass) -> Self {
        let group = map.layout.slots[pass.first];
        let member = |(place, &node): (u32, &NodeId)| {
            (node, Member::new(now, Witnesses::rotate_left(1, place)))
        };
        Self {
            members: (0..).zip(map.layout.members(group)).map(member).collect(),
            slots: SlotSet::from_fn(|slot| {
                slot >= pass.first && pass.wanted.contains(slot) && map.layout.slots[slot] == group
            }),
            group,
            map,
            newer: None,
            last_loss: None,
            eras: Eras::new(pass.credential.holder().namespace),
            pass,
            incarnations: Incarnations::default(),
            requests: Vec::new(),
            began: now,
            quorate_at: None,
            last_few_at: None,
            progressed_at: now,
            attested: 0,
            last_request: 0,
            with_fingerprints: false,
            since: Ballot::ZERO,
        }
    }

    /// Makes it ask for each record's fingerprint too.
    #[must_use]
    pub fn with_fingerprints(self) -> Self {
        Self { with_fingerprints: true, ..self }
    }

    /// Lets the members leave out the tops below this ballot, from their next pages on.
    pub fn leave_out_below(&mut self, ballot: Ballot) {
        self.since = ballot;
    }

    /// Has a member list everything again, and ignores any page that it owes.
    pub fn begin_again(&mut self, now: Micros, node: NodeId) {
        self.members.entry(node).and_modify(|member| member.state = State::Start(now));
    }

    /// The era of the last restore or salvage that a member has shown.
    pub fn last_recovery(&self) -> Option<Era> {
        self.eras.last_recovery().max(self.last_loss)
    }

    /// Lists what has changed since. From now on, a list is finished only once a request that is
    /// made after this call has reached the end of its feed. Each member may send as many ids again
    /// as an honest one has, since a member that restarts lists them all.
    pub fn go_on(&mut self, now: Micros) {
        (self.began, self.progressed_at) = (now, now);
        (self.quorate_at, self.last_few_at) = (None, None);
        (self.pass.slack, self.attested) = (self.plausible(), 0);
        for member in self.members.values_mut() {
            (member.heard, member.is_outdated, member.sent) = (now, true, 0);
            if let State::Finished(cursor) = member.state {
                member.state = State::Continue(cursor);
            }
        }
    }

    /// Begins a pass over other slots of the same group. A member that owes a page is asked once that has come,
    /// so one that is silent times out only once.
    pub fn turn_to(&mut self, now: Micros, slots: SlotSet) {
        (self.slots, self.began, self.progressed_at) = (slots, now, now);
        (self.quorate_at, self.last_few_at, self.attested) = (None, None, 0);
        for member in self.members.values_mut() {
            (member.sent, member.is_void) = (0, matches!(member.state, State::Asked(_)));
            if !member.is_void {
                (member.state, member.heard) = (State::Start(now), now);
            }
        }
    }

    /// The slots that it covers.
    pub fn slots(&self) -> &SlotSet {
        &self.slots
    }

    /// The members whose lists are finished, as of the last [`Listing::poll`].
    pub fn finished(&self) -> Witnesses {
        self.members.values().filter(|it| it.is_finished()).fold(0, |all, it| all | it.bit)
    }

    /// Whether a list is unfinished for no known reason, and its member has not timed out.
    pub fn has_stragglers(&self, now: Micros) -> bool {
        let is_late = |member: &Member| !member.is_finished() && member.obstacle.is_none();
        self.members.values().any(|it| is_late(it) && now < it.heard + self.pass.timeout)
    }

    /// An honest member has sent at least this many ids since the last [`Listing::go_on`].
    pub fn attested(&self) -> u64 {
        self.attested
    }

    /// The group that it asks.
    pub fn members(&self) -> impl Iterator<Item = NodeId> {
        self.members.keys().copied()
    }

    /// Takes in an event. If that brings a page, the driver must remember who listed which ids.
    #[must_use]
    pub fn handle(&mut self, now: Micros, event: Event) -> Option<(Witnesses, Vec<Id>)> {
        self.handle_page(now, event).map(|page| (page.member, page.ids))
    }

    /// Like [`Listing::handle`], with all of the page.
    #[must_use]
    pub fn handle_page(&mut self, now: Micros, event: Event) -> Option<Page> {
        let (Event::Connected(node) | Event::Disconnected(node, _) | Event::Reply(node, _)) = event;
        let member = self.members.get_mut(&node)?;
        match event {
            Event::Connected(_) => {
                // What was meant for the last session must not go before this one's hello.
                self.requests.retain(|(to, _)| *to != node);
                let credential = Some(Box::new(self.pass.credential.clone()));
                self.requests.push((node, Request::Hello { credential, epoch: self.map.epoch() }));
            }
            Event::Disconnected(_, why) => {
                if !matches!(member.obstacle, Some(Obstacle::Denied(_))) {
                    member.obstacle = Some(Obstacle::Unreachable(why));
                }
                (member.standing, member.postponed, member.state) = (None, None, State::Start(now));
            }
            Event::Reply(_, reply) if !reply.fits(&self.map) => member.standing = None,
            Event::Reply(_, Reply::Denied(why)) => member.obstacle = Some(Obstacle::Denied(why)),
            Event::Reply(_, Reply::Map(map))
                if self.newer.is_none() && !member.allowance.is_forging(now) =>
            {
                match self.map.advance(map) {
                    Ok(map) => self.newer = Some(map),
                    Err(MapError::Old(_)) => {}
                    Err(_) => member.allowance.forged(now),
                }
            }
            Event::Reply(_, Reply::Bounds(bounds)) if self.with_fingerprints => {
                member.bounds = Some(bounds);
            }
            Event::Reply(_, Reply::Era(shown))
                if !member.allowance.is_forging(now)
                    && self.eras.certificates().all(|it| *it != shown) =>
            {
                let own = Some(shown).filter(|it| it.namespace() == self.eras.charter().namespace);
                if !own
                    .and_then(|it| it.verify(&self.map.cluster))
                    .is_some_and(|it| self.eras.learn(it))
                {
                    member.allowance.forged(now);
                }
            }
            Event::Reply(_, Reply::Loss(loss))
                if !member.allowance.is_forging(now) && Some(loss.body.0) > self.last_loss =>
            {
                match loss.is_by(&self.map.cluster, &self.map.cluster.operator) {
                    true => self.last_loss = Some(loss.body.0),
                    false => member.allowance.forged(now),
                }
            }
            Event::Reply(_, Reply::Standing(standing)) => self.take_standing(now, node, standing),
            Event::Reply(_, Reply::Refused { request, why })
                if member.state == State::Asked(request) =>
            {
                member.obstacle = Some(Obstacle::Refused(why));
                member.state = State::Start(now + RETRY);
            }
            Event::Reply(_, Reply::Listed { request, mut ids, mut fingerprints, next, more })
                if member.state == State::Asked(request) =>
            {
                if member.is_void {
                    (member.state, member.heard) = (State::Start(now), now);
                    return None;
                }
                if !member.is_at_start && member.may_have_dropped() {
                    member.state = State::Start(now);
                    return None;
                }
                if member.is_at_start || !more {
                    member.listed_under = member.bounds.clone();
                }
                let mut is_wanted = ids.iter().map(|id| self.slots.contains(slot(id)));
                fingerprints.retain(|_| is_wanted.next() == Some(true));
                ids.retain(|id| self.slots.contains(slot(id)));
                member.sent += ids.len() as u64;
                (member.heard, member.obstacle) = (now, None);
                let goes_on = more || member.is_outdated;
                member.state = if goes_on { State::Continue(next) } else { State::Finished(next) };
                let is_first = member.is_at_start;
                let ended_under = member.bounds.clone().filter(|_| !more);
                return Some(Page { member: member.bit, ids, fingerprints, is_first, ended_under });
            }
            Event::Reply(..) => {}
        }
        None
    }

    /// Part of a reply has come. A liar gains nothing by sending slowly, since the last f members' time is bounded.
    pub fn receiving(&mut self, now: Micros, node: NodeId) {
        let owing = self.members.get_mut(&node).filter(|it| matches!(it.state, State::Asked(_)));
        owing.into_iter().for_each(|member| member.heard = now);
    }

    fn take_standing(&mut self, now: Micros, node: NodeId, standing: Arc<Standing>) {
        let Some(member) = self.members.get_mut(&node) else { return };
        if !member.allowance.take(now, &self.map) {
            (member.standing, member.postponed) = (None, Some(standing));
            return;
        }
        for claimed in &standing.incarnations {
            self.incarnations.learn(&self.map, claimed);
        }
        let life = |s: &Standing| (s.epoch, s.condition, s.incarnation(node).copied());
        let known = member.standing.as_deref();
        if known.map(life) != Some(life(&standing)) {
            member.state = State::Start(now);
        }
        if known.is_none() && standing.epoch < self.map.epoch() {
            self.requests.push((node, Request::Map(self.map.signed().clone())));
        }
        member.obstacle = (!standing.is_voting()).then_some(Obstacle::Refused(Refusal::CatchingUp));
        (member.standing, member.postponed) = (Some(standing), None);
    }

    /// Appends what to send, and says how the pass ended once it has. Call it after each burst of
    /// events, and every few milliseconds.
    pub fn poll(&mut self, now: Micros, requests: &mut Vec<(NodeId, Request)>) -> Option<Ending> {
        if let Some(map) = self.newer.take() {
            return Some(Ending::Moved(map));
        }
        let postponed =
            self.members.iter_mut().filter_map(|(&n, m)| Some((n, m.postponed.take()?)));
        for (node, standing) in postponed.collect::<Vec<_>>() {
            self.take_standing(now, node, standing);
        }
        requests.append(&mut self.requests);
        self.attest(now);
        let limit = self.limit(now);
        for (&node, member) in &mut self.members {
            let counts = member.standing.as_ref().is_some_and(|standing| {
                standing.map == self.map.digest()
                    && standing.condition == Condition::Voting
                    && self.incarnations.is_latest(node, standing)
            });
            let cursor = match member.state {
                _ if !counts => {
                    member.state = State::Start(now);
                    continue;
                }
                _ if member.is_held(limit) => {
                    member.heard = now;
                    continue;
                }
                State::Start(at) if at <= now => Cursor::default(),
                State::Continue(cursor) => cursor,
                _ => continue,
            };
            self.last_request += 1;
            let (request, slots) = (self.last_request, self.slots.clone());
            member.is_at_start = matches!(member.state, State::Start(_));
            (member.state, member.is_outdated, member.is_void) =
                (State::Asked(request), false, false);
            let Self { with_fingerprints, since, .. } = *self;
            requests
                .push((node, Request::List { request, slots, cursor, with_fingerprints, since }));
        }
        self.conclude(now, limit)
    }

    fn attest(&mut self, now: Micros) {
        let mut counts: Vec<u64> = self.members.values().map(|member| member.sent).collect();
        counts.sort_unstable();
        let attested = counts[counts.len() - 1 - self.map.faults()];
        if attested > self.attested {
            (self.attested, self.progressed_at) = (attested, now);
        }
    }

    fn plausible(&self) -> u64 {
        self.attested + self.attested / 8 + self.pass.slack
    }

    /// How long the pass took to reach `time`, or the timeout if that is longer.
    fn span(&self, time: Micros) -> Micros {
        (time - self.began).max(self.pass.timeout).max(1)
    }

    /// How many ids a member may have sent and still be asked for more. An honest list can be far
    /// longer than its peers', so once the quorum needs the last few, they may go on at the pace of
    /// the pass so far.
    fn limit(&self, now: Micros) -> u64 {
        let plausible = self.plausible();
        let Some(since) = self.last_few_at else { return plausible };
        let waited = self.quorate_at.unwrap_or(now).saturating_sub(since);
        let spans = (waited as f64 / self.span(since) as f64).min(PATIENCE as f64);
        plausible + (plausible as f64 * spans) as u64
    }

    fn conclude(&mut self, now: Micros, limit: u64) -> Option<Ending> {
        let members = || self.members.values();
        let finished = || members().filter(|member| member.is_finished());
        let active = || {
            members().filter(|member| {
                !member.is_finished()
                    && !matches!(member.obstacle, Some(Obstacle::Denied(_)))
                    && now < member.heard + self.pass.timeout
            })
        };
        let sending = || active().filter(|member| !member.is_held(limit));
        if finished().count() >= self.map.quorum() {
            // Each further list spares reads of false ids, and most of all if one looks padded.
            let since = *self.quorate_at.get_or_insert(now);
            let is_padded = finished().any(|member| member.sent > self.plausible());
            let grace = if is_padded { self.span(since) } else { (since - self.began) / 4 };
            let is_over = now >= since + grace || sending().all(|m| m.obstacle.is_some());
            let finished = finished().map(|member| member.bit).collect();
            let census =
                || Census { slots: self.slots.clone(), finished, quorum: self.map.quorum() };
            return is_over.then(census).map(Box::new).map(Ending::Listed);
        }
        self.quorate_at = None;
        let is_refusing =
            |it: &&Member| it.obstacle == Some(Obstacle::Refused(Refusal::Inapplicable));
        let charter = self.eras.charter();
        if !charter.allows(&self.pass.credential.holder().key, charter.era)
            && members().filter(is_refusing).count() > self.map.faults()
        {
            return Some(Ending::Failed(Cause::LeftBehind(charter.keyring.current.0)));
        }
        // While more than f are sending, one of them is honest and will finish or be held.
        if sending().count() > self.map.faults() {
            self.progressed_at = now;
        } else {
            self.last_few_at.get_or_insert(now);
        }
        let is_hopeless = finished().count() + active().count() < self.map.quorum();
        let is_late = now >= self.progressed_at + PATIENCE * self.span(self.progressed_at);
        (is_hopeless || is_late).then(|| Ending::Failed(self.cause()))
    }

    fn cause(&self) -> Cause {
        let unfinished = self.members.iter().filter(|(_, member)| !member.is_finished());
        let obstacles = unfinished.map(|(node, member)| {
            let unknown = || Obstacle::Unreachable("it did not finish its list".into());
            (self.map.nodes[node].name.clone(), member.obstacle.clone().unwrap_or_else(unknown))
        });
        Cause::no_quorum(self.group, self.map.faults(), obstacles.collect())
    }
}
