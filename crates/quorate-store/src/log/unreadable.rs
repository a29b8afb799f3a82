//! Current records that fail their checksum, or that the disk can't read.
//!
//! The index holds [`Fingerprint::NO_ANSWER`] for such a key, so reads of other keys pay nothing.
//! Its true fingerprint is kept here, for the replica to fetch the record by.
//!
//! An error of the disk may pass. So a record that gave one is read again until it works, and if the
//! replica gives it up first, its segment's file is kept.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::time::Duration;

use parking_lot::Mutex;
use quorate_protocol::record::{Fingerprint, Key};
use quorate_protocol::storage::Damaged;

use super::index::Location;
use super::segment::Segment;
use super::state::State;
use crate::background::Background;
use crate::rescue;

/// With more than this, the whole store fails.
const MAX_UNREADABLE: usize = 1 << 16;
const REREAD_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
struct Mark {
    fingerprint: Fingerprint,
    location: Location,
    /// The disk gave an error, so nobody has seen the record's bytes.
    may_be_intact: bool,
}

#[derive(Default)]
pub struct Unreadable {
    has_any: AtomicBool,
    /// A key stays here until the next listing after its record is replaced or dropped.
    marks: Mutex<BTreeMap<Key, Mark>>,
}

impl Unreadable {
    /// The true fingerprint of the key's record, if the one at `location` is marked.
    pub fn fingerprint(&self, key: &Key, location: Location) -> Option<Fingerprint> {
        let mark = *self.marks.lock().get(key)?;
        (mark.location == location).then_some(mark.fingerprint)
    }

    fn may_be_intact(&self, key: &Key) -> bool {
        self.marks.lock().get(key).is_some_and(|mark| mark.may_be_intact)
    }
}

/// Starts the thread that reads records again. A bad sector can take seconds to fail, so no other
/// work shares that thread.
pub fn spawn_rereader(state: Arc<State>) -> io::Result<Background> {
    Background::spawn("store-reread", move |pacer| {
        loop {
            pacer.sleep(REREAD_INTERVAL)?;
            for (key, ..) in state.unreadable_records() {
                pacer.sleep(Duration::ZERO)?;
                state.reread(&key);
            }
        }
    })
}

impl State {
    /// Marks the record at `location` as unreadable, if it is still current. Fails with `cause` if
    /// the damage is more than that of some records.
    pub fn mark_unreadable(
        &self,
        segment: &Segment,
        (key, location): (&Key, Location),
        cause: Damaged,
    ) -> Result<(), Damaged> {
        // The record was moved or replaced during the read, and nothing is wrong.
        if location.offset() < segment.freed() {
            return Ok(());
        }
        let is_cut = !segment.file.metadata().is_ok_and(|file| file.len() >= segment.length());
        let mut marks = self.unreadable.marks.lock();
        if is_cut || marks.len() >= MAX_UNREADABLE {
            return Err(cause);
        }
        self.unreadable.has_any.store(true, Release);
        if let Some(fingerprint) = self.index.hide_fingerprint(key, location) {
            let may_be_intact = matches!(cause, Damaged::Unread(_));
            marks.insert(*key, Mark { fingerprint, location, may_be_intact });
        }
        if !segment.has_bad_block.swap(true, Release) {
            tracing::error!(%cause, "a record is unreadable, and will be fetched from a peer");
        }
        Ok(())
    }

    /// The current records that are marked as unreadable, in the order of their keys.
    pub fn unreadable_records(&self) -> Vec<(Key, Fingerprint, Location)> {
        let mut records = Vec::new();
        if self.unreadable.has_any.load(Acquire) {
            let mut marks = self.unreadable.marks.lock();
            marks.retain(|key, mark| {
                let location = self.unreadable_location(key);
                records.extend(location.map(|location| (*key, mark.fingerprint, location)));
                location.is_some()
            });
            self.unreadable.has_any.store(!marks.is_empty(), Release);
        }
        records
    }

    fn unreadable_location(&self, key: &Key) -> Option<Location> {
        let (fingerprint, location) = self.find(key)?;
        (fingerprint == Fingerprint::NO_ANSWER).then_some(location)
    }

    /// The segment of the key's record, if that is unreadable and at `location`.
    fn segment_of_unreadable(&self, key: &Key, location: Location) -> Option<Arc<Segment>> {
        let segments = self.segments.read();
        let is_there = self.find_in(&segments, key) == Some((Fingerprint::NO_ANSWER, location));
        is_there.then(|| segments.at(location).clone())
    }

    /// Reads a record again if it may be intact, and lifts its mark if it is.
    fn reread(&self, key: &Key) {
        let mark = self.unreadable.marks.lock().get(key).copied();
        let Some(Mark { fingerprint, location, may_be_intact: true }) = mark else { return };
        let Some(segment) = self.segment_of_unreadable(key, location) else { return };
        let read = segment.record(key, location);
        let mut marks = self.unreadable.marks.lock();
        // Meanwhile the record may have been replaced, and even its segment's place reused.
        let is_same =
            |mark: &&mut Mark| (mark.fingerprint, mark.location) == (fingerprint, location);
        match (read, marks.get_mut(key).filter(is_same)) {
            (Err(Damaged::Unread(_)), _) | (_, None) => {}
            (Err(_), Some(mark)) => mark.may_be_intact = false,
            (Ok(_), Some(_)) => self.index.reveal_fingerprint(key, location, fingerprint),
        }
    }

    /// Keeps the files that hold those of `keys` that are unreadable, but may be intact.
    pub fn keep_files_of<'a>(&self, keys: impl Iterator<Item = &'a Key>) -> io::Result<()> {
        let doubtful = keys.filter(|key| self.unreadable.may_be_intact(key));
        doubtful
            .filter_map(|key| self.segment_of_unreadable(key, self.unreadable_location(key)?))
            .try_for_each(|segment| rescue::keep(&self.directory.files, &segment.name.to_string()))
    }
}
