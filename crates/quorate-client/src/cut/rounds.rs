//! Brings a copy up to date, in rounds, until one changes nothing.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::time::{Duration, Instant};

use quorate_engine::client::{Success, Times};
use quorate_engine::envelope::Space;
use quorate_engine::listing::{Pass, Witnesses};
use quorate_engine::transactions::resolve::receipt_keys;
use quorate_engine::transactions::status::State;
use quorate_protocol::map::{GroupId, Map, SlotSet};
use quorate_protocol::record::Id;
use quorate_protocol::time::{MILLISECOND, Micros, Now};
use quorate_protocol::wire::LONGEST_HOLD;

use super::feeds::Feeds;
use super::floor::Floor;
use super::gets::Gets;
use super::holds::Holds;
use super::increment::Base;
use super::suspects::Suspects;
use super::table::{AllLists, Table};
use super::undecided::Fate;
use super::views::{Copy, Mentions};
use super::{Patience, Settings, TICK, Unavailable};
use crate::Client;
use crate::error::{Error, Reason};
use crate::roll::{Roll, Sorted};
use crate::scan::SLACK;

/// With more rows at risk than this, a round waits for lists beyond the first 2f+1.
const FEW_AT_RISK: u64 = 256;
/// It waits for as long as those took, and this, and about as long as it would take to get the rows.
const LEAST_GRACE: Duration = Duration::from_millis(100);
const LEAST_TIME_PER_GET: Duration = Duration::from_micros(10);
/// A member may list this many more ids in a round than honest ones do, and a few for each row at risk.
const SPARE: u64 = 4096;
/// A round that has lacked 2f+1 lists for so long takes any list, however long.
const LONG_WAIT: Duration = Duration::from_secs(1);
/// Rounds ask for holds once they are this short, or have stopped getting shorter.
const SHORT_ROUND: Duration = Duration::from_millis(50);
/// A brief copy's hold lasts up to this long, or this many of the quickest round trips if that is longer.
const BRIEF_HOLD: Micros = 700 * MILLISECOND;
const TRIPS_A_HOLD: Micros = 12;
/// It has this many, and waits for as many rounds that are hardly shorter than the one before.
const BRIEF_TRIES: u32 = 3;
/// Clocks that leave a deadline in doubt for longer than this take most of a hold.
const LONG_DOUBT: Duration = Duration::from_millis(500);
/// It gives up only after this many rounds that were no shorter than the one before.
const LEAST_SETBACKS: u32 = 8;

/// Why a round did not end.
pub(super) enum Stop {
    /// Every list must begin again. The copies stay, since a fingerprint names one record in any group.
    Moved(Map),
    Unavailable(Unavailable),
    Failed(Error),
}

impl Stop {
    /// That of rounds which have given up.
    pub(super) fn outcome(self) -> Result<Unavailable, Error> {
        match self {
            Self::Moved(_) => unreachable!("the rounds go on under a new map"),
            Self::Unavailable(why) => Ok(why),
            Self::Failed(error) => Err(error),
        }
    }
}

impl<E: Into<Reason>> From<E> for Stop {
    fn from(error: E) -> Self {
        Self::Failed(Error::NotApplied(error.into()))
    }
}

/// A copy that is being taken.
pub(super) struct Rounds {
    client: Client,
    pub(super) settings: Settings,
    patience: Patience,
    map: Map,
    groups: BTreeMap<GroupId, Feeds>,
    /// Counts the lists that have begun.
    age: Arc<AtomicU32>,
    /// As of the last round that had many gets.
    time_per_get: Duration,
    pub(super) table: Table,
    pub(super) gets: Gets,
    /// The clocks, as they were just before the last round began.
    pub(super) times: Result<Times, Error>,
    timed_at: Instant,
    /// When that round began, and its lists.
    began_at: Instant,
    lists: AllLists,
    /// In how long a time that round's changes were made, unless it reads every key.
    span: Option<Duration>,
    /// The least time that a round's lists have taken.
    fastest: Micros,
    holds: Holds,
    suspects: Suspects,
    /// The round at which it can go on, if it has given up between two.
    pub(super) next_round: Option<u64>,
}

