//! How truthfully a replica has answered, and how useful it has been. It decides who is asked for
//! values and who is waited for, and no answer.

use crate::client::Reputation;
use quorate_protocol::offence::Offence;
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};

const LIE: Micros = 10 * SECOND;
const MAX_PENALTY: Micros = 60 * SECOND;
/// What one wasted round trip of one key adds to the handicap. Honest replicas waste some too.
const SETBACK: Micros = 20;
/// A member that fails one in this many of the values that it was to give has failed its part.
const TOLERATED_SHARE: usize = 50;
const MAX_HANDICAP: Micros = SECOND;
/// How long a replica's votes are passed over after a false one. It doubles with each.
const FIRST_BAN: Micros = 50 * MILLISECOND;
const LONGEST_BAN: Micros = 30 * SECOND;

#[derive(Default)]
pub(crate) struct PeerScore {
    pub(crate) totals: Reputation,
    /// For proven lies.
    penalty: Micros,
    /// For round trips that it has cost.
    handicap: Micros,
    ban: Micros,
    banned_until: Micros,
    aged: Micros,
}

impl PeerScore {
    /// Of `asked` values in a lookup, it did not give `failed` in time, which cost them `delay`.
    pub(crate) fn failed_values(&mut self, failed: usize, asked: usize, delay: Micros) {
        self.totals.delays += 1;
        self.add_handicap(
            delay * (failed * TOLERATED_SHARE).min(asked) as Micros / asked as Micros,
        );
    }

    pub(crate) fn dissented(&mut self) {
        self.totals.dissents += 1;
        self.was_no_help();
    }

    /// It cost a round trip, in a way that an honest replica sometimes does.
    pub(crate) fn was_no_help(&mut self) {
        self.add_handicap(SETBACK);
    }

    fn add_handicap(&mut self, delay: Micros) {
        self.handicap = (self.handicap + delay).min(MAX_HANDICAP);
    }

    pub(crate) fn lied(&mut self, offence: Offence) {
        self.totals.last_offence = Some(offence);
        self.totals.lies += 1;
        self.penalty = (self.penalty + LIE).min(MAX_PENALTY);
    }

    pub(crate) fn voted_falsely(&mut self, now: Micros) {
        self.lied(Offence::ForgedVote);
        if !self.is_banned(now) {
            self.ban = (2 * self.ban).clamp(FIRST_BAN, LONGEST_BAN);
            self.banned_until = now + self.ban;
        }
    }

    /// Whether its votes are a last resort.
    pub(crate) fn is_banned(&self, now: Micros) -> bool {
        now < self.banned_until
    }

    /// Everything fades by a sixteenth a second, so a demoted replica is tried again.
    pub(crate) fn age(&mut self, now: Micros) {
        for _ in 0..((now - self.aged) / SECOND).min(256) {
            for time in [&mut self.penalty, &mut self.handicap, &mut self.ban] {
                *time -= time.div_ceil(16);
            }
        }
        self.aged = now - (now - self.aged) % SECOND;
    }

    /// What is added to its delay when members are ranked.
    pub(crate) fn handicap(&self) -> Micros {
        self.handicap + self.penalty
    }
}
