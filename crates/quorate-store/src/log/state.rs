//! What readers see.
//!
//! Locks are taken in the order of [`State`]'s fields, then a segment's own. None is held over I/O.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RwLock};
use quorate_protocol::record::{Fingerprint, Height, Key, Record};
use quorate_protocol::storage::{Damaged, FeedPage, Position, Storage};

use super::index::{Index, Location};
use super::segment::Segment;
use super::summary::{Entry, Summary};
use crate::directory::Directory;
use crate::{Source, Stats};

/// A read that takes this long missed the page cache, and the next so many may well do.
const SLOW_READ: Duration = Duration::from_micros(40);
const COLD_READS: u32 = 32;

pub type Notes = BTreeMap<Vec<u8>, Vec<u8>>;
/// A name, and its value unless it is deleted.
pub type NoteChange = (Vec<u8>, Option<Vec<u8>>);

pub struct State {
    /// The feed's end. It is locked while a commit is being shown, which the feed must see whole.
    pub end: Mutex<Position>,
    pub segments: RwLock<Segments>,
    pub index: Index,
    pub notes: Mutex<Notes>,
    pub directory: Arc<Directory>,
    /// Above zero while reads go to the disk, so that starting them together is worth a system call.
    pub cold: AtomicU32,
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

    fn at(&self, location: Location) -> &Arc<Segment> {
        self.places[location.place()].as_ref().expect("a segment outlives its current records")
    }
}

pub fn apply(notes: &mut Notes, changes: &[NoteChange]) {
    for (name, value) in changes {
        match value {
            Some(value) => notes.insert(name.clone(), value.clone()),
            None => notes.remove(name),
        };
    }
}

impl State {
    /// Shows a durable frame, which ends at `length` in the newest segment.
    pub fn show(&self, segment: &Segment, added: &Summary, length: u64) {
        let mut end = self.end.lock();
        segment.extend(added, length);
        self.admit(segment, &added.entries, |_, _| false);
        *end = segment.end();
    }

    /// Makes each of `entries` current, unless `keep` prefers the old location to the new.
    pub fn admit(
        &self,
        segment: &Segment,
        entries: &[Entry],
        keep: impl Fn(Location, Location) -> bool,
    ) {
        let segments = self.segments.read();
        segment.credit(entries);
        let mut new_keys = 0;
        self.index.visit(entries, Entry::key, |entry, digest| {
            if entry.is_hole() {
                return;
            }
            let new = segment.location(entry);
            match self.index.offer(digest, entry.fingerprint, new, |old| keep(old, new)) {
                Some(loser) => segments.at(loser).release(&entry.key, loser),
                None => new_keys += 1,
            }
        });
        self.index.count(new_keys);
    }

    /// Drops a record, if it is current.
    pub fn evict(&self, segment: &Segment, entry: &Entry) {
        if self.index.remove(&entry.key, segment.location(entry)) {
            segment.release(&entry.key, segment.location(entry));
        }
    }

    /// Those of `items` whose entries in `segment` are current.
    pub fn current<'a, T>(
        &self,
        segment: &Segment,
        items: &'a [T],
        entry: impl Fn(&T) -> &Entry,
    ) -> Vec<&'a T> {
        let mut current = Vec::with_capacity(items.len());
        self.index.visit(
            items,
            |item| entry(item).key(),
            |item, digest| {
                if self
                    .index
                    .find(digest)
                    .is_some_and(|(_, at)| at == segment.location(entry(item)))
                {
                    current.push(item);
                }
            },
        );
        current
    }
}

impl Storage for State {
    fn fingerprint(&self, key: &Key) -> Result<Option<Fingerprint>, Damaged> {
        Ok(self.index.get(key).map(|(fingerprint, _)| fingerprint))
    }

    fn record(&self, key: &Key) -> Result<Option<Record>, Damaged> {
        let segments = self.segments.read();
        let Some((_, location)) = self.index.get(key) else { return Ok(None) };
        let segment = segments.at(location).clone();
        drop(segments);
        let began = Instant::now();
        let record = segment.record(key, location);
        if began.elapsed() > SLOW_READ {
            self.cold.store(COLD_READS, Relaxed);
        } else if let Some(fewer) = self.cold.load(Relaxed).checked_sub(1) {
            self.cold.store(fewer, Relaxed);
        }
        record.map(Some)
    }

    fn prefetch(&self, keys: &[(Key, bool)]) {
        if keys.len() < 2 {
            return;
        }
        let (is_cold, mut records) = (self.cold.load(Relaxed) > 0, Vec::new());
        let segments = self.segments.read();
        self.index.visit(
            keys,
            |(key, _)| key,
            |&(_, whole), digest| {
                if whole
                    && is_cold
                    && let Some((_, location)) = self.index.find(digest)
                {
                    records.push((segments.at(location).clone(), location));
                }
            },
        );
        drop(segments);
        records.into_iter().for_each(|(segment, location)| segment.read_ahead(location));
    }

    fn is_surely_below(&self, key: &Key, height: Height) -> bool {
        let segments = self.segments.read();
        let bound = |location| segments.at(location).bounds.lock().of(key.namespace);
        self.index.get(key).is_none_or(|(_, location)| bound(location) < height)
    }

    fn feed(&self, from: Position, limit: usize) -> Result<FeedPage, Damaged> {
        let (segment, range) = {
            let (end, segments) = (self.end.lock(), self.segments.read());
            let passed = segments.order.partition_point(|segment| segment.end() <= from);
            let Some(segment) = segments.order[passed..].iter().find(|s| s.count() > 0) else {
                return Ok(FeedPage { entries: Vec::new(), next: *end, end: *end });
            };
            let start = from.saturating_sub(segment.name.first) as usize;
            (segment.clone(), start..segment.count().min(start.saturating_add(limit)))
        };
        let mut entries = Vec::with_capacity(range.len());
        let listing = |entry: &Entry| (entry.key, entry.fingerprint);
        let recent = segment.with_recent(range.clone(), |recent| {
            entries.extend(recent.iter().filter(|entry| !entry.is_hole()).map(listing));
        });
        if recent.is_none() {
            // By fingerprint and not by location: the segment may be gone, and its place reused.
            self.index.visit(&segment.entries(range.clone())?, Entry::key, |entry, digest| {
                if self.index.find(digest).is_some_and(|(found, _)| found == entry.fingerprint) {
                    entries.push(listing(entry));
                }
            });
        }
        // Read again, so that it covers whatever superseded the entries that were left out.
        let end = self.feed_end();
        Ok(FeedPage { entries, next: segment.name.first + range.end as u64, end })
    }

    fn feed_end(&self) -> Position {
        *self.end.lock()
    }

    fn notes(&self) -> Result<Vec<(Vec<u8>, Vec<u8>)>, Damaged> {
        Ok(self.notes.lock().clone().into_iter().collect())
    }
}

impl Source for State {
    fn stats(&self) -> Stats {
        let disk_bytes = self.segments.read().order.iter().map(|s| s.disk_bytes()).sum();
        Stats { keys: self.index.keys(), disk_bytes, index_bytes: self.index.bytes() }
    }
}