fn read_clocks(client: &Client) -> Result<Times, Error> {
    let asked = Now::read();
    Ok(client.times([]).wait()?.advanced(asked, Now::read()))
}

/// The clocks before a first round, and when they were read.
fn first_times(client: &Client, are_needed: bool) -> Result<(Result<Times, Error>, Instant), Stop> {
    match read_clocks(client) {
        Err(error) if are_needed => Err(Stop::Failed(error)),
        times => Ok((times, Instant::now())),
    }
}

impl Rounds {
    pub(super) fn new(
        client: &Client,
        settings: &Settings,
        base: Option<Base>,
    ) -> Result<Self, Stop> {
        let timeout = Duration::from_micros(client.timeout_micros());
        let patience = Patience { began: Instant::now(), timeout };
        let (times, timed_at) = first_times(client, base.is_some() && settings.needs_time)?;
        Ok(Self {
            client: client.clone(),
            settings: settings.clone(),
            patience,
            map: client.map(),
            groups: BTreeMap::new(),
            age: Arc::default(),
            time_per_get: LEAST_TIME_PER_GET,
            table: Table::new(&settings.temp_dir, settings.max_ids as u64 / 8),
            suspects: base.as_ref().map(|it| it.suspects.clone()).unwrap_or_default(),
            gets: Gets::new(client, settings, base, patience)?,
            times,
            timed_at,
            began_at: timed_at,
            lists: AllLists::default(),
            span: None,
            fastest: Micros::MAX,
            holds: Holds::default(),
            next_round: None,
        })
    }

    /// When the last round began. It counts on from clocks that the servers agreed with, since this machine's may have
    /// jumped since.
    pub(super) fn time(&self) -> Option<Micros> {
        let since = self.began_at.duration_since(self.timed_at).as_micros() as Micros;
        self.times.as_ref().ok().map(|it| it.later + since)
    }

    /// The floor for the changes after the last round, given the one that it had.
    pub(super) fn raise(&self, floor: &Floor) -> Floor {
        floor.raised(&self.map, &self.lists)
    }

    pub(super) fn next_suspects(&self) -> Suspects {
        self.suspects.clone().halved(FEW_AT_RISK)
    }

    /// Finds a floor, and copies nothing. A low one makes the first changes long, so it waits for members that lag.
    pub(super) fn first_floor(mut self) -> Result<Floor, Stop> {
        self.lists = loop {
            self.open_feeds(0)?;
            match self.take_claims() {
                Err(Stop::Moved(map)) => self.map = map,
                Ok(lists)
                    if self.patience.began.elapsed() < self.settings.patience
                        && Floor::lags(&self.map, &lists) =>
                {
                    std::thread::sleep(LEAST_GRACE.max(self.patience.began.elapsed() / 4));
                }
                lists => break lists?,
            }
        };
        let recovered = self.lists.values().filter_map(|it| it.recovered).max();
        Ok(self.raise(&Floor::lowest_after(recovered)))
    }

    /// A liar among the first 2f+1 lists could hold the floor down, so it waits a little for the others.
    fn take_claims(&mut self) -> Result<AllLists, Stop> {
        let began = Instant::now();
        self.wait_for_lists(0)?;
        let grace = 2 * began.elapsed() + LEAST_GRACE;
        while began.elapsed() < grace && self.groups.values().any(|it| it.state().has_stragglers) {
            std::thread::sleep(TICK);
        }
        Ok(self.take_lists(0)?.0)
    }

    /// It begins a hold of this length, unless one is under way or the members rest.
    fn begin_round(&mut self, round: u64, length: Option<Micros>) {
        let hold = self.holds.ask(Now::read().steady, length);
        (self.span, self.began_at) = (Some(self.began_at.elapsed()), Instant::now());
        self.groups.values().for_each(|feeds| feeds.begin(round, hold));
    }

