//! What a few members have said against a call that the others may yet carry.
//!
//! A call that acts on a verdict goes on alone, at many times the cost. So it does that only once an honest member is
//! among those that have spoken, or its write is late. The network may delay or lose any message, so this can't change
//! an answer. See journal/dissent.md.

use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::formats::bounds::Bounds;
use quorate_protocol::formats::messages::Tell;
use quorate_protocol::rules::quorum::Faults;
use quorate_protocol::time::Micros;
use quorate_protocol::wire::Refusal;

/// A verdict with a header and its proof weighs less. No heavier message is put aside.
const HEAVIEST: usize = 512;

/// What one member has said of a call's key.
pub(crate) struct Word {
    pub(crate) place: usize,
    pub(crate) said: Said,
}

#[expect(clippy::large_enum_variant, reason = "nearly all are tells")]
pub(crate) enum Said {
    /// With the member's bounds, and its [weight](crate::client::policy::retention::weight).
    Tell(Bounds, Tell, usize),
    /// It refuses a read, or the prepare or write at this ballot.
    Declined(Option<Ballot>, Refusal),
}

#[derive(Default)]
pub(super) struct Dissent {
    pub(super) words: Vec<Word>,
    /// When the call stops hoping for the other members' votes. It is set once its write has been sent.
    pub(super) due: Option<Micros>,
}

impl Dissent {
    /// Whether it may put this aside too. An honest member queues a prepare and then promises it, so each gets two words.
    pub(super) fn has_room(&self, word: &Word, faults: Faults) -> bool {
        let speakers = self.words.iter().chain([word]).map(|it| it.place);
        !matches!(word.said, Said::Tell(.., bytes) if bytes > HEAVIEST)
            && self.words.len() < 2 * faults.0
            && !faults.include_honest(speakers)
    }
}
