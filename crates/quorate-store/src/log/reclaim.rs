//! Background upkeep: sweeps dropped records, writes summaries, and compacts the cheapest segments
//! and all those of the format `log-1` or with no id lists.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::time::{Duration, Instant};

use quorate_protocol::storage::{Position, Storage};

use super::appender::{Appender, MAX_IDLE_BUFFER};
use super::budget::{self, MAX_LIVE_PERCENT_WHEN_LOW, Pressure};
use super::frame::{Frame, Meta};
use super::retention::Scope;
use super::room::Claim;
use super::segment::Segment;
use super::state::State;
use super::summary::Entry;
use super::{Interrupted, Log};
use crate::CommitError;
use crate::background::{Background, Pacer};
use crate::name::spare;

/// A fuller segment is not worth moving. A checkpoint alone can be an eighth of one.
const MAX_LIVE_PERCENT: u64 = 80;
/// Like [`MAX_LIVE_PERCENT_WHEN_LOW`], once commits are being refused.
const MAX_LIVE_PERCENT_WHEN_FULL: u64 = 98;
/// The same, of its whole length. The rest is then more than the headers of its frames.
const MAX_LENGTH_PERCENT_WHEN_FULL: u64 = 90;
/// The headers of moved frames take less than one part in this many of a segment, or than [`MIN_GAIN`] bytes.
const HEADERS_SHARE: u64 = 1024;
const MIN_GAIN: u64 = 4096;
/// A segment is compacted once one part in this many of its records is dropped. With no such
/// threshold, a namespace with a record in each segment could have the whole log rewritten at will.
const DROPPED_SHARE: u64 = 32;
/// Unless it is overdue, compaction rests this many times as long as it has worked.
const REST: u32 = 4;
/// One move reads at most this many times the bytes that are to be moved.
const MAX_SPREAD: usize = 4;
/// Commits wait while records are moved, so few are moved at a time: this many bytes, or more if
/// the commits are so large that compaction would fall behind.
const MIN_MOVE: usize = 256 << 10;
const MAX_MOVE: usize = 16 << 20;
/// At least this many of the feed's newest entries stay in memory.
const RECENT_ENTRIES: u64 = 1 << 15;
const IDLE: Duration = Duration::from_millis(100);
const AFTER_ERROR: Duration = Duration::from_secs(1);

struct Reclaimer<'a> {
    log: &'a Log,
    state: &'a State,
    pacer: &'a Pacer,
    buffers: Buffers,
    last_warning: String,
}

/// They are kept between moves, since new memory costs page faults.
#[derive(Default)]
struct Buffers {
    /// A victim's blocks pass through this, and it is small enough to stay in the processor's cache.
    blocks: Vec<u8>,
    frame: Frame,
}

pub(super) fn spawn(log: Arc<Log>) -> io::Result<Background> {
    Background::spawn("store-reclaim", move |pacer| {
        let (log, state) = (&*log, &*log.state);
        let mut reclaimer = Reclaimer {
            log,
            state,
            pacer,
            buffers: Buffers::default(),
            last_warning: String::new(),
        };
        loop {
            let stepped = reclaimer.step();
            log.take_turn(|appender| {
                appender.survey();
                let is_stuck =
                    stepped.is_err() || appender.salvaged || victim(state, appender).is_none();
                appender.publish(is_stuck);
            });
            log.reclaimed.notify_all();
            match stepped {
                Ok(busy) => pacer.sleep(if busy { Duration::ZERO } else { IDLE })?,
                Err(Interrupted::Stopped | Interrupted::Commit(CommitError::Poisoned)) => break,
                Err(Interrupted::Damaged(damage)) => {
                    state.directory.report(&damage);
                    break;
                }
                Err(error) => {
                    reclaimer.warn(&error);
                    pacer.sleep(AFTER_ERROR)?;
                }
            }
        }
        Ok(())
    })
}

/// Whether a commit that found no space may gain by waiting.
pub fn can_make_room(state: &State, appender: &Appender) -> bool {
    let has_work = || !appender.retired.is_empty() || victim(state, appender).is_some();
    appender.room.has_refused && !appender.salvaged && (state.rules.is_sweeping() || has_work())
}

