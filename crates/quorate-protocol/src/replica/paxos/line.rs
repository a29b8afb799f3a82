//! One key's promise, and the line in which its proposers take turns.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

use crate::proposal::Ballot;
use crate::record::Key;
use crate::replica::SessionId;
use crate::time::{Micros, SECOND};
use crate::wire::{Prepare, RequestId};

const LONGEST_TURN: Micros = 2 * SECOND;
/// About how often each waiter is told that the line moves. It is well inside a client's timeout.
const NOTICE_EVERY: Micros = 2 * SECOND;
/// A ballot that comes this long after another and is still lower shows that their clocks differ.
const MUCH_LATER: Micros = SECOND / 4;
/// How many of those may go before the waiter that came first.
const MOST_OVERTAKERS: u32 = 2;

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
    /// How long a turn that ballot asked for, which may be more than it was given.
    asked_turn: u32,
    pub(crate) used: Micros,
    /// The time of the last ballot that was served out of order, and when it came.
    fast_clock: Option<(Micros, Micros)>,
    /// Present while anybody waits.
    queue: Option<Box<Queue>>,
}

#[derive(Default)]
struct Queue {
    waiting: BTreeMap<Ballot, Waiter>,
    /// The same ballots, by when each joined.
    arrivals: BTreeSet<(Micros, Ballot)>,
    notices: NoticeRound,
}

struct Waiter {
    queued: QueuedPrepare,
    joined: Micros,
    /// When it was sent the first notice that it has not answered.
    unanswered_since: Option<Micros>,
    /// How many that came much later have been served, since it has been the one that came first.
    overtakers: u32,
}

impl Waiter {
    /// Whether its client is paused, cut off or too slow to use a turn.
    fn has_lapsed(&self, now: Micros) -> bool {
        self.unanswered_since.is_some_and(|told| told + LONGEST_TURN <= now)
    }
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

    /// What an outbid proposer is told to pass. After a ballot from a fast clock, that is the clock's
    /// present time, so the others learn all of its lead and lose their places only once.
    pub(crate) fn to_pass(&self, now: Micros) -> Ballot {
        let present = self.fast_clock.map_or(0, |(time, came)| time.saturating_add(now - came));
        Ballot { time: present.max(self.promised.time), ..self.promised }
    }

    /// How many wait.
    pub(crate) fn len(&self) -> usize {
        self.queue.as_ref().map_or(0, |queue| queue.waiting.len())
    }

    /// Whether a new ballot would have its turn at once.
    pub(crate) fn is_free(&self, now: Micros) -> bool {
        self.turn_ends <= now && self.len() == 0
    }

    /// Whether the promised ballot's accept has not come, and the time that its proposer asked for, up to
    /// `longest`, has not passed.
    pub(crate) fn awaits_accept(&self, now: Micros, longest: Micros) -> bool {
        self.turn_ends > 0 && now < self.used + longest.min(self.asked_turn.into())
    }

    /// Promises `ballot`, which is higher than any before it, and gives it a turn of this length.
    pub(crate) fn promise(&mut self, now: Micros, ballot: Ballot, turn: u32) {
        assert!(ballot > self.promised, "a promise only rises");
        (self.promised, self.used, self.asked_turn) = (ballot, now, turn);
        self.turn_ends = now + Micros::from(turn).min(LONGEST_TURN);
    }

    /// Adds a waiter, and returns the one with the same ballot that it replaces.
    pub(crate) fn join(&mut self, now: Micros, queued: QueuedPrepare) -> Option<QueuedPrepare> {
        let (queue, ballot) = (self.queue.get_or_insert_default(), queued.prepare.ballot);
        if queue.waiting.is_empty() {
            queue.notices = NoticeRound { began: now, ..NoticeRound::default() };
        }
        let earlier = queue.remove(&ballot);
        let waiter = Waiter { queued, joined: now, unanswered_since: None, overtakers: 0 };
        queue.waiting.insert(ballot, waiter);
        queue.arrivals.insert((now, ballot));
        earlier.map(|earlier| earlier.queued)
    }

    pub(crate) fn leave(&mut self, ballot: &Ballot) -> Option<QueuedPrepare> {
        Some(self.queue.as_mut()?.remove(ballot)?.queued)
    }

    pub(crate) fn still_waits(&mut self, ballot: &Ballot) {
        if let Some(waiter) = self.queue.as_mut().and_then(|queue| queue.waiting.get_mut(ballot)) {
            waiter.unanswered_since = None;
        }
    }

    pub(crate) fn into_waiters(self) -> impl Iterator<Item = QueuedPrepare> {
        let waiters = self.queue.into_iter().flat_map(|queue| queue.waiting.into_values());
        waiters.map(|waiter| waiter.queued)
    }

    /// Gives the turn to the next waiter, if the last turn is over. If any is left waiting, it
    /// returns when to try again.
    pub(crate) fn advance(&mut self, now: Micros, mail: &mut Mail) -> Option<Micros> {
        let mut queue = self.queue.take()?;
        while let Some((&lowest, _)) = queue.waiting.first_key_value() {
            let is_passed = lowest <= self.promised;
            if !is_passed && self.turn_ends > now {
                self.queue = Some(queue);
                return Some(self.turn_ends);
            }
            let ballot = if is_passed { lowest } else { queue.choose(lowest) };
            let waiter = queue.remove(&ballot).expect("that ballot waits");
            if is_passed || waiter.has_lapsed(now) {
                let named = self.to_pass(now).max(ballot);
                mail.verdicts.push((waiter.queued, Verdict::Outbid(named)));
            } else {
                self.promise(now, ballot, waiter.queued.prepare.turn);
                if ballot > lowest {
                    self.fast_clock = Some((ballot.time, waiter.joined));
                }
                mail.verdicts.push((waiter.queued, Verdict::Promised));
                queue.give_notices(now, mail);
            }
        }
        None
    }
}

impl Queue {
    fn remove(&mut self, ballot: &Ballot) -> Option<Waiter> {
        let waiter = self.waiting.remove(ballot)?;
        self.arrivals.remove(&(waiter.joined, *ballot));
        Some(waiter)
    }

    /// The ballot to serve, which is `lowest` unless too many have overtaken the waiter that came
    /// first. That one's clock is ahead. Serving it outbids the others, who then learn its lead.
    fn choose(&mut self, lowest: Ballot) -> Ballot {
        let &(joined, ballot) = self.arrivals.first().expect("somebody waits");
        let overtakes = self.waiting[&lowest].joined >= joined + MUCH_LATER;
        let first = self.waiting.get_mut(&ballot).expect("both list the same ballots");
        first.overtakers += u32::from(overtakes);
        if first.overtakers > MOST_OVERTAKERS { ballot } else { lowest }
    }

    /// Goes round the waiters, a few at each turn, so that thousands never cost one long pause.
    fn give_notices(&mut self, now: Micros, mail: &mut Mail) {
        let notices = &mut self.notices;
        notices.size = notices.size.max(self.waiting.len() as u64);
        let is_over = notices.began + NOTICE_EVERY <= now;
        let due =
            if is_over { u64::MAX } else { notices.size * (now - notices.began) / NOTICE_EVERY };
        let rest = self.waiting.range_mut((Excluded(notices.last), Unbounded));
        for (ballot, waiter) in rest.take((due - notices.told) as usize) {
            (notices.last, notices.told) = (*ballot, notices.told + 1);
            waiter.unanswered_since.get_or_insert(now);
            mail.notices.push(waiter.queued);
        }
        if is_over {
            *notices = NoticeRound { began: now, ..NoticeRound::default() };
        }
    }
}
