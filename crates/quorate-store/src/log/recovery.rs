//! Opens a log: drops a torn tail, salvages round damage, and loads the index.
//!
//! Only bytes that were read, and found wrong, count as damage. An error of the disk fails the open.

use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread;

use parking_lot::Mutex;
use quorate_protocol::crypto::PublicKey;
use quorate_protocol::record::Key;
use quorate_protocol::storage::writes::WriteStore;
use quorate_protocol::storage::{Damaged, Position, Storage};

use super::bitmap::Bitmap;
use super::frame::{self, Scan};
use super::index::{Index, Loader, Loading};
use super::ledger::{Ledger, Verdict};
use super::live::Bits;
use super::namespaces::{Delta, Namespaces};
use super::retention::Rules;
use super::segment::{self, Segment, if_sound};
use super::state::{Segments, State};
use super::summary::{Entry, Summary, Trailer};
use super::{log1, room};
use crate::directory::Directory;
use crate::name::{DRAFT, Name, spares};
use crate::rescue::Cost;
use crate::undo;

/// Each loading thread holds one segment's summary in three forms, of up to 16 MB each, or rarely its frames.
const THREAD_BYTES: usize = 48 << 20;
/// Beyond a few, a store gets a thread for so many keys, whose index takes ten times that.
const FEW_THREADS: usize = 6;
const KEYS_PER_THREAD: usize = 10_000_000;
/// While one thread waits for the disk, another has work for its core.
const THREADS_PER_CORE: usize = 2;

/// Also returns the retired segments whose files are still there.
pub fn recover(directory: &Arc<Directory>, memory: usize) -> io::Result<(State, Vec<Name>)> {
    for leftover in spares().chain([DRAFT.into()]) {
        _ = directory.files.remove(&leftover);
    }
    // Places follow the log's order for now, so of two locations the greater is the newer.
    let mut order = Vec::new();
    for (place, &name) in directory.segments.iter().enumerate() {
        let file = directory.files.open(&name.to_string())?;
        order.push(Arc::new(Segment::new(name, place, file)));
    }
    let (mut ledger, retired) = read_newest(directory, &mut order)?;
    if order.last().map(|newest| (newest.name.number, newest.length())) < directory.mark()? {
        tracing::warn!("the store is damaged: its log is shorter than it once was");
        directory.raise_flag()?;
    }

    let bitmap = match ledger.marks.bitmap {
        Some(saved) => Bitmap::read(directory, saved)?,
        None => Some(Bitmap::default()),
    };
    if bitmap.is_none() {
        tracing::warn!(
            "the store is damaged: its bitmap is missing or wrong, so dropped keys may return"
        );
        directory.raise_flag()?;
        ledger.marks.bitmap = None;
    }
    let (bitmap, erasures) = (bitmap.unwrap_or_default(), ledger.marks.erasures().to_vec());

    let mut segments = Segments::default();
    order.iter().for_each(|segment| segments.push(segment.clone()));
    let state = State {
        showing: ().into(),
        end: order.last().map_or(0, |newest| newest.end()).into(),
        unreadable: Default::default(),
        bad_bitmap: Default::default(),
        segments: segments.into(),
        marks: std::mem::take(&mut ledger.marks).into(),
        rules: Rules::new(std::mem::take(&mut ledger.retention)),
        index: Index::new(),
        notes: std::mem::take(&mut ledger.notes).into(),
        directory: directory.clone(),
        namespaces: Namespaces::default(),
        space: Default::default(),
    };
    if ledger.is_log1 {
        tracing::info!("upgrading the store from the format log-1, which reads all of it once");
    }
    let (taken, suspect) = (AtomicUsize::new(0), directory.is_flagged());
    let loading = Loading::new(&state.index, ledger.keys);
    let damaged = Mutex::new(Vec::new());
    let load = || -> io::Result<()> {
        let mut loader = loading.loader();
        // Newest first, so that a superseded record mostly belongs to the segment in hand.
        while let Some(at) = order.len().checked_sub(taken.fetch_add(1, Relaxed) + 1) {
            let (segment, mut stored) = (&order[at], None);
            if let Some(next) = order.get(at + 1) {
                stored = read_sealed(&state, &ledger, (segment, next), suspect, &damaged)?;
            }
            if let Err(damage) =
                index(&state, &mut loader, segment, stored, bitmap.of(segment.name))
            {
                directory.report(&damage);
                return Err(io::Error::other(damage));
            }
            segment.expect_random_reads();
        }
        Ok(())
    };
    let cores = thread::available_parallelism()?.get();
    let most =
        FEW_THREADS.max(ledger.keys as usize / KEYS_PER_THREAD).min(memory / THREAD_BYTES).max(1);
    let threads = (cores * THREADS_PER_CORE).min(most).min(order.len());
    thread::scope(|scope| {
        let loaders: Vec<_> = (0..threads).map(|_| scope.spawn(load)).collect();
        loaders.into_iter().try_for_each(|loader| loader.join().expect("loading doesn't panic"))
    })?;
    loading.finish();
    state.namespaces.settle();
    if !damaged.into_inner().iter().all(|(key, position)| is_superseded(&state, key, *position)) {
        tracing::warn!("the store is damaged: some records of the format log-1 are unreadable");
        directory.raise_flag()?;
    }
    state.erase(&erasures);
    // No replica starts without these, and only an open that fails leads to a rescue. Wrong bytes are
    // reported when the replica reads them.
    if_sound(state.open_tops())?;
    Ok((state, retired))
}

