//! How much repair a turn of the replica's loop does, and how much of its time repair may take.
//!
//! A live request waits for whatever the loop is doing, so repair works in slices. The state machine
//! has no clock to time them with, and counts each kind of work at about what it costs.

use crate::time::{MILLISECOND, Micros};

/// The slice of a replica that serves clients, in each direction.
pub(crate) const SLICE: Micros = 80;
/// The part of its time that such a replica gives to its peers' requests is one in this.
const SHARE: Micros = 7;
/// How long after a client's request it counts as serving clients.
const LIVE_FOR: Micros = 100 * MILLISECOND;
/// How much of its share it may save up, so that a late turn loses none.
const SAVED: Micros = 8 * MILLISECOND;
/// What each live write adds to the share while the map is changing. That pays for listing the write to
/// two groups and handing it to one, so newcomers gain on the writers however fast those are.
const PER_WRITE_IN_A_CHANGE: Micros = 10;
/// The same at other times, when it pays only for listings. Members get live writes from the clients,
/// and liars could spend any more on fetches.
const PER_WRITE: Micros = 1;

/// Of looking up so many keys.
pub(crate) fn of_lookups(count: usize) -> Micros {
    count.div_ceil(4) as Micros
}

/// How many entries of a feed, or receipts, are listed in a microsecond.
pub(crate) const LISTED_PER_MICRO: usize = 12;

pub(crate) fn of_listing(count: usize) -> Micros {
    count.div_ceil(LISTED_PER_MICRO) as Micros
}

/// Of reading and sending a record with this long a ciphertext, or of checking and staging it.
pub(crate) fn of_record(bytes: usize) -> Micros {
    4 + bytes as Micros / 1024
}

/// Of checking one more signature among several.
pub(crate) const SIGNATURE: Micros = 20;

/// Keeps the work done for peers to its share.
#[derive(Default)]
pub(crate) struct Share {
    /// The time up to which it is spent.
    spent: Micros,
    live_until: Micros,
    /// The totals of clients' lookups and writes, as last seen.
    seen: (u64, u64),
}

impl Share {
    /// Notes the totals of what clients have asked.
    pub(crate) fn watch(&mut self, now: Micros, lookups: u64, writes: u64, is_changing: bool) {
        if (lookups, writes) != self.seen {
            let each = if is_changing { PER_WRITE_IN_A_CHANGE } else { PER_WRITE };
            self.spent = self.spent.saturating_sub((writes - self.seen.1) * each * SHARE);
            (self.seen, self.live_until) = ((lookups, writes), now + LIVE_FOR);
        }
    }

    /// When the next slice may begin.
    pub(crate) fn ready(&self) -> Micros {
        self.spent.min(self.live_until)
    }

    pub(crate) fn spend(&mut self, now: Micros, effort: Micros) {
        if now < self.live_until {
            self.spent = self.spent.max(now.saturating_sub(SAVED)) + effort * SHARE;
        }
    }
}
