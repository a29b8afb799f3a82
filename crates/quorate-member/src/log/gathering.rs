//! How long a batch waits for other writers' batches, so that they share one commit.
//!
//! A commit costs as much as a hundred writes. But waiting pays only if another writer is about to send, so the replica
//! counts how many have lately sent within one *window* of each other, and a commit waits until it has that many.
//! It also waits for half a window after a full batch, if the last full one was part of a burst.
//! See journal/gathering.md.

use smallvec::SmallVec;

use crate::SessionId;
use quorate_protocol::formats::batch::MAX_ITEMS;
use quorate_protocol::time::{MILLISECOND, Micros};

/// A commit does not wait for more writers or more bytes than this.
const MOST_WRITERS: usize = 64;
const ENOUGH_BYTES: usize = 1 << 20;
/// A window that ended this long ago says nothing of the next.
const MEMORY: Micros = 100 * MILLISECOND;
/// How many windows in a row must have had several writers. It doubles whenever a commit has waited in vain, as it
/// does for one caller that takes turns between two gateways.
const LEAST_EVIDENCE: u32 = 2;
const MOST_EVIDENCE: u32 = 512;

/// How much a batch holds.
#[derive(Clone, Copy)]
pub(crate) struct Extent {
    pub(crate) writes: usize,
    pub(crate) bytes: usize,
}

/// The sessions that have sent a batch since some time.
#[derive(Default)]
struct Writers {
    since: Micros,
    sessions: SmallVec<[SessionId; 8]>,
}

impl Writers {
    fn add(&mut self, now: Micros, session: SessionId) {
        if self.sessions.is_empty() {
            self.since = now;
        }
        if self.sessions.len() < MOST_WRITERS && !self.sessions.contains(&session) {
            self.sessions.push(session);
        }
    }
}

pub(super) struct Gathering {
    /// The length of a window, and so the longest wait.
    length: Micros,
    window: Writers,
    /// How many writers the two windows before it had.
    counts: [usize; 2],
    /// How many windows in a row have had several writers, and how many it takes for a commit to wait.
    shared_windows: u32,
    evidence: u32,
    /// When the last batch came, if it was full, and whether another soon followed the last full one.
    full_at: Option<Micros>,
    has_bursts: bool,
    /// What the open commit has, and whether it has been told to wait for more.
    gathered: Writers,
    bytes: usize,
    has_waited: bool,
}

impl Gathering {
    pub(super) fn new(length: Micros) -> Self {
        Self {
            length,
            window: Writers::default(),
            counts: [0; 2],
            shared_windows: 0,
            evidence: LEAST_EVIDENCE,
            full_at: None,
            has_bursts: false,
            gathered: Writers::default(),
            bytes: 0,
            has_waited: false,
        }
    }

    /// Notes a batch. Returns when the open commit should begin, which is zero for at once.
    pub(super) fn add(&mut self, now: Micros, session: SessionId, batch: Extent) -> Micros {
        let end = self.window.since + self.length;
        if now >= end {
            let count = std::mem::take(&mut self.window).sessions.len();
            let is_shared = count > 1 && now < end + MEMORY;
            self.shared_windows = if is_shared { self.shared_windows.saturating_add(1) } else { 0 };
            self.counts = [count, self.counts[0]];
        }
        let is_full = batch.writes == MAX_ITEMS;
        if let Some(last) = std::mem::replace(&mut self.full_at, is_full.then_some(now)) {
            self.has_bursts = now < last + self.length / 2;
        }
        self.window.add(now, session);
        self.gathered.add(now, session);
        self.bytes += batch.bytes;
        let should_wait = self.shared_windows >= self.evidence
            && self.gathered.sessions.len() < self.counts[0].max(self.counts[1])
            && self.bytes < ENOUGH_BYTES;
        self.has_waited |= should_wait;
        if should_wait {
            self.gathered.since + self.length
        } else if is_full && self.has_bursts && self.bytes < ENOUGH_BYTES {
            self.gathered.since + self.length / 2
        } else {
            0
        }
    }