    /// The length of the hold that should begin after a round which took so long, if one should.
    fn hold_after(&self, (previous, took): (Duration, Duration), stalls: u32) -> Option<Micros> {
        if !self.settings.is_brief {
            return (took < SHORT_ROUND || stalls > 0).then_some(LONGEST_HOLD);
        }
        let trip = self.fastest.min(self.gets.fastest);
        let length = trip.saturating_mul(TRIPS_A_HOLD).clamp(BRIEF_HOLD, LONGEST_HOLD);
        // The first held round has the last round's changes, so it waits for a shorter one. After a very long one,
        // a hold would only delay the writers.
        let is_near = took <= previous && took < Duration::from_micros(2 * length);
        (took < SHORT_ROUND || stalls >= BRIEF_TRIES && is_near).then_some(length)
    }

    /// Brings the times up to now. Reading the clocks would take a part of a hold, so under one it
    /// counts on from the last reading.
    fn update_times(&mut self, is_held: bool) {
        if !is_held && let Ok(times) = read_clocks(&self.client) {
            (self.times, self.timed_at) = (Ok(times), Instant::now());
        } else if let Ok(Times { earlier, later }) = &mut self.times {
            let elapsed = self.timed_at.elapsed();
            self.timed_at += elapsed;
            *earlier += elapsed.as_micros() as Micros;
            *later += elapsed.as_micros() as Micros;
        }
    }

    /// Begins `round` with new lists from every member of every group.
    fn open_feeds(&mut self, round: u64) -> Result<(), Stop> {
        self.groups.clear();
        self.began_at = Instant::now();
        self.span = self.gets.base.as_ref().map(|base| base.since.elapsed());
        let (layout, access) = (&self.map.layout, self.client.access());
        let firsts =
            BTreeMap::from_iter(layout.slots.iter().enumerate().rev().map(|(n, &it)| (it, n)));
        let max_ids = self.settings.max_ids / firsts.len();
        for (group, first) in firsts {
            if layout.members(group).len() > Witnesses::BITS as usize {
                return Err(Stop::Unavailable(Unavailable::LargeGroups));
            }
            let pass = Pass {
                credential: access.credential.clone(),
                first,
                wanted: SlotSet::from_fn(|_| true),
                slack: SLACK,
                timeout: self.client.timeout_micros(),
            };
            let (start, temp_dir) = ((round, self.age.clone()), self.settings.temp_dir.clone());
            let new_roll = move || Roll::new(max_ids, temp_dir.clone());
            let floor = self.gets.base.as_ref().map(|it| it.floor.clone());
            let feeds =
                Feeds::spawn(&access.key, (self.map.clone(), pass, floor), start, new_roll)?;
            self.groups.insert(group, feeds);
        }
        Ok(())
    }

