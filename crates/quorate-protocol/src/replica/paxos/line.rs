//! One key's promise, and the line in which its proposers take turns.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use crate::proposal::Ballot;
use crate::record::Key;
use crate::replica::SessionId;
use crate::time::{Micros, SECOND};
use crate::wire::{Prepare, RequestId};

const LONGEST_TURN: Micros = 2 * SECOND;
/// About how often each waiter is told that the line moves. It is well inside a client's timeout.
const NOTICE_EVERY: Micros = 2 * SECOND;

/// A prepare that has yet to be answered.
#[derive(Clone, Copy, Debug)]
pub(crate) struct QueuedPrepare {
    pub(crate) session: SessionId,
    pub(crate) request: RequestId,
    pub(crate) key: Key,
    pub(crate) prepare: Prepare,
}

/// What to tell a prepare.
pub(crate) enum Verdict {
    Promised,
    Outbid(Ballot),
    /// It left the line, and wants no answer.
    Left,
}

/// What lines have decided, for the replica to deliver.
#[derive(Default)]
pub(crate) struct Mail {
    pub(crate) verdicts: Vec<(QueuedPrepare, Verdict)>,
    /// Waiters to tell that their line has moved.
    pub(crate) notices: Vec<QueuedPrepare>,
}

#[derive(Default)]
pub(crate) struct Line {
    pub(crate) promised: Ballot,
    /// This key's own horizon. While the line lasts, what other keys drop does not raise it.
    pub(crate) horizon: Micros,
    /// Until then the promised ballot has its turn. Turns serve speed only.
    pub(crate) turn_ends: Micros,
    pub(crate) used: Micros,
    /// Present while anybody waits.
    queue: Option<Box<Queue>>,
}

#[derive(Default)]
struct Queue {
    waiting: BTreeMap<Ballot, QueuedPrepare>,
    notices: NoticeRound,
}

/// One round of notices, from the head of a line to its end.
#[derive(Default)]
struct NoticeRound {
    began: Micros,
    /// The most that have waited meanwhile, which sets its pace.
    size: u64,
    told: u64,
    last: Ballot,
}

impl Line {
    pub(crate) fn new(floor: Micros, horizon: Micros) -> Self {
        Self { promised: Ballot::highest_at(floor), horizon, ..Self::default() }
    }

    /// How many wait.
    pub(crate) fn len(&self) -> usize {
        self.queue.as_ref().map_or(0, |queue| queue.waiting.len())
    }

    /// Whether a new ballot would have its turn at once.
    pub(crate) fn is_free(&self, now: Micros) -> bool {
        self.turn_ends <= now && self.len() == 0
    }

    /// Promises `ballot`, which is higher than any before it, and gives it a turn of this length.
    pub(crate) fn promise(&mut self, now: Micros, ballot: Ballot, turn: u32) {
        assert!(ballot > self.promised, "a promise only rises");
        (self.promised, self.used) = (ballot, now);
        self.turn_ends = now + Micros::from(turn).min(LONGEST_TURN);
    }

    /// Adds a waiter, and returns the one with the same ballot that it replaces.
    pub(crate) fn join(&mut self, now: Micros, queued: QueuedPrepare) -> Option<QueuedPrepare> {
        let queue = self.queue.get_or_insert_default();
        if queue.waiting.is_empty() {
            queue.notices = NoticeRound { began: now, ..NoticeRound::default() };
        }
        queue.waiting.insert(queued.prepare.ballot, queued)
    }

    pub(crate) fn leave(&mut self, ballot: &Ballot) -> Option<QueuedPrepare> {
        self.queue.as_mut()?.waiting.remove(ballot)
    }

    pub(crate) fn into_waiters(self) -> impl Iterator<Item = QueuedPrepare> {
        self.queue.into_iter().flat_map(|queue| queue.waiting.into_values())
    }

    /// Gives the turn to the oldest waiting ballot, if the last turn is over. If any is left
    /// waiting, it returns when to try again.
    pub(crate) fn advance(&mut self, now: Micros, mail: &mut Mail) -> Option<Micros> {
        let mut queue = self.queue.take()?;
        while let Some(first) = queue.waiting.first_entry() {
            if *first.key() <= self.promised {
                mail.verdicts.push((first.remove(), Verdict::Outbid(self.promised)));
            } else if self.turn_ends <= now {
                let queued = first.remove();
                self.promise(now, queued.prepare.ballot, queued.prepare.turn);
                mail.verdicts.push((queued, Verdict::Promised));
                queue.give_notices(now, mail);
            } else {
                self.queue = Some(queue);
                return Some(self.turn_ends);
            }
        }
        None
    }
}

impl Queue {
    /// Goes round the waiters, a few at each turn, so that thousands never cost one long pause.
    fn give_notices(&mut self, now: Micros, mail: &mut Mail) {
        let notices = &mut self.notices;
        notices.size = notices.size.max(self.waiting.len() as u64);
        let is_over = notices.began + NOTICE_EVERY <= now;
        let due =
            if is_over { u64::MAX } else { notices.size * (now - notices.began) / NOTICE_EVERY };
        let rest = self.waiting.range((Excluded(notices.last), Unbounded));
        for (ballot, queued) in rest.take((due - notices.told) as usize) {
            (notices.last, notices.told) = (*ballot, notices.told + 1);
            mail.notices.push(*queued);
        }
        if is_over {
            *notices = NoticeRound { began: now, ..NoticeRound::default() };
        }
    }
}
