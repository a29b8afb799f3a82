//! Appends frames to the log, and starts new segments.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Instant;

use quorate_protocol::storage::{Commit, Storage};
use rustix::io::Errno;

use super::budget::{self, Pressure, Slack};
use super::dropper::Orders;
use super::frame::{Checkpoint, Frame, Meta};
use super::index::{MAX_OFFSET, MAX_SEGMENTS};
use super::retention::Change;
use super::room::{self, Claim, Room};
use super::segment::Segment;
use super::state::{self, State};
use super::summary::Entry;
use super::updates::Plan;
use super::{marks, meta_parity, presence};
use crate::name::{DRAFT, Name, spare};
use crate::{CommitError, MAX_COMMIT_BYTES, Options};

const MAX_SEGMENT_BYTES: u64 = 128 << 20;
/// A longer segment might not take another commit.
const LONGEST_SEGMENT: u64 = MAX_OFFSET - MAX_COMMIT_BYTES as u64;
const MAX_FOR_ESSENTIALS: u64 = 1 << 30;
/// Headroom takes the part for essential commits to at most one part in this many of the disk.
const HEADROOM_SHARE: u64 = 8;
/// Bounds the memory that a segment's entries take.
const MAX_SEGMENT_RECORDS: usize = 1 << 18;
/// A file grows by whole, aligned steps of this size, and zeros fill the rest of the last. Syncing bytes
/// that overwrite zeros updates no metadata. And the kernel can cache each step as one large folio,
/// which later reads find with fewer cache misses.
const GROWTH: u64 = 256 << 10;
const PAGE: u64 = 4096;
/// About what a record takes besides its ciphertext.
const FRAMING: usize = 256;
/// A larger buffer is freed after use.
pub const MAX_IDLE_BUFFER: usize = 16 << 20;

pub struct Appender {
    state: Arc<State>,
    active: Arc<Segment>,
    /// How much of the active segment's file has space on the disk.
    allocated: u64,
    /// About how long a checkpoint would be now. It holds every note, and the marks of open tops.
    pub checkpoint_bytes: u64,
    /// How long a segment should be in a store of this size, if its checkpoint is short.
    pub segment_bytes: u64,
    min_limit: u64,
    pub slack: Slack,
    /// Whether compaction was due when it last chose a segment.
    pub was_due: bool,
    /// The size that the reserve's part for essential commits grows to, however small the store is.
    with_headroom: u64,
    /// The buffers of the last commit.
    frame: Frame,
    /// A buffer that an older segment no longer needs, for the next segment's entries.
    pub spare_entries: Vec<Entry>,
    /// A write or a sync has failed.
    failed: bool,
    is_closed: bool,
    /// Why commits are being refused, if it is not for lack of space.
    obstacle: Option<Errno>,
    /// Whether a segment has been started since the store opened.
    rolled: bool,
    /// Opening found damage, which is still there to be found again. No background work may run.
    pub salvaged: bool,
    /// A moving average of commits' lengths.
    pub commit_bytes: usize,
    pub room: Room,
    /// The log's garbage as last counted, and the disk's free space then.
    garbage: u64,
    free_at_count: u64,
    /// Which tops are dead. It is kept here so that no top is dropped under an order that a commit has replaced.
    pub orders: Orders,
    /// Segments that have left the log, until their files are durably gone.
    pub retired: Vec<Name>,
}

/// A segment that is about to follow the newest, with its first frame.
struct Draft {
    name: Name,
    place: usize,
    frame: Frame,
}

impl Draft {
    fn new(state: &State, retired: &[Name]) -> Self {
        let segments = state.segments.read();
        let checkpoint = Checkpoint {
            keys: state.index.keys(),
            sealed: segments.order.iter().map(|segment| segment.seal()).collect(),
            retired: retired.iter().map(|name| (name.number, name.salt)).collect(),
            retention: state.rules.checkpoint(segments.order.first().map_or(0, |s| s.name.first)),
        };
        let name = Name {
            number: segments.order.last().map_or(0, |newest| newest.name.number + 1),
            first: state.feed_end(),
            salt: rand::random(),
            store: Some(state.directory.store),
        };
        let notes = state.notes.lock().iter().map(|(k, v)| (k.clone(), Some(v.clone()))).collect();
        let marks = state.marks.lock().checkpoint(&segments);
        let meta = Meta { checkpoint: Some(checkpoint), notes, marks, ..Meta::default() };
        let mut frame = Frame::default();
        frame.begin(&meta);
        frame.place(name, 0, name.first);
        Self { name, place: segments.free_place(), frame }
    }