/// What a sealed segment may have lost, if its `bytes` have zeros at `offset` and maybe later.
pub fn cost_of_zeros(name: Name, bytes: &[u8], offset: u64) -> Cost {
    match Trailer::at_end_of(bytes, name) {
        Some(trailer) if trailer.length <= offset => Cost::Summary,
        // The open then scans the frames, and notices any that is lost as a whole.
        None if !frame::scan(name, bytes, 0).has_bad_part => Cost::Evident,
        _ => Cost::Hidden,
    }
}

/// Whether the key's current record lies after `position`.
fn is_superseded(state: &State, key: &Key, position: Position) -> bool {
    let segments = state.segments.read();
    state.index.get(key).is_some_and(|(_, location)| segments.position(location) > position)
}

/// Puts a segment's records in the index. Its entries are `stored`, if those have just been read.
fn index(
    state: &State,
    loader: &mut Loader,
    segment: &Segment,
    stored: Option<Vec<Entry>>,
    saved: Option<&Bits>,
) -> Result<(), Damaged> {
    let mut entries = stored.map_or_else(|| segment.entries(0..segment.count()), Ok)?;
    let (retention, mut totals) = (state.rules.retention(), segment.totals.lock().clone());
    let (mut deltas, mut dropped) = (vec![Delta::default(); totals.bounds.len()], 0);
    for (ordinal, entry) in entries.iter_mut().enumerate() {
        entry.is_hole |= saved.is_some_and(|bits| bits.is_released(ordinal));
        if retention.drops(entry, segment.name.first + ordinal as u64) {
            dropped += entry.size.bytes();
            entry.is_hole = true;
        } else if !entry.is_hole {
            let tag = totals.find(entry.key.namespace).expect("a summary bounds its namespaces");
            deltas[tag].add(entry.size);
            totals.bounds[tag].place(ordinal, entry);
            loader.push(
                &entry.key,
                entry.fingerprint,
                segment.location(ordinal, entry),
                tag as u32,
            );
        }
    }
    segment.live.lock().extend(&entries);
    segment.dropped.store(dropped, Relaxed);
    drop((entries, retention));
    let losers = loader.flush().into_iter().map(|(loser, tag)| {
        deltas[tag as usize].remove(loser.size());
        loser
    });
    state.release(losers.collect());
    state.namespaces.load(&totals.bounds, &deltas);
    *segment.totals.lock() = totals;
    Ok(())
}

fn lose(directory: &Directory, segment: &Segment, what: &str) -> io::Result<()> {
    tracing::warn!(segment = %segment.name, "the store is damaged: {what}");
    directory.raise_flag()
}

/// Reads a segment's frames.
fn scan(segment: &Segment) -> io::Result<(Scan, Vec<u8>)> {
    scan_synced(segment, 0)
}

/// The same, if its first `synced` bytes are known to have reached the disk.
fn scan_synced(segment: &Segment, synced: u64) -> io::Result<(Scan, Vec<u8>)> {
    let length = segment.file.metadata()?.len();
    let bytes = segment.read(0..length, Vec::new()).map_err(io::Error::other)?;
    Ok((frame::scan(segment.name, &bytes, synced), bytes))
}