    /// Ends when the copy is the namespace as it was when the last round began. If it has given up, a later call
    /// goes on with the same copy.
    pub(super) fn run(&mut self, mut progress: impl FnMut(u64, f64)) -> Result<(), Stop> {
        let (mut previous, mut length, mut stalls) = (None::<Duration>, None, 0);
        let (mut patience, mut wasted) = (self.settings.patience, Duration::ZERO);
        let (mut why, mut has_changed) = (Unavailable::Busy, true);
        let first = self.next_round.take();
        match first {
            None => self.open_feeds(0)?,
            Some(round) => {
                self.holds = Holds::default();
                self.gets.relax();
                (self.times, self.timed_at) = first_times(&self.client, self.settings.needs_time)?;
                self.begin_round(round, None);
            }
        }
        for round in first.unwrap_or(0).. {
            let began = Instant::now();
            let (hold, mut newer_map) = (self.holds.left(Now::read().steady), None);
            // Without times, the copy fails at its first deadline.
            let decisions = &mut self.gets.decisions;
            match self.times {
                Ok(times) if has_changed => decisions.begin(times),
                Ok(times) => decisions.go_on(times),
                Err(_) => {}
            }
            let ended = self.run_round((round, hold), &mut progress);
            let doubt = self.times.as_ref().map_or(0, |_| self.gets.decisions.doubt());
            // Rounds with no times have fixed no instant.
            has_changed = !matches!(ended, Ok(false)) || self.times.is_err();
            match ended {
                Ok(false) if doubt > 0 && self.gets.base.is_none() => {
                    let doubt = Duration::from_micros(doubt);
                    std::thread::sleep(doubt.saturating_sub(began.elapsed()));
                    wasted += doubt.min(patience / LEAST_SETBACKS);
                    why = if doubt > LONG_DOUBT { Unavailable::Clock } else { why };
                    self.update_times(true);
                    self.begin_round(round + 1, length);
                    continue;
                }
                Ok(false) => match self.follow_undecided_writes()? {
                    Fate::Kept if self.place_open_transactions()? => break,
                    Fate::Kept => why = Unavailable::Undecided,
                    Fate::Doubtful(older) => {
                        self.take_older(older)?;
                        why = Unavailable::Undecided;
                    }
                    Fate::Unfinished => {
                        // Such a round counts in full, with the part that is added below.
                        wasted += began.elapsed().saturating_sub(patience / LEAST_SETBACKS);
                        why = Unavailable::Unfinished;
                    }
                },
                Ok(true) => {}
                Err(Stop::Moved(map)) => newer_map = Some(map),
                Err(stop) => return Err(stop),
            }
            // A merge can outlast a hold, so it waits for as long as lookups stay cheap.
            let is_held = self.holds.left(Now::read().steady).is_some();
            self.table.compact(&self.map, if is_held { 12 } else { 0 })?;
            let took = began.elapsed();
            let has_shrunk = |share| previous.is_none_or(|it| took < it.mul_f64(share));
            stalls += u32::from(!has_shrunk(0.75));
            length = previous.and_then(|previous| self.hold_after((previous, took), stalls));
            if previous.is_none() {
                patience = patience.max(took);
            }
            if !has_shrunk(0.9) || newer_map.is_some() {
                wasted += took.min(patience / LEAST_SETBACKS);
            }
            let is_spent = self.holds.ended(Now::read().steady) >= BRIEF_TRIES;
            // A round that has begun in a hold may have found its last changes.
            if wasted >= patience || self.settings.is_brief && is_spent && hold.is_none() {
                self.groups.values().for_each(Feeds::release);
                self.next_round = Some(round + 1);
                return Err(Stop::Unavailable(why));
            }
            self.update_times(is_held || length.is_some());
            // Every get has ended, and one round covers all groups.
            previous = newer_map.is_none().then_some(took);
            if let Some(map) = newer_map {
                (self.map, length, stalls) = (map, None, 0);
                self.holds.release(Now::read().steady);
                self.open_feeds(round + 1)?;
            } else {
                self.begin_round(round + 1, length);
            }
        }
        Ok(())
    }

    /// Ends the hold, and learns what becomes of the copy's undecided writes.
    fn follow_undecided_writes(&mut self) -> io::Result<Fate> {
        self.holds.release(Now::read().steady);
        let (at_once, release) =
            (self.gets.at_once(), || self.groups.values().for_each(Feeds::release));
        let Gets { undecided, spool, .. } = &mut self.gets;
        undecided.follow(&self.client, (&self.table, spool), at_once, release)
    }

    /// Replaces copies by what their keys are known to hold.
    fn take_older(&mut self, mut older: Vec<(Id, Success)>) -> io::Result<()> {
        older.sort_unstable_by_key(|(id, _)| *id);
        let mut corrected = self.table.writer(&self.map)?;
        for (id, read) in older {
            let mut row = self.table.lookup()(id)?;
            self.gets.replace((&id, &mut row), Ok(read))?;
            corrected.push(id, &row)?;
        }
        self.table.add([corrected])
    }

