//! What readers see.
//!
//! Locks are taken in the order of [`State`]'s fields, then a segment's own. None is held over I/O.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::task::Poll;

use parking_lot::{Mutex, RwLock};
use prefetch_index::prefetch_index;
use quorate_protocol::formats::batch::SignedWrite;
use quorate_protocol::formats::write::Write;
use quorate_protocol::map::SlotSet;
use quorate_protocol::record::{Fingerprint, Key, Namespace};
use quorate_protocol::storage::writes::Listing;
use quorate_protocol::storage::{Damaged, Position, RecordRef, Space, Storage, Usage};

use super::bitmap::Saved;
use super::frame::Meta;
use super::index::{Index, Location};
use super::marks::{Erasure, Marks};
use super::namespaces::{Changes, Namespaces};
use super::retention::Rules;
use super::segment::{self, Segment};
use super::summary::{Entry, Summary, Totals};
use super::table::OVERLAP;
use super::unreadable::Unreadable;
use crate::Stats;
use crate::directory::Directory;

pub type Notes = BTreeMap<Vec<u8>, Vec<u8>>;
/// A name, and its value unless it is deleted.
pub type NoteChange = (Vec<u8>, Option<Vec<u8>>);

pub struct State {
    /// Held while a commit is being shown, which the feed must see whole.
    pub showing: Mutex<()>,
    /// The feed's end, as of the last commit that was shown whole.
    pub end: AtomicU64,
    pub unreadable: Unreadable,
    /// The last bitmap that the scrub could not read back.
    pub bad_bitmap: Mutex<Option<Saved>>,
    pub segments: RwLock<Segments>,
    pub marks: Mutex<Marks>,
    pub rules: Rules,
    pub index: Index,
    pub notes: Mutex<Notes>,
    pub directory: Arc<Directory>,
    pub namespaces: Namespaces,
    pub space: Mutex<Space>,
}

#[derive(Default)]
pub struct Segments {
    places: Vec<Option<Arc<Segment>>>,
    /// Oldest first. All but the last are sealed.
    pub order: Vec<Arc<Segment>>,
}

impl Segments {
    pub fn free_place(&self) -> usize {
        self.places.iter().position(Option::is_none).unwrap_or(self.places.len())
    }

    pub fn push(&mut self, segment: Arc<Segment>) {
        self.places.resize(self.places.len().max(segment.place + 1), None);
        self.places[segment.place] = Some(segment.clone());
        self.order.push(segment);
    }

    /// The segment must have no current record.
    pub fn remove(&mut self, segment: &Segment) {
        self.places[segment.place] = None;
        self.order.retain(|other| other.place != segment.place);
    }

    pub fn sealed(&self) -> &[Arc<Segment>] {
        self.order.split_last().map_or(&[], |(_, sealed)| sealed)
    }

    pub fn live_bytes(&self) -> u64 {
        self.order.iter().map(|segment| segment.live_bytes()).sum()
    }

    pub fn disk_bytes(&self) -> u64 {
        self.order.iter().map(|segment| segment.disk_bytes()).sum()
    }

    /// The place in the feed of a current record.
    pub fn position(&self, location: Location) -> Position {
        let segment = self.at(location);
        segment.name.first + segment.live.lock().ordinal(location) as u64
    }

    pub fn at(&self, location: Location) -> &Arc<Segment> {
        self.places[location.place()].as_ref().expect("a segment outlives its current records")
    }
}

/// What a note takes in a checkpoint: its name and value, their lengths, and a tag.
pub fn note_bytes(name: &[u8], value: &[u8]) -> u64 {
    (name.len() + value.len() + 2 * size_of::<u32>() + 1) as u64
}

/// Returns by how much the changes make a checkpoint grow.
pub fn apply(notes: &mut Notes, changes: &[NoteChange]) -> i64 {
    let mut growth = 0;
    for (name, value) in changes {
        let old = match value {
            Some(value) => notes.insert(name.clone(), value.clone()),
            None => notes.remove(name),
        };
        let bytes =
            |value: &Option<Vec<u8>>| value.as_ref().map_or(0, |v| note_bytes(name, v) as i64);
        growth += bytes(value) - bytes(&old);
    }
    growth
}

impl State {
    /// Shows a durable frame, which ends at `length` in the newest segment.
    pub fn show(&self, segment: &Segment, meta: &Meta, added: &Summary, length: u64) {
        let _showing = self.showing.lock();
        self.rules.apply(&meta.rules, segment.end());
        self.marks.lock().apply(&meta.marks);
        let first = segment.count();
        segment.extend(added, length);
        self.admit(segment, &added.entries);
        let dropped = self.sweep(segment, (first..).zip(&added.entries));
        segment.dropped.fetch_add(dropped, Release);
        self.erase(&meta.marks.erasures);
        self.end.store(segment.end(), Release);
    }

    /// The feed's end, which covers whatever has superseded any record so far.
    pub fn settled_end(&self) -> Position {
        let _showing = self.showing.lock();
        self.feed_end()
    }

