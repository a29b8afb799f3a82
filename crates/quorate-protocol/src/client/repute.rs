//! How promptly and truthfully a replica has answered. It decides whom to ask first, and no answer.

use super::Reputation;
use crate::time::{MILLISECOND, Micros, SECOND};
use crate::wire::RequestId;

const LIE: Micros = 10 * SECOND;
const DISSENT: Micros = 5 * MILLISECOND;
/// One stall of an honest replica spoils many reads at once, and should cost it one mark.
const MARK_GAP: Micros = 5 * MILLISECOND;
/// What each timed answer works off, so that only marks that keep coming add up.
const AMENDS: Micros = 50;
const MAX_PENALTY: Micros = 60 * SECOND;
/// A timed request that has had no answer for this long is given up, and counts as taking this long.
const GIVE_UP: Micros = SECOND;
/// The least time between two requests that serve only to time a replica.
const RETIME_GAP: Micros = 25 * MILLISECOND;

#[derive(Default)]
pub(super) struct Repute {
    pub(super) totals: Reputation,
    /// Added to its latency when replicas are ranked.
    penalty: Micros,
    /// One request at a time is timed.
    timed: Option<(RequestId, Micros)>,
    /// When a timed request was last answered.
    sampled: Micros,
    /// No mark for a dissent or a refusal is given before this.
    next_mark: Micros,
    aged: Micros,
}

impl Repute {
    pub(super) fn asked(&mut self, now: Micros, request: RequestId) {
        if self.timed.take_if(|(_, sent)| *sent + GIVE_UP < now).is_some() {
            self.totals.latency = self.totals.latency.max(GIVE_UP);
        }
        self.timed.get_or_insert((request, now));
    }

    pub(super) fn answered(&mut self, now: Micros, request: RequestId) {
        if let Some((_, sent)) = self.timed.take_if(|(timed, _)| *timed == request) {
            (self.sampled, self.penalty) = (now, self.penalty.saturating_sub(AMENDS));
            let (old, sample) = (self.totals.latency, now - sent);
            self.totals.latency = if old == 0 { sample } else { (3 * old + sample) / 4 };
        }
    }

    /// Whether a new timing could promote it, among replicas that take up to `rivals` to answer.
    pub(super) fn is_worth_timing(&self, now: Micros, rivals: Micros) -> bool {
        self.penalty < rivals
            && self.sampled + RETIME_GAP <= now
            && self.timed.is_none_or(|(_, sent)| sent + GIVE_UP < now)
    }

    pub(super) fn session_ended(&mut self) {
        self.timed = None;
    }

    /// It had not answered after `waited`, when most had.
    pub(super) fn was_late(&mut self, waited: Micros) {
        self.totals.delays += 1;
        self.totals.latency = self.totals.latency.max(2 * waited.min(GIVE_UP));
    }

    pub(super) fn lied(&mut self) {
        self.totals.lies += 1;
        self.penalty = (self.penalty + LIE).min(MAX_PENALTY);
    }

    pub(super) fn dissented(&mut self, now: Micros) {
        self.totals.dissents += 1;
        self.was_no_help(now);
    }

    /// It cost a round trip, in a way that an honest replica sometimes does.
    pub(super) fn was_no_help(&mut self, now: Micros) {
        if self.next_mark <= now {
            self.next_mark = now + MARK_GAP;
            self.penalty = (self.penalty + DISSENT + self.totals.latency).min(MAX_PENALTY);
        }
    }

    /// Whether it has lately been caught lying.
    pub(super) fn is_suspect(&self) -> bool {
        self.totals.lies > 0 && self.penalty > LIE / 100
    }

    /// Lower is better. Bad marks fade by a sixteenth a second, so a demoted replica is tried again.
    pub(super) fn score(&mut self, now: Micros) -> Micros {
        for _ in 0..((now - self.aged) / SECOND).min(256) {
            self.penalty -= self.penalty.div_ceil(16);
            self.totals.latency -= self.totals.latency / 16;
        }
        self.aged = now - (now - self.aged) % SECOND;
        let waiting = self.timed.map_or(0, |(_, sent)| (now - sent).min(GIVE_UP));
        self.totals.latency.max(waiting) + self.penalty
    }
}
