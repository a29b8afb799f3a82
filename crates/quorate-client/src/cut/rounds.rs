//! Brings a copy up to date, in rounds, until one changes nothing.

use std::path::Path;
use std::time::{Duration, Instant};

use futures_executor::block_on;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use quorate_protocol::client::Success;
use quorate_protocol::composite::{Decisions, MAX_BYTES, Window};
use quorate_protocol::listing::{Pass, Witnesses};
use quorate_protocol::map::{Map, SLOTS, SlotSet};
use quorate_protocol::record::{Id, MAX_VALUE};
use quorate_protocol::rotation::Decree;
use quorate_protocol::time::{MILLISECOND, Micros, Now};

use super::feeds::{Feeds, State};
use super::spool::Spool;
use super::views::Verdict;
use super::{Copy, MAX_RECORDS, TICK, Unavailable};
use crate::Client;
use crate::error::{Error, Reason};
use crate::lanes::{Lanes, RUN};
use crate::scan::SLACK;

/// With more disputed ids than this, a round waits for lists beyond the first 2f+1.
const FEW_DISPUTES: usize = 256;
/// It waits for as long as those took, and at least this long.
const LEAST_GRACE: Duration = Duration::from_millis(100);
/// Rounds ask for holds once they are this short, or have stopped getting shorter.
const SHORT_ROUND: Duration = Duration::from_millis(50);
/// How long they then go on. It has room for four of the longest holds.
const PATIENCE: Duration = Duration::from_secs(35);
/// How long its reads may wait in queues.
const DELAY: Micros = 3 * MILLISECOND;

/// Why the rounds ended with no copy.
pub(super) enum Stop {
    /// Begin again. Records may have left the feeds without a trace.
    Changed(Map, Option<Decree>),
    Unavailable(Unavailable),
    Failed(Error),
}

impl<E: Into<Reason>> From<E> for Stop {
    fn from(error: E) -> Self {
        Self::Failed(Error::NotApplied(error.into()))
    }
}

/// An id to get, with its group's place in [`Rounds::groups`], and the lists' verdict.
type Wanted = (usize, Id, Verdict);

/// One attempt, under one map and one state of the namespace's rotation.
pub(super) struct Rounds<'a> {
    client: &'a Client,
    map: Map,
    rotation: Option<Decree>,
    pub(super) groups: Vec<Feeds>,
    pub(super) spool: Spool,
    pub(super) decisions: Decisions,
    lanes: Lanes,
    window: Window,
    /// The length of the longest record lately. It bounds the window.
    largest: usize,
}

impl<'a> Rounds<'a> {
    pub(super) fn new(
        client: &'a Client,
        (map, rotation): (Map, Option<Decree>),
        temp_dir: &Path,
    ) -> Result<Self, Stop> {
        let slots = &map.layout.slots;
        let mut groups = Vec::new();
        for first in (0..SLOTS).filter(|&slot| !slots[..slot].contains(&slots[slot])) {
            if map.layout.members(slots[first]).len() > Witnesses::BITS as usize {
                return Err(Stop::Unavailable(Unavailable::LargeGroups));
            }
            let pass = Pass {
                credential: client.access().credential.clone(),
                rotation: rotation.clone(),
                first,
                wanted: SlotSet::from_fn(|_| true),
                slack: SLACK,
                timeout: client.timeout_micros(),
            };
            groups.push(Feeds::spawn(client.access().key.clone(), map.clone(), pass)?);
        }
        Ok(Self {
            client,
            map,
            rotation,
            groups,
            spool: Spool::new(temp_dir)?,
            decisions: Decisions::default(),
            lanes: Lanes::to_one_group(client, 1),
            window: Window::new(Now::read().steady, DELAY),
            largest: MAX_VALUE,
        })
    }

    /// Ends when the copy is the namespace as it was when the last round began.
    pub(super) fn run(&mut self, mut progress: impl FnMut(u64, f64)) -> Result<(), Stop> {
        let (mut previous, mut held_since) = (Duration::MAX, None::<Instant>);
        for round in 0.. {
            let began = Instant::now();
            let wanted = self.list(round)?;
            let has_changed = self.get(&wanted, &mut progress)?;
            self.groups.iter().try_for_each(|feeds| self.check(&feeds.state()))?;
            if !has_changed {
                break;
            }
            let took = began.elapsed();
            if round > 0 && (took < SHORT_ROUND || took > previous / 4 * 3) {
                held_since.get_or_insert_with(Instant::now);
            }
            if held_since.is_some_and(|since| since.elapsed() > PATIENCE) {
                return Err(Stop::Unavailable(Unavailable::Busy));
            }
            previous = took;
            // Every get has ended, and one round covers all groups.
            self.groups.iter().for_each(|feeds| feeds.begin(round + 1, held_since.is_some()));
        }
        self.groups.iter_mut().for_each(Feeds::stop);
        Ok(())
    }

    fn check(&self, state: &State) -> Result<(), Stop> {
        let rank = |decree: &Option<Decree>| decree.as_ref().map(|decree| decree.rank());
        let known = [self.client.rotation(), state.rotation.clone(), self.rotation.clone()];
        let rotation = known.into_iter().max_by_key(rank).flatten();
        if state.newer_map.is_some() || rank(&rotation) > rank(&self.rotation) {
            let map = state.newer_map.as_ref().unwrap_or(&self.map);
            return Err(Stop::Changed(map.clone(), rotation));
        }
        // Otherwise f+1 honest members hold writes, which is enough to stop them.
        if state.old_members > self.map.faults() {
            return Err(Stop::Unavailable(Unavailable::OldServers));
        }
        Ok(())
    }

