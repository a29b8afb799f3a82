//! When gets of several keys are atomic. Nothing is written.
//!
//! Each *read pass* gets all keys. An answer is *steady* if it is known to have held since before its
//! read pass began, and otherwise *fresh*.

use super::seen::{Seen, Source};
use super::status::Copies;
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::record::Id;
use quorate_protocol::time::Micros;

/// What a client knew before it sent a read pass.
#[derive(Clone, Debug)]
pub struct Outset {
    /// For each key in order, a watermark that 2f+1 members of its group had shown.
    pub watermarks: Vec<Ballot>,
    /// Its copies of the status records.
    pub copies: Copies,
    /// Its [earlier time](crate::client::Times).
    pub time: Micros,
}

impl Outset {
    /// Whether an answer is steady by itself. The write's ballot counts and not its stamp, since an
    /// attempt takes effect long after its stamps.
    fn precedes(&self, seen: &Seen, watermark: Ballot) -> bool {
        let is_old = match seen.source {
            Source::Missing(horizon) => horizon.ballot <= watermark && horizon.clock <= self.time,
            Source::Plain(ballot) => ballot < watermark,
            Source::Intent(ballot, id) => ballot < watermark && self.copies.decision(id).is_some(),
            Source::OldIntent { .. } => false,
        };
        is_old && (seen.is_live || seen.version.deadline().is_none_or(|it| it <= self.time))
    }
}

/// The read passes of one snapshot.
#[derive(Clone, Debug, Default)]
pub struct Snapshot {
    last: Vec<Seen>,
    /// The indexes of the last read pass's fresh answers.
    fresh: Vec<usize>,
}

impl Snapshot {
    /// The keys whose last answers were fresh.
    pub fn changed(&self) -> impl Iterator<Item = Id> {
        self.fresh.iter().map(|&index| self.last[index].key)
    }

    /// Its last read pass, which is empty before the first.
    pub fn last(&self) -> &[Seen] {
        &self.last
    }

    /// The same.
    pub fn into_last(self) -> Vec<Seen> {
        self.last
    }

    /// Takes a read pass, with the keys in the same order each time. Gives the snapshot, unless it needs
    /// another read pass.
    pub fn add(&mut self, outset: &Outset, found: Vec<Seen>) -> Option<Vec<Seen>> {
        let is_unchanged = |index: usize| {
            self.last.get(index).is_some_and(|last| last.premise().is_confirmed_by(&found[index]))
        };
        let is_steady =
            |index| is_unchanged(index) || outset.precedes(&found[index], outset.watermarks[index]);
        let fresh = Vec::from_iter((0..found.len()).filter(|&index| !is_steady(index)));
        if fresh.is_empty() || found.len() == 1 {
            return Some(found);
        }
        // The others held throughout the last read pass, so they held when its one fresh key was read.
        let others_held = |lone| (0..found.len()).all(|index| index == lone || is_unchanged(index));
        if matches!(self.fresh[..], [lone] if others_held(lone)) {
            return Some(std::mem::take(self).last);
        }
        *self = Self { last: found, fresh };
        None
    }
}
