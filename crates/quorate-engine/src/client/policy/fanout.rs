//! Whether a lookup goes to every member, or at first only to the best 2f+1. It decides no answer.
//!
//! Asking 2f+1 saves the others' work on every key, but a key on which any of them differs then needs a
//! second round. So it is done only by a busy client, and only while those members have been agreeing.

use crate::client::Cipher;
use crate::client::context::Context;
use quorate_protocol::map::GroupId;
use quorate_protocol::time::{MILLISECOND, Micros};

/// A second look at a key costs about as much as asking the other members about this many. A prepare that splits
/// the members has mostly met a rival, and would go on alone anyway.
const KEYS_PER_DISAGREEMENT: usize = 8;
/// About the time that the client and the members spend on a prepare that goes on alone.
const COST_OF_LEAVING: Micros = 100;
/// After a member has failed a lookup, all are asked for this many times the usual wait. A liar
/// can then add a round to only a small share of the lookups.
const WAITS_OF_CAUTION: Micros = 8;
/// Honest members are split whenever a lookup meets a commit of hot keys, and the others are then asked at once. So splits
/// call for caution only if they have lately come in over one lookup in so many, and so many more than that.
const TOLERATED_SPLITS: (u32, u32) = (8, 3);
/// One such lookup in this many goes to every member anyway, which keeps their delays known.
const SURVEY_EVERY: u32 = 16;
/// An overwrite must read a value that has the intent flag, as a gateway's have, and leaves its column if none came.
/// That costs about as much as fetching so many values in vain. The second number is the most that are saved up.
const VALUES_PER_FLAG: (usize, usize) = (8, 4096);

/// A client that paces its batches risks a second round for any lookup if that takes no longer than this.
const NEAR: Micros = 2 * MILLISECOND;
/// An honest member that writes have split from the others hardly ever differs on half of so many keys.
const FEWEST_TO_JUDGE: usize = 8;

impl<C: Cipher> Context<C> {
    /// Whether a lookup of so many keys may ask only 2f+1.
    pub(crate) fn may_narrow(&mut self, group: GroupId, keys: usize) -> bool {
        keys >= self.tuning.large_lookup
            || self.pacing.is_on()
                && (self.group(group).ranking.distance <= NEAR || self.is_busy(group, keys))
    }
}

#[derive(Default)]
pub(crate) struct Fanout {
    wide_until: Micros,
    since_survey: u32,
    /// How many lookups must yet agree, to make up for those that were split.
    owed: u32,
    /// For how many more overwrites it asks for the old values, in case they have the intent flag.
    spare_values: usize,
}

impl Fanout {
    /// Whether the next lookup that may should ask only 2f+1.
    pub(crate) fn next_is_narrow(&mut self, now: Micros) -> bool {
        self.since_survey = (self.since_survey + 1) % SURVEY_EVERY;
        self.since_survey > 0 && now >= self.wide_until
    }

    /// Notes that an overwrite needs its old value.
    pub(crate) fn met_flag(&mut self) {
        self.spare_values = (self.spare_values + VALUES_PER_FLAG.0).min(VALUES_PER_FLAG.1);
    }

    /// Whether the next column of so many overwrites asks for their old values.
    pub(crate) fn expects_flags(&mut self, keys: usize) -> bool {
        let had = self.spare_values;
        self.spare_values = had.saturating_sub(keys);
        had >= keys
    }

    /// Notes that one of the best 2f+1 has failed a lookup. `hedge` is the group's usual wait.
    pub(crate) fn fell_short(&mut self, now: Micros, hedge: Micros) {
        self.wide_until = now + WAITS_OF_CAUTION * hedge;
    }

    /// Notes whether the best 2f+1 were split on a lookup that they have all answered.
    pub(crate) fn compared(&mut self, is_split: bool, now: Micros, hedge: Micros) {
        let (every, more) = TOLERATED_SPLITS;
        self.owed = if is_split { self.owed + every } else { self.owed }.saturating_sub(1);
        if self.owed > every * more {
            self.owed = every * more;
            self.fell_short(now, hedge);
        }
    }
}

/// Whether so many disagreements among `keys` cost more than asking every member would.
pub(crate) fn is_too_split(disagreements: usize, keys: usize) -> bool {
    disagreements > usize::from(keys >= FEWEST_TO_JUDGE) + keys / KEYS_PER_DISAGREEMENT
}

/// How much longer a lookup of prepares waits for any member at all, if so many of its `keys` are `open`.
///
/// If liars have helped to make its quorum, a late honest member settles them all. Alone, they would wait for it too.
pub(crate) fn patience(open: usize, keys: usize) -> Option<Micros> {
    (open >= FEWEST_TO_JUDGE && is_too_split(open, keys))
        .then_some(open as Micros * COST_OF_LEAVING)
}

/// Whether a member that differs from the others on so many of `keys` is of no use among the best.
pub(crate) fn is_dissenter(disagreements: usize, keys: usize) -> bool {
    keys >= FEWEST_TO_JUDGE && 2 * disagreements > keys
}

#[test]
fn only_frequent_splits_have_every_member_asked() {
    for (every, expected) in [(20, 1500), (9, 1500), (4, 0)] {
        let mut fanout = Fanout::default();
        let narrow = (0..3200).filter(|&now| {
            fanout.compared(now % every == 0, now, 10);
            fanout.next_is_narrow(now) && now >= 1600
        });
        assert_eq!(narrow.count(), expected, "{every}");
    }
}