    /// The open commit begins.
    pub(super) fn begin(&mut self, now: Micros) {
        let Writers { since, sessions } = std::mem::take(&mut self.gathered);
        self.bytes = 0;
        match (std::mem::take(&mut self.has_waited), sessions.len()) {
            (true, 2..) => self.evidence = (self.evidence / 2).max(LEAST_EVIDENCE),
            (true, _) if now >= since + self.length => {
                self.evidence = (self.evidence * 2).min(MOST_EVIDENCE);
            }
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WINDOW: Micros = 4 * MILLISECOND;
    const SMALL: Extent = Extent { writes: 2, bytes: 1000 };

    /// Sends batches at these times. Returns how many commits they took, and each batch's wait.
    fn run(batches: impl IntoIterator<Item = (Micros, SessionId)>) -> (usize, Vec<Micros>) {
        let (mut gathering, mut due) = (Gathering::new(WINDOW), Micros::MAX);
        let (mut commits, mut staged, mut waits) = (0, Vec::new(), Vec::new());
        for (now, session) in batches.into_iter().chain([(Micros::MAX / 2, 0)]) {
            if due <= now {
                gathering.begin(due);
                waits.extend(staged.drain(..).map(|arrival| due - arrival));
                (commits, due) = (commits + 1, Micros::MAX);
            }
            staged.push(now);
            due = due.min(gathering.add(now, session, SMALL).max(now));
        }
        (commits, waits)
    }

    #[test]
    fn writers_that_send_together_share_a_commit_that_begins_with_the_last() {
        for writers in [2, 8, 40] {
            let tick = |n: u64| (0..writers).map(move |it| (n * 16_000 + it * 50, it));
            let (commits, waits) = run((1..=100).flat_map(tick));
            assert_eq!(commits as u64, 98 + 2 * writers);
            assert_eq!(waits.into_iter().max(), Some((writers - 1) * 50));
        }
    }

    #[test]
    fn a_burst_shares_a_commit_that_begins_with_its_last_batch_or_once_it_is_large() {
        let mut gathering = Gathering::new(WINDOW);
        let full = Extent { writes: MAX_ITEMS, bytes: ENOUGH_BYTES / 3 + 1 };
        let mut waits = |round: Micros, batches: &[Extent]| {
            let now = round * 3 * WINDOW;
            let waits = batches.iter().map(|it| gathering.add(now, 1, *it).saturating_sub(now));
            (Vec::from_iter(waits), gathering.begin(now)).0
        };
        assert_eq!(waits(1, &[full, SMALL]), [0, 0]);
        assert_eq!(waits(2, &[full, full, SMALL]), [WINDOW / 2, WINDOW / 2, 0]);
        assert_eq!(waits(3, &[full, full, full]), [WINDOW / 2, WINDOW / 2, 0]);
        assert!((4..10).all(|round| waits(round, &[full]) == [0]), "these come alone");
    }

    #[test]
    fn a_crowd_waits_for_one_window_at_most() {
        let (commits, waits) = run((1..=10_000).map(|n| (n * n % 97 + n * 200, n)));
        assert!(commits < 600, "{commits}");
        assert!(waits.into_iter().all(|wait| wait <= WINDOW));
    }

    #[test]
    fn a_lone_writer_never_waits_and_nor_do_two_that_never_meet() {
        for (gap, writers) in [(300, 1), (3000, 1), (8000, 2)] {
            let (_, waits) = run((1..=1000).map(|n| (n * gap, n % writers)));
            assert_eq!(waits, [0; 1000]);
        }
    }

    #[test]
    fn one_caller_that_takes_turns_between_sessions_seldom_waits() {
        let (mut gathering, mut now, mut waits) = (Gathering::new(WINDOW), 0, 0);
        for call in 0..10_000 {
            let due = gathering.add(now, call % 2, SMALL);
            (now, waits) = (now.max(due), waits + u32::from(due > 0));
            gathering.begin(now);
            now += 2 * MILLISECOND;
        }
        assert!(waits < 30, "{waits}");
    }
}
