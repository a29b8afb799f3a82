//! A namespace's ceiling, and the minimum ballot that trails it.
//!
//! The minimum is a promise for all keys. It needs no fsync of its own, since it is below a durable
//! ceiling and a restart raises it to that.

use std::collections::VecDeque;

use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::time::Micros;

/// The most ceilings that are remembered. Skipping one only delays the minimum.
const HISTORY: usize = 1024;

#[derive(Debug)]
pub(super) struct Ceilings {
    durable: Ballot,
    /// The highest that is on its way to the disk, or there.
    staged: Ballot,
    /// When each recent ceiling became durable, oldest first.
    history: VecDeque<(Micros, Ballot)>,
}

impl Ceilings {
    pub(super) fn new(durable: Ballot) -> Self {
        Self { durable, staged: durable, history: VecDeque::new() }
    }

    pub(super) fn durable(&self) -> Ballot {
        self.durable
    }

    pub(super) fn staged(&self) -> Ballot {
        self.staged
    }

    /// Returns whether it is news.
    pub(super) fn stage(&mut self, ceiling: Ballot) -> bool {
        let is_news = ceiling > self.staged;
        self.staged = self.staged.max(ceiling);
        is_news
    }

    pub(super) fn landed(&mut self, now: Micros, ceiling: Ballot) {
        assert!(self.durable < ceiling && ceiling <= self.staged, "a ceiling only rises");
        self.durable = ceiling;
        if self.history.len() == HISTORY {
            self.history.pop_back();
        }
        self.history.push_back((now, ceiling));
    }

    /// The ceiling of `lag` ago, unless it has been forgotten.
    pub(super) fn before(&self, now: Micros, lag: Micros) -> Option<Ballot> {
        let due = self.history.partition_point(|(landed, _)| landed + lag <= now);
        Some(self.history[due.checked_sub(1)?].1)
    }

    /// Forgets the ceilings that the minimum has reached.
    pub(super) fn forget_up_to(&mut self, minimum: Ballot) {
        while self.history.pop_front_if(|(_, ceiling)| *ceiling <= minimum).is_some() {}
    }

    /// When the oldest ceiling that the minimum has not reached became durable.
    pub(super) fn oldest(&self) -> Option<Micros> {
        self.history.front().map(|(landed, _)| *landed)
    }
}
