//! What a replica says of itself: its standing and its status. Nothing here decides whether it votes.

use std::cell::RefCell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

use super::courtesy::Courtesy;
use super::duties::{Duty, Role};
use super::follower::RETRY;
use super::peers::Follower;
use crate::Replica;
use crate::pass::Progress;
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::incarnation::Standing;
use quorate_protocol::map::{NodeId, Phase};
use quorate_protocol::record::{Key, Namespace};
use quorate_protocol::status::{Cause, Counters, FeedStatus, MAX_STUCK, Status, Stuck};
use quorate_protocol::storage::Storage;
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};

/// A replica that has this many keys of a peer left to list or look up has a backlog.
const BACKLOG: u64 = 4096;
/// Until it has first caught up, and for at most this long after a start, any lag counts as a backlog.
/// Its peers may have yet to show how much there is.
const UNSURE: Micros = SECOND;
/// How often a replica that votes looks whether it is behind.
const REVIEW_INTERVAL: Micros = 200 * MILLISECOND;
/// How often a newcomer looks whether it has merged, in the first second of a switch.
const SWITCH_INTERVAL: Micros = 2 * MILLISECOND;
/// A lag that has not fallen for this long gives no estimate of its end.
const STANDSTILL: Micros = 10 * SECOND;
/// How many namespaces one sweep looks at.
const NAMESPACES_PER_SWEEP: usize = 512;
/// A watermark is stuck once it has been held back for this many lags of the minimum ballot.
const STUCK_LAGS: Micros = 3;

/// A watermark, or the lowest claim, that has somewhere to rise to.
struct Holdup {
    /// The holdup ends when this is reached.
    goal: Ballot,
    since: Micros,
    cause: Cause,
    /// Whether it holds up a merge.
    is_merging: bool,
    keys: u64,
}

#[derive(Default)]
pub(super) struct Report {
    /// Whether the replica tells clients to read elsewhere.
    is_behind: bool,
    /// Whether it has voted without being behind since it started.
    has_caught_up: bool,
    /// Whether the change under way may not settle yet.
    is_adopting: bool,
    /// When its lag was at its peak, and what it was.
    peak: (Micros, u64),
    /// The same for its lowest since then.
    lowest: (Micros, u64),
    courtesy: Option<Courtesy>,
    /// When a switch last began or ended.
    pub(super) switched_at: Option<Micros>,
    /// How many fetched writes are in the commit in flight.
    pub(super) unlanded: u64,
    /// By namespace, the serial number of the set, and whether it is a claim's.
    holdups: BTreeMap<(Namespace, u64, bool), Holdup>,
    last_reviewed: Option<Namespace>,
    damage: RefCell<Damage>,
}

#[derive(Default)]
struct Damage {
    /// The tops that were unreadable at the last look.
    unreadable: BTreeSet<Key>,
    count: u64,
}

impl<S: Storage> Replica<S> {
    /// About how many of a peer's keys it has yet to list or look up.
    fn lag_behind(&self, peer: NodeId, roles: &[Role]) -> u64 {
        let sets = self.sets.each.iter().filter(|set| roles.contains(&set.duty.role));
        sets.fold(0, |sum, set| sum.saturating_add(set.passes.lag(peer)))
    }

    /// The lag that more than f peers show, and so an honest one.
    fn lag(&self, roles: &[Role]) -> u64 {
        let mut lags = Vec::from_iter(self.peers.each.keys().map(|it| self.lag_behind(*it, roles)));
        lags.sort_unstable_by_key(|lag| Reverse(*lag));
        lags.get(self.state.map.faults()).copied().unwrap_or(0)
    }

    pub(super) fn review_progress(&mut self) {
        let (now, lag) = (self.now.steady, self.lag(&[Role::Owner, Role::Newcomer]));
        let has_unmerged = self.sets.in_role(Role::Owner).any(|set| set.passes.is_merging());
        let is_unsure = !self.peers.report.has_caught_up && now < self.peers.started + UNSURE;
        let backlog = if is_unsure { 1 } else { BACKLOG };
        let is_behind = has_unmerged || self.lag(&[Role::Owner]) >= backlog;
        // An owner needs no more from the old group, so a namespace that waits for a writer holds up no change.
        let has_resumed = self.sets.in_role(Role::Owner).all(|set| set.passes.has_resumed(now));
        // But a settled map would not show that it stands for a lost disk there.
        let hides_a_loss = has_unmerged && self.state.may_be_swapped_in();
        let is_adopting = matches!(self.state.map.phase, Phase::Switching { .. })
            && (self.state.is_adopting() || !has_resumed || hides_a_loss);
        let is_busy = is_behind || is_adopting || !self.state.is_voting() || !self.has_copied();
        let is_awaited = self.peers.report.switched_at.is_some_and(|at| now < at + SECOND);
        self.peers.review_at = now
            + match is_adopting && is_awaited {
                true => SWITCH_INTERVAL,
                false if is_busy => RETRY,
                false => REVIEW_INTERVAL,
            };
        self.review_courtesy();

        let report = &mut self.peers.report;
        report.has_caught_up |= !is_behind && self.state.is_voting();
        if lag == 0 || lag > report.peak.1 {
            (report.peak, report.lowest) = ((now, lag), (now, lag));
        } else if lag < report.lowest.1 {
            report.lowest = (now, lag);
        }
        if (report.is_behind, report.is_adopting) != (is_behind, is_adopting) {
            (report.is_behind, report.is_adopting) = (is_behind, is_adopting);
            self.announce();
        }
    }

