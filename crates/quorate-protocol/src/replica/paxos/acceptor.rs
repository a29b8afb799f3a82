//! A Paxos acceptor for each key's successors.
//!
//! Only proposals on bases that are not yet superseded go to disk. Promises and other proposals
//! stay in memory, and two bounds for each namespace stand in for those that were dropped or lost.
//! Ballots up to the *floor* are refused. A pursuit from one up to the *horizon* is told "forgotten".

use std::cmp::Reverse;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};

use super::line::{Line, Mail, Suitor, Verdict};
use super::offers::Offers;
use super::open_proposals::{OpenProposals, Room};
use super::recall::Recalled;
use crate::limits::Limits;
use crate::proposal::{Ballot, Bid, Instance, Proposal};
use crate::record::{Key, Namespace, Stamp, Version};
use crate::table::{Table, table};
use crate::time::{MILLISECOND, Micros, SECOND};
use crate::wire::Pursuit;

/// For a proposer whose accept overtook its prepare.
const DEFAULT_TURN: Micros = 100 * MILLISECOND;
/// Past a namespace's limit on waiting prepares, there is room for this many lines of this length.
const SHORT_LINES: usize = 64;
const SHORT_LINE: usize = 64;

/// A proposal on a superseded base.
struct Kept {
    proposal: Proposal,
    /// The record that superseded the base, if that was its successor.
    successor: Option<Stamp>,
}

#[derive(Clone, Copy, Default)]
struct Bounds {
    floor: Micros,
    /// Never above the floor, unless it is above the ceiling too.
    horizon: Micros,
    /// The highest ceiling on disk.
    ceiling: Micros,
    /// The generation that the other three are for. Older proposals raise none of them.
    generation: u32,
}

/// What one namespace keeps in memory.
#[derive(Default)]
struct Share {
    suitors: usize,
    superseded_bytes: usize,
    superseded_order: VecDeque<(Micros, (Key, Version))>,
}

pub(crate) struct Acceptor {
    limits: Limits,
    lines: Table<Key, Line>,
    bounds: BTreeMap<Namespace, Bounds>,
    pub(crate) open: OpenProposals,
    pub(crate) offers: Offers,
    superseded: BTreeMap<(Key, Version), Box<Kept>>,
    shares: BTreeMap<Namespace, Share>,
    /// When a line with waiters may be able to move.
    timers: BinaryHeap<Reverse<(Micros, Key)>>,
    pub(crate) mail: Mail,
}

impl Acceptor {
    pub(crate) fn new(limits: Limits, seed: u64) -> Self {
        Self {
            limits,
            lines: table(seed),
            bounds: BTreeMap::new(),
            open: OpenProposals::new(limits),
            offers: Offers::default(),
            superseded: BTreeMap::new(),
            shares: BTreeMap::new(),
            timers: BinaryHeap::new(),
            mail: Mail::default(),
        }
    }

    fn bounds(&self, namespace: &Namespace) -> Bounds {
        self.bounds.get(namespace).copied().unwrap_or_default()
    }

    fn share(&mut self, namespace: Namespace) -> &mut Share {
        self.shares.entry(namespace).or_default()
    }

    /// Counts a suitor in, unless it would wait and its namespace has too many that do. Short lines
    /// have some more room: a crowd on one key must not leave the rivals on another with no order.
    pub(crate) fn book(&mut self, now: Micros, key: &Key) -> bool {
        let is_free = |line: &Line| line.turn_ends <= now && line.waiting.is_empty();
        let suitors = &mut self.shares.entry(key.namespace).or_default().suitors;
        let (line, limit) = (self.lines.get(key), self.limits.namespace_prepares);
        let is_short = line.is_none_or(|line| line.waiting.len() < SHORT_LINE);
        let has_room = *suitors < limit + if is_short { SHORT_LINES * SHORT_LINE } else { 0 }
            || line.is_none_or(is_free);
        *suitors += usize::from(has_room);
        has_room
    }

    /// Counts a suitor out, once it has its verdict.
    pub(crate) fn unbook(&mut self, namespace: Namespace) {
        self.share(namespace).suitors -= 1;
    }

    /// Whether a ceiling on disk covers `ballot`.
    pub(crate) fn covers(&self, namespace: &Namespace, ballot: &Ballot) -> bool {
        ballot.time <= self.bounds(namespace).ceiling
    }

    pub(crate) fn raise_ceiling(&mut self, namespace: Namespace, time: Micros) {
        let bounds = self.bounds.entry(namespace).or_default();
        bounds.ceiling = bounds.ceiling.max(time);
    }