    /// Adds the open transactions that must precede the copy's writes. Says whether it knows of all.
    fn place_open_transactions(&mut self) -> io::Result<bool> {
        let Gets { spool, decisions, .. } = &mut self.gets;
        spool.flush()?;
        decisions.find_spoiled(|name| {
            Ok(match self.table.lookup()(self.client.id_in(Space::Status, name))?.copy {
                Copy::Write { place, .. } => Some(spool.read(place)?.into()),
                Copy::Unreadable => Some(Default::default()),
                _ => None,
            })
        })?;
        decisions.find_receipts(|id| {
            let keys = receipt_keys(id, |space, name| self.client.id_in(space, name));
            let [first, second] = keys.map(|key| self.table.lookup()(key));
            Ok([first?, second?].iter().any(|row| matches!(row.copy, Copy::Write { .. })))
        })?;
        loop {
            let overtaken = decisions.overtaken(|id| match self.table.lookup()(id)?.copy {
                Copy::Write { origin, place, .. } => Ok(Some((spool.read(place)?.into(), origin))),
                _ => Ok(None),
            })?;
            if overtaken.is_empty() {
                return Ok(true);
            }
            tracing::debug!(count = overtaken.len(), "a snapshot follows transactions");
            let deadline = Now::read().steady + self.client.timeout_micros();
            let followed = pollster::block_on(self.client.spawner().follow(deadline, overtaken));
            let Ok(followed) = followed else { return Ok(false) };
            for (id, state) in followed {
                // Its owner has stopped. A writer aborts it, so that it can't commit later.
                if state == State::Open
                    && self.client.resolve(crate::TransactionId::Attempt(id)).wait() == Ok(true)
                {
                    return Ok(false);
                }
                decisions.place(id, state);
            }
        }
    }

    /// Says whether any copy has changed. `hold` is what was left of one when the round began.
    fn run_round(
        &mut self,
        (round, hold): (u64, Option<Micros>),
        progress: &mut impl FnMut(u64, f64),
    ) -> Result<bool, Stop> {
        let began = Instant::now();
        let quorate = self.wait_for_lists(round)?;
        let (lists, mentions) = self.take_lists(round)?;
        let (listing, mut count) = (began.elapsed(), 0);
        let progress = &mut |so_far, share| {
            count = so_far;
            progress(so_far, share);
        };
        self.fastest = self.fastest.min(listing.as_micros() as Micros);
        let wanted = self.gets.base.as_mut().map(|it| std::mem::take(&mut it.wanted));
        let mut review =
            self.table.review(&self.map, &lists, (mentions, wanted.unwrap_or_default()))?;
        let mut got = self.table.writer(&self.map)?;
        let has_changed =
            self.gets.run((&mut review, self.span), &mut got, progress).map_err(Stop::Failed)?;
        self.table.add([review.confirmed, got])?;
        self.lists = lists;
        self.suspects.add(std::mem::take(&mut self.gets.suspects), FEW_AT_RISK);
        let is_refused = hold.is_some() && self.groups.values().all(|it| it.state().is_unheld);
        if is_refused {
            self.holds.refused();
        }
        if count > FEW_AT_RISK {
            self.time_per_get =
                LEAST_TIME_PER_GET.max((began.elapsed() - listing).div_f64(count as f64));
        }
        let (hold, took) =
            (hold.filter(|_| !is_refused).map(Duration::from_micros), began.elapsed());
        tracing::debug!(
            round,
            ?hold,
            ?quorate,
            ?listing,
            ?took,
            count,
            has_changed,
            "a snapshot's round ended"
        );
        self.check()?;
        Ok(has_changed || self.gets.base.as_ref().is_some_and(|it| !it.wanted.is_empty()))
    }