    /// Only a first copy holds back. The group is short of a member until any other repair ends.
    fn review_courtesy(&mut self) {
        let is_copying = matches!(self.state.map.phase, Phase::Copying { .. });
        let lag = if is_copying { self.lag(&[Role::Newcomer]) } else { 0 };
        let (now, courtesy) = (self.now.steady, &mut self.peers.report.courtesy);
        courtesy.take_if(|_| lag < BACKLOG);
        let times = (lag >= BACKLOG).then(self.tuning.thread_times).flatten();
        let rest = times
            .map_or(0, |it| courtesy.get_or_insert(Courtesy::new(now, it)).review(now, lag, it));
        for set in &mut self.sets.each {
            set.passes.set_rest(if set.duty.role == Role::Newcomer { rest } else { 0 });
        }
    }

    /// How many tops are unreadable, and how many have ever been seen to be. Each look counts, since a top can be
    /// mended before the next sweep, and a count that has been reported must not fall.
    fn count_damage(&self) -> (u64, u64) {
        let Damage { unreadable, count } = &mut *self.peers.report.damage.borrow_mut();
        let before =
            std::mem::replace(unreadable, self.store.unreadable_tops().into_iter().collect());
        *count += unreadable.difference(&before).count() as u64;
        (unreadable.len() as u64, *count)
    }

    /// Counts newly damaged tops, and notes what holds back the next few namespaces.
    pub(super) fn review_namespaces(&mut self) {
        self.count_damage();
        let (now, report) = (self.now.steady, &mut self.peers.report);
        let (all, mut holdups) = (&self.sets.namespaces, std::mem::take(&mut report.holdups));
        let rest = all.range((report.last_reviewed.map_or(Unbounded, Excluded), Unbounded));
        let due = Vec::from_iter(rest.take(NAMESPACES_PER_SWEEP).copied());
        report.last_reviewed = due.last().copied().filter(|last| all.last() != Some(last));
        let is_watched = |duty: &Duty| {
            matches!(duty.role, Role::Owner | Role::Newcomer) && !duty.is_put_off(&self.state)
        };
        let sets = || self.sets.each.iter().filter(|set| is_watched(&set.duty));
        holdups.retain(|it, _| all.contains(&it.0) && sets().any(|set| set.serial == it.1));
        for (set, &namespace) in sets().flat_map(|set| due.iter().map(move |it| (set, it))) {
            let Some(progress) = set.passes.progress(now, self, &namespace) else { continue };
            let Progress { watermark, cause, lowest_claim, is_merging, unsettled_keys, .. } =
                progress;
            let cause = cause.filter(|_| is_merging || set.duty.role == Role::Owner);
            let own =
                cause.filter(|it| !matches!(it, Cause::Unclaimed(_))).map(|it| (watermark, it));
            let claim = lowest_claim.map(|(ballot, members)| (ballot, Cause::Unclaimed(members)));
            for (is_claim, found) in [(false, own), (true, claim)] {
                let name = (namespace, set.serial, is_claim);
                let (earlier, Some((ballot, cause))) = (holdups.remove(&name), found) else {
                    continue;
                };
                // A liar's claim could creep up for ever, so a claim must catch up.
                let goal = if is_claim { watermark } else { ballot.next().unwrap_or(Ballot::MAX) };
                let earlier = earlier.filter(|it| ballot < it.goal);
                let (goal, since) = earlier.map_or((goal, now), |it| (it.goal, it.since));
                let keys = unsettled_keys as u64;
                holdups.insert(name, Holdup { goal, since, cause, is_merging, keys });
            }
        }
        self.peers.report.holdups = holdups;
    }

