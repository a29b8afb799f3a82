//! Background upkeep: writes summaries, drops unwanted slots, and compacts the emptiest segments.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, io};

use parking_lot::Mutex;
use quorate_protocol::map::{SLOTS, SlotSet, slot};
use quorate_protocol::record::Record;
use quorate_protocol::storage::{Damaged, Storage};

use super::appender::{Appender, SPARE};
use super::budget::{Budget, Pressure};
use super::frame::Meta;
use super::index::WEIGHT_UNIT;
use super::segment::Segment;
use super::state::State;
use super::summary::Entry;
use super::take_turn;
use crate::CommitError;
use crate::background::{Background, Pacer, Stopped};

/// A fuller segment is not worth moving. A checkpoint alone can be an eighth of one.
const MAX_LIVE_PERCENT: u64 = 80;
/// Unless it is overdue, compaction rests this many times as long as it has worked.
const REST: u32 = 4;
/// One read covers at most this many times the bytes that are to be moved.
const MAX_SPREAD: usize = 4;
/// Commits wait while records are moved, so few are moved at a time: this many bytes, or more if
/// the commits are so large that compaction would fall behind.
const MIN_MOVE: usize = 256 << 10;
const MAX_MOVE: usize = 16 << 20;
/// At least this many of the feed's newest entries stay in memory.
const RECENT_ENTRIES: u64 = 1 << 15;
const IDLE: Duration = Duration::from_millis(100);
const AFTER_ERROR: Duration = Duration::from_secs(1);