fn log1_server(scan: &Scan) -> Option<PublicKey> {
    scan.metas.iter().find_map(|(_, meta)| log1::server(meta))
}

/// The server that wrote a `log-1` segment. It reads past the checkpoint only if that doesn't say.
fn author_of_log1(segment: &Segment) -> io::Result<Option<PublicKey>> {
    match frame::first(segment)?.as_ref().and_then(log1::server) {
        None => Ok(log1_server(&scan(segment)?.0)),
        server => Ok(server),
    }
}

/// Recovers the newest segment. Takes out of `order`, and returns, those that it says are retired.
fn read_newest(
    directory: &Directory,
    order: &mut Vec<Arc<Segment>>,
) -> io::Result<(Ledger, Vec<Name>)> {
    let (mut ledger, mut retired) = (Ledger::default(), Vec::new());
    let Some((newest, older)) = order.split_last() else { return Ok((ledger, retired)) };
    let mark = directory.mark()?.filter(|(number, _)| *number == newest.name.number);
    let (mut found, bytes) = scan_synced(newest, mark.map_or(0, |(_, length)| length))?;
    let has_checkpoint = found.metas.first().is_some_and(|(_, meta)| meta.checkpoint.is_some());
    if !has_checkpoint && let Some(previous) = older.last() {
        ledger.replay(&scan(previous)?.0.metas);
    }
    ledger.replay(&found.metas);
    ledger.is_log1 = newest.name.is_log1();
    // A checkpoint of the new format knows which of two segments with one number is its own.
    let mut pairs = order.array_windows().filter(|_| ledger.is_log1 || !has_checkpoint);
    if let Some([one, other]) = pairs.find(|[one, other]| one.name.number == other.name.number) {
        return Err(directory.refuse(one.name, other.name));
    }
    // A damaged store of the old format has loaded whatever it found, and may still need it.
    let is_exact = has_checkpoint && !(ledger.is_log1 && directory.is_flagged());
    let server = log1_server(&found).filter(|_| ledger.is_log1);
    for [segment, next] in order.array_windows().filter(|_| is_exact) {
        if server.is_some() && author_of_log1(segment)?.is_some_and(|author| Some(author) != server)
        {
            return Err(directory.refuse(segment.name, newest.name));
        }
        match ledger.judge(segment.name) {
            Verdict::Sealed => {}
            Verdict::Retired(seal) => {
                if ledger.is_log1 {
                    let (found, _) = scan(segment)?;
                    let is_as_long = found.damaged || found.last.end as u64 == seal.length;
                    if !is_as_long || !log1::can_follow(segment, &found, next)? {
                        return Err(directory.refuse(segment.name, newest.name));
                    }
                }
                retired.push(segment.name);
            }
            Verdict::Unknown => return Err(directory.refuse(segment.name, newest.name)),
        }
    }

    if found.damaged {
        lose(directory, newest, "some commits are unreadable")?;
    }
    if newest.trailer()?.is_some() || log1::trailer(newest)?.is_some() {
        lose(directory, newest, "the segment after this one is missing")?;
    }
    let is_present = |n: &u64| older.binary_search_by_key(n, |segment| segment.name.number).is_ok();
    if !ledger.sealed.keys().all(is_present) {
        lose(directory, newest, "an older segment is missing")?;
    }

    if directory.is_flagged() {
        drop_bad_parts(directory, newest, &mut found)?;
    }

    undo::unshare(&directory.files, &newest.name.to_string())?;
    // After a failed sync the kernel may hold the last frame as clean though the disk lacks it, and
    // another sync would do nothing. Writing it again makes sure.
    room::borrow(directory, found.last.len() as u64, || {
        newest.file.write_all_at(&bytes[found.last.clone()], found.last.start as u64)?;
        newest.file.set_len(found.last.end as u64)?;
        newest.file.sync_all()
    })?;
    newest.extend(&found.summary, found.last.end as u64);

    order.retain(|segment| !retired.contains(&segment.name));
    Ok((ledger, retired))
}

