//! The directory that `backup` writes, which the shards of a backup share.
//!
//! They need no lock. No file replaces another, so only one of them can write each step. A file counts only if this
//! credential has signed it, or whoever can write there could leave files for it to sign.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use quorate_client::Id;
use quorate_client::cut::{IndexKey, Summary};
use quorate_client::keys::Access;
use quorate_protocol::map::{SLOTS, SlotSet};
use quorate_protocol::time::Micros;

use super::bookmark::Bookmark;
use super::folder::Folder;
use super::format::{Body, File, Hash, Link, Name, Origin, Part, Range, Records, Step, hash};
use super::parts::{PartWriter, read_hashed, summaries};
use crate::output::note;

/// What a step is taken to cost a restore, besides its parts.
const STEP_BYTES: u64 = 4096;

pub(super) struct Directory<'a> {
    pub(super) folder: Folder,
    access: &'a Access,
    recipient: &'a age::pq::Recipient,
    origin: Origin,
    index_key: IndexKey,
}

/// What a survey needs of an older step.
struct Outline {
    hash: Hash,
    previous: Option<Hash>,
    time: Micros,
    changes: Records,
    patched: Vec<Link>,
}

/// The files that have been read already. One that is damaged or another's has no entry in its option.
#[derive(Default)]
pub(super) struct Known {
    steps: BTreeMap<u64, Option<Outline>>,
    ranges: BTreeMap<Name, Option<(Link, Range)>>,
}

/// What the next step can build on.
pub(super) struct Survey {
    pub(super) last: File<Step>,
    /// The ranges from which every later step is whole. The newest are first, and each adds a slot.
    pub(super) ranges: Vec<(Link, Range)>,
    /// The same for the patches, if the last step awaits them.
    pub(super) patches: Vec<Range>,
    /// What the steps since the oldest of those take, and that step's time.
    pub(super) changed_bytes: u64,
    pub(super) base_time: Micros,
}

fn slots_of<'a>(ranges: impl IntoIterator<Item = &'a Range>) -> SlotSet {
    ranges.into_iter().fold(SlotSet::from_fn(|_| false), |all, range| all.union(&range.slots))
}

impl Survey {
    /// The slots that have a range from this step on.
    pub(super) fn copied_from(&self, step: u64) -> SlotSet {
        slots_of(self.ranges.iter().filter(|(link, _)| link.step >= step).map(|it| &it.1))
    }

    pub(super) fn has_all_ranges(&self) -> bool {
        self.copied_from(0).count() == SLOTS
    }

    /// The slots that need no range or patch after the last step.
    pub(super) fn done(&self) -> SlotSet {
        match self.last.body.is_patched() {
            true => slots_of(&self.patches),
            false => self.copied_from(self.last.body.copy_from),
        }
    }

    /// Whether no step can be added until more patches have been made.
    pub(super) fn lacks_patches(&self) -> bool {
        self.last.body.is_patched() && self.done().count() < SLOTS
    }

    /// Whether the next step will be a restore point.
    pub(super) fn is_covered(&self) -> bool {
        self.has_all_ranges() && !self.lacks_patches()
    }

    pub(super) fn links(&self) -> Vec<Link> {
        self.ranges.iter().map(|(link, _)| *link).collect()
    }

    pub(super) fn is_finished(&self) -> bool {
        self.last.body.first_point.is_some()
    }
}

impl<'a> Directory<'a> {
    pub(super) fn new(
        folder: Folder,
        access: &'a Access,
        recipient: &'a age::pq::Recipient,
    ) -> Self {
        let (cluster, signer) = (access.cluster, access.credential.holder());
        let origin = Origin { cluster, signer, recipient: Origin::recipient(recipient) };
        Self { folder, access, recipient, origin, index_key: IndexKey::new(access) }
    }

    /// Another directory of the same signer and backup key.
    pub(super) fn beside(&self, folder: Folder) -> Self {
        Self::new(folder, self.access, self.recipient)
    }

