//! What a get found, and the one test by which watches, premises and snapshots call a key *unchanged*.

use bytes::Bytes;

use super::status::AttemptId;
use super::version::{Premise, Stamp, Version};
use crate::envelope::Content;
use crate::formats::ballot::Ballot;
use crate::formats::bounds::Horizon;
use crate::record::Id;

/// The write from which a get took its version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    /// The key has none, under this horizon.
    Missing(Horizon),
    /// It has this ballot, and is no intent.
    Plain(Ballot),
    /// It has this ballot, and is an intent of this attempt.
    Intent(Ballot, AttemptId),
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
    /// The [watermark](crate::register::Read::watermark) that came with the answer.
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
}

impl Premise {
    /// Whether the key, which now has the version `later`, has certainly not been written or expired.
    ///
    /// A missing key may have been written, deleted and dropped, but only under a horizon that has passed
    /// the watermark.
    pub fn holds(&self, later: &Version, is_live: bool) -> bool {
        let is_same_version = match later.stamp {
            Stamp::Written(_) => later.stamp == self.stamp,
            Stamp::Missing(horizon) => horizon.ballot <= self.watermark,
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
