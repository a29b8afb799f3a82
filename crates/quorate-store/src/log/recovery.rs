//! Opens a log: drops a torn tail, salvages round damage, and loads the index.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread;

use bytes::Bytes;
use quorate_protocol::storage::{Damaged, Storage};

use super::appender::SPARE;
use super::frame::{self, Meta, Scan};
use super::heights::Heights;
use super::index::{Index, Loader};
use super::segment::{self, Name, Segment};
use super::state::{self, Notes, Segments, State};
use super::summary::{Bounds, Entry, Summary, Trailer};
use crate::directory::{self, Directory};

/// Each loading thread holds one segment's summary in three forms, of up to 12 MB each, or rarely
/// its frames.
const MAX_THREADS: usize = 6;
/// While one thread waits for the disk, another has work for its core.
const THREADS_PER_CORE: usize = 2;
/// How much of a segment one unreadable sector takes with it.
const READ_STEP: u64 = 256 << 10;

/// What the newest checkpoint, and the frames after it, say.
#[derive(Default)]
struct Ledger {
    notes: Notes,
    keys: u64,
    /// Each sealed segment's number and length.
    sealed: BTreeMap<u64, u64>,
}

impl Ledger {
    fn replay(&mut self, metas: &[Meta]) {
        for meta in metas {
            if let Some(checkpoint) = &meta.checkpoint {
                let sealed = checkpoint.sealed.iter().copied().collect();
                *self = Self { notes: Notes::new(), keys: checkpoint.keys, sealed };
            }
            if let Some(number) = meta.retired {
                self.sealed.remove(&number);
            }
            state::apply(&mut self.notes, &meta.notes);
        }
    }
}

pub fn recover(directory: &Arc<Directory>) -> io::Result<State> {
    _ = fs::remove_file(directory.path.join(SPARE));
    let mut names: Vec<Name> =
        directory::names_in(&directory.path)?.iter().filter_map(|name| Name::parse(name)).collect();
    names.sort();
    // Places follow the log's order for now, so of two locations the greater is the newer.
    let mut order = Vec::new();
    for (place, name) in names.into_iter().enumerate() {
        let path = directory.path.join(name.to_string());
        let file = File::options().read(true).write(true).open(path)?;
        order.push(Arc::new(Segment::new(name, place, file)));
    }
    let ledger = read_newest(directory, &mut order)?;

    let mut segments = Segments::default();
    order.iter().for_each(|segment| segments.push(segment.clone()));
    let mut state = State {
        showing: ().into(),
        end: order.last().map_or(0, |newest| newest.end()).into(),
        segments: segments.into(),
        index: Index::new(),
        notes: ledger.notes.into(),
        directory: directory.clone(),
        heights: Heights::default(),
    };
    let (next, suspect) = (AtomicUsize::new(0), directory.is_flagged());
    let load = || -> io::Result<()> {
        let mut loader = Loader::new(&state.index, ledger.keys);
        // Newest first, so that a superseded record mostly belongs to the segment in hand.
        while let Some(segment) = order.iter().nth_back(next.fetch_add(1, Relaxed)) {
            let mut stored = None;
            if segment.place != order[order.len() - 1].place {
                let length = ledger.sealed.get(&segment.name.number).copied();
                stored = read_sealed(&state, segment, length, suspect)?;
            }
            if let Err(damage) = index(&state, &mut loader, segment, stored) {
                directory.raise_flag()?;
                return Err(io::Error::other(damage));
            }
            segment.expect_random_reads();
        }
        Ok(())
    };
    let cores = thread::available_parallelism()?.get();
    let threads = (cores * THREADS_PER_CORE).min(MAX_THREADS).min(order.len());
    thread::scope(|scope| {
        let loaders: Vec<_> = (0..threads).map(|_| scope.spawn(load)).collect();
        loaders.into_iter().try_for_each(|loader| loader.join().expect("loading doesn't panic"))
    })?;
    state.index.settle();
    let mut bounds = Bounds::default();
    order.iter().for_each(|segment| bounds.cover(&segment.bounds.lock()));
    state.heights = Heights::new(bounds);
    Ok(state)
}

/// Puts a segment's records in the index. Its entries are `stored`, if those have just been read.
fn index(
    state: &State,
    loader: &mut Loader,
    segment: &Segment,
    stored: Option<Vec<Entry>>,
) -> Result<(), Damaged> {
    let entries = stored.map_or_else(|| segment.entries(0..segment.count()), Ok)?;
    segment.live.lock().extend(&entries);
    for (ordinal, entry) in entries.iter().enumerate().filter(|(_, entry)| !entry.is_hole()) {
        loader.push(&entry.key, entry.fingerprint, segment.location(ordinal, entry));
    }
    drop(entries);
    state.release(loader.flush());
    Ok(())
}

fn lose(directory: &Directory, segment: &Segment, what: &str) -> io::Result<()> {
    tracing::warn!(segment = %segment.name, "the store is damaged: {what}");
    directory.raise_flag()
}

