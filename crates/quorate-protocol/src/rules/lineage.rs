//! How a preempted call learns whether a write descends from one of its own, and when a put is absorbed.

use std::sync::Arc;

use super::tally::Tally;
use crate::formats::ballot::{Ballot, Rank};
use crate::formats::write::{Flags, HashedWrite, Link, Trail};
use crate::record::Fingerprint;

/// The trail of a new write whose parent has this fingerprint and, unless it is decided, this trail.
pub fn trail_after(parent: Fingerprint, undecided: Option<&Trail>) -> Trail {
    let further = undecided.into_iter().flat_map(|trail| trail.iter().copied());
    std::iter::once(parent).chain(further).collect()
}

/// A write that may give a call its effect.
#[derive(Clone, Debug)]
pub enum Own {
    /// The call has made it.
    Made(Arc<HashedWrite>),
    /// Another client has made it, and the call only learns what became of it.
    Adopted(Box<(Fingerprint, Link)>),
}

impl Own {
    /// Its fingerprint.
    pub fn fingerprint(&self) -> Fingerprint {
        match self {
            Self::Made(write) => write.rank().fingerprint,
            Self::Adopted(write) => write.0,
        }
    }

    /// Its header, and its ciphertext's digest.
    pub fn link(&self) -> &Link {
        match self {
            Self::Made(write) => write.link(),
            Self::Adopted(write) => &write.1,
        }
    }
}

impl From<HashedWrite> for Own {
    fn from(write: HashedWrite) -> Self {
        Self::Made(write.into())
    }
}

/// Whether a write descends from one of a call's own.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Lineage {
    /// It is the call's write with this index, or descends from it.
    Includes {
        /// The index among the call's writes.
        attempt: usize,
        /// The headers that lead from the write back to the call's, without the first and with the last.
        links: Vec<Link>,
    },
    /// It descends from none of them.
    Excludes,
    /// It takes this write's header to say more.
    Lacks(Fingerprint),
    /// No header can tell. The trail is empty, or it ends at "absent" where a key may have been dropped.
    Unclear,
}

/// Follows the trails from `start` until they reach one of `attempts`, or a write that is older.
///
/// `attempts` are the call's own writes, oldest first. `link` finds a header by its fingerprint.
/// `later` holds answers that were asked for after `start` was known.
pub fn lineage<'a>(
    start: Fingerprint,
    attempts: &[Own],
    link: impl Fn(&Fingerprint) -> Option<&'a Link>,
    later: &Tally,
) -> Lineage {
    let Some(first) = attempts.first().map(|own| &own.link().header) else {
        return Lineage::Excludes;
    };
    let (mut trail, mut links) = (&[start][..], Vec::new());
    loop {
        let is_named = |own: &Own| trail.contains(&own.fingerprint());
        if let Some(attempt) = attempts.iter().position(is_named) {
            links.push(attempts[attempt].link().clone());
            return Lineage::Includes { attempt, links: links.split_off(1) };
        }
        let is_older = |ancestor: &Fingerprint| {
            first.trail.contains(ancestor)
                || link(ancestor).is_some_and(|link| link.header.ballot < first.ballot)
        };
        if trail.iter().any(|ancestor| *ancestor != Fingerprint::ABSENT && is_older(ancestor)) {
            return Lineage::Excludes;
        }
        let Some(last) = trail.last() else { return Lineage::Unclear };
        if *last == Fingerprint::ABSENT {
            // The call's write may have been applied, deleted and dropped, unless no horizon has passed it.
            let is_recent = later.has_quorum(|answer| answer.bounds.endorsed <= first.ballot);
            // Nor can it have been if the key is absent now, and nothing as recent has been dropped.
            let horizon =
                later.missing_under(Rank::ABSENT).filter(|_| start == Fingerprint::ABSENT);
            let is_recent =
                is_recent || horizon.is_some_and(|horizon| horizon.ballot <= first.ballot);
            return if is_recent { Lineage::Excludes } else { Lineage::Unclear };
        }
        let Some(next) = link(last) else { return Lineage::Lacks(*last) };
        links.push(next.clone());
        trail = &next.header.trail;
    }
}

/// Whether a write at `ballot` is above all of a call's own. If it is decided and descends from none of
/// them, none can take effect any more.
pub fn outranks(ballot: Ballot, attempts: &[Own]) -> bool {
    attempts.iter().all(|own| own.link().header.ballot < ballot)
}

/// Whether a chosen write absorbs a put, which then takes effect just before it.
///
/// The write must have been made after the put began. Its own put was unanswered then, so the two overlap.
/// `since_start` holds answers that were asked for after the put began, and shows that the write got its
/// promises later. A write under a kept promise needed none, so it absorbs nothing.
pub fn absorbs(chosen: Rank, flags: Flags, attempts: &[Own], since_start: &Tally) -> bool {
    flags.is_blind
        && chosen.ballot.is_prepared()
        && outranks(chosen.ballot, attempts)
        && since_start.has_quorum(|answer| answer.bound() < chosen.ballot)
}
