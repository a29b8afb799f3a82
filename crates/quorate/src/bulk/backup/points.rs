//! Finds a backup's restore points, and the files of each.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use anyhow::{Context, Result, anyhow, bail, ensure};
use quorate_protocol::map::{SLOTS, SlotSet};
use quorate_protocol::time::{Micros, Now, SECOND};

use super::folder::Folder;
use super::format::{File, Hash, Link, Name, Origin, Part, Range, Step};
use super::parts::read_hashed;
use crate::output::note;
use crate::times::date;

/// The longest that a tool which copies a backup is taken to read its directory. An older file that is missing has been lost.
const LONGEST_LISTING: Micros = 120 * SECOND;

/// A namespace as it was at one instant.
pub(super) struct Point {
    pub(super) step: Link,
    pub(super) origin: Origin,
    pub(super) time: Micros,
    pub(super) parts: Parts,
    /// Whether the steps after it are known to lack files.
    is_last_whole: bool,
}

/// The parts of some ranges, and of the steps since.
pub(super) struct Parts {
    /// Each comes with the slots for which its records count.
    pub(super) ranges: Vec<(Part, SlotSet)>,
    /// The oldest are first.
    pub(super) changes: Vec<Part>,
}

/// Whether a step's time is further ahead of `now` than right clocks differ. Release 0.5.0 wrote such steps after its
/// machine's clock had jumped.
pub(super) fn is_misdated(time: Micros, now: Micros) -> bool {
    time > now.saturating_add(5 * SECOND)
}

fn foreign(folder: &Folder, name: Name) -> String {
    format!("{:?} is from another backup", folder.path_of(name))
}

fn range(folder: &Folder, link: &Link) -> Result<Range> {
    let file = File::range(folder, link.as_range())?;
    ensure!(file.link == *link, foreign(folder, link.as_range()));
    Ok(file.body)
}

impl Parts {
    /// Finds them up to the step `last`. Whoever trusts these links trusts every file that they name by a hash.
    pub(super) fn of(folder: &Folder, links: &[Link], last: Link) -> Result<Self> {
        let (mut ranges, mut covered) = (Vec::new(), SlotSet::from_fn(|_| false));
        for link in links {
            let Range { slots, records, .. } = range(folder, link)?;
            ranges.extend(records.parts.into_iter().map(|part| (part, slots.without(&covered))));
            covered = covered.union(&slots);
        }
        let path = folder.path_of(Name::Step(last.step));
        ensure!(covered.count() == SLOTS, "the restore point {path:?} lacks some slots");
        let (mut changes, mut expected) = (Vec::new(), Some(last.hash));
        let base = links.iter().map(|link| link.step).min().unwrap_or_default();
        for number in (base + 1..=last.step).rev() {
            let step = File::step(folder, number)?;
            ensure!(Some(step.link.hash) == expected, foreign(folder, Name::Step(number)));
            changes.extend(step.body.changes.parts.into_iter().rev());
            expected = step.body.previous;
        }
        changes.reverse();
        Ok(Self { ranges, changes })
    }
}

/// The steps in a directory.
pub(super) struct Points<'a> {
    pub(super) folder: &'a Folder,
    pub(super) numbers: BTreeSet<u64>,
    /// The earliest step that a restore has kept from being pruned, which may lie before the first point.
    pub(super) kept: Option<u64>,
    /// Fails for a step that is not to be trusted.
    pub(super) admit: &'a dyn Fn(&Origin) -> Result<()>,
}

