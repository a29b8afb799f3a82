//! When each follower acts, how much it asks for, and which peer is asked for a record first.
//!
//! Nothing here decides whether a merge is complete. A mistake can only make repair slow.

use std::collections::{BTreeSet, VecDeque};

use super::effort::SLICE;
use super::peers::{Follower, Followers, Step};
use crate::map::NodeId;
use crate::record::Key;
use crate::replica::Replica;
use crate::storage::Storage;
use crate::table::{Table, table};
use crate::time::{MILLISECOND, Micros, SECOND};
use crate::wire::MAX_SPAN;

/// A follower that finds a missed write this far from the feed's end has a backlog.
const BACKLOG: u64 = 4096;
/// How long a peer that was slow, or forged a record, is the last to be asked.
const DISTRUST: Micros = 10 * SECOND;
/// The least and the most that a follower waits in silence before it begins its pass again.
const MIN_TIMEOUT: Micros = SECOND;
const MAX_TIMEOUT: Micros = 120 * SECOND;

/// What one follower has seen of its peer's speed and feed.
pub(super) struct Pace {
    /// A peer that has lied is asked nothing until then.
    pub(super) not_before: Micros,
    /// When it may next ask for unreadable records.
    pub(super) mend_after: Micros,
    /// The last round trip, the shortest, and the longest of late.
    round_trip: Micros,
    least_trip: Micros,
    long_trip: Micros,
    /// The longest that it has waited in vain since a pass last ended. The small requests with which a
    /// pass begins say nothing of how long its large ones take.
    longest_wait: Micros,
    /// Whether the last page listed nothing that this replica lacked.
    pub(super) is_trailing: bool,
    /// Whether it has much to fetch, if that is known.
    pub(super) backlog: Option<bool>,
    /// How much of the peer's feed is left, with the page in hand.
    pub(super) lag: u64,
    /// When the lag was at its peak, and what it was.
    peak: (Micros, u64),
}

impl Default for Pace {
    fn default() -> Self {
        Self {
            not_before: 0,
            mend_after: 0,
            round_trip: 0,
            least_trip: Micros::MAX,
            long_trip: 0,
            longest_wait: 0,
            is_trailing: false,
            backlog: None,
            lag: 0,
            peak: (0, 0),
        }
    }
}

impl Pace {
    pub(super) fn answered(&mut self, round_trip: Micros) {
        self.round_trip = round_trip;
        self.least_trip = self.least_trip.min(round_trip);
        self.long_trip = round_trip.max(self.long_trip - self.long_trip / 8);
    }

    pub(super) fn timeout(&self) -> Micros {
        (2 * self.round_trip.max(self.longest_wait)).clamp(MIN_TIMEOUT, MAX_TIMEOUT)
    }

    pub(super) fn timed_out(&mut self, waited: Micros) {
        self.longest_wait = self.longest_wait.max(waited);
    }

    pub(super) fn pass_ended(&mut self) {
        self.longest_wait = 0;
    }

    /// How long it lets another follower's fetch take.
    pub(super) fn patience(&self) -> Micros {
        20 * MILLISECOND + 3 * self.long_trip
    }

    /// Notes that a page is done, and whether it listed a missed write.
    pub(super) fn note_progress(&mut self, now: Micros, remaining: u64, has_missed: bool) {
        self.backlog = match self.backlog {
            _ if remaining == 0 => Some(false),
            _ if has_missed && remaining >= BACKLOG => Some(true),
            known => known,
        };
        self.lag = remaining;
        if remaining == 0 || remaining > self.peak.1 {
            self.peak = (now, remaining);
        }
    }

    fn seconds_left(&self, now: Micros) -> Option<u64> {
        let done = u128::from(self.peak.1.saturating_sub(self.lag));
        let micros = (u128::from(self.lag) * u128::from(now - self.peak.0)).checked_div(done)?;
        u64::try_from(micros / u128::from(SECOND)).ok()
    }
}

/// How the followers share the event loop and the fetching.
pub(crate) struct Schedule {
    /// Which follower last claimed a key, and when.
    pub(super) claims: Table<Key, (NodeId, Micros)>,
    /// Until when nobody waits for a peer's fetches, latest first.
    distrusted: VecDeque<(NodeId, Micros)>,
    /// What is left of this turn's slice.
    pub(super) effort_left: Micros,
    /// Until then, a follower that has yet to show a backlog or none counts as having one.
    unsure_until: Micros,
    /// Whether the replica tells clients to read elsewhere.
    pub(crate) behind: bool,
}