#[derive(Debug, thiserror::Error)]
enum Interrupted {
    #[error("the store is closing")]
    Stopped,
    #[error(transparent)]
    Damaged(#[from] Damaged),
    #[error(transparent)]
    Commit(#[from] CommitError),
    #[error(transparent)]
    Io(#[from] io::Error),
}

struct Reclaimer<'a> {
    state: Arc<State>,
    appender: Arc<Mutex<Appender>>,
    pacer: &'a Pacer,
    /// The slots of the last sweep that finished.
    swept: Option<Arc<SlotSet>>,
    /// For reading what is to be moved.
    buffer: Vec<u8>,
}

pub fn spawn(state: Arc<State>, appender: Arc<Mutex<Appender>>) -> io::Result<Background> {
    Background::spawn("store-reclaim", move |pacer| {
        let mut reclaimer = Reclaimer { state, appender, pacer, swept: None, buffer: Vec::new() };
        let mut last_error = String::new();
        loop {
            match reclaimer.step() {
                Ok(busy) => pacer.sleep(if busy { Duration::ZERO } else { IDLE })?,
                Err(Interrupted::Stopped | Interrupted::Commit(CommitError::Poisoned)) => break,
                Err(Interrupted::Damaged(damage)) => {
                    reclaimer.state.directory.report(&damage);
                    break;
                }
                Err(error) => {
                    if std::mem::replace(&mut last_error, error.to_string()) != last_error {
                        tracing::warn!(%error, "can't reclaim space");
                    }
                    pacer.sleep(AFTER_ERROR)?;
                }
            }
        }
        Ok(())
    })
}

impl Reclaimer<'_> {
    /// Returns whether there may be more to do.
    fn step(&mut self) -> Result<bool, Interrupted> {
        let (salvaged, keep_only, budget) =
            take_turn(&self.appender, |a| (a.salvaged, a.keep_only.clone(), a.budget));
        if salvaged {
            return Ok(false);
        }
        if let Some(slots) = keep_only.filter(|slots| Some(slots) != self.swept.as_ref())
            && self.sweep(&slots)?
        {
            self.swept = Some(slots);
        }
        // A segment with nothing to move goes first: that needs no room, and may make some.
        let victim = self.victim(budget);
        if victim.as_ref().is_none_or(|victim| victim.live_bytes() > 0) {
            self.summarize()?;
        }
        let Some(victim) = victim else {
            self.buffer = Vec::new();
            return Ok(false);
        };
        self.compact(&victim, budget)?;
        self.dispose(victim)?;
        Ok(true)
    }

    fn sleep(&self, time: Duration) -> Result<(), Interrupted> {
        self.pacer.sleep(time).map_err(|Stopped| Interrupted::Stopped)
    }

    fn summarize(&self) -> io::Result<()> {
        let (end, sealed) = (self.state.feed_end(), self.state.segments.read().sealed().to_vec());
        for segment in sealed {
            if !segment.is_summarized() {
                segment.summarize(|| self.state.settled_end())?;
            }
            if segment.end() + RECENT_ENTRIES <= end {
                segment.forget_recent();
            }
        }
        Ok(())
    }

    /// Drops the records outside `slots`. Returns false if a commit named other slots meanwhile.
    fn sweep(&self, slots: &Arc<SlotSet>) -> Result<bool, Interrupted> {
        if slots.count() == SLOTS {
            return Ok(true);
        }
        let segments = self.state.segments.read().order.clone();
        for segment in segments {
            for page in segment.pages() {
                self.sleep(Duration::ZERO)?;
                let mut entries = current(&segment, page)?;
                entries.retain(|(_, entry)| !slots.contains(slot(&entry.key.id)));
                let evict = |appender: &mut Appender| {
                    let in_force = appender.keep_only.as_ref() == Some(slots);
                    if in_force {
                        entries.iter().for_each(|(n, entry)| self.state.evict(&segment, *n, entry));
                    }
                    in_force
                };
                if !entries.is_empty() && !take_turn(&self.appender, evict) {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    fn pressure(&self, budget: Budget) -> Pressure {
        let segments = self.state.segments.read();
        budget.pressure(segments.disk_bytes(), segments.live_bytes(), self.state.index.keys())
    }

    /// The emptiest sealed segment, if it is worth compacting.
    fn victim(&self, budget: Budget) -> Option<Arc<Segment>> {
        let is_due = self.pressure(budget) != Pressure::None;
        let segments = self.state.segments.read();
        let sealed = segments.sealed().iter();
        let emptiest = sealed.min_by_key(|s| (s.live_bytes() << 20) / s.length().max(1))?;
        let most = if is_due { emptiest.length() * MAX_LIVE_PERCENT / 100 } else { 0 };
        (emptiest.live_bytes() <= most).then(|| emptiest.clone())
    }

    /// Moves a segment's current records to the end of the log, and takes it out of the log.
    fn compact(&mut self, victim: &Segment, budget: Budget) -> Result<(), Interrupted> {
        let (mut run, mut bytes, mut quota) = (Vec::<(usize, Entry)>::new(), 0, MIN_MOVE);
        for page in victim.pages().take_while(|_| victim.live_bytes() > 0) {
            for (ordinal, entry) in current(victim, page)? {
                let spread = run.first().map_or(0, |(_, first)| entry.offset - first.offset);
                if bytes >= quota || spread as usize >= quota * MAX_SPREAD {
                    let began = Instant::now();
                    quota = self.relocate(victim, &run, None)?;
                    run.clear();
                    bytes = 0;
                    let is_overdue = self.pressure(budget) == Pressure::Overdue;
                    self.sleep(if is_overdue { Duration::ZERO } else { began.elapsed() * REST })?;
                }
                run.push((ordinal, entry));
                bytes += (entry.weight * WEIGHT_UNIT) as usize;
            }
        }
        self.relocate(victim, &run, Some(victim.name.number)).map(drop)
    }

    /// Appends those of `run` that are still current. Returns how many bytes to move next.
    fn relocate(
        &mut self,
        victim: &Segment,
        run: &[(usize, Entry)],
        retired: Option<u64>,
    ) -> Result<usize, Interrupted> {
        let entries: Vec<Entry> = run.iter().map(|(_, entry)| *entry).collect();
        let read = || victim.span(&entries, victim.length(), std::mem::take(&mut self.buffer));
        let span = (!run.is_empty()).then(read).transpose()?;
        let records = span.as_ref().map_or(Ok(Vec::new()), |span| span.records(&entries))?;
        let quota = take_turn(&self.appender, |appender| {
            let live = victim.live.lock();
            let moving: Vec<(&Record, _)> = (records.iter().zip(run))
                .filter(|(_, (ordinal, _))| !live.is_released(*ordinal))
                .map(|(record, (_, entry))| (record, entry.fingerprint))
                .collect();
            drop(live);
            let meta = Meta { retired, ..Meta::default() };
            appender.append(&meta, moving.into_iter(), &mut || Ok(()))?;
            if retired.is_some() {
                assert_eq!(victim.live_bytes(), 0, "compaction left a record behind");
                self.state.segments.write().remove(victim);
            }
            Ok::<_, CommitError>((appender.commit_bytes * 4).clamp(MIN_MOVE, MAX_MOVE))
        })?;
        drop(records);
        self.buffer = span.map_or_else(Vec::new, |span| span.bytes.into());
        Ok(quota)
    }

    /// Keeps a retired segment's file for the next segment to overwrite, or else removes it.
    fn dispose(&self, retired: Arc<Segment>) -> io::Result<()> {
        let dir = &self.state.directory;
        let (path, bytes) = (dir.path.join(retired.name.to_string()), retired.disk_bytes());
        // A reader that still holds it must find it unchanged.
        let is_unread = Arc::into_inner(retired).is_some();
        if !is_unread || !take_turn(&self.appender, |appender| appender.wants_spare(bytes)) {
            return fs::remove_file(path);
        }
        fs::rename(path, dir.path.join(SPARE))?;
        dir.sync()?;
        take_turn(&self.appender, |appender| appender.has_spare = true);
        Ok(())
    }
}

/// The current records among these, with their ordinals.
fn current(segment: &Segment, page: Range<usize>) -> Result<Vec<(usize, Entry)>, Damaged> {
    let entries = segment.entries(page.clone())?;
    Ok(page.zip(entries).filter(|(_, entry)| !entry.is_hole()).collect())
}