    /// Puts its file in place, which is the last of the `spares` if there are any. If that fails, the log is unchanged.
    fn write(&self, state: &State, spares: usize) -> io::Result<File> {
        let files = &state.directory.files;
        let name = &spares.checked_sub(1).map_or(DRAFT.into(), spare);
        let file = if spares > 0 { files.open_or_create(name) } else { files.create(name) }?;
        file.write_all_at(&self.frame.bytes, 0)?;
        file.sync_all()?;
        files.rename(name, &self.name.to_string())?;
        Ok(file)
    }

    /// Makes it the newest segment, which seals the one before it.
    fn install(self, state: &State, file: File) -> io::Result<Arc<Segment>> {
        state.directory.files.sync()?;
        let segment = Arc::new(Segment::new(self.name, self.place, file));
        segment.expect_random_reads();
        segment.extend(&self.frame.summary, self.frame.bytes.len() as u64);
        state.segments.write().push(segment.clone());
        Ok(segment)
    }
}

impl Appender {
    pub fn new(state: Arc<State>, retired: Vec<Name>, options: &Options) -> io::Result<Self> {
        let newest = state.segments.read().order.last().cloned();
        let start = || {
            let draft = Draft::new(&state, &retired);
            draft.write(&state, 0).and_then(|file| draft.install(&state, file))
        };
        let active = newest.map_or_else(start, Ok)?;
        let notes: u64 =
            state.notes.lock().iter().map(|(name, value)| state::note_bytes(name, value)).sum();
        let marks = state.marks.lock().bytes();
        let capacity = state.directory.files.capacity().unwrap_or(0);
        let mut appender = Self {
            allocated: active.length(),
            checkpoint_bytes: notes + marks + meta_parity::length((notes + marks) as usize) as u64,
            segment_bytes: 0,
            slack: Slack::new(options.slack_percent, options.least_slack_bytes, Instant::now()),
            was_due: false,
            min_limit: options.min_segment_bytes,
            with_headroom: options.essential_bytes.min(capacity / HEADROOM_SHARE),
            frame: Frame::default(),
            spare_entries: Vec::new(),
            failed: false,
            is_closed: false,
            obstacle: None,
            rolled: false,
            salvaged: state.directory.is_flagged(),
            commit_bytes: 0,
            room: Room::new(state.directory.clone()),
            garbage: 0,
            free_at_count: 0,
            orders: Orders::default(),
            retired,
            active,
            state,
        };
        appender.set_limits();
        let is_upgraded = appender.state.segments.read().order[0].name.is_log1();
        appender.room.open(is_upgraded)?;
        // Only a checkpoint of the new format names the older segments. If there is no room for
        // one, the first commit tries again.
        if appender.active.name.is_log1()
            && !appender.salvaged
            && let Err(CommitError::Failed(error)) = appender.seal(Claim::Compaction)
        {
            return Err(error);
        }
        appender.survey();
        appender.publish(true);
        Ok(appender)
    }

    /// Segments grow with the store, so that a small store wastes little and a large one has few
    /// files. They also grow with the slack that a small one has taken, since each costs seven syncs.
    pub fn set_limits(&mut self) {
        let live = self.state.segments.read().live_bytes();
        let slack = self.state.segments.read().disk_bytes().saturating_sub(live + live / 2);
        let for_slack = slack.min(self.slack.least_bytes) / 8;
        self.segment_bytes = (live / 32).max(for_slack).max(self.min_limit).min(MAX_SEGMENT_BYTES);
        let for_essentials = (live / 256).min(MAX_FOR_ESSENTIALS).max(self.min_limit);
        self.room.drop_spares_beyond(self.most_spares());
        self.room.resize(self.segment_bytes, for_essentials, self.with_headroom);
        self.size_reserve();
    }

    fn size_reserve(&mut self) {
        let fullest = self.state.segments.read().order.iter().map(|s| s.live_bytes()).max();
        self.room.provide_for(fullest.unwrap_or(0), self.checkpoint_bytes);
    }

    /// Brings the reserve up to date, and learns how much else is free.
    pub fn survey(&mut self) {
        self.size_reserve();
        self.room.survey();
        self.count_garbage();
    }

    fn count_garbage(&mut self) {
        let spares = self.room.spares as u64 * self.segment_bytes;
        self.garbage = budget::garbage_bytes(&self.state) + spares;
        self.free_at_count = self.room.free;
    }

