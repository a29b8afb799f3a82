//! What a get found, and the one test by which watches, premises and snapshots call a key *unchanged*.

use bytes::Bytes;

use super::status::AttemptId;
use super::version::{Premise, Stamp, Version};
use crate::envelope::Content;
use quorate_protocol::formats::ballot::{Ballot, Era, Form};
use quorate_protocol::formats::bounds::Horizon;
use quorate_protocol::record::{self, Id};

/// The bits of a public version's step, which no ballot's step reaches.
const HAS_HEADER: u64 = 1 << 63;
const NOT_LIVE: u64 = 1 << 62;
const MISSING: u64 = 1 << 61;

/// The write from which a get took its version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    /// The key has none, under this horizon.
    Missing(Horizon),
    /// It has this ballot, and is no intent.
    Plain(Ballot),
    /// It has this ballot, and is an intent of this attempt.
    Intent(Ballot, AttemptId),
    /// It is an intent of 0.3.0, whose commit may surface at any time.
    OldIntent {
        /// Whether its status record still lists it. Otherwise it stands for its old version.
        has_entry: bool,
    },
}

/// The result of a get.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Seen {
    /// The key.
    pub key: Id,
    /// Its version.
    pub version: Version,
    /// What [`Version::is_live`] said.
    pub is_live: bool,
    /// The [watermark](quorate_protocol::register::Read::watermark) that came with the answer.
    pub watermark: Ballot,
    /// Where the version came from.
    pub source: Source,
}

impl Seen {
    /// What the caller is told.
    pub fn content(&self) -> Option<&Content<Bytes>> {
        self.version.content.as_ref().filter(|_| self.is_live)
    }

    /// What a watch or an intent keeps of it.
    pub fn premise(&self) -> Premise {
        let Self { key, is_live: was_live, watermark, .. } = *self;
        Premise { key, stamp: self.version.stamp, was_live, watermark }
    }

    /// Its [`public`] version.
    pub fn public(&self) -> record::Version {
        public(&self.version, self.is_live, self.watermark)
    }
}

/// The *public version*, which is what a caller keeps of a read. It is the stamp. That of a missing key
/// is the watermark rounded down, and the horizon rounded up.
pub fn public(version: &Version, is_live: bool, watermark: Ballot) -> record::Version {
    public_stamp(version.stamp, is_live, watermark)
}

pub(crate) fn public_stamp(stamp: Stamp, is_live: bool, watermark: Ballot) -> record::Version {
    let flag = |is_set, bit| if is_set { bit } else { 0 };
    match stamp {
        Stamp::Written(Ballot { era, form, counter, writer, step }) => {
            let step = step | flag(form == Form::Write, HAS_HEADER) | flag(!is_live, NOT_LIVE);
            record::Version { generation: era.0, counter, tag: writer, step }
        }
        Stamp::Missing(Horizon { ballot, clock }) => {
            let below = if watermark.form == Form::Write { watermark } else { Ballot::ZERO };
            let above = if clock > 0 { ballot } else { Ballot::ZERO };
            let is_between = above > Ballot::at(above.era, above.counter);
            let (tag, step) =
                (above.counter.saturating_add(is_between.into()), MISSING | u64::from(above.era.0));
            record::Version { generation: below.era.0, counter: below.counter, tag, step }
        }
    }
}

/// Whether a key that had one public version, and later another, is unchanged.
pub fn is_unchanged(earlier: record::Version, later: record::Version) -> bool {
    let [first, second] = [earlier, later].map(|it| Premise::of_public(Id([0; 16]), it));
    earlier == later || first.holds_for(second.stamp, second.was_live)
}

/// Whether a caller wrote a key between two reads that gave these public versions. An expiry is no write.
/// Nobody can tell if the key may have been dropped meanwhile.
pub fn was_written(earlier: record::Version, later: record::Version) -> Option<bool> {
    let [first, second] = [earlier, later].map(|it| Premise::of_public(Id([0; 16]), it));
    let is_same_version = earlier == later || first.holds_for(second.stamp, first.was_live);
    (is_same_version || matches!(second.stamp, Stamp::Written(_))).then_some(!is_same_version)
}

impl Premise {
    /// That of a read which gave this [`public`] version.
    pub fn of_public(key: Id, version: record::Version) -> Self {
        let record::Version { generation, counter, tag, step } = version;
        // Release 0.3.0 gave a missing key its generation alone.
        if step & MISSING != 0 || (counter, tag, step) == (0, 0, 0) {
            let ballot = Ballot::at(Era(step as u32), tag);
            let stamp = Stamp::Missing(Horizon { ballot, clock: ballot.era.0.into() });
            let watermark = Ballot::at(Era(generation), counter);
            return Self { key, stamp, was_live: false, watermark };
        }
        let form = if step & HAS_HEADER != 0 { Form::Write } else { Form::Record };
        let ballot = Ballot { form, step: step & (MISSING - 1), ..version.into() };
        let was_live = step & NOT_LIVE == 0;
        Self { key, stamp: Stamp::Written(ballot), was_live, watermark: ballot }
    }

    /// Whether the key, which now has the version `later`, has certainly not been written or expired.
    ///
    /// A missing key may have been written, deleted and dropped, but only under a horizon that has passed
    /// the watermark. A horizon whose clock is zero has dropped nothing.
    pub fn holds(&self, later: &Version, is_live: bool) -> bool {
        self.holds_for(later.stamp, is_live)
    }

    fn holds_for(&self, later: Stamp, is_live: bool) -> bool {
        let is_same_version = match later {
            Stamp::Written(_) => later == self.stamp,
            Stamp::Missing(horizon) => horizon.ballot <= self.watermark || horizon.clock == 0,
        };
        is_same_version && is_live == self.was_live
    }

    /// The same test, of a later get.
    pub fn is_confirmed_by(&self, later: &Seen) -> bool {
        later.key == self.key && self.holds(&later.version, later.is_live)
    }
}

/// Whether every premise holds, given a later get of each key in order. One that would wait gives `None`.
pub fn are_unchanged(premises: &[Premise], later: &[Option<Seen>]) -> bool {
    let holds = |(premise, later): (&Premise, &Option<Seen>)| {
        later.as_ref().is_some_and(|later| premise.is_confirmed_by(later))
    };
    premises.len() == later.len() && premises.iter().zip(later).all(holds)
}