    /// After a restart or a merge: any ballot under a ceiling may have been promised.
    pub(crate) fn forget_promises(&mut self) {
        self.bounds.values_mut().for_each(|bounds| bounds.floor = bounds.ceiling);
        for (key, line) in &mut self.lines {
            let floor = self.bounds.get(&key.namespace).map_or(0, |bounds| bounds.floor);
            line.promised = line.promised.max(Ballot::highest_at(floor));
            line.turn_ends = 0;
            self.timers.push(Reverse((0, *key)));
        }
    }

    /// Follows [`Self::forget_promises`]: any ballot under a ceiling may have been accepted too,
    /// except where it has `recalled` the later ones.
    pub(crate) fn forget_proposals(&mut self, recalled: Option<Recalled>) {
        for (namespace, bounds) in &mut self.bounds {
            let recalled = recalled.as_ref().filter(|recalled| !recalled.gaps.contains(namespace));
            let lost = recalled.map_or(Micros::MAX, |recalled| recalled.since);
            bounds.horizon = bounds.horizon.max(lost.min(bounds.ceiling));
        }
        for (key, line) in &mut self.lines {
            let horizon = self.bounds.get(&key.namespace).map_or(0, |bounds| bounds.horizon);
            line.horizon = line.horizon.max(horizon);
        }
    }

    /// The namespaces in which it may have dropped a proposal with a ballot after `since`.
    pub(crate) fn gaps(&self, since: Micros) -> Vec<Namespace> {
        let open = self.bounds.iter().filter(|(_, bounds)| bounds.horizon > since);
        open.map(|(namespace, _)| *namespace).collect()
    }

    /// At start-up: names the generation of the ceiling on disk.
    pub(crate) fn set_generation(&mut self, namespace: Namespace, generation: u32) {
        self.bounds.entry(namespace).or_default().generation = generation;
    }

    /// Drops a namespace's promises and bounds, which all belong to a closed generation.
    pub(crate) fn start_afresh(&mut self, namespace: Namespace, generation: u32) {
        self.bounds.insert(namespace, Bounds { generation, ..Bounds::default() });
        for (_, line) in self.lines.extract_if(|key, _| key.namespace == namespace) {
            let left = line.waiting.into_values().map(|suitor| (suitor, Verdict::Left));
            self.mail.verdicts.extend(left);
        }
    }

    fn line(&mut self, now: Micros, key: Key) -> &mut Line {
        let Bounds { floor, horizon, ceiling, .. } = self.bounds(&key.namespace);
        let line = self.lines.entry(key).or_insert_with(|| Line::new(floor, horizon));
        // A pursuit from under the horizon would be told "forgotten".
        let least = Ballot::highest_at(line.horizon.min(ceiling));
        (line.promised, line.used) = (line.promised.max(least), now);
        line
    }

    /// Puts `suitor` in line. It gets exactly one verdict.
    pub(crate) fn prepare(&mut self, now: Micros, suitor: Suitor) {
        let ballot = suitor.prepare.ballot;
        let line = self.line(now, suitor.key);
        if ballot <= line.promised {
            let promised = line.promised;
            let verdict =
                if ballot == promised { Verdict::Promised } else { Verdict::Outbid(promised) };
            return self.mail.verdicts.push((suitor, verdict));
        }
        let repeated = line.join(now, suitor);
        let needs_timer = line.waiting.len() == 1 || line.turn_ends <= now;
        self.mail.verdicts.extend(repeated.map(|earlier| (earlier, Verdict::Left)));
        if needs_timer {
            self.advance(now, suitor.key);
        }
    }

    fn advance(&mut self, now: Micros, key: Key) {
        let again = self.lines.get_mut(&key).and_then(|line| line.advance(now, &mut self.mail));
        self.timers.extend(again.map(|time| Reverse((time, key))));
    }

    fn end_turn_if(&mut self, key: &Key, is_over: impl FnOnce(&Line) -> bool) {
        if let Some(line) = self.lines.get_mut(key).filter(|line| is_over(line)) {
            line.turn_ends = 0;
            if !line.waiting.is_empty() {
                self.timers.push(Reverse((0, *key)));
            }
        }
    }

    /// Ends the turn of `ballot`, or takes it out of line.
    pub(crate) fn release(&mut self, key: &Key, ballot: &Ballot) {
        let left = self.lines.get_mut(key).and_then(|line| line.waiting.remove(ballot));
        self.mail.verdicts.extend(left.map(|suitor| (suitor, Verdict::Left)));
        self.end_turn_if(key, |line| line.promised == *ballot);
    }

    /// Ends the turn in which `version` was proposed, now that it is stored.
    pub(crate) fn stored(&mut self, key: &Key, version: &Version) {
        self.end_turn_if(key, |line| line.proposed == Some(*version));
    }