/// How many bytes to move at once. A move that ran far past its segment's limit would raise the
/// reserve, just when the disk may have no room for that.
fn next_move(appender: &Appender) -> usize {
    let room = appender.until_sealed() + appender.segment_bytes / 8;
    (appender.commit_bytes * 4).clamp(MIN_MOVE, MAX_MOVE).min(room as usize)
}

fn pressure(state: &State, appender: &Appender) -> Pressure {
    let Appender { room, slack, was_due, .. } = appender;
    room.pressure().max(budget::pressure(state, *slack, room.free, *was_due))
}

/// What it costs to free a byte of `segment`. Unless space is short, an old segment's garbage counts for more, since a young one's
/// still grows by itself. This is the cost-benefit rule of Rosenblum and Ousterhout's LFS.
fn price(segment: &Segment, feed_end: Position, pressure: Pressure) -> f64 {
    let (live, age) = (segment.live_bytes(), feed_end.saturating_sub(segment.end()) + 1);
    let price = live as f64 / segment.length().saturating_sub(live).max(1) as f64;
    if pressure == Pressure::Due { price / (age as f64).sqrt() } else { price }
}

/// Whether the records that a segment has dropped should leave the disk at once. Those that were only given to another
/// group are mere garbage while the disk is roomy, or else a new group would have every old store rewritten.
fn must_purge(state: &State, segment: &Segment, is_roomy: bool) -> bool {
    let all = segment.totals.lock().sizes;
    segment.dropped.load(Acquire) * DROPPED_SHARE >= all
        && (!is_roomy || state.rules.retention().voids_some_of(segment))
}

fn is_worth_compacting(segment: &Segment, pressure: Pressure, appender: &Appender) -> bool {
    let (live, all) = (segment.live_size(), segment.totals.lock().sizes);
    let cost = || {
        segment.live_bytes()
            + appender.checkpoints_for(segment.count() as u64 * live / all, segment.live_bytes())
    };
    // A store that is only opened stays as it is. Moved records may grow, so they need room.
    let may_migrate = appender.commit_bytes > 0 && pressure < Pressure::Low;
    let has_garbage = (pressure >= Pressure::Low && live * 100 <= all * MAX_LIVE_PERCENT_WHEN_LOW)
        || (pressure >= Pressure::Full && live * 100 <= all * MAX_LIVE_PERCENT_WHEN_FULL)
        || (pressure == Pressure::Critical && live < all);
    // What a move would leave behind, besides superseded records: old notes, and a longer checkpoint.
    let has_dead_notes = || {
        let kept = cost().max(segment.live_bytes() + appender.checkpoint_bytes);
        kept + (segment.length() / HEADERS_SHARE).max(MIN_GAIN) < segment.length()
    };
    live == 0
        || segment.has_bad_block.load(Acquire)
        || ((segment.name.is_log1() || segment.lacks_id_lists()) && may_migrate)
        || (pressure >= Pressure::Due && cost() * 100 <= segment.length() * MAX_LIVE_PERCENT)
        // Its garbage may be notes.
        || (pressure >= Pressure::Full && cost() * 100 <= segment.length() * MAX_LENGTH_PERCENT_WHEN_FULL)
        || (pressure == Pressure::Critical && has_dead_notes())
        // Beside long notes, the new checkpoints may take more than the garbage does.
        || (has_garbage && cost() < segment.length())
}

/// The room that it takes to move a segment's records. The newest must be sealed first. Moving another
/// may start a new segment too, but only if there is room to spare.
fn room_to_move(segment: &Segment, is_newest: bool, appender: &Appender) -> u64 {
    let records = segment.live_bytes();
    records + records / 32 + if is_newest { appender.checkpoint_bytes } else { 0 }
}

/// Whether it has the summary that a move in pieces needs, or can be given one.
fn has_pieces(segment: &Segment) -> bool {
    segment.is_summarized() || !segment.name.is_log1()
}

