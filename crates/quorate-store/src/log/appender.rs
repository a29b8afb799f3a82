//! Appends frames to the log, and starts new segments.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Once};

use quorate_protocol::map::SlotSet;
use quorate_protocol::record::{Fingerprint, Record};
use quorate_protocol::storage::{Commit, Storage};
use rustix::fs::{FallocateFlags, fallocate};
use rustix::io::{Errno, retry_on_intr};

use super::budget::Budget;
use super::frame::{self, Checkpoint, Meta};
use super::index::{MAX_OFFSET, MAX_SEGMENTS, WEIGHT_UNIT};
use super::segment::{Name, Segment};
use super::state::{self, State};
use crate::{CommitError, MAX_COMMIT_BYTES, Options};

/// A new segment, until its first frame is durable.
pub const DRAFT: &str = "segment.draft";
/// A retired segment's file. Overwriting it takes no new pages or extents, and a sync then updates
/// no metadata. What it held has another salt, so it is never read as part of the new segment.
pub const SPARE: &str = "segment.spare";

const MAX_SEGMENT_BYTES: u64 = 128 << 20;
/// Bounds the memory that a segment's entries take.
const MAX_SEGMENT_RECORDS: usize = 1 << 18;
/// Syncing bytes that overwrite zeros updates no metadata, which halves its cost. Frames shorter
/// than this therefore write zeros ahead of the log. For longer ones it is not worth the bandwidth.
const SMALL_FRAME: usize = 32 << 10;
const MAX_ZEROS: u64 = 256 << 10;
const PAGE: u64 = 4096;
/// A larger buffer is freed after use.
const MAX_IDLE_BUFFER: usize = 16 << 20;

pub struct Appender {
    state: Arc<State>,
    active: Arc<Segment>,
    /// How much of the active segment's file has space on the disk.
    allocated: u64,
    /// The active segment is sealed once it is this long.
    limit: u64,
    min_limit: u64,
    buffer: Vec<u8>,
    /// A write or a sync has failed.
    failed: bool,
    /// Whether a frame has been written since the store opened.
    written: bool,
    /// Opening found damage, which is still there to be found again. No background work may run.
    pub salvaged: bool,
    pub keep_only: Option<Arc<SlotSet>>,
    /// A moving average of commits' lengths.
    pub commit_bytes: usize,
    pub budget: Budget,
    pub has_spare: bool,
}

/// Sorts an error from a step that has changed nothing. A lack of room must not count as a failure,
/// which costs a replica its disk: a group's members all run out at about the same time.
fn refusal(error: io::Error) -> CommitError {
    static WARNING: Once = Once::new();
    match Errno::from_io_error(&error) {
        Some(Errno::NOSPC | Errno::DQUOT) => CommitError::Full,
        Some(Errno::MFILE | Errno::NFILE) => {
            WARNING.call_once(|| tracing::error!(%error, "the store counts this as a full disk"));
            CommitError::Full
        }
        _ => CommitError::Failed(error),
    }
}

/// Starts a segment that holds a checkpoint, and seals the one before it.
fn start_segment(state: &State, has_spare: bool) -> Result<Arc<Segment>, CommitError> {
    let segments = state.segments.read();
    let (number, place) =
        (segments.order.last().map_or(0, |s| s.name.number + 1), segments.free_place());
    let sealed = segments.order.iter().map(|s| (s.name.number, s.length())).collect();
    drop(segments);
    if place == MAX_SEGMENTS {
        return Err(CommitError::Full);
    }
    let name = Name { number, first: state.feed_end(), salt: rand::random() };
    let meta = Meta {
        checkpoint: Some(Checkpoint { keys: state.index.keys(), sealed }),
        retired: None,
        notes: state.notes.lock().iter().map(|(k, v)| (k.clone(), Some(v.clone()))).collect(),
    };
    let mut bytes = Vec::new();
    let nothing = frame::encode(&mut bytes, (name, 0, name.first), &meta, std::iter::empty());

    let (dir, draft) =
        (&state.directory.path, state.directory.path.join(if has_spare { SPARE } else { DRAFT }));
    let file =
        File::options().read(true).write(true).create(true).truncate(!has_spare).open(&draft);
    let file = file.map_err(refusal)?;
    file.write_all_at(&bytes, 0).map_err(refusal)?;
    file.sync_all()?;
    fs::rename(draft, dir.join(name.to_string())).map_err(refusal)?;
    state.directory.sync()?;

    let segment = Arc::new(Segment::new(name, place, file));
    segment.expect_random_reads();
    segment.extend(&nothing, bytes.len() as u64);
    state.segments.write().push(segment.clone());
    Ok(segment)
}

impl Appender {
    pub fn new(state: Arc<State>, options: &Options) -> io::Result<Self> {
        let newest = state.segments.read().order.last().cloned();
        let active =
            newest.map_or_else(|| start_segment(&state, false), Ok).map_err(io::Error::other)?;
        let mut appender = Self {
            allocated: active.length(),
            limit: 0,
            min_limit: options.min_segment_bytes,
            buffer: Vec::new(),
            failed: false,
            written: false,
            salvaged: state.directory.is_flagged(),
            keep_only: None,
            commit_bytes: 0,
            budget: Budget::default(),
            has_spare: false,
            active,
            state,
        };
        appender.set_limit(0);
        Ok(appender)
    }

    /// Segments grow with the store, so that a small store wastes little and a large one has few
    /// files. They also dwarf their checkpoints, or compaction would make garbage without end.
    fn set_limit(&mut self, checkpoint_bytes: u64) {
        let share = self.state.segments.read().live_bytes() / 32;
        let limit = share.max(self.min_limit).min(MAX_SEGMENT_BYTES);
        self.limit = limit.max(8 * checkpoint_bytes).min(MAX_OFFSET - MAX_COMMIT_BYTES as u64);
    }