    /// The length at which the active segment is due to be sealed. It dwarfs the checkpoint that
    /// follows, or compaction would make garbage without end.
    pub fn limit(&self) -> u64 {
        self.segment_bytes.max(8 * self.checkpoint_bytes).min(LONGEST_SEGMENT)
    }

    /// The bytes of current records at which it is due in any case, so that compaction can move them.
    fn records_limit(&self) -> u64 {
        self.segment_bytes.max(4 * self.checkpoint_bytes)
    }

    /// Whether the next frame should go in a new segment. That can wait while the disk has no room
    /// for a long checkpoint, since the frame may be what shortens it. Any checkpoint waits if compaction
    /// would then lack the room to end.
    fn should_roll(&self, claim: Claim) -> bool {
        let length = self.active.length();
        // New writes would keep an earlier release's segment on the disk long after a rotation had replaced its own.
        let is_inherited = self.state.directory.was_upgraded && !self.rolled;
        let is_due = length >= self.limit()
            || is_inherited && self.room.pressure() == Pressure::None
            || self.active.live_bytes() >= self.records_limit()
            || self.active.count() >= MAX_SEGMENT_RECORDS;
        let is_long = 8 * self.checkpoint_bytes > self.segment_bytes;
        let has_room = self.room.keeps_pledge(self.checkpoint_bytes)
            && (!is_long || self.room.can_spare(claim, self.checkpoint_bytes));
        length >= LONGEST_SEGMENT || (is_due && has_room)
    }

    /// Tells readers how much room there is. A disk does not begin to count as full while
    /// compaction is making room, unless it `is_stuck`.
    pub fn publish(&mut self, is_stuck: bool) {
        // A count visits every segment, which is too much for each commit.
        if self.room.free.abs_diff(self.free_at_count) > self.segment_bytes / 8 {
            self.count_garbage();
        }
        // Writes wait for the garbage that is reported.
        if is_stuck && self.room.pressure() >= Pressure::Low {
            self.garbage = 0;
        }
        let mut space = self.state.space.lock();
        space.garbage_bytes = self.garbage;
        space.is_full = self.room.is_full() && (is_stuck || space.is_full);
        space.free_bytes = self.room.free;
        (space.reserve_left, space.reserve_size) = self.room.essential_part();
    }

    /// Sorts an error from a step that has changed nothing. A passing obstacle must not stop a
    /// replica: a group's members may all meet it at about the same time.
    fn refusal(&mut self, error: io::Error) -> CommitError {
        match Errno::from_io_error(&error) {
            Some(Errno::NOSPC | Errno::DQUOT) => {}
            errno @ Some(
                Errno::MFILE | Errno::NFILE | Errno::ACCESS | Errno::PERM | Errno::ROFS,
            ) => {
                if std::mem::replace(&mut self.obstacle, errno) != errno {
                    tracing::error!(%error, "the store can't write, and counts its disk as full");
                }
            }
            _ => return CommitError::Failed(error),
        }
        CommitError::Full
    }

    /// Seals the active segment now.
    pub fn seal(&mut self, claim: Claim) -> Result<(), CommitError> {
        self.unless_failed(|this| this.roll(claim))
    }

    fn roll(&mut self, claim: Claim) -> Result<(), CommitError> {
        let draft = Draft::new(&self.state, &self.retired);
        if draft.place == MAX_SEGMENTS {
            return Err(CommitError::Full);
        }
        let length = draft.frame.bytes.len() as u64;
        let file = self.room.spend(claim, length, |spares| draft.write(&self.state, spares));
        let file = file.map_err(|error| {
            // The part that was written would keep its space.
            _ = self.state.directory.files.remove(DRAFT);
            self.refusal(error)
        })?;
        self.active = draft.install(&self.state, file)?;
        if claim == Claim::Compaction {
            self.room.add_checkpoint(length);
        }
        self.active.reuse(std::mem::take(&mut self.spare_entries));
        self.room.spares = self.room.spares.saturating_sub(1);
        (self.rolled, self.obstacle) = (true, None);
        (self.allocated, self.checkpoint_bytes) = (self.active.file.metadata()?.len(), length);
        self.set_limits();
        // A mark that stays behind only notices less.
        _ = self.mark();
        Ok(())
    }

    /// Records how far the log reaches, so that losing its end can't pass for a torn write.
    fn mark(&self) -> io::Result<()> {
        self.state.directory.set_mark((self.active.name.number, self.active.length()))
    }

