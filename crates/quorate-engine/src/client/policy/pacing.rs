//! Keeps a busy client's batches from being small. It can't change an answer.
//!
//! A batch costs every member a packet, and a signed one also a check and an fsync, however little it
//! holds. So each group has a token bucket for either kind, which fills with time and with operations.
//! A client whose callers are all waiting gains nothing by that, and takes a break. See journal/pacing.md.

use quorate_protocol::time::{MILLISECOND, Micros};

const PACKETS: Price = Price {
    gap: 4 * MILLISECOND,
    longest_gap: 10 * MILLISECOND,
    free_queueing: 6 * MILLISECOND,
    operations: 384,
};
const SIGNATURES: Price = Price {
    gap: 14 * MILLISECOND + 500,
    longest_gap: 14 * MILLISECOND + 500,
    free_queueing: 2 * MILLISECOND,
    operations: 256,
};
/// This much more queueing adds a whole gap, up to so many.
const QUEUEING_PER_GAP: Micros = 4 * MILLISECOND;
const MOST_EXTRA_GAPS: Micros = 3;
/// How many tokens a bucket holds. They pay for the later rounds of a burst.
const DEPTH: f32 = 4.0;
/// A client is busy if so many operations have begun within about [`MEMORY`], or so many are under way.
/// It stays so down to half of that.
const BUSY: (f32, usize) = (96.0, 256);
const MEMORY: Micros = 32 * MILLISECOND;
/// If nothing has moved for this long beyond the queueing, no more callers are coming.
const LULL: Micros = 1500;
/// The shortest and the longest break.
const BREAKS: (Micros, Micros) = (16 * MILLISECOND, 256 * MILLISECOND);
/// A driver looks for new operations this many times in a gap.
const LOOKS: usize = 8;
/// A driver of at least so many groups takes in replies only this often. With fewer, that saves nothing.
const REST: (usize, Micros) = (4, 400);

/// What earns one token: a gap of time, or so many operations, or a part of each.
struct Price {
    /// With one group, and with many.
    gap: Micros,
    longest_gap: Micros,
    /// Members with a longer queue are short of time, and small batches cost callers more than waiting does.
    free_queueing: Micros,
    operations: usize,
}

/// Whether a client paces its batches.
#[derive(Default)]
pub(crate) struct Pacing {
    is_busy: bool,
    is_on: bool,
    groups: usize,
    /// How many operations have lately begun.
    begun: f32,
    reviewed: Micros,
    /// When an operation last began or a round ended. It is `None` while a round is under way.
    still_since: Option<Micros>,
    /// When its last break ends, and how long that is.
    last_break: (Micros, Micros),
}

impl Pacing {
    pub(crate) fn begin(&mut self) {
        (self.begun, self.still_since) = (self.begun + 1.0, None);
    }

    pub(crate) fn review(&mut self, now: Micros, under_way: usize, groups: usize) {
        let elapsed = now - std::mem::replace(&mut self.reviewed, now);
        self.begun *= MEMORY.saturating_sub(elapsed) as f32 / MEMORY as f32;
        // A burst must not slow what follows it for long.
        self.begun = self.begun.min(1.5 * BUSY.0);
        self.still_since.get_or_insert(now);
        let parts = 1 + u8::from(self.is_busy);
        self.is_busy =
            self.begun * f32::from(parts) >= BUSY.0 || under_way * usize::from(parts) >= BUSY.1;
        self.is_on = self.is_busy && self.last_break.0 <= now;
        self.groups = groups;
    }

    /// Notes that a round is under way until the next review.
    pub(crate) fn note_round(&mut self) {
        self.still_since = None;
    }

    /// When a batch that is held will have waited in vain, unless something moves.
    pub(crate) fn lull(&self, queueing: Micros) -> Micros {
        self.still_since.map_or(Micros::MAX, |since| since + LULL + queueing)
    }

    /// Stops pacing after a lull. The break doubles if the last one has only just ended.
    pub(crate) fn take_break(&mut self, now: Micros) {
        let (end, length) = self.last_break;
        let length = if now < end + BREAKS.0 { 2 * length } else { 0 }.clamp(BREAKS.0, BREAKS.1);
        self.last_break = (now + length, length);
    }

