//! Reads the indexes of a backup's parts, to learn what it holds without the backup key.

use std::path::Path;
use std::sync::{Arc, Mutex, PoisonError};

use anyhow::Result;
use quorate_client::Id;
use quorate_client::cut::{Digest, ListCheck, Summary};
use quorate_client::sorted::{Sorter, Table};
use quorate_protocol::map::{SlotSet, slot};

use super::directory::Directory;
use super::format::{File, Holds, Link, Step};
use super::points::Parts;

/// Shows `visit` the summary of each record, and whether it is a step's. A key's last counts.
fn read(
    directory: &Directory,
    parts: &Parts,
    mut visit: impl FnMut(Id, Summary, bool) -> Result<()>,
) -> Result<()> {
    let ranges = parts.ranges.iter().map(|(part, slots)| (part, Some(slots)));
    for (part, slots) in ranges.chain(parts.changes.iter().map(|part| (part, None))) {
        for row in directory.index(part) {
            let (id, summary) = row?;
            if slots.is_none_or(|it| it.contains(slot(&id))) {
                visit(id, summary, slots.is_none())?;
            }
        }
    }
    Ok(())
}

/// Shows `visit` the id of each long list that could not be restored from these parts.
pub(super) fn damaged_lists(
    directory: &Directory,
    (mut parts, scratch): (Parts, &Path),
    visit: impl FnMut(Id) -> Result<()>,
) -> Result<()> {
    // Other keys matter only where they replace a list's.
    parts.ranges.retain(|(part, _)| part.holds != Holds::Keys);
    if parts.ranges.is_empty() && parts.changes.iter().all(|part| part.holds == Holds::Keys) {
        return Ok(());
    }
    let mut check = ListCheck::new(scratch)?;
    read(directory, &parts, |id, summary, is_change| Ok(check.push(id, summary, is_change)?))?;
    check.finish(visit)
}

/// The digest of each key that a backup held at a gap. An absent key may have an empty row.
pub(super) type Digests = Table<Option<Digest>>;

/// Gives the threads that make patches one table.
pub(super) struct Comparison<'a> {
    slots: SlotSet,
    scratch: &'a Path,
    last: Mutex<Option<(Link, Arc<Digests>)>>,
}

impl<'a> Comparison<'a> {
    pub(super) fn new(slots: SlotSet, scratch: &'a Path) -> Self {
        Self { slots, scratch, last: Mutex::default() }
    }

    /// What the ranges after this step are to be compared with, if they are patches.
    pub(super) fn after(&self, directory: &Directory, step: Link) -> Result<Option<Arc<Digests>>> {
        let mut last = self.last.lock().unwrap_or_else(PoisonError::into_inner);
        if last.as_ref().is_none_or(|it| it.0 != step) {
            let File { body: Step { patched, .. }, link, .. } = directory.step(step.step)?;
            *last = None;
            if !patched.is_empty() {
                let (parts, mut sorter) =
                    (Parts::of(&directory.folder, &patched, link)?, Sorter::new(self.scratch));
                read(directory, &parts, |id, summary, _| match self.slots.contains(slot(&id)) {
                    true => Ok(sorter.push(id, summary.digest())?),
                    false => Ok(()),
                })?;
                *last = Some((step, sorter.into_table()?.into()));
            }
        }
        Ok(last.as_ref().map(|it| it.1.clone()))
    }
}

/// The keys of some slots that the backup holds, and that a scan has yet to meet.
pub(super) struct Unmet(Vec<(Id, Option<Digest>)>);

impl Unmet {
    pub(super) fn new(digests: &Digests, slots: &SlotSet) -> Result<Self> {
        let mut rows = Vec::new();
        for slot in (0..quorate_protocol::map::SLOTS).filter(|slot| slots.contains(*slot)) {
            rows.extend(digests.slot(slot)?);
        }
        Ok(Self(rows))
    }

    /// Gives the digest of the record that the backup has for this key.
    pub(super) fn meet(&mut self, id: Id) -> Option<Digest> {
        let at = self.0.binary_search_by_key(&id, |row| row.0).ok()?;
        self.0[at].1.take()
    }

    pub(super) fn into_ids(self) -> impl Iterator<Item = Id> {
        self.0.into_iter().filter_map(|(id, digest)| digest.map(|_| id))
    }
}