impl Points<'_> {
    fn step(&self, number: u64) -> Result<File<Step>> {
        File::step(self.folder, number).and_then(|file| (self.admit)(&file.origin).map(|()| file))
    }

    fn unfinished(&self) -> String {
        format!("{:?} has no restore point, so it is not a finished backup", self.folder.path)
    }

    /// The latest point that is no later than `time`. A step that can't be read is an error only if it may be that.
    pub(super) fn find(&self, time: Micros) -> Result<Point> {
        let (mut doubt, mut first_point, mut earliest) = (None, None, None);
        let mut later = None::<u64>;
        // The time of the earliest step so far, which is later than `time`.
        let mut next_time = None;
        for &number in self.numbers.iter().rev() {
            if later.replace(number).is_some_and(|later| later != number + 1) {
                doubt = doubt.or(self.step(number + 1).err());
            }
            let step = match self.step(number) {
                Ok(step) => step,
                Err(error) => {
                    doubt = doubt.or(Some(error));
                    continue;
                }
            };
            let first = step.body.first_point.map(|it| it.min(self.kept.unwrap_or(it)));
            if first_point.get_or_insert(first).is_none_or(|first| number < first) {
                break;
            } else if step.body.time > time {
                (doubt, next_time) = (None, Some(step.body.time));
                earliest = step.body.is_point().then_some(step.body.time).or(earliest);
            } else if step.body.is_point() {
                let is_exact = step.body.time == time;
                let step = match next_time {
                    Some(next) if !is_exact && is_misdated(next, Now::read().wall) => bail!(
                        "the backup's times jump from {} to {}, which is yet to come. So a clock is or was \
                         wrong, and --at needs one of the times that check-backup lists",
                        date(step.body.time),
                        date(next)
                    ),
                    None if time < Micros::MAX && is_misdated(time, step.body.time) => self
                        .dated(time, first_point.flatten().unwrap_or(number)..number)
                        .unwrap_or(step),
                    _ => step,
                };
                return doubt.map_or_else(|| self.point(step), Err);
            }
        }
        Err(doubt.unwrap_or_else(|| match earliest {
            Some(first) => {
                anyhow!("the backup's first restore point is {}, which is later", date(first))
            }
            None => anyhow!(self.unfinished()),
        }))
    }

    /// The latest point, or in a copy of a growing backup the latest that has all its files. Such a copy can have a step
    /// and lack files that were made just before that, since reading a directory is no snapshot.
    pub(super) fn newest(mut self, needs_indexes: bool) -> Result<Point> {
        let newest = self.find(Micros::MAX);
        let time_of_last =
            |points: &Self| points.step(*points.numbers.last()?).ok().map(|it| it.body.time);
        let Some((end, lack)) = time_of_last(&self).zip(self.lack(&newest, needs_indexes)) else {
            return newest;
        };
        while time_of_last(&self).is_some_and(|time| time.abs_diff(end) <= LONGEST_LISTING) {
            self.numbers.pop_last();
            let earlier = self.find(Micros::MAX);
            if self.lack(&earlier, needs_indexes).is_none() {
                let Ok(point) = earlier else { break };
                note(format_args!(
                    "The newest steps are incomplete, as in a copy of a backup that was growing: {lack}. Taking the \
                     newest whole point, {}.",
                    date(point.time)
                ));
                return Ok(Point { is_last_whole: true, ..point });
            }
        }
        newest
    }

    /// Names a file that is not there, if the search for a point has met one, or if the point needs one.
    fn lack(&self, found: &Result<Point>, needs_indexes: bool) -> Option<String> {
        let Parts { ranges, changes } = match found {
            Ok(point) => &point.parts,
            Err(error) => {
                let is_lack = error.downcast_ref::<io::Error>()?.kind() == io::ErrorKind::NotFound;
                return is_lack.then(|| error.to_string());
            }
        };
        let parts = ranges.iter().map(|it| &it.0).chain(changes);
        let mut files =
            parts.flat_map(|it| it.files().into_iter().take(1 + usize::from(needs_indexes)));
        let (name, ..) = files.find(|it| self.folder.length(it.0).is_none())?;
        Some(format!("{:?} is missing", self.folder.path_of(name)))
    }

    /// The point with just this time. One that is misdated lies before points with earlier times.
    fn dated(&self, time: Micros, numbers: std::ops::Range<u64>) -> Option<File<Step>> {
        let mut steps = self.numbers.range(numbers).rev().filter_map(|it| self.step(*it).ok());
        steps.find(|it| it.body.time == time && it.body.is_point())
    }

    /// The point that this step is.
    pub(super) fn get(&self, number: u64) -> Result<Point> {
        self.point(self.step(number)?)
    }

    fn point(&self, File { origin, body, link }: File<Step>) -> Result<Point> {
        let parts = Parts::of(self.folder, &body.ranges, link)?;
        Ok(Point { step: link, origin, time: body.time, parts, is_last_whole: false })
    }

    /// Checks the hash of each file that any point needs, but for the parts of `read`. Gives the points' times.
    pub(super) fn check_all(&self, read: &Point) -> Result<Vec<Micros>> {
        let last = *self.numbers.last().with_context(|| self.unfinished())?;
        let last = if read.is_last_whole { read.step.step } else { last };
        let first = self.step(last)?.body.first_point.with_context(|| self.unfinished())?;
        let skipped = read.parts.ranges.iter().map(|it| &it.0).chain(&read.parts.changes);
        let mut checked = BTreeSet::from_iter(skipped.map(|part| part.file.hash));
        // The parts of the steps that no point has needed so far.
        let (mut unread, mut times) = (BTreeMap::<u64, Vec<Part>>::new(), Vec::new());
        let mut previous = None::<Hash>;
        for number in self.step(first)?.body.base().unwrap_or(first) + 1..=last {
            let File { body: step, link, .. } = self.step(number)?;
            let is_linked = previous
                .replace(link.hash)
                .is_none_or(|it| step.previous.is_none_or(|own| own == it));
            ensure!(is_linked, foreign(self.folder, Name::Step(number - 1)));
            unread.insert(number, step.changes.parts.clone());
            let Some(base) = step.base().filter(|_| number >= first) else { continue };
            let mut parts = Vec::from_iter(unread.split_off(&(base + 1)).into_values().flatten());
            for link in step.ranges.iter().filter(|link| checked.insert(link.hash)) {
                parts.extend(range(self.folder, link)?.records.parts);
            }
            let files = parts.iter().flat_map(Part::files);
            for (name, hash, _) in files.filter(|file| checked.insert(file.1)) {
                read_hashed(self.folder, name, &hash)?;
            }
            times.push(step.time);
        }
        Ok(times)
    }
}