/// The [cheapest](price) segment that is worth compacting. The newest is the last resort, and only for
/// dropped records or a disk that is nearly full. One that there is no room to move whole comes after even that,
/// and is moved in pieces.
///
/// One with a bad block comes first, since that finds any others in it. The newest is thereby sealed,
/// so that the next open does not read its bad frame.
fn victim(state: &State, appender: &Appender) -> Option<Arc<Segment>> {
    let mut unreadable = BTreeMap::<usize, u64>::new();
    for (.., location) in state.unreadable_records() {
        *unreadable.entry(location.place()).or_default() += location.size().bytes();
    }
    let (pressure, segments) = (pressure(state, appender), state.segments.read());
    let (newest, sealed) = segments.order.split_last()?;
    if newest.has_bad_block.load(Acquire) {
        return Some(newest.clone());
    }
    let is_roomy = pressure < Pressure::Low
        && appender.slack.percent > 0
        && appender.room.free > segments.disk_bytes();
    let is_due = |segment: &Segment| {
        is_worth_compacting(segment, pressure, appender) || must_purge(state, segment, is_roomy)
    };
    let worthwhile = (sealed.iter())
        .filter(|segment| unreadable.get(&segment.place).is_none_or(|&n| n < segment.live_size()))
        .filter(|segment| is_due(segment));
    let fits = |segment: &Segment| appender.room.can_move(room_to_move(segment, false, appender));
    // Moved records may grow, and a piece must give back what it took.
    let goes_in_pieces = |segment: &Segment| {
        appender.room.for_piece() > 0
            && has_pieces(segment)
            && !unreadable.contains_key(&segment.place)
            && segment.live_bytes() * 100 <= segment.length() * MAX_LIVE_PERCENT_WHEN_LOW
    };
    let movable = worthwhile.filter(|segment| fits(segment) || goes_in_pieces(segment));
    let cheapest = movable.min_by_key(|segment| {
        (
            !fits(segment),
            !segment.has_bad_block.load(Acquire),
            // Floats that are not negative sort as their bits do.
            price(segment, newest.end(), pressure).to_bits(),
        )
    });
    let gain = match pressure >= Pressure::Low {
        true => newest.length().saturating_sub(appender.checkpoint_bytes + newest.live_bytes()),
        false => newest.dropped.load(Acquire),
    };
    // Unless commits are about to stop, the gain must also be worth the checkpoint that it costs.
    let limit =
        if pressure == Pressure::Critical { appender.segment_bytes } else { appender.limit() };
    let will_do = gain * DROPPED_SHARE >= limit
        && is_due(newest)
        && appender.room.can_move(room_to_move(newest, true, appender));
    cheapest.filter(|it| fits(it)).or(will_do.then_some(newest)).or(cheapest).cloned()
}