    fn gap(&self, price: &Price, queueing: Micros) -> Micros {
        // As for any order with a fixed cost, the best interval grows with the root of the demand's rarity.
        let gap = (price.gap * price.gap * self.groups as Micros).isqrt().min(price.longest_gap);
        let extra = gap * queueing.saturating_sub(price.free_queueing) / QUEUEING_PER_GAP;
        gap + extra.min(MOST_EXTRA_GAPS * gap)
    }

    /// How long new operations may gather unseen, and how many, without putting off a batch by much.
    pub(crate) fn slack(&self) -> Option<(Micros, usize)> {
        self.is_on.then(|| (self.gap(&PACKETS, 0) / LOOKS as Micros, PACKETS.operations / LOOKS))
    }

    /// How long replies may do so.
    pub(crate) fn rest(&self) -> Micros {
        if self.is_on && self.groups >= REST.0 { REST.1 } else { 0 }
    }
}

/// One group's token buckets.
#[derive(Default)]
pub(crate) struct Buckets {
    packets: f32,
    signatures: f32,
    filled: Micros,
}

/// When a group's next batch may leave, and the next that is signed, unless operations come.
pub(crate) struct Openings {
    pub(crate) any: Micros,
    pub(crate) signed: Micros,
}

impl Buckets {
    /// Notes a new operation.
    pub(crate) fn earn(&mut self, is_write: bool) {
        self.packets += 1.0 / PACKETS.operations as f32;
        self.signatures += f32::from(is_write) / SIGNATURES.operations as f32;
    }

    pub(crate) fn openings(&mut self, now: Micros, pacing: &Pacing, queueing: Micros) -> Openings {
        let elapsed = (now - std::mem::replace(&mut self.filled, now)) as f32;
        if !pacing.is_on {
            (self.packets, self.signatures) = (1.0, 1.0);
            return Openings { any: now, signed: now };
        }
        let fill = |tokens: &mut f32, gap: Micros| {
            *tokens = (*tokens + elapsed / gap as f32).min(DEPTH);
            now + ((1.0 - *tokens) * gap as f32) as Micros
        };
        let gap = pacing.gap(&PACKETS, queueing);
        let any = fill(&mut self.packets, gap);
        // Writes go with the batch that is nearest to their time.
        let signed = fill(&mut self.signatures, pacing.gap(&SIGNATURES, queueing));
        Openings { any, signed: signed.saturating_sub(gap / 2).max(any) }
    }

    /// Pays for a batch. One that leaves early leaves no debt.
    pub(crate) fn spend_packet(&mut self) {
        self.packets = (self.packets - 1.0).max(0.0);
    }

    pub(crate) fn spend_signature(&mut self) {
        self.signatures = (self.signatures - 1.0).max(0.0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::SECOND;

    /// The batches, and the signed ones, that one of so many groups gets in a second, if the client begins a
    /// write every so often.
    fn batches(every: Micros, groups: usize, queueing: Micros) -> (usize, usize) {
        let (mut pacing, mut buckets, mut counts) = (Pacing::default(), Buckets::default(), (0, 0));
        for (number, now) in (0..2 * SECOND).step_by(every as usize).enumerate() {
            pacing.begin();
            pacing.review(now, 1, groups);
            if number % groups > 0 {
                continue;
            }
            buckets.earn(true);
            let Openings { any, signed } = buckets.openings(now, &pacing, queueing);
            if any <= now {
                buckets.spend_packet();
                counts.0 += usize::from(now >= SECOND);
            }
            if signed <= now {
                buckets.spend_signature();
                counts.1 += usize::from(now >= SECOND);
            }
        }
        counts
    }

    #[test]
    fn only_a_busy_client_is_paced_and_more_so_with_many_groups_or_a_queue() {
        for (load, all, signed) in [
            ((MILLISECOND, 1, 0), 1000..1001, 1000..1001),
            ((100, 1, 0), 250..300, 70..140),
            ((100, 12, 0), 90..110, 70..110),
            ((100, 1, SECOND), 60..100, 30..90),
        ] {
            let counts = batches(load.0, load.1, load.2);
            assert!(all.contains(&counts.0) && signed.contains(&counts.1), "{load:?}: {counts:?}");
        }
    }
}
