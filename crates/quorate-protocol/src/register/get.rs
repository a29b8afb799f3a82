//! A get: it asks until a candidate is current and decided, and signs nothing.

use std::collections::BTreeSet;

use super::known::{Known, holders};
use super::{Context, To};
use crate::formats::ballot::Ballot;
use crate::formats::bounds::{Bounds, Horizon};
use crate::formats::messages::{Ask, Round, Tell};
use crate::formats::write::HashedWrite;
use crate::record::{Fingerprint, Key};
use crate::rules::tally::Tally;

/// How many rounds follow each other at once. Later ones wait for a retry, since the key may need a writer.
const EAGER_ROUNDS: usize = 4;

/// What a get found. A proposer shares the write, and so has it in an `Arc`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Read<W = HashedWrite> {
    /// The key's write, unless it is absent.
    pub write: Option<W>,
    /// The watermark that f+1 of its holders had reached. A key that read as absent and has no write
    /// later is unchanged if no horizon has passed this.
    pub watermark: Ballot,
    /// Present if the key is absent. Any write that it had was dropped under this horizon.
    pub missing_under: Option<Horizon>,
}

/// What a get asks of its driver.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(clippy::large_enum_variant, reason = "a box would cost every get an allocation")]
pub enum GetStep {
    /// Send this.
    Send(To, Ask),
    /// The get has ended.
    Done(Read),
}

/// A get of one key. It combines all of its answers.
#[derive(Debug)]
pub struct Get {
    known: Known,
    tally: Tally,
    first: Round,
    latest: Round,
    rounds: usize,
    /// The members that have answered the latest round.
    answered: BTreeSet<usize>,
    /// The write whose value it has asked for.
    fetching: Option<Fingerprint>,
    takes_undecided: bool,
    has_taken_undecided: bool,
    needs_value: bool,
}

impl Get {
    /// Its driver sends the first round, since that shares a message with other keys' reads. It must
    /// leave after the call began, and no earlier read may have had this number or a higher one.
    pub fn new(cx: &impl Context, key: Key, first: Round) -> Self {
        let (known, tally) = (Known::new(key), Tally::new(cx.faults()));
        Self {
            known,
            tally,
            first,
            latest: first,
            rounds: 1,
            answered: BTreeSet::new(),
            fetching: None,
            takes_undecided: false,
            has_taken_undecided: false,
            needs_value: true,
        }
    }

    /// The same, but it ends with any candidate that is current and authentic.
    #[must_use]
    pub fn taking_undecided(self) -> Self {
        Self { takes_undecided: true, ..self }
    }

    /// The same, but it fetches no value, so its result may have none.
    #[must_use]
    pub fn without_value(self) -> Self {
        Self { needs_value: false, ..self }
    }

    /// Whether 2f+1 members have answered, and it has found no candidate to end with.
    pub fn is_undecided(&self) -> bool {
        self.fetching.is_none() && self.tally.has_quorum(|_| true)
    }

    /// Once it has ended, whether that was with a candidate that is not decided.
    pub fn has_taken_undecided(&self) -> bool {
        self.has_taken_undecided
    }

    /// The members that have answered, and never with this top.
    pub fn dissenters(&self, top: Fingerprint) -> BTreeSet<usize> {
        let holders = holders(&self.tally, top);
        self.tally.members(|answer| !holders.contains(&answer.member)).collect()
    }

    /// How many rounds it has begun, not counting requests for one value.
    pub fn rounds(&self) -> usize {
        self.rounds
    }

    /// Takes in what a member says, with its bounds at that time.
    pub fn hear(&mut self, member: usize, bounds: Bounds, tell: Tell) {
        match tell {
            Tell::Shown(round, shown) if round >= self.first => {
                self.tally.add(self.known.shown(member, bounds, *shown));
                self.answered.extend((round >= self.latest).then_some(member));
            }
            Tell::Certified(certified) => self.known.certified(member, &certified),
            _ => {}
        }
    }

    /// Whether a member has shown a header or a value that hashes to `top`.
    pub fn has_body_from(&self, member: usize, top: Fingerprint) -> bool {
        self.known.is_from(member, top)
    }

    /// Drops a member's answers.
    pub fn forget(&mut self, member: usize) {
        self.known.forget(member);
        self.tally.forget(member);
        self.answered.remove(&member);
    }

    /// Takes the next steps, if what it has heard allows any.
    pub fn act(&mut self, cx: &mut impl Context, out: &mut Vec<GetStep>) {
        let decided = self.known.decided(cx, &self.tally, |_| true);
        self.has_taken_undecided = decided.is_none();
        let undecided = || self.known.highest(cx, &self.tally, |_| self.takes_undecided);
        let Some(found) = decided.or_else(undecided) else {
            if self.rounds < EAGER_ROUNDS && cx.faults().is_quorum(self.answered.iter().copied()) {
                self.ask(cx, false, out);
            }
            return;
        };
        let top = found.rank.fingerprint;
        let write = self.known.value(top).cloned();
        if write.is_some() || found.rank.is_absent() || !self.needs_value {
            let (watermark, missing_under) =
                (self.tally.watermark_of(top), self.tally.missing_under(found.rank));
            out.push(GetStep::Done(Read { write, watermark, missing_under }));
        } else if self.fetching.replace(top) != Some(top) {
            let read = Ask::Read { round: self.latest, wants_value: true };
            let holders = holders(&self.tally, top);
            out.push(GetStep::Send(
                if holders.is_empty() { To::All } else { To::AnyOf(holders) },
                read,
            ));
        }
    }

    /// The last step has taken too long. A writer's get that keeps waiting should make an identity write.
    pub fn retry(&mut self, cx: &mut impl Context, out: &mut Vec<GetStep>) {
        let wants_value = self.fetching.is_some();
        self.ask(cx, wants_value, out);
    }

    fn ask(&mut self, cx: &mut impl Context, wants_value: bool, out: &mut Vec<GetStep>) {
        (self.latest, self.rounds) = (cx.next_round(), self.rounds + 1);
        self.answered.clear();
        // Any chosen write at or above this is current, however fast the key goes on changing.
        let watch = self.tally.quorum_bound().map(Ask::Watch);
        let asks = watch.into_iter().chain([Ask::Read { round: self.latest, wants_value }]);
        out.extend(asks.map(|ask| GetStep::Send(To::All, ask)));
    }
}
