//! Adds steps to a backup, and decides which ranges to copy again and which points to prune.

use std::io::{self, ErrorKind};
use std::time::Duration;

use anyhow::{Context, Result};
use quorate_client::cut::{Increment, Mark, Missed, Record, Settings, Unavailable};
use quorate_client::{Client, Error, Reason};
use quorate_protocol::map::SLOTS;
use quorate_protocol::time::Micros;

use super::directory::{Directory, Known, Survey};
use super::format::{File, Link, Records, Step};
use super::index;
use super::points::{Parts, is_misdated};
use crate::bulk::source::{Reading, Skipped};

/// The ranges are copied again once the changes since them take more room than they do, and than this.
const LEAST_CHANGES: u64 = 16 << 20;

pub(super) struct Steps<'a> {
    pub(super) directory: &'a Directory<'a>,
    pub(super) client: &'a Client,
    pub(super) settings: Settings,
    pub(super) keep: Option<Duration>,
    pub(super) reading: Reading,
    pub(super) skipped: &'a Skipped,
    /// The last step that it wrote, with its mark, which knows more than the stored one.
    pub(super) own: Option<(u64, Mark)>,
    /// The step after which it last could not catch up, with what it had copied.
    pub(super) missed: Option<(Link, Missed)>,
}

/// A step after `last` in which nothing has changed.
pub(super) fn next(last: &File<Step>) -> Step {
    let Step { number, time, mark, first_point, copy_from, .. } = last.body.clone();
    Step {
        number: number + 1,
        previous: Some(last.link.hash),
        time: time + 1,
        changes: Records::default(),
        mark,
        ranges: Vec::new(),
        patched: Vec::new(),
        first_point,
        copy_from,
    }
}

/// The time of a step that is made `now`, given the least that would follow the last step's. Times rise, unless a wrong
/// clock gave the last.
fn dated(now: Micros, least: Micros) -> Micros {
    if is_misdated(least, now) { now } else { now.max(least) }
}

