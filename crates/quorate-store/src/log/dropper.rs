//! Drops dead tops in the background, and saves a bitmap when one is due.
//!
//! A drop is an erasure like any other. It is durable before it shows, so a restart never undoes one.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quorate_protocol::formats::write::DiscardTime;
use quorate_protocol::record::Namespace;
use quorate_protocol::storage::RecordRef;
use quorate_protocol::storage::writes::{Dead, Update};

use super::appender::Appender;
use super::marks::{Change, Erasure};
use super::segment::Segment;
use super::state::State;
use super::summary::{Entry, Outline};
use super::{Interrupted, Log, bitmap};
use crate::CommitError;
use crate::background::{Background, Pacer};

/// A commit wakes the thread if there is work for it.
const IDLE: Duration = Duration::from_secs(60);
const AFTER_ERROR: Duration = Duration::from_millis(200);
/// A scan logs its erasures once it has this many, and at each segment's end.
const ERASURES_AT_ONCE: usize = 2048;

/// What commits have said is dead, since the store opened.
#[derive(Default)]
pub struct Orders {
    latest: BTreeMap<Namespace, Dead>,
    /// The namespaces that are due for a scan.
    due: BTreeSet<Namespace>,
}

impl Orders {
    pub fn note(&mut self, updates: &[(Namespace, Update)]) {
        for (namespace, update) in updates {
            if let Some(dead) = update.dead {
                self.latest.insert(*namespace, dead);
                self.due.insert(*namespace);
            }
        }
    }

    /// Whether all that `dead` names is still dead. A restore can lower a horizon.
    fn upholds(&self, namespace: &Namespace, dead: &Dead) -> bool {
        let latest = &self.latest[namespace];
        latest.below >= dead.below && latest.clock >= dead.clock
    }
}

pub fn has_work(state: &State, appender: &Appender) -> bool {
    !appender.salvaged && (!appender.orders.due.is_empty() || bitmap::is_due(state, appender))
}

pub(super) fn spawn(log: Arc<Log>) -> io::Result<Background> {
    Background::spawn("store-drop", move |pacer| {
        let mut is_failing = false;
        loop {
            if is_failing {
                pacer.sleep(AFTER_ERROR)?;
            }
            while !log.take_turn(|appender| has_work(&log.state, appender)) {
                pacer.sleep(IDLE)?;
            }
            let orders = log.take_turn(|appender| {
                let Orders { latest, due } = &mut appender.orders;
                std::mem::take(due).into_iter().map(|it| (it, latest[&it])).collect()
            });
            let scan = Scan { log: &log, pacer, orders };
            match scan.run() {
                Ok(()) => is_failing = false,
                Err(Interrupted::Stopped | Interrupted::Commit(CommitError::Poisoned)) => break,
                Err(Interrupted::Damaged(damage)) => {
                    log.state.directory.report(&damage);
                    break;
                }
                Err(error) => {
                    log.take_turn(|appender| appender.orders.due.extend(scan.orders.keys()));
                    if !std::mem::replace(&mut is_failing, true) {
                        tracing::warn!(%error, "can't drop dead keys yet");
                    }
                }
            }
        }
        Ok(())
    })
}

struct Scan<'a> {
    log: &'a Log,
    pacer: &'a Pacer,
    orders: BTreeMap<Namespace, Dead>,
}