    /// Ends the turn of a proposer whose accept it has voted for. The next one is shown that accept,
    /// and can build on it while the first is still storing it.
    pub(crate) fn accepted(&mut self, key: &Key, bid: Bid) {
        if self.live(*key, bid.base).is_some_and(|live| live.bid == bid)
            && self.open.of_key(*key).map(Proposal::weight).sum::<usize>()
                <= self.limits.chain_bytes
            && let Some(line) = self.lines.get_mut(key)
        {
            line.accepted = Some(bid);
            self.end_turn_if(key, |line| line.promised == bid.ballot);
        }
    }

    /// The last such accept, while its proposal is live.
    pub(crate) fn last_accepted(&self, key: Key) -> Option<Bid> {
        let is_live = |bid: &Bid| self.live(key, bid.base).is_some_and(|live| live.bid == *bid);
        self.lines.get(&key)?.accepted.filter(is_live)
    }

    /// Accepts count together only within one epoch and incarnation.
    pub(crate) fn disown_accepts(&mut self) {
        self.lines.values_mut().for_each(|line| line.accepted = None);
    }

    /// Promises the proposal's ballot, or returns the higher one that was promised.
    pub(crate) fn admit(&mut self, now: Micros, proposal: &Proposal) -> Result<(), Ballot> {
        let ballot = proposal.bid.ballot;
        let line = self.line(now, proposal.key);
        if ballot < line.promised {
            return Err(line.promised);
        }
        line.proposed = Some(proposal.version);
        if ballot > line.promised {
            (line.promised, line.turn_ends) = (ballot, now + DEFAULT_TURN);
            self.advance(now, proposal.key);
        }
        Ok(())
    }

    /// The proposal on a base that is not superseded.
    pub(crate) fn live(&self, key: Key, base: Version) -> Option<&Proposal> {
        self.open.get(key, base)
    }

    /// Those proposals, in order, after `after`.
    pub(crate) fn live_after(
        &self,
        after: Option<(Key, Version)>,
    ) -> impl Iterator<Item = &Proposal> {
        self.open.after(after)
    }

    /// The proposals on superseded bases, in order, after `after`.
    pub(crate) fn superseded_after(
        &self,
        after: Option<(Key, Version)>,
    ) -> impl Iterator<Item = &Proposal> {
        self.superseded
            .range((after.map_or(Unbounded, Excluded), Unbounded))
            .map(|(_, kept)| &kept.proposal)
    }

    /// Whether it keeps a superseded proposal that makes this one needless.
    pub(crate) fn has_superseded(&self, proposal: &Proposal) -> bool {
        let known = self.superseded.get(&(proposal.key, proposal.bid.base));
        known.is_some_and(|known| known.proposal.bid.ballot >= proposal.bid.ballot)
    }

    /// Keeps a proposal from its own disk, whose proposer may have died long ago.
    pub(crate) fn keep_live(&mut self, proposal: Proposal) {
        self.open.insert(proposal, Room::Ordinary, 0);
    }

    /// Drops the live proposals that `is_unwanted` picks, and returns their keys and bases.
    pub(crate) fn drop_live(&mut self, is_unwanted: impl Fn(&Key) -> bool) -> Vec<Instance> {
        let unwanted = self.open.after(None).filter(|proposal| is_unwanted(&proposal.key));
        let dropped: Vec<Instance> = unwanted.map(Proposal::instance).collect();
        dropped.iter().for_each(|instance| drop(self.open.remove(instance)));
        dropped
    }

    /// Remembers, for a while, a proposal on a superseded base.
    pub(crate) fn keep_superseded(&mut self, now: Micros, proposal: Proposal) {
        self.keep(now, proposal, None);
    }

    fn keep(&mut self, now: Micros, proposal: Proposal, successor: Option<Stamp>) {
        let place = (proposal.key, proposal.bid.base);
        if self.has_superseded(&proposal) {
            return;
        }
        let namespace = proposal.key.namespace;
        let share = self.shares.entry(namespace).or_default();
        share.superseded_bytes += proposal.weight();
        match self.superseded.entry(place) {
            Entry::Occupied(mut kept) => {
                let lower = std::mem::replace(&mut kept.get_mut().proposal, proposal);
                share.superseded_bytes -= lower.weight();
            }
            Entry::Vacant(vacancy) => {
                vacancy.insert(Box::new(Kept { proposal, successor }));
                share.superseded_order.push_back((now, place));
            }
        }
        while self.share(namespace).superseded_bytes > self.limits.superseded_proposal_bytes {
            self.forget_oldest(namespace);
        }
    }

