//! The rules, load and faults of one run.

use crate::agenda::{MILLISECOND, SECOND, Time};
use crate::network::Network;

/// The longest turn, and the longest wait for accepts.
pub const LEASE: Time = 250 * MILLISECOND;
pub const HEADERS_KEPT: Time = 5 * SECOND;
pub const CEILING_LEAD: Time = 2 * SECOND;
/// A replica's CPU time for each message that it receives or sends.
pub const MESSAGE_COST: Time = 10;

/// How a get learns that a current write is decided.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum GetRule {
    /// It asks again. A replica forgets a mark when it replaces the top.
    Poll,
    /// It also relays the highest signed accept that it has seen.
    Relay,
    /// It asks again. A replica shows its last marked write beside the top.
    ShowMarked,
    /// A replica that showed an unmarked top sends the first marked write at or above it.
    Push,
}

/// How rival prepares are ordered. Each rule adds to the one before.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub enum TurnRule {
    /// A higher ballot preempts. The loser waits for a random time, and passes the ceiling.
    BackOff,
    /// Prepares wait in a line, lowest ballot first.
    Line,
    /// Writers pass the line's tail, and not the ceiling. One whose write is passed is told of the next mark.
    PassTail,
    /// A replica recalls a promise for a lower ballot's sake, and a writer hands it back if it is unused.
    HandBack,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Liars {
    None,
    Silent,
    /// They follow the rules, three round trips late.
    Late,
    /// They refuse every ballot at once, and show gets nothing recent.
    Refusing,
    /// They promise every ballot at once, and then refuse its write.
    Teasing,
    /// They grant writers everything at once, so that writers outrun three honest members. They ignore gets.
    Racing,
}

impl Liars {
    pub const ALL: [Self; 6] =
        [Self::None, Self::Silent, Self::Late, Self::Refusing, Self::Teasing, Self::Racing];
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Load {
    /// Each writer makes its next call after a random pause with this mean.
    Steady { pause: Time },
    /// So many calls begin within 10 ms, dealt out to the writers.
    Burst { calls: usize },
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mishap {
    None,
    /// One writer's clock is an hour ahead.
    FastClock,
    /// One writer's clock is an hour behind.
    SlowClock,
    /// After a second, every other writer stops for good, with its connections open.
    HalfFreeze,
    /// After a second, an honest member seals its ceiling and forgets its line.
    Restart,
}

impl Mishap {
    pub const ALL: [Self; 5] =
        [Self::None, Self::FastClock, Self::SlowClock, Self::HalfFreeze, Self::Restart];
}

#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    pub seed: u64,
    pub network: Network,
    pub gets: GetRule,
    pub turns: TurnRule,
    pub liars: Liars,
    /// One honest member answers so many round trips late.
    pub lag: u64,
    pub mishap: Mishap,
    pub load: Load,
    pub is_blind: bool,
    pub writers: usize,
    pub readers: usize,
    pub duration: Time,
}

impl Scenario {
    /// The proposed rules, with writers that never pause.
    pub fn new(network: Network, writers: usize) -> Self {
        Self {
            seed: 0,
            network,
            gets: GetRule::ShowMarked,
            turns: TurnRule::HandBack,
            liars: Liars::Silent,
            lag: 0,
            mishap: Mishap::None,
            load: Load::Steady { pause: 0 },
            is_blind: false,
            writers,
            readers: 0,
            duration: 3_000 * network.round_trip,
        }
    }
}