    /// Makes the segment's next `entries` current.
    fn admit(&self, segment: &Segment, entries: &[Entry]) {
        let mut ordinal = segment.live.lock().extend(entries);
        let (mut losers, mut changes) = (Vec::with_capacity(entries.len()), Changes::default());
        let record = |entry: &Entry| {
            ordinal += 1;
            (entry.fingerprint, segment.location(ordinal - 1, entry))
        };
        self.index.set_all(entries, Entry::key, record, |entry, loser| {
            let change = changes.of(entry.key.namespace);
            change.add(entry.size);
            if let Some(loser) = loser {
                change.remove(loser.size());
                losers.push(loser);
            }
        });
        self.namespaces.adjust(&changes);
        self.release(losers);
    }

    /// Notes that the records at `locations` are superseded.
    pub fn release(&self, mut locations: Vec<Location>) {
        let segments = self.segments.read();
        locations.sort_unstable_by_key(|location| location.place());
        // Each step waits for memory, so it is taken for many records at once.
        for locations in locations.chunks(OVERLAP) {
            let runs = locations.chunk_by(|a, b| a.place() == b.place());
            let lives = runs.map(|run| (&segments.at(run[0]).live, run));
            lives.clone().for_each(|(live, _)| prefetch_index(std::slice::from_ref(live), 0));
            let mut lives = Vec::from_iter(lives.map(|(live, run)| (live.lock(), run)));
            lives.iter().for_each(|(live, run)| run.iter().for_each(|&one| live.prefetch(one)));
            lives.iter_mut().for_each(|(live, run)| run.iter().for_each(|&one| live.release(one)));
        }
    }

    /// Takes out of the index those of a segment's `entries` that the retention rules drop. Returns
    /// the sum of their sizes, current or not. The caller must hold the appender.
    pub fn sweep<'a>(
        &self,
        segment: &Segment,
        entries: impl Iterator<Item = (usize, &'a Entry)>,
    ) -> u64 {
        let (mut dropped, mut changes) = (0, Changes::default());
        let retention = self.rules.retention();
        for (ordinal, entry) in entries {
            if !retention.drops(entry, segment.name.first + ordinal as u64) {
                continue;
            }
            dropped += entry.size.bytes();
            let location = segment.location(ordinal, entry);
            if !entry.is_hole && self.index.remove(&entry.key, location) {
                segment.live.lock().release(location);
                changes.of(entry.key.namespace).remove(entry.size);
            }
        }
        self.namespaces.adjust(&changes);
        dropped
    }

    /// Takes the records that `erasures` cover out of the index. The caller must hold the appender.
    pub fn erase(&self, erasures: &[Erasure]) {
        for Erasure { key, before } in erasures {
            if let Some((_, location)) = self.index.get(key)
                && self.segments.read().position(location) < *before
            {
                self.remove(key, location);
            }
        }
    }

    /// Makes the key absent, if its record is at `location`. The caller must hold the appender.
    pub fn remove(&self, key: &Key, location: Location) {
        if self.index.remove(key, location) {
            let mut changes = Changes::default();
            changes.of(key.namespace).remove(location.size());
            self.namespaces.adjust(&changes);
            self.segments.read().at(location).live.lock().release(location);
        }
    }

    /// The key's current record, unless it is dropped and only waits to be swept.
    pub fn find(&self, key: &Key) -> Option<(Fingerprint, Location)> {
        if !self.rules.is_sweeping() {
            return self.index.get(key);
        }
        self.find_in(&self.segments.read(), key)
    }

    pub fn find_in(&self, segments: &Segments, key: &Key) -> Option<(Fingerprint, Location)> {
        // A sweep that ends after this is read has yet to hide what the index may still show.
        let is_sweeping = self.rules.is_sweeping();
        self.index.get(key).filter(|&(_, location)| {
            !is_sweeping || !self.rules.retention().may_hide(key) || {
                let position = segments.position(location);
                !self.rules.retention().hides(key, position)
            }
        })
    }

    /// Reads the key's current record with `read`, and marks it as unreadable if that fails.
    pub fn read<T>(
        &self,
        key: &Key,
        read: impl Fn(&Segment, Location, Fingerprint) -> Result<T, Damaged>,
    ) -> Result<Option<T>, Damaged> {
        loop {
            let segments = self.segments.read();
            let (segment, (fingerprint, location)) = match self.find_in(&segments, key) {
                None => return Ok(None),
                Some((Fingerprint::NO_ANSWER, _)) => return Err(Damaged::Record(*key)),
                Some(found) => (segments.at(found.1).clone(), found),
            };
            drop(segments);
            match read(&segment, location, fingerprint) {
                Ok(found) => return Ok(Some(found)),
                Err(cause) => self.mark_unreadable(&segment, (key, location), cause)?,
            }
        }
    }