/// Reads a segment's frames. What the disk can't read counts as damaged.
fn scan(segment: &Segment) -> io::Result<(Scan, Bytes)> {
    let mut bytes = vec![0; segment.file.metadata()?.len() as usize];
    let mut unreadable = false;
    for (step, part) in (0..).zip(bytes.chunks_mut(READ_STEP as usize)) {
        unreadable |= segment.file.read_exact_at(part, step * READ_STEP).is_err();
    }
    let bytes = Bytes::from(bytes);
    let mut scan = frame::scan(segment.name, &bytes);
    scan.damaged |= unreadable;
    Ok((scan, bytes))
}

/// Recovers the newest segment, and removes any that it says are retired.
fn read_newest(directory: &Directory, order: &mut Vec<Arc<Segment>>) -> io::Result<Ledger> {
    let mut ledger = Ledger::default();
    let Some((newest, older)) = order.split_last() else { return Ok(ledger) };
    let (found, bytes) = scan(newest)?;
    if found.damaged {
        lose(directory, newest, "some commits are unreadable")?;
    }
    if newest.trailer().is_some() {
        lose(directory, newest, "the segment after this one is missing")?;
    }
    if found.metas.first().is_none_or(|meta| meta.checkpoint.is_none())
        && let Some(previous) = older.last()
    {
        ledger.replay(&scan(previous)?.0.metas);
    }
    ledger.replay(&found.metas);
    let is_present = |n: &u64| older.binary_search_by_key(n, |segment| segment.name.number).is_ok();
    if !ledger.sealed.keys().all(is_present) {
        lose(directory, newest, "an older segment is missing")?;
    }

    // After a failed sync the kernel may hold the last frame as clean though the disk lacks it, and
    // another sync would do nothing. Writing it again makes sure.
    newest.file.write_all_at(&bytes[found.last.clone()], found.last.start as u64)?;
    newest.file.set_len(found.last.end as u64)?;
    newest.file.sync_all()?;
    newest.extend(&found.summary, found.last.end as u64);

    if !directory.is_flagged() {
        let newest = newest.name.number;
        let is_kept = |number| number == newest || ledger.sealed.contains_key(&number);
        for retired in order.extract_if(.., |segment| !is_kept(segment.name.number)) {
            fs::remove_file(directory.path.join(retired.name.to_string()))?;
        }
    }
    Ok(ledger)
}

/// Finds a sealed segment's entries, in its summary or else in its frames, which should end at
/// `length`. If the store is `suspect`, checks every block too. Returns a sound summary's entries.
fn read_sealed(
    state: &State,
    segment: &Segment,
    length: Option<u64>,
    suspect: bool,
) -> io::Result<Option<Vec<Entry>>> {
    let (directory, feed_end) = (&*state.directory, state.feed_end());
    let trailer = segment.trailer();
    if trailer.as_ref().is_some_and(|trailer| trailer.feed_end > feed_end) {
        lose(directory, segment, "commits that came after this segment are missing")?;
    }
    let stored = trailer.filter(|trailer| trailer.feed_end <= feed_end).and_then(|trailer| {
        let count = trailer.entries as usize;
        Some((segment.read_summary(trailer.length, count, 0..count).ok()?, trailer))
    });
    if let Some((mut entries, trailer)) = stored {
        if !suspect || !drop_damaged(segment, &trailer, &mut entries) {
            segment.adopt(&trailer);
            return Ok(Some(entries));
        }
        lose(directory, segment, "some records are unreadable")?;
        segment.extend(&Summary { entries, bounds: trailer.bounds }, trailer.length);
    } else {
        let (found, _) = scan(segment)?;
        if found.damaged || length != Some(found.last.end as u64) {
            lose(directory, segment, "some commits are unreadable")?;
        }
        segment.extend(&found.summary, found.last.end as u64);
    }
    // If this fails, as on a full disk, the entries stay in memory and it is tried again later.
    if segment.summarize(|| feed_end).is_ok() {
        segment.forget_recent();
    }
    Ok(None)
}

/// Turns the entries of unreadable blocks into holes, and says whether there were any.
fn drop_damaged(segment: &Segment, trailer: &Trailer, entries: &mut [Entry]) -> bool {
    let present: Vec<Entry> = entries.iter().copied().filter(|entry| !entry.is_hole()).collect();
    let mut bad = Vec::new();
    for run in segment::runs(&present) {
        let span = segment.span(run, trailer.length, Vec::new());
        let offsets = segment::blocks(run).map(|block| block[0].offset);
        bad.extend(offsets.filter(|&at| !span.as_ref().is_ok_and(|span| span.block(at).is_ok())));
    }
    for entry in entries.iter_mut().filter(|entry| bad.binary_search(&entry.offset).is_ok()) {
        *entry = Entry::hole(entry.offset);
    }
    !bad.is_empty()
}
