//! A Paxos acceptor for each key's successors.
//!
//! Only proposals on bases that are not yet superseded go to disk. Promises and other proposals
//! stay in memory, and two bounds for each namespace stand in for those that were dropped or lost.
//! Ballots up to the *floor* are refused. A pursuit from one up to the *horizon* is told "forgotten".

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use super::held::{HeldProposal, in_order};
use super::key_table::KeyTable;
use super::line::{Line, Mail, QueuedPrepare, Verdict};
use super::offers::Offers;
use super::open_proposals::OpenProposals;
use super::recall::Recalled;
use super::superseded::{Kept, Superseded};
use crate::limits::Limits;
use crate::proposal::{Ballot, Bid, Instance, Proposal, SLOWEST_BYTE};
use crate::record::{Key, MAX_CIPHERTEXT, Namespace, Stamp};
use crate::table::hasher;
use crate::time::{MILLISECOND, Micros, SECOND};
use crate::wire::{Prepares, Pursuit};

/// How many promises are kept past their time for an accept that is slow to come, and for how long.
const SLOW_ACCEPTS: usize = 1024;
const SLOWEST_ACCEPT: Micros = MAX_CIPHERTEXT as Micros * SLOWEST_BYTE;

/// For a proposer whose accept overtook its prepare.
const DEFAULT_TURN: u32 = 100 * MILLISECOND as u32;
/// Past a namespace's limit on waiting prepares, there is room for this many lines of this length.
const SHORT_LINES: usize = 64;
const SHORT_LINE: usize = 64;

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

pub(crate) struct Acceptor {
    limits: Limits,
    lines: KeyTable<Line>,
    bounds: BTreeMap<Namespace, Bounds>,
    pub(crate) open: OpenProposals,
    pub(crate) offers: Offers,
    /// These two are only for namespaces that had some at the last sweep, or have since.
    superseded: BTreeMap<Namespace, Superseded>,
    queued: BTreeMap<Namespace, usize>,
    /// When a line with waiters may be able to move.
    timers: BinaryHeap<Reverse<(Micros, Key)>>,
    pub(crate) mail: Mail,
}

impl Acceptor {
    pub(crate) fn new(limits: Limits, seed: u64) -> Self {
        Self {
            limits,
            lines: KeyTable::new(hasher(seed)),
            bounds: BTreeMap::new(),
            open: OpenProposals::new(limits, seed),
            offers: Offers::default(),
            superseded: BTreeMap::new(),
            queued: BTreeMap::new(),
            timers: BinaryHeap::new(),
            mail: Mail::default(),
        }
    }

    fn bounds(&self, namespace: &Namespace) -> Bounds {
        self.bounds.get(namespace).copied().unwrap_or_default()
    }

    /// Counts a prepare in, unless it would wait and its namespace has too many that do. Short lines
    /// have some more room: a crowd on one key must not leave the rivals on another with no order.
    pub(crate) fn book(&mut self, now: Micros, key: &Key) -> bool {
        let count = self.queued.entry(key.namespace).or_default();
        let (line, limit) = (self.lines.get(key), self.limits.namespace_prepares);
        let is_short = line.is_none_or(|line| line.len() < SHORT_LINE);
        let has_room = *count < limit + if is_short { SHORT_LINES * SHORT_LINE } else { 0 }
            || line.is_none_or(|line| line.is_free(now));
        *count += usize::from(has_room);
        has_room
    }