    fn forget_oldest(&mut self, namespace: Namespace) {
        let oldest = self.share(namespace).superseded_order.pop_front();
        if let Some(kept) = oldest.and_then(|(_, place)| self.superseded.remove(&place)) {
            let proposal = kept.proposal;
            self.share(namespace).superseded_bytes -= proposal.weight();
            let bounds = self.bounds.entry(proposal.key.namespace).or_default();
            if proposal.version.generation < bounds.generation {
                return;
            }
            bounds.horizon = bounds.horizon.max(proposal.bid.ballot.time);
            // A liar may have passed on the proposal without its ceiling. Clients follow no promise
            // above the ceiling, and nobody has accepted such a proposal in this replica's place.
            bounds.floor = bounds.floor.max(bounds.horizon.min(bounds.ceiling));
            if let Some(line) = self.lines.get_mut(&proposal.key) {
                line.horizon = line.horizon.max(proposal.bid.ballot.time);
            }
        }
    }

    /// Notes that a record with `stamp` is durable, and returns the bases that it supersedes.
    pub(crate) fn supersede(&mut self, now: Micros, key: Key, stamp: Stamp) -> Vec<Version> {
        let bases = self.open.of_key(key).map(|live| live.bid.base);
        let bases: Vec<Version> = bases.take_while(|base| *base < stamp.version).collect();
        for base in &bases {
            if let Some(proposal) = self.open.remove(&(key, *base)) {
                self.offers.ended(key.namespace);
                self.keep(now, proposal, stamp.version.follows(base).then_some(stamp));
            }
        }
        bases
    }

    /// The proposals that a promise on `key` shows.
    pub(crate) fn proposals(&self, key: Key, pursuit: Option<Pursuit>) -> Vec<Proposal> {
        let pursued = pursuit.and_then(|pursuit| self.superseded.get(&(key, pursuit.base)));
        let pursued = pursued.map(|kept| &kept.proposal);
        self.open.of_key(key).chain(pursued).cloned().collect()
    }

    /// The successor of `base` that it has stored, while it remembers that.
    pub(crate) fn successor(&self, key: Key, base: Version) -> Option<Stamp> {
        self.superseded.get(&(key, base))?.successor
    }

    /// Whether a proposal that the pursuit needs may have been dropped, if its base is superseded.
    /// None below the pursuer's own is needed, nor any below one that is still kept.
    pub(crate) fn may_have_forgotten(&self, key: Key, pursuit: &Pursuit) -> bool {
        let kept = self.superseded.get(&(key, pursuit.base)).map(|kept| kept.proposal.bid.ballot);
        let horizon = self.lines.get(&key).map(|line| line.horizon);
        pursuit.since.max(kept.unwrap_or_default()).time
            <= horizon.unwrap_or(self.bounds(&key.namespace).horizon)
    }

    /// What it holds that must drain once clients are idle.
    pub(crate) fn backlog(&self, namespace: &Namespace) -> [(&'static str, usize); 5] {
        let sum = |part: fn(&Share) -> usize| self.shares.values().map(part).sum();
        [
            ("bytes of open proposals", self.open.bytes_of(namespace)),
            ("queued prepares", sum(|share| share.suitors)),
            ("timers of queues", self.timers.len()),
            ("bytes of superseded proposals", sum(|share| share.superseded_bytes)),
            ("promises", self.lines.len()),
        ]
    }

    /// Moves the lines whose turns are over.
    pub(crate) fn poll(&mut self, now: Micros) {
        while let Some(&Reverse((_, key))) = self.timers.peek().filter(|timer| timer.0.0 <= now) {
            self.timers.pop();
            // A turn that is still running has a timer of its own.
            if self.lines.get(&key).is_some_and(|line| line.turn_ends <= now) {
                self.advance(now, key);
            }
        }
    }

    pub(crate) fn next_wake(&self) -> Micros {
        self.timers.peek().map_or(Micros::MAX, |timer| timer.0.0)
    }

    /// Drops the superseded proposals that are older than `memory`. Call it often: a second's worth
    /// at once would stall every replica together, which no hedge can hide.
    pub(crate) fn expire(&mut self, now: Micros, memory: Micros) {
        for namespace in self.shares.keys().copied().collect::<Vec<_>>() {
            let is_old = |(at, _): &(Micros, _)| at + memory <= now;
            while self.share(namespace).superseded_order.front().is_some_and(is_old) {
                self.forget_oldest(namespace);
            }
        }
    }

    /// Drops the promises that are older than `memory`.
    pub(crate) fn sweep(&mut self, now: Micros, memory: Micros) {
        self.expire(now, memory);
        self.offers.sweep(self.open.namespaces());
        self.shares.retain(|_, share| share.suitors > 0 || !share.superseded_order.is_empty());
        let is_crowded = self.lines.len() > self.limits.idle_promises;
        let memory = if is_crowded { memory.min(SECOND) } else { memory };
        self.lines.retain(|key, line| {
            let idle = line.waiting.is_empty() && line.turn_ends.max(line.used + memory) <= now;
            if idle {
                let bounds = self.bounds.entry(key.namespace).or_default();
                bounds.floor = bounds.floor.max(line.promised.time);
            }
            !idle
        });
    }
}