    /// Waits for the round's lists, and gives the ids whose copies they do not confirm.
    fn list(&self, round: u64) -> Result<Vec<Wanted>, Stop> {
        let (began, mut give_up) = (Instant::now(), None);
        let mut judged = vec![None::<(Witnesses, Vec<(Id, Verdict)>, usize)>; self.groups.len()];
        loop {
            let (mut records, mut is_worth_waiting) = (0, false);
            for (feeds, judged) in self.groups.iter().zip(&mut judged) {
                let state = feeds.state();
                self.check(&state)?;
                records += state.attested;
                if state.round < round {
                    continue;
                }
                if let (Some(reason), None) = (&state.failure, &judged) {
                    return Err(reason.clone().into());
                }
                let is_new = judged.as_ref().is_none_or(|(finished, _, disputes)| {
                    *disputes > FEW_DISPUTES && state.finished & !finished != 0
                });
                if is_new && state.finished.count_ones() as usize >= self.map.quorum() {
                    let ids = state.views.unconfirmed(state.finished);
                    let disputes = ids.iter().filter(|(_, it)| *it == Verdict::Disputed).count();
                    *judged = Some((state.finished, ids, disputes));
                }
                let is_disputed = judged.as_ref().is_some_and(|judged| judged.2 > FEW_DISPUTES);
                is_worth_waiting |= is_disputed && state.has_stragglers;
            }
            if round == 0 && records > MAX_RECORDS {
                return Err(Stop::Unavailable(Unavailable::ManyRecords));
            }
            if judged.iter().all(Option::is_some) {
                let now = Instant::now();
                let give_up = *give_up.get_or_insert(now + LEAST_GRACE.max(now - began));
                if !is_worth_waiting || now >= give_up {
                    break;
                }
            }
            std::thread::sleep(TICK);
        }
        let in_group = |(group, (_, ids, _)): (usize, (_, Vec<_>, _))| {
            ids.into_iter().map(move |(id, verdict)| (group, id, verdict))
        };
        let mut wanted =
            Vec::from_iter(judged.into_iter().flatten().enumerate().flat_map(in_group));
        // This spreads the gets over the groups.
        wanted.sort_unstable_by_key(|(_, id, _)| *id);
        Ok(wanted)
    }

    /// Gets each id, and says whether any was not what its copy is. If a get finds the version that
    /// one before the round found, the key had that version when the round began.
    fn get(
        &mut self,
        mut left: &[Wanted],
        progress: &mut impl FnMut(u64, f64),
    ) -> Result<bool, Stop> {
        let (total, room) = (left.len(), self.client.room().count(0));
        let (mut running, mut in_flight, mut has_changed) = (FuturesUnordered::new(), 0, false);
        loop {
            let window = (MAX_BYTES / self.largest.max(1)).clamp(1, self.window.size().min(room));
            while !left.is_empty() && in_flight + window.min(RUN) <= window {
                let (batch, rest) = left.split_at(left.len().min(window).min(RUN));
                let ids = Vec::from_iter(batch.iter().map(|(_, id, _)| *id));
                ids[1..].iter().for_each(|&id| _ = self.lanes.next(|| id));
                let (lane, now) = (self.lanes.next(|| ids[0]), Now::read().steady);
                let reads = lane.spawner().read_records(now + lane.timeout_micros(), ids);
                running.push(reads.map(move |reads| (batch, now, reads)));
                (left, in_flight) = (rest, in_flight + batch.len());
            }
            let Some((batch, began, reads)) = block_on(running.next()) else {
                return Ok(has_changed);
            };
            let now = Now::read().steady;
            for (&wanted, read) in batch.iter().zip(reads.map_err(Stop::Failed)?) {
                self.window.ended(began, now);
                has_changed |= self.keep(wanted, read)?;
            }
            in_flight -= batch.len();
            let done = total - left.len() - in_flight;
            progress(done as u64, done as f64 / total as f64);
        }
    }

    /// Makes a get's result the copy of its id. Says whether that changed the copy.
    fn keep(
        &mut self,
        (group, id, verdict): Wanted,
        read: Result<Success, Error>,
    ) -> Result<bool, Stop> {
        let read = match read {
            Err(error) if !error.reason().is_unreadable_record() => {
                return Err(Stop::Failed(error));
            }
            read => read.map(|read| read.found.zip(read.version)).map_err(|it| it.reason().clone()),
        };
        let found = read.as_ref().ok().and_then(Option::as_ref).map(|(found, _)| &found[..]);
        self.largest = found.map_or(0, <[u8]>::len).max(self.largest - self.largest / 16);
        let read = self.decisions.note(id, found).and(read);
        let mut state = self.groups[group].state();
        let copy = state.views.renew(id, verdict);
        *copy = match (read, &*copy) {
            (Ok(None), Copy::Absent) | (Err(_), Copy::Unreadable(_)) => return Ok(false),
            (Ok(Some((_, new))), Copy::Record(old, _)) if new == *old => return Ok(false),
            (Ok(None), _) => Copy::Absent,
            (Err(reason), _) => Copy::Unreadable(Box::new(reason)),
            (Ok(Some((plaintext, new))), _) => Copy::Record(new, self.spool.push(plaintext)?),
        };
        Ok(true)
    }
}
