//! Background upkeep: writes summaries, drops unwanted slots, and compacts the emptiest segments.

use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use parking_lot::Mutex;
use quorate_protocol::map::{SLOTS, SlotSet, slot};
use quorate_protocol::record::Record;
use quorate_protocol::storage::{Damaged, Storage};

use super::appender::Appender;
use super::frame::Meta;
use super::index::WEIGHT_UNIT;
use super::segment::{self, Segment};
use super::state::State;
use super::summary::Entry;
use super::take_turn;
use crate::CommitError;
use crate::background::{Background, Pacer, Stopped};

/// Compaction runs while sealed segments hold this much garbage, as a percentage of the live bytes.
/// The newest segment can add a sixteenth, which keeps the whole under 150%.
const GARBAGE_PERCENT: u64 = 38;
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
}

pub fn spawn(state: Arc<State>, appender: Arc<Mutex<Appender>>) -> io::Result<Background> {
    Background::spawn("store-reclaim", move |pacer| {
        let mut reclaimer = Reclaimer { state, appender, pacer, swept: None };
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
        let (salvaged, keep_only) =
            take_turn(&self.appender, |a| (a.salvaged, a.keep_only.clone()));
        if salvaged {
            return Ok(false);
        }
        if let Some(slots) = keep_only.filter(|slots| Some(slots) != self.swept.as_ref())
            && self.sweep(&slots)?
        {
            self.swept = Some(slots);
        }
        // A segment with nothing to move goes first: that needs no room, and may make some.
        let victim = self.victim();
        if victim.as_ref().is_none_or(|victim| victim.live_bytes() > 0) {
            self.summarize()?;
        }
        let Some(victim) = victim else { return Ok(false) };
        self.compact(&victim)?;
        Ok(true)
    }

    fn check_stop(&self) -> Result<(), Interrupted> {
        self.pacer.sleep(Duration::ZERO).map_err(|Stopped| Interrupted::Stopped)
    }

    fn summarize(&self) -> io::Result<()> {
        let (end, sealed) = (self.state.feed_end(), self.state.segments.read().sealed().to_vec());
        for segment in sealed {
            if !segment.is_summarized() {
                segment.summarize(|| self.state.feed_end())?;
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
                self.check_stop()?;
                let mut entries = segment.entries(page)?;
                entries.retain(|entry| !entry.is_hole() && !slots.contains(slot(&entry.key.id)));
                let evict = |appender: &mut Appender| {
                    let in_force = appender.keep_only.as_ref() == Some(slots);
                    if in_force {
                        entries.iter().for_each(|entry| self.state.evict(&segment, entry));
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

    /// The emptiest sealed segment, if it is worth compacting.
    fn victim(&self) -> Option<Arc<Segment>> {
        let segments = self.state.segments.read();
        let sealed = segments.sealed().iter();
        let garbage: u64 = sealed.clone().map(|s| s.length().saturating_sub(s.live_bytes())).sum();
        let emptiest = sealed.min_by_key(|s| (s.live_bytes() << 20) / s.length().max(1))?;
        let due = garbage * 100 > segments.live_bytes() * GARBAGE_PERCENT;
        (due || emptiest.live_bytes() == 0).then(|| emptiest.clone())
    }

    /// Moves a segment's current records to the end of the log, and removes it.
    fn compact(&self, victim: &Segment) -> Result<(), Interrupted> {
        let (mut moving, mut bytes, mut quota) = (Vec::new(), 0, MIN_MOVE);
        for page in victim.pages().take_while(|_| victim.live_bytes() > 0) {
            self.check_stop()?;
            let entries = victim.entries(page)?;
            let current = self.state.current(victim, &entries, |entry| entry);
            let entries: Vec<Entry> = current.into_iter().copied().collect();
            for run in segment::runs(&entries) {
                let span = victim.span(run, victim.length())?;
                for block in segment::blocks(run) {
                    moving.extend(block.iter().copied().zip(span.records(block)?));
                    bytes += block.len() * (block[0].weight * WEIGHT_UNIT) as usize;
                    if bytes >= quota {
                        quota = self.relocate(victim, &moving, None)?;
                        (moving, bytes) = (Vec::new(), 0);
                    }
                }
            }
        }
        self.relocate(victim, &moving, Some(victim.name.number))?;
        Ok(fs::remove_file(self.state.directory.path.join(victim.name.to_string()))?)
    }

    /// Appends those of `moving` that are still current. Returns how many bytes to move next.
    fn relocate(
        &self,
        victim: &Segment,
        moving: &[(Entry, Record)],
        retired: Option<u64>,
    ) -> Result<usize, CommitError> {
        take_turn(&self.appender, |appender| {
            let current = self.state.current(victim, moving, |(entry, _)| entry).into_iter();
            let records = current.map(|(entry, record)| (record, entry.fingerprint));
            appender.append(&Meta { retired, ..Meta::default() }, records, &mut || Ok(()))?;
            if retired.is_some() {
                assert_eq!(victim.live_bytes(), 0, "compaction left a record behind");
                self.state.segments.write().remove(victim);
            }
            Ok((appender.commit_bytes * 4).clamp(MIN_MOVE, MAX_MOVE))
        })
    }
}