    /// Sets the mark for the last time, unless the damage that the open found must be found again.
    pub fn close(&mut self) -> io::Result<()> {
        if std::mem::replace(&mut self.is_closed, true) || self.salvaged {
            Ok(())
        } else {
            self.mark()
        }
    }

    /// How many more bytes the segment that gets the next frame takes before it is sealed.
    pub fn until_sealed(&self) -> u64 {
        Some(self.limit().saturating_sub(self.active.length()))
            .filter(|&left| left > 0)
            .unwrap_or(self.limit())
    }

    /// How many bytes of checkpoints it takes, at the least, to write this many `records` of `bytes`.
    pub fn checkpoints_for(&self, records: u64, bytes: u64) -> u64 {
        let by_count = self.checkpoint_bytes * records / MAX_SEGMENT_RECORDS as u64;
        by_count.max(self.checkpoint_bytes * bytes / self.records_limit())
    }

    /// As many as a burst of compaction frees.
    fn most_spares(&self) -> usize {
        1 + budget::burst(self.state.segments.read().order.len() + self.room.spares)
    }

    /// Whether a retired file of this size would do for a new segment.
    pub fn wants_spare(&self, bytes: u64) -> bool {
        self.room.spares < if self.was_due { self.most_spares() } else { 1 }
            && bytes <= 2 * self.segment_bytes
            && self.room.pressure() == Pressure::None
    }

    pub fn commit(
        &mut self,
        commit: &Commit,
        on_durable: &mut dyn FnMut() -> io::Result<()>,
    ) -> Result<(), CommitError> {
        let claim = if commit.is_essential { Claim::Essential } else { Claim::Ordinary };
        if self.salvaged {
            self.unless_failed(|this| this.leave_damage_behind(claim))?;
        }
        let Plan { writes, marks } = Plan::new(&self.state, commit);
        let given_up = marks.erasures.iter().map(|it| &it.key);
        self.state.keep_files_of(given_up).map_err(|error| self.refusal(error))?;
        let rules = Change { keep_only: commit.keep_only.clone(), retain: commit.retain.clone() };
        let meta = Meta { notes: (&commit.notes).into(), rules, marks, ..Meta::default() };
        let mut frame = std::mem::take(&mut self.frame);
        frame.begin(&meta);
        frame.bytes.reserve(writes.iter().map(|write| write.ciphertext().len() + FRAMING).sum());
        writes.iter().for_each(|write| frame.push(&write.stored()));
        let appended = self.append(claim, &meta, &mut frame, on_durable);
        if frame.bytes.capacity() <= MAX_IDLE_BUFFER {
            self.frame = frame;
        }
        let bytes = appended?;
        self.orders.note(&commit.updates);
        self.commit_bytes = (self.commit_bytes * 7 + bytes) / 8;
        self.slack.note_commit(bytes, Instant::now());
        self.publish(false);
        Ok(())
    }

    /// Appends a frame that holds only `marks`. Like an essential commit, it leaves compaction its room.
    pub fn append_marks(&mut self, marks: marks::Change) -> Result<(), CommitError> {
        let (meta, mut frame) = (Meta { marks, ..Meta::default() }, Frame::default());
        frame.begin(&meta);
        self.append(Claim::Essential, &meta, &mut frame, &mut || Ok(()))?;
        // The replica's marker counts only commits, so nothing else would notice the loss of this frame.
        _ = self.mark();
        self.publish(false);
        Ok(())
    }

    /// Creates the file `name` with space for `bytes`, which may come from the part of the reserve for
    /// essential commits.
    pub fn create(&mut self, name: &str, bytes: u64) -> Result<File, CommitError> {
        // A frame whose fate is unknown may name that file.
        if self.failed {
            return Err(CommitError::Poisoned);
        }
        let create = |_| {
            let file = self.state.directory.files.create(name)?;
            room::allocate(&file, 0, bytes).map(|()| file)
        };
        let created = self.room.spend(Claim::Essential, bytes, create);
        created.map_err(|error| self.refusal(error))
    }