    fn stuck(&self, caller: Option<Namespace>) -> Vec<Stuck> {
        let least = STUCK_LAGS * self.tuning.passes.acceptor.minimum_lag;
        let shown = |(&(namespace, ..), holdup): (&(Namespace, _, _), &Holdup)| {
            let Holdup { since, cause, is_merging, keys, .. } = holdup;
            // A register has one key, which is never dropped. Its merge is part of its namespace's.
            let is_part = *is_merging && self.is_register(namespace);
            let namespace = if is_part { namespace.register() } else { namespace };
            let age = self.now.steady - since;
            let is_shown = age >= least
                && caller.is_none_or(|own| own == namespace)
                && self.is_listed(namespace);
            is_shown
                .then(|| (*is_merging, Stuck { namespace, age, cause: cause.clone(), keys: *keys }))
        };
        let closed = |&namespace: &Namespace| {
            let eras = self.verifier.eras(&namespace).filter(|it| it.is_closed())?;
            let age = self.now.wall.saturating_sub(Micros::from(eras.latest().0) * SECOND);
            (caller.is_none_or(|own| own == namespace))
                .then_some((false, Stuck { namespace, age, cause: Cause::Closed, keys: 0 }))
        };
        let mut stuck = Vec::from_iter(self.peers.report.holdups.iter().filter_map(shown));
        // Other holdups follow from a merge that waits, so its cause comes first.
        stuck.sort_by_key(|(is_merging, it)| (it.namespace, !is_merging));
        stuck.dedup_by_key(|(_, it)| it.namespace);
        stuck.extend(self.sets.namespaces.iter().filter_map(closed));
        stuck.sort_by_key(|(is_merging, it)| Reverse((*is_merging, it.age)));
        stuck.into_iter().take(MAX_STUCK).map(|(_, it)| it).collect()
    }

    fn seconds_left(&self) -> Option<u64> {
        let (lag, (since, peak)) =
            (self.lag(&[Role::Owner, Role::Newcomer]), self.peers.report.peak);
        let done = u128::from(peak.saturating_sub(lag));
        let micros = (u128::from(lag) * u128::from(self.now.steady - since)).checked_div(done)?;
        let is_falling = self.now.steady < self.peers.report.lowest.0 + STANDSTILL;
        u64::try_from(micros / u128::from(SECOND)).ok().filter(|_| lag > 1 && is_falling)
    }

    /// Brings the standing up to date.
    pub(crate) fn announce(&mut self) {
        let (state, report) = (&self.state, &self.peers.report);
        // Its peers may still be the last map's, and nobody can check the incarnation of one that has left.
        let mates = self.peers.mates().filter(|peer| state.map.nodes.contains_key(peer));
        let mates = mates.filter_map(|peer| self.incarnation_of(peer));
        let group = state.me.and_then(|me| state.map.layout.group_with(me));
        let standing = Standing {
            adopting: report.is_adopting,
            behind: report.is_behind,
            is_restored: self.sets.holds_clients(),
            leftovers: Some(state.leftovers.clone()).filter(|slots| slots.count() > 0),
            is_overridden: group.is_some_and(|group| self.is_in_emergency(group)),
            grace: self.tuning.passes.grace.div_ceil(SECOND).try_into().unwrap_or(u32::MAX),
            incarnations: state.identity.incarnation.iter().chain(mates).cloned().collect(),
            ..Standing::of(&state.map, state.identity.condition)
        };
        self.sessions.announce(&self.state.map, standing);
    }

    /// Its report, for a client of the `caller` namespace or else for the operator.
    pub(crate) fn own_status(&self, caller: Option<Namespace>) -> Status {
        let report = &self.peers.report;
        let is_catching_up = report.is_behind || self.is_merging() || !self.has_copied();
        let lacks_room = self.peers.iter().any(|follower| follower.skipped.is_some())
            || report.holdups.values().any(|holdup| holdup.cause == Cause::Full)
            || self.lacks_room_for_copy();
        let mut standing = self.sessions.standing().clone();
        // The feeds show no lag for peers that it can't reach.
        standing.behind |= lacks_room || !self.is_informed();
        let feed = |&Follower { peer, connected, lies, last_offence, .. }: &Follower| {
            let lag = self.lag_behind(peer, &[Role::Owner, Role::Newcomer]);
            let lag = if connected { lag.max(report.unlanded) } else { 0 };
            FeedStatus { peer, connected, lag, lies, last_offence }
        };
        let (unreadable, damaged) = self.count_damage();
        Status {
            standing,
            wait: self.wait(),
            feeds: self.peers.iter().map(feed).collect(),
            stuck: self.stuck(caller),
            records: caller.map(|namespace| self.store.usage(&namespace).keys),
            copied: self.has_copied(),
            seconds_left: self.seconds_left().filter(|_| is_catching_up),
            disk_full: self.is_out_of_space(),
            lacks_room,
            free_bytes: self.store.space().free_bytes,
            index_percent: self.keys().percent(),
            unreadable,
            commit_age: self.staging.commit_age(self.now.steady),
            reached_by: self.sessions.reached_by(self.peers.mates()),
            release: quorate_protocol::status::release(),
            sessions: self.sessions.count() as u64,
            counters: Counters { refused: self.sessions.refused, damaged, ..self.counters },
        }
    }
}
