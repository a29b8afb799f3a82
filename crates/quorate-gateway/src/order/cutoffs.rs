//! The cutoffs of one key, and which writes they end. See journal/given-up-writes.md.

use borsh::{BorshDeserialize, BorshSerialize};
use quorate_client::MAX_ANNOTATION;
use quorate_engine::client::{CLOCK_AGREEMENT, CLOCK_TOLERANCE};
use quorate_protocol::time::{Micros, SECOND};
use smallvec::SmallVec;

use super::Received;

/// A cutoff is kept this long. No write is applied after half of it.
const KEPT: Micros = 24 * 3600 * SECOND;
/// The cutoffs of other gateways are merged once they are this old, or too many.
const MERGED_AFTER: Micros = 10 * SECOND;
const CUTOFF_BYTES: usize = 20;
/// A time that follows the cutoffs. Earlier releases store none, and skip it.
const TIME_BYTES: usize = 7;
const MOST: usize = (MAX_ANNOTATION - TIME_BYTES) / CUTOFF_BYTES;

/// Which of its key's earlier writes a command ends. Each ends all that those before it end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum Reach {
    /// Those that were given up.
    GivenUp,
    /// Also those that came a timeout before it.
    Overdue,
    All,
}

impl Reach {
    /// Loads that share keys must not fail each other, so the `SET`s of a pipeline that `is_long` end only the
    /// writes that were given up.
    pub(crate) fn in_pipeline(self, is_long: bool) -> Self {
        if self == Self::Overdue && is_long { Self::GivenUp } else { self }
    }
}

/// A gateway's run, and one of its connections. Neither is 0, which stands for several.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Source {
    pub(super) gateway: u32,
    pub(crate) connection: u32,
}

/// A command as it is about to take effect.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Write {
    pub(crate) source: Source,
    pub(crate) received: Received,
    pub(crate) is_given_up: bool,
    pub(crate) now: Micros,
    /// How far those times are ahead of the wall clock, since that was set back.
    pub(crate) lead: Micros,
    pub(crate) timeout: Micros,
}

impl Write {
    #[cfg(test)]
    pub(crate) const SAMPLE: Self = Self {
        source: Source { gateway: 1, connection: 2 },
        received: Received { at: 4, earliest: 3 },
        is_given_up: true,
        now: 5,
        lead: 6,
        timeout: 7,
    };

    /// Another command of the same connection, so much later.
    pub(crate) fn later(self, received: Received, elapsed: Micros) -> Self {
        Self { received, now: self.now + elapsed, ..self }
    }

    /// The same command as from another gateway, whose times are the wall clock's.
    fn by_wall_clock(&self) -> Self {
        let [at, earliest, now] = [self.received.at, self.received.earliest, self.now]
            .map(|it| it.saturating_sub(self.lead));
        let source = Source { gateway: (!self.source.gateway).max(1), ..self.source };
        Self { source, received: Received { at, earliest }, now, lead: 0, ..*self }
    }

    /// The time before which it ends the writes that were given up, or the others.
    pub(super) fn ends_before(&self, reach: Reach, is_given_up: bool) -> Micros {
        match reach {
            Reach::GivenUp if !is_given_up => 0,
            Reach::Overdue if !is_given_up => self.received.at.saturating_sub(self.timeout),
            _ => self.received.at,
        }
    }
}

/// The latest cutoffs of one gateway.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Cutoff {
    source: Source,
    /// It ends the writes that were received before this, and given up.
    time: Micros,
    /// It ends every write that was received this much earlier still. The greatest stands for none.
    lag: u32,
}

impl Cutoff {
    fn time_for(&self, is_given_up: bool) -> Micros {
        match self.lag {
            _ if is_given_up => self.time,
            u32::MAX => 0,
            lag => self.time.saturating_sub(lag.into()),
        }
    }

    /// A cutoff for all that is over an hour behind the other is rounded up to that.
    fn raise(&mut self, given_up: Micros, all: Micros) {
        let all = all.max(self.time_for(false));
        self.time = self.time.max(given_up);
        let lag = (self.time - all).min(Micros::from(u32::MAX - 1)) as u32;
        self.lag = if all == 0 { u32::MAX } else { lag };
    }

