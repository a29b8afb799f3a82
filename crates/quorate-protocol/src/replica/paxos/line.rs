//! One key's promise, and the line in which its proposers take turns.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use crate::proposal::{Ballot, Bid};
use crate::record::{Key, Version};
use crate::replica::SessionId;
use crate::time::{Micros, SECOND};
use crate::wire::{Prepare, RequestId};

const LONGEST_TURN: Micros = 2 * SECOND;
/// About how often each waiter is told that the line moves. It is well inside a client's timeout.
const NOTICE_EVERY: Micros = 2 * SECOND;

/// A prepare that has yet to be answered.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Suitor {
    pub(crate) session: SessionId,
    pub(crate) request: RequestId,
    pub(crate) key: Key,
    pub(crate) prepare: Prepare,
}

/// What to tell a suitor.
pub(crate) enum Verdict {
    Promised,
    Outbid(Ballot),
    /// It left the line, and wants no answer.
    Left,
}

/// What lines have decided, for the replica to deliver.
#[derive(Default)]
pub(crate) struct Mail {
    pub(crate) verdicts: Vec<(Suitor, Verdict)>,
    /// Waiters to tell that their line has moved.
    pub(crate) notices: Vec<Suitor>,
}

#[derive(Default)]
pub(crate) struct Line {
    pub(crate) promised: Ballot,
    /// This key's own horizon. While the line lasts, what other keys drop does not raise it.
    pub(crate) horizon: Micros,
    /// Until then the promised ballot has its turn. Turns serve speed only.
    pub(crate) turn_ends: Micros,
    /// The version that it has proposed in that turn.
    pub(crate) proposed: Option<Version>,
    /// The last accept that the replica voted for, in its present epoch and incarnation.
    pub(crate) accepted: Option<Bid>,
    pub(crate) waiting: BTreeMap<Ballot, Suitor>,
    pub(crate) used: Micros,
    tour: Tour,
}

/// One round of notices, from the head of a line to its end.
#[derive(Default)]
struct Tour {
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

    /// Adds a waiter, and returns the one with the same ballot that it replaces.
    pub(crate) fn join(&mut self, now: Micros, suitor: Suitor) -> Option<Suitor> {
        if self.waiting.is_empty() {
            self.tour = Tour { began: now, ..Tour::default() };
        }
        self.waiting.insert(suitor.prepare.ballot, suitor)
    }

    /// Gives the turn to the oldest waiting ballot, if the last turn is over. If any is left
    /// waiting, it returns when to try again.
    pub(crate) fn advance(&mut self, now: Micros, mail: &mut Mail) -> Option<Micros> {
        while let Some(first) = self.waiting.first_entry() {
            if *first.key() <= self.promised {
                mail.verdicts.push((first.remove(), Verdict::Outbid(self.promised)));
            } else if self.turn_ends <= now {
                let suitor = first.remove();
                (self.promised, self.proposed, self.used) = (suitor.prepare.ballot, None, now);
                self.turn_ends = now + Micros::from(suitor.prepare.turn).min(LONGEST_TURN);
                mail.verdicts.push((suitor, Verdict::Promised));
                self.give_notices(now, mail);
            } else {
                return Some(self.turn_ends);
            }
        }
        // An emptied tree keeps a node, which is many times the size of the rest of a line.
        self.waiting = BTreeMap::new();
        None
    }

    /// Goes round the waiters, a few at each turn, so that thousands never cost one long pause.
    fn give_notices(&mut self, now: Micros, mail: &mut Mail) {
        let tour = &mut self.tour;
        tour.size = tour.size.max(self.waiting.len() as u64);
        let is_over = tour.began + NOTICE_EVERY <= now;
        let due = if is_over { u64::MAX } else { tour.size * (now - tour.began) / NOTICE_EVERY };
        let rest = self.waiting.range((Excluded(tour.last), Unbounded));
        for (ballot, suitor) in rest.take((due - tour.told) as usize) {
            (tour.last, tour.told) = (*ballot, tour.told + 1);
            mail.notices.push(*suitor);
        }
        if is_over {
            *tour = Tour { began: now, ..Tour::default() };
        }
    }
}