impl Reclaimer<'_> {
    /// Returns whether there may be more to do.
    fn step(&mut self) -> Result<bool, Interrupted> {
        if self.log.take_turn(|appender| appender.salvaged) {
            return Ok(false);
        }
        self.state.rules.sweep(|scope| self.sweep(scope))?;
        // Compaction must go on if these fail, since it may be what makes room for them.
        for error in [self.remove_retired(), self.summarize()].into_iter().filter_map(Result::err) {
            self.warn(&error);
        }
        let mut in_pieces = false;
        let victim = self.log.take_turn(|appender| {
            appender.was_due = pressure(self.state, appender) >= Pressure::Due;
            let victim = victim(self.state, appender);
            let newest = self.state.segments.read().order.last().map(|newest| newest.name);
            let is_newest = |victim: &Segment| Some(victim.name) == newest;
            let room = victim.as_ref().map_or(0, |victim| room_to_move(victim, false, appender));
            in_pieces = !appender.room.can_move(room) && victim.iter().any(|it| has_pieces(it));
            appender.room.pledge(if in_pieces { 0 } else { room });
            match &victim {
                Some(victim) if is_newest(victim) => appender.seal(Claim::Compaction)?,
                Some(_) => {}
                None => appender.room.has_refused = false,
            }
            Ok::<_, CommitError>(victim)
        })?;
        let Some(victim) = victim else {
            if self.buffers.frame.bytes.capacity() > MAX_IDLE_BUFFER {
                self.buffers = Buffers::default();
            }
            return Ok(false);
        };
        if in_pieces {
            let moved = self.compact_in_pieces(&victim);
            self.log.take_turn(|it| it.room.have_pieces_failed = victim.live_size() > 0);
            moved?;
        } else {
            self.compact(&victim)?;
        }
        if victim.live_size() > 0 {
            return Ok(true);
        }
        self.retire(&victim)?;
        if let Err(error) = self.keep_as_spare(victim).and(self.remove_retired()) {
            self.warn(&error);
        }
        Ok(true)
    }

    fn warn(&mut self, error: &impl std::fmt::Display) {
        if std::mem::replace(&mut self.last_warning, error.to_string()) != self.last_warning {
            tracing::warn!(%error, "can't reclaim space");
        }
    }

    fn sleep(&self, time: Duration) -> Result<(), Interrupted> {
        Ok(self.pacer.sleep(time)?)
    }

    fn summarize(&self) -> io::Result<()> {
        let (end, sealed) = (self.state.feed_end(), self.state.segments.read().sealed().to_vec());
        for segment in sealed {
            if !segment.is_summarized() && !segment.needs_old_summary() && segment.live_size() > 0 {
                segment.summarize(|| self.state.settled_end())?;
            }
            if segment.end() + RECENT_ENTRIES <= end
                && let Some(entries) = segment.forget_recent()
            {
                self.log.take_turn(|appender| appender.spare_entries = entries);
            }
        }
        Ok(())
    }

    /// Takes the records that the rules drop out of the index.
    fn sweep(&self, scope: &Scope) -> Result<(), Interrupted> {
        // A commit that is being shown may have brought the rule, and some of its records.
        let segments = self.log.take_turn(|_| self.state.segments.read().order.clone());
        for segment in segments {
            if !self.state.rules.retention().touches(scope, &segment) {
                continue;
            }
            let mut dropped = 0;
            for page in segment.pages() {
                self.sleep(Duration::ZERO)?;
                let mut entries = Vec::from_iter(page.clone().zip(segment.entries(page)?));
                let retention = self.state.rules.retention();
                entries.retain(|(n, entry)| retention.drops(entry, segment.name.first + *n as u64));
                drop(retention);
                if !entries.is_empty() {
                    let entries = entries.iter().map(|(ordinal, entry)| (*ordinal, entry));
                    dropped += self.log.take_turn(|_| self.state.sweep(&segment, entries));
                }
            }
            segment.dropped.fetch_max(dropped, Release);
        }
        Ok(())
    }

    /// Moves a segment's current records to the end of the log, apart from unreadable ones.
    fn compact(&mut self, victim: &Segment) -> Result<(), Interrupted> {
        let (mut run, mut bytes) = (Vec::<(usize, Entry)>::new(), 0);
        let mut quota = self.log.take_turn(|appender| next_move(appender));
        for page in victim.pages().take_while(|_| victim.live_bytes() > 0) {
            for (ordinal, entry) in victim.current(page)? {
                let spread = run.first().map_or(0, |(_, first)| entry.offset - first.offset);
                if bytes >= quota || spread as usize >= quota.max(MIN_MOVE) * MAX_SPREAD {
                    let began = Instant::now();
                    quota = self.relocate(victim, &run)?;
                    run.clear();
                    bytes = 0;
                    let is_overdue =
                        self.log.take_turn(|a| pressure(self.state, a)) >= Pressure::Overdue;
                    self.sleep(if is_overdue { Duration::ZERO } else { began.elapsed() * REST })?;
                }
                run.push((ordinal, entry));
                bytes += entry.size.bytes() as usize;
            }
        }
        if run.is_empty() { Ok(()) } else { self.relocate(victim, &run).map(drop) }
    }

    /// The same, but it frees each piece's space before it moves the next. It stops if one does not fit.
    fn compact_in_pieces(&mut self, victim: &Segment) -> Result<(), Interrupted> {
        // An open can't read frames past a hole, and one that was sealed on a full disk has no summary yet.
        if !victim.is_summarized() {
            let summarize = |_| victim.summarize(|| self.state.feed_end());
            let bytes = victim.layout().bytes();
            let written =
                self.log.take_turn(|it| it.room.spend(Claim::Compaction, bytes, summarize));
            written.map_err(CommitError::Failed)?;
        }
        // Until a frame of this format follows them, an open reads the frames of `log-1` whole.
        let mut has_moved = false;
        for page in victim.pages() {
            let mut last_first = None;
            while let rest @ &[(first, Entry { offset, .. }), ..] =
                &victim.current(page.clone())?[..]
            {
                self.sleep(Duration::ZERO)?;
                // Commits wait, so that none takes the space first.
                let mut room = self.log.take_turn(|appender| {
                    victim
                        .free_until(if has_moved { offset } else { 0 })
                        .map_err(CommitError::Failed)?;
                    appender.room.end_piece();
                    Ok::<_, CommitError>(appender.room.for_piece() / 4 * 3)
                })?;
                let fits = |it: &&(_, Entry)| {
                    room.checked_sub(it.1.size.bytes()).map(|left| room = left).is_some()
                };
                let count = rest.iter().take_while(fits).count();
                // An unreadable record stays where it is.
                if count == 0 || last_first.replace(first) == Some(first) {
                    return Ok(());
                }
                self.relocate(victim, &rest[..count])?;
                has_moved = true;
            }
        }
        Ok(())
    }

    /// Appends those of `run` that are still current. Returns how many bytes to move next.
    fn relocate(&mut self, victim: &Segment, run: &[(usize, Entry)]) -> Result<usize, Interrupted> {
        let (Buffers { blocks, frame }, mut meta) = (&mut self.buffers, Meta::default());
        let mut ordinals = Vec::with_capacity(run.len());
        frame.begin(&meta);
        self.state.read_entries(victim, run, blocks, &mut |ordinal, record| {
            ordinals.push(ordinal);
            frame.push(record);
        })?;
        let quota = self.log.take_turn(|appender| {
            // Moving a dropped record would take it past the positions that its rule covers.
            self.state.sweep(victim, run.iter().map(|(ordinal, entry)| (*ordinal, entry)));
            let live = victim.live.lock();
            let is_current = |ordinal: &usize| !live.is_released(*ordinal);
            frame.retain(ordinals.iter().map(is_current));
            ordinals.retain(is_current);
            drop(live);
            let from = ordinals.iter().map(|&ordinal| victim.name.first + ordinal as u64);
            meta.marks = self.state.marks.lock().moved(from, self.state.feed_end());
            frame.add_marks(&meta.marks);
            let moved = appender.append(Claim::Compaction, &meta, frame, &mut || Ok(()))?;
            appender.room.moved += moved as u64;
            appender.room.survey();
            appender.publish(false);
            Ok::<_, CommitError>(next_move(appender))
        })?;
        Ok(quota)
    }

    /// Takes a segment that has no current record out of the log.
    fn retire(&self, victim: &Segment) -> Result<(), CommitError> {
        self.log.take_turn(|appender| {
            let meta = Meta { retired: Some(victim.name.number), ..Meta::default() };
            let mut frame = Frame::default();
            frame.begin(&meta);
            let length = appender.append(Claim::Compaction, &meta, &mut frame, &mut || Ok(()))?;
            appender.room.moved += length as u64;
            self.state.segments.write().remove(victim);
            appender.retired.push(victim.name);
            Ok(())
        })
    }

    /// Keeps a retired segment's file for a new segment to overwrite, if that is of use.
    fn keep_as_spare(&self, retired: Arc<Segment>) -> io::Result<()> {
        let files = &self.state.directory.files;
        let (name, bytes) = (retired.name.to_string(), retired.disk_bytes());
        // A reader that still holds it must find it unchanged.
        let is_fit = Arc::into_inner(retired).is_some_and(|own| !own.has_bad_block.into_inner());
        // So must a file that is kept under another name. One with holes lacks the space that a spare stands for.
        let found = files.stat(&name)?;
        let is_fit = is_fit && found.st_nlink == 1 && found.st_blocks * 512 >= found.st_size;
        self.log.take_turn(|appender| {
            if is_fit && appender.wants_spare(bytes) {
                files.rename(&name, &spare(appender.room.spares))?;
                appender.room.spares += 1;
            }
            Ok(())
        })
    }

    /// Removes the files of retired segments. Those that it can't are left for the next call.
    fn remove_retired(&self) -> io::Result<()> {
        let (files, mut result) = (&self.state.directory.files, Ok(()));
        for name in self.log.take_turn(|appender| appender.retired.clone()) {
            match files.remove(&name.to_string()).and_then(|()| files.sync()) {
                Ok(()) => self.log.take_turn(|appender| {
                    appender.retired.retain(|other| *other != name);
                    appender.room.end_compaction();
                    appender.set_limits();
                }),
                Err(error) => result = Err(error),
            }
        }
        result
    }
}