    /// Another gateway's clock may be ahead, and must not fail a write that has only just come. So that
    /// gateway's cutoff holds only for a write that has waited, and one that is far ahead only for a write
    /// that was given up too. A merged cutoff may be the gateway's own.
    fn binds(&self, write: &Write) -> bool {
        let has_waited = write.received.earliest + write.timeout / 4 <= write.now;
        let by_wall = write.by_wall_clock();
        if self.source.gateway == write.source.gateway {
            self.source != write.source
        } else if self.source.gateway == by_wall.source.gateway {
            self.source != by_wall.source && self.time <= by_wall.now
        } else if self.time > by_wall.now + CLOCK_TOLERANCE {
            has_waited && write.is_given_up
        } else {
            has_waited || self.source == Source::default()
        }
    }
}

/// What a key's annotation holds.
#[derive(Clone, Default)]
pub(crate) struct Cutoffs {
    each: SmallVec<[Cutoff; MOST + 2]>,
    /// The time of the latest that was left by anything but a plain overwrite, or 0. Its command has seen the
    /// key without the writes that it ended, as `GETDEL` does, or has ended them on purpose, as `SETTLE` does.
    last_used: Micros,
}

impl Cutoffs {
    pub(crate) fn decode(annotation: &[u8]) -> Self {
        let (each, rest) = annotation.as_chunks::<CUTOFF_BYTES>();
        let last_used = rest.iter().take(TIME_BYTES).rfold(0, |it, byte| it << 8 | *byte as Micros);
        Self { each: each.iter().flat_map(|it| borsh::from_slice(it)).collect(), last_used }
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        let mut annotation = Vec::with_capacity(self.each.len() * CUTOFF_BYTES + TIME_BYTES);
        for cutoff in &self.each {
            cutoff.serialize(&mut annotation).expect("memory takes any write");
        }
        if self.last_used > 0 {
            annotation.extend(&self.last_used.to_le_bytes()[..TIME_BYTES]);
        }
        annotation
    }

    pub(crate) fn end(&self, write: &Write) -> bool {
        let earliest = write.received.earliest;
        let ends = |it: &Cutoff| {
            let is_own = it.source.gateway == write.source.gateway;
            let lead = if is_own { 0 } else { write.lead };
            earliest.saturating_sub(lead) < it.time_for(write.is_given_up) && it.binds(write)
        };
        earliest + KEPT / 2 < write.now || self.each.iter().any(ends)
    }

    /// Whether the write's own gateway has left a cutoff after it had the write, and only plain overwrites have left
    /// any since. The key then holds what it would if the write had been applied just before that one. Another
    /// gateway's cutoff shows nothing, since a fast clock makes an earlier overwrite look later.
    pub(crate) fn show_overwrite_since(&self, write: &Write) -> bool {
        let is_own = |it: &&Cutoff| it.source.gateway == write.source.gateway;
        self.last_used <= write.by_wall_clock().received.earliest
            && self.each.iter().filter(is_own).any(|it| write.received.at < it.time)
    }

    /// A gateway whose clock was set back leaves two cutoffs. One keeps the order of its own commands, and
    /// the other is for gateways that would take that one for a fast clock's.
    ///
    /// A command that `is_blind` does not depend on what the key held.
    pub(crate) fn raise(&mut self, write: &Write, reach: Reach, is_blind: bool) {
        let (gateway, wall) = (write.source.gateway, write.now.saturating_sub(write.lead));
        let mut own = self.take(gateway);
        if write.lead > CLOCK_AGREEMENT {
            self.raise(&write.by_wall_clock(), reach, is_blind);
        }
        // A cutoff spares a connection's later writes only if no other connection's would end them.
        let is_sole = own.source == write.source || own.time <= write.received.earliest;
        own.source = if is_sole { write.source } else { Source { gateway, connection: 0 } };
        own.raise(write.ends_before(reach, true), write.ends_before(reach, false));

        self.each.retain(|it| it.time.abs_diff(wall) < KEPT);
        let mut merged = self.take(0);
        self.each.sort_unstable_by_key(|it| std::cmp::Reverse(it.time));
        while let Some(&oldest) = self.each.last()
            && (self.each.len() > MOST - 2 || oldest.time + MERGED_AFTER < wall)
        {
            merged.raise(oldest.time, oldest.time_for(false));
            self.each.pop();
        }
        self.each.extend([merged, own].into_iter().filter(|it| it.time > 0));

        if !is_blind || reach == Reach::All {
            self.last_used = self.last_used.max(write.received.at);
        }
        let latest = self.each.iter().map(|it| it.time).max().unwrap_or(0);
        self.last_used = if self.last_used + KEPT < wall { 0 } else { self.last_used.min(latest) };
    }