impl Scan<'_> {
    fn run(&self) -> Result<(), Interrupted> {
        self.save_bitmap_if_due()?;
        let mut from = 0;
        // It runs to the log's present end, since compaction may move a dead top there.
        while !self.orders.is_empty()
            && let Ok((segment, range)) = self.log.state.stretch(from, usize::MAX)
        {
            from = segment.name.first + range.end as u64;
            self.segment(&segment, range)?;
        }
        Ok(())
    }

    fn save_bitmap_if_due(&self) -> Result<(), Interrupted> {
        let is_due = self.log.take_turn(|appender| bitmap::is_due(&self.log.state, appender));
        if is_due { bitmap::save(self.log) } else { Ok(()) }
    }

    fn is_due(&self, namespace: &Namespace, discard: DiscardTime) -> bool {
        self.orders.get(namespace).is_some_and(|dead| discard.time() <= dead.clock)
    }

    fn segment(&self, segment: &Segment, range: Range<usize>) -> Result<(), Interrupted> {
        let is_due = |namespace, due: Option<_>| due.is_some_and(|it| self.is_due(&namespace, it));
        if !segment.totals.lock().bounds.iter().any(|it| is_due(it.namespace, it.due)) {
            return Ok(());
        }
        let is_whole = segment.is_summarized() && range == (0..segment.count());
        let (mut dead, mut due) = (Vec::new(), BTreeMap::<Namespace, DiscardTime>::new());
        let began = Instant::now();
        for page in segment.pages().filter(|page| page.end > range.start) {
            let current = segment.current(page)?;
            for (_, Entry { key, outline, .. }) in &current {
                if let Some(Outline { discard, .. }) = *outline {
                    let earliest = due.entry(key.namespace).or_insert(discard);
                    *earliest = discard.min(*earliest);
                }
            }
            self.find_dead(segment, current, &mut dead)?;
            if dead.len() >= ERASURES_AT_ONCE {
                self.erase(segment, &std::mem::take(&mut dead))?;
            }
        }
        self.erase(segment, &dead)?;
        // The tops that were just dropped count too, so the next scan reads this summary once more.
        if is_whole {
            let mut totals = segment.totals.lock();
            totals.bounds.iter_mut().for_each(|it| it.due = due.get(&it.namespace).copied());
        }
        Ok(self.pacer.sleep(began.elapsed())?)
    }

    /// Adds those of a segment's `entries` that are dead to `dead`. It reads only the few whose outlines don't tell.
    fn find_dead(
        &self,
        segment: &Segment,
        entries: Vec<(usize, Entry)>,
        dead: &mut Vec<(usize, Entry)>,
    ) -> Result<(), Interrupted> {
        let mut doubtful = Vec::new();
        for found @ (_, Entry { key, outline, .. }) in entries {
            let Some(outline) = outline.filter(|it| self.is_due(&key.namespace, it.discard)) else {
                continue;
            };
            let below = self.orders[&key.namespace].below;
            if outline.highest() < below && outline.discard != Outline::NEVER {
                dead.push(found);
            } else if outline.lowest() < below {
                doubtful.push(found);
            }
        }
        let mut confirmed = BTreeSet::new();
        let mut judge = |ordinal, record: &RecordRef| {
            if self.orders[&record.key.namespace].includes(&record.header) {
                confirmed.insert(ordinal);
            }
        };
        self.log.state.read_entries(segment, &doubtful, &mut Vec::new(), &mut judge)?;
        dead.extend(doubtful.into_iter().filter(|(ordinal, _)| confirmed.contains(ordinal)));
        Ok(())
    }

    fn erase(&self, segment: &Segment, dead: &[(usize, Entry)]) -> Result<(), Interrupted> {
        if dead.is_empty() {
            return Ok(());
        }
        self.log.take_turn(|appender| {
            let is_upheld = |it: &Entry| {
                appender.orders.upholds(&it.key.namespace, &self.orders[&it.key.namespace])
            };
            // An erasure ends at the dead top, so it spares whatever has replaced that since.
            let erasure = |(ordinal, entry): &(usize, Entry)| Erasure {
                key: entry.key,
                before: segment.name.first + *ordinal as u64 + 1,
            };
            let mut change = Change::default();
            change.erasures.extend(dead.iter().filter(|(_, it)| is_upheld(it)).map(erasure));
            appender.append_marks(change)
        })?;
        self.save_bitmap_if_due()?;
        Ok(self.pacer.sleep(Duration::ZERO)?)
    }
}