    /// Once every salvaged segment has a summary that skips its damage, the next open finds none.
    fn leave_damage_behind(&mut self, claim: Claim) -> Result<(), CommitError> {
        if !self.rolled {
            // Only that part of the reserve is sure to hold a checkpoint.
            self.roll(Claim::Compaction)?;
        }
        let sealed = self.state.segments.read().sealed().to_vec();
        for segment in sealed.iter().filter(|segment| !segment.is_summarized()) {
            let summarize = |_| segment.summarize(|| self.state.feed_end());
            let written = self.room.spend(claim, segment.layout().bytes(), summarize);
            written.map_err(|error| self.refusal(error))?;
        }
        // The log may now end before its old mark.
        let mark = (self.active.name.number, self.active.length());
        let marked = self.room.spend(claim, PAGE, |_| self.state.directory.set_mark(mark));
        marked.map_err(|error| self.refusal(error))?;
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

    /// Writes a `frame` that was begun with `meta`, syncs it, calls `on_durable`, and shows it.
    /// Returns its length.
    pub fn append(
        &mut self,
        claim: Claim,
        meta: &Meta,
        frame: &mut Frame,
        on_durable: &mut dyn FnMut() -> io::Result<()>,
    ) -> Result<usize, CommitError> {
        self.unless_failed(|this| {
            this.room.admit(claim).map_err(|error| this.refusal(error))?;
            if this.active.name.is_log1() {
                this.roll(Claim::Compaction)?;
            } else if this.should_roll(claim) {
                this.roll(claim)?;
            }
            let start = this.active.length();
            frame.place(this.active.name, start, this.active.end());
            let length = frame.bytes.len();
            this.write(claim, &mut frame.bytes)?;
            presence::check(&this.state.directory, &this.active)?;
            on_durable()?;
            if claim != Claim::Compaction {
                this.state.namespaces.cover(&frame.summary.entries);
            }
            let marks = this.state.marks.lock().bytes();
            this.state.show(&this.active, meta, &frame.summary, start + length as u64);
            let mut growth = this.state.marks.lock().bytes() as i64 - marks as i64;
            growth += state::apply(&mut this.state.notes.lock(), &meta.notes);
            growth += growth / meta_parity::STRIPES as i64;
            this.checkpoint_bytes = this.checkpoint_bytes.saturating_add_signed(growth);
            this.room.cover(this.active.live_bytes(), this.checkpoint_bytes);
            Ok(length)
        })
    }

    fn write(&mut self, claim: Claim, bytes: &mut Vec<u8>) -> Result<(), CommitError> {
        let start = self.active.length();
        let end = start + bytes.len() as u64;
        if end > MAX_OFFSET {
            return Err(io::Error::other("a commit may have at most 512 MiB").into());
        }
        // Writing part of a page that is not cached would read it first.
        let mut padded = end.next_multiple_of(PAGE).min(self.allocated).max(end);
        if end > self.allocated && self.room.pressure() == Pressure::None {
            let most = end + (end / 2).min(self.limit().saturating_sub(end));
            padded = end.next_multiple_of(GROWTH).min(most.next_multiple_of(PAGE));
        }
        bytes.resize((padded - start) as usize, 0);
        let growth = padded.saturating_sub(self.allocated);
        let (file, allocated) = (&self.active.file, &mut self.allocated);
        // After a failure the page cache may show a frame that the disk lacks, and another sync would do nothing
        // about it. Cutting the frame off makes the two agree again. On Btrfs even that needs space.
        let (cut, mut owes_cut) = (|| file.set_len(start).and_then(|()| file.sync_all()), false);
        // The outer error changes nothing but for that cut, and the inner one is fatal.
        let attempt = |_| {
            if owes_cut {
                match cut() {
                    Err(error) if !room::is_no_space(&error) => return Ok(Err(error)),
                    result => result?,
                }
                owes_cut = false;
            }
            if padded > *allocated {
                room::allocate(file, *allocated, padded)?;
                *allocated = padded;
            }
            let Err(error) = file.write_all_at(bytes, start).and_then(|()| file.sync_data()) else {
                return Ok(Ok(()));
            };
            *allocated = start;
            match cut() {
                Err(cause) if room::is_no_space(&error) && room::is_no_space(&cause) => {
                    owes_cut = true;
                    Err(error)
                }
                // Btrfs needs new space to overwrite a page, whatever has been allocated.
                Ok(()) if room::is_no_space(&error) => Err(error),
                _ => Ok(Err(error)),
            }
        };
        let written = self.room.spend(claim, growth, attempt);
        if owes_cut && written.is_err() {
            self.room.spend(Claim::Compaction, PAGE, |_| cut())?;
        }
        written.map_err(|error| self.refusal(error))??;
        self.room.free = self.room.free.saturating_sub(growth);
        Ok(())
    }
}

impl Drop for Appender {
    fn drop(&mut self) {
        _ = self.close();
    }
}
