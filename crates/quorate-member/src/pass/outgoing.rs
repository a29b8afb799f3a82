//! The receipts that a replica gives, numbered in one series for all its followers.
//!
//! It keeps them for some seconds after they have been sent. A follower whose session was broken for less than that
//! gets them again, and needs no listing.

use std::collections::VecDeque;

use quorate_protocol::formats::pass::Receipt;
use quorate_protocol::time::{Micros, SECOND};

/// A follower has forgotten the batches of much older ones.
const KEPT_FOR: Micros = 5 * SECOND;

#[derive(Default)]
pub(super) struct Outgoing {
    /// The number of the first.
    first: u64,
    receipts: VecDeque<(Micros, Receipt)>,
}

impl Outgoing {
    /// No number of a set with a lower `serial` reaches its series.
    pub(super) fn new(serial: u64) -> Self {
        Self { first: serial << 44, ..Self::default() }
    }

    /// The number that the next will have.
    pub(super) fn end(&self) -> u64 {
        self.first + self.receipts.len() as u64
    }

    /// Whether it has every one from this number on.
    pub(super) fn reaches(&self, number: u64) -> bool {
        (self.first..=self.end()).contains(&number)
    }

    pub(super) fn push(&mut self, now: Micros, receipt: Receipt, limit: usize) {
        self.receipts.push_back((now, receipt));
        self.first += u64::from(self.receipts.len() > limit && self.receipts.pop_front().is_some());
    }

    pub(super) fn from(&self, number: u64) -> impl ExactSizeIterator<Item = &Receipt> {
        self.receipts.range((number - self.first) as usize..).map(|(_, receipt)| receipt)
    }

    /// Forgets the old ones before this number.
    pub(super) fn forget(&mut self, now: Micros, unsent: u64) {
        while self.first < unsent
            && self.receipts.pop_front_if(|it| it.0 + KEPT_FOR <= now).is_some()
        {
            self.first += 1;
        }
    }

    /// Begins a series that no earlier number reaches.
    pub(super) fn break_off(&mut self) {
        *self = Self { first: self.end() + 1, ..Self::default() };
    }
}
