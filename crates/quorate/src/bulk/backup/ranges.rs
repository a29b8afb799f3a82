//! Copies the slots that have no range or patch yet, on a few threads for each group.

use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use anyhow::Result;
use quorate_client::cut::Record;
use quorate_client::{Client, ScanPosition};
use quorate_protocol::map::{SLOTS, SlotSet};

use super::directory::{Directory, Survey};
use super::format::{Link, Range};
use super::index::{Comparison, Unmet};
use crate::bulk::patience::Patience;
use crate::bulk::source::{Reading, Skipped, explain};

/// About how long a range takes, which is what a kill loses.
const RANGE_TIME: Duration = Duration::from_secs(2);
/// How many slots a thread's first range has. At two billion keys, one already takes longer than that.
const FIRST_RANGE: usize = 1;
/// One thread, with its client's, reads about a quarter as fast as a group can answer.
pub(super) const COPIERS_A_GROUP: usize = 4;

/// The work that the threads share.
pub(super) struct Plan {
    state: Mutex<State>,
    has_changed: Condvar,
}

struct State {
    /// The last step, and the slots to copy after it.
    work: Option<(Link, SlotSet)>,
    /// The slots that are being copied.
    begun: SlotSet,
    /// Whether a range has ended that left no work.
    has_ended: bool,
    failure: Option<anyhow::Error>,
    is_over: bool,
}

impl State {
    fn left(&self) -> usize {
        self.begun.count() + self.work.as_ref().map_or(0, |(_, slots)| slots.count())
    }
}

impl Plan {
    pub(super) fn new() -> Self {
        let begun = SlotSet::from_fn(|_| false);
        let state = State { work: None, begun, has_ended: false, failure: None, is_over: false };
        Self { state: Mutex::new(state), has_changed: Condvar::new() }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Has those of the `own` slots copied that a new survey finds due. It fails if a thread has. No range ends
    /// meanwhile, so the survey shows each that is no longer under way.
    pub(super) fn renew(
        &self,
        own: &SlotSet,
        survey: impl FnOnce() -> Result<Option<Survey>>,
    ) -> Result<Option<Survey>> {
        let mut state = self.state();
        state.failure.take().map_or(Ok(()), Err)?;
        let survey = survey()?;
        let due = |it: &Survey| own.without(&it.done());
        let work = survey.as_ref().map(|it| (it.last.link, due(it).without(&state.begun)));
        (state.work, state.has_ended) = (work, false);
        self.has_changed.notify_all();
        Ok(survey)
    }

    /// How many slots are yet to be copied.
    pub(super) fn left(&self) -> usize {
        self.state().left()
    }

    /// Waits until the work has ended or failed, or for this long.
    pub(super) fn wait(&self, time: Duration) {
        let goes_on = |state: &mut State| !state.has_ended && state.failure.is_none();
        drop(self.has_changed.wait_timeout_while(self.state(), time, goes_on));
    }

    /// Gives what ends the threads when it is dropped.
    pub(super) fn ending(&self) -> Ending<'_> {
        Ending(self)
    }

    /// Waits for up to `count` slots of one group. It prefers a group that other threads are reading least, and leaves
    /// them some of it.
    fn take(&self, client: &Client, (least, count): (usize, usize)) -> Option<(Link, SlotSet)> {
        let is_idle = |it: &mut State| !it.is_over && it.left() == it.begun.count();
        let state = self.has_changed.wait_while(self.state(), is_idle);
        let State { work, begun, is_over, .. } =
            &mut *state.unwrap_or_else(PoisonError::into_inner);
        let ((after, due), map) = (work.as_mut().filter(|_| !*is_over)?, client.map());
        let of_group = |group: &_| SlotSet::from_fn(|slot| map.layout.slots[slot] == *group);
        let groups =
            map.layout.groups.keys().map(of_group).filter(|it| it.intersection(due).count() > 0);
        let left = groups.min_by_key(|it| it.intersection(begun).count())?.intersection(due);
        let slots = left.lowest(count.min((left.count() / COPIERS_A_GROUP).max(least)));
        (*due, *begun) = (due.without(&slots), begun.union(&slots));
        Some((*after, slots))
    }

    fn finish(&self, slots: &SlotSet, outcome: Result<()>) {
        let mut state = self.state();
        state.begun = state.begun.without(slots);
        state.has_ended |= state.left() == 0;
        state.failure = state.failure.take().or(outcome.err());
        state.is_over |= state.failure.is_some();
        self.has_changed.notify_all();
    }
}

pub(super) struct Ending<'a>(&'a Plan);

impl Drop for Ending<'_> {
    fn drop(&mut self) {
        self.0.state().is_over = true;
        self.0.has_changed.notify_all();
    }
}

/// One thread's part of the work.
pub(super) struct Copier<'a> {
    pub(super) plan: &'a Plan,
    pub(super) directory: &'a Directory<'a>,
    pub(super) comparison: &'a Comparison<'a>,
    pub(super) client: Client,
    pub(super) reading: Reading,
    pub(super) skipped: &'a Skipped,
    pub(super) patience: Patience,
}

impl Copier<'_> {
    pub(super) fn run(mut self) {
        let mut count = FIRST_RANGE;
        while let Some((after, slots)) = self.plan.take(&self.client, (count.div_ceil(8), count)) {
            let began = Instant::now();
            self.plan.finish(&slots, self.copy(after, &slots));
            let pace = RANGE_TIME.div_duration_f64(began.elapsed());
            count = ((slots.count() as f64 * pace) as usize).clamp(1, SLOTS);
        }
    }

    fn copy(&mut self, after: Link, slots: &SlotSet) -> Result<()> {
        let digests = self.comparison.after(self.directory, after)?;
        let mut unmet = digests.map(|it| Unmet::new(&it, slots)).transpose()?;
        let position = ScanPosition::default().part(|slot| slots.contains(slot));
        let mut scan = self
            .reading
            .tolerate(self.client.scan_from(position).with_hidden_keys().on_one_client());
        // A patch's parts will be the next step's, and are pruned with that.
        let step = after.step + u64::from(unmet.is_some());
        let (mut writer, mut damaged) = (self.directory.part_writer(step), 0);
        for count in 0_u64.. {
            let entry = scan.wait_next();
            if (count.is_multiple_of(1024) || matches!(entry, Some(Err(_))))
                && self.plan.state().is_over
            {
                return Ok(());
            }
            match entry {
                None => break,
                Some(Err(error)) => self.patience.bear(error).map_err(explain)?,
                Some(Ok(entry)) => {
                    self.patience.has_worked();
                    let id = scan.last_id().expect("it has given an entry");
                    match Record::of(&self.client, entry) {
                        Ok(Some(record)) => {
                            let stored = unmet.as_mut().and_then(|it| it.meet(id));
                            writer.push_unless(id, &record, stored)?;
                        }
                        Ok(None) => {}
                        Err(error) => self.reading.skip(error).map(|()| damaged += 1)?,
                    }
                }
            }
        }
        for id in unmet.into_iter().flat_map(Unmet::into_ids) {
            writer.push(id, &Record::Absent)?;
        }
        self.skipped.add(scan.skipped() + damaged);
        self.directory.add_range(&Range { after, slots: slots.clone(), records: writer.finish()? })
    }
}