    fn take(&mut self, gateway: u32) -> Cutoff {
        let place = self.each.iter().position(|it| it.source.gateway == gateway);
        place.map(|place| self.each.remove(place)).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const START: Micros = 1_800_000_000 * SECOND;

    fn write(gateway: u32, connection: u32, at: Micros, is_given_up: bool) -> Write {
        let (source, received) = (Source { gateway, connection }, Received { at, earliest: at });
        Write { source, received, is_given_up, now: at, lead: 0, timeout: SECOND }
    }

    #[test]
    fn the_format_is_pinned() {
        let mut cutoffs = Cutoffs::default();
        cutoffs.raise(&write(1, 2, SECOND + 3, false), Reach::Overdue, true);
        let pinned = [[1, 0, 0, 0], [2, 0, 0, 0], [67, 66, 15, 0], [0; 4], [64, 66, 15, 0]];
        assert_eq!(cutoffs.encode(), pinned.concat());
        cutoffs.raise(&write(1, 2, SECOND + 3, false), Reach::GivenUp, false);
        assert_eq!(cutoffs.encode(), [pinned.concat(), vec![67, 66, 15, 0, 0, 0, 0]].concat());
    }

    #[test]
    fn an_overwrite_during_a_pause_ends_a_write_and_may_still_be_from_before_it() {
        let mut cutoffs = Cutoffs::default();
        cutoffs.raise(&write(1, 2, START + SECOND, false), Reach::Overdue, true);
        let read_at = |at| Write {
            received: Received { at, earliest: START },
            now: START + 3 * SECOND,
            ..write(1, 1, START, true)
        };
        for (at, is_later) in [(START, true), (START + 2 * SECOND, false)] {
            assert!(cutoffs.end(&read_at(at)));
            assert_eq!(cutoffs.show_overwrite_since(&read_at(at)), is_later);
        }
    }

    #[test]
    fn a_write_is_refused_before_the_cutoffs_that_end_it_are_forgotten() {
        let (old, mut cutoffs) = (write(1, 1, START, false), Cutoffs::default());
        cutoffs.raise(&write(2, 1, START + 1, false), Reach::All, true);
        cutoffs.raise(&write(3, 1, START + 2 * KEPT, false), Reach::GivenUp, true);
        assert_eq!(cutoffs.encode().len(), CUTOFF_BYTES);
        assert!(cutoffs.end(&Write { now: START + 2 * KEPT, ..old }));
    }

    proptest! {
        /// The other gateways' clocks are wrong by up to an hour, either way.
        #[test]
        fn no_other_gateway_weakens_a_cutoff(
            reach in prop::sample::select(vec![Reach::GivenUp, Reach::Overdue, Reach::All]),
            skew in 0..7200 * SECOND,
            others in prop::collection::vec((2..12u32, 0..SECOND), 0..30),
        ) {
            let mut cutoffs = Cutoffs::default();
            cutoffs.raise(&write(1, 2, START + 2 * SECOND, false), reach, true);
            let mut now = START + 2 * SECOND;
            for (gateway, later) in others {
                now += later;
                // Only a write that was given up is ended whatever the clocks show.
                let skew = if reach == Reach::GivenUp { skew } else { skew.min(3600 * SECOND) };
                cutoffs.raise(&write(gateway, 1, now + skew - 3600 * SECOND, false), Reach::GivenUp, false);
                prop_assert!(cutoffs.encode().len() <= MAX_ANNOTATION);
                cutoffs = Cutoffs::decode(&cutoffs.encode());
            }
            let old = Write { now, ..write(1, 1, START, reach == Reach::GivenUp) };
            prop_assert!(cutoffs.end(&old));
        }
    }
}