/// Finds a sealed segment's entries, in its summary or else in its frames. If the store is `suspect`,
/// checks every block too. Returns a sound summary's entries. It adds to `damaged` the bad records that
/// a summary of the format `log-1` lists.
fn read_sealed(
    state: &State,
    ledger: &Ledger,
    (segment, next): (&Segment, &Segment),
    suspect: bool,
    damaged: &Mutex<Vec<(Key, Position)>>,
) -> io::Result<Option<Vec<Entry>>> {
    let (directory, feed_end) = (&*state.directory, state.feed_end());
    let (trailer, old_trailer) = (segment.trailer()?, log1::trailer(segment)?);
    let relies_on =
        trailer.as_ref().map(|t| t.feed_end).or(old_trailer.as_ref().map(|t| t.feed_end));
    let is_usable = relies_on <= Some(feed_end);
    let (mut stored, mut sound) = (None, None);
    if let Some(trailer) = trailer.filter(|_| is_usable) {
        let layout = trailer.layout();
        stored = if_sound(segment.read_summary(layout, 0..layout.count))?.zip(Some(trailer));
    }
    if let Some((mut entries, trailer)) = stored {
        if ledger.is_log1 {
            let (found, _) = scan(segment)?;
            log1::check_lineage(&mut state.notes.lock(), segment, &found);
        }
        if !suspect || !drop_damaged(segment, trailer.length, &mut entries)? {
            segment.adopt(trailer)?;
            sound = Some(entries);
        } else {
            lose(directory, segment, "some records are unreadable")?;
            let mut totals = trailer.totals;
            totals.bounds.iter_mut().for_each(|bound| bound.id_list = (0, 0));
            segment.extend(&Summary { entries, totals }, trailer.length);
        }
    } else {
        let (mut found, bytes) = scan(segment)?;
        if ledger.is_log1 && !suspect {
            let listed = ledger.sealed.get(&segment.name.number).map(|seal| seal.length);
            if old_trailer.as_ref().is_some_and(|trailer| Some(trailer.length) != listed)
                || !log1::can_follow(segment, &found, next)?
            {
                return Err(directory.refuse(segment.name, next.name));
            }
            log1::check_lineage(&mut state.notes.lock(), segment, &found);
        }
        if let Some(trailer) = old_trailer.filter(|_| is_usable) {
            // Bad bytes after the last whole frame look like a torn write to a scan.
            let has_bad_block = found.damaged || found.last.end as u64 != trailer.length;
            segment.has_bad_block.store(has_bad_block, Relaxed);
            let listed = log1::reconcile(segment, &trailer, &bytes, &mut found);
            damaged.lock().extend(listed);
        }
        if found.damaged {
            lose(directory, segment, "some commits are unreadable")?;
        }
        if suspect {
            drop_bad_parts(directory, segment, &mut found)?;
        }
        segment.extend(&found.summary, found.last.end as u64);
    }
    if !is_usable {
        lose(directory, segment, "commits that came after this segment are missing")?;
    }
    if !ledger.confirms(segment.seal()) {
        lose(directory, segment, "it is cut short, or is another copy than the log went on from")?;
    }
    if sound.is_none() {
        undo::unshare(&directory.files, &segment.name.to_string())?;
    }
    // If this fails, as on a full disk, the entries stay in memory and it is tried again later.
    if sound.is_none() && !segment.needs_old_summary() && segment.summarize(|| feed_end).is_ok() {
        segment.forget_recent();
    }
    Ok(sound)
}

/// Drops the unreadable records that a scan has listed.
fn drop_bad_parts(directory: &Directory, segment: &Segment, found: &mut Scan) -> io::Result<()> {
    if found.has_bad_part
        && drop_damaged(segment, found.last.end as u64, &mut found.summary.entries)?
    {
        lose(directory, segment, "some records are unreadable")?;
    }
    Ok(())
}

/// Turns the entries of damaged blocks into holes, and says whether there were any.
fn drop_damaged(segment: &Segment, length: u64, entries: &mut [Entry]) -> io::Result<bool> {
    let present = entries.iter().copied().enumerate().filter(|(_, entry)| !entry.is_hole);
    let (mut is_damaged, mut buffer) = (false, Vec::new());
    for run in segment::runs(&Vec::from_iter(present)) {
        let mut reader = if_sound(segment.read_run(run, length, &mut buffer))?;
        for (ordinal, Entry { key, offset, .. }) in run {
            if reader.as_mut().and_then(|reader| reader.record(key, *offset)).is_none() {
                (entries[*ordinal], is_damaged) = (Entry::hole(*offset), true);
            }
        }
    }
    Ok(is_damaged)
}