impl Schedule {
    pub(super) fn new(now: Micros, seed: u64) -> Self {
        let (claims, distrusted) = (table(seed), VecDeque::new());
        Self { claims, distrusted, effort_left: 0, unsure_until: now + SECOND, behind: true }
    }

    pub(super) fn spend(&mut self, effort: Micros) {
        self.effort_left = self.effort_left.saturating_sub(effort);
    }

    pub(super) fn is_distrusted(&self, peer: NodeId, now: Micros) -> bool {
        self.distrusted.iter().any(|&(other, until)| other == peer && now < until)
    }
}

impl Follower {
    /// Notes that part of a reply has come. No request is repeated while that goes on.
    pub(crate) fn receiving(&mut self, now: Micros) {
        if self.asked.is_some() {
            self.wake = self.wake.max(now + self.pace.timeout());
        }
    }
}

impl Followers {
    /// Drops the claims of pages that are no longer being taken in.
    pub(crate) fn expire_claims(&mut self) {
        let each = &self.each;
        self.schedule.claims.retain(|_, (peer, since)| {
            matches!(each.get(peer), Some(Some(Follower { step: Step::Taking(intake), .. })) if intake.began <= *since)
        });
    }

    /// Whether more than `faults` of its group, and so an honest one, show a backlog. Just after a
    /// start, so does each that has yet to show otherwise.
    fn has_backlog(&self, now: Micros, faults: usize) -> bool {
        let shows = |f: &&Follower| f.pace.backlog.unwrap_or(now < self.schedule.unsure_until);
        self.iter().filter(shows).filter(|follower| self.is_mate(follower.peer)).count() > faults
    }

    /// Makes a peer the last to be asked for records. That goes for a third of them at most, as a
    /// stall of this replica makes all look slow.
    pub(crate) fn distrust(&mut self, peer: NodeId, now: Micros) {
        self.schedule.distrusted.retain(|(other, _)| *other != peer);
        self.schedule.distrusted.push_front((peer, now + DISTRUST));
        self.schedule.distrusted.truncate(self.each.len() / 3);
    }

    /// The median guess, which liars can't move far.
    pub(crate) fn seconds_left(&self, now: Micros) -> Option<u64> {
        let mut guesses: Vec<u64> = self.iter().filter_map(|f| f.pace.seconds_left(now)).collect();
        guesses.sort_unstable();
        guesses.get(guesses.len() / 2).copied()
    }
}

impl<S: Storage> Replica<S> {
    /// Whether it has much to fetch, and clients are reading elsewhere.
    fn is_rebuilding(&self) -> bool {
        self.followers.schedule.behind
            && self.followers.iter().any(|follower| follower.pace.lag >= BACKLOG)
    }

    /// How many times the least to ask for at once. A long reply holds up live requests, which matters
    /// less where they take long anyway. A group that is being copied is slow on purpose, so there
    /// only its distance counts.
    pub(crate) fn span(&self, follower: &Follower) -> u8 {
        if self.is_rebuilding() {
            return MAX_SPAN;
        }
        let is_copying = !self.sources.is_empty() && !self.is_merging();
        let trip = if is_copying { follower.pace.least_trip } else { follower.pace.round_trip };
        (trip / (4 * MILLISECOND)).clamp(1, MAX_SPAN.into()) as u8
    }

    /// Moves the followers whose time has come, longest waiting first, for one slice.
    pub(crate) fn poll_followers(&mut self) {
        let now = self.now.steady;
        if self.mending.count() == 0 {
            self.review_damage();
        }
        let landed = self.followers.unlanded.extract_if(..=self.counters.commits, |_, _| true);
        self.counters.repaired += landed.map(|(_, records)| records).sum::<u64>();
        // Clients read elsewhere while it is behind, and ask nothing of one that merges.
        self.followers.schedule.effort_left =
            match (self.is_merging(), self.followers.schedule.behind) {
                (true, _) => 12 * SLICE,
                (false, true) => 6 * SLICE,
                (false, false) => SLICE,
            };
        let due = self.followers.iter().filter(|f| f.wake <= now).map(|f| (f.wake, f.peer));
        for (_, peer) in due.collect::<BTreeSet<_>>() {
            if self.followers.schedule.effort_left > 0 {
                self.with_follower(peer, Self::follow);
            }
        }
        let behind = self.followers.has_backlog(now, self.state.map.faults());
        if std::mem::replace(&mut self.followers.schedule.behind, behind) != behind {
            self.announce();
        }
    }
}