impl Steps<'_> {
    /// Writes a step that builds on none, so that every slot is copied after it.
    pub(super) fn begin(&self, last: Option<&File<Step>>) -> Result<()> {
        let mark = Mark::now(self.client, &self.settings)??;
        let (number, time, first_point) = match last.map(next) {
            Some(step) => (step.number, step.time, step.first_point),
            None => (0, 0, None),
        };
        let (changes, ranges, patched) = Default::default();
        let step = Step {
            number,
            previous: None,
            time: dated(self.client.times([]).wait()?.later, time),
            changes,
            mark,
            ranges,
            patched,
            first_point,
            copy_from: number,
        };
        self.directory.add_step(&step).map(drop)
    }

    /// Prunes before anything is copied, since the last run may have stopped at a full disk.
    pub(super) fn prune_first(&self) -> Result<()> {
        let survey = self.keep.map(|_| self.directory.survey(&mut Known::default())).transpose()?;
        let Some(Survey { last, .. }) = survey.flatten().filter(Survey::is_finished) else {
            return Ok(());
        };
        let step = Step { patched: last.body.patched.clone(), ..next(&last) };
        let first = self.first_point(&step, self.client.times([]).wait()?.later);
        if Some(first) == last.body.first_point {
            return self.directory.prune(first);
        }
        let step = Step { first_point: Some(first), ..step };
        let is_full = |error: &anyhow::Error| {
            let kind = error.downcast_ref::<io::Error>().map(io::Error::kind);
            matches!(kind, Some(ErrorKind::StorageFull | ErrorKind::QuotaExceeded))
        };
        match self.directory.add_step(&step) {
            Ok(true) => self.directory.prune(first),
            // Until the step is written, a reader may take a point that is gone, and fails before it writes.
            Err(error) if is_full(&error) => {
                self.directory.prune(first)?;
                self.directory.add_step(&step).map(drop)
            }
            other => other.map(drop),
        }
    }

    /// Whether patches can bridge a gap after the survey's last step. Only a point's ranges will do, since a later one
    /// may have a write that no step has, which another choice of ranges would hide.
    pub(super) fn can_patch(&self, survey: &Survey) -> bool {
        let (last, links) = (&survey.last.body, survey.links());
        let base = links.iter().map(|link| link.step).min().unwrap_or(last.number);
        let mut steps = (base + 1..=last.number).rev().map_while(|it| self.directory.step(it).ok());
        survey.copied_from(last.copy_from).count() == SLOTS
            && steps.find(|it| it.body.is_point()).is_some_and(|it| it.body.ranges == links)
    }

    /// Writes a step after which every slot is compared with the indexes.
    pub(super) fn begin_patches(&self, survey: &Survey) -> Result<()> {
        let mark = Mark::now(self.client, &self.settings)??;
        let step = Step { mark, patched: survey.links(), ..next(&survey.last) };
        self.directory.add_step(&step).map(drop)
    }

    /// Copies the changes. That makes a restore point if the survey's ranges, which were read before, cover every
    /// slot. It gives nothing if another shard has written the step first.
    pub(super) fn add(&mut self, survey: &Survey) -> Result<Result<Option<Step>, Unavailable>> {
        let last = &survey.last;
        let own = self.own.as_ref().filter(|(number, _)| *number == last.link.step);
        let since = own.map_or(&last.body.mark, |(_, mark)| mark);
        let missed = self.missed.take().filter(|(after, _)| *after == last.link);
        let mut missed = missed.map(|(_, missed)| missed).unwrap_or_default();
        let taken = Increment::go_on(self.client, &self.settings, (since, &mut missed), |_, _| {});
        let mut increment = match taken? {
            Ok(increment) => increment,
            Err(why) => {
                self.missed = Some((last.link, missed));
                return Ok(Err(why));
            }
        };
        let mut step = Step { time: dated(increment.time(), last.body.time + 1), ..next(last) };
        let (mut writer, mut skipped) = (self.directory.part_writer(step.number), 0);
        while let Some((id, record)) = increment.next_key()? {
            skipped += u64::from(record.is_err());
            writer.push(
                id,
                &record.or_else(|error| self.reading.skip(error).map(|()| Record::Absent))?,
            )?;
        }
        let mut own = writer.finish()?;
        step.mark = increment.into_mark();
        survey.patches.iter().for_each(|patch| step.changes.extend(&patch.records));
        step.changes.extend(&own);
        if survey.is_covered() {
            step.ranges = survey.links();
            // That reads their indexes, so a backup that follows does it only when it has new ranges or patches.
            if step.ranges != last.body.ranges && survey.done().count() == SLOTS {
                let checked = self.leave_out_damaged_lists(survey, &step);
                let gone = checked.inspect_err(|_| drop(self.directory.discard(&own.parts)))?;
                skipped += gone.keys;
                [&mut step.changes, &mut own].into_iter().for_each(|it| it.extend(&gone));
            }
            step.first_point = Some(self.first_point(&step, step.time));
            step.copy_from =
                if self.is_stale(survey, step.time) { step.number } else { step.copy_from };
        }
        self.skipped.add_again(skipped);
        if !self.directory.add_step(&step)? {
            return self.directory.discard(&own.parts).map(|()| Ok(None));
        }
        if let Some(first) = step.first_point.filter(|it| Some(*it) != last.body.first_point) {
            self.directory.prune(first)?;
        }
        self.own = Some((step.number, step.mark.clone()));
        Ok(Ok(Some(step)))
    }

    /// Gives the records that delete the long lists which could not be restored from `point`, or fails at the first.
    fn leave_out_damaged_lists(&self, survey: &Survey, point: &Step) -> Result<Records> {
        let mut parts = Parts::of(&self.directory.folder, &point.ranges, survey.last.link)?;
        parts.changes.extend_from_slice(&point.changes.parts);
        let mut writer = self.directory.part_writer(point.number);
        index::damaged_lists(self.directory, (parts, &self.settings.temp_dir), |id| {
            let skipped = self.reading.skip(Error::NotApplied(Reason::Malformed));
            skipped.context("a long list is damaged")?;
            writer.push(id, &Record::Absent)
        })?;
        writer.finish()
    }

    /// The earliest time that must stay restorable.
    fn kept_from(&self, now: Micros) -> Micros {
        self.keep.map_or(0, |keep| {
            now.saturating_sub(keep.as_micros().try_into().unwrap_or(Micros::MAX))
        })
    }

    /// The last point that is no later than that, or else the first so far.
    fn first_point(&self, step: &Step, now: Micros) -> u64 {
        let first = step.first_point.unwrap_or(step.number);
        let later = (first + 1..step.number).filter_map(|it| self.directory.step(it).ok());
        let later = later.filter(|it| !is_misdated(it.body.time, now));
        let old = later.take_while(|it| it.body.time <= self.kept_from(now));
        old.filter(|it| it.body.is_point()).last().map_or(first, |it| it.link.step)
    }

    /// Whether to copy every slot again. That bounds a restore's work, and lets old files be pruned.
    fn is_stale(&self, survey: &Survey, now: Micros) -> bool {
        let copied: u64 = survey.ranges.iter().map(|(_, range)| range.records.length()).sum();
        let is_due = survey.changed_bytes > copied.max(LEAST_CHANGES)
            || survey.base_time < self.kept_from(now)
            || is_misdated(survey.base_time, now);
        is_due && survey.copied_from(survey.last.body.copy_from).count() == SLOTS
    }
}
