//! The bitmap: a file with a bit for each record of the log, which is clear if the record was no longer current.
//!
//! At a start a key's last record wins, so an erased key's earlier records must be known to be dead for as long as
//! their segments last. An [erasure](super::marks::Erasure) says that of one key, and the bitmap of all keys at once.

use std::collections::BTreeMap;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;

use borsh::{BorshDeserialize, BorshSerialize};
use quorate_protocol::storage::Damaged;

use super::appender::Appender;
use super::live::Bits;
use super::marks::Change;
use super::segment::Segment;
use super::state::State;
use super::{Interrupted, Log, append, checksum};
use crate::directory::Directory;
use crate::name::{BITMAPS, Name};
use crate::undo;

/// Erasures that take less than this are not worth a file.
const MIN_ERASURE_BYTES: u64 = 512;
/// Every checkpoint repeats the erasures, so they take at most one part in this many of a segment.
const ERASURES_SHARE: u64 = 16;

/// How the log names a bitmap's file.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Saved {
    /// Which of the [`BITMAPS`] it is.
    pub is_second: bool,
    pub length: u64,
    pub checksum: u32,
}

/// By each segment's number and salt.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Bitmap(BTreeMap<(u64, u64), Bits>);

fn file_name(is_second: bool) -> &'static str {
    BITMAPS[usize::from(is_second)]
}

impl Saved {
    pub fn file_name(&self) -> &'static str {
        file_name(self.is_second)
    }
}

impl Bitmap {
    pub fn of_segments<'a>(segments: impl IntoIterator<Item = &'a Segment>) -> Self {
        let bits = |it: &Segment| ((it.name.number, it.name.salt), it.live.lock().bits());
        Self(segments.into_iter().map(bits).collect())
    }

    /// `None` if the file is missing, or is not the one that was saved.
    pub fn read(directory: &Directory, saved: Saved) -> io::Result<Option<Self>> {
        let (name, mut bytes) = (file_name(saved.is_second), Vec::new());
        let file = match directory.files.open(name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            opened => opened?,
        };
        let read = file.take(saved.length).read_to_end(&mut bytes);
        read.map_err(|error| io::Error::other(Damaged::Unread(format!("{name}: {error}"))))?;
        let is_sound = checksum(directory.store, &bytes) == saved.checksum;
        Ok(is_sound.then(|| borsh::from_slice(&bytes).ok()).flatten())
    }

    pub fn of(&self, segment: Name) -> Option<&Bits> {
        self.0.get(&(segment.number, segment.salt))
    }
}

/// Whether the bitmap is damaged, or the erasures take more than a new one would, or too much of each checkpoint.
pub fn is_due(state: &State, appender: &Appender) -> bool {
    let saved = state.marks.lock().bitmap;
    if saved.is_some() && saved == *state.bad_bitmap.lock() {
        return true;
    }
    let erasures = size_of_val(state.marks.lock().erasures()) as u64;
    let records = || state.segments.read().order.iter().map(|it| it.count() as u64).sum::<u64>();
    erasures >= MIN_ERASURE_BYTES
        && erasures >= (records() / 8).min(appender.segment_bytes / ERASURES_SHARE)
}

/// Writes a new bitmap, and then has the log name it. Commits go on meanwhile.
pub(super) fn save(log: &Log) -> Result<(), Interrupted> {
    let (state, files) = (&*log.state, &log.state.directory.files);
    // A bit is only ever cleared, so bits that are read later cover these erasures too.
    let (covered, is_second) = log.take_turn(|_| {
        let marks = state.marks.lock();
        (marks.erasures().len() as u64, marks.bitmap.is_some_and(|saved| !saved.is_second))
    });
    let segments = state.segments.read().order.clone();
    let mut bytes = Vec::new();
    append(&mut bytes, &Bitmap::of_segments(segments.iter().map(|it| &**it)));
    // Compaction reuses no file that somebody still holds.
    drop(segments);
    let (length, checksum) = (bytes.len() as u64, checksum(state.directory.store, &bytes));

    undo::unshare(files, file_name(is_second))?;
    let file = log.take_turn(|appender| appender.create(file_name(is_second), length))?;
    file.write_all_at(&bytes, 0)?;
    file.sync_all()?;
    files.sync()?;
    let mut change = Change::default();
    change.bitmap = Some((Saved { is_second, length, checksum }, covered));
    log.take_turn(|appender| appender.append_marks(change))?;
    Ok(files.remove(file_name(!is_second))?)
}