    pub(super) fn part_writer(&self, step: u64) -> PartWriter<'_> {
        PartWriter::new(&self.folder, (self.recipient, &self.index_key), step)
    }

    pub(super) fn index(&self, part: &Part) -> impl Iterator<Item = Result<(Id, Summary)>> {
        summaries(&self.folder, &self.index_key, part)
    }

    fn own<T: Body>(&self, file: File<T>) -> Result<File<T>> {
        let (Origin { cluster, signer, recipient }, path) = (file.origin, &self.folder.path);
        let is_own = (cluster, signer) == (self.origin.cluster, self.origin.signer);
        ensure!(is_own, "{path:?} was not made with this credential; begin a new directory");
        let has_key = recipient == self.origin.recipient;
        ensure!(has_key, "{path:?} was made with another backup key; begin a new directory");
        Ok(file)
    }

    pub(super) fn step(&self, number: u64) -> Result<File<Step>> {
        self.own(File::step(&self.folder, number)?)
    }

    /// Says whether it was the first to write that step.
    pub(super) fn add_step(&self, step: &Step) -> Result<bool> {
        let bytes = File::sign(self.access, self.origin, step);
        self.folder.create(Name::Step(step.number), &bytes)
    }

    /// Removes parts that no step will name.
    pub(super) fn discard(&self, parts: &[Part]) -> Result<()> {
        parts.iter().flat_map(Part::files).try_for_each(|(name, ..)| self.folder.remove(name))
    }

    pub(super) fn add_range(&self, range: &Range) -> Result<()> {
        let bytes = File::sign(self.access, self.origin, range);
        let link = Link { step: range.after.step, hash: hash(&bytes) };
        self.folder.create(link.as_range(), &bytes).map(drop)
    }

    fn has_all(&self, records: &Records) -> bool {
        let mut files = records.parts.iter().flat_map(Part::files);
        files.all(|(name, _, length)| self.folder.length(name) == Some(length))
    }

    /// It gives nothing if no step has been written. A range whose files are gone or cut short is left out, and so
    /// is every range before such a step, so that their slots are copied again.
    pub(super) fn survey(&self, Known { steps, ranges }: &mut Known) -> Result<Option<Survey>> {
        let names = self.folder.own_names()?;
        let Some(&Name::Step(number)) = names.last() else { return Ok(None) };
        let last = self.step(number)?;
        steps.retain(|number, _| names.contains(&Name::Step(*number)));
        ranges.retain(|name, _| names.contains(name));

        let (mut found, mut covered) = (Vec::new(), SlotSet::from_fn(|_| false));
        let (mut expected, mut bytes) = (Some(last.link.hash), 0);
        let (mut changed_bytes, mut base_time) = (0, last.body.time);
        // Patches hold only against the ranges that they were compared with.
        let (mut patches, mut allowed) = (Vec::<Range>::new(), None::<BTreeSet<Link>>);
        for number in (0..=number).rev() {
            let outline = steps.entry(number).or_insert_with(|| {
                let File { body: Step { previous, time, changes, patched, .. }, link, .. } =
                    self.step(number).ok()?;
                Some(Outline { hash: link.hash, previous, time, changes, patched })
            });
            let Some(outline) = outline.as_ref().filter(|it| Some(it.hash) == expected) else {
                break;
            };
            if !outline.patched.is_empty() {
                allowed.get_or_insert_with(|| outline.patched.iter().copied().collect());
            }
            for &name in names.range(Name::Range(number, 0)..=Name::Range(number, u64::MAX)) {
                let file = ranges.entry(name).or_insert_with(|| {
                    let file = self.own(File::range(&self.folder, name).ok()?).ok()?;
                    Some((file.link, file.body))
                });
                let Some((link, range)) =
                    file.as_ref().filter(|it| it.1.after.hash == outline.hash)
                else {
                    continue;
                };
                if last.body.is_patched() && number == last.link.step {
                    if !slots_of(&patches).covers(&range.slots) && self.has_all(&range.records) {
                        patches.push(range.clone());
                    }
                } else if allowed.as_ref().is_none_or(|it| it.contains(link))
                    && !covered.covers(&range.slots)
                    && self.has_all(&range.records)
                {
                    (covered, changed_bytes, base_time) =
                        (covered.union(&range.slots), bytes, outline.time);
                    found.push((*link, range.clone()));
                }
            }
            if covered.count() == SLOTS || !self.has_all(&outline.changes) {
                break;
            }
            (expected, bytes) = (outline.previous, bytes + STEP_BYTES + outline.changes.length());
        }
        Ok(Some(Survey { last, ranges: found, patches, changed_bytes, base_time }))
    }

    /// Removes the files that neither this restore point nor any later one needs, unless a reader may. A step must
    /// have named it as the first, so that a reader which comes later takes no earlier one.
    pub(super) fn prune(&self, first_point: u64) -> Result<()> {
        let (mut base, names) = (self.base_of(first_point)?, self.folder.own_names()?);
        let mut steps = names.range(Name::Step(0)..).map(|name| name.step());
        if names.iter().any(|name| name.step() < base)
            && let Some(pinned) = steps.find(|step| self.folder.is_pinned(*step))
        {
            let first = self.step(pinned).ok().and_then(|it| it.body.first_point);
            base = first.and_then(|it| self.base_of(it).ok()).unwrap_or(0).min(base);
        }
        // A restore has its lock until it has a bookmark, so these are looked for second.
        for bookmark in Bookmark::all(&self.folder)?.iter().filter(|it| it.step < first_point) {
            base = base.min(self.base_of(bookmark.step).unwrap_or(0));
            note(format_args!(
                "Keeping old points for a restore that has not ended. If it is not to be run again, delete {:?}.",
                self.folder.path_of(bookmark)
            ));
        }
        let mut names = names.into_iter().filter(|name| name.step() < base);
        names.try_for_each(|name| self.folder.remove(name))
    }

    fn base_of(&self, point: u64) -> Result<u64> {
        self.step(point)?.body.base().context("a first point has no ranges")
    }

    /// Checks the files that the steps after `last` build on, and gives their names.
    pub(super) fn check_files(&self, last: &Step) -> Result<Vec<Name>> {
        let (mut names, mut parts) = (Vec::new(), Vec::new());
        for number in last.base().unwrap_or(last.number)..=last.number {
            parts.extend(self.step(number)?.body.changes.parts);
            names.push(Name::Step(number));
        }
        for name in last.ranges.iter().map(Link::as_range) {
            parts.extend(File::range(&self.folder, name)?.body.records.parts);
            names.push(name);
        }
        for (name, hash, _) in parts.iter().flat_map(Part::files) {
            read_hashed(&self.folder, name, &hash)?;
            names.push(name);
        }
        Ok(names)
    }
}