    fn check(&self) -> Result<(), Stop> {
        let mut map = &self.map;
        let states = Vec::from_iter(self.groups.values().map(Feeds::state));
        for state in &states {
            state.breakdown.clone().map_or(Ok(()), Err)?;
            if state.has_gap {
                return Err(Stop::Unavailable(Unavailable::Gap));
            }
            map = state.newer_map.as_ref().filter(|it| it.epoch() > map.epoch()).unwrap_or(map);
        }
        if map.epoch() > self.map.epoch() { Err(Stop::Moved(map.clone())) } else { Ok(()) }
    }

    /// Fails if the lists must begin again, or if a group has lacked a quorum until `give_up`.
    fn check_quorums(&self, round: u64, give_up: &mut Option<Instant>) -> Result<(), Stop> {
        self.check()?;
        let failure = self.groups.values().find_map(|feeds| {
            let state = feeds.state();
            state.failure.clone().filter(|_| state.round == round)
        });
        let Some(error) = failure.map(Error::NotApplied) else { return Ok(()) };
        let is_over = Instant::now() >= *give_up.get_or_insert_with(|| self.patience.for_a_fault());
        if is_over || !error.is_retryable() { Err(Stop::Failed(error)) } else { Ok(()) }
    }

    /// Waits for 2f+1 lists from each group, and for more if they may spare many gets. Says how long the former took.
    fn wait_for_lists(&mut self, round: u64) -> Result<Duration, Stop> {
        let (began, mut quorate_after, mut give_up) = (Instant::now(), None, None);
        loop {
            self.check_quorums(round, &mut give_up)?;
            let (mut is_quorate, mut most_at_risk, mut most_in_vain) = (true, 0, 0);
            for (&group, feeds) in &self.groups {
                let mut state = feeds.state();
                if state.round != round || state.lists.finished.count_ones() < state.lists.quorum {
                    is_quorate = false;
                    state.spare = if began.elapsed() > LONG_WAIT { u64::MAX } else { state.spare };
                } else if state.has_stragglers {
                    let at_risk = self.table.at_risk(group, &state.lists);
                    state.spare = state.spare.max(SPARE + 4 * at_risk);
                    // Whole lists have not been compared yet, so any of their ids may be disputed.
                    let unknown = if state.spare == u64::MAX { state.listed } else { 0 };
                    most_at_risk = most_at_risk.max(at_risk + unknown);
                    most_in_vain = most_in_vain.max(self.suspects.at_risk(group, &state.lists));
                }
            }
            if is_quorate {
                let took: Duration = *quorate_after.get_or_insert_with(|| began.elapsed());
                let gets = self.time_per_get.mul_f64(most_at_risk as f64)
                    + LEAST_TIME_PER_GET.mul_f64(most_in_vain as f64);
                let grace = took + LEAST_GRACE + gets;
                if most_at_risk.max(most_in_vain) <= FEW_AT_RISK || began.elapsed() >= took + grace
                {
                    for (&group, feeds) in &self.groups {
                        self.suspects.acquit(group, &feeds.state().lists);
                    }
                    return Ok(took);
                }
            }
            std::thread::sleep(TICK);
        }
    }

    fn take_lists(&self, round: u64) -> Result<(AllLists, Vec<Sorted<Mentions>>), Stop> {
        let (began, mut give_up) = (Instant::now(), None);
        let (mut all_lists, mut mentions) = (AllLists::default(), Vec::<Sorted<_>>::new());
        self.groups.values().for_each(Feeds::take);
        for (&group, feeds) in &self.groups {
            let (lists, roll) = loop {
                if let Ok(taken) = feeds.taken.recv_timeout(TICK) {
                    break taken;
                }
                self.check_quorums(round, &mut give_up)?;
                if began.elapsed() > LONG_WAIT {
                    feeds.state().spare = u64::MAX;
                }
            };
            feeds.state().spare = SPARE;
            all_lists.insert(group, lists);
            mentions.push(Box::new(roll.finish()?));
        }
        Ok((all_lists, mentions))
    }
}
