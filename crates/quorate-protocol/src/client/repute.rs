//! How promptly and truthfully a replica has answered. It decides whom to ask first, and no answer.

use super::Reputation;
use crate::time::{MILLISECOND, Micros, SECOND};
use crate::wire::RequestId;

const LIE: Micros = 10 * SECOND;
const MAX_PENALTY: Micros = 60 * SECOND;
/// A timed request that has had no answer for this long is given up, and counts as taking this long.
const GIVE_UP: Micros = SECOND;
/// The least time between two requests that serve only to time a replica.
pub(super) const RETIME_GAP: Micros = 10 * MILLISECOND;
/// The share of a spoiled read that a straggling answer counts as.
const STRAGGLE: f64 = 0.25;
/// Delays count at most this often, over any millisecond. One hiccup of an honest replica may hold
/// up thousands of reads, and liars would be allowed as many before it was preferred again.
const MARK_GAP: Micros = 100;
/// With fewer timings, a long queue can't be told from a long way.
const ENOUGH_SAMPLES: u8 = 6;
/// How long a replica's votes are passed over after a false one. It doubles with each.
const FIRST_BAN: Micros = 50 * MILLISECOND;
const LONGEST_BAN: Micros = 30 * SECOND;

#[derive(Default)]
pub(super) struct Repute {
    pub(super) totals: Reputation,
    /// Its fastest answer in this session, which stands for its distance.
    floor: Option<Micros>,
    samples: u8,
    /// For proven lies.
    penalty: Micros,
    /// The reads and probes that it was asked lately, and those that it held up or got wrong.
    pub(super) asked: f64,
    pub(super) spoiled: f64,
    /// One request at a time is timed.
    timed: Option<(RequestId, Micros)>,
    /// When a timed request was last answered.
    sampled: Micros,
    last_mark: Micros,
    ban: Micros,
    banned_until: Micros,
    aged: Micros,
}

impl Repute {
    pub(super) fn asked(&mut self, now: Micros, request: RequestId) {
        self.asked += 1.0;
        if self.timed.take_if(|(_, sent)| *sent + GIVE_UP < now).is_some() {
            self.totals.latency = self.totals.latency.max(GIVE_UP);
        }
        self.timed.get_or_insert((request, now));
    }

    pub(super) fn answered(&mut self, now: Micros, request: RequestId) {
        if let Some((_, sent)) = self.timed.take_if(|(timed, _)| *timed == request) {
            let (old, sample) = (self.totals.latency, now - sent);
            self.samples = self.samples.saturating_add(1);
            let is_over = sample < old / 2 && self.sampled + RETIME_GAP <= sent;
            self.totals.latency = if old == 0 || is_over { sample } else { (3 * old + sample) / 4 };
            (self.sampled, self.floor) = (now, Some(self.floor.unwrap_or(sample).min(sample)));
        }
    }

    /// Whether a new timing is due.
    pub(super) fn is_stale(&self, now: Micros, gap: Micros) -> bool {
        self.sampled + gap <= now && self.timed.is_none_or(|(_, sent)| sent + GIVE_UP < now)
    }

    pub(super) fn session_ended(&mut self) {
        (self.timed, self.floor, self.samples) = (None, None, 0);
    }

    /// It had not answered in its usual time, when most had.
    pub(super) fn was_late(&mut self, now: Micros) {
        self.totals.delays += 1;
        self.held_up(now, 1.0);
    }

    /// It answered well after the others, though perhaps before a hedge.
    pub(super) fn straggled(&mut self, now: Micros) {
        self.held_up(now, STRAGGLE);
    }

    fn held_up(&mut self, now: Micros, weight: f64) {
        let mark = self.last_mark.max(now.saturating_sub(MILLISECOND)) + MARK_GAP;
        if mark <= now {
            (self.last_mark, self.spoiled) = (mark, self.spoiled + weight);
        }
    }

    pub(super) fn dissented(&mut self) {
        self.totals.dissents += 1;
        self.was_no_help();
    }

    /// It cost a round trip, in a way that an honest replica sometimes does.
    pub(super) fn was_no_help(&mut self) {
        self.spoiled += 1.0;
    }

    pub(super) fn lied(&mut self) {
        self.totals.lies += 1;
        self.penalty = (self.penalty + LIE).min(MAX_PENALTY);
    }

    /// Whether it has lately been caught lying.
    pub(super) fn is_suspect(&self) -> bool {
        self.penalty > LIE / 100
    }

    pub(super) fn voted_falsely(&mut self, now: Micros) {
        self.lied();
        if !self.is_banned(now) {
            self.ban = (2 * self.ban).clamp(FIRST_BAN, LONGEST_BAN);
            self.banned_until = now + self.ban;
        }
    }

    /// Whether its votes are a last resort.
    pub(super) fn is_banned(&self, now: Micros) -> bool {
        now < self.banned_until
    }

    /// Everything fades by a sixteenth a second, so a demoted replica is tried again.
    pub(super) fn age(&mut self, now: Micros) {
        for _ in 0..((now - self.aged) / SECOND).min(256) {
            for time in [&mut self.penalty, &mut self.totals.latency, &mut self.ban] {
                *time -= time.div_ceil(16);
            }
            (self.asked, self.spoiled) = (self.asked * 15.0 / 16.0, self.spoiled * 15.0 / 16.0);
        }
        self.aged = now - (now - self.aged) % SECOND;
    }

    pub(super) fn floor(&self) -> Micros {
        self.floor.unwrap_or(0)
    }

    /// How much of its latency is not known to be distance.
    pub(super) fn queueing(&self) -> Micros {
        let distance = if self.samples >= ENOUGH_SAMPLES { self.floor() } else { 0 };
        self.totals.latency.saturating_sub(distance)
    }

    pub(super) fn penalty(&self) -> Micros {
        self.penalty
    }

    /// How long it is likely to take now. A stall shows here before any answer does.
    pub(super) fn delay(&self, now: Micros) -> Micros {
        let waiting = self.timed.map_or(0, |(_, sent)| (now - sent).min(GIVE_UP));
        self.totals.latency.max(waiting)
    }
}