    fn roll(&mut self) -> Result<(), CommitError> {
        self.active = start_segment(&self.state, self.has_spare)?;
        self.has_spare = false;
        self.allocated = self.active.file.metadata()?.len();
        self.set_limit(self.active.length());
        Ok(())
    }

    /// Whether a retired file of this size would do for the next segment.
    pub fn wants_spare(&self, bytes: u64) -> bool {
        !self.has_spare && bytes <= 2 * self.limit
    }

    pub fn commit(
        &mut self,
        commit: &Commit,
        on_durable: &mut dyn FnMut() -> io::Result<()>,
    ) -> Result<(), CommitError> {
        if self.salvaged {
            self.unless_failed(Self::leave_damage_behind)?;
        }
        for Record { key, version, .. } in commit.records.iter().map(|hashed| &hashed.record) {
            self.state.heights.cover(key, version.height());
        }
        let meta = Meta { notes: (&commit.notes).into(), ..Meta::default() };
        let records = commit.records.iter().map(|hashed| (&hashed.record, hashed.fingerprint));
        let bytes = self.append(&meta, records, on_durable)?;
        self.commit_bytes = (self.commit_bytes * 7 + bytes) / 8;
        if let Some(slots) = &commit.keep_only
            && self.keep_only.as_deref() != Some(slots)
        {
            self.keep_only = Some(Arc::new(slots.clone()));
        }
        Ok(())
    }

    /// Once every salvaged segment has a summary that skips its damage, the next open finds none.
    fn leave_damage_behind(&mut self) -> Result<(), CommitError> {
        if !self.written {
            self.roll()?;
            self.written = true;
        }
        let sealed = self.state.segments.read().sealed().to_vec();
        for segment in sealed.iter().filter(|segment| !segment.is_summarized()) {
            segment.summarize(|| self.state.feed_end()).map_err(refusal)?;
        }
        self.salvaged = false;
        Ok(())
    }

    fn unless_failed<T>(
        &mut self,
        work: impl FnOnce(&mut Self) -> Result<T, CommitError>,
    ) -> Result<T, CommitError> {
        if std::mem::replace(&mut self.failed, true) {
            return Err(CommitError::Poisoned);
        }
        let result = work(self);
        self.failed = !matches!(result, Ok(_) | Err(CommitError::Full));
        result
    }

    /// Writes a frame, syncs it, calls `on_durable`, and shows it. Returns its length.
    pub fn append<'a>(
        &mut self,
        meta: &Meta,
        records: impl Iterator<Item = (&'a Record, Fingerprint)>,
        on_durable: &mut dyn FnMut() -> io::Result<()>,
    ) -> Result<usize, CommitError> {
        self.unless_failed(|this| {
            if this.active.length() >= this.limit || this.active.count() >= MAX_SEGMENT_RECORDS {
                this.roll()?;
            }
            let at = (this.active.name, this.active.length(), this.active.end());
            let mut ciphertexts = 0;
            let records = records.inspect(|(record, _)| ciphertexts += record.ciphertext.len());
            let added = frame::encode(&mut this.buffer, at, meta, records);
            let blocks: usize =
                added.entries.iter().map(|e| (e.weight * WEIGHT_UNIT) as usize).sum();
            this.budget.observe(added.entries.len(), blocks - ciphertexts);
            let length = this.buffer.len();
            this.write_buffer()?;
            on_durable()?;
            this.state.show(&this.active, &added, at.1 + length as u64);
            state::apply(&mut this.state.notes.lock(), &meta.notes);
            Ok(length)
        })
    }

    /// Gives the active segment's file space up to `end`. On a full disk the spare makes way.
    fn allocate(&mut self, end: u64) -> Result<(), CommitError> {
        let (mode, length) = (FallocateFlags::empty(), end - self.allocated);
        let reserve =
            || retry_on_intr(|| fallocate(&self.active.file, mode, self.allocated, length));
        let mut reserved = reserve();
        if reserved.is_err() && std::mem::take(&mut self.has_spare) {
            fs::remove_file(self.state.directory.path.join(SPARE))?;
            reserved = reserve();
        }
        reserved.map_err(|errno| refusal(errno.into()))?;
        self.allocated = end;
        Ok(())
    }

    fn write_buffer(&mut self) -> Result<(), CommitError> {
        let start = self.active.length();
        let end = start + self.buffer.len() as u64;
        if end > MAX_OFFSET {
            return Err(io::Error::other("a commit may have at most 512 MiB").into());
        }
        if end > self.allocated {
            let mut wanted = end;
            if self.buffer.len() < SMALL_FRAME {
                let zeros = (end / 2).min(MAX_ZEROS).min(self.limit.saturating_sub(end));
                wanted = (end + zeros).next_multiple_of(PAGE);
                self.buffer.resize((wanted - start) as usize, 0);
            }
            self.allocate(wanted)?;
        } else {
            // Writing part of a page that is not cached would read it first.
            let padded = end.next_multiple_of(PAGE).min(self.allocated);
            self.buffer.resize((padded - start) as usize, 0);
        }
        self.written = true;
        self.active.file.write_all_at(&self.buffer, start)?;
        self.active.file.sync_data()?;
        if self.buffer.capacity() > MAX_IDLE_BUFFER {
            self.buffer = Vec::new();
        }
        Ok(())
    }
}

impl Drop for Appender {
    /// Ends the log with an empty frame, so that damage to the last commit can't pass for a tear.
    fn drop(&mut self) {
        if self.written {
            let _ = self.append(&Meta::default(), std::iter::empty(), &mut || Ok(()));
        }
    }
}