    /// Reads the records of a segment's `entries`, which come with their ordinals, in order, through
    /// `buffer`. It marks those that it can't read, and calls `visit` with the others
    /// and their ordinals.
    pub fn read_entries(
        &self,
        segment: &Segment,
        entries: &[(usize, Entry)],
        buffer: &mut Vec<u8>,
        visit: &mut impl FnMut(usize, &RecordRef),
    ) -> Result<(), Damaged> {
        for run in segment::runs(entries) {
            let mut reader = match segment.read_run(run, segment.length(), buffer) {
                Ok(reader) => Ok(reader),
                // One bad sector fails the whole read.
                Err(_) if run.len() > 1 => {
                    run.chunks(1).try_for_each(|one| {
                        self.read_entries(segment, one, &mut Vec::new(), visit)
                    })?;
                    continue;
                }
                Err(cause) => Err(cause),
            };
            for (ordinal, entry @ Entry { key, offset, fingerprint, .. }) in run {
                let found = reader.as_mut().ok().and_then(|reader| reader.record(key, *offset));
                if let Some(mut record) = found {
                    record.fingerprint = *fingerprint;
                    visit(*ordinal, &record);
                } else {
                    let failure = reader.as_ref().err().cloned();
                    let cause = failure.unwrap_or_else(|| segment.bad_checksum((*offset).into()));
                    self.mark_unreadable(segment, (key, segment.location(*ordinal, entry)), cause)?;
                }
            }
        }
        Ok(())
    }

    /// The first position from `from` on that may be wanted. `next` gives the first such ordinal of a
    /// segment, from its totals and the ordinal to start at.
    pub fn skip(&self, from: Position, next: impl Fn(&Totals, usize) -> Option<usize>) -> Position {
        // Read first, so that the segments are sure to cover everything before it.
        let (end, segments) = (self.feed_end(), self.segments.read());
        let passed = segments.order.partition_point(|segment| segment.end() <= from);
        let next = segments.order[passed..].iter().find_map(|segment| {
            let start = from.saturating_sub(segment.name.first) as usize;
            Some(segment.name.first + next(&segment.totals.lock(), start)? as u64)
        });
        next.map_or(end, |next| next.min(end)).max(from)
    }

    /// The entries of the feed's page at `from`, or else the feed's end.
    pub fn stretch(
        &self,
        from: Position,
        limit: usize,
    ) -> Result<(Arc<Segment>, Range<usize>), Position> {
        let (_showing, segments) = (self.showing.lock(), self.segments.read());
        let passed = segments.order.partition_point(|segment| segment.end() <= from);
        let Some(segment) = segments.order[passed..].iter().find(|s| s.count() > 0) else {
            return Err(self.feed_end());
        };
        let start = from.saturating_sub(segment.name.first) as usize;
        Ok((segment.clone(), start..segment.count().min(start.saturating_add(limit))))
    }

    pub fn stats(&self) -> Stats {
        let disk_bytes = self.segments.read().disk_bytes();
        Stats { keys: self.index.keys(), disk_bytes, index_bytes: self.index.bytes() }
    }
}

pub fn transpose<T>(found: Option<Poll<T>>) -> Poll<Option<T>> {
    found.map_or(Poll::Ready(None), |poll| poll.map(Some))
}

impl Storage for State {
    fn fingerprints(&self, keys: &[Key], out: &mut Vec<Fingerprint>) {
        let (start, was_sweeping) = (out.len(), self.rules.is_sweeping());
        self.index.fingerprints(keys, out);
        // The commit that brings a rule may bring records that the rule drops.
        if was_sweeping || self.rules.is_sweeping() {
            let retention = self.rules.retention();
            let doubtful =
                Vec::from_iter((0..keys.len()).filter(|&n| retention.may_hide(&keys[n])));
            drop(retention);
            for n in doubtful {
                out[start + n] = self.find(&keys[n]).map_or(Fingerprint::ABSENT, |found| found.0);
            }
        }
    }

    fn write(&self, key: &Key) -> Result<Option<SignedWrite>, Damaged> {
        self.read(key, |segment, location, _| segment.record(key, location))
    }

    fn try_value(&self, key: &Key) -> Result<Poll<Option<Write>>, Damaged> {
        self.read(key, |segment, location, _| segment.try_value(key, location)).map(transpose)
    }

    fn try_slots(
        &self,
        wanted: (Namespace, &SlotSet),
        from: Position,
        limit: usize,
    ) -> Result<Poll<Listing>, Damaged> {
        self.list_slots(wanted, from, limit)
    }

    fn feed_end(&self) -> Position {
        self.end.load(Acquire)
    }

    fn size(&self, key: &Key) -> Option<u64> {
        self.find(key).map(|(_, location)| location.size().bytes())
    }

    fn usage(&self, namespace: &Namespace) -> Usage {
        self.namespaces.usage(namespace)
    }

    fn usages(&self) -> Vec<(Namespace, Usage)> {
        self.namespaces.usages()
    }

    fn keys(&self) -> u64 {
        self.index.keys()
    }

    fn space(&self) -> Space {
        *self.space.lock()
    }

    fn notes(&self) -> Result<Vec<(Vec<u8>, Vec<u8>)>, Damaged> {
        Ok(self.notes.lock().clone().into_iter().collect())
    }
}
