//! Whether a lookup goes to every member, or at first only to the best 2f+1. It decides no answer.
//!
//! Asking 2f+1 saves the others' work on every key, but a key on which any of them differs then needs a
//! second round. So it is done only for large lookups, and only while those members have been agreeing.

use quorate_protocol::time::Micros;

/// A key that goes on alone costs about as much as asking the other members about this many.
const KEYS_PER_DISAGREEMENT: usize = 64;
/// After a lookup that needed every member, all are asked for this many times the usual wait. A liar
/// can then add a round to only a small share of the lookups.
const WAITS_OF_CAUTION: Micros = 8;
/// One large lookup in this many goes to every member anyway, which keeps their delays known.
const SURVEY_EVERY: u32 = 16;

#[derive(Default)]
pub(crate) struct Fanout {
    wide_until: Micros,
    since_survey: u32,
}

impl Fanout {
    /// Whether the next large lookup should ask only 2f+1.
    pub(crate) fn next_is_narrow(&mut self, now: Micros) -> bool {
        self.since_survey = (self.since_survey + 1) % SURVEY_EVERY;
        self.since_survey > 0 && now >= self.wide_until
    }

    /// Notes that the best 2f+1 were not enough for a lookup. `hedge` is the group's usual wait.
    pub(crate) fn fell_short(&mut self, now: Micros, hedge: Micros) {
        self.wide_until = now + WAITS_OF_CAUTION * hedge;
    }
}

/// Whether so many disagreements among `keys` cost more than asking every member would.
pub(crate) fn is_too_split(disagreements: usize, keys: usize) -> bool {
    disagreements > 1 + keys / KEYS_PER_DISAGREEMENT
}