    /// Counts a prepare out, once it has its verdict.
    pub(crate) fn unbook(&mut self, namespace: Namespace) {
        *self.queued.entry(namespace).or_default() -= 1;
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
        for (key, line) in self.lines.iter_mut() {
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
        for (key, line) in self.lines.iter_mut() {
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
        self.lines.retain(|key, line| {
            if key.namespace == namespace {
                let left =
                    std::mem::take(line).into_waiters().map(|queued| (queued, Verdict::Left));
                self.mail.verdicts.extend(left);
            }
            key.namespace != namespace
        });
    }

    /// A hint that these keys are about to be promised, accepted or voted for.
    pub(crate) fn prefetch(&self, keys: impl Iterator<Item = Key>) {
        for key in keys {
            self.lines.prefetch(&key);
            self.open.prefetch(&key);
        }
    }

    fn line(&mut self, now: Micros, key: Key) -> &mut Line {
        let Bounds { floor, horizon, ceiling, .. } = self.bounds(&key.namespace);
        let line = self.lines.get_or_insert_with(key, || Line::new(floor, horizon));
        // A pursuit from under the horizon would be told "forgotten".
        let least = Ballot::highest_at(line.horizon.min(ceiling));
        (line.promised, line.used) = (line.promised.max(least), now);
        line
    }

    /// Puts a prepare in line. It gets exactly one verdict.
    pub(crate) fn prepare(&mut self, now: Micros, queued: QueuedPrepare) {
        let ballot = queued.prepare.ballot;
        let line = self.line(now, queued.key);
        if ballot <= line.promised {
            let is_promised = ballot == line.promised;
            let verdict =
                if is_promised { Verdict::Promised } else { Verdict::Outbid(line.to_pass(now)) };
            return self.mail.verdicts.push((queued, verdict));
        }
        let repeated = line.join(now, queued);
        let needs_timer = line.len() == 1 || line.turn_ends <= now;
        self.mail.verdicts.extend(repeated.map(|earlier| (earlier, Verdict::Left)));
        if needs_timer {
            self.advance(now, queued.key);
        }
    }

    /// Promises the ballot if nobody else wants the key and it has no open proposal. Returns whether
    /// that promise now stands.
    pub(crate) fn promise_at_once(&mut self, now: Micros, key: Key, asked: Prepares) -> bool {
        if self.open.first_bid(&key).is_some() {
            return false;
        }
        let line = self.line(now, key);
        if asked.ballot > line.promised && line.is_free(now) {
            line.promise(now, asked.ballot, asked.turn);
        }
        line.promised == asked.ballot
    }

    fn advance(&mut self, now: Micros, key: Key) {
        let again = self.lines.get_mut(&key).and_then(|line| line.advance(now, &mut self.mail));
        self.timers.extend(again.map(|time| Reverse((time, key))));
    }

    /// Ends the turn of `ballot`, if it has the turn.
    fn end_turn(&mut self, key: &Key, ballot: Ballot) {
        if let Some(line) = self.lines.get_mut(key).filter(|line| line.promised == ballot) {
            line.turn_ends = 0;
            if line.len() > 0 {
                self.timers.push(Reverse((0, *key)));
            }
        }
    }

    /// Notes that the proposer of `ballot` has answered a notice.
    pub(crate) fn still_waits(&mut self, key: &Key, ballot: &Ballot) {
        self.lines.get_mut(key).into_iter().for_each(|line| line.still_waits(ballot));
    }

    /// Ends the turn of `ballot`, or takes it out of line.
    pub(crate) fn release(&mut self, key: &Key, ballot: &Ballot) {
        let left = self.lines.get_mut(key).and_then(|line| line.leave(ballot));
        self.mail.verdicts.extend(left.map(|queued| (queued, Verdict::Left)));
        self.end_turn(key, *ballot);
    }

    /// Ends the turn of a proposer whose accept it has voted for. The next one is shown that accept,
    /// and can build on it while the first is still storing it.
    pub(crate) fn voted(&mut self, key: &Key, bid: Bid) {
        if self.open.claim(key, bid) {
            self.end_turn(key, bid.ballot);
        }
    }

    /// Promises a proposal's ballot, or returns the higher one that was promised.
    pub(crate) fn admit(&mut self, now: Micros, key: Key, ballot: Ballot) -> Result<(), Ballot> {
        let line = self.line(now, key);
        if ballot < line.promised {
            return Err(line.promised);
        }
        if ballot > line.promised {
            line.promise(now, ballot, DEFAULT_TURN);
            self.advance(now, key);
        }
        Ok(())
    }

    /// The first `limit` after `after` of the superseded proposals that are wanted, in order.
    pub(crate) fn superseded_after(
        &self,
        after: Option<Instance>,
        limit: usize,
        is_wanted: impl Fn(&HeldProposal) -> bool,
    ) -> impl Iterator<Item = Proposal> {
        let all = self.superseded.values().flat_map(Superseded::iter);
        let wanted = all.filter(move |kept| is_wanted(&kept.proposal));
        in_order(wanted.map(|kept| (kept.instance, &kept.proposal)), after, limit)
    }

    /// The namespaces whose wanted superseded proposals weigh more than `bytes`.
    pub(crate) fn heavier_than(
        &self,
        bytes: usize,
        is_wanted: impl Fn(&HeldProposal) -> bool,
    ) -> BTreeSet<Namespace> {
        let weight = |own: &Superseded| -> usize {
            own.iter().map(|kept| &kept.proposal).filter(|p| is_wanted(p)).map(|p| p.weight()).sum()
        };
        self.superseded.iter().filter(|(_, own)| weight(own) > bytes).map(|(of, _)| *of).collect()
    }

    fn kept(&self, instance: &Instance) -> Option<&Kept> {
        self.superseded.get(&instance.0.namespace)?.get(instance)
    }

    /// The proposal that it holds in an instance, whether that is open or superseded.
    pub(crate) fn proposal(&self, instance: &Instance) -> Option<&HeldProposal> {
        self.open.get(instance).or_else(|| Some(&self.kept(instance)?.proposal))
    }

    /// Whether it keeps a superseded proposal that makes this one needless.
    pub(crate) fn has_superseded(&self, proposal: &Proposal) -> bool {
        let known = self.kept(&proposal.instance());
        known.is_some_and(|known| known.proposal.bid().ballot >= proposal.bid.ballot)
    }

    /// Remembers, for a while, a proposal on a superseded base, and that base's `successor` if known.
    pub(crate) fn keep_superseded(
        &mut self,
        now: Micros,
        proposal: HeldProposal,
        successor: Option<Stamp>,
    ) {
        let (instance, limit) = (proposal.instance(), self.limits.superseded_proposal_bytes);
        let new = || Superseded::new(self.lines.hasher.clone());
        let own = self.superseded.entry(instance.0.namespace).or_insert_with(new);
        own.keep(Kept { instance, proposal, successor, since: now });
        self.forget_while(instance.0.namespace, |bytes, _| bytes > limit);
    }

    /// Drops a namespace's oldest superseded proposals, for as long as the bytes of all of them and the
    /// time at which the oldest was superseded pass `test`.
    fn forget_while(&mut self, namespace: Namespace, test: impl Fn(usize, Micros) -> bool) {
        let Some(own) = self.superseded.get_mut(&namespace) else { return };
        let bounds = self.bounds.entry(namespace).or_default();
        while let bytes = own.bytes()
            && let Some(Kept { instance, proposal, .. }) = own.pop_if(|old| test(bytes, old.since))
        {
            own.upcoming().inspect(|soon| self.lines.prefetch(soon));
            let ballot = proposal.bid().ballot;
            if proposal.contents().0.generation < bounds.generation {
                continue;
            }
            bounds.horizon = bounds.horizon.max(ballot.time);
            // A liar may have passed on the proposal without its ceiling. Clients follow no promise
            // above the ceiling, and nobody has accepted such a proposal in this replica's place.
            bounds.floor = bounds.floor.max(bounds.horizon.min(bounds.ceiling));
            if let Some(line) = self.lines.get_mut(&instance.0) {
                line.horizon = line.horizon.max(ballot.time);
            }
        }
    }

    /// Ends the instances whose bases a durable record with `stamp` supersedes.
    pub(crate) fn supersede(&mut self, now: Micros, key: Key, stamp: &Stamp) {
        while let Some(Bid { base, ballot }) = self.open.first_bid(&key)
            && base < stamp.version
            && let Some((proposal, was_claimed)) = self.open.remove(&(key, base))
        {
            if !was_claimed {
                self.end_turn(&key, ballot);
            }
            self.offers.ended(key.namespace);
            self.keep_superseded(now, proposal, stamp.version.follows(&base).then_some(*stamp));
        }
    }

    /// The proposals that a promise on `key` shows.
    pub(crate) fn proposals(&self, key: Key, pursuit: Option<Pursuit>) -> Vec<Proposal> {
        let pursued = pursuit.and_then(|pursuit| self.kept(&(key, pursuit.base)));
        let pursued = pursued.map(|kept| &kept.proposal);
        self.open.of_key(&key).chain(pursued).map(HeldProposal::to_proposal).collect()
    }

    /// The successor that it has stored in an instance, while it remembers that.
    pub(crate) fn successor(&self, instance: &Instance) -> Option<Stamp> {
        self.kept(instance)?.successor
    }

    /// Whether a proposal that the pursuit needs may have been dropped, if its base is superseded.
    /// None below the pursuer's own is needed, nor any below one that is still kept.
    pub(crate) fn may_have_forgotten(&self, key: Key, pursuit: &Pursuit) -> bool {
        let kept = self.kept(&(key, pursuit.base)).map(|kept| kept.proposal.bid().ballot);
        let horizon = self.lines.get(&key).map(|line| line.horizon);
        pursuit.since.max(kept.unwrap_or_default()).time
            <= horizon.unwrap_or(self.bounds(&key.namespace).horizon)
    }

    /// What it holds that must drain once clients are idle.
    pub(crate) fn backlog(&self, namespace: &Namespace) -> [(&'static str, usize); 5] {
        [
            ("bytes of open proposals", self.open.bytes_of(namespace)),
            ("queued prepares", self.queued.values().sum()),
            ("timers of queues", self.timers.len()),
            (
                "bytes of superseded proposals",
                self.superseded.values().map(Superseded::bytes).sum(),
            ),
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
        for namespace in Vec::from_iter(self.superseded.keys().copied()) {
            self.forget_while(namespace, |_, since| since + memory <= now);
        }
    }

    /// Drops the promises that are older than `memory`.
    pub(crate) fn sweep(&mut self, now: Micros, memory: Micros) {
        self.expire(now, memory);
        self.offers.sweep(self.open.namespaces());
        self.superseded.retain(|_, own| own.bytes() > 0);
        self.open.sweep(now);
        self.queued.retain(|_, count| *count > 0);
        let is_crowded = self.lines.len() > self.limits.idle_promises;
        let mut slow_accepts = 0..SLOW_ACCEPTS;
        self.lines.retain(|key, line| {
            // Its proposer must fetch these from every member and send one back.
            let shown = || self.open.of_key(key).map(HeldProposal::weight).sum::<usize>() as Micros;
            let memory =
                if is_crowded { memory.min(SECOND) } else { memory + shown() * SLOWEST_BYTE };
            let idle = line.len() == 0
                && line.turn_ends.max(line.used + memory) <= now
                && !(line.awaits_accept(now, SLOWEST_ACCEPT) && slow_accepts.next().is_some());
            if idle {
                let bounds = self.bounds.entry(key.namespace).or_default();
                bounds.floor = bounds.floor.max(line.promised.time);
            }
            !idle
        });
    }
}
